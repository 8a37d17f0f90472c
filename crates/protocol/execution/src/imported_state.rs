//! The state that a rollup brings from another chain (`journal/decisions/importing-rollups.md`).

use std::collections::BTreeMap;

use alloy_primitives::U256;
use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{Address, Amount, Bytes, GATEWAY_ADDRESS, Hash};
use rayon::prelude::*;

use crate::ChainState;
use crate::layout::{Account, derive_account_key, derive_code_hash_key, derive_storage_key};

/// The gateway's storage slot with [`ImportedState::last_block_number`].
const BLOCK_OFFSET_SLOT: U256 = U256::MAX;

/// The accounts of the old chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ImportedState {
    /// Contracts see each block's number plus this, because their storage holds the old chain's numbers.
    pub last_block_number: u64,
    pub wallets: Vec<ImportedAccount>,
    pub contracts: Vec<ImportedContract>,
    /// By Keccak-256 hash.
    pub codes: BTreeMap<Hash, Bytes>,
}

/// An address with its nonce and native balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ImportedAccount {
    pub address: Address,
    pub nonce: u64,
    pub balance: Amount,
}

/// An account that has code or storage, which can be a wallet under EIP-7702.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ImportedContract {
    pub account: ImportedAccount,
    /// Zero if it has no code.
    pub code_hash: Hash,
    /// Slots and their values.
    pub storage: Vec<(Hash, Hash)>,
}

impl ImportedState {
    /// Returns the wallets, and then the contracts' accounts.
    pub fn iter_accounts(&self) -> impl Iterator<Item = &ImportedAccount> {
        self.wallets.iter().chain(self.contracts.iter().map(|contract| &contract.account))
    }

    /// Returns the trie's keys and values. It derives them on the current rayon pool, a part at a time.
    pub(crate) fn iter_entries(&self) -> impl Iterator<Item = (Hash, Hash)> {
        const PART_LENGTH: usize = 65_536;
        let derive_entry = |&ImportedAccount { address, nonce, balance }: &ImportedAccount, has_code| {
            (derive_account_key(address), Account { has_code, nonce, balance }.encode())
        };
        let wallets = self
            .wallets
            .chunks(PART_LENGTH)
            .flat_map(move |wallets| wallets.par_iter().map(|wallet| derive_entry(wallet, false)).collect::<Vec<_>>());
        let contracts = self.contracts.iter().flat_map(move |ImportedContract { account, code_hash, storage }| {
            let slots = storage.chunks(PART_LENGTH).flat_map(|slots| {
                let slots = slots.par_iter().with_min_len(4096);
                slots
                    .map(|&(slot, value)| (derive_storage_key(account.address, slot.into()), value))
                    .collect::<Vec<_>>()
            });
            [derive_entry(account, !code_hash.is_zero()), (derive_code_hash_key(account.address), *code_hash)]
                .into_iter()
                .chain(slots)
        });
        let offset =
            (derive_storage_key(GATEWAY_ADDRESS, BLOCK_OFFSET_SLOT), U256::from(self.last_block_number).into());
        wallets.chain(contracts).chain([offset])
    }
}

impl ChainState {
    /// Returns what `block.number` exceeds a block's own number by. It is 0 unless the chain was imported.
    pub fn get_block_number_offset(&self) -> u64 {
        let read_offset = || self.0.trie.get(&derive_storage_key(GATEWAY_ADDRESS, BLOCK_OFFSET_SLOT));
        *self.0.context.block_number_offset.get_or_init(|| U256::from_be_bytes(read_offset().0).saturating_to())
    }
}
