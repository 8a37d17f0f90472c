//! Values by log index. A damaged one counts as missing and can be stored again, and it affects no other.
//!
//! Every method that returns an [`io::Result`] blocks on the disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use commonware_codec::{Codec, Decode, Read};
use commonware_cryptography::Digestible;
use commonware_cryptography::sha256::Digest;
use interlane_runtime::{Directory, is_resource_error};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use super::checkpoint::Checkpoint;
use super::index_set::IndexSet;
use super::migration::convert_key_files;
use super::section::{
    CHECKSUM_BYTES, Section, Slot, contains_section, format_file_name, get_section_start, list_sections, read_slots,
};
use crate::ENTRIES_PER_SECTION;
use crate::certificate::Finalization;
use crate::entry::{Entry, MAX_ENTRY_BYTES};

const MAX_OPEN_SECTIONS: usize = 16;
/// The newest this many sections are always active.
const NEWEST_SECTION_COUNT: usize = 8;
/// A repair or a catch-up writes older sections too.
const MAX_ACTIVE_SECTIONS: usize = 16;
/// Bounds one call of [`Archive::remove_sections_below`], for which consensus waits.
const MAX_REMOVED_SECTIONS: usize = 16;
/// An encoded entry starts with its length, as a variable-length integer.
const MAX_LENGTH_PREFIX_BYTES: usize = 5;

pub(crate) trait ArchivedValue: Codec + Send + Sync + 'static {
    /// The prefix of the archive's files.
    const ARCHIVE_NAME: &'static str;

    /// Returns the hash of the entry's header.
    fn get_digest(&self) -> Digest;
}

impl ArchivedValue for Entry {
    const ARCHIVE_NAME: &'static str = "archive-blocks";

    fn get_digest(&self) -> Digest {
        self.digest()
    }
}

impl ArchivedValue for Finalization {
    const ARCHIVE_NAME: &'static str = "archive-certificates";

    fn get_digest(&self) -> Digest {
        self.proposal.payload
    }
}

fn get_key(digest: &Digest) -> [u8; 8] {
    std::array::from_fn(|position| digest[position])
}

#[derive(Default)]
struct State {
    /// The indexes whose values are not known to be damaged.
    indexes: IndexSet,
    /// See [`Checkpoint`].
    active_sections: BTreeSet<u64>,
    first_section: u64,
    /// Candidates for [`Archive::find_value`] in the active sections, if the archive supports it.
    keys: Option<BTreeSet<([u8; 8], u64)>>,
    /// The most recently used one is first.
    open_sections: VecDeque<Arc<Section>>,
    unsynced_sections: BTreeMap<u64, Arc<Section>>,
    /// The sections of the sync that is running or has failed.
    syncing_sections: BTreeSet<u64>,
    damage_count: u64,
}

impl State {
    fn insert_index(&mut self, index: u64, key: [u8; 8]) {
        self.indexes.insert(index..index + 1);
        if let Some(keys) = &mut self.keys {
            keys.insert((key, index));
        }
    }

    fn set_active_sections(&mut self, sections: BTreeSet<u64>) {
        if let Some(keys) = &mut self.keys {
            keys.retain(|&(_, index)| sections.contains(&get_section_start(index)));
        }
        self.active_sections = sections;
    }

    fn create_checkpoint(&self, active_sections: BTreeSet<u64>) -> Checkpoint {
        let first_section = self.first_section.min(active_sections.first().copied().unwrap_or(u64::MAX));
        Checkpoint { ranges: self.indexes.iter_from(0).collect(), active_sections, first_section }
    }
}

pub(crate) struct Archive<V: ArchivedValue> {
    directory: Directory,
    codec_config: V::Cfg,
    /// Held during a sync, and taken before `state`. The kernel may discard dirty pages after a failed sync.
    has_sync_failed: Mutex<bool>,
    state: Mutex<State>,
}

