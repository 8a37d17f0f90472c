//! Simulated calls, which change no state.

use std::sync::Arc;

use alloy_consensus::TxType;
use alloy_eips::eip2930::AccessList;
use alloy_primitives::U256;
use interlane_primitives::{Address, Bytes, ChainIndex, Height, Registry, RulesVersion};
use revm::context::TxEnv;
use revm::context::result::{EVMError, HaltReason};
use revm::primitives::eip3860::MAX_INITCODE_SIZE;

use crate::abi::describe_revert;
use crate::evm::{CallOutcome, Machine};
use crate::gas::MAX_CALL_GAS;
use crate::ledger::validate_ledger_recipient;
use crate::registry_view::RegistryPrefix;
use crate::{ChainState, TransactionError};

/// The block whose number and time a simulated call sees. The state is the same in both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CallBlock {
    /// The block that produced the state.
    Own,
    /// The block after it.
    #[default]
    Next,
}

/// An unsigned transaction to simulate. Its sender may be a contract, and its nonce is the sender's next one.
#[derive(Clone, Debug, Default)]
pub struct CallRequest {
    pub from: Address,
    /// Absent for a contract creation.
    pub to: Option<Address>,
    pub value: U256,
    pub input: Bytes,
    /// By default, what the sender can pay for. Capped at [`MAX_CALL_GAS`].
    pub gas_limit: Option<u64>,
    /// With 0, the call pays no fee and reads a base fee of 0.
    pub max_fee_per_gas: u128,
    pub max_priority_fee_per_gas: u128,
    pub access_list: AccessList,
    pub block: CallBlock,
    /// The call runs at the later of this and the state's timestamp. An idle chain's last block can be old.
    pub timestamp_ms: u64,
    /// The list of the newest finalized base header, which prices the call's messages.
    pub drain_times_ms: Arc<[(ChainIndex, u64)]>,
}

/// Why a simulated call failed. Each message starts as go-ethereum's does, because wallet libraries match on it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error("execution reverted{}", describe_revert(.0).map(|reason| format!(": {reason}")).unwrap_or_default())]
    Reverted(Bytes),
    /// The EVM stopped without output, for example out of gas.
    #[error("{}", describe_halt(.0))]
    Halted(HaltReason),
    /// The highest gas limit that an estimate may return is not enough.
    #[error("gas required exceeds allowance ({0})")]
    ExceedsAllowance(u64),
    #[error(transparent)]
    Invalid(#[from] TransactionError),
    #[error("the EVM failed: {0}")]
    Evm(String),
}

fn describe_halt(reason: &HaltReason) -> String {
    let message = match reason {
        HaltReason::OpcodeNotFound | HaltReason::NotActivated => "invalid opcode",
        HaltReason::InvalidFEOpcode => "invalid opcode: INVALID",
        HaltReason::StackOverflow => "stack limit reached",
        HaltReason::OutOfOffset => "return data out of bounds",
        HaltReason::CreateCollision => "contract address collision",
        HaltReason::CreateContractSizeLimit => "max code size exceeded",
        HaltReason::CreateInitCodeSizeLimit => "max initcode size exceeded",
        HaltReason::CreateContractStartingWithEF => "invalid code: must not begin with 0xef",
        other => return other.to_string(),
    };
    message.to_owned()
}

impl ChainState {
    /// Runs `request` with the chains, assets and rules of `registry`, and returns its output.
    pub fn call(&self, request: &CallRequest, registry: &Registry) -> Result<Bytes, CallError> {
        let affordable_gas = self.validate_call(request)?;
        let gas_limit = request.gas_limit.unwrap_or(affordable_gas).min(MAX_CALL_GAS);
        if request.gas_limit.is_some() && gas_limit > affordable_gas {
            return Err(self.describe_insufficient_funds(request, gas_limit));
        }
        match run_call(&mut self.start_simulation(request, registry), request, gas_limit) {
            Err(CallError::Invalid(TransactionError::GasLimitTooLow { minimum, .. })) if minimum > affordable_gas => {
                Err(self.describe_insufficient_funds(request, minimum))
            }
            result => Ok(result?.output),
        }
    }

    /// Applies the checks that do not depend on the gas limit, and returns how much gas the sender can pay for.
    pub(crate) fn validate_call(&self, request: &CallRequest) -> Result<u64, CallError> {
        let (max_fee, priority_fee) = (request.max_fee_per_gas, request.max_priority_fee_per_gas);
        if self.is_ledger() {
            validate_ledger_recipient(request.to, RulesVersion::NEWEST)?;
        }
        if request.to.is_none() && request.input.len() > MAX_INITCODE_SIZE {
            return Err(TransactionError::InitCodeTooLarge { actual: request.input.len() }.into());
        }
        if priority_fee > max_fee {
            return Err(TransactionError::PriorityFeeTooHigh { priority_fee, max_fee }.into());
        }
        let remainder = U256::from(self.get_account(request.from).balance).checked_sub(request.value);
        let remainder = remainder.ok_or_else(|| self.describe_insufficient_funds(request, 0))?;
        Ok(remainder.checked_div(U256::from(max_fee)).map_or(u64::MAX, |gas| gas.saturating_to()))
    }

    pub(crate) fn describe_insufficient_funds(&self, request: &CallRequest, gas_limit: u64) -> CallError {
        let cost = (U256::from(gas_limit) * U256::from(request.max_fee_per_gas)).saturating_add(request.value);
        TransactionError::InsufficientFunds { balance: U256::from(self.get_account(request.from).balance), cost }.into()
    }

    pub(crate) fn start_simulation(&self, request: &CallRequest, registry: &Registry) -> Machine {
        let header = self.header();
        let anchor_height = match request.block {
            CallBlock::Own => header.anchor.height,
            CallBlock::Next => Height::MAX,
        };
        let view = self.get_registry_view(registry, RegistryPrefix::from_registry(registry, anchor_height));
        let mut machine = Machine::new(self, view, request.timestamp_ms.max(header.timestamp_ms));
        machine.gateway().frozen_chains = registry.get_frozen_chains();
        machine.gateway().drain_times_ms = request.drain_times_ms.clone();
        match request.block {
            CallBlock::Own => machine.use_parent_block(header),
            CallBlock::Next => drop(machine.issue_new_assets(self)),
        }
        machine.enable_simulation(request.max_fee_per_gas > 0);
        machine
    }
}

/// Runs `request` on a `machine` from [`ChainState::start_simulation`]. Any outcome but success is an error.
pub(crate) fn run_call(machine: &mut Machine, request: &CallRequest, gas_limit: u64) -> Result<CallOutcome, CallError> {
    let transaction = TxEnv {
        tx_type: TxType::Eip1559 as u8,
        caller: request.from,
        gas_limit,
        gas_price: request.max_fee_per_gas,
        gas_priority_fee: Some(request.max_priority_fee_per_gas),
        kind: request.to.into(),
        value: request.value,
        data: request.input.clone().into(),
        chain_id: Some(machine.gateway().chain.0),
        access_list: request.access_list.clone(),
        ..TxEnv::default()
    };
    match machine.run_transaction(transaction) {
        Ok(outcome) if outcome.is_success => Ok(outcome),
        Ok(CallOutcome { halt_reason: Some(reason), .. }) => Err(CallError::Halted(reason)),
        Ok(outcome) => Err(CallError::Reverted(outcome.output)),
        Err(EVMError::Transaction(error)) => Err(CallError::Invalid(error.into())),
        Err(error) => Err(CallError::Evm(error.to_string())),
    }
}
