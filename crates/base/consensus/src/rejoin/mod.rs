//! Decides from which view a starting validator may vote in one epoch.
//!
//! The library treats a lost or old journal as the truth, and would sign a second, different vote in an open view.
//! `journal/decisions/validator-rejoin.md` derives the rules.

mod journal;
mod later_epochs;
mod queries;
mod stop_delay;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use commonware_codec::{Decode, Encode};
use commonware_consensus::simplex::types::{Activity, Vote};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_consensus::{Epochable, Reporter, Viewable};
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::sha256::Digest;
use commonware_p2p::Receiver;
use commonware_parallel::Sequential;
use futures::FutureExt;
use interlane_primitives::ValidatorEpoch;
use interlane_wire::RequestError;
use interlane_wire::log::{EpochNumber, GetHighestCertificate, GetReceivedVotes};

pub(crate) use self::journal::JournalSummary;
pub(crate) use self::stop_delay::StopDelay;
use crate::adapter::{Context, Inbox};
use crate::certificate::{Certificate, Finalization, Scheme};
use crate::engine::{Engine, Marshal};
use crate::progress::EpochProgress;
use crate::vote_mark::{MarkedVotes, VoteId, VoteKind};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// An operator creates this file beside the key after more than f validators have lost their journals.
const FORCE_REJOIN_FILE: &str = "force-rejoin";

/// Where simplex starts to vote.
pub(crate) enum VotingStart {
    FromJournal,
    AfterFinalization(Finalization),
    /// Simplex starts from its journal, and its votes up to this view are not sent.
    AfterView(u64),
}

/// What the journal was at the start.
#[derive(Clone, Copy)]
enum JournalStatus {
    Current,
    /// It is old or missing, as it also is in a new network.
    Lost {
        has_voted: bool,
    },
    /// It is old or missing, and the operator has forced a rejoin.
    Abandoned,
}

impl From<&Vote<Scheme, Digest>> for VoteId {
    fn from(vote: &Vote<Scheme, Digest>) -> Self {
        let kind = match vote {
            Vote::Notarize(_) => VoteKind::Notarize,
            Vote::Nullify(_) => VoteKind::Nullify,
            Vote::Finalize(_) => VoteKind::Finalize,
        };
        Self { view: vote.view().get(), kind }
    }
}

/// Refuses a request about another epoch than `expected`. A node that has left an epoch has deleted what it knew of it.
pub(crate) fn check_epoch(expected: u64, EpochNumber(actual): EpochNumber) -> Result<(), RequestError> {
    let create_refusal = || RequestError::Unavailable(format!("the validator is in epoch {expected}, not {actual}"));
    (expected == actual).then_some(()).ok_or_else(create_refusal)
}

pub(crate) struct RejoinGuard {
    pub engine: Arc<Engine>,
    pub epoch: Arc<ValidatorEpoch>,
    pub context: Context,
    pub scheme: Scheme,
    pub progress: Arc<EpochProgress>,
}

