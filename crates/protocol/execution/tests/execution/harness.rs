//! A network in memory. After every block it sums all real balances and open messages, and compares with the supply.

use std::collections::BTreeMap;
pub use std::sync::Arc;

pub use alloy_primitives::U256;
pub use alloy_sol_types::{SolCall, SolError, SolEvent, SolValue};
use interlane_channel::{MemoryOutboxStore, build_delivery, prove_releases};
pub use interlane_contracts::Artifact;
pub use interlane_contracts::ScriptRunner::{self, Action, Step};
pub use interlane_execution::abi::*;
pub use interlane_execution::*;
use interlane_merkle::IndexTree;
pub use interlane_primitives::*;

pub const NETWORK_ID: NetworkId = NetworkId(Hash::repeat_byte(7));
pub const LEDGER: ChainId = ChainId(42_000);
pub const A: ChainId = ChainId(42_001);
pub const B: ChainId = ChainId(42_002);
pub const C: ChainId = ChainId(42_003);
pub const NATIVE: AssetIndex = AssetIndex::NATIVE;
pub const TOKEN: AssetIndex = AssetIndex(1);
/// Has the symbol of [`TOKEN`] and other decimals.
pub const OTHER_TOKEN: AssetIndex = AssetIndex(2);
pub const TOKEN_ADDRESS: Address = derive_asset_address(TOKEN);
pub const RECIPIENT: Address = Address::repeat_byte(0xb0);
pub const FEE_ACCOUNT: Address = Address::repeat_byte(0xfe);
pub const INITIAL_BALANCE: Amount = 1 << 110;
pub const PROOF_WINDOW: u64 = 8;

/// The input and result of one block.
#[derive(Clone)]
pub struct RecordedBlock {
    pub input: BlockInput,
    pub batch: Batch,
    pub executed: ExecutedBlock,
}

#[derive(Clone)]
pub struct Network {
    pub registry: Registry,
    pub allocation: Allocation,
    /// Signs every transaction.
    pub wallet: Wallet,
    pub other_wallet: Wallet,
    pub timestamp_ms: u64,
    /// Of the transactions that [`Self::create_transaction`] returns.
    pub fee_cap: u128,
    pub states: BTreeMap<ChainId, ChainState>,
    pub blocks: Vec<RecordedBlock>,
    /// All are finalized.
    pub headers: BTreeMap<Height, Arc<Header>>,
    /// Whether a chain has committed entries that its state lacks, so that no sum of states is the supply.
    pub has_corrupt_chain: bool,
    outbox: MemoryOutboxStore,
    escrow: BTreeMap<MessageId, (AssetIndex, Amount)>,
    /// The fees of the messages that are sent and not consumed.
    open_fees: Amount,
}

impl BaseView for Network {
    fn get_finalized_header(&self, height: Height) -> Option<(Hash, Arc<Header>)> {
        self.headers.get(&height).map(|header| (header.compute_hash(), header.clone()))
    }

    fn get_registry(&self) -> &Registry {
        &self.registry
    }

    fn get_proof_window(&self) -> u64 {
        PROOF_WINDOW
    }
}

pub fn create_asset(index: u16, symbol: &str, decimals: u8) -> AssetSpec {
    let address = derive_asset_address(AssetIndex(index));
    AssetSpec { symbol: symbol.into(), name: format!("Asset {index}"), decimals, address, ..AssetSpec::default() }
}

impl Network {
    pub fn new() -> Self {
        Self::with_rules(RulesVersion::NEWEST)
    }

    pub fn with_rules(version: RulesVersion) -> Self {
        let [wallet, other_wallet] = [1, 2].map(|byte| Wallet::from_private_key(Hash::repeat_byte(byte)).unwrap());
        let balances = [NATIVE, TOKEN, OTHER_TOKEN].map(|asset| (asset, INITIAL_BALANCE)).to_vec();
        let allocation =
            Allocation::new(vec![AccountGroup::new(vec![wallet.address(), other_wallet.address()], balances)]);
        let spec = ChainSpec {
            genesis: allocation.compute_genesis().unwrap(),
            fee_account: FEE_ACCOUNT,
            ..ChainSpec::default()
        };
        let registry = Registry {
            chains: [LEDGER, A, B, C].map(|id| ChainSpec { id, ..spec.clone() }).to_vec(),
            assets: vec![create_asset(0, "ETH", 18), create_asset(1, "USD", 6), create_asset(2, "USD", 18)],
            rules: RulesSchedule::from_genesis_version(version),
            ..Registry::default()
        };
        let states = [LEDGER, A, B, C]
            .map(|id| (id, ChainState::from_genesis(NETWORK_ID, &registry, id, &allocation).unwrap()))
            .into();
        let (blocks, headers, outbox, escrow) = Default::default();
        let timestamp_ms = 1_800_000_000_000;
        let mut network = Self {
            registry,
            allocation,
            wallet,
            other_wallet,
            timestamp_ms,
            fee_cap: 1,
            states,
            blocks,
            headers,
            has_corrupt_chain: false,
            outbox,
            escrow,
            open_fees: 0,
        };
        network.finalize_header();
        network
    }

