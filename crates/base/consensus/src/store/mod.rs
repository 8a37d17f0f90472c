//! The committed entries and their certificates on disk, and the range of them that the replica must hold.
//!
//! The consensus library's own archive cuts a section at its first damaged value, and cannot replace one. See
//! `journal/bugs/LOSS-9-log-repair.md`.

mod archive;
mod checkpoint;
mod index_set;
mod migration;
mod section;
#[cfg(test)]
mod tests;
mod truncated;

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use commonware_codec::EncodeSize;
use interlane_runtime::{Directory, Runtime, SCAN_INTERVAL, Scan};
use parking_lot::Mutex;

pub(crate) use self::archive::{Archive, ArchivedValue};
pub(crate) use self::index_set::IndexSet;
use self::truncated::{TRUNCATED_DIRECTORY, read_truncated_values};
use crate::adapter::LOG_DIRECTORY;
use crate::certificate::Finalization;
use crate::entry::Entry;

/// Holds the index up to which entries may be missing, because they were pruned or skipped.
const PRUNED_INDEX_MANIFEST: &str = "pruned-index.v1";
/// Holds the pruned index up to which every peer has supplied the skipped entries that it had.
const COPIED_INDEX_MANIFEST: &str = "copied-index.v1";
/// What reading an entry costs a scan, beyond its bytes.
const ENTRY_COST_BYTES: usize = 4096;
/// This much of the newest part of the log is checked before the validator starts, and the rest by the scan.
const START_CHECK_BYTES: usize = 16 << 20;
const SCAN_STEP_BYTES: usize = 256 << 10;
/// A certificate names its signers by 16-bit indexes, in an epoch of any size.
const MAX_SIGNER_COUNT: usize = 1 << 16;

/// Returns whether the data directory holds no log, or one from which nothing has been pruned or skipped.
pub fn has_unpruned_log(data_directory: &Directory) -> io::Result<bool> {
    if !data_directory.contains_entry(LOG_DIRECTORY)? {
        return Ok(true);
    }
    let directory = data_directory.open_subdirectory(LOG_DIRECTORY)?;
    match directory.read_manifest::<u64>(PRUNED_INDEX_MANIFEST)? {
        Some(pruned_index) => Ok(pruned_index == 0),
        None => {
            let starts = section::list_sections(&directory, Entry::ARCHIVE_NAME, "values")?;
            Ok((0..)
                .step_by(crate::ENTRIES_PER_SECTION as usize)
                .zip(starts)
                .all(|(expected, start)| start == expected))
        }
    }
}

pub(crate) struct EntryStore {
    pub entries: Archive<Entry>,
    pub certificates: Archive<Finalization>,
    directory: Directory,
    /// The contents of [`PRUNED_INDEX_MANIFEST`].
    recorded_pruned_index: Mutex<Option<u64>>,
    pruned_index: AtomicU64,
    /// Every unpruned entry up to this index has been synced, so a missing one is damage.
    synced_index: AtomicU64,
}

impl EntryStore {
    /// Opens the store in `directory`. The entries up to `min_pruned_index` count as pruned.
    pub fn open(directory: Directory, min_pruned_index: u64) -> io::Result<Self> {
        let recorded_index: Option<u64> = directory.read_manifest(PRUNED_INDEX_MANIFEST)?;
        let store = Self {
            entries: Archive::open(&directory, (), true)?,
            certificates: Archive::open(&directory, MAX_SIGNER_COUNT, false)?,
            directory,
            recorded_pruned_index: Mutex::new(recorded_index),
            pruned_index: recorded_index.unwrap_or(0).into(),
            synced_index: 0.into(),
        };
        store.raise_pruned_index(min_pruned_index);
        store.write_pruned_index()?;
        Ok(store)
    }

    pub fn get_pruned_index(&self) -> u64 {
        self.pruned_index.load(Ordering::SeqCst)
    }

    /// Stops requiring the entries up to `index`, and returns whether that is a change.
    pub fn raise_pruned_index(&self, index: u64) -> bool {
        self.pruned_index.fetch_max(index, Ordering::SeqCst) < index
    }

    /// Makes the pruned index durable. It blocks on the disk.
    pub fn write_pruned_index(&self) -> io::Result<()> {
        let mut recorded_index = self.recorded_pruned_index.lock();
        let pruned_index = self.get_pruned_index();
        if *recorded_index != Some(pruned_index) {
            self.directory.write_manifest(PRUNED_INDEX_MANIFEST, &pruned_index)?;
            *recorded_index = Some(pruned_index);
        }
        Ok(())
    }

    /// Requires every entry again, if the pruned index is still `expected_index`. It blocks on the disk.
    pub fn reset_pruned_index(&self, expected_index: u64) -> io::Result<()> {
        self.pruned_index.compare_exchange(expected_index, 0, Ordering::SeqCst, Ordering::SeqCst).ok();
        self.write_pruned_index().inspect_err(|_| _ = self.raise_pruned_index(expected_index))
    }

