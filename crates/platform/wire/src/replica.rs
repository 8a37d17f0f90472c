//! What only read replicas answer. They also answer the other roles' methods that a replica calls.

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{ChainId, NodeId};

use crate::sequencer::SequencerUpdate;

crate::define_methods! {
    500: SubscribeRelayedSequencer => SequencerUpdate,
}

/// Subscription: the previews of `chains` that the replica receives from `sequencer`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SubscribeRelayedSequencer {
    pub sequencer: NodeId,
    pub chains: Vec<ChainId>,
}
