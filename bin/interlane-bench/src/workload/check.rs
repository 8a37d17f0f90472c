//! The pass criteria of a workload.

use serde::{Deserialize, Serialize};

/// Bounds on one metric.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Check {
    pub name: String,
    pub level: Level,
    pub metric: Metric,
    pub min: Option<f64>,
    pub max: Option<f64>,
    /// The name of the check by whose value this one's is divided.
    pub relative_to: Option<String>,
    pub percentile: Option<f64>,
    pub window_s: Option<[f64; 2]>,
    pub streams: Option<Vec<String>>,
    #[serde(default)]
    pub exclude_rollups: Vec<u16>,
    #[serde(default)]
    pub exclude_channels: Vec<[u16; 2]>,
    pub group_by: Option<GroupBy>,
    pub fault: Option<String>,
    pub not_before_s: Option<f64>,
}

/// What a missed bound means for the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize, derive_more::Display)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum Level {
    Required,
    Goal,
    Coverage,
}

/// The key by which samples are grouped. The worst group must meet the bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupBy {
    Destination,
    Second,
}

/// A measured quantity, as defined in `workloads/README.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    CrossLatencyMs,
    LocalLatencyMs,
    WithdrawalLatencyMs,
    MultiHopFloorRatio,
    RefundDelayMs,
    ProofLatencyMs,
    SuccessRatio,
    FinalizedTps,
    UnansweredCount,
    SwapRatio,
    SwapGas,
    MaxStallMs,
    CatchUpS,
    RefundCount,
    ActiveChannelCount,
    PeakInFlight,
    MeanCpuCores,
    BaseBytesPerS,
    PeakMemoryGib,
    CrashCount,
    UnresolvedCount,
    InvariantViolations,
}
