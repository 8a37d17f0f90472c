//! The gateway's storage slot at the id of a message of this chain.

use alloy_primitives::U256;
use interlane_primitives::{FeeParameters, GATEWAY_ADDRESS, Message, MessageId};

use super::StateJournal;
use super::balances::{read_slot, replace_slot};
use super::prices::GasCosts;

/// The lowest 64 bits of the slot.
#[derive(Clone, Copy)]
pub enum MessageState {
    None = 0,
    Resendable = 1,
    /// It was sent with a callback or a resend flag, and no return has used them.
    AwaitsReturn = 2,
}

/// Returns whether a send of `message` stores [`MessageState::AwaitsReturn`], from rules version 2 on.
pub fn needs_return_key(message: &Message) -> bool {
    message.is_resendable || message.callback_gas_limit > 0
}

pub fn has_message_state(journal: &mut StateJournal, id: MessageId, state: MessageState) -> bool {
    read_slot(journal, GATEWAY_ADDRESS, id.into()).as_limbs()[0] == state as u64
}

pub fn replace_message_state(journal: &mut StateJournal, id: MessageId, state: MessageState) {
    replace_slot(journal, GATEWAY_ADDRESS, id.into(), U256::from(state as u8));
}

/// Stores [`MessageState::AwaitsReturn`], and in the other bits any `callback_costs`.
pub fn await_return(journal: &mut StateJournal, id: MessageId, callback_costs: Option<GasCosts>) {
    let mut limbs = [MessageState::AwaitsReturn as u64, 0, 0, 0];
    if let Some(GasCosts { new_key_gas, code_byte_gas, log_byte_gas }) = callback_costs {
        limbs[1..].copy_from_slice(&[new_key_gas, code_byte_gas, log_byte_gas]);
    }
    replace_slot(journal, GATEWAY_ADDRESS, id.into(), U256::from_limbs(limbs));
}

/// Returns the costs that [`await_return`] stored. Rules version 2 stored none, so its messages get the lowest.
pub fn read_callback_costs(journal: &mut StateJournal, id: MessageId) -> GasCosts {
    match read_slot(journal, GATEWAY_ADDRESS, id.into()).into_limbs() {
        [_, 0, ..] => FeeParameters::default().into(),
        [_, new_key_gas, code_byte_gas, log_byte_gas] => GasCosts { new_key_gas, code_byte_gas, log_byte_gas },
    }
}
