//! The `CREATE2` factory that rollups have from rules version 3 on.

use alloy_primitives::{address, b256, hex, keccak256};

use crate::gas_costs::activate_rules;
use crate::harness::*;

const DEPLOYER: Address = address!("0x4e59b44847b379578588920cA78FbF26c0B4956C");
/// That of the same address on Ethereum.
const CODE_HASH: Hash = b256!("2fa86add0aed31f33a762c9d88e807c475bd51d0f52bd0955754b2608f7e4989");
/// Deploys one zero byte.
const INIT_CODE: [u8; 4] = hex!("60015ff3");

fn encode_input(salt: u8, init_code: &[u8]) -> Vec<u8> {
    [&Hash::with_last_byte(salt)[..], init_code].concat()
}

fn compute_address(salt: u8) -> Address {
    DEPLOYER.create2_from_code(Hash::with_last_byte(salt), INIT_CODE)
}

/// Returns whether the transaction succeeded.
fn deploy_with_salt(network: &mut Network, chain: ChainId, salt: u8, value: Amount) -> bool {
    let transaction = network.create_transaction(chain, Some(DEPLOYER), value, &encode_input(salt, &INIT_CODE));
    network.execute_transaction(transaction).is_success
}

#[test]
fn every_rollup_deploys_to_the_same_address_once_and_the_ledger_never() {
    let mut network = Network::new();
    for chain in [A, B] {
        assert_eq!(keccak256(network.states[&chain].get_code(DEPLOYER, &network.registry)), CODE_HASH);
        assert_eq!([0; 2].map(|_| deploy_with_salt(&mut network, chain, 1, 5)), [true, false]);
        let actual = network.states[&chain].get_account(compute_address(1));
        assert_eq!(actual, Account { has_code: true, nonce: 1, balance: 5 });
    }
    deploy_with_salt(&mut network, LEDGER, 1, 0);
    assert!(network.states[&LEDGER].get_code(DEPLOYER, &network.registry).is_empty());
    assert_eq!(network.states[&LEDGER].get_account(compute_address(1)), Account::default());
}

#[test]
fn the_deployer_appears_at_the_activation_and_keeps_its_balance() {
    for version in [RulesVersion::V1, RulesVersion::V2] {
        let mut network = Network::with_rules(version);
        assert!(deploy_with_salt(&mut network, A, 1, 7));
        assert!(network.states[&A].get_code(DEPLOYER, &network.registry).is_empty());
        assert_eq!(network.states[&A].get_account(compute_address(1)), Account::default());
        activate_rules(&mut network, RulesVersion::V3);

        // The chain has no block under the new rules yet, and the answers for its last block do not change.
        assert!(network.states[&A].get_code(DEPLOYER, &network.registry).is_empty());
        let call_deployer = |network: &Network, block| {
            let request = CallRequest { block, ..create_request(DEPLOYER, &encode_input(1, &INIT_CODE)) };
            network.states[&A].call(&request, &network.registry).unwrap()
        };
        assert!(call_deployer(&network, CallBlock::Own).is_empty());
        assert_eq!(call_deployer(&network, CallBlock::Next), compute_address(1).to_vec());

        network.execute_items(A, &[]);
        assert_eq!(keccak256(network.states[&A].get_code(DEPLOYER, &network.registry)), CODE_HASH);
        assert_eq!(call_deployer(&network, CallBlock::Own), compute_address(1).to_vec());
        assert!(deploy_with_salt(&mut network, A, 1, 0));
        assert!(network.states[&A].get_account(compute_address(1)).has_code);
        assert_eq!(network.get_balance(A, NATIVE, DEPLOYER), 7);
    }
}

#[test]
fn a_block_from_before_the_activation_replays_without_the_deployer() {
    let mut network = Network::with_rules(RulesVersion::V2);
    let genesis = network.states[&A].clone();
    deploy_with_salt(&mut network, A, 1, 7);
    activate_rules(&mut network, RulesVersion::V3);
    let block = &network.blocks[0];
    let replayed = network.execute_input(&genesis, &block.input, &block.batch).unwrap();
    assert_eq!(replayed.state.compute_report(), block.executed.state.compute_report());
}

#[test]
fn the_deployer_runs_after_a_block_has_released_its_loaded_code() {
    let mut network = Network::new();
    // Each contract has 24 KiB of zeros, and together they exceed the 4 MiB that a block keeps.
    let deployment = network.create_transaction(A, None, 0, &hex!("6160005ff3"));
    let contracts = Vec::from_iter((0..200).map(|nonce| {
        let transaction = UnsignedTransaction { nonce, gas_limit: 6_000_000, ..deployment.clone() };
        network.execute_transaction(transaction).get_contract_address().unwrap()
    }));
    let create_call = |to, salt| UnsignedTransaction {
        gas_limit: 100_000,
        ..network.create_transaction(A, Some(to), 0, &encode_input(salt, &INIT_CODE))
    };
    let calls = contracts.into_iter().map(|contract| create_call(contract, 0));
    let transactions = [create_call(DEPLOYER, 1)].into_iter().chain(calls).chain([create_call(DEPLOYER, 2)]);
    let items = Vec::from_iter(
        (200..).zip(transactions).map(|(nonce, call)| network.sign_item(UnsignedTransaction { nonce, ..call })),
    );
    network.execute_items(A, &items);
    assert_eq!([1, 2].map(|salt| network.states[&A].get_account(compute_address(salt)).has_code), [true; 2]);
}

#[test]
fn an_estimate_through_the_deployer_holds_in_a_later_block() {
    let mut network = Network::new();
    // The constructor stores `block.number - 1`, which adds a key only from block 2 on.
    let input = encode_input(1, &hex!("600143035f55"));
    let request = CallRequest { from: network.wallet.address(), ..create_request(DEPLOYER, &input) };
    let gas_limit = network.states[&A].estimate_gas(&request, &network.registry).unwrap();
    network.execute_items(A, &[]);
    let transaction = UnsignedTransaction { gas_limit, ..network.create_transaction(A, Some(DEPLOYER), 0, &input) };
    assert!(network.execute_transaction(transaction).is_success);
}
