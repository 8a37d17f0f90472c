//! Revoking a verifier's key, and freezing and resuming a rollup.

use std::time::Duration;

use interlane_client::{Deadline, SendRequest, Status, TransactionRequest};
use interlane_launcher::NodeConfig;
use interlane_primitives::{Address, Registry};
use interlane_rpc_types::Role;
use rustix::process::Signal;

use crate::devnet::start_devnet;
use crate::load::{execute_payment, get_wallet};
use crate::program::{Workspace, send_signal, wait_until};

const CHANGE: &str = "change --network devnet/network.json";

/// Starts a change file with `operations` and the governor's signature.
async fn draft_change(workspace: &Workspace, operations: &[&str]) {
    std::fs::remove_file(workspace.get_path("change.json")).ok();
    for operation in operations {
        workspace.run_command(&format!("{CHANGE} {operation}")).await;
    }
    workspace.run_command(&format!("{CHANGE} sign --key devnet/keys/governor.key")).await;
}

async fn submit_change(workspace: &Workspace) -> Registry {
    workspace.run_command(&format!("{CHANGE} submit")).await;
    let change: serde_json::Value = interlane_launcher::files::read_json(&workspace.get_path("change.json")).unwrap();
    wait_until(async || {
        let output = workspace.run_command("registry --network devnet/network.json").await;
        let registry: Registry = serde_json::from_str(&output).unwrap();
        (change["change"]["sequence"] != registry.change_count).then_some(registry).ok_or("the registry is unchanged")
    })
    .await
}

#[tokio::test]
async fn a_rollup_loses_a_key_is_frozen_and_resumes_with_other_verifiers() {
    let workspace = Workspace::new().await;
    let (_devnet, client, payment) = start_devnet(&workspace, "--rollups 3").await;
    let (network, wallet) = (client.network(), get_wallet(0));
    let verifiers = &network.genesis.registry.chains[2].verifiers;

    draft_change(&workspace, &[&format!("revoke-verifier {}", verifiers[0])]).await;
    let spec = submit_change(&workspace).await.chains.remove(2);
    assert_eq!((&spec.verifiers[..], spec.threshold), (&verifiers[1..], 2));
    execute_payment(&client, &wallet, &payment).await;
    workspace.assert_failure(&format!("{CHANGE} --file next.json revoke-verifier {}", verifiers[1]), "freeze it").await;

    // Two messages are in flight at the freeze, and the deadline of one passes during it.
    let relayers = network.nodes.iter().filter(|node| node.role == Role::Relayer);
    relayers.for_each(|node| send_signal(node.pid, Signal::KILL));
    let lifetime = Duration::from_secs(5);
    let expiring = SendRequest { deadline: Deadline::After(lifetime), ..payment.clone() };
    let expiring_id = wait_until(async || client.send_message(&wallet, &expiring).await).await;
    let waiting_id = client.send_message(&wallet, &payment).await.unwrap();
    let transfer = TransactionRequest {
        chain: payment.destination,
        to: Some(Address::repeat_byte(1)),
        value: 1,
        input: Default::default(),
    };
    let transaction = client.sign_transaction(&get_wallet(1), transfer.clone()).await.unwrap();
    draft_change(&workspace, &["freeze --rollup rollup-1"]).await;
    assert!(submit_change(&workspace).await.rules.find_freeze(payment.destination).is_some());
    let _relayer = workspace.start_daemon("relay --network devnet/network.json");
    tokio::time::sleep(lifetime).await;

    execute_payment(&client, &wallet, &SendRequest { destination: network.rollups[2].chain_id, ..payment.clone() })
        .await;
    for id in [expiring_id, waiting_id] {
        assert_eq!(client.get_message(payment.source, id).await.unwrap().unwrap().status, Status::Sent);
    }
    let reverse = SendRequest { source: payment.destination, destination: payment.source, ..payment.clone() };
    let message = client.send_message(&wallet, &payment).await.unwrap_err().to_string();
    assert!(message.contains("ChainFrozen"), "{message}");
    let message = client.send_message(&wallet, &reverse).await.unwrap_err().to_string();
    assert!(message.contains("is frozen"), "{message}");
    let message = client.sign_transaction(&get_wallet(1), transfer).await.unwrap_err().to_string();
    assert!(message.contains("is frozen"), "{message}");
    let message = client.submit_transaction(&transaction).await.unwrap_err().to_string();
    assert!(message.contains("is frozen"), "{message}");

    let set_verifiers = format!("set-verifiers --rollup rollup-1 --verifiers {} {}", verifiers[0], verifiers[2]);
    draft_change(&workspace, &[&set_verifiers, "resume --rollup rollup-1"]).await;
    for index in 0..2 {
        workspace.assert_failure(&format!("{CHANGE} submit"), "f+1 validators").await;
        let config = NodeConfig::read(&workspace.get_path(&format!("devnet/config/base-{index}.toml"))).unwrap();
        workspace.run_command(&format!("{CHANGE} sign --key {}", config.key_file.display())).await;
    }
    assert_eq!(submit_change(&workspace).await.chains[2].verifiers, [verifiers[0], verifiers[2]]);
    for (id, expected) in [(expiring_id, Status::Refunded), (waiting_id, Status::Executed)] {
        assert_eq!(client.wait_for_outcome(payment.source, id).await.unwrap().status, expected);
    }
    execute_payment(&client, &wallet, &reverse).await;
    execute_payment(&client, &wallet, &payment).await;
    let balance = client.get_balance(payment.destination, Address::ZERO, payment.recipient).await.unwrap();
    assert_eq!(balance, 3 * payment.amount);
    workspace.run_command("audit --network devnet/network.json").await;
}
