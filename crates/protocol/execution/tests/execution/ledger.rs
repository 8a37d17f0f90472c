//! The base ledger's own rules, and chains and assets that are added at run time.

use crate::harness::*;

#[test]
fn ledger_refuses_contract_creation() {
    let mut network = Network::new();
    let block = network.execute_items(LEDGER, &[network.sign_item(network.create_transaction(LEDGER, None, 0, &[0]))]);
    assert_eq!(block.skipped[0].error, TransactionError::CreationOnLedger);
    assert_eq!(block.skipped[0].transaction.validate_for_ledger(), Err(TransactionError::CreationOnLedger));
}

#[test]
fn forced_transaction_pays_its_fee_and_runs_in_a_forced_block() {
    let mut network = Network::new();
    let inner = network.wallet.sign_transaction(network.create_transaction(A, Some(RECIPIENT), 5, &[]));
    let create_outer = |chain: ChainId, gas_limit| {
        let input = IGateway::forceTransactionCall { chainId: chain.0, transaction: inner.clone().into() }.abi_encode();
        UnsignedTransaction { gas_limit, ..network.create_transaction(LEDGER, Some(GATEWAY_ADDRESS), 0, &input) }
    };
    let validate =
        |outer| Transaction::recover(network.wallet.sign_transaction(outer), LEDGER).unwrap().validate_for_ledger();
    assert!(matches!(validate(create_outer(B, 1_000_000)), Err(TransactionError::InvalidForcedItem(_))));
    let Err(TransactionError::GasLimitTooLow { minimum, .. }) = validate(create_outer(A, 50_000)) else {
        panic!("a gas limit below the fee was accepted");
    };
    let outer = create_outer(A, minimum);
    let forced = validate(outer.clone()).unwrap().unwrap();
    let receipt = network.execute_transaction(outer);
    assert_eq!((receipt.is_success, receipt.gas_used), (true, minimum));

    let content =
        InputContent::Forced(ForcedBatch { chain: forced.chain, gas: forced.declared_gas, items: vec![forced.item] });
    let input = network.states[&A].header().input_cursor().advance(network.timestamp_ms, network.get_anchor(), content);
    assert_eq!(
        network.states[&A].execute_block(&input, &[], &network).unwrap().state.get_balance(NATIVE, RECIPIENT),
        5
    );
}

#[test]
fn new_chain_and_asset_exist_from_the_anchor_that_counts_them() {
    let mut network = Network::new();
    let (issuer, asset, chain) = (network.wallet.address(), AssetIndex(3), ChainId(42_004));
    network.registry.assets.push(AssetSpec { issuer, issued_amount: 900, ..create_asset(3, "NEW", 2) });
    network.registry.chains.push(ChainSpec { id: chain, ..ChainSpec::default() });
    assert_eq!(
        get_error_name(&network.execute_call(LEDGER, GATEWAY_ADDRESS, 0, create_payment(A, asset, 1))),
        "UnknownAsset"
    );
    assert_eq!(
        get_error_name(&network.execute_call(A, GATEWAY_ADDRESS, 0, create_payment(chain, TOKEN, 1))),
        "UnknownChain"
    );

    // The issuer's first deposit is estimated before any block has credited the issuer.
    let query = IERC20::balanceOfCall { account: issuer };
    assert_eq!(network.query_contract(LEDGER, derive_asset_address(asset), query), U256::from(900));

    network.finalize_header();
    network.send_message(A, create_payment(chain, TOKEN, 1));
    network.send_message(LEDGER, create_payment(A, asset, 100));
    network.send_message(LEDGER, create_payment(A, asset, 100));
    network.relay_messages(LEDGER, A);
    assert_eq!((network.get_balance(LEDGER, asset, issuer), network.get_balance(A, asset, RECIPIENT)), (700, 200));
    assert_eq!(network.query_contract(LEDGER, derive_asset_address(asset), IERC20::totalSupplyCall), U256::from(700));
}
