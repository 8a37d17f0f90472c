//! `send`, `deposit` and `withdraw`.

use std::time::Duration;

use alloy_primitives::keccak256;
use anyhow::{Context, Result, ensure};
use interlane_client::{Client, ClientError, Deadline, SendRequest, TransactionReceipt, Wallet, parse};
use interlane_primitives::{Address, Amount, AssetSpec, Hash};
use serde_json::json;

use super::CommonArgs;
use super::account::{AccountArgs, resolve_address};
use super::format::{format_quantity, format_table, format_time, get_chain_name};
use super::payment::{FollowArgs, Payment};
use super::resume::warn_of_payments;
use super::state::{LockedRecord, PaymentStore};
use crate::output::print_diagnostic;

/// For this long, repeating an interrupted command counts as a retry even if its transaction is already finalized.
const RETRY_WINDOW: Duration = Duration::from_secs(3600);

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
    #[arg(long, value_name = "GAS", value_parser = parse::parse_count)]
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
    /// In whole units, such as 1.5; with a unit, such as "25 USDC" or 10gwei; or max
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
    /// Pay this much for each unit of gas on top of the base fee, to be served first or to reach a costly destination
    #[arg(long, value_name = "WEI", value_parser = parse::parse_count, default_value = "0")]
    priority_fee: u64,
    /// Show the fee and the expected duration, and send nothing
    #[arg(long)]
    quote: bool,
    #[command(flatten)]
    follow: FollowArgs,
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
    let client = args.common.create_paying_client(args.priority_fee)?;
    let network = client.network();
    let resolve_chain =
        |text: Option<&str>| text.map_or(Ok(network.base.chain_id), |text| parse::parse_chain(text, network));
    let (source, destination) = (resolve_chain(source)?, resolve_chain(destination)?);
    ensure!(source != destination, "the source and the destination are both {}", get_chain_name(network, source));
    let wallet = args.account.load_wallet(network)?;
    let (amount, asset) = resolve_amount(&client, &args.amount, args.asset.as_deref()).await?;
    let (sender, deadline) = (wallet.address(), args.deadline.unwrap_or_default());
    let recipient = args.recipient.as_ref().map_or(Ok(sender), |text| resolve_address(text, network))?;
    let request = SendRequest { source, destination, recipient, asset: asset.address, deadline, ..request };
    let describe_payment = |amount: Option<Amount>| {
        let quantity = amount.map_or_else(|| format!("all {}", asset.symbol), |amount| format_quantity(amount, &asset));
        let [source, destination] = [source, destination].map(|chain| get_chain_name(network, chain));
        format!("{quantity} from {sender} on {source} to {recipient} on {destination}")
    };
    let refusal = format!("cannot send {}", describe_payment(amount));
    let complete_request = async || {
        let amount = match amount {
            Some(amount) => amount,
            None => compute_max_amount(&client, sender, &request).await?,
        };
        anyhow::Ok(SendRequest { amount, ..request.clone() })
    };
    if args.quote {
        let request = complete_request().await.context(refusal.clone())?;
        let quote = client.quote_message(sender, &request).await.context(refusal)?;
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

    let request_hash = hash_request(sender, &request, amount);
    let (interrupted, others) = PaymentStore::new(&client).select_record(|record| record.request_hash == request_hash);
    warn_of_payments(&others);
    Payment::run_command(&client, &args.common, &args.follow, async |payment| {
        if let Some(locked) = interrupted
            && let Some(receipt) =
                resume_interrupted(&client, payment, locked, args.follow.force.then_some(&wallet)).await?
        {
            return payment.report_outcome(source, &receipt).await;
        }
        let send_request = async {
            let request = complete_request().await?;
            let (transaction, description) =
                (client.prepare_send(&request).await?, describe_payment(Some(request.amount)));
            anyhow::Ok(payment.send_transaction(&wallet, &transaction, request_hash, &description).await?)
        };
        match send_request.await {
            Ok(receipt) => payment.report_outcome(source, &receipt).await,
            Err(error) if matches!(error.downcast_ref(), Some(ClientError::Unresolved { .. })) => Err(error),
            Err(error) => Err(error.context(refusal)),
        }
    })
    .await
}

