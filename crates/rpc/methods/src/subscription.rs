//! Streams finalized blocks to a subscriber.
//!
//! A subscription is a cursor into history. It holds the items of one step at most, so a slow subscriber takes
//! bounded memory, blocks nobody else and misses no block. The items of a large block take several steps.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use interlane_execution::ChainBlock;
use interlane_history::{ChainHistory, FinalizedHeader};
use interlane_primitives::MessageId;
use jsonrpsee::core::SubscriptionResult;
use jsonrpsee::{PendingSubscriptionSink, SubscriptionSink};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};

use crate::caller::Caller;
use crate::chain::{Chain, JobClass};
use crate::error::Result;
use crate::memory::{ConnectionMemory, Reservation};
use crate::size::estimate_block_bytes;

/// A step takes no further block, and no further item, once it has this size.
const MAX_STEP_BYTES: usize = 8 << 20;
/// What a block counts for beside its receipts.
const HEADER_BYTES: usize = 2048;
/// The limit of [`wait_until_ready`].
const READINESS_TIMEOUT: Duration = Duration::from_secs(8);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Consecutive finalized blocks.
pub(crate) type Blocks = [(FinalizedHeader, Arc<ChainBlock>)];

/// Where a subscription starts.
pub(crate) struct Start {
    pub next_number: u64,
    /// Sent before any block is read.
    pub initial_step: StepBuilder,
    /// If present, the subscription skips the blocks in which this message takes no step.
    pub message_id: Option<MessageId>,
}

impl Start {
    /// Starts at `from_block`, or else after the newest finalized block.
    pub fn at_block(chain: &Chain, from_block: Option<u64>) -> Result<Self> {
        let view = chain.get_view()?;
        let next_number = from_block.unwrap_or(view.number() + 1);
        view.history.check_retained(next_number)?;
        Ok(Self { next_number, initial_step: StepBuilder::default(), message_id: None })
    }
}

/// The serialized items of some blocks.
#[derive(Default)]
pub(crate) struct StepBuilder {
    block_count: u64,
    /// The first items of the blocks, which earlier steps have sent.
    skipped_count: usize,
    items: Vec<Box<RawValue>>,
    byte_count: usize,
    /// The step takes no further item once it has this size.
    max_bytes: usize,
    /// Whether the blocks have further items.
    is_truncated: bool,
    /// Ends the subscription after this step.
    pub is_last: bool,
}

impl StepBuilder {
    /// Takes as many as fit of `items`, which are all the items of the step's blocks.
    pub fn add_items(&mut self, items: impl IntoIterator<Item = impl Serialize>) -> Result<()> {
        for item in items.into_iter().skip(self.skipped_count) {
            if self.byte_count > self.max_bytes {
                self.is_truncated = true;
                break;
            }
            let item = to_raw_value(&item)?;
            self.byte_count += item.get().len();
            self.items.push(item);
        }
        Ok(())
    }

    async fn send_items(
        self,
        sink: &SubscriptionSink,
        memory: &ConnectionMemory,
        reservation: &mut Reservation,
    ) -> SubscriptionResult {
        let mut remaining_bytes = self.byte_count;
        reservation.hold_until_sent();
        for item in self.items {
            let byte_count = item.get().len();
            sink.send(item).await.inspect_err(|_| memory.release_sent_bytes(remaining_bytes))?;
            remaining_bytes -= byte_count;
        }
        Ok(())
    }
}

/// Holds a request to subscribe while the chain is unready. Ethereum libraries repeat it only on a new connection, so
/// the connection is closed after [`READINESS_TIMEOUT`], unless that would end running subscriptions and lose their cursors.
pub(crate) async fn wait_until_ready(chain: &Chain, caller: &Caller) {
    let has_subscriptions = || caller.websocket.iter().any(|state| Arc::strong_count(&state.subscription_marker) > 1);
    while chain.get_view().is_err() {
        if caller.received_at.elapsed() > READINESS_TIMEOUT && !has_subscriptions() {
            return close_connection(caller);
        }
        tokio::time::sleep(READINESS_POLL_INTERVAL).await;
    }
}

fn close_connection(caller: &Caller) {
    caller.websocket.iter().for_each(|state| state.close_request.notify_one());
}

