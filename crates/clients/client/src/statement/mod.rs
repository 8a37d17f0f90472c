//! Statements: a wallet's funds or the assets' supply on all chains at one base height, with proofs that need no connection.

mod collection;
mod verification;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_execution::{derive_balance_key, derive_supply_keys};
use interlane_primitives::codec::{self, DecodeError};
use interlane_primitives::{Address, AssetIndex, Handover, Hash};
use interlane_rpc_types::{MAX_PROVED_ITEMS, RegistryProof, StateProofs, SuffixProof};

pub use self::verification::*;

const FORMAT_VERSION: u8 = 1;
/// Assets in one statement.
pub const MAX_STATEMENT_ASSETS: usize = MAX_PROVED_ITEMS / 4;
/// The encoded entries in flight that one statement can hold, which is about a million payments.
pub const MAX_STATEMENT_BYTES: usize = 256 << 20;

/// What a statement is about.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Subject {
    /// Absent for the supply.
    pub wallet: Option<Address>,
    /// In increasing order.
    pub assets: Vec<AssetIndex>,
}

impl Subject {
    fn derive_keys(&self) -> Vec<Hash> {
        match self.wallet {
            Some(wallet) => self.assets.iter().map(|&asset| derive_balance_key(asset, wallet)).collect(),
            None => self.assets.iter().flat_map(|&asset| derive_supply_keys(asset)).collect(),
        }
    }
}

/// Proofs that have not necessarily been checked. Only [`Self::verify`] gives their amounts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    pub subject: Subject,
    /// From validator epoch 1 on, so that the genesis suffices.
    pub handovers: Vec<Handover>,
    pub registry: RegistryProof,
    /// By chain index.
    pub chains: Vec<StateProofs>,
    /// For a wallet, by the producer's index: all unconsumed entries, by consumer and kind. Only all of them show that none
    /// of the wallet's is omitted.
    pub open_entries: Vec<Vec<SuffixProof>>,
}

impl Statement {
    /// Returns the contents of a statement file.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode_versioned(FORMAT_VERSION, self)
    }

    /// Reads a statement file.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        codec::decode_versioned(FORMAT_VERSION, bytes)
    }
}
