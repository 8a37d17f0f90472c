//! Placement, and the refusal of wrong or unsafe topologies.

use std::collections::{BTreeMap, BTreeSet};

use interlane_execution::Allocation;
use interlane_launcher::{
    AllocationFile, NodeError, PublicKeys, assemble_network, import_allocations,
    local::{LocalNetwork, LocalSpec, create_chain, list_devnet_accounts},
    topology::{Chain, Host, Topology},
};
use interlane_primitives::{Address, ChainId, NodeId, NodeKey, RulesVersion, hash_value};
use interlane_rpc_types::{NetworkFile, Role};

use crate::{assert_error, read_example};

fn derive_public_keys(topology: &Topology) -> PublicKeys {
    let names = topology.hosts.iter().flat_map(|host| host.nodes.keys());
    names.map(|name| (name.clone(), NodeKey::from_secret(hash_value("test", name).0).id())).collect()
}

fn assemble(topology: &Topology, public_keys: &PublicKeys) -> Result<NetworkFile, NodeError> {
    assemble_network(topology, public_keys, import_allocations(topology, tempfile::tempdir().unwrap().path())?, 1)
}

#[test]
fn example_gives_a_reproducible_genesis_without_secrets() {
    let topology = read_example();
    let file = assemble(&topology, &derive_public_keys(&topology)).unwrap();
    assert_eq!(file, assemble(&topology, &derive_public_keys(&topology)).unwrap());
    assert_eq!(file.genesis.registry.rules.get_current_version(), RulesVersion::NEWEST);
    assert!(file.genesis.fault_key.is_none() && file.accounts.is_empty());
    assert_eq!(file.genesis.registry.chains[0].genesis.supplies, [1_000_001 * 10_u128.pow(18), 5_000_000_000_000]);
    assert_eq!(
        file.rollups[0].rpc_urls[..2],
        ["http://alpha.example.org:8521/52001", "http://beta.example.org:8531/52001"]
    );
    assert!(topology.describe_outage_risks(&topology.compute_placement().unwrap()).is_empty());
}

#[test]
fn a_production_genesis_has_a_minimum_base_fee_of_100_and_a_chain_can_override_it() {
    let mut topology = read_example();
    (topology.fees.log_byte_gas, topology.rollups[0].fees.min_base_fee) = (Some(16), Some(700));
    let registry = assemble(&topology, &derive_public_keys(&topology)).unwrap().genesis.registry;
    let actual = [0, 1, 2].map(|index| registry.rules.get_fee_parameters(registry.chains[index].id));
    assert_eq!(actual.map(|fees| (fees.min_base_fee, fees.log_byte_gas)), [(100, 16), (700, 16), (100, 16)]);
}

#[test]
fn an_asset_of_the_genesis_can_have_issuer_keys() {
    let parse_asset = |signer: &str| {
        let keys = format!("issuer_keys = {{ signers = ['{signer}'], threshold = 1 }}");
        toml::from_str(&format!("symbol = 'USD'\nname = 'Dollar'\ndecimals = 6\n{keys}"))
    };
    let (mut topology, signer) = (read_example(), "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed");
    topology.assets[1] = parse_asset(signer).unwrap();
    let registry = assemble(&topology, &derive_public_keys(&topology)).unwrap().genesis.registry;
    assert_eq!(registry.assets[1].issuer_keys.as_ref().unwrap().signers, [signer.parse::<Address>().unwrap()]);
    assert!(parse_asset(&signer.replace("Aed", "Aee")).unwrap_err().to_string().contains("checksum"));
}

