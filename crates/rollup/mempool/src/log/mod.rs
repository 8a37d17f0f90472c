//! Keeps acknowledged transactions on disk while they are pooled, and admits them again after a restart.
//!
//! Otherwise a restart would lose a payment whose hash its sender holds, and give its nonce to the next one
//! (`journal/bugs/KNOWN-3-lost-transactions.md`).

mod restore;
mod store;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::{ChainId, Hash};
use interlane_runtime::{Directory, Runtime};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{mpsc, oneshot};

use self::store::{Key, PoolState, Store, StoredTransaction};
use crate::chain::MAX_ENTRIES_PER_LOCK;
use crate::pool::Pool;
use crate::{ChainPool, DroppedTransaction, Mempool};

/// Further calls rely on the ordering of their transactions.
const MAX_QUEUED_WRITES: usize = 65_536;
const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);
const CLEANUP_STEP_INTERVAL: Duration = Duration::from_millis(100);
/// After a write has taken this long, the transactions' ordering is accepted in its place.
const SLOW_WRITE_DURATION: Duration = Duration::from_millis(100);
/// The next write starts this long after the last one did, for each further call that shared that. A sync costs as much
/// CPU time as several payments, and a lone sender never waits.
const WRITE_INTERVAL_PER_CALL: Duration = Duration::from_millis(1);
const MAX_WRITE_INTERVAL: Duration = Duration::from_millis(16);
/// The wait for ordering after a failed write.
const ORDERING_TIMEOUT: Duration = Duration::from_secs(2);

struct Write {
    transactions: Vec<StoredTransaction>,
    /// Dropped if the write fails.
    reply: oneshot::Sender<()>,
}

/// The log of all chains of a [`Mempool`].
pub struct TransactionLog {
    runtime: Runtime,
    mempool: Arc<Mempool>,
    writes: mpsc::Sender<Write>,
    /// The chains whose pool still lacks the transactions of the previous process.
    /// Each with whether requests wait for that, which they do until every transaction has been tried once.
    unrestored_chains: RwLock<BTreeMap<ChainId, bool>>,
    finalized_reads: Mutex<Vec<(Key, Hash)>>,
}

impl TransactionLog {
    /// Opens the log in `directory`, and starts to restore its transactions. It blocks on the disk.
    pub fn open(runtime: Runtime, directory: Directory, mempool: Arc<Mempool>) -> io::Result<Arc<Self>> {
        let (store, (writes, receiver)) = (Store::open(directory)?, mpsc::channel(MAX_QUEUED_WRITES));
        let mut chains = BTreeMap::<ChainId, Vec<_>>::new();
        store.iter_transactions().for_each(|stored| chains.entry(stored.chain).or_default().push(stored.clone()));
        let unrestored_chains = RwLock::new(chains.keys().map(|&chain| (chain, true)).collect());
        let marked = store.iter_transactions().filter(|stored| stored.follows_finalized_read);
        let finalized_reads = Mutex::new(marked.map(|stored| (stored.get_key(), stored.hash)).collect());
        let log = Arc::new(Self { runtime, mempool, writes, unrestored_chains, finalized_reads });
        let started_at_ms = log.runtime.get_unix_time_ms();
        for (chain, transactions) in chains {
            log.runtime.spawn(log.clone().restore_chain(chain, transactions, started_at_ms));
        }
        log.runtime.spawn(log.clone().run_writes(store, receiver));
        Ok(log)
    }

    /// Returns, once, each transaction that the previous process stored with `follows_finalized_read`, after its chain,
    /// sender and nonce.
    pub fn take_finalized_reads(&self) -> Vec<(Key, Hash)> {
        std::mem::take(&mut self.finalized_reads.lock())
    }

