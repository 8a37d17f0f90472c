//! Keeps a verifier's snapshots on the storage groups current, which lets them and the validators prune older blocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join;
use interlane_availability::{announce_retention, fetch_snapshot_listing, find_threshold_value};
use interlane_primitives::{Bytes, ChainIndex};
use interlane_wire::storage::SnapshotDescriptor;
use tracing::warn;

use super::layout::Layout;
use super::{CHUNK_BYTES, MAX_SNAPSHOT_BYTES, SnapshotError, SnapshotService};
use crate::StorageError;
use crate::checkpoints::Checkpoints;
use crate::context::NodeContext;
use crate::node::Node;

/// Recorded changes of all chains that start the uploads before their interval has passed.
const MAX_PENDING_BYTES: usize = 128 << 20;

/// Uploads the snapshots of all rollups in turn. That of an idle rollup is repeated too, because its resume height
/// advances.
pub(crate) async fn upload_snapshots(node: Arc<Node>) {
    let NodeContext { config, runtime, checkpoints: Checkpoints { change_log, .. }, .. } = &*node.context;
    let interval =
        config.retention.map_or(config.snapshot_interval, |retention| config.snapshot_interval.min(retention / 2));
    let (mut layouts, mut started_at) = (BTreeMap::new(), runtime.now());
    loop {
        runtime.sleep(config.checkpoint_interval).await;
        if runtime.now() - started_at < interval && change_log.get_byte_count() < MAX_PENDING_BYTES {
            continue;
        }
        started_at = runtime.now();
        let mut previous_layouts = std::mem::take(&mut layouts);
        for handle in node.list_chains() {
            let index = handle.index();
            if index == ChainIndex::LEDGER
                || !handle.tracker().is_verifier()
                || handle.check_ready().is_err()
                || !handle.services().snapshots.is_upload_expected().await
            {
                continue;
            }
            match handle.services().snapshots.upload_snapshot(previous_layouts.remove(&index).unwrap_or_default()).await
            {
                Ok(layout) => drop(layouts.insert(index, layout)),
                Err(error) => {
                    warn!(chain = %handle.id(), %error, "failed to upload a snapshot");
                    change_log.stop_recording(index);
                }
            }
        }
        for index in previous_layouts.into_keys() {
            change_log.stop_recording(index);
        }
    }
}

impl SnapshotService {
    /// Of a frozen rollup, storage nodes take only a snapshot of its last input, and only until they hold enough of them.
    async fn is_upload_expected(&self) -> bool {
        let registry = self.node.get_registry();
        if registry.rules.find_freeze(self.chain.id()).is_none() {
            return true;
        }
        let (finalized_number, input_number) = {
            let progress = self.chain.read_progress();
            (progress.get_finalized_number(), progress.get_finalized_input_number())
        };
        if finalized_number < input_number {
            return false;
        }
        let listing =
            fetch_snapshot_listing(&self.node.network, &self.chain.get_storage_group(), self.chain.id()).await;
        let confirmed = listing.snapshots.iter().filter(|listed| listed.is_confirmed).map(|listed| &listed.descriptor);
        let spec = &registry.chains[usize::from(self.chain.index().0)];
        find_threshold_value(spec, confirmed, |descriptor| descriptor.block_number).unwrap_or(0) < finalized_number
    }

    /// Stores the successor of the snapshot with `layout`, and returns its layout.
    async fn upload_snapshot(&self, mut layout: Layout) -> Result<Layout, SnapshotError> {
        let keeps_resolved = self.may_lack_old_inputs().await;
        let permit = self.export_permits.acquire().await;
        let guard = self.node.checkpoints.write_lock.lock().await;
        let changes = self.node.checkpoints.change_log.restart_recording(self.chain.index());
        let (ranges, store) = (layout.remove_oldest_ranges(changes.as_deref()), self.chain.store().clone());
        let export = self.start_export(guard, keeps_resolved).await?;
        let (chain, base_height, block_number) = (self.chain.id(), export.base_height, export.state.header().number);
        let encode_chunks = move || -> Result<_, SnapshotError> {
            let scans = store.scan_entries(&export.state, ranges)?;
            let mut chunks = layout.append_groups(changes.unwrap_or_default(), scans).map_err(StorageError::from)?;
            // Storage nodes would prune the batches below a snapshot that no node can load.
            if export.prefix.len() as u64 + layout.sum_import_bytes() > MAX_SNAPSHOT_BYTES {
                return Err(SnapshotError::TooLarge);
            }
            let mut chunk_hashes =
                Vec::from_iter(export.prefix.chunks(CHUNK_BYTES).map(SnapshotDescriptor::hash_chunk));
            chunks.extend(
                chunk_hashes.iter().copied().zip(export.prefix.chunks(CHUNK_BYTES).map(Bytes::copy_from_slice)),
            );
            chunk_hashes.extend(layout.iter_hashes());
            Ok((layout, SnapshotDescriptor { chain, base_height, block_number, chunk_hashes }, chunks))
        };
        let (layout, descriptor, chunks) = self.node.runtime.run_blocking(encode_chunks).await?;
        drop(permit);
        let (network, group) = (&self.node.network, self.chain.get_storage_group());
        let retention_ms = self.node.config.retention.map(|retention| retention.as_millis() as u64);
        // A hung member delays the upload by the longer timeout only.
        let announcement = announce_retention(network, &group, chain, retention_ms);
        join(announcement, interlane_availability::upload_snapshot(network, &group, descriptor, &chunks)).await.1?;
        Ok(layout)
    }
}
