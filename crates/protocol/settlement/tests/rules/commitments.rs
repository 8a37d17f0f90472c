use interlane_primitives::*;
use interlane_settlement::SettlementError as Error;
use interlane_settlement::testing::TestNetwork;

use crate::harness::*;

#[test]
fn f05_only_distinct_verifiers_of_the_chain_count() {
    let mut harness = Harness::new();
    harness.append(|_, builder| builder.add_forced(create_forced(ROLLUP_A)));
    let report = harness.create_report(ROLLUP_A, 0, 0);
    let result = harness.append_with_fault(None, |harness, builder| {
        let TestNetwork { verifiers, operator, validators, .. } = &harness.network;
        harness.add_attested(builder, harness.create_report(ROLLUP_A, 1, 0), [&verifiers[1]]).unwrap_err();
        harness.add_attested(builder, report.clone(), [&verifiers[0], &verifiers[0], operator, &validators[0]])
    });
    assert_eq!(result.err(), Some(Error::TooFewAttestations { chain: ROLLUP_A, expected: 2, actual: 1 }));

    harness.append(|harness, builder| harness.add_attested(builder, report.clone(), &harness.network.verifiers[1..]));
    assert_eq!(harness.get_record(ROLLUP_A).commitment, report.commitment);
    assert_eq!(harness.get_record(ROLLUP_A).uncommitted, Usage::default());
    assert!(matches!(harness.get_refusal(|builder| builder.add_commitment(report)), Error::StaleCommitment { .. }));
}

#[test]
fn a_commitment_must_name_an_input_of_its_chain_and_bind_its_totals() {
    for version in [RulesVersion::V1, RulesVersion::V2] {
        let rules = RulesSchedule::from_genesis_version(version);
        let mut harness = Harness::with_genesis(|genesis| genesis.registry.rules = rules);
        harness.append(|_, builder| builder.add_forced(create_forced(ROLLUP_A)));
        let get_refusal = |alter: fn(&mut CommitmentReport)| {
            let mut report = harness.create_report(ROLLUP_A, 5, 0);
            alter(&mut report);
            harness.get_refusal(|builder| builder.add_commitment(report))
        };
        assert!(matches!(get_refusal(|report| report.commitment.input_hash = Hash::ZERO), Error::UnknownInput { .. }));
        assert!(matches!(get_refusal(|report| report.commitment.block_number = u64::MAX), Error::UnknownInput { .. }));
        assert!(matches!(get_refusal(|report| report.commitment.chain = ROLLUP_B), Error::UnknownInput { .. }));
        if version == RulesVersion::V1 {
            assert!(matches!(get_refusal(|report| report.totals.clear()), Error::MalformedTotals(_)));
        } else {
            let error = get_refusal(|report| report.flows.as_mut().unwrap().releases.clear());
            assert_eq!(error, Error::MalformedReleases(ROLLUP_A));
        }
    }
}

#[test]
fn lying_verifiers_cannot_make_a_supply_or_the_escrow_negative() {
    let mut harness = Harness::with_genesis(|genesis| genesis.registry.rules = RulesSchedule::default());
    let overdraft = harness.commit_totals(ROLLUP_A, TestNetwork::CHAIN_SUPPLY + 1, 0);
    assert!(matches!(overdraft, Err(Error::UnbackedSupply { .. })));
    harness.commit_totals(ROLLUP_A, 300, 0).unwrap();
    assert_eq!(harness.settlement.escrow(), [300]);
    assert!(matches!(harness.commit_totals(ROLLUP_B, 0, 301), Err(Error::UnbackedSupply { .. })));
    harness.commit_totals(ROLLUP_B, 0, 300).unwrap();
    assert_eq!(harness.settlement.escrow(), [0]);
}
