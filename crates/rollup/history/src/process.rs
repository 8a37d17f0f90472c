//! The storage that all chains of a process share, and the sync that writes to it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use interlane_execution::{BlockHeader, ChainBlock};
use interlane_primitives::{ChainId, Hash, NetworkId};
use interlane_runtime::{Directory, RecordLocation, Runtime, SCAN_INTERVAL, Scan, SegmentLog, SegmentScan, WriteBatch};
use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use rand::Rng;
use tokio::sync::mpsc;

use crate::ChainHistory;
use crate::block_codec::{encode_receipts, estimate_memory_bytes};
use crate::chain::UnsyncedData;
use crate::error::Result;
use crate::index::{Index, Posting, ScanCursor};
use crate::tables::{Metadata, Tables, encode_value, read_value};

const SEGMENT_SIZE_BYTES: u32 = 32 << 20;
/// Records are appended once they have this size, so that the disk writes them while the next ones are encoded.
const APPEND_BYTES: usize = 512 << 10;
const BLOCK_CACHE_BYTES: u64 = 64 << 20;
const BLOCK_CACHE_ITEMS: usize = 256;
/// About 1 GiB of memory, or ten times what a busy process accumulates between two syncs.
pub(crate) const MAX_UNSYNCED_ITEMS: usize = 1_500_000;

#[derive(Clone)]
pub(crate) struct BlockWeighter;

impl Weighter<(ChainId, u64), Arc<ChainBlock>> for BlockWeighter {
    fn weight(&self, _: &(ChainId, u64), block: &Arc<ChainBlock>) -> u64 {
        estimate_memory_bytes(&block.receipts)
    }
}

pub(crate) struct Storage {
    pub network_id: NetworkId,
    /// Random for each data directory, so that nobody can aim fingerprint collisions at a node.
    pub index_seed: u64,
    pub directory: Directory,
    pub tables: Tables,
    pub log: SegmentLog,
    pub index: Index,
    pub block_cache: Cache<(ChainId, u64), Arc<ChainBlock>, BlockWeighter>,
    /// Blocks, receipts and queued messages that exist only in memory.
    pub unsynced_item_count: AtomicUsize,
    /// Held by syncs, imports and pruning.
    pub write_lock: Mutex<()>,
    /// The segment at which the rotating sweep of [`History::prune_blocks`] continues.
    pub prune_cursor: Mutex<u32>,
}

/// The history of every chain of one process. Methods that return a `Result` block on the disk.
#[derive(Clone)]
pub struct History {
    pub(crate) storage: Arc<Storage>,
    pub(crate) chains: Arc<Mutex<BTreeMap<ChainId, ChainHistory>>>,
    compaction_requests: mpsc::Sender<()>,
}

/// The cache has one shard, because it silently refuses a block that exceeds its shard's capacity.
fn create_block_cache() -> Cache<(ChainId, u64), Arc<ChainBlock>, BlockWeighter> {
    let mut options = OptionsBuilder::new();
    options.shards(1).estimated_items_capacity(BLOCK_CACHE_ITEMS).weight_capacity(BLOCK_CACHE_BYTES);
    let options = options.build().expect("both capacities are set");
    Cache::with_options(options, BlockWeighter, Default::default(), Default::default())
}

impl History {
    /// Opens or creates the history in the data directory of `runtime`.
    pub fn open(runtime: &Runtime, network_id: NetworkId) -> Result<Self> {
        Self::open_with_segment_size(runtime, network_id, SEGMENT_SIZE_BYTES)
    }

    /// Like [`Self::open`]. Blocks are pruned in units of `segment_size_bytes`.
    pub fn open_with_segment_size(runtime: &Runtime, network_id: NetworkId, segment_size_bytes: u32) -> Result<Self> {
        let tables = Tables::open(runtime.open_store()?)?;
        let directory = runtime.open_directory("history")?;
        let seed_key = Metadata::IndexSeed.build_key(&[]);
        let last_record = read_value(&tables.metadata, Metadata::LastRecord.build_key(&[]))?;
        let storage = Arc::new(Storage {
            network_id,
            index_seed: read_value(&tables.metadata, seed_key)?.unwrap_or_else(|| runtime.create_rng().random()),
            log: SegmentLog::open(directory.open_subdirectory("blocks")?, segment_size_bytes, last_record)?,
            index: Index::open(directory.open_subdirectory("index")?, tables.clone())?,
            directory,
            tables,
            block_cache: create_block_cache(),
            unsynced_item_count: AtomicUsize::new(0),
            write_lock: Mutex::new(()),
            prune_cursor: Mutex::new(0),
        });
        let (compaction_requests, receiver) = mpsc::channel(1);
        runtime.spawn(run_compaction(runtime.clone(), Arc::downgrade(&storage), receiver));
        runtime.spawn(SegmentScan::new(runtime, &storage.log, "history", SCAN_INTERVAL).report_corrupt_segments());
        runtime.spawn(scan_index(
            runtime.clone(),
            Arc::downgrade(&storage),
            Scan::new(runtime, "index", SCAN_INTERVAL),
        ));
        Ok(Self { storage, chains: Arc::default(), compaction_requests })
    }

