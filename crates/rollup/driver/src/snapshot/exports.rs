//! Pins stored blocks of a chain for the nodes that request their snapshots.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::{NodeId, QueueId, QueueKind};
use interlane_rollup_state::FinalizedBlock;
use interlane_runtime::Instant;
use interlane_snapshot::Export;
use interlane_wire::RequestError;
use interlane_wire::snapshot::{ManifestResponse, SnapshotProof};
use tracing::{info, warn};

use super::{SnapshotError, SnapshotService};
use crate::StorageError;

/// A peer's export is released this long after its last request.
const LEASE_DURATION: Duration = Duration::from_secs(30);
/// For one chain. Each can keep a copy of its state on disk.
const MAX_LEASES_PER_PEER: usize = 2;
/// Consumers are asked once for the snapshots of all chains that are made within this time.
const MAX_COUNT_AGE: Duration = Duration::from_secs(5);

struct Lease {
    export: Arc<Export>,
    proof: Option<SnapshotProof>,
    expires_at: Instant,
}

#[derive(Default)]
pub(super) struct Exports {
    /// The block of the newest snapshot height, until it is certified.
    captured: Option<Arc<Export>>,
    /// Oldest first.
    leases: BTreeMap<NodeId, Vec<Lease>>,
}

fn get_number(export: &Export) -> u64 {
    export.manifest().header().number
}

impl Exports {
    fn iter(&self) -> impl Iterator<Item = &Arc<Export>> {
        self.captured.iter().chain(self.leases.values().flatten().map(|lease| &lease.export))
    }

    /// Returns the export of block `number`, and keeps it for `peer`.
    fn renew_lease(&mut self, peer: NodeId, number: u64, now: Instant) -> Option<Arc<Export>> {
        let mut own = self.leases.get_mut(&peer).into_iter().flatten();
        if let Some(lease) = own.find(|lease| get_number(&lease.export) == number) {
            lease.expires_at = now + LEASE_DURATION;
            return Some(lease.export.clone());
        }
        let export = self.iter().find(|export| get_number(export) == number)?.clone();
        self.insert_lease(peer, export.clone(), None, now);
        Some(export)
    }

    fn insert_lease(&mut self, peer: NodeId, export: Arc<Export>, proof: Option<SnapshotProof>, now: Instant) {
        let own = self.leases.entry(peer).or_default();
        own.retain(|lease| get_number(&lease.export) != get_number(&export));
        if let Some(index) =
            (0..own.len()).min_by_key(|&index| own[index].expires_at).filter(|_| own.len() == MAX_LEASES_PER_PEER)
        {
            own.remove(index);
        }
        own.push(Lease { export, proof, expires_at: now + LEASE_DURATION });
    }

    /// Releases the expired leases, and the captured block if it is not above `certified_number`. Returns the other blocks.
    fn release_unused(&mut self, certified_number: u64, now: Instant) -> Vec<u64> {
        self.captured.take_if(|export| get_number(export) <= certified_number);
        self.leases.values_mut().for_each(|leases| leases.retain(|lease| now < lease.expires_at));
        self.leases.retain(|_, leases| !leases.is_empty());
        self.iter().map(|export| get_number(export)).collect()
    }
}

impl SnapshotService {
    /// See [`Exports::renew_lease`].
    pub(crate) fn renew_lease(&self, peer: NodeId, number: u64) -> Option<Arc<Export>> {
        self.exports.lock().renew_lease(peer, number, self.node.runtime.now())
    }

    /// See [`Exports::release_unused`].
    pub(crate) fn release_unused_exports(&self, certified_number: u64) -> Vec<u64> {
        self.exports.lock().release_unused(certified_number, self.node.runtime.now())
    }

    /// Keeps the block that a checkpoint has just stored, for the storage nodes. It blocks on the disk, and the caller holds the
    /// checkpoints' write lock.
    pub(crate) fn capture_snapshot(&self, height: u64) {
        if !self.chain.is_verifier() {
            return;
        }
        match self.export_stored_block(|number| number > 0, false) {
            Ok(exported) => self.exports.lock().captured = exported.map(|(export, _)| export),
            Err(error) => warn!(chain = %self.chain.id(), height, %error, "failed to export a snapshot"),
        }
    }

