//! Admission, overload and resubmission.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use interlane_execution::{TransactionError, UnsignedTransaction};
use interlane_network::Direction;
use interlane_primitives::Fault;
use interlane_rollup::{AdmissionError, NotReady, Overload};
use interlane_runtime::simulation::LinkConfig;
use interlane_wire::sequencer::{SubmitTransactions, SubscribeSequencer};
use interlane_wire::storage::GetBatches;

use crate::harness::*;

#[test]
fn invalid_transactions_are_refused_with_their_cause() {
    run_cluster(async |mut cluster| {
        let (valid, foreign) = (cluster.sign_payment(SOURCE, SOURCE), cluster.sign_payment(DESTINATION, DESTINATION));
        let chain = cluster.get_chain(OPERATOR, SOURCE);
        let results = chain.submit_transactions(vec![valid.slice(..50), valid.clone(), foreign, valid.clone()]).await;
        assert!(matches!(results[0], Err(AdmissionError::Invalid(TransactionError::Malformed(_)))));
        assert_eq!(results[1], Ok(alloy_primitives::keccak256(&valid)));
        assert_eq!(results[2], Err(TransactionError::WrongChain { expected: SOURCE, actual: DESTINATION }.into()));
        assert_eq!(results[3], results[1]);
        assert_eq!(chain.get_pending_nonce(cluster.wallet.address()), Ok(1));
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 1).await;
        assert_eq!(
            chain.submit_transactions(vec![valid]).await,
            [Err(AdmissionError::NonceTooLow { expected: 1, actual: 0 })]
        );
    });
}

#[test]
fn nonces_sent_in_reverse_to_different_nodes_all_execute() {
    run_cluster(async |mut cluster| {
        let transactions: Vec<_> = (0..12).map(|_| cluster.sign_payment(SOURCE, SOURCE)).collect();
        for (transaction, host) in transactions.into_iter().rev().zip(ROLLUP_HOSTS.iter().cycle()) {
            cluster.get_chain(host, SOURCE).submit_transactions(vec![transaction]).await.remove(0).unwrap();
        }
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 12).await;
    });
}

#[test]
fn transactions_pass_a_dead_batcher() {
    run_cluster(async |mut cluster| {
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
        cluster.simulation.kill_process(SEQUENCERS[0]);
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 10).await;
    });
}

#[test]
fn transactions_pass_two_batchers_that_acknowledge_and_drop_them() {
    run_cluster(async |mut cluster| {
        for host in &SEQUENCERS[..2] {
            cluster.networks[host].intercept_requests(Direction::Incoming, |_, _| Some(SubmitTransactions(Vec::new())));
        }
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 20).await;
        assert_eq!(cluster.get_pending_balance(OPERATOR), 0);
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 20).await;
    });
}

#[test]
fn f27_transactions_wait_in_the_pool_through_a_finality_stall() {
    run_cluster(async |mut cluster| {
        cluster.request_fault(Fault::StallFinality { duration_ms: 3_000 });
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
        cluster.sleep_ms(1_500).await;
        let request_count = crate::traffic::count_requests::<SubmitTransactions>(&cluster.networks[OPERATOR]);
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 50).await;
        assert_eq!(request_count.load(Ordering::Relaxed), 0);
        assert_eq!((cluster.get_balance(OPERATOR, SOURCE), cluster.get_pending_balance(OPERATOR)), (Some(0), 5));
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 55).await;
    });
}

#[test]
fn nonce_of_a_block_that_is_not_final_is_a_retryable_refusal() {
    run_cluster(async |mut cluster| {
        let (transaction, verifier) = (cluster.sign_payment(SOURCE, SOURCE), cluster.get_chain(VERIFIERS[0], SOURCE));
        VERIFIERS[1..].iter().for_each(|host| cluster.simulation.kill_process(host));
        cluster.get_chain(OPERATOR, SOURCE).submit_transactions(vec![transaction.clone()]).await.remove(0).unwrap();
        cluster.sleep_ms(500).await;
        let refusal = verifier.submit_transactions(vec![transaction.clone()]).await.remove(0).unwrap_err();
        assert_eq!((&refusal, refusal.is_retryable()), (&AdmissionError::NonceUsedSpeculatively(0), true));
        cluster.start_host(VERIFIERS[1]).await;
        cluster.wait_for_balance(&VERIFIERS[..1], SOURCE, 1).await;
        let refusal = verifier.submit_transactions(vec![transaction]).await.remove(0).unwrap_err();
        assert_eq!(refusal, AdmissionError::NonceTooLow { expected: 1, actual: 0 });
    });
}

