//! Finds the snapshots that a chain could load, and loads one of them however their sources fail.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, join, select_all};
use futures::{FutureExt, StreamExt};
use interlane_primitives::{Feature, NodeGroup, NodeId, QueueId, SnapshotId};
use interlane_snapshot::{
    ChunkCache, Import, ProvedManifest, Sources, fetch_proved_manifests, find_credible_start, resume_download,
};
use interlane_wire::snapshot::ManifestSelector;
use tracing::warn;

use super::{LoadedSnapshot, SnapshotError, SnapshotService};
use crate::timing::{MAX_CHAIN_LAG, RETRY_DELAY};

/// The progress of a download is measured for this many peer timeouts.
const MEASURED_TIMEOUT_COUNT: u32 = 15;
/// A download is slow if it needs more than this many further measurements at its rate.
const MAX_REMAINING_MEASUREMENTS: f64 = 8.0;

/// A smaller state is downloaded again in seconds, and is not written twice.
const MIN_CACHED_CHUNK_COUNT: usize = 4;

/// A snapshot that may be loaded.
#[derive(Clone)]
pub(crate) struct SnapshotOffer {
    proved: ProvedManifest,
    /// The node that has offered it, and may be the only one to have it.
    peer: NodeId,
    /// The arguments of the search that has found it, if any other result of that search would do.
    search: Option<(u64, Duration)>,
}

struct Download<'a> {
    peer: NodeId,
    result: BoxFuture<'a, Result<LoadedSnapshot, SnapshotError>>,
    /// The items that it has loaded, now and at the last measurement, and the least number of all of them.
    item_count: Arc<AtomicUsize>,
    measured_count: usize,
    expected_count: usize,
}

impl Download<'_> {
    /// Returns how many periods like the last one the download still needs.
    fn measure_progress(&mut self) -> f64 {
        let previous_count = std::mem::replace(&mut self.measured_count, self.item_count.load(Relaxed));
        self.expected_count.saturating_sub(self.measured_count).max(1) as f64
            / (self.measured_count - previous_count) as f64
    }
}

impl SnapshotService {
    fn list_members(&self) -> Vec<NodeId> {
        let registry = self.node.get_registry();
        registry
            .find_snapshot_group(self.chain.index())
            .map(|group| registry.get_members(NodeGroup::Storage(group)).to_vec())
            .unwrap_or_default()
    }

    /// The chain's own nodes export nothing for replicas.
    fn list_sources(&self) -> Vec<NodeId> {
        let includes_chain_nodes = !self.node.is_replica() || self.node.network.has_upstream();
        let chain_nodes = self.node.shuffle_chain_nodes(self.chain.id()).into_iter().filter(|_| includes_chain_nodes);
        chain_nodes.chain(self.list_members()).collect()
    }

    async fn fetch_manifests(
        &self,
        peers: &[NodeId],
        selector: ManifestSelector,
        grace_period: Duration,
    ) -> Vec<(NodeId, ProvedManifest)> {
        let (network, light_client) = (&self.node.network, self.node.base_client.light_client());
        fetch_proved_manifests(network, light_client, peers, self.chain.id(), selector, grace_period).await
    }

    /// Returns the certified snapshot `id`.
    pub(crate) async fn fetch_manifest(&self, id: &SnapshotId) -> Result<SnapshotOffer, SnapshotError> {
        let mut found =
            self.fetch_manifests(&self.list_members(), ManifestSelector::Hash(id.manifest_hash), Duration::ZERO).await;
        let (peer, mut proved) =
            found.pop().ok_or(SnapshotError::NoSource { chain: self.chain.id(), block_number: id.block_number })?;
        proved.proof.resume_height = id.base_height + 1;
        Ok(SnapshotOffer { proved, peer, search: None })
    }

