//! The code and storage that the precompiles show to tools with an EVM of their own.

use alloy_primitives::{b256, hex, keccak256};

use crate::harness::*;
use crate::prices::set_parameters;

#[test]
fn contracts_and_tools_see_the_code_of_their_rules_version() {
    // Contracts can read these, so a change needs a new rules version.
    let emulators = [
        b256!("5a26588043de164da9ce1fc2183ace738ac5fe16bbaf0d52953969ced8e8adfa"),
        b256!("29b545d60b0061508828aa97ea12c4b18e6ef763fc5db897613ff71cce66c283"),
    ];
    for (version, expected) in [(RulesVersion::V2, [keccak256([0xfe]); 2]), (RulesVersion::V3, emulators)] {
        let mut network = Network::with_rules(version);
        // The code returns the `EXTCODEHASH` of its input.
        let reader = network.deploy_code(A, &hex!("5f353f5f5260205ff3"));
        for (address, expected) in [GATEWAY_ADDRESS, TOKEN_ADDRESS].into_iter().zip(expected) {
            let (state, request) = (&network.states[&A], create_request(reader, address.into_word().as_slice()));
            assert_eq!(state.call(&request, &network.registry).unwrap()[..], expected);
            assert_eq!(keccak256(state.get_code(address, &network.registry)), expected);
        }
    }
}

#[test]
fn a_copy_of_a_tokens_code_and_storage_answers_like_the_token() {
    let mut network = Network::new();
    set_parameters(&mut network, FeeParameters { new_key_gas: 100_000, ..FeeParameters::default() });
    let (owner, spender) = (network.wallet.address(), RECIPIENT);
    network.execute_call(A, TOKEN_ADDRESS, 0, IERC20::approveCall { spender, value: U256::from(9) });
    network.send_message(A, create_payment(B, TOKEN, 5));
    let mut allowance_slot = <sha2::Sha256 as sha2::Digest>::digest([&[5], &owner[..], &spender[..]].concat());
    (allowance_slot[0], allowance_slot[31]) = (allowance_slot[0] | 0x80, 5);
    let slots = (0..12).map(|offset| (U256::ONE << 160) + U256::from(offset));
    let state = &network.states[&A];
    // The constructor stores each slot, and returns the code that follows it.
    let mut init_code = Vec::new();
    for slot in slots.chain([owner.into_word().into(), U256::from_be_slice(&allowance_slot)]) {
        let value = state.get_emulated_storage(TOKEN_ADDRESS, slot, &network.registry);
        init_code.extend([&[0x7f], &value[..], &[0x7f], &slot.to_be_bytes::<32>(), &[0x55]].concat());
    }
    let offset = (init_code.len() as u16 + 13).to_be_bytes();
    let code = state.get_code(TOKEN_ADDRESS, &network.registry);
    init_code.extend([&[0x61][..], &offset[..], &hex!("38038061"), &offset, &hex!("5f395ff3"), &code].concat());
    let receipt = network.execute_transaction(network.create_transaction(A, None, 0, &init_code));

    for input in [
        IERC20::nameCall.abi_encode(),
        IERC20::symbolCall.abi_encode(),
        IERC20::decimalsCall.abi_encode(),
        IERC20::totalSupplyCall.abi_encode(),
        IERC20::balanceOfCall { account: owner }.abi_encode(),
        IERC20::allowanceCall { owner, spender }.abi_encode(),
    ] {
        let [actual, expected] = [receipt.get_contract_address().unwrap(), TOKEN_ADDRESS]
            .map(|token| network.states[&A].call(&create_request(token, &input), &network.registry).unwrap());
        assert_eq!(actual, expected);
    }

    // An allowance of 0 adds no slot to the copy, so only the emulation's own charge can cover a key.
    let runner = network.deploy_runner(A);
    // The runner adds a slot of its own in its first run.
    network.run_script(A, runner, &[]);
    let [actual, expected] =
        [(receipt.get_contract_address().unwrap(), 0), (TOKEN_ADDRESS, 1)].map(|(token, value)| {
            let step = create_call_step(token, IERC20::approveCall { spender, value: U256::from(value) });
            network.run_script(A, runner, &[step]).gas_used
        });
    assert!(actual >= expected, "the emulation used {actual} gas, and the token {expected}");
}
