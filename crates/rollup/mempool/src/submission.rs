//! Sends admitted transactions to each chain's batcher, and moves to another batcher when that one fails or censors.
//!
//! Calls are pipelined, and one call carries every chain of a batcher. The ledger has no batcher: its transactions go
//! to all validators.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use interlane_execution::ChainState;
use interlane_network::NetworkError;
use interlane_primitives::limits::MAX_BATCH_BYTES;
use interlane_primitives::{ChainId, ChainIndex, NodeId};
use interlane_runtime::Instant;
use interlane_wire::RequestError;
use interlane_wire::base::PostLedgerTransactions;
use interlane_wire::sequencer::{AdmittedTransaction, SubmitTransactions};
use itertools::izip;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tracing::debug;

use crate::batcher_latency::BatcherLatencies;
use crate::context::Context;
use crate::window::SendWindow;
use crate::{ChainPool, Mempool};

/// Least time between two calls to one batcher, which cuts a batch far less often.
const SEND_INTERVAL: Duration = Duration::from_millis(4);
/// Time between checks of the resubmission timers. Refused transactions are sent again at the next check.
const TIMER_INTERVAL: Duration = Duration::from_millis(25);
/// Time between the empty calls that measure the batchers of the chains with transactions.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A batcher that does not answer within this time plus a round trip and one block time is replaced.
const CALL_TIMEOUT: Duration = Duration::from_millis(250);
/// The timeout doubles after every second failure in a row, at most this many times. Each change sends the whole pool
/// again, so a fixed timeout could keep the links too full for any answer.
const MAX_TIMEOUT_DOUBLINGS: u32 = 4;
/// A batcher that refuses every call for this long is replaced.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(500);
/// A chain returns to its preferred batcher after this time, which restores the planned placement of load.
const FALLBACK_DURATION: Duration = Duration::from_secs(30);
/// Transaction bytes in one call, and calls that are unanswered.
pub(crate) const MAX_CALL_BYTES: usize = 8 * 1024 * 1024;
const MAX_OUTSTANDING_CALLS: usize = 2048;

/// The chains whose pool has transactions to send.
#[derive(Default)]
pub(crate) struct SubmissionQueue {
    chains: Mutex<BTreeSet<ChainId>>,
    pushed: Notify,
    /// Since the last check of the timers. They may have lost what they had accepted, although no call failed.
    disconnected_batchers: Mutex<BTreeSet<NodeId>>,
    /// The checks of the timers at which a chain had a transaction that was not ordered in time.
    pub timeout_count: AtomicU64,
}

impl SubmissionQueue {
    /// Schedules the outgoing transactions of `chain`.
    pub fn push_chain(&self, chain: ChainId) {
        if self.chains.lock().insert(chain) {
            self.pushed.notify_one();
        }
    }

    pub fn record_disconnection(&self, batcher: NodeId) {
        self.disconnected_batchers.lock().insert(batcher);
    }
}

/// Where one chain's transactions go.
#[derive(Default)]
struct Route {
    /// Modulo the number of batchers, the index of the current one. It only grows, so it also marks obsolete answers.
    generation: usize,
    changed_at: Instant,
    /// The key that the first call of this generation went to.
    batcher: Option<NodeId>,
    /// Changes of batcher since the last accepted call.
    failure_count: u32,
    outstanding_count: usize,
    /// Refused transactions by the time of their call. Nothing is sent until they are back in the pool.
    refused: BTreeMap<Instant, ChainSubmission>,
    refused_since: Option<Instant>,
}

/// One chain's share of a call.
struct ChainSubmission {
    chain: Arc<ChainPool>,
    generation: usize,
    taken_at: Instant,
    transactions: Vec<AdmittedTransaction>,
}

struct SubmissionResponse {
    sent_at: Instant,
    parts: Vec<ChainSubmission>,
    result: Result<Vec<(ChainId, RequestError)>, NetworkError>,
}

