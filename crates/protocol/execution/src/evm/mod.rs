//! One revm instance with the gateway and the assets as precompiles. Its journal and the balance table hold a
//! whole block's changes.

mod balance_table;
mod balances;
mod block_hashes;
mod computation;
mod database;
mod delegation;
mod forwarding_price;
mod gateway;
mod gateway_state;
mod halt_reason;
mod handler;
mod interpreter;
mod issuer;
mod message_fee;
mod message_state;
mod overrides;
mod precompile;
mod presigned;
mod prices;
mod recreation;
mod references;
mod self_destruct;
mod signature_check;
mod token;
mod token_bridge;
mod token_signatures;
mod tracing;
mod transfer;

use std::convert::Infallible;
use std::sync::Arc;

use alloy_primitives::{Log, U256};
use alloy_sol_types::{Revert, SolError, SolEvent};
use interlane_primitives::{
    Address, Amount, AssetIndex, Bytes, Feature, GATEWAY_ADDRESS, Hash, MessageId, RulesVersion,
};
use revm::context::result::{EVMError, ExecutionResult, HaltReason};
use revm::context::{BlockEnv, CfgEnv, Context, Evm, FrameStack, Journal, JournalTr, Transaction, TxEnv};
use revm::handler::instructions::EthInstructions;
use revm::handler::{EthFrame, Handler};
use revm::interpreter::interpreter::EthInterpreter;

use self::database::StateDatabase;
use self::gateway_state::GatewayState;
use self::halt_reason::describe_halt_reason;
use self::handler::ChainHandler;
use self::message_fee::PaidFee;
use self::message_state::{MessageState, has_message_state, read_callback_costs, replace_message_state};
pub use self::overrides::{AccountOverride, BlockOverrides, Overrides};
use self::precompile::Precompiles;
pub use self::precompile::is_ethereum_precompile;
pub use self::presigned::{MULTICALL3_DEPLOYER, MULTICALL3_TRANSACTION_HASH, is_presigned_call, is_reserved_nonce};
pub use self::prices::GasCosts;
use self::prices::build_gas_parameters;
use self::self_destruct::build_instructions;
pub use self::tracing::{AccessRecorder, AccessedState, Tracer};
use crate::abi::IERC20;
use crate::executor::BlockItem;
use crate::gas::{BLOCK_GAS_LIMIT, MAX_CALL_GAS, SPEC};
use crate::registry_view::RegistryView;
use crate::supply::SupplyChanges;
use crate::{
    BlockHeader, ChainState, ExecutionError, IdentifiedMessage, MAX_REVERT_DATA_BYTES, Origin, Receipt, StateChanges,
    compute_issuance_hash,
};

type StateJournal = Journal<StateDatabase>;
/// What a [`Tracer`] inspects.
pub type EvmContext = Context<BlockEnv, TxEnv, CfgEnv, StateDatabase, StateJournal, GatewayState>;
type ChainEvm =
    Evm<EvmContext, Option<Box<dyn Tracer>>, EthInstructions<EthInterpreter, EvmContext>, Precompiles, EthFrame>;
type EvmError = EVMError<Infallible>;

/// The result of a transaction or of a call from the gateway.
#[derive(Debug, Default)]
pub struct CallOutcome {
    pub is_success: bool,
    pub gas_used: u64,
    pub logs: Vec<Log>,
    pub output: Bytes,
    pub halt_reason: Option<HaltReason>,
    pub sent_messages: Vec<IdentifiedMessage>,
    /// What those messages carry, and the part of `gas_used` that paid for it.
    pub sent_fees: PaidFee,
    /// Of a call from the gateway, which the block's own meter omits because nobody may have paid for it.
    pub computation_gas: u64,
}

impl CallOutcome {
    pub fn from_revert(output: Vec<u8>) -> Self {
        Self { output: output.into(), ..Self::default() }
    }

    pub fn into_receipt(self, hash: Hash, origin: Origin) -> Receipt {
        let Self { is_success, gas_used, logs, output, halt_reason, sent_messages, .. } = self;
        let revert_data = match halt_reason {
            _ if is_success => Bytes::new(),
            Some(reason) => Revert { reason: describe_halt_reason(&reason).to_owned() }.abi_encode().into(),
            None => Bytes::copy_from_slice(&output[..output.len().min(MAX_REVERT_DATA_BYTES)]),
        };
        Receipt { hash, origin, is_success, gas_used, logs, revert_data, sent_messages }
    }
}

pub fn encode_log(address: Address, event: &impl SolEvent) -> Log {
    Log { address, data: event.encode_log_data() }
}

/// The EVM of the block after one state.
pub struct BlockEvm(ChainEvm);

