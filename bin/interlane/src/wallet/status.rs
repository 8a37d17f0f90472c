//! `status`.

use anyhow::{Context, Result, anyhow, bail};
use interlane_client::{
    Client, ClientError, ConflictingTransaction, DropReport, MessageStatus, NetworkFile, Partial, SignedTransaction,
    Status, WalletCursor, parse,
};
use interlane_primitives::{AssetSpec, ChainId, Hash};
use interlane_rpc_types::{DropReason, ErrorCode, MessageStep};
use serde_json::json;

use super::CommonArgs;
use super::abi::AbiArgs;
use super::account::resolve_address;
use super::format::{format_quantity, format_table, format_time, get_chain_name, report_omissions};
use super::payment::UnresolvedPayment;
use super::resume::{REPLACEMENT_NOTE, is_replacement_final, warn_of_payments};
use super::state::{PaymentStore, list_readable_records};
use crate::output::print_diagnostic;

#[derive(clap::Args)]
pub struct Args {
    /// A message id, a transaction hash, a wallet's address or the index of a devnet account
    query: String,
    /// Wait for each message's final outcome
    #[arg(long)]
    wait: bool,
    /// Deliver each open message yourself, which needs no key, and wait for its outcome
    #[arg(long)]
    relay: bool,
    /// How many of a wallet's newest messages to show
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..=10_000))]
    limit: u16,
    /// Continue a wallet's list, from the cursor that its previous page has printed
    #[arg(long)]
    cursor: Option<WalletCursor>,
    #[command(flatten)]
    abi: AbiArgs,
    #[command(flatten)]
    common: CommonArgs,
}

pub async fn show_status(args: Args) -> Result<()> {
    let (client, decoder) = (args.common.create_client()?, args.abi.create_decoder()?);
    let hash = parse::parse_hash(&args.query).ok();
    // This holds no record's lock, so that a repeated command can resume its payment meanwhile.
    let mut records = list_readable_records(&PaymentStore::open(&client));
    let recorded = records.extract_if(.., |record| hash.is_some_and(|hash| record.has_hash(hash))).next();
    let recorded = recorded.as_ref().map(|record| &record.transaction);
    warn_of_payments(&records);
    let mut messages = find_messages(&client, &args, recorded).await?;
    if args.wait || args.relay {
        // A reorg can change a pending message's id, so wait for its transaction and search again.
        if let Some(MessageStatus { status: Status::Pending, source, queued: Some(step), .. }) = messages.first() {
            client
                .wait_for_receipt(*source, step.transaction_hash)
                .await
                .context(UnresolvedPayment::from_message(&messages[0]))?;
            messages = find_messages(&client, &args, recorded).await?;
        }
        for message in messages.iter_mut().filter(|message| !message.status.is_terminal()) {
            let result = if args.relay {
                client.relay_message(message.source, message.id).await
            } else {
                client.wait_for_outcome(message.source, message.id).await
            };
            *message = result.context(UnresolvedPayment::from_message(message))?;
        }
    }
    for message in messages.iter_mut().filter(|message| message.revert_reason.is_none()) {
        message.revert_reason = message.revert_data.as_ref().and_then(|data| decoder.decode_error(data));
    }
    args.common.print_result(json!(messages), format_messages(&client, &messages).await)?;
    if let Some(message) = messages.iter().find(|message| hash.is_some() && message.status == Status::Unknown) {
        let name = get_chain_name(client.network(), message.destination);
        let cause = anyhow!("the outcome is unknown, because {name} does not answer");
        return Err(cause.context(UnresolvedPayment::from_message(message)));
    }
    if !messages.iter().all(|message| message.status.is_terminal()) {
        return Ok(());
    }
    if let Some(transaction) = recorded {
        delete_record(&client, transaction.hash);
    } else if let Some(message) = messages.first().filter(|message| Some(message.id) == hash) {
        delete_sending_record(&client, message).await;
    }
    Ok(())
}

/// Deletes the record whose transaction has provably sent `message`.
pub async fn delete_sending_record(client: &Client, message: &MessageStatus) {
    let records = list_readable_records(&PaymentStore::open(client));
    let transactions = records.iter().map(|record| &record.transaction);
    for &SignedTransaction { chain, hash, .. } in transactions.filter(|transaction| transaction.chain == message.source)
    {
        if let Ok(Some(receipt)) = client.get_receipt(chain, hash).await
            && receipt.list_message_ids().contains(&message.id)
        {
            return delete_record(client, hash);
        }
    }
}

