//! Votes against a leader that exits, is silent, leaves batches unordered or shares slots that the base layer never gets.
//!
//! The timeouts count base blocks, not time, so a stalled base layer or a paused voter accuses nobody. Silence is
//! judged by what the base layer accepted, so it also covers a leader that is cut off or signs invalid slots. With slow
//! base blocks that costs several of them, so missed heartbeats of the leader are a reason to vote too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::{ConsensusParameters, EpochVote, Hash, Header, Height};
use interlane_runtime::Instant;
use interlane_wire::base::PostEpochVote;
use interlane_wire::sequencer::{RequestSlots, ShareCertificates, ShareLosingSlot};
use tracing::debug;

use crate::certificates::{BatchKey, Origin};
use crate::slot_chain::SlotChain;
use crate::starvation::StarvationCheck;
use crate::{Sequencer, peers};

/// Certificates in one notification. The largest certificate has about 128 KiB.
const MAX_SHARED_CERTIFICATES: usize = 64;

/// The longest time between two slots of a running leader, and the time between checks of that.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
const MAX_MISSED_HEARTBEATS: u64 = 3;
/// Limits the wait for a slot's inclusion, in censorship timeouts. By default it equals `max_anchor_lag`.
const MAX_INCLUSION_TIMEOUTS: u64 = 8;
/// How long an uploader may get less than its share of a cap, in censorship timeouts. A lying batcher can make a correct
/// leader look unfair, so this also limits how often it can end an epoch.
const STARVATION_TIMEOUTS: u64 = 16;
/// That time starts once the uploader's oldest batch has waited for finality and this many censorship timeouts.
const BACKLOG_TIMEOUTS: u64 = 4;

#[derive(Default)]
pub(crate) struct Watchdog {
    previous_head: Header,
    /// The first head that the sequencer saw. Earlier silence does not count: the leader may have started with it.
    start_height: Option<Height>,
    /// Epochs that have begun since the last slot. Each extends the silence timeout, so that a leader whose first slot
    /// needs longer than the timeout is not replaced forever.
    empty_epoch_count: u64,
    /// For each batch that the leader could order: the base blocks of this epoch for which that has been so.
    waiting_blocks: BTreeMap<BatchKey, u64>,
    /// The same for each slot, by number and hash, that was pending and is not known to be on the base layer.
    unconfirmed_slots: BTreeMap<(u64, Hash), u64>,
    starvation: StarvationCheck,
    /// The earliest time of the next request for slots and of the next count of waiting blocks.
    next_count_at: Instant,
    /// The epoch id and slot hash at the last check of the heartbeat.
    last_heartbeat: (Hash, Option<Hash>),
    missed_heartbeat_count: u64,
}

impl Watchdog {
    /// Judges the leader after a base block.
    pub fn check_leader(&mut self, sequencer: &Sequencer) {
        let slot_chain = sequencer.slot_chain.lock();
        let (head, registry, network) = (slot_chain.head(), slot_chain.view().registry(), &sequencer.network);
        if head.slot_tip != self.previous_head.slot_tip {
            self.empty_epoch_count = 0;
        }
        if head.epoch.id != self.previous_head.epoch.id {
            self.empty_epoch_count += 1;
            self.waiting_blocks.clear();
            self.unconfirmed_slots.clear();
            self.starvation = StarvationCheck::default();
        }
        self.previous_head = head.clone();
        // After a partition, hundreds of blocks arrive before the leader can answer one request.
        let is_due = sequencer.runtime().now() >= self.next_count_at;
        if is_due {
            self.next_count_at = sequencer.runtime().now() + sequencer.parameters().block_time() / 2;
        }
        // The batches of a missing slot would look unordered.
        if let Some(gap) = slot_chain.find_last_gap().filter(|_| is_due) {
            peers::notify_others(sequencer, registry.leaders(), &RequestSlots { start: gap.start, end: gap.end });
        }
        if head.epoch.leader == network.node_id() {
            return;
        }
        // An idle sequencer would otherwise not replace a failed connection, and could not see the leader exit.
        network.connect(head.epoch.leader);
        if let Some(header) = slot_chain.find_losing_slot() {
            peers::notify_others(sequencer, &registry.sequencers, &ShareLosingSlot(header));
        }

        let silence_limit = count_silence_blocks(sequencer) + self.empty_epoch_count;
        let start_height = *self.start_height.get_or_insert(head.height);
        let is_censoring = is_due && self.check_censorship(sequencer, &slot_chain, start_height);
        let has_unconfirmed_slot = is_due && self.check_inclusion(sequencer, &slot_chain);
        let active_height = head.epoch.last_active_height.max(start_height);
        let is_silent = head.height >= active_height + silence_limit;
        let reasons = [
            (is_silent, "silence"),
            (is_censoring, "censorship"),
            (has_unconfirmed_slot, "unconfirmed_slot"),
            (slot_chain.has_new_leader_key(), "new_key"),
        ];
        if let Some((_, reason)) = reasons.into_iter().find(|&(applies, _)| applies) {
            post_vote(sequencer, &slot_chain, reason);
        }
    }

