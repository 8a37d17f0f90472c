//! Builds the genesis and `network.json` from a topology, public keys and the chains' initial states.

use std::{collections::BTreeMap, path::Path};

use interlane_primitives::{
    ChainGenesis, ChainSpec, ConsensusParameters, Feature, GATEWAY_ADDRESS, Genesis, Membership, NodeId, Registry,
    RulesSchedule, RulesVersion, codec::PROTOCOL_VERSION, get_fault_tolerance,
};
use interlane_rpc_types::{AssetEntry, ChainEntry, NETWORK_FILE_VERSION, NetworkFile, PeerAddresses, format_rpc_url};
use interlane_settlement::safety::{PUBLIC_ACCOUNTS, list_risks};

use crate::{
    AllocationFile, NodeError,
    import::check_chain_ids,
    read_allocation,
    topology::{ChainPlacement, Port, Topology, TopologyNode},
};

/// Public keys by node name.
pub type PublicKeys = BTreeMap<String, NodeId>;

/// With more validators, terms are twice as long by default. Each change of the leader then waits for the slowest of a
/// larger quorum, and more dead leaders can follow each other (`journal/decisions/leader-terms.md`).
const MAX_VALIDATORS_WITH_SHORT_TERMS: usize = 16;

/// Returns the default parameters for `validator_count` validators that are up to `round_trip_ms` apart.
pub fn derive_consensus_parameters(
    round_trip_ms: u32,
    block_time_ms: u64,
    validator_count: usize,
) -> ConsensusParameters {
    let mut parameters = ConsensusParameters::for_round_trip(round_trip_ms, block_time_ms);
    if parameters.term_length > 1 && validator_count > MAX_VALIDATORS_WITH_SHORT_TERMS {
        parameters.term_length = ConsensusParameters::MAX_TERM_LENGTH.min(2 * parameters.term_length);
    }
    parameters
}

/// Returns the network file, with a validated genesis on the newest rules.
///
/// `chain_geneses` follows [`Topology::iter_chains`].
pub fn assemble_network(
    topology: &Topology,
    public_keys: &PublicKeys,
    chain_geneses: Vec<ChainGenesis>,
    timestamp_ms: u64,
) -> Result<NetworkFile, NodeError> {
    assemble_network_with_rules(topology, public_keys, chain_geneses, timestamp_ms, RulesVersion::NEWEST)
}

