//! Whatever an archive's storage returns, a segment that is accepted holds the finalized blocks and their batches.

use std::sync::{Arc, LazyLock};

use interlane_archive::{BaseState, FinalizedBlock, Location, LogPage, Manifest, Segment, verify_origin_index};
use interlane_follower::{BaseBlock, LightClient};
use interlane_primitives::*;
use interlane_settlement::Settlement;
use interlane_settlement::testing::TestNetwork;
use interlane_wire::base::{ChainUpdate, HistoryProof};

use crate::Target;
use crate::transitions::NETWORK;

/// The version, the last height, and the length of the base frame.
type Prefix = (u8, Height, u64);
const PREFIX_BYTES: usize = 17;

static LIGHT_CLIENT: LazyLock<LightClient> = LazyLock::new(|| LightClient::new(&NETWORK.genesis).unwrap());
/// A segment of one block that orders one batch, and its bytes.
static SEGMENT: LazyLock<(Segment, Bytes)> = LazyLock::new(|| {
    let (network_id, mut settlement) = (NETWORK.id(), Settlement::from_genesis(&NETWORK.genesis).unwrap());
    let (batch, mut page) = (Batch::from_items(&[Item::Transaction(vec![7; 100].into())]), LogPage::default());
    let mut headers = Vec::new();
    while settlement.header().finalized.height == 0 {
        let (parent, timestamp_ms) = (settlement.header(), settlement.get_next_interval_ms());
        let mut builder = settlement.begin_block(timestamp_ms, None, &network_id).unwrap();
        if headers.is_empty() {
            let (chain, usage) = (NETWORK.genesis.registry.chains[1].id, Usage { bytes: batch.0.len() as u64, gas: 1 });
            let info = BatchInfo { chain, digest: batch.compute_hash(), usage, min_anchor: 0 };
            let leader = NETWORK.sequencers.iter().find(|key| key.id() == parent.epoch.leader).unwrap();
            let (entries, anchor) = (vec![NETWORK.certify_batches(vec![info], 1)], parent.get_finalized());
            let slot = Slot::sign(leader, network_id, parent.epoch.id, &parent.slot_tip, timestamp_ms, anchor, entries);
            builder.add_slot(Arc::new(slot)).unwrap();
        }
        let transition = builder.finish();
        let Block { header, body } = transition.block;
        settlement = transition.settlement;
        if headers.is_empty() {
            let to_update = |(index, inputs)| ChainUpdate { chain: settlement.prove_record(index).unwrap(), inputs };
            let (chains, registry) =
                (transition.inputs.into_iter().map(to_update).collect(), settlement.registry().clone());
            let base =
                BaseBlock { hash: header.compute_hash(), header: header.clone(), certificate: None, registry, chains };
            page.blocks.push(FinalizedBlock { base: base.into(), body });
        }
        headers.push(header);
    }
    page.batches.insert(batch.compute_hash(), batch);
    let segment = Segment { start: BaseState::from_genesis(&LIGHT_CLIENT), page };
    let bytes = segment.encode(prove_finality(&NETWORK, &headers[0], settlement.header()));
    (segment, bytes)
});

/// `witness` names `header` as finalized.
fn prove_finality(network: &TestNetwork, header: &Header, witness: &Header) -> FinalityProof {
    let verifier = CertificateVerifier::for_epoch(network.id(), &network.genesis.registry.get_validator_epoch());
    let certificate = verifier.sign_certificate(&network.validators[..3], 1, witness.compute_hash());
    FinalityProof { headers: vec![header.clone(), witness.clone()], certificate }
}

fn check_segment(bytes: &[u8]) -> bool {
    let Ok(actual) = Segment::decode(&LIGHT_CLIENT, 1, bytes) else { return false };
    let describe = |Segment { start, page }: &Segment| {
        let blocks =
            page.blocks.iter().map(|FinalizedBlock { base, body }| (&base.header, &base.registry, &base.chains, body));
        (codec::encode(&(start, Vec::from_iter(blocks))), page.batches.clone())
    };
    assert_eq!(describe(&actual), describe(&SEGMENT.0));
    true
}

