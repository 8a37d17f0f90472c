//! Answers the messages of one client: applies the rate limit, runs the methods and records metrics.

use std::sync::Arc;
use std::time::{Duration, Instant};

use interlane_rpc_methods::budget::Decision;
use interlane_rpc_methods::caller::{Caller, WebSocketState};
use interlane_rpc_methods::chain::Chain;
use interlane_rpc_methods::clients::Client;
use interlane_rpc_methods::memory::{ConnectionMemory, Reservation};
use interlane_rpc_types::ErrorCode;
use jsonrpsee::Extensions;
use jsonrpsee::core::server::{
    BoundedSubscriptions, ConnectionId, MethodCallback, MethodSink, Methods, SubscriptionMethod, SubscriptionState,
};
use jsonrpsee::core::traits::IdProvider;
use jsonrpsee::types::error::{
    METHOD_NOT_FOUND_CODE, OVERSIZED_RESPONSE_CODE, OVERSIZED_RESPONSE_MSG, reject_too_many_subscriptions,
};
use jsonrpsee::types::{ErrorObjectOwned, Id, Params, SubscriptionId};
use parking_lot::Mutex;
use serde_json::value::RawValue;
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::arity::check_arity;
use crate::connection_table::ConnectionPermit;
use crate::message::{Call, Message, Request, parse_message};
use crate::parameters::{check_parameters, estimate_retained_bytes};
use crate::response::Response;
use crate::response_budget::{EncodedResponse, ResponseBudget};

pub(crate) const REFUSAL_DELAY: Duration = Duration::from_secs(1);
pub(crate) const SEND_METHOD: &str = "eth_sendRawTransaction";
pub(crate) const SYNC_SEND_METHOD: &str = "eth_sendRawTransactionSync";
pub(crate) const LIST_SEND_METHOD: &str = "interlane_sendRawTransactions";

const FILL_METHOD: &str = "eth_fillTransaction";
const RECEIPT_METHOD: &str = "eth_getTransactionReceipt";
pub(crate) const HASH_RESPONSE_BYTES: usize = 128;
/// Fits a filled token transfer.
const FILL_RESPONSE_BYTES: usize = 1024;

/// The notifications of one subscription. Dropping it ends the subscription.
pub(crate) struct Notifications {
    pub receiver: mpsc::Receiver<Box<RawValue>>,
    /// Counts the subscription's parameters.
    _reservation: Reservation,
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
pub(crate) struct Peer {
    pub connection_id: ConnectionId,
    pub client: Arc<Client>,
    pub memory: Arc<ConnectionMemory>,
    pub permit: Arc<ConnectionPermit>,
}

/// One HTTP request, or one WebSocket connection.
pub(crate) struct Session {
    pub peer: Peer,
    pub chain: Chain,
    methods: Methods,
    /// Absent over HTTP.
    subscriptions: Option<BoundedSubscriptions>,
    websocket: Option<Arc<WebSocketState>>,
    last_transaction_time: Mutex<Option<Instant>>,
}

pub(crate) fn record_errors(code: Option<i32>, count: usize) {
    if let Some(code) = code {
        metrics::counter!("interlane_rpc_errors_total", "code" => code.to_string()).increment(count as u64);
    }
}

fn describe_unavailable_method(message: &str) -> Response {
    Response::from_error(ErrorObjectOwned::owned(METHOD_NOT_FOUND_CODE, message, None::<()>))
}

impl Session {
    pub fn new(peer: Peer, chain: Chain, methods: Methods) -> Self {
        Self { peer, chain, methods, subscriptions: None, websocket: None, last_transaction_time: Mutex::default() }
    }

    pub fn with_subscriptions(self, websocket: Arc<WebSocketState>) -> Self {
        let subscriptions = BoundedSubscriptions::new(self.chain.config().max_subscriptions_per_connection);
        Self { subscriptions: Some(subscriptions), websocket: Some(websocket), ..self }
    }

