//! The threads of [`Runtime::compute`](crate::Runtime::compute) and its forms of lower priority.
//!
//! Most jobs are short and sequential, and an idle rayon thread spins for longer than such a job takes. So jobs start on
//! threads that park at once, and only parallel iterators wake rayon. See `journal/rollup-node-cpu.md`.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

use crate::priority::{add_thread_niceness, set_idle_policy};

pub(crate) static JOB_POOL: LazyLock<Runtime> = LazyLock::new(|| build_pool("job", || {}));
/// Beside a thread of [`JOB_POOL`], one of its threads gets an eighth of a core.
pub(crate) static LOW_PRIORITY_JOB_POOL: LazyLock<Runtime> =
    LazyLock::new(|| build_pool("low-job", || add_thread_niceness(9)));
pub(crate) static BACKGROUND_JOB_POOL: LazyLock<Runtime> =
    LazyLock::new(|| build_pool("background-job", set_idle_policy));

fn build_pool(thread_name: &str, lower_priority: fn()) -> Runtime {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(rayon::current_num_threads()).thread_name(thread_name).global_queue_interval(1);
    builder.on_thread_start(lower_priority).build().expect("a runtime without I/O and timers opens no resources")
}

/// Starts the job threads at the caller's priority. Otherwise the first job starts them.
pub fn start_job_threads() {
    LazyLock::force(&JOB_POOL);
    LazyLock::force(&LOW_PRIORITY_JOB_POOL);
}
