//! The stream of verified base blocks.
//!
//! A feed subscribes to f+1 validators at once and takes each block from whichever sends it first. One of them is
//! correct, so a dead, slow or lying validator costs no time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use interlane_network::{NetworkError, Subscription};
use interlane_primitives::{NodeId, ValidatorEpoch, get_fault_tolerance};
use interlane_runtime::Sleep;
use interlane_wire::Refusal;
use interlane_wire::base::{CompressedBaseUpdate, SubscribeBase, SubscribeCompressedBase};
use tracing::{debug, warn};

use crate::update_queue::{ProvedHashes, UpdateQueue};
use crate::{BaseClient, BaseEvent, BaseView, FeedError, FetchError, VerificationError};

/// Pause between a failed subscription and the next.
const RETRY_DELAY: Duration = Duration::from_millis(25);
/// Keeps a validator that floods the feed from starving the other sources.
const MAX_UPDATES_PER_POLL: usize = 1024;

/// One subscription of a feed.
struct Source {
    /// Absent while the source waits to subscribe.
    subscription: Option<Subscription<CompressedBaseUpdate>>,
    /// Ends the wait for the subscription's next update, or else the wait to subscribe.
    timer: Sleep,
    /// The validator's chunk count when `timer` last expired. A large update that is still arriving is no silence.
    chunk_count: u64,
    updates: UpdateQueue,
}

impl Source {
    /// Creates a source that subscribes after `timer`.
    fn new(timer: Sleep) -> Self {
        Self { subscription: None, timer, chunk_count: 0, updates: UpdateQueue::default() }
    }
}

/// Follows the base layer. It reads only while [`BaseFeed::next`] is polled, so a slow consumer applies backpressure.
pub struct BaseFeed {
    client: BaseClient,
    view: BaseView,
    /// The epoch whose validators are the sources.
    epoch: Arc<ValidatorEpoch>,
    sources: Vec<Source>,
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
        let (validators, runtime) = (&self.epoch.validators, self.client.runtime());
        let get_peer = |source: &Source| source.subscription.as_ref().map(Subscription::peer);
        self.sources.retain(|source| get_peer(source).is_some_and(|peer| validators.contains(&peer)));
        self.sources
            .resize_with(get_fault_tolerance(validators.len()) + 1, || Source::new(runtime.sleep(Duration::ZERO)));
        self.idle_validators = self.client.shuffle_validators(&self.epoch).into();
        self.idle_validators.retain(|&validator| self.sources.iter().all(|source| get_peer(source) != Some(validator)));
        self.reached_validators.retain(|validator| validators.contains(validator));
        self.failures.clear();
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
        Poll::Pending
    }

    fn poll_source(&mut self, index: usize, context: &mut Context<'_>) -> Poll<Result<BaseEvent, FetchError>> {
        let silence_timeout = Duration::from_secs(1) + 4 * self.client.light_client().parameters().block_time();
        let source_count = self.sources.len();
        let source = &mut self.sources[index];
        for _ in 0..MAX_UPDATES_PER_POLL {
            let Some(validator) = source.subscription.as_ref().map(Subscription::peer) else {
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
            let is_head = update.is_head;
            let update = is_new.then(|| update.decompress_chains()).transpose();
            let update =
                update.map_err(|error| NetworkError::Malformed { peer: validator, cause: error.to_string() })?;
            let event = update.map(|update| self.view.apply(update)).transpose()?;
            self.reached_validators.extend(is_head.then_some(validator));
            self.has_caught_up |= self.reached_validators.len() >= source_count;
            if is_head && !self.has_caught_up {
                // The other sources may never report their heads, so this one moves on to a further validator.
                *source = Source::new(self.client.runtime().sleep(Duration::ZERO));
                self.idle_validators.push_back(validator);
            }
            if let Some(event) = event {
                self.client.learn_addresses(&self.view.finalized().registry);
                self.client.record_block(&event.block);
                self.failures.clear();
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
                && self.failures.values().filter(|error| has_cause(error)).count() >= self.sources.len()
        };
        if is_confirmed(|error| matches!(error, FetchError::Network(NetworkError::Refused(Refusal::Pruned(_))))) {
            Err(FeedError::Pruned { height: self.view.to_subscription().start_height })
        } else if is_confirmed(|error| matches!(error, FetchError::Verification(_))) {
            Err(FeedError::Diverged { height: self.view.head().header.height, hash: self.view.head().hash })
        } else {
            Ok(())
        }
    }
}
