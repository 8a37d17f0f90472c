//! Replaces stored subtrees by stubs, as the last step of building a version.
//!
//! It copies the branches above them like any update, so older versions keep their nodes, and no hash changes. Keys are
//! hashes, so rarely used keys are spread evenly, and key order evicts them as well as any other order. All tries of a
//! cache follow one clock hand over the key space, so each gives up memory in proportion to what it holds.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use super::arena::{Arena, Extent};
use super::lineage::StoredAncestor;
use super::node::{BRANCH_WIDTH, Children, FIRST_HASH_LINE, NodeRef};
use super::node_cache::MAX_EXPANSION_UTILIZATION;
use super::prefix::KeyPrefix;
use super::update::UpdateEffects;
use super::versions::VersionId;

/// The bits of a key that are its position on the clock.
const POSITION_BITS: usize = 32;
const REVOLUTION: u64 = 1 << POSITION_BITS;
/// The utilization of the arena from which the hand moves.
const MIN_EVICTION_UTILIZATION: f64 = 0.75;
/// The utilization below which nodes move out of overflow chunks.
const MAX_RELOCATION_UTILIZATION: f64 = 0.9;
/// Lines that the hand passes for each line by which an update grows a full arena.
const MAX_EVICTION_RATIO: usize = 16;
/// While nodes are in overflow chunks, a revolution takes at most this many updates, however small they are.
const UPDATES_PER_OVERFLOW_REVOLUTION: u64 = 256;
/// Lines that an update may visit beyond its share of [`MAX_EVICTION_RATIO`]. They take about a millisecond.
const BASE_QUOTA_LINES: usize = 1 << 15;
/// Lines that an eviction without an update may visit, which are 256 MiB.
const IDLE_QUOTA_LINES: usize = 1 << 22;

/// A position in the key space that only advances. It counts the revolutions above [`POSITION_BITS`], and wraps.
#[derive(Default)]
pub struct Clock {
    hand: AtomicU64,
    /// How far the hand may still move. A second revolution finds nothing to evict until another version is stored.
    allowance: AtomicU64,
}

impl Clock {
    pub fn get_hand(&self) -> u64 {
        self.hand.load(Relaxed)
    }

    pub fn allow_revolution(&self) {
        self.allowance.store(REVOLUTION, Relaxed);
    }

    fn advance_hand(&self, distance: u64) {
        let subtract = |allowance: u64| (allowance > 0).then(|| allowance.saturating_sub(distance));
        if let Ok(allowance) = self.allowance.fetch_update(Relaxed, Relaxed, subtract) {
            self.hand.fetch_add(distance.min(allowance), Relaxed);
        }
    }
}

/// Evicts nodes from `version`, which has no handle yet.
pub struct Evictor<'a> {
    pub arena: &'a Arena,
    pub clock: &'a Clock,
    pub version: VersionId,
    pub ancestor: &'a StoredAncestor,
    pub effects: &'a mut UpdateEffects,
}

/// The part of the key space that one update sweeps.
struct Sweep {
    positions: Range<u64>,
    remaining_lines: usize,
    /// Otherwise only nodes in overflow chunks are evicted.
    evicts_all: bool,
    /// Whether nodes that cannot be evicted move out of overflow chunks.
    relocates_nodes: bool,
}

