//! Passes on the deliveries of clients that relay for themselves. The receivers check the proofs.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use interlane_network::NetworkError;
use interlane_primitives::{ChainIndex, Delivery};
use interlane_wire::Refusal;
use interlane_wire::base::PostDeliveries;
use interlane_wire::sequencer::SubmitDeliveries;

use crate::ChainHandle;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);

fn convert_error(error: NetworkError) -> Refusal {
    match error {
        NetworkError::Refused(refusal) => refusal,
        error => Refusal::Unavailable(error.to_string()),
    }
}

impl ChainHandle {
    /// Sends a delivery for this chain to the first batcher that takes it. For the ledger it is forced.
    pub async fn submit_delivery(&self, delivery: Arc<Delivery>) -> Result<(), Refusal> {
        if self.index() == ChainIndex::LEDGER {
            return self.force_delivery(delivery).await;
        }
        let request = SubmitDeliveries(vec![delivery]);
        let mut result = Err(Refusal::Unavailable(format!("no batcher of chain {} answered", self.id())));
        for batcher in self.list_batchers() {
            result = match self.node.network.call(batcher, &request, CALL_TIMEOUT).await {
                Ok(mut results) => results.pop().unwrap_or(result),
                Err(error) => Err(convert_error(error)),
            };
            if matches!(result, Ok(()) | Err(Refusal::Invalid(_))) {
                break;
            }
        }
        result
    }

    /// Posts a delivery to every validator, bypassing the sequencers. It succeeds once one has taken it.
    pub async fn force_delivery(&self, delivery: Arc<Delivery>) -> Result<(), Refusal> {
        let request = PostDeliveries(vec![delivery]);
        let validators = self.node.base_client.validators().iter();
        let calls = validators.map(|&validator| self.node.network.call(validator, &request, CALL_TIMEOUT).boxed());
        select_ok(calls).await.map(drop).map_err(convert_error)
    }
}
