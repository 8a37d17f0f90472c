//! Bounded reads and durable writes of the objects at one location.

use std::fs::Permissions;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;

use futures::TryStreamExt;
use interlane_primitives::Bytes;
use interlane_runtime::{Directory, FileAdvice, Runtime};
use object_store::{GetOptions, GetRange, GetResultPayload, ObjectStore};

use crate::error::describe_malformed;
use crate::{ArchiveError, Location, LocationError, SegmentError};

#[derive(Clone)]
pub(crate) struct ObjectStorage {
    runtime: Runtime,
    location: Arc<Location>,
    store: Arc<dyn ObjectStore>,
}

impl ObjectStorage {
    pub fn open(runtime: &Runtime, location: &Location) -> Result<Self, LocationError> {
        Ok(Self { runtime: runtime.clone(), location: location.clone().into(), store: location.open_store()? })
    }

    pub fn describe_object(&self, name: &str) -> String {
        format!("object {name} of the archive {}", self.location)
    }

    pub fn describe_invalid(&self, name: &str, cause: SegmentError) -> ArchiveError {
        ArchiveError::Invalid { object: self.describe_object(name), cause }
    }

    fn describe_unavailable(&self, name: &str, cause: impl ToString) -> ArchiveError {
        ArchiveError::Unavailable { object: self.describe_object(name), cause: cause.to_string() }
    }

    fn convert_error(&self, name: &str, error: object_store::Error) -> ArchiveError {
        match error {
            object_store::Error::NotFound { .. } => ArchiveError::Missing { object: self.describe_object(name) },
            error => self.describe_unavailable(name, error),
        }
    }

    /// Returns the whole object `name`, which is invalid if it exceeds `max_length`.
    pub async fn read_object(&self, name: &str, max_length: u64) -> Result<Bytes, ArchiveError> {
        self.read_bytes(name, None, max_length).await.map_err(|error| self.convert_error(name, error))?.ok_or_else(
            || self.describe_invalid(name, describe_malformed(format!("its length exceeds {max_length} bytes"))),
        )
    }

    /// Returns exactly the bytes in `range`, which is not empty, of the object `name`.
    pub async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, ArchiveError> {
        let (length, end) = (range.end - range.start, range.end);
        match self.read_bytes(name, Some(range.into()), length).await {
            Ok(Some(bytes)) if bytes.len() as u64 == length => return Ok(bytes),
            Ok(_) => {}
            // Stores report a range that starts beyond the end like an outage.
            Err(error) if !self.store.head(&name.into()).await.is_ok_and(|metadata| metadata.size < end) => {
                return Err(self.convert_error(name, error));
            }
            Err(_) => {}
        }
        Err(self.describe_invalid(name, describe_malformed(format!("it ends before byte {end}"))))
    }

    /// Returns `None` for more than `max_length` bytes, whatever length the store has announced.
    async fn read_bytes(
        &self,
        name: &str,
        range: Option<GetRange>,
        max_length: u64,
    ) -> object_store::Result<Option<Bytes>> {
        let result = self.store.get_opts(&name.into(), GetOptions { range, ..GetOptions::default() }).await?;
        if result.range.end.saturating_sub(result.range.start) > max_length {
            return Ok(None);
        }
        let GetResultPayload::Stream(mut chunks) = result.payload else { return result.bytes().await.map(Some) };
        let mut bytes = Vec::new();
        while let Some(chunk) = chunks.try_next().await? {
            if (bytes.len() + chunk.len()) as u64 > max_length {
                return Ok(None);
            }
            bytes.extend_from_slice(&chunk);
        }
        Ok(Some(bytes.into()))
    }

    /// Replaces the object `name` atomically and durably.
    pub async fn write_object(&self, name: &str, bytes: Bytes) -> Result<(), ArchiveError> {
        let Some(root) = self.location.get_directory() else {
            let result = self.store.put(&name.into(), bytes.into()).await;
            return result.map(drop).map_err(|error| self.describe_unavailable(name, error));
        };
        // `object_store` renames a file that it has not synced, so a power loss could destroy both versions.
        let path = root.join(name);
        let result = self.runtime.run_blocking(move || replace_file(&path, &bytes)).await;
        result.map_err(|error| self.describe_unavailable(name, error))?;
        self.sync_object(name).await
    }

    /// Makes the existing object `name` durable. `object_store` does not sync the files of a directory.
    pub async fn sync_object(&self, name: &str) -> Result<(), ArchiveError> {
        let (Some(root), relative_path) = (self.location.get_directory().cloned(), name.to_owned()) else {
            return Ok(());
        };
        let result = self.runtime.run_blocking(move || sync_file(&root, &relative_path)).await;
        result.map_err(|error| self.describe_unavailable(name, error))
    }
}

/// Writes and syncs a temporary file, and renames it to `path`.
fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let directory = path.parent().unwrap_or(path);
    std::fs::create_dir_all(directory)?;
    // Other users read an archive, so only the umask restricts the file.
    let mut file = tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(directory)?;
    file.write_all(bytes)?;
    file.as_file().sync_data()?;
    file.persist(path)?;
    Ok(())
}

/// Syncs a file and its directories, and drops its cached pages, so that the next read comes from the device.
fn sync_file(root: &Path, relative_path: &str) -> io::Result<()> {
    for ancestor in Path::new(relative_path).ancestors() {
        std::fs::File::open(root.join(ancestor))?.sync_all()?;
    }
    let file = Directory::open(root)?.open_file(relative_path)?;
    file.advise(0..file.get_length()?, FileAdvice::DontNeed);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replaced_file_has_the_usual_permissions_and_no_temporary_copy() -> io::Result<()> {
        let root = tempfile::tempdir()?;
        let (path, plain_path) = (root.path().join("v1/segments/1"), root.path().join("plain"));
        std::fs::write(&plain_path, b"")?;
        [&b"first"[..], b"next"].into_iter().try_for_each(|bytes| replace_file(&path, bytes))?;
        assert_eq!(std::fs::read(&path)?, b"next");
        assert_eq!(path.metadata()?.permissions(), plain_path.metadata()?.permissions());
        assert_eq!(root.path().join("v1/segments").read_dir()?.count(), 1);
        Ok(())
    }
}
