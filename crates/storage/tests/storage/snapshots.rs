//! Stored snapshots, and the pruning that they allow.

use std::time::Duration;

use interlane_network::Direction;
use interlane_primitives::{ChainId, ChainSpec, RegistryOperation};
use interlane_runtime::simulation::Simulation;
use interlane_storage::{fetch_rebuild_height, fetch_snapshot_chunk, list_snapshots};
use interlane_wire::base::SubscribeBase;
use interlane_wire::storage::{SnapshotDescriptor, UploadBatches};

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
fn prunes_only_below_the_snapshots_of_a_threshold_of_verifiers() {
    Simulation::run(2, |simulation| async move {
        let group = Group::start(simulation.clone(), Some(0)).await;
        let registry = &group.keys.genesis.registry;
        group.order_batch(&create_batch(1)).await;
        simulation.sleep(PRUNING_DELAY).await;
        let snapshot_height = group.order_batch(&create_batch(2)).await;
        group.order_batch(&create_batch(3)).await;
        group.order_batch(&create_batch(4)).await;

        group.upload_snapshot(&group.keys.verifiers[0], u64::MAX, u64::MAX).await.unwrap();
        simulation.sleep(PRUNING_DELAY).await;
        assert!(group.has_batch(0, &create_batch(1)).await, "one lying verifier caused pruning");
        assert_eq!(fetch_rebuild_height(&group.sequencer, registry).await, 0);

        group.upload_snapshot(&group.keys.verifiers[1], snapshot_height, 2).await.unwrap();
        simulation.sleep(PRUNING_DELAY).await;
        assert_eq!(fetch_rebuild_height(&group.sequencer, registry).await, snapshot_height);
        for index in 0..4 {
            assert!(!group.has_batch(index, &create_batch(1)).await);
            assert!(group.has_batch(index, &create_batch(3)).await);
        }

        // A member with an empty disk joins although no peer has the first batch.
        simulation.wipe_disk("base-3");
        group.restart_member(3).await;
        assert!(group.has_batch(3, &create_batch(3)).await);
        assert_eq!(list_snapshots(&group.sequencer, &group.members[3..], CHAIN).await.len(), 2);
    });
}

#[test]
fn a_snapshot_with_a_false_block_number_does_not_stop_pruning() {
    Simulation::run(3, |simulation| async move {
        let group = Group::start(simulation.clone(), Some(0)).await;
        group.order_batch(&create_batch(1)).await;
        simulation.sleep(PRUNING_DELAY).await;
        let snapshot_height = group.order_batch(&create_batch(2)).await;
        group.order_batch(&create_batch(3)).await;
        group.upload_snapshot(&group.keys.verifiers[0], 0, u64::MAX).await.unwrap();
        for key in &group.keys.verifiers[1..] {
            group.upload_snapshot(key, snapshot_height, 2).await.unwrap();
        }
        simulation.sleep(PRUNING_DELAY).await;
        assert_eq!(fetch_rebuild_height(&group.sequencer, &group.keys.genesis.registry).await, snapshot_height);
        assert!(!group.has_batch(0, &create_batch(1)).await && group.has_batch(0, &create_batch(3)).await);
    });
}

#[test]
fn an_earlier_upload_of_the_same_bytes_does_not_shorten_the_retention_of_a_batch() {
    Simulation::run(4, |simulation| async move {
        let group = Group::start(simulation.clone(), Some(0)).await;
        let batch = create_batch(2);
        group.order_batch(&create_batch(0)).await;
        group.sequencer.call(group.members[3], &group.create_upload(&batch), TIMEOUT).await.unwrap();
        simulation.sleep(PRUNING_DELAY).await;
        let (snapshot_height, absent) = (group.order_batch(&create_batch(1)).await, group.members[3]);
        group.sequencer.intercept_requests::<UploadBatches>(Direction::Outgoing, move |member, upload| {
            (member != absent).then_some(upload)
        });
        group.order_batch(&batch).await;
        group.order_batch(&create_batch(3)).await;
        for key in &group.keys.verifiers {
            group.upload_snapshot(key, snapshot_height, 2).await.unwrap();
        }
        simulation.sleep(PRUNING_DELAY).await;
        assert!(!group.has_batch(3, &create_batch(0)).await);
        assert!(group.has_batch(3, &batch).await);
    });
}

#[test]
fn a_restarted_member_releases_no_block_of_a_rollup_that_it_does_not_know_yet() {
    Simulation::run(5, |simulation| async move {
        let group = Group::start(simulation.clone(), Some(0)).await;
        let (registry, id) = (&group.keys.genesis.registry, ChainId(CHAIN.0 + 2));
        let spec = ChainSpec { id, name: "added".into(), genesis: Default::default(), ..registry.chains[1].clone() };
        group.change_registry(RegistryOperation::AddChain(spec)).await;
        let mut upload = group.create_upload(&create_batch(0));
        upload.manifest.batches[0].chain = id;
        let input_height = group.order_uncommitted_batch(&upload).await;
        simulation.sleep(PRUNING_DELAY).await;
        for index in 0..4 {
            let start = group.start_prepared_member(index, |network| {
                network.intercept_responses::<SubscribeBase>(Direction::Incoming, |_, _| None);
            });
            start.await;
        }
        for _ in 0..100 {
            simulation.sleep(Duration::from_millis(10)).await;
            assert!(fetch_rebuild_height(&group.sequencer, registry).await < input_height);
        }
    });
}

#[test]
fn no_snapshots_replace_an_uncommitted_batch() {
    Simulation::run(6, |simulation| async move {
        let group = Group::start(simulation.clone(), Some(0)).await;
        group.order_batch(&create_batch(0)).await;
        simulation.sleep(PRUNING_DELAY).await;
        let input_height = group.order_uncommitted_batch(&group.create_upload(&create_batch(1))).await;
        group.order_uncommitted_batch(&group.create_upload(&create_batch(2))).await;
        for key in &group.keys.verifiers {
            group.upload_snapshot(key, u64::MAX, u64::MAX).await.unwrap();
        }
        simulation.sleep(PRUNING_DELAY).await;
        group.restart_member(2).await;
        simulation.wipe_disk("base-3");
        group.restart_member(3).await;
        simulation.sleep(PRUNING_DELAY).await;
        for index in 0..4 {
            assert!(!group.has_batch(index, &create_batch(0)).await, "member {index}");
            assert!(group.has_batch(index, &create_batch(1)).await, "member {index}");
        }
        assert!(fetch_rebuild_height(&group.sequencer, &group.keys.genesis.registry).await < input_height);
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
