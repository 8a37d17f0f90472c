//! The state after a log entry: the canonical chain, its finality, and reorgs.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_merkle::IndexTree;
use interlane_primitives::codec::{self, DecodeError};
use interlane_primitives::{
    AddedFields, Amount, Block, BlockRef, Body, ChainId, ChainIndex, ChainRecord, Fault, FaultRequest, Feature,
    Genesis, Hash, Hashable, Header, Height, HistoryTable, Inclusion, Limits, NetworkId, NodeId, Parameters, Registry,
    Rules, RulesVersion, SignatureVerifier, Signed, hash_settlement_snapshot,
};

use crate::activation::compute_rules;
use crate::epochs::open_epoch;
use crate::membership::compute_next_epoch;
use crate::snapshot::{
    deserialize_states, list_histories, list_input_heights, restore_histories, restore_input_heights, serialize_states,
};
use crate::state::BlockState;
use crate::{BlockBuilder, ConfigurationError, SettlementError, Transition, validate_genesis};

const SNAPSHOT_VERSION: u8 = 4;
/// Written under rules version 3.
const SNAPSHOT_VERSION_WITHOUT_HISTORY: u8 = 3;
/// Written before rules version 3, so that validators whose program lacks those rules list the same hashes.
const SNAPSHOT_VERSION_WITHOUT_HEIGHTS: u8 = 2;
/// It differs from version 2 only in its states, which [`crate::snapshot`] tells apart.
const OLDEST_SNAPSHOT_VERSION: u8 = 1;
/// Blocks that one block may finalize. A finality proof has a header for each.
const MAX_FINALITY_STEP: u64 = 256;

/// What anchors need of a block.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockSummary {
    pub hash: Hash,
    pub timestamp_ms: u64,
}

/// The base layer's state after one log entry. Clones share nearly all of their memory.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Settlement {
    network_id: NetworkId,
    genesis_parameters: Parameters,
    /// Those in effect at `header`.
    #[borsh(skip)]
    parameters: Parameters,
    fault_key: Option<NodeId>,
    header: Header,
    head: BlockRef,
    /// The states that a reorg can return to, ending in the head's.
    #[borsh(serialize_with = "serialize_states", deserialize_with = "deserialize_states")]
    states: VecDeque<Arc<BlockState>>,
    /// From the lowest acceptable anchor to the head.
    summaries: VecDeque<BlockSummary>,
    last_fault_sequence: u64,
    finality_stalled_until_ms: u64,
}

impl Settlement {
    /// Returns the state after the genesis block, which has an empty body.
    pub fn from_genesis(genesis: &Genesis) -> Result<Self, ConfigurationError> {
        validate_genesis(genesis)?;
        let network_id = genesis.compute_network_id();
        let mut state = BlockState::default();
        state.set_registry(network_id, genesis.registry.clone());
        state.epoch = open_epoch(0, network_id.0, genesis.registry.sequencers[0], 0);
        let links = Header {
            log_parent_hash: network_id.0,
            timestamp_ms: genesis.timestamp_ms,
            rules: compute_rules(&genesis.registry.rules, &genesis.parameters, 0, 0),
            ..Header::default()
        };
        let header = seal_header(links, &Body::default(), &mut state, &BlockState::default());
        let head = header.compute_ref();
        Ok(Self {
            network_id,
            genesis_parameters: genesis.parameters,
            parameters: genesis.parameters,
            fault_key: genesis.fault_key,
            summaries: [BlockSummary { hash: head.hash, timestamp_ms: header.timestamp_ms }].into(),
            states: [Arc::new(state)].into(),
            header,
            head,
            last_fault_sequence: 0,
            finality_stalled_until_ms: 0,
        })
    }

