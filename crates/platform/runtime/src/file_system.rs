//! The operations that differ between real and simulated disks, and their real implementation.

use std::{
    fs,
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

use bytes::Bytes;

pub(crate) const TEMPORARY_SUFFIX: &str = ".partial";

/// A write of at least this length is bulk data, whose write-back starts at once, in steps of at most the second length.
/// A sync that submits all of it delays every other sync on the disk (`journal/decisions/disk-writes.md`).
const MIN_BULK_WRITE_BYTES: usize = 256 << 10;
const MAX_WRITE_BACK_BYTES: usize = 1 << 20;

pub(crate) trait FileSystem: Send + Sync {
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    fn list_files(&self, path: &Path) -> io::Result<Vec<String>>;
    fn contains_entry(&self, path: &Path) -> io::Result<bool>;
    fn get_file_length(&self, path: &Path) -> io::Result<u64>;
    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>>;
    fn write_file(&self, path: &Path, contents: &[u8]) -> io::Result<()>;
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    fn remove_directory(&self, path: &Path) -> io::Result<()>;
    fn move_entry(&self, source: &Path, destination: &Path) -> io::Result<()>;
    fn open_file(&self, path: &Path) -> io::Result<Arc<dyn File>>;
}

/// An open file with positioned reads and writes.
pub trait File: Send + Sync {
    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;
    /// Reads exactly `length` bytes from `offset`.
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes>;
    /// Writes all of `bytes` at `offset`, without a sync.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Truncates the file or extends it with zeros, without a sync.
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Makes the contents durable.
    fn sync(&self) -> io::Result<()>;
    /// Passes `advice` for the pages that overlap `range` to the page cache. It has no effect except on Linux.
    fn advise(&self, _range: Range<u64>, _advice: FileAdvice) {}
}

/// How a part of a file will be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileAdvice {
    /// Turns off the readahead of the whole file.
    Random,
    /// Starts to read the pages, without waiting for them.
    WillNeed,
    /// Drops the pages that are synced.
    DontNeed,
}

pub(crate) struct OsFileSystem;

pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |parent| fs::File::open(parent)?.sync_all())
}

impl FileSystem for OsFileSystem {
    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let missing: Vec<_> = path.ancestors().take_while(|ancestor| !ancestor.exists()).collect();
        fs::create_dir_all(path)?;
        missing.into_iter().try_for_each(sync_parent)
    }

    fn list_files(&self, path: &Path) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(path)? {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                names.push(entry.file_name().to_string_lossy().into_owned());
            }
        }
        Ok(names)
    }

    fn contains_entry(&self, path: &Path) -> io::Result<bool> {
        path.try_exists()
    }

    fn get_file_length(&self, path: &Path) -> io::Result<u64> {
        Ok(fs::metadata(path)?.len())
    }

    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        fs::read(path)
    }

    fn write_file(&self, path: &Path, contents: &[u8]) -> io::Result<()> {
        let mut temporary_path = path.as_os_str().to_owned();
        temporary_path.push(TEMPORARY_SUFFIX);
        let mut file = fs::File::create(&temporary_path)?;
        if let Err(error) = file.write_all(contents).and_then(|()| file.sync_data()) {
            fs::remove_file(&temporary_path).ok();
            return Err(error);
        }
        fs::rename(&temporary_path, path)?;
        sync_parent(path)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)?;
        sync_parent(path)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        fs::remove_dir_all(path)?;
        sync_parent(path)
    }

    fn move_entry(&self, source: &Path, destination: &Path) -> io::Result<()> {
        fs::rename(source, destination)?;
        sync_parent(destination).and_then(|()| sync_parent(source))
    }

    fn open_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let file = fs::File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        if file.get_length()? == 0 {
            sync_parent(path)?;
        }
        Ok(Arc::new(file))
    }
}

/// Starts to write the dirty pages of a range, without waiting for them. The next sync reports any failure.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither std nor rustix wraps this system call")]
fn start_write_back(file: &fs::File, offset: u64, length: usize) {
    use std::os::fd::AsRawFd;
    // SAFETY: the call takes no pointer, and `file` keeps the descriptor open.
    unsafe { libc::sync_file_range(file.as_raw_fd(), offset as _, length as _, libc::SYNC_FILE_RANGE_WRITE) };
}

impl File for fs::File {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut buffer = vec![0; length];
        self.read_exact_at(&mut buffer, offset)?;
        Ok(buffer.into())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() < MIN_BULK_WRITE_BYTES {
            return self.write_all_at(bytes, offset);
        }
        for (offset, chunk) in (offset..).step_by(MAX_WRITE_BACK_BYTES).zip(bytes.chunks(MAX_WRITE_BACK_BYTES)) {
            self.write_all_at(chunk, offset)?;
            #[cfg(target_os = "linux")]
            start_write_back(self, offset, chunk.len());
        }
        Ok(())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn sync(&self) -> io::Result<()> {
        crate::sync_delay::apply_sync_delay();
        self.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn advise(&self, range: Range<u64>, advice: FileAdvice) {
        const PAGE_BYTES: u64 = 4096;
        let advice = match advice {
            FileAdvice::Random => rustix::fs::Advice::Random,
            FileAdvice::WillNeed => rustix::fs::Advice::WillNeed,
            FileAdvice::DontNeed => rustix::fs::Advice::DontNeed,
        };
        let offset = range.start / PAGE_BYTES * PAGE_BYTES;
        let length = std::num::NonZeroU64::new(range.end.next_multiple_of(PAGE_BYTES) - offset);
        rustix::fs::fadvise(self, offset, length, advice).ok();
    }
}
