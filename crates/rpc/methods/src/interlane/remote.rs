//! The outcomes of messages whose destination this node does not host.
//!
//! While calls wait for a channel, one task fetches the destination's proved counter and unconsumed returns after each
//! finalized base block. Its cost does not depend on the number of calls (`journal/decisions/wallet-requests.md`).

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_primitives::{ChainId, ReturnReason, codec};
use interlane_rollup::RemoteOutcomes;
use interlane_rpc_types::{ErrorCode, InterlaneApiServer, MessageStatus, OutcomeProof, Status};
use interlane_wire::RequestError;
use interlane_wire::rollup::GetOutcomeProof;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::status::{create_status, find_channel};
use crate::chain::{Chain, Node};
use crate::error::{Result, RpcError};
use crate::waiters::Waiters;

/// The longest time between two requests. Each goes to the next node, so a failed node costs at most this.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long calls wait for a channel's first outcomes, even past their own timeout.
const FIRST_FETCH_TIMEOUT: Duration = Duration::from_millis(1_500);
/// An older answer of the destination does not show that a message is still undecided. A ready node lags no more.
const MAX_RESPONSE_AGE: Duration = Duration::from_secs(3);
/// A larger step of the counter, which a corrupt destination chooses freely, wakes all waiters instead of each nonce's.
const MAX_WOKEN_NONCES: u64 = 4_096;
const PROOF_TIMEOUT: Duration = Duration::from_millis(500);
/// Pause after every node has been asked for a proof. They may finalize the block a moment after this one.
const PROOF_RETRY_DELAY: Duration = Duration::from_millis(20);
const PROOF_ROUND_COUNT: usize = 3;

/// What a destination has done with one channel's messages, apart from those whose return the source had consumed.
pub(super) struct ChannelOutcomes(RemoteOutcomes);

impl ChannelOutcomes {
    /// Advances `status`, which the source has reported after these outcomes were fetched.
    pub fn apply_to(&self, status: MessageStatus) -> MessageStatus {
        let (RemoteOutcomes { decided_count, returns, .. }, nonce) = (&self.0, status.nonce);
        if status.status != Status::Sent || nonce >= *decided_count {
            return status;
        }
        let outcome = match returns.binary_search_by_key(&nonce, |&(nonce, _)| nonce).map(|index| returns[index].1) {
            Ok(ReturnReason::Reverted) => Status::Reverted,
            Ok(ReturnReason::Expired) => Status::Expired,
            Err(_) => Status::Executed,
        };
        create_status(status.id, status.source, status.destination, nonce, outcome).merge(status)
    }
}

pub struct RemoteChannel {
    pub(super) first_fetch_deadline: Instant,
    outcomes: Mutex<Option<Arc<ChannelOutcomes>>>,
    /// The last answer that had all outcomes, and no fewer than `outcomes`.
    confirmed_at: Mutex<Option<Instant>>,
    /// By nonce.
    pub(super) waiters: Waiters<u64, ()>,
}

impl RemoteChannel {
    fn new() -> Self {
        let first_fetch_deadline = Instant::now() + FIRST_FETCH_TIMEOUT;
        Self {
            first_fetch_deadline,
            outcomes: Mutex::default(),
            confirmed_at: Mutex::default(),
            waiters: Waiters::default(),
        }
    }

    pub(super) fn get_outcomes(&self) -> Option<Arc<ChannelOutcomes>> {
        self.outcomes.lock().clone()
    }

    /// Returns whether the destination has recently confirmed that it has decided no message beyond the known outcomes.
    pub(super) fn is_current(&self) -> bool {
        self.confirmed_at.lock().is_some_and(|time| time.elapsed() < MAX_RESPONSE_AGE)
    }

    /// Only the channel's task calls this.
    fn publish_outcomes(&self, outcomes: RemoteOutcomes) {
        let known_count = self.get_outcomes().map(|known| known.0.decided_count);
        let RemoteOutcomes { decided_count, is_complete, .. } = outcomes;
        if known_count < Some(decided_count) {
            *self.outcomes.lock() = Some(Arc::new(ChannelOutcomes(outcomes)));
        }
        if known_count <= Some(decided_count) {
            *self.confirmed_at.lock() = is_complete.then(Instant::now);
        }
        if known_count < Some(decided_count) {
            match known_count.filter(|known_count| decided_count - known_count <= MAX_WOKEN_NONCES) {
                Some(known_count) => (known_count..decided_count).for_each(|nonce| self.waiters.wake(nonce, || ())),
                None => self.waiters.wake_all(|| ()),
            }
        }
    }
}

