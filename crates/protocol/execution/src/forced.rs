//! Ledger transactions that pay for the forced inclusion of an item on a rollup.

use alloy_consensus::Transaction as _;
use alloy_sol_types::SolCall;
use interlane_primitives::limits::{DELIVERY_ENTRY_GAS, MAX_DELIVERY_GAS};
use interlane_primitives::{ChainId, Item, RulesVersion, codec};

use crate::abi::GATEWAY_ADDRESS;
use crate::abi::IGateway::{forceIncludeCall, forceTransactionCall};
use crate::authorization::{SET_CODE_TYPE, check_support};
use crate::gas::{GAS_PARAMETERS, PRECOMPILE_BYTE_GAS, PRECOMPILE_CALL_GAS, compute_forced_inclusion_gas};
use crate::ledger::validate_ledger_recipient;
use crate::{Transaction, TransactionError, UnrecoveredTransaction};

/// An item that a ledger transaction pays to include on `chain`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ForcedItem {
    pub chain: ChainId,
    pub item: Item,
    pub declared_gas: u64,
}

impl ForcedItem {
    /// Decodes the gateway's `input`. Returns `None` if it is neither `forceInclude` nor `forceTransaction`.
    pub(crate) fn decode(input: &[u8]) -> Result<Option<Self>, TransactionError> {
        let (chain, item) = if input.starts_with(&forceIncludeCall::SELECTOR) {
            let call = forceIncludeCall::abi_decode_validate(input).map_err(describe_error)?;
            (ChainId(call.chainId), codec::decode(&call.item).map_err(describe_error)?)
        } else if input.starts_with(&forceTransactionCall::SELECTOR) {
            let call = forceTransactionCall::abi_decode_validate(input).map_err(describe_error)?;
            (ChainId(call.chainId), Item::Transaction(call.transaction.0))
        } else {
            return Ok(None);
        };
        let declared_gas = match &item {
            Item::Transaction(raw) => {
                UnrecoveredTransaction::decode(raw.clone(), chain).map_err(describe_error)?.envelope().gas_limit()
            }
            Item::Delivery(delivery) => delivery.compute_declared_gas().max(DELIVERY_ENTRY_GAS),
        };
        if declared_gas > MAX_DELIVERY_GAS {
            return Err(describe_error(format!("declared gas {declared_gas}, maximum {MAX_DELIVERY_GAS}")));
        }
        Ok(Some(Self { chain, item, declared_gas }))
    }

    /// Returns whether the ledger takes a fee for the item under the rules `version`. Otherwise its call reverts.
    pub fn is_chargeable(&self, version: RulesVersion) -> bool {
        check_transaction_type(&self.item, version).is_ok()
    }
}

fn check_transaction_type(item: &Item, version: RulesVersion) -> Result<(), TransactionError> {
    match item {
        Item::Transaction(raw) if raw.first() == Some(&SET_CODE_TYPE) => check_support(version, false),
        _ => Ok(()),
    }
}

/// Checks that the rules `version` can decode `item`. Otherwise a chain would skip it, or the whole batch that holds it.
pub fn check_item_version(item: &Item, version: RulesVersion) -> Result<(), TransactionError> {
    let (RulesVersion(required), RulesVersion(active)) = (item.get_rules_version(), version);
    if required > active {
        return Err(describe_error(format!("its encoding needs rules version {required}, active version {active}")));
    }
    check_transaction_type(item, version).map_err(describe_error)
}

fn describe_error(error: impl ToString) -> TransactionError {
    TransactionError::InvalidForcedItem(error.to_string())
}

impl Transaction {
    /// Applies the ledger's own stateless checks of the newest rules, and returns the item that the transaction pays to force, if any.
    ///
    /// The caller checks that the item's chain is a registered rollup.
    pub fn validate_for_ledger(&self) -> Result<Option<ForcedItem>, TransactionError> {
        validate_ledger_recipient(self.to, RulesVersion::NEWEST)?;
        self.check_rules(RulesVersion::NEWEST, true)?;
        if self.to != Some(GATEWAY_ADDRESS) {
            return Ok(None);
        }
        let Some(forced) = ForcedItem::decode(&self.input)? else { return Ok(None) };
        if !self.value.is_zero() {
            return Err(describe_error(format!("value {}, expected 0", self.value)));
        }
        let minimum = GAS_PARAMETERS.initial_tx_gas_for_tx(self.to_environment(), None).initial_total_gas()
            + PRECOMPILE_CALL_GAS
            + PRECOMPILE_BYTE_GAS * self.input.len() as u64
            + compute_forced_inclusion_gas(forced.declared_gas);
        if self.gas_limit < minimum {
            return Err(TransactionError::GasLimitTooLow { minimum, actual: self.gas_limit });
        }
        Ok(Some(forced))
    }
}
