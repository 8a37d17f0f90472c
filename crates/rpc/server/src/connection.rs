//! Backpressure, timeouts and memory accounting for one TCP connection.
//!
//! Answers that the peer does not read would fill a connection's buffers, and hyper has no write timeout. This wrapper
//! stops reading while a write is blocked, and closes the connection if that lasts or if it is idle.

use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use hyper::body::Bytes;
use interlane_rpc_methods::Config;
use interlane_rpc_methods::memory::ConnectionMemory;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

use crate::connection_table::ConnectionPermit;

pub(crate) trait PeerState {
    /// Returns whether the next read would find the end of the stream.
    fn has_peer_closed(&self) -> bool;
}

impl PeerState for TcpStream {
    fn has_peer_closed(&self) -> bool {
        matches!(socket2::SockRef::from(self).peek(&mut [MaybeUninit::uninit()]), Ok(0))
    }
}

pub(crate) struct Connection<S> {
    stream: S,
    /// Bytes that are read again before those of `stream`.
    unread: Bytes,
    memory: Arc<ConnectionMemory>,
    write_timeout: Duration,
    /// Present while a write is blocked.
    write_deadline: Option<Pin<Box<Sleep>>>,
    idle_timeout: Duration,
    last_transfer: Instant,
    /// Reset only when it fires, so that a transfer does not touch the timer.
    idle_deadline: Pin<Box<Sleep>>,
    has_timed_out: bool,
    has_read_end: bool,
    blocked_reader: Option<Waker>,
    /// Counts the connection until it closes, including after an upgrade to WebSocket.
    _permit: Arc<ConnectionPermit>,
}

impl<S> Connection<S> {
    pub fn new(stream: S, config: &Config, memory: Arc<ConnectionMemory>, permit: Arc<ConnectionPermit>) -> Self {
        let idle_timeout = Duration::from_millis(config.idle_timeout_ms.get());
        Self {
            stream,
            unread: Bytes::new(),
            memory,
            write_timeout: Duration::from_millis(config.write_timeout_ms),
            write_deadline: None,
            idle_timeout,
            last_transfer: Instant::now(),
            idle_deadline: Box::pin(sleep(idle_timeout)),
            has_timed_out: false,
            has_read_end: false,
            blocked_reader: None,
            _permit: permit,
        }
    }

    /// Makes `bytes` the next ones to be read.
    pub fn rewind(&mut self, bytes: Vec<u8>) {
        self.unread = bytes.into();
    }

    /// Completes once no bytes have been transferred for `idle_timeout`.
    fn poll_idle_timeout(&mut self, context: &mut Context) -> Poll<()> {
        loop {
            ready!(self.idle_deadline.as_mut().poll(context));
            let deadline = self.last_transfer + self.idle_timeout;
            if deadline <= Instant::now() {
                return Poll::Ready(());
            }
            self.idle_deadline.as_mut().reset(deadline);
        }
    }

