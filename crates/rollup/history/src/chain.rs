//! One chain's finalized blocks: the unsynced ones in memory, and the rest on disk.

use std::collections::VecDeque;
use std::io;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_channel::QueueAppend;
use interlane_execution::{BlockHeader, ChainBlock, Origin};
use interlane_primitives::{ChainId, Hash, Hashable, Height, codec};
use interlane_runtime::{RecordLocation, WriteBatch};
use parking_lot::{MutexGuard, RwLock};

use crate::backfill::build_backfill_key;
use crate::block_codec::{decode_receipts, estimate_memory_bytes};
use crate::error::{HistoryError, Result};
use crate::hashed_receipts::HashedReceipts;
use crate::index::{MAX_BLOCK_NUMBER, Posting, Term, get_block_number, list_postings, slice_postings};
use crate::outbox::{Outbox, QueueSnapshot, ReleaseNodes, UnsyncedQueue};
use crate::process::{MAX_UNSYNCED_ITEMS, Storage};
use crate::retention::SegmentUse;
use crate::tables::{Metadata, Tables, build_block_key, encode_value, read_value};

/// An unsynced block counts as at least one item for each this many bytes of its memory.
const ITEM_BYTES: u64 = (1 << 30) / MAX_UNSYNCED_ITEMS as u64;

/// The commitment of a block. Commitments are cumulative, so many blocks have none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockCommitment {
    pub state_root: Hash,
    /// The base block that accepted the commitment, or 0 if that is unknown.
    pub base_height: Height,
}

/// A finalized block without its receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalizedHeader {
    pub header: BlockHeader,
    pub commitment: Option<BlockCommitment>,
}

/// A value of [`Tables::headers`]. The block of a snapshot has no record.
pub(crate) type HeaderRow = (FinalizedHeader, Option<RecordLocation>);

/// Returns where the record of block `number` was written. Its segment may have been pruned since.
pub(crate) fn read_record_location(tables: &Tables, chain: ChainId, number: u64) -> Result<Option<RecordLocation>> {
    Ok(read_value::<HeaderRow>(&tables.headers, build_block_key(chain, number))?.and_then(|(_, location)| location))
}

/// Every block in `earliest..=latest` is available with its receipts.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockRange {
    pub earliest: u64,
    pub latest: u64,
}

impl BlockRange {
    pub fn read(tables: &Tables, chain: ChainId) -> Result<Self> {
        let stored = read_value(&tables.metadata, Metadata::Chain.build_key(&codec::encode(&chain)))?;
        Ok(stored.unwrap_or(Self { earliest: 1, latest: 0 }))
    }

    /// Like [`Self::read`], and corrects the range of an earlier release's backfill, which omitted the block that was the
    /// chain's newest when it was pruned.
    fn read_and_repair(storage: &Storage, chain: ChainId) -> Result<Self> {
        let (tables, mut range) = (&storage.tables, Self::read(&storage.tables, chain)?);
        if let Some(number) = HashedReceipts::read_number(tables, chain)?.filter(|&number| number >= range.earliest)
            && let Some(location) = read_record_location(tables, chain, number)?
            && !storage.log.contains_segment(location.segment)
        {
            range.earliest = number + 1;
            let mut batch = WriteBatch::new();
            range.write(tables, chain, &mut batch);
            tables.store.commit(batch)?;
        }
        Ok(range)
    }

    pub fn write(&self, tables: &Tables, chain: ChainId, batch: &mut WriteBatch) {
        batch.insert(&tables.metadata, Metadata::Chain.build_key(&codec::encode(&chain)), encode_value(self));
    }
}

pub(crate) struct RecentBlock {
    pub block: Arc<ChainBlock>,
    commitment: Option<BlockCommitment>,
    item_count: usize,
    /// Computed by the first search or sync, off the latency path.
    postings: OnceLock<Vec<Posting>>,
    /// Set once the record is in the segment log, so that a sync that is retried does not append it again.
    pub location: OnceLock<RecordLocation>,
}

impl RecentBlock {
    pub fn get_postings(&self, seed: u64) -> &[Posting] {
        self.postings.get_or_init(|| list_postings(seed, &self.block))
    }

    fn to_header(&self) -> FinalizedHeader {
        FinalizedHeader { header: self.block.header, commitment: self.commitment }
    }
}

struct Blocks {
    range: BlockRange,
    /// Consecutive blocks that end in `range.latest`.
    unsynced: VecDeque<Arc<RecentBlock>>,
    appended_transaction_count: u64,
}