struct Submitter {
    mempool: Arc<Mempool>,
    context: Arc<Context>,
    routes: BTreeMap<ChainId, Route>,
    windows: BTreeMap<ChainId, SendWindow>,
    /// Timers do not fire before this time, because a finality stall holds back what was sent before it.
    timers_resume_at: Instant,
    calls: FuturesUnordered<BoxFuture<'static, SubmissionResponse>>,
    probes: FuturesUnordered<BoxFuture<'static, (NodeId, Duration)>>,
    probed_at: Instant,
    latencies: BatcherLatencies,
}

pub(crate) async fn run_submission(mempool: Arc<Mempool>) {
    let context = mempool.context.clone();
    let runtime = &context.runtime;
    let mut submitter = Submitter {
        mempool,
        context: context.clone(),
        routes: BTreeMap::new(),
        windows: BTreeMap::new(),
        timers_resume_at: Instant::default(),
        calls: FuturesUnordered::new(),
        probes: FuturesUnordered::new(),
        probed_at: Instant::default(),
        latencies: BatcherLatencies::default(),
    };
    let mut timer = runtime.sleep(TIMER_INTERVAL);
    loop {
        tokio::select! {
            biased;
            Some(response) = submitter.calls.next() => submitter.apply_response(response),
            Some((batcher, latency)) = submitter.probes.next() => submitter.latencies.record_latency(batcher, latency),
            () = &mut timer => {
                submitter.check_timers();
                timer = runtime.sleep(TIMER_INTERVAL);
            }
            () = context.submissions.pushed.notified(), if submitter.calls.len() < MAX_OUTSTANDING_CALLS => {
                submitter.send_transactions();
                runtime.sleep(SEND_INTERVAL).await;
            }
        }
    }
}

impl Submitter {
    /// A chain with transactions left schedules itself again.
    fn send_transactions(&mut self) {
        if self.context.source.is_finality_stalled() {
            return self.context.submissions.pushed.notify_one();
        }
        let (now, block_time) = (self.context.runtime.now(), self.context.get_block_time());
        let ids = std::mem::take(&mut *self.context.submissions.chains.lock());
        let mut calls = BTreeMap::<NodeId, Vec<ChainSubmission>>::new();
        let mut call_bytes = MAX_CALL_BYTES;
        for chain in ids.into_iter().filter_map(|id| self.mempool.get_chain(id)) {
            let route = self.routes.entry(chain.id).or_default();
            if !route.refused.is_empty() {
                continue;
            }
            let load = chain.measure_load(now);
            let window = self.windows.entry(chain.id).or_default();
            let allowance = window.compute_allowance(load, block_time, now);
            let price = chain.get_price();
            let (transactions, work) = chain.update_pool(|pool| {
                pool.set_price(price);
                pool.take_outgoing(call_bytes.min(MAX_BATCH_BYTES), allowance, now)
            });
            if transactions.is_empty() {
                continue;
            }
            window.record_send(work, allowance, load, now);
            call_bytes -= transactions.iter().map(|transaction| transaction.raw.len()).sum::<usize>();
            if chain.index == ChainIndex::LEDGER {
                let transactions = transactions.into_iter().map(|transaction| transaction.raw).collect();
                self.context
                    .network
                    .broadcast(&self.context.source.list_validators(), &PostLedgerTransactions(transactions));
                continue;
            }
            let batchers = chain.list_submission_targets();
            if let Some(index) = route.generation.checked_rem(batchers.len()) {
                route.outstanding_count += 1;
                route.batcher.get_or_insert(batchers[index]);
                let part = ChainSubmission { chain, generation: route.generation, taken_at: now, transactions };
                calls.entry(batchers[index]).or_default().push(part);
            }
        }
        let sent_at = self.context.runtime.now();
        let timeout = self.get_call_timeout() + self.context.get_block_time().min(Duration::from_secs(1));
        for (batcher, parts) in calls {
            let request =
                SubmitTransactions(parts.iter().map(|part| (part.chain.id, part.transactions.clone())).collect());
            let failure_count = parts.iter().map(|part| self.routes[&part.chain.id].failure_count).fold(0, u32::max);
            let timeout = timeout * (1 << MAX_TIMEOUT_DOUBLINGS.min(failure_count / 2));
            let call = self.context.network.call(batcher, &request, timeout);
            self.calls.push(call.map(move |result| SubmissionResponse { sent_at, parts, result }).boxed());
        }
    }

