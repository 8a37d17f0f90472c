//! Arrangements that one party could subvert. Only a test network may have them.

use std::collections::BTreeMap;

use alloy_primitives::address;
use interlane_primitives::{
    Address, NodeGroup, NodeId, Registry, find_fee_parameters, get_fault_tolerance, get_quorum,
};

use crate::defects::get_endpoint;

/// 3f+1 for f = 1.
pub const MIN_GROUP_SIZE: usize = 4;

/// The lowest minimum base fee of a production network. Wallets round their headroom down, and at this price viem's
/// 20% and a node's 6% are both whole numbers of wei.
pub const PRODUCTION_MIN_BASE_FEE: u64 = 100;

/// The funded accounts of every devnet. Their private keys are public.
pub const PUBLIC_ACCOUNTS: [Address; 20] = [
    address!("0x5a9518e537e36E48F2d35e5CFb22AF56DBBAAa28"),
    address!("0x0bdCEE3Cb1EDE508788FB859557B08aC82B9A598"),
    address!("0x70FC2F3dF7A1da9461f72Fb813eE9F7C080D1637"),
    address!("0x060E3c9712C4306B3c8845F587783e0f0C79c9F9"),
    address!("0x27D0Ef30E95238370DF1f86E0f043A1068c2C7Cd"),
    address!("0xD2df30F789FfD89a805e04782CFF9C8A8Eba4dF2"),
    address!("0x844Ce10954335cafD1A6BA36418CF2D5c0f76970"),
    address!("0x2d576913ba47889Af9Cf91E9580bD68b4f9B2Cb0"),
    address!("0x614a9BBF5Ad1BA0999ED65B51B11551632b8f4ED"),
    address!("0x04fa13f33C46e5FC24f3bE851A421dfB4D5A6AD4"),
    address!("0x48b480143979164b47c9833A74247e298ba05Aad"),
    address!("0x05131FE84b21112Db912bB6824dd1c902Eab5843"),
    address!("0xFe65B9c46Dd0d5858DB269934f54F14a9190F5d5"),
    address!("0xa79c3E2651715eF0dcb1Aa97812abCE8De4B1028"),
    address!("0x9922132E58F4Ce4be6aa2110637186290c0D8d55"),
    address!("0xA30c64559D882450C6bba2B225c98da1a5E09d04"),
    address!("0x5A1139aEc5CED425736310a662d287D6BF4D4204"),
    address!("0xC92f4fdA82D1c9b95cDA4c31665a275991E573aE"),
    address!("0xc5DbD38C3f68c894926C22Dcf7cdBEdcA0ad9346"),
    address!("0x3D05dB7E62DdA4184579Bb833cB3BDCE196083f8"),
];

/// Describes a holder of at least `unsafe_count` keys of `group`. `holders` names the holder of each key.
pub fn find_dominant_holder(group: &str, holders: &[String], unsafe_count: usize) -> Option<String> {
    let count_keys = |holder| holders.iter().filter(|&other| other == holder).count();
    let holder = holders.iter().find(|&holder| count_keys(holder) >= unsafe_count)?;
    let (key_count, total) = (count_keys(holder), holders.len());
    Some(format!("{holder} holds {key_count} of the {total} keys of {group}, enough to break safety alone"))
}

/// Returns whether each certified batch of a storage group of `current_size` keeps a correct holder among `next_size`
/// members, although `removed_count` nodes may stop at once.
pub fn keeps_correct_holder(current_size: usize, removed_count: usize, next_size: usize) -> bool {
    get_quorum(current_size).saturating_sub(removed_count) > get_fault_tolerance(next_size)
}

/// Describes every unsafe arrangement in a valid `registry`.
pub fn list_risks(registry: &Registry) -> Vec<String> {
    let mut risks = Vec::from_iter(find_quorum_risk(registry, "the base validators", registry.validators()));
    for (index, group) in registry.storage_groups.iter().enumerate() {
        risks.extend(find_quorum_risk(registry, &format!("storage group {index}"), group));
    }
    for chain in &registry.chains[1..] {
        let group = format!("the verifiers of {}", chain.name);
        risks.extend(find_dominant_holder(&group, &list_hosts(registry, &chain.verifiers), chain.threshold.into()));
    }
    add_member_risks(registry, &mut risks);
    let fee_accounts = registry.chains.iter().map(|chain| (chain.fee_account, "fee account", &chain.name));
    let issuers = registry.assets.iter().map(|asset| (asset.issuer, "issuer", &asset.symbol));
    let issuer_keys = registry.assets.iter().flat_map(|asset| {
        asset.issuer_keys.iter().flat_map(|keys| &keys.signers).map(|&signer| (signer, "issuer key", &asset.symbol))
    });
    for (address, purpose, name) in
        fee_accounts.chain(issuers).chain(issuer_keys).filter(|(address, ..)| PUBLIC_ACCOUNTS.contains(address))
    {
        risks.push(format!("the {purpose} of {name} is {address}, whose private key is public"));
    }
    add_role_risks(registry, &mut risks);
    risks
}

