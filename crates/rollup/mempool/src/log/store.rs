//! The files of the transaction log, and the transactions in them that a pool may still hold. Every method blocks.

use std::collections::VecDeque;
use std::io;

use alloy_primitives::map::HashMap;
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{Address, Bytes, ChainId, Hash, codec};
use interlane_runtime::{Directory, RecordLocation, SegmentLog};
use itertools::Itertools;

const VERSION: u8 = 1;
/// Holds a recent synced location. Damage before it is no torn write, so the records after the damage stay.
const MANIFEST_NAME: &str = "synced.v1";
const SEGMENT_SIZE_BYTES: u32 = 4 << 20;
/// The retained transactions are written again once the files exceed twice their size by this much.
const MAX_OBSOLETE_BYTES: u64 = 4 * SEGMENT_SIZE_BYTES as u64;
/// What a record takes beside its transaction's bytes, at most.
const RECORD_OVERHEAD_BYTES: u64 = 128;
/// A repeat renews the time of a record that is this old.
const RENEWAL_INTERVAL_MS: u64 = 30_000;
/// One step of a cleanup reads this many transactions, because writes wait for it.
const CLEANUP_STEP_LENGTH: usize = 32_768;
const MAX_WRITTEN_RECORDS: usize = 4_096;

/// A chain, a sender and a nonce. A later transaction with the same key has replaced the earlier one.
pub(super) type Key = (ChainId, Address, u64);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct StoredTransaction {
    pub chain: ChainId,
    pub sender: Address,
    pub nonce: u64,
    pub hash: Hash,
    /// The transaction is in no block below this one.
    pub first_block: u64,
    /// The Unix time at which its nonce entered the pool, which orders a restore.
    pub admitted_at_ms: u64,
    /// The Unix time of its last stored send, which limits its age.
    pub renewed_at_ms: u64,
    pub raw: Bytes,
    /// Whether its nonce was read from finalized state before it was sent. The record's variant stores this.
    #[borsh(skip)]
    pub follows_finalized_read: bool,
}

impl StoredTransaction {
    pub fn get_key(&self) -> Key {
        (self.chain, self.sender, self.nonce)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Record<T> {
    Admitted(T),
    Dropped(Key, Hash),
    AdmittedAfterFinalizedRead(T),
}

/// What has become of a stored transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PoolState {
    Pooled,
    /// It needs no further record, because a restart finds its nonce used.
    Finalized,
    Dropped,
}

pub(super) struct Store {
    directory: Directory,
    log: SegmentLog,
    /// The last synced record, if the manifest lacks it.
    unrecorded_location: Option<RecordLocation>,
    /// The keys of `transactions`, in the order in which cleanups read them.
    cleanup_queue: VecDeque<Key>,
    /// How many of those the unfinished cleanup has yet to read.
    unread_count: usize,
    /// Each with the segment of its newest record.
    transactions: HashMap<Key, (u32, StoredTransaction)>,
}

impl Store {
    /// Reads the intact records. A lost one is a transaction that its sender must send again, so it is no damage.
    pub fn open(directory: Directory) -> io::Result<Self> {
        let directory = directory.without_damage_reports();
        let log = SegmentLog::open(directory.clone(), SEGMENT_SIZE_BYTES, directory.read_manifest(MANIFEST_NAME)?)?;
        if !log.damaged_segments().is_empty() {
            log.accept_damage()?;
        }
        let mut transactions = HashMap::<Key, (u32, StoredTransaction)>::default();
        for segment in log.list_segments() {
            for (_, payload) in log.read_intact_records(segment)?.0 {
                match codec::decode_versioned::<Record<StoredTransaction>>(VERSION, &payload) {
                    Ok(Record::Admitted(stored)) => drop(transactions.insert(stored.get_key(), (segment, stored))),
                    Ok(Record::AdmittedAfterFinalizedRead(stored)) => {
                        let stored = StoredTransaction { follows_finalized_read: true, ..stored };
                        transactions.insert(stored.get_key(), (segment, stored));
                    }
                    Ok(Record::Dropped(key, hash)) => {
                        if transactions.get(&key).is_some_and(|(_, stored)| stored.hash == hash) {
                            transactions.remove(&key);
                        }
                    }
                    Err(error) => tracing::warn!(segment, %error, "skipping a record of the transaction log"),
                }
            }
        }
        let cleanup_queue = transactions.keys().copied().sorted().collect();
        Ok(Self { directory, log, unrecorded_location: None, cleanup_queue, unread_count: 0, transactions })
    }

