//! The health of every member's nodes, as one process sees it. Nodes export it as metrics, and the explorer shows it.
//!
//! The nodes, their members and their groups come from the finalized registry, so nothing has to be configured.

mod report;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use interlane_follower::{BaseClient, FinalizedState};
use interlane_network::{Network, NetworkError};
use interlane_primitives::{ChainSet, Genesis, NodeId};
use interlane_runtime::Instant;
use interlane_settlement::ConfigurationError;
use interlane_wire::base::ChainFilter;
use interlane_wire::health::GetReadiness;
pub use report::{GroupHealth, HealthReport, NodeHealth, NodeState};

/// Covers a handshake and a call between continents.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const REGISTRY_TIMEOUT: Duration = Duration::from_secs(3);
/// Between the starts of two probes, so that the handshakes of a round delay no vote or attestation. With
/// [`PROBE_TIMEOUT`], it also limits the open connections to 120.
const PROBE_INTERVAL: Duration = Duration::from_millis(25);

/// Probes the nodes of the newest registry that it has seen.
pub struct HealthProber {
    network: Network,
    client: BaseClient,
    state: FinalizedState,
}

impl HealthProber {
    /// Creates a prober that uses the key and the addresses of `network`.
    pub fn new(network: &Network, genesis: &Genesis) -> Result<Self, ConfigurationError> {
        let client = BaseClient::new(network, genesis)?;
        let state = client.light_client().get_genesis_state(&ChainFilter::Only(ChainSet::default()));
        Ok(Self { network: network.clone(), client, state })
    }

    /// Asks every node once. While no validator answers, it uses the previous registry.
    pub async fn probe_nodes(&mut self) -> HealthReport {
        self.update_registry().await;
        let (registry, start_time) = (&self.state.registry, self.network.runtime().now());
        let nodes = (0..).zip(report::list_roles(registry).into_keys());
        let probes =
            Vec::from_iter(nodes.map(|(index, node)| self.probe_node(node, start_time + index * PROBE_INTERVAL)));
        HealthReport::new(registry, &BTreeMap::from_iter(join_all(probes).await))
    }

    /// Asks one random validator. One that lags or lies can only delay a change until a later round.
    async fn update_registry(&mut self) {
        let (light_client, chains) = (self.client.light_client(), ChainFilter::Only(ChainSet::default()));
        let request = light_client.create_checkpoint_request(None, &chains);
        let fetch = self.client.fetch(&request, |checkpoint| light_client.verify_checkpoint(checkpoint, None, &chains));
        if let Ok(Ok(state)) = self.network.runtime().timeout(REGISTRY_TIMEOUT, fetch).await
            && state.header.block().height > self.state.header.block().height
        {
            self.client.learn_addresses(&state.registry);
            self.state = state;
        }
    }

    async fn probe_node(&self, node: NodeId, start_time: Instant) -> (NodeId, NodeState) {
        self.network.runtime().sleep_until(start_time).await;
        // A new connection tests the listener, and leaves no two nodes connected that do not work together.
        let endpoint = Network::new(self.network.runtime(), self.network.network_id(), self.network.key().clone());
        endpoint.set_addresses(self.state.registry.addresses.get_key_value(&node));
        let state = match endpoint.call(node, &GetReadiness, PROBE_TIMEOUT).await {
            Ok(true) => NodeState::Ready,
            Ok(false) | Err(NetworkError::Refused(_) | NetworkError::Malformed { .. }) => NodeState::Unready,
            Err(_) => NodeState::Unreachable,
        };
        (node, state)
    }
}
