//! A state far larger than memory, without the page cache: its update rate, its memory and its reopen after SIGKILL.
//!
//! `cargo bench -p interlane-state-store -- --directory DIRECTORY` needs Linux and 23 GB. It loads the state unless
//! `DIRECTORY` exists, measures the disk, runs blocks in a child process, kills that, and reopens the store.
//!
//! A block reads and changes its keys and computes a root, while the next block is prefetched. Every value that it reads
//! is checked against its key, and those of a sample against their last write, after the reopen too.

mod keys;
mod system;

use std::collections::{HashMap, VecDeque};
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use interlane_merkle::{StateTrie, verify_state_proof};
use interlane_primitives::Hash;
use interlane_runtime::Directory;
use interlane_state_store::{Checkpoint, StateStore, StateStoreConfig};
use parking_lot::Mutex;

use crate::keys::{Distribution, create_value, draw_keys, generate_entries, parse_value};
use crate::system::{Usage, evict_page_cache, measure_read_rate};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Those of the node, in `crates/launcher/src/allocator.rs`.
const ALLOCATOR_OPTIONS: &str = "thp:never,narenas:4,oversize_threshold:0,dirty_decay_ms:20000,background_thread:true";
const UNFINALIZED_BLOCKS: usize = 10;
const BLOCKS_PER_COMMIT: u32 = 10;
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// The child prints it when the parent may kill it. It goes on until then.
const END_LINE: &str = "end of the measurement";

#[derive(Parser)]
struct Options {
    #[arg(long)]
    directory: PathBuf,
    #[arg(long, default_value_t = 500_000_000)]
    key_count: u64,
    /// The store's budget.
    #[arg(long, default_value_t = 1_280)]
    memory_mib: usize,
    #[arg(long, value_enum, default_value_t = Distribution::Uniform)]
    distribution: Distribution,
    #[arg(long, default_value_t = 5_000)]
    block_key_count: usize,
    /// The log and the memory are steady after one cycle of the sweep.
    #[arg(long, default_value_t = 150)]
    duration_s: u64,
    #[arg(long, default_value_t = 3)]
    prefetch_thread_count: usize,
    /// Runs blocks with this seed until the process is killed.
    #[arg(long, hide = true)]
    child_seed: Option<u64>,
    /// Cargo passes it.
    #[arg(long, hide = true)]
    bench: bool,
}

impl Options {
    fn open_store(&self) -> Result<(StateStore, Option<(StateTrie, u32)>)> {
        let config = StateStoreConfig { bypass_page_cache: true, ..StateStoreConfig::new(self.memory_mib << 20) };
        let (store, mut states) = StateStore::open(Directory::open(&self.directory)?, config)?;
        let Some(state) = states.remove(&0) else { return Ok((store, None)) };
        let block_number = u32::from_be_bytes(state.records[&b"block"[..]][..].try_into()?);
        Ok((store, Some((state.trie, block_number))))
    }

    fn draw_block(&self, seed: u64, block_number: u32) -> Vec<Hash> {
        draw_keys(seed ^ u64::from(block_number), self.distribution, self.key_count, self.block_key_count)
    }
}

fn commit_block(store: &StateStore, trie: StateTrie, block_number: u32) -> std::io::Result<()> {
    store.commit(vec![Checkpoint::new(0, trie, vec![("block".into(), block_number.to_be_bytes().to_vec().into())])])?;
    store.sweep()
}

fn is_sampled(key: &Hash) -> bool {
    key[16] == 0
}

fn load_state(options: &Options) -> Result<()> {
    let (started_at, (store, _)) = (Instant::now(), options.open_store()?);
    commit_block(&store, store.load_state(generate_entries(options.key_count).map(Ok))?, 0)?;
    let (statistics, usage) = (store.get_statistics(), Usage::read_current()?);
    println!(
        "load: {:.1?}, {:.0} core-seconds, {} shards, {:.1} bytes a key, peak {} MiB",
        started_at.elapsed(),
        usage.cpu_seconds,
        statistics.shard_count,
        statistics.shard_bytes as f64 / options.key_count as f64,
        usage.peak_resident_mib
    );
    Ok(())
}

