//! The gateway's functions: `send`, ERC-7786, resending and the fee for forced inclusion.

use alloy_primitives::{Bytes, U256};
use alloy_sol_types::{SolCall, SolInterface, SolValue};
use interlane_channel::{SendError, validate_content, validate_message};
use interlane_primitives::limits::DELIVERY_ENTRY_GAS;
use interlane_primitives::{Address, ChainId, ChainIndex, Feature, GATEWAY_ADDRESS, Message, MessageId, MessageTerms};
use revm::context::JournalTr;

use super::balances::{credit_balance, debit_balance};
use super::message_fee::{PaidFee, charge_message_fee};
use super::message_state::{MessageState, has_message_state, needs_return_key, replace_message_state};
use super::precompile::{Failure, PrecompileCall, is_ethereum_precompile};
use super::references::{read_expiry_ms, use_reference};
use super::token_bridge::is_transfer_to_zero;
use crate::ForcedItem;
use crate::abi::IAttributes::IAttributesCalls;
use crate::abi::IGateway::{self, IGatewayCalls};
use crate::abi::{
    DEFAULT_MESSAGE_GAS, IERC20, decode_interoperable_address, describe_delivery, encode_interoperable_address,
    is_asset_address,
};
use crate::gas::{PRECOMPILE_CALL_GAS, QUEUE_GAS, TOKEN_WRITE_GAS, compute_forced_inclusion_gas};

pub fn run_gateway_call(call: &mut PrecompileCall) -> Result<Vec<u8>, Failure> {
    let function = call.decode_input()?;
    let (feature, is_payable) = match function {
        IGatewayCalls::send(_) | IGatewayCalls::sendWithCallback(_) | IGatewayCalls::sendMessage(_) => (None, true),
        IGatewayCalls::sendWithReference(_) | IGatewayCalls::sendPayouts(_) => (Some(Feature::PaymentReferences), true),
        IGatewayCalls::getReferenceExpiries(_) => (Some(Feature::PaymentReferences), false),
        _ => (None, false),
    };
    call.require_feature(feature)?;
    if !is_payable {
        call.require_value(U256::ZERO)?;
    }
    Ok(match function {
        IGatewayCalls::send(arguments) => {
            let (destination, recipient, asset, amount, deadline_ms, gas_limit, payload) = arguments.into();
            send_asset(call, (destination, recipient, asset, amount, deadline_ms, gas_limit, payload, 0).into())?
                .to_vec()
        }
        IGatewayCalls::sendWithCallback(arguments) => send_asset(call, arguments)?.to_vec(),
        IGatewayCalls::sendWithReference(arguments) => send_with_reference(call, arguments)?.to_vec(),
        IGatewayCalls::sendPayouts(arguments) => send_payouts(call, arguments.payouts).map(|()| Vec::new())?,
        IGatewayCalls::getReferenceExpiries(query) => {
            call.charge_gas(PRECOMPILE_CALL_GAS * query.referenceIds.len() as u64)?;
            let expiries_ms = query.referenceIds.iter().map(|&id| read_expiry_ms(call.journal, query.sender, id));
            Vec::from_iter(expiries_ms).abi_encode()
        }
        IGatewayCalls::sendMessage(arguments) => send_erc7786_message(call, arguments)?.to_vec(),
        IGatewayCalls::resend(arguments) => resend_message(call, arguments)?.to_vec(),
        IGatewayCalls::supportsAttribute(query) => IAttributesCalls::valid_selector(query.selector.0).abi_encode(),
        IGatewayCalls::isResendable(query) => {
            has_message_state(call.journal, query.messageId, MessageState::Resendable).abi_encode()
        }
        IGatewayCalls::getCurrentMessage(_) => {
            let message = call.gateway.current_message.as_ref().ok_or(IGateway::NoCurrentMessage)?;
            IGateway::getCurrentMessageCall::abi_encode_returns(message)
        }
        IGatewayCalls::forceInclude(_) | IGatewayCalls::forceTransaction(_) => {
            charge_forced_inclusion(call)?;
            Vec::new()
        }
    })
}

fn send_asset(call: &mut PrecompileCall, arguments: IGateway::sendWithCallbackCall) -> Result<MessageId, Failure> {
    let (asset, amount) = (arguments.asset, arguments.amount);
    send_message(call, create_message(call, arguments), asset, amount)
}

/// Returns the message of `arguments`, without its asset and amount.
fn create_message(call: &PrecompileCall, arguments: IGateway::sendWithCallbackCall) -> Message {
    Message {
        source: call.gateway.chain,
        destination: ChainId(arguments.destination),
        sender: call.caller,
        recipient: arguments.recipient,
        deadline_ms: arguments.deadlineMs,
        gas_limit: arguments.gasLimit,
        callback_gas_limit: arguments.callbackGasLimit,
        payload: arguments.payload.0,
        ..Message::default()
    }
}

