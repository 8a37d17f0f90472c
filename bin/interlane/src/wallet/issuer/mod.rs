//! `interlane issuer`: an order file is drafted, collects the issuer keys' signatures, and is then submitted to the ledger.

mod order;

use std::path::{Path, PathBuf};
use std::time::Duration;

use alloy_primitives::Signature;
use anyhow::{Context, Result, bail, ensure};
use interlane_client::{Client, ClientError, NetworkFile, Route, TransactionRequest, parse};
use interlane_execution::abi::IIssuer;
use interlane_launcher::get_unix_time_ms;
use interlane_primitives::{Address, Amount, AssetSpec, IssuerKeys};
use interlane_rpc_types::AssetEntry;
use serde_json::json;

use self::order::{Action, Domain, Message, Order, join_addresses};
use super::CommonArgs;
use super::account::{AccountArgs, resolve_address};
use super::amount::resolve_amount;
use super::format::{format_quantity, format_table};
use crate::network_path::NetworkPath;
use crate::output::print_text;

#[derive(clap::Args)]
pub struct Args {
    /// The order file
    #[arg(long, value_name = "FILE", default_value = "order.json", global = true)]
    file: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show an asset's issuer keys, the next order's nonce, and what was minted and burned
    Show {
        /// The asset's symbol or address
        #[arg(long)]
        asset: String,
        #[command(flatten)]
        common: CommonArgs,
    },
    /// Draft an order that mints on the base ledger
    Mint {
        /// An address or the index of a devnet account
        #[arg(long, value_name = "ADDRESS", visible_alias = "to")]
        recipient: String,
        #[command(flatten)]
        amount: AmountArgs,
        #[command(flatten)]
        draft: DraftArgs,
    },
    /// Draft an order that burns a balance on the base ledger
    Burn {
        /// The account with the balance, which must submit the order
        #[arg(long, value_name = "ADDRESS", visible_alias = "from")]
        holder: String,
        #[command(flatten)]
        amount: AmountArgs,
        #[command(flatten)]
        draft: DraftArgs,
    },
    /// Draft an order that replaces the issuer keys. Each added key must sign it too
    SetKeys {
        /// The asset's symbol or address
        #[arg(long)]
        asset: String,
        /// All keys from then on
        #[arg(long, value_name = "ADDRESS", num_args = 1.., value_delimiter = ',', required = true)]
        keys: Vec<String>,
        /// How many of them must sign an order [default: a majority]
        #[arg(long, value_name = "N")]
        threshold: Option<u16>,
        #[command(flatten)]
        draft: DraftArgs,
    },
    /// Print the order and add a signature. Needs no connection
    Sign {
        /// Another wallet's signature of the file, as from `cast wallet sign --data --from-file`
        #[arg(long, value_name = "HEX", conflicts_with_all = ["key_file", "account"])]
        signature: Option<String>,
        #[command(flatten)]
        account: AccountArgs,
        #[command(flatten)]
        network: NetworkPath,
    },
    /// Execute the signed order and wait until it is finalized. The account pays the gas on the base ledger
    Submit {
        #[command(flatten)]
        account: AccountArgs,
        #[command(flatten)]
        common: CommonArgs,
    },
}

#[derive(clap::Args)]
struct AmountArgs {
    /// In whole units, such as 1.5, or with a unit, such as "25 USDC"
    #[arg(long, allow_negative_numbers = true)]
    amount: String,
    /// The asset's symbol or address [default: the amount's unit]
    #[arg(long)]
    asset: Option<String>,
}

impl AmountArgs {
    async fn resolve_amount(&self, client: &Client) -> Result<(Amount, AssetSpec)> {
        let (amount, asset) =
            resolve_amount(&self.amount, self.asset.as_deref(), async |text| client.find_asset(text).await).await?;
        ensure!(!asset.address.is_zero(), "the native asset has no issuer; name an asset in --amount or with --asset");
        Ok((amount.with_context(|| format!("--amount is {:?}, expected a number", self.amount))?, asset))
    }
}

#[derive(clap::Args)]
struct DraftArgs {
    /// How long the order can be submitted
    #[arg(long, value_name = "DURATION", value_parser = parse::parse_duration, default_value = "7days")]
    expires_in: Duration,
    /// The order's position among the asset's orders, to draft several ahead [default: the next]
    #[arg(long, value_name = "N", value_parser = parse::parse_count)]
    nonce: Option<u64>,
    #[command(flatten)]
    common: CommonArgs,
}

