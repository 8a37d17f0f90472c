//! Applies a sorted change set by copying the changed paths. Each changed node is hashed once.
//!
//! Cache misses and hashes are both several times cheaper in bulk. So each subtree with few changes goes through four
//! phases: prefetch all paths, build the new nodes in a staging buffer, compute all hashes, copy the nodes to the arena.

use std::cell::Cell;
use std::cmp::Ordering;

use interlane_primitives::Hash;
use rayon::prelude::*;

use super::arena::{Arena, Extent, Line, StoredLine};
use super::budget::MemoryBudget;
use super::eviction::Evictor;
use super::hashing::{HashGraph, HashId};
use super::node::{
    BRANCH_BITS, BRANCH_LINES, BRANCH_WIDTH, Children, Entry, FIRST_HASH_LINE, MAX_BUCKET_ENTRIES, NodeRef, Subtree,
    get_child_index, get_hash_index, split_entries,
};
use super::versions::VersionId;

/// Changes that are staged together. Their old and new nodes fit the second-level cache.
const MAX_STAGED_CHANGES: usize = 128;
/// Changes below one branch from which its children are updated in parallel. Fewer take under 40 ms on one thread, and
/// waking the rayon pool would add much to their CPU time.
const MIN_PARALLEL_CHANGES: usize = 16_384;

thread_local! {
    /// Reused, so that it stays in the CPU's cache from one update to the next.
    static STAGING: Cell<Staging> = Cell::default();
}

/// Orders keys as the trie does, by their bytes. The first word nearly always decides, which saves a call to `memcmp`.
#[inline]
pub fn compare_state_keys(left: &Hash, right: &Hash) -> Ordering {
    let get_prefix = |key: &Hash| u64::from_be_bytes(*key.first_chunk().expect("a key has 32 bytes"));
    get_prefix(left).cmp(&get_prefix(right)).then_with(|| left.cmp(right))
}

fn compare_keys(left: &Entry, right: &Entry) -> Ordering {
    compare_state_keys(&left.0, &right.0)
}

/// Sorts `changes` by key and keeps the last change of each key.
pub fn normalize_changes(changes: &mut Vec<Entry>) {
    if changes.len() < MIN_PARALLEL_CHANGES {
        changes.sort_by(compare_keys);
    } else {
        changes.par_sort_by(compare_keys);
    }
    changes.dedup_by(|later, earlier| {
        let is_duplicate = later.0 == earlier.0;
        if is_duplicate {
            earlier.1 = later.1;
        }
        is_duplicate
    });
}

/// How an update stays within the memory budget.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum UpdateKind {
    /// The changed nodes stay in memory, and a sweep evicts others afterwards.
    Block,
    /// The changed nodes are evicted as they are built.
    Load,
}

/// Returns the subtree at `depth` after the normalized `changes`, and the nodes below `node` that it no longer uses.
pub fn apply_changes(
    arena: &Arena,
    version: VersionId,
    kind: UpdateKind,
    node: NodeRef,
    depth: usize,
    changes: &[Entry],
) -> (Subtree, Vec<NodeRef>) {
    let superseded = Vec::with_capacity(6 * changes.len().min(MIN_PARALLEL_CHANGES));
    let mut updater = Updater { arena, version, kind, superseded, staging: STAGING.take() };
    let subtree = updater.update_subtree(node, depth, changes);
    STAGING.set(updater.staging);
    (subtree, updater.superseded)
}

/// One thread's part of an update.
struct Updater<'a> {
    arena: &'a Arena,
    version: VersionId,
    kind: UpdateKind,
    superseded: Vec<NodeRef>,
    staging: Staging,
}

/// New nodes that have neither their hashes nor their addresses yet.
#[derive(Default)]
struct Staging {
    /// Holds the lines of `nodes`.
    graph: HashGraph,
    /// Children precede their parents.
    nodes: Vec<StagedNode>,
    merged_entries: Vec<Entry>,
}

struct StagedNode {
    first_line: usize,
    /// Only its line count is valid before the allocation.
    extent: Extent,
    /// The first line of the staged branch that points to this node, and the child index in that branch.
    parent: Option<(usize, usize)>,
}

/// A subtree after its changes. With a `staged_index`, `node` has no address yet.
#[derive(Clone, Copy)]
struct NewSubtree {
    node: NodeRef,
    staged_index: Option<u32>,
    hash: HashId,
}

