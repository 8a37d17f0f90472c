//! Detects that the base layer or a chain has stopped finalizing, from successive node statuses.

use std::collections::BTreeMap;

use interlane_primitives::ChainId;
use interlane_rpc_types::{NetworkFile, NodeStatus};
use serde::Serialize;

use crate::health::select_median;

/// No progress for this long, plus three finality waits, is a stall.
const MIN_STALL_MS: u64 = 5000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "camelCase")]
enum StallKind {
    /// The base layer's finalized height does not advance.
    BaseHalted,
    /// No endpoint of the chain is ready.
    Unavailable,
    /// The chain has executed blocks, and finalizes none.
    Unfinalized,
    /// A node's pool has transactions, and the chain gets no block.
    Unordered,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Stall {
    kind: StallKind,
    chain: Option<ChainId>,
    /// The latest time at which it can have begun, by the explorer's clock.
    since_ms: u64,
}

/// A condition that is a stall if it lasts.
#[derive(Clone, Copy)]
struct Condition {
    stall: Stall,
    /// The finalized height or block number, whose change ends the condition.
    position: u64,
}

/// Returns how long the node's oldest unfinalized block has waited, by block times, so that no clocks must agree.
fn compute_wait_ms(status: &NodeStatus) -> Option<u64> {
    Some(status.base.head_timestamp_ms.saturating_sub(status.oldest_pending_timestamp_ms?))
}

pub(crate) struct StallDetector {
    chains: Vec<ChainId>,
    finality_wait_ms: u64,
    previous_sample_ms: u64,
    /// The base layer's is under `None`.
    conditions: BTreeMap<Option<ChainId>, Condition>,
}

impl StallDetector {
    pub fn new(network: &NetworkFile) -> Self {
        Self {
            chains: network.iter_chains().map(|chain| chain.chain_id).collect(),
            finality_wait_ms: network.genesis.parameters.finality_wait().as_millis() as u64,
            previous_sample_ms: 0,
            conditions: BTreeMap::new(),
        }
    }

    /// Takes the `statuses` of all endpoints that answered at `now_ms`, and returns the current stalls.
    pub fn detect_stalls(&mut self, statuses: &[NodeStatus], now_ms: u64) -> Vec<Stall> {
        let threshold_ms = MIN_STALL_MS + 3 * self.finality_wait_ms;
        let mut conditions = BTreeMap::new();
        let mut add_condition = |kind, chain, position, since_ms| {
            let previous = self.conditions.get(&chain).filter(|old| old.stall.kind == kind && old.position == position);
            let condition = Condition { stall: Stall { kind, chain, since_ms }, position };
            conditions.insert(chain, previous.copied().unwrap_or(condition));
        };
        if let Some(base) = select_median(statuses.iter().map(|status| &status.base), |base| base.finalized_height) {
            // Progress between consecutive samples needs no agreement of clocks. Without one, the header dates it.
            let is_consecutive = now_ms.saturating_sub(self.previous_sample_ms) < threshold_ms;
            let finalized_ms = base.finalized_timestamp_ms.saturating_add(self.finality_wait_ms);
            let since_ms = if is_consecutive { now_ms } else { finalized_ms.min(now_ms) };
            add_condition(StallKind::BaseHalted, None, base.finalized_height, since_ms);
        }
        for &chain in &self.chains {
            let ready: Vec<_> = statuses.iter().filter(|status| status.chain_id == chain && status.is_ready).collect();
            let waiting_count = ready.iter().filter(|status| status.pending_block > status.finalized_block).count();
            match select_median(ready.iter().map(|status| status.finalized_block), |&number| number) {
                None => add_condition(StallKind::Unavailable, Some(chain), 0, now_ms),
                Some(number) if 2 * waiting_count >= ready.len() => {
                    let wait_ms = select_median(ready.iter().filter_map(|status| compute_wait_ms(status)), |&ms| ms);
                    add_condition(
                        StallKind::Unfinalized,
                        Some(chain),
                        number,
                        now_ms.saturating_sub(wait_ms.unwrap_or(0)),
                    );
                }
                // A transaction can be in one pool alone.
                Some(number) if ready.iter().any(|status| status.has_pooled_transactions) => {
                    add_condition(StallKind::Unordered, Some(chain), number, now_ms);
                }
                Some(_) => {}
            }
        }
        (self.conditions, self.previous_sample_ms) = (conditions, now_ms);
        let has_lasted = |stall: &Stall| now_ms.saturating_sub(stall.since_ms) >= threshold_ms;
        let stalls = self.conditions.values().map(|condition| condition.stall);
        stalls.filter(|stall| stall.kind == StallKind::Unavailable || has_lasted(stall)).collect()
    }

