//! The price of the sends of delivered calls (`journal/decisions/forwarding-price.md`).
//!
//! A call takes its whole gas limit of a chain's capacity for deliveries, but can pass most of its fee on. The base fee
//! counts only the gas that was paid to the chain. A second drain time counts all of it, and prices only forwarding.

use alloy_primitives::U256;
use interlane_primitives::{Amount, DrainTime, Feature, GATEWAY_ADDRESS};
use revm::context::JournalTr;

use super::balances::{read_slot, replace_slot};
use super::gateway_state::GatewayState;
use super::{BlockEvm, StateJournal};

/// The gateway's slot with that drain time, while it is ahead of the chain's. It is above those of the channels.
const DRAIN_TIME_SLOT: U256 = U256::from_limbs([1 << 32, 0, 0, 0]);

fn read_drain_time(journal: &mut StateJournal) -> DrainTime {
    let Ok(_) = journal.load_account(GATEWAY_ADDRESS);
    DrainTime(read_slot(journal, GATEWAY_ADDRESS, DRAIN_TIME_SLOT).saturating_to())
}

/// Returns what the running call pays for a message whose fee is `fee`. The chain keeps the excess.
pub fn compute_send_cost(gateway: &GatewayState, journal: &mut StateJournal, fee: Amount) -> Amount {
    if gateway.current_message.is_none() || !gateway.registry.rules_version.has(Feature::ForwardingPrice) {
        return fee;
    }
    let price = gateway.registry.fees.compute_base_fee(read_drain_time(journal).to_ms(), gateway.timestamp_ms);
    (U256::from(fee) * U256::from(price.max(gateway.base_fee)) / U256::from(gateway.base_fee)).saturating_to()
}

impl BlockEvm {
    /// Ends a block whose load is `load_gas` without the `forwarded_gas`. `drain_time` is that of its parent.
    pub fn advance_forwarding_price(&mut self, drain_time: DrainTime, load_gas: u64, forwarded_gas: u64) {
        let (gateway, journal) = (&self.0.ctx.chain, &mut self.0.ctx.journaled_state);
        if !gateway.registry.rules_version.has(Feature::ForwardingPrice) {
            return;
        }
        let (start, timestamp_ms) = (read_drain_time(journal), gateway.timestamp_ms);
        if forwarded_gas > 0 || start > drain_time.max(DrainTime::from_ms(timestamp_ms)) {
            let gas = load_gas.saturating_add(forwarded_gas);
            let end = gateway.registry.fees.advance_drain_time(start.max(drain_time), timestamp_ms, gas);
            replace_slot(journal, GATEWAY_ADDRESS, DRAIN_TIME_SLOT, U256::from(end.0));
        }
        journal.commit_tx();
    }
}
