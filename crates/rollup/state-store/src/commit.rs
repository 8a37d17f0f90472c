//! Makes versions of several states durable, with one sync.

use std::any::Any;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use interlane_merkle::{Fork, StateTrie, UnstoredChanges, normalize_changes};
use interlane_primitives::Hash;
use itertools::{Itertools, izip};

use crate::encoding::Entry;
use crate::log::LogPosition;
use crate::log_record::{ShardChanges, StateChanges};
use crate::manifest::StateManifest;
use crate::run::Run;
use crate::snapshot::StoredVersion;
use crate::store::{State, Writer};
use crate::{StateId, StateStore};

/// A version of one state, for [`StateStore::commit`].
#[derive(Clone)]
pub struct Checkpoint {
    pub id: StateId,
    /// Any version of the state `id`. Or one that descends from an uncommitted result of [`StateStore::load_state`], which
    /// then replaces that state and all its records.
    pub trie: StateTrie,
    /// Records to insert or overwrite. The state's others remain.
    pub records: Vec<(Bytes, Bytes)>,
    /// The caller's ascending name for the version. The changes between numbered versions are kept for
    /// [`StateExport::read_changes`](crate::StateExport::read_changes), and a version without a number discards them.
    pub number: Option<u64>,
}

impl Checkpoint {
    pub fn new(id: StateId, trie: StateTrie, records: Vec<(Bytes, Bytes)>) -> Self {
        Self { id, trie, records, number: None }
    }
}

/// What a checkpoint changes in memory once it is durable.
struct PreparedCheckpoint {
    /// The version that the changes apply to.
    base: Arc<StoredVersion>,
    /// The forks between `base` and `head`, with their entries. The log has only their sum.
    forks: Vec<(Fork, Arc<StoredVersion>)>,
    /// The keys that changed after the last of `forks`, or after `base`.
    last_keys: Vec<Hash>,
    head: Arc<StoredVersion>,
    is_new_generation: bool,
}

impl StateStore {
    /// Makes `checkpoints` durable. Until then, the nodes that their changes have created cannot be evicted.
    ///
    /// After an error nothing has changed, and the same or other versions can be committed. After a crash each state has
    /// the trie and the records of one checkpoint. Those that replace no state take effect together.
    pub fn commit(&self, checkpoints: Vec<Checkpoint>) -> io::Result<()> {
        if checkpoints.is_empty() {
            return Ok(());
        }
        let writer = &mut *self.writer.lock();
        let position = writer.log.get_end();
        let prepared = checkpoints.iter().map(|checkpoint| writer.prepare_checkpoint(checkpoint, position));
        let (prepared, changes): (Vec<_>, Vec<_>) = prepared.collect::<io::Result<_>>()?;
        if !checkpoints.iter().map(|checkpoint| checkpoint.id).all_unique()
            || !changes.iter().map(|changes| changes.generation).all_unique()
        {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "two checkpoints of a commit have the same state"));
        }
        writer.repair_files()?;
        writer.append_changes(&changes)?;
        if let Err(error) = writer.adopt_generations(&checkpoints, &prepared) {
            writer.log.discard_record(position);
            return Err(error);
        }
        writer.log.record_end();
        for (Checkpoint { id, trie, records, .. }, prepared, changes) in izip!(checkpoints, prepared, changes) {
            self.store_records(id, &records, prepared.is_new_generation);
            writer.apply_checkpoint(id, &trie, prepared, &changes, position);
        }
        self.update_sizes(writer);
        Ok(())
    }

    fn store_records(&self, id: StateId, records: &[(Bytes, Bytes)], replaces_others: bool) {
        let mut all_records = self.records.write();
        let stored = all_records.entry(id).or_default();
        if replaces_others {
            stored.clear();
        }
        // A slice would keep the caller's whole buffer alive.
        stored.extend(records.iter().map(|(key, value)| (Bytes::copy_from_slice(key), Bytes::copy_from_slice(value))));
    }
}

