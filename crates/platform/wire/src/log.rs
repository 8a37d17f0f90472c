//! What validators exchange to replicate the log. Each ignores these methods from any other peer.

use std::io::{self, Read, Write};
use std::num::NonZeroU64;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{Block, Bytes, Handover, Hash};

use crate::compression::CompressedField;

crate::define_methods! {
    150: ConsensusMessage => (),
    151: BlockMessage => (),
    152: BackfillMessage => (),
    153: GetHighestCertificate => Option<Bytes>,
    154: GetReceivedVotes => Vec<Bytes>; max_elements = MAX_RECEIVED_VOTES,
    155: GetLogEntries => Vec<LogEntry>; max_elements = MAX_LOG_ENTRIES,
    156: GetNewestFinalization => Option<(Hash, Bytes)>,
    157: GetHandovers => Vec<Handover>; max_elements = MAX_HANDOVERS,
    159: CompressedBlockMessage => (),
    160: HasIntactLog => bool,
}

/// Votes in one answer to [`GetReceivedVotes`].
pub const MAX_RECEIVED_VOTES: usize = 8;
/// Entries in one answer to [`GetLogEntries`].
pub const MAX_LOG_ENTRIES: usize = 256;
/// Handovers in one answer to [`GetHandovers`].
pub const MAX_HANDOVERS: usize = 64;

/// The number of a validator epoch, as the last field of a message. Epoch 0 has no bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EpochNumber(pub u64);

impl BorshSerialize for EpochNumber {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.0 == 0 { Ok(()) } else { self.0.serialize(writer) }
    }
}

impl BorshDeserialize for EpochNumber {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = Vec::new();
        reader.take(size_of::<u64>() as u64).read_to_end(&mut bytes)?;
        if bytes.is_empty() {
            Ok(Self(0))
        } else {
            borsh::from_slice(&bytes).map(|number: NonZeroU64| Self(number.get()))
        }
    }
}

/// Notification: a small message of simplex, in the library's encoding.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ConsensusMessage {
    Vote(Bytes),
    Certificate(Bytes),
    /// A request for a missed certificate, or its answer.
    Resolver(Bytes, EpochNumber),
}

/// Notification: a proposed block. It is a method of its own, so that it delays no vote.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BlockMessage(pub Bytes);

/// Notification: the bytes of a [`BlockMessage`], compressed, as it is sent between regions.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CompressedBlockMessage(pub CompressedField);

/// Notification: a request for a missed block, or its answer.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BackfillMessage(pub Bytes);

/// Call: the simplex certificate with the highest view that the validator knows. `None` in a new epoch.
///
/// A node refuses it unless it is a validator of that epoch and knows of no later one. The same holds for
/// [`GetReceivedVotes`].
///
/// The connection's session keys are fresh, so an old answer cannot be replayed.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetHighestCertificate(pub EpochNumber);

/// Call: the newest distinct votes that the validator has received from the caller.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetReceivedVotes(pub EpochNumber);

/// Call: what the validator holds at the first of these log indexes, in the same order.
///
/// The answer ends at a size limit, or before the first index that the validator has not reached.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetLogEntries {
    pub indexes: Vec<u64>,
    /// Otherwise the answer has only certificates.
    pub includes_blocks: bool,
}

/// The parts of a committed entry that a validator holds.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LogEntry {
    pub block: Option<Arc<Block>>,
    /// An encoded `LogCertificate`.
    pub certificate: Option<Bytes>,
}

/// Call: the header hash and the encoded `LogCertificate` of the node's newest committed entry.
///
/// The log's followers answer it too, to anyone.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetNewestFinalization;

/// Call: the first handovers from the one that starts validator epoch `first_epoch`. Every node answers it, to anyone.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetHandovers {
    pub first_epoch: u64,
}

/// Call: whether the validator holds the log, knows of no damage to its data, and is not being rebuilt.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct HasIntactLog;

#[cfg(test)]
mod tests {
    use interlane_primitives::codec;

    use super::*;

    #[test]
    fn each_epoch_number_has_one_encoding() {
        for number in [0, 1, u64::MAX].map(EpochNumber) {
            assert_eq!(codec::decode::<EpochNumber>(&codec::encode(&number)).unwrap(), number);
        }
        assert!(codec::decode::<EpochNumber>(&[0; 8]).is_err());
    }
}
