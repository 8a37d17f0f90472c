//! The clock, tasks and randomness of the consensus library.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_runtime::signal::{Signal, Stopper};
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{Clock, Error, Handle, Metrics, Name, Spawner, Supervisor};
use interlane_runtime::Runtime;
use parking_lot::Mutex;
use rand::RngCore;
use rand::rngs::StdRng;
use tokio::sync::watch;

use super::clock::ActorClock;
use super::{BlobStore, VoteQueue};

struct Shared {
    runtime: Runtime,
    blobs: BlobStore,
    vote_queue: VoteQueue,
    rng: Mutex<StdRng>,
    stopper: Mutex<Stopper>,
    /// Each running task holds a receiver.
    running_tasks: watch::Sender<()>,
    voter_clock: Arc<ActorClock>,
    batcher_clock: Arc<ActorClock>,
}

/// The context of marshal's actors, or of those of one epoch. Its tasks stop together, so it has no supervision tree.
#[derive(Clone)]
pub(crate) struct Context(Arc<Shared>, Arc<ActorClock>);

impl Context {
    pub fn new(runtime: Runtime, blobs: BlobStore, vote_queue: VoteQueue) -> Self {
        let rng = Mutex::new(runtime.create_rng());
        let [clock, voter_clock, batcher_clock] = std::array::from_fn(|_| ActorClock::new(&runtime));
        let (stopper, running_tasks) = (Mutex::new(Stopper::new()), watch::Sender::default());
        let shared = Shared { runtime, blobs, vote_queue, rng, stopper, running_tasks, voter_clock, batcher_clock };
        Self(Arc::new(shared), clock)
    }

    /// Signals the tasks to stop, and waits until all have ended.
    pub async fn stop_tasks(&self) {
        drop(self.0.stopper.lock().stop(0));
        self.0.running_tasks.closed().await;
    }

    /// Returns the clock of the current view's timeouts.
    pub fn voter_clock(&self) -> &ActorClock {
        &self.0.voter_clock
    }

    /// Returns the clock by which simplex judges whether a leader has been inactive.
    pub fn batcher_clock(&self) -> &ActorClock {
        &self.0.batcher_clock
    }

    pub fn runtime(&self) -> &Runtime {
        &self.0.runtime
    }

    pub fn blobs(&self) -> &BlobStore {
        &self.0.blobs
    }

    pub fn vote_queue(&self) -> &VoteQueue {
        &self.0.vote_queue
    }
}

impl Supervisor for Context {
    fn name(&self) -> Name {
        Name::default()
    }

    fn child(&self, label: &'static str) -> Self {
        let clock = match label {
            "voter" => &self.0.voter_clock,
            "batcher" => &self.0.batcher_clock,
            _ => &self.1,
        };
        Self(self.0.clone(), clock.clone())
    }

    fn with_attribute(self, _key: &'static str, _value: impl std::fmt::Display) -> Self {
        self
    }
}

impl Spawner for Context {
    fn shared(self, _blocking: bool) -> Self {
        self
    }

    fn dedicated(self) -> Self {
        self
    }

    fn spawn<F, Fut, T>(self, create_future: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        // The actors' futures are too large to be moved through the stack several times.
        let future: futures::future::BoxFuture<'static, T> = Box::pin(create_future(self.clone()));
        let guard = self.0.running_tasks.subscribe();
        let task = self.runtime().spawn(async move {
            let _guard = guard;
            future.await
        });
        Handle::from_future(async { task.await.map_err(|_| Error::Aborted) })
    }

    async fn stop(self, value: i32, _timeout: Option<Duration>) -> Result<(), Error> {
        let completion = self.0.stopper.lock().stop(value);
        completion.await.map_err(|_| Error::Closed)
    }

    fn stopped(&self) -> Signal {
        self.0.stopper.lock().stopped()
    }
}

/// The library's internal metrics are not exported. The log records its own through the `metrics` facade.
impl Metrics for Context {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(&self, _name: N, _help: H, metric: M) -> Registered<M> {
        Registered::detached(metric)
    }

    fn encode(&self) -> String {
        String::new()
    }
}

impl Clock for Context {
    fn current(&self) -> SystemTime {
        self.1.get_time()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.runtime().sleep(duration)
    }

    fn sleep_until(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.1.clone().sleep_until(deadline)
    }
}

impl governor::clock::Clock for Context {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Context {}

impl rand_core::TryRng for Context {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(self.0.rng.lock().next_u32())
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(self.0.rng.lock().next_u64())
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), Infallible> {
        self.0.rng.lock().fill_bytes(destination);
        Ok(())
    }
}

impl rand_core::TryCryptoRng for Context {}
