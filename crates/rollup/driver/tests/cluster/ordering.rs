//! The shared sequencer under faults of its leader, its batchers and the base layer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use interlane_availability::certify_batches;
use interlane_execution::UnsignedTransaction;
use interlane_network::{Direction, Network};
use interlane_primitives::{Batch, BatchInfo, Bytes, Fault, Hash, Hashable, Manifest, Parameters, Slot, Usage};
use interlane_wire::base::{ChainFilter, PostEpochVote, PostSlots, SubscribeBase};
use interlane_wire::sequencer::{RequestSlots, ShareCertificates, ShareSlot, ShareSlotPart, SubmitTransactions};
use interlane_wire::storage::UploadBatches;

use crate::harness::*;
use crate::traffic::count_requests;

/// Submits to a batcher directly, so that no rollup node submits the transactions again.
async fn submit_once(cluster: &mut Cluster, batcher: &str, count: usize) {
    for _ in 0..count {
        let request = SubmitTransactions(vec![(SOURCE, vec![cluster.sign_payment(SOURCE, SOURCE).into()])]);
        let refusals = cluster.networks[OPERATOR].call(cluster.get_node_id(batcher), &request, TIMEOUT).await;
        assert_eq!(refusals, Ok(Vec::new()));
        cluster.sleep_ms(20).await;
    }
}

/// Kills the first leader, and starts it again in the background after `outage_ms`.
fn restart_leader(cluster: &Cluster, outage_ms: u64) {
    let (simulation, genesis) = (cluster.simulation.clone(), cluster.config.genesis.clone());
    let key = cluster.keys.sequencers[0].clone();
    simulation.kill_process(SEQUENCERS[0]);
    cluster.simulation.runtime().spawn(async move {
        simulation.sleep(Duration::from_millis(outage_ms)).await;
        let network = Network::from_genesis(&simulation.start_process(SEQUENCERS[0]), &genesis, Some(key));
        interlane_sequencer::start(&network, genesis, Default::default()).unwrap();
        network.listen(&format!("{}:1", SEQUENCERS[0])).unwrap();
    });
}

#[test]
fn a_payment_takes_two_finality_waits_and_no_epoch_ends() {
    run_cluster(async |mut cluster| {
        let relayer = cluster.start_default_relayer();
        cluster.sleep_ms(1500).await;
        let report = cluster.run_traffic(async |_| {}).await;
        assert!(report.max_latency < Duration::from_millis(625), "{report:?}");
        assert_eq!(cluster.get_base_head().epoch.number, 0);
        assert_eq!(relayer.get_status().unwrap().submitted_count, 100);
    });
}

#[test]
fn f22_a_killed_leader_is_replaced_and_rejoins() {
    run_cluster(async |mut cluster| {
        cluster.start_default_relayer();
        let report = cluster.run_traffic(async |cluster| cluster.simulation.kill_process(SEQUENCERS[0])).await;
        assert!(report.max_stall < Duration::from_millis(500), "{report:?}");
        let mut vote_count = Arc::default();
        cluster
            .run_traffic(async |cluster| {
                cluster.start_host(SEQUENCERS[0]).await;
                vote_count = count_requests::<PostEpochVote>(&cluster.networks[SEQUENCERS[0]]);
            })
            .await;
        assert_eq!(vote_count.load(Relaxed), 0);
        assert_eq!(cluster.get_base_head().epoch.number, 1);
    });
}

#[test]
fn a_leader_that_restarts_at_once_delays_payments_no_more_than_a_dead_one() {
    for batchers in [[0, 1, 2], [2, 0, 1]] {
        for outage_ms in [90, 180] {
            let configure = |config: &mut interlane_rollup::Config| {
                let rollups = &mut Arc::make_mut(&mut config.genesis).registry.chains[1..];
                rollups.iter_mut().for_each(|spec| spec.batchers = batchers.into());
            };
            run_configured_cluster(configure, async |mut cluster| {
                cluster.start_default_relayer();
                let report = cluster.run_traffic(async |cluster| restart_leader(cluster, outage_ms)).await;
                assert!(
                    report.max_latency < Duration::from_millis(850),
                    "batchers {batchers:?}, outage of {outage_ms} ms: {report:?}"
                );
            });
        }
    }
}

