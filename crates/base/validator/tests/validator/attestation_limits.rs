//! Commitments under backlogs, full quotas and hostile requests.

use std::sync::Arc;

use interlane_merkle::MountainRange;
use interlane_primitives::limits::MAX_REPORT_RELEASES;
use interlane_primitives::{
    AssetIndex, Attestation, BatchInfo, ChainIndex, ChainRecord, Commitment, CommitmentReport, FlowReport, Hash,
    Hashable, NodeKey, QueueKind, Release, Slot, Usage, hash_flows,
};
use interlane_runtime::simulation::Simulation;
use interlane_settlement::testing::TestNetwork;
use interlane_wire::base::{PostAttestation, PostSlots};

use crate::cluster::{Cluster, TIMEOUT, assert_refused};

/// Returns a report of all input of `record`, whose whole release log has `release_count` empty releases.
fn create_release_report(record: &ChainRecord, release_count: usize) -> CommitmentReport {
    let (consumer, kind, asset) = (ChainIndex::LEDGER, QueueKind::Messages, AssetIndex::NATIVE);
    let releases = vec![Release { consumer, kind, queue_index: 0, asset, amount: 0, fee: 0 }; release_count];
    let mut log = MountainRange::default();
    releases.iter().for_each(|release| log.append(release.compute_hash(), &mut Vec::new()));
    let flows = FlowReport { releases, ..FlowReport::default() };
    let flow_hash = hash_flows(&log.compute_head(), flows.summary.compute_hash(&[]));
    let commitment =
        Commitment { block_number: record.input.number, input_hash: record.input.hash, flow_hash, ..record.commitment };
    CommitmentReport { commitment, totals: Vec::new(), flows: Some(flows) }
}

fn sign_reports(cluster: &Cluster, key: &NodeKey, reports: Vec<CommitmentReport>) -> PostAttestation {
    let commitment_hashes = reports.iter().map(|report| report.commitment.compute_hash()).collect();
    PostAttestation { attestation: Arc::new(key.sign(cluster.keys.id(), Attestation { commitment_hashes })), reports }
}

#[test]
fn a_backlog_of_all_chains_is_spread_over_blocks() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start_with(simulation, TestNetwork::new(5), Default::default()).await;
        let (head, keys) = (&cluster.feed.view().head().header, &cluster.keys);
        let usage = Usage { bytes: 1, gas: 1 };
        let batches = (keys.genesis.registry.chains[1..].iter()).map(|spec| BatchInfo {
            chain: spec.id,
            digest: Hash::ZERO,
            usage,
            min_anchor: 0,
        });
        let (entries, anchor) =
            (vec![keys.certify_batches(batches.collect(), head.height + 100)], head.get_finalized());
        let slot = Slot::sign(
            &keys.sequencers[0],
            keys.id(),
            head.epoch.id,
            &head.slot_tip,
            head.timestamp_ms,
            anchor,
            entries,
        );
        // The attestations precede their slot, so all commitments become valid in one block.
        for (chain, input) in slot.split_by_chain() {
            let (index, _) = keys.genesis.registry.iter_chains().find(|(_, spec)| spec.id == chain).unwrap();
            let mut record = *cluster.feed.view().get_record(index).unwrap();
            record.input.advance_by_slot(input);
            let report = create_release_report(&record, MAX_REPORT_RELEASES);
            keys.verifiers[..2].iter().for_each(|key| cluster.post_report(key, &report));
        }
        cluster.finalize_blocks(10).await;
        cluster.broadcast(&PostSlots(vec![Arc::new(slot)]));
        cluster
            .wait_until(|view| {
                (1..=5).all(|index| view.get_finalized_record(ChainIndex(index)).unwrap().commitment.block_number == 1)
            })
            .await;
        let blocks = cluster.replay_blocks(0).await;
        assert_eq!(blocks.iter().map(|block| block.body.commitments.len()).max(), Some(1));
    });
}

#[test]
fn reports_of_a_dropped_branch_do_not_evict_a_lower_usable_one() {
    Simulation::run(2, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        cluster.order_slot().await;
        let report = create_release_report(&cluster.get_record(), MAX_REPORT_RELEASES);
        for block_number in [2, 3, 4, 5, 1] {
            let report =
                CommitmentReport { commitment: Commitment { block_number, ..report.commitment }, ..report.clone() };
            cluster.keys.verifiers[..2].iter().for_each(|key| cluster.post_report(key, &report));
            cluster.finalize_blocks(1).await;
        }
        cluster.finalize_blocks(8).await;
        assert_eq!(cluster.get_record().commitment, report.commitment);
    });
}

#[test]
fn a_forwarded_report_with_an_extra_release_does_not_block_its_signer() {
    Simulation::run(3, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        cluster.order_slot().await;
        let [correct, mut extended] = [0, 1].map(|count| create_release_report(&cluster.get_record(), count));
        extended.commitment = correct.commitment;
        for key in &cluster.keys.verifiers {
            cluster.validators[&3]
                .1
                .broadcast(&cluster.client.list_recipients(), &cluster.attest_report(key, &extended));
        }
        // A verifier's own false releases do not block the others either.
        cluster.post_report(&cluster.keys.verifiers[0], &extended);
        cluster.finalize_blocks(8).await;
        assert_eq!(cluster.commit_root(Hash::ZERO).await, correct.commitment);
    });
}

#[test]
fn an_attestation_is_authorized_before_its_reports_are_read_and_has_bounded_size() {
    Simulation::run(4, |simulation| async move {
        let cluster = Cluster::start(simulation).await;
        let (verifier, stranger) = (&cluster.keys.verifiers[0], &NodeKey::from_secret([99; 32]));
        for (key, report_count, release_count, expected_cause) in [
            (stranger, 257, 0, "is not a verifier"),
            (verifier, 257, 0, "equal counts up to 256"),
            (verifier, 2, MAX_REPORT_RELEASES, "more than 40000 releases"),
        ] {
            let reports = vec![create_release_report(&cluster.get_record(), release_count); report_count];
            let (request, validator) = (sign_reports(&cluster, key, reports), cluster.keys.validators[0].id());
            assert_refused(cluster.get_network(key).call(validator, &request, TIMEOUT).await, expected_cause);
        }
    });
}
