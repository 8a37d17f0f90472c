//! Replaces the process by a new run of its program, with the same id and arguments, so that no supervisor is needed.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::mpsc;

use crate::{NodeError, logging::flush_logs, pid_file::PidFile};

/// Blocks `SIGPIPE` in this thread and in those that it starts later.
///
/// The standard library stops ignoring that signal just before it executes a program. Another thread's vectored write to
/// a closed socket would then end the process instead of the restart.
#[allow(unsafe_code, reason = "the standard library has no signal masks")]
pub(crate) fn block_pipe_signal() {
    let mut signals = std::mem::MaybeUninit::uninit();
    // SAFETY: `sigemptyset` initializes the set, and the previous mask is not requested.
    unsafe {
        libc::sigemptyset(signals.as_mut_ptr());
        libc::sigaddset(signals.as_mut_ptr(), libc::SIGPIPE);
        libc::pthread_sigmask(libc::SIG_BLOCK, signals.as_ptr(), std::ptr::null_mut());
    }
}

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

#[cfg(test)]
mod tests {
    use std::io::{IoSlice, Write};
    use std::net::{Shutdown, TcpListener, TcpStream};

    use super::*;

    const CHILD_VARIABLE: &str = "INTERLANE_RESTART_TEST_CHILD";

    /// Executes `true` while another thread keeps writing to a closed socket.
    fn execute_during_writes() -> ! {
        block_pipe_signal();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        stream.shutdown(Shutdown::Both).unwrap();
        let (sender, receiver) = mpsc::channel();
        std::thread::spawn(move || {
            sender.send(()).unwrap();
            while stream.write_vectored(&[IoSlice::new(b"answer")]).is_err() {}
        });
        receiver.recv().unwrap();
        panic!("cannot execute true: {}", Command::new("true").exec())
    }

    #[test]
    fn a_write_to_a_closed_socket_does_not_end_a_restart() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            execute_during_writes();
        }
        for _ in 0..20 {
            let mut child = Command::new(std::env::current_exe().unwrap());
            let output = child.arg(std::thread::current().name().unwrap()).env(CHILD_VARIABLE, "1").output().unwrap();
            assert!(output.status.success(), "{output:?}");
        }
    }
}
