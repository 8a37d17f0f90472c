//! The value that has crossed a chain's boundary, in the form that its commitments bind.
//!
//! Under rules version 1 a commitment binds the totals of every asset. From version 2 the totals are in the state trie,
//! and it binds a log of releases, so that its cost follows what changed.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_channel::{QueueAppend, append_releases};
use interlane_merkle::MountainRange;
use interlane_primitives::{
    AssetIndex, AssetTotals, DrainTime, Feature, FlowReport, FlowSummary, Hash, OldEntryCounts, Release, ReleaseProof,
    hash_flows, hash_totals,
};

use crate::layout::{decode_totals, derive_totals_keys, encode_totals};
use crate::registry_view::RegistryView;
use crate::supply::{BlockFlows, add_totals, find_totals};
use crate::{ChainState, StateChanges};

#[derive(Clone, Default)]
pub(crate) struct Flows {
    /// Those of entries of rules version 1, by increasing asset index. Empty once their escrow has closed.
    pub old_totals: Arc<Vec<AssetTotals>>,
    /// Absent until the first block of rules version 2.
    pub releases: Option<Releases>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Releases {
    pub log: MountainRange,
    pub summary: FlowSummary,
}

impl Flows {
    pub fn compute_hash(&self) -> Hash {
        match &self.releases {
            None => hash_totals(&self.old_totals),
            Some(Releases { log, summary }) => hash_flows(&log.compute_head(), summary.compute_hash(&self.old_totals)),
        }
    }

    /// Returns a report without releases.
    pub fn to_report(&self) -> Option<FlowReport> {
        let Releases { log, summary } = self.releases.as_ref()?;
        Some(FlowReport { summary: *summary, first_release_index: log.leaf_count(), releases: Vec::new() })
    }
}

impl ChainState {
    fn get_flows(&self) -> &Flows {
        self.0.trie.past_layer().map_or(&self.0.flows, |layer| layer.get_flows(&self.0))
    }

    /// Returns the chain's cumulative cross-chain flows of `asset`.
    pub fn get_totals(&self, asset: AssetIndex) -> AssetTotals {
        let flows = self.get_flows();
        match flows.releases {
            None => find_totals(&flows.old_totals, asset),
            Some(_) => decode_totals(asset, derive_totals_keys(asset).map(|key| self.0.trie.get(&key))),
        }
    }

    /// Returns the peaks of the release log. It is empty under rules version 1.
    pub fn release_log(&self) -> Option<&MountainRange> {
        self.get_flows().releases.as_ref().map(|releases| &releases.log)
    }

    /// Returns the length of the release log.
    pub fn get_release_count(&self) -> u64 {
        self.release_log().map_or(0, MountainRange::leaf_count)
    }

    /// Returns what [`interlane_channel::prove_releases`] needs of this state.
    pub fn open_flow_hash(&self) -> ReleaseProof {
        let summary = self.0.flows.releases.as_ref().map(|releases| releases.summary).unwrap_or_default();
        let summary_hash = summary.compute_hash(&self.0.flows.old_totals);
        ReleaseProof { leaf_count: self.get_release_count(), summary_hash, nodes: Vec::new() }
    }

    /// Returns the flows after the next block, and that block's releases. Adds their entries to `changes` and `outbox`.
    pub(crate) fn advance_flows(
        &self,
        block: &BlockFlows,
        registry: &RegistryView,
        has_open_escrow: bool,
        drain_time: DrainTime,
        changes: &mut StateChanges,
        outbox: &mut Vec<QueueAppend>,
    ) -> (Flows, Vec<Release>) {
        let mut old_totals = self.0.flows.old_totals.clone();
        block.old_totals.iter().for_each(|totals| add_totals(Arc::make_mut(&mut old_totals), totals));
        if !registry.rules_version.has(Feature::Releases) {
            return (Flows { old_totals, releases: None }, Vec::new());
        }
        self.write_totals(&block.totals, changes);

        let Releases { mut log, mut summary } = self.0.flows.releases.clone().unwrap_or_else(|| self.start_releases());
        summary.drain_time_ms = drain_time.to_ms();
        summary.old_entry_counts = summary.old_entry_counts.filter(|_| has_open_escrow).map(|counts| OldEntryCounts {
            produced: counts.produced
                + outbox.iter().map(|append| append.entries.count_old_entries() as u64).sum::<u64>(),
            consumed: counts.consumed + block.consumed_old_count,
        });
        if summary.old_entry_counts.is_none() {
            old_totals = Arc::default();
        }
        let find_chain = |chain| registry.find_chain(chain).expect("a peer exists at the anchor");
        let releases = append_releases(&mut log, outbox, find_chain);
        (Flows { old_totals, releases: Some(Releases { log, summary }) }, releases)
    }

    /// Every entry up to this state is of rules version 1.
    fn start_releases(&self) -> Releases {
        let mut counts = OldEntryCounts::default();
        for (_, record) in self.channels().iter_records() {
            counts.produced += record.messages.leaf_count + record.returns.leaf_count;
            counts.consumed += record.consumed_messages + record.consumed_returns;
        }
        Releases {
            log: MountainRange::default(),
            summary: FlowSummary { drain_time_ms: 0, old_entry_counts: Some(counts) },
        }
    }

    /// Adds `block_totals` to those in the trie. The first block of rules version 2 also moves the earlier ones there.
    fn write_totals(&self, block_totals: &[AssetTotals], changes: &mut StateChanges) {
        let mut additions = block_totals.to_vec();
        if self.0.flows.releases.is_none() {
            self.0.flows.old_totals.iter().for_each(|totals| add_totals(&mut additions, totals));
        }
        for addition in additions {
            let keys = derive_totals_keys(addition.asset);
            let previous_values = keys.map(|key| self.0.trie.get(&key));
            let mut totals = vec![decode_totals(addition.asset, previous_values)];
            add_totals(&mut totals, &addition);
            for ((key, previous), value) in keys.into_iter().zip(previous_values).zip(encode_totals(&totals[0])) {
                if value != previous {
                    Arc::make_mut(&mut changes.previous_values).push((key, previous));
                    changes.values.insert(key, value);
                }
            }
        }
    }
}
