//! What rules version 2 changes, and that version 1 executes as release 0.4.0 did.

use alloy_primitives::{b256, hex};

use crate::gas_costs::activate_rules;
use crate::harness::IGateway::sendCall;
use crate::harness::*;

const BLAKE2_ADDRESS: Address = Address::with_last_byte(9);

/// The factory passes its input and value to `CREATE2`, and reverts if that fails.
fn deploy_factory(network: &mut Network) -> Address {
    network.deploy_code(A, &hex!("365f5f375f365f34f5600f575f5ffd5b"))
}

/// Returns the code `selfdestruct(beneficiary)`.
fn create_sweep(beneficiary: Address) -> Vec<u8> {
    [&[0x73], beneficiary.as_slice(), &[0xff]].concat()
}

/// Funds a `CREATE2` address with 7 and sweeps it, three times. Returns whether each sweep succeeded.
fn sweep_repeatedly(network: &mut Network, is_one_block: bool) -> Vec<bool> {
    let (factory, init_code) = (deploy_factory(network), create_sweep(RECIPIENT));
    let deposit = network.create_transaction(A, Some(factory.create2_from_code(Hash::ZERO, &init_code)), 7, &[]);
    let transactions = [deposit.clone(), network.create_transaction(A, Some(factory), 0, &init_code)];
    let numbered = (deposit.nonce..).zip(transactions.iter().cycle().take(6));
    let items = Vec::from_iter(
        numbered.map(|(nonce, transaction)| network.sign_item(UnsignedTransaction { nonce, ..transaction.clone() })),
    );
    let blocks = items.chunks(if is_one_block { 6 } else { 1 });
    let receipts = blocks.flat_map(|items| network.execute_items(A, items).receipts);
    receipts.skip(1).step_by(2).map(|receipt| receipt.is_success).collect()
}

/// Returns the error of `call` from the wallet as a transaction, and checks that a simulation reverts with `expected`.
fn run_refused_call(network: &mut Network, to: Address, call: impl SolCall, expected: &str) -> Option<String> {
    let request = CallRequest { from: network.wallet.address(), ..create_request(to, &call.abi_encode()) };
    let error = network.states[&A].estimate_gas(&request, &network.registry).unwrap_err();
    assert!(error.to_string().contains(expected), "{error}");
    Some(network.execute_call(A, to, 0, call)).filter(|receipt| !receipt.is_success).as_ref().map(get_error_name)
}

fn add_asset(network: &mut Network, issued_amount: Amount) -> AssetIndex {
    let index = network.registry.assets.len() as u16;
    network.registry.assets.push(AssetSpec { issuer: RECIPIENT, issued_amount, ..create_asset(index, "NEW", 2) });
    network.finalize_header();
    AssetIndex(index)
}

#[test]
fn contract_that_destroys_itself_when_created_can_be_created_again() {
    for is_one_block in [false, true] {
        let mut network = Network::new();
        assert_eq!(sweep_repeatedly(&mut network, is_one_block), [true; 3]);
        assert_eq!(network.get_balance(A, NATIVE, RECIPIENT), 21);
    }
}

#[test]
fn version_3_sweeps_the_deposits_that_version_1_stranded_and_repeats_no_other_creation() {
    for (version, expected) in [(RulesVersion::V2, 7), (RulesVersion::V3, 21)] {
        let mut network = Network::with_rules(RulesVersion::V1);
        let factory = network.wallet.address().create(0);
        assert_eq!(sweep_repeatedly(&mut network, false), [true, false, false]);
        let create = |network: &mut Network, init_code: &[u8]| {
            network.execute_transaction(network.create_transaction(A, Some(factory), 0, init_code)).is_success
        };
        // The first constructor leaves no code, and the second one byte.
        let init_codes = [&hex!("00")[..], &hex!("60015ff3")];
        assert_eq!(init_codes.map(|init_code| create(&mut network, init_code)), [true; 2]);
        activate_rules(&mut network, version);

        create(&mut network, &create_sweep(RECIPIENT));
        assert_eq!(network.get_balance(A, NATIVE, RECIPIENT), expected);
        assert_eq!(init_codes.map(|init_code| create(&mut network, init_code)), [false; 2]);
        // This factory ignores a failure, so its transaction does not revert the reset of the nonce.
        let factory = network.deploy_code(A, &hex!("5f5f5f5ff5"));
        for _ in 0..2 {
            assert!(network.execute_transaction(network.create_transaction(A, Some(factory), 0, &[])).is_success);
            assert_eq!(network.states[&A].get_account(factory.create2_from_code(Hash::ZERO, [])).nonce, 1);
        }
    }
}

