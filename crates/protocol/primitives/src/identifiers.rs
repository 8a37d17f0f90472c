//! Newtypes for the identifiers of networks, chains and assets.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::{Display, From};
use serde::{Deserialize, Serialize};

use crate::{Address, Hash};

/// The address of the gateway on every chain.
pub const GATEWAY_ADDRESS: Address = alloy_primitives::address!("0x0000000000000000000000000000000000007786");

/// A quantity of an asset in its smallest unit. An asset's whole supply fits this type.
pub type Amount = u128;

/// The height of a base block.
pub type Height = u64;

macro_rules! define_identifier {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash, Display, From)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);
    };
}

define_identifier! {
    /// The hash of a network's genesis. Message ids and signatures are bound to it.
    NetworkId(Hash)
}

define_identifier! {
    /// The EIP-155 id of a rollup or of the base ledger.
    ChainId(u64)
}

define_identifier! {
    /// A chain's position in the append-only registry, and in every index tree.
    ChainIndex(u16)
}

define_identifier! {
    /// An asset's position in the append-only registry.
    AssetIndex(u16)
}

impl ChainIndex {
    /// The base ledger.
    pub const LEDGER: Self = Self(0);
}

impl AssetIndex {
    /// The gas token.
    pub const NATIVE: Self = Self(0);
}

/// Returns the address of an asset: zero for the native one, and otherwise `0x…a55e70` and the index.
///
/// Governors cannot choose it, so a new asset never shadows a wallet or a contract.
pub const fn derive_asset_address(asset: AssetIndex) -> Address {
    if asset.0 == 0 {
        return Address::ZERO;
    }
    let [high, low] = asset.0.to_be_bytes();
    Address::new([0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xa5, 0x5e, 0x70, high, low])
}

/// Names one base block.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    std::hash::Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct BlockRef {
    pub height: Height,
    pub hash: Hash,
}
