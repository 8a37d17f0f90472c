//! An outbox and a release log with any contents, and their proofs.

use std::collections::BTreeMap;
use std::ops::Range;

use interlane_channel::{compute_leaves, slice_entries};
use interlane_merkle::{IndexTree, MountainRange, prove_leaves, prove_range};
use interlane_primitives::{
    BlockRef, ChainId, ChainIndex, ChainRecord, ChannelRecord, Delivery, FlowSummary, Hash, Hashable, Inclusion,
    Message, NetworkId, QueueEntries, QueueHead, QueueKind, Release, ReleaseProof, Return,
};

#[derive(Clone, Default)]
pub struct Channel {
    pub peer: ChainId,
    pub messages: Vec<Message>,
    pub returns: Vec<Return>,
    /// What the rollup claims for both of the peer's queues.
    pub consumed_count: u64,
}

impl Channel {
    pub fn get_entries(&self, kind: QueueKind) -> QueueEntries {
        match kind {
            QueueKind::Messages => QueueEntries::Messages(self.messages.clone()),
            QueueKind::Returns => QueueEntries::Returns(self.returns.clone()),
        }
    }
}

#[derive(Clone, Default)]
pub struct Outbox {
    pub channels: BTreeMap<ChainIndex, Channel>,
    pub releases: Vec<Release>,
    pub summary: FlowSummary,
}

/// An outbox with its trees.
pub struct HashedOutbox {
    pub outbox: Outbox,
    pub records: BTreeMap<ChainIndex, ChannelRecord>,
    pub tree: IndexTree,
    pub release_head: QueueHead,
    release_nodes: Vec<Hash>,
    queue_nodes: BTreeMap<(ChainIndex, QueueKind), Vec<Hash>>,
}

fn build_mountain_range(leaves: impl IntoIterator<Item = Hash>) -> (QueueHead, Vec<Hash>) {
    let (mut range, mut nodes) = (MountainRange::default(), Vec::new());
    leaves.into_iter().for_each(|leaf| range.append(leaf, &mut nodes));
    (range.compute_head(), nodes)
}

impl HashedOutbox {
    pub fn new(network_id: NetworkId, outbox: Outbox) -> Self {
        let (mut records, mut tree, mut queue_nodes) = (BTreeMap::new(), IndexTree::default(), BTreeMap::new());
        for (&index, channel) in &outbox.channels {
            let [messages, returns] = QueueKind::ALL.map(|kind| {
                let (head, nodes) = build_mountain_range(compute_leaves(network_id, &channel.get_entries(kind)));
                queue_nodes.insert((index, kind), nodes);
                head
            });
            let &Channel { peer, consumed_count: count, .. } = channel;
            let record = ChannelRecord { peer, messages, returns, consumed_messages: count, consumed_returns: count };
            tree.set(index, record.compute_hash());
            records.insert(index, record);
        }
        let (release_head, release_nodes) = build_mountain_range(outbox.releases.iter().map(Release::compute_hash));
        Self { outbox, records, tree, release_head, release_nodes, queue_nodes }
    }

    pub fn iter_channels(&self) -> impl Iterator<Item = Inclusion<ChannelRecord>> {
        self.records.iter().map(|(&index, &record)| Inclusion { record, proof: self.tree.prove(index) })
    }

    /// Proves the entries in `range`, whatever the protocol's limits. An entry without a release gets a wrong proof.
    pub fn build_delivery(
        &self,
        (header, chain): (BlockRef, Inclusion<ChainRecord>),
        channel: Inclusion<ChannelRecord>,
        kind: QueueKind,
        range: Range<u64>,
    ) -> Option<Delivery> {
        let (index, leaf_count) = (channel.proof.index, channel.record.get_head(kind).leaf_count);
        let (start, end, nodes) = (range.start, range.end.min(leaf_count), &self.queue_nodes[&(index, kind)]);
        let range_proof = prove_range(leaf_count, start..end, |position| nodes.get(position as usize).copied()).ok()?;
        let entries = slice_entries(&self.outbox.channels[&index].get_entries(kind), start as usize..end as usize);
        let (indexes, leaf_count) = (Vec::from_iter(entries.iter_release_indexes()), self.release_head.leaf_count);
        let release_proof = (!indexes.is_empty()).then(|| ReleaseProof {
            leaf_count,
            summary_hash: self.outbox.summary.compute_hash(&[]),
            nodes: prove_leaves(leaf_count, &indexes, |position| self.release_nodes.get(position as usize).copied())
                .unwrap_or_default(),
        });
        Some(Delivery { header, chain, channel, start, entries, range_proof, release_proof, payee: None })
    }
}
