//! The file system of a simulated disk.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;

use super::{Disk, FileState, SYNC_COUNT, get_store_path};
use crate::File;
use crate::file_system::FileSystem;

impl FileSystem for Disk {
    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.0.lock().directories.insert(path.to_owned());
        Ok(())
    }

    fn list_files(&self, directory: &Path) -> io::Result<Vec<String>> {
        let mut image = self.0.lock();
        let paths = image.files.keys().filter(|path| path.parent() == Some(directory));
        let names = Vec::from_iter(paths.filter_map(|path| Some(path.file_name()?.to_string_lossy().into_owned())));
        image.usage.operation_count += names.len() as u64;
        Ok(names)
    }

    fn contains_entry(&self, path: &Path) -> io::Result<bool> {
        let mut image = self.0.lock();
        image.usage.operation_count += 1;
        Ok(image.files.contains_key(path) || image.directories.contains(path))
    }

    fn get_file_length(&self, path: &Path) -> io::Result<u64> {
        self.update_file(path, |file| file.contents.len() as u64)
    }

    fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        let contents = self.update_file(path, |file| file.read_range(0..file.contents.len()).map(Vec::from))?;
        contents.inspect(|contents| self.0.lock().usage.read_bytes += contents.len() as u64)
    }

    fn write_file(&self, path: &Path, contents: &[u8]) -> io::Result<()> {
        self.check_free_space(path)?;
        self.count_write_step()?;
        let file = FileState { contents: contents.to_vec(), synced_length: contents.len(), ..FileState::default() };
        let mut image = self.0.lock();
        image.usage.written_bytes += contents.len() as u64;
        image.files.insert(path.to_owned(), file);
        drop(image);
        self.count_write_step()
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.count_write_step()?;
        self.0.lock().files.remove(path);
        Ok(())
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        let image = &mut *self.0.lock();
        image.files.retain(|file, _| !file.starts_with(path));
        image.directories.retain(|directory| !directory.starts_with(path));
        Ok(())
    }

    fn move_entry(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let image = &mut *self.0.lock();
        if source == get_store_path() {
            image.remove_store();
        }
        let move_path = |path: PathBuf| match path.strip_prefix(source) {
            Ok(suffix) => destination.iter().chain(suffix).collect(),
            Err(_) => path,
        };
        image.directories = std::mem::take(&mut image.directories).into_iter().map(move_path).collect();
        image.files =
            std::mem::take(&mut image.files).into_iter().map(|(path, file)| (move_path(path), file)).collect();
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
        self.disk.0.lock().usage.read_bytes += length as u64;
        self.disk.update_file(&self.path, |file| file.read_range(range).map(Bytes::copy_from_slice))?
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.check_free_space(&self.path)?;
        let result = self.disk.count_write_step();
        let bytes = if result.is_ok() { bytes } else { &bytes[..bytes.len() / 2] };
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        self.disk.0.lock().usage.written_bytes += bytes.len() as u64;
        self.disk.update_file(&self.path, |file| {
            file.prepare_change(start, end);
            file.contents.resize(end.max(file.contents.len()), 0);
            file.contents[start..end].copy_from_slice(bytes);
        })?;
        result
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.disk.count_write_step()?;
        self.disk.update_file(&self.path, |file| {
            file.prepare_change(length as usize, usize::MAX);
            file.contents.resize(length as usize, 0);
        })
    }

    fn sync(&self) -> io::Result<()> {
        SYNC_COUNT.set(SYNC_COUNT.get() + 1);
        self.disk.count_write_step()?;
        self.disk.update_file(&self.path, FileState::sync)?;
        self.disk.count_write_step()
    }
}
