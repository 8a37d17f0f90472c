//! The node as its mempool sees it.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use interlane_execution::{ChainBlock, ChainState};
use interlane_mempool::{ChainLoad, ChainSource, NodeSource};
use interlane_primitives::{Hash, NodeId, Registry};
use interlane_runtime::Instant;

use crate::NotReady;
use crate::context::NodeContext;
use crate::tracker::{ChainProgress, ChainTracker};

impl NodeSource for NodeContext {
    fn check_feed(&self) -> Result<(), NotReady> {
        self.base.check_feed()
    }

    fn get_registry(&self) -> Arc<Registry> {
        NodeContext::get_registry(self)
    }

    fn list_validators(&self) -> Vec<NodeId> {
        self.base_client.list_recipients()
    }

    fn get_base_timestamp_ms(&self) -> u64 {
        self.base.get_head().header.timestamp_ms
    }

    fn is_finality_stalled(&self) -> bool {
        let head = self.base.get_head();
        self.parameters.get_effective(&head.header).is_finality_stalled(&head.header)
    }

    fn is_cpu_contended(&self) -> bool {
        self.runtime.is_cpu_contended()
    }
}

impl ChainSource for ChainTracker {
    fn check_ready(&self) -> Result<(), NotReady> {
        ChainTracker::check_ready(self)
    }

    fn get_admission_states(&self) -> Result<(ChainState, ChainState), NotReady> {
        ChainTracker::get_admission_states(self)
    }

    fn get_tip_state(&self) -> Option<ChainState> {
        ChainTracker::get_tip_state(self)
    }

    fn read_finalized_block(&self, number: u64) -> Option<Arc<ChainBlock>> {
        self.get_history().ok()?.get_block(number).ok()?
    }

    fn measure_load(&self, now: Instant) -> ChainLoad {
        self.read_progress().measure_load(now)
    }

    fn get_unexecuted_arrival(&self) -> Option<Instant> {
        let progress = self.read_progress();
        progress.get_arrival_after(progress.get_tip_number())
    }

    fn has_unfinalized_input(&self) -> bool {
        let progress = self.read_progress();
        progress.inputs().get_tip().number > progress.get_finalized_number()
    }

    fn wait_for_ordered_state(&self, known_hash: Option<Hash>) -> BoxFuture<'_, ChainState> {
        let find_newer = move |progress: &ChainProgress| {
            progress.find_ordered_state().filter(|state| Some(state.block_hash()) != known_hash).cloned()
        };
        self.wait_until(find_newer).boxed()
    }

    fn wait_for_ordered_inputs(&self) -> BoxFuture<'_, Result<(), NotReady>> {
        ChainTracker::wait_for_ordered_inputs(self).boxed()
    }
}
