//! Marshal's archives of committed entries and certificates, with checks for damage.
//!
//! Marshal panics on an unreadable entry, and never fetches one below those that it has processed. The library's
//! recovery drops whatever follows a truncation. So both cases are reported here, and the node is rebuilt.

use std::io;
use std::sync::Arc;

use commonware_codec::{CodecShared, EncodeSize};
use commonware_consensus::Heightable;
use commonware_consensus::marshal::store::{Blocks, Certificates};
use commonware_consensus::types::Height;
use commonware_cryptography::sha256::Digest;
use commonware_runtime::Handle;
use commonware_storage::archive::{Archive, Error, Identifier, prunable};
use commonware_storage::translator::EightCap;
use interlane_runtime::{Directory, FIRST_SCAN_DELAY, SCAN_INTERVAL, ScanPace};

use super::Context;
use super::storage::{JOURNAL_PARTITION, LOG_DIRECTORY, format_file_name, retry_while_refused};
use super::write_ahead_log;
use crate::ENTRIES_PER_SECTION;
use crate::certificate::{Finalization, Scheme};
use crate::engine::Marshal;
use crate::entry::Entry;

pub(crate) const BLOCK_ARCHIVE: &str = "archive-blocks";
pub(crate) const CERTIFICATE_ARCHIVE: &str = "archive-certificates";
/// Holds the index up to which entries may be missing, because they were pruned or skipped.
const PRUNED_INDEX_MANIFEST: &str = "pruned-index.v1";
/// What reading an entry costs a scan, beyond its bytes.
const ENTRY_COST_BYTES: usize = 4096;
/// This much of the newest part of each archive is checked before the validator starts, and the rest by the scan.
const START_CHECK_BYTES: usize = 16 << 20;

fn format_values_file_name(archive_name: &str, index: u64) -> String {
    format_file_name(&format!("{archive_name}-values"), &(index - index % ENTRIES_PER_SECTION).to_be_bytes())
}

/// Returns whether the data directory holds no log, or one from which nothing has been pruned or skipped.
pub fn has_unpruned_log(data_directory: &Directory) -> io::Result<bool> {
    let directory = data_directory.open_subdirectory(LOG_DIRECTORY)?;
    let pruned_index: Option<u64> = directory.read_manifest(PRUNED_INDEX_MANIFEST)?;
    Ok(pruned_index == Some(0) || directory.list_files()?.is_empty())
}

/// Moves the log from `data_directory` to `destination`. After a crash the call may be repeated.
///
/// The vote journal stays unless it is `damaged_file`, so that the validator can vote as soon as it has the entries.
pub fn set_log_aside(data_directory: &Directory, destination: &Directory, damaged_file: &str) -> io::Result<()> {
    if !destination.contains_entry(LOG_DIRECTORY)? {
        data_directory.move_entry(LOG_DIRECTORY, destination, LOG_DIRECTORY)?;
    }
    if !damaged_file.starts_with(JOURNAL_PARTITION) {
        let (old, new) =
            (destination.open_subdirectory(LOG_DIRECTORY)?, data_directory.open_subdirectory(LOG_DIRECTORY)?);
        write_ahead_log::list_file_names(JOURNAL_PARTITION)
            .iter()
            .try_for_each(|name| old.move_entry(name, &new, name))?;
    }
    Ok(())
}

pub(crate) struct CheckedArchive<V: CodecShared> {
    inner: prunable::Archive<EightCap, Context, Digest, V>,
    context: Context,
    name: &'static str,
    pruned_index: u64,
}

