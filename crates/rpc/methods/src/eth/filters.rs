//! Polled filters. Each is a cursor into history, so an unpolled filter accumulates nothing.

use std::collections::{BTreeSet, HashMap};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use alloy_primitives::U128;
use alloy_rpc_types_eth::{Filter, FilterChanges};
use interlane_primitives::Hashable;
use interlane_rpc_types::ErrorCode;
use parking_lot::Mutex;
use tokio::sync::OwnedRwLockReadGuard;
use tokio::time::timeout_at;

use super::filter_cursor::FilterCursor;
use super::filter_files::{FilterUsage, StoredFilter};
use super::logs::{LogCursor, get_page_bytes, get_resume_number, scan_logs, validate_filter};
use crate::caller::{Caller, SentSignal};
use crate::chain::{Chain, JobClass};
use crate::error::{Result, RpcError};
use crate::quota::{Permit, Quota, Resource};
use crate::size::HASH_BYTES;
use crate::view::View;

const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// ethers polls within 4 seconds of a block that it has noticed.
const MAX_POLL_DELAY: Duration = Duration::from_secs(5);
/// How long a poll waits for an earlier poll's answer to be written or lost. It then returns no changes.
const UNSENT_PAGE_TIMEOUT: Duration = Duration::from_secs(1);
/// Block hashes in one answer. The next poll continues after them.
const MAX_HASHES: u64 = 10_000;

/// Why a filter's file is written.
#[derive(Clone, Copy, PartialEq, Eq)]
enum FilterEvent {
    Installation,
    Read { has_logs: bool },
}

enum PollResult {
    Changes(FilterChanges),
    /// The answer of an earlier poll is neither written nor lost.
    Blocked(SentSignal),
}

pub(super) struct InstalledFilter {
    /// Absent for a block filter.
    pub log_filter: Option<Filter>,
    cursor: Mutex<FilterCursor>,
    /// The first block that was finalized after the installation.
    first_new_number: u64,
    _permit: Permit,
}

impl InstalledFilter {
    fn new(log_filter: Option<Filter>, cursor: LogCursor, first_new_number: u64, _permit: Permit) -> Self {
        Self { log_filter, cursor: FilterCursor::new(cursor).into(), first_new_number, _permit }
    }

    /// Leaves the blocks from before the installation out of later polls, unless the answer with their logs is lost.
    pub fn skip_old_blocks(
        self: &Arc<Self>,
        chain: &Chain,
        id: U128,
        signal: SentSignal,
        exit_guard: OwnedRwLockReadGuard<()>,
    ) {
        let (mut cursor, end) = (self.cursor.lock(), LogCursor::at_block(self.first_new_number));
        let position = cursor.get_position();
        if position < end && cursor.get_page_start().is_ok() {
            cursor.advance_when_sent(end, signal.clone());
            chain.node().runtime.spawn(chain.clone().store_sent_page(id, self.clone(), signal, exit_guard));
        } else {
            cursor.advance_to(end);
        }
        // Stored before the answer, so that a crash does not repeat the filter's whole past.
        let event = FilterEvent::Read { has_logs: position < end };
        self.write_cursor(chain, id, &mut FilterCursor::new(position.max(end)), event);
    }

    fn write_cursor(&self, chain: &Chain, id: U128, cursor: &mut FilterCursor, event: FilterEvent) {
        let is_installed = chain.filters().installed.lock().get(&id).is_some_and(|entry| !entry.is_discarded);
        let (Some(filter), true) = (&self.log_filter, is_installed) else { return };
        let (was_read, used_at_ms) = (event != FilterEvent::Installation, chain.node().runtime.get_unix_time_ms());
        let usage = FilterUsage { chain: chain.id(), was_read, used_at_ms };
        let cursor = cursor.get_position();
        let write_file = |json| {
            let stored = StoredFilter { usage, cursor, first_new_number: self.first_new_number, json };
            chain.node().filter_files.write_filter(id, &stored, event == FilterEvent::Read { has_logs: true })
        };
        if let Err(error) = serde_json::to_vec(filter).map_err(Into::into).and_then(write_file) {
            tracing::warn!(%error, "cannot store a filter's cursor");
            // After a restart, its old cursor would return logs again. The next write creates it anew.
            chain.node().filter_files.remove_filter(chain.id(), id).ok();
        }
    }

