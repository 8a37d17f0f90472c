//! The immutable state of a chain after one block, and its reads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use alloy_primitives::U256;
use interlane_channel::Channels;
use interlane_merkle::{StateProof, StateTrie};
use interlane_primitives::{
    Address, Amount, AssetIndex, Bytes, ChainId, ChainIndex, Commitment, CommitmentReport, Hash, Height, NetworkId,
    Registry,
};

use crate::code_store::MemoryCodeStore;
use crate::emulation::get_precompile_code;
use crate::flows::Flows;
use crate::layered_trie::LayeredTrie;
use crate::layout::{self, Account};
use crate::registry_view::{RegistryPrefix, RegistryView};
use crate::{Allocation, BlockHeader, ChainOrigin, CodeStore, GenesisError};

/// What all states of one chain share.
pub(crate) struct ChainContext {
    pub index: ChainIndex,
    pub fee_account: Address,
    pub codes: Arc<dyn CodeStore>,
    /// Whether the contract calls of the last executed block have needed the disk. It affects no result.
    pub has_disk_reads: AtomicBool,
    /// Every state of the chain holds the same value.
    pub block_number_offset: std::sync::OnceLock<u64>,
}

/// A chain's state after one block. It is immutable, cheap to clone and valid for as long as it is held.
#[derive(Clone)]
pub struct ChainState(pub(crate) Arc<StateVersion>);

#[derive(Clone)]
pub(crate) struct StateVersion {
    pub context: Arc<ChainContext>,
    pub registry: Arc<RegistryView>,
    pub header: BlockHeader,
    pub block_hash: Hash,
    pub trie: LayeredTrie,
    pub channels: Channels,
    pub flows: Flows,
}

impl ChainState {
    /// Builds block 0 of `chain` in memory, and checks `allocation` against the chain's entry in `registry`.
    pub fn from_genesis(
        network_id: NetworkId,
        registry: &Registry,
        chain: ChainId,
        allocation: &Allocation,
    ) -> Result<Self, GenesisError> {
        let (index, spec) = registry.find_chain(chain).ok_or(GenesisError::UnknownChain(chain))?;
        let (entries, codes) = (allocation.list_entries()?, MemoryCodeStore::default());
        let trie = StateTrie::default().load_entries(entries.iter());
        entries.check_genesis(spec, trie.root())?;
        entries.codes().iter().for_each(|(&hash, code)| codes.insert(hash, code.clone()));
        Ok(ChainOrigin::new(network_id, registry, index, Arc::new(codes)).create_genesis_state(trie))
    }

    /// Returns the header of the block that produced this state.
    pub fn header(&self) -> &BlockHeader {
        &self.0.header
    }

    /// Returns the hash of that block.
    pub fn block_hash(&self) -> Hash {
        self.0.block_hash
    }

    /// Returns whether the chain is the base ledger.
    pub fn is_ledger(&self) -> bool {
        self.0.context.index == ChainIndex::LEDGER
    }

    /// Returns the chain's outbox and consumed counters.
    pub fn channels(&self) -> &Channels {
        self.0.trie.past_layer().map_or(&self.0.channels, |layer| layer.get_channels(&self.0))
    }

    /// Returns the nonce and native balance of `address`.
    pub fn get_account(&self, address: Address) -> Account {
        Account::decode(&self.0.trie.get(&layout::derive_account_key(address)))
    }

    /// Returns the account of each of `addresses`, faster than separate reads because their cache misses and disk reads
    /// overlap.
    pub fn get_accounts(&self, addresses: impl Iterator<Item = Address>) -> Vec<Account> {
        let keys = Vec::from_iter(addresses.map(layout::derive_account_key));
        let values = self.0.trie.read_values(&keys).into_iter().zip(&keys);
        values.map(|(value, key)| Account::decode(&value.unwrap_or_else(|| self.0.trie.get(key)))).collect()
    }

    /// Returns the balance of `holder` in `asset`.
    pub fn get_balance(&self, asset: AssetIndex, holder: Address) -> Amount {
        layout::decode_balance(&self.0.trie.get(&layout::derive_balance_key(asset, holder)))
    }

    /// Returns the bytecode at `address`. The gateway and the tokens of `registry` have code that no node runs.
    pub fn get_code(&self, address: Address, registry: &Registry) -> Bytes {
        self.get_code_at_height(address, registry, self.header().anchor.height)
    }

