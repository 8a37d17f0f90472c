//! What the fee of a consumed message buys on its destination, and who receives it (`journal/decisions/message-fees.md`).

use alloy_primitives::U256;
use interlane_primitives::{Amount, Message};

use crate::gas::{LOAD_GAS_PER_BYTE, compute_message_gas};

/// The fee of a message. A source whose verifiers lie can set any fee that its balance covers.
#[derive(Clone, Copy)]
pub(crate) struct IncomingFee {
    pub amount: Amount,
    message_gas: u64,
    call_gas: u64,
    payload_length: u64,
}

impl IncomingFee {
    pub fn new(message: &Message) -> Self {
        let message_gas = compute_message_gas(message.gas_limit, message.payload.len());
        Self {
            amount: message.get_fee(),
            message_gas,
            call_gas: message.gas_limit,
            payload_length: message.payload.len() as u64,
        }
    }

    /// Returns what each unit of the message's gas has paid. Its call pays for further sends at this price.
    pub fn compute_gas_price(&self) -> Amount {
        self.amount / Amount::from(self.message_gas)
    }

    /// Returns the gas that raises the destination's price: the message's own and the `computation_gas` of its call,
    /// reduced to the part of the message that the fee buys at `base_fee`.
    pub fn compute_load_gas(&self, base_fee: u64, computation_gas: u64) -> u64 {
        let message_gas = Amount::from(self.message_gas);
        let paid_gas = message_gas.min(self.amount / Amount::from(base_fee));
        let load_gas = self.message_gas.max(LOAD_GAS_PER_BYTE * self.payload_length).saturating_add(computation_gas);
        (Amount::from(load_gas) * paid_gas / message_gas) as u64
    }

    /// Returns the part of the fee that the chain has earned, if its call has passed `forwarded_amount` on.
    ///
    /// The sender may be the relayer, so `reward` counts only up to `share_percent` of the result.
    pub fn deduct_forwarded(self, forwarded_amount: Amount, reward: Amount, share_percent: u64) -> Self {
        let remainder = self.amount - forwarded_amount;
        let kept_with_share = U256::from(remainder - reward) * U256::from(100) / U256::from(100 - share_percent);
        Self { amount: remainder.min(kept_with_share.saturating_to()), ..self }
    }

    /// Returns the relayer's share. It excludes what the call can spend, so no outcome and no delay changes it.
    pub fn compute_reward(&self, share_percent: u64) -> Amount {
        let share = U256::from(self.amount) * U256::from(share_percent) / U256::from(100);
        share.saturating_to::<Amount>().min(self.amount - self.compute_gas_price() * Amount::from(self.call_gas))
    }
}
