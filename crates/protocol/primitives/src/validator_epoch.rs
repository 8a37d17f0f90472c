//! The validator sets of a network, and the handovers by which each certifies its successor.

use std::sync::{Arc, RwLock, RwLockReadGuard};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Bytes, CertificateError, CertificateVerifier, Hash, Hashable, Header, LogCertificate, NetworkId, NodeId, codec,
};

/// The settings of consensus on which the validators of an epoch must agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, rename_all = "camelCase", deny_unknown_fields)]
pub struct ConsensusParameters {
    /// How many consecutive views one validator leads.
    pub term_length: u32,
    /// The longest round trip between two nodes, or 0 if it is not set.
    pub round_trip_ms: u32,
}

impl ConsensusParameters {
    /// The longest term.
    pub const MAX_TERM_LENGTH: u32 = 64;

    /// Returns the parameters for nodes that are up to `round_trip_ms` apart. A rotation in every view keeps up with
    /// `block_time_ms` only if that covers the round trip. Otherwise a term lasts for about three round trips.
    pub fn for_round_trip(round_trip_ms: u32, block_time_ms: u64) -> Self {
        let view_count = (3 * u64::from(round_trip_ms)).checked_div(block_time_ms).unwrap_or(0);
        let term_length = view_count.clamp(8, Self::MAX_TERM_LENGTH.into()) as u32;
        Self { term_length: if u64::from(round_trip_ms) > block_time_ms { term_length } else { 1 }, round_trip_ms }
    }
}

/// Returns the index, among the sorted validators of epoch `epoch_number`, of the one that proposes in `view`.
///
/// Each epoch starts one validator further, so that short epochs do not all have the same leaders.
pub fn get_proposer_index(epoch_number: u64, validator_count: u64, term_length: u64, view: u64) -> usize {
    (view.div_ceil(term_length).wrapping_add(epoch_number) % validator_count) as usize
}

impl Default for ConsensusParameters {
    fn default() -> Self {
        Self { term_length: 1, round_trip_ms: 0 }
    }
}

/// The validators that commit the log's entries from `first_log_index` up to the next handover.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct ValidatorEpoch {
    pub number: u64,
    pub first_log_index: u64,
    pub validators: Vec<NodeId>,
    pub parameters: ConsensusParameters,
}

impl Header {
    /// Returns the epoch that starts with the next log entry, if this entry is the last of its own.
    pub fn decode_next_epoch(&self) -> Option<ValidatorEpoch> {
        self.decode_added_fields().next_epoch
    }
}

/// The last header of an epoch, which names the next one, with the certificate of the outgoing validators.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handover {
    pub header: Header,
    pub certificate: Bytes,
}

struct KnownEpoch {
    epoch: Arc<ValidatorEpoch>,
    verifier: Arc<CertificateVerifier>,
    /// Absent for the epoch of the genesis.
    handover: Option<Handover>,
}

/// The epochs that an unbroken chain of handovers proves. It only grows, and clones share it.
#[derive(Clone)]
pub struct ValidatorEpochs {
    network_id: NetworkId,
    /// By number.
    epochs: Arc<RwLock<Vec<KnownEpoch>>>,
}

impl ValidatorEpochs {
    /// Creates a table that holds only `genesis_epoch`, whose number is 0.
    pub fn new(network_id: NetworkId, genesis_epoch: ValidatorEpoch) -> Self {
        let verifier = CertificateVerifier::for_epoch(network_id, &genesis_epoch).into();
        let known = KnownEpoch { epoch: genesis_epoch.into(), verifier, handover: None };
        Self { network_id, epochs: Arc::new(RwLock::new(vec![known])) }
    }

