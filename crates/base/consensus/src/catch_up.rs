//! Fetches the entries that a replica has missed, in ranges and from several peers.
//!
//! Marshal asks for one entry at a time, and for one without a certificate by its digest, which peers can look up only in
//! their newest sections. So it fetches only the entries near the tip.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use commonware_consensus::Reporter;
use commonware_consensus::simplex::types::Activity;
use interlane_primitives::NodeId;
use interlane_wire::log::MAX_LOG_ENTRIES;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;

use crate::engine::Marshal;
use crate::transfer::EntryTransfer;

/// Marshal fetches the entries within this distance of the newest stored one.
pub(crate) const MARSHAL_FETCH_DISTANCE: u64 = 512;
const WINDOW_ENTRIES: u64 = MAX_LOG_ENTRIES as u64;
/// Each worker has one request in flight, and verifies its certificates on one thread.
const WORKER_COUNT: usize = 4;
const IDLE_DELAY: Duration = Duration::from_millis(100);
/// A peer that keeps sending holds a window for this long. What it has supplied by then stays.
const WINDOW_TIMEOUT: Duration = Duration::from_secs(30);

struct CatchUp {
    transfer: Arc<EntryTransfer>,
    /// The last index of each window that a worker is fetching.
    claimed_windows: Mutex<BTreeSet<u64>>,
}

/// Starts the workers, which run until the process stops.
pub(crate) fn start_catch_up(transfer: &Arc<EntryTransfer>, marshal: &Marshal) {
    let catch_up = Arc::new(CatchUp { transfer: transfer.clone(), claimed_windows: Mutex::default() });
    for _ in 0..WORKER_COUNT {
        transfer.network.runtime().spawn(catch_up.clone().copy_missed_entries(marshal.clone()));
    }
}

fn get_window_end(index: u64) -> u64 {
    index.next_multiple_of(WINDOW_ENTRIES)
}

impl CatchUp {
    async fn copy_missed_entries(self: Arc<Self>, mut marshal: Marshal) {
        let (store, runtime) = (&self.transfer.store, self.transfer.network.runtime());
        let (mut rng, mut last_source) = (runtime.create_rng(), None);
        loop {
            let mut copied_count = 0;
            if let Some(gap) = self.claim_window() {
                let peer = last_source.take().or_else(|| self.transfer.peers.list_sources().choose(&mut rng).copied());
                if let Some(peer) = peer {
                    let copy = runtime.timeout(WINDOW_TIMEOUT, self.copy_window(peer, gap.clone())).await;
                    let result = copy.map_err(|error| error.to_string()).flatten();
                    let log_error = |cause: &String| tracing::debug!(%peer, cause, "cannot copy missed log entries");
                    copied_count = result.inspect_err(log_error).unwrap_or(0);
                    last_source = (copied_count > 0).then_some(peer);
                }
                self.claimed_windows.lock().remove(&get_window_end(*gap.start()));
                // Marshal looks for the next entry only after it has stored one, which a halted log never causes.
                if store.entries.contains_index(store.get_first_unsynced_index()) {
                    let last_index = store.certificates.lock_indexes().last_index();
                    if let Some(finalization) =
                        last_index.and_then(|index| store.certificates.read_value(index).ok()?)
                    {
                        marshal.report(Activity::Finalization(finalization));
                    }
                }
            }
            if copied_count == 0 {
                runtime.sleep(IDLE_DELAY).await;
            }
        }
    }

    /// Claims the lowest free window with a missing entry. Returns the gap from that entry on.
    fn claim_window(&self) -> Option<RangeInclusive<u64>> {
        let (store, mut claimed_windows) = (&self.transfer.store, self.claimed_windows.lock());
        let last_index = store.entries.lock_indexes().last_index()?;
        let mut first_index = store.get_first_unsynced_index();
        loop {
            let gap = store.entries.iter_gaps(first_index..=last_index).next()?;
            if gap.start() + MARSHAL_FETCH_DISTANCE >= last_index {
                return None;
            } else if claimed_windows.insert(get_window_end(*gap.start())) {
                return Some(gap);
            }
            first_index = get_window_end(*gap.start()) + 1;
        }
    }

    /// Copies entries of the window in which `gap` starts, and returns their count.
    async fn copy_window(&self, peer: NodeId, gap: RangeInclusive<u64>) -> Result<usize, String> {
        let (first, last) = gap.into_inner();
        match self.transfer.copy_entries(peer, first..=get_window_end(first)).await {
            Ok(count @ 1..) => Ok(count),
            // Without a certificate, only its successor proves an entry.
            _ => self.transfer.copy_entries(peer, first.max(last.saturating_sub(WINDOW_ENTRIES - 1))..=last).await,
        }
    }
}
