//! Thread priorities.
//!
//! Background work must not delay the requests of any process on the machine. A nice value of 19 is not enough for that
//! (`journal/catching-up-under-load.md`).

use std::sync::LazyLock;

use rustix::process::{getpid, getpriority_process, setpriority_process};

/// How a job of [`Runtime::run_bulk_job`](crate::Runtime::run_bulk_job) competes for the CPU.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    Normal,
    /// The job, with its parallel iterators, gets little more than the time that no other thread needs. So it must not
    /// hold a lock for long.
    Background,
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
    if cfg!(target_os = "linux")
        && let Err(error) =
            getpriority_process(Some(getpid())).and_then(|main| setpriority_process(None, main + increment))
    {
        tracing::debug!(%error, increment, "cannot lower the priority of a thread");
    }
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
