//! The other nodes that replicate the log, which change with the validator epochs.

use std::collections::{BTreeMap, BTreeSet};

use interlane_primitives::{NodeId, ValidatorEpoch, get_quorum};
use interlane_runtime::{Runtime, Task, Watch};

/// No set holds this node.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct PeerSets {
    /// Those of the newest epoch.
    pub validators: BTreeSet<NodeId>,
    /// The validators of the previous epoch, for as long as only they may have its last entries.
    pub outgoing: BTreeSet<NodeId>,
    /// The nodes that follow the log because a pending change makes them validators.
    pub candidates: BTreeSet<NodeId>,
    /// The votes that finalize an entry of the newest epoch.
    pub quorum: usize,
}

impl PeerSets {
    /// Returns the peers that are asked for entries.
    pub fn list_sources(&self) -> Vec<NodeId> {
        self.validators.union(&self.outgoing).copied().collect()
    }

    /// Returns whether the messages and requests of `peer` are accepted.
    pub fn contains_peer(&self, peer: NodeId) -> bool {
        [&self.validators, &self.outgoing, &self.candidates].iter().any(|set| set.contains(&peer))
    }
}

#[derive(Clone)]
pub(crate) struct Peers {
    own_id: NodeId,
    sets: Watch<PeerSets>,
}

impl Peers {
    pub fn new(own_id: NodeId) -> Self {
        Self { own_id, sets: Watch::default() }
    }

    /// Returns the current sets. Changes wait until the guard is dropped.
    pub fn read_sets(&self) -> impl std::ops::Deref<Target = PeerSets> {
        self.sets.borrow()
    }

    pub fn list_sources(&self) -> Vec<NodeId> {
        self.read_sets().list_sources()
    }

    pub fn contains_peer(&self, peer: NodeId) -> bool {
        self.read_sets().contains_peer(peer)
    }

    /// Calls `observe` now and after each change.
    pub fn observe_sets(&self, runtime: &Runtime, mut observe: impl FnMut(PeerSets) + Send + 'static) {
        let (sets, mut observed) = (self.sets.clone(), self.read_sets().clone());
        observe(observed.clone());
        runtime.spawn(async move {
            loop {
                sets.wait_until(|current| *current != observed).await;
                observed = sets.borrow().clone();
                observe(observed.clone());
            }
        });
    }

    fn collect_others(&self, nodes: &[NodeId]) -> BTreeSet<NodeId> {
        nodes.iter().copied().filter(|&node| node != self.own_id).collect()
    }

    pub fn set_validators(&self, epoch: &ValidatorEpoch, outgoing: &[NodeId]) {
        self.sets.send_modify(|sets| {
            (sets.validators, sets.outgoing) = (self.collect_others(&epoch.validators), self.collect_others(outgoing));
            sets.quorum = get_quorum(epoch.validators.len());
        });
    }

    pub fn set_candidates(&self, candidates: &[NodeId]) {
        let candidates = self.collect_others(candidates);
        self.sets.send_modify(|sets| sets.candidates = candidates);
    }

    /// Runs the future of `create_task` for each source, until that peer stops being one.
    pub fn spawn_for_each_source<F>(&self, runtime: &Runtime, create_task: impl Fn(NodeId) -> F + Send + 'static)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (spawner, mut tasks) = (runtime.clone(), BTreeMap::<NodeId, Task>::new());
        self.observe_sets(runtime, move |sets| {
            let sources = sets.list_sources();
            tasks.retain(|peer, _| sources.contains(peer));
            for peer in sources {
                tasks.entry(peer).or_insert_with(|| spawner.spawn(create_task(peer)).abort_on_drop());
            }
        });
    }
}
