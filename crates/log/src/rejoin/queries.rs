//! What a starting validator asks the others.

use std::time::Duration;

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::{Attributable, Vote};
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::sha256::Digest;
use commonware_parallel::Sequential;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_network::NetworkError;
use interlane_primitives::{NodeId, get_quorum};
use interlane_wire::Method;
use interlane_wire::log::{GetHighestCertificate, GetReceivedVotes};

use super::{REQUEST_TIMEOUT, RejoinGuard};
use crate::certificate::Scheme;
use crate::vote_mark::VoteId;

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The wait for the peers beyond those that must answer. The slowest may be the only one that has seen later votes.
const LATE_ANSWER_TIMEOUT: Duration = Duration::from_millis(250);
/// The same after a forced rejoin, for which an operator starts all validators.
const FORCED_LATE_ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const ATTEMPTS_PER_WARNING: u64 = 200;

impl RejoinGuard {
    fn iter_peers(&self) -> impl Iterator<Item = NodeId> {
        self.scheme.participants().iter().map(NodeId::from).filter(|&peer| peer != self.network.node_id())
    }

    fn get_quorum(&self) -> usize {
        get_quorum(self.scheme.participants().len())
    }

    fn get_certified_view(&self) -> Option<u64> {
        self.progress.highest_certificate.lock().as_ref().map(|certificate| certificate.view().get())
    }

    /// Returns the votes of this key that peers remember. It waits for as many peers as the log needs to advance, and
    /// for one more if its files are a copy: all of the former may have been restored too, or stopped at that time.
    pub(super) async fn fetch_sent_votes(&self, is_forced: bool) -> Vec<VoteId> {
        let check_answer = |answer: Result<_, NetworkError>| answer.map_err(|error| error.to_string());
        let mut queries = FuturesUnordered::from_iter(
            self.iter_peers().map(|peer| self.query_peer(peer, GetReceivedVotes, check_answer)),
        );
        let required_count = self.get_quorum() - usize::from(is_forced || !self.vote_mark.is_copy());
        let mut votes = queries.by_ref().take(required_count).concat().await;
        let timeout = if is_forced { FORCED_LATE_ANSWER_TIMEOUT } else { LATE_ANSWER_TIMEOUT };
        votes.extend(queries.take_until(self.context.runtime().sleep(timeout)).concat().await);
        votes.into_iter().filter_map(|bytes| self.verify_own_vote(bytes)).collect()
    }

    fn verify_own_vote(&self, bytes: Bytes) -> Option<VoteId> {
        let (vote, rng) = (Vote::<Scheme, Digest>::decode(bytes).ok()?, &mut self.context.clone());
        let (signer_index, is_valid) = match &vote {
            Vote::Notarize(vote) => (vote.signer(), vote.verify(rng, &self.scheme, &Sequential)),
            Vote::Nullify(vote) => (vote.signer(), vote.verify::<_, Digest>(rng, &self.scheme, &Sequential)),
            Vote::Finalize(vote) => (vote.signer(), vote.verify(rng, &self.scheme, &Sequential)),
        };
        let signer = self.scheme.participants().iter().nth(signer_index.get() as usize)?;
        (is_valid && NodeId::from(signer) == self.network.node_id()).then(|| VoteId::from(&vote))
    }

    /// Returns the highest certified view that this node and a quorum of the other validators know.
    pub(super) async fn fetch_certified_view(&self) -> Option<u64> {
        let queries = FuturesUnordered::from_iter(self.iter_peers().map(|peer| self.fetch_certificate(peer)));
        queries.take(self.get_quorum()).count().await;
        self.get_certified_view()
    }

    /// Returns the highest view that any other validator knows to be certified.
    ///
    /// Every quorum has one of the validators that kept a certificate, so if they are all correct, no later view is final.
    pub(super) async fn fetch_surviving_view(&self) -> u64 {
        let expected = self.scheme.participants().len() - self.get_quorum() + 1;
        loop {
            let answers = futures::future::join_all(self.iter_peers().map(|peer| self.fetch_certificate(peer))).await;
            let actual = answers.into_iter().filter(|&has_certificate| has_certificate).count();
            if let Some(view) = self.get_certified_view().filter(|_| actual >= expected) {
                tracing::warn!(view, "forced to rejoin; voting in every later view");
                return view;
            }
            tracing::error!(expected, actual, "too few validators have kept their journals to force a rejoin");
            self.context.runtime().sleep(REQUEST_TIMEOUT).await;
        }
    }

    /// Observes the highest certificate of `peer`, and returns whether it has one.
    async fn fetch_certificate(&self, peer: NodeId) -> bool {
        let check_answer = |answer: Result<_, NetworkError>| match answer.map_err(|error| error.to_string())? {
            Some(bytes) => self.accept_certificate(bytes).map(|_| true).ok_or_else(|| "invalid certificate".into()),
            None => Ok(false),
        };
        self.query_peer(peer, GetHighestCertificate, check_answer).await
    }

    /// Repeats `request` until `check_answer` accepts the result.
    async fn query_peer<M: Method, T>(
        &self,
        peer: NodeId,
        request: M,
        check_answer: impl Fn(Result<M::Response, NetworkError>) -> Result<T, String>,
    ) -> T {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let answer = self.network.call(peer, &request, REQUEST_TIMEOUT).await;
            match check_answer(answer) {
                Ok(value) => return value,
                Err(cause) if attempt_count % ATTEMPTS_PER_WARNING == 0 => {
                    tracing::warn!(%peer, cause, "not voting until enough other validators have answered");
                }
                Err(_) => {}
            }
            self.context.runtime().sleep(RETRY_DELAY).await;
        }
    }
}
