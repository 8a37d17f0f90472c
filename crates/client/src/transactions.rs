//! Signs and submits transactions, and waits for their proved receipts.

use std::time::Duration;

use alloy_primitives::{Bytes, Log, U64, U256, keccak256};
use alloy_sol_types::{SolCall, SolEvent};
use interlane_api::{ErrorCode, InterlaneApiClient};
use interlane_execution::abi::IGateway;
use interlane_execution::{UnsignedTransaction, Wallet};
use interlane_primitives::{Address, Amount, ChainId, GATEWAY_ADDRESS, Hash, MessageId};
use jsonrpsee::core::client::ClientT;
use jsonrpsee::http_client::HttpClient;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::client::LastFailure;
use crate::{Client, ClientError, InvalidAnswer};

const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// A transaction without its nonce and gas limit.
#[derive(Clone, Debug, Default)]
pub struct TransactionRequest {
    pub chain: ChainId,
    /// Absent for a contract creation.
    pub to: Option<Address>,
    pub value: Amount,
    pub input: Bytes,
}

/// A signed transaction. Submitting it any number of times executes it at most once.
#[derive(Clone, Debug)]
pub struct SignedTransaction {
    pub chain: ChainId,
    pub sender: Address,
    pub nonce: u64,
    pub hash: Hash,
    pub raw: Bytes,
}

/// The finalized result of a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionReceipt {
    pub hash: Hash,
    pub block_number: u64,
    pub is_success: bool,
    pub gas_used: u64,
    pub logs: Vec<Log>,
}

impl TransactionReceipt {
    /// Returns the ids of the messages that the transaction sent.
    pub fn list_message_ids(&self) -> Vec<MessageId> {
        let logs = self.logs.iter().filter(|log| log.address == GATEWAY_ADDRESS);
        logs.filter_map(|log| Some(IGateway::MessageQueued::decode_log_data(log).ok()?.messageId)).collect()
    }
}

impl Client {
    /// Calls a view function on finalized state. The answer is not proved.
    pub async fn query_contract<T: SolCall>(
        &self,
        chain: ChainId,
        contract: Address,
        call: T,
    ) -> Result<T::Return, ClientError> {
        let request = json!({ "to": contract, "input": Bytes::from(call.abi_encode()) });
        let output: Bytes = self.call_method(chain, "eth_call", &[request, json!("latest")]).await?;
        let expected = format!("the result of {}", T::SIGNATURE);
        Ok(T::abi_decode_returns(&output).map_err(|_| InvalidAnswer::Mismatch {
            field: "output",
            expected,
            actual: output.to_string(),
        })?)
    }

    /// Returns a sufficient gas limit for `request`, or the reason why it would revert.
    pub async fn estimate_gas(&self, sender: Address, request: &TransactionRequest) -> Result<u64, ClientError> {
        let call =
            json!({ "from": sender, "to": request.to, "value": U256::from(request.value), "input": request.input });
        Ok(self.call_method::<U64>(request.chain, "eth_estimateGas", &[call, json!("pending")]).await?.to())
    }

    /// Signs `request` with the wallet's next nonce and an estimated gas limit. The result must be submitted, because
    /// the wallet's next transaction may take the nonce after it.
    pub async fn sign_transaction(
        &self,
        wallet: &Wallet,
        request: TransactionRequest,
    ) -> Result<SignedTransaction, ClientError> {
        let (chain, arguments) = (request.chain, [json!(wallet.address()), json!("pending")]);
        let (nonce, gas_limit) = tokio::try_join!(
            self.call_method::<U64>(chain, "eth_getTransactionCount", &arguments),
            self.estimate_gas(wallet.address(), &request)
        )?;
        let nonce = self.nonces.reserve_nonce((chain, wallet.address()), nonce.to(), self.get_retry_interval());
        let (to, value, input) = (request.to, U256::from(request.value), request.input);
        let raw = wallet.sign_transaction(UnsignedTransaction { chain, nonce, gas_limit, to, value, input });
        Ok(SignedTransaction { chain, sender: wallet.address(), nonce, hash: keccak256(&raw), raw: raw.into() })
    }

    /// Hands `transaction` to one node.
    pub async fn submit_transaction(&self, transaction: &SignedTransaction) -> Result<(), ClientError> {
        let submit =
            async |rpc: HttpClient| Ok(rpc.request::<Hash, _>("eth_sendRawTransaction", [&transaction.raw]).await?);
        self.get_endpoints(transaction.chain)?.fetch_answer(submit).await.map(drop)
    }

    /// Submits `transaction`, again through each other endpoint if need be, and waits for its finalized receipt.
    pub async fn execute_transaction(
        &self,
        transaction: &SignedTransaction,
    ) -> Result<TransactionReceipt, ClientError> {
        let &SignedTransaction { chain, hash, .. } = transaction;
        match self.submit_transaction(transaction).await {
            // A node that did not answer may have accepted it, and the used nonce may be this transaction's own.
            Err(error) if !matches!(error, ClientError::Unavailable(_)) && !error.has_code(ErrorCode::NonceTooLow) => {
                self.nonces.release_nonce((chain, transaction.sender), transaction.nonce);
                return Err(error);
            }
            _ => {}
        }
        tokio::select! {
            receipt = self.wait_for_receipt(chain, hash) => receipt,
            Err(error) = self.resubmit_transaction(transaction) => Err(error),
        }
    }

