//! A node that hosts one rollup, and a copy of that rollup in memory.

use std::collections::BTreeMap;
pub use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub use alloy_primitives::{U256, hex};
pub use interlane_execution::*;
use interlane_history::{BlockCommitment, ChainHistory, History};
pub use interlane_primitives::*;
pub use interlane_rollup_state::*;
use interlane_runtime::Runtime;
pub use interlane_runtime::simulation::Simulation;

pub const HOST: &str = "node";
pub const INDEX: ChainIndex = ChainIndex(1);
const NETWORK_ID: NetworkId = NetworkId(Hash::repeat_byte(7));
const CHAIN: ChainId = ChainId(42_001);
/// Stores its second word of input in the slot that the first one names. The genesis sets slots 1 to 4,000 to 1.
pub const STORAGE_CONTRACT: Address = Address::repeat_byte(0xc0);
const MEMORY_BYTES: usize = 2 << 20;

pub type Entries = BTreeMap<Bytes, Bytes>;

/// The rollup in memory.
pub struct Rollup {
    registry: Registry,
    allocation: Allocation,
    anchor: Arc<Header>,
    pub wallet: Wallet,
    pub state: ChainState,
    /// The last value of each entry that a block has written.
    pub written_entries: Entries,
    pub allocation_read_count: Arc<AtomicUsize>,
}

/// One process of the node.
pub struct Node {
    pub runtime: Runtime,
    pub states: Arc<NodeStore>,
    pub store: ChainStore,
    process_history: History,
    pub history: ChainHistory,
}

impl BaseView for Rollup {
    fn get_finalized_header(&self, _: Height) -> Option<(Hash, Arc<Header>)> {
        Some((self.anchor.compute_hash(), self.anchor.clone()))
    }

    fn get_registry(&self) -> &Registry {
        &self.registry
    }

    fn get_proof_window(&self) -> u64 {
        1
    }
}

pub fn to_word(number: u64) -> Hash {
    U256::from(number).into()
}

impl Rollup {
    pub fn new() -> Self {
        let wallet = Wallet::from_private_key(Hash::repeat_byte(1)).unwrap();
        let contract = AccountGroup {
            addresses: vec![STORAGE_CONTRACT],
            code: hex!("602035 5f35 55").to_vec().into(),
            storage: (1..=4_000).map(|slot| (to_word(slot), to_word(1))).collect(),
            ..AccountGroup::default()
        };
        let funded = AccountGroup::new(vec![wallet.address()], vec![(AssetIndex::NATIVE, 1 << 100)]);
        let allocation = Allocation::new(vec![funded, contract]);
        let spec = ChainSpec { genesis: allocation.compute_genesis().unwrap(), ..ChainSpec::default() };
        let registry = Registry {
            chains: [ChainId(42_000), CHAIN].map(|id| ChainSpec { id, ..spec.clone() }).to_vec(),
            assets: vec![AssetSpec::default()],
            rules: RulesSchedule::from_genesis_version(RulesVersion::NEWEST),
            ..Registry::default()
        };
        let rules = Rules::new(RulesVersion::NEWEST);
        let anchor = Arc::new(Header { chain_count: 2, asset_count: 1, rules, ..Header::default() });
        let state = ChainState::from_genesis(NETWORK_ID, &registry, CHAIN, &allocation).unwrap();
        let (written_entries, allocation_read_count) = Default::default();
        Self { registry, allocation, anchor, wallet, state, written_entries, allocation_read_count }
    }

    /// Starts a process on [`HOST`], killing the previous one.
    pub fn start_node(&self, simulation: &Simulation) -> Node {
        let runtime = simulation.start_process(HOST);
        let process_history = History::open(&runtime, NETWORK_ID).unwrap();
        let states = Arc::new(NodeStore::open(&runtime, MEMORY_BYTES).unwrap());
        let (allocation, read_count) = (self.allocation.clone(), self.allocation_read_count.clone());
        let load_allocation = Arc::new(move |_: &ChainSpec| {
            read_count.fetch_add(1, Relaxed);
            Ok(allocation.clone())
        });
        let store = ChainStore::new(states.clone(), NETWORK_ID, &self.registry, INDEX, load_allocation);
        let (header, state_root) = store.describe_genesis();
        let history = process_history.open_chain(header, state_root).unwrap();
        Node { runtime, states, store, process_history, history }
    }

    /// Like [`Self::start_node`], and stores the genesis.
    pub fn start_new_node(&self, simulation: &Simulation) -> Node {
        let node = self.start_node(simulation);
        node.store.create_state(&node.store.load_genesis().unwrap()).unwrap();
        node
    }

