//! An archiver under faults of its storage.

use std::sync::Arc;
use std::time::Duration;

use interlane_archive::{ArchiveError, MAX_SEGMENT_BLOCKS, Manifest, Segment};
use interlane_audit::AuditError;
use interlane_follower::LightClient;
use interlane_primitives::{Fault, FaultRequest, NetworkId, NodeKey, codec};
use interlane_wire::base::PostFault;

use super::cluster::{ARCHIVER, run_cluster};
use super::store::{StoreFault, TestStore, get_segment_path};

#[test]
fn export_continues_through_reorgs_and_crashes_of_the_archiver() {
    run_cluster(
        |_, _| {},
        async |mut cluster| {
            let network =
                interlane_network::Network::from_genesis(cluster.simulation.runtime(), &cluster.keys.genesis, None);
            for sequence in 1..=4 {
                cluster.simulation.kill_process(ARCHIVER);
                cluster.simulation.wipe_disk(ARCHIVER);
                cluster.start_archiver().await;
                let request = FaultRequest { sequence, fault: Fault::Reorg { depth: 3 } };
                let request = PostFault(cluster.keys.fault_key.sign(cluster.keys.id(), request));
                network.broadcast(&cluster.keys.genesis.validators, &request);
                cluster.run_payments(4).await;
            }
            let head = cluster.nodes["base-0"].validator.as_ref().unwrap().get_head();
            assert_eq!(head.log_index - head.height, 12);
            cluster.assert_complete(&cluster.store).await;
            assert_eq!(cluster.get_archiver().get_readiness(), Ok(()));
        },
    );
}

#[test]
fn a_segment_counts_only_once_it_has_been_read_back() {
    run_cluster(
        |_, _| {},
        async |mut cluster| {
            cluster.settings.archive.scan_interval_ms = u32::MAX.into();
            cluster.start_archiver().await;
            for (fault, cause) in [
                (StoreFault::Outage, "simulated outage"),
                (StoreFault::DropsWrites, "is missing"),
                (StoreFault::AltersWrites, "is invalid"),
            ] {
                let height = cluster.wait_for_export().await;
                *cluster.store.fault.lock() = Some(fault);
                cluster.run_payments(8).await;
                cluster.wait_for_archiver_error(cause).await;
                assert_eq!(cluster.get_archiver().get_complete_height(), Some(height), "{fault:?}");
                *cluster.store.fault.lock() = None;
            }
            cluster.assert_complete(&cluster.store).await;
        },
    );
}

#[test]
fn missing_altered_truncated_and_misplaced_segments_are_refused_and_then_replaced() {
    run_cluster(
        |_, _| {},
        async |mut cluster| {
            cluster.start_archiver().await;
            cluster.run_payments(14).await;
            let (height, store) = (cluster.wait_for_export().await, cluster.store.clone());
            let paths = [0, 1, 2].map(|index| get_segment_path(index * MAX_SEGMENT_BLOCKS + 1));
            let original = store.read_object(&paths[1]).await;
            let flip_bit = |index: usize| {
                let mut bytes = original.to_vec();
                bytes[index] ^= 4;
                Some(bytes)
            };
            let cases = [
                None,
                flip_bit(200),
                flip_bit(original.len() - 100),
                Some(original[..original.len() - 1].to_vec()),
                Some(Vec::new()),
                Some(store.read_object(&paths[0]).await.to_vec()),
            ];
            for (index, contents) in cases.into_iter().enumerate() {
                cluster.simulation.kill_process(ARCHIVER);
                match contents {
                    Some(bytes) => store.write_object(&paths[1], bytes).await,
                    None => store.remove_object(&paths[1]).await,
                }
                let result = cluster.audit_archive(&store, height).await;
                assert!(
                    matches!(&result, Err(AuditError::Archive(error)) if error.is_damage()),
                    "case {index}: {result:?}"
                );
                cluster.start_archiver().await;
                cluster.simulation.sleep(Duration::from_secs(3)).await;
                cluster.audit_archive(&store, height).await.unwrap();
            }
            // The running archiver also notices the loss of everything.
            for path in store.list_paths().await {
                store.remove_object(&path).await;
            }
            cluster.simulation.sleep(Duration::from_secs(8)).await;
            cluster.assert_complete(&store).await;
        },
    );
}

