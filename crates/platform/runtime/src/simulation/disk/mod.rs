//! An in-memory disk that tracks which writes are synced.

mod files;
mod store;

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use imbl::OrdMap;
use parking_lot::Mutex;
use rand::{Rng, rngs::StdRng};

use crate::{Directory, DiskHealth, STORE_DIRECTORY, Store, handle::Storage, store::Backend};

const DATA_DIRECTORY: &str = "data";
const KEY_DIRECTORY: &str = "key";

thread_local! {
    /// A simulation has one thread, so these are the syncs of the task that is running.
    static SYNC_COUNT: Cell<u32> = const { Cell::new(0) };
}

/// Returns the number of file syncs since the previous call.
pub(super) fn take_sync_count() -> u32 {
    SYNC_COUNT.take()
}

type Keyspaces = OrdMap<String, OrdMap<Bytes, Bytes>>;

#[derive(Clone, Default)]
struct FileState {
    contents: Vec<u8>,
    synced_length: usize,
    /// The offset and previous bytes of each change below `synced_length` since the last sync.
    undo_records: Vec<(usize, Vec<u8>)>,
    unreadable_offset: Option<usize>,
}

impl FileState {
    fn read_range(&self, range: std::ops::Range<usize>) -> io::Result<&[u8]> {
        let bytes = self.contents.get(range.clone()).ok_or(io::ErrorKind::UnexpectedEof)?;
        match self.unreadable_offset {
            Some(offset) if range.contains(&offset) => Err(io::Error::from_raw_os_error(libc::EIO)),
            _ => Ok(bytes),
        }
    }

    fn prepare_change(&mut self, start: usize, end: usize) {
        self.unreadable_offset.take_if(|offset| (start..end).contains(offset));
        let end = end.min(self.synced_length).min(self.contents.len());
        if start < end {
            self.undo_records.push((start, self.contents[start..end].to_vec()));
        }
    }

    fn sync(&mut self) {
        (self.synced_length, self.undo_records) = (self.contents.len(), Vec::new());
    }
}

/// The contents of a simulated disk.
#[derive(Clone, Default)]
pub struct DiskImage {
    files: BTreeMap<PathBuf, FileState>,
    directories: BTreeSet<PathBuf>,
    keyspaces: Keyspaces,
    synced_keyspaces: Keyspaces,
    unsynced_versions: Vec<Keyspaces>,
    is_full: bool,
    is_store_damaged: bool,
    usage: DiskUsage,
    /// The steps of file operations that still succeed. `None` is no limit.
    remaining_step_count: Option<u64>,
    /// Whether the first failed step removes that limit.
    is_limit_transient: bool,
}

/// The work that a simulated disk has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskUsage {
    /// Accesses of files, listed file names, and entries that iterators have read from the store.
    pub operation_count: u64,
    /// From files.
    pub read_bytes: u64,
    /// To files.
    pub written_bytes: u64,
    /// The writes of the largest commit to the store.
    pub max_commit_length: usize,
}

/// A change to a synced file. Offsets wrap around at the file's length.
#[derive(Clone, Debug)]
pub enum FileDamage {
    FlipBit {
        bit_offset: u64,
    },
    ZeroBytes {
        offset: u64,
        length: usize,
    },
    Truncate {
        offset: u64,
    },
    /// Makes the device fail every read of this byte, until it is written again.
    FailReads {
        offset: u64,
    },
    Delete,
    /// Restores the file as it is in this image, which may lack it.
    Revert(Box<DiskImage>),
}

/// The store has no files in simulation, so this path stands for all of them.
fn get_store_path() -> PathBuf {
    Path::new(DATA_DIRECTORY).join(STORE_DIRECTORY)
}

impl std::fmt::Debug for DiskImage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("DiskImage").field("file_count", &self.files.len()).finish_non_exhaustive()
    }
}

impl DiskImage {
    fn has_store(&self) -> bool {
        self.directories.contains(&get_store_path())
    }

    fn remove_store(&mut self) {
        self.directories.remove(&get_store_path());
        let (files, directories) = (std::mem::take(&mut self.files), std::mem::take(&mut self.directories));
        *self = Self { files, directories, is_full: self.is_full, ..Self::default() };
    }
}

#[derive(Clone, Default)]
pub(crate) struct Disk(Arc<Mutex<DiskImage>>);

impl Disk {
    pub fn open_storage(&self) -> Storage {
        let health = DiskHealth::default();
        let open_directory = |path: &str| {
            Directory::open_on(Arc::new(self.clone()), path.into(), health.clone()).expect("it only names a prefix")
        };
        Storage {
            data_directory: open_directory(DATA_DIRECTORY),
            key_directory: open_directory(KEY_DIRECTORY),
            data_path: None,
            store: Mutex::new(Some(Store(Backend::Simulated(self.clone())))),
        }
    }

