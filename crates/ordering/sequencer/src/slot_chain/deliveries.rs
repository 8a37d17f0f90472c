//! Follows this sequencer's batches of deliveries from their cutting until their chain has committed them.

use std::collections::BTreeMap;

use interlane_channel::GasWindow;
use interlane_follower::BaseView;
use interlane_primitives::{BatchInfo, ChainId, Hash, Height, Item, QueueId};

use super::SlotChain;
use crate::batcher::compute_retry_timeout_ms;
use crate::fair_shares::holds_deliveries;

struct PendingBatch {
    digest: Hash,
    /// The declared gas of each delivery.
    queue_gas: Vec<(QueueId, u64)>,
    min_anchor: Height,
    cut_at_ms: u64,
    slot_number: Option<u64>,
    /// The chain's newest block when the base layer was first seen to have the slot.
    block_number: Option<u64>,
}

/// The window bounds each chain's list.
#[derive(Default)]
pub(super) struct PendingDeliveries(BTreeMap<ChainId, Vec<PendingBatch>>);

impl PendingDeliveries {
    /// Records which slot of the modelled chain holds `batch`, if it is one of this sequencer's.
    pub fn set_slot(&mut self, batch: &BatchInfo, slot_number: Option<u64>) {
        let batches = holds_deliveries(batch).then(|| self.0.get_mut(&batch.chain)).flatten();
        for pending in batches.into_iter().flatten().filter(|pending| pending.digest == batch.digest) {
            (pending.slot_number, pending.block_number) = (slot_number, None);
        }
    }
}

impl SlotChain {
    /// Counts a newly cut batch of `items` against its chain's window.
    pub fn record_deliveries(&mut self, batch: &BatchInfo, items: &[Item]) {
        let get_gas = |item: &Item| match item {
            Item::Delivery(delivery) => Some((delivery.queue(), delivery.compute_declared_gas())),
            Item::Transaction(_) => None,
        };
        self.pending_deliveries.0.entry(batch.chain).or_default().push(PendingBatch {
            digest: batch.digest,
            queue_gas: items.iter().filter_map(get_gas).collect(),
            min_anchor: batch.min_anchor,
            cut_at_ms: self.retry_clock_ms,
            slot_number: None,
            block_number: None,
        });
    }

    /// Returns the window within which deliveries for `chain` may be cut, unless none may be.
    ///
    /// Other sequencers' batches do not count, because nothing shows that they hold what they declare.
    pub fn find_delivery_window(&self, chain: ChainId) -> Option<GasWindow> {
        self.has_delivery_capacity(chain).then(|| {
            let fees = self.view.registry().rules.get_fee_parameters(chain);
            let mut window = GasWindow::new(GasWindow::compute_size(&self.parameters, &fees));
            for batch in self.pending_deliveries.0.get(&chain).into_iter().flatten() {
                // Counting half of what waits for finality lets new messages flow as fast as a channel accepts them.
                let divisor = if batch.min_anchor > self.head().finalized.height { 2 } else { 1 };
                batch.queue_gas.iter().for_each(|&(queue, gas)| window.record_gas(queue, gas / divisor));
            }
            window
        })
    }

    /// Returns the clock by which cut deliveries time out.
    ///
    /// It stops while finality stalls, and does not jump at the end, because no delivery had any time in those blocks.
    pub fn retry_clock_ms(&self) -> u64 {
        self.retry_clock_ms
    }

    /// Advances that clock from the current view to `view`.
    pub(super) fn advance_retry_clock(&mut self, view: &BaseView) {
        let [finalized_count, added_count] = [BaseView::finalized, BaseView::head]
            .map(|get_block| get_block(view).header.height.saturating_sub(get_block(&self.view).header.height));
        self.retry_clock_ms += finalized_count.min(added_count) * self.parameters.block_time_ms;
    }

    /// Also removes the batches that were not ordered in time, whose ranges the delivery pool accepts again.
    pub(super) fn remove_committed_deliveries(&mut self) {
        let (view, parameters) = (&self.view, &self.genesis_parameters);
        let (now_ms, timeout_ms) = (self.retry_clock_ms, compute_retry_timeout_ms(parameters));
        self.pending_deliveries.0.retain(|chain, batches| {
            let Some(record) = self.chain_indexes.get(chain).and_then(|&index| view.get_record(index)) else {
                return false;
            };
            batches.retain_mut(|batch| match batch.slot_number {
                Some(number) if number <= view.head().header.slot_tip.number => {
                    let block_number = batch.block_number.get_or_insert(record.input.number);
                    (*block_number).min(record.input.number) > record.commitment.block_number
                }
                _ => now_ms.saturating_sub(batch.cut_at_ms) < timeout_ms,
            });
            !batches.is_empty()
        });
    }
}
