//! False deliveries, derived from the honest ones that a relayer sends or a sequencer receives.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use interlane_channel::ProvenDelivery;
use interlane_follower::BaseView;
use interlane_network::{Direction, Network};
use interlane_primitives::{
    Address, ChainId, Delivery, Message, NetworkId, QueueEntries, QueueId, QueueKind, Return, ReturnReason,
};
use interlane_wire::base::PostDeliveries;
use interlane_wire::sequencer::SubmitDeliveries;
use parking_lot::Mutex;

use crate::injection::{Forgery, send_forgeries};
use crate::{ByzantineNode, Lie};

/// Receives what a forgery steals.
pub(crate) const THIEF: Address = Address::repeat_byte(0xbd);
const RETAINED_DELIVERY_COUNT: usize = 4096;
/// Honest deliveries of one submission that forgeries are made from.
const MAX_ORIGINALS: usize = 8;

struct Forger {
    liar: Arc<ByzantineNode>,
    seen: VecDeque<Arc<Delivery>>,
    /// The last genuine delivery of each queue.
    latest: BTreeMap<QueueId, Arc<Delivery>>,
    withheld_nonces: BTreeMap<QueueId, u64>,
    /// Varies the old delivery that is replayed.
    replay_count: usize,
}

pub(crate) fn install(liar: &Arc<ByzantineNode>, network: &Network) {
    let shared = Arc::new(Mutex::new(Forger {
        liar: liar.clone(),
        seen: VecDeque::new(),
        latest: BTreeMap::new(),
        withheld_nonces: BTreeMap::new(),
        replay_count: 0,
    }));
    for direction in [Direction::Outgoing, Direction::Incoming] {
        let forger = shared.clone();
        network.intercept_requests(direction, move |_, SubmitDeliveries(deliveries)| {
            Some(SubmitDeliveries(forger.lock().process_deliveries(deliveries)))
        });
    }
    network.intercept_requests(Direction::Outgoing, move |_, PostDeliveries(deliveries)| {
        Some(PostDeliveries(shared.lock().process_deliveries(deliveries)))
    });
}

impl Forger {
    /// Sends forgeries of `deliveries`, and returns those of them that are passed on.
    fn process_deliveries(&mut self, mut deliveries: Vec<Arc<Delivery>>) -> Vec<Arc<Delivery>> {
        if let Some(view) = self.liar.get_view() {
            let originals = deliveries.iter().filter(|delivery| !delivery.entries.is_empty()).take(MAX_ORIGINALS);
            let forgeries = originals.flat_map(|original| self.forge_deliveries(original, &view)).collect();
            send_forgeries(&self.liar, &view, forgeries);
        }
        self.latest.extend(deliveries.iter().map(|delivery| (delivery.queue(), delivery.clone())));
        self.seen.extend(deliveries.iter().take(MAX_ORIGINALS).cloned());
        self.seen.drain(..self.seen.len().saturating_sub(RETAINED_DELIVERY_COUNT));
        deliveries.retain(|delivery| !self.liar.is_active(Lie::BadProof) && !self.withhold_delivery(delivery));
        deliveries
    }

    /// Returns whether `delivery` holds the nonce that was next when the withholding began.
    fn withhold_delivery(&mut self, delivery: &Delivery) -> bool {
        let queue = delivery.queue();
        let lie = Lie::Withhold { source: queue.producer, destination: queue.consumer };
        if queue.kind != QueueKind::Messages || !self.liar.is_active(lie) {
            self.withheld_nonces.remove(&queue);
            return false;
        }
        let is_withheld = delivery.start <= *self.withheld_nonces.entry(queue).or_insert(delivery.start);
        self.liar.record_effect(if is_withheld { "deliveries_withheld" } else { "deliveries_past_gap" }, 1);
        is_withheld
    }

