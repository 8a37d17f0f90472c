//! Rebuilds while a verifier supplies false, large or slow snapshots.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use borsh::BorshDeserialize;
use interlane_network::{Direction, Network};
use interlane_primitives::{Bytes, ChainRecord, FinalityProof, Inclusion, NodeId, QueueId, QueueKind, codec};
use interlane_wire::rollup::{GetChannels, GetDeliveries, SubscribeSnapshot};
use interlane_wire::storage::{
    GetBatches, GetStoredSnapshotChunk, ListStoredSnapshots, OfferSnapshot, SnapshotDescriptor,
};

use crate::harness::*;
use crate::traffic::count_requests;

const CHUNK_BYTES: usize = 2 << 20;

/// A process with the key of the last verifier, and a correct snapshot of [`SOURCE`].
pub struct FaultyVerifier {
    network: Network,
    snapshot: Vec<u8>,
    block_number: u64,
    resume_height_offset: usize,
}

impl FaultyVerifier {
    pub async fn start(cluster: &Cluster) -> Self {
        cluster.sleep_ms(2_000).await;
        let (runtime, key) = (cluster.simulation.start_process(VERIFIERS[2]), cluster.keys.verifiers[2].clone());
        let network = Network::from_genesis(&runtime, &cluster.keys.genesis, Some(key));
        let mut chunks = network.subscribe(cluster.get_node_id(VERIFIERS[0]), &SubscribeSnapshot(SOURCE));
        let snapshot = chunks.next().await.unwrap().to_vec();
        let mut remaining = &snapshot[..];
        let (_, _, _, block_number, _) =
            <(u8, FinalityProof, Inclusion<ChainRecord>, u64, u64)>::deserialize(&mut remaining).unwrap();
        Self { network, block_number, resume_height_offset: snapshot.len() - remaining.len(), snapshot }
    }

    /// Returns the snapshot without the only message to [`DESTINATION`].
    pub fn omit_first_message(&self, cluster: &Cluster) -> Bytes {
        let history = cluster.get_chain(VERIFIERS[0], SOURCE).get_history().unwrap().clone();
        let queue = QueueId { producer: SOURCE, consumer: DESTINATION, kind: QueueKind::Messages };
        let [complete, empty] = [0, 1].map(|start| codec::encode(&history.export_queue(queue, start..1).unwrap()));
        let offset = self.snapshot.windows(complete.len()).position(|bytes| bytes == complete).unwrap();
        [&self.snapshot[..offset], &empty, &self.snapshot[offset + complete.len()..]].concat().into()
    }

    async fn upload_snapshot(&self, members: &[NodeId], chunks: Vec<Bytes>) {
        self.upload_snapshot_at(members, chunks, u64::MAX).await;
    }

    pub async fn upload_snapshot_at(&self, members: &[NodeId], chunks: Vec<Bytes>, base_height: u64) {
        let chunk_hashes = Vec::from_iter(chunks.iter().map(|chunk| SnapshotDescriptor::hash_chunk(chunk)));
        let chunks = BTreeMap::from_iter(chunk_hashes.iter().copied().zip(chunks));
        let descriptor =
            SnapshotDescriptor { chain: SOURCE, base_height, block_number: self.block_number, chunk_hashes };
        interlane_availability::upload_snapshot(&self.network, members, descriptor, &chunks).await.unwrap();
    }

    /// Panics once one importer has accepted 150 chunks. Returns whether any has subscribed.
    fn serve_endless_snapshot(self, chunk_interval: Duration) -> Arc<AtomicBool> {
        let Self { network, mut snapshot, .. } = self;
        snapshot.resize(CHUNK_BYTES, 0);
        let has_subscription = Arc::new(AtomicBool::new(false));
        let (runtime, chunk, flag) = (network.runtime().clone(), Bytes::from(snapshot), has_subscription.clone());
        network.serve_calls(|_, GetDeliveries { .. }| std::future::ready(Ok(Vec::new())));
        network.serve_subscriptions(move |_, SubscribeSnapshot(_), mut publisher| {
            flag.store(true, Relaxed);
            let (runtime, chunk) = (runtime.clone(), chunk.clone());
            async move {
                for _ in 0..150 {
                    publisher.send(&chunk).await;
                    runtime.sleep(chunk_interval).await;
                }
                panic!("the importer has accepted 150 chunks");
            }
        });
        network.listen("verifier-2:1").unwrap();
        has_subscription
    }
}