/// Returns the prefix of [`SEGMENT`], its base frame and its batch frames.
fn split_segment() -> (Prefix, &'static [u8], &'static [u8]) {
    let prefix: Prefix = codec::decode(&SEGMENT.1[..PREFIX_BYTES]).unwrap();
    let (base_frame, batch_frames) = SEGMENT.1[PREFIX_BYTES..].split_at(prefix.2 as usize);
    (prefix, base_frame, batch_frames)
}

pub const SEGMENTS: Target = Target { check: check_segment, list_seeds: || vec![SEGMENT.1.to_vec()] };

/// The input is the base frame before its compression, so that mutations reach the checks behind the decompressor.
pub const BASE_FRAMES: Target = Target {
    check: |bytes| {
        let ((version, last_height, _), _, batch_frames) = split_segment();
        let base_frame = zstd::bulk::compress(bytes, 1).unwrap();
        let prefix: Prefix = (version, last_height, base_frame.len() as u64);
        check_segment(&[&codec::encode(&prefix), &base_frame, batch_frames].concat())
    },
    list_seeds: || vec![zstd::decode_all(split_segment().1).unwrap()],
};

/// Its short windows leave an origin few headers.
static ORIGIN_NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| {
    let mut network = TestNetwork::new(1);
    (network.genesis.parameters.max_anchor_lag, network.genesis.parameters.proof_window) = (8, 16);
    network
});
static ORIGIN_CLIENT: LazyLock<LightClient> = LazyLock::new(|| LightClient::new(&ORIGIN_NETWORK.genesis).unwrap());

/// The input is the index of an origin before its compression.
pub const ORIGINS: Target = Target {
    check: |bytes| {
        let result = verify_origin_index(&ORIGIN_CLIENT, &[vec![1], zstd::bulk::compress(bytes, 1).unwrap()].concat());
        result.inspect(|&height| assert_eq!(height, SETTLEMENT_SNAPSHOT_INTERVAL)).is_ok()
    },
    list_seeds: || {
        let mut states = vec![Settlement::from_genesis(&ORIGIN_NETWORK.genesis).unwrap()];
        while let last = &states[states.len() - 1]
            && last.header().finalized.height <= SETTLEMENT_SNAPSHOT_INTERVAL
        {
            states.push(
                last.begin_block(last.get_next_interval_ms(), None, &ORIGIN_NETWORK.id()).unwrap().finish().settlement,
            );
        }
        let (older, newer) = states.split_at(SETTLEMENT_SNAPSHOT_INTERVAL as usize + 1);
        let finality = prove_finality(&ORIGIN_NETWORK, newer[0].header(), newer[newer.len() - 1].header());
        let history = HistoryProof { finality: finality.clone(), history: newer[0].history().clone() };
        let Parameters { finality_depth, max_anchor_lag, proof_window, .. } = ORIGIN_NETWORK.genesis.parameters;
        let header_count = (1 + finality_depth + max_anchor_lag + proof_window) as usize;
        let headers = Vec::from_iter(older.iter().rev().take(header_count).map(Settlement::header));
        let snapshots = vec![None::<()>; ORIGIN_NETWORK.genesis.registry.chains.len()];
        vec![codec::encode(&(finality, older[older.len() - 1].encode_snapshot(), history, headers, snapshots))]
    },
};

fn create_manifest() -> Signed<Manifest> {
    NETWORK.operator.sign(NETWORK.id(), Manifest { network_id: NETWORK.id(), last_height: 128, ..Manifest::default() })
}

pub const MANIFESTS_AND_LOCATIONS: Target = Target {
    check: |bytes| {
        let location = String::from_utf8_lossy(bytes).parse::<Location>().map(|location| location.to_string());
        location.inspect(|text| assert_eq!(text.parse::<Location>().unwrap().to_string(), *text)).is_ok()
            | Manifest::decode(bytes).inspect(|signed| assert_eq!(codec::encode_versioned(1, signed), bytes)).is_ok()
    },
    list_seeds: || {
        let location = "s3://history/main?endpoint=http://127.0.0.1:9000&region=local&credentials=none";
        vec![codec::encode_versioned(1, &create_manifest()), location.into()]
    },
};
