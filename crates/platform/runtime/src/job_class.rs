//! The classes of CPU-bound jobs, their priorities, and each rollup's share of them.
//!
//! A rollup's jobs have the class's first priority while it stays within its share, and the second beyond. So a busy
//! rollup can use every idle core, but takes little from the others. See `journal/decisions/cpu-shares.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// In each class, a share is one core for this many threads of a pool.
const THREADS_PER_SHARE: f64 = 16.0;
/// Unused share accumulates for this long, and so does debt.
const BURST_DURATION: Duration = Duration::from_millis(500);

pub(crate) const LOWEST_NICENESS: i32 = 9;
/// Added to the main thread's nice value. Each step of 5 divides a thread's CPU time on a busy machine by three.
pub(crate) const NICENESS_LEVELS: [i32; 4] = [-5, 0, 5, LOWEST_NICENESS];

/// What a job does. Only Linux has priorities for each thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobClass {
    /// Responds to a client's submission. A late response makes the client repeat it, which adds to the load.
    Admission,
    /// Executes blocks. This is sequential, so it cannot make up for lost time.
    Execution,
    /// Hashes the state of executed blocks. A chain that is behind hashes several at once, which costs less.
    Hashing,
    /// Checks the signatures of ordered batches, on any number of threads.
    Signatures,
}

impl JobClass {
    const COUNT: usize = 4;

    pub(crate) fn get_niceness(self, is_within_share: bool) -> i32 {
        let (within_share, beyond_share) = match self {
            Self::Admission => (-5, 0),
            Self::Execution => (-5, 5),
            Self::Hashing => (0, 5),
            Self::Signatures => (0, LOWEST_NICENESS),
        };
        if is_within_share { within_share } else { beyond_share }
    }
}

/// The CPU time that one rollup has recently used in each class. Clones share it.
#[derive(Clone, Default)]
pub struct CpuShare(Arc<[Mutex<TokenBucket>; JobClass::COUNT]>);

#[derive(Default)]
struct TokenBucket {
    /// When the share will have paid for all recorded jobs.
    repaid_at: Option<Instant>,
}

impl CpuShare {
    pub(crate) fn is_within_share(&self, class: JobClass, now: Instant) -> bool {
        self.0[class as usize].lock().repaid_at.is_none_or(|repaid_at| repaid_at <= now + BURST_DURATION)
    }

    /// Records a job that had the class's first priority. Any other used only time that was left over.
    pub(crate) fn record_job(&self, class: JobClass, cpu_time: Duration, thread_count: usize, now: Instant) {
        let mut bucket = self.0[class as usize].lock();
        let start = bucket.repaid_at.map_or(now, |repaid_at| repaid_at.max(now));
        let repaid_at = start + cpu_time.mul_f64(THREADS_PER_SHARE / thread_count as f64);
        bucket.repaid_at = Some(repaid_at.min(now + 2 * BURST_DURATION));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rollup_has_the_first_priority_for_one_share_of_each_class() {
        let (share, start, mut prioritized_count) = (CpuShare::default(), Instant::now(), 0);
        // Four cores of demand for 10 s, against a share of one.
        for now in (0..4_000).map(|index| start + index * Duration::from_micros(2_500)) {
            if share.is_within_share(JobClass::Signatures, now) {
                share.record_job(JobClass::Signatures, Duration::from_millis(10), 16, now);
                prioritized_count += 1;
            }
            assert!(share.is_within_share(JobClass::Admission, now));
        }
        assert!((1_000..=1_060).contains(&prioritized_count), "{prioritized_count}");
    }

    #[test]
    fn every_priority_has_a_pool() {
        for class in [JobClass::Admission, JobClass::Execution, JobClass::Hashing, JobClass::Signatures] {
            let [within, beyond] = [true, false].map(|is_within_share| class.get_niceness(is_within_share));
            assert!(within < beyond && NICENESS_LEVELS.contains(&within) && NICENESS_LEVELS.contains(&beyond));
        }
    }
}
