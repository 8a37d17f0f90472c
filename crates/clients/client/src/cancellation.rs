//! Cancels a transaction by using its nonce.

use alloy_primitives::{Bytes, U256};
use interlane_execution::{UnsignedTransaction, Wallet};
use tokio::time::{Instant, sleep};

use crate::client::LastFailure;
use crate::{Client, ClientError, ConflictingTransaction, SignedTransaction, TransactionReceipt};

/// The gas of a transfer without data.
const TRANSFER_GAS: u64 = 21_000;

/// The final result of [`Client::cancel_transaction`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cancellation {
    /// A cancellation has used the nonce, so this transaction can never execute.
    Cancelled,
    /// Another transaction has used the nonce, so this one can never execute. But a [`Client::send_transaction`] that
    /// still waits for it may sign its request again.
    Replaced,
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
        let observation = async {
            match Box::pin(self.observe_transaction(transaction, &last_failure)).await {
                Err(ClientError::NonceTaken { rival: ConflictingTransaction::Cancellation, .. }) => {
                    Ok(Cancellation::Cancelled)
                }
                Err(ClientError::NonceTaken { rival: ConflictingTransaction::Independent, .. }) => {
                    Ok(Cancellation::Replaced)
                }
                Err(ClientError::NonceTaken { rival: ConflictingTransaction::Unknown, .. }) => {
                    // The receipt of this call's own transfer may be about to arrive.
                    sleep(self.get_retry_interval()).await;
                    Ok(Cancellation::Replaced)
                }
                result => result.map(Cancellation::TooLate),
            }
        };
        let cancellation = async {
            tokio::select! {
                result = observation => result,
                result = Box::pin(self.take_nonce(wallet, transaction, &last_failure)) => result.map(|()| Cancellation::Cancelled),
            }
        };
        self.limit_time(format!("the cancellation of transaction {}", transaction.hash), &last_failure, cancellation)
            .await
    }

    /// Forces an empty transfer for each nonce below that of `transaction` that is not finalized, so that `transaction`
    /// can be forced. This cancels the transactions with those nonces.
    pub async fn cancel_predecessors(
        &self,
        wallet: &Wallet,
        transaction: &SignedTransaction,
    ) -> Result<(), ClientError> {
        if wallet.address() != transaction.sender {
            return Err(ClientError::WrongSigner { expected: transaction.sender, actual: wallet.address() });
        }
        let mut transfers = self.sign_cancellations(wallet, transaction).await?;
        transfers.pop();
        self.replace_gapped_transactions(transfers.get(1..).unwrap_or_default()).await?;
        for transfer in &transfers {
            match self.force_transaction(wallet, transfer).await {
                Ok(_) | Err(ClientError::NonceTaken { .. } | ClientError::OutcomePruned { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Signs an empty transfer for each nonce below that of `transaction` that is not finalized, and then for its own.
    async fn sign_cancellations(
        &self,
        wallet: &Wallet,
        transaction: &SignedTransaction,
    ) -> Result<Vec<SignedTransaction>, ClientError> {
        let &SignedTransaction { chain, sender, nonce: last_nonce, .. } = transaction;
        let (state, fee_cap) = tokio::try_join!(self.fetch_sender_state(chain, sender), self.fetch_fee_cap(chain))?;
        // The signature is deterministic, so a repeated cancellation at the same price finds the receipt of an earlier one.
        let sign_transfer = |nonce| {
            let raw = wallet.sign_transaction(UnsignedTransaction {
                chain,
                nonce,
                gas_limit: TRANSFER_GAS,
                fee_cap,
                priority_fee: self.options.priority_fee.into(),
                to: Some(sender),
                value: U256::ZERO,
                input: Bytes::new(),
            });
            Ok(SignedTransaction {
                first_block: state.block_number + 1,
                ..SignedTransaction::decode(chain, raw.into())?
            })
        };
        (state.account.nonce.min(last_nonce)..=last_nonce).map(sign_transfer).collect()
    }

    /// Puts `transfers`, which have ascending nonces, into every pool.
    ///
    /// A pool replaces a transaction only while it waits behind a nonce gap, and any of `transfers` may fill a gap. So
    /// the highest goes first. Unavailable endpoints are tried again for one retry interval.
    async fn replace_gapped_transactions(&self, transfers: &[SignedTransaction]) -> Result<(), ClientError> {
        let retry_deadline = Instant::now() + self.get_retry_interval();
        for transfer in transfers.iter().rev() {
            let endpoints = self.get_endpoints(transfer.chain)?;
            loop {
                let replies = endpoints.broadcast_request(|rpc| self.submit_bytes(rpc, transfer)).await;
                let responses = replies.iter().filter(|reply| !matches!(reply, Err(ClientError::Unavailable(_))));
                if responses.count() == endpoints.get_count() || Instant::now() >= retry_deadline {
                    break;
                }
                sleep(self.get_retry_interval() / 10).await;
            }
        }
        Ok(())
    }

    /// Succeeds once an empty transfer with the nonce of `transaction` is finalized. Never returns if it loses.
    async fn take_nonce(
        &self,
        wallet: &Wallet,
        transaction: &SignedTransaction,
        last_failure: &LastFailure,
    ) -> Result<(), ClientError> {
        let mut transfers = loop {
            let transfers = self.sign_cancellations(wallet, transaction).await;
            if let Some(transfers) = last_failure.record_attempt(transfers.map(Some))? {
                break transfers;
            }
            sleep(self.get_retry_interval()).await;
        };
        self.replace_gapped_transactions(&transfers[1..]).await?;
        let replacement = transfers.pop().expect("the nonce of `transaction` has a transfer");
        for transfer in &transfers {
            // Either result means that the nonce is used.
            let _ = self.execute_by_any_route(wallet, transfer, last_failure).await;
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
                let result = self.pay_forcing_fee(payer, transaction, None, last_failure).await;
                result.unwrap_or_else(|error| last_failure.record_error(error));
            }
        };
        let submission = async { tokio::join!(self.resubmit_transaction(transaction, last_failure), force_later).0 };
        self.observe_submission(transaction, last_failure, submission).await
    }
}