    fn forge_deliveries(&mut self, original: &Arc<Delivery>, view: &BaseView) -> Vec<Forgery> {
        self.replay_count += 1;
        let old = self.seen.get(self.replay_count % self.seen.len().max(1)).cloned();
        let mut forgeries = Vec::new();
        if self.liar.is_active(Lie::BadProof) {
            forgeries.push(Forgery::new(alter_delivery(original)));
        }
        if self.liar.is_active(Lie::BadProof) || self.liar.is_active(Lie::Replay) {
            forgeries.extend(skip_first_entry(self.liar.network.network_id(), original).map(Forgery::new));
        }
        if self.liar.is_active(Lie::Replay) {
            forgeries.extend(old.clone().map(Forgery::new));
            forgeries.push(Forgery::new(reorder_entries(original)));
            let mut rollups = view.registry().chains.iter().skip(1).map(|spec| spec.id);
            if let Some(chain) = rollups.find(|&chain| chain != original.queue().consumer) {
                forgeries.push(Forgery::new(redirect_delivery(original, chain)));
                forgeries.push(Forgery { chain, ..Forgery::new(original.clone()) });
            }
        }
        if self.liar.is_active(Lie::UnfinalizedRoot) {
            let head_height = view.head().header.height;
            let is_dropped =
                |old: &&Arc<Delivery>| old.header.height < head_height && view.get_chains_root(old.header).is_none();
            let dropped = self.seen.iter().rev().find(is_dropped);
            self.liar.record_effect("dropped_or_stale_roots_cited", dropped.iter().count());
            let deliveries = dropped.into_iter().chain([original]).cloned();
            forgeries.extend(deliveries.map(|delivery| Forgery { min_anchor: 0, ..Forgery::new(delivery) }));
        }
        if self.liar.is_active(Lie::FalseRefund) {
            let QueueId { producer, consumer, .. } = original.queue();
            let reverse =
                QueueKind::ALL.map(|kind| self.latest.get(&QueueId { producer: consumer, consumer: producer, kind }));
            // The reverse of a return holds refunded messages, and the reverse of a message holds paid refunds.
            forgeries.extend(reverse.into_iter().flatten().cloned().chain(old).map(Forgery::new));
            if let (QueueEntries::Messages(messages), Some(proof)) = (&original.entries, reverse[1].or(reverse[0])) {
                forgeries.push(Forgery::new(claim_refund(self.liar.network.network_id(), &messages[0], proof)));
            }
        }
        forgeries
    }
}

/// Changes the amount, the beneficiary or the proof path, depending on the delivery's start.
pub(crate) fn alter_delivery(original: &Delivery) -> Delivery {
    let mut delivery = original.clone();
    match (&mut delivery.entries, delivery.start % 3) {
        (QueueEntries::Messages(messages), 0) => messages.iter_mut().for_each(|message| message.amount ^= 1 << 20),
        (QueueEntries::Messages(messages), 1) => messages.iter_mut().for_each(|message| message.recipient = THIEF),
        (QueueEntries::Returns(returns), 0) => returns.iter_mut().for_each(|entry| entry.amount ^= 1 << 20),
        (QueueEntries::Returns(returns), 1) => returns.iter_mut().for_each(|entry| entry.sender = THIEF),
        _ => delivery.channel.proof.siblings[0].0[0] ^= 1,
    }
    delivery
}

/// Returns a correctly proved range that leaves a gap.
fn skip_first_entry(network_id: NetworkId, original: &Arc<Delivery>) -> Option<Arc<Delivery>> {
    ProvenDelivery::new(network_id, original.clone()).ok()?.trim(original.start + 1..original.end()).ok()
}

fn reorder_entries(original: &Delivery) -> Delivery {
    let mut delivery = Delivery { start: original.start + u64::from(original.entries.len() == 1), ..original.clone() };
    match &mut delivery.entries {
        QueueEntries::Messages(messages) => messages.reverse(),
        QueueEntries::Returns(returns) => returns.reverse(),
    }
    delivery
}

fn redirect_delivery(original: &Delivery, chain: ChainId) -> Delivery {
    let mut delivery = original.clone();
    delivery.channel.record.peer = chain;
    delivery
}

/// Returns an invented expiry of `message`, under the genuine path of `proof`, a delivery in the other direction.
fn claim_refund(network_id: NetworkId, message: &Message, proof: &Delivery) -> Delivery {
    let refund = Return::from_message(message.compute_id(network_id), message, ReturnReason::Expired, 0);
    Delivery {
        start: proof.channel.record.returns.leaf_count,
        entries: QueueEntries::Returns(vec![refund]),
        ..proof.clone()
    }
}
