//! Relayers under faults of their own, of their endpoints and of the base layer.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use alloy_primitives::U256;
use alloy_sol_types::SolCall;
use interlane_execution::UnsignedTransaction;
use interlane_execution::abi::IGateway;
use interlane_network::Direction;
use interlane_primitives::{Address, ChainId, ChainIndex, Fault, GATEWAY_ADDRESS, QueueEntries};
use interlane_relayer::{Config, Handle, clear_channel};
use interlane_runtime::simulation::LinkConfig;
use interlane_wire::base::PostDeliveries;
use interlane_wire::rollup::{GetDeliveries, SubscribeChannels};
use interlane_wire::sequencer::SubmitDeliveries;

use crate::harness::*;
use crate::traffic::count_requests;

/// Sends `count` payments that have expired by the time this returns.
async fn send_expiring_payments(cluster: &Cluster, count: u64) {
    let (value, deadline_ms) = (U256::from(1), cluster.simulation.runtime().get_unix_time_ms() + 1000);
    let call =
        IGateway::sendCall::from((DESTINATION.0, RECIPIENT, Address::ZERO, value, deadline_ms, 0, Default::default()));
    let template = UnsignedTransaction {
        chain: SOURCE,
        nonce: 0,
        gas_limit: 200_000,
        to: Some(GATEWAY_ADDRESS),
        value,
        input: call.abi_encode().into(),
        ..Default::default()
    };
    let transactions =
        (0..count).map(|nonce| cluster.wallet.sign_transaction(UnsignedTransaction { nonce, ..template.clone() }));
    for result in cluster.get_chain(OPERATOR, SOURCE).submit_transactions(transactions.collect()).await {
        result.unwrap();
    }
    cluster.sleep_ms(1200).await;
}

fn count_refunds(cluster: &Cluster) -> u64 {
    let state = cluster.get_chain(OPERATOR, SOURCE).get_finalized_state().unwrap();
    state.channels().get_record(ChainIndex(2)).unwrap().consumed_returns
}

#[test]
fn relays_deposits_and_withdrawals() {
    run_cluster(async |mut cluster| {
        cluster.start_default_relayer();
        cluster.send_payments(VALIDATORS[0], LEDGER, SOURCE, 3).await;
        cluster.send_payments(OPERATOR, DESTINATION, LEDGER, 4).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 3).await;
        cluster.wait_for_balance(&VALIDATORS, LEDGER, 4).await;
    });
}

#[test]
fn f16_refunds_through_the_validators_with_every_sequencer_dead() {
    run_cluster(async |cluster| {
        send_expiring_payments(&cluster, 3).await;
        SEQUENCERS.iter().for_each(|host| cluster.simulation.kill_process(host));
        cluster.start_default_relayer();
        cluster.simulation.wait_until(TIMEOUT, || count_refunds(&cluster) == 3).await;
        assert_eq!(cluster.get_balance(OPERATOR, DESTINATION), Some(0));
    });
}

#[test]
fn f16_delivers_although_every_batcher_accepts_and_discards() {
    run_cluster(async |mut cluster| {
        for host in SEQUENCERS {
            cluster.networks[host].intercept_requests(Direction::Incoming, |_, _| Some(SubmitDeliveries(Vec::new())));
        }
        let network = cluster.connect_relayer(0);
        let forced_count = count_requests::<PostDeliveries>(&network);
        cluster.start_relayer(&network, Config::default());
        cluster.run_traffic(async |_| {}).await;
        assert!(forced_count.load(Relaxed) > 0);
    });
}

