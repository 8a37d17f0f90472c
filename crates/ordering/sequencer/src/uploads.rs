//! Cuts batches, has them certified, and hands the certificates to the leaders in the order of their cutting.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use interlane_availability::{certify_batches, find_assembling_leader};
use interlane_follower::BaseView;
use interlane_primitives::limits::{MAX_BATCH_BYTES, MAX_BATCH_GAS, MAX_MANIFEST_BATCHES, MAX_UPLOAD_BYTES};
use interlane_primitives::{
    AvailabilityCertificate, Batch, BatchInfo, Hash, Hashable, Height, Manifest, NodeGroup, NodeId, Usage,
};
use interlane_runtime::Task;
use interlane_wire::sequencer::{AnnounceUpload, AnnouncedBatch, ShareCertificates};
use interlane_wire::storage::UploadBatches;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tracing::warn;

use crate::batcher::CutBatch;
use crate::certificates::{Origin, are_anchors_within_limit, build_key};
use crate::fair_shares::holds_deliveries;
use crate::{Sequencer, peers};

/// Memory of the uploads to one storage group that have no certificate yet.
const MAX_PENDING_BYTES: usize = 64 << 20;
/// What an upload counts against that limit beyond its batches, which bounds their number too.
const UPLOAD_OVERHEAD_BYTES: usize = 64 << 10;
/// A larger batch may have left input behind, so the next cut does not wait for its turn.
const BACKLOG_THRESHOLD: Usage = Usage { bytes: MAX_BATCH_BYTES as u64 * 2 / 3, gas: MAX_BATCH_GAS * 2 / 3 };
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Groups are independent, so one without a quorum delays no other.
struct GroupUploads {
    capacity: Arc<Semaphore>,
    last_task: Option<Task>,
    /// The expiry height and hash of the last manifest.
    last_key: Option<(Height, Hash)>,
}

pub(crate) async fn run_uploads(sequencer: Arc<Sequencer>) {
    let mut groups = BTreeMap::new();
    loop {
        sequencer.batch_signal.notified().await;
        let (view, mut batches) = cut_batches(&sequencer);
        if batches.is_empty() {
            continue;
        }
        let (cut_at, mut has_backlog) = (sequencer.runtime().now(), false);
        let take_hints =
            |cut: &mut CutBatch| ((cut.chain, cut.min_anchor), Arc::from(std::mem::take(&mut cut.signer_hints)));
        let mut hints: BTreeMap<_, _> = batches.iter_mut().map(take_hints).collect();
        for (upload, byte_count) in pack_uploads(&sequencer, &view, batches) {
            has_backlog |= upload.manifest.batches.iter().any(|batch| !batch.usage.fits_within(BACKLOG_THRESHOLD));
            let create_group = || GroupUploads {
                capacity: Arc::new(Semaphore::new(MAX_PENDING_BYTES)),
                last_task: None,
                last_key: None,
            };
            let group = groups.entry(upload.manifest.storage_group).or_insert_with(create_group);
            let cost = (byte_count + UPLOAD_OVERHEAD_BYTES) as u32;
            let has_pending_upload = group.capacity.available_permits() < MAX_PENDING_BYTES;
            let Ok(permit) = group.capacity.clone().try_acquire_many_owned(cost) else {
                // Rollup nodes and relayers submit again whatever is not ordered.
                metrics::counter!("interlane_sequencer_dropped_uploads_total").increment(1);
                continue;
            };
            let predecessor = group.last_key.replace(build_key(&upload.manifest)).filter(|_| has_pending_upload);
            if let Some(leader) = find_assembling_leader(&view, sequencer.network.node_id()) {
                sequencer.network.notify(leader, &AnnounceUpload { manifest: upload.manifest.clone(), predecessor });
            }
            let announced = upload.manifest.batches.iter().zip(upload.batches.clone()).map(|(info, batch)| {
                let signer_hints = hints.remove(&(info.chain, info.min_anchor)).unwrap_or_default();
                (info.chain, AnnouncedBatch { batch, signer_hints })
            });
            sequencer.previews.publish_batches(&Vec::from_iter(announced));
            let task = complete_upload(sequencer.clone(), upload, group.last_task.take(), permit);
            group.last_task = Some(sequencer.runtime().spawn(task));
        }
        // A chain may have had more than one batch of input.
        sequencer.batch_signal.notify_one();
        let next_cut_at = sequencer.schedule.lock().get_next_cut(cut_at, has_backlog);
        sequencer.runtime().sleep_until(next_cut_at).await;
    }
}

fn cut_batches(sequencer: &Sequencer) -> (Arc<BaseView>, Vec<CutBatch>) {
    let (slot_chain, mut batcher) = (sequencer.slot_chain.lock(), sequencer.batcher.lock());
    let view = sequencer.base.get_view();
    let mut batches =
        batcher.cut_deliveries(&view, slot_chain.retry_clock_ms(), |chain| slot_chain.find_delivery_window(chain));
    batches.extend(batcher.cut_transactions(|chain| slot_chain.has_transaction_capacity(chain)));
    if let Some(first_arrival) = batcher.first_arrival.take() {
        sequencer.record_stage("batch", first_arrival);
    }
    (view, batches)
}

