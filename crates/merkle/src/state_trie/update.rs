//! Applies a sorted change set by copying the changed paths. Each changed node is hashed once.
//!
//! Cache misses and hashes are both several times cheaper in bulk, so an update has four phases: prefetch all paths,
//! build the new nodes, compute all hashes, store the nodes.

use interlane_primitives::Hash;
use rayon::prelude::*;

use super::hashing::{HashGraph, HashId};
use super::node::{
    BRANCH_BITS, BRANCH_WIDTH, Branch, Bucket, Entry, MAX_BUCKET_ENTRIES, NodeRef, Nodes, Subtree, get_child_index,
    get_hash_index, split_entries,
};
use super::versions::{SupersededNode, VersionId};

/// Changes below one branch from which its children are updated in parallel.
const MIN_PARALLEL_CHANGES: usize = 512;

/// Sorts `changes` by key and keeps the last change of each key.
pub fn normalize_changes(changes: &mut Vec<Entry>) {
    let get_prefix = |key: &Hash| u64::from_be_bytes(*key.first_chunk().expect("a key has 32 bytes"));
    changes.par_sort_by(|(left, _), (right, _)| get_prefix(left).cmp(&get_prefix(right)).then_with(|| left.cmp(right)));
    changes.dedup_by(|later, earlier| {
        let is_duplicate = later.0 == earlier.0;
        if is_duplicate {
            earlier.1 = later.1;
        }
        is_duplicate
    });
}

/// Returns the subtree at `depth` after the normalized `changes`, and the nodes below `node` that it no longer uses.
pub fn apply_changes(
    nodes: &Nodes,
    version: VersionId,
    node: NodeRef,
    depth: usize,
    changes: &[Entry],
) -> (Subtree, Vec<SupersededNode>) {
    let serial_count = if changes.len() < MIN_PARALLEL_CHANGES { changes.len() } else { 0 };
    nodes.prefetch_paths(node, depth, changes[..serial_count].iter().map(|(key, _)| key));
    let mut updater = Updater {
        nodes,
        version,
        graph: HashGraph::new(serial_count),
        superseded: Vec::with_capacity(6 * serial_count),
        buckets: Vec::with_capacity(serial_count),
        branches: Vec::with_capacity(5 * serial_count),
    };
    let (node, hash_id) = updater.update_node(node, depth, changes);
    let hashes = updater.graph.evaluate();
    for (index, entries) in updater.buckets {
        nodes.buckets.write(index, Bucket { created_in: version, entries });
    }
    for (index, NewBranch { mut branch, hash_ids }) in updater.branches {
        for (hash, hash_id) in branch.hashes.iter_mut().zip(hash_ids) {
            if let Some(hash_id) = hash_id {
                *hash = hashes.get(hash_id);
            }
        }
        nodes.branches.write(index, branch);
    }
    (Subtree { node, hash: hashes.get(hash_id) }, updater.superseded)
}

/// One thread's part of an update.
struct Updater<'a> {
    nodes: &'a Nodes,
    version: VersionId,
    graph: HashGraph,
    superseded: Vec<SupersededNode>,
    buckets: Vec<(u32, Box<[Entry]>)>,
    branches: Vec<(u32, NewBranch)>,
}

struct NewBranch {
    branch: Branch,
    /// The pending replacements of `branch.hashes`.
    hash_ids: [Option<HashId>; 2 * BRANCH_WIDTH - 2],
}

