//! What a node keeps for its clients: recent states, dropped transactions and the proofs of recent outcomes.

use std::collections::BTreeMap;
use std::time::Duration;

use alloy_sol_types::SolCall;
use interlane_execution::UnsignedTransaction;
use interlane_execution::abi::{GATEWAY_ADDRESS, IGateway};
use interlane_primitives::{QueueId, QueueKind};
use interlane_rollup::DropCause;
use interlane_wire::Refusal;
use interlane_wire::rollup::{GetDeliveries, QueueRange};

use crate::harness::*;

#[test]
fn every_state_of_the_retention_period_is_readable() {
    run_cluster(async |mut cluster| {
        cluster.nodes[OPERATOR].set_state_retention(Duration::from_secs(10));
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 250).await;
        cluster.wait_for_balance(&[OPERATOR], SOURCE, 250).await;
        let handle = cluster.get_chain(OPERATOR, SOURCE);
        let (mut balance, mut expected) = (0, BTreeMap::new());
        for number in 0..=handle.get_finalized_state().unwrap().header().number {
            let block = handle.get_history().unwrap().get_block(number).unwrap().unwrap();
            balance += block.receipts.len() as u128;
            expected.insert(number, (block.hash, balance));
        }
        assert!(expected.len() > 70, "only {} blocks", expected.len());
        let read_states = || {
            let states = expected.keys().filter_map(|&number| handle.find_recent_state(number));
            BTreeMap::from_iter(
                states.map(|state| (state.header().number, (state.block_hash(), state.get_account(RECIPIENT).balance))),
            )
        };
        assert_eq!(read_states(), expected);
        cluster.sleep_ms(11_000).await;
        assert_eq!(read_states(), BTreeMap::new());

        // The state of an idle chain stays readable once the next block replaces it.
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
        cluster.sleep_ms(9_000).await;
        assert_eq!(read_states().pop_first(), expected.clone().pop_last());
    });
}

#[test]
fn expired_and_skipped_transactions_stay_known_as_dropped() {
    let configure = |config: &mut interlane_rollup::Config| config.gap_timeout = Duration::from_secs(4);
    run_configured_cluster(configure, async |mut cluster| {
        let [_, gapped, forced] = [(); 3].map(|()| cluster.sign_payment(SOURCE, SOURCE));
        let (handle, forced_hash) = (cluster.get_chain(OPERATOR, SOURCE), alloy_primitives::keccak256(&forced));
        let gapped_hash = handle.submit_transactions(vec![gapped]).await.remove(0).unwrap();
        let input =
            IGateway::forceTransactionCall { chainId: SOURCE.0, transaction: forced.into() }.abi_encode().into();
        let (to, value) = (Some(GATEWAY_ADDRESS), Default::default());
        let forcing =
            UnsignedTransaction { chain: LEDGER, nonce: 0, gas_limit: 200_000, to, value, input, ..Default::default() };
        let forcing = vec![cluster.wallet.sign_transaction(forcing)];
        cluster.get_chain(VALIDATORS[0], LEDGER).submit_transactions(forcing).await.remove(0).unwrap();
        let find_causes = || [gapped_hash, forced_hash].map(|hash| Some(handle.find_dropped_transaction(&hash)?.cause));
        cluster.sleep_ms(2_000).await;
        assert_eq!(find_causes(), [None, Some(DropCause::Skipped)]);
        cluster.sleep_ms(4_000).await;
        assert_eq!(find_causes(), [Some(DropCause::Expired), Some(DropCause::Skipped)]);
    });
}

#[test]
fn a_message_that_waited_longer_than_the_retention_stays_provable_after_its_delivery() {
    run_configured_cluster(
        |config| config.retention = Some(Duration::from_secs(6)),
        async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 70).await;
            cluster.sleep_ms(10_000).await;
            let delivery = cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();
            cluster.get_chain(OPERATOR, DESTINATION).submit_delivery(delivery).await.unwrap();
            cluster.wait_for_balance(&[OPERATOR], DESTINATION, 70).await;
            cluster.sleep_ms(5_000).await;
            cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();
            cluster.sleep_ms(5_000).await;
            assert!(matches!(cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await, Err(Refusal::Pruned(_))));
        },
    );
}

#[test]
fn a_message_whose_return_is_waiting_stays_provable() {
    let configure = |config: &mut interlane_rollup::Config| config.retention = Some(Duration::from_secs(1));
    run_configured_cluster(configure, async |cluster| {
        // The recipient has no code, so each call reverts.
        let call = IGateway::sendCall::from((
            DESTINATION.0,
            RECIPIENT,
            Default::default(),
            Default::default(),
            0,
            50_000,
            Default::default(),
        ));
        let sign_call = |nonce| {
            let (to, value, input) = (Some(GATEWAY_ADDRESS), Default::default(), call.abi_encode().into());
            cluster.wallet.sign_transaction(UnsignedTransaction {
                chain: SOURCE,
                nonce,
                gas_limit: 200_000,
                to,
                value,
                input,
                ..Default::default()
            })
        };
        let source = cluster.get_chain(OPERATOR, SOURCE);
        assert!(source.submit_transactions((0..40).map(sign_call).collect()).await.iter().all(Result::is_ok));
        cluster.sleep_ms(1_000).await;
        let delivery = cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();
        cluster.get_chain(OPERATOR, DESTINATION).submit_delivery(delivery).await.unwrap();
        cluster.sleep_ms(5_000).await;
        cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();

        let queue = QueueId { producer: DESTINATION, consumer: SOURCE, kind: QueueKind::Returns };
        let request = GetDeliveries { header: None, ranges: vec![QueueRange { queue, start: 0, end: 40 }] };
        let mut returns = cluster.client.call(cluster.get_node_id(OPERATOR), &request, TIMEOUT).await.unwrap();
        source.submit_delivery(returns.remove(0).unwrap()).await.unwrap();
        cluster.sleep_ms(5_000).await;
        assert!(matches!(cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await, Err(Refusal::Pruned(_))));
    });
}