fn delete_record(client: &Client, hash: Hash) {
    if let Err(error) = PaymentStore::open(client).and_then(|store| store.delete_record(hash)) {
        print_diagnostic(format!("warning: {error:#}"));
    }
}

async fn find_messages(
    client: &Client,
    args: &Args,
    recorded: Option<&SignedTransaction>,
) -> Result<Vec<MessageStatus>> {
    if let Ok(hash) = parse::parse_hash(&args.query) {
        let hash = recorded.map_or(hash, |transaction| transaction.hash);
        let result = find_messages_by_hash(client, hash, args.wait || args.relay, recorded).await;
        let cause = result.as_ref().err().and_then(anyhow::Error::downcast_ref);
        if let Some(&ClientError::NonceTaken { rival, .. }) = cause
            && !is_replacement_final(client, hash, rival)
        {
            return Err(anyhow!(REPLACEMENT_NOTE).context(UnresolvedPayment::new(hash)));
        } else if let Some(ClientError::NonceTaken { rival: ConflictingTransaction::Unknown, .. }) = cause {
            delete_record(client, hash);
        } else if let Some(ClientError::NonceTaken { .. } | ClientError::TransactionReverted(_)) = cause {
            delete_record(client, hash);
            return result.context("nothing was sent");
        }
        return result;
    }
    let wallet = resolve_address(&args.query, client.network())
        .context("the query is neither a hash of 64 hexadecimal digits nor a wallet")?;
    let cursor = args.cursor.clone().unwrap_or_default();
    let Partial { value: page, failures } = client.list_wallet_page(wallet, &cursor, args.limit.into()).await;
    let (messages, has_responded) = (page.messages, failures.is_empty());
    // With a retention chains lack old blocks. One of them fails the command, but only if nothing is left to show.
    let is_gap = |error: &ClientError| matches!(error, ClientError::Refused { code, .. } if *code == ErrorCode::PrunedHistory as i32);
    let chain_count = match (messages.is_empty(), failures.values().any(is_gap)) {
        (true, true) => 1,
        (true, false) => client.network().iter_chains().count(),
        (false, _) => usize::MAX,
    };
    report_omissions(client.network(), failures, chain_count)?;
    if has_responded && !page.is_exhaustive {
        print_diagnostic("warning: a queue or an index was too long to read, so the result may omit a message");
    }
    if let Some(cursor) = page.next_cursor {
        print_diagnostic(format!("for older messages, add --cursor {cursor}"));
    }
    Ok(messages)
}

/// A transaction that only this machine or a pool holds can still execute, so it is never reported as unknown.
async fn find_messages_by_hash(
    client: &Client,
    hash: Hash,
    should_wait: bool,
    recorded: Option<&SignedTransaction>,
) -> Result<Vec<MessageStatus>> {
    let search_error = match client.find_messages(hash).await {
        Ok(Some(messages)) => {
            if messages.is_empty()
                && let Some((chain, forced_hash)) = client.find_forced_transaction(hash).await.unwrap_or_default()
            {
                let name = get_chain_name(client.network(), chain);
                print_diagnostic(format!("this transaction has forced transaction {forced_hash} into {name}"));
                return Box::pin(find_messages_by_hash(client, forced_hash, should_wait, None)).await;
            }
            return Ok(messages);
        }
        Err(error @ ClientError::TransactionReverted(_)) => return Err(error.into()),
        result => result.err(),
    };
    let transaction = match recorded {
        Some(transaction) => Some(transaction.clone()),
        None => client.find_transaction(hash).await.unwrap_or_default(),
    };
    let Some(transaction @ SignedTransaction { chain, .. }) = transaction else {
        let drop_report = client.find_drop_report(hash).await;
        if let Some(DropReport { nonce, replacement: Some(replacement), .. }) = drop_report {
            let cause = anyhow!("a node reports that transaction {hash} had nonce {nonce}, which a payment has used");
            return Err(cause.context(UnresolvedPayment::from_replacement(hash, replacement)));
        } else if let Some(error) = search_error {
            let reason = drop_report.map(|report| report.reason);
            let report =
                reason.map(|reason| format!(" (one node reports it as dropped: {reason})")).unwrap_or_default();
            return Err(error)
                .context(format!("cannot search every chain for {hash}, which may have executed{report}"));
        } else if let Some(DropReport { sender, nonce, reason, .. }) = drop_report {
            let risk = format!("; whoever has its bytes can submit it again while nonce {nonce} is unused");
            let risk = if reason == DropReason::NonceUsed { "" } else { &risk };
            bail!(
                "transaction {hash} has not executed, and a node reports it as dropped: {reason}{risk}; its wallet may \
                 have signed it again, so see `interlane status {sender}` before paying again"
            );
        }
        bail!("no chain knows a message or transaction {hash}");
    };
    let result = if should_wait {
        client.wait_for_transaction(&transaction).await.map(Some)
    } else {
        client.check_transaction(&transaction).await
    };
    let cause = match result {
        Ok(Some(_)) => {
            return client.get_transaction_messages(chain, hash).await?.context("the receipt is unavailable; retry");
        }
        Ok(None) => {
            let reason = client.find_drop_report(hash).await.map(|report| report.reason);
            let report = reason.map(|reason| format!(", and a node reports it as dropped: {reason}"));
            let name = get_chain_name(client.network(), chain);
            anyhow!("transaction {hash} has not executed on {name}{}", report.unwrap_or_default())
        }
        Err(error @ (ClientError::NonceTaken { .. } | ClientError::OutcomePruned { .. })) => return Err(error.into()),
        Err(error @ ClientError::Repriced { replacement, .. }) => {
            return Err(error).context(UnresolvedPayment::from_replacement(hash, replacement));
        }
        Err(error) => error.into(),
    };
    Err(cause.context(UnresolvedPayment::new(hash)))
}

