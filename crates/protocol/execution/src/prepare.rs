//! The work on a batch that needs no state, and so can run before the batch is ordered.

use std::sync::Arc;

use interlane_channel::ProvenDelivery;
use interlane_primitives::{Batch, ChainId, Item, NetworkId, RulesVersion, prefetch_memory};
use interlane_signatures::SignerHint;
use rayon::prelude::*;

use crate::gas::INVALID_ITEM_GAS;
use crate::{Transaction, UnrecoveredTransaction};

/// Items of one parallel task: enough to recover senders efficiently, and to outweigh waking a thread.
const ITEMS_PER_TASK: usize = 128;
/// Items of one task if most have hints. It takes 3 to 6 ms; a larger one would delay its block.
pub const HINTED_ITEMS_PER_TASK: usize = 800;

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
    /// The oldest rules that can decode the batch.
    pub rules_version: RulesVersion,
}

impl PreparedBatch {
    /// Joins the consecutive parts of one batch.
    pub fn from_parts(parts: impl IntoIterator<Item = Self>) -> Self {
        let mut batch = Self::default();
        for part in parts {
            batch.items.extend(part.items);
            batch.rules_version = batch.rules_version.max(part.rules_version);
        }
        batch
    }
}

/// Decodes `batch` and prepares its items. See [`prepare_items`].
pub fn prepare_batch(network_id: NetworkId, chain: ChainId, batch: &Batch) -> PreparedBatch {
    prepare_items(network_id, chain, &batch.decode_items().unwrap_or_default())
}

/// Recovers the senders and hashes the proofs of `items`, in parallel on the current rayon pool.
pub fn prepare_items(network_id: NetworkId, chain: ChainId, items: &[Item]) -> PreparedBatch {
    prepare_batches(network_id, &[UnpreparedBatch { chain, items, signer_hints: &[], recovered: &[] }]).remove(0)
}

/// The decoded items of one batch.
pub struct UnpreparedBatch<'a> {
    pub chain: ChainId,
    pub items: &'a [Item],
    /// By item index. They are untrusted, and never change the result.
    pub signer_hints: &'a [Option<Arc<SignerHint>>],
    /// By item index, the transactions that this node has already recovered.
    pub recovered: &'a [Option<Arc<Transaction>>],
}

/// Like [`prepare_items`], for batches of any chains, whose hints are checked together.
pub fn prepare_batches(network_id: NetworkId, batches: &[UnpreparedBatch]) -> Vec<PreparedBatch> {
    let mut prepared = Vec::from_iter(batches.iter().map(|batch| PreparedBatch {
        items: vec![PreparedItem::Invalid; batch.items.len()],
        rules_version: batch.items.iter().map(Item::get_rules_version).max().unwrap_or_default(),
    }));
    let mut entries = Vec::with_capacity(batches.iter().map(|batch| batch.items.len()).sum());
    for (batch, outputs) in batches.iter().zip(&mut prepared) {
        for (index, (item, output)) in batch.items.iter().zip(&mut outputs.items).enumerate() {
            match (item, batch.recovered.get(index)) {
                (Item::Transaction(raw), Some(Some(known))) if known.chain == batch.chain && known.raw == *raw => {
                    *output = PreparedItem::Transaction(known.clone());
                }
                _ => {
                    let hint = batch.signer_hints.get(index).and_then(Option::as_deref);
                    entries.push(Entry { chain: batch.chain, item, hint, output });
                }
            }
        }
    }
    let hint_count = entries.iter().filter(|entry| entry.hint.is_some()).count();
    let task_count =
        entries.len().div_ceil(if 2 * hint_count > entries.len() { HINTED_ITEMS_PER_TASK } else { ITEMS_PER_TASK });
    let chunk_size = entries.len().div_ceil(task_count.max(1)).max(1);
    entries.par_chunks_mut(chunk_size).for_each(|entries| prepare_entries(network_id, entries));
    prepared
}

/// An item that has to be checked, and where its result goes.
struct Entry<'a> {
    chain: ChainId,
    item: &'a Item,
    hint: Option<&'a SignerHint>,
    output: &'a mut PreparedItem,
}

fn prepare_entries(network_id: NetworkId, entries: &mut [Entry]) {
    let count = entries.len();
    let mut pending = (Vec::with_capacity(count), Vec::with_capacity(count), Vec::with_capacity(count));
    for entry in entries.iter() {
        if let Item::Transaction(raw) = entry.item {
            prefetch_memory(&raw[..]);
        }
    }
    for Entry { chain, item, hint, output } in entries {
        match item {
            Item::Delivery(delivery) => {
                let proven = ProvenDelivery::new(network_id, delivery.clone());
                **output = proven.map(Box::new).map_or(PreparedItem::Invalid, PreparedItem::Delivery);
            }
            Item::Transaction(raw) => {
                if let Ok(transaction) = UnrecoveredTransaction::decode(raw.clone(), *chain) {
                    pending.extend([(transaction, *hint, output)]);
                }
            }
        }
    }
    let (transactions, hints, outputs) = pending;
    for (output, recovered) in outputs.into_iter().zip(UnrecoveredTransaction::recover_hinted(transactions, &hints)) {
        if let Some(authorizations) = recovered.as_ref().and_then(|transaction| transaction.authorizations.as_ref()) {
            authorizations.recover_authorities();
        }
        **output = recovered.map_or(PreparedItem::Invalid, PreparedItem::Transaction);
    }
}
