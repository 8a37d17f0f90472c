//! Follows one payment from its signature to its outcome. However the command ends, the user learns of the payment.

use std::ops::Range;
use std::time::Instant;

use anyhow::{Context, Result, anyhow, ensure};
use interlane_client::{
    Client, ClientError, MessageStatus, Route, SignedTransaction, Status, TransactionReceipt, TransactionRequest,
    Wallet,
};
use interlane_launcher::listen_for_termination;
use interlane_primitives::{ChainId, Hash, MessageId};
use serde_json::json;

use super::CommonArgs;
use super::state::{LockedRecord, PaymentStore, RecordedRequest};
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
    message_id: Option<MessageId>,
    cause: Option<Cause>,
}

/// Why a payment is unresolved, if that changes what the user should do.
#[derive(Clone, Copy, Debug)]
enum Cause {
    Pruned,
    Underpriced,
    /// The transaction with this hash has used the nonce, and may be the same payment.
    Replaced(Hash),
    /// Like [`Self::Replaced`], and this machine may have a record that only the user can resolve.
    Repriced(Hash),
}

impl UnresolvedPayment {
    pub fn new(hash: Hash) -> Self {
        Self { hash, message_id: None, cause: None }
    }

    /// Returns the payment with `hash`, whose nonce the payment `replacement` has used.
    pub fn from_replacement(hash: Hash, replacement: Hash) -> Self {
        Self { cause: Some(Cause::Replaced(replacement)), ..Self::new(hash) }
    }

    /// Adds the advice that `error` calls for.
    pub fn with_cause(self, error: &ClientError) -> Self {
        let cause = match error {
            ClientError::Unresolved { cause, .. } => return self.with_cause(cause),
            ClientError::OutcomePruned { .. } => Some(Cause::Pruned),
            &ClientError::Repriced { replacement, .. } => Some(Cause::Repriced(replacement)),
            _ => error.is_underpriced().then_some(Cause::Underpriced),
        };
        Self { cause, ..self }
    }

    /// Returns the payment of `message`, whose outcome is not final. Its id stands in for a pruned transaction's hash.
    pub fn from_message(message: &MessageStatus) -> Self {
        let hash = message.queued.as_ref().map_or(message.id, |step| step.transaction_hash);
        Self { message_id: (message.status != Status::Pending).then_some(message.id), ..Self::new(hash) }
    }
}

impl std::fmt::Display for UnresolvedPayment {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let command = if self.message_id == Some(self.hash) { "status --wait" } else { "resume" };
        let resume = format!("`interlane {command} {}`", self.hash);
        match (self.message_id, self.cause) {
            (Some(id), _) => {
                write!(formatter, "message {id} was sent, so do not pay again; {resume} waits for its outcome")
            }
            (None, Some(Cause::Replaced(replacement))) => write!(
                formatter,
                "its replacement may be this payment at a higher fee, so see `interlane status {replacement}` before \
                 paying again"
            ),
            (None, Some(Cause::Repriced(replacement))) => write!(
                formatter,
                "its replacement may be this payment, so see `interlane status {replacement}` before paying again; \
                 `interlane cancel {}` deletes the record",
                self.hash
            ),
            (None, Some(Cause::Pruned)) => write!(
                formatter,
                "the payment may have happened; check the recipient's balance, then delete the record with `interlane cancel {}`",
                self.hash
            ),
            (None, Some(Cause::Underpriced)) => write!(
                formatter,
                "the base fee has risen above the signed fee cap, and the payment may still happen if it falls; to pay \
                 the current price, run `interlane cancel {}`, and if that succeeds, send the payment again",
                self.hash
            ),
            (None, None) => {
                write!(formatter, "the payment may still happen; run {resume} or `interlane cancel {}`", self.hash)
            }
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
        let unresolved = match result.as_ref().err().and_then(anyhow::Error::downcast_ref) {
            Some(error) => unresolved.with_cause(error),
            None => unresolved,
        };
        result.context(unresolved)
    }

    /// Makes `transaction` this command's payment.
    pub fn set_transaction(&mut self, transaction: &SignedTransaction, record: Option<LockedRecord>) {
        (self.unresolved, self.record) = (Some(UnresolvedPayment::new(transaction.hash)), record);
    }

