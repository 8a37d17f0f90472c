//! Recognizes a transfer of OpenZeppelin's token bridges that can never be minted.

use alloy_primitives::{Bytes, Log, U256};
use alloy_sol_types::{SolEvent, SolValue};
use interlane_primitives::{Address, Hash, Message};

use crate::abi::{IERC20, decode_interoperable_address};

/// A bridge takes the tokens just before it sends. The bound keeps the cost of a send constant.
const MAX_SEARCHED_LOGS: usize = 16;

/// Returns whether `message` is a bridge's transfer to address zero, whose tokens the transaction's `logs` have taken.
///
/// Other applications use the same payload types, so the payload alone does not tell.
pub fn is_transfer_to_zero(message: &Message, logs: &[Log]) -> bool {
    let Ok(fields) = <(Bytes, Bytes, U256)>::abi_decode_params(&message.payload) else { return false };
    let (holder, recipient, amount) = (&fields.0, &fields.1, Hash::from(fields.2));
    let Some((chain, holder)) = decode_interoperable_address(holder) else { return false };
    // ERC-20 has the amount as data, and ERC-721 the token's id as a topic.
    let is_debit = |log: &Log| {
        log.topics().starts_with(&[IERC20::Transfer::SIGNATURE_HASH, holder.into_word()])
            && (log.data.data[..] == amount[..] || log.topics().get(3) == Some(&amount))
    };
    // Solidity's conversion to `bytes20` truncates, or pads on the right.
    recipient.iter().take(Address::len_bytes()).all(|&byte| byte == 0)
        && chain == message.source
        && logs.iter().rev().take(MAX_SEARCHED_LOGS).any(is_debit)
        && fields.abi_encode_params() == message.payload
}
