//! Fetches a snapshot from an untrusted source, checks it and makes it the chain's state.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use interlane_execution::ChainState;
use interlane_network::NetworkError;
use interlane_primitives::{Bytes, ChainIndex, Hash, Height, NodeId};
use interlane_runtime::Instant;
use interlane_wire::rollup::{GetDeliveries, SubscribeSnapshot};
use tracing::{info, warn};

use super::entries::SnapshotEntries;
use super::{CHUNK_BYTES, MAX_SNAPSHOT_BYTES, Snapshot, SnapshotError, SnapshotService};
use crate::chain::{FinalizedBlock, Halt, MAX_CHAIN_LAG, RETRY_DELAY, Recovery};
use crate::consumption::list_queues;

/// Time for a peer to make a snapshot, and then to send each further chunk.
const FIRST_CHUNK_TIMEOUT: Duration = Duration::from_secs(60);
const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);
/// A third of the default duration of the replay that a snapshot saves at least.
const CONSUMER_TIMEOUT: Duration = Duration::from_secs(5);

/// One attempt to replace a chain's finalized block by a snapshot.
pub(crate) struct SnapshotImport<'a> {
    /// The number of that block.
    pub number: u64,
    /// Its [`FinalizedBlock::resume_height`].
    pub resume_height: Height,
    /// See [`SnapshotService::load_snapshot`].
    pub accepts_unproved: bool,
    /// Time for a peer to show that it is running.
    pub peer_timeout: Duration,
    /// The first snapshot that is restored consumes it, and any other builds its own. It must share no arena with a
    /// state that the chain keeps, so that whichever is dropped returns all its memory.
    pub genesis: Option<ChainState>,
    pub recovery: &'a Recovery,
}

enum Source {
    Peer(NodeId),
    /// The chunk hashes of a snapshot that the storage group holds.
    Storage(Vec<Hash>),
}

/// A snapshot whose state and queues match a finalized commitment.
struct VerifiedSnapshot {
    snapshot: Snapshot,
    entries: SnapshotEntries,
    block: FinalizedBlock,
}

fn append_chunk(bytes: &mut Vec<u8>, chunk: &[u8]) -> Result<(), SnapshotError> {
    if (bytes.len() + chunk.len()) as u64 > MAX_SNAPSHOT_BYTES {
        return Err(SnapshotError::TooLarge);
    }
    bytes.extend_from_slice(chunk);
    Ok(())
}

