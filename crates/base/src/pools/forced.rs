//! Items that bypass the sequencers: ledger transactions, the items that they pay for, and proved deliveries.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;

use interlane_channel::DeliveryPool;
use interlane_execution::{ForcedItem, TransactionError, UnrecoveredTransaction};
use interlane_primitives::limits::{MAX_BODY_BYTES, MAX_FORCED_BYTES, MAX_FORCED_GAS};
use interlane_primitives::{Address, BlockRef, Bytes, ChainId, ForcedBatch, Item, NodeId, Usage, codec};
use interlane_settlement::{BlockBuilder, Settlement};

use crate::branch::{Branch, PostedItems};
use crate::chain::CommittedBlock;

/// The transactions that one validator's ledger node has admitted.
const MAX_ORIGIN_BYTES: usize = 16 << 20;
const MAX_DELIVERY_POOL_BYTES: usize = 32 << 20;
/// All chains' forced items in one block.
const BLOCK_BYTES: u64 = MAX_BODY_BYTES as u64 / 4;
/// Deliveries are free, so they get at most half of a chain's forced batch, and half of [`BLOCK_BYTES`].
const DELIVERY_BUDGET: Usage = Usage { bytes: MAX_FORCED_BYTES as u64 / 2, gas: MAX_FORCED_GAS / 2 };
/// The length prefix of a batch's items.
const EMPTY_BATCH_USAGE: Usage = Usage { bytes: 4, gas: 0 };

/// A transaction that a validator's ledger node has admitted.
pub(crate) struct LedgerTransaction {
    origin: NodeId,
    raw: Bytes,
    gas_limit: u64,
    pub forced: Option<ForcedItem>,
}

impl LedgerTransaction {
    /// Decodes `raw`. Ordering does not depend on the sender, so its recovery is left to the ledger's execution.
    pub fn decode(origin: NodeId, raw: Bytes, ledger: ChainId) -> Result<Self, TransactionError> {
        let transaction = UnrecoveredTransaction::decode(raw.clone(), ledger)?.with_sender(Address::ZERO);
        Ok(Self { origin, raw, gas_limit: transaction.gas_limit, forced: transaction.validate_for_ledger()? })
    }
}

pub(crate) struct ForcedPool {
    /// In order of arrival, which keeps each sender's nonces in order.
    transactions: VecDeque<LedgerTransaction>,
    known_transactions: HashSet<Bytes>,
    origin_bytes: BTreeMap<NodeId, usize>,
    /// Its consumed counts are finalized ones. Proposals take from a copy, so it never has a range in flight.
    pub deliveries: DeliveryPool,
}

impl Default for ForcedPool {
    fn default() -> Self {
        Self {
            transactions: VecDeque::new(),
            known_transactions: HashSet::new(),
            origin_bytes: BTreeMap::new(),
            deliveries: DeliveryPool::new(MAX_DELIVERY_POOL_BYTES, u64::MAX),
        }
    }
}

impl ForcedPool {
    /// Returns `false` if the origin's quota is full. The ledger node then submits the transaction again.
    pub fn insert_transaction(&mut self, transaction: LedgerTransaction) -> bool {
        let origin_bytes = self.origin_bytes.entry(transaction.origin).or_default();
        let has_capacity = *origin_bytes + transaction.raw.len() <= MAX_ORIGIN_BYTES;
        if has_capacity && self.known_transactions.insert(transaction.raw.clone()) {
            *origin_bytes += transaction.raw.len();
            self.transactions.push_back(transaction);
        }
        has_capacity
    }

    /// Adds what the branch `parent` has not posted.
    pub fn fill_block(&self, builder: &mut BlockBuilder, parent: &Branch) {
        let mut selection = Selection {
            builder,
            parent: &parent.settlement,
            batches: BTreeMap::new(),
            remaining_bytes: BLOCK_BYTES / 2,
        };
        self.select_deliveries(&mut selection, parent);
        selection.remaining_bytes += BLOCK_BYTES / 2;
        self.select_transactions(&mut selection, parent);
        for (batch, _) in selection.batches.into_values() {
            if let Err(error) = builder.add_forced(batch) {
                tracing::error!(%error, "forced items within the chain's capacity were refused");
            }
        }
    }

    fn select_deliveries(&self, selection: &mut Selection, parent: &Branch) {
        let mut consumers = self.deliveries.list_consumers();
        if consumers.is_empty() {
            return;
        }
        // The first chain and the first queue change with each block, so that a full budget starves none.
        let turn = u16::from_le_bytes([0, 1].map(|index| parent.settlement.head().hash[index])).into();
        let mut deliveries = self.deliveries.clone();
        deliveries.rotate_queues(turn);
        let first_index = turn % consumers.len();
        consumers.rotate_left(first_index);

        parent.posted.iter().for_each(|items| consume_ranges(&mut deliveries, items));
        let anchor = parent.settlement.header().get_finalized();
        let is_usable = |header: BlockRef| header.height < anchor.height || header == anchor;
        for consumer in consumers {
            let capacity = selection.get_capacity(consumer);
            // Each item has a tag byte that the pool does not count, and a delivery is longer than 512 bytes.
            let bytes = (capacity.bytes - capacity.bytes / 512).min(DELIVERY_BUDGET.bytes);
            let budget = Usage { bytes, gas: capacity.gas.min(DELIVERY_BUDGET.gas) };
            for delivery in deliveries.take(consumer, budget, 0, is_usable) {
                let gas = delivery.compute_declared_gas();
                selection.add_item(consumer, Item::Delivery(delivery), gas);
            }
        }
    }

