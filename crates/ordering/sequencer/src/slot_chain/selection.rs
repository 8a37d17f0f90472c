//! Which unordered batches fit each chain's cap on uncommitted input, and whether more may be cut.

use std::collections::BTreeMap;
use std::sync::Arc;

use interlane_primitives::limits::MAX_BATCH_USAGE;
use interlane_primitives::{BatchInfo, ChainId, ChainIndex, Height, Usage};

use super::SlotChain;
use crate::certificates::{BatchKey, Origin, PooledCertificate};
use crate::fair_shares::{Flow, holds_deliveries};

/// Batches with their certificates, in order of arrival.
pub(crate) type Selection = BTreeMap<BatchKey, Arc<PooledCertificate>>;

impl SlotChain {
    /// Ordering stops well before the base layer's limit, past which a slot with a batch would block its successors.
    fn is_finality_stalled(&self) -> bool {
        self.parameters.is_finality_stalled(self.head())
    }

    /// A resumption counts only once it is finalized, because a reorg would invalidate the slots that relied on it.
    fn is_frozen(&self, chain: ChainId) -> bool {
        self.view
            .registry()
            .rules
            .find_freeze(chain)
            .or(self.view.finalized().registry.rules.find_freeze(chain))
            .is_some()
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
            let Some(&index) = self.chain_indexes.get(chain).filter(|_| !self.is_frozen(*chain)) else { continue };
            let mut usage = self.get_uncommitted(index).saturating_add(pending.get(chain).copied().unwrap_or_default());
            let orderable =
                batches.iter().filter(|(key, pooled)| self.is_orderable(pooled, pooled.get_batch(key.1), index));
            let mut batches = Vec::from_iter(orderable);
            batches.sort_by_key(|(key, pooled)| pooled.get_start_time(key.1));
            for (&key, pooled) in batches {
                let batch = pooled.get_batch(key.1);
                // Only deliveries may fill the last quarter of the cap.
                let cap = self.get_cap_quarters(if holds_deliveries(batch) { 4 } else { 3 });
                // Smaller batches must not take the room that this one waits for.
                if usage != Usage::default() && !usage.saturating_add(batch.usage.to_charge()).fits_within(cap) {
                    break;
                }
                usage = usage.saturating_add(batch.usage.to_charge());
                selection.insert(key, pooled.clone());
            }
        }
        selection
    }

    /// Returns, for each flow with a known uploader, its oldest batch that waits only for room under its chain's cap.
    /// Certificates that expire up to `min_expiry_height` are left out.
    pub fn list_first_batches(
        &self,
        min_expiry_height: Height,
    ) -> BTreeMap<(ChainId, Flow), (BatchKey, Arc<PooledCertificate>)> {
        let mut first_batches = BTreeMap::new();
        for (&chain, batches) in self.certificates.unordered().iter().filter(|_| !self.is_finality_stalled()) {
            let Some(&index) = self.chain_indexes.get(&chain).filter(|_| !self.is_frozen(chain)) else { continue };
            for (&key, pooled) in batches {
                if let flow @ (Some(_), _) = pooled.get_flow(key.1)
                    && pooled.certificate.manifest.expiry_height > min_expiry_height
                    && self.is_orderable(pooled, pooled.get_batch(key.1), index)
                {
                    first_batches.entry((chain, flow)).or_insert_with(|| (key, pooled.clone()));
                }
            }
        }
        first_batches
    }

    fn is_orderable(&self, pooled: &PooledCertificate, batch: &BatchInfo, index: ChainIndex) -> bool {
        let (manifest, registry) = (&pooled.certificate.manifest, self.view.registry());
        // Validity comes first, because the pool removes the batches of a certificate that is known to be invalid.
        pooled.is_valid(self.network_id, registry)
            && !self.is_expiring(pooled)
            && batch.min_anchor <= self.head().finalized.height
            && manifest.storage_group == registry.chains[usize::from(index.0)].storage_group
    }

    /// A certificate that expired on its way to the base layer would invalidate its slot and every later one.
    fn is_expiring(&self, pooled: &PooledCertificate) -> bool {
        pooled.certificate.manifest.expiry_height <= self.head().height + self.parameters.certificate_lifetime / 4
    }

    /// Succeeds unless finality has stalled.
    pub fn check_finality(&self) -> Result<(), String> {
        if self.is_finality_stalled() {
            return Err(format!("finality has stalled at height {}", self.head().finalized.height));
        }
        Ok(())
    }

    /// Returns whether another batch of transactions for `chain` may be cut. Until then the queue shares among nodes.
    ///
    /// While the chain commits, one batch may always wait, because another sequencer can keep the cap full.
    pub fn has_transaction_capacity(&self, chain: ChainId) -> bool {
        let uncommitted = self.chain_indexes.get(&chain).map(|&index| self.get_uncommitted(index)).unwrap_or_default();
        let unordered = self.sum_unordered(chain, false);
        !self.is_finality_stalled()
            && !self.is_frozen(chain)
            && !self.is_stopped_at_cap(chain)
            && (unordered.fits_within(MAX_BATCH_USAGE)
                || uncommitted.saturating_add(unordered).fits_within(self.get_cap_quarters(3)))
    }

    /// Returns whether another batch of deliveries for `chain` may be cut. Until then the pool shares among channels.
    pub(super) fn has_delivery_capacity(&self, chain: ChainId) -> bool {
        !self.is_finality_stalled()
            && !self.is_frozen(chain)
            && !self.is_stopped_at_cap(chain)
            && self.sum_unordered(chain, true).fits_within(self.get_cap_quarters(2))
    }

    /// Returns whether `chain` has stopped committing, and its cap has no room for another batch, which would expire
    /// unordered and be uploaded again.
    fn is_stopped_at_cap(&self, chain: ChainId) -> bool {
        let Some(&index) = self.chain_indexes.get(&chain) else { return false };
        let Some(&(_, start_height)) = self.waiting_chains.get(&index) else { return false };
        let sum_usage = || {
            let unordered = self.sum_unordered(chain, false).saturating_add(self.sum_unordered(chain, true));
            self.get_uncommitted(index).saturating_add(unordered).saturating_add(MAX_BATCH_USAGE)
        };
        self.head().height > start_height + self.parameters.certificate_lifetime / 2
            && !sum_usage().fits_within(self.get_cap_quarters(3))
    }

    pub(super) fn update_waiting_chains(&mut self) {
        let view = &self.view;
        let find_committed_number = |index| {
            let record = view.get_record(index).filter(|record| record.uncommitted != Usage::default())?;
            Some(record.commitment.block_number)
        };
        self.waiting_chains.retain(|&index, &mut (number, _)| find_committed_number(index) == Some(number));
        for &index in self.certificates.unordered().keys().filter_map(|chain| self.chain_indexes.get(chain)) {
            if let Some(number) = find_committed_number(index) {
                self.waiting_chains.entry(index).or_insert((number, view.head().header.height));
            }
        }
    }

    /// Other sequencers' batches do not count, because they cannot take this one's share of the cap.
    fn sum_unordered(&self, chain: ChainId, is_delivery: bool) -> Usage {
        let batches = self.certificates.unordered().get(&chain).into_iter().flatten();
        (batches
            .filter(|(_, pooled)| pooled.origin == Origin::Own && !self.is_expiring(pooled))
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
