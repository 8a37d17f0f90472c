//! One chain's channel state after a block.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;
use interlane_merkle::{IndexTree, MountainRange};
use interlane_primitives::limits::MAX_CHAINS;
use interlane_primitives::{ChainId, ChainIndex, ChannelRecord, Hash, Hashable, Inclusion, NetworkId};

use crate::PeerIndexError;

/// What a chain keeps about one peer. Its size is logarithmic in the channel's history.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Channel {
    pub peer: ChainId,
    pub messages: MountainRange,
    pub returns: MountainRange,
    pub consumed_messages: u64,
    pub consumed_returns: u64,
}

impl Channel {
    /// Returns the channel's leaf under the outbox root.
    pub fn compute_record(&self) -> ChannelRecord {
        ChannelRecord {
            peer: self.peer,
            messages: self.messages.compute_head(),
            returns: self.returns.compute_head(),
            consumed_messages: self.consumed_messages,
            consumed_returns: self.consumed_returns,
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
struct HashedChannel {
    record: ChannelRecord,
    channel: Channel,
}

/// All channels of one chain, by the peer's index. Cloning takes constant time, and an unused channel takes no space.
#[derive(Clone, Debug)]
pub struct Channels {
    network_id: NetworkId,
    chain: ChainId,
    channels: OrdMap<ChainIndex, Arc<HashedChannel>>,
    tree: IndexTree,
}

impl Channels {
    /// Returns the state of `chain` at its genesis.
    pub fn new(network_id: NetworkId, chain: ChainId) -> Self {
        Self { network_id, chain, channels: OrdMap::new(), tree: IndexTree::default() }
    }

    /// Rebuilds the state from the output of [`Self::iter_channels`]. The caller checks the outbox root.
    pub fn restore(
        network_id: NetworkId,
        chain: ChainId,
        channels: impl IntoIterator<Item = (ChainIndex, Channel)>,
    ) -> Result<Self, PeerIndexError> {
        let mut restored = Self::new(network_id, chain);
        for (peer_index, channel) in channels {
            if usize::from(peer_index.0) >= MAX_CHAINS {
                return Err(PeerIndexError(peer_index));
            }
            restored.insert(peer_index, channel);
        }
        Ok(restored)
    }

    /// Returns the network that the leaves are bound to.
    pub fn network_id(&self) -> NetworkId {
        self.network_id
    }

    /// Returns the chain that owns the channels.
    pub fn chain(&self) -> ChainId {
        self.chain
    }

    /// Returns the root over all channel records, which is zero without channels.
    pub fn outbox_root(&self) -> Hash {
        self.tree.root()
    }

    /// Returns the tree of the records' hashes.
    pub fn outbox_tree(&self) -> &IndexTree {
        &self.tree
    }

    /// Returns the channel to the peer at `peer_index`, if it was ever used.
    pub fn get_channel(&self, peer_index: ChainIndex) -> Option<&Channel> {
        self.channels.get(&peer_index).map(|hashed| &hashed.channel)
    }

    /// Returns the record of that channel.
    pub fn get_record(&self, peer_index: ChainIndex) -> Option<&ChannelRecord> {
        self.channels.get(&peer_index).map(|hashed| &hashed.record)
    }

    /// Returns the record of that channel with its path to the outbox root.
    pub fn prove_record(&self, peer_index: ChainIndex) -> Option<Inclusion<ChannelRecord>> {
        Some(Inclusion { record: *self.get_record(peer_index)?, proof: self.tree.prove(peer_index) })
    }

    /// Returns every used channel, by increasing index.
    pub fn iter_channels(&self) -> impl Iterator<Item = (ChainIndex, &Channel)> {
        self.channels.iter().map(|(index, hashed)| (*index, &hashed.channel))
    }

    /// Returns the record of every used channel, by increasing index.
    pub fn iter_records(&self) -> impl Iterator<Item = (ChainIndex, &ChannelRecord)> {
        self.channels.iter().map(|(index, hashed)| (*index, &hashed.record))
    }

    /// Returns the records that differ from those of `ancestor`.
    pub fn list_changed_records(&self, ancestor: &Self) -> Vec<(ChainIndex, ChannelRecord)> {
        let get_indexed_record = |index| Some((index, *self.get_record(index)?));
        self.tree.list_differences(&ancestor.tree).into_iter().filter_map(get_indexed_record).collect()
    }

    pub(crate) fn insert(&mut self, peer_index: ChainIndex, channel: Channel) {
        let record = channel.compute_record();
        self.tree.set(peer_index, record.compute_hash());
        self.channels.insert(peer_index, Arc::new(HashedChannel { record, channel }));
    }
}
