//! The event loop that owns a relayer's state.

mod batchers;
mod deliveries;
mod takeover;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use interlane_channel::ProvenDelivery;
use interlane_follower::{BaseClient, BaseView, ViewWatch};
use interlane_network::{Network, NetworkError};
use interlane_primitives::{ChainId, Delivery, NodeId, Parameters, QueueId, QueueKind};
use interlane_runtime::Instant;
use interlane_wire::base::ChainFilter;
use tokio::sync::{Notify, mpsc};

use crate::chain::{Chain, Fetch};
use crate::coverage::{BACKUP_RANK, Coverage};
use crate::outboxes::{FollowError, OutboxEvent, RootSpan, Selection, find_root, follow_node};
use crate::predecessor::watch_predecessor;
use crate::queue::{OpenQueue, Route};
use crate::timeouts::Timeouts;
use crate::transfers::Transfers;
use crate::{Config, Status};

const EVENT_QUEUE_CAPACITY: usize = 256;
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
        first_responder: Option<NodeId>,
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
        alternatives: Vec<NodeId>,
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

    /// Relays until a new base block has been handled.
    pub async fn run_until_next_block(&mut self) {
        loop {
            tokio::select! {
                biased;
                view = self.base.wait_for_change() => return self.apply_view(view),
                () = self.predecessor_exit_signal.notified() => self.replace_predecessor(),
                Some(event) = self.events.recv() => self.apply_event(event),
                Some(completion) = self.requests.next() => self.apply_completion(completion),
            }
        }
    }

    fn apply_completion(&mut self, completion: Completion) {
        match completion {
            Completion::Fetch { producer, fetch, range_count, first_responder, deliveries } => {
                self.complete_fetch(producer, fetch, range_count, first_responder, deliveries);
            }
            Completion::Submission { route, sent_at, deliveries, result } => {
                self.compare_slow_batcher(route, sent_at, &deliveries);
                self.complete_submission(route, deliveries, result);
            }
            Completion::Exit { batcher } => {
                self.watched_batchers.remove(&batcher);
                self.record_batcher_failure(batcher, Vec::new());
            }
            Completion::Comparison { batcher, alternatives, is_slow } => {
                self.compared_batchers.remove(&batcher);
                if is_slow {
                    self.record_batcher_failure(batcher, alternatives);
                }
            }
            Completion::Recovery { batcher } => {
                self.failed_batchers.entry(batcher).and_modify(|recovery_count| *recovery_count -= 1);
                self.failed_batchers.retain(|_, recovery_count| *recovery_count > 0);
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
        let Some(Chain { queues, assignment, .. }) = self.chains.get_mut(&id.producer) else { return };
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
            assignment.progress_height = head.height;
            if assignment.rank == BACKUP_RANK
                && is_consumer_current
                && let Some(end_height) = assignment.lateness.record_delay(age_blocks, head.height, &self.parameters)
            {
                metrics::counter!("interlane_relayer_timeouts_total", "action" => "lateness").increment(1);
                let known_height = assignment.end_heights.entry(None).or_default();
                *known_height = end_height.max(*known_height);
            }
        }
        if backlog.is_empty() {
            queues.remove(&id);
        }
    }
}
