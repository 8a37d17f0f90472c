//! One immutable file of sorted entries, laid out as a B-tree that is written in one pass.
//!
//! An inner page has the last key and the location of each child. The file ends with a [`Summary`] and its length.

use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{ChainId, Hash};
use interlane_runtime::{Directory, File, decode_with_checksum, encode_with_checksum};

use super::page::{Entry, Key, PackedValue, PageBuilder, PageEntries};
use crate::error::{HistoryError, Result};

const FORMAT_VERSION: u8 = 1;
pub(super) const RUN_SUFFIX: &str = ".run";
/// A file has this suffix until it is complete and durable.
pub(super) const PARTIAL_SUFFIX: &str = ".partial";
const WRITE_BUFFER_BYTES: usize = 512 << 10;

/// Consecutive blocks of one chain, all of whose overwritten values are in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct BlockSpan {
    pub chain: ChainId,
    pub first: u64,
    pub last: u64,
}

/// What a run holds.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Summary {
    /// The ids of the first and the last sync. A merged run spans those of its inputs.
    pub first_id: u64,
    pub last_id: u64,
    /// The number of merges that its entries have been through.
    pub tier: u8,
    pub fingerprint_seed: u64,
    pub oldest_timestamp_ms: u64,
    pub newest_timestamp_ms: u64,
    /// Sorted.
    pub spans: Vec<BlockSpan>,
}

impl Summary {
    pub fn format_file_name(&self) -> String {
        format!("{:012}-{:012}.v{FORMAT_VERSION}{RUN_SUFFIX}", self.first_id, self.last_id)
    }

