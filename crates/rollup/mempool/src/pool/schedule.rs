//! The order in which a pool's senders are served: by priority fee, then new before deferred, then by client, cohort and age.
//!
//! After a burst, first come first served would make every new transaction wait for the whole backlog. During one,
//! a share for each sender would favour whoever has the most wallets. So new transactions take turns by *cohort*, the
//! order of magnitude of their nonce: the wallets of a flood are alike, and fill only their own cohorts. Clients take
//! turns likewise, hashed into *lanes*.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use alloy_primitives::map::HashMap;
use interlane_primitives::Address;
use interlane_runtime::Instant;

use crate::ClientId;

const LANE_COUNT: usize = 32;

/// A lane, and a cohort in it.
type Turn = (usize, u8);

/// Asks for the unsent transactions of `sender` below `end_nonce` to be sent.
#[derive(Clone, Copy)]
pub(super) struct Release {
    pub time: Instant,
    pub sender: Address,
    pub client: ClientId,
    pub end_nonce: u64,
    /// The gas limits of the transactions that it added.
    pub gas: u64,
}

/// The releases with one priority fee, oldest first.
#[derive(Default)]
struct FeeLevel {
    /// No queue is empty.
    new: BTreeMap<Turn, VecDeque<Release>>,
    /// The first lane from this one on has the next turn, and in it the first cohort from its own cursor on.
    lane_cursor: usize,
    cohort_cursors: [u8; LANE_COUNT],
    deferred: VecDeque<Release>,
}

impl FeeLevel {
    fn is_empty(&self) -> bool {
        self.new.is_empty() && self.deferred.is_empty()
    }

    fn find_next_turn(&self) -> Option<Turn> {
        let first @ (lane, _) = *self.new.range((self.lane_cursor, 0)..).chain(&self.new).next()?.0;
        Some(self.new.range((lane, self.cohort_cursors[lane])..(lane + 1, 0)).next().map_or(first, |(&turn, _)| turn))
    }

    fn pop_new(&mut self, turn: Turn) -> Option<Release> {
        let queue = self.new.get_mut(&turn)?;
        let release = queue.pop_front();
        if queue.is_empty() {
            self.new.remove(&turn);
        }
        release
    }
}

#[derive(Default)]
pub(super) struct Schedule {
    /// By priority fee. No level is empty.
    levels: BTreeMap<u128, FeeLevel>,
    gas: u64,
    gas_by_client: HashMap<ClientId, u64>,
}

impl Schedule {
    pub fn push_release(&mut self, priority_fee: u128, release: Release) {
        self.gas += release.gas;
        *self.gas_by_client.entry(release.client).or_default() += release.gas;
        let turn = (release.client.select_bucket(LANE_COUNT), release.end_nonce.max(1).ilog2() as u8);
        self.levels.entry(priority_fee).or_default().new.entry(turn).or_default().push_back(release);
    }

    fn subtract_gas(&mut self, release: &Release) {
        self.gas -= release.gas;
        let remainder = self.gas_by_client.remove(&release.client).unwrap_or(0) - release.gas;
        self.gas_by_client.extend((remainder > 0).then_some((release.client, remainder)));
    }

    pub fn is_empty(&self) -> bool {
        self.levels.is_empty()
    }

    pub fn get_client_gas(&self, client: ClientId) -> u64 {
        self.gas_by_client.get(&client).copied().unwrap_or(0)
    }

    pub fn get_gas(&self) -> u64 {
        self.gas
    }

    /// Returns a release with the lowest fee, if that is below `priority_fee`.
    pub fn find_cheaper(&self, priority_fee: u128) -> Option<Release> {
        let (_, level) = self.levels.range(..priority_fee).next()?;
        level.deferred.back().or_else(|| level.new.values().next_back()?.front()).copied()
    }

    /// Removes the result of [`Self::find_cheaper`].
    pub fn remove_cheapest(&mut self) {
        let Some(mut entry) = self.levels.first_entry() else { return };
        let level = entry.get_mut();
        let release = level.deferred.pop_back().or_else(|| level.pop_new(*level.new.keys().next_back()?));
        if level.is_empty() {
            entry.remove();
        }
        if let Some(release) = release {
            self.subtract_gas(&release);
        }
    }

    pub fn get_lowest_fee(&self) -> Option<u128> {
        self.levels.keys().next().copied()
    }

    /// Returns the time of the oldest release with the highest fee.
    pub fn get_oldest_time(&self) -> Option<Instant> {
        let level = self.levels.values().next_back()?;
        level.new.values().chain([&level.deferred]).filter_map(|queue| Some(queue.front()?.time)).min()
    }

    /// Defers the releases that have waited for `max_wait`, and returns the next one with whether it is deferred.
    pub fn find_next(&mut self, max_wait: Duration, now: Instant) -> Option<(Release, bool)> {
        let level = self.levels.values_mut().next_back()?;
        while let Some(turn) = level.find_next_turn() {
            let release = level.new[&turn][0];
            if now - release.time <= max_wait {
                return Some((release, false));
            }
            level.pop_new(turn);
            level.deferred.push_back(release);
        }
        level.deferred.front().map(|&release| (release, true))
    }

    /// Moves the result of [`Self::find_next`] to `priority_fee`, if that is lower than its present one. Returns whether it did.
    pub fn demote_next(&mut self, priority_fee: u128) -> bool {
        let is_outbid = self.levels.iter().next_back().is_some_and(|(&fee, _)| fee > priority_fee);
        let Some(release) = is_outbid.then(|| self.remove_next()).flatten() else { return false };
        self.push_release(priority_fee, release);
        true
    }

    /// Removes and returns the result of [`Self::find_next`].
    pub fn remove_next(&mut self) -> Option<Release> {
        let mut entry = self.levels.last_entry()?;
        let level = entry.get_mut();
        let release = if let Some(turn) = level.find_next_turn() {
            (level.lane_cursor, level.cohort_cursors[turn.0]) = (turn.0 + 1, turn.1 + 1);
            level.pop_new(turn)
        } else {
            level.deferred.pop_front()
        };
        if level.is_empty() {
            entry.remove();
        }
        release.inspect(|release| self.subtract_gas(release))
    }
}
