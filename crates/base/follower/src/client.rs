//! Verified requests to the base validators.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use interlane_handovers::Handovers;
use interlane_network::{Network, NetworkError};
use interlane_primitives::{
    BlockRef, Genesis, Header, Height, NodeGroup, NodeId, Registry, UnsupportedRules, ValidatorEpoch,
    get_fault_tolerance,
};
use interlane_runtime::{ExitRequest, Runtime, Task};
use interlane_settlement::ConfigurationError;
use interlane_wire::base::{ChainFilter, GetBaseStatus, GetCheckpoint, GetHeaders};
use interlane_wire::{Method, RequestError};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tracing::debug;

use crate::discovery::{Discovery, select_no_chains};
use crate::newest_finalization::NewestFinalization;
use crate::next_proposers::list_next_proposers;
use crate::{BaseBlock, BaseFeed, BaseView, FetchError, FinalizedState, LightClient, VerificationError};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(50);

struct Inner {
    network: Network,
    light_client: LightClient,
    handovers: Handovers,
    discovery: Arc<Discovery>,
    /// The log index of the newest block of any feed, and its registry.
    newest_registry: Mutex<(u64, Arc<Registry>)>,
    newest_finalization: NewestFinalization,
    /// Present in the first client of `network`, and aborted with it.
    _finalization_task: Option<Task>,
}

/// Fetches verified data from whichever validators answer. It also keeps its [`Network`]'s addresses up to date with
/// the registry.
#[derive(Clone)]
pub struct BaseClient(Arc<Inner>);

impl BaseClient {
    /// Creates a client of the network that starts from `genesis`.
    pub fn new(network: &Network, genesis: &Genesis) -> Result<Self, ConfigurationError> {
        let light_client = LightClient::new(genesis)?;
        let handovers = Handovers::attach(network, genesis.registry.get_validator_epoch());
        let light_client = light_client.with_epochs(handovers.epochs().clone());
        let newest_finalization = NewestFinalization::default();
        Ok(Self(Arc::new(Inner {
            network: network.clone(),
            _finalization_task: newest_finalization.serve_validators(network, &light_client),
            discovery: Discovery::attach(network, &light_client, &handovers),
            newest_registry: Mutex::new((0, light_client.get_genesis_state(&select_no_chains()).registry)),
            newest_finalization,
            light_client,
            handovers,
        })))
    }

    /// Returns the light client that checks every answer.
    pub fn light_client(&self) -> &LightClient {
        &self.0.light_client
    }

    /// Returns the handovers that the process knows.
    pub fn handovers(&self) -> &Handovers {
        &self.0.handovers
    }

    /// Returns the newest known validator epoch.
    pub fn get_epoch(&self) -> Arc<ValidatorEpoch> {
        self.light_client().epochs().get_newest()
    }

    /// Returns the validators of the newest known epoch.
    pub fn get_validators(&self) -> Vec<NodeId> {
        self.get_epoch().validators.clone()
    }

    /// Returns the nodes that may propose soon, and so need every operation: the validators, and the pending ones.
    pub fn list_recipients(&self) -> Vec<NodeId> {
        let (mut recipients, registry) = (self.get_validators(), self.0.newest_registry.lock().1.clone());
        let pending = registry.find_pending_members(NodeGroup::Validators).map_or(&[][..], |pending| &pending.members);
        recipients.append(&mut pending.iter().copied().filter(|node| !recipients.contains(node)).collect());
        recipients
    }

    /// Returns those of [`Self::list_recipients`] that are expected to propose in the next few terms. The caller must turn
    /// to all of them if its operation stays out of the blocks.
    pub fn list_next_proposers(&self) -> Vec<NodeId> {
        let (epoch, block_time_ms) = (self.get_epoch(), self.light_client().parameters().block_time_ms);
        let is_changing = self.0.newest_registry.lock().1.find_pending_members(NodeGroup::Validators).is_some();
        let certificate = self.0.newest_finalization.decode_certificate();
        let is_connected = |node| self.network().is_connected(node);
        certificate
            .filter(|certificate| certificate.epoch == epoch.number && !is_changing)
            .and_then(|certificate| list_next_proposers(&epoch, block_time_ms, certificate.view, is_connected))
            .unwrap_or_else(|| self.list_recipients())
    }

    /// Asks `validator`, which has failed a request, in the background whether it has been replaced.
    pub(crate) fn check_handovers(&self, validator: NodeId) {
        self.0.discovery.query_in_background(validator);
    }

    /// Follows `chains` from the block after `start`.
    pub fn follow(&self, start: FinalizedState, chains: ChainFilter, include_inputs: bool) -> BaseFeed {
        BaseFeed::new(self.clone(), BaseView::new(start, self.light_client().parameters(), chains, include_inputs))
    }

