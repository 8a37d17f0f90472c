//! The answers of a node that lacks blocks, in states that last only moments on a real network.

use std::sync::Arc;
use std::time::Duration;

use alloy_sol_types::SolCall;
use interlane_channel::{ProvenDelivery, compute_message_ids};
use interlane_execution::UnsignedTransaction;
use interlane_execution::abi::IGateway;
use interlane_follower::LightClient;
use interlane_network::Direction;
use interlane_primitives::{
    ApprovedChange, Bytes, Delivery, Fault, GATEWAY_ADDRESS, Hash, Hashable, QueueEntries, QueueId, QueueKind,
    RegistryChange, RegistryOperation,
};
use interlane_rollup::{DropCause, DroppedTransaction};
use interlane_rpc_types::{DeliveryProof, Encoded, ErrorCode, OutcomeProof, SubmittedDelivery};
use interlane_wire::base::{PostChange, PostDeliveries};
use interlane_wire::rollup::{GetDeliveries, GetOlderBlocks, QueueRange};
use interlane_wire::storage::GetBatches;
use jsonrpsee::core::ClientError;
use jsonrpsee::core::client::ClientT;
use serde_json::{Value, json};

use crate::endpoint::*;
use crate::harness::*;

#[test]
fn a_backfilled_block_is_found_although_an_earlier_search_missed_it() {
    let configure = |config: &mut interlane_rollup::Config| config.max_replay_duration = Duration::ZERO;
    run_configured_cluster(configure, async |mut cluster| {
        cluster.send_payments(VERIFIERS[0], SOURCE, DESTINATION, 1).await;
        // These fill more blocks than one write of the backfill holds.
        cluster.send_payments(VERIFIERS[0], SOURCE, SOURCE, 450).await;
        cluster.sleep_ms(1_000).await;
        let block = cluster.get_chain(VERIFIERS[0], SOURCE).get_history().unwrap().get_block(1).unwrap().unwrap();
        let (hash, id) = (block.receipts[0].hash, block.receipts[0].sent_messages[0].id);

        cluster.withhold_history();
        cluster.simulation.wipe_disk(OPERATOR);
        cluster.start_host(OPERATOR).await;
        cluster.simulation.wait_until(TIMEOUT, || cluster.nodes[OPERATOR].check_ready().is_ok()).await;
        let endpoint = Endpoint::start(&cluster);
        assert_eq!(endpoint.call_method("interlane_getMessageStatus", json!(id)), Err(ErrorCode::PrunedHistory));

        let history = cluster.get_chain(OPERATOR, SOURCE).get_history().unwrap().clone();
        cluster.simulation.set_job_delay(OPERATOR, Duration::from_millis(20));
        cluster.simulation.wait_until(TIMEOUT, || history.get_header(1).is_ok()).await;
        assert!(history.get_earliest_number() > 1, "expected an unfinished backfill");
        let messages = endpoint.call_method("interlane_getMessagesByTransaction", json!(hash)).unwrap();
        assert_eq!([&messages[0]["id"], &messages[0]["queued"]["transactionHash"]], [&json!(id), &json!(hash)]);
    });
}

fn prefer_snapshots_without_backfill(config: &mut interlane_rollup::Config) {
    (config.max_replay_duration, config.retention) = (Duration::ZERO, Some(Duration::from_secs(3_600)));
}

/// Keeps a node from copying the blocks that its snapshot skips.
fn withhold_older_blocks(cluster: &Cluster) {
    for host in VERIFIERS {
        cluster.networks[host].intercept_responses::<GetOlderBlocks>(Direction::Outgoing, |_, _| None);
    }
}

