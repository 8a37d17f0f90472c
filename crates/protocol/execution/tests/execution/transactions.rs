//! Signed transactions, fees, tokens and simulated calls.

use alloy_consensus::{SignableTransaction, TxEip1559, TxEip4844, TxEip7702, TxEnvelope, TxLegacy};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{Signature, hex};
use proptest::prelude::*;

use crate::harness::*;

fn sign_raw<T: SignableTransaction<Signature>>(transaction: T, alter: fn(Signature) -> Signature) -> Vec<u8>
where
    TxEnvelope: From<alloy_consensus::Signed<T>>,
{
    let signature = Wallet::from_private_key(Hash::repeat_byte(1)).unwrap().sign_hash(transaction.signature_hash());
    TxEnvelope::from(transaction.into_signed(alter(signature))).encoded_2718()
}

fn create_legacy() -> TxLegacy {
    TxLegacy {
        chain_id: Some(A.0),
        gas_price: 3,
        gas_limit: 30_000,
        to: RECIPIENT.into(),
        value: U256::from(5),
        ..TxLegacy::default()
    }
}

fn create_dynamic_fee() -> TxEip1559 {
    TxEip1559 {
        chain_id: A.0,
        nonce: 1,
        gas_limit: 30_000,
        max_fee_per_gas: 100,
        max_priority_fee_per_gas: 6,
        to: RECIPIENT.into(),
        ..TxEip1559::default()
    }
}

#[test]
fn input_shares_the_memory_of_the_encoding() {
    let input = alloy_primitives::Bytes::from_iter(0..100u8);
    for raw in [
        sign_raw(TxLegacy { input: input.clone(), ..create_legacy() }, |signature| signature),
        sign_raw(TxEip1559 { input: input.clone(), ..create_dynamic_fee() }, |signature| signature),
    ] {
        let transaction = Transaction::recover(raw.into(), A).unwrap();
        assert_eq!(transaction.input, input);
        assert!(transaction.raw.as_ptr_range().contains(&transaction.input.as_ptr()));
    }
}

#[test]
fn fee_account_receives_the_whole_fee() {
    let mut network = Network::new();
    let raw = [sign_raw(create_legacy(), |signature| signature), sign_raw(create_dynamic_fee(), |signature| signature)];
    let block = network.execute_items(A, &raw.map(|raw| Item::Transaction(raw.into())));
    let fee = 21_000 * (3 + 7);
    assert_eq!(block.header.gas_used, 42_000);
    assert_eq!(network.get_balance(A, NATIVE, FEE_ACCOUNT), fee);
    assert_eq!(
        network.states[&A].get_account(network.wallet.address()),
        Account { has_code: false, nonce: 2, balance: INITIAL_BALANCE - fee - 5 }
    );
    let Origin::Transaction(transaction) = &block.receipts[1].origin else { panic!("expected a transaction") };
    assert_eq!(transaction.compute_gas_price(1), 7);
}

#[test]
fn stateless_checks_name_the_cause() {
    let sign_legacy = |transaction: TxLegacy| sign_raw(transaction, |signature| signature);
    let negate_s = |signature: Signature| {
        let order = U256::from_be_bytes(secp256k1::constants::CURVE_ORDER);
        Signature::new(signature.r(), order - signature.s(), !signature.v())
    };
    let valid = sign_legacy(create_legacy());
    let cases = [
        (vec![], "malformed"),
        (valid[..valid.len() - 1].to_vec(), "malformed"),
        ([&valid[..], &[0]].concat(), "malformed"),
        ([&[0], &valid[..]].concat(), "malformed"),
        (sign_raw(create_dynamic_fee(), |signature| signature)[1..].to_vec(), "malformed"),
        (vec![2; limits::MAX_TRANSACTION_BYTES + 1], "oversized"),
        (sign_raw(create_legacy(), negate_s), "invalid sender"),
        (sign_raw(create_legacy(), |_| Signature::new(U256::ZERO, U256::ONE, false)), "invalid sender"),
        (sign_legacy(TxLegacy { chain_id: None, ..create_legacy() }), "EIP-155"),
        (sign_legacy(TxLegacy { chain_id: Some(B.0), ..create_legacy() }), "expected 42001, actual 42002"),
        (sign_legacy(TxLegacy { gas_price: 0, ..create_legacy() }), "less than block base fee"),
        (sign_legacy(TxLegacy { gas_limit: 20_999, ..create_legacy() }), "intrinsic gas too low"),
        (sign_legacy(TxLegacy { gas_limit: u64::MAX, ..create_legacy() }), "gas limit too high"),
        (sign_raw(TxEip4844::default(), |signature| signature), "type not supported"),
        (
            sign_raw(TxEip7702 { chain_id: A.0, max_fee_per_gas: 1, ..TxEip7702::default() }, |signature| signature),
            "has 0 authorizations",
        ),
    ];
    let mut network = Network::new();
    for (raw, expected) in cases {
        let error = Transaction::recover(raw.clone().into(), A).unwrap_err().to_string();
        assert!(error.contains(expected), "expected {expected:?} in {error:?}");
        assert_eq!(network.execute_items(A, &[Item::Transaction(raw.into())]).receipts, []);
    }
}

