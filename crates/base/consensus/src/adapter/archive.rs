//! Marshal's archives of committed entries and certificates, on the [`EntryStore`].
//!
//! Marshal panics on any error, and on a missing value at the boundary of a range that it has just been told of.

use std::convert::Infallible;
use std::future::ready;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use commonware_consensus::Heightable;
use commonware_consensus::marshal::store::{Blocks, Certificates};
use commonware_consensus::types::Height;
use commonware_cryptography::sha256::Digest;
use commonware_runtime::Handle;
use commonware_storage::archive::Identifier;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use interlane_runtime::{Instant, Runtime};
use parking_lot::Mutex;

use super::storage::{BlobStore, require_success, retry_while_refused, run_disk_job};
use crate::catch_up::MARSHAL_FETCH_DISTANCE;
use crate::certificate::{Finalization, Scheme};
use crate::entry::Entry;
use crate::progress::ConsensusProgress;
use crate::store::{Archive, ArchivedValue, EntryStore, IndexSet};

/// The entries of this long share one sync. No reader waits for it, and marshal's cache holds them until then.
const SYNC_DELAY: Duration = Duration::from_millis(250);

/// When a sync begins, and its completion.
type ScheduledSync = (Instant, Shared<BoxFuture<'static, ()>>);

#[derive(Clone)]
pub(crate) struct MarshalArchive {
    pub runtime: Runtime,
    pub store: Arc<EntryStore>,
    pub blobs: BlobStore,
    pub progress: Arc<ConsensusProgress>,
    pub keeps_all_entries: bool,
    pub scheduled_sync: Arc<Mutex<Option<ScheduledSync>>>,
}

/// Returns the index that `select_index` chooses, after leaving out each choice whose value proves damaged.
fn find_intact_index<V: ArchivedValue>(
    archive: &Archive<V>,
    select_index: impl Fn(&IndexSet) -> Option<u64>,
) -> Option<u64> {
    loop {
        let index = select_index(&archive.lock_indexes())?;
        if !matches!(archive.read_value(index), Ok(None)) {
            return Some(index);
        }
    }
}

impl MarshalArchive {
    async fn run_operation<T>(&self, operation: impl Fn() -> io::Result<T>) -> T {
        require_success(&self.runtime, retry_while_refused(&self.runtime, || ready(operation())).await).await
    }

    async fn read_value<V: ArchivedValue>(&self, archive: &Archive<V>, id: Identifier<'_, Digest>) -> Option<V> {
        self.run_operation(|| match id {
            Identifier::Index(index) => archive.read_value(index),
            Identifier::Key(digest) => archive.find_value(digest),
        })
        .await
    }

    async fn sync_archives(&self) {
        let store = self.store.clone();
        require_success(&self.runtime, self.runtime.run_blocking(move || store.sync()).await).await;
    }

    /// Returns the handle of a sync of both archives that begins within [`SYNC_DELAY`].
    fn schedule_sync(&self) -> Handle<()> {
        let (now, mut scheduled_sync) = (self.runtime.now(), self.scheduled_sync.lock());
        scheduled_sync.take_if(|(start_at, _)| *start_at <= now);
        let (_, sync) = scheduled_sync.get_or_insert_with(|| {
            let archive = Self { scheduled_sync: Arc::default(), ..self.clone() };
            let sync = async move {
                archive.runtime.sleep_until(now + SYNC_DELAY).await;
                archive.sync_archives().await;
            };
            (now + SYNC_DELAY, sync.boxed().shared())
        });
        Handle::from_future(sync.clone().map(Ok))
    }

    async fn prune_archive<V: ArchivedValue>(&self, select_archive: fn(&EntryStore) -> &Archive<V>, index: u64) {
        self.store.raise_pruned_index(index);
        let (store, blobs, keeps_all_entries) = (self.store.clone(), self.blobs.clone(), self.keeps_all_entries);
        let prune = move || {
            // After a crash, marshal must not continue from an entry that is gone.
            blobs.sync_marshal_files()?;
            store.write_pruned_index()?;
            if keeps_all_entries { Ok(()) } else { select_archive(&store).remove_sections_below(index) }
        };
        run_disk_job(&self.runtime, prune).await
    }
}

impl Blocks for MarshalArchive {
    type Block = Arc<Entry>;
    type Error = Infallible;

    async fn put(self, _digest: Digest, entry: &Arc<Entry>) -> Result<Self, Infallible> {
        self.run_operation(|| self.store.entries.insert_value(entry.height().get(), entry)).await;
        self.progress.observe_stored_header(&entry.block.header);
        // Marshal reports an entry below its tip only after the sync.
        self.progress.tip_index.send_modify(|_| {});
        Ok(self)
    }

    async fn sync(self) -> Result<Self, Infallible> {
        self.sync_archives().await;
        Ok(self)
    }

    async fn start_sync(self) -> Result<(Self, Handle<()>), Infallible> {
        let handle = self.schedule_sync();
        Ok((self, handle))
    }

    async fn get(&self, id: Identifier<'_, Digest>) -> Result<Option<Arc<Entry>>, Infallible> {
        Ok(self.read_value(&self.store.entries, id).await.map(Arc::new))
    }

    async fn prune(self, min: Height) -> Result<Self, Infallible> {
        self.prune_archive(|store| &store.entries, min.get()).await;
        Ok(self)
    }

    fn missing_items(&self, start: Height, max: usize) -> Vec<Height> {
        let last_index = self.store.entries.lock_indexes().last_index().unwrap_or(0);
        let first_index = start.get().max(last_index.saturating_sub(MARSHAL_FETCH_DISTANCE));
        self.store.entries.iter_gaps(first_index..=last_index).flatten().take(max).map(Height::new).collect()
    }

    fn next_gap(&self, value: Height) -> (Option<Height>, Option<Height>) {
        let next_start = find_intact_index(&self.store.entries, |indexes| indexes.find_next_gap(value.get()).1);
        let (current_end, _) = self.store.entries.lock_indexes().find_next_gap(value.get());
        (current_end.map(Height::new), next_start.map(Height::new))
    }

    fn last_index(&self) -> Option<Height> {
        self.store.entries.lock_indexes().last_index().map(Height::new)
    }
}

impl Certificates for MarshalArchive {
    type BlockDigest = Digest;
    type Commitment = Digest;
    type Scheme = Scheme;
    type Error = Infallible;

    async fn put(self, height: Height, _digest: Digest, finalization: &Finalization) -> Result<Self, Infallible> {
        self.run_operation(|| self.store.certificates.insert_value(height.get(), finalization)).await;
        Ok(self)
    }

    async fn sync(self) -> Result<Self, Infallible> {
        self.sync_archives().await;
        Ok(self)
    }

    async fn start_sync(self) -> Result<(Self, Handle<()>), Infallible> {
        let handle = self.schedule_sync();
        Ok((self, handle))
    }

    async fn get(&self, id: Identifier<'_, Digest>) -> Result<Option<Finalization>, Infallible> {
        Ok(self.read_value(&self.store.certificates, id).await)
    }

    async fn has(&self, height: Height) -> Result<bool, Infallible> {
        Ok(self.store.certificates.contains_index(height.get()))
    }

    async fn prune(self, min: Height) -> Result<Self, Infallible> {
        self.prune_archive(|store| &store.certificates, min.get()).await;
        Ok(self)
    }

    fn last_index(&self) -> Option<Height> {
        find_intact_index(&self.store.certificates, IndexSet::last_index).map(Height::new)
    }

    /// Marshal's start reads the newest listed certificate at or below its processed height, which only it knows. That
    /// merely repeats a round from its own metadata, so nothing is listed until the newest values have been verified.
    fn ranges_from(&self, from: Height) -> impl Iterator<Item = (Height, Height)> {
        let (synced_index, indexes) = (*self.store.get_required_range().end(), self.store.certificates.lock_indexes());
        let ranges = indexes.iter_from(from.get()).take_while(|range| range.start <= synced_index);
        Vec::from_iter(ranges.map(|range| (Height::new(range.start), Height::new(range.end - 1)))).into_iter()
    }
}