/// Identifies what a command asks for. The deadline is left out, because a retry may allow more time.
fn hash_request(sender: Address, request: &SendRequest, amount: Option<Amount>) -> Hash {
    let SendRequest { source, destination, recipient, asset, payload, gas_limit, .. } = request;
    let amount = amount.map(|amount| amount.to_string());
    keccak256(json!([sender, source, destination, recipient, asset, amount, payload, gas_limit]).to_string())
}

/// Resumes the payment of an earlier, identical command. Returns `None` if this command needs a new one.
async fn resume_interrupted(
    client: &Client,
    payment: &mut Payment<'_>,
    locked: LockedRecord,
    payer: Option<&Wallet>,
) -> Result<Option<TransactionReceipt>> {
    let (transaction, signed_at_ms) = (locked.record.transaction.clone(), locked.record.signed_at_ms);
    let notice = format!("the same command was interrupted at {}", format_time(signed_at_ms));
    payment.set_transaction(&transaction, Some(locked));
    let age = Duration::from_millis(interlane_node::get_unix_time_ms().saturating_sub(signed_at_ms));
    if age > RETRY_WINDOW && client.get_receipt(transaction.chain, transaction.hash).await?.is_some() {
        print_diagnostic(format!(
            "{notice}, and its transaction {} is finalized; this is a new payment",
            transaction.hash
        ));
        payment.mark_resolved();
        return Ok(None);
    }
    print_diagnostic(format!("{notice}; completing that payment instead of making another"));
    match payment.resume_transaction(&transaction, payer).await {
        Ok(receipt) if receipt.is_success => Ok(Some(receipt)),
        Ok(_) | Err(ClientError::NonceTaken { .. }) => {
            print_diagnostic(format!("transaction {} can never pay; signing again", transaction.hash));
            payment.mark_resolved();
            Ok(None)
        }
        Err(error) => Err(error.into()),
    }
}

/// Returns the sender's balance, less the fee if that is paid in the same asset.
async fn compute_max_amount(client: &Client, sender: Address, request: &SendRequest) -> Result<Amount> {
    let mut amount = client.get_balance(request.source, request.asset, sender).await?;
    if request.asset.is_zero() {
        // The digits of the amount and of the deadline change the gas of the call data slightly.
        let fee = client.quote_message(sender, &SendRequest { amount, ..request.clone() }).await?.max_fee;
        amount = amount.saturating_sub(fee + fee / 16);
    }
    ensure!(amount > 0, "insufficient funds: the balance leaves nothing to send");
    Ok(amount)
}

/// Returns the amount in the smallest unit, or `None` for `max`, and the asset that its unit or `asset_option` names.
async fn resolve_amount(
    client: &Client,
    text: &str,
    asset_option: Option<&str>,
) -> Result<(Option<Amount>, AssetSpec)> {
    let (first_word, suffix) = text.trim().split_once(char::is_whitespace).unwrap_or((text.trim(), ""));
    let is_max = ["max", "all"].contains(&&*first_word.to_lowercase());
    let (number, unit) = if is_max {
        (first_word, Some(suffix.trim()).filter(|unit| !unit.is_empty()))
    } else {
        parse::split_unit(text)
    };
    let native_decimals = unit.and_then(parse::get_native_unit_decimals);
    let is_symbol =
        |unit: &str| client.network().assets.iter().skip(1).any(|asset| asset.symbol.eq_ignore_ascii_case(unit));
    ensure!(
        native_decimals.is_none() || !unit.is_some_and(is_symbol),
        "the unit of {text:?} is also the symbol of an asset; give a number and --asset ADDRESS"
    );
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
    let decimals = native_decimals.unwrap_or(asset.decimals);
    Ok(((!is_max).then(|| parse::parse_amount(number, decimals)).transpose()?, asset))
}
