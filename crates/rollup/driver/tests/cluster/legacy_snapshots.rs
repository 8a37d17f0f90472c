//! Rebuilds from the snapshots that verifiers of earlier releases have uploaded, of which some are false.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use interlane_execution::read_release_count;
use interlane_history::ChainHistory;
use interlane_network::Direction;
use interlane_primitives::{Batch, Bytes, Hash, NodeKey, RulesSchedule, RulesVersion, Signed, codec};
use interlane_rollup::HeaderAge;
use interlane_wire::storage::{
    GetBatches, GetStoredSnapshotChunk, ListOlderSnapshots, ListStoredSnapshots, SnapshotDescriptor, UploadBatches,
};
use parking_lot::Mutex;

use crate::harness::*;

/// What each storage node lists and serves.
#[derive(Default)]
struct StoredSnapshots {
    descriptors: Mutex<Vec<Signed<SnapshotDescriptor>>>,
    chunks: Mutex<BTreeMap<Hash, Bytes>>,
    download_count: AtomicUsize,
}

/// Encodes the finalized block of [`SOURCE`] in format 5, without the first `omitted_count` messages.
async fn encode_snapshot(cluster: &Cluster, omitted_count: u64) -> (u64, Bytes) {
    let proved = cluster.get_chain(OPERATOR, SOURCE).get_proved_state(HeaderAge::Newest).await.unwrap();
    let (state, history) = (&proved.state, cluster.get_history(OPERATOR));
    let (number, checkpoint) = (state.header().number, state.encode_checkpoint());
    let values = state.compute_trie().iter_from(Hash::ZERO).map(Result::unwrap);
    let mut entries = BTreeMap::from_iter(values.map(|(key, value)| (key.to_vec(), value.to_vec())));
    entries.extend(state.iter_channel_entries().map(|(key, value)| (key.as_ref().to_vec(), value.to_vec())));
    let queues = vec![history.export_queue(QUEUE, omitted_count..history.get_queue_indexes(QUEUE).end).unwrap()];
    let release_nodes = history.export_release_nodes(read_release_count(&checkpoint).unwrap(), &queues).unwrap();
    let (head, receipts) =
        ((number, 0_u64, proved.header.height, checkpoint), history.get_hashed_receipts(number).unwrap());
    let snapshot = (&*proved.finality, &proved.chain, head, entries, receipts, queues, release_nodes);
    (number, codec::encode_versioned(5, &snapshot).into())
}

impl StoredSnapshots {
    fn add_snapshot(
        &self,
        cluster: &Cluster,
        signer: &NodeKey,
        (block_number, chunk): &(u64, Bytes),
        chunk_count: usize,
    ) {
        let hash = SnapshotDescriptor::hash_chunk(chunk);
        let descriptor = SnapshotDescriptor {
            chain: SOURCE,
            base_height: 1,
            block_number: *block_number,
            chunk_hashes: vec![hash; chunk_count],
        };
        self.descriptors.lock().push(signer.sign(cluster.keys.id(), descriptor));
        self.chunks.lock().insert(hash, chunk.clone());
    }

    /// Answers in place of the storage nodes of `hosts`.
    fn serve_from(self: &Arc<Self>, cluster: &Cluster, hosts: &[&str]) {
        for host in hosts {
            let (network, lister, server) = (&cluster.networks[host], self.clone(), self.clone());
            network.divert_calls(move |_, ListStoredSnapshots(chain)| {
                (chain == SOURCE).then(|| std::future::ready(Ok(lister.descriptors.lock().clone())))
            });
            network.divert_calls(move |_, request: GetStoredSnapshotChunk| {
                server.download_count.fetch_add(1, Relaxed);
                Some(std::future::ready(Ok(server.chunks.lock().get(&request.hash)?.clone())))
            });
        }
    }
}

fn configure_earlier_rules(config: &mut interlane_rollup::Config) {
    config.max_replay_duration = Duration::ZERO;
    Arc::make_mut(&mut config.genesis).registry.rules = RulesSchedule::from_genesis_version(RulesVersion::V3);
}

/// Runs `test` with a complete snapshot and one that omits the only message, which is undelivered. All rollup nodes are down.
fn run_without_rollup_nodes(test: impl AsyncFnOnce(Cluster, Arc<StoredSnapshots>, [(u64, Bytes); 2])) {
    run_configured_cluster(configure_earlier_rules, async |mut cluster| {
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
        cluster.sleep_ms(2_000).await;
        let snapshots = [encode_snapshot(&cluster, 0).await, encode_snapshot(&cluster, 1).await];
        ROLLUP_HOSTS.iter().for_each(|host| cluster.simulation.wipe_disk(host));
        cluster.sleep_ms(5_000).await;
        test(cluster, Arc::default(), snapshots).await;
    });
}

