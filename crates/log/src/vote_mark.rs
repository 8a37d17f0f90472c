//! The newest votes that this key has sent, kept beside the key so that they outlive the data directory.
//!
//! The mark only detects a journal that is older than those votes. The journal itself is what prevents a second vote.

use std::io;
use std::sync::Arc;

use alloy_primitives::hex;
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{NetworkId, NodeId, codec};
use interlane_runtime::{File, Runtime, decode_with_checksum, encode_with_checksum};
use parking_lot::Mutex;

/// The file holds two copies of the version, the votes and a checksum.
const FORMAT_VERSION: u8 = 2;
/// The file holds the version and the votes.
const UNCHECKED_FORMAT_VERSION: u8 = 1;
/// Nullify votes are sent repeatedly, so the vote sent last need not be the one journaled last.
const RECORDED_VOTE_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum VoteKind {
    /// Stands for any votes up to a view whose journal was lost.
    #[default]
    Unknown,
    Notarize,
    Nullify,
    Finalize,
}

/// Identifies a vote. The default is in view 0, the genesis, which every journal covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteId {
    pub view: u64,
    pub kind: VoteKind,
}

/// Newest first. The encoding has a fixed size below one sector, so overwriting it is atomic.
type RecordedVotes = [VoteId; RECORDED_VOTE_COUNT];

fn encode_votes(votes: &RecordedVotes) -> Vec<u8> {
    encode_with_checksum(&(FORMAT_VERSION, votes)).repeat(2)
}

fn decode_votes(bytes: &[u8]) -> Option<RecordedVotes> {
    let copy_length = encode_votes(&RecordedVotes::default()).len() / 2;
    let mut copies = bytes.chunks(copy_length).filter_map(decode_with_checksum::<(u8, RecordedVotes)>);
    let checked_votes = copies.find(|(version, _)| *version == FORMAT_VERSION).map(|(_, votes)| votes);
    checked_votes.or_else(|| codec::decode_versioned(UNCHECKED_FORMAT_VERSION, bytes).ok())
}

pub(crate) struct VoteMark {
    runtime: Runtime,
    file: Arc<dyn File>,
    votes: Mutex<Option<RecordedVotes>>,
}

impl VoteMark {
    /// Opens the mark of `node` in the network `network_id`.
    pub fn open(runtime: &Runtime, network_id: NetworkId, node: NodeId) -> io::Result<Self> {
        let name = format!("vote-mark-{}-{}", hex::encode(&network_id.0[..8]), hex::encode(&node.0[..8]));
        let directory = runtime.open_key_directory()?;
        let bytes = directory.read_file(&name)?.unwrap_or_default();
        // An unreadable mark counts as missing, which only delays voting.
        let votes = decode_votes(&bytes);
        if votes.is_none() && !bytes.is_empty() {
            tracing::warn!(path = %directory.path().join(&name).display(), "ignoring a corrupt vote mark");
        }
        // Overwriting the mark is atomic only if that keeps its length.
        let encoded = votes.as_ref().map(encode_votes).unwrap_or_default();
        if encoded != bytes {
            directory.write_file(&name, &encoded)?;
        }
        let file = directory.open_file(&name)?;
        Ok(Self { runtime: runtime.clone(), file, votes: Mutex::new(votes) })
    }

    /// Returns the recorded votes, or `None` if the mark is missing.
    pub fn get_votes(&self) -> Option<RecordedVotes> {
        *self.votes.lock()
    }

    /// Records `vote` durably. The caller sends the vote only if this succeeds.
    pub fn record_vote(&self, vote: VoteId) -> io::Result<()> {
        let mut recorded = self.votes.lock();
        if recorded.is_some_and(|votes| votes.contains(&vote)) {
            return Ok(());
        }
        let mut votes = recorded.unwrap_or_default();
        votes.rotate_right(1);
        votes[0] = vote;
        let (bytes, started_at) = (encode_votes(&votes), self.runtime.now());
        // A mark that a power loss has rewound would accept the journal of a recent backup. The voter must wait, because
        // it also sends its vote inside certificates.
        self.runtime.block_in_place(|| self.file.write_at(0, &bytes).and_then(|()| self.file.sync()))?;
        metrics::histogram!("interlane_log_vote_mark_sync_seconds").record(self.runtime.now() - started_at);
        *recorded = Some(votes);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOTES: RecordedVotes = [VoteId { view: 77, kind: VoteKind::Finalize }; RECORDED_VOTE_COUNT];

    #[test]
    fn a_flipped_bit_does_not_change_the_votes() {
        for bit_index in 0..8 * encode_votes(&VOTES).len() {
            let mut bytes = encode_votes(&VOTES);
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_eq!(decode_votes(&bytes), Some(VOTES), "bit {bit_index}");
        }
    }

    #[test]
    fn a_truncated_or_zeroed_mark_is_intact_or_missing() {
        let bytes = encode_votes(&VOTES);
        for length in 0..bytes.len() {
            assert_eq!(decode_votes(&bytes[..length]), (length >= bytes.len() / 2).then_some(VOTES), "length {length}");
        }
        assert_eq!(decode_votes(&vec![0; bytes.len()]), None);
    }

    #[test]
    fn reads_a_mark_without_a_checksum() {
        assert_eq!(decode_votes(&codec::encode_versioned(1, &VOTES)), Some(VOTES));
    }
}
