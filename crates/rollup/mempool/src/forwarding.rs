//! Transactions of read replicas. A batcher takes transactions only from a chain's own nodes, so a replica submits its
//! pool to those nodes instead, or to its upstream, and they admit it like any client's.

use std::sync::Arc;

use futures::future::join_all;
use interlane_primitives::limits::MAX_CHAINS;
use interlane_primitives::{ChainId, ChainIndex, NodeId};
use interlane_wire::RequestError;
use interlane_wire::sequencer::{AdmittedTransaction, SubmitTransactions};
use tokio::sync::Semaphore;

use crate::{AdmissionError, ChainPool, Mempool};

/// Anyone can forward transactions, so all callers together have this many bytes in admission: one largest call.
const MAX_UNCHECKED_BYTES: usize = crate::submission::MAX_CALL_BYTES;
/// Counted for a shorter item, which has no room for a signature.
const MIN_TRANSACTION_BYTES: usize = 64;

impl ChainPool {
    /// Returns the nodes that take the chain's transactions from this one, in order of preference.
    pub(crate) fn list_submission_targets(&self) -> Vec<NodeId> {
        let registry = self.context.source.get_registry();
        let Some(spec) = registry.chains.get(usize::from(self.index.0)) else { return Vec::new() };
        if !self.context.config.is_replica {
            return registry.iter_batchers(spec).collect();
        }
        self.context.network.list_distinct_routes(&[&spec.operators[..], &spec.verifiers].concat())
    }
}

pub(crate) fn register_handler(mempool: &Arc<Mempool>) {
    let (server, permits) = (mempool.clone(), Arc::new(Semaphore::new(MAX_UNCHECKED_BYTES)));
    mempool.context.network.serve_calls(move |_, request| admit_forwarded(server.clone(), permits.clone(), request));
}

/// Admits a replica's transactions. The answer lists the chains for which the replica should send them again.
async fn admit_forwarded(
    mempool: Arc<Mempool>,
    permits: Arc<Semaphore>,
    SubmitTransactions(parts): SubmitTransactions,
) -> Result<Vec<(ChainId, RequestError)>, RequestError> {
    if parts.len() > MAX_CHAINS {
        return Err(RequestError::Invalid(format!(
            "too many chains: expected at most {MAX_CHAINS}, actual {}",
            parts.len()
        )));
    }
    let transactions = parts.iter().flat_map(|(_, transactions)| transactions);
    let byte_count: usize = transactions.map(|transaction| transaction.raw.len().max(MIN_TRANSACTION_BYTES)).sum();
    let _permit = permits.try_acquire_many(u32::try_from(byte_count).unwrap_or(u32::MAX)).map_err(|_| {
        RequestError::Unavailable(format!(
            "more than {MAX_UNCHECKED_BYTES} bytes of forwarded transactions wait for admission"
        ))
    })?;
    let admissions = parts.into_iter().map(async |(chain, transactions)| {
        admit_chain_transactions(&mempool, chain, transactions).await.err().map(|refusal| (chain, refusal))
    });
    Ok(join_all(admissions).await.into_iter().flatten().collect())
}

async fn admit_chain_transactions(
    mempool: &Mempool,
    id: ChainId,
    mut transactions: Vec<AdmittedTransaction>,
) -> Result<(), RequestError> {
    let chain =
        mempool.get_chain(id).ok_or_else(|| RequestError::NotFound(format!("this node does not host chain {id}")))?;
    if chain.index == ChainIndex::LEDGER {
        return Err(RequestError::Invalid("the base ledger has no replicas".into()));
    }
    let filler = chain.fillers.get_transaction(id);
    if transactions.pop_if(|transaction| transaction.raw == *filler).is_some() {
        chain.request_empty_block();
    }
    // Any other error is one that the replica finds in its own state once it has caught up.
    let is_temporary = |error: &AdmissionError| {
        matches!(error, AdmissionError::NotReady(_) | AdmissionError::Overloaded(_) | AdmissionError::Interrupted)
    };
    let results =
        chain.submit_transactions(transactions.into_iter().map(|transaction| transaction.raw).collect()).await;
    results
        .into_iter()
        .filter_map(Result::err)
        .find(is_temporary)
        .map_or(Ok(()), |error| Err(RequestError::Unavailable(error.to_string())))
}
