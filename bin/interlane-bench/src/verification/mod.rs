//! Checks the ten invariants of `workloads/README.md` from the finalized log and the clients' record.

mod expected_state;
mod finality;
mod outcomes;
mod replay;
mod replicas;
#[cfg(test)]
mod tests;

pub use finality::FinalityTimes;
pub use replay::AuditSummary;

use self::finality::FinalityComparison;
use crate::faults::BaseObserver;
use crate::report::Measurements;
use crate::scenario::Scenario;

/// Adds every breach to the record of `measurements`. The log is replayed only if `should_audit`.
///
/// `clock_error_ms` is how far a validator's clock can be ahead of a client's.
pub async fn verify_run(
    scenario: &Scenario<'_>,
    measurements: &mut Measurements,
    base: &BaseObserver,
    clock_error_ms: u64,
    should_audit: bool,
) {
    let Measurements { record, origin_unix_ms, .. } = measurements;
    let Scenario { workload, signer, chains, history, .. } = scenario;
    eprintln!("comparing the clients' record with every endpoint");
    record.violations.merge(outcomes::check_outcomes(signer, *origin_unix_ms, &record.operations));
    let expected = expected_state::compute_expected_state(workload, signer.wallets, history, &record.operations);
    measurements.unresponsive.extend(replicas::check_replicas(chains, signer, &expected, record).await);
    if should_audit {
        eprintln!("replaying the finalized log");
        let finality = FinalityComparison::new(
            base.fetch_finality_times().await,
            record,
            signer,
            *origin_unix_ms + clock_error_ms,
        );
        match replay::audit_record(scenario, *origin_unix_ms, &expected, &finality, record).await {
            Ok(summary) => measurements.audit = Some(summary),
            Err(error) => measurements.notes.push(format!("the audit stopped: {error}")),
        }
    }
}
