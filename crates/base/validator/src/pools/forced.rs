//! Items that bypass the sequencers: ledger transactions, the items that they pay for, and proved deliveries.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;

use interlane_channel::{DeliveryPool, GasWindow};
use interlane_execution::gas::RELEASE_CAP_GAS;
use interlane_execution::{ForcedItem, Transaction, TransactionError};
use interlane_primitives::limits::{
    DELIVERY_ENTRY_GAS, MAX_BODY_BYTES, MAX_DELIVERY_GAS, MAX_FORCED_BYTES, MAX_FORCED_GAS, MAX_MESSAGE_GAS,
};
use interlane_primitives::{
    BlockRef, Bytes, ChainId, ChainIndex, ForcedBatch, Height, Item, NodeId, QueueId, Usage, codec, find_fee_parameters,
};
use interlane_settlement::{BlockBuilder, Settlement};
use interlane_wire::RequestError;

use super::issuance::IssuanceTracker;
use super::posted_ranges::{PostedRanges, advance_count, is_committed};
use super::used_nonces::{SenderNonce, UsedNonces, compute_nonce_retention};
use crate::branch::{Branch, ForcedBlock, PostedItems};
use crate::chain::CommittedBlock;

/// The transactions that one validator's ledger node has admitted, and that force no item.
const MAX_LEDGER_BYTES: usize = 16 << 20;
/// Its transactions that force an item into one rollup. They wait for as long as that rollup does not commit.
const MAX_ROLLUP_BYTES: usize = 4 << 20;
/// Its transactions for all rollups. Past this, a rollup can still have one.
const MAX_ALL_ROLLUPS_BYTES: usize = 32 << 20;
const MAX_DELIVERY_POOL_BYTES: usize = 32 << 20;
/// All chains' forced items in one block.
const BLOCK_BYTES: u64 = MAX_BODY_BYTES as u64 / 4;
/// Deliveries are free, so they get at most half of a chain's forced batch, and half of [`BLOCK_BYTES`].
const DELIVERY_BUDGET: Usage = Usage { bytes: MAX_FORCED_BYTES as u64 / 2, gas: MAX_FORCED_GAS / 2 };
/// In a rollup's batch, free deliveries leave the gas of the largest paid item.
const ROLLUP_DELIVERY_GAS: u64 = RELEASE_CAP_GAS - MAX_DELIVERY_GAS;
/// Paid items leave their window without a commitment after this long, plus [`SLOWEST_EXECUTION_FACTOR`] times their
/// duration at the target. Their senders' ledger accounts would otherwise wait for a stopped rollup.
const COMMITMENT_TIMEOUT_MS: u64 = 5_000;
const SLOWEST_EXECUTION_FACTOR: u64 = 8;
/// The length prefix of a batch's items.
const EMPTY_BATCH_USAGE: Usage = Usage { bytes: 4, gas: 0 };

/// A transaction that a validator's ledger node has admitted.
pub(crate) struct LedgerTransaction {
    origin: NodeId,
    raw: Bytes,
    nonce: SenderNonce,
    gas_limit: u64,
    max_fee_per_gas: u128,
    pub forced: Option<ForcedItem>,
}

impl LedgerTransaction {
    pub fn new(origin: NodeId, transaction: Transaction) -> Result<Self, TransactionError> {
        let forced = transaction.validate_for_ledger()?;
        let Transaction { raw, sender, nonce, gas_limit, max_fee_per_gas, .. } = transaction;
        Ok(Self { origin, raw, nonce: (sender, nonce), gas_limit, max_fee_per_gas, forced })
    }

    /// A call that names no rollup reverts on the ledger, and forces nothing.
    fn find_forced_item(&self, settlement: &Settlement) -> Option<&ForcedItem> {
        let is_rollup = |chain| settlement.find_chain(chain).is_some_and(|index| index != ChainIndex::LEDGER);
        self.forced.as_ref().filter(|forced| is_rollup(forced.chain))
    }
}

/// The bytes that one origin has in the pool, by the rollup that they force an item into.
#[derive(Default)]
struct OriginQuota {
    target_bytes: BTreeMap<Option<ChainId>, usize>,
    all_rollups_bytes: usize,
}

