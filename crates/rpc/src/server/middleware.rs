//! Applies the rate limit, records metrics, and admits a batch's transactions together, before its queries.
//!
//! jsonrpsee runs a batch's entries one after another, which would recover one sender at a time.

use std::collections::BTreeMap;
use std::future::Future;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::Bytes;
use interlane_api::ErrorCode;
use interlane_primitives::Hash;
use jsonrpsee::core::server::{BatchResponseBuilder, MethodResponse, Methods, ResponsePayload};
use jsonrpsee::server::middleware::rpc::{Batch, BatchEntry, Notification, RpcService, RpcServiceT};
use jsonrpsee::types::Request;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::rate_limit::{Decision, QueryLimiter};
use crate::chain::Chain;
use crate::error::RpcError;
use crate::eth::BatchStart;

const REFUSAL_DELAY: Duration = Duration::from_secs(1);

/// The sender of one HTTP request, or the peer of one WebSocket connection.
pub(super) struct Client {
    address: IpAddr,
    limiter: Arc<QueryLimiter>,
    last_transaction_time: Mutex<Option<Instant>>,
}

impl Client {
    pub fn new(address: IpAddr, limiter: Arc<QueryLimiter>) -> Self {
        Self { address, limiter, last_transaction_time: Mutex::default() }
    }

    fn record_transaction(&self) {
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

/// Returns the transaction of a well-formed `eth_sendRawTransaction`.
fn parse_transaction(request: &Request) -> Option<Bytes> {
    let parameters = request.params.as_ref().filter(|_| request.method == "eth_sendRawTransaction")?;
    serde_json::from_str::<(Bytes,)>(parameters.get()).ok().map(|(transaction,)| transaction)
}

fn record_error(response: &MethodResponse) {
    if let Some(code) = response.as_error_code() {
        metrics::counter!("interlane_rpc_errors_total", "code" => code.to_string()).increment(1);
    }
}

impl Middleware {
    fn check_rate(&self, request: &Request) -> Decision {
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

    async fn answer_call(&self, request: Request<'_>, decision: Decision) -> MethodResponse {
        let response = if decision == Decision::Answer {
            // Only registered names become labels, so that clients cannot create metrics.
            let method = self.methods.method_with_name(&request.method).map_or("unknown", |(name, _)| name);
            let start = Instant::now();
            let response = self.inner.call(request).await;
            metrics::histogram!("interlane_rpc_request_seconds", "method" => method).record(start.elapsed());
            response
        } else {
            let limit = self.chain.config().max_queries_per_second;
            let message = format!("rate limit exceeded, retry later: a client address may send {limit} queries/s");
            MethodResponse::error(request.id, ErrorCode::Overloaded.with_message(message))
        };
        record_error(&response);
        response
    }

    /// Admits the transactions of `batch`, and returns their results by the entry's index.
    async fn admit_transactions(&self, batch: &Batch<'_>) -> BTreeMap<usize, Result<Hash, RpcError>> {
        let transactions = batch.iter().enumerate().filter_map(|(index, entry)| match entry {
            Ok(BatchEntry::Call(request)) => Some((index, parse_transaction(request)?.0)),
            _ => None,
        });
        let (indexes, encodings): (Vec<_>, Vec<_>) = transactions.unzip();
        if indexes.is_empty() {
            return BTreeMap::new();
        }
        self.client.record_transaction();
        indexes.into_iter().zip(self.chain.submit_transactions(encodings).await).collect()
    }

    async fn run_batch(&self, batch: Batch<'_>) -> Result<MethodResponse, MethodResponse> {
        let mut responses = BatchResponseBuilder::new_with_limit(self.chain.config().max_response_bytes as usize);
        let (has_entries, start) = (!batch.is_empty(), BatchStart(Instant::now()));
        let (mut admissions, mut is_delayed) = (self.admit_transactions(&batch).await, false);
        for (index, entry) in batch.into_iter().enumerate() {
            match (entry, admissions.remove(&index)) {
                (Ok(BatchEntry::Call(request)), Some(result)) => {
                    let response = match result {
                        Ok(hash) => MethodResponse::response(request.id, ResponsePayload::success(hash), usize::MAX),
                        Err(error) => MethodResponse::error(request.id, error.0),
                    };
                    record_error(&response);
                    responses.append(response)?;
                }
                (Ok(BatchEntry::Call(mut request)), None) => {
                    // Cheap methods and refusals never yield, and a long batch must not occupy the executor.
                    tokio::task::consume_budget().await;
                    request.extensions.insert(start);
                    let decision = self.check_rate(&request);
                    is_delayed |= decision == Decision::RefuseAfterDelay;
                    responses.append(self.answer_call(request, decision).await)?;
                }
                (Ok(BatchEntry::Notification(notification)), _) => drop(self.notification(notification).await),
                (Err(malformed), _) => {
                    let (error, id) = malformed.into_parts();
                    responses.append(MethodResponse::error(id, error))?;
                }
            }
        }
        if is_delayed {
            sleep(REFUSAL_DELAY).await;
        }
        if has_entries && responses.is_empty() {
            return Ok(MethodResponse::notification());
        }
        Ok(MethodResponse::from_batch(responses.finish()))
    }
}

impl RpcServiceT for Middleware {
    type MethodResponse = MethodResponse;
    type NotificationResponse = MethodResponse;
    type BatchResponse = MethodResponse;

    fn call<'a>(&self, request: Request<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        let middleware = self.clone();
        async move {
            let decision = middleware.check_rate(&request);
            if decision == Decision::RefuseAfterDelay {
                sleep(REFUSAL_DELAY).await;
            }
            middleware.answer_call(request, decision).await
        }
    }

    fn batch<'a>(&self, batch: Batch<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        let middleware = self.clone();
        async move { middleware.run_batch(batch).await.unwrap_or_else(|refusal| refusal) }
    }

    fn notification<'a>(&self, notification: Notification<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        self.inner.notification(notification)
    }
}
