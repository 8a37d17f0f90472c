//! The summary of an audit that found no violation.

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::Height;
use serde::Serialize;
use serde_with::{DisplayFromStr, serde_as};

/// What the audit covered, and the state at its last height.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct AuditReport {
    pub finalized_height: Height,
    pub chain_count: usize,
    /// Committed blocks of all chains.
    pub block_count: u64,
    pub transaction_count: u64,
    pub messages: MessageCounts,
    /// By asset index.
    pub assets: Vec<AssetSupply>,
}

/// Sent messages by their status. The other fields add up to `sent`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "camelCase")]
pub struct MessageCounts {
    pub sent: u64,
    pub executed: u64,
    /// Reverted, and paid back.
    pub returned: u64,
    /// Expired, and paid back.
    pub refunded: u64,
    /// Not yet delivered, or not yet paid back.
    pub open: u64,
}

/// The terms of P5 for one asset: `rollup_balances + escrow = deposits - withdrawals`.
#[serde_as]
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "camelCase")]
pub struct AssetSupply {
    pub symbol: String,
    /// The sum of the balances in all rollups' state tries.
    #[serde_as(as = "DisplayFromStr")]
    pub rollup_balances: i128,
    /// The value of open messages.
    #[serde_as(as = "DisplayFromStr")]
    pub escrow: i128,
    /// The rollups' genesis balances, plus what the ledger sent, minus what was returned to it.
    #[serde_as(as = "DisplayFromStr")]
    pub deposits: i128,
    #[serde_as(as = "DisplayFromStr")]
    pub withdrawals: i128,
    /// The sum of the balances in the ledger's state trie.
    #[serde_as(as = "DisplayFromStr")]
    pub ledger_balances: i128,
    /// What was issued on all chains together.
    #[serde_as(as = "DisplayFromStr")]
    pub issued: i128,
}
