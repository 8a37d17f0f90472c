//! Holds a wallet's request for its nonce while payments are late. The wallet has signed nothing yet.
//!
//! A signed payment that is late polls and is sent again, and then costs several times the usual CPU time. So the
//! unfinished payments are limited to twice the product of their highest recent rate and their lowest recent latency, as
//! in BBR's congestion control. See `journal/decisions/signing-window.md`.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use interlane_primitives::{Address, Hash};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::caller::Caller;
use crate::chain::Chain;

/// A node with fewer unfinished payments, over all its chains, holds no wallet.
const MIN_NODE_PAYMENT_COUNT: usize = 512;
/// The chains of a node share its CPU, so a small one must not keep its payments unfinished for longer than a large one.
const MIN_WINDOW: f64 = 32.0;
/// The window lapses if it has fewer sent payments than this fraction of it, so that unused nonces cannot prolong it.
const MIN_SENT_RATIO: f64 = 0.125;
/// A payment usually takes at least this and the finality wait.
const ORDERING_DURATION: Duration = Duration::from_millis(150);
/// A payment is late after this multiple of the usual latency.
const WINDOW_GAIN: u32 = 2;
/// Each such interval with finalized payments gives a sample.
const UPDATE_INTERVAL: Duration = Duration::from_millis(200);
const MAX_SAMPLE_COUNT: usize = 40;
/// A rate is the mean of this many samples, because a stall ends with a burst.
const RATE_SAMPLE_COUNT: usize = 5;
/// While wallets are held, the window has no gain at these indexes of each cycle of samples. Otherwise the usual latency
/// would come to include the window's own queue.
const PROBE_INDEXES: Range<usize> = MAX_SAMPLE_COUNT - 9..MAX_SAMPLE_COUNT - 4;
/// The window applies for this long after payments were last late, or filled it.
const LIMIT_DURATION: Duration = Duration::from_secs(1);
/// A wallet that has not sent after this time only wanted to know its nonce. On a saturated node, a send can wait in
/// its socket for over a second.
const SIGNING_TIMEOUT: Duration = Duration::from_secs(4);
/// A wallet then gets its nonce anyway. viem, which asks `eth_fillTransaction` for it, gives up after 10 s.
pub(super) const MAX_FILL_HOLD: Duration = Duration::from_secs(8);
/// The project's clients read the pending nonce to force or cancel a payment during a stall, and give up after 5 s.
pub(super) const MAX_NONCE_HOLD: Duration = Duration::from_secs(2);

/// Returns whether a transaction is in the pool and not behind a nonce gap. Any other one does not show a backlog.
type ReleaseCheck = Box<dyn Fn(&Hash) -> bool + Send + Sync>;

/// The payments that have a nonce and are not finalized. Each has the time at which it got its nonce.
#[derive(Default)]
struct Payments {
    /// By sender, oldest first.
    signing: HashMap<Address, VecDeque<Instant>>,
    signing_count: usize,
    sent: HashMap<Hash, Instant>,
}

impl Payments {
    fn count_payments(&self) -> f64 {
        (self.signing_count + self.sent.len()) as f64
    }

    fn start_payment(&mut self, sender: Address, now: Instant) {
        self.signing.entry(sender).or_default().push_back(now);
        self.signing_count += 1;
    }

    /// Removes the oldest unsent payment of `sender`, and returns its time.
    fn take_unsent(&mut self, sender: Address) -> Option<Instant> {
        let Entry::Occupied(mut times) = self.signing.entry(sender) else { return None };
        let time = times.get_mut().pop_front().expect("`signing` has no empty entry");
        self.signing_count -= 1;
        if times.get().is_empty() {
            times.remove();
        }
        Some(time)
    }

    fn record_send(&mut self, sender: Address, hash: Hash) {
        if !self.sent.contains_key(&hash)
            && let Some(time) = self.take_unsent(sender)
        {
            self.sent.insert(hash, time);
        }
    }

