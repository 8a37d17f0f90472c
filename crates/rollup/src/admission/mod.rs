//! Checks clients' transactions and adds them to their chain's pool.
//!
//! Overload is refused first, before any signature is recovered. Each chain has its own queue and a bounded number
//! of jobs, so a flooded chain does not delay the others. The jobs can finish in any order; the pool sorts by nonce.

mod congestion;
mod sender_cache;
mod shedding;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_execution::{Account, ChainState, Transaction, UnrecoveredTransaction};
use interlane_primitives::{Bytes, ChainIndex, Hash};
use interlane_runtime::Instant;
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::sync::{Notify, oneshot};

use self::congestion::CongestionMonitor;
pub(crate) use self::sender_cache::SenderCache;
use self::shedding::{LoadShedder, Priority};
use crate::node::{record_stage, wait_until};
use crate::{AdmissionError, ChainHandle, NotReady, Overload};

/// One chain's transactions that wait for recovery.
const MAX_QUEUED_TRANSACTIONS: usize = 32_768;
/// One chain's concurrent jobs. 50,000 tx/s need over three cores, and a thread gets a third of one on a busy machine.
const MAX_JOBS: usize = 12;
/// A job takes no further request once it has this many transactions. It takes more the longer the queue is.
const MIN_JOB_SIZE: usize = 32;
const MAX_JOB_SIZE: usize = 256;
/// How far execution, commitments or submission may lag before all new transactions are refused.
///
/// A refusal holds all later nonces of its sender until the client retries, so a brief lag is cheaper to wait out.
const MAX_PIPELINE_LAG: Duration = Duration::from_millis(2500);
/// The limit of [`ChainHandle::wait_for_execution`], which a nonce gap or a change of leader reaches.
const EXECUTION_TIMEOUT: Duration = Duration::from_millis(250);

type AdmissionResult = Result<Hash, AdmissionError>;
/// A transaction with its sender's account.
type RecoveryResult = Result<(Arc<Transaction>, Account), AdmissionError>;

struct Request {
    state: ChainState,
    transactions: Vec<Bytes>,
    received_at: Instant,
    expects_retries: bool,
    reply: oneshot::Sender<Vec<AdmissionResult>>,
}

#[derive(Default)]
pub(crate) struct AdmissionQueue {
    requests: Mutex<QueuedRequests>,
    pushed: Notify,
    shedder: Mutex<LoadShedder>,
}

#[derive(Default)]
struct QueuedRequests {
    requests: VecDeque<Request>,
    transaction_count: usize,
    congestion: CongestionMonitor,
}

impl AdmissionQueue {
    fn push_request(&self, request: Request) -> Result<(), Overload> {
        let mut queue = self.requests.lock();
        if queue.transaction_count >= MAX_QUEUED_TRANSACTIONS {
            return Err(Overload::AdmissionQueueFull { limit: MAX_QUEUED_TRANSACTIONS });
        }
        queue.transaction_count += request.transactions.len();
        queue.congestion.record_request(request.transactions.len());
        queue.requests.push_back(request);
        self.pushed.notify_one();
        Ok(())
    }

    /// Returns the requests of the next job. While one is running, small requests wait to be merged.
    fn take_job(&self, running_count: usize) -> Option<Vec<Request>> {
        let mut queue = self.requests.lock();
        if running_count >= MAX_JOBS || (running_count > 0 && queue.transaction_count < MIN_JOB_SIZE) {
            return None;
        }
        let job_size = (queue.transaction_count / MAX_JOBS).clamp(MIN_JOB_SIZE, MAX_JOB_SIZE);
        let (mut job, mut taken_count) = (Vec::new(), 0);
        while let Some(request) = queue.requests.pop_front_if(|_| taken_count < job_size) {
            taken_count += request.transactions.len();
            job.push(request);
        }
        queue.transaction_count -= taken_count;
        (!job.is_empty()).then_some(job)
    }
}

