//! Each metric on a hand-made record.

use super::checks::CheckStatus;
use super::statistics::Histogram;
use super::{Measurements, Report};
use crate::fixture::{create_payment, create_record, load_workload, resolve_operation};
use crate::record::DeliveryOutcome::{Executed, Expired};
use crate::record::{OperationRecord, UNANSWERED_COUNTER};
use crate::workload::Workload;

fn create_measurements(operations: &[OperationRecord]) -> Measurements {
    Measurements { record: create_record(operations), ..Measurements::default() }
}

fn evaluate_named_check(workload: &Workload, name: &str, measurements: Measurements) -> (Option<f64>, CheckStatus) {
    let report = Report::build(workload, &Default::default(), measurements).unwrap();
    let result = report.checks.iter().find(|check| check.name == name).unwrap();
    (result.value.map(|value| value.0), result.status)
}

fn evaluate(fields: &str, operations: &[OperationRecord]) -> (Option<f64>, CheckStatus) {
    let workload =
        load_workload("smoke", &[&format!("checks=[{{name='check', level='required', {fields}}}]"), "duration_s=10"])
            .unwrap();
    evaluate_named_check(&workload, "check", create_measurements(operations))
}

fn execute_payment(time_ms: i64, latency_ms: i64) -> OperationRecord {
    resolve_operation(create_payment(time_ms), latency_ms, &[Executed])
}

#[test]
fn percentiles_use_the_nearest_rank() {
    let values: Histogram = (1..=1000).rev().map(f64::from).collect();
    for (percentile, expected) in [(0.0, 1.0), (50.0, 500.0), (99.9, 999.0), (99.91, 1000.0), (100.0, 1000.0)] {
        assert_eq!(values.compute_percentile(percentile), Some(expected));
    }
    for value in [0.001, 580.123, 1_000_001.0] {
        let rounded = Histogram::from_iter([value]).compute_percentile(50.0).unwrap();
        assert!((value..value * 1.00025).contains(&rounded), "{value} became {rounded}");
    }
}

#[test]
fn metrics_follow_their_definitions() {
    let expired = resolve_operation(create_payment(2000), 1200, &[Expired]);
    let unresolved = resolve_operation(create_payment(2500), 0, &[]);
    let operations =
        [execute_payment(-500, 9000), execute_payment(1000, 600), expired, unresolved, create_payment(9000)];
    for (fields, expected) in [
        ("metric='cross_latency_ms', percentile=25", 600.0),
        ("metric='cross_latency_ms', percentile=26", f64::INFINITY),
        ("metric='cross_latency_ms', window_s=[-1, 2]", 9000.0),
        ("metric='success_ratio'", 0.25),
        ("metric='max_stall_ms'", 6900.0),
        ("metric='max_stall_ms', window_s=[8, 10]", 1500.0),
        ("metric='refund_delay_ms'", 700.0),
        ("metric='refund_delay_ms', not_before_s=3.5", 200.0),
        ("metric='refund_count'", 1.0),
        ("metric='refund_count', exclude_channels=[[0, 1]]", 0.0),
        ("metric='refund_count', exclude_channels=[[1, 0]], exclude_rollups=[2]", 1.0),
        ("metric='active_channel_count'", 1.0),
        ("metric='peak_in_flight'", 3.0),
        ("metric='peak_in_flight', window_s=[4, 5]", 2.0),
        ("metric='unresolved_count'", 1.0),
        ("metric='finalized_tps'", 0.3),
        ("metric='finalized_tps', window_s=[-1, 1]", 0.5),
        ("metric='finalized_tps', exclude_rollups=[0]", 0.0),
        ("metric='unanswered_count'", 0.0),
    ] {
        assert_eq!(evaluate(&format!("{fields}, min=0"), &operations).0, Some(expected), "{fields}");
    }
}

#[test]
fn the_worst_group_decides_and_small_groups_are_pooled() {
    let create_group = |second: i64, count, latency_ms| vec![execute_payment(second * 1000, latency_ms); count];
    let fields = "metric='cross_latency_ms', percentile=50, group_by='second', max=700";
    let pooled = [create_group(0, 500, 500), create_group(1, 10, 900), create_group(2, 20, 600)].concat();
    assert_eq!(evaluate(fields, &pooled), (Some(600.0), CheckStatus::Passed));
    let separate = [create_group(0, 500, 500), create_group(1, 100, 900)].concat();
    assert_eq!(evaluate(fields, &separate), (Some(900.0), CheckStatus::Failed));
}

#[test]
fn what_was_not_measured_never_passes() {
    let operations = [execute_payment(0, 500)];
    for metric in ["invariant_violations", "crash_count", "mean_cpu_cores", "peak_memory_gib", "base_bytes_per_s"] {
        assert_eq!(evaluate(&format!("metric='{metric}', max=0"), &operations), (None, CheckStatus::NotRun));
    }
    assert_eq!(
        evaluate("metric='cross_latency_ms', exclude_rollups=[1], max=1000", &operations),
        (None, CheckStatus::Inconclusive)
    );

    let workload = load_workload("smoke", &["checks=[]"]).unwrap();
    let build_report = |skipped_fields| {
        Report::build(
            &workload,
            &Default::default(),
            Measurements { skipped_fields, ..create_measurements(&operations) },
        )
        .unwrap()
    };
    assert!(build_report(Vec::new()).passed);
    assert!(!build_report(vec!["network"]).passed);
}

#[test]
fn a_workload_without_checks_fails_on_a_hung_node_a_lost_transaction_or_an_unreported_result() {
    let workload = load_workload("smoke", &["checks=[]"]).unwrap();
    let has_passed = |measurements| Report::build(&workload, &Default::default(), measurements).unwrap().passed;
    let (refused, executed) = (create_payment(-500), OperationRecord { is_admitted: true, ..execute_payment(0, 600) });
    assert!(has_passed(create_measurements(&[refused.clone(), executed.clone()])));
    assert!(!has_passed(create_measurements(&[OperationRecord { is_admitted: true, ..refused }])));
    assert!(!has_passed(create_measurements(&[OperationRecord { has_unreported_result: true, ..executed }])));
    assert!(!has_passed(Measurements { unresponsive: vec!["verifier-0".into()], ..Measurements::default() }));
}

#[test]
fn one_unanswered_request_fails_the_overload_workload() {
    let (workload, mut measurements) = (load_workload("sustained-overload", &[]).unwrap(), Measurements::default());
    assert_eq!(evaluate_named_check(&workload, "answered", Measurements::default()).1, CheckStatus::Passed);
    measurements.totals.counters.add(UNANSWERED_COUNTER, 1);
    assert_eq!(evaluate_named_check(&workload, "answered", measurements).1, CheckStatus::Failed);
}

#[test]
fn relative_check_divides_by_a_finite_value_of_another() {
    let checks = "checks=[\
        {name='first', level='goal', metric='cross_latency_ms', window_s=[0, 1], max=0},\
        {name='second', level='required', metric='cross_latency_ms', window_s=[1, 2], relative_to='first', max=1.1}]";
    let workload = load_workload("smoke", &[checks]).unwrap();
    for (first, expected) in [
        (execute_payment(0, 600), (Some(1.0), CheckStatus::Passed)),
        (execute_payment(0, 500), (Some(1.2), CheckStatus::Failed)),
        (create_payment(0), (None, CheckStatus::Inconclusive)),
    ] {
        let measurements = create_measurements(&[first, execute_payment(1000, 600)]);
        assert_eq!(evaluate_named_check(&workload, "second", measurements), expected);
    }
}