proptest! {
    #[test]
    fn altered_transaction_never_keeps_its_sender(index: prop::sample::Index, mask in 1..=u8::MAX, is_legacy: bool) {
        let mut raw = if is_legacy {
            sign_raw(create_legacy(), |signature| signature)
        } else {
            sign_raw(create_dynamic_fee(), |signature| signature)
        };
        let sender = Transaction::recover(raw.clone().into(), A).unwrap().sender;
        *index.get_mut(&mut raw) ^= mask;
        prop_assert_ne!(Transaction::recover(raw.into(), A).map(|transaction| transaction.sender), Ok(sender));
    }
}

#[test]
fn skips_replays_gaps_overdrafts_and_undeclared_gas() {
    let mut network = Network::new();
    let payment = UnsignedTransaction { gas_limit: 21_000, ..network.create_transaction(A, Some(RECIPIENT), 5, &[]) };
    let sign_payment = |nonce, value| network.sign_item(UnsignedTransaction { nonce, value, ..payment.clone() });
    let items = [
        sign_payment(0, U256::ONE),
        sign_payment(0, U256::ONE),
        sign_payment(2, U256::ONE),
        sign_payment(1, U256::from(INITIAL_BALANCE)),
        sign_payment(1, U256::MAX),
        Item::Transaction(Bytes::new()),
        sign_payment(1, U256::ONE),
        sign_payment(2, U256::ONE),
    ];
    let block = network.execute_with_gas(A, &items, 8 * 21_000 - 1).unwrap();
    let errors: Vec<_> = block.skipped.iter().map(|skipped| &skipped.error).collect();
    use TransactionError::*;
    assert!(
        matches!(
            errors[..],
            [
                NonceTooLow { .. },
                NonceTooHigh { .. },
                InsufficientFunds { .. },
                Refused(_),
                ExceedsDeclaredGas { remaining: 20_999, .. }
            ]
        ),
        "{errors:?}"
    );
    assert_eq!(network.get_balance(A, NATIVE, RECIPIENT), 2);
}

#[test]
fn token_follows_erc20() {
    let mut network = Network::new();
    let (owner, spender) = (network.wallet.address(), network.other_wallet.address());
    assert_eq!(network.query_contract(A, TOKEN_ADDRESS, IERC20::nameCall), "Asset 1");
    assert_eq!(network.query_contract(A, TOKEN_ADDRESS, IERC20::symbolCall), "USD");
    let receipt = network.execute_call(A, TOKEN_ADDRESS, 0, create_transfer(RECIPIENT, 7));
    assert_eq!(
        decode_events::<IERC20::Transfer>(&receipt),
        [IERC20::Transfer { from: owner, to: RECIPIENT, value: U256::from(7) }]
    );
    assert!(receipt.gas_used <= gas::compute_precompile_gas_limit(68, gas::TOKEN_WRITE_GAS));
    for (value, call, expected) in [
        (0, create_transfer(RECIPIENT, INITIAL_BALANCE), "ERC20InsufficientBalance"),
        (0, create_transfer(Address::ZERO, 1), "ERC20InvalidReceiver"),
        (0, create_transfer(GATEWAY_ADDRESS, 1), "ERC20InvalidReceiver"),
        (1, create_transfer(RECIPIENT, 1), "ValueMismatch"),
    ] {
        assert_eq!(get_error_name(&network.execute_call(A, TOKEN_ADDRESS, value, call)), expected);
    }

    network.execute_call(A, TOKEN_ADDRESS, 0, IERC20::approveCall { spender, value: U256::from(10) });
    network.wallet = network.other_wallet.clone();
    let transfer = IERC20::transferFromCall { from: owner, to: RECIPIENT, value: U256::from(6) };
    let other_token = derive_asset_address(OTHER_TOKEN);
    assert_eq!(
        get_error_name(&network.execute_call(A, other_token, 0, transfer.clone())),
        "ERC20InsufficientAllowance"
    );
    assert!(network.execute_call(A, TOKEN_ADDRESS, 0, transfer.clone()).is_success);
    assert_eq!(get_error_name(&network.execute_call(A, TOKEN_ADDRESS, 0, transfer)), "ERC20InsufficientAllowance");
    assert_eq!(network.query_contract(A, TOKEN_ADDRESS, IERC20::allowanceCall { owner, spender }), U256::from(4));
    assert_eq!(network.query_contract(A, TOKEN_ADDRESS, IERC20::balanceOfCall { account: RECIPIENT }), U256::from(13));
}

