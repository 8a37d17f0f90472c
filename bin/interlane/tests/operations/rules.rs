//! Activation without governors, and programs that lack the active rules version.

use std::{future::ready, os::unix::fs::PermissionsExt, sync::Arc};

use alloy_primitives::Bytes;
use interlane_execution::{CREATE2_DEPLOYER_ADDRESS, UnsignedTransaction, Wallet};
use interlane_launcher::{
    AllocationFile, NodeConfig, files, keys,
    local::{LocalNetwork, LocalSpec, create_devnet_allocation, list_devnet_accounts},
};
use interlane_network::Network;
use interlane_primitives::{
    AssetIndex, AssetSpec, CertificateVerifier, FinalityProof, Genesis, Hashable, Header, NodeKey, Registry, Rules,
    RulesSchedule, RulesVersion, derive_asset_address,
};
use interlane_rpc_types::Role;
use interlane_runtime::Runtime;
use interlane_wire::base::{Checkpoint, GetCheckpoint};
use serde_json::json;

use crate::program::{Workspace, wait_until};
use crate::replicas::call_method;

/// Writes a network's files to `devnet`, and its genesis also to `network.json`.
pub fn prepare_network(workspace: &Workspace, alter: impl FnOnce(&mut Genesis)) -> LocalNetwork {
    let spec = LocalSpec { base_port: workspace.ports.base_port(), rollup_loads: vec![1.0], ..LocalSpec::default() };
    let allocation = AllocationFile::write(&workspace.get_path("allocations"), &create_devnet_allocation(1)).unwrap();
    let mut network = LocalNetwork::prepare(&workspace.get_path("devnet"), &spec, &vec![allocation; 2]).unwrap();
    alter(&mut network.network_file.genesis);
    for path in [network.directory.get_genesis_path(), workspace.get_path("network.json")] {
        files::write_json(&path, &network.network_file).unwrap();
    }
    network
}

pub fn list_validator_configs(network: &LocalNetwork) -> Vec<NodeConfig> {
    let validators = network.nodes.iter().filter(|node| node.node.role == Role::Base);
    validators.map(|node| NodeConfig::read(&node.node.config_path).unwrap()).collect()
}

#[tokio::test]
async fn validators_schedule_rules_on_a_network_without_governors() {
    let workspace = Workspace::new().await;
    let network = prepare_network(&workspace, |Genesis { registry, parameters, .. }| {
        (registry.governors, registry.governor_threshold, registry.rules) = (Vec::new(), 0, RulesSchedule::default());
        parameters.proof_window = 40;
    });
    let configs = list_validator_configs(&network);
    let start_node =
        |config: &NodeConfig| workspace.start_daemon(&format!("node --config devnet/config/{}.toml", config.name));
    let _validators = Vec::from_iter(configs.iter().map(start_node));

    let add_asset =
        format!("change add-asset --symbol A --name A --decimals 0 --supply 1 --issuer 0x{}", "1".repeat(40));
    workspace.assert_failure(&add_asset, "no governors").await;
    workspace.assert_failure("change activate-rules --proof-window 39", "expected at least the current 40").await;
    workspace.assert_failure("change activate-rules --rules-version 2", "reprices the calls in flight").await;
    workspace.run_command("change activate-rules").await;
    workspace.assert_failure("change sign --key devnet/keys/governor.key", "is not a validator").await;
    for (index, config) in configs[..3].iter().enumerate() {
        workspace.assert_failure("change submit", &format!("expected 3, actual {index}")).await;
        workspace.run_command(&format!("change sign --key {}", config.key_file.display())).await;
    }
    workspace.run_command("change submit").await;
    wait_until(async || {
        let Registry { rules, .. } =
            serde_json::from_str(&workspace.run_command("registry --network network.json").await).unwrap();
        if rules.get_current_version() == RulesVersion::NEWEST { Ok(()) } else { Err(rules) }
    })
    .await;
}

#[tokio::test]
async fn the_pending_code_of_an_idle_rollup_has_the_deployer_that_a_pending_call_runs() {
    let workspace = Workspace::new().await;
    let network = prepare_network(&workspace, |Genesis { registry, .. }| {
        registry.rules = RulesSchedule::from_genesis_version(RulesVersion::V2);
    });
    let config_paths = network.nodes.iter().map(|node| node.node.config_path.display());
    let _nodes = Vec::from_iter(config_paths.map(|path| workspace.start_daemon(&format!("node --config {path}"))));
    let url = &network.network_file.rollups[0].rpc_urls[0];
    let fetch_code = async |block: &str| {
        wait_until(async || call_method(url, "eth_getCode", json!([CREATE2_DEPLOYER_ADDRESS, block])).await).await
    };
    assert_eq!(fetch_code("pending").await, "0x");
    for command in ["activate-rules", "sign --key devnet/keys/governor.key", "submit"] {
        workspace.run_command(&format!("change {command}")).await;
    }
    // The input is a salt with empty init code, and the output is the created address.
    let call = json!({ "to": CREATE2_DEPLOYER_ADDRESS, "input": format!("0x{:064}", 0) });
    wait_until(async || match call_method(url, "eth_call", json!([call, "pending"])).await {
        Ok(output) if output != "0x" => Ok(()),
        result => Err(result),
    })
    .await;
    assert_ne!(fetch_code("pending").await, "0x");
    assert_eq!(fetch_code("0x0").await, "0x");
}

