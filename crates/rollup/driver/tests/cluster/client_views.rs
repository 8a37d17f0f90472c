//! What a node keeps for its clients: recent states, dropped transactions and the proofs of recent outcomes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use alloy_sol_types::SolCall;
use interlane_execution::UnsignedTransaction;
use interlane_execution::abi::{GATEWAY_ADDRESS, IGateway};
use interlane_network::Direction;
use interlane_primitives::{FeeChange, FeeParameters, QueueId, QueueKind};
use interlane_rollup::DropCause;
use interlane_wire::RequestError;
use interlane_wire::rollup::{GetDeliveries, QueueRange};
use interlane_wire::sequencer::SubmitTransactions;
use interlane_wire::storage::GetBatches;

use crate::harness::*;

#[test]
fn every_state_of_the_retention_period_is_readable() {
    let configure = |config: &mut interlane_rollup::Config| config.state_retention = Duration::from_secs(10);
    run_configured_cluster(configure, async |mut cluster| {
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
        let read_states = |cluster: &Cluster| {
            let handle = cluster.get_chain(OPERATOR, SOURCE);
            let newest = handle.get_finalized_state().unwrap();
            let states = expected.keys().filter_map(|&number| handle.find_past_state(&newest, number).unwrap());
            let describe = |state: &interlane_execution::ChainState| {
                (state.header().number, (state.block_hash(), state.get_account(RECIPIENT).balance))
            };
            BTreeMap::from_iter(states.map(|state| state.read_state(describe).unwrap()))
        };
        assert_eq!(read_states(&cluster), expected);
        cluster.start_host(OPERATOR).await;
        cluster.assert_first_balance(OPERATOR, 250).await;
        assert_eq!(read_states(&cluster), expected);
        cluster.sleep_ms(11_000).await;
        assert_eq!(read_states(&cluster), BTreeMap::from_iter(expected.clone().pop_last()));

        // The state of an idle chain stays readable once the next block replaces it.
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
        cluster.sleep_ms(9_000).await;
        assert_eq!(read_states(&cluster).pop_first(), expected.clone().pop_last());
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
            assert!(matches!(
                cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await,
                Err(RequestError::Pruned(_))
            ));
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
        assert!(matches!(cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await, Err(RequestError::Pruned(_))));
    });
}

#[test]
fn the_first_pending_nonce_after_a_restart_counts_uncommitted_blocks() {
    run_cluster(async |mut cluster| {
        VERIFIERS[1..].iter().for_each(|host| cluster.simulation.kill_process(host));
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 30).await;
        cluster.sleep_ms(1_000).await;
        cluster.start_host(OPERATOR).await;
        let (handle, runtime) = (cluster.get_chain(OPERATOR, SOURCE), cluster.simulation.runtime().clone());
        let resume_time = runtime.now() + Duration::from_secs(1);
        cluster.networks[OPERATOR].intercept_responses::<GetBatches>(Direction::Incoming, move |_, batches| {
            (runtime.now() > resume_time).then_some(batches)
        });
        cluster.simulation.wait_until(TIMEOUT, || handle.check_ready().is_ok()).await;
        assert!(cluster.get_pending_balance(OPERATOR) < 30, "expected a ready node with unexecuted inputs");
        for _ in 0..10 {
            if let Ok(nonce) = handle.wait_for_pending_nonce(cluster.wallet.address()).await {
                return assert_eq!(nonce, 30);
            }
        }
        panic!("the node gave no pending nonce");
    });
}

#[test]
fn an_executed_transaction_that_is_forced_again_below_the_base_fee_is_not_dropped() {
    let configure = |config: &mut interlane_rollup::Config| {
        let parameters = FeeParameters { min_base_fee: 1_000, target_gas_per_second: 1_000_000, ..Default::default() };
        Arc::make_mut(&mut config.genesis).registry.rules.fee_changes =
            vec![FeeChange { height: 0, chain: None, parameters }];
    };
    run_configured_cluster(configure, async |cluster| {
        let sign_call = |chain, nonce, to, fee_cap, input: Vec<u8>| {
            let (to, input, gas_limit) = (Some(to), input.into(), 5_000_000);
            let unsigned = UnsignedTransaction { chain, nonce, gas_limit, to, fee_cap, input, ..Default::default() };
            cluster.wallet.sign_transaction(unsigned)
        };
        let (handle, executed) =
            (cluster.get_chain(OPERATOR, SOURCE), sign_call(SOURCE, 0, RECIPIENT, 1_000, Vec::new()));
        let hash = handle.pool().submit_next_transaction(executed.clone()).await.unwrap();
        for nonce in 1..4 {
            cluster.sleep_ms(300).await;
            handle
                .pool()
                .submit_next_transaction(sign_call(SOURCE, nonce, RECIPIENT, 9_000, vec![1; 100_000]))
                .await
                .unwrap();
        }
        cluster.sleep_ms(1_000).await;
        let number = handle.get_history().unwrap().get_latest_number();
        let input = IGateway::forceTransactionCall { chainId: SOURCE.0, transaction: executed.into() }.abi_encode();
        let forcing = sign_call(LEDGER, 0, GATEWAY_ADDRESS, 9_000, input);
        cluster.get_chain(VALIDATORS[0], LEDGER).pool().submit_next_transaction(forcing).await.unwrap();
        cluster.simulation.wait_until(TIMEOUT, || handle.get_history().unwrap().get_latest_number() > number).await;
        cluster.sleep_ms(100).await;
        assert!(handle.quote_fees().unwrap().base_fee > 1_000);
        assert_eq!(handle.find_dropped_transaction(&hash), None);
    });
}

