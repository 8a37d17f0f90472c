//! Deliveries from the node's outbox, through pruning, snapshots and changes of the registry.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use alloy_sol_types::SolCall;
use interlane_execution::abi::{GATEWAY_ADDRESS, IGateway};
use interlane_execution::{Allocation, UnsignedTransaction};
use interlane_primitives::{ApprovedChange, ChainId, ChainSpec, Hashable, RegistryChange, RegistryOperation};
use interlane_runtime::simulation::LinkConfig;
use interlane_wire::RequestError;
use interlane_wire::base::{ChainFilter, GetBaseStatus, PostChange};
use interlane_wire::rollup::SubscribeChannels;

use crate::harness::*;

#[test]
fn deposit_and_withdrawal_are_proved_and_delivered() {
    run_cluster(async |mut cluster| {
        cluster.send_payments(VALIDATORS[0], LEDGER, SOURCE, 2).await;
        cluster.send_payments(OPERATOR, SOURCE, LEDGER, 3).await;
        // Both chains are then idle for longer than the proof window.
        cluster.sleep_ms(4_000).await;
        let deposits = cluster.fetch_delivery(VALIDATORS[1], LEDGER, SOURCE, 0).await.unwrap();
        let withdrawals = cluster.fetch_delivery(VERIFIERS[1], SOURCE, LEDGER, 0).await.unwrap();
        cluster.get_chain(OPERATOR, SOURCE).force_delivery(deposits).await.unwrap();
        cluster.get_chain(VALIDATORS[2], LEDGER).submit_delivery(withdrawals).await.unwrap();
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 2).await;
        cluster.wait_for_balance(&VALIDATORS, LEDGER, 3).await;
        assert!(matches!(cluster.fetch_delivery(OPERATOR, SOURCE, LEDGER, 3).await, Err(RequestError::NotFound(_))));
    });
}

#[test]
fn f30_unresolved_messages_survive_pruning_and_the_loss_of_every_rollup_node() {
    run_configured_cluster(
        |config| config.retention = Some(Duration::from_secs(2)),
        async |mut cluster| {
            cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 70).await;
            cluster.sleep_ms(500).await;
            let delivery = cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();
            cluster.get_chain(OPERATOR, DESTINATION).submit_delivery(delivery).await.unwrap();
            cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 40).await;
            cluster.sleep_ms(25_000).await;
            assert!(matches!(
                cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await,
                Err(RequestError::Pruned(_))
            ));

            ROLLUP_HOSTS.iter().for_each(|host| cluster.simulation.wipe_disk(host));
            for host in VERIFIERS {
                cluster.start_host(host).await;
            }
            cluster.wait_for_balance(&VERIFIERS, SOURCE, 0).await;
            assert!(cluster.get_chain(VERIFIERS[0], SOURCE).get_history().unwrap().get_earliest_number() > 1);
            let delivery = cluster.fetch_delivery(VERIFIERS[0], SOURCE, DESTINATION, 70).await.unwrap();
            cluster.get_chain(VERIFIERS[0], DESTINATION).submit_delivery(delivery).await.unwrap();
            cluster.wait_for_balance(&VERIFIERS, DESTINATION, 110).await;
        },
    );
}

/// Adds a rollup with the nodes of [`SOURCE`], together with `operations`, and returns its id.
fn add_rollup(cluster: &Cluster, mut operations: Vec<RegistryOperation>) -> ChainId {
    let (id, genesis) = (ChainId(DESTINATION.0 + 1), Allocation::default().compute_genesis().unwrap());
    let spec = ChainSpec { id, name: "added".into(), genesis, ..cluster.keys.genesis.registry.chains[1].clone() };
    operations.push(RegistryOperation::AddChain(spec));
    post_change(cluster, RegistryChange { sequence: 0, operations });
    id
}

/// Lets an added rollup start after the shortest notice that a genesis permits.
fn shorten_change_delay(config: &mut interlane_rollup::Config) {
    Arc::make_mut(&mut config.genesis).parameters.verifier_change_delay = 10;
}

pub fn post_change(cluster: &Cluster, change: RegistryChange) {
    let signatures =
        cluster.keys.governors.iter().map(|key| key.sign_hash(cluster.keys.id(), change.compute_hash())).collect();
    cluster.client.broadcast(&cluster.keys.genesis.validators, &PostChange(ApprovedChange { change, signatures }));
}

