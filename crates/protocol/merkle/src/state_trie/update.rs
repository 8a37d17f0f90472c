//! Applies a sorted change set by copying the changed paths. Each changed node is hashed once.
//!
//! Cache misses and hashes are both several times cheaper in bulk. So each subtree with few changes goes through four
//! phases: prefetch all paths, build the new nodes in a staging buffer, compute all hashes, copy the nodes to the arena.

use std::cell::Cell;
use std::cmp::Ordering;
use std::io;

use interlane_primitives::Hash;
use rayon::prelude::*;

use super::arena::{Arena, Extent, Line, StoredLine};
use super::hashing::{HashGraph, HashId};
use super::node::{
    BRANCH_BITS, BRANCH_LINES, BRANCH_WIDTH, Children, Entry, FIRST_HASH_LINE, MAX_BUCKET_ENTRIES, NodeRef, Subtree,
    get_child_index, get_hash_index, group_by_child, iter_child_groups, list_stub_keys,
};
use super::node_cache::MAX_EXPANSION_UTILIZATION;
use super::prefix::KeyPrefix;
use super::stored::StoredEntries;
use super::versions::VersionId;

/// Changes that are staged together. Their old and new nodes fit the second-level cache.
const MAX_STAGED_CHANGES: usize = 128;
/// Changes below one branch from which its children are updated in parallel. Fewer take under 40 ms on one thread, and
/// waking the rayon pool would add much to their CPU time.
const MIN_PARALLEL_CHANGES: usize = 16_384;
/// Like [`MAX_STAGED_CHANGES`], for changes below stubs. Each of them stages the entries of its whole stub.
const MAX_STAGED_MISSES: usize = 32;
/// Like [`MIN_PARALLEL_CHANGES`], for changes below stubs, each of which takes ten times as long.
const MIN_PARALLEL_MISSES: usize = 512;
/// Changes from which the share below stubs is estimated.
const SAMPLED_CHANGES: usize = 16;
/// The capacity above which a buffer of [`Staging`] is not kept for the next update.
const MAX_RETAINED_LINES: usize = 1 << 14;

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

/// What all threads of one update share.
#[derive(Clone, Copy)]
pub struct UpdateContext<'a> {
    pub arena: &'a Arena,
    pub version: VersionId,
    /// Has the entries of the stubs. `None` if there is no stub.
    pub stored: Option<&'a dyn StoredEntries>,
}

/// What an update has done to the arena.
#[derive(Default)]
pub struct UpdateEffects {
    /// The nodes of the old subtree that the new one does not use.
    pub superseded: Vec<NodeRef>,
    pub allocated_line_count: usize,
    /// The failure to read a stub. The new subtree is then well formed, but lacks entries.
    pub error: Option<io::Error>,
}

/// Returns the subtree at `depth` after the normalized `changes`, which are at least one.
pub fn apply_changes(
    context: UpdateContext,
    node: NodeRef,
    depth: usize,
    changes: &[Entry],
) -> (Subtree, UpdateEffects) {
    let superseded = Vec::with_capacity(6 * changes.len().min(MIN_PARALLEL_CHANGES));
    let effects = UpdateEffects { superseded, ..UpdateEffects::default() };
    let mut updater = Updater { context, effects, max_staged_changes: MAX_STAGED_CHANGES, staging: STAGING.take() };
    let subtree = updater.update_subtree(node, depth, changes);
    updater.staging.graph.lines.shrink_to(MAX_RETAINED_LINES);
    updater.staging.stored_entries.shrink_to(MAX_RETAINED_LINES);
    updater.staging.merged_entries.shrink_to(MAX_RETAINED_LINES);
    STAGING.set(updater.staging);
    (subtree, updater.effects)
}

/// One thread's part of an update.
struct Updater<'a> {
    context: UpdateContext<'a>,
    effects: UpdateEffects,
    max_staged_changes: usize,
    staging: Staging,
}

/// New nodes that have neither their hashes nor their addresses yet.
#[derive(Default)]
struct Staging {
    /// Holds the lines of `nodes`.
    graph: HashGraph,
    /// Children precede their parents.
    nodes: Vec<StagedNode>,
    stored_entries: Vec<Entry>,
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

/// The children of a new branch, and what is staged of those that have changed.
#[derive(Default)]
struct NewChildren {
    children: Children,
    /// A bit for each child that has changed. Only those have an element of `hashes` or of `staged_indexes`.
    changed_mask: u8,
    hashes: [Option<HashId>; BRANCH_WIDTH],
    staged_indexes: [Option<u32>; BRANCH_WIDTH],
}

impl NewChildren {
    #[inline]
    fn new(children: Children) -> Self {
        Self { children, ..Self::default() }
    }

