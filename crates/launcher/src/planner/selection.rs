//! Selects the hosts of one group, with a limit for each member and each region.
//!
//! A host is an edge between its member and its region, so a selection is a bipartite matching with capacities.
//! Augmenting paths find one whenever it exists, and otherwise end at the limits that exclude it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::OfferedHost;

/// What can fail as a whole, by its index in the inventory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Domain {
    Region(usize),
    Member(usize),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Limits {
    pub node_count: usize,
    pub max_per_member: usize,
    pub max_per_region: usize,
}

/// Why there is no selection.
#[derive(Debug)]
pub(super) struct Shortage {
    /// The size of the largest selection within the limits.
    pub max_node_count: usize,
    /// Each is at its limit, and every host that is not selected belongs to one of them.
    pub full_domains: Vec<Domain>,
}

/// Returns ascending indexes into `candidates`. Earlier candidates are preferred.
pub(super) fn select_hosts(candidates: &[&OfferedHost], limits: Limits) -> Result<Vec<usize>, Shortage> {
    let get_domains =
        |index: usize| [Domain::Member(candidates[index].member), Domain::Region(candidates[index].region)];
    let get_limit =
        |domain| if matches!(domain, Domain::Member(_)) { limits.max_per_member } else { limits.max_per_region };
    let (mut selected, mut counts) = (BTreeSet::new(), BTreeMap::<Domain, usize>::new());
    let is_full = |counts: &BTreeMap<Domain, usize>, domain| counts.get(&domain).unwrap_or(&0) >= &get_limit(domain);
    for index in 0..candidates.len() {
        if selected.len() == limits.node_count {
            break;
        }
        if !get_domains(index).into_iter().any(|domain| is_full(&counts, domain)) {
            selected.insert(index);
            get_domains(index).into_iter().for_each(|domain| *counts.entry(domain).or_default() += 1);
        }
    }
    while selected.len() < limits.node_count {
        // A path leaves a member by a host that it adds, and a region by one that it removes.
        let mut edges = BTreeMap::<Domain, Vec<(usize, Domain)>>::new();
        for index in 0..candidates.len() {
            let [member, region] = get_domains(index);
            let (start, end) = if selected.contains(&index) { (region, member) } else { (member, region) };
            edges.entry(start).or_default().push((index, end));
        }
        let members = BTreeSet::from_iter(candidates.iter().map(|host| Domain::Member(host.member)));
        let mut queue = VecDeque::from_iter(members.iter().copied().filter(|&member| !is_full(&counts, member)));
        let mut predecessors = BTreeMap::from_iter(queue.iter().map(|&member| (member, None)));
        let mut domain = loop {
            let Some(domain) = queue.pop_front() else {
                let regions = predecessors.keys().copied().filter(|domain| matches!(domain, Domain::Region(_)));
                let members = members.into_iter().filter(|member| !predecessors.contains_key(member));
                return Err(Shortage {
                    max_node_count: selected.len(),
                    full_domains: regions.chain(members).collect(),
                });
            };
            if matches!(domain, Domain::Region(_)) && !is_full(&counts, domain) {
                break domain;
            }
            for &(index, next) in edges.get(&domain).into_iter().flatten() {
                predecessors.entry(next).or_insert_with(|| {
                    queue.push_back(next);
                    Some((index, domain))
                });
            }
        };
        *counts.entry(domain).or_default() += 1;
        while let Some((index, previous)) = predecessors[&domain] {
            if !selected.remove(&index) {
                selected.insert(index);
            }
            domain = previous;
        }
        *counts.entry(domain).or_default() += 1;
    }
    Ok(selected.into_iter().collect())
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn a_selection_is_found_exactly_if_an_enumeration_finds_one() {
        let (mut rng, mut shortage_count) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..2000 {
            let hosts = Vec::from_iter((0..rng.random_range(1..=9)).map(|_| OfferedHost {
                name: String::new(),
                address: String::new(),
                member: rng.random_range(0..5),
                region: rng.random_range(0..5),
                core_count: 1.0,
            }));
            let [node_count, max_per_member, max_per_region] = [7, 2, 2].map(|maximum| rng.random_range(1..=maximum));
            let is_within_limits = |indexes: &Vec<usize>| {
                indexes.iter().map(|&index| &hosts[index]).all(|host| {
                    indexes.iter().filter(|&&other| hosts[other].member == host.member).count() <= max_per_member
                        && indexes.iter().filter(|&&other| hosts[other].region == host.region).count() <= max_per_region
                })
            };
            let list_bits = |mask: u32| Vec::from_iter((0..hosts.len()).filter(|index| mask >> index & 1 == 1));
            let subsets = (0..1 << hosts.len()).map(list_bits).filter(is_within_limits);
            let expected = subsets.map(|indexes| indexes.len()).max().unwrap();
            match select_hosts(&Vec::from_iter(&hosts), Limits { node_count, max_per_member, max_per_region }) {
                Ok(indexes) => assert!(indexes.len() == node_count && is_within_limits(&indexes), "{hosts:?}"),
                Err(shortage) => {
                    assert!(shortage.max_node_count == expected && expected < node_count, "{hosts:?}");
                    shortage_count += 1;
                }
            }
        }
        assert!((500..1500).contains(&shortage_count), "shortage_count is {shortage_count}");
    }
}
