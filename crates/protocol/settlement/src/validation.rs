//! What makes a genesis or a registry acceptable.

use std::collections::BTreeSet;
use std::fmt::Display;

use interlane_primitives::codec::PROTOCOL_VERSION;
use interlane_primitives::limits::{
    MAX_ASSETS, MAX_BATCH_USAGE, MAX_CHAINS, MAX_FINALITY_DEPTH, MAX_GROUP_MEMBERS, MAX_NAME_BYTES, MAX_REGISTRY_BYTES,
    MAX_SAFE_INTEGER, MAX_SUPPLY, MAX_V1_ASSETS, MAX_WINDOW_BLOCKS,
};
use interlane_primitives::{
    AssetIndex, ChainIndex, ChainSpec, ConsensusParameters, Feature, FeeParameters, Genesis, HistoryPolicy,
    LOWEST_BASE_FEE, Limits, Membership, NodeId, Parameters, Registry, RulesActivation, RulesSchedule, RulesVersion,
    derive_asset_address, get_fault_tolerance,
};

use crate::defects::list_defects;
use crate::membership::validate_pending_members;

/// What is wrong with a genesis or a registry.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ConfigurationError(pub(crate) String);

macro_rules! require {
    ($condition:expr, $($message:tt)*) => {
        if !$condition {
            return Err(ConfigurationError(format!($($message)*)));
        }
    };
}
pub(crate) use require;

const MAX_ROUND_TRIP_MS: u32 = 10_000;

/// Checks that a network can start from `genesis` and keep its promises.
pub fn validate_genesis(genesis: &Genesis) -> Result<(), ConfigurationError> {
    let version = genesis.protocol_version;
    require!(
        version == PROTOCOL_VERSION,
        "unsupported protocol_version: expected {PROTOCOL_VERSION}, actual {version}"
    );
    validate_parameters(&genesis.parameters)?;
    let registry = &genesis.registry;
    let rules_version = registry.rules.get_current_version();
    rules_version.check_supported().map_err(|error| ConfigurationError(error.to_string()))?;
    let fee_changes = registry.rules.fee_changes.clone();
    require!(
        fee_changes.is_empty() || rules_version.has(Feature::BaseFees),
        "fee parameters need rules version 2, but the genesis has version {rules_version}"
    );
    for change in &fee_changes {
        require!(change.height == 0, "the height of a genesis's fee parameters is {}, expected 0", change.height);
        let unknown = change.chain.filter(|&chain| registry.find_chain(chain).is_none());
        require!(unknown.is_none(), "the fee parameters name unknown chain {}", unknown.unwrap_or_default());
    }
    let Membership { parameters, key_holders, .. } = registry.rules.membership.clone();
    let membership = Membership { parameters, key_holders, ..Membership::default() };
    validate_consensus_parameters(&membership.parameters)?;
    require!(
        membership == Membership::default() || rules_version.has(Feature::Membership),
        "consensus parameters and key holders need rules version 4, but the genesis has version {rules_version}"
    );
    let history = registry.rules.history.clone();
    require!(
        history == HistoryPolicy::default() || rules_version.has(Feature::CertifiedHistory),
        "a history policy needs rules version 4, but the genesis has version {rules_version}"
    );
    require!(
        registry.rules
            == RulesSchedule { fee_changes, membership, history, ..RulesSchedule::from_genesis_version(rules_version) },
        "the rules of a genesis must be one activation at height 0, without limits"
    );
    validate_registry(registry)?;
    require!(registry.scheduled.is_empty(), "a genesis must have no scheduled operations");
    for asset in &registry.assets {
        require!(asset.issued_amount == 0, "issued_amount of genesis asset {} must be 0", asset.symbol);
    }

    let validators = &genesis.validators;
    validate_group(registry, "validators", validators)?;
    let ledger = &registry.chains[0];
    require!(
        BTreeSet::from_iter(&ledger.verifiers) == BTreeSet::from_iter(validators),
        "the verifiers of the ledger must be the validators"
    );
    let tolerance = get_fault_tolerance(validators.len());
    require!(
        usize::from(ledger.threshold) > tolerance,
        "threshold {} of the ledger must exceed the {tolerance} tolerated faulty validators",
        ledger.threshold
    );
    let defect = rules_version
        .has(Feature::RegistryChecks)
        .then(|| list_defects(registry, rules_version).into_iter().next())
        .flatten();
    defect.map_or(Ok(()), |defect| Err(ConfigurationError(defect)))
}