    fn apply_response(&mut self, SubmissionResponse { sent_at, parts, result }: SubmissionResponse) {
        let now = self.context.runtime.now();
        for part in parts {
            let id = part.chain.id;
            let Some(route) = self.routes.get_mut(&id).filter(|route| route.generation == part.generation) else {
                continue;
            };
            route.outstanding_count -= 1;
            match result.as_ref().map(|refusals| refusals.iter().find(|(refused, _)| *refused == id)) {
                Ok(None) => (route.refused_since, route.failure_count) = (None, 0),
                // The registry has replaced the batcher, in a block that need not be finalized yet.
                Ok(Some((_, RequestError::NotFound(_)))) => {
                    route.change_batcher(&part.chain, route.generation + 1, now)
                }
                Ok(Some((_, refusal))) => {
                    debug!(chain = %id, %refusal, "the batcher refused transactions");
                    route.refused_since.get_or_insert(sent_at);
                    route.refused.insert(sent_at, part);
                }
                Err(error) => {
                    debug!(chain = %id, %error, "the batcher failed");
                    route.change_batcher(&part.chain, route.generation + 1, now);
                }
            }
        }
    }

    fn check_timers(&mut self) {
        let now = self.context.runtime.now();
        if self.context.source.is_finality_stalled() {
            self.timers_resume_at = now + self.context.compute_resubmit_timeout();
            return;
        }
        let disconnected = std::mem::take(&mut *self.context.submissions.disconnected_batchers.lock());
        let mut probed_batchers = BTreeSet::new();
        for chain in self.mempool.list_chains() {
            if chain.lock_pool().is_idle() {
                continue;
            }
            // The delays of commitments need regular observations.
            chain.measure_load(now);
            // A pool that has only ever held gapped transactions has no route yet, and still has timers.
            let route = self.routes.entry(chain.id).or_default();
            if route.outstanding_count == 0 {
                for part in std::mem::take(&mut route.refused).into_values().rev() {
                    chain.update_pool(|pool| pool.return_outgoing(part.transactions, part.taken_at));
                }
            }
            let has_timed_out = route.refused.is_empty() && now >= self.timers_resume_at && fire_timers(&chain, now);
            self.context.submissions.timeout_count.fetch_add(has_timed_out.into(), Ordering::Relaxed);
            let batchers = chain.list_submission_targets();
            let batcher_count = batchers.len();
            let is_refused = route.refused_since.is_some_and(|since| now > since + REFUSAL_TIMEOUT);
            if batcher_count < 2 {
                // A refused call is repeated as it is, although its transactions may have left the pool.
                if is_refused {
                    route.change_batcher(&chain, route.generation + 1, now);
                }
                continue;
            }
            probed_batchers.extend(batchers.iter().copied());
            let is_slow = |generation: usize| self.latencies.is_slow(batchers[generation % batcher_count], &batchers);
            // The batchers before the current one have failed, and can be fast and still drop transactions.
            let end = match now > route.changed_at + FALLBACK_DURATION {
                true => route.generation + batcher_count,
                false => (route.generation + 1).next_multiple_of(batcher_count),
            };
            let faster = (route.generation..end)
                .find(|&generation| !is_slow(generation))
                .filter(|&generation| generation > route.generation);
            if has_timed_out || route.batcher.is_some_and(|key| disconnected.contains(&key)) || is_refused {
                route.change_batcher(&chain, route.generation + 1, now);
            } else if route.batcher.is_some_and(|key| key != batchers[route.generation % batcher_count]) {
                // The registry has replaced the batcher's key, and the former holder drops what it had accepted.
                route.change_batcher(&chain, route.generation + batcher_count, now);
            } else if !route.generation.is_multiple_of(batcher_count)
                && now > route.changed_at + FALLBACK_DURATION
                && !is_slow(0)
            {
                route.change_batcher(&chain, route.generation.next_multiple_of(batcher_count), now);
            } else if let Some(generation) = faster {
                route.change_batcher(&chain, generation, now);
            }
        }
        if now >= self.probed_at + PROBE_INTERVAL {
            self.probed_at = now;
            probed_batchers.into_iter().for_each(|batcher| self.start_probe(batcher, now));
        }
    }

