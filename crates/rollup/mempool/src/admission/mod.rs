//! Checks clients' transactions and adds them to their chain's pool.
//!
//! A refusal holds back all later nonces of its sender until the client retries, which takes seconds. So a slow chain
//! refuses nothing: transactions wait in its pool, and `submission` sends them as fast as the chain executes. Only a
//! full pool, a full `queue` or `overload` refuses. A client without a response sends again, so the `jobs` outrank execution.

mod jobs;
mod merging;
mod queue;

use std::sync::Arc;
use std::time::Duration;

use interlane_execution::Transaction;
use interlane_primitives::{Bytes, Hash};
use interlane_runtime::{CpuShare, Instant};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, oneshot};

pub(crate) use self::merging::SmallQueues;
pub(crate) use self::queue::JOB_SIZE;
use self::queue::{Request, RequestQueue};
use crate::overload::UncheckedFields;
use crate::{AdmissionError, ChainPool, ClientId, DropCause, NotReady, Overload, SubmitOptions};

/// The limit of [`ChainPool::wait_for_execution`], which a nonce gap or a change of leader reaches.
const EXECUTION_TIMEOUT: Duration = Duration::from_millis(250);
/// The limit of [`ChainPool::wait_for_prompt_ordering`]. With longer base blocks, all nodes have a preview by then.
const PROMPT_ORDERING_TIMEOUT: Duration = Duration::from_millis(500);
/// Further calls of [`ChainPool::wait_for_execution`] return at once. A WebSocket runs 256 calls at a time, so waiting
/// never limits a client's rate.
const MAX_EXECUTION_WAITERS: usize = 96;
/// How long the predecessor of a provisional transaction has to arrive, through another job or another node.
const PROVISIONAL_TIMEOUT: Duration = Duration::from_millis(250);
const PROVISIONAL_POLL_INTERVAL: Duration = Duration::from_millis(25);

pub(crate) type AdmissionResult = Result<Hash, AdmissionError>;

/// The requests of one chain that wait for their checks.
pub(crate) struct Admission {
    queue: Mutex<RequestQueue>,
    /// Signals that `queue` has enough requests for a job.
    pushed: Notify,
    cpu_share: CpuShare,
    execution_waiters: Semaphore,
}

impl Default for Admission {
    fn default() -> Self {
        let (queue, pushed, cpu_share) = Default::default();
        Self { queue, pushed, cpu_share, execution_waiters: Semaphore::new(MAX_EXECUTION_WAITERS) }
    }
}

impl Admission {
    pub fn has_capacity(&self, client: ClientId) -> bool {
        self.queue.lock().check_capacity(client).is_ok()
    }

    /// Returns about how many transactions of `client` wait for their check, and since when.
    pub fn get_client_backlog(&self, client: ClientId) -> (usize, Option<Instant>) {
        self.queue.lock().get_client_backlog(client)
    }

    /// Refuses the queued requests of a chain that has stopped.
    pub fn clear_requests(&self) {
        *self.queue.lock() = RequestQueue::default();
    }
}

impl ChainPool {
    /// Admits signed transactions of this node or of its replicas, whatever their backlog, and returns the hash or the refusal of each.
    ///
    /// The node resubmits an admitted transaction until its nonce is finalized. Only a [`crate::TransactionLog`] stores it.
    pub async fn submit_transactions(self: &Arc<Self>, transactions: Vec<Bytes>) -> Vec<AdmissionResult> {
        self.admit_transactions(transactions, SubmitOptions::default()).await
    }

    /// Like [`Self::submit_transactions`], but refuses a transaction that would have to wait for a lower nonce.
    pub async fn submit_next_transaction(self: &Arc<Self>, transaction: Bytes) -> AdmissionResult {
        self.admit_transactions(vec![transaction], SubmitOptions { refuses_gaps: true, ..Default::default() })
            .await
            .remove(0)
    }

