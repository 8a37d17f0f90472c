//! One hop of a route, replayed or simulated.

use alloy_primitives::{Bytes, I256, U256};
use interlane_execution::abi::describe_revert;
use interlane_execution::gas::MAX_TRANSACTION_GAS;
use interlane_execution::{
    CallError, CallRequest, ChainBlock, ChainState, EvmContext, IdentifiedMessage, MAX_REVERT_DATA_BYTES, Origin,
    Receipt, Simulator, estimate_message_gas,
};
use interlane_primitives::limits::DELIVERY_ENTRY_GAS;
use interlane_primitives::{ChainId, Message, MessageId, Registry, ReturnReason};
use interlane_rpc_types::{BalanceChange, Hop, HopCall, HopKind, HopMessage, HopStatus};
use revm::Inspector;
use revm::interpreter::{
    CallInputs, CallOutcome, CallScheme, CreateInputs, CreateOutcome, Interpreter, InterpreterResult,
};

use crate::limits::Meter;
use crate::overrides::MAX_TIMESTAMP_SECONDS;
use crate::{Limits, Result};

/// A hop lists its first calls, each with the start of its input and output.
const MAX_LISTED_CALLS: usize = 256;

/// A message or its return that a simulated route brings to a chain.
#[derive(Clone)]
pub struct RouteEntry {
    pub timestamp_ms: u64,
    pub id: MessageId,
    pub message: Message,
    /// Present for a return.
    pub return_reason: Option<ReturnReason>,
}

impl RouteEntry {
    fn advance_time(&self, simulator: &mut Simulator) {
        let timestamp_ms = self.timestamp_ms.min(MAX_TIMESTAMP_SECONDS * 1000);
        let duration_ms = timestamp_ms.saturating_sub(simulator.get_timestamp_ms());
        simulator.advance_block(u64::from(duration_ms > 0), duration_ms);
    }

    fn execute(&self, simulator: &mut Simulator) -> std::result::Result<Receipt, CallError> {
        match self.return_reason {
            None => simulator.deliver_message(self.id, &self.message),
            Some(reason) => simulator.return_message(self.id, &self.message, reason),
        }
    }
}

/// Returns what `receipt` itself tells, without calls and balance changes.
pub fn describe_receipt(chain_id: ChainId, base_fee: u64, receipt: &Receipt) -> Hop {
    let mut hop = Hop { chain_id, hash: Some(receipt.hash), gas_used: receipt.gas_used, ..Hop::default() };
    set_outcome(&mut hop, receipt.is_success, &receipt.revert_data, &receipt.sent_messages);
    match &receipt.origin {
        Origin::Transaction(transaction) => {
            hop.gas_limit = transaction.gas_limit;
            hop.fee = transaction.compute_gas_price(base_fee).saturating_mul(receipt.gas_used.into());
        }
        Origin::Message { id, message, return_reason } => {
            (hop.kind, hop.gas_limit, hop.fee) = (HopKind::Delivery, message.gas_limit, message.get_fee());
            (hop.gas_used, hop.message) = (receipt.gas_used - DELIVERY_ENTRY_GAS, Some(HopMessage::new(*id, message)));
            if *return_reason == Some(ReturnReason::Expired) {
                hop.status = HopStatus::Expired;
            }
        }
        Origin::Return { entry, .. } => {
            (hop.kind, hop.gas_limit, hop.gas_used) =
                (HopKind::Return, entry.callback_gas_limit, receipt.gas_used - DELIVERY_ENTRY_GAS);
            hop.message = entry.terms.as_ref().map(|terms| HopMessage::new(entry.message_id, &terms.message));
        }
        Origin::Issuance(_) => {}
    }
    hop
}

fn set_outcome(hop: &mut Hop, is_success: bool, revert_data: &[u8], sent: &[IdentifiedMessage]) {
    hop.status = if is_success { HopStatus::Succeeded } else { HopStatus::Reverted };
    if !revert_data.is_empty() {
        (hop.revert_data, hop.revert_reason) = (Some(copy_start(revert_data)), describe_revert(revert_data));
    }
    hop.sent_messages = sent.iter().map(|sent| HopMessage::new(sent.id, &sent.message)).collect();
}