impl OriginQuota {
    /// Returns `false`, and reserves nothing, if the quota of `target` is full.
    fn reserve_bytes(&mut self, target: Option<ChainId>, byte_count: usize) -> bool {
        let target_bytes = self.target_bytes.entry(target).or_default();
        let rollup_bytes = target.map_or(0, |_| byte_count);
        let has_capacity = *target_bytes + byte_count <= target.map_or(MAX_LEDGER_BYTES, |_| MAX_ROLLUP_BYTES)
            && (target.is_none() || *target_bytes == 0 || self.all_rollups_bytes + byte_count <= MAX_ALL_ROLLUPS_BYTES);
        if has_capacity {
            *target_bytes += byte_count;
            self.all_rollups_bytes += rollup_bytes;
        }
        has_capacity
    }

    fn release_bytes(&mut self, target: Option<ChainId>, byte_count: usize) {
        self.target_bytes.entry(target).and_modify(|target_bytes| *target_bytes -= byte_count);
        self.all_rollups_bytes -= target.map_or(0, |_| byte_count);
    }
}

pub(crate) struct ForcedPool {
    /// In order of arrival, which keeps each sender's nonces in order. Each has the target whose quota it uses.
    transactions: VecDeque<(LedgerTransaction, Option<ChainId>)>,
    /// The origin of each, the height at which that last submitted it, and its nonce.
    known_transactions: HashMap<Bytes, (NodeId, Height, SenderNonce)>,
    used_nonces: UsedNonces,
    quotas: BTreeMap<NodeId, OriginQuota>,
    /// Its consumed counts include `posted_ranges`. Proposals take from a copy, so it never has a range in flight.
    pub deliveries: DeliveryPool,
    pub posted_ranges: PostedRanges,
    /// The finalized blocks with paid items that are still in their rollups' windows.
    paid_blocks: Vec<(ChainId, ForcedBlock)>,
    /// The last base block that `paid_blocks` covers.
    finalized_height: Height,
    pub(super) issuance: IssuanceTracker,
}

impl Default for ForcedPool {
    fn default() -> Self {
        Self {
            transactions: VecDeque::new(),
            known_transactions: HashMap::new(),
            used_nonces: UsedNonces::default(),
            quotas: BTreeMap::new(),
            deliveries: DeliveryPool::new(MAX_DELIVERY_POOL_BYTES, u64::MAX),
            posted_ranges: PostedRanges::default(),
            paid_blocks: Vec::new(),
            finalized_height: 0,
            issuance: IssuanceTracker::default(),
        }
    }
}

impl ForcedPool {
    pub fn contains_transaction(&self, raw: &Bytes) -> bool {
        self.known_transactions.contains_key(raw)
    }

    /// Returns whether `raw` is pooled. If it came from `origin`, its timeout starts again at `height`.
    pub fn renew_transaction(&mut self, origin: NodeId, raw: &Bytes, height: Height) -> bool {
        let Some((first_origin, submitted_height, _)) = self.known_transactions.get_mut(raw) else { return false };
        if *first_origin == origin {
            *submitted_height = height;
        }
        true
    }

    /// Fails if the origin's quota for the transaction's target is full. The ledger node then submits it again.
    pub fn insert_transaction(
        &mut self,
        transaction: LedgerTransaction,
        head: &Settlement,
    ) -> Result<(), RequestError> {
        let height = head.header().height;
        if self.renew_transaction(transaction.origin, &transaction.raw, height) {
            return Ok(());
        }
        if transaction.forced.is_some() && self.used_nonces.contains(&transaction.nonce) {
            let (sender, nonce) = transaction.nonce;
            return Err(RequestError::Unavailable(format!(
                "a transaction of {sender} with nonce {nonce} was just ordered"
            )));
        }
        let target = transaction.find_forced_item(head).map(|forced| forced.chain);
        if !self.quotas.entry(transaction.origin).or_default().reserve_bytes(target, transaction.raw.len()) {
            let chain = target.unwrap_or(head.registry().chains[0].id);
            return Err(RequestError::Unavailable(format!(
                "the pool of ledger transactions for chain {chain} is full"
            )));
        }
        self.known_transactions.insert(transaction.raw.clone(), (transaction.origin, height, transaction.nonce));
        self.transactions.push_back((transaction, target));
        Ok(())
    }