impl<V: CodecShared> CheckedArchive<V> {
    /// Opens the archive `name`, whose partitions `config` names.
    pub async fn open(
        context: Context,
        name: &'static str,
        config: prunable::Config<EightCap, V::Cfg>,
    ) -> io::Result<Self> {
        let inner = prunable::Archive::init(context.clone(), config).await;
        let inner = inner.map_err(|error| context.blobs().directory().report_damage(&format!("{name}-*"), error))?;
        let archive = Self { inner, context, name, pruned_index: 0 };
        let mut byte_count = 0;
        let ranges = archive.list_ranges();
        for index in ranges.iter().flat_map(|&(first, last)| first..=last).rev() {
            let value = archive.get_intact_value(Identifier::Index(index)).await;
            let is_boundary = || ranges.iter().any(|&(first, last)| index == first || index == last);
            // Marshal would panic at every start, before the rebuild is scheduled.
            if value.is_none() && (name == CERTIFICATE_ARCHIVE || is_boundary()) {
                return Err(io::Error::new(io::ErrorKind::InvalidData, format!("value {index} of {name} is damaged")));
            }
            byte_count += ENTRY_COST_BYTES + value.map_or(0, |value| value.encode_size());
            if byte_count >= START_CHECK_BYTES {
                break;
            }
        }
        Ok(archive)
    }

    /// Returns the first and last index of each run of consecutive values.
    pub fn list_ranges(&self) -> Vec<(u64, u64)> {
        self.inner.ranges().collect()
    }

    /// A damaged value counts as absent, so the validator goes on serving the others until it is rebuilt.
    async fn get_intact_value(&self, id: Identifier<'_, Digest>) -> Option<V> {
        let index = match id {
            Identifier::Index(index) => Some(index),
            Identifier::Key(_) => None,
        };
        let report_error = |error| {
            let name = index.map_or(format!("{}-*", self.name), |index| format_values_file_name(self.name, index));
            self.context.blobs().directory().report_damage(&name, error)
        };
        Archive::get(&self.inner, id).await.map_err(report_error).ok()?
    }

    async fn start_inner_sync(self) -> Result<(Self, Handle<()>), Error> {
        let (inner, handle) = Archive::start_sync(self.inner).await?;
        Ok((Self { inner, ..self }, handle))
    }
}

/// Reports damage unless the archives, given by their ranges, hold every unpruned entry up to `processed_index` and a
/// certificate that commits them.
pub(crate) fn check_completeness(
    context: &Context,
    [ranges, certificate_ranges]: &[Vec<(u64, u64)>; 2],
    processed_index: u64,
) -> io::Result<()> {
    let directory = context.blobs().directory();
    if certificate_ranges.last().map_or(0, |&(_, last)| last) < processed_index {
        let cause = format!("no certificate commits entry {processed_index}, which the log has reached");
        directory.report_damage(&format_values_file_name(CERTIFICATE_ARCHIVE, processed_index), cause);
    }
    let find_range = |index| ranges.iter().find(|&&(first, last)| (first..=last).contains(&index));
    let stored_index = directory.read_manifest(PRUNED_INDEX_MANIFEST)?;
    let pruned_index = match (stored_index, find_range(processed_index)) {
        // The process stopped between skipping to the next entry and pruning.
        (_, None)
            if find_range(processed_index + 1).is_some()
                && !(processed_index + 1).is_multiple_of(ENTRIES_PER_SECTION) =>
        {
            processed_index
        }
        (Some(index), _) => index,
        (None, range) => range.map_or(0, |&(first, _)| first),
    };
    let missing_index = find_range(pruned_index + 1).map_or(pruned_index, |&(_, last)| last) + 1;
    if missing_index <= processed_index {
        let cause = format!("entry {missing_index} is missing, although the log has reached entry {processed_index}");
        directory.report_damage(&format_values_file_name(BLOCK_ARCHIVE, missing_index), cause);
    } else if stored_index != Some(pruned_index) {
        directory.write_manifest(PRUNED_INDEX_MANIFEST, &pruned_index)?;
    }
    context.blobs().finish_recovery(context.runtime().disk_health().get_damage().is_none())
}

