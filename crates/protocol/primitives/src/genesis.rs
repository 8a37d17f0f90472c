//! The genesis of a network, and its protocol parameters.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Feature, Header, Limits, NetworkId, NodeId, Registry, RulesVersion, Usage, hash_value};

/// Input per second for which the default cap on one chain's uncommitted work is sized.
const CHAIN_INPUT_PER_SECOND: Usage = Usage { bytes: 32 * 1024 * 1024, gas: 10_000_000_000 };

/// Protocol parameters. Durations are counts of base blocks unless their name has a unit.
///
/// An activation can raise the [`Limits`] among them, so read those through [`Self::get_effective`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Parameters {
    pub block_time_ms: u64,
    /// A block is finalized once this many blocks follow it.
    pub finality_depth: u64,
    /// How far a block's timestamp may be ahead of a voting validator's clock.
    pub max_clock_skew_ms: u64,
    /// How far a slot's anchor may be below the finalized height. It is larger for a while after a stall.
    pub max_anchor_lag: u64,
    /// How far a delivery's header may be below its block's anchor.
    pub proof_window: u64,
    /// An epoch ends after this many blocks without a slot.
    pub leader_timeout: u64,
    /// How far past the head a manifest's expiry height is set.
    pub certificate_lifetime: u64,
    /// With more unfinalized blocks than this, the base layer takes no new input, which bounds every node's memory.
    pub max_unfinalized_blocks: u64,
    /// Delay between the approval of a new verifier set and its effect.
    pub verifier_change_delay: u64,
    /// Cap on one chain's input after its latest commitment. Forced items may fill twice this.
    pub max_uncommitted: Usage,
}

impl Parameters {
    /// Derives every parameter from the block time and the finality depth, as for rules version 1.
    pub fn new(block_time_ms: u64, finality_depth: u64) -> Self {
        let count_blocks = |duration_ms: u64| duration_ms.div_ceil(block_time_ms.max(1));
        let wait_blocks = finality_depth.saturating_add(1);
        let add_waits = |duration_ms: u64, wait_count: u64| {
            count_blocks(duration_ms).saturating_add(wait_blocks.saturating_mul(wait_count))
        };
        // The block after the deepest reorg orders the input of a whole finality wait again.
        let buffered_seconds = wait_blocks.saturating_add(1).saturating_mul(block_time_ms).div_ceil(1000);
        Self {
            block_time_ms,
            finality_depth,
            max_clock_skew_ms: 500,
            max_anchor_lag: add_waits(2_000, 2),
            proof_window: add_waits(30_000, 8),
            leader_timeout: count_blocks(1_000).max(3),
            certificate_lifetime: add_waits(20_000, 4),
            max_unfinalized_blocks: add_waits(10_000, 2),
            verifier_change_delay: add_waits(7 * 24 * 3_600_000, 4),
            max_uncommitted: Usage {
                bytes: CHAIN_INPUT_PER_SECOND.bytes.saturating_mul(buffered_seconds),
                gas: CHAIN_INPUT_PER_SECOND.gas.saturating_mul(buffered_seconds),
            },
        }
    }

    /// Raises the limits that rules `version` has a higher default for.
    pub fn raise_to_defaults(self, version: RulesVersion) -> Self {
        if !version.has(Feature::LongFinalityStalls) {
            return self;
        }
        // Ordering goes on until half of this, which covers a stall of 30 s.
        let wait_blocks = self.finality_depth.saturating_add(1).saturating_mul(2);
        let block_count = 60_000u64.div_ceil(self.block_time_ms.max(1)).saturating_add(wait_blocks);
        Self { max_unfinalized_blocks: self.max_unfinalized_blocks.max(block_count), ..self }
    }

    /// Returns the parameters in effect at `header`, given those of the genesis.
    pub fn get_effective(&self, header: &Header) -> Self {
        header.rules.limits.map_or(*self, |limits| self.with_limits(limits))
    }

    /// Returns the parameters that an activation can raise.
    pub fn to_limits(&self) -> Limits {
        Limits {
            max_anchor_lag: self.max_anchor_lag,
            proof_window: self.proof_window,
            leader_timeout: self.leader_timeout,
            certificate_lifetime: self.certificate_lifetime,
            max_unfinalized_blocks: self.max_unfinalized_blocks,
            verifier_change_delay: self.verifier_change_delay,
            max_uncommitted: self.max_uncommitted,
        }
    }

    fn with_limits(&self, limits: Limits) -> Self {
        Self {
            max_anchor_lag: limits.max_anchor_lag,
            proof_window: limits.proof_window,
            leader_timeout: limits.leader_timeout,
            certificate_lifetime: limits.certificate_lifetime,
            max_unfinalized_blocks: limits.max_unfinalized_blocks,
            verifier_change_delay: limits.verifier_change_delay,
            max_uncommitted: limits.max_uncommitted,
            ..*self
        }
    }

    /// Returns the highest expiry height of a manifest that a node accepts. The uploader may be ahead of `head_height`.
    pub fn get_max_expiry_height(&self, head_height: u64) -> u64 {
        head_height.saturating_add(self.certificate_lifetime.saturating_mul(2))
    }

    /// Returns the lowest anchor of a slot after `header`, whose parameters these are. It never falls.
    pub fn get_lowest_anchor_height(&self, header: &Header) -> u64 {
        header.finalized.height.saturating_sub(self.max_anchor_lag)
    }

    /// Returns whether new input should be held back at `head`, which is well before `max_unfinalized_blocks`.
    pub fn is_finality_stalled(&self, head: &Header) -> bool {
        head.height - head.finalized.height > self.finality_depth.midpoint(self.max_unfinalized_blocks)
    }

    /// Returns the interval between base blocks.
    pub fn block_time(&self) -> Duration {
        Duration::from_millis(self.block_time_ms)
    }

    /// Returns the time from an operation's arrival until the finality of its block, without faults.
    pub fn finality_wait(&self) -> Duration {
        Duration::from_millis(self.block_time_ms.saturating_mul(self.finality_depth.saturating_add(1)))
    }
}

impl Default for Parameters {
    fn default() -> Self {
        Self::new(50, 4)
    }
}

/// Everything that a node or light client trusts at the start.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Genesis {
    /// Must equal [`crate::codec::PROTOCOL_VERSION`].
    pub protocol_version: u8,
    pub timestamp_ms: u64,
    pub parameters: Parameters,
    /// Those of validator epoch 0.
    pub validators: Vec<NodeId>,
    /// May request reorgs and finality stalls. A production network has none.
    pub fault_key: Option<NodeId>,
    pub registry: Registry,
}

impl Genesis {
    /// Returns the id of the network that starts from this genesis.
    pub fn compute_network_id(&self) -> NetworkId {
        NetworkId(hash_value("genesis", self))
    }
}
