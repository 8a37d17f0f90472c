//! Tests of the merge of base inputs and previews.

use interlane_primitives::{BatchInfo, BlockRef, ChainId, Epoch, ForcedBatch, InputContent, SlotTip};

use super::*;

const EPOCH: Hash = Hash::repeat_byte(1);
const LEADER: NodeId = NodeId(Hash::repeat_byte(2));
const BATCHER: NodeId = NodeId(Hash::repeat_byte(3));

fn create_slot(slot_number: u64, digest_byte: u8) -> SlotInput {
    let usage = Usage { bytes: 100, gas: 21_000 };
    let batch = BatchInfo { chain: ChainId(1), digest: Hash::repeat_byte(digest_byte), usage, min_anchor: 0 };
    let anchor = BlockRef::default();
    SlotInput { slot_number, epoch_id: EPOCH, timestamp_ms: slot_number, anchor, batches: vec![batch] }
}

fn create_header(height: Height, slot_number: u64) -> Header {
    let epoch = Epoch { id: EPOCH, ..Epoch::default() };
    Header { height, epoch, slot_tip: SlotTip { number: slot_number, ..SlotTip::default() }, ..Header::default() }
}

fn create_chain(previews: &[SlotInput]) -> InputChain {
    let mut chain = InputChain::new(Parameters::default(), InputCursor::default());
    chain.apply_base_block(&create_header(1, 0), &[], Instant::default());
    for slot in previews {
        assert!(chain.add_preview(slot.clone(), BATCHER, false, Instant::default()));
    }
    chain
}

fn derive_inputs(slots: &[SlotInput]) -> (Vec<BlockInput>, InputCursor) {
    let mut cursor = InputCursor::default();
    (slots.iter().map(|slot| cursor.advance_by_slot(slot.clone())).collect(), cursor)
}

#[test]
fn previews_are_ordered_by_slot_number() {
    let chain = create_chain(&[create_slot(5, 2), create_slot(3, 1)]);
    assert_eq!(chain.get_tip(), derive_inputs(&[create_slot(3, 1), create_slot(5, 2)]).1);
    assert_eq!(chain.get_confirmed_tip(), InputCursor::default());
}

#[test]
fn base_input_replaces_a_preview_of_the_same_slot() {
    let mut chain = create_chain(&[create_slot(1, 1)]);
    assert!(chain.add_preview(create_slot(2, 2), LEADER, true, Instant::default()));
    chain.apply_base_block(&create_header(2, 1), &derive_inputs(&[create_slot(1, 9)]).0, Instant::default());
    assert_eq!(chain.get_tip(), derive_inputs(&[create_slot(1, 9), create_slot(2, 2)]).1);
    assert!(!chain.add_preview(create_slot(1, 1), LEADER, true, Instant::default()));
}

#[test]
fn only_the_leader_replaces_a_preview() {
    let mut chain = create_chain(&[create_slot(1, 1)]);
    assert!(!chain.add_preview(create_slot(1, 2), BATCHER, false, Instant::default()));
    assert!(chain.add_preview(create_slot(1, 3), LEADER, true, Instant::default()));
    assert_eq!(chain.get_tip(), derive_inputs(&[create_slot(1, 3)]).1);
}

#[test]
fn previews_follow_a_forced_block() {
    let mut chain = create_chain(&[create_slot(1, 1)]);
    let mut cursor = InputCursor::default();
    let forced = InputContent::Forced(ForcedBatch { chain: ChainId(1), gas: 0, items: Vec::new() });
    let input = cursor.advance(50, BlockRef::default(), forced);
    chain.apply_base_block(&create_header(2, 0), &[input], Instant::default());
    cursor.advance_by_slot(create_slot(1, 1));
    assert_eq!(chain.get_tip(), cursor);
}

#[test]
fn reorg_drops_inputs_and_previews_of_the_old_epoch() {
    let mut chain = create_chain(&[create_slot(2, 2)]);
    chain.apply_base_block(&create_header(2, 1), &derive_inputs(&[create_slot(1, 1)]).0, Instant::default());
    assert_eq!(chain.get_tip().number, 2);
    let mut header = create_header(2, 0);
    header.epoch.id = Hash::repeat_byte(2);
    chain.apply_base_block(&header, &[], Instant::default());
    assert_eq!(chain.get_tip(), InputCursor::default());
}

#[test]
fn previews_past_the_uncommitted_cap_are_not_executed() {
    let mut oversized = create_slot(2, 2);
    oversized.batches[0].usage.gas = u64::MAX;
    assert_eq!(create_chain(&[create_slot(1, 1), oversized, create_slot(3, 3)]).get_tip().number, 1);
}

#[test]
fn pruning_keeps_unfinalized_inputs() {
    let mut chain = create_chain(&[]);
    let (inputs, _) = derive_inputs(&[create_slot(1, 1), create_slot(2, 2)]);
    chain.apply_base_block(&create_header(2, 1), &inputs[..1], Instant::default());
    chain.apply_base_block(&create_header(3, 2), &inputs[1..], Instant::default());
    chain.prune(u64::MAX, 2);
    assert_eq!(chain.start().number, 1);
    assert_eq!(chain.get_input(2).map(|input| &input.input), Some(&inputs[1]));
}

#[test]
fn reset_keeps_the_limit_on_previewed_batches() {
    let mut full = create_slot(1, 1);
    full.batches = vec![full.batches[0]; MAX_PREVIEWED_BATCHES];
    let mut chain = create_chain(&[full]);
    chain.reset(InputCursor::default());
    let was_accepted = chain.add_preview(create_slot(2, 2), BATCHER, false, Instant::default());
    chain.apply_base_block(&create_header(2, 0), &[], Instant::default());
    assert!(!chain.add_preview(create_slot(3, 3), BATCHER, false, Instant::default()) && !was_accepted);
}

#[test]
fn other_sequencers_cannot_displace_the_previews_of_the_leader() {
    let mut full = create_slot(9, 9);
    full.batches = vec![full.batches[0]; MAX_PREVIEWED_BATCHES];
    let mut chain = create_chain(&[full]);
    assert!(chain.add_preview(create_slot(1, 1), LEADER, true, Instant::default()));
    assert!(!chain.add_preview(create_slot(2, 2), BATCHER, false, Instant::default()));
}

#[test]
fn only_a_false_preview_bans_its_sender_and_the_ban_ends() {
    for (digest_byte, is_false) in [(1, false), (9, true)] {
        let (mut chain, now) = (create_chain(&[create_slot(1, 1)]), Instant::default());
        chain.apply_base_block(&create_header(2, 1), &derive_inputs(&[create_slot(1, digest_byte)]).0, now);
        (3..200).for_each(|height| chain.apply_base_block(&create_header(height, 1), &[], now));
        assert_eq!(chain.add_preview(create_slot(2, 2), BATCHER, false, now), !is_false);
        chain.apply_base_block(&create_header(200, 1), &[], now + PREVIEW_BAN_DURATION);
        assert!(chain.add_preview(create_slot(3, 3), BATCHER, false, now + PREVIEW_BAN_DURATION));
    }
}

#[test]
fn a_lagging_base_feed_bans_no_sender() {
    let slot = SlotInput { anchor: BlockRef { height: 300, ..BlockRef::default() }, ..create_slot(300, 1) };
    let mut chain = create_chain(&[slot]);
    (2..200).for_each(|height| chain.apply_base_block(&create_header(height, height), &[], Instant::default()));
    assert!(chain.add_preview(create_slot(301, 2), BATCHER, false, Instant::default()));
}
