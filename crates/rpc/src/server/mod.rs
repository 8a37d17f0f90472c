//! The listener, and the routing of each request to the chain in its path.

mod batch;
mod connection;
mod frames;
mod middleware;
mod rate_limit;

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use governor::clock::MonotonicClock;
use http_body_util::{BodyStream, StreamBody};
use interlane_api::{ErrorCode, InterlaneApiServer};
use interlane_primitives::ChainId;
use interlane_rollup::RollupHandle;
use interlane_runtime::Runtime;
use jsonrpsee::core::BoxError;
use jsonrpsee::core::server::{MethodResponse, Methods};
use jsonrpsee::core::traits::IdProvider;
use jsonrpsee::server::middleware::rpc::RpcServiceBuilder;
use jsonrpsee::server::{
    BatchRequestConfig, HttpBody, HttpRequest, HttpResponse, PingConfig, Server, ServerConfig, ServerHandle,
    StopHandle, TowerServiceBuilder, serve, stop_channel,
};
use jsonrpsee::types::{Id, SubscriptionId};
use parking_lot::{Mutex, RwLock};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tower::layer::util::Identity;
use tower::{Layer, Service};
use tower_http::cors::CorsLayer;

use self::connection::Connection;
use self::middleware::{Client, Middleware};
use self::rate_limit::QueryLimiter;
use crate::Config;
use crate::chain::{Chain, Node};
use crate::error::{Result, RpcError};
use crate::eth::EthApiServer;
use crate::memory::{ConnectionMemory, MemoryBudget};

/// Messages that wait for one WebSocket connection before its subscriptions pause, and its concurrent calls. Further
/// requests stay in the socket, where an overloaded chain cannot refuse them.
const MESSAGE_BUFFER_CAPACITY: u32 = 256;
const MAX_PING_INTERVAL: Duration = Duration::from_secs(30);
const MAX_MISSED_PINGS: usize = 4;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// A running server. It serves until the process ends.
#[derive(Clone, Copy, Debug)]
pub struct RpcHandle {
    /// The address that the server listens on.
    pub local_address: SocketAddr,
}

/// Starts to serve the chains of `rollup`, including those that it adds later. Needs a tokio runtime.
pub async fn start(runtime: Runtime, rollup: RollupHandle, config: Config) -> io::Result<RpcHandle> {
    let listener = TcpListener::bind(&config.listen_address).await.map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen for RPC on {}: {error}", config.listen_address))
    })?;
    let handle = RpcHandle { local_address: listener.local_addr()? };
    let cors = build_cors_layer(&config.cors_origins)?;
    let ping_interval = MAX_PING_INTERVAL.min(Duration::from_millis(config.idle_timeout_ms.get()) / 4);
    let server_config = ServerConfig::builder()
        .max_request_body_size(config.max_request_bytes)
        .max_response_body_size(config.max_response_bytes)
        .max_connections(config.max_connections)
        .max_subscriptions_per_connection(config.max_subscriptions_per_connection)
        .set_batch_request_config(BatchRequestConfig::Limit(config.max_batch_entries))
        .set_message_buffer_capacity(MESSAGE_BUFFER_CAPACITY)
        .enable_ws_ping(PingConfig::new().ping_interval(ping_interval).max_failures(MAX_MISSED_PINGS))
        .set_id_provider(HexadecimalIds)
        .build();
    let (stop_handle, _server_handle) = stop_channel();
    let router = Arc::new(Router {
        limiter: Arc::new(QueryLimiter::new(config.max_queries_per_second, MonotonicClock)),
        node: Arc::new(Node::new(runtime.clone(), rollup, config)),
        routes: RwLock::default(),
        service_builder: Server::builder().set_config(server_config).to_service_builder(),
        stop_handle,
        _server_handle,
    });
    runtime.spawn(router.clone().accept_connections(listener, cors));
    runtime.spawn(router.expire_entries());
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

/// Subscription ids in the form that Ethereum clients expect.
#[derive(Debug)]
struct HexadecimalIds;

impl IdProvider for HexadecimalIds {
    fn next_id(&self) -> SubscriptionId<'static> {
        format!("{:#x}", rand::random::<u128>() | 1 << 127).into()
    }
}

/// What the requests of one connection share.
#[derive(Clone)]
struct Peer {
    address: IpAddr,
    memory: Arc<ConnectionMemory>,
    is_websocket: Arc<AtomicBool>,
}

type HttpResult = std::result::Result<HttpResponse, BoxError>;

fn create_error_response(status: u16, error: &RpcError) -> HttpResult {
    let response = HttpResponse::<()>::builder().status(status).header("content-type", "application/json");
    Ok(response.body(MethodResponse::error(Id::Null, error.0.clone()).to_string().into())?)
}

struct Router {
    node: Arc<Node>,
    limiter: Arc<QueryLimiter>,
    /// Filled by each chain's first request.
    routes: RwLock<HashMap<ChainId, (Chain, Methods)>>,
    service_builder: TowerServiceBuilder<Identity, Identity>,
    stop_handle: StopHandle,
    /// Dropping it would close every WebSocket connection.
    _server_handle: ServerHandle,
}

