//! The event loop that owns a relayer's state.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use interlane_channel::ProvenDelivery;
use interlane_follower::{BaseClient, BaseView, ViewWatch};
use interlane_network::{Network, NetworkError};
use interlane_primitives::{ChainId, Delivery, NodeId, Parameters, QueueId, QueueKind};
use interlane_runtime::Instant;
use interlane_wire::base::ChainFilter;
use interlane_wire::rollup::QueueRange;
use tokio::sync::{Notify, mpsc};
use tracing::debug;

use crate::chain::{Chain, Fetch};
use crate::coverage::{BACKUP_RANK, Coverage, SAMPLE_WAITS, count_sample_waits};
use crate::outboxes::{FollowError, OutboxEvent, RootSpan, Selection, find_root, follow_node};
use crate::predecessor::watch_predecessor;
use crate::queue::{OpenQueue, Route};
use crate::timeouts::Timeouts;
use crate::transfers::{MAX_BATCHER_DISADVANTAGE, MAX_FETCHED_RANGES, Transfers};
use crate::{Config, Status};

const EVENT_QUEUE_CAPACITY: usize = 256;
/// Finality waits for which a relayer keeps relaying what it has taken over.
const TAKEOVER_WAITS: u64 = 120;
/// Finality waits for which a queue that stays open avoids a route that has timed out.
const REROUTE_WAITS: u64 = 40;
/// Probes that decide whether a batcher is slow, and the other batchers that they compare it with.
const PROBE_COUNT: u32 = 5;
const MAX_RIVALS: usize = 2;
/// With more uncommitted blocks, a late delivery can be the fault of its consumer and not of its relayer.
const MAX_CURRENT_LAG: u64 = 2;
/// How often each chain's nodes are ordered by their distance.
const RANKING_INTERVAL_BLOCKS: u64 = 8;

/// The result of a request.
enum Completion {
    Fetch {
        producer: ChainId,
        fetch: Fetch,
        range_count: usize,
        winner: Option<NodeId>,
        deliveries: Vec<ProvenDelivery>,
    },
    Submission {
        route: Route,
        sent_at: Instant,
        deliveries: Vec<Arc<Delivery>>,
        result: Result<Vec<Arc<Delivery>>, NetworkError>,
    },
    Exit {
        batcher: NodeId,
    },
    Comparison {
        batcher: NodeId,
        rivals: Vec<NodeId>,
        is_slow: bool,
    },
    Recovery {
        batcher: NodeId,
    },
}

pub(crate) struct Relayer {
    config: Config,
    parameters: Parameters,
    transfers: Transfers,
    timeouts: Timeouts,
    /// `None` in a sampler, which observes every queue at long intervals and relays nothing.
    coverage: Option<Coverage>,
    /// The highest rank that `selection` includes.
    max_rank: u64,
    selection: Selection,
    base: ViewWatch,
    pub view: Arc<BaseView>,
    chains: BTreeMap<ChainId, Chain>,
    event_sender: mpsc::Sender<OutboxEvent>,
    events: mpsc::Receiver<OutboxEvent>,
    requests: FuturesUnordered<BoxFuture<'static, Completion>>,
    /// The batchers that have failed a request or proved slow, each with the number of recoveries that it must complete.
    failed_batchers: BTreeMap<NodeId, u32>,
    /// The batchers whose exit is awaited. One that restarts between two requests fails none, but loses ranges.
    watched_batchers: BTreeSet<NodeId>,
    /// The batchers that are being compared with others after a slow submission.
    compared_batchers: BTreeSet<NodeId>,
    predecessor_exit_signal: Arc<Notify>,
    submitted_count: u64,
    /// Messages from this nonce on are not relayed.
    pub nonce_limit: u64,
}

