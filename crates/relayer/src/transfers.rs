//! The requests that move deliveries: a fetch from the producer's node, and a submission by a route.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use interlane_channel::ProvenDelivery;
use interlane_network::{Encoded, Network, NetworkError};
use interlane_primitives::{BlockRef, Delivery, NodeId, codec};
use interlane_wire::base::PostDeliveries;
use interlane_wire::rollup::{GetDeliveries, QueueRange};
use interlane_wire::sequencer::SubmitDeliveries;
use tracing::debug;

use crate::queue::Route;

/// Ranges in one fetch. Their deliveries always fit one submission.
pub(crate) const MAX_FETCHED_RANGES: usize = 60;
/// The lowest transfer rate that a timeout allows for.
const BYTES_PER_MILLISECOND: usize = 4096;
/// Stands for the transfer time of a fetch, whose size is not known beforehand.
const FETCH_TRANSFER_TIME: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub(crate) struct Transfers {
    pub network: Network,
    pub validators: Arc<[NodeId]>,
    /// The timeout of a request, apart from the time for its bytes.
    pub timeout: Duration,
}

impl Transfers {
    /// Returns the valid deliveries that `node` provides for `ranges`. Their headers are not checked.
    pub async fn fetch_deliveries(
        self,
        node: NodeId,
        header: BlockRef,
        ranges: Vec<QueueRange>,
    ) -> Vec<ProvenDelivery> {
        let request = GetDeliveries { header: Some(header), ranges };
        let answers = self.network.call(node, &request, self.compute_timeout(0) + FETCH_TRANSFER_TIME).await;
        let answers = answers.inspect_err(|error| debug!(%node, %error, "cannot fetch deliveries")).unwrap_or_default();
        let deliveries = answers.into_iter().zip(&request.ranges).filter_map(|(answer, range)| {
            let delivery = answer.inspect_err(|error| debug!(%node, queue = %range.queue, %error, "no proof")).ok()?;
            ((delivery.queue(), delivery.start) == (range.queue, range.start)).then_some(delivery)
        });
        deliveries.filter_map(|delivery| ProvenDelivery::new(self.network.network_id(), delivery).ok()).collect()
    }

    /// Returns those of `deliveries` that `route` refused. An error concerns the route itself.
    pub async fn submit_deliveries(
        self,
        route: Route,
        deliveries: Vec<Arc<Delivery>>,
    ) -> Result<Vec<Arc<Delivery>>, NetworkError> {
        let timeout = self.compute_timeout(codec::get_encoded_length(&deliveries));
        match route {
            Route::Batcher(batcher) => {
                let request = SubmitDeliveries(deliveries);
                let results = self.network.call(batcher, &request, timeout).await?;
                let refused = request.0.into_iter().zip(results).filter_map(|(delivery, result)| {
                    let error = result.err()?;
                    debug!(%batcher, queue = %delivery.queue(), %error, "delivery refused");
                    Some(delivery)
                });
                Ok(refused.collect())
            }
            // Validators do not forward deliveries, and any of them may propose the next block.
            Route::Validators => {
                let request = Encoded::new(&PostDeliveries(deliveries));
                let calls = self
                    .validators
                    .iter()
                    .map(|&validator| self.network.call_encoded(validator, &request, timeout).boxed());
                select_ok(calls).await.map(|_| Vec::new())
            }
        }
    }

    fn compute_timeout(&self, byte_count: usize) -> Duration {
        self.timeout + Duration::from_millis((byte_count / BYTES_PER_MILLISECOND) as u64)
    }
}
