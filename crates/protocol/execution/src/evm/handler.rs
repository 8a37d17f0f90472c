//! Where the EVM differs from Ethereum's: nothing is burned, and a recipient's wrong answer reverts its call.

use alloy_primitives::U256;
use alloy_sol_types::SolError;
use interlane_primitives::{Feature, GATEWAY_ADDRESS, Hash};
use revm::context::result::HaltReason;
use revm::context::{Cfg, JournalTr};
use revm::handler::{EvmTr, FrameResult, Handler, ItemOrResult, post_execution};
use revm::interpreter::interpreter_action::FrameInit;
use revm::interpreter::{GasTracker, InstructionResult, InterpreterAction};

use super::delegation::apply_authorizations;
use super::interpreter::run_interpreter;
use super::presigned::{restore_nonce, start_presigned_creation};
use super::recreation::Recreation;
use super::self_destruct::clear_destroyed_accounts;
use super::signature_check::start_signature_check;
use super::tracing::run_traced_frames;
use super::transfer::compute_gas_cost;
use super::{ChainEvm, EvmError};
use crate::abi::IGateway;

pub struct ChainHandler {
    /// The first word that the outermost call must return.
    pub expected_output: Option<Hash>,
}

impl Handler for ChainHandler {
    type Evm = ChainEvm;
    type Error = EvmError;
    type HaltReason = HaltReason;

    fn apply_eip7702_auth_list(&self, evm: &mut ChainEvm, _: &mut GasTracker) -> Result<Option<u64>, EvmError> {
        apply_authorizations(&mut evm.ctx).map(Some)
    }

    fn run_exec_loop(&mut self, evm: &mut ChainEvm, mut first_frame: FrameInit) -> Result<FrameResult, EvmError> {
        let presigner = match start_presigned_creation(&mut evm.ctx, &mut first_frame) {
            Ok(presigner) => presigner,
            Err(refusal) => return Ok(*refusal),
        };
        let checkpoint = evm.ctx.journaled_state.checkpoint();
        let mut frame_result = match evm.inspector.take() {
            None => run_frames(evm, first_frame, &mut UntracedFrames)?,
            Some(tracer) => run_traced_frames(evm, first_frame, tracer)?,
        };
        let result = frame_result.interpreter_result_mut();
        evm.ctx.chain.computation.call_gas += result.gas.limit() - result.gas.remaining();
        if result.is_ok() && self.expected_output.is_some_and(|word| !result.output.starts_with(word.as_slice())) {
            evm.ctx.journaled_state.checkpoint_revert(checkpoint);
            result.result = InstructionResult::Revert;
            result.output = IGateway::UnexpectedReturnValue.abi_encode().into();
        } else {
            evm.ctx.journaled_state.checkpoint_commit();
        }
        if let Some(signer) = presigner.filter(|_| !result.is_ok()) {
            restore_nonce(&mut evm.ctx, signer);
        }
        // revm skips `refund` for a system call, and so would subtract the whole counter.
        if evm.ctx.tx.caller == GATEWAY_ADDRESS && evm.ctx.chain.registry.rules_version.has(Feature::CappedCallRefunds)
        {
            post_execution::refund(evm.ctx.cfg.gas_params(), &mut result.gas, 0);
        }
        clear_destroyed_accounts(&mut evm.ctx.journaled_state);
        Ok(frame_result)
    }

    /// The gas of messages' fees does not raise the cap on refunds, so what the sender pays always covers those fees.
    fn refund(&self, evm: &mut ChainEvm, result: &mut FrameResult, eip7702_refund: i64) -> Result<(), EvmError> {
        let fee_gas = evm.ctx.chain.sum_pending_fees(&mut evm.ctx.journaled_state).gas;
        let gas = result.gas_mut();
        gas.erase_cost(fee_gas);
        post_execution::refund(evm.ctx.cfg.gas_params(), gas, eip7702_refund);
        let is_charged = gas.record_regular_cost(fee_gas);
        debug_assert!(is_charged, "the gas was just erased");
        Ok(())
    }

    /// Pays the fee account all that the sender pays, the base fee included, apart from the fees that messages carry.
    fn reward_beneficiary(&self, evm: &mut ChainEvm, result: &mut FrameResult) -> Result<(), EvmError> {
        let context = &mut evm.ctx;
        let paid_amount = compute_gas_cost(&context.tx, context.block.basefee, result.gas().used());
        let message_fees = context.chain.sum_pending_fees(&mut context.journaled_state).amount;
        // It saturates only in a simulation with a gas price of 0.
        let fee = paid_amount.saturating_sub(U256::from(message_fees));
        Ok(context.journaled_state.balance_incr(context.block.beneficiary, fee)?)
    }
}

/// The steps of [`run_frames`] that a tracer observes.
pub trait FrameRunner {
    /// Returns the result of `frame` if it runs no code.
    #[inline]
    fn start_frame(&mut self, evm: &mut ChainEvm, frame: FrameInit) -> Result<Option<FrameResult>, EvmError> {
        Ok(match evm.frame_init(frame)? {
            ItemOrResult::Item(_) => {
                start_signature_check(evm);
                None
            }
            ItemOrResult::Result(result) => Some(result),
        })
    }

    #[inline]
    fn run_frame(&mut self, evm: &mut ChainEvm) -> InterpreterAction {
        run_interpreter(&mut evm.frame_stack.get().interpreter, &evm.instruction, &mut evm.ctx)
    }

    #[inline]
    fn finish_frame(&mut self, _: &mut ChainEvm, _: &mut FrameResult) {}
}

pub struct UntracedFrames;

impl FrameRunner for UntracedFrames {}

/// Runs `first_frame` and all frames that it opens, as revm's own handler does but with `runner`.
pub fn run_frames(
    evm: &mut ChainEvm,
    first_frame: FrameInit,
    runner: &mut impl FrameRunner,
) -> Result<FrameResult, EvmError> {
    if let Some(result) = runner.start_frame(evm, first_frame)? {
        return Ok(result);
    }
    let mut recreations = Vec::<Recreation>::new();
    loop {
        let mut action = runner.run_frame(evm);
        let frame = evm.frame_stack.get();
        let depth = frame.depth;
        if recreations.last().is_some_and(|recreation| recreation.depth == depth) {
            Recreation::check_action(&mut action);
        }
        let (result, result_depth) = match frame.process_next_action::<_, EvmError>(&mut evm.ctx, action)? {
            ItemOrResult::Item(next_frame) => {
                recreations.extend(Recreation::start(&mut evm.ctx, &next_frame));
                match runner.start_frame(evm, next_frame)? {
                    None => continue,
                    Some(result) => (result, depth + 1),
                }
            }
            ItemOrResult::Result(mut result) => {
                frame.set_finished(true);
                runner.finish_frame(evm, &mut result);
                (result, depth)
            }
        };
        if let Some(recreation) = recreations.pop_if(|recreation| recreation.depth == result_depth) {
            recreation.finish(&mut evm.ctx.journaled_state, result.instruction_result());
        }
        if let Some(result) = evm.frame_return_result(result)? {
            return Ok(result);
        }
    }
}
