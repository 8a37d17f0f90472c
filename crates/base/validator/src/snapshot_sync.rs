//! Joining after the other validators have pruned the entries that this one lacks.
//!
//! The validator starts at or below the floor, from any one peer's snapshot whose hash a finalized header states.
//!
//! Before the first floor, only earlier releases have pruned, and no header states a hash. A snapshot is then trusted when
//! f+1 validators list its hash, or when replaying the log from it leads to such a snapshot. The validator starts no later than a
//! correct one has pruned, so it holds every block that a chain still needs. After a forced rejoin, one survivor's snapshot can suffice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use interlane_consensus::MAX_CERTIFICATE_DISTANCE;
use interlane_primitives::{Hashable, Header, Height, NodeId, get_fault_tolerance};
use interlane_runtime::catch_panic;
use interlane_settlement::{Settlement, SettlementError};
use interlane_wire::RequestError;
use interlane_wire::base::{
    CertifiedHeader, GetHistoryTable, GetSettlementSnapshot, ListSettlementSnapshots, SettlementSnapshot, SnapshotInfo,
};
use tokio::sync::Notify;

use crate::archiver::ArchiveWrite;
use crate::branch::Branch;
use crate::chain::{Chain, SNAPSHOT_INTERVAL};
use crate::signatures::CheckedByQuorum;
use crate::validator::{Validator, convert_read_error};

const LIST_TIMEOUT: Duration = Duration::from_secs(2);
const DOWNLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a validator that keeps everything waits for one entry from the peers that may not have pruned it.
const FULL_HISTORY_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_LISTED_SNAPSHOTS: usize = 65_536;
/// A faulty peer can list any number of snapshots that nobody else has.
const MAX_REPLAYS_PER_PEER: usize = 2;
const INCONSISTENT_SNAPSHOT: &str = "the snapshot is inconsistent";
const COMPLETENESS_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Has the node recompute its archive, once the log has fetched every entry that an imported snapshot skipped.
pub(crate) async fn recompute_skipped_blocks(validator: Arc<Validator>) {
    while !validator.can_recompute_skipped_blocks() {
        validator.runtime().sleep(COMPLETENESS_CHECK_INTERVAL).await;
    }
    if let Ok(directory) = validator.runtime().open_data_directory() {
        let height = validator.archive.get_pruned_height();
        directory.report_damage("base", format!("it lacks blocks up to height {height}, which the log has restored"));
    }
}

impl Validator {
    pub fn can_recompute_skipped_blocks(&self) -> bool {
        self.config.retention_ms.is_none()
            && self.archive.get_pruned_height() > 0
            && self.log.is_complete()
            && matches!(self.archive.read_log_floor(), Ok(Some(_)))
    }

    /// Returns the oldest snapshot, then as many of the newest as the limit allows.
    pub fn list_snapshots(&self) -> Result<Vec<SnapshotInfo>, RequestError> {
        let mut snapshots = self.archive.scan_snapshots().map(|entry| Ok(entry.map_err(convert_read_error)?.0));
        snapshots.next().into_iter().chain(snapshots.rev().take(MAX_LISTED_SNAPSHOTS)).collect()
    }

    pub async fn get_snapshot(
        self: Arc<Self>,
        peer: NodeId,
        request: GetSettlementSnapshot,
    ) -> Result<SettlementSnapshot, RequestError> {
        self.check_validator(peer)?;
        let GetSettlementSnapshot { height } = request;
        let heights = self.archive.get_pruned_height()..=self.archive.get_archived_height();
        if !height.is_multiple_of(SNAPSHOT_INTERVAL) || !heights.contains(&height) {
            return Err(RequestError::NotFound(format!("the validator has no snapshot at height {height}")));
        }
        let read_snapshot = move |validator: &Self| {
            let state = validator.archive.read_snapshot(height)?;
            let log_index = Settlement::decode_snapshot(&state).map_err(std::io::Error::other)?.header().log_index;
            Ok((state, log_index))
        };
        let (state, log_index) = self.run_query(peer, read_snapshot).await.map_err(convert_read_error)?;
        let (block, certificate) = (self.log.find_certified_entry(log_index).await)
            .ok_or_else(|| RequestError::NotFound(format!("no entry shortly below {log_index} has a certificate")))?;
        let log_floor = CertifiedHeader { header: block.header.clone(), certificate };
        Ok(SettlementSnapshot { state: state.into(), log_floor })
    }

