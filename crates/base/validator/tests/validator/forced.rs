//! Ledger transactions, paid forced items and free deliveries.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use alloy_sol_types::SolCall;
use interlane_channel::{Channels, ChannelsUpdater, MemoryOutboxStore, build_delivery};
use interlane_execution::abi::{GATEWAY_ADDRESS, IGateway};
use interlane_execution::gas::{PRECOMPILE_CALL_GAS, QUEUE_GAS};
use interlane_execution::{UnsignedTransaction, Wallet};
use interlane_follower::{BaseBlock, BaseView, verify_channel_proofs};
use interlane_primitives::limits::{MAX_BLOCK_RELEASES, MAX_CHAINS, MAX_TRANSACTION_GAS};
use interlane_primitives::{
    Address, ApprovedChange, AssetIndex, AssetSpec, Bytes, ChainId, ChainIndex, FeeChange, FeeParameters, Hash,
    Hashable, Item, Message, MessageTerms, QueueEntries, QueueKind, RegistryChange, RegistryOperation, RulesSchedule,
    codec, derive_asset_address,
};
use interlane_runtime::simulation::{LinkConfig, Simulation};
use interlane_settlement::testing::TestNetwork;
use interlane_wire::base::{ChainFilter, PostChange, PostDeliveries, PostLedgerTransactions};
use interlane_wire::rollup::{ChannelProofs, GetChannels};
use parking_lot::Mutex;

use crate::cluster::{Cluster, ROLLUP, ROLLUP_INDEX, assert_refused};

pub const LEDGER: ChainId = TestNetwork::LEDGER;
/// After this long every validator has the feed's head, and none has proposed the next block.
const PROPAGATION_DELAY: Duration = Duration::from_millis(10);

pub fn sign_transaction(chain: ChainId, nonce: u64, to: Address, input: Vec<u8>) -> Bytes {
    let gas_limit = if chain == LEDGER { 8_000_000 } else { 21_000 + 10 * input.len() as u64 };
    let fields =
        UnsignedTransaction { chain, nonce, gas_limit, to: Some(to), input: input.into(), ..Default::default() };
    Wallet::from_private_key(Hash::repeat_byte(1)).unwrap().sign_transaction(fields)
}

/// Has validator 0 post 15 MB of incompressible transactions, which fill the ledger's share of 15 blocks.
pub fn flood_ledger(cluster: &Cluster) {
    let mut rng = cluster.simulation.runtime().create_rng();
    let transactions = (0..150).map(|nonce| {
        let mut input = vec![0; 100_000];
        rand::RngCore::fill_bytes(&mut rng, &mut input);
        sign_transaction(LEDGER, nonce, Address::ZERO, input)
    });
    cluster.validators[&0]
        .1
        .broadcast(&cluster.client.list_recipients(), &PostLedgerTransactions(transactions.collect()));
}

pub async fn list_forced_items(cluster: &Cluster, chain: ChainId) -> Vec<Item> {
    let batches = cluster.replay_blocks(0).await.into_iter().flat_map(|block| block.body.forced);
    batches.filter(|batch| batch.chain == chain).flat_map(|batch| batch.items).collect()
}

async fn list_delivered_nonces(cluster: &Cluster) -> Vec<u64> {
    let get_range = |item| if let Item::Delivery(delivery) = item { delivery.start..delivery.end() } else { 0..0 };
    list_forced_items(cluster, LEDGER).await.into_iter().flat_map(get_range).collect()
}

/// Ten withdrawals in the first rollup's outbox.
struct Withdrawals {
    channels: Channels,
    store: MemoryOutboxStore,
    /// The answer of the ledger's nodes.
    ledger_proofs: Arc<Mutex<ChannelProofs>>,
}