/// Replays `block` on `simulator` up to the receipt at `index`, and describes that.
pub fn trace_hop(simulator: &mut Simulator, block: &ChainBlock, index: usize, limits: Limits) -> Result<Hop> {
    limits.replay_receipts(simulator, &block.receipts[..index])?;
    let receipt = &block.receipts[index];
    let (hop, _) = record_hop(simulator, limits, |simulator| {
        simulator.replay_receipt(receipt)?;
        Ok((describe_receipt(block.header.chain, block.header.base_fee(), receipt), Vec::new()))
    })?;
    Ok(hop)
}

/// Returns the first hop of a route, and the messages that it sends.
pub fn simulate_transaction(
    state: &ChainState,
    request: &CallRequest,
    registry: &Registry,
    limits: Limits,
) -> Result<(Hop, Vec<IdentifiedMessage>)> {
    let (mut hop, sent) = record_hop(&mut state.start_simulation(request, registry)?, limits, |simulator| {
        let outcome = simulator.run_call(request)?;
        let offered_price = request.max_priority_fee_per_gas.saturating_add(simulator.get_base_fee().into());
        let price = offered_price.min(request.max_fee_per_gas).max(simulator.get_base_fee().into());
        let (gas_limit, gas_used) = (simulator.context().tx.gas_limit.min(MAX_TRANSACTION_GAS), outcome.gas_used);
        let fee = price.saturating_mul(gas_used.into());
        let mut hop = Hop { chain_id: state.header().chain, gas_limit, gas_used, fee, ..Hop::default() };
        let revert_data = if outcome.is_success { &[][..] } else { &outcome.output };
        set_outcome(&mut hop, outcome.is_success, revert_data, &outcome.sent_messages);
        hop.revert_reason =
            outcome.halt_reason.map(|reason| CallError::Halted(reason).to_string()).or(hop.revert_reason);
        Ok((hop, outcome.sent_messages))
    })?;
    hop.required_gas = state.estimate_gas(&CallRequest { gas_limit: None, ..request.clone() }, registry).ok();
    Ok((hop, sent))
}

/// Returns the hop of the last of `entries`, after the others, and the messages that it sends.
///
/// `request` has the environment. On the route's first chain, `is_source`, it runs before all entries.
pub fn simulate_entry(
    state: &ChainState,
    request: &CallRequest,
    is_source: bool,
    entries: &[RouteEntry],
    registry: &Registry,
    limits: Limits,
) -> Result<(Hop, Vec<IdentifiedMessage>)> {
    let (entry, earlier_entries) = entries.split_last().expect("the caller passes an entry");
    let start = || {
        limits.check_deadline().map_err(|error| CallError::Evm(error.to_string()))?;
        let mut simulator = state.start_simulation(request, registry)?;
        if is_source {
            simulator.run_call(request)?;
        }
        for earlier in earlier_entries {
            earlier.advance_time(&mut simulator);
            earlier.execute(&mut simulator)?;
        }
        entry.advance_time(&mut simulator);
        Ok(simulator)
    };
    let simulator = start();
    limits.check_deadline()?;
    let (mut hop, sent) = record_hop(&mut simulator?, limits, |simulator| {
        let receipt = entry.execute(simulator)?;
        Ok((Hop { hash: None, ..describe_receipt(state.header().chain, 0, &receipt) }, receipt.sent_messages))
    })?;
    if hop.kind == HopKind::Delivery && hop.status != HopStatus::Expired && entry.message.gas_limit > 0 {
        hop.required_gas = estimate_message_gas(&start, entry.id, &entry.message, u64::MAX).ok();
        // The estimate takes a timeout for a lack of gas.
        limits.check_deadline()?;
    }
    Ok((hop, sent))
}

