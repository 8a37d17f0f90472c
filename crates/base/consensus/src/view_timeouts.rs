//! Ends a view before its timeout: if its votes are split, or if its leader is known to be slow.
//!
//! If a proposal arrives just as the view times out, some validators vote for it and the others to nullify the view.
//! Neither side has a quorum, and simplex would wait for its certification timeout. See `journal/decisions/planned-restarts.md`.

use std::sync::Arc;

use interlane_primitives::{NodeId, get_fault_tolerance};

use crate::Config;
use crate::adapter::Context;
use crate::progress::EpochProgress;
use crate::rejoin::StopDelay;
use crate::slow_leaders::SlowLeaders;
use crate::timeout_backoff::TimeoutBackoff;
use crate::vote_mark::{VoteId, VoteKind};

pub(crate) struct ViewTimeouts {
    config: Config,
    context: Context,
    progress: Arc<EpochProgress>,
    /// By signer index.
    validators: Vec<NodeId>,
    own_index: usize,
    /// The view of each validator's last vote to nullify. The connection authenticates a peer.
    nullify_views: Vec<u64>,
    /// The newest views that simplex is known to have entered, and that this has ended for split votes.
    entered_view: u64,
    split_view: u64,
    slow_leaders: SlowLeaders,
    backoff: TimeoutBackoff,
    stop_delay: Arc<StopDelay>,
}

impl ViewTimeouts {
    pub fn new(
        config: Config,
        context: Context,
        progress: Arc<EpochProgress>,
        stop_delay: Arc<StopDelay>,
        validators: Vec<NodeId>,
        own: NodeId,
    ) -> Self {
        let own_index = validators.iter().position(|&id| id == own).expect("the node is a validator");
        Self {
            slow_leaders: SlowLeaders::new(progress.schedule, own_index, config.block_time),
            backoff: TimeoutBackoff::new(
                validators.len(),
                config.block_time + config.timeout_margin,
                context.runtime().now(),
            ),
            nullify_views: vec![0; validators.len()],
            entered_view: 0,
            split_view: 0,
            config,
            context,
            progress,
            stop_delay,
            validators,
            own_index,
        }
    }

    pub fn record_own_vote(&mut self, vote: VoteId) {
        self.record_vote(self.own_index, vote);
    }

    pub fn record_peer_vote(&mut self, peer: NodeId, vote: VoteId) {
        if let Some(index) = self.validators.iter().position(|&id| id == peer) {
            self.record_vote(index, vote);
        }
    }

    pub fn record_peer_start(&mut self, peer: NodeId) {
        if self.validators.contains(&peer) {
            self.backoff.record_peer_start(peer, self.context.runtime().now());
        }
    }

    /// Records a certificate that simplex has verified. Only a notarization leaves it in `view`, until it has the block.
    pub fn record_certificate(&mut self, view: u64, kind: VoteKind) {
        let now = self.context.runtime().now();
        self.slow_leaders.record_certificate(view, kind != VoteKind::Nullify, now);
        let factor = self.backoff.record_certificate(view, kind == VoteKind::Finalize, now, &self.stop_delay);
        self.context.voter_clock().set_slowdown(factor);
        match kind {
            VoteKind::Notarize => {}
            VoteKind::Nullify => self.enter_view(self.progress.schedule.get_term_end(view) + 1),
            _ => self.enter_view(view + 1),
        }
    }

    fn record_vote(&mut self, index: usize, VoteId { view, kind }: VoteId) {
        self.slow_leaders.record_vote(index, view, kind, self.context.runtime().now());
        if kind == VoteKind::Nullify {
            self.nullify_views[index] = view;
        }
        self.expire_split_view();
    }

    /// Records that simplex has entered `view`, or a later one.
    pub fn enter_view(&mut self, view: u64) {
        if view == self.progress.get_current_view() {
            self.entered_view = view;
            if self.slow_leaders.enter_view(view, self.context.runtime().now()) {
                let leader = self.validators[self.progress.schedule.get_leader_index(view)].to_string();
                metrics::counter!("interlane_log_slow_leader_skips_total", "leader" => leader).increment(1);
                self.context.voter_clock().advance_time(self.config.block_time + self.config.timeout_margin);
            }
            self.expire_split_view();
        }
    }

    /// One of f+1 peers is correct, so faulty ones cannot end a view by themselves.
    fn expire_split_view(&mut self) {
        let view = self.progress.get_current_view();
        let nullify_count = self.nullify_views.iter().filter(|&&nullify_view| nullify_view == view).count();
        let is_open = self.entered_view == view && self.split_view < view && self.nullify_views[self.own_index] < view;
        if is_open && nullify_count > get_fault_tolerance(self.validators.len()) {
            self.split_view = view;
            self.context.voter_clock().advance_time(self.config.get_certification_timeout());
        }
    }
}