    /// Follows `chains` from the newest finalized block, waiting for as long as the validators are unreachable.
    pub async fn follow_latest(&self, chains: ChainFilter, include_inputs: bool) -> BaseFeed {
        self.follow(self.wait_for_state(0, &chains).await, chains, include_inputs)
    }

    /// Like [`Self::fetch_latest_state`], but waits for as long as it takes to get a block at or above `min_height`.
    ///
    /// If the network follows rules that this program lacks, it asks the process to exit, and never returns.
    pub async fn wait_for_state(&self, min_height: Height, chains: &ChainFilter) -> FinalizedState {
        let report_error = |error| debug!(%error, "no checkpoint of the base layer yet");
        match self.poll_validators(min_height, chains, count_with_one_correct, &mut BTreeMap::new(), report_error).await
        {
            Ok(state) => state,
            Err(unsupported) => {
                self.request_upgrade(unsupported);
                std::future::pending().await
            }
        }
    }

    /// Fails if `validator` proves that the network follows rules that this program lacks, which may encode the registry
    /// and the chain records differently. It asks only for headers, which every version can decode.
    pub(crate) async fn check_rules_version(&self, validator: NodeId) -> Result<(), UnsupportedRules> {
        let Ok(status) = self.network().call(validator, &GetBaseStatus, CALL_TIMEOUT).await else { return Ok(()) };
        let request =
            GetCheckpoint { height: None, chains: select_no_chains(), known_registry_hash: status.head.registry_hash };
        let checkpoint = self.network().call(validator, &request, CALL_TIMEOUT).await;
        match checkpoint.map(|checkpoint| self.light_client().verify_finality(&checkpoint.finality)) {
            Ok(Err(VerificationError::UnsupportedRules(unsupported))) => Err(unsupported),
            _ => Ok(()),
        }
    }

    /// Asks the process to exit, because a certified header follows rules that it lacks.
    pub(crate) fn request_upgrade(&self, unsupported: UnsupportedRules) {
        self.runtime().request_exit(ExitRequest::Error(unsupported.to_string()));
    }

    /// Returns the newest of f+1 validators' finalized states, so a lying validator cannot pass off an old one.
    pub async fn fetch_latest_state(&self, chains: &ChainFilter) -> Result<FinalizedState, FetchError> {
        let (mut states, mut last_error) = (BTreeMap::new(), None);
        let poll =
            self.poll_validators(0, chains, count_with_one_correct, &mut states, |error| last_error = Some(error));
        let result = self.runtime().timeout(CALL_TIMEOUT, poll).await;
        let result = result.map_err(|timed_out| last_error.unwrap_or(NetworkError::from(timed_out).into()))?;
        Ok(result.map_err(VerificationError::from)?)
    }

    /// Returns a state that includes whatever was confirmed before the call. The first f+1 validators to answer can all
    /// trail that, so this waits for every validator, and after a timeout asks again those that answer.
    pub async fn fetch_confirmed_state(&self, chains: &ChainFilter) -> Result<FinalizedState, FetchError> {
        let mut states = BTreeMap::new();
        let poll = self.poll_validators(0, chains, |validator_count| validator_count, &mut states, drop);
        if let Ok(result) = self.runtime().timeout(CALL_TIMEOUT, poll).await {
            return Ok(result.map_err(VerificationError::from)?);
        }
        let states = states.into_values().chain([self.fetch_latest_state(chains).await?]);
        Ok(states.max_by_key(|state| state.header.block()).expect("the last state is present"))
    }

