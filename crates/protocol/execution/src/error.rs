//! Why a chain's state cannot be built or advanced. Invalid items of a block are skipped, and are none of these.

use interlane_channel::PeerIndexError;
use interlane_primitives::codec::DecodeError;
use interlane_primitives::{Address, AssetIndex, BlockRef, ChainGenesis, ChainId, Hash, Height, UnsupportedRules};

use crate::AllocationError;

/// Why a block could not be executed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExecutionError {
    #[error("input of block {number} has the wrong parent: expected input hash {expected}, actual {actual}")]
    WrongParent { number: u64, expected: Hash, actual: Hash },
    #[error("wrong number of prepared batches: expected {expected}, actual {actual}")]
    BatchCount { expected: usize, actual: usize },
    #[error("the finalized base header at height {0} is not available")]
    MissingHeader(Height),
    #[error("anchor {} at height {} is not the finalized block {expected}", actual.hash, actual.height)]
    WrongAnchor { expected: Hash, actual: BlockRef },
    #[error(
        "the registry is older than the anchor, which counts {chain_count} chains, {asset_count} assets and {fee_change_count} fee changes"
    )]
    StaleRegistry { chain_count: usize, asset_count: usize, fee_change_count: usize },
    #[error(transparent)]
    UnsupportedRules(#[from] UnsupportedRules),
    #[error("balances of asset {asset} changed by {actual}, but credits minus debits are {expected}")]
    SupplyMismatch { asset: AssetIndex, expected: i128, actual: i128 },
    #[error("the balance of {0} does not fit 128 bits")]
    BalanceOverflow(Address),
    #[error("the EVM failed: {0}")]
    Evm(String),
}

/// Why a chain's state at block 0 could not be built.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("chain {0} is not in the registry")]
    UnknownChain(ChainId),
    #[error(transparent)]
    Allocation(#[from] AllocationError),
    #[error("the allocation of chain {chain} does not match the genesis: expected {expected:?}, actual {actual:?}")]
    WrongAllocation { chain: ChainId, expected: Box<ChainGenesis>, actual: Box<ChainGenesis> },
}

/// Why stored or received state could not be loaded.
#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    PeerIndex(#[from] PeerIndexError),
    #[error("checkpoint is of another chain: expected {expected}, actual {actual}")]
    WrongChain { expected: ChainId, actual: ChainId },
    #[error("malformed state entry with a key of {key_length} bytes and a value of {value_length} bytes")]
    MalformedEntry { key_length: usize, value_length: usize },
    #[error("the entries lack the code with hash {0}")]
    MissingCode(Hash),
}
