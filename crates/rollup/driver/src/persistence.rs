//! The stored state of each chain: the entries that differ from its genesis, and one head record.
//!
//! A key is the chain's big-endian index followed by the entry's key, and the head record has the index alone. One
//! atomic batch moves all chains forward, after their history has been synced. A crash therefore leaves each state at
//! a finalized block that the history reaches.

use std::cmp::Ordering;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_execution::{ChainState, RestoreError, StateChanges, decode_channel_entry};
use interlane_history::{BlockCommitment, ChainHistory, HistoryError};
use interlane_primitives::limits::MAX_CHAINS;
use interlane_primitives::{Bytes, ChainIndex, ChannelRecord, Height, codec};
use interlane_runtime::{Directory, Entries, Keyspace, Runtime, STORE_DIRECTORY, Store, WriteBatch};
use itertools::{EitherOrBoth, Itertools};
use tracing::error;

use crate::StorageError;
use crate::chain::FinalizedBlock;
use crate::node::Node;
use crate::snapshot::ChangeLog;

/// Version of [`StoredHead`] and of the key layout.
const STATE_VERSION: u8 = 2;
/// The head of an idle chain, in which only the resume height changes, is written at one checkpoint in this many.
const IDLE_CHECKPOINT_PERIOD: u64 = 16;

/// Added to a chain's index in the keys of the state from which its backfill starts. No chain has such an index.
const BACKFILL_INDEX_OFFSET: u16 = 1 << 15;
const _: () = assert!(MAX_CHAINS <= BACKFILL_INDEX_OFFSET as usize);

/// Keys of one chain's entries.
pub(crate) type KeyRange = std::ops::Range<Bytes>;
/// Every key has 1 to 63 bytes.
pub(crate) const ALL_KEYS: KeyRange = Bytes::from_static(&[0])..Bytes::from_static(&[u8::MAX; 64]);

/// The block that the stored entries belong to.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredHead {
    pub block_number: u64,
    pub commit_height: Height,
    pub resume_height: Height,
    /// The result of [`ChainState::encode_checkpoint`].
    pub checkpoint: Vec<u8>,
}

impl StoredHead {
    fn encode(FinalizedBlock { state, commit_height, resume_height }: &FinalizedBlock) -> Vec<u8> {
        let head = Self {
            block_number: state.header().number,
            commit_height: *commit_height,
            resume_height: *resume_height,
            checkpoint: state.encode_checkpoint(),
        };
        codec::encode_versioned(STATE_VERSION, &head)
    }

    /// Applies `entries`, which belong to this block, to `genesis`.
    pub fn restore_block(
        &self,
        genesis: ChainState,
        entries: impl Iterator<Item = (Bytes, Bytes)>,
    ) -> Result<FinalizedBlock, StorageError> {
        let state = genesis.restore(entries, &self.checkpoint)?;
        Ok(FinalizedBlock { state, commit_height: self.commit_height, resume_height: self.resume_height })
    }
}

/// Every method blocks on the disk.
pub(crate) struct StateStore {
    data_directory: Directory,
    store: Store,
    keyspace: Keyspace,
    /// Held from reading a chain's progress until that is written, so that a snapshot cannot come in between.
    pub write_lock: tokio::sync::Mutex<()>,
    pub change_log: ChangeLog,
}

impl StateStore {
    pub fn open(runtime: &Runtime) -> Result<Self, StorageError> {
        let store = runtime.open_store()?;
        let keyspace = store.open_write_heavy_keyspace("rollup-state")?;
        let data_directory = runtime.open_data_directory()?;
        Ok(Self { data_directory, keyspace, store, write_lock: Default::default(), change_log: ChangeLog::default() })
    }

    pub fn read_head(&self, index: ChainIndex) -> Result<Option<StoredHead>, StorageError> {
        let head = self.keyspace.get(index.0.to_be_bytes())?;
        Ok(head.map(|head| codec::decode_versioned(STATE_VERSION, &head)).transpose()?)
    }

    /// Returns the records of the chain's stored channels with `peers`.
    pub fn read_channel_records(
        &self,
        index: ChainIndex,
        peers: impl Iterator<Item = ChainIndex>,
    ) -> Result<Vec<ChannelRecord>, StorageError> {
        let mut records = Vec::new();
        for key in peers.map(|peer| peer.0.to_be_bytes()) {
            let value = self.keyspace.get([index.0.to_be_bytes(), key].concat())?;
            let entry = value.and_then(|value| decode_channel_entry(&key, &value)).transpose()?;
            records.extend(entry.map(|(_, channel)| channel.compute_record()));
        }
        Ok(records)
    }

    /// Iterates over the chain's entries in `range`, as they are at the time of the call.
    pub fn scan_entries(&self, index: ChainIndex, range: KeyRange) -> Entries {
        let prefix = index.0.to_be_bytes();
        remove_key_prefix(
            self.keyspace.scan_range([&prefix, &range.start[..]].concat()..[&prefix, &range.end[..]].concat()),
        )
    }