    /// Returns a page of what was finalized since the last one that was sent.
    fn poll_changes(
        self: &Arc<Self>,
        chain: &Chain,
        view: &View,
        caller: &Caller,
        id: U128,
        exit_guard: OwnedRwLockReadGuard<()>,
    ) -> Result<PollResult> {
        let mut cursor = self.cursor.lock();
        let start = match cursor.get_page_start() {
            Ok(start) => start,
            Err(signal) => return Ok(PollResult::Blocked(signal)),
        };
        let to_block = self.log_filter.as_ref().and_then(Filter::get_to_block);
        let (last_number, max_bytes) = (to_block.unwrap_or(u64::MAX).min(view.number()), get_page_bytes(view.config()));
        if start.block_number > last_number {
            self.write_cursor(chain, id, &mut cursor, FilterEvent::Read { has_logs: false });
            return Ok(PollResult::Changes(FilterChanges::Empty));
        } else if let Some(filter) = &self.log_filter {
            let page = scan_logs(view, filter, start, last_number, max_bytes)?;
            let end = page.next_cursor.unwrap_or(LogCursor::at_block(last_number + 1));
            if page.logs.is_empty() {
                cursor.advance_to(end);
                self.write_cursor(chain, id, &mut cursor, FilterEvent::Read { has_logs: false });
            } else {
                caller.reserve_response(page.byte_count)?;
                let signal = caller.watch_response();
                cursor.advance_when_sent(end, signal.clone());
                chain.node().runtime.spawn(chain.clone().store_sent_page(id, self.clone(), signal, exit_guard));
            }
            return Ok(PollResult::Changes(FilterChanges::Logs(page.logs)));
        }
        let max_hash_count = ((max_bytes / HASH_BYTES) as u64).clamp(1, MAX_HASHES);
        let (mut hashes, last_number) = (Vec::new(), last_number.min(start.block_number + max_hash_count - 1));
        for number in start.block_number..=last_number {
            hashes.extend(view.history.get_header(number)?.map(|stored| stored.header.compute_hash()));
        }
        caller.reserve_response(HASH_BYTES * hashes.len())?;
        cursor.advance_when_sent(LogCursor::at_block(last_number + 1), caller.watch_response());
        Ok(PollResult::Changes(FilterChanges::Hashes(hashes)))
    }
}

struct Entry {
    filter: Arc<InstalledFilter>,
    last_use: Instant,
    /// The newest block at the first check after `last_use`.
    used_number: Option<u64>,
    /// When a later block was first seen. ethers polls only after a new block, and an idle chain has none.
    first_change: Option<Instant>,
    /// When its cursor was first seen behind the newest block, since `last_use`.
    behind_since: Option<Instant>,
    /// Whether [`Filters::remove_expired`] has returned its block since `last_use`.
    has_missed_block: bool,
    /// Whether it only waits for the removal of its file.
    is_discarded: bool,
}

impl Entry {
    /// Returns whether a call runs or a page is not stored yet. A filter that expired then would repeat that page.
    fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.filter) > 1
    }
}

/// One chain's filters.
pub struct Filters {
    quota: Arc<Quota>,
    installed: Mutex<HashMap<U128, Entry>>,
    /// The block whose absence keeps a filter from polling one that it has missed.
    awaited_number: AtomicU64,
}

impl Filters {
    pub fn new(max_filters: usize) -> Self {
        Self {
            quota: Quota::new(Resource::Filters, max_filters),
            installed: Mutex::default(),
            awaited_number: 0.into(),
        }
    }

