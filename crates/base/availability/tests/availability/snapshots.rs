//! Stored snapshots, and the pruning that they allow.

use std::collections::BTreeMap;
use std::time::Duration;

use interlane_availability::{
    announce_retention, fetch_older_snapshot_listing, fetch_snapshot_chunk, list_snapshots, upload_snapshot,
};
use interlane_primitives::{Height, NodeKey, RegistryOperation};
use interlane_runtime::simulation::Simulation;
use interlane_wire::storage::{AnnounceRetention, SnapshotDescriptor, UploadSnapshotChunk};

use crate::harness::{CHAIN, Group, TIMEOUT, create_batch, create_chunks};

/// Exceeds a certificate's lifetime plus the interval of pruning.
const PRUNING_DELAY: Duration = Duration::from_secs(3);

#[test]
fn keeps_only_the_newest_snapshot_of_a_verifier() {
    Simulation::run(1, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        let error = group.upload_snapshot(&group.keys.operator, 1, 1).await.unwrap_err();
        assert!(error.last_error.contains("not authorized"), "{error}");
        for block_number in [1, 3, 2] {
            group.upload_snapshot(&group.keys.verifiers[0], block_number, block_number).await.unwrap();
        }
        simulation.cut_power("base-0");
        group.restart_member(0).await;

        let (network, restarted) = (&group.sequencer, &group.members[..1]);
        let [descriptor] = list_snapshots(network, restarted, CHAIN).await.try_into().unwrap();
        assert_eq!(descriptor.value.block_number, 3);
        for (hash, expected) in descriptor.value.chunk_hashes.into_iter().zip(create_chunks(3)) {
            assert_eq!(fetch_snapshot_chunk(network, restarted, CHAIN, hash).await, Ok(expected));
        }
        let replaced = SnapshotDescriptor::hash_chunk(&create_chunks(1)[1]);
        assert!(fetch_snapshot_chunk(network, &group.members, CHAIN, replaced).await.is_err());
    });
}

#[test]
fn keeps_a_bounded_number_of_older_snapshots_with_the_batches_after_them() {
    Simulation::run(1, |simulation| async move {
        let retention_ms = 4_000;
        let group = Group::start(simulation.clone(), Some(retention_ms)).await;
        let (verifiers, mut heights) = (&group.keys.verifiers, Vec::new());
        for seed in 1..=40 {
            heights.push(group.order_batch(&create_batch(seed)).await);
            for key in &verifiers[..2] {
                group.upload_snapshot(key, heights[heights.len() - 1], seed.into()).await.unwrap();
            }
            group.upload_snapshot(&verifiers[2], 1_000 * u64::from(seed), seed.into()).await.unwrap();
            simulation.sleep(Duration::from_millis(300)).await;
        }
        simulation.cut_power("base-0");
        group.restart_member(0).await;

        let (network, restarted) = (&group.sequencer, &group.members[..1]);
        let mut listed = fetch_older_snapshot_listing(network, restarted, CHAIN).await.snapshots;
        assert!(listed.iter().all(|listed| listed.descriptor.signature.signer != verifiers[2].id()), "a false height");
        listed.retain(|listed| listed.descriptor.signature.signer == verifiers[0].id());
        assert!(listed.len() <= 5, "{} snapshots of one verifier", listed.len());
        let cutoff_height = heights[39] - retention_ms / group.keys.genesis.parameters.block_time_ms;
        let mut descriptors = listed.into_iter().map(|listed| listed.descriptor.value);
        let start = descriptors.find(|descriptor| descriptor.base_height <= cutoff_height).unwrap();
        for (hash, expected) in start.chunk_hashes.into_iter().zip(create_chunks(start.block_number)) {
            assert_eq!(fetch_snapshot_chunk(network, restarted, CHAIN, hash).await, Ok(expected));
        }
        for seed in start.block_number as u8 + 1..=40 {
            assert!(group.has_batch(0, &create_batch(seed)).await, "batch {seed}");
        }
        let expired = SnapshotDescriptor::hash_chunk(&create_chunks(1)[1]);
        assert!(fetch_snapshot_chunk(network, restarted, CHAIN, expired).await.is_err());
        assert!(!group.has_batch(0, &create_batch(1)).await);
    });
}

