//! Cancels a transaction by using its nonce.

use alloy_primitives::{Bytes, U256};
use interlane_execution::{UnsignedTransaction, Wallet};
use tokio::time::sleep;

use crate::client::LastFailure;
use crate::{Client, ClientError, SignedTransaction, TransactionReceipt};

/// The gas of a transfer without data.
const TRANSFER_GAS: u64 = 21_000;

/// The final result of [`Client::cancel_transaction`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cancellation {
    /// Another transaction has used the nonce, so this one can never execute.
    Cancelled,
    /// The transaction was finalized first.
    TooLate(TransactionReceipt),
}

impl Client {
    /// Races `transaction` with an empty transfer that has the same nonce, and returns which one was finalized. After
    /// an error, either may still be.
    ///
    /// Unused lower nonces are filled likewise, which cancels their transactions too. A transfer that the sequencers
    /// do not order is forced, for a fee on the base ledger.
    pub async fn cancel_transaction(
        &self,
        wallet: &Wallet,
        transaction: &SignedTransaction,
    ) -> Result<Cancellation, ClientError> {
        if wallet.address() != transaction.sender {
            return Err(ClientError::WrongSigner { expected: transaction.sender, actual: wallet.address() });
        }
        let last_failure = LastFailure::default();
        let cancellation = async {
            tokio::select! {
                result = self.observe_transaction(transaction, &last_failure) => match result {
                    Err(ClientError::NonceTaken { .. }) => Ok(Cancellation::Cancelled),
                    result => result.map(Cancellation::TooLate),
                },
                result = self.take_nonce(wallet, transaction, &last_failure) => result.map(|()| Cancellation::Cancelled),
            }
        };
        self.limit_time(format!("the cancellation of transaction {}", transaction.hash), &last_failure, cancellation)
            .await
    }

    /// Succeeds once an empty transfer with the nonce of `transaction` is finalized. Never returns if it loses.
    async fn take_nonce(
        &self,
        wallet: &Wallet,
        transaction: &SignedTransaction,
        last_failure: &LastFailure,
    ) -> Result<(), ClientError> {
        let (state, fee_cap) = loop {
            let state = tokio::try_join!(
                self.fetch_sender_state(transaction.chain, transaction.sender),
                self.fetch_fee_cap(transaction.chain)
            );
            if let Some(state) = last_failure.record_attempt(state.map(Some))? {
                break state;
            }
            sleep(self.get_retry_interval()).await;
        };
        // The signature is deterministic, so a repeated cancellation at the same price finds the receipt of an earlier one.
        let sign_transfer = |nonce| {
            let (chain, to) = (transaction.chain, Some(transaction.sender));
            let (gas_limit, value, input) = (TRANSFER_GAS, U256::ZERO, Bytes::new());
            let raw = wallet.sign_transaction(UnsignedTransaction {
                chain,
                nonce,
                gas_limit,
                fee_cap,
                priority_fee: self.options.priority_fee.into(),
                to,
                value,
                input,
            });
            let signed = SignedTransaction::decode(chain, raw.into())?;
            Ok::<_, ClientError>(SignedTransaction { first_block: state.block_number + 1, ..signed })
        };
        let replacement = sign_transfer(transaction.nonce)?;
        if state.account.nonce < transaction.nonce {
            // Pools replace a transaction only while it waits behind a gap, so this precedes the filling of the gap.
            self.broadcast_transaction(&replacement).await.unwrap_or_else(|error| last_failure.record_error(error));
        }
        for nonce in state.account.nonce..transaction.nonce {
            // Either result means that the nonce is used.
            let _ = self.execute_by_any_route(wallet, &sign_transfer(nonce)?, last_failure).await;
        }
        match self.execute_by_any_route(wallet, &replacement, last_failure).await {
            Ok(_) if replacement.hash != transaction.hash => Ok(()),
            _ => std::future::pending().await,
        }
    }

    /// Submits `transaction`, and also forces it if it is not finalized within the retry interval.
    async fn execute_by_any_route(
        &self,
        payer: &Wallet,
        transaction: &SignedTransaction,
        last_failure: &LastFailure,
    ) -> Result<TransactionReceipt, ClientError> {
        let force_later = async {
            sleep(self.get_retry_interval()).await;
            if transaction.chain != self.network().base.chain_id {
                let result = self.pay_forcing_fee(payer, transaction, None).await;
                result.unwrap_or_else(|error| last_failure.record_error(error));
            }
        };
        let submission = async { tokio::join!(self.resubmit_transaction(transaction, last_failure), force_later).0 };
        self.observe_submission(transaction, last_failure, submission).await
    }
}