    /// Like [`Self::submit_transactions`], for a client. While that has a backlog, they are deferred or refused unchecked.
    pub async fn submit_for_client(
        self: &Arc<Self>,
        transactions: &[Bytes],
        options: SubmitOptions,
    ) -> Vec<AdmissionResult> {
        let admit_transactions = async |transactions: Vec<Bytes>| {
            self.overload.record_admission(options.client, transactions.len(), self.context.runtime.now());
            let mut results = self.admit_transactions(transactions.clone(), options).await;
            self.resolve_overload_errors(&transactions, &mut results);
            results
        };
        let Some(known_results) = self.shed_transactions(transactions, options) else {
            return admit_transactions(transactions.to_vec()).await;
        };
        record_refusals(known_results.iter().flatten());
        let remainder = transactions.iter().zip(&known_results).filter(|(_, result)| result.is_none());
        let mut results = admit_transactions(remainder.map(|(raw, _)| raw.clone()).collect()).await.into_iter();
        known_results.into_iter().filter_map(|result| result.or_else(|| results.next())).collect()
    }

    async fn admit_transactions(
        self: &Arc<Self>,
        transactions: Vec<Bytes>,
        options: SubmitOptions,
    ) -> Vec<AdmissionResult> {
        if transactions.is_empty() {
            return Vec::new();
        }
        let transaction_count = transactions.len();
        let result = match self.queue_request(transactions, options) {
            Ok(receiver) => receiver.await.map_err(|_| AdmissionError::Interrupted),
            Err(error) => Err(error),
        };
        let mut results = result.unwrap_or_else(|error| vec![Err(error); transaction_count]);
        self.resolve_provisional(&mut results).await;
        record_refusals(results.iter());
        results
    }

    /// Waits for the gaps of the provisional transactions among `results`, and refuses those whose gap stays open.
    async fn resolve_provisional(&self, results: &mut [AdmissionResult]) {
        let mut gaps = {
            let pool = self.lock_pool();
            let hashes = results.iter().enumerate().filter_map(|(index, result)| Some((index, *result.as_ref().ok()?)));
            Vec::from_iter(hashes.filter_map(|(index, hash)| Some((index, hash, pool.find_provisional_gap(&hash)?))))
        };
        let deadline = self.context.runtime.now() + PROVISIONAL_TIMEOUT;
        while !gaps.is_empty() {
            self.context.runtime.sleep(PROVISIONAL_POLL_INTERVAL).await;
            self.update_pool(|pool| {
                // Only the first open gap is read before the deadline, because execution needs this lock too.
                let has_expired = self.context.runtime.now() >= deadline;
                while let Some(&(index, hash, nonce)) = gaps.last() {
                    // A concurrent request with the same transaction may have withdrawn it.
                    let cause = pool.find_dropped(self.id, &hash).map(|dropped| dropped.cause);
                    if pool.find_provisional_gap(&hash).is_some() || cause == Some(DropCause::Evicted) {
                        if !has_expired {
                            break;
                        }
                        pool.withdraw_provisional(&hash);
                        results[index] = Err(Overload::PredecessorRefused { nonce }.into());
                    }
                    gaps.pop();
                }
            });
        }
    }

    fn record_refused_nonces(&self, transactions: Vec<Bytes>) {
        let nonces = Vec::from_iter(transactions.iter().filter_map(|raw| Some(UncheckedFields::parse(raw, 0)?.nonce)));
        self.update_pool(|pool| pool.record_unattributed_refusals(&nonces, self.context.runtime.now()));
    }