    /// Pays on the base ledger to include `transaction` on its rollup without any sequencer, and waits for its receipt.
    pub async fn force_transaction(
        &self,
        payer: &Wallet,
        transaction: &SignedTransaction,
    ) -> Result<TransactionReceipt, ClientError> {
        let input =
            IGateway::forceTransactionCall { chainId: transaction.chain.0, transaction: transaction.raw.clone() };
        let (chain, input) = (self.network().base.chain_id, input.abi_encode().into());
        let payment = self
            .sign_transaction(payer, TransactionRequest { chain, to: Some(GATEWAY_ADDRESS), value: 0, input })
            .await?;
        if !self.execute_transaction(&payment).await?.is_success {
            return Err(ClientError::TransactionReverted(payment.hash));
        }
        self.wait_for_receipt(transaction.chain, transaction.hash).await
    }

    /// Deploys a contract and returns its address once that is finalized.
    pub async fn deploy_contract(
        &self,
        wallet: &Wallet,
        chain: ChainId,
        init_code: Bytes,
    ) -> Result<Address, ClientError> {
        let transaction =
            self.sign_transaction(wallet, TransactionRequest { chain, to: None, value: 0, input: init_code }).await?;
        let receipt = self.execute_transaction(&transaction).await?;
        receipt
            .is_success
            .then(|| wallet.address().create(transaction.nonce))
            .ok_or(ClientError::TransactionReverted(receipt.hash))
    }

    /// Returns the receipt of the transaction with `hash`, if it is finalized.
    pub async fn get_receipt(&self, chain: ChainId, hash: Hash) -> Result<Option<TransactionReceipt>, ClientError> {
        self.get_endpoints(chain)?.find_answer(|rpc| self.fetch_receipt(rpc, chain, hash)).await
    }

    async fn fetch_receipt(
        &self,
        rpc: HttpClient,
        chain: ChainId,
        hash: Hash,
    ) -> Result<Option<TransactionReceipt>, ClientError> {
        if !self.options.trusts_nodes {
            let proof = rpc.get_transaction_proof(hash).await?;
            return Ok(proof.map(|proof| self.verifier.verify_receipt(chain, hash, &proof.0)).transpose()?);
        }
        let receipt: Option<alloy_rpc_types_eth::TransactionReceipt> =
            rpc.request("eth_getTransactionReceipt", [hash]).await?;
        Ok(receipt.map(|receipt| TransactionReceipt {
            hash,
            block_number: receipt.block_number.unwrap_or_default(),
            is_success: receipt.status(),
            gas_used: receipt.gas_used,
            logs: receipt.logs().iter().map(|log| log.inner.clone()).collect(),
        }))
    }

    /// Waits until the transaction with `hash` is finalized.
    pub async fn wait_for_receipt(&self, chain: ChainId, hash: Hash) -> Result<TransactionReceipt, ClientError> {
        let last_failure = LastFailure::default();
        self.limit_time(format!("the finalization of transaction {hash}"), &last_failure, async {
            loop {
                let next_poll = Instant::now() + (self.parameters().block_time() / 2).min(MAX_POLL_INTERVAL);
                match last_failure.record_attempt(self.get_receipt(chain, hash).await)? {
                    Some(receipt) => return Ok(receipt),
                    None => tokio::time::sleep_until(next_poll).await,
                }
            }
        })
        .await
    }

    /// Resubmits `transaction` until its nonce is provably used, and fails if no receipt follows.
    async fn resubmit_transaction(&self, transaction: &SignedTransaction) -> Result<(), ClientError> {
        let &SignedTransaction { chain, sender, nonce, hash, .. } = transaction;
        let endpoints = self.get_endpoints(chain)?;
        let fetch_nonce = async |rpc: HttpClient| {
            Ok(self.verifier.verify_nonce(chain, sender, &rpc.get_balance_proof(sender, Address::ZERO).await?.0)?)
        };
        let mut was_nonce_used = false;
        for attempt in 1.. {
            sleep(self.get_retry_interval()).await;
            // The interval since the nonce was proved lets an honest node catch up with a node that hides the receipt.
            if was_nonce_used && endpoints.is_absent_everywhere(|rpc| self.fetch_receipt(rpc, chain, hash)).await {
                break;
            }
            endpoints.prefer_endpoint(attempt);
            // Only the receipt decides.
            let _ = self.submit_transaction(transaction).await;
            was_nonce_used |= endpoints.fetch_answer(fetch_nonce).await.is_ok_and(|next_nonce| next_nonce > nonce);
        }
        Err(ClientError::NonceTaken { nonce, hash })
    }

    async fn call_method<T: DeserializeOwned>(
        &self,
        chain: ChainId,
        method: &str,
        arguments: &[Value],
    ) -> Result<T, ClientError> {
        self.get_endpoints(chain)?.fetch_answer(|rpc| async move { Ok(rpc.request(method, arguments).await?) }).await
    }
}
