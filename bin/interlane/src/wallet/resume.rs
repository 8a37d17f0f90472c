//! `resume` and `cancel`.

use anyhow::{Context, Result, bail, ensure};
use interlane_client::{Cancellation, Client, SignedTransaction, parse};
use interlane_primitives::Hash;
use serde_json::json;

use super::CommonArgs;
use super::account::AccountArgs;
use super::format::{format_table, format_time};
use super::payment::{FollowArgs, Payment};
use super::state::{LockedRecord, PaymentRecord, PaymentStore};
use crate::output::print_diagnostic;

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
    let (transaction, record) = find_payment(&client, hash).await?;
    Payment::run_command(&client, &args.common, &args.follow, async |payment| {
        payment.set_transaction(&transaction, record);
        let receipt = payment.resume_transaction(&transaction, payer.as_ref()).await?;
        payment.report_outcome(transaction.chain, &receipt).await
    })
    .await
}

pub async fn cancel_payment(args: CancelArgs) -> Result<()> {
    let (client, hash) = (args.common.create_client()?, args.hash);
    let wallet = args.account.load_wallet(client.network())?;
    let (transaction, record) = find_payment(&client, hash).await?;
    Payment::run_command(&client, &args.common, &FollowArgs::default(), async |payment| {
        payment.set_transaction(&transaction, record);
        let message_ids = match client.cancel_transaction(&wallet, &transaction).await? {
            Cancellation::TooLate(receipt) if receipt.is_success => Some(receipt.list_message_ids()),
            // A reverted transaction has paid nobody.
            Cancellation::TooLate(_) | Cancellation::Cancelled => None,
        };
        let (status, text) = match message_ids {
            None => ("cancelled", format!("Cancelled: the payment of transaction {hash} can never happen.")),
            Some(_) => ("tooLate", format!("Too late: transaction {hash} is finalized.")),
        };
        let json = json!({ "status": status, "transactionHash": hash, "messageIds": message_ids });
        args.common.print_result(json, text)?;
        payment.mark_resolved();
        ensure!(message_ids.is_none(), "too late to cancel; `interlane status {hash}` shows the payment's outcome");
        Ok(())
    })
    .await
}

/// Tells the user of payments that earlier commands have left unresolved.
pub fn warn_of_payments(records: &[PaymentRecord]) {
    for PaymentRecord { description, signed_at_ms, transaction, .. } in records {
        print_diagnostic(format!(
            "warning: the payment of {description}, signed at {}, is unresolved; resume or cancel {}",
            format_time(*signed_at_ms),
            transaction.hash
        ));
    }
}

fn list_payments(client: &Client, common: &CommonArgs) -> Result<()> {
    let (_, records) = PaymentStore::new(client).select_record(|_| false);
    let (mut rows, mut entries) = (vec![["TRANSACTION", "SIGNED", "PAYMENT"].map(String::from)], Vec::new());
    for PaymentRecord { description, signed_at_ms, transaction, .. } in records {
        entries.push(
            json!({ "transactionHash": transaction.hash, "signedAtMs": signed_at_ms, "description": description }),
        );
        rows.push([transaction.hash.to_string(), format_time(signed_at_ms), description]);
    }
    let text = if entries.is_empty() { "no unresolved payments".into() } else { format_table(&rows) };
    common.print_result(json!(entries), text)
}

/// Returns the transaction with `hash` from this machine's records, or else from the nodes.
async fn find_payment(client: &Client, hash: Hash) -> Result<(SignedTransaction, Option<LockedRecord>)> {
    if let (Some(locked), _) = PaymentStore::new(client).select_record(|record| record.transaction.hash == hash) {
        return Ok((locked.record.transaction.clone(), Some(locked)));
    }
    let found = client.find_transaction(hash).await.with_context(|| format!("cannot find transaction {hash}"))?;
    let Some(transaction) = found else {
        bail!("neither this machine nor a node that answers holds transaction {hash}; use the machine that signed it")
    };
    Ok((transaction, None))
}
