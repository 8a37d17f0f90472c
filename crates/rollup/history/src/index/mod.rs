//! An inverted index from hashes, wallets, log addresses and topics to block numbers.
//!
//! Each sync adds one sorted run, and a background task merges eight runs of one tier into a run of the next. A
//! posting holds only a fingerprint, so callers check each block that it names. See `journal/decisions/history-index.md`.

mod run;
mod term;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_runtime::{Directory, WriteBatch};
use itertools::Itertools;
use parking_lot::RwLock;
use quick_cache::sync::Cache;

use self::run::Run;
pub(crate) use self::run::slice_postings;
pub use self::term::Term;
pub(crate) use self::term::{MAX_BLOCK_NUMBER, Posting, get_block_number, list_postings};
use crate::error::Result;
use crate::tables::{FORMAT_VERSION, Metadata, Tables, decode_value, encode_value};

const RUNS_PER_MERGE: usize = 8;
/// A merge needs free disk space for its output, and memory for 1/128 of it. This bounds them at 12 GiB and 128 MiB.
const MAX_MERGED_POSTINGS: u64 = if cfg!(test) { 1 << 10 } else { 1 << 30 };
const MAX_OPEN_FINAL_RUNS: usize = if cfg!(test) { 4 } else { 256 };

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct RunRecord {
    id: u64,
    tier: u8,
    /// The newest segment that holds a block of this run.
    last_segment: u32,
    posting_count: u64,
}

impl RunRecord {
    /// Returns whether the run is too large to be merged. Such runs accumulate, so they are opened on demand.
    fn is_final(&self) -> bool {
        self.posting_count > MAX_MERGED_POSTINGS / RUNS_PER_MERGE as u64
    }

    fn build_key(&self) -> Vec<u8> {
        Metadata::IndexRun.build_key(&self.id.to_be_bytes())
    }
}

fn format_file_name(run_id: u64) -> String {
    format!("{run_id:012}.v{FORMAT_VERSION}.run")
}

/// The id of a run, and the index of its next step for [`Run::verify_pages`].
pub(crate) type ScanCursor = (u64, u64);

pub(crate) struct ListedRun {
    record: RunRecord,
    /// Set for the runs that can still be merged, whose number is logarithmic. An open file outlives its deletion.
    open_run: Option<Arc<Run>>,
}

pub(crate) struct Index {
    directory: Directory,
    tables: Tables,
    runs: RwLock<Vec<Arc<ListedRun>>>,
    /// Some of the runs that are too large to be merged, by id.
    open_final_runs: Cache<u64, Arc<Run>>,
    next_run_id: AtomicU64,
}

impl Index {
    /// Opens the newest runs that the store lists, and deletes the files of interrupted syncs and merges.
    pub fn open(directory: Directory, tables: Tables) -> Result<Self> {
        let mut unlisted_names: BTreeSet<String> = directory.list_files()?.into_iter().collect();
        let mut runs = Vec::new();
        for entry in tables.metadata.scan_prefix(Metadata::IndexRun.build_key(&[])) {
            let record: RunRecord = decode_value(&entry?.1)?;
            let name = format_file_name(record.id);
            if !unlisted_names.remove(&name) {
                return Err(directory.report_damage(&name, "the file is missing").into());
            }
            let open_run = (!record.is_final()).then(|| Run::open(&directory, &name, record.posting_count as usize));
            runs.push(Arc::new(ListedRun { record, open_run: open_run.transpose()?.map(Arc::new) }));
        }
        unlisted_names.iter().try_for_each(|name| directory.remove_file(name))?;
        let next_run_id = runs.last().map_or(0, |last| last.record.id + 1).into();
        let open_final_runs = Cache::new(MAX_OPEN_FINAL_RUNS);
        Ok(Self { directory, tables, runs: RwLock::new(runs), open_final_runs, next_run_id })
    }

    /// Returns the open run, or `None` if it is final and has been pruned.
    fn open_run(&self, listed: &ListedRun) -> Result<Option<Arc<Run>>> {
        let RunRecord { id, posting_count, .. } = listed.record;
        if let Some(run) = listed.open_run.clone().or_else(|| self.open_final_runs.get(&id)) {
            return Ok(Some(run));
        }
        // A file is deleted only after its run has left the list.
        let runs = self.runs.read();
        if runs.iter().all(|listed| listed.record.id != id) {
            return Ok(None);
        }
        let run = Arc::new(Run::open(&self.directory, &format_file_name(id), posting_count as usize)?);
        self.open_final_runs.insert(id, run.clone());
        Ok(Some(run))
    }

    /// Pushes postings in `range` to `output`, in any order and possibly twice. They include the highest `limit` ones.
    pub fn search(&self, range: &RangeInclusive<Posting>, limit: usize, output: &mut Vec<Posting>) -> Result<()> {
        let runs = self.runs.read().clone();
        runs.iter().try_for_each(|listed| self.open_run(listed)?.map_or(Ok(()), |run| run.search(range, limit, output)))
    }

    /// Reads one step of a pass from the newest run to the oldest, which reports damage. Returns its cost in bytes, and the
    /// next cursor. A run that has been merged meanwhile was read by that merge.
    pub fn verify_step(&self, cursor: Option<ScanCursor>) -> (usize, Option<ScanCursor>) {
        let (max_id, step_index) = cursor.unwrap_or((u64::MAX, 0));
        let runs = self.runs.read();
        let listed = runs.iter().filter(|listed| listed.record.id <= max_id).max_by_key(|listed| listed.record.id);
        let Some(listed) = listed.cloned() else { return (0, None) };
        drop(runs);
        let (id, run) = (listed.record.id, self.open_run(&listed).ok().flatten());
        let step_index = if id == max_id { step_index } else { 0 };
        let run = run.filter(|run| step_index < run.count_steps() as u64);
        match run.and_then(|run| run.verify_pages(step_index as usize).ok()) {
            Some(byte_count) => (byte_count, Some((id, step_index + 1))),
            None => (0, id.checked_sub(1).map(|id| (id, 0))),
        }
    }

