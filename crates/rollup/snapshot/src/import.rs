//! Writes the items of a snapshot into a chain's state store.

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::keccak256;
use futures::{Stream, StreamExt};
use interlane_execution::find_code_hash;
use interlane_history::{HashedReceipts, QueueSnapshot, ReleaseNodes};
use interlane_merkle::select_authentic_nodes;
use interlane_primitives::{Hash, Height, QueueEntries, QueueId, QueueKind};
use interlane_rollup_state::{ChainStore, FinalizedBlock, StoredHead};
use interlane_runtime::Runtime;
use interlane_state_store::StateLoader;

use crate::parts::check_receipts;
use crate::{QueueChunk, SnapshotError, SnapshotItem, VerifiedManifest};

/// A whole snapshot that matches its commitment.
pub struct LoadedSnapshot {
    /// Its files are written, and deleted with it unless it is stored.
    pub block: FinalizedBlock,
    pub receipts: HashedReceipts,
    /// Every queue that is not empty, from the start that the manifest names.
    pub queues: Vec<QueueSnapshot>,
    /// They are authentic, have the peaks of the release log, and prove every release of `queues`.
    pub release_nodes: ReleaseNodes,
}

/// A snapshot that is being loaded. It trusts no item, so they may come from anywhere.
pub struct Import {
    store: Arc<ChainStore>,
    manifest: Arc<VerifiedManifest>,
    loader: StateLoader,
    /// The hashes that the entries have named, and whether each one's code has been stored.
    codes: BTreeMap<Hash, bool>,
    queues: BTreeMap<QueueId, QueueSnapshot>,
    release_nodes: ReleaseNodes,
    receipts: HashedReceipts,
}

impl Import {
    pub fn new(store: Arc<ChainStore>, manifest: Arc<VerifiedManifest>) -> Self {
        let (codes, queues, release_nodes, receipts) = Default::default();
        Self { loader: store.start_load(), store, manifest, codes, queues, release_nodes, receipts }
    }

    /// Adds all `items` on blocking threads, and returns the snapshot. Its block gets `resume_height`.
    pub async fn load_items(
        mut self,
        runtime: &Runtime,
        items: impl Stream<Item = Result<SnapshotItem, SnapshotError>>,
        resume_height: Height,
    ) -> Result<LoadedSnapshot, SnapshotError> {
        let mut items = std::pin::pin!(items);
        while let Some(item) = items.next().await.transpose()? {
            self = runtime.run_blocking(move || self.push_item(item).map(|()| self)).await?;
        }
        runtime.run_blocking(move || self.finish(resume_height)).await
    }

    fn push_item(&mut self, item: SnapshotItem) -> Result<(), SnapshotError> {
        match item {
            SnapshotItem::State(entries) => {
                for entry in entries {
                    if let Some(hash) = find_code_hash(&entry) {
                        self.codes.entry(hash).or_default();
                    }
                    self.loader.push_entry(entry)?;
                }
            }
            SnapshotItem::Code(codes) => {
                let codes = BTreeMap::from_iter(codes.into_iter().map(|code| (keccak256(&code), code)));
                for hash in codes.keys() {
                    *self.codes.get_mut(hash).ok_or(SnapshotError::InvalidCode(*hash))? = true;
                }
                self.store.write_codes(codes)?;
            }
            SnapshotItem::Queue(QueueChunk { entries: chunk, release_nodes }) => {
                self.release_nodes.extend(release_nodes);
                match (self.queues.get_mut(&chunk.queue).map(|queue| &mut queue.entries), chunk) {
                    (Some(QueueEntries::Messages(all)), QueueSnapshot { entries: QueueEntries::Messages(new), .. }) => {
                        all.extend(new)
                    }
                    (Some(QueueEntries::Returns(all)), QueueSnapshot { entries: QueueEntries::Returns(new), .. }) => {
                        all.extend(new)
                    }
                    (_, chunk) => drop(self.queues.insert(chunk.queue, chunk)),
                }
            }
            SnapshotItem::Receipts(receipts) => self.receipts = receipts,
        }
        Ok(())
    }

    fn finish(self, resume_height: Height) -> Result<LoadedSnapshot, SnapshotError> {
        let Self { store, manifest, loader, codes, mut queues, release_nodes, receipts } = self;
        check_receipts(manifest.header(), &receipts)?;
        if let Some((&hash, _)) = codes.iter().find(|(_, is_stored)| !**is_stored) {
            return Err(SnapshotError::InvalidCode(hash));
        }
        let release_nodes = select_authentic_nodes(manifest.release_log(), &release_nodes);
        let mut checked_queues = Vec::new();
        for (queue, head) in manifest.iter_queues() {
            let snapshot = queues.remove(&queue).unwrap_or_else(|| describe_consumed_queue(&manifest, queue));
            snapshot.verify(manifest.channels().network_id(), &head)?;
            if snapshot.find_provable_start(&release_nodes) > manifest.queue_starts()[&queue] {
                return Err(SnapshotError::InvalidQueueChunk { queue, cause: "an entry or its release is missing" });
            }
            checked_queues.push(snapshot);
        }
        let (block_number, checkpoint) = (manifest.header().number, manifest.manifest().checkpoint.clone());
        let head = StoredHead { block_number, commit_height: 0, resume_height, checkpoint };
        let channels = Vec::from_iter(manifest.manifest().channels.clone());
        let block = store.finish_load(loader, &head, channels, manifest.commitment().state_root)?;
        Ok(LoadedSnapshot { block, receipts, queues: checked_queues, release_nodes })
    }
}

/// Returns the peaks of `queue`, without any entry.
fn describe_consumed_queue(manifest: &VerifiedManifest, queue: QueueId) -> QueueSnapshot {
    let mut channels = manifest.manifest().channels.values();
    let channel = channels.find(|channel| channel.peer == queue.consumer).expect("the queue is one of the manifest's");
    let (range, entries) = match queue.kind {
        QueueKind::Messages => (&channel.messages, QueueEntries::Messages(Vec::new())),
        QueueKind::Returns => (&channel.returns, QueueEntries::Returns(Vec::new())),
    };
    QueueSnapshot { queue, start: range.leaf_count(), peaks: range.peaks().to_vec(), entries }
}
