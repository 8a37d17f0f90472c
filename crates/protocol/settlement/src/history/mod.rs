//! The rules for certified snapshots, the archives' progress and the retention floor (`journal/decisions/retention-floor.md`).

#[cfg(test)]
mod model;

use std::collections::BTreeSet;
use std::sync::Arc;

use interlane_primitives::{
    ArchiveProgress, ChainHistory, ChainIndex, Feature, Height, HistoryClaim, HistoryPolicy, HistorySignal,
    HistoryTable, NodeGroup, NodeId, SETTLEMENT_SNAPSHOT_INTERVAL, SignatureVerifier, Signed, SnapshotId, codec,
    get_quorum,
};

use crate::builder::Phase;
use crate::state::BlockState;
use crate::{BlockBuilder, Settlement, SettlementError};

/// Bounds a chain's snapshots while the floor waits for an archive. A moving floor leaves at most 18.
const MAX_CHAIN_SNAPSHOTS: usize = 64;

/// Returns whether two consecutive signals of a block are one operation.
pub(crate) fn is_same_snapshot(left: &HistorySignal, right: &HistorySignal) -> bool {
    left.claim == right.claim && matches!(left.claim, HistoryClaim::Snapshot(_))
}

impl Settlement {
    /// Checks that the next block could count `signal`.
    pub fn check_history_signal(
        &self,
        signal: &Signed<HistorySignal>,
        verifier: &dyn SignatureVerifier,
    ) -> Result<(), SettlementError> {
        self.check_history_fields(self.state(), signal)?;
        Ok(signal.verify(verifier).map(drop)?)
    }

    /// `state` is that of the head, or of the block that is being built on it.
    fn check_history_fields(&self, state: &BlockState, signal: &Signed<HistorySignal>) -> Result<(), SettlementError> {
        let (HistorySignal { claim, height: actual }, node) = (signal.value, signal.signature.signer);
        let (registry, feature) = (&state.registry, Feature::CertifiedHistory);
        if !registry.rules.get_current_version().has(feature) {
            return Err(SettlementError::InactiveRules(feature.get_version()));
        }
        let (lowest, highest) = (self.get_lowest_anchor_height(), self.head().height);
        if !(lowest..=highest).contains(&actual) {
            return Err(SettlementError::HistorySignalHeight { lowest, highest, actual });
        }
        let signers = match claim {
            HistoryClaim::Snapshot(snapshot) => list_snapshot_signers(state, snapshot.chain),
            HistoryClaim::Archive(_) => &registry.rules.history.archivers,
        };
        if !signers.contains(&node) {
            return Err(SettlementError::UnexpectedHistorySigner(node));
        }
        let finalized_height = self.header().finalized.height.min(actual);
        let is_valid = match claim {
            HistoryClaim::Snapshot(SnapshotId { chain, base_height, block_number, .. }) => {
                let last = state.history.get_snapshots(chain).last();
                base_height <= finalized_height
                    && base_height.is_multiple_of(SETTLEMENT_SNAPSHOT_INTERVAL)
                    && registry.rules.get_version_at(base_height).has(feature)
                    && block_number <= state.get_chain(chain).record.commitment.block_number
                    && last.is_none_or(|last| last.base_height < base_height && last.block_number <= block_number)
            }
            HistoryClaim::Archive(archived_height) => {
                let last = state.history.archives.get(&node).copied().unwrap_or_default();
                archived_height <= finalized_height
                    && last.signal_height < actual
                    && last.archived_height != archived_height
            }
        };
        if is_valid { Ok(()) } else { Err(SettlementError::InvalidHistoryClaim(claim.into())) }
    }
}

fn list_snapshot_signers(state: &BlockState, chain: ChainIndex) -> &[NodeId] {
    let group = state.registry.find_snapshot_group(chain);
    group.map_or(&[], |index| state.registry.get_members(NodeGroup::Storage(index)))
}