/// Encodes `batches` into as few uploads as the limits allow, each with the size of its batches.
fn pack_uploads(sequencer: &Sequencer, view: &BaseView, batches: Vec<CutBatch>) -> Vec<(UploadBatches, usize)> {
    // Storage nodes can be behind the head, so a raised lifetime is used only once its activation is finalized.
    let lifetime = sequencer.parameters().get_effective(&view.finalized().header).certificate_lifetime;
    let expiry_height = view.head().header.height.saturating_add(lifetime);
    let has_regions = !view.registry().get_round_trip().is_zero();
    let mut groups = BTreeMap::<u16, Vec<(UploadBatches, usize)>>::new();
    for CutBatch { chain, items, gas, min_anchor, .. } in batches {
        // A reorg can drop the block that added the chain.
        let Some((_, spec)) = view.registry().find_chain(chain) else { continue };
        let batch = Batch::from_items(&items);
        let uploads = groups.entry(spec.storage_group).or_default();
        let has_capacity = |(upload, byte_count): &mut (UploadBatches, usize)| {
            let min_anchors = upload.manifest.batches.iter().map(|info| info.min_anchor).chain([min_anchor]);
            upload.batches.len() < MAX_MANIFEST_BATCHES
                && *byte_count + batch.0.len() <= MAX_UPLOAD_BYTES
                && are_anchors_within_limit(min_anchors)
                // Each slot that takes a batch repeats its whole certificate, and regions have several slots in a block.
                && (!has_regions || (upload.manifest.batches[0].min_anchor == 0) == (min_anchor == 0))
        };
        let (mut upload, byte_count) = uploads.pop_if(has_capacity).unwrap_or_else(|| {
            let manifest = Manifest { storage_group: spec.storage_group, expiry_height, batches: Vec::new() };
            (UploadBatches { manifest, batches: Vec::new() }, 0)
        });
        let (usage, byte_count) = (Usage { bytes: batch.0.len() as u64, gas }, byte_count + batch.0.len());
        let info = BatchInfo { chain, digest: batch.compute_hash(), usage, min_anchor };
        if holds_deliveries(&info) {
            sequencer.slot_chain.lock().record_deliveries(&info, &items);
        }
        upload.manifest.batches.push(info);
        upload.batches.push(batch);
        uploads.push((upload, byte_count));
    }
    groups.into_values().flatten().collect()
}

/// Uploads at once, but retries and shares the certificate only after `predecessor` has finished.
async fn complete_upload(
    sequencer: Arc<Sequencer>,
    upload: UploadBatches,
    predecessor: Option<Task>,
    _permit: OwnedSemaphorePermit,
) {
    let started_at = sequencer.runtime().now();
    let certify_upload = async || {
        let group = select_storage_nodes(&sequencer.base.get_view(), &upload.manifest);
        certify_batches(&sequencer.network, &group, &upload).await
    };
    let mut result = certify_upload().await;
    if let Some(predecessor) = predecessor {
        predecessor.await.ok();
    }
    // The delay runs from the start of an attempt. After an outage, a queue of failed uploads does not wait in turn.
    let mut retry_at = started_at + RETRY_DELAY;
    while let Err(error) = &result
        && sequencer.base.get_view().head().header.height < upload.manifest.expiry_height
    {
        if sequencer.batcher.lock().upload_errors.insert(upload.manifest.storage_group, error.to_string()).is_none() {
            warn!(%error, storage_group = upload.manifest.storage_group, "retrying an upload of batches");
        }
        sequencer.runtime().sleep_until(retry_at).await;
        retry_at = sequencer.runtime().now() + RETRY_DELAY;
        result = certify_upload().await;
    }
    sequencer.batcher.lock().upload_errors.remove(&upload.manifest.storage_group);
    if let Ok(certificate) = result {
        sequencer.record_stage("certificate", started_at);
        sequencer.schedule.lock().record_certificate(sequencer.runtime().now() - started_at);
        share_certificate(&sequencer, Arc::new(certificate));
    }
}

/// Returns the members of the storage group of `manifest`. New ones wait until their handover is finalized, because a
/// reorg would void their certificates, and the leader may not have received it.
pub(crate) fn select_storage_nodes(view: &BaseView, manifest: &Manifest) -> Vec<NodeId> {
    let group = NodeGroup::Storage(manifest.storage_group);
    let finalized = view.finalized().registry.get_members(group);
    let is_accepted = view.registry().find_former_certifiers(manifest) == Some(finalized);
    if is_accepted { finalized } else { view.registry().get_members(group) }.into()
}

fn share_certificate(sequencer: &Sequencer, certificate: Arc<AvailabilityCertificate>) {
    let view = sequencer.base.get_view();
    let shared = ShareCertificates { certificates: vec![certificate.clone()], is_forwarded: false };
    peers::notify_others(sequencer, view.registry().leaders(), &shared);
    sequencer.slot_chain.lock().insert_certificate(
        certificate,
        sequencer.network.node_id(),
        Origin::Own,
        sequencer.runtime().now(),
    );
    sequencer.slot_signal.notify_one();
}
