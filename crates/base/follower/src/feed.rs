//! The stream of verified base blocks.
//!
//! A feed subscribes to several validators at once and takes each block from whichever sends it first. It has f+1 of
//! them, so that one is correct, until it has caught up, and then at most three. Whenever blocks stop, it asks the rest of
//! f+1 validators for their heads, and adds those that are ahead.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use interlane_network::{NetworkError, Subscription};
use interlane_primitives::{NodeId, ValidatorEpoch, get_fault_tolerance};
use interlane_runtime::{Instant, Sleep};
use interlane_wire::RequestError;
use interlane_wire::base::{CompressedBaseUpdate, GetBaseStatus, SubscribeBase, SubscribeCompressedBase};
use tracing::{debug, warn};

use crate::source_selection::{ExpectedArrival, RETAINED_SOURCE_COUNT, SourceLag, TrialStep, Trials};
use crate::update_queue::{ProvedHashes, UpdateQueue};
use crate::{BaseClient, BaseEvent, BaseView, FeedError, FetchError, VerificationError};

/// Pause between a failed subscription and the next.
const RETRY_DELAY: Duration = Duration::from_millis(25);
/// Keeps a validator that floods the feed from starving the other sources.
const MAX_UPDATES_PER_POLL: usize = 1024;
/// A feed probes other validators after this long, plus four block times and a round trip, without a block, or
/// once its blocks are twice that late.
const STALL_TIMEOUT: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// Yields a validator, and the log index of the head that it claims.
type Probe = BoxFuture<'static, (NodeId, Result<u64, NetworkError>)>;

/// One subscription of a feed.
struct Source {
    /// Absent while the source waits to subscribe.
    subscription: Option<Subscription<CompressedBaseUpdate>>,
    /// Ends the wait for the subscription's next update, or else the wait to subscribe.
    timer: Sleep,
    /// The validator's chunk count when `timer` last expired. A large update that is still arriving is no silence.
    chunk_count: u64,
    updates: UpdateQueue,
    lag: SourceLag,
}

impl Source {
    /// Creates a source that subscribes after `timer`.
    fn new(timer: Sleep) -> Self {
        Self { subscription: None, timer, chunk_count: 0, updates: UpdateQueue::default(), lag: SourceLag::default() }
    }

    fn find_peer(&self) -> Option<NodeId> {
        self.subscription.as_ref().map(Subscription::peer)
    }
}

/// Follows the base layer. It reads only while [`BaseFeed::next`] is polled, so a slow consumer applies backpressure.
pub struct BaseFeed {
    client: BaseClient,
    view: BaseView,
    /// The epoch whose validators are the sources.
    epoch: Arc<ValidatorEpoch>,
    sources: Vec<Source>,
    trials: Trials,
    expected_arrival: ExpectedArrival,
    /// Runs from the last block, while the feed has fewer than f+1 sources.
    stall_timer: Option<Sleep>,
    probes: FuturesUnordered<Probe>,
    /// Blocks above the head that need no certificate.
    proved_hashes: ProvedHashes,
    /// The validators without a subscription, in the order in which they are tried.
    idle_validators: VecDeque<NodeId>,
    /// The validators whose head the view has reached.
    reached_validators: BTreeSet<NodeId>,
    has_caught_up: bool,
    /// Each validator's latest failure since the last block.
    failures: BTreeMap<NodeId, FetchError>,
}

impl BaseFeed {
    pub(crate) fn new(client: BaseClient, view: BaseView) -> Self {
        let mut feed = Self {
            epoch: client.get_epoch(),
            sources: Vec::new(),
            trials: Trials::start(client.runtime().now()),
            expected_arrival: ExpectedArrival::default(),
            stall_timer: None,
            probes: FuturesUnordered::new(),
            client,
            view,
            proved_hashes: ProvedHashes::new(),
            idle_validators: VecDeque::new(),
            reached_validators: BTreeSet::new(),
            has_caught_up: false,
            failures: BTreeMap::new(),
        };
        feed.assign_sources();
        feed
    }

