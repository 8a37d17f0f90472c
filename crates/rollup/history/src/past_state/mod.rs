//! The values that finalized blocks have overwritten, from which any state of the retention period can be read.
//!
//! A key's value after block N is the one that the first later block overwrote or, if none did, its newest value. Each
//! sync writes the new blocks of all chains as one run, which is sorted by key and block. A run names the blocks that it
//! covers, so a lost file or a loaded snapshot makes earlier states unavailable, and never wrong.
//! `journal/decisions/past-state.md` has the alternatives and the costs.

mod merging;
mod page;
mod reader;
mod run;

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use interlane_execution::{BlockHeader, OverwrittenValues};
use interlane_primitives::{ChainId, Hash, prefetch_memory};
use interlane_runtime::{Directory, Runtime};
use itertools::Itertools;
use parking_lot::Mutex;
use rand::Rng;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use self::page::{Key, PackedValue};
use self::reader::Source;
pub use self::reader::{MAX_PAST_READS, PastReader};
use self::run::{BlockSpan, PARTIAL_SUFFIX, RUN_SUFFIX, Run, Summary};
use crate::error::Result;
use crate::index::MAX_BLOCK_NUMBER;

/// In key order, each value is a cache miss. It is requested this many entries before its use.
const PREFETCH_DISTANCE: usize = 16;

/// Returns the run key of `key` at block 0. With its 88 bits, a lookup among a year's 2^41 values at the reference load
/// matches another key with a probability of 2^-47. The seed is secret, so nobody can aim a collision.
fn compute_fingerprint(seed: u64, chain: ChainId, key: &Hash) -> Key {
    let mut input = [0; 40];
    input[..32].copy_from_slice(key.as_slice());
    input[32..].copy_from_slice(&chain.0.to_le_bytes());
    xxh3_128_with_seed(&input, seed) & !Key::from(MAX_BLOCK_NUMBER)
}

/// Sorts `spans`, and joins those that overlap or are consecutive.
fn join_spans(spans: impl Iterator<Item = BlockSpan>) -> Vec<BlockSpan> {
    let join_pair = |left: BlockSpan, right: BlockSpan| match left.chain == right.chain && right.first <= left.last + 1
    {
        true => Ok(BlockSpan { last: left.last.max(right.last), ..left }),
        false => Err((left, right)),
    };
    spans.sorted_unstable().coalesce(join_pair).collect()
}

struct UnsyncedBlock {
    span: BlockSpan,
    timestamp_ms: u64,
    values: OverwrittenValues,
    /// `values` by key, once a reader has needed them.
    values_by_key: OnceLock<HashMap<Hash, Hash>>,
}

impl UnsyncedBlock {
    fn find_value(&self, key: &Hash) -> Option<Hash> {
        self.values_by_key.get_or_init(|| self.values.iter().copied().collect()).get(key).copied()
    }
}

#[derive(Default)]
struct Contents {
    /// By increasing id.
    runs: Vec<Arc<Run>>,
    unsynced: Vec<Arc<UnsyncedBlock>>,
    merging_tiers: BTreeSet<u8>,
}

impl Contents {
    fn list_sources(&self, chain: ChainId) -> impl Iterator<Item = (BlockSpan, Source)> {
        let runs = self.runs.iter();
        let runs =
            runs.flat_map(move |run| run.summary().list_spans(chain).map(|&span| (span, Source::Run(run.clone()))));
        let blocks = self.unsynced.iter().filter(move |block| block.span.chain == chain);
        runs.chain(blocks.map(|block| (block.span, Source::Block(block.clone()))))
    }
}

struct Shared {
    runtime: Runtime,
    directory: Directory,
    retention: Duration,
    fingerprint_seed: u64,
    contents: Mutex<Contents>,
    /// Held by a sync.
    next_id: Mutex<u64>,
}

/// The old states of every chain of one process. Methods that return a `Result` block on the disk.
#[derive(Clone)]
pub struct StateHistory(Arc<Shared>);

impl StateHistory {
    /// Opens or creates the history in `directory`. The caller deletes what is older than `retention`.
    pub fn open(runtime: &Runtime, directory: Directory, retention: Duration) -> Result<Self> {
        let (partial_names, names): (Vec<_>, Vec<_>) =
            directory.list_files()?.into_iter().partition(|name| name.ends_with(PARTIAL_SUFFIX));
        partial_names.iter().try_for_each(|name| directory.remove_file(name))?;
        // Another program's file would count as damage, for which the node sets the whole directory aside.
        let run_names = names.iter().filter(|name| name.ends_with(RUN_SUFFIX));
        let mut found_runs: Vec<_> = run_names.map(|name| Run::open(&directory, name)).try_collect()?;
        found_runs.sort_by_key(|run| (run.summary().first_id, Reverse(run.summary().last_id)));
        let newest_seed = found_runs.last().map(|run| run.summary().fingerprint_seed);
        let fingerprint_seed = newest_seed.unwrap_or_else(|| runtime.create_rng().random());
        let (mut runs, mut next_id) = (Vec::new(), 0);
        for run in found_runs {
            let summary = run.summary();
            // The inputs of an interrupted merge, or a file from another directory.
            if summary.first_id < next_id || summary.fingerprint_seed != fingerprint_seed {
                directory.remove_file(&summary.format_file_name())?;
            } else {
                next_id = summary.last_id + 1;
                runs.push(Arc::new(run));
            }
        }
        let (runtime, contents) = (runtime.clone(), Contents { runs, ..Contents::default() }.into());
        Ok(Self(Arc::new(Shared {
            runtime,
            directory,
            retention,
            fingerprint_seed,
            contents,
            next_id: next_id.into(),
        })))
    }

