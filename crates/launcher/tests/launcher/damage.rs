//! Simulated validators with damaged files and full disks.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use interlane_execution::Allocation;
use interlane_launcher::{NodeSetup, Services, Settings};
use interlane_network::Network;
use interlane_primitives::{Height, HistoryPolicy};
use interlane_rpc_types::Role;
use interlane_runtime::simulation::{FileDamage, START_TIME_MS, Simulation};
use interlane_runtime::{ExitRequest, Runtime};
use interlane_settlement::testing::TestNetwork;
use interlane_wire::base::GetBlocks;
use interlane_wire::log::GetLogEntries;

const HOSTS: [&str; 4] = ["base-0", "base-1", "base-2", "base-3"];
const TIMEOUT: Duration = Duration::from_secs(150);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const BLOCK_VALUES: &str = "data/log-v1/archive-blocks-values.0000000000000000";
const FLIP: FileDamage = FileDamage::FlipBit { bit_offset: 8 * 3001 };

struct Process {
    runtime: Runtime,
    services: Arc<OnceLock<Result<Services, String>>>,
}

struct Cluster {
    simulation: Simulation,
    keys: TestNetwork,
    retention_ms: Option<u64>,
    processes: Vec<Process>,
}

impl Cluster {
    async fn start(simulation: Simulation, retention_ms: Option<u64>) -> Self {
        let mut keys = TestNetwork::new(1);
        keys.genesis.timestamp_ms = START_TIME_MS;
        // Short windows let the validators prune early.
        let parameters = &mut keys.genesis.parameters;
        (parameters.proof_window, parameters.max_unfinalized_blocks) = (100, 100);
        if retention_ms.is_some() {
            // Two steps of the floor.
            let retention_ms = Some(512 * parameters.block_time_ms);
            keys.genesis.registry.rules.history =
                HistoryPolicy { retention_ms, snapshot_interval_ms: 1, ..HistoryPolicy::default() };
        }
        keys.genesis.registry.chains[0].genesis = Allocation::default().compute_genesis().unwrap();
        let mut cluster = Self { simulation, keys, retention_ms, processes: Vec::new() };
        cluster.processes = (0..HOSTS.len()).map(|index| cluster.start_process(index)).collect();
        cluster.wait_until(|cluster| (0..HOSTS.len()).all(|index| cluster.get_height(index) > 20)).await;
        cluster
    }

    fn start_process(&self, index: usize) -> Process {
        let (runtime, genesis) = (self.simulation.start_process(HOSTS[index]), Arc::new(self.keys.genesis.clone()));
        let network = Network::from_genesis(&runtime, &genesis, Some(self.keys.validators[index].clone()));
        network.listen(&format!("{}:1", HOSTS[index])).unwrap();
        let settings = Settings { retention_ms: self.retention_ms, ..Settings::default() };
        let allocations = Arc::new(|_| Ok(Allocation::default()));
        let setup = NodeSetup { role: Role::Base, network, genesis, allocations, settings };
        let services = Arc::new(OnceLock::new());
        let result = services.clone();
        runtime.spawn(async move { result.set(Services::start(&setup).await.map_err(|error| error.to_string())).ok() });
        Process { runtime, services }
    }

    fn restart_with_damage(&mut self, index: usize, path: &str, damage: &FileDamage) {
        self.simulation.kill_process(HOSTS[index]);
        self.simulation.damage_file(HOSTS[index], path, damage);
        self.processes[index] = self.start_process(index);
    }

    fn get_readiness(&self, index: usize) -> Result<(), String> {
        self.processes[index].services.get().ok_or("starting")?.as_ref()?.get_readiness()
    }

    fn get_height(&self, index: usize) -> Height {
        let services = self.processes[index].services.get().and_then(|result| result.as_ref().ok());
        services.map_or(0, |services| services.validator.as_ref().unwrap().get_head().height)
    }

    fn has_set_data_aside(&self, index: usize) -> bool {
        self.simulation.list_files(HOSTS[index]).iter().any(|path| path.starts_with("data/damaged/"))
    }

    fn has_set_log_aside(&self, index: usize) -> bool {
        let paths = self.simulation.list_files(HOSTS[index]);
        paths.iter().any(|path| path.starts_with("data/damaged/") && path.contains("/log-v1/"))
    }

