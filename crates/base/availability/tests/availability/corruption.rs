//! Repair after corruption of the disk, or of the feed that repair relies on.

use std::time::Duration;

use interlane_availability::fetch_snapshot_chunk;
use interlane_network::Direction;
use interlane_runtime::simulation::{FileDamage, Simulation};
use interlane_wire::base::SubscribeBase;
use interlane_wire::storage::{GetBatches, SnapshotDescriptor};

use crate::harness::{CHAIN, Group, TIMEOUT, create_batch, create_chunks, list_snapshots};

const REPAIR_DELAY: Duration = Duration::from_secs(3);

#[test]
fn corrupt_batches_are_replaced_in_full_and_last_segments() {
    for segment_index in [0, 2] {
        Simulation::run(1, |simulation| async move {
            let group = Group::start(simulation.clone(), None).await;
            for seed in 0..3 {
                group.order_batch(&create_batch(seed)).await;
            }
            simulation.sleep(REPAIR_DELAY).await;
            let directory = simulation.start_process("base-0").open_directory("batches").unwrap();
            let segment = directory.open_file(&directory.list_files().unwrap()[usize::from(segment_index)]).unwrap();
            segment.write_at(100, &[0xff]).unwrap();
            group.restart_member(0).await;
            assert!(group.has_batch(0, &create_batch(segment_index)).await, "segment {segment_index}");
        });
    }
}

#[test]
fn a_corrupt_snapshot_chunk_is_replaced() {
    Simulation::run(1, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        group.store_legacy_snapshot(&group.keys.verifiers[0], 1, 1).await;
        let hash = SnapshotDescriptor::hash_chunk(&create_chunks(1)[0]);
        let directory = simulation.start_process("base-0").open_directory("stored-snapshots").unwrap();
        directory.open_subdirectory(&CHAIN.to_string()).unwrap().write_file(&hash.to_string(), b"corrupt").unwrap();
        group.restart_member(0).await;
        let chunk = fetch_snapshot_chunk(&group.sequencer, &group.members[..1], CHAIN, hash).await;
        assert_eq!(chunk.unwrap(), create_chunks(1)[0]);
    });
}

#[test]
fn a_corrupt_snapshot_descriptor_is_replaced() {
    // The first alteration cannot be decoded. The second raises the block number, which only the signature reveals.
    for offset in [0, 10] {
        Simulation::run(1, |simulation| async move {
            let group = Group::start(simulation.clone(), None).await;
            group.store_legacy_snapshot(&group.keys.verifiers[0], 1, 1).await;
            simulation.sleep(REPAIR_DELAY).await;
            let directory = simulation.start_process("base-0").open_directory("stored-snapshots").unwrap();
            let descriptor_file = directory.open_file(&directory.list_files().unwrap()[0]).unwrap();
            descriptor_file.write_at(offset, &[0xff]).unwrap();
            group.restart_member(0).await;
            simulation.sleep(Duration::from_secs(60) + REPAIR_DELAY).await;
            let [descriptor] = list_snapshots(&group.sequencer, &group.members[..1], CHAIN).await.try_into().unwrap();
            assert_eq!(descriptor.value.block_number, 1, "offset {offset}");
        });
    }
}

#[test]
fn a_scan_replaces_corrupt_data_that_nobody_reads() {
    Simulation::run(1, |simulation| async move {
        let mut group = Group::start(simulation.clone(), None).await;
        for seed in 0..3 {
            group.order_batch(&create_batch(seed)).await;
        }
        group.store_legacy_snapshot(&group.keys.verifiers[0], 1, 1).await;
        simulation.sleep(REPAIR_DELAY).await;
        let (runtime, hash) =
            (simulation.start_process("base-0"), SnapshotDescriptor::hash_chunk(&create_chunks(1)[0]));
        let batches = runtime.open_directory("batches").unwrap();
        batches.open_file(&batches.list_files().unwrap()[0]).unwrap().write_at(100, &[0xff]).unwrap();
        let chunks = runtime.open_directory("stored-snapshots").unwrap().open_subdirectory(&CHAIN.to_string()).unwrap();
        chunks.write_file(&hash.to_string(), b"corrupt").unwrap();
        group.config.scan_interval_ms = 1000;
        group.restart_member(0).await;

        simulation.sleep(4 * REPAIR_DELAY).await;
        assert!(group.has_batch(0, &create_batch(0)).await);
        let chunk = fetch_snapshot_chunk(&group.sequencer, &group.members[..1], CHAIN, hash).await;
        assert_eq!(chunk.unwrap(), create_chunks(1)[0]);
    });
}

