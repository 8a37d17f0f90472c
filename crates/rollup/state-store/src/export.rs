//! Reads a committed version by key prefix, whole or as the changes since an earlier version.

use std::io;
use std::sync::Arc;

use interlane_merkle::{KeyPrefix, StateTrie};
use interlane_primitives::Hash;
use itertools::Itertools;

use crate::change_file::{ChangeFile, merge_change_lists};
use crate::encoding::{Entry, MIN_ENTRY_BYTES};
use crate::snapshot::{Snapshot, StoredVersion};
use crate::{StateId, StateStore};

/// One version of a state. It keeps that version's files on disk, but no node of its trie in memory.
pub struct StateExport {
    version: Arc<StoredVersion>,
    /// Oldest first. They end at this version.
    change_files: Vec<Arc<ChangeFile>>,
    subtrees: Vec<(KeyPrefix, Hash)>,
}

impl StateStore {
    /// Pins the state `id`, whose last checkpoint is `trie`. It reads no shard that has at most `max_subtree_entries`.
    pub fn export_state(&self, id: StateId, trie: &StateTrie, max_subtree_entries: usize) -> io::Result<StateExport> {
        let (version, change_files) = {
            let writer = &mut *self.writer.lock();
            // After a failure the export has no changes, but all entries.
            writer.flush_changes(|other_id, _| other_id == id).ok();
            let Some(state) = writer.states.get(&id).filter(|state| state.root == trie.root()) else {
                let message = format!("the last checkpoint of state {id} does not have the root {}", trie.root());
                return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
            };
            (state.head.clone(), state.change_log.files.clone())
        };
        let subtrees = list_subtrees(&version.get_snapshot(), trie, max_subtree_entries)?;
        Ok(StateExport { version, change_files, subtrees })
    }
}

/// Divides the keys into the shards, except that it splits those above `max_entries`, and no subtree of one entry.
fn list_subtrees(snapshot: &Snapshot, trie: &StateTrie, max_entries: usize) -> io::Result<Vec<(KeyPrefix, Hash)>> {
    let (mut subtrees, mut stack) = (Vec::new(), vec![KeyPrefix::ROOT]);
    while let Some(prefix) = stack.pop() {
        let (root, shard) =
            (trie.read_subtree_roots(&[prefix])?[0], &snapshot.shards[snapshot.find_shard(prefix.first_key())]);
        let byte_count =
            shard.runs.iter().map(|run| run.count_memory_bytes()).sum::<usize>() + shard.file.get_length() as usize;
        let should_split = !(root.is_leaf || root.hash.is_zero())
            && (shard.file.prefix.depth() > prefix.depth()
                || (byte_count / MIN_ENTRY_BYTES > max_entries
                    && prefix.select_entries(&shard.read_all_entries()?).len() > max_entries));
        match should_split {
            true => stack.extend(prefix.split().into_iter().rev()),
            false => subtrees.push((prefix, root.hash)),
        }
    }
    Ok(subtrees)
}

impl StateExport {
    /// Returns subtrees in key order that cover every key, with their hashes. Each one's parent has several entries.
    pub fn subtrees(&self) -> &[(KeyPrefix, Hash)] {
        &self.subtrees
    }

    /// Returns the entries with `prefix`, unless they are more than `max_count`.
    pub fn read_entries(&self, prefix: KeyPrefix, max_count: usize) -> io::Result<Option<Vec<Entry>>> {
        let (snapshot, mut entries) = (self.version.get_snapshot(), Vec::new());
        let indexes = snapshot.find_shard(prefix.first_key())..=snapshot.find_shard(&prefix.compute_last_key());
        for shard in &snapshot.shards[indexes] {
            entries.extend_from_slice(prefix.select_entries(&shard.read_all_entries()?));
            if entries.len() > max_count {
                return Ok(None);
            }
        }
        Ok(Some(entries))
    }

    /// Returns the current value of each key with `prefix` that has changed since version `base_number`, and maybe of other
    /// keys. Returns `None` if the changes are not recorded from there, or are more than `max_count`. It reads no shard.
    pub fn read_changes(
        &self,
        base_number: u64,
        prefix: KeyPrefix,
        max_count: usize,
    ) -> io::Result<Option<Vec<Entry>>> {
        if self.change_files.first().is_none_or(|file| file.numbers.start > base_number) {
            return Ok(None);
        }
        let files = self.change_files.iter().filter(|file| file.numbers.end > base_number);
        let changes = merge_change_lists(files.map(|file| file.iter_from(*prefix.first_key())));
        let changes = changes.take_while(|change| !change.as_ref().is_ok_and(|(key, _)| !prefix.contains(key)));
        let changes: Vec<Entry> = changes.take(max_count + 1).try_collect()?;
        Ok((changes.len() <= max_count).then_some(changes))
    }
}
