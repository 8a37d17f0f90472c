//! A mempool whose node is scripted by the test. Its one rollup funds [`WALLET_COUNT`] wallets, and executes nothing.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use interlane_execution::{AccountGroup, Allocation, ChainBlock, ChainState, UnsignedTransaction, Wallet};
use interlane_network::Network;
use interlane_primitives::{Address, AssetIndex, Bytes, ChainId, ChainIndex, Hash, NodeId, Registry};
use interlane_runtime::simulation::Simulation;
use interlane_runtime::{Instant, Runtime};
use interlane_settlement::testing::TestNetwork;
use parking_lot::Mutex;

use crate::{ChainLoad, ChainPool, ChainSource, Config, Mempool, NodeSource, NotReady};

pub(crate) const CHAIN: ChainId = ChainId(TestNetwork::LEDGER.0 + 1);
pub(crate) const WALLET_COUNT: u8 = 4;

pub(crate) struct TestSource {
    registry: Arc<Registry>,
    state: ChainState,
    pub readiness: Mutex<Result<(), NotReady>>,
    pub commit_lag: Mutex<Duration>,
    pub is_cpu_contended: Mutex<bool>,
    /// The finalized blocks from number 1 on.
    pub history: Mutex<Vec<Arc<ChainBlock>>>,
}

impl NodeSource for TestSource {
    fn check_feed(&self) -> Result<(), NotReady> {
        self.check_ready()
    }

    fn get_registry(&self) -> Arc<Registry> {
        self.registry.clone()
    }

    fn list_validators(&self) -> Vec<NodeId> {
        Vec::new()
    }

    fn get_base_timestamp_ms(&self) -> u64 {
        0
    }

    fn is_finality_stalled(&self) -> bool {
        true
    }

    fn is_cpu_contended(&self) -> bool {
        *self.is_cpu_contended.lock()
    }
}

impl ChainSource for TestSource {
    fn check_ready(&self) -> Result<(), NotReady> {
        self.readiness.lock().clone()
    }

    fn get_admission_states(&self) -> Result<(ChainState, ChainState), NotReady> {
        self.check_ready().map(|()| (self.state.clone(), self.state.clone()))
    }

    fn get_tip_state(&self) -> Option<ChainState> {
        Some(self.state.clone())
    }

    fn read_finalized_block(&self, number: u64) -> Option<Arc<ChainBlock>> {
        self.history.lock().get(number as usize - 1).cloned()
    }

    fn measure_load(&self, _: Instant) -> ChainLoad {
        ChainLoad { work_per_second: 1e9, commit_lag: *self.commit_lag.lock(), ..ChainLoad::default() }
    }

    fn get_unexecuted_arrival(&self) -> Option<Instant> {
        None
    }

    fn has_unfinalized_input(&self) -> bool {
        false
    }

    fn wait_for_ordered_state(&self, _: Option<Hash>) -> BoxFuture<'_, ChainState> {
        std::future::pending().boxed()
    }

    fn wait_for_ordered_inputs(&self) -> BoxFuture<'_, Result<(), NotReady>> {
        std::future::ready(self.check_ready()).boxed()
    }
}

pub(crate) struct TestNode {
    pub runtime: Runtime,
    pub source: Arc<TestSource>,
    pub mempool: Arc<Mempool>,
    pub chain: Arc<ChainPool>,
}

/// Returns the wallet with `index`, which has funds if that is below [`WALLET_COUNT`].
pub(crate) fn create_wallet(index: u8) -> Wallet {
    Wallet::from_private_key(Hash::repeat_byte(index + 1)).unwrap()
}

pub(crate) fn sign_transfer(wallet: &Wallet, nonce: u64) -> Bytes {
    wallet.sign_transaction(create_transfer(nonce))
}

pub(crate) fn create_transfer(nonce: u64) -> UnsignedTransaction {
    let to = Some(Address::repeat_byte(0x77));
    UnsignedTransaction { chain: CHAIN, nonce, gas_limit: 21_000, fee_cap: 1_000_000, to, ..Default::default() }
}

/// Runs `test` on the chain's operator.
pub(crate) fn run_node(test: impl AsyncFnOnce(TestNode)) {
    run_configured_node(|_, _| {}, test);
}

/// Like [`run_node`], with the settings and the node's key that `configure` changes.
pub(crate) fn run_configured_node(
    configure: impl FnOnce(&mut Config, &mut TestNetwork),
    test: impl AsyncFnOnce(TestNode),
) {
    let addresses = (0..WALLET_COUNT).map(|index| create_wallet(index).address()).collect();
    let allocation = Allocation::new(vec![AccountGroup::new(addresses, vec![(AssetIndex::NATIVE, 1 << 60)])]);
    let mut keys = TestNetwork::new(1);
    keys.genesis.registry.chains[1].genesis = allocation.compute_genesis().unwrap();
    let registry = Arc::new(keys.genesis.registry.clone());
    let state = ChainState::from_genesis(keys.id(), &registry, CHAIN, &allocation).unwrap();
    let (commit_lag, is_cpu_contended, history) = Default::default();
    let source =
        Arc::new(TestSource { registry, state, readiness: Mutex::new(Ok(())), commit_lag, is_cpu_contended, history });
    let (genesis, gap_timeout) = (Arc::new(keys.genesis.clone()), Duration::from_secs(180));
    let mut config = Config {
        genesis,
        is_replica: false,
        pool_capacity_bytes: 1 << 30,
        deferred_capacity_bytes: 1 << 30,
        gap_timeout,
    };
    configure(&mut config, &mut keys);
    Simulation::run(1, |simulation| async move {
        let runtime = simulation.start_process("node");
        let network = Network::from_genesis(&runtime, &keys.genesis, Some(keys.operator));
        let mempool = Mempool::start(&network, source.clone(), config);
        let chain = mempool.add_chain(CHAIN, ChainIndex(1), source.clone());
        runtime.spawn(chain.clone().run_admission());
        test(TestNode { runtime, source, mempool, chain }).await;
    });
}
