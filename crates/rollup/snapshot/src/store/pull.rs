//! Stores a new snapshot from its chain's verifiers, or a certified one from the storage group.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use interlane_light_client::LightClient;
use interlane_primitives::{
    ChainId, ChainRecord, FinalityProof, Hashable, Height, Inclusion, NodeId, QueueId, SnapshotId,
};
use interlane_wire::snapshot::{ManifestSelector, SnapshotProof};
use itertools::Itertools;
use tracing::{info, warn};

use super::SnapshotStore;
use super::chain::{SnapshotRecord, StoredSnapshot, Transfer};
use super::transfer::SnapshotTransfer;
use crate::sources::IDLE_TIMEOUT;
use crate::{
    Manifest, ProvedManifest, QueueStarts, SnapshotError, Sources, VerifiedManifest, fetch_manifests,
    fetch_proved_manifests, find_credible_start,
};

/// How long the other sources may take after the first manifest, and a consumer's sources after the producer's.
const MANIFEST_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// Requests, a grace period apart, for the manifests of enough verifiers, or for that of a consumer.
const ATTEMPT_COUNT: u32 = 4;
/// A pull ends after this time unless a correct verifier has its block. Faulty sources could prolong it at will.
const SOURCE_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// One chain at the height of a [`Target`].
#[derive(Clone)]
pub struct ChainTarget {
    /// Verified under the target's header.
    pub record: Inclusion<ChainRecord>,
    pub verifiers: Vec<NodeId>,
    /// How many of `verifiers` include a correct one.
    pub credible_count: usize,
    /// Its storage group.
    pub members: Vec<NodeId>,
    /// Every node that may have its snapshot.
    pub sources: Vec<NodeId>,
}

impl ChainTarget {
    fn has_correct_source<T>(&self, offers: &[(NodeId, T)]) -> bool {
        offers.iter().filter(|(peer, _)| self.verifiers.contains(peer)).count() >= self.credible_count
    }
}

/// A finalized base height at which the chains get snapshots.
pub struct Target {
    pub height: Height,
    pub finality: FinalityProof,
    pub chains: BTreeMap<ChainId, ChainTarget>,
}

