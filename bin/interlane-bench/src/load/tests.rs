//! The tracker and the dispatcher, without sockets, and the choice of an endpoint.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::channel::mpsc::{UnboundedReceiver, unbounded};
use interlane_primitives::{ChainId, ChainIndex, Hash};
use interlane_rpc_types::{BlockOutcomes, ErrorCode, MessageEvent, NodeStatus, Status, TransactionOutcome};
use jsonrpsee::core::client::ClientT;
use jsonrpsee::server::{RpcModule, Server, ServerHandle};
use jsonrpsee::types::ErrorObjectOwned;
use serde_json::json;

use super::Event;
use super::dispatcher::Dispatcher;
use super::endpoints::ChainEndpoints;
use super::polling::PollLog;
use super::signed_schedule::SignedSchedule;
use super::source_address::StreamAddresses;
use super::submitter::{BatchSenders, Request, RequestBatch, submit_batches};
use super::tracker::Tracker;
use super::transport::Transport;
use crate::clock::RunClock;
use crate::fixture::{create_network_file, create_payment, load_workload, resolve_operation};
use crate::record::{DeliveryOutcome, Invariant, OperationRecord, OperationStatus, Violations};
use crate::schedule::{Operation, ScheduledOperation, SenderSet, iter_schedule};
use crate::signing::Signer;
use crate::wallets::Wallets;
use crate::workload::{SendMethod, Workload};

fn create_block(number: u64, transaction_hash: Option<Hash>, events: &[(u8, Status, Option<Hash>)]) -> BlockOutcomes {
    let create_event = |&(id, status, cause): &(u8, _, _)| MessageEvent {
        id: Hash::repeat_byte(id),
        peer: ChainId(1),
        nonce: id.into(),
        status,
        cause,
    };
    let transactions =
        Vec::from_iter(transaction_hash.map(|hash| TransactionOutcome { hash, success: true, gas_used: 1 }));
    BlockOutcomes {
        base_fee: 1,
        number,
        hash: Hash::ZERO,
        timestamp_ms: 0,
        transactions,
        messages: events.iter().map(create_event).collect(),
    }
}

#[test]
fn a_multi_hop_operation_resolves_in_any_order_of_its_chains_reports() {
    let mut entry = create_payment(0);
    entry.operation.intermediates = [ChainIndex(3)].into();
    let hash = Some(entry.transaction_hash);
    let blocks = [
        (1, create_block(1, hash, &[(1, Status::Sent, hash)])),
        (3, create_block(1, None, &[(2, Status::Sent, Some(Hash::repeat_byte(1))), (1, Status::Executed, None)])),
        (2, create_block(1, None, &[(2, Status::Executed, None)])),
    ];
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut tracker = Tracker::default();
        tracker.operations.add_operation(entry.clone(), Default::default());
        for (time_ms, index) in (1..).zip(order) {
            assert_eq!(tracker.resolved_count, 0);
            tracker.apply_block(ChainIndex(blocks[index].0), time_ms * 1000, &blocks[index].1);
            tracker.drop_old_messages(i64::MAX);
        }
        assert_eq!(
            (tracker.resolved_count, tracker.operations.get_mut(0).unwrap().record.get_status()),
            (1, OperationStatus::Succeeded)
        );
    }
}

#[test]
fn reports_second_outcomes_nonce_gaps_and_conflicting_blocks() {
    let apply_after_execution = |block| {
        let mut tracker = Tracker::default();
        tracker.apply_block(ChainIndex(2), 0, &create_block(1, None, &[(1, Status::Executed, None)]));
        tracker.apply_block(ChainIndex(2), 0, &block);
        Vec::from_iter(tracker.totals.violations.iter_examples().map(|(invariant, _)| invariant))
    };
    assert_eq!(apply_after_execution(create_block(1, None, &[(1, Status::Executed, None)])), []);
    assert_eq!(apply_after_execution(create_block(2, None, &[(2, Status::Expired, None)])), []);
    assert_eq!(
        apply_after_execution(create_block(2, None, &[(1, Status::Refunded, None)])),
        [Invariant::SingleOutcome]
    );
    assert_eq!(apply_after_execution(create_block(2, None, &[(3, Status::Executed, None)])), [Invariant::NonceOrder]);
    let conflicting_block = BlockOutcomes { hash: Hash::repeat_byte(1), ..create_block(1, None, &[]) };
    assert_eq!(apply_after_execution(conflicting_block), [Invariant::FinalResultsPersist]);
}

