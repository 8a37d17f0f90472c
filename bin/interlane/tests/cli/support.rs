//! A temporary devnet, and commands against it.

use std::process::Output;
use std::sync::LazyLock;

use interlane_launcher::local::{Devnet, LocalSpec, PortReservation};
use interlane_launcher::{LogTarget, NodeProcess};
use interlane_rpc_types::{NetworkFile, Role};
use serde::de::DeserializeOwned;
use tempfile::TempDir;
use tokio::process::Command;
use tokio::sync::{Semaphore, SemaphorePermit};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_interlane");

/// One network runs for every eight cores, so that the tests pass on two.
pub static NETWORK_PERMITS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(std::thread::available_parallelism().unwrap().get().div_ceil(8)));

pub struct TestDevnet {
    pub devnet: Devnet,
    pub directory: TempDir,
    reservations: (PortReservation, SemaphorePermit<'static>),
}

impl TestDevnet {
    pub async fn start() -> Self {
        Self::start_with_spec(LocalSpec::default()).await
    }

    pub async fn start_with_spec(spec: LocalSpec) -> Self {
        let guard = NETWORK_PERMITS.acquire().await.unwrap();
        let (directory, ports) = (TempDir::new().unwrap(), PortReservation::new().unwrap());
        let spec = LocalSpec { base_port: ports.base_port(), ..spec };
        let devnet = Devnet::start(PROGRAM.as_ref(), directory.path(), &spec, None).await.unwrap();
        Self { devnet, directory, reservations: (ports, guard) }
    }

    /// Returns the explorer's port, which is reserved and has no listener.
    pub fn get_unused_port(&self) -> u16 {
        self.reservations.0.base_port()
    }

    pub async fn kill_role(&mut self, role: Role) {
        for process in self.devnet.processes.iter_mut().filter(|process| process.node.role == role) {
            process.kill().await;
        }
    }

    pub fn start_role(&mut self, role: Role) {
        for process in self.devnet.processes.iter_mut().filter(|process| process.node.role == role) {
            *process = NodeProcess::start(PROGRAM.as_ref(), &process.node, LogTarget::File).unwrap();
        }
    }

    /// Runs the program with `arguments`, which are split at spaces, and this network's `--network`.
    pub async fn run_command(&self, arguments: &str) -> Output {
        self.create_command(arguments).arg("--network").arg(self.devnet.get_network_path()).output().await.unwrap()
    }

    /// Like [`Self::run_command`], on a new machine that has `network` as its network file.
    pub async fn run_on_new_machine(&self, network: &NetworkFile, arguments: &str) -> Output {
        let home = TempDir::new().unwrap();
        let path = home.path().join("network.json");
        network.write(&path).unwrap();
        let mut command = self.create_command(arguments);
        command.env("XDG_STATE_HOME", home.path()).env("INTERLANE_NETWORK", path).output().await.unwrap()
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        let (mut command, directory) = (Command::new(PROGRAM), self.directory.path());
        command.args(arguments.split_whitespace()).current_dir(directory).env_remove("INTERLANE_PRIVATE_KEY");
        command.env("XDG_STATE_HOME", directory).env("INTERLANE_NETWORK", self.devnet.get_network_path());
        command
    }

    /// Runs a command that must succeed, with `--json`.
    pub async fn run_json<T: DeserializeOwned>(&self, arguments: &str) -> T {
        serde_json::from_str(&expect_success(self.run_command(&format!("{arguments} --json")).await)).unwrap()
    }
}

/// Returns the standard output.
pub fn expect_success(output: Output) -> String {
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

pub fn expect_failure(output: &Output, expected: &str) {
    assert!(matches!(output.status.code(), Some(1 | 2)), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "expected {expected:?} in {output:?}");
}