#[test]
fn an_idle_chain_proves_within_the_proof_window_although_the_anchor_lag_is_larger() {
    let configure =
        |config: &mut interlane_rollup::Config| Arc::make_mut(&mut config.genesis).parameters.max_anchor_lag = 1_000;
    run_configured_cluster(configure, async |mut cluster| {
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
        let parameters = cluster.config.genesis.parameters;
        cluster.sleep_ms(3 * parameters.proof_window * parameters.block_time_ms).await;
        let delivery = cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();
        cluster.get_chain(OPERATOR, DESTINATION).submit_delivery(delivery).await.unwrap();
        cluster.wait_for_balance(&[OPERATOR], DESTINATION, 1).await;
    });
}

#[test]
fn a_rebuilt_node_proves_a_consumed_message_after_its_backfill() {
    let configure = |config: &mut interlane_rollup::Config| config.max_replay_duration = Duration::ZERO;
    run_configured_cluster(configure, async |mut cluster| {
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 3).await;
        cluster.sleep_ms(1_000).await;
        let expected = cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();
        cluster.get_chain(OPERATOR, DESTINATION).submit_delivery(expected.clone()).await.unwrap();
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 400).await;
        cluster.sleep_ms(1_000).await;
        cluster.simulation.wipe_disk(OPERATOR);
        cluster.start_host(OPERATOR).await;
        cluster.assert_first_balance(OPERATOR, 400).await;
        let history = cluster.get_chain(OPERATOR, SOURCE).get_history().unwrap().clone();
        assert_eq!(history.get_queue_indexes(expected.queue()), 3..3, "expected a snapshot without the messages");
        cluster.simulation.wait_until(TIMEOUT, || history.get_earliest_number() == 1).await;
        assert_eq!(cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap().entries, expected.entries);
    });
}

#[test]
fn a_call_that_the_only_batcher_refuses_is_not_repeated_once_its_transactions_are_finalized() {
    let configure = |config: &mut interlane_rollup::Config| {
        Arc::make_mut(&mut config.genesis).registry.chains.iter_mut().for_each(|spec| spec.batchers.truncate(1));
    };
    run_configured_cluster(configure, async |mut cluster| {
        let (network, call_count) = (&cluster.networks[OPERATOR], Arc::new(AtomicUsize::new(0)));
        let counter = call_count.clone();
        network.intercept_responses::<SubmitTransactions>(Direction::Incoming, move |_, _| {
            counter.fetch_add(1, Ordering::Relaxed);
            Some(vec![(SOURCE, RequestError::Unavailable("overloaded".into()))])
        });
        // The gapped transaction keeps the pool's timers running.
        let [first, _, gapped] = [(); 3].map(|()| cluster.sign_payment(SOURCE, SOURCE));
        cluster.get_chain(OPERATOR, SOURCE).submit_transactions(vec![first, gapped]).await;
        cluster.wait_for_balance(&[OPERATOR], SOURCE, 1).await;
        cluster.sleep_ms(2_000).await;
        let expected = call_count.load(Ordering::Relaxed);
        cluster.sleep_ms(2_000).await;
        assert_eq!(call_count.load(Ordering::Relaxed), expected);
    });
}

#[test]
fn a_node_that_restarts_within_each_retention_period_prunes_its_outbox() {
    let configure = |config: &mut interlane_rollup::Config| config.retention = Some(Duration::from_secs(6));
    run_configured_cluster(configure, async |mut cluster| {
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 40).await;
        cluster.sleep_ms(1_000).await;
        let delivery = cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();
        cluster.get_chain(OPERATOR, DESTINATION).submit_delivery(delivery.clone()).await.unwrap();
        for _ in 0..4 {
            cluster.start_host(OPERATOR).await;
            cluster.sleep_ms(3_000).await;
        }
        let history = cluster.get_chain(OPERATOR, SOURCE).get_history().unwrap().clone();
        assert_eq!(history.get_queue_indexes(delivery.queue()), 32..40);
    });
}

#[test]
fn each_request_gives_an_idle_chain_one_empty_block_even_with_a_batcher_down() {
    run_cluster(async |cluster| {
        cluster.simulation.kill_process(SEQUENCERS[1]);
        for handle in [cluster.get_chain(OPERATOR, SOURCE), cluster.get_chain(VALIDATORS[0], LEDGER)] {
            for number in 1..=3 {
                (0..2).for_each(|_| handle.request_empty_block());
                cluster.sleep_ms(3_000).await;
                assert_eq!(handle.get_finalized_state().unwrap().header().number, number, "{}", handle.id());
                assert!(handle.get_history().unwrap().get_block(number).unwrap().unwrap().receipts.is_empty());
            }
        }
    });
}

#[test]
fn a_transaction_behind_a_nonce_that_its_node_never_sees_executes_once_another_node_admits_that() {
    run_cluster(async |mut cluster| {
        let [first, second] = [(); 2].map(|()| cluster.sign_payment(SOURCE, SOURCE));
        cluster.get_chain(OPERATOR, SOURCE).submit_transactions(vec![second]).await.remove(0).unwrap();
        cluster.sleep_ms(10_000).await;
        assert_eq!(cluster.get_chain(OPERATOR, SOURCE).get_pending_nonce(cluster.wallet.address()), Ok(0));
        cluster.get_chain(VERIFIERS[0], SOURCE).pool().submit_next_transaction(first).await.unwrap();
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 2).await;
    });
}
