//! The rare operations: epoch votes, evidence of equivocation, registry changes, readiness signals and fault requests.

use std::collections::BTreeMap;
use std::time::Duration;

use interlane_primitives::{
    ApprovedChange, EpochEnd, EpochVote, FaultRequest, Height, NodeGroup, NodeId, Parameters, Readiness, Registry,
    SignatureVerifier, Signed, SlotHeader,
};
use interlane_runtime::Instant;
use interlane_settlement::{BlockBuilder, Settlement};
use interlane_wire::RequestError;

/// A vote counts for this long plus one block time, so that two unrelated suspicions do not add up to a majority.
const VOTE_LIFETIME: Duration = Duration::from_millis(500);
/// Members repeat their signals at least every second. A handover to members that have stopped since would halt the log.
const SIGNAL_LIFETIME: Duration = Duration::from_millis(1_500);
const MAX_FAULT_REQUESTS: usize = 64;

/// Two different slots with one signer, epoch and number.
type Evidence = Box<[Signed<SlotHeader>; 2]>;

/// Everything here has a valid signature by an authorized key.
#[derive(Default)]
pub(crate) struct ControlPool {
    vote_lifetime: Duration,
    /// Each sequencer's latest vote, with its time of arrival.
    votes: BTreeMap<NodeId, (Signed<EpochVote>, Instant)>,
    /// The latest evidence against each sequencer: for another epoch, and for the one that was current on arrival.
    equivocations: BTreeMap<NodeId, [Option<Evidence>; 2]>,
    /// By sequence number. Only the next change of the head is admitted, so there is at most one for each block.
    changes: BTreeMap<u64, ApprovedChange>,
    /// The newest signal of each pending member, with its time of arrival.
    signals: BTreeMap<(NodeGroup, NodeId), (Signed<Readiness>, Instant)>,
    faults: BTreeMap<u64, Signed<FaultRequest>>,
}

impl ControlPool {
    pub fn new(parameters: &Parameters) -> Self {
        Self { vote_lifetime: VOTE_LIFETIME + parameters.block_time(), ..Self::default() }
    }

    pub fn insert_vote(&mut self, vote: Signed<EpochVote>, now: Instant) {
        self.votes.insert(vote.signature.signer, (vote, now));
    }

    /// Evidence for the head's epoch is kept apart, so that a replay of old evidence cannot displace it.
    pub fn insert_equivocation(&mut self, slots: Evidence, is_current_epoch: bool) {
        let signer = slots[0].signature.signer;
        self.equivocations.entry(signer).or_default()[usize::from(is_current_epoch)] = Some(slots);
    }

    /// Returns whether `approved` is new.
    pub fn insert_change(&mut self, approved: ApprovedChange) -> Result<bool, RequestError> {
        let sequence = approved.change.sequence;
        match self.changes.get(&sequence) {
            Some(pooled) if pooled.change == approved.change => Ok(false),
            Some(_) => Err(RequestError::Invalid(format!("another change with sequence {sequence} is pending"))),
            None => Ok(self.changes.insert(sequence, approved).is_none()),
        }
    }

    pub fn get_change(&self, sequence: u64) -> Option<&ApprovedChange> {
        self.changes.get(&sequence)
    }

    /// Removes the change `sequence`, and the later ones, which were approved as its successors.
    pub fn remove_changes_from(&mut self, sequence: u64) {
        self.changes.split_off(&sequence);
    }

    pub fn insert_readiness(&mut self, signal: Signed<Readiness>, now: Instant) {
        self.signals.insert((signal.value.group, signal.signature.signer), (signal, now));
    }

    /// Hands over each group whose pending members have sent enough recent signals.
    pub fn add_handovers(
        &self,
        builder: &mut BlockBuilder,
        parent: &Settlement,
        verifier: &dyn SignatureVerifier,
        now: Instant,
        min_signal_height: Height,
    ) {
        for pending in &parent.registry().rules.membership.pending {
            let signals = pending.members.iter().filter_map(|&member| self.signals.get(&(pending.group, member)));
            let signals =
                signals.filter(|(_, arrived_at)| now - *arrived_at <= SIGNAL_LIFETIME).map(|(signal, _)| signal);
            let signals = signals.filter(|signal| signal.value.height >= min_signal_height);
            let signals = signals.filter(|signal| parent.check_readiness(signal, verifier).is_ok());
            // The members repeat their signals until there are enough.
            let _ = builder.add_readiness(signals.cloned().collect());
        }
    }

    /// Returns whether `request` is new.
    pub fn insert_fault(&mut self, request: Signed<FaultRequest>) -> Result<bool, RequestError> {
        if self.faults.len() >= MAX_FAULT_REQUESTS {
            return Err(RequestError::Unavailable(format!("{MAX_FAULT_REQUESTS} fault requests are pending")));
        }
        Ok(self.faults.insert(request.value.sequence, request).is_none())
    }

    pub fn get_next_fault(&self, parent: &Settlement) -> Option<Signed<FaultRequest>> {
        self.faults.values().find(|request| request.value.sequence > parent.last_fault_sequence()).cloned()
    }

    /// Ends the epoch if there are grounds, and applies the pending changes.
    pub fn fill_block(&self, builder: &mut BlockBuilder, registry: &Registry, now: Instant) {
        let epoch = *builder.epoch();
        let votes = (registry.leaders().iter().filter_map(|leader| self.votes.get(leader)))
            .filter(|(vote, arrived_at)| vote.value.epoch_id == epoch.id && now - *arrived_at <= self.vote_lifetime);
        let votes = EpochEnd::Votes(votes.map(|(vote, _)| vote.signature).collect());
        let evidence = self.equivocations.get(&epoch.leader).into_iter().flatten().flatten().cloned();
        evidence.map(EpochEnd::Equivocation).chain([votes]).any(|grounds| builder.end_epoch(grounds).is_ok());

        for (sequence, change) in self.changes.range(registry.change_count..) {
            if let Err(error) = builder.add_change(change.clone()) {
                tracing::warn!(sequence, %error, "registry change not included");
            }
        }
    }

    /// A reorg does not undo a fault request, so those are removed as soon as `head` has them.
    pub fn remove_finalized(&mut self, finalized_registry: &Registry, head: &Settlement) {
        self.changes.retain(|&sequence, _| sequence >= finalized_registry.change_count);
        self.signals.retain(|&(group, node), (signal, _)| {
            let is_pending =
                |registry: &Registry| registry.create_readiness(group, node, signal.value.height).is_some();
            is_pending(finalized_registry) || is_pending(head.registry())
        });
        self.faults.retain(|&sequence, _| sequence > head.last_fault_sequence());
    }
}
