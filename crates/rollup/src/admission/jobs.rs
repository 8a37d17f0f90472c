//! Recovers the senders of queued requests, adds their transactions to the pool and answers them.
//!
//! The jobs of a chain can finish in any order; the pool sorts by nonce.

use std::convert::Infallible;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_execution::{Account, ChainState, Transaction, UnrecoveredTransaction};
use interlane_primitives::{Bytes, ChainIndex};
use rayon::prelude::*;

use super::queue::{MAX_JOB_SIZE, Request};
use crate::node::record_stage;
use crate::{AdmissionError, ChainHandle};

/// A larger job's transactions are added to the pool on a compute thread, because all chains share the I/O threads.
const MAX_INLINE_INSERTIONS: usize = 128;

struct Recovered {
    transaction: Arc<Transaction>,
    /// The sender's, in the pending state.
    account: Account,
    /// Whether only the pending state has used the nonce.
    is_nonce_speculative: bool,
}

impl Recovered {
    fn new(transaction: Arc<Transaction>, account: Account, finalized_state: &ChainState) -> Self {
        let Transaction { sender, nonce, .. } = *transaction;
        let is_nonce_speculative = nonce < account.nonce && nonce >= finalized_state.get_account(sender).nonce;
        Self { transaction, account, is_nonce_speculative }
    }
}

type RecoveryResult = Result<Recovered, AdmissionError>;

impl ChainHandle {
    /// Works off the chain's admission queue.
    pub(crate) async fn run_admission(&self) -> Infallible {
        let admission = &self.chain.admission;
        let mut jobs = FuturesUnordered::new();
        loop {
            while let Some(requests) = admission.queue.lock().take_job(jobs.len()) {
                jobs.push(self.run_admission_job(requests));
            }
            tokio::select! {
                biased;
                Some(()) = jobs.next() => {}
                () = admission.pushed.notified() => {}
            }
        }
    }

    async fn run_admission_job(&self, requests: Vec<Request>) {
        let handle = self.clone();
        let recovery = move || (handle.recover_requests(&requests), requests, handle);
        let (recovered, requests, handle) = self.start_signature_job(recovery).await;
        if recovered.len() <= MAX_INLINE_INSERTIONS {
            self.insert_recovered(requests, recovered);
        } else {
            let _guard = self.chain.admission.insertion_lock.lock().await;
            self.node.runtime.compute(move || handle.insert_recovered(requests, recovered)).await;
        }
    }

    fn recover_requests(&self, requests: &[Request]) -> Vec<RecoveryResult> {
        let items: Vec<_> =
            requests.iter().flat_map(|request| request.transactions.iter().map(move |raw| (request, raw))).collect();
        let recovered: Vec<_> = items.par_chunks(4 * MAX_JOB_SIZE).map(|items| recover_chunk(self, items)).collect();
        recovered.into_iter().flatten().collect()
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

    /// Adds `recovered` to the pool and answers `requests`.
    fn insert_recovered(&self, requests: Vec<Request>, recovered: Vec<RecoveryResult>) {
        let (mut recovered, now) = (recovered.into_iter(), self.node.runtime.now());
        let wait = now - requests[0].received_at;
        record_stage("admission", wait);
        let (transaction_count, mut gapped_count) = (recovered.len(), 0);
        for Request { transactions, reply, .. } in requests {
            let results = self.update_mempool(|mempool| {
                let insert = |result: RecoveryResult| {
                    let Recovered { transaction, account, is_nonce_speculative } = result?;
                    let Transaction { hash, sender, nonce, .. } = *transaction;
                    mempool.insert(transaction, account, now).map_err(|error| {
                        if is_nonce_speculative { AdmissionError::NonceUsedSpeculatively(nonce) } else { error }
                    })?;
                    gapped_count +=
                        usize::from(nonce > account.nonce && mempool.get_next_nonce(&sender) <= Some(nonce));
                    Ok(hash)
                };
                recovered.by_ref().take(transactions.len()).map(insert).collect()
            });
            // The client may have disconnected.
            drop(reply.send(results));
        }
        self.chain.admission.controller.lock().record_job(transaction_count, gapped_count, wait, now);
    }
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
            return Ok(Recovered::new(transaction, account, &newest_request.finalized_state));
        }
        let transaction = recovered.next().expect("recover_all returns one result for each transaction")?;
        let account = accounts.next().expect("get_accounts returns one account for each sender");
        handle.check_ledger_rules(&transaction)?;
        Ok(Recovered::new(Arc::new(transaction), account, &newest_request.finalized_state))
    });
    results.collect()
}
