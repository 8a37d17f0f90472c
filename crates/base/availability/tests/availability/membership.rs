//! Storage nodes that join and leave the group.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use interlane_availability::certify_batches;
use interlane_network::{Direction, Network};
use interlane_primitives::{ApprovedChange, Hashable, NodeId, NodeKey, Registry, RegistryChange, RegistryOperation};
use interlane_runtime::simulation::Simulation;
use interlane_wire::base::{GetCheckpoint, PostChange};
use interlane_wire::storage::GetBatches;

use crate::harness::{CHAIN, Group, TIMEOUT, create_batch, list_snapshots};

/// A storage node outside the genesis.
struct Successor {
    key: NodeKey,
    host: String,
}

impl Successor {
    fn new(index: u8) -> Self {
        Self { key: NodeKey::from_secret([100 + index; 32]), host: format!("storage-{index}") }
    }

    /// The node receives no batch from its peers while `is_blocked`.
    fn start(&self, group: &Group, is_blocked: Arc<AtomicBool>) -> interlane_availability::Handle {
        let (runtime, genesis) = (group.simulation.start_process(&self.host), Arc::new(group.keys.genesis.clone()));
        let network = Network::from_genesis(&runtime, &genesis, Some(self.key.clone()));
        network.intercept_responses::<GetBatches>(Direction::Incoming, move |_, batches| {
            (!is_blocked.load(Relaxed)).then_some(batches)
        });
        network.listen(&format!("{}:1", self.host)).unwrap();
        interlane_availability::start(&network, genesis, group.config.clone()).unwrap()
    }
}

impl Group {
    /// Approves `members`, among which `added` is new, as the storage group at `index`.
    async fn approve_members(&self, index: u16, members: &[NodeId], added: &Successor) {
        let operations = vec![
            RegistryOperation::SetAddress { node: added.key.id(), address: format!("{}:1", added.host) },
            RegistryOperation::SetStorageGroup { index, members: members.into(), is_immediate: true },
        ];
        let change = RegistryChange { sequence: self.get_finalized_registry().change_count, operations };
        let (sequence, signers) = (change.sequence, self.keys.governors.iter().chain(&self.keys.validators));
        let signatures = signers.chain([&added.key]).map(|key| key.sign_hash(self.keys.id(), change.compute_hash()));
        let request = PostChange(ApprovedChange { signatures: signatures.collect(), change });
        self.sequencer.broadcast(&self.keys.genesis.validators, &request);
        self.wait_for_registry(|registry| registry.change_count > sequence).await;
    }

    async fn wait_for_registry(&self, condition: impl Fn(&Registry) -> bool) {
        self.simulation.wait_until(TIMEOUT, || condition(&self.get_finalized_registry())).await;
    }
}

#[test]
fn batches_and_snapshots_survive_the_replacement_of_every_member() {
    for (seed, retention_ms) in [(1, None), (2, Some(3_600_000))] {
        Simulation::run(seed, |simulation| async move {
            let mut group = Group::start(simulation.clone(), retention_ms).await;
            let height = group.order_batch(&create_batch(0)).await;
            for verifier in &group.keys.verifiers {
                group.store_legacy_snapshot(verifier, height, 1).await;
            }
            for index in 0..4 {
                group.order_batch(&create_batch(1 + index)).await;
                let (successor, mut members) = (Successor::new(index), group.members.clone());
                members[usize::from(index)] = successor.key.id();
                successor.start(&group, Arc::default());
                group.approve_members(0, &members, &successor).await;
                group.wait_for_registry(|registry| registry.storage_groups[0] == members).await;
                group.members = members;
            }
            for member_index in 0..4 {
                // The snapshots replace the first batch, which only a node without retention must copy.
                for seed in u8::from(retention_ms.is_some())..5 {
                    assert!(group.has_batch(member_index, &create_batch(seed)).await, "{member_index} lacks {seed}");
                }
                let member = &group.members[member_index..=member_index];
                assert_eq!(list_snapshots(&group.sequencer, member, CHAIN).await.len(), 3);
            }
            group.order_batch(&create_batch(5)).await;
        });
    }
}

#[test]
fn a_new_member_counts_only_once_it_has_copied_the_batches() {
    Simulation::run(1, |simulation| async move {
        let mut group = Group::start(simulation.clone(), None).await;
        group.order_batch(&create_batch(0)).await;
        let (successor, is_blocked) = (Successor::new(0), Arc::new(AtomicBool::new(true)));
        let handle = successor.start(&group, is_blocked.clone());
        // The node must not take the blocks of this time for copied.
        simulation.sleep(Duration::from_secs(10)).await;
        assert!(handle.check_membership().unwrap_err().contains("in no storage group"));

        let members = [&group.members[..3], &[successor.key.id()]].concat();
        group.approve_members(0, &members, &successor).await;
        simulation.sleep(TIMEOUT).await;
        assert_eq!(group.get_finalized_registry().storage_groups[0], group.members);
        assert!(handle.check_membership().is_ok() && handle.get_readiness().is_err());
        is_blocked.store(false, Relaxed);
        group.wait_for_registry(|registry| registry.storage_groups[0] == members).await;
        group.members = members;
        assert!(group.has_batch(3, &create_batch(0)).await);

        // The genesis does not name the node, which must not make it ready with an empty disk.
        simulation.wipe_disk(&successor.host);
        let handle = successor.start(&group, Arc::default());
        simulation.wait_until(TIMEOUT, || handle.get_readiness().is_ok()).await;
        assert!(group.has_batch(3, &create_batch(0)).await);
    });
}

