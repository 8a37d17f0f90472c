//! A TCP proxy that delays bytes without reordering them, and holds them back during a partition.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::BytesMut;
use futures::future::OptionFuture;
use interlane_runtime::TransferDirection;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::Instant;

use super::LinkDelay;
use crate::faults::Cut;
use crate::load::source_address::connect_from;

/// In one direction of one connection. With a round trip of 140 ms it allows 1.9 GB/s.
const MAX_IN_FLIGHT_BYTES: usize = 128 << 20;
/// With this many bytes that are due and not written, the proxy stops reading, so that the sender sees a full window.
const MAX_OVERDUE_BYTES: usize = 4 << 20;
const MIN_READ_BYTES: usize = 4 << 10;
const BUFFER_BYTES: usize = 64 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);

/// The path from one zone to one listener.
pub struct Proxy {
    pub target: SocketAddr,
    pub delay: LinkDelay,
    pub cuts: watch::Receiver<Vec<Cut>>,
    /// In both directions.
    pub forwarded_bytes: Arc<AtomicU64>,
}

impl Proxy {
    /// Forwards each connection of `listener` to the target, from the same source address.
    pub async fn serve_connections(self, listener: TcpListener) {
        let proxy = Arc::new(self);
        loop {
            match listener.accept().await {
                Ok((client, peer)) => drop(tokio::spawn(proxy.clone().forward_connection(client, peer.ip()))),
                Err(error) => {
                    tracing::warn!(%error, target = %proxy.target, "a link's proxy cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn forward_connection(self: Arc<Self>, mut client: TcpStream, source: IpAddr) -> io::Result<()> {
        client.set_nodelay(true)?;
        self.wait_until_open(TransferDirection::Send).await;
        self.wait_until_open(TransferDirection::Receive).await;
        self.delay.wait_for_trips(2).await;
        let source = if let IpAddr::V4(source) = source { source } else { Ipv4Addr::LOCALHOST };
        let mut server = connect_from(source, self.target).await?;
        let ((client_reader, client_writer), (server_reader, server_writer)) = (client.split(), server.split());
        let (sent, received) = tokio::join!(
            self.forward_bytes(client_reader, server_writer, TransferDirection::Send),
            self.forward_bytes(server_reader, client_writer, TransferDirection::Receive),
        );
        sent.and(received)
    }

    /// Copies one direction. Its end, or a reset, arrives after the same delay as its bytes.
    pub(super) async fn forward_bytes(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        direction: TransferDirection,
    ) -> io::Result<()> {
        let (mut incoming, mut overdue) = (BytesMut::new(), BytesMut::new());
        // Each read with its arrival time. Only the first can leave, so jitter reorders nothing.
        let (mut in_flight, mut in_flight_bytes) = (VecDeque::<(Instant, BytesMut)>::new(), 0);
        let mut has_ended = false;
        while !(has_ended && in_flight.is_empty() && overdue.is_empty()) {
            if incoming.capacity() < MIN_READ_BYTES {
                incoming.reserve(BUFFER_BYTES);
            }
            let can_read = !has_ended && in_flight_bytes < MAX_IN_FLIGHT_BYTES && overdue.len() < MAX_OVERDUE_BYTES;
            let (has_overdue, arrival_time) = (!overdue.is_empty(), in_flight.front().map(|(time, _)| *time));
            let write_overdue = async {
                self.wait_until_open(direction).await;
                writer.write_buf(&mut overdue).await
            };
            tokio::select! {
                biased;
                result = write_overdue, if has_overdue => {
                    self.forwarded_bytes.fetch_add(result? as u64, Ordering::Relaxed);
                }
                Some(()) = OptionFuture::from(arrival_time.map(tokio::time::sleep_until)) => {}
                result = reader.read_buf(&mut incoming), if can_read => {
                    has_ended = !matches!(result, Ok(1..));
                    in_flight_bytes += incoming.len();
                    in_flight.push_back((Instant::now() + self.delay.sample_one_way(), incoming.split()));
                }
            }
            let now = Instant::now();
            while let Some((_, bytes)) = in_flight.pop_front_if(|(arrival_time, _)| *arrival_time <= now) {
                in_flight_bytes -= bytes.len();
                overdue.unsplit(bytes);
            }
        }
        self.wait_until_open(direction).await;
        writer.shutdown().await
    }

    async fn wait_until_open(&self, direction: TransferDirection) {
        if !self.cuts.borrow().is_empty() {
            let target = self.target.to_string();
            let is_open = |cuts: &Vec<Cut>| !cuts.iter().any(|cut| cut.blocks_transfer(&target, direction));
            drop(self.cuts.clone().wait_for(is_open).await);
        }
    }
}
