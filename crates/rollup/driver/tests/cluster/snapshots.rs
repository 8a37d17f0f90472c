//! Snapshots from correct nodes: what they transfer, what they hold, and what they cost their sources.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use alloy_primitives::{U256, hex};
use alloy_sol_types::SolCall;
use interlane_execution::UnsignedTransaction;
use interlane_execution::abi::IGateway;
use interlane_follower::BaseClient;
use interlane_network::{Direction, Network};
use interlane_primitives::{Address, ChainIndex, GATEWAY_ADDRESS, RegistryChange, RegistryOperation, SnapshotId};
use interlane_wire::snapshot::{GetManifest, GetSnapshotPart, ManifestSelector, SnapshotPart};

use crate::harness::*;
use crate::outbox::post_change;

/// Initialization code that sets the slots 1 to 512 to their own numbers.
const FILL_STORAGE: [u8; 16] = hex!("610200 5b 808055 60019003 80 600357 00");
const CONTRACT_COUNT: u64 = 160;

impl Cluster {
    /// Waits until the newest certified snapshot of [`SOURCE`] has all blocks that `host` has executed.
    pub async fn wait_for_certificate(&self, host: &str) -> SnapshotId {
        self.sleep_ms(1_000).await;
        let number = self.get_chain(host, SOURCE).get_finalized_state().unwrap().header().number;
        let client = BaseClient::new(&self.client, &self.keys.genesis).unwrap();
        for _ in 0..TIMEOUT.as_secs() {
            match client.fetch_history(0).await.unwrap().1.get_snapshots(ChainIndex(1)).last() {
                Some(id) if id.block_number >= number => return *id,
                _ => self.sleep_ms(1_000).await,
            }
        }
        panic!("block {number} got no certificate within {TIMEOUT:?}");
    }

    /// Makes the operator the only verifier of [`SOURCE`], and stops the others. The change delay must be at most 20 blocks.
    pub async fn replace_verifiers_by_operator(&self) {
        let verifiers = vec![self.get_node_id(OPERATOR)];
        let operations = vec![RegistryOperation::SetVerifiers { chain: SOURCE, verifiers, threshold: 1 }];
        post_change(self, RegistryChange { sequence: 0, operations });
        self.sleep_ms(5_000).await;
        VERIFIERS.iter().for_each(|host| self.simulation.kill_process(host));
    }

    /// Each adds 512 keys to [`SOURCE`].
    pub async fn deploy_storage_contracts(&self, nonces: std::ops::Range<u64>) {
        for nonce in nonces {
            let (gas_limit, input) = (12_000_000, FILL_STORAGE.to_vec().into());
            let call = UnsignedTransaction { chain: SOURCE, nonce, gas_limit, to: None, input, ..Default::default() };
            let transaction = self.wallet.sign_transaction(call);
            self.get_chain(OPERATOR, SOURCE).submit_transactions(vec![transaction]).await.remove(0).unwrap();
            self.sleep_ms(20).await;
        }
    }
}

