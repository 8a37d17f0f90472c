//! `interlane replica`.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_client::{Client, SendRequest, Status};
use interlane_launcher::monitoring::fetch_readiness;
use interlane_launcher::{NodeConfig, files, keys};
use interlane_network::Network;
use interlane_primitives::{Address, Batch, ChainId, Hash, NodeId, Parameters, QueueKind};
use interlane_replica::Upstream;
use interlane_rpc_types::{InterlaneApiClient, Role};
use interlane_runtime::Runtime;
use interlane_wire::base::{ChainFilter, GetBaseStatus, GetCheckpoint, GetHeaders, SubscribeBase};
use interlane_wire::sequencer::SubmitTransactions;
use interlane_wire::storage::GetBatches;
use interlane_wire::{Method, RequestError};
use jsonrpsee::core::client::ClientT;
use jsonrpsee::http_client::HttpClient;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::devnet::start_devnet;
use crate::load::{execute_payment, get_wallet};
use crate::program::{Daemon, Workspace, send_signal, wait_until};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the RPC, peer and metrics addresses of the test's process `index`, above the devnet's ports.
pub fn list_addresses(workspace: &Workspace, index: u16) -> [String; 3] {
    [0, 1, 2].map(|offset| format!("127.0.0.1:{}", workspace.ports.base_port() + 70 + 3 * index + offset))
}

pub struct Replica {
    daemon: Daemon,
    upstream: Upstream,
    rpc_address: String,
    metrics_url: String,
}

impl Replica {
    pub async fn start(workspace: &Workspace, index: u16, options: &str) -> Self {
        let [rpc_address, address, metrics_address] = list_addresses(workspace, index);
        let daemon = workspace.start_daemon(&format!(
            "replica --network devnet --data-dir replica-{index} --rpc-address {rpc_address} --peer-address {address} \
             --metrics-address {metrics_address} {options}"
        ));
        let key_path = workspace.get_path(&format!("replica-{index}/keys/node.key"));
        let id = wait_until(async || keys::read_key(&key_path)).await.id();
        Self {
            daemon,
            upstream: Upstream { id, address },
            rpc_address,
            metrics_url: format!("http://{metrics_address}"),
        }
    }

    async fn check_ready(&self) -> Result<(), String> {
        fetch_readiness(&self.metrics_url, self.upstream.id).await
    }

    fn format_url(&self, chain: ChainId) -> String {
        interlane_rpc_types::format_rpc_url(&self.rpc_address, chain)
    }

    /// Waits until the replica is ready, and returns a client that has no other endpoint for any rollup.
    pub async fn connect_client(&self, client: &Client) -> Client {
        wait_until(async || self.check_ready().await).await;
        let mut network = client.network().clone();
        network.rollups.iter_mut().for_each(|rollup| rollup.rpc_urls = vec![self.format_url(rollup.chain_id)]);
        Client::new(network).unwrap()
    }

    fn kill_process(self) {
        send_signal(self.daemon.0.id(), Signal::KILL);
    }
}

pub async fn call_method(url: &str, method: &str, parameters: Value) -> Result<Value, String> {
    let parameters = parameters.as_array().unwrap().clone();
    HttpClient::builder().build(url).unwrap().request(method, parameters).await.map_err(|error| error.to_string())
}

async fn assert_balance(client: &Client, payment: &SendRequest, expected: u128) {
    assert_eq!(client.get_balance(payment.destination, Address::ZERO, payment.recipient).await.unwrap(), expected);
}

