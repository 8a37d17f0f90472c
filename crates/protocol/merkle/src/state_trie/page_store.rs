//! Checksummed byte strings, called pages, in a scratch file.
//!
//! Each trie appends to a segment of its own, so writes are sequential. A segment is reused once all its pages are
//! freed. A page stays in memory until a flush has synced it, so an update neither waits for the disk nor fails with it.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use interlane_primitives::Bytes;
use parking_lot::{Mutex, RwLock};
use xxhash_rust::xxh3::xxh3_64;

const SEGMENT_BYTES: u64 = 64 << 10;
/// With more unwritten bytes, the caller that adds a page flushes them itself.
const MAX_QUEUED_BYTES: usize = 32 << 20;

/// The byte range of a page in the file.
pub type PageRange = Range<u64>;

/// A file whose contents need not outlive the process. Every method may block on the disk.
pub trait ScratchFile: Send + Sync {
    /// Reads exactly `length` bytes from `offset`.
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes>;
    /// Writes all of `bytes` at `offset`, which may be past the end.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Waits until the disk has accepted all writes.
    fn sync(&self) -> io::Result<()>;
    /// Is called when a page cannot be read. The reader panics if this returns.
    fn report_lost_page(&self, _error: &io::Error) {}
}

/// The size and the traffic of a scratch file.
#[derive(Clone, Copy, Debug)]
pub struct PageStatistics {
    /// The length that the file has when all its segments are written.
    pub file_bytes: u64,
    /// The size of the pages in use.
    pub live_bytes: u64,
    pub written_bytes: u64,
    pub read_count: u64,
}

/// The pages of all tries that share a budget.
pub struct PageStore {
    file: Box<dyn ScratchFile>,
    table: RwLock<PageTable>,
    /// Orders the flushes, so that the newest page at an offset is written last.
    flush_lock: Mutex<()>,
    read_count: AtomicU64,
}

#[derive(Default)]
struct PageTable {
    segments: Vec<Segment>,
    free_segments: Vec<usize>,
    /// The pages that wait for a flush, by offset.
    queued: BTreeMap<u64, Bytes>,
    queued_bytes: usize,
    /// The pages of the running or failed flush, by offset.
    flushing: Arc<BTreeMap<u64, Bytes>>,
    has_failed: bool,
    live_bytes: u64,
    written_bytes: u64,
}

#[derive(Default)]
struct Segment {
    /// How often the segment has been opened.
    generation: u64,
    /// The size of its pages in use and, while it is open, of its unused end.
    reserved_bytes: u64,
}

impl PageStore {
    pub(super) fn new(file: Box<dyn ScratchFile>) -> Self {
        Self { file, table: RwLock::default(), flush_lock: Mutex::default(), read_count: AtomicU64::new(0) }
    }

    /// Writes and syncs the pages that are only in memory. After an error they stay there, and no more nodes are evicted
    /// until a later call succeeds.
    pub fn flush(&self) -> io::Result<()> {
        let _guard = self.flush_lock.lock();
        let pages = {
            let table = &mut *self.table.write();
            if !table.has_failed {
                (table.flushing, table.queued_bytes) = (Arc::new(std::mem::take(&mut table.queued)), 0);
            }
            table.flushing.clone()
        };
        let result = self.write_pages(&pages);
        let mut table = self.table.write();
        table.has_failed = result.is_err();
        table.written_bytes += result?;
        table.flushing = Arc::default();
        Ok(())
    }

    /// Returns whether [`Self::flush`] has anything to write.
    pub fn has_unwritten_pages(&self) -> bool {
        let table = self.table.read();
        table.has_failed || !table.queued.is_empty()
    }

    /// Returns the current sizes, and the traffic since the start.
    pub fn get_statistics(&self) -> PageStatistics {
        let PageTable { ref segments, live_bytes, written_bytes, .. } = *self.table.read();
        let file_bytes = segments.len() as u64 * SEGMENT_BYTES;
        PageStatistics { file_bytes, live_bytes, written_bytes, read_count: self.read_count.load(Relaxed) }
    }

    pub(super) fn has_failed(&self) -> bool {
        self.table.read().has_failed
    }

    /// Stores `content` at the start of `unused`, which is the rest of the caller's open segment.
    pub(super) fn add_page(&self, unused: &mut PageRange, mut content: Vec<u8>) -> PageRange {
        let (hash, length) = (xxh3_64(&content), (content.len() + size_of::<u64>()) as u64);
        let mut table = self.table.write();
        if unused.end - unused.start < length {
            table.release_range(unused);
            *unused = table.open_segment();
        }
        let page = unused.start..unused.start + length;
        unused.start = page.end;
        content.extend((hash ^ table.compute_salt(&page)).to_le_bytes());
        table.live_bytes += length;
        table.queued_bytes += content.len();
        table.queued.insert(page.start, content.into());
        let must_flush = table.queued_bytes > MAX_QUEUED_BYTES && !table.has_failed;
        drop(table);
        if must_flush {
            // The owner's next flush repeats a failed write, and reports its error.
            self.flush().ok();
        }
        page
    }

