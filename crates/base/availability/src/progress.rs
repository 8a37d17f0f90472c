//! How far the node has compared its batches with the finalized blocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{ChainId, Height, HistoryTable};

/// A finalized block, after which a comparison continues.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Position {
    pub height: Height,
    /// For each chain that has input, a block number at or above that of its last input up to `height`.
    pub block_numbers: BTreeMap<ChainId, u64>,
}

/// Blocks that the node need not hold, whose batches its settings would keep, and of which it may lack some.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gap {
    pub start: Position,
    pub last_height: Height,
}

/// The node holds the batches that are pinned at `floor_height`, in segments that reach past `prunable_height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Pins {
    pub floor_height: Height,
    pub prunable_height: Height,
}

/// The default makes the node compare everything again.
#[derive(Clone, Default)]
pub(crate) struct StorageProgress {
    pub position: Position,
    pub gap: Option<Gap>,
    /// It is not stored, so each start checks the pins.
    pub pins: Option<Pins>,
    /// Whether nothing has invalidated the pass that is about to set `pins`.
    pub is_pinning: bool,
    /// The newest finalized height at which the node held every certified snapshot, with the table there. It is not stored.
    pub held_table: Option<(Height, Arc<HistoryTable>)>,
}

impl StorageProgress {
    /// Adds the blocks from the position up to `last_height` to the gap.
    pub fn extend_gap(&mut self, last_height: Height) {
        let start = self.gap.take().map_or_else(|| self.position.clone(), |gap| gap.start);
        self.gap = Some(Gap { start, last_height });
    }
}
