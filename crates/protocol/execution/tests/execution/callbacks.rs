//! What a source does with a return.

use crate::harness::*;

/// Makes a runner on A send 600 tokens to B that expire, with `callback` as its script for the refund.
fn expire_with_callback(network: &mut Network, callback: Vec<Step>) -> Address {
    let runner = network.deploy_runner(A);
    assert!(network.execute_call(A, runner, 0, ScriptRunner::setCallbackScriptCall { steps: callback }).is_success);
    let send: IGateway::sendWithCallbackCall =
        (B.0, RECIPIENT, TOKEN_ADDRESS, U256::from(600), network.timestamp_ms + 1, 0, Default::default(), 900_000)
            .into();
    assert_eq!(network.run_script(A, runner, &[create_call_step(GATEWAY_ADDRESS, send)]).sent_messages.len(), 1);
    network.timestamp_ms += 1;
    network.relay_messages(A, B);
    runner
}

#[test]
fn f07_callback_runs_once_after_the_refund_is_paid() {
    let mut network = Network::new();
    // Only the refund makes the balance sufficient for this send.
    let runner =
        expire_with_callback(&mut network, vec![create_call_step(GATEWAY_ADDRESS, create_payment(C, TOKEN, 1_000)); 2]);
    let refund = network.prove_queue(B, A, QueueKind::Returns, 0);
    let receipts = network.execute_items(A, &[refund.clone(), refund.clone()]).receipts;
    assert_eq!(receipts.len(), 1);
    assert_eq!(list_step_results(&receipts[0]), [true, false]);
    assert_eq!((network.get_run_count(A, runner), network.get_balance(A, TOKEN, runner)), (2, 0));

    // The only function that takes a delivery is not available to contracts.
    let reenter = IGateway::forceIncludeCall { chainId: A.0, item: codec::encode(&refund).into() };
    assert_eq!(get_error_name(&network.execute_call(A, GATEWAY_ADDRESS, 0, reenter)), "LedgerOnly");
    network.relay_messages(A, C);
    assert_eq!(network.get_balance(C, TOKEN, RECIPIENT), 1_000);
}

#[test]
fn failed_callback_does_not_undo_the_refund() {
    for last_step in [create_revert_step(), create_step(Action::Loop, Address::ZERO, 0, vec![])] {
        let mut network = Network::new();
        let runner = expire_with_callback(
            &mut network,
            vec![create_call_step(GATEWAY_ADDRESS, create_payment(C, TOKEN, 1)), last_step],
        );
        let receipt = network.relay_returns(B, A).remove(0);
        assert!(receipt.is_success && !receipt.revert_data.is_empty() && receipt.sent_messages.is_empty());
        assert_eq!((network.get_run_count(A, runner), network.get_balance(A, TOKEN, runner)), (1, 1_000));
    }
}

#[test]
fn f10_refund_of_a_second_hop_goes_to_that_hops_sender() {
    for (asset, value) in [(NATIVE, 70), (TOKEN, 0)] {
        let mut network = Network::new();
        let runner = network.deploy_runner(B);
        let second_hop = IGateway::sendCall { deadlineMs: network.timestamp_ms + 1, ..create_payment(C, asset, 70) };
        let forward = create_step(Action::Call, GATEWAY_ADDRESS, value, second_hop.abi_encode());
        let first_hop = attach_script(create_payment(B, asset, 70), runner, &[forward]);
        let first_fee = Amount::from(gas::compute_message_gas(first_hop.gasLimit, first_hop.payload.len()));
        network.send_message(A, first_hop);
        network.relay_messages(A, B);
        network.send_message(B, IGateway::sendCall { amount: U256::from(9), ..second_hop });
        network.timestamp_ms += 1;
        network.relay_messages(B, C);

        let holders = [runner, network.wallet.address(), RECIPIENT, GATEWAY_ADDRESS];
        let wallet_balance = network.get_balance(B, asset, holders[1]);
        network.relay_returns(C, B);
        assert_eq!(holders.map(|holder| network.get_balance(B, asset, holder)), [1_070, wallet_balance + 9, 0, 0]);
        let [sent, received] = if asset == NATIVE { [79 + 2 * 21_000, 70 + first_fee] } else { [79, 70] };
        assert_eq!(network.states[&B].get_totals(asset), AssetTotals { asset, sent, received, returned: 79 });
    }
}
