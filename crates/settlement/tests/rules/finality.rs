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
        assert_eq!(harness.settlement.escrow(), [0]);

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
