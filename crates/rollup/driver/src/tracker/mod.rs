//! Shares one chain's [`ChainProgress`] between its services, and signals every change to those that wait for one.

mod progress;
mod unpersisted;

use std::sync::{Arc, OnceLock};

use interlane_execution::ChainState;
use interlane_follower::BaseEvent;
use interlane_history::ChainHistory;
use interlane_primitives::{BlockRef, ChainId, ChainIndex, ChainRecord, Inclusion, NodeId};
use interlane_rollup_state::{ChainStore, FinalizedBlock};
use interlane_runtime::{CpuShare, JobClass};
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tokio::sync::futures::Notified;
use tokio::sync::{Notify, watch};

pub(crate) use self::progress::{BaseRecord, ChainProgress, PendingBlock};
pub(crate) use self::unpersisted::DueCheckpoint;
use crate::NotReady;
use crate::context::NodeContext;
use crate::timing::{MAX_EXECUTION_LAG, wait_until};

/// The lock of `progress` and that of the chain's pool are never held together.
pub(crate) struct ChainTracker {
    node: Arc<NodeContext>,
    id: ChainId,
    index: ChainIndex,
    store: Arc<ChainStore>,
    progress: RwLock<ChainProgress>,
    history: OnceLock<ChainHistory>,
    /// The history's import count, once [`Self::check_history_copy`] no longer waits for that import's backfill.
    copied_import_count: Mutex<Option<u64>>,
    /// Dropped when the node gives up the chain. Other tasks can keep the tracker itself for long.
    finalized_sender: Mutex<Option<watch::Sender<u64>>>,
    finalized_number: watch::Receiver<u64>,
    progress_changed: Notify,
    commitment_changed: Notify,
    cpu_share: CpuShare,
}

impl ChainTracker {
    pub fn new(node: Arc<NodeContext>, id: ChainId, index: ChainIndex, store: ChainStore) -> Self {
        let (sender, finalized_number) = watch::channel(0);
        Self {
            progress: RwLock::new(ChainProgress::new(node.parameters)),
            node,
            id,
            index,
            store: Arc::new(store),
            history: OnceLock::new(),
            copied_import_count: Mutex::default(),
            finalized_sender: Mutex::new(Some(sender)),
            finalized_number,
            progress_changed: Notify::new(),
            commitment_changed: Notify::new(),
            cpu_share: CpuShare::default(),
        }
    }

    pub fn id(&self) -> ChainId {
        self.id
    }

    pub fn index(&self) -> ChainIndex {
        self.index
    }

    pub fn store(&self) -> &Arc<ChainStore> {
        &self.store
    }