    /// Serves the processes' requests for a restart until `condition` holds.
    async fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline = self.simulation.runtime().now() + TIMEOUT;
        while !condition(self) {
            let readiness = Vec::from_iter((0..HOSTS.len()).map(|index| self.get_readiness(index)));
            assert!(self.simulation.runtime().now() < deadline, "{readiness:?}");
            self.simulation.sleep(POLL_INTERVAL).await;
            for index in 0..HOSTS.len() {
                if let Some(request) = self.processes[index].runtime.get_exit_request() {
                    assert_eq!(request, ExitRequest::Restart);
                    self.processes[index] = self.start_process(index);
                }
            }
        }
    }

    async fn run_for(&mut self, duration: Duration) {
        let end = self.simulation.runtime().now() + duration;
        self.wait_until(|cluster| cluster.simulation.runtime().now() > end).await;
    }

    async fn assert_serves_first_blocks(&self, index: usize, case: &str) {
        let network = Network::from_genesis(self.simulation.runtime(), &self.keys.genesis, None);
        let request = GetBlocks { start_height: 1, count: 16 };
        let blocks = network.call(self.keys.genesis.validators[index], &request, TIMEOUT).await;
        assert_eq!(blocks.map(|blocks| blocks.len()).ok(), Some(16), "{case}");
    }

    async fn assert_all_recover(&mut self, case: &str) {
        self.wait_until(|cluster| (0..HOSTS.len()).all(|index| cluster.get_readiness(index).is_ok())).await;
        for index in 0..HOSTS.len() {
            self.assert_serves_first_blocks(index, case).await;
        }
    }

    async fn wait_until_pruned(&mut self, hosts: &[&str]) {
        let path = BLOCK_VALUES.into();
        self.wait_until(|cluster| hosts.iter().all(|host| !cluster.simulation.list_files(host).contains(&path))).await;
    }
}

#[test]
fn a_validator_serves_its_blocks_once_it_is_ready_after_damage_to_any_file() {
    std::thread::scope(|scope| {
        for kind_index in 0..6 {
            scope.spawn(move || {
                Simulation::run(kind_index as u64, |simulation| damage_each_file(simulation, kind_index))
            });
        }
    });
}

async fn damage_each_file(simulation: Simulation, kind_index: usize) {
    let mut cluster = Cluster::start(simulation.clone(), None).await;
    let damage = [
        FLIP,
        FileDamage::ZeroBytes { offset: 0, length: 4096 },
        FileDamage::Truncate { offset: 3001 },
        FileDamage::Delete,
        FileDamage::Revert(Box::new(simulation.copy_disk(HOSTS[0]))),
        FileDamage::FailReads { offset: 100 },
    ];
    for path in simulation.list_files(HOSTS[0]) {
        let case = format!("damage {kind_index} to {path}");
        if simulation.list_files(HOSTS[0]).contains(&path) {
            cluster.restart_with_damage(0, &path, &damage[kind_index]);
            cluster.wait_until(|cluster| cluster.get_readiness(0).is_ok()).await;
            cluster.assert_serves_first_blocks(0, &case).await;
            // The monitor notices that the rebuild has finished.
            cluster.run_for(Duration::from_millis(300)).await;
        }
    }
    assert!(cluster.has_set_data_aside(0));
    assert!((1..HOSTS.len()).all(|index| !cluster.has_set_data_aside(index)));
}

#[test]
fn validators_with_a_pruned_log_are_rebuilt_in_turn() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone(), Some(1000)).await;
        cluster
            .wait_until(|_| HOSTS.iter().all(|host| !simulation.list_files(host).contains(&BLOCK_VALUES.into())))
            .await;
        // The last validator only fetches its entries again.
        let prefixes = ["data/store", "data/store", "data/base/0", "data/log-v1/archive-blocks-values"];
        for (index, prefix) in prefixes.into_iter().enumerate() {
            let path = simulation.list_files(HOSTS[index]).into_iter().rfind(|path| path.starts_with(prefix)).unwrap();
            cluster.restart_with_damage(index, &path, &FileDamage::Delete);
            cluster.wait_until(|cluster| cluster.get_readiness(index).is_ok()).await;
            assert_eq!(cluster.has_set_log_aside(index), index < 3, "{path}");
            assert_eq!(cluster.has_set_data_aside(index), index < 3, "{path}");
            cluster.run_for(Duration::from_secs(1)).await;
        }
    });
}

