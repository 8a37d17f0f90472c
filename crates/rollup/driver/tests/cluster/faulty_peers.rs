//! One sequencer or operator that imitates progress. Durations are in simulated time.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use interlane_availability::certify_batches;
use interlane_network::{Direction, Network};
use interlane_primitives::{
    AvailabilityCertificate, Batch, BatchInfo, Hash, Hashable, Manifest, Parameters, QueueId, QueueKind, Slot,
    SlotEntry, SlotInput, SlotTip, Usage,
};
use interlane_wire::base::PostSlots;
use interlane_wire::rollup::{GetDeliveries, QueueRange};
use interlane_wire::sequencer::{
    RequestSlots, SequencerUpdate, ShareCertificates, ShareLosingSlot, ShareSlot, SubscribeSequencer,
};
use interlane_wire::storage::UploadBatches;

use crate::harness::*;
use crate::traffic::count_requests;

/// Replaces the slots of the first leader. The validators get slots of `posted`, and the sequencers slots of `shared`.
fn replace_leader_slots(cluster: &Cluster, posted: Vec<SlotEntry>, shared: Vec<SlotEntry>) {
    let (key, genesis) = (cluster.keys.sequencers[0].clone(), cluster.config.genesis.clone());
    let (runtime, observer) = (cluster.simulation.start_process("faulty-leader"), cluster.nodes[VERIFIERS[2]].clone());
    let network = Network::from_genesis(&runtime, &genesis, Some(key.clone()));
    cluster.networks[SEQUENCERS[0]].intercept_requests::<PostSlots>(Direction::Outgoing, |_, _| None);
    cluster.networks[SEQUENCERS[0]].intercept_requests::<RequestSlots>(Direction::Incoming, |_, _| None);
    // The leader's process would report its own equivocation.
    cluster.networks[SEQUENCERS[0]].intercept_requests::<ShareLosingSlot>(Direction::Incoming, |_, _| None);
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    cluster.networks[SEQUENCERS[0]].intercept_requests(Direction::Outgoing, move |_, ShareSlot(slot)| {
        sender.send(slot.header.value).ok();
        None
    });
    runtime.spawn(async move {
        let mut tip = None;
        while let Some(header) = receiver.recv().await {
            let first_parent = SlotTip { number: header.number - 1, hash: header.parent_hash, ..header.to_tip() };
            let (parent, head) = (tip.unwrap_or(first_parent), observer.get_base_head().header.clone());
            if parent.number > head.slot_tip.number + 2 && tip.is_some() {
                continue;
            }
            let sign_slot = |parent: SlotTip, entries: &[SlotEntry]| {
                let (network_id, timestamp_ms) = (network.network_id(), header.timestamp_ms.max(parent.timestamp_ms));
                Arc::new(Slot::sign(
                    &key,
                    network_id,
                    header.epoch_id,
                    &parent,
                    timestamp_ms,
                    header.anchor,
                    entries.to_vec(),
                ))
            };
            let is_decoy = posted != shared;
            let posted = sign_slot(parent, &posted);
            // A decoy succeeds the posted slot, so that one is pending whichever slot is the base layer's tip.
            let shared = if is_decoy { sign_slot(posted.header.value.to_tip(), &shared) } else { posted.clone() };
            tip = Some(posted.header.value.to_tip());
            network.broadcast(&genesis.registry.sequencers[1..], &ShareSlot(shared));
            network.broadcast(&genesis.validators, &PostSlots(vec![posted]));
        }
    });
}

#[test]
fn a_leader_whose_shared_slots_never_reach_the_base_layer_is_replaced() {
    run_cluster(async |mut cluster| {
        cluster.sleep_ms(500).await;
        let usage = Usage { bytes: 1 << 40, gas: 1 << 40 };
        let batches = vec![BatchInfo { chain: SOURCE, digest: Hash::ZERO, usage, min_anchor: 0 }];
        let manifest = Manifest { storage_group: 0, expiry_height: 0, batches };
        let certificate = Arc::new(AvailabilityCertificate { manifest, signatures: Vec::new() });
        replace_leader_slots(&cluster, Vec::new(), vec![SlotEntry { certificate, batch_indexes: vec![0] }]);
        cluster.sleep_ms(300).await;
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 3).await;
        cluster.sleep_ms(2_500).await;
        assert_eq!(cluster.get_balance(OPERATOR, SOURCE), Some(3));
        assert_eq!(cluster.get_base_head().epoch.number, 1);
    });
}

