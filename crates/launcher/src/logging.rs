//! The process's logs. One thread writes them to standard error, so that a full pipe or a slow disk delays no task.

use std::{
    io::IsTerminal,
    sync::{OnceLock, mpsc},
    time::Duration,
};

use parking_lot::Mutex;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

use crate::{LogFormat, NodeError, ProcessSettings};

/// Further lines are dropped and counted.
const MAX_QUEUED_LINES: usize = 4096;
/// How long the end of a process waits for a standard error that is blocked.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static DROPPED_LINES: OnceLock<ErrorCounter> = OnceLock::new();
static WRITER_GUARD: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// Sends the process's logs to standard error. Only the first call has an effect. Call [`flush_logs`] before the exit.
pub fn initialize_logging(settings: &ProcessSettings) -> Result<(), NodeError> {
    let directives = std::env::var(EnvFilter::DEFAULT_ENV).unwrap_or_else(|_| settings.log_filter.clone());
    // That module warns of a cache too small for unpartitioned filters, which the store does not write.
    let filter = EnvFilter::try_new(format!("lsm_tree::tree=error,{directives}"))
        .map_err(|error| NodeError::Configuration(format!("invalid log filter {directives:?}: {error}")))?;
    DROPPED_LINES.get_or_init(|| {
        let queue = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINES).thread_name("log");
        let (writer, guard) = queue.finish(std::io::stderr());
        *WRITER_GUARD.lock() = Some(guard);
        let dropped_lines = writer.error_counter();
        let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer).log_internal_errors(false);
        match settings.log_format {
            LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).try_init().ok(),
            LogFormat::Json => builder.json().flatten_event(true).try_init().ok(),
        };
        dropped_lines
    });
    Ok(())
}

/// Writes the queued lines, and ends logging.
pub fn flush_logs() {
    let Some(guard) = WRITER_GUARD.lock().take() else { return };
    let (sender, receiver) = mpsc::channel::<()>();
    // If the queue stays full, the guard prints an error, and that can block too.
    std::thread::Builder::new().spawn(move || drop((guard, sender))).ok();
    receiver.recv_timeout(FLUSH_TIMEOUT).ok();
}

/// Runs `report_cause`, which may write to standard error, and aborts the process, even if that write blocks.
pub(crate) fn abort_process(report_cause: impl FnOnce()) -> ! {
    let abort_after_timeout = || {
        std::thread::sleep(2 * FLUSH_TIMEOUT);
        std::process::abort()
    };
    std::thread::Builder::new().spawn(abort_after_timeout).ok();
    flush_logs();
    report_cause();
    std::process::abort()
}

pub(crate) fn count_dropped_lines() -> u64 {
    DROPPED_LINES.get().map_or(0, |counter| counter.dropped_lines() as u64)
}
