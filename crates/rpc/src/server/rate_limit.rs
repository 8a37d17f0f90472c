//! The rate of queries that one client address may send. Transactions have the pool's limits instead.
//!
//! A refusal costs the node's executor about as much as a cheap answer, and a client that retries at once would turn
//! immediate refusals into a busy loop. So refusals have a rate too, beyond which they are delayed.

use std::net::IpAddr;
use std::num::NonZeroU32;

use governor::clock::{Clock, MonotonicClock};
use governor::middleware::NoOpMiddleware;
use governor::state::keyed::HashMapStateStore;
use governor::{Quota, RateLimiter};

/// What the server does with one query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Answer,
    Refuse,
    RefuseAfterDelay,
}

type AddressLimiter<C> = RateLimiter<IpAddr, HashMapStateStore<IpAddr>, C, NoOpMiddleware<<C as Clock>::Instant>>;

pub(super) struct QueryLimiter<C: Clock = MonotonicClock> {
    answers: AddressLimiter<C>,
    refusals: AddressLimiter<C>,
}

impl<C: Clock + Clone> QueryLimiter<C> {
    /// Allows `queries_per_second` answers and a tenth as many immediate refusals, each in bursts of one second's worth.
    pub fn new(queries_per_second: NonZeroU32, clock: C) -> Self {
        let refusals_per_second = NonZeroU32::new(queries_per_second.get() / 10).unwrap_or(NonZeroU32::MIN);
        let create_limiter = |rate| RateLimiter::hashmap_with_clock(Quota::per_second(rate), clock.clone());
        Self { answers: create_limiter(queries_per_second), refusals: create_limiter(refusals_per_second) }
    }

    /// Counts one query from `address`.
    pub fn check_query(&self, address: IpAddr) -> Decision {
        let client = interlane_runtime::get_host_prefix(address);
        if self.answers.check_key(&client).is_ok() {
            Decision::Answer
        } else if self.refusals.check_key(&client).is_ok() {
            Decision::Refuse
        } else {
            Decision::RefuseAfterDelay
        }
    }

    /// Removes the clients whose quota is full again.
    pub fn remove_idle_clients(&self) {
        self.answers.retain_recent();
        self.refusals.retain_recent();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use governor::clock::FakeRelativeClock;

    use super::*;

    /// Sends 30 queries, and returns the numbers of answers, immediate refusals and delayed refusals.
    fn count_decisions(limiter: &QueryLimiter<FakeRelativeClock>, address: &str) -> [usize; 3] {
        let mut counts = [0; 3];
        (0..30).for_each(|_| counts[limiter.check_query(address.parse().unwrap()) as usize] += 1);
        counts
    }

    #[test]
    fn refuses_excess_queries_until_the_quota_refills() {
        let clock = FakeRelativeClock::default();
        let limiter = QueryLimiter::new(NonZeroU32::new(20).unwrap(), clock.clone());
        assert_eq!(count_decisions(&limiter, "192.0.2.1"), [20, 2, 8]);
        clock.advance(Duration::from_millis(500));
        limiter.remove_idle_clients();
        assert_eq!(count_decisions(&limiter, "192.0.2.1"), [10, 1, 19]);
        clock.advance(Duration::from_secs(5));
        limiter.remove_idle_clients();
        assert!(limiter.answers.is_empty() && limiter.refusals.is_empty());
    }

    #[test]
    fn each_ipv4_address_and_ipv6_prefix_has_its_own_quota() {
        let limiter = QueryLimiter::new(NonZeroU32::new(20).unwrap(), FakeRelativeClock::default());
        for address in ["192.0.2.1", "192.0.2.2", "2001:db8::1", "2001:db8:0:1::1"] {
            assert_eq!(count_decisions(&limiter, address), [20, 2, 8], "{address}");
        }
        for address in ["::ffff:192.0.2.1", "2001:db8::2"] {
            assert_eq!(count_decisions(&limiter, address), [0, 0, 30], "{address}");
        }
    }
}
