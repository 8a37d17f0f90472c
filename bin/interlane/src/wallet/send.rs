//! `send`, `deposit` and `withdraw`.

use alloy_primitives::keccak256;
use anyhow::{Context, Result, bail, ensure};
use interlane_client::{
    Client, ClientError, ConflictingTransaction, Deadline, SendRequest, TransactionReceipt, Wallet, parse,
};
use interlane_primitives::{Address, Amount, AssetSpec, Hash};
use serde_json::json;

use super::CommonArgs;
use super::abi::{AbiArgs, Decoder};
use super::account::{AccountArgs, resolve_address};
use super::amount::resolve_amount;
use super::format::{format_quantity, format_table, format_time, get_chain_name};
use super::payment::{FollowArgs, Payment};
use super::resume::warn_of_payments;
use super::state::{Holder, LockedRecord, PaymentRecord, PaymentStore, RecordedRequest, list_readable_records};
use super::trace::{describe_revert, format_route};
use crate::output::print_diagnostic;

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
    /// Gas for the recipient's call [default: what a simulation needs with a payload, otherwise no call]
    #[arg(long, value_name = "GAS", value_parser = parse::parse_count)]
    gas_limit: Option<u64>,
    /// Send the call even if its simulation fails
    #[arg(long)]
    allow_failure: bool,
    #[command(flatten)]
    abi: AbiArgs,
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
    /// Show the fee, the expected duration and each hop of a call, and send nothing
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
    let request = SendRequest {
        payload,
        gas_limit: args.gas_limit,
        allows_failure: args.allow_failure,
        ..SendRequest::default()
    };
    run_transfer(args.transfer, Some(&args.from), Some(&args.to), request, args.abi).await
}

pub async fn deposit_funds(args: DepositArgs) -> Result<()> {
    run_transfer(args.transfer, None, Some(&args.to), SendRequest::default(), AbiArgs::default()).await
}

pub async fn withdraw_funds(args: WithdrawArgs) -> Result<()> {
    run_transfer(args.transfer, Some(&args.from), None, SendRequest::default(), AbiArgs::default()).await
}

/// Completes `request` from `args` and sends it. An absent chain is the base ledger.
async fn run_transfer(
    args: TransferArgs,
    source: Option<&str>,
    destination: Option<&str>,
    request: SendRequest,
    abi: AbiArgs,
) -> Result<()> {
    let decoder = abi.create_decoder()?;
    let client = args.common.create_paying_client(args.priority_fee)?;
    let network = client.network();
    let resolve_chain =
        |text: Option<&str>| text.map_or(Ok(network.base.chain_id), |text| parse::parse_chain(text, network));
    let (source, destination) = (resolve_chain(source)?, resolve_chain(destination)?);
    ensure!(source != destination, "the source and the destination are both {}", get_chain_name(network, source));
    let wallet = args.account.load_wallet(network)?;
    let (sender, deadline) = (wallet.address(), args.deadline.unwrap_or_default());
    let recipient = args.recipient.as_ref().map_or(Ok(sender), |text| resolve_address(text, network))?;
    let request = SendRequest { source, destination, recipient, deadline, ..request };
    let (amount, asset) =
        match resolve_amount(&args.amount, args.asset.as_deref(), async |text| client.find_asset(text).await).await {
            Ok(resolved) => resolved,
            Err(error) => resolve_recorded_amount(&client, &args, sender, &request).await.ok_or(error)?,
        };
    let request = SendRequest { asset: asset.address, ..request };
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
        let planned = client.plan_send(sender, &SendRequest { amount, ..request.clone() }).await;
        // No later step simulates it again.
        anyhow::Ok(SendRequest {
            allows_failure: true,
            ..planned.map_err(|error| describe_plan_error(error, &decoder))?
        })
    };
    if args.quote {
        let request = complete_request().await.context(refusal.clone())?;
        let quote = client.quote_message(sender, &request).await.context(refusal)?;
        let rows = [
            ["gas limit".into(), quote.gas_limit.to_string()],
            ["maximum fee".into(), format_quantity(quote.max_fee, &network.genesis.registry.assets[0])],
            ["expected duration".into(), format!("{:?}", quote.expected_duration)],
        ];
        let route = match request.gas_limit {
            None | Some(0) => None,
            Some(_) => client.simulate_route(sender, &client.build_send(&request)).await.ok(),
        };
        let mut text = format_table(&rows);
        if let Some(route) = &route {
            text = format!("{text}\n{}", format_route(&client, route, &decoder).await);
        }
        let json = json!({
            "gasLimit": quote.gas_limit,
            "maxFee": quote.max_fee.to_string(),
            "expectedDurationMs": quote.expected_duration.as_millis(),
            "route": route,
        });
        return args.common.print_result(json, text);
    }

    let request_hash = hash_request(sender, &request, amount);
    Payment::run_command(&client, &args.common, &args.follow, async |payment| {
        if let Some(locked) = lock_interrupted(&client, payment, request_hash)?
            && let Some(receipt) = resume_interrupted(payment, locked, args.follow.force.then_some(&wallet)).await?
        {
            return payment.report_outcome(source, &receipt).await;
        }
        let send_request = async {
            let request = complete_request().await?;
            let (transaction, description) =
                (client.prepare_send(&request).await?, describe_payment(Some(request.amount)));
            let recorded = RecordedRequest { request_hash, description, asset: Some(asset.clone()) };
            anyhow::Ok(payment.send_transaction(&wallet, &transaction, &recorded).await?)
        };
        match send_request.await {
            Ok(receipt) => payment.report_outcome(source, &receipt).await,
            Err(error) if matches!(error.downcast_ref(), Some(ClientError::Unresolved { .. })) => Err(error),
            Err(error) => payment.mark_resolved().and(Err(error.context(refusal))),
        }
    })
    .await
}

