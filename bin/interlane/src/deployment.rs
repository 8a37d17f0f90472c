//! `interlane keygen`, `genesis` and `host`: the steps of a deployment on many machines.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use interlane_launcher::{
    AllocationFile, HostDirectory, NodeError, PidFile, PublicKeys, assemble_network, files, get_allocation_path,
    get_unix_time_ms, import_allocations, keys, listen_for_termination, logging, supervise_nodes, topology::Topology,
};
use interlane_rpc_types::{NetworkFile, Role};

use crate::output::print_diagnostic;

pub const ALLOCATION_DIRECTORY: &str = "allocations";
const DISK_FULL_RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct KeygenArgs {
    /// The network's topology
    #[arg(long, value_name = "FILE", requires_all = ["host", "data_dir"], required_unless_present = "key")]
    topology: Option<PathBuf>,
    /// This host's name in the topology
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// Holds the host's keys, configuration and data. Existing keys are kept
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Generate only this key file, such as a governor's. An existing file is kept
    #[arg(long, value_name = "FILE", conflicts_with_all = ["topology", "host", "data_dir"])]
    key: Option<PathBuf>,
}

pub fn generate_keys(args: KeygenArgs) -> anyhow::Result<()> {
    if let Some(path) = args.key {
        println!("{}", keys::read_or_generate_key(&path)?.id());
    }
    if let (Some(topology), Some(host), Some(directory)) = (args.topology, args.host, args.data_dir) {
        let public_keys = HostDirectory::new(&directory)?.generate_keys(&Topology::read(&topology)?, &host)?;
        println!("{}", serde_json::to_string_pretty(&public_keys)?);
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct GenesisArgs {
    /// The network's topology
    #[arg(long, value_name = "FILE")]
    topology: PathBuf,
    /// The output of `interlane keygen` on every host
    #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
    public_keys: Vec<PathBuf>,
    /// Receives network.json and the encoded allocations. Every host needs a copy
    #[arg(long, value_name = "DIR")]
    output_dir: PathBuf,
    /// Unix time of the genesis. Members who pass the same value get the same network id [default: now]
    #[arg(long, value_name = "MS")]
    timestamp_ms: Option<u64>,
    /// The network's transactions per second, for the estimate of the disks
    #[arg(long, value_name = "TPS", default_value_t = 30_000)]
    load: u32,
}

pub fn assemble_genesis(args: GenesisArgs) -> anyhow::Result<()> {
    let topology = Topology::read(&args.topology)?;
    for risk in topology.describe_outage_risks(&topology.compute_placement()?) {
        eprintln!("warning: {risk}");
    }
    if topology.governors.is_empty() {
        eprintln!(
            "warning: the topology has no governors, so no rollup or asset can ever be added, and no fee changed"
        );
    }
    let (network_path, now_ms) = (args.output_dir.join("network.json"), get_unix_time_ms());
    let timestamp_ms = args.timestamp_ms.unwrap_or(now_ms);
    ensure!(timestamp_ms <= now_ms, "--timestamp-ms is {timestamp_ms}, which is after the current time, {now_ms}");
    ensure!(!network_path.exists(), "{} exists, and a genesis is never replaced", network_path.display());
    let mut public_keys = PublicKeys::new();
    for path in &args.public_keys {
        for (name, id) in files::read_json::<PublicKeys>(path)? {
            let first_id = *public_keys.entry(name.clone()).or_insert(id);
            ensure!(
                first_id == id,
                "node {name} has the key {id} in {} and {first_id} in an earlier file",
                path.display()
            );
        }
    }
    let chain_geneses = import_allocations(&topology, &args.output_dir.join(ALLOCATION_DIRECTORY))?;
    for (chain, genesis) in topology.iter_chains().zip(&chain_geneses).filter(|(chain, _)| chain.old_chain.is_some()) {
        let supply = genesis.supplies.first().unwrap_or(&0);
        println!(
            "Imported {} with {supply} units of the native asset, as allocation {}",
            chain.name, genesis.allocation_hash
        );
    }
    let network_file = assemble_network(&topology, &public_keys, chain_geneses, timestamp_ms)?;
    files::write_json(&network_path, &network_file)?;
    println!(
        "Wrote {}\nNetwork id {}\nTimestamp  {timestamp_ms}",
        network_path.display(),
        network_file.genesis.compute_network_id()
    );
    println!("Disk for the history at {} tx/s, on the busiest node of each role:", args.load);
    for (role, estimate) in interlane_launcher::estimate_disks(&topology, args.load.into())? {
        let subject = if role == Role::Archiver { "each archive".into() } else { role.to_string() };
        println!("  {subject:<13}{estimate}");
    }
    println!(
        "Each key of a chain's state adds about 45 bytes on its operators and verifiers, and more on its storage nodes."
    );
    Ok(())
}

#[derive(clap::Args)]
pub struct HostArgs {
    /// The network's topology
    #[arg(long, value_name = "FILE")]
    topology: PathBuf,
    /// This host's name in the topology
    #[arg(long, value_name = "NAME")]
    host: String,
    /// The directory that was passed to `interlane keygen`
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The network.json from `interlane genesis`, with its allocations beside it
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Write each node's configuration, print its path, and start nothing
    #[arg(long)]
    configure_only: bool,
}

/// Links the allocations that are beside `network_path`. A host needs only those of its own chains.
fn link_allocations(
    network_path: &Path,
    network_file: &NetworkFile,
    directory: &HostDirectory,
) -> Result<(), NodeError> {
    for chain in &network_file.genesis.registry.chains {
        let path =
            get_allocation_path(&network_path.with_file_name(ALLOCATION_DIRECTORY), chain.genesis.allocation_hash);
        if path.exists() {
            AllocationFile { path, genesis: chain.genesis.clone() }.link_into(&directory.get_allocation_directory())?;
        }
    }
    Ok(())
}

/// Repeats `write` while it fails for lack of disk space, and reports the first such failure. It blocks the thread,
/// so call it before [`listen_for_termination`], after which a signal would not end the wait.
pub fn retry_while_disk_full<T>(mut write: impl FnMut() -> Result<T, NodeError>) -> Result<T, NodeError> {
    let mut is_reported = false;
    loop {
        match write() {
            Err(NodeError::File { path, error })
                if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =>
            {
                if !std::mem::replace(&mut is_reported, true) {
                    print_diagnostic(format!("warning: waiting for disk space to write {}: {error}", path.display()));
                }
                std::thread::sleep(DISK_FULL_RETRY_INTERVAL);
            }
            result => return result,
        }
    }
}

pub async fn run_host(args: HostArgs) -> anyhow::Result<()> {
    let (mut topology, network_file) = (Topology::read(&args.topology)?, NetworkFile::read(&args.network)?);
    let directory = HostDirectory::new(&args.data_dir)?;
    // Another supervisor may give each node a control group, which this process cannot see.
    if !args.configure_only {
        topology.divide_state_memory(|host| host.name == args.host)?;
    }
    let configure_nodes = || {
        link_allocations(&args.network, &network_file, &directory)?;
        directory.configure_nodes(&topology, &args.host, &network_file)
    };
    if args.configure_only {
        configure_nodes()?.iter().for_each(|node| println!("{}", node.config_path.display()));
        return Ok(());
    }
    let nodes = retry_while_disk_full(configure_nodes)?;
    logging::initialize_logging(&topology.settings.process)?;
    ensure!(!nodes.is_empty(), "host {} has no nodes", args.host);
    let executable = std::env::current_exe().context("cannot find the interlane program")?;
    let pid_path = directory.path().join(format!("{}.pid", args.host));
    let _pid_file = retry_while_disk_full(|| PidFile::acquire(&pid_path))?;
    supervise_nodes(&executable, &nodes, listen_for_termination()?).await;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_is_repeated_only_while_the_disk_is_full() {
        let write_files = |paths: [&str; 2]| {
            let mut paths = paths.into_iter().map(PathBuf::from);
            retry_while_disk_full(|| {
                let path = paths.next().unwrap();
                std::fs::write(&path, "version = 1").map_err(|error| NodeError::File { path, error })
            })
        };
        write_files(["/dev/full", "/dev/null"]).unwrap();
        write_files(["/dev/null/node.toml", "/dev/null"]).unwrap_err();
    }
}
