//! The unexpired certificates that a sequencer knows, and which of their batches no slot has ordered.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use interlane_primitives::limits::{MAX_BATCH_USAGE, MAX_MANIFEST_BATCHES};
use interlane_primitives::{
    AvailabilityCertificate, BatchInfo, ChainId, Hash, Hashable, Height, Manifest, NetworkId, NodeId, Registry, Usage,
    codec,
};
use interlane_runtime::Instant;

use crate::fair_shares::{FairShares, Flow, VirtualTime, holds_deliveries};

/// Encoded size of the certificates that one sequencer was the first to send.
const MAX_SOURCE_BYTES: usize = 256 << 20;
/// Unordered batches that one peer has uploaded, and separately those that it has forwarded. Each slot sorts them all.
const MAX_SOURCE_BATCHES: usize = 32_768;

/// Distinct values of `min_anchor` in one manifest. Each can put the whole certificate in another slot.
const MAX_MANIFEST_ANCHORS: usize = 8;

/// Returns whether sequencers order a manifest whose batches have `min_anchors`.
pub(crate) fn are_anchors_within_limit(min_anchors: impl Iterator<Item = Height>) -> bool {
    BTreeSet::from_iter(min_anchors).len() <= MAX_MANIFEST_ANCHORS
}

pub(crate) fn build_key(manifest: &Manifest) -> (Height, Hash) {
    (manifest.expiry_height, manifest.compute_hash())
}

/// A certificate's position in the order of arrival, and a batch's index in its manifest.
pub(crate) type BatchKey = (u64, u16);

/// How a sequencer first learned of a certificate.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Origin {
    /// It uploaded the batches.
    Own,
    /// From the sequencer that uploaded them.
    Uploader,
    /// From another sequencer, or in a slot of one that does not lead.
    Forwarded,
    /// In a slot of the leader.
    LeaderSlot,
}

fn find_uploader(source: NodeId, origin: Origin) -> Option<NodeId> {
    matches!(origin, Origin::Own | Origin::Uploader).then_some(source)
}

pub(crate) struct PooledCertificate {
    pub certificate: Arc<AvailabilityCertificate>,
    pub sequence: u64,
    pub arrived_at: Instant,
    /// The sequencer that was the first to send it.
    pub source: NodeId,
    pub origin: Origin,
    /// By batch index.
    start_times: Vec<VirtualTime>,
    /// Checked on first use, so a certificate that is ordered at once is checked only by the leader.
    is_valid: OnceLock<bool>,
}

impl PooledCertificate {
    pub fn get_batch(&self, index: u16) -> &BatchInfo {
        &self.certificate.manifest.batches[usize::from(index)]
    }

    pub fn get_uploader(&self) -> Option<NodeId> {
        find_uploader(self.source, self.origin)
    }

    pub fn get_flow(&self, index: u16) -> Flow {
        (self.get_uploader(), holds_deliveries(self.get_batch(index)))
    }

    pub fn get_start_time(&self, index: u16) -> VirtualTime {
        self.start_times[usize::from(index)]
    }

    /// Returns whether the base layer accepts the signatures and the sizes of the batches.
    pub fn is_valid(&self, network_id: NetworkId, registry: &Registry) -> bool {
        *self.is_valid.get_or_init(|| {
            self.certificate.manifest.batches.iter().all(|batch| batch.usage.fits_within(MAX_BATCH_USAGE))
                && registry.verify_availability(&network_id, &self.certificate).is_ok()
        })
    }
}

#[derive(Default)]
pub(crate) struct CertificatePool {
    /// By expiry height and the hash of the manifest, which has many valid sets of signatures.
    certificates: BTreeMap<(Height, Hash), Arc<PooledCertificate>>,
    unordered: BTreeMap<ChainId, BTreeMap<BatchKey, Arc<PooledCertificate>>>,
    shares: BTreeMap<ChainId, FairShares>,
    source_bytes: BTreeMap<NodeId, usize>,
    /// The number of batches in `unordered`, by their certificate's source and origin.
    unordered_counts: BTreeMap<(NodeId, Origin), usize>,
    last_sequence: u64,
}