/// Calls `check` once a snapshot has skipped the block of a transaction that is still in the operator's pool.
fn run_with_skipped_pooled_transaction(check: impl FnOnce(&Endpoint, Hash)) {
    run_configured_cluster(prefer_snapshots_without_backfill, async |mut cluster| {
        withhold_older_blocks(&cluster);
        let transactions = Vec::from_iter((0..300).map(|_| cluster.sign_payment(SOURCE, SOURCE)));
        // A node replays its first missing blocks before it chooses a snapshot.
        let (pooled, operator) = (transactions[299].clone(), cluster.get_chain(OPERATOR, SOURCE));
        let hash = operator.submit_transactions(vec![pooled]).await.remove(0).unwrap();
        cluster.simulation.set_isolated(OPERATOR, true);
        for transaction in transactions {
            cluster.get_chain(VERIFIERS[0], SOURCE).submit_transactions(vec![transaction]).await.remove(0).unwrap();
            cluster.sleep_ms(20).await;
        }
        cluster.wait_for_balance(&VERIFIERS, SOURCE, 300).await;
        // A stall suspends the pool's timers, which would remove the transaction.
        cluster.request_fault(Fault::StallFinality { duration_ms: 30_000 });
        cluster.sleep_ms(1_000).await;
        cluster.simulation.set_isolated(OPERATOR, false);
        cluster.wait_for_balance(&[OPERATOR], SOURCE, 300).await;

        assert!(operator.get_history().unwrap().get_earliest_number() > 1, "expected a snapshot");
        assert!(operator.get_pool_transaction(&hash).is_some(), "expected the transaction in the pool");
        check(&Endpoint::start(&cluster), hash);
    });
}

#[test]
fn a_pooled_transaction_whose_block_was_skipped_is_not_reported_as_unknown() {
    run_with_skipped_pooled_transaction(|endpoint, hash| {
        for method in
            ["interlane_getTransactionStatus", "eth_getTransactionReceipt", "interlane_getMessagesByTransaction"]
        {
            assert_eq!(endpoint.call_method(method, json!(hash)), Err(ErrorCode::PrunedHistory), "{method}");
        }
    });
}

#[test]
fn a_pooled_transaction_whose_block_was_skipped_is_not_reported_as_pending() {
    run_with_skipped_pooled_transaction(|endpoint, hash| {
        assert_eq!(endpoint.call_method("eth_getTransactionByHash", json!(hash)), Err(ErrorCode::PrunedHistory));
    });
}

/// Calls `check` with the transactions of two messages, once the operator has the block of the first, and a snapshot
/// has skipped its delivery and the block of the second.
fn run_with_skipped_message(check: impl AsyncFnOnce(&mut Cluster, &Endpoint, [Bytes; 2])) {
    run_configured_cluster(prefer_snapshots_without_backfill, async |mut cluster| {
        withhold_older_blocks(&cluster);
        let transactions = [(); 2].map(|()| cluster.sign_payment(SOURCE, DESTINATION));
        let verifier = cluster.get_chain(VERIFIERS[0], SOURCE);
        verifier.pool().submit_next_transaction(transactions[0].clone()).await.unwrap();
        cluster.sleep_ms(3_000).await;
        cluster.simulation.kill_process(OPERATOR);
        verifier.pool().submit_next_transaction(transactions[1].clone()).await.unwrap();
        for chain in [SOURCE, DESTINATION] {
            cluster.send_payments(VERIFIERS[0], chain, chain, 400).await;
        }
        let delivery = cluster.fetch_delivery(VERIFIERS[0], SOURCE, DESTINATION, 0).await.unwrap();
        let request =
            GetDeliveries { header: None, ranges: vec![QueueRange { queue: delivery.queue(), start: 0, end: 1 }] };
        let mut deliveries = cluster.client.call(cluster.get_node_id(VERIFIERS[0]), &request, TIMEOUT).await.unwrap();
        cluster.get_chain(VERIFIERS[0], DESTINATION).submit_delivery(deliveries.remove(0).unwrap()).await.unwrap();
        cluster.sleep_ms(2_000).await;
        cluster.start_host(OPERATOR).await;
        cluster.simulation.wait_until(TIMEOUT, || cluster.nodes[OPERATOR].check_ready().is_ok()).await;
        let history = cluster.get_chain(OPERATOR, SOURCE).get_history().unwrap().clone();
        // Without the old batches, no replay restores the skipped blocks while `check` runs.
        cluster.networks[OPERATOR].intercept_responses::<GetBatches>(Direction::Incoming, |_, _| None);
        assert!(history.get_block(1).is_ok() && history.get_block(2).is_err(), "expected a snapshot after block 1");
        let endpoint = Endpoint::start(&cluster);
        check(&mut cluster, &endpoint, transactions).await;
    });
}

