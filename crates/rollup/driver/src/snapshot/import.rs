//! Fetches a snapshot from an untrusted source, checks it and makes it the chain's state.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_primitives::{Bytes, ChainIndex};
use interlane_runtime::Instant;
use tracing::{info, warn};

use super::sources::{Location, Source, Sources};
use super::{Snapshot, SnapshotError, SnapshotService};
use crate::chain::{FinalizedBlock, Halt, MAX_CHAIN_LAG, RETRY_DELAY, Recovery};
use crate::consumption::list_queues;

/// A download that takes this many peer timeouts continues beside that from the next source. The delay doubles each time.
const HEDGE_DELAY_FACTOR: u32 = 15;
/// Peers that exceed their chunk limit are tried again after all other sources, with this many times the limit.
const SIZE_GROWTH_FACTOR: u64 = 4;
/// A third of the default duration of the replay that a snapshot saves at least.
const CONSUMER_TIMEOUT: Duration = Duration::from_secs(5);

/// One attempt to replace a chain's finalized block by a snapshot.
pub(crate) struct SnapshotImport<'a> {
    /// The number of that block.
    pub number: u64,
    /// Whether the usual sources, and a replay after them, have already failed.
    pub is_last_resort: bool,
    /// See [`SnapshotService::load_snapshot`].
    pub accepts_unproved: bool,
    /// Time for a peer to show that it is running.
    pub peer_timeout: Duration,
    pub recovery: &'a Recovery,
}

/// A snapshot whose state and queues match a finalized commitment.
pub(super) struct VerifiedSnapshot {
    pub snapshot: Snapshot,
    pub block: FinalizedBlock,
}

impl SnapshotService {
    /// Tries the chain's other nodes, then the storage group. Returns whether a snapshot of a later block was loaded.
    ///
    /// While a consumer is unreachable, nothing proves that the entries that a snapshot omits were consumed. With
    /// `import.accepts_unproved`, an entry may still be omitted if a threshold of verifiers, so also a correct one, omit it.
    pub(crate) async fn load_snapshot(self: &Arc<Self>, import: &SnapshotImport<'_>) -> Result<bool, Halt> {
        let Some(verified) = self.find_snapshot(import).await? else { return Ok(false) };
        let result = self.install_snapshot(verified).await;
        Ok(result.inspect_err(|error| warn!(chain = %self.chain.id(), %error, "failed to store a snapshot")).is_ok())
    }

