//! The JSON-RPC listener. It serves all chains of a node over HTTP and WebSocket, and the URL's path selects one.
//!
//! jsonrpsee provides the methods' table and their subscriptions. The transports and the envelope are in this crate,
//! so that every message has an owner from its first byte to its answer (`journal/decisions/rpc-isolation.md`).

mod answer;
mod batch;
mod connection;
mod connection_table;
mod frames;
mod http;
mod message;
mod parameters;
mod proxy;
mod refusal;
mod router;
mod session;
#[cfg(test)]
mod test_memory;
mod threads;
mod websocket;

use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use hyper::StatusCode;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1;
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
use interlane_rpc_methods::quota::{Quota, RESERVE_DIVISOR, Resource};
use interlane_runtime::{Directory, Listener, Runtime, record_batched_event};
use jsonrpsee::core::server::ConnectionId;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use tower::{Layer, service_fn};
use tower_http::cors::CorsLayer;

use self::connection::Connection;
use self::connection_table::{ConnectionPermit, ConnectionTable};
use self::http::{HttpRequest, HttpResponse};
use self::proxy::TrustedProxies;
use self::refusal::{REFUSAL_TIMEOUT, refuse_request};
use self::router::Router;
use self::session::Peer;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// File descriptors that connections leave to the node's files, its peers and refused connections.
const RESERVED_DESCRIPTORS: u64 = 1_500;
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds a request's head, and what a connection reads ahead of the memory budget.
const MAX_READ_BUFFER_BYTES: usize = 64 << 10;
/// Otherwise a socket is writable only once a third of its buffer of megabytes is free, and a slow reader times out.
const MAX_UNSENT_SOCKET_BYTES: u32 = 64 << 10;
/// Connections over the limit that are being told so. Further ones are closed at once.
const MAX_REFUSED_CONNECTIONS: usize = 256;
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
        connections: ConnectionTable::new(compute_connection_limit(&config)),
        refused_connections: Arc::new(Semaphore::new(MAX_REFUSED_CONNECTIONS)),
        memory_budget: Quota::new(Resource::BufferedBytes, config.max_buffered_bytes),
        router: Router::new(Node::new(runtime.clone(), rollup, transaction_log, filter_files, config)?),
    });
    let handle = RpcHandle { local_address, exit_lock: server.router.node.exit_lock.clone() };
    interlane_rpc_methods::interlane::serve_outcome_proofs(&server.router.node);
    let executors = threads::start_connection_threads(&server.router.node.config)?;
    // On a shared thread it would wait behind every request, and the backlog would overflow.
    let accept_executor = threads::start_thread("accept")?;
    let listener = {
        let (listener, _guard) = (listener.into_std()?, accept_executor.enter());
        TcpListener::from_std(listener)?
    };
    accept_executor.spawn(server.clone().accept_connections(listener, executors));
    runtime.spawn(server.expire_entries());
    Ok(handle)
}

/// Returns `max_connections`, or fewer if those and their reserve could take the descriptors that the node needs.
fn compute_connection_limit(config: &Config) -> usize {
    let descriptor_limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX);
    let available = descriptor_limit.saturating_sub(RESERVED_DESCRIPTORS).max(descriptor_limit / 2) as usize;
    (config.max_connections.get() as usize).min(available / (RESERVE_DIVISOR + 1) * RESERVE_DIVISOR)
}

/// Adds `stream` to the current thread's poller.
fn register_stream(stream: TcpStream) -> io::Result<tokio::net::TcpStream> {
    // Only latency depends on it.
    stream.set_nodelay(true).ok();
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_SOCKET_BYTES)?;
    tokio::net::TcpStream::from_std(stream)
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

struct Server {
    router: Router,
    cors: CorsLayer,
    proxies: TrustedProxies,
    clients: Clients,
    connections: Arc<ConnectionTable>,
    refused_connections: Arc<Semaphore>,
    memory_budget: Arc<Quota>,
}

impl Server {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener, executors: Vec<Handle>) {
        for (index, executor) in executors.iter().cycle().enumerate() {
            match listener.accept().await.and_then(|(stream, address)| Ok((stream.into_std()?, address))) {
                Ok((stream, address)) => self.clone().start_connection(executor, stream, address.ip(), index.into()),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an RPC connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
            record_batched_event();
        }
    }

