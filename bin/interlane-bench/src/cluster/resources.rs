//! CPU and memory of the nodes, sampled from Linux's `/proc`.

use std::collections::BTreeMap;
use std::ops::Range;

use interlane_rpc_types::Role;
use procfs_core::process::{Io, Stat, Status};
use procfs_core::{CpuTime, ExplicitSystemInfo, FromRead, FromReadSI, KernelStats};
use serde::Serialize;

use crate::links::PROXY_THREAD_NAME;

/// `USER_HZ`, the unit of times in `/proc`.
const CLOCK_TICKS_PER_SECOND: u64 = 100;
const BYTES_PER_GIB: f64 = (1u64 << 30) as f64;

/// The cumulative CPU time and the current anonymous and shared memory of one or more processes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub cpu_s: f64,
    pub memory_bytes: u64,
}

/// The usage of every role at one time.
#[derive(Clone, Debug, Default)]
pub struct ResourceSample {
    pub time_us: i64,
    pub roles: BTreeMap<Role, Usage>,
    /// With that of the proxies.
    pub client_cpu_s: f64,
    pub proxy_cpu_s: f64,
    pub machine_cpu_s: f64,
}

impl ResourceSample {
    /// Returns the memory of the roles that are `is_selected`.
    pub fn sum_memory_gib(&self, is_selected: impl Fn(Role) -> bool) -> f64 {
        let usages = self.roles.iter().filter(|(role, _)| is_selected(**role));
        usages.map(|(_, usage)| usage.memory_bytes as f64 / BYTES_PER_GIB).sum()
    }
}

/// Mean cores in use over an interval.
#[derive(Clone, Debug, Serialize)]
pub struct MeanCores {
    /// All nodes.
    pub system: f64,
    pub by_role: BTreeMap<Role, f64>,
    pub load_generator: f64,
    /// What delays the links between zones.
    pub link_proxies: f64,
    /// Everything else on the machine. Figures from a run in which this is high are pessimistic.
    pub other_processes: f64,
}

/// The samples of one run.
#[derive(Clone, Debug, Default)]
pub struct ResourceLog {
    pub samples: Vec<ResourceSample>,
    /// The last reading of each process by pid, so that a killed one still counts.
    cpu_times_s: BTreeMap<u32, (Role, f64)>,
}

impl ResourceLog {
    /// Samples `processes`, each a role and a pid, and the generator with its `wallet_pids`. Without `/proc` it records nothing.
    pub fn record_sample(&mut self, time_us: i64, processes: &[(Role, u32)], wallet_pids: &[u32]) {
        let Some((client, machine_cpu_s)) = read_usage(std::process::id()).zip(read_machine_cpu_s()) else { return };
        let mut roles = BTreeMap::<Role, Usage>::new();
        for &(role, pid) in processes {
            if let Some(usage) = read_usage(pid) {
                self.cpu_times_s.insert(pid, (role, usage.cpu_s));
                roles.entry(role).or_default().memory_bytes += usage.memory_bytes;
            }
        }
        self.cpu_times_s.values().for_each(|&(role, cpu_s)| roles.entry(role).or_default().cpu_s += cpu_s);
        let wallet_cpu_s: f64 = wallet_pids.iter().filter_map(|&pid| Some(read_usage(pid)?.cpu_s)).sum();
        self.samples.push(ResourceSample {
            time_us,
            roles,
            client_cpu_s: client.cpu_s + wallet_cpu_s,
            proxy_cpu_s: read_proxy_cpu_s(),
            machine_cpu_s,
        });
    }

    /// Returns the CPU use between the first and the last sample of `window_us`.
    pub fn compute_mean_cores(&self, window_us: &Range<i64>) -> Option<MeanCores> {
        let mut samples = self.samples.iter().filter(|sample| window_us.contains(&sample.time_us));
        let (first, last) = (samples.next()?, samples.next_back()?);
        let interval_s = (last.time_us - first.time_us) as f64 / 1e6;
        let get_first_cpu_s = |role| first.roles.get(role).map_or(0.0, |usage| usage.cpu_s);
        let by_role: BTreeMap<_, _> = last
            .roles
            .iter()
            .map(|(role, usage)| (*role, (usage.cpu_s - get_first_cpu_s(role)) / interval_s))
            .collect();
        let system = by_role.values().sum();
        let link_proxies = (last.proxy_cpu_s - first.proxy_cpu_s) / interval_s;
        let load_generator = (last.client_cpu_s - first.client_cpu_s) / interval_s - link_proxies;
        let other_processes = f64::max(
            0.0,
            (last.machine_cpu_s - first.machine_cpu_s) / interval_s - system - load_generator - link_proxies,
        );
        Some(MeanCores { system, by_role, load_generator, link_proxies, other_processes })
    }

    /// Returns the peak memory of the roles that are `is_selected`.
    pub fn compute_peak_memory_gib(&self, is_selected: impl Fn(Role) -> bool) -> Option<f64> {
        self.samples.iter().map(|sample| sample.sum_memory_gib(&is_selected)).reduce(f64::max)
    }
}

/// Reads the usage of the process `pid`.
pub fn read_usage(pid: u32) -> Option<Usage> {
    let stat = Stat::from_file(format!("/proc/{pid}/stat")).ok()?;
    let status = Status::from_file(format!("/proc/{pid}/status")).ok()?;
    let memory_kib = status.rssanon.unwrap_or(0) + status.rssshmem.unwrap_or(0);
    Some(Usage { cpu_s: to_seconds(stat.utime + stat.stime), memory_bytes: memory_kib * 1024 })
}

fn read_proxy_cpu_s() -> f64 {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let stats = threads.filter_map(|thread| Stat::from_file(thread.path().join("stat")).ok());
    to_seconds(stats.filter(|stat| stat.comm == PROXY_THREAD_NAME).map(|stat| stat.utime + stat.stime).sum())
}

/// Returns how many bytes the process `pid` has read from a disk, not from the page cache.
pub fn read_disk_bytes(pid: u32) -> Option<u64> {
    Some(Io::from_file(format!("/proc/{pid}/io")).ok()?.read_bytes)
}

/// Returns the machine's user, nice and system time.
fn read_machine_cpu_s() -> Option<f64> {
    // The parser of `/proc/stat` reads only `ticks_per_second`.
    let (boot_time_secs, page_size, is_little_endian) = Default::default();
    let system_info =
        ExplicitSystemInfo { ticks_per_second: CLOCK_TICKS_PER_SECOND, boot_time_secs, page_size, is_little_endian };
    let CpuTime { user, nice, system, .. } = KernelStats::from_file("/proc/stat", &system_info).ok()?.total;
    Some(to_seconds(user + nice + system))
}

fn to_seconds(tick_count: u64) -> f64 {
    tick_count as f64 / CLOCK_TICKS_PER_SECOND as f64
}
