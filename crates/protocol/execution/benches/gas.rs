//! Gas per second of contracts that repeat one operation, under Ethereum's prices and under the newest rules.
//!
//! Run with `cargo bench -p interlane-execution --bench gas -- [NAME]`. Each figure is the best of several blocks, and
//! includes the hashing of the state. The prices in `src/evm/prices.rs` bring each to about the default target, and
//! the load that the drain time counts to twice that.

mod support;

use alloy_consensus::TxEip1559;
use alloy_primitives::{U256, hex};
use alloy_sol_types::SolCall;
use interlane_execution::AccountGroup;
use interlane_execution::abi::ITokenSignatures;
use interlane_execution::gas::MAX_TRANSACTION_GAS;
use interlane_primitives::*;
use rand::prelude::*;
use revm::bytecode::opcode::*;
use revm::precompile::{Precompiles, u64_to_address};
use sha2::{Digest, Sha256};

use self::support::*;

const WALLET_COUNT: usize = 300_000;
const BLOCK_COUNT: u64 = 12;
/// Holds the largest code, which only stops.
const LARGE_CONTRACT: Address = Address::repeat_byte(0xc1);

/// The body of a loop, which leaves the stack as it was. Memory starts with `input`.
struct Case {
    name: String,
    body: Vec<u8>,
    input: Vec<u8>,
    /// Above the gas of one pass through `body`.
    reserved_gas: u64,
}

fn encode_push(value: impl Into<U256>) -> Vec<u8> {
    let bytes = value.into().to_be_bytes_trimmed_vec();
    [vec![PUSH0 + bytes.len() as u8], bytes].concat()
}

fn encode_number(value: usize) -> Vec<u8> {
    encode_push(U256::from(value))
}

fn create_case(name: &str, parts: &[&[u8]]) -> Case {
    Case { name: name.into(), body: parts.concat(), input: vec![0x5b; 4096], reserved_gas: 100_000 }
}

/// Applies `opcode` to `operands`, of which the last is the top of the stack.
fn create_operation(name: &str, opcode: u8, operands: &[U256]) -> Case {
    let pushes = Vec::from_iter(operands.iter().flat_map(|&operand| encode_push(operand)));
    let pops = vec![POP; OpCode::new(opcode).unwrap().outputs().into()];
    create_case(name, &[&[pushes, vec![opcode], pops].concat().repeat(16)])
}

fn create_call(name: &str, address: Address, input: Vec<u8>) -> Case {
    let target = encode_push(U256::from_be_slice(address.as_slice()));
    let call =
        create_case(name, &[&[PUSH0, PUSH0], &encode_number(input.len()), &[PUSH0, PUSH0], &target, &[GAS, CALL, POP]]);
    Case { input, reserved_gas: MAX_TRANSACTION_GAS * 2 / 3, ..call }
}

/// Returns a call of a token that fails after it has recovered a signer, and has asked `authorizer` if that has code.
fn encode_cancellation(authorizer: Address) -> Vec<u8> {
    let (r, s) = (Hash::with_last_byte(1), Hash::repeat_byte(0x2f));
    ITokenSignatures::cancelAuthorization_0Call { authorizer, nonce: Hash::ZERO, v: 27, r, s }.abi_encode()
}