    /// Returns the content of `page`, which is in use. Panics if the file is unreadable or corrupt.
    pub(super) fn read_page(&self, page: &PageRange) -> Bytes {
        self.try_read_page(page).unwrap_or_else(|error| {
            self.file.report_lost_page(&error);
            panic!("cannot read bytes {page:?} of the state's scratch file, which a restart rebuilds: {error}")
        })
    }

    fn try_read_page(&self, page: &PageRange) -> io::Result<Bytes> {
        self.read_count.fetch_add(1, Relaxed);
        let table = self.table.read();
        let salt = table.compute_salt(page);
        let unwritten = table.queued.get(&page.start).or_else(|| table.flushing.get(&page.start)).cloned();
        drop(table);
        let mut bytes =
            unwritten.map_or_else(|| self.file.read_at(page.start, (page.end - page.start) as usize), Ok)?;
        let (content, checksum) = bytes.split_last_chunk().ok_or(io::ErrorKind::UnexpectedEof)?;
        let (expected, actual) = (u64::from_le_bytes(*checksum), xxh3_64(content) ^ salt);
        if expected != actual {
            return Err(io::Error::other(format!("wrong checksum: expected {expected:#x}, actual {actual:#x}")));
        }
        bytes.truncate(content.len());
        Ok(bytes)
    }

    /// Returns whether less than a quarter of the segment of `page` is in use.
    pub(super) fn is_in_sparse_segment(&self, page: &PageRange) -> bool {
        self.table.read().segments[get_segment_index(page)].reserved_bytes < SEGMENT_BYTES / 4
    }

    pub(super) fn free_page(&self, page: &PageRange) {
        let table = &mut *self.table.write();
        table.queued_bytes -= table.queued.remove(&page.start).map_or(0, |bytes| bytes.len());
        table.live_bytes -= page.end - page.start;
        table.release_range(page);
    }

    /// Frees the adjacent pages that make up `range`, which is within one segment.
    pub(super) fn free_adjacent_pages(&self, range: &PageRange) {
        let table = &mut *self.table.write();
        let unwritten = table.queued.extract_if(range.clone(), |_, _| true);
        table.queued_bytes -= unwritten.map(|(_, bytes)| bytes.len()).sum::<usize>();
        table.live_bytes -= range.end - range.start;
        table.release_range(range);
    }

    /// Frees `unused`, which is the rest of an open segment.
    pub(super) fn close_segment(&self, unused: &PageRange) {
        self.table.write().release_range(unused);
    }

    /// Writes each sequence of adjacent `pages` in one call, and returns their size.
    fn write_pages(&self, pages: &BTreeMap<u64, Bytes>) -> io::Result<u64> {
        let (mut pages, mut buffer, mut byte_count) = (pages.iter().peekable(), Vec::new(), 0);
        while let Some(&(&start, _)) = pages.peek() {
            buffer.clear();
            while let Some((_, bytes)) = pages.next_if(|&(&offset, _)| offset == start + buffer.len() as u64) {
                buffer.extend_from_slice(bytes);
            }
            self.file.write_at(start, &buffer)?;
            byte_count += buffer.len() as u64;
        }
        self.file.sync()?;
        Ok(byte_count)
    }
}

impl PageTable {
    fn open_segment(&mut self) -> PageRange {
        let index = self.free_segments.pop().unwrap_or_else(|| {
            self.segments.push(Segment::default());
            self.segments.len() - 1
        });
        let segment = &mut self.segments[index];
        *segment = Segment { generation: segment.generation + 1, reserved_bytes: SEGMENT_BYTES };
        index as u64 * SEGMENT_BYTES..(index as u64 + 1) * SEGMENT_BYTES
    }

    fn release_range(&mut self, range: &PageRange) {
        if range.is_empty() {
            return;
        }
        let index = get_segment_index(range);
        self.segments[index].reserved_bytes -= range.end - range.start;
        if self.segments[index].reserved_bytes == 0 {
            self.free_segments.push(index);
        }
    }

    /// Binds a checksum to one use of one offset, so that a lost or misdirected write is detected too.
    fn compute_salt(&self, page: &PageRange) -> u64 {
        xxh3_64([page.start, self.segments[get_segment_index(page)].generation].map(u64::to_le_bytes).as_flattened())
    }
}

pub(super) fn get_segment_index(page: &PageRange) -> usize {
    (page.start / SEGMENT_BYTES) as usize
}
