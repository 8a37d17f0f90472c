//! How long a queue may take before it is submitted again, or taken over from another relayer.
//!
//! A fixed timeout turns a slow network into repeated submissions, which slow it further. So the timeout grows with
//! the delay of recent deliveries that did arrive. See `journal/decisions/relay-path.md`.

use std::time::Duration;

use interlane_primitives::Parameters;

const MIN_TIMEOUT_MS: u64 = 200;
const MIN_TIMEOUT_BLOCKS: u64 = 2;
const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// Limits the allowance, in multiples of the minimum timeout, which a relayer that delays on purpose can win.
const MAX_ALLOWANCE_FACTOR: u64 = 4;
/// The allowance shrinks by one block in this many blocks.
const DECAY_BLOCKS: u64 = 16;

pub(crate) struct Timeouts {
    block_time: Duration,
    min_blocks: u64,
    /// The longest between two nodes.
    round_trip: Duration,
    /// The decaying maximum of the observed delays, in units of 1/[`DECAY_BLOCKS`] of a block.
    scaled_allowance: u64,
}

impl Timeouts {
    pub fn new(parameters: &Parameters) -> Self {
        let min_blocks = MIN_TIMEOUT_MS.div_ceil(parameters.block_time_ms).max(MIN_TIMEOUT_BLOCKS);
        Self { block_time: parameters.block_time(), min_blocks, round_trip: Duration::ZERO, scaled_allowance: 0 }
    }

    /// Records that entries were consumed `delay_blocks` after the earliest block that could have done so.
    pub fn record_delay(&mut self, delay_blocks: u64) {
        let allowance = delay_blocks.min(MAX_ALLOWANCE_FACTOR * self.min_blocks);
        self.scaled_allowance = self.scaled_allowance.max(allowance * DECAY_BLOCKS);
    }

    pub fn record_block(&mut self, round_trip: Duration) {
        self.round_trip = round_trip;
        self.scaled_allowance = self.scaled_allowance.saturating_sub(1);
    }

    /// Returns the blocks after the finality of an entry's header within which the entry is expected to be ordered.
    pub fn get_queue_timeout_blocks(&self) -> u64 {
        // Consensus and the slot's way take two round trips, which the observed delays include.
        self.min_blocks + (self.scaled_allowance / DECAY_BLOCKS).max(2 * self.count_round_trip_blocks())
    }

    /// Returns the base blocks of one round trip.
    pub fn count_round_trip_blocks(&self) -> u64 {
        self.round_trip.div_duration_f64(self.block_time).ceil() as u64
    }

    /// Returns the timeout of a small request.
    pub fn get_request_timeout(&self) -> Duration {
        (self.block_time * (self.get_queue_timeout_blocks() as u32 + 1)).min(MAX_REQUEST_TIMEOUT + self.round_trip)
    }
}
