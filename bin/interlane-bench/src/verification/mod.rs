//! Checks the ten invariants of `workloads/README.md` from the finalized log and the clients' record.

mod comparison;
mod expected_state;
mod finality;
mod outcomes;
mod replay;
mod replicas;
#[cfg(test)]
mod tests;

use anyhow::Result;
pub use finality::FinalityTimes;
use interlane_audit::AuditConfig;
pub use replay::AuditSummary;

use self::comparison::RecordIndex;
use self::expected_state::{Partition, compute_expected_state, spawn_expected_states};
use self::finality::FinalityComparison;
use crate::faults::BaseObserver;
use crate::report::Measurements;
use crate::scenario::Scenario;

/// Adds every breach to the totals of `measurements`. The log is replayed only with an `audit`.
///
/// `clock_error_ms` is how far a validator's clock can be ahead of a client's.
pub async fn verify_run(
    scenario: &Scenario<'_>,
    measurements: &mut Measurements,
    base: &BaseObserver,
    clock_error_ms: u64,
    audit: Option<AuditConfig>,
) -> Result<()> {
    let Measurements { totals, origin_unix_ms, .. } = measurements;
    let Scenario { workload, signer, chains, history, record, wallets, .. } = scenario;
    eprintln!("comparing the clients' record with every endpoint");
    let mut index = RecordIndex::default();
    for chunk in record.iter_chunks() {
        let chunk = chunk?;
        totals.violations.merge(outcomes::check_outcomes(signer, *origin_unix_ms, &chunk.operations));
        index.add_chunk(chunk, signer);
    }
    let mut partitions = Partition::iter_partitions(index.operation_count);
    let first_partition = partitions.next().expect("there is at least one partition");
    let sample = compute_expected_state(workload, wallets, history, record, first_partition)?;
    let former_urls = replicas::list_former_validator_urls(signer.network, &base.get_validators());
    measurements
        .notes
        .extend(former_urls.iter().map(|url| format!("{url} was not compared: its validator was removed")));
    let unresponsive =
        replicas::check_replicas(chains, &former_urls, signer, &sample, &index.last_blocks, totals).await;
    measurements.unresponsive.extend(unresponsive);
    if let Some(config) = audit {
        eprintln!("replaying the finalized log");
        let finality = FinalityComparison::new(base.fetch_finality_times().await, *origin_unix_ms + clock_error_ms);
        let later_parts = spawn_expected_states(workload, wallets, history, record, partitions.collect());
        let expected_parts = [Ok(sample)].into_iter().chain(later_parts);
        match replay::audit_record(
            scenario,
            config,
            *origin_unix_ms,
            index,
            expected_parts,
            finality,
            &mut totals.violations,
        )
        .await
        {
            Ok(summary) => measurements.audit = Some(summary),
            Err(error) => measurements.notes.push(format!("the audit stopped: {error:#}")),
        }
    }
    Ok(())
}