#[test]
fn one_verifier_cannot_omit_an_undelivered_message() {
    for faulty_index in 0..VERIFIERS.len() {
        run_without_rollup_nodes(async |mut cluster, stored, snapshots| {
            for (index, key) in cluster.keys.verifiers.iter().enumerate() {
                stored.add_snapshot(&cluster, key, &snapshots[usize::from(index == faulty_index)], 1);
            }
            stored.serve_from(&cluster, &VALIDATORS);
            cluster.withhold_batches();
            cluster.start_host(OPERATOR).await;
            cluster.assert_first_balance(OPERATOR, 5).await;
            assert_eq!(cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap().entries.len(), 1);
        });
    }
}

#[test]
fn a_message_that_the_only_reachable_snapshot_omits_is_restored_after_a_restart() {
    run_without_rollup_nodes(async |mut cluster, stored, [complete, omitting]| {
        stored.add_snapshot(&cluster, &cluster.keys.verifiers[2], &omitting, 1);
        stored.serve_from(&cluster, &VALIDATORS);
        cluster.withhold_batches();
        for _ in 0..2 {
            cluster.start_host(OPERATOR).await;
            cluster.assert_first_balance(OPERATOR, 5).await;
            cluster.sleep_ms(10_000).await;
            let history = cluster.get_history(OPERATOR);
            assert!(history.is_backfill_pending() && history.get_queue_indexes(QUEUE).start == 1);
        }
        stored.add_snapshot(&cluster, &cluster.keys.verifiers[0], &complete, 1);
        cluster.wait_for_backfill(OPERATOR).await;
        assert_eq!(cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap().entries.len(), 1);
    });
}

#[test]
fn one_verifiers_snapshot_is_not_used_while_a_replay_is_possible() {
    run_without_rollup_nodes(async |mut cluster, stored, [_, omitting]| {
        stored.add_snapshot(&cluster, &cluster.keys.verifiers[2], &omitting, 1);
        stored.serve_from(&cluster, &VALIDATORS);
        cluster.start_host(OPERATOR).await;
        cluster.assert_first_balance(OPERATOR, 5).await;
        assert_eq!(cluster.get_history(OPERATOR).get_import_count(), 0);
    });
}

#[test]
fn neither_an_oversized_snapshot_nor_a_storage_nodes_own_is_downloaded() {
    for is_oversized in [true, false] {
        run_without_rollup_nodes(async |mut cluster, stored, [complete, _]| {
            let (signer, chunk_count, hosts) = match is_oversized {
                true => (&cluster.keys.verifiers[2], 1_000, &VALIDATORS[..]),
                false => (&cluster.keys.validators[0], 1, &VALIDATORS[..1]),
            };
            stored.add_snapshot(&cluster, signer, &complete, chunk_count);
            stored.serve_from(&cluster, hosts);
            cluster.withhold_batches();
            cluster.start_host(OPERATOR).await;
            cluster.sleep_ms(10_000).await;
            assert_eq!(stored.download_count.load(Relaxed), 0);
        });
    }
}

/// Runs `test` with an older snapshot from each verifier, and the number of a later block. The batches before that snapshot are
/// pruned, and a newest snapshot is stored, from which a rebuilt node starts.
fn run_with_older_snapshots(
    test: impl AsyncFnOnce(Cluster, Arc<StoredSnapshots>, Vec<Signed<SnapshotDescriptor>>, u64),
) {
    let configure = |config: &mut interlane_rollup::Config| {
        configure_earlier_rules(config);
        Arc::make_mut(&mut config.genesis).parameters.verifier_change_delay = 20;
    };
    run_configured_cluster(configure, async |mut cluster| {
        let (stored, pruned_batches) = (Arc::<StoredSnapshots>::default(), Arc::new(Mutex::new(Vec::new())));
        let (uploads, is_pruning) = (pruned_batches.clone(), Arc::new(AtomicBool::new(true)));
        let is_recording = is_pruning.clone();
        cluster.networks[VALIDATORS[0]].intercept_requests::<UploadBatches>(Direction::Incoming, move |_, request| {
            uploads.lock().extend(request.batches.iter().filter(|_| is_recording.load(Relaxed)).cloned());
            Some(request)
        });
        let store_snapshots = async |cluster: &mut Cluster| {
            cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 10).await;
            cluster.sleep_ms(2_000).await;
            let snapshot = encode_snapshot(cluster, 0).await;
            cluster.keys.verifiers.iter().for_each(|key| stored.add_snapshot(cluster, key, &snapshot, 1));
            is_pruning.store(false, Relaxed);
            snapshot.0
        };
        let older_number = store_snapshots(&mut cluster).await;
        let older = std::mem::take(&mut *stored.descriptors.lock());
        store_snapshots(&mut cluster).await;
        stored.serve_from(&cluster, &VALIDATORS);
        for host in VALIDATORS {
            let pruned_batches = pruned_batches.clone();
            cluster.networks[host].intercept_responses::<GetBatches>(Direction::Outgoing, move |_, batches| {
                let is_retained = |batch: &Batch| !pruned_batches.lock().contains(batch);
                Some(batches.into_iter().map(|batch| batch.filter(is_retained)).collect())
            });
        }
        test(cluster, stored, older, older_number + 1).await;
    });
}

