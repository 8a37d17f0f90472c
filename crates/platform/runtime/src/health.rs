//! What a process has found wrong with its disk: damaged data, or a resource that the operating system refuses.
//!
//! Whatever reads or writes a file reports here. The node is not ready while a report stands, and its disk monitor
//! acts on it. See `journal/decisions/damaged-data.md`.

use std::{
    cell::Cell,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;

/// A file that lacks what was synced to it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} is damaged: {cause}", path.display())]
pub struct Damage {
    /// The file, or the directory if the file is unknown.
    pub path: PathBuf,
    pub cause: String,
}

/// An operation that failed for a reason outside the data, such as a full disk.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct ResourceError {
    pub path: PathBuf,
    pub kind: io::ErrorKind,
    pub cause: String,
}

impl ResourceError {
    /// Returns whether the disk, or the user's quota on it, is full.
    pub fn is_disk_full(&self) -> bool {
        matches!(self.kind, io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
    }
}

#[derive(Default)]
struct State {
    damage: Option<Damage>,
    resource_error: Option<ResourceError>,
    resource_error_count: u64,
    /// A write failed in a way that only reopening the files can undo.
    fatal_write_error: Option<String>,
    /// Each scan holds a clone during its start check.
    start_scan_token: Arc<()>,
}

/// The reports of one process. Clones share them.
#[derive(Clone, Default)]
pub struct DiskHealth(Arc<Mutex<State>>);

/// Returns whether `error` says that the operating system refuses a resource, and so says nothing about the data.
pub fn is_resource_error(error: &io::Error) -> bool {
    use io::ErrorKind::{OutOfMemory, PermissionDenied, QuotaExceeded, ReadOnlyFilesystem, StorageFull};
    matches!(error.kind(), StorageFull | QuotaExceeded | ReadOnlyFilesystem | PermissionDenied | OutOfMemory)
        || matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::EAGAIN | libc::EFBIG))
        || error.get_ref().is_some_and(|inner| inner.is::<ResourceError>())
}

/// Returns whether the device has failed the operation.
pub(crate) fn is_device_error(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EIO | libc::EBADMSG))
}

impl DiskHealth {
    /// Records that `path` is damaged, and returns that as an error of the kind `InvalidData`. The first report stands.
    pub fn report_damage(&self, path: &Path, cause: impl ToString) -> io::Error {
        let damage = Damage { path: path.to_owned(), cause: cause.to_string() };
        self.0.lock().damage.get_or_insert_with(|| {
            metrics::gauge!("interlane_data_damaged").set(1);
            tracing::error!(path = %path.display(), cause = damage.cause, "found damaged data");
            damage.clone()
        });
        io::Error::new(io::ErrorKind::InvalidData, damage)
    }

    /// Records that an operation on `path` was refused, and returns `error` with that path.
    pub fn report_resource_error(&self, path: &Path, error: &io::Error) -> io::Error {
        let report = ResourceError { path: path.to_owned(), kind: error.kind(), cause: error.to_string() };
        metrics::counter!("interlane_resource_errors_total").increment(1);
        let mut state = self.0.lock();
        state.resource_error = Some(report.clone());
        state.resource_error_count += 1;
        io::Error::new(error.kind(), report)
    }

    /// Records that the process must open its files again before it can write, as after a failed sync.
    pub fn report_fatal_write_error(&self, cause: impl ToString) {
        self.0.lock().fatal_write_error.get_or_insert_with(|| cause.to_string());
    }

    /// Returns the first damage that was reported.
    pub fn get_damage(&self) -> Option<Damage> {
        self.0.lock().damage.clone()
    }

    /// Returns the newest refusal since [`Self::clear_resource_error`].
    pub fn get_resource_error(&self) -> Option<ResourceError> {
        self.0.lock().resource_error.clone()
    }

    /// Returns the first cause that was passed to [`Self::report_fatal_write_error`].
    pub fn get_fatal_write_error(&self) -> Option<String> {
        self.0.lock().fatal_write_error.clone()
    }

    /// Returns the number of refusals since the start of the process.
    pub fn get_resource_error_count(&self) -> u64 {
        self.0.lock().resource_error_count
    }

    /// Records that the operating system grants the resources again, unless it has refused more than `error_count` times.
    pub fn clear_resource_error(&self, error_count: u64) {
        let mut state = self.0.lock();
        if state.resource_error_count == error_count {
            state.resource_error = None;
        }
    }

    /// Makes [`Self::check_start_scans`] fail until the result is dropped.
    pub(crate) fn begin_start_scan(&self) -> Arc<()> {
        self.0.lock().start_scan_token.clone()
    }

    /// Succeeds if every scan has ended its start check. Call it before the checks that those scans' finds fail.
    pub fn check_start_scans(&self) -> Result<(), String> {
        match Arc::strong_count(&self.0.lock().start_scan_token) - 1 {
            0 => Ok(()),
            count => Err(format!("the node is verifying its newest data, with {count} scans left")),
        }
    }

    /// Succeeds if no report stands. The error describes one, and what follows from it.
    pub fn check_reports(&self) -> Result<(), String> {
        match &*self.0.lock() {
            State { damage: Some(damage), .. } => {
                Err(format!("{damage}; the node rebuilds it once it can write and its peers hold a copy"))
            }
            State { resource_error: Some(error), .. } => {
                Err(format!("the operating system refuses a resource: {error}; the node resumes once it is available"))
            }
            State { fatal_write_error: Some(cause), .. } => Err(format!("{cause}; the node reopens its files")),
            _ => Ok(()),
        }
    }
}

thread_local! {
    static IS_PANIC_CAUGHT: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether a panic of this thread would become a report of damage. A panic hook must then not abort.
pub fn is_panic_caught() -> bool {
    IS_PANIC_CAUGHT.get()
}

/// Runs `parse`, which may panic on a damaged file or on a peer's invented data. Returns `None` after a panic.
pub fn catch_panic<T>(parse: impl FnOnce() -> T) -> Option<T> {
    let previous = IS_PANIC_CAUGHT.replace(true);
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(parse));
    IS_PANIC_CAUGHT.set(previous);
    result.ok()
}
