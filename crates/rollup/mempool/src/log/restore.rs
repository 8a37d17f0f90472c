//! Admits the transactions of the previous process again.

use std::sync::Arc;
use std::time::Duration;

use interlane_execution::Transaction;
use interlane_primitives::ChainId;

use super::TransactionLog;
use super::store::StoredTransaction;
use crate::{AdmissionError, ChainPool, DropCause, DroppedTransaction};

/// An older transaction is reported as dropped and not restored, because its sender has probably given it up.
/// It covers 10 minutes from a repeat that did not renew its record.
const MAX_RESTORED_AGE: Duration = Duration::from_secs(630);
const MAX_RESTORED_BATCH: usize = 1_024;
const RESTORE_POLL_INTERVAL: Duration = Duration::from_millis(10);

impl TransactionLog {
    /// Holds a request while the chain with `id` is ready and its pool is being restored.
    pub async fn wait_for_restored_pool(&self, id: ChainId) {
        while self.unrestored_chains.read().get(&id) == Some(&true)
            && self.mempool.get_chain(id).is_some_and(|chain| chain.source.check_ready().is_ok())
        {
            self.runtime.sleep(RESTORE_POLL_INTERVAL).await;
        }
    }

    /// Admits `transactions` once the chain with `id` is ready, or records why they are dropped.
    ///
    /// Their age is that at the process's start, because no sender can renew them while the node waits for the network.
    pub(super) async fn restore_chain(
        self: Arc<Self>,
        id: ChainId,
        mut transactions: Vec<StoredTransaction>,
        started_at_ms: u64,
    ) {
        let (oldest_ms, mut unready_at) =
            (started_at_ms.saturating_sub(MAX_RESTORED_AGE.as_millis() as u64), self.runtime.now());
        sort_by_admission(&mut transactions);
        while !transactions.is_empty() {
            match self.mempool.get_chain(id) {
                Some(chain) => transactions = self.restore_transactions(&chain, transactions, oldest_ms).await,
                // The node may not know yet that it hosts the chain.
                None if self.mempool.context.source.check_feed().is_err() => unready_at = self.runtime.now(),
                None if self.runtime.now() - unready_at > MAX_RESTORED_AGE => break,
                None => {}
            }
            if !transactions.is_empty() {
                self.runtime.sleep(RESTORE_POLL_INTERVAL).await;
            }
        }
        self.unrestored_chains.write().remove(&id);
    }

    /// Returns those of `transactions` that must be tried again.
    async fn restore_transactions(
        &self,
        chain: &Arc<ChainPool>,
        mut transactions: Vec<StoredTransaction>,
        oldest_ms: u64,
    ) -> Vec<StoredTransaction> {
        let Ok((state, _)) = chain.get_ready_states() else { return transactions };
        let record_drop = |&StoredTransaction { sender, nonce, hash, first_block, .. }: &StoredTransaction, cause| {
            chain.record_drop(&hash, DroppedTransaction { sender, nonce, cause, first_block });
        };
        // A status names a receipt before any record of a drop, so an executed transaction can have one too.
        transactions.retain(|stored| {
            let cause = match stored.nonce < state.get_account(stored.sender).nonce {
                true => Some(DropCause::NonceUsed),
                false => (stored.renewed_at_ms < oldest_ms).then_some(DropCause::ChainStopped),
            };
            cause.map(|cause| record_drop(stored, cause)).is_none()
        });
        // Readiness covers only committed blocks, and a later one can have funded a sender.
        let is_current = transactions.is_empty() || chain.source.wait_for_ordered_inputs().await.is_ok();
        let mut remaining = Vec::new();
        for batch in transactions.chunks(MAX_RESTORED_BATCH) {
            let results = chain.submit_transactions(batch.iter().map(|stored| stored.raw.clone()).collect()).await;
            for (stored, result) in batch.iter().zip(results) {
                match result {
                    Ok(_) => {}
                    Err(AdmissionError::NotReady(_) | AdmissionError::Interrupted) => remaining.push(stored.clone()),
                    Err(AdmissionError::InsufficientFunds { .. } | AdmissionError::FeeCapTooLow { .. })
                        if !is_current =>
                    {
                        remaining.push(stored.clone())
                    }
                    Err(AdmissionError::NonceUsedSpeculatively(_)) => {
                        if let Ok(transaction) = Transaction::recover(stored.raw.clone(), stored.chain) {
                            chain.insert_executed(transaction.into(), stored.first_block - 1);
                        }
                    }
                    Err(AdmissionError::NonceTooLow { .. }) => record_drop(stored, DropCause::NonceUsed),
                    Err(AdmissionError::InsufficientFunds { .. }) => record_drop(stored, DropCause::InsufficientFunds),
                    Err(AdmissionError::FeeCapTooLow { .. }) => record_drop(stored, DropCause::Underpriced),
                    Err(AdmissionError::Overloaded(_)) => record_drop(stored, DropCause::Evicted),
                    Err(_) => record_drop(stored, DropCause::ChainStopped),
                }
            }
        }
        if chain.source.check_ready().is_ok() {
            self.unrestored_chains.write().insert(chain.id, false);
        }
        remaining
    }
}

