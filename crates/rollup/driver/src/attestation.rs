//! Signs the commitments of all hosted chains together, and sends them to the validators that may include them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::limits::MAX_REPORT_RELEASES;
use interlane_primitives::{Attestation, CommitmentReport, Hashable, Registry};
use interlane_wire::base::{MAX_ATTESTED_COMMITMENTS, PostAttestation};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::context::NodeContext;

/// Least time between two signatures. The blocks of one slot finish within about this time.
const MIN_SIGNING_INTERVAL: Duration = Duration::from_millis(2);
/// In one region every validator receives every attestation, so the interval grows with the network. This allows all verifiers
/// together 5,000 signatures a second. See `journal/decisions/busy-rollups.md`.
const SIGNING_INTERVAL_PER_VERIFIER: Duration = Duration::from_micros(200);

/// The commitments that were computed since the last signature.
#[derive(Default)]
pub(crate) struct ReportQueue {
    /// With whether any of them is overdue.
    reports: Mutex<(Vec<CommitmentReport>, bool)>,
    pushed: Notify,
}

impl ReportQueue {
    /// A report that `is_overdue` goes to all validators, and not only to the next proposers.
    pub fn push_report(&self, report: CommitmentReport, is_overdue: bool) {
        let (reports, has_overdue_report) = &mut *self.reports.lock();
        reports.push(report);
        *has_overdue_report |= is_overdue;
        self.pushed.notify_one();
    }
}

pub(crate) async fn post_attestations(node: Arc<NodeContext>, queue: Arc<ReportQueue>) {
    let network = &node.network;
    let mut registry = node.get_registry();
    let mut interval = compute_signing_interval(&registry);
    loop {
        queue.pushed.notified().await;
        let ((reports, is_overdue), client) = (std::mem::take(&mut *queue.reports.lock()), &node.base_client);
        let recipients = if is_overdue { client.list_recipients() } else { client.list_next_proposers() };
        for reports in split_reports(&reports) {
            let commitment_hashes = reports.iter().map(|report| report.commitment.compute_hash()).collect();
            let attestation = Arc::new(network.key().sign(network.network_id(), Attestation { commitment_hashes }));
            network.broadcast(&recipients, &PostAttestation { attestation, reports: reports.to_vec() });
        }
        if !Arc::ptr_eq(&registry, &node.get_registry()) {
            registry = node.get_registry();
            interval = compute_signing_interval(&registry);
        }
        node.runtime.sleep(interval).await;
    }
}

/// Cuts `reports` into runs that each fit one request.
fn split_reports(reports: &[CommitmentReport]) -> impl Iterator<Item = &[CommitmentReport]> {
    reports.chunks(MAX_ATTESTED_COMMITMENTS).flat_map(|reports| {
        let release_count: usize = reports.iter().map(|report| report.releases().len()).sum();
        reports.chunks(if release_count > MAX_REPORT_RELEASES { 1 } else { reports.len() })
    })
}

fn compute_signing_interval(registry: &Registry) -> Duration {
    let verifiers = BTreeSet::from_iter(registry.chains.iter().skip(1).flat_map(|spec| &spec.verifiers));
    MIN_SIGNING_INTERVAL.max(SIGNING_INTERVAL_PER_VERIFIER * verifiers.len() as u32)
}
