//! `eth_subscribe`, and waiting for one receipt.

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::time::Duration;

use alloy_rpc_types_eth::{Filter, Header, TransactionReceipt};
use interlane_api::{ErrorCode, InterlaneApiServer};
use interlane_execution::ChainBlock;
use interlane_history::FinalizedHeader;
use interlane_primitives::Hash;
use jsonrpsee::core::SubscriptionResult;
use jsonrpsee::{Extensions, PendingSubscriptionSink};
use serde::{Deserialize, Serialize};
use serde_json::{Value, from_value};
use tokio::time::{Instant, timeout_at};

use super::api::SubscriptionKind;
use super::format::{format_header, format_logs, format_receipts};
use super::logs::{check_value_count, validate_filter};
use crate::chain::{Chain, JobClass};
use crate::error::Result;
use crate::subscription::{Blocks, Start, stream_blocks};
use crate::view::View;

const MAX_SHARED_HEADERS: usize = 64;

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase", default, deny_unknown_fields)]
struct ReceiptFilter {
    /// Empty for all transactions.
    transaction_hashes: HashSet<Hash>,
}

pub(super) async fn run_subscription(
    chain: &Chain,
    pending: PendingSubscriptionSink,
    extensions: &Extensions,
    kind: SubscriptionKind,
    argument: Value,
) -> SubscriptionResult {
    let error = match kind {
        SubscriptionKind::NewHeads => {
            let owned_chain = chain.clone();
            let list_headers = move |stored: &FinalizedHeader, block: &ChainBlock| {
                vec![get_shared_header(&owned_chain, stored, block)]
            };
            return stream_new_blocks(chain, pending, extensions, Ok(()), list_headers).await;
        }
        SubscriptionKind::Logs => match from_value::<Option<Filter>>(argument).map(Option::unwrap_or_default) {
            Ok(filter) => {
                let validity = validate_filter(&filter);
                let list_logs = move |_: &FinalizedHeader, block: &ChainBlock| format_logs(block, &filter).collect();
                return stream_new_blocks(chain, pending, extensions, validity, list_logs).await;
            }
            Err(error) => error,
        },
        SubscriptionKind::TransactionReceipts => match from_value(argument).map(Option::unwrap_or_default) {
            Ok(ReceiptFilter { transaction_hashes: hashes }) => {
                let validity = check_value_count(hashes.len(), "transaction hashes");
                let list_receipts = move |_: &FinalizedHeader, block: &ChainBlock| {
                    let receipts =
                        Vec::from_iter(format_receipts(block, |hash| hashes.is_empty() || hashes.contains(&hash)));
                    if receipts.is_empty() { Vec::new() } else { vec![receipts] }
                };
                return stream_new_blocks(chain, pending, extensions, validity, list_receipts).await;
            }
            Err(error) => error,
        },
        SubscriptionKind::InterlaneOutcomes => match from_value(argument) {
            Ok(filter) => return chain.subscribe_outcomes(pending, extensions, filter).await,
            Err(error) => error,
        },
        SubscriptionKind::InterlaneMessage => match from_value(argument) {
            Ok(id) => return chain.subscribe_message(pending, extensions, id).await,
            Err(error) => error,
        },
    };
    pending.reject(ErrorCode::InvalidParameters.with_message(error)).await;
    Ok(())
}

/// Formats a header once for all subscribers, because its bloom filter hashes every log of the block.
fn get_shared_header(chain: &Chain, stored: &FinalizedHeader, block: &ChainBlock) -> Header {
    let mut headers = chain.recent_headers().lock();
    let create_header =
        || Header { size: None, ..format_header(block, stored.commitment, chain.node().get_fee_account(chain.id())) };
    let header = headers.entry(block.header.number).or_insert_with(create_header).clone();
    if headers.len() > MAX_SHARED_HEADERS {
        headers.pop_first();
    }
    header
}

/// Sends the items of each new block, unless `validity`, that of the subscription's filter, is an error.
async fn stream_new_blocks<T: Serialize>(
    chain: &Chain,
    pending: PendingSubscriptionSink,
    extensions: &Extensions,
    validity: Result<()>,
    list_items: impl Fn(&FinalizedHeader, &ChainBlock) -> Vec<T> + Send + 'static,
) -> SubscriptionResult {
    let start = validity.and_then(|()| Start::at_block(chain, None));
    let list_items = move |blocks: Blocks| {
        ControlFlow::Continue(blocks.iter().flat_map(|(stored, block)| list_items(stored, block)).collect())
    };
    stream_blocks(chain, pending, extensions, JobClass::BulkStream, start, list_items).await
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
        Ok((view.number(), receipt.and_then(|(block, _)| format_receipts(&block, |actual| actual == hash).next())))
    };
    loop {
        let (searched_number, receipt) = chain.query(find_receipt).await?;
        if receipt.is_some() || Instant::now() >= deadline {
            return Ok(receipt);
        }
        timeout_at(deadline, chain.wait_for_block(searched_number + 1)).await.ok().transpose()?;
    }
}
