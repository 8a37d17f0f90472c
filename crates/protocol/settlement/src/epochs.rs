//! The rules that end an epoch and choose the next leader.

use interlane_primitives::{
    Epoch, EpochEnd, EpochVote, Hash, Hashable, Height, NodeId, Signed, SlotHeader, hash_value,
};

use crate::builder::Phase;
use crate::{BlockBuilder, SettlementError};

pub(crate) fn open_epoch(number: u64, log_parent_hash: Hash, leader: NodeId, height: Height) -> Epoch {
    Epoch { number, id: hash_value("epoch", &(log_parent_hash, number)), leader, last_active_height: height }
}

impl BlockBuilder<'_> {
    /// Returns the current epoch.
    pub fn epoch(&self) -> &Epoch {
        &self.state.epoch
    }

    /// Ends the epoch, which fences its leader.
    pub fn end_epoch(&mut self, grounds: EpochEnd) -> Result<(), SettlementError> {
        self.add_operation(Phase::EpochEnd, grounds, |builder, grounds| {
            if builder.body.epoch_end.is_some() {
                return Err(SettlementError::OperationOrder);
            }
            match &grounds {
                EpochEnd::Votes(votes) => {
                    let leaders = builder.state.registry.leaders();
                    let vote_hash = EpochVote { epoch_id: builder.state.epoch.id }.compute_hash();
                    builder.verifier.verify_quorum(vote_hash, votes, leaders, leaders.len() / 2 + 1)?;
                    // A voter is known to be running, so a second dead sequencer costs no second timeout.
                    builder.rotate_leader(|candidate| votes.iter().any(|vote| vote.signer == candidate));
                }
                EpochEnd::Equivocation(slots) => {
                    let [first, second] = &**slots;
                    if first.value.number != second.value.number || first.value == second.value {
                        return Err(SettlementError::NoEquivocation);
                    }
                    slots.iter().try_for_each(|slot| builder.check_leader_signature(slot))?;
                    builder.rotate_leader(|_| true);
                }
            }
            builder.body.epoch_end = Some(grounds);
            Ok(())
        })
    }

    /// Ends the epoch if its leader has timed out or has left the registry.
    pub(crate) fn end_inactive_epoch(&mut self) {
        let epoch = &self.state.epoch;
        let has_timed_out = self.height() - epoch.last_active_height >= self.parent.parameters().leader_timeout;
        if has_timed_out || !self.state.registry.leaders().contains(&epoch.leader) {
            self.rotate_leader(|_| true);
        }
    }

    pub(crate) fn check_leader_signature(&self, slot: &Signed<SlotHeader>) -> Result<(), SettlementError> {
        let epoch = &self.state.epoch;
        if slot.value.epoch_id != epoch.id {
            return Err(SettlementError::WrongEpoch { expected: epoch.id, actual: slot.value.epoch_id });
        }
        if slot.signature.signer != epoch.leader {
            return Err(SettlementError::WrongLeader { expected: epoch.leader, actual: slot.signature.signer });
        }
        slot.verify(self.verifier)?;
        Ok(())
    }

    /// Opens an epoch led by the first eligible sequencer after the current leader, in registry order.
    fn rotate_leader(&mut self, is_eligible: impl Fn(NodeId) -> bool) {
        let leaders = self.state.registry.leaders();
        let epoch = self.state.epoch;
        let start = leaders.iter().position(|&leader| leader == epoch.leader).map_or(0, |index| index + 1);
        let mut candidates = leaders[start..].iter().chain(&leaders[..start]).copied();
        let leader = candidates.find(|&candidate| is_eligible(candidate)).expect("a majority holds a leader");
        self.state.epoch = open_epoch(epoch.number + 1, self.parent.header().compute_hash(), leader, self.height());
    }
}
