//! Accepts transactions from rollup nodes and deliveries from anyone.

use std::sync::Arc;
use std::time::Duration;

use interlane_channel::ProvenDelivery;
use interlane_follower::BaseView;
use interlane_primitives::limits::MAX_CHAINS;
use interlane_primitives::{ChainId, ChainSpec, Delivery, Item, NodeId};
use interlane_wire::RequestError;
use interlane_wire::sequencer::{AdmittedTransaction, SubmitDeliveries, SubmitTransactions};

use crate::Sequencer;
use crate::batcher::has_usable_header;

const MAX_SUBMITTED_DELIVERIES: usize = 4096;
/// A relayer can hear of a base block just before the sequencer does.
const HEADER_TIMEOUT: Duration = Duration::from_millis(100);
/// Proofs of more entries than this are checked on the compute pool.
const MAX_INLINE_ENTRIES: usize = 512;

pub(crate) fn register_handlers(sequencer: &Arc<Sequencer>) {
    let shared = sequencer.clone();
    // Transactions are queued before the handler returns, which keeps the order of the requests.
    sequencer.network.serve_calls(move |peer, SubmitTransactions(chains)| {
        std::future::ready(admit_transactions(&shared, peer, chains))
    });
    let shared = sequencer.clone();
    sequencer.network.serve_calls(move |_, SubmitDeliveries(deliveries)| admit_deliveries(shared.clone(), deliveries));
}

fn admit_transactions(
    sequencer: &Sequencer,
    peer: NodeId,
    chains: Vec<(ChainId, Vec<AdmittedTransaction>)>,
) -> Result<Vec<(ChainId, RequestError)>, RequestError> {
    if chains.len() > MAX_CHAINS {
        return Err(RequestError::Invalid(format!("chain count is {}, the maximum is {MAX_CHAINS}", chains.len())));
    }
    sequencer.get_readiness().map_err(RequestError::Unavailable)?;
    let view = sequencer.base.get_view();
    let admit_chain = |chain, transactions| {
        let spec = find_batched_chain(sequencer, &view, chain)?;
        // A node admits transactions until its removal is finalized.
        let finalized = &view.finalized().registry;
        let was_chain_node =
            || finalized.find_chain(chain).is_some_and(|(_, spec)| finalized.is_chain_node(spec, peer));
        if !view.registry().is_chain_node(spec, peer) && !was_chain_node() {
            return Err(RequestError::Invalid(format!("node {peer} is not an operator or verifier of chain {chain}")));
        }
        sequencer.slot_chain.lock().check_finality().map_err(RequestError::Unavailable)?;
        sequencer.batcher.lock().queue_transactions(chain, peer, transactions, sequencer.runtime().now())
    };
    let refusals: Vec<_> = (chains.into_iter())
        .filter_map(|(chain, transactions)| Some((chain, admit_chain(chain, transactions).err()?)))
        .collect();
    if !refusals.is_empty() {
        metrics::counter!("interlane_sequencer_refused_submissions_total").increment(refusals.len() as u64);
    }
    sequencer.batch_signal.notify_one();
    Ok(refusals)
}

async fn admit_deliveries(
    sequencer: Arc<Sequencer>,
    deliveries: Vec<Arc<Delivery>>,
) -> Result<Vec<Result<(), RequestError>>, RequestError> {
    if deliveries.len() > MAX_SUBMITTED_DELIVERIES {
        let message = format!("delivery count is {}, the maximum is {MAX_SUBMITTED_DELIVERIES}", deliveries.len());
        return Err(RequestError::Invalid(message));
    }
    sequencer.get_readiness().map_err(RequestError::Unavailable)?;
    let runtime = sequencer.runtime().clone();
    let height = deliveries.iter().map(|delivery| delivery.header.height).max().unwrap_or(0);
    runtime
        .timeout(
            HEADER_TIMEOUT + sequencer.get_round_trip(),
            sequencer.base.wait_until(|view| view.head().header.height >= height),
        )
        .await
        .ok();

    let entry_count: usize = deliveries.iter().map(|delivery| delivery.entries.len()).sum();
    let admit_all = move || {
        let view = sequencer.base.get_view();
        let results = deliveries.into_iter().map(|delivery| admit_delivery(&sequencer, &view, delivery)).collect();
        sequencer.batch_signal.notify_one();
        results
    };
    Ok(if entry_count <= MAX_INLINE_ENTRIES { admit_all() } else { runtime.compute(admit_all).await })
}

fn admit_delivery(sequencer: &Sequencer, view: &BaseView, delivery: Arc<Delivery>) -> Result<(), RequestError> {
    find_batched_chain(sequencer, view, delivery.queue().consumer)?;
    if sequencer.batcher.lock().deliveries.is_duplicate(&delivery) {
        metrics::counter!("interlane_sequencer_duplicate_deliveries_total").increment(1);
        return Ok(());
    }
    let header = delivery.header;
    let refuse_proof = |error: interlane_channel::DeliveryError| {
        metrics::counter!("interlane_sequencer_invalid_deliveries_total").increment(1);
        RequestError::Invalid(error.to_string())
    };
    let chains_root = view.get_chains_root(header).filter(|_| has_usable_header(view, sequencer.parameters(), header));
    let chains_root = chains_root.ok_or_else(|| {
        RequestError::NotFound(format!("{} is not a recent canonical header at height {}", header.hash, header.height))
    })?;
    // The anchor of its batch reaches `header`. A chain skips a whole batch that its rules cannot decode.
    let required = Item::Delivery(delivery.clone()).get_rules_version();
    let active = view.registry().rules.get_version_at(header.height);
    if required > active {
        return Err(RequestError::Invalid(format!(
            "its encoding needs rules version {required}, active version {active}"
        )));
    }
    let proven = ProvenDelivery::new(sequencer.network.network_id(), delivery).map_err(refuse_proof)?;
    proven.check_header(header.hash, chains_root).map_err(refuse_proof)?;
    sequencer.batcher.lock().deliveries.insert(proven).map_err(|error| RequestError::Unavailable(error.to_string()))
}

fn find_batched_chain<'a>(
    sequencer: &Sequencer,
    view: &'a BaseView,
    chain: ChainId,
) -> Result<&'a ChainSpec, RequestError> {
    let registry = view.registry();
    let spec = (registry.find_chain(chain).map(|(_, spec)| spec))
        .filter(|spec| registry.iter_batchers(spec).any(|batcher| batcher == sequencer.network.node_id()))
        .ok_or_else(|| RequestError::NotFound(format!("this sequencer is not a batcher of chain {chain}")))?;
    let upload_error = sequencer.batcher.lock().upload_errors.get(&spec.storage_group).cloned();
    upload_error.map_or(Ok(spec), |error| Err(RequestError::Unavailable(error)))
}