    /// Returns the transactions by chain, sender and nonce.
    pub fn iter_transactions(&self) -> impl Iterator<Item = &StoredTransaction> {
        self.transactions.values().map(|(_, stored)| stored).sorted_by_key(|stored| stored.get_key())
    }

    /// Makes `transactions` durable. Those that were stored within [`RENEWAL_INTERVAL_MS`] cost no write.
    pub fn add_transactions(&mut self, mut transactions: Vec<StoredTransaction>) -> io::Result<()> {
        transactions.retain_mut(|new| {
            self.transactions.get(&new.get_key()).is_none_or(|(_, old)| {
                new.admitted_at_ms = old.admitted_at_ms;
                new.follows_finalized_read |= old.hash == new.hash && old.follows_finalized_read;
                (old.hash, old.follows_finalized_read) != (new.hash, new.follows_finalized_read)
                    || new.renewed_at_ms >= old.renewed_at_ms + RENEWAL_INTERVAL_MS
            })
        });
        self.write_transactions(transactions)
    }

    fn write_transactions(&mut self, transactions: Vec<StoredTransaction>) -> io::Result<()> {
        let mut transactions = transactions.into_iter();
        while let chunk @ [_, ..] = &transactions.as_slice()[..transactions.len().min(MAX_WRITTEN_RECORDS)] {
            let mut records = Vec::with_capacity(chunk.len());
            let mut new_hashes = HashMap::<_, _>::with_capacity_and_hasher(chunk.len(), Default::default());
            for stored in chunk {
                let key = stored.get_key();
                let old_hash =
                    new_hashes.insert(key, stored.hash).or(self.transactions.get(&key).map(|(_, old)| old.hash));
                // With two records, damage to one does not bring back a replaced transaction.
                records.extend(old_hash.filter(|&hash| hash != stored.hash).map(|hash| Record::Dropped(key, hash)));
                let create_record =
                    if stored.follows_finalized_read { Record::AdmittedAfterFinalizedRead } else { Record::Admitted };
                records.push(create_record(stored));
            }
            let segment = self.write_records(records.into_iter())?;
            for stored in transactions.by_ref().take(MAX_WRITTEN_RECORDS) {
                let key = stored.get_key();
                if self.transactions.insert(key, (segment, stored)).is_none() {
                    self.cleanup_queue.push_back(key);
                }
            }
        }
        Ok(())
    }

    /// Returns the segment of `records`, of which there must be at least one.
    fn write_records<'a>(&mut self, records: impl Iterator<Item = Record<&'a StoredTransaction>>) -> io::Result<u32> {
        let payloads = Vec::from_iter(records.map(|record| codec::encode_versioned(VERSION, &record)));
        let locations = self.log.append_all(&payloads)?;
        self.log.sync()?;
        self.unrecorded_location = locations.last().copied();
        Ok(locations[0].segment)
    }

    /// Returns whether [`Self::remove_obsolete`] has further steps.
    pub fn is_cleaning_up(&self) -> bool {
        self.unread_count > 0
    }

