//! Polled filters. Each is a cursor into history, so an unpolled filter accumulates nothing.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::U128;
use alloy_rpc_types_eth::{Filter, FilterChanges};
use interlane_api::ErrorCode;
use interlane_primitives::Hashable;
use parking_lot::Mutex;

use super::logs::{LogCursor, get_page_bytes, get_resume_number, scan_logs, validate_filter};
use crate::caller::Caller;
use crate::error::{Result, RpcError};
use crate::quota::{Permit, Quota, Resource};
use crate::size::HASH_BYTES;
use crate::view::View;

const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// Block hashes in one answer. The next poll continues after them.
const MAX_HASHES: u64 = 10_000;

pub(super) struct InstalledFilter {
    /// Absent for a block filter.
    pub log_filter: Option<Filter>,
    cursor: Mutex<LogCursor>,
    /// The first block that was finalized after the installation.
    first_new_number: u64,
    _permit: Permit,
}

impl InstalledFilter {
    /// Leaves the blocks from before the installation out of later polls, because the client has their logs.
    pub fn skip_old_blocks(&self) {
        let mut cursor = self.cursor.lock();
        *cursor = LogCursor::at_block(self.first_new_number).max(*cursor);
    }

    /// Returns what was finalized since the previous poll, and its estimated size.
    pub fn poll_changes(&self, view: &View) -> Result<(FilterChanges, usize)> {
        let mut cursor = self.cursor.lock();
        let to_block = self.log_filter.as_ref().and_then(Filter::get_to_block);
        let last_number = to_block.unwrap_or(u64::MAX).min(view.number());
        if cursor.block_number > last_number {
            return Ok((FilterChanges::Empty, 0));
        } else if let Some(filter) = &self.log_filter {
            let page = scan_logs(view, filter, *cursor, last_number, get_page_bytes(view.config()))?;
            *cursor = page.next_cursor.unwrap_or(LogCursor::at_block(last_number + 1));
            return Ok((FilterChanges::Logs(page.logs), page.byte_count));
        }
        let (mut hashes, last_number) = (Vec::new(), last_number.min(cursor.block_number + MAX_HASHES - 1));
        for number in cursor.block_number..=last_number {
            hashes.extend(view.history.get_header(number)?.map(|stored| stored.header.compute_hash()));
        }
        *cursor = LogCursor::at_block(last_number + 1);
        let byte_count = HASH_BYTES * hashes.len();
        Ok((FilterChanges::Hashes(hashes), byte_count))
    }
}

struct Entry {
    filter: Arc<InstalledFilter>,
    last_use: Instant,
    /// The newest block at the first check after `last_use`.
    used_number: Option<u64>,
    /// When a later block was first seen. ethers polls only after a new block, and an idle chain has none.
    first_change: Option<Instant>,
}

/// One chain's filters.
pub(crate) struct Filters {
    quota: Arc<Quota>,
    installed: Mutex<HashMap<U128, Entry>>,
}

impl Filters {
    pub fn new(max_filters: usize) -> Self {
        Self { quota: Quota::new(Resource::Filters, max_filters), installed: Mutex::default() }
    }

    pub(super) fn install(&self, view: &View, log_filter: Option<Filter>) -> Result<U128> {
        log_filter.iter().try_for_each(validate_filter)?;
        if log_filter.as_ref().is_some_and(|filter| filter.get_block_hash().is_some()) {
            return Err(RpcError::new(ErrorCode::InvalidParameters, "a polled filter cannot have a blockHash"));
        }
        let first_new_number = view.number() + 1;
        let start_number = log_filter.as_ref().and_then(get_resume_number).unwrap_or(first_new_number);
        view.history.check_retained(start_number)?;
        let acquire_permit = || Caller::get_current().acquire_permit(&self.quota);
        let _permit = acquire_permit().or_else(|_| {
            // An idle chain's abandoned filters do not expire.
            self.installed.lock().retain(|_, entry| entry.last_use.elapsed() < IDLE_TIMEOUT);
            acquire_permit()
        })?;
        let cursor = Mutex::new(LogCursor::at_block(start_number));
        Ok(self.insert_filter(InstalledFilter { log_filter, cursor, first_new_number, _permit }))
    }

    fn insert_filter(&self, filter: InstalledFilter) -> U128 {
        let id = U128::from(rand::random::<u128>());
        self.installed.lock().insert(
            id,
            Entry { filter: filter.into(), last_use: Instant::now(), used_number: None, first_change: None },
        );
        id
    }

    /// Returns the filter with `id`, and restarts its timeout.
    pub(super) fn access(&self, id: U128) -> Result<Arc<InstalledFilter>> {
        let mut filters = self.installed.lock();
        let entry = filters.get_mut(&id).ok_or_else(|| RpcError::new(ErrorCode::InvalidInput, "filter not found"))?;
        (entry.last_use, entry.used_number, entry.first_change) = (Instant::now(), None, None);
        Ok(entry.filter.clone())
    }

    pub fn uninstall(&self, id: U128) -> bool {
        self.installed.lock().remove(&id).is_some()
    }

    /// Removes the filters that have left a new block unpolled for [`IDLE_TIMEOUT`].
    pub fn remove_expired(&self, newest_number: u64, now: Instant) {
        self.installed.lock().retain(|_, entry| {
            *entry.used_number.get_or_insert(newest_number) >= newest_number
                || now.duration_since(*entry.first_change.get_or_insert(now)) < IDLE_TIMEOUT
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_expires_only_after_a_block_that_nobody_polls() {
        let (filters, start) = (Filters::new(1), Instant::now());
        let (cursor, _permit) = (LogCursor::at_block(8).into(), filters.quota.acquire_permit(&Arc::default()).unwrap());
        let id = filters.insert_filter(InstalledFilter { log_filter: None, cursor, first_new_number: 8, _permit });
        let remove_expired = |checks: [(u64, u32); 3]| {
            checks.map(|(number, timeout_count)| filters.remove_expired(number, start + IDLE_TIMEOUT * timeout_count))
        };
        remove_expired([(7, 0), (7, 2), (8, 4)]);
        assert!(filters.access(id).is_ok());
        remove_expired([(8, 4), (9, 5), (9, 6)]);
        assert!(filters.access(id).is_err());
    }
}
