//! The fault schedule of a workload.

use serde::{Deserialize, Serialize};

/// One scheduled fault.
#[derive(Clone, Debug, Deserialize)]
pub struct Fault {
    pub name: String,
    pub at_s: f64,
    pub duration_s: f64,
    pub role: FaultRole,
    pub target: FaultTarget,
    pub rollup: Option<u16>,
    pub zone: Option<usize>,
    #[serde(flatten)]
    pub action: FaultAction,
}

/// The function to which a fault applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultRole {
    BaseNode,
    Sequencer,
    Operator,
    Verifier,
    Relayer,
    All,
}

/// Which replicas of the role a fault applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultTarget {
    Leader,
    Follower,
    Random,
    All,
}

/// What a fault does. The variants without parameters have braces so that unknown fields are refused.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum FaultAction {
    Kill {},
    Pause {},
    Partition { direction: Option<PartitionDirection> },
    WipeDisk {},
    StaleDisk { snapshot_at_s: f64 },
    PowerLoss {},
    SlowDisk { iops: f64 },
    LimitCores { cores: usize },
    LimitCpu { cpu_ratio: f64 },
    Throttle { pause_ms: u64, period_ms: u64 },
    DelayLink { delay_ms: u64 },
    SlowSync { delay_ms: u64 },
    ClockSkew { offset_ms: i64 },
    Reorg { depth: u64 },
    StallFinality {},
    Lie { mode: LieMode, channel: Option<[u16; 2]> },
}

/// Which traffic a partition drops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PartitionDirection {
    Both,
    Inbound,
}

/// How a replica misbehaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LieMode {
    Equivocate,
    Censor,
    BadRoot,
    BadProof,
    Replay,
    Withhold,
    UnfinalizedRoot,
    FalseRefund,
    CorruptHistory,
}