#[test]
fn rollup_added_after_pruning_replays_input_that_precedes_its_nodes() {
    run_configured_cluster(
        |config| {
            config.retention = Some(Duration::from_secs(2));
            shorten_change_delay(config);
        },
        async |mut cluster| {
            for host in ROLLUP_HOSTS.into_iter().chain(SEQUENCERS) {
                cluster.simulation.kill_process(host);
            }
            cluster.sleep_ms(55_000).await;
            let status = cluster.client.call(cluster.get_node_id(VALIDATORS[0]), &GetBaseStatus, TIMEOUT).await;
            assert!(status.unwrap().earliest_height > 1);
            let added = add_rollup(&cluster, Vec::new());
            cluster.sleep_ms(1_000).await;
            cluster.send_payments(VALIDATORS[0], LEDGER, added, 1).await;
            let transaction = cluster.sign_payment(added, added).into();
            let input = IGateway::forceTransactionCall { chainId: added.0, transaction }.abi_encode().into();
            let (to, value) = (Some(GATEWAY_ADDRESS), Default::default());
            let forcing = UnsignedTransaction {
                chain: LEDGER,
                nonce: 1,
                gas_limit: 200_000,
                to,
                value,
                input,
                ..Default::default()
            };
            let forcing = vec![cluster.wallet.sign_transaction(forcing)];
            cluster.get_chain(VALIDATORS[0], LEDGER).submit_transactions(forcing).await.remove(0).unwrap();
            cluster.sleep_ms(1_000).await;
            let deposit = cluster.fetch_delivery(VALIDATORS[0], LEDGER, added, 0).await.unwrap();
            cluster.get_chain(VALIDATORS[0], LEDGER).force_delivery(deposit).await.unwrap();
            cluster.sleep_ms(1_000).await;
            for host in VERIFIERS {
                cluster.start_host(host).await;
            }
            cluster.wait_for_balance(&VERIFIERS, added, 1).await;
        },
    );
}

/// Sends 50 payments on [`SOURCE`], whose operator must admit each, execute no block twice and keep following the base
/// layer. All times are simulated.
async fn assert_source_is_undisturbed(cluster: &mut Cluster) {
    let mut executed_blocks = BTreeMap::new();
    for _ in 0..50 {
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
        for block in cluster.get_chain(OPERATOR, SOURCE).list_pending_blocks() {
            let first = executed_blocks.entry(block.header.number).or_insert(block.clone());
            assert!(Arc::ptr_eq(first, &block), "block {} was rolled back", block.header.number);
        }
        let [expected, actual] = [VERIFIERS[0], OPERATOR].map(|host| cluster.nodes[host].get_base_head().header.height);
        assert!(actual + 1 >= expected, "the base feed paused: expected height {expected}, actual {actual}");
    }
}

#[test]
fn hosted_chains_follow_the_registry() {
    run_configured_cluster(shorten_change_delay, async |mut cluster| {
        let operators = vec![cluster.get_node_id(VERIFIERS[0])];
        let added = add_rollup(&cluster, vec![RegistryOperation::SetOperators { chain: DESTINATION, operators }]);

        assert_source_is_undisturbed(&mut cluster).await;
        assert!(cluster.nodes[OPERATOR].get_chain(DESTINATION).is_none());
        cluster.send_payments(OPERATOR, SOURCE, added, 1).await;
        cluster.sleep_ms(500).await;
        let delivery = cluster.fetch_delivery(OPERATOR, SOURCE, added, 0).await.unwrap();
        cluster.get_chain(OPERATOR, added).submit_delivery(delivery).await.unwrap();
        cluster.wait_for_balance(&ROLLUP_HOSTS, added, 1).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 50).await;
    });
}

