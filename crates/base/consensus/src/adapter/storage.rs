//! The blobs of the consensus library, as files named `<partition>.<blob name in hexadecimal>`.
//!
//! The vote journal and marshal's caches are synced several times in each view, so each is a [`MemoryDirectory`]. They
//! are separate so that a vote never waits for a block.

use std::collections::BTreeSet;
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
use super::write_ahead_log;

const JOURNAL_PARTITION: &str = "journal";
/// Precedes the number in the journal partitions of every epoch but the first.
const EPOCH_PARTITION_PREFIX: &str = "journal-epoch-";
pub(crate) const MARSHAL_PARTITION_PREFIX: &str = "marshal";
/// The log's subdirectory of the data directory. The suffix is the version of the stored format. The library's own blobs are
/// all unversioned.
pub const LOG_DIRECTORY: &str = "log-v1";
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Returns the partition of the vote journal of `epoch`.
pub(crate) fn format_journal_partition(epoch: u64) -> String {
    if epoch == 0 { JOURNAL_PARTITION.into() } else { format!("{EPOCH_PARTITION_PREFIX}{epoch}") }
}

/// Returns the epoch to which the journal's file `name` belongs.
fn parse_journal_epoch(name: &str) -> u64 {
    let number = name.strip_prefix(EPOCH_PARTITION_PREFIX).and_then(|rest| rest.split(['-', '.']).next());
    number.and_then(|number| number.parse().ok()).unwrap_or(0)
}

#[derive(Clone)]
pub(crate) struct BlobStore {
    directory: Directory,
    journal: Arc<MemoryDirectory>,
    marshal: Arc<MemoryDirectory>,
}

impl BlobStore {
    pub fn open(runtime: &Runtime) -> io::Result<Self> {
        let directory = runtime.open_directory(LOG_DIRECTORY)?;
        let open_directory = |name| MemoryDirectory::open(&directory, name, runtime.create_rng().random());
        Ok(Self {
            journal: open_directory(JOURNAL_PARTITION)?,
            marshal: open_directory(MARSHAL_PARTITION_PREFIX)?,
            directory,
        })
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// Opens a file that each sync of the vote journal makes durable, as does a sync of any other such file.
    pub fn open_journal_file(&self, epoch: u64, partition_suffix: &str, name: &[u8]) -> io::Result<Arc<dyn File>> {
        let partition = format!("{}-{partition_suffix}", format_journal_partition(epoch));
        self.journal.open_file(format_file_name(&partition, name))
    }

    /// Returns the epochs that have files in the journal, in increasing order.
    pub fn list_journal_epochs(&self) -> BTreeSet<u64> {
        self.journal.list_files().iter().map(|name| parse_journal_epoch(name)).collect()
    }

    /// Removes the journal's files of each epoch that `is_ended` selects.
    pub fn remove_journals(&self, is_ended: impl Fn(u64) -> bool) {
        for name in self.journal.list_files().iter().filter(|name| is_ended(parse_journal_epoch(name))) {
            self.journal.remove_file(name).expect("a removal is recorded in memory");
        }
    }

    fn get_directory(&self, partition: &str) -> &Arc<MemoryDirectory> {
        if partition.starts_with(JOURNAL_PARTITION) { &self.journal } else { &self.marshal }
    }
}

/// Moves the log from `data_directory` to `destination`. After a crash the call may be repeated.
///
/// The vote journal stays, so that the validator can vote as soon as it has the entries.
pub fn set_log_aside(data_directory: &Directory, destination: &Directory) -> io::Result<()> {
    if !destination.contains_entry(LOG_DIRECTORY)? {
        data_directory.move_entry(LOG_DIRECTORY, destination, LOG_DIRECTORY)?;
    }
    let (old, new) = (destination.open_subdirectory(LOG_DIRECTORY)?, data_directory.open_subdirectory(LOG_DIRECTORY)?);
    write_ahead_log::list_file_names(JOURNAL_PARTITION).iter().try_for_each(|name| old.move_entry(name, &new, name))
}

fn format_file_name(partition: &str, blob_name: &[u8]) -> String {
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

impl Storage for Context {
    type Blob = Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Blob, u64, BlobVersion), Error> {
        let file = self.blobs().get_directory(partition).open_file(format_file_name(partition, name))?;
        let length = file.get_length()?;
        Ok((Blob { runtime: self.runtime().clone(), file }, length, *versions.end()))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        let names = match name {
            Some(name) => vec![name.to_vec()],
            None => self.scan(partition).await.unwrap_or_default(),
        };
        for name in names {
            self.blobs().get_directory(partition).remove_file(&format_file_name(partition, &name))?;
        }
        Ok(())
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        let prefix = format_file_name(partition, &[]);
        let files = self.blobs().get_directory(partition).list_files();
        let names = Vec::from_iter(files.iter().filter_map(|file| hex::decode(file.strip_prefix(&prefix)?).ok()));
        // Marshal would otherwise create a cache for each epoch that it has skipped.
        if names.is_empty() { Err(Error::PartitionMissing(partition.into())) } else { Ok(names) }
    }
}

pub(crate) struct Blob {
    runtime: Runtime,
    file: Arc<dyn File>,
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
        self.file.write_at(offset, buffers.into().coalesce().as_ref())?;
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        Ok(self.file.set_length(length)?)
    }

    async fn sync(&self) -> Result<(), Error> {
        self.start_sync().await.await
    }

    async fn start_sync(&self) -> Handle<()> {
        let (runtime, file) = (self.runtime.clone(), self.file.clone());
        // A failed sync may be retried, because the directory is then written anew.
        Handle::from_future(retry_while_refused(&self.runtime, move || {
            let file = file.clone();
            runtime.run_blocking(move || file.sync())
        }))
    }
}
