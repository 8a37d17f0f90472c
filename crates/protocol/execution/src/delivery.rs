//! Executes the messages and returns of a delivery. Each consumed entry gets its own receipt.

use alloy_primitives::U256;
use alloy_sol_types::{SolCall, SolError};
use interlane_channel::{Consumed, ProvenDelivery, check_proof_window};
use interlane_primitives::limits::{DELIVERY_ENTRY_GAS, MAX_MESSAGE_GAS, MAX_PAYLOAD_BYTES};
use interlane_primitives::{
    Address, Amount, AssetIndex, ChainId, Feature, GATEWAY_ADDRESS, Hash, InputContent, Message, MessageId,
    QueueEntries, Return, ReturnReason,
};

use crate::abi::IRecipient::receiveMessageCall;
use crate::abi::{IERC20, IGateway, IReturnCallback, describe_delivery, encode_interoperable_address};
use crate::evm::{BlockEvm, CallOutcome, GasCosts, encode_log};
use crate::executor::BlockExecutor;
use crate::incoming_fee::IncomingFee;
use crate::prefetch::PREFETCH_ITEM_COUNT;
use crate::supply::Flow;
use crate::{ExecutionError, Origin, Receipt, compute_return_hash};

impl BlockExecutor<'_> {
    /// Consumes the entries of `proven` that are next in their queue and fit `available_gas`.
    pub fn execute_delivery(&mut self, proven: &ProvenDelivery, mut available_gas: u64) -> Result<(), ExecutionError> {
        let delivery = proven.delivery();
        let (height, anchor_height, window) = (delivery.header.height, self.input.anchor.height, self.proof_window);
        if check_proof_window(height, anchor_height, window).is_err() {
            return Ok(());
        }
        // A node that lacks the header must not skip the delivery, because other nodes execute it.
        let (hash, header) = self.base.get_finalized_header(height).ok_or(ExecutionError::MissingHeader(height))?;
        let Ok(verified) = proven.verify_finality(anchor_height, window, |_| (hash, header.chains_root)) else {
            return Ok(());
        };
        // Settlement credited the releases to the channel record's index, whichever peer the record names.
        if delivery.entries.iter_release_indexes().next().is_some()
            && delivery.channel.proof.index != self.parent.0.context.index
        {
            return Ok(());
        }
        let Ok(first_offset) = self.evm.gateway().channels.find_next_offset(verified) else { return Ok(()) };
        // Forcing is free and bypasses the sequencers, so it earns nothing unless it is the chain's only route.
        let is_rewarded = self.parent.is_ledger() || matches!(self.input.content, InputContent::Batches(_));
        let payee = delivery.payee.filter(|_| is_rewarded);
        for index in delivery.start + first_offset as u64..delivery.end() {
            if !self.has_release_capacity() {
                break;
            }
            self.prefetch_later_messages(&delivery.entries, (index - delivery.start) as usize);
            let gateway = self.evm.gateway();
            let Some(consumed) = gateway.channels.consume_next(verified, &mut available_gas) else { break };
            let is_old_entry = delivery.entries.get_log_length((index - delivery.start) as usize).is_none();
            gateway.flows.consumed_old_count += u64::from(is_old_entry);
            match consumed {
                Consumed::Void => {}
                Consumed::Executable { id, message } => {
                    let outcome = self.evm.execute_message(id, message)?;
                    let return_reason = (!outcome.is_success).then_some(ReturnReason::Reverted);
                    if return_reason.is_some() {
                        self.evm.gateway().channels.return_reverted(verified, id, message);
                    }
                    self.finish_message(id, message, return_reason, outcome, payee);
                }
                Consumed::Expired { id, message } => {
                    self.finish_message(id, message, Some(ReturnReason::Expired), CallOutcome::default(), payee);
                }
                Consumed::Returned(entry) => {
                    self.receipts.extend(self.evm.execute_return(delivery.queue().producer, index, entry)?);
                }
            }
        }
        Ok(())
    }

    fn finish_message(
        &mut self,
        id: MessageId,
        message: &Message,
        return_reason: Option<ReturnReason>,
        outcome: CallOutcome,
        payee: Option<Address>,
    ) {
        let [whole_gas, earned_gas] = self.evm.settle_fee(message, &outcome, payee);
        self.load_gas += earned_gas;
        self.forwarded_gas += whole_gas - earned_gas;
        self.receipts.push(create_message_receipt(id, message, return_reason, outcome));
    }

    /// Precedes the entry at `offset`. The first messages were prefetched with the delivery's neighbors in its batch.
    fn prefetch_later_messages(&mut self, entries: &QueueEntries, offset: usize) {
        if let QueueEntries::Messages(messages) = entries
            && offset > 0
            && offset.is_multiple_of(PREFETCH_ITEM_COUNT)
        {
            self.hash_new_receipts();
            self.evm.prefetch_messages(&messages[offset..messages.len().min(offset + PREFETCH_ITEM_COUNT)]);
        }
    }
}