#[test]
fn f18_delivers_the_last_message_after_a_lost_notice_reply_and_submission() {
    run_cluster(async |mut cluster| {
        let network = cluster.connect_relayer(0);
        let relayer = cluster.start_relayer(&network, Config::default());
        cluster.simulation.wait_until(TIMEOUT, || relayer.get_readiness().is_ok()).await;
        cluster.sleep_ms(200).await;
        let counts = [(); 3].map(|()| Arc::new(AtomicU64::new(0)));
        let [notices, replies, submissions] = counts.clone();
        network.intercept_responses::<SubscribeChannels>(Direction::Incoming, move |_, update| {
            (notices.fetch_add(1, Relaxed) > 0).then_some(update)
        });
        network.intercept_responses::<GetDeliveries>(Direction::Incoming, move |_, reply| {
            Some(if replies.fetch_add(1, Relaxed) > 0 { reply } else { Vec::new() })
        });
        network.intercept_requests(Direction::Outgoing, move |_, request| {
            Some(if submissions.fetch_add(1, Relaxed) > 0 { request } else { SubmitDeliveries(Vec::new()) })
        });
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, DESTINATION, 1).await;
        assert!(counts.iter().all(|count| count.load(Relaxed) > 1), "{counts:?}");
    });
}

#[test]
fn f26_refunds_a_backlog_in_few_requests_although_submissions_fail() {
    run_cluster(async |cluster| {
        send_expiring_payments(&cluster, 5000).await;
        let (network, call_count) = (cluster.connect_relayer(0), AtomicU64::new(0));
        let fetch_count = count_requests::<GetDeliveries>(&network);
        network.intercept_requests::<SubmitDeliveries>(Direction::Outgoing, move |_, request| {
            (call_count.fetch_add(1, Relaxed) % 20 != 1).then_some(request)
        });
        cluster.start_relayer(&network, Config::default());
        cluster.simulation.wait_until(TIMEOUT, || count_refunds(&cluster) == 5000).await;
        assert!(fetch_count.load(Relaxed) < 30, "{fetch_count:?} fetches");
    });
}

#[test]
fn f29_five_relayers_use_the_block_space_of_one() {
    run_cluster(async |mut cluster| {
        let relayers =
            [0, 1, 2, 3, 4].map(|index| cluster.start_relayer(&cluster.connect_relayer(index), Config::default()));
        let entry_count = Arc::new(AtomicU64::new(0));
        let shared = entry_count.clone();
        cluster.networks[VALIDATORS[0]].intercept_requests(
            Direction::Incoming,
            move |_, upload: interlane_wire::storage::UploadBatches| {
                for item in upload.batches.iter().flat_map(|batch| batch.decode_items().unwrap()) {
                    if let interlane_primitives::Item::Delivery(delivery) = item {
                        shared.fetch_add(delivery.entries.len() as u64, Relaxed);
                    }
                }
                Some(upload)
            },
        );
        cluster.run_traffic(async |_| {}).await;
        assert_eq!(relayers.map(|relayer| relayer.get_status().unwrap().submitted_count), [100; 5]);
        assert_eq!(entry_count.load(Relaxed), 100);
    });
}

#[test]
fn a_backup_relayer_is_idle_until_the_preferred_one_dies() {
    run_cluster(async |mut cluster| {
        let [backup, _] = [0, 1].map(|index| {
            cluster.start_relayer(&cluster.connect_relayer(index), Config { index, count: 2, ..Config::default() })
        });
        cluster
            .run_traffic(async |cluster| {
                assert_eq!(backup.get_status().unwrap().submitted_count, 0);
                cluster.simulation.kill_process("relayer-1");
            })
            .await;
    });
}

#[test]
fn a_backup_relayer_takes_over_from_one_that_falls_silent() {
    run_cluster(async |mut cluster| {
        let _relayers = [1, 2].map(|index| start_sharded_relayer(&cluster, index));
        let report = cluster.run_traffic(async |cluster| cluster.simulation.set_isolated("relayer-1", true)).await;
        assert!(report.max_stall < Duration::from_millis(500), "{report:?}");
    });
}

