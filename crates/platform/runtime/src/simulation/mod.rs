//! Many hosts in one thread, with virtual time, on commonware's deterministic executor. A seed replays exactly.
//!
//! ```
//! use interlane_runtime::simulation::Simulation;
//!
//! Simulation::run(7, |simulation| async move {
//!     let runtime = simulation.start_process("node-0");
//!     runtime.open_directory("files")?.open_file("unsynced")?.write_at(0, b"value")?;
//!     simulation.wipe_disk("node-0");
//!     let runtime = simulation.start_process("node-0");
//!     assert!(runtime.open_directory("files")?.list_files()?.is_empty());
//!     std::io::Result::Ok(())
//! })
//! .unwrap();
//! ```

mod disk;
mod link;
mod process;

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::{Duration, UNIX_EPOCH},
};

use commonware_runtime::{Handle, Runner, deterministic};
pub(crate) use disk::Disk;
pub use disk::{DiskImage, DiskUsage, FileDamage};
pub use link::{LinkConfig, PipeReader, PipeWriter};
use parking_lot::Mutex;
pub(crate) use process::Process;
use rand::{SeedableRng, rngs::StdRng};

use crate::{Runtime, Sleep, handle::Executor};

/// The wall clock at the start of every simulation, as Unix time in milliseconds.
pub const START_TIME_MS: u64 = 1_800_000_000_000;

/// The virtual time that passes per scheduling round. It is small, so that a chain of channel sends costs little.
const SCHEDULING_CYCLE: Duration = Duration::from_micros(10);

/// What the hosts of one simulation share.
struct Environment {
    links: link::Links,
    rng: Mutex<StdRng>,
    /// By host.
    job_delays: Mutex<BTreeMap<String, Duration>>,
    sync_delays: Mutex<BTreeMap<String, Duration>>,
}

#[derive(Default)]
struct Host {
    disk: Disk,
    /// The root task of the running process.
    supervisor: Option<Handle<()>>,
    process: Weak<Process>,
}

struct Inner {
    context: deterministic::Context,
    environment: Arc<Environment>,
    hosts: Mutex<BTreeMap<String, Host>>,
    runtime: Runtime,
}

/// Starts processes and injects faults. A host has a name, one disk and at most one running process.
#[derive(Clone)]
pub struct Simulation(Arc<Inner>);

impl Simulation {
    /// Runs `main` to completion and then drops every task. A panic in any task propagates to the caller.
    pub fn run<F: Future>(seed: u64, main: impl FnOnce(Simulation) -> F) -> F::Output {
        let config = deterministic::Config::new()
            .with_seed(seed)
            .with_cycle(SCHEDULING_CYCLE)
            .with_start_time(UNIX_EPOCH + Duration::from_millis(START_TIME_MS));
        deterministic::Runner::new(config).start(|context| {
            let (links, job_delays, sync_delays) = Default::default();
            let rng = Mutex::new(StdRng::seed_from_u64(seed));
            let environment = Arc::new(Environment { links, rng, job_delays, sync_delays });
            let (process, _) = Process::start(&context, environment.clone(), "driver");
            let runtime = Runtime::from_parts(Executor::Simulated(process), Some(Disk::default().open_storage()));
            let simulation = Self(Arc::new(Inner { context, environment, hosts: Mutex::default(), runtime }));
            main(simulation)
        })
    }

    /// Returns the runtime of the host `driver`, for the test's own timers and clients.
    pub fn runtime(&self) -> &Runtime {
        &self.0.runtime
    }

    /// Completes after `duration` of virtual time.
    pub fn sleep(&self, duration: Duration) -> Sleep {
        self.0.runtime.sleep(duration)
    }

    /// Checks `condition` every 5 ms. Panics if it is still false after `timeout` of virtual time.
    #[track_caller]
    pub fn wait_until(&self, timeout: Duration, mut condition: impl FnMut() -> bool) -> impl Future<Output = ()> {
        let (caller, deadline) = (std::panic::Location::caller(), self.runtime().now() + timeout);
        async move {
            while !condition() {
                assert!(self.runtime().now() < deadline, "condition at {caller} is false after {timeout:?}");
                self.sleep(Duration::from_millis(5)).await;
            }
        }
    }

    /// Returns a hash of every scheduling decision so far. Equal seeds must give equal hashes.
    pub fn get_schedule_hash(&self) -> String {
        self.0.context.auditor().state()
    }

    fn update_host<T>(&self, name: &str, update: impl FnOnce(&mut Host) -> T) -> T {
        update(self.0.hosts.lock().entry(name.to_owned()).or_default())
    }

    /// Starts a process on `host`, killing the previous one. The name has only letters, digits, `-` and `_`.
    pub fn start_process(&self, host: &str) -> Runtime {
        self.kill_process(host);
        self.update_host(host, |state| {
            let (process, supervisor) = Process::start(&self.0.context, self.0.environment.clone(), host);
            (state.supervisor, state.process) = (Some(supervisor), Arc::downgrade(&process));
            Runtime::from_parts(Executor::Simulated(process), Some(state.disk.open_storage()))
        })
    }

    /// Aborts every task of the process on `host` and closes its sockets. Unsynced writes survive.
    pub fn kill_process(&self, host: &str) {
        self.0.environment.links.remove_listeners(host);
        self.update_host(host, |state| {
            if let Some(supervisor) = state.supervisor.take() {
                supervisor.abort();
                // Handles that outlive the process keep the old copy, so they cannot affect the next process.
                state.disk = state.disk.fork();
            }
        });
    }

