//! What the keys of a retired epoch can make a follower believe about the addresses of nodes.

use std::sync::Arc;
use std::time::Duration;

use interlane_follower::BaseClient;
use interlane_network::Network;
use interlane_primitives::*;
use interlane_runtime::simulation::Simulation;
use interlane_settlement::testing::TestNetwork;
use interlane_wire::base::{Checkpoint, GetRegistryProof};
use interlane_wire::log::GetHandovers;

fn certify_header(network: &TestNetwork, header: &Header) -> Bytes {
    let verifier = CertificateVerifier::new(network.id(), &network.genesis.validators);
    verifier.sign_certificate(&network.validators, 1, header.compute_hash())
}

/// Returns a proof of epoch 0 that `node` is at `address`.
fn prove_address(network: &TestNetwork, change_count: u64, node: NodeId, address: &str) -> Checkpoint {
    let mut registry = Registry { change_count, ..network.genesis.registry.clone() };
    registry.addresses.insert(node, address.into());
    let header = Header { height: 1, registry_hash: registry.compute_hash(), ..Header::default() };
    let descendant = Header { log_index: 5, finalized: header.compute_ref(), ..Header::default() };
    let finality =
        FinalityProof { certificate: certify_header(network, &descendant), headers: vec![header, descendant] };
    Checkpoint { finality, chains: Vec::new(), registry: Some(Arc::new(registry)) }
}

#[test]
fn any_node_leads_to_the_new_validators_and_retired_keys_cannot_move_them() {
    Simulation::run(1, |simulation| async move {
        let (network, successor) = (TestNetwork::new(1), NodeKey::from_secret([100; 32]).id());
        let next = ValidatorEpoch { number: 1, first_log_index: 10, validators: vec![successor], ..Default::default() };
        let mut header = Header { log_index: 9, ..Header::default() };
        header.rules.added_fields =
            interlane_primitives::AddedFields { next_epoch: Some(next), ..Default::default() }.encode();
        let handover = Handover { certificate: certify_header(&network, &header), header };
        let proofs = [prove_address(&network, 1, successor, "new:1"), prove_address(&network, 2, successor, "false:1")];

        // Only one operator of the genesis still runs.
        let runtime = simulation.start_process("operator-0");
        let server = Network::from_genesis(&runtime, &network.genesis, Some(network.operator.clone()));
        server.serve_calls(move |_, GetHandovers { .. }| std::future::ready(Ok(vec![handover.clone()])));
        let highest_known_count = Arc::new(parking_lot::Mutex::new(0));
        let recorded_count = highest_known_count.clone();
        server.serve_calls(move |_, GetRegistryProof { known_change_count }| {
            *recorded_count.lock() = known_change_count;
            std::future::ready(Ok(proofs.get(known_change_count as usize).cloned()))
        });
        server.listen("operator-0:1").unwrap();

        let endpoint = Network::from_genesis(simulation.runtime(), &network.genesis, None);
        let client = BaseClient::new(&endpoint, &network.genesis).unwrap();
        simulation.sleep(Duration::from_secs(60)).await;
        assert_eq!(client.get_validators(), [successor]);
        assert_eq!(*highest_known_count.lock(), 1, "the client has asked for the false proof, and kept the first");
        assert_eq!(endpoint.get_addresses()[&successor], "new:1");
    });
}
