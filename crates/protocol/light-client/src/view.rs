//! A follower's verified copy of the canonical chain, limited to the chains that it follows.

use std::collections::VecDeque;
use std::sync::Arc;

use imbl::OrdMap;
use interlane_primitives::{
    BlockRef, Bytes, ChainIndex, ChainRecord, Hash, Hashable, Header, Height, Parameters, Registry,
};
use interlane_wire::base::{BaseUpdate, ChainFilter, ChainUpdate, SubscribeBase};

use crate::light_client::{list_chains, select_registry, verify_records};
use crate::{FinalizedState, VerificationError};

/// One verified base block, as far as it concerns the followed chains.
#[derive(Debug)]
pub struct BaseBlock {
    pub header: Header,
    pub hash: Hash,
    /// The log's certificate, which not every block has.
    pub certificate: Option<Bytes>,
    /// The registry after the block.
    pub registry: Arc<Registry>,
    /// The followed chains that the block changed, by increasing index.
    pub chains: Vec<ChainUpdate>,
}

impl BaseBlock {
    /// Returns the block's height and hash.
    pub fn to_ref(&self) -> BlockRef {
        BlockRef { height: self.header.height, hash: self.hash }
    }

    /// Returns what the block did to the chain at `index`.
    pub fn find_chain(&self, index: ChainIndex) -> Option<&ChainUpdate> {
        let position = self.chains.binary_search_by_key(&index, |update| update.chain.proof.index).ok()?;
        Some(&self.chains[position])
    }
}

/// The effects of one log entry.
#[derive(Clone, Debug)]
pub struct BaseEvent {
    /// The blocks that a reorg dropped, oldest first.
    pub dropped: Vec<Arc<BaseBlock>>,
    /// The new head.
    pub block: Arc<BaseBlock>,
    /// The blocks that became finalized, oldest first.
    pub finalized: Vec<Arc<BaseBlock>>,
}

/// The canonical chain from a finalized block to the head.
#[derive(Clone)]
pub struct BaseView {
    chains: ChainFilter,
    include_inputs: bool,
    /// The finalized block, then each unfinalized one.
    blocks: VecDeque<Arc<BaseBlock>>,
    /// Both maps are persistent, because a watcher clones the view after every block.
    finalized_records: OrdMap<ChainIndex, ChainRecord>,
    /// The hash and `chains_root` of each block that the view has seen and a proof may still cite.
    chains_roots: OrdMap<Height, (Hash, Hash)>,
    /// Those of the genesis.
    parameters: Parameters,
}

impl BaseView {
    /// Creates a view whose head is the finalized block `start`.
    pub fn new(start: FinalizedState, parameters: &Parameters, chains: ChainFilter, include_inputs: bool) -> Self {
        let (header, hash) = (start.header.header().clone(), start.header.block().hash);
        Self {
            chains,
            include_inputs,
            finalized_records: start.chains.into_iter().map(|chain| (chain.proof.index, chain.record)).collect(),
            chains_roots: OrdMap::unit(header.height, (hash, header.chains_root)),
            parameters: *parameters,
            blocks: [Arc::new(BaseBlock {
                header,
                hash,
                certificate: None,
                registry: start.registry,
                chains: Vec::new(),
            })]
            .into(),
        }
    }

    /// Returns the newest block.
    pub fn head(&self) -> &Arc<BaseBlock> {
        &self.blocks[self.blocks.len() - 1]
    }

    /// Returns the newest finalized block.
    pub fn finalized(&self) -> &Arc<BaseBlock> {
        &self.blocks[0]
    }

    /// Returns the unfinalized blocks, oldest first.
    pub fn iter_unfinalized(&self) -> impl DoubleEndedIterator<Item = &Arc<BaseBlock>> {
        self.blocks.range(1..)
    }

    /// Returns the registry at the head.
    pub fn registry(&self) -> &Arc<Registry> {
        &self.head().registry
    }

    /// Returns the record at the head of the followed chain at `index`.
    pub fn get_record(&self, index: ChainIndex) -> Option<&ChainRecord> {
        self.get_record_after(self.blocks.len(), index)
    }

