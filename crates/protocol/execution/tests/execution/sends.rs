//! What the gateway accepts, and that each outbox leaf has its debit.

use alloy_primitives::{address, hex};
use interlane_primitives::limits::{MAX_MESSAGE_GAS, MAX_PAYLOAD_BYTES};

use crate::harness::IGateway::sendCall;
use crate::harness::*;

#[test]
fn f17_refuses_undeliverable_messages_before_any_debit() {
    let mut network = Network::new();
    let payment = || create_payment(B, TOKEN, 5);
    let cases = [
        (0, create_payment(ChainId(7), TOKEN, 5), "UnknownChain"),
        (0, create_payment(A, TOKEN, 5), "SendToOwnChain"),
        (0, create_payment(B, AssetIndex(9), 5), "UnknownAsset"),
        (5, payment(), "ValueMismatch"),
        (4, create_payment(B, NATIVE, 5), "ValueMismatch"),
        (6, create_payment(B, NATIVE, 5), "ValueMismatch"),
        (0, sendCall { amount: U256::MAX, ..payment() }, "ERC20InsufficientBalance"),
        (0, sendCall { deadlineMs: network.timestamp_ms, ..payment() }, "DeadlinePassed"),
        (0, sendCall { payload: [1].into(), ..payment() }, "PayloadWithoutGas"),
        (0, sendCall { gasLimit: MAX_MESSAGE_GAS + 1, ..payment() }, "GasLimitTooHigh"),
        (0, sendCall { gasLimit: u64::MAX, ..payment() }, "GasLimitTooHigh"),
        (0, sendCall { gasLimit: 1, payload: vec![1; MAX_PAYLOAD_BYTES + 1].into(), ..payment() }, "PayloadTooLarge"),
        (0, sendCall { gasLimit: 1, ..create_payment(LEDGER, TOKEN, 5) }, "WithdrawalWithCall"),
        (0, sendCall { recipient: GATEWAY_ADDRESS, ..payment() }, "InvalidRecipient"),
    ];
    for (value, call, expected) in cases {
        assert_eq!(get_error_name(&network.execute_call(A, GATEWAY_ADDRESS, value, call)), expected);
    }
    let mut dirty_destination = payment().abi_encode();
    dirty_destination[4] = 1;
    for input in [&[][..], &payment().abi_encode()[..100], &dirty_destination] {
        let receipt = network.execute_transaction(network.create_transaction(A, Some(GATEWAY_ADDRESS), 0, input));
        assert_eq!(get_error_name(&receipt), "InvalidCallData");
    }
    assert_eq!(network.states[&A].channels().outbox_root(), Hash::ZERO);
    assert_eq!(network.get_balance(A, TOKEN, network.wallet.address()), INITIAL_BALANCE);
}

#[test]
fn f17_largest_message_and_bad_recipients_do_not_block_the_channel() {
    let mut network = Network::new();
    let runner = network.deploy_runner(B);
    let recipient = network.deploy_contract(B, Artifact::LOGGING_RECIPIENT, &[]);
    let payment = || create_payment(B, NATIVE, 5);
    let payload = vec![1; MAX_PAYLOAD_BYTES].into();
    network
        .send_message(A, sendCall { recipient, gasLimit: MAX_MESSAGE_GAS, deadlineMs: u64::MAX, payload, ..payment() });
    network.send_message(A, sendCall { gasLimit: 50_000, ..payment() });
    network.send_message(A, attach_script(payment(), runner, &[create_step(Action::Loop, Address::ZERO, 0, vec![])]));
    network.send_message(A, payment());
    let receipts = network.relay_messages(A, B);
    assert!(receipts[0].is_success && receipts[3].is_success);
    assert_eq!(get_error_name(&receipts[1]), "RecipientHasNoCode");
    assert_eq!(get_error_name(&receipts[2]), "out of gas");
    assert_eq!(receipts[2].gas_used, 2_000_000 + limits::DELIVERY_ENTRY_GAS);
    assert_eq!(network.relay_returns(B, A).len(), 2);
}

#[test]
fn f08_delegated_and_static_calls_move_nothing() {
    let mut network = Network::new();
    let runner = network.deploy_runner(A);
    let mut steps = Vec::new();
    for action in [Action::DelegateCall, Action::CallCode, Action::StaticCall] {
        steps.push(create_step(action, GATEWAY_ADDRESS, 5, create_payment(B, NATIVE, 5).abi_encode()));
        steps.push(create_step(action, GATEWAY_ADDRESS, 0, create_payment(B, TOKEN, 5).abi_encode()));
        steps.push(create_step(action, TOKEN_ADDRESS, 0, create_transfer(RECIPIENT, 5).abi_encode()));
        steps.push(create_step(
            action,
            TOKEN_ADDRESS,
            0,
            IERC20::approveCall { spender: runner, value: U256::MAX }.abi_encode(),
        ));
    }
    for value in [0, 5] {
        let receipt = network.execute_call(A, runner, value, ScriptRunner::runScriptCall { steps: steps.clone() });
        assert_eq!(list_step_results(&receipt), [false; 12]);
    }
    assert_eq!(network.states[&A].channels().outbox_root(), Hash::ZERO);
}