impl BlockEvm {
    pub fn new(parent: &ChainState, registry: Arc<RegistryView>, timestamp_ms: u64) -> Self {
        let gateway = GatewayState::new(parent, registry.clone(), timestamp_ms);
        let block = BlockEnv {
            number: U256::from(parent.header().number + 1) + U256::from(parent.get_block_number_offset()),
            beneficiary: parent.0.context.fee_account,
            timestamp: U256::from(timestamp_ms / 1000),
            gas_limit: BLOCK_GAS_LIMIT,
            basefee: gateway.base_fee,
            prevrandao: Some(parent.block_hash()),
            ..BlockEnv::default()
        };
        let mut cfg = CfgEnv::new_with_spec(SPEC).with_chain_id(parent.header().chain.0);
        cfg.set_gas_params(build_gas_parameters(gateway.gas_costs));
        let instruction = build_instructions(registry.rules_version, gateway.gas_costs.is_some());
        let database = StateDatabase::new(parent.clone(), registry);
        let context = Context::<BlockEnv, TxEnv, CfgEnv, _, StateJournal>::new(database, SPEC)
            .with_block(block)
            .with_cfg(cfg)
            .with_chain(gateway);
        // `Evm::new` allocates eight call frames, and most small blocks use none or one.
        let (precompiles, frame_stack) = (Precompiles::default(), FrameStack::new());
        Self(Evm { ctx: context, inspector: None, instruction, precompiles, frame_stack })
    }

    /// Sizes the block's tables for `item_count` transactions, which saves moving their large elements as they grow.
    pub fn reserve_items(&mut self, item_count: usize) {
        let journal = &mut self.0.ctx.journaled_state;
        journal.inner.state.reserve(item_count / 3 + 2);
        journal.database.balances.reserve_entries(2 * item_count + 2);
    }

    /// Loads the balances that `items` are likely to read, all together.
    pub fn prefetch_entries(&mut self, items: &[BlockItem]) {
        self.0.ctx.journaled_state.database.prefetch_entries(items);
    }

    /// Returns whether [`Self::prefetch_entries`] would read the disk.
    pub fn has_uncached_entries(&mut self, items: &[BlockItem]) -> bool {
        self.0.ctx.journaled_state.database.has_uncached_entries(items)
    }

    /// Like [`Self::prefetch_entries`], for messages of one delivery.
    pub fn prefetch_messages(&mut self, messages: &[interlane_primitives::Message]) {
        self.0.ctx.journaled_state.database.prefetch_messages(messages);
    }

    /// Returns the number of reads that have waited for the disk outside a prefetch.
    pub fn get_disk_read_count(&self) -> usize {
        self.0.ctx.journaled_state.database.disk_read_count
    }

    /// Accepts any nonce, and takes each entry that is not in memory as absent. The results are then meaningless.
    pub fn enable_speculation(&mut self) {
        self.0.ctx.cfg.disable_nonce_check = true;
        self.0.ctx.journaled_state.database.missing_keys = Some(Vec::new());
    }

    /// Returns the keys that were taken as absent since [`Self::enable_speculation`].
    pub fn get_missing_keys(&self) -> &[Hash] {
        self.0.ctx.journaled_state.database.missing_keys.as_deref().unwrap_or_default()
    }

    pub fn get_fee_account(&self) -> Address {
        self.0.ctx.block.beneficiary
    }

    pub fn gateway(&mut self) -> &mut GatewayState {
        &mut self.0.ctx.chain
    }

    /// On the ledger, credits the issuer of each asset that `parent` did not know. Returns what came into being, and
    /// the receipts that show it as a mint.
    pub fn issue_new_assets(&mut self, parent: &ChainState) -> (SupplyChanges, Vec<Receipt>) {
        let (mut issued, mut receipts) = (SupplyChanges::default(), Vec::new());
        if parent.is_ledger() {
            let registry = self.gateway().registry.clone();
            for (asset, spec) in
                (0..=u16::MAX).map(AssetIndex).zip(&registry.assets).skip(parent.header().asset_count.into())
            {
                self.credit_balance(spec.address, spec.issuer, spec.issued_amount);
                issued.record_change(asset, 0, spec.issued_amount);
                if registry.rules_version.has(Feature::IssuanceReceipts) && spec.issued_amount > 0 {
                    let mint = IERC20::Transfer {
                        from: Address::ZERO,
                        to: spec.issuer,
                        value: U256::from(spec.issued_amount),
                    };
                    let outcome = CallOutcome {
                        is_success: true,
                        logs: vec![encode_log(spec.address, &mint)],
                        ..CallOutcome::default()
                    };
                    receipts.push(outcome.into_receipt(compute_issuance_hash(asset), Origin::Issuance(asset)));
                }
            }
        }
        self.gateway().issued_asset_count = self.gateway().registry.assets.len() as u16;
        (issued, receipts)
    }

    /// Accepts any nonce, a contract as the sender and [`MAX_CALL_GAS`].
    pub fn enable_simulation(&mut self) {
        let context = &mut self.0.ctx;
        context.chain.channels.ignore_deadlines();
        context.cfg.disable_eip3607 = true;
        context.cfg.disable_nonce_check = true;
        context.cfg.tx_gas_limit_cap = Some(MAX_CALL_GAS);
        context.chain.refusal_rules = RulesVersion::NEWEST;
    }

