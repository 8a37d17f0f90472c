//! The certificate by which validators finalize an entry of the log.
//!
//! It holds the finalize votes of simplex consensus in a plain encoding, so that followers and light clients check it
//! without the consensus library.

use alloy_primitives::B512;
use commonware_codec::{DecodeExt, Write, varint::UInt};
use commonware_cryptography::transcript::{Transcript, Version};
use commonware_cryptography::{BatchEntry, BatchVerifier, Verifier, ed25519};
use commonware_parallel::Sequential;

use crate::codec::{self, DecodeError};
use crate::extension::implement_extended_borsh;
use crate::{Bytes, Hash, NetworkId, NodeId, SignatureError, ValidatorEpoch, get_quorum, hash_value};

/// The suffix that simplex appends to its namespace, the network id, for finalize votes.
const FINALIZE_SUFFIX: &[u8] = b"_FINALIZE";

/// A quorum's votes to finalize one header. Each validator signs, with LEB128 integers,
/// `41 || network id || "_FINALIZE" || epoch || view || parent_view || header hash`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogCertificate {
    pub view: u64,
    pub parent_view: u64,
    /// Each signer's index among the sorted validator ids of `epoch`, strictly increasing, with its signature.
    pub signatures: Vec<(u16, B512)>,
    pub epoch: u64,
}

implement_extended_borsh! {
    LogCertificate { view, parent_view, signatures }
    extension: epoch
}

/// Why a [`LogCertificate`] was refused.
#[derive(Debug, thiserror::Error)]
pub enum CertificateError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("signer index {index} is out of order or not below the validator count {validator_count}")]
    SignerIndex { index: u16, validator_count: usize },
    #[error(transparent)]
    Signature(#[from] SignatureError),
    #[error("the certificate is of validator epoch {epoch}, whose handover is not known")]
    UnknownEpoch { epoch: u64 },
    #[error("wrong validator epoch of the certificate: expected {expected}, actual {actual}")]
    WrongEpoch { expected: u64, actual: u64 },
    #[error("log entry {log_index} does not end a validator epoch")]
    NotHandover { log_index: u64 },
    #[error("the handover in log entry {log_index} is not that of validator epoch {epoch}")]
    ConflictingHandover { epoch: u64, log_index: u64 },
}

/// Checks the log certificates of one validator epoch.
#[derive(Clone, Debug)]
pub struct CertificateVerifier {
    namespace: Vec<u8>,
    epoch: u64,
    /// Sorted by id. An id that is not a curve point has no key, and no valid signature.
    validators: Vec<(NodeId, Option<ed25519::PublicKey>)>,
}

impl CertificateVerifier {
    /// Creates a verifier for the `validators` of the genesis, in any order.
    pub fn new(network_id: NetworkId, validators: &[NodeId]) -> Self {
        let mut validators: Vec<_> = validators.iter().map(|id| (*id, id.to_public_key())).collect();
        validators.sort_by_key(|(id, _)| *id);
        validators.dedup_by_key(|(id, _)| *id);
        Self { namespace: [network_id.0.as_slice(), FINALIZE_SUFFIX].concat(), epoch: 0, validators }
    }

    /// Creates a verifier for the validators of `epoch`.
    pub fn for_epoch(network_id: NetworkId, epoch: &ValidatorEpoch) -> Self {
        Self { epoch: epoch.number, ..Self::new(network_id, &epoch.validators) }
    }

    /// Checks that `certificate`, an encoded [`LogCertificate`], finalizes the log entry with `header_hash`.
    pub fn verify(&self, header_hash: Hash, certificate: &[u8]) -> Result<(), CertificateError> {
        let LogCertificate { view, parent_view, signatures, epoch } = codec::decode(certificate)?;
        if epoch != self.epoch {
            return Err(CertificateError::WrongEpoch { expected: self.epoch, actual: epoch });
        }
        let validator_count = self.validators.len();
        let quorum = get_quorum(validator_count).max(1);
        if signatures.len() < quorum {
            return Err(SignatureError::BelowThreshold { expected: quorum, actual: signatures.len() }.into());
        }
        let message = encode_proposal(epoch, view, parent_view, header_hash);
        let (mut previous_index, mut votes) = (None, Vec::new());
        let refuse_signer = |signer| SignatureError::Invalid { signer, hash: header_hash };
        for (index, signature) in signatures {
            let validator = self.validators.get(usize::from(index)).filter(|_| previous_index < Some(index));
            let (signer, key) = validator.ok_or(CertificateError::SignerIndex { index, validator_count })?;
            let signature = ed25519::Signature::decode(Bytes::copy_from_slice(signature.as_slice())).ok();
            let (key, signature) = key.as_ref().zip(signature).ok_or_else(|| refuse_signer(*signer))?;
            votes.push((*signer, key, signature));
            previous_index = Some(index);
        }
        // As in `verify_signature_batch`, the coefficients depend on every signature, and single checks would agree.
        let seed = hash_value("certificate-batch", &(&self.namespace, header_hash, certificate));
        let is_valid = ed25519::PublicKey::verify_batch(
            &mut Transcript::new(seed.as_slice(), Version::V1).noise(b"coefficients"),
            &votes,
            |_, (_, public_key, signature)| BatchEntry {
                namespace: &self.namespace,
                message: &message,
                public_key: *public_key,
                signature,
            },
            &Sequential,
        );
        let invalid =
            votes.iter().find(|(_, key, signature)| !is_valid && !key.verify(&self.namespace, &message, signature));
        invalid.map_or(Ok(()), |&(signer, ..)| Err(refuse_signer(signer).into()))
    }

    /// Signs a certificate with the validators among `keys`, for tests and tools that run no consensus.
    pub fn sign_certificate(&self, keys: &[crate::NodeKey], view: u64, header_hash: Hash) -> Bytes {
        let parent_view = view.saturating_sub(1);
        let message = encode_proposal(self.epoch, view, parent_view, header_hash);
        let signatures = (0..=u16::MAX).zip(&self.validators).filter_map(|(index, (id, _))| {
            let key = keys.iter().find(|key| key.id() == *id)?.as_private_key();
            Some((index, B512::from_slice(&commonware_cryptography::Signer::sign(key, &self.namespace, &message))))
        });
        codec::encode(&LogCertificate { view, parent_view, signatures: signatures.collect(), epoch: self.epoch }).into()
    }
}

fn encode_proposal(epoch: u64, view: u64, parent_view: u64, header_hash: Hash) -> Vec<u8> {
    let mut message = Vec::new();
    for number in [epoch, view, parent_view] {
        UInt(number).write(&mut message);
    }
    message.extend_from_slice(header_hash.as_slice());
    message
}
