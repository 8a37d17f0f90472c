//! The base fee, and the gas of slow operations and of lasting resources.

use alloy_primitives::hex;

use crate::harness::*;

/// Uses all of its gas at once.
const INVALID_INSTRUCTION: [u8; 1] = [0xfe];

fn create_network(parameters: FeeParameters) -> Network {
    let mut network = Network::new();
    network.fee_cap = 1 << 40;
    set_parameters(&mut network, parameters);
    network
}

pub fn set_parameters(network: &mut Network, parameters: FeeParameters) {
    let height = network.headers.len() as Height;
    network.registry.rules.fee_changes.push(FeeChange { height, chain: None, parameters });
    network.finalize_header();
}

fn send_transfer(network: &mut Network, chain: ChainId) -> ChainBlock {
    let transfer =
        UnsignedTransaction { gas_limit: 21_000, ..network.create_transaction(chain, Some(RECIPIENT), 1, &[]) };
    network.execute_items(chain, &[network.sign_item(transfer)])
}

/// Returns the gas that a call of `code` uses beyond the intrinsic gas.
fn measure_code(network: &mut Network, code: &[u8]) -> u64 {
    let contract = network.deploy_code(A, code);
    let receipt = network.execute_transaction(network.create_transaction(A, Some(contract), 9, &[]));
    assert!(receipt.is_success);
    receipt.gas_used - 21_000
}

/// Returns the gas that the drain time counts for a block with `transaction`, and the gas that it uses.
fn measure_load(network: &mut Network, transaction: UnsignedTransaction) -> (u64, u64) {
    network.timestamp_ms += 1_000;
    let header = network.execute_items(A, &[network.sign_item(transaction)]).header;
    // At the default target, a gas takes a nanosecond.
    (header.drain_time().0 - DrainTime::from_ms(header.timestamp_ms).0, header.gas_used)
}

#[test]
fn ten_minutes_at_twice_the_target_raise_one_chains_price_1024_times_and_it_falls_again() {
    let target_gas_per_second = 2_000_000;
    let mut network = create_network(FeeParameters { min_base_fee: 100, target_gas_per_second, ..Default::default() });
    let contract = network.deploy_code(A, &INVALID_INSTRUCTION);
    for _ in 0..600 {
        network.timestamp_ms += 1_000;
        let burn = network.create_transaction(A, Some(contract), 0, &[]);
        network.execute_transaction(UnsignedTransaction { gas_limit: 2 * target_gas_per_second, ..burn });
    }
    network.timestamp_ms += 1_000;
    let balance = network.get_balance(A, NATIVE, FEE_ACCOUNT);
    let header = send_transfer(&mut network, A).header;
    assert_eq!(header.base_fee(), 102_400);
    assert_eq!(network.get_balance(A, NATIVE, FEE_ACCOUNT) - balance, 21_000 * 102_400);
    assert_eq!(network.states[&A].compute_report().flows.unwrap().summary.drain_time_ms, header.drain_time().to_ms());
    assert_eq!(send_transfer(&mut network, B).header.base_fee(), 100);

    network.timestamp_ms += 601_000;
    assert_eq!(send_transfer(&mut network, A).header.base_fee(), 100);
}

#[test]
fn a_fee_cap_below_the_base_fee_is_skipped() {
    let mut network = create_network(FeeParameters { min_base_fee: 100, ..Default::default() });
    network.fee_cap = 99;
    let block = send_transfer(&mut network, A);
    assert_eq!(block.skipped[0].error, TransactionError::FeeTooLow { max_fee: 99, base_fee: 100 });
    network.fee_cap = 100;
    assert!(send_transfer(&mut network, A).receipts[0].is_success);
}

#[test]
fn a_block_takes_the_parameters_of_its_anchor_from_any_later_registry() {
    let mut network = create_network(FeeParameters { min_base_fee: 100, ..Default::default() });
    let parent = network.states[&A].clone();
    let expected = send_transfer(&mut network, A).hash;
    let RecordedBlock { input, batch, .. } = network.blocks[0].clone();
    set_parameters(&mut network, FeeParameters { min_base_fee: 900, ..Default::default() });
    assert_eq!(network.execute_input(&parent, &input, &batch).unwrap().block.hash, expected);
    assert_eq!(send_transfer(&mut network, A).header.base_fee(), 900);

    network.registry.rules.fee_changes.clear();
    let result = network.execute_input(&parent, &input, &batch);
    assert!(matches!(result, Err(ExecutionError::StaleRegistry { fee_change_count: 1, .. })));
}

