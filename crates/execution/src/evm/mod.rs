//! One revm instance with the gateway and the assets as precompiles. Its journal holds a whole block's changes.

mod balances;
mod database;
mod gateway;
mod gateway_state;
mod handler;
mod precompile;
mod token;

use std::convert::Infallible;
use std::sync::Arc;

use alloy_primitives::{Log, U256};
use alloy_sol_types::{Revert, SolError, SolEvent};
use interlane_primitives::{Address, Amount, AssetIndex, Bytes, GATEWAY_ADDRESS, Hash, MessageId};
use revm::context::result::{EVMError, ExecutionResult};
use revm::context::{BlockEnv, CfgEnv, Context, Evm, FrameStack, Journal, JournalTr, TxEnv};
use revm::handler::instructions::EthInstructions;
use revm::handler::{EthFrame, Handler};
use revm::interpreter::interpreter::EthInterpreter;

pub use self::database::PRECOMPILE_CODE;
use self::database::StateDatabase;
use self::gateway_state::GatewayState;
use self::handler::{ChainHandler, build_instructions};
use self::precompile::Precompiles;
use crate::gas::{BASE_FEE, BLOCK_GAS_LIMIT, SPEC};
use crate::registry_view::RegistryView;
use crate::supply::SupplyChanges;
use crate::{
    ChainState, ExecutionError, IdentifiedMessage, MAX_REVERT_DATA_BYTES, Origin, PreparedItem, Receipt, StateChanges,
};

type StateJournal = Journal<StateDatabase>;
type EvmContext = Context<BlockEnv, TxEnv, CfgEnv, StateDatabase, StateJournal, GatewayState>;
type ChainEvm = Evm<EvmContext, (), EthInstructions<EthInterpreter, EvmContext>, Precompiles, EthFrame>;
type EvmError = EVMError<Infallible>;

/// The result of a transaction or of a call from the gateway.
#[derive(Debug, Default)]
pub struct CallOutcome {
    pub is_success: bool,
    pub gas_used: u64,
    pub logs: Vec<Log>,
    pub output: Bytes,
    pub halt_reason: Option<String>,
    pub sent_messages: Vec<IdentifiedMessage>,
}

impl CallOutcome {
    pub fn from_revert(output: Vec<u8>) -> Self {
        Self { output: output.into(), ..Self::default() }
    }

    pub fn into_receipt(self, hash: Hash, origin: Origin) -> Receipt {
        let Self { is_success, gas_used, logs, output, halt_reason, sent_messages } = self;
        let revert_data = match halt_reason {
            _ if is_success => Bytes::new(),
            Some(reason) => Revert { reason }.abi_encode().into(),
            None => Bytes::copy_from_slice(&output[..output.len().min(MAX_REVERT_DATA_BYTES)]),
        };
        Receipt { hash, origin, is_success, gas_used, logs, revert_data, sent_messages }
    }
}

pub fn encode_log(address: Address, event: &impl SolEvent) -> Log {
    Log { address, data: event.encode_log_data() }
}

/// The EVM of the block after one state.
pub struct Machine(ChainEvm);

impl Machine {
    pub fn new(parent: &ChainState, registry: Arc<RegistryView>, timestamp_ms: u64) -> Self {
        let block = BlockEnv {
            number: U256::from(parent.header().number + 1),
            beneficiary: parent.0.context.fee_account,
            timestamp: U256::from(timestamp_ms / 1000),
            gas_limit: BLOCK_GAS_LIMIT,
            basefee: BASE_FEE,
            prevrandao: Some(parent.block_hash()),
            ..BlockEnv::default()
        };
        let cfg = CfgEnv::new_with_spec(SPEC).with_chain_id(parent.header().chain.0);
        let database = StateDatabase::new(parent.clone(), registry.clone());
        let context = Context::<BlockEnv, TxEnv, CfgEnv, _, StateJournal>::new(database, SPEC)
            .with_block(block)
            .with_cfg(cfg)
            .with_chain(GatewayState::new(parent, registry, timestamp_ms));
        // `Evm::new` allocates eight call frames, and most small blocks use none or one.
        let (instruction, precompiles, frame_stack) = (build_instructions(), Precompiles::default(), FrameStack::new());
        Self(Evm { ctx: context, inspector: (), instruction, precompiles, frame_stack })
    }

    /// Sizes the block's tables for `item_count` transfers, which saves moving their large elements as they grow.
    pub fn reserve_items(&mut self, item_count: usize) {
        let journal = &mut self.0.ctx.journaled_state;
        journal.inner.state.reserve(item_count + 2);
        journal.database.reserve_entries(2 * item_count);
    }

