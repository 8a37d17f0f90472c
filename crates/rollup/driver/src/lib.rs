//! The operator and verifier node. One process hosts every chain whose registry entry names its key. A read
//! replica hosts those of [`Config::replicated_chains`] instead.
//!
//! A transaction takes this path:
//!
//! 1. `interlane-mempool` checks it, pools it and sends it to the chain's batcher.
//! 2. `tasks::previews` receives its batch and slot from the sequencers, and `tasks::base_feed` later receives the same
//!    slot from the base layer. Both feed the chain's `inputs`, in which the base layer wins.
//! 3. The `chain` tasks execute the inputs, roll back the blocks whose input was replaced, and hand a verifier's
//!    commitments to `attestation`.
//! 4. A block becomes final, and visible to clients, when a finalized commitment matches the node's own result.
//! 5. `tasks::checkpoints` writes finalized blocks in the background. What a crash loses is replayed from the base layer.
//!
//! `node` assembles each chain's services, which own their state and hold only the services that they call:
//! `ChainTracker`, `ChainPool`, `BatchService`, `ProofService`, `SnapshotService` and `ChainDriver`.
//! [`ChainHandle`] is their facade.
//!
//! A module imports only from earlier layers: `context`, `tracker`, the services, `chain`, `node`, and then `server` and
//! `tasks`.

mod attestation;
mod base_monitor;
mod batches;
mod bulk_jobs;
mod chain;
mod config;
mod consumption;
mod context;
mod deliveries;
mod headers;
mod inputs;
mod legacy_snapshot;
mod memory_limit;
mod mempool_source;
mod node;
mod preparation;
mod proofs;
mod retention;
mod server;
mod snapshot;
mod tasks;
mod timing;
mod tracker;

pub use config::Config;
use interlane_follower::BaseClient;
pub use interlane_mempool::{AdmissionError, DropCause, DroppedTransaction, FeeQuote, NotReady, Overload};
use interlane_network::Network;
pub use interlane_rollup_state::{AllocationLoader, STATE_DIRECTORY, StorageError};
pub use memory_limit::DEFAULT_STATE_MEMORY_BYTES;
pub use node::{ChainHandle, PastState, RemoteOutcomes, RollupHandle};
pub use proofs::{HeaderAge, ProvedState};

/// Opens the node's storage, registers its handlers on `network` and starts its tasks.
///
/// It returns before the chains have caught up; see [`RollupHandle::check_ready`].
pub fn start(network: &Network, base_client: BaseClient, config: Config) -> Result<RollupHandle, StorageError> {
    let node = node::Node::open(network, base_client, config)?;
    node.apply_registry(&node.context.get_registry());
    server::register_handlers(&node);
    tasks::spawn_tasks(&node);
    Ok(RollupHandle(node))
}
