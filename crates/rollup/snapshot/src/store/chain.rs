//! The stored snapshots of one chain: which are complete, which may be deleted, and their parts.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_merkle::KeyPrefix;
use interlane_primitives::{Bytes, ChainId, Hash, Height, NetworkId, QueueId, SnapshotId, codec};
use interlane_runtime::{Directory, Instant, Keyspace, decode_with_checksum, encode_with_checksum};
use interlane_state_store::{Entry, compute_changes};
use interlane_wire::RequestError;
use interlane_wire::snapshot::{SnapshotPart, SnapshotProof};
use parking_lot::Mutex;
use tracing::warn;

use super::codes::ChainCodes;
use super::files::ContentFiles;
use crate::manifest::MAX_RESPONSE_ENTRIES;
use crate::parts::{encode_codes, encode_state_response};
use crate::queue_chunk::{Link, QueuePart};
use crate::{Manifest, SnapshotError, VerifiedManifest};

const RECORD_VERSION: u8 = 1;
const RECORD_SUFFIX: &str = ".snapshot";
/// A snapshot is in use for this long after a request for a whole state chunk.
const LEASE_DURATION: Duration = Duration::from_secs(30);
/// Snapshots that are kept only because they are in use. A long download would otherwise never end.
const MAX_LEASED_COUNT: usize = 2;
/// Of the snapshots that await a certificate, this many of the newest are offered for one.
const MAX_OFFERED_COUNT: usize = 3;

/// One chunk of a queue.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct StoredQueueChunk {
    pub end: u64,
    /// Whether the chunk's size ends it.
    pub is_full: bool,
    pub content: Hash,
    pub link: Link,
}

/// What a snapshot has beside its manifest.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct SnapshotRecord {
    pub id: SnapshotId,
    pub proof: SnapshotProof,
    /// By queue and start.
    pub queue_chunks: BTreeMap<(QueueId, u64), StoredQueueChunk>,
    pub receipt_pages: Vec<Hash>,
}

pub(super) struct StoredSnapshot {
    pub record: SnapshotRecord,
    pub manifest: Arc<VerifiedManifest>,
}

struct Holding {
    snapshot: Arc<StoredSnapshot>,
    has_code: bool,
    /// Whether it has its code and all of its files. An incomplete snapshot still serves the others.
    is_complete: bool,
    /// Counts the snapshots that the process has added. Of two at one height, the later replaces the earlier.
    sequence_number: u64,
    /// The finalized height from which the snapshot was no longer offered for a certificate.
    withdrawn_at: Option<Height>,
    read_at: Option<Instant>,
}

/// The two kinds of transfer. Each keeps the chunks of its last attempt.
#[derive(Clone, Copy)]
pub(super) enum Transfer {
    Copy,
    Pull,
}

pub(super) struct ChainSnapshots {
    directory: Directory,
    pub files: ContentFiles,
    pub codes: ChainCodes,
    /// In the order of their heights.
    holdings: Mutex<BTreeMap<SnapshotId, Holding>>,
    /// For each [`Transfer`], the chunks that it can resume from.
    pub resumable: Mutex<[BTreeSet<Hash>; 2]>,
    /// Held while files are written or deleted.
    pub write_lock: Arc<tokio::sync::Mutex<()>>,
}

fn format_record_name(id: &SnapshotId) -> String {
    format!("{}-{:x}{RECORD_SUFFIX}", id.base_height, id.manifest_hash)
}

impl StoredSnapshot {
    fn iter_hashes(&self) -> impl Iterator<Item = Hash> {
        let queue_chunks = self.record.queue_chunks.values().map(|chunk| chunk.content);
        self.manifest
            .iter_chunks()
            .map(|(_, hash)| hash)
            .chain(queue_chunks)
            .chain(self.record.receipt_pages.iter().copied())
    }

    /// Returns the indexes and the record of the chunk that has the entry at `index`.
    pub fn find_queue_chunk(&self, queue: QueueId, index: u64) -> Option<(Range<u64>, &StoredQueueChunk)> {
        let (&(_, start), chunk) = self.record.queue_chunks.range((queue, 0)..=(queue, index)).next_back()?;
        (index < chunk.end).then_some((start..chunk.end, chunk))
    }
}