    /// Loads the trie paths that `items` are likely to read into the CPU's cache.
    pub fn prefetch_entries(&mut self, items: &[PreparedItem]) {
        self.0.ctx.journaled_state.database.prefetch_entries(items);
    }

    pub fn gateway(&mut self) -> &mut GatewayState {
        &mut self.0.ctx.chain
    }

    /// On the ledger, credits the issuer of each asset that `parent` did not know. Returns what came into being.
    pub fn issue_new_assets(&mut self, parent: &ChainState) -> SupplyChanges {
        let mut issued = SupplyChanges::default();
        if parent.is_ledger() {
            let registry = self.gateway().registry.clone();
            for (index, spec) in (0..).zip(&registry.assets).skip(parent.header().asset_count.into()) {
                self.credit_balance(spec.address, spec.issuer, spec.issued_amount);
                issued.record_change(AssetIndex(index), 0, spec.issued_amount);
            }
        }
        issued
    }

    /// Accepts a gas price of 0, and a contract as the sender.
    pub fn enable_simulation(&mut self) {
        self.0.ctx.block.basefee = 0;
        self.0.ctx.cfg.disable_eip3607 = true;
    }

    pub fn run_transaction(&mut self, transaction: TxEnv) -> Result<CallOutcome, EvmError> {
        self.0.ctx.tx = transaction;
        let result = ChainHandler { expected_output: None }.run(&mut self.0)?;
        Ok(self.finish_call(result))
    }

    /// Calls `target` from the gateway with all of `gas_limit`. The call is reverted unless its output starts with
    /// `expected_output`.
    pub fn run_gateway_call(
        &mut self,
        target: Address,
        value: Amount,
        input: Vec<u8>,
        gas_limit: u64,
        expected_output: Option<Hash>,
    ) -> Result<CallOutcome, ExecutionError> {
        let (kind, value, data) = (target.into(), U256::from(value), input.into());
        self.0.ctx.tx = TxEnv { caller: GATEWAY_ADDRESS, kind, value, data, gas_limit, ..TxEnv::default() };
        // revm transfers a system call's value from an account that it assumes is loaded.
        let Ok(_) = self.0.ctx.journaled_state.load_account(GATEWAY_ADDRESS);
        let mut handler = ChainHandler { expected_output };
        let result = handler.load_accounts(&mut self.0).and_then(|()| handler.run_system_call(&mut self.0));
        Ok(self.finish_call(result.map_err(|error| ExecutionError::Evm(error.to_string()))?))
    }

    pub fn has_code(&mut self, address: Address) -> bool {
        let Ok(account) = self.0.ctx.journaled_state.load_account(address);
        let has_code = !account.info.is_empty_code_hash();
        self.0.ctx.journaled_state.commit_tx();
        has_code
    }

    /// Adds to a balance outside any call. `asset` is zero for the native asset.
    pub fn credit_balance(&mut self, asset: Address, holder: Address, amount: Amount) {
        balances::credit_balance(&mut self.0.ctx.journaled_state, asset, holder, U256::from(amount));
        self.0.ctx.journaled_state.commit_tx();
    }

    /// Takes back a credit that the holder cannot have spent. If it had, the block's supply check would fail.
    pub fn undo_credit(&mut self, asset: Address, holder: Address, amount: Amount) {
        let _ = balances::debit_balance(&mut self.0.ctx.journaled_state, asset, holder, U256::from(amount));
        self.0.ctx.journaled_state.commit_tx();
    }

    pub fn allow_resend(&mut self, id: MessageId) {
        gateway::replace_resend_flag(&mut self.0.ctx.journaled_state, id, true);
        self.0.ctx.journaled_state.commit_tx();
    }

    /// Returns the trie entries that the block changed, and the net change of its balances.
    pub fn collect_changes(&self) -> Result<(StateChanges, SupplyChanges), ExecutionError> {
        let journal = &self.0.ctx.journaled_state;
        journal.database.collect_changes(&journal.inner.state)
    }

    pub fn into_gateway_state(self) -> GatewayState {
        self.0.ctx.chain
    }

    fn finish_call(&mut self, result: ExecutionResult) -> CallOutcome {
        let mut outcome = CallOutcome { gas_used: result.tx_gas_used(), ..CallOutcome::default() };
        match result {
            ExecutionResult::Success { logs, output, .. } => {
                (outcome.is_success, outcome.logs, outcome.output) = (true, logs, output.into_data().0);
            }
            ExecutionResult::Revert { output, .. } => outcome.output = output.0,
            ExecutionResult::Halt { reason, .. } => outcome.halt_reason = Some(reason.to_string()),
        }
        outcome.sent_messages = self.gateway().commit_sends(&outcome.logs);
        let journal = &mut self.0.ctx.journaled_state;
        journal.database.release_excess_code(&mut journal.inner.state);
        outcome
    }
}