#[test]
fn f22_an_isolated_leader_is_fenced_when_its_slots_arrive_late() {
    run_cluster(async |mut cluster| {
        cluster.start_default_relayer();
        let report = cluster
            .run_traffic(async |cluster| {
                let simulation = cluster.simulation.clone();
                simulation.set_isolated(SEQUENCERS[0], true);
                cluster.simulation.runtime().spawn(async move {
                    simulation.sleep(Duration::from_millis(700)).await;
                    simulation.heal_partitions();
                });
            })
            .await;
        assert!(report.max_stall < Duration::from_millis(500), "{report:?}");
        assert_eq!(cluster.get_base_head().epoch.number, 1);
    });
}

#[test]
fn the_last_sequencer_leads_after_the_leader_timeout() {
    run_cluster(async |mut cluster| {
        SEQUENCERS[..2].iter().for_each(|host| cluster.simulation.kill_process(host));
        cluster.sleep_ms(200).await;
        submit_once(&mut cluster, SEQUENCERS[2], 10).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 10).await;
        assert_eq!(cluster.get_base_head().epoch.leader, cluster.get_node_id(SEQUENCERS[2]));
    });
}

#[test]
fn f22_the_batches_of_lost_slots_are_ordered_again_in_their_order() {
    run_cluster(async |mut cluster| {
        cluster.sleep_ms(200).await;
        cluster.networks[SEQUENCERS[0]].intercept_requests::<PostSlots>(Direction::Outgoing, |_, _| None);
        submit_once(&mut cluster, SEQUENCERS[0], 5).await;
        cluster.sleep_ms(20).await;
        cluster.simulation.kill_process(SEQUENCERS[0]);
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 5).await;
    });
}

#[test]
fn lost_slot_notifications_end_no_epoch() {
    run_cluster(async |mut cluster| {
        cluster.sleep_ms(200).await;
        let sent_count = AtomicU64::new(0);
        cluster.networks[SEQUENCERS[0]].intercept_requests::<ShareSlot>(Direction::Outgoing, move |_, request| {
            (!(10..16).contains(&sent_count.fetch_add(1, Relaxed))).then_some(request)
        });
        submit_once(&mut cluster, SEQUENCERS[1], 40).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 40).await;
        assert_eq!(cluster.get_base_head().epoch.number, 0);
    });
}

#[test]
fn f16_a_leader_that_omits_a_batcher_is_replaced() {
    run_cluster(async |mut cluster| {
        cluster.sleep_ms(200).await;
        cluster.networks[SEQUENCERS[0]].intercept_requests::<ShareCertificates>(Direction::Incoming, |_, _| None);
        submit_once(&mut cluster, SEQUENCERS[2], 5).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 5).await;
        assert_eq!(cluster.get_base_head().epoch.number, 1);
    });
}

#[test]
fn a_lying_batcher_cannot_end_an_epoch() {
    run_cluster(async |mut cluster| {
        cluster.sleep_ms(200).await;
        let (liar, leader) = (cluster.networks[SEQUENCERS[2]].clone(), cluster.get_node_id(SEQUENCERS[0]));
        let info = BatchInfo { chain: SOURCE, digest: Hash::ZERO, usage: Usage::default(), min_anchor: 0 };
        let expiry_height = cluster.get_base_head().height + 60;
        let certify_batch = |info| cluster.keys.certify_batches(vec![info], expiry_height).certificate;
        let mut unsigned = certify_batch(info);
        Arc::make_mut(&mut unsigned).signatures.pop();
        let certificates = vec![
            unsigned,
            certify_batch(BatchInfo { min_anchor: u64::MAX, ..info }),
            certify_batch(BatchInfo { chain: LEDGER, ..info }),
            certify_batch(BatchInfo { usage: Usage { bytes: 0, gas: u64::MAX }, ..info }),
        ];
        liar.broadcast(
            &cluster.keys.genesis.registry.sequencers,
            &ShareCertificates { certificates, is_forwarded: false },
        );
        liar.intercept_requests::<ShareCertificates>(Direction::Outgoing, move |peer, request| {
            (peer != leader).then_some(request)
        });

        submit_once(&mut cluster, SEQUENCERS[2], 30).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 30).await;
        assert_eq!(cluster.get_base_head().epoch.number, 0);
    });
}

