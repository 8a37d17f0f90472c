//! The CPU priority of the jobs on one chain's whole state or history.

use std::sync::Arc;
use std::time::Duration;

use interlane_runtime::{Instant, Priority, Runtime};

use crate::timing::MAX_CHAIN_LAG;
use crate::tracker::ChainTracker;

/// A chain with fewer committed blocks is new, and nothing is gained by delaying the work on it.
const MIN_BACKGROUND_BLOCKS: u64 = 128;
/// A recovery continues at normal priority after this time, so that it also ends on a machine that is never idle.
const MAX_BACKGROUND_DURATION: Duration = Duration::from_secs(20);

/// Runs the jobs on one chain's whole state or history, for which no client is waiting.
#[derive(Clone)]
pub(crate) struct BulkJobs {
    pub runtime: Runtime,
    pub chain: Arc<ChainTracker>,
    /// Absent for a backfill, on which no commitment depends.
    pub recovery_start: Option<Instant>,
}

impl BulkJobs {
    /// A recovery yields to live work while the chain's other nodes keep committing its blocks.
    fn get_priority(&self) -> Priority {
        let (now, progress) = (self.runtime.now(), self.chain.read_progress());
        let is_urgent = self.recovery_start.is_some_and(|started_at| {
            let arrival = progress.get_arrival_after(progress.get_committed_number());
            arrival.is_some_and(|arrival| now > arrival.max(started_at) + MAX_CHAIN_LAG)
                || now > started_at + MAX_BACKGROUND_DURATION
        });
        let is_new = progress.get_committed_number() < MIN_BACKGROUND_BLOCKS;
        if is_urgent || is_new { Priority::Normal } else { Priority::Background }
    }

    /// Runs `job`, and a second time if it becomes urgent before it has ended.
    pub async fn run_job<T: Send + 'static>(&self, job: impl Fn() -> T + Send + Sync + 'static) -> T {
        self.runtime.run_repeatable_job(|| self.get_priority(), job).await
    }
}
