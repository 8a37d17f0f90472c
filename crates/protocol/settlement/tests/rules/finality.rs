use interlane_primitives::*;
use interlane_settlement::SettlementError as Error;

use crate::harness::*;

#[test]
fn f20_a_reorg_rewinds_all_state_but_never_finality() {
    for depth in 2..=4 {
        let mut harness = Harness::new();
        harness.append_empty(6);
        let fork_point = harness.settlement.clone();
        harness.commit_totals(ROLLUP_A, 300, 0).unwrap();
        harness.append_empty(depth - 2);
        let dropped = harness.settlement.header().clone();

        let too_deep = harness.append_with_fault(Some(Fault::Reorg { depth: 5 }), |_, _| Ok(()));
        assert_eq!(too_deep.err(), Some(Error::ReorgDepth { limit: 4, actual: 5 }));
        let header = harness.append_with_fault(Some(Fault::Reorg { depth }), |_, _| Ok(())).unwrap().block.header;
        assert_eq!(header.parent_hash, fork_point.head().hash);
        assert_eq!((header.log_parent_hash, header.finalized), (dropped.compute_hash(), dropped.finalized));
        assert_eq!((header.chains_root, header.slot_tip), (fork_point.header().chains_root, SlotTip::default()));
        assert_eq!(
            harness.settlement.get_balance(ChainIndex(1), AssetIndex::NATIVE),
            interlane_settlement::testing::TestNetwork::CHAIN_SUPPLY
        );

        harness.append_empty(4);
        assert_eq!(harness.settlement.header().finalized, header.compute_ref());
    }
}

#[test]
fn a_fault_needs_the_fault_key_and_a_fresh_sequence() {
    let mut harness = Harness::new();
    harness.append_empty(6);
    let used = harness.append_with_fault(Some(Fault::Reorg { depth: 1 }), |_, _| Ok(())).unwrap().block.body.fault;
    harness.append_with_fault(Some(Fault::Reorg { depth: 1 }), |_, _| Ok(())).unwrap();
    let id = harness.network.id();
    let begin_block =
        |fault| harness.settlement.begin_block(harness.settlement.get_next_interval_ms(), fault, &id).err();
    assert!(matches!(begin_block(used), Some(Error::FaultReplayed { .. })));
    let forged = harness.network.validators[0].sign(id, FaultRequest { sequence: 9, fault: Fault::Reorg { depth: 1 } });
    assert!(matches!(begin_block(Some(forged)), Some(Error::Signature(_))));
}

#[test]
fn a_long_stall_stops_input_and_finality_then_catches_up() {
    let mut harness = Harness::new();
    let block_count = harness.settlement.parameters().max_unfinalized_blocks;
    let stall = Fault::StallFinality { duration_ms: (block_count + 2) * 50 };
    harness.append_with_fault(Some(stall), |_, _| Ok(())).unwrap();
    harness.append_empty(block_count);
    assert_eq!(harness.settlement.header().finalized.height, 0);
    let refusal = harness.get_refusal(|builder| builder.add_forced(create_forced(ROLLUP_A)));
    assert!(matches!(refusal, Error::FinalityStalled { .. }));
    harness.append_empty(30);
    assert_eq!(harness.settlement.header().finalized.height, harness.settlement.head().height - 4);
}

/// Returns a harness whose next block ends a stall of about `block_count` blocks.
fn stall_finality(rules: RulesSchedule, block_count: u64) -> Harness {
    let mut harness = Harness::with_genesis(|genesis| genesis.registry.rules = rules);
    harness.append_empty(100);
    harness.append_with_fault(Some(Fault::StallFinality { duration_ms: block_count * 50 }), |_, _| Ok(())).unwrap();
    harness.append_empty(block_count - 1);
    harness
}

#[test]
fn finality_catches_up_at_once_from_version_2_and_slots_in_flight_stay_valid() {
    for (version, expected_step) in [(RulesVersion::V1, 12), (RulesVersion::V2, 101)] {
        let mut harness = stall_finality(RulesSchedule::from_genesis_version(version), 100);
        let (stalled, genesis_rules) = (harness.settlement.header().finalized, Rules::new(version));
        let slot = harness.sign_slot(vec![create_batch(ROLLUP_A, 1)]);
        harness.append_empty(1);
        assert_eq!(harness.settlement.header().finalized.height, stalled.height + expected_step);
        harness.append_empty(3);
        harness.append(|_, builder| builder.add_slot(slot));

        let old_slot = harness.sign_entries(vec![], |slot| slot.anchor = stalled);
        assert!(matches!(harness.get_refusal(|builder| builder.add_slot(old_slot)), Error::AnchorTooLow { .. }));
        harness.append_empty(10);
        assert_eq!(harness.settlement.header().rules, genesis_rules);
    }
}

#[test]
fn only_an_empty_slot_may_keep_the_anchor_of_a_long_stall() {
    let mut harness = stall_finality(RulesSchedule::from_genesis_version(RulesVersion::V2), 400);
    let (full, empty) = (harness.sign_slot(vec![create_batch(ROLLUP_A, 1)]), harness.sign_entries(vec![], |_| {}));
    harness.append_empty(2);
    assert_eq!(harness.settlement.header().finalized.height, harness.settlement.head().height - 4);
    assert!(matches!(harness.get_refusal(|builder| builder.add_slot(full)), Error::AnchorTooLow { .. }));
    harness.append(|_, builder| builder.add_slot(empty));
    harness.append(|harness, builder| builder.add_slot(harness.sign_slot(vec![create_batch(ROLLUP_A, 1)])));
}

#[test]
fn voters_refuse_an_early_or_altered_header() {
    let mut harness = Harness::new();
    let parent = harness.settlement.clone();
    let block = harness.append(|_, builder| builder.add_forced(create_forced(ROLLUP_A))).block;
    let get_refusal = |alter: fn(&mut Block)| {
        let mut block = block.clone();
        alter(&mut block);
        parent.apply(&block, &parent.network_id()).err()
    };
    assert!(matches!(get_refusal(|block| block.header.timestamp_ms = 49), Some(Error::EarlyBlock { .. })));
    assert!(matches!(get_refusal(|block| block.header.finalized.height = 1), Some(Error::HeaderMismatch { .. })));
    assert!(matches!(get_refusal(|block| block.body.forced.clear()), Some(Error::HeaderMismatch { .. })));
}
