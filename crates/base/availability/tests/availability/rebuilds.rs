//! What a member with an empty, old or inconsistent disk holds once it is ready.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use interlane_availability::certify_batches;
use interlane_network::{Direction, Network};
use interlane_primitives::RegistryOperation;
use interlane_runtime::WriteBatch;
use interlane_runtime::simulation::Simulation;
use interlane_wire::base::{GetBaseStatus, GetBlocks, SubscribeBase};
use interlane_wire::storage::{GetBatches, ListPruningNodes};

use crate::harness::{CHAIN, Group, TIMEOUT, create_batch, list_snapshots};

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
        // With its margin, this retention keeps batches for 20 s.
        let mut group = Group::start(simulation.clone(), Some(10_000)).await;
        group.order_batch(&create_batch(0)).await;
        simulation.sleep(TIMEOUT).await;
        let height = group.order_batch(&create_batch(1)).await;
        for key in &group.keys.verifiers {
            group.store_legacy_snapshot(key, height, 2).await;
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

#[test]
fn a_rebuilt_member_holds_the_snapshots_of_the_former_verifiers_of_a_frozen_rollup() {
    Simulation::run(7, |simulation| async move {
        let group = Group::start(simulation.clone(), Some(0)).await;
        group.order_batch(&create_batch(0)).await;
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
    for (peer_retention_ms, has_pruned_blocks) in [(Some(0), false), (Some(0), true), (None, false), (None, true)] {
        Simulation::run(8, |simulation| async move {
            let mut group = Group::start(simulation.clone(), Some(0)).await;
            group.config.retention_ms = peer_retention_ms;
            group.restart_member(0).await;
            simulation.sleep(TIMEOUT).await;
            simulation.wipe_disk("base-3");
            group.order_batch(&create_batch(0)).await;
            simulation.sleep(MAINTENANCE_DELAY).await;
            let height = group.order_batch(&create_batch(1)).await;
            for key in &group.keys.verifiers {
                group.store_legacy_snapshot(key, height, 2).await;
            }
            simulation.sleep(MAINTENANCE_DELAY).await;
            group.order_batch(&create_batch(2)).await;

            let is_silent = Arc::new(AtomicBool::new(true));
            let (peer, flag) = (group.members[0], is_silent.clone());
            let is_dropped = move |member| member == peer && flag.load(Relaxed);
            let prepare = |network: &Network| {
                let (drops_batches, drops_status, flag) = (is_dropped.clone(), is_dropped.clone(), is_silent.clone());
                network.intercept_responses::<GetBatches>(Direction::Incoming, move |member, batches| {
                    (!drops_batches(member)).then_some(batches)
                });
                network.intercept_responses::<ListPruningNodes>(Direction::Incoming, move |member, nodes| {
                    (member != peer).then_some(nodes)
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
            let mut member = None;
            for _ in 0..2 {
                let started = group.start_prepared_member(3, prepare).await;
                simulation.sleep(2 * TIMEOUT).await;
                assert!(group.has_batch(3, &create_batch(2)).await && !group.has_batch(3, &create_batch(0)).await);
                assert_eq!(started.get_readiness().is_ok(), peer_retention_ms.is_some());
                member = Some(started);
            }
            is_silent.store(false, Relaxed);
            simulation.sleep(TIMEOUT).await;
            member.unwrap().get_readiness().unwrap();
            assert_eq!(group.has_batch(3, &create_batch(0)).await, peer_retention_ms.is_none());
        });
    }
}

/// Starts a group in which every validator has pruned its first blocks.
async fn start_pruned_group(simulation: &Simulation) -> Group {
    let mut group = Group::start(simulation.clone(), None).await;
    group.base_config.retention_ms = Some(0);
    for index in 0..4 {
        group.restart_member(index).await;
        simulation.sleep(MAINTENANCE_DELAY).await;
    }
    for &member in &group.members {
        let fetch_status = async || group.sequencer.call(member, &GetBaseStatus, TIMEOUT).await.unwrap();
        while fetch_status().await.earliest_height == 0 {
            assert!(fetch_status().await.head.height < 10_000, "{member} has pruned nothing");
            simulation.sleep(MAINTENANCE_DELAY).await;
        }
    }
    group
}

/// Makes the next start of member 3 remove its retention, which resets its progress and leaves its validator pruned.
async fn prepare_retention_removal(simulation: &Simulation, group: &mut Group) {
    group.config.retention_ms = Some(3_600_000);
    group.start_member(3).await;
    simulation.sleep(MAINTENANCE_DELAY).await;
    group.config.retention_ms = None;
}

#[test]
fn a_member_without_retention_passes_the_blocks_that_only_one_validator_falsely_claims() {
    Simulation::run(8, |simulation| async move {
        let mut group = start_pruned_group(&simulation).await;

        // A validator that does not admit its pruning may hold the last copy of the blocks.
        for admits_pruning in [false, true] {
            prepare_retention_removal(&simulation, &mut group).await;
            let faulty = group.members[1];
            let start = group.start_prepared_member(3, |network| {
                network.intercept_responses::<GetBaseStatus>(Direction::Incoming, move |member, mut status| {
                    status.earliest_height = if member == faulty { 0 } else { status.earliest_height };
                    Some(status)
                });
                network.intercept_requests::<GetBlocks>(Direction::Outgoing, move |_, request| {
                    admits_pruning.then_some(request)
                });
            });
            let member = start.await;
            let has_passed_blocks = || match member.get_readiness() {
                Ok(()) => admits_pruning,
                Err(reason) => !admits_pruning && reason.contains(&format!("node {faulty} may hold")),
            };
            simulation.wait_until(TIMEOUT, has_passed_blocks).await;
        }
    });
}

// Expected to fail: STUCK-87 in the README's known issues.
#[test]
#[should_panic(expected = "STUCK-87")]
fn a_member_without_retention_becomes_ready_if_one_validator_never_answers_for_its_claimed_blocks() {
    Simulation::run(8, |simulation| async move {
        let mut group = start_pruned_group(&simulation).await;
        prepare_retention_removal(&simulation, &mut group).await;
        let faulty = group.members[1];
        let start = group.start_prepared_member(3, |network| {
            network.intercept_responses::<GetBaseStatus>(Direction::Incoming, move |member, mut status| {
                status.earliest_height = if member == faulty { 0 } else { status.earliest_height };
                Some(status)
            });
            network.intercept_requests::<GetBlocks>(Direction::Outgoing, move |member, request| {
                (member != faulty).then_some(request)
            });
        });
        let member = start.await;
        simulation.sleep(6 * TIMEOUT).await;
        if let Err(reason) = member.get_readiness() {
            assert!(reason.contains(&format!("node {faulty} may hold")), "{reason}");
            panic!("STUCK-87: {reason}");
        }
    });
}

#[test]
fn a_member_that_becomes_an_archive_fetches_the_batches_that_its_progress_has_passed() {
    Simulation::run(9, |simulation| async move {
        let mut group = Group::start(simulation.clone(), None).await;
        group.config.retention_ms = Some(0);
        group.restart_member(3).await;
        group.order_batch(&create_batch(0)).await;
        simulation.sleep(MAINTENANCE_DELAY).await;
        let height = group.order_batch(&create_batch(1)).await;
        for key in &group.keys.verifiers {
            group.store_legacy_snapshot(key, height, 2).await;
        }
        simulation.sleep(MAINTENANCE_DELAY).await;
        assert!(!group.has_batch(3, &create_batch(0)).await);
        group.config.retention_ms = None;
        group.restart_member(3).await;
        assert!(group.has_batch(3, &create_batch(0)).await);
    });
}

#[test]
fn a_member_learns_from_its_group_that_a_silent_peer_no_longer_prunes() {
    Simulation::run(10, |simulation| async move {
        let mut group = Group::start(simulation.clone(), Some(0)).await;
        simulation.sleep(TIMEOUT).await;
        simulation.kill_process("base-3");
        group.config.retention_ms = None;
        group.restart_member(0).await;
        simulation.sleep(TIMEOUT).await;
        simulation.kill_process("base-0");
        group.start_member(3).await;
        simulation.sleep(MAINTENANCE_DELAY).await;
        let nodes = group.sequencer.call(group.members[3], &ListPruningNodes, TIMEOUT).await.unwrap();
        assert!(nodes.contains(&group.members[1]) && !nodes.contains(&group.members[0]));
    });
}

#[test]
fn an_upgraded_member_waits_for_a_silent_validator_only_if_it_has_missed_or_pruned_batches() {
    for (was_stopped, has_pruned) in [(false, false), (true, false), (false, true)] {
        Simulation::run(11, |simulation| async move {
            let mut group = Group::start(simulation.clone(), None).await;
            group.config.retention_ms = has_pruned.then_some(0);
            group.restart_member(3).await;
            simulation.sleep(MAINTENANCE_DELAY).await;
            if was_stopped {
                simulation.kill_process("base-3");
            }
            group.order_batch(&create_batch(0)).await;
            simulation.sleep(MAINTENANCE_DELAY).await;
            let height = group.order_batch(&create_batch(1)).await;
            for key in &group.keys.verifiers {
                group.store_legacy_snapshot(key, height, 2).await;
            }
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
            group.config.retention_ms = None;
            let (is_complete, mut member) = (!was_stopped && !has_pruned, None);
            // The second start reads the gap from the disk.
            for _ in 0..2 {
                let started = group.start_prepared_member(3, prepare).await;
                simulation.sleep(2 * TIMEOUT).await;
                assert_eq!(group.has_batch(3, &create_batch(0)).await, is_complete);
                let readiness = started.get_readiness();
                assert_eq!(readiness.is_ok(), is_complete, "{readiness:?}");
                member = Some(started);
            }
            is_silent.store(false, Relaxed);
            simulation.sleep(TIMEOUT).await;
            member.unwrap().get_readiness().unwrap();
            assert!(group.has_batch(3, &create_batch(0)).await);
        });
    }
}
