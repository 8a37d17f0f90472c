//! Recovers the senders of queued requests, adds their transactions to the pool and answers them.
//!
//! The jobs of a chain can finish in any order; the pool sorts by nonce.

use std::convert::Infallible;
use std::sync::Arc;

use alloy_primitives::keccak256;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_execution::{Transaction, UnrecoveredTransaction};
use interlane_primitives::{Bytes, ChainId, ChainIndex, Hash};
use interlane_runtime::JobClass;
use rayon::prelude::*;

use super::Admission;
use super::queue::{MAX_JOB_SIZE, Request};
use crate::AdmissionError;
use crate::context::record_stage;
use crate::mempool::Candidate;

enum Recovered {
    /// The pool already has the transaction with this hash.
    Repeat(Hash),
    New(Result<Candidate, AdmissionError>),
}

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
        let admit_all = move || {
            let recovered = admission.recover_requests(&requests);
            admission.insert_recovered(requests, recovered);
        };
        self.chain.run_job(JobClass::Admission, admit_all).await;
    }

    /// A repeat costs one hash, and no recovery.
    fn recover_requests(&self, requests: &[Request]) -> Vec<Recovered> {
        let items = Vec::from_iter(
            requests.iter().flat_map(|request| request.transactions.iter().map(move |raw| (request, raw))),
        );
        let hashes = Vec::from_iter(items.iter().map(|(_, raw)| keccak256(raw)));
        let repeats = {
            let mempool = self.pool.lock();
            Vec::from_iter(
                hashes.into_iter().map(|hash| mempool.get_transaction(&hash).map(|_| Recovered::Repeat(hash))),
            )
        };
        let new_items = Vec::from_iter(
            items.into_iter().zip(&repeats).filter(|(_, repeat)| repeat.is_none()).map(|(item, _)| item),
        );
        let chunks: Vec<_> = new_items.par_chunks(4 * MAX_JOB_SIZE).map(|items| recover_chunk(self, items)).collect();
        let mut candidates = chunks.into_iter().flatten().map(Recovered::New);
        repeats.into_iter().filter_map(|repeat| repeat.or_else(|| candidates.next())).collect()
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
    fn insert_recovered(&self, requests: Vec<Request>, recovered: Vec<Recovered>) {
        let (mut recovered, now) = (recovered.into_iter(), self.node.runtime.now());
        record_stage("admission", now - requests[0].received_at);
        for Request { transactions, readiness, reply, .. } in requests {
            let results = self.pool.update(|mempool| {
                let insert = |recovered| match recovered {
                    Recovered::Repeat(hash) => Ok(hash),
                    Recovered::New(candidate) => {
                        let candidate = candidate?;
                        let hash = candidate.transaction.hash;
                        match (mempool.insert(candidate, now), &readiness) {
                            (Ok(()), _) => Ok(hash),
                            // A lagging state can lack the sender's funds and its latest nonces.
                            (
                                Err(
                                    AdmissionError::InsufficientFunds { .. }
                                    | AdmissionError::NonceGap { .. }
                                    | AdmissionError::NonceTooHigh { .. },
                                ),
                                Err(error),
                            ) => Err(error.clone().into()),
                            (Err(error), _) => Err(error),
                        }
                    }
                };
                recovered.by_ref().take(transactions.len()).map(insert).collect()
            });
            // The client may have disconnected.
            drop(reply.send(results));
        }
    }
}

fn recover_chunk(admission: &Admission, items: &[(&Request, &Bytes)]) -> Vec<Result<Candidate, AdmissionError>> {
    let Some((Request { state, finalized_state, .. }, _)) = items.last() else { return Vec::new() };
    let mut unrecovered = Vec::with_capacity(items.len());
    let decode = |&(_, raw): &(&Request, &Bytes)| {
        UnrecoveredTransaction::decode(raw.clone(), admission.chain.id())
            .map(|transaction| unrecovered.push(transaction))
    };
    let outcomes: Vec<_> = items.iter().map(decode).collect();
    let mut recovered = UnrecoveredTransaction::recover_all(unrecovered);
    let transactions = Vec::from_iter(outcomes.into_iter().map(|outcome| {
        outcome?;
        let transaction = Arc::new(recovered.next().expect("recover_all returns one result for each transaction")?);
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
    let registry = admission.node.get_registry();
    let check_freeze = |candidate: Candidate| {
        let chain = candidate.forced_chain.unwrap_or(admission.chain.id());
        // A used nonce keeps its own answer, because the transaction may be the one that used it.
        let is_refused =
            registry.rules.find_freeze(chain).is_some() && candidate.transaction.nonce >= candidate.account.nonce;
        if is_refused { Err(AdmissionError::Frozen(chain)) } else { Ok(candidate) }
    };
    results.map(|(result, (request, _))| check_freeze(create_candidate(result?, request.allows_gaps))).collect()
}
