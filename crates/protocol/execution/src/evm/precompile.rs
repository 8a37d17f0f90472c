//! Routes calls to the gateway and the tokens, behind the guards that revm does not apply to precompiles.

use alloy_primitives::{Bytes, U256};
use alloy_sol_types::abi::AbiDecoderConfig;
use alloy_sol_types::{SolError, SolEvent, SolInterface};
use interlane_primitives::{Address, Feature, GATEWAY_ADDRESS};
use revm::context::JournalTr;
use revm::handler::{EthPrecompiles, PrecompileProvider};
use revm::interpreter::{CallInputs, CallScheme, Gas, InstructionResult, InterpreterResult};
use revm::primitives::AddressSet;
use revm::primitives::hardfork::SpecId;

use super::delegation::is_delegated_to_precompile;
use super::presigned::is_presigned_call;
use super::prices::get_precompile_factor;
use super::signature_check::SignatureCheck;
use super::{EvmContext, GatewayState, StateJournal, encode_log, gateway, token};
use crate::abi::IGateway;
use crate::gas::{PRECOMPILE_BYTE_GAS, PRECOMPILE_CALL_GAS, SPEC};

/// How a precompile fails. revm rolls back its writes and logs either way.
pub enum Failure {
    Revert(Vec<u8>),
    /// Consumes all gas.
    Halt(InstructionResult),
    /// The token has changed nothing, and the call continues in the signature checker with this input.
    SignatureCheck(Bytes),
}

impl<E: SolError> From<E> for Failure {
    fn from(error: E) -> Self {
        Self::Revert(error.abi_encode())
    }
}

/// One call to the gateway or a token.
pub struct PrecompileCall<'a> {
    pub journal: &'a mut StateJournal,
    pub gateway: &'a mut GatewayState,
    pub caller: Address,
    /// Already moved to the precompile's account.
    pub value: U256,
    pub input: &'a [u8],
    /// Whether this is the transaction's own call. The code of a delegated sender can make many others.
    pub is_direct: bool,
    is_static: bool,
    gas: Gas,
    /// The part of the charged gas that the block's meter counts as computation.
    computation_gas: u64,
}

impl PrecompileCall<'_> {
    pub fn charge_gas(&mut self, amount: u64) -> Result<(), Failure> {
        if self.gas.record_regular_cost(amount) { Ok(()) } else { Err(Failure::Halt(InstructionResult::OutOfGas)) }
    }

    pub fn charge_computation(&mut self, amount: u64) -> Result<(), Failure> {
        self.charge_gas(amount).map(|()| self.computation_gas += amount)
    }

    pub fn undo_charge(&mut self, amount: u64) {
        self.gas.erase_cost(amount);
    }

    /// Returns `block.timestamp`, which is in seconds.
    pub fn get_block_timestamp(&self) -> U256 {
        U256::from(self.gateway.timestamp_ms / 1000)
    }

    pub fn get_remaining_gas(&self) -> u64 {
        self.gas.remaining()
    }

    /// Charges for an operation that changes state, and refuses it under `STATICCALL`.
    pub fn charge_write(&mut self, amount: u64) -> Result<(), Failure> {
        if self.is_static {
            return Err(Failure::Halt(InstructionResult::StateChangeDuringStaticCall));
        }
        self.charge_gas(amount)
    }

    /// Raises the `paid_gas` of a write that adds a key to the price of one. A transaction's own call is exempt, because
    /// its intrinsic gas includes one key, and so its gas does not depend on the state.
    pub fn charge_new_key(&mut self, paid_gas: u64) -> Result<(), Failure> {
        let costs = self.gateway.gas_costs.filter(|_| !self.is_direct);
        self.charge_gas(costs.map_or(0, |costs| costs.new_key_gas.saturating_sub(paid_gas)))
    }

    /// Refuses a function that needs `feature` as earlier rules do, which cannot decode its call.
    pub fn require_feature(&self, feature: Option<Feature>) -> Result<(), Failure> {
        let is_known = feature.is_none_or(|feature| self.gateway.registry.rules_version.has(feature));
        if is_known { Ok(()) } else { Err(IGateway::InvalidCallData.into()) }
    }

    /// Returns whether the input calls a function of `T`, and the rules have the `feature` that adds `T`.
    pub fn has_selector_of<T: SolInterface>(&self, feature: Feature) -> bool {
        self.gateway.registry.rules_version.has(feature)
            && self.input.first_chunk().is_some_and(|&selector| T::valid_selector(selector))
    }

    pub fn require_value(&self, expected: U256) -> Result<(), Failure> {
        if self.value == expected {
            Ok(())
        } else {
            Err(IGateway::ValueMismatch { expected, actual: self.value }.into())
        }
    }

    pub fn decode_input<T: SolInterface>(&self) -> Result<T, Failure> {
        // Offsets that point at the same bytes could otherwise make the decoded size quadratic in the input's.
        let config = AbiDecoderConfig::new().validate(true).memory_limit(2 * self.input.len());
        T::abi_decode_with_config(self.input, config).map_err(|_| IGateway::InvalidCallData.into())
    }

    pub fn emit_event(&mut self, address: Address, event: &impl SolEvent) {
        self.journal.log(encode_log(address, event));
    }
}

