//! What a starting validator asks the others.

use std::future::ready;
use std::time::Duration;

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::simplex::types::{Attributable, Vote};
use commonware_consensus::{Epochable, Viewable};
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::sha256::Digest;
use commonware_parallel::Sequential;
use commonware_utils::Participant;
use futures::StreamExt;
use futures::future::join;
use futures::stream::FuturesUnordered;
use interlane_network::{Network, NetworkError};
use interlane_primitives::{LogCertificate, NodeId, codec, get_quorum};
use interlane_wire::Method;
use interlane_wire::log::{EpochNumber, GetHighestCertificate, GetNewestFinalization, GetReceivedVotes};
use rand::seq::IteratorRandom;

use super::{REQUEST_TIMEOUT, RejoinGuard};
use crate::certificate::{Certificate, Finalization, Scheme, decode_finalization};
use crate::vote_mark::{VoteId, VoteKind};

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The wait for the peers beyond those that must answer. The slowest may be the only one that has seen later votes.
const LATE_RESPONSE_TIMEOUT: Duration = Duration::from_millis(250);
/// The same after a forced rejoin, for which an operator starts all validators.
const FORCED_LATE_RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);
/// Covers a new connection. No follower must answer, since all may be down.
const FOLLOWER_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_QUERIED_FOLLOWERS: usize = 64;
const ATTEMPTS_PER_WARNING: u64 = 200;

impl RejoinGuard {
    fn iter_peers(&self) -> impl Iterator<Item = NodeId> {
        self.scheme.participants().iter().map(NodeId::from).filter(|&peer| peer != self.engine.network.node_id())
    }

    /// Returns what distance adds to the first call on a new connection.
    fn get_connection_delay(&self) -> Duration {
        4 * Duration::from_millis(self.epoch.parameters.round_trip_ms.into())
    }

    fn get_quorum(&self) -> usize {
        get_quorum(self.scheme.participants().len())
    }

    pub(super) fn get_certified_view(&self) -> Option<u64> {
        self.progress.highest_certificate.lock().as_ref().map(|certificate| certificate.view().get())
    }

    /// Returns the votes of this key that peers remember. It waits for as many peers as the log needs to advance, and
    /// for one more if its files are a copy: all of the former may have been restored too, or stopped at that time.
    /// It also asks the log's followers, because every peer may be silent or restored.
    pub(super) async fn fetch_sent_votes(&self, is_forced: bool) -> Vec<VoteId> {
        let check_response = |response: Result<_, NetworkError>| response.map_err(|error| error.to_string());
        let mut queries = FuturesUnordered::from_iter(
            self.iter_peers()
                .map(|peer| self.query_peer(peer, GetReceivedVotes(EpochNumber(self.epoch.number)), check_response)),
        );
        let required_count = self.get_quorum() - usize::from(is_forced || !self.engine.vote_mark.is_copy());
        let mut votes = queries.by_ref().take(required_count).concat().await;
        let timeout = if is_forced { FORCED_LATE_RESPONSE_TIMEOUT } else { LATE_RESPONSE_TIMEOUT };
        let timeout = timeout + self.get_connection_delay();
        let deadline = join(self.context.runtime().sleep(timeout), self.engine.stop_delay.wait_for_end());
        let (late_votes, followed_votes) =
            join(queries.take_until(deadline).concat(), self.fetch_followed_votes()).await;
        votes.extend(late_votes);
        votes.into_iter().filter_map(|bytes| self.verify_own_vote(bytes)).chain(followed_votes).collect()
    }

    /// Returns the votes of this key in the newest finalizations of the log's followers.
    pub(super) async fn fetch_followed_votes(&self) -> impl Iterator<Item = VoteId> {
        let finalizations = self.fetch_followed_finalizations().await.into_iter();
        let signed = finalizations.filter(|value| value.certificate.signers.iter().any(|key| self.is_own_key(key)));
        signed.map(|value| VoteId { view: value.view().get(), kind: VoteKind::Finalize })
    }

    /// Returns the valid finalizations that registered nodes of other roles have received last.
    async fn fetch_followed_finalizations(&self) -> Vec<Finalization> {
        let (runtime, mut addresses) = (self.context.runtime(), self.engine.network.get_addresses());
        addresses.retain(|&node, _| self.scheme.participants().iter().all(|key| NodeId::from(key) != node));
        // Dropping this endpoint closes its connections, which the validator has no other use for.
        let endpoint = Network::new(runtime, self.engine.network.network_id(), self.engine.network.key().clone());
        endpoint.set_addresses(&addresses);
        let followers = addresses.into_keys().choose_multiple(&mut runtime.create_rng(), MAX_QUERIED_FOLLOWERS);
        self.engine.stop_delay.start_timer();
        let (endpoint, mut responses) = (&endpoint, Vec::new());
        let call_follower = |node, timeout, delay| async move {
            runtime.sleep(delay).await;
            let response = endpoint.call(node, &GetNewestFinalization, timeout).await;
            let certificate =
                response.iter().flatten().find_map(|(_, bytes)| codec::decode::<LogCertificate>(bytes).ok());
            if certificate.is_some_and(|certificate| certificate.epoch > self.epoch.number) {
                // A valid handover ends this epoch, and with it the guard.
                runtime.timeout(timeout, self.engine.handovers.fetch_from(endpoint, node)).await.ok();
            }
            (node, response)
        };
        let mut calls = FuturesUnordered::from_iter(
            followers
                .into_iter()
                .map(|node| call_follower(node, FOLLOWER_TIMEOUT + self.get_connection_delay(), Duration::ZERO)),
        );
        while let Some((node, response)) = calls.next().await {
            match response {
                Ok(response) => responses.extend(response),
                Err(_) if self.engine.config.followers.contains(&node) && self.engine.stop_delay.is_running() => {
                    calls.push(call_follower(node, REQUEST_TIMEOUT, RETRY_DELAY));
                }
                Err(_) => {}
            }
        }
        let decoded = responses
            .into_iter()
            .filter_map(|(hash, bytes)| decode_finalization(hash, &bytes, self.engine.handovers.epochs()));
        decoded.filter(|value| self.is_valid_certificate(&Certificate::Finalization(value.clone()))).collect()
    }

