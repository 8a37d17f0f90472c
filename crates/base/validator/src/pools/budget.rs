//! Bounds the work that one proposal takes to build and to verify.

use interlane_primitives::limits::MAX_SLOT_BYTES;
use interlane_primitives::{
    Attestation, Body, CommitmentReport, NodeSignature, Parameters, Registry, Signed, Slot, get_quorum,
};
use interlane_wire::base::MAX_ATTESTED_COMMITMENTS;

use crate::Config;

/// The unit of work is the check of one release, which takes about 1 µs.
const WORK_PER_MARGIN_MS: usize = 128;
/// The work of one signature in a batch.
const SIGNATURE_WORK: usize = 16;
/// The work of a commitment, apart from its releases, totals and attestations.
const COMMITMENT_WORK: usize = 4;
const MAX_SLOT_WORK: usize = MAX_SLOT_BYTES / size_of::<NodeSignature>() * SIGNATURE_WORK / 2;
const MAX_ATTESTATION_WORK: usize = SIGNATURE_WORK + MAX_ATTESTED_COMMITMENTS / 4;

/// Most signatures were checked on arrival, so they count half.
pub(super) fn compute_slot_work(slot: &Slot) -> usize {
    let signature_count: usize = slot.entries.iter().map(|entry| entry.certificate.signatures.len()).sum();
    (1 + signature_count) * SIGNATURE_WORK / 2
}

pub(super) fn compute_attestation_work(attestation: &Signed<Attestation>) -> usize {
    SIGNATURE_WORK + attestation.value.commitment_hashes.len() / 4
}

/// A block holds the last `release_count` releases of `report`.
pub(super) fn compute_report_work(report: &CommitmentReport, release_count: usize) -> usize {
    COMMITMENT_WORK + release_count + report.totals.len() / 4
}

/// The work that one pool may still add to a block. One operation may exceed it, so that the largest is not excluded.
#[derive(Clone, Copy)]
pub(crate) struct WorkBudget {
    remaining_work: usize,
    /// How many operations have exceeded `remaining_work`.
    excess_count: usize,
}

impl WorkBudget {
    /// Uses the default timeout margin, because the other validators' settings are unknown.
    pub fn new(parameters: &Parameters) -> Self {
        let margin_ms = Config::default().get_timeout_margin(parameters).as_millis() as usize;
        Self { remaining_work: margin_ms.saturating_mul(WORK_PER_MARGIN_MS), excess_count: 0 }
    }

    /// Returns whether an operation of `work` may be checked. A failed check is charged too.
    pub fn charge_work(&mut self, work: usize) -> bool {
        let Some(remaining_work) = self.remaining_work.checked_sub(work) else {
            self.excess_count += 1;
            return self.excess_count == 1;
        };
        self.remaining_work = remaining_work;
        true
    }

    /// Returns `false` if no correct proposer with this budget can have built `body`. It checks no signature.
    pub fn covers_body(&self, body: &Body, registry: &Registry) -> bool {
        let max_threshold = registry.chains.iter().map(|spec| usize::from(spec.threshold)).max().unwrap_or(0);
        // The ledger's releases of a mintable asset need a quorum.
        let max_threshold = max_threshold.max(get_quorum(registry.validators().len()));
        let slot_work: usize = body.slots.iter().map(|slot| compute_slot_work(slot)).sum();
        let attestation_work: usize = body.attestations.iter().map(|value| compute_attestation_work(value)).sum();
        let report_works = body.commitments.iter().map(|report| compute_report_work(report, report.releases().len()));
        let report_work = report_works.clone().sum::<usize>() - report_works.max().unwrap_or(0);
        body.signals.history.len() < 2 * super::history::BLOCK_SIGNAL_TARGET
            && slot_work.saturating_sub(MAX_SLOT_WORK) <= self.remaining_work
            && attestation_work.saturating_sub(max_threshold * MAX_ATTESTATION_WORK) + report_work
                <= self.remaining_work
    }

    /// Returns whether, since the state `earlier`, an operation was refused and none was allowed to exceed the budget.
    pub fn has_deferred_since(&self, earlier: &Self) -> bool {
        0 < earlier.excess_count && earlier.excess_count < self.excess_count
    }
}
