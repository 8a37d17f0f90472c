//! The threads that serve connections.
//!
//! Each has its own executor and its own poller. A shared poller serializes every connect and close, and a shared executor
//! wakes other threads for tasks that take microseconds. A request costs least on a thread that handles many in a row, so
//! new connections go to only as many threads as the load needs (`journal/decisions/wallet-cpu.md`).

use std::cell::Cell;
use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use interlane_rpc_methods::Config;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};

/// A thread that has just had several requests sleeps for this long for each call that waits on it, instead of waking
/// for the next event. Wallets' calls wait for blocks. Clients that await short calls in a loop are hardly delayed.
const BATCH_INTERVAL_PER_CALL: Duration = Duration::from_micros(25);
const MIN_BATCH_INTERVAL: Duration = Duration::from_micros(500);
/// The most that a busy thread adds to each wait of a request.
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(5);
const LOAD_INTERVAL: Duration = Duration::from_millis(50);
/// The fraction of its time that a thread should run, or wait for a core.
const TARGET_LOAD: f64 = 0.5;
/// A thread above this load gives up connections, if another one is below [`TARGET_LOAD`].
const MAX_LOAD: f64 = 0.9;
/// It then closes the connection of one in this many requests.
const REQUESTS_PER_CLOSE: usize = 16;

thread_local! {
    /// Requests since this thread last ran out of work.
    static REQUEST_COUNT: Cell<usize> = const { Cell::new(0) };
    static OPEN_CALL_COUNT: Cell<u32> = const { Cell::new(0) };
}

/// Counts an HTTP request for the current thread's batching, until it is dropped.
pub(crate) struct OpenCall(());

impl OpenCall {
    pub fn start() -> Self {
        REQUEST_COUNT.set(REQUEST_COUNT.get().saturating_add(1));
        OPEN_CALL_COUNT.set(OPEN_CALL_COUNT.get().saturating_add(1));
        Self(())
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        OPEN_CALL_COUNT.set(OPEN_CALL_COUNT.get().saturating_sub(1));
    }
}

/// Measures the fraction of the time that a thread is not parked.
struct LoadMeter {
    interval_start: Instant,
    /// Since `interval_start`, up to `updated_at`.
    busy_duration: Duration,
    updated_at: Instant,
    is_busy: bool,
    /// That of the last complete interval.
    load: f64,
    request_count: usize,
}

impl LoadMeter {
    fn new(now: Instant) -> Self {
        let busy_duration = Duration::ZERO;
        Self { interval_start: now, busy_duration, updated_at: now, is_busy: false, load: 0.0, request_count: 0 }
    }

    fn measure_load(&mut self, now: Instant) -> f64 {
        let elapsed = now.duration_since(std::mem::replace(&mut self.updated_at, now));
        self.busy_duration += if self.is_busy { elapsed } else { Duration::ZERO };
        if now >= self.interval_start + LOAD_INTERVAL {
            self.load = std::mem::take(&mut self.busy_duration).div_duration_f64(now - self.interval_start);
            self.interval_start = now;
        }
        self.load
    }

    fn set_busy(&mut self, is_busy: bool, now: Instant) {
        self.measure_load(now);
        self.is_busy = is_busy;
    }
}

/// Starts an executor with one thread, which runs until the process ends.
fn start_executor(meter: Arc<Mutex<LoadMeter>>) -> io::Result<Handle> {
    let park_meter = meter.clone();
    let wait_for_batch = move || {
        park_meter.lock().set_busy(false, Instant::now());
        let interval = MAX_BATCH_INTERVAL.min(BATCH_INTERVAL_PER_CALL * OPEN_CALL_COUNT.get());
        if REQUEST_COUNT.take() > 1 && interval >= MIN_BATCH_INTERVAL {
            std::thread::sleep(interval);
        }
    };
    // Each wake-up of a `current_thread` executor's task from another thread is a system call, even while it runs.
    let executor = Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("connections")
        .on_thread_park(wait_for_batch)
        .on_thread_unpark(move || meter.lock().set_busy(true, Instant::now()))
        .enable_all()
        .build()?;
    Ok(Box::leak(Box::new(executor)).handle().clone())
}

pub(crate) struct ConnectionThreads {
    pub executors: Vec<Handle>,
    /// Runs the large messages of WebSockets. On the node's I/O threads, a flood of them would delay every chain.
    pub batch_executor: Handle,
    meters: Vec<Arc<Mutex<LoadMeter>>>,
    /// The number of threads that get new connections, and until when that holds.
    active_count: Mutex<(usize, Instant)>,
    websocket_count: AtomicUsize,
}