#[test]
fn no_change_of_a_stored_bit_changes_what_a_segment_yields() {
    run_cluster(
        |_, _| {},
        async |mut cluster| {
            cluster.start_archiver().await;
            cluster.run_payments(2).await;
            cluster.wait_for_export().await;
            let light_client = LightClient::new(&cluster.keys.genesis).unwrap();
            let decode = |bytes: &[u8]| {
                let Segment { start, page } = Segment::decode(&light_client, 1, bytes).ok()?;
                let blocks = Vec::from_iter(
                    page.blocks.iter().map(|block| (&block.base.header, &block.base.chains, &block.body)),
                );
                Some((codec::encode(&(start, blocks)), page.batches))
            };
            let mut bytes = cluster.store.read_object(&get_segment_path(1)).await.to_vec();
            let expected = decode(&bytes).unwrap();
            assert!(expected.1.len() >= 10);
            for index in (0..64).chain((64..bytes.len()).step_by(bytes.len() / 400)) {
                bytes[index] ^= 1 << (index % 8);
                assert!(decode(&bytes).is_none_or(|actual| actual == expected), "byte {index}");
                bytes[index] ^= 1 << (index % 8);
            }
        },
    );
}

#[test]
fn a_damaged_segment_that_cannot_be_replaced_lowers_the_complete_height_across_restarts() {
    run_cluster(
        |_, _| {},
        async |mut cluster| {
            cluster.start_archiver().await;
            cluster.run_payments(14).await;
            cluster.wait_for_export().await;
            (0..4).for_each(|index| cluster.simulation.kill_process(&format!("base-{index}")));
            cluster.store.remove_object(&get_segment_path(MAX_SEGMENT_BLOCKS + 1)).await;
            for _ in 0..2 {
                cluster
                    .wait_until(|cluster| cluster.get_archiver().get_complete_height() == Some(MAX_SEGMENT_BLOCKS))
                    .await;
                assert!(cluster.get_archiver().get_readiness().is_err());
                cluster.simulation.sleep(Duration::from_secs(1)).await;
                cluster.start_archiver().await;
                cluster.wait_until(|cluster| cluster.get_archiver().get_complete_height().is_some()).await;
                assert_eq!(cluster.get_archiver().get_complete_height(), Some(MAX_SEGMENT_BLOCKS));
            }
        },
    );
}

#[test]
fn a_new_archive_is_filled_from_another_one_without_the_network() {
    run_cluster(
        |_, _| {},
        async |mut cluster| {
            cluster.start_archiver().await;
            cluster.run_payments(14).await;
            let (height, new_store) = (cluster.wait_for_export().await, Arc::<TestStore>::default());
            (0..4).for_each(|index| cluster.simulation.kill_process(&format!("base-{index}")));
            cluster.settings.archive.sources = vec![cluster.store.to_location()];
            cluster.settings.archive.location = Some(new_store.to_location());
            cluster.start_archiver().await;
            cluster.wait_until(|cluster| cluster.get_archiver().get_complete_height() == Some(height)).await;
            assert_eq!(
                cluster.audit_archive(&new_store, height).await.unwrap().messages.executed,
                cluster.payment_count
            );
        },
    );
}

#[test]
fn only_the_archivers_own_manifest_spares_it_from_verifying_the_segments() {
    run_cluster(
        |_, _| {},
        async |mut cluster| {
            let (stranger, path) = (NodeKey::from_secret([9; 32]), "v1/manifest".into());
            let encode_manifest = |network_id| {
                let manifest = Manifest { network_id, last_height: 1 << 20, ..Manifest::default() };
                codec::encode_versioned(1, &stranger.sign(network_id, manifest))
            };
            cluster.store.write_object(&path, encode_manifest(NetworkId::default())).await;
            cluster.start_archiver().await;
            cluster.wait_for_archiver_error("belongs to another network").await;
            assert_eq!(cluster.store.list_paths().await, std::slice::from_ref(&path));
            let result = cluster.audit_archive(&cluster.store, 1).await;
            assert!(matches!(result, Err(AuditError::Archive(ArchiveError::Missing { .. }))), "{result:?}");

            cluster.store.write_object(&path, encode_manifest(cluster.keys.id())).await;
            cluster.wait_until(|cluster| cluster.get_archiver().get_complete_height().is_some()).await;
            assert!(cluster.get_archiver().get_complete_height() <= Some(cluster.get_finalized_height()));
            cluster.run_payments(1).await;
            cluster.assert_complete(&cluster.store).await;
        },
    );
}