#[test]
fn f08_self_transfers_and_self_destruction_keep_the_supply() {
    let mut network = Network::new();
    let owner = network.wallet.address();
    assert!(network.execute_call(A, TOKEN_ADDRESS, 0, create_transfer(owner, INITIAL_BALANCE)).is_success);
    assert!(
        network.execute_transaction(network.create_transaction(A, Some(owner), INITIAL_BALANCE / 2, &[])).is_success
    );
    assert_eq!(network.get_balance(A, TOKEN, owner), INITIAL_BALANCE);

    // The constructor is `selfdestruct(address(this))`.
    let receipt = network.execute_transaction(network.create_transaction(A, None, 9, &hex!("30ff")));
    assert_eq!(network.get_balance(A, NATIVE, receipt.get_contract_address().unwrap()), 9);

    // The deployed code is `selfdestruct(address(this))`. It is paid before and after, in the creating transaction.
    let runner = network.deploy_runner(A);
    let pay = create_step(Action::Call, runner.create(1), 3, vec![]);
    let create = create_step(Action::Create, Address::ZERO, 5, hex!("6130ff5f526002601ef3").to_vec());
    assert_eq!(list_step_results(&network.run_script(A, runner, &[create, pay.clone(), pay])), [true; 3]);
    assert_eq!(network.get_balance(A, NATIVE, runner.create(1)), 11);
}

#[test]
fn estimate_is_sufficient_and_close() {
    let mut network = Network::new();
    let runner = network.deploy_runner(A);
    let script = ScriptRunner::runScriptCall { steps: vec![] };
    let send = attach_script(create_payment(B, TOKEN, 1), runner, &[]);
    for (to, input) in [(RECIPIENT, vec![]), (runner, script.abi_encode()), (GATEWAY_ADDRESS, send.abi_encode())] {
        let request = CallRequest {
            from: network.wallet.address(),
            to: Some(to),
            input: input.clone().into(),
            ..CallRequest::default()
        };
        let gas_limit = network.states[&A].estimate_gas(&request, &network.registry).unwrap();
        let headroom =
            if to == GATEWAY_ADDRESS { gas::compute_message_gas(send.gasLimit, send.payload.len()) } else { 0 };
        let starved = CallRequest { gas_limit: Some((gas_limit - headroom) * 98 / 100), ..request };
        assert!(network.states[&A].call(&starved, &network.registry).is_err());
        let transaction = UnsignedTransaction { gas_limit, ..network.create_transaction(A, Some(to), 0, &input) };
        assert!(network.execute_transaction(transaction).is_success);
    }

    let input = create_payment(ChainId(9), TOKEN, 1).abi_encode().into();
    let request = CallRequest { from: runner, to: Some(GATEWAY_ADDRESS), input, ..CallRequest::default() };
    let error = network.states[&A].estimate_gas(&request, &network.registry).unwrap_err();
    assert_eq!(error.to_string(), "execution reverted: UnknownChain(chainId: 9)");
}

#[test]
fn oversized_gas_price_is_named_in_the_error() {
    let (price, one) = (U256::ONE << 128, U256::ONE);
    let legacy = alloy_rlp::encode(vec![one, price, one, U256::ZERO, one, one, U256::from(37), one, one]);
    let typed = [vec![2], alloy_rlp::encode(vec![one, one, one, price])].concat();
    for raw in [legacy, typed] {
        let error = Transaction::recover(raw.into(), A).unwrap_err().to_string();
        assert!(error.contains("gas prices 128"), "{error}");
    }
}