#[test]
fn a_batch_that_the_former_members_have_certified_is_ordered_and_reaches_the_new_one() {
    Simulation::run(1, |simulation| async move {
        let mut group = Group::start_with_lifetime(simulation.clone(), None, 1_000).await;
        let (successor, upload) = (Successor::new(0), group.create_upload(&create_batch(0)));
        let members = [&group.members[..3], &[successor.key.id()]].concat();
        successor.start(&group, Arc::default());
        group.approve_members(0, &members, &successor).await;
        group.wait_for_registry(|registry| registry.storage_groups[0] == members).await;

        // The certificate needs the removed member's signature.
        group.members.remove(0);
        certify_batches(&group.sequencer, &group.members, &upload).await.unwrap();
        group.order_uncommitted_batch(&upload).await;
        group.members = members;
        simulation.sleep(Duration::from_secs(2)).await;
        assert!(group.has_batch(3, &create_batch(0)).await);
    });
}

#[test]
fn a_member_of_another_group_copies_the_old_batches_also_after_a_restart() {
    for is_restarted in [false, true] {
        Simulation::run(1, |simulation| async move {
            let successor = Successor::new(0);
            let mut group = Group::start_with_genesis(simulation.clone(), None, |genesis| {
                genesis.registry.addresses.insert(successor.key.id(), format!("{}:1", successor.host));
                genesis.registry.storage_groups.push(vec![successor.key.id()]);
                genesis.registry.chains[2].storage_group = 1;
            })
            .await;
            successor.start(&group, Arc::new(is_restarted.into()));
            group.order_batch(&create_batch(0)).await;
            simulation.sleep(Duration::from_secs(10)).await;
            let members = [&group.members[..3], &[successor.key.id()]].concat();
            group.approve_members(0, &members, &successor).await;
            if is_restarted {
                simulation.sleep(Duration::from_secs(1)).await;
                simulation.cut_power(&successor.host);
                successor.start(&group, Arc::default());
            }
            group.wait_for_registry(|registry| registry.storage_groups[0] == members).await;
            group.members = members;
            assert!(group.has_batch(3, &create_batch(0)).await);
        });
    }
}

#[test]
fn a_node_without_a_group_does_not_keep_its_process_unready() {
    Simulation::run(1, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        let (runtime, genesis) = (simulation.start_process("idle"), Arc::new(group.keys.genesis.clone()));
        let network = Network::from_genesis(&runtime, &genesis, Some(Successor::new(0).key));
        let handle = interlane_availability::start(&network, genesis, group.config.clone()).unwrap();
        let is_ready = || handle.get_readiness().is_ok() && runtime.disk_health().check_start_scans().is_ok();
        simulation.wait_until(TIMEOUT, is_ready).await;
        assert!(handle.check_membership().is_err());
    });
}

#[test]
fn a_node_without_a_group_fetches_a_changed_registry_once_and_notices_the_next_change() {
    Simulation::run(1, |simulation| async move {
        let group = Group::start(simulation.clone(), None).await;
        let [idle, other] = [0, 1].map(Successor::new);
        let (runtime, genesis) = (simulation.start_process(&idle.host), Arc::new(group.keys.genesis.clone()));
        let network = Network::from_genesis(&runtime, &genesis, Some(idle.key.clone()));
        let answers = Arc::new(Mutex::new(Vec::new()));
        let recorded_answers = answers.clone();
        network.intercept_responses::<GetCheckpoint>(Direction::Incoming, move |_, checkpoint| {
            recorded_answers.lock().unwrap().push(checkpoint.registry.is_some());
            Some(checkpoint)
        });
        network.listen(&format!("{}:1", idle.host)).unwrap();
        let handle = interlane_availability::start(&network, genesis, group.config.clone()).unwrap();
        let list_members = |added: &Successor| [&group.members[1..], &[added.key.id()]].concat();
        other.start(&group, Arc::default());
        group.approve_members(0, &list_members(&other), &other).await;
        simulation.sleep(TIMEOUT).await;

        assert!(std::mem::take(&mut *answers.lock().unwrap()).contains(&true));
        simulation.sleep(Duration::from_secs(20)).await;
        let later_answers = answers.lock().unwrap().clone();
        assert!((3..=4).contains(&later_answers.len()) && !later_answers.contains(&true), "{later_answers:?}");

        group.approve_members(0, &list_members(&idle), &idle).await;
        simulation.wait_until(TIMEOUT, || handle.check_membership().is_ok()).await;
    });
}