/// The totals of a run at one time.
#[derive(Clone, Copy)]
struct BenchmarkProgress {
    time: Instant,
    usage: Usage,
    update_count: usize,
    read_count: u64,
    written_bytes: u64,
    /// The main thread's time for waiting for the prefetch, reading, updating and waiting for the commit.
    phases: [Duration; 4],
}

impl BenchmarkProgress {
    fn sample(&mut self, store: &StateStore) -> Result<Self> {
        let statistics = store.get_statistics();
        (self.time, self.usage) = (Instant::now(), Usage::read_current()?);
        (self.read_count, self.written_bytes) = (statistics.read_count, statistics.written_bytes);
        Ok(*self)
    }

    fn print_since(&self, name: &str, start: &Self, store: &StateStore) {
        let (update_count, statistics) = ((self.update_count - start.update_count) as f64, store.get_statistics());
        let duration = self.time - start.time;
        let [prefetch, read, update, commit] =
            std::array::from_fn(|index| 100.0 * (self.phases[index] - start.phases[index]).div_duration_f64(duration));
        println!(
            "{name}: {:.0} updates/s; each {:.1} us of CPU, {:.2} bucket reads, {:.0} B read, {:.0} B written; \
             time {prefetch:.0}% prefetch, {read:.0}% read, {update:.0}% update, {commit:.0}% commit; \
             MiB {} nodes, {} runs, {} buckets, {} log, {} peak resident",
            update_count / duration.as_secs_f64(),
            (self.usage.cpu_seconds - start.usage.cpu_seconds) * 1e6 / update_count,
            (self.read_count - start.read_count) as f64 / update_count,
            (self.usage.read_bytes - start.usage.read_bytes) as f64 / update_count,
            (self.written_bytes - start.written_bytes) as f64 / update_count,
            statistics.node_bytes >> 20,
            statistics.buffer_bytes >> 20,
            statistics.cache_bytes >> 20,
            statistics.log_bytes >> 20,
            self.usage.peak_resident_mib,
        );
    }
}

fn run_blocks(options: &'static Options, seed: u64) -> Result<()> {
    let (store, state) = options.open_store()?;
    let (store, (trie, first_number)) = (&*Box::leak(Box::new(store)), state.context("the store has no state")?);
    let newest = &*Box::leak(Box::new(Mutex::new(trie.clone())));
    let (block_sender, blocks) = sync_channel(0);
    std::thread::spawn(move || {
        for block_number in first_number + 1.. {
            let (keys, trie) = (options.draw_block(seed, block_number), newest.lock().clone());
            std::thread::scope(|scope| {
                for keys in keys.chunks(keys.len().div_ceil(options.prefetch_thread_count)) {
                    scope.spawn(|| trie.prefetch(keys));
                }
            });
            block_sender.send((block_number, keys)).expect("the main thread runs until the process ends");
        }
    });
    let (commit_sender, commits) = sync_channel(0);
    std::thread::spawn(move || {
        commits.iter().for_each(|(trie, number)| commit_block(store, trie, number).expect("the commit succeeds"));
    });

    let (usage, phases) = (Usage::read_current()?, Default::default());
    let mut progress =
        BenchmarkProgress { time: Instant::now(), usage, update_count: 0, read_count: 0, written_bytes: 0, phases };
    let start = progress.sample(store)?;
    let (mut last_report, mut unfinalized, mut sample) =
        (start, VecDeque::from([(trie, first_number)]), HashMap::new());
    let mut has_ended = false;
    loop {
        let mut phase_start = Instant::now();
        let mut end_phase = |index: usize| {
            progress.phases[index] += std::mem::replace(&mut phase_start, Instant::now()).elapsed();
        };
        let ((block_number, keys), parent) = (blocks.recv()?, &unfinalized[0].0);
        end_phase(0);
        // A few buckets are missing, because an eviction or a sweep has come after the first prefetch.
        parent.prefetch(&keys);
        for key in &keys {
            let value = parent.try_get(key)?;
            let is_new = matches!(options.distribution, Distribution::Insert);
            let written_in = parse_value(key, &value).or((is_new && value.is_zero()).then_some(0));
            let written_in = written_in.with_context(|| format!("{key} has the wrong value {value}"))?;
            if is_sampled(key) {
                let expected = sample.insert(*key, block_number);
                ensure!(
                    expected.map_or(written_in <= first_number, |expected| written_in == expected),
                    "{key} is stale"
                );
            }
        }
        end_phase(1);
        let trie = parent.try_update(keys.iter().map(|key| (*key, create_value(key, block_number))).collect())?;
        *newest.lock() = trie.clone();
        unfinalized.push_front((trie, block_number));
        unfinalized.truncate(UNFINALIZED_BLOCKS + 1);
        end_phase(2);
        if block_number.is_multiple_of(BLOCKS_PER_COMMIT) {
            commit_sender.send(unfinalized[unfinalized.len() - 1].clone())?;
        }
        end_phase(3);
        progress.update_count += keys.len();
        if last_report.time.elapsed() >= REPORT_INTERVAL {
            progress.sample(store)?.print_since("  interval", &last_report, store);
            last_report = progress;
        }
        if !has_ended && start.time.elapsed().as_secs() >= options.duration_s {
            progress.sample(store)?.print_since("run", &start, store);
            println!("{END_LINE}");
            has_ended = true;
        }
    }
}

