//! How false deliveries enter the system: through public endpoints, or in a sequencer's own batches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_follower::BaseView;
use interlane_network::NetworkError;
use interlane_primitives::{
    AvailabilityCertificate, Batch, BatchInfo, ChainId, Delivery, Hashable, Height, Item, Manifest, NodeId, Usage,
    get_quorum,
};
use interlane_wire::base::PostDeliveries;
use interlane_wire::sequencer::{ShareCertificates, SubmitDeliveries};
use interlane_wire::storage::UploadBatches;

use crate::ByzantineNode;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// A delivery that must have no effect, or none yet.
pub(crate) struct Forgery {
    pub delivery: Arc<Delivery>,
    /// The chain that gets the delivery.
    pub chain: ChainId,
    /// What a sequencer declares for the batch.
    pub min_anchor: Height,
}

impl Forgery {
    pub fn new(delivery: impl Into<Arc<Delivery>>) -> Self {
        let delivery = delivery.into();
        Self { chain: delivery.queue().consumer, min_anchor: delivery.header.height, delivery }
    }
}

pub(crate) fn send_forgeries(liar: &Arc<ByzantineNode>, view: &Arc<BaseView>, forgeries: Vec<Forgery>) {
    let Some(first) = forgeries.first().map(|forgery| forgery.delivery.clone()) else { return };
    let (registry, runtime) = (view.registry(), liar.network.runtime());
    let mut by_group: BTreeMap<u16, Vec<Forgery>> = BTreeMap::new();
    let mut by_batcher: BTreeMap<NodeId, Vec<Arc<Delivery>>> = BTreeMap::new();
    liar.record_effect("forged_deliveries_sent", forgeries.len());
    for forgery in forgeries {
        let Some((_, spec)) = registry.find_chain(forgery.chain) else { continue };
        let Some(batcher) = registry.iter_batchers(spec).next() else { continue };
        if registry.sequencers.contains(&liar.network.node_id()) {
            by_group.entry(spec.storage_group).or_default().push(forgery);
        } else {
            by_batcher.entry(batcher).or_default().push(forgery.delivery);
        }
    }
    for (group, forgeries) in by_group {
        runtime.spawn(certify_forgeries(liar.clone(), view.clone(), group, forgeries));
    }
    for (batcher, deliveries) in by_batcher {
        let (liar, answer) = (liar.clone(), liar.network.call(batcher, &SubmitDeliveries(deliveries), CALL_TIMEOUT));
        runtime.spawn(async move {
            let refusal_count = answer.await.into_iter().flatten().filter(Result::is_err).count();
            liar.record_effect("forged_deliveries_refused_by_batchers", refusal_count);
        });
    }
    for &validator in registry.validators() {
        let (liar, answer) =
            (liar.clone(), liar.network.call(validator, &PostDeliveries(vec![first.clone()]), CALL_TIMEOUT));
        runtime.spawn(async move {
            let is_refused = matches!(answer.await, Err(NetworkError::Refused(_)));
            liar.record_effect("forged_deliveries_refused_by_validators", is_refused.into());
        });
    }
}

/// Uploads one batch for each forgery, and offers the certificate to every sequencer that may lead.
async fn certify_forgeries(liar: Arc<ByzantineNode>, view: Arc<BaseView>, storage_group: u16, forgeries: Vec<Forgery>) {
    let create_batch = |Forgery { delivery, chain, min_anchor }| {
        let gas = delivery.compute_declared_gas();
        let batch = Batch::from_items(&[Item::Delivery(delivery)]);
        let usage = Usage { bytes: batch.0.len() as u64, gas };
        (BatchInfo { chain, digest: batch.compute_hash(), usage, min_anchor }, batch)
    };
    let (infos, batches) = forgeries.into_iter().map(create_batch).unzip();
    let expiry_height = view.head().header.height
        + liar.genesis.parameters.get_effective(&view.finalized().header).certificate_lifetime;
    let upload = UploadBatches { manifest: Manifest { storage_group, expiry_height, batches: infos }, batches };

    let members = &view.registry().storage_groups[usize::from(storage_group)];
    let answers: FuturesUnordered<_> =
        members.iter().map(|&member| liar.network.call(member, &upload, CALL_TIMEOUT)).collect();
    let quorum = get_quorum(members.len());
    let signatures: Vec<_> = answers.filter_map(|answer| std::future::ready(answer.ok())).take(quorum).collect().await;
    if signatures.len() == quorum {
        liar.record_effect("forged_batches_certified", upload.batches.len());
        let certificate = Arc::new(AvailabilityCertificate { manifest: upload.manifest, signatures });
        liar.network.broadcast(
            view.registry().leaders(),
            &ShareCertificates { certificates: vec![certificate], is_forwarded: false },
        );
    }
}
