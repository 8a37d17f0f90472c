//! Guesses the trie keys that items will read, so that their cache misses can overlap. A wrong guess only costs time.

use alloy_sol_types::SolCall;
use interlane_primitives::{Address, GATEWAY_ADDRESS, Hash, QueueEntries};

use crate::abi::IERC20::transferCall;
use crate::layout::derive_code_hash_key;
use crate::registry_view::RegistryView;
use crate::{PreparedItem, Transaction, derive_account_key, derive_balance_key};

/// Items whose trie paths are loaded together. Their paths fit the second-level cache.
pub(crate) const PREFETCH_ITEM_COUNT: usize = 64;

/// Returns the likely keys of the first [`PREFETCH_ITEM_COUNT`] of `items`.
pub(crate) fn predict_keys(items: &[PreparedItem], registry: &RegistryView) -> Vec<Hash> {
    let items = &items[..items.len().min(PREFETCH_ITEM_COUNT)];
    let mut keys = Vec::with_capacity(3 * items.len());
    for item in items {
        match item {
            PreparedItem::Transaction(transaction) => predict_transaction_keys(transaction, registry, &mut keys),
            PreparedItem::Delivery(proven) => {
                if let QueueEntries::Messages(messages) = &proven.delivery().entries {
                    let messages = messages.iter().take(PREFETCH_ITEM_COUNT);
                    keys.extend(messages.map(|message| derive_balance_key(message.asset, message.recipient)));
                }
            }
            PreparedItem::Invalid => {}
        }
    }
    keys
}

fn predict_transaction_keys(transaction: &Transaction, registry: &RegistryView, keys: &mut Vec<Hash>) {
    let &Transaction { sender, to, ref input, .. } = transaction;
    let get_address_argument = |index: usize| input.get(4 + 32 * index + 12..)?.first_chunk().map(Address::from);
    keys.push(derive_account_key(sender));
    let Some(to) = to else { return };
    if to == GATEWAY_ADDRESS {
        let sent_token = get_address_argument(2).and_then(|address| registry.find_token(address));
        keys.extend(sent_token.map(|asset| derive_balance_key(asset, sender)));
    } else if let Some(asset) = registry.find_token(to).filter(|_| input.starts_with(&transferCall::SELECTOR)) {
        keys.push(derive_balance_key(asset, sender));
        keys.extend(get_address_argument(0).map(|recipient| derive_balance_key(asset, recipient)));
    } else {
        keys.push(derive_account_key(to));
        keys.extend((!input.is_empty()).then(|| derive_code_hash_key(to)));
    }
}
