//! The requests that move deliveries: a fetch from the producer's node, and a submission by a route.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use interlane_channel::ProvenDelivery;
use interlane_follower::BaseClient;
use interlane_follower::ViewWatch;
use interlane_network::{Encoded, Network, NetworkError};
use interlane_primitives::limits::{MAX_DELIVERY_BYTES, MAX_DELIVERY_ENTRIES, MAX_DELIVERY_GAS};
use interlane_primitives::{Address, BlockRef, Delivery, NodeId, Parameters, codec};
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
/// How much later than another batcher one may answer. A delivery takes several of its round trips.
pub(crate) const MAX_EXTRA_BATCHER_LATENCY: Duration = Duration::from_millis(40);

#[derive(Clone)]
pub(crate) struct Transfers {
    pub network: Network,
    pub base_client: BaseClient,
    /// The timeout of a request, apart from the time for its bytes.
    pub timeout: Duration,
    /// The longest between two nodes. A batcher that is only distant is not slow.
    pub round_trip: Duration,
    pub payee: Option<Address>,
    /// Those of the genesis.
    pub parameters: Parameters,
}

impl Transfers {
    /// Returns the deliveries for `ranges` from whichever of `nodes` first proves them all, with that node. If none
    /// does, returns the most that one has proved. A node may use another recent header of `base` than `header`.
    pub async fn fetch_deliveries(
        self,
        nodes: Vec<NodeId>,
        header: BlockRef,
        base: ViewWatch,
        ranges: Vec<QueueRange>,
    ) -> (Option<NodeId>, Vec<ProvenDelivery>) {
        let (request, base) = (&GetDeliveries { header: Some(header), ranges }, &base);
        let attempt = |node| {
            self.request_deliveries(node, request).map(move |mut deliveries| {
                let view = base.get_view();
                let finalized = &view.finalized().header;
                // A correct node's header is at most a quarter of the window old, and batchers refuse one past a half.
                let max_age = self.parameters.get_effective(finalized).proof_window.saturating_mul(3) / 8;
                deliveries.retain(|proven| {
                    let header = proven.delivery().header;
                    finalized.height.saturating_sub(header.height) <= max_age
                        && view
                            .get_chains_root(header)
                            .is_some_and(|root| proven.check_header(header.hash, root).is_ok())
                });
                let is_complete = deliveries.len() == request.ranges.len()
                    && !deliveries
                        .iter()
                        .zip(&request.ranges)
                        .any(|(proven, range)| is_truncated(proven.delivery(), range));
                if is_complete { Ok((Some(node), deliveries)) } else { Err(deliveries) }
            })
        };
        // A hung node must not hold up a range that the others cannot prove either, as after a reorg.
        let should_give_up = |failures: &[&_], unfinished_count| failures.len() > unfinished_count;
        let result = self.network.hedge_requests::<GetDeliveries, _, _, _>(nodes, attempt, should_give_up).await;
        let measure_response = |deliveries: &Vec<ProvenDelivery>| {
            (deliveries.len(), deliveries.iter().map(|proven| proven.delivery().entries.len()).sum::<usize>())
        };
        result.unwrap_or_else(|partial| (None, partial.into_iter().max_by_key(measure_response).unwrap_or_default()))
    }

    /// Returns the well-formed deliveries that `node` provides. Their headers are not checked.
    async fn request_deliveries(&self, node: NodeId, request: &GetDeliveries) -> Vec<ProvenDelivery> {
        let responses = self.network.call(node, request, self.compute_timeout(0) + FETCH_TRANSFER_TIME).await;
        let responses =
            responses.inspect_err(|error| debug!(%node, %error, "cannot fetch deliveries")).unwrap_or_default();
        let deliveries = responses.into_iter().zip(&request.ranges).filter_map(|(response, range)| {
            let mut delivery =
                response.inspect_err(|error| debug!(%node, queue = %range.queue, %error, "no proof")).ok()?;
            Arc::make_mut(&mut delivery).payee = self.payee;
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
                let calls = (self.base_client.list_recipients().into_iter())
                    .map(|validator| self.network.call_encoded(validator, &request, timeout).boxed());
                select_ok(calls).await.map(|_| Vec::new())
            }
        }
    }

    /// Returns whether `batcher` fails an empty submission, or answers it much later than one of `alternatives`.
    pub async fn is_batcher_slow(&self, batcher: NodeId, alternatives: &[NodeId]) -> bool {
        let probe = |node| self.clone().submit_deliveries(Route::Batcher(node), Vec::new()).boxed();
        let wait_for_alternative = async {
            if alternatives.is_empty() || select_ok(alternatives.iter().copied().map(probe)).await.is_err() {
                std::future::pending::<()>().await;
            }
            self.network.runtime().sleep(MAX_EXTRA_BATCHER_LATENCY + self.round_trip).await;
        };
        tokio::select! {
            biased;
            result = probe(batcher) => result.is_err(),
            () = wait_for_alternative => true,
        }
    }

    /// Returns `nodes`, with the nearest first if the network spans regions.
    pub fn sort_by_distance(&self, mut nodes: Vec<NodeId>) -> Vec<NodeId> {
        if !self.round_trip.is_zero() {
            self.network.sort_nearest_first(&mut nodes);
        }
        nodes
    }

    fn compute_timeout(&self, byte_count: usize) -> Duration {
        self.timeout + Duration::from_millis((byte_count / BYTES_PER_MILLISECOND) as u64)
    }
}

/// Returns whether `delivery` omits committed entries of `range`, although it is below a quarter of every size limit.
///
/// A correct node does that only before a very large message, so the delivery is used if no other node has a longer one.
fn is_truncated(delivery: &Delivery, range: &QueueRange) -> bool {
    delivery.end() < range.end.min(delivery.channel.record.get_head(range.queue.kind).leaf_count)
        && delivery.entries.len() < MAX_DELIVERY_ENTRIES / 4
        && delivery.compute_declared_gas() < MAX_DELIVERY_GAS / 4
        && codec::get_encoded_length(delivery) < MAX_DELIVERY_BYTES / 4
}
