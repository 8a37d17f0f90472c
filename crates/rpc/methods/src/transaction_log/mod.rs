//! Keeps acknowledged transactions on disk while they are pooled, and admits them again after a restart.
//!
//! Otherwise a restart would lose a payment whose hash its sender holds, and give its nonce to the next one
//! (`journal/bugs/KNOWN-3-lost-transactions.md`).

mod store;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::{ChainId, Hash};
use interlane_rollup::{AdmissionError, ChainHandle, DropCause, DroppedTransaction};
use interlane_runtime::Directory;
use parking_lot::RwLock;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::store::{PoolState, Store, StoredTransaction};
use crate::chain::{Chain, Node};

/// Further calls rely on the ordering of their transactions.
const MAX_QUEUED_WRITES: usize = 65_536;
const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);
/// After a write has taken this long, the transactions' ordering is accepted in its place.
const SLOW_WRITE_DURATION: Duration = Duration::from_millis(100);
/// The wait for ordering after a failed write.
const ORDERING_TIMEOUT: Duration = Duration::from_secs(2);
/// An older transaction is reported as dropped and not restored, because its sender has probably given it up.
/// It covers 10 minutes from a repeat that did not renew its record.
const MAX_RESTORED_AGE: Duration = Duration::from_secs(630);
const MAX_RESTORED_BATCH: usize = 1_024;
const RESTORE_POLL_INTERVAL: Duration = Duration::from_millis(10);

struct Write {
    transactions: Vec<StoredTransaction>,
    /// Dropped if the write fails.
    reply: oneshot::Sender<()>,
}

/// The log of all chains of the server.
pub struct TransactionLog {
    writes: mpsc::Sender<Write>,
    /// The chains whose pool still lacks the transactions of the previous process.
    /// Each with whether requests wait for that, which they do until every transaction has been tried once.
    unrestored_chains: RwLock<BTreeMap<ChainId, bool>>,
}

/// The half of the log that owns its files.
pub struct LogWriter {
    store: Store,
    writes: mpsc::Receiver<Write>,
}

/// Opens the log in `directory`. It blocks on the disk.
pub fn open_log(directory: Directory) -> io::Result<(TransactionLog, LogWriter)> {
    let (store, (sender, receiver)) = (Store::open(directory)?, mpsc::channel(MAX_QUEUED_WRITES));
    let unrestored_chains = RwLock::new(store.iter_transactions().map(|stored| (stored.chain, true)).collect());
    Ok((TransactionLog { writes: sender, unrestored_chains }, LogWriter { store, writes: receiver }))
}

impl LogWriter {
    /// Restores the stored transactions, and writes new ones until the process ends. Concurrent writes share one sync.
    pub async fn run_writes(self, node: Arc<Node>) {
        let Self { mut store, writes: mut receiver } = self;
        let mut chains = BTreeMap::<ChainId, Vec<_>>::new();
        store.iter_transactions().for_each(|stored| chains.entry(stored.chain).or_default().push(stored.clone()));
        let started_at_ms = node.runtime.get_unix_time_ms();
        for (chain, transactions) in chains {
            node.runtime.spawn(restore_chain(node.clone(), chain, transactions, started_at_ms));
        }
        let mut next_cleanup = Instant::now() + CLEANUP_INTERVAL;
        loop {
            let (mut writes, owner) = (Vec::new(), node.clone());
            timeout_at(next_cleanup, receiver.recv_many(&mut writes, MAX_QUEUED_WRITES)).await.ok();
            let is_cleanup_due = Instant::now() >= next_cleanup;
            let write_all = move || {
                let transactions = writes.iter_mut().flat_map(|write| std::mem::take(&mut write.transactions));
                let mut result = store.add_transactions(transactions.collect());
                for write in writes.into_iter().filter(|_| result.is_ok()) {
                    write.reply.send(()).ok();
                }
                if is_cleanup_due {
                    result = result.and(store.remove_obsolete(|stored| get_pool_state(&owner, stored)));
                }
                if let Err(error) = result {
                    tracing::warn!(%error, "cannot write the transaction log");
                }
                store
            };
            store = node.runtime.run_blocking(write_all).await;
            if is_cleanup_due {
                next_cleanup = Instant::now() + CLEANUP_INTERVAL;
            }
        }
    }
}

fn get_pool_state(node: &Node, stored: &StoredTransaction) -> PoolState {
    let is_restoring = node.transaction_log.unrestored_chains.read().contains_key(&stored.chain);
    match node.rollup.get_chain(stored.chain) {
        Some(handle) if handle.get_pool_transaction(&stored.hash).is_some() => PoolState::Pooled,
        Some(handle) if handle.find_dropped_transaction(&stored.hash).is_some() => PoolState::Dropped,
        _ if is_restoring => PoolState::Pooled,
        Some(_) => PoolState::Finalized,
        None => PoolState::Dropped,
    }
}