    pub fn list_spans(&self, chain: ChainId) -> impl Iterator<Item = &BlockSpan> {
        let later_spans = &self.spans[self.spans.partition_point(|span| span.chain < chain)..];
        later_spans.iter().take_while(move |span| span.chain == chain)
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct PageLocation {
    offset: u64,
    length: u32,
}

impl PageLocation {
    fn to_value(self) -> PackedValue {
        PackedValue::pack(&Hash::right_padding_from(
            &[&self.offset.to_le_bytes()[..], &self.length.to_le_bytes()].concat(),
        ))
    }

    fn from_value(value: &PackedValue) -> Self {
        Self::deserialize(&mut &value.unpack()[..]).expect("a value is longer than a location")
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Footer {
    summary: Summary,
    root: PageLocation,
    /// The number of inner pages on the path to each entry.
    depth: u8,
}

struct RunWriter<'a> {
    file: &'a dyn File,
    written_bytes: u64,
    buffer: Vec<u8>,
    /// The unfinished page of each level, lowest first.
    levels: Vec<PageBuilder>,
}

impl RunWriter<'_> {
    fn push_entry(&mut self, level: usize, entry: &Entry) -> Result<()> {
        if level == self.levels.len() {
            self.levels.push(PageBuilder::default());
        } else if self.levels[level].is_full() {
            self.link_page(level)?;
        }
        self.levels[level].push_entry(entry);
        Ok(())
    }

    fn finish_page(&mut self, level: usize) -> (Key, PageLocation) {
        let start = self.buffer.len();
        let offset = self.written_bytes + start as u64;
        let last_key = self.levels[level].finish_page(offset, &mut self.buffer);
        (last_key, PageLocation { offset, length: (self.buffer.len() - start) as u32 })
    }

    /// Finishes the page of `level`, and adds it to its parent.
    fn link_page(&mut self, level: usize) -> Result<()> {
        let (last_key, location) = self.finish_page(level);
        if self.buffer.len() >= WRITE_BUFFER_BYTES {
            self.write_buffer()?;
        }
        self.push_entry(level + 1, &(last_key, location.to_value()))
    }

    fn write_buffer(&mut self) -> Result<()> {
        self.file.write_at(self.written_bytes, &self.buffer)?;
        self.written_bytes += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }

    fn write_run(mut self, summary: Summary, mut entries: impl Iterator<Item = Result<Entry>>) -> Result<()> {
        entries.try_for_each(|entry| self.push_entry(0, &entry?))?;
        let mut level = 0;
        while level + 1 < self.levels.len() {
            debug_assert!(!self.levels[level].is_empty(), "a page is finished only for a further entry");
            self.link_page(level)?;
            level += 1;
        }
        let footer = encode_with_checksum(&Footer { summary, root: self.finish_page(level).1, depth: level as u8 });
        self.buffer.extend([&footer[..], &(footer.len() as u32).to_le_bytes()].concat());
        self.write_buffer()?;
        Ok(self.file.sync()?)
    }
}

pub(super) struct Run {
    directory: Directory,
    file: Arc<dyn File>,
    footer: Footer,
    pub length_bytes: u64,
}

impl Run {
    /// Durably writes `entries`, whose keys strictly ascend.
    pub fn create(
        directory: &Directory,
        summary: Summary,
        entries: impl Iterator<Item = Result<Entry>>,
    ) -> Result<Self> {
        let name = summary.format_file_name();
        let partial_name = format!("{name}{PARTIAL_SUFFIX}");
        let write_file = || {
            let file = directory.open_file(&partial_name)?;
            file.set_length(0)?;
            let levels = vec![PageBuilder::default()];
            RunWriter { file: &*file, written_bytes: 0, buffer: Vec::new(), levels }.write_run(summary, entries)?;
            Ok::<_, HistoryError>(directory.move_entry(&partial_name, directory, &name)?)
        };
        // If the removal fails too, the next start removes the file.
        write_file().inspect_err(|_| drop(directory.remove_file(&partial_name)))?;
        Self::open(directory, &name)
    }

    pub fn open(directory: &Directory, name: &str) -> Result<Self> {
        let file = directory.open_file(name)?;
        let length_bytes = file.get_length()?;
        let report_damage = || directory.report_damage(name, "the footer is invalid");
        let footer_end = length_bytes.checked_sub(size_of::<u32>() as u64).ok_or_else(report_damage)?;
        let footer_length = u32::try_from_slice(&file.read_at(footer_end, size_of::<u32>())?)?;
        let footer_start = footer_end.checked_sub(footer_length.into()).ok_or_else(report_damage)?;
        let footer = decode_with_checksum::<Footer>(&file.read_at(footer_start, footer_length as usize)?);
        let footer = footer.filter(|footer| footer.summary.format_file_name() == name).ok_or_else(report_damage)?;
        Ok(Self { directory: directory.clone(), file, footer, length_bytes })
    }

    pub fn summary(&self) -> &Summary {
        &self.footer.summary
    }

    fn read_page(&self, PageLocation { offset, length }: PageLocation) -> Result<PageEntries> {
        let page = match self.file.read_at(offset, length as usize) {
            Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => None,
            result => PageEntries::verify_page(result?, offset),
        };
        let cause = || format!("the page at offset {offset} is missing or has a wrong checksum");
        Ok(page.ok_or_else(|| self.directory.report_damage(&self.summary().format_file_name(), cause()))?)
    }

    /// Returns the value of the lowest key in `keys`.
    pub fn find_first(&self, keys: RangeInclusive<Key>) -> Result<Option<Hash>> {
        let seek_page = |location| self.read_page(location).map(|mut page| page.find(|(key, _)| key >= keys.start()));
        let mut entry = seek_page(self.footer.root)?;
        for _ in 0..self.footer.depth {
            let Some((_, child)) = entry else { break };
            entry = seek_page(PageLocation::from_value(&child))?;
        }
        Ok(entry.filter(|(key, _)| key <= keys.end()).map(|(_, value)| value.unpack()))
    }

    /// Returns every entry in order.
    pub fn iter_entries(&self) -> impl Iterator<Item = Result<Entry>> {
        let (mut path, mut next_page) = (Vec::<PageEntries>::new(), Some(self.footer.root));
        std::iter::from_fn(move || {
            loop {
                match next_page.take().map(|location| self.read_page(location)) {
                    Some(Err(error)) => return Some(Err(error)),
                    page => path.extend(page.and_then(Result::ok)),
                }
                match path.last_mut()?.next() {
                    None => drop(path.pop()),
                    Some(entry) if path.len() > self.footer.depth.into() => return Some(Ok(entry)),
                    Some((_, child)) => next_page = Some(PageLocation::from_value(&child)),
                }
            }
        })
    }
}
