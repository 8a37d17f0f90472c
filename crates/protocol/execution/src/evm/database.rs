//! Reads the parent state for revm, and turns revm's journal into trie changes.

use std::convert::Infallible;
use std::sync::Arc;

use alloy_primitives::U256;
use interlane_primitives::{Address, AssetIndex, Hash, Message};
use revm::Database;
use revm::state::{AccountInfo, Bytecode, EvmState};

use super::block_hashes::BlockHashCache;
use crate::create2_deployer::CREATE2_DEPLOYER_ADDRESS;
use crate::emulation::get_precompile_code;
use crate::executor::BlockItem;
use crate::layout::{self, Account, decode_balance};
use crate::prefetch::KeyPredictor;
use crate::registry_view::RegistryView;
use crate::supply::SupplyChanges;
use crate::{ChainState, ExecutionError, StateChanges};

/// A block keeps at most this much of the code that its finished transactions have loaded.
const MAX_RETAINED_CODE_BYTES: usize = 4 << 20;
/// Raises that limit in a block with many accounts, each of which takes more memory than this. A release visits them all,
/// so its work stays proportional to the loaded code.
const RETAINED_CODE_BYTES_PER_ACCOUNT: usize = 128;

/// A trie entry that revm has loaded. Keeping it saves hashing its key and reading it again at the end of the block.
struct LoadedEntry {
    address: Address,
    /// Absent for the account itself.
    slot: Option<U256>,
    key: Hash,
    value: Hash,
}

pub struct StateDatabase {
    parent: ChainState,
    registry: Arc<RegistryView>,
    loaded: Vec<LoadedEntry>,
    predictor: KeyPredictor,
    /// The size of the code that revm has loaded since it was last released.
    loaded_code_bytes: usize,
    block_hashes: BlockHashCache,
    /// The reads that have waited for the disk, because no prefetch had covered them.
    pub disk_read_count: usize,
    /// Present in a speculative execution: the keys that were not in memory, and so were taken as absent.
    pub missing_keys: Option<Vec<Hash>>,
}

impl StateDatabase {
    pub fn new(parent: ChainState, registry: Arc<RegistryView>) -> Self {
        let (loaded, predictor, block_hashes) = Default::default();
        Self {
            parent,
            registry,
            loaded,
            predictor,
            loaded_code_bytes: 0,
            block_hashes,
            disk_read_count: 0,
            missing_keys: None,
        }
    }

    pub fn reserve_entries(&mut self, entry_count: usize) {
        self.loaded.reserve(entry_count);
    }

    pub fn prefetch_entries(&mut self, items: &[BlockItem]) {
        self.parent.0.trie.prefetch(self.predictor.predict_keys(items, &self.registry));
    }

    pub fn has_uncached_entries(&mut self, items: &[BlockItem]) -> bool {
        let keys = self.predictor.predict_keys(items, &self.registry);
        keys.iter().any(|key| self.parent.0.trie.get_cached(key).is_none())
    }

    pub fn prefetch_messages(&mut self, messages: &[Message]) {
        self.parent.0.trie.prefetch(self.predictor.predict_message_keys(messages));
    }

    /// Between transactions, removes an excess of loaded code from `accounts`, where it cannot be evicted.
    pub fn release_excess_code(&mut self, accounts: &mut EvmState) {
        if self.loaded_code_bytes <= MAX_RETAINED_CODE_BYTES.max(accounts.len() * RETAINED_CODE_BYTES_PER_ACCOUNT) {
            return;
        }
        self.loaded_code_bytes = 0;
        for (&address, account) in accounts {
            // The code store lacks the constant code, so revm could not load it again.
            let is_constant = self.registry.is_precompile(address) || address == CREATE2_DEPLOYER_ADDRESS;
            if !account.is_created() && !account.info.is_empty_code_hash() && !is_constant {
                account.info.code = None;
                account.set_current_info_as_original();
            }
        }
    }