    pub fn from_image(image: DiskImage) -> Self {
        Self(Arc::new(Mutex::new(image)))
    }

    pub fn fork(&self) -> Self {
        Self::from_image(self.create_image())
    }

    pub fn create_image(&self) -> DiskImage {
        self.0.lock().clone()
    }

    pub fn restore_image(&self, image: &DiskImage) {
        let mut current = self.0.lock();
        let mut restored = DiskImage { is_full: current.is_full, ..image.clone() };
        restored.files.retain(|path, _| path.starts_with(DATA_DIRECTORY));
        current.files.retain(|path, _| path.starts_with(KEY_DIRECTORY));
        restored.files.append(&mut current.files);
        *current = restored;
    }

    pub fn take_usage(&self) -> DiskUsage {
        std::mem::take(&mut self.0.lock().usage)
    }

    pub fn set_full(&self, is_full: bool) {
        self.0.lock().is_full = is_full;
    }

    pub fn set_write_limit(&self, step_count: Option<u64>, is_transient: bool) {
        let image = &mut *self.0.lock();
        (image.remaining_step_count, image.is_limit_transient) = (step_count, is_transient);
    }

    /// Fails once the limit of [`Self::set_write_limit`] is reached.
    fn count_write_step(&self) -> io::Result<()> {
        let image = &mut *self.0.lock();
        if image.remaining_step_count == Some(0) {
            image.remaining_step_count.take_if(|_| image.is_limit_transient);
            return Err(io::ErrorKind::StorageFull.into());
        }
        image.remaining_step_count = image.remaining_step_count.map(|count| count - 1);
        Ok(())
    }

    /// Creates the store if it is missing, and returns whether it is intact.
    pub fn open_store(&self) -> bool {
        let mut image = self.0.lock();
        image.directories.insert(get_store_path());
        !image.is_store_damaged
    }

    pub fn list_paths(&self) -> Vec<String> {
        let image = self.0.lock();
        let paths = image.files.keys().cloned().chain(image.has_store().then(get_store_path));
        paths.map(|path| path.display().to_string()).collect()
    }

    pub fn damage_file(&self, path: &Path, damage: &FileDamage) {
        let image = &mut *self.0.lock();
        if path == get_store_path() {
            match damage {
                FileDamage::Delete => image.remove_store(),
                _ => image.is_store_damaged = true,
            }
            return;
        }
        let mut file = image.files.remove(path).unwrap_or_else(|| panic!("{} does not exist", path.display()));
        let file_length = file.contents.len();
        let wrap_offset = |offset: u64| offset as usize % file_length;
        match *damage {
            FileDamage::Delete => return,
            FileDamage::Revert(ref old) => match old.files.get(path) {
                Some(old_file) => file = old_file.clone(),
                None => return,
            },
            _ if file_length == 0 => {}
            FileDamage::FlipBit { bit_offset } => file.contents[wrap_offset(bit_offset / 8)] ^= 1 << (bit_offset % 8),
            FileDamage::ZeroBytes { offset, length } => {
                file.contents[wrap_offset(offset)..].iter_mut().take(length).for_each(|byte| *byte = 0);
            }
            FileDamage::FailReads { offset } => file.unreadable_offset = Some(wrap_offset(offset)),
            FileDamage::Truncate { offset } => file.contents.truncate(wrap_offset(offset)),
        }
        file.sync();
        image.files.insert(path.to_owned(), file);
    }

    fn check_free_space(&self, path: &Path) -> io::Result<()> {
        match self.0.lock().is_full && path.starts_with(DATA_DIRECTORY) {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok(()),
        }
    }

    pub fn discard_unsynced_writes(&self, rng: &mut StdRng) {
        let mut choose_surviving_count =
            |count: usize| if rng.random_bool(0.75) { 0 } else { rng.random_range(0..=count) };
        let image = &mut *self.0.lock();
        for file in image.files.values_mut() {
            let surviving_length = choose_surviving_count(file.contents.len().saturating_sub(file.synced_length));
            file.contents.truncate(file.synced_length + surviving_length);
            for (offset, bytes) in file.undo_records.drain(choose_surviving_count(file.undo_records.len())..).rev() {
                file.contents.resize(file.contents.len().max(offset + bytes.len()), 0);
                file.contents[offset..][..bytes.len()].copy_from_slice(&bytes);
            }
            file.sync();
        }
        let mut versions = std::mem::take(&mut image.unsynced_versions);
        versions.truncate(choose_surviving_count(versions.len()));
        image.keyspaces = versions.pop().unwrap_or_else(|| image.synced_keyspaces.clone());
        image.synced_keyspaces = image.keyspaces.clone();
    }

    fn update_file<T>(&self, path: &Path, update: impl FnOnce(&mut FileState) -> T) -> io::Result<T> {
        let mut image = self.0.lock();
        image.usage.operation_count += 1;
        image.files.get_mut(path).map(update).ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}
