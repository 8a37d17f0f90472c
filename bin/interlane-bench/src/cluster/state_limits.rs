//! Holds the nodes' states to a workload's memory limit, and keeps their files out of the page cache.

use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;

use super::Cluster;
use super::resources::read_disk_bytes;
use super::telemetry::SeriesId;
use crate::report::checks::{CheckResult, CheckStatus};
use crate::report::statistics::Figure;
use crate::workload::{Hardware, Level};

/// Below a node's data directory.
const STATE_DIRECTORY: &str = "state";
const MEMORY_GAUGE: &str = "interlane_state_memory_bytes";
const EVICTION_INTERVAL: Duration = Duration::from_millis(100);
const SCRAPE_INTERVAL: Duration = Duration::from_secs(1);
/// A node cannot release a block's changes before it has written them, so it may exceed its limit by this factor.
const MAX_MEMORY_FACTOR: f64 = 1.1;
/// If more of the files' bytes stay cached through the evictions, the file system ignores them, as tmpfs does.
const MAX_RETAINED_RATIO: f64 = 0.1;
const BYTES_PER_MIB: f64 = (1 << 20) as f64;

/// What the run observed of the nodes' states. A peak is that of one node.
#[derive(Clone, Debug, Default, Serialize)]
pub struct StateUsage {
    pub memory_limit_mib: Option<usize>,
    /// By the nodes' own gauge.
    pub peak_memory_mib: Option<f64>,
    pub page_cache: Option<PageCacheUsage>,
}

/// The effect of the evictions.
#[derive(Clone, Debug, Default, Serialize)]
pub struct PageCacheUsage {
    pub eviction_count: u64,
    pub peak_file_mib: f64,
    /// Just before an eviction, without the pages that are not written yet.
    pub peak_cached_mib: f64,
    /// The share of the files' bytes that were written and still cached just after an eviction.
    pub retained_ratio: f64,
    /// What all nodes read from the disk since their last start, from any file.
    pub disk_read_mib: f64,
    pub error: Option<String>,
}

/// The sizes of some files, and of their written pages in the page cache.
#[derive(Debug, Default)]
struct Eviction {
    file_bytes: u64,
    cached_bytes: u64,
    retained_bytes: u64,
}

impl StateUsage {
    /// Returns the usage before the first sample, unless `hardware` sets no limit.
    pub fn for_limits(hardware: &Hardware) -> Option<Self> {
        let page_cache = (hardware.state_page_cache == Some(false)).then(PageCacheUsage::default);
        (page_cache.is_some() || hardware.state_memory_mib.is_some()).then_some(Self {
            memory_limit_mib: hardware.state_memory_mib,
            peak_memory_mib: None,
            page_cache,
        })
    }

    /// Returns one check for each limit.
    pub fn evaluate_checks(&self) -> Vec<CheckResult> {
        let create_check = |name: &str, level, value: Option<f64>, max| {
            let status = match value {
                Some(value) if value <= max => CheckStatus::Passed,
                Some(_) if level == Level::Required => CheckStatus::Failed,
                _ => CheckStatus::Inconclusive,
            };
            let (name, value) = (name.to_owned(), value.map(Figure));
            CheckResult { name, level, value, status, metric: None, min: None, max: Some(max) }
        };
        let memory = self.memory_limit_mib.map(|limit_mib| {
            let max_mib = (limit_mib as f64 * MAX_MEMORY_FACTOR).ceil();
            create_check("field:hardware.state_memory_mib", Level::Required, self.peak_memory_mib, max_mib)
        });
        let page_cache = self.page_cache.as_ref().map(|usage| {
            let ratio = (usage.error.is_none() && usage.peak_file_mib > 0.0).then_some(usage.retained_ratio);
            create_check("field:hardware.state_page_cache", Level::Coverage, ratio, MAX_RETAINED_RATIO)
        });
        memory.into_iter().chain(page_cache).collect()
    }
}

/// Evicts the state files of `cluster` if `usage` asks for that, and updates `usage`, until the future is dropped.
pub async fn enforce_state_limits(cluster: &Cluster, usage: &Mutex<StateUsage>) -> Infallible {
    let sample_memory = async {
        loop {
            let series = cluster.scrape_metrics().await;
            let sizes_mib =
                series.iter().filter_map(|series| Some(series.get(&SeriesId::new(MEMORY_GAUGE))? / BYTES_PER_MIB));
            let peak_mib = usage.lock().peak_memory_mib;
            usage.lock().peak_memory_mib = sizes_mib.chain(peak_mib).reduce(f64::max);
            tokio::time::sleep(SCRAPE_INTERVAL).await;
        }
    };
    let evicts_files = usage.lock().page_cache.is_some();
    tokio::select! {
        never = sample_memory => never,
        never = evict_periodically(cluster, usage), if evicts_files => never,
    }
}

