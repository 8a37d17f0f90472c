//! What sequencers tell each other: certificates, slots and signs of equivocation.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use interlane_primitives::limits::MAX_MANIFEST_BATCHES;
use interlane_primitives::{ChainId, Manifest, NodeId, Signed, Slot, SlotEntry, SlotHeader, SlotInput};
use interlane_wire::Method;
use interlane_wire::base::PostEquivocation;
use interlane_wire::sequencer::{
    AnnounceUpload, RequestSlots, ShareCertificates, ShareLosingSlot, ShareSlot, ShareSlotPart, ShareStorageSignature,
};

use crate::Sequencer;
use crate::certificates::Origin;
use crate::uploads::select_storage_nodes;

/// The newest slots that one [`RequestSlots`] gets.
const MAX_RESENT_SLOTS: usize = 256;

pub(crate) fn register_handlers(sequencer: &Arc<Sequencer>) {
    register_handler(sequencer, receive_certificates);
    register_handler(sequencer, receive_announcement);
    register_handler(sequencer, receive_slot);
    register_handler(sequencer, receive_slot_part);
    register_handler(sequencer, resend_slots);
    register_handler(sequencer, |sequencer, _, ShareLosingSlot(header)| report_conflict(sequencer, &header));
    let shared = sequencer.clone();
    sequencer.network.serve_notifications(move |peer, signature| receive_storage_signature(&shared, peer, signature));
}

fn register_handler<M: Method<Response = ()>>(sequencer: &Arc<Sequencer>, handler: fn(&Sequencer, NodeId, M)) {
    let shared = sequencer.clone();
    sequencer.network.serve_notifications(move |peer, notification| {
        if shared.base.get_view().registry().sequencers.contains(&peer) {
            handler(&shared, peer, notification);
        }
    });
}

pub(crate) fn notify_others<M: Method<Response = ()>>(sequencer: &Sequencer, peers: &[NodeId], notification: &M) {
    sequencer.network.broadcast(peers.iter().filter(|&&peer| peer != sequencer.network.node_id()), notification);
}

fn receive_certificates(sequencer: &Sequencer, peer: NodeId, shared: ShareCertificates) {
    let origin = if shared.is_forwarded { Origin::Forwarded } else { Origin::Uploader };
    let mut slot_chain = sequencer.slot_chain.lock();
    for certificate in shared.certificates {
        slot_chain.insert_certificate(certificate, peer, origin, sequencer.runtime().now());
    }
    if slot_chain.head().epoch.leader == sequencer.network.node_id() {
        sequencer.slot_signal.notify_one();
    }
    drop(slot_chain);
    assemble_certificates(sequencer, peer);
}

fn receive_announcement(sequencer: &Sequencer, peer: NodeId, upload: AnnounceUpload) {
    if upload.manifest.batches.len() <= MAX_MANIFEST_BATCHES {
        sequencer.assembly.lock().insert_upload(peer, upload);
        assemble_certificates(sequencer, peer);
    }
}

fn receive_storage_signature(sequencer: &Sequencer, peer: NodeId, shared: ShareStorageSignature) {
    let is_storage_node = sequencer.base.get_view().registry().storage_groups.iter().any(|group| group.contains(&peer));
    if is_storage_node && shared.signature.signer == peer {
        sequencer.assembly.lock().insert_signature(shared.manifest_hash, shared.signature);
        assemble_certificates(sequencer, shared.uploader);
    }
}

/// Adds the certificates of those announced uploads of `uploader` that have a quorum of signatures.
fn assemble_certificates(sequencer: &Sequencer, uploader: NodeId) {
    let (mut slot_chain, mut assembly) = (sequencer.slot_chain.lock(), sequencer.assembly.lock());
    let view = slot_chain.view().clone();
    let list_members = |manifest: &Manifest| select_storage_nodes(&view, manifest);
    while let Some(certificate) =
        assembly.take_certificate(uploader, sequencer.network.network_id(), list_members, |key| {
            slot_chain.certificates().contains_manifest(key)
        })
    {
        metrics::counter!("interlane_sequencer_assembled_certificates_total").increment(1);
        slot_chain.insert_certificate(Arc::new(certificate), uploader, Origin::Uploader, sequencer.runtime().now());
        sequencer.slot_signal.notify_one();
    }
}

