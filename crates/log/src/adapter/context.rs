//! The clock, tasks and randomness of the consensus library.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use commonware_runtime::signal::{Signal, Stopper};
use commonware_runtime::telemetry::metrics::{Metric, Registered};
use commonware_runtime::{Clock, Error, Handle, Metrics, Name, Spawner, Supervisor};
use interlane_runtime::{Instant, Runtime};
use parking_lot::Mutex;
use rand::RngCore;
use rand::rngs::StdRng;

use super::BlobStore;

/// The library subtracts timeouts from the time, so its clock starts well after the Unix epoch.
const CLOCK_START: Duration = Duration::from_secs(1 << 30);

struct Shared {
    runtime: Runtime,
    blobs: BlobStore,
    rng: Mutex<StdRng>,
    stopper: Mutex<Stopper>,
}

/// The context of every consensus actor. Its tasks run until the process stops, so it has no supervision tree.
#[derive(Clone)]
pub(crate) struct Context(Arc<Shared>);

impl Context {
    pub fn new(runtime: Runtime, blobs: BlobStore) -> Self {
        let rng = Mutex::new(runtime.create_rng());
        Self(Arc::new(Shared { runtime, blobs, rng, stopper: Mutex::new(Stopper::new()) }))
    }

    pub fn runtime(&self) -> &Runtime {
        &self.0.runtime
    }

    pub(super) fn blobs(&self) -> &BlobStore {
        &self.0.blobs
    }
}

impl Supervisor for Context {
    fn name(&self) -> Name {
        Name::default()
    }

    fn child(&self, _label: &'static str) -> Self {
        self.clone()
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
        let task = self.runtime().spawn(future);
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

/// Consensus uses time only for timeouts, so it gets the monotonic clock.
impl Clock for Context {
    fn current(&self) -> SystemTime {
        UNIX_EPOCH + CLOCK_START + (self.runtime().now() - Instant::default())
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.runtime().sleep(duration)
    }

    fn sleep_until(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        // An expired deadline must not wait for the next timer tick.
        let remaining = deadline.duration_since(self.current()).ok().filter(|duration| !duration.is_zero());
        let timer = remaining.map(|duration| self.runtime().sleep(duration));
        async {
            if let Some(timer) = timer {
                timer.await;
            }
        }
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
