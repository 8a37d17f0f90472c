//! Finalized blocks and settlement snapshots on disk.
//!
//! Headers and indexes are in the key-value store, and chain updates and snapshots in segment files. Only a snapshot
//! is synced, after everything below it. A restart replays the log from the newest snapshot and writes the later
//! blocks again, so nothing above that snapshot is ever read after a crash.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_consensus::MAX_CERTIFICATE_DISTANCE;
use interlane_primitives::{Bytes, Hash, Header, Height, Registry, codec};
use interlane_runtime::{Keyspace, RecordLocation, Runtime, SCAN_INTERVAL, SegmentLog, SegmentScan, Store, WriteBatch};
use interlane_settlement::Settlement;
use interlane_wire::base::{CertifiedHeader, SnapshotInfo};

use crate::chain::CommittedBlock;

const FORMAT_VERSION: u8 = 1;
const SEGMENT_SIZE_BYTES: u32 = 16 << 20;

/// Height to [`BlockIndex`].
const BLOCK_PREFIX: u8 = b'b';
/// Height to [`SnapshotIndex`].
const SNAPSHOT_PREFIX: u8 = b's';
/// Registry hash to registry. Registries change rarely, and are never pruned.
const REGISTRY_PREFIX: u8 = b'r';
/// The entry from which the log continues after an imported snapshot.
const LOG_FLOOR_KEY: &[u8] = b"f";

/// A canonical header.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct HeaderRecord {
    pub header: Header,
    pub hash: Hash,
    pub certificate: Option<Bytes>,
}

impl From<&CommittedBlock> for HeaderRecord {
    fn from(block: &CommittedBlock) -> Self {
        Self { header: block.header.clone(), hash: block.hash, certificate: block.certificate.clone() }
    }
}

type BlockIndex = (HeaderRecord, RecordLocation);
type SnapshotIndex = (SnapshotInfo, RecordLocation);

/// Holds a snapshot, the consecutive finalized blocks after it, and their snapshots. Without retention, it also holds
/// the blocks from before an imported snapshot. Every method blocks on the disk.
pub(crate) struct Archive {
    store: Store,
    keyspace: Keyspace,
    segments: SegmentLog,
    /// The height of the oldest snapshot.
    pruned_height: AtomicU64,
    archived_height: AtomicU64,
}

fn create_key(prefix: u8, height: Height) -> Vec<u8> {
    [&[prefix][..], &height.to_be_bytes()].concat()
}

fn create_registry_key(hash: Hash) -> Vec<u8> {
    [&[REGISTRY_PREFIX], hash.as_slice()].concat()
}

fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    codec::encode_versioned(FORMAT_VERSION, value)
}

fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> io::Result<T> {
    codec::decode_versioned(FORMAT_VERSION, bytes).map_err(io::Error::other)
}

fn scan_snapshots(keyspace: &Keyspace) -> impl DoubleEndedIterator<Item = io::Result<SnapshotIndex>> + use<> {
    keyspace.scan_prefix([SNAPSHOT_PREFIX]).map(|entry| decode_value(&entry?.1))
}

impl Archive {
    /// Opens the archive, and returns it with its newest snapshot. A new archive starts with `genesis`.
    pub fn open(runtime: &Runtime, genesis: &Settlement) -> io::Result<(Self, Settlement)> {
        let store = runtime.open_store()?;
        let keyspace = store.open_keyspace("base")?;
        let newest = scan_snapshots(&keyspace).next_back().transpose()?.map(|(_, location)| location);
        let segments = SegmentLog::open(runtime.open_directory("base")?, SEGMENT_SIZE_BYTES, newest)?;
        runtime.spawn(SegmentScan::new(runtime, &segments, "base", SCAN_INTERVAL).report_corrupt_segments());
        let archive = Self { store, keyspace, segments, pruned_height: 0.into(), archived_height: 0.into() };
        let (Some(oldest), Some(newest)) = (archive.scan_snapshots().next(), newest) else {
            archive.commit_snapshot(WriteBatch::new(), genesis)?;
            return Ok((archive, genesis.clone()));
        };
        let settlement = Settlement::decode_snapshot(&archive.read_record(newest)?).map_err(io::Error::other)?;
        archive.pruned_height.store(oldest?.0.height, Ordering::SeqCst);
        archive.archived_height.store(settlement.head().height, Ordering::SeqCst);
        Ok((archive, settlement))
    }

    /// Returns the height below the first block.
    pub fn get_pruned_height(&self) -> Height {
        self.pruned_height.load(Ordering::SeqCst)
    }

    /// Returns the height of the last block.
    pub fn get_archived_height(&self) -> Height {
        self.archived_height.load(Ordering::SeqCst)
    }

    /// Adds the next finalized block. After an error the call may be repeated.
    pub fn append_block(&self, block: &CommittedBlock) -> io::Result<()> {
        let location = self.append_record(&encode_value(&(&block.chains, &block.registry)))?;
        let index: BlockIndex = (block.into(), location);
        let mut batch = WriteBatch::new();
        batch.insert(&self.keyspace, create_key(BLOCK_PREFIX, block.header.height), encode_value(&index));
        if let Some(registry) = &block.registry {
            batch.insert(&self.keyspace, create_registry_key(block.header.registry_hash), encode_value(registry));
        }
        match &block.snapshot {
            Some(settlement) => self.commit_snapshot(batch, settlement)?,
            None => self.store.commit(batch)?,
        }
        self.archived_height.store(block.header.height, Ordering::SeqCst);
        Ok(())
    }