impl ConnectionThreads {
    pub fn start(config: &Config) -> io::Result<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let thread_count = config.connection_threads.map_or((core_count / 4).clamp(4, 16).min(core_count), usize::from);
        let now = Instant::now();
        let meters = Vec::from_iter((0..thread_count).map(|_| Arc::new(Mutex::new(LoadMeter::new(now)))));
        let executors = meters.iter().cloned().map(start_executor).collect::<io::Result<_>>()?;
        let batch_executor =
            Builder::new_multi_thread().worker_threads(thread_count).thread_name("batches").enable_all().build()?;
        let batch_executor = Box::leak(Box::new(batch_executor)).handle().clone();
        Ok(Self { executors, batch_executor, meters, active_count: Mutex::new((1, now)), websocket_count: 0.into() })
    }

    fn iter_loads(&self, now: Instant) -> impl Iterator<Item = f64> {
        self.meters.iter().map(move |meter| meter.lock().measure_load(now))
    }

    /// Returns the index of the thread for the connection with `connection_index`.
    ///
    /// If `has_backlog`, all threads take turns. Held wallets cause no load until they are all released.
    pub fn select_thread(&self, connection_index: usize, has_backlog: impl FnOnce() -> bool, now: Instant) -> usize {
        let (count, expiry) = &mut *self.active_count.lock();
        if now >= *expiry {
            let needed_count = (self.iter_loads(now).sum::<f64>() / TARGET_LOAD).ceil() as usize;
            let needed_count = if has_backlog() { self.meters.len() } else { needed_count };
            (*count, *expiry) = (needed_count.clamp(1, self.meters.len()), now + LOAD_INTERVAL);
        }
        connection_index % *count
    }

    /// Returns the executor for a WebSocket. That cannot move later, so all threads take turns, from the last one.
    pub fn select_websocket_executor(&self) -> &Handle {
        let index = self.websocket_count.fetch_add(1, Ordering::Relaxed) % self.executors.len();
        &self.executors[self.executors.len() - 1 - index]
    }

    /// Counts a request on the thread with `thread_index`. Returns whether its connection should close,
    /// so that its client continues on another thread.
    pub fn record_request(&self, thread_index: usize, now: Instant) -> bool {
        let is_overloaded = {
            let mut meter = self.meters[thread_index].lock();
            meter.request_count = (meter.request_count + 1) % REQUESTS_PER_CLOSE;
            meter.request_count == 0 && meter.measure_load(now) > MAX_LOAD
        };
        is_overloaded && self.iter_loads(now).any(|load| load < TARGET_LOAD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns four threads whose first ones have just had `loads`, and the current time.
    fn create_threads(loads: &[f64]) -> (ConnectionThreads, Instant) {
        let start = Instant::now();
        let meters = Vec::from_iter((0..4).map(|_| Arc::new(Mutex::new(LoadMeter::new(start)))));
        for (meter, &load) in meters.iter().zip(loads) {
            meter.lock().set_busy(true, start + LOAD_INTERVAL.mul_f64(1.0 - load));
        }
        let (active_count, websocket_count) = (Mutex::new((1, start)), 0.into());
        let batch_executor = Builder::new_current_thread().build().unwrap().handle().clone();
        (
            ConnectionThreads { executors: Vec::new(), batch_executor, meters, active_count, websocket_count },
            start + LOAD_INTERVAL,
        )
    }

    #[test]
    fn new_connections_use_as_many_threads_as_the_load_needs() {
        for (loads, expected) in [(&[][..], 1), (&[0.4], 1), (&[0.7], 2), (&[0.6, 0.6], 3), (&[1.0, 1.0, 1.0], 4)] {
            let (threads, now) = create_threads(loads);
            let count_threads =
                |has_backlog, now| (0..12).map(|index| threads.select_thread(index, || has_backlog, now) + 1).max();
            assert_eq!(count_threads(false, now), Some(expected), "{loads:?}");
            assert_eq!(count_threads(true, now + LOAD_INTERVAL), Some(4), "{loads:?}");
        }
    }

    #[test]
    fn a_saturated_thread_closes_connections_only_while_another_has_capacity() {
        for (loads, expected) in [(&[0.8][..], 0), (&[1.0], 4), (&[1.0, 0.6, 0.6, 0.6], 0)] {
            let (threads, now) = create_threads(loads);
            assert_eq!((0..64).filter(|_| threads.record_request(0, now)).count(), expected, "{loads:?}");
        }
    }
}