    /// Counts `stream` before it is queued for `executor`, so that the limits bound that queue too.
    fn start_connection(
        self: Arc<Self>,
        executor: &Handle,
        stream: TcpStream,
        address: IpAddr,
        connection_id: ConnectionId,
    ) {
        let client = self.clients.get_client(address, &self.router.node.config);
        let proxy = self.proxies.contains(address).then_some(address);
        // A proxy's connection counts for nobody until its first request names a client.
        let usage = if proxy.is_some() { Arc::default() } else { client.usage.clone() };
        match self.connections.acquire_permit(&usage) {
            Ok(permit) => {
                let (memory, eviction) =
                    (ConnectionMemory::new(self.memory_budget.clone(), usage), permit.eviction.clone());
                let peer = Peer { connection_id, client, memory, eviction };
                // The future is large, and `spawn` would copy it several times.
                executor.spawn(Box::pin(self.serve_connection(stream, peer, proxy, permit)));
            }
            Err(error) => {
                metrics::counter!("interlane_rpc_refused_connections_total").increment(1);
                if let Ok(permit) = self.refused_connections.clone().try_acquire_owned() {
                    executor.spawn(self.refuse_connection(stream, error, permit.into()));
                }
            }
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        stream: TcpStream,
        peer: Peer,
        proxy: Option<IpAddr>,
        permit: ConnectionPermit,
    ) {
        let (config, permit) = (&self.router.node.config, Arc::new(Mutex::new(permit)));
        let Ok(stream) = register_stream(stream) else { return };
        let connection = TokioIo::new(Connection::new(stream, config, peer.memory.clone(), permit.clone()));
        let service = service_fn(|request| Box::pin(self.answer_request(peer.clone(), proxy, &permit, request)));
        let served = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(Duration::from_millis(config.idle_timeout_ms.get()))
            .max_buf_size(MAX_READ_BUFFER_BYTES)
            .serve_connection(connection, TowerToHyperService::new(self.cors.layer(service)))
            .with_upgrades();
        if let Some(Err(error)) = peer.eviction.run_until_cancelled(served).await {
            tracing::debug!(%error, "an RPC connection failed");
        }
    }

    async fn answer_request(
        &self,
        mut peer: Peer,
        proxy: Option<IpAddr>,
        permit: &Mutex<ConnectionPermit>,
        request: HttpRequest,
    ) -> Result<HttpResponse, Infallible> {
        record_batched_event();
        let transfer = proxy.map_or(Ok(()), |proxy| {
            peer.client =
                self.clients.get_client(self.proxies.find_client(proxy, request.headers()), &self.router.node.config);
            peer.memory.set_client_usage(peer.client.usage.clone());
            permit.lock().transfer(&peer.client.usage)
        });
        let usage = peer.client.usage.clone();
        let response = match transfer {
            Ok(()) => self.router.route_request(peer, request).await,
            Err(error) => refuse_request(request, StatusCode::SERVICE_UNAVAILABLE, error.0, ()).await,
        };
        // At the limit, no connection stays open for a request that may never come.
        Ok(if self.connections.quota.is_nearly_exhausted(&usage) { request_close(response) } else { response })
    }

    /// Answers the first request of `stream` with `error`.
    async fn refuse_connection(self: Arc<Self>, stream: TcpStream, error: RpcError, permit: Arc<OwnedSemaphorePermit>) {
        let Ok(stream) = register_stream(stream) else { return };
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
                server.clients.remove_idle_clients(Instant::now());
            };
            self.router.node.runtime.run_blocking(remove_expired).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn a_blocked_socket_is_writable_after_a_short_read() {
        let (listener, socket) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), tokio::net::TcpSocket::new_v4().unwrap());
        socket.set_recv_buffer_size(128 << 10).unwrap();
        let mut peer = socket.connect(listener.local_addr().unwrap()).await.unwrap();
        let stream = register_stream(listener.accept().await.unwrap().0.into_std().unwrap()).unwrap();
        let mut sent_bytes = 0;
        while tokio::time::timeout(Duration::from_millis(500), stream.writable()).await.is_ok() {
            sent_bytes += stream.try_write(&[0; 4096]).unwrap_or(0);
        }
        peer.read_exact(&mut vec![0; sent_bytes.min(512 << 10)]).await.unwrap();
        tokio::time::timeout(Duration::from_secs(30), stream.writable()).await.expect("it is still blocked").unwrap();
    }
}
