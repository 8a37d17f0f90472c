//! One immutable file of sorted postings, laid out as a static B-tree.
//!
//! A page is up to 128 postings and their XXH3 checksum. The lowest layer holds the postings, and each further layer
//! holds the first posting of every page below it. Only the top layer stays in memory.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use interlane_runtime::{Directory, File};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::term::Posting;
use crate::error::{HistoryError, Result};

const POSTING_BYTES: usize = 12;
const CHECKSUM_BYTES: usize = 8;
const PAGE_POSTINGS: usize = 128;
const PAGE_BYTES: usize = PAGE_POSTINGS * POSTING_BYTES + CHECKSUM_BYTES;
const MAX_TOP_POSTINGS: usize = if cfg!(test) { 4 } else { 4096 };
/// Pages in one sequential read or write.
const BUFFER_PAGES: usize = 256;

#[derive(Clone, Copy)]
struct Layer {
    offset: usize,
    posting_count: usize,
}

impl Layer {
    fn count_pages(self) -> usize {
        self.posting_count.div_ceil(PAGE_POSTINGS)
    }

    fn get_end_offset(self) -> usize {
        self.offset + self.posting_count * POSTING_BYTES + self.count_pages() * CHECKSUM_BYTES
    }
}

/// Returns the layers of a run of `posting_count` postings, lowest first.
fn list_layers(posting_count: usize) -> Vec<Layer> {
    let get_parent = |layer: &Layer| {
        (layer.posting_count > MAX_TOP_POSTINGS)
            .then(|| Layer { offset: layer.get_end_offset(), posting_count: layer.count_pages() })
    };
    std::iter::successors(Some(Layer { offset: 0, posting_count }), get_parent).collect()
}

/// Writes one layer at `offset`, and returns it with the first posting of each page.
fn write_layer(
    file: &dyn File,
    offset: usize,
    mut postings: impl Iterator<Item = Result<Posting>>,
) -> Result<(Layer, Vec<Posting>)> {
    let (mut layer, mut first_postings) = (Layer { offset, posting_count: 0 }, Vec::new());
    loop {
        let buffered: Vec<Posting> = postings.by_ref().take(BUFFER_PAGES * PAGE_POSTINGS).try_collect()?;
        if buffered.is_empty() {
            return Ok((layer, first_postings));
        }
        let mut bytes = Vec::with_capacity(buffered.len().div_ceil(PAGE_POSTINGS) * PAGE_BYTES);
        for page in buffered.chunks(PAGE_POSTINGS) {
            let start = bytes.len();
            page.iter().for_each(|posting| bytes.extend_from_slice(&posting.to_le_bytes()[..POSTING_BYTES]));
            bytes.extend(xxh3_64(&bytes[start..]).to_le_bytes());
            first_postings.push(page[0]);
        }
        file.write_at(layer.get_end_offset() as u64, &bytes)?;
        layer.posting_count += buffered.len();
    }
}

pub(super) struct Run {
    directory: Directory,
    name: String,
    file: Arc<dyn File>,
    layers: Vec<Layer>,
    top: Vec<Posting>,
}

impl Run {
    /// Writes and syncs `postings`, which are sorted and distinct.
    pub fn create(directory: &Directory, name: &str, postings: impl Iterator<Item = Result<Posting>>) -> Result<Self> {
        let file = directory.open_file(name)?;
        let (mut layer, mut first_postings) = write_layer(&*file, 0, postings)?;
        let posting_count = layer.posting_count;
        while layer.posting_count > MAX_TOP_POSTINGS {
            (layer, first_postings) = write_layer(&*file, layer.get_end_offset(), first_postings.into_iter().map(Ok))?;
        }
        file.sync()?;
        Self::open(directory, name, posting_count)
    }

    pub fn open(directory: &Directory, name: &str, posting_count: usize) -> Result<Self> {
        let (file, layers) = (directory.open_file(name)?, list_layers(posting_count));
        let top_layer = layers[layers.len() - 1];
        let (expected, actual) = (top_layer.get_end_offset() as u64, file.get_length()?);
        let mut run = Self { directory: directory.clone(), name: name.to_owned(), file, layers, top: Vec::new() };
        if actual < expected {
            return Err(run.report_damage(format!("expected {expected} bytes, actual {actual}")));
        }
        run.top = run.read_pages(top_layer, 0, top_layer.count_pages())?;
        Ok(run)
    }

    fn report_damage(&self, cause: String) -> HistoryError {
        HistoryError::Corrupt(self.directory.report_damage(&self.name, cause).to_string())
    }

    /// Returns the number of calls of [`Self::verify_pages`] that cover the file.
    pub fn count_steps(&self) -> usize {
        self.layers[0].count_pages().div_ceil(BUFFER_PAGES)
    }