impl Withdrawals {
    /// Commits the outbox, and has the ledger's nodes answer that they have consumed nothing.
    async fn commit(cluster: &mut Cluster) -> Self {
        let genesis = cluster.client.light_client().get_genesis_state(&ChainFilter::All);
        let (header, chain) = (genesis.header.block(), genesis.chains[0].clone());
        let ledger_proofs = Arc::new(Mutex::new(ChannelProofs { header, chain, channels: Vec::new() }));
        for (_, network) in cluster.validators.values() {
            let proofs = ledger_proofs.clone();
            network.serve_calls(move |_, _: GetChannels| std::future::ready(Ok(proofs.lock().clone())));
        }
        let mut updater = ChannelsUpdater::new(Channels::new(cluster.keys.id(), ROLLUP), 0);
        for nonce in 0..10 {
            let message = Message { source: ROLLUP, destination: LEDGER, nonce, amount: 1, ..Message::default() };
            updater.send(ChainIndex::LEDGER, message).unwrap();
        }
        let (channels, appends) = updater.finish();
        let mut store = MemoryOutboxStore::default();
        store.extend(appends);
        cluster.order_slot().await;
        cluster.commit_root(channels.outbox_root()).await;
        Self { channels, store, ledger_proofs }
    }

    /// Proves `range` against `block`, which has the commitment.
    fn prove_range(&self, block: &BaseBlock, range: Range<u64>) -> PostDeliveries {
        let chain = block.find_chain(ROLLUP_INDEX).unwrap().chain.clone();
        let channel = self.channels.prove_record(ChainIndex::LEDGER).unwrap();
        PostDeliveries(vec![Arc::new(
            build_delivery(&self.store, block.to_ref(), chain, channel, QueueKind::Messages, range).unwrap(),
        )])
    }
}

#[test]
fn f21_ledger_transactions_and_paid_items_settle_once_in_order_across_a_reorg() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        let forced = sign_transaction(ROLLUP, 0, Address::ZERO, Vec::new());
        let call = IGateway::forceTransactionCall { chainId: ROLLUP.0, transaction: forced.clone().into() };
        let request = PostLedgerTransactions(vec![
            sign_transaction(LEDGER, 0, GATEWAY_ADDRESS, call.abi_encode()),
            Bytes::from_static(b"malformed"),
            sign_transaction(LEDGER, 1, Address::ZERO, Vec::new()),
        ]);
        assert_refused(cluster.call(0, &request).await, "not a validator");
        let post_transactions =
            |cluster: &Cluster| cluster.validators[&0].1.broadcast(&cluster.client.list_recipients(), &request);
        post_transactions(&cluster);
        cluster.wait_until(|view| view.get_record(ROLLUP_INDEX).unwrap().input.number == 1).await;
        post_transactions(&cluster);
        cluster.cause_reorg(2).await;
        assert_eq!(cluster.get_record().input.number, 0);

        cluster.finalize_blocks(20).await;
        assert_eq!(
            list_forced_items(&cluster, LEDGER).await,
            [0, 2].map(|index| Item::Transaction(request.0[index].clone()))
        );
        assert_eq!(list_forced_items(&cluster, ROLLUP).await, [Item::Transaction(forced)]);
    });
}

#[test]
fn overlapping_and_replayed_deliveries_are_posted_once_and_a_gap_waits() {
    Simulation::run(2, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        let withdrawals = Withdrawals::commit(&mut cluster).await;
        let block = cluster.feed.view().head().clone();
        cluster.simulation.sleep(PROPAGATION_DELAY).await;
        let mut altered = withdrawals.prove_range(&block, 0..4);
        let QueueEntries::Messages(messages) = &mut Arc::make_mut(&mut altered.0[0]).entries else { unreachable!() };
        messages[0].amount += 1;
        assert_refused(cluster.call(0, &altered).await, "invalid request");

        for (ranges, expected_count) in [(vec![0..4, 2..6, 8..10], 6), (vec![0..4, 5..8], 10)] {
            ranges.into_iter().for_each(|range| cluster.broadcast(&withdrawals.prove_range(&block, range)));
            cluster.finalize_blocks(20).await;
            assert_eq!(list_delivered_nonces(&cluster).await, Vec::from_iter(0..expected_count));
        }
    });
}

