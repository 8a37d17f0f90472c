//! The work of a proposal, counted by its signature checks.

use std::cell::Cell;

use interlane_merkle::MountainRange;
use interlane_primitives::{
    Attestation, ChainIndex, Commitment, CommitmentReport, ForcedBatch, Hash, Hashable, Item, NodeSignature,
    RulesVersion, SignatureError,
};
use interlane_settlement::Settlement;
use interlane_settlement::testing::TestNetwork;

use super::*;

/// Counts the signatures that it refuses, which is all of them.
#[derive(Default)]
struct RefusingVerifier(Cell<usize>);

impl SignatureVerifier for RefusingVerifier {
    fn verify_signature(&self, hash: Hash, signature: &NodeSignature) -> Result<(), SignatureError> {
        self.0.set(self.0.get() + 1);
        Err(SignatureError::Invalid { signer: signature.signer, hash })
    }
}

#[test]
fn failed_attempts_are_bounded_and_not_repeated() {
    let (keys, index, now) = (TestNetwork::new(1), ChainIndex(1), Instant::default());
    let (id, genesis) = (keys.id(), Settlement::from_genesis(&keys.genesis).unwrap());
    let mut builder = genesis.begin_block(genesis.get_next_interval_ms(), None, &id).unwrap();
    let (chain, items) = (keys.genesis.registry.chains[1].id, vec![Item::Transaction(Default::default())]);
    builder.add_forced(ForcedBatch { chain, gas: 0, items }).unwrap();
    let parent = Branch::from_snapshot(builder.finish().settlement, now);
    let input_hash = parent.settlement.get_record(index).unwrap().input.hash;

    let (pools, empty_log) = (Pools::new(&keys.genesis.parameters), MountainRange::default().compute_head());
    for key in &keys.verifiers[..2] {
        let attestation = Arc::new(key.sign(id, Attestation { commitment_hashes: vec![Hash::ZERO; 256] }));
        for tag in 0..4096_u16 {
            let state_root = Hash::left_padding_from(&tag.to_be_bytes());
            let commitment = Commitment { chain, block_number: 1, input_hash, state_root, ..Commitment::default() };
            let report = CommitmentReport::without_flows(commitment, RulesVersion::NEWEST, &empty_log);
            pools.attestations.lock().insert_report(index, report.commitment.compute_hash(), report, &attestation, now);
        }
    }
    let count_checks = |_| {
        let (verifier, timestamp_ms) = (RefusingVerifier::default(), parent.settlement.get_next_interval_ms());
        pools.build_block(&parent, timestamp_ms, now, 0, &keys.validators[0], &verifier).unwrap();
        verifier.0.get()
    };
    let counts = Vec::from_iter((0..40).map(count_checks));
    assert!(counts[0] > 0 && counts.iter().all(|&count| count < 200) && counts[39] == 0, "{counts:?}");
}
