//! What a member with an empty, old or inconsistent disk holds once it is ready.

use std::time::Duration;

use interlane_network::Direction;
use interlane_runtime::simulation::Simulation;
use interlane_storage::{certify_batches, list_snapshots};
use interlane_wire::base::{GetBaseStatus, SubscribeBase};
use interlane_wire::storage::GetBatches;

use crate::harness::{CHAIN, Group, TIMEOUT, create_batch};

const MAINTENANCE_DELAY: Duration = Duration::from_secs(3);

#[test]
fn an_unordered_batch_survives_the_rebuild_of_each_member_in_turn() {
    for (has_backup, stopped_count) in [(false, 0), (true, 0), (false, 1)] {
        Simulation::run(1, |simulation| async move {
            let group = Group::start_with_lifetime(simulation.clone(), None, 10_000).await;
            simulation.sleep(MAINTENANCE_DELAY).await;
            let images = Vec::from_iter((0..4).map(|index| simulation.copy_disk(&format!("base-{index}"))));
            certify_batches(&group.sequencer, &group.members, &group.create_upload(&create_batch(0))).await.unwrap();
            simulation.sleep(MAINTENANCE_DELAY).await;
            for (index, image) in images.iter().enumerate().skip(stopped_count) {
                match has_backup {
                    true => simulation.restore_disk(&format!("base-{index}"), image),
                    false => simulation.wipe_disk(&format!("base-{index}")),
                }
                let silent = group.members[..stopped_count].to_vec();
                let start = group.start_prepared_member(index, |network| {
                    network.intercept_responses::<GetBatches>(Direction::Incoming, move |member, batches| {
                        (!silent.contains(&member)).then_some(batches)
                    });
                });
                let member = start.await;
                simulation.wait_until(TIMEOUT, || member.get_readiness().is_ok()).await;
                assert!(group.has_batch(index, &create_batch(0)).await, "member {index}");
                // The member's validator must vote again before the next one stops.
                simulation.sleep(MAINTENANCE_DELAY).await;
            }
        });
    }
}

#[test]
fn a_member_without_retention_waits_for_the_only_peer_with_old_batches() {
    Simulation::run(2, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        let height = group.order_batch(&create_batch(0)).await;
        for key in &group.keys.verifiers {
            group.upload_snapshot(key, height, 1).await.unwrap();
        }
        simulation.wipe_disk("base-3");
        let (runtime, end_time) = (simulation.runtime().clone(), simulation.runtime().now() + 3 * TIMEOUT);
        let archive = group.members[0];
        let start = group.start_prepared_member(3, |network| {
            network.intercept_responses::<GetBatches>(Direction::Incoming, move |member, batches| {
                match member == archive {
                    true => (runtime.now() > end_time).then_some(batches),
                    false => Some(vec![None; batches.len()]),
                }
            });
        });
        let member = start.await;
        simulation.wait_until(5 * TIMEOUT, || member.get_readiness().is_ok()).await;
        assert!(group.has_batch(3, &create_batch(0)).await);
    });
}

#[test]
fn a_member_without_retention_skips_only_the_batches_that_every_peer_has_pruned() {
    Simulation::run(3, |simulation| async move {
        let mut group = Group::start(simulation.clone(), Some(20_000)).await;
        group.order_batch(&create_batch(0)).await;
        simulation.sleep(TIMEOUT).await;
        let height = group.order_batch(&create_batch(1)).await;
        for key in &group.keys.verifiers {
            group.upload_snapshot(key, height, 2).await.unwrap();
        }
        simulation.sleep(MAINTENANCE_DELAY).await;
        assert!(!group.has_batch(0, &create_batch(0)).await);
        simulation.wipe_disk("base-3");
        group.config.retention_ms = None;
        group.restart_member(3).await;
        assert!(group.has_batch(3, &create_batch(1)).await);
    });
}

#[test]
fn a_rebuilt_member_holds_the_snapshots_once_it_is_ready() {
    Simulation::run(4, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        for key in &group.keys.verifiers {
            group.upload_snapshot(key, 1, 0).await.unwrap();
        }
        simulation.wipe_disk("base-3");
        group.restart_member(3).await;
        assert_eq!(list_snapshots(&group.sequencer, &group.members[3..], CHAIN).await.len(), 3);
    });
}

#[test]
fn a_member_fetches_what_its_index_lists_beyond_the_end_of_a_segment() {
    // With a successor, the short segment looks complete to the segment log.
    for has_successor in [false, true] {
        Simulation::run(5, |simulation| async move {
            let mut group = Group::start(simulation.clone(), None).await;
            group.config.segment_size_bytes = 200;
            group.restart_member(0).await;
            let open_directory = || simulation.start_process("base-0").open_directory("batches").unwrap();
            group.order_batch(&create_batch(0)).await;
            let directory = open_directory();
            let old_files = ["0000000000.v1.segment", "segments.v1.manifest"]
                .map(|name| (name, directory.read_file(name).unwrap().unwrap()));
            group.restart_member(0).await;
            for seed in 1..3 {
                group.order_batch(&create_batch(seed)).await;
            }
            simulation.sleep(MAINTENANCE_DELAY).await;

            let directory = open_directory();
            old_files.iter().for_each(|(name, contents)| directory.write_file(name, contents).unwrap());
            if !has_successor {
                directory.remove_file("0000000001.v1.segment").unwrap();
            }
            group.restart_member(0).await;
            for seed in 0..3 {
                assert!(group.has_batch(0, &create_batch(seed)).await, "batch {seed}");
            }
        });
    }
}

#[test]
fn a_rebuilt_member_skips_pruned_blocks_that_precede_the_first_input_after_a_snapshot() {
    for retention_ms in [Some(0), None] {
        Simulation::run(6, |simulation| async move {
            let group = Group::start(simulation.clone(), retention_ms).await;
            simulation.sleep(MAINTENANCE_DELAY).await;
            let earliest_height = group.order_batch(&create_batch(0)).await - 20;
            simulation.wipe_disk("base-3");
            let start = group.start_prepared_member(3, |network| {
                network.intercept_responses::<GetBaseStatus>(Direction::Incoming, move |_, mut status| {
                    status.earliest_height = earliest_height;
                    Some(status)
                });
                network.intercept_requests::<SubscribeBase>(Direction::Outgoing, move |_, mut request| {
                    // The blocks that it then receives do not extend the feed, which fails as it does for pruned ones.
                    request.start_height = request.start_height.max(earliest_height);
                    Some(request)
                });
            });
            let member = start.await;
            simulation.wait_until(TIMEOUT, || member.get_readiness().is_ok()).await;
            assert!(group.has_batch(3, &create_batch(0)).await);
        });
    }
}