    /// Drops the wallets that have not sent, and the late payments that are not released. Returns whether any other is late.
    fn remove_stale(&mut self, target: Duration, is_released: &ReleaseCheck, now: Instant) -> bool {
        self.signing.retain(|_, times| {
            while times.pop_front_if(|time| now > *time + SIGNING_TIMEOUT).is_some() {
                self.signing_count -= 1;
            }
            !times.is_empty()
        });
        let mut has_late = false;
        self.sent.retain(|hash, time| {
            let is_late = now > *time + target;
            let is_kept = !is_late || is_released(hash);
            has_late |= is_late && is_kept;
            is_kept
        });
        // A scan takes time for the capacity.
        self.signing.shrink_to(4 * self.signing.len().max(MIN_NODE_PAYMENT_COUNT));
        self.sent.shrink_to(4 * self.sent.len().max(MIN_NODE_PAYMENT_COUNT));
        has_late
    }
}

/// The payments that were finalized in one interval.
#[derive(Clone, Copy)]
struct Sample {
    per_second: f64,
    mean_latency: Duration,
}

#[derive(Default)]
struct State {
    payments: Payments,
    held: VecDeque<(Address, oneshot::Sender<()>)>,
    window: f64,
    /// The number of payments at `updated_at`.
    reported_count: usize,
    /// The window applies before this time.
    limited_until: Option<Instant>,
    updated_at: Option<Instant>,
    /// The sum and the number of the latencies since `updated_at`.
    latencies: (Duration, u32),
    /// Oldest first.
    samples: Vec<Sample>,
    /// The number of samples since no wallet was held.
    held_sample_count: usize,
    /// About the number of wallets that have reached [`SIGNING_TIMEOUT`] within that time. The window has room for as many.
    expired_count: f64,
}

impl State {
    fn is_limited(&self, now: Instant) -> bool {
        self.limited_until.is_some_and(|time| now < time)
    }

    /// Releases the held wallets that fit, and returns whether a further one does.
    fn release_wallets(&mut self, now: Instant) -> bool {
        while !self.is_limited(now) || self.payments.count_payments() < self.window {
            let Some((sender, release)) = self.held.pop_front() else { return true };
            if release.send(()).is_ok() {
                self.payments.start_payment(sender, now);
            }
        }
        false
    }
}

/// The unfinished payments of one chain's wallets on this node.
pub struct SigningWindow {
    min_usual_latency: Duration,
    is_released: ReleaseCheck,
    /// The sum of `reported_count` over the node's chains.
    node_payment_count: Arc<AtomicUsize>,
    state: Mutex<State>,
}

impl SigningWindow {
    pub fn new(finality_wait: Duration, is_released: ReleaseCheck, node_payment_count: Arc<AtomicUsize>) -> Self {
        Self {
            min_usual_latency: ORDERING_DURATION + finality_wait,
            is_released,
            node_payment_count,
            state: Mutex::default(),
        }
    }