/// A failure to name an asset only omits the amount, because it must not hide an outcome.
pub async fn format_messages(client: &Client, messages: &[MessageStatus]) -> String {
    if messages.is_empty() {
        return "no messages".into();
    }
    let highest_asset = messages.iter().filter_map(|message| Some(message.content.as_ref()?.asset)).max();
    let assets = client.list_assets(highest_asset.unwrap_or_default()).await.unwrap_or_else(|error| {
        print_diagnostic(format!("warning: cannot read the assets: {error}"));
        client.network().genesis.registry.assets.clone()
    });
    messages.iter().map(|message| format_message(client.network(), &assets, message) + "\n").collect()
}

fn format_message(network: &NetworkFile, assets: &[AssetSpec], message: &MessageStatus) -> String {
    let [source, destination] = [message.source, message.destination].map(|chain| get_chain_name(network, chain));
    let mut rows = vec![("message", message.id.to_string()), ("status", message.status.to_string())];
    rows.extend(message.waiting_for.clone().map(|step| ("waiting for", step)));
    let reason = message.revert_reason.clone().or(message.revert_data.as_ref().map(ToString::to_string));
    rows.extend(reason.map(|reason| ("revert reason", reason)));
    rows.push(("channel", format!("{source} to {destination}, nonce {}", message.nonce)));
    if let Some(content) = &message.content {
        rows.extend(
            assets.get(usize::from(content.asset.0)).map(|asset| ("amount", format_quantity(content.amount, asset))),
        );
        rows.extend([("sender", content.sender.to_string()), ("recipient", content.recipient.to_string())]);
        rows.push((
            "deadline",
            if content.deadline_ms == 0 { "none".into() } else { format_time(content.deadline_ms) },
        ));
        if content.gas_limit > 0 {
            rows.push(("call", format!("{} bytes of payload, {} gas", content.payload.len(), content.gas_limit)));
        }
    }
    rows.extend(message.parent_message.map(|id| ("caused by", id.to_string())));
    let steps = [
        ("queued", message.source, &message.queued),
        ("delivered", message.destination, &message.delivered),
        ("paid back", message.source, &message.returned),
    ];
    for (label, chain, step) in steps {
        let Some(step) = step else { continue };
        rows.push((label, format_step(network, chain, step)));
        rows.extend(step.follow_on_messages.iter().map(|id| ("follow-on", id.to_string())));
    }
    format_table(&rows.into_iter().map(|(label, value)| [label.into(), value]).collect::<Vec<_>>())
}

fn format_step(network: &NetworkFile, chain: ChainId, step: &MessageStep) -> String {
    format!("{} in block {} of {}", format_time(step.timestamp_ms), step.block_number, get_chain_name(network, chain))
}
