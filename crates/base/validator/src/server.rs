//! Routes the methods of `wire::base` to their handlers.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;

use futures::channel::oneshot;
use futures::{FutureExt, TryFutureExt};
use interlane_primitives::NodeId;
use interlane_wire::base::{
    CompressedAttestation, GetBaseStatus, GetHistoryTable, GetSettlementState, ListSettlementSnapshots,
    MAX_CHANGE_OPERATIONS, PostChange, PostDeliveries, PostEpochVote, PostEquivocation, PostFault,
    PostLedgerTransactions, PostReadiness, PostSlots,
};
use interlane_wire::{Method, RequestError, Undecoded};
use parking_lot::Mutex;

use crate::admission::apply_to_all;
use crate::validator::Validator;

const MAX_INLINE_SLOTS: usize = 16;
const MAX_INLINE_REPORT_BYTES: usize = 64 << 10;
const MAX_INLINE_EXPANSION_RATIO: usize = 4;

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
    serve_on_thread(validator, |validator, _, GetHistoryTable| validator.prove_history());
    serve_on_thread(validator, |validator, _, request| validator.get_inputs(request));
    serve_on_thread(validator, |validator, _, GetSettlementState { height }| validator.get_settlement_state(height));
    serve_on_thread(validator, |validator, peer, ListSettlementSnapshots| {
        validator.check_validator(peer).and_then(|()| validator.list_snapshots())
    });
    let shared = validator.clone();
    validator.network.serve_calls(move |peer, request| shared.clone().get_snapshot(peer, request));

    validator.runtime().spawn(verify_queued_signatures(validator.clone()));
    serve_method(validator, route_slots, |validator, peer, PostSlots(slots)| {
        apply_to_all(slots, |slot| validator.admit_slot(peer, &slot))
    });
    serve_method(validator, route_attestation, Validator::admit_attestation);
    serve_ledger_transactions(validator);
    serve_inline(validator, |validator, peer, PostEpochVote(vote)| validator.admit_vote(peer, vote));
    serve_on_thread(validator, |validator, _, PostEquivocation(slots)| validator.admit_equivocation(slots));
    serve_method(validator, route_change, |validator, _, PostChange(change)| validator.admit_change(change));
    serve_on_thread(validator, |validator, peer, PostReadiness(signal)| validator.admit_readiness(peer, signal));
    serve_on_thread(validator, Validator::admit_history_signals);
    serve_on_thread(validator, |validator, _, PostFault(request)| validator.admit_fault(request));
    serve_on_thread(validator, |validator, _, PostDeliveries(deliveries)| {
        apply_to_all(deliveries, |delivery| validator.admit_delivery(delivery))
    });
}

/// Where a request is handled.
enum Route<M> {
    /// On the connection's task, in the order of arrival. Consensus shares its threads.
    Inline(M),
    /// On the bounded reader threads, in the peer's turn. The request waits for it encoded.
    Thread,
}

type Routing<M> = Result<Route<M>, RequestError>;
type Handler<M> = fn(&Validator, NodeId, M) -> Result<<M as Method>::Response, RequestError>;

/// Another signer's slot needs a check of its signature.
fn route_slots(validator: &Validator, peer: NodeId, request: &Undecoded<PostSlots>) -> Routing<PostSlots> {
    if validator.check_sequencer(peer).is_err() {
        return Ok(Route::Thread);
    }
    let PostSlots(slots) = request.decode()?;
    let is_cheap = slots.len() <= MAX_INLINE_SLOTS && slots.iter().all(|slot| slot.header.signature.signer == peer);
    Ok(if is_cheap { Route::Inline(PostSlots(slots)) } else { Route::Thread })
}

fn route_attestation(
    validator: &Validator,
    peer: NodeId,
    request: &Undecoded<CompressedAttestation>,
) -> Routing<CompressedAttestation> {
    let request = request.decode()?;
    validator.check_attester(peer, &request)?;
    let max_length = MAX_INLINE_REPORT_BYTES.min(MAX_INLINE_EXPANSION_RATIO * request.reports.0.len());
    Ok(if request.reports.get_uncompressed_length() <= max_length { Route::Inline(request) } else { Route::Thread })
}

/// Anyone may post a change, and its signatures follow its operations.
fn route_change(_: &Validator, _: NodeId, request: &Undecoded<PostChange>) -> Routing<PostChange> {
    match request.peek_operation_count() {
        0..=MAX_CHANGE_OPERATIONS => Ok(Route::Thread),
        count => {
            Err(RequestError::Invalid(format!("operation count is {count}, the maximum is {MAX_CHANGE_OPERATIONS}")))
        }
    }
}

/// Serves `M`, whose handler takes no longer than the transfer of its request, or first authorizes the peer.
fn serve_inline<M: Method>(validator: &Arc<Validator>, handler: Handler<M>) {
    serve_method(validator, |_, _, request| request.decode().map(Route::Inline), handler);
}

/// Serves `M`, whose handler reads the disk, hashes much data, or checks signatures for any peer.
fn serve_on_thread<M: Method>(validator: &Arc<Validator>, handler: Handler<M>) {
    serve_method(validator, |_, _, _| Ok(Route::Thread), handler);
}

fn serve_method<M: Method>(
    validator: &Arc<Validator>,
    select_route: fn(&Validator, NodeId, &Undecoded<M>) -> Routing<M>,
    handler: Handler<M>,
) {
    let shared = validator.clone();
    validator.network.serve_calls(move |peer, request| {
        let result = match select_route(&shared, peer, &request) {
            Err(refusal) => ready(Err(refusal)).left_future(),
            Ok(Route::Inline(request)) => ready(handler(&shared, peer, request)).left_future(),
            Ok(Route::Thread) => {
                let shared = shared.clone();
                async move { shared.run_query(peer, move |validator| handler(validator, peer, request.decode()?)).await }
                    .right_future()
            }
        };
        result.inspect_err(move |refusal| record_refusal::<M>(peer, refusal))
    });
}

/// Recovers senders on one thread for each validator. Its requests keep their order, and so each sender's nonces do.
fn serve_ledger_transactions(validator: &Arc<Validator>) {
    let (shared, last_requests) = (validator.clone(), Mutex::new(BTreeMap::new()));
    validator.network.serve_calls(move |peer, request: Undecoded<PostLedgerTransactions>| {
        let (completion, completed) = oneshot::channel::<()>();
        let previous = shared.check_validator(peer).map(|()| {
            let mut last_requests = last_requests.lock();
            if !last_requests.contains_key(&peer) {
                last_requests.retain(|&other, _| shared.check_validator(other).is_ok());
            }
            last_requests.insert(peer, completed)
        });
        let shared = shared.clone();
        let result = async move {
            if let Some(previous) = previous? {
                let _ = previous.await;
            }
            let result = shared
                .run_blocking(move |validator| validator.admit_ledger_transactions(peer, request.decode()?))
                .await;
            drop(completion);
            result
        };
        result.inspect_err(move |refusal| record_refusal::<PostLedgerTransactions>(peer, refusal))
    });
}

/// The sender of a notification never sees its refusal, so refusals are counted here.
fn record_refusal<M: Method>(peer: NodeId, refusal: &RequestError) {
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
