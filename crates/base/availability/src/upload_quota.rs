//! Bounds the bytes that each sequencer stores without having them ordered. Nothing here performs I/O.
//!
//! An upload adds to its sequencer's debt for each chain, and the ordering of its batches removes that again. See
//! `journal/decisions/sequencer-fair-shares.md`.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use interlane_primitives::{BatchInfo, ChainId, Hash, Height, Manifest, NodeId};
use interlane_wire::RequestError;

/// The debt that a sequencer may have for each chain regardless of the others. It covers the batches that wait when the
/// chain stops.
const CHAIN_ALLOWANCE_BYTES: u64 = 4 << 20;
/// Bounds the sum of a sequencer's debts above their allowances. It exceeds what a batcher uploads at once, plus the
/// unordered batches of a chain at its cap.
const MAX_DEBT_BYTES: u64 = 128 << 20;
/// A correct sequencer's batches expire too, in an outage of all leaders.
const REFILL_BYTES_PER_MS: u64 = 256;
/// What a batch counts beyond its size, for its record and index entries.
pub(crate) const BATCH_OVERHEAD_BYTES: u64 = 512;

#[derive(Default)]
pub(crate) struct UploadQuota {
    debts: BTreeMap<NodeId, BTreeMap<ChainId, u64>>,
    /// By digest: a stored batch that is not ordered yet, with its uploader, or an ordered one whose upload is late.
    unmatched: HashMap<Hash, Vec<(Option<NodeId>, Height)>>,
    /// The expiry heights and hashes of the unexpired manifests whose batches are durable.
    stored_manifests: BTreeSet<(Height, Hash)>,
}

impl UploadQuota {
    pub fn is_stored(&self, manifest: &Manifest, hash: Hash) -> bool {
        self.stored_manifests.contains(&(manifest.expiry_height, hash))
    }

    /// Adds the batches of `manifest` to the debt of `sequencer`. [`Self::finish_upload`] must follow a success.
    pub fn start_upload(&mut self, sequencer: NodeId, manifest: &Manifest) -> Result<(), RequestError> {
        let debts = self.debts.entry(sequencer).or_default();
        if manifest
            .batches
            .iter()
            .any(|batch| debts.get(&batch.chain).is_some_and(|&debt| debt > CHAIN_ALLOWANCE_BYTES))
            && let debt = debts.values().map(|debt| debt.saturating_sub(CHAIN_ALLOWANCE_BYTES)).sum::<u64>()
            && debt > MAX_DEBT_BYTES
        {
            return Err(RequestError::Unavailable(format!(
                "sequencer {sequencer} has stored {debt} bytes that were not ordered, the maximum is {MAX_DEBT_BYTES}"
            )));
        }
        manifest.batches.iter().for_each(|batch| *debts.entry(batch.chain).or_default() += compute_cost(batch));
        Ok(())
    }

    /// Keeps the debt of an upload until its batches are ordered, if it `is_charged`, and otherwise removes it.
    pub fn finish_upload(&mut self, sequencer: NodeId, manifest: &Manifest, is_charged: bool) {
        for batch in &manifest.batches {
            match is_charged {
                true => self.match_batch(batch, Some(sequencer), manifest.expiry_height),
                false => self.reduce_debt(sequencer, batch),
            }
        }
    }

    pub fn record_stored(&mut self, manifest: &Manifest, hash: Hash) {
        self.stored_manifests.insert((manifest.expiry_height, hash));
    }

    /// Records that a base block ordered `batch`. A late upload of it can arrive until `expiry_height`.
    pub fn record_ordered(&mut self, batch: &BatchInfo, expiry_height: Height) {
        self.match_batch(batch, None, expiry_height);
    }

    /// Pairs an upload, which has an `uploader`, with an ordering, which has none.
    fn match_batch(&mut self, batch: &BatchInfo, uploader: Option<NodeId>, expiry_height: Height) {
        let waiting = self.unmatched.entry(batch.digest).or_default();
        match waiting.pop_if(|(other, _)| other.is_some() != uploader.is_some()) {
            Some((other, _)) => other.or(uploader).into_iter().for_each(|node| self.reduce_debt(node, batch)),
            None => waiting.push((uploader, expiry_height)),
        }
    }

    fn reduce_debt(&mut self, sequencer: NodeId, batch: &BatchInfo) {
        self.debts
            .entry(sequencer)
            .or_default()
            .entry(batch.chain)
            .and_modify(|debt| *debt = debt.saturating_sub(compute_cost(batch)));
    }

    /// Forgives the debts of `elapsed_ms`, largest first, and forgets what expired below `height`.
    pub fn remove_expired(&mut self, height: Height, elapsed_ms: u64) {
        for debts in self.debts.values_mut() {
            let (mut debts, mut remaining) = (Vec::from_iter(debts.values_mut()), elapsed_ms * REFILL_BYTES_PER_MS);
            debts.sort();
            for debt in debts.into_iter().rev() {
                (*debt, remaining) = (debt.saturating_sub(remaining), remaining.saturating_sub(*debt));
            }
        }
        self.stored_manifests = self.stored_manifests.split_off(&(height, Hash::ZERO));
        self.unmatched.retain(|_, waiting| {
            waiting.retain(|&(_, expiry_height)| expiry_height >= height);
            !waiting.is_empty()
        });
    }
}

fn compute_cost(batch: &BatchInfo) -> u64 {
    batch.usage.bytes + BATCH_OVERHEAD_BYTES
}
