//! The threads of [`Runtime::compute`](crate::Runtime::compute) and its low-priority form.
//!
//! Most jobs are short and sequential, and an idle rayon thread spins for longer than such a job takes. So jobs start on
//! threads that park at once, and only parallel iterators wake rayon. See `journal/rollup-node-cpu.md`.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

pub(crate) static JOB_POOL: LazyLock<Runtime> = LazyLock::new(|| build_pool("job", 0));
/// Beside a thread of [`JOB_POOL`], one of its threads gets an eighth of a core.
pub(crate) static LOW_PRIORITY_JOB_POOL: LazyLock<Runtime> = LazyLock::new(|| build_pool("low-job", 9));

fn build_pool(thread_name: &str, added_niceness: i32) -> Runtime {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(rayon::current_num_threads()).thread_name(thread_name).global_queue_interval(1);
    // Other systems have one nice value for the whole process.
    if cfg!(target_os = "linux") {
        builder.on_thread_start(move || _ = rustix::process::nice(added_niceness));
    }
    builder.build().expect("a runtime without I/O and timers opens no resources")
}

/// Starts the job threads at the caller's priority. Otherwise the first job starts them.
pub fn start_job_threads() {
    LazyLock::force(&JOB_POOL);
    LazyLock::force(&LOW_PRIORITY_JOB_POOL);
}
