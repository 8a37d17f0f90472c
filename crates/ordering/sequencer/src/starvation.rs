//! Detects a leader that keeps a chain's cap full, and gives one uploader far less than its share of it.
//!
//! Such an uploader's batches never fit, so the censorship check does not count them. Sequencers receive certificates in
//! different orders, so this compares only amounts of work, which fair queuing bounds in any order.
//! Nothing here performs I/O.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::limits::MAX_BATCH_USAGE;
use interlane_primitives::{ChainId, Height};

use crate::certificates::{BatchKey, PooledCertificate};
use crate::fair_shares::{Flow, VirtualTime, compute_cost};
use crate::slot_chain::SlotChain;

/// The largest batches by which each other flow can be ahead under fair queuing.
const MAX_LEAD_BATCHES: u128 = 2;

/// A flow that has had an old, orderable batch at each check since `start_slot_number`.
struct Backlog {
    start_slot_number: u64,
    /// The result of [`SlotChain::get_service`], and the chain's block number, at the last check.
    service: (VirtualTime, VirtualTime),
    input_number: u64,
    /// The chain's ordered work beyond what the flow's own would justify.
    deficit: VirtualTime,
    /// The consecutive checks at which `deficit` was positive.
    check_count: u64,
}

#[derive(Default)]
pub(crate) struct StarvationCheck(BTreeMap<(ChainId, Flow), Backlog>);

impl StarvationCheck {
    /// Counts one base block. Returns whether a flow has been starved for `limit` blocks, and the batches that the leader
    /// may never have received. Certificates that expire up to `min_expiry_height` do not count.
    /// Nor does a flow whose oldest batch has waited less than `min_wait`: a light one always has a batch in transit.
    pub fn check_flows(
        &mut self,
        slot_chain: &SlotChain,
        limit: u64,
        min_wait: Duration,
        min_expiry_height: Height,
    ) -> (bool, Vec<(BatchKey, Arc<PooledCertificate>)>) {
        let (mut previous, cap) = (std::mem::take(&mut self.0), slot_chain.get_cap());
        let (mut is_starved, mut overdue) = (false, Vec::new());
        for ((chain, flow), (key, pooled)) in slot_chain.list_first_batches(min_expiry_height) {
            if pooled.arrived_at + min_wait > slot_chain.view_received_at() {
                continue;
            }
            let (service, input_number) = (slot_chain.get_service(chain, flow), slot_chain.get_input_number(chain));
            let start_slot_number = slot_chain.head().slot_tip.number;
            let new = Backlog { start_slot_number, service, input_number, deficit: 0, check_count: 0 };
            let mut backlog = previous.remove(&(chain, flow)).unwrap_or(new);
            // The transactions and the deliveries of each batcher, of one faulty sequencer, and of unknown uploaders.
            let flow_count = 2 * (slot_chain.find_rollup(chain).map_or(0, |spec| spec.batchers.len()) as u128 + 2);
            // A slot that the leader withholds can hold anything.
            let has_hidden_input = input_number > backlog.input_number
                && slot_chain.find_last_gap().is_some_and(|gap| gap.end > backlog.start_slot_number + 1);
            let hidden_work = if has_hidden_input { compute_cost(cap, cap) } else { 0 };
            let chain_work = service.0.saturating_sub(backlog.service.0).saturating_add(hidden_work);
            let justified_work = service.1.saturating_sub(backlog.service.1).saturating_mul(flow_count);
            backlog.deficit = backlog.deficit.saturating_add(chain_work).saturating_sub(justified_work);
            backlog.check_count = if backlog.deficit > 0 { backlog.check_count + 1 } else { 0 };
            (backlog.service, backlog.input_number) = (service, input_number);

            let max_deficit = compute_cost(MAX_BATCH_USAGE, cap).saturating_mul(flow_count * MAX_LEAD_BATCHES);
            if backlog.deficit > max_deficit / 2 && backlog.check_count.is_multiple_of(limit / 4) {
                overdue.push((key, pooled));
            }
            is_starved |= backlog.deficit > max_deficit && backlog.check_count >= limit;
            self.0.insert((chain, flow), backlog);
        }
        (is_starved, overdue)
    }
}