    #[inline]
    fn replace_child(&mut self, index: usize, NewSubtree { node, staged_index, hash }: NewSubtree) {
        self.changed_mask |= 1 << index;
        (self.children.0[index], self.hashes[index], self.staged_indexes[index]) = (node, Some(hash), staged_index);
    }

    fn has_changed(&self, index: usize) -> bool {
        self.hashes[index].is_some()
    }
}

impl Updater<'_> {
    /// Applies `changes` and stores the new nodes. Nothing is staged before and after the call.
    fn update_subtree(&mut self, node: NodeRef, depth: usize, changes: &[Entry]) -> Subtree {
        let (arena, max_staged_changes) = (self.context.arena, self.max_staged_changes);
        if changes.len() <= MAX_STAGED_CHANGES && max_staged_changes == MAX_STAGED_CHANGES {
            let keys = changes.iter().map(|(key, _)| key);
            let missing_keys =
                list_stub_keys(&arena.prefetch_paths(node.extent, depth, keys.clone(), BRANCH_LINES), keys);
            if let Some(stored) = self.context.stored.filter(|_| missing_keys.len() > 1) {
                stored.prefetch_keys(&missing_keys);
            }
            if missing_keys.len() > MAX_STAGED_MISSES {
                self.max_staged_changes = MAX_STAGED_MISSES;
            }
        }
        let root = self.stage_node(node, depth, changes);
        self.max_staged_changes = max_staged_changes;
        let Staging { graph, nodes, .. } = &mut self.staging;
        self.effects.allocated_line_count += arena.allocate_extents(nodes.iter_mut().map(|node| &mut node.extent));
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
        Subtree { node: NodeRef { extent, ..root.node }, hash }
    }

    #[inline]
    fn stage_node(&mut self, node: NodeRef, depth: usize, changes: &[Entry]) -> NewSubtree {
        if node.extent.is_stub() {
            return self.stage_stub(node, depth, changes);
        }
        let is_empty = node.extent.is_empty();
        if !is_empty {
            self.effects.superseded.push(node);
        }
        if node.extent.is_branch() || (is_empty && changes.len() > MAX_BUCKET_ENTRIES) {
            return self.stage_branch(node.extent, depth, changes);
        }
        let mut entries = std::mem::take(&mut self.staging.merged_entries);
        merge_entries(self.context.arena.iter_entries(node.extent), changes, &mut entries);
        let subtree = self.stage_entries(&entries, depth);
        self.staging.merged_entries = entries;
        subtree
    }

    /// Stages a whole subtree with the sorted `entries`, none of which is zero.
    fn stage_entries(&mut self, entries: &[Entry], depth: usize) -> NewSubtree {
        match entries.len() {
            0 => self.wrap_allocated(Subtree::default()),
            1..=MAX_BUCKET_ENTRIES => {
                let first_line = self.staging.graph.lines.len();
                let hash = self.staging.graph.add_entries(entries, depth);
                self.push_node(first_line, entries.len(), hash)
            }
            _ => self.stage_branch(Extent::default(), depth, entries),
        }
    }

    /// Applies `changes` to a stub of width 1, or to a folded branch.
    #[cold]
    fn stage_stub(&mut self, node: NodeRef, depth: usize, changes: &[Entry]) -> NewSubtree {
        if node.extent.is_folded_branch() {
            self.effects.superseded.push(node);
            let (children, lines) = self.context.arena.unfold_branch(node.extent);
            let mut children = NewChildren::new(children);
            self.update_children(&mut children, depth, changes);
            return self.stage_parent(lines[FIRST_HASH_LINE..].iter().copied(), &mut children);
        }
        let entries = self.read_changed_entries(depth, changes);
        let subtree = self.stage_stored_entries(&entries, depth, changes);
        self.staging.merged_entries = entries;
        subtree
    }

    /// Applies those of `changes` that are in the wide stubs among the `children` of a branch at `depth`. Each child that one
    /// of those stubs spans is then a node of its own.
    #[cold]
    fn stage_wide_stubs(&mut self, children: &mut NewChildren, depth: usize, changes: &[Entry]) {
        for (child_index, group) in iter_child_groups(changes, depth) {
            let (key, width) = (&group[0].0, children.children.0[child_index].extent.get_width());
            if width == 1 {
                continue;
            }
            let stub_depth = depth + BRANCH_BITS - width.ilog2() as usize;
            let changes = KeyPrefix::new(key, stub_depth).select_entries(changes);
            let entries = self.read_changed_entries(stub_depth, changes);
            let (entry_groups, change_groups) = (group_by_child(&entries, depth), group_by_child(changes, depth));
            for index in (child_index / width * width..).take(width) {
                let child = self.stage_stored_entries(entry_groups[index], depth + BRANCH_BITS, change_groups[index]);
                children.replace_child(index, child);
            }
            self.staging.merged_entries = entries;
        }
    }

