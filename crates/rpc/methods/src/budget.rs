//! What one client may spend per second: queries, weighed by the size of their answers, and time on query threads.
//!
//! A cost is known only after the work, so a client can overdraw a bucket. See `journal/decisions/rpc-isolation.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Config;

/// Each bucket holds its rate for this long.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// A client that stops has a full bucket again after at most this long.
const MAX_REFILL_DURATION: Duration = Duration::from_secs(10);
/// Sending this much of an answer costs about as much as a cheap query.
const RESPONSE_BYTES_PER_QUERY: usize = 32 << 10;
const QUERIES_PER_IMMEDIATE_REFUSAL: u32 = 10;
/// A client whose jobs take more than this fraction of a thread is heavy.
const THREAD_SHARE_DIVISOR: u32 = 20;

/// What the server does with one query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    Respond,
    Refuse,
    /// A refusal costs about as much as a cheap answer, so immediate retries would otherwise be a busy loop.
    RefuseAfterDelay,
}

/// A token bucket whose costs are the time that they take to refill.
pub(crate) struct TokenBucket {
    full_at: Mutex<Instant>,
}

impl TokenBucket {
    pub fn new(now: Instant) -> Self {
        Self { full_at: now.into() }
    }

    pub fn try_consume(&self, cost: Duration, now: Instant) -> bool {
        let mut full_at = self.full_at.lock();
        let next_full_at = now.max(*full_at) + cost;
        let is_available = next_full_at <= now + BURST_DURATION;
        if is_available {
            *full_at = next_full_at;
        }
        is_available
    }

    /// Consumes `cost` even if the bucket lacks it.
    fn force_consume(&self, cost: Duration, now: Instant) {
        let mut full_at = self.full_at.lock();
        *full_at = (now.max(*full_at) + cost).min(now + MAX_REFILL_DURATION);
    }
}

pub struct ClientBudget {
    query_cost: Duration,
    queries: TokenBucket,
    refusals: TokenBucket,
    thread_time: TokenBucket,
}

impl ClientBudget {
    pub fn new(config: &Config, now: Instant) -> Self {
        let [queries, refusals, thread_time] = [now; 3].map(TokenBucket::new);
        Self {
            query_cost: Duration::from_secs(1) / config.max_queries_per_second.get(),
            queries,
            refusals,
            thread_time,
        }
    }

    /// Counts one query. Transactions have the pool's limits instead.
    pub fn check_query(&self, now: Instant) -> Decision {
        if self.queries.try_consume(self.query_cost, now) {
            Decision::Respond
        } else if self.refusals.try_consume(BURST_DURATION.min(self.query_cost * QUERIES_PER_IMMEDIATE_REFUSAL), now) {
            Decision::Refuse
        } else {
            Decision::RefuseAfterDelay
        }
    }

    pub fn record_response(&self, byte_count: usize, now: Instant) {
        if byte_count >= RESPONSE_BYTES_PER_QUERY {
            self.queries.force_consume(self.query_cost * (byte_count / RESPONSE_BYTES_PER_QUERY) as u32, now);
        }
    }

    pub fn record_job(&self, start: Instant, end: Instant) {
        self.thread_time.force_consume((end - start) * THREAD_SHARE_DIVISOR, end);
    }

    /// Returns whether the client's recent jobs have exceeded its share of a thread.
    pub fn is_heavy(&self, now: Instant) -> bool {
        !self.thread_time.try_consume(Duration::ZERO, now)
    }

    /// Returns whether the budget equals a new one.
    pub fn is_full(&self, now: Instant) -> bool {
        [&self.queries, &self.refusals, &self.thread_time].iter().all(|bucket| *bucket.full_at.lock() <= now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_budget() -> (ClientBudget, Instant) {
        let now = Instant::now();
        (ClientBudget::new(&Config { max_queries_per_second: 20.try_into().unwrap(), ..Config::default() }, now), now)
    }

    /// Sends 30 queries, and returns the numbers of answers, immediate refusals and delayed refusals.
    fn count_decisions(budget: &ClientBudget, now: Instant) -> [usize; 3] {
        let mut counts = [0; 3];
        (0..30).for_each(|_| counts[budget.check_query(now) as usize] += 1);
        counts
    }

    #[test]
    fn refuses_excess_queries_until_the_quota_refills() {
        let (budget, start) = create_budget();
        assert_eq!(count_decisions(&budget, start), [20, 2, 8]);
        let later = start + Duration::from_millis(500);
        assert!(!budget.is_full(later));
        assert_eq!(count_decisions(&budget, later), [10, 1, 19]);
        assert!(budget.is_full(later + Duration::from_secs(5)));
    }

    #[test]
    fn a_large_answer_counts_as_several_queries() {
        let (budget, start) = create_budget();
        budget.record_response(35 * RESPONSE_BYTES_PER_QUERY, start);
        assert_eq!([start, start + BURST_DURATION].map(|now| count_decisions(&budget, now)[0]), [0, 5]);
    }

    #[test]
    fn a_client_is_heavy_until_its_thread_time_has_refilled() {
        let (budget, start) = create_budget();
        let end = start + Duration::from_millis(50);
        budget.record_job(start, end);
        assert!(!budget.is_heavy(end));
        budget.record_job(start, end);
        assert_eq!([end, end + BURST_DURATION].map(|now| budget.is_heavy(now)), [true, false]);
        (0..1000).for_each(|_| budget.record_job(start, end));
        assert!(budget.is_full(end + MAX_REFILL_DURATION));
    }
}
