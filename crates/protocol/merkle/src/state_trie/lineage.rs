//! The changes that lead from a stored version to its descendants.
//!
//! Storing a version cuts the list there. All its descendants then have a nearer stored ancestor, without being touched,
//! and release the older one.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::node::Entry;
use super::stored::StoredEntries;
use super::update::normalize_changes;
use super::versions::VersionId;

/// The nearest stored version among a version and its ancestors.
pub struct StoredAncestor {
    pub id: VersionId,
    pub entries: Arc<dyn StoredEntries>,
}

/// An ancestor of a version that has other descendants too. They can evict its nodes only if it is stored as well.
pub struct Fork {
    /// Sorted. They lead here from the previous fork, or from the stored ancestor.
    pub changes: Vec<Entry>,
    node: Arc<Node>,
}

/// The way from the stored ancestor of a version to that version.
pub struct UnstoredChanges {
    pub ancestor: Arc<dyn StoredEntries>,
    /// Oldest first.
    pub forks: Vec<Fork>,
    /// Sorted. They follow those of `forks`.
    pub changes: Vec<Entry>,
}

/// One version's end of the list.
pub struct Lineage {
    node: Arc<Node>,
    /// The stored ancestor's node, and the `stored_count` at which it was the nearest.
    cached_ancestor: Mutex<(Weak<Node>, u64)>,
}

struct Node {
    id: VersionId,
    link: Mutex<Link>,
    /// The link of each child has a clone.
    child_token: Arc<()>,
    /// How often any related version has been stored.
    stored_count: Arc<AtomicU64>,
}

enum Link {
    Stored(Arc<dyn StoredEntries>),
    Changed {
        /// `None` only during a drop.
        parent: Option<Arc<Node>>,
        changes: Arc<Vec<Entry>>,
        _parent_token: Arc<()>,
    },
}

impl Lineage {
    pub fn new(id: VersionId, stored: Arc<dyn StoredEntries>) -> Self {
        let (child_token, stored_count, cached_ancestor) = Default::default();
        Self {
            node: Arc::new(Node { id, link: Link::Stored(stored).into(), child_token, stored_count }),
            cached_ancestor,
        }
    }

    /// Returns the lineage of the child `id`, which differs by `changes`.
    pub fn create_child(&self, id: VersionId, changes: Vec<Entry>) -> Self {
        let (parent, _parent_token) = (Some(self.node.clone()), self.node.child_token.clone());
        let link = Link::Changed { parent, changes: Arc::new(changes), _parent_token }.into();
        let node = Node { id, link, child_token: Arc::default(), stored_count: self.node.stored_count.clone() };
        Self { node: Arc::new(node), cached_ancestor: self.cached_ancestor.lock().clone().into() }
    }

    pub fn mark_stored(&self, stored: Arc<dyn StoredEntries>) {
        self.node.mark_stored(stored);
    }

    pub fn find_stored_ancestor(&self) -> StoredAncestor {
        let stored_count = self.node.stored_count.load(Ordering::Acquire);
        let cached = &mut *self.cached_ancestor.lock();
        let start = cached.0.upgrade().filter(|_| cached.1 == stored_count).unwrap_or_else(|| self.node.clone());
        let (node, entries) = walk_to_stored(start, |_, _| ());
        *cached = (Arc::downgrade(&node), stored_count);
        StoredAncestor { id: node.id, entries }
    }

    pub fn list_changes(&self) -> UnstoredChanges {
        let mut path = Vec::new();
        let (_, ancestor) =
            walk_to_stored(self.node.clone(), |node, changes| path.push((node.clone(), changes.clone())));
        let (mut forks, mut changes) = (Vec::new(), Vec::new());
        while let Some((node, node_changes)) = path.pop() {
            changes.extend_from_slice(&node_changes);
            let child_count = Arc::strong_count(&node.child_token) - 1;
            if child_count > 1 && !path.is_empty() {
                normalize_changes(&mut changes);
                forks.push(Fork { changes: std::mem::take(&mut changes), node });
            }
        }
        normalize_changes(&mut changes);
        UnstoredChanges { ancestor, forks, changes }
    }
}

impl Fork {
    /// Like [`StateTrie::mark_stored`](super::StateTrie::mark_stored).
    pub fn mark_stored(&self, stored: Arc<dyn StoredEntries>) {
        self.node.mark_stored(stored);
    }
}

/// Calls `visit` with each node from `node` that is not stored, and returns the first that is.
fn walk_to_stored(
    mut node: Arc<Node>,
    mut visit: impl FnMut(&Arc<Node>, &Arc<Vec<Entry>>),
) -> (Arc<Node>, Arc<dyn StoredEntries>) {
    loop {
        let parent = match &*node.link.lock() {
            Link::Stored(entries) => return (node.clone(), entries.clone()),
            Link::Changed { parent, changes, .. } => {
                visit(&node, changes);
                parent.clone().expect("a referenced node has its parent")
            }
        };
        node = parent;
    }
}

impl Node {
    fn mark_stored(&self, stored: Arc<dyn StoredEntries>) {
        let previous = std::mem::replace(&mut *self.link.lock(), Link::Stored(stored));
        self.stored_count.fetch_add(1, Ordering::Release);
        drop(previous);
    }

    fn take_parent(&mut self) -> Option<Arc<Self>> {
        match self.link.get_mut() {
            Link::Stored(_) => None,
            Link::Changed { parent, .. } => parent.take(),
        }
    }
}

/// A loop, because the list grows without a limit while nothing is stored.
impl Drop for Node {
    fn drop(&mut self) {
        let mut parent = self.take_parent();
        while let Some(mut node) = parent.and_then(Arc::into_inner) {
            parent = node.take_parent();
        }
    }
}