#[test]
fn f27_transactions_are_admitted_while_verifiers_are_missing() {
    run_cluster(async |mut cluster| {
        VERIFIERS[1..].iter().for_each(|host| cluster.simulation.kill_process(host));
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
        cluster.sleep_ms(3_400).await;
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
        assert_eq!(cluster.get_balance(OPERATOR, SOURCE), Some(0));
        cluster.start_host(VERIFIERS[1]).await;
        cluster.wait_for_balance(&[OPERATOR], SOURCE, 10).await;
    });
}

#[test]
fn retries_after_a_stall_are_refused_as_executed() {
    run_cluster(async |mut cluster| {
        VERIFIERS[1..].iter().for_each(|host| cluster.simulation.kill_process(host));
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
        cluster.sleep_ms(1_500).await;
        let [executed, new] = [(); 2].map(|()| cluster.sign_payment(SOURCE, SOURCE));
        cluster.get_chain(OPERATOR, SOURCE).submit_transactions(vec![executed.clone()]).await.remove(0).unwrap();
        cluster.start_host(VERIFIERS[1]).await;
        cluster.wait_for_balance(&VERIFIERS[..1], SOURCE, 2).await;
        assert_eq!(
            cluster.get_chain(VERIFIERS[0], SOURCE).submit_transactions(vec![executed, new.clone()]).await,
            [Err(AdmissionError::NonceTooLow { expected: 2, actual: 1 }), Ok(alloy_primitives::keccak256(&new))]
        );
    });
}

#[test]
fn f32_node_with_a_frozen_feed_reports_itself_unready() {
    run_cluster(async |mut cluster| {
        cluster.simulation.set_isolated(OPERATOR, true);
        cluster.send_payments(VERIFIERS[0], SOURCE, SOURCE, 5).await;
        cluster.sleep_ms(2_500).await;
        assert!(matches!(cluster.nodes[OPERATOR].check_ready(), Err(NotReady::BaseFeedStale { .. })));
        cluster.sleep_ms(1_000).await;
        cluster.simulation.heal_partitions();
        cluster.assert_first_balance(OPERATOR, 5).await;
    });
}

#[test]
fn f27_flooded_chain_is_refused_and_does_not_delay_another() {
    run_cluster(async |mut cluster| {
        let (flooded, other) = (cluster.get_chain(OPERATOR, SOURCE), cluster.get_chain(OPERATOR, DESTINATION));
        let submit_flood = |_| flooded.submit_transactions(vec![Default::default(); 256]);
        let mut flood: FuturesUnordered<_> = (0..129).map(submit_flood).collect();
        let refused = flood.next().now_or_never().flatten().unwrap();
        assert!(matches!(refused[0], Err(AdmissionError::Overloaded(Overload::AdmissionQueueFull { .. }))));
        other.submit_transactions(vec![cluster.sign_payment(DESTINATION, DESTINATION)]).await.remove(0).unwrap();
        while flood.next().now_or_never().flatten().is_some() {}
        assert!(flood.len() > 96, "only {} requests of the flood are still queued", flood.len());
    });
}

#[test]
fn f32_node_stays_unready_after_a_partition_until_it_has_executed() {
    run_cluster(async |mut cluster| {
        cluster.networks[OPERATOR].intercept_responses::<SubscribeSequencer>(Direction::Incoming, |_, _| None);
        cluster.networks[OPERATOR].intercept_responses::<GetBatches>(Direction::Incoming, |_, _| None);
        cluster.simulation.set_isolated(OPERATOR, true);
        cluster.send_payments(VERIFIERS[0], SOURCE, SOURCE, 5).await;
        cluster.sleep_ms(3_000).await;
        cluster.simulation.heal_partitions();
        cluster.wait_for_balance(&[OPERATOR], DESTINATION, 0).await;
        assert_eq!(cluster.get_balance(OPERATOR, SOURCE), None);
    });
}

