//! Queues of transactions and deliveries, and the cutting of batches from them. Nothing here performs I/O.

use std::collections::BTreeMap;

use interlane_channel::{DeliveryPool, GasWindow};
use interlane_follower::BaseView;
use interlane_primitives::limits::{MAX_BATCH_BYTES, MAX_BATCH_GAS, MAX_DELIVERY_GAS};
use interlane_primitives::{BlockRef, ChainId, Height, Item, NodeId, Parameters, QueueId, Usage};
use interlane_runtime::Instant;
use interlane_wire::RequestError;
use interlane_wire::sequencer::{AdmittedTransaction, SignerHint};

use crate::Config;
use crate::duplicates::DuplicateFilter;
use crate::transaction_queue::{MAX_QUEUED, TransactionQueue};

/// What the items of one batch may use. The rest is left to the batch's own framing and to item tags.
const BATCH_BUDGET: Usage = Usage { bytes: MAX_BATCH_BYTES as u64 - 4096, gas: MAX_BATCH_GAS };
const MIN_BATCHES_PER_WINDOW: u64 = 4;
/// Counted for a shorter item of a call, which bounds the items that are processed under the batcher's lock.
const MIN_ITEM_BYTES: usize = 16;
/// A range is accepted again if it is unconsumed this long after three finality waits. A timeout that is too early
/// leaves a gap, which stops the queue until finality has caught up, while a lost range has other routes.
const DELIVERY_RETRY_MARGIN_MS: u64 = 2_000;

/// The items of one batch.
pub(crate) struct CutBatch {
    pub chain: ChainId,
    pub items: Vec<Item>,
    /// One for each transaction.
    pub signer_hints: Vec<Option<SignerHint>>,
    pub gas: u64,
    /// Above 0 exactly for deliveries. They have batches of their own, so no transaction waits for their finality.
    pub min_anchor: Height,
}

pub(crate) struct Batcher {
    parameters: Parameters,
    transactions: BTreeMap<ChainId, TransactionQueue>,
    duplicates: DuplicateFilter,
    /// When the first transaction since the last cut arrived.
    pub first_arrival: Option<Instant>,
    pub deliveries: DeliveryPool,
    /// The unfinalized header that each queue's last delivery waits for.
    awaited_headers: BTreeMap<QueueId, BlockRef>,
    /// The storage groups to which uploads fail. Their chains' senders are sent to another batcher.
    pub upload_errors: BTreeMap<u16, String>,
}

impl Batcher {
    pub fn new(parameters: Parameters, config: &Config) -> Self {
        Self {
            parameters,
            transactions: BTreeMap::new(),
            duplicates: DuplicateFilter::default(),
            first_arrival: None,
            deliveries: DeliveryPool::new(config.delivery_pool_bytes, compute_retry_timeout_ms(&parameters)),
            awaited_headers: BTreeMap::new(),
            upload_errors: BTreeMap::new(),
        }
    }

    /// Queues all of the `transactions` of `node` or none. Duplicates and those that no block could execute are left out.
    pub fn queue_transactions(
        &mut self,
        chain: ChainId,
        node: NodeId,
        transactions: Vec<AdmittedTransaction>,
        now: Instant,
    ) -> Result<(), RequestError> {
        let byte_count: u64 =
            transactions.iter().map(|transaction| transaction.raw.len().max(MIN_ITEM_BYTES) as u64).sum();
        if byte_count > MAX_QUEUED.bytes {
            let message = format!("transaction size in one call is {byte_count}, the maximum is {}", MAX_QUEUED.bytes);
            return Err(RequestError::Invalid(message));
        }
        let queue = self.transactions.entry(chain).or_default();
        let usage = queue.get_usage(node);
        if !usage.fits_within(MAX_QUEUED) {
            let message = format!("chain {chain} is behind its input: {usage:?} from node {node} waits for a batch");
            return Err(RequestError::Unavailable(message));
        }
        for transaction in transactions {
            if self.duplicates.insert_transaction(chain, &transaction.raw, now) {
                queue.push_transaction(node, transaction);
            } else {
                metrics::counter!("interlane_sequencer_duplicate_transactions_total").increment(1);
            }
        }
        self.first_arrival.get_or_insert(now);
        Ok(())
    }

