//! Simulated calls and gas estimates.

use alloy_primitives::hex;

use crate::harness::*;

/// Stores 1 in slot 0 unless the gas price is 0.
const STORE_IF_PRICED: [u8; 12] = hex!("3a15600a5760015f55005b00");

fn create_wallet_request(network: &Network, to: Address) -> CallRequest {
    CallRequest { from: network.wallet.address(), ..create_request(to, &[]) }
}

/// Returns the value of `expression`, which is code that leaves one word on the stack.
fn evaluate_expression(network: &Network, expression: &[u8], request: CallRequest) -> U256 {
    let input = [expression, &hex!("5f5260205ff3")].concat().into();
    U256::from_be_slice(&network.states[&A].call(&CallRequest { input, ..request }, &network.registry).unwrap())
}

fn execute_with_limit(network: &mut Network, to: Address, gas_limit: u64) -> bool {
    let transaction = UnsignedTransaction { gas_limit, ..network.create_transaction(A, Some(to), 0, &[]) };
    network.execute_transaction(transaction).is_success
}

#[test]
fn call_sees_the_requested_block() {
    let mut network = Network::new();
    let blocks = Vec::from_iter((0..300).map(|_| network.execute_items(A, &[])));
    let get_hash = |number: usize| U256::from_be_bytes(blocks[number - 1].hash.0);
    let (seconds, zero) = (U256::from(network.timestamp_ms / 1000), U256::ZERO);
    let cases: [(&[u8], U256, U256); 6] = [
        (&hex!("43"), U256::from(300), U256::from(301)),
        (&hex!("42"), seconds, seconds + U256::from(9)),
        (&hex!("44"), get_hash(299), get_hash(300)),
        (&hex!("61012c40"), zero, get_hash(300)),
        (&hex!("61012b40"), get_hash(299), get_hash(299)),
        (&hex!("602c40"), get_hash(44), zero),
    ];
    for (expression, own, next) in cases {
        let own_request = CallRequest { block: CallBlock::Own, ..CallRequest::default() };
        let next_request = CallRequest { timestamp_ms: network.timestamp_ms + 9_000, ..CallRequest::default() };
        let actual = [own_request, next_request].map(|request| evaluate_expression(&network, expression, request));
        assert_eq!(actual, [own, next], "{}", hex::encode(expression));
    }
}

#[test]
fn call_pays_the_fee_that_it_names() {
    let network = Network::new();
    let free = CallRequest { from: network.wallet.address(), gas_limit: Some(100_000), ..CallRequest::default() };
    let priced = CallRequest { max_fee_per_gas: 9, max_priority_fee_per_gas: 4, ..free.clone() };
    // The gas price, the base fee and the caller's balance.
    for (expression, expected) in [
        (&hex!("3a")[..], [0, 5]),
        (&hex!("48"), [0, 1]),
        (&hex!("3331"), [INITIAL_BALANCE, INITIAL_BALANCE - 500_000]),
    ] {
        let actual = [&free, &priced].map(|request| evaluate_expression(&network, expression, request.clone()));
        assert_eq!(actual, expected.map(U256::from));
    }
    let remaining_gas = evaluate_expression(&network, &hex!("5a"), CallRequest { gas_limit: Some(u64::MAX), ..free });
    assert!((49_900_000..gas::MAX_CALL_GAS).contains(&remaining_gas.to()));
}

