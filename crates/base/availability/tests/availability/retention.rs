//! What members delete below the floor, and what chains pin there.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use interlane_network::Direction;
use interlane_primitives::{ChainId, ChainSpec, RegistryOperation};
use interlane_runtime::simulation::Simulation;
use interlane_wire::base::{GetBaseStatus, GetInputs};
use interlane_wire::storage::{GetBatches, UploadBatches};

use crate::harness::{CHAIN, Group, MAINTENANCE_DELAY, TIMEOUT, create_batch, has_all_batches};

/// Returns those of the batches with the seeds below `seed_count` that member `index` holds.
async fn list_held_seeds(group: &Group, index: usize, seed_count: u8) -> Vec<u8> {
    let mut seeds = Vec::new();
    for seed in 0..seed_count {
        seeds.extend(group.has_batch(index, &create_batch(seed)).await.then_some(seed));
    }
    seeds
}

#[test]
fn members_prune_only_what_a_certified_snapshot_below_the_floor_replaces_and_their_settings_allow() {
    Simulation::run(2, |simulation| async move {
        let mut group = Group::start_with_floor(simulation.clone(), Some(0)).await;
        for (index, retention_ms) in [(0, None), (1, Some(3_600_000))] {
            group.config.retention_ms = retention_ms;
            group.restart_member(index).await;
            simulation.sleep(MAINTENANCE_DELAY).await;
        }
        group.config.retention_ms = Some(0);
        group.order_batch(&create_batch(0)).await;
        group.sequencer.call(group.members[2], &group.create_upload(&create_batch(1)), TIMEOUT).await.unwrap();
        group.order_batch(&create_batch(2)).await;
        group.wait_for_floor(512).await;
        assert_eq!(list_held_seeds(&group, 2, 3).await, [0, 2], "without a snapshot, only the unordered batch goes");

        let height = group.certify_snapshot(1).await;
        simulation.sleep(MAINTENANCE_DELAY).await;
        assert_eq!(list_held_seeds(&group, 2, 3).await, [0, 2], "the snapshot is above the floor");
        group.order_batch(&create_batch(3)).await;
        group.wait_for_floor(height + 256).await;
        for index in 0..2 {
            assert!(group.has_batch(index, &create_batch(0)).await, "member {index} has ignored its settings");
        }
        assert_eq!(list_held_seeds(&group, 2, 4).await, [2, 3]);
        simulation.wipe_disk("base-3");
        group.restore_batches(3).await;
        assert_eq!(list_held_seeds(&group, 3, 4).await, [2, 3]);
    });
}

#[test]
fn nothing_is_pruned_before_the_first_floor() {
    Simulation::run(3, |simulation| async move {
        let mut group = Group::start_before_activation(simulation.clone(), Some(0)).await;
        group.base_config.retention_ms = Some(0);
        let height = group.order_batch(&create_batch(0)).await;
        group.order_batch(&create_batch(1)).await;
        for key in &group.keys.verifiers {
            group.store_legacy_snapshot(key, height, 1).await;
        }
        simulation.sleep(3 * TIMEOUT).await;
        simulation.wipe_disk("base-3");
        group.restart_member(3).await;
        for (index, &member) in group.members.iter().enumerate() {
            assert_eq!(list_held_seeds(&group, index, 2).await, [0, 1]);
            assert_eq!(group.sequencer.call(member, &GetBaseStatus, TIMEOUT).await.unwrap().earliest_height, 0);
        }
    });
}

#[test]
fn an_earlier_upload_of_the_same_bytes_does_not_shorten_the_retention_of_a_batch() {
    Simulation::run(4, |simulation| async move {
        let group = Group::start_with_floor(simulation.clone(), Some(0)).await;
        let (batch, absent) = (create_batch(2), group.members[3]);
        group.order_batch(&create_batch(0)).await;
        group.sequencer.call(absent, &group.create_upload(&batch), TIMEOUT).await.unwrap();
        let height = group.certify_snapshot(1).await;
        group.order_batch(&create_batch(1)).await;
        group.sequencer.intercept_requests::<UploadBatches>(Direction::Outgoing, move |member, upload| {
            (member != absent).then_some(upload)
        });
        group.order_batch(&batch).await;
        group.order_batch(&create_batch(3)).await;
        group.wait_for_floor(height).await;
        assert_eq!(list_held_seeds(&group, 3, 4).await, [1, 2, 3]);
    });
}