fn list_opcode_cases() -> Vec<Case> {
    let (large, half) = (U256::MAX - U256::from(99), (U256::MAX >> 127) - U256::from(99));
    let [zero, word, page] = [0, 32, 4096].map(U256::from);
    let contract = U256::from_be_slice(LARGE_CONTRACT.as_slice());
    // The block number and the remaining gas give a key that no earlier operation has used.
    let new_key = [NUMBER, PUSH1, 32, SHL, GAS, OR, PUSH1, 1, PUSH1, 100, SHL, OR];
    let store_transfer = [&[PUSH4][..], &hex!("a9059cbb"), &[PUSH0, MSTORE, PUSH1, 1, PUSH1, 64, MSTORE]].concat();
    let token = encode_push(U256::from_be_slice(TOKEN.as_slice()));
    let create_code = |length| {
        let init_code = [&[PUSH2][..], &u16::to_be_bytes(length), &[PUSH0, RETURN]].concat();
        let body = [PUSH1, 5, PUSH0, PUSH0, CREATE, POP];
        Case { input: init_code, reserved_gas: 6_000_000, ..create_case(&format!("create {length}"), &[&body]) }
    };
    vec![
        create_case("jumpdest", &[&[JUMPDEST; 256]]),
        create_operation("add", ADD, &[large, large]),
        create_operation("mul", MUL, &[large, large]),
        create_operation("div", DIV, &[half, large]),
        create_operation("sdiv", SDIV, &[half, large >> 1]),
        create_operation("mod", MOD, &[half, large]),
        create_operation("smod", SMOD, &[half, large >> 1]),
        create_operation("addmod", ADDMOD, &[half, large, large]),
        create_operation("mulmod", MULMOD, &[large >> 9, large, large]),
        create_operation("exp", EXP, &[large, large]),
        create_operation("sar", SAR, &[word, large]),
        create_operation("gas", GAS, &[]),
        create_case("push5", &[&[PUSH5, 1, 2, 3, 4, 5, POP].repeat(64)]),
        create_operation("calldataload", CALLDATALOAD, &[word]),
        create_operation("mstore", MSTORE, &[large, word]),
        create_operation("mcopy", MCOPY, &[page, zero, word]),
        create_operation("keccak 0", KECCAK256, &[zero, zero]),
        create_case("keccak 64", &[&[GAS, PUSH0, MSTORE, PUSH1, 64, PUSH0, KECCAK256, POP]]),
        Case { reserved_gas: 2_000_000, ..create_operation("keccak 4096", KECCAK256, &[page, zero]) },
        create_operation("selfbalance", SELFBALANCE, &[]),
        create_operation("blockhash", BLOCKHASH, &[zero]),
        create_operation("warm sload", SLOAD, &[zero]),
        create_operation("warm extcodesize", EXTCODESIZE, &[contract]),
        create_operation("log 0", LOG0, &[zero, zero]),
        Case { reserved_gas: 2_000_000, ..create_operation("log 4096", LOG0, &[page, zero]) },
        create_case("tstore", &[&[GAS, GAS, TSTORE]]),
        create_case("cold sload", &[&new_key, &[SLOAD, POP]]),
        create_case("cold balance", &[&new_key, &[BALANCE, POP]]),
        create_case("new slot", &[&[GAS], &new_key, &[SSTORE]]),
        create_case("new account", &[&[PUSH0, PUSH0, PUSH0, PUSH0, PUSH1, 1], &new_key, &[GAS, CALL, POP]]),
        create_case(
            "new token holder",
            &[
                &store_transfer,
                &new_key,
                &[PUSH1, 32, MSTORE, PUSH0, PUSH0, PUSH1, 68, PUSH1, 28, PUSH0],
                &token,
                &[GAS, CALL, POP],
            ],
        ),
        create_call("token signature", TOKEN, encode_cancellation(Address::repeat_byte(1))),
        create_call("token signature 1271", TOKEN, encode_cancellation(LARGE_CONTRACT)),
        create_code(1),
        create_code(24_576),
        Case {
            input: vec![0; 4096],
            ..create_case("init code", &[&encode_number(4096), &[PUSH0, PUSH0, CREATE, POP]])
        },
        Case { reserved_gas: 100_000, ..create_call("warm call", LARGE_CONTRACT, Vec::new()) },
    ]
}

