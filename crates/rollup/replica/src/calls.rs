//! Answers the calls that need other nodes' data. Equal requests share one call to those nodes.

use std::sync::Arc;
use std::time::Duration;

use interlane_follower::VerificationError;
use interlane_network::PeerPermits;
use interlane_primitives::{Bytes, ChainId, Delivery, Hash, Header, NodeId, codec, hash_value};
use interlane_rollup::RollupHandle;
use interlane_wire::base::{
    Checkpoint, GetBaseStatus, GetCheckpoint, GetHeaders, GetHistoryTable, GetInputs, PostDeliveries,
};
use interlane_wire::rollup::{GetChannels, GetOutcomeProof, GetOutcomes, SimulateEntries};
use interlane_wire::sequencer::SubmitDeliveries;
use interlane_wire::{Method, RequestError};

use crate::cache::{ByteCache, create_cache};
use crate::{convert_fetch_error, count_upstream_fetch, describe_unavailable};

const CACHE_BYTES: u64 = 32 << 20;
/// It bounds the load that all callers together put on other nodes.
const MAX_CALLS: usize = 256;
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
/// How long an answer about a finalized block is shared. It is not for ever, because an answer can be incomplete.
const FINAL_RESPONSE_LIFETIME: Duration = Duration::from_secs(30);
const RECENT_RESPONSE_LIFETIME: Duration = Duration::from_secs(1);
const MAX_HEADER_COUNT: u32 = 1024;

/// The method, the hash of the request, and the time interval.
type RequestKey = (u16, Hash, u64);

struct CallServer {
    rollup: RollupHandle,
    responses: ByteCache<RequestKey, Bytes>,
    permits: PeerPermits,
}

pub fn serve_calls(rollup: &RollupHandle) {
    let server = Arc::new(CallServer {
        rollup: rollup.clone(),
        responses: create_cache(CACHE_BYTES),
        permits: PeerPermits::new(MAX_CALLS, MAX_CALLS),
    });
    let block_time = rollup.genesis().parameters.block_time().min(RECENT_RESPONSE_LIFETIME);
    let get_checkpoint_lifetime =
        move |request: &GetCheckpoint| request.height.map_or(block_time, |_| FINAL_RESPONSE_LIFETIME);
    server.serve_shared(get_checkpoint_lifetime, fetch_checkpoint);
    server.serve_shared(|_| FINAL_RESPONSE_LIFETIME, fetch_headers);
    server.divert_to_chain_node(block_time, |request: &GetChannels| request.chain);
    server.divert_to_chain_node(RECENT_RESPONSE_LIFETIME, |request: &GetOutcomes| request.destination);
    server.divert_to_chain_node(block_time, |request: &GetOutcomeProof| request.destination);
    server.divert_to_chain_node(block_time, |request: &SimulateEntries| request.chain);
    server.serve_shared(|_| RECENT_RESPONSE_LIFETIME, submit_deliveries);
    server.serve_shared(|_| RECENT_RESPONSE_LIFETIME, force_deliveries);
    server.serve_shared(move |_| block_time, call_validators::<GetBaseStatus>);
    server.serve_shared(move |_| block_time, call_validators::<GetHistoryTable>);
    server.serve_shared(|_| RECENT_RESPONSE_LIFETIME, call_validators::<GetInputs>);
}

