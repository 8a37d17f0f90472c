//! Fetches what marshal does not: damaged entries, skipped ones, and the certificates of entries that it has stored.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::NodeId;
use interlane_wire::log::MAX_LOG_ENTRIES;
use parking_lot::Mutex;
use rand::seq::SliceRandom;

use crate::ENTRIES_PER_SECTION;
use crate::transfer::EntryTransfer;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// An entry that only a descendant has committed has no certificate, so a running replica often lacks a few new ones.
const MAX_UNREQUESTED_CERTIFICATES: usize = 16;

pub(crate) struct Repair {
    transfer: Arc<EntryTransfer>,
    /// The index up to which each peer has supplied every certificate that it has and this replica lacked.
    requested_indexes: Mutex<BTreeMap<NodeId, u64>>,
    /// The peers that hold entries which this replica has skipped, or that have not answered since the skip.
    possible_sources: Mutex<BTreeSet<NodeId>>,
    /// The pruned index at which `possible_sources` last became empty before this start.
    copied_index: u64,
    keeps_all_entries: bool,
}

fn count_damage(count: u64) {
    metrics::counter!("interlane_corrupt_segments_total", "log" => "log").increment(count);
}

impl Repair {
    /// Starts the tasks, which run until the process stops.
    pub fn start(transfer: Arc<EntryTransfer>, keeps_all_entries: bool, copied_index: u64) -> Arc<Self> {
        let (requested_indexes, possible_sources) = Default::default();
        let repair = Arc::new(Self { transfer, requested_indexes, possible_sources, copied_index, keeps_all_entries });
        let runtime = repair.transfer.network.runtime();
        runtime.spawn(repair.clone().restore_damaged_entries());
        let shared = repair.clone();
        repair
            .transfer
            .peers
            .spawn_for_each_source(runtime, move |peer| shared.clone().copy_missing_certificates(peer));
        if keeps_all_entries {
            runtime.spawn(repair.clone().restore_skipped_entries());
        }
        repair
    }

    /// Records that the replica continues after `index`, without the entries up to there. Each start repeats the call.
    pub fn record_skip(&self, index: u64) {
        let mut possible_sources = self.possible_sources.lock();
        self.transfer.store.raise_pruned_index(index);
        if self.keeps_all_entries && self.copied_index < index {
            possible_sources.extend(self.transfer.peers.list_sources());
        }
    }

    /// Succeeds unless a peer may hold the only copy of skipped entries or of certificates.
    pub fn check_copies(&self) -> Result<(), String> {
        let EntryTransfer { store, peers, .. } = &*self.transfer;
        let pruned_index = store.get_pruned_index();
        if let Some(peer) = self.possible_sources.lock().first() {
            return Err(format!(
                "the validator has no retention_ms and lacks log entries up to {pruned_index}, which validator {peer} \
                 may hold; start that validator, or set retention_ms to do without them"
            ));
        }
        let actual = peers.list_sources().into_iter().filter(|&peer| self.has_certificates_of(peer)).count();
        let expected = peers.read_sets().quorum - 1;
        if actual < expected {
            return Err(format!(
                "the validator has copied the log certificates of {actual} other validators, and needs {expected}"
            ));
        }
        Ok(())
    }

    /// Returns whether this replica has copied the skipped entries and the certificates of 2f peers.
    pub fn has_copied_from_quorum(&self) -> bool {
        let (peers, sources) = (&self.transfer.peers, self.possible_sources.lock().clone());
        let copied =
            peers.list_sources().into_iter().filter(|&peer| !sources.contains(&peer) && self.has_certificates_of(peer));
        copied.count() >= peers.read_sets().quorum - 1
    }

    fn has_certificates_of(&self, peer: NodeId) -> bool {
        let EntryTransfer { store, progress, .. } = &*self.transfer;
        let (pruned_index, tip_index) = (store.get_pruned_index(), *progress.tip_index.borrow());
        let requested_index = self.requested_indexes.lock().get(&peer).copied().unwrap_or(0);
        let gaps = store.certificates.iter_gaps(requested_index.max(pruned_index) + 1..=tip_index);
        gaps.flatten().nth(MAX_UNREQUESTED_CERTIFICATES).is_none()
    }

    async fn restore_damaged_entries(self: Arc<Self>) {
        let EntryTransfer { store, network, progress, .. } = &*self.transfer;
        let runtime = network.runtime();
        if let Err(error) = self.transfer.restore_truncated_values().await {
            tracing::warn!(%error, "cannot restore the log's truncated values");
        }
        progress.tip_index.send_modify(|_| {});
        loop {
            let Err(cause) = store.check_entries() else {
                runtime.sleep(CHECK_INTERVAL).await;
                continue;
            };
            count_damage(1);
            tracing::error!(cause, "found damaged data");
            let mut previous_gaps = Vec::new();
            while store.check_entries().is_err() {
                let gaps = Vec::from_iter(store.entries.iter_gaps(store.get_required_range()));
                if std::mem::replace(&mut previous_gaps, gaps.clone()) == gaps {
                    runtime.sleep(RETRY_DELAY).await;
                } else if let Err(error) = self.restore_slots(&gaps).await {
                    tracing::warn!(%error, "cannot restore the log's index");
                }
                progress.tip_index.send_modify(|_| {});
                let mut peers = self.transfer.peers.list_sources();
                peers.shuffle(&mut runtime.create_rng());
                for &peer in &peers {
                    if let Err(cause) = self.transfer.copy_entries(peer, gaps.clone().into_iter().flatten()).await {
                        tracing::debug!(%peer, cause, "cannot copy log entries");
                    }
                }
            }
            tracing::info!("restored the damaged log entries");
        }
    }

