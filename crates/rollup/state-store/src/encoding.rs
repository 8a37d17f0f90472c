//! The bytes of sorted entries, in buckets, runs, the log and snapshots.
//!
//! An entry is its key, the length of its value without leading zeros, and those bytes. A zero value deletes the key.

use interlane_merkle::compare_state_keys;
use interlane_primitives::Hash;
use itertools::{EitherOrBoth, Itertools};

/// A key and its value.
pub type Entry = (Hash, Hash);

/// The key and the length of the value.
const HEADER_BYTES: usize = size_of::<Hash>() + 1;
pub const MIN_ENTRY_BYTES: usize = HEADER_BYTES;
pub const MAX_ENTRY_BYTES: usize = HEADER_BYTES + size_of::<Hash>();

/// Appends the encoding of `entries` to `bytes`.
pub fn encode_entries(entries: &[Entry], bytes: &mut Vec<u8>) {
    for (key, value) in entries {
        let halves = value.0.as_chunks().0;
        let (high, low) = (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]));
        let zero_count = (if high == 0 { u128::BITS + low.leading_zeros() } else { high.leading_zeros() } / 8) as usize;
        bytes.extend_from_slice(&key.0);
        bytes.push((value.len() - zero_count) as u8);
        bytes.extend_from_slice(&value[zero_count..]);
    }
}

/// Iterates over the key and the whole encoding of each entry in `bytes`.
fn iter_encoded(mut bytes: &[u8]) -> impl Iterator<Item = (&Hash, &[u8])> {
    std::iter::from_fn(move || {
        let (key, [value_length, ..]) = bytes.split_first_chunk()? else { return None };
        Some((key.into(), bytes.split_off(..HEADER_BYTES + usize::from(*value_length))?))
    })
}

/// Every entry has at least 32 bytes, so this loads its last 32 and clears those before the value.
fn decode_value(encoded: &[u8]) -> Hash {
    const MASKS: [[u8; 32]; 2] = [[0; 32], [u8::MAX; 32]];
    let mask: &[u8; 32] =
        MASKS.as_flattened()[encoded.len() - HEADER_BYTES..].first_chunk().expect("a value has 32 bytes");
    let tail: &[u8; 32] = encoded.last_chunk().expect("an entry has its key");
    Hash::new(std::array::from_fn(|index| tail[index] & mask[index]))
}

pub fn iter_entries(bytes: &[u8]) -> impl Iterator<Item = Entry> {
    iter_encoded(bytes).map(|(key, encoded)| (*key, decode_value(encoded)))
}

/// Decodes untrusted `bytes`, unless an entry is malformed or the keys do not strictly ascend.
pub fn decode_entries(bytes: &[u8]) -> Option<Vec<Entry>> {
    let (mut entries, mut length) = (Vec::<Entry>::with_capacity(bytes.len() / MIN_ENTRY_BYTES), 0);
    for (key, encoded) in iter_encoded(bytes) {
        if encoded.len() > MAX_ENTRY_BYTES
            || entries.last().is_some_and(|(last, _)| compare_state_keys(last, key).is_ge())
        {
            return None;
        }
        entries.push((*key, decode_value(encoded)));
        length += encoded.len();
    }
    (length == bytes.len()).then_some(entries)
}

/// Returns the changes that turn the sorted entries `source` into `target`.
pub fn compute_changes(source: &[Entry], target: &[Entry]) -> Vec<Entry> {
    let pairs = source.iter().merge_join_by(target, |left, right| compare_state_keys(&left.0, &right.0));
    let changes = pairs.filter_map(|pair| match pair {
        EitherOrBoth::Left((key, _)) => Some((*key, Hash::ZERO)),
        EitherOrBoth::Right(entry) => Some(*entry),
        EitherOrBoth::Both(old_entry, entry) => (old_entry != entry).then_some(*entry),
    });
    changes.collect()
}

/// Returns the sorted `entries` after the sorted `changes`, without the deleted ones.
pub fn apply_changes(entries: &[Entry], changes: &[Entry]) -> Vec<Entry> {
    let pairs = entries.iter().merge_join_by(changes, |left, right| compare_state_keys(&left.0, &right.0));
    let mut merged = Vec::with_capacity(entries.len() + changes.len());
    merged.extend(pairs.map(|pair| *pair.into_right()).filter(|(_, value)| !value.is_zero()));
    merged
}

pub fn count_entries(bytes: &[u8]) -> usize {
    iter_encoded(bytes).count()
}

/// Returns the value of `key` in `bytes`, which is zero if they delete it.
pub fn find_value(bytes: &[u8], key: &Hash) -> Option<Hash> {
    let (found_key, encoded) = iter_encoded(bytes).find(|(other, _)| compare_state_keys(other, key).is_ge())?;
    (found_key == key).then(|| decode_value(encoded))
}

/// Calls `visit` with the sorted union of the entries in `older` and `newer`. Of equal keys, that of `newer` remains.
#[inline]
fn visit_merged(older: &[u8], newer: &[u8], mut visit: impl FnMut(&Hash, &[u8])) {
    let mut newer = iter_encoded(newer);
    let mut next_newer = newer.next();
    for (key, encoded) in iter_encoded(older) {
        let mut is_replaced = false;
        while let Some((newer_key, newer_encoded)) = next_newer
            && compare_state_keys(newer_key, key).is_le()
        {
            visit(newer_key, newer_encoded);
            (is_replaced, next_newer) = (newer_key == key, newer.next());
        }
        if !is_replaced {
            visit(key, encoded);
        }
    }
    next_newer.into_iter().chain(newer).for_each(|(key, encoded)| visit(key, encoded));
}

/// Appends the changes `older` and then `newer` to `merged`, as one sorted list that keeps their deletions.
pub fn merge_changes(older: &[u8], newer: &[u8], merged: &mut Vec<u8>) {
    visit_merged(older, newer, |_, encoded| merged.extend_from_slice(encoded));
}

/// Appends the entries of `bucket` after `changes` to `entries`, without the deleted ones.
pub fn decode_changed_entries(bucket: &[u8], changes: &[u8], entries: &mut Vec<Entry>) {
    visit_merged(bucket, changes, |key, encoded| {
        if encoded.len() > HEADER_BYTES {
            entries.push((*key, decode_value(encoded)));
        }
    });
}
