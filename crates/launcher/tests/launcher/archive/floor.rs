//! The floor waits for the archive, and audits and replicas reach below it.

use std::sync::Arc;
use std::time::Duration;

use interlane_audit::{AuditConfig, AuditError, AuditReport, AuditStart};
use interlane_follower::BaseClient;
use interlane_launcher::Settings;
use interlane_network::Network;
use interlane_primitives::{
    ApprovedChange, Genesis, Hashable, Height, HistoryPolicy, NodeKey, RegistryChange, RegistryOperation,
    RulesActivation, RulesSchedule, RulesVersion,
};
use interlane_rpc_types::Role;
use interlane_wire::base::PostChange;

use super::cluster::{ARCHIVER, Cluster, DESTINATION, SOURCE, create_archiver_key, run_cluster};
use super::store::{StoreFault, TestStore, get_segment_path};

const REPLICA: &str = "replica";
/// The floor moves in steps of this many blocks.
const STEP: Height = 256;

/// Every node prunes all that the floor permits.
pub fn set_retention(genesis: &mut Genesis, settings: &mut Settings) {
    genesis.registry.rules.history =
        HistoryPolicy { retention_ms: Some(1), snapshot_interval_ms: 1, ..Default::default() };
    settings.retention_ms = Some(1_000);
}

fn set_gated_retention(genesis: &mut Genesis, settings: &mut Settings) {
    set_retention(genesis, settings);
    let policy = &mut genesis.registry.rules.history;
    (policy.archivers, policy.archive_threshold) = (vec![create_archiver_key().id()], 1);
}

impl Cluster {
    fn get_floor_height(&self) -> Height {
        self.nodes["base-0"].validator.as_ref().unwrap().get_head().get_floor_height()
    }

    /// Waits until the floor has reached `height`, and the nodes have pruned up to it.
    pub async fn wait_for_floor(&self, height: Height) {
        self.wait_until(|cluster| cluster.get_floor_height() >= height).await;
        self.simulation.sleep(Duration::from_secs(3)).await;
        let network = Network::from_genesis(self.simulation.runtime(), &self.keys.genesis, None);
        let client = BaseClient::new(&network, &self.keys.genesis).unwrap();
        let result = client.fetch_state_at(height - 1, &interlane_wire::base::ChainFilter::All).await;
        assert!(result.is_err(), "height {} is not pruned", height - 1);
    }

    /// Checks that the floor stays at or below `height`, although the retention has long passed it.
    async fn assert_floor_waits(&self, height: Height) {
        self.wait_until(|cluster| cluster.get_finalized_height() > height + 2 * STEP + 64).await;
        assert!(self.get_floor_height() <= height, "the floor is at {}, above {height}", self.get_floor_height());
    }

    /// Posts `operations` as change `sequence`, with the signatures of all governors, and after the first of all validators.
    async fn post_change(&self, sequence: u64, operations: Vec<RegistryOperation>) {
        let (change, keys) = (RegistryChange { sequence, operations }, &self.keys);
        let signers = keys.governors.iter().chain(if sequence > 0 { &keys.validators[..] } else { &[] });
        let signatures = signers.map(|key| key.sign_hash(keys.id(), change.compute_hash())).collect();
        let request = PostChange(ApprovedChange { change, signatures });
        let network = Network::from_genesis(self.simulation.runtime(), &keys.genesis, None);
        network.call(keys.validators[0].id(), &request, Duration::from_secs(1)).await.unwrap();
    }

    pub async fn run_audit(&self, host: &str, config: AuditConfig) -> Result<AuditReport, AuditError> {
        let auditor = self.open_auditor(host, AuditConfig { state_memory_bytes: Some(1 << 20), ..config }).await?;
        let height = auditor.fetch_finalized_height().await?;
        let mut auditor = auditor.advance_to(height, drop).await?;
        auditor.store_progress().await?;
        auditor.replayer().checker().check_resolved()?;
        Ok(auditor.replayer().compute_report()?)
    }

    async fn start_replica(&mut self, store: &Arc<TestStore>) {
        let mut settings = Settings::default();
        (settings.archive.sources, settings.rollup.max_replay_ms) = (vec![store.to_location()], Some(1));
        self.start_node(REPLICA, Role::Replica, NodeKey::from_secret([202; 32]), settings).await;
    }

