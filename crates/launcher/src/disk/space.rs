//! The free space of a directory's file system.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use interlane_runtime::Runtime;
use metrics::gauge;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the bytes that an unprivileged process can still write, and the size of the file system.
pub(super) fn measure_space(directory: &Path) -> io::Result<(u64, u64)> {
    let statistics = rustix::fs::statvfs(directory)?;
    Ok((statistics.f_bavail * statistics.f_frsize, statistics.f_blocks * statistics.f_frsize))
}

/// Keeps the gauges of `directory` current. A scrape does not measure them, because a network file system can block.
pub(crate) async fn record_space(runtime: Runtime, directory: PathBuf) {
    let labels = [("directory", directory.to_string_lossy().into_owned())];
    loop {
        let path = directory.clone();
        if let Ok((available_bytes, total_bytes)) = runtime.run_blocking(move || measure_space(&path)).await {
            gauge!("interlane_disk_available_bytes", &labels).set(available_bytes as f64);
            gauge!("interlane_disk_size_bytes", &labels).set(total_bytes as f64);
        }
        runtime.sleep(SAMPLE_INTERVAL).await;
    }
}