impl ChainSnapshots {
    /// Reads the records, and no content. A corrupt record is deleted, so that its snapshot is copied again.
    pub fn open(directory: Directory, keyspace: Keyspace, network_id: NetworkId, chain: ChainId) -> io::Result<Self> {
        let (file_names, codes, mut holdings) =
            (directory.list_files()?, ChainCodes { keyspace, chain }, BTreeMap::new());
        let complete_manifests = codes.read_complete_manifests()?;
        for name in file_names.iter().filter(|name| name.ends_with(RECORD_SUFFIX)) {
            let Some(bytes) =
                directory.read_replaceable_file(name)?.and_then(|bytes| decode_with_checksum::<Bytes>(&bytes))
            else {
                warn!(%chain, name, "deleting the corrupt record of a snapshot");
                metrics::counter!("interlane_storage_corrupt_reads_total").increment(1);
                directory.remove_file(name)?;
                continue;
            };
            // An intact record that does not decode is that of a later release.
            let (record, manifest): (SnapshotRecord, Manifest) =
                codec::decode_versioned(RECORD_VERSION, &bytes).map_err(io::Error::other)?;
            let manifest = Arc::new(
                manifest.verify(network_id, &record.proof.record.record.commitment).map_err(io::Error::other)?,
            );
            let (id, snapshot) = (record.id, Arc::new(StoredSnapshot { record, manifest }));
            let has_code = complete_manifests.contains(&id.manifest_hash);
            holdings.insert(
                id,
                Holding {
                    snapshot,
                    has_code,
                    is_complete: false,
                    sequence_number: 0,
                    withdrawn_at: None,
                    read_at: None,
                },
            );
        }
        let files = ContentFiles::new(directory.clone(), &file_names);
        let opened = Self {
            directory,
            files,
            codes,
            holdings: holdings.into(),
            resumable: Mutex::default(),
            write_lock: Arc::default(),
        };
        opened.update_completeness();
        Ok(opened)
    }

    /// Call it after files were lost or added.
    pub fn update_completeness(&self) {
        for holding in self.holdings.lock().values_mut() {
            holding.is_complete =
                holding.has_code && holding.snapshot.iter_hashes().all(|hash| self.files.count_entries(hash).is_some());
        }
    }

    pub fn holds_snapshot(&self, id: &SnapshotId) -> bool {
        self.holdings.lock().get(id).is_some_and(|holding| holding.is_complete)
    }

    /// Returns the complete snapshots that have not been withdrawn.
    pub fn list_offered(&self) -> Vec<SnapshotId> {
        let holdings = self.holdings.lock();
        holdings
            .iter()
            .filter(|(_, holding)| holding.is_complete && holding.withdrawn_at.is_none())
            .map(|(id, _)| *id)
            .collect()
    }

    /// Returns the snapshots that pass `is_selected`, newest first, and whether each has its code.
    pub fn select_snapshots(&self, is_selected: impl Fn(&SnapshotId) -> bool) -> Vec<(Arc<StoredSnapshot>, bool)> {
        let holdings = self.holdings.lock();
        let selected = holdings.iter().rev().filter(|(id, _)| is_selected(id));
        selected.map(|(_, holding)| (holding.snapshot.clone(), holding.has_code)).collect()
    }

    /// Durably adds `snapshot`, all of whose files and code are stored. The caller holds the write lock.
    pub fn insert_snapshot(&self, snapshot: StoredSnapshot) -> io::Result<()> {
        let (id, with_code) =
            (snapshot.record.id, self.select_snapshots(|_| true).into_iter().filter(|(_, has_code)| *has_code));
        let hashes = with_code.map(|(other, _)| other.record.id.manifest_hash).chain([id.manifest_hash]);
        self.codes.write_complete_manifests(&hashes.collect())?;
        let bytes = codec::encode_versioned(RECORD_VERSION, &(&snapshot.record, snapshot.manifest.manifest()));
        self.directory.write_file(&format_record_name(&id), &encode_with_checksum(&bytes))?;
        let mut holdings = self.holdings.lock();
        let sequence_number = holdings.values().map(|holding| holding.sequence_number).max().unwrap_or(0) + 1;
        let snapshot = Arc::new(snapshot);
        holdings.insert(
            id,
            Holding {
                snapshot,
                has_code: true,
                is_complete: false,
                sequence_number,
                withdrawn_at: None,
                read_at: None,
            },
        );
        drop(holdings);
        self.update_completeness();
        Ok(())
    }

