//! The threads that run CPU-bound jobs, one pool for each nice value of [`JobClass`](crate::JobClass).
//!
//! Most jobs are short and sequential, and an idle rayon thread spins for longer than such a job takes. So jobs start on
//! threads that park at once, and only parallel iterators wake rayon. See `journal/decisions/rollup-node-cpu.md`.
//!
//! A job cannot be interrupted, and one block can take minutes. A supervisor therefore replaces the thread of a long
//! job, and later lowers its priority. A process cannot raise a priority again, so that thread ends with its job.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::contention::ContentionMonitor;
use crate::job_class::{LOWEST_NICENESS, NICENESS_LEVELS};
use crate::priority::{ThreadHandle, read_thread_cpu_time};

/// A job that has run this long no longer keeps others from starting.
const REPLACEMENT_DELAY: Duration = Duration::from_millis(30);
/// A job that has used this much CPU time continues at the lowest priority.
const DEMOTION_DELAY: Duration = Duration::from_millis(250);
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(10);

type Job = Box<dyn FnOnce() + Send>;

struct Worker {
    id: u64,
    /// Set by the thread itself.
    thread: Option<ThreadHandle>,
    busy_since: Option<Instant>,
    /// The CPU time of the thread at `busy_since`.
    start_cpu_time: Duration,
    is_replaced: bool,
    is_demoted: bool,
}

#[derive(Default)]
struct PoolState {
    jobs: VecDeque<Job>,
    workers: Vec<Worker>,
    next_id: u64,
    /// What each idle worker waits on. The last one wakes first, because its caches are the warmest.
    idle: Vec<Arc<Condvar>>,
}

struct JobPool {
    niceness: i32,
    thread_count: usize,
    state: Mutex<PoolState>,
}

/// Threads inherit the nice value of their parent, so only the supervisor starts them.
struct Supervisor {
    pools: Vec<Arc<JobPool>>,
    thread: std::thread::Thread,
    is_contended: Arc<AtomicBool>,
}

static THREAD_COUNT: OnceLock<usize> = OnceLock::new();
static SUPERVISOR: LazyLock<Supervisor> = LazyLock::new(|| Supervisor::start(get_thread_count()));

/// Returns the number of threads in each pool.
pub(crate) fn get_thread_count() -> usize {
    *THREAD_COUNT.get_or_init(rayon::current_num_threads)
}

impl Supervisor {
    fn start(thread_count: usize) -> Self {
        let create_pool = |niceness| Arc::new(JobPool { niceness, thread_count, state: Mutex::default() });
        let (pools, is_contended) = (Vec::from(NICENESS_LEVELS.map(create_pool)), Arc::<AtomicBool>::default());
        let (supervised, contention_flag) = (pools.clone(), is_contended.clone());
        let supervise_pools = move || {
            let mut monitor = ContentionMonitor::new(std::thread::available_parallelism().map_or(1, NonZeroUsize::get));
            loop {
                std::thread::park_timeout(SUPERVISION_INTERVAL);
                supervised.iter().for_each(JobPool::supervise_workers);
                if let Some(is_contended) = monitor.measure_contention(Instant::now()) {
                    contention_flag.store(is_contended, Ordering::Relaxed);
                }
            }
        };
        let thread = std::thread::Builder::new().name("job-supervisor".into()).spawn(supervise_pools);
        Self { pools, thread: thread.expect("cannot start the job supervisor").thread().clone(), is_contended }
    }

    fn push_job(&self, niceness: i32, job: Job) {
        let pool = self.pools.iter().find(|pool| pool.niceness == niceness).expect("every level has a pool");
        let mut state = pool.state.lock();
        state.jobs.push_back(job);
        let (idle, has_workers) = (state.idle.pop(), !state.workers.is_empty());
        drop(state);
        if let Some(wakeup) = idle {
            wakeup.notify_one();
        } else if !has_workers {
            self.thread.unpark();
        }
    }
}

