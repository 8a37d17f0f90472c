//! `interlane statement`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use interlane_client::parse::{format_amount, parse_asset};
use interlane_client::statement::{
    AssetSummary, Direction, MAX_STATEMENT_ASSETS, MAX_STATEMENT_BYTES, OpenTransfer, Statement, Subject, Summary,
};
use interlane_client::{Client, ClientError};
use interlane_primitives::{Amount, AssetIndex, ChainId};
use serde_json::{Value, json};

use super::CommonArgs;
use super::account::resolve_address;
use super::format::{format_table, format_time};

#[derive(clap::Args)]
pub struct Args {
    /// The statement file
    #[arg(long, value_name = "FILE", default_value = "statement.bin", global = true)]
    file: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Prove a wallet's balances on all chains, and its value in flight
    Wallet {
        /// An address or the index of a devnet account
        wallet: String,
        #[command(flatten)]
        selection: Selection,
    },
    /// Prove the supply on each chain, and the escrow
    Supply(Selection),
    /// Check the file against the genesis, and print what it proves. Needs no connection
    Verify(CommonArgs),
}

#[derive(clap::Args)]
struct Selection {
    /// Each asset's symbol or address [default: all]
    #[arg(long = "asset", value_name = "ASSET", num_args = 1.., value_delimiter = ',')]
    assets: Vec<String>,
    #[command(flatten)]
    common: CommonArgs,
}

pub async fn run(Args { file, command }: Args) -> Result<()> {
    match command {
        Command::Wallet { wallet, selection } => create_statement(&file, Some(&wallet), &selection).await,
        Command::Supply(selection) => create_statement(&file, None, &selection).await,
        Command::Verify(common) => {
            let read_statement = || {
                let (actual, maximum) = (file.metadata()?.len(), 2 * MAX_STATEMENT_BYTES as u64);
                ensure!(actual <= maximum, "it has {actual} bytes, maximum {maximum}");
                Ok(Statement::decode(&std::fs::read(&file)?)?)
            };
            let statement =
                read_statement().with_context(|| format!("cannot read the statement {}", file.display()))?;
            let client = common.create_client()?;
            print_statement(&client, &statement, &common)
        }
    }
}

async fn create_statement(path: &Path, wallet: Option<&str>, Selection { assets, common }: &Selection) -> Result<()> {
    ensure!(!path.exists(), "{} exists; delete it, or name a new statement file with --file", path.display());
    let client = common.create_client()?;
    let wallet = wallet.map(|text| resolve_address(text, client.network())).transpose()?;
    let specs = client.fetch_registry().await?.assets;
    let mut indexes = BTreeSet::new();
    for text in assets {
        indexes.insert(parse_asset(text, &specs).map_err(ClientError::from)?.0);
    }
    if indexes.is_empty() {
        indexes.extend((0..specs.len() as u16).map(AssetIndex));
    }
    let count = indexes.len();
    ensure!(count <= MAX_STATEMENT_ASSETS, "{count} assets exceed {MAX_STATEMENT_ASSETS}; select some with --asset");
    let subject = Subject { wallet, assets: indexes.into_iter().collect() };
    let statement = client.create_statement(&subject).await.context("a statement needs every chain")?;
    std::fs::write(path, statement.encode()).with_context(|| format!("cannot write {}", path.display()))?;
    print_statement(&client, &statement, common)
}

fn print_statement(client: &Client, statement: &Statement, common: &CommonArgs) -> Result<()> {
    let summary = statement.verify(client.verifier()).context("the statement is not valid on this network")?;
    let (wallet, Summary { height, timestamp_ms, chains, assets }) = (statement.subject.wallet, &summary);
    let subject = wallet.map_or("The supply".into(), |wallet| format!("The funds of {wallet}"));
    let time = format_time(*timestamp_ms);
    let mut rows = vec![["ASSET", "AMOUNT", "WHERE"].map(String::from)];
    assets.iter().for_each(|asset| rows.extend(list_rows(asset, chains)));
    let text =
        format!("{subject} on all {} chains at base height {height}, {time}:\n{}", chains.len(), format_table(&rows));
    let assets = Vec::from_iter(assets.iter().map(|asset| describe_asset(asset, chains, wallet.is_some())));
    let network_id = client.verifier().network_id();
    let json = json!({ "networkId": network_id, "height": height, "timestampMs": timestamp_ms, "wallet": wallet, "assets": assets });
    common.print_result(json, text)
}

fn list_rows(asset: &AssetSummary, chains: &[(ChainId, String)]) -> Vec<[String; 3]> {
    let mut rows =
        Vec::from_iter(asset.amounts.iter().copied().zip(chains.iter().map(|(_, name)| format!("on {name}"))));
    rows.push((asset.in_flight, "in flight".into()));
    rows.retain(|&(amount, _)| amount > 0);
    rows.push((asset.compute_total(), "in total".into()));
    for (direction, text) in [(Direction::Incoming, "incoming"), (Direction::Outgoing, "outgoing")] {
        let amounts =
            asset.transfers.iter().filter(|transfer| transfer.direction == direction).map(|transfer| transfer.amount);
        rows.extend(amounts.reduce(Amount::saturating_add).map(|sum| (sum, format!("{text}, not in the total"))));
    }
    let format_row =
        |(amount, location)| [asset.spec.symbol.clone(), format_amount(amount, asset.spec.decimals), location];
    rows.into_iter().map(format_row).collect()
}

fn describe_asset(asset: &AssetSummary, chains: &[(ChainId, String)], is_wallet: bool) -> Value {
    let describe_chain =
        |(amount, (chain, _)): (&Amount, &(_, _))| json!({ "chainId": chain, "amount": amount.to_string() });
    let describe_transfer = |&OpenTransfer { message_id, direction, chains: [from, to], amount }: &OpenTransfer| json!({ "messageId": message_id, "direction": direction, "from": from, "to": to, "amount": amount.to_string() });
    let mut value = json!({
        "symbol": asset.spec.symbol,
        "asset": asset.spec.address,
        "decimals": asset.spec.decimals,
        "chains": Vec::from_iter(asset.amounts.iter().zip(chains).map(describe_chain)),
        "inFlight": asset.in_flight.to_string(),
        "total": asset.compute_total().to_string(),
    });
    if is_wallet {
        value["transfers"] = asset.transfers.iter().map(describe_transfer).collect();
    } else {
        (value["minted"], value["burned"]) =
            (json!(asset.mints.minted.to_string()), json!(asset.mints.burned.to_string()));
    }
    value
}
