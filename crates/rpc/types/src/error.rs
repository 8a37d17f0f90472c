//! JSON-RPC error codes.

use jsonrpsee::types::ErrorObjectOwned;

/// The codes that a node returns, apart from JSON-RPC's own for malformed requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(i32)]
pub enum ErrorCode {
    /// A call reverted. The error's `data` holds the revert data.
    ExecutionReverted = 3,
    /// The transaction was admitted, or may have been, and its outcome is unknown. `data` holds its hash (EIP-7966).
    TransactionUnconfirmed = 4,
    /// `eth_sendRawTransactionSync` did not admit the transaction, for a temporary cause. `data` holds its hash.
    TransactionNotAdmitted = 5,
    /// `eth_sendRawTransactionSync` did not admit the transaction. `data` holds the expected nonce.
    NonceGap = 6,
    /// The node has pruned the data, or started from a later snapshot.
    PrunedHistory = 4444,
    /// The request can never succeed as it is.
    InvalidInput = -32000,
    /// The block, filter or queue entry does not exist.
    NotFound = -32001,
    /// The node has not caught up with the finalized head. Ask another node, or retry.
    NotReady = -32002,
    /// The node has dropped the transaction. `data` holds its [`crate::TransactionStatus`].
    ///
    /// From a sending method: the node has just accepted these bytes from another call. `data` holds their hash.
    TransactionDropped = -32003,
    /// The node or chain is overloaded, or a block that is not final has used the nonce. Retry.
    Overloaded = -32005,
    /// A finalized block has used the transaction's nonce.
    NonceTooLow = -32021,
    InvalidParameters = -32602,
    Internal = -32603,
}

impl ErrorCode {
    const ALL: [Self; 13] = [
        Self::ExecutionReverted,
        Self::TransactionUnconfirmed,
        Self::TransactionNotAdmitted,
        Self::NonceGap,
        Self::PrunedHistory,
        Self::InvalidInput,
        Self::NotFound,
        Self::NotReady,
        Self::TransactionDropped,
        Self::Overloaded,
        Self::NonceTooLow,
        Self::InvalidParameters,
        Self::Internal,
    ];

    /// Returns the variant that has the numeric `code`.
    pub fn from_code(code: i32) -> Option<Self> {
        Self::ALL.into_iter().find(|&variant| variant as i32 == code)
    }

    /// Returns whether the same request can succeed later.
    pub fn is_retryable(self) -> bool {
        matches!(
            self,
            Self::TransactionUnconfirmed
                | Self::TransactionNotAdmitted
                | Self::NonceGap
                | Self::NotReady
                | Self::Overloaded
                | Self::Internal
        )
    }

    /// Returns a JSON-RPC error with this code.
    pub fn with_message(self, message: impl ToString) -> ErrorObjectOwned {
        ErrorObjectOwned::owned(self as i32, message.to_string(), None::<()>)
    }
}
