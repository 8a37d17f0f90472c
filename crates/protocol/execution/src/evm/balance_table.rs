//! The accounts and token balances that one block has read or is about to read.
//!
//! An entry holds its present value until revm loads it. From then on revm's journal does, for the rest of the block.

use std::collections::hash_map::Entry;
use std::hash::Hasher;

use alloy_primitives::U256;
use foldhash::HashMap;
use interlane_primitives::{Address, AssetIndex, Hash};

use crate::layered_trie::LayeredTrie;
use crate::layout::{Account, derive_balance_key, derive_code_hash_key};
use crate::prefetch::PredictedRead;

/// Where the present value of a [`BalanceEntry`] is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Location {
    /// A prefetch has failed to read it.
    Trie,
    Table,
    Journal,
}

pub struct BalanceEntry {
    pub asset: AssetIndex,
    pub holder: Address,
    pub location: Location,
    pub key: Hash,
    /// The trie's value before the block.
    pub parent_value: Hash,
    /// 0 for a token.
    pub nonce: u64,
    pub balance: U256,
}

impl BalanceEntry {
    pub fn set_parent_value(&mut self, value: Hash) {
        (self.location, self.parent_value) = (Location::Table, value);
        if self.asset == AssetIndex::NATIVE {
            let account = Account::decode(&value);
            (self.nonce, self.balance) = (account.nonce, U256::from(account.balance));
        } else {
            self.balance = value.into();
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct BalanceId(AssetIndex, Address);

/// In words, because a hasher takes bytes through a loop.
impl std::hash::Hash for BalanceId {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let (head, tail) = (self.1.first_chunk(), self.1.last_chunk());
        hasher.write_u128(u128::from_ne_bytes(*head.expect("an address has 20 bytes")));
        hasher.write_u32(u32::from_ne_bytes(*tail.expect("an address has 20 bytes")));
        hasher.write_u16(self.0.0);
    }
}

#[derive(Default)]
pub struct BalanceTable {
    indexes: HashMap<BalanceId, u32>,
    /// In the order of their first use, which is the same on every node.
    pub entries: Vec<BalanceEntry>,
}

impl BalanceTable {
    pub fn reserve_entries(&mut self, entry_count: usize) {
        self.indexes.reserve(entry_count);
        self.entries.reserve(entry_count);
    }

    /// Returns the index of the entry for the balance of `holder`. A new one has [`Location::Trie`].
    #[inline]
    pub fn find_or_insert(&mut self, asset: AssetIndex, holder: Address) -> usize {
        match self.indexes.entry(BalanceId(asset, holder)) {
            Entry::Occupied(entry) => *entry.get() as usize,
            Entry::Vacant(entry) => {
                entry.insert(u32::try_from(self.entries.len()).expect("a block's gas pays for fewer reads"));
                let (key, parent_value, balance) = (derive_balance_key(asset, holder), Hash::ZERO, U256::ZERO);
                let location = Location::Trie;
                self.entries.push(BalanceEntry { asset, holder, location, key, parent_value, nonce: 0, balance });
                self.entries.len() - 1
            }
        }
    }

    /// Reads the new ones among `reads` from `trie` together.
    pub fn load_entries(&mut self, reads: &[PredictedRead], trie: &LayeredTrie) {
        let (first_index, mut code_keys) = (self.entries.len(), Vec::new());
        for read in reads {
            let entry_count = self.entries.len();
            if self.find_or_insert(read.asset, read.holder) == entry_count && read.is_called {
                code_keys.push(derive_code_hash_key(read.holder));
            }
        }
        let new_entries = &mut self.entries[first_index..];
        let keys = Vec::from_iter(new_entries.iter().map(|entry| entry.key).chain(code_keys));
        for (entry, value) in new_entries.iter_mut().zip(trie.read_values(&keys)) {
            if let Some(value) = value {
                entry.set_parent_value(value);
            }
        }
    }
}