    /// Gives the feed f+1 sources among the validators of its epoch. A subscription to one of them continues.
    fn assign_sources(&mut self) {
        let (validators, own_id) = (&self.epoch.validators, self.client.network().node_id());
        self.sources.retain(|source| source.find_peer().is_some_and(|peer| validators.contains(&peer)));
        let mut idle_validators = self.client.shuffle_validators(&self.epoch);
        idle_validators.retain(|&validator| self.sources.iter().all(|source| source.find_peer() != Some(validator)));
        if self.has_trials() {
            idle_validators.sort_by_key(|&validator| validator != own_id);
        }
        self.idle_validators = idle_validators.into();
        self.reached_validators.retain(|validator| validators.contains(validator));
        self.failures.clear();
        self.add_sources(self.count_with_one_correct());
    }

    fn count_with_one_correct(&self) -> usize {
        get_fault_tolerance(self.epoch.validators.len()) + 1
    }

    /// Adds sources until there are `count`.
    fn add_sources(&mut self, count: usize) {
        let create_source = || Source::new(self.client.runtime().sleep(Duration::ZERO));
        self.sources.resize_with(count.max(self.sources.len()), create_source);
    }

    /// Returns whether trials can save traffic, or find nearer sources.
    fn has_trials(&self) -> bool {
        let has_regions =
            self.epoch.parameters.round_trip_ms > 0 && self.epoch.validators.len() > RETAINED_SOURCE_COUNT;
        has_regions || self.count_with_one_correct() > RETAINED_SOURCE_COUNT + 1
    }

    /// Records that the source at `index` has sent a new head.
    fn record_head(&mut self, index: usize) {
        let (now, round_trip) = (self.client.runtime().now(), self.view.registry().get_round_trip());
        self.sources.iter_mut().for_each(|source| source.lag.record_head(now));
        self.sources[index].lag.record_delivery(now);
        if self.has_caught_up && self.has_trials() {
            match self.trials.record_block(round_trip, now) {
                Some(TrialStep::AddSource) => self.add_sources(RETAINED_SOURCE_COUNT + 1),
                Some(TrialStep::StartMeasurement) => {
                    self.sources.iter_mut().for_each(|source| source.lag.start_measurement(now));
                }
                Some(TrialStep::SelectSources { block_count }) => self.select_sources(block_count, now),
                None => {}
            }
        }
        let expected_at = self.expected_arrival.record_block(self.view.head().header.timestamp_ms, now);
        self.start_stall_timer(now.min(expected_at + self.get_stall_timeout()));
    }

    fn get_stall_timeout(&self) -> Duration {
        STALL_TIMEOUT + 4 * self.client.light_client().parameters().block_time() + self.view.registry().get_round_trip()
    }

    fn start_stall_timer(&mut self, start: Instant) {
        let create_timer = || self.client.runtime().sleep_until(start + self.get_stall_timeout());
        self.stall_timer = (self.sources.len() < self.count_with_one_correct()).then(create_timer);
    }

    /// Asks as many validators for their heads as make f+1 with the sources. Usually the log itself has paused, and a
    /// subscription to each would multiply every validator's traffic just when it resumes.
    fn start_probes(&mut self) {
        let probe_count = self.count_with_one_correct().saturating_sub(self.sources.len());
        for &validator in self.idle_validators.iter().take(probe_count) {
            let call = self.client.network().call(validator, &GetBaseStatus, PROBE_TIMEOUT);
            self.probes.push(call.map(move |status| (validator, status.map(|status| status.head.log_index))).boxed());
        }
        self.idle_validators.rotate_left(probe_count.min(self.idle_validators.len()));
    }

    /// Adds `validator` as a source, until the next trial ends.
    fn add_probed_source(&mut self, validator: NodeId) {
        if self.sources.len() < self.count_with_one_correct()
            && let Some(index) = self.idle_validators.iter().position(|&idle| idle == validator)
        {
            metrics::counter!("interlane_feed_probed_sources_total").increment(1);
            self.idle_validators.make_contiguous()[..=index].rotate_right(1);
            self.add_sources(self.sources.len() + 1);
            self.trials = Trials::start(self.client.runtime().now());
        }
    }

