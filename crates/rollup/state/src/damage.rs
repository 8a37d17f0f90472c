//! Finds damage in the state's files, and handles a read that fails during execution.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use interlane_runtime::{Directory, ExitRequest, Runtime, SCAN_INTERVAL, START_CHECK_BYTES, STORE_DIRECTORY, Scan};
use interlane_state_store::StateStore;
use tracing::error;

use crate::{NodeStore, STATE_DIRECTORY};

/// The damaged path, relative to the data directory, and the cause. A rebuild sets it aside with the state.
const DAMAGE_MANIFEST: &str = "damage.v1";
/// A process that has not restarted this long after a failed read aborts.
const RESTART_TIMEOUT: Duration = Duration::from_secs(30);

/// Runs before the panic of a read that cannot return its error.
pub(crate) type ReadFailureHandler = Arc<dyn Fn(&io::Error) + Send + Sync>;

/// Returns a handler that restarts the process, because its reader cannot continue without the data.
///
/// Such readers can block every thread, so the handler itself records the damage for the next start.
pub(crate) fn create_failure_handler(runtime: &Runtime, directory: &Directory) -> io::Result<ReadFailureHandler> {
    let (runtime, directory, data_directory) = (runtime.clone(), directory.clone(), runtime.open_data_directory()?);
    Ok(Arc::new(move |error| {
        error!(%error, "cannot read the stored state, so the node restarts");
        if let Some(damage) = runtime.disk_health().get_damage()
            && let Ok(path) = damage.path.strip_prefix(data_directory.path())
            && (path.starts_with(STATE_DIRECTORY) || path.starts_with(STORE_DIRECTORY))
            && let Err(error) = directory.write_manifest(DAMAGE_MANIFEST, &(path.to_string_lossy(), &damage.cause))
        {
            error!(%error, "failed to record the damage");
        }
        runtime.request_exit(ExitRequest::Restart);
        std::thread::sleep(RESTART_TIMEOUT);
    }))
}

/// Reports what a failed read of the previous process has recorded in `directory`.
pub(crate) fn report_recorded_damage(runtime: &Runtime, directory: &Directory) -> io::Result<()> {
    match directory.read_manifest::<(String, String)>(DAMAGE_MANIFEST)? {
        Some((path, cause)) => Err(runtime.open_data_directory()?.report_damage(&path, cause)),
        None => Ok(()),
    }
}

/// Verifies the newest files before any chain reads them, which is all of a small state.
pub(crate) fn check_newest_files(engine: &StateStore) -> io::Result<()> {
    let (mut cursor, mut total_bytes) = (u64::MAX, 0);
    while total_bytes < START_CHECK_BYTES as u64
        && let Some((next_cursor, byte_count)) = engine.scan_next_shard(cursor)?
    {
        (cursor, total_bytes) = (next_cursor, total_bytes + byte_count);
    }
    Ok(())
}

impl NodeStore {
    /// Returns the endless task that verifies the checksums of the state files, and reports damage.
    pub fn scan_files(self: Arc<Self>, runtime: &Runtime) -> impl Future<Output = ()> + use<> {
        let (mut scan, runtime) = (Scan::new(runtime, STATE_DIRECTORY, SCAN_INTERVAL), runtime.clone());
        async move {
            loop {
                let (cursor, store) = (scan.wait_for_step().await.unwrap_or(u64::MAX), self.clone());
                match runtime.run_blocking(move || store.engine.scan_next_shard(cursor)).await {
                    Ok(Some((cursor, byte_count))) => scan.record_step(byte_count as usize, Some(cursor)),
                    // The directory has reported the error.
                    Ok(None) | Err(_) => scan.record_step(0, None),
                }
            }
        }
    }
}