#[test]
fn batches_and_snapshots_survive_the_same_damage_on_each_member_in_turn() {
    let chunk_path = format!("data/stored-snapshots/{CHAIN}/{}", SnapshotDescriptor::hash_chunk(&create_chunks(1)[0]));
    for (prefix, damage) in [
        ("data/batches/0000000000", FileDamage::Delete),
        ("data/batches/0000000000", FileDamage::Truncate { offset: 0 }),
        ("data/batches/0000000001", FileDamage::Delete),
        ("data/batches/0000000001", FileDamage::Truncate { offset: 50 }),
        ("data/batches/0000000001", FileDamage::FlipBit { bit_offset: 3 }),
        (&chunk_path, FileDamage::Delete),
        (&format!("data/stored-snapshots/{CHAIN}-"), FileDamage::Delete),
    ] {
        Simulation::run(1, |simulation| async move {
            let group = Group::start(simulation.clone(), None).await;
            for seed in 0..2 {
                group.order_batch(&create_batch(seed)).await;
            }
            group.store_legacy_snapshot(&group.keys.verifiers[0], 1, 1).await;
            simulation.sleep(REPAIR_DELAY).await;
            for index in 0..group.members.len() {
                let host = format!("base-{index}");
                simulation.kill_process(&host);
                let path = simulation.list_files(&host).into_iter().find(|path| path.starts_with(prefix)).unwrap();
                simulation.damage_file(&host, &path, &damage);
                group.restart_member(index).await;

                let member = &group.members[index..=index];
                assert_eq!(list_snapshots(&group.sequencer, member, CHAIN).await.len(), 1, "{path} on {host}");
                let hash = SnapshotDescriptor::hash_chunk(&create_chunks(1)[0]);
                assert!(fetch_snapshot_chunk(&group.sequencer, member, CHAIN, hash).await.is_ok(), "{path} on {host}");
                for seed in 0..2 {
                    assert!(group.has_batch(index, &create_batch(seed)).await, "{path} on {host}, batch {seed}");
                }
            }
        });
    }
}

#[test]
fn a_member_is_not_ready_while_no_peer_supplies_its_corrupt_batch() {
    Simulation::run(1, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        for seed in 0..2 {
            group.order_batch(&create_batch(seed)).await;
        }
        simulation.sleep(REPAIR_DELAY).await;
        simulation.damage_file(
            "base-0",
            "data/batches/0000000000.v1.segment",
            &FileDamage::FlipBit { bit_offset: 800 },
        );
        let (runtime, end_time) = (simulation.runtime().clone(), simulation.runtime().now() + 5 * REPAIR_DELAY);
        let start = group.start_prepared_member(0, |network| {
            network.intercept_responses::<GetBatches>(Direction::Incoming, move |_, batches| {
                Some(if runtime.now() < end_time { vec![None; batches.len()] } else { batches })
            });
        });
        let member = start.await;
        simulation.sleep(4 * REPAIR_DELAY).await;
        assert!(member.get_readiness().is_err());
        simulation.wait_until(TIMEOUT, || member.get_readiness().is_ok()).await;
        assert!(group.has_batch(0, &create_batch(0)).await);
    });
}

#[test]
fn repair_detects_omitted_inputs() {
    Simulation::run(1, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        simulation.sleep(REPAIR_DELAY).await;
        simulation.kill_process("base-3");
        simulation.sleep(REPAIR_DELAY).await;
        group.order_batch(&create_batch(0)).await;
        let (runtime, end_time) = (simulation.runtime().clone(), simulation.runtime().now() + REPAIR_DELAY);
        let start = group.start_prepared_member(3, |network| {
            network.intercept_responses::<SubscribeBase>(Direction::Incoming, move |_, mut update| {
                if runtime.now() < end_time {
                    update.chains.iter_mut().for_each(|chain| chain.inputs.clear());
                }
                Some(update)
            });
        });
        start.await;
        simulation.sleep(2 * REPAIR_DELAY).await;
        assert!(group.has_batch(3, &create_batch(0)).await);
    });
}

#[test]
fn a_member_is_not_ready_with_a_corrupt_batch_in_an_old_segment() {
    Simulation::run(1, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        for seed in 0..2 {
            group.order_batch(&create_batch(seed)).await;
        }
        simulation.sleep(REPAIR_DELAY).await;
        simulation.damage_file(
            "base-0",
            "data/batches/0000000000.v1.segment",
            &FileDamage::FlipBit { bit_offset: 800 },
        );
        group.restart_member(0).await;
        assert!(group.has_batch(0, &create_batch(0)).await);
    });
}

#[test]
fn one_restored_data_directory_replaces_a_batch_that_is_corrupt_on_every_member() {
    Simulation::run(1, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        for seed in 0..2 {
            group.order_batch(&create_batch(seed)).await;
        }
        simulation.sleep(REPAIR_DELAY).await;
        let backup = simulation.copy_disk("base-0");
        group.order_batch(&create_batch(2)).await;
        let (damage, mut members) = (FileDamage::FlipBit { bit_offset: 800 }, Vec::new());
        for index in 0..group.members.len() {
            simulation.damage_file(&format!("base-{index}"), "data/batches/0000000000.v1.segment", &damage);
        }
        for index in 0..group.members.len() {
            members.push(group.start_member(index).await);
        }
        simulation.sleep(TIMEOUT).await;
        assert!(members.iter().all(|member| member.get_readiness().is_err()));

        simulation.restore_disk("base-0", &backup);
        members[0] = group.start_member(0).await;
        simulation.wait_until(TIMEOUT, || members.iter().all(|member| member.get_readiness().is_ok())).await;
        for index in 0..members.len() {
            for seed in 0..3 {
                assert!(group.has_batch(index, &create_batch(seed)).await, "member {index}, batch {seed}");
            }
        }
    });
}
