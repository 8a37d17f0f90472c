//! The Ethereum and `interlane_` JSON-RPC methods of a chain, and the budgets and quotas of their callers.
//!
//! Answers come from finalized state unless a request names the `pending` tag. See `docs/reference/rpc.md`.

mod announcer;
pub mod budget;
pub mod caller;
pub mod chain;
mod client_head;
pub mod clients;
mod config;
pub mod error;
pub mod eth;
#[cfg(test)]
#[allow(dead_code, unreachable_pub, reason = "the rollup's own tests use the rest")]
#[path = "../../../rollup/driver/tests/cluster/harness.rs"]
mod harness;
pub mod interlane;
mod lookup;
pub mod memory;
mod query_pool;
pub mod quota;
mod receipt_index;
mod recent_index;
mod size;
mod subscription;
#[cfg(test)]
mod test_node;
pub mod view;
mod waiters;

pub use config::Config;
