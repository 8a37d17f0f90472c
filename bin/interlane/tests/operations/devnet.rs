//! `interlane devnet`, `node` and `relay`.

use std::{process::Command, time::Duration};

use interlane_client::{Client, Deadline, NetworkFile, SendRequest, Status};
use interlane_launcher::monitoring::fetch_metrics;
use interlane_primitives::Address;
use interlane_rpc_types::Role;
use rustix::process::Signal;

use crate::{
    damage::wait_for_metric,
    load::{execute_payment, get_wallet},
    program::{Daemon, Workspace, send_signal, wait_until},
};

const RECIPIENT: Address = Address::repeat_byte(0xaa);

pub async fn start_devnet(workspace: &Workspace, options: &str) -> (Daemon, Client, SendRequest) {
    let path = workspace.get_path("devnet/network.json");
    std::fs::remove_file(&path).ok();
    let daemon = workspace
        .start_daemon(&format!("devnet --data-dir devnet --base-port {} {options}", workspace.ports.base_port()));
    let network = wait_until(async || NetworkFile::read(&path)).await;
    let (source, destination) = (network.rollups[0].chain_id, network.rollups[1].chain_id);
    (
        daemon,
        Client::new(network).unwrap(),
        SendRequest { source, destination, recipient: RECIPIENT, amount: 5, ..Default::default() },
    )
}

#[tokio::test]
async fn devnet_stops_every_node_and_resumes_from_its_directory() {
    let workspace = Workspace::new().await;
    let (mut devnet, client, payment) = start_devnet(&workspace, "--rollups 2").await;
    execute_payment(&client, &get_wallet(0), &payment).await;
    tokio::join!(
        workspace.assert_failure("devnet --data-dir devnet", "already running"),
        workspace.assert_failure("node --config devnet/config/base-0.toml", "already running"),
    );

    let verifier = client.network().nodes.iter().find(|node| node.role == Role::Verifier).unwrap();
    let metrics_url = verifier.metrics_url.as_ref().unwrap();
    assert!(verifier.data_dir.starts_with(workspace.get_path("devnet")));
    send_signal(verifier.pid, Signal::KILL);
    wait_until(async || fetch_metrics(metrics_url).await.err().ok_or("the verifier is running")).await;
    std::fs::remove_dir_all(&verifier.data_dir).unwrap();
    execute_payment(&client, &get_wallet(0), &payment).await;
    assert!(fetch_metrics(metrics_url).await.is_err(), "the devnet restarted a node");
    let _restarted =
        Daemon(Command::new(&verifier.command[0]).args(&verifier.command[1..]).current_dir("/").spawn().unwrap());
    wait_until(async || fetch_metrics(metrics_url).await?.find("interlane_node_ready 1").ok_or("not ready".to_owned()))
        .await;

    assert!(devnet.terminate().success());
    for node in &client.network().nodes {
        assert!(fetch_metrics(node.metrics_url.as_ref().unwrap()).await.is_err(), "{} outlived the devnet", node.name);
    }
    workspace.assert_failure("devnet --data-dir devnet --rollups 5", "other options").await;
    let (_devnet, resumed_client, _) = start_devnet(&workspace, "").await;
    assert_eq!(resumed_client.network().genesis, client.network().genesis);
    execute_payment(&resumed_client, &get_wallet(0), &payment).await;
    assert_eq!(resumed_client.get_balance(payment.destination, Address::ZERO, RECIPIENT).await.unwrap(), 15);
    workspace.run_command("audit --network devnet/network.json").await;
}

#[tokio::test]
async fn devnet_names_the_cause_of_a_failed_start() {
    let workspace = Workspace::new().await;
    let command = format!("devnet --data-dir devnet --base-port {}", workspace.ports.base_port());
    for (option, expected) in [
        ("--rollups 0", "number of rollups is 0"),
        ("--finality-depth 0", "finality_depth is 0"),
        ("--block-time-ms 0", "block_time_ms is 0"),
    ] {
        workspace.assert_failure(&format!("{command} {option}"), expected).await;
    }
    let address = format!("127.0.0.1:{}", workspace.ports.base_port() + 1);
    let _listener = std::net::TcpListener::bind(&address).unwrap();
    workspace.assert_failure(&command, &format!("cannot listen on {address}")).await;
    assert!(!workspace.get_path("devnet/network.json").exists());
}

#[tokio::test]
async fn fresh_relayer_resolves_a_message_a_channel_or_everything() {
    let workspace = Workspace::new().await;
    let (_devnet, client, payment) = start_devnet(&workspace, "--rollups 2").await;
    client
        .network()
        .nodes
        .iter()
        .filter(|node| node.role == Role::Relayer)
        .for_each(|node| send_signal(node.pid, Signal::KILL));
    let lifetime = Duration::from_secs(5);
    let mut ids = Vec::new();
    for deadline in [Deadline::Never, Deadline::Never, Deadline::After(lifetime)] {
        // On a slow machine the deadline can pass before the source executes the send, which then takes no nonce.
        let request = SendRequest { deadline, ..payment.clone() };
        ids.push(wait_until(async || client.send_message(&get_wallet(0), &request).await).await);
    }
    let expiry = tokio::time::sleep(lifetime + Duration::from_secs(1));

    let output = workspace.run_command(&format!("relay --network devnet/network.json --message {}", ids[1])).await;
    assert!(output.contains("delivered 2 (nonces 0 to 1)") && output.contains(": executed."), "{output}");
    expiry.await;
    assert_eq!(client.get_message(payment.source, ids[2]).await.unwrap().unwrap().status, Status::Sent);
    let output = workspace.run_command("relay --network devnet/network.json --channel rollup-0 rollup-1").await;
    assert!(output.contains("delivered 1 (nonces 2 to 2), returned 1"), "{output}");
    assert_eq!(client.wait_for_outcome(payment.source, ids[2]).await.unwrap().status, Status::Refunded);

    let withdrawal = SendRequest { destination: client.network().base.chain_id, ..payment };
    let id = client.send_message(&get_wallet(0), &withdrawal).await.unwrap();
    let mut relayer = workspace.start_daemon("relay --network devnet/network.json");
    assert_eq!(client.wait_for_outcome(withdrawal.source, id).await.unwrap().status, Status::Executed);
    assert!(relayer.terminate().success());
}

#[tokio::test]
async fn devnet_resumes_with_an_operator_that_has_no_rollup() {
    let workspace = Workspace::new().await;
    let (mut devnet, client, payment) = start_devnet(&workspace, "--rollups 2").await;
    let operator = client.network().genesis.registry.chains[2].operators[0];
    let replaced = client.network().nodes.iter().find(|node| node.name == "operator-0").unwrap();
    let gauge = format!("interlane_rollup_ready{{chain=\"{}\"}}", client.network().rollups[0].chain_id);
    wait_for_metric(replaced, &format!("{gauge} 1")).await;
    for action in [
        &format!("set-operators --rollup rollup-0 --operators {operator}"),
        "sign --key devnet/keys/governor.key",
        "submit",
    ] {
        workspace.run_command(&format!("change --network devnet/network.json {action}")).await;
    }
    wait_for_metric(replaced, &format!("{gauge} NaN")).await;
    assert!(devnet.terminate().success());
    let (_devnet, client, _) = start_devnet(&workspace, "").await;
    execute_payment(&client, &get_wallet(0), &payment).await;
}