    /// Returns the stored entries of the subtree at `depth` that has `changes`, after those.
    fn read_changed_entries(&mut self, depth: usize, changes: &[Entry]) -> Vec<Entry> {
        let stored = self.context.stored.expect("only a stored trie has stubs");
        let Staging { stored_entries, merged_entries, .. } = &mut self.staging;
        if let Err(error) = stored.read_entries(KeyPrefix::new(&changes[0].0, depth), stored_entries) {
            self.effects.error = Some(error);
            stored_entries.clear();
        }
        merge_entries(stored_entries.drain(..), changes, merged_entries);
        std::mem::take(merged_entries)
    }

    /// Stages the stored `entries` after `changes`: all of them if the arena has room.
    fn stage_stored_entries(&mut self, entries: &[Entry], depth: usize, changes: &[Entry]) -> NewSubtree {
        if changes.len() > MAX_STAGED_CHANGES || self.context.arena.compute_utilization(0) < MAX_EXPANSION_UTILIZATION {
            self.stage_entries(entries, depth)
        } else {
            self.stage_changed_paths(entries, depth, changes)
        }
    }

    /// Like [`Self::stage_entries`] for the stored entries after `changes`, with a stub for each unchanged subtree.
    fn stage_changed_paths(&mut self, entries: &[Entry], depth: usize, changes: &[Entry]) -> NewSubtree {
        if changes.is_empty() && entries.len() > 1 {
            let hash = self.staging.graph.add_entries(entries, depth);
            return NewSubtree { node: NodeRef::new_stub(1), staged_index: None, hash };
        }
        if entries.len() <= MAX_BUCKET_ENTRIES {
            return self.stage_entries(entries, depth);
        }
        let (change_groups, mut children) = (group_by_child(changes, depth), NewChildren::default());
        for (index, group) in iter_child_groups(entries, depth) {
            children.replace_child(index, self.stage_changed_paths(group, depth + BRANCH_BITS, change_groups[index]));
        }
        self.stage_parent(std::iter::empty(), &mut children)
    }

    /// Applies `changes` to `old_branch`, which may be the empty subtree.
    fn stage_branch(&mut self, old_branch: Extent, depth: usize, changes: &[Entry]) -> NewSubtree {
        let old_lines = self.context.arena.get_lines(old_branch);
        let mut children =
            NewChildren::new(old_lines.first_chunk().map_or_else(Children::default, Children::from_lines));
        self.update_children(&mut children, depth, changes);
        let old_hashes = old_lines.get(FIRST_HASH_LINE..).unwrap_or_default().iter().map(StoredLine::load);
        self.stage_parent(old_hashes, &mut children)
    }

    /// Stages a branch with `new`. `old_hashes` are the lines of hashes of the branch that it replaces, if any.
    #[inline(always)]
    fn stage_parent(&mut self, mut old_hashes: impl Iterator<Item = Line>, new: &mut NewChildren) -> NewSubtree {
        let children = &new.children;
        if !children.has_multiple_entries(0, BRANCH_WIDTH) {
            // A single entry has the same hash at every depth, so its bucket replaces the branch.
            let Some(index) = children.find_occupied_child(0, BRANCH_WIDTH) else {
                return self.wrap_allocated(Subtree::default());
            };
            let hash = new.hashes[index].unwrap_or_else(|| {
                let line = old_hashes.nth(get_hash_index(index, 1) / 2 - FIRST_HASH_LINE);
                self.staging.graph.add_known(Hash::new(line.expect("an unchanged child had a parent")[index % 2]))
            });
            return NewSubtree { node: children.0[index], staged_index: new.staged_indexes[index], hash };
        }
        let Staging { graph, nodes, .. } = &mut self.staging;
        let first_line = graph.lines.len();
        graph.lines.extend(children.to_lines());
        graph.lines.extend(old_hashes);
        graph.lines.resize(first_line + BRANCH_LINES, Line::default());
        for child_index in iter_set_bits(new.changed_mask) {
            if let Some(staged_index) = new.staged_indexes[child_index] {
                nodes[staged_index as usize].parent = Some((first_line, child_index));
            }
        }
        let hash = hash_children(graph, first_line, new);
        self.push_node(first_line, BRANCH_LINES, hash)
    }