impl BlockEvm {
    /// Credits and calls the recipient. After a failure, neither has happened.
    pub(crate) fn execute_message(&mut self, id: MessageId, message: &Message) -> Result<CallOutcome, ExecutionError> {
        let &Message { recipient, amount, .. } = message;
        let Some(asset) = self.find_asset_address(message.asset) else {
            return Ok(CallOutcome::from_revert(IGateway::UnknownAsset { asset: Address::ZERO }.abi_encode()));
        };
        // Only a source whose verifiers lie sends a message over the limits.
        let (gas_limit, size) = (message.gas_limit, message.payload.len());
        let has_limits = self.gateway().registry.rules_version.has(Feature::IncomingMessageLimits);
        let mut outcome = if has_limits && gas_limit > MAX_MESSAGE_GAS {
            let error =
                IGateway::GasLimitTooHigh { gasLimit: U256::from(gas_limit), maximum: U256::from(MAX_MESSAGE_GAS) };
            CallOutcome::from_revert(error.abi_encode())
        } else if has_limits && size > MAX_PAYLOAD_BYTES {
            let error = IGateway::PayloadTooLarge { size: U256::from(size), maximum: U256::from(MAX_PAYLOAD_BYTES) };
            CallOutcome::from_revert(error.abi_encode())
        } else if gas_limit == 0 {
            self.credit_balance(asset, recipient, amount);
            CallOutcome { is_success: true, ..CallOutcome::default() }
        } else if self.has_code(recipient) {
            self.call_recipient(id, message, asset)?
        } else {
            CallOutcome::from_revert(IGateway::RecipientHasNoCode { recipient }.abi_encode())
        };
        if outcome.is_success {
            self.gateway().flows.record_flow(Flow::Received, message.asset, amount, message.terms.is_none());
            prepend_credit_log(&mut outcome, asset, recipient, amount);
            if self.gateway().registry.rules_version.has(Feature::PaymentLogs) {
                outcome.logs.push(encode_log(GATEWAY_ADDRESS, &describe_delivery(id, message, asset)));
            }
        }
        Ok(outcome)
    }

    fn call_recipient(
        &mut self,
        id: MessageId,
        message: &Message,
        asset: Address,
    ) -> Result<CallOutcome, ExecutionError> {
        let &Message { source, sender, recipient, amount, gas_limit, .. } = message;
        // The native asset arrives as the call's value.
        let (holder, value) = if asset.is_zero() { (GATEWAY_ADDRESS, amount) } else { (recipient, 0) };
        self.credit_balance(asset, holder, amount);
        self.gateway().current_message = Some(IGateway::getCurrentMessageReturn {
            messageId: id,
            source: source.0,
            sender,
            recipient,
            asset,
            amount: U256::from(amount),
        });
        let sender = encode_interoperable_address(source, sender);
        let input = receiveMessageCall { receiveId: id, sender, payload: message.payload.clone().into() }.abi_encode();
        let expected_output = Hash::right_padding_from(&receiveMessageCall::SELECTOR);
        let gas_price = IncomingFee::new(message).compute_gas_price();
        let costs = message.terms.map(|terms| self.gateway().registry.get_call_costs(terms.fee_change_count));
        let outcome = self.run_with_send_costs(costs, |evm| {
            evm.run_gateway_call(recipient, value, input, gas_limit, gas_price, Some(expected_output))
        })?;
        self.gateway().current_message = None;
        if !outcome.is_success {
            self.undo_credit(asset, holder, amount);
        }
        Ok(outcome)
    }

    /// From rules version 3 on, gives `run` the `costs` for which its gas limit was chosen, instead of the block's.
    fn run_with_send_costs<T>(&mut self, costs: Option<GasCosts>, run: impl FnOnce(&mut BlockEvm) -> T) -> T {
        if !self.gateway().registry.rules_version.has(Feature::SendTimeGasCosts) {
            return run(self);
        }
        let block_costs = self.replace_gas_costs(costs);
        let result = run(self);
        self.replace_gas_costs(block_costs);
        result
    }

    /// Pays out the fee of a consumed message, less the fees that the messages of its `outcome` carry on.
    ///
    /// Returns the load gas of the whole fee, and of the part that this chain has earned.
    pub(crate) fn settle_fee(&mut self, message: &Message, outcome: &CallOutcome, payee: Option<Address>) -> [u64; 2] {
        let (fee, gateway) = (IncomingFee::new(message), self.gateway());
        if fee.amount == 0 {
            return [0; 2];
        }
        gateway.flows.record_flow(Flow::Received, AssetIndex::NATIVE, fee.amount, false);
        let (forwarded_amount, share_percent) = (outcome.sent_fees.amount, gateway.registry.fees.relayer_share_percent);
        let payee = payee.filter(|&payee| !gateway.registry.is_precompile(payee));
        let reward = payee.map_or(0, |_| fee.compute_reward(share_percent));
        let earned_fee = match gateway.registry.rules_version.has(Feature::ForwardingPrice) {
            true => fee.deduct_forwarded(forwarded_amount, reward, share_percent),
            false => fee,
        };
        let load_gas = [fee, earned_fee].map(|fee| fee.compute_load_gas(gateway.base_fee, outcome.computation_gas));
        if let Some(payee) = payee {
            self.credit_balance(Address::ZERO, payee, reward);
        }
        // The call spends at most its gas limit at the message's price, which the reward excludes.
        let kept_amount = fee.amount - forwarded_amount - reward;
        self.credit_balance(Address::ZERO, self.get_fee_account(), kept_amount);
        load_gas
    }

