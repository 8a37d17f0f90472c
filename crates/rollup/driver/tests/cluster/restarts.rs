//! Planned restarts and key changes, which must not wait for a timeout.

use std::sync::Arc;
use std::time::Duration;

use interlane_network::Network;
use interlane_primitives::{ApprovedChange, Hashable, NodeKey, RegistryChange, RegistryOperation};
use interlane_rollup::{AdmissionError, NotReady};
use interlane_wire::base::PostChange;

use crate::harness::*;

fn run_with_batchers(batchers: [u16; 3], test: impl AsyncFnOnce(Cluster)) {
    let configure = |config: &mut interlane_rollup::Config| {
        let genesis = Arc::make_mut(&mut config.genesis);
        genesis.parameters = Default::default();
        genesis.registry.chains[1..].iter_mut().for_each(|spec| spec.batchers = batchers.into());
    };
    run_configured_cluster(configure, test);
}

/// Applies `change` during traffic, in the view of each validator. No payment may take over one block longer.
fn assert_no_delay(batchers: [u16; 3], registry_change_count: u64, change: impl AsyncFn(&mut Cluster)) {
    for delay_ms in [39, 78, 130, 182] {
        run_with_batchers(batchers, async |mut cluster| {
            for index in [0, 1] {
                let config = interlane_relayer::Config { index, count: 2, ..Default::default() };
                cluster.start_relayer(&cluster.connect_relayer(index), config);
            }
            cluster.sleep_ms(1000 + delay_ms).await;
            let report = cluster.run_traffic(&change).await;
            assert!(report.max_latency < Duration::from_millis(625), "delay of {delay_ms} ms: {report:?}");
            assert_eq!(cluster.nodes[OPERATOR].get_registry().change_count, registry_change_count);
        });
    }
}

/// Kills the validator or sequencer on `host`, and starts one with `key` there after `outage_ms`.
fn restart_host(cluster: &Cluster, host: &'static str, key: &NodeKey, outage_ms: u64) {
    let (simulation, genesis, key) = (cluster.simulation.clone(), cluster.config.genesis.clone(), key.clone());
    simulation.kill_process(host);
    cluster.simulation.runtime().spawn(async move {
        simulation.sleep(Duration::from_millis(outage_ms)).await;
        let network = Network::from_genesis(&simulation.start_process(host), &genesis, Some(key));
        if VALIDATORS.contains(&host) {
            interlane_validator::start(&network, genesis.clone(), Default::default()).await.unwrap();
            interlane_availability::start(&network, genesis, Default::default()).unwrap();
        } else {
            interlane_sequencer::start(&network, genesis, Default::default()).unwrap();
        }
        network.listen(&format!("{host}:1")).unwrap();
    });
}

#[test]
fn a_validator_restarts() {
    assert_no_delay([2, 1, 0], 0, async |cluster| {
        restart_host(cluster, VALIDATORS[1], &cluster.keys.validators[1], 700);
    });
}

#[test]
fn the_leader_restarts() {
    assert_no_delay([2, 1, 0], 0, async |cluster| {
        restart_host(cluster, SEQUENCERS[0], &cluster.keys.sequencers[0], 200);
    });
}

#[test]
fn a_batcher_restarts() {
    assert_no_delay([2, 1, 0], 0, async |cluster| {
        restart_host(cluster, SEQUENCERS[2], &cluster.keys.sequencers[2], 200);
    });
}

#[test]
fn a_leading_batcher_restarts_at_once() {
    assert_no_delay([0, 1, 2], 0, async |cluster| {
        restart_host(cluster, SEQUENCERS[0], &cluster.keys.sequencers[0], 20);
    });
}

#[test]
fn two_leaders_that_have_restarted_do_not_outvote_the_third() {
    run_with_batchers([2, 1, 0], async |mut cluster| {
        cluster.start_default_relayer();
        for index in [0, 1] {
            let key = cluster.keys.sequencers[index].clone();
            cluster.run_traffic(async |cluster| restart_host(cluster, SEQUENCERS[index], &key, 40)).await;
        }
        assert_eq!(cluster.get_base_head().epoch.number, 2);
    });
}

#[test]
fn a_relayer_exits() {
    assert_no_delay([2, 1, 0], 0, async |cluster| cluster.simulation.kill_process("relayer-1"));
}

#[test]
fn the_key_of_a_batcher_is_replaced() {
    assert_no_delay([2, 1, 0], 1, async |cluster| replace_sequencer(cluster, 2));
}

#[test]
fn the_key_of_the_leader_is_replaced() {
    assert_no_delay([2, 1, 0], 1, async |cluster| replace_sequencer(cluster, 0));
}