/// Sends `slot`, which gives `inputs`, whole to the sequencers that may lead, and to each other one its own part.
pub(crate) fn share_slot(sequencer: &Sequencer, slot: &Arc<Slot>, inputs: &BTreeMap<ChainId, SlotInput>) {
    let slot_chain = sequencer.slot_chain.lock();
    let registry = slot_chain.view().registry();
    notify_others(sequencer, registry.leaders(), &ShareSlot(slot.clone()));
    let mut parts = BTreeMap::<u16, Vec<SlotEntry>>::new();
    for entry in &slot.entries {
        // A certificate does not name its uploader, which is a batcher of each of its chains.
        let mut specs = entry.batches().filter_map(|batch| slot_chain.find_rollup(batch.chain));
        for batcher in specs.next().into_iter().flat_map(|spec| &spec.batchers) {
            if specs.clone().all(|spec| spec.batchers.contains(batcher)) {
                parts.entry(*batcher).or_default().push(entry.clone());
            }
        }
    }
    for (index, &peer) in (0..=u16::MAX).zip(&registry.sequencers).skip(registry.leaders().len()) {
        let entries = parts.remove(&index).unwrap_or_default();
        let chains = BTreeSet::from_iter(entries.iter().flat_map(SlotEntry::batches).map(|batch| batch.chain));
        let inputs = chains.into_iter().map(|chain| (chain, inputs[&chain].clone())).collect();
        sequencer.network.notify(peer, &ShareSlotPart { header: slot.header.clone(), entries, inputs });
    }
}

fn receive_slot(sequencer: &Sequencer, peer: NodeId, ShareSlot(slot): ShareSlot) {
    if slot.header.value.entries_hash == Slot::hash_entries(&slot.entries) {
        accept_slot(sequencer, peer, slot.split_by_chain(), slot);
    }
}

/// Nothing proves the entries of a part, so a sequencer that votes against censorship ignores it.
fn receive_slot_part(sequencer: &Sequencer, peer: NodeId, ShareSlotPart { header, entries, inputs }: ShareSlotPart) {
    if !sequencer.base.get_view().registry().leaders().contains(&sequencer.network.node_id()) {
        accept_slot(sequencer, peer, inputs.into_iter().collect(), Arc::new(Slot { header, entries }));
    }
}

/// The connection authenticates the signer, so the signature is checked only if it becomes evidence.
fn accept_slot(sequencer: &Sequencer, peer: NodeId, mut inputs: BTreeMap<ChainId, SlotInput>, slot: Arc<Slot>) {
    if slot.header.signature.signer != peer {
        return;
    }
    report_conflict(sequencer, &slot.header);
    let (view, mut slot_chain) = (sequencer.base.get_view(), sequencer.slot_chain.lock());
    let is_new = slot_chain.insert_slot(slot.clone(), sequencer.runtime().now());
    // A rollup node subscribes to its own batchers only. They forward its input unless the leader is one of them.
    let head = &view.head().header;
    if is_new && head.epoch.leader == peer && slot.header.value.number > head.slot_tip.number {
        inputs.retain(|&chain, _| {
            let spec = slot_chain.find_rollup(chain);
            spec.is_some_and(|spec| view.registry().iter_batchers(spec).all(|batcher| batcher != peer))
        });
        sequencer.previews.publish_slot(&inputs);
    }
}

fn resend_slots(sequencer: &Sequencer, peer: NodeId, RequestSlots { start, end }: RequestSlots) {
    let slot_chain = sequencer.slot_chain.lock();
    for slot in (start..end).rev().take(MAX_RESENT_SLOTS).filter_map(|number| slot_chain.get_slot(number)) {
        if slot.header.signature.signer == sequencer.network.node_id() {
            sequencer.network.notify(peer, &ShareSlot(slot.clone()));
        }
    }
}

/// Validators check the signatures of the evidence.
fn report_conflict(sequencer: &Sequencer, header: &Signed<SlotHeader>) {
    let Some(conflicting) = sequencer.slot_chain.lock().find_conflict(header) else { return };
    metrics::counter!("interlane_sequencer_equivocations_total").increment(1);
    sequencer
        .network
        .broadcast(&sequencer.list_proposers(), &PostEquivocation(Box::new([conflicting, header.clone()])));
}
