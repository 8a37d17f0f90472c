//! What a destination does with a message.

use interlane_primitives::ReturnReason::{Expired, Reverted};

use crate::harness::IGateway::sendCall;
use crate::harness::*;

#[test]
fn f13_round_trips_are_exact_for_assets_that_share_a_symbol() {
    let mut network = Network::new();
    let owner = network.wallet.address();
    for (asset, decimals, amount) in
        [(TOKEN, 6, 1), (TOKEN, 6, INITIAL_BALANCE), (OTHER_TOKEN, 18, 1), (OTHER_TOKEN, 18, INITIAL_BALANCE)]
    {
        for (source, destination) in [(A, B), (B, C), (C, LEDGER), (LEDGER, A)] {
            let before = network.get_balance(destination, asset, owner);
            network.send_message(source, sendCall { recipient: owner, ..create_payment(destination, asset, amount) });
            assert_eq!(network.relay_messages(source, destination).len(), 1);
            assert_eq!(network.get_balance(destination, asset, owner), before + amount);
            assert_eq!(
                network.query_contract(destination, derive_asset_address(asset), IERC20::decimalsCall),
                decimals
            );
        }
        assert_eq!([A, B, C, LEDGER].map(|chain| network.get_balance(chain, asset, owner)), [INITIAL_BALANCE; 4]);
    }
}

#[test]
fn invalid_deliveries_change_nothing() {
    let mut network = Network::new();
    network.send_message(A, create_payment(B, NATIVE, 5));
    network.send_message(A, create_payment(B, NATIVE, 6));
    let valid = network.clone().prove_queue(A, B, QueueKind::Messages, 0);
    let items = std::slice::from_ref(&valid);
    assert_eq!(network.clone().execute_items(B, items).receipts, [], "the header is above the anchor");

    let mut fork = network.clone();
    fork.send_message(A, create_payment(C, NATIVE, 1));
    fork.finalize_header();
    assert_eq!(fork.execute_items(B, items).receipts, [], "another header is finalized at that height");

    let gap = network.prove_queue(A, B, QueueKind::Messages, 1);
    let Item::Delivery(mut altered) = valid.clone() else { unreachable!() };
    let QueueEntries::Messages(messages) = &mut Arc::make_mut(&mut altered).entries else { unreachable!() };
    messages[0].amount += 1;
    assert_eq!(network.execute_items(B, &[gap, Item::Delivery(altered)]).receipts, []);
    assert_eq!(network.execute_items(C, items).receipts, [], "wrong destination");

    (0..PROOF_WINDOW).for_each(|_| drop(network.finalize_header()));
    let mut late = network.clone();
    late.finalize_header();
    assert_eq!(late.execute_items(B, items).receipts, [], "the header is below the proof window");

    let mut incomplete = network.clone();
    incomplete.headers.remove(&1);
    assert_eq!(incomplete.execute_with_gas(B, items, 1_000_000), Err(ExecutionError::MissingHeader(1)));

    assert_eq!(network.execute_items(B, &[valid.clone(), valid]).receipts.len(), 2);
    assert_eq!(network.get_balance(B, NATIVE, RECIPIENT), 11);
}

#[test]
fn f09_message_has_no_system_authority() {
    let mut network = Network::new();
    let identity_precompile = Address::with_last_byte(4);
    for (recipient, payload) in [
        (GATEWAY_ADDRESS, create_payment(C, NATIVE, 5).abi_encode()),
        (TOKEN_ADDRESS, create_transfer(RECIPIENT, 5).abi_encode()),
        (identity_precompile, vec![]),
    ] {
        for asset in [NATIVE, TOKEN] {
            network.send_message(
                A,
                sendCall {
                    recipient,
                    payload: payload.clone().into(),
                    gasLimit: 500_000,
                    ..create_payment(B, asset, 5)
                },
            );
        }
    }
    assert_eq!(list_return_reasons(&network.relay_messages(A, B)), [Some(Reverted); 6]);

    let recipient = network.deploy_contract(B, Artifact::LOGGING_RECIPIENT, &[]);
    for source in [A, C] {
        let id = network.send_message(
            source,
            sendCall { recipient, gasLimit: 50_000, payload: [8].into(), ..create_payment(B, NATIVE, 5) },
        );
        let expected = interlane_contracts::LoggingRecipient::MessageReceived {
            receiveId: id,
            source: U256::from(source.0),
            sender: network.wallet.address(),
            payload: [8].into(),
            value: U256::from(5),
        };
        assert_eq!(vec![expected], decode_events(&network.relay_messages(source, B)[0]));
    }
}

