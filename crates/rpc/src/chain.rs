//! The server's access to the rollup node, and the limits that keep one chain's queries from starving the others.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_rpc_types_eth::Header;
use interlane_api::{BaseProgress, ErrorCode};
use interlane_execution::ChainState;
use interlane_primitives::{Address, Bytes, ChainId, Hash, Registry};
use interlane_rollup::{ChainHandle, RollupHandle};
use interlane_runtime::Runtime;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::Config;
use crate::error::{Result, RpcError};
use crate::eth::Filters;
use crate::query_pool::run_with_low_priority;
use crate::view::{HistoryReader, Indexes, View};

/// The kinds of work that have threads of their own, so that an excess of one does not delay the others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum JobClass {
    Query,
    /// Subscriptions whose items are expensive to build.
    BulkStream,
    /// Subscriptions that report outcomes. They alone run at the normal priority.
    OutcomeStream,
}

/// By [`JobClass`].
type ThreadPermits = [Arc<Semaphore>; 3];

fn create_thread_permits(thread_count: usize) -> ThreadPermits {
    std::array::from_fn(|_| Arc::new(Semaphore::new(thread_count)))
}

/// What all chains of the server share.
pub(crate) struct Node {
    pub runtime: Runtime,
    pub rollup: RollupHandle,
    pub config: Config,
    indexes: Mutex<BTreeMap<ChainId, Arc<Indexes>>>,
    threads: ThreadPermits,
}

