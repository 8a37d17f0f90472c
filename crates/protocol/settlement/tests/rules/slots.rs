use std::sync::Arc;

use interlane_primitives::limits::{MAX_BATCH_GAS, MIN_CHARGED_BYTES};
use interlane_primitives::*;
use interlane_settlement::SettlementError as Error;
use interlane_settlement::testing::TestNetwork;

use crate::harness::*;

#[test]
fn f22_the_first_of_two_competing_slots_wins_on_every_rollup() {
    let mut harness = Harness::new();
    let [winner, loser] =
        [1, 2].map(|tag| harness.sign_slot(vec![create_batch(ROLLUP_A, tag), create_batch(ROLLUP_B, tag)]));
    let first_leader = harness.get_leader().id();
    let transition = harness.append(|_, builder| {
        builder.add_slot(winner.clone())?;
        for slot in [&loser, &winner] {
            let error = builder.add_slot(slot.clone()).unwrap_err();
            assert!(matches!(error, Error::SlotParent { .. }));
        }
        let repeated = EpochEnd::Equivocation(Box::new([winner.header.clone(), winner.header.clone()]));
        assert_eq!(builder.end_epoch(repeated), Err(Error::NoEquivocation));
        builder.end_epoch(EpochEnd::Equivocation(Box::new([winner.header.clone(), loser.header.clone()])))
    });
    let contents: Vec<_> = transition.inputs.into_values().flatten().map(|input| input.content).collect();
    assert_eq!(contents, [ROLLUP_A, ROLLUP_B].map(|chain| InputContent::Batches(vec![create_batch(chain, 1)])));
    assert_ne!(harness.get_leader().id(), first_leader);

    let fenced = harness.sign_entries(vec![], |header| header.epoch_id = winner.header.value.epoch_id);
    assert!(matches!(harness.get_refusal(|builder| builder.add_slot(fenced)), Error::WrongEpoch { .. }));
}

#[test]
fn f15_slot_time_and_anchor_are_bounded_on_both_sides() {
    let mut harness = Harness::new();
    let genesis = harness.settlement.head();
    harness.append_empty(70);
    let get_refusal = |alter: &dyn Fn(&mut SlotHeader)| {
        harness.get_refusal(|builder| builder.add_slot(harness.sign_entries(vec![], alter)))
    };
    let head = harness.settlement.head();
    assert!(matches!(get_refusal(&|slot| slot.anchor = head), Error::AnchorNotFinalized { .. }));
    assert!(matches!(get_refusal(&|slot| slot.anchor.hash = head.hash), Error::AnchorNotFinalized { .. }));
    assert!(matches!(get_refusal(&|slot| slot.anchor.height = u64::MAX), Error::AnchorNotFinalized { .. }));
    assert!(matches!(get_refusal(&|slot| slot.anchor = genesis), Error::AnchorTooLow { .. }));
    assert!(matches!(get_refusal(&|slot| slot.timestamp_ms = 1), Error::SlotTooEarly { .. }));
    assert!(matches!(get_refusal(&|slot| slot.timestamp_ms += 51), Error::SlotInFuture { .. }));
    assert!(matches!(get_refusal(&|slot| slot.entries_hash = Hash::ZERO), Error::EntriesMismatch { .. }));
}

