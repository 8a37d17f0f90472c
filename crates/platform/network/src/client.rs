//! The dialing side: calls, notifications and subscriptions.

use std::{
    collections::BTreeMap,
    io,
    marker::PhantomData,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use interlane_primitives::{NodeId, codec};
use interlane_runtime::Instant;
use interlane_wire::{Method, Payload};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use crate::{
    Direction, Encoded, Network, NetworkError,
    budget::Budget,
    dial_failures::DialFailures,
    frame::{
        CREDIT_BYTES, Frame, Kind, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, SUBSCRIPTION_WINDOW_BYTES,
        create_protocol_error,
    },
    handshake::Identity,
    interceptor::Target,
    outbox::Outbox,
    progress::ChunkCounts,
    transport::exchange_frames,
};

/// The shortest time between two attempts to dial one peer. It also paces a caller that retries in a loop.
const DIAL_INTERVAL: Duration = Duration::from_millis(25);
/// Queued requests of one method to one peer.
const MAX_QUEUED_BYTES: usize = 32 << 20;

/// The latest connection to each peer.
#[derive(Default)]
pub(crate) struct Connections(Mutex<BTreeMap<NodeId, Arc<Connection>>>);

impl Drop for Connections {
    fn drop(&mut self) {
        self.0.get_mut().values().for_each(|connection| connection.close("the endpoint was dropped".into()));
    }
}

struct OpenStream {
    /// Bounded by `uncredited_bytes`.
    sender: mpsc::UnboundedSender<Frame>,
    uncredited_bytes: usize,
}

#[derive(Default)]
struct Streams {
    last_id: u64,
    open: BTreeMap<u64, OpenStream>,
}

struct Connection {
    peer: NodeId,
    dial_time: Instant,
    outbox: Outbox,
    streams: Mutex<Streams>,
    has_session: AtomicBool,
    chunk_counts: Arc<ChunkCounts>,
    dial_failures: Arc<DialFailures>,
    /// Set before `streams` is cleared.
    failure: OnceLock<NetworkError>,
    /// Shared by the successive connections to `peer`.
    close_signal: Arc<Notify>,
}

impl Connection {
    async fn run(&self, identity: &Identity, address: Option<&str>) -> io::Result<std::convert::Infallible> {
        if self.dial_time > identity.runtime.now() {
            identity.runtime.sleep_until(self.dial_time).await;
        }
        let address = address.ok_or(io::ErrorKind::AddrNotAvailable)?;
        let session = identity.dial(self.peer, address).await;
        self.dial_failures.record_dial(address, session.as_ref().err(), identity.runtime.now());
        let session = session?;
        self.has_session.store(true, Relaxed);
        let record_chunk = |method| self.chunk_counts.record_chunk(self.peer, method);
        let handle_frame = |frame| self.handle_frame(frame);
        exchange_frames(&identity.runtime, session, &self.outbox, MAX_RESPONSE_BYTES, record_chunk, handle_frame)
            .await
            .inspect_err(|error| {
                tracing::debug!(address, %error, "connection failed");
                if error.kind() != io::ErrorKind::TimedOut && self.failure.get().is_none() {
                    self.close_signal.notify_waiters();
                }
            })
    }

    fn handle_frame(&self, frame: Frame) -> io::Result<()> {
        // An unknown stream is a call that timed out or a subscription that was dropped.
        if let Some(stream) = self.streams.lock().open.get_mut(&frame.stream_id) {
            let limit_bytes =
                SUBSCRIPTION_WINDOW_BYTES + if frame.kind == Kind::Response { 0 } else { 2 * MAX_RESPONSE_BYTES };
            if stream.uncredited_bytes >= limit_bytes {
                return Err(create_protocol_error(format!("the peer exceeded the window of method {}", frame.method)));
            }
            stream.uncredited_bytes += frame.get_cost();
            stream.sender.send(frame).ok();
        }
        Ok(())
    }

    fn close(&self, cause: String) {
        self.failure.get_or_init(|| NetworkError::Disconnected { peer: self.peer, cause });
        self.streams.lock().open.clear();
        self.outbox.close();
    }
}

impl Network {
    /// Dials `peer` now, unless it is connected, so that a later request does not wait for the handshake.
    pub fn connect(&self, peer: NodeId) {
        self.get_connection(peer);
    }

    /// Returns whether this endpoint's connection to `peer` has completed its handshake, and has not failed since.
    pub fn is_connected(&self, peer: NodeId) -> bool {
        let is_open =
            |connection: &Arc<Connection>| connection.has_session.load(Relaxed) && connection.failure.get().is_none();
        self.0.connections.0.lock().get(&self.get_route(peer)).is_some_and(is_open)
    }

    /// Closes the connection to `peer`, and fails its calls and subscriptions. The next request dials again.
    pub fn disconnect(&self, peer: NodeId) {
        if let Some(connection) = self.0.connections.0.lock().get(&peer) {
            connection.close("connection closed locally".into());
        }
    }

    /// Dials `peer` unless it is connected, and completes once it has closed this or a later connection.
    ///
    /// A process that exits closes its connections at once. A failure to connect, or mere silence, does not count.
    pub fn wait_for_close(&self, peer: NodeId) -> impl Future<Output = ()> + Send + use<> {
        self.get_connection(peer).close_signal.clone().notified_owned()
    }

    fn get_connection(&self, peer: NodeId) -> Arc<Connection> {
        let peer = self.get_route(peer);
        let mut connections = self.0.connections.0.lock();
        let (earliest_dial_time, close_signal) = match connections.get(&peer) {
            Some(connection) if connection.failure.get().is_none() => return connection.clone(),
            Some(connection) => (connection.dial_time + DIAL_INTERVAL, connection.close_signal.clone()),
            None => Default::default(),
        };
        let now = self.runtime().now();
        let connection = Arc::new(Connection {
            peer,
            dial_time: earliest_dial_time.clamp(now, now + DIAL_INTERVAL),
            outbox: Outbox::new(Budget::default()),
            streams: Mutex::default(),
            has_session: AtomicBool::new(false),
            chunk_counts: self.0.chunk_counts.clone(),
            dial_failures: self.0.dial_failures.clone(),
            failure: OnceLock::new(),
            close_signal,
        });
        connections.insert(peer, connection.clone());
        drop(connections);
        let (identity, address) = (self.0.identity.clone(), self.0.addresses.read().get(&peer).cloned());
        let task_connection = connection.clone();
        self.runtime().spawn(async move {
            let Err(error) = task_connection.run(&identity, address.as_deref()).await;
            task_connection.close(format!("{}: {error}", address.as_deref().unwrap_or("unknown address")));
        });
        connection
    }

    fn send_request<M: Method>(
        &self,
        connection: &Connection,
        kind: Kind,
        stream_id: u64,
        request: &Encoded<M>,
    ) -> Result<(), NetworkError> {
        let (peer, target) = (connection.peer, Target::Request(Direction::Outgoing, M::ID));
        let Some(payload) = self.0.interceptors.apply(target, peer, request.bytes.clone()) else { return Ok(()) };
        if payload.len() > MAX_REQUEST_BYTES {
            return Err(NetworkError::TooLarge { method: M::NAME, length: payload.len() });
        }
        let is_queued = connection.outbox.push(Frame { kind, method: M::ID, stream_id, payload }, MAX_QUEUED_BYTES);
        is_queued.then_some(()).ok_or(NetworkError::QueueFull { peer, method: M::NAME })
    }

    fn open_stream<M: Method>(&self, peer: NodeId, kind: Kind, request: &Encoded<M>) -> Subscription<M::Response> {
        let connection = self.get_connection(peer);
        let (sender, receiver) = mpsc::unbounded_channel();
        let mut streams = connection.streams.lock();
        streams.last_id += 1;
        let stream_id = streams.last_id;
        if connection.failure.get().is_none() {
            streams.open.insert(stream_id, OpenStream { sender, uncredited_bytes: 0 });
        }
        drop(streams);
        Subscription {
            error: self.send_request(&connection, kind, stream_id, request).err(),
            network: self.clone(),
            peer,
            connection,
            kind,
            method: M::ID,
            max_elements: M::MAX_RESPONSE_ELEMENTS,
            stream_id,
            receiver,
            consumed_bytes: 0,
            marker: PhantomData,
        }
    }

    /// Queues `request` for `peer` at once, before the future is polled, and waits at most `timeout` for the response.
    pub fn call<M: Method>(
        &self,
        peer: NodeId,
        request: &M,
        timeout: Duration,
    ) -> impl Future<Output = Result<M::Response, NetworkError>> + Send + 'static + use<M> {
        self.call_encoded(peer, &Encoded::new(request), timeout)
    }

    /// Like [`Network::call`], for a request that goes to several peers.
    pub fn call_encoded<M: Method>(
        &self,
        peer: NodeId,
        request: &Encoded<M>,
        timeout: Duration,
    ) -> impl Future<Output = Result<M::Response, NetworkError>> + Send + 'static + use<M> {
        let (mut stream, runtime) = (self.open_stream(peer, Kind::Call, request), self.runtime().clone());
        async move { runtime.timeout(timeout, stream.next()).await? }
    }

    /// Sends `notification` to `peer` without waiting. It is lost if the queue is full or the connection fails.
    pub fn notify<M: Method<Response = ()>>(&self, peer: NodeId, notification: &M) {
        self.broadcast([&peer], notification);
    }

    /// Calls [`Network::notify`] for each of `peers`, and encodes `notification` once.
    pub fn broadcast<'a, M: Method<Response = ()>>(
        &self,
        peers: impl IntoIterator<Item = &'a NodeId>,
        notification: &M,
    ) {
        let notification = Encoded::new(notification);
        for &peer in peers {
            if let Err(error) = self.send_request(&self.get_connection(peer), Kind::Notify, 0, &notification) {
                metrics::counter!("interlane_network_dropped_notifications_total", "method" => M::NAME).increment(1);
                tracing::debug!(%error, "dropped a notification");
            }
        }
    }

    /// Subscribes to `peer`. A failure to connect, or a refusal, is the result of the first [`Subscription::next`].
    pub fn subscribe<M: Method>(&self, peer: NodeId, request: &M) -> Subscription<M::Response> {
        self.open_stream(peer, Kind::Subscribe, &Encoded::new(request))
    }
}