#[test]
fn f08_reverted_send_leaves_no_leaf_and_frees_its_nonce() {
    let mut network = Network::new();
    let runner = network.deploy_runner(A);
    let send = |destination, amount| create_call_step(GATEWAY_ADDRESS, create_payment(destination, TOKEN, amount));
    let reverted =
        create_call_step(runner, ScriptRunner::runScriptCall { steps: vec![send(B, 100), create_revert_step()] });
    assert!(!network.run_script(A, runner, &[send(B, 100), create_revert_step()]).is_success);
    let query_supply = create_call_step(TOKEN_ADDRESS, IERC20::totalSupplyCall);
    let receipt = network.run_script(
        A,
        runner,
        &[send(B, 1), reverted.clone(), send(C, 2), send(B, 4), reverted.clone(), query_supply, reverted],
    );

    let sent: Vec<_> = receipt
        .sent_messages
        .iter()
        .map(|sent| (sent.message.destination, sent.message.nonce, sent.message.amount))
        .collect();
    assert_eq!(sent, [(B, 0, 1), (C, 0, 2), (B, 1, 4)]);
    let queued = decode_events::<IGateway::MessageQueued>(&receipt);
    assert!(queued.iter().map(|event| event.messageId).eq(receipt.sent_messages.iter().map(|sent| sent.id)));
    let steps = decode_events::<ScriptRunner::StepFinished>(&receipt);
    assert_eq!(steps[3].output[..], receipt.sent_messages[2].id[..]);
    assert_eq!(U256::from_be_slice(&steps[5].output), U256::from(2 * INITIAL_BALANCE - 7));
    network.relay_messages(A, B);
    assert_eq!(network.get_balance(B, TOKEN, RECIPIENT), 5);
}

#[test]
fn erc7786_attributes_set_the_deadline_and_gas() {
    let mut network = Network::new();
    let deadline = network.timestamp_ms / 1000 + 60;
    let mut send = |attributes: &[Vec<u8>]| {
        let attributes = attributes.iter().map(|attribute| attribute.clone().into()).collect();
        let call = IGateway::sendMessageCall {
            recipient: encode_interoperable_address(B, RECIPIENT),
            payload: [1].into(),
            attributes,
        };
        network.execute_call(A, GATEWAY_ADDRESS, 0, call)
    };
    let get_fields = |receipt: Receipt| {
        assert_eq!(decode_events::<IGateway::MessageSent>(&receipt)[0].sendId, receipt.sent_messages[0].id);
        let message = &receipt.sent_messages[0].message;
        (message.deadline_ms, message.gas_limit, message.callback_gas_limit, message.is_resendable)
    };
    let before = IAttributes::deliverBeforeCall { timestamp: U256::from(deadline) }.abi_encode();
    let gas = IAttributes::minGasLimitCall { gasLimit: U256::from(70_000) }.abi_encode();
    let callback = IAttributes::callbackGasLimitCall { gasLimit: U256::from(9_000) }.abi_encode();
    assert_eq!((&before[..4], &gas[..4]), (&hex!("3e97d7ee")[..], &hex!("39f87ba1")[..]));
    assert_eq!(get_fields(send(&[])), (0, 500_000, 0, true));
    assert_eq!(get_fields(send(&[before, gas.clone(), callback])), (deadline * 1000, 70_000, 9_000, false));
    assert_eq!(get_error_name(&send(&[vec![1; 36]])), "UnsupportedAttribute");
    assert_eq!(get_error_name(&send(&[gas[..35].to_vec()])), "InvalidAttribute");
    assert_eq!(get_error_name(&send(&[gas.clone(), gas])), "InvalidAttribute");
}

#[test]
fn interoperable_address_has_one_form() {
    let vector = hex!("00010000010114d8da6bf26964af9d7eed9e03e53415d37aa96045");
    let account = address!("0xd8da6bf26964af9d7eed9e03e53415d37aa96045");
    assert_eq!(encode_interoperable_address(ChainId(1), account)[..], vector);
    for chain in [1, 256, u64::MAX].map(ChainId) {
        assert_eq!(decode_interoperable_address(&encode_interoperable_address(chain, account)), Some((chain, account)));
    }
    let padded = hex!("0001000002000114d8da6bf26964af9d7eed9e03e53415d37aa96045");
    for invalid in [&padded[..], &vector[..26], &[&vector[..], &[0]].concat(), &hex!("000100000000"), &[]] {
        assert_eq!(decode_interoperable_address(invalid), None);
    }
}
