//! Calls that wait for a receipt. The chain's `announcer` wakes them by hash.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use interlane_execution::ChainBlock;
use interlane_primitives::Hash;
use tokio::time::{Instant, sleep_until};

use super::format::{ReceiptPosition, format_receipt, iter_receipt_positions};
use crate::caller::Caller;
use crate::chain::{Chain, JobClass};
use crate::client_head::{CLIENT_CACHE_DURATION, MAX_CONFIRMATIONS, needs_confirmation};
use crate::error::Result;
use crate::size::estimate_receipt_bytes;
use crate::view::View;

/// Pause after a failed search for a receipt.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A receipt is held only while its chain makes a block this often, or its transaction is in one.
const MIN_ORDERING_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A chain is busy once its latest block has this many receipts,
const MIN_BUSY_RECEIPT_COUNT: u32 = 32;
/// or once this many calls wait on the node.
const MIN_BUSY_CALL_COUNT: usize = 128;
/// The least mean time between the early nulls of a node's busy chains.
const EARLY_NULL_INTERVAL: Duration = Duration::from_millis(50);
/// A larger receipt would delay the other clients of a connection thread.
const MAX_INLINE_BYTES: usize = 32 << 10;

/// A finalized receipt, from which a waiter formats its own answer.
#[derive(Clone)]
pub struct ReceiptLocation {
    block: Arc<ChainBlock>,
    position: ReceiptPosition,
}

impl Chain {
    /// Wakes the calls that wait for a receipt of the finalized `block`.
    pub fn wake_receipt_waiters(&self, block: &Arc<ChainBlock>) {
        self.signing_window().apply_finalized(block.receipts.iter().map(|receipt| &receipt.hash), Instant::now());
        for position in iter_receipt_positions(block) {
            let hash = block.receipts[position.index].hash;
            self.receipt_waiters().wake(hash, || ReceiptLocation { block: block.clone(), position });
        }
    }

    /// Answers `eth_blockNumber`, on which the client's next receipts depend; see [`crate::client_head`].
    pub(super) async fn read_head_number(&self) -> Result<u64> {
        let (caller, number) = (Caller::get_current(), self.get_view()?.number());
        let head = caller.get_head(self.id());
        if head.record_read(number, Instant::now())
            && (head.awaits_confirmation(number)
                || self.filters().awaits_block(number + 1)
                || self.has_unconfirmed_receipt_before_start(number).await)
        {
            self.get_handle()?.request_empty_block();
        }
        // The client then has no cached nonce or number left.
        if caller.websocket.is_none() && caller.has_sent_batch.load(Ordering::Relaxed) {
            sleep_until(caller.received_at + CLIENT_CACHE_DURATION).await;
        }
        Ok(number)
    }

    /// Returns whether a client may wait for a block after `number` to confirm a receipt that it read before the node's
    /// start. Those reads are not stored, so any receipt from before the start counts as read at the start.
    async fn has_unconfirmed_receipt_before_start(&self, number: u64) -> bool {
        let search = || self.query(find_receipt_block_before_start);
        let block_number = self.receipt_block_before_start().get_or_try_init(search).await;
        matches!(block_number, Ok(&Some(block_number)) if needs_confirmation(block_number, self.node().started_at, number))
    }

    /// Answers `eth_getTransactionReceipt`, with the receipt's JSON.
    pub async fn get_imminent_receipt(&self, hash: Hash) -> Result<Option<String>> {
        let Some(receipt) = self.wait_for_imminent_receipt(hash).await? else { return Ok(None) };
        let caller = Caller::get_current();
        caller.memory.set_open_payment(false);
        let head = caller.get_head(self.id());
        // The sender's next payment must not take its nonce from the cache.
        if let Some(sent_at) =
            self.acknowledgements().find_success_time(hash).filter(|&time| head.is_cached_since(time))
        {
            sleep_until(sent_at + CLIENT_CACHE_DURATION).await;
        }
        head.record_receipt(receipt.block.header.number, caller.received_at);
        self.serialize_receipt(receipt).await.map(Some)
    }

    /// Returns the receipt's JSON. A large one is built on a query thread, within the memory budget.
    pub(super) async fn serialize_receipt(
        &self,
        ReceiptLocation { block, position }: ReceiptLocation,
    ) -> Result<String> {
        let byte_count = estimate_receipt_bytes(&block.receipts[position.index]);
        let serialize = move || {
            let mut json = Vec::with_capacity(byte_count);
            serde_json::to_writer(&mut json, &format_receipt(&block, position))?;
            Ok(String::from_utf8(json).expect("JSON is UTF-8"))
        };
        if byte_count <= MAX_INLINE_BYTES {
            return serialize();
        }
        let (caller, _permit) = (Caller::get_current(), self.reserve_query()?);
        let job = move || caller.reserve_response(byte_count).and_then(|()| serialize());
        Box::pin(self.run_job(JobClass::Query, job)).await
    }

