//! Checks clients' transactions and adds them to their chain's pool.
//!
//! A refusal holds back all later nonces of its sender until the client retries, which takes seconds. So a slow chain
//! refuses nothing: transactions wait in its pool, and `submission` sends them as fast as the chain executes. Only a
//! full pool or a full `queue` refuses. A client without a response sends again, so the `jobs` outrank execution.

mod jobs;
mod merging;
mod queue;

use std::sync::Arc;
use std::time::Duration;

use alloy_consensus::Transaction as _;
use interlane_execution::{Transaction, UnrecoveredTransaction};
use interlane_primitives::{Bytes, Hash};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, oneshot};

pub(crate) use self::merging::SmallQueues;
use self::queue::{Request, RequestQueue};
use crate::chain::{ChainTracker, Progress};
use crate::context::NodeContext;
use crate::mempool::DropCause;
use crate::pool::ChainPool;
use crate::{AdmissionError, NotReady, Overload};

/// The limit of [`Admission::wait_for_execution`], which a nonce gap or a change of leader reaches.
const EXECUTION_TIMEOUT: Duration = Duration::from_millis(250);
/// The limit of [`Admission::wait_for_prompt_ordering`]. With longer base blocks, all nodes have a preview by then.
const PROMPT_ORDERING_TIMEOUT: Duration = Duration::from_millis(500);
/// Further calls of [`Admission::wait_for_execution`] return at once. A WebSocket runs 256 calls at a time, so waiting
/// never limits a client's rate.
const MAX_EXECUTION_WAITERS: usize = 96;
/// How long the predecessor of a provisional transaction has to arrive, through another job or another node.
const PROVISIONAL_TIMEOUT: Duration = Duration::from_millis(250);
const PROVISIONAL_POLL_INTERVAL: Duration = Duration::from_millis(25);

type AdmissionResult = Result<Hash, AdmissionError>;

/// Admits the transactions of one chain.
pub(crate) struct Admission {
    node: Arc<NodeContext>,
    chain: Arc<ChainTracker>,
    pool: Arc<ChainPool>,
    queue: Mutex<RequestQueue>,
    /// Signals that `queue` has enough requests for a job.
    pushed: Notify,
    small_queues: Arc<SmallQueues>,
    execution_waiters: Semaphore,
}

impl Admission {
    pub fn new(
        node: Arc<NodeContext>,
        chain: Arc<ChainTracker>,
        pool: Arc<ChainPool>,
        small_queues: Arc<SmallQueues>,
    ) -> Self {
        let execution_waiters = Semaphore::new(MAX_EXECUTION_WAITERS);
        Self { node, chain, pool, queue: Mutex::default(), pushed: Notify::new(), small_queues, execution_waiters }
    }

    /// See [`crate::ChainHandle::submit_transactions`].
    pub async fn submit_transactions(
        self: &Arc<Self>,
        transactions: Vec<Bytes>,
        allows_gaps: bool,
    ) -> Vec<AdmissionResult> {
        if transactions.is_empty() {
            return Vec::new();
        }
        let transaction_count = transactions.len();
        let result = match self.queue_request(transactions, allows_gaps) {
            Ok(receiver) => receiver.await.map_err(|_| AdmissionError::Interrupted),
            Err(error) => Err(error),
        };
        let mut results = result.unwrap_or_else(|error| vec![Err(error); transaction_count]);
        self.resolve_provisional(&mut results).await;
        record_refusals(&results);
        results
    }

    /// Waits for the gaps of the provisional transactions among `results`, and refuses those whose gap stays open.
    async fn resolve_provisional(&self, results: &mut [AdmissionResult]) {
        let mut gaps = {
            let mempool = self.pool.lock();
            let hashes = results.iter().enumerate().filter_map(|(index, result)| Some((index, *result.as_ref().ok()?)));
            Vec::from_iter(hashes.filter_map(|(index, hash)| Some((index, hash, mempool.find_provisional_gap(&hash)?))))
        };
        let deadline = self.node.runtime.now() + PROVISIONAL_TIMEOUT;
        while !gaps.is_empty() {
            self.node.runtime.sleep(PROVISIONAL_POLL_INTERVAL).await;
            self.pool.update(|mempool| {
                // Only the first open gap is read before the deadline, because execution needs this lock too.
                let has_expired = self.node.runtime.now() >= deadline;
                while let Some(&(index, hash, nonce)) = gaps.last() {
                    // A concurrent request with the same transaction may have withdrawn it.
                    let cause = mempool.find_dropped(self.chain.id(), &hash).map(|dropped| dropped.cause);
                    if mempool.find_provisional_gap(&hash).is_some() || cause == Some(DropCause::Evicted) {
                        if !has_expired {
                            break;
                        }
                        mempool.withdraw_provisional(&hash);
                        results[index] = Err(Overload::PredecessorRefused { nonce }.into());
                    }
                    gaps.pop();
                }
            });
        }
    }

