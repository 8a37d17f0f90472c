//! The input of a chain's blocks, and the hash chain over it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BatchInfo, BlockRef, ChainId, Hash, Hashable, Item, SlotInput, Usage, codec};

/// Items for one chain that are posted in a base block, bypassing the sequencers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForcedBatch {
    pub chain: ChainId,
    /// Declared gas. Execution runs no item past it.
    pub gas: u64,
    pub items: Vec<Item>,
}

impl ForcedBatch {
    /// Returns the encoded size and declared gas of the items.
    pub fn compute_usage(&self) -> Usage {
        Usage { bytes: codec::get_encoded_length(&self.items) as u64, gas: self.gas }
    }
}

/// Where a block's items come from.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum InputContent {
    Batches(Vec<BatchInfo>),
    Forced(ForcedBatch),
}

impl InputContent {
    /// Returns what the block counts against the cap on uncommitted input.
    pub fn compute_charge(&self) -> Usage {
        match self {
            Self::Batches(batches) => {
                batches.iter().fold(Usage::default(), |total, batch| total.saturating_add(batch.usage.to_charge()))
            }
            Self::Forced(batch) => batch.compute_usage().to_charge(),
        }
    }
}

/// Everything that a block depends on, apart from its parent state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockInput {
    /// The block's number. The genesis is block 0.
    pub number: u64,
    /// The input hash of the previous block.
    pub parent_hash: Hash,
    pub timestamp_ms: u64,
    /// A finalized base block. It bounds the usable proofs, and its header says which chains and assets exist.
    pub anchor: BlockRef,
    pub content: InputContent,
}

impl Hashable for BlockInput {
    const DOMAIN: &'static str = "input";
}

impl BlockInput {
    /// Returns the cursor after this input.
    pub fn to_cursor(&self) -> InputCursor {
        InputCursor {
            number: self.number,
            hash: self.compute_hash(),
            timestamp_ms: self.timestamp_ms,
            anchor: self.anchor,
        }
    }
}

/// The end of a chain's input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InputCursor {
    pub number: u64,
    /// The input hash: a hash chain over the inputs of blocks 1 to `number`.
    pub hash: Hash,
    pub timestamp_ms: u64,
    pub anchor: BlockRef,
}

impl InputCursor {
    /// Appends a block and returns its input.
    ///
    /// A forced block can be ahead of the slot that follows it, so the chain keeps the later timestamp and anchor.
    pub fn advance(&mut self, timestamp_ms: u64, anchor: BlockRef, content: InputContent) -> BlockInput {
        let input = BlockInput {
            number: self.number + 1,
            parent_hash: self.hash,
            timestamp_ms: timestamp_ms.max(self.timestamp_ms),
            anchor: if anchor.height >= self.anchor.height { anchor } else { self.anchor },
            content,
        };
        *self = input.to_cursor();
        input
    }

    /// Appends the block that a slot makes, and returns its input.
    pub fn advance_by_slot(&mut self, slot: SlotInput) -> BlockInput {
        self.advance(slot.timestamp_ms, slot.anchor, InputContent::Batches(slot.batches))
    }
}
