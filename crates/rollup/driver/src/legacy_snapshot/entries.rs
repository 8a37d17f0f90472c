//! Reads the state entries of a received snapshot in key order, while most of them stay compressed.

use std::cmp::Reverse;
use std::io;

use interlane_primitives::Bytes;
use itertools::Itertools;

use super::format::decode_group;

/// What a group counts at least in [`SnapshotEntries::get_byte_count`], because its iterator takes memory too.
const MIN_GROUP_BYTES: usize = 1024;

/// Groups of entries that are known to decode.
pub(super) struct SnapshotEntries {
    /// They precede all groups.
    inline_entries: Vec<(Bytes, Bytes)>,
    /// Oldest first. The keys ascend through the groups of a run, so only one of them is decompressed at a time.
    runs: Vec<Vec<Bytes>>,
    last_key: Bytes,
    byte_count: u64,
}

fn check_order(entries: &[(Bytes, Bytes)]) -> io::Result<()> {
    let is_ascending = entries.is_sorted_by(|left, right| left.0 < right.0);
    is_ascending.then_some(()).ok_or_else(|| io::Error::other("the keys of a group do not ascend"))
}

impl SnapshotEntries {
    pub fn new(inline_entries: Vec<(Bytes, Bytes)>) -> io::Result<Self> {
        check_order(&inline_entries)?;
        Ok(Self { inline_entries, runs: Vec::new(), last_key: Bytes::new(), byte_count: 0 })
    }

    /// Checks the group at the start of `bytes`, and removes it from them. Its entries replace those of earlier groups.
    pub fn take_group(&mut self, bytes: &mut Bytes) -> io::Result<()> {
        let mut remaining = &bytes[..];
        let entries = decode_group(&mut remaining)?;
        let group = bytes.split_to(bytes.len() - remaining.len());
        // Short entries take more memory than their encoding.
        let entry_sizes = entries.iter().map(|(key, value)| (key.len() + value.len()).max(size_of::<(Bytes, Bytes)>()));
        self.byte_count += MIN_GROUP_BYTES.max(entry_sizes.sum()) as u64;
        check_order(&entries)?;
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
        let merged = merged.merge_by(self.inline_entries.iter().cloned(), |left, right| left.0 <= right.0);
        merged.dedup_by(|left, right| left.0 == right.0)
    }
}

#[cfg(test)]
mod tests {
    use interlane_wire::compression::compress_field;

    use super::*;

    fn create_group(keys: &[u8], value: u8) -> Bytes {
        let entries = keys.iter().flat_map(|&key| interlane_primitives::codec::encode(&(vec![key], vec![value])));
        let mut group = Vec::new();
        compress_field(&Vec::from_iter(entries), &mut group).unwrap();
        group.into()
    }

    #[test]
    fn later_groups_replace_earlier_ones_and_unsorted_groups_are_refused() {
        let mut entries = SnapshotEntries::new([2, 4].map(|key| (vec![key].into(), vec![9].into())).into()).unwrap();
        for (value, keys) in (0..).zip([&[4, 6][..], &[7, 9], &[], &[9], &[1, 6, 8], &[6]]) {
            entries.take_group(&mut create_group(keys, value)).unwrap();
        }
        let actual = Vec::from_iter(entries.iter().map(|(key, value)| (key[0], value[0])));
        assert_eq!(actual, [(1, 4), (2, 9), (4, 0), (6, 5), (7, 1), (8, 4), (9, 3)]);
        for keys in [[2, 1], [1, 1]] {
            assert!(entries.take_group(&mut create_group(&keys, 0)).is_err());
        }
    }
}