impl Writer {
    /// Computes the version that the log's record at `position` creates, and its part of that record.
    fn prepare_checkpoint(
        &self,
        Checkpoint { id, trie, records, number }: &Checkpoint,
        position: LogPosition,
    ) -> io::Result<(PreparedCheckpoint, StateChanges)> {
        let refuse = |cause| io::Error::new(io::ErrorKind::InvalidInput, format!("the trie for state {id} {cause}"));
        let UnstoredChanges { ancestor, mut forks, mut changes } =
            trie.list_unstored_changes().ok_or_else(|| refuse("is only in memory"))?;
        let ancestor = (ancestor as Arc<dyn Any + Send + Sync>).downcast::<StoredVersion>().ok();
        let ancestor = ancestor.filter(|ancestor| Arc::ptr_eq(&ancestor.files, &self.files));
        let ancestor = ancestor.ok_or_else(|| refuse("belongs to another store"))?;
        let (generation, is_new_generation) = (ancestor.generation, ancestor.is_uncommitted.load(Relaxed));
        let base = match self.states.get(id) {
            _ if is_new_generation => ancestor,
            Some(State { head, earlier_versions, .. }) if head.generation == generation => {
                let first_changes = forks.first_mut().map_or(&mut changes, |fork| &mut fork.changes);
                let undo_changes = earlier_versions.compute_undo_changes(head, &ancestor, first_changes)?;
                if !undo_changes.is_empty() {
                    first_changes.splice(..0, undo_changes);
                    normalize_changes(first_changes);
                }
                head.clone()
            }
            _ => return Err(refuse("belongs to another state, or to one that was replaced")),
        };

        let last_keys = list_keys(&changes);
        if !forks.is_empty() {
            changes.splice(..0, forks.iter().flat_map(|fork| &fork.changes).copied());
            normalize_changes(&mut changes);
        }
        let max_bucket_entries = self.files.config.max_bucket_entries;
        let mut snapshot = (*base.get_snapshot()).clone();
        let mut fork_snapshot = None;
        let store_fork = |fork: Fork| {
            let fork_snapshot = fork_snapshot.get_or_insert_with(|| snapshot.clone());
            fork_snapshot.add_changes(&fork.changes, position, max_bucket_entries);
            (fork, StoredVersion::new(&self.files, generation, fork_snapshot.clone(), false))
        };
        let forks = forks.into_iter().map(store_fork).collect();
        let (runs, prefixes) = snapshot.add_changes(&changes, position, max_bucket_entries);
        let mut roots = trie.read_subtree_roots(&prefixes)?.into_iter().map(|root| (root.hash, root.is_leaf));
        let add_roots = |(file_id, run): (_, Arc<Run>)| {
            let bucket_roots = roots.by_ref().take(run.bucket_indexes().len()).collect();
            ShardChanges { file_id, run, bucket_roots }
        };
        let (shards, root, records) = (runs.into_iter().map(add_roots).collect(), trie.root(), records.clone());
        let head = if changes.is_empty() {
            base.clone()
        } else {
            StoredVersion::new(&self.files, generation, snapshot, false)
        };
        let previous_number =
            self.states.get(id).filter(|_| !is_new_generation).and_then(|state| state.change_log.number);
        Ok((
            PreparedCheckpoint { base, forks, last_keys, head, is_new_generation },
            StateChanges {
                generation,
                root,
                previous_number,
                number: *number,
                records,
                has_all_records: is_new_generation,
                shards,
            },
        ))
    }

    /// Names the new generations among `checkpoints` in the manifest, which makes their logged changes count.
    fn adopt_generations(&mut self, checkpoints: &[Checkpoint], prepared: &[PreparedCheckpoint]) -> io::Result<()> {
        let mut manifest = None;
        for (checkpoint, PreparedCheckpoint { head, is_new_generation, .. }) in checkpoints.iter().zip(prepared) {
            if *is_new_generation {
                let states = &mut manifest.get_or_insert_with(|| self.manifest.clone()).states;
                states.insert(checkpoint.id, StateManifest::new(head, &head.get_snapshot()));
            }
        }
        manifest.map_or(Ok(()), |manifest| self.write_manifest(manifest))
    }

    fn apply_checkpoint(
        &mut self,
        id: StateId,
        trie: &StateTrie,
        prepared: PreparedCheckpoint,
        changes: &StateChanges,
        position: LogPosition,
    ) {
        let PreparedCheckpoint { base, forks, last_keys, head, is_new_generation } = prepared;
        if is_new_generation {
            base.is_uncommitted.store(false, Relaxed);
            let (earlier_versions, change_log) = Default::default();
            self.remove_state(id);
            self.states.insert(
                id,
                State { head: base, root: trie.root(), records_position: position, earlier_versions, change_log },
            );
        }
        let state = self.states.get_mut(&id).expect("the state exists or was inserted");
        state.root = trie.root();
        state.change_log.record_commit(changes, position);
        trie.mark_stored(head.clone());
        if Arc::ptr_eq(&state.head, &head) {
            return;
        }
        let (mut previous, mut versions) = (Arc::downgrade(&std::mem::replace(&mut state.head, head)), Vec::new());
        for (fork, version) in forks {
            versions.push((std::mem::replace(&mut previous, Arc::downgrade(&version)), list_keys(&fork.changes)));
            fork.mark_stored(version);
        }
        versions.push((previous, last_keys));
        state.earlier_versions.record_commit(versions);
    }
}

fn list_keys(changes: &[Entry]) -> Vec<Hash> {
    changes.iter().map(|(key, _)| *key).collect()
}