impl Router {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener, cors: CorsLayer) {
        let permits = Arc::new(Semaphore::new(self.node.config.max_connections as usize));
        let budget = MemoryBudget::new(self.node.config.max_buffered_bytes);
        loop {
            let (stream, address) = match listener.accept().await {
                Ok((stream, address)) => (stream, address.ip()),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an RPC connection");
                    self.node.runtime.sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let (Ok(permit), Ok(())) = (permits.clone().try_acquire_owned(), stream.set_nodelay(true)) else {
                metrics::counter!("interlane_rpc_refused_connections_total").increment(1);
                continue;
            };
            let memory = budget.add_connection();
            let connection = Connection::new(stream, &self.node.config, memory.clone(), permit);
            let (router, peer) =
                (self.clone(), Peer { address, memory, is_websocket: connection.is_websocket.clone() });
            let answer_request =
                move |request: HttpRequest<_>| router.clone().answer_request(peer.clone(), request.map(HttpBody::new));
            self.node.runtime.spawn(serve(connection, cors.layer(tower::service_fn(answer_request))));
        }
    }

    /// Answers `request`, whose body counts against the memory budget as it arrives.
    async fn answer_request(self: Arc<Self>, peer: Peer, request: HttpRequest) -> HttpResult {
        let usage = Arc::new((Mutex::new(peer.memory.create_reservation()), OnceLock::new()));
        let body_usage = usage.clone();
        let request = request.map(|body| {
            HttpBody::new(StreamBody::new(BodyStream::new(body).map(move |frame| {
                let (frame, (reservation, refusal)) = (frame?, &*body_usage);
                let result = reservation.lock().add_bytes(frame.data_ref().map_or(0, |data| data.len()));
                result.map(|()| frame).map_err(|error| BoxError::from(refusal.get_or_init(|| error).to_string()))
            })))
        });
        let response = self.route_request(&peer, request).await?;
        peer.is_websocket.store(response.status() == 101, Ordering::Relaxed);
        usage.1.get().map_or(Ok(response), |refusal| create_error_response(503, refusal))
    }

    async fn route_request(&self, peer: &Peer, request: HttpRequest) -> HttpResult {
        let (chain, methods) = match self.find_route(request.uri().path().trim_matches('/')) {
            Ok(route) => route,
            Err(error) => return create_error_response(404, &error),
        };
        let named_methods = methods.clone();
        let client = Arc::new(Client::new(peer.address, self.limiter.clone(), peer.memory.clone()));
        let middleware = RpcServiceBuilder::new().layer_fn(move |inner| Middleware {
            inner,
            chain: chain.clone(),
            methods: named_methods.clone(),
            client: client.clone(),
        });
        let builder = self.service_builder.clone().set_rpc_middleware(middleware);
        let response = builder.build(methods, self.stop_handle.clone()).call(request);
        response.await
    }

    /// Returns the route of the chain with the id or name `path`. An empty path selects a node's only chain.
    fn find_route(&self, path: &str) -> Result<(Chain, Methods)> {
        let chain_id = match path.parse() {
            Ok(id) => Some(ChainId(id)),
            Err(_) if path.is_empty() => <[_; 1]>::try_from(self.node.list_chain_ids()).ok().map(|[id]| id),
            Err(_) => {
                let registry = self.node.get_registry();
                registry.chains.iter().find(|chain| chain.name.eq_ignore_ascii_case(path)).map(|chain| chain.id)
            }
        };
        let Some(chain_id) = chain_id.filter(|&id| self.node.get_chain_handle(id).is_ok()) else {
            let paths: Vec<_> = self.node.list_chain_ids().iter().map(|id| format!("/{id}")).collect();
            let message = format!("this node has no chain at the URL's path; its chains are at [{}]", paths.join(", "));
            return Err(RpcError::new(ErrorCode::NotReady, message));
        };
        if let Some(route) = self.routes.read().get(&chain_id) {
            return Ok(route.clone());
        }
        let create_route = || {
            let chain = Chain::new(self.node.clone(), chain_id);
            let mut module = EthApiServer::into_rpc(chain.clone());
            module.merge(InterlaneApiServer::into_rpc(chain.clone())).expect("the namespaces share no method name");
            (chain, module.into())
        };
        Ok(self.routes.write().entry(chain_id).or_insert_with(create_route).clone())
    }

    async fn expire_entries(self: Arc<Self>) {
        loop {
            self.node.runtime.sleep(EXPIRY_INTERVAL).await;
            self.limiter.remove_idle_clients();
            let chains: Vec<_> = self.routes.read().values().map(|(chain, _)| chain.clone()).collect();
            // Dropping the last handle of a state frees its trie nodes, which can take milliseconds.
            self.node.runtime.run_blocking(move || chains.iter().for_each(Chain::remove_expired_entries)).await;
        }
    }
}