/// Returns a dispatcher of one payment, and the batches that it sends.
fn create_dispatcher<'a>(signer: &'a Signer, workload: &Workload) -> (Dispatcher<'a>, UnboundedReceiver<RequestBatch>) {
    let operation = create_payment(0).operation;
    let transaction = signer.sign_operation(&operation, 0);
    let (sender, batches) = unbounded();
    let senders = BatchSenders { queries: sender.clone(), transactions: vec![sender] };
    let addresses = StreamAddresses::new(workload, 0);
    let client = (ChainIndex(1), addresses.get_address(&operation));
    let transport = Transport::for_batches(addresses, [(client, senders)].into());
    let scheduled = ScheduledOperation { operation, invalid_kind: None, duplicate_delay_us: None };
    (Dispatcher::new(signer, workload.client, (scheduled, transaction).into(), transport), batches)
}

#[test]
fn an_operation_has_one_open_poll() {
    let workload = load_workload("smoke", &["client.retry_interval_ms=60000", "client.poll_interval_ms=1000"]).unwrap();
    let signer = Signer { network: &create_network_file(&workload), wallets: &Wallets::derive(&workload) };
    let (mut dispatcher, mut batches) = create_dispatcher(&signer, &workload);

    let send_times_s = (0..8).filter(|&time_s| {
        dispatcher.close_polls(if time_s == 5 { &[0] } else { &[] });
        dispatcher.send_due_requests(time_s * 1_000_000);
        batches.try_recv().is_ok()
    });
    assert_eq!(Vec::from_iter(send_times_s), [0, 1, 5]);
}

#[test]
fn retries_back_off_rotate_endpoints_and_end_in_a_nonce_repair() {
    let workload = load_workload("smoke", &["client.retry_interval_ms=1000", "client.max_retries=2"]).unwrap();
    let signer = Signer { network: &create_network_file(&workload), wallets: &Wallets::derive(&workload) };
    let repair_hash = signer.sign_repair(&create_payment(0).operation).hash;
    let (mut dispatcher, mut batches) = create_dispatcher(&signer, &workload);

    let sends = (0..8).filter_map(|time_s| {
        dispatcher.send_due_requests(time_s * 1_000_000);
        Some((time_s, batches.try_recv().ok()?.endpoint_offset))
    });
    assert_eq!(Vec::from_iter(sends), [(0, 0), (1, 1), (3, 2), (7, 3)]);
    assert!(!dispatcher.is_finished());
    dispatcher.tracker.apply_block(ChainIndex(1), 8_000_000, &create_block(1, Some(repair_hash), &[]));
    assert!(dispatcher.is_finished());
    assert_eq!(dispatcher.drain_chunks().next().unwrap().operations[0].compute_latency_ms(), f64::INFINITY);
}

#[test]
fn an_operation_leaves_memory_only_after_it_is_resolved_and_reported() {
    let workload = load_workload("smoke", &["client.poll_interval_ms=1000"]).unwrap();
    let signer = Signer { network: &create_network_file(&workload), wallets: &Wallets::derive(&workload) };
    let (mut dispatcher, _batches) = create_dispatcher(&signer, &workload);
    let hash = signer.sign_operation(&create_payment(0).operation, 0).hash;
    let count_closed = |dispatcher: &mut Dispatcher, time_s: i64| {
        dispatcher.close_operations(time_s * 1_000_000);
        dispatcher.tracker.chunk.operations.len()
    };
    dispatcher.send_due_requests(0);
    dispatcher.tracker.apply_block(ChainIndex(1), 1, &create_block(1, Some(hash), &[(1, Status::Sent, Some(hash))]));
    assert_eq!(count_closed(&mut dispatcher, 100), 0);
    dispatcher.tracker.apply_block(ChainIndex(2), 100_000_000, &create_block(1, None, &[(1, Status::Executed, None)]));
    assert_eq!(count_closed(&mut dispatcher, 200), 0);
    let response = serde_json::from_value(json!({ "id": Hash::repeat_byte(1), "status": "executed" })).unwrap();
    dispatcher.add_response(super::polling::Poll { operation_index: 0, hop_index: Some(0) }, response, 200_000_000);
    assert_eq!(count_closed(&mut dispatcher, 300), 1);
    assert!(dispatcher.tracker.operations.find_index(hash).is_none());
    assert_eq!(dispatcher.tracker.chunk.operations[0].compute_latency_ms(), 200_000.0);
}

