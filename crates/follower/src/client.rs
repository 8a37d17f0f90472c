//! Verified requests to the base validators.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_network::Network;
use interlane_primitives::{BlockRef, Genesis, Header, Height, NodeId, Registry, get_fault_tolerance};
use interlane_runtime::Runtime;
use interlane_settlement::ConfigurationError;
use interlane_wire::Method;
use interlane_wire::base::{ChainFilter, GetCheckpoint, GetHeaders};
use rand::seq::SliceRandom;
use tracing::debug;

use crate::{BaseFeed, BaseView, FetchError, FinalizedState, LightClient, VerificationError};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(50);

struct Inner {
    network: Network,
    light_client: LightClient,
    validators: Vec<NodeId>,
    /// The `change_count` of the newest registry whose addresses `network` has.
    known_change_count: AtomicU64,
    /// Each validator's consecutive failed requests.
    failure_counts: BTreeMap<NodeId, AtomicU64>,
}

/// Fetches verified data from whichever validators answer. It also keeps its [`Network`]'s addresses up to date with
/// the registries that it sees.
#[derive(Clone)]
pub struct BaseClient(Arc<Inner>);

impl BaseClient {
    /// Creates a client of the network that starts from `genesis`.
    pub fn new(network: &Network, genesis: &Genesis) -> Result<Self, ConfigurationError> {
        Ok(Self(Arc::new(Inner {
            network: network.clone(),
            light_client: LightClient::new(genesis)?,
            validators: genesis.validators.clone(),
            failure_counts: genesis.validators.iter().map(|&validator| (validator, AtomicU64::new(0))).collect(),
            known_change_count: AtomicU64::new(genesis.registry.change_count),
        })))
    }

    /// Returns the light client that checks every answer.
    pub fn light_client(&self) -> &LightClient {
        &self.0.light_client
    }

    /// Returns the validators.
    pub fn validators(&self) -> &[NodeId] {
        &self.0.validators
    }

    /// Follows `chains` from the block after `start`.
    pub fn follow(&self, start: FinalizedState, chains: ChainFilter, include_inputs: bool) -> BaseFeed {
        BaseFeed::new(self.clone(), BaseView::new(start, self.light_client().parameters(), chains, include_inputs))
    }

    /// Follows `chains` from the newest finalized block, waiting for as long as the validators are unreachable.
    pub async fn follow_latest(&self, chains: ChainFilter, include_inputs: bool) -> BaseFeed {
        self.follow(self.wait_for_state(0, &chains).await, chains, include_inputs)
    }

    /// Repeats [`Self::fetch_latest_state`] until it returns a block at or above `min_height`.
    pub async fn wait_for_state(&self, min_height: Height, chains: &ChainFilter) -> FinalizedState {
        loop {
            match self.fetch_latest_state(chains).await {
                Ok(state) if state.header.block().height >= min_height => return state,
                Ok(state) => debug!(height = state.header.block().height, min_height, "the checkpoint is too old"),
                Err(error) => debug!(%error, "no checkpoint of the base layer yet"),
            }
            self.runtime().sleep(RETRY_DELAY).await;
        }
    }

    /// Returns the newest of f+1 validators' finalized states, so a lying validator cannot pass off an old one.
    pub async fn fetch_latest_state(&self, chains: &ChainFilter) -> Result<FinalizedState, FetchError> {
        let request = self.create_checkpoint_request(None, chains);
        let mut answers: FuturesUnordered<_> =
            self.validators().iter().map(|&validator| self.network().call(validator, &request, CALL_TIMEOUT)).collect();
        let mut states = Vec::new();
        let mut last_error = None;
        while let Some(answer) = answers.next().await {
            match answer.map(|checkpoint| self.light_client().verify_checkpoint(checkpoint, None, chains)) {
                Ok(Ok(state)) => states.push(state),
                Ok(Err(error)) => last_error = Some(error.into()),
                Err(error) => last_error = Some(error.into()),
            }
            if states.len() > get_fault_tolerance(self.validators().len()) {
                let newest = states.into_iter().max_by_key(|state| state.header.block()).expect("states is not empty");
                self.learn_addresses(&newest.registry);
                return Ok(newest);
            }
        }
        Err(last_error.expect("fewer than f+1 valid answers leave an error"))
    }

