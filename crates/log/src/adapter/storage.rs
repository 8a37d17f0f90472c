//! The blobs of the consensus library, as files named `<partition>.<blob name in hexadecimal>`.
//!
//! The archive of committed entries is in ordinary files. The vote journal and marshal's caches are synced several
//! times in each view, so each is a [`MemoryDirectory`]; they are separate so that a vote never waits for a block.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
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
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct BlobStore {
    directory: Directory,
    /// With the prefix of the partitions that each one holds.
    memory_directories: Vec<(&'static str, Arc<MemoryDirectory>)>,
}

impl BlobStore {
    pub fn open(runtime: &Runtime) -> io::Result<Self> {
        let directory = runtime.open_directory(LOG_DIRECTORY)?;
        let mut memory_directories = Vec::new();
        for prefix in [JOURNAL_PARTITION, MARSHAL_PARTITION_PREFIX] {
            memory_directories
                .push((prefix, MemoryDirectory::open(&directory, prefix, runtime.create_rng().random())?));
        }
        Ok(Self { directory, memory_directories })
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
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
            Some(memory) => memory.open_file(name)?,
            None => retry_while_refused(&runtime, open_on_disk).await?,
        };
        let length = file.get_length()?;
        Ok((Blob { runtime, file, is_in_memory: memory.is_some() }, length, *versions.end()))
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
    runtime: Runtime,
    file: Arc<dyn File>,
    is_in_memory: bool,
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
        retry_while_refused(&self.runtime, || std::future::ready(self.file.write_at(offset, bytes.as_ref()))).await?;
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        retry_while_refused(&self.runtime, || std::future::ready(self.file.set_length(length))).await
    }

    async fn sync(&self) -> Result<(), Error> {
        self.start_sync().await.await
    }

    async fn start_sync(&self) -> Handle<()> {
        let (runtime, file, is_in_memory) = (self.runtime.clone(), self.file.clone(), self.is_in_memory);
        Handle::from_future(retry_while_refused(&self.runtime, move || {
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
