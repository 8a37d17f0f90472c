//! One hosted chain and the task that drives it.
//!
//! The task loads a finalized state (`recovery`), replays old blocks until it reaches the live feed (`replay`), and
//! then runs `execution`, `commitments` and `finalization` side by side. It returns to replay if it falls behind.

mod backfill;
mod commitments;
mod execution;
mod finalization;
mod progress;
mod recovery;
mod replay;

use std::sync::OnceLock;
use std::time::Duration;

use interlane_execution::{ChainState, ExecutionError, GenesisError};
use interlane_follower::BaseEvent;
use interlane_history::{ChainHistory, HistoryError};
use interlane_primitives::{BlockRef, ChainId, ChainIndex, ChainRecord, Commitment, Inclusion};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, Semaphore, watch};
use tracing::error;

pub(crate) use self::progress::{BaseRecord, FinalizedBlock, PendingBlock, Progress};
pub(crate) use self::recovery::Recovery;
use crate::admission::Admission;
use crate::mempool::{Mempool, PoolLimits};
use crate::node::{Node, wait_until};
use crate::{ChainHandle, ProvedState};

/// A chain is unready once a finalized commitment has waited this long, and one block time, for the node's own result.
pub(crate) const MAX_CHAIN_LAG: Duration = Duration::from_secs(1);
/// Pause before a failed request to other nodes is repeated.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Further calls of [`ChainHandle::wait_for_execution`] return at once. A WebSocket runs 256 calls at a time, so waiting
/// never limits a client's rate.
const MAX_EXECUTION_WAITERS: usize = 96;

/// Why a chain has stopped on this node. It needs an administrator, and the process's other chains continue.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Halt {
    #[error("the result differs from the finalized commitment: expected {expected:?}, actual {actual:?}")]
    Divergence { expected: Box<Commitment>, actual: Box<Commitment> },
    #[error("cannot read the allocation file: {0}")]
    Allocation(std::io::Error),
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(transparent)]
    Execution(#[from] ExecutionError),
    #[error(transparent)]
    History(#[from] HistoryError),
}

/// Neither of the locks `progress` and `mempool` is taken while the other is held.
pub(crate) struct Chain {
    pub id: ChainId,
    pub index: ChainIndex,
    pub progress: RwLock<Progress>,
    pub mempool: Mutex<Mempool>,
    pub history: OnceLock<ChainHistory>,
    pub finalized_number: watch::Sender<u64>,
    pub proved_state: tokio::sync::Mutex<Option<ProvedState>>,
    pub admission: Admission,
    /// Stops the chain's task.
    pub removal: Notify,
    /// Signals that the newest commitment whose block is executed may have changed.
    pub commitment_changed: Notify,
    /// Signals that the pool has seen another executed block.
    pub block_executed: Notify,
    pub execution_waiters: Semaphore,
    progress_changed: Notify,
}

impl Chain {
    pub fn new(id: ChainId, index: ChainIndex, node: &Node) -> Self {
        let parameters = node.parameters;
        let limits = PoolLimits {
            capacity_bytes: node.config.pool_capacity_bytes,
            resubmit_timeout: Duration::from_millis(750) + 3 * parameters.block_time(),
            gap_timeout: Duration::from_secs(180) + 8 * parameters.finality_wait(),
        };
        Self {
            id,
            index,
            progress: RwLock::new(Progress::new(parameters)),
            mempool: Mutex::new(Mempool::new(limits, node.total_gapped_bytes.clone())),
            history: OnceLock::new(),
            finalized_number: watch::Sender::new(0),
            proved_state: Default::default(),
            admission: Admission::default(),
            removal: Notify::new(),
            commitment_changed: Notify::new(),
            block_executed: Notify::new(),
            execution_waiters: Semaphore::new(MAX_EXECUTION_WAITERS),
            progress_changed: Notify::new(),
        }
    }

    /// Returns the state after the newest executed block.
    pub fn get_tip_state(&self) -> Option<ChainState> {
        self.progress.read().get_tip_state().cloned()
    }

    /// Changes the progress, and wakes the callers of [`Self::wait_until`] if `update` returns true.
    pub fn update_progress_if(&self, update: impl FnOnce(&mut Progress) -> bool) {
        let has_changed = update(&mut self.progress.write());
        if has_changed {
            self.progress_changed.notify_waiters();
        }
    }

    /// Changes the progress, and wakes the callers of [`Self::wait_until`].
    pub fn update_progress<T>(&self, update: impl FnOnce(&mut Progress) -> T) -> T {
        let result = update(&mut self.progress.write());
        self.progress_changed.notify_waiters();
        result
    }

    /// Waits until `find` returns a value.
    pub async fn wait_until<T>(&self, mut find: impl FnMut(&Progress) -> Option<T>) -> T {
        wait_until(&self.progress_changed, || find(&self.progress.read())).await
    }
}

impl ChainHandle {
    pub(crate) fn apply_base_checkpoint(&self, header: BlockRef, chain: Inclusion<ChainRecord>) {
        let record = BaseRecord { header, chain, received_at: self.node.runtime.now() };
        self.chain.update_progress(|progress| progress.apply_base_checkpoint(record));
        self.chain.commitment_changed.notify_waiters();
    }

    pub(crate) fn apply_base_event(&self, event: &BaseEvent) {
        self.chain
            .update_progress_if(|progress| progress.apply_base_event(self.index(), event, self.node.runtime.now()));
        if !event.dropped.is_empty() || event.block.find_chain(self.index()).is_some() {
            self.chain.commitment_changed.notify_waiters();
        }
    }

    pub(crate) async fn run_chain(self) {
        let handle = self.clone();
        let _admission = self.node.runtime.spawn(async move { handle.run_admission().await }).abort_on_drop();
        // With retention the old batches are pruned, and a gap expires by itself.
        let backfill = self.node.config.retention.is_none().then(|| self.clone().backfill_history());
        let _backfill = backfill.map(|backfill| self.node.runtime.spawn(backfill).abort_on_drop());
        let reason = tokio::select! {
            biased;
            () = self.chain.removal.notified() => "the registry no longer assigns it to this node".to_owned(),
            Err(halt) = self.drive_chain() => {
                error!(chain = %self.id(), error = %halt, "halted the chain");
                metrics::gauge!("interlane_rollup_halted", "chain" => self.id().to_string()).set(1);
                halt.to_string()
            }
        };
        self.chain.update_progress(|progress| progress.halt(reason));
        self.chain.commitment_changed.notify_waiters();
        self.chain.mempool.lock().clear();
        self.chain.block_executed.notify_waiters();
        self.clear_admissions();
    }

    async fn drive_chain(&self) -> Result<std::convert::Infallible, Halt> {
        let mut recovery = Recovery::new(self.node.runtime.now());
        self.load_stored_state(&recovery).await?;
        loop {
            self.catch_up(recovery).await?;
            tokio::select! {
                biased;
                Err(halt) = self.finalize_blocks() => return Err(halt),
                result = self.execute_inputs() => result?,
                never = self.report_commitments() => match never {},
            }
            recovery = Recovery::new(self.node.runtime.now());
        }
    }
}
