//! Builds deliveries from a chain's committed outbox, which is in the history and in the pending blocks.

use std::ops::Range;
use std::sync::Arc;

use interlane_channel::{DeliveryError, OutboxStore, QueueAppend, build_delivery, prove_releases, slice_entries};
use interlane_execution::ChainState;
use interlane_history::{ChainHistory, HistoryError};
use interlane_primitives::{BlockRef, ChainRecord, Delivery, Hash, Inclusion, QueueEntries, QueueId, Registry};
use interlane_wire::RequestError;
use interlane_wire::rollup::QueueRange;

use crate::tracker::PendingBlock;

/// A committed state whose header may not be finalized, with the outbox entries up to it.
pub(crate) struct CommittedOutbox {
    pub state: ChainState,
    pub chain: Inclusion<ChainRecord>,
    pub header: BlockRef,
    pub(super) history: ChainHistory,
    pub(super) pending: Vec<Arc<PendingBlock>>,
}

impl CommittedOutbox {
    /// Returns the longest delivery from the start of `range`. It can block on the disk.
    pub fn build_delivery(
        &self,
        registry: &Registry,
        QueueRange { queue, start, end }: QueueRange,
    ) -> Result<Arc<Delivery>, RequestError> {
        let channel =
            registry.find_chain(queue.consumer).and_then(|(index, _)| self.state.channels().prove_record(index));
        let channel =
            channel.filter(|channel| start < channel.record.get_head(queue.kind).leaf_count).ok_or_else(|| {
                RequestError::NotFound(format!(
                    "entry {start} of {queue} is not committed at height {}",
                    self.header.height
                ))
            })?;
        let add_releases =
            |mut delivery| prove_releases(self, &mut delivery, self.state.open_flow_hash()).map(|()| delivery);
        match build_delivery(self, self.header, self.chain.clone(), channel, queue.kind, start..end)
            .and_then(add_releases)
        {
            Ok(delivery) => Ok(Arc::new(delivery)),
            Err(error @ HistoryError::EntryPruned { .. }) => Err(RequestError::Pruned(error.to_string())),
            Err(HistoryError::Delivery(error @ DeliveryError::ReleaseProof(_))) => {
                Err(RequestError::Pruned(error.to_string()))
            }
            Err(HistoryError::Delivery(error)) => Err(RequestError::Invalid(error.to_string())),
            Err(error) => Err(RequestError::Unavailable(error.to_string())),
        }
    }

    fn iter_appends(&self, queue: QueueId) -> impl Iterator<Item = &QueueAppend> {
        self.pending.iter().flat_map(|block| &block.executed.outbox).filter(move |append| append.queue == queue)
    }
}

impl OutboxStore for CommittedOutbox {
    type Error = HistoryError;

    fn read_entries(&self, queue: QueueId, range: Range<u64>, max_bytes: usize) -> Result<QueueEntries, HistoryError> {
        let finalized_end = self.iter_appends(queue).next().map_or(range.end, |append| append.start.min(range.end));
        let finalized = (range.start < finalized_end).then_some(range.start..finalized_end);
        let mut entries = finalized.map(|range| self.history.read_entries(queue, range, max_bytes)).transpose()?;
        for append in self.iter_appends(queue) {
            let next = range.start + entries.as_ref().map_or(0, QueueEntries::len) as u64;
            let end = range.end.min(append.start + append.entries.len() as u64);
            if (append.start..end).contains(&next) {
                let offsets = (next - append.start) as usize..(end - append.start) as usize;
                match (&mut entries, slice_entries(&append.entries, offsets)) {
                    (Some(QueueEntries::Messages(all)), QueueEntries::Messages(more)) => all.extend(more),
                    (Some(QueueEntries::Returns(all)), QueueEntries::Returns(more)) => all.extend(more),
                    (entries, first) => *entries = Some(first),
                }
            }
        }
        entries.map_or_else(|| self.history.read_entries(queue, range, max_bytes), Ok)
    }

    fn read_node(&self, queue: QueueId, position: u64) -> Result<Option<Hash>, HistoryError> {
        let find_node = |append: &QueueAppend| {
            append.nodes.get(position.checked_sub(append.get_first_position())? as usize).copied()
        };
        match self.iter_appends(queue).find_map(find_node) {
            Some(node) => Ok(Some(node)),
            None => self.history.read_node(queue, position),
        }
    }
}
