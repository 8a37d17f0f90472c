//! Why a request failed.

use std::time::Duration;

use alloy_primitives::Bytes;
use interlane_api::ErrorCode;
use interlane_primitives::{ChainId, Hash};
use interlane_settlement::ConfigurationError;
use jsonrpsee::core::ClientError as RpcError;

use crate::InvalidAnswer;
use crate::parse::ParseError;

/// Why a request failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("invalid genesis: {0}")]
    Genesis(ConfigurationError),
    #[error("the network file lists no RPC URL for chain {0}")]
    NoEndpoints(ChainId),
    #[error(transparent)]
    Parse(#[from] ParseError),
    /// A node refused the request, and would refuse it again.
    #[error("{message}")]
    Refused { code: i32, message: String, revert_data: Option<Bytes> },
    /// A node is unreachable, overloaded or not ready.
    #[error("{0}")]
    Unavailable(String),
    #[error("invalid answer: {0}")]
    InvalidAnswer(InvalidAnswer),
    /// The operation may still complete.
    #[error("timed out after {timeout:?} waiting for {operation}, which may still happen")]
    Timeout { operation: String, timeout: Duration },
    #[error("nonce {nonce} is used and no node has a receipt for {hash}: another transaction of the wallet took it")]
    NonceTaken { nonce: u64, hash: Hash },
    #[error("transaction {0} reverted")]
    TransactionReverted(Hash),
}

impl ClientError {
    /// Returns whether a node refused the request with `expected`.
    pub fn has_code(&self, expected: ErrorCode) -> bool {
        matches!(self, Self::Refused { code, .. } if *code == expected as i32)
    }
}

impl From<InvalidAnswer> for ClientError {
    fn from(error: InvalidAnswer) -> Self {
        match error {
            InvalidAnswer::Stale { .. } => Self::Unavailable(error.to_string()),
            _ => Self::InvalidAnswer(error),
        }
    }
}

impl From<RpcError> for ClientError {
    fn from(error: RpcError) -> Self {
        let refusal = match error {
            RpcError::Call(refusal) => refusal,
            RpcError::ParseError(error) => return InvalidAnswer::Json(error).into(),
            _ => return Self::Unavailable(error.to_string()),
        };
        // The text comes from an untrusted node or contract, and ends up in terminals and logs.
        let message = refusal.message().replace(char::is_control, " ");
        if ErrorCode::from_code(refusal.code()).is_some_and(ErrorCode::is_retryable) {
            return Self::Unavailable(message);
        }
        let revert_data = refusal.data().and_then(|data| serde_json::from_str(data.get()).ok());
        Self::Refused { code: refusal.code(), message, revert_data }
    }
}