    /// Stops or resumes the tasks of the process on `host`, like SIGSTOP and SIGCONT. Its clocks go on.
    pub fn set_paused(&self, host: &str, is_paused: bool) {
        if let Some(process) = self.update_host(host, |state| state.process.upgrade()) {
            process.set_paused(is_paused);
        }
    }

    /// Kills the process on `host` and discards a random suffix of its unsynced writes, usually all of them.
    pub fn cut_power(&self, host: &str) {
        self.kill_process(host);
        self.update_host(host, |state| state.disk.discard_unsynced_writes(&mut self.0.environment.rng.lock()));
    }

    /// Kills the process on `host` and deletes its data directory. The key directory survives.
    pub fn wipe_disk(&self, host: &str) {
        self.restore_disk(host, &DiskImage::default());
    }

    /// Returns a crash-consistent copy of the data directory of `host`.
    pub fn copy_disk(&self, host: &str) -> DiskImage {
        self.update_host(host, |state| state.disk.create_image())
    }

    /// Kills the process on `host` and replaces its data directory with `image`.
    pub fn restore_disk(&self, host: &str, image: &DiskImage) {
        self.kill_process(host);
        self.update_host(host, |state| {
            state.disk.restore_image(image);
        });
    }

    /// Like [`Self::restore_disk`], for the key directory too, as with a snapshot of a whole machine.
    pub fn restore_machine(&self, host: &str, image: &DiskImage) {
        self.kill_process(host);
        self.update_host(host, |state| state.disk = Disk::from_image(image.clone()));
    }

    /// While `is_full` is set, writes to the data directory of `host` fail with `StorageFull`.
    pub fn set_disk_full(&self, host: &str, is_full: bool) {
        self.update_host(host, |state| state.disk.set_full(is_full));
    }

    /// Returns the work that the disk of `host` has done since the previous call.
    pub fn take_disk_usage(&self, host: &str) -> DiskUsage {
        self.update_host(host, |state| state.disk.take_usage())
    }

    /// Lets `step_count` more steps of writing, syncing, truncating or removing a file of `host` succeed, and fails all
    /// later ones with `StorageFull`. A failed write stores half of its bytes, and a failed sync or replacement of a file
    /// may take effect. With [`Self::cut_power`], it is a power loss at that step. `None` removes the limit.
    pub fn set_write_limit(&self, host: &str, step_count: Option<u64>) {
        self.update_host(host, |state| state.disk.set_write_limit(step_count, false));
    }

    /// Like [`Self::set_write_limit`], but only the first step after `step_count` fails.
    pub fn fail_write_step(&self, host: &str, step_count: u64) {
        self.update_host(host, |state| state.disk.set_write_limit(Some(step_count), true));
    }

    /// Returns the paths of the files of `host`, which start with `data/` or `key/`. The store is the file `data/store`.
    pub fn list_files(&self, host: &str) -> Vec<String> {
        self.update_host(host, |state| state.disk.list_paths())
    }

    /// Applies `damage` to the file of `host` at `path`, whether or not a process runs. Damage to `data/store` is
    /// detected when the store is next opened.
    pub fn damage_file(&self, host: &str, path: &str, damage: &FileDamage) {
        self.update_host(host, |state| state.disk.damage_file(path.as_ref(), damage));
    }

    /// Makes each job that `host` starts from now on take `delay` longer, as in the queue of a saturated thread pool.
    pub fn set_job_delay(&self, host: &str, delay: Duration) {
        self.0.environment.job_delays.lock().insert(host.to_owned(), delay);
    }

    /// Makes each sync of a file of `host` delay its job's result, or its task's next step, by `delay`.
    pub fn set_sync_delay(&self, host: &str, delay: Duration) {
        self.0.environment.sync_delays.lock().insert(host.to_owned(), delay);
    }

    /// Configures every link that has no configuration of its own.
    pub fn set_default_link(&self, config: LinkConfig) {
        self.0.environment.links.update(|links| links.default_config = config);
    }

    /// Configures the link from the host `source` to the host `destination`.
    pub fn set_link(&self, source: &str, destination: &str, config: LinkConfig) {
        self.0.environment.links.update(|links| links.configs.insert((source.into(), destination.into()), config));
    }

    /// Limits what `host` sends, and what it receives, to `bits_per_second`. `None` removes the limit.
    pub fn set_bandwidth(&self, host: &str, bits_per_second: Option<u64>) {
        self.0.environment.links.update(|links| match bits_per_second {
            Some(bits_per_second) => links.interfaces.entry(host.into()).or_default().bits_per_second = bits_per_second,
            None => drop(links.interfaces.remove(host)),
        });
    }

    /// Returns the sum of the delays that [`Self::set_bandwidth`] has added to writes.
    pub fn get_bandwidth_delay(&self) -> Duration {
        self.0.environment.links.get_bandwidth_delay()
    }

    /// Holds back everything that `source` sends to `destination`, as TCP does during a one-way partition.
    pub fn set_link_blocked(&self, source: &str, destination: &str, is_blocked: bool) {
        let route = (source.to_owned(), destination.to_owned());
        self.0.environment.links.update(|links| match is_blocked {
            true => links.blocked_routes.insert(route),
            false => links.blocked_routes.remove(&route),
        });
    }

    /// Blocks or unblocks both directions between `host` and every other host.
    pub fn set_isolated(&self, host: &str, is_isolated: bool) {
        self.0.environment.links.update(|links| match is_isolated {
            true => links.isolated_hosts.insert(host.to_owned()),
            false => links.isolated_hosts.remove(host),
        });
    }

    /// Unblocks every link and host.
    pub fn heal_partitions(&self) {
        self.0.environment.links.update(|links| {
            links.blocked_routes.clear();
            links.isolated_hosts.clear();
        });
    }
}
