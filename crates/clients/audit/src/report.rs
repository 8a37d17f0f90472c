//! The summary of an audit that found no violation.

use borsh::{BorshDeserialize, BorshSerialize};
use interlane_primitives::{Amount, ChainId, Height};
use serde::Serialize;
use serde_with::{DisplayFromStr, serde_as};

/// What the audit covered, and the state at its last height.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct AuditReport {
    /// Above 0, the audit has taken the certified snapshots at this height, and shows only that their supply adds up.
    pub start_height: Height,
    pub finalized_height: Height,
    pub chain_count: usize,
    /// The rollups without a state at the start. Their channels are not audited, and their funds count as escrow.
    pub abandoned_chains: Vec<ChainId>,
    /// The blocks of all chains that were committed after the start.
    pub block_count: u64,
    pub transaction_count: u64,
    pub messages: MessageCounts,
    /// By asset index.
    pub assets: Vec<AssetSupply>,
}

/// The messages that were open at the start or sent after it, by their status. The other fields add up to `sent`.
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
    /// What was outside the ledger at the start, plus what the ledger sent, minus what was returned to it.
    #[serde_as(as = "DisplayFromStr")]
    pub deposits: i128,
    #[serde_as(as = "DisplayFromStr")]
    pub withdrawals: i128,
    /// The sum of the balances in the ledger's state trie.
    #[serde_as(as = "DisplayFromStr")]
    pub ledger_balances: i128,
    /// What was issued on all chains together, apart from `minted`.
    #[serde_as(as = "DisplayFromStr")]
    pub issued: i128,
    /// What the asset's issuer keys have ever minted. Like `burned`, it wraps at 2^128.
    #[serde_as(as = "DisplayFromStr")]
    pub minted: Amount,
    #[serde_as(as = "DisplayFromStr")]
    pub burned: Amount,
}

impl AssetSupply {
    /// Returns how much of the asset exists: `issued + minted - burned`.
    pub fn compute_total(&self) -> i128 {
        self.issued.wrapping_add_unsigned(self.minted).wrapping_sub_unsigned(self.burned)
    }
}
