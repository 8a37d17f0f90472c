//! Applies the rate limit and the memory budget to each call, and records metrics.

use std::future::Future;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::U128;
use interlane_api::ErrorCode;
use jsonrpsee::core::server::{MethodResponse, Methods};
use jsonrpsee::server::middleware::rpc::{Batch, Notification, RpcService, RpcServiceT};
use jsonrpsee::types::error::{INVALID_REQUEST_CODE, OVERSIZED_RESPONSE_CODE};
use jsonrpsee::types::{ErrorObject, Id, Request};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use super::rate_limit::{Decision, QueryLimiter};
use crate::chain::Chain;
use crate::memory::ConnectionMemory;

pub(super) const REFUSAL_DELAY: Duration = Duration::from_secs(1);
/// A refusal repeats the id and is outside the memory budget.
const MAX_ID_BYTES: usize = 1024;

/// The sender of one HTTP request, or the peer of one WebSocket connection.
pub(super) struct Client {
    address: IpAddr,
    limiter: Arc<QueryLimiter>,
    pub memory: Arc<ConnectionMemory>,
    last_transaction_time: Mutex<Option<Instant>>,
}

impl Client {
    pub fn new(address: IpAddr, limiter: Arc<QueryLimiter>, memory: Arc<ConnectionMemory>) -> Self {
        Self { address, limiter, memory, last_transaction_time: Mutex::default() }
    }

    pub fn record_transaction(&self) {
        *self.last_transaction_time.lock() = Some(Instant::now());
    }

    fn has_recent_transaction(&self) -> bool {
        self.last_transaction_time.lock().is_some_and(|time| time.elapsed() < REFUSAL_DELAY)
    }
}

#[derive(Clone)]
pub(super) struct Middleware {
    pub inner: RpcService,
    pub chain: Chain,
    pub methods: Methods,
    pub client: Arc<Client>,
}

/// Returns the only parameter of `request`, if it is a well-formed call of `method`.
pub(super) fn parse_parameter<T: DeserializeOwned>(request: &Request, method: &str) -> Option<T> {
    let parameters = request.params.as_ref().filter(|_| request.method == method)?;
    serde_json::from_str::<(T,)>(parameters.get()).ok().map(|(parameter,)| parameter)
}

/// Returns the id of the filter that `request` advances. If the answer is too large to send, the filter must be
/// uninstalled, because its next poll would silently skip those changes.
pub(super) fn parse_polled_filter(request: &Request) -> Option<U128> {
    parse_parameter(request, "eth_getFilterChanges")
}

pub(super) fn record_errors(code: Option<i32>, count: usize) {
    if let Some(code) = code {
        metrics::counter!("interlane_rpc_errors_total", "code" => code.to_string()).increment(count as u64);
    }
}

impl Middleware {
    pub(super) fn check_rate(&self, request: &Request) -> Decision {
        if matches!(request.method_name(), "eth_sendRawTransaction" | "eth_sendRawTransactionSync") {
            self.client.record_transaction();
            return Decision::Answer;
        }
        match self.client.limiter.check_query(self.client.address) {
            // A delayed refusal occupies one of the connection's concurrent calls, which its transactions need.
            Decision::RefuseAfterDelay if self.client.has_recent_transaction() => Decision::Refuse,
            decision => decision,
        }
    }

    pub(super) async fn answer_call(&self, mut request: Request<'_>, decision: Decision) -> MethodResponse {
        let response = if decision == Decision::Answer {
            // Only registered names become labels, so that clients cannot create metrics.
            let method = self.methods.method_with_name(&request.method).map_or("unknown", |(name, _)| name);
            let (start, filter_id) = (Instant::now(), parse_polled_filter(&request));
            request.extensions.insert(self.client.memory.clone());
            let response = self.inner.call(request).await;
            if response.as_error_code() == Some(OVERSIZED_RESPONSE_CODE) {
                self.uninstall_filters(filter_id);
            }
            metrics::histogram!("interlane_rpc_request_seconds", "method" => method).record(start.elapsed());
            response
        } else {
            let limit = self.chain.config().max_queries_per_second;
            let message = format!("rate limit exceeded, retry later: a client address may send {limit} queries/s");
            MethodResponse::error(request.id, ErrorCode::Overloaded.with_message(message))
        };
        record_errors(response.as_error_code(), 1);
        response
    }

    pub(super) fn uninstall_filters(&self, ids: impl IntoIterator<Item = U128>) {
        for id in ids {
            self.chain.filters().uninstall(id);
        }
    }

    async fn run_call(&self, request: Request<'_>) -> MethodResponse {
        if request.id.as_str().is_some_and(|id| id.len() > MAX_ID_BYTES) {
            let message = format!("the request's id exceeds {MAX_ID_BYTES} bytes");
            return MethodResponse::error(Id::Null, ErrorObject::owned(INVALID_REQUEST_CODE, message, None::<()>));
        }
        let (decision, id, filter_id) = (self.check_rate(&request), request.id.clone(), parse_polled_filter(&request));
        if decision == Decision::RefuseAfterDelay {
            sleep(REFUSAL_DELAY).await;
        }
        let response = self.answer_call(request, decision).await;
        // jsonrpsee has already sent the answer to a subscription.
        let byte_count = if response.is_subscription() { 0 } else { response.as_ref().len() };
        let mut reservation = self.client.memory.create_reservation();
        if let Err(error) = reservation.add_bytes(byte_count) {
            self.uninstall_filters(filter_id);
            return MethodResponse::error(id, error.0);
        }
        reservation.hold_until_sent();
        response
    }
}

impl RpcServiceT for Middleware {
    type MethodResponse = MethodResponse;
    type NotificationResponse = MethodResponse;
    type BatchResponse = MethodResponse;

    fn call<'a>(&self, request: Request<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        let middleware = self.clone();
        async move {
            let response = middleware.run_call(request).await;
            middleware.client.memory.release_message();
            response
        }
    }

    fn batch<'a>(&self, batch: Batch<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        let middleware = self.clone();
        async move {
            let response = middleware.run_batch(batch).await;
            middleware.client.memory.release_message();
            response
        }
    }

    fn notification<'a>(&self, notification: Notification<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        self.client.memory.release_message();
        self.inner.notification(notification)
    }
}
