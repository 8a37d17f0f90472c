//! An issuer mints, deposits, burns and replaces its keys during the random faults, among orders that must have no effect.

use alloy_primitives::{Bytes, U256};
use alloy_sol_types::{Eip712Domain, SolCall, SolStruct};
use anyhow::{Context, ensure};
use interlane_execution::Wallet;
use interlane_execution::abi::{IIssuer, create_token_domain};
use interlane_primitives::{
    Address, Amount, AssetIndex, AssetSpec, Hash, IssuerKeys, MintTotals, derive_asset_address,
};
use rand::prelude::*;

use crate::cluster::{LEDGER, ROLLUPS};
use crate::driver::Driver;
use crate::schedule::{LOAD_DURATION_MS, choose};

const ASSET: AssetIndex = AssetIndex(1);
const TOKEN: Address = derive_asset_address(ASSET);
const ROUND_COUNT: u64 = 12;
const THRESHOLD: u16 = 2;

fn create_key(number: u8) -> Wallet {
    Wallet::from_private_key(Hash::repeat_byte(number)).expect("the number is small and positive")
}

/// The issuer has three consecutive keys.
fn list_signers(first_key: u8) -> Vec<Address> {
    (first_key..first_key + 3).map(|number| create_key(number).address()).collect()
}

pub fn create_asset() -> AssetSpec {
    let issuer_keys = Some(IssuerKeys { signers: list_signers(2), threshold: THRESHOLD });
    AssetSpec { symbol: "USD".into(), address: TOKEN, issuer_keys, ..AssetSpec::default() }
}

/// What the ledger must have once the orders so far have executed.
struct Model {
    domain: Eip712Domain,
    network_id: Hash,
    treasury: Address,
    first_key: u8,
    nonce: u64,
    totals: MintTotals,
    treasury_balance: Amount,
}

impl Model {
    fn sign_order(&self, order: &impl SolStruct, keys: &[u8]) -> Vec<Bytes> {
        let digest = order.eip712_signing_hash(&self.domain);
        keys.iter().map(|&number| create_key(number).sign_hash(digest).as_bytes().into()).collect()
    }

    fn encode_mint(&self, amount: Amount, keys: &[u8]) -> Vec<u8> {
        let order = (self.treasury, U256::from(amount), U256::from(self.nonce), U256::MAX, self.network_id).into();
        IIssuer::mintCall { signatures: self.sign_order(&order, keys), order }.abi_encode()
    }

    fn create_mint(&mut self, amount: Amount) -> Vec<u8> {
        let input = self.encode_mint(amount, &[self.first_key + 2, self.first_key]);
        (self.nonce, self.totals.minted) = (self.nonce + 1, self.totals.minted + amount);
        self.treasury_balance += amount;
        input
    }

    fn create_burn(&mut self, amount: Amount) -> Vec<u8> {
        let order = (self.treasury, U256::from(amount), U256::from(self.nonce), U256::MAX, self.network_id).into();
        let signatures = self.sign_order(&order, &[self.first_key, self.first_key + 1]);
        (self.nonce, self.totals.burned) = (self.nonce + 1, self.totals.burned + amount);
        self.treasury_balance -= amount;
        IIssuer::burnCall { order, signatures }.abi_encode()
    }

    /// Retires the first key, and adds one after the last.
    fn create_rotation(&mut self) -> Vec<u8> {
        let first_key = self.first_key + 1;
        let order = (list_signers(first_key), THRESHOLD, U256::from(self.nonce), U256::MAX, self.network_id).into();
        let signatures = self.sign_order(&order, &[first_key, first_key + 1, first_key + 2]);
        (self.nonce, self.first_key) = (self.nonce + 1, first_key);
        IIssuer::setIssuerKeysCall { order, signatures }.abi_encode()
    }
}

impl Driver<'_> {
    pub(super) async fn execute_orders(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        let mut model = Model {
            domain: create_token_domain(LEDGER, &create_asset()),
            network_id: self.cluster.genesis.compute_network_id().0,
            treasury: self.clients.get_treasury(),
            first_key: 2,
            nonce: 0,
            totals: MintTotals::default(),
            treasury_balance: 0,
        };
        self.start_random_faults();
        for _ in 0..ROUND_COUNT {
            let mint = model.create_mint(rng.random_range(1_000..2_000));
            let (key, deposit) = (model.first_key, rng.random_range(1..500));
            // A repeated order, one key, one key twice, and a retired key.
            let invalid_mint = match rng.random_range(0..4) {
                0 => mint.clone(),
                index => model.encode_mint(1, [&[key][..], &[key, key], &[key - 1, key]][index - 1]),
            };
            let last_order = if rng.random_ratio(1, 3) {
                model.create_rotation()
            } else {
                model.create_burn(rng.random_range(1..500))
            };
            [mint, invalid_mint, last_order]
                .into_iter()
                .for_each(|input| self.clients.call_from_treasury(TOKEN, input));
            self.clients.deposit_tokens(choose(rng, &ROLLUPS), ASSET, deposit);
            model.treasury_balance -= deposit;
            self.run_for(LOAD_DURATION_MS / ROUND_COUNT).await?;
        }
        self.end_scenario();
        self.wait_for_random_faults().await?;
        // The ledger must release the asset without the hosts that are lost now.
        self.run_for(1).await?;
        self.clients.call_from_treasury(TOKEN, model.create_mint(1));
        self.clients.deposit_tokens(ROLLUPS[0], ASSET, std::mem::take(&mut model.treasury_balance));
        self.wait_until(|driver| {
            ensure!(!driver.clients.has_pending_transactions(LEDGER), "a transaction of the ledger is not finalized");
            driver.check_issuer(&model)
        })
        .await?;
        self.add_coverage("issuer_orders_executed", model.nonce);
        Ok(())
    }

    fn check_issuer(&self, model: &Model) -> anyhow::Result<()> {
        let handles = self.cluster.list_chain_handles();
        let (_, ledger) = handles.iter().find(|(_, handle)| handle.id() == LEDGER).context("no ledger node runs")?;
        let state = ledger.get_finalized_state()?;
        let (expected, actual) =
            ((model.totals, 0), (state.get_mint_totals(ASSET), state.get_balance(ASSET, model.treasury)));
        ensure!(actual == expected, "the issuer's totals and balance: expected {expected:?}, actual {actual:?}");
        Ok(())
    }
}
