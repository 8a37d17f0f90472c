//! The server's access to the rollup node, and the limits that keep one chain's queries from starving the others.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Weak};
use std::time::Instant;

use alloy_rpc_types_eth::Header;
use interlane_client::Verifier;
use interlane_mempool::TransactionLog;
use interlane_primitives::{Address, ChainId, Hash, MessageId, Registry};
use interlane_rollup::{ChainHandle, RollupHandle};
use interlane_rpc_types::{BaseProgress, ErrorCode};
use interlane_runtime::Runtime;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{OnceCell, Semaphore};

use crate::Config;
use crate::budget::TokenBucket;
use crate::caller::Caller;
use crate::error::{Result, RpcError};
use crate::eth::{Acknowledgements, BlockCache, FilterFiles, Filters, NonceReads, ReceiptLocation, SigningWindow};
use crate::interlane::{MAX_FORWARDED_DELIVERY_BYTES, RemoteChannel};
use crate::lookup::SearchCache;
pub(crate) use crate::query_pool::JobClass;
use crate::query_pool::{
    ThreadPermits, acquire_thread, start_estimate_threads, start_query_threads, start_trace_threads,
};
use crate::quota::{Permit, Quota, Resource, Usage};
use crate::view::{HistoryReader, Indexes, View};
use crate::waiters::Waiters;

/// What all chains of the server share.
pub struct Node {
    pub runtime: Runtime,
    pub rollup: RollupHandle,
    pub config: Config,
    pub started_at: tokio::time::Instant,
    /// The Unix time of `started_at`.
    pub start_time_ms: u64,
    /// Checks the proofs that other nodes supply for clients.
    pub verifier: Verifier,
    pub searches: SearchCache,
    pub nonce_reads: NonceReads,
    pub transaction_log: Arc<TransactionLog>,
    pub filter_files: FilterFiles,
    /// Each poll of a filter reads it until its answer is written and its cursor is stored.
    pub exit_lock: Arc<tokio::sync::RwLock<()>>,
    /// The bytes of clients' deliveries that are on their way to other nodes.
    pub delivery_bytes: Semaphore,
    /// Each is created at its first use.
    chains: RwLock<BTreeMap<ChainId, Chain>>,
    /// Other nodes count as one client.
    peer_usage: Arc<Usage>,
    threads: ThreadPermits,
    query_runtime: Runtime,
    trace_runtime: Runtime,
    estimate_runtime: Runtime,
    pub(crate) waiting_calls: Arc<Quota>,
    /// The unfinished payments in the signing windows of all chains.
    payment_count: Arc<AtomicUsize>,
    /// Limits the receipt requests that end early with a null.
    pub(crate) early_nulls: TokenBucket,
}

impl Node {
    pub fn new(
        runtime: Runtime,
        rollup: RollupHandle,
        transaction_log: Arc<TransactionLog>,
        filter_files: FilterFiles,
        config: Config,
    ) -> std::io::Result<Self> {
        Ok(Self {
            query_runtime: start_query_threads(&config)?,
            trace_runtime: start_trace_threads(&config)?,
            estimate_runtime: start_estimate_threads(&config)?,
            verifier: Verifier::from_light_client(rollup.base_client().light_client().clone()),
            started_at: tokio::time::Instant::now(),
            start_time_ms: runtime.get_unix_time_ms(),
            runtime,
            rollup,
            threads: ThreadPermits::for_node(&config),
            waiting_calls: Quota::new(Resource::WaitingCalls, config.max_waiting_calls),
            payment_count: Arc::default(),
            early_nulls: TokenBucket::new(tokio::time::Instant::now()),
            config,
            searches: SearchCache::default(),
            nonce_reads: NonceReads::restore(transaction_log.take_finalized_reads()),
            transaction_log,
            filter_files,
            exit_lock: Arc::default(),
            delivery_bytes: Semaphore::new(MAX_FORWARDED_DELIVERY_BYTES),
            chains: RwLock::default(),
            peer_usage: Arc::default(),
        })
    }

    pub fn list_chain_ids(&self) -> Vec<ChainId> {
        self.rollup.list_chains().iter().map(ChainHandle::id).collect()
    }

