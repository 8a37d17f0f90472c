//! The signals by which storage nodes certify snapshots, and archivers report their progress.

use std::collections::BTreeMap;

use interlane_primitives::{ChainIndex, Height, HistoryClaim, HistorySignal, NodeId, SignatureVerifier, Signed};
use interlane_settlement::{BlockBuilder, Settlement};
use interlane_wire::base::MAX_SIGNALLED_SNAPSHOTS;

/// A block takes no further claim once it has this many signals. One claim has at most as many.
pub(super) const BLOCK_SIGNAL_TARGET: usize = interlane_primitives::limits::MAX_GROUP_MEMBERS;

/// Every signal here was valid on arrival.
#[derive(Default)]
pub(crate) struct HistoryPool {
    /// By chain, or `None` for an archiver, and then by signer. Each list is in the order of arrival.
    signals: BTreeMap<Option<ChainIndex>, BTreeMap<NodeId, Vec<Signed<HistorySignal>>>>,
}

impl HistoryPool {
    pub fn insert_signal(&mut self, signal: Signed<HistorySignal>) {
        let (chain, capacity) = match signal.value.claim {
            HistoryClaim::Snapshot(snapshot) => (Some(snapshot.chain), MAX_SIGNALLED_SNAPSHOTS),
            HistoryClaim::Archive(_) => (None, 1),
        };
        let signals = self.signals.entry(chain).or_default().entry(signal.signature.signer).or_default();
        signals.retain(|earlier| earlier.value.claim != signal.value.claim);
        signals.push(signal);
        signals.drain(..signals.len().saturating_sub(capacity));
    }

    /// Records each archiver's claim, and the snapshots that have a quorum, oldest first.
    pub fn fill_block(&self, builder: &mut BlockBuilder, parent: &Settlement, verifier: &dyn SignatureVerifier) {
        let mut signal_count = 0;
        for (chain, signers) in &self.signals {
            let mut claims = BTreeMap::<_, Vec<_>>::new();
            for signal in signers.values().flatten() {
                if parent.check_history_signal(signal, verifier).is_ok() {
                    let archiver = chain.is_none().then_some(signal.signature.signer);
                    claims.entry((signal.value.claim, archiver)).or_default().push(signal.clone());
                }
            }
            for signals in claims.into_values() {
                let claim_signal_count = signals.len();
                // The members repeat their signals until there are enough.
                if builder.add_history_signals(signals).is_ok() {
                    signal_count += claim_signal_count;
                }
                if signal_count >= BLOCK_SIGNAL_TARGET {
                    return;
                }
            }
        }
    }

    /// Removes the signals below `lowest_height`, which no block can hold any more.
    pub fn remove_expired(&mut self, lowest_height: Height) {
        self.signals.retain(|_, signers| {
            signers.retain(|_, signals| {
                signals.retain(|signal| signal.value.height >= lowest_height);
                !signals.is_empty()
            });
            !signers.is_empty()
        });
    }
}
