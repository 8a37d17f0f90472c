//! Scans for corrupt batches and snapshots, and replaces them by copies from the rest of the group.
//!
//! Each one is repaired by itself, so a node keeps serving the others. It is not ready meanwhile.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use interlane_primitives::{ChainId, Hash};
use interlane_runtime::{Scan, SegmentScan};
use interlane_wire::RequestError;
use tracing::warn;

use crate::batch_store::{BatchRecord, UNKNOWN_CHAIN};
use crate::legacy_snapshots::{Series, copy_chain_snapshots};
use crate::node::StorageNode;
use crate::progress::StorageProgress;
use crate::repair::{POLL_INTERVAL, RepairError};
use crate::uploads::store_records;
use crate::{fetch_batches, fetch_snapshot_chunk};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MIN_CHUNK_SCAN_INTERVAL: Duration = Duration::from_millis(250);
const MAX_PENDING_CORRUPTIONS: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Corruption {
    Batch(Hash),
    Chunk(ChainId, Hash),
    /// A snapshot descriptor of the chain.
    Descriptor(ChainId),
}

pub(crate) fn count_corrupt_read() {
    metrics::counter!("interlane_storage_corrupt_reads_total").increment(1);
}

impl StorageNode {
    /// A report that is dropped is repeated by the next read or scan.
    pub fn report_corruption(&self, corruption: Corruption) {
        count_corrupt_read();
        let mut corruptions = self.corruptions.lock();
        if corruptions.len() < MAX_PENDING_CORRUPTIONS {
            corruptions.insert(corruption);
        }
    }
}

/// Starts the scans of the batches and of the snapshots' chunks.
pub(crate) fn start_scans(node: &Arc<StorageNode>) {
    let (runtime, interval) = (node.runtime(), Duration::from_millis(node.config.scan_interval_ms));
    runtime.spawn(scan_batches(node.clone(), SegmentScan::new(runtime, &node.batches.log, "batches", interval)));
    runtime.spawn(scan_chunks(node.clone(), Scan::new(runtime, "snapshots", interval.max(MIN_CHUNK_SCAN_INTERVAL))));
    let (store, scan) =
        (node.certified.clone(), Scan::new(runtime, "certified-snapshots", interval.max(MIN_CHUNK_SCAN_INTERVAL)));
    runtime.spawn(async move { store.scan_files(scan).await });
}

async fn scan_batches(node: Arc<StorageNode>, mut scan: SegmentScan) {
    loop {
        let segment = scan.find_corrupt_segment().await;
        if let Err(error) = report_corrupt_batches(&node, segment).await {
            warn!(segment, %error, "cannot list the batches of a corrupt segment");
        }
    }
}

async fn report_corrupt_batches(node: &Arc<StorageNode>, segment: u32) -> Result<(), RequestError> {
    let digests = node.access_disk(move |node| node.batches.list_digests(segment)).await?;
    for digests in digests.chunks(MAX_PENDING_CORRUPTIONS / 2).map(<[_]>::to_vec) {
        // The next pass, which would repeat a dropped report, can be days away.
        while node.corruptions.lock().len() > MAX_PENDING_CORRUPTIONS / 2 {
            node.runtime().sleep(CHECK_INTERVAL).await;
        }
        let read_batch = |node: &StorageNode, digest| {
            node.batches.read_batch(digest, || node.report_corruption(Corruption::Batch(digest))).map(drop)
        };
        node.access_disk(move |node| digests.into_iter().try_for_each(|digest| read_batch(node, digest))).await?;
    }
    Ok(())
}

/// The cursor of `scan` is the chunk that was read last.
async fn scan_chunks(node: Arc<StorageNode>, mut scan: Scan<(ChainId, Hash)>) {
    // The genesis does not list an added rollup. A node without a group follows no registry, and has nothing to scan.
    while node.require_registry().is_err() && !node.is_idle.load(Ordering::SeqCst) {
        node.runtime().sleep(POLL_INTERVAL).await;
    }
    loop {
        let cursor = scan.wait_for_step().await;
        let chains = BTreeSet::from_iter(node.iter_rollups(&node.get_registry()).map(|(_, spec)| spec.id));
        let find_next_chunk = |&chain: &ChainId| {
            let descriptors = node.legacy_snapshots.list_descriptors(chain, Series::Newest).into_iter();
            let chunks = descriptors.flat_map(|descriptor| descriptor.value.chunk_hashes).map(|hash| (chain, hash));
            chunks.filter(|&chunk| Some(chunk) > cursor).min()
        };
        let first_chain = cursor.map_or(UNKNOWN_CHAIN, |(chain, _)| chain);
        let Some((chain, hash)) = chains.range(first_chain..).find_map(find_next_chunk) else {
            scan.record_step(0, None);
            continue;
        };
        let read_chunk = move |node: &StorageNode| {
            node.legacy_snapshots.read_chunk(chain, hash, || node.report_corruption(Corruption::Chunk(chain, hash)))
        };
        let chunk = node.access_disk(read_chunk).await.ok().flatten();
        scan.record_step(chunk.map_or(0, |chunk| chunk.len()), Some((chain, hash)));
    }
}

pub(crate) async fn replace_corrupt_data(node: Arc<StorageNode>) {
    loop {
        node.runtime().sleep(CHECK_INTERVAL).await;
        if node.base.get().is_none() {
            continue;
        }
        let corruptions = node.corruptions.lock().clone();
        for corruption in corruptions {
            match fetch_replacement(&node, corruption).await {
                Ok(()) => {
                    warn!(?corruption, "repaired corrupt data");
                    node.corruptions.lock().remove(&corruption);
                }
                Err(error) => warn!(?corruption, %error, "cannot replace corrupt data"),
            }
        }
    }
}

async fn fetch_replacement(node: &Arc<StorageNode>, corruption: Corruption) -> Result<(), RepairError> {
    let registry = node.get_registry();
    let members = Vec::from_iter(BTreeSet::from_iter(node.list_groups().concat()));
    match corruption {
        Corruption::Batch(digest) => {
            let Ok(Some(batch)) = fetch_batches(&node.network, &members, &[digest]).await.map(|mut found| found.pop())
            else {
                // Only a comparison with the base layer tells whether the batch was ordered and is still needed.
                let discard_batch = move |node: &StorageNode| {
                    *node.progress.lock() = StorageProgress::default();
                    node.has_unexpired_batches.store(false, Ordering::SeqCst);
                    let result = node.batches.discard_batch(digest);
                    node.discard_signal.notify_one();
                    result
                };
                return Ok(node.access_disk(discard_batch).await?);
            };
            let head_height = node.get_head_height().max(node.progress.lock().position.height);
            let last_height = node.parameters().get_max_expiry_height(head_height);
            Ok(store_records(node, vec![BatchRecord { chain: UNKNOWN_CHAIN, digest, last_height, batch }]).await?)
        }
        Corruption::Descriptor(chain) => match node.find_rollup(&registry, chain) {
            Ok(spec) => copy_chain_snapshots(node, &registry, spec).await,
            Err(_) => Ok(()),
        },
        Corruption::Chunk(chain, hash) if !node.legacy_snapshots.needs_chunk(chain, hash) => Ok(()),
        Corruption::Chunk(chain, hash) => {
            let chunk = fetch_snapshot_chunk(&node.network, &members, chain, hash).await?;
            Ok(node.access_disk(move |node| node.legacy_snapshots.write_chunk(chain, &chunk)).await?)
        }
    }
}
