//! Creations that were signed without a chain id, and Safe's factory.

use alloy_consensus::{SignableTransaction, TxLegacy};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{TxKind, hex};

use crate::harness::*;

/// Returns its caller as the code.
const INIT_CODE: [u8; 9] = hex!("335f52 6014 600c f3 00");

fn create_creation() -> TxLegacy {
    TxLegacy { gas_price: 100_000_000_000, gas_limit: 100_000, input: INIT_CODE.into(), ..TxLegacy::default() }
}

fn sign_call(network: &Network, transaction: TxLegacy) -> deployPresignedCall {
    let signature = network.other_wallet.sign_hash(transaction.signature_hash());
    deployPresignedCall { transaction: transaction.into_signed(signature).encoded_2718().into() }
}

#[test]
fn a_sponsor_creates_the_contract_once_on_each_rollup_and_the_signer_pays_nothing() {
    let mut network = Network::new();
    let (call, signer) = (sign_call(&network, create_creation()), network.other_wallet.address());
    for chain in [A, B] {
        let request =
            CallRequest { from: network.wallet.address(), ..create_request(GATEWAY_ADDRESS, &call.abi_encode()) };
        assert!(request.may_run_code(&network.states[&chain]));
        let gas_limit = network.states[&chain].estimate_gas(&request, &network.registry).unwrap();
        let transaction = network.create_transaction(chain, Some(GATEWAY_ADDRESS), 0, &call.abi_encode());
        assert!(network.execute_transaction(UnsignedTransaction { gas_limit, ..transaction }).is_success);
        let state = &network.states[&chain];
        assert_eq!(state.get_code(signer.create(0), &network.registry), signer.as_slice());
        assert_eq!(state.get_account(signer), Account { has_code: false, nonce: 1, balance: INITIAL_BALANCE });
        assert!(
            get_error_name(&network.execute_call(chain, GATEWAY_ADDRESS, 0, call.clone())).contains("has used nonce 0")
        );
    }
}

#[test]
fn no_payment_and_no_failure_touches_the_signer() {
    let mut network = Network::new();
    let (creation, signer) = (create_creation(), network.other_wallet.address());
    let with_code = |code: &[u8]| TxLegacy { input: code.to_vec().into(), ..create_creation() };
    for (transaction, gas_limit, value, expected) in [
        (
            TxLegacy { to: TxKind::Call(RECIPIENT), value: U256::ONE, ..creation.clone() },
            200_000,
            0,
            "must be a creation",
        ),
        (
            TxLegacy { to: TxKind::Call(TOKEN_ADDRESS), ..with_code(&create_transfer(RECIPIENT, 1).abi_encode()) },
            200_000,
            0,
            "must be a creation",
        ),
        (TxLegacy { value: U256::ONE, ..creation.clone() }, 200_000, 0, "must be a creation"),
        (TxLegacy { nonce: 1, ..creation.clone() }, 200_000, 0, "must be a creation"),
        (with_code(&[0; 49_153]), 2_000_000, 0, "must be a creation"),
        (TxLegacy { chain_id: Some(B.0), ..creation.clone() }, 200_000, 0, "chain id 42002"),
        (creation.clone(), 99_999, 0, "below that of the presigned"),
        (creation.clone(), 50_000, 0, "out of gas"),
        (creation.clone(), 200_000, 1, "takes no value"),
        (with_code(&hex!("611000 5f f3")), 200_000, 0, "out of gas"),
        (with_code(&hex!("5f5ffd")), 200_000, 0, ""),
    ] {
        let input = sign_call(&network, transaction).abi_encode();
        let transaction =
            UnsignedTransaction { gas_limit, ..network.create_transaction(A, Some(GATEWAY_ADDRESS), value, &input) };
        let receipt = network.execute_transaction(transaction);
        let reason = describe_revert(&receipt.revert_data).unwrap_or_default();
        assert!(!receipt.is_success && reason.contains(expected), "expected {expected:?}, actual {reason:?}");
        assert_eq!(
            network.states[&A].get_account(signer),
            Account { has_code: false, nonce: 0, balance: INITIAL_BALANCE }
        );
        assert_eq!(network.get_balance(A, NATIVE, GATEWAY_ADDRESS), 0);
    }
    let truncated = deployPresignedCall { transaction: sign_call(&network, creation.clone()).transaction.slice(..40) };
    assert!(
        get_error_name(&network.execute_call(A, GATEWAY_ADDRESS, 0, truncated)).contains("expected a signed legacy")
    );
    assert!(network.execute_call(A, GATEWAY_ADDRESS, 0, sign_call(&network, creation)).is_success);
}

#[test]
fn earlier_rules_the_ledger_and_contracts_do_not_know_the_function() {
    for (version, chain) in [(RulesVersion::V3, A), (RulesVersion::NEWEST, LEDGER)] {
        let mut network = Network::with_rules(version);
        let receipt = network.execute_call(chain, GATEWAY_ADDRESS, 0, sign_call(&network, create_creation()));
        assert_eq!(get_error_name(&receipt), "InvalidCallData");
    }
    let mut network = Network::new();
    let (runner, step) =
        (network.deploy_runner(A), create_call_step(GATEWAY_ADDRESS, sign_call(&network, create_creation())));
    assert_eq!(list_step_results(&network.run_script(A, runner, &[step])), [false]);
}

#[test]
fn rollups_have_the_factory_of_safe_from_version_4() {
    for (version, chain, is_present) in
        [(RulesVersion::V3, A, false), (RulesVersion::V4, A, true), (RulesVersion::V4, LEDGER, false)]
    {
        let mut network = Network::with_rules(version);
        let input = [&[0; 32][..], &INIT_CODE].concat();
        assert!(
            network
                .execute_transaction(network.create_transaction(chain, Some(SAFE_FACTORY_ADDRESS), 0, &input))
                .is_success
        );
        let address = SAFE_FACTORY_ADDRESS.create2_from_code(Hash::ZERO, INIT_CODE);
        assert_eq!(network.states[&chain].get_account(address).has_code, is_present);
    }
}

#[test]
fn no_transaction_uses_the_first_nonce_of_the_deployer_of_multicall3_from_version_4() {
    for (version, is_reserved) in [(RulesVersion::V3, false), (RulesVersion::V4, true)] {
        let mut network = Network::with_rules(version);
        network.execute_transaction(network.create_transaction(A, Some(MULTICALL3_DEPLOYER), 1 << 40, &[]));
        // The test lacks the leaked key.
        let raw = network
            .other_wallet
            .sign_transaction(UnsignedTransaction { nonce: 0, ..network.create_transaction(A, None, 0, &INIT_CODE) });
        let transaction = UnrecoveredTransaction::decode(raw, A).unwrap().with_sender(MULTICALL3_DEPLOYER);
        let batch =
            PreparedBatch { items: vec![PreparedItem::Transaction(transaction.into())], ..PreparedBatch::default() };
        let (parent, previous) = (&network.states[&A], &network.blocks[0].input);
        let input =
            parent.header().input_cursor().advance(previous.timestamp_ms, previous.anchor, previous.content.clone());
        let executed = parent.execute_block(&input, &[Arc::new(batch)], &network).unwrap();
        assert_eq!(executed.state.get_account(MULTICALL3_DEPLOYER.create(0)).has_code, !is_reserved);
        let errors = Vec::from_iter(executed.block.skipped.iter().map(|skipped| skipped.error.clone()));
        assert_eq!(errors, Vec::from_iter(is_reserved.then_some(TransactionError::ReservedNonce(MULTICALL3_DEPLOYER))));
    }
}
