//! The listener.
//!
//! jsonrpsee provides the methods' table and their subscriptions. The transports and the envelope are in this module,
//! so that every message has an owner from its first byte to its answer (`journal/rpc-isolation.md`).

mod answer;
mod batch;
mod clients;
mod connection;
mod frames;
mod http;
mod message;
mod rate_limit;
mod router;
mod session;
mod websocket;

use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use governor::clock::MonotonicClock;
use hyper::StatusCode;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use interlane_rollup::RollupHandle;
use interlane_runtime::{Listener, Runtime};
use jsonrpsee::core::server::ConnectionId;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tower::{Layer, service_fn};
use tower_http::cors::CorsLayer;

use self::clients::Clients;
use self::connection::Connection;
use self::http::HttpRequest;
use self::rate_limit::QueryLimiter;
use self::router::Router;
use self::session::Peer;
use crate::Config;
use crate::chain::{Chain, Node};
use crate::error::RpcError;
use crate::memory::ConnectionMemory;
use crate::quota::{Quota, Resource};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds a request's head, and what a connection reads ahead of the memory budget.
const MAX_READ_BUFFER_BYTES: usize = 128 << 10;
/// Connections over the limit that are being told so, and how long each may take. Further ones are closed at once.
const MAX_REFUSED_CONNECTIONS: usize = 256;
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);

/// A running server. It serves until the process ends.
#[derive(Clone, Copy, Debug)]
pub struct RpcHandle {
    /// The address that the server listens on.
    pub local_address: SocketAddr,
}

/// Starts to serve the chains of `rollup`, including those that it adds later. Needs a tokio runtime.
pub async fn start(runtime: Runtime, rollup: RollupHandle, config: Config) -> io::Result<RpcHandle> {
    // The runtime's listener has a backlog for bursts of connections, where tokio's has 128.
    #[allow(irrefutable_let_patterns, reason = "the simulation feature adds a variant")]
    let Listener::Tcp(listener) = runtime.listen(&config.listen_address)? else {
        return Err(io::Error::other("the RPC server needs a TCP listener"));
    };
    let handle = RpcHandle { local_address: listener.local_addr()? };
    rollup.set_state_retention(Duration::from_millis(config.state_retention_ms));
    let server = Arc::new(Server {
        cors: build_cors_layer(&config.cors_origins)?,
        clients: Clients::default(),
        limiter: Arc::new(QueryLimiter::new(config.max_queries_per_second, MonotonicClock)),
        connections: Quota::new(Resource::Connections, config.max_connections.get() as usize),
        refused_connections: Semaphore::new(MAX_REFUSED_CONNECTIONS),
        memory_budget: Quota::new(Resource::BufferedBytes, config.max_buffered_bytes),
        router: Router::new(Node::new(runtime.clone(), rollup, config)),
    });
    crate::interlane::serve_outcome_proofs(&server.router.node);
    runtime.spawn(server.clone().accept_connections(listener));
    runtime.spawn(server.expire_entries());
    Ok(handle)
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
    clients: Clients,
    limiter: Arc<QueryLimiter>,
    connections: Arc<Quota>,
    refused_connections: Semaphore,
    memory_budget: Arc<Quota>,
}

impl Server {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let runtime = &self.router.node.runtime;
        for index in 0usize.. {
            match listener.accept().await {
                Ok((stream, address)) => {
                    runtime.spawn(self.clone().serve_connection(stream, address.ip(), index.into()));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an RPC connection");
                    runtime.sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn serve_connection(self: Arc<Self>, stream: TcpStream, address: IpAddr, connection_id: ConnectionId) {
        let (client, config) = (self.clients.get_client(address), &self.router.node.config);
        let permit = match self.connections.acquire_permit(&client.usage) {
            Ok(permit) => permit,
            Err(error) => return self.refuse_connection(stream, &error).await,
        };
        // Only latency depends on it.
        stream.set_nodelay(true).ok();
        let memory = ConnectionMemory::new(self.memory_budget.clone(), client.usage.clone());
        let connection = TokioIo::new(Connection::new(stream, config, memory.clone(), permit));
        let (peer, router) = (Peer { connection_id, client, memory, limiter: self.limiter.clone() }, &self.router);
        let service = service_fn(|request: HttpRequest| {
            let response = Box::pin(router.route_request(peer.clone(), request));
            async { Ok::<_, Infallible>(response.await) }
        });
        let served = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(Duration::from_millis(config.idle_timeout_ms.get()))
            .max_buf_size(MAX_READ_BUFFER_BYTES)
            .serve_connection(connection, TowerToHyperService::new(self.cors.layer(service)))
            .with_upgrades();
        if let Err(error) = served.await {
            tracing::debug!(%error, "an RPC connection failed");
        }
    }

    /// Answers the first request of `stream` with `error`.
    async fn refuse_connection(&self, stream: TcpStream, error: &RpcError) {
        metrics::counter!("interlane_rpc_refused_connections_total").increment(1);
        let Ok(_permit) = self.refused_connections.try_acquire() else { return };
        let service = service_fn(|_: HttpRequest| {
            std::future::ready(Ok::<_, Infallible>(http::create_refusal(
                StatusCode::SERVICE_UNAVAILABLE,
                error.0.clone(),
            )))
        });
        let served = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_READ_BUFFER_BYTES)
            .serve_connection(TokioIo::new(stream), TowerToHyperService::new(self.cors.layer(service)));
        tokio::time::timeout(REFUSAL_TIMEOUT, served).await.ok();
    }

    async fn expire_entries(self: Arc<Self>) {
        loop {
            self.router.node.runtime.sleep(EXPIRY_INTERVAL).await;
            let chains = self.router.node.list_chains();
            self.router.node.runtime.run_blocking(move || chains.iter().for_each(Chain::remove_expired_entries)).await;
            self.limiter.remove_idle_clients();
            self.clients.remove_idle_clients();
        }
    }
}