impl Chain {
    /// Returns the channel to `destination`, which is followed until the result is dropped.
    pub(super) fn watch_remote_channel(&self, destination: ChainId) -> Arc<RemoteChannel> {
        let mut channels = self.remote_channels().lock();
        channels.get(&destination).and_then(Weak::upgrade).unwrap_or_else(|| {
            let channel = Arc::new(RemoteChannel::new());
            channels.insert(destination, Arc::downgrade(&channel));
            self.node().runtime.spawn(self.clone().follow_channel(destination, Arc::downgrade(&channel)));
            channel
        })
    }

    async fn follow_channel(self, destination: ChainId, channel: Weak<RemoteChannel>) {
        let (rollup, mut peers, mut calls) = (&self.node().rollup, Vec::new(), FuturesUnordered::new());
        while channel.strong_count() > 0 {
            if peers.is_empty() {
                peers = rollup.shuffle_chain_nodes(destination);
            }
            let header = rollup.get_base_finalized().header.compute_ref();
            let first_return = self.get_view().map(|view| find_channel(&view.state, destination).consumed_returns);
            if let (Some(peer), Ok(first_return)) = (peers.pop(), first_return) {
                calls.push(rollup.fetch_outcomes(peer, header, self.id(), destination, first_return));
            }
            let mut next_poll = std::pin::pin!(timeout(POLL_INTERVAL, rollup.wait_for_finality(header.height + 1)));
            loop {
                tokio::select! {
                    _ = &mut next_poll => break,
                    Some(outcomes) = calls.next() => {
                        if let Some((channel, outcomes)) = channel.upgrade().zip(outcomes) {
                            channel.publish_outcomes(outcomes);
                        }
                    }
                }
            }
        }
    }

    /// Returns the first proof from a node of `destination` that decides the outcome of `nonce`.
    pub(super) async fn fetch_outcome_proof(&self, destination: ChainId, nonce: u64) -> Result<OutcomeProof> {
        let (rollup, request) = (&self.node().rollup, GetOutcomeProof { destination, source: self.id(), nonce });
        let runtime = rollup.network().runtime();
        let fetch_proof = |peer| async move {
            let bytes = rollup.network().call(peer, &request, PROOF_TIMEOUT).await.map_err(drop)?;
            let (proof, node): (OutcomeProof, _) = (codec::decode(&bytes).map_err(drop)?, self.node().clone());
            let verify_proof =
                move || node.verifier.verify_outcome(request.source, destination, nonce, proof.clone()).map(|_| proof);
            runtime.compute(verify_proof).await.map_err(drop)
        };
        for _ in 0..PROOF_ROUND_COUNT {
            let peers = rollup.shuffle_chain_nodes(destination);
            let should_give_up = |errors: &[&()], unfinished_count| errors.len() > unfinished_count;
            let result =
                rollup.network().hedge_requests::<GetOutcomeProof, _, _, _>(peers, fetch_proof, should_give_up);
            if let Ok(proof) = result.await {
                return Ok(proof);
            }
            runtime.sleep(PROOF_RETRY_DELAY).await;
        }
        Err(RpcError::new(
            ErrorCode::NotReady,
            format!("no node of chain {destination} proved the outcome of nonce {nonce}"),
        ))
    }
}

/// Answers other nodes' [`GetOutcomeProof`], on the server's threads and within its limits.
pub fn serve_outcome_proofs(node: &Arc<Node>) {
    let server = node.clone();
    node.rollup.network().serve_calls(move |_, GetOutcomeProof { destination, source, nonce }| {
        let chain = server.find_chain(destination);
        let proof = server.runtime.spawn(async move { chain?.get_outcome_proof(source, nonce).await.ok()? });
        async move {
            let describe_absence =
                || RequestError::Unavailable(format!("no outcome of nonce {nonce} on chain {destination}"));
            Ok(codec::encode(&proof.await.ok().flatten().ok_or_else(describe_absence)?.0).into())
        }
    });
}