#[test]
fn wrong_or_unsafe_topology_is_refused_with_its_cause() {
    type Mutation = fn(&mut Topology);
    let cases: &[(Mutation, &str)] = &[
        (|topology| topology.version = 2, "expected 1, actual 2"),
        (|topology| topology.fault_key = Some(NodeId::default()), "fault_key"),
        (|topology| topology.verifier_threshold = Some(1), "holds 1 of the 3 keys of the verifiers of payments"),
        (|topology| topology.verifier_threshold = Some(4), "threshold of chain 52001 is 4"),
        (|topology| topology.verifiers_per_rollup = 4, "needs 4 verifier nodes"),
        (|topology| topology.fees.min_base_fee = Some(99), "min_base_fee is 99, expected at least 100"),
        (|topology| topology.ledger.fees.min_base_fee = Some(1), "min_base_fee is 1, expected at least 100"),
        (|topology| topology.fees.target_gas_per_second = Some(0), "target_gas_per_second is 0"),
        (|topology| topology.finality_depth = 0, "finality_depth is 0"),
        (|topology| topology.leader_count = 0, "leader_count is 0"),
        (|topology| topology.hosts.clear(), "needs 1 operator nodes"),
        (
            |topology| topology.hosts[1].member = Some("alpha".into()),
            "alpha holds 2 of the 4 keys of the base validators",
        ),
        (|topology| topology.hosts[1].name = "alpha".into(), "host name alpha appears twice"),
        (|topology| topology.hosts[1].address = "localhost".into(), "only one has a loopback address"),
        (|topology| topology.hosts[1].address = "0.0.0.0".into(), "not a reachable IP address"),
        (|topology| topology.hosts[1].address = "beta:8500".into(), "without a port"),
        (|topology| topology.hosts[1].address = "ALPHA.example.org".into(), "overlap"),
        (|topology| topology.hosts[1].nodes.retain(|name, _| name != "base-1"), "3 base nodes tolerate no fault"),
        (|topology| topology.hosts[1].nodes.retain(|name, _| name != "storage-1"), "3 storage nodes tolerate no fault"),
        (|topology| topology.storage_groups = vec![vec!["storage-0".into()]], "1 storage nodes tolerate no fault"),
        (|topology| topology.storage_groups = vec![vec!["base-0".into()]], "which has another role"),
        (|topology| topology.storage_groups = vec![vec!["storage-0".into()]; 2], "names \"storage-0\" twice"),
        (|topology| topology.leaders = vec!["sequencer-9".into()], "leaders names \"sequencer-9\""),
        (|topology| topology.leaders = vec!["sequencer-0".into(); 2], "appears twice"),
        (|topology| topology.rollups[1].storage_group = Some(1), "storage_group of rollup market is 1"),
        (|topology| topology.rollups[1].batchers = vec!["base-0".into()], "batchers of rollup market names"),
        (|topology| topology.hosts[1].nodes.extend([("base-0".into(), 9000)]), "on both alpha and beta"),
        (|topology| topology.hosts[1].nodes.extend([("relayer-9".into(), 8502)]), "overlap"),
        (|topology| topology.hosts[1].nodes.extend([("relayer-9".into(), 65_535)]), "expected 1 to 65533"),
        (|topology| topology.hosts[1].nodes.extend([("prover-0".into(), 9000)]), "does not start with a role"),
        (|topology| topology.hosts[1].nodes.extend([("base-../x".into(), 9000)]), "only letters"),
        (|topology| topology.rollups[1].chain_id = topology.rollups[0].chain_id, "52001 appears twice"),
        (|topology| topology.rollups[1].load = Some(f64::NAN), "expected a positive number"),
        (|topology| topology.hosts[1].capacity = Some(0.0), "capacity of host beta is 0"),
        (|topology| topology.rollups[1].operators = vec!["relayer-0".into()], "which no host has"),
        (|topology| topology.rollups[1].fee_account = list_devnet_accounts()[3].address, "private key is public"),
        (|topology| topology.rollups[1].fee_account = Address::ZERO, "nobody can spend from its fee account"),
        (|topology| topology.rollups[1].chain_id = ChainId(0), "chain id 0"),
        (|topology| topology.rollups[1].chain_id = ChainId(1 << 53), "JavaScript"),
        (|topology| topology.rollups[1].name = "Pay-ments".into(), "only in case or separators"),
        (|topology| topology.assets.extend_from_within(1..), "have the same symbol"),
        (|topology| topology.governors = vec![NodeId::default()], "not a usable Ed25519 public key"),
        (|topology| topology.ledger.allocation = None, "nobody could pay for gas"),
        (|topology| topology.hosts[1].member = Some("Alpha ".into()), "alpha holds 2 of the 4 keys"),
        (|topology| topology.hosts[1].address = "alpha.example.org.".into(), "both have port"),
        (|topology| topology.hosts[1].address = "10.0.0.256".into(), "not a reachable IP address"),
    ];
    for (mutate, expected) in cases {
        let mut topology = read_example();
        mutate(&mut topology);
        assert_error(assemble(&topology, &derive_public_keys(&topology)), expected);
    }
    let topology = read_example();
    let mut public_keys = derive_public_keys(&topology);
    public_keys.insert("verifier-0".into(), public_keys["sequencer-0"]);
    assert_error(assemble(&topology, &public_keys), "the same public key");
    public_keys.remove("verifier-0");
    assert_error(assemble(&topology, &public_keys), "verifier-0 of host beta has no public key");
}

