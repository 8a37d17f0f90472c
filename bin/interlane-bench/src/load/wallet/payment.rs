//! The calls of viem's `sendTransaction` and `waitForTransactionReceipt`. `viem-recording.json` has the originals.

use std::time::Duration;

use alloy_consensus::Transaction as _;
use alloy_primitives::{Bytes, U64, hex, keccak256};
use alloy_sol_types::SolEvent;
use interlane_execution::UnrecoveredTransaction;
use interlane_execution::abi::IGateway::{MessageExecuted, MessageExpired, MessageQueued};
use interlane_primitives::{Address, GATEWAY_ADDRESS, Hash};
use interlane_rpc_types::ErrorCode;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::time::{Instant, sleep, sleep_until};

use super::nonce_manager::NonceRequest;
use super::protocol::Payment;
use super::session::{CallError, JsonRpcError, Session};
use crate::load::polling::{Poll, PollResponse, PolledStatus, PolledStep};
use crate::load::submitter::Request;
use crate::record::UNANSWERED_COUNTER;

/// viem's interval for a chain whose blocks take at most a second.
const POLLING_INTERVAL: Duration = Duration::from_millis(500);
const LOOKUP_RETRY_COUNT: u32 = 6;
const FIRST_LOOKUP_DELAY: Duration = Duration::from_millis(200);

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Receipt {
    transaction_hash: Hash,
    block_number: U64,
    status: U64,
    logs: Vec<Log>,
}

#[derive(Deserialize)]
struct Log {
    address: Address,
    topics: Vec<Hash>,
    data: Bytes,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct KnownTransaction {
    block_number: Option<U64>,
}

impl Receipt {
    fn find_event<T: SolEvent>(&self) -> Option<T> {
        let mut logs = self.logs.iter().filter(|log| log.address == GATEWAY_ADDRESS);
        let log = logs.find(|log| log.topics.first() == Some(&T::SIGNATURE_HASH))?;
        T::decode_raw_log(&log.topics, &log.data).ok()
    }

    /// Returns the outcome of the transaction, or of the delivery if `is_delivery`.
    fn get_status(&self, is_delivery: bool) -> PolledStatus {
        if is_delivery && self.find_event::<MessageExpired>().is_some() {
            return PolledStatus::Expired;
        }
        let execution = self.find_event::<MessageExecuted>().filter(|_| is_delivery);
        let is_success = execution.map_or(!self.status.is_zero(), |event| event.success);
        if is_success { PolledStatus::Executed } else { PolledStatus::Reverted }
    }
}

impl Session<'_> {
    /// Makes the calls that precede the signature of `payment`, and returns whether they have succeeded.
    /// A revert after the deadline is permanent, so it is reported as a refusal, which frees the payment's nonce.
    pub async fn prepare_payment(self, payment: &Payment, nonce_request: Option<NonceRequest>) -> bool {
        let Err(error) = self.prepare_transaction(payment, nonce_request).await else { return true };
        self.environment.count_event("wallet_preparations_failed");
        if let CallError::Refused(JsonRpcError { code, message }) = error
            && code == ErrorCode::ExecutionReverted as i32
            && payment.deadline_us.is_some_and(|deadline_us| deadline_us <= self.environment.clock.read_time_us())
        {
            let Payment { operation_index, ref transaction, .. } = *payment;
            let request = Request::Operation { operation_index, transaction: transaction.clone() };
            self.environment.report.borrow_mut().refusals.push((request, code, message));
        }
        false
    }

    /// Submits the prepared `payment`, and returns whether a node may have it.
    pub async fn send_payment(self, payment: &Payment) -> bool {
        let Payment { operation_index, ref transaction, .. } = *payment;
        self.send_request(Request::Operation { operation_index, transaction: transaction.clone() }).await
    }

