//! The memory budget of all chains' states, and the scratch file that holds the rest.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use interlane_merkle::{MemoryBudget, ScratchFile};
use interlane_primitives::Bytes;
use interlane_runtime::{ExitRequest, File, Runtime};
use metrics::{counter, gauge};
use tracing::error;

/// Frequent small syncs keep the operating system from writing the file back in bursts, which would delay other syncs.
const FLUSH_INTERVAL: Duration = Duration::from_millis(100);
const FLUSH_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A process that has not restarted this long after a failed read aborts.
const RESTART_TIMEOUT: Duration = Duration::from_secs(30);

struct RuntimeFile(Arc<dyn File>, Runtime);

impl ScratchFile for RuntimeFile {
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        self.0.read_at(offset, length)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    /// The reader cannot continue without the page, and a start rebuilds the file.
    fn report_lost_page(&self, error: &io::Error) {
        error!(%error, "cannot read scratch/state, so the node restarts");
        self.1.request_exit(ExitRequest::Restart);
        std::thread::sleep(RESTART_TIMEOUT);
    }
}

/// Empties the scratch file and starts the task that writes it. The caller has opened the store, whose lock excludes
/// other processes from the data directory.
pub(crate) fn start_budget(runtime: &Runtime, limit_bytes: usize) -> io::Result<Arc<MemoryBudget>> {
    let file = runtime.open_directory("scratch")?.open_file("state")?;
    file.set_length(0)?;
    let budget = Arc::new(MemoryBudget::new(limit_bytes, RuntimeFile(file, runtime.clone())));
    gauge!("interlane_state_memory_limit_bytes").set(limit_bytes as f64);
    runtime.spawn(flush_pages(runtime.clone(), budget.clone()));
    Ok(budget)
}

async fn flush_pages(runtime: Runtime, budget: Arc<MemoryBudget>) {
    loop {
        runtime.sleep(FLUSH_INTERVAL).await;
        record_metrics(&budget);
        if !budget.pages().has_unwritten_pages() {
            continue;
        }
        let budget = budget.clone();
        if let Err(error) = runtime.run_blocking(move || budget.pages().flush()).await {
            error!(%error, "failed to write scratch/state, so the state stays in memory beyond rollup.state_memory_bytes");
            counter!("interlane_state_scratch_write_failures_total").increment(1);
            runtime.sleep(FLUSH_RETRY_DELAY).await;
        }
    }
}

fn record_metrics(budget: &MemoryBudget) {
    let statistics = budget.pages().get_statistics();
    gauge!("interlane_state_memory_bytes").set(budget.get_used_bytes() as f64);
    gauge!("interlane_state_scratch_file_bytes").set(statistics.file_bytes as f64);
    gauge!("interlane_state_scratch_live_bytes").set(statistics.live_bytes as f64);
    counter!("interlane_state_scratch_written_bytes_total").absolute(statistics.written_bytes);
    counter!("interlane_state_scratch_reads_total").absolute(statistics.read_count);
}
