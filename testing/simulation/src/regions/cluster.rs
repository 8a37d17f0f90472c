//! The simulated nodes, their links and their faults.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use interlane_execution::Allocation;
use interlane_follower::BaseClient;
use interlane_launcher::{AllocationLoader, NodeSetup, Services, Settings, derive_consensus_parameters};
use interlane_network::{Direction, Network};
use interlane_primitives::{ChainId, Genesis, Height, NodeId, NodeKey, get_fault_tolerance};
use interlane_rollup::ChainHandle;
use interlane_rpc_types::Role;
use interlane_runtime::simulation::{LinkConfig, START_TIME_MS, Simulation};
use interlane_settlement::testing::TestNetwork;
use interlane_wire::base::ChainFilter;
use interlane_wire::sequencer::ShareSlot;
use parking_lot::Mutex;
use rand::prelude::*;

use crate::{Arguments, Fault};

const ROLLUP_COUNT: usize = 3;
const RELAYER_COUNT: usize = 2;
const SLOW_LINK_DELAY: Duration = Duration::from_millis(100);

struct Host {
    name: String,
    role: Role,
    /// Among the hosts of `role`.
    index: usize,
    region: usize,
    key: NodeKey,
    services: Arc<OnceLock<Services>>,
    /// Set once a fault has paused the host for good.
    is_dead: Arc<AtomicBool>,
}

/// Unix times in milliseconds.
#[derive(Default)]
pub struct EventTimes {
    /// When each slot was signed, by its timestamp, which trails the clocks.
    pub slots: BTreeMap<u64, u64>,
    /// When each base block was proposed.
    pub blocks: BTreeMap<Height, u64>,
}

pub struct Cluster {
    pub simulation: Simulation,
    pub genesis: Arc<Genesis>,
    pub event_times: Arc<Mutex<EventTimes>>,
    /// The regions that have a node of every rollup, and that no fault stops.
    pub client_regions: Vec<usize>,
    hosts: Vec<Host>,
    round_trips_ms: &'static [&'static [u32]],
}

fn create_hosts(arguments: &Arguments) -> Vec<Host> {
    let counts = [
        (Role::Base, arguments.validator_count),
        (Role::Storage, arguments.storage_count),
        (Role::Sequencer, 3),
        (Role::Verifier, 3),
        (Role::Operator, ROLLUP_COUNT),
        (Role::Relayer, RELAYER_COUNT),
    ];
    let mut rng = StdRng::seed_from_u64(arguments.seed);
    let create_host = |(role, index)| Host {
        name: format!("{role}-{index}"),
        role,
        index,
        region: index % arguments.layout.get_round_trips_ms().len(),
        key: NodeKey::from_secret(rng.random()),
        services: Arc::default(),
        is_dead: Arc::default(),
    };
    counts.into_iter().flat_map(|(role, count)| (0..count).map(move |index| (role, index))).map(create_host).collect()
}

fn create_genesis(hosts: &[Host], round_trip_ms: u32, allocation: &Allocation) -> anyhow::Result<Genesis> {
    let list_ids = |role| Vec::from_iter(hosts.iter().filter(|host| host.role == role).map(|host| host.key.id()));
    let mut genesis = TestNetwork::new(ROLLUP_COUNT as u64).genesis;
    (genesis.timestamp_ms, genesis.validators) = (START_TIME_MS, list_ids(Role::Base));
    let (registry, storage_nodes) = (&mut genesis.registry, list_ids(Role::Storage));
    registry.rules.membership.parameters =
        derive_consensus_parameters(round_trip_ms, genesis.parameters.block_time_ms, genesis.validators.len());
    registry.addresses = hosts.iter().map(|host| (host.key.id(), format!("{}:1", host.name))).collect();
    registry.sequencers = list_ids(Role::Sequencer);
    registry.storage_groups = vec![if storage_nodes.is_empty() { list_ids(Role::Base) } else { storage_nodes }];
    for (index, chain) in registry.chains.iter_mut().enumerate() {
        chain.genesis = allocation.compute_genesis()?;
        if index == 0 {
            chain.verifiers = list_ids(Role::Base);
            chain.threshold = u16::try_from(get_fault_tolerance(chain.verifiers.len()) + 1)?;
        } else {
            (chain.operators, chain.verifiers) = (vec![list_ids(Role::Operator)[index - 1]], list_ids(Role::Verifier));
            chain.batchers.rotate_right(index % 3);
        }
    }
    Ok(genesis)
}