    /// Continues from a snapshot if the peers no longer have the entry at `missing_index`, which this validator has awaited
    /// for `wait_duration`. `used_peers` are those that have already supplied a snapshot below the floor.
    pub async fn import_snapshot_if_pruned(
        &self,
        missing_index: u64,
        wait_duration: Duration,
        used_peers: &mut BTreeSet<NodeId>,
    ) {
        let threshold = get_fault_tolerance(self.get_epoch().validators.len()) + 1;
        let peers: Vec<_> = self.iter_peers().collect();
        let calls = peers.iter().map(|&peer| self.network.call(peer, &ListSettlementSnapshots, LIST_TIMEOUT));
        let mut holders = BTreeMap::<SnapshotInfo, BTreeSet<NodeId>>::new();
        let mut pruned_heights = Vec::new();
        for (&peer, response) in peers.iter().zip(join_all(calls).await) {
            let Ok(snapshots @ [oldest, ..]) = response.as_deref() else { continue };
            pruned_heights.extend((oldest.log_index >= missing_index).then_some(oldest.height));
            for info in snapshots.iter().take(1 + MAX_LISTED_SNAPSHOTS).filter(|info| info.log_index >= missing_index) {
                holders.entry(*info).or_default().insert(peer);
            }
        }
        let is_stuck = wait_duration >= FULL_HISTORY_TIMEOUT && self.progress.lock().live_entry_count == 0;
        let may_get_full_history = pruned_heights.len() < peers.len() && wait_duration < FULL_HISTORY_TIMEOUT;
        let is_pruned =
            pruned_heights.len() >= threshold && (self.config.retention_ms.is_some() || !may_get_full_history);
        let is_stuck = is_stuck && !pruned_heights.is_empty();
        if !is_pruned && !is_stuck {
            return;
        }
        if let Some(finalized) = self.fetch_newest_floor(&peers).await {
            return self.import_committed_snapshot(&finalized, &holders, used_peers).await;
        }
        // The operator trusts the survivors, of which fewer than f+1 may be within the retention.
        if is_stuck
            && self.log.has_forced_rejoin()
            && let Some(&height) = pruned_heights.iter().max()
            && let Some((info, peers)) = self.find_uncontradicted_snapshot(&holders, height)
            && peers.len() < threshold
        {
            for &peer in peers {
                if self.import_snapshot(peer, info, info).await {
                    return;
                }
            }
        }
        if !is_pruned {
            return;
        }
        // One of the f+1 validators that have pruned most is correct, so no chain needs the blocks up to this height.
        pruned_heights.sort_unstable();
        let safe_height = pruned_heights[pruned_heights.len() - threshold];
        let trusted =
            Vec::from_iter(holders.iter().filter(|(_, peers)| peers.len() >= threshold).map(|(&info, _)| info));
        // Trusted snapshots need no replay. Among the others, the newest needs the shortest.
        let safe_snapshots = holders.iter().filter(|(info, _)| info.height <= safe_height);
        let (direct, replayed): (Vec<_>, Vec<_>) = safe_snapshots.partition(|(_, peers)| peers.len() >= threshold);
        let mut replay_counts = BTreeMap::<NodeId, usize>::new();
        for (&info, peers) in direct.into_iter().chain(replayed.into_iter().rev()) {
            let Some(&target) = trusted.get(trusted.partition_point(|trusted| trusted.height < info.height)) else {
                continue;
            };
            for &peer in peers {
                let replay_count = replay_counts.entry(peer).or_default();
                *replay_count += usize::from(info != target);
                if *replay_count > MAX_REPLAYS_PER_PEER {
                    continue;
                }
                if self.import_snapshot(peer, info, target).await {
                    return;
                }
            }
        }
    }

