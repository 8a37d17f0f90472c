//! The counts and latencies of a whole run.

use std::collections::BTreeMap;

use super::statistics::{Histogram, LatencySummary};
use crate::clock::to_microseconds;
use crate::record::{OperationRecord, OperationStatus};
use crate::schedule::OperationKind;
use crate::workload::Workload;

/// Sums over the operations that were added.
#[derive(Default)]
pub struct OperationTotals {
    /// The operations that were scheduled during the measured load.
    pub offered_count: u64,
    /// The receipts that arrived during the measured load.
    pub finalized_count: u64,
    pub status_counts: BTreeMap<OperationStatus, u64>,
    /// The operations that a node admitted, and that have no receipt.
    pub lost_count: usize,
    /// The operations with a result that their client has not read.
    pub unreported_count: usize,
    pub max_gas_price: u32,
    latencies_ms: BTreeMap<&'static str, Histogram>,
}

impl OperationTotals {
    /// Adds `operations`, which belong to `workload`.
    pub fn add_operations(&mut self, workload: &Workload, operations: &[OperationRecord]) {
        let window_us = 0..to_microseconds(workload.duration_s);
        for entry in operations {
            *self.status_counts.entry(entry.get_status()).or_default() += 1;
            self.finalized_count +=
                u64::from(entry.receipt.is_some_and(|receipt| window_us.contains(&receipt.time_us)));
            self.lost_count += usize::from(entry.is_admitted && entry.receipt.is_none());
            self.unreported_count += usize::from(entry.has_unreported_result);
            self.max_gas_price = self.max_gas_price.max(entry.gas_price);
            if window_us.contains(&entry.operation.time_us) {
                self.offered_count += 1;
                let latencies_ms = self.latencies_ms.entry(get_class_name(entry.operation.kind)).or_default();
                latencies_ms.add_value(entry.compute_latency_ms());
            }
        }
    }

    /// Returns the latencies of the operations after the warm-up, by class.
    pub fn summarize_latencies(&self) -> BTreeMap<&'static str, LatencySummary> {
        self.latencies_ms
            .iter()
            .filter_map(|(&class, values)| Some((class, LatencySummary::compute(values)?)))
            .collect()
    }
}

fn get_class_name(kind: OperationKind) -> &'static str {
    match kind {
        OperationKind::LocalTransfer | OperationKind::TokenTransfer | OperationKind::ContractCall => "local",
        OperationKind::CrossPayment | OperationKind::CrossCall => "cross",
        OperationKind::Swap => "swap",
        OperationKind::CrossSwap => "cross_swap",
        OperationKind::MultiHop => "multi_hop",
        OperationKind::Deposit => "deposit",
        OperationKind::Withdrawal => "withdrawal",
    }
}