#[tokio::test]
async fn tree_of_replicas_serves_payments_through_restarts_and_a_dead_upstream() {
    let workspace = Workspace::new().await;
    let (_devnet, client, payment) = start_devnet(&workspace, "--rollups 2").await;
    execute_payment(&client, &get_wallet(0), &payment).await;
    let roots = [Replica::start(&workspace, 0, "").await, Replica::start(&workspace, 1, "").await];
    let options = format!("--upstream {} --upstream {}", roots[0].upstream, roots[1].upstream);
    wait_until(async || roots[0].check_ready().await).await;
    let middle = Replica::start(&workspace, 2, &options).await;
    let leaf = Replica::start(&workspace, 3, &format!("--upstream {}", middle.upstream)).await;
    let leaf_client = leaf.connect_client(&client).await;
    execute_payment(&leaf_client, &get_wallet(0), &payment).await;
    assert_balance(&leaf_client, &payment, 10).await;

    let (operator_url, wallet) = (&client.network().rollups[0].rpc_urls[0], get_wallet(0).address());
    for (method, parameters) in [
        ("eth_getBlockByNumber", json!(["0x1", true])),
        ("eth_getBlockReceipts", json!(["0x1"])),
        ("eth_getLogs", json!([{"fromBlock": "0x0"}])),
        ("eth_getTransactionCount", json!([wallet, "pending"])),
        ("eth_estimateGas", json!([{"from": wallet, "to": payment.recipient}])),
        ("interlane_getChannels", json!([])),
        ("interlane_getSupply", json!([])),
        ("eth_getBalance", json!([wallet, "latest"])),
    ] {
        let actual = call_method(&leaf.format_url(payment.source), method, parameters.clone()).await;
        assert_eq!(actual.unwrap(), call_method(operator_url, method, parameters).await.unwrap(), "{method}");
    }

    let [first_root, _second_root] = roots;
    first_root.kill_process();
    execute_payment(&leaf_client, &get_wallet(0), &payment).await;

    middle.kill_process();
    wait_until(async || leaf.check_ready().await.err().ok_or("ready without an upstream")).await;
    let refusal = call_method(&leaf.format_url(payment.source), "eth_getBalance", json!([wallet, "latest"])).await;
    assert!(refusal.as_ref().is_err_and(|error| error.contains("newest base block")), "{refusal:?}");
    execute_payment(&client, &get_wallet(1), &payment).await;
    let _middle = Replica::start(&workspace, 2, &options).await;
    let leaf_client = leaf.connect_client(&client).await;
    execute_payment(&leaf_client, &get_wallet(0), &payment).await;
    assert_balance(&leaf_client, &payment, 25).await;
}

#[tokio::test]
async fn replicas_of_one_rollup_pass_on_deliveries_and_outcome_queries() {
    let workspace = Workspace::new().await;
    let (_devnet, client, payment) = start_devnet(&workspace, "--rollups 2").await;
    let root = Replica::start(&workspace, 0, "--rollup rollup-0").await;
    let leaf = Replica::start(&workspace, 1, &format!("--rollup rollup-0 --upstream {}", root.upstream)).await;
    let (url, other_url) = (leaf.format_url(payment.source), &client.network().rollups[1].rpc_urls[0]);
    client.send_message(&get_wallet(0), &payment).await.unwrap();
    let outcome = wait_until(async || {
        let block = call_method(&url, "eth_getBlockByNumber", json!(["0x1", false])).await?;
        call_method(&url, "interlane_waitForOutcome", json!([block["transactions"][0], {"includeProofs": true}])).await
    })
    .await;
    assert_eq!(outcome["messages"][0]["status"], "executed", "{outcome}");
    assert!(outcome["proofs"]["messages"][0]["outcome"].is_string(), "{outcome}");

    let relayers = client.network().nodes.iter().filter(|node| node.role == Role::Relayer);
    relayers.for_each(|node| send_signal(node.pid, Signal::KILL));
    let payment = SendRequest { source: payment.destination, destination: payment.source, ..payment };
    for (nonce, method) in ["interlane_submitDelivery", "interlane_forceDelivery"].into_iter().enumerate() {
        let id = client.send_message(&get_wallet(0), &payment).await.unwrap();
        let other = HttpClient::builder().build(other_url).unwrap();
        let fetch_proof =
            async || other.get_delivery_proof(payment.destination, QueueKind::Messages, nonce as u64, 1).await;
        let proof = wait_until(fetch_proof).await;
        wait_until(async || call_method(&url, method, json!([proof])).await).await;
        assert_eq!(client.wait_for_outcome(payment.source, id).await.unwrap().status, Status::Executed);
    }

    let withdrawal = SendRequest { destination: client.network().genesis.registry.chains[0].id, ..payment };
    let id = client.send_message(&get_wallet(0), &withdrawal).await.unwrap();
    let other = HttpClient::builder().build(other_url).unwrap();
    let proof =
        wait_until(async || other.get_delivery_proof(withdrawal.destination, QueueKind::Messages, 0, 1).await).await;
    wait_until(async || call_method(&url, "interlane_forceDelivery", json!([proof])).await).await;
    assert_eq!(client.wait_for_outcome(withdrawal.source, id).await.unwrap().status, Status::Executed);

    let command = "replica --network devnet --data-dir refused";
    workspace.assert_failure(&format!("{command} --rollup 42000"), "base ledger").await;
    workspace.assert_failure(&format!("{command} --allocations absent"), "no allocation file").await;
}

