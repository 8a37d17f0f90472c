//! The state after a log entry that is committed or only proposed.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use interlane_channel::{ProvenDelivery, check_proof_window};
use interlane_execution::UnrecoveredTransaction;
use interlane_primitives::{Block, Bytes, ChainId, ForcedBatch, Height, Item, QueueId};
use interlane_runtime::Instant;
use interlane_settlement::{Settlement, Transition};
use interlane_wire::base::ChainUpdate;

use crate::paid_items::list_paid_items;
use crate::pools::{SenderNonce, compute_nonce_retention};
use crate::validator::Validator;

/// Each recovery delays a vote, and a faulty proposer can fill a block with transactions that no pool has.
const MAX_RECOVERED_TRANSACTIONS: usize = 64;

/// The forced items of one block, which the settlement state does not remember.
pub(crate) struct PostedItems {
    pub height: Height,
    pub ledger_transactions: HashSet<Bytes>,
    /// The nonces of those that the pool did not have.
    pub unpooled_nonces: Vec<SenderNonce>,
    /// The ranges that are consumed if they continue their queues, in execution order.
    pub ranges: Vec<(QueueId, Range<u64>)>,
    /// The block that each forced batch makes. It has every consumer in `ranges`.
    pub blocks: BTreeMap<ChainId, ForcedBlock>,
}

#[derive(Clone, Copy)]
pub(crate) struct ForcedBlock {
    pub number: u64,
    pub timestamp_ms: u64,
    /// The declared gas of the items that ledger transactions pay for.
    pub paid_gas: u64,
}

/// The end of one branch of the log.
pub(crate) struct Branch {
    pub settlement: Settlement,
    /// What the last block did to each chain that it changed.
    pub chains: Arc<Vec<ChainUpdate>>,
    pub has_new_registry: bool,
    /// Covers at least the blocks of this branch whose items are still in the pools, oldest first.
    pub posted: Vec<Arc<PostedItems>>,
    pub applied_at: Instant,
}

impl Branch {
    /// Creates the branch that ends in a finalized block.
    pub fn from_snapshot(settlement: Settlement, now: Instant) -> Self {
        Self { settlement, chains: Arc::default(), has_new_registry: false, posted: Vec::new(), applied_at: now }
    }

    pub fn log_index(&self) -> u64 {
        self.settlement.header().log_index
    }
}

impl Validator {
    /// Returns the branch that `transition` makes of `parent`, and its last block.
    pub fn extend_branch(&self, parent: &Branch, transition: Transition) -> (Arc<Branch>, Block) {
        let Transition { block, settlement, mut inputs } = transition;
        let chains = block.header.changed_chains.iter().filter_map(|index| {
            Some(ChainUpdate {
                chain: settlement.prove_record(index)?,
                inputs: inputs.remove(&index).unwrap_or_default(),
            })
        });
        let pooled_heights = self.chain.read().finalized.header.height + 1..block.header.height;
        let mut posted = parent.posted.clone();
        posted.retain(|items| pooled_heights.contains(&items.height));
        if !block.body.forced.is_empty() {
            posted.push(Arc::new(self.collect_posted_items(&parent.settlement, &block, &settlement)));
        }
        let branch = Branch {
            chains: Arc::new(chains.collect()),
            has_new_registry: settlement.has_new_registry(),
            posted,
            applied_at: self.runtime().now(),
            settlement,
        };
        (Arc::new(branch), block)
    }

    /// `block` leads from `parent` to `settlement`.
    fn collect_posted_items(&self, parent: &Settlement, block: &Block, settlement: &Settlement) -> PostedItems {
        let has_rollup_batch = block.body.forced.iter().any(|batch| batch.chain != self.ledger_id());
        let version = parent.registry().rules.get_version_at(parent.header().finalized.height);
        let paid_items =
            has_rollup_batch.then(|| list_paid_items(&block.body.forced, &parent.registry().chains, version));
        let timestamp_ms = block.header.timestamp_ms;
        let describe_block = |batch: &ForcedBatch| {
            let number = settlement.get_record(settlement.find_chain(batch.chain)?)?.input.number;
            let items = paid_items.iter().filter_map(|items| items.get(&batch.chain)).flatten();
            Some((
                batch.chain,
                ForcedBlock { number, timestamp_ms, paid_gas: items.map(|item| item.declared_gas).sum() },
            ))
        };
        let ledger_batch = block.body.forced.iter().find(|batch| batch.chain == self.ledger_id());
        let ledger_transactions =
            ledger_batch.into_iter().flat_map(|batch| &batch.items).filter_map(|item| match item {
                Item::Transaction(bytes) => Some(bytes),
                Item::Delivery(_) => None,
            });
        PostedItems {
            height: block.header.height,
            unpooled_nonces: self.recover_unpooled_nonces(parent, ledger_transactions.clone()),
            ledger_transactions: ledger_transactions.cloned().collect(),
            ranges: block.body.forced.iter().flat_map(|batch| self.list_valid_ranges(parent, batch)).collect(),
            blocks: block.body.forced.iter().filter_map(describe_block).collect(),
        }
    }

    /// Returns the nonces of the `transactions` of a child of `parent` whose broadcast has not reached the pool.
    fn recover_unpooled_nonces<'a>(
        &self,
        parent: &Settlement,
        transactions: impl Iterator<Item = &'a Bytes>,
    ) -> Vec<SenderNonce> {
        let age = self.log.get_tip_index().saturating_sub(parent.header().log_index);
        if age > compute_nonce_retention(parent) {
            return Vec::new();
        }
        let pool = self.pools.forced.lock();
        let unpooled = transactions.filter(|raw| !pool.contains_transaction(raw)).take(MAX_RECOVERED_TRANSACTIONS);
        let unpooled = Vec::from_iter(unpooled.cloned());
        drop(pool);
        let decoded = unpooled.into_iter().filter_map(|raw| UnrecoveredTransaction::decode(raw, self.ledger_id()).ok());
        let recovered = UnrecoveredTransaction::recover_all(decoded.collect()).flatten();
        recovered.map(|transaction| (transaction.sender, transaction.nonce)).collect()
    }

    /// Returns the ranges of the deliveries at the front of `batch` that have valid proofs and enough gas.
    ///
    /// The base layer accepts any forced bytes, so a lying proposer could otherwise make the others skip a range.
    fn list_valid_ranges(&self, parent: &Settlement, batch: &ForcedBatch) -> Vec<(QueueId, Range<u64>)> {
        let (anchor_height, proof_window) = (parent.header().finalized.height, parent.parameters().proof_window);
        let mut remaining_gas = batch.gas;
        let check_item = |item: &Item| {
            let Item::Delivery(delivery) = item else { return None };
            remaining_gas = remaining_gas.checked_sub(delivery.compute_declared_gas())?;
            check_proof_window(delivery.header.height, anchor_height, proof_window).ok()?;
            let header = self.get_header(delivery.header.height).ok()?;
            let proven = ProvenDelivery::new(parent.network_id(), delivery.clone()).ok()?;
            proven.check_header(header.hash, header.header.chains_root).ok()?;
            (delivery.queue().consumer == batch.chain).then(|| (delivery.queue(), delivery.start..delivery.end()))
        };
        batch.items.iter().map_while(check_item).collect()
    }
}
