//! Gas estimates that still hold when the transaction runs a little later (`journal/decisions/calls-and-estimates.md`).

use interlane_primitives::Registry;
use revm::context::result::HaltReason;

use crate::call::run_call;
use crate::gas::{FEE_HEADROOM_FACTOR, MAX_TRANSACTION_GAS, TRANSFER_GAS};
use crate::{CallError, CallRequest, ChainState, TransactionError};

/// An estimate that has simulated this much gas tries no further scenario.
const MAX_SIMULATED_GAS: u64 = 16 * MAX_TRANSACTION_GAS;

/// What may happen between an estimate and the execution of its transaction.
#[derive(Clone, Copy, Default)]
struct Scenario {
    /// The same call executes first, in the estimate's own block.
    is_repeated: bool,
    later_block_count: u64,
    delay_ms: u64,
}

const LATER_SCENARIOS: [Scenario; 4] = [
    Scenario { is_repeated: false, later_block_count: 1, delay_ms: 1_000 },
    Scenario { is_repeated: true, later_block_count: 1, delay_ms: 1_000 },
    Scenario { is_repeated: true, later_block_count: 0, delay_ms: 0 },
    Scenario { is_repeated: false, later_block_count: 2, delay_ms: 60_000 },
];

impl ChainState {
    /// Returns a gas limit with which `request` succeeds now, within 2% of the lowest, and raises it for each of a few
    /// later situations in which `request` needs more. A gas limit of at least 21,000 in `request` bounds the result.
    ///
    /// The gas that pays for messages' fees gets headroom, because their destinations' prices can rise.
    pub fn estimate_gas(&self, request: &CallRequest, registry: &Registry) -> Result<u64, CallError> {
        let affordable_gas = self.validate_call(request)?;
        if affordable_gas < TRANSFER_GAS {
            return Err(self.describe_insufficient_funds(request, TRANSFER_GAS));
        }
        let requested_gas = request.gas_limit.filter(|&limit| limit >= TRANSFER_GAS).unwrap_or(u64::MAX);
        let allowance = requested_gas.min(affordable_gas).min(MAX_TRANSACTION_GAS);
        let mut estimator = Estimator { state: self, request, registry, allowance, simulated_gas: 0, fee_gas: 0 };
        // No lower limit exists, so a transfer needs one run instead of two.
        if request.input.is_empty()
            && request.to.is_some_and(|to| !self.may_have_code(to))
            && estimator.run_scenario(Scenario::default(), TRANSFER_GAS).is_ok()
        {
            return Ok(TRANSFER_GAS);
        }
        let mut estimate = estimator.find_gas_limit(Scenario::default(), 0).map_err(|error| match error {
            CallError::Halted(HaltReason::OutOfGas(_))
            | CallError::Invalid(TransactionError::GasLimitTooLow { .. }) => CallError::ExceedsAllowance(allowance),
            error => error,
        })?;
        // The gas of a transfer, and of the gateway and the tokens, depends only on the input and the prices.
        if request.to.is_none_or(|to| self.may_have_code(to)) {
            for scenario in LATER_SCENARIOS {
                if estimator.simulated_gas < MAX_SIMULATED_GAS && estimator.run_scenario(scenario, estimate).is_err() {
                    // No gas limit helps a call that fails anyway, for example past its deadline.
                    estimate = estimator.find_gas_limit(scenario, estimate).unwrap_or(estimate);
                }
            }
        }
        Ok(allowance.min(estimate + (FEE_HEADROOM_FACTOR - 1) * estimator.fee_gas))
    }
}

struct Estimator<'a> {
    state: &'a ChainState,
    request: &'a CallRequest,
    registry: &'a Registry,
    /// The highest gas limit to try.
    allowance: u64,
    simulated_gas: u64,
    /// The most gas that a run has paid for messages' fees.
    fee_gas: u64,
}

impl Estimator<'_> {
    /// Returns about the lowest gas limit above `insufficient` with which the call succeeds in `scenario`.
    fn find_gas_limit(&mut self, scenario: Scenario, insufficient: u64) -> Result<u64, CallError> {
        let mut sufficient = self.allowance;
        let gas_used = self.run_scenario(scenario, sufficient)?;
        let mut insufficient = insufficient.max(gas_used - 1);
        // Most calls need exactly what they use, and most others a little more, for refunds and the 63/64 rule.
        let mut guesses = [gas_used, gas_used + gas_used / 3].into_iter();
        // The first guess is tried even if it is close to the allowance, so that a transfer is exact.
        let mut tolerance = 1;
        while sufficient.saturating_sub(insufficient) > tolerance {
            let guess = guesses.find(|&guess| insufficient < guess && guess < sufficient);
            let gas_limit = guess.unwrap_or(sufficient.midpoint(insufficient).min(2 * insufficient));
            match self.run_scenario(scenario, gas_limit) {
                Ok(_) => sufficient = gas_limit,
                Err(_) => insufficient = gas_limit,
            }
            tolerance = sufficient / 64;
        }
        Ok(sufficient)
    }

    /// Returns the gas that the call uses.
    fn run_scenario(&mut self, scenario: Scenario, gas_limit: u64) -> Result<u64, CallError> {
        let mut machine = self.state.start_simulation(self.request, self.registry);
        let mut run_counted = |machine: &mut _, gas_limit| {
            let result = run_call(machine, self.request, gas_limit).map(|outcome| {
                self.fee_gas = self.fee_gas.max(outcome.sent_fees.gas);
                outcome.gas_used
            });
            self.simulated_gas += result.as_ref().copied().unwrap_or(gas_limit);
            result
        };
        if scenario.is_repeated {
            run_counted(&mut machine, self.allowance)?;
        }
        machine.advance_block(scenario.later_block_count, scenario.delay_ms);
        run_counted(&mut machine, gas_limit)
    }
}
