//! `eth_feeHistory`.

use alloy_eips::BlockNumberOrTag;
use alloy_rpc_types_eth::FeeHistory;
use interlane_api::ErrorCode;
use interlane_execution::gas::{BASE_FEE, BLOCK_GAS_LIMIT};

use crate::error::{Result, RpcError};
use crate::view::View;

const MAX_BLOCKS: u64 = 1024;
const MAX_PERCENTILES: usize = 100;

/// Returns the fee history up to `newest`.
///
/// Rewards are always 0. Wallets copy them into their next transaction, and a priority fee helps only in an overload.
pub(super) fn build_fee_history(
    view: &View,
    block_count: u64,
    newest: BlockNumberOrTag,
    percentiles: &[f64],
) -> Result<FeeHistory> {
    let is_in_range = percentiles.iter().all(|percentile| (0.0..=100.0).contains(percentile));
    if percentiles.len() > MAX_PERCENTILES || !is_in_range || !percentiles.is_sorted() {
        let message = format!("expected at most {MAX_PERCENTILES} reward percentiles, ascending from 0 to 100");
        return Err(RpcError::new(ErrorCode::InvalidParameters, message));
    }
    let (last_number, latest) = (view.resolve_number(newest), view.number());
    if last_number > latest {
        let message = format!("request beyond head block: requested {last_number}, head {latest}");
        return Err(RpcError::new(ErrorCode::InvalidParameters, message));
    }
    let earliest = match view.history.get_earliest_number() {
        1 => 0,
        earliest => earliest.min(last_number),
    };
    let oldest_block = (last_number + 1).saturating_sub(block_count.min(MAX_BLOCKS)).max(earliest);
    let mut gas_used_ratio = Vec::new();
    for number in oldest_block..=last_number {
        let gas_used = view.history.get_header(number)?.map(|stored| stored.header.gas_used);
        gas_used_ratio.extend(gas_used.map(|gas_used| (gas_used as f64 / BLOCK_GAS_LIMIT as f64).min(1.0)));
    }
    let count = gas_used_ratio.len();
    Ok(FeeHistory {
        base_fee_per_gas: vec![BASE_FEE.into(); count + 1],
        reward: (!percentiles.is_empty()).then(|| vec![vec![0; percentiles.len()]; count]),
        gas_used_ratio,
        oldest_block,
        ..FeeHistory::default()
    })
}