    pub(super) fn install(&self, view: &View, log_filter: Option<Filter>) -> Result<U128> {
        log_filter.iter().try_for_each(validate_filter)?;
        if log_filter.as_ref().is_some_and(|filter| filter.get_block_hash().is_some()) {
            return Err(RpcError::new(ErrorCode::InvalidParameters, "a polled filter cannot have a blockHash"));
        }
        let first_new_number = view.number() + 1;
        let start_number = log_filter.as_ref().and_then(get_resume_number).unwrap_or(first_new_number);
        view.history.check_retained(start_number)?;
        let permit = self.acquire_permit()?;
        // Ids sort by age, and their lower 88 bits cannot be guessed.
        let id =
            U128::from(u128::from(view.node.runtime.get_unix_time_ms() / 1000) << 88 | rand::random::<u128>() >> 40);
        self.insert_filter(
            id,
            InstalledFilter::new(log_filter, LogCursor::at_block(start_number), first_new_number, permit),
        );
        Ok(id)
    }

    fn acquire_permit(&self) -> Result<Permit> {
        let acquire_permit = || Caller::get_current().acquire_permit(&self.quota);
        acquire_permit().or_else(|_| {
            // An idle chain's abandoned filters do not expire.
            self.installed.lock().retain(|_, entry| entry.last_use.elapsed() < IDLE_TIMEOUT || entry.is_in_use());
            acquire_permit()
        })
    }

    /// A filter that already has `id` stays.
    fn insert_filter(&self, id: U128, filter: InstalledFilter) {
        self.installed.lock().entry(id).or_insert_with(|| Entry {
            filter: filter.into(),
            last_use: Instant::now(),
            used_number: None,
            first_change: None,
            behind_since: None,
            has_missed_block: false,
            is_discarded: false,
        });
    }

    /// Returns the filter with `id`, and restarts its timeout.
    fn access(&self, id: U128) -> Result<Arc<InstalledFilter>> {
        let mut filters = self.installed.lock();
        let entry = filters
            .get_mut(&id)
            .filter(|entry| !entry.is_discarded)
            .ok_or_else(|| RpcError::new(ErrorCode::InvalidInput, "filter not found"))?;
        (entry.last_use, entry.used_number, entry.first_change) = (Instant::now(), None, None);
        (entry.behind_since, entry.has_missed_block) = (None, false);
        Ok(entry.filter.clone())
    }

    /// Removes the filters that have left a new block unpolled for [`IDLE_TIMEOUT`], and returns the first blocks
    /// that others have newly missed. A block outside `retained_numbers` does not count, because no poll can pass it.
    pub fn remove_expired(&self, retained_numbers: RangeInclusive<u64>, now: Instant) -> BTreeSet<u64> {
        let (mut missed_numbers, newest_number) = (BTreeSet::new(), *retained_numbers.end());
        self.installed.lock().retain(|_, entry| {
            // A poll that holds the cursor is reading the new blocks.
            let next_number = entry.filter.cursor.try_lock().map(|mut cursor| cursor.get_position().block_number);
            let to_block = entry.filter.log_filter.as_ref().and_then(Filter::get_to_block).unwrap_or(u64::MAX);
            if let Some(number) = next_number.filter(|number| retained_numbers.contains(number) && *number <= to_block)
                && now.duration_since(*entry.behind_since.get_or_insert(now)) > MAX_POLL_DELAY
                && !std::mem::replace(&mut entry.has_missed_block, true)
            {
                missed_numbers.insert(number);
            }
            *entry.used_number.get_or_insert(newest_number) >= newest_number
                || now.duration_since(*entry.first_change.get_or_insert(now)) < IDLE_TIMEOUT
                || entry.is_in_use()
        });
        missed_numbers
    }

    /// Returns whether a filter's client may take an unpolled block as seen. ethers then polls only after block `number`.
    pub fn awaits_block(&self, number: u64) -> bool {
        self.awaited_number.load(Ordering::Relaxed) == number
    }
}

