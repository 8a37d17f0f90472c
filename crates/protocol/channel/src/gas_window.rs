//! Limits the deliveries that are ahead of a chain's execution, and shares that limit among its queues.
//!
//! Ordered input executes in order, so a backlog of messages must wait in the pool, where it delays only its own queue.
//! See `journal/decisions/message-fees.md`.

use std::collections::BTreeMap;

use interlane_primitives::{FeeParameters, Parameters, QueueId};

/// The time from ordering a batch until its commitment is known, apart from its execution and from block times.
const COMMITMENT_DELAY_MS: u64 = 100;
const COMMITMENT_DELAY_BLOCKS: u64 = 4;

/// The declared gas of one consumer's deliveries that are taken and not yet committed.
#[derive(Clone, Debug)]
pub struct GasWindow {
    size: u64,
    total_gas: u64,
    queue_gas: BTreeMap<QueueId, u64>,
}

impl GasWindow {
    /// Returns an empty window of `size` gas.
    pub fn new(size: u64) -> Self {
        Self { size, total_gas: 0, queue_gas: BTreeMap::new() }
    }

    /// Returns the size that lets deliveries flow at the target of `fees` while they wait for finality and for their
    /// commitment. It is also what a transaction can find ahead of it.
    pub fn compute_size(parameters: &Parameters, fees: &FeeParameters) -> u64 {
        let block_count = parameters.finality_depth + 1 + COMMITMENT_DELAY_BLOCKS;
        let duration_ms = block_count.saturating_mul(parameters.block_time_ms).saturating_add(COMMITMENT_DELAY_MS);
        fees.target_gas_per_second.saturating_mul(duration_ms).div_ceil(1000)
    }

    /// Returns the gas that all queues share.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Adds `gas` to `queue`, which from then on has a share.
    pub fn record_gas(&mut self, queue: QueueId, gas: u64) {
        let queue_gas = self.queue_gas.entry(queue).or_default();
        (*queue_gas, self.total_gas) = (queue_gas.saturating_add(gas), self.total_gas.saturating_add(gas));
    }

    /// Returns the gas that `queue` may add. It gets its equal share even if other queues have filled the window.
    pub(crate) fn get_allowance(&self, queue: QueueId) -> u64 {
        let share = self.size.div_ceil(self.queue_gas.len().max(1) as u64);
        let unused_share = share.saturating_sub(self.queue_gas.get(&queue).copied().unwrap_or(0));
        // Taking only the share first leaves the rest to the queues that follow in the rotation.
        if unused_share > 0 { unused_share } else { self.size.saturating_sub(self.total_gas).min(share) }
    }
}