    /// A transaction and the item that it pays for go into the same block, or neither does.
    ///
    /// Each origin stops once it has used an equal share of the capacity, so a faulty validator cannot starve the others.
    fn select_transactions(&self, selection: &mut Selection, parent: &Branch) {
        let ledger = parent.settlement.registry().chains[0].id;
        let posted: HashSet<_> = parent.posted.iter().flat_map(|items| &items.ledger_transactions).collect();
        let pending = self.transactions.iter().filter(|transaction| !posted.contains(&transaction.raw));
        let mut origin_usages: BTreeMap<_, _> =
            pending.clone().map(|transaction| (transaction.origin, Usage::default())).collect();
        let (capacity, origin_count) = (selection.get_capacity(ledger), origin_usages.len().max(1) as u64);
        let share = Usage { bytes: capacity.bytes / origin_count, gas: capacity.gas / origin_count };
        for transaction in pending {
            let origin_usage = origin_usages.entry(transaction.origin).or_default();
            if !origin_usage.fits_within(share) {
                continue;
            }
            let item = Item::Transaction(transaction.raw.clone());
            // A call that names no rollup reverts on the ledger, and forces nothing.
            let forced = (transaction.forced.as_ref())
                .filter(|forced| forced.chain != ledger && parent.settlement.find_chain(forced.chain).is_some());
            let forced_usage = forced.map(|forced| measure_item(&forced.item, forced.declared_gas)).unwrap_or_default();
            let usage = measure_item(&item, transaction.gas_limit).saturating_add(Usage { gas: 0, ..forced_usage });
            if !usage.fits_within(selection.get_capacity(ledger)) {
                break;
            }
            if let Some(forced) = forced {
                if !forced_usage.fits_within(selection.get_capacity(forced.chain)) {
                    continue;
                }
                selection.add_item(forced.chain, forced.item.clone(), forced.declared_gas);
            }
            selection.add_item(ledger, item, transaction.gas_limit);
            *origin_usage = origin_usage.saturating_add(usage);
        }
    }

    /// Removes the items of the newly finalized `blocks`, and the deliveries whose header has left the proof window.
    pub fn remove_finalized(&mut self, blocks: &[Arc<CommittedBlock>], head: &Branch) {
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return };
        let heights = first.header.height..=last.header.height;
        for items in head.posted.iter().filter(|items| heights.contains(&items.height)) {
            consume_ranges(&mut self.deliveries, items);
            self.transactions.retain(|LedgerTransaction { origin, raw, .. }| {
                let is_finalized = items.ledger_transactions.contains(raw);
                if is_finalized {
                    self.known_transactions.remove(raw);
                    self.origin_bytes.entry(*origin).and_modify(|byte_count| *byte_count -= raw.len());
                }
                !is_finalized
            });
        }
        let lowest_height = last.header.height.saturating_sub(head.settlement.parameters().proof_window);
        self.deliveries.retain_headers(|header| header.height >= lowest_height);
    }
}

fn consume_ranges(deliveries: &mut DeliveryPool, items: &PostedItems) {
    for (queue, range) in &items.ranges {
        if range.start <= deliveries.get_consumed_count(*queue).unwrap_or(0) {
            deliveries.set_consumed_count(*queue, range.end, 0);
        }
    }
}

fn measure_item(item: &Item, gas: u64) -> Usage {
    Usage { bytes: codec::get_encoded_length(item) as u64, gas }
}

/// The forced batches of one block, each with its usage so far.
struct Selection<'a> {
    builder: &'a BlockBuilder<'a>,
    parent: &'a Settlement,
    batches: BTreeMap<ChainId, (ForcedBatch, Usage)>,
    remaining_bytes: u64,
}

impl Selection<'_> {
    fn get_capacity(&self, chain: ChainId) -> Usage {
        let limit = self.parent.find_chain(chain).map(|index| self.builder.get_forced_capacity(index));
        let used = self.batches.get(&chain).map_or(EMPTY_BATCH_USAGE, |(_, usage)| *usage);
        let capacity = limit.unwrap_or_default().saturating_sub(used);
        Usage { bytes: capacity.bytes.min(self.remaining_bytes), ..capacity }
    }

    fn add_item(&mut self, chain: ChainId, item: Item, gas: u64) {
        let empty = (ForcedBatch { chain, gas: 0, items: Vec::new() }, EMPTY_BATCH_USAGE);
        let (batch, used) = self.batches.entry(chain).or_insert(empty);
        let usage = measure_item(&item, gas);
        *used = used.saturating_add(usage);
        self.remaining_bytes = self.remaining_bytes.saturating_sub(usage.bytes);
        batch.gas = used.gas;
        batch.items.push(item);
    }
}