    /// Returns the number of receipts that the replica has of each rollup, once it is current.
    async fn count_replica_receipts(&self) -> [u64; 2] {
        self.wait_until(|cluster| cluster.get_balance(REPLICA) == Some(cluster.payment_count.into())).await;
        self.wait_until(|cluster| cluster.nodes[REPLICA].get_readiness().is_ok()).await;
        [SOURCE, DESTINATION].map(|chain| {
            let chain = self.nodes[REPLICA].rollup.as_ref().unwrap().get_chain(chain).unwrap();
            let history = chain.get_history().unwrap();
            let blocks = (1..=history.get_latest_number()).filter_map(|number| history.get_block(number).ok()?);
            blocks.map(|block| block.receipts.len() as u64).sum()
        })
    }
}

#[test]
fn nothing_is_pruned_while_the_archive_stores_nothing() {
    run_cluster(set_gated_retention, async |mut cluster| {
        *cluster.store.fault.lock() = Some(StoreFault::DropsWrites);
        cluster.start_archiver().await;
        cluster.run_payments(3).await;
        cluster.assert_floor_waits(0).await;
        *cluster.store.fault.lock() = None;
        cluster.wait_for_floor(STEP).await;

        cluster.assert_complete(&cluster.store).await;
        let config = AuditConfig { archives: vec![cluster.store.to_location()], ..AuditConfig::default() };
        let report = cluster.run_audit("auditor", config).await.unwrap();
        assert_eq!((report.start_height, report.messages.executed), (0, cluster.payment_count));
        let result = cluster.run_audit("other", AuditConfig { start: AuditStart::Genesis, ..Default::default() }).await;
        assert!(matches!(&result, Err(AuditError::Source(error)) if error.is_pruned()), "{result:?}");
    });
}

#[test]
fn a_replica_replays_the_pruned_history_from_the_archive_through_an_outage_and_a_restart() {
    run_cluster(set_gated_retention, async |mut cluster| {
        cluster.start_archiver().await;
        cluster.run_payments(24).await;
        cluster.wait_for_floor(2 * STEP).await;
        // The replica must stop at the missing segment, and not skip to a snapshot.
        cluster.simulation.kill_process(ARCHIVER);
        let (store, path) = (cluster.store.clone(), get_segment_path(STEP + 1));
        let segment = store.read_object(&path).await;
        store.remove_object(&path).await;
        *store.fault.lock() = Some(StoreFault::Outage);
        cluster.start_replica(&store).await;
        for _ in 0..2 {
            cluster.simulation.sleep(Duration::from_secs(4)).await;
            assert!(cluster.nodes[REPLICA].get_readiness().is_err());
            *store.fault.lock() = None;
        }
        store.write_object(&path, segment).await;
        cluster.start_replica(&store).await;
        cluster.run_payments(1).await;
        assert_eq!(cluster.count_replica_receipts().await, [cluster.payment_count; 2]);
    });
}

#[test]
fn an_archive_with_a_pruned_gap_stops_the_floor_until_a_new_one_starts_there() {
    run_cluster(set_gated_retention, async |mut cluster| {
        cluster.start_archiver().await;
        cluster.run_payments(14).await;
        cluster.wait_for_floor(STEP).await;
        cluster.store.remove_object(&get_segment_path(1)).await;
        cluster.wait_for_archiver_error("the network has pruned its blocks").await;
        let (floor_height, earlier_count) = (cluster.get_floor_height(), cluster.payment_count);
        cluster.run_payments(4).await;
        cluster.assert_floor_waits(floor_height).await;

        let store = Arc::<TestStore>::default();
        cluster.settings.archive.location = Some(store.to_location());
        cluster.start_archiver().await;
        cluster.wait_for_floor(floor_height + STEP).await;
        cluster.wait_for_export().await;
        let config = AuditConfig { archives: vec![store.to_location()], is_offline: true, ..AuditConfig::default() };
        let report = cluster.run_audit("auditor", config).await.unwrap();
        assert_eq!(report.start_height, floor_height);
        assert!((cluster.payment_count - earlier_count..cluster.payment_count).contains(&report.messages.executed));

        cluster.start_replica(&store).await;
        let [source_count, destination_count] = cluster.count_replica_receipts().await;
        assert!(source_count >= report.transaction_count && destination_count >= report.messages.executed);
    });
}