    /// Makes one call and reports its answer. Returns whether the node may have acted on it.
    pub async fn send_request(self, request: Request) -> bool {
        let (method, parameter) = request.get_call();
        let (parameters, report) = (format!("\"0x{}\"", hex::encode(parameter)), &self.environment.report);
        let result = match request {
            Request::Query(_, poll) => self.call(method, &parameters).await.map(|response| {
                response.into_iter().for_each(|response| self.report_response(poll, response));
            }),
            Request::Operation { operation_index, .. } => self.call::<Hash>(method, &parameters).await.map(|hash| {
                report.borrow_mut().admissions.extend(hash.map(|hash| (operation_index, hash)));
            }),
            _ => self.call::<IgnoredAny>(method, &parameters).await.map(drop),
        };
        report.borrow_mut().polled_indexes.extend(request.get_polled_index());
        match result {
            Ok(()) => true,
            Err(CallError::Unanswered) => {
                self.environment.count_event(UNANSWERED_COUNTER);
                true
            }
            Err(CallError::Refused(JsonRpcError { code, message })) => {
                let is_possible = code == ErrorCode::TransactionUnconfirmed as i32
                    || ["nonce too low", "repeated send"].iter().any(|prefix| message.starts_with(prefix));
                report.borrow_mut().refusals.push((request, code, message));
                is_possible
            }
        }
    }

    /// Reads and reports the receipt of `payment`, that of each delivery, and the return of a failed message.
    pub async fn follow_payment(self, payment: &Payment) {
        let mut poll = Poll { operation_index: payment.operation_index, hop_index: None };
        let mut receipt = self.wait_for_receipt(keccak256(&payment.transaction), true).await;
        self.report_receipt(poll, &receipt);
        let mut source = self;
        for (hop_index, &chain) in (0..).zip(&payment.destinations) {
            let Some(MessageQueued { messageId: id, .. }) = receipt.find_event() else { return };
            let destination = self.switch_chain(chain);
            (poll.hop_index, receipt) = (Some(hop_index), destination.wait_for_receipt(id, false).await);
            if self.report_receipt(poll, &receipt) != PolledStatus::Executed {
                return self.report_response(poll, source.wait_for_return(id).await);
            }
            source = destination;
        }
    }

