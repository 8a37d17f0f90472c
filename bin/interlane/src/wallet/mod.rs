//! The wallet and operator commands, which talk to a running network through the verifying client.

mod account;
mod format;
mod overview;
mod send;
mod status;

use std::io::Write;
use std::time::Duration;

use anyhow::Result;
use interlane_client::{Client, ClientOptions, parse};

pub use self::format::{format_quantity, get_chain_name};
use crate::network_path::NetworkPath;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Send a payment or a contract call to another chain, and follow it to its outcome
    Send(send::SendArgs),
    /// Move funds from the base ledger to a rollup
    Deposit(send::DepositArgs),
    /// Move funds from a rollup to the base ledger
    Withdraw(send::WithdrawArgs),
    /// Show a wallet's proved balances
    Balance(overview::BalanceArgs),
    /// Show where a message is and what it waits for
    Status(status::Args),
    /// Show each channel's counters and backlog
    Channels(overview::ChannelsArgs),
    /// Show each asset's supply, escrow, deposits and withdrawals
    Supply(overview::SupplyArgs),
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Send(args) => send::send_message(args).await,
        Command::Deposit(args) => send::deposit_funds(args).await,
        Command::Withdraw(args) => send::withdraw_funds(args).await,
        Command::Balance(args) => overview::show_balances(args).await,
        Command::Status(args) => status::show_status(args).await,
        Command::Channels(args) => overview::show_channels(args).await,
        Command::Supply(args) => overview::show_supply(args).await,
    }
}

/// The options of every command here.
#[derive(clap::Args)]
struct CommonArgs {
    #[command(flatten)]
    network: NetworkPath,
    /// Print the result as JSON, with amounts in the asset's smallest unit
    #[arg(long)]
    json: bool,
    /// Believe the nodes instead of checking their proofs
    #[arg(long)]
    no_verify: bool,
    /// The longest wait for each step [default: one minute plus ten finality waits]
    #[arg(long, value_name = "DURATION", value_parser = parse::parse_duration)]
    timeout: Option<Duration>,
}

impl CommonArgs {
    fn create_client(&self) -> Result<Client> {
        let network = self.network.read_file()?;
        let defaults = ClientOptions::new(&network.genesis.parameters);
        let timeout = self.timeout.unwrap_or(defaults.timeout);
        Ok(Client::with_options(network, ClientOptions { trusts_nodes: self.no_verify, timeout, ..defaults })?)
    }

    /// Prints `json` or `text`. A reader that has closed the pipe is not an error.
    fn print_result(&self, json: serde_json::Value, text: String) -> Result<()> {
        let output = if self.json { format!("{json:#}") } else { text };
        match writeln!(std::io::stdout(), "{}", output.trim_end()) {
            Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
            _ => Ok(()),
        }
    }
}