/// Like [`assemble_network`], for a network that starts on `rules_version`.
pub(crate) fn assemble_network_with_rules(
    topology: &Topology,
    public_keys: &PublicKeys,
    chain_geneses: Vec<ChainGenesis>,
    timestamp_ms: u64,
    rules_version: RulesVersion,
) -> Result<NetworkFile, NodeError> {
    let placement = topology.compute_placement()?;
    let chain_count = topology.iter_chains().count();
    require!(chain_geneses.len() == chain_count, "expected {chain_count} allocations, actual {}", chain_geneses.len());
    let mut names = BTreeMap::new();
    for TopologyNode { name, host, .. } in &placement.nodes {
        require!(public_keys.contains_key(*name), "node {name} of host {} has no public key", host.name);
        let first_name = *names.entry(public_keys[*name]).or_insert(name);
        require!(first_name == name, "nodes {first_name} and {name} have the same public key");
    }
    let list_ids = |nodes: &[TopologyNode<'_>]| Vec::from_iter(nodes.iter().map(|node| public_keys[node.name]));
    let sequencers = list_ids(&placement.sequencers);

    let ledger = ChainPlacement { verifiers: placement.validators.clone(), ..ChainPlacement::default() };
    let rollups = placement.rollups.iter().map(|nodes| (nodes, topology.get_verifier_threshold(nodes.verifiers.len())));
    let chain_nodes = std::iter::once((&ledger, get_fault_tolerance(ledger.verifiers.len()) + 1)).chain(rollups);
    let mut specs = Vec::new();
    for ((chain, (nodes, threshold)), genesis) in topology.iter_chains().zip(chain_nodes).zip(chain_geneses) {
        let find_sequencer =
            |batcher| sequencers.iter().position(|sequencer| *sequencer == batcher).map(|index| index as u16);
        specs.push(ChainSpec {
            id: chain.chain_id,
            name: chain.name.clone(),
            genesis,
            fee_account: chain.fee_account,
            operators: list_ids(&nodes.operators),
            verifiers: list_ids(&nodes.verifiers),
            threshold: threshold as u16,
            storage_group: nodes.storage_group as u16,
            batchers: list_ids(&nodes.batchers).into_iter().filter_map(find_sequencer).collect(),
        });
    }

    let round_trip_ms = topology.round_trip_ms.unwrap_or(0);
    let mut consensus = derive_consensus_parameters(round_trip_ms, topology.block_time_ms, placement.validators.len());
    consensus.term_length = topology.term_length.unwrap_or(consensus.term_length);
    let governor_count = topology.governors.len();
    // A relayer has no authority. Its entry only keeps it out of the quota that anonymous peers share.
    let addresses = placement.nodes.iter().map(|node| (public_keys[node.name], node.format_public_address(Port::Peer)));
    let named_nodes = placement.nodes.iter().filter(|_| rules_version.has(Feature::Membership));
    let key_holders = named_nodes.map(|node| (public_keys[node.name], node.host.member().trim().to_owned())).collect();
    let genesis = Genesis {
        protocol_version: PROTOCOL_VERSION,
        timestamp_ms,
        parameters: topology.compute_parameters().raise_to_defaults(rules_version),
        validators: list_ids(&placement.validators),
        fault_key: topology.fault_key,
        registry: Registry {
            chains: specs,
            assets: topology.list_assets(),
            sequencers,
            leader_count: placement.leader_count as u16,
            storage_groups: placement.storage_groups.iter().map(|group| list_ids(group)).collect(),
            governors: topology.governors.clone(),
            governor_threshold: topology
                .governor_threshold
                .unwrap_or((governor_count * 2 / 3 + 1).min(governor_count) as u16),
            addresses: addresses.collect(),
            rules: RulesSchedule {
                fee_changes: topology.list_fee_changes()?,
                membership: Membership { parameters: consensus, key_holders, ..Membership::default() },
                history: topology.create_history_policy(public_keys)?,
                ..RulesSchedule::from_genesis_version(rules_version)
            },
            ..Registry::default()
        },
    };
    interlane_settlement::validate_genesis(&genesis).map_err(NodeError::Genesis)?;
    if let Some(risk) = list_risks(&genesis.registry).first() {
        require!(topology.test_network, "{risk}; that needs test_network = true");
    }
    Ok(create_network_file(&genesis, &genesis.registry))
}

/// Returns the network file that lists the chains and assets of the valid `registry`. It assumes that each node serves
/// RPC on the port after its peer port, as it does in a topology.
pub fn create_network_file(genesis: &Genesis, registry: &Registry) -> NetworkFile {
    let find_rpc_address = |node| {
        let (host, peer_port) = registry.addresses.get(node)?.rsplit_once(':')?;
        Some(format!("{host}:{}", peer_port.parse::<u16>().ok()?.checked_add(Port::Rpc as u16)?))
    };
    let mut chains = registry.chains.iter().map(|chain| {
        let addresses = chain.operators.iter().chain(&chain.verifiers).filter_map(find_rpc_address);
        ChainEntry {
            name: chain.name.clone(),
            chain_id: chain.id,
            rpc_urls: addresses.map(|address| format_rpc_url(&address, chain.id)).collect(),
        }
    });
    let assets = registry.assets.iter().map(|asset| AssetEntry {
        symbol: asset.symbol.clone(),
        decimals: asset.decimals,
        address: asset.address,
    });
    NetworkFile {
        version: NETWORK_FILE_VERSION,
        gateway: GATEWAY_ADDRESS,
        base: chains.next().expect("a valid registry has a ledger"),
        rollups: chains.collect(),
        assets: assets.collect(),
        accounts: Vec::new(),
        nodes: Vec::new(),
        explorer_url: None,
        peers: (registry.addresses != genesis.registry.addresses)
            .then(|| PeerAddresses { change_count: registry.change_count, addresses: registry.addresses.clone() }),
        members: Some(registry.into()).filter(|members| *members != (&genesis.registry).into()),
        handovers: Vec::new(),
        genesis: genesis.clone(),
    }
}

/// Checks the allocation of each chain, writes its encoded form to `directory`, and returns the chains' initial states.
pub fn import_allocations(topology: &Topology, directory: &Path) -> Result<Vec<ChainGenesis>, NodeError> {
    check_chain_ids(topology)?;
    let mut chain_geneses = Vec::new();
    for chain in topology.iter_chains() {
        require!(
            chain.old_chain.is_none() || chain.allocation.is_some(),
            "chain {} has old_chain and no allocation",
            chain.name
        );
        let allocation = chain
            .allocation
            .as_ref()
            .map(|path| read_allocation(path, &topology.list_assets(), chain.old_chain.as_ref()))
            .transpose()?
            .unwrap_or_default();
        // Every public chain has small amounts in these accounts.
        let imported = allocation.imported.iter().flat_map(|imported| &imported.wallets);
        let imported = imported.filter(|wallet| wallet.balance >= 10_u128.pow(18)).map(|wallet| &wallet.address);
        let mut addresses = allocation.groups.iter().flat_map(|group| &group.addresses).chain(imported);
        if let Some(address) = addresses.find(|address| PUBLIC_ACCOUNTS.contains(address)) {
            require!(
                topology.test_network,
                "chain {} funds {address}, whose private key is public; that needs test_network = true",
                chain.name
            );
        }
        chain_geneses.push(AllocationFile::write(directory, &allocation)?.genesis);
    }
    require!(
        chain_geneses.iter().any(|genesis| genesis.supplies.first().is_some_and(|&supply| supply > 0)),
        "no chain's allocation holds the native asset, which cannot be issued later, so nobody could pay for gas"
    );
    Ok(chain_geneses)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_distant_validators_get_longer_terms() {
        for (round_trip_ms, validator_count, expected) in [(140, 16, 8), (140, 17, 16), (0, 40, 1), (900, 40, 64)] {
            assert_eq!(derive_consensus_parameters(round_trip_ms, 50, validator_count).term_length, expected);
        }
    }
}