    /// Adapts the window to the latencies of the last interval, if that has ended.
    fn update_window(&self, state: &mut State, now: Instant) {
        if state.updated_at.is_some_and(|time| now < time + UPDATE_INTERVAL) {
            return;
        }
        let elapsed = state.updated_at.replace(now).map_or(UPDATE_INTERVAL, |time| now - time);
        let (latency_sum, count) = std::mem::take(&mut state.latencies);
        while state.held.pop_front_if(|(_, release)| release.is_closed()).is_some() {}
        let (latency, has_held) = (latency_sum.checked_div(count), !state.held.is_empty());
        let per_second = f64::from(count) / elapsed.as_secs_f64();
        state.samples.extend(latency.map(|mean_latency| Sample { per_second, mean_latency }));
        state.samples.drain(..state.samples.len().saturating_sub(MAX_SAMPLE_COUNT));
        state.held_sample_count = if has_held { state.held_sample_count + usize::from(count > 0) } else { 0 };

        let lowest_latency = state.samples.iter().map(|sample| sample.mean_latency).min();
        let usual_latency = self.min_usual_latency.max(lowest_latency.unwrap_or_default());
        let target = usual_latency * WINDOW_GAIN;
        let signing_count = state.payments.signing_count;
        // The next update would find them late.
        let has_late = state.payments.remove_stale(target - UPDATE_INTERVAL, &self.is_released, now);
        let decay = (1.0 - elapsed.div_duration_f64(SIGNING_TIMEOUT)).max(0.0);
        state.expired_count = state.expired_count * decay + (signing_count - state.payments.signing_count) as f64;

        let run_length = state.samples.len().clamp(1, RATE_SAMPLE_COUNT);
        let sum_rates = |run: &[Sample]| run.iter().map(|sample| sample.per_second).sum::<f64>();
        let highest_rate = state.samples.windows(run_length).map(sum_rates).fold(0.0, f64::max) / run_length as f64;
        let is_probing = PROBE_INDEXES.contains(&(state.held_sample_count % PROBE_INDEXES.end));
        let duration = if is_probing { usual_latency } else { target };
        let payment_count = state.payments.count_payments() as usize;
        let previous_count = std::mem::replace(&mut state.reported_count, payment_count);
        // The addition wraps, so it also subtracts.
        let node_count =
            self.node_payment_count.fetch_add(payment_count.wrapping_sub(previous_count), Ordering::Relaxed);
        let min_window = MIN_WINDOW.max(MIN_NODE_PAYMENT_COUNT.saturating_sub(node_count - previous_count) as f64);
        state.window = min_window.max(highest_rate * duration.as_secs_f64()) + state.expired_count;
        let is_full = has_held && state.payments.sent.len() as f64 >= state.window * MIN_SENT_RATIO;
        if has_late || is_full || latency.is_some_and(|latency| latency > target) {
            state.limited_until = Some(now + LIMIT_DURATION);
        }
    }

    /// Adds a payment of `sender`, and returns the signal of its release if it must wait.
    fn add_wallet(&self, sender: Address, now: Instant) -> Option<oneshot::Receiver<()>> {
        let state = &mut *self.state.lock();
        self.update_window(state, now);
        if state.release_wallets(now) {
            state.payments.start_payment(sender, now);
            return None;
        }
        let (release, receiver) = oneshot::channel();
        state.held.push_back((sender, release));
        Some(receiver)
    }

    /// Records the admission of `hash`, which is taken for the oldest unsent payment of `sender`.
    pub(super) fn record_send(&self, sender: Address, hash: Hash) {
        self.state.lock().payments.record_send(sender, hash);
    }

    /// Ends an unsent payment of `sender`, which has got an error instead of a nonce.
    pub(super) fn cancel_payment(&self, sender: Address) {
        self.state.lock().payments.take_unsent(sender);
    }

    pub fn apply_finalized<'a>(&self, hashes: impl Iterator<Item = &'a Hash>, now: Instant) {
        let state = &mut *self.state.lock();
        if !state.payments.sent.is_empty() {
            for time in hashes.filter_map(|hash| state.payments.sent.remove(hash)) {
                state.latencies = (state.latencies.0 + (now - time), state.latencies.1 + 1);
            }
        }
        self.update_window(state, now);
        state.release_wallets(now);
    }

    pub fn remove_expired(&self, now: Instant) {
        self.state.lock().held.retain(|(_, release)| !release.is_closed());
        self.apply_finalized([].iter(), now);
    }

    /// Returns whether payments have recently been late, or have filled the window.
    pub fn is_limited(&self, now: Instant) -> bool {
        let state = &mut *self.state.lock();
        self.update_window(state, now);
        state.is_limited(now)
    }

    /// Returns the number of held wallets, and of unfinished payments.
    pub fn count_wallets(&self) -> (usize, usize) {
        let state = self.state.lock();
        (state.held.len(), state.payments.count_payments() as usize)
    }
}

impl Drop for SigningWindow {
    fn drop(&mut self) {
        self.node_payment_count.fetch_sub(self.state.get_mut().reported_count, Ordering::Relaxed);
    }
}