/// Counts the bytes of the snapshot parts that `network` receives.
pub fn count_received_bytes(network: &Network) -> Arc<AtomicUsize> {
    let byte_count = Arc::new(AtomicUsize::new(0));
    let counter = byte_count.clone();
    network.intercept_responses::<GetSnapshotPart>(Direction::Incoming, move |_, part| {
        counter.fetch_add(part.len(), Relaxed);
        Some(part)
    });
    byte_count
}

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
            cluster.deploy_storage_contracts(0..CONTRACT_COUNT - 2).await;
            cluster.wait_for_certificate(OPERATOR).await;
            let byte_count = count_received_bytes(&cluster.networks[VALIDATORS[0]]);
            cluster.deploy_storage_contracts(CONTRACT_COUNT - 2..CONTRACT_COUNT - 1).await;
            cluster.sleep_ms(2_000).await;
            for host in VERIFIERS {
                cluster.simulation.cut_power(host);
                cluster.start_host(host).await;
            }
            cluster.deploy_storage_contracts(CONTRACT_COUNT - 1..CONTRACT_COUNT).await;
            cluster.wait_for_certificate(OPERATOR).await;
            cluster.wait_for_floor().await;
            let changed_key_count = 2 * 512;
            assert!(
                (33 * changed_key_count..40 * changed_key_count).contains(&byte_count.load(Relaxed)),
                "{byte_count:?}"
            );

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
fn a_node_whose_checkpoints_are_late_pauses_execution_at_its_memory_budget() {
    run_configured_cluster(
        |config| (config.state_memory_bytes, config.max_replay_duration) = (1 << 20, Duration::from_secs(3_600)),
        async |cluster| {
            let has_contract = |host, nonce| {
                let (contract, chain) = (cluster.wallet.address().create(nonce), cluster.get_chain(host, SOURCE));
                chain.get_finalized_state().is_ok_and(|state| !state.get_storage(contract, U256::from(1)).is_zero())
            };
            // Each contract has 512 keys, so the node stops at about the 20th.
            let last_nonce = 47;
            cluster.simulation.set_disk_full(VERIFIERS[0], true);
            for nonce in 0..=last_nonce {
                cluster.deploy_storage_contracts(nonce..nonce + 1).await;
                cluster.sleep_ms(60).await;
            }
            cluster.simulation.wait_until(TIMEOUT, || has_contract(OPERATOR, last_nonce)).await;
            let chain = cluster.get_chain(VERIFIERS[0], SOURCE);
            let get_number = |chain: &interlane_rollup::ChainHandle| *chain.subscribe_finalized().borrow();
            let (paused_number, last_number) = (get_number(&chain), get_number(&cluster.get_chain(OPERATOR, SOURCE)));
            assert!((8..last_number * 2 / 3).contains(&paused_number), "block {paused_number} of {last_number}");

            cluster.simulation.set_disk_full(VERIFIERS[0], false);
            cluster.simulation.wait_until(TIMEOUT, || has_contract(VERIFIERS[0], last_nonce)).await;
        },
    );
}

#[test]
fn a_node_whose_checkpoints_are_late_keeps_its_states_near_the_memory_budget() {
    const BUDGET_BYTES: usize = 4 << 20;
    run_configured_cluster(
        |config| (config.state_memory_bytes, config.max_replay_duration) = (BUDGET_BYTES, Duration::from_secs(3_600)),
        async |cluster| {
            cluster.simulation.set_disk_full(VERIFIERS[0], true);
            // The contracts take over 10 MB. The node's next input leaves the live window meanwhile, which starts a replay.
            let mut peak_bytes = 0;
            for nonce in 0..128 {
                cluster.deploy_storage_contracts(nonce..nonce + 1).await;
                cluster.sleep_ms(60).await;
                peak_bytes = peak_bytes.max(cluster.nodes[VERIFIERS[0]].count_state_memory_bytes() as usize);
            }
            assert!((BUDGET_BYTES * 3 / 4..=BUDGET_BYTES * 5 / 4).contains(&peak_bytes), "{peak_bytes} bytes");
        },
    );
}

#[test]
fn a_registered_peer_pins_at_most_two_exports_until_they_are_idle() {
    run_cluster(async |mut cluster| {
        let (exporter, mut numbers) = (cluster.get_node_id(VERIFIERS[0]), Vec::new());
        let request = GetManifest { chain: SOURCE, selector: ManifestSelector::NewestAbove(0) };
        for host in [VERIFIERS[1], OPERATOR, OPERATOR, OPERATOR] {
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 1).await;
            cluster.sleep_ms(1_500).await;
            let response = cluster.networks[host].call(exporter, &request, TIMEOUT).await.unwrap();
            numbers.push(response.proof.unwrap().record.record.commitment.block_number);
        }
        assert!(cluster.client.call(exporter, &request, TIMEOUT).await.is_err());
        let is_exported = async |block_number| {
            let request =
                GetSnapshotPart { chain: SOURCE, block_number, part: SnapshotPart::Receipts { page_index: 0 } };
            cluster.networks[SEQUENCERS[0]].call(exporter, &request, TIMEOUT).await.is_ok()
        };
        for (&number, expected) in numbers.iter().zip([true, false, true, true]) {
            assert_eq!(is_exported(number).await, expected, "block {number}");
        }
        cluster.sleep_ms(31_000).await;
        assert!(!is_exported(numbers[0]).await && !is_exported(numbers[2]).await);
    });
}

#[test]
fn a_peers_snapshot_holds_a_consumed_message_until_its_return_is_consumed() {
    rebuild_during_a_return(&[OPERATOR]);
}

#[test]
fn a_certified_snapshot_holds_a_consumed_message_until_its_return_is_consumed() {
    rebuild_during_a_return(&ROLLUP_HOSTS);
}

