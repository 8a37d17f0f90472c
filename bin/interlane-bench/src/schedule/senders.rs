//! Divides a schedule's senders among client machines and zones.

use anyhow::Result;

use super::sampler::mix_bits;
use super::{Operation, iter_schedule};
use crate::workload::Workload;

/// The senders of one zone of one client machine. All operations of a sender are in one set.
#[derive(Clone)]
pub struct SenderSet {
    /// By chain index: the start and the length of the interval of client indexes that share the chain's senders.
    client_intervals: Vec<(f64, f64)>,
    client_index: usize,
    pub client_count: usize,
    pub zone_index: usize,
    zone_count: usize,
}

impl SenderSet {
    /// Returns the senders of the client at `client_index`, which send an equal share of the operations.
    ///
    /// A client follows all transactions of its source chains, so each has as few of them as that share allows.
    pub fn for_client(workload: &Workload, client_index: usize, client_count: usize) -> Result<Self> {
        let mut operation_counts = vec![0_u64; usize::from(workload.rollups.count) + 1];
        if client_count > 1 {
            for scheduled in iter_schedule(workload)? {
                operation_counts[usize::from(scheduled?.operation.source.0)] += 1;
            }
        }
        let scale = client_count as f64 / operation_counts.iter().sum::<u64>().max(1) as f64;
        let client_intervals = operation_counts.iter().scan(0.0, |end, &count| {
            let (start, length) = (*end, count as f64 * scale);
            *end += length;
            Some((start, length))
        });
        Ok(Self {
            client_intervals: client_intervals.collect(),
            client_index,
            client_count,
            zone_index: 0,
            zone_count: 1,
        })
    }

    /// Returns the senders in one zone. Wallet `i` of a chain is in zone `i mod zone_count`.
    pub fn select_zone(&self, zone_index: usize, zone_count: usize) -> Self {
        Self { zone_index, zone_count, ..self.clone() }
    }

    /// Returns whether the sender of `operation` is in the set.
    pub fn contains(&self, &Operation { source, sender_index, .. }: &Operation) -> bool {
        let (start, length) = self.client_intervals[usize::from(source.0)];
        let fraction = mix_bits(sender_index.into()) as f64 / u64::MAX as f64;
        ((start + length * fraction) as usize).min(self.client_count - 1) == self.client_index
            && sender_index as usize % self.zone_count == self.zone_index
    }
}