/// Reorders one chain's `transactions`, which are sorted by sender and nonce. A filling pool refuses some senders, so
/// only the original order admits all again. Each sender's nonces stay in order.
fn sort_by_admission(transactions: &mut Vec<StoredTransaction>) {
    let mut times = Vec::from_iter(transactions.iter().map(|stored| stored.admitted_at_ms));
    for index in (1..times.len()).rev().filter(|&index| transactions[index - 1].sender == transactions[index].sender) {
        times[index - 1] = times[index - 1].min(times[index]);
    }
    let mut entries = Vec::from_iter(times.into_iter().zip(transactions.drain(..)));
    entries.sort_by_key(|&(time_ms, _)| time_ms);
    transactions.extend(entries.into_iter().map(|(_, stored)| stored));
}

#[cfg(test)]
mod tests {
    use super::super::store::Store;
    use super::*;
    use crate::NotReady;
    use crate::test_node::*;

    #[test]
    fn a_wait_for_the_network_does_not_count_toward_the_age_of_a_restored_transaction() {
        run_node(async |TestNode { runtime, source, mempool, chain }| {
            let (wallet, directory) = (create_wallet(0), runtime.open_directory("transactions").unwrap());
            let transactions = [(0, 600_000), (1, 631_000)].map(|(nonce, age_ms)| {
                let (raw, [admitted_at_ms, renewed_at_ms]) =
                    (sign_transfer(&wallet, nonce), [runtime.get_unix_time_ms() - age_ms; 2]);
                let (chain, sender, hash) = (CHAIN, wallet.address(), alloy_primitives::keccak256(&raw));
                StoredTransaction {
                    chain,
                    sender,
                    nonce,
                    hash,
                    first_block: 1,
                    admitted_at_ms,
                    renewed_at_ms,
                    raw,
                    follows_finalized_read: false,
                }
            });
            Store::open(directory.clone()).unwrap().add_transactions(transactions.to_vec()).unwrap();
            *source.readiness.lock() = Err(NotReady::Starting);
            let log = TransactionLog::open(runtime.clone(), directory, mempool).unwrap();
            runtime.sleep(Duration::from_secs(3_600)).await;
            *source.readiness.lock() = Ok(());
            log.wait_for_restored_pool(CHAIN).await;
            let find_cause = |stored: &StoredTransaction| Some(chain.find_dropped(&stored.hash)?.cause);
            assert_eq!(transactions.each_ref().map(find_cause), [None, Some(DropCause::ChainStopped)]);
            assert_eq!(chain.get_pending_nonce(wallet.address()), Ok(1));
        });
    }
}