    /// Keeps the sources that have sent the last `block_count` blocks first. The next trial starts at once unless both
    /// were retained before and are timely.
    fn select_sources(&mut self, block_count: u32, now: Instant) {
        let own_id = self.client.network().node_id();
        self.sources.sort_by_key(|source| {
            (source.lag.compute_rank(block_count, now), source.find_peer() != Some(own_id), !source.lag.is_retained)
        });
        let dropped = self.sources.drain(RETAINED_SOURCE_COUNT.min(self.sources.len())..);
        self.idle_validators.extend(dropped.filter_map(|source| source.find_peer()));
        let is_settled = |source: &Source| source.lag.is_retained && source.lag.compute_rank(block_count, now) == 0;
        let should_idle = self.sources.iter().all(is_settled);
        self.sources.iter_mut().for_each(|source| source.lag.is_retained = true);
        if !should_idle {
            self.trials = Trials::start(now);
            self.add_sources(RETAINED_SOURCE_COUNT + 1);
        }
    }

    /// Returns the chain as of the last event.
    pub fn view(&self) -> &BaseView {
        &self.view
    }

    /// Returns whether the feed has, at some time since its start, reached the head of a correct validator.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    /// Waits for the next block, for as long as it takes. Cancelling the wait loses nothing.
    pub async fn next(&mut self) -> Result<BaseEvent, FeedError> {
        std::future::poll_fn(|context| self.poll_next(context)).await
    }

    pub(crate) fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Result<BaseEvent, FeedError>> {
        let newest_epoch = self.client.get_epoch();
        if newest_epoch.number > self.epoch.number {
            self.epoch = newest_epoch;
            self.assign_sources();
        }
        // Rotation keeps every subscription drained, even while one always has the next block ready.
        self.sources.rotate_left(1);
        for index in 0..self.sources.len() {
            while let Poll::Ready(result) = self.poll_source(index, context) {
                match result {
                    Ok(event) => return Poll::Ready(Ok(event)),
                    Err(error) => self.replace_source(index, error)?,
                }
            }
        }
        if self.stall_timer.take_if(|timer| timer.poll_unpin(context).is_ready()).is_some() {
            metrics::counter!("interlane_feed_stall_timeouts_total").increment(1);
            self.expected_arrival = ExpectedArrival::default();
            self.start_probes();
            self.start_stall_timer(self.client.runtime().now());
            context.waker().wake_by_ref();
        }
        while let Poll::Ready(Some((validator, head_index))) = self.probes.poll_next_unpin(context) {
            match head_index {
                Ok(head_index) if head_index <= self.view.head().header.log_index => {}
                // A subscription finds out why a validator refuses, as after a change of the rules or of the epoch.
                Ok(_) | Err(NetworkError::Refused(_) | NetworkError::Malformed { .. }) => {
                    self.add_probed_source(validator);
                    context.waker().wake_by_ref();
                }
                Err(_) => self.client.check_handovers(validator),
            }
        }
        Poll::Pending
    }

