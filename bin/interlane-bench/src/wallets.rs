//! The benchmark's wallets. Their keys are public: never fund them on a real network.

use interlane_primitives::{Address, Amount, AssetIndex, ChainIndex, hash_value};
use k256::elliptic_curve::BatchNormalize;
use k256::elliptic_curve::sec1::ToEncodedPoint;
use k256::{AffinePoint, ProjectivePoint};
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use rayon::prelude::*;
use secp256k1::SecretKey;

use crate::contract::get_contract_address;
use crate::schedule::sampler::mix_bits;
use crate::schedule::{Generator, Recipient};
use crate::workload::Workload;

/// What each wallet holds of the native asset beyond `initial_balance`: 10^15 gas at a price of a million.
pub const FEE_ALLOWANCE: Amount = 1_000_000_000_000_000_000_000;
/// Addresses that share one field inversion.
const DERIVATION_CHUNK_LENGTH: usize = 2048;

/// The funded wallets of each chain that no stream uses. Their indexes follow the streams' wallets.
#[derive(Clone, Copy, Debug)]
pub enum ReservedWallet {
    Overdraft,
    UnknownDestination,
    History,
}

const RESERVED_WALLET_COUNT: u32 = 3;

/// How many wallets each chain has, and which token each one holds. The base ledger has as many as a rollup.
#[derive(Clone, Debug)]
pub struct WalletLayout {
    /// Wallets of each chain that streams use.
    pub stream_wallet_count: u32,
    seed: u64,
    tokens: Zipf<f64>,
}

impl WalletLayout {
    /// Returns the layout of a validated workload.
    pub fn new(workload: &Workload) -> Self {
        let tokens = Zipf::new(f64::from(workload.assets.count - 1), workload.assets.zipf_exponent);
        Self {
            stream_wallet_count: workload.get_wallets_per_rollup(),
            seed: mix_bits(workload.seed),
            tokens: tokens.expect("validation bounds assets.count and assets.zipf_exponent"),
        }
    }

    /// Returns the one asset besides the native one that a wallet starts with.
    pub fn get_token(&self, chain: ChainIndex, wallet_index: u32) -> AssetIndex {
        let mut generator = Generator::seed_from_u64(self.seed ^ (u64::from(chain.0) << 32) ^ u64::from(wallet_index));
        AssetIndex(generator.sample(self.tokens) as u16)
    }

    /// Returns the index of a reserved wallet.
    pub fn get_reserved_index(&self, wallet: ReservedWallet) -> u32 {
        self.stream_wallet_count + wallet as u32
    }
}

/// The address of every wallet.
pub struct Wallets {
    pub layout: WalletLayout,
    addresses: Vec<Vec<Address>>,
}

impl Wallets {
    /// Derives the addresses of the ledger's and every rollup's wallets.
    pub fn derive(workload: &Workload) -> Self {
        let layout = WalletLayout::new(workload);
        let wallet_count = layout.stream_wallet_count + RESERVED_WALLET_COUNT;
        let chains = (0..=workload.rollups.count).into_par_iter().map(ChainIndex);
        Self { addresses: chains.map(|chain| derive_addresses(chain, wallet_count)).collect(), layout }
    }

    /// Returns the addresses of one chain by wallet index, reserved wallets included.
    pub fn list_addresses(&self, chain: ChainIndex) -> &[Address] {
        &self.addresses[usize::from(chain.0)]
    }

    /// Returns the address of one wallet.
    pub fn get_address(&self, chain: ChainIndex, wallet_index: u32) -> Address {
        self.list_addresses(chain)[wallet_index as usize]
    }

    /// Returns the address of `recipient` on `chain`.
    pub fn get_recipient_address(&self, chain: ChainIndex, recipient: Recipient) -> Address {
        match recipient {
            Recipient::Wallet(wallet_index) => self.get_address(chain, wallet_index),
            Recipient::NewWallet(seed) => Address::from_word(hash_value("bench-new-wallet", &seed)),
            Recipient::Contract(call) => get_contract_address(call.contract_index),
            Recipient::Swap(_) => crate::swaps::market::ROUTER,
        }
    }
}

/// Returns a wallet's key. One chain's keys are consecutive, so each address costs one point addition.
pub fn derive_secret_key(chain: ChainIndex, wallet_index: u32) -> SecretKey {
    let mut bytes = hash_value("bench-wallet", &chain).0;
    bytes[0] = 1;
    bytes[28..].copy_from_slice(&wallet_index.to_be_bytes());
    SecretKey::from_byte_array(bytes).expect("a scalar whose first byte is 1 is in range")
}

fn derive_addresses(chain: ChainIndex, wallet_count: u32) -> Vec<Address> {
    let mut addresses = vec![Address::ZERO; wallet_count as usize];
    addresses.par_chunks_mut(DERIVATION_CHUNK_LENGTH).enumerate().for_each(|(chunk_index, chunk)| {
        let first_key = derive_secret_key(chain, (chunk_index * DERIVATION_CHUNK_LENGTH) as u32);
        let first_key = k256::SecretKey::from_slice(&first_key.secret_bytes()).expect("the scalar is in range");
        let points = std::iter::successors(Some(first_key.public_key().to_projective()), |point| {
            Some(*point + AffinePoint::GENERATOR)
        });
        let points: Vec<_> = points.take(chunk.len()).collect();
        for (address, point) in chunk.iter_mut().zip(ProjectivePoint::batch_normalize(points.as_slice())) {
            *address = Address::from_raw_public_key(&point.to_encoded_point(false).as_bytes()[1..]);
        }
    });
    addresses
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn incremental_addresses_match_scalar_multiplication() {
        let addresses = derive_addresses(ChainIndex(3), 5000);
        for wallet_index in [0, 1, 2047, 2048, 2049, 4999] {
            let public_key = derive_secret_key(ChainIndex(3), wallet_index).public_key(secp256k1::SECP256K1);
            let expected = Address::from_raw_public_key(&public_key.serialize_uncompressed()[1..]);
            assert_eq!(addresses[wallet_index as usize], expected);
        }
    }
}
