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
    get_child_index, get_hash_index, group_by_child, list_stub_keys,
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
            let (mut children, lines) = self.context.arena.unfold_branch(node.extent);
            let changed = self.update_children(&mut children, depth, changes);
            return self.stage_parent(lines[FIRST_HASH_LINE..].iter().copied(), children, changed);
        }
        let entries = self.read_changed_entries(depth, changes);
        let subtree = self.stage_stored_entries(&entries, depth, changes);
        self.staging.merged_entries = entries;
        subtree
    }

    /// Applies the changes in `groups` to the wide stubs among the `children` of a branch at `depth`. Each child that one
    /// of those stubs spans is then a node of its own.
    #[cold]
    fn stage_wide_stubs(
        &mut self,
        children: &Children,
        depth: usize,
        changes: &[Entry],
    ) -> [Option<NewSubtree>; BRANCH_WIDTH] {
        let mut changed = [None; BRANCH_WIDTH];
        for (key, _) in changes {
            let child_index = get_child_index(key, depth);
            let width = children.0[child_index].extent.get_width();
            if width == 1 || changed[child_index].is_some() {
                continue;
            }
            let stub_depth = depth + BRANCH_BITS - width.ilog2() as usize;
            let changes = KeyPrefix::new(key, stub_depth).select_entries(changes);
            let entries = self.read_changed_entries(stub_depth, changes);
            let (entry_groups, change_groups) = (group_by_child(&entries, depth), group_by_child(changes, depth));
            for index in (child_index / width * width..).take(width) {
                changed[index] =
                    Some(self.stage_stored_entries(entry_groups[index], depth + BRANCH_BITS, change_groups[index]));
            }
            self.staging.merged_entries = entries;
        }
        changed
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
        let (entries, changes) = (group_by_child(entries, depth), group_by_child(changes, depth));
        let changed: [_; BRANCH_WIDTH] = std::array::from_fn(|index| {
            (!entries[index].is_empty())
                .then(|| self.stage_changed_paths(entries[index], depth + BRANCH_BITS, changes[index]))
        });
        let children = Children(changed.map(|child| child.map_or(NodeRef::default(), |child| child.node)));
        self.stage_parent(std::iter::empty(), children, changed)
    }

    /// Applies `changes` to `old_branch`, which may be the empty subtree.
    fn stage_branch(&mut self, old_branch: Extent, depth: usize, changes: &[Entry]) -> NewSubtree {
        let arena = self.context.arena;
        let mut children = if old_branch.is_branch() { arena.read_children(old_branch) } else { Children::default() };
        let changed = self.update_children(&mut children, depth, changes);
        let old_hashes = arena.get_lines(old_branch).iter().skip(FIRST_HASH_LINE).map(StoredLine::load);
        self.stage_parent(old_hashes, children, changed)
    }

    /// Stages a branch with `children`. `old_hashes` are the lines of hashes of the branch that it replaces, if any.
    #[inline]
    fn stage_parent(
        &mut self,
        mut old_hashes: impl Iterator<Item = Line>,
        children: Children,
        changed: [Option<NewSubtree>; BRANCH_WIDTH],
    ) -> NewSubtree {
        if !children.has_multiple_entries(0, BRANCH_WIDTH) {
            // A single entry has the same hash at every depth, so its bucket replaces the branch.
            let Some(index) = children.find_occupied_child(0, BRANCH_WIDTH) else {
                return self.wrap_allocated(Subtree::default());
            };
            return changed[index].unwrap_or_else(|| {
                let line = old_hashes.nth(get_hash_index(index, 1) / 2 - FIRST_HASH_LINE);
                let hash = Hash::new(line.expect("an unchanged child had a parent")[index % 2]);
                self.wrap_allocated(Subtree { node: children.0[index], hash })
            });
        }
        let Staging { graph, nodes, .. } = &mut self.staging;
        let first_line = graph.lines.len();
        graph.lines.extend(children.to_lines());
        graph.lines.extend(old_hashes);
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
        let groups = group_by_child(changes, depth);
        let is_wide = |index: usize| children.0[index].extent.get_width() > 1;
        let changed_indexes = (0..BRANCH_WIDTH).filter(|&index| !groups[index].is_empty());
        let has_wide_stub = changed_indexes.clone().any(is_wide);
        let (indexes, mut changed) = (changed_indexes.filter(|&index| !is_wide(index)), [None; BRANCH_WIDTH]);
        if has_wide_stub {
            // Not empty, so that no subtree below is finished apart from the staged ones.
            self.staging.graph.lines.push(Line::default());
            changed = self.stage_wide_stubs(children, depth, changes);
        }
        let depth = depth + BRANCH_BITS;
        // A bucket that splits adds its own entries to the changes, and its siblings can be staged already.
        if changes.len() <= self.max_staged_changes || !self.staging.graph.lines.is_empty() {
            indexes.for_each(|index| changed[index] = Some(self.stage_node(children.0[index], depth, groups[index])));
        } else {
            let indexes = Vec::from_iter(indexes);
            let subtrees = if !self.is_worth_parallelizing(children, depth, changes) {
                indexes.iter().map(|&index| self.update_subtree(children.0[index], depth, groups[index])).collect()
            } else {
                let update_child =
                    |&index: &usize| apply_changes(self.context, children.0[index], depth, groups[index]);
                let (subtrees, effects): (Vec<_>, Vec<_>) = indexes.par_iter().map(update_child).unzip();
                for UpdateEffects { superseded, allocated_line_count, error } in effects {
                    self.effects.superseded.extend(superseded);
                    self.effects.allocated_line_count += allocated_line_count;
                    self.effects.error = self.effects.error.take().or(error);
                }
                subtrees
            };
            for (index, subtree) in indexes.into_iter().zip(subtrees) {
                changed[index] = Some(self.wrap_allocated(subtree));
            }
        }
        for (child, changed) in children.0.iter_mut().zip(&changed) {
            *child = changed.map_or(*child, |changed| changed.node);
        }
        changed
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
