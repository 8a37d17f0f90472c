//! Operations that wait for a block.
//!
//! An operation stays in its pool until it is finalized or invalid, and a proposal takes whatever is valid after its parent.
//! So nothing is lost with a failed proposal or a reorg, and no pool records what it believes to have been posted.

mod attestations;
mod budget;
mod control;
mod forced;
mod history;
mod issuance;
mod posted_ranges;
mod slots;
mod used_nonces;

use std::sync::Arc;

pub(crate) use attestations::AttestationPool;
use budget::WorkBudget;
pub(crate) use control::ControlPool;
pub(crate) use forced::{ForcedPool, LedgerTransaction};
pub(crate) use history::HistoryPool;
use interlane_primitives::{Height, NodeKey, Parameters, SignatureVerifier};
use interlane_runtime::Instant;
use interlane_settlement::{SettlementError, Transition};
use parking_lot::Mutex;
pub(crate) use slots::SlotPool;
pub(crate) use used_nonces::{SenderNonce, compute_nonce_retention};

use crate::branch::Branch;
use crate::chain::{CommittedBlock, FinalizedState};

/// Each pool has its own lock, so that a burst of one kind of operation delays no other.
pub(crate) struct Pools {
    pub slots: Mutex<SlotPool>,
    pub forced: Mutex<ForcedPool>,
    pub attestations: Mutex<AttestationPool>,
    pub control: Mutex<ControlPool>,
    pub history: Mutex<HistoryPool>,
    /// That of an empty block. Slots and commitments each get one.
    pub budget: WorkBudget,
}

impl Pools {
    pub fn new(parameters: &Parameters) -> Self {
        Self {
            slots: Mutex::default(),
            forced: Mutex::default(),
            attestations: Mutex::default(),
            control: Mutex::new(ControlPool::new(parameters)),
            history: Mutex::default(),
            budget: WorkBudget::new(parameters),
        }
    }

    /// Builds the log entry that follows `parent`, as the validator `key`.
    pub fn build_block(
        &self,
        parent: &Branch,
        timestamp_ms: u64,
        now: Instant,
        min_signal_height: Height,
        key: &NodeKey,
        verifier: &dyn SignatureVerifier,
    ) -> Result<Transition, SettlementError> {
        let settlement = &parent.settlement;
        let fault = self.control.lock().get_next_fault(settlement);
        // The block of a reorg must lack the contents of the blocks that it drops.
        if let Some(Ok(builder)) = fault.map(|fault| settlement.begin_block(timestamp_ms, Some(fault), verifier)) {
            return Ok(builder.finish());
        }
        let mut builder = settlement.begin_block(timestamp_ms, None, verifier)?;
        self.slots.lock().fill_block(&mut builder, self.budget);
        self.forced.lock().fill_block(&mut builder, parent);
        builder.force_idle_chains();
        self.attestations.lock().fill_block(&mut builder, settlement.registry(), now, self.budget);
        self.control.lock().fill_block(&mut builder, settlement.registry(), now);
        self.history.lock().fill_block(&mut builder, settlement, verifier);
        self.control.lock().add_handovers(&mut builder, settlement, verifier, now, min_signal_height);
        // A full block has no room for the signal, which then waits for this validator's next proposal.
        let _ = builder.signal_support(key);
        Ok(builder.finish())
    }

    /// Removes what the newly finalized `blocks`, which end in `state` and are ancestors of `head`, made obsolete.
    pub fn remove_finalized(&self, state: &FinalizedState, blocks: &[Arc<CommittedBlock>], head: &Branch) {
        self.slots.lock().remove_finalized(&state.header, head.settlement.parameters());
        self.forced.lock().remove_finalized(blocks, head);
        self.forced.lock().issuance.record_finalized(state.header.height, &state.registry);
        self.control.lock().remove_finalized(&state.registry, &head.settlement);
        let lowest_height = head.settlement.parameters().get_lowest_anchor_height(head.settlement.header());
        self.history.lock().remove_expired(lowest_height);
        let mut attestations = self.attestations.lock();
        for update in blocks.iter().flat_map(|block| block.chains.iter()) {
            attestations.remove_finalized(update.chain.proof.index, &update.chain.record.commitment);
        }
    }
}

#[cfg(test)]
mod tests;