impl CallServer {
    /// Answers `M` with `fetch`.
    fn serve_shared<M: Method, F: Future<Output = Result<M::Response, RequestError>> + Send + 'static>(
        self: &Arc<Self>,
        get_lifetime: impl Fn(&M) -> Duration + Send + Sync + 'static,
        fetch: impl Fn(RollupHandle, M) -> F + Send + Sync + 'static,
    ) {
        let server = self.clone();
        self.rollup.network().serve_calls(move |peer, request: M| {
            let key = server.compute_key(&request, get_lifetime(&request));
            server.clone().share_response::<M, _>(peer, key, fetch(server.rollup.clone(), request))
        });
    }

    /// Passes the calls of `M` about a chain that is not replicated to one of that chain's nodes. The caller checks the
    /// answer, and asks again if it is wrong.
    fn divert_to_chain_node<M: Method>(self: &Arc<Self>, lifetime: Duration, get_chain: fn(&M) -> ChainId) {
        let server = self.clone();
        self.rollup.network().divert_calls(move |peer, request: M| {
            let chain = get_chain(&request);
            server.rollup.get_chain(chain).is_none().then(|| {
                let key = server.compute_key(&request, lifetime);
                server.clone().share_response::<M, _>(peer, key, call_chain_node(server.rollup.clone(), chain, request))
            })
        });
    }

    /// Equal requests within one interval of `lifetime` have one key.
    fn compute_key<M: Method>(&self, request: &M, lifetime: Duration) -> RequestKey {
        let elapsed = self.rollup.network().runtime().now() - interlane_runtime::Instant::default();
        (M::ID, hash_value("replica-request", request), elapsed.div_duration_f64(lifetime) as u64)
    }

    /// Runs `fetch` in the turn of `peer`, unless another request with `key` has succeeded or is running.
    async fn share_response<M: Method, F: Future<Output = Result<M::Response, RequestError>>>(
        self: Arc<Self>,
        peer: NodeId,
        key: RequestKey,
        fetch: F,
    ) -> Result<M::Response, RequestError> {
        // A request that waits for its turn must not hold up an equal one of another peer.
        let _permit = match self.responses.contains_key(&key) {
            true => None,
            false => Some(self.permits.acquire_permit(self.rollup.network(), peer).await),
        };
        let fetch_encoded = async {
            count_upstream_fetch(M::NAME);
            let bytes = Bytes::from(codec::encode(&fetch.await?));
            Ok::<_, RequestError>((bytes.clone(), bytes.len()))
        };
        let (bytes, _) = self.responses.get_or_insert_async(&key, fetch_encoded).await?;
        codec::decode(&bytes).map_err(describe_unavailable)
    }
}

/// The caller checks the answer, and asks again if it is wrong.
async fn call_validators<M: Method>(rollup: RollupHandle, request: M) -> Result<M::Response, RequestError> {
    rollup.base_client().fetch(&request, Ok).await.map_err(convert_fetch_error)
}

async fn fetch_checkpoint(rollup: RollupHandle, request: GetCheckpoint) -> Result<Checkpoint, RequestError> {
    // The caller checks the rest. This keeps one lying validator from filling the cache with forgeries.
    let verify = |checkpoint: Checkpoint| {
        let finalized = rollup.base_client().light_client().verify_finality(&checkpoint.finality)?;
        let actual = finalized.block().height;
        if let Some(expected) = request.height.filter(|&expected| expected != actual) {
            return Err(VerificationError::WrongHeight { expected, actual });
        }
        checkpoint.chains.iter().try_for_each(|record| finalized.verify_record(record))?;
        Ok(checkpoint)
    };
    rollup.base_client().fetch(&request, verify).await.map_err(convert_fetch_error)
}

async fn fetch_headers(
    rollup: RollupHandle,
    GetHeaders { last, count }: GetHeaders,
) -> Result<Vec<Header>, RequestError> {
    rollup.base_client().fetch_headers(last, count.min(MAX_HEADER_COUNT).into()).await.map_err(convert_fetch_error)
}

async fn call_chain_node<M: Method>(
    rollup: RollupHandle,
    chain: ChainId,
    request: M,
) -> Result<M::Response, RequestError> {
    for node in rollup.network().list_distinct_routes(&rollup.shuffle_chain_nodes(chain)) {
        if let Ok(response) = rollup.network().call(node, &request, CALL_TIMEOUT).await {
            return Ok(response);
        }
    }
    Err(RequestError::Unavailable(format!("no node of chain {chain} answered {}", M::NAME)))
}

/// Returns the one delivery that a replica sends at a time.
fn take_single_delivery(deliveries: Vec<Arc<Delivery>>) -> Result<Arc<Delivery>, RequestError> {
    let [delivery] = <[_; 1]>::try_from(deliveries)
        .map_err(|deliveries| RequestError::Invalid(format!("expected 1 delivery, actual {}", deliveries.len())))?;
    Ok(delivery)
}

async fn submit_deliveries(
    rollup: RollupHandle,
    request: SubmitDeliveries,
) -> Result<Vec<Result<(), RequestError>>, RequestError> {
    let delivery = take_single_delivery(request.0)?;
    let consumer = delivery.queue().consumer;
    let chain = rollup
        .get_chain(consumer)
        .ok_or_else(|| RequestError::NotFound(format!("this replica does not follow chain {consumer}")))?;
    Ok(vec![chain.submit_delivery(delivery).await])
}

async fn force_deliveries(rollup: RollupHandle, request: PostDeliveries) -> Result<(), RequestError> {
    rollup.force_delivery(take_single_delivery(request.0)?).await
}
