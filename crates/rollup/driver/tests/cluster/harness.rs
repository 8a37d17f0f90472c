//! A simulated network with two rollups, no relayer and one funded wallet.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::U256;
use alloy_sol_types::SolCall;
use interlane_execution::abi::IGateway;
use interlane_execution::{AccountGroup, Allocation, Receipt, UnsignedTransaction, Wallet};
use interlane_follower::BaseClient;
use interlane_history::{ChainHistory, FinalizedHeader};
use interlane_network::{Direction, Network};
use interlane_primitives::{
    Address, Amount, AssetIndex, Bytes, ChainId, Delivery, Fault, FaultRequest, Feature, GATEWAY_ADDRESS, Hash,
    HistoryPolicy, NodeId, NodeKey, QueueId, QueueKind,
};
use interlane_rollup::{ChainHandle, Config, RollupHandle};
use interlane_runtime::simulation::{START_TIME_MS, Simulation};
use interlane_settlement::testing::TestNetwork;
use interlane_wire::RequestError;
use interlane_wire::base::PostFault;
use interlane_wire::rollup::{GetDeliveries, GetHistoryStatus, QueueRange};
use interlane_wire::storage::GetBatches;

pub const LEDGER: ChainId = TestNetwork::LEDGER;
pub const SOURCE: ChainId = ChainId(LEDGER.0 + 1);
pub const DESTINATION: ChainId = ChainId(LEDGER.0 + 2);
pub const QUEUE: QueueId = QueueId { producer: SOURCE, consumer: DESTINATION, kind: QueueKind::Messages };
pub const RECIPIENT: Address = Address::repeat_byte(0x77);
pub const OPERATOR: &str = "operator-0";
pub const VERIFIERS: [&str; 3] = ["verifier-0", "verifier-1", "verifier-2"];
pub const ROLLUP_HOSTS: [&str; 4] = [OPERATOR, VERIFIERS[0], VERIFIERS[1], VERIFIERS[2]];
pub const SEQUENCERS: [&str; 3] = ["sequencer-0", "sequencer-1", "sequencer-2"];
pub const VALIDATORS: [&str; 4] = ["base-0", "base-1", "base-2", "base-3"];
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Cluster {
    pub simulation: Simulation,
    pub keys: TestNetwork,
    pub config: Config,
    pub client: Network,
    pub networks: BTreeMap<&'static str, Network>,
    pub nodes: BTreeMap<&'static str, RollupHandle>,
    pub wallet: Wallet,
    nonces: BTreeMap<ChainId, u64>,
}

/// Runs `test` once every node is ready.
pub fn run_cluster(test: impl AsyncFnOnce(Cluster)) {
    run_configured_cluster(|_| {}, test);
}

/// Like [`run_cluster`], with the settings that `configure` changes.
pub fn run_configured_cluster(configure: impl FnOnce(&mut Config), test: impl AsyncFnOnce(Cluster)) {
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    drop(tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init());
    let wallet = Wallet::from_private_key(Hash::repeat_byte(1)).unwrap();
    let allocation =
        Allocation::new(vec![AccountGroup::new(vec![wallet.address()], vec![(AssetIndex::NATIVE, 1 << 60)])]);
    let mut keys = TestNetwork::new(2);
    keys.genesis.timestamp_ms = START_TIME_MS;
    // Short windows let a test outlast them in a few simulated seconds.
    let parameters = &mut keys.genesis.parameters;
    (parameters.max_anchor_lag, parameters.proof_window) = (20, 60);
    (parameters.certificate_lifetime, parameters.max_unfinalized_blocks) = (60, 30);
    for spec in &mut keys.genesis.registry.chains {
        spec.genesis = allocation.compute_genesis().unwrap();
    }
    let mut config = Config::new(
        Arc::new(keys.genesis.clone()),
        Arc::new(move |spec| Ok(if spec.id <= DESTINATION { allocation.clone() } else { Allocation::default() })),
    );
    config.checkpoint_interval = Duration::from_millis(500);
    configure(&mut config);
    let rules = &mut Arc::make_mut(&mut config.genesis).registry.rules;
    if rules.get_current_version().has(Feature::CertifiedHistory) && rules.history == HistoryPolicy::default() {
        // The interval is rounded up to 256 base blocks.
        rules.history.snapshot_interval_ms = 1;
        rules.history.retention_ms = config.retention.map(|retention| retention.as_millis() as u64);
    }
    keys.genesis.clone_from(&config.genesis);
    Simulation::run(1, |simulation| async move {
        let client = Network::from_genesis(simulation.runtime(), &keys.genesis, None);
        let (networks, nodes, nonces) = Default::default();
        let mut cluster = Cluster { simulation, keys, config, client, networks, nodes, wallet, nonces };
        for host in [&VALIDATORS[..], &SEQUENCERS, &ROLLUP_HOSTS].concat() {
            cluster.start_host(host).await;
        }
        cluster.simulation.wait_until(TIMEOUT, || cluster.nodes.values().all(|node| node.check_ready().is_ok())).await;
        test(cluster).await;
    });
}

