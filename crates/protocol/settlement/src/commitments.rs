//! The rules for commitments. Those for the value that they move are in `releases` and `escrow`.

use std::sync::Arc;

use interlane_primitives::{
    Amount, AssetIndex, Attestation, ChainIndex, ChainRecord, Commitment, CommitmentReport, Hashable, Release, Signed,
    codec, get_quorum,
};

use crate::builder::Phase;
use crate::emergency::check_not_frozen;
use crate::state::ChainFlows;
use crate::{BlockBuilder, SettlementError};

/// The effects of a valid commitment.
struct CommitmentEffects {
    index: ChainIndex,
    covered_input_count: usize,
    /// Absent if the chain's totals stay the same.
    escrow: Option<Vec<(AssetIndex, Amount)>>,
    flows: Option<ChainFlows>,
}

impl BlockBuilder<'_> {
    /// Returns the record, so far, of the chain at `index`.
    pub fn get_record(&self, index: ChainIndex) -> Option<&ChainRecord> {
        self.state.chains.get(usize::from(index.0)).map(|chain| &chain.record)
    }

    /// Adds evidence for the commitments that follow.
    pub fn add_attestation(&mut self, attestation: Arc<Signed<Attestation>>) -> Result<(), SettlementError> {
        self.add_operation(Phase::Commitments, attestation, |builder, attestation| {
            attestation.verify(builder.verifier)?;
            builder.record_attestation(attestation);
            Ok(())
        })
    }

    fn record_attestation(&mut self, attestation: Arc<Signed<Attestation>>) {
        for &hash in &attestation.value.commitment_hashes {
            self.attesters.entry(hash).or_default().push(attestation.signature.signer);
        }
        self.body.attestations.push(attestation);
    }

    /// Makes `report` its chain's latest commitment.
    pub fn add_commitment(&mut self, report: CommitmentReport) -> Result<(), SettlementError> {
        self.add_attested_commitment(report, &[])
    }

    /// Adds `report` together with those of its `attestations` that the block lacks, or neither.
    pub fn add_attested_commitment(
        &mut self,
        report: CommitmentReport,
        attestations: &[Arc<Signed<Attestation>>],
    ) -> Result<(), SettlementError> {
        let byte_count =
            codec::get_encoded_length(&report) + attestations.iter().map(codec::get_encoded_length).sum::<usize>();
        self.add_operations(Phase::Commitments, byte_count, |builder| {
            attestations.iter().try_for_each(|attestation| attestation.verify(builder.verifier).map(drop))?;
            let effects = builder.compute_commitment_effects(&report)?;
            builder.check_validity_evidence(effects.index, &report, attestations)?;

            attestations.iter().for_each(|attestation| builder.record_attestation(attestation.clone()));
            let chain = builder.state.get_chain_mut(effects.index);
            for (_, usage) in chain.uncommitted_inputs.drain(..effects.covered_input_count) {
                chain.record.uncommitted = chain.record.uncommitted.saturating_sub(usage);
            }
            chain.input_heights.drain(..chain.input_heights.len().saturating_sub(chain.uncommitted_inputs.len()));
            chain.record.commitment = report.commitment;
            chain.flows = effects.flows;
            if let Some(escrow) = effects.escrow {
                chain.totals = Arc::new(report.totals.clone());
                for (asset, amount) in escrow {
                    Arc::make_mut(&mut builder.state.escrow)[usize::from(asset.0)] = amount;
                }
            }
            builder.state.apply_releases(effects.index, report.releases());
            builder.body.commitments.push(report);
            Ok(())
        })
    }

    /// Returns how many verifiers must attest to a commitment of the chain at `index` that adds `releases`.
    ///
    /// No balance bounds what the ledger releases of a mintable asset, so that takes as many validators as a block does.
    pub fn get_attestation_threshold(&self, index: ChainIndex, releases: &[Release]) -> usize {
        let spec = self.state.get_spec(index);
        let is_mintable = |release: &Release| self.state.registry.is_mintable(release.asset);
        let needs_quorum = index == ChainIndex::LEDGER && releases.iter().any(is_mintable);
        usize::from(spec.threshold).max(if needs_quorum { get_quorum(spec.verifiers.len()) } else { 0 })
    }

    /// The stand-in for a validity proof's verifier: enough distinct verifiers attested to the commitment.
    fn check_validity_evidence(
        &self,
        index: ChainIndex,
        report: &CommitmentReport,
        new_attestations: &[Arc<Signed<Attestation>>],
    ) -> Result<(), SettlementError> {
        let (spec, hash) = (self.state.get_spec(index), report.commitment.compute_hash());
        let mut signers = self.attesters.get(&hash).cloned().unwrap_or_default();
        let covering =
            new_attestations.iter().filter(|attestation| attestation.value.commitment_hashes.contains(&hash));
        signers.extend(covering.map(|attestation| attestation.signature.signer));
        let actual = spec.verifiers.iter().filter(|verifier| signers.contains(verifier)).count();
        let expected = self.get_attestation_threshold(index, report.releases());
        if actual < expected {
            return Err(SettlementError::TooFewAttestations { chain: spec.id, expected, actual });
        }
        Ok(())
    }

    /// Returns how many uncommitted blocks of the chain at `index` the input of `commitment` covers.
    pub fn count_covered_inputs(&self, index: ChainIndex, commitment: &Commitment) -> Result<usize, SettlementError> {
        let (&Commitment { chain, block_number, input_hash, .. }, state) = (commitment, self.state.get_chain(index));
        let committed = state.record.commitment.block_number;
        if block_number <= committed {
            return Err(SettlementError::StaleCommitment { chain, committed, actual: block_number });
        }
        let covered_input_count = usize::try_from(block_number - committed).unwrap_or(usize::MAX);
        if state.uncommitted_inputs.get(covered_input_count - 1).is_none_or(|(hash, _)| *hash != input_hash) {
            return Err(SettlementError::UnknownInput { chain, block_number, input_hash });
        }
        Ok(covered_input_count)
    }

    fn compute_commitment_effects(&self, report: &CommitmentReport) -> Result<CommitmentEffects, SettlementError> {
        let index = self.state.find_chain(report.commitment.chain)?;
        check_not_frozen(&self.state.registry, report.commitment.chain, self.height())?;
        let covered_input_count = self.count_covered_inputs(index, &report.commitment)?;
        let escrow = self.compute_escrow(index, report)?;
        Ok(CommitmentEffects { index, covered_input_count, escrow, flows: self.check_releases(index, report)? })
    }
}
