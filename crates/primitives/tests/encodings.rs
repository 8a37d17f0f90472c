//! Seeded properties of the canonical encoding.

use std::sync::Arc;

use interlane_primitives::*;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

fn generate_message() -> impl Strategy<Value = Message> {
    any::<([u64; 6], [[u8; 20]; 2], u16, u128, bool, Vec<u8>)>().prop_map(
        |(numbers, [sender, recipient], asset, amount, is_resendable, payload)| Message {
            source: ChainId(numbers[0]),
            destination: ChainId(numbers[1]),
            nonce: numbers[2],
            sender: sender.into(),
            recipient: recipient.into(),
            asset: AssetIndex(asset),
            amount,
            deadline_ms: numbers[3],
            gas_limit: numbers[4],
            callback_gas_limit: numbers[5],
            is_resendable,
            payload: payload.into(),
        },
    )
}

fn generate_item() -> impl Strategy<Value = Item> {
    let delivery = (any::<u64>(), vec(generate_message(), 0..4), vec(any::<[u8; 32]>(), 0..4)).prop_map(
        |(start, messages, nodes)| Delivery {
            header: BlockRef::default(),
            chain: Inclusion { record: ChainRecord::default(), proof: IndexProof::default() },
            channel: Inclusion { record: ChannelRecord::default(), proof: IndexProof::default() },
            start,
            entries: QueueEntries::Messages(messages),
            range_proof: nodes.into_iter().map(Hash::new).collect(),
        },
    );
    prop_oneof![
        any::<Vec<u8>>().prop_map(|bytes| Item::Transaction(bytes.into())),
        delivery.prop_map(|delivery| Item::Delivery(Arc::new(delivery))),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(7786), cases: 1024, ..ProptestConfig::default() })]

    #[test]
    fn a_batch_round_trips_and_has_no_shorter_or_longer_form(items in vec(generate_item(), 0..5), cut: prop::sample::Index) {
        let batch = Batch::from_items(&items);
        prop_assert_eq!(batch.decode_items().unwrap(), items);
        prop_assert!(Batch(batch.0.slice(..cut.index(batch.0.len()))).decode_items().is_err());
        prop_assert!(Batch([&batch.0[..], &[0]].concat().into()).decode_items().is_err());
    }

    #[test]
    fn f03_altered_bytes_never_decode_to_the_same_items(
        items in vec(generate_item(), 1..5),
        position: prop::sample::Index,
        mask in 1..=u8::MAX,
    ) {
        let mut bytes = Batch::from_items(&items).0.to_vec();
        *position.get_mut(&mut bytes) ^= mask;
        let altered = Batch(bytes.into());
        if let Ok(decoded) = altered.decode_items() {
            prop_assert_ne!(&decoded, &items);
            prop_assert_eq!(Batch::from_items(&decoded), altered);
        }
    }

    #[test]
    fn f03_a_message_id_binds_every_byte_and_the_network(message in generate_message(), position: prop::sample::Index) {
        let id = message.compute_id(NetworkId::default());
        prop_assert_ne!(id, message.compute_id(NetworkId(Hash::repeat_byte(1))));
        let mut bytes = codec::encode(&message);
        *position.get_mut(&mut bytes) ^= 1;
        if let Ok(altered) = codec::decode::<Message>(&bytes) {
            prop_assert_ne!(id, altered.compute_id(NetworkId::default()));
        }
    }
}
