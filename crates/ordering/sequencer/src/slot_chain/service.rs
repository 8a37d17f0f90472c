//! How much work the modelled chain has ordered for each chain, and for each of its flows.

use std::collections::BTreeMap;

use interlane_primitives::{BatchInfo, ChainId, Usage};

use super::SlotChain;
use crate::fair_shares::{Flow, VirtualTime, compute_batch_cost};

/// The sums only grow. A slot that is applied again counts again, in both.
#[derive(Default)]
pub(super) struct Service {
    by_chain: BTreeMap<ChainId, VirtualTime>,
    by_flow: BTreeMap<(ChainId, Flow), VirtualTime>,
}

impl Service {
    /// Adds `batch` to the sum of `flow`, or without one to that of its chain.
    pub fn record_batch(&mut self, batch: &BatchInfo, flow: Option<Flow>, cap: Usage) {
        let sum = match flow {
            Some(flow) => self.by_flow.entry((batch.chain, flow)).or_default(),
            None => self.by_chain.entry(batch.chain).or_default(),
        };
        *sum = sum.saturating_add(compute_batch_cost(batch, cap));
    }
}

impl SlotChain {
    /// Returns the work that has been ordered for `chain`, and for its `flow`.
    pub fn get_service(&self, chain: ChainId, flow: Flow) -> (VirtualTime, VirtualTime) {
        let Service { by_chain, by_flow } = &self.service;
        (by_chain.get(&chain).copied().unwrap_or(0), by_flow.get(&(chain, flow)).copied().unwrap_or(0))
    }

    /// Returns the number of the last block of `chain` on the base layer.
    pub fn get_input_number(&self, chain: ChainId) -> u64 {
        let record = self.chain_indexes.get(&chain).and_then(|&index| self.view.get_record(index));
        record.map_or(0, |record| record.input.number)
    }

    /// Returns each chain's cap on uncommitted input.
    pub fn get_cap(&self) -> Usage {
        self.parameters.max_uncommitted
    }
}
