//! Quotes and sends messages.

use std::time::Duration;

use alloy_primitives::{Bytes, U256};
use alloy_sol_types::SolCall;
use interlane_execution::Wallet;
use interlane_execution::abi::{DEFAULT_MESSAGE_GAS, IGateway};
use interlane_primitives::{Address, Amount, ChainId, GATEWAY_ADDRESS, MessageId, is_reserved_address};

use crate::client::get_unix_time;
use crate::{Client, ClientError, Route, TransactionRequest};

/// When a message expires and becomes refundable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Deadline {
    /// After one hour or 100 finality waits, whichever is longer.
    #[default]
    Default,
    Never,
    /// This long after signing, by the local clock or the newest finalized header, whichever is later.
    After(Duration),
    /// At a Unix time in milliseconds.
    At(u64),
}

/// A payment or call to another chain. From the ledger it is a deposit, and to the ledger a withdrawal.
#[derive(Clone, Debug, Default)]
pub struct SendRequest {
    pub source: ChainId,
    pub destination: ChainId,
    pub recipient: Address,
    /// Zero for the native asset.
    pub asset: Address,
    pub amount: Amount,
    pub deadline: Deadline,
    pub payload: Bytes,
    /// Gas of the recipient's call. Without a payload it is 0 by default, which makes a plain payment. With one,
    /// [`Client::plan_send`] chooses it, or else it is 500,000.
    pub gas_limit: Option<u64>,
    /// Sends a call even if its simulation fails.
    pub allows_failure: bool,
}

/// The price and duration of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quote {
    /// Of the sending transaction. It includes the gas on the destination; relaying is free.
    pub gas_limit: u64,
    /// In the native asset, on the source.
    pub max_fee: Amount,
    /// The two finality waits until the outcome is final, without faults.
    pub expected_duration: Duration,
}

impl Client {
    /// Returns the gateway call that sends `request`.
    pub fn build_send(&self, request: &SendRequest) -> TransactionRequest {
        let now = get_unix_time().max(Duration::from_millis(self.verifier.get_newest_timestamp_ms()));
        let add_to_now = |lifetime| now.saturating_add(lifetime).as_millis().try_into().unwrap_or(u64::MAX);
        let call = IGateway::sendCall {
            destination: request.destination.0,
            recipient: request.recipient,
            asset: request.asset,
            amount: U256::from(request.amount),
            deadlineMs: match request.deadline {
                Deadline::Default => add_to_now(Duration::from_secs(3600).max(self.parameters().finality_wait() * 100)),
                Deadline::Never => 0,
                Deadline::After(lifetime) => add_to_now(lifetime),
                Deadline::At(time_ms) => time_ms,
            },
            gasLimit: request.gas_limit.unwrap_or(if request.payload.is_empty() { 0 } else { DEFAULT_MESSAGE_GAS }),
            payload: request.payload.clone(),
        };
        let value = if request.asset.is_zero() { request.amount } else { 0 };
        TransactionRequest { chain: request.source, to: Some(GATEWAY_ADDRESS), value, input: call.abi_encode().into() }
    }

    /// Like [`Self::build_send`], but checks the recipient, and reads the network's time in case the local clock is slow.
    pub async fn prepare_send(&self, request: &SendRequest) -> Result<TransactionRequest, ClientError> {
        let (recipient, chain) = (request.recipient, request.source);
        if is_reserved_address(recipient) {
            return Err(ClientError::ReservedRecipient(recipient));
        }
        if matches!(request.deadline, Deadline::Default | Deadline::After(_)) {
            // The verifier keeps the timestamp of the proof's header, which one endpoint could choose too old.
            let fetch_proof = |rpc| async move { self.fetch_account(&rpc, chain, recipient).await };
            self.get_endpoints(chain)?.fetch_responses(2, fetch_proof).await?;
        }
        Ok(self.build_send(request))
    }

    /// Returns what `request` would cost `sender`, or the reason why the gateway or the recipient would refuse it.
    pub async fn quote_message(&self, sender: Address, request: &SendRequest) -> Result<Quote, ClientError> {
        let transaction = self.prepare_send(&self.plan_send(sender, request).await?).await?;
        let (gas_limit, fee_cap) =
            tokio::try_join!(self.estimate_gas(sender, &transaction), self.fetch_fee_cap(request.source))?;
        let max_fee = Amount::from(gas_limit) * fee_cap;
        Ok(Quote { gas_limit, max_fee, expected_duration: self.parameters().finality_wait() * 2 })
    }

    /// Sends `request` exactly once, and returns the message's id once it is finalized on the source.
    ///
    /// After [`ClientError::Unresolved`] it may still be sent; after any other error it never will. To survive a crash
    /// or a dropped future too, use [`Self::plan_send`], [`Self::prepare_send`] and [`Self::send_transaction`], and
    /// store the transaction.
    pub async fn send_message(&self, wallet: &Wallet, request: &SendRequest) -> Result<MessageId, ClientError> {
        let request = self.prepare_send(&self.plan_send(wallet.address(), request).await?).await?;
        self.send_transaction(wallet, &request, Route::Sequencer, |_| {}).await?.get_message_id()
    }
}