/// Returns what any call of the gateway or of a token costs with `input_length` bytes.
pub fn compute_call_gas(input_length: usize) -> u64 {
    PRECOMPILE_CALL_GAS + PRECOMPILE_BYTE_GAS * input_length as u64
}

pub fn is_ethereum_precompile(address: Address) -> bool {
    EthPrecompiles::new(SPEC).contains(&address)
}

/// Ethereum's precompiles, the gateway and the tokens.
pub struct Precompiles(EthPrecompiles);

impl Default for Precompiles {
    fn default() -> Self {
        Self(EthPrecompiles::new(SPEC))
    }
}

impl Precompiles {
    pub fn contains_ethereum_precompile(&self, address: Address) -> bool {
        self.0.contains(&address)
    }

    /// Runs the precompile with a fraction of the gas, so that it refuses work that the caller cannot pay for.
    fn run_ethereum_precompile(
        &mut self,
        context: &mut EvmContext,
        inputs: &CallInputs,
    ) -> Result<Option<InterpreterResult>, String> {
        if context.chain.gas_costs.is_none() || !self.0.contains(&inputs.bytecode_address) {
            return self.0.run(context, inputs);
        }
        let factor = get_precompile_factor(inputs.bytecode_address);
        let scaled_inputs = CallInputs { gas_limit: inputs.gas_limit / factor, ..inputs.clone() };
        Ok(self.0.run(context, &scaled_inputs)?.map(|result| {
            let mut gas = Gas::new(inputs.gas_limit);
            let used_gas = (scaled_inputs.gas_limit - result.gas.remaining()) * factor;
            if result.result.is_halt() || !gas.record_regular_cost(used_gas) {
                gas.spend_all();
            }
            InterpreterResult { gas, ..result }
        }))
    }
}

impl PrecompileProvider<EvmContext> for Precompiles {
    type Output = InterpreterResult;

    fn set_spec(&mut self, spec: SpecId) -> bool {
        PrecompileProvider::<EvmContext>::set_spec(&mut self.0, spec)
    }

    fn run(&mut self, context: &mut EvmContext, inputs: &CallInputs) -> Result<Option<InterpreterResult>, String> {
        let address = inputs.bytecode_address;
        let asset = context.chain.registry.find_token(address);
        if asset.is_none() && address != GATEWAY_ADDRESS {
            if is_delegated_to_precompile(context, address) {
                let gas = Gas::new_with_regular_gas_and_reservoir(inputs.gas_limit, inputs.reservoir);
                return Ok(Some(InterpreterResult::new(InstructionResult::Stop, Default::default(), gas)));
            }
            return self.run_ethereum_precompile(context, inputs);
        }
        let input = inputs.input.as_bytes_local(&context.local);
        let mut call = PrecompileCall {
            journal: &mut context.journaled_state,
            gateway: &mut context.chain,
            caller: inputs.caller,
            value: inputs.call_value(),
            input: &input,
            is_direct: inputs.caller == context.tx.caller
                && context.tx.kind.to() == Some(&address)
                && !is_presigned_call(Some(address), &context.tx.data),
            is_static: inputs.is_static,
            gas: Gas::new_with_regular_gas_and_reservoir(inputs.gas_limit, inputs.reservoir),
            computation_gas: 0,
        };
        let result = call.charge_gas(compute_call_gas(input.len())).and_then(|()| {
            // A delegated call reports another account as the caller, and a value that the precompile never received.
            if matches!(inputs.scheme, CallScheme::DelegateCall | CallScheme::CallCode) {
                return Err(IGateway::DelegatedCall.into());
            }
            match asset {
                Some(asset) => token::run_token_call(&mut call, asset, address),
                None => gateway::run_gateway_call(&mut call),
            }
        });
        if matches!(result, Err(Failure::Halt(_))) {
            call.gas.spend_all();
        }
        let used_gas = inputs.gas_limit - call.gas.remaining();
        call.gateway.computation.state_gas += used_gas - call.computation_gas;
        let (status, output) = match result {
            Ok(output) => (InstructionResult::Return, output),
            Err(Failure::Revert(output)) => (InstructionResult::Revert, output),
            Err(Failure::Halt(status)) => (status, Vec::new()),
            Err(Failure::SignatureCheck(input)) => {
                call.gateway.signature_check = Some(SignatureCheck { input, used_gas });
                return Ok(None);
            }
        };
        Ok(Some(InterpreterResult::new(status, output.into(), call.gas)))
    }

    fn warm_addresses(&self) -> &AddressSet {
        self.0.warm_addresses()
    }
}
