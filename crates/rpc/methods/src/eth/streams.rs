//! `eth_subscribe`.

use std::collections::HashSet;
use std::convert::Infallible;

use alloy_rpc_types_eth::{Filter, Header, TransactionReceipt};
use interlane_execution::ChainBlock;
use interlane_history::FinalizedHeader;
use interlane_primitives::Hash;
use interlane_rpc_types::{ErrorCode, InterlaneApiServer};
use jsonrpsee::core::SubscriptionResult;
use jsonrpsee::{Extensions, PendingSubscriptionSink};
use serde::Deserialize;
use serde_json::{Value, from_value};
use tokio::time::timeout;

use super::api::SubscriptionKind;
use super::format::{format_header, format_log, format_receipt, iter_matching_logs, iter_receipt_positions};
use super::logs::{check_value_count, get_resume_number, validate_filter};
use crate::caller::Caller;
use crate::chain::{Chain, JobClass};
use crate::client_head::{ClientHead, IDLE_DURATION};
use crate::error::Result;
use crate::size::estimate_receipt_bytes;
use crate::subscription::{Blocks, Start, StepBuilder, stream_blocks, wait_until_ready};

const MAX_SHARED_HEADERS: usize = 64;
/// A block's receipts continue in another item after this size.
const MAX_RECEIPT_ITEM_BYTES: usize = 8 << 20;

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
    if matches!(kind, SubscriptionKind::NewHeads | SubscriptionKind::Logs | SubscriptionKind::TransactionReceipts) {
        wait_until_ready(chain, &Caller::from_extensions(extensions)).await;
    }
    let error = match kind {
        SubscriptionKind::NewHeads => {
            drop(argument);
            let owned_chain = chain.clone();
            let add_headers = move |blocks: &Blocks, step: &mut StepBuilder| {
                step.add_items(blocks.iter().map(|(stored, block)| get_shared_header(&owned_chain, stored, block)))
            };
            let caller = Caller::from_extensions(extensions);
            let head = caller.get_head(chain.id());
            let newest_number = chain.get_view().ok().map(|view| view.number());
            let start = Start::at_block(chain, newest_number.filter(|_| head.take_unconfirmed_receipt()));
            return tokio::select! {
                result = caller.run_call(stream_blocks(chain, pending, JobClass::BulkStream, start, add_headers)) => result,
                never = request_confirmations(chain, &head) => match never {},
            };
        }
        SubscriptionKind::Logs => match from_value::<Option<Filter>>(argument).map(Option::unwrap_or_default) {
            Ok(filter) => {
                let from_block = validate_filter(&filter).map(|()| get_resume_number(&filter));
                let add_logs = move |blocks: &Blocks, step: &mut StepBuilder| {
                    step.add_items(blocks.iter().flat_map(|(_, block)| {
                        iter_matching_logs(block, &filter).map(|(position, log)| format_log(block, position, log))
                    }))
                };
                return stream_new_blocks(chain, pending, extensions, from_block, add_logs).await;
            }
            Err(error) => error,
        },
        SubscriptionKind::TransactionReceipts => match from_value(argument).map(Option::unwrap_or_default) {
            Ok(ReceiptFilter { transaction_hashes: hashes }) => {
                let from_block = check_value_count(hashes.len(), "transaction hashes").map(|()| None);
                let add_receipts = move |blocks: &Blocks, step: &mut StepBuilder| {
                    step.add_items(blocks.iter().flat_map(|(_, block)| iter_receipt_items(block, &hashes)))
                };
                return stream_new_blocks(chain, pending, extensions, from_block, add_receipts).await;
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

/// Asks for an empty block whenever the chain is idle, and the subscriber with `head` may wait for confirmations.
async fn request_confirmations(chain: &Chain, head: &ClientHead) -> Infallible {
    if let Ok(handle) = chain.get_handle() {
        let mut finalized = handle.subscribe_finalized();
        loop {
            match timeout(IDLE_DURATION, finalized.changed()).await {
                Ok(Err(_)) => break,
                Err(_) if head.awaits_confirmation(*finalized.borrow()) => handle.request_empty_block(),
                _ => {}
            }
        }
    }
    // The node has given up the chain, which ends the subscription.
    std::future::pending().await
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

/// Returns lists of the receipts of `block` that have one of `hashes`, or of all if there are none.
fn iter_receipt_items(block: &ChainBlock, hashes: &HashSet<Hash>) -> impl Iterator<Item = Vec<TransactionReceipt>> {
    let mut positions = iter_receipt_positions(block)
        .filter(|position| hashes.is_empty() || hashes.contains(&block.receipts[position.index].hash));
    std::iter::from_fn(move || {
        let (mut item, mut byte_count) = (Vec::new(), 0);
        while byte_count < MAX_RECEIPT_ITEM_BYTES
            && let Some(position) = positions.next()
        {
            byte_count += estimate_receipt_bytes(&block.receipts[position.index]);
            item.push(format_receipt(block, position));
        }
        (!item.is_empty()).then_some(item)
    })
}

/// Sends the items of each block from `from_block`, or else of each new one. An error is that of an invalid filter.
async fn stream_new_blocks(
    chain: &Chain,
    pending: PendingSubscriptionSink,
    extensions: &Extensions,
    from_block: Result<Option<u64>>,
    add_items: impl Fn(&Blocks, &mut StepBuilder) -> Result<()> + Send + 'static,
) -> SubscriptionResult {
    let start = from_block.and_then(|from_block| Start::at_block(chain, from_block));
    let stream = stream_blocks(chain, pending, JobClass::BulkStream, start, add_items);
    Caller::from_extensions(extensions).run_call(stream).await
}