    fn get_record(&self, chain: ChainId) -> ChainRecord {
        ChainRecord { commitment: self.states[&chain].compute_report().commitment, ..ChainRecord::default() }
    }

    fn get_index(&self, chain: ChainId) -> ChainIndex {
        self.registry.find_chain(chain).unwrap().0
    }

    pub fn get_anchor(&self) -> BlockRef {
        self.headers.last_key_value().unwrap().1.compute_ref()
    }

    /// Appends a base header that commits to every chain's current state.
    pub fn finalize_header(&mut self) -> IndexTree {
        let mut tree = IndexTree::default();
        for &chain in self.states.keys() {
            tree.set(self.get_index(chain), self.get_record(chain).compute_hash());
        }
        let height = self.headers.len() as Height;
        let (chain_count, asset_count) = (self.registry.chains.len() as u16, self.registry.assets.len() as u16);
        let fee_change_count = self.registry.rules.fee_changes.len() as u32;
        let get_drain_time =
            |(&chain, state): (_, &ChainState)| (self.get_index(chain), state.header().drain_time().to_ms());
        let drain_times_ms =
            self.states.iter().map(get_drain_time).filter(|entry| entry.1 > self.timestamp_ms).collect();
        let version = self.registry.rules.get_current_version();
        let has_open_escrow = version > RulesVersion::V1 && self.registry.rules.get_version_at(0) == RulesVersion::V1;
        let rules = Rules { fee_change_count, drain_times_ms, has_open_escrow, ..Rules::new(version) };
        self.headers.insert(
            height,
            Arc::new(Header { height, chains_root: tree.root(), chain_count, asset_count, rules, ..Header::default() }),
        );
        tree
    }

    pub fn get_channel(&self, chain: ChainId, peer: ChainId) -> ChannelRecord {
        self.states[&chain].channels().get_record(self.get_index(peer)).copied().unwrap_or_default()
    }

    /// Finalizes a header, and proves the queue's entries from `start` against it.
    pub fn prove_queue(&mut self, producer: ChainId, consumer: ChainId, kind: QueueKind, start: u64) -> Item {
        let proof = self.finalize_header().prove(self.get_index(producer));
        let chain = Inclusion { record: self.get_record(producer), proof };
        let channel = self.states[&producer].channels().prove_record(self.get_index(consumer)).unwrap();
        let mut delivery =
            build_delivery(&self.outbox, self.get_anchor(), chain, channel, kind, start..u64::MAX).unwrap();
        prove_releases(&self.outbox, &mut delivery, self.states[&producer].open_flow_hash()).unwrap();
        Item::Delivery(Arc::new(delivery))
    }

    /// Delivers the whole queue, so every call also replays its consumed prefix.
    pub fn relay_messages(&mut self, source: ChainId, destination: ChainId) -> Vec<Receipt> {
        let item = self.prove_queue(source, destination, QueueKind::Messages, 0);
        self.execute_items(destination, &[item]).receipts
    }

    pub fn relay_returns(&mut self, destination: ChainId, source: ChainId) -> Vec<Receipt> {
        let item = self.prove_queue(destination, source, QueueKind::Returns, 0);
        self.execute_items(source, &[item]).receipts
    }

    pub fn execute_items(&mut self, chain: ChainId, items: &[Item]) -> ChainBlock {
        self.execute_with_gas(chain, items, limits::MAX_BATCH_GAS).unwrap()
    }