impl Chain {
    /// Waits until `sender` may start a payment, or for `max_hold`.
    pub(super) async fn wait_for_signing_window(&self, sender: Address, max_hold: Duration) {
        let caller = Caller::get_current();
        caller.memory.set_open_payment(true);
        if let Some(release) = self.signing_window().add_wallet(sender, Instant::now())
            && let Ok(_permit) = self.reserve_waiting_call()
        {
            caller.release_call_permit();
            if timeout_at(caller.received_at + max_hold, release).await.is_err() {
                self.signing_window().state.lock().payments.start_payment(sender, Instant::now());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::U256;

    use super::*;

    const FINALITY_WAIT: Duration = Duration::from_millis(200);

    /// Wallets that start 10 payments in each millisecond, and the chain that finalizes those in order.
    #[derive(Clone)]
    struct Scenario {
        duration_ms: u64,
        sends: bool,
        is_released: bool,
        stall_ms: Range<u64>,
        /// The least latency before `stall_ms`, and from then on.
        latencies_ms: [u64; 2],
        payments_per_ms: usize,
    }

    const HEALTHY: Scenario = Scenario {
        duration_ms: 16_000,
        sends: true,
        is_released: true,
        stall_ms: 0..0,
        latencies_ms: [300; 2],
        payments_per_ms: usize::MAX,
    };

    #[derive(Debug, Default)]
    struct Outcome {
        /// The unfinished payments at the end of the stall.
        stalled_count: usize,
        /// The most unfinished payments at any time.
        max_count: usize,
        last_hold_ms: Option<u64>,
        finalized_count: usize,
        last_latency_ms: u64,
    }

    fn run_wallets(scenario: Scenario) -> Outcome {
        let Scenario { is_released, stall_ms, .. } = scenario;
        let (window, start) =
            (SigningWindow::new(FINALITY_WAIT, Box::new(move |_| is_released), Arc::default()), Instant::now());
        let (mut held, mut sent) = (VecDeque::<oneshot::Receiver<()>>::new(), VecDeque::<(u64, Hash)>::new());
        let (mut outcome, mut hashes) = (Outcome::default(), (0_u64..).map(|index| U256::from(index).into()));
        for time_ms in 0..scenario.duration_ms {
            let now = start + Duration::from_millis(time_ms);
            let latency_ms = scenario.latencies_ms[usize::from(time_ms >= stall_ms.start)];
            let is_due = |&mut (sent_ms, _): &mut _| sent_ms + latency_ms <= time_ms && !stall_ms.contains(&time_ms);
            let finalized = std::iter::from_fn(|| sent.pop_front_if(is_due)).take(scenario.payments_per_ms);
            let finalized = Vec::from_iter(finalized);
            window.apply_finalized(finalized.iter().map(|(_, hash)| hash), now);
            outcome.finalized_count += finalized.len();
            outcome.last_latency_ms =
                finalized.last().map_or(outcome.last_latency_ms, |(sent_ms, _)| time_ms - sent_ms);
            let mut started_count = std::iter::from_fn(|| held.pop_front_if(|next| next.try_recv().is_ok())).count();
            for _ in 0..10 {
                window.add_wallet(Address::ZERO, now).map_or_else(|| started_count += 1, |next| held.push_back(next));
            }
            for hash in hashes.by_ref().take(if scenario.sends { started_count } else { 0 }) {
                window.record_send(Address::ZERO, hash);
                sent.push_back((time_ms, hash));
            }
            outcome.stalled_count = if stall_ms.contains(&time_ms) { sent.len() } else { outcome.stalled_count };
            outcome.max_count = outcome.max_count.max(sent.len());
            outcome.last_hold_ms = if held.is_empty() { outcome.last_hold_ms } else { Some(time_ms) };
        }
        outcome
    }

    #[test]
    fn a_sudden_and_steady_load_holds_no_wallet_whether_or_not_it_sends() {
        assert_eq!([true, false].map(|sends| run_wallets(Scenario { sends, ..HEALTHY }).last_hold_ms), [None; 2]);
    }

    #[test]
    fn gapped_or_dropped_transactions_hold_no_wallet() {
        assert_eq!(run_wallets(Scenario { is_released: false, stall_ms: 0..16_000, ..HEALTHY }).last_hold_ms, None);
    }

    #[test]
    fn a_stall_holds_wallets_beyond_twice_the_usual_number_and_all_catch_up_afterwards() {
        let outcome = run_wallets(Scenario { stall_ms: 2_000..5_000, ..HEALTHY });
        assert!((6_000..=7_100).contains(&outcome.stalled_count), "{outcome:?}");
        assert!((5_000..8_000).contains(&outcome.last_hold_ms.unwrap()), "{outcome:?}");
    }

    #[test]
    fn after_a_stall_the_unfinished_payments_grow_only_with_the_rate_that_the_chain_finalizes() {
        // The last chain finalizes the stall's 7,000 payments in each 300 ms.
        for (payments_per_ms, max_count) in [(10, 7_100), (15, 10_650), (usize::MAX, 16_500)] {
            let outcome = run_wallets(Scenario { stall_ms: 2_000..5_000, payments_per_ms, ..HEALTHY });
            assert!((6_000..=max_count).contains(&outcome.max_count), "{payments_per_ms} a millisecond: {outcome:?}");
        }
    }

    #[test]
    fn a_small_chain_holds_wallets_only_beside_many_payments_of_the_others() {
        for (other_count, expected) in [(0, 512), (400, 112), (10_000, 32)] {
            let window = SigningWindow::new(FINALITY_WAIT, Box::new(|_| true), Arc::new(other_count.into()));
            let start = Instant::now();
            window.add_wallet(Address::ZERO, start);
            window.record_send(Address::ZERO, Hash::ZERO);
            let is_free = |_: &_| window.add_wallet(Address::ZERO, start + Duration::from_secs(1)).is_none();
            assert_eq!((1..1_000).take_while(is_free).last(), Some(expected - 1));
            window.cancel_payment(Address::ZERO);
            assert_eq!((1..1_000).take_while(is_free).count(), 1);
        }
    }

    #[test]
    fn a_removed_chain_leaves_no_payments_in_the_node_count() {
        let (node_count, start) = (Arc::new(AtomicUsize::new(7)), Instant::now());
        let window = SigningWindow::new(FINALITY_WAIT, Box::new(|_| true), node_count.clone());
        window.add_wallet(Address::ZERO, start);
        window.remove_expired(start + UPDATE_INTERVAL);
        assert_eq!(node_count.load(Ordering::Relaxed), 8);
        drop(window);
        assert_eq!(node_count.load(Ordering::Relaxed), 7);
    }

    #[test]
    fn unused_nonces_do_not_prolong_a_hold() {
        let (window, start) = (SigningWindow::new(FINALITY_WAIT, Box::new(|_| true), Arc::default()), Instant::now());
        window.add_wallet(Address::ZERO, start);
        window.record_send(Address::ZERO, Hash::ZERO);
        let late_time = start + Duration::from_secs(1);
        let mut held = Vec::from_iter((0..5_000).filter_map(|_| window.add_wallet(Address::ZERO, late_time)));
        window.apply_finalized([Hash::ZERO].iter(), late_time);
        (1..=8).for_each(|index| window.remove_expired(late_time + UPDATE_INTERVAL * index));
        assert!(held.len() > 4_000 && held.iter_mut().all(|release| release.try_recv().is_ok()));
    }

    #[test]
    fn a_lasting_overload_keeps_the_chain_busy_and_its_signed_payments_prompt() {
        let outcome = run_wallets(Scenario { duration_ms: 60_000, payments_per_ms: 5, ..HEALTHY });
        assert!(outcome.finalized_count > 5 * 60_000 * 95 / 100 && outcome.last_latency_ms <= 750, "{outcome:?}");
    }

    #[test]
    fn a_distant_network_holds_wallets_only_until_its_latency_is_known() {
        for (stall_ms, max_hold_ms) in [(0..0, 4_000), (2_000..2_000, 15_000)] {
            let outcome =
                run_wallets(Scenario { duration_ms: 30_000, stall_ms, latencies_ms: [300, 1_000], ..HEALTHY });
            assert!(outcome.last_hold_ms < Some(max_hold_ms), "{outcome:?}");
        }
    }
}