    /// After a null, wallet libraries poll slowly, and viem downloads every new block.
    async fn wait_for_imminent_receipt(&self, hash: Hash) -> Result<Option<ReceiptLocation>> {
        self.get_handle()?.check_ready()?;
        let (caller, config) = (Caller::get_current(), self.config());
        let finality_wait = self.node().rollup.genesis().parameters.finality_wait();
        // An unknown hash may be the id of a message that is on its way to this chain.
        let [short_wait, long_wait] = [config.receipt_wait_ms, config.submitted_receipt_wait_ms]
            .map(Duration::from_millis)
            .map(|wait| if finality_wait < wait { wait } else { Duration::ZERO });
        // A gapped transaction can be replaced at any moment, and viem must have read it by then.
        let is_immediate = short_wait.max(long_wait).is_zero() || (self.is_stuck(hash) && self.allow_early_null());
        let Some(_permit) = (!is_immediate).then(|| self.reserve_waiting_call().ok()).flatten() else {
            return self.query_in_memory(move |view| find_location(view, hash)).await;
        };
        caller.release_call_permit();
        let (short_deadline, long_deadline) = (caller.received_at + short_wait, caller.received_at + long_wait);
        let check_interval = MIN_ORDERING_CHECK_INTERVAL.max(finality_wait);
        let find_tip_number = || Some(self.get_handle().ok()?.get_pending_state().ok()?.header().number);
        let mut deadline = short_deadline;
        loop {
            let tip_number = find_tip_number();
            let result = self.wait_for_receipt(hash, deadline).await;
            // While ordering stalls, the sender may cancel. viem notices that only if it has read the transaction before.
            let is_stalled = || deadline >= caller.received_at + check_interval && tip_number == find_tip_number();
            let is_imminent = |view: View| match is_stalled() {
                true => view.find_pending_receipt(hash).is_some(),
                false => view.is_submitted(hash),
            };
            // While payments are late, an unknown hash is mostly a late delivery, or was sent to another node.
            let may_be_late = || {
                self.node().has_late_payments(Instant::now())
                    || self.get_handle().is_ok_and(|handle| handle.get_pool_transaction(&hash).is_some())
            };
            let ends_early = || !self.get_view().is_ok_and(is_imminent) && (!may_be_late() || self.allow_early_null());
            match result {
                Ok(None) if deadline < long_deadline && ends_early() => {
                    // It may have been finalized since the search.
                    return self.query_while_waiting(move |view| find_location(view, hash)).await;
                }
                Ok(None) if deadline < long_deadline => {}
                Err(_) if deadline < long_deadline && deadline > short_deadline => {}
                result => return result,
            }
            deadline = long_deadline.min(deadline + check_interval);
        }
    }

    fn is_busy(&self) -> bool {
        self.node().waiting_calls.count_used() >= MIN_BUSY_CALL_COUNT
            || self.get_view().is_ok_and(|view| view.state.header().receipt_count >= MIN_BUSY_RECEIPT_COUNT)
    }

    /// Returns whether a call may get a null before its wait has ended, which lets viem look for a replacement.
    ///
    /// viem then downloads whole blocks. If all late payments of a busy chain did, that would make them later still.
    fn allow_early_null(&self) -> bool {
        !self.is_busy() || self.node().early_nulls.try_consume(EARLY_NULL_INTERVAL, Instant::now())
    }

    /// Returns whether the pool holds `hash` behind a nonce gap. On a busy chain, a gap after an unfinalized nonce does not
    /// count, because the concurrent sends of one sender arrive in any order.
    fn is_stuck(&self, hash: Hash) -> bool {
        let Some(handle) = self.get_handle().ok().filter(|handle| !handle.pool().is_released(&hash)) else {
            return false;
        };
        let Some(pooled) = handle.get_pool_transaction(&hash) else { return false };
        let is_finalized =
            |nonce| handle.get_finalized_state().is_ok_and(|state| nonce <= state.get_account(pooled.sender).nonce);
        let missing_nonce = handle.get_pending_nonce(pooled.sender);
        missing_nonce.is_ok_and(|nonce| nonce < pooled.nonce && (!self.is_busy() || is_finalized(nonce)))
    }

    /// Returns the receipt with `hash`, if it is finalized by `deadline`. Only the last search's error is returned.
    pub(super) async fn wait_for_receipt(&self, hash: Hash, deadline: Instant) -> Result<Option<ReceiptLocation>> {
        let waiter = self.receipt_waiters().register(hash);
        let search_until_deadline = async {
            loop {
                let result = self.query_while_waiting(move |view| find_location(view, hash)).await;
                sleep_until(match (result, Instant::now()) {
                    (Ok(None), now) if now < deadline => deadline,
                    (Err(_), now) if now < deadline => deadline.min(now + RETRY_DELAY),
                    (result, _) => return result,
                })
                .await;
            }
        };
        // A search that waits for a thread does not delay a receipt that is announced meanwhile.
        tokio::select! {
            biased;
            location = waiter.wait() => Ok(Some(location.clone())),
            result = search_until_deadline => result,
        }
    }
}

/// Searches the last [`MAX_CONFIRMATIONS`] blocks for the newest with receipts that is older than the node's start.
fn find_receipt_block_before_start(view: &View) -> Result<Option<u64>> {
    for number in (view.history.get_earliest_number()..=view.number()).rev().take(MAX_CONFIRMATIONS as usize) {
        let header = view.history.get_header(number)?.map(|stored| stored.header);
        if header.is_some_and(|header| header.receipt_count > 0 && header.timestamp_ms < view.node.start_time_ms) {
            return Ok(Some(number));
        }
    }
    Ok(None)
}

fn find_location(view: &View, hash: Hash) -> Result<Option<ReceiptLocation>> {
    let Some((block, index)) = view.confirm_lookup(hash, view.find_receipt(hash)?)? else { return Ok(None) };
    let position = iter_receipt_positions(&block).nth(index);
    Ok(position.map(|position| ReceiptLocation { block, position }))
}
