//! Reads the parent state for revm, and turns revm's journal into trie changes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use alloy_primitives::U256;
use alloy_primitives::map::AddressSet;
use interlane_primitives::{Address, AssetIndex, Feature, Hash, Message};
use revm::Database;
use revm::state::{AccountInfo, Bytecode, EvmState};

use super::balance_table::{BalanceEntry, BalanceTable, Location};
use super::block_hashes::BlockHashCache;
use crate::create2_deployer::find_deployer_feature;
use crate::emulation::get_precompile_code;
use crate::executor::BlockItem;
use crate::layout::{self, Account, decode_balance};
use crate::prefetch::{PredictedRead, predict_message_reads, predict_reads};
use crate::registry_view::RegistryView;
use crate::supply::SupplyChanges;
use crate::{ChainState, ExecutionError, StateChanges, find_delegate};

/// A block keeps at most this much of the code that its finished transactions have loaded.
const MAX_RETAINED_CODE_BYTES: usize = 4 << 20;
/// Raises that limit in a block with many accounts, each of which takes more memory than this. A release visits them all,
/// so its work stays proportional to the loaded code.
const RETAINED_CODE_BYTES_PER_ACCOUNT: usize = 128;

/// A storage slot or an allowance that revm has loaded. Keeping it saves hashing its key and reading it again at the end of
/// the block.
struct LoadedSlot {
    address: Address,
    slot: U256,
    key: Hash,
    parent_value: Hash,
}

pub struct StateDatabase {
    parent: ChainState,
    registry: Arc<RegistryView>,
    pub(crate) balances: BalanceTable,
    slots: Vec<LoadedSlot>,
    /// The size of the code that revm has loaded since it was last released.
    loaded_code_bytes: usize,
    block_hashes: BlockHashCache,
    /// The reads that have waited for the disk, because no prefetch had covered them.
    pub(crate) disk_read_count: usize,
    /// Present in a speculative execution: the keys that were not in memory, and so were taken as absent.
    pub(crate) missing_keys: Option<Vec<Hash>>,
    /// The code that a simulation has overridden, by hash.
    pub(crate) overridden_codes: BTreeMap<Hash, Bytecode>,
    /// The hashes of the blocks that a simulation has completed after `parent`, oldest first.
    pub(crate) simulated_block_hashes: Vec<Hash>,
    /// The wallets whose delegations the block has set or cleared.
    pub(crate) authorities: AddressSet,
}

impl StateDatabase {
    pub(crate) fn new(parent: ChainState, registry: Arc<RegistryView>) -> Self {
        let (balances, slots, block_hashes) = Default::default();
        Self {
            parent,
            registry,
            balances,
            slots,
            loaded_code_bytes: 0,
            block_hashes,
            disk_read_count: 0,
            missing_keys: None,
            overridden_codes: BTreeMap::new(),
            simulated_block_hashes: Vec::new(),
            authorities: AddressSet::default(),
        }
    }

    /// Returns a database of the same state that has loaded nothing.
    pub(crate) fn reopen(&self) -> Self {
        Self {
            overridden_codes: self.overridden_codes.clone(),
            ..Self::new(self.parent.clone(), self.registry.clone())
        }
    }

    pub(crate) fn get_block_number_offset(&self) -> u64 {
        self.parent.get_block_number_offset()
    }

    pub(crate) fn prefetch_entries(&mut self, items: &[BlockItem]) {
        self.balances.load_entries(&predict_reads(items, &self.registry), &self.parent.0.trie);
    }

    pub(crate) fn has_uncached_entries(&self, items: &[BlockItem]) -> bool {
        let derive_key = |read: PredictedRead| layout::derive_balance_key(read.asset, read.holder);
        let mut keys = predict_reads(items, &self.registry).into_iter().map(derive_key);
        keys.any(|key| self.parent.0.trie.get_cached(&key).is_none())
    }