/// Reads every entry and certificate again and again, which reports the damaged ones.
pub(crate) async fn scan_archives(context: Context, marshal: Marshal) {
    let runtime = context.runtime();
    runtime.sleep(FIRST_SCAN_DELAY).await;
    loop {
        let directory = context.blobs().directory().clone();
        let pruned_index = runtime.run_blocking(move || directory.read_manifest(PRUNED_INDEX_MANIFEST)).await;
        let first_index = pruned_index.ok().flatten().unwrap_or(0);
        let last_index = marshal.get_info(commonware_consensus::marshal::Identifier::Latest).await;
        let mut byte_count = 0;
        for index in first_index..=last_index.map_or(0, |(height, _)| height.get()) {
            let height = Height::new(index);
            let (entry, _) = futures::join!(marshal.get_block(height), marshal.get_finalization(height));
            byte_count += ENTRY_COST_BYTES + entry.map_or(0, |entry| entry.inner().encode_size());
            if byte_count >= 16 * ENTRY_COST_BYTES {
                ScanPace::Background.wait_after_read(runtime, std::mem::take(&mut byte_count)).await;
            }
        }
        runtime.sleep(SCAN_INTERVAL).await;
    }
}

impl Blocks for CheckedArchive<Arc<Entry>> {
    type Block = Arc<Entry>;
    type Error = Error;

    async fn put(self, digest: Digest, entry: &Arc<Entry>) -> Result<Self, Error> {
        Ok(Self { inner: Archive::put(self.inner, entry.height().get(), digest, entry).await?, ..self })
    }

    async fn sync(self) -> Result<Self, Error> {
        Ok(Self { inner: Archive::sync(self.inner).await?, ..self })
    }

    async fn start_sync(self) -> Result<(Self, Handle<()>), Error> {
        self.start_inner_sync().await
    }

    async fn get(&self, id: Identifier<'_, Digest>) -> Result<Option<Arc<Entry>>, Error> {
        Ok(self.get_intact_value(id).await)
    }

    async fn prune(mut self, min: Height) -> Result<Self, Error> {
        if min.get() > self.pruned_index {
            let (runtime, directory) = (self.context.runtime(), self.context.blobs().directory());
            let record_index = || {
                let directory = directory.clone();
                runtime.run_blocking(move || match directory.read_manifest::<u64>(PRUNED_INDEX_MANIFEST)? {
                    Some(stored_index) if stored_index >= min.get() => Ok(()),
                    _ => directory.write_manifest(PRUNED_INDEX_MANIFEST, &min.get()),
                })
            };
            retry_while_refused(runtime, record_index).await.map_err(|error| Error::Journal(error.into()))?;
            self.pruned_index = min.get();
        }
        Ok(Self { inner: self.inner.prune(min.get()).await?, ..self })
    }

    fn missing_items(&self, start: Height, max: usize) -> Vec<Height> {
        Blocks::missing_items(&self.inner, start, max)
    }

    fn next_gap(&self, value: Height) -> (Option<Height>, Option<Height>) {
        Blocks::next_gap(&self.inner, value)
    }

    fn last_index(&self) -> Option<Height> {
        Blocks::last_index(&self.inner)
    }
}

impl Certificates for CheckedArchive<Finalization> {
    type BlockDigest = Digest;
    type Commitment = Digest;
    type Scheme = Scheme;
    type Error = Error;

    async fn put(self, height: Height, digest: Digest, finalization: &Finalization) -> Result<Self, Error> {
        Ok(Self { inner: Archive::put(self.inner, height.get(), digest, finalization).await?, ..self })
    }

    async fn sync(self) -> Result<Self, Error> {
        Ok(Self { inner: Archive::sync(self.inner).await?, ..self })
    }

    async fn start_sync(self) -> Result<(Self, Handle<()>), Error> {
        self.start_inner_sync().await
    }

    async fn get(&self, id: Identifier<'_, Digest>) -> Result<Option<Finalization>, Error> {
        Ok(self.get_intact_value(id).await)
    }

    async fn has(&self, height: Height) -> Result<bool, Error> {
        Certificates::has(&self.inner, height).await
    }

    async fn prune(self, min: Height) -> Result<Self, Error> {
        Ok(Self { inner: self.inner.prune(min.get()).await?, ..self })
    }

    fn last_index(&self) -> Option<Height> {
        Certificates::last_index(&self.inner)
    }

    fn ranges_from(&self, from: Height) -> impl Iterator<Item = (Height, Height)> {
        Certificates::ranges_from(&self.inner, from)
    }
}
