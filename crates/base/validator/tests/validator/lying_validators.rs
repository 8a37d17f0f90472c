//! Validators that lie in their proposals, votes and feeds.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use alloy_sol_types::SolCall;
use futures::StreamExt;
use futures::future::BoxFuture;
use interlane_consensus::{Ancestry, Application, Config, Log};
use interlane_execution::abi::{GATEWAY_ADDRESS, IGateway};
use interlane_network::Direction;
use interlane_primitives::{
    Address, ApprovedChange, Attestation, Block, Body, ForcedBatch, Hash, Hashable, Header, Item, NodeGroup, Readiness,
    RegistryChange, RegistryOperation, Signed,
};
use interlane_runtime::simulation::Simulation;
use interlane_settlement::Settlement;
use interlane_wire::base::{BaseUpdate, ChainFilter, PostChange, SubscribeBase};
use parking_lot::Mutex;

use crate::cluster::{Cluster, HOSTS, ROLLUP, TIMEOUT};
use crate::forced::{LEDGER, create_version_2_item, list_forced_items, sign_transaction, start_version_1_cluster};

/// Proposes a new child of the genesis block in each of its views.
struct ForkProposer {
    genesis: Header,
    proposal_count: AtomicU64,
}

impl Application for ForkProposer {
    fn propose(&self, mut ancestry: Ancestry) -> BoxFuture<'_, Option<Arc<Block>>> {
        Box::pin(async move {
            let previous = ancestry.next().await?.header.clone();
            self.proposal_count.fetch_add(1, Ordering::Relaxed);
            let header = Header {
                log_index: previous.log_index + 1,
                log_parent_hash: previous.compute_hash(),
                height: 1,
                parent_hash: self.genesis.compute_hash(),
                timestamp_ms: previous.timestamp_ms + 50,
                ..self.genesis.clone()
            };
            Some(Arc::new(Block { header, body: Body::default() }))
        })
    }

    fn verify(&self, _ancestry: Ancestry) -> BoxFuture<'_, bool> {
        Box::pin(async { true })
    }
}

/// Proposes blocks that hold `batches` and `attestations`, and that follow the settlement rules.
struct ForcedProposer {
    genesis: Settlement,
    batches: Vec<ForcedBatch>,
    attestations: Vec<Arc<Signed<Attestation>>>,
}

impl Application for ForcedProposer {
    fn propose(&self, ancestry: Ancestry) -> BoxFuture<'_, Option<Arc<Block>>> {
        Box::pin(async move {
            let (parent, verifier) = (replay_ancestry(&self.genesis, ancestry).await, self.genesis.network_id());
            let mut builder = parent.begin_block(parent.get_next_interval_ms(), None, &verifier).unwrap();
            self.batches.iter().for_each(|batch| builder.add_forced(batch.clone()).unwrap());
            self.attestations.iter().for_each(|attestation| builder.add_attestation(attestation.clone()).unwrap());
            Some(Arc::new(builder.finish().block))
        })
    }

    fn verify(&self, _ancestry: Ancestry) -> BoxFuture<'_, bool> {
        Box::pin(async { true })
    }
}

/// Proposes the lowest valid timestamp, and a handover with `signals` whenever settlement accepts them.
struct HandoverProposer {
    genesis: Settlement,
    signals: Mutex<Vec<Signed<Readiness>>>,
    handover_count: AtomicU64,
}

impl Application for HandoverProposer {
    fn propose(&self, ancestry: Ancestry) -> BoxFuture<'_, Option<Arc<Block>>> {
        Box::pin(async move {
            let (parent, verifier) = (replay_ancestry(&self.genesis, ancestry).await, self.genesis.network_id());
            let mut builder = parent.begin_block(parent.get_next_interval_ms(), None, &verifier).unwrap();
            let is_handover = builder.add_readiness(self.signals.lock().clone()).is_ok();
            self.handover_count.fetch_add(is_handover.into(), Ordering::Relaxed);
            Some(Arc::new(builder.finish().block))
        })
    }

    fn verify(&self, _ancestry: Ancestry) -> BoxFuture<'_, bool> {
        Box::pin(async { true })
    }
}

async fn replay_ancestry(genesis: &Settlement, ancestry: Ancestry) -> Settlement {
    let blocks = ancestry.collect::<Vec<_>>().await;
    (blocks.iter().rev().filter(|block| block.header.log_index > 0))
        .fold(genesis.clone(), |parent, block| parent.apply(block, &genesis.network_id()).unwrap().settlement)
}

