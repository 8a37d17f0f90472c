//! Lets `CREATE2` use an address again at which rules version 1 kept the nonce of a destroyed contract.
//!
//! The state cannot tell such an account from one whose constructor returned no code, which Ethereum never creates
//! twice. So the creation counts as a collision unless its constructor ends in `SELFDESTRUCT`.

use interlane_primitives::{Address, Feature};
use revm::context::{CreateScheme, JournalTr};
use revm::context_interface::journaled_state::account::JournaledAccountTr;
use revm::interpreter::interpreter_action::FrameInit;
use revm::interpreter::{FrameInput, InstructionResult, InterpreterAction};

use super::{EvmContext, StateJournal};

/// A running creation at an address whose nonce was reset for it.
pub struct Recreation {
    /// That of the creation's frame.
    pub depth: usize,
    address: Address,
    nonce: u64,
}

impl Recreation {
    /// Resets the nonce of the address that `frame` creates, if that has a nonce and no code.
    pub fn start(context: &mut EvmContext, frame: &FrameInit) -> Option<Self> {
        let FrameInput::Create(inputs) = &frame.frame_input else { return None };
        let registry = &context.chain.registry;
        let is_enabled = registry.rules_version.has(Feature::ContractRecreation) && registry.has_version_1_history;
        if !is_enabled || !matches!(inputs.scheme(), CreateScheme::Create2 { .. }) {
            return None;
        }
        // The address of `CREATE2` does not depend on the creator's nonce.
        let address = inputs.created_address(0);
        let Ok(account) = context.journaled_state.load_account(address);
        let nonce = account.info.nonce;
        (nonce > 0 && account.info.is_empty_code_hash() && !account.is_created_locally()).then(|| {
            set_nonce(&mut context.journaled_state, address, 0);
            Self { depth: frame.depth, address, nonce }
        })
    }

    /// Turns the constructor's `action` into a collision if it would leave a contract.
    pub fn check_action(action: &mut InterpreterAction) {
        if let InterpreterAction::Return(result) = action
            && result.result.is_ok()
            && result.result != InstructionResult::SelfDestruct
        {
            result.result = InstructionResult::CreateCollision;
        }
    }

    /// Restores the nonce after a creation that failed.
    pub fn finish(self, journal: &mut StateJournal, result: InstructionResult) {
        if !result.is_ok() {
            set_nonce(journal, self.address, self.nonce);
        }
    }
}

fn set_nonce(journal: &mut StateJournal, address: Address, nonce: u64) {
    let Ok(mut account) = journal.load_account_mut(address);
    account.set_nonce(nonce);
}
