//! One hosted chain and the task that drives it.
//!
//! The task loads a finalized state (`recovery`), and then runs the actions that `sync` selects (`catch_up`): live
//! `execution`, a `replay` of older inputs, or the `import` of a snapshot. `finalization` runs beside the first two, and
//! `commitments` beside all, so a verifier attests to its blocks however far behind it is. A `backfill` later restores the
//! history that a snapshot has skipped.

mod backfill;
mod backpressure;
mod catch_up;
mod commitments;
mod execution;
mod finalization;
mod import;
mod job;
mod recovery;
mod replay;
mod sync;

use std::sync::Arc;

use interlane_execution::ExecutionError;
use interlane_history::{History, HistoryError};
use interlane_mempool::ChainPool;
use interlane_primitives::Commitment;
use tokio::sync::Notify;
use tracing::error;

pub(crate) use self::backfill::{BLOCK_PAGE_BYTES, PART_BYTES};
use self::recovery::Recovery;
pub(crate) use self::recovery::RecoveryLimits;
use crate::StorageError;
use crate::attestation::ReportQueue;
use crate::batches::BatchService;
use crate::context::NodeContext;
use crate::proofs::ProofService;
use crate::snapshot::SnapshotService;
use crate::tracker::ChainTracker;

/// Why a chain has stopped on this node. It needs an administrator, and the process's other chains continue.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Halt {
    #[error("the result differs from the finalized commitment: expected {expected:?}, actual {actual:?}")]
    Divergence { expected: Box<Commitment>, actual: Box<Commitment> },
    /// See [`StorageError::is_allocation_error`].
    #[error(transparent)]
    Allocation(StorageError),
    #[error(transparent)]
    Execution(#[from] ExecutionError),
    #[error(transparent)]
    History(#[from] HistoryError),
}

/// The arguments of [`ChainDriver::new`].
pub(crate) struct DriverDependencies {
    pub node: Arc<NodeContext>,
    pub chain: Arc<ChainTracker>,
    pub pool: Arc<ChainPool>,
    pub batches: Arc<BatchService>,
    pub proofs: Arc<ProofService>,
    pub snapshots: Arc<SnapshotService>,
    pub reports: Arc<ReportQueue>,
    pub history: Arc<History>,
    pub limits: Arc<RecoveryLimits>,
}

/// Executes, attests to and finalizes the blocks of one chain.
pub(crate) struct ChainDriver {
    node: Arc<NodeContext>,
    chain: Arc<ChainTracker>,
    pool: Arc<ChainPool>,
    batches: Arc<BatchService>,
    proofs: Arc<ProofService>,
    snapshots: Arc<SnapshotService>,
    reports: Arc<ReportQueue>,
    history: Arc<History>,
    limits: Arc<RecoveryLimits>,
    removal: Notify,
}

impl ChainDriver {
    pub fn new(dependencies: DriverDependencies) -> Self {
        let DriverDependencies { node, chain, pool, batches, proofs, snapshots, reports, history, limits } =
            dependencies;
        Self { node, chain, pool, batches, proofs, snapshots, reports, history, limits, removal: Notify::new() }
    }

    /// Ends [`Self::run_chain`].
    pub fn stop_chain(&self) {
        self.chain.close_subscriptions();
        self.removal.notify_one();
    }

    pub async fn run_chain(self: Arc<Self>) {
        let _admission = self.node.runtime.spawn(self.pool.clone().run_admission()).abort_on_drop();
        let _backfill = self.node.runtime.spawn(self.clone().backfill_history()).abort_on_drop();
        let reason = tokio::select! {
            biased;
            () = self.removal.notified() => "the registry no longer assigns it to this node".to_owned(),
            Err(halt) = self.drive_chain() => {
                error!(chain = %self.chain.id(), error = %halt, "halted the chain");
                metrics::gauge!("interlane_rollup_halted", "chain" => self.chain.id().to_string()).set(1);
                halt.to_string()
            }
        };
        self.chain.update_progress(|progress| progress.halt(reason));
        self.pool.clear();
    }

    async fn drive_chain(self: &Arc<Self>) -> Result<std::convert::Infallible, Halt> {
        let recovery = self.start_recovery();
        self.load_stored_state(&recovery).await?;
        tokio::select! {
            biased;
            result = self.run_sync_actions(recovery) => result,
            never = self.report_commitments() => match never {},
        }
    }
}