#[test]
fn a_leader_that_fills_a_cap_with_its_own_batches_is_replaced() {
    run_configured_cluster(use_default_parameters, async |mut cluster| {
        cluster.sleep_ms(500).await;
        let (batch, gas) = (Batch(vec![0].into()), Parameters::default().max_uncommitted.gas / 16);
        let usage = Usage { bytes: 1, gas };
        let info = BatchInfo { chain: SOURCE, digest: batch.compute_hash(), usage, min_anchor: 0 };
        let expiry_height = cluster.get_base_head().height + 400;
        let manifest = Manifest { storage_group: 0, expiry_height, batches: vec![info; 7] };
        let upload = UploadBatches { manifest, batches: vec![batch; 7] };
        let certificate = certify_batches(&cluster.networks[SEQUENCERS[0]], &cluster.keys.genesis.validators, &upload);
        let entry = SlotEntry { certificate: certificate.await.unwrap().into(), batch_indexes: (0..7).collect() };
        replace_leader_slots(&cluster, vec![entry.clone()], vec![entry]);
        cluster.sleep_ms(300).await;
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 3).await;
        cluster.sleep_ms(10_000).await;
        assert_eq!(cluster.get_balance(OPERATOR, SOURCE), Some(3));
    });
}

fn use_default_parameters(config: &mut interlane_rollup::Config) {
    Arc::make_mut(&mut config.genesis).parameters = Parameters::default();
}

/// Makes `host` receive, with each update of `sequencer` about [`DESTINATION`], a preview of its first batch of
/// [`SOURCE`]. The preview's slot number is `get_slot_number` of the base layer's.
fn inject_previews(cluster: &Cluster, host: &str, sequencer: &str, get_slot_number: fn(u64) -> u64) {
    let (sequencer, node) = (cluster.get_node_id(sequencer), cluster.nodes[host].clone());
    let first_batch = OnceLock::new();
    cluster.networks[host].intercept_responses::<SubscribeSequencer>(Direction::Incoming, move |peer, update| {
        if peer != sequencer {
            return Some(update);
        }
        if let SequencerUpdate::Batches(batches) = &update
            && let Some((_, announced)) = batches.iter().find(|(chain, _)| *chain == SOURCE)
        {
            let usage = Usage { bytes: announced.batch.0.len() as u64, gas: 200_000 };
            first_batch.get_or_init(|| BatchInfo {
                chain: SOURCE,
                digest: announced.batch.compute_hash(),
                usage,
                min_anchor: 0,
            });
            return Some(update);
        }
        let head = node.get_base_head().header.clone();
        let slot = SlotInput {
            slot_number: get_slot_number(head.slot_tip.number),
            epoch_id: head.epoch.id,
            timestamp_ms: head.timestamp_ms,
            anchor: head.get_finalized(),
            batches: vec![*first_batch.get()?],
        };
        Some(SequencerUpdate::Slot(vec![(SOURCE, slot)]))
    });
}

/// Runs `test` with a preferred batcher of [`SOURCE`], `SEQUENCERS[2]`, whose batches are never ordered.
fn run_with_faulty_batcher(test: impl AsyncFnOnce(Cluster)) {
    let configure = |config: &mut interlane_rollup::Config| {
        use_default_parameters(config);
        let chains = &mut Arc::make_mut(&mut config.genesis).registry.chains;
        (chains[1].batchers, chains[2].batchers) = (vec![2, 1], vec![1, 2]);
    };
    run_configured_cluster(configure, async |cluster| {
        cluster.sleep_ms(500).await;
        cluster.networks[SEQUENCERS[2]].intercept_requests::<ShareCertificates>(Direction::Outgoing, |_, _| None);
        test(cluster).await;
    });
}

#[test]
fn a_batcher_that_only_previews_transactions_is_replaced() {
    for get_slot_number in [|number| number + (1 << 40), |number| number + 10] {
        run_with_faulty_batcher(async |mut cluster| {
            inject_previews(&cluster, OPERATOR, SEQUENCERS[2], get_slot_number);
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
            cluster.send_payments(OPERATOR, DESTINATION, DESTINATION, 250).await;
            assert_eq!(cluster.get_balance(OPERATOR, SOURCE), Some(1));
        });
    }
}

