//! The bytes of a snapshot: a version, a [`Snapshot`], and any number of compressed groups of further state entries.
//!
//! The keys of a group strictly ascend. Of several entries with one key, the last counts.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::codec::DecodeError;
use interlane_primitives::{Bytes, ChainRecord, FinalityProof, Inclusion, codec};
use interlane_wire::compression::{compress_field, decompress_field};

use super::entries::{MIN_GROUP_BYTES, SnapshotEntries};
use super::{CHUNK_BYTES, MAX_SNAPSHOT_BYTES, Snapshot, SnapshotError};

const SNAPSHOT_VERSION: u8 = 5;
/// Version 4 has no release nodes, and version 3 no groups either.
const OLDEST_SNAPSHOT_VERSION: u8 = 3;
const TYPE_NAME: &str = "snapshot";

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
    /// Returns the bytes that precede the groups.
    pub(super) fn encode_prefix(&self) -> Vec<u8> {
        codec::encode_versioned(SNAPSHOT_VERSION, &(self, &self.release_nodes))
    }

    /// Decodes the first two fields from the start of untrusted `bytes`.
    pub(super) fn decode_proof(mut bytes: &[u8]) -> Result<(FinalityProof, Inclusion<ChainRecord>), DecodeError> {
        read_version(&mut bytes)?;
        BorshDeserialize::deserialize(&mut bytes).map_err(convert_error)
    }

    /// Decodes untrusted `bytes`, and returns all state entries separately.
    pub(super) fn decode(bytes: &Bytes) -> Result<(Self, SnapshotEntries), SnapshotError> {
        let mut remaining = &bytes[..];
        let version = read_version(&mut remaining)?;
        let mut snapshot = Self::deserialize(&mut remaining).map_err(convert_error)?;
        if version == SNAPSHOT_VERSION {
            snapshot.release_nodes = BorshDeserialize::deserialize(&mut remaining).map_err(convert_error)?;
        }
        let inline_groups = encode_groups(std::mem::take(&mut snapshot.inline_entries).into_iter());
        let mut entries = SnapshotEntries::default();
        for mut groups in inline_groups.into_iter().chain([bytes.slice_ref(remaining)]) {
            while !groups.is_empty() {
                entries.take_group(&mut groups).map_err(convert_error)?;
                if entries.get_byte_count() > MAX_SNAPSHOT_BYTES {
                    return Err(SnapshotError::TooLarge);
                }
            }
        }
        Ok((snapshot, entries))
    }
}

/// Encodes the next [`CHUNK_BYTES`] of `entries` as one group.
pub(super) fn encode_group(entries: &mut impl Iterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>) -> Bytes {
    let mut encode = || -> io::Result<Bytes> {
        let (mut uncompressed, mut group) = (Vec::new(), Vec::new());
        while uncompressed.len() < CHUNK_BYTES
            && let Some((key, value)) = entries.next()
        {
            (key.as_ref(), value.as_ref()).serialize(&mut uncompressed)?;
        }
        compress_field(&uncompressed, &mut group)?;
        Ok(group.into())
    };
    encode().expect("writing to a vector cannot fail")
}

/// Encodes all of `entries`.
pub(super) fn encode_groups(entries: impl Iterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>) -> Vec<Bytes> {
    let mut entries = entries.peekable();
    std::iter::from_fn(|| entries.peek().is_some().then(|| encode_group(&mut entries))).collect()
}

/// Returns the entries of the group at the start of `bytes`, and advances `bytes` past it.
pub(super) fn decode_group(bytes: &mut &[u8]) -> io::Result<Vec<(Bytes, Bytes)>> {
    let group = decompress_group(bytes)?;
    Ok(parse_entries(&group)?.into_iter().map(|(key, value)| (group.slice_ref(key), group.slice_ref(value))).collect())
}

/// Returns an upper bound of what an importer counts for the encoded `group` against [`MAX_SNAPSHOT_BYTES`].
pub(super) fn bound_import_bytes(group: &[u8]) -> u64 {
    let (_, uncompressed_length) =
        <(u32, u32)>::deserialize(&mut &*group).expect("a group starts with its two lengths");
    u64::from(uncompressed_length).max(group.len().max(MIN_GROUP_BYTES) as u64)
}

/// Returns groups with the last entry of each key in `groups`.
pub(super) fn merge_groups(groups: Vec<Bytes>) -> io::Result<Vec<Bytes>> {
    let groups = groups.into_iter().map(|group| decompress_group(&mut &group[..])).collect::<io::Result<Vec<_>>>()?;
    let mut entries = Vec::new();
    for group in &groups {
        entries.extend(parse_entries(group)?);
    }
    merge_entries(&mut entries);
    Ok(encode_groups(entries.into_iter()))
}

fn decompress_group(bytes: &mut &[u8]) -> io::Result<Bytes> {
    decompress_field::<Vec<u8>>(bytes).map(Bytes::from)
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

/// Sorts `entries`, and keeps the last of each key. The stable sort merges the runs that are already sorted.
fn merge_entries<T: Ord>(entries: &mut Vec<(T, T)>) {
    entries.sort_by(|left, right| left.0.cmp(&right.0));
    entries.dedup_by(|next, previous| {
        let is_duplicate = next.0 == previous.0;
        if is_duplicate {
            std::mem::swap(next, previous);
        }
        is_duplicate
    });
}