#[test]
fn no_validator_gives_up_its_log_while_all_copies_are_damaged() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone(), None).await;
        HOSTS.iter().for_each(|host| simulation.damage_file(host, BLOCK_VALUES, &FLIP));
        // The first scan finds it near height 100.
        cluster.wait_until(|cluster| cluster.get_height(0) > 200).await;
        for index in 0..HOSTS.len() {
            assert!(!cluster.has_set_data_aside(index));
            assert!(cluster.get_readiness(index).unwrap_err().starts_with(&format!("{BLOCK_VALUES} is damaged")));
        }

        // Flipping the bit again gives the others one intact copy.
        cluster.restart_with_damage(3, BLOCK_VALUES, &FLIP);
        cluster.wait_until(|cluster| (0..HOSTS.len()).all(|index| cluster.get_readiness(index).is_ok())).await;
        for index in 0..HOSTS.len() {
            cluster.assert_serves_first_blocks(index, "one intact copy").await;
        }
    });
}

#[test]
fn entries_that_follow_a_corrupt_one_are_kept_when_the_log_is_opened() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone(), None).await;
        HOSTS.iter().for_each(|host| simulation.set_isolated(host, true));
        cluster.run_for(Duration::from_secs(1)).await;
        cluster.restart_with_damage(0, BLOCK_VALUES, &FLIP);
        cluster.run_for(Duration::from_secs(5)).await;
        assert!(cluster.get_readiness(0).unwrap_err().starts_with(&format!("{BLOCK_VALUES} is damaged")));

        // Only this validator has the later entries now, and only the others have the corrupt one.
        let length = FileDamage::Truncate { offset: 6001 };
        (1..HOSTS.len()).for_each(|index| cluster.restart_with_damage(index, BLOCK_VALUES, &length));
        simulation.heal_partitions();
        cluster.assert_all_recover("truncated peers").await;
    });
}

#[test]
fn validators_with_damage_in_different_entries_repair_each_other() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation, None).await;
        for kind in ["blocks-values", "certificates-values", "blocks-index", "certificates-index"] {
            let path = BLOCK_VALUES.replace("blocks-values", kind);
            for index in 0..HOSTS.len() {
                let step_bytes = if kind.ends_with("index") { 100 } else { 1000 };
                let damage = FileDamage::FlipBit { bit_offset: 8 * step_bytes * (1 + index as u64) };
                cluster.restart_with_damage(index, &path, &damage);
            }
            cluster.assert_all_recover(kind).await;
        }
        // The entries are their own index.
        let path = BLOCK_VALUES.replace("values", "index");
        (0..HOSTS.len()).for_each(|index| cluster.restart_with_damage(index, &path, &FileDamage::Delete));
        cluster.assert_all_recover("no index").await;
    });
}

#[test]
fn logs_that_an_earlier_release_has_cut_at_a_damaged_value_are_restored() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone(), None).await;
        cluster.run_for(Duration::from_secs(3)).await;
        HOSTS.iter().for_each(|host| simulation.kill_process(host));
        for (index, host) in HOSTS.into_iter().enumerate() {
            let directory = simulation.start_process(host).open_directory("log-v1").unwrap();
            for archive in ["blocks", "certificates"] {
                let name = format!("archive-{archive}-values.0000000000000000");
                let mut bytes = directory.read_file(&name).unwrap().unwrap();
                // A slot of 32 bytes starts with a key and the value's offset.
                let slots = directory.read_file(&name.replace("values", "index")).unwrap().unwrap();
                let offset = u64::from_le_bytes(*slots[32 * (10 + 5 * index) + 8..].first_chunk().unwrap()) as usize;
                bytes[offset + 7 * index] ^= 1;
                let truncated = directory.open_subdirectory("truncated").unwrap();
                truncated.write_file(&format!("{name}.{offset}"), &bytes[offset..]).unwrap();
                directory.write_file(&name, &bytes[..offset]).unwrap();
            }
        }
        cluster.processes = (0..HOSTS.len()).map(|index| cluster.start_process(index)).collect();
        cluster.assert_all_recover("cut logs").await;
        cluster.processes[0] = cluster.start_process(0);
        cluster.wait_until(|_| !simulation.list_files(HOSTS[0]).iter().any(|path| path.contains("truncated"))).await;
        cluster.assert_all_recover("no truncated files").await;
    });
}

