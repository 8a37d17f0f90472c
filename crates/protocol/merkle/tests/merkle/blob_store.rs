//! Blob stores that outgrow their memory budget.

use std::panic::{AssertUnwindSafe, catch_unwind};

use interlane_merkle::{Blob, BlobStore, MAX_BLOB_BYTES, StateTrie};
use interlane_primitives::Bytes;

use crate::hash_number;
use crate::memory_budget::MemoryFile;
use crate::state_trie::build_entries;

const LIMIT_BYTES: usize = 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
struct RawBlob(Bytes);

impl Blob for RawBlob {
    fn decode(bytes: Bytes) -> Self {
        Self(bytes)
    }

    fn count_memory_bytes(&self) -> usize {
        self.0.len()
    }
}

fn create_blob(index: u64) -> Bytes {
    hash_number(index).iter().copied().cycle().take(MAX_BLOB_BYTES - index as usize * 31).collect()
}

fn insert_blobs(store: &BlobStore<RawBlob>, blob_count: u64) {
    (0..blob_count).for_each(|index| store.insert(hash_number(index), create_blob(index)));
}

fn assert_blobs(store: &BlobStore<RawBlob>, blob_count: u64) {
    for index in 0..blob_count {
        assert!(store.get(&hash_number(index)) == Some(RawBlob(create_blob(index))), "blob {index}");
    }
}

#[test]
fn blobs_stay_within_the_limit_and_are_freed_with_their_store() {
    let budget = MemoryFile::default().create_budget(LIMIT_BYTES);
    let store = BlobStore::new(budget.clone());
    insert_blobs(&store, 500);
    budget.pages().flush().unwrap();
    // The first half are duplicates, and the second half stays unwritten.
    insert_blobs(&store, 1000);
    assert_blobs(&store, 1000);
    assert!((LIMIT_BYTES / 10..LIMIT_BYTES / 4).contains(&budget.get_used_bytes()), "{}", budget.get_used_bytes());
    let expected_bytes: usize = (0..1000).map(|index| create_blob(index).len() + size_of::<u64>()).sum();
    let statistics = budget.pages().get_statistics();
    assert_eq!(statistics.live_bytes, expected_bytes as u64);
    assert_eq!(store.get(&hash_number(1000)), None);

    drop(store);
    assert_eq!(budget.pages().get_statistics().live_bytes, 0);
    assert!(!budget.pages().has_unwritten_pages());
    let store = BlobStore::new(budget.clone());
    assert!(!store.contains(&hash_number(999)));
    insert_blobs(&store, 1000);
    assert_eq!(budget.pages().get_statistics().file_bytes, statistics.file_bytes);
}

#[test]
fn frequently_used_blob_stays_in_memory_when_tries_have_the_whole_limit() {
    let budget = MemoryFile::default().create_budget(LIMIT_BYTES);
    let _trie = StateTrie::new(Some(budget.clone())).update(build_entries(100_000, 1));
    let trie_bytes = budget.get_used_bytes();
    assert!(trie_bytes >= LIMIT_BYTES);
    let store = BlobStore::new(budget.clone());
    insert_blobs(&store, 100);
    assert!(budget.get_used_bytes() < trie_bytes + LIMIT_BYTES / 16);
    assert_blobs(&store, 1);
    let read_count = budget.pages().get_statistics().read_count;
    assert_blobs(&store, 1);
    assert_eq!(budget.pages().get_statistics().read_count, read_count);
}

#[test]
fn blob_whose_write_was_lost_is_never_returned() {
    let file = MemoryFile::default();
    let budget = file.create_budget(0);
    let store = BlobStore::<RawBlob>::new(budget.clone());
    store.insert(hash_number(0), create_blob(0));
    budget.pages().flush().unwrap();
    drop(store);
    file.discard_writes();
    let store = BlobStore::<RawBlob>::new(budget.clone());
    store.insert(hash_number(1), create_blob(0));
    budget.pages().flush().unwrap();
    let panic = catch_unwind(AssertUnwindSafe(|| store.get(&hash_number(1)))).unwrap_err();
    assert!(panic.downcast_ref::<String>().unwrap().contains("wrong checksum"));
}