impl CertificatePool {
    /// Returns the pooled copy of `certificate`, or `None` if it exceeds a limit. The batches of a new one are unordered.
    /// It replaces a copy with other signatures only if that fails `is_valid`.
    pub fn insert_certificate(
        &mut self,
        certificate: Arc<AvailabilityCertificate>,
        source: NodeId,
        origin: Origin,
        cap: Usage,
        now: Instant,
        is_valid: impl FnOnce(&PooledCertificate) -> bool,
    ) -> Option<Arc<PooledCertificate>> {
        let key = build_key(&certificate.manifest);
        if let Some(pooled) = self.certificates.get(&key)
            && (pooled.certificate.signatures == certificate.signatures || is_valid(pooled))
        {
            return Some(pooled.clone());
        }
        // A certificate that was refused in the leader's slot would look unordered when its uploader shares it.
        if matches!(origin, Origin::Uploader | Origin::Forwarded)
            && self.unordered_counts.get(&(source, origin)).is_some_and(|&count| count >= MAX_SOURCE_BATCHES)
        {
            return None;
        }
        let (source_bytes, batch_count) =
            (self.source_bytes.entry(source).or_default(), certificate.manifest.batches.len());
        if *source_bytes > MAX_SOURCE_BYTES
            || batch_count > MAX_MANIFEST_BATCHES
            || !are_anchors_within_limit(certificate.manifest.batches.iter().map(|batch| batch.min_anchor))
        {
            return None;
        }
        *source_bytes += codec::get_encoded_length(&certificate);
        self.last_sequence += 1;
        let uploader = find_uploader(source, origin);
        let assign_start_time = |batch: &BatchInfo| {
            let shares = self.shares.entry(batch.chain).or_default();
            shares.expiry_height = shares.expiry_height.max(key.0);
            shares.assign_start_time(uploader, batch, cap)
        };
        let start_times = certificate.manifest.batches.iter().map(assign_start_time).collect();
        let is_valid = if origin == Origin::Own { OnceLock::from(true) } else { OnceLock::new() };
        let pooled = Arc::new(PooledCertificate {
            certificate,
            sequence: self.last_sequence,
            arrived_at: now,
            source,
            origin,
            start_times,
            is_valid,
        });
        if let Some(forged) = self.certificates.insert(key, pooled.clone()) {
            *self.source_bytes.entry(forged.source).or_default() -= codec::get_encoded_length(&forged.certificate);
        }
        (0..batch_count as u16).for_each(|index| self.mark_unordered(&pooled, index));
        Some(pooled)
    }

    /// Returns whether the pool has a certificate of the manifest with `key`, its expiry height and hash.
    pub fn contains_manifest(&self, key: (Height, Hash)) -> bool {
        self.certificates.contains_key(&key)
    }

    pub fn mark_unordered(&mut self, pooled: &Arc<PooledCertificate>, index: u16) {
        let batches = self.unordered.entry(pooled.get_batch(index).chain).or_default();
        if batches.insert((pooled.sequence, index), pooled.clone()).is_none() {
            *self.unordered_counts.entry((pooled.source, pooled.origin)).or_default() += 1;
        }
    }

    /// Returns whether the batch was unordered.
    pub fn mark_ordered(&mut self, pooled: &PooledCertificate, index: u16) -> bool {
        let chain = pooled.get_batch(index).chain;
        self.shares.entry(chain).and_modify(|shares| shares.record_ordered(pooled.get_start_time(index)));
        let removed = self.unordered.get_mut(&chain).and_then(|batches| batches.remove(&(pooled.sequence, index)));
        if removed.is_some() {
            *self.unordered_counts.entry((pooled.source, pooled.origin)).or_default() -= 1;
        }
        removed.is_some()
    }

    /// Returns each chain's unordered batches, in order of arrival.
    pub fn unordered(&self) -> &BTreeMap<ChainId, BTreeMap<BatchKey, Arc<PooledCertificate>>> {
        &self.unordered
    }

    /// Forgets the certificates whose expiry height is below `height`.
    pub fn remove_expired(&mut self, height: Height) {
        while let Some(entry) = self.certificates.first_entry().filter(|entry| entry.key().0 < height) {
            let pooled = entry.remove();
            *self.source_bytes.entry(pooled.source).or_default() -= codec::get_encoded_length(&pooled.certificate);
        }
        self.shares.retain(|_, shares| shares.expiry_height >= height);
        self.unordered.retain(|_, batches| {
            batches.retain(|_, pooled| {
                let is_retained =
                    pooled.certificate.manifest.expiry_height >= height && pooled.is_valid.get() != Some(&false);
                if !is_retained {
                    *self.unordered_counts.entry((pooled.source, pooled.origin)).or_default() -= 1;
                }
                is_retained
            });
            !batches.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_unordered_batches_of_each_source_are_bounded() {
        let insert_certificate = |pool: &mut CertificatePool, source_byte, expiry_height| {
            let batch = BatchInfo { chain: ChainId(1), digest: Hash::ZERO, usage: Usage::default(), min_anchor: 0 };
            let manifest = Manifest { storage_group: 0, expiry_height, batches: vec![batch; MAX_MANIFEST_BATCHES] };
            let certificate = Arc::new(AvailabilityCertificate { manifest, signatures: Vec::new() });
            let source = NodeId(Hash::repeat_byte(source_byte));
            pool.insert_certificate(certificate, source, Origin::Uploader, MAX_BATCH_USAGE, Instant::default(), |_| {
                true
            })
        };
        let mut pool = CertificatePool::default();
        let pooled = Vec::from_iter((1..100).filter_map(|height| insert_certificate(&mut pool, 1, height)));
        assert_eq!(pool.unordered()[&ChainId(1)].len(), MAX_SOURCE_BATCHES);
        assert!(insert_certificate(&mut pool, 2, 100).is_some());

        pool.remove_expired(2);
        assert!((0..MAX_MANIFEST_BATCHES as u16).all(|index| pool.mark_ordered(&pooled[1], index)));
        assert_eq!((101..200).filter_map(|height| insert_certificate(&mut pool, 1, height)).count(), 2);
    }
}
