//! Where accounts, balances and storage are in the state trie.

use alloy_primitives::{U256, keccak256};
use interlane_primitives::{Address, Amount, AssetIndex, AssetTotals, Hash, MintTotals};
use sha2::{Digest, Sha256};

/// How many recent block hashes the state keeps for the `BLOCKHASH` instruction.
pub(crate) const BLOCK_HASH_COUNT: u64 = 256;

const TOP_BIT: U256 = U256::from_limbs([0, 0, 0, 1 << 63]);

/// The kinds of trie entries. A key is `SHA-256(kind || fields)` with its last byte replaced by the kind, so that a
/// snapshot's missing code is detected and an auditor can sum balances without knowing any address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum KeyKind {
    Account = 1,
    CodeHash = 2,
    Storage = 3,
    /// The two bytes before the kind are the asset's big-endian index.
    TokenBalance = 4,
    /// Any slot of a token but a balance.
    TokenAllowance = 5,
    BlockHash = 6,
    Totals = 7,
}

impl KeyKind {
    fn derive_key(self, first_field: &[u8], second_field: &[u8]) -> Hash {
        let hasher = Sha256::new().chain_update([self as u8]).chain_update(first_field).chain_update(second_field);
        let mut key = Hash::new(hasher.finalize().into());
        key[31] = self as u8;
        key
    }

    pub(crate) fn matches(self, key: &Hash) -> bool {
        key[31] == self as u8
    }
}

/// Returns the key of the [`Account`] of `address`.
pub fn derive_account_key(address: Address) -> Hash {
    KeyKind::Account.derive_key(address.as_slice(), &[])
}

/// Returns the key of a contract's storage slot.
pub fn derive_storage_key(address: Address, slot: U256) -> Hash {
    KeyKind::Storage.derive_key(address.as_slice(), &slot.to_be_bytes::<32>())
}

/// Returns the key that holds a balance. [`decode_balance`] reads its value.
pub fn derive_balance_key(asset: AssetIndex, holder: Address) -> Hash {
    if asset == AssetIndex::NATIVE {
        return derive_account_key(holder);
    }
    let mut key = KeyKind::TokenBalance.derive_key(&asset.0.to_be_bytes(), holder.as_slice());
    key[29..31].copy_from_slice(&asset.0.to_be_bytes());
    key
}

/// Returns the balance in the value of a [`derive_balance_key`]: its last 16 bytes, big-endian.
pub fn decode_balance(value: &Hash) -> Amount {
    Amount::from_be_bytes(*value.last_chunk().expect("a value has 32 bytes"))
}

/// Returns the asset whose balance `key` holds, if it holds one.
pub(crate) fn find_balance_asset(key: &Hash) -> Option<AssetIndex> {
    if KeyKind::Account.matches(key) {
        return Some(AssetIndex::NATIVE);
    }
    KeyKind::TokenBalance.matches(key).then(|| AssetIndex(u16::from_be_bytes([key[29], key[30]])))
}

pub(crate) fn derive_code_hash_key(address: Address) -> Hash {
    KeyKind::CodeHash.derive_key(address.as_slice(), &[])
}

pub(crate) fn derive_block_hash_key(number: u64) -> Hash {
    KeyKind::BlockHash.derive_key(&(number % BLOCK_HASH_COUNT).to_be_bytes(), &[])
}

/// Returns the keys of an asset's [`AssetTotals`]. The first holds `sent` and `received`, and the second `returned`.
pub(crate) fn derive_totals_keys(asset: AssetIndex) -> [Hash; 2] {
    [0, 1].map(|index| KeyKind::Totals.derive_key(&asset.0.to_be_bytes(), &[index]))
}

pub(crate) fn encode_totals(totals: &AssetTotals) -> [Hash; 2] {
    [[totals.sent, totals.received], [0, totals.returned]]
        .map(|pair| Hash::from_slice(pair.map(Amount::to_be_bytes).as_flattened()))
}

