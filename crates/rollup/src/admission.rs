//! Checks clients' transactions and adds them to their chain's pool.
//!
//! Overload is refused first, before any signature is recovered. The queued requests are then recovered in
//! rounds. A round takes a bounded share from each chain, so a flooded chain delays the others by one share at most.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use interlane_execution::{Account, ChainState, Transaction, UnrecoveredTransaction};
use interlane_primitives::{Bytes, ChainId, ChainIndex, Hash};
use interlane_runtime::Instant;
use parking_lot::Mutex;
use rayon::prelude::*;
use tokio::sync::{Notify, oneshot};

use crate::node::{Node, record_stage};
use crate::{AdmissionError, ChainHandle, NotReady, Overload};

/// One chain's transactions that wait for recovery.
const MAX_QUEUED_TRANSACTIONS: usize = 16_384;
/// Transactions that one thread recovers in one step.
const RECOVERY_CHUNK_SIZE: usize = 32;
/// A round takes no further request of a chain once it has this many of its transactions.
const ROUND_SHARE: usize = 256;
/// How far execution, commitments or submission may lag before new transactions are refused.
const MAX_PIPELINE_LAG: Duration = Duration::from_millis(600);

type AdmissionResult = Result<Hash, AdmissionError>;

struct Request {
    handle: ChainHandle,
    state: ChainState,
    transactions: Vec<Bytes>,
    received_at: Instant,
    reply: oneshot::Sender<Vec<AdmissionResult>>,
}

#[derive(Default)]
pub(crate) struct AdmissionQueue {
    requests: Mutex<BTreeMap<ChainId, VecDeque<Request>>>,
    pushed: Notify,
}

impl AdmissionQueue {
    fn take_round(&self) -> Vec<Request> {
        let mut round = Vec::new();
        self.requests.lock().retain(|_, queue| {
            let mut transaction_count = 0;
            while let Some(request) = queue.pop_front_if(|_| transaction_count < ROUND_SHARE) {
                transaction_count += request.transactions.len();
                round.push(request);
            }
            !queue.is_empty()
        });
        round
    }
}

impl ChainHandle {
    /// Admits signed transactions, and returns the hash or the refusal of each.
    ///
    /// The node resubmits an admitted transaction until its nonce is finalized, but does not store it on disk.
    pub async fn submit_transactions(&self, transactions: Vec<Bytes>) -> Vec<Result<Hash, AdmissionError>> {
        let transaction_count = transactions.len();
        let result = match self.queue_request(transactions) {
            Ok(receiver) => receiver.await.map_err(|_| NotReady::Starting.into()),
            Err(error) => Err(error),
        };
        result.unwrap_or_else(|error| {
            metrics::counter!("interlane_rollup_retryable_refusals_total").increment(transaction_count as u64);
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
        self.chain.admission_count.fetch_add(transactions.len(), Ordering::Relaxed);
        let (reply, receiver) = oneshot::channel();
        let queue = &self.node.admissions;
        let request = Request { handle: self.clone(), state, transactions, received_at, reply };
        queue.requests.lock().entry(self.id()).or_default().push_back(request);
        queue.pushed.notify_one();
        Ok(receiver)
    }

    fn check_load(&self, now: Instant) -> Result<(), Overload> {
        let parameters = &self.node.parameters;
        let head = self.node.base.read().head.clone();
        let finalized_height = head.header.finalized.height;
        if head.header.height - finalized_height > parameters.finality_depth.midpoint(parameters.max_unfinalized_blocks)
        {
            return Err(Overload::FinalityStall { finalized_height });
        }
        if self.chain.admission_count.load(Ordering::Relaxed) >= MAX_QUEUED_TRANSACTIONS {
            return Err(Overload::AdmissionQueueFull { limit: MAX_QUEUED_TRANSACTIONS });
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
}

pub(crate) async fn run_admission(node: Arc<Node>) {
    loop {
        let requests = node.admissions.take_round();
        if let Some(received_at) = requests.first().map(|request| request.received_at) {
            node.runtime.compute(move || admit_requests(requests)).await;
            record_stage("admission", node.runtime.now() - received_at);
        } else {
            node.admissions.pushed.notified().await;
        }
    }
}

fn admit_requests(requests: Vec<Request>) {
    let items: Vec<_> =
        requests.iter().flat_map(|request| request.transactions.iter().map(move |raw| (request, raw))).collect();
    let recovered: Vec<_> = items.par_chunks(RECOVERY_CHUNK_SIZE).map(recover_chunk).collect();
    let mut recovered = recovered.into_iter().flatten();
    for Request { handle, transactions, reply, .. } in requests {
        let now = handle.node.runtime.now();
        let results = handle.update_mempool(|mempool| {
            let insert = |result: Result<(Arc<Transaction>, Account), AdmissionError>| {
                let (transaction, account) = result?;
                let hash = transaction.hash;
                mempool.insert(transaction, account, now).map(|()| hash)
            };
            recovered.by_ref().take(transactions.len()).map(insert).collect()
        });
        handle.chain.admission_count.fetch_sub(transactions.len(), Ordering::Relaxed);
        // The client may have disconnected.
        drop(reply.send(results));
    }
}

/// Returns each transaction with its sender's account.
fn recover_chunk(items: &[(&Request, &Bytes)]) -> Vec<Result<(Arc<Transaction>, Account), AdmissionError>> {
    let mut decoded = Vec::with_capacity(items.len());
    let decode = |&(request, raw): &(&Request, &Bytes)| {
        UnrecoveredTransaction::decode(raw.clone(), request.handle.id()).map(|transaction| decoded.push(transaction))
    };
    let outcomes: Vec<_> = items.iter().map(decode).collect();
    let mut recovered = UnrecoveredTransaction::recover_all(decoded);
    let results = outcomes.into_iter().zip(items).map(|(outcome, (request, _))| {
        outcome?;
        let transaction = recovered.next().expect("recover_all returns one result for each transaction")?;
        request.handle.check_ledger_rules(&transaction)?;
        let account = request.state.get_account(transaction.sender);
        Ok((Arc::new(transaction), account))
    });
    results.collect()
}