impl<V: ArchivedValue> Archive<V> {
    /// Opens the archive. Only with `has_keys` does it find values by digest.
    pub fn open(directory: &Directory, codec_config: V::Cfg, has_keys: bool) -> io::Result<Self> {
        let directory = directory.clone().without_damage_reports();
        let stored_checkpoint = Checkpoint::read(&directory, V::ARCHIVE_NAME)?;
        let mut state = State { keys: has_keys.then(BTreeSet::new), ..State::default() };
        let mut starts;
        if let Some(checkpoint) = &stored_checkpoint {
            (state.indexes, state.first_section) = (checkpoint.collect_durable_indexes(), checkpoint.first_section);
            state.active_sections = checkpoint.active_sections.clone();
            starts = Vec::new();
            for &start in &checkpoint.active_sections {
                starts.extend(contains_section(&directory, V::ARCHIVE_NAME, start)?.then_some(start));
            }
        } else {
            convert_key_files(&directory, V::ARCHIVE_NAME)?;
            starts = list_sections(&directory, V::ARCHIVE_NAME, "values")?;
            state.first_section = starts.first().copied().unwrap_or(0);
            state.active_sections = starts.iter().rev().take(NEWEST_SECTION_COUNT).copied().collect();
        }
        let archive = Self { directory, codec_config, has_sync_failed: Mutex::default(), state: Mutex::new(state) };
        let mut state = archive.state.lock();
        for &start in &starts {
            let mut slots = read_slots(&archive.directory, V::ARCHIVE_NAME, start)?;
            let section = archive.open_section(&mut state, start)?;
            let file_length = section.values.get_length()?;
            slots.retain(|&(_, slot)| {
                let is_in_file = slot.offset.saturating_add(slot.length.into()) <= file_length;
                is_in_file && (!slot.is_suspect || archive.decode_value(&section, slot).is_ok())
            });
            for run in slots.chunk_by(|left, right| left.0 + 1 == right.0) {
                state.indexes.insert(run[0].0..run[0].0 + run.len() as u64);
            }
            if state.active_sections.contains(&start) {
                // Marshal assumes that whatever it finds at its start is durable.
                section.sync().map_err(io::Error::other)?;
                state
                    .keys
                    .iter_mut()
                    .for_each(|keys| keys.extend(slots.iter().map(|&(index, slot)| (slot.key, index))));
            }
        }
        if stored_checkpoint.is_none() && !starts.is_empty() {
            state.create_checkpoint(state.active_sections.clone()).write(&archive.directory, V::ARCHIVE_NAME)?;
        }
        drop(state);
        Ok(archive)
    }

    /// Makes the next start read the section of `index`, which the caller is about to change, instead of a synced one.
    fn activate_section(&self, state: &mut State, index: u64) -> io::Result<()> {
        let start = get_section_start(index);
        if state.active_sections.contains(&start) {
            return Ok(());
        }
        let mut sections = state.active_sections.clone();
        let mut candidates = Vec::from_iter(sections.iter().rev().skip(NEWEST_SECTION_COUNT).copied());
        candidates
            .retain(|start| !state.unsynced_sections.contains_key(start) && !state.syncing_sections.contains(start));
        // A catch-up writes neighbouring sections at the same time.
        candidates.sort_by_key(|candidate| candidate.abs_diff(start));
        while sections.len() >= MAX_ACTIVE_SECTIONS
            && let Some(farthest) = candidates.pop()
        {
            sections.remove(&farthest);
        }
        sections.insert(start);
        let checkpoint = state.create_checkpoint(sections);
        checkpoint.write(&self.directory, V::ARCHIVE_NAME)?;
        state.first_section = checkpoint.first_section;
        state.set_active_sections(checkpoint.active_sections);
        Ok(())
    }

    fn open_section(&self, state: &mut State, index: u64) -> io::Result<Arc<Section>> {
        let (sections, start) = (&mut state.open_sections, get_section_start(index));
        let position = sections.iter().position(|section| section.start == start);
        let section = match position.and_then(|position| sections.remove(position)) {
            Some(section) => section,
            None => Arc::new(Section::open(&self.directory, V::ARCHIVE_NAME, start)?),
        };
        sections.push_front(section.clone());
        sections.truncate(MAX_OPEN_SECTIONS);
        Ok(section)
    }

    /// Returns the path of the file that holds the value at `index`.
    pub fn format_path(&self, index: u64) -> String {
        self.directory.path().join(format_file_name(V::ARCHIVE_NAME, "values", index)).display().to_string()
    }

