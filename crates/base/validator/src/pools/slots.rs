//! Slots that are not finalized.

use std::collections::BTreeMap;
use std::sync::Arc;

use interlane_primitives::limits::MAX_BODY_BYTES;
use interlane_primitives::{Header, NodeId, Parameters, Signed, Slot, SlotHeader, codec};
use interlane_settlement::BlockBuilder;

use super::budget::{WorkBudget, compute_slot_work};

/// Encoded size of one sequencer's slots.
const MAX_SIGNER_BYTES: usize = 128 << 20;
/// One sequencer's slots with one number, which it can sign in different epochs.
const MAX_SLOTS_PER_NUMBER: usize = 4;
/// Slots leave the rest of the body to forced items and commitments.
const RESERVED_BODY_BYTES: usize = MAX_BODY_BYTES / 2;

/// Each sequencer has its own quota, because the next leader's slots can arrive before its epoch does.
#[derive(Default)]
pub(crate) struct SlotPool(BTreeMap<NodeId, SignerSlots>);

#[derive(Default)]
struct SignerSlots {
    /// By number, in order of arrival, with their encoded sizes.
    slots: BTreeMap<u64, Vec<(Arc<Slot>, usize)>>,
    byte_count: usize,
}

impl SlotPool {
    /// Returns a pooled header that, together with `header`, is evidence of equivocation.
    pub fn find_conflict(&self, header: &Signed<SlotHeader>) -> Option<Signed<SlotHeader>> {
        let candidates = self.0.get(&header.signature.signer)?.slots.get(&header.value.number)?;
        let mut headers = candidates.iter().map(|(slot, _)| &slot.header);
        headers
            .find(|candidate| candidate.value.epoch_id == header.value.epoch_id && candidate.value != header.value)
            .cloned()
    }

    /// Adds a slot that comes from its signer. Returns `false` for a duplicate, or if the signer's quota is full.
    pub fn insert_slot(&mut self, slot: Arc<Slot>) -> bool {
        let signer = self.0.entry(slot.header.signature.signer).or_default();
        let byte_count = codec::get_encoded_length(&slot);
        if signer.byte_count + byte_count > MAX_SIGNER_BYTES {
            return false;
        }
        let candidates = signer.slots.entry(slot.header.value.number).or_default();
        if candidates.iter().any(|(candidate, _)| candidate.header.value == slot.header.value) {
            return false;
        }
        if candidates.len() >= MAX_SLOTS_PER_NUMBER {
            signer.byte_count -= candidates.remove(0).1;
        }
        candidates.push((slot, byte_count));
        signer.byte_count += byte_count;
        true
    }

    /// Extends the slot chain as far as the leader's slots are valid, and `budget` allows.
    pub fn fill_block(&self, builder: &mut BlockBuilder, mut budget: WorkBudget) {
        let Some(leader) = self.0.get(&builder.epoch().leader) else { return };
        while builder.get_remaining_bytes() > RESERVED_BODY_BYTES {
            let number = builder.slot_tip().number + 1;
            let (candidates, epoch_id) = (leader.slots.get(&number).into_iter().flatten(), builder.epoch().id);
            let is_extended = candidates.filter(|(slot, _)| slot.header.value.epoch_id == epoch_id).any(|(slot, _)| {
                if !budget.charge_work(compute_slot_work(slot)) {
                    return false;
                }
                let result = builder.add_slot(slot.clone());
                result.inspect_err(|error| tracing::debug!(number, %error, "slot not included")).is_ok()
            });
            if !is_extended {
                break;
            }
        }
    }

    /// Removes the slots that no descendant of `finalized` can include.
    pub fn remove_finalized(&mut self, finalized: &Header, parameters: &Parameters) {
        let lowest_anchor_height = finalized.height.saturating_sub(parameters.max_anchor_lag);
        let is_obsolete = |SlotHeader { number, anchor, .. }| {
            number <= finalized.slot_tip.number || anchor.height < lowest_anchor_height
        };
        for SignerSlots { slots, byte_count } in self.0.values_mut() {
            slots.retain(|_, candidates| {
                let removed = candidates.extract_if(.., |(slot, _)| is_obsolete(slot.header.value));
                *byte_count -= removed.map(|(_, size)| size).sum::<usize>();
                !candidates.is_empty()
            });
        }
    }
}