    /// Checks the pages of `step_index` in every layer, and returns about how many bytes that has read.
    pub fn verify_pages(&self, step_index: usize) -> Result<usize> {
        let first_page = step_index * BUFFER_PAGES;
        let layers = self.layers.iter().filter(|layer| first_page < layer.count_pages());
        layers.map(|&layer| Ok(self.read_pages(layer, first_page, BUFFER_PAGES)?.len() * POSTING_BYTES)).sum()
    }

    pub fn posting_count(&self) -> usize {
        self.layers[0].posting_count
    }

    fn read_pages(&self, layer: Layer, first_page: usize, page_count: usize) -> Result<Vec<Posting>> {
        let offset = layer.offset + first_page * PAGE_BYTES;
        let bytes = self.file.read_at(offset as u64, (page_count * PAGE_BYTES).min(layer.get_end_offset() - offset));
        let bytes = bytes.map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => self.report_damage(format!("it ends before the page at offset {offset}")),
            _ => error.into(),
        })?;
        let mut postings = Vec::with_capacity(bytes.len() / POSTING_BYTES);
        for page in bytes.chunks(PAGE_BYTES) {
            let (body, checksum) = page.split_at(page.len() - CHECKSUM_BYTES);
            if xxh3_64(body).to_le_bytes() != checksum {
                return Err(self.report_damage(format!("checksum mismatch after offset {offset}")));
            }
            postings.extend(body.chunks_exact(POSTING_BYTES).map(|encoded| {
                let mut padded = [0; 16];
                padded[..POSTING_BYTES].copy_from_slice(encoded);
                Posting::from_le_bytes(padded)
            }));
        }
        Ok(postings)
    }

    /// Returns every posting in order.
    pub fn iter_postings(&self) -> impl Iterator<Item = Result<Posting>> {
        let first_pages = (0..self.layers[0].count_pages()).step_by(BUFFER_PAGES);
        first_pages.map(|first_page| self.read_pages(self.layers[0], first_page, BUFFER_PAGES)).flatten_ok()
    }

    /// Pushes postings in `range` to `output`. They include the highest `limit` ones.
    pub fn search(&self, range: &RangeInclusive<Posting>, limit: usize, output: &mut Vec<Posting>) -> Result<()> {
        let [lowest, middle @ .., _] = &self.layers[..] else {
            output.extend(slice_postings(&self.top, range));
            return Ok(());
        };
        let find_last_child = |page: &[Posting]| page.partition_point(|first| first <= range.end()).saturating_sub(1);
        let mut last_page = find_last_child(&self.top);
        for &layer in middle.iter().rev() {
            last_page = last_page * PAGE_POSTINGS + find_last_child(&self.read_pages(layer, last_page, 1)?);
        }
        let initial_length = output.len();
        for page_index in (0..=last_page).rev() {
            let page = self.read_pages(*lowest, page_index, 1)?;
            output.extend(slice_postings(&page, range));
            if page[0] <= *range.start() || output.len() - initial_length >= limit {
                break;
            }
        }
        Ok(())
    }
}

/// Returns the part of the sorted `postings` that is in `range`.
pub(crate) fn slice_postings<'a>(postings: &'a [Posting], range: &RangeInclusive<Posting>) -> &'a [Posting] {
    let suffix = &postings[postings.partition_point(|posting| posting < range.start())..];
    &suffix[..suffix.iter().take_while(|&posting| posting <= range.end()).count()]
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    fn create_run(postings: &[Posting]) -> Run {
        let directory = tempfile::tempdir().unwrap();
        Run::create(&Directory::open(directory.path()).unwrap(), "run", postings.iter().copied().map(Ok)).unwrap()
    }

    #[test]
    fn search_matches_a_linear_scan_at_every_depth() {
        let mut rng = StdRng::seed_from_u64(1);
        for posting_count in [1, 4, 5, 128, 129, 512, 513, 32_768, 70_000] {
            let postings: Vec<Posting> = (1..=posting_count).map(|index| index * 3).collect();
            let run = create_run(&postings);
            assert_eq!(run.iter_postings().map(Result::unwrap).collect_vec(), postings);
            for _ in 0..200 {
                let start = rng.random_range(0..posting_count * 3 + 5);
                let range = start..=start + rng.random_range(0..1000);
                let mut actual = Vec::new();
                run.search(&range, usize::MAX, &mut actual).unwrap();
                actual.sort_unstable();
                assert_eq!(actual, postings.iter().copied().filter(|posting| range.contains(posting)).collect_vec());
            }
        }
    }

    #[test]
    fn search_reports_a_corrupt_page() {
        let run = create_run(&(0..1000).collect_vec());
        run.file.write_at(20, &[0xff]).unwrap();
        assert!(matches!(run.search(&(0..=5), 10, &mut Vec::new()), Err(HistoryError::Corrupt(_))));
    }
}
