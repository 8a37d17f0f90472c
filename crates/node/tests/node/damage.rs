//! Simulated validators with damaged files and full disks.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use interlane_api::Role;
use interlane_execution::Allocation;
use interlane_network::Network;
use interlane_node::{NodeSetup, Services, Settings};
use interlane_primitives::Height;
use interlane_runtime::simulation::{FileDamage, START_TIME_MS, Simulation};
use interlane_runtime::{ExitRequest, Runtime};
use interlane_settlement::testing::TestNetwork;
use interlane_wire::base::GetBlocks;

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
}

#[test]
fn a_validator_serves_its_blocks_once_it_is_ready_after_damage_to_any_file() {
    std::thread::scope(|scope| {
        for kind_index in 0..5 {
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
        for (index, prefix) in ["data/store", "data/log-v1/archive-blocks-keys", "data/base/0"].into_iter().enumerate()
        {
            let path = simulation.list_files(HOSTS[index]).into_iter().rfind(|path| path.starts_with(prefix)).unwrap();
            cluster.restart_with_damage(index, &path, &FileDamage::Delete);
            cluster.wait_until(|cluster| cluster.get_readiness(index).is_ok()).await;
            assert!(cluster.has_set_data_aside(index), "{path}");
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
        assert_eq!([0, 1, 2, 3].map(|index| cluster.has_set_data_aside(index)), [true, true, true, false]);
    });
}

#[test]
fn entries_that_follow_a_corrupt_one_are_kept_when_the_log_is_opened() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone(), None).await;
        simulation.set_isolated(HOSTS[0], true);
        cluster.restart_with_damage(0, BLOCK_VALUES, &FLIP);
        cluster.run_for(Duration::from_secs(5)).await;
        assert!(cluster.get_readiness(0).unwrap_err().starts_with(&format!("{BLOCK_VALUES} is damaged")));
        let tail_prefix = BLOCK_VALUES.replace("log-v1", "log-v1/truncated");
        assert!(simulation.list_files(HOSTS[0]).iter().any(|path| path.starts_with(&tail_prefix)));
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
