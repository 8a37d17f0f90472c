//! Measures whether the process could get more CPU time.
//!
//! The kernel's idle time covers the machine's other processes and the time that a hypervisor withholds. The process's
//! own CPU time covers a control group's quota of whole cores, unless other processes share that.
//! See `journal/decisions/refusals-with-idle-cores.md`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::priority::read_process_cpu_time;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// The utilization is the mean of this many intervals, so a shorter burst does not count.
const INTERVAL_COUNT: usize = 5;
/// The CPU is contended above this utilization.
const MAX_UTILIZATION: f64 = 0.9;

/// The times of one core in `/proc/stat`, in clock ticks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct CoreTicks {
    busy: u64,
    total: u64,
}

struct Sample {
    time: Instant,
    process_cpu_time: Duration,
    /// The index and the times of each core. Empty without `/proc`.
    cores: Vec<(usize, CoreTicks)>,
}

pub(crate) struct ContentionMonitor {
    /// The cores that the affinity and the quota of the process allow.
    core_count: usize,
    samples: VecDeque<Sample>,
}

impl ContentionMonitor {
    pub fn new(core_count: usize) -> Self {
        Self { core_count, samples: VecDeque::new() }
    }

    /// Returns whether the CPU is contended, unless the last sample is more recent than [`SAMPLE_INTERVAL`].
    pub fn measure_contention(&mut self, now: Instant) -> Option<bool> {
        if self.samples.back().is_some_and(|sample| now < sample.time + SAMPLE_INTERVAL) {
            return None;
        }
        let read_file = |path| std::fs::read_to_string(path).unwrap_or_default();
        let cores = parse_core_ticks(&read_file("/proc/stat"), &read_file("/proc/self/status"));
        let sample = Sample { time: now, process_cpu_time: read_process_cpu_time(), cores };
        Some(self.record_sample(sample))
    }

    /// Returns whether the allowed cores, or the process's quota, have been busy up to `sample`.
    fn record_sample(&mut self, sample: Sample) -> bool {
        let oldest = (self.samples.len() == INTERVAL_COUNT).then(|| self.samples.pop_front()).flatten();
        let is_contended = oldest.is_some_and(|oldest| {
            let (mut busy, mut total) = (0, 0);
            for (index, ticks) in &sample.cores {
                if let Ok(position) = oldest.cores.binary_search_by_key(index, |(index, _)| *index) {
                    busy += ticks.busy.saturating_sub(oldest.cores[position].1.busy);
                    total += ticks.total.saturating_sub(oldest.cores[position].1.total);
                }
            }
            let cpu_time = sample.process_cpu_time.saturating_sub(oldest.process_cpu_time);
            busy as f64 > MAX_UTILIZATION * total as f64
                || cpu_time > (sample.time - oldest.time).mul_f64(MAX_UTILIZATION * self.core_count as f64)
        });
        self.samples.push_back(sample);
        is_contended
    }
}

/// Returns the times in `statistics` (`/proc/stat`) of the cores that `status` (`/proc/self/status`) allows.
fn parse_core_ticks(statistics: &str, status: &str) -> Vec<(usize, CoreTicks)> {
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap_or_default();
    let parse_range = |range: &str| {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        Some(first.parse::<usize>().ok()?..=last.parse().ok()?)
    };
    let allowed = Vec::from_iter(list.trim().split(',').filter_map(parse_range));
    let parse_line = |line: &str| {
        let (index, fields) = line.strip_prefix("cpu")?.split_once(' ')?;
        let index = index.parse().ok().filter(|index| allowed.iter().any(|range| range.contains(index)))?;
        // The fields are user, nice, system, idle, iowait, irq, softirq and steal. The later ones are parts of these.
        let fields = Vec::from_iter(fields.split(' ').take(8).map_while(|field| field.parse::<u64>().ok()));
        let (total, idle) = (fields.iter().sum::<u64>(), fields.get(3..5)?.iter().sum::<u64>());
        Some((index, CoreTicks { busy: total - idle, total }))
    };
    statistics.lines().filter_map(parse_line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the result after each interval in which two cores and the process have the given percentages of load.
    fn measure_intervals(percentages: &[(u64, u64)], core_count: usize) -> Vec<bool> {
        let (mut monitor, mut time) = (ContentionMonitor::new(core_count), Instant::now());
        let (mut ticks, mut process_cpu_time) = (CoreTicks::default(), Duration::ZERO);
        let record_interval = |&(core_percentage, process_percentage): &(u64, u64)| {
            ticks = CoreTicks { busy: ticks.busy + core_percentage, total: ticks.total + 100 };
            time += SAMPLE_INTERVAL;
            process_cpu_time += SAMPLE_INTERVAL * process_percentage as u32 / 100;
            monitor.record_sample(Sample { time, process_cpu_time, cores: vec![(0, ticks), (1, ticks)] })
        };
        percentages.iter().map(record_interval).collect()
    }

    #[test]
    fn contention_starts_after_five_busy_intervals_and_ends_with_one_idle_interval() {
        let results = measure_intervals(&[&[(40, 0); 6][..], &[(100, 0); 5], &[(40, 0)]].concat(), 2);
        assert_eq!(results, [&[false; 10][..], &[true, false]].concat());
    }

    #[test]
    fn a_process_at_its_quota_is_contended_beside_idle_cores() {
        let results = [1, 2].map(|core_count| measure_intervals(&[(50, 100); 6], core_count)[5]);
        assert_eq!(results, [true, false]);
    }

    #[test]
    fn only_allowed_cores_count_and_steal_is_busy_and_iowait_is_idle() {
        let lines =
            ["cpu ", "cpu0", "cpu1", "cpu2", "cpu3", "intr"].map(|name| format!("{name} 1 2 4 8 16 32 64 128 1 2\n"));
        let ticks = CoreTicks { busy: 255 - 8 - 16, total: 255 };
        let cores = parse_core_ticks(&lines.concat(), "Cpus_allowed:\td\nCpus_allowed_list:\t0,2-3\n");
        assert_eq!(cores, [(0, ticks), (2, ticks), (3, ticks)]);
        assert_eq!(parse_core_ticks("", ""), []);
    }
}
