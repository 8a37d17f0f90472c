//! Releases: the value that a chain hands to another, which settlement moves between their balances.

use std::io::{Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::varint::{read_varint, write_varint};
use crate::{
    Amount, AssetIndex, AssetTotals, ChainIndex, Hash, Hashable, QueueHead, QueueKind, hash_totals, hash_value,
};

/// The value of one queue entry. A leaf of its producer's release log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Release {
    pub consumer: ChainIndex,
    pub kind: QueueKind,
    /// The entry's index in its queue.
    pub queue_index: u64,
    pub asset: AssetIndex,
    pub amount: Amount,
    /// In the native asset. Zero in a return.
    pub fee: Amount,
}

impl Release {
    /// Returns the amount and the fee with their assets, unless they are zero.
    pub fn iter_values(&self) -> impl Iterator<Item = (AssetIndex, Amount)> + use<> {
        [(self.asset, self.amount), (AssetIndex::NATIVE, self.fee)].into_iter().filter(|&(_, amount)| amount > 0)
    }
}

impl Hashable for Release {
    const DOMAIN: &'static str = "release";
}

// Every message adds a release to the log, so its integers are short. The kind is the lowest bit of the first.
impl BorshSerialize for Release {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        let queue = u128::from(self.consumer.0) << 1 | u128::from(self.kind == QueueKind::Returns);
        let values = [queue, self.queue_index.into(), self.asset.0.into(), self.amount, self.fee];
        values.into_iter().try_for_each(|value| write_varint(writer, value))
    }
}

impl BorshDeserialize for Release {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let queue: u32 = read_varint(reader)?;
        let consumer = u16::try_from(queue >> 1).map_err(std::io::Error::other)?;
        Ok(Self {
            consumer: ChainIndex(consumer),
            kind: QueueKind::ALL[queue as usize & 1],
            queue_index: read_varint(reader)?,
            asset: AssetIndex(read_varint(reader)?),
            amount: read_varint(reader)?,
            fee: read_varint(reader)?,
        })
    }
}

/// How many queue entries of rules version 1 a chain has produced and consumed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OldEntryCounts {
    pub produced: u64,
    pub consumed: u64,
}

/// What a commitment of rules version 2 binds, besides the release log and the old totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FlowSummary {
    /// When the chain will have executed its past gas at its target rate. It is 0 while gas has a fixed price.
    pub drain_time_ms: u64,
    /// Absent from the chain's first block whose anchor shows that the old escrow has closed.
    pub old_entry_counts: Option<OldEntryCounts>,
}

impl FlowSummary {
    /// Returns the hash of this summary and of `old_totals`, which count only entries of rules version 1.
    pub fn compute_hash(&self, old_totals: &[AssetTotals]) -> Hash {
        hash_value("flow-summary", &(self, hash_totals(old_totals)))
    }
}

/// Returns the [`crate::Commitment::flow_hash`] of rules version 2.
pub fn hash_flows(release_log: &QueueHead, summary_hash: Hash) -> Hash {
    hash_value("flows", &(release_log, summary_hash))
}

/// The part of a report that rules version 2 adds.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FlowReport {
    pub summary: FlowSummary,
    /// The index in the release log of the first of `releases`.
    pub first_release_index: u64,
    /// The end of the release log. In a base block, exactly those since the chain's previous commitment.
    pub releases: Vec<Release>,
}

/// Links the releases of a delivery's entries to the `flow_hash` of its chain record.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReleaseProof {
    /// The length of the release log.
    pub leaf_count: u64,
    /// The result of [`FlowSummary::compute_hash`].
    pub summary_hash: Hash,
    pub nodes: Vec<Hash>,
}
