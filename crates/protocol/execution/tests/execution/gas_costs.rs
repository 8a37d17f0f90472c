//! The gas of sends, calls and callbacks that rules version 3 changes.

use alloy_primitives::hex;

use crate::harness::*;
use crate::prices::set_parameters;

/// Runs `ECRECOVER`, which costs 3,000 gas under rules version 1 and 36,000 later, and `KECCAK256` of 512 words, which
/// costs 3,102 and 41,160. It then returns its input's selector.
const COSTLY_CODE: [u8; 22] = hex!("5f5f5f5f60015afa 6140005f20 60045f5f37 60205ff3");

pub fn activate_rules(network: &mut Network, version: RulesVersion) {
    let height = network.get_anchor().height + 1;
    network.registry.rules.activations.push(RulesActivation { version, height, limits: None });
    network.finalize_header();
}

/// Makes a new runner on A send a payment that expires. Its callback has `gas_limit`, and calls a contract with `code`.
fn send_with_callback(network: &mut Network, code: &[u8], gas_limit: u64) {
    let (runner, target) = (network.deploy_runner(A), network.deploy_code(A, code));
    let steps = vec![create_step(Action::Call, target, 0, vec![])];
    assert!(network.execute_call(A, runner, 0, ScriptRunner::setCallbackScriptCall { steps }).is_success);
    let send: IGateway::sendWithCallbackCall =
        (B.0, RECIPIENT, TOKEN_ADDRESS, U256::ONE, network.timestamp_ms + 1, 0, Default::default(), gas_limit).into();
    assert_eq!(network.run_script(A, runner, &[create_call_step(GATEWAY_ADDRESS, send)]).sent_messages.len(), 1);
    network.timestamp_ms += 1;
}

/// Returns whether a call and a callback that were sent under version 1 succeed under `version`, and whether a
/// transaction with as much gas succeeds after the call in its block.
fn run_across_activation(version: RulesVersion) -> [bool; 3] {
    let mut network = Network::with_rules(RulesVersion::V1);
    let recipient = network.deploy_code(B, &COSTLY_CODE);
    network.send_message(A, IGateway::sendCall { recipient, gasLimit: 20_000, ..create_payment(B, NATIVE, 1) });
    send_with_callback(&mut network, &COSTLY_CODE, 70_000);
    activate_rules(&mut network, version);
    let transaction =
        UnsignedTransaction { gas_limit: 41_000, ..network.create_transaction(B, Some(recipient), 0, &[]) };
    let items = [network.prove_queue(A, B, QueueKind::Messages, 0), network.sign_item(transaction)];
    let receipts = network.execute_items(B, &items).receipts;
    [receipts[0].is_success, list_step_results(&network.relay_returns(B, A)[0]) == [true], receipts[2].is_success]
}

#[test]
fn messages_of_version_1_keep_their_gas_costs_under_version_3() {
    assert_eq!(run_across_activation(RulesVersion::V3), [true, true, false]);
}

#[test]
fn version_2_still_replays_them_at_its_own_gas_costs() {
    assert_eq!(run_across_activation(RulesVersion::V2), [false; 3]);
}

#[test]
fn callback_pays_the_lower_of_the_gas_costs_at_its_send_and_at_its_return() {
    let low = FeeParameters::default();
    // The codes add a storage slot, log 192 bytes, and deploy 96 bytes.
    for (code, high) in [
        (&hex!("60015f55")[..], FeeParameters { new_key_gas: 200_000, ..low }),
        (&hex!("60c05fa0"), FeeParameters { log_byte_gas: 1_000, ..low }),
        (&hex!("6360605ff35f52 6004601c5ff0 601157 fe5b"), FeeParameters { code_byte_gas: 2_000, ..low }),
    ] {
        for (version, at_send, at_return, expected) in [
            (RulesVersion::V3, low, high, true),
            (RulesVersion::V3, high, low, true),
            (RulesVersion::V3, high, high, false),
            (RulesVersion::V2, low, high, false),
        ] {
            let mut network = Network::with_rules(version);
            set_parameters(&mut network, at_send);
            send_with_callback(&mut network, code, 160_000);
            set_parameters(&mut network, at_return);
            network.relay_messages(A, B);
            let actual = list_step_results(&network.relay_returns(B, A)[0]) == [true];
            assert_eq!(actual, expected, "version {version}, {at_send:?}, then {at_return:?}");
        }
    }
}

