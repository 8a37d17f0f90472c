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
            terms: None,
        },
    )
}

fn generate_item() -> impl Strategy<Value = Item> {
    let message = (generate_message(), any::<Option<(u128, u64, bool)>>()).prop_map(|(message, terms)| Message {
        terms: terms.map(|(fee, release_index, has_count)| MessageTerms {
            fee,
            release_index,
            fee_change_count: has_count.into(),
            ..MessageTerms::default()
        }),
        ..message
    });
    let delivery =
        (any::<u64>(), vec(message, 0..4), vec(any::<[u8; 32]>(), 0..4)).prop_map(|(start, messages, nodes)| {
            Delivery {
                header: BlockRef::default(),
                chain: Inclusion { record: ChainRecord::default(), proof: IndexProof::default() },
                channel: Inclusion { record: ChannelRecord::default(), proof: IndexProof::default() },
                start,
                release_proof: messages
                    .iter()
                    .find_map(Message::get_release_index)
                    .map(|leaf_count| ReleaseProof { leaf_count, ..ReleaseProof::default() }),
                payee: (messages.iter().find_map(Message::get_release_index))
                    .filter(|_| start % 2 == 0)
                    .map(|index| Address::with_last_byte(index as u8)),
                entries: QueueEntries::Messages(messages),
                range_proof: nodes.into_iter().map(Hash::new).collect(),
            }
        });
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

/// Checks that `extended` is `plain` with the flag at `flag_index` and a suffix, and that neither has a second encoding.
fn check_extension<T>(plain: T, extended: T, flag_index: usize, empty_extension: &[u8])
where
    T: borsh::BorshSerialize + borsh::BorshDeserialize + PartialEq + std::fmt::Debug,
{
    let (mut plain_bytes, extended_bytes) = (codec::encode(&plain), codec::encode(&extended));
    assert_eq!(codec::decode::<T>(&plain_bytes).unwrap(), plain);
    assert_eq!(codec::decode::<T>(&extended_bytes).unwrap(), extended);
    plain_bytes[flag_index] |= 0x80;
    assert!(extended_bytes.starts_with(&plain_bytes));
    assert!(codec::decode::<T>(&plain_bytes).is_err());
    assert!(codec::decode::<T>(&[&plain_bytes, empty_extension].concat()).is_err());
}

#[test]
fn an_extension_is_flagged_and_absent_while_empty() {
    let header = Header { log_index: 7, ..Header::default() };
    let rules = Rules { added_fields: Bytes::from_static(b"later"), ..Rules::new(RulesVersion(3)) };
    check_extension(header.clone(), Header { rules, ..header }, 7, &codec::encode(&Rules::default()));

    let rules = RulesSchedule::from_genesis_version(RulesVersion::V2);
    let empty_schedule = codec::encode(&RulesSchedule::default());
    check_extension(Registry::default(), Registry { rules, ..Registry::default() }, 7, &empty_schedule);

    let key = NodeKey::from_secret([1; 32]);
    let request = key.sign(NetworkId::default(), FaultRequest { sequence: 1, fault: Fault::Reorg { depth: 1 } });
    for fault in [None, Some(request.clone())] {
        let body = Body { fault, ..Body::default() };
        check_extension(
            body.clone(),
            Body { signals: Signals { rules: Some(request.signature), ..Signals::default() }, ..body },
            0,
            &[0],
        );
    }
}

/// `sdk/typescript/test/formats.test.ts` has the same values.
#[test]
fn a_message_of_version_3_has_a_fixed_encoding_and_leaf() {
    let terms = Some(MessageTerms { fee: 5, release_index: 6, fee_change_count: 7, ..MessageTerms::default() });
    let message = Message { is_resendable: true, terms, ..Message::default() };
    let mut bytes = codec::encode(&message);
    assert_eq!(
        alloy_primitives::hex::encode(&bytes[106..]),
        "c10000000005000000000000000000000000000000060000000000000007000000"
    );
    let leaf = message.compute_leaf(message.compute_id(NetworkId::default()));
    assert_eq!(leaf.to_string(), "0xc846631e73ac0e215fdee26a4644d8c2689a8050fd0c25d1a265544a2394d112");
    // A flagged count of 0 would be a second encoding.
    bytes[135] = 0;
    assert!(codec::decode::<Message>(&bytes).is_err());
}
