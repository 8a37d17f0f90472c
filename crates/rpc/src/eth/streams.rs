//! `eth_subscribe`, and waiting for one receipt.

use std::ops::ControlFlow;
use std::time::Duration;

use alloy_rpc_types_eth::{Filter, TransactionReceipt};
use interlane_api::{ErrorCode, InterlaneApiServer};
use interlane_primitives::Hash;
use jsonrpsee::PendingSubscriptionSink;
use jsonrpsee::core::SubscriptionResult;
use serde_json::{Value, from_value};
use tokio::time::{Instant, timeout_at};

use super::api::SubscriptionKind;
use super::format::{format_header, format_logs, format_receipts};
use super::logs::validate_filter;
use crate::chain::Chain;
use crate::error::Result;
use crate::subscription::{Blocks, Start, stream_blocks};
use crate::view::View;

pub(super) async fn run_subscription(
    chain: &Chain,
    pending: PendingSubscriptionSink,
    kind: SubscriptionKind,
    argument: Value,
) -> SubscriptionResult {
    let error = match kind {
        SubscriptionKind::NewHeads => return stream_headers(chain, pending).await,
        SubscriptionKind::Logs => match from_value::<Option<Filter>>(argument) {
            Ok(filter) => return stream_logs(chain, pending, filter.unwrap_or_default()).await,
            Err(error) => error,
        },
        SubscriptionKind::InterlaneOutcomes => match from_value(argument) {
            Ok(filter) => return chain.subscribe_outcomes(pending, filter).await,
            Err(error) => error,
        },
        SubscriptionKind::InterlaneMessage => match from_value(argument) {
            Ok(id) => return chain.subscribe_message(pending, id).await,
            Err(error) => error,
        },
    };
    pending.reject(ErrorCode::InvalidParameters.with_message(error)).await;
    Ok(())
}

async fn stream_headers(chain: &Chain, pending: PendingSubscriptionSink) -> SubscriptionResult {
    let list_headers = |blocks: Blocks| {
        let fee_account = chain.node().get_fee_account(chain.id());
        let headers = blocks.iter().map(|(stored, block)| format_header(block, stored.commitment, fee_account));
        ControlFlow::Continue(headers.collect())
    };
    stream_blocks(chain, pending, Start::at_block(chain, None), list_headers).await
}

async fn stream_logs(chain: &Chain, pending: PendingSubscriptionSink, filter: Filter) -> SubscriptionResult {
    let start = validate_filter(&filter).and_then(|()| Start::at_block(chain, None));
    let list_logs = |blocks: Blocks| {
        ControlFlow::Continue(blocks.iter().flat_map(|(_, block)| format_logs(block, &filter)).collect())
    };
    stream_blocks(chain, pending, start, list_logs).await
}

/// Returns the receipt with `hash`, if it is finalized within `timeout`.
pub(super) async fn wait_for_receipt(
    chain: &Chain,
    hash: Hash,
    timeout: Duration,
) -> Result<Option<TransactionReceipt>> {
    let deadline = Instant::now() + timeout;
    let find_receipt = move |view: &View| {
        let receipt = view.confirm_lookup(hash, view.find_receipt(hash)?)?;
        Ok((view.number(), receipt.and_then(|(block, index)| format_receipts(&block, index).next())))
    };
    loop {
        let (searched_number, receipt) = chain.query(find_receipt).await?;
        if receipt.is_some() || Instant::now() >= deadline {
            return Ok(receipt);
        }
        timeout_at(deadline, chain.wait_for_block(searched_number + 1)).await.ok().transpose()?;
    }
}
