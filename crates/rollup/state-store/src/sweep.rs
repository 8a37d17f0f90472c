//! Moves the changes in the log into the shards, so that the log can be trimmed.
//!
//! It excludes commits, so a rewritten shard has every logged change of the file that it replaces.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use crate::files::{FileId, Files, JobId, iter_file_ids, run_writers};
use crate::log_record::StateChanges;
use crate::manifest::{Manifest, StateManifest};
use crate::partition::split_into_shards;
use crate::shard_file::ShardFile;
use crate::snapshot::{Shard, Snapshot};
use crate::store::{State, Writer};
use crate::{StateId, StateStore};

/// What the syncs of a file cost, as bytes to write.
const FILE_COST_BYTES: u64 = 64 << 10;
/// Shards that one manifest replaces. It bounds the free space that a sweep needs.
const MAX_REWRITE_COUNT: usize = 32;

impl StateStore {
    /// Rewrites the shards that are due, trims the log, and frees the files and the memory that nothing uses.
    /// Call it after each
    /// commit: its work is in proportion to theirs, and is usually none. An error loses nothing.
    pub fn sweep(&self) -> io::Result<()> {
        self.node_cache.release_memory();
        let writer = &mut *self.writer.lock();
        let result = self.run_sweep(writer);
        // On a full disk, the files of a failed rewrite would take the space that commits need.
        let deletion = writer.delete_unused_files();
        self.update_sizes(writer);
        result.and(deletion)
    }

    fn run_sweep(&self, writer: &mut Writer) -> io::Result<()> {
        writer.repair_files()?;
        let mut due_shards = writer.select_due_shards();
        while !due_shards.is_empty() {
            writer.delete_unused_files()?;
            writer.rewrite_shards(due_shards.drain(..MAX_REWRITE_COUNT.min(due_shards.len())))?;
        }
        self.log_old_records(writer)?;
        writer.flush_old_changes()?;
        let log_start = writer.find_needed_segment();
        if log_start > writer.manifest.log_start {
            writer.write_manifest(Manifest { log_start, ..writer.manifest.clone() })?;
        }
        Ok(())
    }

    /// Logs the records of all states again once those of any are a cycle old.
    fn log_old_records(&self, writer: &mut Writer) -> io::Result<()> {
        let position = writer.log.get_end();
        if writer.states.values().all(|state| position - state.records_position <= writer.cycle_bytes) {
            return Ok(());
        }
        let changes = Vec::from_iter(writer.states.iter().map(|(id, state)| StateChanges {
            generation: state.head.generation,
            root: state.root,
            previous_number: state.change_log.number,
            number: state.change_log.number,
            records: Vec::from_iter(self.records.read()[id].clone()),
            has_all_records: true,
            shards: Vec::new(),
        }));
        writer.append_changes(&changes)?;
        writer.log.record_end();
        writer.states.values_mut().for_each(|state| state.records_position = position);
        Ok(())
    }
}

impl Writer {
    /// Returns the changed shards that the log's growth has paid for, oldest first, and those that cannot wait.
    fn select_due_shards(&mut self) -> Vec<(StateId, Arc<Shard>)> {
        let mut changed = Vec::new();
        for (id, state) in &self.states {
            let snapshot = state.head.get_snapshot();
            changed.extend(snapshot.shards.iter().filter_map(|shard| Some((shard.oldest_change?, *id, shard.clone()))));
        }
        changed.sort_by_key(|(position, ..)| *position);
        let compute_cost = |shard: &Shard| shard.file.get_length() + FILE_COST_BYTES;
        let total_cost: u64 = changed.iter().map(|(_, _, shard)| compute_cost(shard)).sum();
        let end = self.log.get_end();
        let progress = (end - std::mem::replace(&mut self.swept_position, end)) as f64 / self.cycle_bytes as f64;
        self.sweep_credit_bytes = (self.sweep_credit_bytes + (progress * total_cost as f64) as u64).min(total_cost);
        let (mut due_shards, mut has_credit) = (Vec::new(), true);
        for (position, id, shard) in changed {
            has_credit &= self.sweep_credit_bytes >= compute_cost(&shard);
            if has_credit || end - position > self.cycle_bytes / 4 * 5 {
                self.sweep_credit_bytes = self.sweep_credit_bytes.saturating_sub(compute_cost(&shard));
                due_shards.push((id, shard));
            } else if shard.has_overgrown_bucket {
                due_shards.push((id, shard));
            }
        }
        due_shards
    }

    fn rewrite_shards(&mut self, shards: impl Iterator<Item = (StateId, Arc<Shard>)>) -> io::Result<()> {
        let jobs = Vec::from_iter(shards.map(|(id, shard)| (id, shard, self.files.start_job())));
        let results = run_writers(&jobs, |(_, shard, job)| rewrite_shard(&self.files, shard, *job))?;
        let mut replacements = BTreeMap::<StateId, BTreeMap<FileId, _>>::new();
        for ((id, shard, _), new_shards) in jobs.iter().zip(results) {
            replacements.entry(*id).or_default().insert(shard.file.reference.id, new_shards);
        }
        let (mut manifest, mut snapshots) = (self.manifest.clone(), Vec::new());
        for (id, mut replacements) in replacements {
            let head = self.states[&id].head.clone();
            let replace =
                |shard: &Arc<Shard>| replacements.remove(&shard.file.reference.id).unwrap_or(vec![shard.clone()]);
            let snapshot = Snapshot::new(head.get_snapshot().shards.iter().flat_map(replace).collect());
            manifest.states.insert(id, StateManifest::new(&head, &snapshot));
            snapshots.push((head, snapshot));
        }
        self.write_manifest(manifest)?;
        for (head, snapshot) in snapshots {
            let previous = std::mem::replace(&mut *head.snapshot.write(), Arc::new(snapshot));
            // Closing files and freeing runs must not block the readers.
            drop(previous);
        }
        Ok(())
    }

    /// Returns the first segment of the log with a change or a record that nothing later has.
    fn find_needed_segment(&self) -> u64 {
        let find_position = |state: &State| {
            let snapshot = state.head.get_snapshot();
            let positions = snapshot.shards.iter().filter_map(|shard| shard.oldest_change);
            positions.chain(state.change_log.get_oldest_position()).fold(state.records_position, u64::min)
        };
        self.log.find_segment(self.states.values().map(find_position).min().unwrap_or(self.log.get_end()))
    }

    fn delete_unused_files(&mut self) -> io::Result<()> {
        if self.is_manifest_stale {
            return Ok(());
        }
        self.log.delete_segments_below(self.manifest.log_start)?;
        self.delete_retired_change_files()?;
        self.files.delete_unused_files()
    }
}

/// Writes the current entries of `shard` to one file, or to several if they have outgrown it.
fn rewrite_shard(files: &Arc<Files>, shard: &Shard, job: JobId) -> io::Result<Vec<Arc<Shard>>> {
    let (prefix, entries, max_entries) = (shard.file.prefix, shard.read_all_entries()?, files.config.max_shard_entries);
    let mut ids = iter_file_ids(job);
    let create_shard = |(prefix, entries)| {
        let id = ids.next().expect("a shard's changes are far below the entries of a job's files");
        Ok(Arc::new(Shard::new(ShardFile::create(files, id, prefix, entries)?.0)))
    };
    split_into_shards(prefix, &entries, max_entries).into_iter().map(create_shard).collect()
}