/// The storage nodes get no second snapshot, so the floor passes the first, with open messages.
#[test]
fn an_origin_has_the_inputs_after_an_older_snapshot_and_is_repaired_and_copied() {
    run_cluster(set_retention, async |mut cluster| {
        cluster.run_payments(15).await;
        cluster.stop_snapshots(|_| true);
        cluster.simulation.kill_process("relayer-0");
        for _ in 0..20 {
            cluster.submit_payment(Vec::new()).await;
            cluster.simulation.sleep(Duration::from_millis(100)).await;
        }
        cluster.wait_for_floor(2 * STEP).await;
        cluster.settings.archive.scan_interval_ms = 0;
        cluster.start_archiver().await;
        cluster.start_node("relayer-0", Role::Relayer, NodeKey::from_secret([201; 32]), Settings::default()).await;
        cluster.run_payments(1).await;
        let report = cluster.run_audit("from-the-floor", AuditConfig::default()).await.unwrap();
        assert_eq!((report.start_height, report.transaction_count, report.messages.executed), (2 * STEP, 5, 25));

        cluster.wait_for_export().await;
        let (store, copy) = (cluster.store.clone(), Arc::<TestStore>::default());
        (cluster.settings.archive.location, cluster.settings.archive.sources) =
            (Some(copy.to_location()), vec![store.to_location()]);
        cluster.start_archiver().await;
        cluster.wait_for_floor(3 * STEP).await;
        cluster.wait_for_export().await;
        let paths = Vec::from_iter(copy.list_paths().await.into_iter().filter(|path| path.as_ref().contains("origin")));
        for kind in ["v1/origin", "/snapshot-", "/inputs-"] {
            let path = paths.iter().find(|path| path.as_ref().contains(kind)).expect(kind);
            let config = AuditConfig { archives: vec![copy.to_location()], is_offline: true, ..AuditConfig::default() };
            cluster.simulation.kill_process(ARCHIVER);
            copy.write_object(path, store.read_object(paths.iter().find(|other| *other != path).unwrap()).await).await;
            let result = cluster.run_audit(kind, config.clone()).await;
            assert!(matches!(&result, Err(AuditError::Archive(error)) if error.is_damage()), "{kind}: {result:?}");
            cluster.start_archiver().await;
            cluster.simulation.sleep(Duration::from_secs(3)).await;
            // The second audit resumes the first.
            for _ in 0..2 {
                let actual = cluster.run_audit(kind, config.clone()).await.unwrap();
                assert_eq!(AuditReport { finalized_height: report.finalized_height, ..actual }, report, "{kind}");
            }
        }
        cluster.start_replica(&copy).await;
        assert!(cluster.count_replica_receipts().await.iter().all(|&count| count >= 25));
    });
}

#[test]
fn an_archive_and_an_audit_start_without_an_abandoned_rollup() {
    let start_on_old_rules = |genesis: &mut Genesis, settings: &mut Settings| {
        (genesis.registry.rules, settings.retention_ms) =
            (RulesSchedule::from_genesis_version(RulesVersion::V3), Some(1_000));
    };
    run_cluster(start_on_old_rules, async |mut cluster| {
        cluster.stop_snapshots(|chain| chain == SOURCE);
        cluster.run_payments(2).await;
        cluster.simulation.kill_process("relayer-0");
        cluster.submit_payment(Vec::new()).await;
        let activation = RulesActivation { version: RulesVersion::NEWEST, height: 0, limits: None };
        cluster.post_change(0, vec![RegistryOperation::ActivateRules(activation)]).await;
        cluster.wait_until(|cluster| cluster.get_finalized_height() > STEP).await;
        let policy = HistoryPolicy { retention_ms: Some(1), snapshot_interval_ms: 1, ..Default::default() };
        let operations = vec![
            RegistryOperation::FreezeChain(SOURCE),
            RegistryOperation::AbandonHistory(SOURCE),
            RegistryOperation::SetHistoryPolicy(policy),
        ];
        cluster.post_change(1, operations).await;
        cluster.wait_for_floor(2 * STEP).await;

        cluster.start_archiver().await;
        cluster.wait_for_export().await;
        let config = AuditConfig { archives: vec![cluster.store.to_location()], ..AuditConfig::default() };
        let report = cluster.run_audit("auditor", config.clone()).await.unwrap();
        assert_eq!(report.abandoned_chains, [SOURCE]);
        // The destination receives the last payment of the abandoned rollup, and the audit resumes.
        cluster.start_node("relayer-0", Role::Relayer, NodeKey::from_secret([201; 32]), Settings::default()).await;
        cluster.run_payments(0).await;
        let resumed = cluster.run_audit("auditor", config).await.unwrap();
        assert_eq!((resumed.start_height, resumed.abandoned_chains), (report.start_height, vec![SOURCE]));
        let [before, after] = [&report.assets[0], &resumed.assets[0]];
        assert!(after.rollup_balances > before.rollup_balances && before.escrow > 1 << 59, "{before:?}, {after:?}");
    });
}