    /// Like [`Self::get_code`], under the rules of the next block, which a call at `pending` runs in.
    pub fn get_pending_code(&self, address: Address, registry: &Registry) -> Bytes {
        self.get_code_at_height(address, registry, Height::MAX)
    }

    fn get_code_at_height(&self, address: Address, registry: &Registry, anchor_height: Height) -> Bytes {
        let block_version = registry.rules.get_version_at(anchor_height);
        let registry = self.get_current_registry_view(registry);
        if registry.is_precompile(address) {
            return get_precompile_code(address, registry.rules_version).1.original_bytes().0;
        }
        if let Some((_, code)) = self.find_deployer_code(address, block_version) {
            return code.original_bytes().0;
        }
        let hash = self.0.trie.get(&layout::derive_code_hash_key(address));
        let code = if hash.is_zero() { None } else { self.0.context.codes.get(&hash) };
        code.map(|code| code.0.original_bytes().0).unwrap_or_default()
    }

    /// Returns the value of a trie key, or zero.
    pub fn get_value(&self, key: &Hash) -> Hash {
        self.0.trie.get(key)
    }

    /// Returns a storage slot of the contract at `address`.
    pub fn get_storage(&self, address: Address, slot: U256) -> Hash {
        self.0.trie.get(&layout::derive_storage_key(address, slot))
    }

    /// Returns the state root. The first call hashes the changes since the newest hashed ancestor, on the current
    /// rayon pool.
    pub fn compute_state_root(&self) -> Hash {
        self.0.trie.compute_trie().root()
    }

    /// Returns the state's keys and values. It costs as much as [`Self::compute_state_root`].
    pub fn compute_trie(&self) -> &StateTrie {
        self.0.trie.compute_trie()
    }

    /// Returns an equal state that holds less memory, if the cache of its trie is short of it. Only an idle chain needs
    /// this, because hashing a block evicts too.
    pub fn evict_nodes(&self) -> Option<Self> {
        let trie = LayeredTrie::new(self.compute_trie().evict_nodes()?);
        Some(Self(Arc::new(StateVersion { trie, ..(*self.0).clone() })))
    }

    /// Returns the number of blocks whose changes [`Self::compute_state_root`] has yet to hash.
    pub fn count_unhashed_blocks(&self) -> usize {
        self.0.trie.count_unhashed_layers()
    }

    /// Returns the commitment to this state. It costs as much as [`Self::compute_state_root`].
    ///
    /// The report has no releases. A verifier adds those of its uncommitted blocks.
    pub fn compute_report(&self) -> CommitmentReport {
        let commitment = Commitment {
            chain: self.0.header.chain,
            block_number: self.0.header.number,
            input_hash: self.0.header.input_hash,
            block_hash: self.0.block_hash,
            state_root: self.compute_state_root(),
            outbox_root: self.0.channels.outbox_root(),
            flow_hash: self.0.flows.compute_hash(),
        };
        CommitmentReport { commitment, totals: self.0.flows.old_totals.to_vec(), flows: self.0.flows.to_report() }
    }

    /// Proves the value of a trie key, such as a [`crate::derive_balance_key`], under the state root.
    pub fn prove(&self, key: &Hash) -> StateProof {
        self.0.trie.compute_trie().prove(key)
    }

    /// Sums every balance in the state, by asset. It reads the whole trie.
    pub fn sum_balances(&self) -> BTreeMap<AssetIndex, Amount> {
        let mut sums = BTreeMap::<AssetIndex, Amount>::new();
        self.0.trie.compute_trie().for_each(|key, value| {
            if let Some(asset) = layout::find_balance_asset(key) {
                let sum = sums.entry(asset).or_default();
                *sum = sum.saturating_add(layout::decode_balance(value));
            }
        });
        sums
    }

    /// Returns the view of a block that is anchored at the base block of `registry`.
    pub(crate) fn get_current_registry_view(&self, registry: &Registry) -> Arc<RegistryView> {
        self.get_registry_view(registry, RegistryPrefix::from_registry(registry, Height::MAX))
    }

    /// Returns the view of `prefix` of `registry`. It reuses this state's own if that is equal.
    pub(crate) fn get_registry_view(&self, registry: &Registry, prefix: RegistryPrefix) -> Arc<RegistryView> {
        if self.0.registry.prefix == prefix {
            return self.0.registry.clone();
        }
        Arc::new(RegistryView::new(registry, self.0.context.index, prefix))
    }
}

impl std::fmt::Debug for ChainState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("ChainState").field(&self.0.header).finish()
    }
}
