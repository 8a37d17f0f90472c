//! The client, its options, and reads of the registry and of balances.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use alloy_primitives::U128;
use futures::{StreamExt, TryStreamExt, stream};
use interlane_execution::abi::IERC20;
use interlane_primitives::{Address, Amount, AssetIndex, AssetSpec, ChainId, Hash, Parameters, Registry};
use interlane_rpc_types::{Encoded, InterlaneApiClient, NetworkFile};
use jsonrpsee::core::client::ClientT;
use jsonrpsee::http_client::HttpClient;
use parking_lot::Mutex;

use crate::endpoints::Endpoints;
use crate::nonces::{NonceReservations, Submissions};
use crate::parse::{self, ParseError};
use crate::verifier::{check_freshness, get_timestamp_ms};
use crate::{ClientError, LatencySample, Verifier};

/// The limit of `interlane_getBalancesProof`.
const MAX_ASSETS_PER_PROOF: usize = 1024;

/// How a [`Client`] waits and what it trusts.
#[derive(Clone, Copy, Debug)]
pub struct ClientOptions {
    /// Believes nodes about balances, receipts and outcomes. This saves fetching and checking proofs, and is off
    /// because a node can lie. Turn it on only for your own node (`journal/decisions/client-verification.md`).
    pub trusts_nodes: bool,
    /// The longest wait for one transaction or one step of a message.
    pub timeout: Duration,
    /// How far the header of a balance proof may lag the local clock. An old proof of a spent balance is still valid.
    pub max_proof_age: Duration,
    /// Paid for each unit of gas on top of the base fee. It puts a transaction ahead of others on a busy chain, and
    /// lets a message's fee fit the gas limit when its destination's price is far above its source's.
    pub priority_fee: u64,
}

impl ClientOptions {
    /// Returns the defaults for a network with `parameters`.
    pub fn new(parameters: &Parameters) -> Self {
        let add_waits = |wait_count| Duration::from_secs(60) + parameters.finality_wait() * wait_count;
        Self { trusts_nodes: false, timeout: add_waits(10), max_proof_age: add_waits(2), priority_fee: 0 }
    }
}

/// A client of one network. It connects on demand, and needs a tokio runtime.
pub struct Client {
    network: NetworkFile,
    pub(crate) options: ClientOptions,
    pub(crate) verifier: Arc<Verifier>,
    pub(crate) nonces: NonceReservations,
    pub(crate) submissions: Mutex<Submissions>,
    endpoints: BTreeMap<ChainId, Endpoints>,
}

impl Client {
    /// Creates a client that verifies answers.
    pub fn new(network: NetworkFile) -> Result<Self, ClientError> {
        let options = ClientOptions::new(&network.genesis.parameters);
        Self::with_options(network, options)
    }

    /// Creates a client with `options`.
    pub fn with_options(network: NetworkFile, options: ClientOptions) -> Result<Self, ClientError> {
        let verifier = Arc::new(Verifier::new(&network.genesis).map_err(ClientError::Genesis)?);
        let add_handover = |handover: &Encoded<_>| verifier.epochs().add_handover(&handover.0);
        network.handovers.iter().try_for_each(add_handover).map_err(ClientError::Handover)?;
        let chains = network.iter_chains().filter(|chain| !chain.rpc_urls.is_empty());
        let endpoints = chains.map(|chain| (chain.chain_id, Endpoints::new(&chain.rpc_urls, &verifier))).collect();
        Ok(Self {
            verifier,
            network,
            options,
            nonces: NonceReservations::default(),
            submissions: Mutex::default(),
            endpoints,
        })
    }

    /// Returns the verifier of the client's answers, which knows the handovers that the client has fetched.
    pub fn verifier(&self) -> &Arc<Verifier> {
        &self.verifier
    }

    /// Returns the network file.
    pub fn network(&self) -> &NetworkFile {
        &self.network
    }

    /// Returns what the client has learned about the latency of its endpoints, by the hash of their URLs. A
    /// short-lived program can store it, so that its next run avoids slow endpoints from the start.
    pub fn export_latencies(&self) -> BTreeMap<Hash, LatencySample> {
        let endpoints = self.endpoints.values().flat_map(Endpoints::rank_endpoints);
        endpoints.filter_map(|endpoint| Some((endpoint.id, (*endpoint.sample.lock())?))).collect()
    }

