//! Files, whose errors name the path and reach the process's [`DiskHealth`]. Every method blocks on the disk.

use std::{
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    Damage, DiskHealth, File, FileAdvice, decode_with_checksum, encode_with_checksum,
    file_system::{FileSystem, OsFileSystem, TEMPORARY_SUFFIX},
    health::is_device_error,
    is_resource_error,
};

const MANIFEST_SUFFIX: &str = ".manifest";

/// A directory on a real or simulated disk.
#[derive(Clone)]
pub struct Directory {
    file_system: Arc<dyn FileSystem>,
    location: Location,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Access {
    Read,
    Write,
}

/// A path, and the receiver of its errors.
#[derive(Clone)]
struct Location {
    path: PathBuf,
    health: DiskHealth,
    reports_damage: bool,
}

impl Location {
    fn join(&self, name: &str) -> Self {
        Self { path: self.path.join(name), health: self.health.clone(), reports_damage: self.reports_damage }
    }

    fn report_damage(&self, cause: impl ToString) -> io::Error {
        if self.reports_damage {
            return self.health.report_damage(&self.path, cause);
        }
        io::Error::new(io::ErrorKind::InvalidData, Damage { path: self.path.clone(), cause: cause.to_string() })
    }

    fn run_operation<T>(&self, access: Access, operation: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        operation(&self.path).map_err(|error| {
            if is_device_error(&error) && access == Access::Read {
                self.report_damage(error)
            } else if is_device_error(&error) || is_resource_error(&error) {
                self.health.report_resource_error(&self.path, &error)
            } else {
                io::Error::new(error.kind(), format!("{}: {error}", self.path.display()))
            }
        })
    }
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
        Self::open_on(Arc::new(OsFileSystem), std::path::absolute(path)?, DiskHealth::default())
    }

    pub(crate) fn open_on(file_system: Arc<dyn FileSystem>, path: PathBuf, health: DiskHealth) -> io::Result<Self> {
        let location = Location { path, health, reports_damage: true };
        location.run_operation(Access::Write, |path| file_system.create_directory(path))?;
        Ok(Self { file_system, location })
    }

    /// Opens the subdirectory `name`, creating it if it is missing.
    pub fn open_subdirectory(&self, name: &str) -> io::Result<Self> {
        let location = self.location.join(name);
        location.run_operation(Access::Write, |path| self.file_system.create_directory(path))?;
        Ok(Self { file_system: self.file_system.clone(), location })
    }

    /// Returns this directory for an owner that replaces damaged files itself, so that the node is not rebuilt for them.
    pub fn without_damage_reports(mut self) -> Self {
        self.location.reports_damage = false;
        self
    }

    /// Returns the absolute path, or a relative one in simulation.
    pub fn path(&self) -> &Path {
        &self.location.path
    }

    pub(crate) fn health(&self) -> &DiskHealth {
        &self.location.health
    }

    /// Reports that the file `name` lacks what was synced to it, and returns that as an error of the kind `InvalidData`.
    pub fn report_damage(&self, name: &str, cause: impl ToString) -> io::Error {
        self.location.join(name).report_damage(cause)
    }

    /// Returns the names of the files, sorted, without manifests.
    pub fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = self.location.run_operation(Access::Read, |path| self.file_system.list_files(path))?;
        names.retain(|name| !name.ends_with(TEMPORARY_SUFFIX) && !name.ends_with(MANIFEST_SUFFIX));
        names.sort();
        Ok(names)
    }

    /// Returns whether the file or subdirectory `name` exists.
    pub fn contains_entry(&self, name: &str) -> io::Result<bool> {
        self.location.join(name).run_operation(Access::Read, |path| self.file_system.contains_entry(path))
    }

    /// Returns the length of the file `name`, or `None` if it does not exist.
    pub fn find_file_length(&self, name: &str) -> io::Result<Option<u64>> {
        allow_missing(
            self.location.join(name).run_operation(Access::Read, |path| self.file_system.get_file_length(path)),
        )
    }

    /// Returns the contents of the file `name`, or `None` if it does not exist.
    pub fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        allow_missing(self.location.join(name).run_operation(Access::Read, |path| self.file_system.read_file(path)))
    }

    /// Like [`Self::read_file`], for a file that its owner writes again. An unreadable one counts as missing.
    pub fn read_replaceable_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        match self.clone().without_damage_reports().read_file(name) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(%error, "ignoring an unreadable file");
                Ok(None)
            }
            result => result,
        }
    }

    /// Replaces the file `name` atomically and durably.
    pub fn write_file(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        self.location.join(name).run_operation(Access::Write, |path| self.file_system.write_file(path, contents))
    }

    /// Returns the manifest `name`, a record of what the directory must hold. A damaged one counts as missing, because
    /// it says nothing about the other files.
    pub fn read_manifest<T: BorshDeserialize>(&self, name: &str) -> io::Result<Option<T>> {
        let Some(bytes) = self.read_replaceable_file(&format!("{name}{MANIFEST_SUFFIX}"))? else { return Ok(None) };
        let manifest = decode_with_checksum(&bytes);
        if manifest.is_none() {
            tracing::warn!(directory = %self.path().display(), name, "ignoring a corrupt manifest");
        }
        Ok(manifest)
    }

    /// Replaces the manifest `name` atomically and durably.
    pub fn write_manifest(&self, name: &str, manifest: &impl BorshSerialize) -> io::Result<()> {
        self.write_file(&format!("{name}{MANIFEST_SUFFIX}"), &encode_with_checksum(manifest))
    }

    /// Removes the manifest `name` durably, if it exists.
    pub fn remove_manifest(&self, name: &str) -> io::Result<()> {
        let file_name = format!("{name}{MANIFEST_SUFFIX}");
        if self.contains_entry(&file_name)? { self.remove_file(&file_name) } else { Ok(()) }
    }

    /// Removes the file `name` durably, if it exists.
    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        self.change_existing_entry(name, |path| self.file_system.remove_file(path))
    }

    /// Removes the subdirectory `name` with all that it holds, if it exists.
    pub fn remove_subdirectory(&self, name: &str) -> io::Result<()> {
        self.change_existing_entry(name, |path| self.file_system.remove_directory(path))
    }

    /// Moves the file or subdirectory `name` durably to `new_name` in `destination`, if it exists.
    pub fn move_entry(&self, name: &str, destination: &Self, new_name: &str) -> io::Result<()> {
        self.change_existing_entry(name, |path| self.file_system.move_entry(path, &destination.path().join(new_name)))
    }

    fn change_existing_entry(&self, name: &str, change: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        allow_missing(self.location.join(name).run_operation(Access::Write, change)).map(drop)
    }

    /// Opens the file `name`. A missing file is created empty, with a durable directory entry.
    pub fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let location = self.location.join(name);
        let file = location.run_operation(Access::Write, |path| self.file_system.open_file(path))?;
        Ok(Arc::new(ReportingFile { file, location }))
    }
}

struct ReportingFile {
    file: Arc<dyn File>,
    location: Location,
}

impl File for ReportingFile {
    fn get_length(&self) -> io::Result<u64> {
        self.location.run_operation(Access::Read, |_| self.file.get_length())
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.location.run_operation(Access::Read, |_| self.file.read_at(offset, length))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.location.run_operation(Access::Write, |_| self.file.write_at(offset, bytes))
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.location.run_operation(Access::Write, |_| self.file.set_length(length))
    }

    fn sync(&self) -> io::Result<()> {
        self.location.run_operation(Access::Write, |_| self.file.sync())
    }

    fn advise(&self, range: Range<u64>, advice: FileAdvice) {
        self.file.advise(range, advice);
    }
}
