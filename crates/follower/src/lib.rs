//! Light client and verified feeds of the base layer.
