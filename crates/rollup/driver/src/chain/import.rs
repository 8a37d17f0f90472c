//! Replaces a chain's state by a snapshot.

use std::time::Duration;

use interlane_archive::ArchiveReader;
use interlane_snapshot::Import;
use tracing::{info, warn};

use super::sync::INITIAL_PEER_TIMEOUT;
use super::{ChainDriver, Halt, Recovery};
use crate::StorageError;
use crate::legacy_snapshot::{self, LegacyError, SignerSet};
use crate::snapshot::LoadedSnapshot;

/// A peer releases the snapshot that it has offered if no part is requested for a while.
const MAX_OFFER_AGE: Duration = Duration::from_secs(10);

impl ChainDriver {
    /// Returns whether a snapshot has become the first state of the chain. That spares an allocation of gigabytes.
    pub(super) async fn import_first_snapshot(&self, recovery: &Recovery) -> bool {
        let _permit = self.limits.recovery_permits.acquire().await;
        info!(chain = %self.chain.id(), "catching up");
        // If the import halts for lack of the allocation, so does the load of the genesis.
        matches!(self.import_snapshot(0, false, INITIAL_PEER_TIMEOUT, recovery).await, Ok(true))
    }

    /// Returns whether the state is now that of a block above `above_number`. With `is_only_source`, nothing else can
    /// continue the chain.
    pub(super) async fn import_snapshot(
        &self,
        above_number: u64,
        is_only_source: bool,
        peer_timeout: Duration,
        recovery: &Recovery,
    ) -> Result<bool, Halt> {
        if let Some(archive) = &self.node.config.archive {
            let result = self.import_archived_snapshot(archive, above_number, recovery).await;
            return Ok(result
                .inspect_err(|error| warn!(chain = %self.chain.id(), %error, "failed to load the archive's snapshot"))
                .unwrap_or(false));
        }
        let mut snapshots = Vec::new();
        if let Some(mut offer) = self.snapshots.find_newest(above_number, peer_timeout).await {
            let (offered_at, _permit) = (self.node.runtime.now(), recovery.acquire_load_permit().await);
            if self.node.runtime.now() > offered_at + MAX_OFFER_AGE {
                offer = self.snapshots.find_newest(above_number, peer_timeout).await.unwrap_or(offer);
            }
            match self.snapshots.load(&offer).await {
                Ok(snapshot) => snapshots.push(snapshot),
                Err(error) => warn!(chain = %self.chain.id(), %error, "failed to load a snapshot"),
            }
        }
        if snapshots.is_empty() && self.node.get_floor_height() == 0 {
            snapshots = self.load_legacy_snapshots(above_number, is_only_source, recovery).await?;
        }
        let Some(oldest) = snapshots.pop() else { return Ok(false) };
        let result = self.install_snapshot(oldest, snapshots).await;
        Ok(result.inspect_err(|error| warn!(chain = %self.chain.id(), %error, "failed to store a snapshot")).is_ok())
    }

    /// A node with an archive skips no block that the archive has, so it loads only the snapshot at the archive's start.
    async fn import_archived_snapshot(
        &self,
        archive: &ArchiveReader,
        above_number: u64,
        recovery: &Recovery,
    ) -> Result<bool, Box<dyn std::error::Error + Send + Sync>> {
        let (index, start_height @ 1..) = (self.chain.index(), archive.find_start().await?) else { return Ok(false) };
        let origin = archive.read_origin(start_height).await?;
        let Some(manifest) = origin.find_snapshot(index).filter(|manifest| manifest.header().number > above_number)
        else {
            return Ok(false);
        };
        let (_permit, import) =
            (recovery.acquire_load_permit().await, Import::new(self.chain.store().clone(), manifest.clone()));
        let snapshot = import.load_items(&self.node.runtime, origin.download_snapshot(index), start_height + 1).await?;
        self.install_snapshot(snapshot, Vec::new()).await?;
        Ok(true)
    }

    /// Returns the newest snapshots of a threshold of verifiers, newest first, of which one omits no unresolved entry. Fewer
    /// count only if there is no other way to continue, and then the backfill keeps looking for more.
    async fn load_legacy_snapshots(
        &self,
        above_number: u64,
        is_only_source: bool,
        recovery: &Recovery,
    ) -> Result<Vec<LoadedSnapshot>, Halt> {
        let (listing, _) = legacy_snapshot::list_snapshots(&self.node, &self.chain).await;
        let (mut signers, mut snapshots) = (SignerSet::default(), Vec::new());
        for listed in listing.iter().rev().take_while(|listed| listed.descriptor.block_number > above_number) {
            if signers.should_skip(listed) {
                continue;
            }
            let _permit = recovery.acquire_load_permit().await;
            match legacy_snapshot::load_snapshot(&self.node, &self.chain, &listed.descriptor, &recovery.jobs).await {
                Ok(snapshot) => {
                    signers.record_success(listed);
                    snapshots.push(snapshot);
                }
                Err(LegacyError::Storage(error)) if error.is_allocation_error() => return Err(Halt::Allocation(error)),
                Err(error) => signers.record_failure(listed, &error),
            }
            if signers.has_correct_signer() {
                return Ok(snapshots);
            }
        }
        Ok(if is_only_source { snapshots } else { Vec::new() })
    }

    /// Durably makes `snapshot` the chain's state, with the earlier outbox entries that any of the `newer` ones has.
    async fn install_snapshot(&self, snapshot: LoadedSnapshot, newer: Vec<LoadedSnapshot>) -> Result<(), StorageError> {
        let history = self.chain.wait_until(|_| self.chain.get_history().ok().cloned()).await;
        let (_guard, chain) = (self.node.checkpoints.write_lock.lock().await, self.chain.clone());
        let write_snapshot = move || {
            let LoadedSnapshot { block, receipts, queues, release_nodes } = snapshot;
            let header = *block.state.header();
            history.import_snapshot(header, block.state.compute_state_root(), &receipts, queues, &release_nodes)?;
            for other in newer {
                history.insert_older_queues(other.queues, &other.release_nodes, header.timestamp_ms)?;
            }
            chain.store().replace_state(&block)?;
            chain.reset_state(block);
            info!(chain = %chain.id(), number = header.number, "loaded a snapshot");
            Ok(())
        };
        self.node.runtime.run_blocking(write_snapshot).await
    }
}
