//! Rebuilds on a network that release 639ee01 has pruned, before and after the activation of rules version 4.
//!
//! The recording is far older than its retention, so it also shows that a postponed activation deletes nothing.

use std::collections::BTreeMap;

use interlane_client::Client;
use interlane_launcher::files;
use interlane_primitives::{Header, RulesVersion};
use interlane_rpc_types::{Encoded, ErrorCode, NodeEntry, RegistryProof, Role};
use jsonrpsee::core::{ClientError, client::ClientT};
use jsonrpsee::http_client::HttpClient;
use serde_json::{Value, json};

use super::recording::RETENTION_MS;
use super::{RecordedResponse, Release, call_method, check_responses};
use crate::archive::{Archiver, wait_for_executed_messages};
use crate::damage::wait_for_metric;
use crate::program::{Daemon, wait_until};

pub const ARCHIVE_NAME: &str = "639ee01-pruned.tar.xz";
/// It keeps the recorded history within the retention of the rollup nodes.
const CENTURY_MS: u64 = 100 * 365 * 86_400_000;

struct PrunedNetwork {
    /// By name. They stop before their directory is deleted.
    nodes: BTreeMap<String, Daemon>,
    release: Release,
}

fn is_rollup_node(node: &NodeEntry) -> bool {
    matches!(node.role, Role::Operator | Role::Verifier)
}

impl PrunedNetwork {
    /// Starts no relayer, so that the recorded messages stay unresolved. The nodes that `is_lost` selects have empty disks.
    async fn start(is_lost: impl Fn(&NodeEntry) -> bool) -> Self {
        let mut release = Release::unpack(ARCHIVE_NAME).await;
        // Repeated polls make empty blocks, so the newest block changes. The history's answers cover the recorded ones.
        let is_about_newest_block =
            |response: &RecordedResponse| ["eth_blockNumber", "eth_getBlockByNumber"].contains(&&*response.method);
        release.recording.state_responses.retain(|response| !is_about_newest_block(response));
        for node in release.network.nodes.iter().filter(|node| is_rollup_node(node)) {
            let path = release.workspace.get_path(&format!("devnet/config/{}.toml", node.name));
            let (text, setting) = (files::read_text(&path).unwrap(), format!("retention_ms = {RETENTION_MS}"));
            assert!(text.contains(&setting), "{text}");
            std::fs::write(path, text.replace(&setting, &format!("retention_ms = {CENTURY_MS}"))).unwrap();
        }
        let mut network = Self { nodes: BTreeMap::new(), release };
        network.remove_disks(is_lost);
        network.start_stopped_nodes().await;
        network
    }

    fn remove_disks(&mut self, is_selected: impl Fn(&NodeEntry) -> bool) {
        for node in self.release.network.nodes.iter().filter(|node| is_selected(node)) {
            self.nodes.remove(&node.name);
            std::fs::remove_dir_all(self.release.workspace.get_path(&format!("devnet/data/{}", node.name))).unwrap();
        }
    }

    /// Returns once every node is ready.
    async fn start_stopped_nodes(&mut self) {
        let entries = Vec::from_iter(self.release.network.nodes.iter().filter(|node| node.role != Role::Relayer));
        for entry in &entries {
            let start_node = || self.release.start_nodes(|node| node.name == entry.name).remove(0);
            self.nodes.entry(entry.name.clone()).or_insert_with(start_node);
        }
        for entry in entries {
            wait_for_metric(entry, "interlane_node_ready 1").await;
        }
    }

    async fn rebuild_nodes(&mut self, is_selected: impl Fn(&NodeEntry) -> bool) {
        self.remove_disks(is_selected);
        self.start_stopped_nodes().await;
    }

    async fn rebuild_each_validator(&mut self) {
        for index in 0..self.release.network.genesis.validators.len() {
            self.rebuild_nodes(|node| node.name == format!("base-{index}")).await;
        }
    }

    async fn wait_for_header(&self, is_expected: impl Fn(&Header) -> bool) {
        wait_until(async || {
            let response = call_method(&self.release.network.base.rpc_urls[0], "interlane_getRegistryProof", &[]).await;
            let Encoded(RegistryProof { finality, .. }) = serde_json::from_value(response).unwrap();
            is_expected(&finality.headers[0]).then_some(()).ok_or_else(|| finality.headers[0].rules.clone())
        })
        .await;
    }

    async fn activate_rules(&self) {
        self.release.apply_change("activate-rules").await;
        self.wait_for_header(|header| header.rules.version == RulesVersion::NEWEST).await;
    }

