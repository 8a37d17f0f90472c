//! The changes that lead from a stored version to its descendants.
//!
//! Storing a version cuts the list there. All its descendants then have a nearer stored ancestor, without being touched,
//! and release the older one.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::node::Entry;
use super::stored::StoredEntries;
use super::versions::VersionId;

/// The nearest stored version among a version and its ancestors.
pub struct StoredAncestor {
    pub id: VersionId,
    pub entries: Arc<dyn StoredEntries>,
}

/// One version's end of the list.
pub struct Lineage {
    node: Arc<Node>,
    /// The number of stored versions among all related ones.
    stored_count: Arc<AtomicU64>,
    /// The stored ancestor's node, and the `stored_count` at which it was the nearest.
    cached_ancestor: Mutex<(Weak<Node>, u64)>,
}

struct Node {
    id: VersionId,
    link: Mutex<Link>,
}

#[derive(Clone)]
enum Link {
    Stored(Arc<dyn StoredEntries>),
    /// The parent is `None` only during a drop.
    Changed(Option<Arc<Node>>, Arc<Vec<Entry>>),
}

impl Lineage {
    pub fn new(id: VersionId, stored: Arc<dyn StoredEntries>) -> Self {
        let node = Arc::new(Node { id, link: Mutex::new(Link::Stored(stored)) });
        Self { node, stored_count: Arc::default(), cached_ancestor: Mutex::default() }
    }

    /// Returns the lineage of the child `id`, which differs by `changes`.
    pub fn create_child(&self, id: VersionId, changes: Vec<Entry>) -> Self {
        let link = Mutex::new(Link::Changed(Some(self.node.clone()), Arc::new(changes)));
        let cached_ancestor = Mutex::new(self.cached_ancestor.lock().clone());
        Self { node: Arc::new(Node { id, link }), stored_count: self.stored_count.clone(), cached_ancestor }
    }

    pub fn mark_stored(&self, stored: Arc<dyn StoredEntries>) {
        let previous = std::mem::replace(&mut *self.node.link.lock(), Link::Stored(stored));
        self.stored_count.fetch_add(1, Ordering::Release);
        drop(previous);
    }

    pub fn find_stored_ancestor(&self) -> StoredAncestor {
        let stored_count = self.stored_count.load(Ordering::Acquire);
        let cached = &mut *self.cached_ancestor.lock();
        let start = cached.0.upgrade().filter(|_| cached.1 == stored_count).unwrap_or_else(|| self.node.clone());
        let (node, entries) = walk_to_stored(start, drop);
        *cached = (Arc::downgrade(&node), stored_count);
        StoredAncestor { id: node.id, entries }
    }

    /// Returns the entries of the stored ancestor, and the changes since, oldest first.
    pub fn list_changes(&self) -> (Arc<dyn StoredEntries>, Vec<Entry>) {
        let mut lists = Vec::new();
        let (_, entries) = walk_to_stored(self.node.clone(), |changes| lists.push(changes));
        (entries, Vec::from_iter(lists.iter().rev().map(|changes| &changes[..])).concat())
    }
}

fn walk_to_stored(mut node: Arc<Node>, mut visit: impl FnMut(Arc<Vec<Entry>>)) -> (Arc<Node>, Arc<dyn StoredEntries>) {
    loop {
        let link = node.link.lock().clone();
        match link {
            Link::Stored(entries) => return (node, entries),
            Link::Changed(parent, changes) => {
                visit(changes);
                node = parent.expect("a referenced node has its parent");
            }
        }
    }
}

impl Node {
    fn take_parent(&mut self) -> Option<Arc<Self>> {
        match self.link.get_mut() {
            Link::Stored(_) => None,
            Link::Changed(parent, _) => parent.take(),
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
