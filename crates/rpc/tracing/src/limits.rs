//! Bounds the time and the memory of a traced execution.

use std::time::{Duration, Instant};

use interlane_execution::{Receipt, Simulator};
use revm::interpreter::{InstructionResult, Interpreter};

use crate::{Result, TraceError};

/// Reading the clock costs as much as several instructions.
const STEPS_PER_CLOCK_READ: u32 = 256;

/// What one request may use.
#[derive(Clone, Copy)]
pub struct Limits {
    /// When the request arrived.
    pub start: Instant,
    pub timeout: Duration,
    /// Of the answer.
    pub max_bytes: usize,
}

impl Limits {
    pub fn check_deadline(&self) -> Result<()> {
        if self.start.elapsed() < self.timeout { Ok(()) } else { Err(TraceError::Timeout(self.timeout)) }
    }

    /// Replays `receipts` without a tracer.
    pub fn replay_receipts(&self, simulator: &mut Simulator, receipts: &[Receipt]) -> Result<()> {
        receipts
            .iter()
            .try_for_each(|receipt| self.check_deadline().and_then(|()| Ok(simulator.replay_receipt(receipt)?)))
    }
}

/// Counts what an inspector has used of its [`Limits`].
pub(crate) struct Meter {
    pub limits: Limits,
    pub byte_count: usize,
    step_count: u32,
    is_exceeded: bool,
}

impl Meter {
    pub fn new(limits: Limits) -> Self {
        Self { limits, byte_count: 0, step_count: 0, is_exceeded: false }
    }

    /// Returns whether `byte_count` more bytes are within the limits. After one `false`, all results are.
    pub fn try_reserve(&mut self, byte_count: usize) -> bool {
        self.byte_count = self.byte_count.saturating_add(byte_count);
        self.is_exceeded |= self.byte_count > self.limits.max_bytes;
        !self.is_exceeded
    }

    /// Like [`Self::try_reserve`] for one instruction, whose frame it halts beyond the limits.
    pub fn try_step(&mut self, interpreter: &mut Interpreter, byte_count: usize) -> bool {
        self.step_count = self.step_count.wrapping_add(1);
        self.is_exceeded |=
            self.step_count.is_multiple_of(STEPS_PER_CLOCK_READ) && self.limits.check_deadline().is_err();
        if !self.try_reserve(byte_count) {
            interpreter.halt(InstructionResult::OutOfGas);
        }
        !self.is_exceeded
    }

    /// Fails if a limit has been exceeded. The execution's result is then invalid.
    pub fn check_usage(&self) -> Result<()> {
        if self.byte_count > self.limits.max_bytes {
            return Err(TraceError::TooLarge(self.limits.max_bytes));
        }
        self.limits.check_deadline()
    }
}
