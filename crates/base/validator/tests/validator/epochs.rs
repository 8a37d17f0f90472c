//! Epoch votes, equivocation, and operations that need a special key.

use interlane_primitives::{
    ApprovedChange, EpochVote, Fault, FaultRequest, Hashable, NodeKey, RegistryChange, RegistryOperation,
};
use interlane_runtime::simulation::Simulation;
use interlane_settlement::testing::TestNetwork;
use interlane_wire::base::{ChainFilter, PostChange, PostEpochVote, PostFault, PostSlots};

use crate::cluster::{Cluster, assert_refused};

#[test]
fn epoch_ends_on_a_majority_of_recent_votes_only() {
    Simulation::run(1, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        let epoch = cluster.feed.view().head().header.epoch;
        let voters =
            [1, 2].map(|index| cluster.start_endpoint(&format!("sequencer-{index}"), &cluster.keys.sequencers[index]));
        let validators = cluster.keys.genesis.validators.clone();
        let sign_vote = |index: usize| {
            PostEpochVote(voters[index].key().sign(voters[index].network_id(), EpochVote { epoch_id: epoch.id }))
        };
        for index in [0, 1] {
            voters[index].broadcast(&validators, &sign_vote(index));
            cluster.finalize_blocks(20).await;
        }
        assert_refused(voters[1].call(validators[0], &sign_vote(0), crate::cluster::TIMEOUT).await, "was posted by");
        assert_eq!(cluster.feed.view().head().header.epoch, epoch);

        (0..2).for_each(|index| voters[index].broadcast(&validators, &sign_vote(index)));
        cluster.wait_until(|view| view.head().header.epoch.leader == voters[0].node_id()).await;
    });
}

#[test]
fn f22_two_slots_with_one_number_settle_one_and_end_the_epoch() {
    Simulation::run(2, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        cluster.broadcast(&PostSlots(vec![cluster.create_slot(1), cluster.create_slot(2)]));
        cluster.finalize_blocks(8).await;
        assert_eq!(cluster.feed.view().head().header.epoch.number, 1);
        assert_eq!(cluster.get_record().input.number, 1);
        cluster.order_slot().await;
    });
}

#[test]
fn registry_change_survives_a_reorg_and_reaches_checkpoints() {
    Simulation::run(3, |simulation| async move {
        let mut keys = TestNetwork::new(1);
        keys.genesis.registry.governors = keys.governors.iter().map(NodeKey::id).collect();
        let mut cluster = Cluster::start_with(simulation, keys, Default::default()).await;
        let mut heights = Vec::new();
        for sequence in 0..2 {
            let operation = RegistryOperation::SetAddress {
                node: cluster.keys.operator.id(),
                address: format!("host-{sequence}:1"),
            };
            let change = RegistryChange { sequence, operations: vec![operation] };
            let approve = |count: usize| {
                let signatures = cluster.keys.governors[..count]
                    .iter()
                    .map(|key| key.sign_hash(cluster.keys.id(), change.compute_hash()));
                PostChange(ApprovedChange { change: change.clone(), signatures: signatures.collect() })
            };
            assert_refused(cluster.call(0, &approve(1)).await, "too few signatures");
            cluster.call(0, &approve(2)).await.unwrap();
            cluster.wait_until(|view| view.registry().change_count > sequence).await;
            cluster.cause_reorg(2).await;
            assert_eq!(cluster.feed.view().registry().change_count, sequence);
            cluster.wait_until(|view| view.finalized().registry.change_count > sequence).await;
            heights.push(cluster.feed.view().finalized().header.height);
        }
        for (change_count, height) in (1..).zip(heights) {
            let state = cluster.client.fetch_state_at(height, &ChainFilter::All).await.unwrap();
            assert_eq!(state.registry.change_count, change_count);
        }
    });
}

#[test]
fn fault_request_needs_the_fault_key() {
    Simulation::run(4, |simulation| async move {
        let cluster = Cluster::start(simulation).await;
        let request = FaultRequest { sequence: 1, fault: Fault::Reorg { depth: 1 } };
        let signed = cluster.keys.validators[0].sign(cluster.keys.id(), request);
        assert_refused(cluster.call(0, &PostFault(signed)).await, "not authorized");
    });
}