    /// Returns the newest finalized header with a floor that any of `peers` proves.
    async fn fetch_newest_floor(&self, peers: &[NodeId]) -> Option<Header> {
        let calls = peers.iter().map(|&peer| self.network.call_with_idle_timeout(peer, &GetHistoryTable, LIST_TIMEOUT));
        let proofs = join_all(calls).await.into_iter().flatten();
        let headers =
            proofs.filter_map(|proof| Some(self.client.light_client().verify_history(&proof).ok()?.header().clone()));
        headers.filter(|header| header.get_floor_height() > 0).max_by_key(|header| header.height)
    }

    /// Continues from the snapshot that is nearest to what this node's settings keep, or else from that of the floor.
    ///
    /// A peer can supply an old snapshot and withhold the entries after it, so each is used below the floor only once.
    async fn import_committed_snapshot(
        &self,
        finalized: &Header,
        holders: &BTreeMap<SnapshotInfo, BTreeSet<NodeId>>,
        used_peers: &mut BTreeSet<NodeId>,
    ) {
        let floor_height = finalized.get_floor_height();
        let preferred_height = self.get_prunable_height(finalized, self.get_head().settlement.registry());
        let mut listed = Vec::from_iter(holders.iter().filter(|(info, _)| info.height <= floor_height));
        listed.sort_by_key(|(info, _)| (info.height > preferred_height, info.height.abs_diff(preferred_height)));
        let threshold = get_fault_tolerance(self.get_epoch().validators.len()) + 1;
        let mut attempts = BTreeSet::new();
        for (&info, peers) in listed {
            let is_floor = info.height == floor_height;
            for &peer in peers {
                if (!is_floor && used_peers.contains(&peer)) || !attempts.insert((peer, is_floor)) {
                    continue;
                }
                let is_trusted = peers.len() >= threshold
                    || self.client.fetch_settlement_hash(info.height).await.is_ok_and(|hash| hash == Some(info.hash));
                if is_trusted && self.import_snapshot(peer, info, info).await {
                    used_peers.extend((!is_floor).then_some(peer));
                    return;
                }
            }
        }
    }