impl Relayer {
    pub async fn connect(network: Network, client: &BaseClient, config: Config) -> Self {
        let base = client.watch_latest(ChainFilter::All).await;
        let relayer = Self::new(network.clone(), client, config.clone(), base.clone());
        if config.count > 1 {
            let exit_signal = relayer.predecessor_exit_signal.clone();
            network.runtime().spawn(watch_predecessor(network.clone(), base, config, exit_signal));
        }
        relayer
    }

    fn new(network: Network, client: &BaseClient, config: Config, base: ViewWatch) -> Self {
        let parameters = *client.light_client().parameters();
        let timeouts = Timeouts::new(&parameters);
        let (event_sender, events) = mpsc::channel(EVENT_QUEUE_CAPACITY);
        Self {
            coverage: Some(Coverage::default()),
            max_rank: config.get_last_rank(),
            selection: Selection {
                filter: Arc::new(ChainFilter::All),
                min_interval_ms: 0,
                extra_lag_blocks: 0,
                round_trip_blocks: 0,
            },
            parameters,
            transfers: Transfers {
                network,
                base_client: client.clone(),
                timeout: timeouts.get_request_timeout(),
                round_trip: Duration::ZERO,
                payee: config.payee,
                parameters,
            },
            config,
            timeouts,
            view: base.get_view(),
            base,
            chains: BTreeMap::new(),
            event_sender,
            events,
            requests: FuturesUnordered::new(),
            failed_batchers: BTreeMap::new(),
            watched_batchers: BTreeSet::new(),
            compared_batchers: BTreeSet::new(),
            predecessor_exit_signal: Arc::default(),
            submitted_count: 0,
            nonce_limit: u64::MAX,
        }
    }

    /// Returns a sampler that shares this relayer's base feed.
    pub fn create_sampler(&self, client: &BaseClient) -> Self {
        Self {
            coverage: None,
            ..Self::new(self.transfers.network.clone(), client, self.config.clone(), self.base.clone())
        }
    }

    /// Ends a sampler's subscriptions if the number of records calls for another interval.
    fn apply_sample_interval(&mut self) {
        let record_count = self.chains.values().map(|chain| chain.records.len()).sum();
        let interval_blocks = self.count_blocks(count_sample_waits(record_count));
        if std::mem::replace(&mut self.selection.extra_lag_blocks, 2 * interval_blocks) != 2 * interval_blocks {
            let interval_ms = interval_blocks.saturating_mul(self.parameters.block_time_ms);
            self.selection.min_interval_ms = interval_ms.try_into().unwrap_or(u32::MAX);
            self.chains.values_mut().for_each(|chain| chain.follower = None);
        }
    }

    /// Returns the highest rank that has a queue which has not advanced for two sampling intervals.
    ///
    /// One interval would not do, because the two ends of a queue are sampled at different times.
    pub fn find_stalled_rank(&self) -> Option<u64> {
        let height = self.view.finalized().header.height.saturating_sub(self.selection.extra_lag_blocks);
        let is_stalled = |chain: &&Chain| chain.queues.values().any(|queue| queue.progress_height < height);
        self.chains.values().filter(is_stalled).map(|chain| chain.duty.rank).max()
    }

    /// Follows the producers of every rank up to `rank`, for longer than a takeover lasts.
    pub fn extend_coverage(&mut self, rank: u64) {
        let end_height = self.view.head().header.height + self.count_blocks(TAKEOVER_WAITS + 2 * SAMPLE_WAITS);
        if let Some(coverage) = &mut self.coverage {
            coverage.extend_to(rank, end_height);
        }
    }

    /// Returns the number of base blocks in `wait_count` finality waits.
    fn count_blocks(&self, wait_count: u64) -> u64 {
        wait_count * (self.parameters.finality_depth + 1)
    }

    /// Ends the subscriptions if the followed ranks have changed. The known records stay until new ones arrive.
    fn apply_coverage(&mut self) {
        let Some(coverage) = &self.coverage else { return self.apply_sample_interval() };
        let max_rank = coverage.get_max_rank(self.view.head().header.height).min(self.config.get_last_rank());
        metrics::gauge!("interlane_relayer_followed_shards").set((max_rank + 1) as f64);
        if std::mem::replace(&mut self.max_rank, max_rank) != max_rank {
            self.selection.filter = Arc::new(self.config.select_producers(max_rank));
            self.chains.values_mut().for_each(|chain| chain.follower = None);
        }
    }

