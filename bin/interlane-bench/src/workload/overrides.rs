//! Command-line changes to a workload: another seed, rate, length or field.

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use super::{Arrival, FaultAction, Workload};

/// Changes to a workload. The report lists them.
#[derive(Clone, Debug, Default, clap::Args, Serialize)]
pub struct Overrides {
    /// Replaces the workload's seed.
    #[arg(long)]
    pub seed: Option<u64>,
    /// Multiplies every stream's rate.
    #[arg(long, value_name = "FACTOR")]
    pub rate_scale: Option<f64>,
    /// Multiplies the warm-up, the duration, and the times of rates, faults and check windows.
    #[arg(long, value_name = "FACTOR")]
    pub time_scale: Option<f64>,
    /// Replaces one field with a TOML value, as in `wallets.count=40000` or `streams.0.token_ratio=1`.
    #[arg(long = "set", value_name = "FIELD=VALUE")]
    pub assignments: Vec<String>,
}

impl Overrides {
    pub(super) fn apply_assignments(&self, document: &mut toml::Value) -> Result<()> {
        self.assignments.iter().try_for_each(|assignment| {
            assign_field(document, assignment).with_context(|| format!("invalid --set {assignment}"))
        })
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
            toml::Value::Array(array) => key.parse().ok().and_then(|index: usize| array.get_mut(index)),
            _ => None,
        }
        .with_context(|| format!("{path} has no element {key}"))?;
    }
    // A shell removes the quotes of a string.
    let (value, is_word) = (value.trim(), |text: &str| text.starts_with(char::is_alphabetic));
    *field = value.parse().or_else(|error| if is_word(value) { Ok(value.into()) } else { Err(error) })?;
    Ok(())
}
