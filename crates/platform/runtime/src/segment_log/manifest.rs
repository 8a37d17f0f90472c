//! Which segments a log must hold, and their lengths. Neither a start nor a change costs more for a longer log.
//!
//! The root holds the segment numbers as ranges, and the lengths of the newest segments. Older lengths move to pages,
//! which only the scan reads. Version 1 was one file with every length.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use rangemap::RangeSet;

use crate::Directory;

const FILE_SUFFIX: &str = ".v1.segment";
const ROOT_NAME: &str = "segments.v2";
const VERSION_1_NAME: &str = "segments.v1";
/// The root holds the lengths of the last two pages. It is part of the stored format.
pub(super) const SEGMENTS_PER_PAGE: u32 = 256;

/// The length that each segment has at least.
pub(super) type Lengths = BTreeMap<u32, u64>;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Root {
    ranges: Vec<std::ops::Range<u32>>,
    recent_lengths: Lengths,
    removed_segments: BTreeSet<u32>,
}

#[derive(Clone)]
pub(super) struct Manifest {
    directory: Directory,
    pub numbers: RangeSet<u32>,
    /// The lengths that no page holds.
    pub recent_lengths: Lengths,
    /// The segments that are no longer listed, and whose files may still exist.
    pub removed_segments: BTreeSet<u32>,
    /// Whether the stored root lists every segment.
    pub is_stored: bool,
}

pub(super) fn format_file_name(segment: u32) -> String {
    format!("{segment:010}{FILE_SUFFIX}")
}

fn get_page_start(segment: u32) -> u32 {
    segment - segment % SEGMENTS_PER_PAGE
}

fn format_page_name(segment: u32) -> String {
    format!("lengths-{:010}.v2", get_page_start(segment))
}

impl Manifest {
    /// Reads the manifest. It lists `directory` only if the root is missing, or may lack segments such as `known_segment`.
    pub fn read(directory: &Directory, known_segment: Option<u32>) -> io::Result<Self> {
        let Root { ranges, recent_lengths, removed_segments } = directory.read_manifest(ROOT_NAME)?.unwrap_or_default();
        let numbers = RangeSet::from_iter(ranges);
        let mut manifest =
            Self { directory: directory.clone(), numbers, recent_lengths, removed_segments, is_stored: false };
        let last_segment = manifest.get_last_segment();
        // A segment's file is created before it is listed, and a restored root can be older still.
        if let Some(last) = last_segment.filter(|_| last_segment >= known_segment)
            && directory.contains_entry(&format_file_name(last))?
            && !directory.contains_entry(&format_file_name(last + 1))?
        {
            return Ok(Self { is_stored: true, ..manifest });
        }
        let names = directory.list_files()?;
        let segments = names.iter().filter_map(|name| name.strip_suffix(FILE_SUFFIX)?.parse().ok());
        segments.filter(|&segment| Some(segment) > last_segment).for_each(|segment| manifest.set_length(segment, 0));
        if last_segment.is_none() {
            let lengths: Lengths = directory.read_manifest(VERSION_1_NAME)?.unwrap_or_default();
            lengths.into_iter().for_each(|(segment, length)| manifest.set_length(segment, length));
        }
        Ok(manifest)
    }

    pub fn get_last_segment(&self) -> Option<u32> {
        self.numbers.last().map(|range| range.end - 1)
    }

    /// Lists `segment` with `length`, in memory.
    pub fn set_length(&mut self, segment: u32, length: u64) {
        self.numbers.insert(segment..segment + 1);
        self.recent_lengths.insert(segment, length);
    }

    /// Returns the length of `segment` if it is listed, which is 0 if its page is lost.
    pub fn read_length(&self, segment: u32) -> io::Result<Option<u64>> {
        match self.recent_lengths.get(&segment) {
            None if self.numbers.contains(&segment) => Ok(Some(self.read_page(segment)?.remove(&segment).unwrap_or(0))),
            length => Ok(length.copied()),
        }
    }

    fn read_page(&self, segment: u32) -> io::Result<Lengths> {
        Ok(self.directory.read_manifest(&format_page_name(segment))?.unwrap_or_default())
    }

    /// Durably sets the length of each segment in `changes`, or removes it. After an error nothing has changed.
    pub fn update(&mut self, changes: &[(u32, Option<u64>)]) -> io::Result<()> {
        let mut updated = self.clone();
        for &(segment, length) in changes {
            match length {
                Some(length) => updated.set_length(segment, length),
                None => {
                    updated.numbers.remove(segment..segment + 1);
                    updated.recent_lengths.remove(&segment);
                    updated.removed_segments.insert(segment);
                }
            }
        }
        updated.write_pages()?;
        let Self { numbers, recent_lengths, removed_segments, .. } = updated.clone();
        let root = Root { ranges: numbers.into_iter().collect(), recent_lengths, removed_segments };
        self.directory.write_manifest(ROOT_NAME, &root)?;
        *self = Self { is_stored: true, ..updated };
        Ok(())
    }

    fn write_pages(&mut self) -> io::Result<()> {
        let first_recent = get_page_start(self.get_last_segment().unwrap_or(0)).saturating_sub(SEGMENTS_PER_PAGE);
        let recent_lengths = self.recent_lengths.split_off(&first_recent);
        let older = Vec::from_iter(std::mem::replace(&mut self.recent_lengths, recent_lengths));
        for lengths in older.chunk_by(|left, right| get_page_start(left.0) == get_page_start(right.0)) {
            let mut page = self.read_page(lengths[0].0)?;
            page.extend(lengths.iter().copied());
            self.directory.write_manifest(&format_page_name(lengths[0].0), &page)?;
        }
        Ok(())
    }

    /// Deletes what a crash or the conversion from version 1 has left behind. The root must be stored.
    pub fn remove_obsolete_files(&mut self) -> io::Result<()> {
        for segment in self.removed_segments.clone() {
            self.directory.remove_file(&format_file_name(segment))?;
            self.finish_removal(segment)?;
        }
        self.directory.remove_manifest(VERSION_1_NAME)
    }

    /// Records that the file of the removed `segment` is gone, and deletes its page unless another segment needs that.
    pub fn finish_removal(&mut self, segment: u32) -> io::Result<()> {
        let page_start = get_page_start(segment);
        if !self.numbers.overlaps(&(page_start..page_start + SEGMENTS_PER_PAGE)) {
            self.directory.remove_manifest(&format_page_name(segment))?;
        }
        self.removed_segments.remove(&segment);
        Ok(())
    }
}
