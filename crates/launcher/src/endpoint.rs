//! The peer endpoint of a process that is given a `network.json`.

use interlane_handovers::Handovers;
use interlane_network::Network;
use interlane_primitives::NodeKey;
use interlane_rpc_types::{NetworkFile, PeerAddresses};
use interlane_runtime::Runtime;

/// Creates an endpoint that knows the newest addresses and the handovers in `file`. Without `key` it uses an ephemeral one.
pub fn create_endpoint(runtime: &Runtime, file: &NetworkFile, key: Option<NodeKey>) -> Network {
    let network = Network::from_genesis(runtime, &file.genesis, key);
    if let Some(PeerAddresses { change_count, addresses }) = &file.peers {
        network.learn_addresses(*change_count, addresses);
    }
    let handovers = Handovers::attach(&network, file.genesis.registry.get_validator_epoch());
    if let Err(error) = file.handovers.iter().try_for_each(|handover| handovers.add_handover(&handover.0)) {
        tracing::warn!(%error, "ignoring an invalid handover in the network file; the peers have the valid ones");
    }
    // The endpoint keeps its handovers only while a handle exists.
    runtime.spawn(async move {
        let _handovers = handovers;
        std::future::pending::<()>().await;
    });
    network
}

#[cfg(test)]
mod tests {
    use interlane_settlement::testing::TestNetwork;

    use super::*;

    #[tokio::test]
    async fn addresses_of_an_updated_file_replace_those_of_earlier_registries_only() {
        let genesis = TestNetwork::new(1).genesis;
        let (mut registry, validator) = (genesis.registry.clone(), genesis.validators[0]);
        assert_eq!(crate::create_network_file(&genesis, &registry).peers, None);
        registry.change_count = 2;
        registry.addresses.insert(validator, "moved:1".into());
        let text = serde_json::to_string(&crate::create_network_file(&genesis, &registry)).unwrap();
        let network = create_endpoint(&Runtime::without_storage(), &serde_json::from_str(&text).unwrap(), None);

        network.learn_addresses(1, &genesis.registry.addresses);
        assert_eq!(network.get_addresses(), registry.addresses);
        network.learn_addresses(3, &genesis.registry.addresses);
        assert_eq!(network.get_addresses(), genesis.registry.addresses);
    }
}