impl Evictor<'_> {
    /// Advances the clock for the update, and follows it from `hand`. Returns the replacements of `root` and `hand`.
    pub fn evict_after_update(self, root: NodeRef, hand: u64) -> (NodeRef, u64) {
        self.arena.reclaim_memory();
        let (utilization, has_overflow) = (self.arena.compute_utilization(0), self.arena.has_overflow());
        let mut growth = 0;
        if utilization > MIN_EVICTION_UTILIZATION || has_overflow {
            let replaced_line_count = self.effects.superseded.iter().map(|node| node.extent.line_count()).sum();
            growth = self.effects.allocated_line_count.saturating_sub(replaced_line_count);
            let pressure =
                ((utilization - MIN_EVICTION_UTILIZATION) / (1.0 - MIN_EVICTION_UTILIZATION)).clamp(0.0, 1.0);
            let fraction =
                pressure * (MAX_EVICTION_RATIO * growth) as f64 / self.arena.count_used_lines().max(1) as f64;
            let min_distance = if has_overflow { REVOLUTION / UPDATES_PER_OVERFLOW_REVOLUTION } else { 0 };
            self.clock.advance_hand(((fraction * REVOLUTION as f64) as u64).max(min_distance));
        }
        self.follow_clock(root, hand, 0, BASE_QUOTA_LINES + 2 * MAX_EVICTION_RATIO * growth)
    }

    /// Like [`Self::evict_after_update`] for a trie without updates. While the arena overflows, it sweeps all keys.
    pub fn evict_while_idle(self, root: NodeRef, hand: u64) -> (NodeRef, u64) {
        let min_distance = if self.arena.has_overflow() { REVOLUTION } else { 0 };
        self.follow_clock(root, hand, min_distance, IDLE_QUOTA_LINES)
    }

    fn follow_clock(mut self, mut root: NodeRef, hand: u64, min_distance: u64, quota_lines: usize) -> (NodeRef, u64) {
        let (clock_hand, utilization) = (self.clock.get_hand(), self.arena.compute_utilization(0));
        let mut lag = clock_hand.wrapping_sub(hand).clamp(min_distance, REVOLUTION);
        let mut sweep = Sweep {
            positions: 0..0,
            remaining_lines: quota_lines,
            evicts_all: utilization > MAX_EXPANSION_UTILIZATION,
            relocates_nodes: utilization < MAX_RELOCATION_UTILIZATION,
        };
        // A trie that is more than a revolution behind continues where it stopped, so that it skips no part.
        while lag > 0 && sweep.remaining_lines > 0 {
            let start = if sweep.positions.is_empty() { hand % REVOLUTION } else { 0 };
            sweep.positions = start..REVOLUTION.min(start + lag);
            root = self.evict_subtree(root, KeyPrefix::ROOT, false, &mut sweep);
            lag -= sweep.positions.end - start;
        }
        let position = if sweep.positions.is_empty() { hand } else { sweep.positions.end };
        let offset = clock_hand.wrapping_sub(position) % REVOLUTION;
        (root, clock_hand.wrapping_sub(if offset == 0 { lag } else { offset }))
    }

    fn evict_subtree(&mut self, node: NodeRef, prefix: KeyPrefix, is_in_bucket: bool, sweep: &mut Sweep) -> NodeRef {
        let line_count = node.extent.line_count();
        sweep.remaining_lines = sweep.remaining_lines.saturating_sub(line_count);
        let is_in_overflow = line_count > 0 && self.arena.is_in_overflow(node.extent);
        let mut must_copy = is_in_overflow && sweep.relocates_nodes;
        let mut children = None;
        if line_count > 1 && !node.extent.is_stub() {
            let is_in_bucket = is_in_bucket || self.get_bucket_depth(&prefix) <= prefix.depth();
            if is_in_bucket && node.created_in <= self.ancestor.id && (sweep.evicts_all || is_in_overflow) {
                self.supersede_subtree(node, sweep);
                return NodeRef::new_stub(1);
            }
            if node.extent.is_branch() {
                let children = children.insert(self.arena.read_children(node.extent));
                must_copy |= self.evict_children(children, prefix, is_in_bucket, sweep);
                if children.are_all_stubs() {
                    let folded = (!is_in_bucket).then(|| self.fold_branch(node.extent, children, prefix));
                    return self.replace_node(node, folded);
                }
            }
        }
        if must_copy { self.replace_node(node, Some(self.arena.copy_node(node.extent, children))) } else { node }
    }

    /// Evicts from the `children` of the branch at `prefix`, and returns whether that has replaced any.
    fn evict_children(
        &mut self,
        children: &mut Children,
        prefix: KeyPrefix,
        is_in_bucket: bool,
        sweep: &mut Sweep,
    ) -> bool {
        let mut has_changed = false;
        children.0.iter().for_each(|child| self.arena.prefetch_node(child.extent, FIRST_HASH_LINE));
        for (index, child) in children.0.iter_mut().enumerate().filter(|(_, child)| child.extent.line_count() > 0) {
            let child_prefix = prefix.to_child(index);
            let positions = get_positions(&child_prefix);
            if positions.end <= sweep.positions.start || positions.start >= sweep.positions.end {
                continue;
            }
            let replacement = self.evict_subtree(*child, child_prefix, is_in_bucket, sweep);
            has_changed |= std::mem::replace(child, replacement).extent != replacement.extent;
            if sweep.remaining_lines == 0 && child_prefix.depth() <= POSITION_BITS {
                sweep.positions.end = sweep.positions.end.min(positions.end);
            }
        }
        has_changed
    }

    /// Returns a folded copy of `branch` with one stub for each bucket. Its `children` are stubs, in several buckets.
    fn fold_branch(&self, branch: Extent, children: &Children, prefix: KeyPrefix) -> Extent {
        self.arena.fold_branch(&self.arena.unfold_branch(branch).1, |index| {
            let child_prefix = prefix.to_child(index);
            // A sweep of the store can merge buckets meanwhile, so the stub may not start at a bucket's start.
            let max_bits = (index | (BRANCH_WIDTH / 2)).trailing_zeros() as usize;
            let bucket_width =
                1 << child_prefix.depth().saturating_sub(self.get_bucket_depth(&child_prefix)).min(max_bits);
            children.0[index].extent.get_width().max(bucket_width)
        })
    }

    /// Supersedes `node` by `replacement`, or by a stub. It is freed at once if no other version reaches it.
    fn replace_node(&mut self, node: NodeRef, replacement: Option<Extent>) -> NodeRef {
        if node.created_in == self.version {
            self.arena.free_extents([node.extent]);
        } else {
            self.effects.superseded.push(node);
        }
        replacement.map_or(NodeRef::new_stub(1), |extent| NodeRef { extent, created_in: self.version })
    }

    fn get_bucket_depth(&self, prefix: &KeyPrefix) -> usize {
        self.ancestor.entries.get_bucket_depth(prefix.first_key())
    }

    /// Supersedes `node` and all nodes below it, which the stored ancestor has too.
    fn supersede_subtree(&mut self, node: NodeRef, sweep: &mut Sweep) {
        self.effects.superseded.push(node);
        if node.extent.is_branch() {
            for child in self.arena.read_children(node.extent).0 {
                if child.extent.line_count() > 0 {
                    sweep.remaining_lines = sweep.remaining_lines.saturating_sub(child.extent.line_count());
                    self.supersede_subtree(child, sweep);
                }
            }
        }
    }
}

fn get_positions(prefix: &KeyPrefix) -> Range<u64> {
    let start = u64::from(u32::from_be_bytes(*prefix.first_key().first_chunk().expect("a key has 32 bytes")));
    start..start + (1 << POSITION_BITS.saturating_sub(prefix.depth()))
}