    /// Returns the history of the chain whose block 0 has `genesis_header` and `genesis_state_root`.
    pub fn open_chain(&self, genesis_header: BlockHeader, genesis_state_root: Hash) -> Result<ChainHistory> {
        let _guard = self.storage.write_lock.lock();
        let opened = ChainHistory::open(self.storage.clone(), genesis_header, genesis_state_root)?;
        Ok(self.chains.lock().entry(genesis_header.chain).or_insert(opened).clone())
    }

    /// Returns whether so much is unsynced, as on a full disk, that the caller must stop appending.
    pub fn is_backlogged(&self) -> bool {
        self.storage.unsynced_item_count.load(Ordering::Relaxed) > MAX_UNSYNCED_ITEMS
    }

    /// Makes every appended block durable. After an error nothing is lost, and the call may be repeated.
    pub fn sync(&self) -> Result<()> {
        let _guard = self.storage.write_lock.lock();
        let unsynced: Vec<_> = self.chains.lock().values().filter_map(ChainHistory::collect_unsynced).collect();
        self.storage.write_unsynced(&unsynced)?;
        if !unsynced.is_empty() {
            self.request_compaction();
        }
        Ok(self.storage.tables.store.sync()?)
    }

    pub(crate) fn request_compaction(&self) {
        // A full queue already holds a request.
        let _ = self.compaction_requests.try_send(());
    }
}

impl Storage {
    /// Commits `batch`, which refers to synced records up to `last_record`, atomically with `postings` and with the seed
    /// without which they cannot be found.
    pub fn commit_postings(
        &self,
        postings: Vec<Posting>,
        last_record: RecordLocation,
        mut batch: WriteBatch,
    ) -> Result<()> {
        let (metadata, record_key) = (&self.tables.metadata, Metadata::LastRecord.build_key(&[]));
        // A sync that is retried after a backfill refers to older records.
        if read_value(metadata, &record_key)? < Some(last_record) {
            batch.insert(metadata, record_key, encode_value(&last_record));
        }
        batch.insert(metadata, Metadata::IndexSeed.build_key(&[]), encode_value(&self.index_seed));
        self.index.insert(postings, last_record.segment, batch)
    }

    /// Writes records, then their postings, then the one batch that refers to both. The caller holds `write_lock`.
    pub fn write_unsynced(&self, unsynced: &[UnsyncedData]) -> Result<()> {
        if unsynced.is_empty() {
            return Ok(());
        }
        let blocks: Vec<_> = unsynced.iter().flat_map(|data| &data.blocks).collect();
        let mut unwritten = blocks.iter().filter(|recent| recent.location.get().is_none()).peekable();
        while unwritten.peek().is_some() {
            let (mut encoded, mut records, mut byte_count) = (Vec::new(), Vec::new(), 0);
            while let Some(recent) = unwritten.next_if(|_| byte_count < APPEND_BYTES) {
                let record = encode_receipts(&recent.block.receipts);
                // Computed now, while the block is in the CPU's cache.
                recent.get_postings(self.index_seed);
                byte_count += record.len();
                encoded.push(recent);
                records.push(record);
            }
            for (recent, location) in encoded.into_iter().zip(self.log.append_all(&records)?) {
                recent.location.get_or_init(|| location);
            }
        }
        self.log.sync()?;

        let mut batch = WriteBatch::new();
        unsynced.iter().for_each(|data| data.write_rows(&mut batch));
        let postings: Vec<_> = blocks.iter().map(|recent| recent.get_postings(self.index_seed)).collect();
        let last_record = blocks.iter().filter_map(|recent| recent.location.get()).max();
        self.commit_postings(postings.concat(), *last_record.expect("unsynced data has a block"), batch)?;
        // The rows are readable now. A retry must not write them again, because outbox rows could then overlap.
        unsynced.iter().for_each(UnsyncedData::release_memory);
        Ok(())
    }
}

async fn run_compaction(runtime: Runtime, storage: Weak<Storage>, mut requests: mpsc::Receiver<()>) {
    while let Some(storage) = requests.recv().await.and_then(|()| storage.upgrade()) {
        let compact_index = move || storage.index.compact(storage.log.get_first_segment());
        if let Err(error) = runtime.run_blocking(compact_index).await {
            tracing::warn!(%error, "index compaction failed; the next sync retries it");
        }
    }
}

async fn scan_index(runtime: Runtime, storage: Weak<Storage>, mut scan: Scan<ScanCursor>) {
    loop {
        let cursor = scan.wait_for_step().await;
        let Some(storage) = storage.upgrade() else { return };
        let (byte_count, next_cursor) = runtime.run_blocking(move || storage.index.verify_step(cursor)).await;
        scan.record_step(byte_count, next_cursor);
    }
}
