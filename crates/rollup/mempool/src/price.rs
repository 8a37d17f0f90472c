//! What a node expects a chain's next transactions to pay.

use interlane_execution::BlockHeader;
use interlane_primitives::{DrainTime, FeeParameters};

use crate::NodeSource;

/// Queued work counts for at most this backlog, which adds 12% to the price. It is only declared gas, which costs its
/// sender nothing, and newer transactions overtake most of a long queue.
const MAX_QUEUED_BACKLOG_MS: u64 = 10_000;
/// A suggested price also covers a flood of this duration. With the queue, that stays within viem's headroom of 20%.
const SUGGESTION_MARGIN_MS: u64 = 5_000;

/// A chain's price after its newest executed block.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Price {
    pub parameters: FeeParameters,
    pub backlog_ms: u64,
}

/// Gas prices for a transaction that is sent now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeeQuote {
    /// Of the next block.
    pub base_fee: u64,
    /// A fee cap that is still admitted a few seconds later.
    pub suggested_fee_cap: u64,
}

impl Price {
    pub fn new(node: &dyn NodeSource, tip: &BlockHeader) -> Self {
        let timestamp_ms = node.get_base_timestamp_ms().max(tip.timestamp_ms);
        let parameters = node.get_registry().rules.get_fee_parameters(tip.chain);
        Self { parameters, backlog_ms: tip.drain_time().to_ms().saturating_sub(timestamp_ms) }
    }

    pub fn compute_base_fee(&self) -> u64 {
        self.parameters.compute_base_fee(self.backlog_ms, 0)
    }

    /// Returns the base fee once `queued_gas` has been executed.
    pub fn compute_required_fee(&self, queued_gas: u64) -> u64 {
        self.compute_later_fee(queued_gas, 0)
    }

    pub fn compute_quote(&self, queued_gas: u64) -> FeeQuote {
        FeeQuote {
            base_fee: self.compute_base_fee(),
            suggested_fee_cap: self.compute_later_fee(queued_gas, SUGGESTION_MARGIN_MS),
        }
    }

    fn compute_later_fee(&self, queued_gas: u64, margin_ms: u64) -> u64 {
        let queued_ms = self.parameters.advance_drain_time(DrainTime::default(), 0, queued_gas).to_ms();
        self.parameters.compute_base_fee(self.backlog_ms + queued_ms.min(MAX_QUEUED_BACKLOG_MS) + margin_ms, 0)
    }
}
