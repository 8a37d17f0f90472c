//! One wallet's JSON-RPC calls, with viem's timeout and retries, and failover between a chain's endpoints.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::Result;
use interlane_primitives::{ChainId, ChainIndex};
use interlane_rpc_types::ErrorCode;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use super::http::{ConnectionPool, Endpoint};
use super::protocol::{Origin, Routing, Setup, WalletReport};
use crate::clock::RunClock;
use crate::load::zone::Route;

const READ_RETRY_COUNT: u32 = 3;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(150);

/// What the wallets of one process share.
pub struct Environment {
    pub clock: RunClock,
    pub report: RefCell<WalletReport>,
    chains: Vec<(ChainId, Vec<Endpoint>)>,
    preferred_indexes: RefCell<Vec<usize>>,
    pub pool: ConnectionPool,
}

impl Environment {
    pub fn new(setup: &Setup) -> Result<Self> {
        let resolve_chain = |(id, routes): &(ChainId, Vec<Route>)| {
            Ok((*id, routes.iter().map(|route| Endpoint::new(&route.url, route.delay)).collect::<Result<_>>()?))
        };
        Ok(Self {
            clock: RunClock::new(setup.origin_unix_ms),
            report: RefCell::default(),
            chains: setup.chains.iter().map(resolve_chain).collect::<Result<_>>()?,
            preferred_indexes: RefCell::default(),
            pool: ConnectionPool::new(setup.target_connection_count),
        })
    }

    pub fn get_chain_id(&self, chain: ChainIndex) -> ChainId {
        self.chains[usize::from(chain.0)].0
    }

    pub fn set_routing(&self, routing: Routing) {
        self.preferred_indexes.replace(routing.preferred_indexes);
        self.pool.cuts.send_replace(routing.cuts);
    }

    pub fn count_event(&self, name: &str) {
        self.report.borrow_mut().counters.add(name, 1);
    }

    pub fn take_report(&self) -> WalletReport {
        let mut report = self.report.take();
        report.counters.add("wallet_connections_opened", self.pool.opened_count.take());
        WalletReport { connection_count: self.pool.count_connections(), ..report }
    }
}

/// Why a call has no result.
#[derive(Debug)]
pub enum CallError {
    Refused(JsonRpcError),
    /// No endpoint gave a JSON-RPC answer in time. One may have acted on the request.
    Unanswered,
}

#[derive(Debug, Deserialize)]
pub struct JsonRpcError {
    pub code: i32,
    pub message: String,
}

#[derive(Deserialize)]
struct Envelope<T> {
    result: Option<T>,
    error: Option<JsonRpcError>,
}

/// A wallet's client of one chain.
#[derive(Clone, Copy)]
pub struct Session<'a> {
    pub environment: &'a Environment,
    pub origin: Origin,
}

impl Session<'_> {
    /// Returns the same wallet's client of `chain`.
    pub fn switch_chain(self, chain: ChainIndex) -> Self {
        Self { origin: Origin { chain, ..self.origin }, ..self }
    }

    /// Makes one call, on the next endpoint while one is unreachable or not ready. `parameters` is a JSON array's
    /// content, and a null result is `None`.
    pub async fn call<T: DeserializeOwned>(self, method: &str, parameters: &str) -> Result<Option<T>, CallError> {
        let Self { environment, origin } = self;
        let body = match parameters {
            "" => format!(r#"{{"jsonrpc":"2.0","id":1,"method":"{method}"}}"#),
            _ => format!(r#"{{"jsonrpc":"2.0","id":1,"method":"{method}","params":[{parameters}]}}"#),
        };
        let (chain_index, mut last_error) = (usize::from(origin.chain.0), CallError::Unanswered);
        let endpoints = &environment.chains[chain_index].1;
        let preferred_index = environment.preferred_indexes.borrow().get(chain_index).copied().unwrap_or(0);
        let first_index = (preferred_index + origin.endpoint_offset) % endpoints.len().max(1);
        for endpoint in endpoints[first_index..].iter().chain(&endpoints[..first_index]) {
            environment.count_event(method);
            if environment.pool.is_exhausted() {
                environment.count_event("wallet_descriptor_waits");
            }
            let response = match environment.pool.post(origin.wallet, endpoint, &body).await {
                Ok(response) => response,
                Err(error) => {
                    let is_timeout = error.kind() == std::io::ErrorKind::TimedOut;
                    environment.count_event(if is_timeout { "wallet_timeouts" } else { "wallet_connection_errors" });
                    continue;
                }
            };
            environment.report.borrow_mut().counters.add("wallet_response_bytes", response.body().len() as u64);
            match serde_json::from_slice(response.body()) {
                Ok(Envelope { result, error: None }) => return Ok(result),
                Ok(Envelope { error: Some(refusal), .. }) => {
                    environment.count_event(&format!("{method}_error_{}", refusal.code));
                    let is_unavailable = refusal.code == ErrorCode::NotReady as i32 || response.status == 503;
                    last_error = CallError::Refused(refusal);
                    if !is_unavailable {
                        break;
                    }
                }
                Err(_) => environment.count_event("wallet_malformed_responses"),
            }
        }
        Err(last_error)
    }

    /// Like [`Self::call`], with the retries that viem gives every call but a submission.
    pub async fn read<T: DeserializeOwned>(self, method: &str, parameters: &str) -> Result<Option<T>, CallError> {
        let is_retried = |error: &CallError| match error {
            CallError::Refused(JsonRpcError { code, .. }) => {
                matches!(ErrorCode::from_code(*code), Some(ErrorCode::Overloaded | ErrorCode::Internal))
            }
            CallError::Unanswered => true,
        };
        let mut retry_count = 0;
        loop {
            match self.call(method, parameters).await {
                Err(error) if retry_count < READ_RETRY_COUNT && is_retried(&error) => {}
                result => return result,
            }
            sleep(FIRST_RETRY_DELAY * (1 << retry_count)).await;
            retry_count += 1;
        }
    }
}
