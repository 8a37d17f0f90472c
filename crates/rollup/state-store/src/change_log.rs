//! The changes between the numbered versions of a state, kept so that an export can list them without reading the state.
//!
//! The newest are in memory and in the write-ahead log. They move to a [`ChangeFile`] before that log is trimmed, so a
//! commit writes nothing more for them, and a restart loses none.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use crate::change_file::{ChangeFile, merge_change_lists, parse_change_file_name};
use crate::files::{Files, JobId, run_writers};
use crate::log::LogPosition;
use crate::log_record::StateChanges;
use crate::run::Run;
use crate::store::{State, Writer};
use crate::{StateId, StateStore};

/// The growth of the write-ahead log after which changes leave memory, unless half a cycle is less.
const MAX_PENDING_LOG_BYTES: u64 = 64 << 20;
/// The fewest files that a compaction merges.
const MIN_MERGED_FILE_COUNT: usize = 8;
/// A file joins a merge if the newer ones are together this many times as large.
const MERGE_SIZE_RATIO: u64 = 2;

/// The changes of one commit.
struct PendingChanges {
    numbers: Range<u64>,
    position: LogPosition,
    /// In key order.
    runs: Vec<Arc<Run>>,
}

#[derive(Default)]
pub struct ChangeLog {
    /// That of the newest version.
    pub number: Option<u64>,
    /// Oldest first. With `pending`, their ranges are consecutive and end at `number`.
    pub files: Vec<Arc<ChangeFile>>,
    pending: Vec<PendingChanges>,
    /// Files that are deleted once no export reads them.
    pub retired_files: Vec<Arc<ChangeFile>>,
}

impl ChangeLog {
    /// Opens the longest consecutive files of `generation` that lead to its newest one.
    pub fn open(files: &Files, file_names: &[String], generation: JobId) -> Self {
        let parse_name = |name| parse_change_file_name(name).map(|(owner, numbers)| (owner, numbers, name));
        let mut candidates = Vec::from_iter(file_names.iter().map(String::as_str).filter_map(parse_name));
        // A crash can leave both the inputs and the result of a merge.
        candidates.sort_by_key(|(_, numbers, _)| (std::cmp::Reverse(numbers.end), numbers.start));
        let mut opened = Vec::<Arc<ChangeFile>>::new();
        for (owner, numbers, name) in candidates {
            if owner == generation && opened.last().is_none_or(|newer| newer.numbers.start == numbers.end) {
                opened.extend(ChangeFile::open(&files.directory, name, numbers).map(Arc::new));
            }
        }
        opened.reverse();
        Self { files: opened, ..Self::default() }
    }

    /// Adds the commit that the write-ahead log has at `position`.
    pub fn record_commit(&mut self, changes: &StateChanges, position: LogPosition) {
        self.number = changes.number;
        let Some((start, end)) = changes.previous_number.zip(changes.number).filter(|(start, end)| start <= end) else {
            return self.clear();
        };
        if start == end && !changes.shards.is_empty() {
            self.clear();
        } else if start < end {
            if self.get_end().is_some_and(|own_end| own_end != start) {
                self.clear();
            }
            let runs = changes.shards.iter().map(|shard| shard.run.clone()).collect();
            self.pending.push(PendingChanges { numbers: start..end, position, runs });
        }
    }

    /// Like [`Self::record_commit`], for a replay of the write-ahead log. That also has the commits before the files.
    pub fn replay_commit(&mut self, changes: &StateChanges, position: LogPosition) {
        let stored_end = self.files.last().map(|file| file.numbers.end);
        if stored_end.is_some_and(|end| changes.number.is_none_or(|number| number <= end)) {
            self.number = changes.number;
        } else {
            self.record_commit(changes, position);
        }
    }

    /// Discards the files of a replayed log if they do not reach its newest version.
    pub fn finish_replay(&mut self) {
        if self.get_end() != self.number {
            self.clear();
        }
    }

    /// Returns the first record of the write-ahead log whose changes no file has.
    pub fn get_oldest_position(&self) -> Option<LogPosition> {
        self.pending.first().map(|changes| changes.position)
    }

    pub fn count_memory_bytes(&self) -> u64 {
        self.pending.iter().flat_map(|changes| &changes.runs).map(|run| run.count_memory_bytes() as u64).sum()
    }

    /// Forgets all changes.
    pub fn clear(&mut self) {
        self.pending.clear();
        self.retired_files.append(&mut self.files);
    }

    fn get_end(&self) -> Option<u64> {
        self.pending.last().map(|changes| changes.numbers.end).or(self.files.last().map(|file| file.numbers.end))
    }

    fn write_pending(&self, files: &Files, generation: JobId) -> io::Result<ChangeFile> {
        let numbers = self.pending[0].numbers.start..self.pending[self.pending.len() - 1].numbers.end;
        let lists = self.pending.iter().map(|changes| changes.runs.iter().flat_map(|run| run.iter_entries()).map(Ok));
        ChangeFile::create(files, generation, numbers, merge_change_lists(lists))
    }

