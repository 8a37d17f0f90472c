//! Merges the small requests of all chains into shared jobs.
//!
//! A job costs two wake-ups, and its signature check has the fixed cost of two plain recoveries. So a node without load
//! admits a request at once, and a busy one collects requests for [`MERGE_INTERVAL`]. See `journal/decisions/throughput.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::ChainId;
use interlane_runtime::{CpuShare, JobClass, Runtime};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use super::jobs::{ChainRequests, admit_requests};
use super::queue::{JOB_SIZE, MAX_JOBS};
use crate::ChainPool;

/// Least time between the starts of two rounds of shared jobs.
const MERGE_INTERVAL: Duration = Duration::from_millis(3);
/// That time after a round with several requests.
const BUSY_MERGE_INTERVAL: Duration = Duration::from_millis(6);

/// The chains whose queue is too short for a job of its own.
#[derive(Default)]
pub(crate) struct SmallQueues {
    chains: Mutex<BTreeMap<ChainId, Arc<ChainPool>>>,
    pushed: Notify,
}

impl SmallQueues {
    pub(super) fn push_chain(&self, chain: &Arc<ChainPool>) {
        let mut chains = self.chains.lock();
        if chains.is_empty() {
            self.pushed.notify_one();
        }
        chains.entry(chain.id).or_insert_with(|| chain.clone());
    }

    /// Runs the shared jobs. Together they have the CPU share and the job limit of one chain.
    pub async fn run_jobs(self: Arc<Self>, runtime: Runtime) {
        let (share, permits) = (CpuShare::default(), Arc::new(Semaphore::new(MAX_JOBS)));
        loop {
            self.pushed.notified().await;
            let mut chains = std::mem::take(&mut *self.chains.lock()).into_values().peekable();
            let mut request_count = 0;
            while chains.peek().is_some() {
                let permit = permits.clone().acquire_owned().await.expect("the semaphore is never closed");
                let job = take_shared_job(&mut chains);
                request_count += job.iter().map(|part| part.requests.len()).sum::<usize>();
                if !job.is_empty() {
                    drop(runtime.run_job(JobClass::Admission, &share, move || {
                        let _permit = permit;
                        admit_requests(job);
                    }));
                }
            }
            runtime.sleep(if request_count > 1 { BUSY_MERGE_INTERVAL } else { MERGE_INTERVAL }).await;
        }
    }
}

/// Takes the requests of `chains` until they fill a job.
fn take_shared_job(chains: &mut impl Iterator<Item = Arc<ChainPool>>) -> Vec<ChainRequests> {
    let (mut job, mut job_size) = (Vec::new(), 0);
    while job_size < JOB_SIZE
        && let Some(chain) = chains.next()
    {
        let taken = chain.admission.queue.lock().take_remainder();
        if let Some((requests, size)) = taken {
            job_size += size;
            job.push(ChainRequests { chain, requests });
        }
    }
    job
}