    /// Finds the entries in `gaps` of which only the index is damaged, or that an earlier release has cut off.
    async fn restore_slots(&self, gaps: &[RangeInclusive<u64>]) -> io::Result<()> {
        let sections = gaps.iter().flat_map(|gap| gap.start() / ENTRIES_PER_SECTION..=gap.end() / ENTRIES_PER_SECTION);
        let sections = BTreeSet::from_iter(sections);
        self.transfer
            .write_durably(move |transfer| {
                let entries = &transfer.store.entries;
                sections.into_iter().try_for_each(|section| entries.restore_slots(section * ENTRIES_PER_SECTION))
            })
            .await?;
        self.transfer.restore_truncated_values().await
    }

    async fn restore_skipped_entries(self: Arc<Self>) {
        let EntryTransfer { network, peers, store, .. } = &*self.transfer;
        loop {
            let sources = peers.list_sources();
            // A removed validator no longer has to answer.
            self.possible_sources.lock().retain(|peer| sources.contains(peer));
            self.requested_indexes.lock().retain(|peer, _| sources.contains(peer));
            for peer in sources {
                let pruned_index = store.get_pruned_index();
                let result = self.copy_skipped_entries(peer).await;
                let result =
                    result.inspect_err(|cause| tracing::debug!(%peer, cause, "cannot copy skipped log entries"));
                let is_exhausted = result.is_ok() || self.transfer.lacks_entry_method(peer).await;
                if is_exhausted && self.remove_source(peer, pruned_index) {
                    // Without the record, the next start asks every peer again.
                    self.transfer
                        .write_durably(move |transfer| transfer.store.write_copied_index(pruned_index))
                        .await
                        .ok();
                }
            }
            network.runtime().sleep(RETRY_DELAY).await;
        }
    }

    /// Records that `peer` has no more entries up to `index`, and returns whether it was the last possible source.
    fn remove_source(&self, peer: NodeId, index: u64) -> bool {
        let mut sources = self.possible_sources.lock();
        self.transfer.store.get_pruned_index() <= index && sources.remove(&peer) && sources.is_empty()
    }

    /// Copies entries below the pruned index, until `peer` has none at either end of any gap.
    async fn copy_skipped_entries(&self, peer: NodeId) -> Result<(), String> {
        let store = &self.transfer.store;
        loop {
            let mut copied_count = 0;
            for gap in Vec::from_iter(store.entries.iter_gaps(1..=store.get_pruned_index())) {
                let (first, last) = gap.into_inner();
                let newest = first.max(last.saturating_sub(MAX_LOG_ENTRIES as u64 - 1))..=last;
                let oldest = first..=last.min(first + MAX_LOG_ENTRIES as u64 - 1);
                copied_count += match self.transfer.copy_entries(peer, newest.clone()).await? {
                    0 if oldest != newest => self.transfer.copy_entries(peer, oldest).await?,
                    count => count,
                };
            }
            if copied_count == 0 {
                break;
            }
            self.possible_sources.lock().insert(peer);
        }
        let pruned_index = store.get_pruned_index();
        if pruned_index > 0 && store.entries.iter_gaps(1..=pruned_index).next().is_none() {
            let result = self.transfer.write_durably(move |transfer| transfer.store.reset_pruned_index(pruned_index));
            result.await.map_err(|error| error.to_string())?;
        }
        Ok(())
    }

    /// Asks `peer` once for each missing certificate, and again whenever one has been found damaged.
    async fn copy_missing_certificates(self: Arc<Self>, peer: NodeId) {
        let (store, runtime) = (&self.transfer.store, self.transfer.network.runtime());
        let (mut requested_index, mut damage_count) = (0, store.certificates.get_damage_count());
        loop {
            let new_damage_count = store.certificates.get_damage_count() - damage_count;
            if new_damage_count > 0 {
                (requested_index, damage_count) = (0, damage_count + new_damage_count);
                if self.transfer.peers.list_sources().first() == Some(&peer) {
                    count_damage(new_damage_count);
                }
            }
            let (first_index, last_index) = store.get_required_range().into_inner();
            let range = first_index.max(requested_index + 1)..=last_index;
            let result = self.transfer.copy_certificates(peer, range).await;
            let result = result.inspect_err(|cause| tracing::debug!(%peer, cause, "cannot copy log certificates"));
            // A rolling upgrade reaches that peer only once this replica is ready. It is asked again after that.
            let is_exempt = result.is_err() && self.transfer.lacks_entry_method(peer).await;
            let responded_index = result.unwrap_or(None);
            requested_index = responded_index.unwrap_or(requested_index);
            self.requested_indexes.lock().insert(peer, if is_exempt { last_index } else { requested_index });
            if responded_index.is_none() {
                runtime.sleep(CHECK_INTERVAL).await;
            }
        }
    }
}
