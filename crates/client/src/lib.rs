//! Rust client that verifies outcomes and balances.
