//! Snapshots that are large enough to be uploaded incrementally.

use std::time::Duration;

use alloy_primitives::{U256, hex};
use alloy_sol_types::SolCall;
use interlane_execution::UnsignedTransaction;
use interlane_execution::abi::IGateway;
use interlane_primitives::{Address, GATEWAY_ADDRESS};
use interlane_wire::rollup::SubscribeSnapshot;

use crate::harness::*;

/// Initialization code that sets the slots 1 to 512 to their own numbers.
const FILL_STORAGE: [u8; 16] = hex!("610200 5b 808055 60019003 80 600357 00");
const CONTRACT_COUNT: u64 = 160;

#[test]
fn rollup_is_rebuilt_from_incremental_snapshots() {
    rebuild_from_incremental_snapshots(usize::MAX);
}

#[test]
fn rollup_with_a_state_above_the_memory_budget_is_rebuilt() {
    rebuild_from_incremental_snapshots(1 << 20);
}

fn rebuild_from_incremental_snapshots(state_memory_bytes: usize) {
    run_configured_cluster(
        |config| (config.retention, config.state_memory_bytes) = (Some(Duration::from_secs(2)), state_memory_bytes),
        async |mut cluster| {
            let fetch_chunk_hashes = async |cluster: &Cluster| {
                let member = &cluster.keys.genesis.validators[..1];
                let mut listed =
                    interlane_availability::list_snapshots(&cluster.client, member, SOURCE).await.into_iter();
                let verifier = cluster.get_node_id(VERIFIERS[0]);
                listed.find(|descriptor| descriptor.signature.signer == verifier).unwrap().value.chunk_hashes
            };
            let mut previous_hashes = Vec::new();
            for nonce in 0..CONTRACT_COUNT {
                if nonce >= CONTRACT_COUNT - 3 {
                    cluster.sleep_ms(3_000).await;
                    previous_hashes = fetch_chunk_hashes(&cluster).await;
                }
                let transaction = cluster.wallet.sign_transaction(UnsignedTransaction {
                    chain: SOURCE,
                    nonce,
                    gas_limit: 12_000_000,
                    to: None,
                    value: U256::ZERO,
                    input: FILL_STORAGE.to_vec().into(),
                    ..Default::default()
                });
                cluster.get_chain(OPERATOR, SOURCE).submit_transactions(vec![transaction]).await.remove(0).unwrap();
                cluster.sleep_ms(20).await;
            }
            cluster.sleep_ms(25_000).await;
            let hashes = fetch_chunk_hashes(&cluster).await;
            assert!(hashes != previous_hashes && hashes.iter().any(|hash| previous_hashes.contains(hash)));

            ROLLUP_HOSTS.iter().for_each(|host| cluster.simulation.wipe_disk(host));
            cluster.start_host(OPERATOR).await;
            cluster.assert_first_balance(OPERATOR, 0).await;
            let chain = cluster.get_chain(OPERATOR, SOURCE);
            let state = chain.get_finalized_state().unwrap();
            assert!(chain.get_history().unwrap().get_earliest_number() > state.header().number);
            for contract in (0..CONTRACT_COUNT).map(|nonce| cluster.wallet.address().create(nonce)) {
                assert_eq!(state.get_storage(contract, U256::from(512)).0, U256::from(512).to_be_bytes());
            }
            // A key and its value take 64 bytes in memory.
            let (memory_bytes, entry_bytes) =
                (cluster.nodes[OPERATOR].count_state_memory_bytes(), CONTRACT_COUNT * 512 * 64);
            assert_eq!(memory_bytes < entry_bytes, state_memory_bytes < usize::MAX, "{memory_bytes} bytes");
        },
    );
}

#[test]
fn one_peer_cannot_queue_many_exports() {
    run_cluster(async |mut cluster| {
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 60).await;
        let exporter = cluster.get_node_id(VERIFIERS[0]);
        let hosts = [[OPERATOR; 10].as_slice(), &[VERIFIERS[1]]].concat();
        let subscribe = |host: &&str| cluster.networks[host].subscribe(exporter, &SubscribeSnapshot(SOURCE));
        cluster.simulation.set_job_delay(VERIFIERS[0], Duration::from_millis(100));
        let mut is_served = Vec::new();
        for mut subscription in Vec::from_iter(hosts.iter().map(subscribe)) {
            is_served.push(subscription.next().await.is_ok());
        }
        assert_eq!(is_served.pop(), Some(true));
        assert_eq!(is_served.into_iter().filter(|&is_served| is_served).count(), 2);
    });
}

#[test]
fn snapshot_holds_a_consumed_message_until_its_return_is_consumed() {
    run_configured_cluster(
        |config| config.retention = Some(Duration::from_secs(2)),
        async |mut cluster| {
            let (value, deadline_ms) =
                (U256::from(1), cluster.nodes[OPERATOR].get_base_head().header.timestamp_ms + 3_000);
            let call = IGateway::sendCall::from((
                DESTINATION.0,
                RECIPIENT,
                Address::ZERO,
                value,
                deadline_ms,
                0,
                Default::default(),
            ));
            let transaction = cluster.wallet.sign_transaction(UnsignedTransaction {
                chain: SOURCE,
                gas_limit: 200_000,
                to: Some(GATEWAY_ADDRESS),
                value,
                input: call.abi_encode().into(),
                ..Default::default()
            });
            cluster.get_chain(OPERATOR, SOURCE).submit_transactions(vec![transaction]).await.remove(0).unwrap();
            cluster.sleep_ms(4_000).await;
            let delivery = cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();
            cluster.get_chain(OPERATOR, DESTINATION).submit_delivery(delivery).await.unwrap();
            cluster.sleep_ms(8_000).await;
            let state = cluster.get_chain(OPERATOR, DESTINATION).get_finalized_state().unwrap();
            assert!(state.channels().iter_records().any(|(_, record)| record.returns.leaf_count == 1));

            cluster.simulation.wipe_disk(OPERATOR);
            cluster.config.max_replay_duration = Duration::ZERO;
            cluster.start_host(OPERATOR).await;
            cluster.assert_first_balance(OPERATOR, 0).await;
            assert!(cluster.get_chain(OPERATOR, SOURCE).get_history().unwrap().get_earliest_number() > 1);
            cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 0).await.unwrap();
        },
    );
}
