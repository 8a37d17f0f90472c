//! Meters the gas that a block spends on computation, which its drain time counts a second time.
//!
//! Many instructions and precompiles run at about the default target, and all else at twice that. Counted once, a flood of
//! computation would fill a chain without raising its price. Charging it twice would break wallets that estimate locally.

use revm::bytecode::opcode::{SLOAD, SSTORE};
use revm::handler::instructions::EthInstructions;
use revm::interpreter::instructions::host::{sload, sstore};
use revm::interpreter::interpreter::EthInterpreter;
use revm::interpreter::{Instruction, InstructionContext, InstructionResult};

use super::EvmContext;

type Context<'a> = InstructionContext<'a, EvmContext, EthInterpreter>;
type Outcome = Result<(), InstructionResult>;

#[derive(Default)]
pub struct ComputationMeter {
    /// What the outermost calls have spent, without intrinsic gas and refunds.
    pub call_gas: u64,
    /// The part of that for storage, the gateway and the tokens.
    pub state_gas: u64,
}

impl ComputationMeter {
    pub fn get_gas(&self) -> u64 {
        self.call_gas.saturating_sub(self.state_gas)
    }
}

pub fn insert_metered_instructions(instructions: &mut EthInstructions<EthInterpreter, EvmContext>) {
    let table = instructions.instruction_table_mut();
    table[usize::from(SLOAD)] = Instruction::new(|context| meter_storage(context, sload));
    table[usize::from(SSTORE)] = Instruction::new(|context| meter_storage(context, sstore));
}

fn meter_storage(Context { interpreter, host }: Context<'_>, instruction: impl Fn(Context<'_>) -> Outcome) -> Outcome {
    let remaining_gas = interpreter.gas.remaining();
    let outcome = instruction(Context { interpreter: &mut *interpreter, host: &mut *host });
    host.chain.computation.state_gas += remaining_gas - interpreter.gas.remaining();
    outcome
}