#[test]
fn the_uncommitted_batches_of_a_frozen_and_of_an_added_rollup_survive_pruning_and_every_rebuild() {
    Simulation::run(5, |simulation| async move {
        let mut group = Group::start_with_floor(simulation.clone(), Some(0)).await;
        group.base_config.retention_ms = Some(0);
        let (registry, id) = (&group.keys.genesis.registry, ChainId(CHAIN.0 + 2));
        let spec = ChainSpec { id, name: "added".into(), genesis: Default::default(), ..registry.chains[1].clone() };
        group.change_registry(RegistryOperation::AddChain(spec)).await;
        group.order_batch(&create_batch(0)).await;
        let mut upload = group.create_upload(&create_batch(1));
        upload.manifest.batches[0].chain = id;
        group.order_uncommitted_batch(&upload).await;
        let input_height = group.order_uncommitted_batch(&group.create_upload(&create_batch(2))).await;
        group.change_registry(RegistryOperation::FreezeChain(CHAIN)).await;
        group.wait_for_floor(group.certify_snapshot(1).await).await;
        for (index, is_wiped) in [(2, false), (3, true), (0, true), (2, true), (1, true)] {
            if is_wiped {
                simulation.wipe_disk(&format!("base-{index}"));
            }
            group.restore_batches(index).await;
            assert_eq!(list_held_seeds(&group, index, 3).await, [1, 2], "member {index}");
            simulation.sleep(MAINTENANCE_DELAY).await;
        }
        simulation.sleep(2 * TIMEOUT).await;
        for (index, &member) in group.members.iter().enumerate() {
            assert_eq!(list_held_seeds(&group, index, 3).await, [1, 2], "member {index}");
            assert!(
                group.sequencer.call(member, &GetBaseStatus, TIMEOUT).await.unwrap().earliest_height > input_height
            );
        }
    });
}

#[test]
fn a_member_that_cannot_list_or_fetch_the_pinned_batches_is_unready_and_prunes_nothing() {
    for is_wiped in [false, true] {
        Simulation::run(6, |simulation| async move {
            let group = Group::start_with_floor(simulation.clone(), Some(0)).await;
            group.order_uncommitted_batch(&group.create_upload(&create_batch(0))).await;
            group.order_uncommitted_batch(&group.create_upload(&create_batch(1))).await;
            simulation.kill_process("base-3");
            group.wait_for_floor(256).await;
            if is_wiped {
                simulation.wipe_disk("base-3");
            }
            let is_blocked = Arc::new(AtomicBool::new(true));
            let flag = is_blocked.clone();
            let start = group.start_prepared_member(3, |network| match is_wiped {
                true => network.intercept_responses::<GetBatches>(Direction::Incoming, move |_, batches| {
                    Some(if flag.load(Relaxed) { vec![None; batches.len()] } else { batches })
                }),
                false => network.intercept_responses::<GetInputs>(Direction::Incoming, move |_, inputs| {
                    Some(if flag.load(Relaxed) { Vec::new() } else { inputs })
                }),
            });
            let member = start.await;
            simulation.sleep(TIMEOUT).await;
            assert!(member.get_readiness().unwrap_err().contains("pin below the floor"));
            assert_eq!(group.has_batch(3, &create_batch(0)).await, !is_wiped);
            is_blocked.store(false, Relaxed);
            simulation.wait_until(TIMEOUT, || member.get_readiness().is_ok()).await;
            assert_eq!(list_held_seeds(&group, 3, 2).await, [0, 1]);
        });
    }
}

#[test]
fn a_started_member_is_unready_until_its_earlier_signals_have_expired_and_it_has_the_certified_snapshots() {
    Simulation::run(7, |simulation| async move {
        let group = Group::start_with_floor(simulation.clone(), Some(0)).await;
        group.wait_for_floor(256).await;
        let (started_at, parameters) = (simulation.runtime().now(), group.keys.genesis.parameters);
        group.restart_member(3).await;
        let signal_lifetime = Duration::from_millis(parameters.max_anchor_lag * parameters.block_time_ms);
        assert!(simulation.runtime().now() - started_at > signal_lifetime);

        let member = group.start_member(3).await;
        simulation.wait_until(TIMEOUT, || member.get_readiness().is_ok()).await;
        group.certify_snapshot(0).await;
        simulation.sleep(Duration::from_secs(1)).await;
        let started = group.start_member(2).await;
        simulation.wait_until(TIMEOUT, || has_all_batches(&started)).await;
        // Only a member that has held every earlier snapshot since its start has an interval to fetch a new one.
        assert!(started.get_readiness().is_err() && member.get_readiness().is_ok());
        simulation.sleep(TIMEOUT).await;
        assert!(has_all_batches(&member) && member.get_readiness().is_err());
    });
}

#[test]
fn pruning_passes_a_corrupt_segment() {
    Simulation::run(12, |simulation| async move {
        let group = Group::start_with_floor(simulation.clone(), Some(0)).await;
        for seed in 0..4 {
            group.order_batch(&create_batch(seed)).await;
        }
        let (runtime, names) = (OnceLock::new(), ["0000000000.v1.segment", "0000000001.v1.segment"]);
        let start = group.start_prepared_member(0, |network| drop(runtime.set(network.runtime().clone())));
        start.await;
        let height = group.certify_snapshot(4).await;
        let directory = runtime.get().unwrap().open_directory("batches").unwrap();
        assert!(names.iter().all(|name| directory.list_files().unwrap().iter().any(|file| file == name)));
        directory.open_file(names[0]).unwrap().write_at(40, &[0xff]).unwrap();
        group.wait_for_floor(height).await;
        let remaining = directory.list_files().unwrap();
        assert!(!remaining.iter().any(|name| names.contains(&name.as_str())), "{remaining:?}");
    });
}
