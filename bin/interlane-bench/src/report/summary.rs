//! The report as text for the terminal.

use std::fmt;

use super::Report;
use crate::links::RoundTrip;

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { workload, offered_tps, finalized_tps, cross_floor_ms, .. } = self;
        writeln!(
            formatter,
            "\n{workload}: offered {offered_tps:.0} tx/s, finalized {finalized_tps:.0} tx/s, cross-rollup floor {cross_floor_ms} ms"
        )?;
        writeln!(
            formatter,
            "\n{:14}{:>10}{:>8}{:>8}{:>8}{:>8}{:>8}",
            "latency (ms)", "count", "p50", "p90", "p99", "p99.9", "max"
        )?;
        for (class, latency) in &self.latency_ms {
            let super::LatencySummary { count, p50, p90, p99, p999, max } = latency;
            writeln!(formatter, "{class:14}{count:>10}{p50:>8}{p90:>8}{p99:>8}{p999:>8}{max:>8}")?;
        }
        if !self.stages.is_empty() {
            writeln!(formatter, "\n{:14}{:>10}{:>10}{:>12}", "stage (ms)", "count", "mean", "p99 at most")?;
        }
        for stage in &self.stages {
            writeln!(
                formatter,
                "{:14}{:>10}{:>10.2}{:>12}",
                stage.stage, stage.count, stage.mean_ms.0, stage.p99_bound_ms.0
            )?;
        }
        if let Some((cores, memory_gib)) = self.cpu_cores.as_ref().zip(self.peak_memory_gib) {
            writeln!(formatter, "\n{:18}{:>6}{:>10}", "role", "cores", "peak GiB")?;
            for (role, role_cores) in &cores.by_role {
                writeln!(
                    formatter,
                    "{:18}{role_cores:6.2}{:10.2}",
                    role.to_string(),
                    self.peak_memory_gib_by_role[role]
                )?;
            }
            writeln!(formatter, "{:18}{:6.2}{memory_gib:10.2}", "all nodes", cores.system)?;
            writeln!(formatter, "{:18}{:6.2}", "load generator", cores.load_generator)?;
            if self.links.is_some() {
                writeln!(formatter, "{:18}{:6.2}", "link proxies", cores.link_proxies)?;
            }
            writeln!(formatter, "{:18}{:6.2}", "other processes", cores.other_processes)?;
        }
        if let Some(links) = &self.links {
            writeln!(formatter, "\n{:16}{:>8}{:>8}{:>8}{:>8}", "round trip (ms)", "stated", "p50", "p99", "max")?;
            for RoundTrip { zones: [first, second], rtt_ms, achieved_ms, .. } in &links.round_trips {
                let Some(super::LatencySummary { p50, p99, max, .. }) = achieved_ms else { continue };
                writeln!(formatter, "{:16}{rtt_ms:>8}{p50:>8}{p99:>8}{max:>8}", format!("zones {first} and {second}"))?;
            }
        }
        if let Some(usage) = self.state.as_ref().and_then(|state| state.page_cache.as_ref()) {
            writeln!(
                formatter,
                "\nstate files of one node: at most {:.0} MiB, of which {:.0} cached; all nodes read {:.0} MiB from disk",
                usage.peak_file_mib, usage.peak_cached_mib, usage.disk_read_mib
            )?;
            usage.error.iter().try_for_each(|error| writeln!(formatter, "note: {error}"))?;
        }

        writeln!(formatter, "\n{:32}{:10}{:>10}  {:14}bounds", "check", "level", "value", "status")?;
        for check in &self.checks {
            let value = check.value.map_or_else(|| "-".to_owned(), |value| value.to_string());
            let bounds = [(">=", check.min), ("<=", check.max)]
                .map(|(sign, bound)| bound.map(|bound| format!("{sign} {bound}")));
            let bounds = Vec::from_iter(bounds.into_iter().flatten()).join(", ");
            writeln!(
                formatter,
                "{:32}{:10}{value:>10}  {:14}{bounds}",
                check.name,
                check.level.to_string(),
                check.status.to_string()
            )?;
        }
        for (invariant, description) in self.violations.iter_examples() {
            writeln!(formatter, "violation of invariant {}: {description}", invariant as u8 + 1)?;
        }
        for note in self.crashes.iter().flatten().chain(&self.notes) {
            writeln!(formatter, "note: {note}")?;
        }
        writeln!(formatter, "\n{workload} {}", if self.passed { "passed" } else { "did not pass" })
    }
}
