//! `interlane_waitForOutcome`: one call, to the source chain, for everything that becomes of a transaction.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::{ChainId, Hash, MessageId, QueueKind};
use interlane_rpc_types::{
    DropReason, Encoded, ErrorCode, InterlaneApiServer, MessageProofs, MessageStatus, OutcomeOptions, PaymentOutcome,
    PaymentProofs, Status, TransactionStatus,
};
use tokio::time::{Instant, timeout_at};

use super::RemoteChannel;
use super::proofs::prove_transaction;
use crate::caller::Caller;
use crate::chain::Chain;
use crate::error::{Result, RpcError};
use crate::view::View;

/// Pause after a failed lookup.
const RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_PROVED_MESSAGES: usize = 16;

/// A transaction's status, and the ids of its messages once it can no longer change.
type Sending = (Option<TransactionStatus>, Option<Box<[MessageId]>>);

fn find_sending(view: &View, hash: Hash) -> Result<Sending> {
    let (status, summary) = (view.get_transaction_status(hash)?, view.find_summary(hash)?);
    let is_replaced = status.as_ref().is_some_and(|status| status.reason == Some(DropReason::NonceUsed));
    Ok((status, summary.map(|summary| summary.sent_ids).or(is_replaced.then(Box::default))))
}

/// Returns when to look again if nothing wakes the call, or `None` at the deadline.
fn find_next_lookup<T>(result: &Result<T>, deadline: Instant) -> Option<Instant> {
    let now = Instant::now();
    (now < deadline).then(|| if result.is_ok() { deadline } else { deadline.min(now + RETRY_DELAY) })
}

impl Chain {
    pub(super) async fn wait_for_payment(&self, hash: Hash, options: OutcomeOptions) -> Result<PaymentOutcome> {
        self.get_handle()?.check_ready()?;
        let (caller, _permit) = (Caller::get_current(), self.reserve_waiting_call()?);
        caller.release_call_permit();
        let deadline =
            caller.received_at + Duration::from_millis(options.timeout_ms.min(self.config().sync_timeout_ms.get()));
        let (transaction, ids) = self.wait_for_sending(hash, deadline).await?;
        let (mut messages, mut channels) = (Vec::new(), BTreeMap::new());
        for &id in ids.iter().flatten() {
            // Boxed, so that a call that waits for its transaction takes less memory.
            messages.push(Box::pin(self.wait_for_last_step(id, deadline, &mut channels)).await?);
        }
        let has_receipt = ids.is_some() && transaction.as_ref().is_none_or(|status| status.reason.is_none());
        let proofs = match options.include_proofs && has_receipt {
            true => Some(Box::pin(self.prove_payment(hash, &messages)).await?),
            false => None,
        };
        let is_final = ids.is_some() && messages.iter().all(|message| message.status.is_terminal());
        Ok(PaymentOutcome { is_final, transaction, messages, proofs })
    }

    async fn wait_for_sending(&self, hash: Hash, deadline: Instant) -> Result<Sending> {
        loop {
            let receipt = self.receipt_waiters().register(hash);
            let result = self.query_while_waiting(move |view| find_sending(view, hash)).await;
            match find_next_lookup(&result, deadline).filter(|_| !matches!(result, Ok((_, Some(_))))) {
                Some(next_lookup) => drop(timeout_at(next_lookup, receipt.wait()).await),
                None => return result,
            }
        }
    }

    /// Returns the status of this chain's finalized message with `id`, once it is terminal or at `deadline`.
    /// `channels` keeps the fetched outcomes for the call's further messages.
    async fn wait_for_last_step(
        &self,
        id: MessageId,
        deadline: Instant,
        channels: &mut BTreeMap<ChainId, Arc<RemoteChannel>>,
    ) -> Result<MessageStatus> {
        let find_sent =
            move |view: &View| view.find_local_status(id)?.ok_or_else(|| RpcError::describe_pruned_message(id));
        let MessageStatus { destination, nonce, .. } = self.query_while_waiting(find_sent).await?;
        loop {
            // The registry can move the destination during the call.
            let hosted = self.node().find_chain(destination);
            let remote = hosted.is_none().then(|| self.watch_remote_channel(destination));
            channels.extend(remote.clone().map(|channel| (destination, channel)));
            let returned = self.message_waiters().register(id);
            let delivered = hosted.as_ref().map(|chain| chain.message_waiters().register(id));
            let decided = remote.as_ref().map(|channel| channel.waiters.register(nonce));
            let unconfirmed = remote.as_ref().filter(|channel| !channel.is_current());
            // Read before the local status, so that this covers every return that these outcomes lack.
            let outcomes = remote.as_ref().and_then(|channel| channel.get_outcomes());
            let deadline = unconfirmed.map_or(deadline, |channel| deadline.max(channel.first_fetch_deadline));
            let result = self.query_while_waiting(move |view| view.get_status(id)).await;
            let result = result.and_then(|status| {
                let status = outcomes.iter().fold(status, |status, outcomes| outcomes.apply_to(status));
                if status.status == Status::Sent && unconfirmed.is_some() {
                    let message =
                        format!("the outcome of message {id} is unknown: chain {destination} does not answer");
                    return Err(RpcError::new(ErrorCode::NotReady, message).with_data(&status));
                }
                Ok(status)
            });
            let is_terminal = result.as_ref().is_ok_and(|message| message.status.is_terminal());
            let Some(next_lookup) = find_next_lookup(&result, deadline).filter(|_| !is_terminal) else { return result };
            tokio::select! {
                _ = timeout_at(next_lookup, returned.wait()) => {}
                Some(_) = async { Some(delivered.as_ref()?.wait().await) } => {}
                Some(_) = async { Some(decided.as_ref()?.wait().await) } => {}
            }
        }
    }

    async fn prove_payment(&self, hash: Hash, messages: &[MessageStatus]) -> Result<PaymentProofs> {
        let describe_absence =
            || RpcError::new(ErrorCode::NotReady, format!("a proof for {hash} is not available yet"));
        let transaction = Encoded(prove_transaction(self, hash).await?.ok_or_else(describe_absence)?);
        let mut proofs = PaymentProofs { transaction, messages: Vec::new() };
        for &MessageStatus { destination, nonce, status, .. } in messages.iter().take(MAX_PROVED_MESSAGES) {
            let sending = self.get_delivery_proof(destination, QueueKind::Messages, nonce, 1).await?;
            let outcome = match (status, self.node().find_chain(destination)) {
                (Status::Sent, _) => None,
                (_, Some(chain)) => {
                    Some(chain.get_outcome_proof(self.id(), nonce).await?.ok_or_else(describe_absence)?)
                }
                (_, None) => Some(Encoded(self.fetch_outcome_proof(destination, nonce).await?)),
            };
            let r#return = match status {
                Status::Returned | Status::Refunded => self.get_channel_proof(destination).await?,
                _ => None,
            };
            proofs.messages.push(MessageProofs { sending, outcome, r#return });
        }
        Ok(proofs)
    }
}