fn send_with_reference(
    call: &mut PrecompileCall,
    arguments: IGateway::sendWithReferenceCall,
) -> Result<MessageId, Failure> {
    let (destination, recipient, asset, amount, deadline_ms, gas_limit, payload, callback_gas, reference, expiry_ms) =
        arguments.into();
    use_reference(call, reference, expiry_ms)?;
    let arguments = (destination, recipient, asset, amount, deadline_ms, gas_limit, payload, callback_gas);
    let terms = Some(MessageTerms { reference, ..MessageTerms::default() });
    let message = Message { terms, ..create_message(call, arguments.into()) };
    let is_local = message.destination == message.source && gas_limit == 0 && callback_gas == 0;
    let id = match is_local {
        true => pay_locally(call, message, asset, amount).map(|()| MessageId::ZERO)?,
        false => send_message(call, message, asset, amount)?,
    };
    let sender = call.caller;
    let event =
        IGateway::PaymentSent { messageId: id, sender, referenceId: reference, destination, recipient, asset, amount };
    call.emit_event(GATEWAY_ADDRESS, &event);
    Ok(id)
}

fn send_payouts(call: &mut PrecompileCall, payouts: Vec<IGateway::Payout>) -> Result<(), Failure> {
    let get_value = |payout: &IGateway::Payout| if payout.asset.is_zero() { payout.amount } else { U256::ZERO };
    call.require_value(payouts.iter().map(get_value).fold(U256::ZERO, U256::saturating_add))?;
    // The intrinsic gas of a transaction includes one new key, and not one for each recipient.
    call.is_direct = false;
    for payout in payouts {
        call.value = get_value(&payout);
        let (destination, recipient, asset, amount, reference, expiry_ms) = payout.into();
        let arguments = (destination, recipient, asset, amount, 0, 0, Bytes::new(), 0, reference, expiry_ms);
        send_with_reference(call, arguments.into())?;
    }
    Ok(())
}

/// Pays the recipient of a plain `message` to this chain, as its delivery would.
fn pay_locally(call: &mut PrecompileCall, mut message: Message, asset: Address, amount: U256) -> Result<(), Failure> {
    let Message { sender, recipient, .. } = message;
    call.gateway.registry.find_asset(asset).ok_or(IGateway::UnknownAsset { asset })?;
    validate_content(&message, call.gateway.timestamp_ms).map_err(convert_send_error)?;
    if !can_spend_payment(call, recipient, call.gateway.is_ledger) {
        return Err(IGateway::InvalidRecipient { recipient }.into());
    }
    call.require_value(if asset.is_zero() { amount } else { U256::ZERO })?;
    call.charge_write(TOKEN_WRITE_GAS)?;
    // Whether or not the recipient is new, so that another payment cannot make an estimate too low.
    call.charge_new_key(TOKEN_WRITE_GAS)?;
    debit_balance(call.journal, asset, if asset.is_zero() { GATEWAY_ADDRESS } else { sender }, amount)?;
    credit_balance(call.journal, asset, recipient, amount);
    if !asset.is_zero() {
        call.emit_event(asset, &IERC20::Transfer { from: sender, to: recipient, value: amount });
    }
    message.amount = amount.saturating_to();
    call.emit_event(GATEWAY_ADDRESS, &describe_delivery(MessageId::ZERO, &message, asset));
    Ok(())
}

fn send_erc7786_message(call: &mut PrecompileCall, arguments: IGateway::sendMessageCall) -> Result<MessageId, Failure> {
    let IGateway::sendMessageCall { recipient, payload, attributes } = arguments;
    let Some((destination, recipient_address)) = decode_interoperable_address(&recipient) else {
        return Err(IGateway::InvalidInteroperableAddress { recipient }.into());
    };
    let mut message = Message {
        source: call.gateway.chain,
        destination,
        sender: call.caller,
        recipient: recipient_address,
        gas_limit: DEFAULT_MESSAGE_GAS,
        payload: payload.0.clone(),
        ..Message::default()
    };
    apply_attributes(&mut message, &attributes)?;
    if call.gateway.refusal_rules.has(Feature::RecoverableMessageCheck) {
        check_recoverable(call, &message)?;
    }
    let value = call.value;
    message.is_resendable = value.is_zero() && message.callback_gas_limit == 0;
    let id = send_message(call, message, Address::ZERO, value)?;
    let sender = encode_interoperable_address(call.gateway.chain, call.caller);
    let event = IGateway::MessageSent { sendId: id, sender, recipient, payload, value, attributes };
    call.emit_event(GATEWAY_ADDRESS, &event);
    Ok(id)
}

