//! A released network adopts the newest rules, and closes any old escrow, while payments flow on every channel.

use interlane_client::Client;
use interlane_primitives::{Registry, RulesVersion};
use interlane_rpc_types::{Encoded, RegistryProof, Role};

use super::{RECIPIENT, Release, call_method, check_responses, transfer_from_zero_address};
use crate::{load::Load, program::wait_until};

const RAISED_LIMITS: &str = "--max-anchor-lag 100 --proof-window 700 --leader-timeout 30 --certificate-lifetime 1500 \
    --max-uncommitted-gas 20000000000";

impl Release {
    pub(super) async fn fetch_registry(&self) -> Registry {
        serde_json::from_str(&self.workspace.run_command("registry --network devnet/network.json").await).unwrap()
    }

    pub(super) async fn apply_change(&self, operation: &str) {
        for action in [operation, "sign --key devnet/keys/governor.key", "submit"] {
            self.workspace.run_command(&format!("change --network devnet/network.json {action}")).await;
        }
        std::fs::remove_file(self.workspace.get_path("change.json")).unwrap();
    }

    /// Returns whether the approved rollup exists at once.
    async fn add_rollup(&self, chain_id: u64) -> bool {
        let verifiers = self.network.genesis.registry.chains[1].verifiers.iter().map(ToString::to_string);
        let nodes = format!("--fee-account {RECIPIENT} --verifiers {}", Vec::from_iter(verifiers).join(" "));
        self.apply_change(&format!("add-rollup --name added-{chain_id} --chain-id {chain_id} {nodes}")).await;
        wait_until(async || {
            let registry = self.fetch_registry().await;
            let index = registry.iter_future_chains().position(|chain| chain.id.0 == chain_id);
            index.map(|index| index < registry.chains.len()).ok_or("the registry lacks the rollup")
        })
        .await
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_released_network_activates_the_newest_rules_under_load() {
    activate_under_load("0.4.0.tar.xz", "--max-unfinalized-blocks 300").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_network_of_rules_version_2_activates_the_newest_rules_under_load() {
    activate_under_load("8b6a3d3-rules-2.tar.xz", "").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_network_of_rules_version_3_activates_the_newest_rules_under_load() {
    activate_under_load("639ee01.tar.xz", "").await;
}

async fn activate_under_load(archive_name: &str, options: &str) {
    let mut release = Release::unpack(archive_name).await;
    let is_version_1 = release.network.genesis.registry.rules.get_current_version() == RulesVersion::V1;
    // A wallet's list of messages grows, but blocks, receipts and logs never change.
    release.recording.history_responses.retain(|response| response.method.starts_with("eth_"));
    let (network, recording) = (&release.network, &release.recording);
    let nodes = release.start_nodes(|_| true);
    check_responses(&recording.history_responses).await;
    let client = Client::new(network.clone()).unwrap();
    for &(id, expected) in &recording.unresolved_messages {
        assert_eq!(client.wait_for_outcome(network.rollups[0].chain_id, id).await.unwrap().status, expected);
    }

    let load = Load::start(network);
    load.wait_for_progress().await;
    assert_eq!(transfer_from_zero_address(&network.rollups[0]).await, is_version_1);
    assert_eq!(release.add_rollup(7).await, is_version_1);
    release.apply_change(&format!("activate-rules {RAISED_LIMITS} {options}")).await;
    let registry = wait_until(async || {
        let registry = release.fetch_registry().await;
        if registry.rules.get_target_limits().is_none() { Err(registry.rules) } else { Ok(registry) }
    })
    .await;
    assert_eq!(registry.rules.get_current_version(), RulesVersion::NEWEST);
    assert_eq!(registry.rules.get_target_limits().unwrap().certificate_lifetime, 1500);
    load.wait_for_progress().await;
    wait_until(async || {
        let response = call_method(&network.base.rpc_urls[0], "interlane_getRegistryProof", &[]).await;
        let Encoded(RegistryProof { finality, .. }) = serde_json::from_value(response).unwrap();
        let rules = finality.headers[0].rules.clone();
        if rules.version >= RulesVersion::V2 && !rules.has_open_escrow { Ok(()) } else { Err(rules) }
    })
    .await;
    load.wait_for_progress().await;
    assert!(!transfer_from_zero_address(&network.rollups[0]).await);
    assert!(!release.add_rollup(8).await);
    load.finish().await;
    check_responses(&recording.history_responses).await;

    // The nodes that keep their data restart from states under the new rules. The others replay across the activation.
    drop(nodes);
    for role in [Role::Base, Role::Operator] {
        let node = network.nodes.iter().find(|node| node.role == role).unwrap();
        std::fs::remove_dir_all(release.workspace.get_path(&format!("devnet/data/{}", node.name))).unwrap();
    }
    let _nodes = release.start_nodes(|_| true);
    check_responses(&recording.history_responses).await;
    release.check_progress().await;
}
