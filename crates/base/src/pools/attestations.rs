//! Commitments that are not finalized, with the attestations that they have so far.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use interlane_primitives::{
    Attestation, ChainIndex, ChainSpec, Commitment, CommitmentReport, Hash, NodeId, Registry, SignatureVerifier, Signed,
};
use interlane_runtime::Instant;
use interlane_settlement::BlockBuilder;

/// One verifier's commitments of one chain. Commitments are cumulative, so the lowest one is evicted.
const MAX_COMMITMENTS_PER_SIGNER: usize = 4096;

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
    signer_counts: BTreeMap<NodeId, usize>,
}

struct Candidate {
    report: CommitmentReport,
    /// At most one from each signer, with its time of arrival, earliest first.
    attestations: Vec<(SharedAttestation, Instant)>,
    /// The signers whose signature has failed its check.
    invalid_signers: Vec<NodeId>,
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
            report,
            attestations: Vec::new(),
            invalid_signers: Vec::new(),
        });
        if candidate.find_signer(signer).is_some() {
            return;
        }
        candidate.attestations.push((attestation.clone(), now));
        match chain.signer_counts.entry(signer).or_default() {
            count if *count < MAX_COMMITMENTS_PER_SIGNER => *count += 1,
            _ => chain.evict_lowest(signer),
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
            let uncommitted = (record.commitment.block_number + 1, Hash::ZERO)..(record.input.number + 1, Hash::ZERO);
            for (_, candidate) in chain.candidates.range_mut(uncommitted).rev() {
                if candidate.add_to_block(builder, spec, &mut included, verifier).is_some() {
                    inclusion_seconds.record(now - candidate.attestations[usize::from(spec.threshold) - 1].1);
                    break;
                }
            }
        }
    }

    /// Removes the candidates up to the `finalized` commitment, and reports those that contradict it.
    pub fn remove_finalized(&mut self, index: ChainIndex, finalized: &Commitment) {
        let Some(chain) = self.0.get_mut(&index) else { return };
        let later = chain.candidates.split_off(&(finalized.block_number + 1, Hash::ZERO));
        for Candidate { report, attestations, .. } in std::mem::replace(&mut chain.candidates, later).into_values() {
            let is_wrong = report.commitment.input_hash == finalized.input_hash && report.commitment != *finalized;
            for signer in attestations.iter().map(|(attestation, _)| attestation.signature.signer) {
                chain.signer_counts.entry(signer).and_modify(|count| *count -= 1);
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

impl ChainCandidates {
    fn evict_lowest(&mut self, signer: NodeId) {
        let emptied_key = self.candidates.iter_mut().find_map(|(&key, candidate)| {
            candidate.attestations.remove(candidate.find_signer(signer)?);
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

    /// Adds the commitment with a threshold of valid attestations, preferring those that the block already has.
    fn add_to_block(
        &mut self,
        builder: &mut BlockBuilder,
        spec: &ChainSpec,
        included: &mut IncludedAttestations,
        verifier: &dyn SignatureVerifier,
    ) -> Option<()> {
        let threshold = usize::from(spec.threshold);
        if self.attestations.len() < threshold {
            return None;
        }
        builder.check_commitment(&self.report).ok()?;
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
        builder.add_commitment(self.report.clone()).ok()
    }
}