#[tokio::test]
async fn a_delegation_is_refused_before_the_activation_of_version_4_and_executes_after_it() {
    let workspace = Workspace::new().await;
    let network = prepare_network(&workspace, |Genesis { registry, .. }| {
        registry.rules = RulesSchedule::from_genesis_version(RulesVersion::V3);
    });
    let config_paths = network.nodes.iter().map(|node| node.node.config_path.display());
    let _nodes = Vec::from_iter(config_paths.map(|path| workspace.start_daemon(&format!("node --config {path}"))));
    let rollup = &network.network_file.rollups[0];
    let (chain, wallet) = (rollup.chain_id, Wallet::from_private_key(list_devnet_accounts()[0].private_key).unwrap());
    let (to, gas_limit, fee_cap) = (Some(wallet.address()), 100_000, 1_000_000);
    let transaction = UnsignedTransaction { chain, to, gas_limit, fee_cap, ..UnsignedTransaction::default() };
    let authorization = wallet.sign_authorization(chain, CREATE2_DEPLOYER_ADDRESS, 1);
    let raw = Bytes::from(wallet.sign_with_authorizations(transaction, vec![authorization]));
    let send_transaction = async || call_method(&rollup.rpc_urls[0], "eth_sendRawTransaction", json!([raw])).await;
    wait_until(async || match send_transaction().await {
        Err(error) if error.contains("type 4 needs rules version 4, active version 3") => Ok(()),
        result => Err(result),
    })
    .await;
    for command in ["activate-rules", "sign --key devnet/keys/governor.key", "submit"] {
        workspace.run_command(&format!("change {command}")).await;
    }
    wait_until(&send_transaction).await;
    for url in &rollup.rpc_urls {
        wait_until(async || match call_method(url, "eth_getCode", json!([wallet.address(), "latest"])).await {
            Ok(code) if code == format!("0xef0100{CREATE2_DEPLOYER_ADDRESS:x}") => Ok(()),
            result => Err(result),
        })
        .await;
    }
    workspace.run_command("audit --network devnet/genesis.json --allocation-dir devnet/allocations").await;
}

#[tokio::test]
async fn an_amount_is_refused_if_a_symbol_of_version_2_makes_it_ambiguous() {
    let workspace = Workspace::new().await;
    let network = prepare_network(&workspace, |Genesis { registry, .. }| {
        registry.rules = RulesSchedule::from_genesis_version(RulesVersion::V2);
        for symbol in ["NATIVE", "100ETH"] {
            let address = derive_asset_address(AssetIndex(registry.assets.len() as u16));
            registry.assets.push(AssetSpec { symbol: symbol.into(), address, ..AssetSpec::default() });
        }
    });
    let start_node =
        |config: &NodeConfig| workspace.start_daemon(&format!("node --config devnet/config/{}.toml", config.name));
    let _validators = Vec::from_iter(list_validator_configs(&network).iter().map(start_node));
    std::fs::write(workspace.get_path("wallet.key"), "11".repeat(32)).unwrap();
    std::fs::set_permissions(workspace.get_path("wallet.key"), PermissionsExt::from_mode(0o600)).unwrap();
    for (amount, expected) in [("5NATIVE", "several assets"), ("5100ETH", "also the symbol")] {
        let arguments = format!(
            "deposit --network network.json --key-file wallet.key --to rollup-0 --amount {amount} --timeout 5s"
        );
        workspace.wait_for_failure(&arguments, expected).await;
    }
}

/// Returns a checkpoint of a block that `keys` have finalized under the version after the newest.
fn create_future_checkpoint(genesis: &Genesis, keys: &[NodeKey]) -> Checkpoint {
    let header = Header { height: 1, rules: Rules::new(RulesVersion(RulesVersion::NEWEST.0 + 1)), ..Header::default() };
    let descendant = Header { height: 9, finalized: header.compute_ref(), ..header.clone() };
    let verifier = CertificateVerifier::new(genesis.compute_network_id(), &genesis.validators);
    let certificate = verifier.sign_certificate(keys, 1, descendant.compute_hash());
    Checkpoint {
        finality: FinalityProof { headers: vec![header, descendant], certificate },
        chains: Vec::new(),
        registry: None,
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_and_commands_stop_at_a_rules_version_that_they_lack() {
    let workspace = Workspace::new().await;
    let network = prepare_network(&workspace, |_| {});
    let genesis = &network.network_file.genesis;
    let configs = list_validator_configs(&network);
    let keys = Vec::from_iter(configs.iter().map(|config| keys::read_key(&config.key_file).unwrap()));
    let checkpoint = Arc::new(create_future_checkpoint(genesis, &keys));
    let start_validator = |key: &NodeKey| {
        let endpoint = Network::from_genesis(&Runtime::without_storage(), genesis, Some(key.clone()));
        let checkpoint = checkpoint.clone();
        endpoint.serve_calls(move |_, _: GetCheckpoint| ready(Ok(Checkpoint::clone(&checkpoint))));
        endpoint.listen(&genesis.registry.addresses[&key.id()]).unwrap();
        endpoint
    };
    let _validators = Vec::from_iter(keys.iter().map(start_validator));

    let expected = format!("supports versions up to {}; install a newer release", RulesVersion::NEWEST);
    for role in [Role::Sequencer, Role::Operator, Role::Verifier, Role::Relayer] {
        let node = network.nodes.iter().find(|node| node.node.role == role).unwrap();
        workspace.assert_failure(&format!("node --config {}", node.node.config_path.display()), &expected).await;
    }
    for command in ["audit", "registry", "relay", "change activate-rules"] {
        workspace.assert_failure(&format!("{command} --network network.json"), &expected).await;
    }
}
