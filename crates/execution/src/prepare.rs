//! The work on a batch that needs no state, and so can run before the batch is ordered.

use std::sync::Arc;

use interlane_channel::ProvenDelivery;
use interlane_primitives::{Batch, Bytes, ChainId, Item, NetworkId};
use rayon::prelude::*;

use crate::gas::INVALID_ITEM_GAS;
use crate::{Transaction, UnrecoveredTransaction};

/// Items of one parallel task: enough to recover senders efficiently, and to outweigh waking a thread.
const ITEMS_PER_TASK: usize = 2 * interlane_recovery::EFFICIENT_BATCH_SIZE;

/// An item after decoding and sender recovery.
#[derive(Clone, Debug)]
pub enum PreparedItem {
    Transaction(Arc<Transaction>),
    /// Its header is checked at execution, against the block's anchor.
    Delivery(Box<ProvenDelivery>),
    /// An item that failed a stateless check.
    Invalid,
}

impl PreparedItem {
    /// Returns how much of its batch's declared gas the item takes, whether or not it runs.
    pub fn compute_declared_gas(&self) -> u64 {
        match self {
            Self::Transaction(transaction) => transaction.gas_limit,
            Self::Delivery(delivery) => delivery.delivery().compute_declared_gas(),
            Self::Invalid => INVALID_ITEM_GAS,
        }
    }
}

/// The items of one batch. It depends only on the batch's bytes and chain.
#[derive(Clone, Debug, Default)]
pub struct PreparedBatch {
    pub items: Vec<PreparedItem>,
}

/// Decodes `batch` and prepares its items. See [`prepare_items`].
pub fn prepare_batch(
    network_id: NetworkId,
    chain: ChainId,
    batch: &Batch,
    find_recovered: impl Fn(&Bytes) -> Option<Arc<Transaction>> + Sync,
) -> PreparedBatch {
    prepare_items(network_id, chain, &batch.decode_items().unwrap_or_default(), find_recovered)
}

/// Recovers the senders and hashes the proofs of `items`, in parallel on the current rayon pool.
///
/// `find_recovered` returns the transaction that this node has already recovered from the given bytes, if any.
pub fn prepare_items(
    network_id: NetworkId,
    chain: ChainId,
    items: &[Item],
    find_recovered: impl Fn(&Bytes) -> Option<Arc<Transaction>> + Sync,
) -> PreparedBatch {
    let prepare_chunk = |items: &[Item]| {
        let (mut unrecovered, mut unrecovered_indexes) = (Vec::new(), Vec::new());
        let prepare_item = |(index, item): (usize, &Item)| match item {
            Item::Delivery(delivery) => ProvenDelivery::new(network_id, delivery.clone())
                .map(Box::new)
                .map_or(PreparedItem::Invalid, PreparedItem::Delivery),
            Item::Transaction(raw) => {
                if let Some(known) = find_recovered(raw).filter(|known| known.chain == chain && known.raw == *raw) {
                    return PreparedItem::Transaction(known);
                }
                if let Ok(transaction) = UnrecoveredTransaction::decode(raw.clone(), chain) {
                    unrecovered.push(transaction);
                    unrecovered_indexes.push(index);
                }
                PreparedItem::Invalid
            }
        };
        let mut prepared: Vec<_> = items.iter().enumerate().map(prepare_item).collect();
        for (index, result) in unrecovered_indexes.into_iter().zip(UnrecoveredTransaction::recover_all(unrecovered)) {
            prepared[index] = result.map(Arc::new).map_or(PreparedItem::Invalid, PreparedItem::Transaction);
        }
        prepared
    };
    PreparedBatch { items: items.par_chunks(ITEMS_PER_TASK).flat_map_iter(prepare_chunk).collect() }
}