    pub fn execute_with_gas(&mut self, chain: ChainId, items: &[Item], gas: u64) -> Result<ChainBlock, ExecutionError> {
        let batch = Batch::from_items(items);
        let info = BatchInfo {
            chain,
            digest: batch.compute_hash(),
            usage: Usage { bytes: batch.0.len() as u64, gas },
            min_anchor: 0,
        };
        let parent = &self.states[&chain];
        let input = parent.header().input_cursor().advance(
            self.timestamp_ms,
            self.get_anchor(),
            InputContent::Batches(vec![info]),
        );
        let executed = self.execute_input(parent, &input, &batch)?;
        // Tracing depends on this, under every rules version.
        let anchor = &self.headers[&input.anchor.height];
        let mut simulator = parent.start_replay(&executed.block.header, anchor, &self.registry).unwrap();
        executed.block.receipts.iter().for_each(|receipt| simulator.replay_receipt(receipt).unwrap());
        self.states.insert(chain, executed.state.clone());
        self.outbox.extend(executed.outbox.clone());
        let block = ChainBlock::clone(&executed.block);
        self.blocks.push(RecordedBlock { input, batch, executed });
        if !self.has_corrupt_chain {
            self.check_supply(&block);
        }
        Ok(block)
    }

    pub fn execute_input(
        &self,
        parent: &ChainState,
        input: &BlockInput,
        batch: &Batch,
    ) -> Result<ExecutedBlock, ExecutionError> {
        parent.execute_block(input, &[Arc::new(prepare_batch(NETWORK_ID, parent.header().chain, batch))], self)
    }

    fn check_supply(&mut self, block: &ChainBlock) {
        for receipt in &block.receipts {
            self.escrow
                .extend(receipt.sent_messages.iter().map(|sent| (sent.id, (sent.message.asset, sent.message.amount))));
            self.open_fees += receipt.sent_messages.iter().map(|sent| sent.message.get_fee()).sum::<Amount>();
            if let Origin::Message { message, .. } = &receipt.origin {
                self.open_fees -= message.get_fee();
            }
            let paid_id = match &receipt.origin {
                Origin::Message { id, return_reason: None, .. } => id,
                Origin::Return { entry, .. } => &entry.message_id,
                _ => continue,
            };
            assert!(self.escrow.remove(paid_id).is_some(), "message {paid_id} was paid without being in escrow");
        }
        for asset in [NATIVE, TOKEN, OTHER_TOKEN] {
            let balances: Amount = self.states.values().map(|state| state.sum_balances()[&asset]).sum();
            let escrow: Amount = self.escrow.values().filter(|entry| entry.0 == asset).map(|entry| entry.1).sum();
            let fees = if asset == NATIVE { self.open_fees } else { 0 };
            assert_eq!(balances + escrow + fees, 8 * INITIAL_BALANCE, "supply of asset {asset}");
        }
    }

    pub fn create_transaction(
        &self,
        chain: ChainId,
        to: Option<Address>,
        value: Amount,
        input: &[u8],
    ) -> UnsignedTransaction {
        let nonce = self.states[&chain].get_account(self.wallet.address()).nonce;
        UnsignedTransaction {
            chain,
            nonce,
            gas_limit: gas::MAX_TRANSACTION_GAS,
            fee_cap: self.fee_cap,
            priority_fee: 0,
            to,
            value: U256::from(value),
            input: input.to_vec().into(),
        }
    }

    pub fn sign_item(&self, transaction: UnsignedTransaction) -> Item {
        Item::Transaction(self.wallet.sign_transaction(transaction))
    }

    pub fn execute_transaction(&mut self, transaction: UnsignedTransaction) -> Receipt {
        let mut block = self.execute_items(transaction.chain, &[self.sign_item(transaction)]);
        assert_eq!(block.skipped, []);
        block.receipts.pop().unwrap()
    }

    pub fn execute_call(&mut self, chain: ChainId, to: Address, value: Amount, call: impl SolCall) -> Receipt {
        self.execute_transaction(self.create_transaction(chain, Some(to), value, &call.abi_encode()))
    }

    pub fn deploy_contract(&mut self, chain: ChainId, artifact: Artifact, arguments: &[u8]) -> Address {
        let receipt =
            self.execute_transaction(self.create_transaction(chain, None, 0, &artifact.build_init_code(arguments)));
        assert!(receipt.is_success);
        receipt.get_contract_address().unwrap()
    }

    /// Deploys a contract whose runtime code is `code`.
    pub fn deploy_code(&mut self, chain: ChainId, code: &[u8]) -> Address {
        // The constructor returns everything after its own 11 bytes.
        let init_code = [&alloy_primitives::hex!("600b380380600b5f395ff3"), code].concat();
        let receipt = self.execute_transaction(self.create_transaction(chain, None, 0, &init_code));
        receipt.get_contract_address().filter(|_| receipt.is_success).unwrap()
    }

