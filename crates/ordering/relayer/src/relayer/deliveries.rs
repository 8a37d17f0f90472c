//! Fetches the proofs of open queues, and submits them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use interlane_channel::ProvenDelivery;
use interlane_network::NetworkError;
use interlane_primitives::{ChainId, Delivery, NodeId};
use interlane_wire::rollup::QueueRange;
use tracing::debug;

use super::batchers::list_routes;
use super::{Completion, Relayer};
use crate::chain::Fetch;
use crate::outboxes::{FollowError, find_root};
use crate::queue::Route;
use crate::transfers::MAX_FETCHED_RANGES;

impl Relayer {
    pub(super) fn start_fetch(&mut self, producer: ChainId) -> Option<()> {
        self.coverage.as_ref()?;
        let chain = self.chains.get_mut(&producer).filter(|chain| !chain.queues.is_empty())?;
        let (node, root) = chain.source?;
        let header = find_root(&self.view, chain.index, root)?.first;
        chain.queues.values_mut().for_each(|queue| queue.record_commitment(header));
        if !chain.can_fetch() {
            return None;
        }
        let mut candidates = Vec::new();
        let head_height = self.view.head().header.height;
        for (&id, queue) in chain.queues.iter_mut().filter(|(id, _)| chain.assignment.includes_queue(**id, head_height))
        {
            queue.select_route(&list_routes(&self.view, &self.transfers, &self.failed_batchers, id.consumer));
            if let Some((Range { start, end }, header)) = queue.get_next_range(self.view.finalized().to_ref()) {
                candidates.push((QueueRange { queue: id, start, end }, header));
            }
        }
        let served_count = candidates.partition_point(|(range, _)| Some(range.queue) <= chain.last_fetched);
        candidates.rotate_left(served_count);
        let (first, mut header) = *candidates.first()?;
        chain.last_fetched = Some(first.queue);
        // With one block for each fetch, a relayer whose round trip is longer than a block would fall ever further behind.
        let is_unfinalized = header.height > self.view.finalized().header.height;
        let heights = header.height..=header.height + if is_unfinalized { chain.fetch_block_count } else { 0 };
        let candidates = candidates.into_iter().filter(|(_, candidate)| heights.contains(&candidate.height));
        let mut ranges = Vec::new();
        for (range, candidate) in candidates.take(MAX_FETCHED_RANGES) {
            let newest = chain.queues[&range.queue].find_commitment(*heights.end());
            let (end, candidate) = newest.filter(|&(end, _)| end > range.end).unwrap_or((range.end, candidate));
            header = header.max(candidate);
            ranges.push(QueueRange { end, ..range });
        }

        let (fetch, range_count) = (Fetch { node, started_at: self.transfers.network.runtime().now() }, ranges.len());
        let mut nodes = chain.nodes().to_vec();
        nodes.sort_by_key(|&other| other != node);
        chain.fetch = Some(fetch);
        let request = self.transfers.clone().fetch_deliveries(nodes, header, self.base.clone(), ranges);
        self.requests.push(
            request
                .map(move |(first_responder, deliveries)| Completion::Fetch {
                    producer,
                    fetch,
                    range_count,
                    first_responder,
                    deliveries,
                })
                .boxed(),
        );
        Some(())
    }

    pub(super) fn complete_fetch(
        &mut self,
        producer: ChainId,
        fetch: Fetch,
        range_count: usize,
        first_responder: Option<NodeId>,
        mut fetched: Vec<ProvenDelivery>,
    ) {
        let Some(chain) = self.chains.get_mut(&producer).filter(|chain| chain.fetch == Some(fetch)) else { return };
        chain.fetch = None;
        let elapsed = self.transfers.network.runtime().now() - fetch.started_at;
        chain.fetch_block_count = elapsed.as_millis() as u64 / self.parameters.block_time_ms;
        metrics::histogram!("interlane_stage_seconds", "stage" => "relay").record(elapsed);
        // A reorg may have dropped the header meanwhile.
        fetched.retain(|proven| self.view.get_chains_root(proven.delivery().header).is_some());
        if fetched.len() < range_count {
            chain.abandon_node(&FollowError::NoProof);
        } else if let Some(first_responder) = first_responder {
            chain.record_first_responder(fetch.node, first_responder);
        }

        let mut submissions = BTreeMap::<Route, Vec<Arc<Delivery>>>::new();
        for delivery in fetched.iter().map(ProvenDelivery::delivery) {
            let Some(queue) = chain.queues.get_mut(&delivery.queue()) else { continue };
            let route = queue.select_route(&list_routes(
                &self.view,
                &self.transfers,
                &self.failed_batchers,
                delivery.queue().consumer,
            ));
            if queue.record_submission(delivery) {
                submissions.entry(route).or_default().push(delivery.clone());
            }
        }
        for (route, deliveries) in submissions {
            let entry_count = deliveries.iter().map(|delivery| delivery.entries.len() as u64).sum();
            self.submitted_count += entry_count;
            let label = if route == Route::Validators { "validators" } else { "batcher" };
            metrics::counter!("interlane_relayer_submitted_entries_total", "route" => label).increment(entry_count);
            let request = self.transfers.clone().submit_deliveries(route, deliveries.clone());
            let sent_at = self.transfers.network.runtime().now();
            self.requests
                .push(request.map(move |result| Completion::Submission { route, sent_at, deliveries, result }).boxed());
        }
        self.start_fetch(producer);
    }

    pub(super) fn complete_submission(
        &mut self,
        route: Route,
        deliveries: Vec<Arc<Delivery>>,
        result: Result<Vec<Arc<Delivery>>, NetworkError>,
    ) {
        if let Err(error) = &result {
            debug!(?route, %error, "submission failed");
        }
        match route {
            Route::Batcher(batcher) if result.is_err() => self.record_batcher_failure(batcher, Vec::new()),
            Route::Batcher(batcher) if self.watched_batchers.insert(batcher) => {
                let exit = self.transfers.network.wait_for_close(batcher);
                self.requests.push(exit.map(move |()| Completion::Exit { batcher }).boxed());
            }
            _ => {}
        }
        for delivery in result.unwrap_or(deliveries) {
            let id = delivery.queue();
            if let Some(queue) = self.chains.get_mut(&id.producer).and_then(|chain| chain.queues.get_mut(&id)) {
                queue.record_refusal(route, delivery.start);
            }
        }
    }
}