#[test]
fn a_member_without_retention_keeps_older_snapshots_only_for_the_retention_of_the_rollup_nodes() {
    Simulation::run(1, |simulation| async move {
        let mut group = Group::start(simulation.clone(), None).await;
        group.config.rollup_retention_ms = Some(3_600_000);
        group.restart_member(0).await;
        for seed in 1..=2 {
            let height = group.order_batch(&create_batch(seed)).await;
            for key in &group.keys.verifiers {
                group.upload_snapshot(key, height, seed.into()).await.unwrap();
            }
        }
        for (index, expected) in [(0, true), (1, false)] {
            let listing = fetch_older_snapshot_listing(&group.sequencer, &group.members[index..=index], CHAIN).await;
            let actual = listing.snapshots.iter().any(|listed| listed.descriptor.value.block_number == 1);
            assert_eq!(actual, expected, "member {index}");
        }
    });
}

/// Uploads snapshots for over twice `retention_ms`, and checks that the first member keeps a start of its replay.
async fn assert_replayable_snapshot(group: &Group, retention_ms: u64) {
    let mut height = 0;
    for seed in 1..=30 {
        height = group.order_batch(&create_batch(seed)).await;
        for key in &group.keys.verifiers {
            group.upload_snapshot(key, height, seed.into()).await.unwrap();
        }
        group.simulation.sleep(Duration::from_millis(300)).await;
    }
    // Validators with `retention_ms` keep base blocks for twice that duration.
    let block_count = retention_ms / group.keys.genesis.parameters.block_time_ms;
    let replayable_heights = height.checked_sub(2 * block_count).unwrap()..=height - block_count;
    let heights = list_older_heights(group, &group.keys.verifiers[0]).await;
    assert!(heights.iter().any(|height| replayable_heights.contains(height)), "{heights:?}, {replayable_heights:?}");
    assert!(heights.len() <= 6, "{heights:?}");
}

/// Returns the base heights of the older snapshots that the first member keeps of `verifier`.
async fn list_older_heights(group: &Group, verifier: &NodeKey) -> Vec<Height> {
    let mut listed = fetch_older_snapshot_listing(&group.sequencer, &group.members[..1], CHAIN).await.snapshots;
    listed.retain(|listed| listed.descriptor.signature.signer == verifier.id());
    listed.into_iter().map(|listed| listed.descriptor.value.base_height).collect()
}

#[test]
fn a_member_with_a_longer_retention_keeps_a_snapshot_within_the_margin_of_the_other_nodes() {
    Simulation::run(1, |simulation| async move {
        let mut group = Group::start(simulation.clone(), Some(3_600_000)).await;
        group.config.rollup_retention_ms = Some(4_000);
        group.restart_member(0).await;
        assert_replayable_snapshot(&group, 4_000).await;
    });
}

#[test]
fn a_member_keeps_a_snapshot_for_the_retention_that_a_verifier_announced_before_its_restart() {
    for own_retention_ms in [None, Some(3_600_000)] {
        Simulation::run(1, |simulation| async move {
            let group = Group::start(simulation.clone(), own_retention_ms).await;
            announce_retention(&group.connect_as(&group.keys.verifiers[0]), &group.members, CHAIN, Some(4_000)).await;
            simulation.cut_power("base-0");
            group.restart_member(0).await;
            assert_replayable_snapshot(&group, 4_000).await;
        });
    }
}

