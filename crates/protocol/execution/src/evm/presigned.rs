//! Runs a creation that was signed without a chain id, at the cost of a sponsor (`journal/decisions/standard-contracts.md`).
//!
//! Such signatures give Multicall3 and others one address on all chains. Anybody can repeat them, so the signer's balance is
//! never touched, and a failure leaves its nonce unused.

use alloy_consensus::{SignableTransaction, Signed, TxLegacy};
use alloy_primitives::{U256, address, b256};
use alloy_sol_types::{Revert, SolCall, SolError};
use interlane_primitives::{Address, Feature, GATEWAY_ADDRESS, Hash, RulesVersion};
use interlane_signatures::recover_signer;
use revm::context::{CreateScheme, JournalTr};
use revm::context_interface::journaled_state::account::JournaledAccountTr;
use revm::handler::FrameResult;
use revm::interpreter::interpreter_action::FrameInit;
use revm::interpreter::{CallOutcome, CreateInputs, FrameInput, Gas, InstructionResult, InterpreterResult};
use revm::primitives::eip3860::MAX_INITCODE_SIZE;

use super::EvmContext;
use crate::abi::deployPresignedCall;

/// The price of `ECRECOVER`.
const RECOVERY_GAS: u64 = 36_000;
/// Its key has leaked, and libraries trust the address of its first contract. So only one transaction may use its nonce 0.
pub const MULTICALL3_DEPLOYER: Address = address!("0x05f32B3cC3888453ff71B01135B34FF8e41263F2");
pub const MULTICALL3_TRANSACTION_HASH: Hash =
    b256!("0x07471adfe8f4ec553c1199f495be97fc8be8e0626ae307281c22534460184ed1");

/// Returns whether no ordinary transaction and no authorization may use `nonce` of `signer` under the rules `version`.
#[inline]
pub fn is_reserved_nonce(signer: Address, nonce: u64, version: RulesVersion) -> bool {
    nonce == 0 && signer == MULTICALL3_DEPLOYER && version.has(Feature::StandardDeployers)
}

/// Why a presigned creation cannot run.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
enum PresignedError {
    #[error("expected a signed legacy transaction: {0}")]
    Malformed(String),
    #[error("the presigned transaction has the chain id {0}: send it directly")]
    ChainId(u64),
    #[error(
        "the presigned transaction must be a creation with nonce 0, value 0 and at most {MAX_INITCODE_SIZE} bytes of code"
    )]
    NotFirstCreation,
    #[error("the signature of the presigned transaction does not recover a key, or its s value is high")]
    InvalidSignature,
    #[error("the signer {0} of the presigned transaction has used nonce 0")]
    UsedNonce(Address),
    #[error(
        "nonce 0 of {MULTICALL3_DEPLOYER} is reserved for transaction {MULTICALL3_TRANSACTION_HASH}, which creates Multicall3"
    )]
    ReservedNonce,
    #[error("gas limit {actual} is below that of the presigned transaction, {minimum}")]
    GasLimitTooLow { minimum: u64, actual: u64 },
    #[error("deployPresigned takes no value, actual {0}")]
    Value(U256),
}

/// A transaction without a chain id that does nothing but create a contract.
struct PresignedCreation {
    signer: Address,
    transaction: TxLegacy,
}

impl PresignedCreation {
    fn decode(mut raw: &[u8]) -> Result<Self, PresignedError> {
        let signed =
            Signed::<TxLegacy>::rlp_decode(&mut raw).map_err(|error| PresignedError::Malformed(error.to_string()))?;
        let (transaction, signature, hash) = signed.into_parts();
        if !raw.is_empty() {
            return Err(PresignedError::Malformed(format!("{} bytes follow it", raw.len())));
        } else if let Some(chain_id) = transaction.chain_id {
            return Err(PresignedError::ChainId(chain_id));
        }
        let TxLegacy { nonce, to, value, ref input, .. } = transaction;
        if nonce > 0 || to.is_call() || !value.is_zero() || input.len() > MAX_INITCODE_SIZE {
            return Err(PresignedError::NotFirstCreation);
        }
        let signer =
            recover_signer(&signature, transaction.signature_hash()).ok_or(PresignedError::InvalidSignature)?;
        check_reservation(signer, hash)?;
        Ok(Self { signer, transaction })
    }
}

