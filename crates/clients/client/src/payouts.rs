//! Pays a list of payouts, each at most once however often it is run (`journal/decisions/payment-references.md`).

use std::collections::{BTreeMap, BTreeSet, HashMap};

use alloy_primitives::{Bytes, U64, U256, keccak256};
use alloy_sol_types::{SolCall, SolEvent};
use futures::{StreamExt, TryStreamExt, stream};
use interlane_execution::Wallet;
use interlane_execution::abi::IGateway::{self, MessageQueued, PaymentSent};
use interlane_execution::gas::MAX_REFERENCE_LIFETIME_MS;
use interlane_primitives::{Address, Amount, ChainId, GATEWAY_ADDRESS, Hash, MessageId, is_reserved_address};
use interlane_rpc_types::InterlaneApiClient;
use jsonrpsee::core::client::ClientT;
use jsonrpsee::http_client::HttpClient;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::client::{LastFailure, get_unix_time};
use crate::{Client, ClientError, InvalidResponse, Outcome, Route, TransactionReceipt, TransactionRequest};

/// The payouts in one transaction, in each attempt. A transaction fails as a whole, so later attempts isolate the cause.
const BATCH_LENGTHS: [usize; 4] = [128, 128, 12, 1];
const MAX_CONCURRENT_REQUESTS: usize = 16;
const REFERENCES_PER_QUERY: usize = 500;
const LATE_ERROR: &str = "it has expired by the local clock, but not by the time of the source's finalized blocks";

/// A plain payment without a deadline. Its destination may be its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Payout {
    pub destination: ChainId,
    pub recipient: Address,
    /// Zero for the native asset.
    pub asset: Address,
    pub amount: Amount,
    /// See [`derive_reference`]. The sender can use it once on the source.
    pub reference: Hash,
    /// Unix time from which it is not paid, at most 30 days ahead. It must be the same in every run.
    pub expiry_ms: u64,
}

/// Returns the reference for `text`, such as an invoice number: its Keccak-256 hash, unless it is a hash with `0x`.
pub fn derive_reference(text: &str) -> Hash {
    text.parse().ok().filter(|_| text.starts_with("0x")).unwrap_or_else(|| keccak256(text))
}

/// What became of a payout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum PayoutStatus {
    /// The recipient has it. This is proved.
    Paid,
    /// The source has sent it, and its outcome was not proved in time.
    Sent,
    /// Its destination has sent it back. The reference stays used.
    Returned,
    /// An earlier run has used its reference, in a block that the nodes have pruned.
    Used,
    /// An earlier payment with another destination, recipient, asset or amount has used its reference.
    Conflict,
    /// It has expired by the time of a finalized block, and no block that the nodes hold has paid it.
    Expired,
    /// The source has not accepted it. A later run may.
    #[default]
    Refused,
}

/// The result of one payout.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct PayoutResult {
    pub status: PayoutStatus,
    /// Whether another run has sent it.
    pub is_earlier: bool,
    pub transaction_hash: Option<Hash>,
    /// Absent within one chain.
    pub message_id: Option<MessageId>,
    /// Why the status is [`PayoutStatus::Refused`] or [`PayoutStatus::Sent`].
    pub error: Option<String>,
}

/// One call of [`Client::send_payouts`].
struct PayoutRun<'a, F> {
    client: &'a Client,
    source: ChainId,
    sender: Address,
    payouts: &'a [Payout],
    results: Vec<PayoutResult>,
    indexes: HashMap<Hash, usize>,
    /// The indexes of the payouts without an outcome, by destination and nonce.
    open_messages: BTreeMap<ChainId, BTreeMap<u64, usize>>,
    on_progress: F,
}

impl Client {
    /// Pays each of `payouts` from `source`, unless `wallet` has used its reference there, and proves the outcomes.
    ///
    /// After an error or a crash, call it again with the same list. `on_progress` gets the results so far.
    pub async fn send_payouts(
        &self,
        wallet: &Wallet,
        source: ChainId,
        payouts: &[Payout],
        on_progress: impl FnMut(&[PayoutResult]),
    ) -> Result<Vec<PayoutResult>, ClientError> {
        let (indexes, results) = (self.index_payouts(payouts)?, vec![PayoutResult::default(); payouts.len()]);
        let (sender, open_messages) = (wallet.address(), BTreeMap::new());
        let mut run = PayoutRun { client: self, source, sender, payouts, results, indexes, open_messages, on_progress };
        for (attempt, batch_length) in BATCH_LENGTHS.into_iter().enumerate() {
            if attempt > 0 && !run.list_unsent().is_empty() {
                // The transactions of an interrupted run may be about to become final.
                tokio::time::sleep(self.get_retry_interval()).await;
            }
            run.find_earlier_payments().await?;
            if attempt == 0 {
                run.check_balances().await?;
            }
            run.send_batches(wallet, batch_length).await?;
        }
        run.prove_outcomes().await?;
        Ok(run.results)
    }

