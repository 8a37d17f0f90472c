//! Payments with a reference, and the logs that name the parties of each delivery and return.

use interlane_execution::gas::MAX_REFERENCE_LIFETIME_MS;

use crate::harness::*;

const REFERENCE: Hash = Hash::repeat_byte(0x5e);

fn add_reference(payment: IGateway::sendCall, reference: Hash, expiry_ms: u64) -> IGateway::sendWithReferenceCall {
    let (destination, recipient, asset, amount, deadline_ms, gas_limit, payload) = payment.into();
    (destination, recipient, asset, amount, deadline_ms, gas_limit, payload, 0, reference, expiry_ms).into()
}

fn send_reference(network: &mut Network, payment: IGateway::sendCall, reference: Hash, expiry_ms: u64) -> Receipt {
    let value = if payment.asset.is_zero() { payment.amount.to() } else { 0 };
    network.execute_call(A, GATEWAY_ADDRESS, value, add_reference(payment, reference, expiry_ms))
}

fn get_expiry_ms(network: &Network, reference: Hash) -> u64 {
    let query = IGateway::getReferenceExpiriesCall { sender: network.wallet.address(), referenceIds: vec![reference] };
    network.query_contract(A, GATEWAY_ADDRESS, query)[0]
}

#[test]
fn each_delivery_and_return_logs_its_parties_from_version_4_on() {
    for (version, asset) in [(RulesVersion::V3, NATIVE), (RulesVersion::V4, NATIVE), (RulesVersion::V4, TOKEN)] {
        let mut network = Network::with_rules(version);
        let payment = create_payment(B, asset, 5);
        let ids = [
            payment.clone(),
            IGateway::sendCall { deadlineMs: network.timestamp_ms + 1, ..payment.clone() },
            IGateway::sendCall { gasLimit: 50_000, ..payment.clone() },
        ]
        .map(|call| network.send_message(A, call));
        network.timestamp_ms += 1;
        let (deliveries, returns) = (network.relay_messages(A, B), network.relay_returns(B, A));
        let (sender, asset, amount) = (network.wallet.address(), payment.asset, payment.amount);
        let (recipient, expected_count) = (RECIPIENT, if version == RulesVersion::V4 { 3 } else { 0 });
        let delivered = ids.iter().take(expected_count.min(1)).map(|&id| IGateway::PaymentDelivered {
            messageId: id,
            recipient,
            referenceId: Hash::ZERO,
            source: A.0,
            sender,
            asset,
            amount,
        });
        assert!(deliveries.iter().flat_map(decode_events::<IGateway::PaymentDelivered>).eq(delivered));
        let returned = ids.iter().take(expected_count).skip(1).map(|&id| IGateway::PaymentReturned {
            messageId: id,
            sender,
            referenceId: Hash::ZERO,
            destination: B.0,
            recipient,
            asset,
            amount,
        });
        assert!(returns.iter().flat_map(decode_events::<IGateway::PaymentReturned>).eq(returned));
    }
}

#[test]
fn a_reference_pays_once_for_each_sender_and_appears_on_both_chains() {
    let mut network = Network::new();
    let expiry_ms = network.timestamp_ms + 1000;
    let receipt = send_reference(&mut network, create_payment(B, TOKEN, 5), REFERENCE, expiry_ms);
    let [sent] = &decode_events::<IGateway::PaymentSent>(&receipt)[..] else { panic!("{receipt:?}") };
    assert_eq!((sent.messageId, sent.referenceId, sent.recipient), (receipt.sent_messages[0].id, REFERENCE, RECIPIENT));
    for (destination, expiry_ms) in [(B, expiry_ms), (C, expiry_ms + 1), (A, expiry_ms)] {
        let repeat = send_reference(&mut network, create_payment(destination, NATIVE, 6), REFERENCE, expiry_ms);
        assert_eq!(get_error_name(&repeat), "ReferenceUsed");
    }
    std::mem::swap(&mut network.wallet, &mut network.other_wallet);
    assert!(send_reference(&mut network, create_payment(B, TOKEN, 7), REFERENCE, expiry_ms).is_success);

    let receipts = network.relay_messages(A, B);
    let references = receipts.iter().flat_map(decode_events).map(|event: IGateway::PaymentDelivered| event.referenceId);
    assert_eq!(Vec::from_iter(references), [REFERENCE; 2]);
    assert_eq!(network.get_balance(B, TOKEN, RECIPIENT), 12);
}

#[test]
fn a_reference_stays_used_after_a_refund_and_free_after_a_refused_send() {
    let mut network = Network::new();
    let expiry_ms = network.timestamp_ms + 1000;
    let overdraft = create_payment(B, TOKEN, INITIAL_BALANCE + 1);
    assert!(!send_reference(&mut network, overdraft, REFERENCE, expiry_ms).is_success);
    let payment = IGateway::sendCall { deadlineMs: network.timestamp_ms + 5, ..create_payment(B, NATIVE, 5) };
    assert!(send_reference(&mut network, payment, REFERENCE, expiry_ms).is_success);
    network.timestamp_ms += 5;
    network.relay_messages(A, B);
    let receipts = network.relay_returns(B, A);
    assert_eq!(decode_events::<IGateway::PaymentReturned>(&receipts[0])[0].referenceId, REFERENCE);
    let repeat = send_reference(&mut network, create_payment(B, NATIVE, 5), REFERENCE, expiry_ms);
    assert_eq!(get_error_name(&repeat), "ReferenceUsed");
}

