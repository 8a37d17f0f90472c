use interlane_primitives::*;
use interlane_settlement::SettlementError as Error;
use interlane_settlement::testing::TestNetwork;

use crate::activation::{activate_rules, create_old_harness};
use crate::harness::*;

const A_INDEX: ChainIndex = ChainIndex(1);
const B_INDEX: ChainIndex = ChainIndex(2);

/// Appends a block of `chain`, and commits it with the whole release log `releases`.
fn commit_releases(
    harness: &mut Harness,
    chain: ChainId,
    releases: &[Release],
    old_entries: Option<(OldEntryCounts, AssetTotals)>,
) -> Result<(), Error> {
    harness.append(|_, builder| builder.add_forced(create_forced(chain)));
    let report = harness.create_release_report(chain, releases, old_entries);
    let index = harness.settlement.find_chain(chain).unwrap();
    let result = harness.append_with_fault(None, |harness, builder| {
        let report = report.trim_releases(builder.get_release_count(index)).unwrap();
        harness.add_attested(builder, report, harness.network.verifiers.iter().chain(&harness.network.validators))
    });
    result.map(drop)
}

fn list_balances(harness: &Harness) -> [Amount; 3] {
    [0, 1, 2].map(|index| harness.settlement.get_balance(ChainIndex(index), AssetIndex::NATIVE))
}

#[test]
fn a_chain_releases_at_most_its_balance() {
    let mut harness = Harness::new();
    commit_releases(
        &mut harness,
        ROLLUP_A,
        &[create_release(ChainIndex::LEDGER, 300), create_release(B_INDEX, 5)],
        None,
    )
    .unwrap();
    assert_eq!(list_balances(&harness), [1_300, 695, 1_005]);
    let whole_balance = create_release(A_INDEX, 1_005);
    for releases in [
        &[create_release(A_INDEX, 1_006)][..],
        &[Release { fee: 1, ..whole_balance }],
        &[whole_balance, create_release(ChainIndex::LEDGER, 1)],
        &[create_release(A_INDEX, Amount::MAX), create_release(A_INDEX, 2)],
    ] {
        assert!(matches!(
            commit_releases(&mut harness, ROLLUP_B, releases, None),
            Err(Error::Overdraft { balance: 1_005, .. })
        ));
    }
    commit_releases(&mut harness, ROLLUP_B, &[whole_balance], None).unwrap();
    assert_eq!(list_balances(&harness), [1_300, 1_700, 0]);
}

#[test]
fn releases_extend_the_committed_log_and_name_another_chain_and_a_known_asset() {
    let mut harness = Harness::new();
    let first = create_release(B_INDEX, 1);
    commit_releases(&mut harness, ROLLUP_A, &[first], None).unwrap();
    for releases in [
        [create_release(B_INDEX, 900), first],
        [first, create_release(A_INDEX, 1)],
        [first, create_release(ChainIndex(3), 1)],
        [first, Release { asset: AssetIndex(1), ..first }],
    ] {
        assert_eq!(commit_releases(&mut harness, ROLLUP_A, &releases, None), Err(Error::MalformedReleases(ROLLUP_A)));
    }
    let old_claim = Some((OldEntryCounts::default(), AssetTotals { received: 1, ..AssetTotals::default() }));
    assert_eq!(commit_releases(&mut harness, ROLLUP_A, &[first], old_claim), Err(Error::MalformedTotals(ROLLUP_A)));
    let commitment = harness.create_report(ROLLUP_A, 0, 0).commitment;
    let old_report = CommitmentReport::without_flows(commitment, RulesVersion::V1, &QueueHead::default());
    assert_eq!(harness.get_refusal(|builder| builder.add_commitment(old_report)), Error::WrongReportFormat(ROLLUP_A));
    commit_releases(&mut harness, ROLLUP_A, &[first, first], None).unwrap();
    assert_eq!(list_balances(&harness), [1_000, 998, 1_002]);
}

#[test]
fn a_header_lists_a_drain_time_until_it_has_passed() {
    let mut harness = Harness { drain_time_ms: 200, ..Harness::new() };
    commit_releases(&mut harness, ROLLUP_A, &[], None).unwrap();
    assert_eq!(harness.settlement.header().rules.drain_times_ms, [(A_INDEX, 200)]);
    harness.append_empty(2);
    assert_eq!(harness.settlement.header().rules.drain_times_ms, []);
}

// Expected to fail: KNOWN-13 in `docs/known-issues.md`.
#[test]
#[should_panic(expected = "KNOWN-13")]
fn a_stopped_chain_does_not_let_another_take_the_old_escrow() {
    let mut harness = create_old_harness();
    // The ledger has not consumed this withdrawal when its nodes stop.
    harness.commit_totals(ROLLUP_A, 300, 0).unwrap();
    activate_rules(&mut harness, None);
    let counts = OldEntryCounts::default();
    commit_releases(&mut harness, ROLLUP_B, &[], Some((counts, AssetTotals::default()))).unwrap();
    harness.append_empty(100);
    let claim = AssetTotals { received: 300, ..AssetTotals::default() };
    let result = commit_releases(&mut harness, ROLLUP_B, &[], Some((counts, claim)));
    assert!(result.is_err(), "KNOWN-13: a rollup took value in flight between other chains");
}

#[test]
fn the_old_escrow_closes_once_all_chains_have_committed_and_all_old_entries_are_consumed() {
    let mut harness = create_old_harness();
    harness.commit_totals(ROLLUP_A, 300, 0).unwrap();
    activate_rules(&mut harness, None);
    let forced_counts = [(); 8].map(|()| {
        harness
            .append(|_, builder| {
                builder.force_idle_chains();
                Ok(())
            })
            .inputs
            .len()
    });
    assert_eq!(forced_counts, [0, 0, 0, 0, 3, 0, 0, 0]);

    for (chain, produced, consumed) in
        [(ROLLUP_B, 0, 0), (TestNetwork::LEDGER, 0, 0), (ROLLUP_A, 1, 0), (ROLLUP_B, 0, 1)]
    {
        assert!(harness.settlement.header().rules.has_open_escrow);
        let totals = AssetTotals {
            sent: 300 * Amount::from(produced),
            received: 300 * Amount::from(consumed),
            ..AssetTotals::default()
        };
        commit_releases(&mut harness, chain, &[], Some((OldEntryCounts { produced, consumed }, totals))).unwrap();
    }
    assert!(!harness.settlement.header().rules.has_open_escrow);
    commit_releases(&mut harness, ROLLUP_B, &[create_release(A_INDEX, 1_300)], None).unwrap();
    assert_eq!(list_balances(&harness), [1_000, 2_000, 0]);
}
