//! `SELFDESTRUCT` as EIP-6780 defines it, except that it never burns a balance (`journal/decisions/locked-funds.md`).

use alloy_primitives::U256;
use interlane_primitives::{Address, Feature, RulesVersion};
use revm::bytecode::opcode::SELFDESTRUCT;
use revm::handler::instructions::EthInstructions;
use revm::interpreter::instructions::host::selfdestruct;
use revm::interpreter::interpreter::EthInterpreter;
use revm::interpreter::{Instruction, InstructionContext, InstructionResult};
use revm::state::AccountInfo;

use super::balances::{credit_balance, get_balance};
use super::computation::insert_metered_instructions;
use super::prices::INSTRUCTION_GAS;
use super::{EvmContext, StateJournal};
use crate::gas::SPEC;

const SELFDESTRUCT_GAS: u16 = 5_000;

type Context<'a> = InstructionContext<'a, EvmContext, EthInterpreter>;

/// Returns the instructions of `version`, at Ethereum's gas costs unless `has_own_costs`.
pub fn build_instructions(version: RulesVersion, has_own_costs: bool) -> EthInstructions<EthInterpreter, EvmContext> {
    let mut instructions = EthInstructions::new_mainnet_with_spec(SPEC);
    let function = if version.has(Feature::ContractDeletion) { destroy_without_burning } else { send_whole_balance };
    instructions.insert_instruction(SELFDESTRUCT, Instruction::new(function), SELFDESTRUCT_GAS);
    if has_own_costs {
        INSTRUCTION_GAS.into_iter().for_each(|(opcode, gas)| instructions.insert_gas(opcode, gas));
    }
    if version.has(Feature::BaseFees) {
        insert_metered_instructions(&mut instructions);
    }
    instructions
}

/// Rules version 1 treats every contract as one that existed before the transaction, and so deletes none.
fn send_whole_balance(context: Context<'_>) -> Result<(), InstructionResult> {
    if let Some(account) = context.host.journaled_state.inner.state.get_mut(&context.interpreter.input.target_address) {
        account.unmark_created_locally();
    }
    selfdestruct(context)
}

/// A new contract that names itself as the beneficiary keeps its balance, which Ethereum would burn.
fn destroy_without_burning(Context { interpreter, host }: Context<'_>) -> Result<(), InstructionResult> {
    let address = interpreter.input.target_address;
    let is_beneficiary = interpreter.stack.peek(0).is_ok_and(|word| Address::from_word(word.into()) == address);
    let old_balance = get_balance(&mut host.journaled_state, Address::ZERO, address);
    let result = selfdestruct(Context { interpreter, host: &mut *host });
    if is_beneficiary {
        let burned = old_balance - get_balance(&mut host.journaled_state, Address::ZERO, address);
        credit_balance(&mut host.journaled_state, Address::ZERO, address, burned);
    }
    result
}

/// After the outermost call, removes the code, storage and nonce of each contract that it created and destroyed.
///
/// The balance stays, including what arrived after the destruction, so that the next contract at the address has it.
pub fn clear_destroyed_accounts(journal: &mut StateJournal) {
    let journal = &mut journal.inner;
    for address in journal.selfdestructed_addresses.drain(..) {
        let account = journal.state.get_mut(&address).expect("a destroyed account is loaded");
        account.info = AccountInfo { balance: account.info.balance, ..AccountInfo::default() };
        // The slots stay in the journal, because the end of the block compares them with what was loaded.
        account.storage.values_mut().for_each(|slot| slot.present_value = U256::ZERO);
        // With these flags revm would delete the balance when it next loads the account.
        account.unmark_selfdestruct();
        account.unmark_selfdestructed_locally();
    }
}