fn validate_parameters(parameters: &Parameters) -> Result<(), ConfigurationError> {
    let depth = parameters.finality_depth;
    require!(
        (1..=MAX_FINALITY_DEPTH).contains(&depth),
        "finality_depth is {depth}, expected 1 to {MAX_FINALITY_DEPTH}"
    );
    for (name, actual, minimum) in [
        ("block_time_ms", parameters.block_time_ms, 1),
        ("leader_timeout", parameters.leader_timeout, 2),
        ("max_anchor_lag", parameters.max_anchor_lag, depth + 1),
        ("proof_window", parameters.proof_window, depth + 1),
        ("certificate_lifetime", parameters.certificate_lifetime, depth + 1),
        ("max_unfinalized_blocks", parameters.max_unfinalized_blocks, depth + 1),
        ("verifier_change_delay", parameters.verifier_change_delay, 2 * (depth + 1)),
    ] {
        require!(actual >= minimum, "{name} is {actual}, expected at least {minimum}");
    }
    let cap = parameters.max_uncommitted;
    require!(
        MAX_BATCH_USAGE.fits_within(cap),
        "max_uncommitted is {cap:?}, expected at least one batch of {MAX_BATCH_USAGE:?}"
    );
    Ok(())
}

pub(crate) fn validate_consensus_parameters(parameters: &ConsensusParameters) -> Result<(), ConfigurationError> {
    let ConsensusParameters { term_length, round_trip_ms } = *parameters;
    require!(
        round_trip_ms <= MAX_ROUND_TRIP_MS,
        "round_trip_ms is {round_trip_ms}, expected at most {MAX_ROUND_TRIP_MS}"
    );
    validate_count("term_length", term_length as usize, ConsensusParameters::MAX_TERM_LENGTH as usize)
}

/// Checks that `activation` may follow `version` and `limits`.
///
/// No limit falls, because that would void work in flight, or shorten the notice that users were promised.
pub(crate) fn validate_activation(
    activation: &RulesActivation,
    version: RulesVersion,
    limits: &Limits,
) -> Result<(), ConfigurationError> {
    let minimum = version.max(Feature::Activations.get_version());
    require!(activation.version >= minimum, "rules version is {}, expected at least {minimum}", activation.version);
    let height = activation.height;
    require!(height <= MAX_SAFE_INTEGER, "activation height is {height}, expected at most {MAX_SAFE_INTEGER}");
    let Some(raised) = &activation.limits else { return Ok(()) };
    for ((name, actual), (_, current)) in raised.list_values().into_iter().zip(limits.list_values()) {
        require!(actual >= current, "{name} is {actual}, expected at least the current {current}");
        require!(actual <= current.max(MAX_SAFE_INTEGER), "{name} is {actual}, expected at most {MAX_SAFE_INTEGER}");
    }
    for (name, actual, current) in [
        ("max_anchor_lag", raised.max_anchor_lag, limits.max_anchor_lag),
        ("proof_window", raised.proof_window, limits.proof_window),
        ("leader_timeout", raised.leader_timeout, limits.leader_timeout),
        ("certificate_lifetime", raised.certificate_lifetime, limits.certificate_lifetime),
        ("max_unfinalized_blocks", raised.max_unfinalized_blocks, limits.max_unfinalized_blocks),
    ] {
        let maximum = current.max(MAX_WINDOW_BLOCKS);
        require!(actual <= maximum, "{name} is {actual}, expected at most {maximum}");
    }
    Ok(())
}

