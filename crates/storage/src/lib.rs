//! Batch storage node and availability certificates.
