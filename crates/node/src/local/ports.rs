//! Finds free loopback ports for a temporary network.

use std::net::TcpListener;

use crate::{NodeError, host::LOOPBACK_ADDRESS};

const BLOCK_SIZE: u16 = 100;
const BLOCK_COUNT: u16 = 47;

/// Returns ports below the ephemeral ones, which outgoing connections can take at any time.
fn find_search_range() -> std::ops::Range<u16> {
    let setting = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let first_ephemeral_port = setting.split_whitespace().next().and_then(|port| port.parse().ok()).unwrap_or(u16::MAX);
    let end = first_ephemeral_port.clamp(8000, 32_768) / BLOCK_SIZE * BLOCK_SIZE;
    end - BLOCK_COUNT * BLOCK_SIZE..end
}

/// Consecutive free ports. Until it is dropped, no other reservation, in any process, overlaps it.
#[derive(Debug)]
pub struct PortReservation {
    base_port: u16,
    _marker: TcpListener,
}

impl PortReservation {
    /// The number of ports in a reservation.
    pub const PORT_COUNT: u16 = BLOCK_SIZE - 1;

    /// Reserves the first free block. A listener on the block's last port marks it as taken.
    pub fn new() -> Result<Self, NodeError> {
        let bind_port = |port| TcpListener::bind((LOOPBACK_ADDRESS, port)).ok();
        let search_range = find_search_range();
        let reservation = search_range.clone().step_by(BLOCK_SIZE.into()).find_map(|base_port| {
            let marker_port = base_port + Self::PORT_COUNT;
            let marker = bind_port(marker_port)?;
            (base_port..marker_port)
                .all(|port| bind_port(port).is_some())
                .then_some(Self { base_port, _marker: marker })
        });
        reservation.ok_or_else(|| {
            NodeError::Configuration(format!("no {BLOCK_SIZE} consecutive ports are free in {search_range:?}"))
        })
    }

    /// Returns the first port.
    pub fn base_port(&self) -> u16 {
        self.base_port
    }
}
