//! What a member with an empty, old or inconsistent disk holds once it is ready.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use interlane_availability::certify_batches;
use interlane_network::{Direction, Network};
use interlane_primitives::RegistryOperation;
use interlane_runtime::WriteBatch;
use interlane_runtime::simulation::Simulation;
use interlane_wire::base::{GetBaseStatus, GetBlocks, SubscribeBase};
use interlane_wire::storage::GetBatches;

use crate::harness::{CHAIN, Group, MAINTENANCE_DELAY, TIMEOUT, create_batch, has_all_batches, list_snapshots};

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
            group.store_legacy_snapshot(key, height, 1).await;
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
        let mut group = Group::start_with_floor(simulation.clone(), Some(0)).await;
        group.order_batch(&create_batch(0)).await;
        let first_height = group.certify_snapshot(1).await;
        group.order_batch(&create_batch(1)).await;
        group.order_batch(&create_batch(2)).await;
        let second_height = group.certify_snapshot(3).await;
        group.wait_for_floor(first_height).await;
        // This member then has the only copy of the second batch, which falls below the floor too.
        group.config.retention_ms = Some(3_600_000);
        group.restore_batches(0).await;
        group.wait_for_floor(second_height).await;
        assert!(!group.has_batch(0, &create_batch(0)).await && !group.has_batch(1, &create_batch(1)).await);
        simulation.wipe_disk("base-3");
        group.config.retention_ms = None;
        group.restore_batches(3).await;
        assert!(group.has_batch(3, &create_batch(1)).await);
    });
}

