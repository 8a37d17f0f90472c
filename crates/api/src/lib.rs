//! JSON types of network.json and the interlane RPC namespace.
