//! `resume` and `cancel`.

use anyhow::{Context, Result, anyhow, bail, ensure};
use interlane_client::{Cancellation, Client, ClientError, ConflictingTransaction, SignedTransaction, parse};
use interlane_primitives::Hash;
use serde_json::json;

use super::CommonArgs;
use super::account::AccountArgs;
use super::format::{format_table, format_time};
use super::payment::{FollowArgs, Payment};
use super::state::{Holder, PaymentRecord, PaymentStore, list_readable_records};
use crate::output::print_diagnostic;

pub const REPLACEMENT_NOTE: &str = "another transaction has used its nonce, so the command that sent it signs the \
                                    payment again if it is still waiting; see that command's result";

#[derive(clap::Args)]
pub struct ResumeArgs {
    /// The payment's transaction hash [default: list this machine's unresolved payments]
    #[arg(value_parser = parse::parse_hash)]
    hash: Option<Hash>,
    #[command(flatten)]
    follow: FollowArgs,
    #[command(flatten)]
    account: AccountArgs,
    #[command(flatten)]
    common: CommonArgs,
}

#[derive(clap::Args)]
pub struct CancelArgs {
    /// The payment's transaction hash
    #[arg(value_parser = parse::parse_hash)]
    hash: Hash,
    #[command(flatten)]
    account: AccountArgs,
    #[command(flatten)]
    common: CommonArgs,
}

pub async fn resume_payment(args: ResumeArgs) -> Result<()> {
    let client = args.common.create_client()?;
    let Some(hash) = args.hash else { return list_payments(&client, &args.common) };
    let payer = args.follow.force.then(|| args.account.load_wallet(client.network())).transpose()?;
    let record = find_record(&PaymentStore::open(&client), hash);
    let transaction = find_payment(&client, hash, record).await?;
    Payment::run_command(&client, &args.common, &args.follow, async |payment| {
        payment.set_transaction(&transaction, None);
        let result = payment.resume_transaction(&transaction, payer.as_ref()).await;
        if let Err(ClientError::NonceTaken { rival, .. }) = result {
            ensure!(is_replacement_final(&client, transaction.hash, rival), REPLACEMENT_NOTE);
            payment.mark_resolved()?;
        }
        let receipt = result?;
        payment.report_outcome(transaction.chain, &receipt).await
    })
    .await
}

pub async fn cancel_payment(args: CancelArgs) -> Result<()> {
    let (client, hash) = (args.common.create_client()?, args.hash);
    let wallet = args.account.load_wallet(client.network())?;
    let record = {
        let store = PaymentStore::open(&client);
        let record = find_record(&store, hash);
        if let Some(record) = record.as_ref().filter(|record| record.holder.is_some()) {
            store?.record_cancellation(record.transaction.hash)?;
        }
        record
    };
    let is_recorded = record.is_some();
    let transaction = find_payment(&client, hash, record).await?;
    let hash = transaction.hash;
    Payment::run_command(&client, &args.common, &FollowArgs::default(), async |payment| {
        payment.set_transaction(&transaction, None);
        let (status, text, message_ids, result) = match client.cancel_transaction(&wallet, &transaction).await {
            Ok(Cancellation::TooLate(receipt)) if receipt.is_success => (
                "tooLate",
                format!("Too late: transaction {hash} is finalized."),
                Some(receipt.list_message_ids()),
                Err(anyhow!("`interlane status {hash}` shows the payment's outcome")),
            ),
            // Only a command on this machine sees the recorded cancellation.
            Ok(Cancellation::Replaced) if !is_recorded => bail!(REPLACEMENT_NOTE),
            // A reverted transaction has paid nobody.
            Ok(Cancellation::TooLate(_) | Cancellation::Cancelled | Cancellation::Replaced) => {
                ("cancelled", format!("Cancelled: the payment of transaction {hash} can never happen."), None, Ok(()))
            }
            Err(error @ ClientError::OutcomePruned { .. }) => {
                let text = format!("Too late: transaction {hash} may have executed. This machine now forgets it.");
                ("pruned", text, None, Err(error.into()))
            }
            Err(error @ ClientError::Repriced { replacement, .. }) => {
                let text = format!("Too late: the same call has executed as transaction {replacement}.");
                ("tooLate", text, None, Err(error.into()))
            }
            Err(error) => return Err(error.into()),
        };
        let json = json!({ "status": status, "transactionHash": hash, "messageIds": message_ids });
        args.common.print_result(json, text)?;
        payment.mark_resolved()?;
        result.context("too late to cancel")
    })
    .await
}

/// Returns whether no running command can sign again the payment whose transaction with `hash` has lost to `rival`.
pub fn is_replacement_final(client: &Client, hash: Hash, rival: ConflictingTransaction) -> bool {
    let is_abandoned = |record: PaymentRecord| record.transaction.hash == hash && record.holder.is_none();
    rival == ConflictingTransaction::Cancellation
        || find_record(&PaymentStore::open(client), hash).is_some_and(is_abandoned)
}

/// Tells the user of payments that earlier commands have left unresolved.
pub fn warn_of_payments(records: &[PaymentRecord]) {
    let interrupted = records.iter().filter(|record| record.holder != Some(Holder::Signer));
    for PaymentRecord { request, signed_at_ms, transaction, .. } in interrupted {
        print_diagnostic(format!(
            "warning: the payment of {}, signed at {}, is unresolved; resume or cancel {}",
            request.description,
            format_time(*signed_at_ms),
            transaction.hash
        ));
    }
}

fn list_payments(client: &Client, common: &CommonArgs) -> Result<()> {
    let records = list_readable_records(&PaymentStore::open(client));
    let (mut rows, mut entries) = (vec![["TRANSACTION", "SIGNED", "PAYMENT"].map(String::from)], Vec::new());
    for PaymentRecord { request, signed_at_ms, transaction, .. } in records {
        let description = request.description;
        entries.push(
            json!({ "transactionHash": transaction.hash, "signedAtMs": signed_at_ms, "description": description }),
        );
        rows.push([transaction.hash.to_string(), format_time(signed_at_ms), description]);
    }
    let text = if entries.is_empty() { "no unresolved payments".into() } else { format_table(&rows) };
    common.print_result(json!(entries), text)
}

fn find_record(store: &Result<PaymentStore>, hash: Hash) -> Option<PaymentRecord> {
    list_readable_records(store).into_iter().find(|record| record.has_hash(hash))
}

/// Returns the transaction of `record`, or else the one with `hash` from the nodes.
async fn find_payment(client: &Client, hash: Hash, record: Option<PaymentRecord>) -> Result<SignedTransaction> {
    if let Some(record) = record {
        return Ok(record.transaction);
    }
    let found = client.find_transaction(hash).await.with_context(|| format!("cannot find transaction {hash}"))?;
    let Some(transaction) = found else {
        bail!("neither this machine nor a node that answers holds transaction {hash}; use the machine that signed it")
    };
    Ok(transaction)
}