#[test]
fn a_rebuilt_member_holds_the_snapshots_once_it_is_ready() {
    Simulation::run(4, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        for key in &group.keys.verifiers {
            group.store_legacy_snapshot(key, 1, 0).await;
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
            let old_files = ["0000000000.v1.segment", "segments.v2.manifest"]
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
            let group = Group::start_before_activation(simulation.clone(), retention_ms).await;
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

#[test]
fn a_rebuilt_member_holds_the_snapshots_of_the_former_verifiers_of_a_frozen_rollup() {
    Simulation::run(7, |simulation| async move {
        let mut group = Group::start_before_activation(simulation.clone(), Some(0)).await;
        group.order_batch(&create_batch(0)).await;
        group.pruned_batches.push(create_batch(0));
        simulation.sleep(MAINTENANCE_DELAY).await;
        let height = group.order_batch(&create_batch(1)).await;
        for key in &group.keys.verifiers {
            group.store_legacy_snapshot(key, height, 2).await;
        }
        group.order_batch(&create_batch(2)).await;
        simulation.sleep(MAINTENANCE_DELAY).await;
        assert!(!group.has_batch(0, &create_batch(0)).await);
        group.change_registry(RegistryOperation::FreezeChain(CHAIN)).await;
        let verifiers = vec![group.keys.verifiers[0].id(), group.keys.operator.id(), group.keys.sequencers[0].id()];
        group.change_registry(RegistryOperation::SetVerifiers { chain: CHAIN, verifiers, threshold: 2 }).await;
        for index in 0..4 {
            simulation.wipe_disk(&format!("base-{index}"));
            group.restart_member(index).await;
            assert_eq!(list_snapshots(&group.sequencer, &group.members[index..=index], CHAIN).await.len(), 3);
            assert!(group.has_batch(index, &create_batch(2)).await);
            simulation.sleep(MAINTENANCE_DELAY).await;
        }
    });
}

#[test]
fn a_member_without_retention_passes_a_silent_peer_and_returns_for_its_batches() {
    assert_passes_silent_peer(None);
}

#[test]
fn a_member_without_retention_passes_a_silent_peer_that_has_pruned() {
    assert_passes_silent_peer(Some(0));
}

fn assert_passes_silent_peer(peer_retention_ms: Option<u64>) {
    for has_pruned_blocks in [false, true] {
        Simulation::run(8, |simulation| async move {
            let mut group = Group::start_with_floor(simulation.clone(), Some(0)).await;
            group.config.retention_ms = peer_retention_ms;
            group.restart_member(0).await;
            simulation.sleep(MAINTENANCE_DELAY).await;
            simulation.wipe_disk("base-3");
            group.order_batch(&create_batch(0)).await;
            let height = group.certify_snapshot(1).await;
            group.order_batch(&create_batch(1)).await;
            group.wait_for_floor(height).await;

            let is_silent = Arc::new(AtomicBool::new(true));
            let (peer, flag) = (group.members[0], is_silent.clone());
            let is_dropped = move |member| member == peer && flag.load(Relaxed);
            let prepare = |network: &Network| {
                let (drops_batches, drops_status, flag) = (is_dropped.clone(), is_dropped.clone(), is_silent.clone());
                network.intercept_responses::<GetBatches>(Direction::Incoming, move |member, batches| {
                    (!drops_batches(member)).then_some(batches)
                });
                if has_pruned_blocks {
                    network.intercept_responses::<GetBaseStatus>(Direction::Incoming, move |member, mut status| {
                        status.earliest_height = if member == peer { 0 } else { height };
                        (!drops_status(member)).then_some(status)
                    });
                    network.intercept_requests::<SubscribeBase>(Direction::Outgoing, move |_, mut request| {
                        request.start_height = request.start_height.max(if flag.load(Relaxed) { height } else { 0 });
                        Some(request)
                    });
                }
            };
            group.config.retention_ms = None;
            // The second start reads the gap from the disk.
            for _ in 0..2 {
                let member = group.start_prepared_member(3, prepare).await;
                simulation.sleep(2 * TIMEOUT).await;
                assert!(group.has_batch(3, &create_batch(1)).await && !group.has_batch(3, &create_batch(0)).await);
                assert!(has_all_batches(&member), "{:?}", member.get_readiness());
            }
            is_silent.store(false, Relaxed);
            simulation.sleep(TIMEOUT).await;
            assert_eq!(group.has_batch(3, &create_batch(0)).await, peer_retention_ms.is_none());
        });
    }
}

#[test]
fn a_member_without_retention_becomes_ready_if_one_validator_falsely_claims_pruned_blocks() {
    for admits_pruning in [false, true] {
        Simulation::run(8, |simulation| async move {
            let mut group = Group::start_with_floor(simulation.clone(), None).await;
            group.base_config.retention_ms = Some(0);
            for index in 0..4 {
                group.restart_member(index).await;
                simulation.sleep(MAINTENANCE_DELAY).await;
            }
            group.wait_for_floor(256).await;
            // The removal of a retention resets the member's progress, and leaves its validator pruned.
            group.config.retention_ms = Some(3_600_000);
            group.restart_member(3).await;
            group.config.retention_ms = None;
            let faulty = group.members[1];
            let start = group.start_prepared_member(3, |network| {
                network.intercept_responses::<GetBaseStatus>(Direction::Incoming, move |member, mut status| {
                    assert!(status.earliest_height > 0, "{member} has pruned nothing");
                    status.earliest_height = if member == faulty { 0 } else { status.earliest_height };
                    Some(status)
                });
                network.intercept_requests::<GetBlocks>(Direction::Outgoing, move |member, request| {
                    (admits_pruning || member != faulty).then_some(request)
                });
                network.intercept_requests::<SubscribeBase>(Direction::Outgoing, move |member, request| {
                    (admits_pruning || member != faulty).then_some(request)
                });
            });
            let member = start.await;
            simulation.wait_until(TIMEOUT, || member.get_readiness().is_ok()).await;
            for _ in 0..100 {
                simulation.sleep(TIMEOUT / 50).await;
                member.get_readiness().unwrap();
            }
        });
    }
}

#[test]
fn a_member_that_becomes_an_archive_fetches_the_batches_that_its_progress_has_passed() {
    Simulation::run(9, |simulation| async move {
        let mut group = Group::start_with_floor(simulation.clone(), None).await;
        group.config.retention_ms = Some(0);
        group.restart_member(3).await;
        group.order_batch(&create_batch(0)).await;
        let height = group.certify_snapshot(1).await;
        group.order_batch(&create_batch(1)).await;
        group.wait_for_floor(height).await;
        assert!(!group.has_batch(3, &create_batch(0)).await);
        group.config.retention_ms = None;
        group.restore_batches(3).await;
        assert!(group.has_batch(3, &create_batch(0)).await);
    });
}

#[test]
fn an_upgraded_member_returns_for_the_blocks_that_only_a_silent_validator_has() {
    for was_stopped in [false, true] {
        Simulation::run(11, |simulation| async move {
            let group = Group::start_before_activation(simulation.clone(), None).await;
            simulation.sleep(MAINTENANCE_DELAY).await;
            if was_stopped {
                simulation.kill_process("base-3");
            }
            group.order_batch(&create_batch(0)).await;
            simulation.sleep(MAINTENANCE_DELAY).await;
            let height = group.order_batch(&create_batch(1)).await;
            simulation.sleep(TIMEOUT).await;
            {
                // These keys are absent from a store of 8b6a3d3.
                let store = simulation.start_process("base-3").open_store().unwrap();
                let (keyspace, mut writes) = (store.open_keyspace("batches").unwrap(), WriteBatch::new());
                [b"a", b"g", b"h", b"n", b"u"].iter().for_each(|key| writes.remove(&keyspace, key.as_slice()));
                store.commit(writes).unwrap();
                store.sync().unwrap();
            }

            let (peer, is_silent) = (group.members[0], Arc::new(AtomicBool::new(true)));
            let prepare = |network: &Network| {
                let flag = is_silent.clone();
                network.intercept_responses::<GetBaseStatus>(Direction::Incoming, move |member, mut status| {
                    status.earliest_height = if member == peer { 0 } else { height };
                    (member != peer || !flag.load(Relaxed)).then_some(status)
                });
                let flag = is_silent.clone();
                network.intercept_requests::<SubscribeBase>(Direction::Outgoing, move |_, mut request| {
                    request.start_height = request.start_height.max(if flag.load(Relaxed) { height } else { 0 });
                    Some(request)
                });
            };
            let mut member = None;
            // The second start reads the gap from the disk.
            for _ in 0..2 {
                let started = group.start_prepared_member(3, prepare).await;
                simulation.sleep(2 * TIMEOUT).await;
                assert_eq!(group.has_batch(3, &create_batch(0)).await, !was_stopped);
                started.get_readiness().unwrap();
                member = Some(started);
            }
            is_silent.store(false, Relaxed);
            simulation.sleep(TIMEOUT).await;
            member.unwrap().get_readiness().unwrap();
            assert!(group.has_batch(3, &create_batch(0)).await);
        });
    }
}