    /// Starts `job`, and counts its CPU time against the chain's share.
    pub fn run_job<T, F>(&self, class: JobClass, job: F) -> impl Future<Output = T> + Send + Unpin + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        self.node.runtime.run_job(class, &self.cpu_share, job)
    }

    pub fn read_progress(&self) -> RwLockReadGuard<'_, ChainProgress> {
        self.progress.read()
    }

    /// Changes the progress, and wakes the callers of [`Self::wait_until`] if `update` returns true.
    pub fn update_progress_if(&self, update: impl FnOnce(&mut ChainProgress) -> bool) {
        if self.write_progress(update) {
            self.notify_progress();
        }
    }

    /// Changes the progress, and wakes the callers of [`Self::wait_until`].
    pub fn update_progress<T>(&self, update: impl FnOnce(&mut ChainProgress) -> T) -> T {
        let result = self.write_progress(update);
        self.notify_progress();
        result
    }

    /// The only writer of `progress`, so that no change of the finalized block or of the commitment lacks its signal.
    fn write_progress<T>(&self, update: impl FnOnce(&mut ChainProgress) -> T) -> T {
        let get_versions = |progress: &ChainProgress| {
            let executed_number = progress.find_executed_record().map(|(_, state)| state.header().number);
            (progress.finalized().map(|block| block.state.header().number), (progress.reorg_count(), executed_number))
        };
        let mut progress = self.progress.write();
        let (old_finalized, old_commitment) = get_versions(&progress);
        let result = update(&mut progress);
        let (finalized, commitment) = get_versions(&progress);
        drop(progress);
        if let Some(number) = finalized.filter(|_| finalized != old_finalized)
            && let Some(sender) = &*self.finalized_sender.lock()
        {
            sender.send_replace(number);
        }
        if commitment != old_commitment {
            self.commitment_changed.notify_waiters();
        }
        result
    }

    /// Wakes the callers of [`Self::wait_until`], whose conditions can also read block reports and cached batches.
    pub fn notify_progress(&self) {
        self.progress_changed.notify_waiters();
    }

    /// Waits until `find` returns a value.
    pub async fn wait_until<T>(&self, mut find: impl FnMut(&ChainProgress) -> Option<T>) -> T {
        wait_until(&self.progress_changed, || find(&self.progress.read())).await
    }

    /// Completes at the next change of [`ChainProgress::find_executed_record`], or at the next reorg.
    pub fn wait_for_commitment(&self) -> Notified<'_> {
        self.commitment_changed.notified()
    }

    pub fn subscribe_finalized(&self) -> watch::Receiver<u64> {
        let mut receiver = self.finalized_number.clone();
        receiver.mark_unchanged();
        receiver
    }

    /// Closes every receiver of [`Self::subscribe_finalized`], including later ones.
    pub fn close_subscriptions(&self) {
        self.finalized_sender.lock().take();
    }

    pub fn apply_base_checkpoint(&self, header: BlockRef, chain: Inclusion<ChainRecord>) {
        let record = BaseRecord { header, chain, received_at: self.node.runtime.now() };
        self.update_progress(|progress| progress.apply_base_checkpoint(record));
    }

    pub fn apply_base_event(&self, event: &BaseEvent, is_feed_stale: bool) {
        self.update_progress_if(|progress| {
            let has_changed = progress.apply_base_event(self.index, event, self.node.runtime.now());
            if is_feed_stale {
                progress.require_catch_up();
            }
            has_changed
        });
    }

    /// Replaces everything that the node has executed by `block`, which is on the disk.
    pub fn reset_state(&self, block: FinalizedBlock) {
        self.update_progress(|progress| progress.reset_state(block));
    }

    pub fn set_history(&self, history: ChainHistory) {
        self.history.get_or_init(|| history);
    }

    pub fn check_ready(&self) -> Result<(), NotReady> {
        self.node.base.check_feed()?;
        self.progress.read().check_ready(self.id, self.node.runtime.now())
    }

    /// Like [`Self::check_ready`], and checks that the node could take over the work of a failed peer.
    pub fn check_operational(&self) -> Result<(), NotReady> {
        self.check_ready()?;
        self.progress.read().check_execution_lag(self.id, self.node.runtime.now())
    }

    /// Checks that the node has copied what its peers supply and no replay can restore. Until then, rebuilding the next
    /// node could destroy the last copy.
    pub fn check_history_copy(&self) -> Result<(), NotReady> {
        let history = self.get_history()?;
        let is_copying =
            history.is_backfill_pending() && *self.copied_import_count.lock() != Some(history.get_import_count());
        if is_copying && !self.node.can_replay_retained_history() {
            return Err(NotReady::CopyingHistory { chain: self.id, earliest_number: history.get_earliest_number() });
        }
        Ok(())
    }

    pub fn record_history_copy(&self, import_count: u64) {
        *self.copied_import_count.lock() = Some(import_count);
    }

    pub fn get_history(&self) -> Result<&ChainHistory, NotReady> {
        self.history.get().ok_or(NotReady::Loading { chain: self.id })
    }

    pub fn get_finalized_state(&self) -> Result<ChainState, NotReady> {
        self.check_ready()?;
        self.progress.read().finalized().map(|block| block.state.clone()).ok_or(NotReady::Loading { chain: self.id })
    }

    /// Returns the finalized and the pending state, even if they lag. Otherwise a busy node's clients would move to the
    /// other nodes, and repeat their transactions there.
    pub fn get_admission_states(&self) -> Result<(ChainState, ChainState), NotReady> {
        self.node.base.check_feed()?;
        let progress = self.progress.read();
        if !progress.has_caught_up() {
            progress.check_ready(self.id, self.node.runtime.now())?;
        }
        let (finalized, tip) =
            progress.finalized().zip(progress.get_tip_state()).ok_or(NotReady::Loading { chain: self.id })?;
        Ok((finalized.state.clone(), tip.clone()))
    }

    pub fn get_pending_state(&self) -> Result<ChainState, NotReady> {
        self.check_ready()?;
        self.get_tip_state().ok_or(NotReady::Loading { chain: self.id })
    }

    /// Waits until the inputs that are on the base layer now have been executed. Readiness covers only committed ones.
    pub async fn wait_for_ordered_inputs(&self) -> Result<(), NotReady> {
        self.check_ready()?;
        let expected = self.progress.read().inputs().get_confirmed_tip().number;
        // A reorg can drop inputs meanwhile.
        let execution = self.wait_until(|progress| {
            let number = expected.min(progress.inputs().get_confirmed_tip().number);
            (progress.find_common_number()? >= number).then_some(())
        });
        self.node.runtime.timeout(MAX_EXECUTION_LAG, execution).await.map_err(|_| NotReady::ExecutionBehind {
            chain: self.id,
            expected,
            actual: self.progress.read().get_tip_number(),
        })
    }

    /// Returns the state after the newest executed block, whether or not the chain is ready.
    pub fn get_tip_state(&self) -> Option<ChainState> {
        self.progress.read().get_tip_state().cloned()
    }

    /// Returns whether the registry at the base head counts this node's attestations.
    pub fn is_verifier(&self) -> bool {
        let head = self.node.base.get_head();
        let spec = head.registry.chains.get(usize::from(self.index.0));
        spec.is_some_and(|spec| spec.verifiers.contains(&self.node.network.node_id()))
    }

    /// Returns the chain's batchers, by preference.
    pub fn list_batchers(&self) -> Vec<NodeId> {
        let registry = self.node.get_registry();
        registry.iter_batchers(&registry.chains[usize::from(self.index().0)]).collect()
    }

    /// Returns the members of the chain's storage group.
    pub fn get_storage_group(&self) -> Vec<NodeId> {
        let registry = self.node.get_registry();
        let spec = &registry.chains[usize::from(self.index().0)];
        registry.storage_groups.get(usize::from(spec.storage_group)).cloned().unwrap_or_default()
    }
}