#[test]
fn a_backup_relayer_takes_over_although_another_process_claims_the_index_of_its_predecessor() {
    run_cluster(async |mut cluster| {
        let _relayers = [1, 2].map(|index| start_sharded_relayer(&cluster, index));
        let request = interlane_wire::sequencer::SubscribeRelayerExits { index: 1, watched_index: 0 };
        let _claim = cluster.client.subscribe(cluster.get_node_id(SEQUENCERS[0]), &request);
        let report = cluster.run_traffic(async |cluster| cluster.simulation.kill_process("relayer-1")).await;
        assert!(report.max_stall < Duration::from_millis(500), "{report:?}");
    });
}

#[test]
fn f31_moves_on_from_endpoints_that_are_silent_or_lie() {
    run_cluster(async |mut cluster| {
        let network = cluster.connect_relayer(0);
        cluster.start_relayer(&network, Config::default());
        let [false_records, false_proofs] = [0, 1].map(|index| cluster.get_node_id(VERIFIERS[index]));
        network.intercept_responses::<SubscribeChannels>(Direction::Incoming, move |node, mut update| {
            for (_, record) in update.chains.iter_mut().flat_map(|chain| &mut chain.channels) {
                record.consumed_messages += if node == false_records { 1000 } else { 0 };
            }
            Some(update)
        });
        network.intercept_responses::<GetDeliveries>(Direction::Incoming, move |node, mut deliveries| {
            for delivery in deliveries.iter_mut().flatten() {
                if let QueueEntries::Messages(messages) = &mut Arc::make_mut(delivery).entries {
                    messages[0].amount += u128::from(node == false_proofs);
                }
            }
            Some(deliveries)
        });
        cluster.run_traffic(async |cluster| cluster.simulation.set_isolated(OPERATOR, true)).await;
    });
}

#[test]
fn proves_again_what_a_reorg_dropped() {
    run_cluster(async |mut cluster| {
        let relayer = cluster.start_default_relayer();
        cluster.run_traffic(async |cluster| cluster.request_fault(Fault::Reorg { depth: 3 })).await;
        assert!(relayer.get_status().unwrap().submitted_count > 100);
        assert_eq!(cluster.get_base_head().epoch.number, 0);
    });
}

#[test]
fn a_finality_stall_causes_no_repeated_submission_and_no_vote() {
    run_cluster(async |mut cluster| {
        let relayer = cluster.start_default_relayer();
        cluster.run_traffic(async |cluster| cluster.request_fault(Fault::StallFinality { duration_ms: 600 })).await;
        assert_eq!(relayer.get_status().unwrap().submitted_count, 100);
        assert_eq!(cluster.get_base_head().epoch.number, 0);
    });
}

#[test]
fn clears_one_message_and_then_its_channel() {
    run_cluster(async |cluster| {
        send_expiring_payments(&cluster, 5).await;
        let clear_messages =
            |destination, nonce| clear_channel(&cluster.client, &cluster.keys.genesis, SOURCE, destination, nonce);
        let report = clear_messages(DESTINATION, Some(1)).await.unwrap();
        assert_eq!((report.message_nonces, report.return_count, report.submitted_count), (0..2, 2, 4));
        let report = clear_messages(DESTINATION, None).await.unwrap();
        assert_eq!((report.message_nonces, report.return_count), (2..5, 3));
        cluster.sleep_ms(20).await;
        assert_eq!(count_refunds(&cluster), 5);

        let error = clear_messages(DESTINATION, Some(5)).await.unwrap_err();
        assert_eq!(error.to_string(), "no message with nonce 5 is committed: the channel has 5 messages");
        assert_eq!(clear_messages(ChainId(7), None).await.unwrap_err().to_string(), "unknown chain 7");
    });
}