fn list_older_snapshots(cluster: &Cluster, host: &str, descriptors: Vec<Signed<SnapshotDescriptor>>) {
    cluster.networks[host].divert_calls(move |_, ListOlderSnapshots(chain)| {
        (chain == SOURCE).then(|| std::future::ready(Ok(descriptors.clone())))
    });
}

/// Starts the operator with an empty disk while all other rollup nodes are down, and returns its history once it serves requests.
async fn rebuild_only_node(cluster: &mut Cluster) -> ChainHistory {
    ROLLUP_HOSTS.iter().for_each(|host| cluster.simulation.wipe_disk(host));
    cluster.start_host(OPERATOR).await;
    cluster.assert_first_balance(OPERATOR, 0).await;
    cluster.get_history(OPERATOR)
}

#[test]
fn a_replay_waits_for_the_only_storage_node_with_older_snapshots() {
    run_with_older_snapshots(async |mut cluster, _, older, number| {
        let (network, is_running) = (&cluster.networks[VALIDATORS[0]], Arc::new(AtomicBool::new(false)));
        let should_respond = is_running.clone();
        network.intercept_requests::<ListOlderSnapshots>(Direction::Incoming, move |_, request| {
            should_respond.load(Relaxed).then_some(request)
        });
        list_older_snapshots(&cluster, VALIDATORS[0], older);
        let history = rebuild_only_node(&mut cluster).await;
        cluster.sleep_ms(20_000).await;
        assert!(history.get_earliest_number() > number, "expected no replay yet");
        is_running.store(true, Relaxed);
        cluster.simulation.wait_until(TIMEOUT, || history.get_earliest_number() <= number).await;
    });
}

/// Lets only the first storage node list the older snapshots, whose signers are then replaced. The last one lists what `forge`
/// makes of them, and withholds those chunks. Checks that the operator restores its blocks within `timeout`, and returns the
/// number of requests for a withheld chunk.
fn count_withheld_requests(
    timeout: Duration,
    forge: impl FnOnce(&Cluster, &SnapshotDescriptor) -> Vec<Signed<SnapshotDescriptor>>,
) -> usize {
    let request_count = Arc::new(AtomicUsize::new(0));
    run_with_older_snapshots(async |mut cluster, _, older, number| {
        cluster.replace_verifiers_by_operator().await;
        let template = SnapshotDescriptor { chunk_hashes: vec![Hash::ZERO], ..older[0].value.clone() };
        list_older_snapshots(&cluster, VALIDATORS[3], forge(&cluster, &template));
        list_older_snapshots(&cluster, VALIDATORS[0], older);
        let (network, counter) = (&cluster.networks[VALIDATORS[3]], request_count.clone());
        network.intercept_requests::<GetStoredSnapshotChunk>(Direction::Incoming, move |_, request| {
            counter.fetch_add(usize::from(request.hash == Hash::ZERO), Relaxed);
            (request.hash != Hash::ZERO).then_some(request)
        });
        let history = rebuild_only_node(&mut cluster).await;
        cluster.simulation.wait_until(timeout, || history.get_earliest_number() == number).await;
    });
    request_count.load(Relaxed)
}

#[test]
fn a_replay_uses_the_snapshots_of_former_verifiers_and_none_that_a_storage_node_lists_under_its_own_key() {
    let request_count = count_withheld_requests(Duration::from_secs(8), |cluster, template| {
        let descriptor = SnapshotDescriptor { block_number: template.block_number - 1, ..template.clone() };
        vec![cluster.keys.validators[3].sign(cluster.keys.id(), descriptor)]
    });
    assert_eq!(request_count, 0);
}

#[test]
fn a_storage_node_that_withholds_the_chunks_of_many_snapshots_delays_a_replay_by_one_timeout() {
    let request_count = count_withheld_requests(Duration::from_secs(18), |cluster, template| {
        // All are tried before those of the correct member.
        let create_descriptor = |base_height| {
            let descriptor =
                SnapshotDescriptor { base_height, block_number: template.block_number - 1, ..template.clone() };
            cluster.keys.verifiers[2].sign(cluster.keys.id(), descriptor)
        };
        (1..=50).map(create_descriptor).collect()
    });
    assert_eq!(request_count, 1);
}
