//! Selection of commitments from attestations.

use std::sync::Arc;

use interlane_primitives::Hash;
use interlane_runtime::simulation::Simulation;
use interlane_settlement::Settlement;

use crate::cluster::{Cluster, ROLLUP_INDEX, TIMEOUT, assert_refused};

#[test]
fn f05_repeated_misplaced_foreign_and_forged_attestations_make_no_quorum() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        cluster.order_slot().await;
        let [invented, correct] = [1, 2].map(|byte| cluster.create_report(Hash::repeat_byte(byte)));
        let [liar, honest, _] = &cluster.keys.verifiers[..] else { unreachable!() };

        (0..3).for_each(|_| cluster.post_report(liar, &invented));
        cluster.post_report(&cluster.keys.operator, &invented);
        let mut misplaced = cluster.attest_report(honest, &correct);
        misplaced.reports = vec![invented.clone()];
        let validator = cluster.keys.validators[0].id();
        assert_refused(cluster.get_network(honest).call(validator, &misplaced, TIMEOUT).await, "does not match");
        let mut forged = cluster.attest_report(liar, &invented);
        Arc::make_mut(&mut forged.attestation).signature.signer = honest.id();
        assert_refused(cluster.get_network(liar).call(validator, &forged, TIMEOUT).await, "was posted by");
        // The named signer's own connection does not make the signature valid, in a pool or in a proposal.
        cluster.get_network(honest).broadcast(&cluster.client.list_recipients(), &forged);
        let (genesis, id) = (Settlement::from_genesis(&cluster.keys.genesis).unwrap(), cluster.keys.id());
        let mut builder = genesis.begin_block(genesis.get_next_interval_ms(), None, &id).unwrap();
        let error = builder.add_attestation(forged.attestation).unwrap_err();
        assert!(error.to_string().contains("invalid signature"), "{error}");

        cluster.finalize_blocks(8).await;
        assert_eq!(cluster.get_record().commitment.block_number, 0);
        assert_eq!(cluster.commit_root(Hash::repeat_byte(2)).await, correct.commitment);
    });
}

#[test]
fn bad_signature_from_a_verifier_neither_counts_nor_blocks_the_others() {
    Simulation::run(2, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        cluster.order_slot().await;
        let report = cluster.create_report(Hash::ZERO);
        let mut unsigned = cluster.attest_report(&cluster.keys.verifiers[0], &report);
        Arc::make_mut(&mut unsigned.attestation).signature.bytes[0] ^= 1;
        cluster
            .start_endpoint("verifier-0", &cluster.keys.verifiers[0])
            .broadcast(&cluster.client.list_recipients(), &unsigned);
        cluster.post_report(&cluster.keys.verifiers[1], &report);

        cluster.finalize_blocks(8).await;
        assert_eq!(cluster.get_record().commitment.block_number, 0);
        assert_eq!(cluster.commit_root(Hash::ZERO).await, report.commitment);
    });
}

#[test]
fn block_takes_only_the_newest_commitment_that_has_a_quorum() {
    Simulation::run(3, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        let mut attestations = Vec::new();
        for signer_count in [3, 3, 1] {
            cluster.order_slot().await;
            let report = cluster.create_report(Hash::ZERO);
            attestations.extend(cluster.keys.verifiers[..signer_count].iter().map(|key| (key.clone(), report.clone())));
        }
        attestations.iter().for_each(|(key, report)| cluster.post_report(key, report));
        cluster.wait_until(|view| view.get_finalized_record(ROLLUP_INDEX).unwrap().commitment.block_number == 2).await;

        let blocks = cluster.replay_blocks(0).await;
        assert_eq!(blocks.iter().flat_map(|block| &block.body.commitments).count(), 1);
        assert_eq!(blocks.iter().flat_map(|block| &block.body.attestations).count(), 2);
    });
}
