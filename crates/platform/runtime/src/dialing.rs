//! Connects to a host that has several addresses, as RFC 8305 describes.

use std::{io, net::SocketAddr, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use itertools::Itertools;
use tokio::net::TcpStream;

use crate::socket::create_tcp_socket;

/// How long an attempt that has neither succeeded nor failed delays the next one.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Returns the first connection that succeeds, or else the last error. Attempts alternate between IPv6 and IPv4 and
/// overlap, so that an address that drops packets does not use up the caller's timeout.
pub(crate) async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let prefers_ipv6 = addresses.first().is_some_and(SocketAddr::is_ipv6);
    let (preferred, others): (Vec<_>, Vec<_>) =
        addresses.into_iter().partition(|address| address.is_ipv6() == prefers_ipv6);
    let mut remaining = preferred.into_iter().interleave(others).peekable();
    let (mut attempts, mut last_error) = (FuturesUnordered::new(), io::ErrorKind::AddrNotAvailable.into());
    loop {
        attempts.extend(remaining.next().map(async |address| create_tcp_socket(address)?.connect(address).await));
        tokio::select! {
            result = attempts.next() => match result {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(ATTEMPT_DELAY), if remaining.peek().is_some() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};
    use tokio::time::timeout;

    use super::*;

    fn bind_socket() -> TcpSocket {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        socket
    }

    #[tokio::test]
    async fn an_address_that_drops_packets_does_not_hide_the_next() {
        // Linux drops the SYN packets of a listener whose backlog is full.
        let full_listener = bind_socket().listen(0).unwrap();
        let (silent_address, mut queued_streams) = (full_listener.local_addr().unwrap(), Vec::new());
        while let Ok(stream) = timeout(Duration::from_millis(500), TcpStream::connect(silent_address)).await {
            queued_streams.push(stream.unwrap());
        }
        let (closed_socket, listener) = (bind_socket(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let addresses = vec![silent_address, closed_socket.local_addr().unwrap(), listener.local_addr().unwrap()];
        let stream = timeout(Duration::from_secs(30), connect_to_any(addresses)).await.unwrap().unwrap();
        assert_eq!(stream.peer_addr().unwrap(), listener.local_addr().unwrap());
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn neither_end_of_a_connection_uses_bbr() -> io::Result<()> {
        let address = "127.0.0.1:0".parse().unwrap();
        let socket = create_tcp_socket(address)?;
        socket.bind(address)?;
        let listener = socket.listen(1)?;
        for stream in [connect_to_any(vec![listener.local_addr()?]).await?, listener.accept().await?.0] {
            assert!(!socket2::SockRef::from(&stream).tcp_congestion()?.starts_with(b"bbr"));
        }
        Ok(())
    }

    #[tokio::test]
    async fn the_error_names_the_cause_if_every_address_fails() {
        let closed_sockets = [bind_socket(), bind_socket()];
        let addresses = closed_sockets.iter().map(|socket| socket.local_addr().unwrap()).collect();
        assert_eq!(connect_to_any(addresses).await.unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
    }
}