/// Reopens the store, and proves the sampled keys that the blocks of `seed` after `first_number` have written.
fn reopen_and_verify(options: &Options, seed: u64, first_number: u32) -> Result<()> {
    evict_page_cache(&options.directory)?;
    let started_at = Instant::now();
    let (store, state) = options.open_store()?;
    let (duration, (trie, last_number)) = (started_at.elapsed(), state.context("the store has no state")?);
    let (log_mib, peak_mib) = (store.get_statistics().log_bytes >> 20, Usage::read_current()?.peak_resident_mib);
    println!("reopen after SIGKILL: {duration:.2?}, block {last_number}, {log_mib} MiB of log, peak {peak_mib} MiB");
    let list_writes =
        |number| options.draw_block(seed, number).into_iter().filter(is_sampled).map(move |key| (key, number));
    let writes = Vec::from_iter(HashMap::<_, _>::from_iter((first_number + 1..=last_number).flat_map(list_writes)));
    ensure!(!writes.is_empty(), "no block was committed");
    for writes in writes.chunks(256) {
        trie.prefetch(&Vec::from_iter(writes.iter().map(|(key, _)| *key)));
        for (key, block_number) in writes {
            let value = verify_state_proof(trie.root(), key, &trie.try_prove(key)?)?;
            ensure!(value == create_value(key, *block_number), "{key} has the wrong value {value}");
        }
    }
    println!("proved {} sampled writes", writes.len());
    Ok(())
}

fn main() -> Result<()> {
    let options: &'static Options = Box::leak(Box::new(Options::parse()));
    if let Some(seed) = options.child_seed {
        return run_blocks(options, seed);
    }
    if !options.directory.exists() {
        load_state(options)?;
    }
    let first_number = options.open_store()?.1.context("the directory has no state: remove it")?.1;
    evict_page_cache(&options.directory)?;
    for page_count in [1, 3] {
        let rate = measure_read_rate(&options.directory, page_count, Duration::from_secs(2))?;
        println!("disk: {rate:.0} random reads/s of {} KiB", 4 * page_count);
    }
    let seed = rand::random::<u64>();
    let mut command = Command::new(std::env::current_exe()?);
    command.env("_RJEM_MALLOC_CONF", ALLOCATOR_OPTIONS);
    let mut child =
        command.args(std::env::args().skip(1)).arg(format!("--child-seed={seed}")).stdout(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(child.stdout.take().context("the output is piped")?).lines().map_while(Result::ok);
    let has_ended = lines.by_ref().inspect(|line| println!("{line}")).any(|line| line == END_LINE);
    child.kill()?;
    child.wait()?;
    ensure!(has_ended, "the run has failed");
    reopen_and_verify(options, seed, first_number)
}