impl Chain {
    /// Removes the idle filters, and notes whether one has missed a block. It can block on the disk.
    pub fn expire_filters(&self) {
        let newest_number = self.get_handle().map_or(u64::MAX, |handle| *handle.subscribe_finalized().borrow());
        let find_earliest_number = || Some(self.get_handle().ok()?.get_history().ok()?.get_earliest_number());
        let numbers = find_earliest_number().unwrap_or(1)..=newest_number;
        let missed_numbers = self.filters().remove_expired(numbers, Instant::now());
        let (Some(&first_number), Ok(view)) = (missed_numbers.first(), self.get_view()) else { return };
        // Otherwise each empty block would cause the next one for a client that polls slowly.
        let is_empty = |number| matches!(view.history.get_block(number), Ok(Some(block)) if block.receipts.is_empty());
        if !(first_number..=view.number()).rev().all(is_empty) {
            self.filters().awaited_number.store(view.number() + 1, Ordering::Relaxed);
        }
    }

    /// Writes the file of the new filter with `id`.
    pub(super) async fn store_filter(&self, id: U128) -> Result<()> {
        let (chain, filter) = (self.clone(), self.filters().access(id)?);
        self.query(move |_| {
            filter.write_cursor(&chain, id, &mut filter.cursor.lock(), FilterEvent::Installation);
            Ok(())
        })
        .await
    }

    /// Returns the filter with `id`, from its file if the node has restarted or the filter has expired.
    pub(super) async fn access_filter(&self, id: U128) -> Result<Arc<InstalledFilter>> {
        if self.filters().installed.lock().contains_key(&id) {
            return self.filters().access(id);
        }
        let stored = self.query(move |view| Ok(view.node.filter_files.read_filter(view.chain_id(), id))).await?;
        if let Some(StoredFilter { cursor, first_new_number, json, .. }) = stored {
            let (log_filter, permit) = (Some(serde_json::from_slice(&json)?), self.filters().acquire_permit()?);
            self.filters().insert_filter(id, InstalledFilter::new(log_filter, cursor, first_new_number, permit));
        }
        self.filters().access(id)
    }

    /// Answers `eth_getFilterChanges`.
    pub(super) async fn poll_filter(&self, id: U128) -> Result<FilterChanges> {
        let deadline = Caller::get_current().received_at + UNSENT_PAGE_TIMEOUT;
        loop {
            let (filter, chain, caller) = (self.access_filter(id).await?, self.clone(), Caller::get_current());
            let exit_guard = self.node().exit_lock.clone().read_owned().await;
            let signal =
                match self.query(move |view| filter.poll_changes(&chain, view, &caller, id, exit_guard)).await? {
                    PollResult::Changes(changes) => return Ok(changes),
                    PollResult::Blocked(signal) => signal,
                };
            // An error would end an ethers listener.
            if timeout_at(deadline, signal).await.is_err() {
                return Ok(FilterChanges::Empty);
            }
        }
    }

    /// Stores the cursor of `filter` once the answer with `signal` is written to its socket, or is lost.
    async fn store_sent_page(
        self,
        id: U128,
        filter: Arc<InstalledFilter>,
        signal: SentSignal,
        exit_guard: OwnedRwLockReadGuard<()>,
    ) {
        signal.await.ok();
        let chain = self.clone();
        let store_cursor =
            move |has_logs| filter.write_cursor(&chain, id, &mut filter.cursor.lock(), FilterEvent::Read { has_logs });
        // A crash before this write repeats the page, so it does not wait for a query thread. The sync does.
        let store_without_sync = store_cursor.clone();
        self.node().runtime.run_blocking(move || store_without_sync(false)).await;
        drop(exit_guard);
        let sync_cursor = move || {
            store_cursor(true);
            Ok(())
        };
        self.run_job(JobClass::Query, sync_cursor).await.ok();
    }