#[test]
fn signing_during_the_run_continues_the_same_schedule() {
    let workload = load_workload("smoke", &["duration_s=2"]).unwrap();
    let wallets = Arc::new(Wallets::derive(&workload));
    let signer = Signer { network: &create_network_file(&workload), wallets: &wallets };
    let senders = SenderSet::for_client(&workload, 0, 1).unwrap().select_zone(1, 2);
    let operations = iter_schedule(&workload).unwrap().map(|entry| entry.unwrap().operation);
    let operations = operations.filter(|operation| operation.sender_index % 2 == 1);
    let expected = Vec::from_iter(operations.map(|operation| signer.sign_operation(&operation, 5000).hash));
    assert!(expected.len() > 100);
    for presigned_count in [0, 100, usize::MAX] {
        let schedule = SignedSchedule::sign_local_operations(&workload, senders.clone(), &signer, presigned_count);
        let (mut queue, mut hashes) = (schedule.unwrap().start_queue(&workload, &signer, &wallets, 5000), Vec::new());
        while !queue.is_finished() {
            hashes.extend(queue.pop_due(i64::MAX).map(|(_, transaction)| transaction.hash));
        }
        assert!(hashes == expected, "presigned_count {presigned_count}");
    }
}

/// Returns the record of a payment that executed at 1 ms, after the `responses` to its polls at 2 ms, 3 ms and so on.
fn apply_poll_responses(responses: &[(Option<u8>, serde_json::Value)]) -> (OperationRecord, Violations) {
    apply_poll_responses_to(resolve_operation(create_payment(0), 1, &[DeliveryOutcome::Executed]), responses)
}

fn apply_poll_responses_to(
    mut entry: OperationRecord,
    responses: &[(Option<u8>, serde_json::Value)],
) -> (OperationRecord, Violations) {
    let mut polls = PollLog::default();
    for (time_ms, (hop_index, response)) in (2..).zip(responses) {
        let response = serde_json::from_value(response.clone()).unwrap();
        polls.add_response(*hop_index, response, time_ms * 1000);
    }
    let mut violations = Violations::default();
    polls.apply_responses(&mut entry, &mut Vec::new(), &mut violations);
    (entry, violations)
}

#[test]
fn a_polling_client_learns_of_a_result_only_from_a_response_that_states_it() {
    let respond = |status| (Some(0), json!({ "id": Hash::ZERO, "status": status }));
    let receipt = json!({ "hash": create_payment(0).transaction_hash, "status": "executed", "blockNumber": 1 });
    for (responses, expected_ms) in [
        (vec![respond("pending"), respond("sent"), respond("executed"), respond("executed")], 4.0),
        (vec![respond("pending"), respond("sent")], f64::INFINITY),
        (vec![(None, receipt)], f64::INFINITY),
        (vec![], f64::INFINITY),
    ] {
        let (entry, violations) = apply_poll_responses(&responses);
        assert_eq!((entry.compute_latency_ms(), violations.count()), (expected_ms, 0));
    }
}

#[test]
fn a_response_that_contradicts_the_outcome_is_a_violation() {
    let hash = create_payment(0).transaction_hash;
    for response in [
        (Some(0), json!({ "id": Hash::ZERO, "status": "refunded" })),
        (Some(0), json!({ "id": Hash::ZERO, "status": "reverted" })),
        (Some(0), json!({ "id": hash, "status": "executed" })),
        (Some(0), json!({ "id": Hash::ZERO, "status": "executed", "delivered": { "blockNumber": 2 } })),
        (None, json!({ "hash": hash, "status": "reverted", "blockNumber": 1 })),
        (None, json!({ "hash": hash, "status": "executed", "blockNumber": 2 })),
    ] {
        assert_eq!(apply_poll_responses(std::slice::from_ref(&response)).1.count(), 1, "{response:?}");
    }
}

#[test]
fn a_return_whose_delivery_no_subscription_has_reported_contradicts_only_other_outcomes() {
    for (status, expected_count) in [("reverted", 0), ("expired", 1), ("executed", 1)] {
        let mut entry = resolve_operation(create_payment(0), 1, &[DeliveryOutcome::Reverted]);
        entry.messages[0].delivery = None;
        let response = json!({ "id": Hash::ZERO, "status": status, "delivered": { "blockNumber": 2 } });
        let (entry, violations) = apply_poll_responses_to(entry, &[(Some(0), response)]);
        assert_eq!(violations.count(), expected_count, "{status}");
        assert_eq!(entry.get_resolution_time_us(), None);
    }
}

/// Serves the node status, and `get_name`, which returns `name` only while `is_ready` is set.
async fn start_endpoint(name: &'static str, is_ready: Arc<AtomicBool>) -> (String, ServerHandle) {
    let mut module = RpcModule::from_arc(is_ready);
    module
        .register_method("get_name", move |_, is_ready, _| {
            let refusal = ErrorObjectOwned::owned(ErrorCode::NotReady as i32, "not ready", None::<()>);
            is_ready.load(Ordering::Relaxed).then_some(name).ok_or(refusal)
        })
        .unwrap();
    module
        .register_method("interlane_getNodeStatus", |_, is_ready, _| {
            Some(NodeStatus {
                network_id: Hash::ZERO.into(),
                chain_id: ChainId(1),
                is_ready: is_ready.load(Ordering::Relaxed),
                not_ready_reason: None,
                earliest_block: 0,
                finalized_block: 0,
                pending_block: 0,
                oldest_pending_timestamp_ms: None,
                has_pooled_transactions: false,
                transaction_count: 0,
                base: Default::default(),
            })
        })
        .unwrap();
    let server = Server::builder().build("127.0.0.1:0").await.unwrap();
    (format!("http://{}", server.local_addr().unwrap()), server.start(module))
}