#[tokio::test]
async fn a_replica_starts_although_its_output_cannot_be_written() {
    let workspace = Workspace::new().await;
    let (_devnet, _, _) = start_devnet(&workspace, "--rollups 2").await;
    let [rpc_address, address, metrics_address] = list_addresses(&workspace, 0);
    let mut command = workspace.create_command(&format!(
        "replica --network devnet --data-dir replica --rpc-address {rpc_address} --peer-address {address} \
         --metrics-address {metrics_address}"
    ));
    let _daemon = Daemon(command.stdout(std::fs::File::create("/dev/full").unwrap()).spawn().unwrap());
    let id = wait_until(async || keys::read_key(&workspace.get_path("replica/keys/node.key"))).await.id();
    let metrics_url = format!("http://{metrics_address}");
    wait_until(async || fetch_readiness(&metrics_url, id).await).await;
}

#[tokio::test]
async fn one_peers_backlog_of_requests_for_batches_does_not_precede_anothers() {
    const BACKLOG_COUNT: usize = 4000;
    let workspace = Workspace::new().await;
    let (_devnet, client, _) = start_devnet(&workspace, "--rollups 2").await;
    let replica = Replica::start(&workspace, 0, "").await;
    wait_until(async || replica.check_ready().await).await;
    let [busy, other] = [(); 2].map(|()| {
        let network = Network::from_genesis(&Runtime::without_storage(), &client.network().genesis, None);
        network.set_address(replica.upstream.id, &replica.upstream.address);
        network
    });
    let request = GetBatches(vec![Hash::repeat_byte(1)]);
    let request_batch = |network: &Network| network.call(replica.upstream.id, &request, Duration::from_secs(600));
    request_batch(&other).await.unwrap();
    let mut backlog = FuturesUnordered::from_iter((0..BACKLOG_COUNT).map(|_| request_batch(&busy)));
    // Requests arrive in order, and an empty one needs no fetch.
    let barrier = busy.call(replica.upstream.id, &GetBatches(Vec::new()), Duration::from_secs(600));
    let responses = backlog.by_ref().take_until(async {
        barrier.await.unwrap();
        request_batch(&other).await.unwrap();
    });
    let response_count = responses.map(Result::unwrap).count().await;
    assert!(response_count < BACKLOG_COUNT / 2, "{response_count} requests were answered first");
}