    /// Relays until a new base block has been handled.
    pub async fn run_until_next_block(&mut self) {
        loop {
            tokio::select! {
                           biased;
                           view = self.base.wait_for_change() => return self.apply_view(view),
                           () = self.predecessor_exit_signal.notified() => self.replace_predecessor(),
                           Some(event) = self.events.recv() => self.apply_event(event),
                           Some(completion) = self.requests.next() => match completion {
                               Completion::Fetch { producer, fetch, range_count, winner, deliveries } => {
                                   self.complete_fetch(producer, fetch, range_count, winner, deliveries);
                               }
                               Completion::Submission { route, sent_at, deliveries, result } => {
                                   self.compare_slow_batcher(route, sent_at, &deliveries);
                                   self.complete_submission(route, deliveries, result);
                               }
                               Completion::Exit { batcher } => {
                                   self.watched_batchers.remove(&batcher);
                                   self.record_batcher_failure(batcher, Vec::new());
                               }
                               Completion::Comparison { batcher, rivals, is_slow } => {
                                   self.compared_batchers.remove(&batcher);
                                   if is_slow {
                                       self.record_batcher_failure(batcher, rivals);
                                   }
                               }
                               Completion::Recovery { batcher } => {
            self.failed_batchers.entry(batcher).and_modify(|recovery_count| *recovery_count -= 1);
            self.failed_batchers.retain(|_, recovery_count| *recovery_count > 0);
            }
                           },
                       }
        }
    }

    /// Returns the consumed count and leaf count of `queue`, once the records of both of its chains are known.
    pub fn get_backlog(&self, queue: QueueId) -> Option<Range<u64>> {
        let producer_index = self.chains.get(&queue.producer)?.index;
        let get_record = |chain, peer| {
            let chain = self.chains.get(&chain)?;
            chain
                .filter
                .as_ref()?
                .contains(producer_index)
                .then(|| chain.records.get(&peer).copied().unwrap_or_default())
        };
        let leaf_count = get_record(queue.producer, queue.consumer)?.get_head(queue.kind).leaf_count;
        let limit = if queue.kind == QueueKind::Messages { self.nonce_limit } else { u64::MAX };
        Some(get_record(queue.consumer, queue.producer)?.get_consumed_count(queue.kind)..leaf_count.min(limit))
    }

    /// Returns the blocks of the view that commit to the known records of `chain`.
    pub fn find_records(&self, chain: ChainId) -> Option<RootSpan> {
        let chain = self.chains.get(&chain)?;
        find_root(&self.view, chain.index, chain.source?.1)
    }

    fn count_uncommitted_blocks(&self, chain: ChainId) -> Option<u64> {
        let input_number = self.view.get_record(self.chains.get(&chain)?.index)?.input.number;
        Some(input_number.saturating_sub(self.find_records(chain)?.block_number))
    }

    /// Returns the status, and updates the gauges.
    pub fn report_status(&self) -> Status {
        let queues = self.chains.values().flat_map(|chain| chain.queues.values());
        let backlog_count = queues.clone().map(OpenQueue::count_backlog).fold(0, u64::saturating_add);
        let head_height = self.view.head().header.height;
        let stall_blocks = queues.map(|queue| head_height.saturating_sub(queue.progress_height)).max().unwrap_or(0);
        metrics::gauge!("interlane_relayer_backlog_entries").set(backlog_count as f64);
        metrics::gauge!("interlane_relayer_longest_stall_seconds")
            .set(stall_blocks as f64 * self.parameters.block_time().as_secs_f64());
        let unknown_chain_count = self.chains.values().filter(|chain| chain.source.is_none()).count();
        Status { backlog_count, submitted_count: self.submitted_count, unknown_chain_count }
    }

