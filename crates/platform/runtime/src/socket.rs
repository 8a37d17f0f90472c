//! Ordered byte streams: TCP, or simulated links.

use std::{
    io,
    net::{IpAddr, Ipv6Addr, SocketAddr, ToSocketAddrs},
    sync::Arc,
};

use bytes::{Bytes, BytesMut};
use futures::future::BoxFuture;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream, tcp},
};

use crate::dialing::connect_to_any;
#[cfg(feature = "simulation")]
use crate::simulation::{PipeReader, PipeWriter};

const LISTEN_BACKLOG: u32 = 4096;
/// Bytes in the kernel's send queue cannot be overtaken by a later control message (`journal/decisions/transport.md`).
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 128 << 10;

/// Returns what identifies a host for quotas: its IPv4 address, or its IPv6 /64 prefix, all of which one host can use.
pub fn get_host_prefix(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() & u128::MAX << 64).into(),
        address => address,
    }
}

/// Creates a socket for the family of `address`. Accepted connections inherit its congestion control.
pub(crate) fn create_tcp_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    // BBR spreads each burst over time, and every 10 s allows only four packets in flight, which delays votes and blocks
    // by up to two round trips (`journal/decisions/congestion-control.md`). Only Reno is open to every user.
    #[cfg(target_os = "linux")]
    if let options = socket2::SockRef::from(&socket)
        && options.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr"))
    {
        options.set_tcp_congestion(b"cubic").or_else(|_| options.set_tcp_congestion(b"reno")).ok();
    }
    Ok(socket)
}

/// Which way bytes move, as the process that opened the connection sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferDirection {
    Send,
    Receive,
}

/// Returns, if transfers in one direction of the link to an address are held back, a future that waits for their turn.
pub type LinkFilter = Arc<dyn Fn(&str, TransferDirection) -> Option<BoxFuture<'static, ()>> + Send + Sync>;

/// The filter of one outgoing connection.
#[derive(Clone)]
pub struct FilteredLink {
    pub(crate) filter: LinkFilter,
    pub(crate) address: Arc<str>,
}

impl FilteredLink {
    async fn wait_until_open(&self, direction: TransferDirection) {
        if let Some(opening) = (self.filter)(&self.address, direction) {
            opening.await;
        }
    }
}

/// Accepts connections.
pub enum Listener {
    /// A TCP port.
    Tcp(TcpListener),
    /// A simulated address.
    #[cfg(feature = "simulation")]
    Simulated(tokio::sync::mpsc::Receiver<Socket>, String),
}

impl Listener {
    pub(crate) fn bind_tcp(address: &str) -> io::Result<Self> {
        let address = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = create_tcp_socket(address)?;
        // A restarted node must get its port back while old connections are in TIME_WAIT.
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Self::Tcp(socket.listen(LISTEN_BACKLOG)?))
    }

    /// Returns the bound address, with the assigned port if port 0 was requested.
    pub fn get_local_address(&self) -> io::Result<String> {
        match self {
            Self::Tcp(listener) => Ok(listener.local_addr()?.to_string()),
            #[cfg(feature = "simulation")]
            Self::Simulated(_, address) => Ok(address.clone()),
        }
    }

    /// Waits for the next connection.
    pub async fn accept(&mut self) -> io::Result<Socket> {
        match self {
            Self::Tcp(listener) => Socket::from_tcp(listener.accept().await?.0, None),
            #[cfg(feature = "simulation")]
            Self::Simulated(receiver, _) => receiver.recv().await.ok_or_else(|| io::ErrorKind::NotConnected.into()),
        }
    }
}

/// The two directions of a connection.
pub struct Socket {
    /// The receiving direction.
    pub reader: SocketReader,
    /// The sending direction.
    pub writer: SocketWriter,
    /// The peer's [`get_host_prefix`], or its host name in simulation.
    pub remote_host: String,
}

impl Socket {
    pub(crate) async fn connect_tcp(address: &str, link: Option<FilteredLink>) -> io::Result<Self> {
        if let Some(link) = &link {
            link.wait_until_open(TransferDirection::Send).await;
            link.wait_until_open(TransferDirection::Receive).await;
        }
        let addresses = tokio::net::lookup_host(address).await?.collect();
        Self::from_tcp(connect_to_any(addresses).await?, link)
    }

    fn from_tcp(stream: TcpStream, link: Option<FilteredLink>) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        // Only latency depends on it, so a kernel without the option is not an error.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES).ok();
        let remote_host = get_host_prefix(stream.peer_addr()?.ip()).to_string();
        let (reader, writer) = stream.into_split();
        Ok(Self {
            reader: SocketReader::Tcp(reader, link.clone()),
            writer: SocketWriter::Tcp(writer, link),
            remote_host,
        })
    }
}

/// The receiving direction of a [`Socket`].
pub enum SocketReader {
    /// A TCP connection.
    Tcp(tcp::OwnedReadHalf, Option<FilteredLink>),
    /// A simulated connection.
    #[cfg(feature = "simulation")]
    Simulated(PipeReader),
}

impl SocketReader {
    /// Appends received bytes to `buffer` and returns their count, which is 0 at the end of the stream.
    pub async fn read(&mut self, buffer: &mut BytesMut) -> io::Result<usize> {
        match self {
            Self::Tcp(reader, link) => {
                if let Some(link) = link {
                    reader.readable().await?;
                    link.wait_until_open(TransferDirection::Receive).await;
                }
                reader.read_buf(buffer).await
            }
            #[cfg(feature = "simulation")]
            Self::Simulated(reader) => Ok(reader.read(buffer).await),
        }
    }
}

/// The sending direction of a [`Socket`].
pub enum SocketWriter {
    /// A TCP connection.
    Tcp(tcp::OwnedWriteHalf, Option<FilteredLink>),
    /// A simulated connection.
    #[cfg(feature = "simulation")]
    Simulated(PipeWriter),
}

impl SocketWriter {
    /// Sends all of `bytes`, waiting while the send buffer is full.
    pub async fn write_all(&mut self, bytes: Bytes) -> io::Result<()> {
        match self {
            Self::Tcp(writer, link) => {
                if let Some(link) = link {
                    link.wait_until_open(TransferDirection::Send).await;
                }
                writer.write_all(&bytes).await
            }
            #[cfg(feature = "simulation")]
            Self::Simulated(writer) => writer.write_all(bytes).await,
        }
    }
}
