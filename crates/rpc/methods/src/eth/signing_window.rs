//! Holds a wallet's request for its nonce while too many payments are unfinished. The wallet has signed nothing yet.
//!
//! After a stall, each unfinished payment polls and is sent again, and the node then needs several times its usual CPU
//! time. That lasts as long as the load does. See `journal/decisions/signing-window.md`.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashSet;
use interlane_primitives::Hash;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::caller::Caller;
use crate::chain::Chain;

/// Fewer unfinished payments hold no wallet.
const MIN_WINDOW: usize = 512;
/// A payment usually takes this and the finality wait. The window holds the arrivals of twice that time.
const ORDERING_DURATION: Duration = Duration::from_millis(150);
/// Arrivals are counted in intervals of this length, and their peak falls by an eighth in each.
const RATE_INTERVAL: Duration = Duration::from_millis(250);
/// A wallet that has not sent after this time only wanted to know its nonce.
const SIGNING_TIMEOUT: Duration = Duration::from_millis(250);
/// A wallet then gets its nonce anyway. viem, which asks `eth_fillTransaction` for it, gives up after 10 s.
pub(super) const MAX_FILL_HOLD: Duration = Duration::from_secs(8);
/// The project's clients read the pending nonce to force or cancel a payment during a stall, and give up after 5 s.
pub(super) const MAX_NONCE_HOLD: Duration = Duration::from_secs(2);

#[derive(Default)]
struct State {
    /// When each wallet that has not sent yet got its nonce, oldest first.
    signing: VecDeque<Instant>,
    /// The unfinalized transactions of the wallets that have.
    sent: HashSet<Hash>,
    /// The admissions of `sent` and of some finalized transactions, oldest first.
    admissions: VecDeque<(Instant, Hash)>,
    held: VecDeque<oneshot::Sender<()>>,
    interval_start: Option<Instant>,
    arrival_count: usize,
    peak_arrival_count: usize,
}

/// The unfinished payments of one chain's wallets on this node.
pub struct SigningWindow {
    /// How long a payment usually takes.
    usual_duration: Duration,
    is_released: ReleaseCheck,
    state: Mutex<State>,
}

/// Returns whether a transaction is in the pool and not behind a nonce gap. Any other one does not show a backlog.
type ReleaseCheck = Box<dyn Fn(&Hash) -> bool + Send + Sync>;

impl SigningWindow {
    pub fn new(finality_wait: Duration, is_released: ReleaseCheck) -> Self {
        Self { usual_duration: ORDERING_DURATION + finality_wait, is_released, state: Mutex::default() }
    }

    /// Releases the held wallets that fit, and returns whether a further one does.
    fn release_wallets(&self, state: &mut State, now: Instant) -> bool {
        while state.signing.pop_front_if(|time| now > *time + SIGNING_TIMEOUT).is_some() {}
        while let Some(&(time, hash)) = state.admissions.front()
            && (!state.sent.contains(&hash) || (now > time + self.usual_duration && !(self.is_released)(&hash)))
        {
            state.sent.remove(&hash);
            state.admissions.pop_front();
        }
        let arrival_count = state.peak_arrival_count.max(state.arrival_count) as f64;
        let window =
            MIN_WINDOW.max((arrival_count * (2 * self.usual_duration).div_duration_f64(RATE_INTERVAL)) as usize);
        while state.signing.len() + state.sent.len() < window {
            let Some(wallet) = state.held.pop_front() else { return true };
            state.signing.extend(wallet.send(()).ok().map(|()| now));
        }
        false
    }

    /// Adds a wallet, and returns the signal of its release if it must wait.
    fn add_wallet(&self, now: Instant) -> Option<oneshot::Receiver<()>> {
        let state = &mut *self.state.lock();
        let elapsed_count = (now - *state.interval_start.get_or_insert(now)).div_duration_f64(RATE_INTERVAL);
        if elapsed_count >= 1.0 {
            let decayed = (state.peak_arrival_count as f64 * 0.875_f64.powf(elapsed_count)) as usize;
            state.peak_arrival_count = decayed.max((state.arrival_count as f64 / elapsed_count) as usize);
            (state.interval_start, state.arrival_count) = (Some(now), 0);
        }
        state.arrival_count += 1;
        if self.release_wallets(state, now) {
            state.signing.push_back(now);
            return None;
        }
        let (sender, receiver) = oneshot::channel();
        state.held.push_back(sender);
        Some(receiver)
    }

