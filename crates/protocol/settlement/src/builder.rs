//! Assembly of one base block. The rules of each operation are in the sibling modules.

use std::collections::{BTreeMap, HashMap};

use borsh::BorshSerialize;
use interlane_primitives::limits::MAX_BODY_BYTES;
use interlane_primitives::{
    Block, BlockInput, Body, ChainIndex, FaultRequest, Hash, Height, NodeId, SignatureVerifier, Signed, SlotTip,
    ValidatorEpoch, codec,
};

use crate::state::BlockState;
use crate::{Settlement, SettlementError};

/// The parts of a body, in the order of their application.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Phase {
    Slots,
    Forced,
    Commitments,
    EpochEnd,
    Changes,
    History,
    Readiness,
    RulesSignal,
}

/// A block under construction.
///
/// Add operations in the order of [`Body`]'s fields; attestations and commitments may alternate.
/// A refused operation changes nothing, so a proposer can go on with the next one.
pub struct BlockBuilder<'a> {
    pub(crate) parent: Settlement,
    pub(crate) verifier: &'a dyn SignatureVerifier,
    pub(crate) timestamp_ms: u64,
    pub(crate) state: BlockState,
    pub(crate) body: Body,
    pub(crate) inputs: BTreeMap<ChainIndex, Vec<BlockInput>>,
    /// The signers of each commitment hash in the body's attestations.
    pub(crate) attesters: HashMap<Hash, Vec<NodeId>>,
    phase: Phase,
    body_bytes: usize,
}

/// The result of one log entry.
#[derive(Clone)]
pub struct Transition {
    pub block: Block,
    pub settlement: Settlement,
    /// The blocks that the entry appended to each chain.
    pub inputs: BTreeMap<ChainIndex, Vec<BlockInput>>,
}

impl<'a> BlockBuilder<'a> {
    pub(crate) fn new(
        parent: Settlement,
        timestamp_ms: u64,
        fault: Option<Signed<FaultRequest>>,
        validator_epoch: &ValidatorEpoch,
        verifier: &'a dyn SignatureVerifier,
    ) -> Result<Self, SettlementError> {
        let body = Body { fault, ..Body::default() };
        let mut builder = Self {
            state: BlockState { snapshot_hash: None, ..parent.state().clone() },
            body_bytes: codec::get_encoded_length(&body),
            parent,
            verifier,
            timestamp_ms,
            body,
            inputs: BTreeMap::new(),
            attesters: HashMap::new(),
            phase: Phase::Slots,
        };
        builder.adopt_validator_epoch(validator_epoch);
        builder.apply_due_activation()?;
        Ok(builder)
    }

    /// Returns the height of the block.
    pub fn height(&self) -> Height {
        self.parent.head().height + 1
    }

    /// Returns the slot that the next one must extend.
    pub fn slot_tip(&self) -> &SlotTip {
        &self.state.slot_tip
    }

    /// Returns how many more encoded bytes the body can take.
    pub fn get_remaining_bytes(&self) -> usize {
        MAX_BODY_BYTES - self.body_bytes
    }

    /// Applies what follows from the block's height, and seals the block.
    pub fn finish(mut self) -> Transition {
        self.extend_blocked_notices();
        self.apply_scheduled_changes();
        self.close_drained_escrow();
        self.end_inactive_epoch();
        self.advance_floor();
        let mut settlement = self.parent;
        settlement.append_block(self.timestamp_ms, &self.body, self.state);
        let block = Block { header: settlement.header().clone(), body: self.body };
        Transition { block, settlement, inputs: self.inputs }
    }

    /// Runs `apply` if `operation` may be added in `phase` and fits the body. `apply` must fail before it mutates.
    pub(crate) fn add_operation<T: BorshSerialize>(
        &mut self,
        phase: Phase,
        operation: T,
        apply: impl FnOnce(&mut Self, T) -> Result<(), SettlementError>,
    ) -> Result<(), SettlementError> {
        self.add_operations(phase, codec::get_encoded_length(&operation), |builder| apply(builder, operation))
    }

    /// Like [`Self::add_operation`], for operations whose encodings have `byte_count` bytes together.
    pub(crate) fn add_operations(
        &mut self,
        phase: Phase,
        byte_count: usize,
        apply: impl FnOnce(&mut Self) -> Result<(), SettlementError>,
    ) -> Result<(), SettlementError> {
        if phase < self.phase {
            return Err(SettlementError::OperationOrder);
        }
        let body_bytes = self.body_bytes + byte_count;
        if body_bytes > MAX_BODY_BYTES {
            return Err(SettlementError::TooLarge { subject: "block body", limit: MAX_BODY_BYTES, actual: body_bytes });
        }
        apply(self)?;
        (self.phase, self.body_bytes) = (phase, body_bytes);
        Ok(())
    }
}