    /// Records that `queue` had `consumed_count` after its consumer's finalized block `block_number`.
    pub fn record_proved_count(&mut self, queue: QueueId, block_number: u64, consumed_count: u64) {
        let predicted_count = self.posted_ranges.apply_proof(queue, block_number, consumed_count);
        self.deliveries.replace_consumed_count(queue, predicted_count, 0);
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
        if self.issuance.needs_ledger_block(&parent.settlement) {
            selection.require_block(parent.settlement.registry().chains[0].id);
        }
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
            let (window_gas, max_gas) = compute_delivery_gas(&parent.settlement, consumer);
            let budget = Usage { bytes, gas: capacity.gas.min(max_gas) };
            for delivery in deliveries.take(consumer, budget, GasWindow::new(window_gas), 0, is_usable) {
                let gas = delivery.compute_declared_gas();
                selection.add_item(consumer, Item::Delivery(delivery), gas);
            }
        }
    }

    /// A transaction and the item that it pays for go into the same block, or neither does. Only the first
    /// transaction with a nonce can pay, so a later one forces nothing.
    ///
    /// Each origin stops once it has used an equal share of the ledger's capacity, or of a rollup's gas window, so a
    /// faulty validator cannot starve the others.
    fn select_transactions(&self, selection: &mut Selection, parent: &Branch) {
        let ledger = parent.settlement.registry().chains[0].id;
        let posted: HashSet<_> = parent.posted.iter().flat_map(|items| &items.ledger_transactions).collect();
        let transactions = self.transactions.iter().map(|(transaction, _)| transaction);
        let mut used_nonces: HashSet<_> =
            posted.iter().filter_map(|&raw| Some(self.known_transactions.get(raw)?.2)).collect();
        used_nonces.extend(parent.posted.iter().flat_map(|items| &items.unpooled_nonces));
        // Comparing the nonce first saves hashing every waiting transaction for each block.
        let is_posted = |transaction: &LedgerTransaction| {
            used_nonces.contains(&transaction.nonce) && posted.contains(&transaction.raw)
        };
        // What waits for a stopped rollup earns its origin no share.
        let pending: Vec<_> = transactions
            .filter(|transaction| selection.has_target_capacity(transaction) && !is_posted(transaction))
            .collect();
        let mut origin_usages: BTreeMap<_, _> =
            pending.iter().map(|transaction| (transaction.origin, Usage::default())).collect();
        let (capacity, origin_count) = (selection.get_capacity(ledger), origin_usages.len().max(1) as u64);
        let share = Usage { bytes: capacity.bytes / origin_count, gas: capacity.gas / origin_count };
        let mut allowances = BTreeMap::<(ChainId, NodeId), u64>::new();
        let mut window_shares = BTreeMap::<ChainId, u64>::new();
        let base_fee = compute_ledger_base_fee(&parent.settlement);
        for transaction in pending {
            let is_unpaid =
                || transaction.max_fee_per_gas < base_fee.into() || used_nonces.contains(&transaction.nonce);
            if transaction.forced.is_some() && is_unpaid() {
                continue;
            }
            let origin_usage = origin_usages.entry(transaction.origin).or_default();
            if !origin_usage.fits_within(share) || !selection.has_target_capacity(transaction) {
                continue;
            }
            let item = Item::Transaction(transaction.raw.clone());
            let forced = transaction.find_forced_item(&parent.settlement);
            let forced_usage = forced.map(|forced| measure_item(&forced.item, forced.declared_gas)).unwrap_or_default();
            let usage = measure_item(&item, transaction.gas_limit).saturating_add(Usage { gas: 0, ..forced_usage });
            if !usage.fits_within(selection.get_capacity(ledger)) {
                break;
            }
            if let Some(forced) = forced {
                let window_share = *window_shares.entry(forced.chain).or_insert_with(|| {
                    let window_gas = self.compute_paid_gas(parent, forced.chain);
                    window_gas.min(selection.get_capacity(forced.chain).gas).div_ceil(origin_count)
                });
                let allowance = allowances.entry((forced.chain, transaction.origin)).or_insert(window_share);
                if *allowance == 0 {
                    continue;
                }
                *allowance = allowance.saturating_sub(forced.declared_gas);
                selection.add_item(forced.chain, forced.item.clone(), forced.declared_gas);
            }
            selection.add_item(ledger, item, transaction.gas_limit);
            used_nonces.insert(transaction.nonce);
            *origin_usage = origin_usage.saturating_add(usage);
        }
    }

    /// Returns the unused gas of the window for paid items of `rollup` after `parent`. An origin's last item may exceed it.
    ///
    /// Only uncommitted paid items fill the window, so neither a leader nor a backlog of messages can close it.
    fn compute_paid_gas(&self, parent: &Branch, rollup: ChainId) -> u64 {
        let settlement = &parent.settlement;
        let unfinalized = parent.posted.iter().filter(|items| items.height > self.finalized_height);
        let finalized = self.paid_blocks.iter().filter(|(chain, _)| *chain == rollup).map(|(_, block)| block);
        let blocks = finalized.chain(unfinalized.filter_map(|items| items.blocks.get(&rollup)));
        let uncommitted = blocks.filter(|block| is_in_window(settlement, rollup, block));
        let fees = settlement.registry().rules.get_fee_parameters(rollup);
        let window_gas = GasWindow::compute_size(settlement.parameters(), &fees).div_ceil(2);
        window_gas.saturating_sub(uncommitted.map(|block| block.paid_gas).sum())
    }

    /// Removes the items of the newly finalized `blocks`, those whose header or submission has left the proof window,
    /// and the forcing calls that can no longer pay.
    pub fn remove_finalized(&mut self, blocks: &[Arc<CommittedBlock>], head: &Branch) {
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return };
        let heights = first.header.height..=last.header.height;
        for items in head.posted.iter().filter(|items| heights.contains(&items.height)) {
            consume_ranges(&mut self.deliveries, items);
            for (queue, range) in &items.ranges {
                self.posted_ranges.insert_range(*queue, items.blocks[&queue.consumer].number, range.clone());
            }
            self.paid_blocks.extend(items.blocks.iter().map(|(&chain, &block)| (chain, block)));
            let pooled = items.ledger_transactions.iter().filter_map(|raw| self.known_transactions.get(raw));
            for nonce in pooled.map(|(.., nonce)| nonce).chain(&items.unpooled_nonces) {
                self.used_nonces.insert(*nonce, items.height);
            }
            self.remove_transactions(|transaction, used_nonces| {
                used_nonces.contains(&transaction.nonce) && items.ledger_transactions.contains(&transaction.raw)
            });
        }
        self.finalized_height = last.header.height;
        self.paid_blocks.retain(|(chain, block)| block.paid_gas > 0 && is_in_window(&head.settlement, *chain, block));
        let lowest_height = last.header.height.saturating_sub(head.settlement.parameters().proof_window);
        self.deliveries.retain_headers(|header| header.height >= lowest_height);
        // A ledger node keeps submitting what can still pay. An item whose transaction cannot would be forced for free.
        let expired = self.known_transactions.iter().filter(|(_, (_, height, _))| *height < lowest_height);
        let expired: HashSet<_> = expired.map(|(raw, _)| raw.clone()).collect();
        let base_fee = compute_ledger_base_fee(&head.settlement);
        // A posted call stays, because it identifies its nonce as used.
        let is_posted = |raw| head.posted.iter().any(|items| items.ledger_transactions.contains(&raw));
        self.remove_transactions(|LedgerTransaction { raw, nonce, max_fee_per_gas, forced, .. }, used_nonces| {
            let is_unpaid = || *max_fee_per_gas < base_fee.into() || used_nonces.contains(nonce);
            expired.contains(raw) || (forced.is_some() && is_unpaid() && !is_posted(raw.clone()))
        });
        let retained_count = compute_nonce_retention(&head.settlement);
        self.used_nonces.remove_before(last.header.height.saturating_sub(retained_count));
    }

    fn remove_transactions(&mut self, is_selected: impl Fn(&LedgerTransaction, &UsedNonces) -> bool) {
        self.transactions.retain(|(transaction @ LedgerTransaction { origin, raw, .. }, target)| {
            let is_removed = is_selected(transaction, &self.used_nonces);
            if is_removed {
                self.known_transactions.remove(raw);
                self.quotas.entry(*origin).or_default().release_bytes(*target, raw.len());
            }
            !is_removed
        });
    }
}

