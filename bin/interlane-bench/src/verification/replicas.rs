//! Asks every endpoint, after the drain, for a sample of the state and of the blocks that clients saw.

use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::{Bytes, U64, U256};
use alloy_sol_types::SolCall;
use anyhow::{Result, ensure};
use foldhash::HashMap;
use futures::{FutureExt, StreamExt};
use interlane_execution::abi::IERC20;
use interlane_primitives::{AssetIndex, ChainIndex, Hash, NodeId};
use interlane_rpc_types::{ErrorCode, NetworkFile, NodeStatus};
use jsonrpsee::core::ClientError;
use jsonrpsee::core::client::ClientT;
use jsonrpsee::core::params::ArrayParams;
use jsonrpsee::rpc_params;
use jsonrpsee::ws_client::WsClient;
use serde::de::DeserializeOwned;

use super::expected_state::{ExpectedState, StateKey};
use crate::load::endpoints::{ChainEndpoints, connect_websocket};
use crate::record::{BlockRecord, ClientTotals, Invariant, Violations};
use crate::signing::Signer;

/// Values that one replica of every chain is asked for, in all.
const SAMPLE_COUNT: usize = 10_000;
const MAX_CONCURRENT_ENDPOINTS: usize = 64;
const ENDPOINT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the ledger's endpoints of the genesis's validators that are not among `validators`. Those may have stopped.
pub fn list_former_validator_urls<'a>(network: &'a NetworkFile, validators: &[NodeId]) -> Vec<&'a String> {
    let ledger = &network.genesis.registry.chains[0];
    let endpoints = ledger.operators.iter().chain(&ledger.verifiers).zip(&network.base.rpc_urls);
    endpoints.filter(|(node, _)| !validators.contains(node)).map(|(_, url)| url).collect()
}

/// Adds each difference to the violations of `totals`, and describes each endpoint that did not answer in time.
pub async fn check_replicas(
    chains: &[Arc<ChainEndpoints>],
    skipped_urls: &[&String],
    signer: &Signer<'_>,
    expected: &ExpectedState,
    last_blocks: &HashMap<ChainIndex, BlockRecord>,
    totals: &mut ClientTotals,
) -> Vec<String> {
    let checks = (0..chains.len()).flat_map(|chain_index| {
        let block = last_blocks.get(&ChainIndex(chain_index as u16)).copied();
        let values = expected[chain_index]
            .iter()
            .filter_map(|&(key, value)| Some((key, value?)))
            .take(SAMPLE_COUNT / chains.len());
        chains[chain_index]
            .urls
            .iter()
            .filter(|url| !skipped_urls.contains(url))
            .map(move |url| check_endpoint(url, signer, block, values.clone()).map(move |result| (url, result)))
    });
    let mut results = futures::stream::iter(checks).buffer_unordered(MAX_CONCURRENT_ENDPOINTS);
    let mut uncompared = Vec::new();
    while let Some((url, result)) = results.next().await {
        match result {
            Ok(violations) => {
                totals.violations.merge(violations);
                totals.counters.add("endpoints_compared", 1);
            }
            Err(error) => uncompared.push(format!("{url} was not compared: {error}")),
        }
    }
    uncompared
}

async fn check_endpoint(
    url: &str,
    signer: &Signer<'_>,
    last_block: Option<BlockRecord>,
    values: impl Iterator<Item = (StateKey, i128)>,
) -> Result<Violations> {
    #[derive(serde::Deserialize)]
    struct Block {
        hash: Hash,
    }
    let client = repeat_request(|| connect_websocket(url)).await?;
    let (last_number, deadline) = (last_block.map_or(0, |block| block.number), Instant::now() + ENDPOINT_TIMEOUT);
    let status = loop {
        let status: NodeStatus = call_method(&client, "interlane_getNodeStatus", rpc_params![]).await?;
        if status.is_ready && status.finalized_block >= last_number {
            break status;
        }
        ensure!(Instant::now() < deadline, "it is not ready at block {last_number}: {status:?}");
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    let mut violations = Violations::default();
    if let Some(last_block) = last_block
        && status.earliest_block <= last_number
    {
        let block: Option<Block> =
            call_method(&client, "eth_getBlockByNumber", rpc_params![U64::from(last_block.number), false]).await?;
        if block.is_none_or(|block| block.hash != last_block.hash) {
            violations.add(
                Invariant::FinalResultsPersist,
                format!("{url} lacks block {} with hash {}", last_block.number, last_block.hash),
            );
        }
    }
    for (key, expected) in values {
        let actual = fetch_value(&client, signer, key).await?;
        if i128::try_from(actual) != Ok(expected) {
            violations.add(key.get_invariant(), format!("{key} at {url}: expected {expected}, actual {actual}"));
        }
    }
    Ok(violations)
}

async fn fetch_value(client: &WsClient, signer: &Signer<'_>, key: StateKey) -> Result<U256> {
    let (method, parameters) = match key {
        StateKey::Balance { holder, asset: AssetIndex::NATIVE } => ("eth_getBalance", rpc_params![holder, "latest"]),
        StateKey::Balance { holder, asset } => {
            let input = Bytes::from(IERC20::balanceOfCall { account: holder }.abi_encode());
            (
                "eth_call",
                rpc_params![serde_json::json!({ "to": signer.get_asset_address(asset), "input": input }), "latest"],
            )
        }
        StateKey::Storage { contract, slot } => ("eth_getStorageAt", rpc_params![contract, U256::from(slot), "latest"]),
    };
    call_method(client, method, parameters).await
}

async fn call_method<T: DeserializeOwned>(client: &WsClient, method: &str, parameters: ArrayParams) -> Result<T> {
    repeat_request(|| client.request(method, parameters.clone())).await
}

/// Repeats `request` for [`ENDPOINT_TIMEOUT`] after a retryable refusal, since all chains of a node share this address's rate
/// limit, and after the client's own timeout, which is short so that the load fails over.
async fn repeat_request<T, F: Future<Output = Result<T, ClientError>>>(request: impl Fn() -> F) -> Result<T> {
    let deadline = Instant::now() + ENDPOINT_TIMEOUT;
    loop {
        let result = request().await;
        let is_retryable = match &result {
            Err(ClientError::Call(error)) => ErrorCode::from_code(error.code()).is_some_and(ErrorCode::is_retryable),
            result => matches!(result, Err(ClientError::RequestTimeout)),
        };
        if !is_retryable || Instant::now() >= deadline {
            return Ok(result?);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
