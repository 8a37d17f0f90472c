//! Network files that are outdated, list stopped chains, or hold credentials and unprintable names.

use std::os::unix::fs::PermissionsExt;

use interlane_rpc_types::{MessageStatus, NetworkFile};
use serde_json::{Value, json};

use crate::support::*;

#[tokio::test]
async fn commands_cope_with_missing_chains_and_print_no_secrets_or_controls() {
    let devnet = TestDevnet::start().await;
    let network = &devnet.devnet.network_file;
    let last_name = &network.rollups.last().unwrap().name;
    let paid: MessageStatus = devnet.run_json("send --from rollup-0 --to rollup-1 --amount 1").await;
    let mut outdated = network.clone();
    outdated.rollups.pop();
    expect_failure(&devnet.run_on_new_machine(&outdated, "supply").await, "registry --update");
    let output = devnet.run_on_new_machine(&outdated, "balance").await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("registry --update"), "{output:?}");

    let mut stopped = network.clone();
    let chain = stopped.rollups.last_mut().unwrap();
    chain.rpc_urls = vec![format!("http://reader:example%40password@127.0.0.1:{}/token", devnet.get_unused_port())];
    chain.name = format!("{last_name}\u{1b}[2J\nforged\u{9b}\u{202e}");
    let chain_id = chain.chain_id;
    let commands = [
        "status 0 --json".into(),
        "channels --json".into(),
        "balance --json".into(),
        format!("balance --chain {chain_id}"),
        format!("send --from {chain_id} --to base --amount 1"),
        "balance --chain mars".into(),
        "supply".to_owned(),
    ];
    let outputs =
        futures::future::join_all(commands.iter().map(|command| devnet.run_on_new_machine(&stopped, command))).await;
    for (index, output) in outputs.iter().enumerate() {
        let text = String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned();
        assert_eq!(output.status.success(), index < 3, "{text}");
        for forbidden in ["reader", "password", "token", "\u{1b}", "\nforged", "\u{9b}", "\u{202e}"] {
            assert!(!text.contains(forbidden), "{text:?}");
        }
    }
    let [status, channels, balance] =
        [0, 1, 2].map(|index| serde_json::from_slice::<Value>(&outputs[index].stdout).unwrap());
    assert_eq!(
        (&status, &channels[0]["sent"], &balance["omittedChainIds"]),
        (&json!([paid]), &json!(1), &json!([chain_id]))
    );
    expect_failure(&outputs[3], "Connection refused");

    let (mut custom, path) = (outdated, devnet.directory.path().join("custom.json"));
    custom.rollups[0].rpc_urls = vec!["https://proxy.invalid/42001".into()];
    custom.accounts.clear();
    custom.write(&path).unwrap();
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
    expect_success(devnet.create_command("registry --update --network custom.json").output().await.unwrap());
    custom.rollups.extend(network.rollups.last().cloned());
    assert_eq!(NetworkFile::read(&path).unwrap(), custom);
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[tokio::test]
async fn an_unlisted_rollup_and_a_silent_ledger_are_named() {
    let devnet = TestDevnet::start().await;
    let [mut outdated, mut silent] = [(); 2].map(|()| devnet.devnet.network_file.clone());
    outdated.rollups.pop();
    silent.base.rpc_urls = vec![format!("http://127.0.0.1:{}", devnet.get_unused_port())];
    for (network, command) in [
        (&outdated, "balance --asset eth"),
        (&outdated, "status 0"),
        (&silent, "balance"),
        (&silent, "balance --asset usdc"),
    ] {
        let output = devnet.run_on_new_machine(network, command).await;
        assert!(String::from_utf8_lossy(&output.stderr).contains("the result omits"), "{command}: {output:?}");
        expect_success(output);
    }
}