impl Cluster {
    fn get_key(&self, host: &str) -> NodeKey {
        let TestNetwork { genesis, validators, sequencers, verifiers, operator, .. } = &self.keys;
        let mut keys = validators.iter().chain(sequencers).chain(verifiers).chain([operator]);
        keys.find(|key| genesis.registry.addresses[&key.id()] == format!("{host}:1")).unwrap().clone()
    }

    pub fn get_node_id(&self, host: &str) -> NodeId {
        self.get_key(host).id()
    }

    /// Starts the process of `host`, killing the previous one.
    pub async fn start_host(&mut self, host: &'static str) {
        let genesis = self.config.genesis.clone();
        let network = Network::from_genesis(&self.simulation.start_process(host), &genesis, Some(self.get_key(host)));
        let retention_ms = self.config.retention.map(|retention| retention.as_millis() as u64);
        if VALIDATORS.contains(&host) {
            let config = interlane_validator::Config { retention_ms, ..Default::default() };
            interlane_validator::start(&network, genesis.clone(), config).await.unwrap();
            let config = interlane_availability::Config { retention_ms, segment_size_bytes: 512, ..Default::default() };
            interlane_availability::start(&network, genesis.clone(), config).unwrap();
        }
        if SEQUENCERS.contains(&host) {
            interlane_sequencer::start(&network, genesis, Default::default()).unwrap();
        } else {
            let base_client = BaseClient::new(&network, &genesis).unwrap();
            self.nodes.insert(host, interlane_rollup::start(&network, base_client, self.config.clone()).unwrap());
        }
        network.listen(&format!("{host}:1")).unwrap();
        self.networks.insert(host, network);
    }

