//! Runs a sequence of calls, messages and returns, or replays a block's receipts, and changes no [`ChainState`].

use std::any::Any;

use alloy_primitives::U256;
use interlane_channel::is_expired;
use interlane_primitives::limits::MAX_MESSAGE_GAS;
use interlane_primitives::{
    Address, Amount, Feature, Hash, Header, Height, Message, MessageId, MessageTerms, Registry, Return, ReturnReason,
};
use revm::context::result::EVMError;
use revm::context::{BlockEnv, JournalTr};

use crate::authorization::check_support;
use crate::delivery::create_message_receipt;
use crate::evm::BlockEvm;
use crate::gas::{MAX_CALL_GAS, compute_message_gas};
use crate::incoming_fee::IncomingFee;
use crate::registry_view::RegistryPrefix;
use crate::{
    AccessRecorder, AccessedState, BlockHeader, CallBlock, CallError, CallOutcome, CallRequest, ChainState, EvmContext,
    ExecutionError, Origin, Overrides, Receipt, Tracer, TransactionError,
};

#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    #[error("this node's registry is older than the anchor of block {0}")]
    StaleRegistry(u64),
    /// A receipt does not name the payee of a relayer's reward, so a replay gives it to the fee account.
    #[error(
        "the replay of {0} differs from its receipt, for example because it spends a relayer's reward of its own block"
    )]
    Diverged(Hash),
}

impl From<ExecutionError> for CallError {
    fn from(error: ExecutionError) -> Self {
        Self::Evm(error.to_string())
    }
}

/// An EVM on one state. Each operation sees the effects of the earlier ones.
pub struct Simulator {
    evm: BlockEvm,
    /// What a call that pays a fee sees.
    base_fee: u64,
}

impl ChainState {
    /// Returns a simulator with the block and the overrides of `request`, and the chains, assets and rules of `registry`.
    pub fn start_simulation(&self, request: &CallRequest, registry: &Registry) -> Result<Simulator, CallError> {
        let header = self.header();
        let anchor_height = match request.block {
            CallBlock::Own => header.anchor.height,
            CallBlock::Next => Height::MAX,
        };
        let view = self.get_registry_view(registry, RegistryPrefix::from_registry(registry, anchor_height));
        let mut evm = BlockEvm::new(self, view, request.timestamp_ms.max(header.timestamp_ms));
        evm.gateway().frozen_chains = registry.get_frozen_chains();
        evm.gateway().drain_times_ms = request.drain_times_ms.clone();
        match request.block {
            CallBlock::Own => evm.use_parent_block(header),
            CallBlock::Next => drop(evm.issue_new_assets(self)),
        }
        evm.enable_simulation();
        let mut simulator = Simulator { base_fee: evm.gateway().base_fee, evm };
        request.overrides.iter().try_for_each(|overrides| simulator.apply_overrides(overrides))?;
        Ok(simulator)
    }

    /// Returns a simulator at the start of the next block, which has `header` and the anchor `anchor`.
    pub fn start_replay(
        &self,
        header: &BlockHeader,
        anchor: &Header,
        registry: &Registry,
    ) -> Result<Simulator, ReplayError> {
        let prefix = RegistryPrefix::from_anchor(anchor);
        if !prefix.is_within(registry) {
            return Err(ReplayError::StaleRegistry(header.number));
        }
        let mut evm = BlockEvm::new(self, self.get_registry_view(registry, prefix), header.timestamp_ms);
        evm.gateway().frozen_chains = anchor.rules.frozen_chains.clone();
        evm.gateway().drain_times_ms = anchor.rules.drain_times_ms[..].into();
        evm.issue_new_assets(self);
        Ok(Simulator { base_fee: evm.gateway().base_fee, evm })
    }
}

impl Simulator {
    /// Executes what `receipt`, the next one of the replayed block, is for, and checks that the result is the same.
    pub fn replay_receipt(&mut self, receipt: &Receipt) -> Result<(), ReplayError> {
        let replayed = match &receipt.origin {
            Origin::Transaction(transaction) => {
                let outcome = self.evm.run_transaction(transaction.to_environment()).ok();
                outcome.map(|outcome| outcome.into_receipt(receipt.hash, receipt.origin.clone()))
            }
            Origin::Message { id, message, .. } => self.deliver_message(*id, message).ok(),
            Origin::Return { destination, index, entry } => {
                self.evm.execute_return(*destination, *index, entry).ok().flatten()
            }
            Origin::Issuance(_) => return Ok(()),
        };
        let is_equal = |replayed: Receipt| {
            (replayed.is_success, replayed.gas_used, &replayed.logs)
                == (receipt.is_success, receipt.gas_used, &receipt.logs)
        };
        if replayed.is_some_and(is_equal) { Ok(()) } else { Err(ReplayError::Diverged(receipt.hash)) }
    }

    /// Makes a replay accept unsigned calls from here on.
    pub fn enable_calls(&mut self) {
        self.evm.enable_simulation();
    }

    /// Runs `request`, whose block and overrides are ignored. It fails only if `request` is invalid.
    pub fn run_call(&mut self, request: &CallRequest) -> Result<CallOutcome, CallError> {
        if let Some((id, message)) = request.decode_delivery(self.evm.gateway().chain) {
            return self.run_recipient(id, &message, request.gas_limit.unwrap_or(u64::MAX).min(MAX_MESSAGE_GAS));
        }
        let balance = self.get_account(request.from).1;
        let affordable_gas = request.validate(balance, self.evm.gateway().is_ledger)?;
        let gas_limit = request.gas_limit.unwrap_or(affordable_gas.min(self.get_block().gas_limit)).min(MAX_CALL_GAS);
        if gas_limit > affordable_gas {
            return Err(request.describe_insufficient_funds(balance, gas_limit));
        }
        match self.run_validated_call(request, gas_limit) {
            Err(CallError::Invalid(TransactionError::GasLimitTooLow { minimum, .. })) if minimum > affordable_gas => {
                Err(request.describe_insufficient_funds(balance, minimum))
            }
            result => result,
        }
    }