    pub fn get_chain_handle(&self, chain_id: ChainId) -> Result<ChainHandle> {
        let describe_absence =
            || RpcError::new(ErrorCode::NotReady, format!("this node does not host chain {chain_id}"));
        self.rollup.get_chain(chain_id).ok_or_else(describe_absence)
    }

    /// Returns the finalized registry.
    pub fn get_registry(&self) -> Arc<Registry> {
        self.rollup.get_registry()
    }

    pub fn get_fee_account(&self, chain_id: ChainId) -> Address {
        self.get_registry().find_chain(chain_id).map_or(Address::ZERO, |(_, spec)| spec.fee_account)
    }

    pub fn get_base_progress(&self) -> BaseProgress {
        let (head, finalized) = (&self.rollup.get_base_head().header, &self.rollup.get_base_finalized().header);
        BaseProgress {
            head_height: head.height,
            head_timestamp_ms: head.timestamp_ms,
            finalized_height: finalized.height,
            finalized_timestamp_ms: finalized.timestamp_ms,
            dropped_block_count: head.log_index - head.height,
            epoch: head.epoch.number,
            leader: Some(head.epoch.leader),
        }
    }

    /// Returns the endpoint of `chain_id`, if the node hosts that chain.
    pub fn find_chain(self: &Arc<Self>, chain_id: ChainId) -> Option<Chain> {
        self.rollup.get_chain(chain_id)?;
        let known = self.chains.read().get(&chain_id).cloned();
        let create_chain = || {
            let chain = Chain::new(self.clone(), chain_id);
            self.runtime.spawn(chain.clone().run_announcer());
            chain
        };
        Some(known.unwrap_or_else(|| self.chains.write().entry(chain_id).or_insert_with(create_chain).clone()))
    }

    pub fn list_chains(&self) -> Vec<Chain> {
        self.chains.read().values().cloned().collect()
    }

    /// Runs `call` for the current caller, at the priority of traces.
    pub async fn run_on_trace_threads<T: Send + 'static>(&self, call: impl Future<Output = T> + Send + 'static) -> T {
        let task = self.trace_runtime.spawn(Caller::get_current().run_call(call));
        task.abort_on_drop().await.expect("the trace threads never stop, and a panic aborts the process")
    }

    /// Returns whether the payments of any chain's wallets are late.
    pub fn has_late_payments(&self, now: tokio::time::Instant) -> bool {
        self.chains.read().values().any(|chain| chain.signing_window().is_limited(now))
    }

    /// Returns the number of held wallets and of unfinished payments, over all chains.
    pub fn count_wallets(&self) -> usize {
        let chains = self.chains.read();
        let counts = chains.values().map(|chain| chain.signing_window().count_wallets());
        counts.map(|(held_count, payment_count)| held_count + payment_count).sum()
    }

    /// Returns the result of [`Chain::get_view`], if the node hosts `chain_id`.
    pub fn find_view(self: &Arc<Self>, chain_id: ChainId) -> Option<Result<View>> {
        Some(self.find_chain(chain_id)?.get_view())
    }
}

struct ChainData {
    node: Arc<Node>,
    id: ChainId,
    queued_queries: Arc<Quota>,
    threads: ThreadPermits,
    subscriptions: Arc<Quota>,
    outcome_streams: Arc<Quota>,
    filters: Filters,
    block_cache: BlockCache,
    indexes: Arc<Indexes>,
    /// The channels to destinations that this node does not host, while calls wait for them.
    remote_channels: Mutex<BTreeMap<ChainId, Weak<RemoteChannel>>>,
    /// The newest items of `newHeads`, by block number.
    recent_headers: Mutex<BTreeMap<u64, Header>>,
    receipt_waiters: Waiters<Hash, ReceiptLocation>,
    /// Subscriptions to one message. They get a block number below which the message has taken no new step.
    message_waiters: Waiters<MessageId, u64>,
    /// Transactions that wait, outside the pool, for their sender to reach their nonce.
    nonce_waiters: Waiters<(Address, u64), ()>,
    acknowledgements: Acknowledgements,
    signing_window: SigningWindow,
    /// The newest block with receipts from before the node's start, if it may still lack confirmations.
    receipt_block_before_start: OnceCell<Option<u64>>,
}

