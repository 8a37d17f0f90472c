//! The open connections. At the limit, a new one replaces the longest idle one, or one of the client that has the most.
//!
//! Nothing is kept in order, because connections open and close far more often than the table is full. A scan then lists
//! the candidates for many evictions.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use interlane_rpc_methods::error::Result;
use interlane_rpc_methods::memory::ConnectionMemory;
use interlane_rpc_methods::quota::{Permit, Quota, Resource, Usage};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Evicted connections that their threads have not closed yet. Each holds a file descriptor beyond the limit.
const MAX_CLOSING_CONNECTIONS: usize = 256;
/// A wallet sends its next request sooner, and would lose it with the connection.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);
/// Some libraries do not open a WebSocket again, so it is evicted later, and after all idle HTTP connections.
const MIN_WEBSOCKET_IDLE_DURATION: Duration = Duration::from_secs(10);
/// Each attempt to evict pays for scanning this many entries,
const SCANNED_ENTRIES_PER_ATTEMPT: usize = 32;
/// beyond this many.
const FREE_SCAN_LENGTH: usize = 512;
const SCAN_LIFETIME: Duration = Duration::from_millis(250);
/// See [`ConnectionTable::large_share`].
const LARGE_SHARE_DIVISOR: usize = 8;

type EntryId = u64;

struct Entry {
    usage: Arc<Usage>,
    memory: Arc<ConnectionMemory>,
    is_websocket: bool,
    eviction: CancellationToken,
}

impl Entry {
    /// Returns since when the connection has had no call, subscription or unsent answer, if that permits its eviction.
    fn find_idle_time(&self, now: Instant) -> Option<Instant> {
        let min_duration = if self.is_websocket { MIN_WEBSOCKET_IDLE_DURATION } else { MIN_IDLE_DURATION };
        self.memory.find_idle_time().filter(|&time| now >= time + min_duration)
    }
}

#[derive(Default)]
struct Entries {
    /// Ids increase, and so give the order of arrival.
    by_id: HashMap<EntryId, Entry>,
    last_id: EntryId,
    closing_count: usize,
    /// The next victim is the last one.
    idle_candidates: Vec<EntryId>,
    /// Each after the number of its client's older connections. The next victim is the last one.
    surplus_candidates: Vec<(usize, EntryId)>,
    /// Attempts to evict that must precede the next scan.
    scan_debt: usize,
    /// The next scan needs no further attempts from this time on.
    scan_expiry: Option<Instant>,
}

impl Entries {
    fn scan_entries(&mut self, now: Instant) {
        let (mut idle, mut owners) = (Vec::new(), Vec::with_capacity(self.by_id.len()));
        for (&id, entry) in &self.by_id {
            idle.extend(entry.find_idle_time(now).map(|time| Reverse((entry.is_websocket, time, id))));
            owners.push((Arc::as_ptr(&entry.usage).addr(), id));
        }
        idle.sort_unstable();
        self.idle_candidates = idle.into_iter().map(|Reverse((.., id))| id).collect();
        owners.sort_unstable();
        let clients = owners.chunk_by(|first, second| first.0 == second.0);
        self.surplus_candidates = clients.flat_map(|own| own.iter().map(|&(_, id)| id).enumerate().skip(1)).collect();
        self.surplus_candidates.sort_unstable();
        self.scan_debt = self.by_id.len().saturating_sub(FREE_SCAN_LENGTH) / SCANNED_ENTRIES_PER_ATTEMPT;
        self.scan_expiry = Some(now + SCAN_LIFETIME);
    }

    /// A client beyond its share takes no WebSocket of another one.
    fn find_idle_victim(&mut self, quota: &Quota, usage: &Arc<Usage>, now: Instant) -> Option<EntryId> {
        let is_idle = |id: &EntryId| self.by_id.get(id).is_some_and(|entry| entry.find_idle_time(now).is_some());
        while self.idle_candidates.pop_if(|id| !is_idle(id)).is_some() {}
        let is_evictable = |&id: &EntryId| {
            let entry = &self.by_id[&id];
            !entry.is_websocket || quota.is_within_share(usage, 1) || Arc::ptr_eq(&entry.usage, usage)
        };
        let mut candidates = self.idle_candidates.iter().rev().take(SCANNED_ENTRIES_PER_ATTEMPT).copied();
        candidates.find(|id| is_idle(id) && is_evictable(id))
    }

    /// Returns the newest connection of the client with the most, if that keeps at least as many as `usage` then has.
    fn find_surplus_victim(&mut self, quota: &Quota, usage: &Usage, exempt_count: usize) -> Option<EntryId> {
        let is_current = |&mut (older_count, id): &mut (usize, EntryId)| {
            self.by_id.get(&id).is_some_and(|entry| quota.count_held(&entry.usage) > older_count)
        };
        while self.surplus_candidates.pop_if(|candidate| !is_current(candidate)).is_some() {}
        let &(older_count, id) = self.surplus_candidates.last().filter(|candidate| candidate.0 >= exempt_count)?;
        (quota.is_within_share(usage, 1) && older_count > quota.count_held(usage)).then_some(id)
    }
}

