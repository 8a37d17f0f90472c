//! Chooses the nonce, the gas limit and the fee cap of a transaction, and signs it. No endpoint sees the signed bytes here.

use std::ops::Range;

use alloy_primitives::{Bytes, U64, U256, keccak256};
use alloy_sol_types::SolCall;
use interlane_execution::abi::IGateway;
use interlane_execution::gas::{MAX_TRANSACTION_GAS, compute_forced_inclusion_gas, compute_precompile_gas_limit};
use interlane_execution::{Account, Transaction, TransactionError, UnsignedTransaction, Wallet};
use interlane_primitives::{Address, Amount, ChainId, GATEWAY_ADDRESS, Hash};
use interlane_rpc_types::InterlaneApiClient;
use jsonrpsee::core::client::ClientT;
use jsonrpsee::http_client::HttpClient;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{Client, ClientError, Route};

/// A transaction without its nonce and gas limit.
#[derive(Clone, Debug, Default)]
pub struct TransactionRequest {
    pub chain: ChainId,
    /// Absent for a contract creation.
    pub to: Option<Address>,
    pub value: Amount,
    pub input: Bytes,
}

/// A signed transaction, which is the identity of a payment. Submitting it any number of times executes it at most
/// once. Store it to resume or cancel the payment later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct SignedTransaction {
    pub chain: ChainId,
    pub sender: Address,
    pub nonce: u64,
    pub hash: Hash,
    pub raw: Bytes,
    /// No earlier block can hold the transaction, so a node may have pruned those. 0 if unknown.
    pub first_block: u64,
}

impl SignedTransaction {
    /// Decodes and checks the bytes of a transaction of `chain`.
    pub fn decode(chain: ChainId, raw: Bytes) -> Result<Self, TransactionError> {
        let Transaction { sender, nonce, hash, .. } = Transaction::recover(raw.0.clone(), chain)?;
        Ok(Self { chain, sender, nonce, hash, raw, first_block: 0 })
    }

    /// Returns whether this is an empty transfer to its sender, which is how clients and wallets cancel a nonce.
    pub(crate) fn is_cancellation(&self) -> bool {
        Transaction::recover(self.raw.0.clone(), self.chain)
            .is_ok_and(|fields| fields.to == Some(self.sender) && fields.value.is_zero() && fields.input.is_empty())
    }

    /// Returns whether this makes the call of `original` at a higher fee, which is how wallets speed up a transaction.
    pub(crate) fn is_repricing_of(&self, original: &Self) -> bool {
        let [Ok(new), Ok(old)] =
            [self, original].map(|signed| Transaction::recover(signed.raw.0.clone(), signed.chain))
        else {
            return false;
        };
        let has_higher_fee =
            new.max_fee_per_gas > old.max_fee_per_gas || new.max_priority_fee_per_gas > old.max_priority_fee_per_gas;
        has_higher_fee && (new.to, new.value, new.input) == (old.to, old.value, old.input)
    }

    /// Returns the rollup and the hash of the transaction that this ledger transaction asks the gateway to force.
    pub fn find_forced_transaction(&self) -> Option<(ChainId, Hash)> {
        let fields = Transaction::recover(self.raw.0.clone(), self.chain).ok()?;
        let call = IGateway::forceTransactionCall::abi_decode(&fields.input).ok()?;
        (fields.to == Some(GATEWAY_ADDRESS)).then(|| (ChainId(call.chainId), keccak256(call.transaction)))
    }
}

/// What the endpoints establish about a sender.
pub(crate) struct SenderState {
    /// Proved, at `block_number`.
    pub account: Account,
    pub block_number: u64,
    /// The nonce after the unfinalized transactions that two endpoints know of.
    pending_nonce: u64,
}

fn select_median<T: Copy + Ord>(mut values: Vec<T>) -> T {
    values.sort_unstable();
    values[values.len() / 2]
}

