//! The audit passes a correct history, and reports each planted violation.
//!
//! Lying verifiers and validators are planted in the log. A defect in execution, which the audit's own replay would
//! share, is planted in the replayed effects.

mod scenario;

use interlane_audit::*;
use interlane_execution::{Account, derive_account_key};
use interlane_primitives::{Address, AssetIndex, ChainId, ChainIndex, Hash, QueueKind, Release, ReturnReason};

use crate::scenario::*;

/// A deposit, two payments, an expiry, a reverted call, a withdrawal, and one message that stays open.
fn run_scenario() -> Scenario {
    let mut scenario = Scenario::new();
    scenario.send_message(LEDGER, ROLLUP_A, 1_000, None, 0);
    scenario.relay_queue(LEDGER, ROLLUP_A, QueueKind::Messages);
    for (amount, lifetime_ms, gas_limit) in [(10, None, 0), (20, Some(60_000), 0), (30, Some(1), 0), (40, None, 50_000)]
    {
        scenario.send_message(ROLLUP_A, ROLLUP_B, amount, lifetime_ms, gas_limit);
    }
    scenario.relay_queue(ROLLUP_A, ROLLUP_B, QueueKind::Messages);
    scenario.relay_queue(ROLLUP_B, ROLLUP_A, QueueKind::Returns);
    scenario.send_message(ROLLUP_B, LEDGER, 300, None, 0);
    scenario.relay_queue(ROLLUP_B, LEDGER, QueueKind::Messages);
    scenario.send_message(ROLLUP_B, ROLLUP_A, 7, None, 0);
    scenario.append_block(None);
    scenario
}

fn find_log_violation(scenario: &Scenario) -> Violation {
    match scenario.create_replayer().replay_page(&scenario.log) {
        Err(AuditError::Violation(violation)) => violation,
        other => panic!("expected a violation, actual {:?}", other.err()),
    }
}

/// Alters the block of `chain` with the most events, and expects a violation of `promise` at that block's height.
///
/// On rollup B that block consumes nonces 0 to 3 and queues two returns. On rollup A it pays both returns.
#[track_caller]
fn assert_defect_reported(promise: Promise, detail: &str, chain: ChainId, alter: fn(&mut BlockEffects)) {
    let scenario = run_scenario();
    let mut heights = scenario.create_replayer().replay_page(&scenario.log).unwrap();
    let blocks =
        (1..).zip(&mut heights).flat_map(|(height, audited)| std::iter::repeat(height).zip(&mut audited.effects));
    let (height, effects) =
        blocks.filter(|(_, effects)| effects.chain == chain).max_by_key(|(_, effects)| effects.events.len()).unwrap();
    alter(effects);
    let mut checker = PromiseChecker::new(scenario.network.id(), &scenario.network.genesis.registry);
    let violation = heights.iter().try_for_each(|audited| checker.check_height(audited)).unwrap_err();
    assert_eq!((violation.promise, violation.height), (promise, height), "{violation}");
    assert!(violation.detail.contains(detail), "{violation}");
}

fn set_return_reason(event: &mut ChannelEvent, reason: Option<ReturnReason>) {
    let ChannelEvent::MessageConsumed { return_reason, .. } = event else { panic!("unexpected {event:?}") };
    *return_reason = reason;
}

#[test]
fn correct_history_passes_with_any_page_size() {
    let scenario = run_scenario();
    for page_size in [1, 3, usize::MAX] {
        let mut replayer = scenario.create_replayer();
        for blocks in scenario.log.blocks.chunks(page_size) {
            replayer.replay_page(&LogPage { blocks: blocks.to_vec(), batches: scenario.log.batches.clone() }).unwrap();
        }
        let report = replayer.compute_report().unwrap();
        assert_eq!(report.messages, MessageCounts { sent: 7, executed: 4, returned: 1, refunded: 1, open: 1 });
        assert_eq!((report.block_count, report.transaction_count), (11, 7));
        // The deposit, the withdrawal and the open payment each carry a fee.
        let fee = 21_000;
        let (supply, deposits) = (&report.assets[0], 2 * GENESIS_BALANCE as i128 + 1_000 + fee);
        assert_eq!((supply.deposits, supply.withdrawals, supply.escrow), (deposits, 300 + fee, 7 + fee));
        assert_eq!(supply.rollup_balances, deposits - 307 - 2 * fee);
        assert_eq!(replayer.checker().check_resolved().unwrap_err().promise, Promise::OneOutcome);
    }
}

#[test]
fn reports_p1_violations() {
    assert_defect_reported(Promise::OneOutcome, "has no return", ROLLUP_B, |effects| effects.events.truncate(5));
    assert_defect_reported(Promise::OneOutcome, "paid back twice", ROLLUP_A, |effects| {
        effects.events.extend_from_within(1..)
    });
    assert_defect_reported(Promise::OneOutcome, "without a matching return", ROLLUP_A, |effects| {
        let ChannelEvent::ReturnPaid { entry, .. } = &mut effects.events[0] else { panic!("expected a paid return") };
        entry.sender = Address::ZERO;
    });
}