/// One chain's endpoint. It implements both RPC namespaces.
#[derive(Clone)]
pub struct Chain(Arc<ChainData>);

impl Chain {
    fn new(node: Arc<Node>, id: ChainId) -> Self {
        let (config, rollup) = (&node.config, node.rollup.clone());
        let is_released = move |hash: &Hash| rollup.get_chain(id).is_some_and(|handle| handle.pool().is_released(hash));
        Self(Arc::new(ChainData {
            id,
            queued_queries: Quota::new(Resource::Queries, config.max_queued_queries as usize),
            threads: ThreadPermits::for_chain(config),
            subscriptions: Quota::new(Resource::Subscriptions, config.max_subscriptions_per_chain as usize),
            outcome_streams: Quota::new(Resource::OutcomeStreams, config.max_outcome_streams_per_chain as usize),
            filters: Filters::new(config.max_filters_per_chain),
            block_cache: BlockCache::default(),
            indexes: Arc::default(),
            remote_channels: Mutex::default(),
            recent_headers: Mutex::default(),
            receipt_waiters: Waiters::default(),
            message_waiters: Waiters::default(),
            nonce_waiters: Waiters::default(),
            acknowledgements: Acknowledgements::default(),
            signing_window: SigningWindow::new(
                node.rollup.genesis().parameters.finality_wait(),
                Box::new(is_released),
                node.payment_count.clone(),
            ),
            receipt_block_before_start: OnceCell::new(),
            node,
        }))
    }

    pub fn id(&self) -> ChainId {
        self.0.id
    }

    pub fn node(&self) -> &Arc<Node> {
        &self.0.node
    }

    pub fn config(&self) -> &Config {
        &self.0.node.config
    }

    pub fn filters(&self) -> &Filters {
        &self.0.filters
    }

    pub fn block_cache(&self) -> &BlockCache {
        &self.0.block_cache
    }

    pub fn recent_headers(&self) -> &Mutex<BTreeMap<u64, Header>> {
        &self.0.recent_headers
    }

    pub fn receipt_waiters(&self) -> &Waiters<Hash, ReceiptLocation> {
        &self.0.receipt_waiters
    }

    pub fn message_waiters(&self) -> &Waiters<MessageId, u64> {
        &self.0.message_waiters
    }

    pub fn nonce_waiters(&self) -> &Waiters<(Address, u64), ()> {
        &self.0.nonce_waiters
    }

    pub fn acknowledgements(&self) -> &Acknowledgements {
        &self.0.acknowledgements
    }

    pub fn signing_window(&self) -> &SigningWindow {
        &self.0.signing_window
    }

    pub fn receipt_block_before_start(&self) -> &OnceCell<Option<u64>> {
        &self.0.receipt_block_before_start
    }

    pub fn get_handle(&self) -> Result<ChainHandle> {
        self.node().get_chain_handle(self.id())
    }

    pub fn indexes(&self) -> &Indexes {
        &self.0.indexes
    }

    pub fn remote_channels(&self) -> &Mutex<BTreeMap<ChainId, Weak<RemoteChannel>>> {
        &self.0.remote_channels
    }

    /// Returns the newest finalized view, unless the node is not ready to answer for the chain.
    pub fn get_view(&self) -> Result<View> {
        let handle = self.get_handle()?;
        Ok(View {
            node: self.node().clone(),
            state: handle.get_finalized_state()?,
            history: HistoryReader::new(handle.get_history()?.clone()),
            indexes: self.0.indexes.clone(),
            handle,
            allows_blocking: true,
            speculative_blocks: Default::default(),
        })
    }

