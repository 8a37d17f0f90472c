//! Delivery construction and verification.

use std::sync::Arc;

use interlane_channel::{DeliveryError, ProvenDelivery};
use interlane_merkle::ProofError;
use interlane_primitives::limits::*;
use interlane_primitives::*;

use crate::fixture::*;

#[test]
fn f01_default_values_are_not_trusted_roots() {
    let mut network = create_network_with_payments(1);
    let valid = network.build_delivery(A_TO_B, 0..1).unwrap();
    let mut execute_altered = |alter: fn(&mut Delivery)| {
        let mut delivery = valid.clone();
        alter(&mut delivery);
        network.execute_delivery(CHAIN_B, &delivery).unwrap_err()
    };
    let error = execute_altered(|delivery| delivery.chain.record.commitment.outbox_root = Hash::ZERO);
    assert!(matches!(error, DeliveryError::ChannelProof(_)));
    let error = execute_altered(|delivery| delivery.channel.record.messages.root = Hash::ZERO);
    assert!(matches!(error, DeliveryError::RangeProof(_)));
    let error = execute_altered(|delivery| delivery.header = BlockRef::default());
    assert!(matches!(error, DeliveryError::WrongHeader { .. }));
    let error = execute_altered(|delivery| delivery.header = BlockRef { height: 0, hash: hash_value("test", &0u64) });
    assert!(matches!(error, DeliveryError::ChainProof(_)));
    let error = execute_altered(|delivery| delivery.header.height = u64::MAX);
    assert!(matches!(error, DeliveryError::NotFinalized { .. }));
    let error = execute_altered(|delivery| delivery.chain.record.commitment.chain = ChainId(0));
    assert!(matches!(error, DeliveryError::MisplacedMessage { .. }));
    assert!(prove_delivery(valid.clone()).unwrap().check_header(valid.header.hash, Hash::ZERO).is_err());
    assert_eq!(network.chains[1].outbox_root(), Hash::ZERO);
}

#[test]
fn f02_every_bit_of_a_delivery_is_authenticated() {
    let mut network = TestNetwork::new();
    let reverting = Message { payload: "revert".into(), gas_limit: 1, ..Message::default() };
    network.send_messages(A_TO_B, 5, reverting).unwrap();
    for (queue, end) in [(A_TO_B, 3), (get_return_queue(CHAIN_B, CHAIN_A), 2)] {
        network.finalize_roots();
        let valid = network.build_delivery(queue, 0..end).unwrap();
        for bit_index in 0..8 * codec::get_encoded_length(&valid) {
            let mut bytes = codec::encode(&valid);
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            if let Ok(altered) = codec::decode(&bytes) {
                assert!(network.execute_delivery(queue.consumer, &altered).is_err(), "bit {bit_index} of {queue}");
            }
        }
        assert_eq!(network.execute_delivery(queue.consumer, &valid).unwrap().len(), end as usize);
    }
}

#[test]
fn f03_message_executes_once_on_one_chain_of_one_network() {
    let mut network = create_network_with_payments(8);
    let delivery = network.build_delivery(A_TO_B, 0..8).unwrap();
    assert_eq!(network.execute_delivery(CHAIN_B, &delivery).unwrap().len(), 8);
    network.send_messages(A_TO_B, 1, Message::default()).unwrap();
    network.finalize_roots();

    let replay = network.build_delivery(A_TO_B, 7..8).unwrap();
    assert!(matches!(network.execute_delivery(CHAIN_B, &replay), Err(DeliveryError::AlreadyConsumed { .. })));
    assert!(matches!(network.execute_delivery(CHAIN_C, &delivery), Err(DeliveryError::WrongConsumer { .. })));
    let shifted = Delivery { start: 8, ..replay.clone() };
    assert!(matches!(network.execute_delivery(CHAIN_B, &shifted), Err(DeliveryError::RangeProof(_))));
    assert!(codec::decode::<Delivery>(&[codec::encode(&replay), vec![0]].concat()).is_err());
    assert!(ProvenDelivery::new(NetworkId(Hash::repeat_byte(8)), Arc::new(replay)).is_err());
}

