//! Accepts connections, and dispatches their requests to handlers.
//!
//! Anyone may connect. Peers without a known address share one set of limits, so they cannot exclude registered nodes.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use interlane_primitives::NodeId;
use interlane_runtime::{Listener, Task};
use interlane_wire::RequestError;
use parking_lot::Mutex;

use super::{
    MAX_UNREAD_BYTES, Responder, Window, create_missing_handler_refusal,
    quota::{Allowance, Quota},
};
use crate::{
    Direction, Network,
    frame::{CREDIT_BYTES, Frame, Kind, MAX_REQUEST_BYTES, create_protocol_error},
    handshake::Session,
    interceptor::Target,
    transport::exchange_frames,
};

/// An unfinished handshake is aborted once this many later connections have been accepted.
const MAX_HANDSHAKE_COUNT: usize = 1024;
const MAX_SUBSCRIPTIONS_PER_CONNECTION: usize = 256;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The method id of the refusal of a request without a handler. Each id in use has a send queue and a metric series.
const UNKNOWN_METHOD: u16 = 0;

/// The key `None` stands for all anonymous peers.
type Quotas = Arc<Mutex<BTreeMap<Option<NodeId>, Quota>>>;

impl Network {
    /// Accepts connections on `address` until the process stops, and returns the bound address. A request for a
    /// method that has no handler yet is refused as unavailable.
    pub fn listen(&self, address: &str) -> io::Result<String> {
        let listener = self.runtime().listen(address)?;
        let local_address = listener.get_local_address()?;
        self.serve_calls(|_, interlane_wire::Ping| std::future::ready(Ok(())));
        self.runtime().spawn(self.clone().accept_connections(listener));
        Ok(local_address)
    }

    async fn accept_connections(self, mut listener: Listener) {
        let quotas = Quotas::default();
        let mut handshakes = VecDeque::new();
        loop {
            let socket = match listener.accept().await {
                Ok(socket) => socket,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    self.runtime().sleep(ACCEPT_RETRY_INTERVAL).await;
                    continue;
                }
            };
            let (network, quotas, host) = (self.clone(), quotas.clone(), socket.remote_host.clone());
            let handshake = self.runtime().spawn(async move {
                match network.0.identity.accept(socket).await {
                    Ok((peer, session)) => {
                        drop(network.runtime().spawn(network.clone().serve_connection(peer, host, session, quotas)))
                    }
                    Err(error) => tracing::debug!(%error, "incoming handshake failed"),
                }
            });
            handshakes.push_front(handshake.abort_on_drop());
            handshakes.truncate(MAX_HANDSHAKE_COUNT);
        }
    }

    async fn serve_connection(self, peer: NodeId, host: String, session: Session, quotas: Quotas) {
        let is_registered = self.is_registered(peer);
        let (key, create_quota) = (is_registered.then_some(peer), || Quota::new(is_registered));
        let now = self.runtime().now();
        let Some(allowance) = quotas.lock().entry(key).or_insert_with(create_quota).admit_connection(host, now) else {
            return tracing::debug!(%peer, "refused a connection above the limit");
        };
        let outbox = allowance.outbox.clone();
        let mut connection = Connection { network: self.clone(), peer, allowance, subscriptions: BTreeMap::new() };
        let handle_frame = |frame| connection.handle_frame(frame);
        let record_chunk = |method| self.0.chunk_counts.record_chunk(peer, method);
        let Err(error) =
            exchange_frames(self.runtime(), session, &outbox, MAX_REQUEST_BYTES, record_chunk, handle_frame).await;
        tracing::debug!(%peer, %error, "incoming connection ended");
    }
}

struct Connection {
    network: Network,
    peer: NodeId,
    allowance: Arc<Allowance>,
    /// Dropping an entry aborts its handler.
    subscriptions: BTreeMap<u64, (Arc<Window>, Task)>,
}

impl Connection {
    fn handle_frame(&mut self, frame: Frame) -> io::Result<()> {
        match frame.kind {
            Kind::Notify | Kind::Call | Kind::Subscribe => {
                let mut responder = Responder {
                    network: self.network.clone(),
                    outbox: self.allowance.outbox.clone(),
                    peer: self.peer,
                    method: frame.method,
                    stream_id: (frame.kind != Kind::Notify).then_some(frame.stream_id),
                    window: Arc::default(),
                };
                if let Err(refusal) = self.start_handler(frame, &mut responder) {
                    tracing::debug!(peer = %self.peer, method = responder.method, %refusal, "refused a request");
                    responder.send_refusal(&refusal);
                }
            }
            Kind::Credit => {
                if let Some((window, _)) = self.subscriptions.get(&frame.stream_id) {
                    let result =
                        window.uncredited_bytes.fetch_update(SeqCst, SeqCst, |bytes| bytes.checked_sub(CREDIT_BYTES));
                    result.map_err(|bytes| create_protocol_error(format!("credit for only {bytes} sent bytes")))?;
                    window.credit_signal.notify_one();
                }
            }
            Kind::Unsubscribe => {
                if self.subscriptions.remove(&frame.stream_id).is_some() {
                    self.allowance.outbox.discard_stream(frame.stream_id);
                }
            }
            kind => return Err(create_protocol_error(format!("unexpected {kind:?} frame from a dialer"))),
        }
        Ok(())
    }

    fn start_handler(&mut self, frame: Frame, responder: &mut Responder) -> Result<(), RequestError> {
        let Frame { kind, method, stream_id, payload } = frame;
        let target = Target::Request(Direction::Incoming, method);
        let Some(payload) = self.network.0.interceptors.apply(target, self.peer, payload) else { return Ok(()) };
        let is_subscription = kind == Kind::Subscribe;
        let Some(handler) = self.network.0.handlers.by_method.read().get(&(method, is_subscription)).cloned() else {
            responder.method = UNKNOWN_METHOD;
            return Err(create_missing_handler_refusal(method, kind));
        };
        if self.allowance.outbox.get_queued_bytes(method) >= MAX_UNREAD_BYTES / 4 {
            return Err(RequestError::Unavailable(format!("earlier responses of method {method} are unread")));
        }
        if is_subscription && self.subscriptions.len() >= MAX_SUBSCRIPTIONS_PER_CONNECTION {
            return Err(RequestError::Unavailable(format!(
                "{MAX_SUBSCRIPTIONS_PER_CONNECTION} subscriptions are open"
            )));
        }
        let permit = self.allowance.admit_request(payload.len())?;
        if let Some(future) = handler(responder.clone(), &payload)? {
            let task = self.network.runtime().spawn(async move {
                future.await;
                drop(permit);
            });
            if is_subscription {
                self.subscriptions.insert(stream_id, (responder.window.clone(), task.abort_on_drop()));
            }
        }
        Ok(())
    }
}