    /// Adds `postings`, and commits `batch` atomically with them.
    pub fn insert(&self, mut postings: Vec<Posting>, last_segment: u32, batch: WriteBatch) -> Result<()> {
        postings.sort_unstable();
        self.add_run(0, last_segment, postings.into_iter().dedup().map(Ok), batch)
    }

    fn add_run(
        &self,
        tier: u8,
        last_segment: u32,
        postings: impl Iterator<Item = Result<Posting>>,
        mut batch: WriteBatch,
    ) -> Result<()> {
        let id = self.next_run_id.fetch_add(1, Ordering::Relaxed);
        let name = format_file_name(id);
        // If the removal fails too, the next start removes the file.
        let run =
            Run::create(&self.directory, &name, postings).inspect_err(|_| drop(self.directory.remove_file(&name)))?;
        let record = RunRecord { id, tier, last_segment, posting_count: run.posting_count() as u64 };
        batch.insert(&self.tables.metadata, record.build_key(), encode_value(&record));
        self.tables.store.commit(batch)?;
        self.runs.write().push(Arc::new(ListedRun { record, open_run: (!record.is_final()).then(|| Arc::new(run)) }));
        Ok(())
    }

    fn remove_runs(&self, removed: &[Arc<ListedRun>]) -> Result<()> {
        if removed.is_empty() {
            return Ok(());
        }
        let mut batch = WriteBatch::new();
        removed.iter().for_each(|listed| batch.remove(&self.tables.metadata, listed.record.build_key()));
        self.tables.store.commit(batch)?;
        self.tables.store.sync()?;
        self.runs.write().retain(|listed| removed.iter().all(|other| other.record.id != listed.record.id));
        removed.iter().for_each(|listed| drop(self.open_final_runs.remove(&listed.record.id)));
        Ok(removed.iter().try_for_each(|listed| self.directory.remove_file(&format_file_name(listed.record.id)))?)
    }

    /// Deletes the runs whose blocks are all below `first_segment`, and merges full tiers. One task may call this.
    pub fn compact(&self, first_segment: u32) -> Result<()> {
        let is_obsolete = |listed: &&Arc<ListedRun>| listed.record.last_segment < first_segment;
        let obsolete = self.runs.read().iter().filter(is_obsolete).cloned().collect_vec();
        self.remove_runs(&obsolete)?;
        while let Some(inputs) = self.select_merge_inputs() {
            let is_before = |left: &Result<Posting>, right: &Result<Posting>| left.as_ref().ok() < right.as_ref().ok();
            let merged =
                inputs.iter().flat_map(|listed| &listed.open_run).map(|run| run.iter_postings()).kmerge_by(is_before);
            let distinct =
                merged.dedup_by(|left, right| matches!((left, right), (Ok(left), Ok(right)) if left == right));
            let last_segment = inputs.iter().map(|listed| listed.record.last_segment).fold(0, u32::max);
            self.add_run(inputs[0].record.tier + 1, last_segment, distinct, WriteBatch::new())?;
            self.remove_runs(&inputs)?;
        }
        metrics::gauge!("interlane_history_index_runs").set(self.runs.read().len() as f64);
        Ok(())
    }

    fn select_merge_inputs(&self) -> Option<Vec<Arc<ListedRun>>> {
        let mut runs = self.runs.read().clone();
        runs.retain(|listed| !listed.record.is_final());
        runs.sort_by_key(|listed| (listed.record.tier, listed.record.id));
        let mut tiers = runs.chunk_by(|left, right| left.record.tier == right.record.tier);
        tiers.find_map(|tier| tier.get(..RUNS_PER_MERGE)).map(<[_]>::to_vec)
    }
}

#[cfg(test)]
mod tests {
    use interlane_runtime::simulation::{FileDamage, Simulation};

    use super::*;

    #[test]
    fn a_start_reads_no_final_run_and_a_search_reports_a_damaged_one() {
        Simulation::run(1, async |simulation| {
            let open_in_process = |runtime: &interlane_runtime::Runtime| {
                let tables = Tables::open(runtime.open_store().unwrap()).unwrap();
                Index::open(runtime.open_directory("index").unwrap(), tables).unwrap()
            };
            let open_index = || open_in_process(&simulation.start_process("node"));
            let index = open_index();
            for segment in 0..20 {
                let postings = (0..200).map(|position| 20 * position + Posting::from(segment)).collect();
                index.insert(postings, segment, WriteBatch::new()).unwrap();
            }
            simulation.take_disk_usage("node");
            let index = open_index();
            assert_eq!(simulation.take_disk_usage("node").read_bytes, 0);

            index.compact(2).unwrap();
            let mut postings = Vec::new();
            index.search(&(0..=19), usize::MAX, &mut postings).unwrap();
            assert_eq!(postings, Vec::from_iter(2..20));
            assert!(index.open_final_runs.len() < 18);

            simulation.damage_file("node", "data/index/000000000005.v1.run", &FileDamage::Truncate { offset: 100 });
            assert!(open_index().search(&(0..=19), usize::MAX, &mut postings).is_err());
            let runtime = simulation.start_process("node");
            let (index, mut cursor) = (open_in_process(&runtime), None);
            while let (_, next_cursor @ Some(_)) = index.verify_step(cursor) {
                cursor = next_cursor;
            }
            assert!(runtime.disk_health().get_damage().unwrap().path.ends_with("000000000005.v1.run"));
        });
    }
}
