//! `interlane replica`: writes the configuration of a read replica, and runs it.

use std::path::{PathBuf, absolute};

use anyhow::{Context, ensure};
use interlane_archive::Location;
use interlane_client::parse::parse_chain;
use interlane_launcher::{CONFIG_VERSION, ListenConfig, NodeConfig, PidFile, Settings, files, keys};
use interlane_replica::Upstream;
use interlane_rpc_types::Role;

use crate::deployment::{ALLOCATION_DIRECTORY, retry_while_disk_full};
use crate::network_path::NetworkPath;
use crate::output::print_text;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    network: NetworkPath,
    /// Holds the replica's data. The same directory resumes it
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// A rollup to serve, by name or chain id. Repeat it for several [default: all]
    #[arg(long, value_name = "CHAIN")]
    rollup: Vec<String>,
    /// Follow this replica instead of the network's own nodes. Repeat it for fallbacks
    #[arg(long, value_name = "KEY@HOST:PORT")]
    upstream: Vec<Upstream>,
    /// Replay all history from this archive: a directory, or s3://BUCKET/PREFIX. Repeat it for several copies
    #[arg(long, value_name = "LOCATION", value_parser = Location::parse_argument)]
    archive: Vec<Location>,
    /// Serve JSON-RPC here, each rollup at /CHAIN_ID
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:8545")]
    rpc_address: String,
    /// Feed other replicas from here
    #[arg(long, value_name = "HOST:PORT")]
    peer_address: Option<String>,
    /// Serve /metrics and /ready here
    #[arg(long, value_name = "HOST:PORT")]
    metrics_address: Option<String>,
    /// The genesis's allocation files [default: the directory `allocations` beside network.json]
    #[arg(long, value_name = "DIR")]
    allocations: Option<PathBuf>,
    /// TOML settings, as for any node
    #[arg(long, value_name = "FILE")]
    settings: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let network = args.network.read_file()?;
    let mut settings: Settings = args.settings.as_deref().map(files::read_toml).transpose()?.unwrap_or_default();
    settings.replica.upstreams.extend(args.upstream);
    settings.archive.sources.extend(args.archive);
    for name in &args.rollup {
        let chain = parse_chain(name, &network)?;
        ensure!(chain != network.base.chain_id, "--rollup {name} is the base ledger, which has no replicas");
        settings.replica.chains.push(chain);
    }
    let (directory, network_file) = (absolute(&args.data_dir)?, absolute(&args.network.path)?);
    let allocation_directory =
        absolute(args.allocations.unwrap_or_else(|| network_file.with_file_name(ALLOCATION_DIRECTORY)))?;
    let is_replicated = |chain| settings.replica.chains.is_empty() || settings.replica.chains.contains(&chain);
    let load_allocation = interlane_launcher::create_allocation_loader(allocation_directory.clone());
    for spec in network.genesis.registry.chains.iter().skip(1).filter(|spec| is_replicated(spec.id)) {
        let hash = spec.genesis.allocation_hash;
        // Only the empty allocation loads without a file.
        if !interlane_launcher::get_allocation_path(&allocation_directory, hash).exists() {
            load_allocation(hash)
                .with_context(|| format!("no allocation file for chain {}; set --allocations", spec.id))?;
        }
    }

    // The key only encrypts connections. It signs nothing, and no registry names it.
    let key_file = directory.join("keys/node.key");
    let id = retry_while_disk_full(|| keys::read_or_generate_key(&key_file))?.id();
    // The output can be a file on a full disk, for which the replica waits.
    let _ = print_text(&format!("JSON-RPC: http://{}/CHAIN_ID", args.rpc_address));
    if let Some(address) = args.peer_address.clone() {
        let _ = print_text(&format!("Other replicas can follow this one with --upstream {}", Upstream { id, address }));
    }
    let config = NodeConfig {
        version: CONFIG_VERSION,
        name: "replica".into(),
        role: Role::Replica,
        network_file,
        key_file,
        data_directory: directory.join("data"),
        allocation_directory,
        listen: ListenConfig { peer: args.peer_address, rpc: Some(args.rpc_address), metrics: args.metrics_address },
        settings,
    };
    let config_path = directory.join("replica.toml");
    retry_while_disk_full(|| files::write_toml(&config_path, &config))?;
    // The node would exit if this file lacked space, and a replica has no supervisor. The node locks it again.
    drop(retry_while_disk_full(|| PidFile::acquire(&PidFile::get_node_path(&config.key_file)))?);
    Ok(interlane_launcher::run_node(&config_path)?)
}
