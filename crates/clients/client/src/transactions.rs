//! Submits and resumes transactions.
//!
//! An endpoint that has seen a signed transaction can submit it at any later time, whatever it answered. So no refusal
//! ends a wait here: only a receipt, the use of the nonce by another transaction, or the timeout does.

use alloy_primitives::{Bytes, U64};
use alloy_sol_types::SolCall;
use interlane_execution::{Transaction, TransactionError, Wallet};
use interlane_primitives::{Address, ChainId};
use interlane_rpc_types::{ErrorCode, InterlaneApiClient, SendResult};
use jsonrpsee::core::ClientError as RpcError;
use jsonrpsee::core::client::ClientT;
use jsonrpsee::http_client::HttpClient;
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};

use crate::client::LastFailure;
use crate::verifier::check_field;
use crate::{
    Client, ClientError, ConflictingTransaction, InvalidResponse, Route, SignedTransaction, TransactionReceipt,
    TransactionRequest,
};

/// What an endpoint has done with a transaction that it has not refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Acceptance {
    Admitted,
    /// A saturated node holds the bytes unchecked, in memory. It neither returns them nor counts their nonce.
    Queued,
}

impl Client {
    /// Calls a view function on finalized state. The answer is not proved; two endpoints agree on it.
    pub async fn query_contract<T: SolCall>(
        &self,
        chain: ChainId,
        contract: Address,
        call: T,
    ) -> Result<T::Return, ClientError> {
        let request = &json!({ "to": contract, "input": Bytes::from(call.abi_encode()) });
        let send_call = |rpc: HttpClient| async move { Ok(rpc.request("eth_call", (request, "latest")).await?) };
        let output: Bytes = self.get_endpoints(chain)?.fetch_agreed_response(send_call).await?;
        let expected = format!("the result of {}", T::SIGNATURE);
        Ok(T::abi_decode_returns(&output).map_err(|_| InvalidResponse::Mismatch {
            field: "output",
            expected,
            actual: output.to_string(),
        })?)
    }

    /// Returns the finalized code at `address`. The answer is not proved; two endpoints agree on it.
    pub async fn fetch_code(&self, chain: ChainId, address: Address) -> Result<Bytes, ClientError> {
        let read_code = |rpc: HttpClient| async move { Ok(rpc.request("eth_getCode", (address, "latest")).await?) };
        self.get_endpoints(chain)?.fetch_agreed_response(read_code).await
    }

    /// Executes `request` exactly once, and returns its finalized receipt.
    ///
    /// `on_signed` gets the transaction before any endpoint does. If it provably loses its nonce to a transaction that
    /// is not a cancellation, the request is signed again and `on_signed` gets the successor. After
    /// [`ClientError::Unresolved`] the request may have executed, or still may; after any other error it never will.
    pub async fn send_transaction(
        &self,
        wallet: &Wallet,
        request: &TransactionRequest,
        route: Route,
        mut on_signed: impl FnMut(&SignedTransaction),
    ) -> Result<TransactionReceipt, ClientError> {
        let record_transaction = |transaction: &SignedTransaction| {
            on_signed(transaction);
            Ok(())
        };
        self.send_recorded_transaction(wallet, request, route, record_transaction).await
    }

    /// Like [`Self::send_transaction`], but no endpoint gets a transaction for which `record_transaction` fails.
    pub async fn send_recorded_transaction(
        &self,
        wallet: &Wallet,
        request: &TransactionRequest,
        route: Route,
        mut record_transaction: impl FnMut(&SignedTransaction) -> Result<(), String>,
    ) -> Result<TransactionReceipt, ClientError> {
        let route = if request.chain == self.network().base.chain_id { Route::Sequencer } else { route };
        let start = Instant::now();
        loop {
            let transaction = self.sign_for_route(wallet, request.clone(), route).await?;
            let fee = match route {
                Route::Sequencer => None,
                Route::Forced => Some(self.sign_forcing_fee(wallet, &transaction).await?),
            };
            if let Err(cause) = record_transaction(&transaction) {
                for unused in fee.iter().chain([&transaction]) {
                    self.nonces.release_nonce((unused.chain, unused.sender), unused.nonce);
                }
                return Err(ClientError::NotRecorded(cause));
            }
            let result = match fee {
                None => self.execute_transaction(&transaction).await,
                Some(fee) => self.execute_forced(wallet, &transaction, Some(fee)).await,
            };
            match result {
                Err(ClientError::NonceTaken { rival: ConflictingTransaction::Independent, .. })
                    if start.elapsed() < self.options.timeout => {}
                Ok(_) | Err(ClientError::NonceTaken { .. }) => return result,
                Err(cause) => {
                    return Err(ClientError::Unresolved { transaction: transaction.into(), cause: cause.into() });
                }
            }
        }
    }

