//! `eth_feeHistory`, and the fees that a node suggests.

use alloy_eips::BlockNumberOrTag;
use alloy_rpc_types_eth::FeeHistory;
use interlane_execution::gas::BLOCK_GAS_LIMIT;
use interlane_rollup::FeeQuote;
use interlane_rpc_types::ErrorCode;

use crate::chain::Chain;
use crate::error::{Result, RpcError};
use crate::view::View;

const MAX_BLOCKS: u64 = 1024;
const MAX_PERCENTILES: usize = 100;

impl Chain {
    pub(super) fn quote_fees(&self) -> Result<FeeQuote> {
        Ok(self.get_handle()?.quote_fees()?)
    }
}

/// Returns the priority fee that a wallet needs if it derives its fee cap from the latest block, as viem does with the
/// least headroom. It is 0 unless that block is outdated, as on an idle chain whose minimum has risen.
pub(super) fn suggest_priority_fee(quote: FeeQuote, latest_base_fee: u64) -> u64 {
    quote.suggested_fee_cap.saturating_sub(latest_base_fee.saturating_add(latest_base_fee / 5))
}

/// Returns the fee history up to `newest`.
///
/// Wallets copy rewards into their next transaction, and a priority fee helps only in an overload. So the latest block's
/// reward is the suggested priority fee, and all others are 0.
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
    let (mut gas_used_ratio, mut base_fee_per_gas) = (Vec::new(), Vec::new());
    for number in oldest_block..=last_number {
        if let Some(stored) = view.history.get_header(number)? {
            gas_used_ratio.push((stored.header.gas_used as f64 / BLOCK_GAS_LIMIT as f64).min(1.0));
            base_fee_per_gas.push(stored.header.base_fee().into());
        }
    }
    let mut rewards = vec![vec![0; percentiles.len()]; gas_used_ratio.len()];
    let next_block = if last_number < latest { view.history.get_header(last_number + 1)? } else { None };
    if let Some(stored) = next_block {
        base_fee_per_gas.push(stored.header.base_fee().into());
    } else {
        let quote = view.handle.quote_fees()?;
        base_fee_per_gas.push(quote.base_fee.into());
        if let Some(latest_rewards) = rewards.last_mut() {
            latest_rewards.fill(suggest_priority_fee(quote, view.state.header().base_fee()).into());
        }
    }
    Ok(FeeHistory {
        base_fee_per_gas,
        reward: (!percentiles.is_empty()).then_some(rewards),
        gas_used_ratio,
        oldest_block,
        ..FeeHistory::default()
    })
}