    async fn fetch_newest_certified(&self, above_number: u64) -> Option<SnapshotOffer> {
        let header = self.node.base.get_finalized().header.clone();
        header.rules.version.has(Feature::CertifiedHistory).then_some(())?;
        let (_, table) = self.node.base_client.fetch_history(header.height).await.ok()?;
        self.fetch_manifest(table.get_snapshots(self.chain.index()).last().filter(|id| id.block_number > above_number)?)
            .await
            .ok()
    }

    /// Returns the newest snapshot above block `above_number` that omits only consumed entries. Sources that have failed come
    /// last, and one that takes `peer_timeout` longer than another is left out.
    pub(crate) async fn find_newest(&self, above_number: u64, peer_timeout: Duration) -> Option<SnapshotOffer> {
        self.find_offer(above_number, peer_timeout, &[]).await
    }

    async fn find_offer(
        &self,
        above_number: u64,
        peer_timeout: Duration,
        excluded_peers: &[NodeId],
    ) -> Option<SnapshotOffer> {
        let peers = Vec::from_iter(self.list_sources().into_iter().filter(|peer| !excluded_peers.contains(peer)));
        let manifests = self.fetch_manifests(&peers, ManifestSelector::NewestAbove(above_number), peer_timeout);
        let (manifests, certified) = join(manifests, self.fetch_newest_certified(above_number)).await;
        let (verifiers, credible_count) = self.node.list_verifiers(self.chain.index());
        let search = Some((above_number, peer_timeout));
        let claims = manifests.iter().filter(|(peer, _)| verifiers.contains(peer)).map(|(_, proved)| &*proved.manifest);
        let certified_starts =
            certified.as_ref().map(|offer| offer.proved.manifest.queue_starts().clone()).unwrap_or_default();
        let get_consumed_count = |queue: QueueId| {
            let known_count = self.consumed.get_count(queue).max(certified_starts.get(&queue).copied().unwrap_or(0));
            known_count.max(find_credible_start(queue, claims.clone(), credible_count))
        };

        let offers =
            manifests.iter().map(|(peer, proved)| SnapshotOffer { proved: proved.clone(), peer: *peer, search });
        let mut offers =
            Vec::from_iter(certified.map(|offer| SnapshotOffer { search, ..offer }).into_iter().chain(offers));
        offers.retain(|offer| {
            self.chain.read_progress().find_committed_state(offer.proved.manifest.commitment()).is_none()
        });
        let get_failure_count = |peer| self.failure_counts.lock().get(&peer).copied().unwrap_or(0);
        offers.sort_by_key(|offer| (get_failure_count(offer.peer), Reverse(offer.proved.manifest.header().number)));
        let started_at = self.node.runtime.now();
        for offer in offers {
            let list_unproved = || {
                let starts = offer.proved.manifest.queue_starts().iter();
                BTreeSet::from_iter(
                    starts
                        .filter(|(queue, start)| **start > get_consumed_count(**queue))
                        .map(|(queue, _)| queue.consumer),
                )
            };
            // The consumer's node that answers can be slightly behind the one that the source has asked.
            for delay in [Duration::ZERO, RETRY_DELAY, MAX_CHAIN_LAG] {
                let mut consumers = list_unproved();
                consumers.retain(|&consumer| !self.consumed.has_failed_since(consumer, started_at));
                if !consumers.is_empty() {
                    self.node.runtime.sleep(delay).await;
                    self.consumed.refresh_counts(consumers, Duration::ZERO).await;
                }
            }
            // A replica may have only its upstream, and no node of the chain takes entries from it.
            if list_unproved().is_empty() || self.node.network.has_upstream() {
                return Some(offer);
            }
            warn!(chain = %self.chain.id(), peer = %offer.peer, "a snapshot omits entries that are not proved consumed");
        }
        None
    }

    fn open_chunk_cache(&self) -> Option<ChunkCache> {
        ChunkCache::new(&self.node.runtime, self.chain.id()).ok().filter(|_| !self.is_cache_disabled.load(Relaxed))
    }

