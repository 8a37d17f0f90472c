//! Routes each request to the chain in its path.

use std::collections::HashMap;
use std::sync::Arc;

use hyper::StatusCode;
use hyper::header::ORIGIN;
use interlane_primitives::ChainId;
use interlane_rpc_methods::chain::{Chain, Node};
use interlane_rpc_methods::error::{Result, RpcError};
use interlane_rpc_methods::eth::{EthApiServer, ExecutableApiServer, TracingApiServer};
use interlane_rpc_types::{ErrorCode, InterlaneApiServer};
use jsonrpsee::core::server::Methods;
use parking_lot::RwLock;
use percent_encoding::percent_decode_str;
use soketto::handshake::http::is_upgrade_request;

use crate::http::{self, HttpRequest, HttpResponse};
use crate::refusal::refuse_request;
use crate::session::{Peer, Session};
use crate::threads::ConnectionThreads;
use crate::websocket;

pub(crate) struct Router {
    pub node: Arc<Node>,
    /// Filled by each chain's first request, separately for its `/replay` URL.
    methods: RwLock<HashMap<(ChainId, bool), Methods>>,
}

impl Router {
    pub fn new(node: Node) -> Self {
        Self { node: Arc::new(node), methods: RwLock::default() }
    }

    pub async fn route_request(&self, peer: Peer, request: HttpRequest, threads: &ConnectionThreads) -> HttpResponse {
        let session = match self.open_session(peer, request.uri().path()) {
            Ok(session) => session,
            Err(error) => return Box::pin(refuse_request(request, StatusCode::NOT_FOUND, error.0, ())).await,
        };
        if !is_upgrade_request(&request) {
            http::handle_request(session, request).await
        } else if self.has_allowed_origin(&request) {
            websocket::upgrade_connection(session, request, threads)
        } else {
            http::describe_invalid_request(StatusCode::FORBIDDEN, "the request's origin is not in cors_origins")
        }
    }

    pub fn open_session(&self, peer: Peer, path: &str) -> Result<Session> {
        let (chain, methods) = self.find_route(&percent_decode_str(path.trim_matches('/')).decode_utf8_lossy())?;
        Ok(Session::new(peer, chain, methods))
    }

    /// Browsers apply no CORS check to a WebSocket. Other clients need not send an origin.
    fn has_allowed_origin(&self, request: &HttpRequest) -> bool {
        let mut origins = self.node.config.cors_origins.iter();
        request.headers().get(ORIGIN).is_none_or(|actual| origins.any(|origin| origin == "*" || origin == actual))
    }

    /// Returns the route of the chain with the id or name `path`. An empty path selects a node's only chain.
    fn find_route(&self, path: &str) -> Result<(Chain, Methods)> {
        let replay_path = path.strip_suffix("/replay");
        let path = replay_path.unwrap_or(path);
        let chain_id = match path.parse() {
            Ok(id) => Some(ChainId(id)),
            Err(_) if path.is_empty() => <[_; 1]>::try_from(self.node.list_chain_ids()).ok().map(|[id]| id),
            Err(_) => {
                let registry = self.node.get_registry();
                registry.chains.iter().find(|chain| chain.name.eq_ignore_ascii_case(path)).map(|chain| chain.id)
            }
        };
        let Some(chain) = chain_id.and_then(|id| self.node.find_chain(id)) else {
            let paths: Vec<_> = self.node.list_chain_ids().iter().map(|id| format!("/{id}")).collect();
            let message = format!("this node has no chain at the URL's path; its chains are at [{}]", paths.join(", "));
            return Err(RpcError::new(ErrorCode::NotReady, message));
        };
        let create_methods = || {
            let mut module = EthApiServer::into_rpc(chain.clone());
            module.merge(InterlaneApiServer::into_rpc(chain.clone())).expect("the namespaces share no method name");
            module.merge(TracingApiServer::into_rpc(chain.clone())).expect("the namespaces share no method name");
            if replay_path.is_some() {
                let replacements = ExecutableApiServer::into_rpc(chain.clone());
                replacements.method_names().for_each(|name| drop(module.remove_method(name)));
                module.merge(replacements).expect("the replaced methods are removed");
            }
            module.into()
        };
        let key = (chain.id(), replay_path.is_some());
        let known = self.methods.read().get(&key).cloned();
        let methods = known.unwrap_or_else(|| self.methods.write().entry(key).or_insert_with(create_methods).clone());
        Ok((chain, methods))
    }
}
