//! Gives an idle ledger the block in which it issues an added asset (`journal/decisions/issuing-added-assets.md`).

use interlane_primitives::{ChainIndex, Height, Registry};
use interlane_settlement::Settlement;

/// The newest asset with a supply that this validator has seen finalized.
///
/// A restarted validator does not know when that was, so an idle ledger then gets one block that issues nothing.
#[derive(Default)]
pub(super) struct IssuanceTracker {
    asset_count: usize,
    /// The ledger issues the asset in its first block that is anchored at or above this height.
    required_anchor_height: Height,
}

impl IssuanceTracker {
    /// Takes the `registry` of the finalized block at `height`.
    pub fn record_finalized(&mut self, height: Height, registry: &Registry) {
        if registry.assets.iter().skip(self.asset_count).any(|asset| asset.issued_amount > 0) {
            self.required_anchor_height = height;
        }
        self.asset_count = registry.assets.len();
    }

    /// Returns whether the ledger has not issued the asset, and would in a block after `parent`.
    pub fn needs_ledger_block(&self, parent: &Settlement) -> bool {
        let ledger = parent.get_record(ChainIndex::LEDGER).expect("every network has a ledger");
        ledger.input.anchor.height < self.required_anchor_height
            && self.required_anchor_height <= parent.header().finalized.height
    }
}