#[test]
fn a_used_nonce_is_attributed_to_another_transaction_only_if_the_node_has_its_block() {
    run_with_skipped_message(async |cluster, endpoint, [_, skipped]| {
        assert_eq!(endpoint.send_transaction(cluster, skipped.clone()).await, Err(ErrorCode::TransactionUnconfirmed));
        cluster.send_payments(VERIFIERS[0], SOURCE, SOURCE, 1).await;
        cluster.wait_for_balance(&[OPERATOR], SOURCE, 401).await;
        assert_eq!(endpoint.send_transaction(cluster, skipped).await, Err(ErrorCode::TransactionUnconfirmed));
        let conflicting = UnsignedTransaction {
            chain: SOURCE,
            nonce: 402,
            gas_limit: 21_000,
            to: Some(RECIPIENT),
            ..Default::default()
        };
        assert_eq!(
            endpoint.send_transaction(cluster, cluster.wallet.sign_transaction(conflicting)).await,
            Err(ErrorCode::NonceTooLow)
        );
    });
}

#[test]
fn an_unresolved_message_of_a_skipped_block_is_found_by_its_id() {
    run_with_skipped_message(async |cluster, endpoint, _| {
        let block = cluster.get_chain(VERIFIERS[0], SOURCE).get_history().unwrap().get_block(2).unwrap().unwrap();
        let call =
            endpoint.client.request::<Value, _>("interlane_getMessageStatus", [block.receipts[0].sent_messages[0].id]);
        // The status lacks its `queued` step, so it is the data of an error.
        let Err(ClientError::Call(error)) = endpoint.executor.block_on(call) else { panic!("expected error 4444") };
        let status: Value = serde_json::from_str(error.data().expect("the known steps").get()).unwrap();
        assert_eq!([&status["status"], &status["nonce"]], [&json!("sent"), &json!(1)]);
    });
}

#[test]
fn a_message_below_the_earliest_block_does_not_fail_a_wallet_page() {
    run_with_skipped_message(async |cluster, endpoint, _| {
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
        cluster.sleep_ms(1_000).await;
        let page = endpoint.call_method("interlane_getMessagesByWallet", json!(cluster.wallet.address())).unwrap();
        assert_eq!(page["messages"][0]["nonce"], 2);
    });
}

#[test]
fn a_subscription_to_a_message_that_a_missing_block_may_hold_says_so_and_continues() {
    run_with_skipped_message(async |cluster, endpoint, _| {
        cluster.send_payments(OPERATOR, DESTINATION, SOURCE, 1).await;
        cluster.sleep_ms(1_000).await;
        let delivery = cluster.fetch_delivery(VERIFIERS[0], DESTINATION, SOURCE, 0).await.unwrap();
        let id = compute_message_ids(cluster.keys.id(), &delivery.entries)[0];
        let request = endpoint.start_subscription("interlane_subscribeMessage", json!(id));
        let mut subscription = endpoint.executor.block_on(request).unwrap().unwrap();
        cluster.get_chain(VERIFIERS[0], SOURCE).submit_delivery(delivery).await.unwrap();
        cluster.sleep_ms(2_000).await;
        let [first, second] = [(); 2].map(|()| endpoint.executor.block_on(subscription.next()).unwrap().unwrap());
        assert!(first["earliestBlock"].as_u64() > Some(1), "{first}");
        assert_eq!([&first["status"], &second["status"]], ["unknown", "executed"]);
    });
}

