//! An audit that starts after an issuer's first orders.

use alloy_primitives::U256;
use alloy_sol_types::{SolCall, SolStruct};
use interlane_audit::AuditConfig;
use interlane_execution::UnsignedTransaction;
use interlane_execution::abi::{IGateway, IIssuer, create_token_domain};
use interlane_launcher::Settings;
use interlane_primitives::{Address, AssetIndex, AssetSpec, ChainId, GATEWAY_ADDRESS, Genesis, Hash, IssuerKeys};
use interlane_settlement::testing::TestNetwork;

use super::cluster::{Cluster, DESTINATION, RECIPIENT, run_cluster};
use super::floor::set_retention;

const LEDGER: ChainId = TestNetwork::LEDGER;
const TOKEN: Address = interlane_primitives::derive_asset_address(AssetIndex(1));

/// The cluster's wallet is the only issuer key.
fn add_mintable_asset(genesis: &mut Genesis, settings: &mut Settings) {
    set_retention(genesis, settings);
    let signer = interlane_execution::Wallet::from_private_key(Hash::repeat_byte(1)).unwrap().address();
    let issuer_keys = IssuerKeys::new(vec![signer], None).ok();
    genesis.registry.assets.push(AssetSpec { symbol: "USD".into(), address: TOKEN, issuer_keys, ..Default::default() });
}

impl Cluster {
    fn sign_order(&self, order: &impl SolStruct) -> Vec<alloy_primitives::Bytes> {
        let domain = create_token_domain(LEDGER, &self.keys.genesis.registry.assets[1]);
        vec![self.wallet.sign_hash(order.eip712_signing_hash(&domain)).as_bytes().into()]
    }

    /// Mints 100, deposits 60 and burns 30, for the time after `round` earlier ones.
    async fn execute_orders(&self, round: u64) {
        let (holder, network_id) = (self.wallet.address(), self.keys.id().0);
        let mint = (holder, U256::from(100), U256::from(2 * round), U256::MAX, network_id).into();
        let burn = (holder, U256::from(30), U256::from(2 * round + 1), U256::MAX, network_id).into();
        let deposit = (DESTINATION.0, RECIPIENT, TOKEN, U256::from(60), 0, 0, Default::default());
        let calls = [
            (TOKEN, IIssuer::mintCall { signatures: self.sign_order(&mint), order: mint }.abi_encode()),
            (GATEWAY_ADDRESS, IGateway::sendCall::from(deposit).abi_encode()),
            (TOKEN, IIssuer::burnCall { signatures: self.sign_order(&burn), order: burn }.abi_encode()),
        ];
        let ledger = self.nodes["base-0"].rollup.as_ref().unwrap().get_chain(LEDGER).unwrap();
        for (nonce, (to, input)) in (3 * round..).zip(calls) {
            let (to, input, gas_limit) = (Some(to), input.into(), 200_000);
            let transaction = UnsignedTransaction { chain: LEDGER, nonce, gas_limit, to, input, ..Default::default() };
            ledger.submit_transactions(vec![self.wallet.sign_transaction(transaction)]).await.remove(0).unwrap();
        }
        self.simulation.sleep(std::time::Duration::from_secs(3)).await;
    }
}

#[test]
fn an_audit_from_snapshots_counts_the_mints_and_burns_before_and_after_them() {
    run_cluster(add_mintable_asset, async |cluster| {
        cluster.execute_orders(0).await;
        cluster.wait_for_floor(256).await;
        cluster.execute_orders(1).await;
        let report = cluster.run_audit("auditor", AuditConfig::default()).await.unwrap();
        assert_eq!((report.start_height > 0, report.transaction_count), (true, 3));
        let supply = &report.assets[1];
        assert_eq!((supply.minted, supply.burned, supply.rollup_balances, supply.ledger_balances), (200, 60, 120, 20));
    });
}
