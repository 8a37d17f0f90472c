//! Proves that the key has voted in no later epoch, so that the node can vote in the first view after a handover.
//!
//! A vote in a later epoch follows the finalization of this epoch's last entry. If that existed at the start of the
//! process, its view is at most the highest one that a quorum reports afterwards, and no finalization in that view or
//! a later one can be of another entry.

use std::sync::atomic::Ordering;

use commonware_consensus::{Epochable, Viewable};
use commonware_cryptography::certificate::Scheme as _;

use super::RejoinGuard;
use crate::certificate::Finalization;
use crate::vote_mark::VoteId;

impl RejoinGuard {
    /// Completes once the proof is recorded. A member of the epoch calls it only after it has started to vote.
    pub async fn clear_later_epochs(&self) {
        let are_unused = &self.engine.progress.are_later_epochs_unused;
        if are_unused.load(Ordering::Relaxed) {
            return;
        }
        let view = self.fetch_quorum_view().await;
        if view > 0 {
            self.wait_for_open_finalization(view).await;
        }
        if self.scheme.me().is_none() {
            // With a mark, a new validator can vote after a restart even if the next epoch has no quorum without it.
            self.mark_votes([VoteId::default()]).await;
            self.accept_mark_copy();
        }
        are_unused.store(true, Ordering::Relaxed);
    }

    /// Waits for the finalization, in `min_view` or later, of an entry that does not end the epoch.
    pub(super) async fn wait_for_open_finalization(&self, min_view: u64) -> Finalization {
        loop {
            let change = self.engine.progress.tip_index.wait_for_change();
            if let Some((header, finalization)) = self.engine.transfer.read_newest_commit()
                && finalization.epoch().get() == self.epoch.number
                && finalization.view().get() >= min_view
                && header.decode_next_epoch().is_none()
            {
                return finalization;
            }
            change.await;
        }
    }
}