    /// Returns the newest files, if they are many enough, of similar sizes, and end at none of `kept_numbers` but the last.
    fn select_merged_files(&self, kept_numbers: &[u64]) -> Option<Vec<Arc<ChangeFile>>> {
        let (mut newer_bytes, mut selected_count) = (0, 0);
        for (newer_count, file) in self.files.iter().rev().enumerate() {
            if newer_count > 0 && kept_numbers.contains(&file.numbers.end) {
                break;
            } else if MERGE_SIZE_RATIO * file.get_length() <= newer_bytes {
                selected_count = newer_count + 1;
            }
            newer_bytes += file.get_length();
        }
        (selected_count >= MIN_MERGED_FILE_COUNT).then(|| self.files[self.files.len() - selected_count..].to_vec())
    }
}

impl Writer {
    /// Moves the changes in memory to files, for the states that pass `is_selected`.
    pub fn flush_changes(&mut self, is_selected: impl Fn(StateId, LogPosition) -> bool) -> io::Result<()> {
        let mut due = Vec::from_iter(self.states.iter_mut().filter_map(|(&id, state)| {
            state.change_log.get_oldest_position().is_some_and(|position| is_selected(id, position)).then_some(state)
        }));
        let write = |state: &&mut State| Ok(state.change_log.write_pending(&self.files, state.head.generation));
        let (written, mut result) = (run_writers(&due, write)?, Ok(()));
        for (State { change_log, .. }, file) in due.iter_mut().zip(written) {
            change_log.pending.clear();
            match file {
                Ok(file) => change_log.files.push(Arc::new(file)),
                // Keeping the changes would keep the write-ahead log from being trimmed, on a disk that is probably full.
                Err(error) => {
                    change_log.clear();
                    result = Err(error);
                }
            }
        }
        result
    }

    /// Bounds the changes in memory, and the part of the write-ahead log that they keep.
    pub fn flush_old_changes(&mut self) -> io::Result<()> {
        let (end, max_bytes) = (self.log.get_end(), MAX_PENDING_LOG_BYTES.min(self.cycle_bytes / 2));
        self.flush_changes(|_, position| end - position > max_bytes)
    }

    pub fn delete_retired_change_files(&mut self) -> io::Result<()> {
        for state in self.states.values_mut() {
            self.retired_change_files.append(&mut state.change_log.retired_files);
        }
        while let Some(index) = self.retired_change_files.iter().position(|file| Arc::strong_count(file) == 1) {
            self.files.directory.remove_file(self.retired_change_files[index].name())?;
            self.retired_change_files.swap_remove(index);
        }
        Ok(())
    }
}

impl StateStore {
    /// Discards the recorded changes of the state `id` that only an export from below version `min_number` needs, and merges
    /// its newest files. An export from one of `kept_numbers` gets no older change through that merge.
    ///
    /// Commits continue during the merge. Only one caller at a time may name a state.
    pub fn compact_changes(&self, id: StateId, min_number: u64, kept_numbers: &[u64]) -> io::Result<()> {
        let (generation, inputs) = {
            let writer = &mut *self.writer.lock();
            let Some(State { change_log, head, .. }) = writer.states.get_mut(&id) else { return Ok(()) };
            // The newest file tells a start which records of the write-ahead log it need not keep in memory.
            let older_files = &change_log.files[..change_log.files.len().saturating_sub(1)];
            let discarded_count = older_files.partition_point(|file| file.numbers.end <= min_number);
            change_log.retired_files.extend(change_log.files.drain(..discarded_count));
            let Some(inputs) = change_log.select_merged_files(&[kept_numbers, &[min_number]].concat()) else {
                return Ok(());
            };
            (head.generation, inputs)
        };
        let numbers = inputs[0].numbers.start..inputs[inputs.len() - 1].numbers.end;
        let changes = merge_change_lists(inputs.iter().map(|file| file.iter_from(Default::default())));
        let merged = ChangeFile::create(&self.files, generation, numbers, changes).map(Arc::new);

        let writer = &mut *self.writer.lock();
        let found = writer.states.get_mut(&id).and_then(|State { change_log, .. }| {
            Some((change_log.files.iter().position(|file| Arc::ptr_eq(file, &inputs[0]))?, change_log))
        });
        match (merged, found) {
            (Ok(merged), Some((start, log))) => {
                log.retired_files.extend(log.files.splice(start..start + inputs.len(), [merged]));
            }
            (Ok(merged), None) => writer.retired_change_files.push(merged),
            (Err(error), found) => {
                // A damaged input would fail every later merge.
                if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof) {
                    found.into_iter().for_each(|(_, log)| log.clear());
                }
                return Err(error);
            }
        }
        Ok(())
    }
}