    /// Returns the finalized record of the followed chain at `index`.
    pub fn get_finalized_record(&self, index: ChainIndex) -> Option<&ChainRecord> {
        self.finalized_records.get(&index)
    }

    /// Returns the `chains_root` of `block`, finalized or not, if it is canonical and not older than the view.
    pub fn get_chains_root(&self, block: BlockRef) -> Option<Hash> {
        self.chains_roots.get(&block.height).filter(|(hash, _)| *hash == block.hash).map(|&(_, root)| root)
    }

    /// Returns the subscription that continues this view on any branch.
    pub fn to_subscription(&self) -> SubscribeBase {
        SubscribeBase {
            start_height: self.finalized().header.height + 1,
            chains: self.chains.clone(),
            include_inputs: self.include_inputs,
        }
    }

    /// Appends a later log entry, whose header the caller has authenticated. An error changes nothing.
    pub fn apply(&mut self, update: BaseUpdate) -> Result<BaseEvent, VerificationError> {
        let BaseUpdate { header, certificate, chains, registry, .. } = update;
        let height = header.height;
        let parent_position = (self.blocks.iter().rposition(|block| block.hash == header.parent_hash))
            .filter(|_| header.log_index > self.head().header.log_index)
            .ok_or(VerificationError::BrokenLink { height })?;
        let parent = &self.blocks[parent_position];

        let registry = select_registry(&header, registry, &parent.header, &parent.registry)?;
        let expected = list_chains(&header, &self.chains).filter(|&index| header.changed_chains.contains(index));
        verify_records(&header, expected, chains.iter().map(|update| &update.chain))?;
        if let Some(update) = chains.iter().find(|update| !self.has_valid_inputs(parent_position + 1, update)) {
            return Err(VerificationError::WrongInputs { index: update.chain.proof.index, height });
        }

        let dropped: Vec<_> = self.blocks.drain(parent_position + 1..).collect();
        let block = Arc::new(BaseBlock { hash: header.compute_hash(), header, certificate, registry, chains });
        self.blocks.push_back(block.clone());
        for block in &dropped {
            self.chains_roots.remove(&block.header.height);
        }
        self.chains_roots.insert(height, (block.hash, block.header.chains_root));
        Ok(BaseEvent { dropped, finalized: self.finalize(block.header.finalized.height), block })
    }

    fn has_valid_inputs(&self, ancestor_count: usize, update: &ChainUpdate) -> bool {
        if !self.include_inputs {
            return update.inputs.is_empty();
        }
        let start_hash = (update.inputs.iter().rev()).try_fold(update.chain.record.input.hash, |hash, input| {
            (input.compute_hash() == hash).then_some(input.parent_hash)
        });
        let previous = self.get_record_after(ancestor_count, update.chain.proof.index);
        start_hash.is_some_and(|hash| previous.is_none_or(|record| record.input.hash == hash))
    }

    /// Returns a chain's record after the first `block_count` blocks of the view.
    fn get_record_after(&self, block_count: usize, index: ChainIndex) -> Option<&ChainRecord> {
        let update = self.blocks.range(1..block_count).rev().find_map(|block| block.find_chain(index));
        update.map(|update| &update.chain.record).or_else(|| self.get_finalized_record(index))
    }

    fn finalize(&mut self, height: Height) -> Vec<Arc<BaseBlock>> {
        let mut finalized = Vec::new();
        while self.finalized().header.height < height {
            self.blocks.pop_front();
            let block = self.finalized().clone();
            let records = block.chains.iter().map(|update| (update.chain.proof.index, update.chain.record));
            self.finalized_records.extend(records);
            let Parameters { proof_window, max_anchor_lag, .. } = self.parameters.get_effective(&block.header);
            let lowest_height = block.header.height.saturating_sub(proof_window.saturating_add(max_anchor_lag));
            while let Some(&(expired, _)) = self.chains_roots.get_min().filter(|(height, _)| *height < lowest_height) {
                self.chains_roots.remove(&expired);
            }
            finalized.push(block);
        }
        finalized
    }
}
