//! Why a request failed.

use std::error::Error;
use std::time::Duration;

use alloy_primitives::Bytes;
use interlane_execution::TransactionError;
use interlane_primitives::{Address, Amount, ChainId, Hash};
use interlane_rpc_types::{ErrorCode, Hop, HopStatus};
use interlane_settlement::ConfigurationError;
use jsonrpsee::core::ClientError as RpcError;

use crate::parse::ParseError;
use crate::text::escape_text;
use crate::{ConflictingTransaction, InvalidResponse, SignedTransaction};

/// Why a request failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("invalid genesis: {0}")]
    Genesis(ConfigurationError),
    #[error("invalid handover in the network file: {0}")]
    Handover(interlane_primitives::CertificateError),
    #[error("the network file lists no RPC URL for chain {0}; if the chain is new, run `interlane registry --update`")]
    NoEndpoints(ChainId),
    #[error(transparent)]
    Parse(#[from] ParseError),
    /// The nodes refused the request, and would refuse it again.
    #[error("{message}")]
    Refused { code: i32, message: String, revert_data: Option<Bytes> },
    /// A node is unreachable, overloaded or not ready.
    #[error("{0}")]
    Unavailable(String),
    #[error("invalid answer: {}", escape_text(&.0.to_string()))]
    InvalidResponse(InvalidResponse),
    /// The operation may still complete.
    #[error(
        "timed out after {timeout:?} waiting for {operation}{}, which may still happen",
        cause.as_ref().map(|cause| format!(" (last error: {cause})")).unwrap_or_default()
    )]
    Timeout { operation: String, timeout: Duration, cause: Option<Box<ClientError>> },
    /// The transaction was submitted and may still execute, so signing the request again could pay twice. Pass it to
    /// [`crate::Client::execute_transaction`] or [`crate::Client::cancel_transaction`].
    #[error("{cause}")]
    Unresolved { transaction: Box<SignedTransaction>, cause: Box<ClientError> },
    /// The transaction can never execute.
    #[error("transaction {hash} can never execute: {rival} has used nonce {nonce}")]
    NonceTaken { nonce: u64, hash: Hash, rival: ConflictingTransaction },
    /// The transaction can never execute, but the same call has executed with its nonce and a higher fee. That is
    /// either this payment, which its wallet has signed again, or an equal one.
    #[error("transaction {replacement} has replaced {hash} with the same call at a higher fee, and has executed")]
    Repriced { hash: Hash, replacement: Hash },
    /// The transaction cannot execute any more, but it may have executed.
    #[error(
        "nonce {nonce} is used, and the nodes have pruned the history that shows whether transaction {hash} used it"
    )]
    OutcomePruned { nonce: u64, hash: Hash },
    #[error(
        "the messages in flight exceed the {} MiB of a statement; try again once the backlog has cleared",
        crate::statement::MAX_STATEMENT_BYTES >> 20
    )]
    StatementTooLarge,
    /// The callback of [`crate::Client::send_recorded_transaction`] failed.
    #[error("nothing was submitted: {0}")]
    NotRecorded(String),
    #[error("a transaction with nonce {nonce} cannot be forced while nonce {next_nonce} is unused")]
    NonceGap { next_nonce: u64, nonce: u64 },
    #[error("insufficient funds for gas * price + value on chain {chain}: finalized balance {balance}, cost {cost}")]
    InsufficientFunds { chain: ChainId, balance: Amount, cost: Amount },
    #[error("nobody can spend from recipient {0}: it is the zero address, a precompile, the gateway or an asset")]
    ReservedRecipient(Address),
    #[error("invalid payout {number}: {cause}")]
    InvalidPayout { number: usize, cause: String },
    #[error("the payouts need {total} of the smallest unit of asset {asset}, and the balance is {balance}")]
    UnaffordablePayouts { asset: Address, total: Amount, balance: Amount },
    /// The simulated delivery of a send, which was therefore not signed.
    #[error("the recipient's call would fail: {}", describe_failure(.0))]
    WouldFail(Box<Hop>),
    #[error("wrong key: the transaction's sender is {expected}, and the key belongs to {actual}")]
    WrongSigner { expected: Address, actual: Address },
    #[error(transparent)]
    InvalidTransaction(#[from] TransactionError),
    #[error("cannot read the system's random source: {0}")]
    Entropy(getrandom::Error),
    #[error("transaction {0} reverted")]
    TransactionReverted(Hash),
}

impl ClientError {
    /// Returns whether a node refused the request with `expected`.
    pub fn has_code(&self, expected: ErrorCode) -> bool {
        self.get_code() == Some(expected as i32)
    }

    /// Returns whether a wait has timed out after two endpoints, or the only one, gave a base fee above the
    /// transaction's fee cap. The base fee can fall, so the transaction may still execute.
    pub fn is_underpriced(&self) -> bool {
        match self {
            Self::Unresolved { cause, .. } => cause.is_underpriced(),
            Self::Timeout { cause: Some(cause), .. } => {
                matches!(**cause, Self::InvalidTransaction(TransactionError::FeeTooLow { .. }))
            }
            _ => false,
        }
    }

    /// Returns the JSON-RPC code of a refusal.
    pub(crate) fn get_code(&self) -> Option<i32> {
        if let Self::Refused { code, .. } = self { Some(*code) } else { None }
    }
}

impl From<InvalidResponse> for ClientError {
    fn from(error: InvalidResponse) -> Self {
        match error {
            InvalidResponse::Stale { .. } => Self::Unavailable(error.to_string()),
            _ => Self::InvalidResponse(error),
        }
    }
}

impl From<RpcError> for ClientError {
    fn from(error: RpcError) -> Self {
        let refusal = match error {
            RpcError::Call(refusal) => refusal,
            RpcError::ParseError(error) => return InvalidResponse::Json(error).into(),
            _ => return Self::Unavailable(describe_causes(&error)),
        };
        // The text comes from an untrusted node or contract, and ends up in terminals and logs.
        let message = escape_text(refusal.message());
        if ErrorCode::from_code(refusal.code()).is_some_and(ErrorCode::is_retryable) {
            return Self::Unavailable(message);
        }
        let revert_data = refusal.data().and_then(|data| serde_json::from_str(data.get()).ok());
        Self::Refused { code: refusal.code(), message, revert_data }
    }
}

fn describe_failure(hop: &Hop) -> String {
    let reason = match hop.status {
        HopStatus::Expired => Some("its deadline is too near".into()),
        _ => hop.revert_reason.clone().or(hop.revert_data.as_ref().map(ToString::to_string)),
    };
    let need = hop.required_gas.map(|gas| format!("; it needs {gas} gas")).unwrap_or_default();
    escape_text(reason.as_deref().unwrap_or("no reason")) + &need
}

/// Joins `error` and its sources, because the reason for a failed connection is several sources deep.
fn describe_causes(error: &(dyn Error + 'static)) -> String {
    let mut description = error.to_string();
    for cause in std::iter::successors(error.source(), |&cause| cause.source()).map(ToString::to_string) {
        if !description.contains(&cause) {
            description = format!("{description}: {cause}");
        }
    }
    escape_text(&description)
}
