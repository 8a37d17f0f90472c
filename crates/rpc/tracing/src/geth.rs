//! go-ethereum's built-in tracers, for transactions, messages, returns and calls.

use alloy_primitives::{Address, Bytes, Log, U256};
use alloy_rpc_types_trace::geth::{GethDebugTracingCallOptions, GethDebugTracingOptions, GethTrace};
use interlane_execution::{AccessRecorder, CallRequest, ChainBlock, EvmContext, Origin, Receipt, Simulator};
use interlane_primitives::limits::DELIVERY_ENTRY_GAS;
use interlane_primitives::{AssetIndex, GATEWAY_ADDRESS, derive_asset_address};
use revm::Inspector;
use revm::bytecode::opcode::{OpCode, SLOAD, SSTORE};
use revm::context::TxEnv;
use revm::context::result::{ExecutionResult, HaltReason, Output, ResultAndState, ResultGas, SuccessReason};
use revm::database::{CacheDB, EmptyDB};
use revm::interpreter::interpreter_types::Jumps;
use revm::interpreter::{
    CallInput, CallInputs, CallOutcome, CallScheme, CallValue, CreateInputs, CreateOutcome, Gas, InstructionResult,
    Interpreter, InterpreterResult,
};
use revm_inspectors::tracing::{DebugInspector, DebugInspectorError, TransactionContext};
use serde_json::value::{RawValue, to_raw_value};

use crate::limits::Meter;
use crate::{Limits, Result, TraceError};

/// Upper estimates of what the tracers keep, and of its JSON.
const FRAME_BYTES: usize = 600;
const STEP_BYTES: usize = 250;
const WORD_BYTES: usize = 70;

/// Traces consecutive operations of one simulator, within common limits.
pub struct GethTracer {
    options: GethDebugTracingOptions,
    limits: Limits,
    byte_count: usize,
    recorder: Option<AccessRecorder>,
}

/// How an operation ended.
struct Ending {
    is_success: bool,
    gas_used: u64,
    output: Bytes,
    /// Absent for a transaction, whose environment the simulator has.
    delivery: Option<TxEnv>,
}

impl GethTracer {
    /// Checks `options`. Their timeout can only lower that of `limits`.
    pub fn new(options: GethDebugTracingCallOptions, mut limits: Limits) -> Result<Self> {
        let GethDebugTracingCallOptions { tracing_options: options, state_overrides, block_overrides, tx_index } =
            options;
        if state_overrides.is_some() || block_overrides.is_some() || tx_index.is_some() {
            let message = "only debug_traceCall supports stateOverrides, blockOverrides and txIndex";
            return Err(TraceError::InvalidParameters(message.into()));
        }
        if let Some(text) = &options.timeout {
            let describe_error = |error| TraceError::InvalidParameters(format!("invalid timeout {text:?}: {error}"));
            limits.timeout = limits.timeout.min(humantime::parse_duration(text).map_err(describe_error)?);
        }
        DebugInspector::new(options.clone()).map_err(convert_error)?;
        Ok(Self { options, limits, byte_count: 0, recorder: None })
    }

    pub fn limits(&self) -> Limits {
        self.limits
    }

    /// Replays and traces the receipt at `index`, which is the next one of `block` for `simulator`.
    pub fn trace_receipt(
        &mut self,
        simulator: &mut Simulator,
        block: &ChainBlock,
        index: usize,
    ) -> Result<Box<RawValue>> {
        let receipt = &block.receipts[index];
        let context =
            TransactionContext { block_hash: Some(block.hash), tx_index: Some(index), tx_hash: Some(receipt.hash) };
        self.trace_operation(simulator, Some(context), |simulator| {
            simulator.replay_receipt(receipt)?;
            let (&Receipt { is_success, gas_used, .. }, delivery) = (receipt, describe_delivery(&receipt.origin));
            Ok(Ending { is_success, gas_used, output: receipt.revert_data.clone().into(), delivery })
        })
    }