    fn record_refused_nonces(&self, transactions: Vec<Bytes>) {
        let decoded = transactions.into_iter().flat_map(|raw| UnrecoveredTransaction::decode(raw, self.chain.id()));
        let nonces = Vec::from_iter(decoded.map(|transaction| transaction.envelope().nonce()));
        self.pool.update(|mempool| mempool.record_unattributed_refusals(&nonces, self.node.runtime.now()));
    }

    /// See [`crate::ChainHandle::wait_for_execution`].
    pub async fn wait_for_execution(&self, results: &mut [Result<Hash, AdmissionError>]) -> bool {
        let opens_gap = |error: &AdmissionError| {
            error.is_retryable()
                && !matches!(error, AdmissionError::NonceUsedSpeculatively(_) | AdmissionError::NonceInUse { .. })
        };
        if results.iter().any(|result| result.as_ref().is_err_and(opens_gap)) || self.has_backlog() {
            return false;
        }
        let Ok(_permit) = self.execution_waiters.try_acquire() else { return false };
        let hashes = Vec::from_iter(results.iter().flatten().copied());
        let is_ordered = self.node.runtime.timeout(EXECUTION_TIMEOUT, self.wait_for_ordering(&hashes)).await.is_ok();
        if let Err(NotReady::Halted { .. }) = self.chain.check_ready() {
            results
                .iter_mut()
                .filter(|result| result.is_ok())
                .for_each(|result| *result = Err(AdmissionError::Interrupted));
        }
        is_ordered
    }

    /// See [`crate::ChainHandle::wait_for_prompt_ordering`].
    pub async fn wait_for_prompt_ordering(&self, hash: Hash) {
        if !self.has_backlog() {
            self.node.runtime.timeout(PROMPT_ORDERING_TIMEOUT, self.wait_for_ordering(&[hash])).await.ok();
        }
    }

    /// See [`crate::ChainHandle::wait_for_ordering`].
    pub async fn wait_for_ordering(&self, hashes: &[Hash]) {
        let mut transactions = {
            let mempool = self.pool.lock();
            Vec::from_iter(hashes.iter().filter_map(|hash| mempool.get_transaction(hash).cloned()))
        };
        let mut known_hash = None;
        while !transactions.is_empty() {
            let find_newer = |progress: &Progress| {
                progress.find_ordered_state().filter(|state| Some(state.block_hash()) != known_hash).cloned()
            };
            let state = self.chain.wait_until(find_newer).await;
            known_hash = Some(state.block_hash());
            while transactions.pop_if(|last| last.nonce < state.get_account(last.sender).nonce).is_some() {}
        }
    }

    /// See [`crate::ChainHandle::pool_executed_transaction`].
    pub fn pool_executed(&self, transaction: Arc<Transaction>, finalized_number: u64) {
        let Ok(forced_chain) = self.check_ledger_rules(&transaction) else { return };
        let now = self.node.runtime.now();
        self.pool.update(|mempool| mempool.insert_executed(transaction, forced_chain, finalized_number, now));
    }

    /// Returns whether a new transaction will wait in the pool for longer than [`Self::wait_for_execution`] would.
    fn has_backlog(&self) -> bool {
        let oldest = self.pool.lock().get_oldest_outgoing_time();
        oldest.is_some_and(|time| self.node.runtime.now() > time + EXECUTION_TIMEOUT)
    }

    fn queue_request(
        self: &Arc<Self>,
        transactions: Vec<Bytes>,
        allows_gaps: bool,
    ) -> Result<oneshot::Receiver<Vec<AdmissionResult>>, AdmissionError> {
        let (finalized_state, state) = self.chain.get_admission_states()?;
        let ((reply, receiver), received_at) = (oneshot::channel(), self.node.runtime.now());
        let readiness = self.chain.check_ready();
        let mut queue = self.queue.lock();
        if let Err(overload) = queue.check_capacity() {
            drop(queue);
            self.record_refused_nonces(transactions);
            return Err(overload.into());
        }
        queue.push_request(Request {
            state,
            finalized_state,
            readiness,
            transactions,
            allows_gaps,
            received_at,
            reply,
        });
        let has_remainder = queue.has_remainder();
        drop(queue);
        if has_remainder {
            self.small_queues.push_chain(self)
        } else {
            self.pushed.notify_one()
        }
        Ok(receiver)
    }

    /// Refuses the queued requests of a chain that has stopped.
    pub fn clear_requests(&self) {
        *self.queue.lock() = RequestQueue::default();
    }
}

fn record_refusals(results: &[AdmissionResult]) {
    let reasons = results.iter().filter_map(|result| match result {
        Err(AdmissionError::Overloaded(overload)) => Some(overload.get_label()),
        Err(AdmissionError::NotReady(_) | AdmissionError::Interrupted) => Some("not_ready"),
        _ => None,
    });
    let underpriced = results.iter().filter(|result| matches!(result, Err(AdmissionError::FeeCapTooLow { .. })));
    if let count @ 1.. = underpriced.count() {
        metrics::counter!("interlane_rollup_underpriced_refusals_total").increment(count as u64);
    }
    for (count, reason) in reasons.dedup_with_count() {
        metrics::counter!("interlane_rollup_retryable_refusals_total", "reason" => reason).increment(count as u64);
    }
}