impl BlockBuilder<'_> {
    /// Records one claim, given the `signals` of a quorum of storage members for a snapshot, or one archiver's signal.
    pub fn add_history_signals(&mut self, signals: Vec<Signed<HistorySignal>>) -> Result<(), SettlementError> {
        self.add_operations(Phase::History, codec::get_encoded_length(&signals), |builder| {
            let (first, others) = signals.split_first().ok_or(SettlementError::OperationOrder)?;
            if !others.iter().all(|other| is_same_snapshot(&first.value, &other.value)) {
                return Err(SettlementError::OperationOrder);
            }
            let mut signers = BTreeSet::new();
            for signal in &signals {
                builder.parent.check_history_fields(&builder.state, signal)?;
                if !signers.insert(signal.signature.signer) {
                    return Err(SettlementError::UnexpectedHistorySigner(signal.signature.signer));
                }
            }
            if let HistoryClaim::Snapshot(SnapshotId { chain, .. }) = first.value.claim {
                let expected = get_quorum(list_snapshot_signers(&builder.state, chain).len());
                if signers.len() < expected {
                    return Err(SettlementError::TooFewSnapshotSignals { chain, expected, actual: signers.len() });
                }
            }
            signals.iter().try_for_each(|signal| signal.verify(builder.verifier).map(drop))?;

            let floor_step = builder.get_policy().get_floor_step(builder.parent.parameters().block_time_ms);
            builder.update_history(|history| match first.value.claim {
                HistoryClaim::Snapshot(snapshot) => append_snapshot(history, snapshot, floor_step),
                HistoryClaim::Archive(archived_height) => {
                    let progress = ArchiveProgress { archived_height, signal_height: first.value.height };
                    history.archives.insert(first.signature.signer, progress);
                }
            });
            builder.body.signals.history.extend(signals);
            Ok(())
        })
    }

    /// Records which chains have committed a block so far. It runs at the activation of the floor's rules.
    pub(crate) fn mark_uncertified_starts(&mut self) {
        let chains = Vec::from_iter(self.state.chains.iter().map(|chain| {
            let has_uncertified_start = chain.record.commitment.block_number > 0;
            Arc::new(ChainHistory { has_uncertified_start, ..ChainHistory::default() })
        }));
        self.update_history(|history| history.chains = chains);
    }

    /// Brings the table in line with the registry, whose policy was `previous` before the last change.
    pub(crate) fn adopt_history_policy(&mut self, previous: &HistoryPolicy) {
        let (policy, height) = (self.get_policy().clone(), self.height());
        if policy != *previous {
            self.update_history(|history| {
                history.archives.retain(|archiver, _| policy.archivers.contains(archiver));
                // Without a retention, only each chain's newest snapshot was kept.
                if previous.retention_ms.is_none() && policy.retention_ms.is_some() {
                    history.retention_start_height = height;
                }
            });
        }
    }

    /// Applies [`interlane_primitives::RegistryOperation::AbandonHistory`], which does nothing to a chain that is not awaited.
    pub(crate) fn abandon_history(&mut self, chain: ChainIndex) {
        if self.state.history.awaits_snapshot(chain) {
            let abandoned_number = self.state.get_chain(chain).record.commitment.block_number;
            let abandoned = ChainHistory { abandoned_number, ..ChainHistory::default() };
            self.update_history(|history| history.chains[usize::from(chain.0)] = abandoned.into());
        }
    }

    pub(crate) fn advance_floor(&mut self) {
        if let Some(floor_height) = self.find_next_floor() {
            self.update_history(|history| {
                history.floor_height = floor_height;
                history.chains.iter_mut().for_each(|chain| remove_passed_snapshots(chain, floor_height));
            });
        }
    }

    fn find_next_floor(&self) -> Option<Height> {
        let (policy, history) = (self.get_policy(), &self.state.history);
        let block_time_ms = self.parent.parameters().block_time_ms;
        let height = self.parent.header().finalized.height.checked_sub(policy.get_retained_count(block_time_ms)?)?;
        let height = history.get_archived_height(policy).map_or(height, |archived_height| archived_height.min(height));
        let height = height - height % policy.get_floor_step(block_time_ms)?;
        let has_origin = |chain: &Arc<ChainHistory>| {
            !chain.has_uncertified_start || chain.snapshots.first().is_some_and(|first| first.base_height <= height)
        };
        let is_due = height > history.floor_height && height >= history.retention_start_height;
        (is_due && history.chains.iter().all(has_origin)).then_some(height)
    }

    fn get_policy(&self) -> &HistoryPolicy {
        &self.state.registry.rules.history
    }

    fn update_history(&mut self, update: impl FnOnce(&mut HistoryTable)) {
        let mut history = HistoryTable::clone(&self.state.history);
        update(&mut history);
        self.state.replace_history(history.into());
    }
}

/// Adds `snapshot`, which replaces its predecessor unless that is the origin, or the last one of a `floor_step`.
fn append_snapshot(history: &mut HistoryTable, snapshot: SnapshotId, floor_step: Option<u64>) {
    let (index, floor_height) = (usize::from(snapshot.chain.0), history.floor_height);
    history.chains.resize_with(history.chains.len().max(index + 1), Arc::default);
    let snapshots = &mut Arc::make_mut(&mut history.chains[index]).snapshots;
    let is_full = snapshots.len() >= MAX_CHAIN_SNAPSHOTS;
    snapshots.pop_if(|last| {
        let is_in_step = |step: u64| last.base_height.div_ceil(step) == snapshot.base_height.div_ceil(step);
        last.base_height > floor_height && (is_full || floor_step.is_none_or(is_in_step))
    });
    snapshots.push(snapshot);
    remove_passed_snapshots(&mut history.chains[index], floor_height);
}

/// Keeps only the newest of the snapshots at or below `floor_height`.
fn remove_passed_snapshots(chain: &mut Arc<ChainHistory>, floor_height: Height) {
    if let passed_count @ 2.. = chain.snapshots.partition_point(|snapshot| snapshot.base_height <= floor_height) {
        Arc::make_mut(chain).snapshots.drain(..passed_count - 1);
    }
}
