//! The nonces that a full pool has refused. Admitting their successors would leave those waiting for a retry that the
//! client may never make.

use alloy_primitives::map::AddressHashMap;
use interlane_primitives::Address;

/// Senders in one generation, which takes about 16 MiB.
const GENERATION_CAPACITY: usize = 400_000;

/// The lowest refused nonce of each sender, in two generations of which the older is forgotten first.
#[derive(Default)]
pub(super) struct RefusedNonces {
    current: AddressHashMap<u64>,
    previous: AddressHashMap<u64>,
}

impl RefusedNonces {
    /// Returns the refused nonce of `sender`, unless it is below `next_nonce` and so has been sent again.
    pub fn find_missing(&self, sender: &Address, next_nonce: u64) -> Option<u64> {
        self.current.get(sender).or_else(|| self.previous.get(sender)).copied().filter(|&nonce| nonce >= next_nonce)
    }

    pub fn record_refusal(&mut self, sender: Address, nonce: u64, next_nonce: u64) {
        let lowest = self.find_missing(&sender, next_nonce).map_or(nonce, |missing| missing.min(nonce));
        if self.current.len() >= GENERATION_CAPACITY {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.insert(sender, lowest);
    }
}