    /// Returns the snapshot at `height` with its holders, if every peer that has reached `height` or the log's tip lists it.
    fn find_uncontradicted_snapshot<'a>(
        &self,
        holders: &'a BTreeMap<SnapshotInfo, BTreeSet<NodeId>>,
        height: Height,
    ) -> Option<(SnapshotInfo, &'a BTreeSet<NodeId>)> {
        let max_snapshot_lag = SNAPSHOT_INTERVAL + self.genesis.parameters.max_unfinalized_blocks;
        let recent_index = self.log.get_tip_index().saturating_sub(max_snapshot_lag);
        let (&info, peers) = holders.iter().find(|(info, _)| info.height == height)?;
        let mut later = holders.iter().filter(|(other, _)| other.height >= height || other.log_index >= recent_index);
        later.all(|(_, other_peers)| other_peers.is_subset(peers)).then_some((info, peers))
    }

    /// Installs the result of [`Self::download_snapshot`], and returns whether there was one.
    async fn import_snapshot(&self, peer: NodeId, info: SnapshotInfo, target: SnapshotInfo) -> bool {
        let download = self.download_snapshot(peer, info, target).await;
        let log_error =
            |cause: &String| tracing::warn!(%peer, height = info.height, cause, "cannot download a snapshot");
        let Ok((settlement, log_floor)) = download.inspect_err(log_error) else { return false };
        self.install_snapshot(settlement, log_floor).await;
        true
    }

    /// Succeeds if the entries that `peer` sends lead from `settlement` to the trusted snapshot `target`.
    ///
    /// The header of `target` then authenticates those entries and the header of `settlement`, by their hash links.
    async fn replay_to_snapshot(
        &self,
        peer: NodeId,
        mut settlement: Settlement,
        target: SnapshotInfo,
    ) -> Result<(), String> {
        while settlement.header().log_index < target.log_index {
            let blocks = self.log.fetch_entries(peer, settlement.header().log_index + 1..=target.log_index).await?;
            let apply_blocks = move || {
                blocks.iter().try_fold(settlement, |state, block| Ok(state.apply(block, &CheckedByQuorum)?.settlement))
            };
            // An invented state can break the invariants on which the rules rely.
            let result = self.runtime().run_blocking(|| catch_panic(apply_blocks)).await;
            settlement = result.ok_or(INCONSISTENT_SNAPSHOT)?.map_err(|error: SettlementError| error.to_string())?;
        }
        // The listed hash may be that of an earlier format.
        if settlement.encode_snapshot() != self.fetch_snapshot(peer, target).await?.0.encode_snapshot() {
            return Err(format!("the snapshot does not lead to the trusted state at height {}", target.height));
        }
        Ok(())
    }

    /// Returns the state that `info` identifies, with the unverified log floor of `peer`.
    async fn fetch_snapshot(&self, peer: NodeId, info: SnapshotInfo) -> Result<(Settlement, CertifiedHeader), String> {
        let request = GetSettlementSnapshot { height: info.height };
        let response = self.network.call_with_idle_timeout(peer, &request, DOWNLOAD_IDLE_TIMEOUT).await;
        let SettlementSnapshot { state, log_floor } = response.map_err(|error| error.to_string())?;
        let hash = interlane_primitives::hash_settlement_snapshot(&state);
        if hash != info.hash {
            return Err(format!("wrong snapshot hash: expected {}, actual {hash}", info.hash));
        }
        let settlement = catch_panic(|| Settlement::decode_snapshot(&state)).ok_or(INCONSISTENT_SNAPSHOT)?;
        let settlement = settlement.map_err(|error| error.to_string())?;
        let header = settlement.header();
        let is_consistent = (header.height, header.log_index) == (info.height, info.log_index)
            && header.height.is_multiple_of(SNAPSHOT_INTERVAL)
            && header.compute_ref() == settlement.head();
        if is_consistent { Ok((settlement, log_floor)) } else { Err(INCONSISTENT_SNAPSHOT.into()) }
    }

    /// Returns the snapshot `info` of `peer` if it is, or leads to, the trusted snapshot `target`.
    async fn download_snapshot(
        &self,
        peer: NodeId,
        info: SnapshotInfo,
        target: SnapshotInfo,
    ) -> Result<(Settlement, CertifiedHeader), String> {
        let (settlement, log_floor) = self.fetch_snapshot(peer, info).await?;
        let floor_index = log_floor.header.log_index;
        if info.log_index.checked_sub(floor_index).is_none_or(|distance| distance > MAX_CERTIFICATE_DISTANCE) {
            return Err(format!("log floor {floor_index} is not shortly below log index {}", info.log_index));
        }
        (self.client.light_client().verify_certificate(log_floor.header.compute_hash(), &log_floor.certificate))
            .map_err(|error| error.to_string())?;
        let fetch_entries = async {
            if info != target {
                self.replay_to_snapshot(peer, settlement.clone(), target).await?;
            }
            // The peer has chosen the floor, so no other peer may have the entries from there on.
            self.log.copy_ancestors(peer, floor_index, settlement.header()).await
        };
        // A peer that is slower than the log itself cannot help the validator to catch up.
        let entry_count = u32::try_from(target.log_index.saturating_sub(floor_index)).unwrap_or(u32::MAX);
        let timeout = DOWNLOAD_IDLE_TIMEOUT + self.genesis.parameters.block_time() * entry_count;
        self.runtime().timeout(timeout, fetch_entries).await.map_err(|error| error.to_string())??;
        Ok((settlement, log_floor))
    }

    async fn install_snapshot(&self, settlement: Settlement, log_floor: CertifiedHeader) {
        tracing::warn!(height = settlement.head().height, "the log has been pruned; continuing from a snapshot");
        let completion = Arc::new(Notify::new());
        let snapshot = Box::new((settlement.clone(), log_floor.clone()));
        self.archive_writes.send(ArchiveWrite::Import { snapshot, completion: completion.clone() }).await.ok();
        // Skipping deletes the entries that the previous snapshot needs, so the new one must be durable first.
        completion.notified().await;
        self.log
            .skip_to_entry(&log_floor.header, &log_floor.certificate)
            .expect("the certificate was verified after the download");
        self.client.learn_addresses(settlement.registry());
        *self.chain.write() = Chain::new(Branch::from_snapshot(settlement, self.runtime().now()));
        self.log.set_candidates(&self.list_candidates());
        self.head_signal.notify_waiters();
    }
}
