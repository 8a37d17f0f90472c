//! Where the EVM differs from Ethereum's: nothing is burned, and a recipient's wrong answer reverts its call.

use alloy_primitives::U256;
use alloy_sol_types::SolError;
use interlane_primitives::Hash;
use revm::bytecode::opcode::SELFDESTRUCT;
use revm::context::result::HaltReason;
use revm::context::{JournalTr, Transaction};
use revm::handler::instructions::EthInstructions;
use revm::handler::{EthFrame, FrameResult, Handler, MainnetHandler};
use revm::interpreter::instructions::host::selfdestruct;
use revm::interpreter::interpreter::EthInterpreter;
use revm::interpreter::interpreter_action::FrameInit;
use revm::interpreter::{Instruction, InstructionContext, InstructionResult};

use super::{ChainEvm, EvmContext, EvmError};
use crate::abi::IGateway;
use crate::gas::SPEC;

const SELFDESTRUCT_GAS: u16 = 5_000;

pub struct ChainHandler {
    /// The first word that the outermost call must return.
    pub expected_output: Option<Hash>,
}

impl Handler for ChainHandler {
    type Evm = ChainEvm;
    type Error = EvmError;
    type HaltReason = HaltReason;

    fn run_exec_loop(&mut self, evm: &mut ChainEvm, first_frame: FrameInit) -> Result<FrameResult, EvmError> {
        let checkpoint = evm.ctx.journaled_state.checkpoint();
        let mut frame_result = MainnetHandler::<_, EvmError, EthFrame>::default().run_exec_loop(evm, first_frame)?;
        let result = frame_result.interpreter_result_mut();
        if result.is_ok() && self.expected_output.is_some_and(|word| !result.output.starts_with(word.as_slice())) {
            evm.ctx.journaled_state.checkpoint_revert(checkpoint);
            result.result = InstructionResult::Revert;
            result.output = IGateway::UnexpectedReturnValue.abi_encode().into();
        } else {
            evm.ctx.journaled_state.checkpoint_commit();
        }
        Ok(frame_result)
    }

    /// Pays the whole fee, the base fee included, to the fee account.
    fn reward_beneficiary(&self, evm: &mut ChainEvm, result: &mut FrameResult) -> Result<(), EvmError> {
        let context = &mut evm.ctx;
        let gas_price = context.tx.effective_gas_price(context.block.basefee.into());
        let fee = U256::from(gas_price) * U256::from(result.gas().used());
        Ok(context.journaled_state.balance_incr(context.block.beneficiary, fee)?)
    }
}

pub fn build_instructions() -> EthInstructions<EthInterpreter, EvmContext> {
    let mut instructions = EthInstructions::new_mainnet_with_spec(SPEC);
    instructions.insert_instruction(SELFDESTRUCT, Instruction::new(send_whole_balance), SELFDESTRUCT_GAS);
    instructions
}

/// `SELFDESTRUCT` as EIP-6780 defines it for an existing contract, also in the transaction that created the contract.
/// Ethereum deletes the account in that case, which burns any balance that it still has.
fn send_whole_balance(context: InstructionContext<'_, EvmContext, EthInterpreter>) -> Result<(), InstructionResult> {
    if let Some(account) = context.host.journaled_state.inner.state.get_mut(&context.interpreter.input.target_address) {
        account.unmark_created_locally();
    }
    selfdestruct(context)
}
