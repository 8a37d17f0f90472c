//! A faster loop for the instructions that use only the stack, the code and allocated memory.
//!
//! revm calls each instruction through a table, with the gas, the program counter and the stack's length in memory.
//! This loop keeps them in registers. It stops before any instruction that it lacks or that would fail, and revm runs
//! that one, so revm alone defines errors, memory growth and access to state (`journal/decisions/contract-speed.md`).

mod hash_cache;
#[cfg(test)]
mod tests;

use alloy_primitives::{I256, U256};
use revm::bytecode::JumpTable;
use revm::bytecode::opcode::*;
use revm::handler::instructions::EthInstructions;
use revm::interpreter::interpreter::EthInterpreter;
use revm::interpreter::interpreter_types::{Jumps, LoopControl};
use revm::interpreter::{GasTable, Host, InputsImpl, Interpreter, InterpreterAction, STACK_LIMIT};

/// The words 0 to 255. The stack is read 16 bytes at a time, which stalls after a store of 8, and a copy from here
/// stores 16.
static SMALL_WORDS: [U256; 256] = {
    let (mut words, mut index) = ([U256::ZERO; 256], 0);
    while index < words.len() {
        words[index] = U256::from_limbs([index as u64, 0, 0, 0]);
        index += 1;
    }
    words
};

/// By the number of low bits that are set.
static MASKS: [U256; 256] = {
    let (mut masks, mut index) = ([U256::ZERO; 256], 0);
    while index < masks.len() {
        masks[index] = U256::MAX.wrapping_shl(index).not();
        index += 1;
    }
    masks
};

/// Entering the loop takes about as long as the loop saves on this much gas. Code that keeps leaving it sooner would be
/// slower than in revm, so once its credit is used up, revm runs the next [`FALLBACK_STEP_COUNT`] instructions.
const ENTRY_COST: u64 = 16;
const MAX_ENTRY_CREDIT: u64 = 256;
const FALLBACK_STEP_COUNT: u32 = 64;

/// Runs `interpreter` until it calls or returns, with the same effects as [`Interpreter::run_plain`].
///
/// `instructions` must have Osaka's behavior for every instruction of [`Registers::run_instruction`].
pub fn run_interpreter<H: Host>(
    interpreter: &mut Interpreter,
    instructions: &EthInstructions<EthInterpreter, H>,
    host: &mut H,
) -> InterpreterAction {
    let hash_gas = host.gas_params().keccak256_cost(64);
    let (mut credit, mut remaining_steps) = (MAX_ENTRY_CREDIT, 0);
    let result = loop {
        if remaining_steps > 0 {
            remaining_steps -= 1;
        } else {
            let initial_gas = interpreter.gas.remaining();
            run_simple_instructions(interpreter, instructions.gas_table(), hash_gas);
            let earned = credit + (initial_gas - interpreter.gas.remaining()).min(MAX_ENTRY_CREDIT);
            credit = earned.saturating_sub(ENTRY_COST).min(MAX_ENTRY_CREDIT);
            remaining_steps = if earned < ENTRY_COST { FALLBACK_STEP_COUNT } else { 0 };
        }
        if let Err(result) = interpreter.step(instructions.instruction_table(), instructions.gas_table(), host) {
            break result;
        }
    };
    if interpreter.bytecode.action().is_none() {
        interpreter.halt(result);
    }
    interpreter.take_next_action()
}

#[inline(never)]
fn run_simple_instructions(interpreter: &mut Interpreter, gas_table: &GasTable, hash_gas: u64) {
    let Interpreter { bytecode, gas, stack, memory, input, return_data, .. } = interpreter;
    let Some(jump_table) = bytecode.legacy_jump_table() else { return };
    // A known capacity lets the compiler remove the reallocation from every push.
    if stack.data().capacity() != STACK_LIMIT {
        return;
    }
    let mut registers = Registers {
        counter: bytecode.pc(),
        gas: gas.remaining(),
        stack: std::mem::take(stack.data_mut()),
        code: bytecode.bytes_slice(),
        memory: &mut memory.context_memory_mut(),
        return_data_length: return_data.0.len(),
        jump_table,
        gas_table,
        hash_gas,
        input,
    };
    while registers.run_instruction().is_some() {}
    *stack.data_mut() = registers.stack;
    gas.set_remaining(registers.gas);
    let counter = registers.counter;
    bytecode.absolute_jump(counter);
}

