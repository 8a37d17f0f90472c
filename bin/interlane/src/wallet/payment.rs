//! Follows one payment from its signature to its outcome. However the command ends, the user learns of the payment.

use std::time::Instant;

use anyhow::{Context, Result, anyhow, ensure};
use interlane_client::{
    Client, ClientError, MessageStatus, Route, SignedTransaction, Status, TransactionReceipt, TransactionRequest,
    Wallet,
};
use interlane_node::listen_for_termination;
use interlane_primitives::{ChainId, Hash, MessageId};
use serde_json::json;

use super::CommonArgs;
use super::state::{LockedRecord, PaymentStore};
use super::status::format_messages;
use crate::output::{print_diagnostic, print_json};

/// How far a command follows its payment, and which nodes it relies on.
#[derive(clap::Args, Default)]
pub struct FollowArgs {
    /// Stop once the message is sent
    #[arg(long, conflicts_with = "relay")]
    no_wait: bool,
    /// Deliver the message yourself instead of waiting for a relayer
    #[arg(long)]
    relay: bool,
    /// Bypass the sequencers, for a fee on the base ledger
    #[arg(long)]
    pub force: bool,
}

/// The context of an error that leaves the outcome of a payment unknown. It selects the exit code.
#[derive(Debug)]
pub struct UnresolvedPayment {
    pub hash: Hash,
    pub message_id: Option<MessageId>,
}

impl std::fmt::Display for UnresolvedPayment {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let resume = format!("`interlane resume {}`", self.hash);
        match self.message_id {
            Some(id) => write!(formatter, "message {id} was sent, so do not pay again; {resume} waits for its outcome"),
            None => write!(formatter, "the payment may still happen; run {resume} or `interlane cancel {}`", self.hash),
        }
    }
}

/// What a command knows of its payment.
pub struct Payment<'a> {
    client: &'a Client,
    common: &'a CommonArgs,
    follow: &'a FollowArgs,
    start: Instant,
    /// Set while a transaction may execute or has sent a message, and the user has not been shown the outcome.
    unresolved: Option<UnresolvedPayment>,
    record: Option<LockedRecord>,
}

impl<'a> Payment<'a> {
    /// Runs `command` until it ends or a signal arrives. If that leaves the payment unresolved, the error says so.
    pub async fn run_command(
        client: &'a Client,
        common: &'a CommonArgs,
        follow: &'a FollowArgs,
        command: impl AsyncFnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let mut payment = Self { client, common, follow, start: Instant::now(), unresolved: None, record: None };
        let termination = listen_for_termination()?;
        let result = tokio::select! {
            result = command(&mut payment) => result,
            () = termination => Err(anyhow!("interrupted")),
        };
        let Some(unresolved) = payment.unresolved else { return result };
        if common.json {
            let json = json!({ "status": "unresolved", "transactionHash": unresolved.hash, "messageId": unresolved.message_id });
            // The error below holds the same facts.
            let _ = print_json(&json);
        }
        result.context(unresolved)
    }

    /// Makes `transaction` this command's payment.
    pub fn set_transaction(&mut self, transaction: &SignedTransaction, record: Option<LockedRecord>) {
        self.mark_resolved();
        (self.unresolved, self.record) = (Some(UnresolvedPayment { hash: transaction.hash, message_id: None }), record);
    }

    /// Forgets the payment, whose outcome the user has been shown or is about to be.
    pub fn mark_resolved(&mut self) {
        self.unresolved = None;
        if let Some(record) = self.record.take() {
            record.delete();
        }
    }

    /// Signs, records and executes `request`.
    pub async fn send_transaction(
        &mut self,
        wallet: &Wallet,
        request: &TransactionRequest,
        request_hash: Hash,
        description: &str,
    ) -> Result<TransactionReceipt, ClientError> {
        let (client, store) = (self.client, PaymentStore::new(self.client));
        let route = if self.follow.force { Route::Forced } else { Route::Sequencer };
        let record_transaction = |transaction: &SignedTransaction| {
            let record = store.create_record(request_hash, description.into(), transaction.clone());
            let record =
                record.inspect_err(|error| print_diagnostic(format!("warning: keep the hash below: {error:#}")));
            self.set_transaction(transaction, record.ok());
            // Also with --json, because a killed process prints nothing else.
            self.report_stage(format!("submitting transaction {}", transaction.hash));
        };
        let result = client.send_transaction(wallet, request, route, record_transaction).await;
        if !matches!(result, Ok(_) | Err(ClientError::Unresolved { .. })) {
            self.mark_resolved();
        }
        result
    }

    /// Submits `transaction` again, by force if there is a `payer`.
    pub async fn resume_transaction(
        &mut self,
        transaction: &SignedTransaction,
        payer: Option<&Wallet>,
    ) -> Result<TransactionReceipt, ClientError> {
        self.report_stage(format!("resuming transaction {}", transaction.hash));
        let result = match payer {
            Some(payer) => self.client.force_transaction(payer, transaction).await,
            None => self.client.execute_transaction(transaction).await,
        };
        if matches!(result, Err(ClientError::NonceTaken { .. })) {
            self.mark_resolved();
        }
        result
    }

    /// Follows and prints the message of `receipt`. Fails unless it has executed or, with `--no-wait`, can still execute.
    pub async fn report_outcome(&mut self, source: ChainId, receipt: &TransactionReceipt) -> Result<()> {
        let Some(id) = receipt.list_message_ids().pop() else {
            self.mark_resolved();
            ensure!(!receipt.is_success, "transaction {} has executed, and sent no message", receipt.hash);
            return Err(ClientError::TransactionReverted(receipt.hash)).context("nothing was sent");
        };
        self.unresolved = Some(UnresolvedPayment { hash: receipt.hash, message_id: Some(id) });
        let mut message = self.follow_message(source, id, receipt.hash).await?;
        if let Some(step) = &mut message.queued {
            // The step is one node's report, and the receipt is proved.
            (step.transaction_hash, step.block_number) = (receipt.hash, receipt.block_number);
        }
        self.common.print_result(json!(message), format_messages(self.client, std::slice::from_ref(&message)).await)?;
        self.mark_resolved();
        let status = message.status;
        let value = if status.is_terminal() { "has the value back" } else { "will get the value back" };
        ensure!(matches!(status, Status::Sent | Status::Executed), "the message was {status}: the sender {value}");
        Ok(())
    }

    async fn follow_message(&self, source: ChainId, id: MessageId, hash: Hash) -> Result<MessageStatus> {
        let report_status = |status: Status| {
            if !self.common.json {
                self.report_stage(format!("{status} message {id}"));
            }
        };
        report_status(Status::Sent);
        let message = if self.follow.no_wait {
            self.client.wait_for_progress(source, id, Status::Pending).await?
        } else if self.follow.relay {
            self.client.relay_message(source, id).await?
        } else {
            self.client.follow_message(source, id, Some(hash), |step| report_status(step.status)).await?
        };
        if message.status != Status::Sent {
            report_status(message.status);
        }
        Ok(message)
    }

    fn report_stage(&self, stage: String) {
        print_diagnostic(format!("{:>6} ms  {stage}", self.start.elapsed().as_millis()));
    }
}