/// The items that a peer publishes, in order and without gaps. Dropping it stops the peer's handler.
pub struct Subscription<T> {
    network: Network,
    /// The addressee, which differs from the peer of `connection` if the endpoint has an upstream.
    peer: NodeId,
    connection: Arc<Connection>,
    /// A call is a stream whose first item is its only one.
    kind: Kind,
    method: u16,
    max_elements: Option<usize>,
    stream_id: u64,
    receiver: mpsc::UnboundedReceiver<Frame>,
    /// What has been read and not yet credited to the publisher.
    consumed_bytes: usize,
    error: Option<NetworkError>,
    marker: PhantomData<fn() -> T>,
}

impl<T: Payload> Subscription<T> {
    /// Waits for the next item. An error is final, and later calls repeat it. Cancelling the wait loses nothing.
    pub async fn next(&mut self) -> Result<T, NetworkError> {
        std::future::poll_fn(|context| self.poll_next(context)).await
    }

    /// The polling form of [`Subscription::next`].
    pub fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Result<T, NetworkError>> {
        loop {
            if let Some(error) = &self.error {
                return Poll::Ready(Err(error.clone()));
            }
            let frame = ready!(self.receiver.poll_recv(context));
            let frame = frame.ok_or_else(|| self.connection.failure.get().cloned().unwrap_or(NetworkError::Ended));
            match frame.and_then(|frame| self.decode_frame(frame)) {
                Ok(Some(item)) => return Poll::Ready(Ok(item)),
                Ok(None) => {}
                Err(error) => self.error = Some(error),
            }
        }
    }

