//! The rules for commitments, including the ceiling on each chain's supply.

use std::sync::Arc;

use interlane_primitives::{
    Amount, AssetIndex, AssetTotals, Attestation, ChainIndex, ChainRecord, Commitment, CommitmentReport, Hashable,
    Signed, hash_totals,
};

use crate::builder::Phase;
use crate::{BlockBuilder, SettlementError};

/// The effects of a valid commitment.
struct CommitmentEffects {
    index: ChainIndex,
    covered_input_count: usize,
    escrow: Vec<(AssetIndex, Amount)>,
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
            for &hash in &attestation.value.commitment_hashes {
                builder.attesters.entry(hash).or_default().push(attestation.signature.signer);
            }
            builder.body.attestations.push(attestation);
            Ok(())
        })
    }

    /// Checks everything about `report` but its attestations, so that a proposer adds only those that it needs.
    pub fn check_commitment(&self, report: &CommitmentReport) -> Result<(), SettlementError> {
        self.compute_commitment_effects(report).map(drop)
    }

    /// Makes `report` its chain's latest commitment.
    pub fn add_commitment(&mut self, report: CommitmentReport) -> Result<(), SettlementError> {
        self.add_operation(Phase::Commitments, report, |builder, report| {
            let effects = builder.compute_commitment_effects(&report)?;
            builder.check_validity_evidence(effects.index, &report.commitment)?;

            let chain = builder.state.get_chain_mut(effects.index);
            for (_, usage) in chain.uncommitted_inputs.drain(..effects.covered_input_count) {
                chain.record.uncommitted = chain.record.uncommitted.saturating_sub(usage);
            }
            chain.record.commitment = report.commitment;
            chain.totals.clone_from(&report.totals);
            for (asset, amount) in effects.escrow {
                builder.state.escrow[usize::from(asset.0)] = amount;
            }
            builder.body.commitments.push(report);
            Ok(())
        })
    }

    /// The stand-in for a validity proof's verifier: `threshold` distinct verifiers attested to the commitment.
    fn check_validity_evidence(&self, index: ChainIndex, commitment: &Commitment) -> Result<(), SettlementError> {
        let spec = self.state.get_spec(index);
        let signers = self.attesters.get(&commitment.compute_hash()).map_or(&[][..], Vec::as_slice);
        let actual = spec.verifiers.iter().filter(|verifier| signers.contains(verifier)).count();
        let expected = usize::from(spec.threshold);
        if actual < expected {
            return Err(SettlementError::TooFewAttestations { chain: spec.id, expected, actual });
        }
        Ok(())
    }

    fn compute_commitment_effects(&self, report: &CommitmentReport) -> Result<CommitmentEffects, SettlementError> {
        let Commitment { chain, block_number, input_hash, totals_hash, .. } = report.commitment;
        let index = self.state.find_chain(chain)?;
        let state = self.state.get_chain(index);

        let committed = state.record.commitment.block_number;
        if block_number <= committed {
            return Err(SettlementError::StaleCommitment { chain, committed, actual: block_number });
        }
        let covered_input_count = usize::try_from(block_number - committed).unwrap_or(usize::MAX);
        if state.uncommitted_inputs.get(covered_input_count - 1).is_none_or(|(hash, _)| *hash != input_hash) {
            return Err(SettlementError::UnknownInput { chain, block_number, input_hash });
        }

        let totals = &report.totals;
        if hash_totals(totals) != totals_hash
            || !totals.is_sorted_by(|left, right| left.asset < right.asset)
            || totals.last().is_some_and(|last| usize::from(last.asset.0) >= self.state.escrow.len())
        {
            return Err(SettlementError::MalformedTotals(chain));
        }
        Ok(CommitmentEffects { index, covered_input_count, escrow: self.compute_escrow(index, totals)? })
    }

    /// A chain can hold at most what it held before plus the escrow, even if all of its verifiers lie.
    fn compute_escrow(
        &self,
        index: ChainIndex,
        new_totals: &[AssetTotals],
    ) -> Result<Vec<(AssetIndex, Amount)>, SettlementError> {
        let chain = self.state.get_spec(index).id;
        let old_totals = &self.state.get_chain(index).totals;
        let compute_supply = |totals: &[AssetTotals], asset: AssetIndex| {
            let issued = self.state.registry.get_issued_amount(index, asset);
            let position = totals.binary_search_by_key(&asset, |entry| entry.asset);
            position.map_or(issued, |position| totals[position].compute_supply(issued))
        };
        let compute_asset_escrow = |&AssetTotals { asset, .. }: &AssetTotals| {
            let limit = self.state.escrow[usize::from(asset.0)] + compute_supply(old_totals, asset);
            match limit.checked_sub(compute_supply(new_totals, asset)) {
                Some(escrow) => Ok((asset, escrow)),
                None => Err(SettlementError::UnbackedSupply { chain, asset, limit }),
            }
        };
        old_totals.iter().chain(new_totals).map(compute_asset_escrow).collect()
    }
}