#[test]
fn a_batch_needs_a_live_quorum_certificate_for_a_known_rollup() {
    let harness = Harness::new();
    let get_refusal =
        |entry| harness.get_refusal(|builder| builder.add_slot(harness.sign_entries(vec![entry], |_| {})));
    let certify =
        |batch, expiry_height| harness.network.certify_batches(vec![create_batch(ROLLUP_B, 1), batch], expiry_height);
    let batch = create_batch(ROLLUP_A, 1);
    assert!(matches!(get_refusal(certify(batch, 0)), Error::CertificateExpired { .. }));
    assert!(matches!(get_refusal(certify(BatchInfo { min_anchor: 1, ..batch }, 9)), Error::AnchorTooLow { .. }));
    assert!(matches!(get_refusal(certify(create_batch(ChainId(7), 1), 9)), Error::UnknownChain(_)));
    assert!(matches!(get_refusal(certify(create_batch(TestNetwork::LEDGER, 1), 9)), Error::LedgerBatch(_)));
    for batch_indexes in [vec![], vec![0, 0], vec![2]] {
        assert!(matches!(get_refusal(SlotEntry { batch_indexes, ..certify(batch, 9) }), Error::BatchIndexes { .. }));
    }
    let alterations: [fn(&mut AvailabilityCertificate); 3] = [
        |certificate| certificate.signatures.truncate(2),
        |certificate| certificate.signatures[2] = certificate.signatures[0],
        |certificate| certificate.manifest.batches[0].digest = Hash::ZERO,
    ];
    for alter in alterations {
        let mut entry = certify(batch, 9);
        alter(Arc::make_mut(&mut entry.certificate));
        assert!(matches!(get_refusal(entry), Error::Signature(_)));
    }
}

#[test]
fn a_leader_cannot_outrun_verifiers_or_crowd_out_forced_items() {
    let mut harness = Harness::new();
    let full = BatchInfo { usage: Usage { bytes: 1, gas: MAX_BATCH_GAS }, ..create_batch(ROLLUP_A, 1) };
    let batch_count = harness.settlement.parameters().max_uncommitted.gas / MAX_BATCH_GAS;
    harness.append(|harness, builder| builder.add_slot(harness.sign_slot(vec![full; batch_count as usize])));
    let excess = harness.sign_slot(vec![create_batch(ROLLUP_A, 2)]);
    assert!(matches!(harness.get_refusal(|builder| builder.add_slot(excess.clone())), Error::UncommittedCap { .. }));

    harness.append(|_, builder| builder.add_forced(create_forced(ROLLUP_A)));
    let forced_timestamp_ms = harness.settlement.header().timestamp_ms;
    harness.append(|harness, builder| {
        harness.add_attested(builder, harness.create_report(ROLLUP_A, 0, 0), &harness.network.verifiers)
    });
    harness.append(|_, builder| builder.add_slot(excess.clone()));
    assert!(excess.header.value.timestamp_ms < forced_timestamp_ms);
    assert_eq!(harness.get_record(ROLLUP_A).input.timestamp_ms, forced_timestamp_ms);
}

#[test]
fn an_epoch_ends_on_a_majority_or_a_timeout() {
    let mut harness = Harness::new();
    let vote = EpochVote { epoch_id: harness.settlement.header().epoch.id };
    let votes: Vec<_> =
        harness.network.sequencers.iter().map(|key| key.sign(harness.network.id(), vote).signature).collect();
    for minority in [vec![votes[1]], vec![votes[1], votes[1]]] {
        assert!(matches!(
            harness.get_refusal(|builder| builder.end_epoch(EpochEnd::Votes(minority))),
            Error::Signature(_)
        ));
    }
    harness.append(|_, builder| builder.end_epoch(EpochEnd::Votes(vec![votes[0], votes[2]])));
    assert_eq!(harness.get_leader().id(), votes[2].signer);
    assert!(matches!(harness.get_refusal(|builder| builder.end_epoch(EpochEnd::Votes(votes))), Error::Signature(_)));

    harness.append_empty(harness.settlement.parameters().leader_timeout - 1);
    assert_eq!(harness.settlement.header().epoch.number, 1);
    harness.append_empty(1);
    assert_eq!(harness.settlement.header().epoch.number, 2);
}

#[test]
fn empty_batches_count_against_the_cap() {
    let mut harness = Harness::new();
    let empty = BatchInfo { usage: Usage::default(), ..create_batch(ROLLUP_A, 1) };
    let batch_count = harness.settlement.parameters().max_uncommitted.bytes / MIN_CHARGED_BYTES;
    harness.append(|harness, builder| builder.add_slot(harness.sign_slot(vec![empty; batch_count as usize])));
    let refusal = harness.get_refusal(|builder| builder.add_slot(harness.sign_slot(vec![empty])));
    assert!(matches!(refusal, Error::UncommittedCap { .. }), "{refusal}");
}