#[test]
fn f19_delivery_against_a_dropped_root_is_never_posted() {
    Simulation::run(3, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        let withdrawals = Withdrawals::commit(&mut cluster).await;
        let early = withdrawals.prove_range(cluster.feed.view().head(), 0..10);
        cluster.simulation.sleep(PROPAGATION_DELAY).await;
        for index in 0..4 {
            cluster.call(index, &early).await.unwrap();
        }
        cluster.cause_reorg(1).await;
        cluster.wait_until(|view| view.get_record(ROLLUP_INDEX).unwrap().commitment.block_number == 1).await;
        // The new proof cites a higher block, so the dropped one would supersede it if it were still pooled.
        let renewed = withdrawals.prove_range(cluster.feed.view().head(), 0..10);
        cluster.simulation.sleep(PROPAGATION_DELAY).await;
        assert_refused(cluster.call(0, &early).await, "invalid request");
        cluster.broadcast(&renewed);

        cluster.finalize_blocks(20).await;
        assert_eq!(list_forced_items(&cluster, LEDGER).await, [Item::Delivery(renewed.0[0].clone())]);
    });
}

#[test]
fn delivery_whose_header_is_about_to_expire_does_not_displace_a_recent_one() {
    const PROOF_WINDOW: u64 = 40;
    let is_lost = |&(header_age, delay_ms): &(u64, u64)| {
        Simulation::run(10, |simulation| async move {
            let mut keys = TestNetwork::new(2);
            keys.genesis.parameters.proof_window = PROOF_WINDOW;
            simulation.set_default_link(LinkConfig { latency: Duration::from_millis(10), ..LinkConfig::default() });
            let mut cluster = Cluster::start_with(simulation, keys, Default::default()).await;
            let withdrawals = Withdrawals::commit(&mut cluster).await;
            let block = cluster.feed.view().head().clone();
            cluster.wait_until(|view| view.finalized().header.height == block.header.height + header_age).await;

            // No chain has changed since `block`, so the same proof holds under the head, where it waits for finality.
            let mut recent = withdrawals.prove_range(&block, 0..10);
            Arc::make_mut(&mut recent.0[0]).header = cluster.feed.view().head().to_ref();
            cluster.broadcast(&recent);
            cluster.simulation.sleep(Duration::from_millis(delay_ms)).await;
            cluster.broadcast(&withdrawals.prove_range(&block, 0..10));
            cluster.finalize_blocks(20).await;
            list_delivered_nonces(&cluster).await != Vec::from_iter(0..10)
        })
    };
    let cases =
        [PROOF_WINDOW, PROOF_WINDOW * 3 / 4].map(|age| (0..100).step_by(20).map(move |delay_ms| (age, delay_ms)));
    assert_eq!(Vec::from_iter(cases.into_iter().flatten().filter(is_lost)), []);
}

#[test]
fn flood_from_one_validator_does_not_delay_the_transactions_of_another() {
    Simulation::run(4, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        flood_ledger(&cluster);
        cluster.wait_until(|view| view.get_record(ChainIndex::LEDGER).unwrap().input.number == 1).await;
        let transaction = sign_transaction(LEDGER, 0, Address::ZERO, Vec::new());
        cluster.validators[&1]
            .1
            .broadcast(&cluster.client.list_recipients(), &PostLedgerTransactions(vec![transaction.clone()]));

        cluster.finalize_blocks(2).await;
        let items = list_forced_items(&cluster, LEDGER).await;
        assert!(items.len() < 150 && items.contains(&Item::Transaction(transaction)));
    });
}

fn force_transaction(chain: ChainId, nonce: u64, byte_count: usize) -> Bytes {
    let transaction = sign_transaction(chain, nonce, Address::ZERO, vec![0; byte_count]).into();
    let call = IGateway::forceTransactionCall { chainId: chain.0, transaction };
    sign_transaction(LEDGER, nonce, GATEWAY_ADDRESS, call.abi_encode())
}