    /// Fills `states` until it has as many as `count_responses` gives for the number of validators. It repeats the request to
    /// each validator on its own, so that an unreachable one delays no other, and starts again after a handover.
    async fn poll_validators(
        &self,
        min_height: Height,
        chains: &ChainFilter,
        count_responses: fn(usize) -> usize,
        states: &mut BTreeMap<NodeId, FinalizedState>,
        mut report_error: impl FnMut(FetchError),
    ) -> Result<FinalizedState, UnsupportedRules> {
        let request = &self.light_client().create_checkpoint_request(None, chains);
        let call_validator = |validator: NodeId, is_retry: bool| async move {
            if is_retry {
                self.runtime().sleep(RETRY_DELAY).await;
            }
            let response = self.network().call_with_idle_timeout(validator, request, CALL_TIMEOUT).await;
            if matches!(response, Err(NetworkError::Malformed { .. })) {
                self.check_rules_version(validator).await?;
            }
            Ok((validator, response))
        };
        let call_all = |epoch: &ValidatorEpoch| {
            FuturesUnordered::from_iter(epoch.validators.iter().map(|&validator| call_validator(validator, false)))
        };
        let mut epoch = self.get_epoch();
        let mut calls = call_all(&epoch);
        loop {
            let (validator, response) =
                calls.next().await.expect("a validator is asked again until it has `min_height`")?;
            match response.map(|checkpoint| self.light_client().verify_checkpoint(checkpoint, None, chains)) {
                Ok(Ok(state)) => {
                    self.learn_addresses(&state.registry);
                    states.insert(validator, state);
                }
                Ok(Err(VerificationError::UnsupportedRules(unsupported))) => return Err(unsupported),
                Ok(Err(error)) => report_error(error.into()),
                Err(error) => report_error(error.into()),
            }
            if epoch.number < self.get_epoch().number {
                epoch = self.get_epoch();
                calls = call_all(&epoch);
                states.clear();
                continue;
            }
            let is_recent = |state: &&FinalizedState| state.header.block().height >= min_height;
            if states.len() >= count_responses(epoch.validators.len())
                && let Some(newest) = states.values().filter(is_recent).max_by_key(|state| state.header.block())
            {
                return Ok(newest.clone());
            }
            if states.get(&validator).filter(is_recent).is_none() {
                self.check_handovers(validator);
                calls.push(call_validator(validator, true));
            }
        }
    }

    /// Returns the finalized block at `height`, with the records of only those `chains` that it changed, or of all of
    /// them if [`Header::has_committed_snapshot`].
    ///
    /// A feed that starts there cannot tell whether the first inputs of any other chain are complete: compare their
    /// block numbers with your own.
    pub async fn fetch_state_at(&self, height: Height, chains: &ChainFilter) -> Result<FinalizedState, FetchError> {
        if height == 0 {
            return Ok(self.light_client().get_genesis_state(chains));
        }
        let request = self.light_client().create_checkpoint_request(Some(height), chains);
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
        let (network, verify, validators) = (self.network(), &verify, self.shuffle_validators(&self.get_epoch()));
        let max_faulty_count = get_fault_tolerance(validators.len());
        let attempt = |validator| async move {
            let response = network.call_with_idle_timeout(validator, request, CALL_TIMEOUT).await;
            let result = response.map_err(FetchError::from).and_then(|response| Ok(verify(response)?));
            result.inspect_err(|_| self.check_handovers(validator))
        };
        // After a temporary refusal, another attempt may succeed before an unreachable validator times out.
        let should_give_up = |errors: &[&FetchError], unfinished_count| {
            let is_temporary =
                |error: &&_| matches!(error, FetchError::Network(NetworkError::Refused(RequestError::Unavailable(_))));
            unfinished_count <= max_faulty_count && errors.iter().any(is_temporary)
        };
        let result = network.hedge_requests::<M, _, _, _>(validators, attempt, should_give_up).await;
        result.map_err(|mut errors| errors.pop().expect("an epoch has a validator"))
    }

    /// Gives the addresses of the finalized `registry` to the network, unless it has those of a later registry.
    pub fn learn_addresses(&self, registry: &Registry) {
        self.network().learn_addresses(registry.change_count, &registry.addresses);
    }

    /// Keeps the registry and the certificate of `block`, which is verified, if they are the newest.
    pub(crate) fn record_block(&self, block: &BaseBlock) {
        self.0.newest_finalization.record_block(block);
        let mut newest = self.0.newest_registry.lock();
        if newest.0 < block.header.log_index {
            *newest = (block.header.log_index, block.registry.clone());
        }
    }

    pub(crate) fn shuffle_validators(&self, epoch: &ValidatorEpoch) -> Vec<NodeId> {
        let mut validators = epoch.validators.clone();
        validators.shuffle(&mut self.runtime().create_rng());
        validators
    }

    pub(crate) fn network(&self) -> &Network {
        &self.0.network
    }

    pub(crate) fn runtime(&self) -> &Runtime {
        self.network().runtime()
    }
}

fn count_with_one_correct(validator_count: usize) -> usize {
    get_fault_tolerance(validator_count) + 1
}

/// Checks that `headers` are `last` and its nearest ancestors, and returns the next ancestor.
fn verify_ancestry(headers: &[Header], last: BlockRef) -> Result<BlockRef, VerificationError> {
    let next = headers.iter().try_fold(last, |expected, header| {
        let parent = BlockRef { height: header.height.saturating_sub(1), hash: header.parent_hash };
        (header.compute_ref() == expected).then_some(parent)
    });
    next.filter(|_| !headers.is_empty()).ok_or(VerificationError::BrokenLink { height: last.height })
}