async fn start_liar(cluster: &mut Cluster, index: usize) -> Arc<ForkProposer> {
    let genesis = cluster.client.light_client().genesis_header().clone();
    let proposer = Arc::new(ForkProposer { genesis, proposal_count: AtomicU64::new(0) });
    start_replica(cluster, index, proposer.clone()).await;
    proposer
}

pub async fn start_replica(cluster: &mut Cluster, index: usize, application: Arc<dyn Application>) {
    cluster.validators.remove(&index);
    let genesis = cluster.client.light_client().genesis_header().clone();
    let config = Config {
        pruned_index: 0,
        keeps_all_entries: true,
        genesis_epoch: cluster.keys.genesis.registry.get_validator_epoch(),
        followers: Vec::new(),
        genesis_block: Arc::new(Block { header: genesis.clone(), body: Body::default() }),
        block_time: cluster.keys.genesis.parameters.block_time(),
        timeout_margin: Duration::from_millis(150),
    };
    let network = cluster.start_endpoint(HOSTS[index], &cluster.keys.validators[index]);
    Log::start(&network, config, application).await.unwrap();
}

#[test]
fn f20_fork_below_finality_from_one_validator_is_skipped() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        cluster.finalize_blocks(5).await;
        let liar = start_liar(&mut cluster, 3).await;
        cluster.order_slot().await;
        cluster.finalize_blocks(30).await;
        assert!(liar.proposal_count.load(Ordering::Relaxed) >= 5);
        cluster.replay_blocks(0).await;
    });
}

#[test]
fn f20_fork_below_finality_from_a_quorum_halts_a_validator_also_after_a_restart() {
    Simulation::run(2, |simulation| async move {
        let mut cluster = Cluster::start(simulation.clone()).await;
        cluster.finalize_blocks(5).await;
        for index in 1..4 {
            start_liar(&mut cluster, index).await;
        }
        for _ in 0..2 {
            let handle = cluster.validators[&0].0.clone();
            simulation
                .wait_until(TIMEOUT, || handle.get_readiness().is_err_and(|reason| reason.contains("halted")))
                .await;
            assert!(handle.get_head().height >= cluster.feed.view().head().header.height);
            cluster.start_validator(0).await;
        }
    });
}

#[test]
fn a_fee_for_forced_inclusion_is_taken_only_with_its_item_and_the_gas_to_run_it() {
    let [paid, other] = [0, 1].map(|nonce| sign_transaction(ROLLUP, nonce, Address::ZERO, Vec::new()));
    let call = IGateway::forceTransactionCall { chainId: ROLLUP.0, transaction: paid.clone().into() };
    let payment = Item::Transaction(sign_transaction(LEDGER, 0, GATEWAY_ADDRESS, call.abi_encode()));
    for (transactions, gas, is_accepted) in [
        (vec![&paid], 21_000, true),
        (vec![], 0, false),
        (vec![&other], 21_000, false),
        (vec![&paid], 20_999, false),
        (vec![&other, &paid], 21_000, false),
    ] {
        let items = Vec::from_iter(transactions.into_iter().cloned().map(Item::Transaction));
        let mut batches = vec![ForcedBatch { chain: LEDGER, gas: 8_000_000, items: vec![payment.clone()] }];
        batches.extend((!items.is_empty()).then_some(ForcedBatch { chain: ROLLUP, gas, items }));
        Simulation::run(3, |simulation| async move {
            let mut cluster = Cluster::start(simulation).await;
            let genesis = Settlement::from_genesis(&cluster.keys.genesis).unwrap();
            start_replica(
                &mut cluster,
                3,
                Arc::new(ForcedProposer { genesis, batches: batches.clone(), attestations: Vec::new() }),
            )
            .await;
            cluster.finalize_blocks(20).await;
            assert_eq!(!list_forced_items(&cluster, LEDGER).await.is_empty(), is_accepted, "{batches:?}");
        });
    }
}

