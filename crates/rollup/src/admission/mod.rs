//! Checks clients' transactions and adds them to their chain's pool.
//!
//! Overload is refused first, before any signature is recovered: the `controller` decides how many transactions, and
//! `shedding` which. The others wait in the chain's `queue` for one of its `jobs`.

mod controller;
mod jobs;
mod queue;
mod sender_cache;
mod shedding;

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use interlane_execution::{ChainBlock, UnrecoveredTransaction};
use interlane_primitives::{Bytes, Hash};
use interlane_runtime::Instant;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, oneshot};

use self::controller::OverloadController;
use self::queue::{Request, RequestQueue};
pub(crate) use self::sender_cache::SenderCache;
use self::shedding::{LoadShedder, Priority};
use crate::chain::ChainTracker;
use crate::context::NodeContext;
use crate::pool::ChainPool;
use crate::{AdmissionError, NotReady, Overload};

/// How far execution, commitments or submission may lag before all new transactions are refused.
///
/// A refusal holds all later nonces of its sender until the client retries, so a brief lag is cheaper to wait out.
const MAX_PIPELINE_LAG: Duration = Duration::from_millis(2500);
/// The limit of [`Admission::wait_for_execution`], which a nonce gap or a change of leader reaches.
const EXECUTION_TIMEOUT: Duration = Duration::from_millis(250);
/// Further calls of [`Admission::wait_for_execution`] return at once. A WebSocket runs 256 calls at a time, so waiting
/// never limits a client's rate.
const MAX_EXECUTION_WAITERS: usize = 96;

type AdmissionResult = Result<Hash, AdmissionError>;

/// Admits the transactions of one chain.
pub(crate) struct Admission {
    node: Arc<NodeContext>,
    chain: Arc<ChainTracker>,
    pool: Arc<ChainPool>,
    senders: Arc<SenderCache>,
    controller: Mutex<OverloadController>,
    shedder: Mutex<LoadShedder>,
    queue: Mutex<RequestQueue>,
    pushed: Notify,
    /// Keeps all but one of the chain's jobs from blocking a compute thread on the pool's lock.
    insertion_lock: tokio::sync::Mutex<()>,
    execution_waiters: Semaphore,
}

impl Admission {
    pub fn new(
        node: Arc<NodeContext>,
        chain: Arc<ChainTracker>,
        pool: Arc<ChainPool>,
        senders: Arc<SenderCache>,
    ) -> Self {
        Self {
            node,
            chain,
            pool,
            senders,
            controller: Mutex::default(),
            shedder: Mutex::default(),
            queue: Mutex::default(),
            pushed: Notify::new(),
            insertion_lock: Default::default(),
            execution_waiters: Semaphore::new(MAX_EXECUTION_WAITERS),
        }
    }

    /// Returns the pool that holds the admitted transactions.
    pub fn pool(&self) -> &ChainPool {
        &self.pool
    }

    /// Keeps the senders of `block` if clients are likely to repeat its transactions.
    pub fn record_executed(&self, block: &ChainBlock) {
        if self.expects_retries() {
            self.senders.insert_block(block);
        }
    }

    /// See [`crate::ChainHandle::submit_transactions`].
    pub async fn submit_transactions(
        &self,
        transactions: Vec<Bytes>,
        allows_gaps: bool,
    ) -> Vec<Result<Hash, AdmissionError>> {
        let admitted_share = self.record_arrival(&transactions);
        if admitted_share >= 1.0 || self.chain.check_ready().is_err() {
            return self.admit_transactions(transactions, allows_gaps).await;
        }
        let is_admitted = self.select_admitted(&transactions, admitted_share);
        let admitted = transactions.into_iter().zip(&is_admitted).filter(|(_, is_admitted)| **is_admitted);
        let mut results =
            self.admit_transactions(admitted.map(|(raw, _)| raw).collect(), allows_gaps).await.into_iter();
        let refusal = AdmissionError::from(Overload::LowPriority);
        record_refusals(&refusal, is_admitted.len() - results.len());
        let get_result =
            |is_admitted: bool| is_admitted.then(|| results.next()).flatten().unwrap_or(Err(refusal.clone()));
        is_admitted.into_iter().map(get_result).collect()
    }