#[test]
fn a_batcher_takes_the_position_of_the_leader_or_of_another_batcher() {
    for index in [0, 2] {
        let configure = |config: &mut interlane_rollup::Config| {
            let registry = &mut Arc::make_mut(&mut config.genesis).registry;
            registry.leader_count = 1;
            (registry.chains[1].batchers, registry.chains[2].batchers) = (vec![1], vec![2]);
        };
        run_configured_cluster(configure, async |mut cluster| {
            cluster.start_default_relayer();
            let (sequencers, new_key) = (&cluster.keys.sequencers, NodeKey::from_secret([99; 32]));
            restart_host(&cluster, "sequencer-3", &new_key, 0);
            let operations = vec![
                RegistryOperation::SetAddress { node: new_key.id(), address: "sequencer-3:1".into() },
                RegistryOperation::ReplaceSequencer { old: sequencers[1].id(), new: new_key.id() },
                RegistryOperation::ReplaceSequencer { old: sequencers[index].id(), new: sequencers[1].id() },
            ];
            schedule_change(&cluster, operations);
            cluster.sleep_ms(3_000).await;
            assert_eq!(cluster.nodes[OPERATOR].get_registry().change_count, 1);
            for _ in 0..3 {
                let report = cluster.run_traffic(async |_| {}).await;
                assert!(report.max_latency < Duration::from_millis(625), "position {index}: {report:?}");
            }
        });
    }
}

fn replace_sequencer(cluster: &Cluster, index: usize) {
    let (keys, new_key) = (&cluster.keys, NodeKey::from_secret([99; 32]));
    restart_host(cluster, "sequencer-3", &new_key, 0);
    let operations = vec![
        RegistryOperation::SetAddress { node: new_key.id(), address: "sequencer-3:1".into() },
        RegistryOperation::ReplaceSequencer { old: keys.sequencers[index].id(), new: new_key.id() },
    ];
    schedule_change(cluster, operations);
}

#[test]
fn a_replaced_operator_reports_the_transactions_that_it_still_awaits_as_interrupted() {
    run_cluster(async |mut cluster| {
        let operator = NodeKey::from_secret([99; 32]).id();
        let operations = vec![
            RegistryOperation::SetAddress { node: operator, address: "new-operator:1".into() },
            RegistryOperation::SetOperators { chain: SOURCE, operators: vec![operator] },
        ];
        schedule_change(&cluster, operations);
        let [_, gapped] = [(); 2].map(|()| cluster.sign_payment(SOURCE, SOURCE));
        let handle = cluster.get_chain(OPERATOR, SOURCE);
        let mut results = handle.submit_transactions(vec![gapped]).await;
        handle.pool().wait_for_execution(&mut results).await;
        assert!(results[0].is_ok());
        cluster.sleep_ms(2_000).await;
        handle.pool().wait_for_execution(&mut results).await;
        assert_eq!(results, [Err(AdmissionError::Interrupted)]);
        assert!(matches!(handle.check_ready(), Err(NotReady::Halted { .. })));
    });
}

/// Posts the first registry change after 500 ms.
fn schedule_change(cluster: &Cluster, operations: Vec<RegistryOperation>) {
    let keys = &cluster.keys;
    let change = RegistryChange { sequence: 0, operations };
    let signatures = keys.governors.iter().map(|key| key.sign_hash(keys.id(), change.compute_hash())).collect();
    let (client, validators) = (cluster.client.clone(), keys.genesis.validators.clone());
    cluster.simulation.runtime().spawn(async move {
        client.runtime().sleep(Duration::from_millis(500)).await;
        client.broadcast(&validators, &PostChange(ApprovedChange { change, signatures }));
    });
}

#[test]
fn a_restart_and_a_rebuild_from_a_snapshot_need_no_allocation_file() {
    let configure = |config: &mut interlane_rollup::Config| config.max_replay_duration = std::time::Duration::ZERO;
    run_configured_cluster(configure, async |mut cluster| {
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 5).await;
        cluster.sleep_ms(2_000).await;
        cluster.config.load_allocation = std::sync::Arc::new(|_| Err(std::io::ErrorKind::NotFound.into()));
        cluster.start_host(OPERATOR).await;
        cluster.assert_first_balance(OPERATOR, 5).await;
        cluster.simulation.wipe_disk(OPERATOR);
        cluster.start_host(OPERATOR).await;
        cluster.assert_first_balance(OPERATOR, 5).await;
        cluster.wait_for_backfill(OPERATOR).await;
    });
}

#[test]
fn a_start_from_the_genesis_without_the_allocation_file_halts_the_chain() {
    run_cluster(async |mut cluster| {
        cluster.config.load_allocation = std::sync::Arc::new(|_| Err(std::io::ErrorKind::NotFound.into()));
        cluster.simulation.wipe_disk(VERIFIERS[0]);
        cluster.start_host(VERIFIERS[0]).await;
        cluster.sleep_ms(2_000).await;
        let error = cluster.nodes[VERIFIERS[0]].check_ready().unwrap_err().to_string();
        assert!(error.contains("is halted: cannot read the allocation file"), "{error}");
    });
}
