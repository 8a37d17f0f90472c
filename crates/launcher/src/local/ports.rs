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

    /// Reserves the first free block.
    pub fn new() -> Result<Self, NodeError> {
        let search_range = find_search_range();
        search_range.clone().step_by(BLOCK_SIZE.into()).find_map(Self::from_base_port).ok_or_else(|| {
            NodeError::Configuration(format!("no {BLOCK_SIZE} consecutive ports are free in {search_range:?}"))
        })
    }

    /// Reserves the block that starts at `base_port`, if it is free. A listener on its last port marks it as taken.
    pub fn from_base_port(base_port: u16) -> Option<Self> {
        let bind_port = |port| TcpListener::bind((LOOPBACK_ADDRESS, port)).ok();
        let marker_port = base_port.checked_add(Self::PORT_COUNT)?;
        let marker = bind_port(marker_port)?;
        (base_port..marker_port).all(|port| bind_port(port).is_some()).then_some(Self { base_port, _marker: marker })
    }

    /// Returns the first port.
    pub fn base_port(&self) -> u16 {
        self.base_port
    }
}