/// Refuses a `message` that could fail for good without its sender learning of it. A token has burned its amount by now.
fn check_recoverable(call: &PrecompileCall, message: &Message) -> Result<(), Failure> {
    if call.is_direct || message.callback_gas_limit > 0 {
        Ok(())
    } else if message.deadline_ms > 0 {
        Err(IGateway::DeadlineWithoutCallback.into())
    } else if is_transfer_to_zero(message, &call.journal.inner.logs) {
        Err(IGateway::InvalidRecipient { recipient: Address::ZERO }.into())
    } else {
        Ok(())
    }
}

fn apply_attributes(message: &mut Message, attributes: &[Bytes]) -> Result<(), Failure> {
    for (index, attribute) in attributes.iter().enumerate() {
        let create_error = || IGateway::InvalidAttribute { attribute: attribute.clone() };
        let &selector = attribute.first_chunk().ok_or_else(create_error)?;
        if !IAttributesCalls::valid_selector(selector) {
            return Err(IGateway::UnsupportedAttribute { selector: selector.into() }.into());
        }
        if attribute.len() != 4 + 32 || attributes[..index].iter().any(|earlier| earlier.starts_with(&selector)) {
            return Err(create_error().into());
        }
        match IAttributesCalls::abi_decode(attribute).map_err(|_| create_error())? {
            IAttributesCalls::deliverBefore(value) => {
                message.deadline_ms = value.timestamp.saturating_to::<u64>().saturating_mul(1000);
            }
            // Gas limit 0 would make a plain payment, and ERC-7786 always calls the recipient.
            IAttributesCalls::minGasLimit(value) if value.gasLimit.is_zero() => {}
            IAttributesCalls::minGasLimit(value) => message.gas_limit = value.gasLimit.saturating_to(),
            IAttributesCalls::callbackGasLimit(value) => message.callback_gas_limit = value.gasLimit.saturating_to(),
        }
    }
    Ok(())
}

/// The caller supplies the original message, whose id proves its sender and payload.
fn resend_message(call: &mut PrecompileCall, arguments: IGateway::resendCall) -> Result<MessageId, Failure> {
    call.charge_write(0)?;
    if arguments.newGasLimit < arguments.gasLimit {
        let (actual, minimum) = (U256::from(arguments.newGasLimit), U256::from(arguments.gasLimit));
        return Err(IGateway::GasLimitTooLow { gasLimit: actual, minimum }.into());
    }
    let original = Message {
        source: call.gateway.chain,
        destination: ChainId(arguments.destination),
        nonce: arguments.nonce,
        sender: arguments.sender,
        recipient: arguments.recipient,
        deadline_ms: arguments.deadlineMs,
        gas_limit: arguments.gasLimit,
        is_resendable: true,
        payload: arguments.payload.0,
        ..Message::default()
    };
    let original_id = original.compute_id(call.gateway.network_id);
    if !has_message_state(call.journal, original_id, MessageState::Resendable) {
        return Err(IGateway::NotResendable { messageId: original_id }.into());
    }
    replace_message_state(call.journal, original_id, MessageState::None);
    let id = send_message(call, Message { gas_limit: arguments.newGasLimit, ..original }, Address::ZERO, U256::ZERO)?;
    call.emit_event(GATEWAY_ADDRESS, &IGateway::MessageResent { messageId: original_id, newMessageId: id });
    Ok(id)
}

/// Validates `message`, charges its gas, debits `amount` of `asset` from the caller and queues the message.
fn send_message(
    call: &mut PrecompileCall,
    mut message: Message,
    asset: Address,
    amount: U256,
) -> Result<MessageId, Failure> {
    let registry = &call.gateway.registry;
    let destination =
        registry.find_chain(message.destination).ok_or(IGateway::UnknownChain { chainId: message.destination.0 })?;
    if call.gateway.frozen_chains.contains(destination) {
        return Err(IGateway::ChainFrozen { chainId: message.destination.0 }.into());
    }
    message.asset = registry.find_asset(asset).ok_or(IGateway::UnknownAsset { asset })?;
    validate_message(&message, call.gateway.timestamp_ms).map_err(convert_send_error)?;
    if destination == ChainIndex::LEDGER && message.gas_limit > 0 {
        return Err(IGateway::WithdrawalWithCall.into());
    }
    // A call to such a recipient reverts, and so returns its value.
    if message.gas_limit == 0 && !can_spend_payment(call, message.recipient, destination == ChainIndex::LEDGER) {
        return Err(IGateway::InvalidRecipient { recipient: message.recipient }.into());
    }
    call.require_value(if asset.is_zero() { amount } else { U256::ZERO })?;
    // A message without a fee still costs the gas of its delivery, at this chain's price.
    let delivery_gas = if call.gateway.fee_gas_price == 0 { DELIVERY_ENTRY_GAS + message.gas_limit } else { 0 };
    let key_gas = call.gateway.gas_costs.filter(|_| needs_return_key(&message)).map_or(0, |costs| costs.new_key_gas);
    let (prepaid_gas, metered_gas) =
        (delivery_gas + key_gas + message.callback_gas_limit, call.gateway.computation.call_gas);
    call.charge_write(QUEUE_GAS + prepaid_gas)?;
    let fee = pay_for_message(call, destination, &message, asset, amount).inspect_err(|_| {
        if call.gateway.registry.rules_version.has(Feature::RefusedSendRefund) {
            call.undo_charge(prepaid_gas);
            call.gateway.computation.call_gas = metered_gas;
        }
    })?;
    // The amount was part of a balance, so it fits.
    message.amount = amount.saturating_to();
    Ok(call.gateway.queue_message(call.journal, destination, message, fee))
}

