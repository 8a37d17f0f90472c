//! Opens a store: reads the shards' headers, replays the log onto them, and checks every root.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::HashMap;
use interlane_merkle::{NodeCache, StateTrie, TrieBuilder};
use interlane_primitives::{Hash, codec};
use interlane_runtime::Directory;
use rayon::prelude::*;

use crate::change_file::is_change_file_name;
use crate::change_log::ChangeLog;
use crate::files::{FileId, Files, JobId, format_shard_name, parse_shard_name};
use crate::log::{Log, LogPosition, parse_segment_name};
use crate::log_record::{ShardChanges, StateChanges};
use crate::manifest::{MANIFEST_NAME, Manifest};
use crate::shard_file::{BucketHeader, ShardFile};
use crate::snapshot::{Shard, Snapshot, StoredVersion};
use crate::store::{State, Writer};
use crate::{Records, StateId, StateStore, StateStoreConfig, StoredState};

/// The least [`StateStoreConfig::max_bucket_entries`] with which no bucket is deeper than a key.
const MIN_SPLIT_ENTRIES: usize = 8;

struct RecoveredShard {
    shard: Shard,
    /// With the hashes after the replayed changes.
    buckets: Vec<BucketHeader>,
    /// The changes in the current segment.
    pending: Vec<(LogPosition, ShardChanges)>,
}

#[derive(Default)]
struct RecoveredState {
    root: Hash,
    records: Records,
    records_position: Option<LogPosition>,
    change_log: ChangeLog,
}