    /// Judges the leader between base blocks. It must be called once per [`HEARTBEAT_INTERVAL`].
    pub fn check_heartbeat(&mut self, sequencer: &Sequencer) {
        let is_ready = sequencer.get_readiness().is_ok();
        let slot_chain = sequencer.slot_chain.lock();
        let heartbeat = (slot_chain.head().epoch.id, slot_chain.find_newest_slot_hash());
        let is_missed = std::mem::replace(&mut self.last_heartbeat, heartbeat) == heartbeat && is_ready;
        self.missed_heartbeat_count = if is_missed { self.missed_heartbeat_count + 1 } else { 0 };
        // A new leader's first slot takes a round trip.
        let extra_count = sequencer.get_round_trip().div_duration_f64(HEARTBEAT_INTERVAL) as u64;
        if self.missed_heartbeat_count >= MAX_MISSED_HEARTBEATS + extra_count {
            post_vote(sequencer, &slot_chain, "heartbeat");
        }
    }

    /// Returns whether a slot that the leader has shared has not reached the base layer while its anchor was valid.
    ///
    /// A pending slot hides its batches, and those that no longer fit their chain's cap, from the censorship check.
    fn check_inclusion(&mut self, sequencer: &Sequencer, slot_chain: &SlotChain) -> bool {
        let timeout_blocks = count_censorship_blocks(sequencer);
        let max_anchor_lag = sequencer.parameters().get_effective(slot_chain.head()).max_anchor_lag;
        let limit = max_anchor_lag.clamp(timeout_blocks, timeout_blocks.saturating_mul(MAX_INCLUSION_TIMEOUTS));
        self.unconfirmed_slots.retain(|&(number, hash), _| slot_chain.is_unconfirmed(number, hash));
        self.unconfirmed_slots.values_mut().for_each(|block_count| *block_count += 1);
        for id in slot_chain.iter_nonempty_pending_ids() {
            self.unconfirmed_slots.entry(id).or_default();
        }
        self.unconfirmed_slots.values().any(|&block_count| block_count >= limit)
    }

