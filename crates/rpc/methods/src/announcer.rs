//! One task for each chain reads every finalized block once, indexes it, and wakes those who wait for a hash in it.

use std::time::{Duration, Instant};

use interlane_history::{ChainHistory, iter_steps};
use interlane_primitives::MessageId;

use crate::chain::{Chain, JobClass};
use crate::error::Result;

/// Time between checks for a chain that the node no longer hosts.
const RETRY_DELAY: Duration = Duration::from_secs(1);

impl Chain {
    /// Follows the chain's finalized blocks until the process ends.
    ///
    /// If it cannot read one, subscriptions read the blocks themselves, and calls search again at their deadline.
    pub fn run_announcer(self) -> impl Future<Output = ()> {
        let subscribe = |chain: &Self| Some(chain.get_handle().ok()?.subscribe_finalized());
        // Before the task starts, because a waiter can register at once.
        let mut subscription = subscribe(&self);
        let mut last_number = subscription.as_mut().map_or(0, |finalized| *finalized.borrow_and_update());
        async move {
            loop {
                while let Some(finalized) = &mut subscription
                    && finalized.changed().await.is_ok()
                {
                    let newest_number = last_number.max(*finalized.borrow_and_update());
                    let first_number = std::mem::replace(&mut last_number, newest_number) + 1;
                    if let Err(error) = self.announce_blocks(first_number, newest_number).await {
                        tracing::debug!(chain = %self.id(), %error, "cannot read a block for the calls that wait");
                        self.message_waiters().wake_all(|| 0);
                    }
                }
                tokio::time::sleep(RETRY_DELAY).await;
                subscription = subscribe(&self);
                // The chain may have come back and finalized blocks during the delay.
                subscription.iter_mut().for_each(|finalized| finalized.mark_changed());
                self.message_waiters().wake_all(|| 0);
            }
        }
    }

    async fn announce_blocks(&self, first_number: u64, last_number: u64) -> Result<()> {
        let history: ChainHistory = self.get_handle()?.get_history()?.clone();
        let earliest_number = history.get_earliest_number();
        if first_number < earliest_number {
            self.message_waiters().wake_all(|| 0);
        }
        for number in first_number.max(earliest_number)..=last_number {
            // Whoever registers after this check finds these blocks by its own search.
            let is_indexed = self.indexes().recent.read().get_next_number().is_some();
            if !is_indexed && self.receipt_waiters().is_empty() && self.message_waiters().is_empty() {
                break;
            }
            let block = match (history.get_unsynced_block(number), history.clone()) {
                (Some((_, block)), _) => Some(block),
                (None, history) => {
                    self.run_job(JobClass::OutcomeStream, move || Ok(history.get_block(number)?)).await?
                }
            };
            let Some(block) = block else { break };
            self.indexes().recent.write().add_block(&block, Instant::now());
            self.wake_receipt_waiters(&block);
            iter_steps(&block).for_each(|step| self.message_waiters().wake(step.id, || number));
        }
        Ok(())
    }

    /// Waits for the first block from `number` on in which the message with `id` may take a step, and returns its number.
    pub async fn wait_for_step(&self, id: MessageId, number: u64) -> Result<u64> {
        let waiter = self.message_waiters().register(id);
        let is_finalized = number <= *self.get_handle()?.subscribe_finalized().borrow();
        Ok(if is_finalized { number } else { number.max(*waiter.wait().await) })
    }
}