/// The line names no chain, so a network that had such a fee under rules version 1 can raise its fees in any order.
pub(crate) fn find_fee_risk(registry: &Registry) -> Option<String> {
    let mut chains = registry.chains.iter().map(|spec| Some(spec.id)).chain([None]);
    chains
        .any(|chain| find_fee_parameters(&registry.rules.fee_changes, chain).min_base_fee < PRODUCTION_MIN_BASE_FEE)
        .then(|| format!("a production network needs a min_base_fee of at least {PRODUCTION_MIN_BASE_FEE}"))
}

/// A genesis does not say whether its topology was a test network's, but only those have unsafe validators or a fault key.
pub fn is_test_network(registry: &Registry, fault_key: Option<NodeId>) -> bool {
    fault_key.is_some() || find_quorum_risk(registry, "the base validators", registry.validators()).is_some()
}

fn find_quorum_risk(registry: &Registry, group: &str, members: &[NodeId]) -> Option<String> {
    if members.len() < MIN_GROUP_SIZE {
        return Some(format!(
            "the {} nodes of {group} tolerate no fault, expected at least {MIN_GROUP_SIZE}",
            members.len()
        ));
    }
    find_dominant_holder(group, &list_hosts(registry, members), get_fault_tolerance(members.len()) + 1)
}

fn list_hosts(registry: &Registry, nodes: &[NodeId]) -> Vec<String> {
    nodes.iter().map(|&node| format!("host {}", get_endpoint(registry, node).0)).collect()
}

/// A key without a named member counts for that of another key on its host, or else for the host.
fn add_member_risks(registry: &Registry, risks: &mut Vec<String>) {
    let key_holders = &registry.rules.membership.key_holders;
    let members_by_host =
        BTreeMap::from_iter(key_holders.iter().map(|(&node, member)| (get_endpoint(registry, node).0, member)));
    let describe_holder = |node: &NodeId| {
        let host = get_endpoint(registry, *node).0;
        let member = key_holders.get(node).or(members_by_host.get(&host).copied());
        member.map_or(format!("host {host}"), |member| format!("member {}", member.to_ascii_lowercase()))
    };
    let quorum_groups = std::iter::once(NodeGroup::Validators).chain(registry.iter_storage_groups()).map(|group| {
        let nodes = registry.get_members(group);
        (group.to_string(), nodes, get_fault_tolerance(nodes.len()) + 1)
    });
    let verifier_groups = (registry.chains[1..].iter())
        .map(|chain| (format!("the verifiers of {}", chain.name), &chain.verifiers[..], chain.threshold.into()));
    for (group, nodes, unsafe_count) in quorum_groups.chain(verifier_groups).filter(|_| !key_holders.is_empty()) {
        risks.extend(find_dominant_holder(&group, &Vec::from_iter(nodes.iter().map(describe_holder)), unsafe_count));
    }
}

/// A node runs one role, so a key with two leaves one of them unserved. Validators can also be a storage group.
fn add_role_risks(registry: &Registry, risks: &mut Vec<String>) {
    let base_nodes = registry.validators().iter().chain(registry.storage_groups.iter().flatten());
    let rollup_nodes = registry.chains[1..].iter().flat_map(|chain| chain.operators.iter().chain(&chain.verifiers));
    let assignments = (base_nodes.map(|node| (node, "a validator or storage node")))
        .chain(registry.sequencers.iter().map(|node| (node, "a sequencer")))
        .chain(rollup_nodes.map(|node| (node, "an operator or verifier")));
    let mut roles = BTreeMap::new();
    for (node, role) in assignments {
        let first_role = *roles.entry(node).or_insert(role);
        if first_role != role {
            risks.push(format!("node {node} is both {first_role} and {role}"));
        }
    }
}
