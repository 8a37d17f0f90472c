//! The simulated hosts, each running the production services of one node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use interlane_execution::Allocation;
use interlane_execution::abi::derive_asset_address;
use interlane_faults::ByzantineNode;
use interlane_launcher::{AllocationLoader, NodeSetup, Services, Settings};
use interlane_network::Network;
use interlane_primitives::{
    ApprovedChange, AssetIndex, AssetSpec, ChainId, ChainSpec, Feature, Genesis, Hashable, NodeId, NodeKey,
    RegistryChange, RegistryOperation, RulesSchedule,
};
use interlane_rollup::ChainHandle;
use interlane_rpc_types::Role;
use interlane_runtime::simulation::{START_TIME_MS, Simulation};
use interlane_runtime::{ExitRequest, Runtime};
use interlane_settlement::testing::TestNetwork;
use interlane_wire::Method;

use crate::scenario::Scenario;
use crate::schedule::Schedule;

/// The name of a simulated host.
pub type Host = &'static str;

pub const VALIDATORS: [Host; 4] = ["base-0", "base-1", "base-2", "base-3"];
/// Each can replace the validator at its index. It runs only in the scenario that does so.
pub const SUCCESSORS: [Host; 4] = ["base-4", "base-5", "base-6", "base-7"];
pub const SEQUENCERS: [Host; 3] = ["sequencer-0", "sequencer-1", "sequencer-2"];
pub const VERIFIERS: [Host; 3] = ["verifier-0", "verifier-1", "verifier-2"];
pub const OPERATOR: Host = "operator-0";
pub const RELAYERS: [Host; 2] = ["relayer-0", "relayer-1"];

pub const LEDGER: ChainId = TestNetwork::LEDGER;
pub const ROLLUPS: [ChainId; 2] = [ChainId(LEDGER.0 + 1), ChainId(LEDGER.0 + 2)];
pub const CHAINS: [ChainId; 3] = [LEDGER, ROLLUPS[0], ROLLUPS[1]];
/// Exists only after a change of the registry.
pub const ADDED_ROLLUP: ChainId = ChainId(LEDGER.0 + 3);

pub fn list_hosts() -> Vec<Host> {
    [&VALIDATORS[..], &SEQUENCERS, &VERIFIERS, &[OPERATOR], &RELAYERS].concat()
}

/// One run of a node, from its start to its crash.
pub struct Process {
    pub runtime: Runtime,
    pub services: Arc<OnceLock<Services>>,
    /// Present if the schedule has a lie for the node.
    pub liar: Option<Arc<ByzantineNode>>,
}

pub struct Cluster {
    pub simulation: Simulation,
    pub genesis: Arc<Genesis>,
    pub fault_key: NodeKey,
    pub allocations: AllocationLoader,
    /// The hosts whose nodes run unless a fault stops them.
    pub hosts: Vec<Host>,
    pub processes: BTreeMap<Host, Process>,
    /// The sequence number of the next change of the registry.
    pub change_count: u64,
    /// Any other host that reports damage fails the run.
    pub damaged_hosts: BTreeSet<Host>,
    network: OnceLock<Network>,
    addresses: BTreeMap<NodeId, String>,
    identities: BTreeMap<Host, (Role, Option<NodeKey>)>,
    governors: Vec<NodeKey>,
    settings: Settings,
}

