//! The client against an RPC node that lies, also with real proofs of other facts.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use interlane_client::{Client, ClientError, ClientOptions, NetworkFile, SendRequest, Status, Wallet};
use interlane_primitives::{Address, AssetIndex};
use jsonrpsee::RpcModule;
use jsonrpsee::core::client::ClientT;
use jsonrpsee::http_client::HttpClient;
use jsonrpsee::server::{Server, ServerHandle};
use jsonrpsee::types::ErrorObjectOwned;
use serde_json::{Value, json};

use crate::support::TestDevnet;

const RECIPIENT: Address = Address::repeat_byte(0xb0);
pub const BALANCE: &str = "interlane_getBalanceProof";
pub const BALANCES: &str = "interlane_getBalancesProof";
pub const RECEIPT: &str = "interlane_getTransactionProof";
pub const STATUS: &str = "interlane_getMessageStatus";
pub const DELIVERY: &str = "interlane_getDeliveryProof";
const OUTCOME: &str = "interlane_getOutcomeProof";
const CHANNEL: &str = "interlane_getChannelProof";
const HELD_OUTCOME: &str = "interlane_waitForOutcome";
pub const SUBMIT: &str = "interlane_sendRawTransactions";

type Responses = Vec<(&'static str, Value)>;

/// A proxy of one honest endpoint, which gives fixed answers to some methods. `{"errorCode": N}` stands for an error.
/// That of [`SUBMIT`] is the result of its one transaction. With `minCount`, it applies only if the last parameter is at least that.
pub struct LyingNode {
    network: NetworkFile,
    rollup_index: usize,
    pub url: String,
    upstream: HttpClient,
    responses: Arc<Mutex<Responses>>,
    pub called_methods: Arc<Mutex<Vec<&'static str>>>,
    _server: ServerHandle,
}

impl LyingNode {
    pub async fn start(network: &NetworkFile, rollup_index: usize) -> Self {
        Self::start_with_delay(network, rollup_index, Duration::ZERO).await
    }

    pub async fn start_with_delay(network: &NetworkFile, rollup_index: usize, delay: Duration) -> Self {
        let upstream = HttpClient::builder().build(&network.rollups[rollup_index].rpc_urls[0]).unwrap();
        let responses = Arc::<Mutex<Responses>>::default();
        let called_methods = Arc::<Mutex<Vec<&str>>>::default();
        let mut module = RpcModule::new((upstream.clone(), responses.clone(), called_methods.clone()));
        for method in [
            BALANCE,
            BALANCES,
            RECEIPT,
            STATUS,
            DELIVERY,
            OUTCOME,
            CHANNEL,
            HELD_OUTCOME,
            SUBMIT,
            "eth_getTransactionCount",
            "eth_estimateGas",
            "eth_gasPrice",
            "eth_getBlockByNumber",
            "eth_getTransactionByHash",
            "eth_getTransactionReceipt",
            "interlane_forceDelivery",
            "interlane_getChannels",
            "interlane_getMessagesByTransaction",
            "interlane_getMessagesByWallet",
            "interlane_getNodeStatus",
            "interlane_getRegistryProof",
            "interlane_getSupply",
            "interlane_getTransactionStatus",
            "interlane_submitDelivery",
        ] {
            let registration = module.register_async_method(method, move |parameters, context, _| async move {
                if !delay.is_zero() {
                    tokio::time::sleep(delay).await;
                }
                let last_parameter =
                    parameters.parse::<Vec<Value>>().ok().and_then(|mut values| values.pop()?.as_u64());
                let is_match = |(name, response): &&(&str, Value)| {
                    *name == method && response["minCount"].as_u64() <= last_parameter
                };
                let fixed = context.1.lock().unwrap().iter().find(is_match).cloned();
                context.2.lock().unwrap().push(method);
                match fixed {
                    Some((_, response)) => match response["errorCode"].as_i64() {
                        Some(code) => {
                            Err(ErrorObjectOwned::owned(code as i32, format!("mock error {code}"), None::<()>))
                        }
                        None if method == SUBMIT => Ok(json!([response])),
                        None => Ok(response),
                    },
                    None => Ok(context
                        .0
                        .request(method, parameters.parse::<Option<Vec<Value>>>().unwrap().unwrap_or_default())
                        .await
                        .unwrap_or_default()),
                }
            });
            registration.unwrap();
        }
        let server = Server::builder().build("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", server.local_addr().unwrap());
        Self {
            network: network.clone(),
            rollup_index,
            url,
            upstream,
            responses,
            called_methods,
            _server: server.start(module),
        }
    }

    /// Returns the honest answer, once the node has one.
    pub async fn fetch_response(&self, method: &str, parameters: Value) -> Value {
        for _ in 0..600 {
            if let Ok(Some(response)) = self.upstream.request(method, parameters.as_array().unwrap().clone()).await {
                return response;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        panic!("no answer to {method} with {parameters}");
    }

    /// Starts giving `responses`. Returns a client that knows only this node, and one that also knows the honest ones.
    pub fn set_responses(&self, responses: Responses) -> [Client; 2] {
        *self.responses.lock().unwrap() = responses;
        [1, usize::MAX].map(|endpoint_count| {
            let mut network = self.network.clone();
            network.rollups[self.rollup_index].rpc_urls.insert(0, self.url.clone());
            network.rollups[self.rollup_index].rpc_urls.truncate(endpoint_count);
            Client::new(network).unwrap()
        })
    }
}

#[track_caller]
fn expect_invalid<T: std::fmt::Debug>(result: Result<T, ClientError>) {
    assert!(matches!(result, Err(ClientError::InvalidResponse(_))), "{result:?}");
}

#[tokio::test]
async fn client_detects_each_lie_and_fails_over() {
    let devnet = TestDevnet::start().await;
    let network = &devnet.devnet.network_file;
    let (source, destination) = (network.rollups[0].chain_id, network.rollups[1].chain_id);
    let (source_node, destination_node) = (LyingNode::start(network, 0).await, LyingNode::start(network, 1).await);
    let (wallet, native) = (Wallet::from_private_key(network.accounts[0].private_key).unwrap(), Address::ZERO);
    let stale_balance = destination_node.fetch_response(BALANCE, json!([RECIPIENT, native])).await;

    // The node accepts a transaction and drops it.
    let [_, client] = source_node.set_responses(vec![(SUBMIT, json!(interlane_primitives::Hash::ZERO))]);
    let payment = SendRequest { source, destination, recipient: RECIPIENT, amount: 5, ..SendRequest::default() };
    let paid = client.wait_for_outcome(source, client.send_message(&wallet, &payment).await.unwrap()).await.unwrap();
    let earlier_outcome = destination_node.fetch_response(OUTCOME, json!([source, 0])).await;
    let earlier_channel = source_node.fetch_response(CHANNEL, json!([destination])).await;
    let call = SendRequest { payload: [1].into(), allows_failure: true, ..payment };
    let failed = client.wait_for_outcome(source, client.send_message(&wallet, &call).await.unwrap()).await.unwrap();
    assert_eq!((paid.status, failed.status), (Status::Executed, Status::Returned));

    // Another wallet's balance, and the wallet's balance on another chain.
    for (node, holder) in [(&destination_node, wallet.address()), (&source_node, RECIPIENT)] {
        let [alone, client] = destination_node
            .set_responses(vec![(BALANCE, node.fetch_response(BALANCE, json!([holder, native])).await)]);
        expect_invalid(alone.get_balance(destination, native, RECIPIENT).await);
        assert_eq!(client.get_balance(destination, native, RECIPIENT).await.unwrap(), 5);
    }

    // Fewer balances than requested, and the balances in another order.
    let token = network.assets[1].address;
    let assets = [(AssetIndex(0), native), (AssetIndex(1), token)];
    for proved_assets in [vec![native], vec![token, native]] {
        let proof = destination_node.fetch_response(BALANCES, json!([RECIPIENT, proved_assets])).await;
        let [alone, client] = destination_node.set_responses(vec![(BALANCES, proof)]);
        expect_invalid(alone.get_balances(destination, &assets, RECIPIENT).await);
        assert_eq!(client.get_balances(destination, &assets, RECIPIENT).await.unwrap(), [5, 0]);
    }

    // A balance from before an outcome that the client has seen.
    let [_, client] = destination_node.set_responses(vec![(BALANCE, stale_balance)]);
    client.get_message(source, paid.id).await.unwrap();
    assert_eq!(client.get_balance(destination, native, RECIPIENT).await.unwrap(), 5);

    // Any changed byte of a proof.
    let proof = destination_node.fetch_response(BALANCE, json!([RECIPIENT, native])).await;
    let proof = alloy_primitives::hex::decode(proof.as_str().unwrap()).unwrap();
    for index in (0..proof.len()).step_by(7) {
        let mut altered = proof.clone();
        altered[index] ^= 1;
        let [alone, _] = destination_node.set_responses(vec![(BALANCE, json!(alloy_primitives::Bytes::from(altered)))]);
        expect_invalid(alone.get_balance(destination, native, RECIPIENT).await);
    }

    // The reverted message is said to have executed, with the proof of the message before it.
    let false_status = json!(interlane_client::MessageStatus { status: Status::Executed, ..failed.clone() });
    let [alone, client] =
        destination_node.set_responses(vec![(STATUS, false_status.clone()), (OUTCOME, earlier_outcome.clone())]);
    expect_invalid(alone.get_message(source, failed.id).await);
    assert_eq!(client.wait_for_outcome(source, failed.id).await.unwrap(), failed);

    // A return is said to be paid, with counters from before that.
    let [alone, client] = source_node.set_responses(vec![(STATUS, json!(failed)), (CHANNEL, earlier_channel.clone())]);
    assert_eq!(alone.get_message(source, failed.id).await.unwrap().unwrap().status, Status::Reverted);
    assert_eq!(client.wait_for_outcome(source, failed.id).await.unwrap().status, Status::Returned);

    // One endpoint of the source suffices for an outcome, and it cannot prove a false one.
    let fetch_held_outcome = async |message: &interlane_client::MessageStatus| {
        let hash = message.queued.as_ref().unwrap().transaction_hash;
        source_node.fetch_response(HELD_OUTCOME, json!([hash, { "includeProofs": true }])).await
    };
    let (paid_response, failed_response) = (fetch_held_outcome(&paid).await, fetch_held_outcome(&failed).await);
    let mut source_only = network.clone();
    source_only.rollups[0].rpc_urls = vec![source_node.url.clone()];
    source_only.rollups[1].rpc_urls.clear();
    let options = ClientOptions { timeout: Duration::from_secs(1), ..ClientOptions::new(&network.genesis.parameters) };
    let alone = Client::with_options(source_only, options).unwrap();
    for (pointer, value, expected_alone) in [
        ("/isFinal", json!(true), Some(Status::Returned)),
        ("/messages/0/status", json!("executed"), None),
        ("/proofs", Value::Null, None),
        ("/proofs", paid_response["proofs"].clone(), None),
        ("/proofs/messages/0/outcome", earlier_outcome, None),
        ("/proofs/messages/0/return", earlier_channel, None),
    ] {
        let mut response = failed_response.clone();
        *response.pointer_mut(pointer).unwrap() = value;
        let [_, client] = source_node.set_responses(vec![(HELD_OUTCOME, response)]);
        let status = alone.wait_for_outcome(source, failed.id).await.ok().map(|message| message.status);
        assert_eq!(status, expected_alone, "{pointer}");
        assert_eq!(client.wait_for_outcome(source, failed.id).await.unwrap(), failed, "{pointer}");
    }

    // An invented message and transaction, with the proofs of real ones.
    let invented = interlane_primitives::Hash::repeat_byte(1);
    let receipt = source_node.fetch_response(RECEIPT, json!([paid.queued.as_ref().unwrap().transaction_hash])).await;
    let [alone, client] = source_node.set_responses(vec![(STATUS, json!(paid)), (RECEIPT, receipt)]);
    expect_invalid(alone.get_message(source, invented).await);
    expect_invalid(alone.get_receipt(source, invented).await);
    assert_eq!(client.get_message(source, invented).await.unwrap(), None);
    let options = ClientOptions { trusts_nodes: true, ..ClientOptions::new(&network.genesis.parameters) };
    let trusting = Client::with_options(alone.network().clone(), options).unwrap();
    assert_eq!(trusting.get_message(source, invented).await.unwrap().unwrap().status, Status::Executed);

    // The node hides a receipt while the other endpoint fails. A claim that the nonce was taken would cause a resend.
    let [_, client] = source_node.set_responses(vec![(RECEIPT, Value::Null), (SUBMIT, json!(invented))]);
    let transaction = client.sign_transaction(&wallet, client.build_send(&call)).await.unwrap();
    client.execute_transaction(&transaction).await.unwrap();
    let mut degraded = network.clone();
    degraded.rollups[0].rpc_urls = vec![source_node.url.clone(), format!("{}0", network.rollups[0].rpc_urls[0])];
    let options = ClientOptions { timeout: Duration::from_secs(5), ..ClientOptions::new(&network.genesis.parameters) };
    let result = Client::with_options(degraded, options).unwrap().execute_transaction(&transaction).await;
    assert!(matches!(result, Err(ClientError::Timeout { .. })), "{result:?}");

    // The node denies knowing a message.
    let [_, client] = source_node.set_responses(vec![(STATUS, Value::Null)]);
    let task = tokio::spawn(async move { client.relay_message(source, paid.id).await });
    assert_eq!(task.await.unwrap().unwrap().status, Status::Executed);
}
