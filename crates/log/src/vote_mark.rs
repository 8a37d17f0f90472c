//! The newest votes that this key has sent, kept beside the key so that they outlive the data directory.
//!
//! The mark only detects a journal that is older than those votes. The journal itself is what prevents a second vote.

use std::io;
use std::sync::Arc;

use alloy_primitives::hex;
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{NetworkId, NodeId, codec};
use interlane_runtime::{File, Runtime};
use parking_lot::Mutex;

const FORMAT_VERSION: u8 = 1;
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

pub(crate) struct VoteMark {
    runtime: Runtime,
    file: Arc<dyn File>,
    votes: Mutex<Option<RecordedVotes>>,
}

impl VoteMark {
    /// Opens the mark of `node` in the network `network_id`.
    pub fn open(runtime: &Runtime, network_id: NetworkId, node: NodeId) -> io::Result<Self> {
        let name = format!("vote-mark-{}-{}", hex::encode(&network_id.0[..8]), hex::encode(&node.0[..8]));
        let file = runtime.open_key_directory()?.open_file(&name)?;
        // An unreadable mark counts as missing, which only delays voting.
        let votes = codec::decode_versioned(FORMAT_VERSION, &file.read_at(0, file.get_length()? as usize)?).ok();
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
        let (bytes, started_at) = (codec::encode_versioned(FORMAT_VERSION, &votes), self.runtime.now());
        // A mark that a power loss has rewound would accept the journal of a recent backup. The voter must wait, because
        // it also sends its vote inside certificates.
        self.runtime.block_in_place(|| self.file.write_at(0, &bytes).and_then(|()| self.file.sync()))?;
        metrics::histogram!("interlane_log_vote_mark_sync_seconds").record(self.runtime.now() - started_at);
        *recorded = Some(votes);
        Ok(())
    }
}