    pub fn trace_call(&mut self, simulator: &mut Simulator, request: &CallRequest) -> Result<Box<RawValue>> {
        // They remain if the gateway's call fails before any code runs.
        let (caller, kind, value) = (request.from, request.to.into(), request.value);
        simulator.context().tx = TxEnv { caller, kind, value, data: request.input.clone().into(), ..TxEnv::default() };
        self.trace_operation(simulator, None, |simulator| {
            let outcome = simulator.run_call(request)?;
            let (is_success, gas_used, output) = (outcome.is_success, outcome.gas_used, outcome.output.into());
            Ok(Ending { is_success, gas_used, output, delivery: None })
        })
    }

    fn trace_operation(
        &mut self,
        simulator: &mut Simulator,
        context: Option<TransactionContext>,
        run: impl FnOnce(&mut Simulator) -> Result<Ending>,
    ) -> Result<Box<RawValue>> {
        let inner = DebugInspector::new(self.options.clone()).map_err(convert_error)?;
        if matches!(
            inner,
            DebugInspector::PreStateTracer(..) | DebugInspector::Erc7562Tracer(..) | DebugInspector::Mux(..)
        ) {
            self.recorder.get_or_insert_with(|| simulator.start_recording());
        }
        let mut inspector = MeteredInspector::new(inner, self.limits);
        inspector.meter.byte_count = self.byte_count;
        let (mut inspector, ending) = simulator.run_with_tracer(inspector, run);
        inspector.meter.check_usage()?;
        let ending = ending?;
        let transaction = ending.delivery.clone().unwrap_or_else(|| simulator.context().tx.clone());
        let result = inspector.finish_root(simulator.context(), &transaction, ending);

        let accessed = self.recorder.as_mut().map(|recorder| simulator.take_accesses(recorder)).unwrap_or_default();
        let mut previous_state = CacheDB::new(EmptyDB::new());
        for (address, info) in accessed.previous_accounts {
            let slot_count = accessed.accounts[&address].storage.len();
            let code_length = info.code.as_ref().map_or(0, |code| code.len());
            inspector.meter.try_reserve(FRAME_BYTES + 2 * code_length + 4 * WORD_BYTES * slot_count);
            previous_state.insert_account_info(address, info);
        }
        inspector.meter.check_usage()?;
        let (result, block) = (ResultAndState::new(result, accessed.accounts), simulator.get_block());
        let trace: GethTrace = inspector
            .inner
            .get_result(context, &transaction, block, &result, &mut previous_state)
            .map_err(convert_error)?;
        let json = to_raw_value(&trace).expect("a trace has only string keys");
        self.byte_count += json.get().len();
        Ok(json)
    }
}

fn convert_error(error: DebugInspectorError) -> TraceError {
    TraceError::InvalidParameters(match error {
        DebugInspectorError::JsTracerNotEnabled | DebugInspectorError::UnsupportedTracer => {
            "unsupported tracer: expected callTracer, flatCallTracer, prestateTracer, 4byteTracer, erc7562Tracer, \
             muxTracer, noopTracer, or none for the instructions"
                .into()
        }
        error => error.to_string(),
    })
}

/// Returns the gateway's transaction that the Ethereum methods show for `origin`, unless that is a signed one.
fn describe_delivery(origin: &Origin) -> Option<TxEnv> {
    let (recipient, asset, amount, gas_limit) = match origin {
        Origin::Transaction(_) => return None,
        Origin::Message { message, .. } => (message.recipient, message.asset, message.amount, message.gas_limit),
        Origin::Return { entry, .. } => (entry.sender, entry.asset, entry.amount, entry.callback_gas_limit),
        &Origin::Issuance(asset) => (derive_asset_address(asset), asset, 0, 0),
    };
    Some(TxEnv {
        caller: GATEWAY_ADDRESS,
        kind: recipient.into(),
        value: U256::from(if asset == AssetIndex::NATIVE { amount } else { 0 }),
        gas_limit: gas_limit.saturating_add(DELIVERY_ENTRY_GAS),
        ..TxEnv::default()
    })
}

