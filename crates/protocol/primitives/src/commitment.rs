//! Commitments to execution results, and the base layer's record of each chain.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::extension::{FlagCarrier, deserialize_extension};
use crate::{
    Amount, AssetIndex, ChainId, ChainSpec, FlowReport, Hash, Hashable, InputCursor, NetworkId, Usage, hash_value,
};

/// A chain's cumulative cross-chain flows of one asset.
///
/// The same funds can cross any number of times, so each counter wraps at 2^128. Differences are exact, because an
/// asset's supply is below that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AssetTotals {
    pub asset: AssetIndex,
    /// Debited for outgoing messages.
    pub sent: Amount,
    /// Credited for executed incoming messages.
    pub received: Amount,
    /// Credited for returns of the chain's own messages.
    pub returned: Amount,
}

impl AssetTotals {
    /// Returns the chain's supply, given what was issued on it. A negative supply wraps to a value above any real one.
    pub fn compute_supply(&self, issued: Amount) -> Amount {
        issued.wrapping_add(self.received).wrapping_add(self.returned).wrapping_sub(self.sent)
    }
}

/// Returns the hash by which a commitment binds `totals`.
pub fn hash_totals(totals: &[AssetTotals]) -> Hash {
    hash_value("totals", totals)
}

/// The statement of a validity proof: on this chain, this input gives these results.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commitment {
    pub chain: ChainId,
    pub block_number: u64,
    pub input_hash: Hash,
    pub block_hash: Hash,
    pub state_root: Hash,
    pub outbox_root: Hash,
    /// The result of [`hash_totals`] under rules version 1, and of [`crate::hash_flows`] from version 2 on.
    pub flow_hash: Hash,
}

impl Hashable for Commitment {
    const DOMAIN: &'static str = "commitment";
}

/// A commitment with the flows of value that it binds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CommitmentReport {
    pub commitment: Commitment,
    /// The assets that have ever crossed the chain's boundary, by increasing index.
    ///
    /// They count only entries of rules version 1, and are empty once the old escrow has closed.
    pub totals: Vec<AssetTotals>,
    /// Absent for a block of rules version 1.
    pub flows: Option<FlowReport>,
}

// A chain id can have its top bit set, so the length of `totals` flags `flows`.
impl BorshSerialize for CommitmentReport {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        self.commitment.serialize(writer)?;
        self.totals.serialize_with_flag(self.flows.is_some(), writer)?;
        if self.flows.is_some() { self.flows.serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for CommitmentReport {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let commitment = Commitment::deserialize_reader(reader)?;
        let (totals, has_flows) = Vec::deserialize_with_flag(reader)?;
        Ok(Self { commitment, totals, flows: deserialize_extension(has_flows, reader)? })
    }
}

impl CommitmentReport {
    /// Returns the report, in the format of `version`, of a chain whose boundary no value has crossed.
    pub fn without_flows(commitment: Commitment, version: crate::RulesVersion, empty_log: &crate::QueueHead) -> Self {
        let flows = version.has(crate::Feature::Releases).then(FlowReport::default);
        let flow_hash = flows
            .as_ref()
            .map_or(hash_totals(&[]), |flows| crate::hash_flows(empty_log, flows.summary.compute_hash(&[])));
        Self { commitment: Commitment { flow_hash, ..commitment }, totals: Vec::new(), flows }
    }

    /// Gives a report without releases the last `releases` of its log.
    pub fn with_releases(mut self, releases: Vec<crate::Release>) -> Self {
        if let Some(flows) = &mut self.flows {
            flows.first_release_index -= releases.len() as u64;
            flows.releases = releases;
        }
        self
    }

    /// Returns the releases, of which a report of rules version 1 has none.
    pub fn releases(&self) -> &[crate::Release] {
        self.flows.as_ref().map_or(&[], |flows| &flows.releases)
    }

    /// Returns the releases after the first `committed_count` of the log, unless the report starts after those.
    pub fn get_releases_from(&self, committed_count: u64) -> Option<&[crate::Release]> {
        let Some(flows) = &self.flows else { return Some(&[]) };
        flows.releases.get(usize::try_from(committed_count.checked_sub(flows.first_release_index)?).ok()?..)
    }

    /// Returns the report without the first `committed_count` releases of its log, unless it starts after them.
    pub fn trim_releases(&self, committed_count: u64) -> Option<Self> {
        let Some(flows) = &self.flows else { return Some(self.clone()) };
        let releases = self.get_releases_from(committed_count)?.to_vec();
        let flows = Some(FlowReport { first_release_index: committed_count, releases, ..*flows });
        Some(Self { commitment: self.commitment, totals: self.totals.clone(), flows })
    }
}

/// A verifier's statement that it computed these commitments itself. One signature covers many chains.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub commitment_hashes: Vec<Hash>,
}

impl Hashable for Attestation {
    const DOMAIN: &'static str = "attestation";
}

/// What the base layer knows of one chain. The leaf at the chain's index under a header's `chains_root`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainRecord {
    pub input: InputCursor,
    /// The latest accepted commitment.
    pub commitment: Commitment,
    /// The input after that commitment.
    pub uncommitted: Usage,
}

impl Hashable for ChainRecord {
    const DOMAIN: &'static str = "chain";
}

impl ChainRecord {
    /// Returns the record of a chain at block 0.
    ///
    /// The seed of the input hash is also the hash of block 0. The outbox root is zero, which no proof can reach.
    pub fn from_genesis(network_id: NetworkId, chain: &ChainSpec) -> Self {
        let seed = hash_value("input-seed", &(network_id, chain.id, &chain.genesis));
        Self {
            input: InputCursor { hash: seed, ..InputCursor::default() },
            commitment: Commitment {
                chain: chain.id,
                block_number: 0,
                input_hash: seed,
                block_hash: seed,
                state_root: chain.genesis.state_root,
                outbox_root: Hash::ZERO,
                flow_hash: hash_totals(&[]),
            },
            uncommitted: Usage::default(),
        }
    }
}
