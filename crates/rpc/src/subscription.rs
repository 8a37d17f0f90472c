//! Streams finalized blocks to a subscriber.
//!
//! A subscription is a cursor into history. It holds the items of one step at most, so a slow subscriber takes
//! bounded memory, blocks nobody else and misses no block.

use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use interlane_execution::ChainBlock;
use interlane_history::{ChainHistory, FinalizedHeader};
use jsonrpsee::core::SubscriptionResult;
use jsonrpsee::{Extensions, PendingSubscriptionSink, SubscriptionSink};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};

use crate::chain::{Chain, JobClass};
use crate::error::Result;
use crate::memory::{ConnectionMemory, Reservation};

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
        view.history.check_retained(next_number)?;
        Ok(Self { next_number, initial_items: ControlFlow::Continue(Vec::new()) })
    }
}

/// The serialized items of `block_count` blocks.
struct Step {
    block_count: u64,
    items: Vec<Box<RawValue>>,
    is_last: bool,
}

impl Step {
    fn new<T: Serialize>(block_count: usize, items: Items<T>) -> Result<Self> {
        let is_last = items.is_break();
        let (ControlFlow::Continue(items) | ControlFlow::Break(items)) = items;
        let items = items.iter().map(to_raw_value).collect::<serde_json::Result<_>>()?;
        Ok(Self { block_count: block_count as u64, items, is_last })
    }

    fn count_bytes(&self) -> usize {
        self.items.iter().map(|item| item.get().len()).sum()
    }

    async fn send_items(
        self,
        sink: &SubscriptionSink,
        memory: &ConnectionMemory,
        reservation: &mut Reservation,
    ) -> SubscriptionResult {
        let mut remaining_bytes = self.count_bytes();
        reservation.hold_until_sent();
        for item in self.items {
            let byte_count = item.get().len();
            sink.send(item).await.inspect_err(|_| memory.release_sent_bytes(remaining_bytes))?;
            remaining_bytes -= byte_count;
        }
        Ok(())
    }
}

/// Accepts `pending` unless `start` is an error, and sends what `list_items` makes of each run of new blocks.
///
/// `list_items` gets the same blocks again if their items did not fit the memory budget.
pub(crate) async fn stream_blocks<T: Serialize>(
    chain: &Chain,
    pending: PendingSubscriptionSink,
    extensions: &Extensions,
    class: JobClass,
    start: Result<Start<T>>,
    mut list_items: impl FnMut(Blocks) -> Items<T> + Send + 'static,
) -> SubscriptionResult {
    let memory: &Arc<ConnectionMemory> = extensions.get().expect("the middleware adds it to each call");
    let mut reservation = memory.create_reservation();
    let accepted = start.and_then(|Start { next_number, initial_items }| {
        let step = Step::new(0, initial_items)?;
        reservation.add_bytes(step.count_bytes())?;
        Ok((next_number, step, chain.reserve_subscription()?))
    });
    let (mut next_number, mut step, _permit) = match accepted {
        Ok(accepted) => accepted,
        Err(error) => {
            pending.reject(error).await;
            return Ok(());
        }
    };
    let sink = pending.accept().await?;
    while !step.is_last {
        next_number += step.block_count;
        step.send_items(&sink, memory, &mut reservation).await?;
        let mut required_bytes = 0;
        step = loop {
            let wait_for_work = async {
                memory.wait_for_capacity(required_bytes).await;
                chain.wait_for_block(next_number).await
            };
            let numbers = tokio::select! {
                biased;
                () = sink.closed() => return Ok(()),
                last_number = wait_for_work => next_number..=last_number?,
            };
            let built;
            (list_items, built) = build_step(chain, class, memory.clone(), numbers, list_items).await?;
            let Some(built) = built else { continue };
            required_bytes = built.count_bytes();
            if reservation.add_bytes(required_bytes).is_ok() {
                break built;
            }
        };
    }
    step.send_items(&sink, memory, &mut reservation).await
}

/// Returns the items of a prefix of `numbers`, unless the connection's other subscriptions have congested it meanwhile.
async fn build_step<T: Serialize, F: FnMut(Blocks) -> Items<T> + Send + 'static>(
    chain: &Chain,
    class: JobClass,
    memory: Arc<ConnectionMemory>,
    numbers: RangeInclusive<u64>,
    mut list_items: F,
) -> Result<(F, Option<Step>)> {
    let history: ChainHistory = chain.get_handle()?.get_history()?.clone();
    let mut blocks = collect_step(numbers.clone().map(|number| Ok(history.get_unsynced_block(number))))?;
    // A subscriber to outcomes that keeps up is served from memory, without a thread switch.
    let is_inline = class == JobClass::OutcomeStream && !blocks.is_empty();
    let job = move || {
        if memory.is_congested() {
            return Ok((list_items, None));
        } else if blocks.is_empty() {
            blocks =
                collect_step(numbers.map(|number| Ok(history.get_header(number)?.zip(history.get_block(number)?))))?;
        }
        let step = Step::new(blocks.len(), list_items(blocks))?;
        Ok((list_items, Some(step)))
    };
    if is_inline { job() } else { chain.run_job(class, job).await }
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
