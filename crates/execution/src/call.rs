//! Simulated calls and gas estimates, which change no state.

use alloy_eips::eip2930::AccessList;
use alloy_primitives::U256;
use interlane_primitives::{Address, Bytes, Registry};
use revm::context::TxEnv;
use revm::context::result::EVMError;

use crate::abi::describe_revert;
use crate::evm::{CallOutcome, Machine};
use crate::gas::MAX_TRANSACTION_GAS;
use crate::{ChainState, TransactionError};

/// An unsigned transaction to simulate. It pays no fee.
#[derive(Clone, Debug, Default)]
pub struct CallRequest {
    pub from: Address,
    /// Absent for a contract creation.
    pub to: Option<Address>,
    pub value: U256,
    pub input: Bytes,
    /// Capped at, and by default, [`MAX_TRANSACTION_GAS`].
    pub gas_limit: Option<u64>,
    pub access_list: AccessList,
    /// The call runs at the later of this and the state's timestamp. An idle chain's last block can be old.
    pub timestamp_ms: u64,
}

/// Why a simulated call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error("execution reverted{}", describe_revert(.0).map(|reason| format!(": {reason}")).unwrap_or_default())]
    Reverted(Bytes),
    /// The EVM stopped without output, for example out of gas.
    #[error("{0}")]
    Halted(String),
    #[error(transparent)]
    Invalid(#[from] TransactionError),
}

impl ChainState {
    /// Runs `request` as if in the next block, with the chains and assets of `registry`, and returns its output.
    pub fn call(&self, request: &CallRequest, registry: &Registry) -> Result<Bytes, CallError> {
        self.simulate_call(request, registry, get_gas_cap(request)).map(|outcome| outcome.output)
    }

    /// Returns a gas limit with which `request` succeeds, within 2% of the lowest.
    pub fn estimate_gas(&self, request: &CallRequest, registry: &Registry) -> Result<u64, CallError> {
        let mut sufficient = get_gas_cap(request);
        let gas_used = self.simulate_call(request, registry, sufficient)?.gas_used;
        // Most calls need exactly what they use, and most others a little more, for refunds and the 63/64 rule.
        let mut guesses = [gas_used, gas_used + gas_used / 3].into_iter();
        let mut insufficient = gas_used - 1;
        while sufficient - insufficient > sufficient / 64 {
            let gas_limit =
                guesses.next().filter(|&guess| guess < sufficient).unwrap_or(sufficient.midpoint(insufficient));
            match self.simulate_call(request, registry, gas_limit) {
                Ok(_) => sufficient = gas_limit,
                Err(_) => insufficient = gas_limit,
            }
        }
        Ok(sufficient)
    }

    fn simulate_call(
        &self,
        request: &CallRequest,
        registry: &Registry,
        gas_limit: u64,
    ) -> Result<CallOutcome, CallError> {
        if request.to.is_none() && self.is_ledger() {
            return Err(TransactionError::CreationOnLedger.into());
        }
        let registry = self.get_current_registry_view(registry);
        let mut machine = Machine::new(self, registry, request.timestamp_ms.max(self.header().timestamp_ms));
        machine.enable_simulation();
        machine.issue_new_assets(self);
        let result = machine.run_transaction(TxEnv {
            tx_type: alloy_consensus::TxType::Eip2930 as u8,
            caller: request.from,
            gas_limit,
            kind: request.to.into(),
            value: request.value,
            data: request.input.clone().into(),
            nonce: self.get_account(request.from).nonce,
            chain_id: Some(self.header().chain.0),
            access_list: request.access_list.clone(),
            ..TxEnv::default()
        });
        match result {
            Ok(outcome) if outcome.is_success => Ok(outcome),
            Ok(CallOutcome { halt_reason: Some(reason), .. }) => Err(CallError::Halted(reason)),
            Ok(outcome) => Err(CallError::Reverted(outcome.output)),
            Err(EVMError::Transaction(error)) => Err(CallError::Invalid(error.into())),
            Err(error) => Err(CallError::Halted(error.to_string())),
        }
    }
}

fn get_gas_cap(request: &CallRequest) -> u64 {
    request.gas_limit.map_or(MAX_TRANSACTION_GAS, |limit| limit.min(MAX_TRANSACTION_GAS))
}
