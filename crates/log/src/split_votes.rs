//! Ends a view as soon as its votes are split.
//!
//! If a proposal arrives just as the view times out, some validators vote for it and the others to nullify the view.
//! Neither side has a quorum, and simplex would wait for its certification timeout. See `journal/planned-restarts.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use interlane_primitives::{NodeId, get_fault_tolerance};

use crate::Config;
use crate::adapter::Context;
use crate::progress::Progress;
use crate::vote_mark::{VoteId, VoteKind};

pub(crate) struct SplitVoteDetector {
    config: Config,
    context: Context,
    progress: Arc<Progress>,
    /// The view of this node's last vote for a proposal.
    notarize_view: Option<u64>,
    /// The view of each peer's last vote to nullify. The connection authenticates the peer.
    nullify_views: BTreeMap<NodeId, u64>,
}

impl SplitVoteDetector {
    pub fn new(config: Config, context: Context, progress: Arc<Progress>) -> Self {
        Self { config, context, progress, notarize_view: None, nullify_views: BTreeMap::new() }
    }

    pub fn record_own_vote(&mut self, vote: VoteId) {
        if vote.kind == VoteKind::Notarize {
            self.notarize_view = Some(vote.view);
            self.expire_split_view();
        }
    }

    pub fn record_peer_vote(&mut self, peer: NodeId, vote: VoteId) {
        if vote.kind == VoteKind::Nullify {
            self.nullify_views.insert(peer, vote.view);
            self.expire_split_view();
        }
    }

    /// One of f+1 peers is correct, so faulty ones cannot end a view by themselves.
    fn expire_split_view(&mut self) {
        let view = self.progress.get_current_view();
        let nullify_count = self.nullify_views.values().filter(|&&nullify_view| nullify_view == view).count();
        if self.notarize_view == Some(view) && nullify_count > get_fault_tolerance(self.config.validators.len()) {
            self.notarize_view = None;
            self.context.voter_clock().advance_time(self.config.get_certification_timeout());
        }
    }
}
