//! Shows a simulation's frames and instructions to a tracer, and finds the state that it has accessed.

use std::any::Any;

use alloy_primitives::U256;
use alloy_primitives::map::AddressMap;
use interlane_primitives::Address;
use revm::context::JournalTr;
use revm::handler::FrameResult;
use revm::inspector::handler::{frame_end, frame_start};
use revm::inspector::inspect_instructions;
use revm::interpreter::InterpreterAction;
use revm::interpreter::interpreter_action::FrameInit;
use revm::state::{Account, AccountInfo, EvmState, EvmStorageSlot, TransactionId};
use revm::{Database, Inspector};

use super::database::StateDatabase;
use super::handler::{FrameRunner, UntracedFrames, run_frames};
use super::{BlockEvm, ChainEvm, EvmContext, EvmError};
use crate::layout::find_slot_holder;

/// An inspector that may halt a frame, but cannot replace a frame's result at its start.
pub trait Tracer: Inspector<EvmContext> + Any {}

impl<T: Inspector<EvmContext> + Any> Tracer for T {}

#[cold]
pub fn run_traced_frames(
    evm: &mut ChainEvm,
    frame: FrameInit,
    mut tracer: Box<dyn Tracer>,
) -> Result<FrameResult, EvmError> {
    // Inspectors take depth 0 for the outermost frame, but the handler has opened a checkpoint around it.
    evm.ctx.journaled_state.inner.depth -= 1;
    let result = run_frames(evm, frame, &mut tracer);
    evm.ctx.journaled_state.inner.depth += 1;
    evm.inspector = Some(tracer);
    result
}

impl FrameRunner for Box<dyn Tracer> {
    fn start_frame(&mut self, evm: &mut ChainEvm, mut frame: FrameInit) -> Result<Option<FrameResult>, EvmError> {
        frame_start(&mut evm.ctx, self, &mut frame.frame_input);
        let (input, log_count) = (frame.frame_input.clone(), evm.ctx.journaled_state.logs().len());
        let Some(mut result) = UntracedFrames.start_frame(evm, frame)? else {
            self.initialize_interp(&mut evm.frame_stack.get().interpreter, &mut evm.ctx);
            return Ok(None);
        };
        // Those of the gateway and the tokens.
        let precompile_logs = evm.ctx.journaled_state.logs()[log_count..].to_vec();
        precompile_logs.into_iter().for_each(|log| self.log(&mut evm.ctx, log));
        frame_end(&mut evm.ctx, self, &input, &mut result);
        Ok(Some(result))
    }

    fn run_frame(&mut self, evm: &mut ChainEvm) -> InterpreterAction {
        let (instructions, gas_costs) = (evm.instruction.instruction_table(), evm.instruction.gas_table());
        inspect_instructions(&mut evm.ctx, &mut evm.frame_stack.get().interpreter, self, instructions, gas_costs)
    }

    fn finish_frame(&mut self, evm: &mut ChainEvm, result: &mut FrameResult) {
        frame_end(&mut evm.ctx, self, &evm.frame_stack.get().input, result);
    }
}

/// The accounts and slots that one transaction, message or return has read or written.
#[derive(Default)]
pub struct AccessedState {
    /// With their code.
    pub previous_accounts: AddressMap<AccountInfo>,
    /// The `original_value` of each slot is its previous one.
    pub accounts: EvmState,
    /// The asset's address, the holder, and the previous and the new balance, in that order.
    pub balance_changes: Vec<(Address, Address, U256, U256)>,
}

/// Knows the values of a simulation's journal, which revm overwrites, as of the last [`AccessedState`].
pub struct AccessRecorder {
    known: EvmState,
    parent: StateDatabase,
    first_id: TransactionId,
}

impl AccessRecorder {
    fn read_account(&mut self, address: Address) -> Account {
        let Ok(info) = self.parent.basic(address);
        info.unwrap_or_default().into()
    }
}

impl BlockEvm {
    pub fn replace_tracer(&mut self, tracer: Option<Box<dyn Tracer>>) -> Option<Box<dyn Tracer>> {
        std::mem::replace(&mut self.0.inspector, tracer)
    }

    pub fn start_recording(&mut self) -> AccessRecorder {
        let journal = &mut self.0.ctx.journaled_state;
        journal.commit_tx();
        let (known, first_id) = (journal.inner.state.clone(), journal.inner.transaction_id);
        AccessRecorder { known, parent: journal.database.reopen(), first_id }
    }

    /// Returns what was accessed since the last use of `recorder`.
    pub fn take_accesses(&mut self, recorder: &mut AccessRecorder) -> AccessedState {
        let (journal, registry) = (&mut self.0.ctx.journaled_state, &self.0.ctx.chain.registry);
        journal.commit_tx();
        let first_id = std::mem::replace(&mut recorder.first_id, journal.inner.transaction_id);
        let mut accessed = AccessedState::default();
        for (&address, account) in journal.inner.state.iter().filter(|(_, account)| account.transaction_id >= first_id)
        {
            let mut known = recorder.known.remove(&address).unwrap_or_else(|| recorder.read_account(address));
            let mut previous = std::mem::replace(&mut known.info, account.info.clone());
            if previous.code.is_none() && !previous.is_empty_code_hash() {
                previous.code = recorder.parent.code_by_hash(previous.code_hash).ok();
            }
            accessed.balance_changes.push((Address::ZERO, address, previous.balance, account.info.balance));
            let mut current = Account::from(account.info.clone());
            current.status = account.status;
            for (&slot, stored) in account.storage.iter().filter(|(_, stored)| stored.transaction_id >= first_id) {
                let known_slot = known.storage.insert(slot, stored.clone()).map(|stored| stored.present_value);
                let known_value = known_slot.or(account.is_created().then_some(U256::ZERO));
                let Ok(previous_value) = known_value.map_or_else(|| recorder.parent.storage(address, slot), Ok);
                current.storage.insert(slot, EvmStorageSlot { original_value: previous_value, ..stored.clone() });
                if let Some(holder) = registry.find_token(address).and(find_slot_holder(slot)) {
                    accessed.balance_changes.push((address, holder, previous_value, stored.present_value));
                }
            }
            recorder.known.insert(address, known);
            accessed.previous_accounts.insert(address, previous);
            accessed.accounts.insert(address, current);
        }
        accessed.balance_changes.retain(|(.., previous, current)| previous != current);
        accessed.balance_changes.sort_unstable();
        accessed
    }
}