    /// Takes one step of forgetting the transactions that have left their pool. The last step deletes the segments that
    /// only those need. `list_states` returns the state of each transaction that it is given.
    pub fn remove_obsolete(
        &mut self,
        list_states: impl FnOnce(&[&StoredTransaction]) -> Vec<PoolState>,
    ) -> io::Result<()> {
        let unread_count = if self.is_cleaning_up() { self.unread_count } else { self.cleanup_queue.len() };
        self.unread_count = unread_count.saturating_sub(CLEANUP_STEP_LENGTH);
        let keys = self.cleanup_queue.drain(..unread_count - self.unread_count);
        let mut step = Vec::from_iter(keys.map(|key| &self.transactions[&key].1));
        step.sort_by_key(|stored| stored.chain);
        let (mut finalized, mut dropped) = (Vec::new(), Vec::new());
        for (stored, state) in step.iter().zip(list_states(&step)) {
            match state {
                PoolState::Pooled => self.cleanup_queue.push_back(stored.get_key()),
                PoolState::Finalized => finalized.push(stored.get_key()),
                PoolState::Dropped => dropped.push((stored.get_key(), stored.hash)),
            }
        }
        finalized.iter().for_each(|key| drop(self.transactions.remove(key)));
        if !dropped.is_empty() {
            let result = self.write_records(dropped.iter().map(|&(key, hash)| Record::Dropped(key, hash)));
            result.inspect_err(|_| self.cleanup_queue.extend(dropped.iter().map(|&(key, _)| key)))?;
            dropped.iter().for_each(|(key, _)| drop(self.transactions.remove(key)));
        }
        if self.is_cleaning_up() {
            return Ok(());
        }
        // A backlog's table would stay, and be scanned below, for ever.
        self.transactions.shrink_to(8 * self.transactions.len().max(CLEANUP_STEP_LENGTH / 8));
        if let Some(location) = self.unrecorded_location.take() {
            self.directory.write_manifest(MANIFEST_NAME, &location)?;
        }
        self.remove_unused_segments()?;
        let retained_bytes: u64 =
            self.transactions.values().map(|(_, stored)| stored.raw.len() as u64 + RECORD_OVERHEAD_BYTES).sum();
        let lengths = self.log.list_segments().into_iter().map(|segment| self.log.get_segment_length(segment));
        if lengths.sum::<io::Result<u64>>()? > 2 * retained_bytes + MAX_OBSOLETE_BYTES {
            self.write_transactions(Vec::from_iter(self.iter_transactions().cloned()))?;
            self.remove_unused_segments()?;
        }
        Ok(())
    }

