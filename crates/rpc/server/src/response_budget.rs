//! Fits the responses to one message into `max_response_bytes` and the memory budget.
//!
//! A response that does not fit is replaced by itself, never with its whole batch, and never by an error that would
//! deny an admitted transaction.

use alloy_primitives::{Bytes, keccak256};
use futures::channel::oneshot;
use interlane_rpc_methods::caller::Caller;
use interlane_rpc_methods::error::{Result, RpcError};
use interlane_rpc_methods::memory::{PREPAID_ENTRY_BYTES, Reservation};
use jsonrpsee::types::error::{OVERSIZED_RESPONSE_CODE, reject_too_big_batch_response};
use jsonrpsee::types::{ErrorObjectOwned, Params};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::message::{Call, Request};
use crate::response::Response;
use crate::session::{LIST_SEND_METHOD, Notifications, SEND_METHOD, SYNC_SEND_METHOD, Session};

/// A response up to this size is always sent, because its refusal would be about as long.
const SMALL_RESPONSE_BYTES: usize = 384;

/// The text to send for one message, which counts as unsent, and the subscriptions that may notify after it.
pub(crate) struct EncodedResponse {
    pub text: String,
    /// Sent once `text` is written to the socket.
    pub sent_signals: Vec<oneshot::Sender<()>>,
    pub subscriptions: Vec<Notifications>,
}

struct State {
    reservation: Reservation,
    remaining_bytes: usize,
    /// Why the first response was refused. The batch's remaining queries get the same error without running.
    refusal: Option<ErrorObjectOwned>,
    subscriptions: Vec<Notifications>,
}

pub(crate) struct ResponseBudget<'a> {
    session: &'a Session,
    state: Mutex<State>,
}

impl<'a> ResponseBudget<'a> {
    pub fn new(session: &'a Session) -> Self {
        let reservation = session.peer.memory.create_reservation();
        let remaining_bytes = session.chain.config().max_response_bytes as usize;
        Self {
            session,
            state: Mutex::new(State { reservation, remaining_bytes, refusal: None, subscriptions: Vec::new() }),
        }
    }

    /// Reserves a small response for each of `requests`.
    pub fn reserve_entries(&self, requests: &[Request]) -> Result<()> {
        let byte_count = requests.iter().map(|request| PREPAID_ENTRY_BYTES + request.id().len()).sum();
        self.state.lock().reservation.add_bytes(byte_count)
    }

    pub fn add_subscription(&self, notifications: Notifications) {
        self.state.lock().subscriptions.push(notifications);
    }

    pub fn get_refusal(&self) -> Option<ErrorObjectOwned> {
        self.state.lock().refusal.clone()
    }

    /// Counts `response`, unless it does not fit.
    pub fn add_response(&self, response: &Response) -> std::result::Result<(), ErrorObjectOwned> {
        let byte_count = response.text.len();
        if byte_count <= SMALL_RESPONSE_BYTES {
            return Ok(());
        }
        self.session.peer.client.budget.record_response(byte_count, Instant::now());
        let state = &mut *self.state.lock();
        let result = if byte_count > state.remaining_bytes {
            Err(reject_too_big_batch_response(self.session.chain.config().max_response_bytes as usize))
        } else {
            state.reservation.add_bytes(byte_count).map_err(Into::into)
        };
        match &result {
            Ok(()) => state.remaining_bytes -= byte_count,
            Err(error) => state.refusal = Some(error.clone()),
        }
        result
    }

    /// Returns `response`, that of `call`, or the error that replaces it.
    pub fn accept_response(&self, call: &Call, response: Response) -> Response {
        // The method has reserved its response before it admitted anything.
        if call.method == LIST_SEND_METHOD {
            return response;
        }
        let is_oversized = response.error_code == Some(OVERSIZED_RESPONSE_CODE);
        let has_result = is_oversized || response.error_code.is_none();
        let is_receipt = call.method == SYNC_SEND_METHOD && has_result;
        let refusal = match self.add_response(&response) {
            Ok(()) if is_oversized => response,
            Ok(()) => return response,
            Err(_) if matches!(&*call.method, SEND_METHOD | SYNC_SEND_METHOD) && !is_receipt => return response,
            Err(error) => Response::from_error(error),
        };
        if is_receipt && let Ok(transaction) = Params::new(call.params).sequence().next::<Bytes>() {
            let cause = "is finalized, but its receipt exceeds a size limit";
            return Response::from_error(RpcError::describe_unconfirmed(keccak256(transaction), cause));
        }
        // The filter's next poll returns these changes again.
        if matches!(&*call.method, "eth_getFilterChanges" | "eth_getFilterLogs") && has_result {
            Caller::get_current().fail_last_signal();
        }
        refusal
    }

    pub fn finish_response(self, id: &str, response: &Response) -> EncodedResponse {
        let mut text = String::with_capacity(id.len() + response.text.len());
        response.write_text(&mut text, id);
        self.finish_text(text)
    }

    pub fn finish_batch(self, responses: Vec<(&str, &Response)>) -> EncodedResponse {
        let length: usize = responses.iter().map(|(id, response)| id.len() + response.text.len()).sum();
        let mut text = String::with_capacity(length + 1);
        for (id, response) in responses {
            text.push(if text.is_empty() { '[' } else { ',' });
            response.write_text(&mut text, id);
        }
        text.push(']');
        self.finish_text(text)
    }

    fn finish_text(self, text: String) -> EncodedResponse {
        let sent_signals = Caller::get_current().queue_response(text.len());
        EncodedResponse { text, sent_signals, subscriptions: self.state.into_inner().subscriptions }
    }
}