    /// Deploys a script runner that holds 1,000 units of the native asset and of the token.
    pub fn deploy_runner(&mut self, chain: ChainId) -> Address {
        let runner = self.deploy_contract(chain, Artifact::SCRIPT_RUNNER, &[]);
        self.execute_transaction(self.create_transaction(chain, Some(runner), 1_000, &[]));
        self.execute_call(chain, TOKEN_ADDRESS, 0, create_transfer(runner, 1_000));
        runner
    }

    pub fn run_script(&mut self, chain: ChainId, runner: Address, steps: &[Step]) -> Receipt {
        self.execute_call(chain, runner, 0, ScriptRunner::runScriptCall { steps: steps.to_vec() })
    }

    /// Sends a message that the gateway must accept.
    pub fn send_message(&mut self, chain: ChainId, call: IGateway::sendCall) -> MessageId {
        let value = if call.asset.is_zero() { call.amount.to() } else { 0 };
        let receipt = self.execute_call(chain, GATEWAY_ADDRESS, value, call);
        assert!(receipt.is_success, "{:?}", describe_revert(&receipt.revert_data));
        receipt.sent_messages[0].id
    }

    pub fn query_contract<T: SolCall>(&self, chain: ChainId, to: Address, call: T) -> T::Return {
        let request = create_request(to, &call.abi_encode());
        T::abi_decode_returns(&self.states[&chain].call(&request, &self.registry).unwrap()).unwrap()
    }

    pub fn get_balance(&self, chain: ChainId, asset: AssetIndex, holder: Address) -> Amount {
        self.states[&chain].get_balance(asset, holder)
    }

    pub fn get_run_count(&self, chain: ChainId, runner: Address) -> u64 {
        self.query_contract(chain, runner, ScriptRunner::runCountCall).to()
    }
}

pub fn create_request(to: Address, input: &[u8]) -> CallRequest {
    CallRequest { to: Some(to), input: input.to_vec().into(), ..CallRequest::default() }
}

pub fn create_transfer(to: Address, amount: Amount) -> IERC20::transferCall {
    IERC20::transferCall { to, value: U256::from(amount) }
}

/// Returns a plain payment to [`RECIPIENT`] with no deadline.
pub fn create_payment(destination: ChainId, asset: AssetIndex, amount: Amount) -> IGateway::sendCall {
    (destination.0, RECIPIENT, derive_asset_address(asset), U256::from(amount), 0, 0, Default::default()).into()
}

/// Turns `payment` into a call that makes `runner` execute `steps`.
pub fn attach_script(payment: IGateway::sendCall, runner: Address, steps: &[Step]) -> IGateway::sendCall {
    IGateway::sendCall { recipient: runner, gasLimit: 2_000_000, payload: steps.abi_encode().into(), ..payment }
}

pub fn create_step(action: Action, target: Address, value: Amount, data: Vec<u8>) -> Step {
    Step { action, target, value: U256::from(value), data: data.into() }
}

pub fn create_call_step(target: Address, call: impl SolCall) -> Step {
    create_step(Action::Call, target, 0, call.abi_encode())
}

pub fn create_revert_step() -> Step {
    create_step(Action::Revert, Address::ZERO, 0, alloy_sol_types::Revert::from("sold out").abi_encode())
}

pub fn decode_events<T: SolEvent>(receipt: &Receipt) -> Vec<T> {
    receipt.logs.iter().filter_map(|log| T::decode_log_data(log).ok()).collect()
}

pub fn list_step_results(receipt: &Receipt) -> Vec<bool> {
    decode_events::<ScriptRunner::StepFinished>(receipt).iter().map(|event| event.success).collect()
}

/// Returns the name of the error with which `receipt` failed.
pub fn get_error_name(receipt: &Receipt) -> String {
    assert!(!receipt.is_success);
    describe_revert(&receipt.revert_data).unwrap().split('(').next().unwrap().to_owned()
}

pub fn list_return_reasons(receipts: &[Receipt]) -> Vec<Option<ReturnReason>> {
    let get_reason = |receipt: &Receipt| match receipt.origin {
        Origin::Message { return_reason, .. } => return_reason,
        _ => panic!("expected the receipt of a message, actual {receipt:?}"),
    };
    receipts.iter().map(get_reason).collect()
}
