//! Applies each base block to the sequencer's state, and signs slots while the sequencer leads.

use std::sync::Arc;
use std::time::Duration;

use interlane_follower::BaseView;
use interlane_primitives::limits::MAX_SLOT_BYTES;
use interlane_primitives::{Header, Slot, SlotEntry, codec};
use interlane_wire::base::PostSlots;
use tracing::info;

use crate::batcher::has_usable_header;
use crate::order_book::{OrderBook, Selection};
use crate::watchdog::{HEARTBEAT_INTERVAL, Watchdog, count_silence_blocks};
use crate::{Sequencer, peers};

/// What the entries of a slot may use. The rest is left to its header.
const MAX_ENTRY_BYTES: usize = MAX_SLOT_BYTES - 1024;
/// Base blocks without a slot after which the leader posts its pending slots again.
const REPOST_BLOCKS: u64 = 2;
/// Base blocks from the end of the silence timeout until the votes have ended the epoch, with a margin.
const VOTING_BLOCKS: u64 = 3;

pub(crate) async fn run_ordering(sequencer: Arc<Sequencer>) {
    let (runtime, mut base) = (sequencer.runtime(), sequencer.base.clone());
    let first_head = sequencer.order_book.lock().head().clone();
    let mut watchdog = Watchdog::default();
    // Set while certificates wait for a slot.
    let mut slot_deadline = None;
    let mut heartbeat = runtime.sleep(HEARTBEAT_INTERVAL);
    loop {
        let wait_for_certificate = async {
            let deadline = match slot_deadline {
                Some(deadline) => deadline,
                None => {
                    sequencer.slot_signal.notified().await;
                    *slot_deadline.insert(runtime.now() + Duration::from_millis(sequencer.config.slot_interval_ms))
                }
            };
            runtime.sleep_until(deadline).await;
        };
        let allow_empty = tokio::select! {
            biased;
            view = base.wait_for_change() => {
                apply_view(&sequencer, view);
                watchdog.check_leader(&sequencer);
                true
            }
            () = &mut heartbeat => {
                heartbeat = runtime.sleep(HEARTBEAT_INTERVAL);
                watchdog.check_heartbeat(&sequencer);
                true
            }
            () = wait_for_certificate => false,
        };
        slot_deadline = None;
        if is_awaiting_replacement(&sequencer, &first_head) {
            continue;
        }
        // Each base block gets a slot at once: it carries the deliveries that the block has made final, and it shows
        // that an idle leader is running.
        if let Some(slot) = sign_slot(&sequencer, allow_empty) {
            publish_slot(&sequencer, slot);
        }
    }
}

fn apply_view(sequencer: &Sequencer, view: Arc<BaseView>) {
    sequencer.schedule.lock().record_block(view.head().header.timestamp_ms, sequencer.runtime().now());
    let (mut order_book, mut batcher) = (sequencer.order_book.lock(), sequencer.batcher.lock());
    batcher.deliveries.retain_headers(|header| has_usable_header(&view, sequencer.parameters(), header));
    let (height, epoch) = (view.head().header.height, view.head().header.epoch);
    if epoch.id != order_book.head().epoch.id {
        info!(epoch = epoch.number, leader = %epoch.leader, height, "new epoch");
    }
    order_book.set_view(view, sequencer.runtime().now());

    // A commitment may have made room under a chain's cap.
    if batcher.has_transactions() {
        sequencer.batch_signal.notify_one();
    }

    let is_leader = epoch.leader == sequencer.network.node_id();
    // Slots are notifications, which a failed connection loses.
    if is_leader && height - epoch.last_active_height >= REPOST_BLOCKS {
        for slot in order_book.iter_pending_slots() {
            sequencer.network.broadcast(&sequencer.genesis.validators, &PostSlots(vec![slot.clone()]));
        }
    }
    metrics::gauge!("interlane_sequencer_is_leader").set(u8::from(is_leader));
    metrics::gauge!("interlane_sequencer_unordered_batches").set(order_book.count_unordered_batches() as f64);
    metrics::gauge!("interlane_sequencer_waiting_delivery_bytes").set(batcher.deliveries.waiting_bytes() as f64);
}

