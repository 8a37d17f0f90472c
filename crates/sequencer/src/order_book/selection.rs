//! Which unordered batches fit each chain's cap on uncommitted input, and whether more may be cut.

use std::collections::BTreeMap;
use std::sync::Arc;

use interlane_primitives::{BatchInfo, ChainId, ChainIndex, Usage};

use super::OrderBook;
use crate::certificates::{BatchKey, PooledCertificate};

/// Batches with their certificates, in order of arrival.
pub(crate) type Selection = BTreeMap<BatchKey, Arc<PooledCertificate>>;

impl OrderBook {
    /// Ordering stops well before the base layer's limit, past which a slot with a batch would block its successors.
    fn is_finality_stalled(&self) -> bool {
        self.parameters.is_finality_stalled(self.head())
    }

    /// Returns the unordered batches that the base layer would accept in the next slots.
    pub fn select_batches(&self) -> Selection {
        let mut selection = Selection::new();
        if self.is_finality_stalled() {
            return selection;
        }
        let mut pending = BTreeMap::<ChainId, Usage>::new();
        for batch in self.iter_pending_slots().flat_map(|slot| &slot.entries).flat_map(|entry| entry.batches()) {
            let usage = pending.entry(batch.chain).or_default();
            *usage = usage.saturating_add(batch.usage.to_charge());
        }
        for (chain, batches) in self.certificates.unordered().iter().filter(|(_, batches)| !batches.is_empty()) {
            let Some(&index) = self.chain_indexes.get(chain) else { continue };
            let mut usage = self.get_uncommitted(index).saturating_add(pending.get(chain).copied().unwrap_or_default());
            let batches = self.interleave_sources(batches);
            // Deliveries go first, and may also fill the last quarter of the cap.
            for (is_delivery, cap) in [(true, self.get_cap_quarters(4)), (false, self.get_cap_quarters(3))] {
                for &(key, pooled) in &batches {
                    let batch = pooled.get_batch(key.1);
                    if holds_deliveries(batch) != is_delivery || !self.is_orderable(pooled, batch, index) {
                        continue;
                    }
                    if usage != Usage::default() && !usage.saturating_add(batch.usage.to_charge()).fits_within(cap) {
                        break;
                    }
                    usage = usage.saturating_add(batch.usage.to_charge());
                    selection.insert(key, pooled.clone());
                }
            }
        }
        selection
    }

    /// Sorts `batches` by the part of the cap that their source needs up to each one, which keeps each source's order.
    ///
    /// Nothing shows that a batch uses the gas that it declares, so by arrival one sequencer could take the whole cap.
    fn interleave_sources<'a>(&self, batches: &'a Selection) -> Vec<(BatchKey, &'a Arc<PooledCertificate>)> {
        let (cap, mut usages) = (self.parameters.max_uncommitted, BTreeMap::<_, Usage>::new());
        let mut sorted = BTreeMap::new();
        for (&key, pooled) in batches {
            let batch = pooled.get_batch(key.1);
            let usage = usages.entry((pooled.source, holds_deliveries(batch))).or_default();
            *usage = usage.saturating_add(batch.usage.to_charge());
            let share =
                (u128::from(usage.bytes) * u128::from(cap.gas)).max(u128::from(usage.gas) * u128::from(cap.bytes));
            sorted.insert((share, key), pooled);
        }
        sorted.into_iter().map(|((_, key), pooled)| (key, pooled)).collect()
    }

    fn is_orderable(&self, pooled: &PooledCertificate, batch: &BatchInfo, index: ChainIndex) -> bool {
        let (manifest, registry) = (&pooled.certificate.manifest, self.view.registry());
        !self.is_expiring(pooled)
            && batch.min_anchor <= self.head().finalized.height
            && manifest.storage_group == registry.chains[usize::from(index.0)].storage_group
            && pooled.is_valid(self.network_id, registry)
    }

    /// A certificate that expired on its way to the base layer would invalidate its slot and every later one.
    fn is_expiring(&self, pooled: &PooledCertificate) -> bool {
        pooled.certificate.manifest.expiry_height <= self.head().height + self.parameters.certificate_lifetime / 4
    }

    /// Succeeds if new transactions of `chain` would be ordered soon. The error names the backlog.
    pub fn check_backlog(&self, chain: ChainId) -> Result<(), String> {
        if self.is_finality_stalled() {
            return Err(format!("finality has stalled at height {}", self.head().finalized.height));
        }
        let uncommitted = self.chain_indexes.get(&chain).map(|&index| self.get_uncommitted(index)).unwrap_or_default();
        let backlog = uncommitted.saturating_add(self.sum_unordered(chain, false));
        if !backlog.fits_within(self.get_cap_quarters(3)) {
            return Err(format!("the commitments of chain {chain} are {backlog:?} behind its input"));
        }
        Ok(())
    }

    /// Returns whether another batch of deliveries for `chain` may be cut. Until then the pool shares among channels.
    pub fn has_delivery_capacity(&self, chain: ChainId) -> bool {
        !self.is_finality_stalled() && self.sum_unordered(chain, true).fits_within(self.get_cap_quarters(2))
    }

    /// Other sequencers' batches do not count, because they cannot take this one's share of the cap.
    fn sum_unordered(&self, chain: ChainId, is_delivery: bool) -> Usage {
        let batches = self.certificates.unordered().get(&chain).into_iter().flatten();
        (batches
            .filter(|(_, pooled)| pooled.is_own && !self.is_expiring(pooled))
            .map(|(key, pooled)| pooled.get_batch(key.1)))
        .filter(|batch| holds_deliveries(batch) == is_delivery && batch.min_anchor <= self.head().height)
        .fold(Usage::default(), |total, batch| total.saturating_add(batch.usage.to_charge()))
    }

    pub fn count_unordered_batches(&self) -> usize {
        self.certificates.unordered().values().map(BTreeMap::len).sum()
    }

    fn get_uncommitted(&self, index: ChainIndex) -> Usage {
        self.view.get_record(index).map(|record| record.uncommitted).unwrap_or_default()
    }

    fn get_cap_quarters(&self, quarter_count: u64) -> Usage {
        let Usage { bytes, gas } = self.parameters.max_uncommitted;
        Usage { bytes: bytes / 4 * quarter_count, gas: gas / 4 * quarter_count }
    }
}

fn holds_deliveries(batch: &BatchInfo) -> bool {
    batch.min_anchor > 0
}