/// Passes events on while they are within the limits, and holds back the end of the outermost call.
struct MeteredInspector {
    inner: DebugInspector,
    meter: Meter,
    frame_count: usize,
    /// How many more instructions `inner` records.
    remaining_steps: u64,
    records_stack: bool,
    records_memory: bool,
    records_return_data: bool,
    /// Each recorded `SLOAD` and `SSTORE` lists all slots so far. It is `None` if they are not recorded.
    storage_step_count: Option<usize>,
    root_call: Option<(CallInputs, CallOutcome)>,
    root_creation: Option<InterpreterResult>,
}

impl MeteredInspector {
    fn new(inner: DebugInspector, limits: Limits) -> Self {
        let config = match &inner {
            DebugInspector::Default(inspector, _) | DebugInspector::Erc7562Tracer(inspector, _) => {
                Some(*inspector.config())
            }
            _ => None,
        };
        let lists_slots = matches!(&inner, DebugInspector::Default(_, options) if options.is_storage_enabled());
        Self {
            inner,
            meter: Meter::new(limits),
            frame_count: 0,
            remaining_steps: config.map_or(0, |config| config.step_limit.map_or(u64::MAX, Into::into)),
            records_stack: config.is_some_and(|config| config.record_stack_snapshots.is_full()),
            records_memory: config.is_some_and(|config| config.record_memory_snapshots),
            records_return_data: config.is_some_and(|config| config.record_returndata_snapshots),
            storage_step_count: lists_slots.then_some(0),
            root_call: None,
            root_creation: None,
        }
    }

    fn count_step_bytes(&mut self, interpreter: &Interpreter) -> usize {
        let Some(remaining_steps) = self.remaining_steps.checked_sub(1) else { return 0 };
        self.remaining_steps = remaining_steps;
        let mut word_count = usize::from(self.records_stack) * interpreter.stack.len()
            + usize::from(self.records_return_data) * interpreter.return_data.0.len() / 32;
        // erc7562Tracer prints no memory, and its steps share it until it changes.
        let opcode = interpreter.bytecode.opcode();
        let copies_memory =
            matches!(self.inner, DebugInspector::Default(..)) || OpCode::new_or_unknown(opcode).modifies_memory();
        if self.records_memory && copies_memory {
            word_count += interpreter.memory.len() / 32;
        }
        if let Some(count) = self.storage_step_count.as_mut().filter(|_| matches!(opcode, SLOAD | SSTORE)) {
            *count += 1;
            word_count += 2 * *count;
        }
        STEP_BYTES + WORD_BYTES * word_count
    }

    /// Ends the outermost frame as `ending` says. A payment, which runs no code, gets a frame from `transaction`.
    fn finish_root(
        &mut self,
        context: &mut EvmContext,
        transaction: &TxEnv,
        ending: Ending,
    ) -> ExecutionResult<HaltReason> {
        let result = self.root_creation.take().unwrap_or_else(|| {
            let (inputs, mut outcome) =
                self.root_call.take().unwrap_or_else(|| self.start_payment(context, transaction));
            // The gateway reverts a call with a wrong answer after its frame has ended.
            if outcome.result.is_ok() && !ending.is_success {
                (outcome.result.result, outcome.result.output) = (InstructionResult::Revert, ending.output);
            }
            self.inner.call_end(context, &inputs, &mut outcome);
            outcome.result
        });
        let (gas, logs) = (ResultGas::default().with_total_gas_spent(ending.gas_used), Vec::new());
        match result.is_ok() {
            true => ExecutionResult::Success {
                reason: SuccessReason::Return,
                gas,
                logs,
                output: Output::Call(result.output),
            },
            false => ExecutionResult::Revert { gas, logs, output: result.output },
        }
    }

