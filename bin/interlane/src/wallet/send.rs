//! `send`, `deposit` and `withdraw`.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use interlane_client::{Client, ClientError, Deadline, MessageStatus, SendRequest, Status, parse};
use interlane_primitives::{Amount, AssetSpec, ChainId, MessageId};
use serde_json::json;

use super::CommonArgs;
use super::account::{AccountArgs, resolve_address};
use super::format::{format_quantity, format_table, get_chain_name};
use super::status::format_messages;

#[derive(clap::Args)]
pub struct SendArgs {
    /// The source chain's name or id
    #[arg(long, value_name = "CHAIN", visible_alias = "source")]
    from: String,
    /// The destination chain's name or id
    #[arg(long, value_name = "CHAIN", visible_alias = "destination")]
    to: String,
    /// Bytes for the recipient's receiveMessage
    #[arg(long, value_name = "HEX")]
    payload: Option<String>,
    /// Gas for the recipient's call [default: 500000 with a payload, otherwise no call]
    #[arg(long, value_name = "GAS")]
    gas_limit: Option<u64>,
    #[command(flatten)]
    transfer: TransferArgs,
}

#[derive(clap::Args)]
pub struct DepositArgs {
    /// The rollup's name or id
    #[arg(long, value_name = "ROLLUP", visible_alias = "rollup")]
    to: String,
    #[command(flatten)]
    transfer: TransferArgs,
}

#[derive(clap::Args)]
pub struct WithdrawArgs {
    /// The rollup's name or id
    #[arg(long, value_name = "ROLLUP", visible_alias = "rollup")]
    from: String,
    #[command(flatten)]
    transfer: TransferArgs,
}

#[derive(clap::Args)]
struct TransferArgs {
    /// In whole units, such as 1.5, or with a unit, such as "25 USDC" or 10gwei
    #[arg(long, allow_negative_numbers = true)]
    amount: String,
    /// The asset's symbol or address [default: the amount's unit, or else the native asset]
    #[arg(long)]
    asset: Option<String>,
    /// An address or the index of a devnet account [default: the sender]
    #[arg(long, value_name = "ADDRESS")]
    recipient: Option<String>,
    /// When the message expires and is refunded: a duration, a UTC time or "never" [default: 1h, or 100 finality waits]
    #[arg(long, value_parser = parse::parse_deadline)]
    deadline: Option<Deadline>,
    /// Show the fee and the expected duration, and send nothing
    #[arg(long)]
    quote: bool,
    /// Stop once the message is sent
    #[arg(long, conflicts_with = "relay")]
    no_wait: bool,
    /// Deliver the message yourself instead of waiting for a relayer
    #[arg(long)]
    relay: bool,
    /// Bypass the sequencers, for a fee on the base ledger
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    account: AccountArgs,
    #[command(flatten)]
    common: CommonArgs,
}

pub async fn send_message(args: SendArgs) -> Result<()> {
    let payload = parse::parse_hexadecimal(&args.payload.unwrap_or_default())?.into();
    let request = SendRequest { payload, gas_limit: args.gas_limit, ..SendRequest::default() };
    run_transfer(args.transfer, Some(&args.from), Some(&args.to), request).await
}

pub async fn deposit_funds(args: DepositArgs) -> Result<()> {
    run_transfer(args.transfer, None, Some(&args.to), SendRequest::default()).await
}

pub async fn withdraw_funds(args: WithdrawArgs) -> Result<()> {
    run_transfer(args.transfer, Some(&args.from), None, SendRequest::default()).await
}