    /// Adds what the finalized block with `header` has overwritten, without I/O. Blocks may repeat, and come in any order.
    pub fn append_block(&self, header: &BlockHeader, values: OverwrittenValues) {
        let span = BlockSpan { chain: header.chain, first: header.number, last: header.number };
        let block = UnsyncedBlock { span, timestamp_ms: header.timestamp_ms, values, values_by_key: OnceLock::new() };
        self.0.contents.lock().unsynced.push(Arc::new(block));
    }

    /// Makes every appended block durable. After an error nothing is lost, and the call may be repeated.
    pub fn sync(&self) -> Result<()> {
        let mut next_id = self.0.next_id.lock();
        let blocks = self.0.contents.lock().unsynced.clone();
        let Some((oldest_timestamp_ms, newest_timestamp_ms)) =
            blocks.iter().map(|block| block.timestamp_ms).minmax().into_option()
        else {
            return Ok(());
        };
        let fingerprint_seed = self.0.fingerprint_seed;
        let mut entries = Vec::with_capacity(blocks.iter().map(|block| block.values.iter().count()).sum());
        for block in &blocks {
            let BlockSpan { chain, first: number, .. } = block.span;
            let to_key = |key| compute_fingerprint(fingerprint_seed, chain, key) | Key::from(number);
            entries.extend(block.values.iter().map(|(key, value)| (to_key(key), value)));
        }
        entries.sort_unstable_by_key(|&(key, _)| key);
        entries.dedup_by_key(|&mut (key, _)| key);
        let summary = Summary {
            first_id: *next_id,
            last_id: *next_id,
            tier: 0,
            fingerprint_seed,
            oldest_timestamp_ms,
            newest_timestamp_ms,
            spans: join_spans(blocks.iter().map(|block| block.span)),
        };
        let entries = entries.iter().enumerate().map(|(index, &(key, value))| {
            entries.get(index + PREFETCH_DISTANCE).inspect(|(_, value)| prefetch_memory(*value));
            Ok((key, PackedValue::pack(value)))
        });
        let run = Run::create(&self.0.directory, summary, entries)?;
        *next_id += 1;
        let mut contents = self.0.contents.lock();
        contents.runs.push(Arc::new(run));
        contents.unsynced.drain(..blocks.len());
        let length_bytes: u64 = contents.runs.iter().map(|run| run.length_bytes).sum();
        metrics::gauge!("interlane_past_state_bytes").set(length_bytes as f64);
        drop(contents);
        self.start_merges();
        Ok(())
    }

    /// Deletes the runs whose blocks are all older than `timestamp_ms`.
    pub fn remove_before(&self, timestamp_ms: u64) -> Result<()> {
        self.replace_runs(|run| run.newest_timestamp_ms < timestamp_ms, None)
    }

    fn replace_runs(&self, is_removed: impl Fn(&Summary) -> bool, added: Option<Arc<Run>>) -> Result<()> {
        let mut contents = self.0.contents.lock();
        let removed = contents.runs.extract_if(.., |run| is_removed(run.summary())).collect_vec();
        contents.runs.extend(added);
        contents.runs.sort_by_key(|run| run.summary().first_id);
        drop(contents);
        Ok(removed.iter().try_for_each(|run| self.0.directory.remove_file(&run.summary().format_file_name()))?)
    }

    /// Returns the lowest number for which [`Self::open_reader`] succeeds with `newest_number`.
    pub fn get_oldest_number(&self, chain: ChainId, newest_number: u64) -> u64 {
        let spans = join_spans(self.0.contents.lock().list_sources(chain).map(|(span, _)| span));
        let newest_span = spans.iter().find(|span| (span.first..=span.last).contains(&newest_number));
        newest_span.map_or(newest_number, |span| span.first - 1)
    }

    /// Returns what turns the state after block `newest_number` into the one after block `number`, unless the values
    /// of a block between them are missing.
    pub fn open_reader(&self, chain: ChainId, number: u64, newest_number: u64) -> Option<PastReader> {
        let mut candidates = self.0.contents.lock().list_sources(chain).collect_vec();
        candidates.sort_by_key(|&(span, _)| span.first);
        let (mut sources, mut next_number) = (Vec::new(), number + 1);
        for (span, source) in candidates {
            let last = span.last.min(newest_number);
            if (span.first..=last).contains(&next_number) {
                sources.push((std::mem::replace(&mut next_number, last + 1)..=last, source));
            }
        }
        (next_number == newest_number + 1).then(|| PastReader::new(chain, self.0.fingerprint_seed, sources))
    }
}
