//! The allocation file: a chain's accounts at block 0.

use std::collections::BTreeMap;
use std::io;

use alloy_primitives::keccak256;
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_merkle::{StateTrie, compare_state_keys};
use interlane_primitives::codec::{self, DecodeError};
use interlane_primitives::{Address, Amount, AssetIndex, Bytes, ChainGenesis, ChainSpec, Hash, Hashable};
use rayon::prelude::*;

use crate::layout::{Account, derive_account_key, derive_balance_key, derive_code_hash_key, derive_storage_key};
use crate::{GenesisError, ImportedState};

/// Version of an allocation file without an imported state.
pub const ALLOCATION_VERSION: u8 = 1;
/// Version of a file in which an imported state follows the groups.
pub const IMPORT_VERSION: u8 = 2;
/// The longest code that a transaction can deploy, or an import can bring.
pub const MAX_CODE_BYTES: usize = revm::primitives::eip170::MAX_CODE_SIZE;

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
    #[error("the allocation lacks the code with hash {0}")]
    MissingCode(Hash),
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
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Allocation {
    pub groups: Vec<AccountGroup>,
    pub imported: Option<ImportedState>,
}

/// An absent import takes no byte, because existing networks name their allocations by hash.
impl BorshSerialize for Allocation {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.groups.serialize(writer)?;
        self.imported.as_ref().map_or(Ok(()), |imported| imported.serialize(writer))
    }
}

impl Hashable for Allocation {
    const DOMAIN: &'static str = "allocation";
}

impl Allocation {
    /// Returns an allocation without an imported state.
    pub fn new(groups: Vec<AccountGroup>) -> Self {
        Self { groups, imported: None }
    }

    /// Returns the content of the allocation file.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode_versioned(if self.imported.is_some() { IMPORT_VERSION } else { ALLOCATION_VERSION }, self)
    }

    /// Decodes the content of an allocation file.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.first() == Some(&ALLOCATION_VERSION) {
            return codec::decode_versioned(ALLOCATION_VERSION, bytes).map(Self::new);
        }
        codec::decode_versioned(IMPORT_VERSION, bytes)
            .map(|(groups, imported)| Self { groups, imported: Some(imported) })
    }

    /// Checks the allocation, and returns what the network's genesis says of it.
    pub fn compute_genesis(&self) -> Result<ChainGenesis, AllocationError> {
        let entries = self.list_entries()?;
        Ok(entries.describe_genesis(StateTrie::default().load_entries(entries.iter()).root()))
    }

    /// Checks the allocation, and derives its entries on the current rayon pool.
    pub fn list_entries(&self) -> Result<GenesisEntries, AllocationError> {
        self.validate_groups()?;
        let supplies = self.sum_supplies()?;
        let (mut keys, mut values) =
            (Vec::with_capacity(self.groups.iter().map(AccountGroup::count_entries).sum()), Vec::new());
        for group in &self.groups {
            group.append_entries(&mut keys, &mut values);
        }
        for (key, value) in self.imported.iter().flat_map(ImportedState::iter_entries) {
            keys.push((key, u32::try_from(values.len()).expect("an allocation has fewer than 2^32 values")));
            values.push(value);
        }
        // Of two values for one storage slot, the later one counts.
        keys.par_sort_unstable_by(|left, right| compare_state_keys(&left.0, &right.0).then(right.1.cmp(&left.1)));
        keys.dedup_by_key(|&mut (key, _)| key);
        keys.retain(|&(_, value_index)| !values[value_index as usize].is_zero());
        let codes = self.groups.iter().filter(|group| !group.code.is_empty());
        let imported_codes = self.imported.iter().flat_map(|imported| imported.codes.values());
        let codes = codes.map(|group| &group.code).chain(imported_codes).map(|code| (keccak256(code), code.clone()));
        let codes = BTreeMap::from_iter(codes);
        let mut contracts = self.imported.iter().flat_map(|imported| &imported.contracts);
        if let Some(contract) =
            contracts.find(|contract| !contract.code_hash.is_zero() && !codes.contains_key(&contract.code_hash))
        {
            return Err(AllocationError::MissingCode(contract.code_hash));
        }
        Ok(GenesisEntries { keys, values, codes, allocation_hash: self.compute_hash(), supplies })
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
        let imported = self.imported.iter().flat_map(ImportedState::iter_accounts).map(|account| &account.address);
        let addresses = Vec::from_iter(self.groups.iter().flat_map(|group| &group.addresses).chain(imported));
        find_duplicate(addresses.into_iter()).map_or(Ok(()), |&address| Err(AllocationError::DuplicateAddress(address)))
    }

    fn sum_supplies(&self) -> Result<Vec<Amount>, AllocationError> {
        let mut supplies: Vec<Amount> = Vec::new();
        let grouped = self.groups.iter().flat_map(|group| {
            group.balances.iter().map(|&(asset, amount)| (asset, amount.checked_mul(group.addresses.len() as Amount)))
        });
        let imported = self.imported.iter().flat_map(ImportedState::iter_accounts);
        for (asset, total) in grouped.chain(imported.map(|account| (AssetIndex::NATIVE, Some(account.balance)))) {
            let index = usize::from(asset.0);
            supplies.resize(supplies.len().max(index + 1), 0);
            supplies[index] = total
                .and_then(|total| total.checked_add(supplies[index]))
                .ok_or(AllocationError::SupplyOverflow(asset))?;
        }
        Ok(supplies)
    }
}

