//! A sequencer's local settings.

use serde::{Deserialize, Serialize};

/// Settings that may differ between the sequencers of one network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The shortest time between two uploads of batches.
    pub batch_interval_ms: u64,
    /// The shortest time between two slots, unless a base block arrives. Each slot makes a block on its rollups.
    pub slot_interval_ms: u64,
    /// The sequencer votes against a leader once base blocks of this duration, and at least two, have had no slot.
    pub silence_timeout_ms: u64,
    /// The sequencer votes against a leader that leaves a batch unordered for this long, and at least four blocks.
    pub censorship_timeout_ms: u64,
    /// Whether a delivery is uploaded while its header waits for finality. See `journal/relay-path.md`.
    pub upload_before_finality: bool,
    /// Total size of the deliveries that wait for a batch.
    pub delivery_pool_bytes: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            batch_interval_ms: 20,
            slot_interval_ms: 25,
            silence_timeout_ms: 150,
            censorship_timeout_ms: 300,
            upload_before_finality: true,
            delivery_pool_bytes: 128 << 20,
        }
    }
}
