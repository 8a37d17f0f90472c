//! The base ledger runs no code: only transfers, and calls to the gateway and the tokens.

use interlane_primitives::{Address, Feature, RulesVersion};

use crate::TransactionError;
use crate::evm::is_ethereum_precompile;

/// Checks the recipient of a ledger transaction, which is absent for a contract creation.
pub(crate) fn validate_ledger_recipient(to: Option<Address>, version: RulesVersion) -> Result<(), TransactionError> {
    match to {
        None => Err(TransactionError::CreationOnLedger),
        Some(to) if version.has(Feature::RecipientChecks) && is_ethereum_precompile(to) => {
            Err(TransactionError::PrecompileOnLedger(to))
        }
        Some(_) => Ok(()),
    }
}