#[tokio::test]
async fn requests_return_to_the_first_endpoint_once_it_is_ready() {
    let is_operator_ready = Arc::new(AtomicBool::new(false));
    let (operator_url, _operator) = start_endpoint("operator", is_operator_ready.clone()).await;
    let (verifier_url, _verifier) = start_endpoint("verifier", Arc::new(AtomicBool::new(true))).await;
    let endpoints = ChainEndpoints::new(ChainIndex(1), ChainId(1), &[operator_url, verifier_url]);
    let get_name = async || {
        let name = endpoints.call(|client| async move { client.request::<String, _>("get_name", [(); 0]).await });
        name.await.unwrap()
    };
    assert_eq!(get_name().await, "verifier");

    endpoints.prefer_first_ready().await;
    is_operator_ready.store(true, Ordering::Relaxed);
    assert_eq!(get_name().await, "verifier");

    endpoints.prefer_first_ready().await;
    assert_eq!(get_name().await, "operator");
}

#[test]
fn streams_share_no_source_address() {
    let addresses =
        StreamAddresses::new(&load_workload("sustained-overload", &["streams.surge.address_count=3"]).unwrap(), 0);
    let [background, surge] = [0, 1].map(|stream_index| {
        let create_operation = |sender_index| Operation { stream_index, sender_index, ..create_payment(0).operation };
        BTreeSet::from_iter((0..100).map(|sender_index| addresses.get_address(&create_operation(sender_index))))
    });
    assert_eq!((background.len(), surge.len()), (1, 3));
    assert!(background.is_disjoint(&surge));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn endpoint_sees_the_source_address() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, source_address) = (format!("http://{}/1", listener.local_addr().unwrap()), Ipv4Addr::new(127, 1, 2, 3));
    let endpoints = ChainEndpoints::new(ChainIndex(1), ChainId(1), &[url]).clone_disconnected(source_address);
    let accept_peer = async { listener.accept().await.unwrap().1 };
    let (peer, _) = tokio::join!(accept_peer, endpoints.call(|_| async { Ok(()) }));
    assert_eq!(peer.ip(), source_address);
}

/// Sends two operations as a list to an endpoint that gives `response`, and returns the resulting event.
async fn send_list(response: Result<serde_json::Value, ErrorObjectOwned>) -> Event {
    let mut module = RpcModule::new(response);
    module
        .register_method("interlane_sendRawTransactions", |parameters, response, _| {
            assert_eq!(parameters.one::<Vec<String>>().unwrap(), ["0x00", "0x01"]);
            response.clone()
        })
        .unwrap();
    let server = Server::builder().build("127.0.0.1:0").await.unwrap();
    let (url, _server) = (format!("http://{}", server.local_addr().unwrap()), server.start(module));
    let mut batch = RequestBatch::default();
    for operation_index in 0..2 {
        batch.push_request(Request::Operation { operation_index, transaction: [operation_index as u8].into() });
    }
    let endpoints = Arc::new(ChainEndpoints::new(ChainIndex(1), ChainId(1), &[url]));
    let (sender, mut events) = tokio::sync::mpsc::channel(1);
    submit_batches(endpoints, SendMethod::Interlane, futures::stream::iter([batch]), RunClock::new(0), sender).await;
    events.recv().await.unwrap()
}

#[tokio::test]
async fn each_result_of_a_transaction_list_belongs_to_its_operation() {
    let create_error = |code| Err(ErrorObjectOwned::owned(code, "refused", None::<()>));
    for (response, expected_admissions, expected_codes) in [
        (Ok(json!([{ "code": 4, "message": "queued" }, Hash::ZERO])), vec![(1, Hash::ZERO)], vec![4]),
        (create_error(-32005), vec![], vec![-32005, -32005]),
    ] {
        let Event::Replies { replies, .. } = send_list(response).await else { panic!("expected replies") };
        assert_eq!(replies.admissions, expected_admissions);
        assert_eq!(Vec::from_iter(replies.refusals.iter().map(|(_, error)| error.code())), expected_codes);
    }
    assert!(matches!(send_list(Ok(json!([Hash::ZERO]))).await, Event::Unanswered { request_count: 2 }));
    assert!(matches!(send_list(create_error(-32601)).await, Event::Failure(_)));
}