#[test]
fn a_preview_waits_for_the_job_of_the_preview_that_it_displaced() {
    run_with_faulty_batcher(async |mut cluster| {
        let host = VERIFIERS[0];
        inject_previews(&cluster, host, SEQUENCERS[2], |number| (1 << 40) - number);
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
        cluster.sleep_ms(100).await;
        cluster.simulation.kill_process(OPERATOR);
        cluster.simulation.set_job_delay(host, Duration::from_millis(700));
        for _ in 0..2 {
            cluster.send_payments(VERIFIERS[1], DESTINATION, DESTINATION, 1).await;
            cluster.sleep_ms(130).await;
        }
        // Concurrent jobs would both have ended 1,200 ms after the first preview.
        cluster.sleep_ms(900).await;
        assert_eq!(cluster.get_pending_balance(host), 0);
        cluster.sleep_ms(500).await;
        assert_eq!(cluster.get_pending_balance(host), 1);
    });
}

#[test]
fn a_relayer_asks_another_node_after_a_truncated_delivery() {
    run_cluster(async |mut cluster| {
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 100).await;
        cluster.networks[OPERATOR].intercept_requests::<GetDeliveries>(Direction::Incoming, |_, mut request| {
            request.ranges.iter_mut().for_each(|range| range.end = range.start + 1);
            Some(request)
        });
        let network = cluster.connect_relayer(0);
        let fetch_count = count_requests::<GetDeliveries>(&network);
        cluster.start_relayer(&network, Default::default());
        cluster.wait_for_balance(&ROLLUP_HOSTS, DESTINATION, 100).await;
        assert!(fetch_count.load(Relaxed) < 20, "{fetch_count:?} fetches");
    });
}

#[test]
fn a_relayer_asks_another_node_after_a_proof_under_an_expired_header() {
    run_configured_cluster(use_default_parameters, async |mut cluster| {
        let network = cluster.connect_relayer(0);
        // Every answer is empty until `response` is set. The first node to answer after that always repeats it.
        let (response, faulty_node) = (Arc::new(OnceLock::new()), OnceLock::new());
        let shared_response = response.clone();
        network.intercept_responses::<GetDeliveries>(Direction::Incoming, move |node, deliveries| {
            let Some(expired) = shared_response.get().cloned() else { return Some(Vec::new()) };
            Some(if node == *faulty_node.get_or_init(|| node) { vec![Ok(expired)] } else { deliveries })
        });
        cluster.start_relayer(&network, Default::default());
        cluster.sleep_ms(500).await;
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
        cluster.sleep_ms(500).await;
        let expired = cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();
        let parameters = cluster.config.genesis.parameters;
        cluster.sleep_ms(parameters.proof_window * parameters.block_time_ms).await;
        response.set(expired).unwrap();
        cluster.sleep_ms(1_200).await;
        assert_eq!(cluster.get_balance(OPERATOR, DESTINATION), Some(1));
    });
}

#[test]
fn a_false_preview_does_not_count_as_the_ordering_of_a_batch() {
    run_with_faulty_batcher(async |mut cluster| {
        inject_previews(&cluster, OPERATOR, SEQUENCERS[2], |number| number + (1 << 40));
        let handle = cluster.get_chain(OPERATOR, SOURCE);
        let mut results = handle.submit_transactions(vec![cluster.sign_payment(SOURCE, SOURCE)]).await;
        cluster.send_payments(OPERATOR, DESTINATION, DESTINATION, 10).await;
        assert_eq!(cluster.get_pending_balance(OPERATOR), 1, "expected an executed preview");
        assert!(!handle.pool().wait_for_execution(&mut results).await);
        cluster.wait_for_balance(&[OPERATOR], SOURCE, 1).await;
        assert!(handle.pool().wait_for_execution(&mut results).await);
    });
}

#[test]
fn one_peers_backlog_of_delivery_requests_does_not_delay_another() {
    run_cluster(async |mut cluster| {
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
        cluster.sleep_ms(1_000).await;
        cluster.simulation.set_job_delay(OPERATOR, Duration::from_millis(50));
        let queue = QueueId { producer: SOURCE, consumer: DESTINATION, kind: QueueKind::Messages };
        let request = GetDeliveries { header: None, ranges: vec![QueueRange { queue, start: 0, end: 1 }] };
        let (node, runtime) = (cluster.get_node_id(OPERATOR), cluster.simulation.start_process("flooder"));
        let flooder = Network::from_genesis(&runtime, &cluster.keys.genesis, None);
        let _flood = Vec::from_iter((0..2_000).map(|_| flooder.call(node, &request, TIMEOUT)));
        cluster.sleep_ms(100).await;
        let response = cluster.client.call(node, &request, Duration::from_millis(500)).await.unwrap();
        assert!(response[0].is_ok());
    });
}
