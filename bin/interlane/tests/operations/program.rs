//! Runs the `interlane` program in a temporary directory.

use std::{
    path::PathBuf,
    process::{Child, Command, ExitStatus, Output},
    sync::LazyLock,
    time::{Duration, Instant},
};

use interlane_launcher::local::PortReservation;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};

const TIMEOUT: Duration = Duration::from_secs(120);
const LOG_FILTER: &str = "warn";

/// One network runs for every eight cores, so that the tests pass on two.
static NETWORK_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(std::thread::available_parallelism().unwrap().get().div_ceil(8)));

/// Repeats `check` until it succeeds, and panics with its last error after the timeout.
pub async fn wait_until<T, E: std::fmt::Debug>(check: impl AsyncFn() -> Result<T, E>) -> T {
    let start = Instant::now();
    loop {
        match check().await {
            Ok(value) => return value,
            Err(error) => assert!(start.elapsed() < TIMEOUT, "still failing after {TIMEOUT:?}: {error:?}"),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// A command that runs until it is terminated or dropped.
pub struct Daemon(pub Child);

impl Daemon {
    pub fn terminate(&mut self) -> ExitStatus {
        if self.0.try_wait().unwrap().is_none() {
            send_signal(self.0.id(), Signal::TERM);
        }
        self.0.wait().unwrap()
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        self.terminate();
    }
}

/// The working directory and the ports of one test.
pub struct Workspace {
    directory: TempDir,
    pub ports: PortReservation,
    pub program: PathBuf,
    _guard: SemaphorePermit<'static>,
}

impl Workspace {
    pub async fn new() -> Self {
        let guard = NETWORK_PERMITS.acquire().await.unwrap();
        let (directory, ports) = (tempfile::tempdir().unwrap(), PortReservation::new().unwrap());
        Self { directory, ports, program: env!("CARGO_BIN_EXE_interlane").into(), _guard: guard }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().canonicalize().unwrap().join(name)
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.program);
        command
            .args(arguments.split_whitespace())
            .current_dir(&self.directory)
            .env("RUST_LOG", LOG_FILTER)
            .env_remove("INTERLANE_NETWORK");
        command
    }

    async fn capture_output(&self, arguments: &str, expects_success: bool) -> Output {
        let output = tokio::process::Command::from(self.create_command(arguments)).kill_on_drop(true).output();
        let output = tokio::time::timeout(TIMEOUT, output).await.expect(arguments).unwrap();
        assert_eq!(output.status.code(), Some(i32::from(!expects_success)), "interlane {arguments}: {output:?}");
        output
    }

    pub fn start_daemon(&self, arguments: &str) -> Daemon {
        self.start_daemon_with_log_filter(arguments, LOG_FILTER)
    }

    pub fn start_daemon_with_log_filter(&self, arguments: &str, log_filter: &str) -> Daemon {
        let mut command = self.create_command(arguments);
        Daemon(command.env("RUST_LOG", log_filter).stdout(std::process::Stdio::null()).spawn().unwrap())
    }

    /// Returns the output of a command that must succeed.
    pub async fn run_command(&self, arguments: &str) -> String {
        String::from_utf8(self.capture_output(arguments, true).await.stdout).unwrap()
    }

    /// Repeats the command until it fails with `expected`, which a node that lags or is starting can delay.
    pub async fn wait_for_failure(&self, arguments: &str, expected: &str) {
        wait_until(async || {
            let output = tokio::process::Command::from(self.create_command(arguments)).output().await.unwrap();
            let message = String::from_utf8(output.stderr).unwrap();
            if message.contains(expected) && !output.status.success() { Ok(()) } else { Err(message) }
        })
        .await;
    }

    pub async fn assert_failure(&self, arguments: &str, expected: &str) {
        let actual = String::from_utf8(self.capture_output(arguments, false).await.stderr).unwrap();
        assert!(
            actual.contains(expected),
            "interlane {arguments}: expected an error with {expected:?}, actual {actual:?}"
        );
    }
}
