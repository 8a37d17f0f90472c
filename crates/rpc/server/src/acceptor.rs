//! Accepts connections on a thread of its own. On a shared one it would wait behind every request, and the backlog would
//! overflow. tokio's listener would also add each stream to this thread's poller, at two system calls.

use std::io;
use std::net::{IpAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use mio::{Events, Interest, Poll, Token};

/// After several connections in a row, the thread sleeps for this long instead of waking for the next one.
const BATCH_INTERVAL: Duration = Duration::from_millis(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Otherwise a socket is writable only once a third of its buffer of megabytes is free, and a slow reader times out.
const MAX_UNSENT_SOCKET_BYTES: u32 = 64 << 10;

/// Calls `start_connection` for each connection of the non-blocking `listener`, until the process ends. Its third
/// argument is the time at which the backlog was last empty.
pub(crate) fn start_acceptor(
    listener: TcpListener,
    mut start_connection: impl FnMut(TcpStream, IpAddr, Instant) + Send + 'static,
) -> io::Result<()> {
    // The streams inherit both options.
    let socket = socket2::SockRef::from(&listener);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_SOCKET_BYTES)?;
    let (mut listener, mut poller) = (mio::net::TcpListener::from_std(listener), Poll::new()?);
    poller.registry().register(&mut listener, Token(0), Interest::READABLE)?;
    let (mut events, mut batch_length) = (Events::with_capacity(1), 0_usize);
    let accept_connections = move || {
        let mut batch_start = Instant::now();
        loop {
            match listener.accept() {
                Ok((stream, address)) => {
                    if batch_length == 0 {
                        batch_start = Instant::now();
                    }
                    start_connection(stream.into(), address.ip(), batch_start);
                    batch_length += 1;
                }
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => {
                    tracing::warn!(%error, "cannot accept an RPC connection");
                    std::thread::sleep(RETRY_DELAY);
                }
                Err(_) if std::mem::take(&mut batch_length) > 1 => std::thread::sleep(BATCH_INTERVAL),
                // Only a signal interrupts it.
                Err(_) => drop(poller.poll(&mut events, None)),
            }
        }
    };
    std::thread::Builder::new().name("accept".into()).spawn::<_, ()>(accept_connections).map(drop)
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn a_blocked_socket_is_writable_after_a_short_read() {
        let (listener, socket) = (TcpListener::bind("127.0.0.1:0").unwrap(), tokio::net::TcpSocket::new_v4().unwrap());
        let (address, (sender, mut streams)) = (listener.local_addr().unwrap(), tokio::sync::mpsc::channel(1));
        listener.set_nonblocking(true).unwrap();
        start_acceptor(listener, move |stream, _, _| sender.try_send(stream).unwrap()).unwrap();
        socket.set_recv_buffer_size(128 << 10).unwrap();
        let mut peer = socket.connect(address).await.unwrap();
        let stream = tokio::net::TcpStream::from_std(streams.recv().await.unwrap()).unwrap();
        assert!(stream.nodelay().unwrap());
        let mut sent_bytes = 0;
        while tokio::time::timeout(Duration::from_millis(500), stream.writable()).await.is_ok() {
            sent_bytes += stream.try_write(&[0; 4096]).unwrap_or(0);
        }
        peer.read_exact(&mut vec![0; sent_bytes.min(512 << 10)]).await.unwrap();
        tokio::time::timeout(Duration::from_secs(30), stream.writable()).await.expect("it is still blocked").unwrap();
    }
}