    fn remove_unused_segments(&self) -> io::Result<()> {
        let first_used = self.transactions.values().map(|&(segment, _)| segment).min();
        self.log.remove_segments_below(first_used.unwrap_or(u32::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_transaction(nonce: u64, byte: u8, length: usize) -> StoredTransaction {
        let (chain, sender, hash, raw) =
            (ChainId(1), Address::ZERO, Hash::repeat_byte(byte), vec![byte; length].into());
        StoredTransaction {
            chain,
            sender,
            nonce,
            hash,
            first_block: 1,
            admitted_at_ms: 0,
            renewed_at_ms: 0,
            raw,
            follows_finalized_read: nonce == 2,
        }
    }

    fn open_store(directory: &tempfile::TempDir) -> Store {
        Store::open(Directory::open(directory.path()).unwrap()).unwrap()
    }

    fn remove_obsolete(store: &mut Store, get_state: impl Fn(&StoredTransaction) -> PoolState) {
        store.remove_obsolete(|step| step.iter().copied().map(&get_state).collect()).unwrap();
    }

    /// Stores a send of nonce 0 at `time_ms`, and returns what a restart finds.
    fn store_send(directory: &tempfile::TempDir, byte: u8, time_ms: u64) -> StoredTransaction {
        let transaction =
            StoredTransaction { admitted_at_ms: time_ms, renewed_at_ms: time_ms, ..create_transaction(0, byte, 100) };
        open_store(directory).add_transactions(vec![transaction]).unwrap();
        open_store(directory).iter_transactions().next().unwrap().clone()
    }

    #[test]
    fn a_restart_finds_no_replaced_or_dropped_transaction() {
        let directory = tempfile::tempdir().unwrap();
        let transactions = [(0, 1), (0, 2), (1, 3), (2, 4)].map(|(nonce, byte)| create_transaction(nonce, byte, 100));
        let mut store = open_store(&directory);
        store.add_transactions(transactions.to_vec()).unwrap();
        remove_obsolete(&mut store, |stored| if stored.nonce == 1 { PoolState::Dropped } else { PoolState::Pooled });
        assert!(open_store(&directory).iter_transactions().eq([&transactions[1], &transactions[3]]));
    }

    #[test]
    fn a_cleanup_in_steps_reaches_every_transaction_once() {
        let (directory, count) = (tempfile::tempdir().unwrap(), 2 * CLEANUP_STEP_LENGTH as u64 + 2);
        let mut store = open_store(&directory);
        store.add_transactions((0..count).map(|nonce| create_transaction(nonce, 1, 1)).collect()).unwrap();
        for expected in [true, true, false] {
            remove_obsolete(&mut store, |stored| [PoolState::Pooled, PoolState::Dropped][stored.nonce as usize % 2]);
            assert_eq!(store.is_cleaning_up(), expected);
        }
        assert!(open_store(&directory).iter_transactions().map(|stored| stored.nonce).eq((0..count).step_by(2)));
    }

    #[test]
    fn a_late_repeat_renews_its_record() {
        let directory = tempfile::tempdir().unwrap();
        for (time_ms, expected) in [(0, 0), (1_000, 0), (602_000, 602_000)] {
            assert_eq!(store_send(&directory, 1, time_ms).renewed_at_ms, expected);
        }
    }

    #[test]
    fn a_repeat_or_replacement_keeps_the_time_of_the_first_admission() {
        let directory = tempfile::tempdir().unwrap();
        for (byte, time_ms) in [(1, 5), (1, 40_000), (2, 41_000)] {
            let stored = store_send(&directory, byte, time_ms);
            assert_eq!((stored.admitted_at_ms, stored.renewed_at_ms), (5, time_ms));
        }
    }

    #[test]
    fn a_waiting_transaction_does_not_retain_the_segments_after_its_own() {
        let (directory, waiting) = (tempfile::tempdir().unwrap(), create_transaction(0, 1, 100));
        let mut store = open_store(&directory);
        store.add_transactions(vec![waiting.clone()]).unwrap();
        for nonce in 1..=12 {
            store.add_transactions(vec![create_transaction(nonce, 2, SEGMENT_SIZE_BYTES as usize)]).unwrap();
            remove_obsolete(
                &mut store,
                |stored| if stored.nonce == 0 { PoolState::Pooled } else { PoolState::Finalized },
            );
            assert!(store.log.list_segments().len() <= 5);
        }
        assert_eq!(open_store(&directory).iter_transactions().next(), Some(&waiting));
    }

    #[test]
    fn a_damaged_record_costs_only_its_own_transaction() {
        let directory = tempfile::tempdir().unwrap();
        let transactions = [(0, 1), (0, 2), (1, 3)].map(|(nonce, byte)| create_transaction(nonce, byte, 100));
        let mut store = open_store(&directory);
        store.add_transactions(transactions.to_vec()).unwrap();
        remove_obsolete(&mut store, |_| PoolState::Pooled);
        let name = &store.directory.list_files().unwrap()[0];
        let contents = store.directory.read_file(name).unwrap().unwrap();
        let offset = contents.windows(100).position(|bytes| bytes == transactions[1].raw).unwrap();
        store.directory.open_file(name).unwrap().write_at(offset as u64, &[0xff]).unwrap();
        for _ in 0..2 {
            assert!(open_store(&directory).iter_transactions().eq(&transactions[2..]));
        }
    }
}