pub(crate) fn validate_registry(registry: &Registry) -> Result<(), ConfigurationError> {
    for (node, address) in &registry.addresses {
        require!(node.to_public_key().is_some(), "node id {node} is not an Ed25519 public key");
        let has_port =
            address.rsplit_once(':').is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
        require!(has_port && address.len() <= MAX_NAME_BYTES, "address {address:?} of node {node} is not host:port");
    }
    for (node, member) in &registry.rules.membership.key_holders {
        require!(registry.addresses.contains_key(node), "node {node} of member {member:?} has no address");
        validate_count(&format!("the length of the member of node {node}"), member.len(), MAX_NAME_BYTES)?;
    }
    validate_group(registry, "sequencers", &registry.sequencers)?;
    validate_count("leader_count", registry.leader_count.into(), registry.sequencers.len())?;
    for (index, group) in registry.storage_groups.iter().enumerate() {
        validate_group(registry, &format!("storage group {index}"), group)?;
    }
    validate_pending_members(registry)?;
    validate_history_policy(&registry.rules.history)?;
    validate_unique("governors", &registry.governors)?;
    if !registry.governors.is_empty() {
        validate_count("governor_threshold", registry.governor_threshold.into(), registry.governors.len())?;
    }

    validate_count(
        "the registry's size in bytes",
        interlane_primitives::codec::get_encoded_length(registry),
        MAX_REGISTRY_BYTES,
    )?;
    validate_count("the number of chains", registry.chains.len(), MAX_CHAINS)?;
    validate_unique("chain ids", registry.chains.iter().map(|chain| chain.id))?;
    validate_unique("chain names", registry.chains.iter().map(|chain| chain.name.to_lowercase()))?;
    registry.iter_chains().try_for_each(|(index, chain)| validate_chain(registry, index, chain))?;
    registry.rules.fee_changes.iter().try_for_each(|change| validate_fee_parameters(&change.parameters))?;
    validate_assets(registry)
}

fn validate_history_policy(policy: &HistoryPolicy) -> Result<(), ConfigurationError> {
    let HistoryPolicy { retention_ms, snapshot_interval_ms, archivers, archive_threshold } = policy;
    for (name, actual) in [("retention_ms", retention_ms.unwrap_or(1)), ("snapshot_interval_ms", *snapshot_interval_ms)]
    {
        require!((1..=MAX_SAFE_INTEGER).contains(&actual), "{name} is {actual}, expected 1 to {MAX_SAFE_INTEGER}");
    }
    if archivers.is_empty() {
        require!(*archive_threshold == 0, "archive_threshold is {archive_threshold}, expected 0 without archivers");
        return Ok(());
    }
    for archiver in archivers {
        require!(archiver.to_public_key().is_some(), "archiver {archiver} is not an Ed25519 public key");
    }
    validate_count("the number of archivers", archivers.len(), MAX_GROUP_MEMBERS)?;
    validate_unique("archivers", archivers)?;
    validate_count("archive_threshold", usize::from(*archive_threshold), archivers.len())
}

/// The gas prices start at Ethereum's, and end where a transaction could no longer buy a useful amount.
fn validate_fee_parameters(parameters: &FeeParameters) -> Result<(), ConfigurationError> {
    for (name, actual, minimum, maximum) in [
        ("min_base_fee", parameters.min_base_fee, LOWEST_BASE_FEE, MAX_SAFE_INTEGER),
        // Ten seconds of the target must hold the largest message.
        ("target_gas_per_second", parameters.target_gas_per_second, 1_000_000, 1_000_000_000_000),
        ("new_key_gas", parameters.new_key_gas, 20_000, 1_000_000),
        ("code_byte_gas", parameters.code_byte_gas, 200, 10_000),
        ("log_byte_gas", parameters.log_byte_gas, 8, 1_000),
        // A sender who relays its own messages gets this share back.
        ("relayer_share_percent", parameters.relayer_share_percent, 0, 50),
    ] {
        require!((minimum..=maximum).contains(&actual), "{name} is {actual}, expected {minimum} to {maximum}");
    }
    Ok(())
}