/// Returns whether `estimate` exceeds `limit` by at most 1/16. A gas limit or fee cap is only a maximum, so that is harmless.
fn is_within_tolerance<T: Copy + Into<Amount>>(estimate: &T, limit: &T) -> bool {
    let (estimate, limit): (Amount, Amount) = ((*estimate).into(), (*limit).into());
    estimate <= limit + limit / 16
}

impl Client {
    /// Returns a sufficient gas limit for `request`, or the reason why it would revert.
    pub async fn estimate_gas(&self, sender: Address, request: &TransactionRequest) -> Result<u64, ClientError> {
        let mut call =
            json!({ "from": sender, "to": request.to, "value": U256::from(request.value), "input": request.input });
        // The gas of a message's fee depends on the gas price. Without these fields, a node assumes the base fee.
        if self.options.priority_fee > 0 {
            call["maxFeePerGas"] = json!(U256::from(self.fetch_fee_cap(request.chain).await?));
            call["maxPriorityFeePerGas"] = json!(U256::from(self.options.priority_fee));
        }
        let call = &call;
        let estimates = self.get_endpoints(request.chain)?.fetch_votes(is_within_tolerance, |rpc| async move {
            Ok(rpc.request::<U64, _>("eth_estimateGas", (call, "pending")).await?.to::<u64>())
        });
        Ok(select_median(estimates.await?).min(MAX_TRANSACTION_GAS))
    }

    /// Returns a fee cap for `chain` that outlasts half a minute of a flood. A transaction pays only its block's base fee
    /// and [`crate::ClientOptions::priority_fee`].
    pub async fn fetch_fee_cap(&self, chain: ChainId) -> Result<Amount, ClientError> {
        let prices = self.get_endpoints(chain)?.fetch_votes(is_within_tolerance, |rpc| async move {
            Ok(rpc.request::<U64, _>("eth_gasPrice", jsonrpsee::rpc_params![]).await?.to::<Amount>())
        });
        let price = select_median(prices.await?);
        Ok(price + price / 2 + Amount::from(self.options.priority_fee))
    }

    /// Signs `request` with the wallet's next nonce and an estimated gas limit. No two calls return the same bytes.
    /// The result must be submitted, because the wallet's next transaction may take the nonce after it.
    pub async fn sign_transaction(
        &self,
        wallet: &Wallet,
        request: TransactionRequest,
    ) -> Result<SignedTransaction, ClientError> {
        self.sign_for_route(wallet, request, Route::Sequencer).await
    }

    /// Like [`Self::sign_transaction`]. A forced transaction takes the first nonce that is not finalized, because it
    /// cannot wait for transactions that the sequencers have not ordered.
    pub async fn sign_for_route(
        &self,
        wallet: &Wallet,
        request: TransactionRequest,
        route: Route,
    ) -> Result<SignedTransaction, ClientError> {
        let (state, fee_cap, gas_limit) = tokio::try_join!(
            self.fetch_sender_state(request.chain, wallet.address()),
            self.fetch_fee_cap(request.chain),
            self.estimate_gas(wallet.address(), &request)
        )?;
        self.sign_with_state(wallet, request, gas_limit, fee_cap, &state, route).await
    }

    /// Signs the ledger transaction that pays to force `transaction` into its rollup.
    pub(crate) async fn sign_forcing_fee(
        &self,
        payer: &Wallet,
        transaction: &SignedTransaction,
    ) -> Result<SignedTransaction, ClientError> {
        // An estimate by a node would disclose `transaction`, which could then execute although this call fails.
        let declared_gas = Transaction::recover(transaction.raw.0.clone(), transaction.chain)?.gas_limit;
        let call =
            IGateway::forceTransactionCall { chainId: transaction.chain.0, transaction: transaction.raw.clone() };
        let (chain, input) = (self.network().base.chain_id, Bytes::from(call.abi_encode()));
        let gas_limit = compute_precompile_gas_limit(input.len(), compute_forced_inclusion_gas(declared_gas));
        let request = TransactionRequest { chain, to: Some(GATEWAY_ADDRESS), value: 0, input };
        let (state, fee_cap) =
            tokio::try_join!(self.fetch_sender_state(chain, payer.address()), self.fetch_fee_cap(chain))?;
        self.sign_with_state(payer, request, gas_limit, fee_cap, &state, Route::Sequencer).await
    }