    /// Returns the stored indexes. Every other method waits until the guard is dropped.
    pub fn lock_indexes(&self) -> MappedMutexGuard<'_, IndexSet> {
        MutexGuard::map(self.state.lock(), |state| &mut state.indexes)
    }

    /// Returns the first index of each section that may have unsynced values, and of a few others.
    pub fn list_active_sections(&self) -> BTreeSet<u64> {
        self.state.lock().active_sections.clone()
    }

    pub fn contains_index(&self, index: u64) -> bool {
        self.lock_indexes().contains(index)
    }

    /// Returns the runs of missing indexes in `range`, in increasing order.
    pub fn iter_gaps(&self, range: RangeInclusive<u64>) -> impl Iterator<Item = RangeInclusive<u64>> {
        let (mut next_index, last_index) = range.into_inner();
        std::iter::from_fn(move || {
            let (run_end, next_run_start) = self.lock_indexes().find_next_gap(next_index);
            let first = run_end.map_or(next_index, |end| end + 1);
            let last = next_run_start.map_or(last_index, |start| last_index.min(start - 1));
            next_index = last + 1;
            (first <= last).then_some(first..=last)
        })
    }

    /// Returns how many reads have found a damaged value.
    pub fn get_damage_count(&self) -> u64 {
        self.state.lock().damage_count
    }

    fn decode_value(&self, section: &Section, slot: Slot) -> io::Result<V> {
        let bytes = section.read_value(slot.offset, slot.length)?;
        let value = V::decode_cfg(bytes, &self.codec_config).map_err(io::Error::other)?;
        // After a power loss, a slot can outlive its value, whose offset is then used again.
        if get_key(&value.get_digest()) != slot.key {
            return Err(io::Error::other("its slot points at another value"));
        }
        Ok(value)
    }

    /// Returns the value at `index`, unless it is missing or damaged. It fails only if a resource is refused.
    pub fn read_value(&self, index: u64) -> io::Result<Option<V>> {
        let mut state = self.state.lock();
        if !state.indexes.contains(index) {
            return Ok(None);
        }
        let location =
            self.open_section(&mut state, index).and_then(|section| Ok((section.read_slot(index)?, section)));
        drop(state);
        match location.and_then(|(slot, section)| self.decode_value(&section, slot)) {
            Err(error) if !is_resource_error(&error) => {
                tracing::warn!(path = self.format_path(index), index, %error, "ignoring a damaged or unsynced value");
                self.mark_suspect(index).ok();
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    fn mark_suspect(&self, index: u64) -> io::Result<()> {
        let (mut state, start) = (self.state.lock(), get_section_start(index));
        state.indexes.remove(index..index + 1);
        state.damage_count += 1;
        self.activate_section(&mut state, index)?;
        let section = self.open_section(&mut state, index)?;
        match section.read_slot(index) {
            // A write to part of an unreadable sector fails too, so the file is replaced.
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                read_slots(&self.directory, V::ARCHIVE_NAME, start)?;
                state.open_sections.retain(|section| section.start != start);
                Ok(())
            }
            slot => section.write_slot(index, Slot { is_suspect: true, ..slot? }),
        }
    }

    /// Stores `value` without a sync, unless `index` has one. After an error the call may be repeated.
    pub fn insert_value(&self, index: u64, value: &V) -> io::Result<()> {
        let (key, bytes) = (get_key(&value.get_digest()), value.encode());
        let mut state = self.state.lock();
        if !state.indexes.contains(index) {
            self.activate_section(&mut state, index)?;
            let section = self.open_section(&mut state, index)?;
            section.append_value(index, key, &bytes)?;
            state.unsynced_sections.insert(section.start, section);
            state.insert_index(index, key);
        }
        Ok(())
    }

    /// Makes every value durable. After one failure, it fails until the archive is opened again.
    pub fn sync(&self) -> io::Result<()> {
        let mut has_failed = self.has_sync_failed.lock();
        if *has_failed {
            return Err(io::Error::other(format!("{}: an earlier sync has failed", self.directory.path().display())));
        }
        let mut state = self.state.lock();
        let sections = std::mem::take(&mut state.unsynced_sections);
        state.syncing_sections = sections.keys().copied().collect();
        drop(state);
        sections.values().try_for_each(|section| section.sync()).inspect_err(|_| *has_failed = true)?;
        self.state.lock().syncing_sections.clear();
        Ok(())
    }

    /// Deletes the oldest few of the sections that end below `index`.
    pub fn remove_sections_below(&self, index: u64) -> io::Result<()> {
        for _ in 0..MAX_REMOVED_SECTIONS {
            let mut state = self.state.lock();
            let (start, end) = (state.first_section, state.first_section + ENTRIES_PER_SECTION);
            if end > index {
                break;
            }
            state.indexes.remove(0..end);
            state.open_sections.retain(|section| section.start >= end);
            if state.active_sections.contains(&start) {
                let sections = state.active_sections.range(end..).copied().collect();
                state.set_active_sections(sections);
            }
            drop(state);
            let is_present = contains_section(&self.directory, V::ARCHIVE_NAME, start)?;
            for kind in ["index", "values"] {
                self.directory.remove_file(&format_file_name(V::ARCHIVE_NAME, kind, start))?;
            }
            let mut state = self.state.lock();
            // A skip leaves any number of absent sections.
            let next_index = state.indexes.iter_from(0).next().filter(|_| !is_present).map_or(end, |run| run.start);
            let next_section = get_section_start(next_index.min(index));
            state.first_section = state.active_sections.first().map_or(next_section, |&first| first.min(next_section));
        }
        Ok(())
    }

    /// Returns the value of the entry whose header has the hash `digest`, if its section is active.
    pub fn find_value(&self, digest: &Digest) -> io::Result<Option<V>> {
        let candidates = (get_key(digest), 0)..=(get_key(digest), u64::MAX);
        let keys =
            Vec::from_iter(self.state.lock().keys.iter().flat_map(|keys| keys.range(candidates.clone())).copied());
        for (_, index) in keys {
            if let Some(value) = self.read_value(index)?.filter(|value| value.get_digest() == *digest) {
                return Ok(Some(value));
            }
        }
        Ok(None)
    }
}

impl Archive<Entry> {
    /// Restores the slots of the intact entries in the section of `index`.
    ///
    /// It decodes only at the end of another value, because a transaction may contain bytes that imitate an entry.
    pub fn restore_slots(&self, index: u64) -> io::Result<()> {
        let (mut state, start) = (self.state.lock(), get_section_start(index));
        let slots = read_slots(&self.directory, Entry::ARCHIVE_NAME, start)?;
        // The index file may have been replaced or deleted since it was opened.
        state.open_sections.retain(|section| section.start != start);
        self.activate_section(&mut state, index)?;
        let section = self.open_section(&mut state, index)?;
        drop(state);
        let read_length = |offset: u64| {
            let mut prefix = section.values.read_at(offset, MAX_LENGTH_PREFIX_BYTES).ok()?;
            let entry_bytes = usize::read_cfg(&mut prefix, &(..=MAX_ENTRY_BYTES).into()).ok()?;
            Some((MAX_LENGTH_PREFIX_BYTES - prefix.len() + entry_bytes + CHECKSUM_BYTES) as u32)
        };
        let read_entry = |offset: u64| {
            let length = read_length(offset)?;
            let entry = Entry::decode_cfg(section.read_value(offset, length).ok()?, &()).ok()?;
            let slot = Slot { key: get_key(&entry.digest()), offset, length, is_suspect: false };
            Some((entry.block.header.log_index, slot)).filter(|&(index, _)| get_section_start(index) == section.start)
        };
        let present_slots = slots.iter().filter(|(index, _)| self.contains_index(*index));
        let known_offsets: BTreeSet<u64> = present_slots.map(|(_, slot)| slot.offset).collect();
        let get_end = |slot: &Slot| slot.offset.saturating_add(slot.length.into());
        let mut offsets: BTreeSet<u64> = slots.iter().map(|(_, slot)| get_end(slot)).chain([0]).collect();
        while let Some(offset) = offsets.pop_first() {
            // A value that has been replaced stays in the file, without a slot.
            let read_next_entry = || {
                let has_slot = slots.iter().any(|(_, slot)| slot.offset == offset);
                read_entry(offset + u64::from(read_length(offset).filter(|_| !has_slot)?))
            };
            if !known_offsets.contains(&offset)
                && let Some((index, slot)) = read_entry(offset).or_else(read_next_entry)
            {
                offsets.insert(get_end(&slot));
                let mut state = self.state.lock();
                if !state.indexes.contains(index) {
                    self.activate_section(&mut state, index)?;
                    section.write_slot(index, slot)?;
                    state.unsynced_sections.insert(section.start, section.clone());
                    state.insert_index(index, slot.key);
                }
            }
        }
        Ok(())
    }
}
