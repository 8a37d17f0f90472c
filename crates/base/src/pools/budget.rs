//! Bounds the work that one proposal takes to build and to verify.

use interlane_primitives::Parameters;

use crate::Config;

/// The unit of work is the check of one release, which takes about 1 µs.
const WORK_PER_MARGIN_MS: usize = 128;
/// The work of one signature in a batch.
pub(super) const SIGNATURE_WORK: usize = 16;

/// The work that one pool may still add to a block. One operation may exceed it, so that the largest is not excluded.
#[derive(Clone, Copy)]
pub(crate) struct WorkBudget {
    remaining_work: usize,
    /// How many operations have exceeded `remaining_work`.
    excess_count: usize,
}

impl WorkBudget {
    /// Uses the default timeout margin, because the other validators' settings are unknown.
    pub fn new(parameters: &Parameters) -> Self {
        let margin_ms = Config::default().get_timeout_margin(parameters).as_millis() as usize;
        Self { remaining_work: margin_ms.saturating_mul(WORK_PER_MARGIN_MS), excess_count: 0 }
    }

    /// Returns whether an operation of `work` may be checked. A failed check is charged too.
    pub fn charge_work(&mut self, work: usize) -> bool {
        let Some(remaining_work) = self.remaining_work.checked_sub(work) else {
            self.excess_count += 1;
            return self.excess_count == 1;
        };
        self.remaining_work = remaining_work;
        true
    }

    /// Returns whether, since the state `earlier`, an operation was refused and none was allowed to exceed the budget.
    pub fn has_deferred_since(&self, earlier: &Self) -> bool {
        0 < earlier.excess_count && earlier.excess_count < self.excess_count
    }
}
