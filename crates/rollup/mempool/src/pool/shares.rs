//! How the transactions that can stay in a pool for long are divided among senders and target chains.

use std::collections::{BTreeMap, BTreeSet};

use interlane_primitives::{Address, ChainId};

/// What one sender holds.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Share {
    pub gapped_bytes: usize,
    /// On the ledger: the target of the sender's first call that forces an item, and all of the sender's bytes. While
    /// that chain is stopped the call is not ordered, and neither are the nonces after it.
    pub forced: Option<(ChainId, usize)>,
}

#[derive(Default)]
pub(super) struct Shares {
    gapped: BTreeSet<(usize, Address)>,
    forced_bytes: BTreeMap<ChainId, usize>,
    total_forced_bytes: usize,
}

impl Shares {
    /// Replaces `recorded`, the share of `sender`, by `share`.
    pub fn update_share(&mut self, sender: Address, recorded: &mut Share, share: Share) {
        let previous = std::mem::replace(recorded, share);
        if previous.gapped_bytes != share.gapped_bytes {
            self.gapped.remove(&(previous.gapped_bytes, sender));
            self.gapped.extend((share.gapped_bytes > 0).then_some((share.gapped_bytes, sender)));
        }
        if let Some((chain, byte_count)) = previous.forced {
            *self.forced_bytes.entry(chain).or_default() -= byte_count;
            self.total_forced_bytes -= byte_count;
        }
        if let Some((chain, byte_count)) = share.forced {
            *self.forced_bytes.entry(chain).or_default() += byte_count;
            self.total_forced_bytes += byte_count;
        }
    }

    /// Returns the most gapped bytes that one sender has, and that sender.
    pub fn find_largest_gapped(&self) -> Option<(usize, Address)> {
        self.gapped.last().copied()
    }

    /// Returns the bytes that wait for `chain`, and for all chains.
    pub fn get_forced_bytes(&self, chain: ChainId) -> (usize, usize) {
        (self.forced_bytes.get(&chain).copied().unwrap_or(0), self.total_forced_bytes)
    }
}
