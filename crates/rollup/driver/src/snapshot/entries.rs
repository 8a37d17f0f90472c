//! Reads the state entries of a received snapshot in key order, while most of them stay compressed.

use std::cmp::Reverse;
use std::io;

use interlane_primitives::Bytes;
use itertools::Itertools;

use super::format::decode_group;

/// What a group counts at least in [`SnapshotEntries::get_byte_count`], because its iterator takes memory too.
pub(super) const MIN_GROUP_BYTES: usize = 1024;

/// Groups of entries that are known to decode.
#[derive(Default)]
pub(super) struct SnapshotEntries {
    /// Oldest first. The keys ascend through the groups of a run, so only one of them is decompressed at a time.
    runs: Vec<Vec<Bytes>>,
    last_key: Bytes,
    byte_count: u64,
}

impl SnapshotEntries {
    /// Checks the group at the start of `bytes`, and removes it from them. Its entries replace those of earlier groups.
    pub fn take_group(&mut self, bytes: &mut Bytes) -> io::Result<()> {
        let mut remaining = &bytes[..];
        let entries = decode_group(&mut remaining)?;
        let group = bytes.split_to(bytes.len() - remaining.len());
        // Short entries take more memory than their encoding.
        let entry_sizes = entries.iter().map(|(key, value)| (key.len() + value.len()).max(size_of::<(Bytes, Bytes)>()));
        self.byte_count += MIN_GROUP_BYTES.max(entry_sizes.sum()) as u64;
        if !entries.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(io::Error::other("the keys of a group do not ascend"));
        }
        if let Some(((first_key, _), (last_key, _))) = entries.first().zip(entries.last()) {
            match self.runs.last_mut().filter(|_| self.last_key < first_key) {
                Some(run) => run.push(group),
                None => self.runs.push(vec![group]),
            }
            self.last_key = Bytes::copy_from_slice(last_key);
        }
        Ok(())
    }

    /// Returns about the memory that the groups would take if all were decompressed.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Returns the last entry of each key, in key order.
    pub fn iter(&self) -> impl Iterator<Item = (Bytes, Bytes)> {
        let decode_checked = |group: &Bytes| decode_group(&mut &group[..]).expect("take_group has decoded the group");
        let runs = self.runs.iter().enumerate().map(|(run_index, run)| {
            run.iter().flat_map(decode_checked).map(move |(key, value)| ((key, Reverse(run_index)), value))
        });
        let merged = runs.kmerge_by(|left, right| left.0 < right.0).map(|((key, _), value)| (key, value));
        merged.dedup_by(|left, right| left.0 == right.0)
    }
}

#[cfg(test)]
mod tests {
    use super::super::format::{bound_import_bytes, encode_group};
    use super::*;

    fn create_group(keys: &[u8], value: u8) -> Bytes {
        encode_group(&mut keys.iter().map(|&key| ([key], [value])))
    }

    #[test]
    fn uploader_never_counts_less_than_the_importer() {
        for entry_count in [0, 1, 200] {
            let mut group = encode_group(&mut (0..entry_count).map(|index| ([index; 32], [0; 32])));
            let (bound, mut entries) = (bound_import_bytes(&group), SnapshotEntries::default());
            entries.take_group(&mut group).unwrap();
            assert!((bound * 3 / 4..=bound).contains(&entries.get_byte_count()), "{entry_count} entries");
        }
    }

    #[test]
    fn later_groups_replace_earlier_ones_and_unsorted_groups_are_refused() {
        let mut entries = SnapshotEntries::default();
        for (value, keys) in (0..).zip([&[4, 6][..], &[7, 9], &[], &[9], &[1, 6, 8], &[6]]) {
            entries.take_group(&mut create_group(keys, value)).unwrap();
        }
        let actual = Vec::from_iter(entries.iter().map(|(key, value)| (key[0], value[0])));
        assert_eq!(actual, [(1, 4), (4, 0), (6, 5), (7, 1), (8, 4), (9, 3)]);
        for keys in [[2, 1], [1, 1]] {
            assert!(entries.take_group(&mut create_group(&keys, 0)).is_err());
        }
    }
}