/// Returns whether the sequencer, which started at `first_head`, stays silent so that the others end its epoch.
///
/// A leader that is new or has restarted lacks the unordered certificates, and would order later nonces before them.
fn is_awaiting_replacement(sequencer: &Sequencer, first_head: &Header) -> bool {
    let order_book = sequencer.order_book.lock();
    let (head, can_be_outvoted) = (order_book.head(), order_book.view().registry().leaders().len() > 2);
    let has_restarted = first_head.slot_tip.number > 0
        && head.epoch.id == first_head.epoch.id
        && head.height < first_head.height + count_silence_blocks(sequencer) + VOTING_BLOCKS;
    can_be_outvoted && (has_restarted || order_book.has_new_leader_key())
}

fn sign_slot(sequencer: &Sequencer, allow_empty: bool) -> Option<Arc<Slot>> {
    // Without base blocks, pending slots would grow without bound.
    sequencer.get_readiness().ok()?;
    let (network, mut order_book) = (&sequencer.network, sequencer.order_book.lock());
    let (epoch, tip) = (order_book.head().epoch, order_book.get_tip());
    if epoch.leader != network.node_id() {
        return None;
    }
    let entries = pack_entries(sequencer, order_book.select_batches());
    if entries.is_empty() && !allow_empty {
        return None;
    }
    let timestamp_ms = estimate_base_time_ms(sequencer, &order_book).max(tip.timestamp_ms);
    let anchor = order_book.head().get_finalized();
    let slot = Arc::new(Slot::sign(network.key(), network.network_id(), epoch.id, &tip, timestamp_ms, anchor, entries));
    // A slot that the order book does not hold is never sent, or its number would be signed again.
    order_book.insert_slot(slot.clone(), sequencer.runtime().now()).then_some(slot)
}

/// Advances the head's timestamp by monotonic time, up to the earliest timestamp of the next block.
fn estimate_base_time_ms(sequencer: &Sequencer, order_book: &OrderBook) -> u64 {
    let (head_ms, interval_ms) = (order_book.head().timestamp_ms, sequencer.parameters().block_time_ms);
    let elapsed_ms = (sequencer.runtime().now() - order_book.view_received_at()).as_millis() as u64;
    head_ms + elapsed_ms.min(interval_ms - head_ms % interval_ms)
}

/// Returns the longest prefix of `selection` that fits one slot.
fn pack_entries(sequencer: &Sequencer, selection: Selection) -> Vec<SlotEntry> {
    let (mut entries, mut byte_count) = (Vec::new(), 0);
    for batches in Vec::from_iter(selection).chunk_by(|(left, _), (right, _)| left.0 == right.0) {
        let pooled = &batches[0].1;
        let batch_indexes = batches.iter().map(|&((_, index), _)| index).collect();
        let entry = SlotEntry { certificate: pooled.certificate.clone(), batch_indexes };
        byte_count += codec::get_encoded_length(&entry);
        if byte_count > MAX_ENTRY_BYTES {
            sequencer.slot_signal.notify_one();
            break;
        }
        if entry.batches().any(|batch| batch.min_anchor == 0) {
            sequencer.record_stage("slot", pooled.arrived_at);
        }
        entries.push(entry);
    }
    entries
}

fn publish_slot(sequencer: &Sequencer, slot: Arc<Slot>) {
    let inputs = slot.split_by_chain();
    sequencer.previews.publish_slot(&inputs);
    sequencer.network.broadcast(&sequencer.genesis.validators, &PostSlots(vec![slot.clone()]));
    peers::share_slot(sequencer, &slot, &inputs);
    metrics::counter!("interlane_sequencer_slots_total").increment(1);
}