    /// Applies one consistent version of a chain's stored state, if it has one, to `genesis`.
    ///
    /// A state that is malformed, or is not the one that `history` records for its block, is reported as damage.
    pub fn restore_state(
        &self,
        index: ChainIndex,
        genesis: ChainState,
        history: &ChainHistory,
    ) -> Result<FinalizedBlock, StorageError> {
        let report_damage = |cause: String| {
            let cause = format!("the stored state of chain {}: {cause}", history.chain_id());
            StorageError::from(self.data_directory.report_damage(STORE_DIRECTORY, cause))
        };
        let block = match self.read_state(index, genesis) {
            // A format that does not decode may be that of a later release.
            Err(StorageError::Restore(error)) if !matches!(error, RestoreError::Decode(_)) => {
                return Err(report_damage(error.to_string()));
            }
            result => result?,
        };
        let number = block.state.header().number;
        let commitment = match history.get_header(number) {
            Ok(None) => return Err(report_damage(format!("the history ends below its block {number}"))),
            Err(HistoryError::BlockPruned { .. }) => None,
            result => result?.and_then(|header| header.commitment),
        };
        if let Some(BlockCommitment { state_root: expected, .. }) = commitment
            && let actual = block.state.compute_state_root()
            && expected != actual
        {
            return Err(report_damage(format!("wrong root at block {number}: expected {expected}, actual {actual}")));
        }
        Ok(block)
    }

    fn read_state(&self, index: ChainIndex, genesis: ChainState) -> Result<FinalizedBlock, StorageError> {
        let mut rows = remove_key_prefix(self.keyspace.scan_prefix(index.0.to_be_bytes()));
        let Some((_, head)) = rows.next().transpose()? else { return Ok(FinalizedBlock::from_genesis(genesis)) };
        let head: StoredHead = codec::decode_versioned(STATE_VERSION, &head)?;
        itertools::process_results(rows, |entries| head.restore_block(genesis, entries))?
    }

    /// Durably replaces a chain's state by `block` and its `entries`, whose keys strictly ascend.
    pub fn replace_state(
        &self,
        index: ChainIndex,
        block: &FinalizedBlock,
        entries: impl Iterator<Item = (Bytes, Bytes)>,
    ) -> Result<(), StorageError> {
        self.change_log.stop_recording(index);
        let prefix = index.0.to_be_bytes();
        let head = (prefix.to_vec(), Some(StoredHead::encode(block).into()));
        let rows = self.scan_entries(index, ALL_KEYS).merge_join_by(entries, |old_row, (key, _)| {
            old_row.as_ref().map_or(Ordering::Less, |(old_key, _)| old_key.cmp(key))
        });
        let writes = rows.map(|row| match row {
            EitherOrBoth::Left(old_row) => Ok(([&prefix, &old_row?.0[..]].concat(), None)),
            EitherOrBoth::Right((key, value)) | EitherOrBoth::Both(_, (key, value)) => {
                Ok(([&prefix, &key[..]].concat(), Some(value)))
            }
        });
        Ok(self.keyspace.ingest_sorted(std::iter::once(Ok(head)).chain(writes))?)
    }

    /// Durably copies the chain's stored state, which a snapshot is about to replace, as the start of its backfill.
    pub fn save_backfill_start(&self, index: ChainIndex) -> Result<(), StorageError> {
        self.remove_backfill_start(index)?;
        let prefix = to_backfill_index(index).0.to_be_bytes();
        let rows = remove_key_prefix(self.keyspace.scan_prefix(index.0.to_be_bytes()));
        self.ingest_rows(rows.map_ok(|(key, value)| ([&prefix, &key[..]].concat(), Some(value))))
    }

    /// Applies the state of [`Self::save_backfill_start`], if there is one, to `genesis`.
    pub fn read_backfill_start(&self, index: ChainIndex, genesis: ChainState) -> Result<FinalizedBlock, StorageError> {
        self.read_state(to_backfill_index(index), genesis)
    }

    pub fn remove_backfill_start(&self, index: ChainIndex) -> Result<(), StorageError> {
        let rows = self.keyspace.scan_prefix(to_backfill_index(index).0.to_be_bytes());
        self.ingest_rows(rows.map_ok(|(key, _)| (key.to_vec(), None)))
    }

    /// Once the history is pruned, it is no longer complete up to any of these states.
    pub fn remove_backfill_starts(&self) -> Result<(), StorageError> {
        let rows = self.keyspace.scan_range(BACKFILL_INDEX_OFFSET.to_be_bytes()..);
        self.ingest_rows(rows.map_ok(|(key, _)| (key.to_vec(), None)))
    }

    fn ingest_rows(
        &self,
        rows: impl Iterator<Item = io::Result<(Vec<u8>, Option<Bytes>)>>,
    ) -> Result<(), StorageError> {
        let mut rows = rows.peekable();
        if rows.peek().is_some() {
            self.keyspace.ingest_sorted(rows)?;
        }
        Ok(())
    }

