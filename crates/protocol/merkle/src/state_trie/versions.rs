//! Frees nodes without a reference count per node.
//!
//! Versions form a tree, and ids increase along each path. A version lists the nodes of its parent that it superseded.
//! A version without handles is removed as soon as it has at most one child:
//!
//! - With no child, the nodes that it reaches and that were created after its parent are freed.
//! - With one child, the nodes that the child superseded and that were created after the parent are freed. The child
//!   takes over the rest of both lists, and the parent.
//!
//! A handle that is held for long therefore retains one version, not every version after it.

use std::collections::BTreeMap;

use super::arena::{Arena, Extent};
use super::node::NodeRef;

/// Identifies a version among those that descend from one first version.
pub type VersionId = u64;

struct VersionRecord {
    parent: Option<VersionId>,
    children: Vec<VersionId>,
    root: NodeRef,
    /// The nodes that the parent reaches and this version does not.
    superseded: Vec<NodeRef>,
    has_handle: bool,
}

/// The versions that have a handle, and their common ancestors.
pub struct VersionTree {
    records: BTreeMap<VersionId, VersionRecord>,
    last_id: VersionId,
    is_arena_shared: bool,
}

/// The id of the version from which all others of a [`VersionTree`] descend.
pub const FIRST_VERSION_ID: VersionId = 1;

impl VersionTree {
    /// Records the first version, with a handle.
    pub fn new(root: NodeRef, is_arena_shared: bool) -> Self {
        let mut tree = Self { records: BTreeMap::new(), last_id: FIRST_VERSION_ID, is_arena_shared };
        tree.insert(FIRST_VERSION_ID, None, root, Vec::new());
        tree
    }

    /// Returns an id above every earlier one.
    pub fn reserve_id(&mut self) -> VersionId {
        self.last_id += 1;
        self.last_id
    }

    /// Records a new version with a handle. The caller holds a handle of `parent`.
    pub fn insert(&mut self, id: VersionId, parent: Option<VersionId>, root: NodeRef, superseded: Vec<NodeRef>) {
        if let Some(parent) = parent {
            self.get_record(parent).children.push(id);
        }
        self.records.insert(id, VersionRecord { parent, children: Vec::new(), root, superseded, has_handle: true });
    }

    /// Records that the last handle of `id` is gone, and frees the nodes that became unreachable.
    pub fn release(&mut self, id: VersionId, arena: &Arena) {
        self.get_record(id).has_handle = false;
        let mut candidate = Some(id);
        while let Some(id) = candidate.filter(|id| !self.records[id].has_handle && self.records[id].children.len() < 2)
        {
            candidate = self.records[&id].parent;
            self.remove(id, arena);
        }
    }

    fn remove(&mut self, id: VersionId, arena: &Arena) {
        let VersionRecord { parent, children, root, mut superseded, .. } =
            self.records.remove(&id).expect("the caller found the record");
        if let Some(parent) = parent {
            let siblings = &mut self.get_record(parent).children;
            siblings.retain(|sibling| *sibling != id);
            siblings.extend(&children);
        }
        let Some(&child) = children.first() else {
            // Without a parent this was the last version. A shared arena outlives it.
            let ancestor = parent.or(self.is_arena_shared.then_some(0));
            return arena
                .free_extents(ancestor.map_or(Vec::new(), |ancestor| list_nodes_created_after(arena, root, ancestor)));
        };
        let child = self.get_record(child);
        let is_unreachable = |entry: &mut NodeRef| parent.is_none_or(|parent| entry.created_in > parent);
        arena.free_extents(child.superseded.extract_if(.., is_unreachable).map(|entry| entry.extent));
        superseded.append(&mut child.superseded);
        child.superseded = superseded;
        child.parent = parent;
    }

    fn get_record(&mut self, id: VersionId) -> &mut VersionRecord {
        self.records.get_mut(&id).expect("a version has a record while it has a handle or is linked")
    }
}

/// Returns the nodes with lines that `root` reaches and that a version after `version` created.
pub fn list_nodes_created_after(arena: &Arena, root: NodeRef, version: VersionId) -> Vec<Extent> {
    let (mut stack, mut created) = (vec![root], Vec::new());
    while let Some(NodeRef { extent, created_in }) = stack.pop() {
        if created_in > version {
            created.push(extent);
            if extent.is_branch() {
                stack.extend(arena.read_children(extent).0);
            }
        }
    }
    created
}
