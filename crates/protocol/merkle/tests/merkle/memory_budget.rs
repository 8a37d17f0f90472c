//! State tries that outgrow their memory budget, on a disk that can fail.

use std::collections::VecDeque;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use interlane_merkle::{MemoryBudget, ScratchFile, StateTrie};
use interlane_primitives::{Bytes, Hash};
use parking_lot::Mutex;

use crate::hash_number;
use crate::state_trie::{Model, build_entries, compute_jmt_root, list_entries};

const MIB: usize = 1 << 20;

#[derive(Clone, Default)]
pub struct MemoryFile(Arc<Mutex<FileState>>);

#[derive(Default)]
struct FileState {
    contents: Vec<u8>,
    fails_writes: bool,
    fails_syncs: bool,
    discards_writes: bool,
}

impl MemoryFile {
    pub fn discard_writes(&self) {
        self.0.lock().discards_writes = true;
    }

    pub fn create_budget(&self, limit_bytes: usize) -> Arc<MemoryBudget> {
        Arc::new(MemoryBudget::new(limit_bytes, self.clone()))
    }
}

impl ScratchFile for MemoryFile {
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let bytes = self.0.lock().contents.get(offset as usize..offset as usize + length).map(Bytes::copy_from_slice);
        bytes.ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let FileState { contents, fails_writes, discards_writes, .. } = &mut *self.0.lock();
        if *fails_writes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if !*discards_writes {
            contents.resize(contents.len().max(offset as usize + bytes.len()), 0);
            contents[offset as usize..][..bytes.len()].copy_from_slice(bytes);
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        if self.0.lock().fails_syncs { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

fn load_trie(budget: &Arc<MemoryBudget>, key_count: u64, value: u64) -> StateTrie {
    let trie = StateTrie::new(Some(budget.clone())).load_entries(build_entries(key_count, value));
    budget.pages().flush().unwrap();
    trie
}

fn assert_entries(trie: &StateTrie, key_count: u64, value: u64) {
    assert!(list_entries(trie) == Vec::from_iter(Model::from_iter(build_entries(key_count, value))));
}

/// Applies `changes` in blocks of 20, with 4 unfinalized versions.
fn apply_blocks(trie: StateTrie, budget: &MemoryBudget, changes: &[(Hash, Hash)]) -> StateTrie {
    apply_retained_blocks(trie, budget, changes, 4)
}

fn apply_retained_blocks(
    trie: StateTrie,
    budget: &MemoryBudget,
    changes: &[(Hash, Hash)],
    retained_count: usize,
) -> StateTrie {
    let mut versions = VecDeque::from([trie]);
    for block in changes.chunks(20) {
        versions.push_front(versions[0].update(block.to_vec()));
        versions.truncate(retained_count.saturating_add(1));
        budget.pages().flush().unwrap();
    }
    versions[0].clone()
}

fn assert_read_fails(trie: &StateTrie, expected_cause: &str) {
    let panic = catch_unwind(AssertUnwindSafe(|| list_entries(trie).len())).unwrap_err();
    let message = panic.downcast_ref::<String>().unwrap();
    assert!(message.contains("scratch file") && message.contains(expected_cause), "{message}");
}

/// Growth by a factor of 8 takes the buckets through every size.
#[test]
fn memory_stays_at_the_budget_while_the_state_grows() {
    let budget = MemoryFile::default().create_budget(6 * MIB);
    let idle_trie = load_trie(&budget, 10_000, 2);
    let entries = build_entries(250_000, 1);
    let trie = apply_blocks(StateTrie::new(Some(budget.clone())), &budget, &entries[..30_000]);
    assert_eq!(budget.pages().get_statistics().file_bytes, 0);
    let trie = apply_blocks(trie, &budget, &entries[30_000..]);
    assert!(budget.get_used_bytes() <= 6 * MIB + MIB / 4, "{} bytes", budget.get_used_bytes());
    assert_eq!(trie.root(), StateTrie::from_entries(entries).root());
    assert_entries(&trie, 250_000, 1);
    assert_entries(&idle_trie, 10_000, 2);
}

/// Eviction frees nothing while old versions are held, and its writes would slow a lagging node down further.
#[test]
fn held_versions_raise_the_writes_by_a_bounded_factor_and_only_meanwhile() {
    let (budget, entries) = (MemoryFile::default().create_budget(12 * MIB), build_entries(200_000, 1));
    let mut trie = apply_blocks(StateTrie::new(Some(budget.clone())), &budget, &entries);
    let mut intervals =
        entries.chunks(2_000).map(|entries| Vec::from_iter(entries.iter().map(|&(key, _)| (key, entries[0].1))));
    let mut measure_written_bytes = |retained_count| {
        let initial_bytes = budget.pages().get_statistics().written_bytes;
        trie = apply_retained_blocks(std::mem::take(&mut trie), &budget, &intervals.next().unwrap(), retained_count);
        budget.pages().get_statistics().written_bytes - initial_bytes
    };
    let [before, during] = [4, usize::MAX].map(&mut measure_written_bytes);
    let after = [4; 10].map(measure_written_bytes)[9];
    assert!(during < 5 * before && after < before * 5 / 4, "{before}, {during} and {after} bytes");
}

// Expected to fail: KNOWN-8 in the README's known issues.
#[test]
#[should_panic(expected = "KNOWN-8")]
fn memory_returns_to_the_budget_after_a_stall_of_finality() {
    let (budget, entries) = (MemoryFile::default().create_budget(6 * MIB), build_entries(100_000, 1));
    let trie = apply_retained_blocks(StateTrie::new(Some(budget.clone())), &budget, &entries[..50_000], usize::MAX);
    let _trie = apply_blocks(trie, &budget, &entries[50_000..]);
    assert!(budget.get_used_bytes() <= 7 * MIB, "KNOWN-8: {} bytes", budget.get_used_bytes());
}

#[test]
fn file_size_follows_the_live_state() {
    let budget = MemoryFile::default().create_budget(0);
    let mut trie = load_trie(&budget, 20_000, 0);
    let initial_bytes = budget.pages().get_statistics().file_bytes;
    for value in 1..=3 {
        trie = apply_blocks(trie, &budget, &build_entries(20_000, value));
    }
    assert_entries(&trie, 20_000, 3);
    let statistics = budget.pages().get_statistics();
    assert!(
        statistics.written_bytes > 20 * initial_bytes && statistics.file_bytes < 3 * initial_bytes,
        "{statistics:?}"
    );

    drop(trie);
    assert_eq!((budget.get_used_bytes(), budget.pages().get_statistics().live_bytes), (0, 0));
    assert_entries(&load_trie(&budget, 20_000, 4), 20_000, 4);
    assert_eq!(budget.pages().get_statistics().file_bytes, statistics.file_bytes);
}

#[test]
fn parallel_load_stays_within_the_budget_and_matches_jmt() {
    let budget = MemoryFile::default().create_budget(3 * MIB);
    let genesis = load_trie(&budget, 60_000, 1);
    // Values of every length, and deletions.
    let create_change = |number| (hash_number(number), Hash::left_padding_from(&[7; 32][..number as usize % 33]));
    let changes = Vec::from_iter((40_000..80_000).map(create_change));
    let trie = genesis.clone().load_entries(changes.clone());
    assert!(budget.get_used_bytes() <= 3 * MIB, "{} bytes", budget.get_used_bytes());
    let mut model = Model::from_iter(build_entries(60_000, 1).into_iter().chain(changes));
    model.retain(|_, value| !value.is_zero());
    assert_eq!(trie.root(), compute_jmt_root(&model));
    assert!(list_entries(&trie) == Vec::from_iter(model));
    assert_entries(&genesis, 60_000, 1);
}

#[test]
fn failing_disk_keeps_the_entries_in_memory() {
    let failures = [
        FileState { fails_writes: true, ..FileState::default() },
        FileState { fails_syncs: true, discards_writes: true, ..FileState::default() },
    ];
    for failure in failures {
        let file = MemoryFile(Arc::new(Mutex::new(failure)));
        let budget = file.create_budget(0);
        let evicted = StateTrie::new(Some(budget.clone())).load_entries(build_entries(2_000, 1));
        assert_eq!(budget.pages().flush().unwrap_err().kind(), io::ErrorKind::StorageFull);
        let live_bytes = budget.pages().get_statistics().live_bytes;
        let resident = evicted.update(build_entries(4_000, 2));
        assert_eq!(budget.pages().get_statistics().live_bytes, live_bytes);
        assert_entries(&evicted, 2_000, 1);

        *file.0.lock() = FileState::default();
        budget.pages().flush().unwrap();
        assert!(!budget.pages().has_unwritten_pages());
        assert_entries(&evicted, 2_000, 1);
        let trie = apply_blocks(resident, &budget, &build_entries(4_000, 3));
        assert!(budget.pages().get_statistics().live_bytes > live_bytes);
        assert_entries(&trie, 4_000, 3);
    }
}

#[test]
fn corrupt_truncated_or_stale_file_is_detected() {
    let file = MemoryFile::default();
    let budget = file.create_budget(0);
    let trie = load_trie(&budget, 3, 1);
    let length = file.0.lock().contents.len();
    for offset in (0..length).step_by(8) {
        file.0.lock().contents[offset] ^= 1;
        assert_read_fails(&trie, "wrong checksum");
        file.0.lock().contents[offset] ^= 1;
    }
    assert_entries(&trie, 3, 1);

    // The next page has the offset and the length of the intact one that stays in the file.
    drop(trie);
    file.0.lock().discards_writes = true;
    let trie = load_trie(&budget, 3, 2);
    assert_read_fails(&trie, "wrong checksum");
    file.0.lock().contents.pop();
    assert_read_fails(&trie, "unexpected end of file");
}