/// The context of an error after which an order may still execute. It selects the exit code.
#[derive(Debug)]
pub struct UnresolvedOrder;

impl std::fmt::Display for UnresolvedOrder {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the order may still execute; submit the same file again, which executes at most once")
    }
}

pub async fn run(Args { file, command }: Args) -> Result<()> {
    match command {
        Command::Show { asset, common } => show_issuer(&asset, &common).await,
        Command::Mint { recipient, amount, draft } => {
            let client = draft.common.create_client()?;
            let (to, (amount, asset)) =
                (resolve_address(&recipient, client.network())?, amount.resolve_amount(&client).await?);
            ensure!(!interlane_primitives::is_reserved_address(to), "nobody can spend from {to}");
            draft_order(&client, &file, &asset, Action::Mint { to, amount }, &draft).await
        }
        Command::Burn { holder, amount, draft } => {
            let client = draft.common.create_client()?;
            let (from, (amount, asset)) =
                (resolve_address(&holder, client.network())?, amount.resolve_amount(&client).await?);
            draft_order(&client, &file, &asset, Action::Burn { from, amount }, &draft).await
        }
        Command::SetKeys { asset, keys, threshold, draft } => {
            let client = draft.common.create_client()?;
            let signers = keys.iter().map(|key| resolve_address(key, client.network())).collect::<Result<_>>()?;
            let IssuerKeys { signers, threshold } = IssuerKeys::new(signers, threshold)?;
            let (_, asset) = client.find_asset(&asset).await?;
            draft_order(&client, &file, &asset, Action::SetIssuerKeys { signers, threshold }, &draft).await
        }
        Command::Sign { signature, account, network } => sign_order(&network.read_file()?, &file, signature, &account),
        Command::Submit { account, common } => submit_order(&file, &account, &common).await,
    }
}

async fn fetch_issuer(client: &Client, asset: &AssetSpec) -> Result<IIssuer::getIssuerReturn> {
    ensure!(asset.issuer_keys.is_some(), "{} has a fixed supply, because it has no issuer keys", asset.symbol);
    let issuer = client.query_contract(client.network().base.chain_id, asset.address, IIssuer::getIssuerCall).await;
    issuer.with_context(|| format!("cannot read the issuer of {}", asset.symbol))
}

/// Describes `order` with the registry's `asset`, which the network file may not list yet.
fn describe_order(order: &Order, asset: &AssetSpec) -> String {
    order.describe(&[AssetEntry { symbol: asset.symbol.clone(), decimals: asset.decimals, address: asset.address }])
}

async fn show_issuer(asset: &str, common: &CommonArgs) -> Result<()> {
    let client = common.create_client()?;
    let (_, asset) = client.find_asset(asset).await?;
    let IIssuer::getIssuerReturn { signers, threshold, nonce, minted, burned, .. } =
        fetch_issuer(&client, &asset).await?;
    let rows = [
        ["keys".into(), join_addresses(&signers)],
        ["threshold".into(), threshold.to_string()],
        ["next nonce".into(), nonce.to_string()],
        ["minted".into(), format_quantity(minted.saturating_to(), &asset)],
        ["burned".into(), format_quantity(burned.saturating_to(), &asset)],
    ];
    let json = json!({
        "asset": asset.address,
        "keys": signers,
        "threshold": threshold,
        "nonce": nonce.saturating_to::<u64>(),
        "minted": minted.to_string(),
        "burned": burned.to_string(),
    });
    common.print_result(json, format_table(&rows))
}

async fn draft_order(client: &Client, path: &Path, asset: &AssetSpec, action: Action, args: &DraftArgs) -> Result<()> {
    ensure!(!path.exists(), "{} exists; delete it, or name a new order file with --file", path.display());
    let (network, issuer) = (client.network(), fetch_issuer(client, asset).await?);
    let next_nonce = issuer.nonce.saturating_to();
    let nonce = args.nonce.unwrap_or(next_nonce);
    ensure!(nonce >= next_nonce, "--nonce is {nonce}, expected at least {next_nonce}");
    let deadline = (get_unix_time_ms() / 1000).saturating_add(args.expires_in.as_secs());
    let order = Order {
        domain: Domain { name: asset.name.clone(), chain_id: network.base.chain_id, verifying_contract: asset.address },
        message: Message { action, nonce, deadline, network_id: network.genesis.compute_network_id().0 },
        signatures: Default::default(),
    };
    order.write(path)?;
    let (description, keys) = (describe_order(&order, asset), join_addresses(&issuer.signers));
    let text = format!("{description}\n{} needs {} signatures of: {keys}", path.display(), issuer.threshold);
    args.common.print_result(json!({ "nonce": nonce, "deadline": deadline, "digest": order.compute_digest() }), text)
}

