//! Holds back this validator's votes, and whatever may contain them, until they are durable.
//!
//! Simplex syncs its journal after every event, and handles nothing else meanwhile. Those syncs return at once here. A
//! crash loses only a suffix of the journal, so it is enough that no signature from that suffix has left the process.
//! One sync of the journal, and then one of the [`VoteMark`], covers all votes that are waiting. See
//! `journal/decisions/vote-syncs.md`.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use interlane_runtime::{Runtime, Watch};

use super::BlobStore;
use super::storage::run_disk_job;
use crate::vote_mark::{VoteId, VoteMark};

/// With this many votes and actions waiting, simplex waits too, and its repeated messages are dropped.
const CAPACITY: usize = 256;

type Action = Box<dyn FnOnce() + Send>;

struct PendingVote {
    epoch: u64,
    id: VoteId,
    /// Absent for a vote that is neither marked nor sent. Simplex still counts it in its certificates.
    send: Option<Action>,
    /// What runs after the vote is sent, in order.
    dependents: Vec<Action>,
}

#[derive(Clone)]
pub(crate) struct VoteQueue {
    /// In the order of the journal.
    votes: Watch<VecDeque<PendingVote>>,
}

fn has_capacity(votes: &VecDeque<PendingVote>) -> bool {
    votes.iter().map(|vote| 1 + vote.dependents.len()).sum::<usize>() < CAPACITY
}

impl VoteQueue {
    /// Starts the task that syncs the journal of `blobs` and `vote_mark`.
    pub fn start(runtime: &Runtime, blobs: BlobStore, vote_mark: Arc<VoteMark>) -> Self {
        let queue = Self { votes: Watch::default() };
        runtime.spawn(queue.clone().sync_votes(runtime.clone(), blobs, vote_mark));
        queue
    }

    /// Calls `send` once the vote `id`, which the journal of `epoch` already holds, is durable. A repetition of a vote
    /// that is still waiting is dropped.
    pub fn push_vote(&self, epoch: u64, id: VoteId, send: Option<Action>) {
        self.votes.send_modify(|votes| {
            if !votes.iter().any(|vote| (vote.epoch, vote.id) == (epoch, id)) {
                votes.push_back(PendingVote { epoch, id, send, dependents: Vec::new() });
            }
        });
    }

    /// Calls `action` as soon as this validator's vote `id` in `epoch`, if it has cast one, is durable.
    pub fn run_after_vote(&self, epoch: u64, id: VoteId, action: impl FnOnce() + Send + 'static) {
        self.run_after_last_match(|vote| (vote.epoch, vote.id) == (epoch, id), action);
    }

    /// Calls `action` as soon as every vote so far is durable.
    pub fn run_after_all_votes(&self, action: impl FnOnce() + Send + 'static) {
        self.run_after_last_match(|_| true, action);
    }

    fn run_after_last_match(&self, is_match: impl Fn(&PendingVote) -> bool, action: impl FnOnce() + Send + 'static) {
        let mut action = Some(action);
        if self.votes.borrow().iter().any(&is_match) {
            self.votes.send_modify(|votes| {
                if let Some(vote) = votes.iter_mut().rfind(|vote| is_match(vote)) {
                    vote.dependents.extend(action.take().map(|action| Box::new(action) as Action));
                }
            });
        }
        action.into_iter().for_each(|action| action());
    }

    /// Completes once every vote before this call is durable.
    pub fn wait_for_votes(&self) -> impl Future<Output = ()> + use<> {
        let votes = self.votes.clone();
        let newest = votes.borrow().back().map(|vote| (vote.epoch, vote.id));
        async move { votes.wait_until(|votes| votes.iter().all(|vote| Some((vote.epoch, vote.id)) != newest)).await }
    }

    pub fn has_capacity(&self) -> bool {
        has_capacity(&self.votes.borrow())
    }

    pub async fn wait_for_capacity(&self) {
        self.votes.wait_until(has_capacity).await;
    }

    async fn sync_votes(self, runtime: Runtime, blobs: BlobStore, vote_mark: Arc<VoteMark>) {
        loop {
            self.votes.wait_until(|votes| !votes.is_empty()).await;
            let (vote_count, marked_votes) = {
                let votes = self.votes.borrow();
                let marked_votes = votes.iter().filter(|vote| vote.send.is_some()).map(|vote| (vote.epoch, vote.id));
                (votes.len(), Arc::<[_]>::from_iter(marked_votes))
            };
            let (blobs, vote_mark, started_at) = (blobs.clone(), vote_mark.clone(), runtime.now());
            // A mark that is ahead of the journal would make a start take that journal for an old copy.
            let sync_files = move || -> io::Result<u64> {
                blobs.sync_journal()?;
                vote_mark.record_votes(&marked_votes)
            };
            let marked_epoch = run_disk_job(&runtime, sync_files).await;
            metrics::histogram!("interlane_log_vote_sync_seconds").record(runtime.now() - started_at);
            let mut durable_votes = Vec::new();
            self.votes.send_modify(|votes| durable_votes.extend(votes.drain(..vote_count)));
            for PendingVote { epoch, send, dependents, .. } in durable_votes {
                send.filter(|_| epoch >= marked_epoch).into_iter().chain(dependents).for_each(|action| action());
            }
        }
    }
}