    /// Hands `transaction` to two nodes. It may execute even if this fails. A saturated node may queue it unchecked, and
    /// then lose it, so only [`Self::execute_transaction`] ensures an outcome.
    pub async fn submit_transaction(&self, transaction: &SignedTransaction) -> Result<(), ClientError> {
        let endpoints = self.get_endpoints(transaction.chain)?;
        let replies = endpoints.fetch_responses(2, |rpc| self.submit_and_reserve(rpc, transaction)).await?;
        let admission_count = replies.into_iter().filter(|&reply| reply == Acceptance::Admitted).count();
        self.submissions.lock().record_submission(transaction, admission_count >= 2);
        Ok(())
    }

    /// Submits `transaction` until it has a finalized receipt. This also resumes an unresolved transaction.
    ///
    /// After [`ClientError::NonceTaken`] it can never execute. After [`ClientError::Repriced`] its call has
    /// executed under another hash. After any other error it still may execute.
    pub async fn execute_transaction(
        &self,
        transaction: &SignedTransaction,
    ) -> Result<TransactionReceipt, ClientError> {
        let last_failure = LastFailure::default();
        let execution =
            self.observe_submission(transaction, &last_failure, self.resubmit_transaction(transaction, &last_failure));
        self.limit_finalization_time(transaction.hash, &last_failure, execution).await
    }

    /// Like [`Self::execute_transaction`], but pays on the base ledger to include `transaction` without any sequencer.
    /// Sign it for [`Route::Forced`]: no fee is paid while a lower nonce of its sender is unused.
    pub async fn force_transaction(
        &self,
        payer: &Wallet,
        transaction: &SignedTransaction,
    ) -> Result<TransactionReceipt, ClientError> {
        if transaction.chain == self.network().base.chain_id {
            return self.execute_transaction(transaction).await;
        }
        self.execute_forced(payer, transaction, None).await
    }

    /// Deploys a contract and returns its address once that is finalized.
    pub async fn deploy_contract(
        &self,
        wallet: &Wallet,
        chain: ChainId,
        init_code: Bytes,
    ) -> Result<Address, ClientError> {
        let (request, mut nonce) = (TransactionRequest { chain, to: None, value: 0, input: init_code }, 0);
        let receipt = self.send_transaction(wallet, &request, Route::Sequencer, |signed| nonce = signed.nonce).await?;
        receipt.is_success.then(|| wallet.address().create(nonce)).ok_or(ClientError::TransactionReverted(receipt.hash))
    }

    /// Observes `transaction`, and runs `submission` meanwhile. Both are boxed, to keep callers' futures small.
    pub(crate) async fn observe_submission(
        &self,
        transaction: &SignedTransaction,
        last_failure: &LastFailure,
        submission: impl Future<Output = Result<(), ClientError>>,
    ) -> Result<TransactionReceipt, ClientError> {
        let submit_and_wait = async {
            Box::pin(submission).await.unwrap_or_else(|error| last_failure.record_error(error));
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = submit_and_wait => result,
            result = Box::pin(self.observe_transaction(transaction, last_failure)) => result,
        }
    }

    /// Submits `transaction` to two endpoints, and then to each one in every retry interval. Neither the end of an
    /// interval nor another endpoint's reply cancels such a request, because its round trips can take longer.
    pub(crate) async fn resubmit_transaction(
        &self,
        transaction: &SignedTransaction,
        last_failure: &LastFailure,
    ) -> Result<(), ClientError> {
        let (endpoints, interval) = (self.get_endpoints(transaction.chain)?, self.get_retry_interval());
        let next_attempt = Instant::now() + interval;
        self.submit_transaction(transaction).await.unwrap_or_else(|error| last_failure.record_error(error));
        let resubmission = async {
            sleep_until(next_attempt).await;
            let submit = |rpc| async move { self.submit_and_reserve(rpc, transaction).await.map(|_| None::<()>) };
            endpoints.poll_each(interval, |error| last_failure.record_error(error), submit, |_| false).await;
        };
        let explain_refusals = async {
            loop {
                if last_failure.is_refusal()
                    && let Err(error @ ClientError::InvalidTransaction(_)) = self.check_fee_cap(transaction).await
                {
                    last_failure.record_error(error);
                }
                sleep(interval).await;
            }
        };
        tokio::join!(resubmission, explain_refusals);
        Ok(())
    }

