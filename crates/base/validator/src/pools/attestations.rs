//! Commitments that are not finalized, with the attestations that they have so far.
//!
//! A verifier repeats a usable report until the chain is committed. So any report but its latest may be evicted.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use interlane_primitives::limits::MAX_REPORT_RELEASES;
use interlane_primitives::{
    Attestation, ChainIndex, ChainSpec, Commitment, CommitmentReport, Hash, NodeId, Registry, SignatureError, Signed,
    codec,
};
use interlane_runtime::Instant;
use interlane_settlement::{BlockBuilder, SettlementError};

use super::budget::{WorkBudget, compute_attestation_work, compute_report_work};

/// One verifier's commitments of one chain.
const MAX_COMMITMENTS_PER_SIGNER: usize = 4096;
/// The sum of [`SignedReport::get_weight`] over those commitments.
const MAX_WEIGHT_PER_SIGNER: usize = 4 * MAX_REPORT_RELEASES;
/// Commitments of one chain in one block. Each takes a pass over the chain's candidates.
const MAX_CHAINED_COMMITMENTS: usize = 4;
/// Commitments leave this much of the body to an epoch's end and to registry changes.
const RESERVED_BODY_BYTES: usize = 256 << 10;

type SharedAttestation = Arc<Signed<Attestation>>;
/// A block number and a commitment's hash.
type CandidateKey = (u64, Hash);

/// Admission does not wait for the check of a signature, so selection asks the signature cache.
#[derive(Default)]
pub(crate) struct AttestationPool {
    chains: BTreeMap<ChainIndex, ChainCandidates>,
    /// Numbers the posted reports and the chains' turns.
    last_sequence: u64,
}

#[derive(Default)]
struct ChainCandidates {
    /// At least one report for each key, and at most one from each signer, in the order of arrival.
    candidates: BTreeMap<CandidateKey, Vec<SignedReport>>,
    signers: BTreeMap<NodeId, SignerState>,
    /// Chains use a block's budget in the order of this number.
    last_turn_sequence: u64,
}

#[derive(Default)]
struct SignerState {
    /// By [`SignedReport::sequence`].
    keys: BTreeMap<u64, CandidateKey>,
    weight: usize,
    /// Its reports and signatures that settlement has refused. Signers with fewer are tried first.
    failure_count: u64,
}

struct SignedReport {
    attestation: SharedAttestation,
    /// The signer's longest report of the commitment. Only settlement can check its releases.
    report: CommitmentReport,
    arrived_at: Instant,
    /// That of the latest time that the signer posted the commitment.
    sequence: u64,
}

/// A block that is taking commitments.
struct Selection<'a, 'b> {
    builder: &'a mut BlockBuilder<'b>,
    budget: WorkBudget,
    /// The block's attestations, by address: two that claim the same signature need not be equal.
    included: HashSet<*const Signed<Attestation>>,
}

impl AttestationPool {
    /// Records that `attestation` covers `report`, whose commitment has `hash`. Both come from the signer.
    pub fn insert_report(
        &mut self,
        index: ChainIndex,
        hash: Hash,
        report: CommitmentReport,
        attestation: &SharedAttestation,
        now: Instant,
    ) {
        self.last_sequence += 1;
        let key = (report.commitment.block_number, hash);
        let posted =
            SignedReport { attestation: attestation.clone(), report, arrived_at: now, sequence: self.last_sequence };
        self.chains.entry(index).or_default().insert_report(key, posted);
    }

    /// Commits each chain to the newest block of its input that has enough attestations, as far as `budget` allows.
    pub fn fill_block(&mut self, builder: &mut BlockBuilder, registry: &Registry, now: Instant, budget: WorkBudget) {
        let mut selection = Selection { builder, budget, included: HashSet::new() };
        let mut chains = Vec::from_iter(&mut self.chains);
        chains.sort_by_key(|(_, chain)| chain.last_turn_sequence);
        let inclusion_seconds = metrics::histogram!("interlane_stage_seconds", "stage" => "inclusion");
        for (&index, chain) in chains {
            let Some(spec) = registry.chains.get(usize::from(index.0)) else { continue };
            // What was attested before a freeze must not be committed on resumption.
            chain.retain_signers(if registry.rules.find_freeze(spec.id).is_some() { &[] } else { &spec.verifiers });
            let earlier_budget = selection.budget;
            for _ in 0..MAX_CHAINED_COMMITMENTS {
                // A report starts at the commitment that its verifier last saw, so after a reorg several are chained.
                let Some(attested_at) = chain.add_newest_commitment(&mut selection, index, spec) else { break };
                inclusion_seconds.record(now - attested_at);
            }
            if !selection.budget.has_deferred_since(&earlier_budget) {
                self.last_sequence += 1;
                chain.last_turn_sequence = self.last_sequence;
            }
        }
    }

    /// Removes the candidates up to the `finalized` commitment, and reports those that contradict it.
    pub fn remove_finalized(&mut self, index: ChainIndex, finalized: &Commitment) {
        let Some(chain) = self.chains.get_mut(&index) else { return };
        let later = chain.candidates.split_off(&(finalized.block_number + 1, Hash::ZERO));
        for removed in std::mem::replace(&mut chain.candidates, later).into_values().flatten() {
            let (signer, commitment) = (removed.get_signer(), removed.report.commitment);
            chain.signers.entry(signer).or_default().remove_report(&removed);
            if commitment.input_hash == finalized.input_hash && commitment != *finalized {
                metrics::counter!("interlane_base_conflicting_attestations_total").increment(1);
                tracing::warn!(%signer, chain = %finalized.chain, block_number = finalized.block_number,
                    "a verifier attested to a result that differs from the finalized one");
            }
        }
        if chain.candidates.is_empty() {
            self.chains.remove(&index);
        }
    }
}

