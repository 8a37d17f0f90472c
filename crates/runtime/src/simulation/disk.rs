//! An in-memory disk that tracks which writes are synced.

use std::{
    collections::BTreeMap,
    io,
    ops::{Bound, RangeBounds},
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use imbl::OrdMap;
use parking_lot::Mutex;
use rand::{Rng, rngs::StdRng};

use crate::{Directory, Entries, File, Store, WriteBatch, directory::FileSystem, handle::Storage, store::Backend};

const DATA_DIRECTORY: &str = "data";
const KEY_DIRECTORY: &str = "key";
/// The number of unsynced store versions that a power loss chooses from.
const MAX_UNSYNCED_VERSION_COUNT: usize = 8;

type Keyspaces = OrdMap<String, OrdMap<Bytes, Bytes>>;

#[derive(Clone, Default)]
struct FileState {
    contents: Vec<u8>,
    synced_length: usize,
    /// The offset and previous bytes of each change below `synced_length` since the last sync.
    undo_records: Vec<(usize, Vec<u8>)>,
}

impl FileState {
    fn prepare_change(&mut self, start: usize, end: usize) {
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
    keyspaces: Keyspaces,
    synced_keyspaces: Keyspaces,
    unsynced_versions: Vec<Keyspaces>,
    is_full: bool,
}

#[derive(Clone, Default)]
pub(crate) struct Disk(Arc<Mutex<DiskImage>>);

impl Disk {
    pub fn open_storage(&self) -> Storage {
        let open_directory = |path: &str| Directory { file_system: Arc::new(self.clone()), path: path.into() };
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

    pub fn set_full(&self, is_full: bool) {
        self.0.lock().is_full = is_full;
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

    pub fn commit(&self, batch: WriteBatch) -> io::Result<()> {
        self.check_free_space(Path::new(DATA_DIRECTORY))?;
        let image = &mut *self.0.lock();
        for (keyspace, writes) in batch.writes {
            let entries = image.keyspaces.entry(keyspace.name().to_owned()).or_default();
            for (key, value) in writes {
                assert!(!key.is_empty(), "key in keyspace {} is empty", keyspace.name());
                match value {
                    Some(value) => entries.insert(Bytes::copy_from_slice(&key), Bytes::copy_from_slice(&value)),
                    None => entries.remove(&key[..]),
                };
            }
        }
        if image.unsynced_versions.len() < MAX_UNSYNCED_VERSION_COUNT {
            image.unsynced_versions.push(image.keyspaces.clone());
        }
        Ok(())
    }

    pub fn sync_store(&self) {
        let image = &mut *self.0.lock();
        image.synced_keyspaces = image.keyspaces.clone();
        image.unsynced_versions.clear();
    }

    pub fn get_value(&self, keyspace: &str, key: &[u8]) -> Option<Bytes> {
        self.0.lock().keyspaces.get(keyspace)?.get(key).cloned()
    }

    pub fn scan_range(&self, keyspace: &str, bounds: (Bound<&[u8]>, Bound<&[u8]>)) -> Entries {
        let entries = self.0.lock().keyspaces.get(keyspace).cloned().unwrap_or_default();
        let entries: Vec<_> = entries
            .range::<_, [u8]>((bounds.0, Bound::Unbounded))
            .take_while(|(key, _)| RangeBounds::<[u8]>::contains(&bounds, &key[..]))
            .map(|(key, value)| Ok((key.clone(), value.clone())))
            .collect();
        Box::new(entries.into_iter())
    }

    fn update_file<T>(&self, path: &Path, update: impl FnOnce(&mut FileState) -> T) -> io::Result<T> {
        self.0.lock().files.get_mut(path).map(update).ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

impl FileSystem for Disk {
    fn create_directory(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn list_files(&self, directory: &Path) -> io::Result<Vec<String>> {
        let image = self.0.lock();
        let paths = image.files.keys().filter(|path| path.parent() == Some(directory));
        Ok(paths.filter_map(|path| Some(path.file_name()?.to_string_lossy().into_owned())).collect())
    }

    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        self.update_file(path, |file| file.contents.clone())
    }

    fn write_file(&self, path: &Path, contents: &[u8]) -> io::Result<()> {
        self.check_free_space(path)?;
        let file = FileState { contents: contents.to_vec(), synced_length: contents.len(), undo_records: Vec::new() };
        self.0.lock().files.insert(path.to_owned(), file);
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.0.lock().files.remove(path);
        Ok(())
    }

    fn open_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.0.lock().files.entry(path.to_owned()).or_default();
        Ok(Arc::new(SimulatedFile { disk: self.clone(), path: path.to_owned() }))
    }
}

struct SimulatedFile {
    disk: Disk,
    path: PathBuf,
}

impl File for SimulatedFile {
    fn get_length(&self) -> io::Result<u64> {
        self.disk.update_file(&self.path, |file| file.contents.len() as u64)
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let range = offset as usize..offset as usize + length;
        let bytes = self.disk.update_file(&self.path, |file| file.contents.get(range).map(Bytes::copy_from_slice))?;
        bytes.ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.check_free_space(&self.path)?;
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        self.disk.update_file(&self.path, |file| {
            file.prepare_change(start, end);
            file.contents.resize(end.max(file.contents.len()), 0);
            file.contents[start..end].copy_from_slice(bytes);
        })
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.disk.update_file(&self.path, |file| {
            file.prepare_change(length as usize, usize::MAX);
            file.contents.resize(length as usize, 0);
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.update_file(&self.path, FileState::sync)
    }
}
