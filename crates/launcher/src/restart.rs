//! Replaces the process by a new run of its program, with the same id and arguments, so that no supervisor is needed.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::mpsc;

use crate::{NodeError, logging::flush_logs, pid_file::PidFile};

/// A thread that keeps the priority of the process's start, because the new program inherits that of its caller.
pub(crate) struct RestartThread {
    requests: mpsc::Sender<PidFile>,
    thread: std::thread::JoinHandle<Option<std::io::Error>>,
}

impl RestartThread {
    pub fn start() -> Result<Self, NodeError> {
        let (requests, receiver) = mpsc::channel::<PidFile>();
        let thread = std::thread::Builder::new().name("restart".into()).spawn(move || {
            let pid_file = receiver.recv().ok()?;
            // An upgrade may have replaced the program's file since the start.
            let program = std::env::current_exe().ok().filter(|path| path.exists());
            let mut arguments = std::env::args_os();
            let mut command = Command::new(program.unwrap_or_else(|| PathBuf::from("/proc/self/exe")));
            Some(command.arg0(arguments.next().unwrap_or_default()).args(arguments).stdin(pid_file).exec())
        });
        Ok(Self { requests, thread: thread.map_err(NodeError::for_component("the restart thread"))? })
    }

    /// Passes on `pid_file` as the standard input, so that its lock is never released. Returns only if the restart fails.
    pub fn restart_process(self, pid_file: PidFile) -> NodeError {
        flush_logs();
        self.requests.send(pid_file).ok();
        let error = self.thread.join().ok().flatten().unwrap_or_else(|| std::io::ErrorKind::Other.into());
        NodeError::for_component("the node again")(error)
    }
}
