//! The network-wide escrow of queue entries of rules version 1, and its closure.
//!
//! Those entries have no release, so any chain's totals can claim them. Containment begins when none is left.

use interlane_primitives::{
    Amount, AssetIndex, AssetTotals, ChainIndex, CommitmentReport, Feature, ForcedBatch, Item, hash_totals,
};

use crate::state::BlockState;
use crate::{BlockBuilder, SettlementError};

impl BlockState {
    /// Returns what was issued on the chain at `index`, plus what `totals` say it was credited.
    pub(crate) fn compute_old_supply(&self, index: ChainIndex, totals: &[AssetTotals], asset: AssetIndex) -> Amount {
        let issued = self.registry.get_issued_amount(index, asset);
        let position = totals.binary_search_by_key(&asset, |entry| entry.asset);
        position.map_or(issued, |position| totals[position].compute_supply(issued))
    }

    pub(crate) fn has_open_escrow(&self) -> bool {
        !self.is_escrow_closed && self.registry.rules.get_current_version().has(Feature::Releases)
    }
}

impl BlockBuilder<'_> {
    /// Returns the escrow of each asset after the totals of `report`, or `None` if they are unchanged.
    ///
    /// A chain can hold at most what it held before plus the escrow, even if all of its verifiers lie.
    pub(crate) fn compute_escrow(
        &self,
        index: ChainIndex,
        report: &CommitmentReport,
    ) -> Result<Option<Vec<(AssetIndex, Amount)>>, SettlementError> {
        let (state, chain, new_totals) = (&self.state, report.commitment.chain, &report.totals);
        let old_totals = &*state.get_chain(index).totals;
        let is_valid = match &report.flows {
            None => hash_totals(new_totals) == report.commitment.flow_hash,
            Some(flows) if flows.summary.old_entry_counts.is_none() => {
                let is_valid = state.is_escrow_closed && new_totals.is_empty();
                return if is_valid { Ok(None) } else { Err(SettlementError::MalformedTotals(chain)) };
            }
            Some(_) => !state.is_escrow_closed || new_totals == old_totals,
        };
        if !is_valid
            || !new_totals.is_sorted_by(|left, right| left.asset < right.asset)
            || new_totals.last().is_some_and(|last| usize::from(last.asset.0) >= state.escrow.len())
        {
            return Err(SettlementError::MalformedTotals(chain));
        }
        if new_totals == old_totals {
            return Ok(None);
        }
        let compute_asset_escrow = |&AssetTotals { asset, .. }: &AssetTotals| {
            let limit = state.escrow[usize::from(asset.0)] + state.compute_old_supply(index, old_totals, asset);
            match limit.checked_sub(state.compute_old_supply(index, new_totals, asset)) {
                Some(escrow) => Ok((asset, escrow)),
                None => Err(SettlementError::UnbackedSupply { chain, asset, limit }),
            }
        };
        old_totals.iter().chain(new_totals).map(compute_asset_escrow).collect::<Result<_, _>>().map(Some)
    }

    /// Closes the escrow once every chain has committed under the new rules, and all old entries are consumed.
    pub(crate) fn close_drained_escrow(&mut self) {
        if self.state.has_open_escrow() {
            let open_count = self.state.chains.iter().try_fold(0, |sum, chain| {
                let counts = chain.flows.as_ref()?.old_entry_counts;
                Some(sum + i128::from(counts.produced) - i128::from(counts.consumed))
            });
            self.state.is_escrow_closed = open_count == Some(0);
        }
    }

    /// Forces a block without effect on each chain that has had none under the new rules, so that none delays the closure.
    pub fn force_idle_chains(&mut self) {
        let registry = self.state.registry.clone();
        let Some(activation) = registry.rules.activations.first().filter(|_| self.state.has_open_escrow()) else {
            return;
        };
        if self.parent.header().finalized.height < activation.height {
            return;
        }
        for (index, spec) in registry.iter_chains() {
            if self.state.get_chain(index).record.input.anchor.height < activation.height {
                // A chain that can take no input now gets its block from a later proposal.
                let items = vec![Item::Transaction(Default::default())];
                let _ = self.add_forced(ForcedBatch { chain: spec.id, gas: 0, items });
            }
        }
    }
}
