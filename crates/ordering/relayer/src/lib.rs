//! Carries proofs of messages and returns from their producers to their consumers. It needs no key and stores nothing.
//!
//! Work is always derived from committed state: a queue is open while its producer's leaf count exceeds its consumer's
//! consumed count (`outboxes`). The relayer fetches each new range as soon as a base block commits it, and submits it
//! to a batcher or to the validators (`transfers`). A range that is not consumed in time is fetched again and takes the
//! next route (`queue`), so nothing depends on any one notification or reply.

mod chain;
mod clearing;
mod config;
mod coverage;
mod lateness;
mod outboxes;
mod predecessor;
mod queue;
mod relayer;
mod timeouts;
mod transfers;

use std::sync::Arc;

pub use clearing::{ClearingReport, clear_channel};
pub use config::Config;
use interlane_follower::BaseClient;
use interlane_network::Network;
use interlane_primitives::{ChainId, Genesis};
use interlane_settlement::ConfigurationError;
use parking_lot::Mutex;

use crate::coverage::BACKUP_RANK;
use crate::relayer::Relayer;

/// Why relaying could not start.
#[derive(Debug, thiserror::Error)]
pub enum RelayError {
    #[error("invalid genesis: {0}")]
    Genesis(#[from] ConfigurationError),
    #[error("relayer index {index} is not below the relayer count {count}")]
    Index { index: u16, count: u16 },
    #[error("unknown chain {0}")]
    UnknownChain(ChainId),
    #[error("no message with nonce {nonce} is committed: the channel has {message_count} messages")]
    UnknownMessage { nonce: u64, message_count: u64 },
}

/// A relayer's progress, as of the newest base block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// Committed messages and returns that no commitment has consumed, in the shards that the relayer follows.
    pub backlog_count: u64,
    /// Messages and returns that this relayer has submitted, repeats included.
    pub submitted_count: u64,
    /// Chains whose channel records no node has provided yet.
    pub unknown_chain_count: usize,
}

/// A handle of a running relayer. The relayer runs until the process stops.
#[derive(Clone)]
pub struct Handle(Arc<Mutex<Option<Status>>>);

impl Handle {
    /// Returns the status, or `None` until the relayer has reached the head of the base layer.
    pub fn get_status(&self) -> Option<Status> {
        *self.0.lock()
    }

    /// Succeeds if the relayer follows the base layer and knows the channels of every chain.
    pub fn get_readiness(&self) -> Result<(), String> {
        match self.get_status().ok_or("the relayer has not reached the head of the base layer")?.unknown_chain_count {
            0 => Ok(()),
            count => Err(format!("the relayer has no channel records of {count} chains")),
        }
    }
}

/// Starts a relayer. The key of `network` may be ephemeral.
pub fn start(network: &Network, genesis: Arc<Genesis>, config: Config) -> Result<Handle, RelayError> {
    if config.index >= config.count {
        return Err(RelayError::Index { index: config.index, count: config.count });
    }
    let client = BaseClient::new(network, &genesis)?;
    let handle = Handle(Arc::default());
    let (runtime, network, status) = (network.runtime(), network.clone(), handle.0.clone());
    runtime.spawn(async move {
        let needs_sampler = config.get_last_rank() > BACKUP_RANK;
        let mut relayer = Relayer::connect(network.clone(), &client, config).await;
        let stalled_rank = Arc::new(Mutex::new(None));
        if needs_sampler {
            network.runtime().spawn(run_sampler(relayer.create_sampler(&client), stalled_rank.clone()));
        }
        loop {
            relayer.run_until_next_block().await;
            if let Some(rank) = *stalled_rank.lock() {
                relayer.extend_coverage(rank);
            }
            *status.lock() = Some(relayer.report_status());
        }
    });
    Ok(handle)
}

async fn run_sampler(mut sampler: Relayer, stalled_rank: Arc<Mutex<Option<u64>>>) {
    loop {
        sampler.run_until_next_block().await;
        *stalled_rank.lock() = sampler.find_stalled_rank();
    }
}
