//! Relayers' rewards, and a rollup under a flood of large messages.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::U256;
use alloy_sol_types::SolCall;
use interlane_channel::GasWindow;
use interlane_execution::UnsignedTransaction;
use interlane_execution::abi::IGateway;
use interlane_primitives::limits::{MAX_MESSAGE_GAS, MAX_TRANSACTION_GAS};
use interlane_primitives::{Address, ChainIndex, FeeParameters, GATEWAY_ADDRESS};
use interlane_relayer::Config;

use crate::harness::*;

const FLOOD_COUNT: u64 = 1_000;

#[test]
fn a_relayer_earns_its_share_on_each_destination() {
    run_cluster(async |mut cluster| {
        let payee = Address::repeat_byte(0xaa);
        cluster.start_relayer(&cluster.connect_relayer(0), Config { payee: Some(payee), ..Config::default() });
        for (destination, host, count) in [(DESTINATION, OPERATOR, 5), (LEDGER, VALIDATORS[0], 3)] {
            cluster.send_payments(OPERATOR, SOURCE, destination, count).await;
            cluster.wait_for_balance(&[host], destination, count as u128).await;
            let state = cluster.get_chain(host, destination).get_finalized_state().unwrap();
            assert_eq!(state.get_account(payee).balance, count as u128 * 2_100);
        }
    });
}

/// Sends 8 billion gas of messages to [`DESTINATION`], whose nodes are slow, and waits until they are finalized.
async fn send_flood(cluster: &Cluster) {
    let call = (DESTINATION.0, RECIPIENT, Address::ZERO, U256::ZERO, 0, MAX_MESSAGE_GAS, Default::default());
    let template = UnsignedTransaction {
        chain: SOURCE,
        gas_limit: MAX_TRANSACTION_GAS,
        to: Some(GATEWAY_ADDRESS),
        input: IGateway::sendCall::from(call).abi_encode().into(),
        ..UnsignedTransaction::default()
    };
    let sign = |nonce| cluster.wallet.sign_transaction(UnsignedTransaction { nonce, ..template.clone() });
    let source = cluster.get_chain(OPERATOR, SOURCE);
    for result in source.submit_transactions((0..FLOOD_COUNT).map(sign).collect()).await {
        result.unwrap();
    }
    let count_sent = || {
        source
            .get_finalized_state()
            .unwrap()
            .channels()
            .get_record(ChainIndex(2))
            .map(|record| record.messages.leaf_count)
    };
    cluster.simulation.wait_until(TIMEOUT, || count_sent() == Some(FLOOD_COUNT)).await;
    ROLLUP_HOSTS.iter().for_each(|host| cluster.simulation.set_job_delay(host, Duration::from_millis(100)));
}

fn count_consumed(cluster: &Cluster) -> u64 {
    let state = cluster.get_chain(OPERATOR, DESTINATION).get_finalized_state().unwrap();
    state.channels().get_record(ChainIndex(1)).map_or(0, |record| record.consumed_messages)
}

/// A slow node must keep its inputs, and a waiting delivery its header.
fn extend_proof_window(config: &mut interlane_rollup::Config) {
    Arc::make_mut(&mut config.genesis).parameters.proof_window = 1_000;
}

#[test]
fn l1_a_transfer_and_another_channel_overtake_a_flood_of_messages() {
    run_configured_cluster(extend_proof_window, async |mut cluster| {
        send_flood(&cluster).await;
        cluster.start_default_relayer();
        cluster.simulation.wait_until(TIMEOUT, || count_consumed(&cluster) > 0).await;
        cluster.send_payments(VALIDATORS[0], LEDGER, DESTINATION, 1).await;
        cluster.send_payments(OPERATOR, DESTINATION, DESTINATION, 1).await;
        cluster.wait_for_balance(&[OPERATOR], DESTINATION, 2).await;
        let consumed_count = count_consumed(&cluster);
        assert!(consumed_count < FLOOD_COUNT * 3 / 4, "the payments waited for {consumed_count} messages");
        cluster.simulation.wait_until(TIMEOUT, || count_consumed(&cluster) == FLOOD_COUNT).await;
    });
}

#[test]
fn l1_neither_route_orders_more_than_a_window_ahead_of_execution() {
    for has_sequencers in [true, false] {
        run_configured_cluster(extend_proof_window, async |cluster| {
            send_flood(&cluster).await;
            SEQUENCERS.iter().filter(|_| !has_sequencers).for_each(|host| cluster.simulation.kill_process(host));
            cluster.start_default_relayer();
            let client = interlane_follower::BaseClient::new(&cluster.client, &cluster.keys.genesis).unwrap();
            let (base, mut max_gas) = (client.watch_latest(interlane_wire::base::ChainFilter::All).await, 0);
            let is_consumed = || {
                max_gas = max_gas.max(base.get_view().get_record(ChainIndex(2)).unwrap().uncommitted.gas);
                count_consumed(&cluster) == FLOOD_COUNT
            };
            cluster.simulation.wait_until(TIMEOUT, is_consumed).await;
            let window = GasWindow::compute_size(&cluster.keys.genesis.parameters, &FeeParameters::default());
            assert!((window / 2..window * 5 / 4).contains(&max_gas), "max_gas is {max_gas}, the window {window}");
        });
    }
}
