//! Concurrent use of one wallet.

use std::collections::BTreeSet;

use alloy_consensus::TxEnvelope;
use alloy_eips::Decodable2718;
use interlane_client::{
    Client, ClientError, Deadline, Route, SendRequest, SignedTransaction, TransactionRequest, Wallet,
};
use interlane_execution::UnsignedTransaction;
use interlane_primitives::Hash;
use interlane_rpc_types::Role;
use serde_json::{Value, json};

use crate::lying_node::{LyingNode, SUBMIT};
use crate::missing_history::call_method;
use crate::support::TestDevnet;

const LOOKUP: &str = "eth_getTransactionByHash";

#[tokio::test]
async fn concurrent_sends_are_distinct_and_a_taken_nonce_is_reported() {
    let devnet = TestDevnet::start().await;
    let network = &devnet.devnet.network_file;
    let [client, other_client] = [(); 2].map(|()| Client::new(network.clone()).unwrap());
    let wallet = Wallet::from_private_key(network.accounts[0].private_key).unwrap();
    let (source, destination) = (network.rollups[0].chain_id, network.rollups[1].chain_id);
    let request = SendRequest {
        source,
        destination,
        recipient: wallet.address(),
        deadline: Deadline::Never,
        ..SendRequest::default()
    };
    let conflicting = client.build_send(&SendRequest { amount: 1, ..request.clone() });
    let conflicting = other_client.sign_transaction(&wallet, conflicting).await.unwrap();

    let ids = futures::future::try_join_all((0..8).map(|_| client.send_message(&wallet, &request))).await.unwrap();
    assert_eq!(BTreeSet::from_iter(ids).len(), 8);
    let result = other_client.execute_transaction(&conflicting).await;
    assert!(matches!(result, Err(ClientError::NonceTaken { nonce: 0, .. })), "{result:?}");
}

#[tokio::test]
async fn more_balances_are_read_than_one_proof_holds() {
    let devnet = TestDevnet::start().await;
    let network = &devnet.devnet.network_file;
    let (client, assets) = (Client::new(network.clone()).unwrap(), vec![Default::default(); 1025]);
    let balances = client.get_balances(network.base.chain_id, &assets, network.accounts[0].address).await.unwrap();
    assert_eq!(balances.iter().filter(|&&balance| balance > 0).count(), assets.len());
}

#[tokio::test]
async fn one_url_proves_a_replacement_among_many_blocks() {
    let devnet = TestDevnet::start().await;
    let mut network = devnet.devnet.network_file.clone();
    network.rollups[0].rpc_urls.truncate(1);
    let [client, other_client] = [(); 2].map(|()| Client::new(network.clone()).unwrap());
    let get_wallet = |index: usize| Wallet::from_private_key(network.accounts[index].private_key).unwrap();
    let (wallet, filler, chain) = (get_wallet(0), get_wallet(1), network.rollups[0].chain_id);
    let transfer = TransactionRequest { chain, to: Some(filler.address()), value: 1, ..TransactionRequest::default() };
    let full_client = Client::new(devnet.devnet.network_file.clone()).unwrap();
    // The first search reads 128 blocks from each end.
    let add_blocks = async || {
        let send_transfer = || full_client.send_transaction(&filler, &transfer, Route::Sequencer, |_| {});
        let first_number = send_transfer().await.unwrap().block_number;
        while send_transfer().await.unwrap().block_number < first_number + 130 {
            for _ in 0..30 {
                let transaction = full_client.sign_transaction(&filler, transfer.clone()).await.unwrap();
                full_client.submit_transaction(&transaction).await.unwrap();
                tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            }
        }
    };
    let loser = client.sign_transaction(&wallet, transfer.clone()).await.unwrap();
    add_blocks().await;
    other_client.send_transaction(&wallet, &transfer, Route::Sequencer, |_| {}).await.unwrap();
    add_blocks().await;
    let result = client.execute_transaction(&loser).await;
    assert!(matches!(result, Err(ClientError::NonceTaken { nonce: 0, .. })), "{result:?}");
}

#[tokio::test]
async fn a_submitted_transaction_keeps_its_nonce_while_ordering_stalls() {
    let mut devnet = TestDevnet::start().await;
    let network = devnet.devnet.network_file.clone();
    let client = Client::new(network.clone()).unwrap();
    let (wallet, rollup) = (Wallet::from_private_key(network.accounts[0].private_key).unwrap(), &network.rollups[0]);
    let to = Some(network.accounts[1].address);
    let transfer = TransactionRequest { chain: rollup.chain_id, to, value: 1, ..TransactionRequest::default() };
    let first = client.sign_transaction(&wallet, transfer.clone()).await.unwrap();
    // Only the operator receives the first transfer.
    devnet.kill_role(Role::Sequencer).await;
    devnet.kill_role(Role::Verifier).await;
    client.submit_transaction(&first).await.unwrap();
    devnet.start_role(Role::Verifier);
    for url in &rollup.rpc_urls {
        call_method(url, "eth_getTransactionCount", json!([wallet.address(), "pending"])).await.unwrap();
    }
    // The reservation of its nonce ends after 1.5 s.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    let second = client.sign_transaction(&wallet, transfer).await.unwrap();
    assert_eq!(second.nonce, first.nonce + 1);
}

