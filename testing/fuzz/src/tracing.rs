//! The JSON parameters of traces and simulations. Their overrides bring any code, balance and block.

use std::sync::Arc;
use std::time::{Duration, Instant};

use interlane_execution::{CallBlock, CallRequest};
use interlane_primitives::Address;
use interlane_tracing::{
    BlockSimulation, GethTracer, Limits, convert_overrides, parse_simulation, parse_trace_options, simulate_blocks,
};
use serde_json::{Value, json};

use crate::Target;
use crate::transitions::{SETTLEMENT, STATES};

const CONTRACT: Address = Address::repeat_byte(0xc1);

fn create_limits() -> Limits {
    Limits { start: Instant::now(), timeout: Duration::from_secs(60), max_bytes: 1 << 20 }
}

fn create_call() -> CallRequest {
    CallRequest { to: Some(CONTRACT), gas_limit: Some(200_000), ..CallRequest::default() }
}

fn trace_call(bytes: &[u8]) -> Option<()> {
    let mut options = parse_trace_options(Some(serde_json::from_slice(bytes).ok()?)).ok()?;
    let overrides = convert_overrides(options.state_overrides.take(), options.block_overrides.take()).ok()?;
    let call = CallRequest { overrides: overrides.map(Arc::new), ..create_call() };
    let mut simulator = STATES[1].start_simulation(&call, SETTLEMENT.registry()).ok()?;
    let trace = GethTracer::new(options, create_limits()).ok()?.trace_call(&mut simulator, &call).ok()?;
    assert!(trace.get().len() <= create_limits().max_bytes);
    Some(())
}

fn run_simulation(bytes: &[u8]) -> Option<()> {
    let payload = parse_simulation(serde_json::from_slice(bytes).ok()?).ok()?;
    let blocks = payload.block_state_calls.into_iter().map(|block| {
        let overrides = convert_overrides(block.state_overrides, block.block_overrides).ok()?.unwrap_or_default();
        let calls = block.calls.into_iter().map(|call| {
            let (value, max_fee_per_gas) = (call.value.unwrap_or_default(), call.max_fee_per_gas.unwrap_or_default());
            (CallRequest { from: call.from.unwrap_or_default(), value, max_fee_per_gas, ..create_call() }, call.nonce)
        });
        Some((overrides, calls.collect()))
    });
    let simulation = BlockSimulation {
        blocks: blocks.collect::<Option<_>>()?,
        traces_transfers: payload.trace_transfers,
        has_validation: payload.validation,
        has_full_transactions: payload.return_full_transactions,
    };
    let environment = CallRequest { block: CallBlock::Next, ..CallRequest::default() };
    let simulator = STATES[1].start_simulation(&environment, SETTLEMENT.registry()).ok()?;
    let blocks = simulate_blocks(&STATES[1], simulator, simulation, create_limits()).ok()?;
    for (parent, child) in blocks.iter().zip(blocks.iter().skip(1)) {
        let (parent, child) = (&parent.inner.header, &child.inner.header);
        assert!(child.parent_hash == parent.hash && child.number == parent.number + 1);
        assert!(child.timestamp > parent.timestamp);
    }
    Some(())
}

/// The code writes storage, logs, calls the gateway with value, creates a contract and reads a block hash.
fn create_state_overrides() -> Value {
    let code = "0x600160015560205fa05f5f60045f60016177865af160015f5ff060014000";
    json!({ CONTRACT.to_string(): { "code": code, "balance": "0xffffffff", "nonce": "0x1" } })
}

fn create_block_overrides() -> Value {
    json!({ "number": "0x3", "time": "0xffffffff", "gasLimit": "0xffffff", "baseFeePerGas": "0x0" })
}

/// A trace stays within its size limit.
pub const TRACED_CALLS: Target = Target {
    check: |bytes| trace_call(bytes).is_some(),
    list_seeds: || {
        let options = [
            json!({ "enableMemory": true, "limit": 99, "timeout": "59s" }),
            json!({ "tracer": "callTracer", "tracerConfig": { "withLog": true, "onlyTopCall": false } }),
            json!({ "tracer": "prestateTracer", "tracerConfig": { "diffMode": true } }),
        ];
        let add_overrides = |mut options: Value| {
            options["stateOverrides"] = create_state_overrides();
            options["blockOverrides"] = create_block_overrides();
            options.to_string().into_bytes()
        };
        options.map(add_overrides).into()
    },
};

/// Simulated blocks form a chain.
pub const SIMULATED_BLOCKS: Target = Target {
    check: |bytes| run_simulation(bytes).is_some(),
    list_seeds: || {
        let call = json!({ "from": CONTRACT, "value": "0x1", "maxFeePerGas": "0x0", "nonce": "0x1" });
        let first_block = json!({
            "stateOverrides": create_state_overrides(),
            "blockOverrides": create_block_overrides(),
            "calls": [call],
        });
        let blocks = [first_block, json!({ "calls": [{}] })];
        vec![json!({ "blockStateCalls": blocks, "traceTransfers": true, "validation": false }).to_string().into()]
    },
};