    /// Deletes what downloads have kept.
    pub(crate) async fn clear_chunk_cache(&self) {
        let (runtime, chain) = (self.node.runtime.clone(), self.chain.id());
        if let Err(error) = self.node.runtime.run_blocking(move || ChunkCache::new(&runtime, chain)?.clear()).await {
            warn!(%chain, %error, "failed to delete the chunks of a download");
        }
    }

    fn start_download(
        &self,
        SnapshotOffer { proved: ProvedManifest { manifest, proof }, peer, .. }: SnapshotOffer,
        is_resumable: bool,
    ) -> Download<'_> {
        let sources = Arc::new(Sources::new(&self.node.network, manifest.commitment(), &self.list_sources()));
        let (item_count, expected_count) = (Arc::new(AtomicUsize::new(0)), manifest.count_min_items());
        let counter = item_count.clone();
        let is_cached = is_resumable && manifest.iter_chunks().count() >= MIN_CACHED_CHUNK_COUNT;
        let items = resume_download(sources, manifest.clone(), self.open_chunk_cache().filter(|_| is_cached))
            .inspect(move |_| _ = counter.fetch_add(1, Relaxed));
        let result = Import::new(self.chain.store().clone(), manifest)
            .load_items(&self.node.runtime, items, proof.resume_height)
            .boxed();
        Download { peer, result, item_count, measured_count: 0, expected_count }
    }

    /// Loads `offer`, or another result of its search. Each peer whose snapshot fails is replaced by another, so that one
    /// faulty source cannot force a replay.
    ///
    /// The only source of a snapshot can be slow on purpose. So a slow download continues beside that of another source, at
    /// doubling intervals, and the one that would end later is dropped.
    pub(crate) async fn load(&self, offer: &SnapshotOffer) -> Result<LoadedSnapshot, SnapshotError> {
        let mut downloads = vec![self.start_download(offer.clone(), offer.search.is_some())];
        let Some((above_number, peer_timeout)) = offer.search else { return downloads.remove(0).result.await };
        let record_failure = |download: Download| *self.failure_counts.lock().entry(download.peer).or_default() += 1;
        let (mut slow_count, mut failed_peers) = (0u32, Vec::new());
        loop {
            let first_result = select_all(downloads.iter_mut().map(|download| &mut download.result));
            let outcome = self.node.runtime.timeout(MEASURED_TIMEOUT_COUNT * peer_timeout, first_result).await;
            match outcome.map(|(result, index, _)| (result, index)) {
                Ok((Ok(snapshot), _)) => return Ok(snapshot),
                Ok((Err(error), index)) => {
                    failed_peers.push(downloads[index].peer);
                    record_failure(downloads.remove(index));
                    // The disk may have room for the state only once.
                    if matches!(error, SnapshotError::Io(_) | SnapshotError::Storage(_)) {
                        self.is_cache_disabled.store(true, Relaxed);
                        self.clear_chunk_cache().await;
                    } else if downloads.is_empty()
                        && let Some(other) = self.find_offer(above_number, peer_timeout, &failed_peers).await
                        && !failed_peers.contains(&other.peer)
                    {
                        warn!(chain = %self.chain.id(), %error, "failed to load a snapshot; loading another peer's");
                        downloads.push(self.start_download(other, true));
                    }
                    if downloads.is_empty() {
                        return Err(error);
                    }
                }
                Err(_) => match downloads.iter_mut().map(Download::measure_progress).collect::<Vec<_>>()[..] {
                    [first, second] => record_failure(downloads.remove(usize::from(second >= first))),
                    [remaining] if remaining > MAX_REMAINING_MEASUREMENTS => {
                        slow_count += 1;
                        if slow_count.is_power_of_two() {
                            let other = self.find_offer(above_number, peer_timeout, &[downloads[0].peer]).await;
                            downloads.extend(other.map(|offer| self.start_download(offer, false)));
                        }
                    }
                    _ => {}
                },
            }
        }
    }
}
