//! Ethereum and `interlane_` JSON-RPC over HTTP and WebSocket, for every chain that a rollup node hosts.
//!
//! One listener serves all chains, and the URL's path selects one. Answers come from finalized state unless a request
//! names the `pending` tag. `docs/rpc.md` is the reference.

mod announcer;
mod budget;
mod caller;
mod chain;
mod client_head;
mod clients;
mod config;
mod error;
mod eth;
#[cfg(test)]
#[allow(dead_code, unreachable_pub, reason = "the rollup's own tests use the rest")]
#[path = "../../rollup/tests/cluster/harness.rs"]
mod harness;
mod interlane;
mod lookup;
mod memory;
mod query_pool;
mod quota;
mod receipt_index;
mod recent_index;
mod server;
mod size;
mod subscription;
#[cfg(test)]
mod test_node;
mod transaction_log;
mod view;
mod waiters;

pub use config::Config;
pub use server::{RpcHandle, start};
