//! The ERC-20 of a registered asset.

use alloy_primitives::U256;
use alloy_sol_types::SolValue;
use interlane_primitives::{Address, AssetIndex, Feature};

use super::GatewayState;
use super::balances::{credit_balance, debit_balance, get_balance, read_slot, replace_slot};
use super::issuer::run_issuer_call;
use super::precompile::{Failure, PrecompileCall};
use super::token_signatures::run_signature_call;
use crate::abi::IERC20::{self, IERC20Calls};
use crate::abi::IIssuer::IIssuerCalls;
use crate::abi::ITokenSignatures::ITokenSignaturesCalls;
use crate::abi::{create_token_domain, is_asset_address};
use crate::gas::TOKEN_WRITE_GAS;
use crate::layout::derive_allowance_slot;

pub fn run_token_call(call: &mut PrecompileCall, asset: AssetIndex, token: Address) -> Result<Vec<u8>, Failure> {
    call.require_value(U256::ZERO)?;
    let spec = &call.gateway.registry.assets[usize::from(asset.0)];
    if call.has_selector_of::<ITokenSignaturesCalls>(Feature::TokenSignatures) {
        return run_signature_call(call, create_token_domain(call.gateway.chain, spec), token);
    } else if call.has_selector_of::<IIssuerCalls>(Feature::Issuers) {
        return run_issuer_call(call, asset, token);
    }
    match call.decode_input()? {
        IERC20Calls::name(_) => Ok(spec.name.abi_encode()),
        IERC20Calls::symbol(_) => Ok(spec.symbol.abi_encode()),
        IERC20Calls::decimals(_) => Ok(U256::from(spec.decimals).abi_encode()),
        IERC20Calls::totalSupply(_) => Ok(call.gateway.compute_token_supply(call.journal, asset, token).abi_encode()),
        IERC20Calls::balanceOf(query) => Ok(get_balance(call.journal, token, query.account).abi_encode()),
        IERC20Calls::allowance(query) => {
            Ok(read_slot(call.journal, token, derive_allowance_slot(query.owner, query.spender)).abi_encode())
        }
        IERC20Calls::approve(IERC20::approveCall { spender, value }) => {
            set_allowance(call, token, call.caller, spender, value).map(|()| true.abi_encode())
        }
        IERC20Calls::transfer(IERC20::transferCall { to, value }) => {
            transfer_tokens(call, token, call.caller, to, value)
        }
        IERC20Calls::transferFrom(IERC20::transferFromCall { from, to, value }) => {
            spend_allowance(call, token, from, value)?;
            transfer_tokens(call, token, from, to, value)
        }
    }
}

pub fn set_allowance(
    call: &mut PrecompileCall,
    token: Address,
    owner: Address,
    spender: Address,
    value: U256,
) -> Result<(), Failure> {
    call.charge_write(TOKEN_WRITE_GAS)?;
    validate_approval(call, owner, spender)?;
    let previous = replace_slot(call.journal, token, derive_allowance_slot(owner, spender), value);
    if previous.is_zero() && !value.is_zero() {
        call.charge_new_key(TOKEN_WRITE_GAS)?;
    }
    call.emit_event(token, &IERC20::Approval { owner, spender, value });
    Ok(())
}

pub fn transfer_tokens(
    call: &mut PrecompileCall,
    token: Address,
    from: Address,
    to: Address,
    value: U256,
) -> Result<Vec<u8>, Failure> {
    call.charge_write(TOKEN_WRITE_GAS)?;
    validate_transfer(call.gateway, from, to)?;
    let is_new_holder = !value.is_zero() && get_balance(call.journal, token, to).is_zero();
    debit_balance(call.journal, token, from, value)?;
    if is_new_holder {
        call.charge_new_key(TOKEN_WRITE_GAS)?;
    }
    credit_balance(call.journal, token, to, value);
    call.emit_event(token, &IERC20::Transfer { from, to, value });
    Ok(true.abi_encode())
}

pub fn validate_transfer(gateway: &GatewayState, from: Address, to: Address) -> Result<(), Failure> {
    // A `Transfer` from zero means that the tokens arrived on the chain.
    if from.is_zero() && gateway.has_recipient_checks() {
        return Err(IERC20::ERC20InvalidSender { sender: from }.into());
    }
    // A `Transfer` to zero means that the tokens left the chain, and a precompile could never spend them.
    if to.is_zero() || gateway.registry.is_precompile(to) || (is_asset_address(to) && gateway.has_recipient_checks()) {
        return Err(IERC20::ERC20InvalidReceiver { receiver: to }.into());
    }
    Ok(())
}

fn spend_allowance(call: &mut PrecompileCall, token: Address, owner: Address, value: U256) -> Result<(), Failure> {
    call.charge_write(TOKEN_WRITE_GAS)?;
    let slot = derive_allowance_slot(owner, call.caller);
    let allowance = read_slot(call.journal, token, slot);
    if allowance < value {
        return Err(IERC20::ERC20InsufficientAllowance { spender: call.caller, allowance, needed: value }.into());
    }
    if allowance != U256::MAX {
        validate_approval(call, owner, call.caller)?;
        replace_slot(call.journal, token, slot, allowance - value);
    }
    Ok(())
}

fn validate_approval(call: &PrecompileCall, owner: Address, spender: Address) -> Result<(), Failure> {
    if owner.is_zero() && call.gateway.has_recipient_checks() {
        Err(IERC20::ERC20InvalidApprover { approver: owner }.into())
    } else if spender.is_zero() && call.gateway.has_recipient_checks() {
        Err(IERC20::ERC20InvalidSpender { spender }.into())
    } else {
        Ok(())
    }
}
