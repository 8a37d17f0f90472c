//! Finalized blocks and settlement snapshots on disk.
//!
//! Headers and indexes are in the key-value store, and chain updates and snapshots in segment files. Only a snapshot
//! is synced, after everything below it. A restart replays the log from the newest snapshot and writes the later
//! blocks again, so nothing above that snapshot is ever read after a crash.

mod pins;

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_consensus::MAX_CERTIFICATE_DISTANCE;
use interlane_primitives::{Bytes, Hash, Header, Height, Registry, codec};
use interlane_runtime::{Keyspace, RecordLocation, Runtime, SCAN_INTERVAL, SegmentLog, SegmentScan, Store, WriteBatch};
use interlane_settlement::Settlement;
use interlane_wire::base::{CertifiedHeader, SnapshotInfo};

use crate::chain::{CommittedBlock, SNAPSHOT_INTERVAL};

const FORMAT_VERSION: u8 = 1;
const SEGMENT_SIZE_BYTES: u32 = 16 << 20;
/// Bounds one step of pruning, for which new blocks and the log wait.
const MAX_PRUNED_BLOCKS: u64 = 4096;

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

/// Holds a snapshot, the consecutive finalized blocks after it, and their snapshots. Until they are pruned, it also holds
/// the blocks from before an imported snapshot. Every method blocks on the disk.
pub(crate) struct Archive {
    store: Store,
    keyspace: Keyspace,
    segments: SegmentLog,
    /// The height of the oldest snapshot.
    pruned_height: AtomicU64,
    archived_height: AtomicU64,
    /// No block precedes it. Searching from there skips the tombstones of the pruned ones.
    first_block_height: AtomicU64,
    /// The newest floor whose pinned inputs and headers are stored.
    pinned_height: AtomicU64,
}

fn create_key(prefix: u8, height: Height) -> Vec<u8> {
    [&[prefix][..], &height.to_be_bytes()].concat()
}

