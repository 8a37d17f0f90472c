//! What the mempool reads of the node that hosts it. No method is called under a pool's lock.

use std::sync::Arc;

use futures::future::BoxFuture;
use interlane_execution::{ChainBlock, ChainState};
use interlane_primitives::{Hash, NodeId, Registry};
use interlane_runtime::Instant;

use crate::{ChainLoad, NotReady};

/// The node's view of the base layer.
pub trait NodeSource: Send + Sync {
    /// Checks that the view is current.
    fn check_feed(&self) -> Result<(), NotReady>;

    /// Returns the finalized registry.
    fn get_registry(&self) -> Arc<Registry>;

    /// Returns the validators, which take the ledger's transactions.
    fn list_validators(&self) -> Vec<NodeId>;

    /// Returns the time of the newest base block.
    fn get_base_timestamp_ms(&self) -> u64;

    /// Returns whether the base layer orders nothing until it has finalized a block.
    fn is_finality_stalled(&self) -> bool;

    /// Returns whether the node has no idle core.
    fn is_cpu_contended(&self) -> bool;
}

/// One chain's progress on the node.
pub trait ChainSource: Send + Sync {
    /// Checks that the chain's states are current.
    fn check_ready(&self) -> Result<(), NotReady>;

    /// Returns the finalized and the pending state, even if they lag. Otherwise a busy node's clients would move to the
    /// other nodes, and repeat their transactions there.
    fn get_admission_states(&self) -> Result<(ChainState, ChainState), NotReady>;

    /// Returns the state after the newest executed block, whether or not the chain is ready.
    fn get_tip_state(&self) -> Option<ChainState>;

    /// Returns the finalized block `number`, if the node has it. It blocks on the disk.
    fn read_finalized_block(&self, number: u64) -> Option<Arc<ChainBlock>>;

    fn measure_load(&self, now: Instant) -> ChainLoad;

    /// Returns when the oldest unexecuted input arrived through the base layer.
    fn get_unexecuted_arrival(&self) -> Option<Instant>;

    fn has_unfinalized_input(&self) -> bool;

    /// Waits until the newest executed block whose input is on the base layer is not `known_hash`, and returns its state.
    fn wait_for_ordered_state(&self, known_hash: Option<Hash>) -> BoxFuture<'_, ChainState>;

    /// Waits briefly until the inputs that are on the base layer now have been executed.
    fn wait_for_ordered_inputs(&self) -> BoxFuture<'_, Result<(), NotReady>>;
}