    /// Starts `hosts` with empty disks, and waits until they are ready.
    pub async fn rebuild_hosts(&mut self, hosts: &[&'static str]) {
        hosts.iter().for_each(|host| self.simulation.wipe_disk(host));
        for host in hosts {
            self.start_host(host).await;
        }
        self.simulation.wait_until(TIMEOUT, || hosts.iter().all(|host| self.nodes[host].check_ready().is_ok())).await;
    }

    /// Returns the history of [`SOURCE`].
    pub fn get_history(&self, host: &str) -> ChainHistory {
        self.get_chain(host, SOURCE).get_history().unwrap().clone()
    }

    /// Waits until `host`, which must have loaded a snapshot of [`SOURCE`], has restored all that it can.
    pub async fn wait_for_backfill(&self, host: &str) {
        let history = self.get_history(host);
        assert!(history.get_import_count() > 0 || history.is_backfill_pending(), "{host} has loaded no snapshot");
        self.simulation.wait_until(TIMEOUT, || !history.is_backfill_pending()).await;
    }

    /// Waits until the floor is above the current base block.
    pub async fn wait_for_floor(&self) {
        let get_header = || self.nodes[VALIDATORS[0]].get_base_finalized().header.clone();
        let height = get_header().height;
        self.simulation.wait_until(2 * TIMEOUT, || get_header().get_floor_height() > height).await;
    }

    /// Returns the blocks of [`SOURCE`] with `numbers`.
    pub fn read_blocks(&self, host: &str, numbers: RangeInclusive<u64>) -> Vec<(FinalizedHeader, Vec<Receipt>)> {
        let history = self.get_history(host);
        let read_block = |number| {
            (history.get_header(number).unwrap().unwrap(), history.get_block(number).unwrap().unwrap().receipts.clone())
        };
        numbers.map(read_block).collect()
    }

    /// Makes the storage nodes deny every batch, so that no replay is possible.
    pub fn withhold_batches(&self) {
        for host in VALIDATORS {
            self.networks[host]
                .intercept_responses::<GetBatches>(Direction::Outgoing, |_, batches| Some(vec![None; batches.len()]));
        }
    }

    /// Makes the rollup nodes that run now answer no request for their history, so that no copy is possible.
    pub fn withhold_history(&self) {
        for host in ROLLUP_HOSTS {
            self.networks[host].intercept_responses::<GetHistoryStatus>(Direction::Outgoing, |_, _| None);
        }
    }

    pub fn get_chain(&self, host: &str, chain: ChainId) -> ChainHandle {
        self.nodes[host].get_chain(chain).unwrap()
    }

    pub async fn sleep_ms(&self, duration_ms: u64) {
        self.simulation.sleep(Duration::from_millis(duration_ms)).await;
    }

    /// Signs the wallet's next transaction on `chain`, which pays 1 to [`RECIPIENT`] on `destination`.
    pub fn sign_payment(&mut self, chain: ChainId, destination: ChainId) -> Bytes {
        let value = U256::from(1);
        let call = IGateway::sendCall::from((destination.0, RECIPIENT, Address::ZERO, value, 0, 0, Default::default()));
        let (to, input) =
            if chain == destination { (RECIPIENT, Vec::new()) } else { (GATEWAY_ADDRESS, call.abi_encode()) };
        let next_nonce = self.nonces.entry(chain).or_default();
        let nonce = std::mem::replace(next_nonce, *next_nonce + 1);
        self.wallet.sign_transaction(UnsignedTransaction {
            chain,
            nonce,
            gas_limit: 200_000,
            to: Some(to),
            value,
            input: input.into(),
            ..Default::default()
        })
    }

    /// Submits one payment every 20 ms, each of which `host` must admit.
    pub async fn send_payments(&mut self, host: &str, chain: ChainId, destination: ChainId, count: usize) {
        for _ in 0..count {
            let transaction = self.sign_payment(chain, destination);
            self.get_chain(host, chain).submit_transactions(vec![transaction]).await.remove(0).unwrap();
            self.sleep_ms(20).await;
        }
    }

    /// Returns the finalized balance of [`RECIPIENT`], if `host` is ready.
    pub fn get_balance(&self, host: &str, chain: ChainId) -> Option<Amount> {
        Some(self.nodes[host].get_chain(chain)?.get_finalized_state().ok()?.get_account(RECIPIENT).balance)
    }

    pub fn get_pending_balance(&self, host: &str) -> Amount {
        self.get_chain(host, SOURCE).get_pending_state().unwrap().get_account(RECIPIENT).balance
    }

    pub async fn wait_for_balance(&self, hosts: &[&str], chain: ChainId, expected: Amount) {
        self.simulation
            .wait_until(TIMEOUT, || hosts.iter().all(|host| self.get_balance(host, chain) == Some(expected)))
            .await;
    }

    /// Waits until `host` is ready, and checks that its first answer is `expected`.
    pub async fn assert_first_balance(&self, host: &str, expected: Amount) {
        self.simulation.wait_until(TIMEOUT, || self.get_balance(host, SOURCE).is_some()).await;
        assert_eq!(self.get_balance(host, SOURCE), Some(expected), "first answer of {host}");
    }

    pub async fn fetch_delivery(
        &self,
        host: &str,
        producer: ChainId,
        consumer: ChainId,
        start: u64,
    ) -> Result<Arc<Delivery>, RequestError> {
        let queue = QueueId { producer, consumer, kind: QueueKind::Messages };
        let request = GetDeliveries { header: None, ranges: vec![QueueRange { queue, start, end: u64::MAX }] };
        self.client.call(self.get_node_id(host), &request, TIMEOUT).await.unwrap().remove(0)
    }

    pub fn request_fault(&self, fault: Fault) {
        let request = self.keys.fault_key.sign(self.keys.id(), FaultRequest { sequence: 1, fault });
        self.client.broadcast(&self.keys.genesis.validators, &PostFault(request));
    }
}
