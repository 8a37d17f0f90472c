//! Files. Every method blocks on the disk.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;

const TEMPORARY_SUFFIX: &str = ".partial";

/// The operations that differ between real and simulated disks.
pub(crate) trait FileSystem: Send + Sync {
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    fn list_files(&self, path: &Path) -> io::Result<Vec<String>>;
    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>>;
    fn write_file(&self, path: &Path, contents: &[u8]) -> io::Result<()>;
    fn remove_file(&self, path: &Path) -> io::Result<()>;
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
}

/// A directory on a real or simulated disk.
#[derive(Clone)]
pub struct Directory {
    pub(crate) file_system: Arc<dyn FileSystem>,
    pub(crate) path: PathBuf,
}

fn add_path<T>(path: &Path, operation: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    operation(path).map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
}

fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

impl Directory {
    /// Opens the real directory `path`, creating it if it is missing.
    pub fn open(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        add_path(&path, |path| OsFileSystem.create_directory(path))?;
        Ok(Self { file_system: Arc::new(OsFileSystem), path })
    }

    /// Opens the subdirectory `name`, creating it if it is missing.
    pub fn open_subdirectory(&self, name: &str) -> io::Result<Self> {
        let path = self.path.join(name);
        add_path(&path, |path| self.file_system.create_directory(path))?;
        Ok(Self { file_system: self.file_system.clone(), path })
    }

    /// Returns the names of the files, sorted.
    pub fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = add_path(&self.path, |path| self.file_system.list_files(path))?;
        names.retain(|name| !name.ends_with(TEMPORARY_SUFFIX));
        names.sort();
        Ok(names)
    }

    /// Returns the contents of the file `name`, or `None` if it does not exist.
    pub fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        allow_missing(add_path(&self.path.join(name), |path| self.file_system.read_file(path)))
    }

    /// Replaces the file `name` atomically and durably.
    pub fn write_file(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        add_path(&self.path.join(name), |path| self.file_system.write_file(path, contents))
    }

    /// Removes the file `name` durably, if it exists.
    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        allow_missing(add_path(&self.path.join(name), |path| self.file_system.remove_file(path))).map(drop)
    }

    /// Opens the file `name`. A missing file is created empty, with a durable directory entry.
    pub fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        add_path(&self.path.join(name), |path| self.file_system.open_file(path))
    }
}

struct OsFileSystem;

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

    fn open_file(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let file = fs::File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        if file.get_length()? == 0 {
            sync_parent(path)?;
        }
        Ok(Arc::new(file))
    }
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
        self.write_all_at(bytes, offset)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}
