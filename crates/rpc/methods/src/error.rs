//! Gives each failure its JSON-RPC error code.

use alloy_primitives::{Bytes, U64};
use interlane_execution::{CallError, TransactionError};
use interlane_history::HistoryError;
use interlane_primitives::{Hash, MessageId};
use interlane_rollup::{AdmissionError, NotReady, Overload};
use interlane_rpc_types::ErrorCode;
use interlane_wire::RequestError;
use jsonrpsee::types::ErrorObjectOwned;

pub type Result<T> = std::result::Result<T, RpcError>;

const BLOCKING_CODE: i32 = i32::MIN;

/// A JSON-RPC error, with conversions from the errors of other crates.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{}", .0.message())]
pub struct RpcError(#[from] pub ErrorObjectOwned);

impl RpcError {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self(code.with_message(message))
    }

    /// Returns the only error that a transaction may get once it has been admitted, or may have been.
    pub fn describe_unconfirmed(hash: Hash, cause: impl std::fmt::Display) -> Self {
        let message = format!("transaction {hash} {cause}; ask for its receipt, and do not sign it again");
        Self::new(ErrorCode::TransactionUnconfirmed, message).with_data(&hash)
    }

    /// Like [`Self::describe_unconfirmed`], for bytes that another call has just sent.
    pub fn describe_repeat(hash: Hash) -> Self {
        let message = format!(
            "repeated send: transaction {hash} has just been sent, and executes only once; after a retry, ask for its \
             receipt, and for a further payment, sign the next nonce"
        );
        // viem takes error 4 for a timeout and fetches the receipt, and its fallback passes most others to the next node.
        Self::new(ErrorCode::TransactionDropped, message).with_data(&hash)
    }

    /// Returns the error by which a query asks for a thread that may block. No client sees it.
    pub fn describe_blocking() -> Self {
        Self(ErrorObjectOwned::borrowed(BLOCKING_CODE, "the query needs the disk", None))
    }

    /// Returns the error for a message that exists, and that no block of this node holds.
    pub fn describe_pruned_message(id: MessageId) -> Self {
        Self::new(ErrorCode::PrunedHistory, format!("pruned history unavailable: message {id}"))
    }

    pub fn requires_blocking(&self) -> bool {
        self.0.code() == BLOCKING_CODE
    }

    pub fn with_data(self, data: &impl serde::Serialize) -> Self {
        Self(ErrorObjectOwned::owned(self.0.code(), self.0.message(), Some(data)))
    }
}

impl From<RpcError> for ErrorObjectOwned {
    fn from(error: RpcError) -> Self {
        error.0
    }
}

impl From<NotReady> for RpcError {
    fn from(error: NotReady) -> Self {
        Self::new(ErrorCode::NotReady, error)
    }
}

impl From<serde_json::Error> for RpcError {
    fn from(error: serde_json::Error) -> Self {
        Self::new(ErrorCode::Internal, error)
    }
}

impl From<TransactionError> for RpcError {
    fn from(error: TransactionError) -> Self {
        Self::new(ErrorCode::InvalidInput, error)
    }
}

impl From<HistoryError> for RpcError {
    fn from(error: HistoryError) -> Self {
        let code = match error {
            HistoryError::BlockPruned { .. } | HistoryError::EntryPruned { .. } => ErrorCode::PrunedHistory,
            HistoryError::TooManyPastReads => ErrorCode::InvalidParameters,
            HistoryError::Delivery(_) => ErrorCode::NotFound,
            _ => {
                tracing::error!(%error, "a query could not read history");
                // The cause names the node's files.
                return Self::new(ErrorCode::NotReady, "this node cannot read its stored history; ask another node");
            }
        };
        Self::new(code, error)
    }
}

impl From<AdmissionError> for RpcError {
    fn from(error: AdmissionError) -> Self {
        let borrow_error = |code: ErrorCode, message| Self(ErrorObjectOwned::borrowed(code as i32, message, None));
        let code = match error {
            // A flood gets a million of these a second, so they are short and allocate nothing.
            AdmissionError::Deferred => return borrow_error(ErrorCode::TransactionUnconfirmed, "queued unchecked"),
            AdmissionError::AlreadyDeferred(hash) | AdmissionError::PossiblyExecuted(hash) => {
                return Self::describe_unconfirmed(hash, error);
            }
            AdmissionError::Overloaded(Overload::ClientBacklog) => {
                return borrow_error(ErrorCode::Overloaded, "overloaded, retry later: this address has a backlog");
            }
            AdmissionError::NonceGap { expected, .. } => {
                return Self::new(ErrorCode::NonceGap, &error).with_data(&U64::from(expected));
            }
            AdmissionError::NotReady(_) | AdmissionError::Interrupted | AdmissionError::Frozen(_) => {
                ErrorCode::NotReady
            }
            AdmissionError::Overloaded(_)
            | AdmissionError::NonceUsedSpeculatively(_)
            | AdmissionError::NonceInAuthorization { .. }
            | AdmissionError::NonceInUse { .. } => ErrorCode::Overloaded,
            AdmissionError::NonceTooLow { .. } => ErrorCode::NonceTooLow,
            _ => ErrorCode::InvalidInput,
        };
        Self::new(code, error)
    }
}

impl From<RequestError> for RpcError {
    fn from(refusal: RequestError) -> Self {
        let code = match refusal {
            RequestError::Invalid(_) => ErrorCode::InvalidInput,
            RequestError::Unavailable(_) => ErrorCode::NotReady,
            RequestError::NotFound(_) => ErrorCode::NotFound,
            RequestError::Pruned(_) => ErrorCode::PrunedHistory,
        };
        Self::new(code, refusal)
    }
}

impl From<CallError> for RpcError {
    fn from(error: CallError) -> Self {
        let message = error.to_string();
        match error {
            CallError::Reverted(data) => {
                Self(ErrorObjectOwned::owned(ErrorCode::ExecutionReverted as i32, message, Some(Bytes::from(data))))
            }
            _ => Self::new(ErrorCode::InvalidInput, message),
        }
    }
}