#[test]
fn a_subscription_whose_next_block_a_snapshot_skips_closes_its_connection() {
    run_configured_cluster(prefer_snapshots_without_backfill, async |mut cluster| {
        withhold_older_blocks(&cluster);
        let endpoint = Endpoint::start(&cluster);
        let request = endpoint.start_subscription("eth_subscribe", json!("logs"));
        let _subscription = endpoint.executor.block_on(request).unwrap().unwrap();
        cluster.simulation.set_isolated(OPERATOR, true);
        cluster.send_payments(VERIFIERS[0], SOURCE, SOURCE, 400).await;
        cluster.simulation.set_isolated(OPERATOR, false);
        cluster.wait_for_balance(&[OPERATOR], SOURCE, 400).await;
        endpoint.assert_disconnection();
    });
}

#[test]
fn a_request_to_subscribe_waits_until_the_node_is_ready() {
    run_cluster(async |mut cluster| {
        cluster.start_host(OPERATOR).await;
        assert!(cluster.nodes[OPERATOR].check_ready().is_err());
        let endpoint = Endpoint::start(&cluster);
        let request = endpoint.start_subscription("eth_subscribe", json!("newHeads"));
        std::thread::sleep(Duration::from_millis(300));
        cluster.simulation.wait_until(TIMEOUT, || cluster.nodes[OPERATOR].check_ready().is_ok()).await;
        endpoint.executor.block_on(request).unwrap().unwrap();
    });
}

#[test]
fn a_subscription_closes_its_connection_when_the_chain_moves_to_another_node() {
    run_cluster(async |cluster| {
        // The handle keeps the stopped chain in memory, as a relayer's subscription does.
        let (endpoint, _handle) = (Endpoint::start(&cluster), cluster.get_chain(OPERATOR, SOURCE));
        let request = endpoint.start_subscription("eth_subscribe", json!("newHeads"));
        let _subscription = endpoint.executor.block_on(request).unwrap().unwrap();
        let operation =
            RegistryOperation::SetOperators { chain: SOURCE, operators: vec![cluster.get_node_id(VERIFIERS[0])] };
        let (change, keys) = (RegistryChange { sequence: 0, operations: vec![operation] }, &cluster.keys);
        let signatures = keys.governors.iter().map(|key| key.sign_hash(keys.id(), change.compute_hash())).collect();
        cluster.client.broadcast(&keys.genesis.validators, &PostChange(ApprovedChange { change, signatures }));
        cluster.simulation.wait_until(TIMEOUT, || cluster.nodes[OPERATOR].get_chain(SOURCE).is_none()).await;
        endpoint.assert_disconnection();
    });
}

#[test]
fn only_a_large_receipt_needs_a_query_thread() {
    // Unsynced blocks are read without a query.
    let configure = |config: &mut interlane_rollup::Config| config.checkpoint_interval = Duration::from_secs(3_600);
    run_configured_cluster(configure, async |cluster| {
        let config = interlane_rpc_server::Config { max_queued_queries: 0, ..Default::default() };
        let endpoint = Endpoint::start_configured(&cluster, config);
        // The first lookup starts the index of recent blocks.
        endpoint.call_method("eth_getTransactionReceipt", json!(Hash::ZERO)).ok();
        for (nonce, expected) in [(0, None), (1, Some(ErrorCode::Overloaded))] {
            // Creation code that logs `nonce` times 64 KiB.
            let input = vec![0x62, nonce as u8, 0, 0, 0x5f, 0xa0].into();
            let unsigned =
                UnsignedTransaction { chain: SOURCE, nonce, gas_limit: 8_000_000, input, ..Default::default() };
            let raw = cluster.wallet.sign_transaction(unsigned);
            let hash = cluster.get_chain(OPERATOR, SOURCE).pool().submit_next_transaction(raw).await.unwrap();
            cluster.sleep_ms(1_000).await;
            assert_eq!(endpoint.call_method("eth_getTransactionReceipt", json!(hash)).err(), expected);
        }
    });
}