impl SnapshotStore {
    /// Stores the snapshot of `chain` at `target`, whose newest certified snapshot is `previous`. Nodes get equal results from the
    /// same sources. A repeated call is cheap, and finds higher starts of the queues if more consumers have answered.
    ///
    /// It writes only verified parts, and the next call continues after a failure or a restart.
    pub async fn pull_snapshot(
        &self,
        target: &Target,
        chain: ChainId,
        previous: Option<SnapshotId>,
    ) -> Result<SnapshotId, SnapshotError> {
        let own = &target.chains[&chain];
        let (ChainRecord { commitment, input, .. }, snapshots) = (own.record.record, self.open_chain(chain).await?);
        let (runtime, mut offers) = (self.network.runtime(), Vec::new());
        // A faulty verifier can answer first, with tiny chunks. The correct ones have the block after their next checkpoint.
        for _ in 0..ATTEMPT_COUNT {
            offers = fetch_manifests(&self.network, &own.sources, commitment, MANIFEST_GRACE_PERIOD).await;
            if offers.is_empty() || own.has_correct_source(&offers) {
                break;
            }
            runtime.sleep(MANIFEST_GRACE_PERIOD).await;
        }
        let held = snapshots.select_snapshots(|id| id.block_number == commitment.block_number).into_iter();
        // A plan with too large chunks fails at once, but one with tiny chunks would only be slow.
        let offered = offers.iter().map(|(_, plan)| plan.clone());
        let offered = offered.sorted_by_key(|plan| plan.manifest().state_chunks.len());
        let plans = held.map(|(snapshot, _)| snapshot.manifest.clone()).chain(offered);
        let plans =
            Vec::from_iter(plans.dedup_by(|left, right| left.manifest().state_chunks == right.manifest().state_chunks));
        let Some(first_plan) = plans.first() else {
            return Err(SnapshotError::NoSource { chain, block_number: commitment.block_number });
        };
        let sources = Sources::new(&self.network, &commitment, &own.sources);
        let previous = snapshots.select_snapshots(|id| Some(*id) == previous).pop();
        let previous_starts =
            previous.map(|(previous, _)| previous.manifest.queue_starts().clone()).unwrap_or_default();
        let mut starts = self.find_starts(target, own, first_plan, &previous_starts).await;
        // Entries can have been pruned before a chain's first certificate, and no consumer that is down proves that.
        let claims =
            Vec::from_iter(offers.iter().filter(|(peer, _)| own.verifiers.contains(peer)).map(|(_, claim)| &**claim));
        for (&queue, start) in &mut starts {
            let credible_start = find_credible_start(queue, claims.iter().copied(), own.credible_count);
            if credible_start > *start
                && sources.fetch_queue_chunk(first_plan.clone(), queue, *start, None).await.is_err()
            {
                *start = credible_start;
            }
        }
        let is_equal = |(held, _): &(Arc<StoredSnapshot>, _)| {
            *held.manifest.queue_starts() == starts && snapshots.holds_snapshot(&held.record.id)
        };
        if let Some((held, _)) =
            snapshots.select_snapshots(|id| id.base_height == target.height).into_iter().find(is_equal)
        {
            return Ok(held.record.id);
        }
        let resume_height = if input.number == commitment.block_number { target.height + 1 } else { 0 };
        let proof = SnapshotProof { finality: target.finality.clone(), record: own.record.clone(), resume_height };
        let wait_for_unverified_sources = async {
            loop {
                runtime.sleep(SOURCE_CHECK_INTERVAL).await;
                if !own
                    .has_correct_source(&fetch_manifests(&self.network, &own.verifiers, commitment, IDLE_TIMEOUT).await)
                {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            result = self.store_snapshot(Transfer::Pull, &plans, &starts, proof, target.height, &own.sources) => result,
            () = wait_for_unverified_sources => Err(SnapshotError::UnverifiedSources { block_number: commitment.block_number }),
        }
    }

    /// Stores the certified snapshot `id` of `chain` from `peers`, or those of its parts that are missing.
    pub async fn copy_snapshot(
        &self,
        light_client: &LightClient,
        chain: ChainId,
        id: SnapshotId,
        peers: &[NodeId],
    ) -> Result<(), SnapshotError> {
        let snapshots = self.open_chain(chain).await?;
        if snapshots.holds_snapshot(&id) {
            return Ok(());
        }
        let ProvedManifest { manifest, proof } = match snapshots.select_snapshots(|other| *other == id).pop() {
            Some((held, _)) => ProvedManifest { manifest: held.manifest.clone(), proof: held.record.proof.clone() },
            None => {
                let selector = ManifestSelector::Hash(id.manifest_hash);
                let mut found =
                    fetch_proved_manifests(&self.network, light_client, peers, chain, selector, Duration::ZERO).await;
                let (_, mut proved) =
                    found.pop().ok_or(SnapshotError::NoSource { chain, block_number: id.block_number })?;
                proved.proof.resume_height = 0;
                proved
            }
        };
        let (starts, plans) = (manifest.queue_starts().clone(), [manifest]);
        let stored_id = self.store_snapshot(Transfer::Copy, &plans, &starts, proof, id.base_height, peers).await?;
        (stored_id == id).then_some(()).ok_or(SnapshotError::InvalidManifest("its chunks are not canonical"))
    }

    /// A queue whose consumer proves nothing keeps its previous start.
    async fn find_starts(
        &self,
        target: &Target,
        own: &ChainTarget,
        plan: &VerifiedManifest,
        previous: &QueueStarts,
    ) -> QueueStarts {
        let find_start = |(queue, leaf_count): (QueueId, u64)| async move {
            let previous_start = previous.get(&queue).copied().unwrap_or(0);
            let Some(consumer) = target.chains.get(&queue.consumer).filter(|_| previous_start < leaf_count) else {
                return (queue, previous_start.min(leaf_count));
            };
            let deadline = self.network.runtime().now() + MANIFEST_GRACE_PERIOD * ATTEMPT_COUNT;
            loop {
                let start = self.consumers.find_start(&self.network, plan, queue, consumer, &own.members).await;
                if start.is_some() || self.network.runtime().now() >= deadline {
                    return (queue, start.unwrap_or(0).max(previous_start).min(leaf_count));
                }
                self.network.runtime().sleep(MANIFEST_GRACE_PERIOD).await;
            }
        };
        let queues = Vec::from_iter(plan.iter_queues().map(|(queue, head)| (queue, head.leaf_count)));
        join_all(queues.into_iter().map(find_start)).await.into_iter().collect()
    }

    /// Stores the snapshot of the block of `plans`, through the first one whose chunks the sources supply.
    async fn store_snapshot(
        &self,
        kind: Transfer,
        plans: &[Arc<VerifiedManifest>],
        starts: &QueueStarts,
        proof: SnapshotProof,
        base_height: Height,
        peers: &[NodeId],
    ) -> Result<SnapshotId, SnapshotError> {
        let (commitment, runtime) = (proof.record.record.commitment, self.network.runtime());
        let (snapshots, started_at) = (self.open_chain(commitment.chain).await?, runtime.now());
        let (guard, shared) = (snapshots.write_lock.clone().lock_owned().await, snapshots.clone());
        let planned_hashes = plans.iter().flat_map(|plan| plan.iter_chunks()).map(|(_, hash)| hash);
        snapshots.resumable.lock()[kind as usize] = planned_hashes.collect();
        // What earlier attempts have left of other blocks is deleted first, so that failures cannot fill the disk.
        let guard = Arc::new(runtime.run_blocking(move || shared.delete_snapshots(&[]).map(|()| guard)).await?);
        let mut held = snapshots.select_snapshots(|_| true);
        let base_index = held.iter().position(|(held, _)| held.record.id.block_number <= commitment.block_number);
        let base = match base_index {
            Some(index) => Some(held.swap_remove(index)),
            None => held.pop(),
        };
        let start_transfer = |plan: &Arc<VerifiedManifest>| {
            Arc::new(SnapshotTransfer {
                chain: snapshots.clone(),
                _guard: guard.clone(),
                sources: Sources::new(&self.network, &commitment, peers).with_pacer(self.pacer.clone()),
                plan: plan.clone(),
                base: base.clone(),
                max_chunk_entries: self.max_chunk_entries,
                chunk_permits: self.chunk_permits.clone(),
            })
        };
        let transfer = start_transfer(&plans[0]);
        let store_parts = async {
            let receipt_pages = transfer.store_receipts().await?;
            let queues = Vec::from_iter(
                transfer.plan.iter_queues().map(|(queue, head)| (queue, starts[&queue]..head.leaf_count)),
            );
            let queue_chunks = transfer.store_queues(queues.into_iter()).await?;
            let mut state_chunks = transfer.store_state().await;
            for plan in &plans[1..] {
                if let Err(error) = &state_chunks {
                    warn!(chain = %commitment.chain, %error, "trying another division of a snapshot's state");
                    state_chunks = start_transfer(plan).store_state().await;
                }
            }
            Ok::<_, SnapshotError>((receipt_pages, queue_chunks, state_chunks?))
        };
        let result = store_parts.await;
        snapshots.update_completeness();
        let (receipt_pages, queue_chunks, state_chunks) = result?;

        let manifest = Manifest { queue_starts: starts.clone(), state_chunks, ..plans[0].manifest().clone() };
        let (chain, block_number, manifest_hash) =
            (proof.record.proof.index, commitment.block_number, manifest.compute_hash());
        let id = SnapshotId { chain, base_height, block_number, manifest_hash };
        let manifest = Arc::new(manifest.verify(self.network.network_id(), &commitment)?);
        let snapshot = StoredSnapshot { record: SnapshotRecord { id, proof, queue_chunks, receipt_pages }, manifest };
        let insert_snapshot = move || {
            snapshots.insert_snapshot(snapshot)?;
            snapshots.resumable.lock()[kind as usize].clear();
            snapshots.delete_snapshots(&[]).map(|()| drop(guard))
        };
        runtime.run_blocking(insert_snapshot).await?;
        let duration = runtime.now() - started_at;
        info!(chain = %commitment.chain, base_height, block_number, ?duration, "stored a snapshot");
        Ok(id)
    }
}