    /// Continues from `settlement`, a snapshot from other validators. It deletes the earlier blocks unless `keeps_blocks`.
    pub fn import_snapshot(
        &self,
        settlement: &Settlement,
        log_floor: &CertifiedHeader,
        keeps_blocks: bool,
    ) -> io::Result<()> {
        let height = settlement.head().height;
        // A block above the archived height is a remnant of a crash, and its record may have been overwritten.
        let first_removed_height = if keeps_blocks { height.min(self.get_archived_height() + 1) } else { 0 };
        let mut batch = self.prepare_removal(first_removed_height, height)?;
        batch.insert(&self.keyspace, LOG_FLOOR_KEY, encode_value(log_floor));
        self.commit_snapshot(batch, settlement)?;
        self.archived_height.store(height, Ordering::SeqCst);
        if keeps_blocks { Ok(()) } else { self.prune_below(height).map(drop) }
    }

    /// Deletes what precedes the snapshot at `height`, and returns that snapshot.
    pub fn prune_below(&self, height: Height) -> io::Result<SnapshotInfo> {
        let (info, location): SnapshotIndex = self.read_value(&create_key(SNAPSHOT_PREFIX, height))?;
        self.store.commit(self.prepare_removal(0, height)?)?;
        self.store.sync()?;
        self.segments.remove_segments_below(location.segment)?;
        Ok(info)
    }

    pub fn contains_block(&self, height: Height) -> io::Result<bool> {
        Ok(self.keyspace.get(create_key(BLOCK_PREFIX, height))?.is_some())
    }

    pub fn read_header(&self, height: Height) -> io::Result<HeaderRecord> {
        Ok(self.read_value::<BlockIndex>(&create_key(BLOCK_PREFIX, height))?.0)
    }

    pub fn read_block(&self, height: Height) -> io::Result<CommittedBlock> {
        let (HeaderRecord { header, hash, certificate }, location) =
            self.read_value(&create_key(BLOCK_PREFIX, height))?;
        let (chains, registry) = decode_value(&self.read_record(location)?)?;
        Ok(CommittedBlock {
            header,
            hash,
            certificate,
            chains,
            registry,
            snapshot: None,
            chain_tree: Default::default(),
            shared_update: Default::default(),
        })
    }

    pub fn read_registry(&self, hash: Hash) -> io::Result<Arc<Registry>> {
        self.read_value(&create_registry_key(hash))
    }

    pub fn read_snapshot(&self, height: Height) -> io::Result<Vec<u8>> {
        self.read_record(self.read_value::<SnapshotIndex>(&create_key(SNAPSHOT_PREFIX, height))?.1)
    }

    pub fn read_log_floor(&self) -> io::Result<Option<CertifiedHeader>> {
        self.keyspace.get(LOG_FLOOR_KEY)?.map(|bytes| decode_value(&bytes)).transpose()
    }

    /// Returns the log index up to which neither this validator nor one that joins from its snapshots needs entries.
    pub fn read_pruned_log_index(&self) -> io::Result<u64> {
        let oldest_index = self.scan_snapshots().next().transpose()?.map_or(0, |(info, _)| info.log_index);
        let floor_index = self.read_log_floor()?.map_or(0, |floor| floor.header.log_index);
        Ok(oldest_index.saturating_sub(MAX_CERTIFICATE_DISTANCE).max(floor_index.saturating_sub(1)))
    }

    /// Returns the snapshots by increasing height.
    pub fn scan_snapshots(&self) -> impl DoubleEndedIterator<Item = io::Result<SnapshotIndex>> + use<> {
        scan_snapshots(&self.keyspace)
    }

    fn commit_snapshot(&self, mut batch: WriteBatch, settlement: &Settlement) -> io::Result<()> {
        let (header, bytes) = (settlement.header(), settlement.encode_snapshot());
        let info =
            SnapshotInfo { height: header.height, log_index: header.log_index, hash: SnapshotInfo::hash_state(&bytes) };
        let index: SnapshotIndex = (info, self.append_record(&bytes)?);
        self.segments.sync()?;
        batch.insert(&self.keyspace, create_key(SNAPSHOT_PREFIX, header.height), encode_value(&index));
        let registry_key = create_registry_key(header.registry_hash);
        if self.keyspace.get(&registry_key)?.is_none() {
            batch.insert(&self.keyspace, registry_key, encode_value(settlement.registry()));
        }
        self.store.commit(batch)?;
        self.store.sync()
    }

    /// Stops serving the blocks up to `height`, and returns the removal of the earlier snapshots and of those blocks
    /// from `first_height` on.
    fn prepare_removal(&self, first_height: Height, height: Height) -> io::Result<WriteBatch> {
        self.pruned_height.store(height, Ordering::SeqCst);
        let mut batch = WriteBatch::new();
        for (prefix, start, end) in [(BLOCK_PREFIX, first_height, height + 1), (SNAPSHOT_PREFIX, 0, height)] {
            for entry in self.keyspace.scan_range(create_key(prefix, start)..create_key(prefix, end)) {
                batch.remove(&self.keyspace, entry?.0);
            }
        }
        Ok(batch)
    }

    /// The proofs of one block share their upper nodes, and a snapshot repeats the registry, so both compress well.
    fn append_record(&self, bytes: &[u8]) -> io::Result<RecordLocation> {
        self.segments.append(&lz4_flex::compress_prepend_size(bytes))
    }

    fn read_record(&self, location: RecordLocation) -> io::Result<Vec<u8>> {
        lz4_flex::decompress_size_prepended(&self.segments.read(location)?).map_err(io::Error::other)
    }

    fn read_value<T: BorshDeserialize>(&self, key: &[u8]) -> io::Result<T> {
        let missing = || io::Error::new(io::ErrorKind::NotFound, format!("the base archive has no key {key:02x?}"));
        decode_value(&self.keyspace.get(key)?.ok_or_else(missing)?)
    }
}