impl Cluster {
    /// Creates the genesis, with `allocation` on every chain, and starts nothing.
    pub fn new(simulation: Simulation, schedule: &Schedule, mut allocation: Allocation) -> anyhow::Result<Self> {
        let TestNetwork { mut genesis, validators, sequencers, verifiers, operator, governors, fault_key } =
            TestNetwork::new(ROLLUPS.len() as u64);
        (genesis.timestamp_ms, genesis.parameters) = (START_TIME_MS, schedule.parameters);
        genesis.registry.rules = RulesSchedule::from_genesis_version(schedule.genesis_rules);
        if schedule.genesis_rules.has(Feature::CertifiedHistory) {
            genesis.registry.rules.history = schedule.get_history_policy();
        }
        if schedule.scenario == Some(Scenario::CorruptCommittee) {
            crate::committee::extend_genesis(&mut genesis.registry, &mut allocation);
        }
        if schedule.scenario == Some(Scenario::Issuer) {
            genesis.registry.assets.push(crate::scenario::issuer::create_asset());
        }
        for chain in &mut genesis.registry.chains {
            chain.genesis = allocation.compute_genesis()?;
        }
        let keys = [
            (Role::Base, validators),
            (Role::Sequencer, sequencers),
            (Role::Verifier, verifiers),
            (Role::Operator, vec![operator]),
        ];
        let identities = keys.into_iter().flat_map(|(role, keys)| keys.into_iter().map(move |key| (role, Some(key))));
        let successors =
            (100..).zip(SUCCESSORS).map(|(byte, host)| (host, (Role::Base, Some(NodeKey::from_secret([byte; 32])))));

        let mut settings = Settings { retention_ms: schedule.retention_ms, ..Settings::default() };
        settings.rollup.max_replay_ms = schedule.max_replay_ms;
        settings.rollup.state_memory_bytes = Some(schedule.state_memory_bytes);
        // Small values, so that a run of seconds has several checkpoints and segments.
        settings.rollup.checkpoint_interval_ms = Some(700);
        settings.storage.segment_size_bytes = 16 * 1024;
        settings.relayer.count = RELAYERS.len() as u16;
        Ok(Self {
            network: OnceLock::new(),
            change_count: 0,
            damaged_hosts: BTreeSet::new(),
            addresses: genesis.registry.addresses.clone(),
            simulation,
            genesis: Arc::new(genesis),
            fault_key,
            allocations: Arc::new(move |hash| {
                Ok(if hash == allocation.compute_hash() { allocation.clone() } else { Allocation::default() })
            }),
            hosts: list_hosts(),
            processes: BTreeMap::new(),
            identities: list_hosts()
                .into_iter()
                .zip(identities.chain(std::iter::repeat((Role::Relayer, None))))
                .chain(successors)
                .collect(),
            governors,
            settings,
        })
    }

    /// Starts the node of `host` on whatever its disk holds.
    pub fn start_node(&mut self, host: Host, can_lie: bool) -> anyhow::Result<()> {
        let (runtime, (role, key)) = (self.simulation.start_process(host), self.identities[host].clone());
        let network = Network::from_genesis(&runtime, &self.genesis, key);
        if let Some(address) = self.addresses.get(&network.node_id()) {
            network.listen(address)?;
        }
        let liar = can_lie.then(|| ByzantineNode::install(&network, self.genesis.clone())).transpose()?;
        let mut settings = self.settings.clone();
        settings.relayer.index = RELAYERS.iter().position(|relayer| *relayer == host).unwrap_or(0) as u16;
        let setup =
            NodeSetup { role, network, genesis: self.genesis.clone(), allocations: self.allocations.clone(), settings };
        let services = Arc::new(OnceLock::new());
        let started_services = services.clone();
        runtime.spawn(async move {
            let services =
                Services::start(&setup).await.unwrap_or_else(|error| panic!("{host} did not start: {error}"));
            started_services.get_or_init(|| services);
        });
        self.processes.insert(host, Process { runtime, services, liar });
        Ok(())
    }

    /// Returns the driver's own endpoint. The first call draws its key from the simulation's seed.
    pub fn get_network(&self) -> &Network {
        self.network.get_or_init(|| Network::from_genesis(self.simulation.runtime(), &self.genesis, None))
    }

    pub fn get_node_key(&self, host: Host) -> &NodeKey {
        self.identities[host].1.as_ref().expect("only relayers have no key")
    }

    pub fn get_node_id(&self, host: Host) -> NodeId {
        self.get_node_key(host).id()
    }

    /// Makes `host` listen on `address` from its next start.
    pub fn move_node(&mut self, host: Host, address: String) {
        self.get_network().set_address(self.get_node_id(host), &address);
        self.addresses.insert(self.get_node_id(host), address);
    }