impl Cluster {
    /// Returns once every node is ready.
    pub async fn start(simulation: Simulation, arguments: &Arguments, allocation: Allocation) -> anyhow::Result<Self> {
        let (hosts, round_trips_ms) = (create_hosts(arguments), arguments.layout.get_round_trips_ms());
        let round_trip_ms = round_trips_ms.iter().copied().flatten().copied().max().unwrap_or(0);
        let mut genesis = create_genesis(&hosts, round_trip_ms, &allocation)?;
        let parameters = &mut genesis.registry.rules.membership.parameters;
        parameters.term_length = arguments.term_length.unwrap_or(parameters.term_length);
        let genesis = Arc::new(genesis);
        let is_running = |&region: &usize| arguments.fault != Fault::DeadRegion || region != arguments.fault_region;
        let client_regions = (0..3).filter(is_running).collect();
        let cluster = Self { simulation, genesis, event_times: Arc::default(), client_regions, hosts, round_trips_ms };
        let allocations: AllocationLoader = Arc::new(move |_| Ok(allocation.clone()));
        cluster.hosts.iter().try_for_each(|host| cluster.start_node(host, allocations.clone()))?;
        let is_ready = |host: &Host| host.services.get().is_some_and(|services| services.get_readiness().is_ok());
        cluster.simulation.wait_until(Duration::from_secs(60), || cluster.hosts.iter().all(is_ready)).await;
        cluster.record_block_times().await?;
        Ok(cluster)
    }

    fn start_node(&self, host: &Host, allocations: AllocationLoader) -> anyhow::Result<()> {
        self.set_links(host, Duration::ZERO);
        let runtime = self.simulation.start_process(&host.name);
        let network = Network::from_genesis(&runtime, &self.genesis, Some(host.key.clone()));
        network.listen(&self.genesis.registry.addresses[&host.key.id()])?;
        let (event_times, clock) = (self.event_times.clone(), runtime.clone());
        network.intercept_requests(Direction::Outgoing, move |_, ShareSlot(slot)| {
            if !slot.entries.is_empty() {
                event_times.lock().slots.entry(slot.header.value.timestamp_ms).or_insert(clock.get_unix_time_ms());
            }
            Some(ShareSlot(slot))
        });
        let mut settings = Settings::default();
        (settings.relayer.index, settings.relayer.count) = (host.index as u16, RELAYER_COUNT as u16);
        let setup = NodeSetup { role: host.role, network, genesis: self.genesis.clone(), allocations, settings };
        let services = host.services.clone();
        runtime.spawn(async move {
            let started = Services::start(&setup).await.expect("the node starts");
            services.get_or_init(|| started);
        });
        Ok(())
    }

    async fn record_block_times(&self) -> anyhow::Result<()> {
        let network = Network::from_genesis(self.simulation.runtime(), &self.genesis, None);
        let no_chains = ChainFilter::Only(Default::default());
        let mut feed = BaseClient::new(&network, &self.genesis)?.follow_latest(no_chains, false).await;
        let event_times = self.event_times.clone();
        self.simulation.runtime().spawn(async move {
            while let Ok(event) = feed.next().await {
                event_times.lock().blocks.insert(event.block.header.height, event.block.header.timestamp_ms);
            }
        });
        Ok(())
    }

    fn set_links(&self, source: &Host, extra_delay: Duration) {
        for destination in self.hosts.iter().filter(|host| host.name != source.name) {
            self.set_link(source, destination, extra_delay);
        }
    }

    fn set_link(&self, source: &Host, destination: &Host, extra_delay: Duration) {
        let round_trip = Duration::from_millis(self.round_trips_ms[source.region][destination.region].into());
        let latency = (round_trip / 2 + extra_delay).max(LinkConfig::default().latency);
        self.simulation.set_link(&source.name, &destination.name, LinkConfig { latency, ..LinkConfig::default() });
    }

    fn iter_hosts(&self, role: Role) -> impl Iterator<Item = &Host> + Clone {
        self.hosts.iter().filter(move |host| host.role == role)
    }

