//! One chain's requests that wait for the recovery of their senders, and their division into jobs.

use std::collections::VecDeque;

use interlane_execution::ChainState;
use interlane_primitives::Bytes;
use interlane_runtime::Instant;
use tokio::sync::oneshot;

use super::AdmissionResult;
use crate::{NotReady, Overload};

const MAX_QUEUED_TRANSACTIONS: usize = 32_768;
/// One chain's concurrent jobs. 50,000 tx/s need over three cores, and a thread gets a third of one on a busy machine.
const MAX_JOBS: usize = 12;
/// A job takes no further request once it has this many transactions. It takes more the longer the queue is.
const MIN_JOB_SIZE: usize = 32;
pub(super) const MAX_JOB_SIZE: usize = 256;

pub(super) struct Request {
    pub state: ChainState,
    pub finalized_state: ChainState,
    /// An error means that the states lag.
    pub readiness: Result<(), NotReady>,
    pub transactions: Vec<Bytes>,
    pub allows_gaps: bool,
    pub received_at: Instant,
    pub reply: oneshot::Sender<Vec<AdmissionResult>>,
}

#[derive(Default)]
pub(super) struct RequestQueue {
    requests: VecDeque<Request>,
    transaction_count: usize,
}

impl RequestQueue {
    pub fn check_capacity(&self) -> Result<(), Overload> {
        if self.transaction_count >= MAX_QUEUED_TRANSACTIONS {
            return Err(Overload::AdmissionQueueFull { limit: MAX_QUEUED_TRANSACTIONS });
        }
        Ok(())
    }

    pub fn push_request(&mut self, request: Request) {
        self.transaction_count += request.transactions.len();
        self.requests.push_back(request);
    }

    /// Returns the requests of the next job. While one is running, small requests wait to be merged.
    pub fn take_job(&mut self, running_count: usize) -> Option<Vec<Request>> {
        if running_count >= MAX_JOBS || (running_count > 0 && self.transaction_count < MIN_JOB_SIZE) {
            return None;
        }
        let job_size = (self.transaction_count / MAX_JOBS).clamp(MIN_JOB_SIZE, MAX_JOB_SIZE);
        let (mut job, mut taken_count) = (Vec::new(), 0);
        while let Some(request) = self.requests.pop_front_if(|_| taken_count < job_size) {
            taken_count += request.transactions.len();
            job.push(request);
        }
        self.transaction_count -= taken_count;
        (!job.is_empty()).then_some(job)
    }
}
