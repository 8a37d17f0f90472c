//! The allocation file: a chain's accounts at block 0.

use std::sync::Arc;

use alloy_primitives::keccak256;
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_merkle::{MemoryBudget, StateTrie, compare_state_keys};
use interlane_primitives::codec::{self, DecodeError};
use interlane_primitives::{Address, Amount, AssetIndex, Bytes, ChainGenesis, Hash, Hashable};
use rayon::prelude::*;

use crate::layout::{Account, derive_account_key, derive_balance_key, derive_code_hash_key, derive_storage_key};

/// Version of the allocation file.
pub const ALLOCATION_VERSION: u8 = 1;

/// Why an allocation is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AllocationError {
    #[error("address {0} occurs more than once in the allocation")]
    DuplicateAddress(Address),
    #[error("asset {asset} occurs more than once in group {group_index} of the allocation")]
    DuplicateAsset { group_index: usize, asset: AssetIndex },
    #[error("the allocated supply of asset {0} does not fit 128 bits")]
    SupplyOverflow(AssetIndex),
    #[error("group {0} of the allocation has storage but no code")]
    StorageWithoutCode(usize),
}

/// Accounts that each start with the same balances, code and storage. An account takes 20 bytes of the file.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountGroup {
    pub addresses: Vec<Address>,
    pub balances: Vec<(AssetIndex, Amount)>,
    /// Deployed bytecode. Empty for wallets.
    pub code: Bytes,
    /// Slots and their values.
    pub storage: Vec<(Hash, Hash)>,
}

impl AccountGroup {
    /// Returns a group of wallets.
    pub fn new(addresses: Vec<Address>, balances: Vec<(AssetIndex, Amount)>) -> Self {
        Self { addresses, balances, ..Self::default() }
    }

    fn count_entries(&self) -> usize {
        let token_count = self.balances.iter().filter(|(asset, _)| *asset != AssetIndex::NATIVE).count();
        self.addresses.len() * (1 + token_count + usize::from(!self.code.is_empty()) + self.storage.len())
    }

    /// Appends each key with the index of its value in `values`, which takes half the memory of a copy of the value.
    fn append_entries(&self, keys: &mut Vec<(Hash, u32)>, values: &mut Vec<Hash>) {
        let mut append = |derive_key: &(dyn Fn(Address) -> Hash + Sync), value: Hash| {
            let value_index = u32::try_from(values.len()).expect("an allocation has fewer than 2^32 values");
            keys.par_extend(
                self.addresses.par_iter().with_min_len(4096).map(|&address| (derive_key(address), value_index)),
            );
            values.push(value);
        };
        let has_code = !self.code.is_empty();
        let mut account = Account { has_code, nonce: has_code.into(), balance: 0 };
        for &(asset, amount) in &self.balances {
            if asset == AssetIndex::NATIVE {
                account.balance = amount;
            } else {
                append(&|holder| derive_balance_key(asset, holder), Hash::left_padding_from(&amount.to_be_bytes()));
            }
        }
        append(&derive_account_key, account.encode());
        if has_code {
            append(&derive_code_hash_key, keccak256(&self.code));
        }
        for &(slot, value) in &self.storage {
            append(&|address| derive_storage_key(address, slot.into()), value);
        }
    }
}

/// A chain's accounts at block 0. An address belongs to one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Allocation {
    pub groups: Vec<AccountGroup>,
}

impl Hashable for Allocation {
    const DOMAIN: &'static str = "allocation";
}

impl Allocation {
    /// Returns the content of the allocation file.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode_versioned(ALLOCATION_VERSION, self)
    }

    /// Decodes the content of an allocation file.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        codec::decode_versioned(ALLOCATION_VERSION, bytes)
    }

    /// Checks the allocation, and returns what the network's genesis says of it.
    pub fn compute_genesis(&self) -> Result<ChainGenesis, AllocationError> {
        self.build_trie(None).map(|(genesis, _)| genesis)
    }

    pub(crate) fn build_trie(
        &self,
        budget: Option<Arc<MemoryBudget>>,
    ) -> Result<(ChainGenesis, StateTrie), AllocationError> {
        self.validate_groups()?;
        let supplies = self.sum_supplies()?;
        let (mut keys, mut values) =
            (Vec::with_capacity(self.groups.iter().map(AccountGroup::count_entries).sum()), Vec::new());
        for group in &self.groups {
            group.append_entries(&mut keys, &mut values);
        }
        keys.par_sort_unstable_by(|left, right| compare_state_keys(&left.0, &right.0).then(left.1.cmp(&right.1)));
        let entries = keys.into_iter().map(|(key, value_index)| (key, values[value_index as usize]));
        let trie = StateTrie::new(budget).load_entries(entries);
        Ok((ChainGenesis { allocation_hash: self.compute_hash(), state_root: trie.root(), supplies }, trie))
    }

    fn validate_groups(&self) -> Result<(), AllocationError> {
        for (group_index, group) in self.groups.iter().enumerate() {
            if let Some(asset) = find_duplicate(group.balances.iter().map(|&(asset, _)| asset)) {
                return Err(AllocationError::DuplicateAsset { group_index, asset });
            }
            if group.code.is_empty() && !group.storage.is_empty() {
                return Err(AllocationError::StorageWithoutCode(group_index));
            }
        }
        let addresses = Vec::from_iter(self.groups.iter().flat_map(|group| &group.addresses));
        find_duplicate(addresses.into_iter()).map_or(Ok(()), |&address| Err(AllocationError::DuplicateAddress(address)))
    }

    fn sum_supplies(&self) -> Result<Vec<Amount>, AllocationError> {
        let mut supplies: Vec<Amount> = Vec::new();
        for group in &self.groups {
            for &(asset, amount) in &group.balances {
                let index = usize::from(asset.0);
                supplies.resize(supplies.len().max(index + 1), 0);
                supplies[index] = amount
                    .checked_mul(group.addresses.len() as Amount)
                    .and_then(|total| total.checked_add(supplies[index]))
                    .ok_or(AllocationError::SupplyOverflow(asset))?;
            }
        }
        Ok(supplies)
    }
}

fn find_duplicate<T: Copy + Eq + std::hash::Hash>(mut values: impl ExactSizeIterator<Item = T>) -> Option<T> {
    let mut seen = foldhash::HashSet::with_capacity_and_hasher(values.len(), Default::default());
    values.find(|&value| !seen.insert(value))
}
