//! Measures history on a real disk as it grows.
//!
//! ```text
//! cargo bench -p interlane-history -- blocks [SECONDS OF REFERENCE LOAD]
//! cargo bench -p interlane-history -- store-index [SECONDS OF REFERENCE LOAD]
//! cargo bench -p interlane-history -- outbox [LEAVES]
//! cargo bench -p interlane-history -- past-state [SECONDS OF REFERENCE LOAD]
//! ```

mod blocks;
mod outbox;
mod past_state;

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use interlane_runtime::{Runtime, RuntimeConfig};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Runs `job` in a process-like runtime on `directory`, whose store is closed when this returns.
fn run_with_runtime<T>(directory: &Path, job: impl FnOnce(&Runtime) -> T) -> T {
    let executor = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let _guard = executor.enter();
    let config = RuntimeConfig { data_directory: directory.join("data"), key_directory: directory.join("key") };
    job(&Runtime::new(config).unwrap())
}

fn measure_disk_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| measure_disk_bytes(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |metadata| std::os::unix::fs::MetadataExt::blocks(&metadata) * 512),
    }
}

fn measure_memory_mib() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.split_whitespace().next());
    kib.unwrap().parse::<u64>().unwrap() / 1024
}

/// Returns the user and system time of all threads.
fn measure_cpu_time() -> Duration {
    let statistics = fs::read_to_string("/proc/self/stat").unwrap();
    let ticks = statistics.split_whitespace().skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap());
    Duration::from_millis(10 * ticks.sum::<u64>())
}

/// Returns the median and the 99th percentile of 2,000 runs of `operation`.
fn measure_latency(mut operation: impl FnMut()) -> String {
    let time_run = |_| {
        let start = Instant::now();
        operation();
        start.elapsed().as_micros()
    };
    let mut microseconds: Vec<_> = (0..2000).map(time_run).collect();
    microseconds.sort_unstable();
    format!("{}/{} µs", microseconds[1000], microseconds[1980])
}

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).filter(|argument| argument != "--bench").collect();
    let size = arguments.get(1).map(|size| size.parse().expect("the size is an integer"));
    let directory = tempfile::tempdir().unwrap();
    match arguments.first().map_or("blocks", String::as_str) {
        "blocks" => blocks::measure_blocks(directory.path(), size.unwrap_or(64)),
        "store-index" => blocks::measure_store_index(directory.path(), size.unwrap_or(64)),
        "outbox" => outbox::measure_outbox(directory.path(), size.unwrap_or(10_000_000)),
        "past-state" => past_state::measure_past_state(directory.path(), size.unwrap_or(3_600)),
        other => panic!("unknown benchmark {other}; expected blocks, store-index, outbox or past-state"),
    }
}
