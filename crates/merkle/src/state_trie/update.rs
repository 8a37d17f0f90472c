//! Applies a sorted change set by copying the changed paths. Each changed node is hashed once.

use interlane_primitives::Hash;
use rayon::prelude::*;

use super::node::{
    BRANCH_BITS, BRANCH_WIDTH, Branch, Bucket, Entry, MAX_BUCKET_ENTRIES, NodeRef, Nodes, Subtree, get_child_index,
    get_hash_index, hash_entries,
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

/// Returns the root after the normalized `changes`, and the nodes below `root` that the result no longer uses.
pub fn apply_changes(
    nodes: &Nodes,
    version: VersionId,
    root: Subtree,
    changes: &[Entry],
) -> (Subtree, Vec<SupersededNode>) {
    let mut updater = Updater::new(nodes, version);
    (updater.update_node(root.node, 0, changes), updater.superseded)
}

/// The state of one thread's part of an update.
struct Updater<'a> {
    nodes: &'a Nodes,
    version: VersionId,
    superseded: Vec<SupersededNode>,
}

impl<'a> Updater<'a> {
    fn new(nodes: &'a Nodes, version: VersionId) -> Self {
        Self { nodes, version, superseded: Vec::new() }
    }

    fn update_node(&mut self, node: NodeRef, depth: usize, changes: &[Entry]) -> Subtree {
        match node {
            NodeRef::Empty if changes.len() > MAX_BUCKET_ENTRIES => {
                self.update_branch(Branch::default(), depth, changes)
            }
            NodeRef::Empty => self.build_subtree(merge_entries(&[], changes), depth),
            NodeRef::Bucket { index, .. } => {
                let bucket = self.nodes.buckets.read(index);
                self.superseded.push(SupersededNode { node, created_in: bucket.created_in });
                self.build_subtree(merge_entries(&bucket.entries, changes), depth)
            }
            NodeRef::Branch { index } => {
                let branch = self.nodes.branches.read(index).clone();
                self.superseded.push(SupersededNode { node, created_in: branch.created_in });
                self.update_branch(branch, depth, changes)
            }
        }
    }

    fn build_subtree(&mut self, entries: Vec<Entry>, depth: usize) -> Subtree {
        match entries.len() {
            0 => Subtree::default(),
            entry_count @ 1..=MAX_BUCKET_ENTRIES => {
                let index = self.nodes.buckets.insert(Bucket { created_in: self.version, entries: entries[..].into() });
                let node = NodeRef::Bucket { index, entry_count: entry_count as u8 };
                Subtree { node, hash: hash_entries(&entries, depth) }
            }
            _ => self.update_branch(Branch::default(), depth, &entries),
        }
    }

    fn update_branch(&mut self, mut branch: Branch, depth: usize, changes: &[Entry]) -> Subtree {
        let groups = group_by_child(changes, depth);
        self.update_children(&mut branch, depth + BRANCH_BITS, &groups, changes.len() >= MIN_PARALLEL_CHANGES);
        for width in (1..BRANCH_BITS).map(|level| 1 << level) {
            for first_child in (0..BRANCH_WIDTH).step_by(width) {
                if groups[first_child..first_child + width].iter().any(|group| !group.is_empty()) {
                    branch.hashes[get_hash_index(first_child, width)] = branch.hash_span(first_child, width);
                }
            }
        }
        let hash = branch.hash_span(0, BRANCH_WIDTH);
        if !branch.has_multiple_entries(0, BRANCH_WIDTH) {
            // A single entry has the same hash at every depth, so its bucket replaces the branch.
            let node = branch.children.into_iter().find(|child| *child != NodeRef::Empty).unwrap_or_default();
            return Subtree { node, hash };
        }
        branch.created_in = self.version;
        Subtree { node: NodeRef::Branch { index: self.nodes.branches.insert(branch) }, hash }
    }

    fn update_children(&mut self, branch: &mut Branch, child_depth: usize, groups: &[&[Entry]], is_parallel: bool) {
        let children = branch.children;
        let changed_indexes = (0..BRANCH_WIDTH).filter(|&index| !groups[index].is_empty());
        let mut set_child = |index: usize, child: Subtree| {
            branch.children[index] = child.node;
            branch.hashes[get_hash_index(index, 1)] = child.hash;
        };
        if !is_parallel {
            for index in changed_indexes {
                set_child(index, self.update_node(children[index], child_depth, groups[index]));
            }
            return;
        }
        let update_child = |index: usize| {
            let mut updater = Updater::new(self.nodes, self.version);
            (index, updater.update_node(children[index], child_depth, groups[index]), updater.superseded)
        };
        let results: Vec<_> = Vec::from_iter(changed_indexes).into_par_iter().map(update_child).collect();
        for (index, child, superseded) in results {
            set_child(index, child);
            self.superseded.extend(superseded);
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