    /// Starts the next log entry. Comparing `timestamp_ms` with a clock is the caller's duty.
    pub fn begin_block<'a>(
        &self,
        timestamp_ms: u64,
        fault: Option<Signed<FaultRequest>>,
        verifier: &'a dyn SignatureVerifier,
    ) -> Result<BlockBuilder<'a>, SettlementError> {
        let earliest_ms = self.get_next_interval_ms();
        if timestamp_ms < earliest_ms {
            return Err(SettlementError::EarlyBlock { earliest_ms, actual_ms: timestamp_ms });
        }
        let mut parent = self.clone();
        if self.header.has_committed_snapshot() {
            let state = parent.states.back_mut().expect("the head's state is retained");
            Arc::make_mut(state).snapshot_hash = Some(hash_settlement_snapshot(&self.encode_snapshot()));
        }
        if let Some(request) = &fault {
            verifier.verify_quorum(request.value.compute_hash(), &[request.signature], self.fault_key.as_slice(), 1)?;
            parent.apply_fault(request.value, timestamp_ms)?;
        }
        BlockBuilder::new(parent, timestamp_ms, fault, &self.get_next_entry_epoch(), verifier)
    }

    /// Checks that `block` is a valid next log entry, and returns its effects.
    pub fn apply(&self, block: &Block, verifier: &dyn SignatureVerifier) -> Result<Transition, SettlementError> {
        let Body { fault, slots, forced, attestations, commitments, epoch_end, changes, signals } = block.body.clone();
        let mut builder = self.begin_block(block.header.timestamp_ms, fault, verifier)?;
        slots.into_iter().try_for_each(|slot| builder.add_slot(slot))?;
        forced.into_iter().try_for_each(|batch| builder.add_forced(batch))?;
        attestations.into_iter().try_for_each(|attestation| builder.add_attestation(attestation))?;
        commitments.into_iter().try_for_each(|report| builder.add_commitment(report))?;
        epoch_end.into_iter().try_for_each(|grounds| builder.end_epoch(grounds))?;
        changes.into_iter().try_for_each(|change| builder.add_change(change))?;
        (signals.history.chunk_by(|left, right| crate::history::is_same_snapshot(&left.value, &right.value)))
            .try_for_each(|signals| builder.add_history_signals(signals.into()))?;
        (signals.readiness.chunk_by(|left, right| left.value.group == right.value.group))
            .try_for_each(|signals| builder.add_readiness(signals.into()))?;
        signals.rules.into_iter().try_for_each(|signal| builder.add_rules_signal(signal))?;
        let transition = builder.finish();
        if transition.block.header != block.header {
            let (expected, actual) = (transition.settlement.head.hash, block.header.compute_hash());
            return Err(SettlementError::HeaderMismatch { expected, actual });
        }
        Ok(transition)
    }

    /// After a reorg, `head` is the new block's parent while `header` is still the previous log entry.
    fn apply_fault(&mut self, request: FaultRequest, timestamp_ms: u64) -> Result<(), SettlementError> {
        if request.sequence <= self.last_fault_sequence {
            return Err(SettlementError::FaultReplayed { last: self.last_fault_sequence, actual: request.sequence });
        }
        self.last_fault_sequence = request.sequence;
        match request.fault {
            Fault::StallFinality { duration_ms } => {
                self.finality_stalled_until_ms = timestamp_ms.saturating_add(duration_ms);
            }
            Fault::Reorg { depth } => {
                let limit = (self.head.height - self.header.finalized.height).min(self.states.len() as u64 - 1);
                if !(1..=limit).contains(&depth) {
                    return Err(SettlementError::ReorgDepth { limit, actual: depth });
                }
                self.head = self.get_ancestor(self.head.height - depth);
                self.states.truncate(self.states.len() - depth as usize);
                self.summaries.truncate(self.summaries.len() - depth as usize);
            }
        }
        Ok(())
    }

    /// Makes the block with `body`, which produced `state`, the head.
    pub(crate) fn append_block(&mut self, timestamp_ms: u64, body: &Body, mut state: BlockState) {
        let (height, schedule) = (self.head.height + 1, &state.registry.rules);
        let finalized_height = self.compute_next_finalized_height(timestamp_ms, schedule.get_current_version());
        let (mut rules, log_index) =
            (compute_rules(schedule, &self.genesis_parameters, height, finalized_height), self.header.log_index + 1);
        let added_fields = AddedFields {
            next_epoch: compute_next_epoch(&state.registry, body, log_index),
            floor_height: state.history.floor_height,
            history_hash: state.history_hash,
            settlement_hash: self.state().snapshot_hash,
        };
        rules.added_fields = added_fields.encode();
        let links = Header {
            log_index,
            log_parent_hash: self.header.compute_hash(),
            height,
            parent_hash: self.head.hash,
            timestamp_ms,
            finalized: self.get_ancestor(finalized_height),
            rules: self.widen_anchor_lag(rules, finalized_height),
            ..Header::default()
        };
        self.header = seal_header(links, body, &mut state, self.state());
        self.head = self.header.compute_ref();
        self.parameters = self.genesis_parameters.get_effective(&self.header);

        self.states.push_back(Arc::new(state));
        retain_newest(&mut self.states, self.parameters.finality_depth + 1);
        self.summaries.push_back(BlockSummary { hash: self.head.hash, timestamp_ms });
        let summary_count = self.head.height - self.get_lowest_anchor_height() + 1;
        retain_newest(&mut self.summaries, summary_count);
    }

    fn compute_next_finalized_height(&self, timestamp_ms: u64, version: RulesVersion) -> Height {
        let current = self.header.finalized.height;
        if timestamp_ms < self.finality_stalled_until_ms {
            return current;
        }
        let max_step = if version.has(Feature::LongFinalityStalls) {
            MAX_FINALITY_STEP
        } else {
            compute_anchor_step(self.parameters.max_anchor_lag)
        };
        (self.head.height + 1).saturating_sub(self.parameters.finality_depth).clamp(current, current + max_step)
    }

    /// Raises `max_anchor_lag` in the next header's `rules` for as long as the lowest anchor trails a jump of finality.
    fn widen_anchor_lag(&self, mut rules: Rules, finalized_height: Height) -> Rules {
        let limits = rules.limits.unwrap_or(self.genesis_parameters.to_limits());
        let lowest_height = self.get_lowest_anchor_height().saturating_add(compute_anchor_step(limits.max_anchor_lag));
        let max_anchor_lag = finalized_height.saturating_sub(lowest_height);
        if max_anchor_lag > limits.max_anchor_lag {
            rules.limits = Some(Limits { max_anchor_lag, ..limits });
        }
        rules
    }

    /// Returns the lowest anchor of a slot that has batches. Unlike an empty slot's, it does not age with a stall,
    /// because nodes prune the headers that an older one could cite.
    pub(crate) fn get_lowest_input_anchor_height(&self) -> Height {
        let target = self.registry().rules.get_target_limits().unwrap_or(self.genesis_parameters.to_limits());
        let anchor_lag = target.max_anchor_lag.min(self.parameters.max_anchor_lag);
        self.head.height.saturating_sub(self.parameters.max_unfinalized_blocks.saturating_add(anchor_lag))
    }

    fn get_ancestor(&self, height: Height) -> BlockRef {
        BlockRef { height, hash: self.get_summary(height).expect("blocks from the finalized one are retained").hash }
    }

    pub(crate) fn get_summary(&self, height: Height) -> Option<&BlockSummary> {
        let distance = usize::try_from(self.head.height.checked_sub(height)?).ok()?;
        self.summaries.iter().nth_back(distance)
    }

    pub(crate) fn get_lowest_anchor_height(&self) -> Height {
        self.parameters.get_lowest_anchor_height(&self.header)
    }

    pub(crate) fn state(&self) -> &BlockState {
        self.states.back().expect("the head's state is retained")
    }

    /// Returns the earliest timestamp of the next log entry.
    pub fn get_next_interval_ms(&self) -> u64 {
        let interval_ms = self.parameters.block_time_ms;
        (self.header.timestamp_ms / interval_ms).saturating_add(1).saturating_mul(interval_ms)
    }

    /// Returns the network's id.
    pub fn network_id(&self) -> NetworkId {
        self.network_id
    }

    pub(crate) fn fault_key(&self) -> Option<NodeId> {
        self.fault_key
    }

    pub(crate) fn genesis_parameters(&self) -> &Parameters {
        &self.genesis_parameters
    }

    /// Returns the parameters in effect at the head, by which the next log entry is checked.
    pub fn parameters(&self) -> &Parameters {
        &self.parameters
    }

    /// Returns the head's header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Returns the head's height and hash.
    pub fn head(&self) -> BlockRef {
        self.head
    }

    /// Returns the sequence number that the next fault request must exceed.
    pub fn last_fault_sequence(&self) -> u64 {
        self.last_fault_sequence
    }

    /// Returns the registry at the head.
    pub fn registry(&self) -> &Arc<Registry> {
        &self.state().registry
    }

    /// Returns the floor and the certified snapshots at the head.
    pub fn history(&self) -> &Arc<HistoryTable> {
        &self.state().history
    }

    /// Returns whether the head's registry may differ from its parent's.
    pub fn has_new_registry(&self) -> bool {
        self.states.iter().nth_back(1).is_none_or(|parent| parent.registry_hash != self.header.registry_hash)
    }

    /// Returns, by asset index, the value in entries of rules version 1 that the head's commitments have debited and not credited.
    pub fn escrow(&self) -> &[Amount] {
        &self.state().escrow
    }

    /// Returns the index of `chain`.
    pub fn find_chain(&self, chain: ChainId) -> Option<ChainIndex> {
        self.state().find_chain(chain).ok()
    }

    /// Returns the record of the chain at `index`.
    pub fn get_record(&self, index: ChainIndex) -> Option<&ChainRecord> {
        self.state().chains.get(usize::from(index.0)).map(|chain| &chain.record)
    }

    /// Returns the record of the chain at `index` with its path to the head's `chains_root`.
    pub fn prove_record(&self, index: ChainIndex) -> Option<Inclusion<ChainRecord>> {
        self.get_record(index).map(|&record| Inclusion { record, proof: self.state().chain_tree.prove(index) })
    }

    /// Returns the tree whose root is the head's `chains_root`.
    pub fn chain_tree(&self) -> &IndexTree {
        &self.state().chain_tree
    }

    /// Encodes the state. Validators at the same log index produce the same bytes.
    pub fn encode_snapshot(&self) -> Vec<u8> {
        if !self.header.rules.version.has(Feature::PausedNotices) {
            return codec::encode_versioned(SNAPSHOT_VERSION_WITHOUT_HEIGHTS, self);
        }
        let input_heights = list_input_heights(&self.states);
        if !self.header.rules.version.has(Feature::CertifiedHistory) {
            return codec::encode_versioned(SNAPSHOT_VERSION_WITHOUT_HISTORY, &(input_heights, self));
        }
        codec::encode_versioned(SNAPSHOT_VERSION, &(list_histories(&self.states), (input_heights, self)))
    }

    /// Decodes a snapshot that the caller trusts: its own, or one whose hash a header or f+1 validators state.
    pub fn decode_snapshot(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (histories, (input_heights, mut settlement)): (_, (_, Self)) = match bytes.first() {
            Some(&version @ OLDEST_SNAPSHOT_VERSION..=SNAPSHOT_VERSION_WITHOUT_HEIGHTS) => {
                (Vec::new(), (Vec::new(), codec::decode_versioned(version, bytes)?))
            }
            Some(&version @ SNAPSHOT_VERSION_WITHOUT_HISTORY) => (Vec::new(), codec::decode_versioned(version, bytes)?),
            _ => codec::decode_versioned(SNAPSHOT_VERSION, bytes)?,
        };
        restore_input_heights(&mut settlement.states, input_heights);
        restore_histories(&mut settlement.states, histories);
        settlement.parameters = settlement.genesis_parameters.get_effective(&settlement.header);
        for state in &mut settlement.states {
            Arc::make_mut(state).update_chain_tree(&[]);
        }
        Ok(settlement)
    }
}

