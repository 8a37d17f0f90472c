//! Polled filters. Each is a cursor into history, so an unpolled filter accumulates nothing.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::U128;
use alloy_rpc_types_eth::{Filter, FilterChanges};
use interlane_api::ErrorCode;
use interlane_primitives::Hashable;
use parking_lot::Mutex;

use super::logs::{LogCursor, get_page_bytes, scan_logs, validate_filter};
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
    _permit: Permit,
}

impl InstalledFilter {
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

/// One chain's filters.
pub(crate) struct Filters {
    quota: Arc<Quota>,
    /// Each with the time of its last use.
    installed: Mutex<HashMap<U128, (Instant, Arc<InstalledFilter>)>>,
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
        let _permit = Caller::get_current().acquire_permit(&self.quota)?;
        let from_block = log_filter.as_ref().and_then(Filter::get_from_block);
        let cursor = Mutex::new(LogCursor::at_block(from_block.unwrap_or(0).max(view.number() + 1)));
        let id = U128::from(rand::random::<u128>());
        self.installed.lock().insert(id, (Instant::now(), Arc::new(InstalledFilter { log_filter, cursor, _permit })));
        Ok(id)
    }

    /// Returns the filter with `id`, and restarts its timeout.
    pub(super) fn access(&self, id: U128) -> Result<Arc<InstalledFilter>> {
        let mut filters = self.installed.lock();
        let entry = filters.get_mut(&id).ok_or_else(|| RpcError::new(ErrorCode::InvalidInput, "filter not found"))?;
        entry.0 = Instant::now();
        Ok(entry.1.clone())
    }

    pub fn uninstall(&self, id: U128) -> bool {
        self.installed.lock().remove(&id).is_some()
    }

    pub fn remove_expired(&self) {
        self.installed.lock().retain(|_, (last_use, _)| last_use.elapsed() < IDLE_TIMEOUT);
    }
}
