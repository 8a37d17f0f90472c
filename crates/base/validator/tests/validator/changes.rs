//! Registry changes in the validators' pools.

use std::time::Duration;

use interlane_primitives::{
    ApprovedChange, Hash, Hashable, NodeGroup, NodeKey, RegistryChange, RegistryOperation, codec,
};
use interlane_runtime::simulation::Simulation;
use interlane_settlement::testing::TestNetwork;
use interlane_wire::Undecoded;
use interlane_wire::base::{MAX_CHANGE_OPERATIONS, PostChange, PostLedgerTransactions, PostReadiness};

use crate::cluster::{Cluster, ROLLUP, TIMEOUT, assert_refused};

pub fn sign_change(cluster: &Cluster, sequence: u64, operation: RegistryOperation) -> PostChange {
    let change = RegistryChange { sequence, operations: vec![operation] };
    let signatures = cluster.keys.governors.iter().map(|key| key.sign_hash(cluster.keys.id(), change.compute_hash()));
    PostChange(ApprovedChange { signatures: signatures.collect(), change })
}

async fn apply_operation(cluster: &mut Cluster, sequence: u64, operation: RegistryOperation) {
    cluster.call(0, &sign_change(cluster, sequence, operation)).await.unwrap();
    cluster.wait_until(|view| view.finalized().registry.change_count > sequence).await;
}

#[test]
fn a_change_that_turns_invalid_frees_its_sequence_number() {
    Simulation::run(1, |simulation| async move {
        let mut keys = TestNetwork::new(1);
        keys.genesis.parameters.verifier_change_delay = 20;
        let mut cluster = Cluster::start_with(simulation, keys, Default::default()).await;
        let mut verifiers = cluster.keys.genesis.registry.chains[1].verifiers.clone();
        let node = verifiers.remove(0);
        apply_operation(&mut cluster, 0, RegistryOperation::SetVerifiers { chain: ROLLUP, verifiers, threshold: 2 })
            .await;
        let due_height = cluster.feed.view().registry().scheduled[0].0;

        // The validator's head stays below the height at which the key leaves the registry.
        let (handle, network) = cluster.validators[&0].clone();
        cluster.simulation.wait_until(TIMEOUT, || handle.get_head().height >= due_height - 4).await;
        cluster.simulation.set_isolated("base-0", true);
        let other = &cluster.validators[&1].0;
        cluster.simulation.wait_until(TIMEOUT, || other.get_head().height > due_height).await;
        let revocation = sign_change(&cluster, 1, RegistryOperation::RevokeVerifier { chain: ROLLUP, node });
        network.call(network.node_id(), &revocation, TIMEOUT).await.unwrap();
        cluster.simulation.heal_partitions();
        cluster.simulation.wait_until(TIMEOUT, || handle.get_head().height > due_height + 100).await;

        apply_operation(&mut cluster, 1, RegistryOperation::FreezeChain(ROLLUP)).await;
    });
}

#[test]
fn what_was_attested_before_or_during_a_freeze_is_not_committed_on_resumption() {
    Simulation::run(2, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        cluster.order_slot().await;
        let report = cluster.create_report(Hash::repeat_byte(1));
        cluster.post_report(&cluster.keys.verifiers[0], &report);
        apply_operation(&mut cluster, 0, RegistryOperation::FreezeChain(ROLLUP)).await;
        cluster.post_report(&cluster.keys.verifiers[1], &report);
        apply_operation(&mut cluster, 1, RegistryOperation::ResumeChain(ROLLUP)).await;
        cluster.post_report(&cluster.keys.verifiers[2], &report);
        cluster.finalize_blocks(8).await;
        assert_eq!(cluster.get_record().commitment.block_number, 0);
        cluster.commit_root(Hash::ZERO).await;
    });
}

#[test]
fn a_change_with_too_many_operations_is_refused_before_it_is_decoded() {
    Simulation::run(3, |simulation| async move {
        let cluster = Cluster::start(simulation).await;
        let operations = vec![RegistryOperation::FreezeChain(ROLLUP); MAX_CHANGE_OPERATIONS as usize + 1];
        let change = RegistryChange { sequence: 0, operations };
        let request = PostChange(ApprovedChange { change, signatures: Vec::new() });
        assert_refused(cluster.call(0, &request).await, "operation count is 131073");
    });
}

#[test]
fn a_request_is_checked_before_its_malformed_bytes_are_decoded() {
    Simulation::run(3, |simulation| async move {
        let cluster = Cluster::start(simulation).await;
        let transactions: Undecoded<PostLedgerTransactions> = codec::decode(&[0xff; 3]).unwrap();
        assert_refused(cluster.call(0, &transactions).await, "is not a validator");
        // The sequence and the operation count, without any operation.
        let change: Undecoded<PostChange> = codec::decode(&codec::encode(&(0u64, MAX_CHANGE_OPERATIONS + 1))).unwrap();
        assert_refused(cluster.call(0, &change).await, "operation count is 131073");
    });
}

#[test]
fn a_handover_does_not_count_the_signal_of_a_node_that_has_stopped() {
    Simulation::run(2, |simulation| async move {
        let mut cluster = Cluster::start(simulation).await;
        cluster.validators.values().for_each(|(handle, _)| handle.start_readiness_signals(|| true));
        let new_keys = [100, 101].map(|byte| NodeKey::from_secret([byte; 32]));
        let mut operations = Vec::from_iter((0..2).map(|index| RegistryOperation::SetAddress {
            node: new_keys[index].id(),
            address: format!("new-{index}:1"),
        }));
        let validators = cluster.keys.validators.iter().chain(&new_keys).map(NodeKey::id).collect();
        operations.push(RegistryOperation::SetValidators {
            validators,
            parameters: Default::default(),
            is_immediate: true,
        });
        let (change, keys) = (RegistryChange { sequence: 0, operations }, &cluster.keys);
        let signers = keys.governors.iter().chain(&keys.validators).chain(&new_keys);
        let signatures = signers.map(|key| key.sign_hash(keys.id(), change.compute_hash())).collect();
        cluster.call(0, &PostChange(ApprovedChange { change, signatures })).await.unwrap();
        cluster.finalize_blocks(20).await;

        for (signers, expected_epoch) in [(&new_keys[..1], 0), (&new_keys[1..], 0), (&new_keys[..], 1)] {
            let registry = cluster.feed.view().finalized().registry.clone();
            let finalized_height = cluster.validators[&0].0.get_head().finalized.height;
            for key in signers {
                let readiness = registry.create_readiness(NodeGroup::Validators, key.id(), finalized_height);
                let signal = PostReadiness(key.sign(cluster.keys.id(), readiness.unwrap()));
                cluster.get_network(key).broadcast(&cluster.keys.genesis.validators, &signal);
            }
            cluster.simulation.sleep(Duration::from_secs(3)).await;
            assert_eq!(cluster.validators[&0].0.get_epoch().number, expected_epoch);
        }
    });
}
