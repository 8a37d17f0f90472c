//! Range and reference checks on a parsed workload. Distributions are checked when their samplers are built.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use interlane_primitives::limits::{MAX_ASSETS, MAX_CHAINS};

use super::{Arrival, Check, Fault, FaultAction, LieMode, Metric, Stream, Workload};
use crate::faults::cpu_quota::MEASUREMENT_DURATION_S;

const TIME_RANGE_S: RangeInclusive<f64> = 0.0..=86_400.0;
const DELAY_RANGE_MS: RangeInclusive<f64> = 0.0..=1000.0;
const RATE_RANGE_TPS: RangeInclusive<f64> = 0.0..=1e7;

pub(super) fn validate_workload(workload: &Workload) -> Result<()> {
    check_range("schema_version", workload.schema_version, 1..=1)?;
    for (name, value) in [
        ("setup_timeout_s", workload.setup_timeout_s),
        ("warmup_s", workload.warmup_s),
        ("drain_timeout_s", workload.drain_timeout_s),
        ("audit_timeout_s", workload.audit_timeout_s),
    ] {
        check_range(name, value, TIME_RANGE_S)?;
    }
    check_range("duration_s", workload.duration_s, 0.1..=*TIME_RANGE_S.end())?;
    check_range("hardware.state_memory_mib", workload.hardware.state_memory_mib.unwrap_or(1), 1..=1 << 24)?;
    check_range("rollups.count", usize::from(workload.rollups.count), 1..=MAX_CHAINS - 1)?;
    let shares = workload.rollups.list_shares();
    ensure!(
        shares.len() == usize::from(workload.rollups.count),
        "rollups.traffic_share must cover rollups.count: expected {}, actual {}",
        workload.rollups.count,
        shares.len()
    );
    check_shares("rollups.traffic_share", &shares)?;
    check_range("wallets.count", workload.wallets.count, workload.rollups.count.into()..=1_000_000_000)?;
    check_range("wallets.initial_balance", workload.wallets.initial_balance, 1..=u64::MAX)?;
    check_range("assets.count", usize::from(workload.assets.count), 2..=MAX_ASSETS)?;
    check_range("assets.zipf_exponent", workload.assets.zipf_exponent, 0.0..=100.0)?;
    check_range("topology.zones", workload.topology.zones, 1..=64)?;
    validate_delays(workload)?;
    check_rollups(workload, "topology.dedicated_rollups", &workload.topology.dedicated_rollups)?;
    check_range("client.retry_interval_ms", workload.client.retry_interval_ms, 1..=u32::MAX)?;
    check_range("client.backoff_multiplier", workload.client.backoff_multiplier, 1.0..=100.0)?;
    if let Some(markets) = workload.swaps {
        markets.validate(workload.get_wallets_per_rollup())?;
    }
    if let Some(history) = &workload.history {
        check_range("history.proof_queries_per_s", history.proof_queries_per_s, RATE_RANGE_TPS)?;
        check_range("history.replays_per_s", history.replays_per_s, RATE_RANGE_TPS)?;
    }

    check_range("the number of streams", workload.streams.len(), 1..=256)?;
    check_unique("stream", workload.streams.iter().map(|stream| &stream.name))?;
    check_unique("fault", workload.faults.iter().map(|fault| &fault.name))?;
    for stream in &workload.streams {
        validate_stream(stream).with_context(|| format!("stream {:?}", stream.name))?;
    }
    for fault in &workload.faults {
        validate_fault(workload, fault).with_context(|| format!("fault {:?}", fault.name))?;
    }
    for check in &workload.checks {
        validate_check(workload, check).with_context(|| format!("check {:?}", check.name))?;
    }
    Ok(())
}

fn validate_delays(Workload { network, topology, .. }: &Workload) -> Result<()> {
    check_range("network.jitter_ms", network.jitter_ms, DELAY_RANGE_MS)?;
    network.rtt_ms.iter().flatten().try_for_each(|&rtt_ms| check_range("network.rtt_ms", rtt_ms, DELAY_RANGE_MS))?;
    if network.rtt_ms.iter().flatten().all(|&rtt_ms| rtt_ms == 0.0) {
        return Ok(());
    }
    let (rows, zone_count) = (&network.rtt_ms, topology.zones);
    ensure!(
        rows.len() == zone_count && rows.iter().all(|row| row.len() == zone_count),
        "network.rtt_ms must have {zone_count} rows of {zone_count} values, as topology.zones says"
    );
    for (first, second) in (0..zone_count).flat_map(|first| (0..first).map(move |second| (first, second))) {
        let (forward_ms, backward_ms) = (rows[first][second], rows[second][first]);
        ensure!(
            forward_ms == backward_ms,
            "network.rtt_ms must be symmetric, actual {forward_ms} and {backward_ms} between zones {first} and {second}"
        );
    }
    Ok(())
}

fn validate_stream(stream: &Stream) -> Result<()> {
    check_range("address_count", stream.address_count.unwrap_or(1), 1..=254)?;
    check_shares("mix", &stream.mix.list_shares())?;
    for (name, ratio) in [
        ("token_ratio", stream.token_ratio),
        ("local_revert_ratio", stream.local_revert_ratio),
        ("cross_revert_ratio", stream.cross_revert_ratio),
        ("invalid_ratio", stream.invalid_ratio),
        ("duplicate_ratio", stream.duplicate_ratio),
    ] {
        check_range(name, ratio, 0.0..=1.0)?;
    }
    match stream.arrival {
        Arrival::Poisson { ref rate_tps } => validate_rate_points(rate_tps),
        Arrival::Mmpp { ref rate_tps, mean_burst_ms, mean_gap_ms, burst_multiplier } => {
            check_range("arrival.mean_burst_ms", mean_burst_ms, 0.1..=1e9)?;
            check_range("arrival.mean_gap_ms", mean_gap_ms, 0.1..=1e9)?;
            check_range("arrival.burst_multiplier", burst_multiplier, 1.0..=1e6)?;
            validate_rate_points(rate_tps)
        }
        Arrival::Periodic { spread_ms, interval_s, start_s, end_s, .. } => {
            check_range("arrival.spread_ms", spread_ms, 0.0..=1e8)?;
            check_range("arrival.interval_s", interval_s, 1e-4..=1e9)?;
            check_range("arrival.start_s", start_s, TIME_RANGE_S)?;
            check_range("arrival.end_s", end_s, start_s..=*TIME_RANGE_S.end())
        }
    }
}

