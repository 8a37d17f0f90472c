//! Fetches, after each start, the batches that the rest of the group holds and that can still be ordered.
//!
//! A node with an empty or old disk cannot tell which manifests it has signed. Each certificate has 2f other signers, of
//! which f+1 hold its batches while at most f members lack their data. So any 2f other members together hold them all.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_network::NetworkError;
use interlane_primitives::{Hashable, Height, NodeId, get_quorum};
use interlane_wire::RequestError;
use interlane_wire::storage::{GetBatches, ListUnexpiredBatches, ListedBatch, MAX_REQUESTED_BATCHES};
use tokio::sync::Mutex;
use tracing::debug;

use crate::batch_store::{BatchRecord, UNKNOWN_CHAIN};
use crate::client::TRANSFER_TIMEOUT;
use crate::node::StorageNode;
use crate::repair::{POLL_INTERVAL, RETRY_DELAY};
use crate::upload_quota::BATCH_OVERHEAD_BYTES;
use crate::uploads::store_records;

/// Nothing proves that a listed batch is certified, so no more than this is copied from one member.
const MAX_COPIED_BYTES: u64 = 1 << 30;

pub(crate) async fn restore_unexpired_batches(node: Arc<StorageNode>) {
    loop {
        node.has_unexpired_batches.store(false, Ordering::SeqCst);
        tokio::select! {
            biased;
            () = node.discard_signal.notified() => {}
            () = copy_until_expiry(&node) => node.discard_signal.notified().await,
        }
    }
}

/// Returns once every peer's batches are copied, or repair has passed the expiry of every earlier certificate.
async fn copy_until_expiry(node: &Arc<StorageNode>) {
    while node.check_repair().is_err() {
        node.runtime().sleep(POLL_INTERVAL).await;
    }
    let min_height = node.progress.lock().position.height + 1;
    let max_height = node.parameters().get_max_expiry_height(node.get_head_height());
    let copier = BatchCopier { node, min_height, max_height, lock: Mutex::new(()) };
    let wait_for_expiry = async {
        while node.progress.lock().position.height < max_height {
            node.runtime().sleep(RETRY_DELAY).await;
        }
    };
    tokio::select! {
        biased;
        () = copier.copy_from_peers() => {}
        () = wait_for_expiry => node.has_unexpired_batches.store(true, Ordering::SeqCst),
    }
}

/// Copies the batches that can be ordered from `min_height` to `max_height`.
struct BatchCopier<'a> {
    node: &'a Arc<StorageNode>,
    min_height: Height,
    max_height: Height,
    /// Held from finding that batches are missing until they are stored, so that only one peer supplies each.
    lock: Mutex<()>,
}

impl BatchCopier<'_> {
    async fn copy_from_peers(&self) {
        let mut copied = BTreeSet::from([self.node.network.node_id()]);
        let groups = self.node.list_groups();
        let peers = &BTreeSet::from_iter(groups.concat()) - &copied;
        let mut copies = FuturesUnordered::from_iter(peers.into_iter().map(|peer| async move {
            let mut byte_count = 0;
            while let Err(error) = self.copy_from_peer(peer, &mut byte_count).await {
                debug!(%peer, %error, "cannot copy the unexpired batches of a peer");
                self.node.runtime().sleep(RETRY_DELAY).await;
            }
            peer
        }));
        loop {
            let has_quorum = |group: &Vec<NodeId>| {
                group.iter().filter(|member| copied.contains(member)).count() >= get_quorum(group.len())
            };
            if groups.iter().all(has_quorum) {
                self.node.has_unexpired_batches.store(true, Ordering::SeqCst);
            }
            let Some(peer) = copies.next().await else { return };
            copied.insert(peer);
        }
    }

    /// Adds the size of the copied batches to `byte_count`.
    async fn copy_from_peer(&self, peer: NodeId, byte_count: &mut u64) -> Result<(), NetworkError> {
        let mut chains = BTreeSet::from([UNKNOWN_CHAIN]);
        chains.extend(self.node.iter_rollups(&self.node.get_registry()).map(|(_, spec)| spec.id));
        let mut next_cursor = Some(0);
        while let Some(cursor) = next_cursor {
            let request = ListUnexpiredBatches { min_height: self.min_height, cursor };
            let mut page = self.node.network.call_with_idle_timeout(peer, &request, TRANSFER_TIMEOUT).await?;
            page.batches.retain(|listed| chains.contains(&listed.chain));
            page.batches.iter_mut().for_each(|listed| listed.last_height = listed.last_height.min(self.max_height));
            for listed in page.batches.chunks(MAX_REQUESTED_BATCHES) {
                let mut remaining = listed.to_vec();
                while !remaining.is_empty() {
                    remaining = self.copy_first_batches(peer, remaining, byte_count).await?;
                }
            }
            next_cursor = page.next_cursor;
        }
        Ok(())
    }

    /// Copies as many of the missing batches of `listed` as fit one response, and returns the other missing ones.
    async fn copy_first_batches(
        &self,
        peer: NodeId,
        mut listed: Vec<ListedBatch>,
        byte_count: &mut u64,
    ) -> Result<Vec<ListedBatch>, NetworkError> {
        // A peer that does not answer must not hold up the others.
        let _guard = self.node.runtime().timeout(RETRY_DELAY, self.lock.lock()).await;
        let find_missing = move |node: &StorageNode| {
            listed.retain(|batch| {
                !node.batches.retains_batch(batch.digest, batch.chain, batch.last_height).unwrap_or(false)
            });
            Ok(listed)
        };
        let mut missing = self.node.access_disk(find_missing).await?;
        if missing.is_empty() {
            return Ok(missing);
        }
        if *byte_count > MAX_COPIED_BYTES {
            return Err(RequestError::Invalid(format!("the listed batches exceed {MAX_COPIED_BYTES} bytes")).into());
        }
        let request = GetBatches(missing.iter().map(|batch| batch.digest).collect());
        let batches = self.node.network.call_with_idle_timeout(peer, &request, TRANSFER_TIMEOUT).await?;
        let records = Vec::from_iter(missing.iter().zip(batches).map_while(
            |(&ListedBatch { chain, digest, last_height }, batch)| {
                Some(BatchRecord {
                    chain,
                    digest,
                    last_height,
                    batch: batch.filter(|batch| batch.compute_hash() == digest)?,
                })
            },
        ));
        if records.is_empty() {
            return Err(RequestError::NotFound(format!("listed batch {}", missing[0].digest)).into());
        }
        *byte_count += records.iter().map(|record| record.batch.0.len() as u64 + BATCH_OVERHEAD_BYTES).sum::<u64>();
        missing.drain(..records.len());
        store_records(self.node, records).await?;
        Ok(missing)
    }
}
