//! A locked file that names the one process that uses a key or a devnet directory.

use std::{
    fs::{File, Metadata, TryLockError},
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
/// The time from SIGTERM to SIGKILL. A node waits up to 1 s for the running polls of its log filters.
pub(crate) const TERMINATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A holder that is stopping has released its lock after this. A supervisor first waits for its nodes.
const RELEASE_TIMEOUT: Duration = TERMINATION_TIMEOUT.saturating_add(EXIT_TIMEOUT);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Holds the lock until it is dropped or the process exits.
#[derive(Debug)]
pub struct PidFile {
    file: File,
}

fn is_same_file(left: &Metadata, right: &Metadata) -> bool {
    (left.dev(), left.ino()) == (right.dev(), right.ino())
}

/// Returns whether the process `pid` has the file at `path` open. An id from another PID namespace names another process.
fn has_open_file(pid: i32, path: &Path) -> bool {
    let (Ok(expected), Ok(descriptors)) = (path.metadata(), std::fs::read_dir(format!("/proc/{pid}/fd"))) else {
        return false;
    };
    descriptors
        .flatten()
        .filter_map(|entry| entry.path().metadata().ok())
        .any(|actual| is_same_file(&actual, &expected))
}

/// Returns the standard input if it is `file`, as it is after [`crate::restart`]. That description holds the lock.
fn find_inherited_file(file: &File) -> Option<File> {
    let input = File::from(std::io::stdin().as_fd().try_clone_to_owned().ok()?);
    is_same_file(&input.metadata().ok()?, &file.metadata().ok()?).then_some(input)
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

    /// Locks the file at `path`, and writes the id of this process. That needs disk space if it is missing or empty.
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
                start.elapsed() < RELEASE_TIMEOUT,
                "already running as process {holder}, which holds {}",
                path.display()
            );
            std::thread::sleep(POLL_INTERVAL);
        }
        // Truncating first would free the file's block, which a full disk may not give back.
        let text = std::process::id().to_string();
        file.write_all(text.as_bytes())
            .and_then(|()| file.set_len(text.len() as u64))
            .map_err(NodeError::for_path(path))?;
        Ok(Self { file })
    }

    /// Returns the process that holds the lock. The id in an unlocked file is stale, and may have been reused.
    fn find_holder(path: &Path) -> Option<Pid> {
        let is_locked = matches!(File::open(path).ok()?.try_lock_shared(), Err(TryLockError::WouldBlock));
        let pid: i32 = std::fs::read_to_string(path).ok()?.parse().ok().filter(|&pid| is_locked && pid > 1)?;
        Pid::from_raw(pid)
    }

    /// Sends SIGTERM to the process that holds the lock, if there is one, and SIGKILL if it stays. Waits for its exit.
    pub async fn kill_holder(path: &Path) {
        let start = Instant::now();
        while let Some(pid) = Self::find_holder(path)
            && start.elapsed() < RELEASE_TIMEOUT
        {
            // A process that has only just taken the lock has not replaced the stale id yet.
            tokio::time::sleep(POLL_INTERVAL).await;
            if Self::find_holder(path) == Some(pid) && has_open_file(pid.as_raw_nonzero().get(), path) {
                let signal = if start.elapsed() < TERMINATION_TIMEOUT { Signal::TERM } else { Signal::KILL };
                kill_process(pid, signal).ok();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;
    use std::process::Command;

    use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

    use super::*;

    #[test]
    fn a_stale_id_is_replaced_in_a_file_that_cannot_grow() {
        let mut file = File::from(memfd_create("node.pid", MemfdFlags::ALLOW_SEALING | MemfdFlags::CLOEXEC).unwrap());
        file.write_all(b"123456789").unwrap();
        fcntl_add_seals(&file, SealFlags::GROW).unwrap();
        let path = PathBuf::from(format!("/proc/self/fd/{}", file.as_raw_fd()));
        let _pid_file = PidFile::acquire(&path).unwrap();
        assert_eq!(std::fs::read_to_string(path).unwrap(), std::process::id().to_string());
    }

    #[test]
    fn a_start_waits_for_a_supervisor_that_must_kill_a_node() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("host.pid");
        let holder = PidFile::acquire(&path).unwrap();
        let supervisor = std::thread::spawn(move || {
            std::thread::sleep(TERMINATION_TIMEOUT);
            drop(holder);
        });
        PidFile::acquire(&path).unwrap();
        supervisor.join().unwrap();
    }

    #[tokio::test]
    async fn only_a_process_that_has_the_locked_file_open_is_killed() {
        let directory = tempfile::tempdir().unwrap();
        for is_holder in [false, true] {
            let path = directory.path().join(is_holder.to_string());
            let mut pid_file = Some(PidFile::acquire(&path).unwrap());
            let input = pid_file.take_if(|_| is_holder).map_or(Stdio::null(), Stdio::from);
            let mut child = Command::new("sleep").arg("600").stdin(input).spawn().unwrap();
            std::fs::write(&path, child.id().to_string()).unwrap();
            PidFile::kill_holder(&path).await;
            let is_killed =
                if is_holder { !child.wait().unwrap().success() } else { child.try_wait().unwrap().is_some() };
            child.kill().and_then(|()| child.wait()).unwrap();
            assert_eq!(is_killed, is_holder);
        }
    }
}
