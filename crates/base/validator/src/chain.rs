//! The newest part of the canonical chain, in the form that followers ask for.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use interlane_merkle::IndexTree;
use interlane_network::Encoded;
use interlane_primitives::{Bytes, ChainIndex, ChainRecord, Hash, Header, Height, HistoryTable, Registry};
use interlane_settlement::Settlement;
use interlane_wire::base::{BaseUpdate, ChainFilter, ChainUpdate, SubscribeBase};

use crate::branch::Branch;

/// Finalized blocks that stay in memory, so that a follower that resubscribes causes no disk read.
const RECENT_BLOCK_COUNT: u64 = 64;
/// Every validator snapshots the same heights, so that a joining one can compare their hashes.
pub(crate) const SNAPSHOT_INTERVAL: u64 = interlane_primitives::SETTLEMENT_SNAPSHOT_INTERVAL;

/// A block that the log has committed.
pub(crate) struct CommittedBlock {
    pub header: Header,
    pub hash: Hash,
    pub certificate: Option<Bytes>,
    /// Every changed chain, by increasing index.
    pub chains: Arc<Vec<ChainUpdate>>,
    /// Present if the block changed the registry.
    pub registry: Option<Arc<Registry>>,
    /// The state after the block, at multiples of [`SNAPSHOT_INTERVAL`]. It is not read back from the archive.
    pub snapshot: Option<Settlement>,
    /// The tree under the header's `chains_root`. It is not read back from the archive.
    pub chain_tree: IndexTree,
    /// The table after the block. It is not read back from the archive.
    pub history: Arc<HistoryTable>,
    /// The update with every record and no input, which all relayers and leading sequencers get at the head.
    pub shared_update: OnceLock<Encoded<BaseUpdate>>,
}

impl CommittedBlock {
    pub fn new(branch: &Branch, certificate: Option<Bytes>) -> Self {
        let settlement = &branch.settlement;
        Self {
            header: settlement.header().clone(),
            hash: settlement.head().hash,
            certificate,
            chains: branch.chains.clone(),
            registry: branch.has_new_registry.then(|| settlement.registry().clone()),
            snapshot: settlement.head().height.is_multiple_of(SNAPSHOT_INTERVAL).then(|| settlement.clone()),
            chain_tree: settlement.chain_tree().clone(),
            history: settlement.history().clone(),
            shared_update: OnceLock::new(),
        }
    }

    /// Returns the block as far as it concerns the subscription `request`.
    pub fn encode_update(&self, request: &SubscribeBase, is_head: bool) -> Encoded<BaseUpdate> {
        let encode = || {
            let chains = self.chains.iter().filter(|update| request.chains.contains(update.chain.proof.index));
            let chains = chains.map(|ChainUpdate { chain, inputs }| ChainUpdate {
                chain: chain.clone(),
                inputs: if request.include_inputs { inputs.clone() } else { Vec::new() },
            });
            let (header, certificate, registry) =
                (self.header.clone(), self.certificate.clone(), self.registry.clone());
            Encoded::new(&BaseUpdate { header, certificate, chains: chains.collect(), registry, is_head })
        };
        let is_shared = is_head && request.chains == ChainFilter::All && !request.include_inputs;
        if is_shared { self.shared_update.get_or_init(encode).clone() } else { encode() }
    }
}

/// The state after the newest finalized block.
#[derive(Clone)]
pub(crate) struct FinalizedState {
    pub header: Header,
    pub registry: Arc<Registry>,
    /// By chain index.
    pub records: Arc<Vec<ChainRecord>>,
    pub chain_tree: IndexTree,
    pub history: Arc<HistoryTable>,
}

impl FinalizedState {
    /// Returns the state after the head of `settlement`, which is known to be finalized.
    pub fn from_snapshot(settlement: &Settlement) -> Self {
        Self {
            header: settlement.header().clone(),
            registry: settlement.registry().clone(),
            records: Arc::new((0..).map_while(|index| settlement.get_record(ChainIndex(index)).copied()).collect()),
            chain_tree: settlement.chain_tree().clone(),
            history: settlement.history().clone(),
        }
    }

    fn apply_block(&mut self, block: &CommittedBlock) {
        self.header = block.header.clone();
        self.chain_tree = block.chain_tree.clone();
        self.history = block.history.clone();
        let records = Arc::make_mut(&mut self.records);
        records.resize(block.header.chain_count.into(), ChainRecord::default());
        for ChainUpdate { chain, .. } in block.chains.iter() {
            records[usize::from(chain.proof.index.0)] = chain.record;
        }
        if let Some(registry) = &block.registry {
            self.registry = registry.clone();
        }
    }
}

/// The head, the finalized state, and the blocks around them.
pub(crate) struct Chain {
    pub head: Arc<Branch>,
    pub finalized: FinalizedState,
    /// Consecutive canonical blocks that end in the head.
    blocks: VecDeque<Arc<CommittedBlock>>,
}

impl Chain {
    /// Creates a chain whose `head` is known to be finalized: the genesis, or a snapshot.
    pub fn new(head: Branch) -> Self {
        Self {
            finalized: FinalizedState::from_snapshot(&head.settlement),
            head: Arc::new(head),
            blocks: VecDeque::new(),
        }
    }

    /// Returns the canonical block at `height`, if it is in memory.
    pub fn get_block(&self, height: Height) -> Option<&Arc<CommittedBlock>> {
        self.blocks.get(usize::try_from(height.checked_sub(self.blocks.front()?.header.height)?).ok()?)
    }

    /// Makes `head`, the next log entry, the head. Returns the blocks that it finalizes.
    pub fn append_entry(&mut self, head: Arc<Branch>, certificate: Option<Bytes>) -> Vec<Arc<CommittedBlock>> {
        let block = Arc::new(CommittedBlock::new(&head, certificate));
        let heights = self.finalized.header.height + 1..=block.header.finalized.height;
        self.blocks.truncate(self.blocks.partition_point(|kept| kept.header.height < block.header.height));
        self.blocks.push_back(block);
        self.head = head;
        let finalized: Vec<_> = heights.filter_map(|height| self.get_block(height).cloned()).collect();
        finalized.iter().for_each(|block| self.finalized.apply_block(block));
        finalized
    }

    /// Frees the old blocks among those up to `archived_height`.
    pub fn evict_blocks(&mut self, archived_height: Height) {
        let is_evicted = |block: &Arc<CommittedBlock>| block.header.height + RECENT_BLOCK_COUNT <= archived_height;
        self.blocks.drain(..self.blocks.partition_point(is_evicted));
    }

    /// Returns the height of the first canonical block that the log committed after `sent`.
    pub fn find_next_height(&self, sent: &Header) -> Option<Height> {
        let index = self.blocks.partition_point(|block| block.header.log_index <= sent.log_index);
        // Only a block in memory shows where a reorg, if any, branched off.
        Some(self.blocks.get(index.checked_sub(1)?)?.header.height + 1)
    }
}