#[test]
fn destroyed_contract_loses_code_storage_and_nonce_but_no_balance() {
    let mut network = Network::new();
    let (factory, runner) = (deploy_factory(&mut network), network.deploy_runner(A));
    // The constructor increments slot 0. The deployed code is `selfdestruct(address(this))`.
    let init_code = hex!("60015f54015f55" "6130ff5f526002601ef3");
    let contract = factory.create2_from_code(Hash::ZERO, init_code);
    let create = create_step(Action::Call, factory, 5, init_code.to_vec());
    let destroy = create_step(Action::Call, contract, 3, vec![]);
    let read_contract = |network: &Network| {
        let state = &network.states[&A];
        let code_length = state.get_code(contract, &network.registry).len();
        (state.get_account(contract), code_length, U256::from_be_bytes(*state.get_storage(contract, U256::ZERO)).to())
    };
    let receipt = network.run_script(A, runner, &[create.clone(), destroy.clone(), destroy.clone()]);
    assert_eq!(list_step_results(&receipt), [true; 3]);
    assert_eq!(read_contract(&network), (Account { has_code: false, nonce: 0, balance: 11 }, 0, 0));

    // In one block: a destruction, a destruction that is reverted, and one in a later transaction than the creation.
    let reverted = ScriptRunner::runScriptCall { steps: vec![destroy.clone(), create_revert_step()] };
    let scripts =
        [vec![create.clone(), destroy.clone()], vec![create, create_call_step(runner, reverted)], vec![destroy]];
    let first = network.create_transaction(A, Some(runner), 0, &[]);
    let items = Vec::from_iter((first.nonce..).zip(scripts).map(|(nonce, steps)| {
        let input = ScriptRunner::runScriptCall { steps }.abi_encode().into();
        network.sign_item(UnsignedTransaction { nonce, input, ..first.clone() })
    }));
    let receipts = network.execute_items(A, &items).receipts;
    assert_eq!(receipts.iter().flat_map(list_step_results).collect::<Vec<_>>(), [true, true, true, false, true]);
    assert_eq!(read_contract(&network), (Account { has_code: true, nonce: 1, balance: 27 }, 2, 1));
}

#[test]
fn contract_that_a_delivery_creates_and_destroys_is_deleted() {
    let mut network = Network::new();
    let (factory, runner) = (deploy_factory(&mut network), network.deploy_runner(A));
    let sweep = create_step(Action::Call, factory, 5, create_sweep(RECIPIENT));
    for _ in 0..2 {
        network.send_message(B, attach_script(create_payment(A, NATIVE, 1), runner, std::slice::from_ref(&sweep)));
    }
    assert_eq!(network.relay_messages(B, A).iter().flat_map(list_step_results).collect::<Vec<_>>(), [true; 2]);
    assert_eq!(network.get_balance(A, NATIVE, RECIPIENT), 10);
}

#[test]
fn payment_that_nobody_could_spend_is_refused() {
    for version in [RulesVersion::V1, RulesVersion::V2] {
        let mut network = Network::with_rules(version);
        let runner = network.deploy_runner(A);
        let expected = (version == RulesVersion::V2).then(|| "InvalidRecipient".to_owned());
        let future_token = derive_asset_address(AssetIndex(9));
        let p256_precompile = Address::left_padding_from(&[1, 0]);
        for (destination, recipient) in
            [(LEDGER, runner), (LEDGER, BLAKE2_ADDRESS), (B, p256_precompile), (B, future_token)]
        {
            let call = sendCall { recipient, ..create_payment(destination, TOKEN, 5) };
            assert_eq!(run_refused_call(&mut network, GATEWAY_ADDRESS, call, "InvalidRecipient"), expected);
        }
        let withdraw =
            |recipient| create_call_step(GATEWAY_ADDRESS, sendCall { recipient, ..create_payment(LEDGER, TOKEN, 5) });
        let pay_own_address =
            create_call_step(GATEWAY_ADDRESS, sendCall { recipient: runner, ..create_payment(B, TOKEN, 5) });
        let receipt = network.run_script(A, runner, &[withdraw(runner), withdraw(RECIPIENT), pay_own_address]);
        assert_eq!(list_step_results(&receipt), [expected.is_none(), true, true]);
    }
}

