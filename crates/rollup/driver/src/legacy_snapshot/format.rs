//! The bytes of a snapshot: a version, a [`Snapshot`], and any number of compressed groups of further state entries.
//!
//! The keys of a group strictly ascend. Of several entries with one key, the last counts.

use std::io;

use borsh::BorshDeserialize;
use interlane_history::{HashedReceipts, QueueSnapshot, ReleaseNodes};
use interlane_primitives::codec::DecodeError;
use interlane_primitives::{Bytes, ChainRecord, FinalityProof, Inclusion};
use interlane_rollup_state::StoredHead;
use interlane_wire::compression::decompress_field;

use super::entries::SnapshotEntries;
use super::{LegacyError, MAX_SNAPSHOT_BYTES};

const SNAPSHOT_VERSION: u8 = 5;
/// Version 4 has no release nodes, and version 3 no groups either.
const OLDEST_SNAPSHOT_VERSION: u8 = 3;
const TYPE_NAME: &str = "snapshot";

#[derive(BorshDeserialize)]
pub(super) struct Snapshot {
    _proof: (FinalityProof, Inclusion<ChainRecord>),
    pub head: StoredHead,
    /// Sorted by key. Only version 3 has its state entries here.
    inline_entries: Vec<(Bytes, Bytes)>,
    /// Those of the state's own block.
    pub receipts: HashedReceipts,
    /// One for each queue that is not empty, in the order of the channel records.
    pub queues: Vec<QueueSnapshot>,
    /// They follow the other fields, from version 5 on.
    #[borsh(skip)]
    pub release_nodes: ReleaseNodes,
}

fn read_version(bytes: &mut &[u8]) -> Result<u8, DecodeError> {
    match bytes.split_off_first().copied() {
        Some(version @ OLDEST_SNAPSHOT_VERSION..=SNAPSHOT_VERSION) => Ok(version),
        actual => Err(DecodeError::Version { type_name: TYPE_NAME, expected: SNAPSHOT_VERSION, actual }),
    }
}

fn convert_error(source: io::Error) -> DecodeError {
    DecodeError::Malformed { type_name: TYPE_NAME, source }
}

impl Snapshot {
    /// Decodes the first two fields from the start of untrusted `bytes`.
    pub(super) fn decode_proof(mut bytes: &[u8]) -> Result<(FinalityProof, Inclusion<ChainRecord>), DecodeError> {
        read_version(&mut bytes)?;
        BorshDeserialize::deserialize(&mut bytes).map_err(convert_error)
    }

    /// Decodes untrusted `bytes`, and returns all state entries separately.
    pub(super) fn decode(bytes: &Bytes) -> Result<(Self, SnapshotEntries), LegacyError> {
        let mut remaining = &bytes[..];
        let version = read_version(&mut remaining)?;
        let mut snapshot = Self::deserialize(&mut remaining).map_err(convert_error)?;
        if version == SNAPSHOT_VERSION {
            snapshot.release_nodes = BorshDeserialize::deserialize(&mut remaining).map_err(convert_error)?;
        }
        let mut entries = SnapshotEntries::new(std::mem::take(&mut snapshot.inline_entries)).map_err(convert_error)?;
        let mut groups = bytes.slice_ref(remaining);
        while !groups.is_empty() {
            entries.take_group(&mut groups).map_err(convert_error)?;
            if entries.get_byte_count() > MAX_SNAPSHOT_BYTES {
                return Err(LegacyError::TooLarge);
            }
        }
        Ok((snapshot, entries))
    }
}

/// Returns the entries of the group at the start of `bytes`, and advances `bytes` past it.
pub(super) fn decode_group(bytes: &mut &[u8]) -> io::Result<Vec<(Bytes, Bytes)>> {
    let group = Bytes::from(decompress_field::<Vec<u8>>(bytes)?);
    Ok(parse_entries(&group)?.into_iter().map(|(key, value)| (group.slice_ref(key), group.slice_ref(value))).collect())
}

fn parse_entries(mut bytes: &[u8]) -> io::Result<Vec<(&[u8], &[u8])>> {
    let mut entries = Vec::new();
    while !bytes.is_empty() {
        entries.push((parse_slice(&mut bytes)?, parse_slice(&mut bytes)?));
    }
    Ok(entries)
}

/// Reads the encoding of a byte slice without the copy that borsh makes.
fn parse_slice<'a>(bytes: &mut &'a [u8]) -> io::Result<&'a [u8]> {
    let length = u32::deserialize(bytes)? as usize;
    bytes.split_off(..length).ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
}