/// The trie entries and the code of an allocation. An entry takes 36 bytes.
pub struct GenesisEntries {
    /// Strictly ascending, each with the index of its nonzero value.
    keys: Vec<(Hash, u32)>,
    values: Vec<Hash>,
    codes: BTreeMap<Hash, Bytes>,
    allocation_hash: Hash,
    supplies: Vec<Amount>,
}

impl GenesisEntries {
    /// Returns the keys and their nonzero values, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (Hash, Hash)> {
        (0..).map_while(|index| self.get_entry(index))
    }

    /// Returns the element of [`Self::iter`] at `index`.
    pub fn get_entry(&self, index: usize) -> Option<(Hash, Hash)> {
        self.keys.get(index).map(|&(key, value_index)| (key, self.values[value_index as usize]))
    }

    /// Returns the contracts' code by hash.
    pub fn codes(&self) -> &BTreeMap<Hash, Bytes> {
        &self.codes
    }

    /// Checks the allocation, and the `state_root` of its entries, against the genesis of `spec`.
    pub fn check_genesis(&self, spec: &ChainSpec, state_root: Hash) -> Result<(), GenesisError> {
        let (expected, actual) = (&spec.genesis, self.describe_genesis(state_root));
        let get_supply = |genesis: &ChainGenesis, index| genesis.supplies.get(index).copied().unwrap_or(0);
        let mut asset_indexes = 0..actual.supplies.len().max(expected.supplies.len());
        if (actual.allocation_hash, actual.state_root) != (expected.allocation_hash, expected.state_root)
            || asset_indexes.any(|index| get_supply(&actual, index) != get_supply(expected, index))
        {
            let (expected, actual) = (expected.clone().into(), actual.into());
            return Err(GenesisError::WrongAllocation { chain: spec.id, expected, actual });
        }
        Ok(())
    }

    fn describe_genesis(&self, state_root: Hash) -> ChainGenesis {
        ChainGenesis { allocation_hash: self.allocation_hash, state_root, supplies: self.supplies.clone() }
    }
}

fn find_duplicate<T: Copy + Eq + std::hash::Hash>(mut values: impl ExactSizeIterator<Item = T>) -> Option<T> {
    let mut seen = foldhash::HashSet::with_capacity_and_hasher(values.len(), Default::default());
    values.find(|&value| !seen.insert(value))
}