#[test]
fn node_starts_an_idle_rollup_that_is_assigned_to_it() {
    run_cluster(async |mut cluster| {
        // Each request of the operator takes four base blocks, while its subscriptions deliver without delay.
        let link = LinkConfig { latency: Duration::from_millis(200), ..Default::default() };
        VALIDATORS.iter().for_each(|validator| cluster.simulation.set_link(OPERATOR, validator, link));
        for (sequence, host) in [(0, VERIFIERS[0]), (1, OPERATOR)] {
            let operators = vec![cluster.get_node_id(host)];
            let operations = vec![RegistryOperation::SetOperators { chain: DESTINATION, operators }];
            post_change(&cluster, RegistryChange { sequence, operations });
            assert_source_is_undisturbed(&mut cluster).await;
            assert_source_is_undisturbed(&mut cluster).await;
        }
        cluster.get_chain(OPERATOR, DESTINATION).check_ready().unwrap();
    });
}

#[test]
fn a_subscription_to_channels_continues_when_its_chain_returns_to_the_node() {
    run_cluster(async |mut cluster| {
        let request = SubscribeChannels { chains: vec![SOURCE], filter: ChainFilter::All, min_interval_ms: 0 };
        let mut subscription = cluster.client.subscribe(cluster.get_node_id(OPERATOR), &request);
        subscription.next().await.unwrap();
        for (sequence, host) in [(0, VERIFIERS[0]), (1, OPERATOR)] {
            let operators = vec![cluster.get_node_id(host)];
            let operations = vec![RegistryOperation::SetOperators { chain: SOURCE, operators }];
            post_change(&cluster, RegistryChange { sequence, operations });
            cluster.sleep_ms(2_000).await;
        }
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
        let wait_for_record = async { while subscription.next().await.unwrap().chains[0].channels.is_empty() {} };
        cluster.simulation.runtime().timeout(TIMEOUT, wait_for_record).await.unwrap();
    });
}

#[test]
fn scheduled_verifier_runs_the_chain_during_the_delay() {
    run_cluster(async |mut cluster| {
        let (operators, verifiers) = (Vec::new(), vec![cluster.get_node_id(OPERATOR)]);
        let set_verifiers = RegistryOperation::SetVerifiers { chain: SOURCE, verifiers, threshold: 1 };
        add_rollup(&cluster, vec![RegistryOperation::SetOperators { chain: SOURCE, operators }, set_verifiers]);
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 100).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 100).await;
        assert_eq!(cluster.nodes[OPERATOR].get_registry().scheduled.len(), 2);
    });
}

#[test]
fn rollups_are_rebuilt_from_fewer_stored_snapshots_than_their_raised_threshold() {
    let configure = |config: &mut interlane_rollup::Config| {
        config.retention = Some(Duration::from_secs(2));
        Arc::make_mut(&mut config.genesis).parameters.verifier_change_delay = 400;
    };
    run_configured_cluster(configure, async |mut cluster| {
        cluster.start_default_relayer();
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 70).await;
        cluster.send_payments(OPERATOR, DESTINATION, SOURCE, 70).await;
        cluster.wait_for_balance(&ROLLUP_HOSTS, SOURCE, 70).await;
        cluster.simulation.kill_process(OPERATOR);
        let verifiers = Vec::from(ROLLUP_HOSTS.map(|host| cluster.get_node_id(host)));
        let set_verifiers = |chain| {
            let verifiers = verifiers.clone();
            [
                RegistryOperation::SetOperators { chain, operators: Vec::new() },
                RegistryOperation::SetVerifiers { chain, verifiers, threshold: 4 },
            ]
        };
        add_rollup(&cluster, [SOURCE, DESTINATION].map(set_verifiers).concat());
        cluster.sleep_ms(30_000).await;
        assert_eq!(cluster.nodes[VERIFIERS[0]].get_registry().find_chain(SOURCE).unwrap().1.threshold, 4);

        ROLLUP_HOSTS.iter().for_each(|host| cluster.simulation.wipe_disk(host));
        for host in ROLLUP_HOSTS {
            cluster.start_host(host).await;
        }
        cluster.wait_for_balance(&ROLLUP_HOSTS, DESTINATION, 70).await;
    });
}

#[test]
fn node_releases_an_old_proved_state() {
    run_cluster(async |cluster| {
        let proved = cluster
            .get_chain(OPERATOR, DESTINATION)
            .get_proved_state(interlane_rollup::HeaderAge::Recent)
            .await
            .unwrap();
        let count_references = || Arc::strong_count(&proved.finality);
        assert_eq!(count_references(), 2);
        cluster.simulation.wait_until(std::time::Duration::from_secs(10), || count_references() == 1).await;
    });
}