impl Node {
    pub fn new(runtime: Runtime, rollup: RollupHandle, config: Config) -> Self {
        Self {
            runtime,
            rollup,
            threads: create_thread_permits(config.query_threads.get()),
            config,
            indexes: Mutex::default(),
        }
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

    /// Returns the newest finalized view of `chain_id`, unless the node is not ready to answer for it.
    pub fn get_view(self: &Arc<Self>, chain_id: ChainId) -> Result<View> {
        let handle = self.get_chain_handle(chain_id)?;
        Ok(View {
            node: self.clone(),
            state: handle.get_finalized_state()?,
            history: HistoryReader::new(handle.get_history()?.clone()),
            indexes: self.indexes.lock().entry(chain_id).or_default().clone(),
            handle,
        })
    }
}

struct ChainData {
    node: Arc<Node>,
    id: ChainId,
    queued_queries: Semaphore,
    threads: ThreadPermits,
    subscriptions: Arc<Semaphore>,
    outcome_streams: Semaphore,
    filters: Filters,
    /// The newest items of `newHeads`, by block number.
    recent_headers: Mutex<BTreeMap<u64, Header>>,
    /// States that were served as `latest`, oldest first, each with the time at which it last was.
    retained_states: Mutex<VecDeque<(Instant, ChainState)>>,
}

/// One chain's endpoint. It implements both RPC namespaces.
#[derive(Clone)]
pub(crate) struct Chain(Arc<ChainData>);

impl Chain {
    pub fn new(node: Arc<Node>, id: ChainId) -> Self {
        Self(Arc::new(ChainData {
            id,
            queued_queries: Semaphore::new(node.config.max_queued_queries as usize),
            threads: create_thread_permits(node.config.query_threads.get().div_ceil(2)),
            subscriptions: Arc::new(Semaphore::new(node.config.max_subscriptions_per_chain as usize)),
            outcome_streams: Semaphore::new(node.config.max_outcome_streams_per_chain as usize),
            filters: Filters::default(),
            recent_headers: Mutex::default(),
            retained_states: Mutex::default(),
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

    pub fn recent_headers(&self) -> &Mutex<BTreeMap<u64, Header>> {
        &self.0.recent_headers
    }

    pub fn get_handle(&self) -> Result<ChainHandle> {
        self.node().get_chain_handle(self.id())
    }

    pub fn get_view(&self) -> Result<View> {
        self.node().get_view(self.id())
    }

    /// Returns the newest view, and keeps its state for clients that come back with its block number.
    pub fn get_retained_view(&self) -> Result<View> {
        let view = self.get_view()?;
        let mut states = self.0.retained_states.lock();
        match states.binary_search_by_key(&view.number(), |(_, state)| state.header().number) {
            Ok(position) => states[position].0 = Instant::now(),
            Err(position) => states.insert(position, (Instant::now(), view.state.clone())),
        }
        Ok(view)
    }

    pub fn find_retained_state(&self, number: u64) -> Option<ChainState> {
        let states = self.0.retained_states.lock();
        let position = states.binary_search_by_key(&number, |(_, state)| state.header().number).ok()?;
        Some(states[position].1.clone())
    }

    /// Drops idle filters and old states.
    pub fn remove_expired_entries(&self) {
        self.0.filters.remove_expired();
        let retention = Duration::from_millis(self.config().state_retention_ms);
        // Each state is dropped outside the lock.
        let pop_expired = || self.0.retained_states.lock().pop_front_if(|(time, _)| time.elapsed() > retention);
        while pop_expired().is_some() {}
    }

    pub fn reserve_subscription(&self) -> Result<OwnedSemaphorePermit> {
        self.0.subscriptions.clone().try_acquire_owned().map_err(|_| {
            let limit = self.config().max_subscriptions_per_chain;
            RpcError::new(ErrorCode::Overloaded, format!("the chain already has {limit} subscriptions"))
        })
    }

    pub fn reserve_outcome_stream(&self) -> Result<SemaphorePermit<'_>> {
        self.0.outcome_streams.try_acquire().map_err(|_| {
            let limit = self.config().max_outcome_streams_per_chain;
            RpcError::new(ErrorCode::Overloaded, format!("the chain already has {limit} streams of all transactions"))
        })
    }

    pub fn reserve_query(&self) -> Result<SemaphorePermit<'_>> {
        self.0.queued_queries.try_acquire().map_err(|_| {
            let limit = self.config().max_queued_queries;
            RpcError::new(ErrorCode::Overloaded, format!("overloaded, retry later: {limit} queries are waiting"))
        })
    }

    /// Runs `job` on a query thread with the newest view, unless too many queries are waiting.
    pub async fn query<T: Send + 'static>(&self, job: impl FnOnce(&View) -> Result<T> + Send + 'static) -> Result<T> {
        let _permit = self.reserve_query()?;
        let chain = self.clone();
        self.run_job(JobClass::Query, move || job(&chain.get_view()?)).await
    }

    /// Runs `job` once a thread of `class` is free. The caller bounds the number of waiting jobs.
    pub async fn run_job<T: Send + 'static>(&self, class: JobClass, job: impl FnOnce() -> T + Send + 'static) -> T {
        let acquire_permit = |permits: &ThreadPermits| permits[class as usize].clone().acquire_owned();
        let permits = (acquire_permit(&self.0.threads).await, acquire_permit(&self.node().threads).await);
        // The job holds the permits, because it runs on after its client disconnects.
        let job = move || {
            let _permits = permits;
            job()
        };
        match class {
            JobClass::OutcomeStream => self.node().runtime.run_blocking(job).await,
            JobClass::Query | JobClass::BulkStream => run_with_low_priority(job).await,
        }
    }

    /// Waits until block `number` is finalized, and returns the newest finalized number.
    pub async fn wait_for_block(&self, number: u64) -> Result<u64> {
        let mut finalized = self.get_handle()?.subscribe_finalized();
        let result = finalized.wait_for(|&newest| newest >= number).await.map(|newest| *newest);
        result.map_err(|_| RpcError::new(ErrorCode::NotReady, format!("this node no longer hosts chain {}", self.id())))
    }

    /// Returns one result for each of `transactions`, once they are executed speculatively.
    ///
    /// A sender of batches has many nonces in flight. If an answered one were lost with this node, all later ones would
    /// wait for the sender's timeout (`journal/catching-up-under-load.md`).
    pub async fn submit_batch(&self, transactions: Vec<Bytes>) -> Vec<Result<Hash>> {
        match self.get_handle() {
            Ok(handle) => {
                let mut results = handle.submit_transactions(transactions).await;
                handle.wait_for_execution(&mut results).await;
                results.into_iter().map(|result| Ok(result?)).collect()
            }
            Err(error) => transactions.iter().map(|_| Err(error.0.clone().into())).collect(),
        }
    }
}