#[cfg(test)]
mod tests {
    use interlane_network::Direction;
    use interlane_primitives::{QueueId, QueueKind};
    use interlane_rollup::HeaderAge;
    use interlane_rpc_types::{ChainProof, ChannelProof};
    use interlane_wire::rollup::{GetDeliveries, GetOutcomes, QueueRange};

    use super::*;
    use crate::harness::*;
    use crate::test_node::TestNode;

    /// Sends and delivers the message at `nonce`, and returns the proof of its outcome.
    async fn execute_message(cluster: &mut Cluster, nonce: u64) -> OutcomeProof {
        cluster.send_payments(OPERATOR, SOURCE, DESTINATION, 1).await;
        cluster.sleep_ms(1_000).await;
        let queue = QueueId { producer: SOURCE, consumer: DESTINATION, kind: QueueKind::Messages };
        let request = GetDeliveries { header: None, ranges: vec![QueueRange { queue, start: nonce, end: nonce + 1 }] };
        let mut deliveries = cluster.client.call(cluster.get_node_id(OPERATOR), &request, TIMEOUT).await.unwrap();
        let destination = cluster.get_chain(OPERATOR, DESTINATION);
        destination.submit_delivery(deliveries.remove(0).unwrap()).await.unwrap();
        cluster.wait_for_balance(&ROLLUP_HOSTS, DESTINATION, u128::from(nonce) + 1).await;
        let proved = destination.get_proved_state(HeaderAge::Newest).await.unwrap();
        let channel = proved.state.channels().prove_record(cluster.get_chain(OPERATOR, SOURCE).index()).unwrap();
        let chain = ChainProof { finality: (*proved.finality).clone(), chain: proved.chain };
        OutcomeProof::NoReturns(Box::new(ChannelProof { chain, channel }))
    }

    #[test]
    fn replayed_outcomes_are_ignored_once_they_are_old() {
        run_cluster(async |mut cluster| {
            let first_response = Mutex::new(None);
            cluster.networks[VERIFIERS[0]]
                .intercept_responses::<GetOutcomes>(Direction::Outgoing, move |_, response| {
                    Some(first_response.lock().get_or_insert(response).clone())
                });
            for (nonce, expected) in [(0, [Some(1), Some(1)]), (1, [None, Some(2)])] {
                execute_message(&mut cluster, nonce).await;
                cluster.sleep_ms(2_000).await;
                let rollup = &cluster.nodes[OPERATOR];
                for (host, expected) in VERIFIERS.into_iter().zip(expected) {
                    let (peer, header) = (cluster.get_node_id(host), rollup.get_base_finalized().to_ref());
                    let outcomes = rollup.fetch_outcomes(peer, header, SOURCE, DESTINATION, 0).await;
                    assert_eq!(outcomes.map(|outcomes| outcomes.decided_count), expected, "{host}, nonce {nonce}");
                }
            }
        });
    }

    #[test]
    fn the_outcome_proof_of_an_earlier_message_is_not_passed_on() {
        run_cluster(async |mut cluster| {
            let (old_proof, expected) =
                (execute_message(&mut cluster, 0).await, execute_message(&mut cluster, 1).await);
            for host in ROLLUP_HOSTS {
                let bytes = codec::encode(if host == VERIFIERS[0] { &old_proof } else { &expected });
                cluster.networks[host]
                    .serve_calls(move |_, _: GetOutcomeProof| std::future::ready(Ok(bytes.clone().into())));
            }
            let operator = TestNode::new(&cluster);
            let source = operator.node.find_chain(SOURCE).unwrap();
            for _ in 0..30 {
                assert!(source.fetch_outcome_proof(DESTINATION, 1).await.unwrap() == expected, "got the old proof");
            }
        });
    }

    #[tokio::test]
    async fn a_corrupt_counter_is_published_in_bounded_time() {
        let channel = Arc::new(RemoteChannel::new());
        channel.publish_outcomes(RemoteOutcomes { decided_count: 1, is_complete: true, returns: Vec::new() });
        let (waiter, publisher) = (channel.waiters.register(u64::MAX - 1), channel.clone());
        std::thread::spawn(move || {
            publisher.publish_outcomes(RemoteOutcomes {
                decided_count: u64::MAX,
                is_complete: true,
                returns: Vec::new(),
            })
        });
        timeout(Duration::from_secs(30), waiter.wait()).await.unwrap();
    }
}