    pub(crate) fn prefetch_messages(&mut self, messages: &[Message]) {
        self.balances.load_entries(&predict_message_reads(messages), &self.parent.0.trie);
    }

    /// Returns the index in `balances` of the balance of `holder`, which is then in that table or in the journal.
    #[inline]
    pub(crate) fn load_balance(&mut self, asset: AssetIndex, holder: Address) -> usize {
        let index = self.balances.find_or_insert(asset, holder);
        if self.balances.entries[index].location == Location::Trie {
            let value = self.read_value(self.balances.entries[index].key);
            self.balances.entries[index].set_parent_value(value);
        }
        index
    }

    /// Returns `false` if the account `entry` had no code before the block, under any rules version.
    pub(crate) fn may_have_code(&self, entry: &BalanceEntry) -> bool {
        Account::decode(&entry.parent_value).has_code || self.has_constant_code(entry.holder)
    }

    fn has_constant_code(&self, address: Address) -> bool {
        self.registry.is_precompile(address) || find_deployer_feature(address).is_some()
    }

    /// Returns the balance of `holder` to revm, which loads each one at most once.
    fn move_to_journal(&mut self, asset: AssetIndex, holder: Address) -> &BalanceEntry {
        let index = self.load_balance(asset, holder);
        let entry = &mut self.balances.entries[index];
        entry.location = Location::Journal;
        entry
    }

    /// Between transactions, removes an excess of loaded code from `accounts`, where it cannot be evicted.
    pub(crate) fn release_excess_code(&mut self, accounts: &mut EvmState) {
        if self.loaded_code_bytes <= MAX_RETAINED_CODE_BYTES.max(accounts.len() * RETAINED_CODE_BYTES_PER_ACCOUNT) {
            return;
        }
        self.loaded_code_bytes = 0;
        for (&address, account) in accounts {
            // The code store lacks the block's own code and the constant code, so revm could not load those again.
            let is_new = account.is_created() || self.authorities.contains(&address);
            if !is_new && !account.info.is_empty_code_hash() && !self.has_constant_code(address) {
                account.info.code = None;
                account.set_current_info_as_original();
            }
        }
    }

    /// Compares `accounts`, the journal's state after a block, with what was loaded.
    pub(crate) fn collect_changes(&self, accounts: &EvmState) -> Result<(StateChanges, SupplyChanges), ExecutionError> {
        let (mut changes, mut supply_changes) = (StateChanges::default(), SupplyChanges::default());
        let entry_count = self.balances.entries.len() + self.slots.len() + 1;
        changes.values.reserve(entry_count);
        let mut previous_values = Vec::with_capacity(entry_count);
        self.write_unloaded(
            &mut changes,
            layout::derive_block_hash_key(self.parent.header().number),
            self.parent.block_hash(),
        );
        let mut new_values = Vec::with_capacity(entry_count);
        let mut record_value = |key: Hash, parent_value: Hash, value: Hash| {
            if value != parent_value {
                new_values.push((key, value));
                previous_values.push((key, parent_value));
                if let Some(asset) = layout::find_balance_asset(&key) {
                    supply_changes.record_change(asset, decode_balance(&parent_value), decode_balance(&value));
                }
            }
        };
        for entry in self.balances.entries.iter().filter(|entry| entry.location != Location::Trie) {
            record_value(entry.key, entry.parent_value, self.collect_balance(entry, accounts, &mut changes)?);
        }
        for LoadedSlot { address, slot, key, parent_value } in &self.slots {
            record_value(*key, *parent_value, accounts[address].storage[slot].present_value.into());
        }
        // In a loop of their own, the table's cache misses overlap.
        changes.values.extend(new_values);
        previous_values.extend_from_slice(&changes.previous_values);
        previous_values.shrink_to_fit();
        changes.previous_values = Arc::new(previous_values);
        Ok((changes, supply_changes))
    }

    /// Writes an entry that revm has not loaded.
    fn write_unloaded(&self, changes: &mut StateChanges, key: Hash, value: Hash) {
        Arc::make_mut(&mut changes.previous_values).push((key, self.parent.0.trie.get(&key)));
        changes.values.insert(key, value);
    }

