//! An outbox store that keeps its whole history in memory, for tests and tools.

use std::collections::BTreeMap;
use std::ops::Range;

use interlane_primitives::{Hash, Message, QueueEntries, QueueId, QueueKind, Return};

use crate::{DeliveryError, OutboxStore, QueueAppend};

/// The entries and nodes of any number of queues.
#[derive(Clone, Debug, Default)]
pub struct MemoryOutboxStore {
    queues: BTreeMap<QueueId, StoredQueue>,
}

#[derive(Clone, Debug, Default)]
struct StoredQueue {
    messages: Vec<Message>,
    returns: Vec<Return>,
    nodes: Vec<Hash>,
}

impl Extend<QueueAppend> for MemoryOutboxStore {
    /// Adds `appends`, each of which must continue its queue.
    fn extend<I: IntoIterator<Item = QueueAppend>>(&mut self, appends: I) {
        for append in appends {
            let stored = self.queues.entry(append.queue).or_default();
            assert_eq!(stored.nodes.len() as u64, append.get_first_position(), "append to {}", append.queue);
            stored.nodes.extend(append.nodes);
            match append.entries {
                QueueEntries::Messages(messages) => stored.messages.extend(messages),
                QueueEntries::Returns(returns) => stored.returns.extend(returns),
            }
        }
    }
}

impl OutboxStore for MemoryOutboxStore {
    type Error = DeliveryError;

    fn read_entries(&self, queue: QueueId, range: Range<u64>, _max_bytes: usize) -> Result<QueueEntries, Self::Error> {
        let offsets = range.start as usize..range.end as usize;
        let entries = self.queues.get(&queue).and_then(|stored| match queue.kind {
            QueueKind::Messages => Some(QueueEntries::Messages(stored.messages.get(offsets)?.to_vec())),
            QueueKind::Returns => Some(QueueEntries::Returns(stored.returns.get(offsets)?.to_vec())),
        });
        entries.ok_or(DeliveryError::MissingEntry { queue, index: range.start })
    }

    fn read_node(&self, queue: QueueId, position: u64) -> Result<Option<Hash>, Self::Error> {
        Ok(self.queues.get(&queue).and_then(|stored| stored.nodes.get(position as usize).copied()))
    }
}