    /// Asks for the nonce, the fees and the gas limit. The answers are not used, because `payment` is signed already.
    async fn prepare_transaction(
        self,
        payment: &Payment,
        nonce_request: Option<NonceRequest>,
    ) -> Result<(), CallError> {
        let chain_id = self.environment.get_chain_id(self.origin.chain);
        let decoded = UnrecoveredTransaction::decode(payment.transaction.0.clone(), chain_id);
        let decoded = decoded.expect("the runner signs valid operations");
        let (transaction, sender) = (decoded.envelope(), self.origin.wallet);
        let mut fields = format!(r#""from":"{sender:#x}","to":"{:#x}""#, transaction.to().unwrap_or_default());
        if !transaction.input().is_empty() {
            fields += &format!(r#","data":"0x{}""#, hex::encode(transaction.input()));
        }
        if !transaction.value().is_zero() {
            fields += &format!(r#","value":"{:#x}""#, transaction.value());
        }
        if payment.has_gas_limit {
            fields += &format!(r#","gas":"{:#x}""#, transaction.gas_limit());
        }
        let mut nonce_field = String::new();
        if let Some(request) = &nonce_request {
            // Boxed, because most wallets have no nonce manager and every task would carry its size.
            if !*Box::pin(request.get_or_init(async || self.read_pending_nonce().await.is_ok())).await {
                return Err(CallError::Unanswered);
            }
            nonce_field = format!(r#","nonce":"{:#x}""#, transaction.nonce());
        }
        let needs_nonce = nonce_request.is_none();
        match self.read::<IgnoredAny>("eth_fillTransaction", &format!("{{{fields}{nonce_field}}}")).await {
            Ok(_) => Ok(()),
            Err(CallError::Refused(refusal)) if refusal.code == ErrorCode::ExecutionReverted as i32 => {
                Err(CallError::Refused(refusal))
            }
            Err(_) => {
                Box::pin(self.prepare_without_fill(transaction, &fields, payment.has_gas_limit, needs_nonce)).await
            }
        }
    }

    async fn read_pending_nonce(self) -> Result<(), CallError> {
        let parameters = format!(r#""{:#x}","pending""#, self.origin.wallet);
        self.read::<IgnoredAny>("eth_getTransactionCount", &parameters).await.map(drop)
    }

    async fn prepare_without_fill(
        self,
        transaction: &alloy_consensus::TxEnvelope,
        fields: &str,
        has_gas_limit: bool,
        needs_nonce: bool,
    ) -> Result<(), CallError> {
        tokio::try_join!(
            async { if needs_nonce { self.read_pending_nonce().await } else { Ok(()) } },
            self.read::<IgnoredAny>("eth_getBlockByNumber", r#""latest",false"#),
            self.read::<IgnoredAny>("eth_maxPriorityFeePerGas", ""),
        )?;
        if !has_gas_limit {
            let (nonce, max_fee) = (transaction.nonce(), transaction.max_fee_per_gas());
            let priority_fee = transaction.max_priority_fee_per_gas().unwrap_or(0);
            let call = format!(
                r#"{{{fields},"nonce":"{nonce:#x}","maxFeePerGas":"{max_fee:#x}","maxPriorityFeePerGas":"{priority_fee:#x}"}}"#
            );
            self.read::<IgnoredAny>("eth_estimateGas", &call).await?;
        }
        Ok(())
    }

    async fn wait_for_receipt(self, hash: Hash, checks_replacement: bool) -> Receipt {
        let hash = format!("\"{hash}\"");
        match self.read("eth_getTransactionReceipt", &hash).await {
            Ok(Some(receipt)) => receipt,
            // Boxed, because few payments get here and every task would carry its size.
            _ => Box::pin(self.watch_blocks(&hash, checks_replacement)).await,
        }
    }

    /// Asks for the receipt again whenever the block number has risen. Unlike viem it never gives up, and it has one
    /// such request open at a time.
    async fn watch_blocks(self, hash: &str, checks_replacement: bool) -> Receipt {
        let (mut last_number, mut transaction, mut next_poll) = (None, None, Instant::now());
        loop {
            sleep_until(next_poll).await;
            next_poll = Instant::now() + POLLING_INTERVAL;
            let number = self.call::<U64>("eth_blockNumber", "").await.ok().flatten();
            let Some(number) = number.filter(|_| number > last_number) else { continue };
            if checks_replacement && transaction.is_none() {
                transaction = self.find_transaction(hash).await;
            }
            match self.read("eth_getTransactionReceipt", hash).await {
                Ok(Some(receipt)) => return receipt,
                Ok(None) => last_number = Some(number),
                Err(_) => continue,
            }
            if transaction.as_ref().is_some_and(|transaction| transaction.block_number.is_none()) {
                // viem searches the block for a transaction with the same nonce.
                let _ = self.read::<IgnoredAny>("eth_getBlockByNumber", &format!("\"{number:#x}\",true")).await;
            }
        }
    }

    async fn find_transaction(self, hash: &str) -> Option<KnownTransaction> {
        let mut retry_count = 0;
        loop {
            let transaction = self.read("eth_getTransactionByHash", hash).await.ok().flatten();
            if transaction.is_some() || retry_count == LOOKUP_RETRY_COUNT {
                return transaction;
            }
            sleep(FIRST_LOOKUP_DELAY * (1 << retry_count)).await;
            retry_count += 1;
        }
    }

    /// No Ethereum method finds a return by its message's id.
    async fn wait_for_return(self, id: Hash) -> PollResponse {
        loop {
            sleep(POLLING_INTERVAL).await;
            if let Ok(Some(response @ PollResponse { status: PolledStatus::Returned | PolledStatus::Refunded, .. })) =
                self.read("interlane_getMessageStatus", &format!("\"{id}\"")).await
            {
                return response;
            }
        }
    }

    fn report_receipt(self, poll: Poll, receipt: &Receipt) -> PolledStatus {
        let (status, block_number) = (receipt.get_status(poll.hop_index.is_some()), receipt.block_number.to());
        let (id, delivered) = (receipt.transaction_hash, poll.hop_index.map(|_| PolledStep { block_number }));
        let block_number = Some(block_number);
        self.report_response(poll, PollResponse { id, status, block_number, queued: None, delivered, returned: None });
        status
    }

    fn report_response(self, poll: Poll, response: PollResponse) {
        self.environment.report.borrow_mut().responses.push((poll, response, self.environment.clock.read_time_us()));
    }
}