#[test]
fn reports_p2_violations() {
    assert_defect_reported(Promise::ProvedOnce, "consumed twice", ROLLUP_B, |effects| {
        effects.events.extend_from_within(..1)
    });
    assert_defect_reported(Promise::ProvedOnce, "before its root was finalized", ROLLUP_B, |effects| {
        effects.anchor_height -= 1
    });
    assert_defect_reported(Promise::ProvedOnce, "before its return was finalized", ROLLUP_A, |effects| {
        effects.anchor_height -= 1
    });
    assert_defect_reported(Promise::ProvedOnce, "unfinalized anchor", ROLLUP_B, |effects| effects.anchor_height += 3);
    assert_defect_reported(Promise::ProvedOnce, "altered", ROLLUP_B, |effects| {
        let ChannelEvent::MessageConsumed { message, .. } = &mut effects.events[0] else {
            panic!("expected a message")
        };
        message.recipient = Address::ZERO;
    });
}

#[test]
fn reports_p3_violations() {
    assert_defect_reported(Promise::NonceOrder, "before message 0", ROLLUP_B, |effects| effects.events.swap(0, 1));
    assert_defect_reported(Promise::NonceOrder, "before message 1", ROLLUP_B, |effects| drop(effects.events.remove(1)));
}

#[test]
fn reports_p4_violations() {
    assert_defect_reported(Promise::Deadline, "ran at", ROLLUP_B, |effects| {
        set_return_reason(&mut effects.events[2], None)
    });
    assert_defect_reported(Promise::Deadline, "expired at", ROLLUP_B, |effects| {
        set_return_reason(&mut effects.events[1], Some(ReturnReason::Expired))
    });
    assert_defect_reported(Promise::Deadline, "does not match", ROLLUP_B, |effects| {
        set_return_reason(&mut effects.events[3], None)
    });
    assert_defect_reported(Promise::Deadline, "future timestamp", ROLLUP_B, |effects| effects.timestamp_ms += 51);
}

#[test]
fn reports_p5_violations() {
    let mint_one_unit =
        |effects: &mut BlockEffects| *effects.balance_changes.entry(AssetIndex::NATIVE).or_default() += 1;
    assert_defect_reported(Promise::Supply, "rollups hold", ROLLUP_B, mint_one_unit);
    assert_defect_reported(Promise::Supply, "ledger holds", LEDGER, mint_one_unit);
    assert_defect_reported(Promise::Supply, "rollups hold", ROLLUP_A, |effects| effects.balance_changes.clear());
}

#[test]
fn counts_mints_and_burns_and_reports_a_balance_that_they_do_not_explain() {
    let mut scenario = Scenario::new();
    scenario.mint_and_burn(100, 30);
    scenario.append_block(None);
    let mut replayer = scenario.create_replayer();
    replayer.replay_page(&scenario.log).unwrap();
    let supply = &replayer.compute_report().unwrap().assets[1];
    assert_eq!((supply.issued, supply.minted, supply.burned, supply.ledger_balances), (0, 100, 30, 70));

    for order_index in 0..2 {
        let mut heights = scenario.create_replayer().replay_page(&scenario.log).unwrap();
        heights.iter_mut().flat_map(|audited| &mut audited.effects).nth(order_index).unwrap().mints.clear();
        let mut checker = PromiseChecker::new(scenario.network.id(), &scenario.network.genesis.registry);
        let violation = heights.iter().try_for_each(|audited| checker.check_height(audited)).unwrap_err();
        assert!(violation.promise == Promise::Supply && violation.detail.contains("ledger holds"), "{violation}");
    }
}

#[test]
fn reports_a_balance_that_is_not_the_supply_plus_the_open_entries() {
    let scenario = run_scenario();
    type Releases = Vec<(ChainId, Release)>;
    let alterations: [fn(&mut Releases); 4] = [
        |releases| releases.clear(),
        |releases| releases.extend_from_within(..),
        |releases| releases[0].1.consumer = ChainIndex::LEDGER,
        |releases| releases[0].1.fee = 1,
    ];
    for alter_releases in alterations {
        let mut heights = scenario.create_replayer().replay_page(&scenario.log).unwrap();
        alter_releases(&mut heights.last_mut().unwrap().releases);
        let mut checker = PromiseChecker::new(scenario.network.id(), &scenario.network.genesis.registry);
        let violation = heights.iter().try_for_each(|audited| checker.check_height(audited)).unwrap_err();
        assert_eq!((violation.promise, violation.height), (Promise::Supply, heights.len() as u64));
        assert!(violation.detail.contains("differ from its balance"), "{violation}");
    }
}

#[test]
fn reports_balance_invented_by_all_verifiers() {
    let mut scenario = run_scenario();
    scenario.send_message(ROLLUP_A, ROLLUP_B, 1, None, 0);
    let entry = (derive_account_key(Address::repeat_byte(6)), Account { balance: 1, ..Account::default() }.encode());
    scenario.states[1] = scenario.states[1].clone().restore([entry], &scenario.states[1].encode_checkpoint()).unwrap();
    scenario.append_block(None);
    let violation = find_log_violation(&scenario);
    assert_eq!((violation.promise, violation.height), (Promise::CorrectCommitment, scenario.log.blocks.len() as u64));
}

#[test]
fn reports_two_finalized_slots_with_one_number() {
    let mut scenario = run_scenario();
    let block = scenario.log.blocks.iter_mut().find(|block| !block.body.slots.is_empty()).unwrap();
    block.body.slots.extend_from_within(..);
    assert_eq!(find_log_violation(&scenario).promise, Promise::OneSlotChain);
}

#[test]
fn missing_batch_is_an_error_and_not_a_pass() {
    let mut scenario = run_scenario();
    let removed: Hash = *scenario.log.batches.keys().min().unwrap();
    scenario.log.batches.remove(&removed);
    let result = scenario.create_replayer().replay_page(&scenario.log);
    assert!(matches!(result, Err(AuditError::MissingBatch { digest }) if digest == removed));
}