    /// Gives the validators the sync delays and the random pauses of `arguments`.
    pub fn slow_validators(&self, arguments: &Arguments) {
        for host in self.iter_hosts(Role::Base) {
            let is_worst = host.index + 1 == arguments.validator_count;
            if let sync_ms @ 1.. = arguments.worst_sync_ms.filter(|_| is_worst).unwrap_or(arguments.sync_ms) {
                self.simulation.set_sync_delay(&host.name, Duration::from_millis(sync_ms));
            }
            if let percent @ 1.. = arguments.worst_pause_percent.filter(|_| is_worst).unwrap_or(arguments.pause_percent)
            {
                self.start_random_pauses(host, Duration::from_millis(arguments.max_pause_ms), percent);
            }
        }
    }

    fn start_random_pauses(&self, host: &Host, max_pause: Duration, pause_percent: u32) {
        let (simulation, name, is_dead) = (self.simulation.clone(), host.name.clone(), host.is_dead.clone());
        let (mut rng, max_run) = (simulation.runtime().create_rng(), max_pause * (100 - pause_percent) / pause_percent);
        self.simulation.runtime().spawn(async move {
            for (is_paused, max_duration) in [(false, max_run), (true, max_pause)].into_iter().cycle() {
                simulation.set_paused(&name, is_paused || is_dead.load(Ordering::Relaxed));
                simulation.sleep(rng.random_range(Duration::ZERO..max_duration)).await;
            }
        });
    }

    pub fn inject_fault(&self, arguments: &Arguments) {
        let Arguments { fault, fault_region: region, lag_ms, .. } = *arguments;
        let pause_host = |host: &Host| {
            host.is_dead.store(true, Ordering::Relaxed);
            self.simulation.set_paused(&host.name, true);
        };
        let block_slots = |validator: &Host| {
            (self.iter_hosts(Role::Sequencer))
                .for_each(|sequencer| self.simulation.set_link_blocked(&sequencer.name, &validator.name, true));
        };
        let delay_input = |validator: &Host| {
            (self.hosts.iter().filter(|host| host.name != validator.name))
                .for_each(|source| self.set_link(source, validator, Duration::from_millis(lag_ms)));
        };
        let select_one = |role| self.iter_hosts(role).filter(|host| host.region == region).take(1);
        let fault_tolerance = get_fault_tolerance(self.genesis.validators.len());
        match fault {
            Fault::None => {}
            Fault::DeadValidator => select_one(Role::Base).for_each(pause_host),
            Fault::DeadThird => self.iter_hosts(Role::Base).take(fault_tolerance).for_each(pause_host),
            Fault::DeadRegion => self.hosts.iter().filter(|host| host.region == region).for_each(pause_host),
            Fault::DeadSequencer => select_one(Role::Sequencer).for_each(pause_host),
            Fault::SlowValidator => select_one(Role::Base).for_each(|host| self.set_links(host, SLOW_LINK_DELAY)),
            Fault::LaggingValidator => select_one(Role::Base).for_each(delay_input),
            Fault::CensoringValidator => select_one(Role::Base).for_each(block_slots),
            Fault::CensoringThird => {
                let by_key: BTreeMap<NodeId, _> =
                    self.iter_hosts(Role::Base).map(|host| (host.key.id(), host)).collect();
                by_key.into_values().take(fault_tolerance).for_each(block_slots);
            }
        }
    }

    pub fn list_rollups(&self) -> Vec<ChainId> {
        self.genesis.registry.chains.iter().skip(1).map(|spec| spec.id).collect()
    }

    /// Returns the node of `chain` in `region`: its operator, or else a verifier.
    pub fn get_endpoint(&self, chain: ChainId, region: usize) -> ChainHandle {
        let hosts = self.iter_hosts(Role::Operator).chain(self.iter_hosts(Role::Verifier));
        let find_chain = |host: &Host| host.services.get()?.rollup.as_ref()?.get_chain(chain);
        hosts.filter(|host| host.region == region).find_map(find_chain).expect("the region has a verifier")
    }

    pub fn get_time_ms(&self) -> u64 {
        self.simulation.runtime().get_unix_time_ms()
    }
}
