//! Compares the loop with revm's own on random programs.

use std::collections::BTreeSet;

use alloy_primitives::{Address, Bytes};
use rand::prelude::*;
use revm::bytecode::Bytecode;
use revm::context_interface::host::DummyHost;
use revm::interpreter::interpreter::ExtBytecode;
use revm::interpreter::{CallInput, Instruction, InstructionResult, SharedMemory};

use super::*;
use crate::gas::SPEC;

const PROGRAM_COUNT: usize = 100_000;
const COMMON_OPCODES: [u8; 27] = [
    ADD,
    SUB,
    MUL,
    DIV,
    LT,
    GT,
    SLT,
    SGT,
    EQ,
    AND,
    OR,
    XOR,
    SHL,
    SHR,
    ISZERO,
    NOT,
    ADDRESS,
    CALLER,
    CALLVALUE,
    CALLDATASIZE,
    RETURNDATASIZE,
    POP,
    JUMPDEST,
    PUSH0,
    GAS,
    PC,
    MSIZE,
];

fn draw_word(random: &mut StdRng) -> U256 {
    match random.random_range(0..5) {
        0 => U256::from(random.random_range(0..3)),
        1 => U256::from(random.random_range(0..300)),
        2 => (U256::ONE << random.random_range(0..=256usize)).wrapping_sub(U256::from(random.random_range(0..2))),
        3 => U256::from(random.random_range(0..100)) | U256::ONE << (64 * random.random_range(1..4usize)),
        _ => U256::from_limbs(random.random()),
    }
}

/// Most programs run for many instructions, and most jumps are valid.
fn generate_program(random: &mut StdRng) -> Vec<u8> {
    let (mut code, mut labels) = (Vec::new(), Vec::new());
    for _ in 0..random.random_range(1..60) {
        let offset = random.random_range(0..100);
        match random.random_range(0..44) {
            0..12 => code.push(*COMMON_OPCODES.choose(random).unwrap()),
            12..18 => code.push(random.random_range(DUP1..=SWAP16)),
            18..26 => {
                let length = *[1, 2, 3, 4, 20, 32, 32, random.random_range(1..=32)].choose(random).unwrap();
                code.push(PUSH0 + length);
                code.extend(&draw_word(random).to_be_bytes::<32>()[32 - usize::from(length)..]);
            }
            26..30 => code.extend([PUSH1, offset, *[MLOAD, MSTORE].choose(random).unwrap()]),
            30..32 => code.extend([PUSH1, *[64, 64, 32, 65].choose(random).unwrap(), PUSH1, offset, KECCAK256]),
            32..35 => {
                code.extend(*[None, Some(ISZERO), Some(EQ)].choose(random).unwrap());
                labels.push(code.len() + 1);
                code.extend([PUSH2, 0, 0]);
                code.extend(random.random_bool(0.3).then_some(JUMPDEST));
                code.push(*[JUMP, JUMPI, JUMPI].choose(random).unwrap());
            }
            35..38 => code.push(JUMPDEST),
            38 => code.push(*[MLOAD, MSTORE, KECCAK256, JUMP, JUMPI].choose(random).unwrap()),
            39..41 => code.extend([PUSH1, random.random(), ADD]),
            41..43 => code.extend([PUSH1, random.random_range(1..3), PUSH1, 1, PUSH1, random.random(), SHL, SUB]),
            _ => code.push(random.random()),
        }
    }
    let targets = Vec::from_iter((0..code.len() as u16).filter(|&index| code[usize::from(index)] == JUMPDEST));
    for label in labels {
        let target = targets.choose(random).copied().unwrap_or(code.len() as u16);
        code[label..label + 2].copy_from_slice(&target.to_be_bytes());
    }
    // This can cut the data of a `PUSH`.
    code.truncate(code.len().saturating_sub(random.random_range(0..3)));
    code
}

#[test]
fn random_programs_end_in_the_same_state_as_with_revm() {
    let (random, host) = (&mut StdRng::seed_from_u64(1), &mut DummyHost::new(SPEC));
    let mut instructions = EthInstructions::new_mainnet_with_spec(SPEC);
    // The test host has no value for this instruction, and revm would panic.
    instructions.insert_instruction(DIFFICULTY, Instruction::unknown(), 0);
    let mut results = BTreeSet::new();
    for _ in 0..PROGRAM_COUNT {
        let code = Bytecode::new_legacy(generate_program(random).into());
        let stack_length = *[0, 3, 20, 20, 20, 20, STACK_LIMIT - 3].choose(random).unwrap();
        let words = Vec::from_iter((0..stack_length.min(20)).map(|_| draw_word(random)));
        let gas_limit = if random.random() { random.random_range(0..150) } else { 3000 };
        let create_interpreter = || {
            let input = InputsImpl {
                target_address: Address::repeat_byte(1),
                caller_address: Address::repeat_byte(2),
                input: CallInput::Bytes(Bytes::from_static(&[3; 40])),
                call_value: U256::from(4),
                ..InputsImpl::default()
            };
            let mut parent_memory = SharedMemory::new();
            parent_memory.resize(96);
            let (memory, code) = (parent_memory.new_child_context(), ExtBytecode::new(code.clone()));
            let mut interpreter = Interpreter::new(memory, code, input, false, SPEC, gas_limit);
            interpreter.stack.data_mut().extend(words.iter().cycle().take(stack_length));
            interpreter.return_data.0 = Bytes::from_static(&[5; 7]);
            interpreter
        };
        let describe_state = |interpreter: &Interpreter, action| {
            let Interpreter { stack, memory, gas, bytecode, .. } = interpreter;
            (action, stack.data().clone(), memory.context_memory().to_vec(), *gas, bytecode.pc())
        };
        let (mut expected, mut actual) = (create_interpreter(), create_interpreter());
        let expected_action = expected.run_plain(instructions.instruction_table(), instructions.gas_table(), host);
        results.extend(expected_action.instruction_result().map(|result| result as u8));
        let actual_action = run_interpreter(&mut actual, &instructions, host);
        assert_eq!(describe_state(&actual, actual_action), describe_state(&expected, expected_action), "{code:?}");
    }
    use InstructionResult::*;
    for result in [Stop, OutOfGas, MemoryOOG, InvalidOperandOOG, InvalidJump, StackUnderflow, StackOverflow] {
        assert!(results.contains(&(result as u8)), "no program ended with {result:?}");
    }
}

#[test]
fn cached_hashes_equal_computed_ones_when_inputs_collide() {
    for index in (0..5000u32).chain(0..5000) {
        let mut input = [0; 64];
        input[index as usize % 60..][..4].copy_from_slice(&index.to_be_bytes());
        assert_eq!(hash_cache::compute_hash(&input), U256::from_be_bytes(alloy_primitives::keccak256(input).0));
    }
}