#[test]
fn a_proposal_neither_voids_a_batch_nor_forces_a_transaction_without_a_call() {
    for (chain, is_voided) in [(ROLLUP, true), (LEDGER, true), (ROLLUP, false)] {
        Simulation::run(5, |simulation| async move {
            let mut cluster = start_version_1_cluster(simulation).await;
            let transaction = Item::Transaction(sign_transaction(chain, 0, Address::ZERO, Vec::new()));
            let items = vec![if is_voided { create_version_2_item(&cluster) } else { transaction }];
            let batches = vec![ForcedBatch { chain, gas: 21_000, items }];
            let genesis = Settlement::from_genesis(&cluster.keys.genesis).unwrap();
            start_replica(&mut cluster, 3, Arc::new(ForcedProposer { genesis, batches, attestations: Vec::new() }))
                .await;
            cluster.finalize_blocks(20).await;
            assert_eq!(list_forced_items(&cluster, chain).await, [], "chain {chain}, is_voided {is_voided}");
        });
    }
}

#[test]
fn a_valid_proposal_above_the_work_budget_gets_no_vote() {
    for (attestation_count, is_accepted) in [(200, true), (300, false)] {
        Simulation::run(6, |simulation| async move {
            let mut cluster = Cluster::start(simulation).await;
            let genesis = Settlement::from_genesis(&cluster.keys.genesis).unwrap();
            let attestation = Attestation { commitment_hashes: vec![Hash::ZERO; 256] };
            let attestation = Arc::new(cluster.keys.validators[3].sign(cluster.keys.id(), attestation));
            let attestations = vec![attestation; attestation_count];
            start_replica(&mut cluster, 3, Arc::new(ForcedProposer { genesis, batches: Vec::new(), attestations }))
                .await;
            cluster.finalize_blocks(12).await;
            let blocks = cluster.replay_blocks(0).await;
            assert_eq!(blocks.iter().any(|block| block.body.attestations.len() == attestation_count), is_accepted);
        });
    }
}

#[test]
fn a_validator_that_never_reports_its_head_keeps_no_follower_from_catching_up() {
    Simulation::run(4, |simulation| async move {
        let cluster = Cluster::start(simulation.clone()).await;
        let hide_head = |_, update| Some(BaseUpdate { is_head: false, ..update });
        cluster.validators[&0].1.intercept_responses::<SubscribeBase>(Direction::Outgoing, hide_head);
        // Each feed selects two of the four validators at random.
        for _ in 0..10 {
            simulation.runtime().timeout(TIMEOUT, cluster.client.watch_latest(ChainFilter::All)).await.unwrap();
        }
    });
}

/// HALT-23. The signers may have stopped during the halt, which adds no block to the age of their signals.
#[test]
fn a_readiness_signal_expires_during_a_halt() {
    for (halt_s, restarts_validators, expected_epoch) in [(0, false, 1), (60, false, 0), (60, true, 0)] {
        Simulation::run(1, |simulation| async move {
            let mut cluster = Cluster::start(simulation.clone()).await;
            let genesis = Settlement::from_genesis(&cluster.keys.genesis).unwrap();
            let liar = Arc::new(HandoverProposer { genesis, signals: Mutex::default(), handover_count: 0.into() });
            start_replica(&mut cluster, 3, liar.clone()).await;
            let (keys, validators) = (&cluster.keys, cluster.keys.genesis.validators.clone());
            let operation =
                RegistryOperation::SetValidators { validators, parameters: Default::default(), is_immediate: true };
            let change = RegistryChange { sequence: 0, operations: vec![operation] };
            let signers = keys.governors.iter().chain(&keys.validators);
            let signatures = signers.map(|key| key.sign_hash(keys.id(), change.compute_hash())).collect();
            cluster.call(0, &PostChange(ApprovedChange { change, signatures })).await.unwrap();
            cluster.finalize_blocks(20).await;

            let (keys, finalized) = (&cluster.keys, cluster.feed.view().finalized());
            let signals = Vec::from_iter(keys.validators.iter().map(|key| {
                let readiness =
                    finalized.registry.create_readiness(NodeGroup::Validators, key.id(), finalized.header.height);
                key.sign(keys.id(), readiness.unwrap())
            }));
            HOSTS.iter().for_each(|host| simulation.set_isolated(host, true));
            simulation.sleep(Duration::from_secs(halt_s)).await;
            *liar.signals.lock() = signals;
            simulation.heal_partitions();
            for index in (0..3).filter(|_| restarts_validators) {
                cluster.start_validator(index).await;
            }
            cluster.finalize_blocks(80).await;
            assert!(liar.handover_count.load(Ordering::Relaxed) > 0);
            assert_eq!(cluster.validators[&0].0.get_epoch().number, expected_epoch, "after a halt of {halt_s} s");
        });
    }
}
