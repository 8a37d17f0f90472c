//! Handovers, and proofs of several validator epochs, which both clients check too.
//!
//! After a change of their format, run this test with `UPDATE_VECTORS=1`, and update `sdk/typescript/src`.

use interlane_follower::LightClient;
use interlane_primitives::*;
use interlane_settlement::testing::TestNetwork;
use serde_json::{Value, json};

const VECTORS_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/handover-vectors.json");
const EPOCH_LENGTH: u64 = 100;
/// Far in the future, so that no client finds a proof too old.
const START_MS: u64 = 1 << 43;

struct Fixture {
    network: TestNetwork,
    registry: Registry,
}

impl Fixture {
    fn new() -> Self {
        let mut network = TestNetwork::new(0);
        let parameters = ConsensusParameters { term_length: 8, round_trip_ms: 140 };
        let key_holders = network.genesis.validators.iter().copied().zip(["north".into(), "south".into()]).collect();
        network.genesis.registry.rules.membership = Membership { parameters, key_holders, ..Membership::default() };
        let (mut registry, members) = (network.genesis.registry.clone(), network.genesis.validators[..2].to_vec());
        let create_pending = |group, parameters| PendingMembers {
            group,
            members: members.clone(),
            parameters,
            sequence: 3,
            due_height: 9,
        };
        registry.rules.membership = Membership {
            epoch: 2,
            first_log_index: 2 * EPOCH_LENGTH,
            parameters,
            pending: vec![
                create_pending(NodeGroup::Validators, Some(parameters)),
                create_pending(NodeGroup::Storage(1), None),
            ],
            former_storage_groups: vec![FormerStorageGroup { index: 1, members, max_expiry_height: 7 }],
            key_holders: network.genesis.registry.rules.membership.key_holders.clone(),
        };
        Self { network, registry }
    }

    /// Epoch 1 has seven validators, and the others four. No two epochs share a key.
    fn list_keys(&self, epoch: u64) -> Vec<NodeKey> {
        let create_key = |index| NodeKey::from_secret([100 + 10 * epoch as u8 + index; 32]);
        match epoch {
            0 => self.network.validators.clone(),
            _ => (0..if epoch == 1 { 7 } else { 4 }).map(create_key).collect(),
        }
    }

    fn create_epoch(&self, number: u64) -> ValidatorEpoch {
        let validators = self.list_keys(number).iter().map(NodeKey::id).collect();
        ValidatorEpoch { number, first_log_index: number * EPOCH_LENGTH, validators, ..ValidatorEpoch::default() }
    }

    fn create_header(&self, log_index: u64) -> Header {
        let (registry_hash, rules) = (self.registry.compute_hash(), Rules::new(RulesVersion::V4));
        Header {
            log_index,
            height: log_index,
            timestamp_ms: START_MS + 50 * log_index,
            registry_hash,
            rules,
            ..Header::default()
        }
    }

    fn certify_header(&self, epoch: &ValidatorEpoch, keys: &[NodeKey], header: &Header) -> Bytes {
        CertificateVerifier::for_epoch(self.network.id(), epoch).sign_certificate(keys, 1, header.compute_hash())
    }

    fn create_handover(&self, signing_epoch: u64, log_index: u64, next: Option<ValidatorEpoch>) -> Handover {
        let mut header = self.create_header(log_index);
        header.rules.added_fields = AddedFields { next_epoch: next, ..AddedFields::default() }.encode();
        let certificate =
            self.certify_header(&self.create_epoch(signing_epoch), &self.list_keys(signing_epoch), &header);
        Handover { header, certificate }
    }

    /// Proves `header` by the entry at `log_index`, which `keys` certify as validators of `epoch`.
    fn create_proof(&self, header: Header, log_index: u64, epoch: &ValidatorEpoch, keys: &[NodeKey]) -> FinalityProof {
        let descendant = Header { finalized: header.compute_ref(), ..self.create_header(log_index) };
        FinalityProof { certificate: self.certify_header(epoch, keys, &descendant), headers: vec![header, descendant] }
    }

    fn create_client(&self, handovers: &[Handover]) -> LightClient {
        let client = LightClient::new(&self.network.genesis).unwrap();
        handovers.iter().for_each(|handover| client.epochs().add_handover(handover).unwrap());
        client
    }
}

fn encode_hex(value: &impl borsh::BorshSerialize) -> String {
    format!("0x{}", String::from_iter(codec::encode(value).into_iter().map(|byte| format!("{byte:02x}"))))
}

