//! A locked file that names the one process that uses a key or a devnet directory.

use std::{
    fs::{File, TryLockError},
    io::Write,
    os::{fd::AsFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    process::Stdio,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};

use crate::NodeError;

/// A killed process holds its lock until the kernel has released its memory.
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Holds the lock until it is dropped or the process exits.
#[derive(Debug)]
pub(crate) struct PidFile {
    file: File,
}

/// Returns the standard input if it is `file`, as it is after [`crate::restart`]. That description holds the lock.
fn find_inherited_file(file: &File) -> Option<File> {
    let input = File::from(std::io::stdin().as_fd().try_clone_to_owned().ok()?);
    let get_identity = |file: &File| file.metadata().ok().map(|metadata| (metadata.dev(), metadata.ino()));
    (get_identity(&input)? == get_identity(file)?).then_some(input)
}

impl From<PidFile> for Stdio {
    fn from(pid_file: PidFile) -> Self {
        pid_file.file.into()
    }
}

impl PidFile {
    /// Returns the path of the file of the node whose key is at `key_path`.
    pub fn get_node_path(key_path: &Path) -> PathBuf {
        key_path.with_file_name("node.pid")
    }

    pub fn acquire(path: &Path) -> Result<Self, NodeError> {
        let mut file =
            File::options().write(true).create(true).truncate(false).open(path).map_err(NodeError::for_path(path))?;
        if let Some(file) = find_inherited_file(&file).filter(|inherited| inherited.try_lock().is_ok()) {
            return Ok(Self { file });
        }
        let start = Instant::now();
        while let Err(error) = file.try_lock() {
            if let TryLockError::Error(error) = error {
                return Err(NodeError::for_path(path)(error));
            }
            let holder = std::fs::read_to_string(path).unwrap_or_default();
            require!(
                start.elapsed() < EXIT_TIMEOUT,
                "already running as process {holder}, which holds {}",
                path.display()
            );
            std::thread::sleep(POLL_INTERVAL);
        }
        file.set_len(0)
            .and_then(|()| file.write_all(std::process::id().to_string().as_bytes()))
            .map_err(NodeError::for_path(path))?;
        Ok(Self { file })
    }

    /// Returns the process that holds the lock. The id in an unlocked file is stale, and may have been reused.
    fn find_holder(path: &Path) -> Option<Pid> {
        let is_locked = matches!(File::open(path).ok()?.try_lock_shared(), Err(TryLockError::WouldBlock));
        let pid: i32 = std::fs::read_to_string(path).ok()?.parse().ok().filter(|&pid| is_locked && pid > 1)?;
        Pid::from_raw(pid)
    }

    /// Kills the process that holds the lock, if there is one, and waits for its exit.
    pub async fn kill_holder(path: &Path) {
        let start = Instant::now();
        while let Some(pid) = Self::find_holder(path)
            && start.elapsed() < EXIT_TIMEOUT
        {
            // A process that has only just taken the lock has not replaced the stale id yet.
            tokio::time::sleep(POLL_INTERVAL).await;
            if Self::find_holder(path) == Some(pid) {
                kill_process(pid, Signal::KILL).ok();
            }
        }
    }
}
