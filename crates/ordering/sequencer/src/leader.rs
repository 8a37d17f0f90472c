//! Applies each base block to the sequencer's state, and signs slots while the sequencer leads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use interlane_follower::BaseView;
use interlane_primitives::limits::MAX_SLOT_BYTES;
use interlane_primitives::{Header, NodeId, Slot, SlotEntry, codec};
use interlane_wire::base::PostSlots;
use tracing::info;

use crate::slot_chain::{Selection, SlotChain};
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
    let first_head = sequencer.slot_chain.lock().head().clone();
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
    let (mut slot_chain, mut batcher) = (sequencer.slot_chain.lock(), sequencer.batcher.lock());
    batcher.remove_unusable_deliveries(&view);
    let (height, epoch) = (view.head().header.height, view.head().header.epoch);
    if epoch.id != slot_chain.head().epoch.id {
        info!(epoch = epoch.number, leader = %epoch.leader, height, "new epoch");
    }
    slot_chain.set_view(view, sequencer.runtime().now());

    // A commitment may have made room under a chain's cap.
    if batcher.has_transactions() {
        sequencer.batch_signal.notify_one();
    }

    let is_leader = epoch.leader == sequencer.network.node_id();
    // Slots are notifications, which a failed connection loses.
    if is_leader && height - epoch.last_active_height >= REPOST_BLOCKS {
        for slot in slot_chain.iter_pending_slots() {
            sequencer.network.broadcast(&sequencer.list_proposers(), &PostSlots(vec![slot.clone()]));
        }
    }
    metrics::gauge!("interlane_sequencer_is_leader").set(u8::from(is_leader));
    metrics::gauge!("interlane_sequencer_unordered_batches").set(slot_chain.count_unordered_batches() as f64);
    metrics::gauge!("interlane_sequencer_waiting_delivery_bytes").set(batcher.deliveries.waiting_bytes() as f64);
}

/// Returns whether the sequencer, which started at `first_head`, stays silent so that the others end its epoch.
///
/// A leader that is new or has restarted lacks the unordered certificates, and would order later nonces before them.
fn is_awaiting_replacement(sequencer: &Sequencer, first_head: &Header) -> bool {
    let slot_chain = sequencer.slot_chain.lock();
    let (head, can_be_outvoted) = (slot_chain.head(), slot_chain.view().registry().leaders().len() > 2);
    let has_restarted = first_head.slot_tip.number > 0
        && head.epoch.id == first_head.epoch.id
        && head.height < first_head.height + count_silence_blocks(sequencer) + VOTING_BLOCKS;
    can_be_outvoted && (has_restarted || slot_chain.has_new_leader_key())
}

fn sign_slot(sequencer: &Sequencer, allow_empty: bool) -> Option<Arc<Slot>> {
    // Without base blocks, pending slots would grow without bound.
    sequencer.get_readiness().ok()?;
    let (network, mut slot_chain) = (&sequencer.network, sequencer.slot_chain.lock());
    let (epoch, tip) = (slot_chain.head().epoch, slot_chain.get_tip());
    if epoch.leader != network.node_id() {
        return None;
    }
    let entries = pack_entries(sequencer, slot_chain.select_batches());
    if entries.is_empty() && !allow_empty {
        return None;
    }
    let timestamp_ms = estimate_base_time_ms(sequencer, &slot_chain).max(tip.timestamp_ms);
    let anchor = slot_chain.head().get_finalized();
    let slot = Arc::new(Slot::sign(network.key(), network.network_id(), epoch.id, &tip, timestamp_ms, anchor, entries));
    // A slot that the slot chain does not hold is never sent, or its number would be signed again.
    slot_chain.insert_slot(slot.clone(), sequencer.runtime().now()).then_some(slot)
}

/// Advances the head's timestamp by monotonic time, up to the earliest timestamp of the next block.
fn estimate_base_time_ms(sequencer: &Sequencer, slot_chain: &SlotChain) -> u64 {
    let (head_ms, interval_ms) = (slot_chain.head().timestamp_ms, sequencer.parameters().block_time_ms);
    let elapsed_ms = (sequencer.runtime().now() - slot_chain.view_received_at()).as_millis() as u64;
    head_ms + elapsed_ms.min(interval_ms - head_ms % interval_ms)
}

/// Returns the entries of `selection` that fit one slot, in order of arrival.
fn pack_entries(sequencer: &Sequencer, selection: Selection) -> Vec<SlotEntry> {
    let mut entries = Vec::new();
    for batches in Vec::from_iter(selection).chunk_by(|(left, _), (right, _)| left.0 == right.0) {
        let (pooled, batch_indexes) = (batches[0].1.clone(), batches.iter().map(|&((_, index), _)| index).collect());
        entries.push((SlotEntry { certificate: pooled.certificate.clone(), batch_indexes }, pooled));
    }
    let sizes = entries.iter().map(|(entry, pooled)| (pooled.get_uploader(), codec::get_encoded_length(entry)));
    let indexes = select_fitting_entries(sizes);
    if indexes.len() < entries.len() {
        sequencer.slot_signal.notify_one();
    }
    let take_entry = |index: usize| {
        let (entry, pooled) = &entries[index];
        if entry.batches().any(|batch| batch.min_anchor == 0) {
            sequencer.record_stage("slot", pooled.arrived_at);
        }
        entry.clone()
    };
    indexes.into_iter().map(take_entry).collect()
}

/// Takes the uploader and size of each entry, and returns the increasing indexes of those that fit one slot. They are a
/// prefix of each uploader's entries, and the uploaders get equal shares.
fn select_fitting_entries(sizes: impl Iterator<Item = (Option<NodeId>, usize)>) -> Vec<usize> {
    let (mut uploader_bytes, mut entries) = (BTreeMap::<_, usize>::new(), Vec::new());
    for (index, (uploader, byte_count)) in sizes.enumerate() {
        let total_bytes = uploader_bytes.entry(uploader).or_default();
        entries.push((*total_bytes, index, byte_count));
        *total_bytes += byte_count;
    }
    entries.sort_unstable();
    let subtract_entry = |remaining_bytes: &mut usize, (_, index, byte_count)| {
        *remaining_bytes = remaining_bytes.checked_sub(byte_count)?;
        Some(index)
    };
    let mut indexes = Vec::from_iter(entries.into_iter().scan(MAX_ENTRY_BYTES, subtract_entry));
    indexes.sort_unstable();
    indexes
}

fn publish_slot(sequencer: &Sequencer, slot: Arc<Slot>) {
    let inputs = slot.split_by_chain();
    sequencer.previews.publish_slot(&inputs);
    sequencer.network.broadcast(&sequencer.list_proposers(), &PostSlots(vec![slot.clone()]));
    peers::share_slot(sequencer, &slot, &inputs);
    metrics::counter!("interlane_sequencer_slots_total").increment(1);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_backlog_of_one_uploader_leaves_room_in_a_slot_for_another() {
        let (large, small) = ((None, 128 << 10), (Some(NodeId(Default::default())), 1 << 10));
        let sizes = [vec![large; 20], vec![small; 3]].concat();
        assert_eq!(select_fitting_entries(sizes.into_iter()), [0, 1, 2, 20, 21, 22]);
    }
}
