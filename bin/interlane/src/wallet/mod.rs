//! The wallet and operator commands, which talk to a running network through the verifying client.

mod abi;
mod account;
mod amount;
mod format;
mod issuer;
mod overview;
mod payment;
mod payouts;
mod resume;
mod send;
mod standard;
mod state;
mod statement;
mod status;
mod trace;

use std::time::Duration;

use anyhow::Result;
use interlane_client::{Client, ClientOptions, parse};

pub use self::format::{format_quantity, get_chain_name};
pub use self::issuer::UnresolvedOrder;
pub use self::payment::UnresolvedPayment;
pub use self::payouts::UnfinishedPayouts;
use self::state::PersistentClient;
pub use self::status::delete_sending_record;
use crate::network_path::NetworkPath;
use crate::output::{print_json, print_text};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Send a payment or a contract call to another chain, and follow it to its outcome
    Send(send::SendArgs),
    /// Move funds from the base ledger to a rollup
    Deposit(send::DepositArgs),
    /// Move funds from a rollup to the base ledger
    Withdraw(send::WithdrawArgs),
    /// Pay the rows of a CSV file. A rerun pays no row twice
    Pay(payouts::Args),
    /// Put Multicall3, Safe, Permit2 and the EntryPoint at their usual addresses
    DeployStandard(standard::Args),
    /// Complete a payment that timed out or was interrupted, or list such payments
    Resume(resume::ResumeArgs),
    /// Make sure that an unresolved payment never happens, or learn that it is too late
    Cancel(resume::CancelArgs),
    /// Show a wallet's proved balances
    Balance(overview::BalanceArgs),
    /// Show where a message is and what it waits for
    Status(status::Args),
    /// Show the calls, balance changes and revert reasons of a send, through each hop to its refund
    Trace(trace::Args),
    /// Show each channel's counters and backlog
    Channels(overview::ChannelsArgs),
    /// Show each asset's supply, escrow, deposits and withdrawals
    Supply(overview::SupplyArgs),
    /// Create or verify a proof of a wallet's funds, or of the supply, on all chains at one base height
    Statement(statement::Args),
    /// Draft, sign and submit an order that mints or burns an asset, or replaces its issuer keys
    Issuer(issuer::Args),
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Send(args) => send::send_message(args).await,
        Command::Deposit(args) => send::deposit_funds(args).await,
        Command::Withdraw(args) => send::withdraw_funds(args).await,
        Command::Pay(args) => payouts::pay_rows(args).await,
        Command::DeployStandard(args) => standard::deploy_contracts(args).await,
        Command::Resume(args) => resume::resume_payment(args).await,
        Command::Cancel(args) => resume::cancel_payment(args).await,
        Command::Balance(args) => overview::show_balances(args).await,
        Command::Status(args) => status::show_status(args).await,
        Command::Trace(args) => trace::show_trace(args).await,
        Command::Channels(args) => overview::show_channels(args).await,
        Command::Supply(args) => overview::show_supply(args).await,
        Command::Statement(args) => statement::run(args).await,
        Command::Issuer(args) => issuer::run(args).await,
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
    fn create_client(&self) -> Result<PersistentClient> {
        self.create_paying_client(0)
    }

    fn create_paying_client(&self, priority_fee: u64) -> Result<PersistentClient> {
        let network = self.network.read_file()?;
        let defaults = ClientOptions::new(&network.genesis.parameters);
        let timeout = self.timeout.unwrap_or(defaults.timeout);
        let options = ClientOptions { trusts_nodes: self.no_verify, timeout, priority_fee, ..defaults };
        Ok(PersistentClient::new(Client::with_options(network, options)?))
    }

    /// Prints `json`, or `text`, which must be escaped already.
    fn print_result(&self, json: serde_json::Value, text: String) -> Result<()> {
        Ok(if self.json { print_json(&json) } else { print_text(&text) }?)
    }
}