    /// Returns whether a batch has waited for the whole timeout, or an uploader has long had less than its share.
    ///
    /// At each half of the timeout its certificate goes to all leaders again, so that neither a lost notification nor a
    /// batcher that omits the leader ends an epoch.
    fn check_censorship(&mut self, sequencer: &Sequencer, slot_chain: &SlotChain, start_height: Height) -> bool {
        let limit = count_censorship_blocks(sequencer);
        let lifetime = sequencer.parameters().get_effective(slot_chain.head()).certificate_lifetime;
        let previous = std::mem::take(&mut self.waiting_blocks);
        // This sequencer's previous process may have ordered an older batch, in a slot that nobody sends again.
        let min_expiry_height = start_height.saturating_add(lifetime);
        let wait_blocks = u32::try_from(limit.saturating_mul(BACKLOG_TIMEOUTS)).unwrap_or(u32::MAX);
        let min_wait = sequencer.parameters().block_time() * wait_blocks + sequencer.parameters().finality_wait();
        let (is_starved, mut late_batches) = self.starvation.check_flows(
            slot_chain,
            limit.saturating_mul(STARVATION_TIMEOUTS),
            min_wait,
            min_expiry_height,
        );
        for (key, pooled) in slot_chain.select_batches() {
            if pooled.certificate.manifest.expiry_height <= min_expiry_height {
                continue;
            }
            let block_count = previous.get(&key).map_or(1, |count| count + 1);
            self.waiting_blocks.insert(key, block_count);
            if block_count.is_multiple_of(limit / 2) {
                late_batches.push((key, pooled));
            }
        }
        let mut overdue = BTreeMap::from_iter(
            (late_batches.iter())
                .map(|(_, pooled)| ((pooled.origin != Origin::Own, pooled.sequence), pooled.certificate.clone())),
        );
        let forwarded = overdue.split_off(&(true, 0));
        for (is_forwarded, overdue) in [(false, overdue), (true, forwarded)] {
            for certificates in Vec::from_iter(overdue.into_values()).chunks(MAX_SHARED_CERTIFICATES) {
                let shared = ShareCertificates { certificates: certificates.to_vec(), is_forwarded };
                peers::notify_others(sequencer, slot_chain.view().registry().leaders(), &shared);
            }
        }
        is_starved || self.waiting_blocks.values().any(|&block_count| block_count >= limit)
    }
}

/// Votes against a leader as soon as it closes its connection, so that a restart costs no timeout.
pub(crate) async fn vote_on_leader_exit(sequencer: Arc<Sequencer>) {
    loop {
        let leader = sequencer.base.get_view().head().header.epoch.leader;
        tokio::select! {
            biased;
            _ = sequencer.base.wait_until(|view| view.head().header.epoch.leader != leader) => {}
            () = async { sequencer.network.wait_for_close(leader).await }, if leader != sequencer.network.node_id() => {
                post_vote(&sequencer, &sequencer.slot_chain.lock(), "exit");
            }
        }
    }
}

pub(crate) fn post_vote(sequencer: &Sequencer, slot_chain: &SlotChain, reason: &'static str) {
    let (head, network) = (slot_chain.head(), &sequencer.network);
    if slot_chain.view().registry().leaders().contains(&network.node_id()) {
        debug!(reason, epoch = head.epoch.number, height = head.height, "voting to end the epoch");
        metrics::counter!("interlane_sequencer_epoch_votes_total", "reason" => reason).increment(1);
        let vote = network.key().sign(network.network_id(), EpochVote { epoch_id: head.epoch.id });
        network.broadcast(&sequencer.list_proposers(), &PostEpochVote(vote));
    }
}

/// Returns the base blocks without a slot after which a leader counts as silent.
pub(crate) fn count_silence_blocks(sequencer: &Sequencer) -> u64 {
    count_blocks(sequencer, sequencer.config.silence_timeout_ms).max(2).max(count_delay_blocks(sequencer, 1))
}

fn count_censorship_blocks(sequencer: &Sequencer) -> u64 {
    count_blocks(sequencer, sequencer.config.censorship_timeout_ms).max(4).max(count_delay_blocks(sequencer, 4))
}

/// Returns the base blocks of `round_trip_count` round trips and one term, for which a proposer can omit every slot.
fn count_delay_blocks(sequencer: &Sequencer, round_trip_count: u64) -> u64 {
    let ConsensusParameters { term_length, round_trip_ms } =
        sequencer.base.get_view().registry().rules.membership.parameters;
    u64::from(term_length) + 1 + count_blocks(sequencer, round_trip_count * u64::from(round_trip_ms))
}

fn count_blocks(sequencer: &Sequencer, duration_ms: u64) -> u64 {
    duration_ms.div_ceil(sequencer.parameters().block_time_ms)
}
