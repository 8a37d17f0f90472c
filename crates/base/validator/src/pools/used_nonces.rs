//! The nonces of recently finalized ledger transactions. A forcing call with one of them would never pay its fee.

use std::collections::{HashMap, VecDeque};

use interlane_primitives::{Address, Height};
use interlane_settlement::Settlement;

/// A ledger transaction's sender and nonce.
pub(crate) type SenderNonce = (Address, u64);

/// Returns for how many blocks after its finalization a nonce is remembered.
pub(crate) fn compute_nonce_retention(settlement: &Settlement) -> u64 {
    2 * settlement.parameters().max_anchor_lag
}

/// A nonce is forgotten once every ready ledger node has executed it, because its transaction may have been skipped.
#[derive(Default)]
pub(super) struct UsedNonces {
    heights: HashMap<SenderNonce, Height>,
    /// Oldest first.
    insertions: VecDeque<(Height, SenderNonce)>,
}

impl UsedNonces {
    pub fn contains(&self, nonce: &SenderNonce) -> bool {
        self.heights.contains_key(nonce)
    }

    pub fn insert(&mut self, nonce: SenderNonce, height: Height) {
        self.heights.insert(nonce, height);
        self.insertions.push_back((height, nonce));
    }

    pub fn remove_before(&mut self, lowest_height: Height) {
        while let Some(&(height, nonce)) = self.insertions.front().filter(|(height, _)| *height < lowest_height) {
            self.insertions.pop_front();
            if self.heights.get(&nonce) == Some(&height) {
                self.heights.remove(&nonce);
            }
        }
    }
}