    /// Returns the answer to the message `bytes`, unless it has only notifications.
    pub async fn handle_message(
        &self,
        bytes: &[u8],
        call_permit: Option<OwnedSemaphorePermit>,
    ) -> Option<EncodedResponse> {
        let caller =
            Caller::new(self.peer.memory.clone(), self.peer.client.clone(), self.websocket.clone(), call_permit);
        let response = std::pin::pin!(async {
            self.chain.node().transaction_log.wait_for_restored_pool(self.chain.id()).await;
            match parse_message(bytes, self.chain.config().max_batch_entries as usize) {
                Message::Single(request) => Some(self.handle_request(request?).await),
                Message::Batch(requests) if requests.is_empty() => None,
                Message::Batch(requests) => Some(Box::pin(self.handle_batch(requests)).await),
            }
        });
        let response = caller.clone().run_call(response).await;
        // A subscription keeps its caller.
        caller.release_call_permit();
        response
    }

    /// Returns the body of the response to the HTTP request with `body`.
    pub async fn handle_http_message(&self, body: &[u8]) -> String {
        let Some(response) = self.handle_message(body, None).await else { return String::new() };
        self.peer.memory.signal_when_sent(response.sent_signals);
        response.text
    }

    async fn handle_request(&self, request: Request<'_>) -> EncodedResponse {
        let (id, budget) = (request.id(), ResponseBudget::new(self));
        let response = match request {
            Request::Invalid { error, .. } => Response::from_error(error),
            Request::Call(call) => {
                let decision = self.check_rate(&call);
                if decision == Decision::RefuseAfterDelay {
                    Box::pin(tokio::time::sleep(REFUSAL_DELAY)).await;
                }
                self.handle_call(&call, decision, &budget).await
            }
        };
        budget.finish_response(id, &response)
    }

    pub(crate) fn record_transaction(&self) {
        *self.last_transaction_time.lock() = Some(Instant::now());
    }

    pub(crate) fn check_rate(&self, call: &Call) -> Decision {
        if matches!(&*call.method, SEND_METHOD | SYNC_SEND_METHOD | LIST_SEND_METHOD) {
            self.record_transaction();
            return Decision::Respond;
        }
        let has_recent_transaction =
            || self.last_transaction_time.lock().is_some_and(|time| time.elapsed() < REFUSAL_DELAY);
        match self.peer.client.budget.check_query(Instant::now().into()) {
            // A delayed refusal occupies one of the connection's concurrent calls, which its transactions need.
            Decision::RefuseAfterDelay if has_recent_transaction() => Decision::Refuse,
            decision => decision,
        }
    }

    pub(crate) async fn handle_call(
        &self,
        call: &Call<'_>,
        decision: Decision,
        budget: &ResponseBudget<'_>,
    ) -> Response {
        let response = if decision == Decision::Respond {
            // Only registered names become labels, so that clients cannot create metrics.
            let (start, method) = (Instant::now(), self.methods.method_with_name(&call.method));
            let response = match method {
                Some((_, callback)) => self.run_method(callback, call, budget).await,
                None => describe_unavailable_method("Method not found"),
            };
            let label = method.map_or("unknown", |(name, _)| name);
            metrics::histogram!("interlane_rpc_request_seconds", "method" => label).record(start.elapsed());
            Caller::get_current().release_response();
            budget.accept_response(call, response)
        } else {
            let limit = self.chain.config().max_queries_per_second;
            let message = format!("rate limit exceeded, retry later: a client address may send {limit} queries/s");
            Response::from_error(ErrorCode::Overloaded.with_message(message))
        };
        record_errors(response.error_code, 1);
        response
    }