#[test]
fn f11_failed_call_leaves_only_its_reason_and_a_return() {
    let wrong_response = create_step(Action::Return, Address::ZERO, 0, vec![1; 32]);
    let short_response =
        create_step(Action::Return, Address::ZERO, 0, IRecipient::receiveMessageCall::SELECTOR.to_vec());
    for (asset, last_step, expected) in [
        (NATIVE, create_revert_step(), "sold out"),
        (TOKEN, create_revert_step(), "sold out"),
        (NATIVE, wrong_response, "UnexpectedReturnValue"),
        (TOKEN, short_response, "UnexpectedReturnValue"),
    ] {
        let mut network = Network::new();
        let runner = network.deploy_runner(B);
        let steps = [
            create_call_step(TOKEN_ADDRESS, create_transfer(RECIPIENT, 3)),
            create_step(Action::Call, RECIPIENT, 3, vec![]),
            create_call_step(GATEWAY_ADDRESS, create_payment(C, TOKEN, 2)),
            last_step,
        ];
        let id = network.send_message(A, attach_script(create_payment(B, asset, 5), runner, &steps));
        let receipt = network.relay_messages(A, B).remove(0);
        assert_eq!(get_error_name(&receipt), expected);
        assert_eq!(receipt.logs.len(), 1);
        assert_eq!(
            vec![IGateway::MessageExecuted { messageId: id, source: A.0, nonce: 0, success: false }],
            decode_events(&receipt)
        );
        assert_eq!((network.get_balance(B, asset, RECIPIENT), network.get_balance(B, asset, runner)), (0, 1_000));
        assert_eq!((network.get_run_count(B, runner), network.get_channel(B, C).messages.leaf_count), (0, 0));

        let before = network.get_balance(A, asset, network.wallet.address());
        let returned = network.relay_returns(B, A).remove(0);
        assert_eq!(
            vec![IGateway::ValueReturned { messageId: id, destination: B.0, nonce: 0 }],
            decode_events(&returned)
        );
        assert_eq!((network.relay_messages(A, B), network.relay_returns(B, A)), (vec![], vec![]));
        assert_eq!(network.get_balance(A, asset, network.wallet.address()), before + 5);

        network.send_message(A, attach_script(create_payment(B, asset, 5), runner, &steps[..3]));
        assert_eq!(list_step_results(&network.relay_messages(A, B)[0]), [true; 3]);
    }
}

#[test]
fn f12_message_gets_all_of_its_gas_or_stays_unconsumed() {
    let mut network = Network::new();
    let runner = network.deploy_runner(B);
    network.send_message(A, attach_script(create_payment(B, TOKEN, 5), runner, &[]));
    network.send_message(A, create_payment(B, TOKEN, 5));
    let delivery = network.prove_queue(A, B, QueueKind::Messages, 0);
    let message_gas = 2_000_000 + limits::DELIVERY_ENTRY_GAS;
    let items = [Item::Transaction(Bytes::new()), delivery];
    assert_eq!(network.execute_with_gas(B, &items[1..], message_gas - 1).unwrap().receipts, []);
    assert_eq!(network.execute_with_gas(B, &items, message_gas).unwrap().receipts, []);
    assert_eq!(list_return_reasons(&network.execute_with_gas(B, &items[1..], message_gas).unwrap().receipts), [None]);
    assert_eq!((network.get_channel(B, A).consumed_messages, network.get_run_count(B, runner)), (1, 1));
}

#[test]
fn f14_expired_messages_do_not_block_later_ones() {
    let mut network = Network::new();
    for (amount, lifetime_ms) in [(1, 10), (2, 1_000), (4, 10), (8, 1_000)] {
        network.send_message(
            A,
            sendCall { deadlineMs: network.timestamp_ms + lifetime_ms, ..create_payment(B, TOKEN, amount) },
        );
    }
    network.timestamp_ms += 100;
    assert_eq!(list_return_reasons(&network.relay_messages(A, B)), [Some(Expired), None, Some(Expired), None]);
    let [second, both] = [1, 0].map(|start| network.prove_queue(B, A, QueueKind::Returns, start));
    let refunds = network.execute_items(A, &[second.clone(), both, second]).receipts;
    let nonces: Vec<_> =
        refunds.iter().flat_map(decode_events::<IGateway::MessageRefunded>).map(|event| event.nonce).collect();
    assert_eq!(nonces, [0, 2]);
    assert_eq!(network.get_balance(B, TOKEN, RECIPIENT), 10);
    assert_eq!(network.get_balance(A, TOKEN, network.wallet.address()), INITIAL_BALANCE - 10);
}

#[test]
fn f15_destination_timestamp_decides_at_the_millisecond() {
    let mut network = Network::new();
    for lifetime_ms in [499, 500, 501] {
        network.send_message(
            A,
            sendCall { deadlineMs: network.timestamp_ms + lifetime_ms, ..create_payment(B, NATIVE, 1) },
        );
    }
    network.timestamp_ms += 500;
    network.execute_items(B, &[]);
    // A later slot with an earlier time cannot revive a message.
    network.timestamp_ms -= 3_600_000;
    let receipts = network.relay_messages(A, B);
    assert_eq!(list_return_reasons(&receipts), [Some(Expired), Some(Expired), None]);
    assert_eq!(decode_events::<IGateway::MessageExpired>(&receipts[1])[0].nonce, 1);
}

#[test]
fn current_message_exists_only_during_a_delivery() {
    let mut network = Network::new();
    let runner = network.deploy_runner(B);
    let steps = [
        create_call_step(GATEWAY_ADDRESS, IGateway::getCurrentMessageCall),
        create_call_step(TOKEN_ADDRESS, IERC20::totalSupplyCall),
    ];
    let id = network.send_message(A, attach_script(create_payment(B, TOKEN, 5), runner, &steps));
    let local = network.create_transaction(
        B,
        Some(runner),
        0,
        &ScriptRunner::runScriptCall { steps: steps.to_vec() }.abi_encode(),
    );
    let items = [network.prove_queue(A, B, QueueKind::Messages, 0), network.sign_item(local)];
    let receipts = network.execute_items(B, &items).receipts;
    let outputs: Vec<_> = receipts
        .iter()
        .flat_map(decode_events::<ScriptRunner::StepFinished>)
        .map(|event| event.output.to_vec())
        .collect();
    let message = (id, A.0, network.wallet.address(), runner, TOKEN_ADDRESS, 5u128).abi_encode();
    let supply = (2 * INITIAL_BALANCE + 5).abi_encode();
    assert_eq!(outputs, [message, supply.clone(), IGateway::NoCurrentMessage.abi_encode(), supply]);
}