#[test]
fn errors_start_as_those_of_go_ethereum() {
    let mut network = Network::new();
    let endless_loop = network.deploy_code(A, &hex!("5b5f56"));
    let transfer = create_wallet_request(&network, RECIPIENT);
    let create = |input: &[u8]| CallRequest { to: None, input: input.to_vec().into(), ..transfer.clone() };
    let insufficient = "insufficient funds for gas * price + value";
    let cases = [
        (CallRequest { value: U256::MAX, ..transfer.clone() }, insufficient, insufficient),
        (CallRequest { from: RECIPIENT, max_fee_per_gas: 1, ..transfer.clone() }, insufficient, insufficient),
        (
            CallRequest { max_fee_per_gas: u128::MAX, gas_limit: Some(21_000), ..transfer.clone() },
            insufficient,
            insufficient,
        ),
        (CallRequest { max_priority_fee_per_gas: 1, ..transfer.clone() }, "max priority fee", "max priority fee"),
        (
            CallRequest { gas_limit: Some(21_000), ..create(&[0]) },
            "intrinsic gas too low",
            "gas required exceeds allowance (21000)",
        ),
        (
            CallRequest { gas_limit: Some(30_000), to: Some(endless_loop), ..transfer.clone() },
            "out of gas",
            "gas required exceeds allowance (30000)",
        ),
        (create(&[0xfe]), "invalid opcode: INVALID", "invalid opcode: INVALID"),
        (create(&hex!("6160015ff3")), "max code size exceeded", "max code size exceeded"),
        (create(&[0; 49_153]), "max initcode size exceeded", "max initcode size exceeded"),
        (create(&hex!("5f5ffd")), "execution reverted", "execution reverted"),
    ];
    for (request, call_prefix, estimate_prefix) in cases {
        let error = network.states[&A].call(&request, &network.registry).unwrap_err().to_string();
        assert!(error.starts_with(call_prefix), "expected {call_prefix}, actual {error}");
        let error = network.states[&A].estimate_gas(&request, &network.registry).unwrap_err().to_string();
        assert!(error.starts_with(estimate_prefix), "expected {estimate_prefix}, actual {error}");
    }
}

#[test]
fn estimate_of_a_transfer_is_exact() {
    let network = Network::new();
    let transfer = create_wallet_request(&network, RECIPIENT);
    for request in [
        CallRequest { gas_limit: Some(0), ..transfer.clone() },
        CallRequest { gas_limit: Some(21_100), ..transfer.clone() },
        CallRequest { gas_limit: Some(u64::MAX), max_fee_per_gas: INITIAL_BALANCE / 30_000, ..transfer.clone() },
        CallRequest { value: U256::from(INITIAL_BALANCE - 21_000), max_fee_per_gas: 1, ..transfer.clone() },
        CallRequest { value: U256::from(INITIAL_BALANCE), ..transfer },
    ] {
        assert_eq!(network.states[&A].estimate_gas(&request, &network.registry), Ok(21_000), "{request:?}");
    }
}

#[test]
fn estimate_uses_the_gas_price() {
    let mut network = Network::new();
    let contract = network.deploy_code(A, &STORE_IF_PRICED);
    for (max_fee_per_gas, expected) in [(0, 21_019), (1, 43_123)] {
        let request = CallRequest { max_fee_per_gas, ..create_wallet_request(&network, contract) };
        assert_eq!(network.states[&A].estimate_gas(&request, &network.registry), Ok(expected));
    }
}

#[test]
fn estimate_holds_in_a_later_second_or_block_and_after_the_same_call() {
    let codes: [&[u8]; 4] = [
        // Like a Uniswap v2 pair, it writes only in the first call of each second.
        &hex!("5f544214600e57" "425f55" "60014255" "5b"),
        // `if (number % 2) sstore(number, 1)`.
        &hex!("4360011615600c57" "60014355" "5b"),
        // `sstore(0, !sload(0))`.
        &hex!("5f54155f55"),
        // `if (timestamp % 2) sstore(timestamp, 1)`.
        &hex!("4260011615600c57" "60014255" "5b"),
    ];
    for (code, call_count, delay_ms) in itertools::iproduct!(codes, 1..=2, [0, 1_000]) {
        let mut network = Network::new();
        let contract = network.deploy_code(A, code);
        for round in 0..4 {
            let request = create_wallet_request(&network, contract);
            let estimate = network.states[&A].estimate_gas(&request, &network.registry).unwrap();
            assert!(estimate < 70_000, "{estimate}");
            network.timestamp_ms += delay_ms;
            for _ in 0..call_count {
                assert!(execute_with_limit(&mut network, contract, estimate), "{}, round {round}", hex::encode(code));
            }
        }
    }
}

#[test]
fn estimate_ignores_a_later_failure_that_gas_cannot_prevent() {
    let mut network = Network::new();
    // Reverts if slot 0 is set, and sets it.
    let contract = network.deploy_code(A, &hex!("5f5415600957" "5f5ffd" "5b60015f55"));
    let estimate =
        network.states[&A].estimate_gas(&create_wallet_request(&network, contract), &network.registry).unwrap();
    assert!(!execute_with_limit(&mut network, contract, estimate - 1));
    assert!(execute_with_limit(&mut network, contract, estimate));
}