impl Updater<'_> {
    fn update_node(&mut self, node: NodeRef, depth: usize, changes: &[Entry]) -> (NodeRef, HashId) {
        match node {
            NodeRef::Empty if changes.len() > MAX_BUCKET_ENTRIES => {
                self.update_branch(&Branch::default(), depth, changes)
            }
            NodeRef::Empty => self.build_subtree(&merge_entries(&[], changes), depth),
            NodeRef::Bucket { index, .. } => {
                let bucket = self.nodes.buckets.read(index);
                self.superseded.push(SupersededNode { node, created_in: bucket.created_in });
                self.build_subtree(&merge_entries(&bucket.entries, changes), depth)
            }
            NodeRef::Branch { index } => {
                let branch = self.nodes.branches.read(index);
                self.superseded.push(SupersededNode { node, created_in: branch.created_in });
                self.update_branch(&branch, depth, changes)
            }
        }
    }

    fn build_subtree(&mut self, entries: &[Entry], depth: usize) -> (NodeRef, HashId) {
        match entries.len() {
            0 => (NodeRef::Empty, HashId::ZERO),
            entry_count @ 1..=MAX_BUCKET_ENTRIES => {
                let index = self.nodes.buckets.allocate();
                self.buckets.push((index, entries.into()));
                (NodeRef::Bucket { index, entry_count: entry_count as u8 }, self.hash_entries(entries, depth))
            }
            _ => self.update_branch(&Branch::default(), depth, entries),
        }
    }

    fn update_branch(&mut self, old_branch: &Branch, depth: usize, changes: &[Entry]) -> (NodeRef, HashId) {
        let mut new = NewBranch { branch: Branch { created_in: self.version, ..*old_branch }, hash_ids: [None; _] };
        self.update_children(&mut new, depth, changes);
        let hash_id = self.hash_span(&mut new, 0, BRANCH_WIDTH).expect("an update has at least one change");
        if !new.branch.has_multiple_entries(0, BRANCH_WIDTH) {
            // A single entry has the same hash at every depth, so its bucket replaces the branch.
            let only_child = new.branch.find_occupied_child(0, BRANCH_WIDTH);
            return (only_child.map_or(NodeRef::Empty, |index| new.branch.children[index]), hash_id);
        }
        let index = self.nodes.branches.allocate();
        self.branches.push((index, new));
        (NodeRef::Branch { index }, hash_id)
    }

    fn update_children(&mut self, new: &mut NewBranch, depth: usize, changes: &[Entry]) {
        let (children, groups, child_depth) =
            (new.branch.children, group_by_child(changes, depth), depth + BRANCH_BITS);
        let changed_indexes = (0..BRANCH_WIDTH).filter(|&index| !groups[index].is_empty());
        let mut set_child = |index: usize, (node, hash_id)| {
            new.branch.children[index] = node;
            new.hash_ids[get_hash_index(index, 1)] = Some(hash_id);
        };
        if changes.len() < MIN_PARALLEL_CHANGES {
            for index in changed_indexes {
                set_child(index, self.update_node(children[index], child_depth, groups[index]));
            }
            return;
        }
        let update_child = |index: usize| {
            (index, apply_changes(self.nodes, self.version, children[index], child_depth, groups[index]))
        };
        let results: Vec<_> = Vec::from_iter(changed_indexes).into_par_iter().map(update_child).collect();
        for (index, (child, superseded)) in results {
            set_child(index, (child.node, self.graph.add_known(&child.hash)));
            self.superseded.extend(superseded);
        }
    }

    /// Returns the hash over the `width` children from `first_child`, unless none of them changed.
    fn hash_span(&mut self, new: &mut NewBranch, first_child: usize, width: usize) -> Option<HashId> {
        let changed_child = *new.hash_ids[get_hash_index(first_child, 1)..][..width].iter().flatten().next()?;
        if width == 1 {
            return Some(changed_child);
        }
        let half_width = width / 2;
        let [left, right] = [first_child, first_child + half_width].map(|first_child| {
            let hash_index = get_hash_index(first_child, half_width);
            new.hash_ids[hash_index] = self.hash_span(new, first_child, half_width);
            new.hash_ids[hash_index].unwrap_or_else(|| self.graph.add_known(&new.branch.hashes[hash_index]))
        });
        Some(if new.branch.has_multiple_entries(first_child, width) {
            self.graph.add_branch(left, right)
        } else if new.branch.find_occupied_child(first_child, half_width).is_some() {
            left
        } else {
            right
        })
    }

    fn hash_entries(&mut self, entries: &[Entry], depth: usize) -> HashId {
        match entries {
            [] => HashId::ZERO,
            [(key, value)] => self.graph.add_leaf(key, value),
            _ => {
                let (left, right) = split_entries(entries, depth);
                let (left, right) = (self.hash_entries(left, depth + 1), self.hash_entries(right, depth + 1));
                self.graph.add_branch(left, right)
            }
        }
    }
}

fn group_by_child(mut changes: &[Entry], depth: usize) -> [&[Entry]; BRANCH_WIDTH] {
    let mut groups = [&changes[..0]; BRANCH_WIDTH];
    while let Some((first_key, _)) = changes.first() {
        let child_index = get_child_index(first_key, depth);
        let group_length = changes.partition_point(|(key, _)| get_child_index(key, depth) == child_index);
        (groups[child_index], changes) = changes.split_at(group_length);
    }
    groups
}

/// Returns the sorted `entries` after the sorted `changes`, without zero values.
fn merge_entries(entries: &[Entry], changes: &[Entry]) -> Vec<Entry> {
    let mut merged = Vec::with_capacity(entries.len() + changes.len());
    let mut entries = entries.iter().peekable();
    for change in changes {
        merged.extend(std::iter::from_fn(|| entries.next_if(|entry| entry.0 < change.0)));
        entries.next_if(|entry| entry.0 == change.0);
        if !change.1.is_zero() {
            merged.push(*change);
        }
    }
    merged.extend(entries);
    merged
}
