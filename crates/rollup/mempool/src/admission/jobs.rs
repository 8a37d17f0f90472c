//! Recovers the senders of queued requests, adds their transactions to the pool and answers them.
//!
//! The jobs of a chain can finish in any order; the pool sorts by nonce.

use std::convert::Infallible;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_execution::{Transaction, UnrecoveredTransaction, check_item_version};
use interlane_primitives::{Bytes, ChainId, ChainIndex, Hash};
use interlane_runtime::JobClass;
use interlane_signatures::compute_keccak_hashes;
use rayon::prelude::*;

use super::queue::{JOB_SIZE, MAX_JOBS, Request};
use crate::pool::{Candidate, get_footprint};
use crate::{AdmissionError, ChainPool, SubmitOptions};

/// One chain's part of a job.
pub(super) struct ChainRequests {
    pub chain: Arc<ChainPool>,
    pub requests: Vec<Request>,
}

/// One transaction of a request, where `T` is what is known of a new one.
enum Entry<T> {
    /// The pool already has the transaction with this hash.
    Repeat(Hash),
    New(Result<T, AdmissionError>),
}

impl<T> Entry<T> {
    fn and_then<U>(self, convert: impl FnOnce(T) -> Result<U, AdmissionError>) -> Entry<U> {
        match self {
            Self::Repeat(hash) => Entry::Repeat(hash),
            Self::New(result) => Entry::New(result.and_then(convert)),
        }
    }
}

/// Runs one job. The senders of all its chains are recovered together.
pub(super) fn admit_requests(job: Vec<ChainRequests>) {
    let requests = job.iter().flat_map(|part| &part.requests);
    let mut unrecovered = Vec::with_capacity(requests.map(|request| request.transactions.len()).sum());
    let decoded = Vec::from_iter(job.iter().map(|part| part.chain.decode_requests(&part.requests, &mut unrecovered)));
    let recover_chunk = |chunk| Vec::from_iter(UnrecoveredTransaction::recover_all(chunk));
    let chunks: Vec<_> = unrecovered.into_par_iter().chunks(4 * JOB_SIZE).map(recover_chunk).collect();
    let mut recovered = chunks.into_iter().flatten();
    let mut take_recovered = |()| Ok(Arc::new(recovered.next().expect("each decoded transaction has a result")?));
    for (ChainRequests { chain, requests }, entries) in job.into_iter().zip(decoded) {
        let entries = entries.into_iter().map(|entry| entry.and_then(&mut take_recovered)).collect();
        let candidates = chain.create_candidates(&requests, entries);
        chain.insert_candidates(requests, candidates);
    }
}

impl ChainPool {
    /// Admits the chain's transactions, for as long as it is polled.
    pub async fn run_admission(self: Arc<Self>) -> Infallible {
        tokio::select! {
            biased;
            never = self.run_jobs() => never,
            never = self.run_ordering_checks() => never,
            never = self.run_refills() => never,
            never = self.run_filter_reads() => never,
        }
    }

    /// Runs the chain's own jobs, while it has enough requests for them.
    ///
    /// A flooded chain runs one at a time. Retries bring the flood to all its nodes, whose jobs would leave no CPU time to
    /// the threads that answer clients and serve other chains.
    async fn run_jobs(self: &Arc<Self>) -> Infallible {
        let mut jobs = FuturesUnordered::new();
        loop {
            while (jobs.is_empty() || (jobs.len() < MAX_JOBS && !self.is_flooded()))
                && let Some(requests) = self.admission.queue.lock().take_job()
            {
                let job = vec![ChainRequests { chain: self.clone(), requests }];
                jobs.push(
                    self.context
                        .runtime
                        .run_job(JobClass::Admission, &self.admission.cpu_share, move || admit_requests(job)),
                );
            }
            if self.admission.queue.lock().has_remainder() {
                self.context.small_queues.push_chain(self);
            }
            tokio::select! {
                biased;
                Some(()) = jobs.next() => {}
                () = self.admission.pushed.notified() => {}
            }
        }
    }

    /// Appends the new and well-formed transactions to `unrecovered`. A repeat costs one hash, and no recovery.
    fn decode_requests(&self, requests: &[Request], unrecovered: &mut Vec<UnrecoveredTransaction>) -> Vec<Entry<()>> {
        let transactions = requests.iter().flat_map(|request| &request.transactions);
        let hashes = compute_keccak_hashes(&Vec::from_iter(transactions.clone().map(|raw| &raw[..])));
        let repeats = {
            let pool = self.lock_pool();
            Vec::from_iter(hashes.into_iter().map(|hash| pool.get_transaction(&hash).map(|_| hash)))
        };
        let decode = |(raw, repeat): (&Bytes, Option<Hash>)| match repeat {
            Some(hash) => Entry::Repeat(hash),
            None => {
                let result = UnrecoveredTransaction::decode(raw.clone(), self.id);
                Entry::New(result.map(|transaction| unrecovered.push(transaction)).map_err(Into::into))
            }
        };
        transactions.zip(repeats).map(decode).collect()
    }

