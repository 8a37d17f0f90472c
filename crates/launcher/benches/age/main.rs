//! The start time, memory and periodic work of a validator and of a verifier's history at several ages. Linux only.
//!
//! `cargo bench -p interlane-launcher --bench age -- DIRECTORY [HOURS...]` keeps the synthetic data in `DIRECTORY`, and
//! reuses it. Each start is a new process without peers, so a validator's start checks, which need the registry, never end.

mod generator;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, io};

use interlane_execution::Allocation;
use interlane_history::History;
use interlane_launcher::{NodeSetup, Services, Settings};
use interlane_network::Network;
use interlane_primitives::NetworkId;
use interlane_rpc_types::Role;
use interlane_runtime::{Runtime, RuntimeConfig};
use interlane_settlement::testing::TestNetwork;

const DEFAULT_HOURS: [u64; 3] = [1, 24, 720];
const ROLES: [&str; 2] = ["validator", "history"];
/// The process is observed for this long after its services have started.
const OBSERVATION_DURATION: Duration = Duration::from_secs(10);

fn create_keys() -> TestNetwork {
    let mut keys = TestNetwork::new(1);
    keys.genesis.registry.chains[0].genesis = Allocation::default().compute_genesis().unwrap();
    keys
}

/// Starts validator `index`, whose storage searches for segments to prune and finds none.
async fn start_validator(runtime: &Runtime, index: usize, listen_address: Option<String>) -> Services {
    let TestNetwork { genesis, validators, .. } = create_keys();
    let network = Network::new(runtime, genesis.compute_network_id(), validators[index].clone());
    // The addresses of the test network exist only in simulation.
    if let Some(address) = listen_address {
        network.set_addresses(&genesis.registry.addresses);
        network.listen(&address).unwrap();
    }
    let mut settings = Settings::default();
    settings.storage.retention_ms = Some(365 * 24 * 3_600_000);
    let (genesis, allocations) = (Arc::new(genesis), Arc::new(|_| Ok(Allocation::default())));
    Services::start(&NodeSetup { role: Role::Base, network, genesis, allocations, settings }).await.unwrap()
}

fn read_cpu_time() -> io::Result<Duration> {
    let status = fs::read_to_string("/proc/self/stat")?;
    let fields = status.rsplit_once(')').map_or("", |(_, fields)| fields).split_whitespace();
    Ok(Duration::from_millis(10 * fields.skip(11).take(2).flat_map(str::parse::<u64>).sum::<u64>()))
}

fn read_peak_resident_mib() -> io::Result<u64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let kibibytes =
        status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next()?.parse::<u64>().ok());
    kibibytes.map(|kibibytes| kibibytes >> 10).ok_or_else(|| io::Error::other("/proc/self/status lacks VmHWM"))
}

/// Starts `role` in this process, and prints the cells of its row. The first start converts the formats, and ends at once.
async fn measure_start(role: &str, path: PathBuf, is_first_start: bool) -> io::Result<()> {
    let start = Instant::now();
    let runtime = Runtime::new(RuntimeConfig { key_directory: path.with_extension("key"), data_directory: path })?;
    let (mut _services, mut history) = (None, None);
    if role == "validator" {
        _services = Some(start_validator(&runtime, 0, None).await);
    } else {
        history = Some(History::open(&runtime, NetworkId::default()).map_err(io::Error::other)?);
    }
    let (started, start_cpu_time) = (start.elapsed(), read_cpu_time()?);
    print!("{:.2} s |", started.as_secs_f64());
    if is_first_start {
        return Ok(());
    }
    let (health, mut checked) = (runtime.disk_health(), None);
    while start.elapsed() < started + OBSERVATION_DURATION {
        checked = checked.or(health.check_start_scans().ok().map(|()| start.elapsed()));
        runtime.sleep(Duration::from_millis(10)).await;
    }
    // A node with a retention does this once a minute.
    history.iter().try_for_each(|history| history.prune_blocks(0)).map_err(io::Error::other)?;
    health.check_reports().map_err(io::Error::other)?;
    let checked = checked.map_or("not yet".into(), |checked| format!("{:.2} s", checked.as_secs_f64()));
    let (cpu_time, file_count) = (read_cpu_time()? - start_cpu_time, fs::read_dir("/proc/self/fd")?.count());
    print!(" {checked} | {} MiB | {file_count} | {:.2} s |", read_peak_resident_mib()?, cpu_time.as_secs_f64());
    Ok(())
}

fn run_child(mode: &str, role: &str, path: &Path) -> io::Result<String> {
    let output = Command::new(env::current_exe()?).args([mode, role]).arg(path).output()?;
    if !output.status.success() {
        return Err(io::Error::other(format!("the {role} has failed: {}", String::from_utf8_lossy(&output.stderr))));
    }
    Ok(String::from_utf8_lossy(&output.stdout).trim().into())
}

fn print_table(directory: &Path, ages: &[u64]) -> io::Result<()> {
    println!("| Role | Hours | First start | Start | Start checks | Peak memory | Open files | CPU in 10 s |");
    for (role, &hours) in ROLES.into_iter().flat_map(|role| ages.iter().map(move |hours| (role, hours))) {
        let path = directory.join(format!("{role}-{hours}"));
        if !path.with_extension("result").try_exists()? {
            match role {
                "validator" => generator::write_validator(&path, hours)?,
                _ => generator::write_history(&path, hours, &directory.join("run"))?,
            }
            fs::write(path.with_extension("result"), run_child("--first-start", role, &path)?)?;
        }
        let first_start = fs::read_to_string(path.with_extension("result"))?;
        println!("| {role} | {hours} | {first_start} {}", run_child("--start", role, &path)?);
    }
    Ok(())
}

fn main() -> io::Result<()> {
    let arguments = Vec::from_iter(env::args().skip(1).filter(|argument| argument != "--bench"));
    match &arguments[..] {
        [mode, role, path] if mode.starts_with("--") => {
            let executor = tokio::runtime::Runtime::new()?;
            executor.block_on(measure_start(role, path.into(), mode == "--first-start"))?;
            println!();
            std::process::exit(0)
        }
        [directory] => print_table(Path::new(directory), &DEFAULT_HOURS),
        [directory, ages @ ..] => {
            let ages: Result<Vec<u64>, _> = ages.iter().map(|hours| hours.parse()).collect();
            print_table(Path::new(directory), &ages.map_err(io::Error::other)?)
        }
        [] => Err(io::Error::other("expected the arguments DIRECTORY [HOURS...]")),
    }
}
