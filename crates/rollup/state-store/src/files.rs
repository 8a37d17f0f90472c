//! What all shards of a store share: the directory, the caches of buckets and descriptors, and the files to delete.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use interlane_runtime::{Directory, File, FileAdvice};
use parking_lot::Mutex;

use crate::StateStoreConfig;
use crate::bucket_cache::BucketCache;

/// Names a shard file. The upper bits are the job that wrote it, and the others count that job's files.
pub type FileId = u64;
/// Counts the loads and the rewrites of a store. That of a load names its generation.
pub type JobId = u64;

const FILE_INDEX_BITS: u32 = 24;
const SHARD_SUFFIX: &str = ".shard";
/// A large state has thousands of shards, and the RPC server leaves the node 1,500 descriptors.
const MAX_OPEN_SHARD_COUNT: usize = 256;
/// Shards that are written at a time. Each takes about three times its size in memory.
pub const WRITER_THREAD_COUNT: usize = 4;

pub struct Files {
    pub directory: Directory,
    pub config: StateStoreConfig,
    pub bucket_cache: BucketCache,
    /// Oldest first.
    open_shards: Mutex<VecDeque<(FileId, Arc<dyn File>)>>,
    /// Files that nothing in memory uses. The manifest on disk may still name them.
    pub unused_files: Mutex<Vec<FileId>>,
    pub next_job_id: AtomicU64,
    pub read_count: AtomicU64,
    pub written_bytes: AtomicU64,
}

impl Files {
    pub fn new(directory: Directory, config: StateStoreConfig) -> Self {
        let bucket_cache = BucketCache::new(config.compute_bucket_cache_bytes());
        let (open_shards, unused_files, next_job_id, read_count, written_bytes) = Default::default();
        Self { directory, config, bucket_cache, open_shards, unused_files, next_job_id, read_count, written_bytes }
    }

    pub fn start_job(&self) -> JobId {
        self.next_job_id.fetch_add(1, Relaxed)
    }

    /// Returns the shard file `id`, which it creates if it is missing.
    pub fn open_shard(&self, id: FileId) -> io::Result<Arc<dyn File>> {
        let mut open_shards = self.open_shards.lock();
        if let Some((_, file)) = open_shards.iter().rfind(|(other_id, _)| *other_id == id) {
            return Ok(file.clone());
        }
        let excess_count = (open_shards.len() + 1).saturating_sub(MAX_OPEN_SHARD_COUNT);
        let closed = Vec::from_iter(open_shards.drain(..excess_count));
        drop(open_shards);
        drop(closed);
        let file = self.directory.open_file(&format_shard_name(id))?;
        file.advise(0..0, FileAdvice::Random);
        self.open_shards.lock().push_back((id, file.clone()));
        Ok(file)
    }

    /// Closes the shard file `id`, which nothing uses any more, and leaves it to [`Self::delete_unused_files`].
    pub fn release_shard(&self, id: FileId) {
        self.open_shards.lock().retain(|(other_id, _)| *other_id != id);
        self.unused_files.lock().push(id);
    }

    /// Reads `range` of the file `name`. A file that is too short is damaged.
    pub fn read_range(&self, file: &dyn File, name: impl Fn() -> String, range: Range<u64>) -> io::Result<Bytes> {
        let result = file.read_at(range.start, (range.end - range.start) as usize);
        self.release_pages(file, range.clone());
        result.map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => {
                self.directory.report_damage(&name(), format!("it lacks the bytes {range:?}"))
            }
            _ => error,
        })
    }

    /// Writes `bytes` at `offset`, and syncs them.
    pub fn write_durably(&self, file: &dyn File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        file.write_at(offset, bytes)?;
        file.sync()?;
        self.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.release_pages(file, offset..offset + bytes.len() as u64);
        Ok(())
    }

    fn release_pages(&self, file: &dyn File, range: Range<u64>) {
        if self.config.bypass_page_cache {
            file.advise(range, FileAdvice::DontNeed);
        }
    }

    /// Deletes the unused files. The manifest on disk names none of them.
    pub fn delete_unused_files(&self) -> io::Result<()> {
        let mut ids = std::mem::take(&mut *self.unused_files.lock());
        while let Some(&id) = ids.last() {
            if let Err(error) = self.directory.remove_file(&format_shard_name(id)) {
                self.unused_files.lock().append(&mut ids);
                return Err(error);
            }
            ids.pop();
        }
        Ok(())
    }
}

/// Returns the ids of the files of `job`, in order.
pub fn iter_file_ids(job: JobId) -> Range<FileId> {
    // 0 is no file's id, so that a scan can start there.
    (job << FILE_INDEX_BITS) + 1..(job + 1) << FILE_INDEX_BITS
}

pub fn format_shard_name(id: FileId) -> String {
    format!("{id:016x}{SHARD_SUFFIX}")
}

pub fn parse_shard_name(name: &str) -> Option<FileId> {
    FileId::from_str_radix(name.strip_suffix(SHARD_SUFFIX)?, 16).ok()
}

/// Maps `jobs` on up to [`WRITER_THREAD_COUNT`] threads, which end with the call.
///
/// They wait for the disk, so they are not the rayon pool's: a block's hashing could steal one of the jobs.
pub fn run_writers<T: Sync, R: Send>(jobs: &[T], run_job: impl Fn(&T) -> io::Result<R> + Sync) -> io::Result<Vec<R>> {
    let run_chunk = |jobs: &[T]| jobs.iter().map(&run_job).collect::<io::Result<Vec<R>>>();
    let mut chunks = jobs.chunks(jobs.len().div_ceil(WRITER_THREAD_COUNT).max(1));
    let first_chunk = chunks.next().unwrap_or_default();
    std::thread::scope(|scope| {
        let threads = chunks.map(|jobs| std::thread::Builder::new().spawn_scoped(scope, || run_chunk(jobs)));
        let threads = threads.collect::<io::Result<Vec<_>>>()?;
        let mut results = run_chunk(first_chunk)?;
        for thread in threads {
            results.extend(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
        }
        Ok(results)
    })
}