pub(crate) fn decode_totals(asset: AssetIndex, [first, second]: [Hash; 2]) -> AssetTotals {
    let sent = Amount::from_be_bytes(*first.first_chunk().expect("a value has 32 bytes"));
    AssetTotals { asset, sent, received: decode_balance(&first), returned: decode_balance(&second) }
}

/// Returns the slot of an asset's account in which the EVM's journal tracks the balance of `holder`.
pub(crate) fn get_balance_slot(holder: Address) -> U256 {
    holder.into_word().into()
}

/// Returns the slot of an allowance. Its top bit is set, which separates it from every balance slot.
pub(crate) fn derive_allowance_slot(owner: Address, spender: Address) -> U256 {
    let mut slot = KeyKind::TokenAllowance.derive_key(owner.as_slice(), spender.as_slice());
    slot[0] |= 0x80;
    slot.into()
}

/// Returns the slot of the next permit's nonce. Like the following ones, it has the top bit of an allowance's slot.
pub(crate) fn derive_permit_nonce_slot(owner: Address) -> U256 {
    U256::from_be_bytes(keccak256(owner).0) | TOP_BIT
}

/// Returns the slot that is 1 once `authorizer` has used or canceled `nonce`.
pub(crate) fn derive_authorization_slot(authorizer: Address, nonce: Hash) -> U256 {
    U256::from_be_bytes(keccak256([authorizer.as_slice(), nonce.as_slice()].concat()).0) | TOP_BIT
}

/// The slots of a mintable token on the ledger.
#[derive(Clone, Copy)]
pub(crate) enum IssuerSlot {
    /// The minted amount in the upper 128 bits, and the burned one in the lower.
    Totals,
    Nonce,
    /// 0 while the registry's keys apply.
    Threshold,
    /// Zero from the index after the last.
    Signer(usize),
}

impl From<IssuerSlot> for U256 {
    fn from(slot: IssuerSlot) -> Self {
        let offset = match slot {
            IssuerSlot::Totals => 0,
            IssuerSlot::Nonce => 1,
            IssuerSlot::Threshold => 2,
            IssuerSlot::Signer(index) => 3 + index,
        };
        TOP_BIT + U256::from(offset)
    }
}

pub(crate) fn encode_mint_totals(totals: MintTotals) -> U256 {
    U256::from(totals.minted) << 128 | U256::from(totals.burned)
}

pub(crate) fn decode_mint_totals(value: U256) -> MintTotals {
    MintTotals { minted: (value >> 128_usize).to(), burned: value.wrapping_to() }
}

/// Returns the holder whose balance is in `slot` of an asset's account, unless that is the slot of an allowance.
pub(crate) fn find_slot_holder(slot: U256) -> Option<Address> {
    (!slot.bit(255)).then(|| Address::from_word(slot.into()))
}

/// Returns the key of the allowance in `slot` of `asset`.
pub(crate) fn derive_allowance_key(asset: AssetIndex, slot: U256) -> Hash {
    KeyKind::TokenAllowance.derive_key(&asset.0.to_be_bytes(), &slot.to_be_bytes::<32>())
}

/// Returns the key of the balance or the allowance in `slot` of `asset`.
pub(crate) fn derive_token_key(asset: AssetIndex, slot: U256) -> Hash {
    find_slot_holder(slot).map_or_else(|| derive_allowance_key(asset, slot), |holder| derive_balance_key(asset, holder))
}

/// An account's nonce and native balance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Account {
    pub has_code: bool,
    pub nonce: u64,
    pub balance: Amount,
}

impl Account {
    /// Reads a trie value: seven zero bytes, `has_code`, then the big-endian nonce and balance.
    pub fn decode(value: &Hash) -> Self {
        let nonce = u64::from_be_bytes(*value[8..].first_chunk().expect("a value has 32 bytes"));
        Self { has_code: value[7] != 0, nonce, balance: decode_balance(value) }
    }

    /// Returns the trie value, which is zero for an empty account.
    pub fn encode(&self) -> Hash {
        let mut value = Hash::left_padding_from(&self.balance.to_be_bytes());
        value[7] = self.has_code.into();
        value[8..16].copy_from_slice(&self.nonce.to_be_bytes());
        value
    }
}
