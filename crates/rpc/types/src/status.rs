//! A node's unproved view of its own progress, its channels and its supply.

use interlane_primitives::{Amount, AssetIndex, ChainId, Height, NetworkId, NodeId};
use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

/// The progress of one chain on one node. A node answers this even while it is not ready.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct NodeStatus {
    pub network_id: NetworkId,
    pub chain_id: ChainId,
    pub is_ready: bool,
    pub not_ready_reason: Option<String>,
    /// The oldest block after the genesis that the node can serve.
    pub earliest_block: u64,
    pub finalized_block: u64,
    pub pending_block: u64,
    /// The timestamp of the oldest block that is executed and not finalized.
    pub oldest_pending_timestamp_ms: Option<u64>,
    /// Whether the node's pool has unfinalized transactions, apart from those behind a nonce gap.
    #[serde(default)]
    pub has_pooled_transactions: bool,
    /// Signed transactions that the node has finalized since it started. Two readings give a rate.
    pub transaction_count: u64,
    pub base: BaseProgress,
}

/// The base layer as one node follows it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct BaseProgress {
    pub head_height: Height,
    pub head_timestamp_ms: u64,
    pub finalized_height: Height,
    pub finalized_timestamp_ms: u64,
    /// Blocks that reorgs have dropped since the genesis.
    pub dropped_block_count: u64,
    pub epoch: u64,
    /// The sequencer that leads `epoch`.
    pub leader: Option<NodeId>,
}

/// One chain's finalized counters towards one peer.
///
/// The backlog from A to B is A's `sent_messages` minus B's `consumed_messages`, and likewise for returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ChannelCounters {
    pub peer: ChainId,
    pub sent_messages: u64,
    /// Returns of the peer's messages.
    pub sent_returns: u64,
    pub consumed_messages: u64,
    pub consumed_returns: u64,
}

/// One chain's finalized supply of one asset.
#[serde_as]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct AssetSupply {
    pub asset: AssetIndex,
    /// What came into being on this chain, apart from `minted`.
    #[serde_as(as = "DisplayFromStr")]
    pub issued: Amount,
    /// By the asset's issuer keys, on the ledger. Like `burned`, it is omitted while it is 0.
    #[serde_as(as = "DisplayFromStr")]
    #[serde(default, skip_serializing_if = "interlane_primitives::extension::is_default")]
    pub minted: Amount,
    #[serde_as(as = "DisplayFromStr")]
    #[serde(default, skip_serializing_if = "interlane_primitives::extension::is_default")]
    pub burned: Amount,
    #[serde_as(as = "DisplayFromStr")]
    pub sent: Amount,
    #[serde_as(as = "DisplayFromStr")]
    pub received: Amount,
    #[serde_as(as = "DisplayFromStr")]
    pub returned: Amount,
    /// `issued + minted - burned + received + returned - sent`.
    #[serde_as(as = "DisplayFromStr")]
    pub supply: Amount,
}
