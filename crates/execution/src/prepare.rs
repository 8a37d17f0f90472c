//! The work on a batch that needs no state, and so can run before the batch is ordered.

use std::sync::Arc;

use interlane_channel::ProvenDelivery;
use interlane_primitives::{Batch, Bytes, ChainId, Item, NetworkId};
use rayon::prelude::*;

use crate::Transaction;
use crate::gas::INVALID_ITEM_GAS;

/// Fewest items for one parallel task: enough recoveries to outweigh waking a thread.
const MIN_ITEMS_PER_TASK: usize = 8;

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
    let prepare_item = |item: &Item| match item {
        Item::Delivery(delivery) => ProvenDelivery::new(network_id, delivery.clone())
            .map(Box::new)
            .map_or(PreparedItem::Invalid, PreparedItem::Delivery),
        Item::Transaction(raw) => find_recovered(raw)
            .filter(|known| known.chain == chain && known.raw == *raw)
            .or_else(|| Transaction::recover(raw.clone(), chain).ok().map(Arc::new))
            .map_or(PreparedItem::Invalid, PreparedItem::Transaction),
    };
    PreparedBatch { items: items.par_iter().with_min_len(MIN_ITEMS_PER_TASK).map(prepare_item).collect() }
}
