//! Commitments that are not finalized, with the attestations that they have so far.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use interlane_primitives::limits::MAX_REPORT_RELEASES;
use interlane_primitives::{
    Attestation, ChainIndex, ChainSpec, Commitment, CommitmentReport, Hash, NodeId, Registry, SignatureVerifier, Signed,
};
use interlane_runtime::Instant;
use interlane_settlement::{BlockBuilder, SettlementError};

/// One verifier's commitments of one chain. Commitments are cumulative, so the lowest one is evicted.
const MAX_COMMITMENTS_PER_SIGNER: usize = 4096;

/// The releases in those commitments' reports. A verifier repeats them until they are committed.
const MAX_RELEASES_PER_SIGNER: usize = 4 * MAX_REPORT_RELEASES;

type SharedAttestation = Arc<Signed<Attestation>>;
/// The attestations in a block, by address: two that claim the same signature need not be equal.
type IncludedAttestations = HashSet<*const Signed<Attestation>>;

/// Admission does not wait for the check of a signature, so selection asks the signature cache.
#[derive(Default)]
pub(crate) struct AttestationPool(BTreeMap<ChainIndex, ChainCandidates>);

#[derive(Default)]
struct ChainCandidates {
    /// By block number and commitment hash.
    candidates: BTreeMap<(u64, Hash), Candidate>,
    signer_usage: BTreeMap<NodeId, SignerUsage>,
}

#[derive(Default)]
struct SignerUsage {
    commitment_count: usize,
    release_count: usize,
}

struct Candidate {
    commitment: Commitment,
    /// Each signer's longest report. Only settlement can check releases, so none displaces another signer's.
    reports: BTreeMap<NodeId, CommitmentReport>,
    /// At most one from each signer, with its time of arrival, earliest first.
    attestations: Vec<(SharedAttestation, Instant)>,
    /// The signers whose signature has failed its check.
    invalid_signers: Vec<NodeId>,
    /// The signers whose releases have failed theirs, which is too costly to repeat for every proposal.
    invalid_reporters: Vec<NodeId>,
}

impl AttestationPool {
    /// Records that `attestation`, which comes from its signer, covers `report`, whose commitment has `hash`.
    pub fn insert_report(
        &mut self,
        index: ChainIndex,
        hash: Hash,
        report: CommitmentReport,
        attestation: &SharedAttestation,
        now: Instant,
    ) {
        let signer = attestation.signature.signer;
        let chain = self.0.entry(index).or_default();
        let candidate = (chain.candidates.entry((report.commitment.block_number, hash))).or_insert(Candidate {
            commitment: report.commitment,
            reports: BTreeMap::new(),
            attestations: Vec::new(),
            invalid_signers: Vec::new(),
            invalid_reporters: Vec::new(),
        });
        let usage = chain.signer_usage.entry(signer).or_default();
        if candidate.find_signer(signer).is_none() {
            candidate.attestations.push((attestation.clone(), now));
            usage.commitment_count += 1;
        }
        if candidate.reports.get(&signer).is_none_or(|known| known.releases().len() < report.releases().len()) {
            usage.release_count += report.releases().len();
            usage.release_count -= candidate.reports.insert(signer, report).map_or(0, |known| known.releases().len());
        }
        while chain.signer_usage[&signer].is_excessive() {
            chain.evict_lowest(signer);
        }
    }

    /// Commits each chain to the newest block of its input that has enough attestations.
    pub fn fill_block(
        &mut self,
        builder: &mut BlockBuilder,
        registry: &Registry,
        now: Instant,
        verifier: &dyn SignatureVerifier,
    ) {
        let inclusion_seconds = metrics::histogram!("interlane_stage_seconds", "stage" => "inclusion");
        let mut included = IncludedAttestations::new();
        for (&index, chain) in &mut self.0 {
            let Some((&record, spec)) = builder.get_record(index).zip(registry.chains.get(usize::from(index.0))) else {
                continue;
            };
            if registry.rules.find_freeze(spec.id).is_some() {
                continue;
            }
            let (mut committed_number, initial_release_count) =
                (record.commitment.block_number, builder.get_release_count(index));
            // A report starts at the commitment that its verifier last saw, so after a reorg several must be chained.
            while builder.get_release_count(index) - initial_release_count < MAX_REPORT_RELEASES as u64 {
                let uncommitted = (committed_number + 1, Hash::ZERO)..(record.input.number + 1, Hash::ZERO);
                let added = chain.candidates.range_mut(uncommitted).rev().find_map(|(_, candidate)| {
                    candidate.add_to_block(builder, index, spec, &mut included, verifier).map(|()| candidate)
                });
                let Some(candidate) = added else { break };
                inclusion_seconds.record(now - candidate.attestations[usize::from(spec.threshold) - 1].1);
                committed_number = candidate.commitment.block_number;
            }
        }
    }

