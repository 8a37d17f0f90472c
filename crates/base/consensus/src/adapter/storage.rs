//! The blobs of the consensus library, as files named `<partition>.<blob name in hexadecimal>`.
//!
//! The library syncs the vote journal and marshal's caches several times in each view, so each is a [`MemoryDirectory`].
//! They are separate so that a vote never waits for a block. Only some syncs reach the disk: see [`SyncPolicy`].

use std::collections::BTreeSet;
use std::future::ready;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::hex;
use commonware_runtime::{BlobVersion, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage, WriteOptions};
use futures::FutureExt;
use interlane_runtime::{Directory, File, Runtime, is_resource_error};
use rand::Rng;

use super::memory_directory::MemoryDirectory;
use super::{Context, VoteQueue, write_ahead_log};

const JOURNAL_PARTITION: &str = "journal";
/// Precedes the number in the journal partitions of every epoch but the first.
const EPOCH_PARTITION_PREFIX: &str = "journal-epoch-";
pub(crate) const MARSHAL_PARTITION_PREFIX: &str = "marshal";
/// The log's subdirectory of the data directory. The suffix is the version of the stored format. The library's own blobs are
/// all unversioned.
pub const LOG_DIRECTORY: &str = "log-v1";
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Parts of the names of marshal's partitions that hold only certificates, or how far it has come.
const DEFERRED_PARTITION_FRAGMENTS: [&str; 3] = ["-notarizations-", "-finalizations-", "-application-metadata"];
/// A directory that nothing has synced for this long is synced in the background.
const IDLE_SYNC_INTERVAL: Duration = Duration::from_millis(200);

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
        let open_directory = |name| {
            let opened = MemoryDirectory::open(&directory, name, runtime.create_rng().random());
            opened.inspect(|opened| drop(runtime.spawn(sync_while_idle(runtime.clone(), opened.clone()))))
        };
        Ok(Self {
            journal: open_directory(JOURNAL_PARTITION)?,
            marshal: open_directory(MARSHAL_PARTITION_PREFIX)?,
            directory,
        })
    }

    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// Makes the vote journal durable. It blocks on the disk.
    pub fn sync_journal(&self) -> io::Result<()> {
        self.journal.sync()
    }

    /// Makes marshal's caches and its progress durable. It blocks on the disk.
    pub fn sync_marshal_files(&self) -> io::Result<()> {
        self.marshal.sync()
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

async fn sync_while_idle(runtime: Runtime, directory: Arc<MemoryDirectory>) {
    loop {
        runtime.sleep(IDLE_SYNC_INTERVAL).await;
        if !directory.take_recent_sync() {
            let directory = directory.clone();
            run_disk_job(&runtime, move || directory.sync()).await;
        }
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

/// Returns the value of `result`. After an error it waits for the restart that reopens the files.
pub(super) async fn require_success<T>(runtime: &Runtime, result: Result<T, impl std::fmt::Display>) -> T {
    match result.map_err(|error| format!("cannot store the log: {error}")) {
        Ok(value) => return value,
        Err(cause) => runtime.disk_health().report_fatal_write_error(cause),
    }
    std::future::pending().await
}

/// Runs `job` on another thread, with [`retry_while_refused`] and [`require_success`].
pub(super) async fn run_disk_job<T: Send + 'static>(
    runtime: &Runtime,
    job: impl Fn() -> io::Result<T> + Clone + Send + Sync + 'static,
) -> T {
    require_success(runtime, retry_while_refused(runtime, || runtime.run_blocking(job.clone())).await).await
}

/// What the library's sync of a blob waits for. Each directory keeps the order of its changes in a crash, so a sync
/// that returns early only makes that crash look like an earlier one.
enum SyncPolicy {
    /// The disk. A vote to finalize a block promises that the block is durable.
    Immediate,
    /// Nothing. The vote journal has the certificates too, and marshal repeats what it has forgotten.
    Deferred,
    /// Capacity in the queue that syncs the journal before a vote leaves.
    BeforeVotes(VoteQueue),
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
        let sync_policy = if partition.starts_with(JOURNAL_PARTITION) {
            SyncPolicy::BeforeVotes(self.vote_queue().clone())
        } else if DEFERRED_PARTITION_FRAGMENTS.iter().any(|fragment| partition.contains(fragment)) {
            SyncPolicy::Deferred
        } else {
            SyncPolicy::Immediate
        };
        Ok((Blob { runtime: self.runtime().clone(), file, sync_policy }, length, *versions.end()))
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
    sync_policy: SyncPolicy,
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
        match &self.sync_policy {
            SyncPolicy::Immediate => {}
            SyncPolicy::Deferred => return Handle::from_future(ready(Ok(()))),
            SyncPolicy::BeforeVotes(queue) => {
                let queue = queue.clone();
                return Handle::from_future(async move { queue.wait_for_capacity().map(Ok).await });
            }
        }
        let (runtime, file) = (self.runtime.clone(), self.file.clone());
        // A failed sync may be retried, because the directory is then written anew.
        Handle::from_future(retry_while_refused(&self.runtime, move || {
            let file = file.clone();
            runtime.run_blocking(move || file.sync())
        }))
    }
}