#[test]
fn neither_many_anchors_nor_other_signatures_repeat_a_certificate_in_slots() {
    run_cluster(async |mut cluster| {
        cluster.sleep_ms(200).await;
        let (liar, height) = (cluster.networks[SEQUENCERS[2]].clone(), cluster.get_base_head().height);
        let entry_count = Arc::new(AtomicU64::new(0));
        let counter = entry_count.clone();
        cluster.networks[SEQUENCERS[1]].intercept_requests::<ShareSlot>(Direction::Incoming, move |_, request| {
            let entries =
                request.0.entries.iter().filter(|entry| entry.batches().any(|batch| batch.chain == DESTINATION));
            counter.fetch_add(entries.count() as u64, Relaxed);
            Some(request)
        });
        let certify_anchors = |count| {
            let info = BatchInfo { chain: DESTINATION, digest: Hash::ZERO, usage: Usage::default(), min_anchor: 0 };
            let batches = (0..count).map(|index| BatchInfo { min_anchor: height + 2 * index, ..info }).collect();
            cluster.keys.certify_batches(batches, height + 110).certificate
        };
        let [mut forged, mut reordered, valid] = [(); 3].map(|()| certify_anchors(1));
        Arc::make_mut(&mut forged).signatures.pop();
        Arc::make_mut(&mut reordered).signatures.reverse();
        let certificates = vec![forged, valid, reordered, certify_anchors(30)];
        liar.broadcast(
            &cluster.keys.genesis.registry.sequencers,
            &ShareCertificates { certificates, is_forwarded: false },
        );

        submit_once(&mut cluster, SEQUENCERS[1], 100).await;
        cluster.wait_for_balance(&[OPERATOR], SOURCE, 100).await;
        assert_eq!((entry_count.load(Relaxed), cluster.get_base_head().epoch.number), (1, 0));
    });
}

#[test]
fn empty_batches_that_declare_much_gas_delay_no_other_batcher() {
    run_cluster(async |mut cluster| {
        cluster.sleep_ms(200).await;
        let (liar, batch) = (&cluster.networks[SEQUENCERS[2]], Batch::from_items(&[]));
        let usage = Usage { bytes: batch.0.len() as u64, gas: 1_000_000_000 };
        let info = BatchInfo { chain: SOURCE, digest: batch.compute_hash(), usage, min_anchor: 0 };
        let manifest = Manifest {
            storage_group: 0,
            expiry_height: cluster.get_base_head().height + 110,
            batches: vec![info; 1000],
        };
        let upload = UploadBatches { manifest, batches: vec![batch; 1000] };
        let certificate = certify_batches(liar, &cluster.keys.genesis.validators, &upload).await;
        liar.broadcast(
            &cluster.keys.genesis.registry.sequencers,
            &ShareCertificates { certificates: vec![certificate.unwrap().into()], is_forwarded: false },
        );
        cluster.sleep_ms(100).await;

        submit_once(&mut cluster, SEQUENCERS[1], 10).await;
        cluster.sleep_ms(500).await;
        assert_eq!(cluster.get_balance(OPERATOR, SOURCE), Some(10));
        assert_eq!(cluster.get_base_head().epoch.number, 0);
    });
}

