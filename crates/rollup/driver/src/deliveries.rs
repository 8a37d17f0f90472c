//! Passes on the deliveries of clients that relay for themselves. The receivers check the proofs.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use interlane_network::NetworkError;
use interlane_primitives::{ChainIndex, Delivery};
use interlane_wire::RequestError;
use interlane_wire::base::PostDeliveries;
use interlane_wire::sequencer::SubmitDeliveries;

use crate::context::NodeContext;
use crate::tracker::ChainTracker;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

fn convert_error(error: NetworkError) -> RequestError {
    match error {
        NetworkError::Refused(refusal) => refusal,
        error => RequestError::Unavailable(error.to_string()),
    }
}

/// Sends a delivery for this chain to the first batcher that takes it. For the ledger it is forced.
pub(crate) async fn submit_delivery(
    node: &NodeContext,
    chain: &ChainTracker,
    delivery: Arc<Delivery>,
) -> Result<(), RequestError> {
    if chain.index() == ChainIndex::LEDGER {
        return force_delivery(node, delivery).await;
    }
    let request = SubmitDeliveries(vec![delivery]);
    let mut result = Err(RequestError::Unavailable(format!("no batcher of chain {} answered", chain.id())));
    for batcher in chain.list_batchers() {
        result = match node.network.call(batcher, &request, CALL_TIMEOUT).await {
            Ok(mut results) => results.pop().unwrap_or(result),
            Err(error) => Err(convert_error(error)),
        };
        if matches!(result, Ok(()) | Err(RequestError::Invalid(_))) {
            break;
        }
    }
    result
}

/// Posts a delivery to every validator, bypassing the sequencers. It succeeds once one has taken it.
pub(crate) async fn force_delivery(node: &NodeContext, delivery: Arc<Delivery>) -> Result<(), RequestError> {
    let request = PostDeliveries(vec![delivery]);
    let validators = node.base_client.list_recipients().into_iter();
    let calls = validators.map(|validator| node.network.call(validator, &request, CALL_TIMEOUT).boxed());
    select_ok(calls).await.map(drop).map_err(convert_error)
}
