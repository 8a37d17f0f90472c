//! Iterates over a version's entries in key order.

use std::io;

use interlane_primitives::Hash;

use super::StateTrie;
use super::arena::Extent;
use super::node::Entry;
use super::prefix::KeyPrefix;

/// Nodes that are read together, so that the reads of their stubs are concurrent.
const BATCH_NODE_COUNT: usize = 32;

/// The result of [`StateTrie::iter_from`]. It ends after an error.
pub struct StateEntries {
    trie: StateTrie,
    start: Hash,
    /// The unvisited subtrees, last first.
    stack: Vec<(Extent, KeyPrefix)>,
    batch: std::vec::IntoIter<Entry>,
}

impl StateEntries {
    pub(super) fn new(trie: StateTrie, start: Hash) -> Self {
        let stack = vec![(trie.0.root.node.extent, KeyPrefix::ROOT)];
        Self { trie, start, stack, batch: Default::default() }
    }

    fn read_batch(&mut self) -> io::Result<Vec<Entry>> {
        let (version, mut nodes, mut entries) = (&*self.trie.0, Vec::new(), Vec::new());
        while nodes.len() < BATCH_NODE_COUNT
            && let Some((node, prefix)) = self.stack.pop()
        {
            if node.is_empty() || (prefix.first_key() < &self.start && !prefix.contains(&self.start)) {
                continue;
            } else if node.is_branch() || node.is_folded_branch() {
                let children = version.get_arena().unfold_branch(node).0;
                for (index, child) in children.0.into_iter().enumerate().rev() {
                    let (width, child_prefix) = (child.extent.get_width(), prefix.to_child(index));
                    if index.is_multiple_of(width) {
                        let depth = child_prefix.depth() - width.ilog2() as usize;
                        self.stack.push((child.extent, KeyPrefix::new(child_prefix.first_key(), depth)));
                    }
                }
            } else {
                nodes.push((node, prefix));
            }
        }
        let stubs = nodes.iter().filter(|(node, _)| node.is_stub());
        version.prefetch_stubs(&Vec::from_iter(stubs.map(|(_, prefix)| *prefix.first_key())));
        for (node, prefix) in nodes {
            entries.extend(version.read_entries(node, prefix)?.into_iter().skip_while(|(key, _)| *key < self.start));
        }
        Ok(entries)
    }
}

impl Iterator for StateEntries {
    type Item = io::Result<Entry>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.batch.len() == 0 && !self.stack.is_empty() {
            match self.read_batch() {
                Ok(entries) => self.batch = entries.into_iter(),
                Err(error) => {
                    self.stack.clear();
                    return Some(Err(error));
                }
            }
        }
        self.batch.next().map(Ok)
    }
}
