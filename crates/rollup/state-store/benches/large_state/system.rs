//! What Linux reports of the process, and what the disk can do.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use interlane_runtime::{File as _, FileAdvice};
use rand::prelude::*;

const PAGE_BYTES: usize = 4096;
const CLOCK_TICKS_PER_SECOND: f64 = 100.0;
const READER_THREAD_COUNT: usize = 128;

/// The process's totals since its start.
#[derive(Clone, Copy)]
pub struct Usage {
    pub cpu_seconds: f64,
    /// From the device, and so not from the page cache.
    pub read_bytes: u64,
    pub peak_resident_mib: u64,
}

impl Usage {
    pub fn read_current() -> Result<Self> {
        let read_field = |path: &str, name: &str| -> Result<u64> {
            let text = fs::read_to_string(path)?;
            let value = text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
            Ok(value.with_context(|| format!("{path} has no {name}"))?.parse()?)
        };
        let status = fs::read_to_string("/proc/self/stat")?;
        let ticks = status.rsplit(") ").next().unwrap_or_default().split(' ').skip(11).take(2).map(str::parse::<f64>);
        Ok(Self {
            cpu_seconds: ticks.sum::<Result<f64, _>>()? / CLOCK_TICKS_PER_SECOND,
            read_bytes: read_field("/proc/self/io", "read_bytes:")?,
            peak_resident_mib: read_field("/proc/self/status", "VmHWM:")? >> 10,
        })
    }
}

/// Drops the files in `directory` from the page cache.
pub fn evict_page_cache(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        let file = File::open(entry?.path())?;
        file.sync_data()?;
        file.advise(0..0, FileAdvice::DontNeed);
    }
    Ok(())
}

/// Returns the direct random reads of `page_count` pages that the files in `directory` serve in a second.
pub fn measure_read_rate(directory: &Path, page_count: usize, duration: Duration) -> Result<f64> {
    let (length, mut files) = (page_count * PAGE_BYTES, Vec::new());
    for entry in fs::read_dir(directory)?.take(512) {
        let file = File::options().read(true).custom_flags(libc::O_DIRECT).open(entry?.path())?;
        let start_count = (file.metadata()?.len() as usize).saturating_sub(length) / PAGE_BYTES;
        files.extend((start_count > 0).then_some((file, start_count)));
    }
    let started_at = Instant::now();
    let count_reads = || -> Result<u64> {
        let (mut buffer, mut read_count, rng) = (vec![0; length + PAGE_BYTES], 0, &mut rand::rng());
        let offset = buffer.as_ptr().align_offset(PAGE_BYTES);
        while started_at.elapsed() < duration {
            let (file, start_count) = files.choose(rng).context("the state is too small to measure the disk")?;
            file.read_exact_at(
                &mut buffer[offset..][..length],
                (rng.random_range(0..*start_count) * PAGE_BYTES) as u64,
            )?;
            read_count += 1;
        }
        Ok(read_count)
    };
    let read_count = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..READER_THREAD_COUNT).map(|_| scope.spawn(count_reads)));
        threads.into_iter().map(|thread| thread.join().expect("a reader does not panic")).sum::<Result<u64>>()
    })?;
    Ok(read_count as f64 / started_at.elapsed().as_secs_f64())
}
