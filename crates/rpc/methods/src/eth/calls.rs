//! Prepares simulated calls from the parameters of `eth_call` and `eth_estimateGas`.

use std::sync::Arc;
use std::time::Duration;

use alloy_consensus::TxType;
use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::{Address, Bytes, U64, address};
use alloy_rpc_types_eth::TransactionRequest;
use interlane_execution::{
    AuthorizationList, BlockHeader, CREATE2_DEPLOYER_ADDRESS, CallBlock, CallError, CallRequest, ChainState,
    SET_CODE_TYPE, TransactionError,
};
use interlane_primitives::{ChainId, GATEWAY_ADDRESS, Registry};
use interlane_rpc_types::ErrorCode;
use interlane_tracing::{convert_overrides, parse_block_overrides, parse_state_overrides};
use tokio::time::Instant;

use super::api::Overrides;
use super::states::SelectedState;
use crate::caller::Caller;
use crate::chain::{Chain, JobClass};
use crate::error::{Result, RpcError};

/// A call at an older `latest` block gets a new one, if its result depends on the time. It is Ethereum's block interval.
const MAX_LATEST_BLOCK_AGE_MS: u64 = 12_000;
/// A script that would start from an older `latest` block gets a new one (`journal/bugs/STUCK-56-forge-deadline.md`).
const MAX_SCRIPT_BLOCK_AGE_MS: u64 = 2_000;
/// The wait for such a block, beside the wait for finality.
const EMPTY_BLOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// Wallets name such recent blocks. Each key of an older state is searched for in more files, so a call on it counts as a trace.
const MAX_RECENT_STATE_AGE_MS: u64 = 5_000;
const MAX_CHEAP_INPUT_BYTES: usize = 2048;
/// `P256VERIFY`.
const LAST_ETHEREUM_PRECOMPILE: Address = address!("0x0000000000000000000000000000000000000100");

impl Chain {
    /// Answers `eth_call`.
    pub(super) async fn run_call(
        &self,
        request: TransactionRequest,
        block: Option<BlockId>,
        overrides: [Option<Overrides>; 2],
    ) -> Result<Bytes> {
        let block = block.unwrap_or(BlockId::latest());
        let (state, mut call) = self.prepare_call(&request, block, overrides).await?;
        let (number, base_time_ms) = (state.header().number, self.node().get_base_progress().head_timestamp_ms);
        let is_gateway_call = call.to == Some(GATEWAY_ADDRESS);
        let is_outdated = is_outdated_block(block, call.timestamp_ms, base_time_ms)
            && (is_gateway_call || !is_cheap_call(&state, &call));
        let mut result = self.run_simulation(state.clone(), call.clone(), JobClass::Query, ChainState::call).await;
        call.timestamp_ms = base_time_ms;
        // An idle chain makes no blocks, so a time lock would otherwise never open for a wallet's simulation.
        let is_changed = |later: Result<_>| match (&result, &later) {
            // The id of a message depends on the time, through its default deadline.
            (Ok(first), Ok(second)) => !is_gateway_call && first != second,
            (Err(first), Err(second)) => first.0 != second.0,
            _ => true,
        };
        let overrides = call.overrides.clone();
        if is_outdated && is_changed(self.run_simulation(state, call, JobClass::Query, ChainState::call).await) {
            self.wait_for_empty_block(number + 1).await?;
            let (state, call) = self.prepare_call(&request, block, [None, None]).await?;
            result =
                self.run_simulation(state, CallRequest { overrides, ..call }, JobClass::Query, ChainState::call).await;
        }
        Ok(result?.into())
    }