pub(crate) struct ConnectionTable {
    quota: Arc<Quota>,
    /// No connection waits for a client that has this many.
    large_share: usize,
    entries: Mutex<Entries>,
    /// Whether the last attempt to evict has found no idle connection.
    lacks_idle: AtomicBool,
}

/// Counts one connection until it is dropped.
pub(crate) struct ConnectionPermit {
    table: Arc<ConnectionTable>,
    permit: Mutex<Permit>,
    id: EntryId,
    /// The connection must close once this is cancelled.
    pub eviction: CancellationToken,
}

impl ConnectionTable {
    pub fn new(limit: usize) -> Arc<Self> {
        let quota = Quota::new(Resource::Connections, limit);
        Arc::new(Self {
            quota,
            large_share: limit / LARGE_SHARE_DIVISOR,
            entries: Mutex::default(),
            lacks_idle: false.into(),
        })
    }

    /// Counts the connection with `memory` for that memory's client.
    pub fn acquire_permit(self: &Arc<Self>, memory: &Arc<ConnectionMemory>, now: Instant) -> Result<ConnectionPermit> {
        self.acquire_permit_with_exemptions(memory, 0, now)
    }

    /// Like [`Self::acquire_permit`], but evicts an active connection only from a client that has a large share. Returns
    /// `None` if the caller should wait for a connection to close.
    pub fn try_acquire_permit(
        self: &Arc<Self>,
        memory: &Arc<ConnectionMemory>,
        now: Instant,
    ) -> Option<Result<ConnectionPermit>> {
        let result = self.acquire_permit_with_exemptions(memory, self.large_share, now);
        let has_large_client = || {
            let entries = self.entries.lock();
            let largest = entries.surplus_candidates.last().map_or(0, |&(older_count, _)| older_count);
            largest.max(self.quota.count_held(&memory.get_client_usage())) >= self.large_share
        };
        (result.is_ok() || has_large_client()).then_some(result)
    }

    /// Evicts none of the oldest `exempt_count` connections of a client, unless it is idle.
    fn acquire_permit_with_exemptions(
        self: &Arc<Self>,
        memory: &Arc<ConnectionMemory>,
        exempt_count: usize,
        now: Instant,
    ) -> Result<ConnectionPermit> {
        let (usage, eviction) = (memory.get_client_usage(), CancellationToken::new());
        let entries = &mut *self.entries.lock();
        let permit = self
            .quota
            .acquire_permit(&usage)
            .or_else(|error| self.take_permit(entries, &usage, exempt_count, now).ok_or(error))?;
        entries.last_id += 1;
        let id = entries.last_id;
        entries
            .by_id
            .insert(id, Entry { usage, memory: memory.clone(), is_websocket: false, eviction: eviction.clone() });
        Ok(ConnectionPermit { table: self.clone(), permit: permit.into(), id, eviction })
    }

    /// Returns whether `count` connections are a large part of the limit.
    pub fn is_filled_by(&self, count: usize) -> bool {
        count > 2 * self.large_share
    }

    /// Returns whether a connection of the client with `usage` should close after its answer, to make room for others.
    pub fn is_short_of_permits(&self, usage: &Usage) -> bool {
        self.lacks_idle.load(Ordering::Relaxed) && self.quota.is_nearly_exhausted(usage)
    }

    /// Evicts a connection, and returns a permit in its place.
    fn take_permit(
        &self,
        entries: &mut Entries,
        usage: &Arc<Usage>,
        exempt_count: usize,
        now: Instant,
    ) -> Option<Permit> {
        if entries.closing_count >= MAX_CLOSING_CONNECTIONS {
            return None;
        }
        entries.scan_debt = entries.scan_debt.saturating_sub(1);
        let mut victim = entries.find_idle_victim(&self.quota, usage, now);
        let may_scan = entries.scan_debt == 0 || entries.scan_expiry.is_none_or(|expiry| now >= expiry);
        if may_scan && victim.is_none_or(|id| entries.by_id[&id].is_websocket) {
            entries.scan_entries(now);
            victim = entries.find_idle_victim(&self.quota, usage, now);
        }
        self.lacks_idle.store(victim.is_none(), Ordering::Relaxed);
        let reason = if victim.is_some() { "idle" } else { "share" };
        let id = victim.or_else(|| entries.find_surplus_victim(&self.quota, usage, exempt_count))?;
        entries.by_id.remove(&id)?.eviction.cancel();
        entries.closing_count += 1;
        metrics::counter!("interlane_rpc_evicted_connections_total", "reason" => reason).increment(1);
        Some(self.quota.force_permit(usage))
    }
}

