//! Decides from which view a starting validator may vote.
//!
//! The library treats a lost or old journal as the truth, and would sign a second, different vote in an open view.
//! `journal/decisions/validator-rejoin.md` derives the rules.

mod journal;
mod queries;
mod stop_delay;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use commonware_codec::{Decode, Encode};
use commonware_consensus::simplex::types::{Activity, Vote};
use commonware_consensus::types::Epoch;
use commonware_consensus::{Epochable, Reporter, Viewable};
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::sha256::Digest;
use commonware_p2p::Receiver;
use commonware_parallel::Sequential;
use interlane_network::Network;
use interlane_primitives::NodeId;
use interlane_wire::Refusal;
use interlane_wire::log::GetHighestCertificate;

pub(crate) use self::journal::JournalSummary;
pub(crate) use self::stop_delay::StopDelay;
use crate::adapter::{Context, Inbound};
use crate::certificate::{Certificate, Finalization, Scheme};
use crate::engine::Marshal;
use crate::progress::Progress;
use crate::vote_mark::{VoteId, VoteKind, VoteMark};

/// How far a lost vote can be above the highest certificate of a quorum of peers. A proposer votes in view v while it
/// holds a certificate for v-2. One of that certificate's honest signers is in the quorum, and holds one for v-4.
const VIEW_MARGIN: u64 = 4;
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

pub(crate) struct RejoinGuard {
    pub context: Context,
    pub network: Network,
    pub scheme: Scheme,
    pub vote_mark: Arc<VoteMark>,
    pub progress: Arc<Progress>,
    pub stop_delay: Arc<StopDelay>,
    pub followers: Vec<NodeId>,
}

impl RejoinGuard {
    /// Waits until the node can vote without contradicting any earlier vote of its key.
    pub async fn wait_for_voting_start(
        &self,
        journal: &JournalSummary,
        certificates: &mut Inbound,
        marshal: &mut Marshal,
    ) -> VotingStart {
        let is_forced = self.has_force_request().unwrap_or_else(|error| {
            tracing::error!(%error, "cannot read the request to force a rejoin, so it is ignored");
            false
        });
        self.progress.is_forced.store(is_forced, Ordering::Relaxed);
        let marked_votes = self.vote_mark.get_votes();
        let mut known_votes = Vec::from_iter(marked_votes.into_iter().flatten());
        let is_current =
            |votes: &[VoteId]| marked_votes.is_some() && votes.iter().all(|vote| journal.covers_vote(vote));
        if is_current(&known_votes) {
            // The mark may have been restored together with the journal.
            known_votes.extend(self.fetch_sent_votes(is_forced).await);
        }
        let last_voted_view = known_votes.iter().map(|vote| vote.view).max().unwrap_or(0);
        let start = if is_current(&known_votes) {
            self.serve_peers(JournalStatus::Current);
            VotingStart::FromJournal
        } else if is_forced {
            self.serve_peers(JournalStatus::Abandoned);
            VotingStart::AfterView(self.fetch_surviving_view(&known_votes).await)
        } else {
            self.serve_peers(JournalStatus::Lost { has_voted: last_voted_view > 0 });
            let floor = self.wait_for_safe_floor(last_voted_view, certificates, marshal).await;
            floor.map_or(VotingStart::FromJournal, VotingStart::AfterFinalization)
        };
        if let Err(error) = self.vote_mark.accept_copy() {
            tracing::warn!(%error, "cannot record the origin of the vote mark, so the next start takes it for a copy");
        }
        if is_forced {
            self.schedule_force_request_removal();
        }
        start
    }

    fn has_force_request(&self) -> std::io::Result<bool> {
        self.context.runtime().open_key_directory()?.contains_entry(FORCE_REJOIN_FILE)
    }

