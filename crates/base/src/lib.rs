//! Base-layer validator.
