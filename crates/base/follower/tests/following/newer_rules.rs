//! Validators whose newer rules encode the registry and the chain records differently.

use std::future::ready;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_follower::BaseClient;
use interlane_network::Network;
use interlane_primitives::{
    CertificateVerifier, FinalityProof, Hash, Hashable, Header, RulesVersion, UnsupportedRules,
};
use interlane_runtime::ExitRequest;
use interlane_runtime::simulation::Simulation;
use interlane_settlement::testing::TestNetwork;
use interlane_wire::base::{BaseStatus, ChainFilter, Checkpoint, GetBaseStatus, GetCheckpoint, SubscribeBase};

#[derive(BorshSerialize, BorshDeserialize)]
struct NewerGetCheckpoint(GetCheckpoint);
#[derive(BorshSerialize, BorshDeserialize)]
struct NewerSubscribeBase(SubscribeBase);

interlane_wire::define_methods! {
    100: NewerSubscribeBase => u8,
    102: NewerGetCheckpoint => u8,
}

const NEWER_VERSION: RulesVersion = RulesVersion(RulesVersion::NEWEST.0 + 1);

fn start_validators(simulation: &Simulation, network: &TestNetwork) {
    let mut finalized = Header { height: 1, registry_hash: Hash::repeat_byte(1), ..Header::default() };
    finalized.rules.version = NEWER_VERSION;
    let head = Header { height: 2, finalized: finalized.compute_ref(), ..finalized.clone() };
    let verifier = CertificateVerifier::new(network.id(), &network.genesis.validators);
    let certificate = verifier.sign_certificate(&network.validators, 1, head.compute_hash());
    let finality = FinalityProof { headers: vec![finalized, head.clone()], certificate };
    for (index, key) in network.validators.iter().enumerate() {
        let runtime = simulation.start_process(&format!("base-{index}"));
        let server = Network::from_genesis(&runtime, &network.genesis, Some(key.clone()));
        let status = BaseStatus { head: head.clone(), earliest_height: 0, is_ready: true };
        let checkpoint = Checkpoint { finality: finality.clone(), chains: Vec::new(), registry: None };
        server.serve_calls(move |_, GetBaseStatus| ready(Ok(status.clone())));
        server.serve_calls(move |_, _: GetCheckpoint| ready(Ok(checkpoint.clone())));
        server.divert_calls(move |_, NewerGetCheckpoint(request)| {
            let has_newer_parts =
                request.chains == ChainFilter::All || request.known_registry_hash != head.registry_hash;
            has_newer_parts.then_some(ready(Ok(0)))
        });
        server.serve_subscriptions(|_, _: NewerSubscribeBase, mut publisher| async move {
            publisher.send(&0).await;
            std::future::pending().await
        });
        server.listen(&format!("base-{index}:1")).unwrap();
    }
}

#[test]
fn a_client_and_a_feed_name_the_version_that_they_cannot_decode() {
    Simulation::run(1, |simulation| async move {
        let (network, runtime) = (TestNetwork::new(1), simulation.start_process("follower"));
        start_validators(&simulation, &network);
        let client =
            BaseClient::new(&Network::from_genesis(&runtime, &network.genesis, None), &network.genesis).unwrap();
        let expected = UnsupportedRules(NEWER_VERSION).to_string();
        let actual = client.fetch_latest_state(&ChainFilter::All).await.unwrap_err().to_string();
        assert!(actual.contains(&expected), "{actual}");

        let mut feed =
            client.follow(client.light_client().get_genesis_state(&ChainFilter::All), ChainFilter::All, true);
        runtime.timeout(Duration::from_secs(1), feed.next()).await.unwrap_err();
        assert_eq!(runtime.get_exit_request(), Some(ExitRequest::Error(expected)));
    });
}