fn post_transactions(cluster: &Cluster, transactions: Vec<Bytes>) {
    cluster.validators[&0].1.broadcast(&cluster.client.list_recipients(), &PostLedgerTransactions(transactions));
}

#[test]
fn waiting_transaction_is_dropped_unless_its_node_sends_it_again_within_the_proof_window() {
    Simulation::run(7, |simulation| async move {
        let mut keys = TestNetwork::new(2);
        (keys.genesis.parameters.max_uncommitted.bytes, keys.genesis.parameters.proof_window) = (2 << 20, 40);
        let mut cluster = Cluster::start_with(simulation, keys, Default::default()).await;
        let transactions = Vec::from_iter((0..50).map(|nonce| force_transaction(ROLLUP, nonce, 100_000)));
        for chunk in transactions.chunks(25) {
            post_transactions(&cluster, chunk.to_vec());
            cluster.finalize_blocks(3).await;
            commit_ledger(&mut cluster).await;
        }
        for _ in 0..6 {
            post_transactions(&cluster, transactions[49..].to_vec());
            cluster.finalize_blocks(10).await;
        }
        let ordered_count = list_forced_items(&cluster, LEDGER).await.len();
        assert!(ordered_count < 48, "the rollup's cap took {ordered_count} transactions");

        let report = cluster.create_report(Hash::ZERO);
        cluster.keys.verifiers.iter().for_each(|key| cluster.post_report(key, &report));
        cluster.finalize_blocks(10).await;
        let items = list_forced_items(&cluster, LEDGER).await;
        assert_eq!(items[ordered_count..], [Item::Transaction(transactions[49].clone())]);
    });
}

#[test]
fn forced_transactions_for_a_stopped_rollup_delay_no_other_chain() {
    Simulation::run(5, |simulation| async move {
        let mut keys = TestNetwork::new(2);
        keys.genesis.parameters.max_uncommitted.bytes = 2 << 20;
        let mut cluster = Cluster::start_with(simulation, keys, Default::default()).await;
        // The rollup never commits, so its cap fills first, and then the pool.
        for first_nonce in (0..250).step_by(25) {
            let nonces = first_nonce..first_nonce + 25;
            post_transactions(&cluster, nonces.map(|nonce| force_transaction(ROLLUP, nonce, 100_000)).collect());
            cluster.finalize_blocks(3).await;
            commit_ledger(&mut cluster).await;
        }
        let other_rollup = ChainId(ROLLUP.0 + 1);
        let transfer = sign_transaction(LEDGER, 0, Address::ZERO, vec![0; 110_000]);
        post_transactions(&cluster, vec![transfer.clone(), force_transaction(other_rollup, 250, 110_000)]);

        cluster.finalize_blocks(3).await;
        assert!(list_forced_items(&cluster, LEDGER).await.contains(&Item::Transaction(transfer)));
        assert_eq!(list_forced_items(&cluster, other_rollup).await.len(), 1);
        assert!((30..50).contains(&list_forced_items(&cluster, ROLLUP).await.len()));
    });
}

/// Has the validators attest to all of the ledger's input, which frees its capacity.
async fn commit_ledger(cluster: &mut Cluster) {
    let record = *cluster.feed.view().get_record(ChainIndex::LEDGER).unwrap();
    let mut report = cluster.create_report(Hash::ZERO);
    (report.commitment.chain, report.commitment.block_number) = (LEDGER, record.input.number);
    report.commitment.input_hash = record.input.hash;
    cluster.keys.validators.iter().for_each(|key| cluster.post_report(key, &report));
    let get_committed_number = |view: &BaseView| view.get_record(ChainIndex::LEDGER).unwrap().commitment.block_number;
    cluster.wait_until(|view| get_committed_number(view) == record.input.number).await;
}