    async fn sign_with_state(
        &self,
        wallet: &Wallet,
        request: TransactionRequest,
        gas_limit: u64,
        fee_cap: Amount,
        state: &SenderState,
        route: Route,
    ) -> Result<SignedTransaction, ClientError> {
        // A node's refusal would come too late: it has the bytes by then, and can submit them once there are funds.
        let TransactionRequest { chain, to, value, input } = request;
        let (sender, balance) = (wallet.address(), state.account.balance);
        let cost = value.saturating_add(Amount::from(gas_limit) * fee_cap);
        if cost > balance {
            return Err(ClientError::InsufficientFunds { chain, balance, cost });
        }
        let mut entropy = [0; 32];
        getrandom::fill(&mut entropy).map_err(ClientError::Entropy)?;
        let nonce = match route {
            Route::Sequencer => self.reserve_unused_nonce((chain, sender), state.pending_nonce).await,
            Route::Forced => state.account.nonce,
        };
        let unsigned = UnsignedTransaction {
            chain,
            nonce,
            gas_limit,
            fee_cap,
            priority_fee: self.options.priority_fee.into(),
            to,
            value: U256::from(value),
            input,
        };
        let raw = wallet.sign_transaction_with_entropy(unsigned, &entropy);
        let validation = Transaction::recover(raw.clone(), chain).and_then(|transaction| {
            if chain == self.network().base.chain_id { transaction.validate_for_ledger().map(drop) } else { Ok(()) }
        });
        validation.inspect_err(|_| self.nonces.release_nonce((chain, sender), nonce))?;
        let (hash, first_block) = (keccak256(&raw), state.block_number + 1);
        Ok(SignedTransaction { chain, sender, nonce, hash, raw: raw.into(), first_block })
    }

    /// Returns the nonces of `sender` that are in the pools and not finalized. A forced transaction takes the first.
    pub async fn fetch_pending_nonces(&self, chain: ChainId, sender: Address) -> Result<Range<u64>, ClientError> {
        let state = self.fetch_sender_state(chain, sender).await?;
        Ok(state.account.nonce..state.pending_nonce)
    }

    /// A nonce that is too high leaves a transaction that executes at an unknown time, and one that is too low only
    /// loses a race. So this takes the lower of two reports, from endpoints that prove that they serve `chain`.
    pub(crate) async fn fetch_sender_state(&self, chain: ChainId, sender: Address) -> Result<SenderState, ClientError> {
        let states = self.get_endpoints(chain)?.fetch_responses(2, |rpc| async move {
            let fetch_pending_nonce =
                async { Ok(rpc.request::<U64, _>("eth_getTransactionCount", (sender, "pending")).await?.to()) };
            let ((account, block_number), pending_nonce) =
                tokio::try_join!(self.fetch_account(&rpc, chain, sender), fetch_pending_nonce)?;
            Ok(SenderState { account, block_number, pending_nonce })
        });
        let states = states.await?;
        let agreed_nonce = states.iter().map(|state| state.pending_nonce).min().filter(|_| states.len() >= 2);
        let newest = states.into_iter().max_by_key(|state| state.block_number).expect("there is an answer");
        Ok(SenderState { pending_nonce: newest.account.nonce.max(agreed_nonce.unwrap_or(0)), ..newest })
    }

    /// Returns a proved account of any age, and the number of its block.
    pub(crate) async fn fetch_account(
        &self,
        rpc: &HttpClient,
        chain: ChainId,
        address: Address,
    ) -> Result<(Account, u64), ClientError> {
        let proof = rpc.get_balance_proof(address, Address::ZERO).await?.0;
        let account = self.verifier.verify_account(chain, address, &proof)?;
        Ok((account, proof.chain.chain.record.commitment.block_number))
    }
}
