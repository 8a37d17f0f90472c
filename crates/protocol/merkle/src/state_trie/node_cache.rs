//! The memory that the nodes of several tries share.

use std::sync::Arc;

use super::arena::{Arena, Line};
use super::eviction::Clock;

/// The utilization below which a changed stub returns to memory whole. Above it, only the paths of its changed keys do.
pub(super) const MAX_EXPANSION_UTILIZATION: f64 = 0.5;

/// They merge a few million nodes.
const MAX_RELEASE_STEPS: usize = 256;

/// Holds the nodes of stored tries, and evicts them near its capacity.
///
/// Two kinds of nodes cannot be evicted, and can exceed the capacity: the branches above the buckets, and the paths that
/// have changed since a stored version. The excess returns to the operating system once later updates have evicted it.
pub struct NodeCache {
    pub(super) arena: Arena,
    pub(super) clock: Clock,
}

impl NodeCache {
    /// Returns an empty cache, which takes memory as it fills.
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        Arc::new(Self { arena: Arena::new(capacity_bytes), clock: Clock::default() })
    }

    /// Returns the unused memory beyond the capacity to the operating system. Updates do that too, a part at a time.
    pub fn release_memory(&self) {
        // Other threads can free nodes as fast as this merges them.
        (0..MAX_RELEASE_STEPS).take_while(|_| self.arena.reclaim_memory()).for_each(drop);
    }

    /// Returns the memory that it holds, including the part that is free for reuse.
    pub fn count_resident_bytes(&self) -> usize {
        self.arena.count_resident_bytes()
    }

    /// Returns the memory of the nodes that a version reaches.
    pub fn count_used_bytes(&self) -> usize {
        self.arena.count_used_lines() * size_of::<Line>()
    }
}