    fn apply_view(&mut self, view: Arc<BaseView>) {
        let has_new_registry = view.head().header.registry_hash != self.view.head().header.registry_hash;
        self.view = view;
        self.transfers.round_trip = self.view.registry().get_round_trip();
        self.timeouts.record_block(self.transfers.round_trip);
        self.selection.round_trip_blocks = self.timeouts.count_round_trip_blocks();
        if has_new_registry || self.chains.is_empty() {
            self.apply_registry();
        } else if self.view.head().header.log_index.is_multiple_of(RANKING_INTERVAL_BLOCKS) {
            self.chains.values_mut().for_each(|chain| chain.rank_nodes(self.view.registry(), &self.transfers));
        }
        self.apply_coverage();
        self.start_followers();
        if self.coverage.is_none() {
            return;
        }
        self.transfers.timeout = self.timeouts.get_request_timeout();
        self.check_deadlines();
        for producer in Vec::from_iter(self.chains.keys().copied()) {
            self.start_fetch(producer);
        }
    }

    fn apply_registry(&mut self) {
        let registry = self.view.registry();
        // A reorg can drop the block that added a chain.
        self.chains
            .retain(|&id, chain| registry.chains.get(usize::from(chain.index.0)).is_some_and(|spec| spec.id == id));
        for (index, spec) in registry.iter_chains().filter(|(_, spec)| self.config.includes_chain(spec.id)) {
            let chain = self.chains.entry(spec.id).or_insert_with(|| Chain::new(index, self.config.get_rank(index)));
            chain.rank_nodes(registry, &self.transfers);
            if chain.source.is_some_and(|(node, _)| !registry.is_chain_node(spec, node)) {
                chain.abandon_node(&FollowError::Removed);
            }
        }
    }

    /// Gives the chains without a follower one subscription for each node that is next in their turn.
    fn start_followers(&mut self) {
        let mut groups = BTreeMap::<NodeId, Vec<_>>::new();
        for (&id, chain) in self.chains.iter_mut().filter(|(_, chain)| chain.follower.is_none()) {
            groups.entry(chain.select_node()).or_default().push((id, chain));
        }
        let (network, head_height) = (&self.transfers.network, self.view.head().header.height);
        for (node, chains) in groups {
            let followed = chains.iter().map(|(id, chain)| (*id, chain.to_followed(head_height))).collect();
            let follower = follow_node(
                network.clone(),
                self.base.clone(),
                node,
                self.selection.clone(),
                followed,
                self.event_sender.clone(),
            );
            let task = Arc::new(network.runtime().spawn(follower).abort_on_drop());
            chains.into_iter().for_each(|(_, chain)| chain.follower = Some(task.clone()));
        }
    }

    fn check_deadlines(&mut self) {
        let get_blocks = |id: ChainId| {
            let input_number = self.view.get_record(self.chains.get(&id)?.index)?.input.number;
            Some((id, (input_number, self.find_records(id)?.block_number)))
        };
        let consumers = self.chains.values().flat_map(|chain| chain.queues.keys()).map(|queue| queue.consumer);
        let consumer_blocks: BTreeMap<_, _> =
            BTreeSet::from_iter(consumers).into_iter().filter_map(get_blocks).collect();
        let (head_height, wait_blocks) = (self.view.head().header.height, self.parameters.finality_depth + 1);
        let timeout_blocks = self.timeouts.get_queue_timeout_blocks();
        let mut needed_rank = 0;
        for Chain { queues, duty, .. } in self.chains.values_mut() {
            for (&id, queue) in queues {
                queue.apply_view(&self.view);
                let Some(&(input_block, committed_block)) = consumer_blocks.get(&id.consumer) else { continue };
                let is_relayed = duty.includes_queue(id, head_height);
                let turn = if is_relayed { 1 } else { duty.rank };
                if !queue.check_deadline(&self.view, turn * timeout_blocks, input_block, committed_block) {
                    continue;
                }
                let action = if is_relayed && queue.has_route() {
                    queue.skip_route(head_height + REROUTE_WAITS * wait_blocks);
                    "reroute"
                } else {
                    // While the producer's other queues move, their relayer is running and keeps them.
                    let scope = (head_height < duty.progress_height + timeout_blocks).then_some(id);
                    duty.end_heights.insert(scope, head_height + TAKEOVER_WAITS * wait_blocks);
                    // A relayer that has failed is no longer the backup of its predecessor either.
                    needed_rank = needed_rank.max(duty.rank + u64::from(scope.is_none()));
                    "takeover"
                };
                debug!(queue = %id, action, "queue has stopped moving");
                metrics::counter!("interlane_relayer_timeouts_total", "action" => action).increment(1);
            }
        }
        self.extend_coverage(needed_rank);
    }