    /// Starts to write the pooled transactions among `hashes` at once. The future waits until they are on this node's
    /// disk or ordered, and returns whether they are.
    ///
    /// `follows_finalized_read` says that their nonces were read from finalized state before they were sent.
    pub fn store_transactions(
        &self,
        chain: &ChainPool,
        hashes: &[Hash],
        follows_finalized_read: bool,
    ) -> impl Future<Output = bool> {
        let [admitted_at_ms, renewed_at_ms] = [self.runtime.get_unix_time_ms(); 2];
        let transactions = {
            let pool = chain.lock_pool();
            let find_transaction = |&hash| {
                let (raw, chain) = (pool.get_transaction(&hash)?.raw.clone(), chain.id);
                let DroppedTransaction { sender, nonce, first_block, .. } = pool.find_superseded(chain, &hash)?;
                Some(StoredTransaction {
                    chain,
                    sender,
                    nonce,
                    hash,
                    first_block,
                    admitted_at_ms,
                    renewed_at_ms,
                    raw,
                    follows_finalized_read,
                })
            };
            Vec::from_iter(hashes.iter().filter_map(find_transaction))
        };
        let written = (!transactions.is_empty()).then(|| {
            let (reply, written) = oneshot::channel();
            drop(self.writes.try_send(Write { transactions, reply }));
            written
        });
        async move {
            let Some(mut written) = written else { return true };
            match self.runtime.timeout(SLOW_WRITE_DURATION, &mut written).await {
                Ok(Ok(())) => true,
                Ok(Err(_)) => self.wait_after_failure(chain, hashes).await,
                Err(_) => tokio::select! {
                    biased;
                    result = written => result.is_ok() || self.wait_after_failure(chain, hashes).await,
                    () = Box::pin(chain.wait_for_ordering(hashes)) => true,
                },
            }
        }
    }

    async fn wait_after_failure(&self, chain: &ChainPool, hashes: &[Hash]) -> bool {
        Box::pin(self.runtime.timeout(ORDERING_TIMEOUT, chain.wait_for_ordering(hashes))).await.is_ok()
    }

    /// Writes transactions until the process ends. Concurrent writes share one sync.
    async fn run_writes(self: Arc<Self>, mut store: Store, mut receiver: mpsc::Receiver<Write>) {
        let mut next_cleanup = self.runtime.now() + CLEANUP_INTERVAL;
        loop {
            let (mut writes, log) = (Vec::new(), self.clone());
            let timeout = next_cleanup - self.runtime.now();
            self.runtime.timeout(timeout, receiver.recv_many(&mut writes, MAX_QUEUED_WRITES)).await.ok();
            let interval = MAX_WRITE_INTERVAL.min(WRITE_INTERVAL_PER_CALL * writes.len().saturating_sub(1) as u32);
            let next_write = self.runtime.now() + interval;
            let is_cleanup_due = self.runtime.now() >= next_cleanup;
            let write_all = move || {
                let transactions = writes.iter_mut().flat_map(|write| std::mem::take(&mut write.transactions));
                let mut result = store.add_transactions(transactions.collect());
                for write in writes.into_iter().filter(|_| result.is_ok()) {
                    write.reply.send(()).ok();
                }
                if is_cleanup_due {
                    result = result.and(store.remove_obsolete(|step| log.list_pool_states(step)));
                }
                if let Err(error) = result {
                    tracing::warn!(%error, "cannot write the transaction log");
                }
                store
            };
            store = self.runtime.run_blocking(write_all).await;
            if is_cleanup_due {
                let interval = if store.is_cleaning_up() { CLEANUP_STEP_INTERVAL } else { CLEANUP_INTERVAL };
                next_cleanup = self.runtime.now() + interval;
            }
            if self.runtime.now() < next_write {
                self.runtime.sleep_until(next_write).await;
            }
        }
    }

    fn list_pool_states(&self, transactions: &[&StoredTransaction]) -> Vec<PoolState> {
        let mut states = Vec::with_capacity(transactions.len());
        let chains = transactions.chunk_by(|first, second| first.chain == second.chain);
        for chunk in chains.flat_map(|transactions| transactions.chunks(MAX_ENTRIES_PER_LOCK)) {
            let is_restoring = self.unrestored_chains.read().contains_key(&chunk[0].chain);
            let chain = self.mempool.get_chain(chunk[0].chain);
            let pool = chain.as_ref().map(|chain| chain.lock_pool());
            states.extend(chunk.iter().map(|stored| get_pool_state(pool.as_deref(), stored, is_restoring)));
        }
        states
    }
}

fn get_pool_state(pool: Option<&Pool>, stored: &StoredTransaction, is_restoring: bool) -> PoolState {
    match pool {
        Some(pool) if pool.get_transaction(&stored.hash).is_some() => PoolState::Pooled,
        Some(pool) if pool.find_dropped(stored.chain, &stored.hash).is_some() => PoolState::Dropped,
        _ if is_restoring => PoolState::Pooled,
        Some(_) => PoolState::Finalized,
        None => PoolState::Dropped,
    }
}