    fn get_call_timeout(&self) -> Duration {
        CALL_TIMEOUT + self.context.source.get_registry().get_round_trip()
    }

    /// A failed probe counts as a response at its timeout.
    fn start_probe(&self, batcher: NodeId, now: Instant) {
        let Context { network, runtime, .. } = &*self.context;
        let timeout = self.get_call_timeout();
        let (call, runtime) = (network.call(batcher, &SubmitTransactions(Vec::new()), timeout), runtime.clone());
        self.probes.push(call.map(move |result| (batcher, result.map_or(timeout, |_| runtime.now() - now))).boxed());
    }
}

impl Route {
    /// Sends every unexecuted transaction to the new batcher, so that each sender's nonces reach it in order.
    fn change_batcher(&mut self, chain: &Arc<ChainPool>, generation: usize, now: Instant) {
        let is_repeated = self.generation > 0 && now < self.changed_at + TIMER_INTERVAL;
        *self = Self {
            generation,
            changed_at: now,
            failure_count: self.failure_count.saturating_add(1),
            ..Self::default()
        };
        if is_repeated {
            // With every batcher down, each is tried once per timer check.
            self.refused.insert(
                now,
                ChainSubmission { chain: chain.clone(), generation, taken_at: now, transactions: Vec::new() },
            );
        }
        metrics::counter!("interlane_rollup_batcher_changes_total").increment(1);
        if let Some(state) = chain.source.get_tip_state() {
            let senders = chain.lock_pool().list_unexecuted_senders();
            let accounts = chain.context.runtime.block_in_place(|| state.get_accounts(senders.iter().copied()));
            chain.update_pool(|pool| pool.resubmit_all(senders.into_iter().zip(accounts), now));
        }
    }
}

/// Returns whether a submitted transaction has timed out. Only a node that is up to date can tell.
fn fire_timers(chain: &ChainPool, now: Instant) -> bool {
    let observed_until = chain.source.get_unexecuted_arrival().unwrap_or(now);
    let Ok((finalized, state)) = chain.get_ready_states() else { return false };
    let timers = chain.lock_pool().take_due_timers(observed_until);
    if timers.is_empty() {
        return false;
    }
    let read_accounts = |state: ChainState| state.get_accounts(timers.iter().map(|timer| timer.sender));
    let [accounts, finalized_accounts] = chain.context.runtime.block_in_place(|| [state, finalized].map(read_accounts));
    let price = chain.get_price();
    let frozen_chains = chain.context.source.get_registry().rules.freezes.iter().map(|freeze| freeze.chain).collect();
    let sender_count = chain.update_pool(|pool| {
        pool.set_frozen_chains(frozen_chains);
        pool.set_price(price);
        izip!(timers, accounts, finalized_accounts)
            .filter(|&(timer, account, finalized)| pool.fire_timer(timer, account, finalized.nonce, now))
            .count()
    });
    metrics::counter!("interlane_rollup_resubmitted_senders_total").increment(sender_count as u64);
    sender_count > 0
}
