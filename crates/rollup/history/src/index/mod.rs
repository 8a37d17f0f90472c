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
use interlane_runtime::{Directory, Runtime, ScanPace, WriteBatch};
use itertools::Itertools;
use parking_lot::RwLock;

use self::run::Run;
pub(crate) use self::run::slice_postings;
pub use self::term::Term;
pub(crate) use self::term::{MAX_BLOCK_NUMBER, Posting, get_block_number, list_postings};
use crate::error::Result;
use crate::tables::{FORMAT_VERSION, Metadata, Tables, decode_value, encode_value};

const RUNS_PER_MERGE: usize = 8;
/// A merge needs free disk space for its output, and memory for 1/128 of it. This bounds them at 12 GiB and 128 MiB.
const MAX_MERGED_POSTINGS: u64 = 1 << 30;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct RunRecord {
    id: u64,
    tier: u8,
    /// The newest segment that holds a block of this run.
    last_segment: u32,
    posting_count: u64,
}

impl RunRecord {
    fn build_key(&self) -> Vec<u8> {
        Metadata::IndexRun.build_key(&self.id.to_be_bytes())
    }
}

fn format_file_name(run_id: u64) -> String {
    format!("{run_id:012}.v{FORMAT_VERSION}.run")
}

pub(crate) struct ListedRun {
    record: RunRecord,
    run: Run,
}

pub(crate) struct Index {
    directory: Directory,
    tables: Tables,
    runs: RwLock<Vec<Arc<ListedRun>>>,
    next_run_id: AtomicU64,
}

impl Index {
    /// Opens the runs that the store lists, and deletes the files of interrupted syncs and merges.
    pub fn open(directory: Directory, tables: Tables) -> Result<Self> {
        let mut unlisted_names: BTreeSet<String> = directory.list_files()?.into_iter().collect();
        let mut runs = Vec::new();
        for entry in tables.metadata.scan_prefix(Metadata::IndexRun.build_key(&[])) {
            let record: RunRecord = decode_value(&entry?.1)?;
            let name = format_file_name(record.id);
            if !unlisted_names.remove(&name) {
                return Err(directory.report_damage(&name, "the file is missing").into());
            }
            let run = Run::open(&directory, &name, record.posting_count as usize)?;
            runs.push(Arc::new(ListedRun { record, run }));
        }
        unlisted_names.iter().try_for_each(|name| directory.remove_file(name))?;
        let next_run_id = runs.last().map_or(0, |last| last.record.id + 1).into();
        Ok(Self { directory, tables, runs: RwLock::new(runs), next_run_id })
    }

    /// Pushes postings in `range` to `output`, in any order and possibly twice. They include the highest `limit` ones.
    pub fn search(&self, range: &RangeInclusive<Posting>, limit: usize, output: &mut Vec<Posting>) -> Result<()> {
        let runs = self.runs.read().clone();
        runs.iter().try_for_each(|listed| listed.run.search(range, limit, output))
    }

    /// Reads every run once, which reports the damaged ones. The future does not borrow the index.
    pub fn scan_runs(&self, runtime: Runtime, pace: ScanPace) -> impl Future<Output = ()> + use<> {
        let runs = self.runs.read().iter().map(Arc::downgrade).collect_vec();
        async move {
            for listed in runs {
                for step_index in 0.. {
                    // A run that has been merged meanwhile was read by that merge.
                    let Some(listed) = listed.upgrade().filter(|listed| step_index < listed.run.count_steps()) else {
                        break;
                    };
                    let Ok(byte_count) = runtime.run_blocking(move || listed.run.verify_pages(step_index)).await else {
                        break;
                    };
                    pace.wait_after_read(&runtime, byte_count).await;
                }
            }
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
        self.runs.write().push(Arc::new(ListedRun { record, run }));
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
        Ok(removed.iter().try_for_each(|listed| self.directory.remove_file(&format_file_name(listed.record.id)))?)
    }

    /// Deletes the runs whose blocks are all below `first_segment`, and merges full tiers. One task may call this.
    pub fn compact(&self, first_segment: u32) -> Result<()> {
        let is_obsolete = |listed: &&Arc<ListedRun>| listed.record.last_segment < first_segment;
        let obsolete = self.runs.read().iter().filter(is_obsolete).cloned().collect_vec();
        self.remove_runs(&obsolete)?;
        while let Some(inputs) = self.select_merge_inputs() {
            let is_before = |left: &Result<Posting>, right: &Result<Posting>| left.as_ref().ok() < right.as_ref().ok();
            let merged = inputs.iter().map(|listed| listed.run.iter_postings()).kmerge_by(is_before);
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
        runs.retain(|listed| listed.record.posting_count <= MAX_MERGED_POSTINGS / RUNS_PER_MERGE as u64);
        runs.sort_by_key(|listed| (listed.record.tier, listed.record.id));
        let mut tiers = runs.chunk_by(|left, right| left.record.tier == right.record.tier);
        tiers.find_map(|tier| tier.get(..RUNS_PER_MERGE)).map(<[_]>::to_vec)
    }
}