/// Completes `request` from `args` and sends it. An absent chain is the base ledger.
async fn run_transfer(
    args: TransferArgs,
    source: Option<&str>,
    destination: Option<&str>,
    request: SendRequest,
) -> Result<()> {
    let client = args.common.create_client()?;
    let network = client.network();
    let resolve_chain =
        |text: Option<&str>| text.map_or(Ok(network.base.chain_id), |text| parse::parse_chain(text, network));
    let (source, destination) = (resolve_chain(source)?, resolve_chain(destination)?);
    ensure!(source != destination, "the source and the destination are both {}", get_chain_name(network, source));
    let wallet = args.account.load_wallet(network)?;
    let (amount, asset) = resolve_amount(&client, &args.amount, args.asset.as_deref()).await?;
    let request = SendRequest {
        source,
        destination,
        recipient: args.recipient.as_ref().map_or(Ok(wallet.address()), |text| resolve_address(text, network))?,
        asset: asset.address,
        amount,
        deadline: args.deadline.unwrap_or_default(),
        ..request
    };
    let refusal = format!(
        "cannot send {} from {} on {}",
        format_quantity(request.amount, &asset),
        wallet.address(),
        get_chain_name(network, source)
    );
    if args.quote {
        let quote = client.quote_message(wallet.address(), &request).await.context(refusal)?;
        let rows = [
            ["gas limit".into(), quote.gas_limit.to_string()],
            ["maximum fee".into(), format_quantity(quote.max_fee, &network.genesis.registry.assets[0])],
            ["expected duration".into(), format!("{:?}", quote.expected_duration)],
        ];
        let json = json!({
            "gasLimit": quote.gas_limit,
            "maxFee": quote.max_fee.to_string(),
            "expectedDurationMs": quote.expected_duration.as_millis(),
        });
        return args.common.print_result(json, format_table(&rows));
    }

    let transaction = client.sign_transaction(&wallet, client.build_send(&request)).await.context(refusal)?;
    let progress = Progress { start: Instant::now(), is_silent: args.common.json };
    progress.report_stage(format!("submitting transaction {}", transaction.hash));
    let receipt = if args.force && source != network.base.chain_id {
        client.force_transaction(&wallet, &transaction).await?
    } else {
        client.execute_transaction(&transaction).await?
    };
    let id = receipt.list_message_ids().pop().ok_or(ClientError::TransactionReverted(receipt.hash));
    let message = follow_message(&client, &args, source, id.context("nothing was sent")?, &progress).await?;
    args.common.print_result(json!(message), format_messages(&client, std::slice::from_ref(&message)).await?)?;
    ensure!(
        args.no_wait || message.status == Status::Executed,
        "the message was {}: the sender has the value back",
        message.status
    );
    Ok(())
}

/// Returns the amount in the smallest unit, and its asset, which the amount's unit or `asset_option` names.
async fn resolve_amount(client: &Client, text: &str, asset_option: Option<&str>) -> Result<(Amount, AssetSpec)> {
    let (number, unit) = parse::split_unit(text);
    let native_decimals = unit.and_then(parse::get_native_unit_decimals);
    let unit_asset = if native_decimals.is_some() { Some("native") } else { unit };
    let (index, asset) = client.find_asset(unit_asset.or(asset_option).unwrap_or("native")).await?;
    if let Some(option) = asset_option {
        ensure!(client.find_asset(option).await?.0 == index, "the amount {text:?} is not in --asset {option}");
    }
    ensure!(
        native_decimals.is_none() || asset.decimals == 18,
        "the unit of {text:?} needs a native asset of 18 decimals, actual {}",
        asset.decimals
    );
    Ok((parse::parse_amount(number, native_decimals.unwrap_or(asset.decimals))?, asset))
}

async fn follow_message(
    client: &Client,
    args: &TransferArgs,
    source: ChainId,
    id: MessageId,
    progress: &Progress,
) -> Result<MessageStatus> {
    let mut message = client.wait_for_progress(source, id, Status::Pending).await?;
    loop {
        progress.report_stage(format!("{} message {id}", message.status));
        if args.no_wait || message.status.is_terminal() {
            return Ok(message);
        }
        message = if args.relay {
            client.relay_message(source, id).await?
        } else {
            client.wait_for_progress(source, id, message.status).await?
        };
    }
}

struct Progress {
    start: Instant,
    is_silent: bool,
}

impl Progress {
    fn report_stage(&self, stage: String) {
        if !self.is_silent {
            eprintln!("{:>6} ms  {stage}", self.start.elapsed().as_millis());
        }
    }
}