#[test]
fn every_devnet_account_is_known_to_be_public() {
    let addresses = Vec::from_iter(list_devnet_accounts().iter().map(|account| account.address));
    assert_eq!(addresses, interlane_settlement::safety::PUBLIC_ACCOUNTS);
}

#[test]
fn placement_balances_skewed_load_and_spreads_replicas_over_zones() {
    let create_host = |index: usize| {
        let roles = [("operator", 24), ("verifier", 24), ("storage", 12), ("sequencer", 6), ("base", 4)];
        let nodes = (0..).zip(roles).filter(|(_, (_, count))| index < *count);
        Host {
            name: format!("host-{index}"),
            address: format!("host-{index}.example.org"),
            zone: Some(format!("region-{}", index % 3)),
            nodes: nodes.map(|(offset, (role, _))| (format!("{role}-{index}"), 8500 + 10 * offset)).collect(),
            ..Host::default()
        }
    };
    let rollups = (1..=1000).map(|rank| Chain { load: Some((rank as f64).powf(-0.6)), ..create_chain(rank) }).collect();
    let topology = Topology { hosts: (0..24).map(create_host).collect(), rollups, ..read_example() };
    let placement = topology.compute_placement().unwrap();

    let mut loads: BTreeMap<Role, BTreeMap<&str, f64>> = BTreeMap::new();
    for (rollup, chain) in topology.rollups.iter().zip(&placement.rollups) {
        let storage_group = &placement.storage_groups[chain.storage_group];
        for replicas in [&chain.verifiers, &chain.batchers, storage_group] {
            assert_eq!(BTreeSet::from_iter(replicas.iter().map(|node| node.host.zone())).len(), 3);
        }
        for (nodes, cost) in [(&chain.operators, 2.2), (&chain.verifiers, 1.0)] {
            for node in nodes {
                *loads.entry(Role::Verifier).or_default().entry(&node.host.name).or_default() +=
                    cost * rollup.load.unwrap();
            }
        }
        for node in [&chain.batchers[..1], storage_group].concat() {
            *loads.entry(node.role).or_default().entry(node.name).or_default() += rollup.load.unwrap();
        }
    }
    for (role, loads) in loads {
        let mean = loads.values().sum::<f64>() / placement.nodes.iter().filter(|node| node.role == role).count() as f64;
        assert!(loads.values().all(|load| *load < 1.05 * mean), "{role} loads {loads:?} exceed their mean {mean}");
    }
    assert!(topology.describe_outage_risks(&placement)[0].starts_with("without zone region-0, the base validators"));
}

/// Returns a topology of `member_count` members in five zones. Each has a validator, and the first `storage_count` a storage node.
fn create_consortium(member_count: usize, storage_count: usize) -> Topology {
    let create_host = |index: usize| {
        let roles =
            [("base", member_count), ("storage", storage_count), ("sequencer", 3), ("verifier", 3), ("operator", 1)];
        let nodes = (0..).zip(roles).filter(|(_, (_, count))| index < *count);
        Host {
            name: format!("host-{index}"),
            address: format!("host-{index}.example.org"),
            member: Some(format!("member-{index}")),
            zone: Some(format!("region-{}", index % 5)),
            nodes: nodes.map(|(offset, (role, _))| (format!("{role}-{index}"), 8500 + 10 * offset)).collect(),
            ..Host::default()
        }
    };
    let history = toml::from_str("keep_everything = true").unwrap();
    Topology { hosts: (0..member_count).map(create_host).collect(), history, ..read_example() }
}