    fn read_epochs(&self) -> RwLockReadGuard<'_, Vec<KnownEpoch>> {
        self.epochs.read().expect("no writer panics")
    }

    /// Returns the epoch with the highest number.
    pub fn get_newest(&self) -> Arc<ValidatorEpoch> {
        self.read_epochs().last().expect("the epoch of the genesis is known").epoch.clone()
    }

    /// Returns epoch `number`, if it is known.
    pub fn get_epoch(&self, number: u64) -> Option<Arc<ValidatorEpoch>> {
        Some(self.read_epochs().get(usize::try_from(number).ok()?)?.epoch.clone())
    }

    /// Returns the newest known epoch that starts at or before `log_index`.
    pub fn find_epoch(&self, log_index: u64) -> Arc<ValidatorEpoch> {
        let epochs = self.read_epochs();
        epochs[epochs.partition_point(|known| known.epoch.first_log_index <= log_index).saturating_sub(1)].epoch.clone()
    }

    /// Returns up to `max_count` handovers, the first of which starts epoch `first_epoch`, or epoch 1 if that is 0.
    pub fn list_handovers(&self, first_epoch: u64, max_count: usize) -> Vec<Handover> {
        let (epochs, first_index) = (self.read_epochs(), usize::try_from(first_epoch).unwrap_or(usize::MAX));
        epochs.iter().skip(first_index).filter_map(|known| known.handover.clone()).take(max_count).collect()
    }

    /// Checks that a quorum of the epoch that `certificate` names has finalized `header_hash`, and returns that epoch's
    /// number. Retired validators can sign any hash, so whoever has the header calls [`Self::verify_header`].
    pub fn verify_certificate(&self, header_hash: Hash, certificate: &[u8]) -> Result<u64, CertificateError> {
        let LogCertificate { epoch, .. } = codec::decode(certificate)?;
        let index = usize::try_from(epoch).unwrap_or(usize::MAX);
        let verifier = self.read_epochs().get(index).map(|known| known.verifier.clone());
        verifier.ok_or(CertificateError::UnknownEpoch { epoch })?.verify(header_hash, certificate).map(|()| epoch)
    }

    /// Checks that the validators of the epoch of `header` have finalized it. If it ends that epoch, the next is added.
    pub fn verify_header(&self, header: &Header, certificate: &[u8]) -> Result<(), CertificateError> {
        let actual = self.verify_certificate(header.compute_hash(), certificate)?;
        let expected = self.find_epoch(header.log_index).number;
        if actual != expected {
            return Err(CertificateError::WrongEpoch { expected, actual });
        }
        let Some(next) = header.decode_next_epoch() else { return Ok(()) };
        let is_successor = next.number == actual + 1 && Some(next.first_log_index) == header.log_index.checked_add(1);
        let verifier = CertificateVerifier::for_epoch(self.network_id, &next).into();
        let mut epochs = self.epochs.write().expect("no writer panics");
        match epochs.get(actual as usize + 1) {
            Some(KnownEpoch { handover: Some(known), .. }) if known.header == *header => Ok(()),
            None if is_successor => {
                let handover = Handover { header: header.clone(), certificate: Bytes::copy_from_slice(certificate) };
                epochs.push(KnownEpoch { epoch: next.into(), verifier, handover: Some(handover) });
                Ok(())
            }
            _ => Err(CertificateError::ConflictingHandover { epoch: actual, log_index: header.log_index }),
        }
    }

    /// Adds the epoch that `handover` starts, unless it is known. Its predecessor must be known.
    pub fn add_handover(&self, Handover { header, certificate }: &Handover) -> Result<(), CertificateError> {
        match header.decode_next_epoch() {
            Some(_) => self.verify_header(header, certificate),
            None => Err(CertificateError::NotHandover { log_index: header.log_index }),
        }
    }
}

impl std::fmt::Debug for ValidatorEpochs {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ValidatorEpochs").field("newest", &self.get_newest()).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeKey;

    /// Each epoch has four keys of its own, and 10 entries.
    fn create_epoch(number: u64) -> (ValidatorEpoch, Vec<NodeKey>) {
        let keys = Vec::from_iter((1..=4).map(|index| NodeKey::from_secret([4 * number as u8 + index; 32])));
        let validators = keys.iter().map(NodeKey::id).collect();
        (ValidatorEpoch { number, first_log_index: 10 * number, validators, ..Default::default() }, keys)
    }

    fn certify_header(signing_epoch: u64, log_index: u64, next_epoch: Option<u64>) -> Handover {
        let mut header = Header { log_index, ..Header::default() };
        let next_epoch = next_epoch.map(|next| create_epoch(next).0);
        header.rules.added_fields = crate::AddedFields { next_epoch, ..Default::default() }.encode();
        let (epoch, keys) = create_epoch(signing_epoch);
        let verifier = CertificateVerifier::for_epoch(NetworkId::default(), &epoch);
        Handover { certificate: verifier.sign_certificate(&keys[..3], 1, header.compute_hash()), header }
    }

    #[test]
    fn a_header_needs_the_certificate_of_its_own_epoch() {
        let epochs = ValidatorEpochs::new(NetworkId::default(), create_epoch(0).0);
        let verify = |signing_epoch, log_index| {
            let Handover { header, certificate } = certify_header(signing_epoch, log_index, None);
            epochs.verify_header(&header, &certificate)
        };
        assert!(matches!(verify(1, 10), Err(CertificateError::UnknownEpoch { epoch: 1 })));
        epochs.add_handover(&certify_header(0, 9, Some(1))).unwrap();
        assert!(verify(0, 8).is_ok() && verify(1, 10).is_ok());
        assert!(matches!(verify(0, 10), Err(CertificateError::WrongEpoch { expected: 1, actual: 0 })));
        assert!(matches!(verify(1, 9), Err(CertificateError::WrongEpoch { expected: 0, actual: 1 })));
    }

    #[test]
    fn handovers_are_added_in_order_and_once() {
        let epochs = ValidatorEpochs::new(NetworkId::default(), create_epoch(0).0);
        let handovers = [certify_header(0, 9, Some(1)), certify_header(1, 19, Some(2))];
        let invalid = [&handovers[1], &certify_header(0, 19, Some(2)), &certify_header(0, 8, Some(1))];
        assert!(invalid.into_iter().all(|handover| epochs.add_handover(handover).is_err()));
        assert!(epochs.add_handover(&certify_header(0, 9, None)).is_err());
        [0, 1, 0].into_iter().for_each(|index| epochs.add_handover(&handovers[index]).unwrap());
        assert!(epochs.add_handover(&certify_header(0, 9, Some(2))).is_err());
        assert_eq!(epochs.list_handovers(0, usize::MAX), handovers);
        assert_eq!(epochs.list_handovers(2, usize::MAX), handovers[1..]);
        assert_eq!(*epochs.get_newest(), create_epoch(2).0);
    }
}