#[test]
fn a_validator_without_retention_keeps_a_log_with_a_gap_when_its_store_is_damaged() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone(), Some(1000)).await;
        cluster.retention_ms = None;
        cluster.processes[0] = cluster.start_process(0);
        cluster.run_for(Duration::from_secs(3)).await;
        simulation.kill_process(HOSTS[0]);
        cluster.wait_until_pruned(&HOSTS[1..]).await;
        cluster.processes[0] = cluster.start_process(0);
        cluster.wait_until(|cluster| cluster.get_readiness(0).is_ok()).await;
        cluster.restart_with_damage(0, "data/store", &FLIP);
        cluster.wait_until(|cluster| cluster.get_readiness(0).is_ok()).await;
        assert!(cluster.has_set_data_aside(0));
        cluster.assert_serves_first_blocks(0, "log with a gap").await;
    });
}

#[test]
fn a_rebuilt_validator_that_waits_for_a_dead_peer_supplies_its_log_to_the_next_rebuild() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone(), Some(1000)).await;
        cluster.wait_until_pruned(&HOSTS).await;
        simulation.kill_process(HOSTS[3]);
        for (index, retention_ms) in [(0, None), (1, Some(1000))] {
            cluster.retention_ms = retention_ms;
            cluster.restart_with_damage(index, "data/store", &FLIP);
            let height = cluster.get_height(2) + 200;
            cluster.wait_until(|cluster| (0..3).all(|index| cluster.get_height(index) > height)).await;
            assert!(cluster.has_set_data_aside(index));
            assert!(cluster.get_readiness(0).unwrap_err().contains("may hold"));
        }
    });
}

#[test]
fn a_rebuilt_validator_that_waits_for_a_dead_peer_supplies_its_log_after_a_restart() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone(), Some(1000)).await;
        cluster.wait_until_pruned(&HOSTS).await;
        simulation.kill_process(HOSTS[3]);
        cluster.retention_ms = None;
        cluster.restart_with_damage(0, "data/store", &FLIP);
        let height = cluster.get_height(2) + 200;
        cluster.wait_until(|cluster| (0..3).all(|index| cluster.get_height(index) > height)).await;

        simulation.kill_process(HOSTS[0]);
        cluster.processes[0] = cluster.start_process(0);
        cluster.retention_ms = Some(1000);
        cluster.restart_with_damage(1, "data/store", &FLIP);
        let height = cluster.get_height(2) + 200;
        cluster.run_for(Duration::from_secs(100)).await;
        assert!(cluster.get_height(2) > height, "the log has halted");
    });
}

#[test]
fn a_pruned_log_is_not_set_aside_on_the_word_of_peers_that_lack_entries() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone(), Some(1000)).await;
        cluster.wait_until_pruned(&HOSTS).await;
        // The newest snapshot is above the damaged entries, so the peers still start.
        let (path, height) = ("data/log-v1/archive-blocks-values.0000000000000400", cluster.get_height(0));
        let get_last_section =
            || simulation.list_files(HOSTS[0]).into_iter().rfind(|path| path.contains("blocks-values"));
        assert_eq!(get_last_section().as_deref(), Some(path), "height {height}");
        HOSTS.iter().for_each(|host| simulation.kill_process(host));
        let length = simulation
            .start_process(HOSTS[1])
            .open_directory("log-v1")
            .unwrap()
            .open_file(&path[12..])
            .unwrap()
            .get_length()
            .unwrap();
        let damage = FileDamage::ZeroBytes { offset: length / 2, length: 8192 };
        (1..HOSTS.len()).for_each(|index| cluster.restart_with_damage(index, path, &damage));
        cluster.restart_with_damage(0, "data/store", &FLIP);
        cluster.run_for(Duration::from_secs(10)).await;
        assert!(cluster.get_readiness(1).unwrap_err().contains("lacks log entries"));
        assert!(!cluster.has_set_log_aside(0));
    });
}

