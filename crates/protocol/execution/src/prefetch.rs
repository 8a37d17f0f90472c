//! Guesses the trie keys that items will read, so that their cache misses and disk reads can overlap. A wrong guess only costs time.

use std::collections::hash_map::Entry;

use alloy_sol_types::SolCall;
use foldhash::HashMap;
use interlane_primitives::{Address, AssetIndex, GATEWAY_ADDRESS, Hash, Message, QueueEntries, prefetch_memory};

use crate::abi::IERC20::transferCall;
use crate::executor::BlockItem;
use crate::layout::derive_code_hash_key;
use crate::registry_view::RegistryView;
use crate::{PreparedItem, Transaction, derive_balance_key};

/// Items whose trie paths are loaded together. Their paths fit the second-level cache.
pub(crate) const PREFETCH_ITEM_COUNT: usize = 64;

/// The balance keys of the last prediction, which saves hashing them again. Those of a whole block would not stay in the
/// cache, and a miss costs more than a hash.
#[derive(Default)]
pub(crate) struct KeyPredictor {
    balance_keys: HashMap<(AssetIndex, Address), Hash>,
    new_keys: Vec<Hash>,
}

impl KeyPredictor {
    /// Returns [`derive_balance_key`] of `asset` and `holder`.
    pub fn get_balance_key(&self, asset: AssetIndex, holder: Address) -> Hash {
        self.balance_keys.get(&(asset, holder)).copied().unwrap_or_else(|| derive_balance_key(asset, holder))
    }

    /// Returns the likely keys of `items`.
    pub fn predict_keys(&mut self, items: &[BlockItem], registry: &RegistryView) -> &[Hash] {
        let transactions = items.iter().filter_map(|item| match item.item {
            PreparedItem::Transaction(transaction) => Some(&**transaction),
            _ => None,
        });
        transactions.clone().for_each(prefetch_memory);
        transactions.for_each(|transaction| prefetch_memory(&transaction.input[..]));
        self.balance_keys.clear();
        self.balance_keys.reserve(3 * items.len());
        self.new_keys.clear();
        self.new_keys.reserve(3 * items.len());
        for item in items {
            match item.item {
                PreparedItem::Transaction(transaction) => self.add_transaction(transaction, registry),
                PreparedItem::Delivery(proven) => {
                    let QueueEntries::Messages(messages) = &proven.delivery().entries else { continue };
                    messages.iter().take(PREFETCH_ITEM_COUNT).for_each(|message| self.add_message(message));
                }
                PreparedItem::Invalid => {}
            }
        }
        &self.new_keys
    }

    /// Like [`Self::predict_keys`], for the later messages of a long delivery.
    pub fn predict_message_keys(&mut self, messages: &[Message]) -> &[Hash] {
        self.balance_keys.clear();
        self.new_keys.clear();
        messages.iter().for_each(|message| self.add_message(message));
        &self.new_keys
    }

    fn add_message(&mut self, &Message { asset, recipient, gas_limit, .. }: &Message) {
        if gas_limit > 0 && self.add_balance(AssetIndex::NATIVE, recipient) {
            self.new_keys.push(derive_code_hash_key(recipient));
        }
        self.add_balance(asset, recipient);
    }

    fn add_transaction(&mut self, transaction: &Transaction, registry: &RegistryView) {
        let &Transaction { sender, to, ref input, .. } = transaction;
        let get_address_argument = |index: usize| input.get(4 + 32 * index + 12..)?.first_chunk().map(Address::from);
        self.add_balance(AssetIndex::NATIVE, sender);
        let Some(to) = to else { return };
        if to == GATEWAY_ADDRESS {
            if let Some(asset) = get_address_argument(2).and_then(|address| registry.find_token(address)) {
                self.add_balance(asset, sender);
            }
        } else if let Some(asset) = registry.find_token(to).filter(|_| input.starts_with(&transferCall::SELECTOR)) {
            self.add_balance(asset, sender);
            self.add_balance(asset, get_address_argument(0).unwrap_or(sender));
        } else if self.add_balance(AssetIndex::NATIVE, to) && !input.is_empty() {
            self.new_keys.push(derive_code_hash_key(to));
        }
    }

    /// Returns whether the balance's key is new.
    fn add_balance(&mut self, asset: AssetIndex, holder: Address) -> bool {
        let Entry::Vacant(entry) = self.balance_keys.entry((asset, holder)) else { return false };
        self.new_keys.push(*entry.insert(derive_balance_key(asset, holder)));
        true
    }
}
