//! The entries that checkpoints have written since each chain's last uploaded snapshot.

use std::collections::BTreeMap;

use interlane_primitives::{Bytes, ChainIndex};
use parking_lot::Mutex;

use super::format::encode_groups;

/// Past this size a chain's recording stops, and its next snapshot is uploaded whole.
const MAX_RECORDED_BYTES: usize = 1 << 30;

/// Compressed groups of entries by chain, oldest first. Only chains whose recording has been started are present.
#[derive(Default)]
pub(crate) struct ChangeLog(Mutex<Recordings>);

#[derive(Default)]
struct Recordings {
    groups: BTreeMap<ChainIndex, Vec<Bytes>>,
    byte_count: usize,
}

impl ChangeLog {
    /// Adds the entries of a committed checkpoint, if the chain is being recorded. The caller holds the checkpoints' write lock.
    pub fn record_entries<'a, I: Iterator<Item = (&'a [u8], &'a [u8])>>(
        &self,
        index: ChainIndex,
        list_entries: impl FnOnce() -> I,
    ) {
        if self.get_byte_count() > MAX_RECORDED_BYTES {
            self.stop_recording(index);
        }
        if !self.0.lock().groups.contains_key(&index) {
            return;
        }
        let new_groups = encode_groups(list_entries());
        let Recordings { groups, byte_count } = &mut *self.0.lock();
        if let Some(groups) = groups.get_mut(&index) {
            *byte_count += count_bytes(&new_groups);
            groups.extend(new_groups);
        }
    }

    /// Ends the chain's recording, and returns its groups if there was one.
    pub fn stop_recording(&self, index: ChainIndex) -> Option<Vec<Bytes>> {
        let mut recordings = self.0.lock();
        let groups = recordings.groups.remove(&index)?;
        recordings.byte_count -= count_bytes(&groups);
        Some(groups)
    }

    /// Like [`Self::stop_recording`], and starts a new recording. The caller holds the checkpoints' write lock.
    pub(super) fn restart_recording(&self, index: ChainIndex) -> Option<Vec<Bytes>> {
        let groups = self.stop_recording(index);
        self.0.lock().groups.insert(index, Vec::new());
        groups
    }

    pub(super) fn get_byte_count(&self) -> usize {
        self.0.lock().byte_count
    }
}

pub(super) fn count_bytes(groups: &[Bytes]) -> usize {
    groups.iter().map(Bytes::len).sum()
}