struct Registers<'a> {
    counter: usize,
    gas: u64,
    stack: Vec<U256>,
    /// revm pads it, so that it ends with a `STOP` after the data of the last `PUSH`.
    code: &'a [u8],
    memory: &'a mut [u8],
    return_data_length: usize,
    jump_table: &'a JumpTable,
    gas_table: &'a GasTable,
    /// What a `KECCAK256` of 64 bytes costs on top of its entry in `gas_table`.
    hash_gas: u64,
    input: &'a InputsImpl,
}

impl Registers<'_> {
    /// Runs the instruction at `counter`. If it returns `None`, it has changed nothing.
    #[inline(always)]
    fn run_instruction(&mut self) -> Option<()> {
        let opcode = *self.code.get(self.counter)?;
        let mut gas = self.gas.checked_sub(self.get_gas_cost(opcode))?;
        match opcode {
            ADD => self.apply_binary(U256::wrapping_add),
            SUB => self.apply_binary(U256::wrapping_sub),
            MUL => self.apply_binary(U256::wrapping_mul),
            LT => self.apply_binary(|left, right| convert_flag(left < right)),
            GT => self.apply_binary(|left, right| convert_flag(left > right)),
            SLT => self.apply_binary(|left, right| convert_flag(I256::from_raw(left) < I256::from_raw(right))),
            SGT => self.apply_binary(|left, right| convert_flag(I256::from_raw(left) > I256::from_raw(right))),
            EQ => {
                let &[right, left] = self.stack.last_chunk()?;
                return self.apply_flag(is_zero(left ^ right), 2, gas);
            }
            AND => self.apply_binary(|left, right| left & right),
            OR => self.apply_binary(|left, right| left | right),
            XOR => self.apply_binary(|left, right| left ^ right),
            SHL => self.apply_binary(|shift, value| convert_index(shift).map_or(U256::ZERO, |shift| value << shift)),
            SHR => self.apply_binary(|shift, value| convert_index(shift).map_or(U256::ZERO, |shift| value >> shift)),
            ISZERO => return self.apply_flag(is_zero(*self.stack.last()?), 1, gas),
            NOT => self.stack.last_mut().map(|top| *top = !*top),
            KECCAK256 => {
                gas = gas.checked_sub(self.hash_gas)?;
                self.hash_two_words()
            }
            ADDRESS => self.push_word(self.input.target_address.into_word().into()),
            CALLER => self.push_word(self.input.caller_address.into_word().into()),
            CALLVALUE => self.push_word(self.input.call_value),
            CALLDATASIZE => self.push_word(U256::from(self.input.input.len())),
            RETURNDATASIZE => self.push_word(U256::from(self.return_data_length)),
            POP => self.stack.pop().map(drop),
            MLOAD => self.load_word(),
            MSTORE => self.store_word(),
            JUMP => return self.jump_to(convert_index(*self.stack.last()?)?, 1, gas),
            JUMPI => {
                let &[condition, target] = self.stack.last_chunk()?;
                if !is_zero(condition) {
                    return self.jump_to(convert_index(target)?, 2, gas);
                }
                self.drop_words(2);
                Some(())
            }
            JUMPDEST => Some(()),
            PUSH0 => self.push_word(U256::ZERO),
            PUSH1 => return self.push_byte(gas),
            PUSH2 => return self.push_label(gas),
            PUSH3 => self.push_immediate::<3>(),
            PUSH4 => self.push_immediate::<4>(),
            PUSH20 => self.push_immediate::<20>(),
            PUSH32 => self.push_immediate::<32>(),
            // An arm of its own for each frequent one puts it in the jump table, with a constant offset.
            DUP1 => self.duplicate_word(1),
            DUP2 => self.duplicate_word(2),
            DUP3 => self.duplicate_word(3),
            DUP4 => self.duplicate_word(4),
            DUP5 => self.duplicate_word(5),
            DUP6 => self.duplicate_word(6),
            DUP7..=DUP16 => self.duplicate_word(usize::from(opcode - DUP1) + 1),
            SWAP1 => self.swap_words(1),
            SWAP2 => self.swap_words(2),
            SWAP3 => self.swap_words(3),
            SWAP4 => self.swap_words(4),
            SWAP5..=SWAP16 => self.swap_words(usize::from(opcode - SWAP1) + 1),
            _ => None,
        }?;
        (self.counter, self.gas) = (self.counter.wrapping_add(1), gas);
        Some(())
    }

    #[inline(always)]
    fn get_gas_cost(&self, opcode: u8) -> u64 {
        self.gas_table[usize::from(opcode)].into()
    }

    #[inline(always)]
    fn push_word(&mut self, word: U256) -> Option<()> {
        (self.stack.len() < self.stack.capacity()).then(|| self.stack.push(word))
    }

    #[inline(always)]
    fn drop_words(&mut self, count: usize) {
        self.stack.truncate(self.stack.len().wrapping_sub(count));
    }

    #[inline(always)]
    fn duplicate_word(&mut self, depth: usize) -> Option<()> {
        self.push_word(self.stack[self.stack.len().checked_sub(depth)?])
    }

    #[inline(always)]
    fn swap_words(&mut self, depth: usize) -> Option<()> {
        let (top, rest) = self.stack.split_last_mut()?;
        let index = rest.len().checked_sub(depth)?;
        std::mem::swap(top, &mut rest[index]);
        Some(())
    }

    /// Replaces the top two words by `operation` of the top one and the second.
    #[inline(always)]
    fn apply_binary(&mut self, operation: impl FnOnce(U256, U256) -> U256) -> Option<()> {
        let [second, top] = self.stack.last_chunk_mut()?;
        *second = operation(*top, *second);
        self.drop_words(1);
        Some(())
    }

    #[inline(always)]
    fn push_immediate<const LENGTH: usize>(&mut self) -> Option<()> {
        let mut bytes = [0; 32];
        bytes[32 - LENGTH..].copy_from_slice(self.code.get(self.counter..)?.get(1..=LENGTH)?);
        self.push_word(U256::from_be_bytes(bytes))?;
        self.counter = self.counter.wrapping_add(LENGTH);
        Some(())
    }

    /// Runs a `PUSH1` that leaves `gas`, together with the instructions that most often follow it.
    #[inline(always)]
    fn push_byte(&mut self, gas: u64) -> Option<()> {
        let code = self.code.get(self.counter..)?;
        let &[_, byte, next_opcode] = code.first_chunk()?;
        // The longest sequence needs three words.
        if self.stack.len() > STACK_LIMIT - 3 {
            return None;
        }
        let next_gas = gas.checked_sub(self.get_gas_cost(next_opcode))?;
        let (length, gas) = match (next_opcode, code) {
            (ADD, _) => {
                let top = self.stack.last_mut()?;
                *top = top.wrapping_add(U256::from(byte));
                (3, next_gas)
            }
            (MLOAD, _) => {
                self.push_word(U256::from_be_bytes::<32>(*self.memory.get(byte.into()..)?.first_chunk()?))?;
                (3, next_gas)
            }
            // Solidity's form of a mask, such as that of an address.
            (PUSH1, &[_, 1, _, 1, PUSH1, bit_count, SHL, SUB, ..]) => {
                let cost = self.get_gas_cost(PUSH1) + self.get_gas_cost(SHL) + self.get_gas_cost(SUB);
                let gas = next_gas.checked_sub(cost)?;
                self.push_word(MASKS[usize::from(bit_count)])?;
                (8, gas)
            }
            _ => {
                self.push_word(SMALL_WORDS[usize::from(byte)])?;
                (2, gas)
            }
        };
        (self.counter, self.gas) = (self.counter.wrapping_add(length), gas);
        Some(())
    }

    /// Runs an instruction that replaces `operand_count` words by `flag` and leaves `gas`, together with a branch on it.
    #[inline(always)]
    fn apply_flag(&mut self, flag: bool, operand_count: usize, gas: u64) -> Option<()> {
        if let Some(&[_, PUSH2, high, low, JUMPI]) = self.code.get(self.counter..)?.first_chunk()
            && self.stack.len() < STACK_LIMIT
        {
            let gas = gas.checked_sub(self.get_gas_cost(PUSH2) + self.get_gas_cost(JUMPI))?;
            if flag {
                return self.jump_to(u16::from_be_bytes([high, low]).into(), operand_count, gas);
            }
            self.drop_words(operand_count);
            (self.counter, self.gas) = (self.counter.wrapping_add(5), gas);
        } else {
            self.drop_words(operand_count - 1);
            *self.stack.last_mut()? = convert_flag(flag);
            (self.counter, self.gas) = (self.counter.wrapping_add(1), gas);
        }
        Some(())
    }

    /// Runs a `PUSH2` that leaves `gas`, together with the jump that usually follows it.
    #[inline(always)]
    fn push_label(&mut self, gas: u64) -> Option<()> {
        let &[_, high, low, next_opcode] = self.code.get(self.counter..)?.first_chunk()?;
        let label = u16::from_be_bytes([high, low]);
        if self.stack.len() >= self.stack.capacity() {
            return None;
        }
        match next_opcode {
            JUMP => self.jump_to(label.into(), 0, gas.checked_sub(self.get_gas_cost(JUMP))?),
            JUMPI => {
                let gas = gas.checked_sub(self.get_gas_cost(JUMPI))?;
                if !is_zero(*self.stack.last()?) {
                    return self.jump_to(label.into(), 1, gas);
                }
                self.drop_words(1);
                (self.counter, self.gas) = (self.counter.wrapping_add(4), gas);
                Some(())
            }
            _ => {
                self.push_word(U256::from(label))?;
                (self.counter, self.gas) = (self.counter.wrapping_add(3), gas);
                Some(())
            }
        }
    }

    /// Completes a jump that has `operand_count` words on the stack and leaves `gas`, and runs its `JUMPDEST`.
    #[inline(always)]
    fn jump_to(&mut self, target: usize, operand_count: usize, gas: u64) -> Option<()> {
        let gas = gas.checked_sub(self.get_gas_cost(JUMPDEST)).filter(|_| self.jump_table.is_valid(target))?;
        self.drop_words(operand_count);
        (self.counter, self.gas) = (target.wrapping_add(1), gas);
        Some(())
    }

    #[inline(always)]
    fn load_word(&mut self) -> Option<()> {
        let top = self.stack.last_mut()?;
        *top = U256::from_be_bytes::<32>(*self.memory.get(convert_index(*top)?..)?.first_chunk()?);
        Some(())
    }

    #[inline(always)]
    fn store_word(&mut self) -> Option<()> {
        let &[value, offset] = self.stack.last_chunk()?;
        *self.memory.get_mut(convert_index(offset)?..)?.first_chunk_mut()? = value.to_be_bytes::<32>();
        self.drop_words(2);
        Some(())
    }

    /// Runs a `KECCAK256` of 64 bytes, which is how Solidity and Vyper find the slot of a mapping's entry.
    #[inline(always)]
    fn hash_two_words(&mut self) -> Option<()> {
        let [length, offset] = self.stack.last_chunk_mut()?;
        let offset = convert_index(*offset).filter(|_| convert_index(*length) == Some(64))?;
        *length = hash_cache::compute_hash(self.memory.get(offset..)?.first_chunk()?);
        self.drop_words(1);
        Some(())
    }
}

#[inline(always)]
fn is_zero(word: U256) -> bool {
    let [first, second, third, fourth] = word.into_limbs();
    first | second | third | fourth == 0
}

#[inline(always)]
fn convert_index(word: U256) -> Option<usize> {
    let [first, second, third, fourth] = word.into_limbs();
    usize::try_from(first).ok().filter(|_| second | third | fourth == 0)
}

#[inline(always)]
fn convert_flag(flag: bool) -> U256 {
    SMALL_WORDS[usize::from(flag)]
}