#[test]
fn storage_groups_stay_small_and_have_their_own_keys_for_any_member_count() {
    for member_count in 4..=100 {
        let topology = create_consortium(member_count, member_count);
        let placement = topology.compute_placement().unwrap();
        let expected = if [11, 12, 13].contains(&member_count) { 5..=7 } else { member_count.min(7)..=10 };
        for group in &placement.storage_groups {
            assert!(expected.contains(&group.len()), "{member_count} members have a group of {}", group.len());
            assert!(group.iter().all(|node| node.role == Role::Storage));
        }
        assert_eq!(placement.storage_groups.concat().len(), member_count);
    }
    let topology = create_consortium(40, 35);
    assert_eq!(topology.describe_outage_risks(&topology.compute_placement().unwrap()), [""; 0]);
    assert_eq!(create_consortium(7, 0).compute_placement().unwrap().storage_groups[0].len(), 7);
    assert_error(create_consortium(8, 0).compute_placement(), "every batch would go to all 8 validators");
    let local_topology = LocalSpec { validator_count: 40, ..LocalSpec::default() }.create_topology().unwrap();
    let groups = local_topology.compute_placement().unwrap().storage_groups;
    assert_eq!(Vec::from_iter(groups.concat().iter().map(|node| node.role)), [Role::Storage; 7]);
}

#[test]
fn named_leaders_storage_groups_and_batchers_reach_the_genesis() {
    let mut topology = create_consortium(8, 8);
    let list_names = |role, indexes: &[usize]| Vec::from_iter(indexes.iter().map(|index| format!("{role}-{index}")));
    topology.leaders = list_names("sequencer", &[2, 0]);
    topology.storage_groups = vec![list_names("storage", &[7, 0, 1, 2]), list_names("storage", &[3, 4, 5, 6])];
    (topology.rollups[0].batchers, topology.rollups[0].storage_group) = (list_names("sequencer", &[1, 2]), Some(1));
    let public_keys = derive_public_keys(&topology);
    let registry = assemble(&topology, &public_keys).unwrap().genesis.registry;
    let list_keys = |names: &Vec<String>| Vec::from_iter(names.iter().map(|name| public_keys[name]));
    assert_eq!(registry.leaders(), list_keys(&topology.leaders));
    assert_eq!(registry.storage_groups, Vec::from_iter(topology.storage_groups.iter().map(list_keys)));
    assert_eq!(Vec::from_iter(registry.iter_batchers(&registry.chains[1])), list_keys(&topology.rollups[0].batchers));
    assert_eq!([1, 2, 3].map(|index| registry.chains[index].storage_group), [1, 0, 0]);
}

#[test]
fn hosts_get_rollups_in_proportion_to_their_capacity() {
    let mut topology = Topology { rollups: (1..=100).map(create_chain).collect(), ..read_example() };
    for (index, capacity) in [(10, 1.0), (11, 3.0)] {
        topology.hosts.push(Host {
            name: format!("host-{index}"),
            address: format!("host-{index}.example.org"),
            capacity: Some(capacity),
            nodes: [(format!("operator-{index}"), 8500)].into(),
            ..Host::default()
        });
    }
    let placement = topology.compute_placement().unwrap();
    let [small_count, large_count] = ["operator-10", "operator-11"]
        .map(|name| placement.rollups.iter().filter(|chain| chain.operators[0].name == name).count());
    assert!(small_count > 10 && large_count.abs_diff(3 * small_count) <= 3, "{small_count} and {large_count}");
}

#[test]
fn leaders_cut_batches_only_if_there_are_few_other_sequencers() {
    for (added_count, expected) in [(2, true), (24, false)] {
        let mut topology = Topology { rollups: (1..=100).map(create_chain).collect(), ..read_example() };
        topology.hosts.extend((10..10 + added_count).map(|index| Host {
            name: format!("host-{index}"),
            address: format!("host-{index}.example.org"),
            nodes: [(format!("sequencer-{index}"), 8500)].into(),
            ..Host::default()
        }));
        let placement = topology.compute_placement().unwrap();
        let batchers =
            BTreeSet::from_iter(placement.rollups.iter().flat_map(|chain| &chain.batchers).map(|node| node.name));
        for leader in &placement.sequencers[..placement.leader_count] {
            assert_eq!(batchers.contains(leader.name), expected, "{} with {added_count} added sequencers", leader.name);
        }
    }
}

