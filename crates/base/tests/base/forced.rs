//! Ledger transactions, paid forced items and free deliveries.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use alloy_sol_types::SolCall;
use interlane_channel::{Channels, ChannelsUpdater, MemoryOutboxStore, build_delivery};
use interlane_execution::abi::{GATEWAY_ADDRESS, IGateway};
use interlane_execution::{UnsignedTransaction, Wallet};
use interlane_follower::{BaseBlock, BaseView};
use interlane_primitives::{
    Address, ApprovedChange, AssetIndex, AssetSpec, Bytes, ChainId, ChainIndex, Hash, Hashable, Item, Message,
    QueueEntries, QueueKind, RegistryChange, RegistryOperation, derive_asset_address,
};
use interlane_runtime::simulation::Simulation;
use interlane_settlement::testing::TestNetwork;
use interlane_wire::base::{ChainFilter, PostChange, PostDeliveries, PostLedgerTransactions};
use interlane_wire::rollup::{ChannelProofs, GetChannels};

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
    cluster.validators[&0].1.broadcast(cluster.client.validators(), &PostLedgerTransactions(transactions.collect()));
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
}

impl Withdrawals {
    /// Commits the outbox, and has the ledger's nodes answer that they have consumed nothing.
    async fn commit(cluster: &mut Cluster) -> Self {
        let genesis = cluster.client.light_client().get_genesis_state(&ChainFilter::All);
        for (_, network) in cluster.validators.values() {
            let proofs = ChannelProofs {
                header: genesis.header.block(),
                chain: genesis.chains[0].clone(),
                channels: Vec::new(),
            };
            network.serve_calls(move |_, _: GetChannels| std::future::ready(Ok(proofs.clone())));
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
        Self { channels, store }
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
            |cluster: &Cluster| cluster.validators[&0].1.broadcast(cluster.client.validators(), &request);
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
fn flood_from_one_validator_does_not_delay_the_transactions_of_another() {
    Simulation::run(4, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        flood_ledger(&cluster);
        cluster.wait_until(|view| view.get_record(ChainIndex::LEDGER).unwrap().input.number == 1).await;
        let transaction = sign_transaction(LEDGER, 0, Address::ZERO, Vec::new());
        cluster.validators[&1]
            .1
            .broadcast(cluster.client.validators(), &PostLedgerTransactions(vec![transaction.clone()]));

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
    cluster.validators[&0].1.broadcast(cluster.client.validators(), &PostLedgerTransactions(transactions));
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
        post_transactions(&cluster, vec![transfer.clone(), force_transaction(other_rollup, 1, 110_000)]);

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