/// Admits `transactions` once the chain with `id` is ready, or records why they are dropped.
///
/// Their age is that at the process's start, because no sender can renew them while the node waits for the network.
async fn restore_chain(node: Arc<Node>, id: ChainId, mut transactions: Vec<StoredTransaction>, started_at_ms: u64) {
    let (oldest_ms, mut unready_at) =
        (started_at_ms.saturating_sub(MAX_RESTORED_AGE.as_millis() as u64), Instant::now());
    sort_by_admission(&mut transactions);
    while !transactions.is_empty() {
        match node.rollup.get_chain(id) {
            Some(handle) => transactions = restore_transactions(&node, &handle, transactions, oldest_ms).await,
            // The node may not know yet that it hosts the chain.
            None if node.rollup.check_ready().is_err() => unready_at = Instant::now(),
            None if unready_at.elapsed() > MAX_RESTORED_AGE => break,
            None => {}
        }
        if !transactions.is_empty() {
            sleep(RESTORE_POLL_INTERVAL).await;
        }
    }
    node.transaction_log.unrestored_chains.write().remove(&id);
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

/// Returns those of `transactions` that must be tried again.
async fn restore_transactions(
    node: &Node,
    handle: &ChainHandle,
    mut transactions: Vec<StoredTransaction>,
    oldest_ms: u64,
) -> Vec<StoredTransaction> {
    let Ok(state) = handle.get_finalized_state() else { return transactions };
    let record_drop = |&StoredTransaction { sender, nonce, hash, first_block, .. }: &StoredTransaction, cause| {
        handle.record_dropped_transaction(&hash, DroppedTransaction { sender, nonce, cause, first_block });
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
    let is_current = transactions.is_empty() || handle.wait_for_ordered_inputs().await.is_ok();
    let mut remaining = Vec::new();
    for batch in transactions.chunks(MAX_RESTORED_BATCH) {
        let results = handle.submit_transactions(batch.iter().map(|stored| stored.raw.clone()).collect()).await;
        for (stored, result) in batch.iter().zip(results) {
            match result {
                Ok(_) => {}
                Err(AdmissionError::NotReady(_) | AdmissionError::Interrupted) => remaining.push(stored.clone()),
                Err(AdmissionError::InsufficientFunds { .. } | AdmissionError::FeeCapTooLow { .. }) if !is_current => {
                    remaining.push(stored.clone())
                }
                Err(AdmissionError::NonceUsedSpeculatively(_)) => {
                    if let Ok(transaction) = interlane_execution::Transaction::recover(stored.raw.clone(), stored.chain)
                    {
                        handle.pool_executed_transaction(transaction.into(), stored.first_block - 1);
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
    if handle.check_ready().is_ok() {
        node.transaction_log.unrestored_chains.write().insert(handle.id(), false);
    }
    remaining
}

impl Chain {
    /// Holds a request while the chain is ready and its pool is being restored.
    pub async fn wait_for_restored_pool(&self) {
        while self.node().transaction_log.unrestored_chains.read().get(&self.id()) == Some(&true)
            && self.get_handle().is_ok_and(|handle| handle.check_ready().is_ok())
        {
            sleep(RESTORE_POLL_INTERVAL).await;
        }
    }

    /// Waits until the pooled transactions among `hashes` are on this node's disk or ordered, and returns whether they are.
    pub async fn store_transactions(&self, handle: &ChainHandle, hashes: &[Hash]) -> bool {
        let [admitted_at_ms, renewed_at_ms] = [self.node().runtime.get_unix_time_ms(); 2];
        let find_transaction = |hash| {
            let pooled = handle.get_pool_transaction(hash)?;
            let first_block = handle.find_superseded_transaction(hash)?.first_block;
            let (chain, sender, nonce, raw) = (self.id(), pooled.sender, pooled.nonce, pooled.raw.clone());
            Some(StoredTransaction {
                chain,
                sender,
                nonce,
                hash: *hash,
                first_block,
                admitted_at_ms,
                renewed_at_ms,
                raw,
            })
        };
        let (transactions, (reply, written)) =
            (Vec::from_iter(hashes.iter().filter_map(find_transaction)), oneshot::channel());
        if transactions.is_empty() {
            return true;
        }
        drop(self.node().transaction_log.writes.try_send(Write { transactions, reply }));
        let wait_for_ordering = async {
            sleep(SLOW_WRITE_DURATION).await;
            handle.wait_for_ordering(hashes).await
        };
        tokio::select! {
            result = written => result.is_ok() || timeout(ORDERING_TIMEOUT, handle.wait_for_ordering(hashes)).await.is_ok(),
            () = wait_for_ordering => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use interlane_runtime::Runtime;

    use super::*;
    use crate::eth::FilterFiles;
    use crate::harness::*;

    #[test]
    fn a_wait_for_the_network_does_not_count_toward_the_age_of_a_restored_transaction() {
        run_cluster(async |mut cluster| {
            let executor = tokio::runtime::Builder::new_current_thread().build().unwrap();
            let directory = tempfile::tempdir().unwrap();
            let files = Directory::open(directory.path()).unwrap();
            let ((log, _writer), filters) = (open_log(files.clone()).unwrap(), FilterFiles::new(files));
            let runtime = executor.block_on(async { Runtime::without_storage() });
            let started_at_ms = runtime.get_unix_time_ms() - 3_600_000;
            let node = Node::new(runtime, cluster.nodes[OPERATOR].clone(), log, filters, Default::default()).unwrap();
            let transactions = [(0, 600_000), (1, 631_000)].map(|(nonce, age_ms)| {
                let (raw, sender) = (cluster.sign_payment(SOURCE, SOURCE), cluster.wallet.address());
                let (hash, [admitted_at_ms, renewed_at_ms]) =
                    (alloy_primitives::keccak256(&raw), [started_at_ms - age_ms; 2]);
                StoredTransaction {
                    chain: SOURCE,
                    sender,
                    nonce,
                    hash,
                    first_block: 1,
                    admitted_at_ms,
                    renewed_at_ms,
                    raw,
                }
            });
            restore_chain(node.into(), SOURCE, transactions.to_vec(), started_at_ms).await;
            let find_cause = |stored: StoredTransaction| {
                Some(cluster.get_chain(OPERATOR, SOURCE).find_dropped_transaction(&stored.hash)?.cause)
            };
            assert_eq!(transactions.map(find_cause), [None, Some(DropCause::ChainStopped)]);
            cluster.wait_for_balance(&[OPERATOR], SOURCE, 1).await;
        });
    }
}
