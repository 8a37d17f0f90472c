//! Decides which groups of entries an uploaded snapshot shares with the previous one.
//!
//! A group holds either a whole key range or the changes between two uploads. Each upload appends its changes, and
//! replaces the oldest ranges by their current contents. Changes that are older than every range are dropped. The cost
//! of an upload therefore follows the changes and not the state (`journal/decisions/incremental-snapshots.md`).

use std::collections::{BTreeMap, VecDeque};
use std::io;

use interlane_primitives::{Bytes, Hash};
use interlane_rollup_state::{ALL_KEYS, KeyRange, StateEntries};
use interlane_wire::storage::SnapshotDescriptor;

use super::CHUNK_BYTES;
use super::change_log::count_bytes;
use super::format::{bound_import_bytes, encode_group, merge_groups};

/// Bytes of ranges that are rewritten for each byte of changes. Stored changes add its reciprocal to a snapshot's size.
const REWRITE_FACTOR: usize = 3;
/// Makes a small range merge with its successor, which bounds the number of groups.
const MIN_REWRITE_BYTES: usize = CHUNK_BYTES / 4;

struct Group {
    hash: Hash,
    byte_count: usize,
    import_bytes: u64,
    /// `None` for a group of changes.
    range: Option<KeyRange>,
}

/// The groups of one chain's last uploaded snapshot.
#[derive(Default)]
pub(super) struct Layout {
    /// Oldest first.
    groups: VecDeque<Group>,
    last_change_bytes: usize,
}

impl Layout {
    /// Removes the groups that the next snapshot replaces, and returns the ranges to read for it.
    ///
    /// `changes` are those since the last snapshot, if they are known.
    pub fn remove_oldest_ranges(&mut self, changes: Option<&[Bytes]>) -> Vec<KeyRange> {
        let Some(changes) = changes.filter(|_| !self.groups.is_empty()) else {
            self.groups.clear();
            return vec![ALL_KEYS];
        };
        let min_bytes = if changes.is_empty() { 0 } else { MIN_REWRITE_BYTES };
        let mut remaining_bytes = min_bytes.max(REWRITE_FACTOR * self.last_change_bytes);
        let mut ranges = Vec::<KeyRange>::new();
        while let Some(group) = self.groups.front().filter(|group| remaining_bytes > 0 || group.range.is_none()) {
            if let Some(range) = group.range.clone() {
                remaining_bytes = remaining_bytes.saturating_sub(group.byte_count);
                match ranges.last_mut().filter(|previous| previous.end == range.start) {
                    Some(previous) => previous.end = range.end,
                    None => ranges.push(range),
                }
            }
            self.groups.pop_front();
        }
        ranges
    }

    /// Appends `changes` and the current entries of the removed ranges. Returns the new groups by hash.
    pub fn append_groups(
        &mut self,
        changes: Vec<Bytes>,
        scans: Vec<(KeyRange, StateEntries)>,
    ) -> io::Result<BTreeMap<Hash, Bytes>> {
        let (changes, is_incremental) = (merge_groups(changes)?, !self.groups.is_empty());
        self.last_change_bytes = count_bytes(&changes);
        let mut new_groups = BTreeMap::new();
        let mut append_group = |bytes: Bytes, range| {
            let hash = SnapshotDescriptor::hash_chunk(&bytes);
            self.groups.push_back(Group {
                hash,
                byte_count: bytes.len(),
                import_bytes: bound_import_bytes(&bytes),
                range,
            });
            new_groups.insert(hash, bytes);
        };
        if is_incremental {
            changes.into_iter().for_each(|bytes| append_group(bytes, None));
        }
        for (KeyRange { mut start, end }, entries) in scans {
            itertools::process_results(entries, |entries| {
                let mut entries = entries.peekable();
                while start < end {
                    let bytes = encode_group(&mut entries);
                    let next_start = entries.peek().map_or(&end, |(key, _)| key).clone();
                    append_group(bytes, Some(std::mem::replace(&mut start, next_start.clone())..next_start));
                }
            })?;
        }
        Ok(new_groups)
    }

    /// Returns the sum of [`bound_import_bytes`] over all groups.
    pub fn sum_import_bytes(&self) -> u64 {
        self.groups.iter().map(|group| group.import_bytes).sum()
    }

    pub fn iter_hashes(&self) -> impl Iterator<Item = Hash> {
        self.groups.iter().map(|group| group.hash)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::super::format::encode_groups;
    use super::*;

    fn encode_map(entries: &BTreeMap<Bytes, Bytes>) -> Vec<Bytes> {
        encode_groups(entries.iter().map(|(key, value)| (&key[..], &value[..])))
    }

    #[test]
    fn snapshots_equal_the_state_and_their_cost_follows_the_changes() {
        let (mut rng, mut layout) = (StdRng::seed_from_u64(1), Layout::default());
        let (mut state, mut stored_groups) = (BTreeMap::new(), BTreeMap::new());
        for round in 0..40 {
            let change_count = if round == 0 { 20_000 } else { [400, 1, 400, 0][round % 4] };
            let changes = BTreeMap::from_iter((0..change_count).map(|_| {
                let (key, mut value) = (rng.random_range(0..20_000_u32).to_be_bytes(), vec![0; 1_000]);
                rng.fill(&mut value[..]);
                (Bytes::copy_from_slice(&key), Bytes::from(value))
            }));
            state.extend(changes.clone());
            let changes = (round != 0 && round != 34).then(|| encode_map(&changes));
            let is_incremental = changes.is_some();

            let scans = layout.remove_oldest_ranges(changes.as_deref()).into_iter().map(|range| {
                let entries = state.range(range.clone()).map(|(key, value)| Ok((key.clone(), value.clone())));
                (range, Box::new(Vec::from_iter(entries).into_iter()) as StateEntries)
            });
            let new_groups = layout.append_groups(changes.unwrap_or_default(), scans.collect()).unwrap();
            let uploaded_bytes: usize = new_groups.values().map(Bytes::len).sum();
            stored_groups.extend(new_groups);

            let snapshot = Vec::from_iter(layout.iter_hashes().map(|hash| stored_groups[&hash].clone()));
            let expected = encode_map(&state);
            assert!(count_bytes(&snapshot) < count_bytes(&expected) * 4 / 3, "round {round}");
            assert_eq!(uploaded_bytes < count_bytes(&expected) / 3, is_incremental, "round {round}");
            assert!(merge_groups(snapshot).unwrap() == expected, "wrong entries in round {round}");
        }
    }
}
