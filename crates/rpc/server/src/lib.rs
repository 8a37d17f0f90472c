//! The JSON-RPC listener. It serves all chains of a node over HTTP and WebSocket, and the URL's path selects one.
//!
//! jsonrpsee provides the methods' table and their subscriptions. The transports and the envelope are in this crate,
//! so that every message has an owner from its first byte to its answer (`journal/decisions/rpc-isolation.md`).

mod acceptor;
mod arity;
mod batch;
mod connection;
mod connection_table;
mod frames;
mod http;
mod message;
mod parameters;
mod plain_http;
mod proxy;
mod refusal;
mod response;
mod response_budget;
mod router;
mod session;
#[cfg(test)]
mod test_memory;
mod threads;
mod websocket;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use hyper::header::{CONNECTION, HeaderValue, ORIGIN};
use hyper::server::conn::http1;
use hyper::{Method, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use interlane_mempool::TransactionLog;
use interlane_rollup::RollupHandle;
pub use interlane_rpc_methods::Config;
use interlane_rpc_methods::chain::{Chain, Node};
use interlane_rpc_methods::clients::Clients;
use interlane_rpc_methods::error::RpcError;
use interlane_rpc_methods::eth::FilterFiles;
use interlane_rpc_methods::memory::ConnectionMemory;
use interlane_rpc_methods::quota::{Quota, RESERVE_DIVISOR, Resource, Usage};
use interlane_runtime::{Directory, Listener, Runtime};
use jsonrpsee::core::server::ConnectionId;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use tower::{Layer, ServiceExt, service_fn};
use tower_http::cors::CorsLayer;

use self::connection::Connection;
use self::connection_table::{ConnectionPermit, ConnectionTable};
use self::http::{HttpRequest, HttpResponse};
use self::proxy::{FORWARDED_HEADER, TrustedProxies};
use self::refusal::{REFUSAL_TIMEOUT, refuse_request};
use self::router::Router;
use self::session::Peer;
use self::threads::{ConnectionThreads, OpenCall};

/// File descriptors that connections leave to the node's files, its peers and refused connections.
const RESERVED_DESCRIPTORS: u64 = 1_500;
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds a request's head, and what a connection reads ahead of the memory budget.
const MAX_READ_BUFFER_BYTES: usize = 64 << 10;
/// Connections over the limit that are being told so. Further ones are closed at once.
const MAX_REFUSED_CONNECTIONS: usize = 256;
/// A burst of connections has arrived if the listener's backlog has not been empty for this long.
const MIN_BACKLOG_DURATION: Duration = Duration::from_millis(10);
/// Connections over the limit are refused once the listener's backlog has not been empty for this long. That is well
/// within viem's timeout of 10 s, so a queued client gets the cause instead of a timeout.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(5);
/// A wallet has its connection before its first request is read, and until its receipt is written.
const WALLET_COUNT_LAG: Duration = Duration::from_secs(1);
const PERMIT_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// An exit waits this long for a client that reads its logs slowly.
const POLL_FINISH_TIMEOUT: Duration = Duration::from_secs(1);

/// A running server. It serves until the process ends.
#[derive(Clone, Debug)]
pub struct RpcHandle {
    /// The address that the server listens on.
    pub local_address: SocketAddr,
    exit_lock: Arc<tokio::sync::RwLock<()>>,
}

impl RpcHandle {
    /// Holds all further polls of filters, and waits briefly for the running ones, so that an exit repeats no logs.
    pub async fn finish_polls(&self) {
        // The request stays queued after the timeout, and so keeps holding the polls.
        let mut request = Box::pin(self.exit_lock.clone().write_owned());
        std::mem::forget((tokio::time::timeout(POLL_FINISH_TIMEOUT, &mut request).await, request));
    }
}

/// Starts to serve the chains of `rollup`, including those that it adds later. Needs a tokio runtime.
///
/// `directory` holds the acknowledged transactions that are not finalized, and the cursors of filters.
pub async fn start(
    runtime: Runtime,
    rollup: RollupHandle,
    directory: Directory,
    config: Config,
) -> io::Result<RpcHandle> {
    // The runtime's listener has a backlog for bursts of connections, where tokio's has 128.
    #[allow(irrefutable_let_patterns, reason = "the simulation feature adds a variant")]
    let Listener::Tcp(listener) = runtime.listen(&config.listen_address)? else {
        return Err(io::Error::other("the RPC server needs a TCP listener"));
    };
    let local_address = listener.local_addr()?;
    let filter_files = FilterFiles::new(directory.open_subdirectory("filters")?);
    let (log_runtime, mempool) = (runtime.clone(), rollup.mempool().clone());
    let open_log = move || TransactionLog::open(log_runtime, directory.open_subdirectory("transactions")?, mempool);
    let transaction_log = runtime.run_blocking(open_log).await?;
    let server = Arc::new(Server {
        cors: build_cors_layer(&config.cors_origins)?,
        proxies: TrustedProxies::parse(&config.trusted_proxies)
            .map_err(|cause| io::Error::new(io::ErrorKind::InvalidInput, cause))?,
        clients: Clients::default(),
        threads: ConnectionThreads::start(&config)?,
        connections: ConnectionTable::new(compute_connection_limit(&config)),
        filled_by_wallets_at: Mutex::default(),
        refused_connections: Arc::new(Semaphore::new(MAX_REFUSED_CONNECTIONS)),
        memory_budget: Quota::new(Resource::BufferedBytes, config.max_buffered_bytes),
        router: Router::new(Node::new(runtime.clone(), rollup, transaction_log, filter_files, config)?),
    });
    let handle = RpcHandle { local_address, exit_lock: server.router.node.exit_lock.clone() };
    interlane_rpc_methods::interlane::serve_outcome_proofs(&server.router.node);
    interlane_rpc_methods::eth::serve_simulations(&server.router.node);
    let (acceptor, mut index) = (server.clone(), 0);
    acceptor::start_acceptor(listener.into_std()?, move |stream, address, backlog_start| {
        acceptor.start_connection(stream, address, index, backlog_start.into());
        index += 1;
    })?;
    runtime.spawn(server.expire_entries());
    Ok(handle)
}

/// Returns `max_connections`, or fewer if those and their reserve could take the descriptors that the node needs.
fn compute_connection_limit(config: &Config) -> usize {
    let descriptor_limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX);
    let available = descriptor_limit.saturating_sub(RESERVED_DESCRIPTORS).max(descriptor_limit / 2) as usize;
    (config.max_connections.get() as usize).min(available / (RESERVE_DIVISOR + 1) * RESERVE_DIVISOR)
}