    /// Executes one block of `calls`, each a recipient and an input. Returns its input and its result.
    pub fn execute_calls(&mut self, calls: Vec<(Option<Address>, Vec<u8>)>) -> (BlockInput, ExecutedBlock) {
        let nonces = self.state.get_account(self.wallet.address()).nonce..;
        let sign_call = |((to, input), nonce): ((_, Vec<u8>), _)| {
            let (gas_limit, input) = (5_500_000, input.into());
            let value = U256::from(to == Some(GATEWAY_ADDRESS));
            let call = UnsignedTransaction { chain: CHAIN, nonce, gas_limit, to, value, input, ..Default::default() };
            Item::Transaction(self.wallet.sign_transaction(call))
        };
        let (call_count, items) = (calls.len(), calls.into_iter().zip(nonces).map(sign_call).collect());
        let content = InputContent::Forced(ForcedBatch { chain: CHAIN, gas: u64::MAX, items });
        let timestamp_ms = self.state.header().timestamp_ms + 3_600_000;
        let input = self.state.header().input_cursor().advance(timestamp_ms, self.anchor.compute_ref(), content);
        let executed = self.state.execute_block(&input, &[], self).unwrap();
        assert_eq!(executed.block.receipts.iter().filter(|receipt| receipt.is_success).count(), call_count);
        let copy_entry = |(key, value)| (Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
        self.written_entries.extend(executed.changes.iter_entries().map(copy_entry));
        self.state = executed.state.clone();
        (input, executed)
    }

    /// Executes a block that deletes and changes slots of the genesis, deploys a contract, and sends a message.
    pub fn execute_mixed_block(&mut self) -> (BlockInput, ExecutedBlock) {
        let number = self.state.header().number + 1;
        let writes = [(number, 0), (100 + number, 2), (10_000 + number, 3)];
        let mut calls =
            writes.map(|(slot, value)| (Some(STORAGE_CONTRACT), [to_word(slot), to_word(value)].concat())).to_vec();
        let send = abi::IGateway::sendCall::from((
            42_000,
            Address::repeat_byte(9),
            Address::ZERO,
            U256::from(1),
            0,
            0,
            Default::default(),
        ));
        calls.extend([
            (None, create_init_code(number)),
            (Some(GATEWAY_ADDRESS), alloy_sol_types::SolCall::abi_encode(&send)),
        ]);
        self.execute_calls(calls)
    }

    /// Checks that `actual` equals the state in memory, including the code of each contract.
    pub fn assert_state(&self, actual: &ChainState) {
        assert_eq!(actual.compute_report(), self.state.compute_report());
        let list_entries =
            |state: &ChainState| Vec::from_iter(state.compute_trie().iter_from(Hash::ZERO).map(Result::unwrap));
        assert!(list_entries(actual) == list_entries(&self.state));
        let deployer = self.wallet.address();
        for address in
            (0..actual.get_account(deployer).nonce).map(|nonce| deployer.create(nonce)).chain([STORAGE_CONTRACT])
        {
            assert!(
                actual.get_code(address, &self.registry) == self.state.get_code(address, &self.registry),
                "{address}"
            );
        }
    }
}

/// Deploys 24,576 bytes of code that logs `index` as a topic.
pub fn create_init_code(index: u64) -> Vec<u8> {
    // The constructor returns the 12 bytes that follow it, and zeros.
    [&hex!("600c600b5f396160005ff3 67")[..], &index.to_be_bytes(), &hex!("5f5fa1")].concat()
}

impl Node {
    /// Durably appends `executed` to the history.
    pub fn append_history(&self, executed: &ExecutedBlock) {
        let commitment = BlockCommitment { state_root: executed.state.compute_state_root(), base_height: 1 };
        self.history.append(executed.block.clone(), &executed.outbox, Some(commitment)).unwrap();
        self.process_history.sync().unwrap();
    }

    /// Executes `input` on the stored state, and appends the block to the history.
    pub fn execute_input(&self, rollup: &Rollup, input: &BlockInput) -> ChainCheckpoint {
        let executed = self.store.read_state().unwrap().state.execute_block(input, &[], rollup).unwrap();
        self.append_history(&executed);
        let block = FinalizedBlock { state: executed.state, commit_height: 5, resume_height: 3 };
        ChainCheckpoint { index: INDEX, block, changes: vec![executed.changes] }
    }

    /// Executes and stores the next mixed block of `rollup`.
    pub fn store_mixed_block(&self, rollup: &mut Rollup) {
        let (input, _) = rollup.execute_mixed_block();
        self.states.write_checkpoints(&[self.execute_input(rollup, &input)]).unwrap();
    }
}
