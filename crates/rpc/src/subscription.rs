//! Streams finalized blocks to a subscriber.
//!
//! A subscription is a cursor into history. It holds the items of one step at most, so a slow subscriber takes
//! bounded memory, blocks nobody else and misses no block.

use std::ops::ControlFlow;
use std::sync::Arc;

use interlane_execution::ChainBlock;
use interlane_history::FinalizedHeader;
use jsonrpsee::core::SubscriptionResult;
use jsonrpsee::{PendingSubscriptionSink, SubscriptionSink};
use serde::Serialize;

use crate::chain::Chain;
use crate::error::Result;

/// One step reads blocks until it has this many blocks and receipts.
const MAX_STEP_ITEMS: usize = 4096;

/// Consecutive finalized blocks.
pub(crate) type Blocks = Vec<(FinalizedHeader, Arc<ChainBlock>)>;

/// Where a subscription starts.
pub(crate) struct Start<T> {
    pub next_number: u64,
    /// Sent before any block is read.
    pub initial_items: Items<T>,
}

/// Items to send. `Break` ends the subscription after them.
pub(crate) type Items<T> = ControlFlow<Vec<T>, Vec<T>>;

impl<T> Start<T> {
    /// Starts at `from_block`, or else after the newest finalized block.
    pub fn at_block(chain: &Chain, from_block: Option<u64>) -> Result<Self> {
        let view = chain.get_view()?;
        let next_number = from_block.unwrap_or(view.number() + 1);
        view.check_retained(next_number)?;
        Ok(Self { next_number, initial_items: ControlFlow::Continue(Vec::new()) })
    }
}

/// Accepts `pending` unless `start` is an error, and sends what `list_items` makes of each run of new blocks.
pub(crate) async fn stream_blocks<T: Serialize>(
    chain: &Chain,
    pending: PendingSubscriptionSink,
    start: Result<Start<T>>,
    mut list_items: impl FnMut(Blocks) -> Items<T>,
) -> SubscriptionResult {
    let (Start { mut next_number, initial_items: mut items }, _permit) =
        match start.and_then(|start| Ok((start, chain.reserve_subscription()?))) {
            Ok(accepted) => accepted,
            Err(error) => {
                pending.reject(error).await;
                return Ok(());
            }
        };
    let sink = pending.accept().await?;
    while let ControlFlow::Continue(batch) = items {
        send_items(&sink, batch).await?;
        let last_number = tokio::select! {
            biased;
            () = sink.closed() => return Ok(()),
            number = chain.wait_for_block(next_number) => number?,
        };
        let blocks = read_blocks(chain, next_number, last_number).await?;
        next_number += blocks.len() as u64;
        items = list_items(blocks);
    }
    send_items(&sink, items.break_value().unwrap_or_default()).await
}

async fn send_items<T: Serialize>(sink: &SubscriptionSink, items: Vec<T>) -> SubscriptionResult {
    for item in items {
        let json = serde_json::value::to_raw_value(&item)?;
        sink.send(json).await?;
    }
    Ok(())
}

/// Returns at least one block from `first_number`. A subscriber that keeps up is served from memory, on its own task.
async fn read_blocks(chain: &Chain, first_number: u64, last_number: u64) -> Result<Blocks> {
    let history = chain.get_handle()?.get_history()?.clone();
    let blocks = collect_step((first_number..=last_number).map(|number| Ok(history.get_unsynced_block(number))))?;
    if !blocks.is_empty() {
        return Ok(blocks);
    }
    let read_block = move |number| Ok(history.get_header(number)?.zip(history.get_block(number)?));
    chain.run_on_stream_thread(move || collect_step((first_number..=last_number).map(read_block))).await
}

fn collect_step(mut reads: impl Iterator<Item = Result<Option<(FinalizedHeader, Arc<ChainBlock>)>>>) -> Result<Blocks> {
    let (mut blocks, mut item_count) = (Vec::new(), 0);
    while item_count < MAX_STEP_ITEMS
        && let Some((header, block)) = reads.next().transpose()?.flatten()
    {
        item_count += 1 + block.receipts.iter().map(|receipt| 1 + receipt.logs.len()).sum::<usize>();
        blocks.push((header, block));
    }
    Ok(blocks)
}
