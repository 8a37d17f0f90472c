//! The blobs of the consensus library, as files named `<partition>.<blob name in hexadecimal>`.
//!
//! The archive of committed entries is in ordinary files. The vote journal and marshal's caches are synced several
//! times in each view, so each is a [`MemoryDirectory`]; they are separate so that a vote never waits for a block.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use alloy_primitives::hex;
use commonware_runtime::{BlobVersion, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage, WriteOptions};
use interlane_runtime::{Directory, File, Runtime, is_resource_error};
use rand::Rng;

use super::Context;
use super::memory_directory::MemoryDirectory;

pub(crate) const JOURNAL_PARTITION: &str = "journal";
pub(crate) const MARSHAL_PARTITION_PREFIX: &str = "marshal";
/// The log's subdirectory of the data directory. The suffix is the version of the stored format. The library's own blobs are
/// all unversioned.
pub const LOG_DIRECTORY: &str = "log-v1";
/// Holds what the library's recovery has cut from the archives, until that proves to be a torn write.
const TRUNCATED_DIRECTORY: &str = "truncated";
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct BlobStore {
    directory: Directory,
    /// With the prefix of the partitions that each one holds.
    memory_directories: Vec<(&'static str, Arc<MemoryDirectory>)>,
    is_recovering: AtomicBool,
}

impl BlobStore {
    pub fn open(runtime: &Runtime) -> io::Result<Self> {
        let directory = runtime.open_directory(LOG_DIRECTORY)?;
        let mut memory_directories = Vec::new();
        for prefix in [JOURNAL_PARTITION, MARSHAL_PARTITION_PREFIX] {
            memory_directories
                .push((prefix, MemoryDirectory::open(&directory, prefix, runtime.create_rng().random())?));
        }
        Ok(Self { directory, memory_directories, is_recovering: true.into() })
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// Ends the recovery of the archives. If they are complete, what it has cut from them was never synced.
    pub fn finish_recovery(&self, is_complete: bool) -> io::Result<()> {
        self.is_recovering.store(false, Ordering::Relaxed);
        if is_complete { self.directory.remove_subdirectory(TRUNCATED_DIRECTORY) } else { Ok(()) }
    }

    /// Truncates or extends `file`, the archive's file `name`. The recovery cuts a section at its first corrupt entry,
    /// so the rest is kept in a file named by its offset: it may be the last copy.
    fn resize_archive_file(&self, name: &str, file: &dyn File, length: u64) -> io::Result<()> {
        let removed_length = file.get_length()?.saturating_sub(length) as usize;
        if removed_length > 0 && self.is_recovering.load(Ordering::Relaxed) {
            let directory = self.directory.open_subdirectory(TRUNCATED_DIRECTORY)?;
            directory.write_file(&format!("{name}.{length}"), &file.read_at(length, removed_length)?)?;
        }
        file.set_length(length)
    }

    fn find_memory_directory(&self, partition: &str) -> Option<&Arc<MemoryDirectory>> {
        self.memory_directories.iter().find(|(prefix, _)| partition.starts_with(prefix)).map(|(_, memory)| memory)
    }
}

pub(super) fn format_file_name(partition: &str, blob_name: &[u8]) -> String {
    format!("{partition}.{}", hex::encode(blob_name))
}

/// Starts `attempt` at once, and repeats it while the operating system refuses a resource, because the library
/// panics on any storage error.
pub(super) fn retry_while_refused<T, A, F>(
    runtime: &Runtime,
    attempt: A,
) -> impl Future<Output = Result<T, Error>> + use<T, A, F>
where
    A: Fn() -> F,
    F: Future<Output = io::Result<T>>,
{
    let (runtime, mut result) = (runtime.clone(), attempt());
    async move {
        loop {
            match result.await {
                Err(error) if is_resource_error(&error) => {
                    tracing::error!(%error, "consensus is paused until the resource is available");
                }
                result => return Ok(result?),
            }
            runtime.sleep(RETRY_DELAY).await;
            result = attempt();
        }
    }
}

fn open_durable_file(directory: &Directory, name: &str) -> io::Result<Arc<dyn File>> {
    let file = directory.open_file(name)?;
    // The library assumes that whatever it reads during recovery is durable.
    if file.get_length()? > 0 {
        file.sync().map_err(io::Error::other)?;
    }
    Ok(file)
}

impl Storage for Context {
    type Blob = Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Blob, u64, BlobVersion), Error> {
        let (runtime, name) = (self.runtime().clone(), format_file_name(partition, name));
        let open_on_disk = || {
            let (directory, name) = (self.blobs().directory.clone(), name.clone());
            runtime.run_blocking(move || open_durable_file(&directory, &name))
        };
        let memory = self.blobs().find_memory_directory(partition);
        let file = match memory {
            Some(memory) => memory.open_file(name.clone())?,
            None => retry_while_refused(&runtime, open_on_disk).await?,
        };
        let length = file.get_length()?;
        Ok((
            Blob { context: self.clone(), file, archive_file_name: memory.is_none().then_some(name) },
            length,
            *versions.end(),
        ))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let names = match name {
            Some(name) => vec![name.to_vec()],
            None => self.scan(partition).await?,
        };
        for name in names {
            let (directory, name) = (self.blobs().directory.clone(), format_file_name(partition, &name));
            match self.blobs().find_memory_directory(partition) {
                Some(memory) => memory.remove_file(&name)?,
                None => {
                    let remove_file = || {
                        let (directory, name) = (directory.clone(), name.clone());
                        self.runtime().run_blocking(move || directory.remove_file(&name))
                    };
                    retry_while_refused(self.runtime(), remove_file).await?
                }
            }
        }
        Ok(())
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let prefix = format_file_name(partition, &[]);
        let files = match self.blobs().find_memory_directory(partition) {
            Some(memory) => memory.list_files(),
            None => {
                retry_while_refused(self.runtime(), || std::future::ready(self.blobs().directory.list_files())).await?
            }
        };
        Ok(files.iter().filter_map(|file| hex::decode(file.strip_prefix(&prefix)?).ok()).collect())
    }
}

pub(crate) struct Blob {
    context: Context,
    file: Arc<dyn File>,
    /// `None` for a file in memory.
    archive_file_name: Option<String>,
}

impl commonware_runtime::Blob for Blob {
    /// The library's one caller passes a single buffer to save an allocation, and uses whichever is returned.
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        _buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.read_at(offset, length, options).await
    }

    async fn read_at(&self, offset: u64, length: usize, _options: ReadOptions) -> Result<IoBufsMut, Error> {
        match self.file.read_at(offset, length) {
            Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => Err(Error::BlobInsufficientLength),
            result => Ok(Vec::from(result?).into()),
        }
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        let bytes = buffers.into().coalesce();
        retry_while_refused(self.context.runtime(), || std::future::ready(self.file.write_at(offset, bytes.as_ref())))
            .await?;
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        let resize_file = || match &self.archive_file_name {
            Some(name) => self.context.blobs().resize_archive_file(name, &*self.file, length),
            None => self.file.set_length(length),
        };
        retry_while_refused(self.context.runtime(), || std::future::ready(resize_file())).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.start_sync().await.await
    }

    async fn start_sync(&self) -> Handle<()> {
        let (runtime, file, is_in_memory) =
            (self.context.runtime().clone(), self.file.clone(), self.archive_file_name.is_none());
        Handle::from_future(retry_while_refused(self.context.runtime(), move || {
            let (file, health) = (file.clone(), runtime.disk_health().clone());
            let sync = runtime.run_blocking(move || file.sync());
            async move {
                match sync.await {
                    // The kernel may discard dirty pages after a failed sync, so only a file that is written anew may
                    // retry.
                    Err(error) if !is_in_memory => {
                        health.report_fatal_write_error(format!("cannot sync {error}"));
                        std::future::pending().await
                    }
                    result => result,
                }
            }
        }))
    }
}