#[test]
fn a_held_request_to_subscribe_does_not_end_the_other_subscriptions() {
    run_cluster(async |mut cluster| {
        let endpoint = Endpoint::start(&cluster);
        let request = endpoint.start_subscription("eth_subscribe", json!("newHeads"));
        let mut subscription = endpoint.executor.block_on(request).unwrap().unwrap();
        cluster.simulation.set_isolated(OPERATOR, true);
        cluster.send_payments(VERIFIERS[0], SOURCE, SOURCE, 1).await;
        cluster.simulation.wait_until(TIMEOUT, || cluster.nodes[OPERATOR].check_ready().is_err()).await;
        let request = endpoint.start_subscription("eth_subscribe", json!("logs"));
        std::thread::sleep(Duration::from_secs(9));
        cluster.simulation.set_isolated(OPERATOR, false);
        cluster.wait_for_balance(&[OPERATOR], SOURCE, 1).await;
        endpoint.executor.block_on(request).unwrap().unwrap();
        assert_eq!(endpoint.executor.block_on(subscription.next()).unwrap().unwrap()["number"], "0x1");
    });
}

#[test]
fn a_message_whose_hosted_destination_is_not_ready_has_no_status() {
    run_cluster(async |mut cluster| {
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
        cluster.sleep_ms(2_000).await;
        cluster.simulation.kill_process(OPERATOR);
        cluster.send_payments(VERIFIERS[0], DESTINATION, DESTINATION, 1).await;
        cluster.sleep_ms(1_000).await;
        cluster.start_host(OPERATOR).await;
        // Only the destination needs a batch to catch up.
        cluster.networks[OPERATOR].intercept_responses::<GetBatches>(Direction::Incoming, |_, _| None);
        let source = cluster.get_chain(OPERATOR, SOURCE);
        cluster.simulation.wait_until(TIMEOUT, || source.check_ready().is_ok()).await;
        let receipt = &source.get_history().unwrap().get_block(1).unwrap().unwrap().receipts[0];
        let endpoint = Endpoint::start(&cluster);
        for (method, hash) in [
            ("interlane_getMessageStatus", receipt.sent_messages[0].id),
            ("interlane_getMessagesByTransaction", receipt.hash),
        ] {
            assert_eq!(endpoint.call_method(method, json!(hash)), Err(ErrorCode::NotReady), "{method}");
        }
    });
}

#[test]
fn bytes_that_a_speculative_block_has_executed_are_pooled_when_their_hash_is_returned() {
    run_cluster(async |mut cluster| {
        VERIFIERS[1..].iter().for_each(|host| cluster.simulation.kill_process(host));
        let raw = cluster.sign_payment(SOURCE, SOURCE);
        let hash = cluster.get_chain(VERIFIERS[0], SOURCE).pool().submit_next_transaction(raw.clone()).await.unwrap();
        cluster.simulation.wait_until(TIMEOUT, || cluster.get_pending_balance(OPERATOR) == 1).await;
        assert_eq!(Endpoint::start(&cluster).send_transaction(&cluster, raw).await, Ok(json!(hash)));
        assert!(cluster.get_chain(OPERATOR, SOURCE).get_pool_transaction(&hash).is_some());
    });
}

#[test]
fn a_sender_that_has_read_its_nonce_gets_the_next_one_from_every_node_after_its_send() {
    run_cluster(async |mut cluster| {
        let (endpoint, sender) = (Endpoint::start(&cluster), cluster.wallet.address());
        let nonce =
            endpoint.call_node(&cluster, "eth_getTransactionCount", vec![json!(sender), json!("pending")]).await;
        assert_eq!(nonce, Ok(json!("0x0")));
        let raw = cluster.sign_payment(SOURCE, SOURCE);
        endpoint.send_transaction(&cluster, raw).await.unwrap();
        cluster.simulation.kill_process(OPERATOR);
        for host in VERIFIERS {
            assert_eq!(cluster.get_chain(host, SOURCE).wait_for_pending_nonce(sender).await, Ok(1), "{host}");
        }
    });
}

