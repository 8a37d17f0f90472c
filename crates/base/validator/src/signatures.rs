//! Signature checks that are done at most once, and in batches where possible.

use interlane_primitives::{
    Body, Hash, Hashable, NetworkId, NodeSignature, SignatureError, SignatureVerifier, Signed, Slot,
    verify_signature_batch,
};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use quick_cache::{OptionsBuilder, UnitWeighter};
use tokio::sync::Notify;

const MAX_CACHED_SIGNATURES: usize = 56_000;
/// The share of the cache for signatures that have been read again. With the default of 0.97, those would displace the new
/// ones before their block arrives (`journal/decisions/last-cleanup.md`).
const HOT_ALLOCATION: f64 = 0.5;
/// Queued signatures wait until there are this many. A block that needs them sooner checks them itself.
const MIN_QUEUED_SIGNATURES: usize = 16;
const MAX_QUEUED_SIGNATURES: usize = 8192;
/// Bounds the work that one invalid signature wastes.
const MAX_BATCH_SIZE: usize = 128;

type SignedHash = (Hash, NodeSignature);

/// Remembers valid signatures, so that an operation that was checked on arrival costs nothing when it is proposed.
pub(crate) struct SignatureCache {
    network_id: NetworkId,
    verified: Mutex<Cache<SignedHash, ()>>,
    queue: Mutex<Vec<SignedHash>>,
    /// Signalled when [`Self::verify_queued`] should run.
    pub queue_signal: Notify,
}

impl SignatureCache {
    pub fn new(network_id: NetworkId) -> Self {
        let options = OptionsBuilder::new()
            .estimated_items_capacity(MAX_CACHED_SIGNATURES)
            .weight_capacity(MAX_CACHED_SIGNATURES as u64)
            .hot_allocation(HOT_ALLOCATION)
            .build()
            .expect("both capacities are set");
        let verified = Cache::with_options(options, UnitWeighter, Default::default(), Default::default()).into();
        Self { network_id, verified, queue: Mutex::default(), queue_signal: Notify::new() }
    }

    /// Schedules an early check of as many of `signatures` as the queue takes.
    pub fn enqueue_signatures(&self, signatures: impl IntoIterator<Item = SignedHash>) {
        let mut queue = self.queue.lock();
        let free_count = MAX_QUEUED_SIGNATURES - queue.len();
        queue.extend(signatures.into_iter().take(free_count));
        if queue.len() >= MIN_QUEUED_SIGNATURES {
            self.queue_signal.notify_one();
        }
    }

    pub fn verify_queued(&self) {
        let signatures = std::mem::take(&mut *self.queue.lock());
        self.verify_batches(signatures.into_iter());
    }

    /// Caches the signatures of the slots and attestations of `body`, before the settlement rules ask for each.
    pub fn verify_body(&self, body: &Body) {
        let attestations = body.attestations.iter().map(|attestation| get_signed_hash(attestation));
        self.verify_batches(body.slots.iter().flat_map(|slot| iter_slot_signatures(slot)).chain(attestations));
    }

    /// Stops at the first batch with an invalid signature. The rest are checked singly when they are needed.
    fn verify_batches(&self, signatures: impl Iterator<Item = SignedHash>) {
        let mut unknown = signatures.filter(|signature| !self.contains_signature(signature));
        loop {
            let batch: Vec<_> = unknown.by_ref().take(MAX_BATCH_SIZE).collect();
            if batch.is_empty() || !verify_signature_batch(self.network_id, &batch) {
                return;
            }
            self.insert_signatures(&batch);
        }
    }

    fn contains_signature(&self, signature: &SignedHash) -> bool {
        self.verified.lock().get(signature).is_some()
    }

    fn insert_signatures(&self, signatures: &[SignedHash]) {
        let mut verified = self.verified.lock();
        signatures.iter().for_each(|&signature| verified.insert(signature, ()));
    }
}

impl SignatureVerifier for SignatureCache {
    fn verify_signature(&self, hash: Hash, signature: &NodeSignature) -> Result<(), SignatureError> {
        if !self.contains_signature(&(hash, *signature)) {
            signature.verify(self.network_id, hash)?;
            self.insert_signatures(&[(hash, *signature)]);
        }
        Ok(())
    }
}

pub(crate) fn get_signed_hash<T: Hashable>(signed: &Signed<T>) -> SignedHash {
    (signed.value.compute_hash(), signed.signature)
}

/// Returns the signatures of `slot` and of its certificates.
pub(crate) fn iter_slot_signatures(slot: &Slot) -> impl Iterator<Item = SignedHash> {
    let certificates = slot.entries.iter().flat_map(|entry| {
        let hash = entry.certificate.manifest.compute_hash();
        entry.certificate.signatures.iter().map(move |&signature| (hash, signature))
    });
    std::iter::once(get_signed_hash(&slot.header)).chain(certificates)
}

/// Accepts every signature. It is only for committed blocks, whose signatures a quorum has checked.
pub(crate) struct CheckedByQuorum;

impl SignatureVerifier for CheckedByQuorum {
    fn verify_signature(&self, _hash: Hash, _signature: &NodeSignature) -> Result<(), SignatureError> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use interlane_primitives::NodeKey;

    use super::*;

    #[test]
    fn a_full_cache_keeps_new_signatures_until_their_block_reads_them() {
        let cache = SignatureCache::new(NetworkId::default());
        let signature = NodeKey::from_secret([1; 32]).sign_hash(NetworkId::default(), Hash::ZERO);
        let create_entry = |index: usize| (Hash::left_padding_from(&index.to_be_bytes()), signature);
        for index in 0..3 * MAX_CACHED_SIGNATURES {
            cache.insert_signatures(&[create_entry(index)]);
            let proposed = create_entry(index.saturating_sub(2 * MAX_QUEUED_SIGNATURES));
            assert!(cache.contains_signature(&proposed), "index {index}");
        }
    }

    #[test]
    fn a_batch_caches_valid_signatures_and_no_altered_one() {
        let network_id = NetworkId::default();
        let sign_hash = |byte| {
            let hash = Hash::repeat_byte(byte);
            (hash, NodeKey::from_secret([byte % 3; 32]).sign_hash(network_id, hash))
        };
        let verify_all = |signatures: &[SignedHash]| {
            let cache = SignatureCache::new(network_id);
            cache.enqueue_signatures(signatures.iter().copied());
            cache.verify_queued();
            cache
        };
        let valid: Vec<_> = (0..8).map(sign_hash).collect();
        let cache = verify_all(&valid);
        assert!(valid.iter().all(|signature| cache.contains_signature(signature)));

        for byte_index in 0..128 {
            let (mut signatures, altered_index) = (valid.clone(), byte_index % valid.len());
            let (hash, signature) = &mut signatures[altered_index];
            let mut bytes = hash.iter_mut().chain(signature.signer.0.iter_mut()).chain(signature.bytes.iter_mut());
            *bytes.nth(byte_index).unwrap() ^= 1;
            let cache = verify_all(&signatures);
            for (index, (hash, signature)) in signatures.iter().enumerate() {
                assert_eq!(
                    cache.verify_signature(*hash, signature).is_ok(),
                    index != altered_index,
                    "byte {byte_index}"
                );
            }
        }
    }
}
