//! Traffic streams, their arrival processes and their distributions.

use serde::Deserialize;

/// One open-loop source of operations.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stream {
    pub name: String,
    pub arrival: Arrival,
    pub mix: Mix,
    pub source: Distribution,
    pub destination: Distribution,
    pub sender: Distribution,
    pub recipient: Distribution,
    pub contract: Distribution,
    pub pool: Option<Distribution>,
    pub token_ratio: f64,
    pub amount: Distribution,
    pub payload_bytes: Distribution,
    pub call_writes: Distribution,
    pub hops: Distribution,
    pub deadline_ms: Distribution,
    pub local_revert_ratio: f64,
    pub cross_revert_ratio: f64,
    pub invalid_ratio: f64,
    pub duplicate_ratio: f64,
    /// The number of source addresses of its batches. The default is 1.
    pub address_count: Option<u8>,
}

/// When a stream's operations are sent. `rate_tps` lists `[time_s, rate]` points.
#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "process", rename_all = "snake_case", deny_unknown_fields)]
pub enum Arrival {
    Poisson { rate_tps: Vec<[f64; 2]> },
    Mmpp { rate_tps: Vec<[f64; 2]>, mean_burst_ms: f64, mean_gap_ms: f64, burst_multiplier: f64 },
    Periodic { batch_size: u32, spread_ms: f64, interval_s: f64, start_s: f64, end_s: f64 },
}

/// Shares of the operation types.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Mix {
    pub local_transfer: f64,
    pub token_transfer: f64,
    pub contract_call: f64,
    pub cross_payment: f64,
    pub cross_call: f64,
    pub multi_hop: f64,
    pub deposit: f64,
    pub withdrawal: f64,
    pub swap: f64,
    pub cross_swap: f64,
}

impl Mix {
    /// Returns the shares in field order.
    pub fn list_shares(&self) -> [f64; 10] {
        [
            self.local_transfer,
            self.token_transfer,
            self.contract_call,
            self.cross_payment,
            self.cross_call,
            self.multi_hop,
            self.deposit,
            self.withdrawal,
            self.swap,
            self.cross_swap,
        ]
    }
}

/// A distribution of non-negative integers.
#[derive(Clone, Debug, Deserialize)]
#[serde(tag = "dist", rename_all = "snake_case", deny_unknown_fields)]
pub enum Distribution {
    Constant { value: u64 },
    Uniform { min: Option<u64>, max: Option<u64> },
    Lognormal { median: f64, sigma: f64, min: u64, max: u64 },
    Choice { values: Vec<u64>, weights: Vec<f64> },
    Zipf { exponent: f64, reshuffle_interval_s: Option<f64> },
    TrafficShare,
    NewWallet,
}