    /// Exports the last checkpoint if its number passes `is_selected`. With `omits_resolved`, the manifest's queues start as
    /// high as this node can prove. The caller holds the checkpoints' write lock.
    fn export_stored_block(
        &self,
        is_selected: impl Fn(u64) -> bool,
        omits_resolved: bool,
    ) -> Result<Option<(Arc<Export>, FinalizedBlock)>, SnapshotError> {
        let history = self.chain.get_history().map_err(RequestError::from)?.clone();
        // The stored state has been checked once the chain has loaded it.
        self.chain.read_progress().finalized().ok_or(StorageError::NotStored)?;
        let block = self.chain.store().read_state()?;
        if !is_selected(block.state.header().number) {
            return Ok(None);
        }
        let get_start = |queue: QueueId| {
            let mut records = block.state.channels().iter_records().map(|(_, record)| record);
            let record = records.find(|record| omits_resolved && record.peer == queue.consumer);
            let resolved_count =
                record.map_or(0, |record| self.consumed.get_resolved_count(queue, record.consumed_returns));
            // The proof that a later message executed starts at the last return before it.
            resolved_count.saturating_sub(u64::from(queue.kind == QueueKind::Returns))
        };
        Ok(Some((Arc::new(Export::new(self.chain.store().clone(), history, &block, get_start)?), block)))
    }

    async fn lock_and_export(
        self: &Arc<Self>,
        peer: NodeId,
        is_selected: impl Fn(u64) -> bool + Send + 'static,
        omits_resolved: bool,
    ) -> Result<(Arc<Export>, FinalizedBlock), RequestError> {
        // At most one export waits for that lock, so that a flood of requests cannot starve the checkpoints.
        let _permit = self.export_permits.acquire_permit(&self.node.network, peer).await;
        let (_guard, service) = (self.node.checkpoints.write_lock.lock().await, self.clone());
        let exported =
            self.node.runtime.run_blocking(move || service.export_stored_block(is_selected, omits_resolved)).await?;
        exported.ok_or_else(|| RequestError::NotFound(format!("chain {} has stored another block", self.chain.id())))
    }

    /// Returns the export of block `number`. That of an idle chain needs no capture.
    pub(crate) async fn open_block(
        self: &Arc<Self>,
        peer: NodeId,
        number: u64,
    ) -> Result<ManifestResponse, RequestError> {
        let export = match self.renew_lease(peer, number) {
            Some(export) => export,
            None => {
                let (export, _) =
                    self.lock_and_export(peer, move |stored| stored == number && number > 0, false).await?;
                self.exports.lock().insert_lease(peer, export.clone(), None, self.node.runtime.now());
                export
            }
        };
        Ok(ManifestResponse { manifest: export.manifest().manifest().encode(), proof: None })
    }

    /// Exports the last checkpoint, if it is above block `above_number`.
    pub(crate) async fn open_newest(
        self: &Arc<Self>,
        peer: NodeId,
        above_number: u64,
    ) -> Result<ManifestResponse, RequestError> {
        let respond =
            |export: &Export, proof| ManifestResponse { manifest: export.manifest().manifest().encode(), proof };
        // All callers of a replica count as one peer, and must not end each other's downloads.
        if let Some([_, newest]) =
            self.exports.lock().leases.get(&peer).map(Vec::as_slice).filter(|_| self.node.is_replica())
        {
            return Ok(respond(&newest.export, newest.proof.clone()));
        }
        let state = self.chain.read_progress().finalized().map(|block| block.state.clone());
        let consumers =
            state.iter().flat_map(|state| state.channels().iter_records()).map(|(_, record)| record.peer).collect();
        drop(state);
        self.consumed.refresh_counts(consumers, MAX_COUNT_AGE).await;
        let (export, FinalizedBlock { commit_height, resume_height, .. }) =
            self.lock_and_export(peer, move |stored| stored > above_number, true).await?;
        // The commitment is in the block that accepted it or, for an idle chain, in the newest block.
        for height in [Some(commit_height), None] {
            if let Ok((_, record, finality)) = self.proofs.fetch_record(height).await
                && record.record.commitment == *export.manifest().commitment()
            {
                let proof = Some(SnapshotProof { finality, record, resume_height });
                self.exports.lock().insert_lease(peer, export.clone(), proof.clone(), self.node.runtime.now());
                info!(chain = %self.chain.id(), number = get_number(&export), %peer, "offered a snapshot");
                return Ok(respond(&export, proof));
            }
        }
        Err(RequestError::Unavailable(format!("no validator proved the commitment to block {}", get_number(&export))))
    }
}