#[test]
fn f32_node_that_is_cut_off_as_it_catches_up_never_answers_from_that_time() {
    run_cluster(async |mut cluster| {
        let mut expected = 0;
        // Some of these delays fall between the feed's catching up and its next block.
        for delay_ms in [10, 20, 30, 40] {
            cluster.start_host(OPERATOR).await;
            cluster.sleep_ms(delay_ms).await;
            cluster.simulation.set_isolated(OPERATOR, true);
            cluster.sleep_ms(1_000).await;
            cluster.send_payments(VERIFIERS[0], SOURCE, SOURCE, 1).await;
            expected += 1;
            cluster.sleep_ms(3_000).await;
            cluster.simulation.heal_partitions();
            for _ in 0..20_000 {
                let actual = cluster.get_balance(OPERATOR, SOURCE);
                assert!(actual.is_none_or(|actual| actual == expected), "expected {expected}, actual {actual:?}");
                cluster.simulation.sleep(Duration::from_micros(50)).await;
            }
            cluster.assert_first_balance(OPERATOR, expected).await;
        }
    });
}

#[test]
fn transactions_leave_a_batcher_that_is_slow_but_never_times_out() {
    run_cluster(async |mut cluster| {
        let registry = &cluster.keys.genesis.registry;
        let preferred = registry.iter_batchers(registry.find_chain(SOURCE).unwrap().1).next().unwrap();
        let host = SEQUENCERS.into_iter().find(|host| cluster.get_node_id(host) == preferred).unwrap();
        let link = LinkConfig { latency: Duration::from_millis(150), ..Default::default() };
        cluster.simulation.set_link(OPERATOR, host, link);
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 50).await;
        let is_used = Arc::new(AtomicBool::new(false));
        let flag = is_used.clone();
        cluster.networks[OPERATOR].intercept_requests(Direction::Outgoing, move |peer, request: SubmitTransactions| {
            flag.fetch_or(peer == preferred && !request.0.is_empty(), Ordering::Relaxed);
            Some(request)
        });
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 50).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 100).await;
        assert!(!is_used.load(Ordering::Relaxed));
    });
}

#[test]
fn f27_successor_of_a_nonce_that_the_queue_refused_is_refused_until_the_gap_closes() {
    run_cluster(async |mut cluster| {
        let [first, second] = [(); 2].map(|()| cluster.sign_payment(SOURCE, SOURCE));
        let chain = cluster.get_chain(OPERATOR, SOURCE);
        let requests = std::iter::repeat_n(vec![Default::default(); 256], 128).chain([vec![first.clone()]]);
        let mut flood = FuturesUnordered::from_iter(requests.map(|request| chain.submit_transactions(request)));
        assert_eq!(flood.next().await.unwrap(), [Err(Overload::AdmissionQueueFull { limit: 32_768 }.into())]);
        flood.count().await;
        let expected = Overload::PredecessorRefused { nonce: 0 };
        assert_eq!(chain.submit_transactions(vec![second.clone()]).await, [Err(expected.into())]);
        assert!(chain.get_pool_transaction(&alloy_primitives::keccak256(&second)).is_none());
        let submit_first = async {
            cluster.sleep_ms(100).await;
            chain.submit_transactions(vec![first]).await
        };
        let results = futures::join!(chain.submit_transactions(vec![second]), submit_first);
        assert!(results.0[0].is_ok() && results.1[0].is_ok(), "{results:?}");
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 2).await;
    });
}

#[test]
fn finalized_transaction_gets_a_retryable_refusal_from_a_lagging_node_that_pooled_another_with_its_nonce() {
    run_cluster(async |mut cluster| {
        let (finalized, lagging) = (cluster.sign_payment(SOURCE, SOURCE), cluster.get_chain(OPERATOR, SOURCE));
        let unsigned =
            UnsignedTransaction { chain: SOURCE, gas_limit: 200_000, to: Some(RECIPIENT), ..Default::default() };
        cluster.simulation.set_isolated(OPERATOR, true);
        cluster.get_chain(VERIFIERS[0], SOURCE).submit_transactions(vec![finalized.clone()]).await.remove(0).unwrap();
        cluster.wait_for_balance(&VERIFIERS, SOURCE, 1).await;
        assert_eq!(cluster.get_balance(OPERATOR, SOURCE), Some(0), "expected a ready node that lags");

        lagging.submit_transactions(vec![cluster.wallet.sign_transaction(unsigned)]).await.remove(0).unwrap();
        let refusal = lagging.submit_transactions(vec![finalized]).await.remove(0).unwrap_err();
        assert!(refusal.to_string().starts_with("replacement transaction underpriced"), "{refusal}");
        assert!(refusal.is_retryable(), "{refusal}");
    });
}
