//! What sequencers tell each other: certificates, slots and signs of equivocation.

use std::sync::Arc;

use interlane_primitives::{NodeId, Signed, Slot, SlotHeader};
use interlane_wire::Method;
use interlane_wire::base::PostEquivocation;
use interlane_wire::sequencer::{RequestSlots, ShareCertificates, ShareLosingSlot, ShareSlot};

use crate::Sequencer;

/// The newest slots that one [`RequestSlots`] gets.
const MAX_RESENT_SLOTS: usize = 256;

pub(crate) fn register_handlers(sequencer: &Arc<Sequencer>) {
    register_handler(sequencer, receive_certificates);
    register_handler(sequencer, receive_slot);
    register_handler(sequencer, resend_slots);
    register_handler(sequencer, |sequencer, _, ShareLosingSlot(header)| report_conflict(sequencer, &header));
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

fn receive_certificates(sequencer: &Sequencer, peer: NodeId, ShareCertificates(certificates): ShareCertificates) {
    let mut order_book = sequencer.order_book.lock();
    for certificate in certificates {
        order_book.insert_certificate(certificate, peer, false, sequencer.runtime().now());
    }
    if order_book.head().epoch.leader == sequencer.network.node_id() {
        sequencer.slot_signal.notify_one();
    }
}

/// The connection authenticates the signer, so the signature is checked only if it becomes evidence.
fn receive_slot(sequencer: &Sequencer, peer: NodeId, ShareSlot(slot): ShareSlot) {
    if slot.header.signature.signer != peer || slot.header.value.entries_hash != Slot::hash_entries(&slot.entries) {
        return;
    }
    report_conflict(sequencer, &slot.header);
    let view = sequencer.base.get_view();
    let is_new = sequencer.order_book.lock().insert_slot(slot.clone(), sequencer.runtime().now());
    // A rollup node subscribes to its own batchers only. They forward its input unless the leader is one of them.
    let head = &view.head().header;
    if is_new && head.epoch.leader == peer && slot.header.value.number > head.slot_tip.number {
        let (registry, mut parts) = (view.registry(), slot.split_by_chain());
        parts.retain(|&chain, _| {
            let spec = registry.find_chain(chain);
            spec.is_some_and(|(_, spec)| registry.iter_batchers(spec).all(|batcher| batcher != peer))
        });
        sequencer.previews.publish_slot(&parts);
    }
}

fn resend_slots(sequencer: &Sequencer, peer: NodeId, RequestSlots { start, end }: RequestSlots) {
    let order_book = sequencer.order_book.lock();
    for slot in (start..end).rev().take(MAX_RESENT_SLOTS).filter_map(|number| order_book.get_slot(number)) {
        if slot.header.signature.signer == sequencer.network.node_id() {
            sequencer.network.notify(peer, &ShareSlot(slot.clone()));
        }
    }
}

/// Validators check the signatures of the evidence.
fn report_conflict(sequencer: &Sequencer, header: &Signed<SlotHeader>) {
    let Some(conflicting) = sequencer.order_book.lock().find_conflict(header) else { return };
    metrics::counter!("interlane_sequencer_equivocations_total").increment(1);
    sequencer
        .network
        .broadcast(&sequencer.genesis.validators, &PostEquivocation(Box::new([conflicting, header.clone()])));
}