    /// Removes [`FORCE_REJOIN_FILE`] once a finalization covers every vote that the key can have lost. Until then the
    /// next start needs it too, and the node can restart by itself to rebuild its data.
    fn schedule_force_request_removal(&self) {
        let last_unsafe_view = self.get_certified_view().unwrap_or(0) + VIEW_MARGIN;
        let (runtime, mut finalized_view) = (self.context.runtime().clone(), self.progress.finalized_view.subscribe());
        self.context.runtime().spawn(async move {
            if finalized_view.wait_for(|&view| view >= last_unsafe_view).await.is_err() {
                return;
            }
            let remove_request = || runtime.open_key_directory()?.remove_file(FORCE_REJOIN_FILE);
            while let Err(error) = runtime.block_in_place(remove_request) {
                tracing::error!(%error, "cannot remove the request to force a rejoin");
                runtime.sleep(REQUEST_TIMEOUT).await;
            }
        });
    }

    /// Answers other validators' guards. A node that may have lost votes knows too little until it has rejoined, and a
    /// forced peer would take a certificate from it for that of a survivor.
    fn serve_peers(&self, status: JournalStatus) {
        let progress = self.progress.clone();
        self.network.serve_calls(move |_, GetHighestCertificate| {
            let certificate = progress.highest_certificate.lock().as_ref().map(Encode::encode);
            let status = if progress.is_voting.load(Ordering::Relaxed) { JournalStatus::Current } else { status };
            std::future::ready(match status {
                JournalStatus::Current => Ok(certificate),
                JournalStatus::Lost { has_voted } if has_voted || certificate.is_some() => {
                    Err(Refusal::Unavailable("the validator is rejoining".into()))
                }
                JournalStatus::Lost { .. } | JournalStatus::Abandoned => Ok(None),
            })
        });
    }

    /// Follows the log without voting until a finalization covers every view in which this key may have voted, and
    /// returns that finalization. Returns `None` if the network is new.
    async fn wait_for_safe_floor(
        &self,
        last_voted_view: u64,
        certificates: &mut Inbound,
        marshal: &mut Marshal,
    ) -> Option<Finalization> {
        let mut peer_query = pin!(self.fetch_certified_view());
        let certified_view = loop {
            tokio::select! {
                biased;
                view = &mut peer_query => break view,
                _ = self.receive_finalization(certificates, marshal) => {}
            }
        };
        let mut last_unsafe_view = certified_view.map_or(0, |view| view + VIEW_MARGIN).max(last_voted_view);
        if last_unsafe_view == 0 {
            // Peers that have all lost their data answer as those of a new network do.
            last_unsafe_view = self.fetch_followed_votes().await.map(|vote| vote.view + VIEW_MARGIN).max().unwrap_or(0);
        }
        while let Err(error) = self.vote_mark.record_vote(VoteId { view: last_unsafe_view, kind: VoteKind::Unknown }) {
            tracing::error!(%error, "cannot write the vote mark");
            self.context.runtime().sleep(REQUEST_TIMEOUT).await;
        }
        if last_unsafe_view == 0 {
            return None;
        }
        tracing::warn!(last_unsafe_view, "the consensus journal is missing or old; following the log without voting");
        loop {
            let finalization = self.receive_finalization(certificates, marshal).await;
            if finalization.view().get() >= last_unsafe_view {
                return Some(finalization);
            }
        }
    }

    /// Waits for a valid finalization, and passes it to marshal, which fetches the blocks below it.
    async fn receive_finalization(&self, certificates: &mut Inbound, marshal: &mut Marshal) -> Finalization {
        while let Ok((_, bytes)) = certificates.recv().await {
            let bytes = Bytes::copy_from_slice(bytes.as_ref());
            if let Some(Certificate::Finalization(finalization)) = self.accept_certificate(bytes) {
                marshal.report(Activity::Finalization(finalization.clone()));
                return finalization;
            }
        }
        std::future::pending().await
    }

    fn accept_certificate(&self, bytes: Bytes) -> Option<Certificate> {
        let certificate = Certificate::decode_cfg(bytes, &self.scheme.participants().len()).ok()?;
        self.is_valid_certificate(&certificate).then(|| self.progress.observe_certificate(certificate.clone()))?;
        Some(certificate)
    }

    fn is_valid_certificate(&self, certificate: &Certificate) -> bool {
        certificate.epoch() == Epoch::zero() && certificate.verify(&mut self.context.clone(), &self.scheme, &Sequential)
    }
}
