//! An immutable file with the last value of each key that a range of versions has changed.
//!
//! It is blocks of sorted entries, then their index, then the length of that index. Its name has the generation and the
//! range, so no manifest lists it. It can be lost: an export then has no changes from before it.

use std::cmp::Reverse;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use interlane_merkle::compare_state_keys;
use interlane_primitives::Hash;
use interlane_runtime::{Directory, decode_with_checksum, encode_with_checksum};
use itertools::Itertools;

use crate::encoding::{Entry, decode_entries, encode_entries};
use crate::files::{Files, JobId};

const SUFFIX: &str = ".changes";
/// Of a file that is being written.
const PARTIAL_SUFFIX: &str = ".partial-changes";
const BLOCK_ENTRY_COUNT: usize = 1024;
const WRITE_BUFFER_BYTES: usize = 512 << 10;
const LENGTH_BYTES: u64 = size_of::<u64>() as u64;

pub struct ChangeFile {
    /// The changes lead from version `numbers.start` to version `numbers.end`.
    pub numbers: Range<u64>,
    name: String,
    /// The first key and the byte range of each block.
    blocks: Vec<(Hash, Range<u64>)>,
    directory: Directory,
}

/// Returns whether `name` is that of a whole or a partial change file.
pub fn is_change_file_name(name: &str) -> bool {
    name.ends_with(SUFFIX) || name.ends_with(PARTIAL_SUFFIX)
}

/// Returns the generation and the version numbers of the whole change file `name`.
pub fn parse_change_file_name(name: &str) -> Option<(JobId, Range<u64>)> {
    let (generation, start, end) = name.strip_suffix(SUFFIX)?.split('-').map(str::parse).collect_tuple()?;
    Some((generation.ok()?, start.ok()?..end.ok()?))
}

/// Merges sorted lists of changes, which are oldest first, and keeps the newest change of each key.
pub fn merge_change_lists<I: Iterator<Item = io::Result<Entry>>>(
    lists: impl Iterator<Item = I>,
) -> impl Iterator<Item = io::Result<Entry>> {
    let ranked = lists.enumerate().map(|(rank, list)| list.map_ok(move |entry| (entry, Reverse(rank))));
    let merged = ranked.kmerge_by(|left, right| match (left, right) {
        (Ok(left), Ok(right)) => compare_state_keys(&left.0.0, &right.0.0).then(left.1.cmp(&right.1)).is_lt(),
        _ => left.is_err(),
    });
    let has_equal_key = |left: &io::Result<Entry>, right: &io::Result<Entry>| matches!((left, right), (Ok(left), Ok(right)) if left.0 == right.0);
    merged.map_ok(|(entry, _)| entry).dedup_by(has_equal_key)
}

impl ChangeFile {
    /// Durably writes the sorted `changes`.
    pub fn create(
        files: &Files,
        generation: JobId,
        numbers: Range<u64>,
        changes: impl Iterator<Item = io::Result<Entry>>,
    ) -> io::Result<Self> {
        let (directory, stem) = (&files.directory, format!("{generation}-{}-{}", numbers.start, numbers.end));
        let (name, partial_name) = (format!("{stem}{SUFFIX}"), format!("{stem}{PARTIAL_SUFFIX}"));
        let write_blocks = || {
            let (file, mut blocks) = (directory.open_file(&partial_name)?, Vec::new());
            let (mut written_length, mut buffer) = (0, Vec::new());
            file.set_length(0)?;
            for entries in &changes.chunks(BLOCK_ENTRY_COUNT) {
                let (entries, mut encoded) = (entries.collect::<io::Result<Vec<_>>>()?, Vec::new());
                encode_entries(&entries, &mut encoded);
                let start = written_length + buffer.len() as u64;
                buffer.extend(encode_with_checksum(&encoded));
                let end = written_length + buffer.len() as u64;
                blocks.push((entries[0].0, start..end));
                if buffer.len() >= WRITE_BUFFER_BYTES {
                    file.write_at(std::mem::replace(&mut written_length, end), &buffer)?;
                    buffer.clear();
                }
            }
            let mut index = encode_with_checksum(&blocks);
            index.extend((index.len() as u64).to_le_bytes());
            buffer.extend(index);
            files.write_durably(&*file, written_length, &buffer)?;
            files.written_bytes.fetch_add(written_length, Relaxed);
            directory.move_entry(&partial_name, directory, &name).map(|()| blocks)
        };
        let blocks = write_blocks().inspect_err(|_| drop(directory.remove_file(&partial_name)))?;
        Ok(Self { numbers, name, blocks, directory: directory.clone().without_damage_reports() })
    }

    /// Reads the index of the file `name`. Returns `None` if it is unreadable.
    pub fn open(directory: &Directory, name: &str, numbers: Range<u64>) -> Option<Self> {
        let directory = directory.clone().without_damage_reports();
        let file = directory.open_file(name).ok()?;
        let index_end = file.get_length().ok()?.checked_sub(LENGTH_BYTES)?;
        let index_length = u64::from_le_bytes(*file.read_at(index_end, LENGTH_BYTES as usize).ok()?.first_chunk()?);
        let blocks =
            decode_with_checksum(&file.read_at(index_end.checked_sub(index_length)?, index_length as usize).ok()?)?;
        Some(Self { numbers, name: name.into(), blocks, directory })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Returns the size of the blocks.
    pub fn get_length(&self) -> u64 {
        self.blocks.last().map_or(0, |(_, range)| range.end)
    }

    /// Iterates over the changes from `first_key` on. It holds one block in memory, and no descriptor.
    pub fn iter_from(self: &Arc<Self>, first_key: Hash) -> impl Iterator<Item = io::Result<Entry>> + use<> {
        let first_block = self.blocks.partition_point(|(key, _)| *key <= first_key).saturating_sub(1);
        let file = self.clone();
        let entries = (first_block..self.blocks.len()).map(move |index| file.read_block(index)).flatten_ok();
        entries.skip_while(move |entry| entry.as_ref().is_ok_and(|(key, _)| *key < first_key))
    }

    fn read_block(&self, index: usize) -> io::Result<Vec<Entry>> {
        let range = &self.blocks[index].1;
        let block = self.directory.open_file(&self.name)?.read_at(range.start, (range.end - range.start) as usize)?;
        let entries = decode_with_checksum::<Vec<u8>>(&block).and_then(|encoded| decode_entries(&encoded));
        entries.ok_or_else(|| self.directory.report_damage(&self.name, format!("block {index} has a wrong checksum")))
    }
}