impl Updater<'_> {
    /// Applies `changes` and stores the new nodes. Nothing is staged before and after the call.
    fn update_subtree(&mut self, node: NodeRef, depth: usize, changes: &[Entry]) -> Subtree {
        let arena = self.arena;
        if changes.len() <= MAX_STAGED_CHANGES {
            arena.prefetch_paths(node.extent, depth, changes.iter().map(|(key, _)| key), BRANCH_LINES);
        }
        let root = self.stage_node(node, depth, changes);
        let Staging { graph, nodes, .. } = &mut self.staging;
        arena.allocate_extents(nodes.iter_mut().map(|node| &mut node.extent));
        nodes.iter().for_each(|node| arena.get_lines(node.extent).iter().for_each(StoredLine::prefetch));
        let hash = graph.evaluate(root.hash);
        let extent = root.staged_index.map_or(root.node.extent, |index| nodes[index as usize].extent);
        for StagedNode { first_line, extent, parent } in nodes.drain(..) {
            if let Some((parent_line, child_index)) = parent {
                graph.lines[parent_line].as_flattened_mut().as_chunks_mut().0[child_index] = extent.0.to_ne_bytes();
            }
            arena
                .get_lines(extent)
                .iter()
                .zip(&graph.lines[first_line..])
                .for_each(|(stored, line)| stored.store(line));
        }
        graph.lines.clear();
        let mut node = NodeRef { extent, ..root.node };
        if self.kind == UpdateKind::Load
            && changes.len() <= MAX_STAGED_CHANGES
            && arena.compute_reserve_deficit(MemoryBudget::is_exhausted_for_loads) > 0.0
        {
            node = Evictor::new(arena, self.version, &mut self.superseded).evict_changed(node);
        }
        Subtree { node, hash }
    }

    fn stage_node(&mut self, node: NodeRef, depth: usize, changes: &[Entry]) -> NewSubtree {
        let is_empty = node.extent.line_count() == 0;
        if !is_empty {
            self.superseded.push(node);
        }
        if node.extent.is_branch() || (is_empty && changes.len() > MAX_BUCKET_ENTRIES) {
            return self.stage_branch(node.extent, depth, changes);
        }
        let mut entries = std::mem::take(&mut self.staging.merged_entries);
        if node.extent.is_page() {
            merge_entries(self.arena.read_page(node.extent).iter_entries(), changes, &mut entries);
        } else {
            merge_entries(self.arena.iter_entries(node.extent), changes, &mut entries);
        }
        let subtree = match entries.len() {
            0 => self.wrap_stored(Subtree::default()),
            1..=MAX_BUCKET_ENTRIES => {
                let first_line = self.staging.graph.lines.len();
                self.staging.graph.lines.extend(entries.iter().map(|(key, value)| [key.0, value.0]));
                let hash = self.hash_entries(&entries, first_line, depth);
                self.push_node(first_line, entries.len(), hash)
            }
            _ => self.stage_branch(Extent::default(), depth, &entries),
        };
        if entries.capacity() <= MAX_STAGED_CHANGES {
            self.staging.merged_entries = entries;
        }
        subtree
    }

    /// Applies `changes` to `old_branch`, which may be the empty subtree.
    fn stage_branch(&mut self, old_branch: Extent, depth: usize, changes: &[Entry]) -> NewSubtree {
        let arena = self.arena;
        let mut children = if old_branch.is_branch() { arena.read_children(old_branch) } else { Children::default() };
        let changed = self.update_children(&mut children, depth, changes);
        if !children.has_multiple_entries(0, BRANCH_WIDTH) {
            // A single entry has the same hash at every depth, so its bucket replaces the branch.
            let Some(index) = children.find_occupied_child(0, BRANCH_WIDTH) else {
                return self.wrap_stored(Subtree::default());
            };
            return changed[index].unwrap_or_else(|| {
                let hash = arena.read_hash(old_branch, get_hash_index(index, 1));
                self.wrap_stored(Subtree { node: children.0[index], hash })
            });
        }
        let Staging { graph, nodes, .. } = &mut self.staging;
        let first_line = graph.lines.len();
        graph.lines.extend(children.to_lines());
        graph.lines.extend(arena.get_lines(old_branch).iter().skip(FIRST_HASH_LINE).map(StoredLine::load));
        graph.lines.resize(first_line + BRANCH_LINES, Line::default());
        for (child_index, child) in changed.iter().enumerate() {
            if let Some(staged_index) = child.and_then(|child| child.staged_index) {
                nodes[staged_index as usize].parent = Some((first_line, child_index));
            }
        }
        let hash = hash_children(graph, first_line, &children, changed.map(|child| Some(child?.hash)));
        self.push_node(first_line, BRANCH_LINES, hash)
    }

    /// Applies `changes` to the `children` of a branch at `depth`, and returns the children that changed.
    fn update_children(
        &mut self,
        children: &mut Children,
        depth: usize,
        changes: &[Entry],
    ) -> [Option<NewSubtree>; BRANCH_WIDTH] {
        let (groups, depth) = (group_by_child(changes, depth), depth + BRANCH_BITS);
        let indexes = (0..BRANCH_WIDTH).filter(|&index| !groups[index].is_empty());
        let mut changed = [None; BRANCH_WIDTH];
        // A bucket that splits adds its own entries to the changes, and its siblings can be staged already.
        if changes.len() <= MAX_STAGED_CHANGES || !self.staging.graph.lines.is_empty() {
            indexes.for_each(|index| changed[index] = Some(self.stage_node(children.0[index], depth, groups[index])));
        } else {
            let indexes = Vec::from_iter(indexes);
            let subtrees = if changes.len() < MIN_PARALLEL_CHANGES {
                indexes.iter().map(|&index| self.update_subtree(children.0[index], depth, groups[index])).collect()
            } else {
                let update_child = |&index: &usize| {
                    apply_changes(self.arena, self.version, self.kind, children.0[index], depth, groups[index])
                };
                let (subtrees, superseded): (Vec<_>, Vec<_>) = indexes.par_iter().map(update_child).unzip();
                self.superseded.extend(superseded.into_iter().flatten());
                subtrees
            };
            for (index, subtree) in indexes.into_iter().zip(subtrees) {
                changed[index] = Some(self.wrap_stored(subtree));
            }
        }
        for (child, changed) in children.0.iter_mut().zip(&changed) {
            *child = changed.map_or(*child, |changed| changed.node);
        }
        changed
    }

    fn wrap_stored(&mut self, Subtree { node, hash }: Subtree) -> NewSubtree {
        NewSubtree { node, staged_index: None, hash: self.staging.graph.add_known(hash) }
    }

    fn push_node(&mut self, first_line: usize, line_count: usize, hash: HashId) -> NewSubtree {
        let (extent, staged_index) = (Extent::new(0, line_count), Some(self.staging.nodes.len() as u32));
        self.staging.nodes.push(StagedNode { first_line, extent, parent: None });
        NewSubtree { node: NodeRef { extent, created_in: self.version }, staged_index, hash }
    }

    /// Returns the hash of the subtree at `depth` whose `entries` are staged from `first_line`.
    fn hash_entries(&mut self, entries: &[Entry], first_line: usize, depth: usize) -> HashId {
        if entries.len() == 1 {
            return HashId::for_leaf(first_line);
        }
        let (left, right) = split_entries(entries, depth);
        let inputs = [(left, first_line), (right, first_line + left.len())]
            .map(|(half, first_line)| (!half.is_empty()).then(|| self.hash_entries(half, first_line, depth + 1)));
        let graph = &mut self.staging.graph;
        graph.lines.push(Line::default());
        graph.add_branch(graph.lines.len() - 1, inputs)
    }
}