impl SignedReport {
    fn get_signer(&self) -> NodeId {
        self.attestation.signature.signer
    }

    /// Totals count less than releases, because every report of rules version 1 repeats all of them.
    fn get_weight(&self) -> usize {
        self.report.releases().len() + self.report.totals.len() / 4
    }
}

impl SignerState {
    fn remove_report(&mut self, removed: &SignedReport) {
        self.keys.remove(&removed.sequence);
        self.weight -= removed.get_weight();
    }

    /// Returns the least recently posted report if the signer is over its quota. A block number says nothing about
    /// use: after a reorg or a rollback, only a report below the earlier ones can be committed.
    fn find_excess_key(&self) -> Option<CandidateKey> {
        let is_excessive = self.keys.len() > MAX_COMMITMENTS_PER_SIGNER || self.weight > MAX_WEIGHT_PER_SIGNER;
        self.keys.values().next().copied().filter(|_| is_excessive)
    }
}

impl ChainCandidates {
    fn insert_report(&mut self, key: CandidateKey, posted: SignedReport) {
        let signer = posted.get_signer();
        let (reports, state) = (self.candidates.entry(key).or_default(), self.signers.entry(signer).or_default());
        state.keys.insert(posted.sequence, key);
        if let Some(known) = reports.iter_mut().find(|known| known.get_signer() == signer) {
            state.remove_report(known);
            known.sequence = posted.sequence;
            if known.report.releases().len() < posted.report.releases().len() {
                known.report = posted.report;
            }
            state.weight += known.get_weight();
        } else {
            state.weight += posted.get_weight();
            reports.push(posted);
        }
        while let Some(key) = self.signers[&signer].find_excess_key() {
            self.evict_report(key, signer);
        }
    }

    fn evict_report(&mut self, key: CandidateKey, signer: NodeId) {
        let Some(reports) = self.candidates.get_mut(&key) else { return };
        for removed in reports.extract_if(.., |report| report.get_signer() == signer) {
            self.signers.entry(signer).and_modify(|state| state.remove_report(&removed));
        }
        if reports.is_empty() {
            self.candidates.remove(&key);
        }
    }

    fn retain_signers(&mut self, verifiers: &[NodeId]) {
        while let Some(&signer) = self.signers.keys().find(|signer| !verifiers.contains(signer)) {
            for key in self.signers.remove(&signer).unwrap_or_default().keys.into_values() {
                self.evict_report(key, signer);
            }
        }
    }

    /// Adds one commitment, and returns when it reached its threshold. Evicts the reports that settlement refuses.
    fn add_newest_commitment(
        &mut self,
        selection: &mut Selection,
        index: ChainIndex,
        spec: &ChainSpec,
    ) -> Option<Instant> {
        let (record, threshold) = (selection.builder.get_record(index)?, usize::from(spec.threshold));
        let uncommitted = (record.commitment.block_number + 1, Hash::ZERO)..(record.input.number + 1, Hash::ZERO);
        let mut refused = Vec::new();
        let attested_at = self.candidates.range(uncommitted).rev().find_map(|(&key, reports)| {
            let attested_at = reports.get(threshold - 1)?.arrived_at;
            selection.builder.count_covered_inputs(index, &reports[0].report.commitment).ok()?;
            let mut reports = Vec::from_iter(reports);
            reports.sort_by_key(|report| (self.signers[&report.get_signer()].failure_count, selection.is_new(report)));
            loop {
                match selection.add_commitment(index, &reports) {
                    Ok(is_added) => return is_added.then_some(attested_at),
                    Err(signer) => {
                        reports.retain(|report| report.get_signer() != signer);
                        self.signers.entry(signer).or_default().failure_count += 1;
                        refused.push((key, signer));
                    }
                }
            }
        });
        refused.into_iter().for_each(|(key, signer)| self.evict_report(key, signer));
        attested_at
    }
}

impl Selection<'_, '_> {
    /// Returns whether the block lacks the attestation of `report`.
    fn is_new(&self, report: &SignedReport) -> bool {
        !self.included.contains(&Arc::as_ptr(&report.attestation))
    }

    /// Tries as many attestations of `reports` as settlement needs, with the first report that has the missing releases.
    /// Returns whether the commitment was added, or else the signer whose signature or report is invalid.
    fn add_commitment(&mut self, index: ChainIndex, reports: &[&SignedReport]) -> Result<bool, NodeId> {
        let committed_count = self.builder.get_release_count(index);
        let source =
            reports.iter().find_map(|source| Some((source, source.report.get_releases_from(committed_count)?)));
        let Some((source, releases)) = source else { return Ok(false) };
        let threshold = self.builder.get_attestation_threshold(index, releases);
        let Some(quorum) = reports.get(..threshold) else { return Ok(false) };
        let attestations =
            Vec::from_iter(quorum.iter().filter(|report| self.is_new(report)).map(|report| report.attestation.clone()));
        let attestation_work: usize =
            attestations.iter().map(|attestation| compute_attestation_work(attestation)).sum();
        if !self.budget.charge_work(compute_report_work(&source.report, releases.len()) + attestation_work) {
            return Ok(false);
        }
        let report = source.report.trim_releases(committed_count).ok_or(source.get_signer())?;
        let byte_count = codec::get_encoded_length(&(&report, &attestations));
        if byte_count + RESERVED_BODY_BYTES > self.builder.get_remaining_bytes() {
            return Ok(false);
        }
        self.builder.add_attested_commitment(report, &attestations).map_err(|error| match error {
            SettlementError::Signature(SignatureError::Invalid { signer, .. }) => signer,
            _ => source.get_signer(),
        })?;
        self.included.extend(attestations.iter().map(Arc::as_ptr));
        Ok(true)
    }
}
