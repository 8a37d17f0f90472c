//! Marshal's archives of committed entries and certificates, on the [`EntryStore`].
//!
//! Marshal panics on any error, and on a missing value at the boundary of a range that it has just been told of.

use std::convert::Infallible;
use std::future::ready;
use std::io;
use std::sync::Arc;

use commonware_consensus::Heightable;
use commonware_consensus::marshal::store::{Blocks, Certificates};
use commonware_consensus::types::Height;
use commonware_cryptography::sha256::Digest;
use commonware_runtime::Handle;
use commonware_storage::archive::Identifier;
use interlane_runtime::Runtime;

use super::storage::retry_while_refused;
use crate::catch_up::MARSHAL_FETCH_DISTANCE;
use crate::certificate::{Finalization, Scheme};
use crate::entry::Entry;
use crate::progress::Progress;
use crate::store::{Archive, ArchivedValue, EntryStore, IndexSet};

#[derive(Clone)]
pub(crate) struct MarshalArchive {
    pub runtime: Runtime,
    pub store: Arc<EntryStore>,
    pub progress: Arc<Progress>,
    pub keeps_all_entries: bool,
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
    /// Returns the value of `result`. After an error it waits for the restart that reopens the files.
    async fn require_success<T>(&self, result: Result<T, impl std::fmt::Display>) -> T {
        match result.map_err(|error| format!("cannot store the log: {error}")) {
            Ok(value) => return value,
            Err(cause) => self.runtime.disk_health().report_fatal_write_error(cause),
        }
        std::future::pending().await
    }

    async fn run_operation<T>(&self, operation: impl Fn() -> io::Result<T>) -> T {
        self.require_success(retry_while_refused(&self.runtime, || ready(operation())).await).await
    }

    async fn read_value<V: ArchivedValue>(&self, archive: &Archive<V>, id: Identifier<'_, Digest>) -> Option<V> {
        self.run_operation(|| match id {
            Identifier::Index(index) => archive.read_value(index),
            Identifier::Key(digest) => archive.find_value(digest),
        })
        .await
    }

    fn start_archive_sync(&self, sync: fn(&EntryStore) -> io::Result<()>) -> Handle<()> {
        let (archive, store) = (self.clone(), self.store.clone());
        let result = self.runtime.run_blocking(move || sync(&store));
        Handle::from_future(async move {
            archive.require_success(result.await).await;
            Ok(())
        })
    }

    async fn prune_archive<V: ArchivedValue>(&self, select_archive: fn(&EntryStore) -> &Archive<V>, index: u64) {
        self.store.raise_pruned_index(index);
        let start_attempt = || {
            let (store, keeps_all_entries) = (self.store.clone(), self.keeps_all_entries);
            self.runtime.run_blocking(move || {
                store.write_pruned_index()?;
                if keeps_all_entries { Ok(()) } else { select_archive(&store).remove_sections_below(index) }
            })
        };
        self.require_success(retry_while_refused(&self.runtime, start_attempt).await).await
    }
}

impl Blocks for MarshalArchive {
    type Block = Arc<Entry>;
    type Error = Infallible;

    async fn put(self, _digest: Digest, entry: &Arc<Entry>) -> Result<Self, Infallible> {
        self.run_operation(|| self.store.entries.insert_value(entry.height().get(), entry)).await;
        self.progress.observe_stored_header(&entry.block.header);
        Ok(self)
    }

    async fn sync(self) -> Result<Self, Infallible> {
        self.start_archive_sync(|store| store.entries.sync()).await.ok();
        Ok(self)
    }

    async fn start_sync(self) -> Result<(Self, Handle<()>), Infallible> {
        let handle = self.start_archive_sync(|store| store.entries.sync());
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
        self.start_archive_sync(|store| store.certificates.sync()).await.ok();
        Ok(self)
    }

    async fn start_sync(self) -> Result<(Self, Handle<()>), Infallible> {
        let handle = self.start_archive_sync(|store| store.certificates.sync());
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