#[test]
fn a_validator_is_not_ready_until_it_has_replaced_damaged_data_that_its_start_does_not_read() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone(), None).await;
        // A start reads the newest 4,096 entries at most.
        for _ in 0..3 {
            cluster.run_for(Duration::from_secs(70)).await;
        }
        for path in [BLOCK_VALUES, "data/base/0000000000.v1.segment"] {
            cluster.restart_with_damage(0, path, &FLIP);
            cluster.wait_until(|cluster| cluster.get_readiness(0).is_ok()).await;
            let network = Network::from_genesis(
                simulation.runtime(),
                &cluster.keys.genesis,
                Some(cluster.keys.validators[1].clone()),
            );
            let request = GetLogEntries { indexes: Vec::from_iter(1..=64), includes_blocks: true };
            let entries = network.call(cluster.keys.genesis.validators[0], &request, TIMEOUT).await.unwrap();
            assert_eq!(entries.iter().flat_map(|entry| &entry.block).count(), 64);
            assert_eq!(cluster.has_set_data_aside(0), path != BLOCK_VALUES);
        }
    });
}

#[test]
fn a_validator_is_ready_before_it_reads_its_old_entries_and_then_replaces_a_damaged_one() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone(), None).await;
        // The start check reads the newest 8,192 entries at most.
        for _ in 0..3 {
            cluster.run_for(Duration::from_secs(140)).await;
        }
        let read_length = |cluster: &Cluster| {
            let directory = cluster.processes[0].runtime.open_data_directory().unwrap();
            directory.find_file_length(&BLOCK_VALUES["data/".len()..]).unwrap()
        };
        let initial_length = read_length(&cluster);
        cluster.restart_with_damage(0, BLOCK_VALUES, &FLIP);
        cluster.wait_until(|cluster| cluster.get_readiness(0).is_ok()).await;
        assert_eq!(read_length(&cluster), initial_length);

        // The replacement is appended.
        cluster.wait_until(|cluster| read_length(cluster) > initial_length).await;
        cluster.assert_all_recover("old entry").await;
        let key = Some(cluster.keys.validators[1].clone());
        let network = Network::from_genesis(simulation.runtime(), &cluster.keys.genesis, key);
        let request = GetLogEntries { indexes: Vec::from_iter(1..=64), includes_blocks: true };
        let entries = network.call(cluster.keys.genesis.validators[0], &request, TIMEOUT).await.unwrap();
        assert_eq!(entries.iter().flat_map(|entry| &entry.block).count(), 64);
    });
}

#[test]
fn the_only_validator_without_retention_keeps_its_log_when_a_recent_entry_is_damaged() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone(), Some(1000)).await;
        cluster.retention_ms = None;
        cluster.processes[0] = cluster.start_process(0);
        cluster.wait_until_pruned(&HOSTS[1..]).await;
        cluster.restart_with_damage(0, "data/log-v1/archive-blocks-values.0000000000000400", &FLIP);
        cluster.wait_until(|cluster| cluster.get_readiness(0).is_ok()).await;
        cluster.assert_serves_first_blocks(0, "pruned peers").await;
    });
}

#[test]
fn a_pruned_validator_that_has_lost_the_state_of_marshal_fills_later_gaps() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone(), Some(1000)).await;
        cluster.wait_until_pruned(&HOSTS).await;
        simulation.kill_process(HOSTS[0]);
        cluster.run_for(Duration::from_secs(3)).await;
        simulation.damage_file(HOSTS[0], "data/log-v1/marshal-0.wal", &FileDamage::Delete);
        cluster.restart_with_damage(0, "data/log-v1/marshal-1.wal", &FileDamage::Delete);
        cluster.run_for(Duration::from_secs(5)).await;
        assert!(cluster.get_height(0) + 2 >= cluster.get_height(1));
    });
}

#[test]
fn a_rebuild_that_fills_the_disk_deletes_what_it_has_set_aside() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone(), None).await;
        simulation.set_isolated(HOSTS[0], true);
        cluster.restart_with_damage(0, "data/store", &FLIP);
        cluster.run_for(Duration::from_secs(2)).await;
        let has_copy = |_: &Cluster| simulation.list_files(HOSTS[0]).iter().any(|path| path.contains("rebuilding/1/"));
        assert!(has_copy(&cluster));
        simulation.set_disk_full(HOSTS[0], true);
        simulation.heal_partitions();
        cluster.wait_until(|cluster| !has_copy(cluster)).await;
        simulation.set_disk_full(HOSTS[0], false);
        cluster.assert_all_recover("full disk").await;
    });
}

