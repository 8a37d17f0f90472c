//! Every role of a network with two rollups, one funded wallet and one archive.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::U256;
use alloy_sol_types::SolCall;
use interlane_archive::Handle;
use interlane_audit::{AuditConfig, AuditError, AuditReport, Auditor};
use interlane_execution::abi::IGateway;
use interlane_execution::{AccountGroup, Allocation, UnsignedTransaction, Wallet};
use interlane_launcher::{AllocationLoader, NodeSetup, Services, Settings};
use interlane_network::{Direction, Network};
use interlane_primitives::{Address, AssetIndex, ChainId, GATEWAY_ADDRESS, Genesis, Hash, Height, NodeKey};
use interlane_rpc_types::Role;
use interlane_runtime::simulation::{START_TIME_MS, Simulation};
use interlane_settlement::testing::TestNetwork;
use interlane_wire::snapshot::GetManifest;

use super::store::TestStore;

pub const SOURCE: ChainId = ChainId(TestNetwork::LEDGER.0 + 1);
pub const DESTINATION: ChainId = ChainId(TestNetwork::LEDGER.0 + 2);
pub const RECIPIENT: Address = Address::repeat_byte(0x77);
pub const ARCHIVER: &str = "archiver-0";
pub const TIMEOUT: Duration = Duration::from_secs(150);
const OPERATOR: &str = "operator-0";

pub struct Cluster {
    pub simulation: Simulation,
    pub keys: TestNetwork,
    pub settings: Settings,
    pub store: Arc<TestStore>,
    pub nodes: BTreeMap<String, Services>,
    networks: Vec<(Role, Network)>,
    pub payment_count: u64,
    allocations: AllocationLoader,
    pub wallet: Wallet,
}

pub fn create_archiver_key() -> NodeKey {
    NodeKey::from_secret([200; 32])
}

/// Runs `test` once every node is ready. The archiver has not been started.
pub fn run_cluster(configure: impl FnOnce(&mut Genesis, &mut Settings), test: impl AsyncFnOnce(Cluster)) {
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    drop(tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init());
    let wallet = Wallet::from_private_key(Hash::repeat_byte(1)).unwrap();
    let allocation =
        Allocation::new(vec![AccountGroup::new(vec![wallet.address()], vec![(AssetIndex::NATIVE, 1 << 60)])]);
    let (mut keys, mut settings, store) = (TestNetwork::new(2), Settings::default(), Arc::<TestStore>::default());
    keys.genesis.timestamp_ms = START_TIME_MS;
    // Short windows let the validators prune early.
    let parameters = &mut keys.genesis.parameters;
    (parameters.max_anchor_lag, parameters.proof_window) = (20, 60);
    (parameters.certificate_lifetime, parameters.max_unfinalized_blocks) = (60, 30);
    keys.genesis.registry.chains.iter_mut().for_each(|spec| spec.genesis = allocation.compute_genesis().unwrap());
    (settings.archive.location, settings.archive.scan_interval_ms) = (Some(store.to_location()), 2_000);
    settings.storage.segment_size_bytes = 512;
    configure(&mut keys.genesis, &mut settings);
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster {
            simulation,
            keys,
            settings,
            store,
            nodes: BTreeMap::new(),
            networks: Vec::new(),
            payment_count: 0,
            allocations: Arc::new(move |_| Ok(allocation.clone())),
            wallet,
        };
        let TestNetwork { validators, sequencers, verifiers, operator, .. } = &cluster.keys;
        let roles = [
            (Role::Base, validators.clone()),
            (Role::Sequencer, sequencers.clone()),
            (Role::Verifier, verifiers.clone()),
            (Role::Operator, vec![operator.clone()]),
            (Role::Relayer, vec![NodeKey::from_secret([201; 32])]),
        ];
        for (role, keys) in roles {
            for (index, key) in keys.into_iter().enumerate() {
                cluster.start_node(&format!("{role}-{index}"), role, key, cluster.settings.clone()).await;
            }
        }
        cluster.wait_until(|cluster| cluster.nodes.values().all(|node| node.get_readiness().is_ok())).await;
        test(cluster).await;
    });
}

impl Cluster {
    /// Starts the process of `host`, killing the previous one.
    pub async fn start_node(&mut self, host: &str, role: Role, key: NodeKey, settings: Settings) {
        let genesis = Arc::new(self.keys.genesis.clone());
        let network = Network::from_genesis(&self.simulation.start_process(host), &genesis, Some(key));
        network.listen(&format!("{host}:1")).unwrap();
        self.networks.push((role, network.clone()));
        let setup = NodeSetup { role, network, genesis, allocations: self.allocations.clone(), settings };
        self.nodes.insert(host.into(), Services::start(&setup).await.unwrap());
    }

