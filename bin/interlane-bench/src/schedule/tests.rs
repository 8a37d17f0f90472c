//! Workload parsing, and the statistics of generated schedules.

use super::*;
use crate::fixture::load_workload;

fn load_short_workload(assignments: &[&str]) -> Result<Workload> {
    load_workload("lanvale", &[&["warmup_s=1", "duration_s=2"], assignments].concat())
}

fn generate_schedule(assignments: &[&str]) -> Result<Vec<ScheduledOperation>> {
    iter_schedule(&load_short_workload(assignments)?)?.collect()
}

#[track_caller]
fn assert_near(actual: usize, expected: f64) {
    assert!((actual as f64 / expected - 1.0).abs() < 0.1, "expected about {expected}, actual {actual}");
}

#[test]
fn every_shipped_workload_generates_a_schedule() {
    let entries = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads")).unwrap();
    let names: Vec<_> =
        entries.filter_map(|entry| Some(entry.ok()?.file_name().to_str()?.strip_suffix(".toml")?.to_owned())).collect();
    assert!(names.len() >= 4);
    for name in names {
        let workload = Workload { warmup_s: 0.1, duration_s: 0.1, ..load_workload(&name, &[]).unwrap() };
        let result = iter_schedule(&workload).and_then(|mut schedule| schedule.try_for_each(|entry| entry.map(drop)));
        assert_eq!(result.err().map(|error| format!("{error:#}")), None, "{name}");
    }
}

#[test]
fn a_wrong_workload_is_refused_with_the_cause() {
    for (assignment, expected) in [
        ("schema_version=2", "schema_version must be from 1 to 1, actual 2"),
        ("wallets.cuont=1", "unknown field `cuont`"),
        ("streams.0.mix.deposit=0.5", "mix must sum to 1"),
        ("streams.0.token_ratio=nan", "token_ratio must be from"),
        ("network.rtt_ms=[[0, 80], [80, 0]]", "must have 4 rows of 4 values"),
        ("network.rtt_ms.0.1=80", "must be symmetric, actual 0 and 80 between zones 1 and 0"),
        ("network.jitter_ms=-1", "network.jitter_ms must be from"),
        ("rollups.count=41", "expected 41, actual 40"),
        ("streams.0.destination={dist='constant', value=40}", "destination: values must be from 0 to 39"),
        ("streams.0.sender={dist='new_wallet'}", "new_wallet applies only to recipient"),
        ("checks.0.streams=['launch']", "streams names no stream"),
        (
            "faults=[{name='a', at_s=1, duration_s=0, role='all', target='all', action='reorg', depth=5}]",
            "depth must be from 1 to 4",
        ),
        (
            "faults=[{name='a', at_s=1, duration_s=0, role='all', target='all', action='kill', zon=1}]",
            "unknown field `zon`",
        ),
    ] {
        let error = format!("{:#}", generate_schedule(&[assignment]).map(drop).unwrap_err());
        assert!(error.contains(expected), "{assignment}: {error}");
    }
}

#[test]
fn the_schedule_depends_on_the_seed() {
    let schedule = generate_schedule(&[]).unwrap();
    assert!(schedule == generate_schedule(&[]).unwrap());
    assert!(schedule != generate_schedule(&["seed=5"]).unwrap());
}

#[test]
fn clients_divide_the_wallets_of_the_busiest_rollup_and_share_few_other_rollups() {
    let (workload, schedule) = (load_short_workload(&[]).unwrap(), generate_schedule(&[]).unwrap());
    let clients = Vec::from_iter((0..6).map(|index| SenderSet::for_client(&workload, index, 6).unwrap()));
    let (mut counts, mut sources) = ([0; 6], std::collections::BTreeSet::new());
    for ScheduledOperation { operation, .. } in &schedule {
        let index = clients.iter().positions(|senders| senders.contains(operation)).exactly_one().ok().unwrap();
        assert_eq!((0..3).filter(|&zone| clients[index].select_zone(zone, 3).contains(operation)).count(), 1);
        counts[index] += 1;
        sources.insert((operation.source, index));
    }
    assert!(counts.iter().all(|count| (10_000..20_000).contains(count)), "{counts:?}");
    assert!(sources.iter().filter(|(source, _)| *source == ChainIndex(1)).count() >= 3);
    assert!(sources.len() < 41 + 6, "{sources:?}");
}

#[test]
fn the_reference_schedule_has_the_stated_rate_mix_and_skew() {
    let schedule = generate_schedule(&[]).unwrap();
    let extra_count = schedule
        .iter()
        .flat_map(|entry| [entry.invalid_kind.is_some(), entry.duplicate_delay_us.is_some()])
        .filter(|&is_sent| is_sent)
        .count();
    let operations = Vec::from_iter(schedule.into_iter().map(|entry| entry.operation));
    assert!(operations.is_sorted_by_key(|operation| operation.time_us));
    let count =
        |is_counted: fn(&Operation) -> bool| operations.iter().filter(|operation| is_counted(operation)).count();
    assert_near(count(|operation| operation.time_us < 0), 30_000.0);
    assert_near(count(|operation| operation.kind.is_cross_rollup()), 90_000.0 * 0.08);
    assert_near(count(|operation| operation.source == ChainIndex(1)), 45_000.0);
    assert_near(count(Operation::should_revert), 90_000.0 * (0.2 * 0.15 + 0.025 * 0.05));
    assert_near(extra_count, 90_000.0 * 0.015);
    assert_eq!(
        count(|operation| operation.kind == OperationKind::MultiHop),
        count(|operation| operation.iter_hops().count() == 2)
    );
    // Rank 1 of 300,000 has 7.1% of the weight at exponent 0.99, and the ranks are reshuffled at time 0.
    assert_near(operations.iter().map(|operation| operation.nonce as usize).max().unwrap(), 30_000.0 * 0.071);
}

#[test]
fn arrival_processes_have_their_stated_shape() {
    let generate_times = |text: &str| {
        Vec::from_iter(arrival::iter_arrivals(&toml::from_str(text).unwrap(), 100.0, &mut derive_generator(1, "", "")))
    };
    let ramp = generate_times("process='poisson'\nrate_tps=[[10, 0], [30, 1000]]");
    assert_near(ramp.len(), 10_000.0);
    assert_near(ramp.partition_point(|&time_s| time_s < 20.0), 2500.0);

    let bursts = generate_times(
        "process='mmpp'\nrate_tps=[[0, 1000], [100, 1000]]\nmean_burst_ms=10\nmean_gap_ms=40\nburst_multiplier=16",
    );
    assert_near(bursts.len(), 100_000.0);
    let busiest_count =
        bursts.chunk_by(|left, right| (left * 100.0) as u32 == (right * 100.0) as u32).map(<[f64]>::len).max();
    assert!(busiest_count > Some(40), "a Poisson process would peak near 25 per 10 ms, actual {busiest_count:?}");

    let periodic = generate_times("process='periodic'\nbatch_size=2\nspread_ms=500\ninterval_s=2\nstart_s=1\nend_s=5");
    assert_eq!(periodic, [1.0, 1.25, 3.0, 3.25]);
    let overlapping =
        generate_times("process='periodic'\nbatch_size=2\nspread_ms=3000\ninterval_s=1\nstart_s=0\nend_s=3");
    assert_eq!(overlapping, [0.0, 1.0, 1.5, 2.0, 2.5, 3.5]);
}
