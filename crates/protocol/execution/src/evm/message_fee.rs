//! What a send pays its destination, and the rate at which a channel accepts messages (`journal/decisions/message-fees.md`).

use alloy_primitives::U256;
use interlane_primitives::{Amount, ChainIndex, DrainTime, FeeParameters, GATEWAY_ADDRESS, Message};

use super::balances::{read_slot, replace_slot};
use super::forwarding_price::compute_send_cost;
use super::precompile::{Failure, PrecompileCall};
use crate::abi::IGateway;
use crate::gas::compute_message_gas;

/// A channel's token bucket holds this much of its destination's target.
const BUCKET_CAPACITY_MS: u64 = 10_000;
/// It refills at this multiple of the target, so a sender that keeps it empty raises the destination's price.
const BUCKET_REFILL_FACTOR: u64 = 2;

/// The fee of one send, and the gas that paid for it.
#[derive(Clone, Copy, Debug, Default)]
pub struct PaidFee {
    pub amount: Amount,
    pub gas: u64,
}

/// Takes the gas of `message` from the bucket of its channel, and charges its fee as gas.
///
/// Both refusals revert, so the caller keeps its remaining gas and the source's price does not count it.
pub fn charge_message_fee(
    call: &mut PrecompileCall,
    destination: ChainIndex,
    message: &Message,
) -> Result<PaidFee, Failure> {
    let parameters = call.gateway.registry.chain_fees[usize::from(destination.0)];
    let message_gas = compute_message_gas(message.gas_limit, message.payload.len());
    take_channel_gas(call, destination, message, &parameters, message_gas)?;
    let gas_price = call.gateway.fee_gas_price;
    if gas_price == 0 {
        return Ok(PaidFee::default());
    }
    let drain_times = &call.gateway.drain_times_ms;
    let drain_time_ms =
        drain_times.binary_search_by_key(&destination, |&(chain, _)| chain).map_or(0, |index| drain_times[index].1);
    let base_fee = parameters.compute_base_fee(drain_time_ms, call.gateway.timestamp_ms);
    let amount = Amount::from(message_gas) * Amount::from(base_fee);
    let cost = compute_send_cost(call.gateway, call.journal, amount);
    let (required_gas, available_gas) = (cost.div_ceil(gas_price), call.get_remaining_gas());
    let gas = u64::try_from(required_gas).ok().filter(|&gas| gas <= available_gas);
    let gas = gas.ok_or_else(|| IGateway::InsufficientGasForFee {
        fee: U256::from(cost),
        requiredGas: U256::from(required_gas),
        availableGas: U256::from(available_gas),
    })?;
    call.charge_gas(gas)?;
    Ok(PaidFee { amount, gas })
}

/// The gateway's storage slot at the destination's index holds the time at which the bucket is full again.
fn take_channel_gas(
    call: &mut PrecompileCall,
    destination: ChainIndex,
    message: &Message,
    parameters: &FeeParameters,
    message_gas: u64,
) -> Result<(), Failure> {
    let (slot, timestamp_ms) = (U256::from(destination.0), call.gateway.timestamp_ms);
    let full_time = DrainTime(read_slot(call.journal, GATEWAY_ADDRESS, slot).saturating_to());
    let next_full_time =
        parameters.advance_drain_time(full_time, timestamp_ms, message_gas.div_ceil(BUCKET_REFILL_FACTOR));
    let empty_time = DrainTime::from_ms(timestamp_ms.saturating_add(BUCKET_CAPACITY_MS / BUCKET_REFILL_FACTOR));
    // A full bucket takes any message, however low the target is.
    if next_full_time > empty_time && full_time > DrainTime::from_ms(timestamp_ms) {
        return Err(IGateway::ChannelRateExceeded { chainId: message.destination.0 }.into());
    }
    replace_slot(call.journal, GATEWAY_ADDRESS, slot, U256::from(next_full_time.0));
    Ok(())
}
