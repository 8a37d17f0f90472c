//! The tasks and clock of one simulated process.

use std::{
    sync::Arc,
    task::{Poll, Waker, ready},
    time::{Duration, UNIX_EPOCH},
};

use commonware_runtime::{Clock, Handle, Spawner, Supervisor, deterministic};
use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::sync::oneshot;
use tracing::Instrument;

use super::{Environment, START_TIME_MS, disk::take_sync_count};
use crate::Sleep;

/// Jobs take a random time up to this bound, so that they complete out of order as they do on a thread pool.
const MAX_JOB_DURATION: Duration = Duration::from_micros(500);
/// Longer sleeps would overflow the executor's clock.
const MAX_SLEEP_DURATION: Duration = Duration::from_secs(1 << 30);

enum State {
    Running(deterministic::Context),
    /// Holds the Unix time at which the process stopped.
    Stopped(Duration),
}

pub(crate) struct Process {
    pub(super) host: String,
    pub(super) environment: Arc<Environment>,
    state: Mutex<State>,
    span: tracing::Span,
    /// While the process is paused, the tasks that have been woken.
    pause: Mutex<Option<Vec<Waker>>>,
}

/// Releases the context when the supervisor task is dropped. The executor asserts that no context outlives it, which
/// a reference cycle in a service would otherwise violate.
struct StopGuard(Arc<Process>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        let unix_time = self.0.get_unix_time();
        *self.0.state.lock() = State::Stopped(unix_time);
    }
}

impl Process {
    /// Returns the process and its supervisor task. Aborting that task aborts every task of the process.
    pub(super) fn start(
        root: &deterministic::Context,
        environment: Arc<Environment>,
        host: &str,
    ) -> (Arc<Self>, Handle<()>) {
        // Metrics of two processes must have different attributes.
        let process_id: u64 = environment.rng.lock().random();
        let span = tracing::error_span!(parent: None, "host", name = host);
        let state = Mutex::new(State::Stopped(Duration::ZERO));
        let process = Arc::new(Self { host: host.to_owned(), environment, state, span, pause: Mutex::default() });
        let guard = StopGuard(process.clone());
        let supervisor = root.child("process").with_attribute("process_id", process_id).spawn(move |context| {
            *guard.0.state.lock() = State::Running(context);
            async move {
                let _guard = guard;
                std::future::pending().await
            }
        });
        (process, supervisor)
    }

    fn with_context<T>(&self, function: impl FnOnce(&deterministic::Context) -> T) -> Option<T> {
        match &*self.state.lock() {
            State::Running(context) => Some(function(context)),
            State::Stopped(_) => None,
        }
    }

    pub fn get_unix_time(&self) -> Duration {
        match &*self.state.lock() {
            State::Running(context) => context.current().duration_since(UNIX_EPOCH).unwrap_or_default(),
            State::Stopped(unix_time) => *unix_time,
        }
    }

    pub fn get_elapsed_time(&self) -> Duration {
        self.get_unix_time().saturating_sub(Duration::from_millis(START_TIME_MS))
    }

    pub fn sleep(&self, duration: Duration) -> Sleep {
        // A timer always takes some virtual time; otherwise a loop around an expired deadline would never yield.
        let duration = duration.clamp(Duration::from_nanos(1), MAX_SLEEP_DURATION);
        self.with_context(|context| context.sleep(duration).boxed()).unwrap_or_else(|| std::future::pending().boxed())
    }

    /// Runs `function`, and returns its result with a timer for the duration of its disk syncs, if they have any.
    fn measure_syncs<T>(&self, function: impl FnOnce() -> T) -> (T, Option<Sleep>) {
        take_sync_count();
        let (output, sync_count) = (function(), take_sync_count());
        let delay = (sync_count > 0).then(|| self.environment.sync_delays.lock().get(&self.host).copied()).flatten();
        (output, delay.map(|delay| self.sleep(delay * sync_count)))
    }

    pub fn spawn(self: &Arc<Self>, mut future: BoxFuture<'static, ()>) {
        if let Some(context) = self.with_context(|context| context.child("task")) {
            let (process, mut sync_timer) = (self.clone(), None::<Sleep>);
            let future = std::future::poll_fn(move |context| {
                if let Some(wakers) = &mut *process.pause.lock() {
                    wakers.push(context.waker().clone());
                    return Poll::Pending;
                }
                if let Some(timer) = &mut sync_timer {
                    ready!(timer.poll_unpin(context));
                }
                let poll;
                (poll, sync_timer) = process.measure_syncs(|| future.poll_unpin(context));
                poll
            });
            let future = future.instrument(self.span.clone());
            context.spawn(|_| future);
        }
    }

    pub(super) fn set_paused(&self, is_paused: bool) {
        if is_paused {
            self.pause.lock().get_or_insert_default();
        } else {
            let wakers = self.pause.lock().take();
            wakers.into_iter().flatten().for_each(Waker::wake);
        }
    }

    pub fn start_job<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce() -> T + Send + 'static,
        result_sender: oneshot::Sender<T>,
    ) {
        let duration = self.environment.rng.lock().random_range(Duration::ZERO..MAX_JOB_DURATION);
        let delay = self.environment.job_delays.lock().get(&self.host).copied().unwrap_or_default();
        let (process, start_timer) = (self.clone(), self.sleep(delay + duration));
        self.spawn(Box::pin(async move {
            start_timer.await;
            let (result, sync_timer) = process.measure_syncs(job);
            OptionFuture::from(sync_timer).await;
            result_sender.send(result).ok();
        }));
    }

    pub fn create_rng(&self) -> StdRng {
        StdRng::from_rng(&mut *self.environment.rng.lock())
    }
}