fn validate_rate_points(points: &[[f64; 2]]) -> Result<()> {
    ensure!(points.len() >= 2, "arrival.rate_tps needs at least 2 points, actual {}", points.len());
    let mut previous_time_s = 0.0;
    for &[time_s, rate] in points {
        check_range("a time of arrival.rate_tps", time_s, previous_time_s..=*TIME_RANGE_S.end())?;
        check_range("a rate of arrival.rate_tps", rate, RATE_RANGE_TPS)?;
        previous_time_s = time_s;
    }
    Ok(())
}

fn validate_fault(workload: &Workload, fault: &Fault) -> Result<()> {
    check_range("at_s", fault.at_s, -workload.warmup_s..=workload.duration_s + workload.drain_timeout_s)?;
    check_range("duration_s", fault.duration_s, TIME_RANGE_S)?;
    check_rollups(workload, "rollup", fault.rollup.as_slice())?;
    check_range("zone", fault.zone.unwrap_or(0), 0..=workload.topology.zones - 1)?;
    match fault.action {
        FaultAction::StaleDisk { snapshot_at_s } => {
            check_range("snapshot_at_s", snapshot_at_s, -workload.warmup_s..=fault.at_s)
        }
        FaultAction::LimitCores { cores } => check_range("cores", cores, 1..=1024),
        FaultAction::LimitCpu { cpu_ratio } => {
            check_range("at_s", fault.at_s, MEASUREMENT_DURATION_S - workload.warmup_s..=f64::INFINITY)?;
            check_range("cpu_ratio", cpu_ratio, 0.01..=1.0)
        }
        FaultAction::Throttle { pause_ms, period_ms } => {
            check_range("period_ms", period_ms, 2..=60_000)?;
            check_range("pause_ms", pause_ms, 1..=period_ms - 1)
        }
        FaultAction::DelayLink { delay_ms } | FaultAction::SlowSync { delay_ms } => {
            check_range("delay_ms", delay_ms, 1..=60_000)
        }
        FaultAction::Reorg { depth } => check_range("depth", depth, 1..=workload.base_layer.finality_depth),
        FaultAction::Lie { mode: LieMode::Withhold, channel } => {
            check_rollups(workload, "channel", &channel.context("mode withhold needs the field channel")?)
        }
        FaultAction::Lie { mode: LieMode::Censor, .. } => {
            fault.rollup.map(drop).context("mode censor needs the field rollup")
        }
        _ => Ok(()),
    }
}

fn validate_check(workload: &Workload, check: &Check) -> Result<()> {
    ensure!(check.min.is_some() || check.max.is_some(), "min or max is required");
    check_range("percentile", check.percentile.unwrap_or(100.0), 0.0..=100.0)?;
    if let Some([from_s, to_s]) = check.window_s {
        ensure!(from_s < to_s && (to_s - from_s).is_finite(), "window_s must increase, actual [{from_s}, {to_s}]");
    }
    for name in check.streams.iter().flatten() {
        ensure!(workload.streams.iter().any(|stream| stream.name == *name), "streams names no stream: {name:?}");
    }
    if let Some(name) = &check.relative_to {
        let is_absolute = workload.checks.iter().any(|other| other.name == *name && other.relative_to.is_none());
        ensure!(is_absolute, "relative_to must name a check that is not relative itself, actual {name:?}");
    }
    if check.metric == Metric::CatchUpS {
        let name = check.fault.as_ref().context("metric catch_up_s needs the field fault")?;
        ensure!(workload.faults.iter().any(|fault| fault.name == *name), "fault names no fault: {name:?}");
    }
    check_rollups(workload, "exclude_rollups", &check.exclude_rollups)?;
    check_rollups(workload, "exclude_channels", check.exclude_channels.as_flattened())
}

fn check_range<T: PartialOrd + Debug>(name: &str, value: T, range: RangeInclusive<T>) -> Result<()> {
    ensure!(range.contains(&value), "{name} must be from {:?} to {:?}, actual {value:?}", range.start(), range.end());
    Ok(())
}

fn check_rollups(workload: &Workload, name: &str, rollups: &[u16]) -> Result<()> {
    rollups.iter().try_for_each(|&rollup| check_range(name, rollup, 0..=workload.rollups.count - 1))
}

fn check_shares(name: &str, shares: &[f64]) -> Result<()> {
    shares.iter().try_for_each(|&share| check_range(name, share, 0.0..=1.0))?;
    let sum: f64 = shares.iter().sum();
    ensure!((sum - 1.0).abs() < 1e-3, "{name} must sum to 1, actual {sum}");
    Ok(())
}

fn check_unique<'a>(kind: &str, names: impl Iterator<Item = &'a String>) -> Result<()> {
    let mut seen_names = BTreeSet::new();
    for name in names {
        ensure!(seen_names.insert(name), "duplicate {kind} name {name:?}");
    }
    Ok(())
}