#[test]
fn local_network_follows_its_zones_and_resumes_only_with_the_same_genesis() {
    let directory = tempfile::tempdir().unwrap();
    let allocations = vec![AllocationFile::write(directory.path(), &Allocation::default()).unwrap(); 7];
    let spec =
        LocalSpec { zone_count: 4, rollup_loads: vec![1.0; 6], dedicated_rollups: vec![2], ..LocalSpec::default() };
    let network = LocalNetwork::prepare(directory.path(), &spec, &allocations).unwrap();
    let list_placements = |role| {
        let nodes = network.nodes.iter().filter(|node| node.node.role == role);
        BTreeSet::from_iter(nodes.map(|node| (node.zone, node.rollups.clone())))
    };
    assert_eq!(list_placements(Role::Operator), [(0, vec![0, 4]), (1, vec![1, 5]), (2, vec![2]), (3, vec![3])].into());
    assert_eq!(
        list_placements(Role::Verifier),
        (0..3).flat_map(|zone| [(zone, vec![0, 1, 3, 4, 5]), (zone, vec![2])]).collect()
    );
    assert_eq!(
        LocalNetwork::prepare(directory.path(), &spec, &allocations).unwrap().network_file,
        network.network_file
    );
    assert_error(
        LocalNetwork::prepare(directory.path(), &LocalSpec { finality_depth: 9, ..spec }, &allocations),
        "other options",
    );
}

#[test]
fn a_production_network_states_its_retention_and_archives_or_keeps_everything() {
    let create_policy = |history: &str, has_archiver: bool| {
        let mut topology = Topology { history: toml::from_str(history).unwrap(), ..read_example() };
        topology.hosts.iter_mut().for_each(|host| host.nodes.retain(|name, _| has_archiver || name != "archiver-0"));
        let keys = derive_public_keys(&topology);
        let policy = assemble(&topology, &keys)?.genesis.registry.rules.history;
        Ok((
            policy.retention_ms,
            policy.archivers == Vec::from_iter(keys.get("archiver-0").copied()),
            policy.archive_threshold,
        ))
    };
    let archived = "retention_ms = 9\narchives = { archiver-0 = '/archive' }";
    assert_eq!(create_policy(archived, true).unwrap(), (Some(9), true, 1));
    assert_eq!(create_policy("retention_ms = 9\narchives = {}", false).unwrap(), (Some(9), true, 0));
    assert_eq!(create_policy("keep_everything = true", false).unwrap(), (None, true, 0));
    assert_error(create_policy("", false), "does not say how much history");
    assert_error(create_policy("retention_ms = 9", false), "but no archives");
    assert_error(create_policy("retention_ms = 9\nkeep_everything = true", false), "has both");
    assert_error(create_policy("keep_everything = true", true), "archiver-0 has no location");
    assert_error(create_policy(archived, false), "which is no archiver");
    assert_error(create_policy(&format!("archive_threshold = 2\n{archived}"), true), "archive_threshold");
}

#[test]
fn only_the_archive_of_the_example_grows_without_end() {
    let (mut topology, archiver) = (read_example(), interlane_rpc_types::Role::Archiver);
    let settings = topology.create_node_settings("archiver-0").unwrap();
    assert_eq!((settings.retention_ms, settings.archive.location.is_some()), (Some(604_800_000), true));
    let estimates = interlane_launcher::estimate_disks(&topology, 30_000.0).unwrap();
    assert_eq!(estimates.len(), 5);
    for (role, estimate) in &estimates {
        assert_eq!((estimate.yearly_bytes > 0.0, estimate.steady_bytes > 0.0), (*role == archiver, *role != archiver));
    }
    // A storage node has every batch for 7 days, an eighth of that, and 3 days without an archive.
    assert_eq!(estimates[&interlane_rpc_types::Role::Storage].to_string(), "5.4 TB");
    topology.history.retention_ms = None;
    assert!(
        interlane_launcher::estimate_disks(&topology, 1.0)
            .unwrap()
            .values()
            .all(|estimate| estimate.yearly_bytes > 0.0)
    );
}
