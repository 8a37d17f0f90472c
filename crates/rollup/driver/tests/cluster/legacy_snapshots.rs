//! Rebuilds from the snapshots that verifiers of earlier releases have uploaded, of which some are false.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use interlane_execution::read_release_count;
use interlane_primitives::{Bytes, Hash, NodeKey, RulesSchedule, RulesVersion, Signed, codec};
use interlane_rollup::HeaderAge;
use interlane_wire::storage::{GetStoredSnapshotChunk, ListStoredSnapshots, SnapshotDescriptor};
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

/// Runs `test` with a complete snapshot and one that omits the only message, which is undelivered. All rollup nodes are down.
fn run_without_rollup_nodes(test: impl AsyncFnOnce(Cluster, Arc<StoredSnapshots>, [(u64, Bytes); 2])) {
    let configure = |config: &mut interlane_rollup::Config| {
        config.max_replay_duration = Duration::ZERO;
        Arc::make_mut(&mut config.genesis).registry.rules = RulesSchedule::from_genesis_version(RulesVersion::V3);
    };
    run_configured_cluster(configure, async |mut cluster| {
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
