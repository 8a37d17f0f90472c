//! The rule that a block which takes a fee for forced inclusion also holds the item, with the gas to run it, and
//! that it forces no other transaction into a rollup.
//!
//! It needs Ethereum transactions decoded, which the settlement rules never do, so validators apply it when they vote.

use std::collections::BTreeMap;

use interlane_execution::gas::{INVALID_ITEM_GAS, RELEASE_CAP_GAS};
use interlane_execution::{ForcedItem, UnrecoveredTransaction};
use interlane_primitives::{Address, Bytes, ChainId, ChainSpec, ForcedBatch, Item, RulesVersion};

/// Returns a chain whose paid items `batches` omit, add to, reorder or keep from running, as an item that the anchor's
/// `version` cannot decode would. `chains` starts with the ledger.
pub(crate) fn find_unserved_chain(
    batches: &[ForcedBatch],
    chains: &[ChainSpec],
    version: RulesVersion,
) -> Option<ChainId> {
    let mut paid_items = list_paid_items(batches, chains, version);
    let unserved = batches.iter().find(|batch| {
        let paid = paid_items.remove(&batch.chain).unwrap_or_default();
        // It only gives the chain a block.
        let is_placeholder = paid.is_empty() && batch.gas == 0 && batch.items == [Item::Transaction(Bytes::new())];
        batch.items.iter().any(|item| item.get_rules_version() > version)
            || !(batch.chain == chains[0].id || is_placeholder || runs_paid_items(batch, &paid))
    });
    unserved.map(|batch| batch.chain).or(paid_items.into_keys().next())
}

/// Returns the items that the ledger's batch in `batches` pays for under `version`, by rollup. `chains` starts with the ledger.
pub(crate) fn list_paid_items(
    batches: &[ForcedBatch],
    chains: &[ChainSpec],
    version: RulesVersion,
) -> BTreeMap<ChainId, Vec<ForcedItem>> {
    let (ledger, rollups) = (chains[0].id, &chains[1..]);
    let mut paid_items = BTreeMap::<ChainId, Vec<ForcedItem>>::new();
    for item in batches.iter().filter(|batch| batch.chain == ledger).flat_map(|batch| &batch.items) {
        if let Item::Transaction(raw) = item
            && let Ok(transaction) = UnrecoveredTransaction::decode(raw.clone(), ledger)
            && let Ok(Some(paid)) = transaction.with_sender(Address::ZERO).validate_for_ledger()
            && paid.is_chargeable(version)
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