/// Adds the calls and the balance changes of `run` to its hop.
fn record_hop(
    simulator: &mut Simulator,
    limits: Limits,
    run: impl FnOnce(&mut Simulator) -> Result<(Hop, Vec<IdentifiedMessage>)>,
) -> Result<(Hop, Vec<IdentifiedMessage>)> {
    let mut recorder = simulator.start_recording();
    let calls = CallList { meter: Meter::new(limits), calls: Vec::new(), open_indexes: Vec::new(), call_count: 0 };
    let (calls, result) = simulator.run_with_tracer(calls, run);
    calls.meter.check_usage()?;
    let (mut hop, sent) = result?;
    let changes = simulator.take_accesses(&mut recorder).balance_changes.into_iter();
    let describe_change = |(asset, account, previous, current): (_, _, U256, U256)| BalanceChange {
        account,
        asset,
        amount: I256::from_raw(current.wrapping_sub(previous)),
    };
    hop.balance_changes = changes.map(describe_change).collect();
    (hop.omitted_call_count, hop.calls) = (calls.call_count - calls.calls.len(), calls.calls);
    Ok((hop, sent))
}

fn copy_start(bytes: &[u8]) -> Bytes {
    Bytes::copy_from_slice(&bytes[..bytes.len().min(MAX_REVERT_DATA_BYTES)])
}

/// Lists calls in the order of their starts.
struct CallList {
    meter: Meter,
    calls: Vec<HopCall>,
    /// Of the frames that have not ended. An index beyond `calls` is that of an omitted call.
    open_indexes: Vec<usize>,
    call_count: usize,
}

impl CallList {
    fn start_call(&mut self, describe_call: impl FnOnce() -> HopCall) {
        if self.call_count < MAX_LISTED_CALLS {
            self.calls.push(HopCall { depth: self.open_indexes.len(), ..describe_call() });
        }
        self.open_indexes.push(self.call_count);
        self.call_count += 1;
    }

    fn finish_call(&mut self, result: &InterpreterResult) -> Option<&mut HopCall> {
        let call = self.calls.get_mut(self.open_indexes.pop()?)?;
        call.gas_used = if result.result.is_halt() { result.gas.limit() } else { result.gas.total_gas_spent() };
        call.output = copy_start(&result.output);
        call.error = match result.result {
            status if status.is_ok() => None,
            status if status.is_revert() => Some(CallError::Reverted(call.output.0.clone()).to_string()),
            status => Some(format!("{status:?}")),
        };
        Some(call)
    }
}

impl Inspector<EvmContext> for CallList {
    fn step(&mut self, interpreter: &mut Interpreter, _: &mut EvmContext) {
        self.meter.try_step(interpreter, 0);
    }

    fn call(&mut self, context: &mut EvmContext, inputs: &mut CallInputs) -> Option<CallOutcome> {
        let (kind, from) = match inputs.scheme {
            CallScheme::Call => ("CALL", inputs.caller),
            CallScheme::StaticCall => ("STATICCALL", inputs.caller),
            CallScheme::CallCode => ("CALLCODE", inputs.target_address),
            CallScheme::DelegateCall => ("DELEGATECALL", inputs.target_address),
        };
        self.start_call(|| HopCall {
            kind: kind.into(),
            from,
            to: inputs.bytecode_address,
            value: inputs.transfer_value().unwrap_or_default(),
            input: copy_start(&inputs.input.as_bytes_local(&context.local)),
            ..HopCall::default()
        });
        None
    }

    fn call_end(&mut self, _: &mut EvmContext, _: &CallInputs, outcome: &mut CallOutcome) {
        self.finish_call(&outcome.result);
    }

    fn create(&mut self, _: &mut EvmContext, inputs: &mut CreateInputs) -> Option<CreateOutcome> {
        self.start_call(|| HopCall {
            kind: "CREATE".into(),
            from: inputs.caller(),
            value: inputs.value(),
            ..HopCall::default()
        });
        None
    }

    fn create_end(&mut self, _: &mut EvmContext, _: &CreateInputs, outcome: &mut CreateOutcome) {
        if let Some(call) = self.finish_call(&outcome.result) {
            call.to = outcome.address.unwrap_or_default();
        }
    }
}
