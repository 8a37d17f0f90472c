//! Joining after the other validators have pruned the entries that this one lacks.
//!
//! A header does not commit to the whole settlement state, so a snapshot is trusted when f+1 validators list its hash.
//! The validator starts no later than a correct one has pruned, so it holds every block that a chain still needs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use interlane_log::MAX_CERTIFICATE_DISTANCE;
use interlane_primitives::{ChainSet, Hashable, Height, NodeId, get_fault_tolerance};
use interlane_settlement::Settlement;
use interlane_wire::Refusal;
use interlane_wire::base::{
    CertifiedHeader, ChainFilter, GetSettlementSnapshot, ListSettlementSnapshots, SettlementSnapshot, SnapshotInfo,
};
use tokio::sync::Notify;

use crate::archiver::ArchiveWrite;
use crate::branch::Branch;
use crate::chain::{Chain, SNAPSHOT_INTERVAL};
use crate::validator::{Validator, convert_read_error};

const LIST_TIMEOUT: Duration = Duration::from_secs(2);
const DOWNLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a validator that keeps everything waits for one entry from the peers that may not have pruned it.
const FULL_HISTORY_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_LISTED_SNAPSHOTS: usize = 65_536;

impl Validator {
    /// Returns the oldest snapshot, then as many of the newest as the limit allows.
    pub fn list_snapshots(&self) -> Result<Vec<SnapshotInfo>, Refusal> {
        let mut snapshots = self.archive.scan_snapshots().map(|entry| Ok(entry.map_err(convert_read_error)?.0));
        snapshots.next().into_iter().chain(snapshots.rev().take(MAX_LISTED_SNAPSHOTS)).collect()
    }

    pub async fn get_snapshot(
        self: Arc<Self>,
        peer: NodeId,
        request: GetSettlementSnapshot,
    ) -> Result<SettlementSnapshot, Refusal> {
        self.check_validator(peer)?;
        let GetSettlementSnapshot { height } = request;
        let heights = self.archive.get_pruned_height()..=self.archive.get_archived_height();
        if !height.is_multiple_of(SNAPSHOT_INTERVAL) || !heights.contains(&height) {
            return Err(Refusal::NotFound(format!("the validator has no snapshot at height {height}")));
        }
        let read_snapshot = move |validator: &Self| {
            let state = validator.archive.read_snapshot(height)?;
            let log_index = Settlement::decode_snapshot(&state).map_err(std::io::Error::other)?.header().log_index;
            Ok((state, log_index))
        };
        let (state, log_index) = self.run_query(peer, read_snapshot).await.map_err(convert_read_error)?;
        let (block, certificate) = (self.log.find_certified_entry(log_index).await)
            .ok_or_else(|| Refusal::NotFound(format!("no entry shortly below {log_index} has a certificate")))?;
        let log_floor = CertifiedHeader { header: block.header.clone(), certificate };
        Ok(SettlementSnapshot { state: state.into(), log_floor })
    }

    /// Continues from the oldest usable snapshot if f+1 validators no longer have the entry at `missing_index`, which
    /// this one has awaited for `wait_duration`.
    pub async fn import_snapshot_if_pruned(&self, missing_index: u64, wait_duration: Duration) {
        let threshold = get_fault_tolerance(self.genesis.validators.len()) + 1;
        let peers: Vec<_> = self.iter_peers().collect();
        let calls = peers.iter().map(|&peer| self.network.call(peer, &ListSettlementSnapshots, LIST_TIMEOUT));
        let mut holders = BTreeMap::<SnapshotInfo, BTreeSet<NodeId>>::new();
        let mut pruned_heights = Vec::new();
        for (&peer, answer) in peers.iter().zip(join_all(calls).await) {
            let Ok(snapshots @ [oldest, ..]) = answer.as_deref() else { continue };
            pruned_heights.extend((oldest.log_index >= missing_index).then_some(oldest.height));
            for info in snapshots.iter().take(1 + MAX_LISTED_SNAPSHOTS).filter(|info| info.log_index >= missing_index) {
                holders.entry(*info).or_default().insert(peer);
            }
        }
        let may_get_full_history = pruned_heights.len() < peers.len() && wait_duration < FULL_HISTORY_TIMEOUT;
        if pruned_heights.len() < threshold || (self.config.retention_ms.is_none() && may_get_full_history) {
            return;
        }
        // One of the f+1 validators that have pruned most is correct, so no chain needs the blocks up to this height.
        pruned_heights.sort_unstable();
        let safe_height = pruned_heights[pruned_heights.len() - threshold];
        for (info, peers) in holders.into_iter().filter(|(_, peers)| peers.len() >= threshold) {
            if info.height > safe_height && info.height > self.fetch_skippable_height().await {
                return tracing::warn!(
                    height = info.height,
                    "a chain may need blocks below the oldest usable snapshot"
                );
            }
            for peer in peers {
                match self.download_snapshot(peer, info).await {
                    Ok((settlement, log_floor)) => return self.install_snapshot(settlement, log_floor).await,
                    Err(cause) => tracing::warn!(%peer, height = info.height, cause, "cannot download a snapshot"),
                }
            }
        }
    }

    /// Returns a height up to which the storage groups confirm that no rollup needs the blocks.
    async fn fetch_skippable_height(&self) -> Height {
        let Ok(state) = self.client.fetch_latest_state(&ChainFilter::Only(ChainSet::default())).await else { return 0 };
        let ledger_height = state.header.block().height.saturating_sub(SNAPSHOT_INTERVAL);
        self.fetch_prunable_height(&state.registry, ledger_height).await
    }

    async fn download_snapshot(
        &self,
        peer: NodeId,
        info: SnapshotInfo,
    ) -> Result<(Settlement, CertifiedHeader), String> {
        let answer = self
            .network
            .call_with_idle_timeout(peer, &GetSettlementSnapshot { height: info.height }, DOWNLOAD_IDLE_TIMEOUT)
            .await;
        let SettlementSnapshot { state, log_floor } = answer.map_err(|error| error.to_string())?;
        let (hash, floor_index) = (SnapshotInfo::hash_state(&state), log_floor.header.log_index);
        if hash != info.hash {
            return Err(format!("wrong snapshot hash: expected {}, actual {hash}", info.hash));
        }
        if info.log_index.checked_sub(floor_index).is_none_or(|distance| distance > MAX_CERTIFICATE_DISTANCE) {
            return Err(format!("log floor {floor_index} is not shortly below log index {}", info.log_index));
        }
        (self.client.light_client().verify_certificate(log_floor.header.compute_hash(), &log_floor.certificate))
            .map_err(|error| error.to_string())?;
        Ok((Settlement::decode_snapshot(&state).map_err(|error| error.to_string())?, log_floor))
    }

    async fn install_snapshot(&self, settlement: Settlement, log_floor: CertifiedHeader) {
        tracing::warn!(height = settlement.head().height, "the log has been pruned; continuing from a snapshot");
        let completion = Arc::new(Notify::new());
        let snapshot = Box::new((settlement.clone(), log_floor.clone()));
        self.archive_writes.send(ArchiveWrite::Import { snapshot, completion: completion.clone() }).await.ok();
        // Skipping deletes the entries that the previous snapshot needs, so the new one must be durable first.
        completion.notified().await;
        self.log
            .skip_to_entry(log_floor.header.compute_hash(), &log_floor.certificate)
            .expect("the certificate was verified after the download");
        self.client.learn_addresses(settlement.registry());
        *self.chain.write() = Chain::new(Branch::from_snapshot(settlement, self.runtime().now()));
        self.head_signal.notify_waiters();
    }
}
