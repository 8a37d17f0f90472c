//! Threads for queries, which yield the processor to execution and admission when the machine is saturated.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use interlane_rpc_types::ErrorCode;
use interlane_runtime::Runtime;
use tokio::runtime::Builder;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

use crate::Config;
use crate::clients::Client;
use crate::error::{Result, RpcError};

/// A heavy client's query is refused if it gets no thread for this long. viem gives up a request after 10 seconds.
const HEAVY_QUERY_TIMEOUT: Duration = Duration::from_secs(5);
/// A third of the main thread's share. Queries briefly hold locks that execution needs, so they must not starve.
const NICE_INCREMENT: i32 = 5;
/// The lowest that execution has. At the queries' priority, a flood of traces slowed a busy rollup (`journal/decisions/tracing.md`).
const TRACE_NICE_INCREMENT: i32 = 9;

/// The kinds of work that have threads of their own, so that an excess of one does not delay the others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum JobClass {
    Query,
    /// What a query becomes while its client exceeds its share of thread time.
    HeavyQuery,
    /// Traces, simulations and calls on old state, whose first request can already take a second.
    Trace,
    /// Subscriptions whose items are expensive to build.
    BulkStream,
    /// Subscriptions that report outcomes. They run at the normal priority.
    OutcomeStream,
    /// Gas estimates of clients within their share, also at the normal priority. A busy sender's later nonces wait for each.
    Estimate,
}

/// By [`JobClass`].
pub struct ThreadPermits([Arc<Semaphore>; 6]);

impl ThreadPermits {
    fn new(query_count: usize, other_count: usize) -> Self {
        Self(
            [query_count, other_count, other_count, other_count, other_count, 2 * query_count]
                .map(|count| Arc::new(Semaphore::new(count))),
        )
    }

    pub fn for_node(config: &Config) -> Self {
        Self::new(config.query_threads.get(), config.query_threads.get())
    }

    pub fn for_chain(config: &Config) -> Self {
        let thread_count = config.query_threads.get().div_ceil(2);
        Self::new(thread_count, thread_count)
    }

    /// A query's cost is unknown until it ends, so one client leaves half of a chain's query threads to the others.
    pub fn for_client(config: &Config) -> Self {
        let thread_count = config.query_threads.get().div_ceil(2);
        Self::new(thread_count.div_ceil(2), thread_count)
    }

    async fn acquire_permit(&self, class: JobClass) -> OwnedSemaphorePermit {
        self.0[class as usize].clone().acquire_owned().await.expect("the semaphore is never closed")
    }
}

/// The right to run one job.
pub(crate) struct ThreadLease {
    _permits: Vec<OwnedSemaphorePermit>,
    /// The client that the job's time counts for.
    client: Option<Arc<Client>>,
}

impl ThreadLease {
    pub fn run_job<T>(self, job: impl FnOnce() -> T) -> T {
        let (start, result) = (Instant::now(), job());
        if let Some(client) = &self.client {
            client.budget.record_job(start, Instant::now());
        }
        result
    }
}

/// Waits for a permit of the client, if the job has one, and then for one of each of `shared`.
pub(crate) async fn acquire_thread(
    class: JobClass,
    client: Option<(Arc<Client>, Arc<ThreadPermits>)>,
    shared: [&ThreadPermits; 2],
) -> Result<ThreadLease> {
    let acquire_shared = |class, client_permit: Option<OwnedSemaphorePermit>, client| async move {
        let mut permits = Vec::from_iter(client_permit);
        for threads in shared {
            permits.push(threads.acquire_permit(class).await);
        }
        ThreadLease { _permits: permits, client }
    };
    let Some((client, threads)) = client else { return Ok(acquire_shared(class, None, None).await) };
    let permit = threads.acquire_permit(class).await;
    let is_charged = matches!(class, JobClass::Query | JobClass::Estimate);
    if !is_charged || !client.budget.is_heavy(Instant::now()) {
        return Ok(acquire_shared(class, Some(permit), is_charged.then_some(client)).await);
    }
    drop(permit);
    let acquire_heavy = async {
        let permit = threads.acquire_permit(JobClass::HeavyQuery).await;
        acquire_shared(JobClass::HeavyQuery, Some(permit), Some(client)).await
    };
    timeout(HEAVY_QUERY_TIMEOUT, acquire_heavy).await.map_err(|_| {
        let message = "rate limit exceeded, retry later: the queries of this address exceed its share of thread time";
        RpcError::new(ErrorCode::Overloaded, message)
    })
}

/// Starts the low-priority threads, whose tasks wait for a [`ThreadLease`] and then block their thread with its job.
///
/// The thread that releases a lease thus starts the next job itself. If the lease passed through a connection's task, a
/// chain could run only two jobs for each turn of that task's thread (`journal/decisions/wallet-requests.md`).
pub(crate) fn start_query_threads(config: &Config) -> io::Result<Runtime> {
    // Three classes run here.
    start_threads("query", 3 * config.query_threads.get(), NICE_INCREMENT)
}

/// Like [`start_query_threads`], for [`JobClass::Trace`].
pub(crate) fn start_trace_threads(config: &Config) -> io::Result<Runtime> {
    start_threads("trace", config.query_threads.get(), TRACE_NICE_INCREMENT)
}

/// Like [`start_query_threads`], for [`JobClass::Estimate`] and for those of its jobs whose client has since become heavy.
pub(crate) fn start_estimate_threads(config: &Config) -> io::Result<Runtime> {
    start_threads("estimate", 3 * config.query_threads.get(), 0)
}

fn start_threads(name: &str, lease_count: usize, nice_increment: i32) -> io::Result<Runtime> {
    // One thread is always free for waiting tasks.
    let executor = Builder::new_multi_thread()
        .worker_threads(lease_count + 1)
        .thread_name(name)
        .on_thread_start(move || interlane_runtime::add_thread_niceness(nice_increment))
        .enable_time()
        .build()?;
    let _guard = Box::leak(Box::new(executor)).enter();
    Ok(Runtime::without_storage())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::clients::Clients;

    #[tokio::test]
    async fn heavy_clients_leave_the_query_threads_to_the_others() {
        let (config, clients) = (Config::default(), Clients::default());
        let (chain_threads, node_threads) = (ThreadPermits::for_chain(&config), ThreadPermits::for_node(&config));
        let get_client = |index: u8| clients.get_client([192, 0, 2, index].into(), &config);
        let acquire_for = |index| {
            let client = (get_client(index), get_client(index).get_thread_permits(1.into(), &config));
            acquire_thread(JobClass::Query, Some(client), [&chain_threads, &node_threads])
        };
        let start = Instant::now();
        (0..3).for_each(|index| get_client(index).budget.record_job(start, start + Duration::from_secs(3600)));
        let leases = [0, 1, 2, 3, 3, 4].map(|index| acquire_for(index).now_or_never());
        assert_eq!(leases.each_ref().map(Option::is_some), [true, true, false, true, false, true]);
        assert!(acquire_for(2).await.err().unwrap().to_string().contains("share of thread time"));
    }

    #[tokio::test]
    async fn lowers_the_priority_of_the_job_only() {
        let get_nice_value = || rustix::process::getpriority_process(None).unwrap();
        let initial = get_nice_value();
        let job = start_query_threads(&Config::default()).unwrap().spawn(async move { get_nice_value() });
        assert_eq!(job.await, Ok((initial + 5).min(19)));
        let job = start_trace_threads(&Config::default()).unwrap().spawn(async move { get_nice_value() });
        assert_eq!(job.await, Ok((initial + 9).min(19)));
        assert_eq!(get_nice_value(), initial);
    }
}