#[test]
fn f04_refund_needs_a_finalized_return_of_that_message() {
    let (b_returns, c_returns) = (get_return_queue(CHAIN_B, CHAIN_A), get_return_queue(CHAIN_C, CHAIN_A));
    let a_to_c = get_message_queue(CHAIN_A, CHAIN_C);
    let mut network = TestNetwork::new();
    for queue in [A_TO_B, a_to_c] {
        network.send_messages(queue, 2, Message { deadline_ms: 10, ..Message::default() }).unwrap();
    }
    network.finalize_roots();
    let [first, second] = [0..1, 1..2].map(|range| network.build_delivery(A_TO_B, range).unwrap());
    assert_eq!(network.execute_delivery(CHAIN_B, &first).unwrap(), [Outcome::Executed(0)]);
    network.timestamp_ms = 10;
    assert_eq!(network.execute_delivery(CHAIN_B, &second).unwrap(), [Outcome::Expired(1)]);
    let delivery = network.build_delivery(a_to_c, 0..1).unwrap();
    assert_eq!(network.execute_delivery(CHAIN_C, &delivery).unwrap(), [Outcome::Expired(0)]);

    network.commit_roots();
    let [from_b, from_c] = [b_returns, c_returns].map(|queue| network.build_delivery(queue, 0..1).unwrap());
    assert!(matches!(network.execute_delivery(CHAIN_A, &from_b), Err(DeliveryError::NotFinalized { .. })));
    network.finalize_roots();
    let QueueEntries::Returns(returns) = &from_b.entries else { panic!("expected returns") };
    for forged in [
        Delivery { entries: QueueEntries::Returns(vec![Return { nonce: 0, ..returns[0].clone() }]), ..from_b.clone() },
        Delivery { entries: from_c.entries.clone(), ..from_b.clone() },
        Delivery { chain: from_b.chain.clone(), ..from_c.clone() },
    ] {
        assert!(network.execute_delivery(CHAIN_A, &forged).is_err());
    }
    assert_eq!(network.execute_delivery(CHAIN_A, &from_b).unwrap(), [Outcome::Returned(1, ReturnReason::Expired)]);
    assert!(matches!(network.execute_delivery(CHAIN_A, &from_b), Err(DeliveryError::AlreadyConsumed { .. })));
}

#[test]
fn f06_delivery_ends_at_the_committed_leaf_count() {
    for leaf_count in [1, 2, 5, 6, 8] {
        let mut network = create_network_with_payments(leaf_count);
        network.send_messages(A_TO_B, 4, Message::default()).unwrap();
        for start in [leaf_count, leaf_count + 1, u64::MAX] {
            let result = network.build_delivery(A_TO_B, start..u64::MAX);
            assert!(matches!(result, Err(DeliveryError::RangeProof(ProofError::NotCovered { .. }))));
        }
        let delivery = network.build_delivery(A_TO_B, 0..u64::MAX).unwrap();
        network.finalize_roots();
        assert_eq!(network.execute_delivery(CHAIN_B, &delivery).unwrap().len() as u64, leaf_count);
    }
}

#[test]
fn proof_window_includes_both_ends() {
    let mut network = create_network_with_payments(1);
    let delivery = network.build_delivery(A_TO_B, 0..1).unwrap();
    network.finalized_height += PROOF_WINDOW + 1;
    assert!(matches!(network.execute_delivery(CHAIN_B, &delivery), Err(DeliveryError::HeaderTooOld { .. })));
    network.finalized_height -= 1;
    assert_eq!(network.execute_delivery(CHAIN_B, &delivery).unwrap(), [Outcome::Executed(0)]);
}

#[test]
fn f17_deliveries_stop_at_each_limit_and_verify() {
    let largest = Message { payload: vec![0; MAX_PAYLOAD_BYTES].into(), gas_limit: 1, ..Message::default() };
    let costliest = Message { gas_limit: MAX_MESSAGE_GAS, ..Message::default() };
    for (template, message_count) in [(largest, 3), (costliest, 40), (Message::default(), 3_000)] {
        let mut network = TestNetwork::new();
        network.send_messages(A_TO_B, message_count, template).unwrap();
        network.finalize_roots();
        let first = network.build_delivery(A_TO_B, 0..u64::MAX).unwrap();
        let second = network.build_delivery(A_TO_B, first.end()..u64::MAX).unwrap();
        let outcomes = [first, second].map(|delivery| network.execute_delivery(CHAIN_B, &delivery).unwrap());
        assert_eq!(outcomes.concat(), Vec::from_iter((0..message_count).map(Outcome::Executed)));
    }
}
