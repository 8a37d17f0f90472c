//! JSON-RPC over WebSocket. Each message runs in a task of its own, which owns the message's memory reservation.

use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::io::{BufReader, BufWriter};
use hyper::StatusCode;
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use interlane_rpc_methods::caller::WebSocketState;
use interlane_rpc_methods::memory::Reservation;
use soketto::connection::Error;
use soketto::handshake::http::Server;
use soketto::{Incoming, Receiver, Sender};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, interval_at};

use crate::frames::{MessageReservations, TrackedStream};
use crate::http::{HttpRequest, HttpResponse, describe_invalid_request};
use crate::refusal::REFUSAL_TIMEOUT;
use crate::session::{Notifications, Session};
use crate::threads::ConnectionThreads;

/// Calls of one connection that run at a time, apart from those that wait for a receipt or for an overloaded
/// chain. Further requests stay in the socket, so that a short burst is not refused.
const MAX_CONCURRENT_CALLS: usize = 256;
/// Messages that wait for the socket. Their bytes count against the memory budget.
const MAX_OUTGOING_MESSAGES: usize = 256;
/// About 25 transactions.
const MIN_LARGE_MESSAGE_BYTES: usize = 8 << 10;
const MAX_PING_INTERVAL: Duration = Duration::from_secs(30);

type Stream = BufReader<BufWriter<TrackedStream<TokioIo<Upgraded>>>>;
/// A message's text, and the signals to send once it is written to the socket.
type OutgoingMessage = (String, Vec<oneshot::Sender<()>>);
type Outgoing = mpsc::Sender<OutgoingMessage>;

/// Answers the handshake `request`, and serves the connection on one of `threads` once it is upgraded.
pub(crate) fn upgrade_connection(session: Session, request: HttpRequest, threads: &ConnectionThreads) -> HttpResponse {
    let mut handshake = Server::new();
    let response = match handshake.receive_request(&request) {
        Ok(response) => response.map(|()| Default::default()),
        Err(error) => return describe_invalid_request(StatusCode::BAD_REQUEST, format!("invalid handshake: {error}")),
    };
    session.peer.permit.record_upgrade();
    let batch_executor = threads.batch_executor.clone();
    threads.select_websocket_executor().spawn(async move {
        let Ok(upgraded) = hyper::upgrade::on(request).await else { return };
        let config = session.chain.config();
        let max_bytes = config.max_request_bytes as usize;
        let ping_interval = MAX_PING_INTERVAL.min(Duration::from_millis(config.idle_timeout_ms.get()) / 4);
        let (stream, reservations) =
            TrackedStream::new(TokioIo::new(upgraded), session.peer.memory.create_reservation(), max_bytes);
        let mut builder = handshake.into_builder(BufReader::new(BufWriter::new(stream)));
        builder.set_max_message_size(max_bytes);
        let ((sender, receiver), (outgoing, queue)) = (builder.finish(), mpsc::channel(MAX_OUTGOING_MESSAGES));
        let (state, eviction) = (Arc::<WebSocketState>::default(), session.peer.permit.eviction.clone());
        let (call_permits, session) =
            (Arc::new(Semaphore::new(MAX_CONCURRENT_CALLS)), Arc::new(session.with_subscriptions(state.clone())));
        let result = tokio::select! {
            () = state.close_request.notified() => Ok(()),
            () = eviction.cancelled() => Ok(()),
            result = write_messages(sender, queue, ping_interval, &call_permits) => result,
            result = read_messages(session, receiver, reservations, outgoing, &call_permits, batch_executor) => result,
        };
        tracing::debug!(?result, "closed a WebSocket connection");
    });
    response
}

/// Pings only a connection that is idle and is being read.
///
/// A client such as soketto stops reading until it has written the pong, which waits behind its blocked write. This server
/// stops reading while its own write is blocked, so a ping during traffic can deadlock both.
async fn write_messages(
    mut sender: Sender<Stream>,
    mut queue: mpsc::Receiver<OutgoingMessage>,
    ping_interval: Duration,
    call_permits: &Semaphore,
) -> Result<(), Error> {
    let (mut pings, mut messages) = (interval_at(Instant::now() + ping_interval, ping_interval), Vec::new());
    loop {
        tokio::select! {
            1.. = queue.recv_many(&mut messages, MAX_OUTGOING_MESSAGES) => {
                for (text, sent_signals) in messages.drain(..) {
                    sender.send_text_owned(text).await?;
                    for signal in sent_signals {
                        sender.flush().await?;
                        signal.send(()).ok();
                    }
                }
            }
            _ = pings.tick() => {
                if call_permits.available_permits() > 0 {
                    sender.send_ping([][..].try_into().expect("an empty payload fits a ping")).await?;
                }
            }
        }
        sender.flush().await?;
        pings.reset();
    }
}

async fn read_messages(
    session: Arc<Session>,
    mut receiver: Receiver<Stream>,
    mut reservations: MessageReservations,
    outgoing: Outgoing,
    call_permits: &Arc<Semaphore>,
    batch_executor: Handle,
) -> Result<(), Error> {
    loop {
        let call_permit = call_permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        let mut message = Vec::new();
        match receiver.receive(&mut message).await {
            Ok(Incoming::Data(_)) => {
                let reservation =
                    reservations.try_recv().map_err(std::io::Error::other)?.map_err(std::io::Error::other)?;
                let is_large = message.len() >= MIN_LARGE_MESSAGE_BYTES;
                // One connection can carry more calls than its thread could answer.
                let response = handle_message(session.clone(), message, reservation, call_permit, outgoing.clone());
                if is_large {
                    batch_executor.spawn(response);
                } else {
                    session.chain.node().runtime.spawn(response);
                }
            }
            Ok(Incoming::Pong(_)) => {}
            Ok(Incoming::Closed(_)) => return Ok(()),
            Err(error) => {
                let refusal = std::iter::from_fn(|| reservations.try_recv().ok()).find_map(Result::err);
                let Some(refusal) = refusal else { return Err(error) };
                outgoing.send((refusal, Vec::new())).await.ok();
                if !matches!(error, Error::MessageTooLarge { .. }) {
                    // Closing a socket with unread bytes resets it, which can discard the refusal.
                    tokio::time::sleep(REFUSAL_TIMEOUT).await;
                    return Err(error);
                }
            }
        }
    }
}

/// Ends early, and so releases everything, if the connection closes.
async fn handle_message(
    session: Arc<Session>,
    message: Vec<u8>,
    reservation: Reservation,
    call_permit: OwnedSemaphorePermit,
    outgoing: Outgoing,
) {
    let response = tokio::select! {
        biased;
        response = session.handle_message(&message, Some(call_permit)) => response,
        () = outgoing.closed() => None,
    };
    drop((message, reservation));
    if let Some(response) = response
        && outgoing.send((response.text, response.sent_signals)).await.is_ok()
    {
        for notifications in response.subscriptions {
            tokio::spawn(forward_notifications(notifications, outgoing.clone()));
        }
    }
}

async fn forward_notifications(mut notifications: Notifications, outgoing: Outgoing) {
    let forward_all = async {
        while let Some(notification) = notifications.receiver.recv().await {
            outgoing.send((Box::<str>::from(notification).into(), Vec::new())).await.ok();
        }
    };
    tokio::select! {
        biased;
        () = outgoing.closed() => {}
        () = forward_all => {}
    }
}