    fn start_payment(&mut self, context: &mut EvmContext, transaction: &TxEnv) -> (CallInputs, CallOutcome) {
        let recipient = transaction.kind.into_to().unwrap_or_default();
        let mut inputs = CallInputs {
            input: CallInput::Bytes(transaction.data.clone()),
            return_memory_offset: 0..0,
            gas_limit: transaction.gas_limit,
            reservoir: 0,
            bytecode_address: recipient,
            known_bytecode: Default::default(),
            target_address: recipient,
            caller: transaction.caller,
            value: CallValue::Transfer(transaction.value),
            scheme: CallScheme::Call,
            is_static: false,
            charged_new_account_state_gas: false,
        };
        self.inner.call(context, &mut inputs);
        let result = InterpreterResult::new(InstructionResult::Stop, Bytes::new(), Gas::new(transaction.gas_limit));
        (inputs, CallOutcome::new(result, 0..0))
    }

    /// Returns whether the frame is within the limits. `flatCallTracer` gives it an index for each of its ancestors.
    fn enter_frame(&mut self, input_length: usize) -> bool {
        self.frame_count += 1;
        self.meter.try_reserve(FRAME_BYTES + 2 * input_length + size_of::<usize>() * self.frame_count)
    }

    /// Returns whether the frame that has ended with `output` is the outermost one, or `None` beyond the limits.
    fn leave_frame(&mut self, output: &Bytes) -> Option<bool> {
        self.frame_count -= 1;
        self.meter.try_reserve(2 * output.len()).then_some(self.frame_count == 0)
    }
}

impl Inspector<EvmContext> for MeteredInspector {
    fn initialize_interp(&mut self, interpreter: &mut Interpreter, context: &mut EvmContext) {
        if self.meter.try_reserve(0) {
            self.inner.initialize_interp(interpreter, context);
        }
    }

    fn step(&mut self, interpreter: &mut Interpreter, context: &mut EvmContext) {
        let byte_count = self.count_step_bytes(interpreter);
        if self.meter.try_step(interpreter, byte_count) {
            self.inner.step(interpreter, context);
        }
    }

    fn step_end(&mut self, interpreter: &mut Interpreter, context: &mut EvmContext) {
        if self.meter.try_reserve(0) {
            self.inner.step_end(interpreter, context);
        }
    }

    fn log(&mut self, context: &mut EvmContext, log: Log) {
        if self.meter.try_reserve(FRAME_BYTES + 2 * log.data.data.len()) {
            self.inner.log(context, log);
        }
    }

    fn call(&mut self, context: &mut EvmContext, inputs: &mut CallInputs) -> Option<CallOutcome> {
        self.enter_frame(inputs.input.len()).then(|| self.inner.call(context, inputs));
        None
    }

    fn call_end(&mut self, context: &mut EvmContext, inputs: &CallInputs, outcome: &mut CallOutcome) {
        match self.leave_frame(&outcome.result.output) {
            Some(true) => self.root_call = Some((inputs.clone(), outcome.clone())),
            Some(false) => self.inner.call_end(context, inputs, outcome),
            None => {}
        }
    }

    fn create(&mut self, context: &mut EvmContext, inputs: &mut CreateInputs) -> Option<CreateOutcome> {
        self.enter_frame(inputs.init_code().len()).then(|| self.inner.create(context, inputs));
        None
    }

    fn create_end(&mut self, context: &mut EvmContext, inputs: &CreateInputs, outcome: &mut CreateOutcome) {
        if let Some(is_root) = self.leave_frame(&outcome.result.output) {
            self.root_creation = is_root.then(|| outcome.result.clone());
            self.inner.create_end(context, inputs, outcome);
        }
    }

    fn selfdestruct(&mut self, contract: Address, beneficiary: Address, value: U256) {
        if self.meter.try_reserve(FRAME_BYTES) {
            Inspector::<EvmContext>::selfdestruct(&mut self.inner, contract, beneficiary, value);
        }
    }
}
