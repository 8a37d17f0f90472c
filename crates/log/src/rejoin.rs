//! Decides from which view a starting validator may vote.
//!
//! The library treats a lost or old journal as the truth, and would sign a second, different vote in an open view.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use commonware_codec::{Decode, Encode};
use commonware_consensus::simplex::types::{Activity, Artifact};
use commonware_consensus::types::Epoch;
use commonware_consensus::{Epochable, Reporter, Viewable};
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::sha256::Digest;
use commonware_p2p::Receiver;
use commonware_parallel::Sequential;
use commonware_runtime::ReadOptions;
use commonware_runtime::buffer::paged::CacheRef;
use commonware_storage::journal::segmented::variable::{self, Journal};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_network::Network;
use interlane_primitives::{NodeId, get_quorum};
use interlane_wire::Refusal;
use interlane_wire::log::GetHighestCertificate;

use crate::LogError;
use crate::adapter::{Context, Inbound, JOURNAL_PARTITION};
use crate::certificate::{Certificate, Finalization, Scheme};
use crate::engine::{Marshal, REPLAY_BUFFER_BYTES, WRITE_BUFFER_BYTES};
use crate::progress::Progress;
use crate::vote_mark::{VoteId, VoteKind, VoteMark};

/// How far a lost vote can be above the highest certificate of a quorum of peers. A proposer votes in view v while it
/// holds a certificate for v-2. One of that certificate's honest signers is in the quorum, and holds one for v-4.
const VIEW_MARGIN: u64 = 4;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const ATTEMPTS_PER_WARNING: u64 = 200;

pub(crate) struct RejoinGuard {
    pub context: Context,
    pub network: Network,
    pub scheme: Scheme,
    pub vote_mark: Arc<VoteMark>,
    pub progress: Arc<Progress>,
}

impl RejoinGuard {
    /// Reads the journal, and returns whether it covers every vote in the mark.
    pub async fn check_journal(&self, page_cache: CacheRef) -> Result<bool, LogError> {
        let config = variable::Config {
            partition: JOURNAL_PARTITION.into(),
            compression: None,
            codec_config: self.scheme.participants().len(),
            page_cache,
            write_buffer: WRITE_BUFFER_BYTES,
        };
        let mut journaled_votes = BTreeSet::new();
        let mut finalized_view = 0;
        let journal = Journal::<_, Artifact<Scheme, Digest>>::init(self.context.clone(), config).await?;
        let mut replay = journal.replay(0, 0, REPLAY_BUFFER_BYTES, ReadOptions::default()).await?;
        while let Some(item) = replay.next().await {
            let (_, _, _, artifact) = item?;
            let view = artifact.view().get();
            let mut add_vote = |kind| _ = journaled_votes.insert(VoteId { view, kind });
            match artifact {
                Artifact::Notarize(_) => add_vote(VoteKind::Notarize),
                Artifact::Nullify(_) => add_vote(VoteKind::Nullify),
                Artifact::Finalize(_) => add_vote(VoteKind::Finalize),
                Artifact::Notarization(value) => self.progress.observe_certificate(Certificate::Notarization(value)),
                Artifact::Nullification(value) => self.progress.observe_certificate(Certificate::Nullification(value)),
                Artifact::Finalization(value) => {
                    finalized_view = finalized_view.max(view);
                    self.progress.observe_certificate(Certificate::Finalization(value));
                }
                Artifact::Certification(..) => {}
            }
        }
        let is_covered = |vote: &VoteId| vote.view <= finalized_view || journaled_votes.contains(vote);
        Ok(self.vote_mark.get_votes().is_some_and(|votes| votes.iter().all(is_covered)))
    }

    /// Answers other validators' guards. A node that has lost votes of its own knows too little until it has rejoined.
    pub fn serve_peers(&self, is_journal_current: bool) {
        let has_lost_votes = !is_journal_current && self.get_marked_view() > 0;
        let progress = self.progress.clone();
        self.network.serve_calls(move |_, GetHighestCertificate| {
            std::future::ready(if has_lost_votes && !progress.is_voting.load(Ordering::Relaxed) {
                Err(Refusal::Unavailable("the validator is rejoining".into()))
            } else {
                Ok(progress.highest_certificate.lock().as_ref().map(|certificate| certificate.encode()))
            })
        });
    }

    /// Follows the log without voting until a finalization covers every view in which this key may have voted, and
    /// returns that finalization. Returns `None` if the network is new.
    pub async fn wait_for_safe_floor(&self, certificates: &mut Inbound, marshal: &mut Marshal) -> Option<Finalization> {
        let mut peer_query = pin!(self.fetch_certified_view());
        let certified_view = loop {
            tokio::select! {
                biased;
                view = &mut peer_query => break view,
                _ = self.receive_finalization(certificates, marshal) => {}
            }
        };
        let last_unsafe_view = certified_view.map_or(0, |view| view + VIEW_MARGIN).max(self.get_marked_view());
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

    fn get_marked_view(&self) -> u64 {
        self.vote_mark.get_votes().into_iter().flatten().map(|vote| vote.view).max().unwrap_or(0)
    }

    /// Returns the highest certified view that this node and a quorum of the other validators know.
    async fn fetch_certified_view(&self) -> Option<u64> {
        let validators = self.scheme.participants();
        let peers = validators.iter().map(NodeId::from).filter(|&peer| peer != self.network.node_id());
        let queries: FuturesUnordered<_> = peers.map(|peer| self.query_peer(peer)).collect();
        queries.take(get_quorum(validators.len())).count().await;
        self.progress.highest_certificate.lock().as_ref().map(|certificate| certificate.view().get())
    }

    /// Asks `peer` until it gives a valid answer.
    async fn query_peer(&self, peer: NodeId) {
        for attempt in 1.. {
            let cause = match self.network.call(peer, &GetHighestCertificate, REQUEST_TIMEOUT).await {
                Ok(answer) if answer.clone().is_none_or(|bytes| self.accept_certificate(bytes).is_some()) => return,
                Ok(_) => "invalid certificate".to_owned(),
                Err(error) => error.to_string(),
            };
            if attempt % ATTEMPTS_PER_WARNING == 0 {
                tracing::warn!(%peer, cause, "not voting until a quorum of the other validators has answered");
            }
            self.context.runtime().sleep(RETRY_DELAY).await;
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
        let is_valid = certificate.epoch() == Epoch::zero()
            && certificate.verify(&mut self.context.clone(), &self.scheme, &Sequential);
        is_valid.then(|| self.progress.observe_certificate(certificate.clone()))?;
        Some(certificate)
    }
}