#[test]
fn a_light_client_accepts_each_epoch_only_for_its_own_entries() {
    let fixture = &Fixture::new();
    let handovers = [1, 2].map(|number| {
        fixture.create_handover(number - 1, number * EPOCH_LENGTH - 1, Some(fixture.create_epoch(number)))
    });
    let prove_header = |header, log_index, number, signer_count| {
        fixture.create_proof(
            header,
            log_index,
            &fixture.create_epoch(number),
            &fixture.list_keys(number)[..signer_count],
        )
    };
    let prove =
        |height, number, signer_count| prove_header(fixture.create_header(height), height + 4, number, signer_count);
    let late = Header { timestamp_ms: START_MS + 50 * EPOCH_LENGTH, ..fixture.create_header(10) };
    let high = Header { height: EPOCH_LENGTH, ..fixture.create_header(10) };
    let relabelled = ValidatorEpoch { number: 2, ..fixture.create_epoch(0) };

    let mut cases = Vec::new();
    for (name, handover_count, proof, expected) in [
        ("a proof of the newest epoch", 2, prove(210, 2, 3), "valid"),
        ("a proof in flight of a retired epoch", 2, prove(95, 0, 3), "valid"),
        ("a block that the next epoch finalizes", 1, prove(98, 1, 5), "valid"),
        ("a proof of the next epoch", 0, prove(110, 1, 5), "unknownEpoch"),
        ("a proof two epochs ahead", 0, prove(210, 2, 3), "unknownEpoch"),
        ("the previous epoch's quorum size", 1, prove(110, 1, 4), "invalid"),
        ("an entry after the handover, by retired keys", 1, prove(96, 0, 4), "invalid"),
        ("an entry before the handover, by later keys", 1, prove(95, 1, 7), "invalid"),
        ("a timestamp after the handover, by retired keys", 1, prove_header(late, 14, 0, 4), "invalid"),
        ("a height after the handover, by retired keys", 1, prove_header(high, 14, 0, 4), "invalid"),
        (
            "retired keys that name the newest epoch",
            2,
            fixture.create_proof(fixture.create_header(210), 214, &relabelled, &fixture.list_keys(0)),
            "invalid",
        ),
    ] {
        let actual = match fixture.create_client(&handovers[..handover_count]).verify_finality(&proof) {
            Ok(_) => "valid",
            Err(error) if error.is_unknown_epoch() => "unknownEpoch",
            Err(_) => "invalid",
        };
        assert_eq!(actual, expected, "{name}");
        let proof = encode_hex(&(&proof, &fixture.registry));
        cases.push(json!({ "name": name, "handoverCount": handover_count, "proof": proof, "expected": expected }));
    }

    let mut invalid_handovers = Vec::new();
    let rival = ValidatorEpoch { validators: fixture.create_epoch(0).validators, ..fixture.create_epoch(1) };
    let skipping = ValidatorEpoch { number: 2, ..fixture.create_epoch(1) };
    for (name, handover_count, handover) in [
        ("a handover whose predecessor is unknown", 0, handovers[1].clone()),
        ("a header that ends no epoch", 0, fixture.create_handover(0, 99, None)),
        ("a skipped epoch number", 0, fixture.create_handover(0, 99, Some(skipping))),
        ("a gap before the next epoch", 0, fixture.create_handover(0, 98, Some(fixture.create_epoch(1)))),
        ("a rival of a known handover", 1, fixture.create_handover(0, 99, Some(rival))),
        ("the next handover, by retired keys", 1, fixture.create_handover(0, 199, Some(fixture.create_epoch(2)))),
    ] {
        let client = fixture.create_client(&handovers[..handover_count]);
        assert!(client.epochs().add_handover(&handover).is_err(), "{name}");
        assert_eq!(client.epochs().get_newest().number, handover_count as u64);
        invalid_handovers
            .push(json!({ "name": name, "handoverCount": handover_count, "handover": encode_hex(&handover) }));
    }

    let actual = json!({
        "genesis": fixture.network.genesis,
        "networkId": fixture.network.id(),
        "membership": fixture.registry.rules.membership,
        "handovers": handovers.each_ref().map(encode_hex),
        "cases": cases,
        "invalidHandovers": invalid_handovers,
    });
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(VECTORS_PATH, format!("{actual:#}\n")).unwrap();
    }
    assert_eq!(actual, serde_json::from_slice::<Value>(&std::fs::read(VECTORS_PATH).unwrap()).unwrap());
}
