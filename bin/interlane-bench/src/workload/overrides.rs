//! Command-line changes to a workload: another seed, rate, length or field, or more faults.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use super::{Arrival, FaultAction, Metric, Workload};

/// Changes to a workload. The report lists them.
#[derive(Clone, Debug, Default, clap::Args, Serialize)]
pub struct Overrides {
    /// Replaces the workload's seed.
    #[arg(long)]
    pub seed: Option<u64>,
    /// Multiplies every stream's rate, and the bounds of `finalized_tps`.
    #[arg(long, value_name = "FACTOR")]
    pub rate_scale: Option<f64>,
    /// Multiplies the warm-up, the duration, and the times of rates, faults and check windows.
    #[arg(long, value_name = "FACTOR")]
    pub time_scale: Option<f64>,
    /// Replaces one field with a TOML value, as in `wallets.count=40000` or `streams.surge.token_ratio=1`.
    #[arg(long = "set", value_name = "FIELD=VALUE")]
    pub assignments: Vec<String>,
    /// Adds the faults of another workload. Each starts at the same fraction of the duration, and lasts as long.
    #[arg(long, value_name = "WORKLOAD")]
    pub faults_from: Option<PathBuf>,
}

impl Overrides {
    pub(super) fn apply_assignments(&self, document: &mut toml::Value) -> Result<()> {
        self.assignments.iter().try_for_each(|assignment| {
            assign_field(document, assignment).with_context(|| format!("invalid --set {assignment}"))
        })
    }

    pub(super) fn add_faults(&self, workload: &mut Workload) -> Result<()> {
        let Some(path) = &self.faults_from else { return Ok(()) };
        let other = Workload::load(path, &Self::default()).context("invalid --faults-from")?;
        let time_scale = workload.duration_s / other.duration_s;
        for mut fault in other.faults {
            fault.at_s *= time_scale;
            if let FaultAction::StaleDisk { snapshot_at_s } = &mut fault.action {
                *snapshot_at_s *= time_scale;
            }
            workload.faults.push(fault);
        }
        Ok(())
    }

    pub(super) fn apply_scaling(&self, workload: &mut Workload) -> Result<()> {
        let rate_scale = self.rate_scale.unwrap_or(1.0);
        let time_scale = self.time_scale.unwrap_or(1.0);
        for (name, factor) in [("--rate-scale", rate_scale), ("--time-scale", time_scale)] {
            ensure!(factor.is_finite() && factor > 0.0, "{name} must be positive, actual {factor}");
        }
        workload.seed = self.seed.unwrap_or(workload.seed);

        let mut times = vec![&mut workload.warmup_s, &mut workload.duration_s];
        for stream in &mut workload.streams {
            match &mut stream.arrival {
                Arrival::Poisson { rate_tps } | Arrival::Mmpp { rate_tps, .. } => {
                    for [time_s, rate] in rate_tps {
                        *rate *= rate_scale;
                        times.push(time_s);
                    }
                }
                Arrival::Periodic { batch_size, spread_ms, interval_s, start_s, end_s } => {
                    *batch_size = (f64::from(*batch_size) * rate_scale * time_scale).ceil() as u32;
                    times.extend([spread_ms, interval_s, start_s, end_s]);
                }
            }
        }
        for fault in &mut workload.faults {
            times.extend([&mut fault.at_s, &mut fault.duration_s]);
            if let FaultAction::StaleDisk { snapshot_at_s } = &mut fault.action {
                times.push(snapshot_at_s);
            }
        }
        for check in &mut workload.checks {
            if check.metric == Metric::FinalizedTps && check.relative_to.is_none() {
                check.min.iter_mut().chain(&mut check.max).for_each(|bound| *bound *= rate_scale);
            }
            times.extend(check.window_s.iter_mut().flatten().chain(&mut check.not_before_s));
        }
        times.into_iter().for_each(|time| *time *= time_scale);
        Ok(())
    }
}

fn assign_field(document: &mut toml::Value, assignment: &str) -> Result<()> {
    let (path, value) = assignment.split_once('=').context("expected FIELD=VALUE")?;
    let mut field = document;
    for key in path.trim().split('.') {
        field = match field {
            toml::Value::Table(table) => Some(table.entry(key).or_insert_with(|| toml::Table::new().into())),
            toml::Value::Array(array) => match key.parse::<usize>() {
                Ok(index) => array.get_mut(index),
                Err(_) => {
                    array.iter_mut().find(|element| element.get("name").and_then(toml::Value::as_str) == Some(key))
                }
            },
            _ => None,
        }
        .with_context(|| format!("{path} has no element {key}"))?;
    }
    // A shell removes the quotes of a string.
    let (value, is_word) = (value.trim(), |text: &str| text.starts_with(char::is_alphabetic));
    *field = value.parse().or_else(|error| if is_word(value) { Ok(value.into()) } else { Err(error) })?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_path(name: &str) -> PathBuf {
        format!("{}/../../workloads/{name}.toml", env!("CARGO_MANIFEST_DIR")).into()
    }

    #[test]
    fn only_bounds_of_rates_follow_the_rate_scale() {
        let assignments = vec!["checks.throughput.min=1000".into()];
        let overrides = Overrides { rate_scale: Some(0.5), assignments, ..Overrides::default() };
        let workload = Workload::load(&get_path("sustained-overload"), &overrides).unwrap();
        let get_bounds =
            |name| workload.checks.iter().find(|check| check.name == name).map(|check| (check.min, check.max));
        assert_eq!(get_bounds("throughput"), Some((Some(500.0), None)));
        assert_eq!(get_bounds("overloaded"), Some((None, Some(45_000.0))));
        assert_eq!(get_bounds("bystanders"), Some((None, Some(1000.0))));
    }

    #[test]
    fn added_faults_start_within_the_load_and_keep_their_durations() {
        let overrides = Overrides { faults_from: Some(get_path("failover")), ..Overrides::default() };
        let faults = Workload::load(&get_path("sustained-overload"), &overrides).unwrap().faults;
        let times = Vec::from_iter(faults.iter().map(|fault| (fault.name.as_str(), fault.at_s, fault.duration_s)));
        assert_eq!((times.len(), times[0], times[8]), (9, ("ten-cores", 0.0, 75.0), ("zone-loss", 60.0, 10.0)));
    }
}