    /// See [`crate::ChainHandle::wait_for_execution`].
    pub async fn wait_for_execution(&self, results: &mut [Result<Hash, AdmissionError>]) {
        let opens_gap = |error: &AdmissionError| {
            error.is_retryable() && !matches!(error, AdmissionError::NonceUsedSpeculatively(_))
        };
        if results.iter().any(|result| result.as_ref().is_err_and(opens_gap)) || self.is_overloaded() {
            return;
        }
        let Ok(_permit) = self.execution_waiters.try_acquire() else { return };
        let hashes = Vec::from_iter(results.iter().flatten().copied());
        let execution = self.pool.wait_for_execution(&hashes);
        self.node.runtime.timeout(EXECUTION_TIMEOUT, execution).await.ok();
        if let Err(NotReady::Halted { .. }) = self.chain.check_ready() {
            results
                .iter_mut()
                .filter(|result| result.is_ok())
                .for_each(|result| *result = Err(AdmissionError::Interrupted));
        }
    }

    /// Counts `transactions` as offered load, and returns the share of them that the chain can take.
    fn record_arrival(&self, transactions: &[Bytes]) -> f64 {
        let (now, backlog) = (self.node.runtime.now(), self.chain.read_progress().backlog().estimate);
        let mut controller = self.controller.lock();
        controller.record_arrival(transactions.len(), transactions.iter().map(Bytes::len).sum(), now);
        controller.compute_admitted_share(&backlog, now)
    }

    fn is_overloaded(&self) -> bool {
        let backlog = self.chain.read_progress().backlog().estimate;
        self.controller.lock().detect_overload(&backlog, self.node.runtime.now())
    }

    /// Returns whether clients are likely to repeat transactions that the chain has executed.
    fn expects_retries(&self) -> bool {
        self.is_overloaded() || self.chain.read_progress().backlog().was_recently_slow(self.node.runtime.now())
    }

    /// Starts `job`, which checks signatures and must not take the chain's locks. An overloaded chain gets only the
    /// CPU time that the others leave.
    pub fn start_signature_job<T, F>(&self, job: F) -> impl Future<Output = T> + Send + use<T, F>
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
            |raw: &Bytes| Some(Priority::from(&UnrecoveredTransaction::decode(raw.clone(), self.chain.id()).ok()?));
        let priorities = Vec::from_iter(transactions.iter().map(find_priority));
        let valid = priorities.iter().flatten().copied();
        let mut selection = self.shedder.lock().select_admitted(valid, admitted_share).into_iter();
        priorities.iter().map(|priority| priority.and_then(|_| selection.next()).unwrap_or(true)).collect()
    }

    async fn admit_transactions(&self, transactions: Vec<Bytes>, allows_gaps: bool) -> Vec<AdmissionResult> {
        if transactions.is_empty() {
            return Vec::new();
        }
        let transaction_count = transactions.len();
        let result = match self.queue_request(transactions, allows_gaps) {
            Ok(receiver) => receiver.await.map_err(|_| AdmissionError::Interrupted),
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
        allows_gaps: bool,
    ) -> Result<oneshot::Receiver<Vec<AdmissionResult>>, AdmissionError> {
        let (finalized_state, state) = (self.chain.get_finalized_state()?, self.chain.get_pending_state()?);
        let received_at = self.node.runtime.now();
        self.check_load(received_at)?;
        let ((reply, receiver), expects_retries) = (oneshot::channel(), self.expects_retries());
        self.queue.lock().push_request(Request {
            state,
            finalized_state,
            transactions,
            allows_gaps,
            received_at,
            expects_retries,
            reply,
        })?;
        self.pushed.notify_one();
        Ok(receiver)
    }

    fn check_load(&self, now: Instant) -> Result<(), Overload> {
        let head = self.node.base.get_head();
        let parameters = self.node.parameters.get_effective(&head.header);
        let finalized_height = head.header.finalized.height;
        if parameters.is_finality_stalled(&head.header) {
            return Err(Overload::FinalityStall { finalized_height });
        }
        let find_lag = |since: Option<Instant>, block_count: u32| {
            let limit = MAX_PIPELINE_LAG + block_count * parameters.block_time();
            since.map(|since| now.duration_since(since)).filter(|&lag| lag > limit)
        };
        if let Some(lag) = find_lag(self.pool.lock().get_oldest_outgoing_time(), 1) {
            return Err(Overload::SubmissionLag { lag });
        }
        let progress = self.chain.read_progress();
        if let Some(lag) = find_lag(progress.get_arrival_after(progress.get_tip_number()), 1) {
            return Err(Overload::ExecutionLag { lag });
        }
        match find_lag(progress.get_arrival_after(progress.get_committed_number()), 2) {
            Some(lag) => Err(Overload::CommitmentLag { lag }),
            None => Ok(()),
        }
    }

    /// Refuses the queued requests of a chain that has stopped.
    pub fn clear_requests(&self) {
        *self.queue.lock() = RequestQueue::default();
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