#[test]
fn one_verifier_cannot_omit_an_undelivered_message_while_consumers_are_unreachable() {
    run_configured_cluster(
        |config| config.retention = Some(Duration::from_secs(2)),
        async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, LEDGER, 5).await;
            cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
            let faulty = FaultyVerifier::start(&cluster).await;
            let altered = faulty.omit_first_message(&cluster);
            faulty.upload_snapshot(&cluster.keys.genesis.validators, vec![altered.clone()]).await;
            // As the only running peer, it is the first source.
            faulty.network.serve_calls(|_, GetDeliveries { .. }| std::future::ready(Ok(Vec::new())));
            faulty.network.serve_subscriptions(move |_, SubscribeSnapshot(_), mut publisher| {
                let altered = altered.clone();
                async move {
                    publisher.send(&altered).await;
                    Ok(())
                }
            });
            faulty.network.listen("verifier-2:1").unwrap();
            let withdrawals = cluster.fetch_delivery(OPERATOR, SOURCE, LEDGER, 0).await.unwrap();
            cluster.get_chain(VALIDATORS[0], LEDGER).submit_delivery(withdrawals).await.unwrap();
            cluster.sleep_ms(55_000).await;

            let hosts = &ROLLUP_HOSTS[..3];
            hosts.iter().for_each(|host| cluster.simulation.wipe_disk(host));
            cluster.start_host(OPERATOR).await;
            cluster.networks[OPERATOR].intercept_requests::<GetChannels>(Direction::Outgoing, |_, _| None);
            cluster.assert_first_balance(OPERATOR, 0).await;
            assert!(cluster.get_chain(OPERATOR, SOURCE).get_history().unwrap().get_earliest_number() > 1);
            for host in &hosts[1..] {
                cluster.start_host(host).await;
            }
            cluster.wait_for_balance(hosts, DESTINATION, 0).await;
            let delivery = cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();
            cluster.get_chain(OPERATOR, DESTINATION).submit_delivery(delivery).await.unwrap();
            cluster.wait_for_balance(hosts, DESTINATION, 1).await;
        },
    );
}

#[test]
fn the_only_newer_stored_snapshot_cannot_omit_a_message_while_a_threshold_of_verifiers_have_older_ones() {
    run_configured_cluster(
        |config| config.retention = Some(Duration::from_secs(2)),
        async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
            cluster.sleep_ms(5_000).await;
            // The correct verifiers' stored snapshots stay at the operator's last block.
            cluster.simulation.kill_process(OPERATOR);
            for host in VERIFIERS {
                cluster.networks[host].intercept_requests::<OfferSnapshot>(Direction::Outgoing, |_, _| None);
            }
            cluster.send_payments(VERIFIERS[0], SOURCE, DESTINATION, 1).await;
            let faulty = FaultyVerifier::start(&cluster).await;
            faulty.upload_snapshot(&cluster.keys.genesis.validators, vec![faulty.omit_first_message(&cluster)]).await;
            VERIFIERS.iter().for_each(|host| cluster.simulation.kill_process(host));
            cluster.sleep_ms(10_000).await;

            cluster.start_host(OPERATOR).await;
            let network = &cluster.networks[OPERATOR];
            network
                .intercept_responses::<GetBatches>(Direction::Incoming, |_, batches| Some(vec![None; batches.len()]));
            let download_count = count_requests::<GetStoredSnapshotChunk>(network);
            // The second download is the last resort, and a third shows that it was refused.
            let has_loaded_snapshot = || cluster.get_balance(OPERATOR, SOURCE).is_some();
            cluster.simulation.wait_until(TIMEOUT, || download_count.load(Relaxed) >= 3 || has_loaded_snapshot()).await;
            assert!(!has_loaded_snapshot(), "one verifier's omission was accepted");

            cluster.start_host(OPERATOR).await;
            cluster.assert_first_balance(OPERATOR, 5).await;
            cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();
        },
    );
}

#[test]
fn false_resume_heights_do_not_stop_a_rebuild() {
    for is_future in [true, false] {
        run_configured_cluster(
            |config| config.max_replay_duration = Duration::ZERO,
            async |mut cluster| {
                cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
                let faulty = FaultyVerifier::start(&cluster).await;
                cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
                cluster.sleep_ms(2_000).await;
                let height =
                    if is_future { 1 << 40 } else { cluster.nodes[OPERATOR].get_base_head().header.height - 10 };
                for (height, members) in (height..).zip(cluster.keys.genesis.validators.chunks(2)) {
                    let mut altered = faulty.snapshot.clone();
                    altered[faulty.resume_height_offset..][..8].copy_from_slice(&height.to_le_bytes());
                    faulty.upload_snapshot(members, vec![altered.into()]).await;
                }
                ROLLUP_HOSTS.iter().for_each(|host| cluster.simulation.wipe_disk(host));
                cluster.start_host(OPERATOR).await;
                let request_count = count_requests::<GetStoredSnapshotChunk>(&cluster.networks[OPERATOR]);
                cluster.assert_first_balance(OPERATOR, 10).await;
                assert!(request_count.load(Relaxed) > 0);
            },
        );
    }
}

