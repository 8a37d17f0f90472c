//! The order in which a pool's senders are served: by priority fee, then new before deferred, then by age.
//!
//! After a burst, first come first served would make every new transaction wait for the whole backlog.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use interlane_primitives::Address;
use interlane_runtime::Instant;

/// Asks for the unsent transactions of `sender` below `end_nonce` to be sent.
#[derive(Clone, Copy)]
pub(super) struct Release {
    pub time: Instant,
    pub sender: Address,
    pub end_nonce: u64,
}

/// The releases with one priority fee, oldest first.
#[derive(Default)]
struct FeeLevel {
    new: VecDeque<Release>,
    deferred: VecDeque<Release>,
}

/// No level is empty.
#[derive(Default)]
pub(super) struct Schedule(BTreeMap<u128, FeeLevel>);

impl Schedule {
    pub fn push_release(&mut self, priority_fee: u128, release: Release) {
        self.0.entry(priority_fee).or_default().new.push_back(release);
    }

    pub fn get_lowest_fee(&self) -> Option<u128> {
        self.0.keys().next().copied()
    }

    /// Returns the time of the oldest release with the highest fee.
    pub fn get_oldest_time(&self) -> Option<Instant> {
        let level = self.0.values().next_back()?;
        level.deferred.front().or(level.new.front()).map(|release| release.time)
    }

    /// Defers the releases that have waited for `max_wait`, and returns the next one with whether it is deferred.
    pub fn find_next(&mut self, max_wait: Duration, now: Instant) -> Option<(Release, bool)> {
        let level = self.0.values_mut().next_back()?;
        while let Some(release) = level.new.pop_front_if(|release| now - release.time > max_wait) {
            level.deferred.push_back(release);
        }
        level.new.front().map(|&release| (release, false)).or(level.deferred.front().map(|&release| (release, true)))
    }

    /// Removes the result of [`Self::find_next`].
    pub fn remove_next(&mut self) {
        let Some(mut entry) = self.0.last_entry() else { return };
        let level = entry.get_mut();
        level.new.pop_front().or_else(|| level.deferred.pop_front());
        if level.new.is_empty() && level.deferred.is_empty() {
            entry.remove();
        }
    }
}