    /// Returns the trie value of `entry` after the block.
    fn collect_balance(
        &self,
        entry: &BalanceEntry,
        accounts: &EvmState,
        changes: &mut StateChanges,
    ) -> Result<Hash, ExecutionError> {
        let &BalanceEntry { asset, holder, location, mut nonce, mut balance, .. } = entry;
        if asset != AssetIndex::NATIVE {
            if location == Location::Journal {
                let token = &accounts[&self.registry.assets[usize::from(asset.0)].address];
                balance = token.storage[&layout::get_balance_slot(holder)].present_value;
            }
            return Ok(balance.into());
        }
        let mut has_code = Account::decode(&entry.parent_value).has_code;
        if location == Location::Journal {
            let account = &accounts[&holder];
            (nonce, balance) = (account.info.nonce, account.info.balance);
            has_code |= account.is_created() && self.collect_new_contract(holder, account, changes);
            if self.authorities.contains(&holder) {
                has_code = self.collect_code(holder, &account.info, changes);
                if !has_code {
                    self.write_unloaded(changes, layout::derive_code_hash_key(holder), Hash::ZERO);
                }
            }
        }
        let balance = balance.try_into().map_err(|_| ExecutionError::BalanceOverflow(holder))?;
        Ok(Account { has_code, nonce, balance }.encode())
    }

    /// Writes the code and the storage of a created `account`, which revm never loads. Returns whether it has code.
    fn collect_new_contract(
        &self,
        address: Address,
        account: &revm::state::Account,
        changes: &mut StateChanges,
    ) -> bool {
        let has_code = self.collect_code(address, &account.info, changes);
        for (&slot, value) in account.storage.iter().filter(|(_, value)| !value.present_value.is_zero()) {
            self.write_unloaded(changes, layout::derive_storage_key(address, slot), value.present_value.into());
        }
        has_code
    }

    /// Writes the code that the block has given the account at `address`. Returns whether it has any.
    fn collect_code(&self, address: Address, info: &AccountInfo, changes: &mut StateChanges) -> bool {
        let Some(code) = info.code.as_ref().filter(|code| !code.is_empty()) else { return false };
        self.parent.0.context.codes.insert(info.code_hash, code.original_bytes().0);
        changes.insert_code(info.code_hash, code.original_bytes().0);
        self.write_unloaded(changes, layout::derive_code_hash_key(address), info.code_hash);
        true
    }

    fn read_value(&mut self, key: Hash) -> Hash {
        self.parent.0.trie.get_cached(&key).unwrap_or_else(|| self.read_uncached(key))
    }

    #[cold]
    fn read_uncached(&mut self, key: Hash) -> Hash {
        if let Some(missing_keys) = &mut self.missing_keys {
            missing_keys.push(key);
            return Hash::ZERO;
        }
        self.disk_read_count += 1;
        self.parent.0.trie.get(&key)
    }
}

impl Database for StateDatabase {
    type Error = Infallible;

    fn basic(&mut self, address: Address) -> Result<Option<AccountInfo>, Infallible> {
        let &BalanceEntry { balance, nonce, parent_value, .. } = self.move_to_journal(AssetIndex::NATIVE, address);
        let mut info = AccountInfo { balance, nonce, ..Default::default() };
        if self.registry.is_precompile(address) {
            let (hash, code) = get_precompile_code(address, self.registry.rules_version);
            (info.code_hash, info.code) = (*hash, Some(code.clone()));
        } else if Account::decode(&parent_value).has_code {
            info.code_hash = self.parent.0.trie.get(&layout::derive_code_hash_key(address));
            // revm asks for the code if it needs it.
            info.code = None;
        } else if let Some((hash, code)) = self.parent.find_deployer_code(address, self.registry.rules_version) {
            (info.code_hash, info.code) = (*hash, Some(code.clone()));
        }
        Ok(Some(info))
    }

