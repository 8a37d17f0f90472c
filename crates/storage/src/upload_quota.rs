//! Bounds the bytes that each sequencer stores without having them ordered. Nothing here performs I/O.
//!
//! An upload adds to its sequencer's debt, and the ordering of its batches removes that again. See
//! `journal/sequencer-fair-shares.md`.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use interlane_primitives::{BatchInfo, Hash, Height, Manifest, NodeId};
use interlane_wire::Refusal;

/// Exceeds what a batcher uploads at once, plus the unordered batches of a chain at its cap.
const MAX_DEBT_BYTES: u64 = 128 << 20;
/// A correct sequencer's batches expire too, in an outage of all leaders.
const FORGIVEN_BYTES_PER_MS: u64 = 256;
/// What a batch counts beyond its size, for its record and index entries.
pub(crate) const BATCH_OVERHEAD_BYTES: u64 = 512;

#[derive(Default)]
pub(crate) struct UploadQuota {
    debts: BTreeMap<NodeId, u64>,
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
    pub fn start_upload(&mut self, sequencer: NodeId, manifest: &Manifest) -> Result<(), Refusal> {
        let debt = self.debts.entry(sequencer).or_default();
        if *debt > MAX_DEBT_BYTES {
            return Err(Refusal::Unavailable(format!(
                "sequencer {sequencer} has stored {debt} bytes that were not ordered, the maximum is {MAX_DEBT_BYTES}"
            )));
        }
        *debt += manifest.batches.iter().map(compute_cost).sum::<u64>();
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
        self.debts.entry(sequencer).and_modify(|debt| *debt = debt.saturating_sub(compute_cost(batch)));
    }

    /// Forgives the debts of `elapsed_ms`, and forgets what expired below `height`.
    pub fn remove_expired(&mut self, height: Height, elapsed_ms: u64) {
        self.debts.values_mut().for_each(|debt| *debt = debt.saturating_sub(elapsed_ms * FORGIVEN_BYTES_PER_MS));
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