    /// Answers `eth_getCode`.
    pub(super) async fn read_code(&self, address: Address, block: Option<BlockId>) -> Result<Bytes> {
        let mut state = self.find_state(block).await?;
        // No wallet makes this request. `forge script` makes it just before it takes its time from the latest block.
        if address == CREATE2_DEPLOYER_ADDRESS && block.is_none_or(is_newest_block) {
            let base_time_ms = self.node().get_base_progress().head_timestamp_ms;
            if base_time_ms.saturating_sub(state.header().timestamp_ms) > MAX_SCRIPT_BLOCK_AGE_MS {
                self.wait_for_empty_block(state.header().number + 1).await?;
                state = self.find_state(block).await?;
            }
        }
        let is_pending = block.is_some_and(|id| id.is_pending());
        let get_code = if is_pending { ChainState::get_pending_code } else { ChainState::get_code };
        let registry = self.node().get_registry();
        self.read_state(state, move |state| get_code(state, address, &registry).into()).await
    }

    /// Asks an idle chain for block `number`, and waits for it or the timeout.
    async fn wait_for_empty_block(&self, number: u64) -> Result<()> {
        self.get_handle()?.request_empty_block();
        let timeout = EMPTY_BLOCK_TIMEOUT + self.node().rollup.genesis().parameters.finality_wait();
        tokio::time::timeout(timeout, self.wait_for_block(number)).await.ok();
        Ok(())
    }

    /// Answers `eth_estimateGas`. By default the transaction runs after the speculative blocks.
    pub(super) async fn run_estimate(
        &self,
        request: &TransactionRequest,
        block: Option<BlockId>,
        overrides: [Option<Overrides>; 2],
    ) -> Result<U64> {
        // A client that has signed must assume that the transaction can still execute, so it is told before.
        if self.node().get_registry().rules.find_freeze(self.id()).is_some() {
            return Err(interlane_rollup::AdmissionError::Frozen(self.id()).into());
        }
        let block = block.unwrap_or(BlockId::pending());
        let (state, mut call) = self.prepare_call(request, block, overrides).await?;
        // A transaction that is estimated on the newest state can only run in a later block.
        if is_newest_block(block) {
            (call.block, call.timestamp_ms) = (CallBlock::Next, self.node().get_base_progress().head_timestamp_ms);
        }
        let is_heavy = Caller::get_current().client.budget.is_heavy(Instant::now());
        let class = if is_heavy { JobClass::Query } else { JobClass::Estimate };
        Ok(U64::from(self.run_simulation(state, call, class, ChainState::estimate_gas).await?))
    }

    /// Runs `simulate` on a thread of `class`, unless it costs less than the switch to one.
    async fn run_simulation<T: Send + 'static>(
        &self,
        state: SelectedState,
        call: CallRequest,
        class: JobClass,
        simulate: fn(&ChainState, &CallRequest, &Registry) -> std::result::Result<T, CallError>,
    ) -> Result<T> {
        let registry = self.node().get_registry();
        let is_cheap = is_cheap_call(&state, &call);
        let is_old =
            matches!(state, SelectedState::Past(_)) && self.get_age_ms(state.header()) > MAX_RECENT_STATE_AGE_MS;
        let run = move || Ok(state.read_blocking(|state| simulate(state, &call, &registry))??);
        if is_cheap {
            run()
        } else if is_old {
            Box::pin(self.run_trace_job(self.create_limits(), move |_| run())).await
        } else {
            let _permit = self.reserve_query()?;
            Box::pin(self.run_job(class, run)).await
        }
    }

    fn get_age_ms(&self, header: &BlockHeader) -> u64 {
        self.node().get_base_progress().head_timestamp_ms.saturating_sub(header.timestamp_ms)
    }

    /// Returns the state after `block`, and the call to run on it.
    pub(super) async fn prepare_call(
        &self,
        request: &TransactionRequest,
        block: BlockId,
        overrides: [Option<Overrides>; 2],
    ) -> Result<(SelectedState, CallRequest)> {
        let mut call = convert_request(request, self.id())?;
        let [state_overrides, block_overrides] = overrides;
        let state_overrides = state_overrides.map(|members| parse_state_overrides(members.into())).transpose()?;
        let block_overrides = block_overrides.map(|members| parse_block_overrides(members.into())).transpose()?;
        call.overrides = convert_overrides(state_overrides, block_overrides)?.map(Arc::new);
        let state = self.find_state(Some(block)).await?;
        let base_time_ms = self.node().get_base_progress().head_timestamp_ms;
        (call.block, call.timestamp_ms) = select_environment(block, state.header().timestamp_ms, base_time_ms);
        call.drain_times_ms = self.node().rollup.get_base_finalized().header.rules.drain_times_ms[..].into();
        Ok((state, call))
    }
}