#[test]
fn each_confirmation_on_an_idle_chain_takes_three_seconds_of_polls_and_half_a_second() {
    run_cluster(async |mut cluster| {
        let (endpoint, raw) = (Endpoint::start(&cluster), cluster.sign_payment(SOURCE, SOURCE));
        let hash = cluster.get_chain(OPERATOR, SOURCE).pool().submit_next_transaction(raw).await.unwrap();
        cluster.sleep_ms(2_000).await;
        assert_eq!(endpoint.call_method("eth_getTransactionReceipt", json!(hash)).unwrap()["blockNumber"], "0x1");
        for number in 1..=2 {
            for delay_ms in [0, 0, 3_000] {
                std::thread::sleep(Duration::from_millis(delay_ms));
                assert_eq!(endpoint.call_method("eth_blockNumber", json!(null)), Ok(json!(format!("{number:#x}"))));
            }
            cluster.sleep_ms(500).await;
            assert_eq!(*cluster.get_chain(OPERATOR, SOURCE).subscribe_finalized().borrow(), number + 1);
            cluster.sleep_ms(1_500).await;
        }
    });
}

#[test]
fn the_status_of_an_expired_transaction_names_both_causes() {
    run_cluster(async |mut cluster| {
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
        let record = DroppedTransaction { sender: RECIPIENT, nonce: 0, cause: DropCause::Expired, first_block: 1 };
        cluster.get_chain(OPERATOR, SOURCE).pool().record_drop(&Hash::ZERO, record);
        let status =
            Endpoint::start(&cluster).call_method("interlane_getTransactionStatus", json!(Hash::ZERO)).unwrap();
        let message = status["message"].as_str().unwrap();
        assert!(message.contains("lower nonce") && message.contains("forced item"), "{message}");
    });
}

#[test]
fn at_most_4_mib_of_deliveries_are_on_their_way_to_other_nodes() {
    run_cluster(async |mut cluster| {
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
        cluster.sleep_ms(1_000).await;
        let mut delivery = Delivery::clone(&cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap());
        delivery.range_proof = vec![Hash::ZERO; (3 << 19) / 32];
        let (sender, requests) = std::sync::mpsc::channel();
        let validator = cluster.get_node_id(VALIDATORS[0]);
        cluster.networks[OPERATOR].intercept_requests::<PostDeliveries>(Direction::Outgoing, move |target, _| {
            (target == validator).then(|| sender.send(()).ok()).and(None)
        });
        let (endpoint, parameter) = (Endpoint::start(&cluster), json!(Encoded(SubmittedDelivery(delivery))));
        for _ in 0..3 {
            let (client, parameter) = (endpoint.client.clone(), parameter.clone());
            endpoint
                .executor
                .spawn(async move { client.request::<Value, _>("interlane_forceDelivery", [parameter]).await });
        }
        (0..2).for_each(|_| requests.recv_timeout(TIMEOUT).unwrap());
        assert!(requests.recv_timeout(Duration::from_secs(1)).is_err(), "a third delivery of 1.5 MiB was sent");
        cluster.sleep_ms(2_500).await;
        requests.recv_timeout(TIMEOUT).unwrap();
    });
}