    /// Keeps the storage nodes from learning of any further snapshot of the chains that `is_selected` accepts.
    pub fn stop_snapshots(&self, is_selected: fn(ChainId) -> bool) {
        for (_, network) in self.networks.iter().filter(|(role, _)| *role == Role::Base) {
            network.intercept_requests::<GetManifest>(Direction::Outgoing, move |_, request| {
                (!is_selected(request.chain)).then_some(request)
            });
        }
    }

    pub async fn start_archiver(&mut self) {
        self.start_node(ARCHIVER, Role::Archiver, create_archiver_key(), self.settings.clone()).await;
    }

    pub fn get_archiver(&self) -> &Handle {
        self.nodes[ARCHIVER].archiver.as_ref().unwrap()
    }

    pub fn get_finalized_height(&self) -> Height {
        self.nodes["base-0"].validator.as_ref().unwrap().get_head().finalized.height
    }

    pub async fn wait_until(&self, condition: impl Fn(&Self) -> bool) {
        let deadline = self.simulation.runtime().now() + TIMEOUT;
        while !condition(self) {
            let list_readiness = || Vec::from_iter(self.nodes.iter().map(|(host, node)| (host, node.get_readiness())));
            assert!(self.simulation.runtime().now() < deadline, "{:?}", list_readiness());
            self.simulation.sleep(Duration::from_millis(20)).await;
        }
    }

    /// Waits until the archiver's readiness names `expected`.
    pub async fn wait_for_archiver_error(&self, expected: &str) {
        self.wait_until(|cluster| cluster.get_archiver().get_readiness().is_err_and(|cause| cause.contains(expected)))
            .await;
    }

    /// Waits until the archive is complete up to the current finalized height, and returns its end.
    pub async fn wait_for_export(&self) -> Height {
        let height = self.get_finalized_height();
        self.wait_until(|cluster| cluster.get_archiver().get_complete_height() >= Some(height)).await;
        self.get_archiver().get_complete_height().unwrap()
    }

    /// Submits a payment of 1 from [`SOURCE`] to [`DESTINATION`] with `payload`, and returns its hash.
    pub async fn submit_payment(&mut self, payload: Vec<u8>) -> Hash {
        let value = U256::from(1);
        let call = IGateway::sendCall::from((DESTINATION.0, RECIPIENT, Address::ZERO, value, 0, 0, payload.into()));
        let transaction = self.wallet.sign_transaction(UnsignedTransaction {
            chain: SOURCE,
            nonce: self.payment_count,
            gas_limit: 200_000,
            to: Some(GATEWAY_ADDRESS),
            value,
            input: call.abi_encode().into(),
            ..Default::default()
        });
        let hash = alloy_primitives::keccak256(&transaction);
        let chain = self.nodes[OPERATOR].rollup.as_ref().unwrap().get_chain(SOURCE).unwrap();
        chain.submit_transactions(vec![transaction]).await.remove(0).unwrap();
        self.payment_count += 1;
        hash
    }

    /// Returns the finalized balance of [`RECIPIENT`] on [`DESTINATION`], if `host` is ready.
    pub fn get_balance(&self, host: &str) -> Option<u128> {
        let chain = self.nodes[host].rollup.as_ref()?.get_chain(DESTINATION)?;
        Some(chain.get_finalized_state().ok()?.get_account(RECIPIENT).balance)
    }

    /// Sends five payments a second for `seconds`, and waits until they are executed.
    pub async fn run_payments(&mut self, seconds: u64) {
        for _ in 0..5 * seconds {
            self.submit_payment(Vec::new()).await;
            self.simulation.sleep(Duration::from_millis(200)).await;
        }
        self.wait_until(|cluster| cluster.get_balance(OPERATOR) == Some(cluster.payment_count.into())).await;
    }

    /// Starts an audit on the disk of `host`, killing the previous one.
    pub async fn open_auditor(&self, host: &str, config: AuditConfig) -> Result<Auditor, AuditError> {
        let network = Network::from_genesis(&self.simulation.start_process(host), &self.keys.genesis, None);
        Auditor::open(&network, &self.keys.genesis, self.allocations.clone(), config).await
    }

    /// Audits the archive alone, from the genesis up to `height`.
    pub async fn audit_archive(&self, store: &Arc<TestStore>, height: Height) -> Result<AuditReport, AuditError> {
        let config = AuditConfig { archives: vec![store.to_location()], is_offline: true, ..AuditConfig::default() };
        let auditor = self.open_auditor("offline-auditor", config).await?.advance_to(height, drop).await?;
        Ok(auditor.replayer().compute_report()?)
    }

    /// Checks that `store` alone proves every payment so far.
    pub async fn assert_complete(&self, store: &Arc<TestStore>) {
        let report = self.audit_archive(store, self.wait_for_export().await).await.unwrap();
        assert_eq!((report.transaction_count, report.messages.executed), (self.payment_count, self.payment_count));
    }
}
