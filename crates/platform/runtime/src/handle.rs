//! The [`Runtime`] handle.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicI64, Ordering},
    },
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use futures::FutureExt;
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::StdRng};
use tokio::sync::oneshot;

#[cfg(feature = "simulation")]
use crate::simulation::Process;
use crate::{
    CpuShare, Directory, DiskHealth, ExitRequest, Instant, JobClass, LinkFilter, Listener, Priority, STORE_DIRECTORY,
    Sleep, Socket, Store, Task, TimedOut, exit::ExitSignal, file_system::OsFileSystem, job_pool,
    priority::BACKGROUND_POOL, priority::read_thread_cpu_time, socket::FilteredLink,
};

/// Where a node keeps its files.
#[derive(Clone, Debug)]
pub struct RuntimeConfig {
    /// Holds everything that the node can fetch again from its peers.
    pub data_directory: PathBuf,
    /// Holds the few small files that must outlive a loss of `data_directory`.
    pub key_directory: PathBuf,
}

pub(crate) enum Executor {
    Tokio {
        handle: tokio::runtime::Handle,
        start: std::time::Instant,
    },
    #[cfg(feature = "simulation")]
    Simulated(Arc<Process>),
}

pub(crate) struct Storage {
    pub data_directory: Directory,
    pub key_directory: Directory,
    /// `None` in simulation.
    pub data_path: Option<PathBuf>,
    /// Opened on first use, because several roles have no durable state.
    pub store: Mutex<Option<Store>>,
}

struct Inner {
    executor: Executor,
    storage: Option<Storage>,
    health: DiskHealth,
    exit: ExitSignal,
    clock_offset_ms: AtomicI64,
    link_filter: OnceLock<LinkFilter>,
    proxy_addresses: OnceLock<BTreeMap<String, String>>,
}

/// One process's access to time, tasks, randomness, sockets and storage. Clones are cheap and share everything.
#[derive(Clone)]
pub struct Runtime(Arc<Inner>);

impl Runtime {
    /// Creates a runtime with real files on the current tokio runtime. Panics outside a tokio runtime.
    pub fn new(config: RuntimeConfig) -> io::Result<Self> {
        let health = DiskHealth::default();
        let open_directory =
            |path| Directory::open_on(Arc::new(OsFileSystem), std::path::absolute(path)?, health.clone());
        let storage = Storage {
            data_directory: open_directory(&config.data_directory)?,
            key_directory: open_directory(&config.key_directory)?.without_damage_reports(),
            data_path: Some(config.data_directory),
            store: Mutex::default(),
        };
        Ok(Self::from_parts(Self::get_tokio_executor(), Some(storage)))
    }

    /// Creates a runtime for a client, whose storage methods fail. Panics outside a tokio runtime.
    pub fn without_storage() -> Self {
        Self::from_parts(Self::get_tokio_executor(), None)
    }

    fn get_tokio_executor() -> Executor {
        Executor::Tokio { handle: tokio::runtime::Handle::current(), start: std::time::Instant::now() }
    }

    pub(crate) fn from_parts(executor: Executor, storage: Option<Storage>) -> Self {
        let health = storage.as_ref().map(|storage| storage.data_directory.health().clone()).unwrap_or_default();
        Self(Arc::new(Inner {
            executor,
            storage,
            health,
            exit: ExitSignal::default(),
            clock_offset_ms: AtomicI64::new(0),
            link_filter: OnceLock::new(),
            proxy_addresses: OnceLock::new(),
        }))
    }

    /// Returns the monotonic time. Use it for timeouts and durations.
    pub fn now(&self) -> Instant {
        match &self.0.executor {
            Executor::Tokio { start, .. } => Instant(start.elapsed()),
            #[cfg(feature = "simulation")]
            Executor::Simulated(process) => Instant(process.get_elapsed_time()),
        }
    }

    /// Returns the wall clock as Unix time in milliseconds. It can be wrong and can move backwards.
    pub fn get_unix_time_ms(&self) -> u64 {
        let unix_time = match &self.0.executor {
            Executor::Tokio { .. } => SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default(),
            #[cfg(feature = "simulation")]
            Executor::Simulated(process) => process.get_unix_time(),
        };
        (unix_time.as_millis() as u64).saturating_add_signed(self.0.clock_offset_ms.load(Ordering::Relaxed))
    }

    /// Shifts [`Runtime::get_unix_time_ms`] by `offset_ms`, to test clock skew.
    pub fn set_clock_offset_ms(&self, offset_ms: i64) {
        self.0.clock_offset_ms.store(offset_ms, Ordering::Relaxed);
    }

    /// Applies `filter` to the TCP connections that [`Runtime::connect`] opens from now on, to test partitions. Only the
    /// first call has an effect.
    pub fn set_link_filter(&self, filter: LinkFilter) {
        self.0.link_filter.get_or_init(|| filter);
    }

