//! Polled filters. Each is a cursor into history, so an unpolled filter accumulates nothing.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::U128;
use alloy_rpc_types_eth::{Filter, FilterChanges};
use interlane_api::ErrorCode;
use interlane_primitives::Hashable;
use parking_lot::Mutex;

use super::logs::{scan_logs, validate_filter};
use crate::error::{Result, RpcError};
use crate::view::View;

const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// Block hashes in one answer. The next poll continues after them.
const MAX_HASHES: u64 = 10_000;

pub(super) struct InstalledFilter {
    /// Absent for a block filter.
    pub log_filter: Option<Filter>,
    next_number: Mutex<u64>,
}

impl InstalledFilter {
    /// Returns what was finalized since the previous poll.
    pub fn poll_changes(&self, view: &View) -> Result<FilterChanges> {
        let mut next_number = self.next_number.lock();
        let to_block = self.log_filter.as_ref().and_then(Filter::get_to_block);
        let last_number = to_block.unwrap_or(u64::MAX).min(view.number());
        if *next_number > last_number {
            return Ok(FilterChanges::Empty);
        }
        let (changes, last_number) = match &self.log_filter {
            Some(filter) => {
                let (logs, scanned_number) = scan_logs(view, filter, *next_number..=last_number)?;
                (FilterChanges::Logs(logs), scanned_number)
            }
            None => {
                let (mut hashes, last_number) = (Vec::new(), last_number.min(*next_number + MAX_HASHES - 1));
                for number in *next_number..=last_number {
                    hashes.extend(view.history.get_header(number)?.map(|stored| stored.header.compute_hash()));
                }
                (FilterChanges::Hashes(hashes), last_number)
            }
        };
        *next_number = last_number + 1;
        Ok(changes)
    }
}

/// One chain's filters, each with the time of its last use.
#[derive(Default)]
pub(crate) struct Filters(Mutex<HashMap<U128, (Instant, Arc<InstalledFilter>)>>);

impl Filters {
    pub(super) fn install(&self, view: &View, log_filter: Option<Filter>) -> Result<U128> {
        log_filter.iter().try_for_each(validate_filter)?;
        if log_filter.as_ref().is_some_and(|filter| filter.get_block_hash().is_some()) {
            return Err(RpcError::new(ErrorCode::InvalidParameters, "a polled filter cannot have a blockHash"));
        }
        let (mut filters, limit) = (self.0.lock(), view.config().max_filters_per_chain);
        if filters.len() >= limit {
            return Err(RpcError::new(ErrorCode::Overloaded, format!("the chain already has {limit} filters")));
        }
        let from_block = log_filter.as_ref().and_then(Filter::get_from_block);
        let next_number = Mutex::new(from_block.unwrap_or(0).max(view.number() + 1));
        let id = U128::from(rand::random::<u128>());
        filters.insert(id, (Instant::now(), Arc::new(InstalledFilter { log_filter, next_number })));
        Ok(id)
    }

    /// Returns the filter with `id`, and restarts its timeout.
    pub(super) fn access(&self, id: U128) -> Result<Arc<InstalledFilter>> {
        let mut filters = self.0.lock();
        let entry = filters.get_mut(&id).ok_or_else(|| RpcError::new(ErrorCode::InvalidInput, "filter not found"))?;
        entry.0 = Instant::now();
        Ok(entry.1.clone())
    }

    pub fn uninstall(&self, id: U128) -> bool {
        self.0.lock().remove(&id).is_some()
    }

    pub fn remove_expired(&self) {
        self.0.lock().retain(|_, (last_use, _)| last_use.elapsed() < IDLE_TIMEOUT);
    }
}