    /// Waits briefly for [`Self::wait_for_ordering`] of the admitted transactions among `results`, and returns whether
    /// it has completed. An overloaded chain does not wait, nor do refusals that open a nonce gap.
    ///
    /// If the chain stops meanwhile, its pool is lost, and each hash becomes [`AdmissionError::Interrupted`].
    pub async fn wait_for_execution(&self, results: &mut [Result<Hash, AdmissionError>]) -> bool {
        let opens_gap = |error: &AdmissionError| {
            error.is_retryable()
                && !matches!(
                    error,
                    AdmissionError::NonceUsedSpeculatively(_)
                        | AdmissionError::NonceInUse { .. }
                        | AdmissionError::NonceInAuthorization { .. }
                )
        };
        if results.iter().any(|result| result.as_ref().is_err_and(opens_gap)) || self.has_backlog() {
            return false;
        }
        let Ok(_permit) = self.admission.execution_waiters.try_acquire() else { return false };
        let hashes = Vec::from_iter(results.iter().flatten().copied());
        let is_ordered = self.context.runtime.timeout(EXECUTION_TIMEOUT, self.wait_for_ordering(&hashes)).await.is_ok();
        if let Err(NotReady::Halted { .. }) = self.source.check_ready() {
            results
                .iter_mut()
                .filter(|result| result.is_ok())
                .for_each(|result| *result = Err(AdmissionError::Interrupted));
        }
        is_ordered
    }

    /// Waits briefly for [`Self::wait_for_ordering`] of the transaction with `hash`, unless the chain is overloaded.
    pub async fn wait_for_prompt_ordering(&self, hash: Hash) {
        if !self.has_backlog() {
            self.context.runtime.timeout(PROMPT_ORDERING_TIMEOUT, self.wait_for_ordering(&[hash])).await.ok();
        }
    }

    /// Pools `transaction`, which a block after the finalized block `finalized_number` has executed, so that the node
    /// submits it again after a rollback. Another transaction with its nonce stays in its place.
    pub fn insert_executed(&self, transaction: Arc<Transaction>, finalized_number: u64) {
        let Ok(forced_chain) = self.check_ledger_rules(&transaction) else { return };
        let now = self.context.runtime.now();
        self.update_pool(|pool| pool.insert_executed(transaction, forced_chain, finalized_number, now));
    }

    /// Returns whether a new transaction will wait in the pool for longer than [`Self::wait_for_execution`] would.
    fn has_backlog(&self) -> bool {
        self.lock_pool().has_backlog(self.context.runtime.now())
    }

    pub(crate) fn queue_request(
        self: &Arc<Self>,
        transactions: Vec<Bytes>,
        options: SubmitOptions,
    ) -> Result<oneshot::Receiver<Vec<AdmissionResult>>, AdmissionError> {
        let (finalized_state, state) = self.source.get_admission_states()?;
        let ((reply, receiver), received_at) = (oneshot::channel(), self.context.runtime.now());
        let readiness = self.source.check_ready();
        let mut queue = self.admission.queue.lock();
        if let Err(overload) = queue.check_capacity(options.client) {
            drop(queue);
            self.record_refused_nonces(transactions);
            return Err(overload.into());
        }
        queue.push_request(Request { state, finalized_state, readiness, transactions, options, received_at, reply });
        let has_remainder = queue.has_remainder();
        drop(queue);
        if has_remainder {
            self.context.small_queues.push_chain(self)
        } else {
            self.admission.pushed.notify_one()
        }
        Ok(receiver)
    }
}

fn record_refusals<'a>(results: impl Iterator<Item = &'a AdmissionResult> + Clone) {
    let reasons = results.clone().filter_map(|result| match result {
        Err(AdmissionError::Overloaded(overload)) => Some(overload.get_label()),
        Err(AdmissionError::NotReady(_) | AdmissionError::Interrupted) => Some("not_ready"),
        _ => None,
    });
    let underpriced = results.filter(|result| matches!(result, Err(AdmissionError::FeeCapTooLow { .. })));
    if let count @ 1.. = underpriced.count() {
        metrics::counter!("interlane_rollup_underpriced_refusals_total").increment(count as u64);
    }
    for (count, reason) in reasons.dedup_with_count() {
        metrics::counter!("interlane_rollup_retryable_refusals_total", "reason" => reason).increment(count as u64);
    }
}