    /// Returns whether the store holds every entry since the genesis, and [`has_unpruned_log`] says so.
    pub fn is_complete(&self) -> bool {
        *self.recorded_pruned_index.lock() == Some(0) && self.get_pruned_index() == 0 && self.check_entries().is_ok()
    }

    pub fn raise_synced_index(&self, index: u64) {
        self.synced_index.fetch_max(index, Ordering::SeqCst);
    }

    /// Returns the indexes of the entries that the replica must hold.
    pub fn get_required_range(&self) -> RangeInclusive<u64> {
        // A skip raises the pruned index first.
        let synced_index = self.synced_index.load(Ordering::SeqCst);
        self.get_pruned_index() + 1..=synced_index
    }

    /// Returns the index of the entry that marshal waits for.
    pub fn get_first_unsynced_index(&self) -> u64 {
        self.synced_index.load(Ordering::SeqCst).max(self.get_pruned_index()) + 1
    }

    /// Succeeds if no required entry is known to be missing. The error names the file of the first one.
    pub fn check_entries(&self) -> Result<(), String> {
        let mut gaps = self.entries.iter_gaps(self.get_required_range());
        let Some(gap) = gaps.find(|gap| *gap.end() > self.get_pruned_index()) else { return Ok(()) };
        let (first, last) = gap.into_inner();
        Err(format!("{} is damaged: it lacks log entries {first} to {last}", self.entries.format_path(first)))
    }

    /// Returns the index that was last passed to [`Self::write_copied_index`]. It blocks on the disk.
    pub fn read_copied_index(&self) -> io::Result<u64> {
        Ok(self.directory.read_manifest(COPIED_INDEX_MANIFEST)?.unwrap_or(0))
    }

    /// Records that no peer has a skipped entry up to `index` that the store lacks. It blocks on the disk.
    pub fn write_copied_index(&self, index: u64) -> io::Result<()> {
        self.directory.write_manifest(COPIED_INDEX_MANIFEST, &index)
    }

    /// Returns the unverified values that an earlier release has cut from the archives, if it has. It blocks on the disk.
    pub fn read_truncated_values(&self) -> io::Result<Option<(Vec<Entry>, Vec<Finalization>)>> {
        if !self.directory.contains_entry(TRUNCATED_DIRECTORY)? {
            return Ok(None);
        }
        let certificates = read_truncated_values(&self.directory, &MAX_SIGNER_COUNT)?;
        Ok(Some((read_truncated_values(&self.directory, &())?, certificates)))
    }

    /// Deletes the files of [`Self::read_truncated_values`]. It blocks on the disk.
    pub fn remove_truncated_values(&self) -> io::Result<()> {
        self.directory.remove_subdirectory(TRUNCATED_DIRECTORY)
    }

    /// Makes every stored value durable. It blocks on the disk.
    pub fn sync(&self) -> io::Result<()> {
        self.entries.sync().and_then(|()| self.certificates.sync())
    }

    /// Reads entries and certificates at `indexes` until that has cost `max_bytes`, and returns the cost.
    fn verify_values(&self, indexes: &mut impl Iterator<Item = u64>, max_bytes: usize) -> usize {
        let mut byte_count = 0;
        while byte_count < max_bytes
            && let Some(index) = indexes.next()
        {
            self.certificates.read_value(index).ok();
            let entry = self.entries.read_value(index).ok().flatten();
            byte_count += ENTRY_COST_BYTES + entry.map_or(0, |entry| entry.encode_size());
        }
        byte_count
    }

    /// Reads the newest synced values and the later ones that a power loss may have torn. It blocks on the disk.
    pub fn verify_newest_values(&self) {
        let required_range = self.get_required_range();
        let sections = &self.entries.list_active_sections() | &self.certificates.list_active_sections();
        let indexes = sections.into_iter().flat_map(|start| start..start + crate::ENTRIES_PER_SECTION);
        self.verify_values(&mut indexes.filter(|index| index > required_range.end()), usize::MAX);
        self.verify_values(&mut required_range.rev(), START_CHECK_BYTES);
    }

    /// Reads every entry and certificate again and again, from the newest to the oldest, which finds the damaged ones.
    pub fn scan_values(self: Arc<Self>, runtime: Runtime) -> impl Future<Output = ()> {
        let mut scan = Scan::new(&runtime, "log", SCAN_INTERVAL);
        async move {
            loop {
                let (cursor, store) = (scan.wait_for_step().await, self.clone());
                let (first_index, last_index) = self.get_required_range().into_inner();
                let mut indexes = (first_index..=last_index.min(cursor.unwrap_or(u64::MAX))).rev();
                let verify_step = move || (store.verify_values(&mut indexes, SCAN_STEP_BYTES), indexes.next());
                let (byte_count, next_index) = runtime.run_blocking(verify_step).await;
                scan.record_step(byte_count, next_index);
            }
        }
    }
}
