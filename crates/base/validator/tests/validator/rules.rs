//! Activation of rules by running validators.

use std::sync::Arc;

use futures::StreamExt;
use futures::future::BoxFuture;
use interlane_consensus::{Ancestry, Application};
use interlane_follower::FeedError;
use interlane_network::Direction;
use interlane_primitives::{
    ApprovedChange, Block, CertificateVerifier, Hashable, NodeKey, RegistryChange, RegistryOperation, RulesActivation,
    RulesSchedule, RulesVersion, UnsupportedRules,
};
use interlane_runtime::ExitRequest;
use interlane_runtime::simulation::Simulation;
use interlane_settlement::Settlement;
use interlane_settlement::testing::TestNetwork;
use interlane_wire::base::{BaseUpdate, PostChange, SubscribeBase};

use crate::changes::sign_change;
use crate::cluster::{Cluster, TIMEOUT, assert_refused, follow_from_genesis};
use crate::lying_validators::start_replica;

const FUTURE_VERSION: RulesVersion = RulesVersion(RulesVersion::NEWEST.0 + 1);

async fn start_old_cluster(simulation: Simulation) -> Cluster {
    let mut keys = TestNetwork::new(1);
    (keys.genesis.registry.rules, keys.genesis.parameters.proof_window) = (RulesSchedule::default(), 20);
    Cluster::start_with(simulation, keys, Default::default()).await
}

async fn approve_version(cluster: &mut Cluster, version: RulesVersion) {
    let activation = RulesActivation { version, height: 0, limits: None };
    let change = RegistryChange { sequence: 0, operations: vec![RegistryOperation::ActivateRules(activation)] };
    let signatures = cluster.keys.governors.iter().map(|key| key.sign_hash(cluster.keys.id(), change.compute_hash()));
    cluster.broadcast(&PostChange(ApprovedChange { signatures: signatures.collect(), change }));
    cluster.wait_until(|view| view.finalized().registry.change_count == 1).await;
}

fn assert_upgrade_request(request: Option<ExitRequest>) {
    assert_eq!(request, Some(ExitRequest::Error(UnsupportedRules(FUTURE_VERSION).to_string())));
}

#[test]
fn three_validators_activate_rules_through_reorgs_and_the_fourth_catches_up() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = start_old_cluster(simulation).await;
        cluster.simulation.kill_process("base-3");
        approve_version(&mut cluster, RulesVersion::NEWEST).await;
        cluster.cause_reorg(3).await;
        cluster.wait_until(|view| view.head().header.rules.version == RulesVersion::NEWEST).await;
        cluster.cause_reorg(4).await;
        assert_eq!(cluster.feed.view().head().header.rules.version, RulesVersion::V1);
        cluster.wait_until(|view| view.finalized().header.rules.version == RulesVersion::NEWEST).await;

        cluster.start_validator(3).await;
        cluster.wait_until_ready().await;
        cluster.simulation.kill_process("base-1");
        cluster.order_slot().await;
    });
}

#[test]
fn version_1_is_not_followed_by_version_2() {
    Simulation::run(4, |simulation| async move {
        let cluster = start_old_cluster(simulation).await;
        let activation = RulesActivation { version: RulesVersion::V2, height: 0, limits: None };
        let change = sign_change(&cluster, 0, RegistryOperation::ActivateRules(activation));
        assert_refused(cluster.call(0, &change).await, "reprices the calls in flight");
    });
}

/// Stands for a later release: it signals for any pending version, and extends the log once that is active.
struct FutureProposer {
    genesis: Settlement,
    key: NodeKey,
}

impl Application for FutureProposer {
    fn propose(&self, ancestry: Ancestry) -> BoxFuture<'_, Option<Arc<Block>>> {
        Box::pin(async move {
            let (blocks, verifier) = (ancestry.collect::<Vec<_>>().await, self.genesis.network_id());
            let parent = (blocks.iter().rev().filter(|block| block.header.log_index > 0))
                .try_fold(self.genesis.clone(), |parent, block| {
                    Some(parent.apply(block, &verifier).ok()?.settlement)
                })?;
            let Ok(mut builder) = parent.begin_block(parent.get_next_interval_ms(), None, &verifier) else {
                let mut block = Block::clone(&blocks[0]);
                let (header, hash) = (&mut block.header, parent.head().hash);
                (header.log_index, header.height) = (header.log_index + 1, header.height + 1);
                (header.log_parent_hash, header.parent_hash, header.rules.version) = (hash, hash, FUTURE_VERSION);
                header.timestamp_ms = parent.get_next_interval_ms();
                return Some(Arc::new(block));
            };
            let pending = parent.registry().rules.pending.as_ref()?;
            if !pending.supporters.contains(&self.key.id()) {
                builder.add_rules_signal(self.key.sign_hash(verifier, pending.compute_signal_hash())).unwrap();
            }
            Some(Arc::new(builder.finish().block))
        })
    }

    fn verify(&self, _ancestry: Ancestry) -> BoxFuture<'_, bool> {
        Box::pin(async { true })
    }
}

#[test]
fn a_validator_never_signals_for_a_version_that_it_lacks_and_stops_before_its_first_block() {
    Simulation::run(2, |simulation| async move {
        let mut cluster = start_old_cluster(simulation).await;
        approve_version(&mut cluster, FUTURE_VERSION).await;
        cluster.finalize_blocks(50).await;
        assert!(cluster.feed.view().registry().rules.pending.as_ref().unwrap().supporters.is_empty());

        for index in 1..4 {
            let (genesis, key) =
                (Settlement::from_genesis(&cluster.keys.genesis).unwrap(), cluster.keys.validators[index].clone());
            start_replica(&mut cluster, index, Arc::new(FutureProposer { genesis, key })).await;
        }
        let (handle, network) = &cluster.validators[&0];
        cluster.simulation.wait_until(TIMEOUT, || network.runtime().get_exit_request().is_some()).await;
        assert_upgrade_request(network.runtime().get_exit_request());
        assert_eq!(handle.get_head().rules.version, RulesVersion::V1);
    });
}

#[test]
fn a_feed_stops_at_an_unknown_version_only_if_it_is_certified() {
    Simulation::run(3, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        let change_version = |mut update: BaseUpdate| {
            update.header.rules.version = FUTURE_VERSION;
            update
        };
        let liar = &cluster.validators[&0].1;
        liar.intercept_responses::<SubscribeBase>(Direction::Outgoing, move |_, update| Some(change_version(update)));
        for _ in 0..8 {
            cluster.feed = follow_from_genesis(&cluster.client);
            cluster.finalize_blocks(5).await;
        }
        assert_eq!(cluster.network.runtime().get_exit_request(), None);

        let verifier = CertificateVerifier::new(cluster.keys.id(), &cluster.keys.genesis.validators);
        for (_, network) in cluster.validators.values() {
            let (verifier, keys) = (verifier.clone(), cluster.keys.validators.clone());
            network.intercept_responses::<SubscribeBase>(Direction::Outgoing, move |_, update| {
                let update = change_version(update);
                let certificate = Some(verifier.sign_certificate(&keys, 1, update.header.compute_hash()));
                Some(BaseUpdate { certificate, ..update })
            });
        }
        let error = follow_from_genesis(&cluster.client).next().await.unwrap_err();
        assert_eq!(error, FeedError::UnsupportedRules(UnsupportedRules(FUTURE_VERSION)));
        assert_upgrade_request(cluster.network.runtime().get_exit_request());
    });
}
