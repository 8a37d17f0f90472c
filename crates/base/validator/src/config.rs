//! A validator's local settings.

use std::time::Duration;

use interlane_primitives::Parameters;
use serde::{Deserialize, Serialize};

const MIN_DEFAULT_TIMEOUT_MARGIN_MS: u64 = 150;

/// Settings that may differ between the validators of one network.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// How late a proposal may be before its proposer is skipped. It must exceed the validators' round trip plus a
    /// disk sync. The default is the block time, and at least 150 ms.
    pub timeout_margin_ms: Option<u64>,
    /// How long finalized blocks are kept. Those above the network's floor are kept regardless. The default keeps
    /// everything.
    pub retention_ms: Option<u64>,
}

impl Config {
    pub(crate) fn get_timeout_margin(&self, parameters: &Parameters) -> Duration {
        let default_ms = parameters.block_time_ms.max(MIN_DEFAULT_TIMEOUT_MARGIN_MS);
        Duration::from_millis(self.timeout_margin_ms.unwrap_or(default_ms))
    }
}