async fn evict_periodically(cluster: &Cluster, usage: &Mutex<StateUsage>) -> Infallible {
    let mut total = Eviction::default();
    loop {
        // An eviction starts the write of dirty pages, which can block, so each node has a thread.
        let evictions = cluster.nodes.iter().map(|node| {
            let directory = node.local.node.data_directory.join(STATE_DIRECTORY);
            tokio::task::spawn_blocking(move || evict_directory(directory))
        });
        let (results, ()) = tokio::join!(futures::future::join_all(evictions), tokio::time::sleep(EVICTION_INTERVAL));
        let read_bytes: u64 = cluster.nodes.iter().filter_map(|node| read_disk_bytes(node.get_pid()?)).sum();
        let mut usage = usage.lock();
        let usage = usage.page_cache.get_or_insert_default();
        for result in results {
            match result.map_err(io::Error::other).flatten() {
                Ok(Eviction { file_bytes, cached_bytes, retained_bytes }) => {
                    usage.peak_file_mib = usage.peak_file_mib.max(file_bytes as f64 / BYTES_PER_MIB);
                    usage.peak_cached_mib = usage.peak_cached_mib.max(cached_bytes as f64 / BYTES_PER_MIB);
                    total.file_bytes += file_bytes;
                    total.retained_bytes += retained_bytes;
                }
                Err(error) => usage.error = Some(error.to_string()),
            }
        }
        usage.eviction_count += 1;
        usage.retained_ratio = total.retained_bytes as f64 / total.file_bytes.max(1) as f64;
        usage.disk_read_mib = read_bytes as f64 / BYTES_PER_MIB;
    }
}

/// Evicts every file below `directory`. The node may delete any of them meanwhile.
fn evict_directory(directory: PathBuf) -> io::Result<Eviction> {
    let (mut eviction, mut paths) = (Eviction::default(), vec![directory]);
    while let Some(path) = paths.pop() {
        let result = match path.is_dir() {
            true => path.read_dir().map(|entries| paths.extend(entries.flatten().map(|entry| entry.path()))),
            false => evict_file(&path, &mut eviction),
        };
        if let Some(error) = result.err().filter(|error| error.kind() != io::ErrorKind::NotFound) {
            return Err(io::Error::other(format!("cannot evict {}: {error}", path.display())));
        }
    }
    Ok(eviction)
}

fn evict_file(path: &Path, eviction: &mut Eviction) -> io::Result<()> {
    let file = File::open(path)?;
    eviction.file_bytes += file.metadata()?.len();
    eviction.cached_bytes += measure_clean_bytes(&file)?;
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    eviction.retained_bytes += measure_clean_bytes(&file)?;
    Ok(())
}

/// Returns the size of the cached pages of `file` that are on the disk too.
#[allow(unsafe_code, reason = "neither libc nor rustix wraps `cachestat`, which Linux has since 6.5")]
fn measure_clean_bytes(file: &File) -> io::Result<u64> {
    const SYS_CACHESTAT: libc::c_long = 451;
    // `cachestat_range` with a length of 0 covers the file. `cachestat` is five counts of pages.
    let (range, mut counts) = ([0_u64; 2], [0_u64; 5]);
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(file);
    // SAFETY: `descriptor` is open, and both arrays have the layout of the kernel's structures.
    if unsafe { libc::syscall(SYS_CACHESTAT, descriptor, range.as_ptr(), counts.as_mut_ptr(), 0) } != 0 {
        return Err(io::Error::last_os_error());
    }
    let [cached_count, dirty_count, writeback_count, ..] = counts;
    // SAFETY: `sysconf` has no precondition.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64;
    Ok(cached_count.saturating_sub(dirty_count + writeback_count) * page_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eviction_empties_the_cache_of_nested_files() {
        // The default temporary directory may be in memory.
        let directory = tempfile::tempdir_in(std::env::current_exe().unwrap().with_file_name("")).unwrap();
        let path = directory.path().join("1/nodes");
        std::fs::create_dir(directory.path().join("1")).unwrap();
        std::fs::write(&path, vec![7; 1 << 20]).unwrap();
        File::open(&path).unwrap().sync_all().unwrap();

        let eviction = evict_directory(directory.path().into()).unwrap();
        assert_eq!((eviction.file_bytes, eviction.cached_bytes, eviction.retained_bytes), (1 << 20, 1 << 20, 0));
        assert_eq!(evict_directory(directory.path().join("missing")).unwrap().file_bytes, 0);
    }

    #[test]
    fn limit_that_was_exceeded_or_not_observed_does_not_pass() {
        use CheckStatus::{Failed, Inconclusive, Passed};
        for (peak_memory_mib, peak_file_mib, retained_ratio, expected) in [
            (Some(256.0), 900.0, 0.001, [Passed, Passed]),
            (Some(300.0), 900.0, 1.0, [Failed, Inconclusive]),
            (None, 0.0, 0.0, [Inconclusive, Inconclusive]),
        ] {
            let page_cache = Some(PageCacheUsage { peak_file_mib, retained_ratio, ..PageCacheUsage::default() });
            let checks = StateUsage { memory_limit_mib: Some(256), peak_memory_mib, page_cache }.evaluate_checks();
            assert_eq!(Vec::from_iter(checks.iter().map(|check| check.status)), expected);
        }
    }
}