    async fn execute_forced(
        &self,
        payer: &Wallet,
        transaction: &SignedTransaction,
        signed_fee: Option<SignedTransaction>,
    ) -> Result<TransactionReceipt, ClientError> {
        let last_failure = LastFailure::default();
        let submission = async {
            self.pay_forcing_fee(payer, transaction, signed_fee, &last_failure).await?;
            // A rollup skips an underpriced forced transaction without a refusal. This only explains the timeout.
            self.check_fee_cap(transaction).await
        };
        let execution = self.observe_submission(transaction, &last_failure, submission);
        self.limit_finalization_time(transaction.hash, &last_failure, execution).await
    }

    /// Fails if two endpoints, or the only one that answers, report a base fee above the fee cap of `transaction`.
    async fn check_fee_cap(&self, transaction: &SignedTransaction) -> Result<(), ClientError> {
        let max_fee = Transaction::recover(transaction.raw.0.clone(), transaction.chain)?.max_fee_per_gas;
        let fetch_base_fee = |rpc: HttpClient| async move {
            Ok(rpc.request::<U64, _>("eth_baseFee", jsonrpsee::rpc_params![]).await?.to::<u64>())
        };
        let mut base_fees = self.get_endpoints(transaction.chain)?.fetch_votes(|_, _| true, fetch_base_fee).await?;
        base_fees.sort_unstable();
        let base_fee = base_fees[base_fees.len().saturating_sub(2)];
        if max_fee < base_fee.into() { Err(TransactionError::FeeTooLow { max_fee, base_fee }.into()) } else { Ok(()) }
    }

    /// Forces `transaction`, starting with `signed_fee` if there is one. It retries until it can sign a fee.
    pub(crate) async fn pay_forcing_fee(
        &self,
        payer: &Wallet,
        transaction: &SignedTransaction,
        mut signed_fee: Option<SignedTransaction>,
        last_failure: &LastFailure,
    ) -> Result<(), ClientError> {
        let &SignedTransaction { chain, sender, nonce, .. } = transaction;
        let sign_fee = || async {
            match self.fetch_sender_state(chain, sender).await?.account.nonce {
                next_nonce if next_nonce > nonce => Ok(None),
                next_nonce if next_nonce < nonce => Err(ClientError::NonceGap { next_nonce, nonce }),
                _ => self.sign_forcing_fee(payer, transaction).await.map(Some),
            }
        };
        loop {
            let fee = match if signed_fee.is_some() { Ok(signed_fee.take()) } else { sign_fee().await } {
                Ok(Some(fee)) => fee,
                Ok(None) => return Ok(()),
                Err(error) => {
                    last_failure.record_error(error);
                    sleep(self.get_retry_interval()).await;
                    continue;
                }
            };
            match self.execute_transaction(&fee).await {
                Ok(receipt) if receipt.is_success => return Ok(()),
                Ok(receipt) => return Err(ClientError::TransactionReverted(receipt.hash)),
                Err(ClientError::NonceTaken { .. } | ClientError::Repriced { .. }) => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Fails unless `rpc` reports that it serves `chain` of this network.
    pub(crate) async fn check_identity(&self, rpc: &HttpClient, chain: ChainId) -> Result<(), ClientError> {
        let status = rpc.get_node_status().await?;
        check_field("network", self.verifier.network_id(), status.network_id)?;
        Ok(check_field("chain", chain, status.chain_id)?)
    }

    /// Like [`Self::submit_bytes`]. No lookup finds a queued transaction, so its nonce is reserved past the next submission.
    async fn submit_and_reserve(
        &self,
        rpc: HttpClient,
        transaction: &SignedTransaction,
    ) -> Result<Acceptance, ClientError> {
        let acceptance = self.submit_bytes(rpc, transaction).await?;
        if acceptance == Acceptance::Queued {
            let key = ((transaction.chain, transaction.sender), transaction.nonce);
            self.nonces.renew_reservation(key, self.get_retry_interval() * 2);
        }
        Ok(acceptance)
    }

    pub(crate) async fn submit_bytes(
        &self,
        rpc: HttpClient,
        transaction: &SignedTransaction,
    ) -> Result<Acceptance, ClientError> {
        // A signature covers only the chain id, so another network with that id would execute the bytes too.
        self.check_identity(&rpc, transaction.chain).await?;
        self.submissions.lock().record_submission(transaction, false);
        let mut results = rpc.send_raw_transactions(vec![transaction.raw.clone()]).await?;
        check_field("number of results", 1, results.len())?;
        let SendResult::Error(error) = results.remove(0) else { return Ok(Acceptance::Admitted) };
        match ErrorCode::from_code(error.code()) {
            // The node has admitted these bytes a moment ago.
            Some(ErrorCode::TransactionDropped) => Ok(Acceptance::Admitted),
            Some(ErrorCode::TransactionUnconfirmed) if error.data().is_none() => Ok(Acceptance::Queued),
            _ => Err(RpcError::Call(error).into()),
        }
    }
}