    /// Restores the result of [`Self::export_latencies`].
    pub fn import_latencies(&self, samples: &BTreeMap<Hash, LatencySample>) {
        for endpoint in self.endpoints.values().flat_map(Endpoints::rank_endpoints) {
            *endpoint.sample.lock() = samples.get(&endpoint.id).copied();
        }
    }

    /// Returns the proved current registry, which includes chains and assets added after the genesis.
    pub async fn fetch_registry(&self) -> Result<Registry, ClientError> {
        self.fetch_registry_since(self.get_minimum_proof_time()).await
    }

    /// Returns the newer registry of two endpoints, if its header is not from before `minimum_ms`.
    pub(crate) async fn fetch_registry_since(&self, minimum_ms: u64) -> Result<Registry, ClientError> {
        let request = |rpc: HttpClient| async move {
            let proof = rpc.get_registry_proof().await?.0;
            let timestamp_ms = get_timestamp_ms(&proof.finality);
            check_freshness(&proof.finality, minimum_ms)?;
            Ok((timestamp_ms, self.verifier.verify_registry(proof)?))
        };
        self.fetch_newest(self.network.base.chain_id, request).await
    }

    /// Returns the value with the later timestamp from two endpoints, because one can prove an outdated state.
    pub(crate) async fn fetch_newest<T, F>(
        &self,
        chain: ChainId,
        request: impl Fn(HttpClient) -> F,
    ) -> Result<T, ClientError>
    where
        F: Future<Output = Result<(u64, T), ClientError>>,
    {
        let responses = self.get_endpoints(chain)?.fetch_responses(2, request).await?;
        Ok(responses.into_iter().max_by_key(|(timestamp_ms, _)| *timestamp_ms).expect("there is an answer").1)
    }

    /// Returns the assets from index 0 to at least `last`, if that exists. It asks a node only if the genesis lacks it.
    pub async fn list_assets(&self, last: AssetIndex) -> Result<Vec<AssetSpec>, ClientError> {
        let assets = &self.network.genesis.registry.assets;
        Ok(if usize::from(last.0) < assets.len() { assets.clone() } else { self.fetch_registry().await?.assets })
    }

