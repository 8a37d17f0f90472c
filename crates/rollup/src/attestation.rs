//! Signs the commitments of all hosted chains together, and sends them to every validator.

use std::sync::Arc;
use std::time::Duration;

use interlane_primitives::{Attestation, CommitmentReport, Hashable};
use interlane_wire::base::PostAttestation;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::node::Node;

/// Least time between two signatures. The blocks of one slot finish within about this time.
const SIGNING_INTERVAL: Duration = Duration::from_millis(2);
/// Commitments under one signature. A base block that uses one of them holds the hashes of all.
const MAX_ATTESTED_COMMITMENTS: usize = 256;

/// The commitments that were computed since the last signature.
#[derive(Default)]
pub(crate) struct ReportQueue {
    reports: Mutex<Vec<CommitmentReport>>,
    pushed: Notify,
}

impl ReportQueue {
    pub fn push_report(&self, report: CommitmentReport) {
        self.reports.lock().push(report);
        self.pushed.notify_one();
    }
}

pub(crate) async fn post_attestations(node: Arc<Node>) {
    let network = &node.network;
    loop {
        node.reports.pushed.notified().await;
        let reports = std::mem::take(&mut *node.reports.reports.lock());
        for reports in reports.chunks(MAX_ATTESTED_COMMITMENTS) {
            let commitment_hashes = reports.iter().map(|report| report.commitment.compute_hash()).collect();
            let attestation = Arc::new(network.key().sign(network.network_id(), Attestation { commitment_hashes }));
            network
                .broadcast(node.base_client.validators(), &PostAttestation { attestation, reports: reports.to_vec() });
        }
        node.runtime.sleep(SIGNING_INTERVAL).await;
    }
}
