//! Verified pieces of the finalized log, whether they come from the network or from an archive.

use std::collections::HashMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_follower::{BaseBlock, FinalizedHeader, FinalizedState, LightClient, VerificationError};
use interlane_merkle::IndexTree;
use interlane_primitives::limits::MAX_CHAINS;
use interlane_primitives::{
    Batch, BatchInfo, BlockInput, Body, ChainIndex, ChainRecord, Hash, Hashable, Header, Height, Inclusion, IndexProof,
    InputContent, Registry,
};
use interlane_wire::base::ChainFilter;

/// A finalized base block, with the updates of all chains.
#[derive(Clone, Debug)]
pub struct FinalizedBlock {
    pub base: Arc<BaseBlock>,
    pub body: Body,
}

/// Consecutive finalized blocks, and by digest the batches that they order.
#[derive(Clone, Debug, Default)]
pub struct LogPage {
    pub blocks: Vec<FinalizedBlock>,
    pub batches: HashMap<Hash, Batch>,
}

/// A finalized block with the records of all chains. With them, a reader notices any input that a later block omits.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BaseState {
    pub header: Header,
    pub registry: Arc<Registry>,
    /// By chain index.
    pub records: Vec<ChainRecord>,
}

impl BaseState {
    /// Returns the state at height 0.
    pub fn from_genesis(light_client: &LightClient) -> Self {
        Self::from_finalized(light_client.get_genesis_state(&ChainFilter::All))
    }

    /// Converts `state`, which must have the record of every chain.
    pub fn from_finalized(state: FinalizedState) -> Self {
        let records = state.chains.into_iter().map(|chain| chain.record).collect();
        Self { header: state.header.header().clone(), registry: state.registry, records }
    }

    /// Returns the block's height.
    pub fn height(&self) -> Height {
        self.header.height
    }

    /// Moves to the state after `block`, which is the next one.
    pub fn apply_block(&mut self, block: &BaseBlock) {
        self.records.resize(block.header.chain_count.into(), ChainRecord::default());
        for update in &block.chains {
            self.records[usize::from(update.chain.proof.index.0)] = update.chain.record;
        }
        (self.header, self.registry) = (block.header.clone(), block.registry.clone());
    }

    /// Checks the registry and the records against the header.
    pub(crate) fn verify_contents(&self) -> Result<(), VerificationError> {
        let height = self.height();
        if self.registry.compute_hash() != self.header.registry_hash {
            return Err(VerificationError::WrongRegistry { height });
        }
        let leaves = self.iter_records().take(MAX_CHAINS).map(|(index, record)| (index, record.compute_hash()));
        if self.records.len() != usize::from(self.header.chain_count)
            || IndexTree::from_iter(leaves).root() != self.header.chains_root
        {
            return Err(VerificationError::WrongChains { height });
        }
        Ok(())
    }

    /// Returns the start of a view, which reads no proof.
    pub(crate) fn to_finalized(&self) -> FinalizedState {
        let to_inclusion = |(index, record)| Inclusion { record, proof: IndexProof { index, ..IndexProof::default() } };
        FinalizedState {
            header: FinalizedHeader::from_authenticated(self.header.clone()),
            registry: self.registry.clone(),
            chains: self.iter_records().map(to_inclusion).collect(),
        }
    }

    fn iter_records(&self) -> impl Iterator<Item = (ChainIndex, ChainRecord)> {
        (0..=u16::MAX).map(ChainIndex).zip(self.records.iter().copied())
    }
}

/// Returns the batches that `input` orders.
pub fn list_batches(input: &BlockInput) -> &[BatchInfo] {
    match &input.content {
        InputContent::Batches(batches) => batches,
        InputContent::Forced(_) => &[],
    }
}
