//! The addresses that an endpoint keeps failing to connect to, for its log and its readiness.

use std::{collections::BTreeMap, io, time::Duration};

use interlane_runtime::Instant;
use parking_lot::Mutex;

use crate::Network;

/// A shorter failure is not reported, because peers start and restart at different times.
const MIN_FAILURE_DURATION: Duration = Duration::from_secs(5);
/// An address that was not dialed for this long is no longer needed.
const FAILURE_LIFETIME: Duration = Duration::from_secs(30);
const MAX_DESCRIBED_ADDRESSES: usize = 4;

struct Failure {
    first_time: Instant,
    last_time: Instant,
    cause: String,
}

impl Failure {
    fn is_lasting(&self) -> bool {
        self.last_time - self.first_time >= MIN_FAILURE_DURATION
    }
}

#[derive(Default)]
pub(crate) struct DialFailures(Mutex<BTreeMap<String, Failure>>);

impl DialFailures {
    /// Records the result of a dial of `address`. Logs the start and the end of a lasting failure.
    pub fn record_dial(&self, address: &str, error: Option<&io::Error>, now: Instant) {
        let mut failures = self.0.lock();
        failures.retain(|_, failure| now - failure.last_time < FAILURE_LIFETIME);
        let previous = failures.remove(address);
        let was_lasting = previous.as_ref().is_some_and(Failure::is_lasting);
        match error {
            Some(error) => {
                let first_time = previous.map_or(now, |failure| failure.first_time);
                let failure = Failure { first_time, last_time: now, cause: error.to_string() };
                if failure.is_lasting() && !was_lasting {
                    tracing::warn!(address, %error, "cannot connect to a peer");
                }
                failures.insert(address.to_owned(), failure);
            }
            None if was_lasting => tracing::info!(address, "connected to a peer after failures"),
            None => {}
        }
    }
}

impl Network {
    /// Names the addresses that the endpoint has failed to connect to for several seconds, each with the cause.
    pub fn describe_dial_failures(&self) -> Option<String> {
        let (now, failures) = (self.runtime().now(), self.0.dial_failures.0.lock());
        let mut lasting =
            failures.iter().filter(|(_, failure)| failure.is_lasting() && now < failure.last_time + FAILURE_LIFETIME);
        let described = lasting.by_ref().take(MAX_DESCRIBED_ADDRESSES);
        let mut items = Vec::from_iter(described.map(|(address, failure)| format!("{address} ({})", failure.cause)));
        let other_count = lasting.count();
        items.extend((other_count > 0).then(|| format!("and {other_count} more")));
        (!items.is_empty()).then(|| format!("cannot connect to {}", items.join(", ")))
    }
}
