//! The metrics of every member's nodes. Each scrape starts a round of probes, so a node that nobody scrapes sends none.

use std::sync::Arc;
use std::time::{Duration, Instant};

use interlane_health::{HealthProber, HealthReport, NodeState};
use interlane_network::Network;
use interlane_primitives::Genesis;
use metrics_exporter_prometheus::PrometheusBuilder;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The shortest pause between two rounds.
const ROUND_INTERVAL: Duration = Duration::from_secs(2);
/// An older report is not exported. Prometheus ignores samples of that age too.
const MAX_REPORT_AGE: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(crate) struct PeerMetrics {
    scrape_signal: Notify,
    /// The end of the newest round, and its results in the Prometheus format.
    newest_round: Mutex<Option<(Instant, String)>>,
}

impl PeerMetrics {
    /// Runs a round after each scrape. `genesis` must be valid.
    pub async fn run_rounds(self: Arc<Self>, network: Network, genesis: Arc<Genesis>) {
        self.scrape_signal.notified().await;
        let mut prober = HealthProber::new(&network, &genesis).expect("the node has validated its genesis");
        loop {
            let text = format_report(&prober.probe_nodes().await);
            *self.newest_round.lock() = Some((Instant::now(), text));
            tokio::time::sleep(ROUND_INTERVAL).await;
            self.scrape_signal.notified().await;
        }
    }

    /// Returns the results of the previous round, and requests the next one.
    pub fn handle_scrape(&self) -> String {
        self.scrape_signal.notify_one();
        let round = self.newest_round.lock().clone();
        round.filter(|(time, _)| time.elapsed() < MAX_REPORT_AGE).map(|(_, text)| text).unwrap_or_default()
    }
}

/// It uses a recorder of its own, because the process's recorder would keep the series of removed nodes.
fn format_report(report: &HealthReport) -> String {
    let recorder = PrometheusBuilder::new().build_recorder();
    metrics::with_local_recorder(&recorder, || {
        for node in &report.nodes {
            let labels = [
                ("member", node.member.clone()),
                ("role", node.role.to_string()),
                ("address", node.address.clone()),
                ("node_id", node.node_id.to_string()),
            ];
            metrics::gauge!("interlane_peer_reachable", &labels).set(u8::from(node.state != NodeState::Unreachable));
            metrics::gauge!("interlane_peer_ready", &labels).set(u8::from(node.state == NodeState::Ready));
        }
        for group in &report.groups {
            metrics::gauge!("interlane_group_spare_nodes", "group" => group.name.clone()).set(group.spare_count as f64);
        }
    });
    recorder.handle().render()
}
