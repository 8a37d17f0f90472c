//! Proofs under several rules versions, which the TypeScript light client checks too.
//!
//! After a change of their format, run this test with `UPDATE_VECTORS=1`, and update `sdk/typescript/src`.

use interlane_follower::{LightClient, VerificationError};
use interlane_primitives::{
    CertificateVerifier, ChainId, ChainIndex, FeeChange, FeeParameters, FinalityProof, Freeze, Hashable, Header,
    Limits, PendingActivation, Registry, Rules, RulesActivation, RulesSchedule, RulesVersion, UnsupportedRules, codec,
};
use interlane_settlement::testing::TestNetwork;
use serde_json::{Value, json};

const VECTORS_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/rules-vectors.json");

/// Proves a header with `rules` and `registry` by a descendant with `later_rules`.
fn create_proof(network: &TestNetwork, registry: &Registry, rules: &Rules, later_rules: &Rules) -> FinalityProof {
    let header =
        Header { height: 9, registry_hash: registry.compute_hash(), rules: rules.clone(), ..Header::default() };
    let descendant =
        Header { height: 13, finalized: header.compute_ref(), rules: later_rules.clone(), ..header.clone() };
    let verifier = CertificateVerifier::new(network.id(), &network.genesis.validators);
    let certificate = verifier.sign_certificate(&network.validators[..3], 1, descendant.compute_hash());
    FinalityProof { headers: vec![header, descendant], certificate }
}

#[test]
fn a_light_client_follows_known_rules_and_names_an_unknown_version() {
    let network = TestNetwork::new(0);
    let light_client = LightClient::new(&network.genesis).unwrap();
    let limits = Some(Limits { proof_window: 1_000, ..network.genesis.parameters.to_limits() });
    let future_version = RulesVersion(RulesVersion::NEWEST.0 + 1);
    let old = Rules::default();
    let raised = Rules {
        limits,
        has_open_escrow: true,
        frozen_chains: [ChainIndex(9)].into_iter().collect(),
        drain_times_ms: vec![(ChainIndex(3), 70_000)],
        fee_change_count: 2,
        ..Rules::new(RulesVersion::V2)
    };
    let future = Rules { added_fields: vec![1, 2, 3].into(), ..Rules::new(future_version) };

    let activation = RulesActivation { version: RulesVersion::V2, height: 5, limits };
    let pending = Some(PendingActivation {
        sequence: 1,
        activation: RulesActivation { version: future_version, height: 20, limits: None },
        supporters: network.genesis.validators[..2].into(),
    });
    let rules = RulesSchedule {
        activations: vec![activation],
        pending,
        freezes: vec![Freeze { chain: ChainId(42_001), height: 3 }],
        fee_changes: [None, Some(ChainId(42_001))]
            .map(|chain| FeeChange { height: 7, chain, parameters: FeeParameters::default() })
            .into(),
        ..RulesSchedule::default()
    };
    let registry = Registry { change_count: 2, rules, ..network.genesis.registry.clone() };

    let mut cases = Vec::new();
    for (name, rules, later_rules, is_supported) in [
        ("a header before an activation", &old, &raised, true),
        ("raised limits, finalized under an unknown version", &raised, &future, true),
        ("an unknown version", &future, &future, false),
    ] {
        let mut proof = create_proof(&network, &registry, rules, later_rules);
        match light_client.verify_finality(&proof) {
            Err(VerificationError::UnsupportedRules(error)) if !is_supported => {
                assert_eq!(error, UnsupportedRules(future_version))
            }
            result => assert!(is_supported && result.unwrap().header().rules == *rules, "{name}"),
        }
        let digits = codec::encode(&(&proof, &registry)).into_iter().map(|byte| format!("{byte:02x}"));
        cases.push(
            json!({ "name": name, "proof": format!("0x{}", String::from_iter(digits)), "isSupported": is_supported }),
        );
        // A node that only claims a newer version must not stop a client.
        proof.headers[1].rules.version.0 += 1;
        assert!(matches!(light_client.verify_finality(&proof), Err(VerificationError::Certificate(_))));
    }
    let actual =
        json!({ "genesis": network.genesis, "networkId": network.id(), "rules": registry.rules, "cases": cases });
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(VECTORS_PATH, format!("{actual:#}\n")).unwrap();
    }
    assert_eq!(actual, serde_json::from_slice::<Value>(&std::fs::read(VECTORS_PATH).unwrap()).unwrap());
}
