//! Evaluation of a workload's checks.

use serde::Serialize;

use super::statistics::Figure;
use super::totals::OperationTotals;
use crate::workload::{Check, Level, Metric};

/// The verdict on one check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, derive_more::Display)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum CheckStatus {
    Passed,
    Failed,
    Inconclusive,
    NotRun,
}

/// One check with its measured value.
#[derive(Clone, Debug, Serialize)]
pub struct CheckResult {
    pub name: String,
    pub level: Level,
    pub value: Option<Figure>,
    pub status: CheckStatus,
    pub metric: Option<Metric>,
    pub min: Option<f64>,
    pub max: Option<f64>,
}

/// Compares the metric of `checks[index]` with its bounds. `all_values` has each check's values, if it was measured.
pub fn evaluate_check(checks: &[Check], all_values: &[Option<Vec<f64>>], index: usize) -> CheckResult {
    let (check, mut values) = (&checks[index], all_values[index].clone());
    if let Some(reference) = checks.iter().position(|other| Some(&other.name) == check.relative_to.as_ref()) {
        // A ratio to an infinite value would pass any maximum.
        let divisor = evaluate_check(checks, all_values, reference).value.filter(|value| value.0.is_normal());
        values = values.map(|values| values.iter().filter_map(|value| Some(value / divisor?.0)).collect());
    }
    let (value, status) = match values {
        None => (None, CheckStatus::NotRun),
        Some(values) if values.is_empty() => (None, CheckStatus::Inconclusive),
        Some(values) => {
            let lowest = values.iter().copied().fold(f64::INFINITY, f64::min);
            let highest = values.iter().copied().fold(f64::NEG_INFINITY, f64::max);
            let is_too_low = check.min.is_some_and(|min| lowest < min);
            let status = match (is_too_low || check.max.is_some_and(|max| highest > max), check.level) {
                (false, _) => CheckStatus::Passed,
                (true, Level::Coverage) => CheckStatus::Inconclusive,
                (true, _) => CheckStatus::Failed,
            };
            (Some(Figure(if is_too_low || check.max.is_none() { lowest } else { highest })), status)
        }
    };
    let Check { level, metric, min, max, .. } = *check;
    CheckResult { name: check.name.clone(), level, value, status, metric: Some(metric), min, max }
}

/// Returns the required checks that every run has, whatever its workload states. They cover the warm-up too.
pub fn evaluate_runner_checks(totals: &OperationTotals, unresponsive_count: usize) -> [CheckResult; 3] {
    [
        ("runner:unresponsive-nodes", unresponsive_count),
        ("runner:admitted-not-finalized", totals.lost_count),
        ("runner:unreported-results", totals.unreported_count),
    ]
    .map(|(name, count)| CheckResult {
        name: name.to_owned(),
        level: Level::Required,
        value: Some(Figure(count as f64)),
        status: if count == 0 { CheckStatus::Passed } else { CheckStatus::Failed },
        metric: None,
        min: None,
        max: Some(0.0),
    })
}
