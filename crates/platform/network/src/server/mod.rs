//! The listening side: typed handlers.

mod connection;
mod quota;

use std::{
    collections::BTreeMap,
    marker::PhantomData,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use interlane_primitives::{NodeId, codec};
use interlane_wire::{Method, Payload, RequestError};
use parking_lot::RwLock;
use tokio::sync::Notify;

use crate::{
    Direction, Encoded, Network, NetworkError,
    frame::{Frame, Kind, MAX_RESPONSE_BYTES, SUBSCRIPTION_WINDOW_BYTES},
    interceptor::Target,
    outbox::Outbox,
};

/// A peer that leaves this many bytes of one method's responses unread is disconnected.
const MAX_UNREAD_BYTES: usize = 2 * MAX_RESPONSE_BYTES;

/// Decodes a request and starts to handle it. The future, if there is one, sends the responses.
type Handler = Arc<dyn Fn(Responder, &[u8]) -> Result<Option<BoxFuture<'static, ()>>, RequestError> + Send + Sync>;

#[derive(Default)]
pub(crate) struct Handlers {
    /// By method id, and whether they serve subscriptions.
    by_method: RwLock<BTreeMap<(u16, bool), Handler>>,
    /// See [`Network::divert_calls`]. One that returns no future has declined the request.
    diversions: RwLock<BTreeMap<(u16, bool), Handler>>,
}

fn create_handler<M: Method>(
    start: impl Fn(Responder, M) -> Option<BoxFuture<'static, ()>> + Send + Sync + 'static,
) -> Handler {
    Arc::new(move |responder, payload| {
        Ok(start(responder, codec::decode(payload).map_err(|error| RequestError::Invalid(error.to_string()))?))
    })
}

fn create_missing_handler_refusal(method: u16, kind: Kind) -> RequestError {
    RequestError::Unavailable(format!("method {method} has no {kind:?} handler"))
}

impl NetworkError {
    /// Returns whether the peer has no handler for calls of `M`, because it is starting or runs an earlier release.
    pub fn is_missing_handler<M: Method>(&self) -> bool {
        *self == create_missing_handler_refusal(M::ID, Kind::Call).into()
    }
}

/// The flow control of one subscription.
#[derive(Default)]
struct Window {
    uncredited_bytes: AtomicUsize,
    credit_signal: Notify,
}

/// Sends the responses to one request.
#[derive(Clone)]
struct Responder {
    network: Network,
    outbox: Arc<Outbox>,
    peer: NodeId,
    method: u16,
    /// `None` for a notification.
    stream_id: Option<u64>,
    window: Arc<Window>,
}

impl Responder {
    fn send_frame(&self, kind: Kind, payload: Bytes) {
        let Some(stream_id) = self.stream_id else { return };
        let frame = Frame { kind, method: self.method, stream_id, payload };
        self.window.uncredited_bytes.fetch_add(frame.get_cost(), SeqCst);
        if !self.outbox.push(frame, MAX_UNREAD_BYTES) {
            // No later frame may be written, or a subscriber would see a gap.
            self.outbox.close();
        }
    }

    fn send_response(&self, payload: Bytes) {
        match self.network.0.interceptors.apply(Target::Response(Direction::Outgoing, self.method), self.peer, payload)
        {
            Some(payload) if payload.len() > MAX_RESPONSE_BYTES => self.send_refusal(&RequestError::Invalid(format!(
                "the response has {} bytes, the maximum is {MAX_RESPONSE_BYTES}",
                payload.len()
            ))),
            Some(payload) => self.send_frame(Kind::Response, payload),
            None => {}
        }
    }

    fn send_result(&self, result: Result<impl Payload, RequestError>) {
        match result {
            Ok(response) => self.send_response(codec::encode(&response).into()),
            Err(refusal) => self.send_refusal(&refusal),
        }
    }

    fn send_refusal(&self, refusal: &RequestError) {
        self.send_frame(Kind::RequestError, codec::encode(refusal).into());
    }
}

/// Sends the items of one subscription.
pub struct Publisher<T> {
    responder: Responder,
    marker: PhantomData<fn(T)>,
}

impl<T: Payload> Publisher<T> {
    /// Sends `item`. It waits while the subscriber has 8 MiB unread, which delays nothing else on the connection.
    pub async fn send(&mut self, item: &T) {
        self.send_encoded(&Encoded::new(item)).await;
    }

    /// Like [`Publisher::send`], for an item that goes to several subscribers.
    pub async fn send_encoded(&mut self, item: &Encoded<T>) {
        let window = &self.responder.window;
        while window.uncredited_bytes.load(SeqCst) >= SUBSCRIPTION_WINDOW_BYTES {
            window.credit_signal.notified().await;
        }
        self.responder.send_response(item.bytes.clone());
    }
}

impl Network {
    fn set_handler<M: Method>(
        &self,
        is_subscription: bool,
        start: impl Fn(Responder, M) -> Option<BoxFuture<'static, ()>> + Send + Sync + 'static,
    ) {
        let handler = create_handler(start);
        let handler: Handler = Arc::new(move |responder, payload| {
            // The caller's link and its unread responses bound the work of a call, but not that of a discarded response.
            if responder.stream_id.is_none() && size_of::<M::Response>() > 0 {
                return Err(RequestError::Invalid(format!("{} is not a notification", M::NAME)));
            }
            let diversion = responder.network.0.handlers.diversions.read().get(&(M::ID, is_subscription)).cloned();
            match diversion.map_or(Ok(None), |diversion| diversion(responder.clone(), payload))? {
                None => handler(responder, payload),
                future => Ok(future),
            }
        });
        self.0.handlers.by_method.write().insert((M::ID, is_subscription), handler);
    }

    /// Returns whether calls or notifications of `M` have a handler.
    pub fn has_handler<M: Method>(&self) -> bool {
        self.0.handlers.by_method.read().contains_key(&(M::ID, false))
    }

    /// Answers calls of `M`, and its notifications if the response is `()`. `handler` gets the caller's authenticated id.
    ///
    /// `handler` itself runs on the connection's task, in request order, and must be quick. The futures that it
    /// returns run concurrently and to completion, even if the caller has gone.
    pub fn serve_calls<M: Method, F>(&self, handler: impl Fn(NodeId, M) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<M::Response, RequestError>> + Send + 'static,
    {
        self.set_handler(false, move |responder, request| {
            Some(handler(responder.peer, request).map(move |result| responder.send_result(result)).boxed())
        });
    }

    /// Answers the calls of `M` for which `handler` returns a future, in place of the handler of [`Self::serve_calls`].
    pub fn divert_calls<M: Method, F>(&self, handler: impl Fn(NodeId, M) -> Option<F> + Send + Sync + 'static)
    where
        F: Future<Output = Result<M::Response, RequestError>> + Send + 'static,
    {
        let diversion = create_handler(move |responder, request| {
            Some(handler(responder.peer, request)?.map(move |result| responder.send_result(result)).boxed())
        });
        self.0.handlers.diversions.write().insert((M::ID, false), diversion);
    }

    /// Takes notifications of `M`, and acknowledges its calls. `handler` runs on the connection's task, in request
    /// order, and must be quick.
    pub fn serve_notifications<M: Method<Response = ()>>(&self, handler: impl Fn(NodeId, M) + Send + Sync + 'static) {
        self.set_handler(false, move |responder, request| {
            handler(responder.peer, request);
            responder.send_response(Bytes::new());
            None
        });
    }

    /// Serves subscriptions of `M`. The handler's future is dropped when the subscriber unsubscribes or disconnects.
    pub fn serve_subscriptions<M: Method, F>(
        &self,
        handler: impl Fn(NodeId, M, Publisher<M::Response>) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<(), RequestError>> + Send + 'static,
    {
        self.set_handler(true, move |responder, request| {
            let publisher = Publisher { responder: responder.clone(), marker: PhantomData };
            let future = handler(responder.peer, request, publisher).map(move |result| match result {
                Ok(()) => responder.send_frame(Kind::End, Bytes::new()),
                Err(refusal) => responder.send_refusal(&refusal),
            });
            Some(future.boxed())
        });
    }
}
