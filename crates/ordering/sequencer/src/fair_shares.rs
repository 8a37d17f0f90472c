//! Start-time fair queuing of one chain's batches. Nothing here performs I/O.
//!
//! Nothing shows that a batch uses the gas that it declares, or that it holds deliveries. So neither the order of
//! arrival nor a priority for deliveries may decide who gets a chain's cap. See `journal/decisions/sequencer-fair-shares.md`.

use std::collections::BTreeMap;

use interlane_primitives::limits::MAX_BATCH_USAGE;
use interlane_primitives::{BatchInfo, Height, NodeId, Usage};

/// A position in a chain's order of service, in the unit of [`compute_cost`].
pub(crate) type VirtualTime = u128;

/// Returns the larger of the two parts of `capacity` that `usage` takes, multiplied by both of its measures.
pub(crate) fn compute_cost(usage: Usage, capacity: Usage) -> VirtualTime {
    (u128::from(usage.bytes) * u128::from(capacity.gas)).max(u128::from(usage.gas) * u128::from(capacity.bytes))
}

pub(crate) fn holds_deliveries(batch: &BatchInfo) -> bool {
    batch.min_anchor > 0
}

/// An uploader, if it is known, and whether the batches hold deliveries.
pub(crate) type Flow = (Option<NodeId>, bool);

/// Returns the cost of `batch`. No valid one exceeds [`MAX_BATCH_USAGE`].
pub(crate) fn compute_batch_cost(batch: &BatchInfo, cap: Usage) -> VirtualTime {
    let Usage { bytes, gas } = batch.usage.to_charge();
    compute_cost(Usage { bytes: bytes.min(MAX_BATCH_USAGE.bytes), gas: gas.min(MAX_BATCH_USAGE.gas) }, cap)
}

#[derive(Default)]
pub(crate) struct FairShares {
    /// The highest start time of an ordered batch.
    current_time: VirtualTime,
    /// The finish time of each flow's last batch. A flow is one uploader's transactions, or its deliveries.
    finish_times: BTreeMap<Flow, VirtualTime>,
    /// The highest expiry height of a batch that has a start time.
    pub expiry_height: Height,
}

impl FairShares {
    /// Returns the start time of `batch`. Batches whose `uploader` is unknown share their flows.
    pub fn assign_start_time(&mut self, uploader: Option<NodeId>, batch: &BatchInfo, cap: Usage) -> VirtualTime {
        let finish_time = self.finish_times.entry((uploader, holds_deliveries(batch))).or_default();
        let start_time = self.current_time.max(*finish_time);
        *finish_time = start_time + compute_batch_cost(batch, cap);
        start_time
    }

    pub fn record_ordered(&mut self, start_time: VirtualTime) {
        self.current_time = self.current_time.max(start_time);
    }
}