    /// Cuts one batch of transactions for each chain that has any and passes `has_capacity`.
    pub fn cut_transactions(&mut self, has_capacity: impl Fn(ChainId) -> bool) -> Vec<CutBatch> {
        self.transactions.retain(|_, queue| !queue.is_empty());
        let cut_batch = |(&chain, queue): (&ChainId, &mut TransactionQueue)| {
            let (items, signer_hints, usage) = queue.take_transactions(BATCH_BUDGET);
            CutBatch { chain, items, signer_hints, gas: usage.gas, min_anchor: 0 }
        };
        self.transactions.iter_mut().filter(|(chain, _)| has_capacity(**chain)).map(cut_batch).collect()
    }

    /// Drops the deliveries that a reorg or the moving proof window has made useless.
    pub fn remove_unusable_deliveries(&mut self, view: &BaseView) {
        let (finalized, parameters) = (&view.finalized().header, &self.parameters);
        // A range in flight may already be consumed, and forgetting it would leave a gap before the next one.
        let lowest_height = finalized.height.saturating_sub(parameters.get_effective(finalized).proof_window);
        self.deliveries
            .retain_headers(|header| header.height >= lowest_height && view.get_chains_root(header).is_some());
        self.deliveries.retain_waiting(|header| has_usable_header(view, parameters, header));
    }

    pub fn has_transactions(&self) -> bool {
        self.transactions.values().any(|queue| !queue.is_empty())
    }

    /// Cuts, for each chain that has a window, one batch for each header that its deliveries wait for.
    ///
    /// `now_ms` is [`crate::slot_chain::SlotChain::retry_clock_ms`].
    pub fn cut_deliveries(
        &mut self,
        view: &BaseView,
        now_ms: u64,
        find_window: impl Fn(ChainId) -> Option<GasWindow>,
    ) -> Vec<CutBatch> {
        let is_usable = |header: BlockRef| view.get_chains_root(header).is_some();
        let finalized = view.finalized().to_ref();
        self.awaited_headers.retain(|_, header| *header > finalized && view.get_chains_root(*header).is_some());
        let mut batches = BTreeMap::new();
        for chain in self.deliveries.list_consumers() {
            let Some(window) = find_window(chain) else { continue };
            // Each block is committed as a whole, so a chain executes without pauses only if the window holds several.
            let gas = (window.size() / MIN_BATCHES_PER_WINDOW).clamp(MAX_DELIVERY_GAS, BATCH_BUDGET.gas);
            for delivery in self.deliveries.take(chain, Usage { gas, ..BATCH_BUDGET }, window, now_ms, is_usable) {
                // A delivery must not overtake its predecessor, whose range it continues.
                let awaited = self.awaited_headers.entry(delivery.queue()).or_insert(finalized);
                *awaited = delivery.header.max(*awaited);
                let empty =
                    CutBatch { chain, items: Vec::new(), signer_hints: Vec::new(), gas: 0, min_anchor: awaited.height };
                let batch = batches.entry((chain, awaited.height)).or_insert(empty);
                batch.gas += delivery.compute_declared_gas();
                batch.items.push(Item::Delivery(delivery));
            }
        }
        batches.into_values().collect()
    }
}

/// Returns the time after which a range that was cut counts as lost.
pub(crate) fn compute_retry_timeout_ms(parameters: &Parameters) -> u64 {
    // The timeout also confirms consumed ranges, which must happen while their headers are usable.
    (3 * parameters.finality_wait().as_millis() as u64 + DELIVERY_RETRY_MARGIN_MS)
        .min(parameters.proof_window.saturating_mul(parameters.block_time_ms) / 3)
}

/// Returns whether `header` is canonical, and will still be in the proof window when its batch is ordered.
pub(crate) fn has_usable_header(view: &BaseView, parameters: &Parameters, header: BlockRef) -> bool {
    let age = view.finalized().header.height.saturating_sub(header.height);
    age <= parameters.get_effective(&view.finalized().header).proof_window / 2 && view.get_chains_root(header).is_some()
}

#[cfg(test)]
mod tests {
    use interlane_primitives::Bytes;

    use super::*;

    #[test]
    fn empty_and_short_items_count_against_the_size_of_a_call() {
        let mut batcher = Batcher::new(Parameters::default(), &Config::default());
        for raw in [Bytes::new(), Bytes::from_static(&[0])] {
            let mut queue_items = |item_count| {
                let items = vec![AdmittedTransaction::from(raw.clone()); item_count];
                batcher.queue_transactions(ChainId(1), NodeId::default(), items, Instant::default())
            };
            assert_eq!(queue_items(131_072), Ok(()));
            assert!(matches!(queue_items(131_073), Err(RequestError::Invalid(_))));
        }
    }
}