fn list_precompile_cases() -> Vec<Case> {
    let run = |address, input: &[u8]| {
        let precompile = Precompiles::osaka().get(&u64_to_address(address)).unwrap();
        let output = precompile.execute(input, u64::MAX, 0).unwrap();
        assert!(output.is_success(), "precompile {address} refused its input");
        output.bytes.to_vec()
    };
    let encode_words =
        |values: &[usize]| Vec::from_iter(values.iter().flat_map(|&value| U256::from(value).to_be_bytes::<32>()));
    let encode_modexp = |length: usize, exponent_length, last_byte| {
        let modulus = [vec![0xfd; length - 1], vec![last_byte]].concat();
        [encode_words(&[length, exponent_length, length]), vec![0xab; length], vec![0xff; exponent_length], modulus]
            .concat()
    };
    let scalar = vec![0x2f; 32];
    let bn_g1 = run(7, &[encode_words(&[1, 2]), scalar.clone()].concat());
    // The generator of EIP-197.
    let bn_g2 = hex!(
        "198e9393920d483a7260bfb731fb5d25f1aa493335a9e71297e485b7aef312c21800deef121f1e76426a00665e5c4479674322d4f75edadd46debd5cd992f6ed"
        "090689d0585ff075ec9e99ad690c3395bc4b313370b38ef355acdadcd122975b12c85ea5db8c6deb4aab71808dcb408fe3d1e7690c43d37b4ce6cc0166fa7daa"
    );
    let bn_pair = [&bn_g1[..], &bn_g2].concat();
    let field = encode_words(&[7, 11]);
    let (bls_g1, bls_g2) = (run(0x10, &field), run(0x11, &field.repeat(2)));
    let [g1_term, g2_term] = [&bls_g1, &bls_g2].map(|point| [&point[..], &scalar].concat());
    let bls_pair = [bls_g1.clone(), bls_g2.clone()].concat();
    // The case `correct_proof_4_4` of the Ethereum Foundation's c-kzg-4844: z, y, the commitment and the proof.
    let opening = hex!(
        "73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff000000001522a4a7f34e1ea350ae07c29c96c7e79655aa926122e95fe69fcbd932ca49e9"
        "8f59a8d2a1a625a17f3fea0fe5eb8c896db3764f3185481bc22f91b4aaffcca25f26936857bc3a7c2539ea8ec3a952b7"
        "a62ad71d14c5719385c0686f1871430475bf3a00f0aa3f7b8dd99a9abc2160744faf0070725e00b60ad9a026a15b1a8c"
    );
    let p256_generator = hex!(
        "6b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c2964fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5"
    );
    let cases = [
        ("ecrecover", 1, [scalar.clone(), encode_words(&[27, 1]), scalar.clone()].concat()),
        ("sha256 0", 2, Vec::new()),
        ("sha256 4096", 2, vec![1; 4096]),
        ("ripemd 4096", 3, vec![1; 4096]),
        ("identity 4096", 4, vec![1; 4096]),
        ("modexp 8", 5, encode_modexp(8, 64, 0xfd)),
        ("modexp 32", 5, encode_modexp(32, 32, 0xfd)),
        ("modexp 32 even", 5, encode_modexp(32, 32, 0x80)),
        ("modexp 32 short", 5, encode_modexp(32, 4, 0x80)),
        ("modexp 40", 5, encode_modexp(40, 32, 0x80)),
        ("modexp 256", 5, encode_modexp(256, 1, 0xfd)),
        ("bn254 add", 6, bn_g1.repeat(2)),
        ("bn254 mul", 7, [bn_g1, scalar.clone()].concat()),
        ("bn254 pairing 1", 8, bn_pair.clone()),
        ("bn254 pairing 2", 8, bn_pair.repeat(2)),
        ("blake2", 9, [&10_000u32.to_be_bytes()[..], &[1; 209]].concat()),
        ("kzg", 0x0a, [&[1], &Sha256::digest(&opening[64..112])[1..], &opening].concat()),
        ("bls g1 add", 0x0b, [bls_g1, run(0x0c, &g1_term)].concat()),
        ("bls g1 msm 1", 0x0c, g1_term.clone()),
        ("bls g1 msm 8", 0x0c, g1_term.repeat(8)),
        ("bls g2 add", 0x0d, [bls_g2, run(0x0e, &g2_term)].concat()),
        ("bls g2 msm 1", 0x0e, g2_term.clone()),
        ("bls g2 msm 4", 0x0e, g2_term.repeat(4)),
        ("bls pairing 1", 0x0f, bls_pair.clone()),
        ("bls pairing 2", 0x0f, bls_pair.repeat(2)),
        ("bls map g1", 0x10, field.clone()),
        ("bls map g2", 0x11, field.repeat(2)),
        ("p256", 0x100, [&scalar.repeat(3)[..], &p256_generator].concat()),
    ];
    let create_checked_call = |(name, address, input): (_, _, Vec<u8>)| {
        run(address, &input);
        create_call(name, u64_to_address(address), input)
    };
    cases.map(create_checked_call).into()
}

/// Copies the call data to memory, and repeats the body while more than the reserved gas remains.
fn build_code(case: &Case) -> Bytes {
    let prologue = [CALLDATASIZE, PUSH0, PUSH0, CALLDATACOPY, JUMPDEST];
    let condition = [encode_number(case.reserved_gas as usize), vec![GAS, GT, PUSH1, 4, JUMPI]].concat();
    [&prologue[..], &case.body, &condition].concat().into()
}

fn main() {
    let filter = start_benchmark().next().unwrap_or_default();
    let mut cases = Vec::from_iter(list_opcode_cases().into_iter().chain(list_precompile_cases()));
    cases.retain(|case| case.name.contains(&filter));
    let mut random = StdRng::seed_from_u64(1);
    let wallets = Vec::from_iter((0..WALLET_COUNT).map(|_| Address::new(random.random())));
    let mut contracts = Vec::from_iter(cases.iter().map(|case| (Address::new(random.random()), build_code(case))));
    contracts.push((LARGE_CONTRACT, vec![STOP; 24_576].into()));
    let groups = Vec::from_iter(
        contracts.iter().cloned().map(|(address, code)| AccountGroup { code, ..create_funded_group(vec![address]) }),
    );
    let chains = [RulesVersion::V1, RulesVersion::NEWEST]
        .map(|version| create_genesis(wallets.clone(), groups.clone(), version));
    println!("million gas per second  Ethereum's prices  newest rules  counted load");
    for (case, &(contract, _)) in cases.iter().zip(&contracts) {
        let [[old, _], [new, load]] = chains.clone().map(|(base, mut state)| {
            let measure_block = |nonce| {
                let (to, input) = (contract.into(), case.input.clone().into());
                let transaction =
                    TxEip1559 { nonce, gas_limit: MAX_TRANSACTION_GAS, to, input, ..TxEip1559::default() };
                let drain_time = state.header().drain_time();
                let [execution, hashing] = run_block(&base, &mut state, vec![create_item(wallets[0], transaction)]);
                // The timestamp stays 0, and at the default target a nanosecond of drain time is one gas.
                let load_gas = state.header().drain_time().0 - drain_time.0;
                [state.header().gas_used, load_gas]
                    .map(|gas| (gas as f64 / (execution + hashing).as_secs_f64() / 1e6) as u64)
            };
            (0..BLOCK_COUNT).map(measure_block).max().unwrap()
        });
        println!("{:<22} {old:>18} {new:>13} {load:>13}", case.name);
    }
}