/// Makes `response` the last one of its connection, unless it starts a WebSocket.
fn request_close(mut response: HttpResponse) -> HttpResponse {
    if response.status() != StatusCode::SWITCHING_PROTOCOLS {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

fn build_cors_layer(origins: &[String]) -> io::Result<CorsLayer> {
    if origins.iter().any(|origin| origin == "*") {
        return Ok(CorsLayer::permissive());
    }
    let parse_origin = |origin: &String| {
        origin
            .parse()
            .map_err(|_| io::Error::new(io::ErrorKind::InvalidInput, format!("invalid CORS origin {origin:?}")))
    };
    Ok(CorsLayer::permissive().allow_origin(origins.iter().map(parse_origin).collect::<io::Result<Vec<_>>>()?))
}

/// Whose requests a connection carries, and where they run.
struct Route {
    peer: Peer,
    /// The peer's address, if it is a trusted proxy.
    proxy: Option<IpAddr>,
    thread_index: usize,
}

struct Server {
    router: Router,
    cors: CorsLayer,
    proxies: TrustedProxies,
    clients: Clients,
    threads: ConnectionThreads,
    connections: Arc<ConnectionTable>,
    /// When wallets were last seen to fill `connections`.
    filled_by_wallets_at: Mutex<Option<Instant>>,
    refused_connections: Arc<Semaphore>,
    memory_budget: Arc<Quota>,
}

impl Server {
    /// Counts `stream` before it is queued for its thread, so that the limits bound that queue too.
    fn start_connection(self: &Arc<Self>, stream: TcpStream, address: IpAddr, index: usize, backlog_start: Instant) {
        let client = self.clients.get_client(address, &self.router.node.config);
        let proxy = self.proxies.contains(address).then_some(address);
        // A proxy's connection counts for nobody until its first request names a client.
        let usage = if proxy.is_some() { Arc::default() } else { client.usage.clone() };
        let memory = ConnectionMemory::new(self.memory_budget.clone(), usage);
        let permit = self.wait_for_permit(&memory, backlog_start);
        let now = Instant::now();
        let has_backlog = || now > backlog_start + MIN_BACKLOG_DURATION || self.router.node.has_late_payments(now);
        let thread_index = self.threads.select_thread(index, has_backlog, now.into());
        let executor = &self.threads.executors[thread_index];
        match permit {
            Ok(permit) => {
                let peer = Peer { connection_id: ConnectionId::from(index), client, memory, permit: permit.into() };
                let (server, route) = (self.clone(), Route { peer, proxy, thread_index });
                executor.spawn(async move { server.serve_connection(stream, &route).await });
            }
            Err(error) => {
                metrics::counter!("interlane_rpc_refused_connections_total").increment(1);
                if let Ok(permit) = self.refused_connections.clone().try_acquire_owned() {
                    executor.spawn(self.clone().refuse_connection(stream, error, permit.into()));
                }
            }
        }
    }

    /// Counts the connection with `memory`. While wallets' payments fill the table, it blocks until one ends.
    ///
    /// Further wallets then wait in the listener's backlog, at no cost. A refused one would connect to every endpoint,
    /// for each of its requests and retries (`journal/decisions/wallet-recovery.md`). Payments behind a nonce gap do not
    /// count, because the missing nonce may be in that backlog.
    fn wait_for_permit(
        &self,
        memory: &Arc<ConnectionMemory>,
        backlog_start: Instant,
    ) -> Result<ConnectionPermit, RpcError> {
        loop {
            let now = Instant::now();
            if let Some(result) = self.connections.try_acquire_permit(memory, now) {
                return result;
            }
            if now > backlog_start + MAX_BACKLOG_DURATION || !self.is_filled_by_wallets(backlog_start, now) {
                return self.connections.acquire_permit(memory, now);
            }
            std::thread::sleep(PERMIT_POLL_INTERVAL);
        }
    }

    fn is_filled_by_wallets(&self, backlog_start: Instant, now: Instant) -> bool {
        let (node, mut filled_at) = (&self.router.node, self.filled_by_wallets_at.lock());
        if self.connections.is_filled_by(node.count_wallets()) {
            *filled_at = Some(now);
        }
        filled_at.is_some_and(|time| now < time + WALLET_COUNT_LAG)
            || (now < backlog_start + WALLET_COUNT_LAG && node.has_late_payments(now))
    }

    async fn serve_connection(&self, stream: TcpStream, route: &Route) {
        let (config, Peer { memory, permit, .. }) = (&self.router.node.config, &route.peer);
        let served = std::pin::pin!(async {
            let stream = tokio::net::TcpStream::from_std(stream)?;
            let mut connection = Connection::new(stream, config, memory.clone(), permit.clone());
            let Some(unserved) = self.serve_plain_requests(route, &mut connection).await? else { return Ok(()) };
            connection.rewind(unserved);
            Box::pin(self.serve_with_hyper(route, connection)).await.map_err(io::Error::other)
        });
        if let Some(Err(error)) = permit.eviction.run_until_cancelled(served).await
            && error.kind() != io::ErrorKind::UnexpectedEof
        {
            tracing::debug!(%error, "an RPC connection failed");
        }
    }

    async fn serve_with_hyper(
        &self,
        route: &Route,
        connection: Connection<tokio::net::TcpStream>,
    ) -> hyper::Result<()> {
        let service = hyper::service::service_fn(|request| self.start_request(route, request));
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(Duration::from_millis(self.router.node.config.idle_timeout_ms.get()))
            .max_buf_size(MAX_READ_BUFFER_BYTES)
            .serve_connection(TokioIo::new(connection), service)
            .with_upgrades()
            .await
    }

    /// Only a browser sends an origin, and only a browser reads the headers of CORS.
    fn start_request<'a>(
        &'a self,
        route: &'a Route,
        request: HttpRequest,
    ) -> BoxFuture<'a, Result<HttpResponse, Infallible>> {
        if request.method() == Method::POST && !request.headers().contains_key(ORIGIN) {
            return Box::pin(self.handle_request(route, request));
        }
        Box::pin(self.cors.layer(service_fn(move |request| self.handle_request(route, request))).oneshot(request))
    }

    async fn handle_request(&self, route: &Route, request: HttpRequest) -> Result<HttpResponse, Infallible> {
        let (_call, values) = (OpenCall::start(), request.headers().get_all(FORWARDED_HEADER));
        let peer = match self.identify_peer(route, values.iter().map(HeaderValue::as_bytes)) {
            Ok(peer) => peer,
            Err(error) => {
                return Ok(request_close(refuse_request(request, StatusCode::SERVICE_UNAVAILABLE, error.0, ()).await));
            }
        };
        let usage = peer.client.usage.clone();
        let response = self.router.route_request(peer, request, &self.threads).await;
        Ok(if self.should_close(route, &usage, Instant::now()) { request_close(response) } else { response })
    }

    /// Returns the peer of one request. A proxy's connection then counts for the client in `forwarded_values`.
    fn identify_peer<'a>(
        &self,
        route: &Route,
        forwarded_values: impl DoubleEndedIterator<Item = &'a [u8]>,
    ) -> Result<Peer, RpcError> {
        let mut peer = route.peer.clone();
        if let Some(proxy) = route.proxy {
            let address = self.proxies.find_client(proxy, forwarded_values);
            peer.client = self.clients.get_client(address, &self.router.node.config);
            peer.memory.set_client_usage(peer.client.usage.clone());
            peer.permit.transfer(&peer.client.usage, Instant::now())?;
        }
        Ok(peer)
    }

    /// Returns whether the response that is ready now should be the last one of its connection.
    fn should_close(&self, route: &Route, usage: &Usage, now: Instant) -> bool {
        !route.peer.memory.has_open_payment()
            && (self.threads.record_request(route.thread_index, now.into())
                || self.connections.is_short_of_permits(usage))
    }

    /// Answers the first request of `stream` with `error`.
    async fn refuse_connection(self: Arc<Self>, stream: TcpStream, error: RpcError, permit: Arc<OwnedSemaphorePermit>) {
        let Ok(stream) = tokio::net::TcpStream::from_std(stream) else { return };
        let service = service_fn(|request| {
            let response = refuse_request(request, StatusCode::SERVICE_UNAVAILABLE, error.0.clone(), permit.clone());
            async { Ok::<_, Infallible>(request_close(response.await)) }
        });
        let served = http1::Builder::new()
            .max_buf_size(MAX_READ_BUFFER_BYTES)
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(self.cors.layer(service)))
            .with_upgrades();
        tokio::time::timeout(REFUSAL_TIMEOUT, served).await.ok();
    }

    async fn expire_entries(self: Arc<Self>) {
        loop {
            self.router.node.runtime.sleep(EXPIRY_INTERVAL).await;
            let server = self.clone();
            let remove_expired = move || {
                server.router.node.list_chains().iter().for_each(Chain::remove_expired_entries);
                let handles = server.router.node.rollup.list_chains().into_iter();
                let numbers =
                    BTreeMap::from_iter(handles.map(|chain| (chain.id(), *chain.subscribe_finalized().borrow())));
                server.clients.remove_idle_clients(|id| numbers.get(&id).copied().unwrap_or(0), Instant::now());
            };
            self.router.node.runtime.run_blocking(remove_expired).await;
        }
    }
}