    fn code_by_hash(&mut self, hash: Hash) -> Result<Bytecode, Infallible> {
        if let Some(code) = self.overridden_codes.get(&hash) {
            return Ok(code.clone());
        }
        // A failed lookup of old state reads as zero, and its reader then discards the result.
        if hash.is_zero() && self.parent.0.trie.past_layer().is_some() {
            return Ok(Bytecode::default());
        }
        let code = self.parent.0.context.codes.get(&hash).expect("the code store holds every code hash of the state");
        self.loaded_code_bytes += code.0.len();
        // Under earlier rules, such code from a genesis is an invalid instruction.
        let delegate = find_delegate(code.0.original_byte_slice());
        let delegate =
            delegate.filter(|_| self.registry.rules_version.has(Feature::Delegations) && !self.parent.is_ledger());
        Ok(delegate.map_or(code.0, Bytecode::new_eip7702))
    }

    fn storage(&mut self, address: Address, slot: U256) -> Result<U256, Infallible> {
        let key = match self.registry.find_token(address) {
            Some(asset) => match layout::find_slot_holder(slot) {
                Some(holder) => return Ok(self.move_to_journal(asset, holder).balance),
                None => layout::derive_allowance_key(asset, slot),
            },
            None => layout::derive_storage_key(address, slot),
        };
        let parent_value = self.read_value(key);
        self.slots.push(LoadedSlot { address, slot, key, parent_value });
        Ok(parent_value.into())
    }

    /// revm asks only for the 256 blocks before the current one. A simulation can be several blocks ahead.
    fn block_hash(&mut self, number: u64) -> Result<Hash, Infallible> {
        let Some(number) = number.checked_sub(self.parent.get_block_number_offset()) else { return Ok(Hash::ZERO) };
        if let Some(distance) = number.checked_sub(self.parent.header().number) {
            let simulated = distance.checked_sub(1).and_then(|index| self.simulated_block_hashes.get(index as usize));
            return Ok(simulated.copied().unwrap_or_else(|| self.parent.block_hash()));
        }
        Ok(self.block_hashes.get_or_read(number, || self.parent.0.trie.get(&layout::derive_block_hash_key(number))))
    }
}

#[cfg(test)]
mod tests {
    use interlane_primitives::{AssetSpec, ChainId, ChainIndex, ChainSpec, NetworkId, Registry};

    use super::*;
    use crate::Allocation;
    use crate::registry_view::RegistryPrefix;

    #[test]
    fn a_release_of_code_waits_for_bytes_in_proportion_to_the_accounts_that_it_visits() {
        let (id, allocation) = (ChainId(1), Allocation::default());
        let chains = vec![ChainSpec { id, genesis: allocation.compute_genesis().unwrap(), ..ChainSpec::default() }];
        let registry = Registry { chains, assets: vec![AssetSpec::default()], ..Registry::default() };
        let state = ChainState::from_genesis(NetworkId(Hash::ZERO), &registry, id, &allocation).unwrap();
        let view = RegistryView::new(&registry, ChainIndex(0), RegistryPrefix::from_registry(&registry, 0));
        let mut database = StateDatabase::new(state, view.into());
        let info = AccountInfo::default().with_code(Bytecode::new_legacy(vec![0].into()));
        for (account_count, max_bytes) in [(1, MAX_RETAINED_CODE_BYTES), (65_536_u64, 8 << 20)] {
            let create_account = |index| (Address::from_word(U256::from(index << 32).into()), info.clone().into());
            let mut accounts = EvmState::from_iter((1..=account_count).map(create_account));
            for (loaded_bytes, is_released) in [(max_bytes, false), (max_bytes + 1, true)] {
                database.loaded_code_bytes = loaded_bytes;
                database.release_excess_code(&mut accounts);
                assert!(
                    accounts.values().all(|account| account.info.code.is_none() == is_released),
                    "{loaded_bytes} bytes"
                );
            }
        }
    }
}
