//! The bytes of a snapshot: a version, a [`Snapshot`], and any number of compressed groups of further state entries.
//!
//! Of several entries with one key, the last counts.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::codec::DecodeError;
use interlane_primitives::{Bytes, codec};
use interlane_wire::compression::{compress_field, decompress_field};

use super::{CHUNK_BYTES, MAX_SNAPSHOT_BYTES, Snapshot, SnapshotError};

const SNAPSHOT_VERSION: u8 = 4;
/// The same format without groups.
const OLDEST_SNAPSHOT_VERSION: u8 = 3;

impl Snapshot {
    /// Returns the bytes that precede the groups.
    pub(super) fn encode_prefix(&self) -> Vec<u8> {
        codec::encode_versioned(SNAPSHOT_VERSION, self)
    }

    /// Decodes untrusted `bytes`. The state's entries are sorted by key, and each key occurs once.
    pub(super) fn decode(mut bytes: &[u8]) -> Result<Self, SnapshotError> {
        let (type_name, actual) = ("snapshot", bytes.split_off_first().copied());
        if !matches!(actual, Some(OLDEST_SNAPSHOT_VERSION..=SNAPSHOT_VERSION)) {
            return Err(DecodeError::Version { type_name, expected: SNAPSHOT_VERSION, actual }.into());
        }
        let convert_error = |source| DecodeError::Malformed { type_name, source };
        let (mut snapshot, mut byte_count) = (Self::deserialize(&mut bytes).map_err(convert_error)?, 0);
        while !bytes.is_empty() {
            let group = decompress_group(&mut bytes).map_err(convert_error)?;
            let entries = parse_entries(&group).map_err(convert_error)?;
            // Short entries take more memory than their encoding.
            byte_count += group.len().max(entries.len() * size_of::<(Bytes, Bytes)>()) as u64;
            if byte_count > MAX_SNAPSHOT_BYTES {
                return Err(SnapshotError::TooLarge);
            }
            let entries = entries.into_iter().map(|(key, value)| (group.slice_ref(key), group.slice_ref(value)));
            snapshot.state.entries.extend(entries);
        }
        merge_entries(&mut snapshot.state.entries);
        Ok(snapshot)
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
pub(super) fn encode_groups<'a>(entries: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> Vec<Bytes> {
    let mut entries = entries.peekable();
    std::iter::from_fn(|| entries.peek().is_some().then(|| encode_group(&mut entries))).collect()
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
