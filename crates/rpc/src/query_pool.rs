//! Threads for queries, which yield the processor to execution and admission when the machine is saturated.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

/// A third of the main thread's share. Queries briefly hold locks that execution needs, so they must not starve.
const NICE_INCREMENT: i32 = 5;

/// Runs `job` on a low-priority thread. The caller bounds the number of concurrent jobs.
pub(crate) async fn run_with_low_priority<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    static POOL: LazyLock<Runtime> = LazyLock::new(|| {
        let lower_priority = || interlane_runtime::add_thread_niceness(NICE_INCREMENT);
        let pool = Builder::new_current_thread().thread_name("query").on_thread_start(lower_priority).build();
        pool.expect("a runtime without I/O and timers opens no resources")
    });
    // The pool never shuts down, so the only error is a panic.
    POOL.spawn_blocking(job).await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    #[tokio::test]
    async fn lowers_the_priority_of_the_job_only() {
        let get_nice_value = || rustix::process::getpriority_process(None).unwrap();
        let initial = get_nice_value();
        assert_eq!(super::run_with_low_priority(get_nice_value).await, (initial + 5).min(19));
        assert_eq!(get_nice_value(), initial);
    }
}