    fn check_timeout(&self) -> io::Result<()> {
        if self.has_timed_out { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Connection<S> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.check_timeout()?;
        if self.write_deadline.is_some() {
            self.blocked_reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        let space = buffer.remaining();
        if !self.unread.is_empty() {
            let mut unread = std::mem::take(&mut self.unread);
            self.unread = unread.split_off(space.min(unread.len()));
            buffer.put_slice(&unread);
            return Poll::Ready(Ok(()));
        }
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        if result.is_ready() {
            self.has_read_end = space > 0 && buffer.remaining() == space;
            self.last_transfer = Instant::now();
            return result;
        }
        ready!(self.poll_idle_timeout(context));
        metrics::counter!("interlane_rpc_idle_timeouts_total").increment(1);
        self.has_timed_out = true;
        Poll::Ready(self.check_timeout())
    }
}

impl<S: AsyncWrite + PeerState + Unpin> AsyncWrite for Connection<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    /// Otherwise hyper copies each answer into a buffer that never shrinks.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.check_timeout()?;
        // The first write to a peer that has closed succeeds, and would pass a filter's page.
        if self.memory.has_sent_signals() && self.stream.has_peer_closed() {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        // `send` passes fewer layers of the kernel than `writev`.
        let written = match slices {
            [bytes] => Pin::new(&mut self.stream).poll_write(context, bytes),
            _ => Pin::new(&mut self.stream).poll_write_vectored(context, slices),
        };
        let result = match written {
            Poll::Ready(result) => result.inspect(|&byte_count| self.memory.release_sent_bytes(byte_count)),
            Poll::Pending => {
                let timeout = self.write_timeout;
                ready!(self.write_deadline.get_or_insert_with(|| Box::pin(sleep(timeout))).as_mut().poll(context));
                metrics::counter!("interlane_rpc_write_timeouts_total").increment(1);
                self.has_timed_out = true;
                Err(io::ErrorKind::TimedOut.into())
            }
        };
        (self.write_deadline, self.last_transfer) = (None, Instant::now());
        if let Some(reader) = self.blocked_reader.take() {
            reader.wake();
        }
        Poll::Ready(result)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        // The close that follows has the same effect, if nothing is left to read.
        if self.has_read_end { Poll::Ready(Ok(())) } else { Pin::new(&mut self.stream).poll_shutdown(context) }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use parking_lot::Mutex;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

    use super::*;
    use crate::connection_table::ConnectionTable;
    use crate::test_memory::create_memory;

    impl PeerState for DuplexStream {
        fn has_peer_closed(&self) -> bool {
            false
        }
    }

    #[tokio::test]
    async fn an_answer_to_a_peer_that_has_closed_does_not_count_as_sent() {
        for has_closed in [false, true] {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let peer = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (stream, memory) = (listener.accept().await.unwrap().0, create_memory(0));
            if has_closed {
                drop(peer);
                stream.readable().await.unwrap();
            }
            let (sender, signal) = futures::channel::oneshot::channel();
            memory.add_unsent_bytes(1);
            memory.signal_when_sent(vec![sender]);
            let permit = ConnectionTable::new(1).acquire_permit(&memory, Instant::now()).unwrap();
            Connection::new(stream, &Config::default(), memory, permit.into()).write_u8(0).await.ok();
            assert_eq!(signal.await.is_err(), has_closed);
        }
    }

    fn create_connection(write_timeout: Duration, idle_timeout: Duration) -> (Connection<DuplexStream>, DuplexStream) {
        let (stream, peer) = duplex(4);
        let permit = ConnectionTable::new(1).acquire_permit(&create_memory(0), Instant::now()).unwrap();
        let config = Config {
            write_timeout_ms: write_timeout.as_millis() as u64,
            idle_timeout_ms: (idle_timeout.as_millis() as u64).try_into().unwrap(),
            ..Config::default()
        };
        (Connection::new(stream, &config, create_memory(0), permit.into()), peer)
    }

    #[tokio::test]
    async fn the_idle_timeout_restarts_with_each_transfer() {
        let idle_timeout = Duration::from_millis(50);
        let (mut connection, _peer) = create_connection(Duration::MAX, idle_timeout);
        sleep(idle_timeout).await;
        let start = Instant::now();
        connection.write_u8(0).await.unwrap();
        assert_eq!(connection.read_u8().await.unwrap_err().kind(), io::ErrorKind::TimedOut);
        // A lower bound holds on a machine of any speed.
        assert!(start.elapsed() >= idle_timeout);
    }

    #[tokio::test]
    async fn hyper_sends_an_answer_without_a_copy() {
        let (connection, mut peer) = create_connection(Duration::from_secs(600), Duration::from_secs(600));
        let response = hyper::body::Bytes::from(vec![0; 1 << 20]);
        let body = Mutex::new(Some(http_body_util::Full::new(response.clone())));
        let service = hyper::service::service_fn(move |_| {
            std::future::ready(io::Result::Ok(hyper::Response::new(body.lock().take().unwrap())))
        });
        let builder = hyper::server::conn::http1::Builder::new();
        tokio::spawn(builder.serve_connection(hyper_util::rt::TokioIo::new(connection), service));
        peer.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        peer.read_exact(&mut [0; 256]).await.unwrap();
        assert!(!response.is_unique(), "hyper has copied the answer into its own buffer");
    }

    /// Returns a connection with a blocked write and one unread byte, and its peer.
    async fn create_blocked_connection(write_timeout: Duration) -> (Connection<DuplexStream>, DuplexStream) {
        let (mut connection, mut peer) = create_connection(write_timeout, Duration::MAX);
        peer.write_u8(7).await.unwrap();
        connection.write_u32(0).await.unwrap();
        assert!(!matches!(connection.write_u8(0).now_or_never(), Some(Ok(()))));
        (connection, peer)
    }

    #[tokio::test]
    async fn reads_no_request_until_the_peer_reads_its_answers() {
        let (mut connection, mut peer) = create_blocked_connection(Duration::from_secs(600)).await;
        assert!(connection.read_u8().now_or_never().is_none());
        peer.read_u32().await.unwrap();
        connection.write_u8(0).await.unwrap();
        assert_eq!(connection.read_u8().await.unwrap(), 7);
    }

    #[tokio::test]
    async fn fails_both_directions_after_the_write_timeout() {
        let (mut connection, _peer) = create_blocked_connection(Duration::from_millis(10)).await;
        assert_eq!(connection.write_u8(0).await.unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert_eq!(connection.read_u8().await.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
