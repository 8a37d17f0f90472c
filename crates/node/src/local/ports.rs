//! Finds free loopback ports for a temporary network.

use std::net::TcpListener;

use crate::{NodeError, host::LOOPBACK_ADDRESS};

/// Below the ephemeral ports of Linux and macOS, which outgoing connections can take at any time.
const SEARCH_RANGE: std::ops::Range<u16> = 28_000..32_700;
const BLOCK_SIZE: u16 = 100;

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
        let reservation = SEARCH_RANGE.step_by(BLOCK_SIZE.into()).find_map(|base_port| {
            let marker_port = base_port + Self::PORT_COUNT;
            let marker = bind_port(marker_port)?;
            (base_port..marker_port)
                .all(|port| bind_port(port).is_some())
                .then_some(Self { base_port, _marker: marker })
        });
        reservation.ok_or_else(|| {
            NodeError::Configuration(format!("no {BLOCK_SIZE} consecutive ports are free in {SEARCH_RANGE:?}"))
        })
    }

    /// Returns the first port.
    pub fn base_port(&self) -> u16 {
        self.base_port
    }
}