    /// Returns whether there was a filter with `id`.
    pub(super) async fn remove_filter(&self, id: U128) -> Result<bool> {
        let mark_discarded = |entry: &mut Entry| {
            entry.is_discarded = true;
            entry.filter.clone()
        };
        let filter = self.filters().installed.lock().get_mut(&id).map(mark_discarded);
        let may_have_file = filter.as_ref().is_none_or(|filter| filter.log_filter.is_some());
        let (node, chain_id) = (self.node().clone(), self.id());
        let remove_file = move || {
            // A poll that holds the cursor may still write the file.
            let _cursor = filter.as_ref().map(|filter| filter.cursor.lock());
            Ok(node.filter_files.remove_filter(chain_id, id).unwrap_or(false))
        };
        // The file goes first, so that no poll installs the filter again from it.
        let had_file = may_have_file && self.run_job(JobClass::Query, remove_file).await?;
        Ok(self.filters().installed.lock().remove(&id).is_some() || had_file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harness::{OPERATOR, SOURCE, run_configured_cluster};
    use crate::test_node::TestNode;

    #[test]
    fn only_a_missed_block_that_the_node_has_requests_an_empty_block() {
        let configure = |config: &mut interlane_rollup::Config| config.max_replay_duration = Duration::ZERO;
        run_configured_cluster(configure, async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 40).await;
            let operator = TestNode::rebuild_without_blocks(&mut cluster).await;
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
            cluster.wait_for_balance(&[OPERATOR], SOURCE, 41).await;
            let chain = operator.node.find_chain(SOURCE).unwrap();
            let (filters, view) = (chain.filters(), chain.get_view().unwrap());
            let earliest_number = view.history.get_earliest_number();
            assert!(earliest_number > 1, "expected a snapshot");
            for (number, expected) in [(earliest_number - 1, false), (earliest_number, true)] {
                let (id, permit) = (U128::from(number), filters.quota.acquire_permit(&Arc::default()).unwrap());
                filters.insert_filter(id, InstalledFilter::new(None, LogCursor::at_block(number), number, permit));
                filters.installed.lock().get_mut(&id).unwrap().behind_since = Some(Instant::now() - 2 * MAX_POLL_DELAY);
                chain.expire_filters();
                assert_eq!(filters.awaits_block(view.number() + 1), expected, "a filter at block {number}");
            }
        });
    }

    #[test]
    fn a_filter_misses_no_block_that_is_pruned_or_after_its_to_block() {
        for (earliest, to_block, expected) in [(1, 7_u64, None), (8, 8, Some(8)), (9, 9, None)] {
            let (filters, start) = (Filters::new(1), Instant::now());
            let (log_filter, cursor) = (Some(Filter::new().to_block(to_block)), LogCursor::at_block(8));
            let permit = filters.quota.acquire_permit(&Arc::default()).unwrap();
            filters.insert_filter(U128::ONE, InstalledFilter::new(log_filter, cursor, 8, permit));
            filters.remove_expired(earliest..=9, start);
            assert!(filters.remove_expired(earliest..=9, start + Duration::from_secs(5)).is_empty());
            assert_eq!(
                filters.remove_expired(earliest..=9, start + Duration::from_millis(5_001)),
                BTreeSet::from_iter(expected)
            );
        }
    }

    #[test]
    fn a_filter_expires_only_after_a_block_that_nobody_polls() {
        let (filters, start) = (Filters::new(1), Instant::now());
        let (cursor, permit) = (LogCursor::at_block(8), filters.quota.acquire_permit(&Arc::default()).unwrap());
        let id = U128::ONE;
        filters.insert_filter(id, InstalledFilter::new(None, cursor, 8, permit));
        let remove_expired = |checks: [(u64, u32); 3]| {
            checks
                .map(|(number, timeout_count)| filters.remove_expired(1..=number, start + IDLE_TIMEOUT * timeout_count))
        };
        remove_expired([(7, 0), (7, 2), (8, 4)]);
        assert!(filters.access(id).is_ok());
        remove_expired([(8, 4), (9, 5), (9, 6)]);
        assert!(filters.access(id).is_err());
    }

    #[test]
    fn a_filter_does_not_expire_while_its_page_is_unsent() {
        let (filters, start) = (Filters::new(1), Instant::now());
        let (cursor, permit) = (LogCursor::at_block(8), filters.quota.acquire_permit(&Arc::default()).unwrap());
        filters.insert_filter(U128::ONE, InstalledFilter::new(None, cursor, 8, permit));
        let _polled_filter = filters.access(U128::ONE).unwrap();
        for (number, timeout_count) in [(8, 0), (9, 1), (9, 3)] {
            filters.remove_expired(1..=number, start + IDLE_TIMEOUT * timeout_count);
        }
        assert!(filters.access(U128::ONE).is_ok());
    }
}