#[test]
fn a_sequencer_that_keeps_the_cap_full_gets_only_its_share() {
    for (min_anchor, gas, receivers) in
        [(1, 1_000_000_000, 0), (0, 500_000_000, 0), (1, 50_000_000, 0), (0, 1_000_000_000, 1)]
    {
        run_cluster(async |mut cluster| {
            cluster.sleep_ms(500).await;
            let (byzantine, batch) = (cluster.networks[SEQUENCERS[2]].clone(), Batch(vec![0].into()));
            let usage = Usage { bytes: 1, gas };
            let info = BatchInfo { chain: SOURCE, digest: batch.compute_hash(), usage, min_anchor };
            let expiry_height = cluster.get_base_head().height + 110;
            let manifest = Manifest { storage_group: 0, expiry_height, batches: vec![info; 2000] };
            let mut upload = UploadBatches { manifest, batches: vec![batch; 2000] };
            for _ in 0..5 {
                upload.manifest.expiry_height += 1;
                let certificate = certify_batches(&byzantine, &cluster.keys.genesis.validators, &upload).await;
                let shared = ShareCertificates { certificates: vec![certificate.unwrap().into()], is_forwarded: false };
                // Without the leader among the receivers, the correct batcher forwards the certificate.
                byzantine.broadcast(&cluster.keys.genesis.registry.sequencers[receivers..], &shared);
            }
            cluster.sleep_ms(500).await;

            submit_once(&mut cluster, SEQUENCERS[1], 10).await;
            cluster.sleep_ms(600).await;
            assert_eq!(cluster.get_balance(OPERATOR, SOURCE), Some(10), "min_anchor {min_anchor}, gas {gas}");
        });
    }
}

#[test]
fn an_operator_that_submits_unsigned_items_gets_only_its_share() {
    for (gas, expected_refusal) in [(1_000_000_000u32, None), (1 << 24, Some("waits for a batch"))] {
        run_cluster(async |mut cluster| {
            cluster.sleep_ms(200).await;
            // A list of a nonce, a gas price and a gas limit.
            let create_item = |index: u32| {
                let fields = [&[0xcb, 0x84][..], &(index | 1 << 31).to_be_bytes(), &[0x01, 0x84], &gas.to_be_bytes()];
                Bytes::from(fields.concat()).into()
            };
            let create_request = |count| SubmitTransactions(vec![(SOURCE, (0..count).map(create_item).collect())]);
            for batcher in SEQUENCERS.map(|host| cluster.get_node_id(host)) {
                let submit_items = async |count| {
                    let refusals = cluster.networks[OPERATOR].call(batcher, &create_request(count), TIMEOUT).await;
                    refusals.unwrap().pop().map(|(_, refusal)| refusal.to_string())
                };
                assert!(submit_items(200_000).await.unwrap().contains("the maximum is"));
                assert_eq!(submit_items(80_000).await, None);
                let refusal = submit_items(1).await;
                assert_eq!(refusal.is_some(), expected_refusal.is_some());
                assert!(refusal.zip(expected_refusal).is_none_or(|(actual, expected)| actual.contains(expected)));
            }
            cluster.sleep_ms(500).await;

            cluster.send_payments(VERIFIERS[0], SOURCE, SOURCE, 10).await;
            cluster.sleep_ms(800).await;
            assert_eq!(cluster.get_balance(VERIFIERS[0], SOURCE), Some(10), "gas {gas}");
        });
    }
}

#[test]
fn the_return_of_a_leaders_host_after_a_long_partition_ends_no_epoch() {
    let use_default_windows =
        |config: &mut interlane_rollup::Config| Arc::make_mut(&mut config.genesis).parameters = Parameters::default();
    run_configured_cluster(use_default_windows, async |mut cluster| {
        cluster.sleep_ms(1000).await;
        submit_once(&mut cluster, SEQUENCERS[0], 10).await;
        cluster.sleep_ms(100).await;
        [SEQUENCERS[0], VALIDATORS[0]].iter().for_each(|host| cluster.simulation.set_isolated(host, true));
        submit_once(&mut cluster, SEQUENCERS[2], 500).await;
        let vote_counts = SEQUENCERS.map(|host| count_requests::<PostEpochVote>(&cluster.networks[host]));
        let request_count = count_requests::<RequestSlots>(&cluster.networks[SEQUENCERS[0]]);
        cluster.simulation.heal_partitions();
        submit_once(&mut cluster, SEQUENCERS[2], 200).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 710).await;
        assert!(request_count.load(Relaxed) < 20, "{request_count:?} requests for slots");
        assert_eq!(vote_counts.map(|count| count.load(Relaxed)), [0; 3]);
        assert_eq!(cluster.get_base_head().epoch.number, 1);
    });
}