    fn write_changes(
        &self,
        updates: &[(ChainIndex, FinalizedBlock, Vec<Arc<StateChanges>>)],
    ) -> Result<(), StorageError> {
        let (mut batch, mut written) = (WriteBatch::new(), Vec::new());
        for (index, block, changes) in updates {
            let entries = merge_changes(changes);
            self.add_writes(&mut batch, *index, block, entries.iter().copied());
            written.push((*index, entries));
        }
        self.store.commit(batch)?;
        written.into_iter().for_each(|(index, entries)| self.change_log.record_entries(index, entries.into_iter()));
        Ok(self.store.sync()?)
    }

    fn add_writes<'a>(
        &self,
        batch: &mut WriteBatch,
        index: ChainIndex,
        block: &FinalizedBlock,
        entries: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    ) {
        let prefix = index.0.to_be_bytes();
        batch.insert(&self.keyspace, prefix, StoredHead::encode(block));
        let mut stored_key = prefix.to_vec();
        for (key, value) in entries {
            stored_key.truncate(prefix.len());
            stored_key.extend_from_slice(key);
            batch.insert(&self.keyspace, &stored_key, value);
        }
    }
}

fn to_backfill_index(index: ChainIndex) -> ChainIndex {
    ChainIndex(index.0 + BACKFILL_INDEX_OFFSET)
}

fn remove_key_prefix(rows: Entries) -> Entries {
    Box::new(rows.map(|row| row.map(|(key, value)| (key.slice(size_of::<ChainIndex>()..), value))))
}

/// Returns the last value of each key in `changes`. The result is sorted, because the store inserts that faster.
fn merge_changes(changes: &[Arc<StateChanges>]) -> Vec<(&[u8], &[u8])> {
    // A copy of the first 8 bytes decides nearly every comparison without reading the keys, which are not in the cache.
    let get_prefix = |key: &[u8]| u64::from_be_bytes(std::array::from_fn(|index| key.get(index).copied().unwrap_or(0)));
    let newest_first = changes.iter().rev().flat_map(|changes| changes.iter_entries());
    let mut entries = Vec::from_iter(newest_first.map(|(key, value)| ((get_prefix(key), key), value)));
    entries.sort_by_key(|&(key, _)| key);
    entries.dedup_by_key(|&mut (key, _)| key);
    entries.into_iter().map(|((_, key), value)| (key, value)).collect()
}

/// Writes the finalized blocks of all chains at a fixed interval. After a failure, the next checkpoint covers them.
pub(crate) async fn write_checkpoints(node: Arc<Node>) {
    for checkpoint_index in 0u64.. {
        node.context.runtime.sleep(node.context.config.checkpoint_interval).await;
        // With retention, an old resume height could fall below what the validators keep.
        let includes_idle_chains =
            node.context.config.retention.is_some() || checkpoint_index % IDLE_CHECKPOINT_PERIOD == 0;
        let started_at = node.context.runtime.now();
        if let Err(error) = write_checkpoint(&node, includes_idle_chains).await {
            error!(%error, "failed to write a checkpoint");
            metrics::counter!("interlane_rollup_checkpoint_failures_total").increment(1);
        }
        metrics::histogram!("interlane_rollup_checkpoint_seconds").record(node.context.runtime.now() - started_at);
    }
}

async fn write_checkpoint(node: &Arc<Node>, includes_idle_chains: bool) -> Result<(), StorageError> {
    let _guard = node.store.write_lock.lock().await;
    let (mut updates, mut written_counts, mut proofs) = (Vec::new(), Vec::new(), Vec::new());
    for handle in node.list_chains() {
        let service = &handle.services().proofs;
        proofs.extend(service.prove_changed_outbox().map(|proof| (service.clone(), proof)));
        let progress = handle.tracker().read_progress();
        let is_due = includes_idle_chains || !progress.unpersisted().is_empty();
        if let Some(block) = progress.get_resume_point().filter(|_| is_due) {
            updates.push((handle.index(), block, progress.unpersisted().to_vec()));
            written_counts.push((handle.clone(), progress.unpersisted().len()));
        }
    }
    if updates.is_empty() && proofs.is_empty() {
        return Ok(());
    }
    let writer = node.clone();
    let write_all = move || {
        // If this fails, the history's backlog stops execution, and so bounds the unsynced values too.
        writer.context.state_history.sync()?;
        writer.history.sync()?;
        proofs.iter().try_for_each(|(service, proof)| service.store_outbox_proof(proof))?;
        writer.store.write_changes(&updates)?;
        for (handle, written_count) in written_counts {
            handle.tracker().update_progress(|progress| progress.mark_persisted(written_count));
        }
        Ok(())
    };
    node.context.runtime.run_blocking(write_all).await
}