fn rebuild_during_a_return(wiped_hosts: &'static [&'static str]) {
    run_configured_cluster(
        |config| config.retention = Some(Duration::from_secs(2)),
        async |mut cluster| {
            // The first message executes, and the second expires.
            cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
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
                nonce: 1,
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
            cluster.sleep_ms(2_000).await;
            let state = cluster.get_chain(OPERATOR, DESTINATION).get_finalized_state().unwrap();
            assert!(state.channels().iter_records().any(|(_, record)| record.returns.leaf_count == 1));
            cluster.wait_for_certificate(OPERATOR).await;

            wiped_hosts.iter().for_each(|host| cluster.simulation.wipe_disk(host));
            cluster.withhold_batches();
            cluster.withhold_history();
            cluster.config.max_replay_duration = Duration::ZERO;
            cluster.start_host(OPERATOR).await;
            cluster.assert_first_balance(OPERATOR, 0).await;
            assert!(cluster.get_history(OPERATOR).get_earliest_number() > 1);
            cluster.fetch_delivery(OPERATOR, SOURCE, DESTINATION, 1).await.unwrap();
            if wiped_hosts.len() > 1 {
                assert_eq!(cluster.get_history(OPERATOR).get_queue_indexes(QUEUE), 1..2);
            }
        },
    );
}

/// Returns the sorted suffixes of the files in which `host` stores its snapshots of [`SOURCE`].
fn list_files(cluster: &Cluster, host: &str) -> Vec<String> {
    let prefix = format!("data/certified-snapshots/{SOURCE}/");
    let paths = cluster.simulation.list_files(host).into_iter().filter(|path| path.starts_with(&prefix));
    let mut suffixes = Vec::from_iter(paths.map(|path| path.rsplit('.').next().unwrap().to_string()));
    suffixes.sort();
    suffixes
}

#[test]
fn members_delete_the_snapshot_of_former_verifiers() {
    let configure = |config: &mut interlane_rollup::Config| {
        Arc::make_mut(&mut config.genesis).parameters.verifier_change_delay = 20;
    };
    run_configured_cluster(configure, async |mut cluster| {
        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 20).await;
        let former_id = cluster.wait_for_certificate(OPERATOR).await;
        let request = GetManifest { chain: SOURCE, selector: ManifestSelector::Hash(former_id.manifest_hash) };
        let count_holders = async |cluster: &Cluster| {
            let calls = VALIDATORS.map(|host| cluster.client.call(cluster.get_node_id(host), &request, TIMEOUT));
            futures::future::join_all(calls).await.iter().flatten().count()
        };
        cluster.replace_verifiers_by_operator().await;
        // The slowest member can copy the snapshot from another, which then keeps it for 30 s.
        cluster.sleep_ms(30_000).await;
        assert_eq!(count_holders(&cluster).await, VALIDATORS.len());

        cluster.send_payments(OPERATOR, SOURCE, SOURCE, 20).await;
        cluster.wait_for_certificate(OPERATOR).await;
        cluster.sleep_ms(5_000).await;
        assert_eq!(count_holders(&cluster).await, 0);
        assert!(VALIDATORS.iter().all(|host| list_files(&cluster, host) == ["blob", "chunk", "snapshot"]));
    });
}

#[test]
fn each_member_keeps_one_copy_of_a_chain_and_a_rebuilt_one_copies_it() {
    run_cluster(async |mut cluster| {
        for _ in 0..3 {
            cluster.send_payments(OPERATOR, SOURCE, SOURCE, 20).await;
            cluster.wait_for_certificate(OPERATOR).await;
        }
        // The state is so small that each snapshot replaces its only chunk.
        let expected = ["blob", "chunk", "snapshot"];
        let has_one_copy = || VALIDATORS.iter().all(|host| list_files(&cluster, host) == expected);
        cluster.simulation.wait_until(TIMEOUT, has_one_copy).await;

        ROLLUP_HOSTS.iter().for_each(|host| cluster.simulation.wipe_disk(host));
        for host in VALIDATORS {
            cluster.rebuild_hosts(&[host]).await;
            cluster.simulation.wait_until(TIMEOUT, || list_files(&cluster, host) == expected).await;
            cluster.sleep_ms(5_000).await;
        }
        cluster.withhold_batches();
        cluster.start_host(OPERATOR).await;
        cluster.assert_first_balance(OPERATOR, 60).await;
    });
}