#[test]
fn f22_a_leader_that_shows_one_peer_other_slots_is_replaced() {
    run_cluster(async |mut cluster| {
        cluster.start_default_relayer();
        let (key, network_id) = (cluster.keys.sequencers[0].clone(), cluster.keys.id());
        let (deceived, is_lying) = (cluster.get_node_id(SEQUENCERS[1]), Arc::new(AtomicBool::new(false)));
        let shared = is_lying.clone();
        cluster.networks[SEQUENCERS[0]].intercept_requests::<ShareSlot>(
            Direction::Outgoing,
            move |peer, ShareSlot(slot)| {
                let mut header = slot.header.value;
                header.timestamp_ms += u64::from(peer == deceived && shared.load(Relaxed));
                Some(ShareSlot(Arc::new(Slot { header: key.sign(network_id, header), entries: slot.entries.clone() })))
            },
        );
        cluster.run_traffic(async |_| is_lying.store(true, Relaxed)).await;
        assert_eq!(cluster.get_base_head().epoch.number, 1);
    });
}

#[test]
fn a_reorg_that_drops_a_new_epoch_loses_no_batch() {
    run_cluster(async |mut cluster| {
        cluster.sleep_ms(200).await;
        cluster.simulation.kill_process(SEQUENCERS[0]);
        submit_once(&mut cluster, SEQUENCERS[2], 5).await;
        cluster.simulation.wait_until(TIMEOUT, || cluster.get_base_head().epoch.number == 1).await;
        let dropped_epoch = cluster.get_base_head().epoch;
        submit_once(&mut cluster, SEQUENCERS[2], 3).await;
        cluster.request_fault(Fault::Reorg { depth: 3 });
        submit_once(&mut cluster, SEQUENCERS[2], 12).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 20).await;
        assert_ne!(cluster.get_base_head().epoch.id, dropped_epoch.id);
    });
}

#[test]
fn a_rollup_at_its_cap_refuses_transactions_and_delays_no_other() {
    run_cluster(async |mut cluster| {
        cluster.sleep_ms(200).await;
        VERIFIERS[..2].iter().for_each(|host| cluster.simulation.kill_process(host));
        let wallet = cluster.wallet.clone();
        // Each request declares a billion gas.
        let create_request = |index: u64| {
            let sign_transaction = |nonce| {
                let unsigned =
                    UnsignedTransaction { chain: DESTINATION, nonce, gas_limit: 10_000_000, ..Default::default() };
                wallet.sign_transaction(unsigned).into()
            };
            SubmitTransactions(vec![(DESTINATION, (100 * index..100 * (index + 1)).map(sign_transaction).collect())])
        };
        let (operator, batcher) = (cluster.networks[OPERATOR].clone(), cluster.get_node_id(SEQUENCERS[0]));
        let mut refusals = Vec::new();
        for nonce in 0..30 {
            refusals = operator.call(batcher, &create_request(nonce), TIMEOUT).await.unwrap();
            cluster.sleep_ms(20).await;
        }
        assert!(refusals[0].1.to_string().contains("behind its input"), "{refusals:?}");

        submit_once(&mut cluster, SEQUENCERS[0], 3).await;
        cluster.simulation.wait_until(TIMEOUT, || cluster.get_pending_balance(OPERATOR) == 3).await;
        cluster.start_host(VERIFIERS[0]).await;
        cluster.wait_for_balance(&[OPERATOR], SOURCE, 3).await;
        cluster.sleep_ms(500).await;
        let request = create_request(30);
        assert_eq!(operator.call(batcher, &request, TIMEOUT).await, Ok(Vec::new()));
        assert_eq!(cluster.get_base_head().epoch.number, 0);

        let refusals = cluster.client.call(batcher, &request, TIMEOUT).await.unwrap();
        assert!(refusals[0].1.to_string().contains("not an operator or verifier"), "{refusals:?}");
        let request = SubmitTransactions(vec![(SOURCE, Vec::new()); 2049]);
        let error = cluster.client.call(batcher, &request, TIMEOUT).await.map(drop).unwrap_err();
        assert!(error.to_string().contains("chain count is 2049"), "{error}");
    });
}