/// Returns the hash of the branch that is staged from `first_line`, given the `hashes` of its changed children.
fn hash_children(
    graph: &mut HashGraph,
    first_line: usize,
    children: &Children,
    mut hashes: [Option<HashId>; BRANCH_WIDTH],
) -> HashId {
    for width in (0..BRANCH_BITS).map(|level| 1 << level) {
        for left in (0..BRANCH_WIDTH).step_by(2 * width) {
            let inputs = [hashes[left], hashes[left + width]];
            if inputs.iter().all(Option::is_none) {
                continue;
            }
            let line = first_line + get_hash_index(left, width) / 2;
            hashes[left] = Some(graph.add_branch(line, inputs));
            if !children.has_multiple_entries(left, 2 * width) {
                let half = usize::from(children.find_occupied_child(left, width).is_none());
                hashes[left] = inputs[half].or_else(|| Some(graph.add_known(Hash::new(graph.lines[line][half]))));
            }
        }
    }
    hashes[0].expect("an update has at least one change")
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

/// Sets `merged` to the sorted `entries` after the sorted `changes`, without zero values.
fn merge_entries(entries: impl Iterator<Item = Entry>, changes: &[Entry], merged: &mut Vec<Entry>) {
    merged.clear();
    let mut entries = entries.peekable();
    for change in changes {
        merged.extend(std::iter::from_fn(|| entries.next_if(|entry| compare_keys(entry, change).is_lt())));
        entries.next_if(|entry| entry.0 == change.0);
        if !change.1.is_zero() {
            merged.push(*change);
        }
    }
    merged.extend(entries);
}
