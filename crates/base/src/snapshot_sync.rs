//! Joining after the other validators have pruned the entries that this one lacks.
//!
//! A header does not commit to the whole settlement state, so a snapshot is trusted when f+1 validators list its hash.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use interlane_primitives::{Hashable, NodeId, get_fault_tolerance};
use interlane_settlement::Settlement;
use interlane_wire::Refusal;
use interlane_wire::base::{
    CertifiedHeader, GetSettlementSnapshot, ListSettlementSnapshots, SettlementSnapshot, SnapshotInfo,
};
use tokio::sync::Notify;

use crate::archiver::ArchiveWrite;
use crate::branch::Branch;
use crate::chain::{Chain, SNAPSHOT_INTERVAL};
use crate::validator::{Validator, convert_read_error};

const LIST_TIMEOUT: Duration = Duration::from_secs(2);
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_LISTED_SNAPSHOTS: usize = 65_536;

impl Validator {
    /// Returns the oldest snapshot, then as many of the newest as the limit allows.
    pub fn list_snapshots(&self) -> Result<Vec<SnapshotInfo>, Refusal> {
        let mut snapshots = self.archive.scan_snapshots().map(|entry| Ok(entry.map_err(convert_read_error)?.0));
        snapshots.next().into_iter().chain(snapshots.rev().take(MAX_LISTED_SNAPSHOTS)).collect()
    }

    pub fn get_snapshot(&self, request: GetSettlementSnapshot) -> Result<SettlementSnapshot, Refusal> {
        let GetSettlementSnapshot { height } = request;
        if !height.is_multiple_of(SNAPSHOT_INTERVAL) {
            return Err(Refusal::Invalid(format!("height {height} is not a multiple of {SNAPSHOT_INTERVAL}")));
        }
        for floor_height in (0..=height).rev().take(SNAPSHOT_INTERVAL as usize) {
            let record = self.get_header(floor_height)?;
            if let Some(certificate) = record.certificate {
                let state = self.archive.read_snapshot(height).map_err(convert_read_error)?.into();
                return Ok(SettlementSnapshot {
                    state,
                    log_floor: CertifiedHeader { header: record.header, certificate },
                });
            }
        }
        Err(Refusal::NotFound(format!("no block shortly below height {height} has a certificate")))
    }

    /// Continues from a snapshot if f+1 validators no longer have the entry at `missing_index`.
    ///
    /// It takes the oldest usable one, so that replacing validators in turn does not shorten the network's history.
    pub async fn import_snapshot_if_pruned(&self, missing_index: u64) {
        let validators = &self.genesis.validators;
        let threshold = get_fault_tolerance(validators.len()) + 1;
        let calls = validators.iter().map(|&peer| self.network.call(peer, &ListSettlementSnapshots, LIST_TIMEOUT));
        let mut holders = BTreeMap::<SnapshotInfo, BTreeSet<NodeId>>::new();
        let mut pruned_count = 0;
        for (&peer, answer) in validators.iter().zip(join_all(calls).await) {
            let Ok([oldest, later @ ..]) = answer.as_deref() else { continue };
            pruned_count += usize::from(oldest.log_index >= missing_index);
            for info in later.iter().take(MAX_LISTED_SNAPSHOTS).filter(|info| info.log_index >= missing_index) {
                holders.entry(*info).or_default().insert(peer);
            }
        }
        if pruned_count < threshold {
            return;
        }
        for (info, peers) in holders.into_iter().filter(|(_, peers)| peers.len() >= threshold) {
            for peer in peers {
                match self.download_snapshot(peer, info).await {
                    Ok((settlement, log_floor)) => return self.install_snapshot(settlement, log_floor).await,
                    Err(cause) => tracing::warn!(%peer, height = info.height, cause, "cannot download a snapshot"),
                }
            }
        }
    }

    async fn download_snapshot(
        &self,
        peer: NodeId,
        info: SnapshotInfo,
    ) -> Result<(Settlement, CertifiedHeader), String> {
        let answer = self.network.call(peer, &GetSettlementSnapshot { height: info.height }, DOWNLOAD_TIMEOUT).await;
        let SettlementSnapshot { state, log_floor } = answer.map_err(|error| error.to_string())?;
        let (hash, floor_index) = (SnapshotInfo::hash_state(&state), log_floor.header.log_index);
        if hash != info.hash {
            return Err(format!("wrong snapshot hash: expected {}, actual {hash}", info.hash));
        }
        if info.log_index.checked_sub(floor_index).is_none_or(|distance| distance >= SNAPSHOT_INTERVAL) {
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