#[test]
fn idle_ledger_gets_one_block_whose_anchor_counts_an_added_asset() {
    Simulation::run(6, |simulation| async move {
        let mut keys = TestNetwork::new(2);
        keys.genesis.parameters.finality_depth = 3;
        let mut cluster = Cluster::start_with(simulation, keys, Default::default()).await;
        let address = derive_asset_address(AssetIndex(cluster.keys.genesis.registry.assets.len() as u16));
        let (symbol, name, issuer) = ("NEW".into(), "New".into(), Address::repeat_byte(1));
        let asset = AssetSpec { symbol, name, address, issuer, issued_amount: 500, ..AssetSpec::default() };
        let change = RegistryChange { sequence: 0, operations: vec![RegistryOperation::AddAsset(asset)] };
        let signatures =
            cluster.keys.governors.iter().map(|key| key.sign_hash(cluster.keys.id(), change.compute_hash()));
        cluster.broadcast(&PostChange(ApprovedChange { signatures: signatures.collect(), change }));
        let asset_count = cluster.feed.view().head().header.asset_count;
        cluster.wait_until(|view| view.head().header.asset_count > asset_count).await;
        let height = cluster.feed.view().head().header.height;

        // The block is proposed again after a reorg has dropped it.
        cluster.wait_until(|view| view.get_record(ChainIndex::LEDGER).unwrap().input.number == 1).await;
        cluster.cause_reorg(3).await;
        cluster.finalize_blocks(20).await;
        let input = cluster.feed.view().get_record(ChainIndex::LEDGER).unwrap().input;
        assert_eq!((input.number, input.anchor.height >= height), (1, true));
    });
}

#[test]
fn delivery_that_its_consumer_skipped_is_posted_again() {
    Simulation::run(8, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        let withdrawals = Withdrawals::commit(&mut cluster).await;
        let block = cluster.feed.view().head().clone();
        cluster.simulation.sleep(PROPAGATION_DELAY).await;
        cluster.broadcast(&withdrawals.prove_range(&block, 0..4));
        cluster.finalize_blocks(10).await;
        commit_ledger(&mut cluster).await;
        let committed = cluster.feed.view().head().clone();
        // This range stays uncommitted, and must not keep the wrong count in effect.
        cluster.broadcast(&withdrawals.prove_range(&block, 4..6));
        cluster.finalize_blocks(20).await;
        assert_eq!(list_delivered_nonces(&cluster).await, Vec::from_iter(0..6));

        let chain = committed.find_chain(ChainIndex::LEDGER).unwrap().chain.clone();
        *withdrawals.ledger_proofs.lock() = ChannelProofs { header: committed.to_ref(), chain, channels: Vec::new() };
        cluster.finalize_blocks(20).await;
        for _ in 0..2 {
            cluster.broadcast(&withdrawals.prove_range(&block, 0..6));
            cluster.finalize_blocks(20).await;
        }
        assert_eq!(list_delivered_nonces(&cluster).await, Vec::from_iter((0..6).chain(0..6)));
    });
}

pub async fn start_version_1_cluster(simulation: Simulation) -> Cluster {
    let mut keys = TestNetwork::new(2);
    keys.genesis.registry.rules = RulesSchedule::default();
    Cluster::start_with(simulation, keys, Default::default()).await
}

/// Returns a delivery without a valid proof, which rules version 1 cannot decode.
pub fn create_version_2_item(cluster: &Cluster) -> Item {
    let genesis = cluster.client.light_client().get_genesis_state(&ChainFilter::All);
    let mut updater = ChannelsUpdater::new(Channels::new(cluster.keys.id(), LEDGER), 0);
    let message = Message { source: LEDGER, destination: ROLLUP, ..Message::default() };
    updater.send(ROLLUP_INDEX, message.clone()).unwrap();
    let ((channels, appends), mut store) = (updater.finish(), MemoryOutboxStore::default());
    store.extend(appends);
    let (chain, channel) = (genesis.chains[0].clone(), channels.prove_record(ROLLUP_INDEX).unwrap());
    let mut delivery =
        build_delivery(&store, genesis.header.block(), chain, channel, QueueKind::Messages, 0..1).unwrap();
    let terms = Some(MessageTerms { fee: 0, release_index: 0, ..MessageTerms::default() });
    delivery.entries = QueueEntries::Messages(vec![Message { terms, ..message }]);
    Item::Delivery(Arc::new(delivery))
}