impl Blocks {
    fn get_unsynced(&self, number: u64) -> Option<&Arc<RecentBlock>> {
        self.unsynced.get(usize::try_from(number.checked_sub(self.unsynced.front()?.block.header.number)?).ok()?)
    }
}

pub(crate) struct ChainData {
    pub storage: Arc<Storage>,
    genesis: FinalizedHeader,
    blocks: RwLock<Blocks>,
    pub outbox: Outbox,
    /// Incremented before and after each insertion of skipped blocks.
    pub backfill_sequence: AtomicU64,
    /// Whether the store has the row of [`Metadata::PendingBackfill`].
    pub is_backfill_pending: AtomicBool,
}

/// The history of one chain. Reads can block on the disk, and never hold a lock while they do.
#[derive(Clone)]
pub struct ChainHistory(pub(crate) Arc<ChainData>);

impl ChainHistory {
    pub(crate) fn open(storage: Arc<Storage>, header: BlockHeader, state_root: Hash) -> Result<Self> {
        let range = BlockRange::read_and_repair(&storage, header.chain)?;
        Ok(Self(Arc::new(ChainData {
            genesis: FinalizedHeader { header, commitment: Some(BlockCommitment { state_root, base_height: 0 }) },
            blocks: RwLock::new(Blocks { range, unsynced: VecDeque::new(), appended_transaction_count: 0 }),
            outbox: Outbox::open(storage.network_id, storage.tables.clone(), header.chain)?,
            backfill_sequence: AtomicU64::new(0),
            is_backfill_pending: storage.tables.metadata.get(build_backfill_key(header.chain))?.is_some().into(),
            storage,
        })))
    }

    /// Returns the chain's id.
    pub fn chain_id(&self) -> ChainId {
        self.0.genesis.header.chain
    }

    /// Returns the number of the newest block.
    pub fn get_latest_number(&self) -> u64 {
        self.0.blocks.read().range.latest
    }

    /// Returns the number from which no block is missing. It is 1 if nothing was pruned or skipped by a snapshot.
    pub fn get_earliest_number(&self) -> u64 {
        self.0.blocks.read().range.earliest
    }

    /// Returns how many signed transactions were appended since the history was opened.
    pub fn get_appended_transaction_count(&self) -> u64 {
        self.0.blocks.read().appended_transaction_count
    }

