//! The delay of the link between two zones.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::workload::NetworkConditions;

/// A round trip, and the most that jitter adds to it. Each direction has half of both.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LinkDelay {
    pub rtt_ms: f64,
    pub jitter_ms: f64,
}

impl LinkDelay {
    /// Returns the delay between two zones of `network`.
    pub fn for_zones(network: &NetworkConditions, source_zone: usize, destination_zone: usize) -> Self {
        Self {
            rtt_ms: network.rtt_ms.get(source_zone).and_then(|row| row.get(destination_zone)).copied().unwrap_or(0.0),
            jitter_ms: if source_zone == destination_zone { 0.0 } else { network.jitter_ms },
        }
    }

    /// Returns whether the link adds no delay.
    pub fn is_zero(self) -> bool {
        self == Self::default()
    }

    /// Returns a random delay of one direction.
    pub fn sample_one_way(self) -> Duration {
        Duration::from_secs_f64((self.rtt_ms + self.jitter_ms * rand::random::<f64>()) / 2000.0)
    }

    /// Waits as long as `trip_count` transfers take, one after the other. A TCP handshake takes two.
    pub async fn wait_for_trips(self, trip_count: usize) {
        if !self.is_zero() {
            tokio::time::sleep((0..trip_count).map(|_| self.sample_one_way()).sum()).await;
        }
    }
}