    async fn find_snapshot(self: &Arc<Self>, import: &SnapshotImport<'_>) -> Result<Option<VerifiedSnapshot>, Halt> {
        let (started_at, registry, number) = (self.node.runtime.now(), self.node.get_registry(), import.number);
        let spec = &registry.chains[usize::from(self.chain.index().0)];
        let Sources { sources, covered_number, stored_signers } = self.list_sources(spec, import).await;
        let is_stored = |source: &Source| matches!(source.location, Location::Storage(_));
        let mut stored_count = sources.iter().filter(|source| is_stored(source)).count();
        let (mut sources, mut downloads) = (VecDeque::from(sources), FuturesUnordered::new());
        let (mut hedge_delay, mut has_answer) = (HEDGE_DELAY_FACTOR * import.peer_timeout, false);
        let mut larger_sources = Vec::new();
        let credible_count = self.count_credible_verifiers();
        let may_be_last_copy = self.chain.index() != ChainIndex::LEDGER
            && import.is_last_resort
            && import.accepts_unproved
            && covered_number.is_none();
        // Each of `verifiers` has its entries in `merged`, or has made an invalid snapshot.
        let (mut merged, mut verifiers) = (None::<VerifiedSnapshot>, BTreeSet::new());
        // A replica may have only its upstream, and no node of the chain takes entries from it.
        let required_count = if self.node.network.has_upstream() { 0 } else { usize::from(spec.threshold) };
        while !(import.accepts_unproved && merged.is_some() && verifiers.len() >= required_count) {
            // Fewer peers can all be faulty, and count only if they may hold the last copy of the state.
            let is_size_credible = larger_sources.len() >= credible_count || may_be_last_copy;
            if sources.is_empty() && (!has_answer || import.is_last_resort) && is_size_credible {
                sources.extend(larger_sources.drain(..));
            }
            if let Some(source) = sources.pop_front() {
                downloads.push(async move { (self.download_snapshot(&source.location, number).await, source) });
            }
            let (download, source) = match self.node.runtime.timeout(hedge_delay, downloads.next()).await {
                Ok(Some(finished)) => finished,
                Ok(None) => break,
                // Only peers remain that are much slower than another source.
                Err(_) if has_answer && stored_count == 0 && sources.is_empty() => break,
                Err(_) => {
                    hedge_delay *= 2;
                    continue;
                }
            };
            stored_count -= usize::from(is_stored(&source));
            let result = async { self.decode_and_verify(download?.into(), import).await }.await;
            has_answer |= matches!(result, Ok(_) | Err(SnapshotError::Outdated { .. }));
            match result {
                Ok(verified) => {
                    let entry_count = self.count_unproved_entries(&verified.snapshot, started_at).await;
                    if entry_count == 0 {
                        return Ok(Some(verified));
                    }
                    warn!(chain = %spec.id, entry_count, "a snapshot omits entries that are not proved consumed");
                    // A merge keeps the older block, and the inputs below `covered_number` may be pruned.
                    if verified.get_number() >= covered_number.unwrap_or(0) || import.is_last_resort {
                        merged = merged.into_iter().chain([verified]).reduce(VerifiedSnapshot::merge);
                        verifiers.extend(source.verifier);
                    }
                }
                Err(SnapshotError::Storage(error)) if error.is_allocation_error() => {
                    return Err(Halt::Allocation(error));
                }
                Err(error) => {
                    warn!(chain = %spec.id, %error, "skipped a source of snapshots");
                    verifiers.extend(source.verifier.filter(|_| error.is_invalid_snapshot()));
                    if let (SnapshotError::UnexpectedSize { .. }, Location::Peer { peer, max_chunk_count }) =
                        (error, source.location)
                    {
                        let location = Location::Peer { peer, max_chunk_count: SIZE_GROWTH_FACTOR * max_chunk_count };
                        larger_sources.push(Source { location, ..source });
                    }
                }
            }
        }
        drop(downloads);
        let Some(merged) = merged else { return Ok(None) };
        // Inputs are pruned only below the snapshots of a threshold of verifiers, which can have been lower than it is now.
        let has_all_signers = import.is_last_resort
            && covered_number.is_none()
            && stored_signers.is_some_and(|signers| !signers.is_empty() && signers.is_subset(&verifiers))
            && self.may_lack_old_inputs().await;
        let is_confirmed = import.accepts_unproved && (verifiers.len() >= required_count || has_all_signers);
        Ok((is_confirmed || self.wait_for_consumers(&merged.snapshot).await).then_some(merged))
    }

    /// Returns whether consumers that are being rebuilt as well prove in time that they have consumed what `snapshot` omits.
    async fn wait_for_consumers(&self, snapshot: &Snapshot) -> bool {
        let runtime = &self.node.runtime;
        let deadline = runtime.now() + CONSUMER_TIMEOUT;
        while runtime.now() < deadline {
            runtime.sleep(MAX_CHAIN_LAG).await;
            if self.count_unproved_entries(snapshot, runtime.now()).await == 0 {
                return true;
            }
        }
        false
    }

    async fn decode_and_verify(
        self: &Arc<Self>,
        bytes: Bytes,
        import: &SnapshotImport<'_>,
    ) -> Result<VerifiedSnapshot, SnapshotError> {
        self.check_block_number(&bytes, import.number)?;
        let _permit = import.recovery.acquire_load_permit().await;
        let service = self.clone();
        import.recovery.jobs.run_job(move || service.verify_snapshot(&bytes)).await
    }