    /// Drops idle filters and old index entries, which can take milliseconds.
    pub fn remove_expired_entries(&self) {
        self.expire_filters();
        self.0.signing_window.remove_expired(Instant::now().into());
        let (labels, (held_count, payment_count)) =
            ([("chain", self.id().to_string())], self.0.signing_window.count_wallets());
        metrics::gauge!("interlane_rpc_held_wallets", &labels).set(held_count as f64);
        metrics::gauge!("interlane_rpc_unfinished_payments", &labels).set(payment_count as f64);
        let expired = self.0.indexes.recent.write().take_expired(Instant::now());
        drop(expired);
    }

    pub fn reserve_subscription(&self) -> Result<Permit> {
        Caller::get_current().acquire_permit(&self.0.subscriptions)
    }

    pub fn reserve_outcome_stream(&self) -> Result<Permit> {
        Caller::get_current().acquire_permit(&self.0.outcome_streams)
    }

    pub fn reserve_query(&self) -> Result<Permit> {
        match Caller::find_current() {
            Some(caller) => caller.acquire_permit(&self.0.queued_queries),
            None => self.0.queued_queries.acquire_permit(&self.node().peer_usage),
        }
    }

    pub fn reserve_waiting_call(&self) -> Result<Permit> {
        Caller::get_current().acquire_permit(&self.node().waiting_calls)
    }

    /// Runs `job` on a query thread with the newest view, unless too many queries are waiting.
    pub async fn query<T: Send + 'static>(&self, job: impl FnOnce(&View) -> Result<T> + Send + 'static) -> Result<T> {
        let _permit = self.reserve_query()?;
        let chain = self.clone();
        self.run_job(JobClass::Query, move || job(&chain.get_view()?)).await
    }

    /// Runs the short `job` at once, which costs less than a thread switch, and again as a query if it needs the disk.
    pub async fn query_in_memory<T: Send + 'static>(
        &self,
        job: impl Fn(&View) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        match self.run_without_blocking(&job) {
            Some(result) => result,
            None => Box::pin(self.query(job)).await,
        }
    }

    /// Like [`Self::query_in_memory`], for a call that holds a permit to wait. If `max_queued_queries` could refuse
    /// it, all waiting calls would retry at once.
    pub async fn query_while_waiting<T: Send + 'static>(
        &self,
        job: impl Fn(&View) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if let Some(result) = self.run_without_blocking(&job) {
            return result;
        }
        let chain = self.clone();
        Box::pin(self.run_job(JobClass::Query, move || job(&chain.get_view()?))).await
    }

    /// Returns `None` if `job` needs the disk.
    fn run_without_blocking<T>(&self, job: &impl Fn(&View) -> Result<T>) -> Option<Result<T>> {
        let result = self.get_view().and_then(|view| job(&View { allows_blocking: false, ..view }));
        (!result.as_ref().is_err_and(RpcError::requires_blocking)).then_some(result)
    }

    /// Runs `job` once a thread of `class` is free. The caller bounds the number of waiting jobs.
    pub async fn run_job<T: Send + 'static>(
        &self,
        class: JobClass,
        job: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let client = Caller::find_current()
            .map(|caller| (caller.client.clone(), caller.client.get_thread_permits(self.id(), self.config())));
        let chain = self.clone();
        let lease = async move { acquire_thread(class, client, [&chain.0.threads, &chain.node().threads]).await };
        // The job holds the lease, because it runs on after its client disconnects.
        if class == JobClass::OutcomeStream {
            let lease = lease.await?;
            return self.node().runtime.run_blocking(move || lease.run_job(job)).await;
        }
        let runtime = match class {
            JobClass::Trace => &self.node().trace_runtime,
            JobClass::Estimate => &self.node().estimate_runtime,
            _ => &self.node().query_runtime,
        };
        let task = runtime.spawn(async move { lease.await?.run_job(job) });
        task.abort_on_drop().await.expect("the query threads never stop, and a panic aborts the process")
    }

    /// Waits until block `number` is finalized, and returns the newest finalized number.
    pub async fn wait_for_block(&self, number: u64) -> Result<u64> {
        let mut finalized = self.get_handle()?.subscribe_finalized();
        let result = finalized.wait_for(|&newest| newest >= number).await.map(|newest| *newest);
        result.map_err(|_| RpcError::new(ErrorCode::NotReady, format!("this node no longer hosts chain {}", self.id())))
    }
}
