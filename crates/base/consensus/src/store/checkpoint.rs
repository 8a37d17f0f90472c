//! Which values an archive holds, so that a start reads only the sections that were written last.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_runtime::Directory;

use super::index_set::IndexSet;
use super::section::{contains_section, get_section_start};
use crate::ENTRIES_PER_SECTION;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Checkpoint {
    /// The runs of values. Outside `active_sections`, they are durable.
    pub ranges: Vec<Range<u64>>,
    /// A section is listed here before it is changed.
    pub active_sections: BTreeSet<u64>,
    /// No file precedes this section.
    pub first_section: u64,
}

fn format_manifest_name(archive: &str) -> String {
    format!("{archive}-ranges.v1")
}

impl Checkpoint {
    /// Returns the stored checkpoint, unless it is missing, damaged or older than the files.
    pub fn read(directory: &Directory, archive: &str) -> io::Result<Option<Self>> {
        let checkpoint: Option<Self> = directory.read_manifest(&format_manifest_name(archive))?;
        let Some(mut checkpoint) = checkpoint else { return Ok(None) };
        let mut first_active = None;
        for &start in checkpoint.active_sections.iter().rev() {
            first_active = contains_section(directory, archive, start)?.then_some(start).or(first_active);
        }
        let (Some(first_active), Some(&last_active)) = (first_active, checkpoint.active_sections.last()) else {
            return Ok(None);
        };
        if contains_section(directory, archive, last_active + ENTRIES_PER_SECTION)? {
            return Ok(None);
        }
        // Pruning writes no checkpoint.
        while checkpoint.first_section < first_active
            && !contains_section(directory, archive, checkpoint.first_section)?
        {
            let end = checkpoint.first_section + ENTRIES_PER_SECTION;
            let next_run = checkpoint.ranges.iter().find(|run| run.end > end);
            checkpoint.first_section =
                next_run.map_or(first_active, |run| get_section_start(run.start).clamp(end, first_active));
        }
        Ok(Some(checkpoint))
    }

    pub fn write(&self, directory: &Directory, archive: &str) -> io::Result<()> {
        directory.write_manifest(&format_manifest_name(archive), self)
    }

    /// Returns the indexes of the values outside the active sections.
    pub fn collect_durable_indexes(&self) -> IndexSet {
        let mut indexes = IndexSet::from_iter(self.ranges.iter().cloned());
        self.active_sections.iter().for_each(|&start| indexes.remove(start..start + ENTRIES_PER_SECTION));
        indexes.remove(0..self.first_section);
        indexes
    }
}