impl RejoinGuard {
    /// Waits until the node can vote without contradicting any earlier vote of its key.
    pub async fn wait_for_voting_start(
        &self,
        journal: &JournalSummary,
        certificates: &mut Inbox,
        marshal: &mut Marshal,
    ) -> VotingStart {
        let is_forced = self.has_force_request().unwrap_or_else(|error| {
            tracing::error!(%error, "cannot read the request to force a rejoin, so it is ignored");
            false
        });
        self.engine.progress.is_forced.store(is_forced, Ordering::Relaxed);
        let marked_votes = match self.engine.vote_mark.get_votes(self.epoch.number) {
            MarkedVotes::Missing => None,
            MarkedVotes::Known(votes) => Some(votes),
            MarkedVotes::Superseded => {
                tracing::warn!(
                    epoch = self.epoch.number,
                    "the key has voted in a later epoch; waiting for its handover"
                );
                return self.follow_log(certificates, marshal).await;
            }
        };
        let mut known_votes = Vec::from_iter(marked_votes.into_iter().flatten());
        let is_current =
            |votes: &[VoteId]| marked_votes.is_some() && votes.iter().all(|vote| journal.covers_vote(vote));
        if is_current(&known_votes) {
            // The mark may have been restored together with the journal.
            known_votes.extend(self.fetch_sent_votes(is_forced).await);
        }
        let last_voted_view = known_votes.iter().map(|vote| vote.view).max().unwrap_or(0);
        let start = if is_current(&known_votes) {
            // A crash can come between the two syncs, and simplex then replays certificates that contain those votes.
            self.mark_votes(journal.list_highest_votes()).await;
            VotingStart::FromJournal
        } else if is_forced {
            self.serve_peers(JournalStatus::Abandoned);
            VotingStart::AfterView(self.fetch_surviving_view(&known_votes).await)
        } else {
            self.serve_peers(JournalStatus::Lost { has_voted: last_voted_view > 0 });
            let floor = self.wait_for_safe_floor(last_voted_view, certificates, marshal).await;
            floor.map_or(VotingStart::FromJournal, VotingStart::AfterFinalization)
        };
        if self.engine.handovers.epochs().get_newest().number > self.epoch.number {
            return self.follow_log(certificates, marshal).await;
        }
        self.accept_mark_copy();
        if is_forced {
            self.schedule_force_request_removal();
        }
        start
    }

    fn accept_mark_copy(&self) {
        if let Err(error) = self.engine.vote_mark.accept_copy() {
            tracing::warn!(%error, "cannot record the origin of the vote mark, so the next start takes it for a copy");
        }
    }

    async fn mark_votes(&self, votes: impl IntoIterator<Item = VoteId>) {
        let votes = Vec::from_iter(votes.into_iter().map(|vote| (self.epoch.number, vote)));
        while let Err(error) = self.context.runtime().block_in_place(|| self.engine.vote_mark.record_votes(&votes)) {
            tracing::error!(%error, "cannot write the vote mark");
            self.context.runtime().sleep(REQUEST_TIMEOUT).await;
        }
    }

    fn has_force_request(&self) -> std::io::Result<bool> {
        self.context.runtime().open_key_directory()?.contains_entry(FORCE_REJOIN_FILE)
    }

    /// Removes [`FORCE_REJOIN_FILE`] once a finalization covers every vote that the key can have lost. Until then the
    /// next start needs it too, and the node can restart by itself to rebuild its data.
    fn schedule_force_request_removal(&self) {
        let last_unsafe_view = self.get_certified_view().unwrap_or(0) + self.progress.schedule.get_rejoin_margin();
        let last_unsafe_round = Round::new(Epoch::new(self.epoch.number), View::new(last_unsafe_view));
        let (runtime, finalized_round) = (self.context.runtime().clone(), self.engine.progress.finalized_round.clone());
        self.context.runtime().spawn(async move {
            finalized_round.wait_until(|&round| round >= last_unsafe_round).await;
            let remove_request = || runtime.open_key_directory()?.remove_file(FORCE_REJOIN_FILE);
            while let Err(error) = runtime.block_in_place(remove_request) {
                tracing::error!(%error, "cannot remove the request to force a rejoin");
                runtime.sleep(REQUEST_TIMEOUT).await;
            }
        });
    }

    /// Refuses other validators' guards, until this node serves them as a member of the epoch.
    pub fn refuse_peers(&self) {
        let refusal = RequestError::Unavailable(format!("the node does not vote in epoch {}", self.epoch.number));
        let (network, other_refusal) = (&self.engine.network, refusal.clone());
        network.serve_calls(move |_, _: GetHighestCertificate| std::future::ready(Err(refusal.clone())));
        network.serve_calls(move |_, _: GetReceivedVotes| std::future::ready(Err(other_refusal.clone())));
    }

    /// Answers other validators' guards as a node whose journal holds all of its votes from now on.
    pub fn serve_as_voter(&self) {
        self.serve_peers(JournalStatus::Current);
    }