fn describe_plan_error(error: ClientError, decoder: &Decoder) -> anyhow::Error {
    let ClientError::WouldFail(mut hop) = error else { return error.into() };
    hop.revert_reason = describe_revert(&hop, decoder);
    anyhow::anyhow!("{}; add --allow-failure to send it anyway", ClientError::WouldFail(hop))
}

/// Identifies what a command asks for. The deadline is left out, because a retry may allow more time.
fn hash_request(sender: Address, request: &SendRequest, amount: Option<Amount>) -> Hash {
    let SendRequest { source, destination, recipient, asset, payload, gas_limit, .. } = request;
    let amount = amount.map(|amount| amount.to_string());
    keccak256(json!([sender, source, destination, recipient, asset, amount, payload, gas_limit]).to_string())
}

/// Locks the record that an earlier command with `request_hash` has left, and warns of all others.
fn lock_interrupted(client: &Client, payment: &mut Payment<'_>, request_hash: Hash) -> Result<Option<LockedRecord>> {
    let store = PaymentStore::open(client)?;
    let (mut records, errors) = store.list_records()?;
    let mut take_record = |holder| {
        let is_match =
            |record: &mut PaymentRecord| record.request.request_hash == request_hash && record.holder == holder;
        records.extract_if(.., is_match).next()
    };
    let locked = if let Some(record) = take_record(None) {
        payment.set_transaction(&record.transaction, None);
        Some(store.lock_record(record)?)
    } else if let Some(record) = take_record(Some(Holder::Repetition)) {
        payment.set_transaction(&record.transaction, None);
        bail!("another command is resuming the same payment");
    } else if let Some(error) = errors.into_iter().next() {
        let advice =
            "a record may be of this payment; look up the hash in its name with `interlane status`, then delete it";
        return Err(error.context(advice));
    } else {
        None
    };
    drop(store);
    warn_of_payments(&records);
    Ok(locked)
}

/// Resumes the payment of an earlier, identical command. Returns `None` if it must be signed again.
async fn resume_interrupted(
    payment: &mut Payment<'_>,
    locked: LockedRecord,
    payer: Option<&Wallet>,
) -> Result<Option<TransactionReceipt>> {
    let (transaction, time) = (locked.record.transaction.clone(), format_time(locked.record.signed_at_ms));
    payment.set_transaction(&transaction, Some(locked));
    print_diagnostic(format!(
        "the same command was interrupted at {time}; completing that payment instead of making another"
    ));
    match payment.resume_transaction(&transaction, payer).await {
        Ok(receipt) => Ok(Some(receipt)),
        Err(ClientError::NonceTaken { rival: ConflictingTransaction::Independent, .. }) => {
            print_diagnostic(format!("transaction {} can never pay; signing again", transaction.hash));
            Ok(None)
        }
        Err(error @ ClientError::NonceTaken { .. }) => payment.mark_resolved().and(Err(error.into())),
        Err(error) => Err(error.into()),
    }
}

/// Returns the sender's balance, less the fee if that is paid in the same asset.
async fn compute_max_amount(client: &Client, sender: Address, request: &SendRequest) -> Result<Amount> {
    let mut amount = client.get_balance(request.source, request.asset, sender).await?;
    if request.asset.is_zero() {
        // With fee fields, an estimate needs funds for the gas besides the amount, so it is made for 1 wei. The digits
        // of the amount and of the deadline change the gas of the call data slightly.
        let probe = SendRequest { amount: amount.min(1), allows_failure: true, ..request.clone() };
        let fee = client.quote_message(sender, &probe).await?.max_fee;
        amount = amount.saturating_sub(fee + fee / 16);
    }
    ensure!(amount > 0, "insufficient funds: the balance leaves nothing to send");
    Ok(amount)
}

/// Like [`resolve_amount`], for a command that repeats a recorded payment. It asks no node.
async fn resolve_recorded_amount(
    client: &Client,
    args: &TransferArgs,
    sender: Address,
    request: &SendRequest,
) -> Option<(Option<Amount>, AssetSpec)> {
    let records = list_readable_records(&PaymentStore::open(client));
    for RecordedRequest { request_hash, asset, .. } in records.iter().map(|record| &record.request) {
        let assets = asset.as_ref().map_or(&client.network().genesis.registry.assets[..], std::slice::from_ref);
        if let Ok((amount, asset)) =
            resolve_amount(&args.amount, args.asset.as_deref(), async |text| Ok(parse::parse_asset(text, assets)?))
                .await
            && hash_request(sender, &SendRequest { asset: asset.address, ..request.clone() }, amount) == *request_hash
        {
            return Some((amount, asset));
        }
    }
    warn_of_payments(&records);
    None
}
