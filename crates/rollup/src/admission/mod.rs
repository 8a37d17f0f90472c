//! Checks clients' transactions and adds them to their chain's pool.
//!
//! Overload is refused first, before any signature is recovered: the `controller` decides how many transactions, and
//! `shedding` which. The others wait in the chain's `queue` for one of its `jobs`.

mod controller;
mod jobs;
mod queue;
mod sender_cache;
mod shedding;

use std::time::Duration;

use futures::FutureExt;
use interlane_execution::UnrecoveredTransaction;
use interlane_primitives::{Bytes, Hash};
use interlane_runtime::Instant;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use self::controller::OverloadController;
use self::queue::{Request, RequestQueue};
pub(crate) use self::sender_cache::SenderCache;
use self::shedding::{LoadShedder, Priority};
use crate::node::wait_until;
use crate::{AdmissionError, ChainHandle, NotReady, Overload};

/// How far execution, commitments or submission may lag before all new transactions are refused.
///
/// A refusal holds all later nonces of its sender until the client retries, so a brief lag is cheaper to wait out.
const MAX_PIPELINE_LAG: Duration = Duration::from_millis(2500);
/// The limit of [`ChainHandle::wait_for_execution`], which a nonce gap or a change of leader reaches.
const EXECUTION_TIMEOUT: Duration = Duration::from_millis(250);

type AdmissionResult = Result<Hash, AdmissionError>;

/// The admission state of one chain.
#[derive(Default)]
pub(crate) struct Admission {
    controller: Mutex<OverloadController>,
    shedder: Mutex<LoadShedder>,
    queue: Mutex<RequestQueue>,
    pushed: Notify,
    /// Keeps all but one of the chain's jobs from blocking a compute thread on the pool's lock.
    insertion_lock: tokio::sync::Mutex<()>,
}

impl ChainHandle {
    /// Admits signed transactions, and returns the hash or the refusal of each.
    ///
    /// The node resubmits an admitted transaction until its nonce is finalized, but does not store it on disk.
    pub async fn submit_transactions(&self, transactions: Vec<Bytes>) -> Vec<Result<Hash, AdmissionError>> {
        let admitted_share = self.record_arrival(&transactions);
        if admitted_share >= 1.0 || self.check_ready().is_err() {
            return self.admit_transactions(transactions).await;
        }
        let is_admitted = self.select_admitted(&transactions, admitted_share);
        let admitted = transactions.into_iter().zip(&is_admitted).filter(|(_, is_admitted)| **is_admitted);
        let mut results = self.admit_transactions(admitted.map(|(raw, _)| raw).collect()).await.into_iter();
        let refusal = AdmissionError::from(Overload::LowPriority);
        record_refusals(&refusal, is_admitted.len() - results.len());
        let get_result =
            |is_admitted: bool| is_admitted.then(|| results.next()).flatten().unwrap_or(Err(refusal.clone()));
        is_admitted.into_iter().map(get_result).collect()
    }

    /// Waits briefly until the admitted transactions among `results` are executed, and so are on the storage group and
    /// outlive this node and its batcher. An overloaded chain does not wait, nor do refusals that open a nonce gap.
    ///
    /// If the chain stops meanwhile, its pool is lost, and every result becomes that refusal.
    pub async fn wait_for_execution(&self, results: &mut [Result<Hash, AdmissionError>]) {
        let opens_gap = |error: &AdmissionError| {
            error.is_retryable() && !matches!(error, AdmissionError::NonceUsedSpeculatively(_))
        };
        if results.iter().any(|result| result.as_ref().is_err_and(opens_gap)) || self.is_overloaded() {
            return;
        }
        let Ok(_permit) = self.chain.execution_waiters.try_acquire() else { return };
        let mut hashes = results.iter().flatten().peekable();
        let execution = wait_until(&self.chain.block_executed, || {
            let mempool = self.chain.mempool.lock();
            while hashes.next_if(|hash| !mempool.is_unexecuted(hash)).is_some() {}
            hashes.peek().is_none().then_some(())
        });
        self.node.runtime.timeout(EXECUTION_TIMEOUT, execution).await.ok();
        if let Err(error @ NotReady::Halted { .. }) = self.check_ready() {
            results.fill(Err(error.into()));
        }
    }

    /// Counts `transactions` as offered load, and returns the share of them that the chain can take.
    fn record_arrival(&self, transactions: &[Bytes]) -> f64 {
        let (now, backlog) = (self.node.runtime.now(), self.chain.progress.read().backlog.estimate);
        let mut controller = self.chain.admission.controller.lock();
        controller.record_arrival(transactions.len(), transactions.iter().map(Bytes::len).sum(), now);
        controller.compute_admitted_share(&backlog, now)
    }