    /// Returns `None` if an interceptor dropped the item.
    fn decode_frame(&mut self, frame: Frame) -> Result<Option<T>, NetworkError> {
        let peer = self.connection.peer;
        let convert_error = |error: codec::DecodeError| NetworkError::Malformed { peer, cause: error.to_string() };
        match frame.kind {
            Kind::Response => {
                self.return_credit(frame.get_cost());
                let target = Target::Response(Direction::Incoming, self.method);
                let payload = self.network.0.interceptors.apply(target, peer, frame.payload);
                // Borsh starts a list with its length.
                if let Some(maximum) = self.max_elements
                    && let Some(prefix) = payload.as_deref().and_then(<[u8]>::first_chunk)
                    && let element_count = u32::from_le_bytes(*prefix) as usize
                    && element_count > maximum
                {
                    let cause = format!("the response has {element_count} elements, the maximum is {maximum}");
                    return Err(NetworkError::Malformed { peer, cause });
                }
                payload.map(|payload| codec::decode(&payload)).transpose().map_err(convert_error)
            }
            Kind::RequestError => Err(codec::decode(&frame.payload).map_or_else(convert_error, NetworkError::Refused)),
            _ => Err(NetworkError::Ended),
        }
    }
}

impl<T> Subscription<T> {
    /// Returns the id that the subscription was addressed to.
    pub fn peer(&self) -> NodeId {
        self.peer
    }

    fn return_credit(&mut self, consumed_bytes: usize) {
        self.consumed_bytes += consumed_bytes;
        while self.consumed_bytes >= CREDIT_BYTES {
            self.consumed_bytes -= CREDIT_BYTES;
            if let Some(stream) = self.connection.streams.lock().open.get_mut(&self.stream_id) {
                stream.uncredited_bytes -= CREDIT_BYTES;
            }
            self.send_control_frame(Kind::Credit);
        }
    }

    fn send_control_frame(&self, kind: Kind) {
        if self.kind == Kind::Subscribe {
            let frame = Frame { kind, method: self.method, stream_id: self.stream_id, payload: Bytes::new() };
            if !self.connection.outbox.push(frame, usize::MAX) {
                self.connection.close("the send queues are full".into());
            }
        }
    }
}

impl<T> Drop for Subscription<T> {
    fn drop(&mut self) {
        self.connection.streams.lock().open.remove(&self.stream_id);
        self.send_control_frame(Kind::Unsubscribe);
    }
}
