//! The loopback addresses from which clients connect, so that the nodes' limits for each address apply.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::net::{TcpSocket, TcpStream};

use crate::schedule::Operation;
use crate::workload::Workload;

/// The addresses of the clients that send batches. No two streams or zones share one, and a sender keeps its address.
#[derive(Clone)]
pub struct StreamAddresses {
    zone_index: u8,
    /// By stream index.
    address_counts: Vec<u8>,
}

impl StreamAddresses {
    /// Returns the addresses of the streams of `workload` in the zone at `zone_index`.
    pub fn new(workload: &Workload, zone_index: usize) -> Self {
        Self {
            zone_index: zone_index as u8,
            address_counts: workload.streams.iter().map(|stream| stream.address_count.unwrap_or(1)).collect(),
        }
    }

    /// Returns the address of the client that sends `operation`.
    pub fn get_address(&self, operation: &Operation) -> Ipv4Addr {
        let address_index =
            operation.sender_index % u32::from(self.address_counts[usize::from(operation.stream_index)]);
        Ipv4Addr::new(127, self.zone_index + 1, operation.stream_index, address_index as u8 + 1)
    }
}

/// Connects to `address`, from `source_address` if that is a loopback address too.
pub async fn connect_from(source_address: Ipv4Addr, address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // Only Linux answers for the whole loopback block, and another machine sees this one's address.
    if cfg!(target_os = "linux") && address.is_ipv4() && address.ip().is_loopback() {
        #[cfg(target_os = "linux")]
        defer_port_selection(&socket)?;
        socket.bind((source_address, 0).into())?;
    }
    socket.set_nodelay(true)?;
    socket.connect(address).await
}

/// Lets `connect` select the local port. `bind` cannot reuse a closed connection's, and searches the whole range.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither tokio nor rustix has this option")]
fn defer_port_selection(socket: &TcpSocket) -> io::Result<()> {
    let (descriptor, value) = (std::os::fd::AsRawFd::as_raw_fd(socket), libc::c_int::from(true));
    let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: `descriptor` is open, and `pointer` is valid for `length` bytes.
    let result =
        unsafe { libc::setsockopt(descriptor, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, pointer, length) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
