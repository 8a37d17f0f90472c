//! The wallets against a server that replays `viem-recording.json`, which `sdk/typescript` records and keeps current.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use interlane_primitives::{Address, ChainId, ChainIndex};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use super::http::MIN_IDLE_DURATION;
use super::nonce_manager::NonceRequest;
use super::protocol::{Origin, Payment, Setup};
use super::session::{Environment, Session};
use crate::load::polling::PolledStatus;
use crate::load::zone::Route;

/// What the server still expects, and what it has seen.
#[derive(Default)]
struct Replay {
    exchanges: Vec<Value>,
    header_names: Vec<String>,
    peers: BTreeSet<SocketAddr>,
}

/// viem writes addresses with their checksum.
fn describe_call(rollup: &Value, call: &Value) -> Value {
    let parameters = call["params"].to_string().to_lowercase();
    json!([rollup, call["method"], serde_json::from_str::<Value>(&parameters).unwrap()])
}

async fn serve_connection(stream: TcpStream, replay: Arc<Mutex<Replay>>) {
    replay.lock().peers.insert(stream.peer_addr().unwrap());
    let mut stream = BufReader::new(stream);
    loop {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            if stream.read_line(&mut head).await.unwrap_or(0) == 0 {
                return;
            }
        }
        let headers = Vec::from_iter(head.lines().filter_map(|line| line.split_once(": ")));
        let mut body = vec![0; headers.last().unwrap().1.parse().unwrap()];
        stream.read_exact(&mut body).await.unwrap();
        let rollup: u64 = head.split([' ', '/']).nth(2).unwrap().parse().unwrap();
        let actual = describe_call(&json!(rollup), &serde_json::from_slice(&body).unwrap());
        let response = {
            let mut replay = replay.lock();
            replay.header_names = headers.iter().map(|(name, _)| name.to_string()).collect();
            // Only these three are concurrent, so any other call must be the next one.
            let concurrent = ["eth_getTransactionCount", "eth_getBlockByNumber", "eth_maxPriorityFeePerGas"];
            let is_concurrent = |exchange: &&Value| concurrent.contains(&exchange["method"].as_str().unwrap());
            let candidate_count = replay.exchanges.iter().take_while(is_concurrent).count().max(1);
            let mut candidates = replay.exchanges.iter().take(candidate_count);
            let index = candidates.position(|exchange| describe_call(&exchange["rollup"], exchange) == actual);
            let index = index.unwrap_or_else(|| panic!("actual {actual}, expected {:?}", replay.exchanges.first()));
            replay.exchanges.remove(index)["response"].to_string()
        };
        let response = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{response}", response.len());
        stream.write_all(response.as_bytes()).await.unwrap();
    }
}

/// Runs `client` against a server that expects exactly `exchanges`.
async fn replay_exchanges(
    exchanges: &[Value],
    target_connection_count: usize,
    client: impl AsyncFnOnce(&Environment),
) -> Replay {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let chains = (0..2)
        .map(|rollup| (ChainId(42001 + rollup), vec![Route::for_direct_url(&format!("http://{address}/{rollup}"))]))
        .collect();
    let environment = Environment::new(&Setup { origin_unix_ms: 0, chains, target_connection_count }).unwrap();
    let replay = Arc::new(Mutex::new(Replay { exchanges: exchanges.to_vec(), ..Replay::default() }));
    let mut connections = tokio::task::JoinSet::new();
    let mut client = std::pin::pin!(client(&environment));
    loop {
        tokio::select! {
            () = &mut client => break,
            accepted = listener.accept() => drop(connections.spawn(serve_connection(accepted.unwrap().0, replay.clone()))),
            Some(result) = connections.join_next() => result.unwrap(),
        }
    }
    let replay = std::mem::take(&mut *replay.lock());
    assert_eq!(replay.exchanges, [] as [Value; 0]);
    replay
}

fn open_session(environment: &Environment, wallet: Address) -> Session<'_> {
    Session { environment, origin: Origin { wallet, chain: ChainIndex(0), endpoint_offset: 0 } }
}