#[test]
fn item_of_newer_rules_never_joins_a_forced_batch() {
    Simulation::run(9, |simulation| async move {
        let mut cluster = start_version_1_cluster(simulation).await;
        let item = create_version_2_item(&cluster);
        let call = IGateway::forceIncludeCall { chainId: ROLLUP.0, item: codec::encode(&item).into() };
        let transaction = sign_transaction(LEDGER, 1, GATEWAY_ADDRESS, call.abi_encode());
        post_transactions(&cluster, vec![force_transaction(ROLLUP, 0, 0), transaction]);
        cluster.finalize_blocks(5).await;
        let expected = Item::Transaction(sign_transaction(ROLLUP, 0, Address::ZERO, Vec::new()));
        assert_eq!(list_forced_items(&cluster, ROLLUP).await, [expected]);

        let Item::Delivery(delivery) = item else { unreachable!() };
        assert_refused(cluster.call(0, &PostDeliveries(vec![delivery])).await, "needs rules version 2");
    });
}

/// Returns a call of the wallet `wallet_index` that forces a transaction with the maximum gas limit.
fn force_maximum_gas(wallet_index: u8) -> Bytes {
    let wallet = Wallet::from_private_key(Hash::repeat_byte(wallet_index)).unwrap();
    let fields =
        UnsignedTransaction { gas_limit: MAX_TRANSACTION_GAS, to: Some(GATEWAY_ADDRESS), ..Default::default() };
    let transaction = wallet.sign_transaction(UnsignedTransaction { chain: ROLLUP, ..fields.clone() }).into();
    let input = IGateway::forceTransactionCall { chainId: ROLLUP.0, transaction }.abi_encode().into();
    wallet.sign_transaction(UnsignedTransaction { chain: LEDGER, gas_limit: 600_000, input, ..fields })
}

#[test]
fn paid_items_wait_for_their_gas_window_and_each_origin_has_a_share_of_it() {
    Simulation::run(10, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        post_transactions(&cluster, (2..102).map(force_maximum_gas).collect());
        cluster.finalize_blocks(20).await;
        // The window is 275,000,000 gas.
        assert_eq!(list_forced_items(&cluster, ROLLUP).await.len(), 17);

        let transaction = force_transaction(ROLLUP, 0, 0);
        let request = PostLedgerTransactions(vec![transaction.clone()]);
        cluster.validators[&1].1.broadcast(&cluster.client.list_recipients(), &request);
        cluster.commit_root(Hash::ZERO).await;
        cluster.finalize_blocks(5).await;
        assert!(list_forced_items(&cluster, LEDGER).await.contains(&Item::Transaction(transaction)));
        assert_eq!(list_forced_items(&cluster, ROLLUP).await.len(), 35);
    });
}

#[test]
fn gas_window_of_a_stopped_rollup_opens_again() {
    Simulation::run(14, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        post_transactions(&cluster, (2..19).map(force_maximum_gas).collect());
        cluster.finalize_blocks(5).await;
        post_transactions(&cluster, vec![force_transaction(ROLLUP, 0, 0)]);
        for expected in [17, 18] {
            cluster.finalize_blocks(100).await;
            assert_eq!(list_forced_items(&cluster, ROLLUP).await.len(), expected);
        }
    });
}

