//! Stateless relayer.