    /// Takes over the shard for which this relayer is the first backup, from the next base block.
    fn replace_predecessor(&mut self) {
        let end_height = self.view.head().header.height + self.count_blocks(TAKEOVER_WAITS);
        for chain in self.chains.values_mut().filter(|chain| chain.duty.rank == BACKUP_RANK) {
            chain.duty.end_heights.insert(None, end_height);
        }
        self.extend_coverage(BACKUP_RANK + 1);
    }

    fn apply_event(&mut self, OutboxEvent { chain: id, attempt, result }: OutboxEvent) {
        let Some(chain) = self.chains.get_mut(&id).filter(|chain| chain.attempt == attempt) else { return };
        let previous_filter = chain.filter.clone();
        let mut peers = match result {
            Ok(update) => chain.apply_update(update),
            Err(error) => return chain.abandon_node(&error),
        };
        if chain.filter != previous_filter {
            peers.extend(self.chains.iter().filter(|(_, peer)| peer.records.contains_key(&id)).map(|(&peer, _)| peer));
        }
        for peer in peers {
            for kind in QueueKind::ALL {
                self.refresh_queue(QueueId { producer: id, consumer: peer, kind });
                self.refresh_queue(QueueId { producer: peer, consumer: id, kind });
            }
        }
        self.start_fetch(id);
    }

    fn refresh_queue(&mut self, id: QueueId) {
        let is_consumer_current =
            self.count_uncommitted_blocks(id.consumer).is_some_and(|count| count <= MAX_CURRENT_LAG);
        let backlog = self.get_backlog(id).filter(|_| self.config.includes_queue(id));
        let Some(Chain { queues, duty, .. }) = self.chains.get_mut(&id.producer) else { return };
        let Some(backlog) = backlog.filter(|backlog| !backlog.is_empty() || queues.contains_key(&id)) else {
            queues.remove(&id);
            return;
        };
        let head = &self.view.head().header;
        let queue = queues.entry(id).or_default();
        let block_count = queue.set_counts(backlog.end, backlog.start, head);
        // A backup only samples the records, which can add one block. Distance adds up to two round trips.
        let unavoidable_blocks = 1 + 2 * self.timeouts.count_round_trip_blocks();
        let age_blocks = queue
            .take_consumed_height()
            .map_or(0, |height| head.finalized.height.saturating_sub(height + unavoidable_blocks));
        if let Some(block_count) = block_count {
            let delay_blocks = block_count.saturating_sub(self.parameters.finality_depth);
            self.timeouts.record_delay(delay_blocks);
            duty.progress_height = head.height;
            if duty.rank == BACKUP_RANK
                && is_consumer_current
                && let Some(end_height) = duty.lateness.record_delay(age_blocks, head.height, &self.parameters)
            {
                metrics::counter!("interlane_relayer_timeouts_total", "action" => "lateness").increment(1);
                let known_height = duty.end_heights.entry(None).or_default();
                *known_height = end_height.max(*known_height);
            }
        }
        if backlog.is_empty() {
            queues.remove(&id);
        }
    }

