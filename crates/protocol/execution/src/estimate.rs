//! Gas estimates that still hold when the transaction runs a little later (`journal/decisions/calls-and-estimates.md`).

use alloy_primitives::U256;
use interlane_primitives::limits::MAX_MESSAGE_GAS;
use interlane_primitives::{Message, MessageId, Registry};
use revm::context::result::HaltReason;

use crate::gas::{FEE_HEADROOM_FACTOR, MAX_TRANSACTION_GAS, TRANSFER_GAS};
use crate::{CallError, CallOutcome, CallRequest, ChainState, Simulator, TransactionError};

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
        let start = || self.start_simulation(request, registry);
        let requested_gas = request.gas_limit.filter(|&limit| limit >= TRANSFER_GAS).unwrap_or(u64::MAX);
        if let Some((id, message)) = request.decode_delivery(self.header().chain) {
            return estimate_message_gas(&start, id, &message, requested_gas);
        }
        let overridden =
            request.overrides.as_ref().and_then(|overrides| overrides.accounts.get(&request.from)?.balance);
        let balance = overridden.unwrap_or_else(|| U256::from(self.get_account(request.from).balance));
        let affordable_gas = request.validate(balance, self.is_ledger())?;
        if affordable_gas < TRANSFER_GAS {
            return Err(request.describe_insufficient_funds(balance, TRANSFER_GAS));
        }
        let allowance = requested_gas.min(affordable_gas).min(MAX_TRANSACTION_GAS);
        let run = |simulator: &mut Simulator, gas_limit| simulator.run_validated_call(request, gas_limit);
        let has_code = request.may_run_code(self);
        let mut estimator = Estimator { start: &start, run: &run, allowance, simulated_gas: 0, fee_gas: 0 };
        // No lower limit exists, so a transfer needs one run instead of two.
        if request.input.is_empty() && !has_code && estimator.run_scenario(Scenario::default(), TRANSFER_GAS).is_ok() {
            return Ok(TRANSFER_GAS);
        }
        estimator.estimate_gas(has_code)
    }
}

/// Like [`ChainState::estimate_gas`], for the gas limit of `message`, up to `max_gas`. `start` returns the state that it
/// arrives in.
pub fn estimate_message_gas(
    start: &dyn Fn() -> Result<Simulator, CallError>,
    id: MessageId,
    message: &Message,
    max_gas: u64,
) -> Result<u64, CallError> {
    let run = |simulator: &mut Simulator, gas_limit| simulator.run_recipient(id, message, gas_limit);
    Estimator { start, run: &run, allowance: max_gas.min(MAX_MESSAGE_GAS), simulated_gas: 0, fee_gas: 0 }
        .estimate_gas(true)
}

struct Estimator<'a> {
    start: &'a dyn Fn() -> Result<Simulator, CallError>,
    /// Runs the call with a gas limit.
    run: &'a dyn Fn(&mut Simulator, u64) -> Result<CallOutcome, CallError>,
    /// The highest gas limit to try.
    allowance: u64,
    simulated_gas: u64,
    /// The most gas that a run has paid for messages' fees.
    fee_gas: u64,
}

impl Estimator<'_> {
    fn estimate_gas(mut self, has_later_scenarios: bool) -> Result<u64, CallError> {
        let mut estimate = self.find_gas_limit(Scenario::default(), 0).map_err(|error| match error {
            CallError::Halted(HaltReason::OutOfGas(_))
            | CallError::Invalid(TransactionError::GasLimitTooLow { .. }) => {
                CallError::ExceedsAllowance(self.allowance)
            }
            error => error,
        })?;
        for scenario in LATER_SCENARIOS.into_iter().filter(|_| has_later_scenarios) {
            if self.simulated_gas < MAX_SIMULATED_GAS && self.run_scenario(scenario, estimate).is_err() {
                // No gas limit helps a call that fails anyway, for example past its deadline.
                estimate = self.find_gas_limit(scenario, estimate).unwrap_or(estimate);
            }
        }
        Ok(self.allowance.min(estimate + (FEE_HEADROOM_FACTOR - 1) * self.fee_gas))
    }

    /// Returns about the lowest gas limit above `insufficient` with which the call succeeds in `scenario`.
    fn find_gas_limit(&mut self, scenario: Scenario, insufficient: u64) -> Result<u64, CallError> {
        let mut sufficient = self.allowance;
        let gas_used = self.run_scenario(scenario, sufficient)?;
        let mut insufficient = insufficient.max(gas_used.saturating_sub(1));
        // Most calls need exactly what they use, and most others a little more, for refunds and the 63/64 rule.
        let mut guesses = [gas_used, gas_used + gas_used / 3].into_iter();
        // The first guess is tried even if it is close to the allowance, so that a transfer is exact.
        let mut tolerance = 1;
        while sufficient.saturating_sub(insufficient) > tolerance {
            let guess = guesses.find(|&guess| insufficient < guess && guess < sufficient);
            let gas_limit = guess.unwrap_or(sufficient.midpoint(insufficient).min(2 * insufficient.max(1)));
            match self.run_scenario(scenario, gas_limit) {
                Ok(_) => sufficient = gas_limit,
                Err(_) => insufficient = gas_limit,
            }
            tolerance = (sufficient / 64).max(1);
        }
        Ok(sufficient)
    }

    /// Returns the gas that the call uses.
    fn run_scenario(&mut self, scenario: Scenario, gas_limit: u64) -> Result<u64, CallError> {
        let mut simulator = (self.start)()?;
        let mut run_counted = |simulator: &mut _, gas_limit| {
            let result = (self.run)(simulator, gas_limit).and_then(CallOutcome::require_success).map(|outcome| {
                self.fee_gas = self.fee_gas.max(outcome.sent_fees.gas);
                outcome.gas_used
            });
            self.simulated_gas += result.as_ref().copied().unwrap_or(gas_limit);
            result
        };
        if scenario.is_repeated {
            run_counted(&mut simulator, self.allowance)?;
        }
        simulator.advance_block(scenario.later_block_count, scenario.delay_ms);
        run_counted(&mut simulator, gas_limit)
    }
}