#[test]
fn forced_batch_has_too_little_gas_to_reach_the_release_cap() {
    Simulation::run(11, |simulation| async move {
        let mut keys = TestNetwork::new(2);
        // The gas window then holds all of the items.
        keys.genesis.parameters.block_time_ms = 400;
        let mut cluster = Cluster::start_with(simulation, keys, Default::default()).await;
        post_transactions(&cluster, (2..62).map(force_maximum_gas).collect());
        cluster.finalize_blocks(6).await;
        assert_eq!(list_forced_items(&cluster, ROLLUP).await.len(), 60);
        for batch in cluster.replay_blocks(0).await.into_iter().flat_map(|block| block.body.forced) {
            assert!(batch.gas / (PRECOMPILE_CALL_GAS + QUEUE_GAS) <= MAX_BLOCK_RELEASES, "gas {}", batch.gas);
        }
    });
}

#[test]
fn call_whose_nonce_went_through_another_validator_forces_no_item() {
    let transfer = sign_transaction(LEDGER, 0, Address::ZERO, Vec::new());
    for (first, expected) in [(force_transaction(ROLLUP, 0, 1), 1), (transfer, 0)] {
        // The call follows in the same block, before the finalization, or after it.
        for delay_ms in [10, 150, 1_000] {
            let first = first.clone();
            Simulation::run(12, |simulation| async move {
                let mut cluster = Cluster::start(simulation).await;
                post_transactions(&cluster, vec![first]);
                cluster.simulation.sleep(Duration::from_millis(delay_ms)).await;
                let request = PostLedgerTransactions(vec![force_transaction(ROLLUP, 0, 0)]);
                cluster.validators[&1].1.broadcast(&cluster.client.list_recipients(), &request);
                cluster.finalize_blocks(120).await;
                assert_eq!(list_forced_items(&cluster, ROLLUP).await.len(), expected, "delay_ms {delay_ms}");

                // A node that still sends the call has seen the ledger skip the first transaction.
                cluster.validators[&1].1.broadcast(&cluster.client.list_recipients(), &request);
                cluster.finalize_blocks(5).await;
                assert_eq!(list_forced_items(&cluster, ROLLUP).await.len(), expected + 1);
            });
        }
    }
}

#[test]
fn simultaneous_calls_with_one_nonce_force_one_item() {
    Simulation::run(12, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        post_transactions(&cluster, vec![force_transaction(ROLLUP, 0, 1)]);
        let request = PostLedgerTransactions(vec![force_transaction(ROLLUP, 0, 0)]);
        cluster.validators[&1].1.broadcast(&cluster.client.list_recipients(), &request);
        cluster.finalize_blocks(120).await;
        assert_eq!(list_forced_items(&cluster, ROLLUP).await.len(), 1);
    });
}

/// Posts `earlier_count` transfers and then a rival to validator 2 alone, and a forcing call with the rival's nonce to all.
async fn count_items_after_unseen_rival(simulation: Simulation, earlier_count: u64, delay_blocks: u64) -> usize {
    let mut cluster = Cluster::start(simulation).await;
    let transfers = (1..=earlier_count).chain([0]).map(|nonce| sign_transaction(LEDGER, nonce, Address::ZERO, vec![]));
    let rival = PostLedgerTransactions(transfers.collect());
    cluster.validators[&0].1.broadcast(&cluster.client.get_validators()[2..3], &rival);
    while list_forced_items(&cluster, LEDGER).await.is_empty() {
        cluster.finalize_blocks(1).await;
    }
    cluster.finalize_blocks(delay_blocks).await;
    let request = PostLedgerTransactions(vec![force_transaction(ROLLUP, 0, 0)]);
    cluster.validators[&1].1.broadcast(&cluster.client.list_recipients(), &request);
    cluster.finalize_blocks(20).await;
    list_forced_items(&cluster, ROLLUP).await.len()
}

#[test]
fn call_forces_no_item_if_its_rival_reached_only_one_validator() {
    for (earlier_count, delay_blocks) in [(0, 0), (0, 10), (63, 0)] {
        Simulation::run(12, |simulation| async move {
            let actual = count_items_after_unseen_rival(simulation, earlier_count, delay_blocks).await;
            assert_eq!(actual, 0, "earlier_count {earlier_count}, delay_blocks {delay_blocks}");
        });
    }
}

