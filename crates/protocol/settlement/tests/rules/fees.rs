use interlane_primitives::RegistryOperation::SetFees;
use interlane_primitives::*;
use interlane_settlement::SettlementError as Error;

use crate::harness::*;

fn create_parameters(min_base_fee: u64) -> FeeParameters {
    FeeParameters { min_base_fee, ..FeeParameters::default() }
}

fn set_minimum(harness: &mut Harness, chain: Option<ChainId>, min_base_fee: u64) {
    harness.apply_change(vec![SetFees { chain, parameters: create_parameters(min_base_fee) }]).unwrap();
}

/// Returns the minimums of both rollups, and the header's count of fee changes.
fn get_minimums(harness: &Harness) -> ([u64; 2], u32) {
    let rules = &harness.settlement.registry().rules;
    let minimums = [ROLLUP_A, ROLLUP_B].map(|chain| rules.get_fee_parameters(chain).min_base_fee);
    (minimums, harness.settlement.header().rules.fee_change_count)
}

#[test]
fn a_higher_price_waits_for_the_delay_and_a_lower_one_does_not() {
    let mut harness = Harness::new();
    set_minimum(&mut harness, None, 500);
    harness.append_empty(9);
    assert_eq!(get_minimums(&harness), ([1, 1], 0));
    harness.append_empty(1);
    assert_eq!(get_minimums(&harness), ([500, 500], 1));
    assert_eq!(harness.settlement.registry().rules.fee_changes[0].height, harness.settlement.header().height);

    set_minimum(&mut harness, Some(ROLLUP_A), 300);
    assert_eq!(get_minimums(&harness), ([300, 500], 2));
    set_minimum(&mut harness, None, 400);
    assert_eq!(get_minimums(&harness), ([300, 400], 3));
}

#[test]
fn every_kind_of_price_rise_is_scheduled_and_a_later_change_cancels_it() {
    let (chain, current) = (Some(ROLLUP_A), FeeParameters::default());
    for parameters in [
        FeeParameters { target_gas_per_second: current.target_gas_per_second - 1, ..current },
        FeeParameters { new_key_gas: current.new_key_gas + 1, ..current },
        FeeParameters { code_byte_gas: current.code_byte_gas + 1, ..current },
        FeeParameters { log_byte_gas: current.log_byte_gas + 1, ..current },
    ] {
        let mut harness = Harness::new();
        harness.apply_change(vec![SetFees { chain, parameters }]).unwrap();
        assert_eq!(harness.settlement.registry().scheduled.len(), 1, "{parameters:?}");
        set_minimum(&mut harness, chain, 1);
        harness.append_empty(11);
        assert_eq!(harness.settlement.registry().rules.get_fee_parameters(ROLLUP_A), current);
    }
}

#[test]
fn invalid_fee_changes_are_refused() {
    let mut harness = Harness::new();
    for (chain, parameters, expected) in [
        (None, create_parameters(0), "min_base_fee is 0"),
        (None, FeeParameters { target_gas_per_second: 0, ..FeeParameters::default() }, "target_gas_per_second is 0"),
        (None, FeeParameters { relayer_share_percent: 51, ..FeeParameters::default() }, "relayer_share_percent is 51"),
        (Some(ChainId(77)), create_parameters(2), "77"),
    ] {
        let error = harness.apply_change(vec![SetFees { chain, parameters }]).map(drop).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    let mut harness = Harness::with_genesis(|genesis| genesis.registry.rules = RulesSchedule::default());
    let result = harness.apply_change(vec![SetFees { chain: None, parameters: create_parameters(1) }]);
    assert!(matches!(result, Err(Error::InactiveRules(RulesVersion::V2))));
}

#[test]
fn scheduled_fees_may_precede_the_addition_of_their_rollup() {
    let mut harness = Harness::new();
    let fees = SetFees { chain: Some(ChainId(9)), parameters: create_parameters(500) };
    harness.apply_change(vec![fees, RegistryOperation::AddChain(harness.create_rollup(9))]).unwrap();
    harness.append_empty(11);
    assert!(harness.settlement.find_chain(ChainId(9)).is_some());
    assert_eq!(harness.settlement.registry().rules.get_fee_parameters(ChainId(9)).min_base_fee, 500);
}
