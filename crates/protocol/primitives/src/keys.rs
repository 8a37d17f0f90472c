//! Ed25519 node keys and signed values.

use alloy_primitives::B512;
use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::DecodeExt;
use commonware_cryptography::transcript::{Transcript, Version};
use commonware_cryptography::{BatchEntry, BatchVerifier, Signer, Verifier, ed25519};
use commonware_parallel::Sequential;
use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::{Bytes, Hash, Hashable, NetworkId, hash_value};

/// A node's Ed25519 public key.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    std::hash::Hash,
    Display,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(transparent)]
pub struct NodeId(pub Hash);

impl NodeId {
    /// Returns the curve point, or `None` if the bytes do not encode one.
    pub fn to_public_key(&self) -> Option<ed25519::PublicKey> {
        ed25519::PublicKey::decode(Bytes::copy_from_slice(self.0.as_slice())).ok()
    }
}

impl From<&ed25519::PublicKey> for NodeId {
    fn from(public_key: &ed25519::PublicKey) -> Self {
        Self(Hash::from_slice(public_key))
    }
}

/// A node's private key.
#[derive(Clone)]
pub struct NodeKey {
    private_key: ed25519::PrivateKey,
    id: NodeId,
}

impl NodeKey {
    /// Draws the secret of a new key from the operating system's random source.
    pub fn generate_secret() -> Result<[u8; 32], getrandom::Error> {
        let mut secret = [0; 32];
        getrandom::fill(&mut secret)?;
        Ok(secret)
    }

    /// Returns the key with the RFC 8032 secret `secret`.
    pub fn from_secret(secret: [u8; 32]) -> Self {
        let private_key =
            ed25519::PrivateKey::decode(Bytes::copy_from_slice(&secret)).expect("any 32 bytes are an Ed25519 secret");
        Self { id: NodeId::from(&private_key.public_key()), private_key }
    }

    /// Returns the public key.
    pub fn id(&self) -> NodeId {
        self.id
    }

    /// Returns the key in the form that consensus and the transport take.
    pub fn as_private_key(&self) -> &ed25519::PrivateKey {
        &self.private_key
    }

    /// Signs `hash`, which is the [`Hashable::compute_hash`] of a value, for one network.
    pub fn sign_hash(&self, network_id: NetworkId, hash: Hash) -> NodeSignature {
        let signature = self.private_key.sign(network_id.0.as_slice(), hash.as_slice());
        NodeSignature { signer: self.id, bytes: B512::from_slice(&signature) }
    }

    /// Signs `value` for one network.
    pub fn sign<T: Hashable>(&self, network_id: NetworkId, value: T) -> Signed<T> {
        Signed { signature: self.sign_hash(network_id, value.compute_hash()), value }
    }
}

impl std::fmt::Debug for NodeKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("NodeKey").field("id", &self.id).finish_non_exhaustive()
    }
}

/// A signature and the node that it claims to come from.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, std::hash::Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct NodeSignature {
    pub signer: NodeId,
    pub bytes: B512,
}

impl NodeSignature {
    /// Checks that `signer` signed `hash` for this network.
    pub fn verify(&self, network_id: NetworkId, hash: Hash) -> Result<(), SignatureError> {
        match self.decode_parts() {
            Some((key, signature)) if key.verify(network_id.0.as_slice(), hash.as_slice(), &signature) => Ok(()),
            _ => Err(SignatureError::Invalid { signer: self.signer, hash }),
        }
    }

    fn decode_parts(&self) -> Option<(ed25519::PublicKey, ed25519::Signature)> {
        self.signer.to_public_key().zip(ed25519::Signature::decode(Bytes::copy_from_slice(self.bytes.as_slice())).ok())
    }
}

/// Returns whether [`NodeSignature::verify`] accepts all of `signatures`, each on its hash, at a part of the cost.
///
/// The library follows ZIP 215, under which both checks accept the same signatures.
pub fn verify_signature_batch(network_id: NetworkId, signatures: &[(Hash, NodeSignature)]) -> bool {
    let parts: Option<Vec<_>> = signatures.iter().map(|(_, signature)| signature.decode_parts()).collect();
    let Some(parts) = parts else { return false };
    // The coefficients depend on every signature, so no signer can choose errors that cancel out.
    let seed = hash_value("signature-batch", &(network_id, signatures));
    parts.is_empty()
        || ed25519::PublicKey::verify_batch(
            &mut Transcript::new(seed.as_slice(), Version::V1).noise(b"coefficients"),
            &parts,
            |index, (public_key, signature)| BatchEntry {
                namespace: network_id.0.as_slice(),
                message: signatures[index].0.as_slice(),
                public_key,
                signature,
            },
            &Sequential,
        )
}

/// Why a signature or a quorum of signatures was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignatureError {
    #[error("invalid signature of {signer} on {hash}")]
    Invalid { signer: NodeId, hash: Hash },
    #[error("signer {signer} is not authorized")]
    Unauthorized { signer: NodeId },
    #[error("signer {signer} appears twice")]
    Duplicate { signer: NodeId },
    #[error("too few signatures: expected {expected}, actual {actual}")]
    BelowThreshold { expected: usize, actual: usize },
}

/// Checks signatures for one network. A [`NetworkId`] is the plain implementation; validators add a cache.
pub trait SignatureVerifier {
    /// Checks one signature on `hash`.
    fn verify_signature(&self, hash: Hash, signature: &NodeSignature) -> Result<(), SignatureError>;

    /// Checks that `signatures` are at least `threshold` valid signatures on `hash` by distinct `members`.
    fn verify_quorum(
        &self,
        hash: Hash,
        signatures: &[NodeSignature],
        members: &[NodeId],
        threshold: usize,
    ) -> Result<(), SignatureError> {
        if signatures.len() < threshold {
            return Err(SignatureError::BelowThreshold { expected: threshold, actual: signatures.len() });
        }
        for (index, &NodeSignature { signer, .. }) in signatures.iter().enumerate() {
            if !members.contains(&signer) {
                return Err(SignatureError::Unauthorized { signer });
            }
            if signatures[..index].iter().any(|earlier| earlier.signer == signer) {
                return Err(SignatureError::Duplicate { signer });
            }
        }
        signatures.iter().try_for_each(|signature| self.verify_signature(hash, signature))
    }
}

impl SignatureVerifier for NetworkId {
    fn verify_signature(&self, hash: Hash, signature: &NodeSignature) -> Result<(), SignatureError> {
        signature.verify(*self, hash)
    }
}

/// A value with one node's signature, which has not necessarily been checked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    pub value: T,
    pub signature: NodeSignature,
}

impl<T: Hashable> Signed<T> {
    /// Checks the signature, and returns the hash of the value.
    pub fn verify(&self, verifier: &(impl SignatureVerifier + ?Sized)) -> Result<Hash, SignatureError> {
        let hash = self.value.compute_hash();
        verifier.verify_signature(hash, &self.signature)?;
        Ok(hash)
    }
}

/// Returns f, the number of Byzantine members that a group of `member_count` tolerates.
pub fn get_fault_tolerance(member_count: usize) -> usize {
    member_count.saturating_sub(1) / 3
}

/// Returns the quorum of a group of `member_count`: 2f+1 of 3f+1.
pub fn get_quorum(member_count: usize) -> usize {
    member_count - get_fault_tolerance(member_count)
}
