//! Replaces small subtrees by pages, as the last step of building a version.
//!
//! It copies the branches above them like any update, so older versions keep their nodes, and no hash changes. Keys are
//! hashes, so rarely used keys are spread evenly, and a sweep in key order evicts them as well as any other order. A
//! frequently changed subtree returns to memory with its next update, once per sweep.

use super::arena::{Arena, Extent};
use super::node::{BRANCH_WIDTH, Entry, FIRST_HASH_LINE, NodeRef};
use super::page::MAX_PAGE_ENTRIES;
use super::versions::VersionId;

/// What passing a page costs of a sweep's quota. It bounds the work in a trie that has little left to evict.
const SKIPPED_PAGE_LINES: usize = 1;

/// The child indexes from the root to the subtree at which a sweep continues.
pub type Cursor = Vec<usize>;

/// Evicts nodes from `version`, which has no handle yet.
pub struct Evictor<'a> {
    arena: &'a Arena,
    version: VersionId,
    superseded: &'a mut Vec<NodeRef>,
    /// Subtrees that have not changed since before this version are skipped.
    min_version: VersionId,
    remaining_lines: usize,
    /// Empty until the quota runs out.
    next_cursor: Cursor,
    /// The nodes of the subtree that is being evicted, in key order.
    nodes: Vec<NodeRef>,
    entries: Vec<Entry>,
}

impl<'a> Evictor<'a> {
    pub fn new(arena: &'a Arena, version: VersionId, superseded: &'a mut Vec<NodeRef>) -> Self {
        let (next_cursor, nodes, entries) = Default::default();
        Self { arena, version, superseded, min_version: 0, remaining_lines: usize::MAX, next_cursor, nodes, entries }
    }

    /// Evicts about `line_count` lines from `cursor` on, advances `cursor`, and returns the replacement of `root`.
    pub fn sweep_trie(mut self, root: NodeRef, cursor: &mut Cursor, line_count: usize) -> NodeRef {
        self.remaining_lines = line_count;
        let root = self.evict_subtree(root, cursor);
        *cursor = self.next_cursor;
        root
    }

    /// Evicts every subtree below `node` that the version has changed, and returns the replacement of `node`.
    pub fn evict_changed(mut self, node: NodeRef) -> NodeRef {
        self.min_version = self.version;
        self.evict_subtree(node, &[])
    }

    fn evict_subtree(&mut self, node: NodeRef, cursor: &[usize]) -> NodeRef {
        let arena = self.arena;
        if node.created_in < self.min_version || node.extent.line_count() < 2 {
            return node;
        }
        if node.extent.is_page() {
            return self.compact_page(node);
        }
        self.nodes.clear();
        if self.collect_nodes(node, MAX_PAGE_ENTRIES).is_none() {
            return self.evict_children(node, cursor);
        }
        self.entries.clear();
        for bucket in self.nodes.iter().filter(|node| !node.extent.is_branch()) {
            self.entries.extend(arena.iter_entries(bucket.extent));
        }
        self.consume_quota(self.nodes.iter().map(|node| node.extent.line_count()).sum());
        self.replace_nodes(arena.write_page(&self.entries))
    }

    /// Moves `page` out of a sparse segment, which bounds the unused space in the file.
    fn compact_page(&mut self, page: NodeRef) -> NodeRef {
        self.consume_quota(SKIPPED_PAGE_LINES);
        if !self.arena.get_page_store().is_in_sparse_segment(&page.extent.to_page_range()) {
            return page;
        }
        let entries = self.arena.read_entries(page.extent);
        self.consume_quota(entries.len());
        self.replace_node(page, self.arena.write_page(&entries))
    }

    fn evict_children(&mut self, branch: NodeRef, cursor: &[usize]) -> NodeRef {
        let (&first_index, mut child_cursor) = cursor.split_first().unwrap_or((&0, &[]));
        let (mut children, mut has_changed) = (self.arena.read_children(branch.extent), false);
        for index in first_index..BRANCH_WIDTH {
            if self.remaining_lines > 0 {
                let child = self.evict_subtree(children.0[index], std::mem::take(&mut child_cursor));
                has_changed |= std::mem::replace(&mut children.0[index], child).extent != child.extent;
                if self.next_cursor.is_empty() {
                    continue;
                }
            }
            self.next_cursor.insert(0, index);
            break;
        }
        if has_changed { self.replace_node(branch, self.arena.copy_branch(branch.extent, children)) } else { branch }
    }

    /// Appends the subtree at `node` to `nodes`, and returns what its entries leave of `capacity`. Returns `None` if it
    /// has more entries, or a page.
    fn collect_nodes(&mut self, node: NodeRef, capacity: usize) -> Option<usize> {
        if node.extent.is_page() {
            return None;
        }
        if node.extent.line_count() > 0 {
            self.nodes.push(node);
        }
        if !node.extent.is_branch() {
            return capacity.checked_sub(node.extent.line_count());
        }
        let children = self.arena.read_children(node.extent).0;
        children.iter().for_each(|child| self.arena.prefetch_node(child.extent, FIRST_HASH_LINE));
        children.into_iter().try_fold(capacity, |capacity, child| self.collect_nodes(child, capacity))
    }

    fn consume_quota(&mut self, line_count: usize) {
        self.remaining_lines = self.remaining_lines.saturating_sub(line_count);
    }

    fn replace_node(&mut self, node: NodeRef, replacement: Extent) -> NodeRef {
        self.nodes.clear();
        self.nodes.push(node);
        self.replace_nodes(replacement)
    }

    /// Supersedes `nodes`. Those that this version created are freed at once, because no other version reaches them.
    fn replace_nodes(&mut self, replacement: Extent) -> NodeRef {
        self.superseded.extend(self.nodes.extract_if(.., |node| node.created_in != self.version));
        self.arena.free_extents(self.nodes.drain(..).map(|node| node.extent));
        NodeRef { extent: replacement, created_in: self.version }
    }
}