fn validate_chain(registry: &Registry, index: ChainIndex, chain: &ChainSpec) -> Result<(), ConfigurationError> {
    let id = chain.id;
    require!(id.0 != 0, "chain id 0 is not allowed");
    validate_count(&format!("the length of the name of chain {id}"), chain.name.len(), MAX_NAME_BYTES)?;
    validate_group(registry, &format!("verifiers of chain {id}"), &chain.verifiers)?;
    validate_count(&format!("threshold of chain {id}"), chain.threshold.into(), chain.verifiers.len())?;
    if !chain.operators.is_empty() {
        validate_group(registry, &format!("operators of chain {id}"), &chain.operators)?;
    }
    require!(chain.genesis.supplies.len() <= registry.assets.len(), "the genesis of chain {id} holds an unknown asset");
    if index == ChainIndex::LEDGER {
        require!(chain.batchers.is_empty(), "the ledger, chain {id}, must have no batchers");
        return Ok(());
    }
    let group = chain.storage_group;
    require!(usize::from(group) < registry.storage_groups.len(), "chain {id} names unknown storage group {group}");
    require!(!chain.batchers.is_empty(), "chain {id} has no batchers");
    for &batcher in &chain.batchers {
        require!(usize::from(batcher) < registry.sequencers.len(), "chain {id} names unknown sequencer {batcher}");
    }
    validate_unique(&format!("batchers of chain {id}"), &chain.batchers)
}

fn validate_assets(registry: &Registry) -> Result<(), ConfigurationError> {
    let version = registry.rules.get_current_version();
    let limit = if version.has(Feature::ManyAssets) { MAX_ASSETS } else { MAX_V1_ASSETS };
    validate_count("the number of assets", registry.assets.len(), limit)?;
    validate_unique("asset addresses", registry.assets.iter().map(|asset| asset.address))?;
    for (index, asset) in (0..=u16::MAX).map(AssetIndex).zip(&registry.assets) {
        let (symbol, address) = (&asset.symbol, asset.address);
        validate_count(&format!("the length of the symbol of asset {index}"), symbol.len(), MAX_NAME_BYTES)?;
        require!(asset.name.len() <= MAX_NAME_BYTES, "the name of asset {symbol} exceeds {MAX_NAME_BYTES} bytes");
        let expected = derive_asset_address(index);
        require!(address == expected, "wrong address of asset {symbol}: expected {expected}, actual {address}");
        let supply = registry.sum_issued_amounts(index);
        require!(supply <= MAX_SUPPLY, "supply {supply} of asset {symbol} exceeds the limit of {MAX_SUPPLY}");
        if let Some(keys) = &asset.issuer_keys {
            require!(
                version.has(Feature::Issuers),
                "the issuer keys of asset {symbol} need rules version 4, but the network has version {version}"
            );
            require!(index != AssetIndex::NATIVE, "the native asset {symbol} cannot have issuer keys");
            keys.validate().map_err(|error| ConfigurationError(format!("asset {symbol}: {error}")))?;
        }
    }
    Ok(())
}

pub(crate) fn validate_group(registry: &Registry, name: &str, members: &[NodeId]) -> Result<(), ConfigurationError> {
    require!(!members.is_empty(), "{name} must not be empty");
    for member in members {
        require!(registry.addresses.contains_key(member), "node {member} in {name} has no address");
    }
    validate_unique(name, members)
}

pub(crate) fn validate_count(name: &str, actual: usize, limit: usize) -> Result<(), ConfigurationError> {
    require!((1..=limit).contains(&actual), "{name} is {actual}, expected 1 to {limit}");
    Ok(())
}

fn validate_unique<T: Ord + Display>(
    name: &str,
    values: impl IntoIterator<Item = T>,
) -> Result<(), ConfigurationError> {
    let mut seen = BTreeSet::new();
    match values.into_iter().find_map(|value| seen.replace(value)) {
        Some(duplicate) => Err(ConfigurationError(format!("{duplicate} appears twice in {name}"))),
        None => Ok(()),
    }
}