/// Returns whether the paid items of `block` still count against the gas window of `rollup`.
fn is_in_window(settlement: &Settlement, rollup: ChainId, block: &ForcedBlock) -> bool {
    let target = settlement.registry().rules.get_fee_parameters(rollup).target_gas_per_second;
    let timeout_ms = COMMITMENT_TIMEOUT_MS + SLOWEST_EXECUTION_FACTOR * block.paid_gas * 1000 / target;
    let age_ms = settlement.header().timestamp_ms.saturating_sub(block.timestamp_ms);
    age_ms < timeout_ms + settlement.parameters().finality_wait().as_millis() as u64
        && !is_committed(settlement, rollup, block.number)
}

/// Returns the base fee that follows from the ledger's latest commitment. Its uncommitted blocks can only raise it.
fn compute_ledger_base_fee(settlement: &Settlement) -> u64 {
    let (header, registry) = (settlement.header(), settlement.registry());
    let drain_time = header.rules.drain_times_ms.first().filter(|(index, _)| *index == ChainIndex::LEDGER);
    let fees =
        find_fee_parameters(registry.rules.get_fee_changes_at(header.finalized.height), Some(registry.chains[0].id));
    fees.compute_base_fee(drain_time.map_or(0, |&(_, time_ms)| time_ms), settlement.get_next_interval_ms())
}

