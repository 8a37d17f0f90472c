//! The history policy, as the command line takes and reports it.

use std::time::Duration;

use anyhow::ensure;
use interlane_client::parse::parse_duration;
use interlane_primitives::{Feature, Header, HistoryPolicy, HistoryTable, Registry};

use super::operation::NodeArgument;

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct HistoryArgs {
    /// How much history every validator and storage node must hold, such as 7days
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, conflicts_with = "keep_everything")]
    retention: Option<Duration>,
    /// Stop the floor where it is
    #[arg(long)]
    keep_everything: bool,
    /// The time between two snapshots of a chain, such as 10min
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    snapshot_interval: Option<Duration>,
    /// The archivers, in place of the present ones. The floor does not pass what they have exported
    #[arg(long, value_name = "KEY", num_args = 1.., conflicts_with = "no_archive")]
    archivers: Vec<NodeArgument>,
    /// How many archivers must have exported a block [default: all of them]
    #[arg(long, value_name = "N", conflicts_with = "no_archive")]
    archive_threshold: Option<u16>,
    /// Remove the archivers. History below the floor is then lost once nodes prune it
    #[arg(long)]
    no_archive: bool,
}

impl HistoryArgs {
    /// Returns `policy` with the named values replaced.
    pub fn apply_to(self, mut policy: HistoryPolicy) -> anyhow::Result<HistoryPolicy> {
        let to_milliseconds = |duration: Duration| u64::try_from(duration.as_millis()).unwrap_or(u64::MAX);
        if self.keep_everything || self.retention.is_some() {
            policy.retention_ms = self.retention.map(to_milliseconds);
        }
        policy.snapshot_interval_ms = self.snapshot_interval.map_or(policy.snapshot_interval_ms, to_milliseconds);
        ensure!(
            self.archivers.iter().all(|archiver| archiver.address.is_none()),
            "an archiver accepts no connections, so --archivers takes keys without an address"
        );
        if self.no_archive || !self.archivers.is_empty() {
            policy.archivers = self.archivers.iter().map(|archiver| archiver.id).collect();
            policy.archive_threshold = u16::try_from(policy.archivers.len()).unwrap_or(u16::MAX);
        }
        policy.archive_threshold = self.archive_threshold.unwrap_or(policy.archive_threshold);
        Ok(policy)
    }
}

/// Describes the policy that a draft sets, if it differs from the `previous` one.
pub fn describe_drafted_policy(previous: &HistoryPolicy, drafted: &HistoryPolicy) -> Option<String> {
    (drafted != previous).then(|| format!("With this change, the network would keep {}.", describe_policy(drafted)))
}

fn format_duration(duration_ms: u64) -> String {
    let text = humantime::format_duration(Duration::from_millis(duration_ms)).to_string();
    ["year", "month", "day"].into_iter().fold(text, |text, unit| text.replace(unit, &format!(" {unit}")))
}

fn describe_policy(policy: &HistoryPolicy) -> String {
    let retention = policy
        .retention_ms
        .map_or("all history".into(), |duration_ms| format!("{} of history", format_duration(duration_ms)));
    let archive = match policy.archivers.len() {
        0 => "no archive".into(),
        archiver_count => format!("pruning waits for {} of {archiver_count} archivers", policy.archive_threshold),
    };
    format!("{retention}, with snapshots every {}; {archive}", format_duration(policy.snapshot_interval_ms))
}

/// Describes the policy of `registry`, and the floor of its finalized `header`.
pub fn describe_history(registry: &Registry, header: &Header) -> String {
    if !header.rules.version.has(Feature::CertifiedHistory) {
        return "Validators and storage nodes prune nothing until rules version 4 is active and has a retention."
            .into();
    }
    format!(
        "The network keeps {}. The floor is at base height {}.",
        describe_policy(&registry.rules.history),
        header.get_floor_height()
    )
}

/// Names the chains of `registry` whose first snapshot the floor of `table` waits for, if there are any.
pub fn describe_awaited_chains(registry: &Registry, table: &HistoryTable) -> Option<String> {
    let awaited = registry.iter_chains().filter(|&(index, _)| table.awaits_snapshot(index));
    let names = Vec::from_iter(awaited.map(|(_, spec)| format!("{:?}", spec.name)));
    (!names.is_empty()).then(|| format!("The floor waits for the first snapshot of {}.", names.join(", ")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_draft_states_only_a_changed_policy() {
        let previous = HistoryPolicy::default();
        let drafted = HistoryPolicy { retention_ms: Some(7 * 86_400_000), ..previous.clone() };
        let text = describe_drafted_policy(&previous, &drafted).unwrap();
        assert!(text.starts_with("With this change, the network would keep 7 days of history, with"), "{text}");
        assert_eq!(describe_drafted_policy(&drafted, &drafted), None);
    }
}