#[test]
fn call_pays_the_lower_of_the_gas_costs_at_its_send_and_at_its_delivery() {
    let [low, middle, high] =
        [20_000, 50_000, 200_000].map(|new_key_gas| FeeParameters { new_key_gas, ..FeeParameters::default() });
    for (version, at_send, at_delivery, gas_limit, expected) in [
        (RulesVersion::V3, low, high, 30_000, true),
        (RulesVersion::V3, middle, high, 60_000, true),
        (RulesVersion::V3, middle, high, 30_000, false),
        (RulesVersion::V3, high, low, 30_000, true),
        (RulesVersion::V3, high, high, 60_000, false),
        (RulesVersion::V2, low, high, 30_000, false),
    ] {
        let mut network = Network::with_rules(version);
        // The code adds a storage slot.
        let recipient = network.deploy_code(B, &hex!("60015f55 60045f5f37 60205ff3"));
        set_parameters(&mut network, at_send);
        network.send_message(A, IGateway::sendCall { recipient, gasLimit: gas_limit, ..create_payment(B, NATIVE, 1) });
        set_parameters(&mut network, at_delivery);
        let actual = network.relay_messages(A, B)[0].is_success;
        assert_eq!(actual, expected, "version {version}, gas_limit {gas_limit}, {at_send:?}, then {at_delivery:?}");
        assert!(expected || network.relay_returns(B, A).len() == 1);
    }
}

#[test]
fn version_2_takes_a_batch_with_the_gas_costs_of_a_call_as_empty() {
    let mut network = Network::with_rules(RulesVersion::V2);
    network.send_message(A, create_payment(B, NATIVE, 1));
    let valid = network.prove_queue(A, B, QueueKind::Messages, 0);
    let mut altered = valid.clone();
    let Item::Delivery(delivery) = &mut altered else { unreachable!() };
    let QueueEntries::Messages(messages) = &mut Arc::make_mut(delivery).entries else { unreachable!() };
    messages[0].terms.as_mut().unwrap().fee_change_count = 1;
    assert_eq!(network.execute_items(B, &[valid, altered]).receipts, []);
}

#[test]
fn storage_refund_of_a_call_is_at_most_a_fifth_of_its_gas() {
    // The code sets and clears a slot. It spends 22,230 gas, of which 19,900 are refundable.
    for (version, expected) in [(RulesVersion::V3, 17_784), (RulesVersion::V2, 2_330)] {
        let mut network = Network::with_rules(version);
        let recipient = network.deploy_code(B, &hex!("60015f55 5f5f55 60045f5f37 60205ff3"));
        network.send_message(A, IGateway::sendCall { recipient, gasLimit: 30_000, ..create_payment(B, NATIVE, 1) });
        assert_eq!(network.relay_messages(A, B)[0].gas_used - limits::DELIVERY_ENTRY_GAS, expected);
    }
}

#[test]
fn refused_send_does_not_pay_for_its_callback() {
    for (version, is_charged) in [(RulesVersion::V3, false), (RulesVersion::V2, true)] {
        let mut network = Network::with_rules(version);
        set_parameters(&mut network, FeeParameters { target_gas_per_second: 1_000_000, ..FeeParameters::default() });
        network.fee_cap = 1_000;
        let mut send = |amount: Amount, message_gas: u64, gas_limit: u64| {
            let call: IGateway::sendWithCallbackCall =
                (B.0, RECIPIENT, TOKEN_ADDRESS, U256::from(amount), 0, message_gas, Default::default(), 1_000_000)
                    .into();
            let transaction = network.create_transaction(A, Some(GATEWAY_ADDRESS), 0, &call.abi_encode());
            network.execute_transaction(UnsignedTransaction { gas_limit, ..transaction })
        };
        assert!(send(1, 8_000_000, 16_000_000).is_success);
        for (receipt, expected) in [
            (send(1, 8_000_000, 16_000_000), "ChannelRateExceeded"),
            (send(1, 500_000, 1_200_000), "InsufficientGasForFee"),
            (send(2 * INITIAL_BALANCE, 0, 16_000_000), "ERC20InsufficientBalance"),
        ] {
            assert_eq!((get_error_name(&receipt).as_str(), receipt.gas_used > 1_000_000), (expected, is_charged));
        }
    }
}