impl JobPool {
    fn supervise_workers(self: &Arc<Self>) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let has_jobs = !state.jobs.is_empty();
        // Beside an idle worker, a queued job waits only for the thread that was woken for it.
        let lacks_workers = has_jobs && state.idle.is_empty();
        for worker in &mut state.workers {
            let duration = worker.busy_since.map_or(Duration::ZERO, |since| now - since);
            // Under the lock the thread is still in its job, so its id is not reused.
            if let Some(thread) = worker.thread.filter(|_| duration > DEMOTION_DELAY && !worker.is_demoted)
                && thread.read_cpu_time().is_none_or(|cpu_time| cpu_time > worker.start_cpu_time + DEMOTION_DELAY)
            {
                worker.is_demoted = true;
                thread.set_niceness(LOWEST_NICENESS);
            }
            worker.is_replaced |= worker.is_demoted || (lacks_workers && duration > REPLACEMENT_DELAY);
        }
        if state.next_id == 0 && !has_jobs {
            return;
        }
        let missing_count = self.thread_count - state.workers.iter().filter(|worker| !worker.is_replaced).count();
        let ids = state.next_id..state.next_id + missing_count as u64;
        state.next_id = ids.end;
        state.workers.extend(ids.clone().map(|id| Worker {
            id,
            thread: None,
            busy_since: None,
            start_cpu_time: Duration::ZERO,
            is_replaced: false,
            is_demoted: false,
        }));
        drop(state);
        for id in ids {
            let pool = self.clone();
            if let Err(error) =
                std::thread::Builder::new().name(format!("job{:+}", self.niceness)).spawn(move || pool.run_jobs(id))
            {
                tracing::debug!(%error, "cannot start a job thread; the next check tries again");
                self.state.lock().workers.retain(|worker| worker.id != id);
            }
        }
    }

    /// Jobs catch their own panics.
    fn run_jobs(&self, id: u64) {
        let (thread, wakeup) = (ThreadHandle::get_current(), Arc::new(Condvar::new()));
        thread.set_niceness(self.niceness);
        let mut state = self.state.lock();
        loop {
            let PoolState { jobs, workers, .. } = &mut *state;
            let index = workers.iter().position(|worker| worker.id == id).expect("only a worker removes its entry");
            if workers[index].is_replaced {
                workers.swap_remove(index);
                return;
            }
            let job = jobs.pop_front();
            (workers[index].thread, workers[index].busy_since) = (Some(thread), job.as_ref().map(|_| Instant::now()));
            match job {
                Some(job) => {
                    workers[index].start_cpu_time = read_thread_cpu_time();
                    parking_lot::MutexGuard::unlocked(&mut state, job);
                }
                None => {
                    // A `parking_lot` condition variable has no spurious wake-ups, so no worker is listed twice.
                    state.idle.push(wakeup.clone());
                    wakeup.wait(&mut state);
                }
            }
        }
    }
}

/// Runs `job` at the main thread's nice value plus `niceness`, which is one of [`NICENESS_LEVELS`].
pub(crate) fn push_job(niceness: i32, job: Job) {
    SUPERVISOR.push_job(niceness, job);
}

pub(crate) fn is_contended() -> bool {
    SUPERVISOR.is_contended.load(Ordering::Relaxed)
}

/// Starts the supervisor, whose priority is the highest that a job can have. Otherwise the first job starts it.
pub fn start_job_threads(thread_count: usize) {
    THREAD_COUNT.get_or_init(|| thread_count);
    LazyLock::force(&SUPERVISOR);
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn jobs_that_never_end_do_not_block_later_ones() {
        let (supervisor, (started, receiver)) = (Supervisor::start(2), mpsc::channel());
        let mut releases = Vec::new();
        for index in 0..5 {
            let (started, (release, released)) = (started.clone(), mpsc::channel::<()>());
            releases.push(release);
            supervisor.push_job(0, Box::new(move || _ = (started.send(index), released.recv())));
        }
        for _ in 0..5 {
            receiver.recv_timeout(Duration::from_secs(60)).expect("a job did not start");
        }
    }
}
