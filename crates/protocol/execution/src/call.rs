//! Simulated calls, which change no state.

use std::sync::Arc;

use alloy_consensus::TxType;
use alloy_eips::eip2930::AccessList;
use alloy_primitives::U256;
use alloy_sol_types::SolCall;
use interlane_primitives::{
    Address, Bytes, ChainId, ChainIndex, GATEWAY_ADDRESS, Message, MessageId, Registry, RulesVersion,
};
use revm::context::TxEnv;
use revm::context::result::HaltReason;
use revm::primitives::eip3860::MAX_INITCODE_SIZE;

use crate::abi::IRecipient::receiveMessageCall;
use crate::abi::{decode_interoperable_address, describe_revert, is_signature_call};
use crate::evm::{CallOutcome, Overrides, is_presigned_call};
use crate::ledger::validate_ledger_recipient;
use crate::{AuthorizationList, ChainState, TransactionError};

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
///
/// A call of `receiveMessage` from the gateway runs as the delivery of a message, whose gas limit is the call's.
#[derive(Clone, Debug, Default)]
pub struct CallRequest {
    pub from: Address,
    /// Absent for a contract creation.
    pub to: Option<Address>,
    pub value: U256,
    pub input: Bytes,
    /// By default, what the sender can pay for. Capped at [`crate::gas::MAX_CALL_GAS`].
    pub gas_limit: Option<u64>,
    /// With 0, the call pays no fee and reads a base fee of 0.
    pub max_fee_per_gas: u128,
    pub max_priority_fee_per_gas: u128,
    pub access_list: AccessList,
    pub authorizations: Option<Arc<AuthorizationList>>,
    pub block: CallBlock,
    /// The call runs at the later of this and the state's timestamp. An idle chain's last block can be old.
    pub timestamp_ms: u64,
    /// The list of the newest finalized base header, which prices the call's messages.
    pub drain_times_ms: Arc<[(ChainIndex, u64)]>,
    pub overrides: Option<Arc<Overrides>>,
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
    #[error("the code of {0} cannot be overridden, because it is a precompile")]
    OverriddenPrecompile(Address),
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

impl CallRequest {
    /// Returns the id and the message whose delivery this is, if it is the gateway's call of `receiveMessage`.
    pub(crate) fn decode_delivery(&self, chain: ChainId) -> Option<(MessageId, Message)> {
        let recipient = self.to.filter(|_| self.from == GATEWAY_ADDRESS)?;
        let call = receiveMessageCall::abi_decode(&self.input).ok()?;
        let (source, sender) = decode_interoperable_address(&call.sender)?;
        let (amount, payload) = (self.value.try_into().ok()?, call.payload.0);
        let message = Message { source, destination: chain, sender, recipient, amount, payload, ..Message::default() };
        Some((call.receiveId, message))
    }

    /// Returns `false` if the call runs no contract's code on `state`, so that its gas depends only on its input and the prices.
    pub fn may_run_code(&self, state: &ChainState) -> bool {
        self.overrides.is_some()
            || self.authorizations.is_some()
            || is_presigned_call(self.to, &self.input)
            || is_signature_call(self.to, &self.input)
            || self.to.is_none_or(|to| state.may_have_code(to))
    }

    /// Applies the checks that do not depend on the gas limit, and returns how much gas `balance` pays for.
    pub(crate) fn validate(&self, balance: U256, is_on_ledger: bool) -> Result<u64, CallError> {
        let (max_fee, priority_fee) = (self.max_fee_per_gas, self.max_priority_fee_per_gas);
        if is_on_ledger {
            validate_ledger_recipient(self.to, RulesVersion::NEWEST)?;
        }
        if self.to.is_none() && self.input.len() > MAX_INITCODE_SIZE {
            return Err(TransactionError::InitCodeTooLarge { actual: self.input.len() }.into());
        }
        if priority_fee > max_fee {
            return Err(TransactionError::PriorityFeeTooHigh { priority_fee, max_fee }.into());
        }
        let remainder = balance.checked_sub(self.value).ok_or_else(|| self.describe_insufficient_funds(balance, 0))?;
        Ok(remainder.checked_div(U256::from(max_fee)).map_or(u64::MAX, |gas| gas.saturating_to()))
    }

    pub(crate) fn describe_insufficient_funds(&self, balance: U256, gas_limit: u64) -> CallError {
        let cost = (U256::from(gas_limit) * U256::from(self.max_fee_per_gas)).saturating_add(self.value);
        TransactionError::InsufficientFunds { balance, cost }.into()
    }

    pub(crate) fn to_environment(&self, chain: ChainId, gas_limit: u64) -> TxEnv {
        TxEnv {
            tx_type: if self.authorizations.is_some() { TxType::Eip7702 } else { TxType::Eip1559 } as u8,
            caller: self.from,
            gas_limit,
            gas_price: self.max_fee_per_gas,
            gas_priority_fee: Some(self.max_priority_fee_per_gas),
            kind: self.to.into(),
            value: self.value,
            data: self.input.clone().into(),
            chain_id: Some(chain.0),
            access_list: self.access_list.clone(),
            authorization_list: self
                .authorizations
                .as_deref()
                .map(AuthorizationList::to_environment)
                .unwrap_or_default(),
            ..TxEnv::default()
        }
    }
}

impl CallOutcome {
    /// Turns any outcome but success into an error.
    pub fn require_success(self) -> Result<Self, CallError> {
        match self {
            Self { is_success: true, .. } => Ok(self),
            Self { halt_reason: Some(reason), .. } => Err(CallError::Halted(reason)),
            Self { output, .. } => Err(CallError::Reverted(output)),
        }
    }
}

impl ChainState {
    /// Runs `request` with the chains, assets and rules of `registry`, and returns its output.
    pub fn call(&self, request: &CallRequest, registry: &Registry) -> Result<Bytes, CallError> {
        Ok(self.start_simulation(request, registry)?.run_call(request)?.require_success()?.output)
    }
}
