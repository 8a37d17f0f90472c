//! The block that a stored state belongs to.

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_execution::ChainState;
use interlane_primitives::Height;

/// A state that matches a finalized commitment.
#[derive(Clone)]
pub struct FinalizedBlock {
    pub state: ChainState,
    /// The base block that accepted the commitment, or 0 if that is unknown.
    pub commit_height: Height,
    /// No input after `state` is in a base block below this height.
    pub resume_height: Height,
}

impl FinalizedBlock {
    /// Describes block 0.
    pub fn from_genesis(state: ChainState) -> Self {
        Self { state, commit_height: 0, resume_height: 1 }
    }

    /// Returns all of the block that is not in its entries.
    pub fn to_head(&self) -> StoredHead {
        StoredHead {
            block_number: self.state.header().number,
            commit_height: self.commit_height,
            resume_height: self.resume_height,
            checkpoint: self.state.encode_checkpoint(),
        }
    }
}

/// A [`FinalizedBlock`] without its entries, on the disk and in a snapshot.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct StoredHead {
    pub block_number: u64,
    pub commit_height: Height,
    pub resume_height: Height,
    /// The result of [`ChainState::encode_checkpoint`].
    pub checkpoint: Vec<u8>,
}

impl StoredHead {
    pub(crate) fn to_block(&self, state: ChainState) -> FinalizedBlock {
        FinalizedBlock { state, commit_height: self.commit_height, resume_height: self.resume_height }
    }
}