    fn is_own_key(&self, signer: Participant) -> bool {
        let key = self.scheme.participants().iter().nth(signer.get() as usize);
        key.is_some_and(|key| NodeId::from(key) == self.engine.network.node_id())
    }

    fn verify_own_vote(&self, bytes: Bytes) -> Option<VoteId> {
        let (vote, rng) = (Vote::<Scheme, Digest>::decode(bytes).ok()?, &mut self.context.clone());
        let (signer_index, is_valid) = match &vote {
            Vote::Notarize(vote) => (vote.signer(), vote.verify(rng, &self.scheme, &Sequential)),
            Vote::Nullify(vote) => (vote.signer(), vote.verify::<_, Digest>(rng, &self.scheme, &Sequential)),
            Vote::Finalize(vote) => (vote.signer(), vote.verify(rng, &self.scheme, &Sequential)),
        };
        (is_valid && vote.epoch().get() == self.epoch.number && self.is_own_key(signer_index))
            .then(|| VoteId::from(&vote))
    }

    /// Returns the highest certified view that this node and a quorum of the other validators know.
    pub(super) async fn fetch_certified_view(&self) -> Option<u64> {
        let queries = FuturesUnordered::from_iter(self.iter_peers().map(|peer| self.fetch_certificate(peer)));
        queries.take(self.get_quorum()).count().await;
        self.get_certified_view()
    }

    /// Returns the highest certified view that a quorum knows, which includes this node if it is a validator. Unlike
    /// [`Self::fetch_certified_view`], it leaves the record of a running voter alone.
    pub(super) async fn fetch_quorum_view(&self) -> u64 {
        let check_response = |response: Result<Option<Bytes>, NetworkError>| {
            let Some(bytes) = response.map_err(|error| error.to_string())? else { return Ok(0) };
            Ok(self.verify_certificate(bytes).ok_or("invalid certificate")?.view().get())
        };
        let request = GetHighestCertificate(EpochNumber(self.epoch.number));
        let queries = FuturesUnordered::from_iter(
            self.iter_peers().map(|peer| self.query_peer(peer, request.clone(), check_response)),
        );
        let views = queries.take(self.get_quorum() - usize::from(self.scheme.me().is_some()));
        views.fold(self.get_certified_view().unwrap_or(0), |highest, view| ready(highest.max(view))).await
    }

    /// Returns the highest view that the other validators know to be certified, once f+1 survivors have answered.
    ///
    /// Every quorum has one of those, so if they are all correct, no later view is final. A view that is too low for
    /// `own_votes`, or for a follower's finalization, proves that one of them lies or has old data.
    pub(super) async fn fetch_surviving_view(&self, own_votes: &[VoteId]) -> u64 {
        let expected = self.scheme.participants().len() - self.get_quorum() + 1;
        let sent_votes = own_votes.iter().filter(|vote| vote.kind != VoteKind::Unknown);
        let mut min_view = sent_votes
            .map(|vote| vote.view.saturating_sub(self.progress.schedule.get_rejoin_margin()))
            .max()
            .unwrap_or(0);
        let start_timeout = || self.context.runtime().sleep(FORCED_LATE_RESPONSE_TIMEOUT);
        loop {
            // A survivor that answers after a follower knows at least as much.
            let finalizations = self.fetch_followed_finalizations().await;
            min_view = finalizations.iter().map(|value| value.view().get()).fold(min_view, u64::max);
            let queries = FuturesUnordered::from_iter(self.iter_peers().map(|peer| self.fetch_certificate(peer)));
            let mut survivors = queries.filter(|&is_survivor| ready(is_survivor));
            let actual = survivors.by_ref().take(expected).take_until(start_timeout()).count().await;
            if actual < expected {
                tracing::error!(expected, actual, "too few validators have kept their journals to force a rejoin");
            } else {
                survivors.take_until(start_timeout()).count().await;
                let view = self.get_certified_view().unwrap_or(0);
                if view >= min_view {
                    tracing::warn!(view, "forced to rejoin; voting in every later view");
                    return view;
                }
                tracing::error!(view, min_view, "cannot force a rejoin until a validator with newer data answers");
            }
            self.context.runtime().sleep(REQUEST_TIMEOUT).await;
        }
    }

    /// Observes the highest certificate of `peer`, and returns whether it has kept its journal. In epoch 0 a peer
    /// without a certificate may have lost it; in later ones such a peer does not answer.
    async fn fetch_certificate(&self, peer: NodeId) -> bool {
        let check_response = |response: Result<_, NetworkError>| match response.map_err(|error| error.to_string())? {
            Some(bytes) => self.accept_certificate(bytes).map(|_| true).ok_or_else(|| "invalid certificate".into()),
            None => Ok(self.epoch.number > 0),
        };
        self.query_peer(peer, GetHighestCertificate(EpochNumber(self.epoch.number)), check_response).await
    }

    /// Repeats `request` until `check_response` accepts the result.
    async fn query_peer<M: Method, T>(
        &self,
        peer: NodeId,
        request: M,
        check_response: impl Fn(Result<M::Response, NetworkError>) -> Result<T, String>,
    ) -> T {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let response = self.engine.network.call(peer, &request, REQUEST_TIMEOUT).await;
            match check_response(response) {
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
