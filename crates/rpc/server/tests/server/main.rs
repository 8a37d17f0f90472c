//! Tests of a real server that answers for a simulated node.

mod endpoint;
#[allow(dead_code, reason = "the rollup's own tests use the rest")]
#[path = "../../../../rollup/driver/tests/cluster/harness.rs"]
mod harness;
mod missing_blocks;
mod sending;
mod websocket;