#[test]
fn a_batcher_that_never_leads_needs_only_its_part_of_each_slot() {
    let configure = |config: &mut interlane_rollup::Config| {
        let registry = &mut Arc::make_mut(&mut config.genesis).registry;
        registry.leader_count = 1;
        (registry.chains[1].batchers, registry.chains[2].batchers) = (vec![1], vec![2]);
    };
    run_configured_cluster(configure, async |mut cluster| {
        cluster.start_default_relayer();
        cluster.sleep_ms(1500).await;
        let (batcher, whole_count) =
            (cluster.networks[SEQUENCERS[1]].clone(), count_requests::<ShareSlot>(&cluster.networks[SEQUENCERS[0]]));
        let (upload_count, share_count) =
            (count_requests::<UploadBatches>(&batcher), count_requests::<ShareCertificates>(&batcher));
        batcher.intercept_requests::<ShareSlotPart>(Direction::Incoming, |_, part| {
            assert!(part.entries.iter().flat_map(|entry| entry.batches()).all(|batch| batch.chain == SOURCE));
            Some(part)
        });
        let report = cluster.run_traffic(async |_| {}).await;
        assert!(report.max_latency < Duration::from_millis(575), "{report:?}");
        assert_eq!(whole_count.load(Relaxed), 0);
        // The batcher saw each certificate ordered, and shared none again.
        assert_eq!(share_count.load(Relaxed), upload_count.load(Relaxed) / VALIDATORS.len() as u64);

        // A batcher of release 0.2.0 ignores parts, and asks for the whole slots.
        batcher.intercept_requests::<ShareSlotPart>(Direction::Incoming, |_, _| None);
        cluster.run_traffic(async |_| {}).await;
        assert!(whole_count.load(Relaxed) > 0);
    });
}

fn use_slow_blocks(config: &mut interlane_rollup::Config) {
    Arc::make_mut(&mut config.genesis).parameters = Parameters::new(6_000, 1);
}

#[test]
fn with_slow_blocks_a_silent_validator_delays_no_start_until_the_next_block() {
    run_configured_cluster(use_slow_blocks, async |cluster| {
        cluster.sleep_ms(30_000).await;
        cluster.networks[VALIDATORS[0]].intercept_responses::<SubscribeBase>(Direction::Outgoing, |_, _| None);
        let client = cluster.nodes[OPERATOR].base_client();
        // Each feed subscribes to two random validators of four.
        for _ in 0..20 {
            let start = client.watch_latest(ChainFilter::All);
            assert!(cluster.simulation.runtime().timeout(Duration::from_millis(100), start).await.is_ok());
        }
    });
}

#[test]
fn with_slow_blocks_lost_slot_notifications_replace_no_leader() {
    run_configured_cluster(use_slow_blocks, async |cluster| {
        cluster.networks[SEQUENCERS[0]].intercept_requests::<ShareSlot>(Direction::Outgoing, |_, shared| {
            (!shared.0.header.value.number.is_multiple_of(5)).then_some(shared)
        });
        let height = cluster.get_base_head().height + 3;
        cluster.simulation.wait_until(TIMEOUT, || cluster.get_base_head().height == height).await;
        assert_eq!(cluster.get_base_head().epoch.number, 0);
    });
}

#[test]
fn with_slow_blocks_the_next_block_replaces_a_killed_or_silent_leader() {
    for is_killed in [true, false] {
        run_configured_cluster(use_slow_blocks, async |cluster| {
            let height = cluster.get_base_head().height + 3;
            cluster.simulation.wait_until(TIMEOUT, || cluster.get_base_head().height == height).await;
            assert_eq!(cluster.get_base_head().epoch.number, 0);
            match is_killed {
                true => cluster.simulation.kill_process(SEQUENCERS[0]),
                false => cluster.simulation.set_isolated(SEQUENCERS[0], true),
            }
            cluster.simulation.wait_until(TIMEOUT, || cluster.get_base_head().height > height).await;
            assert_eq!(cluster.get_base_head().epoch.number, 1);
        });
    }
}
