//! A sequencer's local settings.

use serde::{Deserialize, Serialize};

/// Settings that may differ between the sequencers of one network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The time between two uploads of batches under load. It is shortened until it divides the block time. Each batch
    /// makes a block on its rollup, so a lower value trades CPU for latency. See `journal/decisions/batch-schedule.md`.
    pub batch_interval_ms: u64,
    /// How long the leader collects certificates for one slot, unless a base block arrives first.
    pub slot_interval_ms: u64,
    /// The sequencer votes against a leader once base blocks of this duration, and at least two, have had no slot.
    pub silence_timeout_ms: u64,
    /// The sequencer votes against a leader that leaves a batch unordered for this long, and at least four blocks.
    pub censorship_timeout_ms: u64,
    /// Ignored. The node configurations that earlier releases generated have this key.
    #[serde(skip_serializing)]
    pub upload_before_finality: Option<bool>,
    /// Total size of the deliveries that wait for a batch.
    pub delivery_pool_bytes: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            batch_interval_ms: 50,
            slot_interval_ms: 12,
            silence_timeout_ms: 150,
            censorship_timeout_ms: 300,
            upload_before_finality: None,
            delivery_pool_bytes: 128 << 20,
        }
    }
}