/// Accepts `pending` unless `start` is an error, and sends what `add_items` makes of each run of new blocks.
///
/// `add_items` gets the same blocks again if their items did not fit one step, or the memory budget.
pub(crate) async fn stream_blocks(
    chain: &Chain,
    pending: PendingSubscriptionSink,
    class: JobClass,
    start: Result<Start>,
    mut add_items: impl FnMut(&Blocks, &mut StepBuilder) -> Result<()> + Send + 'static,
) -> SubscriptionResult {
    let memory = &Caller::get_current().memory.clone();
    let mut reservation = memory.create_reservation();
    let accepted = start.and_then(|Start { next_number, initial_step, message_id }| {
        reservation.add_bytes(initial_step.byte_count)?;
        Ok((next_number, initial_step, message_id, chain.reserve_subscription()?))
    });
    let (mut next_number, mut step, message_id, _permit) = match accepted {
        Ok(accepted) => accepted,
        Err(error) => {
            pending.reject(error).await;
            return Ok(());
        }
    };
    let _marker = Caller::get_current().websocket.as_ref().map(|state| state.subscription_marker.clone());
    let sink = pending.accept().await?;
    let send_steps = async {
        while !step.is_last {
            let (block_count, skipped_count) =
                if step.is_truncated { (0, step.skipped_count + step.items.len()) } else { (step.block_count, 0) };
            next_number += block_count;
            step.send_items(&sink, memory, &mut reservation).await?;
            let mut required_bytes = 0;
            step = loop {
                let wait_for_work = async {
                    if let Some(id) = message_id {
                        next_number = chain.wait_for_step(id, next_number).await?;
                    }
                    memory.wait_for_capacity(required_bytes).await;
                    chain.wait_for_block(next_number).await.map(|last_number| next_number..=last_number)
                };
                let numbers = tokio::select! {
                    biased;
                    () = sink.closed() => return Ok(()),
                    numbers = wait_for_work => numbers?,
                };
                let built;
                (add_items, built) =
                    build_step(chain, class, memory.clone(), numbers, skipped_count, add_items).await?;
                let Some(built) = built else { continue };
                required_bytes = built.byte_count;
                if reservation.add_bytes(required_bytes).is_ok() {
                    break built;
                }
            };
        }
        step.send_items(&sink, memory, &mut reservation).await
    };
    if let Err(error) = send_steps.await
        && !sink.is_closed()
    {
        tracing::debug!(chain = %chain.id(), ?error, "a subscription cannot continue");
        close_connection(&Caller::get_current());
    }
    Ok(())
}

/// Returns the items of a prefix of `numbers`, unless the connection's other subscriptions have congested it meanwhile.
async fn build_step<F: FnMut(&Blocks, &mut StepBuilder) -> Result<()> + Send + 'static>(
    chain: &Chain,
    class: JobClass,
    memory: Arc<ConnectionMemory>,
    numbers: RangeInclusive<u64>,
    skipped_count: usize,
    mut add_items: F,
) -> Result<(F, Option<StepBuilder>)> {
    let history: ChainHistory = chain.get_handle()?.get_history()?.clone();
    // A subscriber to outcomes that keeps up is served from memory, without a thread switch.
    let mut blocks = match class {
        JobClass::OutcomeStream => collect_step(numbers.clone().map(|number| Ok(history.get_unsynced_block(number))))?,
        _ => Vec::new(),
    };
    // A step that could never fit the budget would pause the subscription for good.
    let max_bytes = MAX_STEP_BYTES.min(chain.config().max_buffered_bytes / 4);
    let is_inline = !blocks.is_empty();
    let job = move || {
        if memory.is_congested() {
            return Ok((add_items, None));
        } else if blocks.is_empty() {
            blocks =
                collect_step(numbers.map(|number| Ok(history.get_header(number)?.zip(history.get_block(number)?))))?;
        }
        let mut step =
            StepBuilder { block_count: blocks.len() as u64, skipped_count, max_bytes, ..StepBuilder::default() };
        add_items(&blocks, &mut step)?;
        Ok((add_items, Some(step)))
    };
    if is_inline { job() } else { chain.run_job(class, job).await }
}

fn collect_step(
    mut reads: impl Iterator<Item = Result<Option<(FinalizedHeader, Arc<ChainBlock>)>>>,
) -> Result<Vec<(FinalizedHeader, Arc<ChainBlock>)>> {
    let (mut blocks, mut byte_count) = (Vec::new(), 0);
    while byte_count < MAX_STEP_BYTES
        && let Some((header, block)) = reads.next().transpose()?.flatten()
    {
        byte_count += HEADER_BYTES + estimate_block_bytes(&block);
        blocks.push((header, block));
    }
    Ok(blocks)
}