impl SnapshotService {
    /// Tries the chain's other nodes, then the storage group. Returns whether a snapshot was loaded.
    ///
    /// While a consumer is unreachable, nothing proves that the entries that a snapshot omits were consumed. Such a
    /// snapshot is taken only if `import.accepts_unproved` is set and no source has a complete one.
    pub(crate) async fn load_snapshot(self: &Arc<Self>, import: &mut SnapshotImport<'_>) -> Result<bool, Halt> {
        let started_at = self.node.runtime.now();
        let mut sources =
            Vec::from_iter(self.list_responsive_peers(import.peer_timeout).await.into_iter().map(Source::Peer));
        let mut has_listed_storage = self.chain.index() == ChainIndex::LEDGER;
        let mut unproved: Option<(u64, VerifiedSnapshot)> = None;
        let verified = loop {
            if sources.is_empty() && !std::mem::replace(&mut has_listed_storage, true) {
                let listed = interlane_storage::list_snapshots(
                    &self.node.network,
                    &self.chain.get_storage_group(),
                    self.chain.id(),
                )
                .await;
                sources
                    .extend(listed.into_iter().rev().map(|descriptor| Source::Storage(descriptor.value.chunk_hashes)));
            }
            let Some(source) = sources.pop() else {
                let Some((_, verified)) = unproved else { break None };
                let is_usable = import.accepts_unproved || self.wait_for_consumers(&verified.snapshot).await;
                break is_usable.then_some(verified);
            };
            match self.fetch_snapshot(source, import).await {
                Ok(verified) => match self.count_unproved_entries(&verified.snapshot, started_at).await {
                    0 => break Some(verified),
                    entry_count => {
                        warn!(chain = %self.chain.id(), entry_count, "a snapshot omits entries that are not proved consumed");
                        unproved =
                            unproved.filter(|(count, _)| *count <= entry_count).or(Some((entry_count, verified)));
                    }
                },
                Err(SnapshotError::Halt(halt)) => return Err(halt),
                Err(error) => warn!(chain = %self.chain.id(), %error, "skipped a source of snapshots"),
            }
        };
        let Some(verified) = verified else { return Ok(false) };
        let result = self.install_snapshot(verified).await;
        Ok(result.inspect_err(|error| warn!(chain = %self.chain.id(), %error, "failed to store a snapshot")).is_ok())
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

    /// Returns, in random order, the chain's other nodes that respond to an empty request within `timeout`. The first
    /// chunk of a snapshot can take long, so its absence does not show in time that a peer hangs.
    async fn list_responsive_peers(&self, timeout: Duration) -> Vec<NodeId> {
        let (network, request) = (&self.node.network, GetDeliveries { header: None, ranges: Vec::new() });
        // The chain's own nodes make no snapshots for replicas.
        if self.node.is_replica() && !network.has_upstream() {
            return Vec::new();
        }
        let mut peers = network.list_distinct_routes(&self.node.shuffle_chain_nodes(self.chain.id()));
        peers.retain(|&peer| peer != network.node_id());
        let responses = join_all(peers.iter().map(|&peer| network.call(peer, &request, timeout))).await;
        peers.into_iter().zip(responses).filter_map(|(peer, response)| response.is_ok().then_some(peer)).collect()
    }

    async fn download_snapshot(&self, source: Source) -> Result<Vec<u8>, SnapshotError> {
        let (network, mut bytes) = (&self.node.network, Vec::new());
        match source {
            Source::Peer(peer) => {
                let mut chunks = network.subscribe(peer, &SubscribeSnapshot(self.chain.id()));
                let mut timeout = FIRST_CHUNK_TIMEOUT;
                loop {
                    let chunk =
                        match self.node.runtime.timeout(timeout, chunks.next()).await.map_err(NetworkError::from)? {
                            Err(NetworkError::Ended) => break,
                            result => result?,
                        };
                    append_chunk(&mut bytes, &chunk)?;
                    // Only the last chunk is short, so a peer cannot prolong the transfer with small ones.
                    if chunk.len() < CHUNK_BYTES {
                        break;
                    }
                    timeout = CHUNK_TIMEOUT;
                }
            }
            Source::Storage(hashes) => {
                let group = self.chain.get_storage_group();
                for hash in hashes {
                    append_chunk(
                        &mut bytes,
                        &interlane_storage::fetch_snapshot_chunk(network, &group, self.chain.id(), hash).await?,
                    )?;
                }
            }
        }
        Ok(bytes)
    }

    async fn fetch_snapshot(
        self: &Arc<Self>,
        source: Source,
        import: &mut SnapshotImport<'_>,
    ) -> Result<VerifiedSnapshot, SnapshotError> {
        let bytes = Bytes::from(self.download_snapshot(source).await?);
        let _permit = import.recovery.acquire_load_permit().await;
        let (runtime, priority) = (&self.node.runtime, import.recovery.get_priority());
        let (snapshot, entries) = runtime.run_bulk_job(priority, move || Snapshot::decode(&bytes)).await?;
        self.node.base_client.light_client().verify_finality(&snapshot.finality)?.verify_record(&snapshot.record)?;
        let number = snapshot.record.record.commitment.block_number;
        // The resume height is not proved. A wrong one fails the replay, and another snapshot then corrects it.
        let is_pending = number > import.number
            && self.chain.read_progress().find_committed_state(&snapshot.record.record.commitment).is_some();
        if is_pending
            || number < import.number
            || (number, snapshot.head.resume_height) == (import.number, import.resume_height)
        {
            return Err(SnapshotError::Outdated { number });
        }
        let (service, genesis) = (self.clone(), import.genesis.take());
        runtime.run_bulk_job(priority, move || service.verify_snapshot(snapshot, entries, genesis)).await
    }

    /// Restores the state of `snapshot`, and checks it and the queues against the snapshot's verified record.
    fn verify_snapshot(
        &self,
        mut snapshot: Snapshot,
        entries: SnapshotEntries,
        genesis: Option<ChainState>,
    ) -> Result<VerifiedSnapshot, SnapshotError> {
        let genesis = genesis.map_or_else(|| self.chain.build_genesis_state(), Ok)?;
        let block = snapshot.head.restore_block(genesis, entries.iter())?;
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
        let release_log = block.state.release_log().cloned().unwrap_or_default();
        snapshot.release_nodes = interlane_merkle::select_authentic_nodes(&release_log, &snapshot.release_nodes);
        Ok(VerifiedSnapshot { snapshot, entries, block })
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
        VerifiedSnapshot { snapshot, entries, block }: VerifiedSnapshot,
    ) -> Result<(), SnapshotError> {
        let history = self.chain.get_history().map_err(interlane_wire::Refusal::from)?.clone();
        let _guard = self.store.write_lock.lock().await;
        let service = self.clone();
        let write_snapshot = move || {
            let header = *block.state.header();
            history.import_snapshot(
                header,
                block.state.compute_state_root(),
                &snapshot.receipts,
                snapshot.queues,
                &snapshot.release_nodes,
            )?;
            service.store.replace_state(service.chain.index(), &block, entries.iter())?;
            service.chain.reset_state(block);
            info!(chain = %service.chain.id(), number = header.number, "loaded a snapshot");
            Ok(())
        };
        self.node.runtime.run_blocking(write_snapshot).await
    }
}
