//! Reads the journal of simplex before simplex starts.

use std::collections::BTreeSet;

use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::{Artifact, Attributable};
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::sha256::Digest;
use commonware_runtime::ReadOptions;
use commonware_storage::journal::segmented::variable::{self, Journal};
use interlane_primitives::NodeId;

use super::RejoinGuard;
use crate::LogError;
use crate::adapter::format_journal_partition;
use crate::certificate::{Certificate, Scheme};
use crate::engine::{REPLAY_BUFFER_BYTES, WRITE_BUFFER_BYTES};
use crate::vote_mark::{VoteId, VoteKind};

/// The votes that the journal keeps simplex from contradicting.
pub(crate) struct JournalSummary {
    votes: BTreeSet<VoteId>,
    finalized_view: u64,
}

impl JournalSummary {
    pub(super) fn covers_vote(&self, vote: &VoteId) -> bool {
        vote.view <= self.finalized_view || self.votes.contains(vote)
    }

    /// Returns the highest vote of each kind.
    pub(super) fn list_highest_votes(&self) -> Vec<VoteId> {
        let find_vote = |kind| self.votes.iter().rfind(|vote| vote.kind == kind).copied();
        [VoteKind::Nullify, VoteKind::Finalize, VoteKind::Notarize].into_iter().filter_map(find_vote).collect()
    }
}

impl RejoinGuard {
    /// Simplex journals only its own votes, and panics when it replays another validator's.
    fn check_signer(&self, signer_index: u32) -> Result<(), LogError> {
        let expected = self.engine.network.node_id();
        match self.scheme.participants().iter().nth(signer_index as usize).map(NodeId::from) {
            Some(actual) if actual != expected => Err(LogError::WrongValidator {
                directory: self.context.blobs().directory().path().into(),
                expected,
                actual,
            }),
            _ => Ok(()),
        }
    }

    /// Returns the journaled votes, and observes the journaled certificates.
    pub async fn read_journal(&self) -> Result<JournalSummary, LogError> {
        let config = variable::Config {
            partition: format_journal_partition(self.epoch.number),
            compression: None,
            codec_config: self.scheme.participants().len(),
            page_cache: self.engine.page_cache.clone(),
            write_buffer: WRITE_BUFFER_BYTES,
        };
        let mut votes = BTreeSet::new();
        let mut finalized_view = 0;
        let journal = Journal::<_, Artifact<Scheme, Digest>>::init(self.context.clone(), config).await?;
        let mut replay = journal.replay(0, 0, REPLAY_BUFFER_BYTES, ReadOptions::default()).await?;
        while let Some(item) = replay.next().await {
            let (_, _, _, artifact) = item?;
            let view = artifact.view().get();
            let mut add_vote = |kind, signer_index| {
                votes.insert(VoteId { view, kind });
                self.check_signer(signer_index)
            };
            match artifact {
                Artifact::Notarize(vote) => add_vote(VoteKind::Notarize, vote.signer().get())?,
                Artifact::Nullify(vote) => add_vote(VoteKind::Nullify, vote.signer().get())?,
                Artifact::Finalize(vote) => add_vote(VoteKind::Finalize, vote.signer().get())?,
                Artifact::Notarization(value) => self.progress.observe_certificate(Certificate::Notarization(value)),
                Artifact::Nullification(value) => self.progress.observe_certificate(Certificate::Nullification(value)),
                Artifact::Finalization(value) => {
                    finalized_view = finalized_view.max(view);
                    self.progress.observe_certificate(Certificate::Finalization(value));
                }
                Artifact::Certification(..) => {}
            }
        }
        Ok(JournalSummary { votes, finalized_view })
    }
}
