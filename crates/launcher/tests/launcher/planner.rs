//! Plans from the shipped tables, from tables as users save them, and from random ones.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use interlane_launcher::NodeError;
use interlane_launcher::planner::{Inventory, OfferedHost, RegionLoss, plan_topology};
use interlane_launcher::topology::{Host, Topology, TopologyNode};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{assert_error, read_example};

fn get_layout_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/layouts").join(name)
}

/// Reads the shipped tables of `layout`, each after `alter`, which gets the file's name and text.
fn read_altered(layout: &str, alter: impl Fn(&str, String) -> Vec<u8>) -> Result<Inventory, NodeError> {
    let directory = tempfile::tempdir().unwrap();
    let [hosts, rollups, round_trips] = ["hosts.csv", "../rollups.csv", "round-trips.csv"].map(|source| {
        let name = source.trim_start_matches("../");
        let text = std::fs::read_to_string(get_layout_path(layout).join(source)).unwrap();
        std::fs::write(directory.path().join(name), alter(name, text)).unwrap();
        directory.path().join(name)
    });
    Inventory::read(&hosts, &rollups, Some(&round_trips))
}

fn read_layout(layout: &str) -> Inventory {
    read_altered(layout, |_, text| text.into()).unwrap()
}

/// Returns whether every quorum remains without the hosts that `is_lost` accepts. It counts without the product's code.
fn keeps_quorums(topology: &Topology, is_lost: impl Fn(&Host) -> bool) -> bool {
    let placement = topology.compute_placement().unwrap();
    let count_survivors = |nodes: &[TopologyNode<'_>]| nodes.iter().filter(|node| !is_lost(node.host)).count();
    let relayers = Vec::from_iter(placement.nodes.iter().copied().filter(|node| node.name.starts_with("relayer")));
    let threshold = topology.verifier_threshold.map_or(2, usize::from);
    let mut byzantine_groups = placement.storage_groups.iter().chain([&placement.validators]);
    byzantine_groups.all(|nodes| 3 * count_survivors(nodes) > 2 * nodes.len())
        && 2 * count_survivors(&placement.sequencers[..placement.leader_count]) > placement.leader_count
        && count_survivors(&relayers) > 0
        && (placement.rollups.iter())
            .all(|chain| count_survivors(&chain.verifiers) >= threshold && count_survivors(&chain.batchers) > 0)
}

fn assert_survives_members(topology: &Topology, inventory: &Inventory) {
    for member in &inventory.members {
        assert!(keeps_quorums(topology, |host| host.member() == member), "without {member}: {inventory:?}");
    }
}

fn assert_survives_regions(topology: &Topology, inventory: &Inventory) {
    for region in &inventory.regions {
        assert!(keeps_quorums(topology, |host| host.zone() == region), "without {region}: {inventory:?}");
    }
}

#[test]
fn forty_members_in_five_regions_survive_any_region_or_member() {
    let inventory = read_layout("five-regions");
    for (verifiers_per_rollup, verifier_threshold) in [(3, None), (7, Some(5))] {
        let template = Topology { verifiers_per_rollup, verifier_threshold, ..read_example() };
        let plan = plan_topology(&template, &inventory, RegionLoss::Tolerated).unwrap();
        assert_survives_members(&plan.topology, &inventory);
        assert_survives_regions(&plan.topology, &inventory);
        let placement = plan.topology.compute_placement().unwrap();
        assert_eq!((placement.validators.len(), plan.topology.round_trip_ms), (40, Some(255)));
        assert_eq!(Vec::from_iter(placement.storage_groups.iter().map(Vec::len)), [7, 7]);
        assert_eq!(placement.sequencers[0].host.zone(), "us-east");
        for (index, chain) in placement.rollups.iter().enumerate() {
            assert_eq!(chain.operators[0].host.member(), format!("member-{index}"));
            assert_eq!(chain.batchers[0].host.zone(), chain.operators[0].host.zone());
            let zones = BTreeSet::from_iter(chain.batchers.iter().map(|node| node.host.zone()));
            assert!(chain.verifiers.iter().all(|node| zones.contains(node.host.zone())));
        }
        assert!(plan.utilizations.iter().all(|&utilization| utilization < 0.67));
    }
}

#[test]
fn three_regions_are_planned_only_if_a_halt_is_accepted() {
    let (template, inventory) = (read_example(), read_layout("three-regions"));
    let expected = "The limit is reached by region east, region europe, region west";
    assert_error(plan_topology(&template, &inventory, RegionLoss::Tolerated), expected);
    let plan = plan_topology(&template, &inventory, RegionLoss::MayHalt).unwrap();
    assert_survives_members(&plan.topology, &inventory);
    let lines = plan.describe(&inventory).unwrap().join("\n");
    assert!(lines.contains("east: 14 base") && lines.contains("warning: without zone east"), "{lines}");
}

#[test]
fn random_hosts_are_planned_exactly_if_four_differ_in_member_and_region() {
    let (mut rng, mut planned_count) = (StdRng::seed_from_u64(1), 0);
    let mut inventory = read_layout("five-regions");
    inventory.rollups.truncate(3);
    inventory.rollups.iter_mut().for_each(|rollup| (rollup.load, rollup.member) = (1000.0, None));
    for _ in 0..300 {
        let member_count = rng.random_range(3..14);
        inventory.members = (0..member_count).map(|index| format!("member-{index}")).collect();
        inventory.hosts = Vec::from_iter((0..rng.random_range(4..20)).map(|index| OfferedHost {
            name: format!("host-{index}"),
            address: format!("host-{index}.example.org"),
            member: rng.random_range(0..member_count),
            region: rng.random_range(0..5).min(rng.random_range(0..7)),
            core_count: 8.0,
        }));
        let mut selections = BTreeSet::from([(0_u32, 0_u32)]);
        for OfferedHost { member, region, .. } in &inventory.hosts {
            let extensible =
                selections.iter().filter(|(members, regions)| (members >> member | regions >> region) & 1 == 0);
            let extended =
                Vec::from_iter(extensible.map(|(members, regions)| (members | 1 << member, regions | 1 << region)));
            selections.extend(extended);
        }
        let result = plan_topology(&read_example(), &inventory, RegionLoss::Tolerated);
        if selections.iter().any(|(members, _)| members.count_ones() >= 4) {
            let topology = result.unwrap().topology;
            assert_survives_members(&topology, &inventory);
            assert_survives_regions(&topology, &inventory);
            planned_count += 1;
        } else {
            assert_error(result, "cannot place the base validators");
        }
    }
    assert!((75..225).contains(&planned_count), "planned_count is {planned_count}");
}

#[test]
fn an_impossible_plan_is_refused_with_its_cause() {
    type Mutation = fn(&mut Topology, &mut Inventory);
    let cases: &[(Mutation, &str)] = &[
        (
            |_, inventory| inventory.hosts.iter_mut().for_each(|host| host.member %= 3),
            "member member-0, member member-1",
        ),
        (|_, inventory| inventory.rollups[0].load = 100_000.0, "an operator of payments: a node needs 14.0 cores"),
        (
            |_, inventory| inventory.hosts[1..].iter_mut().for_each(|host| host.core_count = 8.0),
            "the verifiers of payments: a node needs 6.2",
        ),
        (|template, _| template.verifier_threshold = Some(3), "with 3 nodes and a quorum of 3"),
        (|template, _| template.verifier_threshold = Some(1), "with 3 nodes and a quorum of 1"),
        (|template, _| template.leader_count = 0, "the leading sequencers: with 0 nodes"),
        (|template, _| (template.verifiers_per_rollup, template.verifier_threshold) = (7, Some(6)), "allow only 5"),
        (|_, inventory| inventory.rollups[1].name = "shop".into(), "the template has the rollup market"),
        (|_, inventory| inventory.rollups[9].chain_id = inventory.rollups[8].chain_id, "52009 appears twice"),
    ];
    for (mutate, expected) in cases {
        let (mut template, mut inventory) = (read_example(), read_layout("five-regions"));
        mutate(&mut template, &mut inventory);
        assert_error(plan_topology(&template, &inventory, RegionLoss::Tolerated), expected);
    }
}

#[test]
fn tables_as_spreadsheets_save_them_give_the_same_inventory() {
    let expected = format!("{:?}", read_layout("five-regions"));
    let variants: [fn(&str, String) -> Vec<u8>; 6] = [
        |_, text| {
            format!("\u{feff}sep=;\r\nPlan 2027;;\r\n\r\n{}", text.replace(',', " ; ").replace('\n', ";;\r\n;;\r\n"))
                .into()
        },
        |_, text| format!("\u{feff}{}", text.replace(',', "\t")).encode_utf16().flat_map(u16::to_le_bytes).collect(),
        |_, text| {
            text.replace("chain id,load", "Chain_ID,Peak TPS")
                .replace(",60000,", ",\"60,000\",")
                .replace(",16\n", ",16.0\n")
                .into()
        },
        |_, text| {
            text.replace("round trip ms", "RTT (ms)")
                .replace("japan,2", "JAPAN,2")
                .replace("5.example.org,us-east", "5.Example.org.,US East")
                .into()
        },
        |_, text| text.lines().flat_map(|line| [b"caf\xe9,", line.as_bytes(), b"\r"].concat()).collect(),
        |_, text| format!("{text}# checked\nTotal,,120000\n").into(),
    ];
    for (index, alter) in variants.into_iter().enumerate() {
        assert_eq!(format!("{:?}", read_altered("five-regions", alter).unwrap()), expected, "variant {index}");
    }
}

#[test]
fn a_wrong_table_is_refused_with_its_row() {
    for (old, new, expected) in [
        (",60000,", ",60,000,", "row \"payments,52001,60,000,member-0\": expected 4 fields"),
        (",60000,", ",60.000,", "thousands or decimals"),
        ("52001", "5.2E+04", "with all its digits"),
        ("60000,member-0", "60000,stranger", "member is \"stranger\", which has no host"),
        ("member-7,host-7", "#member-7,host-7", "starts with # but is complete"),
        ("member-7,host-7", ",host-7", "member is empty"),
        ("member-7,host-7", "\"member-7,host-7", "a quote is not closed"),
        ("member-7,host-7", "m\u{fffd}mber-7,host-7", "save the file as CSV in UTF-8"),
        ("host-7.example.org", "HOST-6.example.org", "like that of an earlier row"),
        ("host-7.example.org", "host-7.example.org:8500", "without a port"),
        ("region,cores", "region,size", "the columns member, address, region, cores"),
        ("member,host,", "member,zone,", "both give the region"),
        ("brazil,japan,255\n", "", "no row for the regions \"brazil\" and \"japan\""),
    ] {
        assert_error(read_altered("five-regions", |_, text| text.replacen(old, new, 1).into()), expected);
    }
}

#[test]
fn the_benchmark_layouts_place_their_rollups() {
    let mut actual = Vec::new();
    for name in ["scale-6", "scale-12", "scale-24", "three-regions", "million"] {
        let layout = Topology::read(&get_layout_path(&format!("benchmarks/{name}.toml"))).unwrap();
        let rollups = (1..=400).map(interlane_launcher::local::create_chain).collect();
        let topology = Topology { rollups, ledger: read_example().ledger, ..layout };
        let placement = topology.compute_placement().unwrap();
        actual.push([topology.hosts.len(), placement.storage_groups.len(), placement.sequencers.len()]);
    }
    assert_eq!(actual, [[6, 1, 6], [12, 3, 9], [24, 5, 20], [24, 3, 9], [100, 8, 35]]);
}
