//! Ethereum and interlane JSON-RPC server.