    /// Pays the sender, and only then runs its callback, whose failure changes nothing.
    ///
    /// It does not raise this chain's price: the send has counted the callback, and a lying destination can repeat it.
    pub(crate) fn execute_return(
        &mut self,
        destination: ChainId,
        index: u64,
        entry: &Return,
    ) -> Result<Option<Receipt>, ExecutionError> {
        let &Return { message_id, nonce, sender, amount, .. } = entry;
        // Only a destination whose verifier quorum lies can name an asset that this chain never sent.
        let Some(asset) = self.find_asset_address(entry.asset) else { return Ok(None) };
        let expired = entry.reason == ReturnReason::Expired;
        self.credit_balance(asset, sender, amount);
        self.gateway().flows.record_flow(Flow::Returned, entry.asset, amount, entry.terms.is_none());
        // A lying destination can repeat a return, or invent a message at a used nonce. It pays for those itself.
        let has_effects = entry.is_resendable || entry.callback_gas_limit > 0;
        let has_costs = entry.terms.is_some() && entry.callback_gas_limit > 0;
        let callback_costs = has_costs.then(|| self.get_callback_costs(message_id));
        let is_authorized = entry.terms.is_none() || (has_effects && self.claim_return(message_id));
        if is_authorized && entry.is_resendable && !expired {
            self.allow_resend(message_id);
        }
        let mut outcome = CallOutcome::default();
        if is_authorized && entry.callback_gas_limit > 0 {
            let call = IReturnCallback::onMessageReturnedCall {
                messageId: message_id,
                destination: destination.0,
                asset,
                amount: U256::from(amount),
                expired,
            };
            outcome = self.run_with_send_costs(callback_costs, |evm| {
                evm.run_gateway_call(sender, 0, call.abi_encode(), entry.callback_gas_limit, 0, None)
            })?;
        }
        outcome.gas_used += DELIVERY_ENTRY_GAS;
        prepend_credit_log(&mut outcome, asset, sender, amount);
        if self.gateway().registry.rules_version.has(Feature::PaymentLogs) {
            // A return of rules version 1 does not name the recipient.
            let message = entry.terms.as_ref().map(|terms| &terms.message);
            let event = IGateway::PaymentReturned {
                messageId: message_id,
                sender,
                referenceId: message.map_or(Hash::ZERO, Message::get_reference),
                destination: destination.0,
                recipient: message.map_or(Address::ZERO, |message| message.recipient),
                asset,
                amount: U256::from(amount),
            };
            outcome.logs.push(encode_log(GATEWAY_ADDRESS, &event));
        }
        outcome.logs.push(if expired {
            let event = IGateway::MessageRefunded { messageId: message_id, destination: destination.0, nonce };
            encode_log(GATEWAY_ADDRESS, &event)
        } else {
            let event = IGateway::ValueReturned { messageId: message_id, destination: destination.0, nonce };
            encode_log(GATEWAY_ADDRESS, &event)
        });
        let origin = Origin::Return { destination, index, entry: Box::new(entry.clone()) };
        Ok(Some(Receipt { is_success: true, ..outcome.into_receipt(compute_return_hash(message_id), origin) }))
    }

    fn find_asset_address(&mut self, asset: AssetIndex) -> Option<Address> {
        self.gateway().registry.get_asset(asset).map(|spec| spec.address)
    }
}

pub(crate) fn create_message_receipt(
    id: MessageId,
    message: &Message,
    return_reason: Option<ReturnReason>,
    mut outcome: CallOutcome,
) -> Receipt {
    let (source, nonce) = (message.source.0, message.nonce);
    outcome.logs.push(if return_reason == Some(ReturnReason::Expired) {
        encode_log(GATEWAY_ADDRESS, &IGateway::MessageExpired { messageId: id, source, nonce })
    } else {
        let event = IGateway::MessageExecuted { messageId: id, source, nonce, success: outcome.is_success };
        encode_log(GATEWAY_ADDRESS, &event)
    });
    outcome.gas_used += DELIVERY_ENTRY_GAS;
    let origin = Origin::Message { id, message: Box::new(message.clone()), return_reason };
    outcome.into_receipt(id, origin)
}

/// Shows an arriving token as a mint, so that balances computed from `Transfer` logs are right.
fn prepend_credit_log(outcome: &mut CallOutcome, asset: Address, holder: Address, amount: Amount) {
    if !asset.is_zero() {
        let event = IERC20::Transfer { from: Address::ZERO, to: holder, value: U256::from(amount) };
        outcome.logs.insert(0, encode_log(asset, &event));
    }
}