    /// Forgets the payment, whose outcome the user has been shown or is about to be. If the record of a sent message
    /// remains, the next equal command exits 0 for it, so its holder fails as unresolved.
    pub fn mark_resolved(&mut self) -> Result<()> {
        let Some(unresolved) = self.unresolved.take() else { return Ok(()) };
        let is_holder = self.record.is_some();
        let deletion = PaymentStore::open(self.client).and_then(|store| {
            self.record = None;
            store.delete_record(unresolved.hash)
        });
        match deletion {
            Err(error) if is_holder && unresolved.message_id.is_some() => return Err(error.context(unresolved)),
            Err(error) => print_diagnostic(format!("warning: {error:#}")),
            Ok(()) => {}
        }
        Ok(())
    }

    /// Signs, records and executes `request`. An earlier transaction of this payment must have lost its nonce.
    pub async fn send_transaction(
        &mut self,
        wallet: &Wallet,
        request: &TransactionRequest,
        recorded: &RecordedRequest,
    ) -> Result<TransactionReceipt, ClientError> {
        let client = self.client;
        let route = if self.is_forced(request.chain) { Route::Forced } else { Route::Sequencer };
        if route == Route::Forced {
            let pending = client.fetch_pending_nonces(request.chain, wallet.address()).await?;
            warn_of_replacement(pending.start..pending.end.min(pending.start + 1));
        }
        let mut record_transaction = |transaction: &SignedTransaction| {
            let replaced = self.record.as_ref().map(|locked| &locked.record);
            let record = PaymentStore::open(client)?.create_record(recorded.clone(), transaction.clone(), replaced)?;
            self.set_transaction(transaction, Some(record));
            // Also with --json, because a killed process prints nothing else.
            self.report_stage(format!("submitting transaction {}", transaction.hash));
            anyhow::Ok(())
        };
        let on_signed = |signed: &SignedTransaction| record_transaction(signed).map_err(|error| format!("{error:#}"));
        client.send_recorded_transaction(wallet, request, route, on_signed).await
    }

    /// Submits `transaction` again, by force if there is a `payer`.
    pub async fn resume_transaction(
        &self,
        transaction: &SignedTransaction,
        payer: Option<&Wallet>,
    ) -> Result<TransactionReceipt, ClientError> {
        self.report_stage(format!("resuming transaction {}", transaction.hash));
        let Some(payer) = payer.filter(|_| self.is_forced(transaction.chain)) else {
            return self.client.execute_transaction(transaction).await;
        };
        let next_nonce = self.client.fetch_pending_nonces(transaction.chain, transaction.sender).await?.start;
        if next_nonce < transaction.nonce && payer.address() == transaction.sender {
            warn_of_replacement(next_nonce..transaction.nonce);
            self.client.cancel_predecessors(payer, transaction).await?;
        }
        self.client.force_transaction(payer, transaction).await
    }

    fn is_forced(&self, source: ChainId) -> bool {
        self.follow.force && source != self.client.network().base.chain_id
    }

    /// Follows and prints the message of `receipt`. Fails unless it has executed or, with `--no-wait`, can still execute.
    pub async fn report_outcome(&mut self, source: ChainId, receipt: &TransactionReceipt) -> Result<()> {
        let Some(id) = receipt.list_message_ids().pop() else {
            self.mark_resolved()?;
            ensure!(!receipt.is_success, "transaction {} has executed, and sent no message", receipt.hash);
            return Err(ClientError::TransactionReverted(receipt.hash)).context("nothing was sent");
        };
        self.unresolved = Some(UnresolvedPayment { message_id: Some(id), ..UnresolvedPayment::new(receipt.hash) });
        let mut message = self.follow_message(source, id, receipt.hash).await?;
        if let Some(step) = &mut message.queued {
            // The step is one node's report, and the receipt is proved.
            (step.transaction_hash, step.block_number) = (receipt.hash, receipt.block_number);
        }
        self.common.print_result(json!(message), format_messages(self.client, std::slice::from_ref(&message)).await)?;
        self.mark_resolved()?;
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

fn warn_of_replacement(nonces: Range<u64>) {
    for nonce in nonces {
        print_diagnostic(format!("warning: --force replaces the wallet's unfinalized transaction with nonce {nonce}"));
    }
}
