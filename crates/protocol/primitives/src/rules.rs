//! Versions of the protocol's rules, and the record of their activation.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::extension::{FlagCarrier, deserialize_extension, is_default};
use crate::{
    Bytes, ChainId, ChainIndex, ChainSet, FeeChange, FeeParameters, Hash, Header, Height, HistoryPolicy, Membership,
    NodeId, Usage, ValidatorEpoch, codec, hash_value,
};

/// Selects which base blocks are valid and what a chain's block executes. [`crate::Feature`] lists what each adds.
///
/// A base block follows the version of its height, and a chain's block that of its anchor.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Display,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(transparent)]
pub struct RulesVersion(pub u16);

impl RulesVersion {
    /// The rules of releases 0.1.0 to 0.4.0.
    pub const V1: Self = Self(1);
    /// The rules that `docs/reference/protocol.md` lists as version 2.
    pub const V2: Self = Self(2);
    /// The rules that `docs/reference/protocol.md` lists as version 3.
    pub const V3: Self = Self(3);
    /// The rules that `docs/reference/protocol.md` lists as version 4.
    pub const V4: Self = Self(4);
    /// The newest version that this program implements. It also implements every earlier one.
    pub const NEWEST: Self = Self::V4;

    /// Checks that this program implements the version.
    pub fn check_supported(self) -> Result<(), UnsupportedRules> {
        if self <= Self::NEWEST { Ok(()) } else { Err(UnsupportedRules(self)) }
    }
}

impl Default for RulesVersion {
    /// The version of data that names none.
    fn default() -> Self {
        Self::V1
    }
}

/// The network follows a rules version that this program lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the network has activated rules version {0}, but this program supports versions up to {newest}; install a newer release",
    newest = RulesVersion::NEWEST
)]
pub struct UnsupportedRules(pub RulesVersion);

/// The fields of [`crate::Parameters`] that an activation can raise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Limits {
    pub max_anchor_lag: u64,
    pub proof_window: u64,
    pub leader_timeout: u64,
    pub certificate_lifetime: u64,
    pub max_unfinalized_blocks: u64,
    pub verifier_change_delay: u64,
    pub max_uncommitted: Usage,
}

impl Limits {
    /// Returns the name and value of every limit.
    pub fn list_values(&self) -> [(&'static str, u64); 8] {
        [
            ("max_anchor_lag", self.max_anchor_lag),
            ("proof_window", self.proof_window),
            ("leader_timeout", self.leader_timeout),
            ("certificate_lifetime", self.certificate_lifetime),
            ("max_unfinalized_blocks", self.max_unfinalized_blocks),
            ("verifier_change_delay", self.verifier_change_delay),
            ("max_uncommitted_bytes", self.max_uncommitted.bytes),
            ("max_uncommitted_gas", self.max_uncommitted.gas),
        ]
    }
}

/// The rules in effect at one base block, as its header states them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rules {
    pub version: RulesVersion,
    /// Absent while the limits are those of the genesis.
    pub limits: Option<Limits>,
    /// Whether queue entries of version 1, which have no release, can still be in flight under a later version.
    pub has_open_escrow: bool,
    /// The rollups that can neither commit nor be sent to.
    pub frozen_chains: ChainSet,
    /// Each committed [`crate::FlowSummary::drain_time_ms`] that is after the header's timestamp, by increasing chain.
    pub drain_times_ms: Vec<(ChainIndex, u64)>,
    /// How many of [`RulesSchedule::fee_changes`] are in effect.
    pub fee_change_count: u32,
    /// The encoding of [`AddedFields`], the header fields that versions after 3 add. A program
    /// that lacks those versions can therefore still authenticate their headers, and report which version it needs.
    pub added_fields: Bytes,
}

impl Rules {
    /// Returns the rules of `version` with the limits of the genesis.
    pub fn new(version: RulesVersion) -> Self {
        Self { version, ..Self::default() }
    }
}

/// The header fields of rules version 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AddedFields {
    /// The epoch that starts with the next log entry, if this entry is the last of its own.
    pub next_epoch: Option<ValidatorEpoch>,
    /// The [`crate::HistoryTable::floor_height`].
    pub floor_height: Height,
    /// The result of [`crate::HistoryTable::compute_header_hash`].
    pub history_hash: Hash,
    /// The result of [`crate::hash_settlement_snapshot`] for the parent block, if validators store its state.
    pub settlement_hash: Option<Hash>,
}

impl AddedFields {
    /// Returns the value of [`Rules::added_fields`], which is empty for the default.
    pub fn encode(&self) -> Bytes {
        if is_default(self) { Bytes::new() } else { codec::encode(self).into() }
    }
}

