//! Activation without governors, and programs that lack the active rules version.

use interlane_api::Role;
use interlane_node::{
    AllocationFile, NodeConfig, files,
    local::{LocalNetwork, LocalSpec, create_devnet_allocation},
};
use interlane_primitives::{Genesis, Registry, RulesSchedule, RulesVersion};

use crate::program::{Workspace, wait_until};

/// Writes a network's files to `devnet`, and its genesis also to `network.json`.
fn prepare_network(workspace: &Workspace, alter: impl FnOnce(&mut Genesis)) -> LocalNetwork {
    let spec = LocalSpec { base_port: workspace.ports.base_port(), rollup_loads: vec![1.0], ..LocalSpec::default() };
    let allocation = AllocationFile::write(&workspace.get_path("allocations"), &create_devnet_allocation(1)).unwrap();
    let mut network = LocalNetwork::prepare(&workspace.get_path("devnet"), &spec, &vec![allocation; 2]).unwrap();
    alter(&mut network.network_file.genesis);
    for path in [network.directory.get_genesis_path(), workspace.get_path("network.json")] {
        files::write_json(&path, &network.network_file).unwrap();
    }
    network
}

fn list_validator_configs(network: &LocalNetwork) -> Vec<NodeConfig> {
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
