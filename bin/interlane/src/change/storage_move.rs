//! The changes that take a storage group to any other members. One change may exchange only so many nodes.

use std::collections::{BTreeSet, VecDeque};

use anyhow::bail;
use interlane_primitives::{NodeGroup, NodeId, Registry};
use interlane_settlement::safety::{MIN_GROUP_SIZE, is_test_network, keeps_correct_holder, list_risks};

/// Returns the members of the group at `index` after each change of a shortest sequence that ends with `target`.
///
/// No step has more risks than the start, so no member gets enough keys to break safety on the way.
pub fn plan_storage_move(registry: &Registry, index: u16, target: &[NodeId]) -> anyhow::Result<Vec<Vec<NodeId>>> {
    let current = &registry.storage_groups[usize::from(index)];
    let get_host = |node: &NodeId| Some(registry.addresses.get(node)?.rsplit_once(':')?.0);
    let get_member = |node: &NodeId| registry.rules.membership.key_holders.get(node);
    let have_one_holder = |left: &NodeId, right: &NodeId| {
        get_host(left) == get_host(right) || get_member(left).is_some_and(|member| Some(member) == get_member(right))
    };
    let added = Vec::from_iter(target.iter().copied().filter(|node| !current.contains(node)));
    let mut removed = Vec::from_iter(current.iter().copied().filter(|node| !target.contains(node)));
    // A member's old key leaves as early as its new key joins.
    removed.sort_by_key(|old| target.iter().position(|new| have_one_holder(old, new)).unwrap_or(usize::MAX));

    // A step is the numbers of removed and of added nodes so far.
    let list_members = |(removed_count, added_count): (usize, usize)| {
        let retained = current.iter().filter(|node| !removed[..removed_count].contains(node));
        Vec::from_iter(retained.chain(&added[..added_count]).copied())
    };
    let count_members = |(removed_count, added_count)| current.len() - removed_count + added_count;
    let includes_risks = !is_test_network(registry, None);
    let collect_risks = |step| {
        let mut registry = registry.clone();
        registry.storage_groups[usize::from(index)] = list_members(step);
        if includes_risks { list_risks(&registry) } else { Vec::new() }
    };
    let last_step = (removed.len(), added.len());
    let (max_risk_count, final_risks) = (collect_risks((0, 0)).len(), collect_risks(last_step));
    let group_name = NodeGroup::Storage(index).to_string();
    if let Some(risk) =
        final_risks.iter().find(|risk| risk.contains(&group_name)).filter(|_| final_risks.len() > max_risk_count)
    {
        bail!("{risk}");
    }
    let size_range = MIN_GROUP_SIZE.min(current.len()).min(target.len())..;

    let (mut paths, mut visited) = (VecDeque::from([vec![(0, 0)]]), BTreeSet::from([(0, 0)]));
    while let Some(path) = paths.pop_front() {
        let step = path[path.len() - 1];
        if step == last_step {
            return Ok(path[1..].iter().copied().map(list_members).collect());
        }
        // Of equally short sequences, this order finds the one that shrinks the group, and so the uploads, first.
        for removed_count in (step.0..=removed.len()).rev() {
            for next in (step.1..=added.len()).map(|added_count| (removed_count, added_count)) {
                let is_allowed = size_range.contains(&count_members(next))
                    && keeps_correct_holder(count_members(step), removed_count - step.0, count_members(next));
                if is_allowed && visited.insert(next) && collect_risks(next).len() <= max_risk_count {
                    paths.push_back([&path[..], &[next]].concat());
                }
            }
        }
    }
    bail!("no sequence of changes keeps every batch, and every member below the keys that break safety")
}

#[cfg(test)]
mod tests {
    use interlane_primitives::{NodeKey, get_fault_tolerance, get_quorum, hash_value};
    use interlane_settlement::testing::TestNetwork;

    use super::*;

    #[test]
    fn all_validators_hand_the_batches_to_a_small_group_on_some_of_their_hosts() {
        for (validator_count, target_count, expected_step_count) in [(4, 4, 2), (7, 7, 2), (40, 7, 3), (100, 7, 4)] {
            let mut registry = TestNetwork::new(1).genesis.registry;
            let mut create_nodes = |port: u16, count: u16| {
                Vec::from_iter((0..count).map(|host| {
                    let node = NodeKey::from_secret(hash_value("test", &(host, port)).0).id();
                    registry.addresses.insert(node, format!("host-{host}:{port}"));
                    node
                }))
            };
            let (validators, mut target) = (create_nodes(8500, validator_count), create_nodes(8550, target_count));
            target.reverse();
            registry.storage_groups[0] = validators;
            let steps = plan_storage_move(&registry, 0, &target).unwrap();
            println!("{validator_count}: {:?}", Vec::from_iter(steps.iter().map(Vec::len)));
            for remaining_count in (1..=steps.len()).rev() {
                // The command plans again after each change.
                let mut steps = plan_storage_move(&registry, 0, &target).unwrap();
                assert_eq!(steps.len(), remaining_count);
                let previous = std::mem::replace(&mut registry.storage_groups[0], steps.remove(0));
                let members = &registry.storage_groups[0];
                let removed_count = previous.iter().filter(|node| !members.contains(node)).count();
                assert!(get_quorum(previous.len()) - removed_count > get_fault_tolerance(members.len()));
                assert!(!list_risks(&registry).iter().any(|risk| risk.contains("storage group")));
            }
            assert_eq!((steps.len(), &registry.storage_groups[0]), (expected_step_count, &target));
        }
    }
}