impl ChainHandle {
    /// Admits signed transactions, and returns the hash or the refusal of each.
    ///
    /// The node resubmits an admitted transaction until its nonce is finalized, but does not store it on disk.
    pub async fn submit_transactions(&self, transactions: Vec<Bytes>) -> Vec<Result<Hash, AdmissionError>> {
        let admitted_share = self.compute_admitted_share();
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
    /// outlive this node and its batcher. An overloaded chain does not wait, nor does a retryable refusal.
    pub async fn wait_for_execution(&self, results: &[Result<Hash, AdmissionError>]) {
        let has_refusal = results.iter().any(|result| result.as_ref().is_err_and(AdmissionError::is_retryable));
        if has_refusal || self.compute_admitted_share() < 1.0 {
            return;
        }
        let Ok(_permit) = self.chain.execution_waiters.try_acquire() else { return };
        let mut hashes = results.iter().flatten().peekable();
        let execution = wait_until(&self.chain.block_executed, || {
            let mempool = self.chain.mempool.read();
            while hashes.next_if(|hash| !mempool.is_unexecuted(hash)).is_some() {}
            hashes.peek().is_none().then_some(())
        });
        self.node.runtime.timeout(EXECUTION_TIMEOUT, execution).await.ok();
    }

    fn compute_admitted_share(&self) -> f64 {
        let now = self.node.runtime.now();
        let backlog_share = self.chain.progress.read().backlog.get_admitted_share(now).unwrap_or(1.0);
        self.chain.admissions.requests.lock().congestion.limit_share(backlog_share, now)
    }

    /// Returns which of `transactions` an overloaded chain takes. Invalid ones pass, to be refused with their cause.
    fn select_admitted(&self, transactions: &[Bytes], admitted_share: f64) -> Vec<bool> {
        let find_priority =
            |raw: &Bytes| Some(Priority::from(&UnrecoveredTransaction::decode(raw.clone(), self.id()).ok()?));
        let priorities = Vec::from_iter(transactions.iter().map(find_priority));
        let valid = priorities.iter().flatten().copied();
        let mut selection = self.chain.admissions.shedder.lock().select_admitted(valid, admitted_share).into_iter();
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
        let state = self.get_pending_state()?;
        let received_at = self.node.runtime.now();
        self.check_load(received_at)?;
        let expects_retries = self.chain.progress.read().backlog.expects_retries(received_at);
        let (reply, receiver) = oneshot::channel();
        self.chain.admissions.push_request(Request { state, transactions, received_at, expects_retries, reply })?;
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
        if let Some(lag) = find_lag(self.chain.mempool.read().get_oldest_outgoing_time(), 1) {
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

    fn check_ledger_rules(&self, transaction: &Transaction) -> Result<(), AdmissionError> {
        if self.index() == ChainIndex::LEDGER
            && let Some(forced) = transaction.validate_for_ledger()?
            && (forced.chain == self.id() || self.node.get_registry().find_chain(forced.chain).is_none())
        {
            return Err(AdmissionError::UnknownRollup(forced.chain));
        }
        Ok(())
    }

    /// Works off the chain's admission queue.
    pub(crate) async fn run_admission(&self) -> Infallible {
        let (runtime, queue) = (&self.node.runtime, &self.chain.admissions);
        let mut jobs = FuturesUnordered::new();
        loop {
            while let Some(requests) = queue.take_job(jobs.len()) {
                let handle = self.clone();
                jobs.push(runtime.compute_at_low_priority(move || (handle.recover_requests(&requests), requests)));
            }
            tokio::select! {
                biased;
                Some((recovered, requests)) = jobs.next() => self.insert_recovered(requests, recovered),
                () = queue.pushed.notified() => {}
            }
        }
    }

    /// Refuses the queued requests of a chain that has stopped.
    pub(crate) fn clear_admissions(&self) {
        *self.chain.admissions.requests.lock() = QueuedRequests::default();
    }

    fn recover_requests(&self, requests: &[Request]) -> Vec<RecoveryResult> {
        let items: Vec<_> =
            requests.iter().flat_map(|request| request.transactions.iter().map(move |raw| (request, raw))).collect();
        let recovered: Vec<_> = items.par_chunks(4 * MAX_JOB_SIZE).map(|items| recover_chunk(self, items)).collect();
        recovered.into_iter().flatten().collect()
    }

    /// Adds `recovered` to the pool and answers `requests`. A low-priority thread would hold the pool's lock for long.
    fn insert_recovered(&self, requests: Vec<Request>, recovered: Vec<RecoveryResult>) {
        let (mut recovered, now) = (recovered.into_iter(), self.node.runtime.now());
        let wait = now - requests[0].received_at;
        record_stage("admission", wait);
        let (transaction_count, mut gap_flags) = (recovered.len(), Vec::new());
        for Request { transactions, reply, .. } in requests {
            let results = self.update_mempool(|mempool| {
                let insert = |result: RecoveryResult| {
                    let (transaction, account) = result?;
                    let Transaction { hash, sender, nonce, .. } = *transaction;
                    mempool.insert(transaction, account, now)?;
                    gap_flags.push(nonce > account.nonce && mempool.get_next_nonce(&sender) <= Some(nonce));
                    Ok(hash)
                };
                recovered.by_ref().take(transactions.len()).map(insert).collect()
            });
            // The client may have disconnected.
            drop(reply.send(results));
        }
        let congestion = &mut self.chain.admissions.requests.lock().congestion;
        congestion.record_job(transaction_count, wait, now);
        gap_flags.into_iter().for_each(|is_gapped| congestion.record_admission(is_gapped));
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

fn recover_chunk(handle: &ChainHandle, items: &[(&Request, &Bytes)]) -> Vec<RecoveryResult> {
    let mut decoded = Vec::with_capacity(items.len());
    let expects_retries = items.last().is_some_and(|(request, _)| request.expects_retries);
    let decode = |&(_, raw): &(&Request, &Bytes)| -> Result<_, AdmissionError> {
        let transaction = UnrecoveredTransaction::decode(raw.clone(), handle.id())?;
        if expects_retries && let Some(sender) = handle.node.senders.find_sender(raw) {
            return Ok(Some(Arc::new(transaction.with_sender(sender))));
        }
        decoded.push(transaction);
        Ok(None)
    };
    let outcomes: Vec<_> = items.iter().map(decode).collect();
    let recovered = Vec::from_iter(UnrecoveredTransaction::recover_all(decoded));
    let Some((newest_request, _)) = items.last() else { return Vec::new() };
    let accounts = newest_request.state.get_accounts(recovered.iter().flatten().map(|transaction| transaction.sender));
    let (mut recovered, mut accounts) = (recovered.into_iter(), accounts.into_iter());
    let results = outcomes.into_iter().map(|outcome| {
        if let Some(transaction) = outcome? {
            handle.check_ledger_rules(&transaction)?;
            let account = newest_request.state.get_account(transaction.sender);
            return Ok((transaction, account));
        }
        let transaction = recovered.next().expect("recover_all returns one result for each transaction")?;
        let account = accounts.next().expect("get_accounts returns one account for each sender");
        handle.check_ledger_rules(&transaction)?;
        Ok((Arc::new(transaction), account))
    });
    results.collect()
}
