//! Thread priorities.
//!
//! Background work must not delay the requests of any process on the machine. A nice value of 19 is not enough for that
//! (`journal/decisions/catching-up-under-load.md`).

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rustix::process::{Pid, getpid, getpriority_process, setpriority_process};

use crate::Runtime;

/// How a job of [`Runtime::run_bulk_job`](crate::Runtime::run_bulk_job) competes for the CPU.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    Normal,
    /// The job, with its parallel iterators, gets little more than the time that no other thread needs. So it must not
    /// hold a lock for long.
    Background,
}

const PRIORITY_CHECK_INTERVAL: Duration = Duration::from_millis(100);

impl Runtime {
    /// Like [`Self::run_bulk_job`] with the result of `get_priority`. If that rises meanwhile, `job` starts again, because
    /// an unprivileged thread cannot leave `SCHED_IDLE`. The first result counts.
    pub async fn run_repeatable_job<T: Send + 'static>(
        &self,
        get_priority: impl Fn() -> Priority,
        job: impl Fn() -> T + Send + Sync + 'static,
    ) -> T {
        let job = Arc::new(job);
        let start_attempt = |priority| {
            // An attempt that is still queued when the result arrives does nothing.
            let job = Arc::downgrade(&job);
            self.run_bulk_job(priority, move || job.upgrade().map(|job| job()))
        };
        let priority = get_priority();
        let repeat = async {
            if priority == Priority::Normal {
                return std::future::pending().await;
            }
            while get_priority() == Priority::Background {
                self.sleep(PRIORITY_CHECK_INTERVAL).await;
            }
            start_attempt(Priority::Normal).await
        };
        let result = tokio::select! {
            biased;
            result = start_attempt(priority) => result,
            result = repeat => result,
        };
        result.expect("the job lives until this function returns")
    }
}

pub(crate) static BACKGROUND_POOL: LazyLock<rayon::ThreadPool> = LazyLock::new(|| {
    rayon::ThreadPoolBuilder::new()
        .num_threads(rayon::current_num_threads().div_ceil(2))
        .thread_name(|_| "background".into())
        .start_handler(|_| set_idle_policy())
        .build()
        .expect("cannot start the background threads")
});

/// Sets the calling thread's nice value to the main thread's plus `increment`. Only Linux has one for each thread.
pub fn add_thread_niceness(increment: i32) {
    ThreadHandle::get_current().set_niceness(increment);
}

/// Names a thread of this process to the kernel, if that has a nice value for each.
#[derive(Clone, Copy)]
pub(crate) struct ThreadHandle(Option<Pid>);

impl ThreadHandle {
    pub fn get_current() -> Self {
        let path = std::fs::read_link("/proc/thread-self").ok();
        Self(path.and_then(|path| Pid::from_raw(path.file_name()?.to_str()?.parse().ok()?)))
    }

    /// Returns the CPU time that the thread has used, if the kernel states it.
    pub fn read_cpu_time(self) -> Option<Duration> {
        let statistics =
            std::fs::read_to_string(format!("/proc/self/task/{}/schedstat", self.0?.as_raw_nonzero())).ok()?;
        statistics.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    }

    /// Sets the thread's nice value to the main thread's plus `increment`.
    pub fn set_niceness(self, increment: i32) {
        if self.0.is_some()
            && let Err(error) =
                getpriority_process(Some(getpid())).and_then(|main| setpriority_process(self.0, main + increment))
        {
            tracing::debug!(%error, increment, "cannot set the priority of a thread");
        }
    }
}

/// Returns the CPU time that the calling thread has used.
pub(crate) fn read_thread_cpu_time() -> Duration {
    read_clock(libc::CLOCK_THREAD_CPUTIME_ID)
}

/// Returns the CPU time that all threads of the process have used.
pub(crate) fn read_process_cpu_time() -> Duration {
    read_clock(libc::CLOCK_PROCESS_CPUTIME_ID)
}

#[allow(unsafe_code, reason = "std has no clock for CPU time")]
fn read_clock(clock_id: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the call only writes `time`, and leaves it unchanged on an error.
    unsafe { libc::clock_gettime(clock_id, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Gives the calling thread the `SCHED_IDLE` policy, which any waking thread preempts at once. Only Linux has it.
#[allow(unsafe_code, reason = "neither std nor rustix wraps this system call")]
pub(crate) fn set_idle_policy() {
    #[cfg(target_os = "linux")]
    {
        // SAFETY: `sched_param` holds only integers, and the call only reads it.
        let code = unsafe { libc::pthread_setschedparam(libc::pthread_self(), libc::SCHED_IDLE, &std::mem::zeroed()) };
        if code != 0 {
            tracing::warn!(error = %std::io::Error::from_raw_os_error(code), "background threads keep their priority");
        }
    }
}
