//! Converts go-ethereum's state and block overrides.

use alloy_rpc_types_eth::state::StateOverride;
use interlane_execution::{AccountOverride, BlockOverrides, Overrides};
use interlane_primitives::GATEWAY_ADDRESS;

use crate::{Result, TraceError};

/// The year 2242. Prices count time in 64 bits of nanoseconds.
pub(crate) const MAX_TIMESTAMP_SECONDS: u64 = 1 << 33;
/// Of all accounts together. An estimate analyzes the code again for each of its runs.
const MAX_CODE_BYTES: usize = 1 << 20;

/// Returns `None` if nothing is overridden.
pub fn convert_overrides(
    state: Option<StateOverride>,
    block: Option<alloy_rpc_types_eth::BlockOverrides>,
) -> Result<Option<Overrides>> {
    let (state, block) = (state.unwrap_or_default(), block.unwrap_or_default());
    if state.is_empty() && block == Default::default() {
        return Ok(None);
    }
    let code_bytes: usize = state.values().filter_map(|account| account.code.as_ref()).map(|code| code.len()).sum();
    if code_bytes > MAX_CODE_BYTES {
        return Err(TraceError::InvalidParameters(format!(
            "the overrides have {code_bytes} bytes of code, maximum {MAX_CODE_BYTES}"
        )));
    }
    let mut overrides = Overrides { block: convert_block(block)?, ..Overrides::default() };
    for (address, account) in state {
        let create_error = |cause| Err(TraceError::InvalidParameters(format!("the override of {address} {cause}")));
        let clears_storage = account.state.is_some();
        if account.move_precompile_to.is_some() {
            return create_error("has movePrecompileToAddress, which is not supported");
        } else if clears_storage && account.state_diff.is_some() {
            return create_error("has both state and stateDiff");
        } else if address == GATEWAY_ADDRESS && (clears_storage || account.state_diff.is_some()) {
            return create_error("has storage, which is not supported for the gateway");
        }
        let slots = account.state.or(account.state_diff).into_iter().flatten();
        let storage = slots.map(|(slot, value)| (slot.into(), value.into())).collect();
        let (balance, nonce, code) = (account.balance, account.nonce, account.code.map(|code| code.0));
        overrides.accounts.insert(address, AccountOverride { balance, nonce, code, clears_storage, storage });
    }
    Ok(Some(overrides))
}

fn convert_block(block: alloy_rpc_types_eth::BlockOverrides) -> Result<BlockOverrides> {
    let unsupported_fields = [
        ("difficulty", block.difficulty.is_some_and(|difficulty| !difficulty.is_zero())),
        ("blobBaseFee", block.blob_base_fee.is_some()),
        ("beaconRoot", block.beacon_root.is_some()),
        ("withdrawals", block.withdrawals.is_some_and(|withdrawals| !withdrawals.is_empty())),
        ("blockHash", block.block_hash.is_some()),
    ];
    if let Some((name, _)) = unsupported_fields.into_iter().find(|&(_, is_present)| is_present) {
        return Err(TraceError::InvalidParameters(format!("the block override {name} is not supported")));
    }
    let check_range = |name, value: Option<alloy_primitives::U256>, maximum: u64| match value {
        Some(actual) if actual > maximum => {
            Err(TraceError::InvalidParameters(format!("the block override {name} is {actual}, maximum {maximum}")))
        }
        value => Ok(value.map(|value| value.to::<u64>())),
    };
    let time = check_range("time", block.time.map(alloy_primitives::U256::from), MAX_TIMESTAMP_SECONDS)?;
    Ok(BlockOverrides {
        number: check_range("number", block.number, i64::MAX as u64)?,
        timestamp_ms: time.map(|seconds| seconds * 1000),
        gas_limit: block.gas_limit,
        fee_account: block.coinbase,
        prevrandao: block.random,
        base_fee: check_range("baseFeePerGas", block.base_fee, u64::MAX)?,
    })
}