    fn start_fetch(&mut self, producer: ChainId) -> Option<()> {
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
        for (&id, queue) in chain.queues.iter_mut().filter(|(id, _)| chain.duty.includes_queue(**id, head_height)) {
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
                .map(move |(winner, deliveries)| Completion::Fetch { producer, fetch, range_count, winner, deliveries })
                .boxed(),
        );
        Some(())
    }

    fn complete_fetch(
        &mut self,
        producer: ChainId,
        fetch: Fetch,
        range_count: usize,
        winner: Option<NodeId>,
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
        } else if let Some(winner) = winner {
            chain.record_fetch_winner(fetch.node, winner);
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

    /// Avoids `batcher` until it answers again, and about as fast as `rivals`.
    fn record_batcher_failure(&mut self, batcher: NodeId, rivals: Vec<NodeId>) {
        let recovery_count = self.failed_batchers.entry(batcher).or_default();
        // A timeout starts a comparison too, whose result must outlast the first probe that succeeds.
        if *recovery_count == 0 || !rivals.is_empty() {
            *recovery_count += 1;
            self.requests.push(wait_for_recovery(self.transfers.clone(), batcher, rivals).boxed());
        }
    }

    /// After a slow submission, finds out whether the batcher is the cause, or the size, the distance or this relayer.
    fn compare_slow_batcher(&mut self, route: Route, sent_at: Instant, deliveries: &[Arc<Delivery>]) {
        let transfers = self.transfers.clone();
        let (Route::Batcher(batcher), Some(delivery)) = (route, deliveries.first()) else { return };
        if transfers.network.runtime().now() - sent_at <= MAX_BATCHER_DISADVANTAGE + transfers.round_trip
            || self.failed_batchers.contains_key(&batcher)
            || !self.compared_batchers.insert(batcher)
        {
            return;
        }
        let routes = list_routes(&self.view, &self.transfers, &self.failed_batchers, delivery.queue().consumer);
        let get_rival =
            |route| if let Route::Batcher(node) = route { Some(node).filter(|&node| node != batcher) } else { None };
        let rivals: Vec<_> = routes.into_iter().filter_map(get_rival).take(MAX_RIVALS).collect();
        let compare = async move {
            let mut slow_count = 0;
            for _ in 0..PROBE_COUNT {
                slow_count += u32::from(transfers.is_batcher_slow(batcher, &rivals).await);
                transfers.network.runtime().sleep(MAX_BATCHER_DISADVANTAGE).await;
            }
            Completion::Comparison { batcher, rivals, is_slow: 2 * slow_count > PROBE_COUNT }
        };
        self.requests.push(compare.boxed());
    }

    fn complete_submission(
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

/// Returns the routes into `consumer`, by preference. The ledger has no batchers.
fn list_routes(
    view: &BaseView,
    transfers: &Transfers,
    failed_batchers: &BTreeMap<NodeId, u32>,
    consumer: ChainId,
) -> Vec<Route> {
    let registry = view.registry();
    let batchers = registry.find_chain(consumer).into_iter().flat_map(|(_, spec)| registry.iter_batchers(spec));
    let batchers = batchers.filter(|batcher| !failed_batchers.contains_key(batcher)).collect();
    transfers.sort_by_distance(batchers).into_iter().map(Route::Batcher).chain([Route::Validators]).collect()
}

/// A batcher that was slow may answer some probes in time, so it needs several in a row.
async fn wait_for_recovery(transfers: Transfers, batcher: NodeId, rivals: Vec<NodeId>) -> Completion {
    let mut success_count = 0;
    while success_count < if rivals.is_empty() { 1 } else { PROBE_COUNT } {
        transfers.network.runtime().sleep(transfers.timeout).await;
        success_count = if transfers.is_batcher_slow(batcher, &rivals).await { 0 } else { success_count + 1 };
    }
    Completion::Recovery { batcher }
}