    /// Removes the candidates up to the `finalized` commitment, and reports those that contradict it.
    pub fn remove_finalized(&mut self, index: ChainIndex, finalized: &Commitment) {
        let Some(chain) = self.0.get_mut(&index) else { return };
        let later = chain.candidates.split_off(&(finalized.block_number + 1, Hash::ZERO));
        for Candidate { commitment, reports, .. } in std::mem::replace(&mut chain.candidates, later).into_values() {
            let is_wrong = commitment.input_hash == finalized.input_hash && commitment != *finalized;
            for (signer, report) in reports {
                chain.signer_usage.entry(signer).or_default().remove_report(&report);
                if is_wrong {
                    metrics::counter!("interlane_base_conflicting_attestations_total").increment(1);
                    tracing::warn!(%signer, chain = %finalized.chain, block_number = finalized.block_number,
                        "a verifier attested to a result that differs from the finalized one");
                }
            }
        }
        if chain.candidates.is_empty() {
            self.0.remove(&index);
        }
    }
}

impl SignerUsage {
    fn is_excessive(&self) -> bool {
        self.commitment_count > MAX_COMMITMENTS_PER_SIGNER || self.release_count > MAX_RELEASES_PER_SIGNER
    }

    fn remove_report(&mut self, report: &CommitmentReport) {
        self.commitment_count -= 1;
        self.release_count -= report.releases().len();
    }
}

impl ChainCandidates {
    fn evict_lowest(&mut self, signer: NodeId) {
        let emptied_key = self.candidates.iter_mut().find_map(|(&key, candidate)| {
            candidate.attestations.remove(candidate.find_signer(signer)?);
            self.signer_usage.entry(signer).or_default().remove_report(&candidate.reports.remove(&signer)?);
            Some(candidate.attestations.is_empty().then_some(key))
        });
        if let Some(key) = emptied_key.flatten() {
            self.candidates.remove(&key);
        }
    }
}

impl Candidate {
    fn find_signer(&self, signer: NodeId) -> Option<usize> {
        self.attestations.iter().position(|(attestation, _)| attestation.signature.signer == signer)
    }

    /// Returns a valid report with exactly the releases that `builder` lacks.
    fn select_report(&mut self, builder: &BlockBuilder, index: ChainIndex) -> Option<CommitmentReport> {
        for (signer, report) in &self.reports {
            let is_valid = !self.invalid_reporters.contains(signer);
            let Some(report) = is_valid.then(|| report.trim_releases(builder.get_release_count(index))).flatten()
            else {
                continue;
            };
            match builder.check_commitment(&report) {
                Ok(()) => return Some(report),
                Err(SettlementError::MalformedReleases(_) | SettlementError::Overdraft { .. }) => {
                    self.invalid_reporters.push(*signer)
                }
                Err(SettlementError::UnknownInput { .. }) => return None,
                Err(_) => {}
            }
        }
        None
    }

    /// Adds the commitment with a threshold of valid attestations, preferring those that the block already has.
    fn add_to_block(
        &mut self,
        builder: &mut BlockBuilder,
        index: ChainIndex,
        spec: &ChainSpec,
        included: &mut IncludedAttestations,
        verifier: &dyn SignatureVerifier,
    ) -> Option<()> {
        let threshold = usize::from(spec.threshold);
        if self.attestations.len() < threshold {
            return None;
        }
        let report = self.select_report(builder, index)?;
        let mut attestations: Vec<_> = self.attestations.iter().map(|(attestation, _)| attestation).collect();
        attestations.sort_by_key(|attestation| !included.contains(&Arc::as_ptr(attestation)));
        let is_valid = |attestation: &&SharedAttestation| {
            let signer = attestation.signature.signer;
            let is_eligible = spec.verifiers.contains(&signer) && !self.invalid_signers.contains(&signer);
            is_eligible && attestation.verify(verifier).inspect_err(|_| self.invalid_signers.push(signer)).is_ok()
        };
        let selected: Vec<_> = attestations.into_iter().filter(is_valid).take(threshold).collect();
        if selected.len() < threshold {
            return None;
        }
        for attestation in selected {
            if !included.contains(&Arc::as_ptr(attestation)) {
                builder.add_attestation(attestation.clone()).ok()?;
                included.insert(Arc::as_ptr(attestation));
            }
        }
        builder.add_commitment(report).ok()
    }
}