fn sign_order(network: &NetworkFile, path: &Path, signature: Option<String>, account: &AccountArgs) -> Result<()> {
    let mut order = Order::read(path, network)?;
    let signature = match signature {
        Some(text) => Signature::from_raw(&parse::parse_hexadecimal(&text)?).context("cannot read --signature")?,
        None => account.load_wallet(network)?.sign_hash(order.compute_digest()),
    };
    let signer = order.add_signature(signature)?;
    order.write(path)?;
    let count = order.signatures.len();
    Ok(print_text(&format!("{}\nSigned by {signer}. Signatures: {count}.", order.describe(&network.assets)))?)
}

/// Drops the signatures that `order` does not need, which the token would refuse, and checks the others.
fn select_signatures(order: &mut Order, issuer: &IIssuer::getIssuerReturn) -> Result<()> {
    let mut added_keys: Vec<Address> = match &order.message.action {
        Action::SetIssuerKeys { signers, .. } => signers.clone(),
        _ => Vec::new(),
    };
    added_keys.retain(|key| !issuer.signers.contains(key));
    let is_foreign = |key: &Address, _: &mut _| !issuer.signers.contains(key) && !added_keys.contains(key);
    let foreign_keys = Vec::from_iter(order.signatures.extract_if(.., is_foreign).map(|(key, _)| key));
    let count = issuer.signers.iter().filter(|key| order.signatures.contains_key(*key)).count();
    if count < issuer.threshold.into() {
        let mut text = format!("the order has {count} signatures of issuer keys, expected {}", issuer.threshold);
        if !foreign_keys.is_empty() {
            text += &format!("; these signers are not issuer keys: {}", join_addresses(&foreign_keys));
        }
        bail!(text);
    }
    added_keys.retain(|key| !order.signatures.contains_key(key));
    ensure!(added_keys.is_empty(), "these added keys must sign too: {}", join_addresses(&added_keys));
    Ok(())
}

async fn submit_order(path: &Path, account: &AccountArgs, common: &CommonArgs) -> Result<()> {
    let client = common.create_client()?;
    let (mut order, wallet) = (Order::read(path, client.network())?, account.load_wallet(client.network())?);
    let (_, asset) = client.find_asset(&order.domain.verifying_contract.to_string()).await?;
    let issuer = fetch_issuer(&client, &asset).await?;
    let (nonce, next_nonce) = (order.message.nonce, issuer.nonce.saturating_to::<u64>());
    ensure!(nonce >= next_nonce, "nonce {nonce} is used: this order, or another with its nonce, has executed");
    ensure!(nonce == next_nonce, "the order has nonce {nonce}, and order {next_nonce} must execute first");
    select_signatures(&mut order, &issuer)?;
    if let Action::Burn { from, .. } = order.message.action {
        ensure!(from == wallet.address(), "the holder {from} must submit its burn, actual {}", wallet.address());
    }

    let (chain, input) = (order.domain.chain_id, order.encode_call());
    let request = TransactionRequest { chain, to: Some(asset.address), value: 0, input };
    let receipt = match client.send_transaction(&wallet, &request, Route::Sequencer, |_| {}).await {
        Err(error @ ClientError::Unresolved { .. }) => return Err(error).context(UnresolvedOrder),
        result => result.context("cannot submit the order")?,
    };
    // A call of a token that its block does not know yet succeeds without a log.
    let is_executed = receipt.is_success && !receipt.logs.is_empty();
    ensure!(is_executed, "transaction {} did not execute the order; submit it again for the cause", receipt.hash);
    let text = format!("{}\nFinalized in transaction {}.", describe_order(&order, &asset), receipt.hash);
    common.print_result(json!({ "nonce": nonce, "transactionHash": receipt.hash }), text)
}