#[test]
fn constructor_cannot_withdraw_to_its_own_address() {
    for (is_own_address, expected_count) in [(true, 0), (false, 1)] {
        let mut network = Network::new();
        let recipient = if is_own_address { network.wallet.address().create(0) } else { RECIPIENT };
        let input = sendCall { recipient, ..create_payment(LEDGER, NATIVE, 5) }.abi_encode();
        // It calls the gateway with its value and the 260 bytes that follow the code.
        let init_code = [&hex!("61010460145f39" "5f5f6101045f346177865af100")[..], &input].concat();
        let receipt = network.execute_transaction(network.create_transaction(A, None, 5, &init_code));
        assert_eq!((receipt.is_success, receipt.sent_messages.len()), (true, expected_count));
    }
}

#[test]
fn token_refuses_zero_addresses_with_the_errors_of_openzeppelin() {
    for version in [RulesVersion::V1, RulesVersion::V2] {
        let mut network = Network::with_rules(version);
        let (zero, value) = (Address::ZERO, U256::ZERO);
        let expect = |name: &str| (version == RulesVersion::V2).then(|| name.to_owned());
        let (call, name) = (IERC20::transferFromCall { from: zero, to: RECIPIENT, value }, "ERC20InvalidApprover");
        assert_eq!(run_refused_call(&mut network, TOKEN_ADDRESS, call, name), expect(name));
        let (call, name) = (IERC20::approveCall { spender: zero, value }, "ERC20InvalidSpender");
        assert_eq!(run_refused_call(&mut network, TOKEN_ADDRESS, call, name), expect(name));
        let (call, name) = (create_transfer(derive_asset_address(AssetIndex(9)), 1), "ERC20InvalidReceiver");
        assert_eq!(run_refused_call(&mut network, TOKEN_ADDRESS, call, name), expect(name));

        // Only a simulation can have zero as its caller.
        for (input, expected) in [
            (create_transfer(RECIPIENT, 0).abi_encode(), "ERC20InvalidSender"),
            (IERC20::approveCall { spender: RECIPIENT, value }.abi_encode(), "ERC20InvalidApprover"),
        ] {
            let error = network.states[&A].call(&create_request(TOKEN_ADDRESS, &input), &network.registry).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}

#[test]
fn token_accepts_what_openzeppelin_accepts() {
    let mut network = Network::new();
    let (owner, spender) = (network.wallet.address(), network.other_wallet.address());
    // Routers append tracking data to the arguments.
    let input = [create_transfer(RECIPIENT, 1).abi_encode(), vec![7; 19]].concat();
    assert!(network.execute_transaction(network.create_transaction(A, Some(TOKEN_ADDRESS), 0, &input)).is_success);
    let transfer = |value| IERC20::transferFromCall { from: owner, to: RECIPIENT, value: U256::from(value) };
    // Even the owner needs an allowance for more than 0.
    assert!(network.execute_call(A, TOKEN_ADDRESS, 0, transfer(0)).is_success);
    assert_eq!(get_error_name(&network.execute_call(A, TOKEN_ADDRESS, 0, transfer(1))), "ERC20InsufficientAllowance");
    network.execute_call(A, TOKEN_ADDRESS, 0, IERC20::approveCall { spender, value: U256::MAX });
    network.wallet = network.other_wallet.clone();
    assert_eq!(network.execute_call(A, TOKEN_ADDRESS, 0, transfer(1)).logs.len(), 1);
    assert_eq!(network.query_contract(A, TOKEN_ADDRESS, IERC20::allowanceCall { owner, spender }), U256::MAX);
}

#[test]
fn ledger_refuses_ethereum_precompiles() {
    for version in [RulesVersion::V1, RulesVersion::V2] {
        let mut network = Network::with_rules(version);
        for to in (1..=0x11_u16).chain([0x100]).map(|number| Address::left_padding_from(&number.to_be_bytes())) {
            let is_refusal = |error: &TransactionError| error.to_string().contains("does not run the precompiled");
            let transaction = network.create_transaction(LEDGER, Some(to), 0, &[0; 213]);
            let raw = network.wallet.sign_transaction(transaction);
            assert!(is_refusal(&Transaction::recover(raw.clone(), LEDGER).unwrap().validate_for_ledger().unwrap_err()));
            let result = network.states[&LEDGER].call(&create_request(to, &[0; 213]), &network.registry);
            assert!(matches!(&result, Err(CallError::Invalid(error)) if is_refusal(error)), "{result:?}");
            let block = network.execute_items(LEDGER, &[Item::Transaction(raw)]);
            assert_eq!(block.skipped.iter().any(|skipped| is_refusal(&skipped.error)), version == RulesVersion::V2);
            assert_eq!(block.receipts.len(), usize::from(version == RulesVersion::V1));
        }
        assert!(
            network.execute_transaction(network.create_transaction(A, Some(BLAKE2_ADDRESS), 0, &[0; 213])).is_success
        );
    }
}

#[test]
fn issuance_has_a_receipt_with_a_transfer_log() {
    let mut network = Network::new();
    assert_eq!(network.execute_items(LEDGER, &[]).receipts, []);
    let asset = add_asset(&mut network, 500);
    add_asset(&mut network, 0);
    assert_eq!(network.execute_items(A, &[]).receipts, []);
    let [receipt] = &network.execute_items(LEDGER, &[]).receipts[..] else { panic!("expected one receipt") };
    let mint = IERC20::Transfer { from: Address::ZERO, to: RECIPIENT, value: U256::from(500) };
    assert_eq!((receipt.logs[0].address, decode_events(receipt)), (derive_asset_address(asset), vec![mint]));
    assert_eq!(network.get_balance(LEDGER, asset, RECIPIENT), 500);
    assert_eq!(network.execute_items(LEDGER, &[]).receipts, []);
}

#[test]
fn a_block_before_the_issuance_of_an_asset_has_none_of_its_supply() {
    let mut network = Network::new();
    network.execute_items(LEDGER, &[]);
    let earlier_state = network.states[&LEDGER].clone();
    let token = derive_asset_address(add_asset(&mut network, 500));
    network.execute_items(LEDGER, &[]);
    let read_supply = |state: &ChainState, block| {
        let request = CallRequest { block, ..create_request(token, &IERC20::totalSupplyCall.abi_encode()) };
        U256::from_be_slice(&state.call(&request, &network.registry).unwrap()).to::<u64>()
    };
    assert_eq!(read_supply(&earlier_state, CallBlock::Own), 0);
    assert_eq!(read_supply(&earlier_state, CallBlock::Next), 500);
    assert_eq!(read_supply(&network.states[&LEDGER], CallBlock::Own), 500);
    let supply_slot = U256::ONE << 160;
    for (state, expected) in [(&earlier_state, 0), (&network.states[&LEDGER], 500)] {
        assert_eq!(state.get_emulated_storage(token, supply_slot, &network.registry), Hash::from(U256::from(expected)));
    }
}

#[test]
fn version_1_blocks_have_the_hashes_that_release_0_4_0_computed() {
    let mut network = Network::with_rules(RulesVersion::V1);
    assert_eq!(sweep_repeatedly(&mut network, true), [true, false, false]);
    let runner = network.deploy_runner(A);
    let steps = [
        create_call_step(GATEWAY_ADDRESS, sendCall { recipient: runner, ..create_payment(LEDGER, TOKEN, 5) }),
        create_call_step(GATEWAY_ADDRESS, sendCall { recipient: BLAKE2_ADDRESS, ..create_payment(B, TOKEN, 5) }),
        create_call_step(
            TOKEN_ADDRESS,
            IERC20::transferFromCall { from: Address::ZERO, to: runner, value: U256::ZERO },
        ),
        create_call_step(TOKEN_ADDRESS, IERC20::approveCall { spender: Address::ZERO, value: U256::ONE }),
        create_call_step(TOKEN_ADDRESS, create_transfer(derive_asset_address(AssetIndex(9)), 1)),
        create_step(Action::Create, Address::ZERO, 5, hex!("60015f55" "6130ff5f526002601ef3").to_vec()),
        create_step(Action::Call, runner.create(1), 3, vec![]),
    ];
    assert_eq!(list_step_results(&network.run_script(A, runner, &steps)), [true; 7]);
    add_asset(&mut network, 500);
    network.relay_messages(A, LEDGER);
    network.execute_transaction(network.create_transaction(LEDGER, Some(BLAKE2_ADDRESS), 0, &[0; 213]));
    let commitments = [A, LEDGER].map(|chain| network.states[&chain].compute_report().commitment);
    let expected = b256!("0x3123c2235ed6546c0c871b5b3af9a2ac6985ac29708b4ea0283df1c806e05255");
    assert_eq!(hash_value("test", &commitments), expected);
}