    /// Returns how many chains had blocks that were not final in the newest sample.
    pub fn count_unfinalized_chains(&self) -> usize {
        self.conditions.values().filter(|condition| condition.stall.kind == StallKind::Unfinalized).count()
    }
}

#[cfg(test)]
mod tests {
    use interlane_rpc_types::BaseProgress;

    use super::*;

    const CHAIN: ChainId = ChainId(1);

    fn create_detector() -> StallDetector {
        StallDetector { chains: vec![CHAIN], finality_wait_ms: 0, previous_sample_ms: 0, conditions: BTreeMap::new() }
    }

    /// Returns the status of a ready node whose base layer finalizes one block a second.
    fn create_status(finalized_height: u64, finalized_block: u64, pending_block: u64) -> NodeStatus {
        NodeStatus {
            network_id: Default::default(),
            chain_id: CHAIN,
            is_ready: true,
            not_ready_reason: None,
            earliest_block: 1,
            finalized_block,
            pending_block,
            oldest_pending_timestamp_ms: None,
            has_pooled_transactions: false,
            transaction_count: 0,
            base: BaseProgress {
                finalized_height,
                finalized_timestamp_ms: finalized_height * 1000,
                ..Default::default()
            },
        }
    }

    /// Samples two honest nodes and one that claims progress, in the seconds 100 to 110. Returns the last stalls.
    fn sample_with_lying_node(create_honest: impl Fn(u64) -> NodeStatus) -> Vec<Stall> {
        let mut detector = create_detector();
        let take_sample = |second| {
            let statuses = [create_status(second + 50, second, second), create_honest(second), create_honest(second)];
            detector.detect_stalls(&statuses, second * 1000)
        };
        (100..=110).map(take_sample).collect::<Vec<_>>().remove(10)
    }

    #[test]
    fn one_lying_node_hides_no_stall() {
        let halted = Stall { kind: StallKind::BaseHalted, chain: None, since_ms: 102_000 };
        assert_eq!(sample_with_lying_node(|second| create_status(second.min(102), 7, 7)), [halted]);
        let unfinalized = Stall { kind: StallKind::Unfinalized, chain: Some(CHAIN), since_ms: 100_000 };
        assert_eq!(sample_with_lying_node(|second| create_status(second, 7, 8)), [unfinalized]);
    }

    #[test]
    fn an_idle_chain_a_busy_chain_and_a_skewed_clock_are_no_stall() {
        assert_eq!(sample_with_lying_node(|second| create_status(second, 7, 7)), []);
        assert_eq!(sample_with_lying_node(|second| create_status(second, second, second + 2)), []);
        assert_eq!(sample_with_lying_node(|second| create_status(second - 60, 7, 7)), []);
    }

    #[test]
    fn the_first_sample_dates_a_block_that_waits_for_finality() {
        let mut status = NodeStatus { oldest_pending_timestamp_ms: Some(73_000), ..create_status(100, 7, 8) };
        status.base.head_timestamp_ms = 100_000;
        let expected = Stall { kind: StallKind::Unfinalized, chain: Some(CHAIN), since_ms: 73_000 };
        assert_eq!(create_detector().detect_stalls(&[status], 100_000), [expected]);
    }

    #[test]
    fn pooled_transactions_are_a_stall_only_without_new_blocks() {
        let add_pool = |status| NodeStatus { has_pooled_transactions: true, ..status };
        let unordered = Stall { kind: StallKind::Unordered, chain: Some(CHAIN), since_ms: 100_000 };
        assert_eq!(sample_with_lying_node(|second| add_pool(create_status(second, 7, 7))), [unordered]);
        assert_eq!(sample_with_lying_node(|second| add_pool(create_status(second, second, second))), []);
    }

    #[test]
    fn the_first_sample_dates_an_earlier_halt() {
        let stalls = create_detector().detect_stalls(&[create_status(40, 7, 7)], 100_000);
        assert_eq!(stalls, [Stall { kind: StallKind::BaseHalted, chain: None, since_ms: 40_000 }]);
    }
}