    /// Returns the asset with the symbol or address `text`. It asks the nodes unless `text` is the native symbol or
    /// the address of a genesis asset, because an added asset can make a symbol ambiguous.
    pub async fn find_asset(&self, text: &str) -> Result<(AssetIndex, AssetSpec), ClientError> {
        let is_native_symbol =
            |spec: &AssetSpec| spec.address.is_zero() && spec.symbol.eq_ignore_ascii_case(text.trim());
        match parse::parse_asset(text, &self.network.genesis.registry.assets) {
            Ok(asset) if is_native_symbol(&asset.1) || parse::parse_address(text).is_ok() => Ok(asset),
            Ok(_) | Err(ParseError::Unknown { .. }) => {
                Ok(parse::parse_asset(text, &self.fetch_registry_since(0).await?.assets)?)
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Returns the finalized balance of `holder` in the asset at the address `asset`, which is zero for the native one.
    /// It reflects every outcome that this client has verified.
    pub async fn get_balance(&self, chain: ChainId, asset: Address, holder: Address) -> Result<Amount, ClientError> {
        let endpoints = self.get_endpoints(chain)?;
        if self.options.trusts_nodes && asset.is_zero() {
            let balance = endpoints.fetch_agreed_response(|rpc| async move {
                Ok(rpc.request::<U128, _>("eth_getBalance", (holder, "latest")).await?)
            });
            return Ok(balance.await?.to());
        } else if self.options.trusts_nodes {
            return Ok(self
                .query_contract(chain, asset, IERC20::balanceOfCall { account: holder })
                .await?
                .saturating_to());
        }
        let (index, minimum_ms) = (self.find_asset(&asset.to_string()).await?.0, self.get_minimum_proof_time());
        let balance = self.fetch_newest(chain, |rpc| async move {
            let proof = rpc.get_balance_proof(holder, asset).await?.0;
            let balance = self.verifier.verify_balance(chain, index, holder, minimum_ms, &proof)?;
            Ok((get_timestamp_ms(&proof.chain.finality), balance))
        });
        balance.await
    }

    /// Like [`Self::get_balance`] for each of `assets`, with one proof for up to 1,024 of them.
    pub async fn get_balances(
        &self,
        chain: ChainId,
        assets: &[(AssetIndex, Address)],
        holder: Address,
    ) -> Result<Vec<Amount>, ClientError> {
        let (mut balances, minimum_ms) = (Vec::new(), self.get_minimum_proof_time());
        for chunk in assets.chunks(MAX_ASSETS_PER_PROOF) {
            balances.extend(self.fetch_balance_chunk(chain, chunk, holder, minimum_ms).await?);
        }
        Ok(balances)
    }

    async fn fetch_balance_chunk(
        &self,
        chain: ChainId,
        assets: &[(AssetIndex, Address)],
        holder: Address,
        minimum_ms: u64,
    ) -> Result<Vec<Amount>, ClientError> {
        let (indexes, addresses): (Vec<_>, Vec<_>) = assets.iter().copied().unzip();
        if self.options.trusts_nodes {
            return stream::iter(addresses).then(|asset| self.get_balance(chain, asset, holder)).try_collect().await;
        }
        let (indexes, addresses) = (&indexes, &addresses);
        let balances = self.fetch_newest(chain, |rpc| async move {
            let proof = rpc.get_balances_proof(holder, addresses.clone()).await?.0;
            let balances = self.verifier.verify_balances(chain, indexes, holder, minimum_ms, &proof)?;
            Ok((get_timestamp_ms(&proof.chain.finality), balances))
        });
        balances.await
    }

    pub(crate) fn get_endpoints(&self, chain: ChainId) -> Result<&Endpoints, ClientError> {
        self.endpoints.get(&chain).ok_or(ClientError::NoEndpoints(chain))
    }

    pub(crate) fn parameters(&self) -> &Parameters {
        &self.network.genesis.parameters
    }

    /// Returns how long to wait before repeating a submission or a query that should have had an effect.
    pub(crate) fn get_retry_interval(&self) -> Duration {
        Duration::from_secs(1) + self.parameters().finality_wait() * 2
    }

    pub(crate) fn get_minimum_proof_time(&self) -> u64 {
        let oldest_ms = get_unix_time().saturating_sub(self.options.max_proof_age).as_millis() as u64;
        oldest_ms.max(self.verifier.get_newest_timestamp_ms())
    }

    /// Runs `future` until the timeout, whose error names the last failure that `future` has retried.
    pub(crate) async fn limit_time<T>(
        &self,
        operation: String,
        last_failure: &LastFailure,
        future: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        let timeout = self.options.timeout;
        tokio::time::timeout(timeout, future).await.unwrap_or_else(|_| {
            Err(ClientError::Timeout { operation, timeout, cause: last_failure.0.lock().take().map(Box::new) })
        })
    }
}

/// The failure of a repeated query's latest attempt.
#[derive(Default)]
pub(crate) struct LastFailure(Mutex<Option<ClientError>>);

impl LastFailure {
    /// Records the failure of one of several concurrent activities. It does not displace a more specific cause: the
    /// client's own finding about a transaction ranks above a refusal, and that above unavailable endpoints.
    pub fn record_error(&self, error: ClientError) {
        let rank_error = |error: &ClientError| match error {
            ClientError::Unavailable(_) => 0,
            ClientError::InvalidTransaction(_) => 2,
            _ => 1,
        };
        let mut failure = self.0.lock();
        if failure.as_ref().is_none_or(|known| rank_error(known) <= rank_error(&error)) {
            *failure = Some(error);
        }
    }

    pub fn is_refusal(&self) -> bool {
        matches!(*self.0.lock(), Some(ClientError::Refused { .. }))
    }

    /// Returns `result`, with `None` in place of a failure that a later attempt may not have.
    pub fn record_attempt<T>(&self, result: Result<Option<T>, ClientError>) -> Result<Option<T>, ClientError> {
        let (result, failure) = match result {
            Err(
                error @ (ClientError::Unavailable(_) | ClientError::Refused { .. } | ClientError::InvalidResponse(_)),
            ) => (Ok(None), Some(error)),
            result => (result, None),
        };
        *self.0.lock() = failure;
        result
    }
}

pub(crate) fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
