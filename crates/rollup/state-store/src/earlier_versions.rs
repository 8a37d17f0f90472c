//! How a state's newest stored version differs from an earlier one, for a checkpoint that descends from that one.
//!
//! It is common: a node that lags hashes block 8 from block 0, then block 5 from block 0, and commits 5 and later 8.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Weak};

use interlane_merkle::{StoredEntries, compare_state_keys};
use interlane_primitives::Hash;

use crate::encoding::{Entry, compute_changes};
use crate::snapshot::StoredVersion;

/// For how many commits the changed keys are kept. The difference from an older version needs a read of both.
const MAX_COMMIT_COUNT: u64 = 16;
/// Keys whose buckets are read together.
const PREFETCHED_KEY_COUNT: usize = 64;

#[derive(Default)]
pub struct EarlierVersions {
    /// Oldest first.
    versions: VecDeque<EarlierVersion>,
    commit_count: u64,
}

struct EarlierVersion {
    version: Weak<StoredVersion>,
    /// Includes every key in which the next version differs.
    changed_keys: Vec<Hash>,
    commit_index: u64,
}

impl EarlierVersions {
    /// Records the `versions` that one commit has left behind, oldest first, each with the keys that changed after it.
    pub fn record_commit(&mut self, versions: Vec<(Weak<StoredVersion>, Vec<Hash>)>) {
        let commit_index = self.commit_count;
        self.commit_count += 1;
        let versions = versions.into_iter();
        self.versions.extend(versions.map(|(version, changed_keys)| EarlierVersion {
            version,
            changed_keys,
            commit_index,
        }));
        let is_obsolete = |earlier: &mut EarlierVersion| {
            earlier.version.strong_count() == 0 || earlier.commit_index + MAX_COMMIT_COUNT < self.commit_count
        };
        while self.versions.pop_front_if(is_obsolete).is_some() {}
    }

    /// Returns the sorted changes that turn `head` back into `ancestor`, without those that `overwritten` replaces.
    pub fn compute_undo_changes(
        &self,
        head: &Arc<StoredVersion>,
        ancestor: &Arc<StoredVersion>,
        overwritten: &[Entry],
    ) -> io::Result<Vec<Entry>> {
        if Arc::ptr_eq(head, ancestor) {
            return Ok(Vec::new());
        }
        let Some(index) = self.versions.iter().position(|earlier| earlier.version.as_ptr() == Arc::as_ptr(ancestor))
        else {
            return compare_versions(head, ancestor);
        };
        let mut keys: Vec<Hash> =
            self.versions.range(index..).flat_map(|earlier| &earlier.changed_keys).copied().collect();
        keys.retain(|key| overwritten.binary_search_by(|(other, _)| compare_state_keys(other, key)).is_err());
        keys.sort_unstable_by(compare_state_keys);
        keys.dedup();
        let mut changes = Vec::with_capacity(keys.len());
        for keys in keys.chunks(PREFETCHED_KEY_COUNT) {
            ancestor.prefetch_keys(keys);
            for key in keys {
                changes.push((*key, ancestor.read_value(key)?));
            }
        }
        Ok(changes)
    }
}

/// Returns the sorted changes that turn `source` into `target`. It reads every shard that they do not share.
fn compare_versions(source: &StoredVersion, target: &StoredVersion) -> io::Result<Vec<Entry>> {
    let (target_snapshot, mut changes) = (target.get_snapshot(), Vec::new());
    for shard in &source.get_snapshot().shards {
        let prefix = shard.file.prefix;
        // Shards only split, so the older one has the whole prefix.
        let target_shard = &target_snapshot.shards[target_snapshot.find_shard(prefix.first_key())];
        if Arc::ptr_eq(shard, target_shard) {
            continue;
        }
        let (source_entries, target_entries) = (shard.read_all_entries()?, target_shard.read_all_entries()?);
        changes.extend(compute_changes(&source_entries, prefix.select_entries(&target_entries)));
    }
    Ok(changes)
}
