//! Signature checks that are done at most once.

use std::collections::HashSet;

use interlane_primitives::{Hash, Hashable, NetworkId, NodeSignature, SignatureError, SignatureVerifier, Slot};
use parking_lot::Mutex;

/// The cache holds between one and two times this many of the newest signatures.
const GENERATION_SIZE: usize = 28_000;

/// Remembers valid signatures, so that an operation that was checked on arrival costs nothing when it is proposed.
pub(crate) struct SignatureCache {
    network_id: NetworkId,
    /// The current generation, then the previous one.
    generations: Mutex<[HashSet<(Hash, NodeSignature)>; 2]>,
}

impl SignatureCache {
    pub fn new(network_id: NetworkId) -> Self {
        Self { network_id, generations: Mutex::default() }
    }

    /// Checks the signatures of `slot` and of its certificates, up to the first invalid one.
    pub fn verify_slot(&self, slot: &Slot) -> Result<(), SignatureError> {
        slot.header.verify(self)?;
        slot.entries.iter().try_for_each(|entry| {
            let hash = entry.certificate.manifest.compute_hash();
            entry.certificate.signatures.iter().try_for_each(|signature| self.verify_signature(hash, signature))
        })
    }
}

impl SignatureVerifier for SignatureCache {
    fn verify_signature(&self, hash: Hash, signature: &NodeSignature) -> Result<(), SignatureError> {
        let key = (hash, *signature);
        if self.generations.lock().iter().any(|generation| generation.contains(&key)) {
            return Ok(());
        }
        signature.verify(self.network_id, hash)?;
        let [current, previous] = &mut *self.generations.lock();
        if current.len() >= GENERATION_SIZE {
            std::mem::swap(current, previous);
            current.clear();
        }
        current.insert(key);
        Ok(())
    }
}

/// Accepts every signature. It is only for committed blocks, whose signatures a quorum has checked.
pub(crate) struct CheckedByQuorum;

impl SignatureVerifier for CheckedByQuorum {
    fn verify_signature(&self, _hash: Hash, _signature: &NodeSignature) -> Result<(), SignatureError> {
        Ok(())
    }
}
