//! The rule that a block which takes a fee for forced inclusion also holds the item, with the gas to run it.
//!
//! It needs Ethereum transactions decoded, which the settlement rules never do, so validators apply it when they vote.

use std::collections::BTreeMap;

use interlane_execution::ForcedItem;
use interlane_execution::gas::{INVALID_ITEM_GAS, RELEASE_CAP_GAS};
use interlane_primitives::{ChainId, ChainSpec, ForcedBatch, Item, NodeId};

use crate::pools::LedgerTransaction;

/// Returns a chain whose paid items `batches` omit, reorder or keep from running. `chains` starts with the ledger.
pub(crate) fn find_unserved_chain(batches: &[ForcedBatch], chains: &[ChainSpec]) -> Option<ChainId> {
    let is_served =
        |chain, paid: &[ForcedItem]| batches.iter().any(|batch| batch.chain == chain && runs_paid_items(batch, paid));
    list_paid_items(batches, chains).into_iter().find(|(chain, paid)| !is_served(*chain, paid)).map(|(chain, _)| chain)
}

/// Returns the items that the ledger's batch in `batches` pays for, by rollup. `chains` starts with the ledger.
pub(crate) fn list_paid_items(batches: &[ForcedBatch], chains: &[ChainSpec]) -> BTreeMap<ChainId, Vec<ForcedItem>> {
    let (ledger, rollups) = (chains[0].id, &chains[1..]);
    let mut paid_items = BTreeMap::<ChainId, Vec<ForcedItem>>::new();
    for item in batches.iter().filter(|batch| batch.chain == ledger).flat_map(|batch| &batch.items) {
        if let Item::Transaction(raw) = item
            && let Ok(LedgerTransaction { forced: Some(paid), .. }) =
                LedgerTransaction::decode(NodeId::default(), raw.clone(), ledger)
            && rollups.iter().any(|rollup| rollup.id == paid.chain)
        {
            paid_items.entry(paid.chain).or_default().push(paid);
        }
    }
    paid_items
}

/// Returns whether `batch` is free deliveries followed by `paid_items`, declares the gas of all of them, and cannot
/// reach the cap on releases.
fn runs_paid_items(batch: &ForcedBatch, paid_items: &[ForcedItem]) -> bool {
    let (free_items, last_items) = batch.items.split_at(batch.items.len().saturating_sub(paid_items.len()));
    let free_gas = free_items.iter().map(|item| match item {
        Item::Delivery(delivery) => delivery.compute_declared_gas().max(INVALID_ITEM_GAS),
        Item::Transaction(_) => u64::MAX,
    });
    let required_gas = free_gas.chain(paid_items.iter().map(|paid| paid.declared_gas)).fold(0, u64::saturating_add);
    (required_gas..=RELEASE_CAP_GAS).contains(&batch.gas)
        && last_items.iter().eq(paid_items.iter().map(|paid| &paid.item))
}
