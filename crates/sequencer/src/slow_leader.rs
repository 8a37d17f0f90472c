//! Votes against a leader whose slots keep missing a base block because it answers slowly.
//!
//! Distance and load delay slots too, and another leader would not help. So the leader must also answer this
//! sequencer much later than a quorum of the validators does.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_primitives::{Header, NodeId, get_quorum};
use interlane_wire::base::GetBaseStatus;
use interlane_wire::sequencer::SubmitDeliveries;

use crate::Sequencer;
use crate::watchdog::post_vote;

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_DISADVANTAGE: Duration = Duration::from_millis(50);
/// Slow samples among the last 16 that lead to a vote. A leader that stalls periodically is timely in between.
const SLOW_SAMPLE_COUNT: u32 = 5;

pub(crate) async fn vote_on_slow_leader(sequencer: Arc<Sequencer>) {
    // One bit for each sample, the newest lowest.
    let (mut base, mut epoch_id, mut slow_samples) = (sequencer.base.clone(), None, 0u16);
    loop {
        let head = sequencer.base.get_view().head().header.clone();
        let may_vote = sequencer.base.get_view().registry().leaders().contains(&sequencer.network.node_id());
        slow_samples = if epoch_id.replace(head.epoch.id) == Some(head.epoch.id) { slow_samples << 1 } else { 0 };
        if !may_vote || head.epoch.leader == sequencer.network.node_id() || !has_late_slot(&head) {
            base.wait_for_change().await;
            continue;
        }
        let interval = sequencer.runtime().sleep(PROBE_INTERVAL);
        slow_samples |= u16::from(is_slower_than_validators(&sequencer, head.epoch.leader).await);
        if slow_samples.count_ones() >= SLOW_SAMPLE_COUNT {
            let order_book = sequencer.order_book.lock();
            if order_book.head().epoch.id == head.epoch.id {
                post_vote(&sequencer, &order_book, "slowness");
            }
        }
        interval.await;
    }
}

/// The leader signs a slot as each block arrives, so a timely one has the parent's finalized block as its anchor.
fn has_late_slot(head: &Header) -> bool {
    head.slot_tip.anchor.height + 1 < head.finalized.height
}

async fn is_slower_than_validators(sequencer: &Sequencer, leader: NodeId) -> bool {
    let (network, validators) = (&sequencer.network, &sequencer.genesis.validators);
    let leader_call = network.call(leader, &SubmitDeliveries(Vec::new()), PROBE_TIMEOUT);
    let calls = validators.iter().map(|&validator| network.call(validator, &GetBaseStatus, PROBE_TIMEOUT));
    let answers = FuturesUnordered::from_iter(calls).filter(|answer| std::future::ready(answer.is_ok()));
    let quorum = get_quorum(validators.len());
    answers.take(quorum).count().await == quorum
        && sequencer.runtime().timeout(MAX_DISADVANTAGE, leader_call).await.is_err()
}