    /// Withdraws the surplus snapshots without a certificate, and returns those that may be deleted.
    ///
    /// See [`SnapshotStore::retain_snapshots`](super::SnapshotStore::retain_snapshots).
    pub fn list_obsolete(
        &self,
        certified: &[SnapshotId],
        signal_height: Height,
        min_signal_height: Height,
        now: Instant,
    ) -> Vec<SnapshotId> {
        let (mut holdings, last_height) = (self.holdings.lock(), certified.last().map_or(0, |last| last.base_height));
        let mut awaiting = Vec::from_iter(holdings.iter_mut().filter(|(id, _)| id.base_height > last_height));
        awaiting.sort_by_key(|(id, holding)| std::cmp::Reverse((id.base_height, holding.sequence_number)));
        for (_, holding) in awaiting.into_iter().skip(MAX_OFFERED_COUNT) {
            holding.withdrawn_at.get_or_insert(signal_height);
        }
        // Until the certified snapshots are copied, the newest one spares the transfer of most of them.
        let lacks_certified = certified.iter().any(|id| !holdings.get(id).is_some_and(|holding| holding.is_complete));
        let (base, mut leased_count) =
            (holdings.keys().copied().rfind(|id| lacks_certified && id.base_height <= last_height), 0);
        let is_obsolete = |(id, holding): &(&SnapshotId, &Holding)| {
            let may_be_certified =
                id.base_height > last_height && holding.withdrawn_at.is_none_or(|height| height >= min_signal_height);
            if certified.contains(id) || may_be_certified || base == Some(**id) {
                return false;
            }
            let is_leased =
                holding.read_at.is_some_and(|time| now < time + LEASE_DURATION) && leased_count < MAX_LEASED_COUNT;
            leased_count += usize::from(is_leased);
            !is_leased
        };
        holdings.iter().filter(is_obsolete).map(|(id, _)| *id).collect()
    }

    /// Deletes the snapshots `ids`, and all files that neither another snapshot nor a transfer needs. The caller holds the write lock.
    pub fn delete_snapshots(&self, ids: &[SnapshotId]) -> io::Result<()> {
        for id in ids {
            self.holdings.lock().remove(id);
            self.directory.remove_file(&format_record_name(id))?;
        }
        let (snapshots, resumable) = (self.select_snapshots(|_| true), self.resumable.lock().clone());
        let used_hashes = snapshots.iter().flat_map(|(snapshot, _)| snapshot.iter_hashes());
        self.files.delete_unused_files(used_hashes.chain(resumable.iter().flatten().copied()))
    }

    /// Returns the entries of `snapshot` with `prefix`, unless they exceed a response.
    pub fn read_entries(&self, snapshot: &StoredSnapshot, prefix: KeyPrefix) -> io::Result<Option<Vec<Entry>>> {
        let mut entries = Vec::new();
        for hash in snapshot.manifest.iter_overlapping_chunks(prefix) {
            entries.extend_from_slice(prefix.select_entries(&self.files.read_chunk(hash)?));
            if entries.len() > MAX_RESPONSE_ENTRIES {
                return Ok(None);
            }
        }
        Ok(Some(entries))
    }

    /// Returns the answer to a request for `part` of block `block_number`.
    pub fn read_part(&self, block_number: u64, part: &SnapshotPart, now: Instant) -> Result<Bytes, SnapshotError> {
        let find_snapshots = |number| match self.select_snapshots(|id| id.block_number == number) {
            snapshots if snapshots.is_empty() => {
                Err(RequestError::NotFound(format!("no snapshot of block {number} is stored")))
            }
            snapshots => Ok(Vec::from_iter(snapshots.into_iter().map(|(snapshot, _)| snapshot))),
        };
        let snapshots = find_snapshots(block_number)?;
        match *part {
            SnapshotPart::State { key, depth, base_number: None } => {
                let mut holdings = self.holdings.lock();
                holdings
                    .iter_mut()
                    .filter(|(id, _)| id.block_number == block_number)
                    .for_each(|(_, holding)| holding.read_at = Some(now));
                drop(holdings);
                encode_state_response(self.read_entries(&snapshots[0], KeyPrefix::new(&key, depth.into()))?)
            }
            SnapshotPart::State { key, depth, base_number: Some(base_number) } => {
                let (prefix, bases) = (KeyPrefix::new(&key, depth.into()), find_snapshots(base_number)?);
                let versions = self.read_entries(&bases[0], prefix)?.zip(self.read_entries(&snapshots[0], prefix)?);
                encode_state_response(versions.map(|(base, entries)| compute_changes(&base, &entries)))
            }
            SnapshotPart::Code(ref hashes) => encode_codes(hashes, |hash| Ok(self.codes.read_code(hash)?)),
            SnapshotPart::Queue { queue, index, is_known } => {
                let chunks = snapshots.iter().filter_map(|snapshot| snapshot.find_queue_chunk(queue, index));
                let (_, chunk) = (chunks.max_by_key(|(indexes, _)| indexes.start))
                    .ok_or_else(|| RequestError::NotFound(format!("entry {index} of the {queue}")))?;
                let content = if is_known { Bytes::new() } else { self.files.read_file(chunk.content)? };
                Ok(codec::encode(&QueuePart { link: chunk.link.clone(), content }).into())
            }
            SnapshotPart::Receipts { page_index } => match snapshots[0].record.receipt_pages.get(page_index as usize) {
                Some(&hash) => Ok(self.files.read_file(hash)?),
                None => Ok(Bytes::new()),
            },
        }
    }
}
