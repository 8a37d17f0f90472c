//! The life of a node process: threads, files, listeners, services, and the wait for a signal.

use std::{
    mem::ManuallyDrop,
    net::{Shutdown, TcpStream},
    num::NonZeroUsize,
    os::fd::{FromRawFd, RawFd},
    path::Path,
    sync::{Arc, OnceLock},
};

use interlane_primitives::NodeKey;
use interlane_rpc_server::RpcHandle;
use interlane_rpc_types::{NetworkFile, Role};
use interlane_runtime::{ExitRequest, Runtime, RuntimeConfig};
use interlane_wire::health::GetReadiness;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    NodeConfig, NodeError, NodeSetup, Services, allocation, disk, identity::Identity, keys, logging, monitoring,
    peer_metrics::PeerMetrics, pid_file::PidFile, restart::RestartThread, services::wait_if_repairable,
};

/// The threads for the WebSocket calls and background tasks of a validator's or verifier's RPC server.
const RPC_THREADS: usize = 3;

/// Runs the node that `config_path` describes until SIGINT or SIGTERM. Call it from a synchronous `main`: it configures
/// the process's logs, metrics and thread pools, and makes any panic abort the process. To rebuild damaged data or to
/// reopen its files, it executes the program again with the same arguments.
pub fn run_node(config_path: &Path) -> Result<(), NodeError> {
    run_node_with(config_path, async |setup| Services::start(setup).await)
}

/// Like [`run_node`], with `start_services` in place of [`Services::start`], so that a test tool can wrap the services.
pub fn run_node_with(
    config_path: &Path,
    start_services: impl AsyncFnOnce(&NodeSetup) -> Result<Services, NodeError>,
) -> Result<(), NodeError> {
    crate::restart::block_pipe_signal();
    let config = NodeConfig::read(config_path)?;
    logging::initialize_logging(&config.settings.process)?;
    // A node that has lost one of its tasks could look healthy while it does nothing.
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !interlane_runtime::is_panic_caught() && !interlane_signatures::is_kernel_running() {
            logging::abort_process(|| report_panic(panic));
        }
        tracing::error!(%panic, "caught a panic");
    }));
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum.or(Some(10_240)), maximum }).ok();
    let restart_thread = RestartThread::start()?;
    let executor = start_threads(&config)?;
    executor.block_on(async {
        let termination = listen_for_termination()?;
        // With a handler, a write beyond the limit on file sizes fails like one to a full disk, and kills nothing.
        let _file_size_signal = signal(SignalKind::from_raw(Signal::XFSZ.as_raw()));
        let key = keys::read_key(&config.key_file)?;
        // The lock must outlast every task, so only the end of the process releases it.
        let pid_file = ManuallyDrop::new(PidFile::acquire(&PidFile::get_node_path(&config.key_file))?);
        let runtime_config = RuntimeConfig {
            data_directory: config.data_directory.clone(),
            key_directory: config.key_file.with_file_name(""),
        };
        let runtime = Runtime::new(runtime_config).map_err(NodeError::for_component(&config.name))?;
        let (node_runtime, rpc_server) = (runtime.clone(), OnceLock::<RpcHandle>::new());
        let close_connections = async || {
            if let Some(server) = rpc_server.get() {
                server.finish_polls().await;
            }
            shut_down_sockets();
        };
        let node = async {
            let _resources = start_node(config, key, node_runtime, start_services, &rpc_server).await?;
            std::future::pending().await
        };
        let node = Box::leak(Box::new(Box::pin(node)));
        tokio::select! {
            result = node => result,
            request = runtime.wait_for_exit_request() => {
                close_connections().await;
                Err(match request {
                    ExitRequest::Restart => restart_thread.restart_process(ManuallyDrop::into_inner(pid_file)),
                    ExitRequest::Error(message) => NodeError::Stopped(message),
                })
            }
            () = termination => {
                close_connections().await;
                Ok(())
            }
        }
    })
}

/// Lets peers and clients fail over at once. Linux closes the sockets of an exiting process only after it has freed
/// its memory, which takes up to hundreds of milliseconds.
#[allow(unsafe_code, reason = "the sockets belong to many tasks and libraries")]
fn shut_down_sockets() {
    let entries = std::fs::read_dir("/dev/fd").into_iter().flatten().flatten();
    let descriptors = entries.filter_map(|entry| entry.file_name().to_str()?.parse::<RawFd>().ok());
    // The standard streams can be sockets that other processes share.
    for descriptor in descriptors.filter(|&descriptor| descriptor > 2) {
        // SAFETY: the descriptor is never closed here, and both calls fail on one that is not a connected IP socket.
        let socket = ManuallyDrop::new(unsafe { TcpStream::from_raw_fd(descriptor) });
        socket.peer_addr().and_then(|_| socket.shutdown(Shutdown::Both)).ok();
    }
}

/// Starts the process's threads, which inherit the priority that their creator has at that time.
fn start_threads(config: &NodeConfig) -> Result<&'static tokio::runtime::Runtime, NodeError> {
    let (io_threads, compute_threads) = count_threads(config);
    let is_rollup_node = matches!(config.role, Role::Operator | Role::Verifier | Role::Replica);
    let niceness = if is_rollup_node { i32::from(config.settings.process.execution_niceness) } else { 0 };
    // Starved I/O threads miss announced batches and their signer hints, which adds to the load.
    rustix::process::nice(niceness / 2).ok();
    let executor = start_executor("io", io_threads)?;
    interlane_runtime::start_job_threads(compute_threads);
    rustix::process::nice(niceness - niceness / 2).ok();
    let compute_pool = rayon::ThreadPoolBuilder::new().num_threads(compute_threads).thread_name(|_| "compute".into());
    compute_pool.build_global().map_err(NodeError::for_component("the compute threads"))?;
    Ok(executor)
}