/// Sends 80 payments from [`SOURCE`] and 80 messages to it, which revert if `gas_limit` is not 0, and resolves them all.
async fn resolve_messages(cluster: &mut Cluster, first_nonce: u64, gas_limit: u64) {
    let (asset, amount, payload) = Default::default();
    let input =
        IGateway::sendCall::from((SOURCE.0, RECIPIENT, asset, amount, 0, gas_limit, payload)).abi_encode().into();
    let (chain, to, gas_limit) = (DESTINATION, Some(GATEWAY_ADDRESS), 200_000);
    let template = UnsignedTransaction { chain, gas_limit, fee_cap: 1_000_000, to, input, ..Default::default() };
    let sign_call = |nonce| cluster.wallet.sign_transaction(UnsignedTransaction { nonce, ..template.clone() });
    let calls = (first_nonce..first_nonce + 80).map(sign_call).collect();
    assert!(cluster.get_chain(VERIFIERS[0], chain).submit_transactions(calls).await.iter().all(Result::is_ok));
    cluster.send_payments(VERIFIERS[0], SOURCE, DESTINATION, 80).await;
    for (producer, consumer, kind) in [
        (SOURCE, DESTINATION, QueueKind::Messages),
        (DESTINATION, SOURCE, QueueKind::Messages),
        (SOURCE, DESTINATION, QueueKind::Returns),
    ] {
        cluster.sleep_ms(1_000).await;
        let handle = cluster.get_chain(VERIFIERS[0], consumer);
        let state = handle.get_finalized_state().unwrap();
        let record = state.channels().iter_records().find(|(_, record)| record.peer == producer);
        let start = record.map_or(0, |(_, record)| record.get_consumed_count(kind));
        let ranges = vec![QueueRange { queue: QueueId { producer, consumer, kind }, start, end: u64::MAX }];
        let request = GetDeliveries { header: None, ranges };
        for delivery in cluster
            .client
            .call(cluster.get_node_id(VERIFIERS[0]), &request, TIMEOUT)
            .await
            .unwrap()
            .into_iter()
            .flatten()
        {
            handle.submit_delivery(delivery).await.unwrap();
        }
    }
    cluster.sleep_ms(15_000).await;
}

fn verify_delivery(cluster: &Cluster, DeliveryProof { finality, delivery }: DeliveryProof) -> Delivery {
    let header = LightClient::new(&cluster.keys.genesis).unwrap().verify_finality(&finality).unwrap();
    let proven = ProvenDelivery::from_entry_proof(cluster.keys.id(), Arc::new(delivery.clone())).unwrap();
    proven.check_header(header.block().hash, header.header().chains_root).unwrap();
    delivery
}

#[test]
fn the_only_node_without_retention_keeps_its_earlier_proofs_after_each_outage() {
    let configure = |config: &mut interlane_rollup::Config| config.retention = Some(Duration::from_secs(2));
    run_configured_cluster(configure, async |mut cluster| {
        cluster.config.retention = None;
        cluster.start_host(OPERATOR).await;
        // The operator misses the second and the fourth round. The first has no returns.
        for round in 0..4 {
            if round % 2 == 1 {
                cluster.simulation.cut_power(OPERATOR);
            }
            resolve_messages(&mut cluster, 80 * round, if round == 0 { 0 } else { 50_000 }).await;
            cluster.start_host(OPERATOR).await;
            cluster.simulation.wait_until(TIMEOUT, || cluster.nodes[OPERATOR].check_ready().is_ok()).await;
        }
        let endpoint = Endpoint::start(&cluster);
        for nonce in [0, 79, 80, 160, 239, 240] {
            let parameters = vec![json!(DESTINATION), json!("messages"), json!(nonce), json!(1)];
            let sent = endpoint.call_node(&cluster, "interlane_getDeliveryProof", parameters).await;
            let outcome =
                endpoint.call_node(&cluster, "interlane_getOutcomeProof", vec![json!(DESTINATION), json!(nonce)]).await;
            if nonce / 80 % 2 == 1 {
                assert_eq!([sent, outcome], [(); 2].map(|()| Err(ErrorCode::PrunedHistory)), "nonce {nonce}");
                continue;
            }
            let Encoded(proof) = serde_json::from_value(sent.unwrap()).unwrap();
            assert_eq!(verify_delivery(&cluster, proof).start, nonce);
            match serde_json::from_value::<Encoded<_>>(outcome.unwrap()).unwrap().0 {
                OutcomeProof::NoReturns(proof) => {
                    let record = proof.channel.record;
                    assert_eq!((nonce / 80, record.consumed_messages, record.returns.leaf_count), (0, 80, 0));
                }
                OutcomeProof::Returns(proof) => {
                    let entries = verify_delivery(&cluster, *proof).entries;
                    assert!(
                        matches!(entries, QueueEntries::Returns(returns) if returns[0].nonce == nonce),
                        "nonce {nonce}"
                    );
                }
            }
        }
    });
}