#[tokio::test]
async fn a_dropped_transaction_leaves_no_nonce_gap_whatever_one_endpoint_claims() {
    let devnet = TestDevnet::start().await;
    let mut network = devnet.devnet.network_file.clone();
    let nodes = [LyingNode::start(&network, 0).await, LyingNode::start(&network, 0).await];
    network.rollups[0].rpc_urls = nodes.iter().map(|node| node.url.clone()).collect();
    let (client, chain) = (Client::new(network.clone()).unwrap(), network.rollups[0].chain_id);
    let transfer =
        TransactionRequest { chain, to: Some(network.accounts[0].address), value: 1, ..TransactionRequest::default() };
    let drop_submissions = (SUBMIT, json!(Hash::ZERO));
    let refuse_submissions = vec![(SUBMIT, json!({ "errorCode": -32000 }))];
    // Whether the first endpoint claims to hold the transaction, the second one's answers, and the highest valid next nonce.
    let cases = [(false, vec![], 0), (true, refuse_submissions, 0), (true, vec![], 1)];
    for (account, (is_claimed, second_responses, max_nonce)) in network.accounts[1..].iter().zip(cases) {
        let wallet = Wallet::from_private_key(account.private_key).unwrap();
        nodes.iter().for_each(|node| drop(node.set_responses(vec![drop_submissions.clone()])));
        let dropped = client.sign_transaction(&wallet, transfer.clone()).await.unwrap();
        client.submit_transaction(&dropped).await.unwrap();
        if is_claimed {
            let mut body = json!(TxEnvelope::decode_2718_exact(&dropped.raw).unwrap());
            body["from"] = json!(wallet.address());
            nodes[0].set_responses(vec![drop_submissions.clone(), (LOOKUP, body)]);
        }
        nodes[1].set_responses(second_responses);
        // The reservation of its nonce ends after 1.5 s.
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        let check_nonce = |next: &SignedTransaction| {
            assert!(next.nonce <= max_nonce, "nonce {} with is_claimed = {is_claimed}", next.nonce);
            nodes[1].set_responses(Vec::new());
        };
        assert!(client.send_transaction(&wallet, &transfer, Route::Sequencer, check_nonce).await.unwrap().is_success);
    }
}

/// Submits `count` transfers to two endpoints while ordering stalls. The last `faulty_count` then give
/// `lookup_response` and `submit_response`. Returns the next nonce, and the first endpoint's called methods.
async fn sign_after_stalled_transfers(
    count: u64,
    has_refused_rival: bool,
    faulty_count: usize,
    lookup_response: Value,
    submit_response: Value,
) -> (u64, Vec<&'static str>) {
    let mut devnet = TestDevnet::start().await;
    let mut network = devnet.devnet.network_file.clone();
    let nodes = [LyingNode::start(&network, 0).await, LyingNode::start(&network, 0).await];
    network.rollups[0].rpc_urls = nodes.iter().map(|node| node.url.clone()).collect();
    let (client, chain) = (Client::new(network.clone()).unwrap(), network.rollups[0].chain_id);
    let wallet = Wallet::from_private_key(network.accounts[0].private_key).unwrap();
    let transfer = TransactionRequest { chain, to: Some(wallet.address()), ..TransactionRequest::default() };
    devnet.kill_role(Role::Sequencer).await;
    nodes.iter().for_each(|node| drop(node.set_responses(vec![(SUBMIT, json!(Hash::ZERO))])));
    for nonce in 0..count {
        let (fee_cap, to) = (client.fetch_fee_cap(chain).await.unwrap(), transfer.to);
        let unsigned = UnsignedTransaction { chain, nonce, gas_limit: 21_000, fee_cap, to, ..Default::default() };
        let transaction = SignedTransaction::decode(chain, wallet.sign_transaction(unsigned.clone()).into()).unwrap();
        nodes[0].fetch_response(SUBMIT, json!([[transaction.raw]])).await;
        client.submit_transaction(&transaction).await.unwrap();
        if has_refused_rival {
            let rival = wallet.sign_transaction(UnsignedTransaction { gas_limit: 21_001, ..unsigned });
            nodes.iter().for_each(|node| drop(node.set_responses(vec![(SUBMIT, json!({ "errorCode": -32000 }))])));
            client.submit_transaction(&SignedTransaction::decode(chain, rival.into()).unwrap()).await.unwrap_err();
        }
        nodes.iter().for_each(|node| drop(node.set_responses(vec![(SUBMIT, json!(Hash::ZERO))])));
    }
    let responses =
        vec![("eth_getTransactionCount", json!("0x0")), (LOOKUP, lookup_response), (SUBMIT, submit_response)];
    nodes.iter().rev().take(faulty_count).for_each(|node| drop(node.set_responses(responses.clone())));
    let nonce = client.sign_transaction(&wallet, transfer).await.unwrap().nonce;
    (nonce, nodes[0].called_methods.lock().unwrap().clone())
}

#[tokio::test]
async fn stalled_transactions_are_looked_up_concurrently() {
    let (nonce, methods) = sign_after_stalled_transfers(31, false, 1, json!(null), json!(Hash::ZERO)).await;
    assert_eq!(nonce, 31);
    assert!(methods.windows(2).any(|pair| pair == [LOOKUP; 2]), "{methods:?}");
}

#[tokio::test]
async fn a_stalled_transaction_keeps_its_nonce_if_one_of_its_two_endpoints_becomes_unavailable() {
    let unavailable = json!({ "errorCode": -32005 });
    assert_eq!(sign_after_stalled_transfers(1, false, 1, unavailable.clone(), unavailable).await.0, 1);
}

#[tokio::test]
async fn a_stalled_transaction_keeps_its_nonce_after_a_refused_rival() {
    assert_eq!(sign_after_stalled_transfers(1, true, 1, json!(null), json!(Hash::ZERO)).await.0, 1);
}

#[tokio::test]
#[should_panic(expected = "STUCK-80")]
async fn a_stalled_transaction_keeps_its_nonce_while_none_of_its_endpoints_answers_a_lookup() {
    let unavailable = json!({ "errorCode": -32005 });
    assert_eq!(sign_after_stalled_transfers(1, false, 2, unavailable.clone(), unavailable).await.0, 1, "STUCK-80");
}