impl ConnectionPermit {
    /// Counts the connection for the client with `usage` instead, unless that exceeds the limit.
    pub fn transfer(&self, usage: &Arc<Usage>, now: Instant) -> Result<()> {
        let (entries, mut permit) = (&mut *self.table.entries.lock(), self.permit.lock());
        if let Err(error) = permit.transfer(usage) {
            // Its request has not reserved any bytes yet, so it would count as idle.
            let own = entries.by_id.remove(&self.id);
            let taken = self.table.take_permit(entries, usage, 0, now);
            entries.by_id.extend(own.map(|entry| (self.id, entry)));
            *permit = taken.ok_or(error)?;
        }
        if let Some(entry) = entries.by_id.get_mut(&self.id) {
            entry.usage = usage.clone();
        }
        Ok(())
    }

    pub fn record_upgrade(&self) {
        if let Some(entry) = self.table.entries.lock().by_id.get_mut(&self.id) {
            entry.is_websocket = true;
        }
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut entries = self.table.entries.lock();
        let entry = entries.by_id.remove(&self.id);
        entries.closing_count -= usize::from(entry.is_none());
        // The entry is freed after the lock is released.
        drop(entries);
    }
}

#[cfg(test)]
mod tests {
    use interlane_rpc_methods::memory::Reservation;

    use super::*;

    /// Opens a connection with a running call, which ends when its reservation is cleared.
    fn connect(
        table: &Arc<ConnectionTable>,
        usage: &Arc<Usage>,
        now: Instant,
    ) -> Option<(ConnectionPermit, Reservation)> {
        let memory = ConnectionMemory::new(Quota::new(Resource::BufferedBytes, 0), usage.clone());
        let mut reservation = memory.create_reservation();
        reservation.add_bytes(1).unwrap();
        Some((table.acquire_permit(&memory, now).ok()?, reservation))
    }

    #[test]
    fn a_new_client_is_refused_only_once_no_client_has_two_connections() {
        let (table, mut connections) = (ConnectionTable::new(256), Vec::<(ConnectionPermit, _)>::new());
        let mut connect_client = || {
            let (usage, mut count) = (Arc::default(), 0);
            while let Some(connection) = connect(&table, &usage, Instant::now()) {
                connections.retain(|(permit, _)| !permit.eviction.is_cancelled());
                connections.push(connection);
                assert!(connections.len() <= 320);
                count += 1;
            }
            count
        };
        let counts = Vec::from_iter((0..321).map(|_| connect_client()));
        assert_eq!((&counts[..2], counts[60], &counts[319..]), (&[256, 4][..], 4, &[1, 0][..]));
    }

    #[test]
    fn a_connection_waits_at_the_limit_unless_a_client_has_a_large_share() {
        // The first client has 200 or 4 connections, and every other one has 4.
        for (first_count, expected_wait) in [(200, false), (4, true)] {
            let (table, mut connections) = (ConnectionTable::new(256), Vec::new());
            for count in std::iter::once(first_count).chain(vec![4; (320 - first_count) / 4]) {
                let usage = Arc::default();
                connections.extend((0..count).map(|_| connect(&table, &usage, Instant::now()).unwrap()));
            }
            let memory = ConnectionMemory::new(Quota::new(Resource::BufferedBytes, 0), Arc::default());
            let result = table.try_acquire_permit(&memory, Instant::now());
            let evicted_count = connections.iter().filter(|(permit, _)| permit.eviction.is_cancelled()).count();
            assert_eq!((result.is_none(), evicted_count), (expected_wait, usize::from(!expected_wait)));
            connections.remove(0);
            assert!(matches!(table.try_acquire_permit(&memory, Instant::now()), Some(Ok(_))));
        }
    }

    #[test]
    fn each_idle_connection_makes_room_in_order_and_no_active_one_does() {
        // Clients with one connection each fill the reserve too.
        for (is_shared_address, expected_count) in [(true, 4_096), (false, 5_120)] {
            let (table, shared_usage) = (ConnectionTable::new(4_096), Arc::<Usage>::default());
            let get_usage = || if is_shared_address { shared_usage.clone() } else { Arc::default() };
            let connect_wallet = || connect(&table, &get_usage(), Instant::now());
            let mut connections = Vec::from_iter(std::iter::from_fn(connect_wallet));
            assert_eq!(connections.len(), expected_count);
            let active = connections.split_off(3_000);
            connections[2_999].0.record_upgrade();
            for (_, reservation) in connections.iter_mut().rev() {
                reservation.clear();
                std::thread::sleep(Duration::from_micros(1));
            }
            connections.rotate_right(1);
            let connect_wallet = || connect(&table, &get_usage(), Instant::now() + MIN_WEBSOCKET_IDLE_DURATION);
            let mut wallets = Vec::new();
            while let Some((permit, _)) = connections.pop() {
                wallets.push(connect_wallet().expect("an idle connection has caused a refusal"));
                assert!(permit.eviction.is_cancelled());
            }
            assert!(connect_wallet().is_none() && table.is_short_of_permits(&shared_usage));
            assert!(active.iter().chain(&wallets).all(|(permit, _)| !permit.eviction.is_cancelled()));
        }
    }
}
