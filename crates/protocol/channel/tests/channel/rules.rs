//! Order, deadlines, gas and returns.

use interlane_channel::{Channels, DeliveryError, SendError};
use interlane_primitives::limits::*;
use interlane_primitives::*;
use proptest::prelude::*;

use crate::fixture::*;

#[test]
fn f17_undeliverable_message_takes_no_nonce() {
    let mut network = TestNetwork::new();
    let mut send = |queue, template| network.send_messages(queue, 1, template).unwrap_err();
    let payment = Message::default;
    assert!(matches!(send(get_message_queue(CHAIN_A, CHAIN_A), payment()), SendError::OwnChain { .. }));
    assert!(matches!(send(A_TO_B, Message { deadline_ms: 1, ..payment() }), SendError::PastDeadline { .. }));
    assert_eq!(send(A_TO_B, Message { payload: "call".into(), ..payment() }), SendError::PayloadWithoutGas);
    let error = send(A_TO_B, Message { payload: vec![0; MAX_PAYLOAD_BYTES + 1].into(), gas_limit: 1, ..payment() });
    assert!(matches!(error, SendError::PayloadTooLarge { .. }));
    let error = send(A_TO_B, Message { gas_limit: MAX_MESSAGE_GAS + 1, ..payment() });
    assert!(matches!(error, SendError::GasLimitTooHigh { .. }));
    let error = send(A_TO_B, Message { callback_gas_limit: MAX_CALLBACK_GAS + 1, ..payment() });
    assert!(matches!(error, SendError::CallbackGasLimitTooHigh { .. }));
    assert_eq!(network.chains[0].outbox_root(), Hash::ZERO);
}

#[test]
fn f12_message_gets_all_its_gas_or_stays_unconsumed() {
    let mut network = TestNetwork::new();
    network.send_messages(A_TO_B, 2, Message { gas_limit: 50_000, ..Message::default() }).unwrap();
    network.finalize_roots();
    let delivery = network.build_delivery(A_TO_B, 0..2).unwrap();
    let declared_gas = delivery.compute_declared_gas();
    assert_eq!(network.execute_with_gas(CHAIN_B, &delivery, declared_gas - 1).unwrap(), [Outcome::Executed(0)]);
    assert_eq!(network.execute_with_gas(CHAIN_B, &delivery, declared_gas / 2).unwrap(), [Outcome::Executed(1)]);
}

#[test]
fn gap_changes_nothing() {
    let mut network = create_network_with_payments(3);
    let delivery = network.build_delivery(A_TO_B, 1..3).unwrap();
    let expected = DeliveryError::NonceGap { queue: A_TO_B, expected: 0, actual: 1 };
    assert_eq!(network.execute_delivery(CHAIN_B, &delivery), Err(expected));
    assert_eq!(network.chains[1].outbox_root(), Hash::ZERO);
}

#[test]
fn f28_channels_restore_from_a_state_of_logarithmic_size() {
    let mut network = create_network_with_payments(65_535);
    let original = network.chains[0].clone();
    let bytes = codec::encode(&Vec::from_iter(original.iter_channels()));
    assert!(bytes.len() < 18 * 32, "{} bytes", bytes.len());
    network.chains[0] = Channels::restore(NETWORK_ID, CHAIN_A, codec::decode::<Vec<_>>(&bytes).unwrap()).unwrap();
    assert_eq!(network.chains[0].outbox_root(), original.outbox_root());

    network.send_messages(A_TO_B, 2, Message::default()).unwrap();
    network.finalize_roots();
    assert!(prove_delivery(network.build_delivery(A_TO_B, 65_530..65_537).unwrap()).is_ok());
    let changed = network.chains[0].list_changed_records(&original);
    assert!(matches!(changed[..], [(ChainIndex(1), record)] if record.messages.leaf_count == 65_537));
    assert!(Channels::restore(NETWORK_ID, CHAIN_A, [(ChainIndex(u16::MAX), Default::default())]).is_err());
}

#[derive(Clone, Debug)]
enum Step {
    Send { lifetime_ms: Option<u64>, is_reverting: bool },
    Relay { queue: QueueId, start: u64, length: u64 },
    AdvanceClock,
    Commit,
    Finalize,
}

const RETURNS: QueueId = get_return_queue(CHAIN_B, CHAIN_A);

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => (proptest::option::of(1..6u64), any::<bool>())
            .prop_map(|(lifetime_ms, is_reverting)| Step::Send { lifetime_ms, is_reverting }),
        6 => (prop_oneof![Just(A_TO_B), Just(RETURNS)], 0..8u64, 1..20u64)
            .prop_map(|(queue, start, length)| Step::Relay { queue, start, length }),
        1 => Just(Step::AdvanceClock),
        1 => Just(Step::Commit),
        2 => Just(Step::Finalize),
    ]
}

proptest! {
    #![proptest_config(get_seeded_config())]

    #[test]
    fn f14_each_message_has_one_outcome_under_any_relaying(steps in proptest::collection::vec(generate_step(), 0..150)) {
        let drain_steps = [A_TO_B, RETURNS].map(|queue| [Step::Finalize, Step::Relay { queue, start: 0, length: 999 }]);
        let mut network = TestNetwork::new();
        let (mut sent, mut delivered_count) = (Vec::new(), 0);
        let (mut expected_returns, mut actual_returns) = (Vec::new(), Vec::new());
        for step in steps.into_iter().chain(drain_steps.concat()) {
            match step {
                Step::AdvanceClock => network.timestamp_ms += 1,
                Step::Commit => _ = network.commit_roots(),
                Step::Finalize => network.finalize_roots(),
                Step::Send { lifetime_ms, is_reverting } => {
                    let deadline_ms = lifetime_ms.map(|lifetime_ms| network.timestamp_ms + lifetime_ms);
                    let payload = if is_reverting { "revert" } else { "call" }.into();
                    let template = Message { deadline_ms: deadline_ms.unwrap_or(0), payload, gas_limit: 1, ..Message::default() };
                    network.send_messages(A_TO_B, 1, template).unwrap();
                    sent.push((deadline_ms.unwrap_or(u64::MAX), is_reverting));
                }
                Step::Relay { queue, start, length } => {
                    let Ok(delivery) = network.build_delivery(queue, start..start + length) else { continue };
                    let Ok(outcomes) = network.execute_delivery(queue.consumer, &delivery) else { continue };
                    assert!(delivery.header.height <= network.finalized_height);
                    if queue == RETURNS {
                        actual_returns.extend(outcomes);
                        continue;
                    }
                    for outcome in outcomes {
                        let nonce = delivered_count as u64;
                        let (expected, reason) = match sent[delivered_count] {
                            (deadline_ms, _) if deadline_ms <= network.timestamp_ms => (Outcome::Expired(nonce), Some(ReturnReason::Expired)),
                            (_, true) => (Outcome::Reverted(nonce), Some(ReturnReason::Reverted)),
                            (_, false) => (Outcome::Executed(nonce), None),
                        };
                        assert_eq!(outcome, expected);
                        expected_returns.extend(reason.map(|reason| Outcome::Returned(nonce, reason)));
                        delivered_count += 1;
                    }
                }
            }
        }
        assert_eq!(delivered_count, sent.len());
        assert_eq!(actual_returns, expected_returns);
    }
}