    pub(crate) fn run_validated_call(
        &mut self,
        request: &CallRequest,
        gas_limit: u64,
    ) -> Result<CallOutcome, CallError> {
        let context = self.evm.context();
        if let Some(authorizations) = &request.authorizations {
            check_support(context.chain.registry.rules_version, context.chain.is_ledger)?;
            authorizations.check_replay_protection(request.from)?;
        }
        context.block.basefee = if request.max_fee_per_gas > 0 { self.base_fee } else { 0 };
        let transaction = request.to_environment(context.chain.chain, gas_limit);
        self.evm.run_transaction(transaction).map_err(|error| match error {
            EVMError::Transaction(error) => CallError::Invalid(error.into()),
            error => CallError::Evm(error.to_string()),
        })
    }

    /// Calls the recipient of `message` as if it had been sent with `gas_limit`, at the same price or else the base fee.
    pub(crate) fn run_recipient(
        &mut self,
        id: MessageId,
        message: &Message,
        gas_limit: u64,
    ) -> Result<CallOutcome, CallError> {
        let context = self.evm.context();
        context.block.basefee = self.base_fee;
        // Gas limit 0 would make a plain payment.
        let gas_limit = gas_limit.max(1);
        let price = message.terms.map_or(self.base_fee.into(), |_| IncomingFee::new(message).compute_gas_price());
        let fee = price.saturating_mul(Amount::from(compute_message_gas(gas_limit, message.payload.len())));
        let terms = message.terms.unwrap_or(MessageTerms { fee_change_count: u32::MAX, ..MessageTerms::default() });
        let terms =
            context.chain.registry.rules_version.has(Feature::Releases).then_some(MessageTerms { fee, ..terms });
        Ok(self.evm.execute_message(id, &Message { gas_limit, terms, ..message.clone() })?)
    }

    /// Executes `message`, or lets it expire.
    pub fn deliver_message(&mut self, id: MessageId, message: &Message) -> Result<Receipt, CallError> {
        self.evm.context().block.basefee = self.base_fee;
        let (outcome, return_reason) = if is_expired(message, self.get_timestamp_ms()) {
            (CallOutcome::default(), Some(ReturnReason::Expired))
        } else {
            let outcome = self.evm.execute_message(id, message)?;
            let return_reason = (!outcome.is_success).then_some(ReturnReason::Reverted);
            (outcome, return_reason)
        };
        self.evm.settle_fee(message, &outcome, None);
        Ok(create_message_receipt(id, message, return_reason, outcome))
    }

    /// Pays back `message`, which this simulator has sent, and runs its callback.
    pub fn return_message(
        &mut self,
        id: MessageId,
        message: &Message,
        reason: ReturnReason,
    ) -> Result<Receipt, CallError> {
        self.evm.context().block.basefee = self.base_fee;
        let receipt = self.evm.execute_return(message.destination, 0, &Return::from_message(id, message, reason, 0))?;
        receipt.ok_or_else(|| CallError::Evm(format!("message {id} has an unknown asset")))
    }

    pub fn apply_overrides(&mut self, overrides: &Overrides) -> Result<(), CallError> {
        self.base_fee = overrides.block.base_fee.unwrap_or(self.base_fee);
        self.evm.apply_overrides(overrides)
    }

    /// Moves `block_count` blocks and `duration_ms` ahead.
    pub fn advance_block(&mut self, block_count: u64, duration_ms: u64) {
        self.evm.advance_block(block_count, duration_ms);
    }

    /// Gives `BLOCKHASH` the `hash` of the next block after the simulator's state, or after the last call's.
    pub fn push_block_hash(&mut self, hash: Hash) {
        self.evm.context().journaled_state.database.simulated_block_hashes.push(hash);
    }

    /// Shows the frames of `run` to `tracer`, and returns both results.
    pub fn run_with_tracer<T: Tracer, R>(&mut self, tracer: T, run: impl FnOnce(&mut Self) -> R) -> (T, R) {
        self.evm.replace_tracer(Some(Box::new(tracer)));
        let result = run(self);
        let tracer: Box<dyn Any> = self.evm.replace_tracer(None).expect("each call restores the tracer");
        (*tracer.downcast().expect("the tracer has the type T"), result)
    }

    /// Starts the interval of the next [`Self::take_accesses`].
    pub fn start_recording(&mut self) -> AccessRecorder {
        self.evm.start_recording()
    }

    /// Returns what was accessed since the last use of `recorder`.
    pub fn take_accesses(&mut self, recorder: &mut AccessRecorder) -> AccessedState {
        self.evm.take_accesses(recorder)
    }

    /// Returns the nonce and the native balance of `address`.
    pub fn get_account(&mut self, address: Address) -> (u64, U256) {
        let journal = &mut self.evm.context().journaled_state;
        let Ok(account) = journal.load_account(address);
        let values = (account.info.nonce, account.info.balance);
        journal.commit_tx();
        values
    }

    pub fn get_base_fee(&self) -> u64 {
        self.base_fee
    }

    pub fn get_timestamp_ms(&mut self) -> u64 {
        self.evm.gateway().timestamp_ms
    }

    pub fn get_block(&mut self) -> &BlockEnv {
        &self.evm.context().block
    }

    /// Returns the context, which holds the environment of the last call.
    pub fn context(&mut self) -> &mut EvmContext {
        self.evm.context()
    }
}