    pub fn context(&mut self) -> &mut EvmContext {
        &mut self.0.ctx
    }

    /// Makes a simulation run in the parent's own block, which has `header`.
    pub fn use_parent_block(&mut self, header: &BlockHeader) {
        self.0.ctx.block.number -= U256::ONE;
        self.0.ctx.block.prevrandao = Some(header.parent_hash);
        self.0.ctx.chain.base_fee = header.base_fee();
    }

    /// Moves a simulation `block_count` blocks and `duration_ms` ahead.
    pub fn advance_block(&mut self, block_count: u64, duration_ms: u64) {
        let context = &mut self.0.ctx;
        context.chain.timestamp_ms = context.chain.timestamp_ms.saturating_add(duration_ms);
        context.block.timestamp = U256::from(context.chain.timestamp_ms / 1000);
        context.block.number += U256::from(block_count);
    }

    pub fn run_transaction(&mut self, transaction: TxEnv) -> Result<CallOutcome, EvmError> {
        let context = &mut self.0.ctx;
        // A simulation that pays no fee uses as much gas as it would at the base fee.
        let gas_price =
            transaction.effective_gas_price(context.block.basefee.into()).max(context.chain.base_fee.into());
        context.chain.fee_gas_price =
            if context.chain.registry.rules_version.has(Feature::MessageFees) { gas_price } else { 0 };
        context.tx = transaction;
        let result = ChainHandler { expected_output: None }.run(&mut self.0)?;
        Ok(self.finish_call(result))
    }

    /// Calls `target` from the gateway with all of `gas_limit`. The call is reverted unless its output starts with
    /// `expected_output`. Its sends pay their fees with gas at `fee_gas_price`, which the caller must cover.
    pub fn run_gateway_call(
        &mut self,
        target: Address,
        value: Amount,
        input: Vec<u8>,
        gas_limit: u64,
        fee_gas_price: Amount,
        expected_output: Option<Hash>,
    ) -> Result<CallOutcome, ExecutionError> {
        self.gateway().fee_gas_price = fee_gas_price;
        let (kind, value, data) = (target.into(), U256::from(value), input.into());
        self.0.ctx.tx = TxEnv { caller: GATEWAY_ADDRESS, kind, value, data, gas_limit, ..TxEnv::default() };
        // revm transfers a system call's value from an account that it assumes is loaded.
        let Ok(_) = self.0.ctx.journaled_state.load_account(GATEWAY_ADDRESS);
        let mut handler = ChainHandler { expected_output };
        let block_meter = std::mem::take(&mut self.gateway().computation);
        let result = handler.load_accounts(&mut self.0).and_then(|()| handler.run_system_call(&mut self.0));
        let computation_gas = std::mem::replace(&mut self.gateway().computation, block_meter).get_gas();
        let outcome = self.finish_call(result.map_err(|error| ExecutionError::Evm(error.to_string()))?);
        Ok(CallOutcome { computation_gas, ..outcome })
    }

    /// Makes the following calls pay `costs`, or without them Ethereum's. Returns the previous ones.
    pub fn replace_gas_costs(&mut self, costs: Option<GasCosts>) -> Option<GasCosts> {
        let previous = std::mem::replace(&mut self.gateway().gas_costs, costs);
        if previous != costs {
            self.0.ctx.cfg.set_gas_params(build_gas_parameters(costs));
            self.0.instruction = build_instructions(self.gateway().registry.rules_version, costs.is_some());
        }
        previous
    }

    /// Returns the gas costs at the send of message `id`, which awaits its return, or the present ones where lower.
    pub fn get_callback_costs(&mut self, id: MessageId) -> GasCosts {
        read_callback_costs(&mut self.0.ctx.journaled_state, id).compute_minimum(self.gateway().registry.fees.into())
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
        replace_message_state(&mut self.0.ctx.journaled_state, id, MessageState::Resendable);
        self.0.ctx.journaled_state.commit_tx();
    }

    /// Returns whether message `id` was sent with a callback or a resend flag that no return has used, and uses it.
    pub fn claim_return(&mut self, id: MessageId) -> bool {
        let journal = &mut self.0.ctx.journaled_state;
        let is_awaited = has_message_state(journal, id, MessageState::AwaitsReturn);
        if is_awaited {
            replace_message_state(journal, id, MessageState::None);
        }
        journal.commit_tx();
        is_awaited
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
            ExecutionResult::Halt { reason, .. } => outcome.halt_reason = Some(reason),
        }
        (outcome.sent_messages, outcome.sent_fees) = self.gateway().commit_sends(&outcome.logs);
        let journal = &mut self.0.ctx.journaled_state;
        journal.database.release_excess_code(&mut journal.inner.state);
        outcome
    }
}