    /// Loads the state of the snapshot in `bytes`, and checks it and the queues against the snapshot's verified record.
    pub(super) fn verify_snapshot(&self, bytes: &Bytes) -> Result<VerifiedSnapshot, SnapshotError> {
        let (snapshot, entries) = Snapshot::decode(bytes)?;
        let expected_root = snapshot.record.record.commitment.state_root;
        let block = self.chain.store().load_entries(&snapshot.head, || entries.iter().map(Ok), Some(expected_root))?;
        let header = block.state.header();
        if block.state.compute_report().commitment != snapshot.record.record.commitment
            || (header.number > 0 && snapshot.receipts.compute_root() != header.receipts_root)
        {
            return Err(SnapshotError::WrongState { number: header.number });
        }
        let heads = list_queues(self.chain.id(), block.state.channels().iter_records().map(|(_, record)| record));
        if !heads.iter().map(|(queue, _)| queue).eq(snapshot.queues.iter().map(|queue| &queue.queue)) {
            return Err(SnapshotError::WrongQueues);
        }
        for (queue, (_, head)) in snapshot.queues.iter().zip(&heads) {
            queue.verify(self.node.network.network_id(), head)?;
        }
        let mut verified = VerifiedSnapshot { snapshot, block };
        verified.retain_authentic_nodes();
        Ok(verified)
    }

    /// Returns how many entries `snapshot` omits, or cannot deliver, although their consumption is not proved. A consumer that has failed
    /// to respond since `started_at` is not asked again.
    async fn count_unproved_entries(&self, snapshot: &Snapshot, started_at: Instant) -> u64 {
        let count_unproved = |queue: &interlane_history::QueueSnapshot| {
            queue.find_provable_start(&snapshot.release_nodes).saturating_sub(self.consumed.get_count(queue.queue))
        };
        // The consumer's node that answers can be slightly behind the one that the snapshot's maker asked.
        for delay in [Duration::ZERO, RETRY_DELAY, MAX_CHAIN_LAG] {
            let unproved = snapshot.queues.iter().filter(|queue| count_unproved(queue) > 0);
            let mut consumers = BTreeSet::from_iter(unproved.map(|queue| queue.queue.consumer));
            consumers.retain(|&consumer| !self.consumed.has_failed_since(consumer, started_at));
            if !consumers.is_empty() {
                self.node.runtime.sleep(delay).await;
                self.consumed.refresh_counts(consumers, Duration::ZERO).await;
            }
        }
        snapshot.queues.iter().map(count_unproved).fold(0, u64::saturating_add)
    }

    async fn install_snapshot(
        self: &Arc<Self>,
        VerifiedSnapshot { snapshot, block }: VerifiedSnapshot,
    ) -> Result<(), SnapshotError> {
        let history = self.chain.get_history().map_err(interlane_wire::Refusal::from)?.clone();
        let _guard = self.node.checkpoints.write_lock.lock().await;
        let service = self.clone();
        let write_snapshot = move || {
            let header = *block.state.header();
            // The inputs up to the replaced state may be pruned, so a backfill cannot start at the genesis.
            if service.node.config.retention.is_none() && history.get_earliest_number() == 1 {
                service.chain.store().save_backfill_start()?;
            }
            history.import_snapshot(
                header,
                block.state.compute_state_root(),
                &snapshot.receipts,
                snapshot.queues,
                &snapshot.release_nodes,
            )?;
            service.node.checkpoints.change_log.stop_recording(service.chain.index());
            service.chain.store().replace_state(&block).map_err(crate::StorageError::from)?;
            service.chain.reset_state(block);
            info!(chain = %service.chain.id(), number = header.number, "loaded a snapshot");
            Ok(())
        };
        self.node.runtime.run_blocking(write_snapshot).await
    }
}