#[test]
fn a_precompile_costs_a_multiple_of_ethereums_gas_and_refuses_work_beyond_it() {
    let input = [&100_000u32.to_be_bytes()[..], &[0; 209]].concat();
    let call_blake2 = |network: &mut Network, gas_limit| {
        let call = network.create_transaction(A, Some(Address::with_last_byte(9)), 0, &input);
        let receipt = network.execute_transaction(UnsignedTransaction { gas_limit, ..call });
        (receipt.is_success, receipt.gas_used)
    };
    let (_, old_gas) = call_blake2(&mut Network::with_rules(RulesVersion::V1), 8_000_000);
    let (mut network, expected) = (Network::new(), old_gas + 15 * 100_000);
    assert_eq!(call_blake2(&mut network, 8_000_000), (true, expected));
    assert_eq!(call_blake2(&mut network, expected), (true, expected));
    assert_eq!(call_blake2(&mut network, expected - 1), (false, expected - 1));

    // Two pairs of points at infinity.
    let pairing = network.create_transaction(A, Some(Address::with_last_byte(8)), 0, &[0; 384]);
    assert_eq!(network.execute_transaction(pairing).gas_used, 21_000 + 4 * 384 + 10 * 113_000);
}

#[test]
fn a_hash_of_two_words_has_one_price_whether_or_not_its_memory_exists() {
    let mut network = Network::new();
    let [first, both] = [1, 2].map(|count| measure_code(&mut network, &hex!("6040 5f 20").repeat(count)));
    assert_eq!((first, both - first), (5 + 360 + 6, 5 + 360));
}

#[test]
fn governors_price_each_new_key_and_each_byte_of_code_and_logs() {
    let raised = FeeParameters { new_key_gas: 120_000, code_byte_gas: 1_200, log_byte_gas: 108, ..Default::default() };
    for (code, expected_increase) in [
        // Writes one slot twice.
        (&hex!("60015f55 60025f55")[..], 100_000),
        // Pays a new account.
        (&hex!("5f5f5f5f 6001 61dead 5a f1"), 100_000),
        // Creates a contract of 10 bytes.
        (&hex!("63600a5ff3 5f52 6004 601c 5f f0"), 200_000 + 10 * 1_000),
        // Logs 64 bytes.
        (&hex!("6040 5f a0"), 64 * 100),
    ] {
        let [default_gas, raised_gas] =
            [FeeParameters::default(), raised].map(|parameters| measure_code(&mut create_network(parameters), code));
        assert_eq!(raised_gas - default_gas, expected_increase, "{}", hex::encode(code));
    }
}

#[test]
fn a_contract_pays_for_a_new_token_holder_and_a_transaction_includes_one_key() {
    let mut network = create_network(FeeParameters { new_key_gas: 120_000, ..Default::default() });
    assert!(send_transfer(&mut network, A).receipts[0].is_success);
    let transfer = create_transfer(Address::repeat_byte(0xa1), 1);
    let [first, second] = [0, 1].map(|_| network.execute_call(A, TOKEN_ADDRESS, 0, transfer.clone()).gas_used);
    assert_eq!(first, second);

    let runner = network.deploy_runner(A);
    network.run_script(A, runner, &[]);
    let steps = [create_call_step(TOKEN_ADDRESS, create_transfer(Address::repeat_byte(0xa2), 1))];
    let [first, second] = [0, 1].map(|_| network.run_script(A, runner, &steps).gas_used);
    assert_eq!(first - second, 120_000 - gas::TOKEN_WRITE_GAS);
}

#[test]
fn the_drain_time_counts_computation_twice_and_the_bytes_of_a_large_transaction() {
    let mut network = Network::new();
    let hash_memory = network.deploy_code(A, &hex!("611000 5f 20"));
    let write_slot = network.deploy_code(A, &hex!("6001 5f 55"));
    let mut measure = |to, input: &[u8]| {
        let transaction = network.create_transaction(A, Some(to), 0, input);
        measure_load(&mut network, transaction)
    };
    assert_eq!(measure(RECIPIENT, &[]), (21_000, 21_000));
    let (load, gas_used) = measure(TOKEN_ADDRESS, &create_transfer(RECIPIENT, 1).abi_encode());
    assert_eq!(load, gas_used);
    let (load, gas_used) = measure(write_slot, &[]);
    assert_eq!((gas_used, load - gas_used), (43_105, 5));
    let (load, gas_used) = measure(hash_memory, &[]);
    assert!(gas_used > 31_000 && load - gas_used == gas_used - 21_000, "load {load}, gas_used {gas_used}");
    let (load, gas_used) = measure(RECIPIENT, &[0; 100_000]);
    assert!(gas_used == 1_021_000 && load / 100_000 == gas::LOAD_GAS_PER_BYTE, "load {load}, gas_used {gas_used}");
}