/// Completes `links`, which locates a block in the log, with the commitments to its body and resulting state.
fn seal_header(links: Header, body: &Body, state: &mut BlockState, parent: &BlockState) -> Header {
    let changed_chains = state.update_chain_tree(&parent.chains).into_iter().collect();
    Header {
        body_hash: body.compute_hash(),
        chains_root: state.chain_tree.root(),
        changed_chains,
        epoch: state.epoch,
        slot_tip: state.slot_tip,
        registry_hash: state.registry_hash,
        chain_count: state.chains.len() as u16,
        asset_count: state.escrow.len() as u16,
        rules: Rules {
            has_open_escrow: state.has_open_escrow(),
            drain_times_ms: state.list_drain_times(links.timestamp_ms),
            frozen_chains: state.registry.get_frozen_chains(),
            fee_change_count: state.registry.rules.fee_changes.len() as u32,
            ..links.rules
        },
        ..links
    }
}

/// Returns how far the lowest anchor may rise in one block. A jump would invalidate every slot in flight.
fn compute_anchor_step(max_anchor_lag: u64) -> u64 {
    (max_anchor_lag / 4).max(2)
}

fn retain_newest<T>(queue: &mut VecDeque<T>, count: u64) {
    queue.drain(..queue.len().saturating_sub(count as usize));
}