    /// Returns the finalized block at `height`, with the records of only those `chains` that it changed.
    ///
    /// A feed that starts there cannot tell whether the first inputs of any other chain are complete: compare their
    /// block numbers with your own.
    pub async fn fetch_state_at(&self, height: Height, chains: &ChainFilter) -> Result<FinalizedState, FetchError> {
        if height == 0 {
            return Ok(self.light_client().get_genesis_state(chains));
        }
        let request = self.create_checkpoint_request(Some(height), chains);
        self.fetch(&request, |checkpoint| self.light_client().verify_checkpoint(checkpoint, Some(height), chains)).await
    }

    /// Returns `count` headers, or as many as exist, from the trusted block `last` downwards.
    pub async fn fetch_headers(&self, mut last: BlockRef, count: u64) -> Result<Vec<Header>, FetchError> {
        let count = count.min(last.height.saturating_add(1)) as usize;
        let mut headers = Vec::new();
        while headers.len() < count {
            let request = GetHeaders { last, count: u32::try_from(count - headers.len()).unwrap_or(u32::MAX) };
            let (page, next) =
                self.fetch(&request, |page| verify_ancestry(&page, last).map(|next| (page, next))).await?;
            headers.extend(page);
            last = next;
        }
        headers.truncate(count);
        Ok(headers)
    }

    /// Sends `request` to one validator after another, until `verify` accepts an answer.
    pub async fn fetch<M: Method, T>(
        &self,
        request: &M,
        verify: impl Fn(M::Response) -> Result<T, VerificationError>,
    ) -> Result<T, FetchError> {
        let mut last_error = None;
        for validator in self.shuffle_validators() {
            match self.network().call(validator, request, CALL_TIMEOUT).await.map(&verify) {
                Ok(Ok(value)) => {
                    self.0.failure_counts[&validator].store(0, Ordering::Relaxed);
                    return Ok(value);
                }
                Ok(Err(error)) => last_error = Some(error.into()),
                Err(error) => last_error = Some(error.into()),
            }
            self.0.failure_counts[&validator].fetch_add(1, Ordering::Relaxed);
        }
        Err(last_error.expect("a genesis has a validator"))
    }

    fn create_checkpoint_request(&self, height: Option<Height>, chains: &ChainFilter) -> GetCheckpoint {
        let known_registry_hash = self.light_client().genesis_header().registry_hash;
        GetCheckpoint { height, chains: chains.clone(), known_registry_hash }
    }

    /// Gives the addresses of the finalized `registry` to the network, unless it has those of a later registry.
    pub fn learn_addresses(&self, registry: &Registry) {
        if self.0.known_change_count.fetch_max(registry.change_count, Ordering::Relaxed) < registry.change_count {
            self.network().set_addresses(&registry.addresses);
        }
    }

    /// Validators that have been failing come last, so a dead one costs one timeout and not one in every few requests.
    pub(crate) fn shuffle_validators(&self) -> Vec<NodeId> {
        let mut validators = self.0.validators.clone();
        validators.shuffle(&mut self.runtime().create_rng());
        validators.sort_by_cached_key(|validator| self.0.failure_counts[validator].load(Ordering::Relaxed));
        validators
    }

    pub(crate) fn network(&self) -> &Network {
        &self.0.network
    }

    pub(crate) fn runtime(&self) -> &Runtime {
        self.network().runtime()
    }
}

/// Checks that `headers` are `last` and its nearest ancestors, and returns the next ancestor.
fn verify_ancestry(headers: &[Header], last: BlockRef) -> Result<BlockRef, VerificationError> {
    let next = headers.iter().try_fold(last, |expected, header| {
        let parent = BlockRef { height: header.height.saturating_sub(1), hash: header.parent_hash };
        (header.compute_ref() == expected).then_some(parent)
    });
    next.filter(|_| !headers.is_empty()).ok_or(VerificationError::BrokenLink { height: last.height })
}