    /// Applies `changes` to the `children` of a branch at `depth`.
    #[inline(always)]
    fn update_children(&mut self, children: &mut NewChildren, depth: usize, changes: &[Entry]) {
        let is_wide = |child: &NodeRef| child.extent.get_width() > 1;
        if self.context.stored.is_some()
            && iter_child_groups(changes, depth).any(|(index, _)| is_wide(&children.children.0[index]))
        {
            // Not empty, so that no subtree below is finished apart from the staged ones.
            self.staging.graph.lines.push(Line::default());
            self.stage_wide_stubs(children, depth, changes);
        }
        // A bucket that splits adds its own entries to the changes, and its siblings can be staged already.
        if changes.len() > self.max_staged_changes && self.staging.graph.lines.is_empty() {
            return self.update_children_separately(children, depth, changes);
        }
        for (index, group) in iter_child_groups(changes, depth) {
            if !children.has_changed(index) {
                let child = self.stage_node(children.children.0[index], depth + BRANCH_BITS, group);
                children.replace_child(index, child);
            }
        }
    }

    /// Like [`Self::update_children`], for more `changes` than are staged together. No changed child is a wide stub.
    #[inline(never)]
    fn update_children_separately(&mut self, new: &mut NewChildren, depth: usize, changes: &[Entry]) {
        let (groups, children) = (Vec::from_iter(iter_child_groups(changes, depth)), new.children);
        let depth = depth + BRANCH_BITS;
        let subtrees = if !self.is_worth_parallelizing(&children, depth, changes) {
            groups.iter().map(|&(index, group)| self.update_subtree(children.0[index], depth, group)).collect()
        } else {
            let update_child =
                |&(index, group): &(usize, _)| apply_changes(self.context, children.0[index], depth, group);
            let (subtrees, effects): (Vec<_>, Vec<_>) = groups.par_iter().map(update_child).unzip();
            for UpdateEffects { superseded, allocated_line_count, error } in effects {
                self.effects.superseded.extend(superseded);
                self.effects.allocated_line_count += allocated_line_count;
                self.effects.error = self.effects.error.take().or(error);
            }
            subtrees
        };
        for ((index, _), subtree) in groups.into_iter().zip(subtrees) {
            new.replace_child(index, self.wrap_allocated(subtree));
        }
    }

    /// Returns whether `changes` to `children`, which are at `child_depth`, take long enough for the rayon pool.
    fn is_worth_parallelizing(&self, children: &Children, child_depth: usize, changes: &[Entry]) -> bool {
        if changes.len() < MIN_PARALLEL_MISSES || changes.len() >= MIN_PARALLEL_CHANGES || self.context.stored.is_none()
        {
            return changes.len() >= MIN_PARALLEL_CHANGES;
        }
        let step = changes.len() / SAMPLED_CHANGES;
        let is_missing = |(key, _): &&Entry| {
            let child = children.0[get_child_index(key, child_depth - BRANCH_BITS)].extent;
            self.context.arena.find_leaf_node(child, child_depth, key).is_stub()
        };
        changes.iter().step_by(step).filter(is_missing).count() * step >= MIN_PARALLEL_MISSES
    }

    fn wrap_allocated(&mut self, Subtree { node, hash }: Subtree) -> NewSubtree {
        NewSubtree { node, staged_index: None, hash: self.staging.graph.add_known(hash) }
    }

    fn push_node(&mut self, first_line: usize, line_count: usize, hash: HashId) -> NewSubtree {
        let (extent, staged_index) = (Extent::new(0, line_count), Some(self.staging.nodes.len() as u32));
        self.staging.nodes.push(StagedNode { first_line, extent, parent: None });
        NewSubtree { node: NodeRef { extent, created_in: self.context.version }, staged_index, hash }
    }
}

#[inline]
fn iter_set_bits(mut mask: u8) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (mask != 0).then(|| mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(index)
    })
}

/// Returns the hash of the branch that is staged from `first_line`. It overwrites the hashes of `new`.
#[inline]
fn hash_children(graph: &mut HashGraph, first_line: usize, new: &mut NewChildren) -> HashId {
    let NewChildren { children, changed_mask, hashes, .. } = new;
    // For each width, the children that start a span of twice that width.
    for (width, left_mask) in [(1, 0x55), (2, 0x11), (4, 0x01)] {
        *changed_mask = (*changed_mask | *changed_mask >> width) & left_mask;
        for left in iter_set_bits(*changed_mask) {
            let inputs = [hashes[left], hashes[left + width]];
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
