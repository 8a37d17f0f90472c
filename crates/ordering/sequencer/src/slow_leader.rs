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
const MAX_EXTRA_LATENCY: Duration = Duration::from_millis(35);
/// Slow probes among the last 16 samples that lead to a vote. A leader that stalls periodically is timely in between.
const SLOW_PROBE_COUNT: u32 = 5;
/// How long the next leader is spared if its slots are late too. It doubles with each change that has not helped.
const MIN_BACKOFF: Duration = Duration::from_secs(10);
const MAX_BACKOFF: Duration = Duration::from_secs(3600);

pub(crate) async fn vote_on_slow_leader(sequencer: Arc<Sequencer>) {
    let (runtime, node_id, mut base) = (sequencer.runtime(), sequencer.network.node_id(), sequencer.base.clone());
    // One bit for each sample, the newest lowest.
    let (mut late_slots, mut slow_probes) = (0u16, 0u16);
    let (mut epoch_id, mut backoff, mut resume_at) = (None, MIN_BACKOFF, runtime.now());
    loop {
        let view = sequencer.base.get_view();
        let head = &view.head().header;
        (late_slots, slow_probes) = (late_slots << 1 | u16::from(has_late_slot(&sequencer, head)), slow_probes << 1);
        if epoch_id.replace(head.epoch.id).is_some_and(|previous| previous != head.epoch.id) {
            (slow_probes, resume_at, backoff) = (0, runtime.now() + backoff, MAX_BACKOFF.min(backoff * 2));
        }
        if late_slots == 0 {
            (resume_at, backoff) = (runtime.now(), MIN_BACKOFF);
        }
        let may_vote = view.registry().leaders().contains(&node_id) && head.epoch.leader != node_id;
        if !may_vote || late_slots == 0 || runtime.now() < resume_at {
            base.wait_for_change().await;
            continue;
        }
        let interval = runtime.sleep(PROBE_INTERVAL);
        slow_probes |= u16::from(is_slower_than_validators(&sequencer, head.epoch.leader).await);
        if slow_probes.count_ones() >= SLOW_PROBE_COUNT {
            let slot_chain = sequencer.slot_chain.lock();
            if slot_chain.head().epoch.id == head.epoch.id {
                post_vote(&sequencer, &slot_chain, "slowness");
            }
        }
        interval.await;
    }
}

/// The leader signs a slot as each block arrives, so a timely one has the parent's finalized block as its anchor.
/// Across regions, a block and its slot travel for up to one and a half round trips.
fn has_late_slot(sequencer: &Sequencer, head: &Header) -> bool {
    let travel_blocks = (sequencer.get_round_trip() * 3 / 2).div_duration_f64(sequencer.parameters().block_time());
    head.slot_tip.anchor.height + 1 + (travel_blocks as u64) < head.finalized.height
}

async fn is_slower_than_validators(sequencer: &Sequencer, leader: NodeId) -> bool {
    let (network, validators) = (&sequencer.network, sequencer.base.get_view().registry().validators().to_vec());
    let timeout = PROBE_TIMEOUT + sequencer.get_round_trip();
    let leader_call = network.call(leader, &SubmitDeliveries(Vec::new()), timeout);
    let calls = validators.iter().map(|&validator| network.call(validator, &GetBaseStatus, timeout));
    let responses = FuturesUnordered::from_iter(calls).filter(|response| std::future::ready(response.is_ok()));
    let quorum = get_quorum(validators.len());
    responses.take(quorum).count().await == quorum
        && sequencer.runtime().timeout(MAX_EXTRA_LATENCY, leader_call).await.is_err()
}