/// Returns the gas of deliveries that `consumer` can execute soon, and the most by which single entries may raise it.
///
/// A chain that is full with other input still takes a quarter of its target.
fn compute_delivery_gas(settlement: &Settlement, consumer: ChainId) -> (u64, u64) {
    let (parameters, fees) = (settlement.parameters(), settlement.registry().rules.get_fee_parameters(consumer));
    let record = settlement.find_chain(consumer).and_then(|index| settlement.get_record(index));
    let uncommitted_gas = record.map_or(0, |record| record.uncommitted.gas);
    let reserved_gas = fees.target_gas_per_second.saturating_mul(parameters.block_time_ms).div_ceil(4 * 1000);
    let gas = GasWindow::compute_size(parameters, &fees).saturating_sub(uncommitted_gas).max(reserved_gas);
    let max_gas = if uncommitted_gas == 0 { u64::MAX } else { gas.max(MAX_MESSAGE_GAS + DELIVERY_ENTRY_GAS) };
    let is_ledger = settlement.find_chain(consumer) == Some(ChainIndex::LEDGER);
    let budget_gas = if is_ledger { DELIVERY_BUDGET.gas } else { ROLLUP_DELIVERY_GAS };
    (gas.min(budget_gas), max_gas.min(budget_gas))
}

fn consume_ranges(deliveries: &mut DeliveryPool, items: &PostedItems) {
    for (queue, range) in &items.ranges {
        let predicted_count = advance_count(deliveries.get_consumed_count(*queue).unwrap_or(0), range);
        // An unknown count must stay unknown, so that it is requested.
        if predicted_count > 0 {
            deliveries.set_consumed_count(*queue, predicted_count, 0);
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
        let Some(index) = self.parent.find_chain(chain) else { return Usage::default() };
        let mut limit = self.builder.get_forced_capacity(index);
        // The ledger makes at most one release for each transaction or entry, and its batch holds too few for the cap.
        if index != ChainIndex::LEDGER {
            limit.gas = limit.gas.min(RELEASE_CAP_GAS);
        }
        let used = self.batches.get(&chain).map_or(EMPTY_BATCH_USAGE, |(_, usage)| *usage);
        let capacity = limit.saturating_sub(used);
        Usage { bytes: capacity.bytes.min(self.remaining_bytes), ..capacity }
    }

    /// Returns whether the item that `transaction` pays for, if any, fits the batch of its rollup.
    fn has_target_capacity(&self, transaction: &LedgerTransaction) -> bool {
        transaction.find_forced_item(self.parent).is_none_or(|forced| {
            measure_item(&forced.item, forced.declared_gas).fits_within(self.get_capacity(forced.chain))
        })
    }

    /// Gives `chain` a block if it has capacity. A batch cannot be empty, so it takes an item that execution ignores.
    fn require_block(&mut self, chain: ChainId) {
        let item = Item::Transaction(Bytes::new());
        if !self.batches.contains_key(&chain) && measure_item(&item, 0).fits_within(self.get_capacity(chain)) {
            self.add_item(chain, item, 0);
        }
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
