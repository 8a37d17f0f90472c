//! The rules for releases, which confine a chain whose verifiers lie to its own balance.

use std::collections::BTreeMap;

use interlane_primitives::limits::{MAX_REPORT_RELEASES, MAX_SUPPLY};
use interlane_primitives::{
    Amount, AssetIndex, AssetTotals, ChainIndex, CommitmentReport, Feature, Hashable, Release, hash_flows,
};

use crate::inflows::derive_inflow_key;
use crate::state::{BlockState, ChainFlows};
use crate::{BlockBuilder, Settlement, SettlementError};

impl BlockState {
    /// Returns the balance of the chain at `index` if it had `totals`, which the escrow must cover.
    fn compute_balance(&self, index: ChainIndex, totals: &[AssetTotals], asset: AssetIndex) -> i128 {
        self.compute_old_supply(index, totals, asset).cast_signed()
            + self.net_inflows.get(derive_inflow_key(index, asset))
    }

    /// Returns the committed drain times that are after `timestamp_ms`.
    pub(crate) fn list_drain_times(&self, timestamp_ms: u64) -> Vec<(ChainIndex, u64)> {
        let times = (0..)
            .zip(&self.chains)
            .filter_map(|(index, chain)| Some((ChainIndex(index), chain.flows.as_ref()?.drain_time_ms)));
        times.filter(|&(_, drain_time_ms)| drain_time_ms > timestamp_ms).collect()
    }

    /// Debits `producer`, and at once credits each consumer.
    pub(crate) fn apply_releases(&mut self, producer: ChainIndex, releases: &[Release]) {
        for release in releases {
            for (asset, amount) in release.iter_values() {
                self.net_inflows.add(derive_inflow_key(producer, asset), -amount.cast_signed());
                self.net_inflows.add(derive_inflow_key(release.consumer, asset), amount.cast_signed());
            }
        }
    }
}

impl Settlement {
    /// Returns the most of `asset` that the chain at `index` can release: its supply, and what is released to it.
    ///
    /// Settlement sees no mints or burns, so the ledger's balance omits them, and can wrap below zero.
    pub fn get_balance(&self, index: ChainIndex, asset: AssetIndex) -> Amount {
        self.state().compute_balance(index, &self.state().get_chain(index).totals, asset).cast_unsigned()
    }
}

impl BlockBuilder<'_> {
    /// Returns how many releases of the chain at `index` are committed so far.
    pub fn get_release_count(&self, index: ChainIndex) -> u64 {
        self.state.get_chain(index).flows.as_ref().map_or(0, |flows| flows.release_log.leaf_count())
    }

    /// Checks the releases of `report`, whose totals are valid, and returns the chain's flows after it.
    pub(crate) fn check_releases(
        &self,
        index: ChainIndex,
        report: &CommitmentReport,
    ) -> Result<Option<ChainFlows>, SettlementError> {
        let (state, chain) = (self.state.get_chain(index), report.commitment.chain);
        let flows = match &report.flows {
            None if !self.state.is_escrow_closed && state.flows.is_none() => return Ok(None),
            Some(flows) if self.rules_version().has(Feature::Releases) => flows,
            _ => return Err(SettlementError::WrongReportFormat(chain)),
        };
        let mut release_log = state.flows.as_ref().map(|flows| flows.release_log.clone()).unwrap_or_default();
        let is_known = |release: &Release| {
            release.consumer != index
                && usize::from(release.consumer.0) < self.state.chains.len()
                && usize::from(release.asset.0) < self.state.registry.assets.len()
        };
        if flows.first_release_index != release_log.leaf_count()
            || flows.releases.len() > MAX_REPORT_RELEASES
            || !flows.releases.iter().all(is_known)
        {
            return Err(SettlementError::MalformedReleases(chain));
        }
        let totals = if flows.summary.old_entry_counts.is_some() { &report.totals } else { &*state.totals };
        self.check_balances(index, totals, &flows.releases)?;

        let mut new_nodes = Vec::new();
        for release in &flows.releases {
            new_nodes.clear();
            release_log.append(release.compute_hash(), &mut new_nodes);
        }
        if hash_flows(&release_log.compute_head(), flows.summary.compute_hash(&report.totals))
            != report.commitment.flow_hash
        {
            return Err(SettlementError::MalformedReleases(chain));
        }
        Ok(Some(ChainFlows {
            release_log,
            old_entry_counts: flows.summary.old_entry_counts.unwrap_or_default(),
            drain_time_ms: flows.summary.drain_time_ms,
        }))
    }

    /// Checks that no balance of the chain at `index` is negative after `totals`, and then `releases`.
    fn check_balances(
        &self,
        index: ChainIndex,
        totals: &[AssetTotals],
        releases: &[Release],
    ) -> Result<(), SettlementError> {
        let old_totals = &self.state.get_chain(index).totals;
        let mut debits = BTreeMap::<AssetIndex, Amount>::new();
        if !self.state.is_escrow_closed {
            debits.extend(old_totals.iter().chain(totals).map(|totals| (totals.asset, 0)));
        }
        for (asset, amount) in releases.iter().flat_map(Release::iter_values) {
            let debit = debits.entry(asset).or_default();
            *debit = debit.saturating_add(amount);
        }
        for (asset, debit) in debits {
            // Settlement sees no mints. Instead, `get_attestation_threshold` asks for a quorum of the validators.
            let can_mint = index == ChainIndex::LEDGER && self.state.registry.is_mintable(asset);
            let mint_limit = if can_mint { MAX_SUPPLY.cast_signed() } else { 0 };
            let balance = self.state.compute_balance(index, totals, asset) + mint_limit;
            if Amount::try_from(balance).ok().is_none_or(|balance| debit > balance) {
                return Err(SettlementError::Overdraft { chain: self.state.get_spec(index).id, asset, balance, debit });
            }
        }
        Ok(())
    }
}