    /// Returns the hosts that ask for a restart. A node that stops, or that reports damage where there is none, is an error.
    pub fn list_restart_requests(&self) -> anyhow::Result<Vec<Host>> {
        let mut hosts = Vec::new();
        for (&host, Process { runtime, .. }) in &self.processes {
            if let Some(damage) = runtime.disk_health().get_damage() {
                anyhow::ensure!(self.damaged_hosts.contains(host), "{host} has intact files, but reports: {damage}");
            }
            match runtime.get_exit_request() {
                Some(ExitRequest::Restart) => hosts.push(host),
                Some(ExitRequest::Error(message)) => anyhow::bail!("{host} stopped: {message}"),
                None => {}
            }
        }
        Ok(hosts)
    }

    /// Sends `request` to every validator.
    pub fn post_request(&self, request: impl Method) {
        let validators = self.hosts.iter().filter(|host| self.identities[*host].0 == Role::Base);
        for validator in validators.map(|host| self.get_node_id(host)) {
            self.get_network().runtime().spawn(self.get_network().call(validator, &request, Duration::from_secs(1)));
        }
    }

    /// Returns the operations that [`crate::schedule::Fault::ChangeRegistry`] describes.
    pub fn list_change_operations(&self, verifier: Host) -> anyhow::Result<Vec<RegistryOperation>> {
        let spec = self.genesis.registry.chains[1].clone();
        let (chain, mut operators, mut verifiers) = (spec.id, spec.operators.clone(), spec.verifiers.clone());
        let verifier_index = VERIFIERS.iter().position(|host| *host == verifier).expect("the host is a verifier");
        std::mem::swap(&mut operators[0], &mut verifiers[verifier_index]);
        let (address, issuer) =
            (derive_asset_address(AssetIndex(self.genesis.registry.assets.len() as u16)), [1; 20].into());
        let genesis = Allocation::default().compute_genesis()?;
        Ok(vec![
            RegistryOperation::SetOperators { chain, operators },
            RegistryOperation::SetVerifiers { chain, verifiers, threshold: spec.threshold },
            RegistryOperation::AddChain(ChainSpec { id: ADDED_ROLLUP, name: "added".into(), genesis, ..spec }),
            RegistryOperation::AddAsset(AssetSpec {
                symbol: "NEW".into(),
                address,
                issuer,
                issued_amount: 1_000,
                ..AssetSpec::default()
            }),
        ])
    }

    /// Returns the next change, with `operations` and the governors' signatures.
    pub fn approve_change(&self, operations: Vec<RegistryOperation>) -> ApprovedChange {
        let change = RegistryChange { sequence: self.change_count, operations };
        let sign_change = |key: &NodeKey| key.sign_hash(self.genesis.compute_network_id(), change.compute_hash());
        ApprovedChange { signatures: self.governors.iter().map(sign_change).collect(), change }
    }

    /// Returns every chain of every running node.
    pub fn list_chain_handles(&self) -> Vec<(Host, ChainHandle)> {
        let nodes =
            self.processes.iter().filter_map(|(host, process)| Some((*host, process.services.get()?.rollup.as_ref()?)));
        nodes.flat_map(|(host, node)| node.list_chains().into_iter().map(move |chain| (host, chain))).collect()
    }

    /// Checks that every running node is ready.
    pub fn check_ready(&self) -> anyhow::Result<()> {
        self.processes.keys().try_for_each(|host| self.check_node_ready(host))
    }

    pub fn check_node_ready(&self, host: Host) -> anyhow::Result<()> {
        let services = self.processes.get(host).and_then(|process| process.services.get());
        let readiness = services.map_or(Err("it is starting".into()), Services::get_readiness);
        // A relayer reports the corrupt rollup's withheld records in this way, and goes on relaying.
        if readiness.as_ref().is_err_and(|reason| reason.ends_with("has no channel records of 1 chains"))
            && self.genesis.registry.find_chain(crate::committee::CORRUPT_ROLLUP).is_some()
        {
            return Ok(());
        }
        readiness.map_err(|reason| anyhow::anyhow!("{host} is not ready: {reason}"))
    }
}