#[tokio::test]
async fn a_wallet_makes_the_requests_of_viem() {
    let recording: Value = serde_json::from_str(include_str!("viem-recording.json")).unwrap();
    let wallet = serde_json::from_value(recording["sender"].clone()).unwrap();
    for (name, exchanges) in recording["payments"].as_object().unwrap() {
        let exchanges = exchanges.as_array().unwrap();
        let submission = exchanges.iter().find(|exchange| exchange["method"] == "eth_sendRawTransaction").unwrap();
        let payment = Payment {
            operation_index: 0,
            transaction: serde_json::from_value(submission["params"][0].clone()).unwrap(),
            destinations: Vec::from_iter((name == "crossRollup").then_some(ChainIndex(1))),
            has_gas_limit: name == "intendedRevert",
            deadline_us: None,
        };
        let pay = async |environment: &Environment| {
            let nonce_request = name.starts_with("nonceManager").then(NonceRequest::default);
            assert!(open_session(environment, wallet).prepare_payment(&payment, nonce_request).await);
            assert!(open_session(environment, wallet).send_payment(&payment).await);
            open_session(environment, wallet).follow_payment(&payment).await;
            let statuses = environment.take_report().responses.into_iter().map(|(_, response, _)| response.status);
            let expected = if payment.has_gas_limit { PolledStatus::Reverted } else { PolledStatus::Executed };
            assert_eq!(Vec::from_iter(statuses), vec![expected; 1 + payment.destinations.len()], "{name}");
        };
        assert_eq!(json!(replay_exchanges(exchanges, 16, pay).await.header_names), recording["headerNames"]);
    }
}

#[tokio::test]
async fn concurrent_payments_share_one_request_for_the_nonce() {
    let recording: Value = serde_json::from_str(include_str!("viem-recording.json")).unwrap();
    let wallet = serde_json::from_value(recording["sender"].clone()).unwrap();
    let [nonce, fill, submission] = [0, 1, 2].map(|index| recording["payments"]["nonceManager"][index].clone());
    let (operation_index, destinations, has_gas_limit, deadline_us) = Default::default();
    let transaction = serde_json::from_value(submission["params"][0].clone()).unwrap();
    let payment = Payment { operation_index, transaction, destinations, has_gas_limit, deadline_us };
    let prepare_payments = async |environment: &Environment| {
        let request = NonceRequest::default();
        let prepare_payment = || open_session(environment, wallet).prepare_payment(&payment, Some(request.clone()));
        assert_eq!(tokio::join!(prepare_payment(), prepare_payment()), (true, true));
    };
    replay_exchanges(&[nonce, fill.clone(), fill], 16, prepare_payments).await;
}

#[tokio::test]
async fn each_wallet_has_its_own_address_and_one_connection_for_each_open_request() {
    let exchange = json!({ "rollup": 0, "method": "eth_blockNumber", "response": { "result": "0x1" } });
    let send_requests = async |environment: &Environment| {
        let call = |byte| open_session(environment, Address::repeat_byte(byte)).call::<Value>("eth_blockNumber", "");
        for wallets in [&[1, 1, 1][..], &[1, 1], &[2], &[3], &[2]] {
            futures::future::try_join_all(wallets.iter().map(|&byte| call(byte))).await.unwrap();
            tokio::time::sleep(MIN_IDLE_DURATION).await;
        }
        // The last new connection has displaced an idle one of the first wallet.
        assert_eq!(environment.take_report().connection_count, 4);
    };
    let peers = replay_exchanges(&vec![exchange; 8], 4, send_requests).await.peers;
    let address_count = BTreeSet::from_iter(peers.iter().map(SocketAddr::ip)).len();
    assert_eq!((peers.len(), address_count), (5, if cfg!(target_os = "linux") { 3 } else { 1 }));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_busy_wallet_uses_a_second_address() {
    let exchange = json!({ "rollup": 0, "method": "eth_blockNumber", "response": { "result": "0x1" } });
    let send_requests = async |environment: &Environment| {
        let call = |_| open_session(environment, Address::ZERO).call::<Value>("eth_blockNumber", "");
        for _ in 0..2 {
            // Otherwise the task yields before all requests are open, and a later one reuses a connection.
            tokio::task::unconstrained(futures::future::try_join_all((0..300).map(call))).await.unwrap();
        }
    };
    let peers = replay_exchanges(&vec![exchange; 600], 300, send_requests).await.peers;
    assert_eq!((peers.len(), BTreeSet::from_iter(peers.iter().map(SocketAddr::ip)).len()), (300, 2));
}
