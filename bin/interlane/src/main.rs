//! The `interlane` program.

mod audit;
mod change;
mod demo;
mod deployment;
mod devnet;
mod explorer;
mod network_path;
mod output;
mod plan;
mod registry;
mod relay;
mod replica;
mod wallet;

use std::{path::PathBuf, process::ExitCode};

use clap::Parser;

#[global_allocator]
static ALLOCATOR: interlane_launcher::Allocator = interlane_launcher::Allocator;

/// The command has ended while its payment may still happen or is on its way.
const UNRESOLVED_EXIT_CODE: u8 = 3;

/// Proof-checked payments and contract calls between EVM rollups.
#[derive(Parser)]
#[command(name = "interlane", version)]
enum Command {
    /// Show a deposit, a purchase, a refund, a withdrawal and an audit on a temporary local network
    Demo,
    /// Run a local network, with every node in its own process
    Devnet(devnet::Args),
    #[command(flatten)]
    Wallet(wallet::Command),
    /// Run one node of any role
    Node {
        /// The node's configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Run a read replica, which verifies and serves any rollups. Needs no key or registration
    Replica(replica::Args),
    /// Serve the web explorer of a running network
    Explorer(explorer::Args),
    /// Replay the finalized log and check the promises
    Audit(audit::Args),
    /// Relay messages and returns. Needs no key and keeps no state
    Relay(relay::Args),
    /// Plan a topology that survives the loss of any one member or region
    Plan(plan::Args),
    /// Generate the keys of a host's nodes, or one key, and print the public keys
    Keygen(deployment::KeygenArgs),
    /// Assemble a genesis from a topology, public keys and allocation files
    Genesis(deployment::GenesisArgs),
    /// Run every node of one host of a topology
    Host(deployment::HostArgs),
    /// Show a running network's finalized chains, assets and nodes
    Registry(registry::Args),
    /// Draft, sign and submit a change of the registry
    Change(change::Args),
}

fn run_async(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let executor = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let result = executor.block_on(command);
    executor.shutdown_background();
    result
}

fn main() -> ExitCode {
    let command = Command::parse();
    // The errors of these commands quote the network, whose line breaks could forge output. The others quote local files.
    let quotes_network = matches!(
        command,
        Command::Wallet(_)
            | Command::Audit(_)
            | Command::Relay(_)
            | Command::Registry(_)
            | Command::Change(_)
            | Command::Explorer(_)
    );
    let result = match command {
        Command::Demo => run_async(demo::run()),
        Command::Wallet(command) => run_async(wallet::run(command)),
        Command::Devnet(args) => run_async(devnet::run(args)),
        Command::Node { config } => interlane_launcher::run_node(&config).map_err(Into::into),
        Command::Replica(args) => replica::run(args),
        Command::Explorer(args) => run_async(explorer::run(args)),
        Command::Audit(args) => run_async(audit::run(args)),
        Command::Relay(args) => run_async(relay::run(args)),
        Command::Plan(args) => plan::run(args),
        Command::Keygen(args) => deployment::generate_keys(args),
        Command::Genesis(args) => deployment::assemble_genesis(args),
        Command::Host(args) => run_async(deployment::run_host(args)),
        Command::Registry(args) => run_async(registry::run(args)),
        Command::Change(args) => run_async(change::run(args)),
    };
    interlane_launcher::logging::flush_logs();
    let Err(error) = result else { return ExitCode::SUCCESS };
    let text = format!("error: {error:#}");
    text.split(|character| character == '\n' && !quotes_network).for_each(output::print_diagnostic);
    let is_unresolved = error.is::<wallet::UnresolvedPayment>()
        || error.is::<wallet::UnfinishedPayouts>()
        || error.is::<wallet::UnresolvedOrder>();
    if is_unresolved { UNRESOLVED_EXIT_CODE.into() } else { ExitCode::FAILURE }
}