#[test]
fn a_stored_snapshot_that_is_far_larger_than_the_others_is_not_downloaded() {
    run_configured_cluster(
        |config| config.max_replay_duration = Duration::ZERO,
        async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
            let faulty = FaultyVerifier::start(&cluster).await;
            faulty.upload_snapshot(&cluster.keys.genesis.validators, vec![faulty.snapshot.clone().into(); 1_000]).await;
            ROLLUP_HOSTS.iter().for_each(|host| cluster.simulation.wipe_disk(host));
            cluster.start_host(OPERATOR).await;
            let request_count = count_requests::<GetStoredSnapshotChunk>(&cluster.networks[OPERATOR]);
            cluster.assert_first_balance(OPERATOR, 5).await;
            assert_eq!(request_count.load(Relaxed), 0);
        },
    );
}

#[test]
fn a_snapshot_that_one_storage_node_lists_under_its_own_key_is_not_downloaded() {
    run_configured_cluster(
        |config| config.max_replay_duration = Duration::ZERO,
        async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
            cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 5).await;
            let chunk_hashes = vec![SnapshotDescriptor::hash_chunk(&[0])];
            let descriptor = SnapshotDescriptor { chain: SOURCE, base_height: 1, block_number: u64::MAX, chunk_hashes };
            let descriptor = cluster.keys.validators[0].sign(cluster.keys.id(), descriptor);
            cluster.networks[VALIDATORS[0]]
                .intercept_responses::<ListStoredSnapshots>(Direction::Outgoing, move |_, _| {
                    Some(vec![descriptor.clone()])
                });
            ROLLUP_HOSTS.iter().for_each(|host| cluster.simulation.wipe_disk(host));
            cluster.start_host(OPERATOR).await;
            let request_count = count_requests::<GetStoredSnapshotChunk>(&cluster.networks[OPERATOR]);
            cluster.assert_first_balance(OPERATOR, 5).await;
            assert_eq!(request_count.load(Relaxed), 0);
        },
    );
}

#[test]
fn an_oversized_snapshot_is_not_downloaded_whole_while_every_other_source_fails() {
    run_cluster(async |mut cluster| {
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
        let faulty = FaultyVerifier::start(&cluster).await;
        faulty.upload_snapshot(&cluster.keys.genesis.validators, vec![faulty.snapshot.clone().into(); 1_000]).await;
        ROLLUP_HOSTS.iter().for_each(|host| cluster.simulation.wipe_disk(host));
        cluster.start_host(OPERATOR).await;
        let network = &cluster.networks[OPERATOR];
        network.intercept_responses::<GetBatches>(Direction::Incoming, |_, batches| Some(vec![None; batches.len()]));
        let request_count = count_requests::<GetStoredSnapshotChunk>(network);
        cluster.sleep_ms(30_000).await;
        assert_eq!(request_count.load(Relaxed), 0);
    });
}

#[test]
fn a_peer_that_sends_a_snapshot_slowly_does_not_hold_up_a_rebuild() {
    rebuild_beside_endless_snapshot(Duration::from_secs(9));
}

#[test]
fn a_peer_that_sends_an_oversized_snapshot_is_left_for_another() {
    rebuild_beside_endless_snapshot(Duration::from_millis(10));
}

#[test]
fn a_lone_peer_cannot_raise_the_size_limit_while_every_other_source_fails() {
    run_configured_cluster(
        |config| (config.max_replay_duration, config.snapshot_interval) = (Duration::ZERO, Duration::from_secs(1)),
        async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
            let has_subscription =
                FaultyVerifier::start(&cluster).await.serve_endless_snapshot(Duration::from_millis(10));
            ROLLUP_HOSTS[..3].iter().for_each(|host| cluster.simulation.wipe_disk(host));
            cluster.start_host(OPERATOR).await;
            let network = &cluster.networks[OPERATOR];
            network
                .intercept_responses::<GetBatches>(Direction::Incoming, |_, batches| Some(vec![None; batches.len()]));
            network.intercept_responses::<GetStoredSnapshotChunk>(Direction::Incoming, |_, _| Some(Bytes::new()));
            cluster.sleep_ms(10_000).await;
            assert!(has_subscription.load(Relaxed));
        },
    );
}

fn rebuild_beside_endless_snapshot(chunk_interval: Duration) {
    run_configured_cluster(
        |config| config.max_replay_duration = Duration::ZERO,
        async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
            let has_subscription = FaultyVerifier::start(&cluster).await.serve_endless_snapshot(chunk_interval);
            // The order of the peers is random.
            for _ in (0..50).take_while(|_| !has_subscription.load(Relaxed)) {
                cluster.simulation.wipe_disk(OPERATOR);
                cluster.start_host(OPERATOR).await;
                cluster.assert_first_balance(OPERATOR, 5).await;
            }
            assert!(has_subscription.load(Relaxed));
        },
    );
}