    fn create_candidates(&self, requests: &[Request], entries: Vec<Entry<Arc<Transaction>>>) -> Vec<Entry<Candidate>> {
        let Some(Request { state, finalized_state, .. }) = requests.iter().max_by_key(|request| request.received_at)
        else {
            return Vec::new();
        };
        let senders = entries.iter().filter_map(|entry| match entry {
            Entry::New(Ok(transaction)) => Some(transaction.sender),
            _ => None,
        });
        let (mut accounts, registry) = (state.get_accounts(senders).into_iter(), self.context.source.get_registry());
        let mut create_candidate = |transaction: Arc<Transaction>, SubmitOptions { client, refuses_gaps, .. }| {
            let account = accounts.next().expect("get_accounts returns one account for each sender");
            let forced_chain = self.check_ledger_rules(&transaction)?;
            transaction.check_rules(registry.rules.get_current_version(), state.is_ledger())?;
            let (Transaction { sender, nonce, .. }, chain) = (&*transaction, forced_chain.unwrap_or(self.id));
            // A used nonce keeps its own answer, because the transaction may be the one that used it.
            if registry.rules.find_freeze(chain).is_some() && *nonce >= account.nonce {
                return Err(AdmissionError::Frozen(chain));
            }
            // The first comparison spares nearly every transaction the second read.
            let is_nonce_finalized = *nonce < account.nonce && *nonce < finalized_state.get_account(*sender).nonce;
            let finalized_number = finalized_state.header().number;
            Ok(Candidate {
                transaction,
                client,
                account,
                is_nonce_finalized,
                finalized_number,
                forced_chain,
                allows_gap: !refuses_gaps,
            })
        };
        let options = requests.iter().flat_map(|request| request.transactions.iter().map(|_| request.options));
        (entries.into_iter().zip(options))
            .map(|(entry, options)| entry.and_then(|transaction| create_candidate(transaction, options)))
            .collect()
    }

    /// Returns the chain into which a transaction of the ledger forces an item.
    pub(super) fn check_ledger_rules(&self, transaction: &Transaction) -> Result<Option<ChainId>, AdmissionError> {
        if self.index != ChainIndex::LEDGER {
            return Ok(None);
        }
        let Some(forced) = transaction.validate_for_ledger()? else { return Ok(None) };
        let registry = self.context.source.get_registry();
        if forced.chain == self.id || registry.find_chain(forced.chain).is_none() {
            return Err(AdmissionError::UnknownRollup(forced.chain));
        }
        check_item_version(&forced.item, registry.rules.get_current_version())?;
        Ok(Some(forced.chain))
    }

    /// Adds `candidates` to the pool and answers `requests`.
    fn insert_candidates(&self, requests: Vec<Request>, candidates: Vec<Entry<Candidate>>) {
        let (mut candidates, now) = (candidates.into_iter(), self.context.runtime.now());
        metrics::histogram!("interlane_stage_seconds", "stage" => "admission").record(now - requests[0].received_at);
        let price = self.get_price();
        self.reclaim_finalized();
        for Request { transactions, options, readiness, reply, .. } in requests {
            let (results, wasted_bytes) = self.update_pool(|pool| {
                pool.set_price(price);
                let mut wasted_bytes = -pool.compute_gap_excess();
                let insert = |entry: Entry<Candidate>| match entry {
                    Entry::Repeat(hash) => Ok(hash),
                    Entry::New(candidate) => {
                        let candidate = candidate?;
                        let (hash, footprint) = (candidate.transaction.hash, get_footprint(&candidate.transaction));
                        match (
                            pool.insert(candidate, now).inspect_err(|_| wasted_bytes += footprint as isize),
                            &readiness,
                        ) {
                            (Ok(()), _) => Ok(hash),
                            // A lagging state can lack the sender's funds and its latest nonces, and has an old base fee.
                            (
                                Err(
                                    AdmissionError::InsufficientFunds { .. }
                                    | AdmissionError::FeeCapTooLow { .. }
                                    | AdmissionError::NonceGap { .. }
                                    | AdmissionError::NonceTooHigh { .. },
                                ),
                                Err(error),
                            ) => Err(error.clone().into()),
                            (Err(error), _) => Err(error),
                        }
                    }
                };
                let results = candidates.by_ref().take(transactions.len()).map(insert).collect();
                (results, wasted_bytes + pool.compute_gap_excess())
            });
            self.overload.record_waste(options.client, wasted_bytes, now);
            // The client may have disconnected.
            drop(reply.send(results));
        }
    }
}