    async fn run_method(&self, callback: &MethodCallback, call: &Call<'_>, budget: &ResponseBudget<'_>) -> Response {
        let is_retained = matches!(callback, MethodCallback::Subscription(_)) || call.method == "eth_newFilter";
        let parameters = call.params.unwrap_or_default();
        if let Err(error) =
            check_parameters(parameters, is_retained).and_then(|()| check_arity(&call.method, parameters))
        {
            return Response::from_error(error);
        }
        if let Some(response) = self.run_wallet_method(call).await {
            let limit = self.chain.config().max_response_bytes;
            let describe_excess = || {
                let data = format!("Exceeded max limit of {limit}");
                Response::from_error(ErrorObjectOwned::owned(
                    OVERSIZED_RESPONSE_CODE,
                    OVERSIZED_RESPONSE_MSG,
                    Some(data),
                ))
            };
            let fits = response.error_code.is_some() || response.text.len() <= limit as usize;
            return if fits { response } else { describe_excess() };
        }
        let params = Params::new(call.params);
        let connection_id = self.peer.connection_id;
        // An error in place of that response would deny admitted transactions.
        let max_bytes = if call.method == LIST_SEND_METHOD { u32::MAX } else { self.chain.config().max_response_bytes };
        let max_bytes = max_bytes as usize;
        match (callback, &self.subscriptions) {
            (MethodCallback::Sync(method), _) => method(Id::Null, params, max_bytes, Extensions::new()).into(),
            // jsonrpsee parses its own answer again, which for a large trace would stall this thread's other connections.
            (MethodCallback::Async(method), _)
                if call.method.starts_with("debug_trace") || call.method == "eth_simulateV1" =>
            {
                let response = method(Id::Null, params.into_owned(), connection_id, max_bytes, Extensions::new());
                Box::pin(self.chain.node().run_on_trace_threads(response)).await.into()
            }
            (MethodCallback::Async(method), _) => {
                method(Id::Null, params.into_owned(), connection_id, max_bytes, Extensions::new()).await.into()
            }
            (MethodCallback::Subscription(method), Some(subscriptions)) => {
                Box::pin(self.start_subscription(method, params, subscriptions, budget)).await
            }
            (MethodCallback::Unsubscription(method), Some(_)) => {
                method(Id::Null, params, connection_id, max_bytes, Extensions::new()).into()
            }
            (_, None) => describe_unavailable_method("notifications not supported over HTTP: subscribe over WebSocket"),
        }
    }

    /// Answers a well-formed call of the three that make a payment. jsonrpsee's table has the same methods, behind two
    /// boxed futures and two further copies of the response.
    async fn run_wallet_method(&self, call: &Call<'_>) -> Option<Response> {
        Some(match &*call.method {
            FILL_METHOD => {
                let filling = Box::pin(self.chain.fill_request(call.parse_parameter(FILL_METHOD)?));
                Response::from_result(filling.await, FILL_RESPONSE_BYTES)
            }
            SEND_METHOD => {
                let transaction = call.parse_bytes(SEND_METHOD)?.0;
                Response::from_result(self.chain.submit_transaction(transaction).await, HASH_RESPONSE_BYTES)
            }
            RECEIPT_METHOD => match self.chain.get_imminent_receipt(call.parse_parameter(RECEIPT_METHOD)?).await {
                Ok(receipt) => Response::from_json(receipt.as_deref().unwrap_or("null")),
                Err(error) => Response::from_error(error),
            },
            _ => return None,
        })
    }

    async fn start_subscription(
        &self,
        method: &SubscriptionMethod<'static>,
        params: Params<'_>,
        subscriptions: &BoundedSubscriptions,
        budget: &ResponseBudget<'_>,
    ) -> Response {
        let Some(subscription_permit) = subscriptions.acquire() else {
            return Response::from_error(reject_too_many_subscriptions(subscriptions.max()));
        };
        let mut reservation = self.peer.memory.create_reservation();
        if let Err(error) = reservation.add_bytes(estimate_retained_bytes(params.as_str().unwrap_or_default())) {
            return Response::from_error(error);
        }
        let (mut extensions, (sender, mut notifications)) = (Extensions::new(), mpsc::channel(1));
        extensions.insert(Caller::get_current());
        let state =
            SubscriptionState { conn_id: self.peer.connection_id, id_provider: &HexadecimalIds, subscription_permit };
        let response = method(Id::Null, params, MethodSink::new(sender), state, extensions);
        let response = Response::from(response.await);
        if response.error_code.is_none() {
            // jsonrpsee sends a copy of the response before the first notification.
            notifications.recv().await;
            budget.add_subscription(Notifications { receiver: notifications, _reservation: reservation });
        }
        response
    }
}
