//! Parses alloy's parameter types, which by themselves ignore a misspelled or unsupported member.

use alloy_rpc_types_eth::BlockOverrides;
use alloy_rpc_types_eth::simulate::SimulatePayload;
use alloy_rpc_types_eth::state::StateOverride;
use alloy_rpc_types_trace::geth::GethDebugTracingCallOptions;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::{Result, TraceError};

/// `reexec` bounds work that is never needed here.
const TRACE_OPTIONS: &str = "tracer tracerConfig timeout enableMemory disableMemory disableStack disableStorage \
    enableReturnData disableReturnData limit debug reexec stateOverrides blockOverrides txIndex";
const BLOCK_OVERRIDES: &str = "number blockNumber difficulty time timestamp gasLimit coinbase feeRecipient random \
    prevRandao baseFee baseFeePerGas blobBaseFee beaconRoot parentBeaconBlockRoot withdrawals blockHash";

/// Checks that `value`, if it is an object, has only members among the space-separated `names`.
fn check_members(subject: &str, value: &Value, names: &str) -> Result<()> {
    let mut members = value.as_object().into_iter().flatten().filter(|(_, value)| !value.is_null());
    match members.find(|(name, _)| !names.split(' ').any(|known| known == *name)) {
        Some((name, _)) => Err(TraceError::InvalidParameters(format!("invalid {subject}: unknown field {name:?}"))),
        None => Ok(()),
    }
}

fn parse_value<T: DeserializeOwned>(subject: &str, value: Value) -> Result<T> {
    serde_json::from_value(value).map_err(|error| TraceError::InvalidParameters(format!("invalid {subject}: {error}")))
}

pub fn parse_state_overrides(value: Value) -> Result<StateOverride> {
    parse_value("state overrides", value)
}

pub fn parse_block_overrides(value: Value) -> Result<BlockOverrides> {
    check_members("block overrides", &value, BLOCK_OVERRIDES)?;
    parse_value("block overrides", value)
}

pub fn parse_trace_options(value: Option<Value>) -> Result<GethDebugTracingCallOptions> {
    let Some(value) = value else { return Ok(Default::default()) };
    check_members("trace options", &value, TRACE_OPTIONS)?;
    check_members("block overrides", &value["blockOverrides"], BLOCK_OVERRIDES)?;
    parse_value("trace options", value)
}

pub fn parse_simulation(value: Value) -> Result<SimulatePayload> {
    check_members("simulation", &value, "blockStateCalls traceTransfers validation returnFullTransactions")?;
    for block in value["blockStateCalls"].as_array().into_iter().flatten() {
        check_members("simulated block", block, "blockOverrides stateOverrides calls")?;
        check_members("block overrides", &block["blockOverrides"], BLOCK_OVERRIDES)?;
    }
    parse_value("simulation", value)
}