#[test]
fn a_raised_retention_keeps_the_older_snapshots_that_have_their_batches_and_no_other() {
    Simulation::run(1, |simulation| async move {
        let mut group = Group::start(simulation.clone(), Some(4_000)).await;
        assert_replayable_snapshot(&group, 4_000).await;
        let uploaded = list_older_heights(&group, &group.keys.verifiers[0]).await;
        // The oldest snapshot expires while nothing is uploaded.
        simulation.sleep(Duration::from_secs(3)).await;
        let expected = list_older_heights(&group, &group.keys.verifiers[0]).await;
        assert!((2..uploaded.len()).contains(&expected.len()), "{uploaded:?}, then {expected:?}");

        group.config.retention_ms = Some(3_600_000);
        group.restart_member(0).await;
        let height = group.order_batch(&create_batch(31)).await;
        group.upload_snapshot(&group.keys.verifiers[0], height, 31).await.unwrap();
        assert_eq!(list_older_heights(&group, &group.keys.verifiers[0]).await, expected);
    });
}

#[test]
fn a_raised_retention_keeps_the_last_snapshot_from_before_a_long_outage() {
    Simulation::run(1, |simulation| async move {
        let mut group = Group::start(simulation.clone(), Some(1_000)).await;
        let (verifier, first_height) = (group.keys.verifiers[0].clone(), group.order_batch(&create_batch(1)).await);
        group.upload_snapshot(&verifier, first_height, 1).await.unwrap();
        simulation.sleep(Duration::from_secs(4)).await;
        assert_eq!(list_older_heights(&group, &verifier).await, [0; 0]);

        group.config.retention_ms = Some(3_600_000);
        group.restart_member(0).await;
        let second_height = group.order_batch(&create_batch(2)).await;
        group.upload_snapshot(&verifier, second_height, 2).await.unwrap();
        group.upload_snapshot(&verifier, group.order_batch(&create_batch(3)).await, 3).await.unwrap();
        assert_eq!(list_older_heights(&group, &verifier).await, [second_height, first_height]);
    });
}

#[test]
fn false_retentions_keep_a_bounded_number_of_snapshots_and_delete_none_of_another_verifier() {
    Simulation::run(1, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        let request = AnnounceRetention { chain: CHAIN, retention_ms: Some(1) };
        let error = group.sequencer.call(group.members[0], &request, TIMEOUT).await.unwrap_err();
        assert!(error.to_string().contains("not a verifier"), "{error}");
        let (correct, faulty) = (&group.keys.verifiers[0], &group.keys.verifiers[1]);
        announce_retention(&group.connect_as(correct), &group.members, CHAIN, Some(3_600_000)).await;
        group.upload_snapshot(correct, 1, 1).await.unwrap();

        let (network, mut block_number) = (group.connect_as(faulty), 0);
        let retentions = [u64::MAX; 20].into_iter().chain((0..64).rev().map(|exponent| 1 << exponent));
        for (seed, retention_ms) in (1..).zip(retentions) {
            let height = group.order_batch(&create_batch(seed)).await;
            announce_retention(&network, &group.members, CHAIN, Some(retention_ms)).await;
            // The second is about the highest height that the retention admits.
            for height in [height, height + retention_ms.min(1 << 62) / 8 / group.keys.genesis.parameters.block_time_ms]
            {
                block_number += 1;
                group.upload_snapshot(faulty, height, block_number).await.unwrap();
            }
            let heights = list_older_heights(&group, faulty).await;
            assert!(heights.len() <= 12, "retention {retention_ms}: {heights:?}");
        }
        assert_eq!(list_older_heights(&group, correct).await, [1]);
        announce_retention(&network, &group.members, CHAIN, None).await;
        group.upload_snapshot(correct, 2, 2).await.unwrap();
        assert_eq!(list_older_heights(&group, faulty).await, [0; 0]);
    });
}

// Expected to fail: LOSS-4 in the README's known issues.
#[test]
#[should_panic(expected = "LOSS-4")]
fn a_rebuilt_member_copies_the_older_snapshots() {
    Simulation::run(1, |simulation| async move {
        let group = Group::start(simulation.clone(), Some(3_600_000)).await;
        for seed in 1..=2 {
            let height = group.order_batch(&create_batch(seed)).await;
            for key in &group.keys.verifiers {
                group.upload_snapshot(key, height, seed.into()).await.unwrap();
            }
        }
        let has_first_snapshot = async |index: usize| {
            let listing = fetch_older_snapshot_listing(&group.sequencer, &group.members[index..=index], CHAIN).await;
            listing.snapshots.iter().any(|listed| listed.descriptor.value.block_number == 1)
        };
        assert!(has_first_snapshot(3).await);
        simulation.wipe_disk("base-3");
        group.restart_member(3).await;
        assert!(has_first_snapshot(3).await, "LOSS-4");
    });
}