    pub(crate) fn lock_writes(&self) -> MutexGuard<'_, ()> {
        self.0.storage.write_lock.lock()
    }

    pub(crate) fn set_earliest_number(&self, earliest: u64) {
        self.0.blocks.write().range.earliest = earliest;
    }

    /// Adds the next finalized block and what it appended to the outbox, without I/O. A known block is ignored.
    pub fn append(
        &self,
        block: Arc<ChainBlock>,
        outbox: &[QueueAppend],
        commitment: Option<BlockCommitment>,
    ) -> Result<()> {
        let mut blocks = self.0.blocks.write();
        let (expected, actual) = (blocks.range.latest + 1, block.header.number);
        if actual < expected {
            return Ok(());
        } else if actual > expected {
            return Err(HistoryError::BlockGap { chain: self.chain_id(), expected, actual });
        }
        self.0.outbox.append(outbox)?;
        let item_count = 1 + block.receipts.len() + outbox.iter().map(|append| append.entries.len()).sum::<usize>();
        // One receipt can have megabytes of logs.
        let item_count = item_count.max((estimate_memory_bytes(&block.receipts) / ITEM_BYTES) as usize);
        self.0.storage.unsynced_item_count.fetch_add(item_count, Ordering::Relaxed);
        blocks.range.latest = actual;
        let transactions = block.receipts.iter().filter(|receipt| matches!(receipt.origin, Origin::Transaction(_)));
        blocks.appended_transaction_count += transactions.count() as u64;
        let recent =
            RecentBlock { block, commitment, item_count, postings: OnceLock::new(), location: OnceLock::new() };
        blocks.unsynced.push_back(Arc::new(recent));
        Ok(())
    }

    /// Continues the history, durably, after the block with `header`, unless it already reaches that block.
    ///
    /// `queues` has every queue that is not empty, each checked with [`QueueSnapshot::verify`], and
    /// `release_nodes` are authentic and have the log's peaks. The caller does not
    /// append meanwhile.
    pub fn import_snapshot(
        &self,
        header: BlockHeader,
        state_root: Hash,
        receipts: &HashedReceipts,
        queues: Vec<QueueSnapshot>,
        release_nodes: &ReleaseNodes,
    ) -> Result<()> {
        let storage = &self.0.storage;
        let _guard = storage.write_lock.lock();
        storage.write_unsynced(self.collect_unsynced().as_slice())?;
        if header.number > self.get_latest_number() {
            let range = BlockRange { earliest: header.number + 1, latest: header.number };
            let commitment = Some(BlockCommitment { state_root, base_height: 0 });
            let row: HeaderRow = (FinalizedHeader { header, commitment }, None);
            let mut batch = WriteBatch::new();
            batch.insert(&storage.tables.headers, build_block_key(header.chain, header.number), encode_value(&row));
            range.write(&storage.tables, header.chain, &mut batch);
            receipts.write(&storage.tables, header.chain, header.number, &mut batch);
            batch.insert(&storage.tables.metadata, build_backfill_key(header.chain), encode_value(&()));
            self.0.outbox.import(queues, release_nodes, header.timestamp_ms, batch)?;
            self.0.is_backfill_pending.store(true, Ordering::SeqCst);
            self.0.blocks.write().range = range;
        }
        Ok(storage.tables.store.sync()?)
    }

    /// Returns the header of block `number`, or `None` past the newest block. The newest header is never pruned.
    pub fn get_header(&self, number: u64) -> Result<Option<FinalizedHeader>> {
        Ok(match self.locate_block(number)? {
            Located::Future => None,
            Located::Memory(recent) => Some(recent.to_header()),
            Located::Disk(row) => Some(row.0),
        })
    }

    /// Returns block `number`, or `None` past the newest block.
    pub fn get_block(&self, number: u64) -> Result<Option<Arc<ChainBlock>>> {
        self.read_block(number, true)
    }

    pub(crate) fn read_block(&self, number: u64, should_cache: bool) -> Result<Option<Arc<ChainBlock>>> {
        let (storage, cache_key) = (&self.0.storage, (self.chain_id(), number));
        if let Some(block) = storage.block_cache.get(&cache_key) {
            return Ok(Some(block));
        }
        let (FinalizedHeader { header, .. }, location) = match self.locate_block(number)? {
            Located::Future => return Ok(None),
            Located::Memory(recent) => return Ok(Some(recent.block.clone())),
            Located::Disk(row) => *row,
        };
        let receipts = match location.map(|location| storage.log.read(location)) {
            Some(Ok(record)) => decode_receipts(&record, header.chain)?,
            Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
            _ if header.receipt_count == 0 => Vec::new(),
            _ => return Err(self.describe_missing_block(number)?),
        };
        let block = Arc::new(ChainBlock { header, hash: header.compute_hash(), receipts, skipped: Vec::new() });
        if should_cache {
            storage.block_cache.insert(cache_key, block.clone());
        }
        Ok(Some(block))
    }

    /// Returns the hashed receipts of block `number`. Those of the newest block are never pruned.
    pub fn get_hashed_receipts(&self, number: u64) -> Result<HashedReceipts> {
        // Each snapshot reads another block once, which would slowly fill the cache.
        let receipts = match self.read_block(number, false) {
            Err(HistoryError::BlockPruned { .. }) => {
                HashedReceipts::read(&self.0.storage.tables, self.chain_id(), number)?
            }
            result => result?.map(|block| HashedReceipts::new(&block.header, &block.receipts)),
        };
        receipts.ok_or_else(|| self.describe_pruned_block(number))
    }

    /// Returns block `number` without I/O, if it is still in memory.
    pub fn get_unsynced_block(&self, number: u64) -> Option<(FinalizedHeader, Arc<ChainBlock>)> {
        self.0.blocks.read().get_unsynced(number).map(|recent| (recent.to_header(), recent.block.clone()))
    }

    fn locate_block(&self, number: u64) -> Result<Located> {
        let blocks = self.0.blocks.read();
        if number > blocks.range.latest {
            return Ok(Located::Future);
        } else if let Some(recent) = blocks.get_unsynced(number) {
            return Ok(Located::Memory(recent.clone()));
        }
        drop(blocks);
        let row = match number {
            0 => Some((self.0.genesis, None)),
            _ => read_value(&self.0.storage.tables.headers, build_block_key(self.chain_id(), number))?,
        };
        let Some(row) = row else { return Err(self.describe_missing_block(number)?) };
        Ok(Located::Disk(Box::new(row)))
    }

    /// Pruning raises the stored earliest number before it deletes anything, so any later block has been lost.
    fn describe_missing_block(&self, number: u64) -> Result<HistoryError> {
        let storage = &self.0.storage;
        let earliest = BlockRange::read(&storage.tables, self.chain_id())?.earliest;
        let cause = format!("block {number} of chain {} is missing", self.chain_id());
        Ok(match number < earliest {
            true => HistoryError::BlockPruned { number, earliest },
            false => storage.directory.report_damage("blocks", cause).into(),
        })
    }

    fn describe_pruned_block(&self, number: u64) -> HistoryError {
        HistoryError::BlockPruned { number, earliest: self.get_earliest_number() }
    }

    /// Returns the highest `limit` numbers, in increasing order, of the blocks in `numbers` that may hold `term`.
    ///
    /// No retained block that holds it is left out. A listed block may be pruned, or a rare false positive.
    pub fn search_blocks(&self, term: Term, numbers: RangeInclusive<u64>, limit: usize) -> Result<Vec<u64>> {
        let storage = &self.0.storage;
        // A sync lists its run before it releases the blocks, so reading in this order misses none.
        let unsynced = self.0.blocks.read().unsynced.clone();
        let first_posting = term.compute_first_posting(storage.index_seed, self.chain_id());
        let to_posting = |number: &u64| first_posting | Posting::from(MAX_BLOCK_NUMBER.min(*number));
        let range = to_posting(numbers.start())..=to_posting(numbers.end());
        let mut postings = Vec::new();
        for recent in unsynced.iter().filter(|recent| numbers.contains(&recent.block.header.number)) {
            postings.extend(slice_postings(recent.get_postings(storage.index_seed), &range));
        }
        if unsynced.front().is_none_or(|oldest| *numbers.start() < oldest.block.header.number) {
            storage.index.search(&range, limit, &mut postings)?;
        }
        postings.sort_unstable();
        postings.dedup();
        Ok(postings[postings.len().saturating_sub(limit)..].iter().copied().map(get_block_number).collect())
    }

    /// Returns the retained blocks up to `last_number` that may have `hash`, hold a receipt with it, or hold a step of
    /// the message with that id.
    pub fn find_blocks_by_hash(&self, hash: Hash, last_number: u64) -> Result<Vec<Arc<ChainBlock>>> {
        let numbers = self.search_blocks(Term::Hash(hash), 0..=last_number, usize::MAX)?;
        let genesis_number = (hash == self.0.genesis.header.compute_hash()).then_some(0);
        let read_retained = |number| match self.get_block(number) {
            Err(HistoryError::BlockPruned { .. }) => None,
            result => result.transpose(),
        };
        genesis_number.into_iter().chain(numbers).filter_map(read_retained).collect()
    }

    pub(crate) fn collect_unsynced(&self) -> Option<UnsyncedData> {
        // The lock keeps the outbox at the same block.
        let blocks = self.0.blocks.read();
        (!blocks.unsynced.is_empty()).then(|| UnsyncedData {
            chain: self.clone(),
            range: blocks.range,
            blocks: blocks.unsynced.iter().cloned().collect(),
            queues: self.0.outbox.collect_unsynced(),
        })
    }
}