// Expected to fail: SEC-24 in `docs/known-issues.md`.
#[test]
#[should_panic(expected = "SEC-24")]
fn call_forces_no_item_if_its_rival_is_one_of_many_that_reached_only_one_validator() {
    Simulation::run(12, |simulation| async move {
        assert_eq!(count_items_after_unseen_rival(simulation, 64, 0).await, 0, "SEC-24: an item was forced unpaid");
    });
}

#[test]
fn call_below_the_base_fee_of_the_ledger_forces_no_item() {
    Simulation::run(13, |simulation| async move {
        let mut keys = TestNetwork::new(2);
        let parameters = FeeParameters { min_base_fee: 2, ..FeeParameters::default() };
        keys.genesis.registry.rules.fee_changes.push(FeeChange { height: 0, chain: Some(LEDGER), parameters });
        let mut cluster = Cluster::start_with(simulation, keys, Default::default()).await;
        post_transactions(&cluster, vec![force_transaction(ROLLUP, 0, 0)]);
        cluster.finalize_blocks(5).await;
        assert_eq!(list_forced_items(&cluster, ROLLUP).await, []);
    });
}

// Expected to fail: SEC-24 in `docs/known-issues.md`.
#[test]
#[should_panic(expected = "SEC-24")]
fn call_below_the_base_fee_after_uncommitted_ledger_blocks_forces_no_item() {
    const TRANSFER_COUNT: u64 = 12;
    const TRANSFER_BYTES: u64 = 100_000;
    Simulation::run(13, |simulation| async move {
        let mut keys = TestNetwork::new(2);
        let parameters = FeeParameters { min_base_fee: 1, target_gas_per_second: 1_000_000, ..Default::default() };
        keys.genesis.registry.rules.fee_changes.push(FeeChange { height: 0, chain: Some(LEDGER), parameters });
        let mut cluster = Cluster::start_with(simulation, keys, Default::default()).await;
        let start_ms = cluster.feed.view().head().header.timestamp_ms;
        let sign_transfer = |nonce| sign_transaction(LEDGER, nonce, Address::ZERO, vec![0; TRANSFER_BYTES as usize]);
        post_transactions(&cluster, (0..TRANSFER_COUNT).map(sign_transfer).collect());
        cluster.finalize_blocks(10).await;
        assert_eq!(list_forced_items(&cluster, LEDGER).await.len() as u64, TRANSFER_COUNT);

        post_transactions(&cluster, vec![force_transaction(ROLLUP, TRANSFER_COUNT, 0)]);
        cluster.finalize_blocks(5).await;
        // Each byte counts as 64 gas of the ledger's load. The call's fee cap is 1.
        let drain_time_ms = start_ms + TRANSFER_COUNT * TRANSFER_BYTES * 64 * 1_000 / parameters.target_gas_per_second;
        assert_eq!(parameters.compute_base_fee(drain_time_ms, cluster.feed.view().head().header.timestamp_ms), 2);
        assert_eq!(list_forced_items(&cluster, ROLLUP).await.len(), 0, "SEC-24: an item was forced unpaid");
    });
}

#[test]
fn an_answer_with_more_channel_proofs_than_chains_is_refused() {
    Simulation::run(15, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        let withdrawals = Withdrawals::commit(&mut cluster).await;
        let block = cluster.feed.view().head().clone();
        let (header, chain) = (block.to_ref(), &block.find_chain(ROLLUP_INDEX).unwrap().chain);
        let channel = withdrawals.channels.prove_record(ChainIndex::LEDGER).unwrap();
        for (count, expected) in [(MAX_CHAINS, true), (MAX_CHAINS + 1, false)] {
            let proofs = ChannelProofs { header, chain: chain.clone(), channels: vec![channel.clone(); count] };
            assert_eq!(verify_channel_proofs(&proofs, ROLLUP, block.header.chains_root), expected, "count {count}");
        }
    });
}
