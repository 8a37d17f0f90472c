//! Admits deferred transactions as fast as the pool sends them, for each client in turn.
//!
//! Retries give every node of a chain nearly the same queue, and each would check it. So a node leaves a queue to those
//! before it in the registry, for as long as its oldest entries keep executing. It takes over if they lack them, censor
//! them or are down.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_primitives::Bytes;

use super::Stage;
use crate::admission::JOB_SIZE;
use crate::{ChainPool, ClientId, SubmitOptions};

/// The pool is refilled until its unsent transactions take the chain this long. The clients with a queue share that.
const POOL_TARGET: Duration = Duration::from_millis(100);
const MAX_REFILL_JOBS: usize = 6;
const MIN_REFILL_COUNT: usize = 16;
const REFILL_INTERVAL: Duration = Duration::from_millis(4);
/// Further queues wait for the next round.
const MAX_SCANNED_CLIENTS: usize = 256;
/// A node waits for this and two block times, once for each node before it.
const TAKEOVER_TIMEOUT: Duration = Duration::from_millis(250);

impl ChainPool {
    pub(crate) async fn run_refills(self: &Arc<Self>) -> Infallible {
        let (mut jobs, mut client) = (FuturesUnordered::new(), ClientId::default());
        loop {
            if !self.overload.has_deferred() {
                self.overload.deferral_started.notified().await;
            }
            while jobs.len() < MAX_REFILL_JOBS
                && let Some(transactions) = self.take_refill(&mut client)
            {
                // No refused transaction has been acknowledged, and its client gets the cause when it sends it again.
                jobs.extend(self.queue_request(transactions, SubmitOptions { client, ..Default::default() }).ok());
            }
            tokio::select! {
                biased;
                Some(_) = jobs.next() => {}
                () = self.context.runtime.sleep(REFILL_INTERVAL) => {}
            }
        }
    }

    /// Advances `client` to the next one whose transactions the pool needs, and takes some of those.
    fn take_refill(&self, client: &mut ClientId) -> Option<Vec<Bytes>> {
        let now = self.context.runtime.now();
        let is_open = self.source.get_admission_states().is_ok() && self.lock_pool().accepts_new_senders();
        let (pressure, takeover_timeout) = (self.get_pressure(now), self.compute_takeover_timeout());
        let client_count = self.overload.unchecked.lock().deferred.get_client_count();
        for _ in 0..client_count.min(MAX_SCANNED_CLIENTS) {
            *client = self.overload.unchecked.lock().deferred.find_next_client(*client)?;
            let unsent_gas = self.lock_pool().get_client_gas(*client);
            let is_needed = is_open
                && unsent_gas <= pressure.convert_to_work(POOL_TARGET) / client_count as u64
                && self.admission.has_capacity(*client)
                && !self.is_wasteful(*client, pressure, now);
            let max_count = if is_needed { MIN_REFILL_COUNT.max(JOB_SIZE / client_count) } else { 0 };
            let mut state = self.overload.unchecked.lock();
            let entries = state.deferred.take_transactions(*client, max_count, takeover_timeout, now);
            if !entries.is_empty() {
                entries.iter().for_each(|&(key, _)| state.recent.insert_record(key, Stage::Unfinalized));
                return Some(entries.into_iter().map(|(_, raw)| raw).collect());
            }
        }
        None
    }

    /// A replica's clients have no other node, so it waits for none.
    fn compute_takeover_timeout(&self) -> Duration {
        let (registry, node_id) = (self.context.source.get_registry(), self.context.network.node_id());
        let spec = registry.chains.get(usize::from(self.index.0));
        let rank = spec.and_then(|spec| spec.operators.iter().chain(&spec.verifiers).position(|&id| id == node_id));
        (TAKEOVER_TIMEOUT + 2 * self.context.get_block_time()) * rank.unwrap_or(0) as u32
    }
}
