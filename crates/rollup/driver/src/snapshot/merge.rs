//! Combines the outbox entries of verified snapshots, each of which can omit others.

use interlane_channel::slice_entries;
use interlane_history::QueueSnapshot;

use super::import::VerifiedSnapshot;

impl VerifiedSnapshot {
    /// Returns the older of the two snapshots, with every entry up to its block that either one holds.
    ///
    /// The newer one's entries reach the older one's, and its release nodes lead to the older one's peaks. The reverse
    /// does not hold.
    pub(super) fn merge(self, other: Self) -> Self {
        let (mut older, newer) = if self.get_number() <= other.get_number() { (self, other) } else { (other, self) };
        for queue in &mut older.snapshot.queues {
            let is_longer = |other: &&QueueSnapshot| other.queue == queue.queue && other.start < queue.start;
            if let Some(longer) = newer.snapshot.queues.iter().find(is_longer) {
                let entry_count = (queue.start - longer.start) as usize + queue.entries.len();
                // Only false commitments can shorten a queue.
                if entry_count <= longer.entries.len() {
                    let entries = slice_entries(&longer.entries, 0..entry_count);
                    *queue =
                        QueueSnapshot { queue: queue.queue, start: longer.start, peaks: longer.peaks.clone(), entries };
                }
            }
        }
        older.snapshot.release_nodes.extend(newer.snapshot.release_nodes);
        older.retain_authentic_nodes();
        older
    }

    pub(super) fn get_number(&self) -> u64 {
        self.block.state.header().number
    }

    /// Removes the release nodes that do not lead to the peaks of the state's release log.
    pub(super) fn retain_authentic_nodes(&mut self) {
        let release_log = self.block.state.release_log().cloned().unwrap_or_default();
        self.snapshot.release_nodes =
            interlane_merkle::select_authentic_nodes(&release_log, &self.snapshot.release_nodes);
    }
}
