//! Lets fjall delete its old journals.
//!
//! fjall deletes a journal once each keyspace has a table with an entry as new as its last write in that journal. If that
//! write is a removal, a compaction can drop it first. Until the keyspace is written again, that journal and all later ones
//! then stay, and each start replays them. So every keyspace gets a row that is never removed, once journals accumulate.

use std::sync::atomic::{AtomicUsize, Ordering};

use fjall::OwnedWriteBatch;

/// The key of that row, which readers do not see. It sorts after every other key.
pub(super) const MARKER_KEY: &[u8] = &[u8::MAX; 256];
/// Two sealed journals and the active one. Normally the first is deleted long before the second is sealed.
const MARKED_JOURNAL_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct JournalMarker {
    /// The number of journals at the previous commit.
    journal_count: AtomicUsize,
}

impl JournalMarker {
    /// Adds the rows to `batch` if the journals have grown too many. The caller excludes other commits.
    pub fn add_markers(&self, engine: &fjall::Database, batch: &mut OwnedWriteBatch) -> fjall::Result<()> {
        let journal_count = engine.journal_count();
        if self.journal_count.swap(journal_count, Ordering::Relaxed) != journal_count
            && journal_count >= MARKED_JOURNAL_COUNT
        {
            for name in engine.list_keyspace_names() {
                batch.insert(&engine.keyspace(&name, Default::default)?, MARKER_KEY, []);
            }
        }
        Ok(())
    }
}