impl Header {
    /// Returns the fields of rules version 4. Those of later versions may follow them.
    pub fn decode_added_fields(&self) -> AddedFields {
        match &self.rules.added_fields[..] {
            [] => AddedFields::default(),
            mut bytes => AddedFields::deserialize_reader(&mut bytes).unwrap_or_default(),
        }
    }

    /// Returns the height above which ready nodes hold all history.
    pub fn get_floor_height(&self) -> Height {
        self.decode_added_fields().floor_height
    }

    /// Returns whether the next header has the hash of the settlement state after this block.
    pub fn has_committed_snapshot(&self) -> bool {
        self.rules.version.has(crate::Feature::CertifiedHistory)
            && self.height.is_multiple_of(crate::SETTLEMENT_SNAPSHOT_INTERVAL)
    }
}

/// Rules, and the first height at which they apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct RulesActivation {
    pub version: RulesVersion,
    pub height: Height,
    /// Absent to keep the limits.
    pub limits: Option<Limits>,
}

/// An approved activation that has not taken effect.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct PendingActivation {
    /// The sequence number of the change that approved it.
    pub sequence: u64,
    /// Its height is a lower bound until a quorum of validators has signalled.
    pub activation: RulesActivation,
    /// The validators that have signalled that they implement its version.
    pub supporters: Vec<NodeId>,
}

impl PendingActivation {
    /// Returns the hash that a validator signs to signal support.
    pub fn compute_signal_hash(&self) -> Hash {
        hash_value("rules-signal", &(self.sequence, self.activation.version))
    }
}

/// A rollup that governors have stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Freeze {
    pub chain: ChainId,
    /// The base block that holds the change.
    pub height: Height,
}

/// The part of the registry that records the rules. It is empty on a network that has only known version 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct RulesSchedule {
    /// The activations that have taken effect, oldest first. They are only ever appended.
    pub activations: Vec<RulesActivation>,
    pub pending: Option<PendingActivation>,
    /// The rollups that are frozen now. A chain's block reads them from its anchor's header instead.
    #[serde(default)]
    pub freezes: Vec<Freeze>,
    /// The fee changes that have taken effect, oldest first. They are only ever appended.
    #[serde(default)]
    pub fee_changes: Vec<FeeChange>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub membership: Membership,
    #[serde(default, skip_serializing_if = "is_default")]
    pub history: HistoryPolicy,
}

// The fields of rules version 4 are one extension.
impl BorshSerialize for RulesSchedule {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let is_extended = !is_default(&self.membership) || !is_default(&self.history);
        self.activations.serialize_with_flag(is_extended, writer)?;
        BorshSerialize::serialize(&(&self.pending, &self.freezes, &self.fee_changes), writer)?;
        if is_extended { BorshSerialize::serialize(&(&self.membership, &self.history), writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for RulesSchedule {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (activations, is_extended) = Vec::deserialize_with_flag(reader)?;
        let (pending, freezes, fee_changes) = BorshDeserialize::deserialize_reader(reader)?;
        let (membership, history) = deserialize_extension(is_extended, reader)?;
        Ok(Self { activations, pending, freezes, fee_changes, membership, history })
    }
}

impl RulesSchedule {
    /// Returns the schedule of a network that follows `version` from its genesis.
    pub fn from_genesis_version(version: RulesVersion) -> Self {
        let activation = RulesActivation { version, height: 0, limits: None };
        Self { activations: Vec::from_iter((version > RulesVersion::V1).then_some(activation)), ..Self::default() }
    }

    /// Returns the freeze of `chain`, if it is frozen.
    pub fn find_freeze(&self, chain: ChainId) -> Option<&Freeze> {
        self.freezes.iter().find(|freeze| freeze.chain == chain)
    }

    /// Returns the version of the block whose registry holds this schedule.
    pub fn get_current_version(&self) -> RulesVersion {
        self.get_version_at(Height::MAX)
    }

    /// Returns the version at `height`, which must not be above the block whose registry holds this schedule.
    pub fn get_version_at(&self, height: Height) -> RulesVersion {
        let activation = self.activations.iter().rfind(|activation| activation.height <= height);
        activation.map_or(RulesVersion::V1, |activation| activation.version)
    }

    /// Returns the fee parameters of `chain` at the block whose registry holds this schedule.
    pub fn get_fee_parameters(&self, chain: ChainId) -> FeeParameters {
        crate::find_fee_parameters(&self.fee_changes, Some(chain))
    }

    /// Returns the fee changes in effect at `height`, which has the bound of [`Self::get_version_at`].
    pub fn get_fee_changes_at(&self, height: Height) -> &[FeeChange] {
        &self.fee_changes[..self.fee_changes.partition_point(|change| change.height <= height)]
    }

    /// Returns the limits of the newest activation that has any.
    pub fn get_target_limits(&self) -> Option<Limits> {
        self.activations.iter().rev().find_map(|activation| activation.limits)
    }
}