    /// Records the admission of `hash`, which is taken for the payment of the wallet that has had its nonce the longest.
    pub(super) fn record_send(&self, hash: Hash, now: Instant) {
        let state = &mut *self.state.lock();
        if state.signing.pop_front().is_some() {
            state.sent.insert(hash);
            state.admissions.push_back((now, hash));
        }
    }

    pub fn apply_finalized<'a>(&self, hashes: impl Iterator<Item = &'a Hash>, now: Instant) {
        let state = &mut *self.state.lock();
        if !state.sent.is_empty() {
            for hash in hashes {
                state.sent.remove(hash);
            }
        }
        self.release_wallets(state, now);
    }

    pub fn remove_expired(&self, now: Instant) {
        let state = &mut *self.state.lock();
        state.admissions.retain(|(_, hash)| state.sent.contains(hash));
        state.held.retain(|wallet| !wallet.is_closed());
        self.release_wallets(state, now);
    }
}

impl Chain {
    /// Waits until the caller may start a payment, or for `max_hold`.
    pub(super) async fn wait_for_signing_window(&self, max_hold: Duration) {
        if let Some(release) = self.signing_window().add_wallet(Instant::now())
            && let Ok(_permit) = self.reserve_waiting_call()
        {
            let caller = Caller::get_current();
            caller.release_call_permit();
            timeout_at(caller.received_at + max_hold, release).await.ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::U256;

    use super::*;

    const FINALITY_WAIT: Duration = Duration::from_millis(200);

    /// Starts 10 payments in each millisecond for 12 s. Each is finalized after 300 ms, unless that is in `stall_ms`.
    /// Returns the most unfinished ones, and the last millisecond in which a wallet was held.
    fn run_wallets(sends: bool, is_released: bool, stall_ms: std::ops::Range<u64>) -> (usize, Option<u64>) {
        let (window, start) = (SigningWindow::new(FINALITY_WAIT, Box::new(move |_| is_released)), Instant::now());
        let (mut held, mut sent) = (VecDeque::<oneshot::Receiver<()>>::new(), VecDeque::<(u64, Hash)>::new());
        let (mut max_count, mut last_hold_ms, mut hashes) = (0, None, (0_u64..).map(|index| U256::from(index).into()));
        for time_ms in 0..12_000 {
            let now = start + Duration::from_millis(time_ms);
            let is_due = |&mut (sent_ms, _): &mut (u64, Hash)| sent_ms + 300 <= time_ms && !stall_ms.contains(&time_ms);
            let finalized = Vec::from_iter(std::iter::from_fn(|| Some(sent.pop_front_if(is_due)?.1)));
            window.apply_finalized(finalized.iter(), now);
            let mut started_count = std::iter::from_fn(|| held.pop_front_if(|next| next.try_recv().is_ok())).count();
            for _ in 0..10 {
                window.add_wallet(now).map_or_else(|| started_count += 1, |release| held.push_back(release));
            }
            for hash in hashes.by_ref().take(if sends { started_count } else { 0 }) {
                window.record_send(hash, now);
                sent.push_back((time_ms, hash));
            }
            max_count = max_count.max(sent.len());
            last_hold_ms = if held.is_empty() { last_hold_ms } else { Some(time_ms) };
        }
        (max_count, last_hold_ms)
    }

    #[test]
    fn a_sudden_and_steady_load_holds_no_wallet_whether_or_not_it_sends() {
        assert_eq!([true, false].map(|sends| run_wallets(sends, true, 0..0).1), [None; 2]);
    }

    #[test]
    fn gapped_or_dropped_transactions_hold_no_wallet() {
        assert_eq!(run_wallets(true, false, 0..12_000).1, None);
    }

    #[test]
    fn a_stall_holds_wallets_beyond_twice_the_usual_number_and_all_catch_up_afterwards() {
        let (max_count, last_hold_ms) = run_wallets(true, true, 2_000..5_000);
        assert!((6_000..=7_100).contains(&max_count), "{max_count}");
        assert!((5_000..8_000).contains(&last_hold_ms.unwrap()), "{last_hold_ms:?}");
    }
}