    fn is_overloaded(&self) -> bool {
        let backlog = self.chain.progress.read().backlog.estimate;
        self.chain.admission.controller.lock().detect_overload(&backlog, self.node.runtime.now())
    }

    /// Returns whether clients are likely to repeat transactions that the chain has executed.
    pub(crate) fn expects_retries(&self) -> bool {
        self.is_overloaded() || self.chain.progress.read().backlog.was_recently_slow(self.node.runtime.now())
    }

    /// Starts `job`, which checks signatures and must not take the chain's locks. An overloaded chain gets only the
    /// CPU time that the others leave.
    pub(crate) fn start_signature_job<T, F>(&self, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        match self.is_overloaded() {
            true => self.node.runtime.compute_in_background(job).left_future(),
            false => self.node.runtime.compute_at_low_priority(job).right_future(),
        }
    }

    /// Returns which of `transactions` an overloaded chain takes. Invalid ones pass, to be refused with their cause.
    fn select_admitted(&self, transactions: &[Bytes], admitted_share: f64) -> Vec<bool> {
        let find_priority =
            |raw: &Bytes| Some(Priority::from(&UnrecoveredTransaction::decode(raw.clone(), self.id()).ok()?));
        let priorities = Vec::from_iter(transactions.iter().map(find_priority));
        let valid = priorities.iter().flatten().copied();
        let mut selection = self.chain.admission.shedder.lock().select_admitted(valid, admitted_share).into_iter();
        priorities.iter().map(|priority| priority.and_then(|_| selection.next()).unwrap_or(true)).collect()
    }

    async fn admit_transactions(&self, transactions: Vec<Bytes>) -> Vec<AdmissionResult> {
        if transactions.is_empty() {
            return Vec::new();
        }
        let transaction_count = transactions.len();
        let result = match self.queue_request(transactions) {
            Ok(receiver) => receiver.await.map_err(|_| NotReady::Starting.into()),
            Err(error) => Err(error),
        };
        result.unwrap_or_else(|error| {
            record_refusals(&error, transaction_count);
            vec![Err(error); transaction_count]
        })
    }

    fn queue_request(
        &self,
        transactions: Vec<Bytes>,
    ) -> Result<oneshot::Receiver<Vec<AdmissionResult>>, AdmissionError> {
        let (finalized_state, state) = (self.get_finalized_state()?, self.get_pending_state()?);
        let received_at = self.node.runtime.now();
        self.check_load(received_at)?;
        let ((reply, receiver), expects_retries) = (oneshot::channel(), self.expects_retries());
        let admission = &self.chain.admission;
        admission.queue.lock().push_request(Request {
            state,
            finalized_state,
            transactions,
            received_at,
            expects_retries,
            reply,
        })?;
        admission.pushed.notify_one();
        Ok(receiver)
    }

    fn check_load(&self, now: Instant) -> Result<(), Overload> {
        let parameters = &self.node.parameters;
        let head = self.node.base.read().head.clone();
        let finalized_height = head.header.finalized.height;
        if parameters.is_finality_stalled(&head.header) {
            return Err(Overload::FinalityStall { finalized_height });
        }
        let find_lag = |since: Option<Instant>, block_count: u32| {
            let limit = MAX_PIPELINE_LAG + block_count * parameters.block_time();
            since.map(|since| now.duration_since(since)).filter(|&lag| lag > limit)
        };
        if let Some(lag) = find_lag(self.chain.mempool.lock().get_oldest_outgoing_time(), 1) {
            return Err(Overload::SubmissionLag { lag });
        }
        let progress = self.chain.progress.read();
        if let Some(lag) = find_lag(progress.get_arrival_after(progress.get_tip_number()), 1) {
            return Err(Overload::ExecutionLag { lag });
        }
        match find_lag(progress.get_arrival_after(progress.get_committed_number()), 2) {
            Some(lag) => Err(Overload::CommitmentLag { lag }),
            None => Ok(()),
        }
    }

    /// Refuses the queued requests of a chain that has stopped.
    pub(crate) fn clear_admissions(&self) {
        *self.chain.admission.queue.lock() = RequestQueue::default();
    }
}

fn record_refusals(error: &AdmissionError, transaction_count: usize) {
    let reason = match error {
        AdmissionError::Overloaded(overload) => overload.get_label(),
        _ => "not_ready",
    };
    metrics::counter!("interlane_rollup_retryable_refusals_total", "reason" => reason)
        .increment(transaction_count as u64);
}
