//! Recovers the senders of queued requests, adds their transactions to the pool and answers them.
//!
//! The jobs of a chain can finish in any order; the pool sorts by nonce.

use std::convert::Infallible;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_execution::{Transaction, UnrecoveredTransaction};
use interlane_primitives::{Bytes, ChainId, ChainIndex};
use rayon::prelude::*;

use super::Admission;
use super::queue::{MAX_JOB_SIZE, Request};
use crate::AdmissionError;
use crate::context::record_stage;
use crate::mempool::Candidate;

/// A larger job's transactions are added to the pool on a compute thread, because all chains share the I/O threads.
const MAX_INLINE_INSERTIONS: usize = 128;

type RecoveryResult = Result<Candidate, AdmissionError>;

impl Admission {
    /// Runs a job for each group of queued requests.
    pub async fn run_jobs(self: Arc<Self>) -> Infallible {
        let mut jobs = FuturesUnordered::new();
        loop {
            while let Some(requests) = self.queue.lock().take_job(jobs.len()) {
                jobs.push(self.run_admission_job(requests));
            }
            tokio::select! {
                biased;
                Some(()) = jobs.next() => {}
                () = self.pushed.notified() => {}
            }
        }
    }

    async fn run_admission_job(self: &Arc<Self>, requests: Vec<Request>) {
        let admission = self.clone();
        let recovery = move || (admission.recover_requests(&requests), requests, admission);
        let (recovered, requests, admission) = self.start_signature_job(recovery).await;
        if recovered.len() <= MAX_INLINE_INSERTIONS {
            self.insert_recovered(requests, recovered);
        } else {
            let _guard = self.insertion_lock.lock().await;
            self.node.runtime.compute(move || admission.insert_recovered(requests, recovered)).await;
        }
    }

    fn recover_requests(&self, requests: &[Request]) -> Vec<RecoveryResult> {
        let items: Vec<_> =
            requests.iter().flat_map(|request| request.transactions.iter().map(move |raw| (request, raw))).collect();
        let recovered: Vec<_> = items.par_chunks(4 * MAX_JOB_SIZE).map(|items| recover_chunk(self, items)).collect();
        recovered.into_iter().flatten().collect()
    }

    /// Returns the chain into which a transaction of the ledger forces an item.
    fn check_ledger_rules(&self, transaction: &Transaction) -> Result<Option<ChainId>, AdmissionError> {
        if self.chain.index() != ChainIndex::LEDGER {
            return Ok(None);
        }
        match transaction.validate_for_ledger()?.map(|forced| forced.chain) {
            Some(chain) if chain == self.chain.id() || self.node.get_registry().find_chain(chain).is_none() => {
                Err(AdmissionError::UnknownRollup(chain))
            }
            forced_chain => Ok(forced_chain),
        }
    }

    /// Adds `recovered` to the pool and answers `requests`.
    fn insert_recovered(&self, requests: Vec<Request>, recovered: Vec<RecoveryResult>) {
        let (mut recovered, now) = (recovered.into_iter(), self.node.runtime.now());
        let wait = now - requests[0].received_at;
        record_stage("admission", wait);
        let (transaction_count, mut gapped_count) = (recovered.len(), 0);
        for Request { transactions, reply, .. } in requests {
            let results = self.pool.update(|mempool| {
                let insert = |result: RecoveryResult| {
                    let candidate = result?;
                    let (&Transaction { hash, sender, nonce, .. }, account) =
                        (&*candidate.transaction, candidate.account);
                    mempool.insert(candidate, now)?;
                    gapped_count +=
                        usize::from(nonce > account.nonce && mempool.get_next_nonce(&sender) <= Some(nonce));
                    Ok(hash)
                };
                recovered.by_ref().take(transactions.len()).map(insert).collect()
            });
            // The client may have disconnected.
            drop(reply.send(results));
        }
        self.controller.lock().record_job(transaction_count, gapped_count, wait, now);
    }
}

fn recover_chunk(admission: &Admission, items: &[(&Request, &Bytes)]) -> Vec<RecoveryResult> {
    let Some((Request { state, finalized_state, expects_retries, .. }, _)) = items.last() else { return Vec::new() };
    let mut unrecovered = Vec::with_capacity(items.len());
    let decode = |&(_, raw): &(&Request, &Bytes)| -> Result<_, AdmissionError> {
        let transaction = UnrecoveredTransaction::decode(raw.clone(), admission.chain.id())?;
        if *expects_retries && let Some(sender) = admission.senders.find_sender(raw) {
            return Ok(Some(Arc::new(transaction.with_sender(sender))));
        }
        unrecovered.push(transaction);
        Ok(None)
    };
    let outcomes: Vec<_> = items.iter().map(decode).collect();
    let mut recovered = UnrecoveredTransaction::recover_all(unrecovered);
    let transactions = Vec::from_iter(outcomes.into_iter().map(|outcome| {
        let transaction = match outcome? {
            Some(transaction) => transaction,
            None => Arc::new(recovered.next().expect("recover_all returns one result for each transaction")?),
        };
        admission.check_ledger_rules(&transaction).map(|forced_chain| (transaction, forced_chain))
    }));
    let mut accounts =
        state.get_accounts(transactions.iter().flatten().map(|(transaction, _)| transaction.sender)).into_iter();
    let mut create_candidate = |(transaction, forced_chain): (Arc<Transaction>, _), allows_gap| {
        let account = accounts.next().expect("get_accounts returns one account for each sender");
        let Transaction { sender, nonce, .. } = *transaction;
        // The first comparison spares nearly every transaction the second read.
        let is_nonce_finalized = nonce < account.nonce && nonce < finalized_state.get_account(sender).nonce;
        let finalized_number = finalized_state.header().number;
        Candidate { transaction, account, is_nonce_finalized, finalized_number, forced_chain, allows_gap }
    };
    let results = transactions.into_iter().zip(items);
    results.map(|(result, (request, _))| Ok(create_candidate(result?, request.allows_gaps))).collect()
}