fn create_block_keys(heights: RangeInclusive<Height>) -> RangeInclusive<Vec<u8>> {
    create_key(BLOCK_PREFIX, *heights.start())..=create_key(BLOCK_PREFIX, *heights.end())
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
        let (pruned_height, archived_height, first_block_height) = Default::default();
        let pinned_height = pins::read_pinned_height(&keyspace)?.into();
        let archive =
            Self { store, keyspace, segments, pruned_height, archived_height, first_block_height, pinned_height };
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

    /// Continues from `settlement`, a snapshot from other validators. The earlier blocks stay until they are pruned.
    pub fn import_snapshot(&self, settlement: &Settlement, log_floor: &CertifiedHeader) -> io::Result<()> {
        let height = settlement.head().height;
        // A block above the archived height is a remnant of a crash, and its record may have been overwritten.
        let remnant_heights = height.min(self.get_archived_height() + 1)..=height;
        self.store.remove_range(&self.keyspace, create_block_keys(remnant_heights))?;
        let mut batch = self.prepare_snapshot_removal(height)?;
        batch.insert(&self.keyspace, LOG_FLOOR_KEY, encode_value(log_floor));
        self.commit_snapshot(batch, settlement)?;
        self.archived_height.store(height, Ordering::SeqCst);
        Ok(())
    }

    /// Takes one bounded step in deleting what precedes the snapshot at `height`. Returns the oldest snapshot after that
    /// step, and whether it was the last one.
    pub fn prune_below(&self, height: Height) -> io::Result<(SnapshotInfo, bool)> {
        // The blocks from before an imported snapshot, and those of an interrupted step, precede the oldest snapshot.
        let first_height = self.find_first_block()?.map_or(Height::MAX, |(record, _)| record.header.height);
        let last_height =
            height.min(first_height.saturating_add(MAX_PRUNED_BLOCKS) / SNAPSHOT_INTERVAL * SNAPSHOT_INTERVAL);

        let snapshot_height = last_height.max(self.get_pruned_height());
        let (info, location): SnapshotIndex = self.read_value(&create_key(SNAPSHOT_PREFIX, snapshot_height))?;
        self.store.commit(self.prepare_snapshot_removal(snapshot_height)?)?;
        self.store.remove_range(&self.keyspace, create_block_keys(first_height.min(last_height)..=last_height))?;
        self.store.sync()?;
        self.first_block_height.store(last_height, Ordering::SeqCst);
        let first_location = self.find_first_block()?.map_or(location, |(_, block)| block.min(location));
        self.segments.remove_segments_below(first_location.segment)?;
        Ok((info, last_height == height))
    }

    fn find_first_block(&self) -> io::Result<Option<BlockIndex>> {
        let keys = create_block_keys(self.first_block_height.load(Ordering::SeqCst)..=Height::MAX);
        self.keyspace.scan_range(keys).next().map(|entry| decode_value(&entry?.1)).transpose()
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
            history: Default::default(),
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
        let info = SnapshotInfo {
            height: header.height,
            log_index: header.log_index,
            hash: interlane_primitives::hash_settlement_snapshot(&bytes),
        };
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

    /// Makes `height` the pruned height, and returns the removal of the earlier snapshots.
    fn prepare_snapshot_removal(&self, height: Height) -> io::Result<WriteBatch> {
        let first_height = self.first_block_height.load(Ordering::SeqCst).min(height);
        self.pruned_height.store(height, Ordering::SeqCst);
        let mut batch = WriteBatch::new();
        for entry in
            self.keyspace.scan_range(create_key(SNAPSHOT_PREFIX, first_height)..create_key(SNAPSHOT_PREFIX, height))
        {
            batch.remove(&self.keyspace, entry?.0);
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

#[cfg(test)]
mod tests {
    use interlane_runtime::simulation::Simulation;
    use interlane_settlement::testing::TestNetwork;

    use super::*;

    /// Writes the rows of blocks and snapshots at `heights`, which all have one record.
    fn write_rows(archive: &Archive, heights: RangeInclusive<Height>) {
        let (location, mut batch) = (archive.append_record(b"record").unwrap(), WriteBatch::new());
        archive.segments.close_segment().unwrap();
        for height in heights {
            let record =
                HeaderRecord { header: Header { height, ..Header::default() }, hash: Hash::ZERO, certificate: None };
            batch.insert(&archive.keyspace, create_key(BLOCK_PREFIX, height), encode_value(&(record, location)));
            if height.is_multiple_of(SNAPSHOT_INTERVAL) {
                let info = SnapshotInfo { height, log_index: height, hash: Hash::ZERO };
                batch.insert(&archive.keyspace, create_key(SNAPSHOT_PREFIX, height), encode_value(&(info, location)));
            }
        }
        archive.store.commit(batch).unwrap();
    }

    #[test]
    fn a_long_history_is_pruned_in_bounded_steps_also_across_the_gap_of_an_import() {
        Simulation::run(1, async |simulation| {
            let genesis = Settlement::from_genesis(&TestNetwork::new(1).genesis).unwrap();
            let (archive, _) = Archive::open(&simulation.start_process("node"), &genesis).unwrap();
            let (import_height, height) = (200 * SNAPSHOT_INTERVAL, 280 * SNAPSHOT_INTERVAL);
            write_rows(&archive, 1..=20_000);
            write_rows(&archive, import_height..=height + 10);
            archive.store.commit(archive.prepare_snapshot_removal(import_height).unwrap()).unwrap();

            for step_count in 1.. {
                simulation.take_disk_usage("node");
                let (oldest_snapshot, is_finished) = archive.prune_below(height).unwrap();
                let usage = simulation.take_disk_usage("node");
                assert!(
                    usage.operation_count < MAX_PRUNED_BLOCKS + 100 && usage.max_commit_length <= 1024,
                    "{usage:?}"
                );
                assert_eq!(archive.scan_snapshots().next().unwrap().unwrap().0, oldest_snapshot);
                archive.read_record(archive.find_first_block().unwrap().unwrap().1).unwrap();
                assert!(step_count <= 11);
                if is_finished {
                    break;
                }
            }
            assert_eq!(archive.get_pruned_height(), height);
            assert_eq!(archive.keyspace.scan_prefix([BLOCK_PREFIX]).count(), 10);
            assert_eq!(archive.segments.list_segments(), [1, 2]);
        });
    }
}