/// Returns whether `call` is a short one to an account, a token or the gateway, none of which runs code, on a current state.
fn is_cheap_call(state: &SelectedState, call: &CallRequest) -> bool {
    let SelectedState::Current(state) = state else { return false };
    call.input.len() <= MAX_CHEAP_INPUT_BYTES
        && call.access_list.is_empty()
        && call.to.is_some_and(|to| to > LAST_ETHEREUM_PRECOMPILE)
        && !call.may_run_code(state)
}

pub(super) fn is_newest_block(id: BlockId) -> bool {
    matches!(id, BlockId::Number(BlockNumberOrTag::Latest | BlockNumberOrTag::Safe | BlockNumberOrTag::Finalized))
}

/// Returns the block and the time that a call sees, given the time of the block that `id` names.
fn select_environment(id: BlockId, block_time_ms: u64, base_time_ms: u64) -> (CallBlock, u64) {
    if id.is_pending() { (CallBlock::Next, base_time_ms) } else { (CallBlock::Own, block_time_ms) }
}

fn is_outdated_block(id: BlockId, block_time_ms: u64, base_time_ms: u64) -> bool {
    is_newest_block(id) && base_time_ms.saturating_sub(block_time_ms) > MAX_LATEST_BLOCK_AGE_MS
}

/// As in go-ethereum, `nonce` has no effect, and the fee fields that are present decide the transaction's type.
pub(super) fn convert_request(request: &TransactionRequest, chain: ChainId) -> Result<CallRequest> {
    if let Some(actual) = request.chain_id.map(ChainId).filter(|&actual| actual != chain) {
        return Err(TransactionError::WrongChain { expected: chain, actual }.into());
    }
    let unsupported_fields = [
        ("blobVersionedHashes", request.blob_versioned_hashes.is_some()),
        ("maxFeePerBlobGas", request.max_fee_per_blob_gas.is_some()),
        ("blobs", request.sidecar.is_some()),
    ];
    if let Some((name, _)) = unsupported_fields.into_iter().find(|&(_, is_present)| is_present) {
        let message = format!("transaction type not supported: {name} is present, expected type 0, 1, 2 or 4");
        return Err(RpcError::new(ErrorCode::InvalidInput, message));
    }
    if let Some(actual) =
        request.transaction_type.filter(|&actual| actual > TxType::Eip1559 as u8 && actual != SET_CODE_TYPE)
    {
        return Err(TransactionError::UnsupportedType(actual).into());
    }
    let signed =
        request.authorization_list.clone().or((request.transaction_type == Some(SET_CODE_TYPE)).then(Vec::new));
    let authorizations = signed.map(|signed| AuthorizationList::new(signed, chain)).transpose()?.map(Arc::new);
    let to = request.to.and_then(|kind| kind.into_to());
    if authorizations.is_some() && to.is_none() {
        let message = "a transaction with authorizationList cannot create a contract: \"to\" is missing";
        return Err(RpcError::new(ErrorCode::InvalidInput, message));
    }
    if request.gas_price.is_some() && request.has_eip1559_fields() {
        let message = "both gasPrice and (maxFeePerGas or maxPriorityFeePerGas) specified";
        return Err(RpcError::new(ErrorCode::InvalidInput, message));
    }
    let input = request.input.clone().try_into_unique_input();
    Ok(CallRequest {
        from: request.from.unwrap_or_default(),
        to,
        value: request.value.unwrap_or_default(),
        input: input.map_err(|error| RpcError::new(ErrorCode::InvalidParameters, error))?.unwrap_or_default().0,
        gas_limit: request.gas,
        max_fee_per_gas: request.gas_price.or(request.max_fee_per_gas).unwrap_or(0),
        max_priority_fee_per_gas: request.gas_price.or(request.max_priority_fee_per_gas).unwrap_or(0),
        access_list: request.access_list.clone().unwrap_or_default(),
        authorizations,
        ..CallRequest::default()
    })
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn convert_json(request: Value) -> Result<CallRequest> {
        convert_request(&serde_json::from_value(request)?, ChainId(1))
    }

    #[test]
    fn fee_fields_become_the_fee_of_the_call() {
        for (request, expected) in [
            (json!({ "nonce": "0x9", "chainId": "0x1", "to": null, "type": "0x2" }), (0, 0)),
            (json!({ "gasPrice": "0x7" }), (7, 7)),
            (json!({ "maxFeePerGas": "0x7" }), (7, 0)),
            (json!({ "maxFeePerGas": "0x7", "maxPriorityFeePerGas": "0x2" }), (7, 2)),
        ] {
            let call = convert_json(request).unwrap();
            assert_eq!((call.max_fee_per_gas, call.max_priority_fee_per_gas), expected);
        }
    }

    #[test]
    fn unsupported_or_conflicting_fields_are_refused_by_name() {
        let authorization = json!({ "chainId": "0x1", "address": Address::ZERO, "nonce": "0x0", "yParity": "0x0", "r": "0x1", "s": "0x1" });
        for (request, expected) in [
            (json!({ "gasPrice": "0x1", "maxFeePerGas": "0x1" }), "both gasPrice"),
            (json!({ "gasPrice": "0x1", "maxPriorityFeePerGas": "0x0" }), "both gasPrice"),
            (json!({ "data": "0x01", "input": "0x02" }), "\"data\" and \"input\""),
            (json!({ "chainId": "0x2" }), "chain id"),
            (json!({ "type": "0x3" }), "type 3"),
            (json!({ "type": "0x4" }), "has 0 authorizations"),
            (json!({ "authorizationList": [] }), "has 0 authorizations"),
            (json!({ "authorizationList": vec![&authorization; 672] }), "expected 1 to 671"),
            (json!({ "authorizationList": [authorization] }), "\"to\" is missing"),
            (json!({ "blobVersionedHashes": [] }), "blobVersionedHashes"),
            (json!({ "maxFeePerBlobGas": "0x1" }), "maxFeePerBlobGas"),
        ] {
            let error = convert_json(request).unwrap_err().to_string();
            assert!(error.contains(expected), "expected {expected}, actual {error}");
        }
    }

    #[test]
    fn only_pending_runs_at_the_current_time_and_only_an_old_latest_block_is_outdated() {
        for (id, base_time_ms, expected, is_outdated) in [
            (BlockId::pending(), 99_000, (CallBlock::Next, 99_000), false),
            (BlockId::latest(), 13_000, (CallBlock::Own, 1_000), false),
            (BlockId::latest(), 13_001, (CallBlock::Own, 1_000), true),
            (BlockId::finalized(), 13_001, (CallBlock::Own, 1_000), true),
            (BlockId::earliest(), 99_000, (CallBlock::Own, 1_000), false),
            (BlockId::number(5), 99_000, (CallBlock::Own, 1_000), false),
            (BlockId::hash(Default::default()), 99_000, (CallBlock::Own, 1_000), false),
        ] {
            assert_eq!(select_environment(id, 1_000, base_time_ms), expected, "{id}");
            assert_eq!(is_outdated_block(id, 1_000, base_time_ms), is_outdated, "{id}");
        }
    }
}
