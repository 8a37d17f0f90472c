//! Chain state transition: EVM, assets and gateway.