#[test]
fn a_payment_within_one_chain_is_delivered_at_once() {
    for asset in [NATIVE, TOKEN] {
        let mut network = Network::new();
        let expiry_ms = network.timestamp_ms + 1;
        for (payment, expected) in [
            (IGateway::sendCall { gasLimit: 1, ..create_payment(A, asset, 5) }, "SendToOwnChain"),
            (IGateway::sendCall { recipient: GATEWAY_ADDRESS, ..create_payment(A, asset, 5) }, "InvalidRecipient"),
            (IGateway::sendCall { deadlineMs: 1, ..create_payment(A, asset, 5) }, "DeadlinePassed"),
        ] {
            assert_eq!(get_error_name(&send_reference(&mut network, payment, REFERENCE, expiry_ms)), expected);
        }
        let receipt = send_reference(&mut network, create_payment(A, asset, 5), REFERENCE, expiry_ms);
        let [event] = &decode_events::<IGateway::PaymentDelivered>(&receipt)[..] else { panic!("{receipt:?}") };
        assert_eq!((event.messageId, event.source, event.referenceId), (Hash::ZERO, A.0, REFERENCE));
        assert_eq!(decode_events::<IERC20::Transfer>(&receipt).len(), usize::from(asset == TOKEN));
        assert_eq!((network.get_balance(A, asset, RECIPIENT), receipt.sent_messages.len()), (5, 0));
    }
}

#[test]
fn payouts_happen_together_or_not_at_all_and_take_exactly_their_value() {
    let mut network = Network::new();
    let expiry_ms = network.timestamp_ms + 1;
    let mut send_payouts = |references: [u8; 4], value| {
        let payouts = [(A, NATIVE), (B, NATIVE), (A, TOKEN), (B, TOKEN)].into_iter().zip(references).map(
            |((chain, asset), byte)| {
                (chain.0, RECIPIENT, derive_asset_address(asset), U256::from(byte), Hash::repeat_byte(byte), expiry_ms)
                    .into()
            },
        );
        network.execute_call(A, GATEWAY_ADDRESS, value, IGateway::sendPayoutsCall { payouts: payouts.collect() })
    };
    assert_eq!(get_error_name(&send_payouts([1, 2, 3, 4], 2)), "ValueMismatch");
    assert_eq!(get_error_name(&send_payouts([1, 2, 3, 4], 4)), "ValueMismatch");
    assert_eq!(get_error_name(&send_payouts([1, 2, 3, 1], 3)), "ReferenceUsed");
    assert_eq!(send_payouts([1, 2, 3, 4], 3).sent_messages.len(), 2);
    assert_eq!(get_error_name(&send_payouts([5, 6, 7, 4], 11)), "ReferenceUsed");
    network.relay_messages(A, B);
    let balances = [(A, NATIVE), (B, NATIVE), (A, TOKEN), (B, TOKEN)]
        .map(|(chain, asset)| network.get_balance(chain, asset, RECIPIENT));
    assert_eq!(balances, [1, 2, 3, 4]);
}

#[test]
fn only_an_unexpired_reference_within_30_days_is_accepted() {
    let mut network = Network::new();
    let (now_ms, maximum_ms) = (network.timestamp_ms, network.timestamp_ms + 30 * 86_400_000);
    for (reference, expiry_ms, expected) in [
        (REFERENCE, now_ms, "ReferenceExpired"),
        (REFERENCE, 0, "ReferenceExpired"),
        (REFERENCE, maximum_ms + 1, "ReferenceExpiryTooLate"),
        (Hash::ZERO, maximum_ms, "ZeroReference"),
    ] {
        let receipt = send_reference(&mut network, create_payment(B, TOKEN, 5), reference, expiry_ms);
        assert_eq!(get_error_name(&receipt), expected);
    }
    assert!(send_reference(&mut network, create_payment(B, TOKEN, 5), REFERENCE, maximum_ms).is_success);
}

#[test]
fn later_uses_delete_only_expired_references_and_in_the_end_all_of_them() {
    let (mut network, mut expiries_ms) = (Network::new(), Vec::new());
    let mut use_next = |network: &mut Network, lifetime_ms: u64| {
        expiries_ms.push(network.timestamp_ms + lifetime_ms);
        let reference = Hash::with_last_byte(expiries_ms.len() as u8);
        assert!(
            send_reference(network, create_payment(B, TOKEN, 1), reference, network.timestamp_ms + lifetime_ms)
                .is_success
        );
        let mut stored_count = 0;
        for (index, &expiry_ms) in (1..).zip(&expiries_ms) {
            let stored_ms = get_expiry_ms(network, Hash::with_last_byte(index));
            assert!(
                stored_ms == expiry_ms || (stored_ms == 0 && expiry_ms <= network.timestamp_ms),
                "reference {index}"
            );
            stored_count += usize::from(stored_ms > 0);
        }
        stored_count
    };
    for index in 0..40 {
        use_next(&mut network, 1 + index * 37 % 23);
        network.timestamp_ms += index % 3;
    }
    network.timestamp_ms += MAX_REFERENCE_LIFETIME_MS;
    let counts = Vec::from_iter((0..20).map(|_| use_next(&mut network, 1000)));
    assert_eq!(counts[19], 20, "{counts:?}");
}

#[test]
fn version_3_knows_neither_the_functions_nor_a_message_with_a_reference() {
    let mut network = Network::with_rules(RulesVersion::V3);
    let expiry_ms = network.timestamp_ms + 1;
    let receipt = send_reference(&mut network, create_payment(B, NATIVE, 5), REFERENCE, expiry_ms);
    assert_eq!(get_error_name(&receipt), "InvalidCallData");

    let mut network = Network::new();
    send_reference(&mut network, create_payment(B, NATIVE, 5), REFERENCE, expiry_ms);
    assert_eq!(network.prove_queue(A, B, QueueKind::Messages, 0).get_rules_version(), RulesVersion::V4);
}