    /// Checks `payouts`, and returns the index of each reference.
    fn index_payouts(&self, payouts: &[Payout]) -> Result<HashMap<Hash, usize>, ClientError> {
        let (mut indexes, maximum_ms) =
            (HashMap::new(), get_unix_time().as_millis() as u64 + MAX_REFERENCE_LIFETIME_MS);
        for (index, payout) in payouts.iter().enumerate() {
            self.get_endpoints(payout.destination)?;
            let cause = match indexes.insert(payout.reference, index) {
                Some(other) => format!("payout {} has the same reference", other + 1),
                None if payout.expiry_ms > maximum_ms => "its expiry is more than 30 days ahead".into(),
                None if is_reserved_address(payout.recipient) => {
                    ClientError::ReservedRecipient(payout.recipient).to_string()
                }
                None => continue,
            };
            return Err(ClientError::InvalidPayout { number: index + 1, cause });
        }
        Ok(indexes)
    }

    /// Returns, for each of `payouts`, whether its reference is used or has expired as of one finalized block.
    async fn fetch_closed_statuses(
        &self,
        chain: ChainId,
        sender: Address,
        payouts: &[Payout],
    ) -> Result<Vec<Option<PayoutStatus>>, ClientError> {
        #[derive(Deserialize)]
        struct Header {
            number: U64,
            timestamp: U64,
        }
        type Query = IGateway::getReferenceExpiriesCall;
        let query = Query { sender, referenceIds: payouts.iter().map(|payout| payout.reference).collect() };
        let request = &json!({ "to": GATEWAY_ADDRESS, "input": Bytes::from(query.abi_encode()) });
        let fetch_statuses = |rpc: HttpClient| async move {
            let Header { number, timestamp } = rpc.request("eth_getHeaderByNumber", ["latest"]).await?;
            let output: Bytes = rpc.request("eth_call", (request, number)).await?;
            let expiries_ms = Query::abi_decode_returns(&output).ok().filter(|list| list.len() == payouts.len());
            let expected = format!("{} expiries", payouts.len());
            let expiries_ms = expiries_ms.ok_or_else(|| InvalidResponse::Mismatch {
                field: "output",
                expected,
                actual: output.to_string(),
            })?;
            let find_status = |(payout, stored_ms): (&Payout, u64)| match stored_ms {
                0 => (payout.expiry_ms.div_ceil(1000) <= timestamp.to()).then_some(PayoutStatus::Expired),
                _ => Some(PayoutStatus::Used),
            };
            Ok(payouts.iter().zip(expiries_ms).map(find_status).collect())
        };
        self.get_endpoints(chain)?.fetch_agreed_response(fetch_statuses).await
    }

    /// Returns the hashes of the transactions in which any endpoint says that `sender` has used one of `references`.
    async fn search_references(
        &self,
        chain: ChainId,
        sender: Address,
        references: &[Hash],
    ) -> Result<Vec<Hash>, ClientError> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Log {
            transaction_hash: Hash,
        }
        let topics = &json!([PaymentSent::SIGNATURE_HASH, null, sender.into_word(), references]);
        let fetch_logs = |rpc: HttpClient| async move {
            // A chain without transactions has no block 1.
            let first_block =
                U64::from(Some(rpc.get_node_status().await?.earliest_block).filter(|&number| number > 1).unwrap_or(0));
            let filter = json!({ "address": GATEWAY_ADDRESS, "fromBlock": first_block, "topics": topics });
            Ok(rpc.request::<Vec<Log>, _>("eth_getLogs", [filter]).await?)
        };
        let replies = self.get_endpoints(chain)?.broadcast_request(fetch_logs).await;
        let (responses, mut failures): (Vec<_>, Vec<_>) = replies.into_iter().partition(Result::is_ok);
        if let Some(Err(error)) = failures.pop().filter(|_| responses.is_empty()) {
            return Err(error);
        }
        let logs = responses.into_iter().flatten().flat_map(|logs| logs.into_iter().take(references.len()));
        Ok(logs.map(|log| log.transaction_hash).collect())
    }
}