    /// Answers other validators' guards. A node that may have lost votes knows too little until it has rejoined, and a
    /// forced peer would take a certificate from it for that of a survivor. Only epoch 0 starts without vote marks.
    fn serve_peers(&self, status: JournalStatus) {
        let (progress, epoch, vote_queue) = (self.progress.clone(), self.epoch.number, self.engine.vote_queue.clone());
        self.engine.network.serve_calls(move |_, GetHighestCertificate(requested)| {
            let certificate = progress.highest_certificate.lock().as_ref().map(Encode::encode);
            let response = check_epoch(epoch, requested).and_then(|()| match status {
                JournalStatus::Current => Ok(certificate),
                JournalStatus::Lost { has_voted: false } if epoch == 0 && certificate.is_none() => Ok(None),
                JournalStatus::Abandoned if epoch == 0 => Ok(None),
                _ => Err(RequestError::Unavailable("the validator is rejoining".into())),
            });
            // The certificate can contain a vote of this node.
            vote_queue.wait_for_votes().map(|()| response)
        });
    }

    /// Follows the log without voting until a finalization covers every view in which this key may have voted, and
    /// returns that finalization. Returns `None` if the network is new.
    async fn wait_for_safe_floor(
        &self,
        last_voted_view: u64,
        certificates: &mut Inbox,
        marshal: &mut Marshal,
    ) -> Option<Finalization> {
        let find_floor = async {
            // The first views of a later epoch get votes before they have any certificate.
            let certified_view = self.fetch_certified_view().await.or((self.epoch.number > 0).then_some(0));
            let mut last_unsafe_view =
                certified_view.map_or(0, |view| view + self.progress.schedule.get_rejoin_margin()).max(last_voted_view);
            if last_unsafe_view == 0 {
                // Peers that have all lost their data answer as those of a new network do.
                let votes = self.fetch_followed_votes().await;
                last_unsafe_view =
                    votes.map(|vote| vote.view + self.progress.schedule.get_rejoin_margin()).max().unwrap_or(0);
            }
            if self.engine.handovers.epochs().get_newest().number > self.epoch.number {
                return std::future::pending().await;
            }
            self.mark_votes([VoteId { view: last_unsafe_view, kind: VoteKind::Unknown }]).await;
            if last_unsafe_view == 0 {
                return None;
            }
            tracing::warn!(
                last_unsafe_view,
                "the consensus journal is missing or old; following the log without voting"
            );
            Some(self.wait_for_open_finalization(last_unsafe_view).await)
        };
        let floor = tokio::select! {
            biased;
            floor = find_floor => floor,
            never = self.follow_log(certificates, marshal) => never,
        };
        self.engine.progress.are_later_epochs_unused.store(true, Ordering::Relaxed);
        floor
    }

    /// Passes each new finalization to marshal, which fetches the blocks below it. It never returns.
    pub async fn follow_log<T>(&self, certificates: &mut Inbox, marshal: &mut Marshal) -> T {
        let mut finalized_view = View::zero();
        while let Ok((_, bytes)) = certificates.recv().await {
            // Several validators send each certificate.
            let certificate = self.decode_certificate(Bytes::copy_from_slice(bytes.as_ref()));
            if let Some(certificate) = certificate.filter(|value| value.view() > finalized_view)
                && self.is_valid_certificate(&certificate)
            {
                self.progress.observe_certificate(certificate.clone());
                if let Certificate::Finalization(finalization) = certificate {
                    finalized_view = finalization.view();
                    marshal.report(Activity::Finalization(finalization));
                }
            }
        }
        std::future::pending().await
    }

    fn decode_certificate(&self, bytes: Bytes) -> Option<Certificate> {
        Certificate::decode_cfg(bytes, &self.scheme.participants().len()).ok()
    }

    fn verify_certificate(&self, bytes: Bytes) -> Option<Certificate> {
        self.decode_certificate(bytes).filter(|certificate| self.is_valid_certificate(certificate))
    }

    fn accept_certificate(&self, bytes: Bytes) -> Option<Certificate> {
        self.verify_certificate(bytes).inspect(|certificate| self.progress.observe_certificate(certificate.clone()))
    }

    fn is_valid_certificate(&self, certificate: &Certificate) -> bool {
        certificate.epoch().get() == self.epoch.number
            && certificate.verify(&mut self.context.clone(), &self.scheme, &Sequential)
    }
}
