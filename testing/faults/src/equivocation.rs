//! A leader that shows half of its peers a conflicting version of each slot.

use std::collections::BTreeMap;
use std::sync::Arc;

use interlane_network::{Direction, Network};
use interlane_primitives::{ChainId, NodeId, Registry, Slot, SlotEntry, SlotHeader};
use interlane_wire::base::PostSlots;
use interlane_wire::sequencer::{SequencerUpdate, ShareSlot, SubscribeSequencer};
use parking_lot::Mutex;

use crate::{ByzantineNode, Lie};

const RETAINED_SLOT_COUNT: usize = 1024;

struct Equivocator {
    liar: Arc<ByzantineNode>,
    /// Each rollup's most recently ordered batch. A conflicting slot orders these instead of its original's batches.
    previous_batches: BTreeMap<ChainId, SlotEntry>,
    /// By number: the original's header, and the conflicting slot if it has one.
    slots: BTreeMap<u64, (SlotHeader, Option<Arc<Slot>>)>,
}

impl Equivocator {
    /// Returns the version of `slot` that `peer` gets.
    fn select_slot(&mut self, peer: NodeId, slot: Arc<Slot>) -> Arc<Slot> {
        let header = slot.header.value;
        if self.slots.get(&header.number).is_none_or(|(known, _)| *known != header) {
            let conflicting = self.liar.is_active(Lie::Equivocate).then(|| self.sign_conflicting_slot(header));
            self.slots.insert(header.number, (header, conflicting));
            if self.slots.len() > RETAINED_SLOT_COUNT {
                self.slots.pop_first();
            }
            for entry in &slot.entries {
                for (&index, batch) in entry.batch_indexes.iter().zip(entry.batches()) {
                    let single = SlotEntry { certificate: entry.certificate.clone(), batch_indexes: vec![index] };
                    self.previous_batches.insert(batch.chain, single);
                }
            }
        }
        self.find_conflicting_slot(peer, header.number).unwrap_or(slot)
    }

    fn sign_conflicting_slot(&self, original: SlotHeader) -> Arc<Slot> {
        let network = &self.liar.network;
        let lowest_expiry = original.anchor.height + 2 * (self.liar.genesis.parameters.finality_depth + 1);
        let entries: Vec<_> = (self.previous_batches.values())
            .filter(|entry| entry.certificate.manifest.expiry_height >= lowest_expiry)
            .cloned()
            .collect();
        let header = SlotHeader { entries_hash: Slot::hash_entries(&entries), ..original };
        self.liar.record_effect("conflicting_slots_signed", usize::from(header != original));
        Arc::new(Slot { header: network.key().sign(network.network_id(), header), entries })
    }

    /// Every second validator, sequencer and rollup node is deceived.
    fn find_conflicting_slot(&self, peer: NodeId, slot_number: u64) -> Option<Arc<Slot>> {
        let (view, own_id) = (self.liar.get_view(), self.liar.network.node_id());
        let registry: &Registry = view.as_ref().map_or(&self.liar.genesis.registry, |view| view.registry());
        let verifier_groups = registry.chains.iter().map(|chain| &chain.verifiers);
        let position = (verifier_groups.chain([&registry.sequencers]))
            .find_map(|group| group.iter().filter(|&&member| member != own_id).position(|&member| member == peer))?;
        self.slots.get(&slot_number)?.1.clone().filter(|_| position % 2 == 0)
    }
}

pub(crate) fn install(liar: &Arc<ByzantineNode>, network: &Network) {
    let state = Equivocator { liar: liar.clone(), previous_batches: BTreeMap::new(), slots: BTreeMap::new() };
    let shared = Arc::new(Mutex::new(state));

    let equivocator = shared.clone();
    network.intercept_requests(Direction::Outgoing, move |peer, PostSlots(slots)| {
        Some(PostSlots(slots.into_iter().map(|slot| equivocator.lock().select_slot(peer, slot)).collect()))
    });
    let equivocator = shared.clone();
    network.intercept_requests(Direction::Outgoing, move |peer, ShareSlot(slot)| {
        Some(ShareSlot(equivocator.lock().select_slot(peer, slot)))
    });
    network.intercept_responses::<SubscribeSequencer>(Direction::Outgoing, move |peer, update| {
        if let SequencerUpdate::Slot(parts) = &update
            && let Some(conflicting) =
                parts.first().and_then(|(_, part)| shared.lock().find_conflicting_slot(peer, part.slot_number))
        {
            return Some(SequencerUpdate::Slot(conflicting.split_by_chain().into_iter().collect()));
        }
        Some(update)
    });
}
