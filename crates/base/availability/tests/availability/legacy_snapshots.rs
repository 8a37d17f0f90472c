//! The snapshots of earlier releases, until the floor moves.

use std::time::Duration;

use interlane_availability::{fetch_older_snapshot_listing, fetch_snapshot_chunk};
use interlane_network::Direction;
use interlane_primitives::{HistoryPolicy, RegistryOperation};
use interlane_runtime::simulation::Simulation;
use interlane_wire::storage::{GetStoredSnapshotChunk, ListOlderSnapshots, ListStoredSnapshots, SnapshotDescriptor};

use crate::harness::{CHAIN, Group, TIMEOUT, create_chunks, list_snapshots};

#[test]
fn the_newest_and_the_older_snapshots_survive_the_rebuild_of_each_member_in_turn() {
    Simulation::run(1, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        group.store_legacy_snapshot(&group.keys.verifiers[0], 1, 1).await;
        group.store_legacy_snapshot(&group.keys.verifiers[0], 2, 2).await;
        for index in 0..group.members.len() {
            simulation.wipe_disk(&format!("base-{index}"));
            group.restart_member(index).await;
            // The member's validator must vote again before the next one stops.
            simulation.sleep(Duration::from_secs(3)).await;
        }
        let (network, member) = (&group.sequencer, &group.members[..1]);
        let [newest] = list_snapshots(network, member, CHAIN).await.try_into().unwrap();
        assert_eq!(newest.value.block_number, 2);
        let older = fetch_older_snapshot_listing(network, member, CHAIN).await.snapshots;
        assert_eq!(Vec::from_iter(older.iter().map(|listed| listed.descriptor.value.block_number)), [2, 1]);
        for chunk in [create_chunks(1), create_chunks(2)].concat() {
            let hash = SnapshotDescriptor::hash_chunk(&chunk);
            assert_eq!(fetch_snapshot_chunk(network, member, CHAIN, hash).await, Ok(chunk));
        }
    });
}

#[test]
fn a_member_copies_no_oversized_or_foreign_snapshot_that_only_one_peer_lists() {
    Simulation::run(1, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        let sign = |key: &interlane_primitives::NodeKey, chunk_count: u32| {
            let chunk_hashes =
                (0..chunk_count).map(|index| SnapshotDescriptor::hash_chunk(&index.to_le_bytes())).collect();
            key.sign(
                group.keys.id(),
                SnapshotDescriptor { chain: CHAIN, base_height: 1, block_number: 1, chunk_hashes },
            )
        };
        let listed = vec![sign(&group.keys.verifiers[0], 1_000), sign(&group.keys.validators[1], 1)];
        let liar = group.members[1];
        simulation.wipe_disk("base-0");
        let prepare = |network: &interlane_network::Network| {
            let forge = move |peer, own| Some(if peer == liar { listed.clone() } else { own });
            network.intercept_responses::<ListStoredSnapshots>(Direction::Incoming, forge.clone());
            network.intercept_responses::<ListOlderSnapshots>(Direction::Incoming, forge);
            network.intercept_requests::<GetStoredSnapshotChunk>(Direction::Outgoing, |_, _| {
                panic!("a chunk was requested")
            });
        };
        let handle = group.start_prepared_member(0, prepare).await;
        simulation.wait_until(TIMEOUT, || handle.get_readiness().is_ok()).await;
        assert!(list_snapshots(&group.sequencer, &group.members[..1], CHAIN).await.is_empty());
    });
}

#[test]
fn the_snapshots_are_deleted_once_the_floor_moves_and_no_earlier() {
    Simulation::run(1, |simulation| async move {
        let group = Group::start(simulation.clone(), Some(1_000)).await;
        group.store_legacy_snapshot(&group.keys.verifiers[0], 1, 1).await;
        let has_files = || simulation.list_files("base-0").iter().any(|path| path.contains("stored-snapshots"));
        simulation.sleep(Duration::from_secs(30)).await;
        assert!(has_files() && list_snapshots(&group.sequencer, &group.members[..1], CHAIN).await.len() == 1);

        let policy = HistoryPolicy { retention_ms: Some(1_000), snapshot_interval_ms: 1, ..HistoryPolicy::default() };
        group.change_registry(RegistryOperation::SetHistoryPolicy(policy)).await;
        simulation.wait_until(3 * TIMEOUT, || !has_files()).await;
        group.restart_member(0).await;
        assert!(!has_files() && list_snapshots(&group.sequencer, &group.members, CHAIN).await.is_empty());
    });
}
