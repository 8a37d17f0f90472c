//! Routes the methods of `wire::base` to their handlers.

use std::future::ready;
use std::sync::Arc;

use interlane_primitives::NodeId;
use interlane_wire::base::{
    GetBaseStatus, ListSettlementSnapshots, PostChange, PostDeliveries, PostEpochVote, PostEquivocation, PostFault,
    PostSlots,
};
use interlane_wire::{Method, Refusal};

use crate::admission::apply_to_all;
use crate::validator::Validator;

pub(crate) fn register_handlers(validator: &Arc<Validator>) {
    let shared = validator.clone();
    validator
        .network
        .serve_subscriptions(move |peer, request, publisher| shared.clone().publish_blocks(peer, request, publisher));
    let shared = validator.clone();
    validator.network.serve_calls(move |peer, request| shared.clone().get_blocks(peer, request));
    serve_inline(validator, |validator, _, GetBaseStatus| Ok(validator.get_status()));
    serve_on_thread(validator, |validator, _, request| validator.get_checkpoint(request));
    serve_on_thread(validator, |validator, _, request| validator.get_headers(request));
    serve_on_thread(validator, |validator, peer, ListSettlementSnapshots| {
        validator.check_validator(peer).and_then(|()| validator.list_snapshots())
    });
    let shared = validator.clone();
    validator.network.serve_calls(move |peer, request| shared.clone().get_snapshot(peer, request));

    validator.runtime().spawn(verify_queued_signatures(validator.clone()));
    serve_inline(validator, |validator, peer, PostSlots(slots)| {
        apply_to_all(slots, |slot| validator.admit_slot(peer, &slot))
    });
    serve_inline(validator, Validator::admit_attestation);
    serve_inline(validator, Validator::admit_ledger_transactions);
    serve_inline(validator, |validator, peer, PostEpochVote(vote)| validator.admit_vote(peer, vote));
    serve_inline(validator, |validator, _, PostEquivocation(slots)| validator.admit_equivocation(slots));
    serve_inline(validator, |validator, _, PostChange(change)| validator.admit_change(change));
    serve_inline(validator, |validator, _, PostFault(request)| validator.admit_fault(request));
    serve_on_thread(validator, |validator, _, PostDeliveries(deliveries)| {
        apply_to_all(deliveries, |delivery| validator.admit_delivery(delivery))
    });
}

/// Serves `M` on the connection's task, in the order of arrival.
fn serve_inline<M: Method>(
    validator: &Arc<Validator>,
    handler: impl Fn(&Validator, NodeId, M) -> Result<M::Response, Refusal> + Send + Sync + 'static,
) {
    let shared = validator.clone();
    validator.network.serve_calls(move |peer, request| {
        ready(handler(&shared, peer, request).inspect_err(|refusal| record_refusal::<M>(peer, refusal)))
    });
}

/// Serves `M`, whose handler reads the disk or hashes much data, on the bounded reader threads.
fn serve_on_thread<M: Method>(
    validator: &Arc<Validator>,
    handler: fn(&Validator, NodeId, M) -> Result<M::Response, Refusal>,
) {
    let shared = validator.clone();
    validator.network.serve_calls(move |peer, request| {
        let shared = shared.clone();
        async move {
            let result = shared.run_query(peer, move |validator| handler(validator, peer, request)).await;
            result.inspect_err(|refusal| record_refusal::<M>(peer, refusal))
        }
    });
}

/// The sender of a notification never sees its refusal, so refusals are counted here.
fn record_refusal<M: Method>(peer: NodeId, refusal: &Refusal) {
    metrics::counter!("interlane_base_refused_requests_total", "method" => M::NAME).increment(1);
    tracing::debug!(%peer, method = M::NAME, %refusal, "request refused");
}

/// Fills the signature cache between blocks, which takes most signature checks out of the consensus round.
async fn verify_queued_signatures(validator: Arc<Validator>) {
    loop {
        validator.signatures.queue_signal.notified().await;
        validator.run_blocking(|validator| validator.signatures.verify_queued()).await;
    }
}