    fn poll_source(&mut self, index: usize, context: &mut Context<'_>) -> Poll<Result<BaseEvent, FetchError>> {
        let silence_timeout = Duration::from_secs(1) + 4 * self.client.light_client().parameters().block_time();
        let required_count = self.count_with_one_correct();
        let source = &mut self.sources[index];
        for _ in 0..MAX_UPDATES_PER_POLL {
            let Some(validator) = source.find_peer() else {
                ready!(source.timer.poll_unpin(context));
                let validator = self.idle_validators.pop_front().expect("validators are no fewer than sources");
                source.subscription = Some(
                    self.client.network().subscribe(validator, &SubscribeCompressedBase(self.view.to_subscription())),
                );
                source.chunk_count = self.client.network().get_chunk_count::<SubscribeBase>(validator);
                source.timer = self.client.runtime().sleep(silence_timeout);
                continue;
            };
            let (update, is_authentic) = match source.updates.pop_authentic_update() {
                Some(update) => (update, true),
                None => match source.subscription.as_mut().map(|subscription| subscription.poll_next(context)) {
                    Some(Poll::Ready(update)) => (update?, false),
                    _ => {
                        ready!(source.timer.poll_unpin(context));
                        let chunk_count = self.client.network().get_chunk_count::<SubscribeBase>(validator);
                        if std::mem::replace(&mut source.chunk_count, chunk_count) < chunk_count {
                            source.timer = self.client.runtime().sleep(silence_timeout);
                            continue;
                        }
                        return Poll::Ready(Err(
                            NetworkError::from(interlane_runtime::TimedOut(silence_timeout)).into()
                        ));
                    }
                },
            };
            let is_new = update.header.log_index > self.view.head().header.log_index;
            if is_new && !is_authentic {
                // Another source may have passed the queued updates, and their successors were then dropped as old.
                let head_index = self.view.head().header.log_index;
                source.updates.remove_updates_through(head_index);
                while let Some(passed) = self.proved_hashes.first_entry().filter(|entry| *entry.key() <= head_index) {
                    passed.remove();
                }
                source.updates.push_update(update, self.client.light_client(), &self.proved_hashes)?;
                if let Some(mut hashes) = source.updates.get_proved_hashes() {
                    self.proved_hashes.append(&mut hashes);
                    *source = Source::new(self.client.runtime().sleep(Duration::ZERO));
                    self.idle_validators.push_front(validator);
                } else if source.updates.has_overflowed() {
                    source.timer = self.client.runtime().sleep(silence_timeout);
                }
                continue;
            }
            source.timer = self.client.runtime().sleep(silence_timeout);
            if update.header.log_index == self.view.head().header.log_index {
                source.lag.record_delivery(self.client.runtime().now());
            }
            let is_head = update.is_head;
            let update = is_new.then(|| update.decompress_chains()).transpose();
            let update =
                update.map_err(|error| NetworkError::Malformed { peer: validator, cause: error.to_string() })?;
            let event = update.map(|update| self.view.apply(update)).transpose()?;
            self.reached_validators.extend(is_head.then_some(validator));
            self.has_caught_up |= self.reached_validators.len() >= required_count;
            if is_head && !self.has_caught_up {
                // The other sources may never report their heads, so this one moves on to a further validator.
                *source = Source::new(self.client.runtime().sleep(Duration::ZERO));
                self.idle_validators.push_back(validator);
            }
            if let Some(event) = event {
                self.client.learn_addresses(&self.view.finalized().registry);
                self.client.record_block(&event.block);
                self.failures.clear();
                self.record_head(index);
                return Poll::Ready(Ok(event));
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    fn replace_source(&mut self, index: usize, error: FetchError) -> Result<(), FeedError> {
        let source = &mut self.sources[index];
        let validator = source.subscription.take().expect("only a subscription can fail").peer();
        *source = Source::new(self.client.runtime().sleep(RETRY_DELAY));
        self.idle_validators.push_back(validator);
        self.client.check_handovers(validator);
        match &error {
            // It is no sign of a wrong view, so it does not count as a failure.
            FetchError::Verification(error) if error.is_unknown_epoch() => return Ok(()),
            &FetchError::Verification(VerificationError::UnsupportedRules(unsupported)) => {
                self.client.request_upgrade(unsupported);
                return Err(FeedError::UnsupportedRules(unsupported));
            }
            FetchError::Network(error @ NetworkError::Malformed { .. }) => {
                debug!(%validator, %error, "base subscription ended");
                let client = self.client.clone();
                self.client.runtime().spawn(async move {
                    client.check_rules_version(validator).await.unwrap_or_else(|error| client.request_upgrade(error));
                });
            }
            FetchError::Network(error) => debug!(%validator, %error, "base subscription ended"),
            FetchError::Verification(error) => warn!(%validator, %error, "validator sent an invalid base update"),
        }
        self.failures.insert(validator, error);
        self.check_failures()
    }

    /// Fails once every validator has failed, f+1 of them for a cause that a new subscription cannot remove.
    fn check_failures(&self) -> Result<(), FeedError> {
        let is_confirmed = |has_cause: fn(&FetchError) -> bool| {
            self.failures.len() == self.epoch.validators.len()
                && self.failures.values().filter(|error| has_cause(error)).count() >= self.count_with_one_correct()
        };
        if is_confirmed(|error| matches!(error, FetchError::Network(NetworkError::Refused(RequestError::Pruned(_))))) {
            Err(FeedError::Pruned { height: self.view.to_subscription().start_height })
        } else if is_confirmed(|error| matches!(error, FetchError::Verification(_))) {
            Err(FeedError::Diverged { height: self.view.head().header.height, hash: self.view.head().hash })
        } else {
            Ok(())
        }
    }
}
