//! Read replicas that feed each other (`journal/decisions/read-replicas.md`).
//!
//! A replica is a rollup node that the registry does not name. It executes its rollups and checks them against the
//! certified base layer, as an operator does. This crate adds the two ends of a tree of replicas:
//!
//! - `upstream` sends all of a replica's requests to another replica, and moves on from one that fails it.
//! - `blocks`, `batches` and `calls` answer those requests, and fetch each piece of data once for all that ask.
//!
//! An upstream is not trusted. A replica checks its answers as it would a validator's or a storage node's.

mod batches;
mod blocks;
mod cache;
mod calls;
mod upstream;

use interlane_primitives::ChainId;
use interlane_rollup::RollupHandle;
use interlane_wire::RequestError;
use serde::{Deserialize, Serialize};

pub use crate::upstream::{ParseUpstreamError, Upstream, connect_upstream};

/// The settings of a replica.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The rollups to serve. If empty, all of them, including those that are added later.
    pub chains: Vec<ChainId>,
    /// The replicas to follow, of which one is used at a time. If empty, the network's own nodes are followed.
    pub upstreams: Vec<Upstream>,
    /// Whether the process has a peer listener, and so feeds other replicas.
    #[serde(skip)]
    pub has_listener: bool,
}

/// Starts the replica's tasks beside `rollup`, whose network has been passed to [`connect_upstream`].
pub fn start(rollup: &RollupHandle, config: &Config) {
    if !config.upstreams.is_empty() {
        rollup.network().runtime().spawn(upstream::supervise_upstreams(rollup.clone(), config.upstreams.clone()));
    }
    if config.has_listener {
        blocks::serve_blocks(rollup);
        batches::serve_batches(rollup);
        calls::serve_calls(rollup);
    }
}

fn describe_unavailable(error: impl ToString) -> RequestError {
    RequestError::Unavailable(error.to_string())
}

/// Keeps a refusal's kind, because a caller loads a snapshot if the data is pruned.
fn convert_fetch_error(error: interlane_follower::FetchError) -> RequestError {
    match error {
        interlane_follower::FetchError::Network(interlane_network::NetworkError::Refused(refusal)) => refusal,
        error => describe_unavailable(error),
    }
}

/// Counts a request that this replica could not answer from its memory.
fn count_upstream_fetch(method: &'static str) {
    metrics::counter!("interlane_replica_upstream_fetches_total", "method" => method).increment(1);
}