#[test]
fn f26_slow_commitments_cause_no_repeated_submission() {
    run_cluster(async |mut cluster| {
        let start_relayer = |index| {
            cluster.start_relayer(&cluster.connect_relayer(index), Config { index, count: 4, ..Config::default() })
        };
        let relayers = [0, 1, 2, 3].map(start_relayer);
        let link = LinkConfig { latency: Duration::from_millis(300), ..LinkConfig::default() };
        cluster
            .run_traffic(async |cluster| {
                for (verifier, validator) in
                    VERIFIERS.iter().flat_map(|verifier| VALIDATORS.map(|validator| (verifier, validator)))
                {
                    cluster.simulation.set_link(verifier, validator, link);
                }
            })
            .await;
        let report = cluster.run_traffic(async |_| {}).await;
        assert_eq!(relayers.map(|relayer| relayer.get_status().unwrap().submitted_count), [0, 200, 0, 0]);
        assert!(report.max_stall < Duration::from_millis(200), "{report:?}");
    });
}

/// Starts the relayer `index` of eight. Relayer 1 is preferred for [`SOURCE`], and relayer 2 for [`DESTINATION`].
///
/// Also returns the numbers of channel records that it has received and of its subscriptions.
fn start_sharded_relayer(cluster: &Cluster, index: u16) -> (Handle, [Arc<AtomicU64>; 2]) {
    let (network, record_count) = (cluster.connect_relayer(index), Arc::new(AtomicU64::new(0)));
    let counts = [record_count.clone(), count_requests::<SubscribeChannels>(&network)];
    network.intercept_responses::<SubscribeChannels>(Direction::Incoming, move |_, update| {
        record_count.fetch_add(update.chains.iter().map(|chain| chain.channels.len() as u64).sum(), Relaxed);
        Some(update)
    });
    (cluster.start_relayer(&network, Config { index, count: 8, ..Config::default() }), counts)
}

#[test]
fn a_relayer_only_samples_the_records_of_other_shards() {
    run_cluster(async |mut cluster| {
        let relayers = [1, 5].map(|index| start_sharded_relayer(&cluster, index));
        // Longer than a sampler takes to report a stall.
        for _ in 0..4 {
            cluster.run_traffic(async |_| {}).await;
        }
        let [[own_records, own_subscriptions], [other_records, other_subscriptions]] =
            relayers.map(|(_, counts)| counts.map(|count| count.load(Relaxed)));
        assert!(own_records > 250 && other_records <= 12, "{own_records} and {other_records} records");
        // The relayer and its sampler each stay with one validator and one operator, so every root has matched.
        assert_eq!([own_subscriptions, other_subscriptions], [4, 4]);
    });
}

#[test]
fn sharded_relayers_take_over_from_one_and_then_two_dead_predecessors() {
    run_cluster(async |mut cluster| {
        let relayers = [1, 2, 3].map(|index| start_sharded_relayer(&cluster, index).0);
        let report = cluster.run_traffic(async |cluster| cluster.simulation.kill_process("relayer-1")).await;
        assert!(report.max_stall < Duration::from_millis(500), "{report:?}");
        assert_eq!(relayers[2].get_status().unwrap().submitted_count, 0);

        // Taking over the shard of relayer 2 makes relayer 3 follow the shard of relayer 1.
        cluster.simulation.kill_process("relayer-2");
        cluster.send_payments(OPERATOR, DESTINATION, LEDGER, 1).await;
        let report = cluster.run_traffic(async |_| {}).await;
        assert!(report.max_latency < Duration::from_secs(2), "{report:?}");
    });
}

#[test]
fn one_sharded_relayer_serves_every_shard_and_then_returns_to_its_own() {
    run_cluster(async |mut cluster| {
        let (relayer, [record_count, _]) = start_sharded_relayer(&cluster, 5);
        let report = cluster.run_traffic(async |_| {}).await;
        assert!(report.max_latency < Duration::from_secs(12), "{report:?}");
        assert_eq!(relayer.get_status().unwrap().submitted_count, 100);

        start_sharded_relayer(&cluster, 1);
        cluster.sleep_ms(40_000).await;
        record_count.store(0, Relaxed);
        cluster.run_traffic(async |_| {}).await;
        assert!(record_count.load(Relaxed) <= 4, "{record_count:?} records");
    });
}
