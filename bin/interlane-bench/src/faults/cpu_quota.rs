//! Gives a node a fraction of the CPU that it has been using, as a busy hypervisor or a control group's quota would.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::Signal;

use crate::cluster::ClusterNode;

/// A node's need is its mean use in this time before the fault.
pub const MEASUREMENT_DURATION_S: f64 = 3.0;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// Unused quota expires after this time. Linux's control groups have 100 ms.
const QUOTA_PERIOD_S: f64 = 0.02;

/// Measures the use of `node`, and then stops it whenever it has used more than `cpu_ratio` of that. It returns only
/// with an error, and may leave the node stopped.
pub async fn limit_cpu(node: &ClusterNode, cpu_ratio: f64) -> Result<()> {
    let read_sample = || {
        let cpu_s = node.get_pid().and_then(read_cpu_s).with_context(|| format!("{} is not running", node.name()))?;
        anyhow::Ok((Instant::now(), cpu_s))
    };
    let first = read_sample()?;
    tokio::time::sleep(Duration::from_secs_f64(MEASUREMENT_DURATION_S)).await;
    let mut previous = read_sample()?;
    let needed_cores = (previous.1 - first.1) / (previous.0 - first.0).as_secs_f64();
    let mut quota = CpuQuota { cores: needed_cores * cpu_ratio, balance_s: 0.0 };
    eprintln!("{} used {needed_cores:.2} cores, and now gets {:.2}", node.name(), quota.cores);
    let mut is_running = true;
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let sample = read_sample()?;
        let can_run = quota.record_use((sample.0 - previous.0).as_secs_f64(), sample.1 - previous.1);
        if can_run != is_running {
            node.send_signal(if can_run { Signal::CONT } else { Signal::STOP })?;
        }
        (previous, is_running) = (sample, can_run);
    }
}

/// A token bucket of CPU time.
struct CpuQuota {
    cores: f64,
    balance_s: f64,
}

impl CpuQuota {
    /// Charges `used_s` of CPU time within `elapsed_s`, and returns whether the process may run.
    fn record_use(&mut self, elapsed_s: f64, used_s: f64) -> bool {
        self.balance_s = (self.balance_s + self.cores * elapsed_s - used_s).min(self.cores * QUOTA_PERIOD_S);
        self.balance_s > 0.0
    }
}

/// Returns the CPU time of all threads of the process `pid`. That of `/proc` has a resolution of 10 ms.
#[allow(unsafe_code, reason = "the standard library has no CPU clocks")]
fn read_cpu_s(pid: u32) -> Option<f64> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: each call writes only to the value that it gets a reference to.
    let is_read = unsafe {
        libc::clock_getcpuclockid(pid.try_into().ok()?, &mut clock) == 0 && libc::clock_gettime(clock, &mut time) == 0
    };
    is_read.then(|| time.tv_sec as f64 + time.tv_nsec as f64 / 1e9)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn process_with_many_threads_gets_its_quota_and_saves_nothing_while_idle() {
        let mut quota = CpuQuota { cores: 0.5, balance_s: 0.0 };
        let (mut can_run, mut total_s) = (quota.record_use(60.0, 0.0), 0.0);
        for _ in 0..10_000 {
            let used_s = if can_run { 0.008 } else { 0.0 };
            total_s += used_s;
            can_run = quota.record_use(0.001, used_s);
        }
        assert!((5.0..5.02).contains(&total_s), "{total_s} s of CPU in 10 s");
    }
}