    /// Compares `accounts`, the journal's state after a block, with what was loaded.
    pub fn collect_changes(&self, accounts: &EvmState) -> Result<(StateChanges, SupplyChanges), ExecutionError> {
        let (mut changes, mut supply_changes) = (StateChanges::default(), SupplyChanges::default());
        changes.values.reserve(self.loaded.len() + 1);
        let mut previous_values = Vec::with_capacity(self.loaded.len() + 1);
        self.write_unloaded(
            &mut changes,
            layout::derive_block_hash_key(self.parent.header().number),
            self.parent.block_hash(),
        );
        for entry in &self.loaded {
            let account = &accounts[&entry.address];
            let value = match entry.slot {
                Some(slot) => account.storage[&slot].present_value.into(),
                None => self.collect_account(entry, account, &mut changes)?.encode(),
            };
            if value != entry.value {
                changes.values.insert(entry.key, value);
                previous_values.push((entry.key, entry.value));
                if let Some(asset) = layout::find_balance_asset(&entry.key) {
                    supply_changes.record_change(asset, decode_balance(&entry.value), decode_balance(&value));
                }
            }
        }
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

    /// Returns the account's new record. For a new contract it also writes the code and storage, which revm never loads.
    fn collect_account(
        &self,
        entry: &LoadedEntry,
        account: &revm::state::Account,
        changes: &mut StateChanges,
    ) -> Result<Account, ExecutionError> {
        let mut has_code = Account::decode(&entry.value).has_code;
        if account.is_created() {
            if let Some(code) = account.info.code.as_ref().filter(|code| !code.is_empty()) {
                has_code = true;
                let hash = account.info.code_hash;
                self.parent.0.context.codes.insert(hash, code.original_bytes().0);
                changes.insert_code(hash, code.original_bytes().0);
                self.write_unloaded(changes, layout::derive_code_hash_key(entry.address), hash);
            }
            for (&slot, value) in account.storage.iter().filter(|(_, value)| !value.present_value.is_zero()) {
                self.write_unloaded(
                    changes,
                    layout::derive_storage_key(entry.address, slot),
                    value.present_value.into(),
                );
            }
        }
        let balance = account.info.balance.try_into().map_err(|_| ExecutionError::BalanceOverflow(entry.address))?;
        Ok(Account { has_code, nonce: account.info.nonce, balance })
    }

    fn load_entry(&mut self, address: Address, slot: Option<U256>, key: Hash) -> Hash {
        let value = self.parent.0.trie.get_cached(&key).unwrap_or_else(|| self.read_uncached(key));
        self.loaded.push(LoadedEntry { address, slot, key, value });
        value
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
        let key = self.predictor.get_balance_key(AssetIndex::NATIVE, address);
        let account = Account::decode(&self.load_entry(address, None, key));
        let mut info = AccountInfo { balance: U256::from(account.balance), nonce: account.nonce, ..Default::default() };
        if self.registry.is_precompile(address) {
            let (hash, code) = get_precompile_code(address, self.registry.rules_version);
            (info.code_hash, info.code) = (*hash, Some(code.clone()));
        } else if account.has_code {
            info.code_hash = self.parent.0.trie.get(&layout::derive_code_hash_key(address));
            // revm asks for the code if it needs it.
            info.code = None;
        } else if let Some((hash, code)) = self.parent.find_deployer_code(address, self.registry.rules_version) {
            (info.code_hash, info.code) = (*hash, Some(code.clone()));
        }
        Ok(Some(info))
    }

    fn code_by_hash(&mut self, hash: Hash) -> Result<Bytecode, Infallible> {
        let code = self.parent.0.context.codes.get(&hash).expect("the code store holds every code hash of the state");
        self.loaded_code_bytes += code.0.len();
        Ok(code.0)
    }

    fn storage(&mut self, address: Address, slot: U256) -> Result<U256, Infallible> {
        let key = match self.registry.find_token(address) {
            Some(asset) => match layout::find_slot_holder(slot) {
                Some(holder) => self.predictor.get_balance_key(asset, holder),
                None => layout::derive_allowance_key(asset, slot),
            },
            None => layout::derive_storage_key(address, slot),
        };
        Ok(self.load_entry(address, Some(slot), key).into())
    }

    /// revm asks only for the 256 blocks before the current one. A simulation can be several blocks ahead.
    fn block_hash(&mut self, number: u64) -> Result<Hash, Infallible> {
        let Some(number) = number.checked_sub(self.parent.get_block_number_offset()) else { return Ok(Hash::ZERO) };
        if number >= self.parent.header().number {
            return Ok(self.parent.block_hash());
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