impl<F: FnMut(&[PayoutResult])> PayoutRun<'_, F> {
    fn list_unsent(&self) -> Vec<usize> {
        (0..self.results.len()).filter(|&index| self.results[index].status == PayoutStatus::Refused).collect()
    }

    /// Returns the unsent payouts that have not expired by the local clock, and the others.
    fn split_unsent(&self) -> (Vec<usize>, Vec<usize>) {
        let now_ms = get_unix_time().as_millis() as u64;
        self.list_unsent().into_iter().partition(|&index| self.payouts[index].expiry_ms > now_ms)
    }

    /// Gives a result to each unsent payout whose reference is used or has expired.
    async fn find_earlier_payments(&mut self) -> Result<(), ClientError> {
        let (client, source, sender) = (self.client, self.source, self.sender);
        let mut hashes = BTreeSet::new();
        for indexes in self.list_unsent().chunks(REFERENCES_PER_QUERY) {
            let payouts = Vec::from_iter(indexes.iter().map(|&index| self.payouts[index]));
            let mut closed_references = Vec::new();
            for (&index, status) in indexes.iter().zip(client.fetch_closed_statuses(source, sender, &payouts).await?) {
                if let Some(status) = status {
                    let is_earlier = status == PayoutStatus::Used;
                    self.results[index] = PayoutResult { status, is_earlier, ..PayoutResult::default() };
                    closed_references.push(self.payouts[index].reference);
                }
            }
            if !closed_references.is_empty() {
                hashes.extend(client.search_references(source, sender, &closed_references).await?);
            }
        }
        let receipts = stream::iter(hashes).map(|hash| client.get_receipt(source, hash));
        let mut receipts = receipts.buffer_unordered(MAX_CONCURRENT_REQUESTS);
        while let Some(receipt) = receipts.try_next().await? {
            receipt.inspect(|receipt| self.apply_receipt(receipt, true));
        }
        Ok(())
    }

    /// Fails unless the sender can afford the amounts of all unsent payouts.
    async fn check_balances(&self) -> Result<(), ClientError> {
        let mut totals = BTreeMap::<Address, Amount>::new();
        for &Payout { asset, amount, .. } in self.split_unsent().0.into_iter().map(|index| &self.payouts[index]) {
            let total = totals.entry(asset).or_default();
            *total = total.saturating_add(amount);
        }
        for (asset, total) in totals {
            let balance = self.client.get_balance(self.source, asset, self.sender).await?;
            if balance < total {
                return Err(ClientError::UnaffordablePayouts { asset, total, balance });
            }
        }
        Ok(())
    }

    /// Sends the unsent payouts. A batch has one destination, so that a frozen or costly one affects no other.
    async fn send_batches(&mut self, wallet: &Wallet, batch_length: usize) -> Result<(), ClientError> {
        let (client, source, payouts) = (self.client, self.source, self.payouts);
        let (mut indexes, late_indexes) = self.split_unsent();
        late_indexes.iter().for_each(|&index| self.results[index].error = Some(LATE_ERROR.into()));
        indexes.sort_by_key(|&index| payouts[index].destination);
        let groups = indexes.chunk_by(|&left, &right| payouts[left].destination == payouts[right].destination);
        let send_batch = async |indexes: Vec<usize>| {
            let request = build_request(source, indexes.iter().map(|&index| &payouts[index]));
            (indexes, client.send_transaction(wallet, &request, Route::Sequencer, |_| {}).await)
        };
        let mut batches = Vec::from_iter(groups.flat_map(|group| group.chunks(batch_length)).map(<[usize]>::to_vec));
        // A block that is not final may have paid a late payout. An empty batch makes the source finalize a later one.
        batches.extend((!late_indexes.is_empty()).then(Vec::new));
        let mut results = stream::iter(batches).map(send_batch).buffer_unordered(MAX_CONCURRENT_REQUESTS);
        while let Some((indexes, result)) = results.next().await {
            let error = match result {
                Ok(receipt) if receipt.is_success => {
                    self.apply_receipt(&receipt, false);
                    continue;
                }
                Ok(receipt) => ClientError::TransactionReverted(receipt.hash),
                Err(error @ (ClientError::Refused { .. } | ClientError::NonceTaken { .. })) => error,
                Err(error) => return Err(error),
            };
            indexes.into_iter().for_each(|index| self.results[index].error = Some(error.to_string()));
        }
        Ok(())
    }

    /// Records the payments in `receipt` that have the reference of a payout without a transaction.
    fn apply_receipt(&mut self, receipt: &TransactionReceipt, is_earlier: bool) {
        let logs = || receipt.logs.iter().filter(|log| log.address == GATEWAY_ADDRESS);
        let queued = logs().filter_map(|log| MessageQueued::decode_log_data(log).ok());
        let nonces: HashMap<_, _> = queued.map(|event| (event.messageId, event.nonce)).collect();
        for event in logs().filter_map(|log| PaymentSent::decode_log_data(log).ok()) {
            let index = self.indexes.get(&event.referenceId).filter(|_| event.sender == self.sender);
            let Some(&index) = index.filter(|&&index| self.results[index].transaction_hash.is_none()) else { continue };
            let Payout { destination, recipient, asset, amount, .. } = self.payouts[index];
            let is_equal = (event.destination, event.recipient, event.asset, event.amount)
                == (destination.0, recipient, asset, U256::from(amount));
            let nonce = nonces.get(&event.messageId);
            let status = match nonce {
                _ if !is_equal => PayoutStatus::Conflict,
                None => PayoutStatus::Paid,
                Some(&nonce) => {
                    self.open_messages.entry(destination).or_default().insert(nonce, index);
                    PayoutStatus::Sent
                }
            };
            let (transaction_hash, message_id) = (Some(receipt.hash), nonce.map(|_| event.messageId));
            self.results[index] = PayoutResult { status, is_earlier, transaction_hash, message_id, error: None };
        }
        (self.on_progress)(&self.results);
    }

    /// Proves the outcome of each channel's last open message. That proof usually decides all the others too.
    async fn prove_outcomes(&mut self) -> Result<(), ClientError> {
        let (client, source) = (self.client, self.source);
        for (destination, mut messages) in std::mem::take(&mut self.open_messages) {
            let endpoints = client.get_endpoints(destination)?;
            while let Some((&last_nonce, _)) = messages.last_key_value() {
                let (nonces, last_failure) = (&Vec::from_iter(messages.keys().copied()), LastFailure::default());
                let fetch_outcomes = |rpc: HttpClient| async move {
                    let Some(proof) = rpc.get_outcome_proof(source, last_nonce).await? else { return Ok(None) };
                    let outcomes = client.verifier.verify_outcomes(source, destination, nonces, proof.0)?;
                    Ok(outcomes[nonces.len() - 1].map(|_| outcomes))
                };
                let (interval, record_error) =
                    (client.get_retry_interval() / 20, |error| last_failure.record_error(error));
                let polling = async { Ok(endpoints.poll_each(interval, record_error, fetch_outcomes, |_| true).await) };
                let operation = format!("the outcome of message {last_nonce} on chain {destination}");
                let outcomes = match client.limit_time(operation, &last_failure, polling).await {
                    Ok(mut responses) => responses.swap_remove(0),
                    Err(error) => {
                        messages.values().for_each(|&index| self.results[index].error = Some(error.to_string()));
                        break;
                    }
                };
                for (nonce, outcome) in nonces.iter().zip(outcomes) {
                    if let Some(index) = outcome.and_then(|_| messages.remove(nonce)) {
                        let is_paid = outcome == Some(Outcome::Executed);
                        self.results[index].status = if is_paid { PayoutStatus::Paid } else { PayoutStatus::Returned };
                    }
                }
                (self.on_progress)(&self.results);
            }
        }
        Ok(())
    }
}

fn build_request<'a>(chain: ChainId, payouts: impl Iterator<Item = &'a Payout> + Clone) -> TransactionRequest {
    let value = payouts.clone().filter(|payout| payout.asset.is_zero()).map(|payout| payout.amount).sum();
    let convert_payout = |&Payout { destination, recipient, asset, amount, reference, expiry_ms }: &Payout| {
        (destination.0, recipient, asset, U256::from(amount), reference, expiry_ms).into()
    };
    let input = IGateway::sendPayoutsCall { payouts: payouts.map(convert_payout).collect() }.abi_encode().into();
    TransactionRequest { chain, to: Some(GATEWAY_ADDRESS), value, input }
}
