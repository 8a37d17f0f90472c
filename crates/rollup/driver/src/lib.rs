//! The operator and verifier node. One process hosts every chain whose registry entry names its key. A read
//! replica hosts those of [`Config::replicated_chains`] instead.
//!
//! A transaction takes this path:
//!
//! 1. `interlane-mempool` checks it, pools it and sends it to the chain's batcher.
//! 2. `previews` receives its batch and slot from the sequencers, and `base` later receives the same slot from the
//!    base layer. Both feed the chain's `inputs`, in which the base layer wins.
//! 3. The `chain` tasks execute the inputs, roll back the blocks whose input was replaced, and hand a verifier's
//!    commitments to `attestation`.
//! 4. A block becomes final, and visible to clients, when a finalized commitment matches the node's own result.
//! 5. `checkpoints` writes finalized blocks in the background. What a crash loses is replayed from the base layer.
//!
//! `node` assembles each chain's services, which own their state and hold only the services that they call:
//! `ChainTracker`, `ChainPool`, `BatchService`, `ProofService`, `SnapshotService` and `ChainDriver`.
//! [`ChainHandle`] is their facade.

mod attestation;
mod base;
mod base_monitor;
mod batches;
mod chain;
mod checkpoints;
mod config;
mod consumption;
mod context;
mod deliveries;
mod handle;
mod headers;
mod inputs;
mod legacy_snapshot;
mod maintenance;
mod memory_limit;
mod mempool_source;
mod migration;
mod node;
mod past_states;
mod preparation;
mod previews;
mod proofs;
mod remote_outcomes;
mod retention;
mod server;
mod snapshot;

pub use config::Config;
pub use handle::{ChainHandle, RollupHandle};
pub use interlane_mempool::{AdmissionError, DropCause, DroppedTransaction, FeeQuote, NotReady, Overload};
pub use interlane_rollup_state::{AllocationLoader, STATE_DIRECTORY, StorageError};
pub use memory_limit::DEFAULT_STATE_MEMORY_BYTES;
pub use node::start;
pub use past_states::PastState;
pub use proofs::{HeaderAge, ProvedState};
pub use remote_outcomes::RemoteOutcomes;
