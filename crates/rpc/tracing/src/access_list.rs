//! `eth_createAccessList`.

use alloy_primitives::U256;
use alloy_rpc_types_eth::AccessListResult;
use interlane_execution::{CallRequest, ChainState};
use interlane_primitives::Registry;
use revm_inspectors::access_list::AccessListInspector;

use crate::{Limits, Result};

/// A list changes the remaining gas, and so can change what the call accesses.
const MAX_ROUND_COUNT: usize = 4;

/// Returns the accounts and slots that the code of `request` accesses, and its gas with that list.
pub fn create_access_list(
    state: &ChainState,
    mut request: CallRequest,
    registry: &Registry,
    limits: Limits,
) -> Result<AccessListResult> {
    for round in 1.. {
        limits.check_deadline()?;
        let inspector = AccessListInspector::new(request.access_list.clone());
        let mut simulator = state.start_simulation(&request, registry)?;
        let (inspector, outcome) = simulator.run_with_tracer(inspector, |simulator| simulator.run_call(&request));
        let (outcome, access_list) = (outcome?, inspector.into_access_list());
        if access_list == request.access_list || round == MAX_ROUND_COUNT {
            let (gas_used, error) = (U256::from(outcome.gas_used), outcome.require_success().err());
            let error = error.map(|error| error.to_string());
            return Ok(AccessListResult { access_list: request.access_list, gas_used, error });
        }
        request.access_list = access_list;
    }
    unreachable!("the last round returns")
}