fn check_reservation(signer: Address, transaction_hash: Hash) -> Result<(), PresignedError> {
    let is_allowed = signer != MULTICALL3_DEPLOYER || transaction_hash == MULTICALL3_TRANSACTION_HASH;
    is_allowed.then_some(()).ok_or(PresignedError::ReservedNonce)
}

/// Returns whether a transaction to `to` with `input` asks for a presigned creation.
pub fn is_presigned_call(to: Option<Address>, input: &[u8]) -> bool {
    to == Some(GATEWAY_ADDRESS) && input.starts_with(&deployPresignedCall::SELECTOR)
}

/// If the running transaction calls `deployPresigned`, replaces its first `frame` by the creation and returns the signer.
/// The error is the result of a refused call.
pub fn start_presigned_creation(
    context: &mut EvmContext,
    frame: &mut FrameInit,
) -> Result<Option<Address>, Box<FrameResult>> {
    let has_feature = context.chain.registry.rules_version.has(Feature::StandardDeployers) && !context.chain.is_ledger;
    let FrameInput::Call(call) = &frame.frame_input else { return Ok(None) };
    if !has_feature || !is_presigned_call(context.tx.kind.into_to(), &context.tx.data) {
        return Ok(None);
    }
    let (parameters, mut gas) = (&context.cfg.gas_params, Gas::new(call.gas_limit));
    let refuse = |status, output: Vec<u8>, gas| {
        Box::new(FrameResult::Call(CallOutcome::new(InterpreterResult::new(status, output.into(), gas), 0..0)))
    };
    if !gas
        .record_regular_cost(RECOVERY_GAS + parameters.create_cost() + parameters.initcode_cost(context.tx.data.len()))
    {
        return Err(refuse(InstructionResult::OutOfGas, Vec::new(), Gas::new_spent_with_reservoir(gas.limit(), 0)));
    }
    context.chain.computation.call_gas += RECOVERY_GAS;
    let PresignedCreation { signer, transaction } = check_creation(context)
        .map_err(|error| refuse(InstructionResult::Revert, Revert::from(error.to_string()).abi_encode(), gas))?;
    let inputs = CreateInputs::new(signer, CreateScheme::Create, U256::ZERO, transaction.input, gas.remaining(), 0);
    frame.frame_input = FrameInput::Create(Box::new(inputs));
    Ok(Some(signer))
}

fn check_creation(context: &mut EvmContext) -> Result<PresignedCreation, PresignedError> {
    let call = deployPresignedCall::abi_decode(&context.tx.data)
        .map_err(|error| PresignedError::Malformed(error.to_string()))?;
    let creation = PresignedCreation::decode(&call.transaction)?;
    let Ok(signer) = context.journaled_state.load_account(creation.signer);
    // With less gas than its signer chose, a constructor could succeed with another result.
    let (minimum, actual) = (creation.transaction.gas_limit, context.tx.gas_limit);
    if signer.info.nonce > 0 {
        Err(PresignedError::UsedNonce(creation.signer))
    } else if actual < minimum {
        Err(PresignedError::GasLimitTooLow { minimum, actual })
    } else if !context.tx.value.is_zero() {
        Err(PresignedError::Value(context.tx.value))
    } else {
        Ok(creation)
    }
}

/// Follows a failed creation of `signer`, which could otherwise keep the contract from its address for good.
pub fn restore_nonce(context: &mut EvmContext, signer: Address) {
    let Ok(mut account) = context.journaled_state.load_account_mut(signer);
    account.set_nonce(0);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_deployer_of_multicall3_can_presign_no_other_creation() {
        assert_eq!(MULTICALL3_DEPLOYER.create(0), address!("0xcA11bde05977b3631167028862bE2a173976CA11"));
        assert_eq!(check_reservation(MULTICALL3_DEPLOYER, Hash::ZERO), Err(PresignedError::ReservedNonce));
        assert_eq!(check_reservation(MULTICALL3_DEPLOYER, MULTICALL3_TRANSACTION_HASH), Ok(()));
    }
}