impl StateStore {
    /// Opens or creates the store in `directory`, and returns the last checkpoint of each state.
    ///
    /// It reads a hash of each bucket and at most a few cycles of the log, but no entries. The store keeps no trie.
    /// Damage is reported to the directory's health, and gives an error of the kind `InvalidData`.
    pub fn open(directory: Directory, config: StateStoreConfig) -> io::Result<(Self, BTreeMap<StateId, StoredState>)> {
        if config.max_bucket_entries.min(config.max_shard_entries) < MIN_SPLIT_ENTRIES {
            let message = format!("max_bucket_entries and max_shard_entries must be at least {MIN_SPLIT_ENTRIES}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let file_names = directory.list_files()?;
        let manifest = read_or_create_manifest(&directory, &file_names)?;
        let node_cache = NodeCache::new(config.compute_node_cache_bytes());
        let files = Arc::new(Files::new(directory, config));
        let mut shards = open_shards(&files, &manifest, &file_names)?;
        let (log, mut recovered) = replay_log(&files, &manifest, &file_names, &mut shards)?;

        let (mut shards, mut states, mut stored_states) = (shards.into_iter(), BTreeMap::new(), BTreeMap::new());
        for (&id, state) in &manifest.states {
            let report_damage = |cause| files.directory.report_damage(MANIFEST_NAME, format!("state {id}: {cause}"));
            let Some(RecoveredState { root, records, records_position: Some(records_position), mut change_log }) =
                recovered.remove(&state.generation)
            else {
                return Err(report_damage("the log lacks its records".into()));
            };
            let (trie, head) =
                build_trie(&files, &node_cache, state.generation, shards.by_ref().take(state.shards.len()))?;
            if trie.root() != root {
                return Err(report_damage(format!("wrong root: expected {root}, actual {}", trie.root())));
            }
            change_log.finish_replay();
            change_log.retired_files.clear();
            states.insert(id, State { head, root, records_position, earlier_versions: Default::default(), change_log });
            stored_states.insert(id, StoredState { trie, records });
        }

        let change_files = states.values().flat_map(|state: &State| &state.change_log.files);
        let used_names = BTreeSet::from_iter(change_files.map(|file| file.name()));
        for name in file_names.iter().filter(|name| is_change_file_name(name) && !used_names.contains(name.as_str())) {
            files.directory.remove_file(name)?;
        }

        let mut writer = Writer {
            files: files.clone(),
            swept_position: log.get_end(),
            log,
            states,
            manifest,
            is_manifest_stale: false,
            cycle_bytes: 0,
            sweep_credit_bytes: 0,
            retired_change_files: Vec::new(),
        };
        // The last record may be that of a process that was killed before its sync.
        writer.repair_files()?;
        files.delete_unused_files()?;
        let records = BTreeMap::from_iter(stored_states.iter().map(|(id, state)| (*id, state.records.clone()))).into();
        let store = Self { files, node_cache, writer: writer.into(), records, sizes: Default::default() };
        store.update_sizes(&mut store.writer.lock());
        Ok((store, stored_states))
    }
}

fn read_or_create_manifest(directory: &Directory, file_names: &[String]) -> io::Result<Manifest> {
    if let Some(manifest) = Manifest::read(directory)? {
        return Ok(manifest);
    }
    if file_names.iter().any(|name| parse_shard_name(name).or_else(|| parse_segment_name(name)).is_some()) {
        return Err(directory.report_damage(MANIFEST_NAME, "the file is missing"));
    }
    let manifest = Manifest::default();
    directory.write_file(MANIFEST_NAME, &manifest.encode())?;
    Ok(manifest)
}

/// Returns the shards of all states in the order of `manifest`, and marks the other files as unused.
fn open_shards(files: &Arc<Files>, manifest: &Manifest, file_names: &[String]) -> io::Result<Vec<RecoveredShard>> {
    let mut unused_ids: BTreeSet<_> = file_names.iter().filter_map(|name| parse_shard_name(name)).collect();
    let references = Vec::from_iter(manifest.states.values().flat_map(|state| &state.shards));
    if let Some(missing) = references.iter().find(|reference| !unused_ids.remove(&reference.id)) {
        return Err(files.directory.report_damage(&format_shard_name(missing.id), "the file is missing"));
    }
    files.unused_files.lock().extend(unused_ids);
    let results: Vec<_> = references.into_par_iter().map(|reference| ShardFile::open(files, *reference)).collect();
    let recover = |(file, buckets)| RecoveredShard { shard: Shard::new(file), buckets, pending: Vec::new() };
    results.into_iter().map(|result| result.map(recover)).collect()
}

/// Applies the log to `shards`, and returns what else it has of each generation of `manifest`.
fn replay_log(
    files: &Arc<Files>,
    manifest: &Manifest,
    file_names: &[String],
    shards: &mut [RecoveredShard],
) -> io::Result<(Log, HashMap<JobId, RecoveredState>)> {
    let shard_indexes: HashMap<FileId, usize> =
        shards.iter().map(|shard| shard.shard.file.reference.id).zip(0..).collect();
    let open_state = |generation| {
        (
            generation,
            RecoveredState { change_log: ChangeLog::open(files, file_names, generation), ..Default::default() },
        )
    };
    let mut states: HashMap<_, _> = manifest.states.values().map(|state| open_state(state.generation)).collect();
    files.next_job_id.store(manifest.next_job_id, Relaxed);
    let log = Log::replay(files, file_names, manifest.log_start, manifest.log_end, |records| {
        let decode =
            |(position, payload): (_, bytes::Bytes)| Ok((position, codec::decode(&payload).map_err(io::Error::other)?));
        let records: Vec<(LogPosition, Vec<StateChanges>)> =
            records.into_par_iter().map(decode).collect::<io::Result<_>>()?;
        for (position, record) in records {
            for changes in record {
                // A crash can leave a generation in the log that no manifest knows. Its id must not be used again.
                files.next_job_id.fetch_max(changes.generation + 1, Relaxed);
                let Some(state) = states.get_mut(&changes.generation) else { continue };
                state.root = changes.root;
                state.change_log.replay_commit(&changes, position);
                state.records.extend(changes.records);
                state.records_position = changes.has_all_records.then_some(position).or(state.records_position);
                for changes in changes.shards {
                    if let Some(&index) = shard_indexes.get(&changes.file_id) {
                        shards[index].pending.push((position, changes));
                    }
                }
            }
        }
        shards.par_iter_mut().for_each(|shard| shard.apply_pending(files.config.max_bucket_entries));
        Ok(())
    })?;
    Ok((log, states))
}

impl RecoveredShard {
    fn apply_pending(&mut self, max_bucket_entries: usize) {
        for (position, ShardChanges { run, bucket_roots, .. }) in self.pending.drain(..) {
            for (&index, (hash, is_leaf)) in run.bucket_indexes().iter().zip(bucket_roots) {
                let bucket = &mut self.buckets[index as usize];
                (bucket.hash, bucket.is_leaf) = (hash, is_leaf);
            }
            self.shard.add_run(run, position, max_bucket_entries);
        }
    }
}

fn build_trie(
    files: &Arc<Files>,
    node_cache: &Arc<NodeCache>,
    generation: JobId,
    recovered: impl Iterator<Item = RecoveredShard>,
) -> io::Result<(StateTrie, Arc<StoredVersion>)> {
    let (mut builder, mut shards) = (TrieBuilder::new(node_cache.clone()), Vec::new());
    for RecoveredShard { shard, buckets, .. } in recovered {
        for (index, bucket) in (0..).zip(buckets) {
            if bucket.is_leaf {
                let mut entries = Vec::new();
                shard.read_bucket_entries(index, &mut entries)?;
                builder.push_entries(&[(&entries, bucket.depth.into())]);
            } else {
                builder.push_stub(bucket.depth.into(), bucket.hash);
            }
        }
        shards.push(Arc::new(shard));
    }
    let head = StoredVersion::new(files, generation, Snapshot::new(shards), false);
    Ok((builder.build(head.clone()), head))
}
