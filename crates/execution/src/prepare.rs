//! The work on a batch that needs no state, and so can run before the batch is ordered.

use std::sync::Arc;

use interlane_channel::ProvenDelivery;
use interlane_primitives::{Batch, Bytes, ChainId, Item, NetworkId};
use interlane_recovery::SignerHint;
use rayon::prelude::*;

use crate::gas::INVALID_ITEM_GAS;
use crate::{Transaction, UnrecoveredTransaction};

/// Items of one parallel task: enough to recover senders efficiently, and to outweigh waking a thread.
const ITEMS_PER_TASK: usize = 2 * interlane_recovery::EFFICIENT_BATCH_SIZE;
/// Items of one task if most have hints. It takes about 8 ms; a larger one would delay its block.
pub const HINTED_ITEMS_PER_TASK: usize = 400;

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
    let unprepared = UnpreparedBatch { chain, items, signer_hints: &[] };
    prepare_batches(network_id, &[unprepared], |_, raw| find_recovered(raw)).remove(0)
}

/// The decoded items of one batch.
pub struct UnpreparedBatch<'a> {
    pub chain: ChainId,
    pub items: &'a [Item],
    /// By item index. They are untrusted, and never change the result.
    pub signer_hints: &'a [Option<Arc<SignerHint>>],
}

/// Like [`prepare_items`], for batches of any chains, whose hints are checked together.
///
/// `find_recovered` also receives the index of the batch.
pub fn prepare_batches(
    network_id: NetworkId,
    batches: &[UnpreparedBatch],
    find_recovered: impl Fn(usize, &Bytes) -> Option<Arc<Transaction>> + Sync,
) -> Vec<PreparedBatch> {
    let mut entries = Vec::new();
    for (batch_index, batch) in batches.iter().enumerate() {
        let hints = batch.signer_hints.iter().map(Option::as_deref).chain(std::iter::repeat(None));
        entries.extend(batch.items.iter().zip(hints).map(|(item, hint)| (batch_index, item, hint)));
    }
    let prepare_chunk = |entries: &[(usize, &Item, Option<&SignerHint>)]| {
        let mut prepared = vec![PreparedItem::Invalid; entries.len()];
        let mut pending = (Vec::new(), Vec::new(), Vec::new());
        for (&(batch_index, item, hint), output) in entries.iter().zip(&mut prepared) {
            let chain = batches[batch_index].chain;
            match item {
                Item::Delivery(delivery) => {
                    let proven = ProvenDelivery::new(network_id, delivery.clone());
                    *output = proven.map(Box::new).map_or(PreparedItem::Invalid, PreparedItem::Delivery);
                }
                Item::Transaction(raw) => {
                    let known =
                        find_recovered(batch_index, raw).filter(|known| known.chain == chain && known.raw == *raw);
                    if let Some(known) = known {
                        *output = PreparedItem::Transaction(known);
                    } else if let Ok(transaction) = UnrecoveredTransaction::decode(raw.clone(), chain) {
                        pending.extend([(transaction, hint, output)]);
                    }
                }
            }
        }
        let (transactions, hints, outputs) = pending;
        for (output, recovered) in outputs.into_iter().zip(UnrecoveredTransaction::recover_hinted(transactions, &hints))
        {
            *output = recovered.map(Arc::new).map_or(PreparedItem::Invalid, PreparedItem::Transaction);
        }
        prepared
    };
    let hint_count = entries.iter().filter(|(.., hint)| hint.is_some()).count();
    let task_count =
        entries.len().div_ceil(if 2 * hint_count > entries.len() { HINTED_ITEMS_PER_TASK } else { ITEMS_PER_TASK });
    let chunk_size = entries.len().div_ceil(task_count.max(1)).max(1);
    let prepared: Vec<_> = entries.par_chunks(chunk_size).map(prepare_chunk).collect();
    let mut prepared = prepared.into_iter().flatten();
    batches.iter().map(|batch| PreparedBatch { items: prepared.by_ref().take(batch.items.len()).collect() }).collect()
}
