//! Reads the entries of a block's next items from the disk concurrently.
//!
//! Only execution finds the keys of contract storage. So the calls first run speculatively on the parent state, where an entry that is not in
//! memory counts as absent and is recorded. A key that depends on such an entry is found in the next round. No result of
//! the block depends on this, and a state in memory never starts it (`journal/decisions/state-in-nodes.md`).

use std::sync::atomic::Ordering::Relaxed;

use interlane_primitives::{GATEWAY_ADDRESS, QueueEntries};

use crate::executor::{BlockExecutor, BlockItem};
use crate::prefetch::PREFETCH_ITEM_COUNT;
use crate::registry_view::RegistryView;
use crate::{ChainState, PreparedItem};

/// A lookahead starts after this many serial disk reads.
const MIN_READ_COUNT: usize = 4;
/// The items that one lookahead covers. What it reads must stay in the cache until they run.
const MAX_ITEM_COUNT: usize = 1024;
/// The items whose balances tell whether those of the following ones are in memory.
const SAMPLE_ITEM_COUNT: usize = 4;
/// Covers a slot behind a proxy's implementation, at an index that is stored too.
const MAX_ROUND_COUNT: usize = 3;
/// Executing this much gas takes about as long as one disk read. A round ends once it costs more than it saves.
const GAS_PER_READ: u64 = 500_000;

/// Decides when the execution of one block looks ahead.
pub(crate) struct Lookahead {
    /// The index of the first item that no lookahead has covered.
    end_index: usize,
    /// The executor's count of disk reads at that item.
    initial_read_count: usize,
    /// Whether the previous lookahead, or the previous block, has needed the disk.
    expects_reads: bool,
}

impl Lookahead {
    pub fn new(parent: &ChainState) -> Self {
        Self { end_index: 0, initial_read_count: 0, expects_reads: parent.0.context.has_disk_reads.load(Relaxed) }
    }

    /// Precedes the execution of the element of `items` at `index`.
    pub fn prepare_item(&mut self, executor: &mut BlockExecutor, items: &[BlockItem], index: usize) {
        if index <= self.end_index {
            self.initial_read_count = executor.evm.get_disk_read_count();
        }
        if index >= self.end_index && self.is_due(executor) {
            self.end_index = items.len().min(index + MAX_ITEM_COUNT);
            self.expects_reads = prefetch_storage(executor, &items[index..self.end_index]) >= MIN_READ_COUNT;
        }
    }

    /// Tells the next block whether to look ahead from its first item, which can be a delivery of many calls.
    pub fn finish(self, executor: &BlockExecutor) {
        executor.parent.0.context.has_disk_reads.store(self.is_due(executor), Relaxed);
    }

    fn is_due(&self, executor: &BlockExecutor) -> bool {
        self.expects_reads || executor.evm.get_disk_read_count() >= self.initial_read_count + MIN_READ_COUNT
    }
}

/// Loads the balances of many items from `index` on, if they seem to be on the disk. Each prefetch waits for the disk's
/// queue once, however many keys it has.
pub(crate) fn prefetch_stored_balances(executor: &mut BlockExecutor, items: &[BlockItem], index: usize) {
    let items = &items[index..items.len().min(index + MAX_ITEM_COUNT)];
    if index.is_multiple_of(MAX_ITEM_COUNT)
        && items.len() > PREFETCH_ITEM_COUNT
        && executor.evm.has_uncached_entries(&items[..SAMPLE_ITEM_COUNT])
    {
        executor.evm.prefetch_entries(items);
    }
}

/// Returns whether `item` can read keys that [`crate::prefetch::predict_reads`] does not know.
fn may_call_contract(item: &PreparedItem, registry: &RegistryView) -> bool {
    match item {
        PreparedItem::Transaction(transaction) => {
            let is_builtin = |to| to == GATEWAY_ADDRESS || registry.find_token(to).is_some();
            !transaction.input.is_empty() && !transaction.to.is_some_and(is_builtin)
        }
        PreparedItem::Delivery(proven) => match &proven.delivery().entries {
            QueueEntries::Messages(messages) => messages.iter().any(|message| message.gas_limit > 0),
            QueueEntries::Returns(_) => true,
        },
        PreparedItem::Invalid => false,
    }
}

/// Loads what the calls among `items` read, and returns the number of keys that were not in memory.
fn prefetch_storage(executor: &mut BlockExecutor, items: &[BlockItem]) -> usize {
    let registry = &executor.evm.gateway().registry;
    let mut calls = Vec::from_iter(items.iter().copied().filter(|item| may_call_contract(item.item, registry)));
    let mut total_key_count = 0;
    for round in 0..MAX_ROUND_COUNT {
        if calls.is_empty() {
            break;
        }
        let Ok(mut speculation) = BlockExecutor::new(executor.parent, executor.input, executor.base) else { break };
        speculation.evm.enable_speculation();
        if round == 0 {
            speculation.evm.prefetch_entries(&calls);
        }
        let (mut key_count, mut gas_used) = (0, 0);
        calls.retain(|&call| {
            let receipt_count = speculation.receipts.len();
            if gas_used > GAS_PER_READ * (MIN_READ_COUNT + key_count) as u64 || speculation.execute_item(call).is_err()
            {
                return false;
            }
            gas_used += speculation.receipts[receipt_count..].iter().map(|receipt| receipt.gas_used).sum::<u64>();
            let previous_key_count = std::mem::replace(&mut key_count, speculation.evm.get_missing_keys().len());
            key_count > previous_key_count
        });
        executor.parent.0.trie.read_values(speculation.evm.get_missing_keys());
        total_key_count += key_count;
    }
    total_key_count
}