enum Located {
    Future,
    Memory(Arc<RecentBlock>),
    Disk(Box<HeaderRow>),
}

/// What one sync writes for one chain. It has at least one block.
pub(crate) struct UnsyncedData {
    chain: ChainHistory,
    range: BlockRange,
    pub blocks: Vec<Arc<RecentBlock>>,
    queues: Vec<UnsyncedQueue>,
}

impl UnsyncedData {
    pub fn write_rows(&self, batch: &mut WriteBatch) {
        let (tables, chain) = (&self.chain.0.storage.tables, self.chain.chain_id());
        let get_segment = |recent: &RecentBlock| recent.location.get().map_or(0, |location| location.segment);
        for recent in &self.blocks {
            let row: HeaderRow = (recent.to_header(), recent.location.get().copied());
            batch.insert(&tables.headers, build_block_key(chain, recent.block.header.number), encode_value(&row));
        }
        let segments = self.blocks.chunk_by(|left, right| get_segment(left) == get_segment(right));
        for last in segments.filter_map(<[_]>::last) {
            SegmentUse::new(get_segment(last), &last.block.header).write(tables, batch);
        }
        self.range.write(tables, chain, batch);
        let timestamp_ms = self.blocks.last().map_or(0, |last| last.block.header.timestamp_ms);
        self.queues.iter().for_each(|queue| queue.write_rows(tables, timestamp_ms, batch));
    }

    pub fn release_memory(&self) {
        self.chain.0.blocks.write().unsynced.drain(..self.blocks.len());
        self.chain.0.outbox.release_memory(&self.queues);
        let item_count = self.blocks.iter().map(|recent| recent.item_count).sum();
        self.chain.0.storage.unsynced_item_count.fetch_sub(item_count, Ordering::Relaxed);
    }
}