    /// Checks the recorded answers of every node. A request is repeated while a backfill has not reached its block.
    async fn check_recording(&self) {
        check_responses(&self.release.recording.history_responses).await;
        check_responses(&self.release.recording.state_responses).await;
    }

    /// Shows that the last rebuild of all rollup nodes could not start at the genesis.
    async fn assert_missing_first_block(&self) {
        let rpc = HttpClient::builder().build(&self.release.network.rollups[0].rpc_urls[0]).unwrap();
        wait_until(async || match rpc.request::<Value, _>("eth_getBlockReceipts", [json!("0x1")]).await {
            Err(ClientError::Call(error)) if error.code() == ErrorCode::PrunedHistory as i32 => Ok(()),
            result => Err(result),
        })
        .await;
    }

    async fn resolve_recorded_messages(&self) {
        let Release { network, recording, .. } = &self.release;
        let (_relayers, client) =
            (self.release.start_nodes(|node| node.role == Role::Relayer), Client::new(network.clone()).unwrap());
        for &(id, expected) in &recording.unresolved_messages {
            assert_eq!(client.wait_for_outcome(network.rollups[0].chain_id, id).await.unwrap().status, expected);
        }
    }
}

#[tokio::test]
async fn each_rollup_node_is_rebuilt_in_turn_before_the_activation() {
    let mut network = PrunedNetwork::start(|_| false).await;
    for entry in network.release.network.nodes.clone().into_iter().filter(is_rollup_node) {
        network.rebuild_nodes(|node| node.name == entry.name).await;
        network.check_recording().await;
    }
    network.resolve_recorded_messages().await;
}

#[tokio::test]
async fn every_node_is_rebuilt_before_the_activation() {
    let mut network = PrunedNetwork::start(is_rollup_node).await;
    network.check_recording().await;
    network.rebuild_each_validator().await;
    network.rebuild_nodes(is_rollup_node).await;
    network.check_recording().await;
    network.assert_missing_first_block().await;
    network.resolve_recorded_messages().await;
}

#[tokio::test]
async fn every_node_is_rebuilt_after_the_activation() {
    let mut network = PrunedNetwork::start(|_| false).await;
    network.activate_rules().await;
    network.rebuild_each_validator().await;
    network.rebuild_nodes(is_rollup_node).await;
    network.check_recording().await;
    network.assert_missing_first_block().await;
    network.resolve_recorded_messages().await;
}

#[tokio::test]
async fn unresolved_messages_survive_the_first_floor_and_the_loss_of_every_rollup_node() {
    let mut network = PrunedNetwork::start(|_| false).await;
    network.activate_rules().await;
    network.release.apply_change("set-history --retention 1s --snapshot-interval 1s").await;
    network.wait_for_header(|header| header.get_floor_height() > 0).await;
    // The other nodes keep what their settings keep, although it is below the floor.
    network.rebuild_nodes(|node| node.name == "verifier-0").await;
    network.check_recording().await;
    network.rebuild_nodes(is_rollup_node).await;
    check_responses(&network.release.recording.state_responses).await;
    // A replay from the floor ends the backfill, although no start reaches back to the nodes' retention.
    let verifier = network.release.network.nodes.iter().find(|node| node.role == Role::Verifier).unwrap();
    for rollup in &network.release.network.rollups {
        wait_for_metric(verifier, &format!("interlane_rollup_backfill_pending{{chain=\"{}\"}} 0", rollup.chain_id))
            .await;
    }
    network.resolve_recorded_messages().await;
}

#[tokio::test]
async fn an_archive_starts_at_the_first_certified_snapshots_with_the_unresolved_messages() {
    let network = PrunedNetwork::start(|_| false).await;
    let (workspace, directory) = (&network.release.workspace, network.release.workspace.get_path("archive"));
    std::fs::create_dir(&directory).unwrap();
    let archiver = Archiver::configure(workspace, directory.to_str().unwrap(), &[]);
    let _archiver_process = archiver.start(workspace);
    archiver.wait_for_error("no later state is certified yet").await;
    network.activate_rules().await;
    let policy = format!("set-history --retention 1s --snapshot-interval 1s --archivers {}", archiver.id);
    network.release.apply_change(&policy).await;
    network.wait_for_header(|header| header.get_floor_height() > 0).await;
    network.resolve_recorded_messages().await;
    // Of the recorded messages, one executes and one expires.
    wait_for_executed_messages(workspace, "--offline --archive archive --require-resolved", 1).await;
}