/// Its tasks run until the process exits. Dropping some of them first would make the others fail.
fn start_executor(name: &str, thread_count: usize) -> Result<&'static tokio::runtime::Runtime, NodeError> {
    let executor =
        tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).thread_name(name).enable_all().build();
    Ok(Box::leak(Box::new(executor.map_err(NodeError::for_component("the I/O threads"))?)))
}

/// Returns the numbers of I/O threads and of compute threads. Idle threads cost CPU, because each wake-up spins.
fn count_threads(config: &NodeConfig) -> (usize, usize) {
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let (io_limit, compute_limit) = match config.role {
        Role::Operator | Role::Replica => (4, 16),
        Role::Verifier => (2, 16),
        Role::Base | Role::Storage | Role::Sequencer | Role::Archiver => (2, 4),
        Role::Relayer => (1, 2),
    };
    let settings = &config.settings.process;
    (
        settings.io_threads.map_or(core_count.min(io_limit), NonZeroUsize::get),
        settings.compute_threads.map_or(core_count.min(compute_limit), NonZeroUsize::get),
    )
}

/// Returns the values that must live for as long as the node runs.
async fn start_node(
    config: NodeConfig,
    key: NodeKey,
    runtime: Runtime,
    start_services: impl AsyncFnOnce(&NodeSetup) -> Result<Services, NodeError>,
    rpc_server: &OnceLock<RpcHandle>,
) -> Result<impl Sized, NodeError> {
    let NodeConfig { name, role, network_file, allocation_directory, listen, settings, .. } = config;
    let network_file = NetworkFile::read(&network_file)?;
    let genesis = Arc::new(network_file.genesis.clone());
    interlane_settlement::validate_genesis(&genesis).map_err(NodeError::Genesis)?;
    let network = crate::create_endpoint(&runtime, &network_file, Some(key));
    let identity = Identity::check_directory(&network, role)?;
    if let Some(path) = runtime.get_data_path()
        && identity.is_upgrade().map_err(NodeError::for_path(path))?
    {
        disk::check_upgrade_space(path, &settings, crate::get_unix_time_ms().saturating_sub(genesis.timestamp_ms))?;
    }
    tracing::info!(name, %role, node_id = %network.node_id(), network_id = %network.network_id(), "starting node");

    let started_services = Arc::new(OnceLock::<Services>::new());
    let (probed_services, peer_metrics) = (started_services.clone(), Arc::<PeerMetrics>::default());
    network.serve_calls(move |_, GetReadiness| {
        std::future::ready(Ok(probed_services.get().is_some_and(|services| services.get_readiness().is_ok())))
    });
    if let Some(address) = &listen.metrics {
        let (services, health) = (started_services.clone(), runtime.disk_health().clone());
        let get_readiness = move || match services.get() {
            Some(services) => Services::get_readiness(services),
            None => health.check_reports().and(Err("the node is starting".into())),
        };
        let archive_directory = settings.archive.location.as_ref().filter(|_| role == Role::Archiver);
        let archive_directory = archive_directory.and_then(|location| location.get_directory()).cloned();
        let peer_metrics = peer_metrics.clone();
        let render_peers = move || peer_metrics.handle_scrape();
        monitoring::start_server(address, network.clone(), archive_directory, get_readiness, render_peers).await?;
    }
    if let Some(address) = &listen.peer {
        network.listen(address).map_err(NodeError::for_component(&name))?;
    }
    let setup = NodeSetup {
        role,
        network,
        genesis,
        allocations: allocation::create_allocation_loader(allocation_directory),
        settings,
    };
    let health = runtime.disk_health().clone();
    if let Err(error) = identity.claim_before_start() {
        // The services, which otherwise start the monitor, must not run before the claim.
        let data_directory = runtime.open_data_directory().map_err(NodeError::for_component(&name))?;
        disk::start_monitor(&setup, data_directory, disk::RebuildStage::Log);
        return wait_if_repairable(&health, Err(error)).await;
    }
    let services = start_services(&setup).await?;
    wait_if_repairable(&health, identity.claim_directory()).await?;
    if let (Some(listen_address), Some(rollup)) = (listen.rpc, services.rollup.clone()) {
        let rpc_config = interlane_rpc_server::Config { listen_address, ..setup.settings.rpc.clone() };
        // Clients' retries must not occupy the threads that a vote or an attestation needs. An operator has neither,
        // and sharing its threads saves two wake-ups for each request.
        let executor = match role {
            Role::Operator | Role::Replica => tokio::runtime::Handle::current(),
            _ => start_executor("rpc", RPC_THREADS)?.handle().clone(),
        };
        let server = executor.spawn(async move {
            interlane_rpc_server::start(Runtime::without_storage(), rollup, runtime.open_directory("rpc")?, rpc_config)
                .await
        });
        let result = server.await.expect("a panic aborts the process").map_err(NodeError::for_component(&name));
        rpc_server.set(wait_if_repairable(&health, result).await?).ok();
    }
    started_services.get_or_init(|| services);
    // A replica belongs to no member, and may reach only its upstream.
    if role != Role::Replica {
        tokio::spawn(peer_metrics.run_rounds(setup.network.clone(), setup.genesis.clone()));
    }
    Ok((setup, started_services))
}

/// Installs handlers for SIGINT and SIGTERM now, and returns a future that completes on the first such signal.
pub fn listen_for_termination() -> Result<impl Future<Output = ()> + Send + use<>, NodeError> {
    let listen = |kind| signal(kind).map_err(NodeError::for_component("the signal handler"));
    let (mut interrupt, mut terminate) = (listen(SignalKind::interrupt())?, listen(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
