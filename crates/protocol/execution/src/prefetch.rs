//! Guesses the balances that items will read, so that their cache misses and disk reads can overlap. A wrong guess only costs time.

use alloy_sol_types::SolCall;
use interlane_primitives::{Address, AssetIndex, GATEWAY_ADDRESS, Message, QueueEntries, prefetch_memory};

use crate::abi::IERC20::transferCall;
use crate::executor::BlockItem;
use crate::registry_view::RegistryView;
use crate::{PreparedItem, Transaction};

/// Items whose trie paths are loaded together. Their paths fit the second-level cache.
pub(crate) const PREFETCH_ITEM_COUNT: usize = 64;

/// A balance that an item is likely to read.
#[derive(Clone, Copy)]
pub(crate) struct PredictedRead {
    pub asset: AssetIndex,
    pub holder: Address,
    /// Whether the item is likely to read the holder's code too.
    pub is_called: bool,
}

impl PredictedRead {
    fn new(asset: AssetIndex, holder: Address) -> Self {
        Self { asset, holder, is_called: false }
    }
}

/// Returns the likely reads of `items`, with repeats.
pub(crate) fn predict_reads(items: &[BlockItem], registry: &RegistryView) -> Vec<PredictedRead> {
    let transactions = items.iter().filter_map(|item| match item.item {
        PreparedItem::Transaction(transaction) => Some(&**transaction),
        _ => None,
    });
    transactions.clone().for_each(prefetch_memory);
    transactions.for_each(|transaction| prefetch_memory(&transaction.input[..]));
    let mut reads = Vec::with_capacity(3 * items.len());
    for item in items {
        match item.item {
            PreparedItem::Transaction(transaction) => add_transaction(&mut reads, transaction, registry),
            PreparedItem::Delivery(proven) => {
                let QueueEntries::Messages(messages) = &proven.delivery().entries else { continue };
                messages.iter().take(PREFETCH_ITEM_COUNT).for_each(|message| add_message(&mut reads, message));
            }
            PreparedItem::Invalid => {}
        }
    }
    reads
}

/// Like [`predict_reads`], for the later messages of a long delivery.
pub(crate) fn predict_message_reads(messages: &[Message]) -> Vec<PredictedRead> {
    let mut reads = Vec::with_capacity(2 * messages.len());
    messages.iter().for_each(|message| add_message(&mut reads, message));
    reads
}

fn add_message(reads: &mut Vec<PredictedRead>, &Message { asset, recipient, gas_limit, .. }: &Message) {
    if gas_limit > 0 {
        reads.push(PredictedRead { asset: AssetIndex::NATIVE, holder: recipient, is_called: true });
    }
    reads.push(PredictedRead::new(asset, recipient));
}

fn add_transaction(reads: &mut Vec<PredictedRead>, transaction: &Transaction, registry: &RegistryView) {
    let &Transaction { sender, to, ref input, .. } = transaction;
    let get_address_argument = |index: usize| input.get(4 + 32 * index + 12..)?.first_chunk().map(Address::from);
    reads.push(PredictedRead::new(AssetIndex::NATIVE, sender));
    reads.extend(transaction.iter_authorities().map(|holder| PredictedRead {
        asset: AssetIndex::NATIVE,
        holder,
        is_called: true,
    }));
    let Some(to) = to else { return };
    if to == GATEWAY_ADDRESS {
        let asset = get_address_argument(2).and_then(|address| registry.find_token(address));
        reads.extend(asset.map(|asset| PredictedRead::new(asset, sender)));
    } else if input.starts_with(&transferCall::SELECTOR)
        && let Some(asset) = registry.find_token(to)
    {
        reads.extend(
            [sender, get_address_argument(0).unwrap_or(sender)].map(|holder| PredictedRead::new(asset, holder)),
        );
    } else {
        reads.push(PredictedRead { asset: AssetIndex::NATIVE, holder: to, is_called: !input.is_empty() });
    }
}