#[tokio::test]
async fn replicas_start_from_snapshots_on_a_pruned_network() {
    let workspace = Workspace::new().await;
    std::fs::write(workspace.get_path("settings.toml"), "retention_ms = 2000").unwrap();
    let (_devnet, client, payment) = start_devnet(&workspace, "--rollups 2 --settings settings.toml").await;
    for _ in 0..3 {
        execute_payment(&client, &get_wallet(0), &payment).await;
    }
    let genesis = &client.network().genesis;
    let network = Network::from_genesis(&Runtime::without_storage(), genesis, None);
    let fetch_status = |validator| network.call(validator, &GetBaseStatus, CALL_TIMEOUT);
    let payment_height = fetch_status(genesis.validators[0]).await.unwrap().head.height;
    // Validators keep the headers that proofs may cite, and prune in steps of a few hundred blocks.
    let Parameters { max_unfinalized_blocks, max_anchor_lag, proof_window, .. } = genesis.parameters;
    let max_height = payment_height + max_unfinalized_blocks + max_anchor_lag + proof_window + 2048;
    for &validator in &genesis.validators {
        while let status = fetch_status(validator).await.unwrap()
            && status.earliest_height <= payment_height
        {
            assert!(status.head.height < max_height, "height {payment_height} is not pruned at {max_height}");
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
    let root = Replica::start(&workspace, 0, "").await;
    let leaf = Replica::start(&workspace, 1, &format!("--upstream {}", root.upstream)).await;
    let leaf_client = leaf.connect_client(&client).await;
    assert_balance(&leaf_client, &payment, 15).await;
    execute_payment(&leaf_client, &get_wallet(0), &payment).await;
    assert_balance(&leaf_client, &payment, 20).await;
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum UpstreamFault {
    ForgedHeaders,
    ForgedBatches,
    DroppedTransactions,
}

fn proxy_calls<M: Method>(
    network: &Network,
    upstream: NodeId,
    alter: impl Fn(&mut M::Response) + Clone + Send + Sync + 'static,
) {
    let caller = network.clone();
    network.serve_calls(move |_, request: M| {
        let (call, alter) = (caller.call(upstream, &request, CALL_TIMEOUT), alter.clone());
        async move {
            let mut response = call.await.map_err(|error| RequestError::Unavailable(error.to_string()))?;
            alter(&mut response);
            Ok(response)
        }
    });
}

/// Makes `network` pass on the answers of `upstream`, apart from `fault`. Returns the count of its false answers.
fn serve_faulty_responses(network: &Network, upstream: NodeId, fault: UpstreamFault) -> Arc<AtomicU64> {
    let fault_count = Arc::new(AtomicU64::new(0));
    let counter = fault_count.clone();
    let inject_fault = move |kind| {
        counter.fetch_add(u64::from(kind == fault), SeqCst);
        kind == fault
    };
    proxy_calls::<GetBaseStatus>(network, upstream, |_| {});
    proxy_calls::<GetCheckpoint>(network, upstream, |_| {});
    proxy_calls::<GetHeaders>(network, upstream, |_| {});
    let inject = inject_fault.clone();
    proxy_calls::<GetBatches>(network, upstream, move |batches| {
        if inject(UpstreamFault::ForgedBatches) {
            batches.fill(Some(Batch(vec![0; 4].into())));
        }
    });
    let inject = inject_fault.clone();
    network.serve_calls(move |_, _: SubmitTransactions| {
        inject(UpstreamFault::DroppedTransactions);
        std::future::ready(Ok(Vec::new()))
    });
    let caller = network.clone();
    network.serve_subscriptions(move |_, request: SubscribeBase, mut publisher| {
        let (mut updates, inject) = (caller.subscribe(upstream, &request), inject_fault.clone());
        async move {
            while let Ok(mut update) = updates.next().await {
                update.header.timestamp_ms += u64::from(inject(UpstreamFault::ForgedHeaders));
                publisher.send(&update).await;
            }
            Ok(())
        }
    });
    fault_count
}

#[tokio::test]
async fn replica_accepts_nothing_from_a_lying_upstream_and_leaves_it() {
    use UpstreamFault::*;
    let workspace = Workspace::new().await;
    let (_devnet, client, payment) = start_devnet(&workspace, "--rollups 2").await;
    execute_payment(&client, &get_wallet(0), &payment).await;
    let root = Replica::start(&workspace, 0, "").await;
    wait_until(async || root.check_ready().await).await;
    for (index, fault) in (1..).zip([ForgedHeaders, ForgedBatches, DroppedTransactions]) {
        let network = Network::from_genesis(&Runtime::without_storage(), &client.network().genesis, None);
        interlane_replica::connect_upstream(&network, &root.upstream);
        let [_, address, _] = list_addresses(&workspace, 2 * index);
        network.listen(&address).unwrap();
        let fault_count = serve_faulty_responses(&network, root.upstream.id, fault);
        let options = format!("--upstream {}", Upstream { id: network.node_id(), address });
        if fault != DroppedTransactions {
            let replica = Replica::start(&workspace, 2 * index + 1, &options).await;
            wait_until(async || (fault_count.load(SeqCst) > 100).then_some(()).ok_or(fault)).await;
            assert!(replica.check_ready().await.is_err(), "{fault:?}");
            let url = replica.format_url(payment.destination);
            let refusal = call_method(&url, "eth_getBalance", json!([payment.recipient, "latest"])).await;
            assert!(refusal.as_ref().is_err_and(|error| error.contains("-32002")), "{fault:?}: {refusal:?}");
        }
        let replica =
            Replica::start(&workspace, 2 * index + 1, &format!("{options} --upstream {}", root.upstream)).await;
        let replica_client = replica.connect_client(&client).await;
        execute_payment(&replica_client, &get_wallet(0), &payment).await;
        assert_balance(&replica_client, &payment, 5 + 5 * u128::from(index)).await;
        assert!(fault_count.load(SeqCst) > 0, "{fault:?}");
    }
}

#[tokio::test]
async fn replica_does_not_keep_serving_a_page_whose_inputs_were_omitted() {
    const START_HEIGHT: u64 = 129;
    let workspace = Workspace::new().await;
    let (_devnet, client, payment) = start_devnet(&workspace, "--rollups 2").await;
    let genesis = &client.network().genesis;
    let [reader, liar] = [(); 2].map(|()| Network::from_genesis(&Runtime::without_storage(), genesis, None));
    let fetch_height = async || {
        reader.call(genesis.validators[0], &GetBaseStatus, CALL_TIMEOUT).await.map(|status| status.head.height)
    };
    wait_until(async || fetch_height().await.ok().filter(|&height| height > START_HEIGHT).ok_or("a low height")).await;
    execute_payment(&client, &get_wallet(0), &payment).await;
    let last_height = wait_until(fetch_height).await;
    let root = Replica::start(&workspace, 0, "").await;
    wait_until(async || root.check_ready().await).await;

    let ([_, address, _], upstream) = (list_addresses(&workspace, 1), root.upstream.id);
    interlane_replica::connect_upstream(&liar, &root.upstream);
    liar.listen(&address).unwrap();
    proxy_calls::<GetBaseStatus>(&liar, upstream, |_| {});
    proxy_calls::<GetCheckpoint>(&liar, upstream, |_| {});
    proxy_calls::<GetHeaders>(&liar, upstream, |_| {});
    proxy_calls::<GetBatches>(&liar, upstream, |_| {});
    let (caller, first_omission) = (liar.clone(), Arc::new(OnceLock::new()));
    let shared_omission = first_omission.clone();
    liar.serve_subscriptions(move |_, request: SubscribeBase, mut publisher| {
        let (mut updates, first_omission) = (caller.subscribe(upstream, &request), shared_omission.clone());
        // A feed has two subscriptions at a time, and both must lie.
        let is_page = request.start_height >= START_HEIGHT && request.start_height % 128 == 1;
        let should_lie = move || is_page && first_omission.get_or_init(Instant::now).elapsed() < Duration::from_secs(3);
        async move {
            while let Ok(mut update) = updates.next().await {
                let inputs = update.chains.iter_mut().map(|chain| &mut chain.inputs);
                inputs.filter(|inputs| !inputs.is_empty() && should_lie()).for_each(Vec::clear);
                publisher.send(&update).await;
            }
            Ok(())
        }
    });
    let options = format!("--upstream {}", Upstream { id: liar.node_id(), address });
    let middle = Replica::start(&workspace, 2, &options).await;
    wait_until(async || middle.check_ready().await).await;

    let count_inputs = async |Upstream { id, address }: &Upstream| {
        reader.set_address(*id, address);
        let chains = ChainFilter::select_with_future_chains(&genesis.registry, |spec| spec.id == payment.source);
        let request = SubscribeBase { start_height: START_HEIGHT, chains, include_inputs: true };
        let (mut updates, mut count) = (reader.subscribe(*id, &request), 0);
        while let update = updates.next().await.map_err(|error| error.to_string())?
            && update.header.height <= last_height
        {
            count += update.chains.iter().map(|chain| chain.inputs.len()).sum::<usize>();
        }
        Ok::<_, String>(count)
    };
    let expected = wait_until(async || count_inputs(&root.upstream).await).await;
    assert!(expected > 0, "the payment is in no page");
    wait_until(async || {
        let actual = count_inputs(&middle.upstream).await?;
        (actual == expected).then_some(()).ok_or(format!("{actual} inputs, expected {expected}"))
    })
    .await;
    assert!(first_omission.get().is_some(), "no input was omitted");
}

#[tokio::test]
async fn unregistered_operator_is_not_ready() {
    let workspace = Workspace::new().await;
    let _devnet = start_devnet(&workspace, "--rollups 2").await;
    let mut config = NodeConfig::read(&workspace.get_path("devnet/config/operator-0.toml")).unwrap();
    (config.key_file, config.data_directory) = (workspace.get_path("keys/node.key"), workspace.get_path("data"));
    [config.listen.rpc, config.listen.peer, config.listen.metrics] = list_addresses(&workspace, 0).map(Some);
    let id = keys::read_or_generate_key(&config.key_file).unwrap().id();
    files::write_toml(&workspace.get_path("operator.toml"), &config).unwrap();
    let _operator = workspace.start_daemon("node --config operator.toml");
    let url = format!("http://{}", config.listen.metrics.unwrap());
    wait_until(async || {
        let reason = fetch_readiness(&url, id).await.unwrap_err();
        reason.contains("assigns no chain").then_some(()).ok_or(reason)
    })
    .await;
}
