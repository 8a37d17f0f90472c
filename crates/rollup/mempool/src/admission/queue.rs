//! One chain's requests that wait for the recovery of their senders, and their division into jobs.

use std::collections::VecDeque;

use interlane_execution::ChainState;
use interlane_primitives::Bytes;
use interlane_runtime::Instant;
use tokio::sync::oneshot;

use super::AdmissionResult;
use crate::{NotReady, Overload};

const MAX_QUEUED_TRANSACTIONS: usize = 32_768;
/// About 128 MiB. A request stays in the queue after its client has disconnected, outside the server's memory budget.
const MAX_QUEUED_SIZE: usize = 65_536;
/// One chain's concurrent jobs. 50,000 tx/s need over three cores, and a thread gets a third of one on a busy machine.
pub(super) const MAX_JOBS: usize = 12;
/// A transaction has the size 1, and 1 more for each this many bytes, which take as long to hash as a recovery does.
const BYTES_PER_SIZE: usize = 2048;
/// A job takes no further request once it has this size. It takes more the longer the queue is.
pub(super) const MIN_JOB_SIZE: usize = 96;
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

impl Request {
    fn compute_size(&self) -> usize {
        self.transactions.iter().map(|raw| 1 + raw.len() / BYTES_PER_SIZE).sum()
    }
}

#[derive(Default)]
pub(super) struct RequestQueue {
    requests: VecDeque<Request>,
    transaction_count: usize,
    size: usize,
}

impl RequestQueue {
    pub fn check_capacity(&self) -> Result<(), Overload> {
        if self.transaction_count >= MAX_QUEUED_TRANSACTIONS || self.size >= MAX_QUEUED_SIZE {
            return Err(Overload::AdmissionQueueFull { limit: MAX_QUEUED_TRANSACTIONS });
        }
        Ok(())
    }

    pub fn push_request(&mut self, request: Request) {
        self.transaction_count += request.transactions.len();
        self.size += request.compute_size();
        self.requests.push_back(request);
    }

    /// Returns whether there are requests, but too few for a job of their own.
    pub fn has_remainder(&self) -> bool {
        (1..MIN_JOB_SIZE).contains(&self.size)
    }

    /// Returns all requests and their size, if [`Self::has_remainder`].
    pub fn take_remainder(&mut self) -> Option<(Vec<Request>, usize)> {
        let Self { requests, size, .. } = self.has_remainder().then(|| std::mem::take(self))?;
        Some((requests.into(), size))
    }

    /// Returns the requests of the chain's next job, if there are enough.
    pub fn take_job(&mut self, running_count: usize) -> Option<Vec<Request>> {
        if running_count >= MAX_JOBS || self.size < MIN_JOB_SIZE {
            return None;
        }
        let job_size = (self.size / MAX_JOBS).clamp(MIN_JOB_SIZE, MAX_JOB_SIZE);
        let (mut job, mut taken_size) = (Vec::new(), 0);
        while let Some(request) = self.requests.pop_front_if(|_| taken_size < job_size) {
            taken_size += request.compute_size();
            self.transaction_count -= request.transactions.len();
            job.push(request);
        }
        self.size -= taken_size;
        Some(job)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_large_transactions_fill_the_queue() {
        let create_queue = |byte_count| RequestQueue { size: byte_count / BYTES_PER_SIZE, ..RequestQueue::default() };
        assert!(create_queue(64 << 20).check_capacity().is_ok());
        assert!(create_queue(128 << 20).check_capacity().is_err());
    }
}