#[test]
fn a_node_whose_disk_fills_before_it_sets_damaged_data_aside_waits_for_space() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone(), None).await;
        cluster.restart_with_damage(0, "data/store", &FLIP);
        simulation.wait_until(TIMEOUT, || cluster.processes[0].runtime.get_exit_request().is_some()).await;
        simulation.set_disk_full(HOSTS[0], true);
        cluster.run_for(Duration::from_secs(5)).await;
        assert_eq!(cluster.get_readiness(0), Err("starting".into()));
        simulation.set_disk_full(HOSTS[0], false);
        cluster.assert_all_recover("full disk").await;
    });
}

#[test]
fn a_validator_whose_store_disappears_restarts_and_no_check_creates_a_log_directory() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone(), None).await;
        let runtime = cluster.processes[0].runtime.clone();
        let directory = runtime.open_data_directory().unwrap();
        directory.move_entry("store", &directory, "lost-store").unwrap();
        simulation.wait_until(Duration::from_secs(1), || runtime.get_exit_request().is_some()).await;
        let temporary = tempfile::tempdir().unwrap();
        let empty = interlane_runtime::Directory::open(temporary.path()).unwrap();
        assert!(interlane_consensus::has_unpruned_log(&empty).unwrap() && !empty.contains_entry("log-v1").unwrap());
        cluster.processes[0] = cluster.start_process(0);
        cluster.assert_all_recover("lost data").await;
    });
}

#[test]
fn all_validators_recompute_their_stores_from_their_own_logs() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation, None).await;
        (0..HOSTS.len()).for_each(|index| cluster.restart_with_damage(index, "data/store", &FLIP));
        cluster.wait_until(|cluster| (0..HOSTS.len()).all(|index| cluster.get_readiness(index).is_ok())).await;
        cluster.assert_serves_first_blocks(0, "all stores").await;
    });
}

#[test]
fn damage_that_keeps_returning_stops_the_node_with_the_file_and_the_remedy() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone(), None).await;
        simulation.set_isolated(HOSTS[0], true);
        for _ in 0..4 {
            cluster.restart_with_damage(0, "data/store", &FLIP);
            cluster.run_for(Duration::from_secs(1)).await;
        }
        let error = cluster.get_readiness(0).unwrap_err();
        assert!(error.starts_with("data/store is damaged") && error.contains("replace the disk"), "{error}");
    });
}

#[test]
fn damage_once_an_hour_does_not_stop_a_node_that_is_never_ready() {
    Simulation::run(1, |simulation| async move {
        let mut keys = TestNetwork::new(1);
        let key = interlane_primitives::NodeKey::from_secret([77; 32]);
        keys.genesis.registry.chains[0].genesis = Allocation::default().compute_genesis().unwrap();
        for _ in 0..5 {
            let runtime = simulation.start_process("operator");
            let setup = NodeSetup {
                role: Role::Operator,
                network: Network::from_genesis(&runtime, &keys.genesis, Some(key.clone())),
                genesis: Arc::new(keys.genesis.clone()),
                allocations: Arc::new(|_| Ok(Allocation::default())),
                settings: Settings::default(),
            };
            let services = runtime.spawn(async move { Services::start(&setup).await.unwrap() }).await.unwrap();
            simulation.sleep(Duration::from_secs(3601)).await;
            assert!(services.get_readiness().is_err());
            runtime.open_data_directory().unwrap().report_damage("store", "a test has damaged it");
            simulation.wait_until(TIMEOUT, || runtime.get_exit_request().is_some()).await;
        }
    });
}

#[test]
fn a_full_disk_makes_a_validator_unready_and_is_not_damage() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone(), None).await;
        HOSTS[..2].iter().for_each(|host| simulation.set_disk_full(host, true));
        cluster.run_for(Duration::from_millis(500)).await;
        assert!(cluster.get_readiness(0).unwrap_err().contains("no storage space"));
        cluster.processes[1] = cluster.start_process(1);
        cluster.run_for(Duration::from_secs(30)).await;

        HOSTS[..2].iter().for_each(|host| simulation.set_disk_full(host, false));
        cluster.wait_until(|cluster| (0..HOSTS.len()).all(|index| cluster.get_readiness(index).is_ok())).await;
        assert!((0..HOSTS.len()).all(|index| !cluster.has_set_data_aside(index)));
    });
}