    /// Makes [`Runtime::connect`] open its TCP connections to each key of `proxy_addresses` at the value instead, to test
    /// distant peers. Only the first call has an effect.
    pub fn set_proxy_addresses(&self, proxy_addresses: BTreeMap<String, String>) {
        self.0.proxy_addresses.get_or_init(|| proxy_addresses);
    }

    /// Completes `duration` after this call. Real timers have a resolution of 1 ms.
    pub fn sleep(&self, duration: Duration) -> Sleep {
        match &self.0.executor {
            Executor::Tokio { handle, .. } => {
                let _guard = handle.enter();
                tokio::time::sleep(duration).boxed()
            }
            #[cfg(feature = "simulation")]
            Executor::Simulated(process) => process.sleep(duration),
        }
    }

    /// Completes at `deadline`.
    pub fn sleep_until(&self, deadline: Instant) -> Sleep {
        self.sleep(deadline - self.now())
    }

    /// Runs `future` for at most `duration`.
    pub async fn timeout<T>(&self, duration: Duration, future: impl Future<Output = T>) -> Result<T, TimedOut> {
        tokio::select! {
            biased;
            output = future => Ok(output),
            () = async { self.sleep(duration).await } => Err(TimedOut(duration)),
        }
    }

    /// Runs `future` concurrently until it completes, is aborted or the process stops.
    pub fn spawn<T: Send + 'static>(&self, future: impl Future<Output = T> + Send + 'static) -> Task<T> {
        let (task, future) = Task::wrap_future(future);
        match &self.0.executor {
            Executor::Tokio { handle, .. } => drop(handle.spawn(future)),
            #[cfg(feature = "simulation")]
            Executor::Simulated(process) => process.spawn(future),
        }
        task
    }

    /// Starts the CPU-bound `job` on the process's compute threads at once, and returns its result. `job` may use
    /// parallel iterators. The caller bounds the number of jobs that it has outstanding.
    pub fn compute<T, F>(&self, job: F) -> impl Future<Output = T> + Send + Unpin + 'static + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        self.start_job(job, |_, job| job_pool::push_job(0, job))
    }

    /// Like [`Self::compute`], at the priority that `class` has for the owner of `share`.
    pub fn run_job<T, F>(
        &self,
        class: JobClass,
        share: &CpuShare,
        job: F,
    ) -> impl Future<Output = T> + Send + Unpin + 'static + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        self.start_job(job, |_, job| {
            if !share.is_within_share(class, std::time::Instant::now()) {
                return job_pool::push_job(class.get_niceness(false), job);
            }
            let share = share.clone();
            let measured_job = move || {
                let start = read_thread_cpu_time();
                job();
                share.record_job(
                    class,
                    read_thread_cpu_time().saturating_sub(start),
                    job_pool::get_thread_count(),
                    std::time::Instant::now(),
                );
            };
            job_pool::push_job(class.get_niceness(true), Box::new(measured_job));
        })
    }

    /// Returns whether the process has recently had no idle core. A simulated one always counts as contended, so that
    /// simulations cover the rules of overload.
    pub fn is_cpu_contended(&self) -> bool {
        !matches!(self.0.executor, Executor::Tokio { .. }) || job_pool::is_contended()
    }

    /// Starts `job`, which may block on the disk or run for long, on a thread of its own, and returns its result.
    pub fn run_blocking<T, F>(&self, job: F) -> impl Future<Output = T> + Send + Unpin + 'static + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        self.start_job(job, |handle, job| drop(handle.spawn_blocking(job)))
    }

    /// Runs `job`, which may block on the disk, for a caller that cannot await. Other tasks move to another thread.
    pub fn block_in_place<T>(&self, job: impl FnOnce() -> T) -> T {
        match &self.0.executor {
            Executor::Tokio { handle, .. } if handle.runtime_flavor() == tokio::runtime::RuntimeFlavor::MultiThread => {
                tokio::task::block_in_place(job)
            }
            _ => job(),
        }
    }

    /// Starts `job`, which may read the disk, use parallel iterators and run for long, and returns its result.
    pub fn run_bulk_job<T, F>(&self, priority: Priority, job: F) -> impl Future<Output = T> + Send + 'static + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        match priority {
            Priority::Normal => self.run_blocking(job).boxed(),
            Priority::Background => self.start_job(job, |_, job| BACKGROUND_POOL.spawn(job)),
        }
    }

    fn start_job<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
        submit: impl FnOnce(&tokio::runtime::Handle, Box<dyn FnOnce() + Send>),
    ) -> futures::future::BoxFuture<'static, T> {
        let (sender, receiver) = oneshot::channel();
        let job = move || std::panic::catch_unwind(std::panic::AssertUnwindSafe(job));
        match &self.0.executor {
            Executor::Tokio { handle, .. } => submit(handle, Box::new(move || drop(sender.send(job())))),
            #[cfg(feature = "simulation")]
            Executor::Simulated(process) => process.start_job(job, sender),
        }
        Box::pin(async move {
            match receiver.await {
                Ok(Ok(output)) => output,
                Ok(Err(panic)) => std::panic::resume_unwind(panic),
                // The executor discards a job only when the process stops, and then it drops the caller too.
                Err(_) => std::future::pending().await,
            }
        })
    }

    /// Returns a cryptographically secure generator, seeded by the operating system or by the simulation's seed.
    pub fn create_rng(&self) -> StdRng {
        match &self.0.executor {
            Executor::Tokio { .. } => StdRng::from_os_rng(),
            #[cfg(feature = "simulation")]
            Executor::Simulated(process) => process.create_rng(),
        }
    }

    /// Listens on `address`, which is `host:port`. In simulation it is any string that is unique among listeners.
    pub fn listen(&self, address: &str) -> io::Result<Listener> {
        match &self.0.executor {
            Executor::Tokio { handle, .. } => {
                let _guard = handle.enter();
                Listener::bind_tcp(address)
            }
            #[cfg(feature = "simulation")]
            Executor::Simulated(process) => process.listen(address),
        }
        .map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))
    }

    /// Connects to `address`, resolving a DNS name on every call. The caller applies a timeout.
    pub async fn connect(&self, address: &str) -> io::Result<Socket> {
        match &self.0.executor {
            Executor::Tokio { .. } => {
                let create_link =
                    |filter: &LinkFilter| FilteredLink { filter: filter.clone(), address: address.into() };
                let proxy_address = self.0.proxy_addresses.get().and_then(|addresses| addresses.get(address));
                Socket::connect_tcp(
                    proxy_address.map_or(address, String::as_str),
                    self.0.link_filter.get().map(create_link),
                )
                .await
            }
            #[cfg(feature = "simulation")]
            Executor::Simulated(process) => process.connect(address).await,
        }
    }

    /// Asks the owner of the process to end it. The first request stands, and tasks keep running until it is served.
    pub fn request_exit(&self, request: ExitRequest) {
        self.0.exit.set_request(request);
    }

    /// Returns what was passed to [`Self::request_exit`].
    pub fn get_exit_request(&self) -> Option<ExitRequest> {
        self.0.exit.get_request()
    }

    /// Waits for a call of [`Self::request_exit`].
    pub async fn wait_for_exit_request(&self) -> ExitRequest {
        self.0.exit.wait_for_request().await
    }

    fn get_storage(&self) -> io::Result<&Storage> {
        self.0.storage.as_ref().ok_or_else(|| io::Error::other("the runtime has no data directory"))
    }

    /// Returns the process's one key-value store, opening it on the first call. Blocks on the disk.
    pub fn open_store(&self) -> io::Result<Store> {
        let storage = self.get_storage()?;
        let mut store = storage.store.lock();
        if let (None, Some(path)) = (&*store, &storage.data_path) {
            *store = Some(Store::open_with_health(&path.join(STORE_DIRECTORY), self.0.health.clone())?);
        }
        #[cfg(feature = "simulation")]
        if let Some(Store(crate::store::Backend::Simulated(disk))) = &*store
            && !disk.open_store()
        {
            return Err(storage.data_directory.report_damage(STORE_DIRECTORY, "simulated damage"));
        }
        store.clone().ok_or_else(|| io::Error::other("the runtime has no store"))
    }

    /// Returns the store if [`Self::open_store`] has succeeded.
    pub(crate) fn get_open_store(&self) -> Option<Store> {
        self.0.storage.as_ref()?.store.lock().clone()
    }

    /// Returns what the process has found wrong with its disk.
    pub fn disk_health(&self) -> &DiskHealth {
        &self.0.health
    }

    /// Returns the data directory itself.
    pub fn open_data_directory(&self) -> io::Result<Directory> {
        Ok(self.get_storage()?.data_directory.clone())
    }

    /// Returns the subdirectory `name` of the data directory, creating it if it is missing.
    pub fn open_directory(&self, name: &str) -> io::Result<Directory> {
        self.get_storage()?.data_directory.open_subdirectory(name)
    }

    /// Returns the directory of the node's key, which outlives a loss of the data directory.
    pub fn open_key_directory(&self) -> io::Result<Directory> {
        Ok(self.get_storage()?.key_directory.clone())
    }

    /// Returns the path of the data directory, for a library that opens its own files. `None` in simulation.
    pub fn get_data_path(&self) -> Option<&Path> {
        self.0.storage.as_ref()?.data_path.as_deref()
    }
}

impl std::fmt::Debug for Runtime {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Runtime").field("data_path", &self.get_data_path()).finish_non_exhaustive()
    }
}