/// Debits `amount` of `asset`, and charges the fee of `message`.
fn pay_for_message(
    call: &mut PrecompileCall,
    destination: ChainIndex,
    message: &Message,
    asset: Address,
    amount: U256,
) -> Result<PaidFee, Failure> {
    if asset.is_zero() {
        debit_balance(call.journal, asset, GATEWAY_ADDRESS, amount)?;
    } else {
        debit_balance(call.journal, asset, call.caller, amount)?;
        call.emit_event(asset, &IERC20::Transfer { from: call.caller, to: Address::ZERO, value: amount });
    }
    // A return does not raise this chain's price, so the callback counts now, as if all of it were computation.
    call.gateway.computation.call_gas += message.callback_gas_limit;
    let has_fees = call.gateway.registry.rules_version.has(Feature::MessageFees);
    if has_fees { charge_message_fee(call, destination, message) } else { Ok(PaidFee::default()) }
}

/// Returns `false` if this chain knows that nobody could spend a plain payment to `recipient`.
fn can_spend_payment(call: &mut PrecompileCall, recipient: Address, is_on_ledger: bool) -> bool {
    if recipient.is_zero() || call.gateway.registry.is_precompile(recipient) {
        return false;
    }
    if !call.gateway.has_recipient_checks() {
        return true;
    }
    if is_ethereum_precompile(recipient) || is_asset_address(recipient) {
        return false;
    }
    // A contract's address has no private key, and nothing can be deployed on the ledger. A delegated wallet has one.
    !is_on_ledger || {
        let Ok(account) = call.journal.load_account_with_code(recipient);
        let is_delegated = account.info.code.as_ref().is_some_and(|code| code.is_eip7702());
        (account.info.is_empty_code_hash() || is_delegated) && !account.is_created_locally()
    }
}

fn convert_send_error(error: SendError) -> Failure {
    match error {
        SendError::OwnChain { chain } => IGateway::SendToOwnChain { chainId: chain.0 }.into(),
        SendError::PastDeadline { deadline_ms, timestamp_ms } => {
            IGateway::DeadlinePassed { deadlineMs: deadline_ms, timestampMs: timestamp_ms }.into()
        }
        SendError::PayloadTooLarge { maximum, actual } => {
            IGateway::PayloadTooLarge { size: U256::from(actual), maximum: U256::from(maximum) }.into()
        }
        SendError::PayloadWithoutGas => IGateway::PayloadWithoutGas.into(),
        SendError::GasLimitTooHigh { maximum, actual } | SendError::CallbackGasLimitTooHigh { maximum, actual } => {
            IGateway::GasLimitTooHigh { gasLimit: U256::from(actual), maximum: U256::from(maximum) }.into()
        }
        SendError::WrongNonce { .. } => alloy_sol_types::Revert::from(error.to_string()).into(),
    }
}

/// Only the fee is the ledger's part: the validator that admits the transaction posts the item.
fn charge_forced_inclusion(call: &mut PrecompileCall) -> Result<(), Failure> {
    if !call.gateway.is_ledger {
        return Err(IGateway::LedgerOnly.into());
    }
    let forced = ForcedItem::decode(call.input).ok().flatten();
    let forced = forced.filter(|forced| forced.is_chargeable(call.gateway.registry.rules_version));
    let forced = forced.ok_or(IGateway::InvalidForcedItem)?;
    call.charge_write(compute_forced_inclusion_gas(forced.declared_gas))?;
    let rollup = call.gateway.registry.find_chain(forced.chain).filter(|&index| index != ChainIndex::LEDGER);
    rollup.map(drop).ok_or(IGateway::UnknownChain { chainId: forced.chain.0 }.into())
}