#[test]
fn one_peers_backlog_of_chunks_does_not_delay_an_upload() {
    Simulation::run(1, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        (0..4).for_each(|index| simulation.set_job_delay(&format!("base-{index}"), Duration::from_millis(10)));
        let flooder = group.connect_as(&interlane_primitives::NodeKey::from_secret([77; 32]));
        let request = UploadSnapshotChunk { chain: CHAIN, chunk: vec![0].into() };
        let _flood = Vec::from_iter((0..8_000).map(|index| flooder.call(group.members[index % 4], &request, TIMEOUT)));
        simulation.sleep(Duration::from_millis(50)).await;
        let upload = group.upload_snapshot(&group.keys.verifiers[0], 1, 1);
        simulation.runtime().timeout(Duration::from_secs(1), upload).await.unwrap().unwrap();
    });
}

#[test]
fn the_verifiers_of_a_frozen_rollup_cannot_replace_their_snapshots() {
    Simulation::run(7, |simulation| async move {
        let group = Group::start(simulation, Some(0)).await;
        group.upload_snapshot(&group.keys.verifiers[0], 1, 0).await.unwrap();
        group.change_registry(RegistryOperation::FreezeChain(CHAIN)).await;
        let error = group.upload_snapshot(&group.keys.verifiers[0], 2, 0).await.unwrap_err();
        assert!(error.last_error.contains("is frozen"), "{error}");
    });
}

#[test]
fn one_verifier_cannot_store_far_more_than_the_others() {
    Simulation::run(10, |simulation| async move {
        let group = Group::start(simulation, None).await;
        let chunks = (0..200_u8).map(|index| (SnapshotDescriptor::hash_chunk(&[index]), vec![index].into()));
        let chunks = BTreeMap::from_iter(chunks);
        let upload_large_snapshot = async |index: usize| {
            let chunk_hashes = chunks.keys().copied().collect();
            let descriptor = SnapshotDescriptor { chain: CHAIN, base_height: 2, block_number: 0, chunk_hashes };
            upload_snapshot(&group.connect_as(&group.keys.verifiers[index]), &group.members, descriptor, &chunks).await
        };
        upload_large_snapshot(0).await.unwrap_err();
        group.upload_snapshot(&group.keys.verifiers[1], 1, 0).await.unwrap();
        let error = upload_large_snapshot(0).await.unwrap_err();
        assert!(error.last_error.contains("is 200, the maximum is 100"), "{error}");
        // A refused offer counts, so a state that has really grown is stored.
        upload_large_snapshot(1).await.unwrap();
        upload_large_snapshot(0).await.unwrap();
    });
}

#[test]
fn a_snapshot_with_a_false_position_is_deleted_after_the_revocation_of_its_signer() {
    Simulation::run(11, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        let (revoked, others) = group.keys.verifiers.split_first().unwrap();
        group.upload_snapshot(revoked, u64::MAX, u64::MAX).await.unwrap();
        group.change_registry(RegistryOperation::RevokeVerifier { chain: CHAIN, node: revoked.id() }).await;
        for (block_number, expected_count) in [(1, 3), (2, 2)] {
            let height = group.order_batch(&create_batch(block_number)).await;
            simulation.sleep(PRUNING_DELAY).await;
            for key in others {
                group.upload_snapshot(key, height, block_number.into()).await.unwrap();
            }
            assert_eq!(list_snapshots(&group.sequencer, &group.members, CHAIN).await.len(), expected_count);
        }
        let hash = SnapshotDescriptor::hash_chunk(&create_chunks(u64::MAX)[1]);
        assert!(fetch_snapshot_chunk(&group.sequencer, &group.members, CHAIN, hash).await.is_err());
    });
}
