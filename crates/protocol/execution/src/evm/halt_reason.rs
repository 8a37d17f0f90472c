//! The text of a halt in a receipt. Blocks hash it from rules version 4 on, so it must not follow the library's wording.

use revm::context::result::{HaltReason, OutOfGasError};

pub(super) fn describe_halt_reason(reason: &HaltReason) -> &'static str {
    match reason {
        HaltReason::OutOfGas(OutOfGasError::Basic) => "out of gas",
        HaltReason::OutOfGas(OutOfGasError::MemoryLimit) => "out of gas: memory limit exceeded",
        HaltReason::OutOfGas(OutOfGasError::Memory) => "out of gas: memory expansion",
        HaltReason::OutOfGas(OutOfGasError::Precompile) => "out of gas: precompile",
        HaltReason::OutOfGas(OutOfGasError::InvalidOperand) => "out of gas: invalid operand",
        HaltReason::OutOfGas(OutOfGasError::ReentrancySentry) => "out of gas: reentrancy sentry",
        HaltReason::OpcodeNotFound => "opcode not found",
        HaltReason::InvalidFEOpcode => "invalid 0xFE opcode",
        HaltReason::InvalidJump => "invalid jump destination",
        HaltReason::NotActivated => "feature or opcode not activated",
        HaltReason::StackUnderflow => "stack underflow",
        HaltReason::StackOverflow => "stack overflow",
        HaltReason::OutOfOffset => "out of offset",
        HaltReason::CreateCollision => "create collision",
        // The context depends on the precompile's backend.
        HaltReason::PrecompileError | HaltReason::PrecompileErrorWithContext(_) => "precompile error",
        HaltReason::NonceOverflow => "nonce overflow",
        HaltReason::CreateContractSizeLimit => "create contract size limit",
        HaltReason::CreateContractStartingWithEF => "create contract starting with 0xEF",
        HaltReason::CreateInitCodeSizeLimit => "create initcode size limit",
        HaltReason::OverflowPayment => "overflow payment",
        HaltReason::StateChangeDuringStaticCall => "state change during static call",
        HaltReason::CallNotAllowedInsideStatic => "call not allowed inside static call",
        HaltReason::OutOfFunds => "out of funds",
        HaltReason::CallTooDeep => "call too deep",
    }
}
