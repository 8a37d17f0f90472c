//! Conversions between the library's finalizations and the [`LogCertificate`] that followers check.

use alloy_primitives::B512;
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::{self, Proposal};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::certificate::Signers;
use commonware_cryptography::ed25519;
use commonware_cryptography::sha256::Digest;
use commonware_utils::Participant;
use interlane_primitives::{Hash, LogCertificate, ValidatorEpochs, codec};

use crate::vote_mark::{VoteId, VoteKind};

pub(crate) type Scheme = commonware_consensus::simplex::scheme::ed25519::Scheme;
pub(crate) type Finalization = types::Finalization<Scheme, Digest>;
/// A notarization, nullification or finalization.
pub(crate) type Certificate = types::Certificate<Scheme, Digest>;

/// Identifies the votes of which the certificate consists.
impl From<&Certificate> for VoteId {
    fn from(certificate: &Certificate) -> Self {
        let kind = match certificate {
            Certificate::Notarization(_) => VoteKind::Notarize,
            Certificate::Nullification(_) => VoteKind::Nullify,
            Certificate::Finalization(_) => VoteKind::Finalize,
        };
        Self { view: certificate.view().get(), kind }
    }
}

/// Returns the encoded [`LogCertificate`] of a verified `finalization`.
pub(crate) fn encode_finalization(finalization: &Finalization) -> Bytes {
    let Finalization { proposal, certificate } = finalization;
    let signatures = certificate.signers.iter().zip(&certificate.signatures);
    let signatures = signatures
        .filter_map(|(signer, signature)| Some((signer.get().try_into().ok()?, B512::from_slice(signature.get()?))))
        .collect();
    codec::encode(&LogCertificate {
        view: proposal.round.view().get(),
        parent_view: proposal.parent.get(),
        signatures,
        epoch: proposal.round.epoch().get(),
    })
    .into()
}

/// Reverses [`encode_finalization`], without checking the signatures. Returns `None` for an unknown epoch too.
pub(crate) fn decode_finalization(header_hash: Hash, bytes: &[u8], epochs: &ValidatorEpochs) -> Option<Finalization> {
    let LogCertificate { view, parent_view, signatures, epoch } = codec::decode(bytes).ok()?;
    let signers = signatures.iter().map(|(index, _)| Participant::new((*index).into()));
    let signers = Signers::new(epochs.get_epoch(epoch)?.validators.len().try_into().ok()?, signers).ok()?;
    let signatures = signatures.iter().map(|(_, bytes)| Some(ed25519::Signature::decode(bytes.to_vec()).ok()?.into()));
    let round = Round::new(Epoch::new(epoch), View::new(view));
    Some(Finalization {
        proposal: Proposal::new(round, View::new(parent_view), header_hash.0.into()),
        certificate: ed25519::certificate::Certificate { signers, signatures: signatures.collect::<Option<_>>()? },
    })
}
